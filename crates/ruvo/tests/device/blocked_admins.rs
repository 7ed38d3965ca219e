//! A leaving or a removal takes account of the adds that the block of an admin has withheld.

use ruvo_client::{Change, ConversationId};

use crate::fixture::TestCluster;
use crate::group_helpers::{is_member, set_blocked};
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::sdk_device::{SdkDevice, run_sync_rounds};

/// Leaves the group without the answers for which a block holds that.
pub fn release_leaving(device: &SdkDevice, group_id: ConversationId) {
    device.submit(group_id, Change::RemoveMembers(vec![device.account_id()])).unwrap();
    device.sync_once();
    device.upload(device.release_held_operations(group_id));
}

#[test]
fn leaving_reaches_an_added_member_and_ends_a_repeated_add_while_the_block_lasts() {
    let cluster = TestCluster::start();
    let ([admin, leaver, member], group_id) = create_group(&cluster);
    let added = SdkDevice::create_account(&cluster);
    set_blocked(&leaver, &admin, true);
    admin.publish(group_id, Change::AddMembers(vec![added.account_id(), leaver.account_id()]));
    let receipt = leaver.submit(group_id, Change::RemoveMembers(vec![leaver.account_id()]));
    [&leaver, &member].into_iter().for_each(|device| _ = device.sync_once());
    leaver.upload(receipt);

    member.sync_once();
    assert!(!is_member(&member, group_id, &leaver), "the account is a member after its acknowledged leaving");
    added.sync_once();
    added.send(group_id, "secret");
    leaver.sync_once();
    assert!(!stores_text(&leaver, "secret"), "the account that left stores a later message");
}

#[test]
fn add_survives_a_later_removal_of_its_author_by_devices_that_lack_it() {
    let cluster = TestCluster::start();
    let ([creator, admin, witness], group_id) = create_group(&cluster);
    let added = SdkDevice::create_account(&cluster);
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &admin, &witness]);
    [&creator, &witness].into_iter().for_each(|device| set_blocked(device, &admin, true));
    admin.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    added.sync_once();
    assert!(is_member(&added, group_id, &added));
    creator.publish(group_id, Change::RemoveMembers(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &witness]);

    [&creator, &witness].into_iter().for_each(|device| set_blocked(device, &admin, false));
    run_sync_rounds(&[&creator, &admin, &witness, &added]);
    assert!(is_member(&creator, group_id, &added), "the acknowledged add was voided");
    assert!(admin.list_failed_operations(group_id).unwrap().is_empty());
}

#[test]
fn members_send_while_the_confirmation_waits_for_a_blocked_admin() {
    let cluster = TestCluster::start();
    let ([creator, admin, member], group_id) = create_group(&cluster);
    let added = SdkDevice::create_account(&cluster);
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &admin, &member]);
    [&creator, &member].into_iter().for_each(|device| set_blocked(device, &admin, true));
    admin.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    creator.publish(group_id, Change::RemoveMembers(vec![admin.account_id()]));

    for (device, text) in [(&creator, "first"), (&member, "second")] {
        device.send_text(group_id, text).unwrap();
        run_sync_rounds(&[&creator, &member]);
    }
    assert_eq!(creator.read_texts(group_id), ["first", "second"]);
    assert!([&creator, &member].iter().all(|device| device.sync_once().pending_count == 0));
}

#[test]
fn own_demotion_in_the_outbox_does_not_fail_a_message_whose_repeated_add_a_block_withholds() {
    let cluster = TestCluster::start();
    let [creator, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = creator.upload(creator.create_group(&[author.account_id()])).conversation_id;
    creator.publish(group_id, Change::AddAdmins(vec![author.account_id()]));
    let tablet = author.link_device(&cluster);
    run_sync_rounds(&[&creator, &author, &tablet]);
    author.submit(group_id, Change::RemoveAdmins(vec![author.account_id()])).unwrap();
    author.send_text(group_id, "text").unwrap();
    creator.publish(group_id, Change::RemoveMembers(vec![author.account_id()]));
    set_blocked(&tablet, &creator, true);
    creator.publish(group_id, Change::AddMembers(vec![author.account_id()]));

    author.sync_once();
    set_blocked(&tablet, &creator, false);
    run_sync_rounds(&[&author, &creator]);
    assert_eq!(creator.read_texts(group_id), ["text"]);
}

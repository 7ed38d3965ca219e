//! Accounts and devices that get what they must not read.

use ruvo_client::Error;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::{build_add, build_removal, build_title, set_blocked};
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::restores::{back_up_relay, lose_revocation, restore_relay};
use crate::sdk_device::{SdkDevice, UnloggedGroups, run_sync_rounds, start_unfinalized_cluster};

#[test]
#[should_panic(expected = "the removed member stores a later message")]
fn removal_that_the_relay_and_every_store_have_lost_still_protects_later_messages() {
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = create_group(&cluster);
    back_up_relay(&cluster);
    let restored_admin = admin.copy(&cluster);
    admin.publish(group_id, build_removal(&removed));
    restore_relay(&cluster);

    member.send_text(group_id, "secret").unwrap();
    (0..2).for_each(|_| run_sync_rounds(&[&restored_admin, &member, &removed]));
    assert!(!stores_text(&removed, "secret"), "the removed member stores a later message");
}

#[test]
#[should_panic(expected = "the account that left stores a later message")]
fn account_that_leaves_while_it_blocks_the_only_other_member_gets_no_message_of_an_added_one() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let [admin, leaver, added] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[leaver.account_id()])).conversation_id;
    leaver.sync_once();
    set_blocked(&leaver, &admin, true);
    admin.publish(group_id, build_add(&added));
    leaver.publish(group_id, build_removal(&leaver));

    added.sync_once();
    added.send_text(group_id, "secret").unwrap();
    added.sync_once();
    leaver.sync_once();
    assert!(!stores_text(&leaver, "secret"), "the account that left stores a later message");
}

#[test]
#[should_panic(expected = "the other device of the account that left stores a later message")]
fn leaving_that_the_relay_has_lost_holds_the_group_although_another_own_device_answers() {
    let cluster = TestCluster::start();
    let ([admin, member, phone], group_id) = create_group(&cluster);
    let tablet = phone.link_device(&cluster);
    run_sync_rounds(&[&admin, &member, &phone, &tablet]);
    back_up_relay(&cluster);
    phone.publish(group_id, build_removal(&phone));
    restore_relay(&cluster);

    admin.send_text(group_id, "secret").unwrap();
    (0..2).for_each(|_| run_sync_rounds(&[&admin, &member, &tablet]));
    assert!(!stores_text(&tablet, "secret"), "the other device of the account that left stores a later message");
}

#[test]
#[should_panic(expected = "the new member stores the overwritten title")]
fn released_add_gives_no_overwritten_state() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, writer, _], group_id) = create_group(&cluster);
    let added = SdkDevice::create_account(&cluster);
    admin.publish(group_id, build_title("old title"));
    set_blocked(&admin, &writer, true);
    writer.publish(group_id, build_title("new title"));
    admin.publish_despite_hold(group_id, build_add(&added));

    added.sync_once();
    assert!(!stores_text(&added, "old title"), "the new member stores the overwritten title");
}

#[test]
#[should_panic(expected = "the revoked device has synced")]
fn revoked_device_stays_revoked_after_a_relay_restore() {
    let cluster = TestCluster::start();
    let [_, stolen_phone] = lose_revocation(&cluster);
    let result = stolen_phone.sync(TIMEOUT);
    assert!(matches!(result, Ok(_) | Err(Error::DeviceRevoked)), "{result:?}");
    assert!(result.is_err(), "the revoked device has synced");
}

#[test]
#[should_panic(expected = "the member that the former admin had removed stores a later message")]
fn removal_by_a_former_admin_protects_later_messages_before_the_upgrade_is_finalized() {
    let (cluster, _owner) = start_unfinalized_cluster();
    let ([creator, admin, removed], group_id) = create_group(&cluster);
    creator.publish(group_id, ruvo_client::Change::AddAdmins(vec![admin.account_id()]));
    run_sync_rounds(&[&creator, &admin, &removed]);
    [&creator, &removed].into_iter().for_each(|device| set_blocked(device, &admin, true));
    admin.publish(group_id, build_removal(&removed));
    creator.publish(group_id, build_removal(&admin));

    creator.send_text(group_id, "secret").unwrap();
    run_sync_rounds(&[&creator, &removed]);
    assert!(!stores_text(&removed, "secret"), "the member that the former admin had removed stores a later message");
}

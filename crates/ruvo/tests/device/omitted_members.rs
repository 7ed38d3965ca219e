//! A message reaches the members that its sender did not know.

use ruvo_client::{Change, Content, ConversationId, Direction};

use crate::fixture::TestCluster;
use crate::group_helpers::set_blocked;
use crate::outbox::create_group;
use crate::sdk_device::{DELETED, SdkDevice, UnloggedGroups, assert_converged, run_sync_rounds};

/// Returns the admin, the sender, another member and the added account.
pub fn release_message_after_withheld_add(cluster: &TestCluster) -> ([SdkDevice; 4], ConversationId) {
    let ([admin, sender, member], group_id) = create_group(cluster);
    let added = SdkDevice::create_account(cluster);
    set_blocked(&sender, &admin, true);
    admin.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    sender.publish_despite_hold(group_id, Change::Send(Content::from_text("released")));
    ([admin, sender, member, added], group_id)
}

#[test]
fn released_message_reaches_a_member_that_its_sender_did_not_know() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, sender, member, added], group_id) = release_message_after_withheld_add(&cluster);
    set_blocked(&sender, &admin, false);

    let devices = [&admin, &sender, &member, &added];
    run_sync_rounds(&devices);
    assert_converged(&devices, group_id, &["released"]);
}

#[test]
fn delete_of_another_device_reaches_the_member_although_an_add_arrives_with_it() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, phone, member, added], group_id) = release_message_after_withheld_add(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    set_blocked(&phone, &admin, false);
    run_sync_rounds(&[&admin, &phone, &member, &added]);
    let message_id = added.read_messages(group_id, Direction::Forward, None, 1).unwrap()[0].id;

    laptop.upload(laptop.submit(group_id, Change::Delete { message_id }));
    admin.publish(group_id, Change::AddMembers(vec![SdkDevice::create_account(&cluster).account_id()]));
    run_sync_rounds(&[&phone, &added]);
    assert_eq!(added.read_texts(group_id), [DELETED]);
}

//! Operations that stay in an outbox, or leave it, against their user's intention.

use std::num::NonZeroU32;

use ruvo_client::{Change, Content};
use ruvo_cluster::LocalNode;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::build_removal;
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{DirectorySnapshot, SdkDevice, generate_texts, run_sync_rounds};

#[test]
#[should_panic(expected = "the removed member stores a message that the relay accepted after the removal")]
fn retry_of_an_unaccepted_send_omits_a_removed_member() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.rate_limits.recipients_per_second = NonZeroU32::MIN;
        options.spec.rate_limits.recipient_burst = 400;
    });
    let ([admin, sender, removed], group_id) = create_group(&cluster);
    // All are sealed in one step. With 3 recipients each, the relay defers the last one for more than 3 minutes.
    let texts = generate_texts("message", 200);
    let changes = texts.iter().map(|text| Change::Send(Content::from_text(text)));
    let receipts = sender.submit_batch(group_id, changes).unwrap();
    sender.wait_for_acknowledgement(&receipts[0], TIMEOUT).unwrap();
    sender.disconnect();
    // A restart refills the token buckets.
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    cluster.start_stopped_nodes();
    admin.publish(group_id, build_removal(&removed));
    removed.sync_once();
    assert!(!stores_text(&removed, &texts[199]));

    run_sync_rounds(&[&sender, &admin, &removed]);
    assert_eq!(admin.read_texts(group_id), texts);
    let is_leaked = stores_text(&removed, &texts[199]);
    assert!(!is_leaked, "the removed member stores a message that the relay accepted after the removal");
}

#[test]
#[should_panic(expected = "the snapshot's message follows a later one")]
fn message_from_a_snapshot_precedes_later_ones_although_a_new_epoch_hides_the_restore() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&laptop, &friend]);
    back_up_relay(&cluster);
    laptop.send_text(conversation_id, "first").unwrap();
    let directory = laptop.close();
    let snapshot = DirectorySnapshot::capture(&directory);
    let laptop = SdkDevice::open(directory);
    friend.set_blocked(laptop.account_id(), true, TIMEOUT).unwrap();
    laptop.sync_once();
    friend.set_blocked(laptop.account_id(), false, TIMEOUT).unwrap();
    friend.disconnect();
    laptop.send(conversation_id, "second");
    let directory = laptop.close();
    friend.sync_once();
    assert_eq!(friend.read_texts(conversation_id), ["second"]);

    snapshot.restore_in_place();
    restore_relay(&cluster);
    let restored = SdkDevice::open(directory);
    run_sync_rounds(&[&restored, &friend]);
    let texts = friend.read_texts(conversation_id);
    assert_eq!(texts.len(), 2);
    assert!(texts == ["first", "second"], "the snapshot's message follows a later one");
}

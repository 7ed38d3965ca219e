//! Machines that reboot with old disks, which replication cannot tell from a power loss.

use ruvo_client::{GapCause, Notification, fetch_notification};
use ruvo_cluster::LocalNode;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, count_envelopes, run_sync_rounds, wait_for_trim};

pub fn save_disks(cluster: &TestCluster) {
    cluster.apply_to_nodes(LocalNode::stop).unwrap();
    cluster.apply_to_nodes(LocalNode::save_disk_copy).unwrap();
    cluster.start_stopped_nodes();
}

pub fn roll_back_disks(cluster: &TestCluster) {
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    cluster.apply_to_nodes(LocalNode::restore_disk_copy).unwrap();
    cluster.start_stopped_nodes();
}

#[test]
fn a_reused_sequence_is_not_skipped_and_the_earlier_sender_continues() {
    let cluster = TestCluster::start();
    let [laptop, friend, colleague] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let (conversation_id, other_id) = (friend.open_conversation(&laptop), colleague.open_conversation(&laptop));
    run_sync_rounds(&[&laptop, &friend, &colleague]);
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    cluster.start_stopped_nodes();
    assert!(!laptop.sync_once().resync_required, "a power loss requires no resync");

    save_disks(&cluster);
    friend.send(conversation_id, "received");
    laptop.sync_once();
    friend.send(conversation_id, "lost by the relay");
    roll_back_disks(&cluster);
    let texts = ["one", "two", "three"];
    texts.iter().for_each(|text| _ = colleague.send(other_id, text));

    assert!(laptop.sync_once().resync_required);
    assert_eq!(laptop.read_texts(other_id), texts);
    friend.send(conversation_id, "after the rollback");
    run_sync_rounds(&[&laptop, &friend, &colleague]);
    assert_converged(&[&laptop, &friend], conversation_id, &["received", "lost by the relay", "after the rollback"]);
}

#[test]
fn a_device_whose_incarnation_was_lost_is_not_superseded() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    run_sync_rounds(&[&laptop, &friend]);
    let restored_laptop = laptop.copy(&cluster);
    friend.send(conversation_id, "first");
    laptop.sync_once();
    wait_for_trim(&cluster, &laptop);
    save_disks(&cluster);
    assert!(restored_laptop.sync_once().resync_required, "it starts an incarnation");

    roll_back_disks(&cluster);
    restored_laptop.send(conversation_id, "second");
    friend.sync_once();
    assert!(friend.read_texts(conversation_id).contains(&"second".to_owned()));
}

#[test]
fn a_recipient_without_proof_gets_the_lost_message_from_its_sender() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    run_sync_rounds(&[&laptop, &friend]);
    save_disks(&cluster);
    friend.send(conversation_id, "lost by the relay");
    roll_back_disks(&cluster);
    run_sync_rounds(&[&laptop, &friend]);
    assert_converged(&[&laptop, &friend], conversation_id, &["lost by the relay"]);
}

#[test]
fn a_device_repeats_the_blocks_that_the_relay_lost() {
    let cluster = TestCluster::start();
    let [laptop, stranger, friend] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    save_disks(&cluster);
    for (device, is_blocked) in [(&stranger, true), (&friend, true), (&friend, false)] {
        laptop.set_blocked(device.account_id(), is_blocked, TIMEOUT).unwrap();
    }
    roll_back_disks(&cluster);
    laptop.sync_once();
    assert_eq!(laptop.list_blocked_accounts(TIMEOUT).unwrap(), [stranger.account_id()]);
}

#[test]
fn devices_that_return_from_another_epoch_keep_no_gap() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    run_sync_rounds(&[&laptop, &friend]);
    back_up_relay(&cluster);
    save_disks(&cluster);
    restore_relay(&cluster);
    run_sync_rounds(&[&laptop, &friend]);
    laptop.send(conversation_id, "first");
    friend.sync_once();
    friend.send(conversation_id, "second");

    roll_back_disks(&cluster);
    run_sync_rounds(&[&laptop, &friend]);
    assert_converged(&[&laptop, &friend], conversation_id, &["first", "second"]);
    assert!(!laptop.has_gap(conversation_id) && !friend.has_gap(conversation_id));
}

#[test]
fn a_device_that_returns_from_another_epoch_detects_a_copy_that_used_its_former_incarnation() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let notes_id = laptop.upload(laptop.create_group(&[])).conversation_id;
    laptop.sync_once();
    back_up_relay(&cluster);
    let copy = laptop.copy(&cluster);
    copy.send(notes_id, "only on the copy");
    copy.close();
    save_disks(&cluster);
    restore_relay(&cluster);
    run_sync_rounds(&[&laptop]);
    let has_lost_store = || laptop.list_gaps().unwrap().iter().any(|gap| gap.cause == GapCause::LostStore);
    assert!(!has_lost_store());

    roll_back_disks(&cluster);
    run_sync_rounds(&[&laptop]);
    assert!(has_lost_store() && laptop.has_gap(notes_id));
}

#[test]
fn a_preview_reads_the_envelopes_whose_sequences_were_reused() {
    let cluster = TestCluster::start();
    let [admin, friend, phone] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    run_sync_rounds(&[&friend, &phone]);
    save_disks(&cluster);
    (0..8).for_each(|_| _ = friend.send(conversation_id, "received"));
    phone.sync_once();
    roll_back_disks(&cluster);

    let group_id = admin.upload(admin.create_group(&[phone.account_id()])).conversation_id;
    (0..16).for_each(|_| _ = admin.send(group_id, "text"));
    let notification = fetch_notification(&phone.directory, count_envelopes(&cluster, &phone), TIMEOUT).unwrap();
    assert!(matches!(notification, Notification::Message { .. }), "{notification:?}");
}

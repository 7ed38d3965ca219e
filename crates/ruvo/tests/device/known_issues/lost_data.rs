//! Acknowledged operations that are lost or hidden without a gap.

use super::shows_text_or_gap;
use crate::fixture::TestCluster;
use crate::group_helpers::build_title;
use crate::relay_rollbacks::{roll_back_disks, save_disks};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{DirectorySnapshot, SdkDevice, run_sync_rounds, start_unfinalized_cluster};

#[test]
#[should_panic(expected = "the acknowledged note is missing without a gap")]
fn restore_in_place_during_a_new_epoch_shows_a_gap() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let notes_id = laptop.open_conversation(&laptop);
    laptop.sync_once();
    back_up_relay(&cluster);
    let directory = laptop.close();
    let snapshot = DirectorySnapshot::capture(&directory);
    SdkDevice::open(directory.clone()).send(notes_id, "note");
    snapshot.restore_in_place();
    restore_relay(&cluster);

    let restored = SdkDevice::open(directory);
    run_sync_rounds(&[&restored]);
    assert!(shows_text_or_gap(&restored, notes_id, "note"), "the acknowledged note is missing without a gap");
}

#[test]
fn rollback_before_the_upgrade_is_finalized_skips_no_message() {
    let (cluster, _owner) = start_unfinalized_cluster();
    let [laptop, friend, colleague] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let [conversation_id, other_id] = [&friend, &colleague].map(|device| device.open_conversation(&laptop));
    run_sync_rounds(&[&laptop, &friend, &colleague]);
    save_disks(&cluster);
    // A write of state causes no receipt, whose loss would prove the rollback.
    friend.publish(conversation_id, build_title("lost by the relay"));
    laptop.sync_once();
    roll_back_disks(&cluster);
    colleague.send(other_id, "reused sequence");

    laptop.sync_once();
    let is_correct = shows_text_or_gap(&laptop, other_id, "reused sequence");
    assert!(is_correct, "the message with a reused sequence was skipped without a gap");
}

#[test]
#[should_panic(expected = "the reopened conversation lacks its first message without a gap")]
fn conversation_that_the_relay_and_every_store_have_lost_shows_a_gap_when_it_is_opened_again() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let [restored_laptop, restored_friend] = [&laptop, &friend].map(|device| device.copy(&cluster));
    back_up_relay(&cluster);
    laptop.send(laptop.open_conversation(&friend), "lost");
    restore_relay(&cluster);
    run_sync_rounds(&[&restored_laptop, &restored_friend]);

    let conversation_id = restored_laptop.open_conversation(&restored_friend);
    run_sync_rounds(&[&restored_laptop, &restored_friend]);
    assert!(!restored_friend.list_gaps().unwrap().is_empty());
    let is_correct = shows_text_or_gap(&restored_friend, conversation_id, "lost");
    assert!(is_correct, "the reopened conversation lacks its first message without a gap");
}

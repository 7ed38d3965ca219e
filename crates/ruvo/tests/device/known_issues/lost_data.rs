//! Acknowledged operations that are lost or hidden without a gap.

use super::shows_text_or_gap;
use crate::fixture::TestCluster;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{DirectorySnapshot, SdkDevice, run_sync_rounds};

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

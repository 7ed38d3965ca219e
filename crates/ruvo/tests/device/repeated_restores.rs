//! A device's restore that coincides with another loss hides nothing that is missing, and a new epoch alone is no restore.

use ruvo_client::Change;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

#[test]
fn offline_message_follows_earlier_uploads_after_a_new_epoch() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    friend.sync_once();
    laptop.send_text(conversation_id, "offline").unwrap();
    let laptop = laptop.restart();
    friend.send(conversation_id, "uploaded first");
    back_up_relay(&cluster);
    restore_relay(&cluster);

    run_sync_rounds(&[&laptop, &friend]);
    assert_converged(&[&laptop, &friend], conversation_id, &["uploaded first", "offline"]);
}

#[test]
fn undecryptable_read_marker_stays_a_private_gap_if_its_restored_device_lost_it() {
    check_gaps_after_loss_of_undecryptable_operations(false);
}

#[test]
fn undecryptable_note_stays_a_gap_if_its_restored_device_lost_it() {
    check_gaps_after_loss_of_undecryptable_operations(true);
}

/// A phone loses a read marker that the laptop cannot decrypt, and a note too if `is_note_lost`. It gets the laptop's
/// request only after it has recovered everything else.
fn check_gaps_after_loss_of_undecryptable_operations(is_note_lost: bool) {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let (conversation_id, notes_id) = (friend.open_conversation(&laptop), phone.open_conversation(&phone));
    friend.send(conversation_id, "read on the phone");
    phone.send(notes_id, "in the backup");
    run_sync_rounds(&[&phone, &laptop, &friend]);
    phone.publish(conversation_id, Change::MarkRead);
    friend.send(conversation_id, "read in no backup");
    run_sync_rounds(&[&phone, &laptop, &friend]);
    let restored_phone = phone.copy(&cluster);
    let laptop = laptop.corrupt_store("DELETE FROM inbound_megolm_sessions");
    phone.publish(conversation_id, Change::MarkRead);
    if is_note_lost {
        phone.send(notes_id, "in no backup");
    }

    run_sync_rounds(&[&restored_phone, &friend]);
    run_sync_rounds(&[&laptop, &restored_phone, &friend]);
    assert_eq!(laptop.get_conversation(conversation_id).unwrap().unread_count, 1);
    assert!(laptop.has_private_gap(conversation_id), "the read marker is missing without a gap");
    assert_eq!(laptop.read_texts(notes_id), ["in the backup"]);
    assert_eq!((laptop.has_gap(notes_id), laptop.has_gap(conversation_id)), (is_note_lost, false));
}

#[test]
fn message_of_a_lost_store_stays_a_gap_for_a_correspondent_that_the_restored_relay_does_not_know() {
    let cluster = TestCluster::start();
    let [(revoked, recovery_key), (original, _)] = [(); 2].map(|()| SdkDevice::create_recoverable_account(&cluster));
    let [friend, new_friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let restored = original.copy(&cluster);
    back_up_relay(&cluster);
    let conversation_ids = [&revoked, &original].map(|author| {
        let conversation_id = author.open_conversation(&friend);
        author.send(conversation_id, "delivered");
        friend.sync_once();
        conversation_id
    });
    for (author, conversation_id) in [&revoked, &original].into_iter().zip(conversation_ids) {
        author.send(conversation_id, "lost");
    }
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(revoked.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, &restored]);
    let linked = recovered.link_device(&cluster);
    run_sync_rounds(&[&linked, &recovered]);

    run_sync_rounds(&[&friend, &linked, &recovered, &restored]);
    assert!(linked.has_gap(conversation_ids[0]));
    for (successor, conversation_id) in [&recovered, &restored].into_iter().zip(conversation_ids) {
        for device in [&friend, successor] {
            assert_eq!(device.read_texts(conversation_id), ["delivered"]);
            assert!(device.has_gap(conversation_id), "the lost message is missing without a gap");
        }
        let new_id = new_friend.open_conversation(successor);
        new_friend.send(new_id, "after the recovery");
        run_sync_rounds(&[&new_friend, successor]);
        assert_converged(&[&new_friend, successor], new_id, &["after the recovery"]);
    }
}

#[test]
fn device_that_is_linked_after_an_incomplete_recovery_keeps_the_gap_of_a_late_correspondent() {
    let cluster = TestCluster::start();
    let (lost, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let friend = SdkDevice::create_account(&cluster);
    back_up_relay(&cluster);
    let conversation_id = lost.open_conversation(&friend);
    lost.send(conversation_id, "lost");
    friend.send(friend.open_conversation(&lost), "by the friend");
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);
    let linked = recovered.link_device(&cluster);

    for device in [&friend, &linked, &friend, &recovered, &linked] {
        device.sync_once();
    }
    run_sync_rounds(&[&friend, &recovered, &linked]);
    assert_eq!(friend.read_texts(conversation_id), ["by the friend"]);
    assert_eq!([&friend, &recovered, &linked].map(|device| device.has_gap(conversation_id)), [true; 3]);
}

#[test]
fn second_device_of_a_late_correspondent_does_not_end_the_gap_of_a_lost_store() {
    let cluster = TestCluster::start();
    let (friend, (lost, recovery_key)) =
        (SdkDevice::create_account(&cluster), SdkDevice::create_recoverable_account(&cluster));
    let second = friend.link_device(&cluster);
    run_sync_rounds(&[&friend, &second]);
    back_up_relay(&cluster);
    let conversation_id = friend.open_conversation(&lost);
    friend.send(conversation_id, "by the friend");
    lost.send(lost.open_conversation(&friend), "lost");
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);

    for device in [&friend, &recovered, &second, &recovered, &friend, &second, &friend, &second, &recovered] {
        device.sync_once();
    }
    run_sync_rounds(&[&friend, &recovered, &second]);
    assert_eq!(recovered.read_texts(conversation_id), ["by the friend"]);
    assert_eq!([&friend, &recovered, &second].map(|device| device.has_gap(conversation_id)), [true; 3]);
}

#[test]
fn correspondent_that_returns_after_its_second_device_was_answered_never_lacks_the_gap() {
    let cluster = TestCluster::start();
    let (friend, (lost, recovery_key)) =
        (SdkDevice::create_account(&cluster), SdkDevice::create_recoverable_account(&cluster));
    let second = friend.link_device(&cluster);
    run_sync_rounds(&[&friend, &second]);
    back_up_relay(&cluster);
    let conversation_id = friend.open_conversation(&lost);
    friend.send(conversation_id, "by the friend");
    lost.send(lost.open_conversation(&friend), "lost");
    restore_relay(&cluster);
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);

    // Neither of them has an operation from before the loss.
    recovered.send(recovered.open_conversation(&second), "after the recovery");
    run_sync_rounds(&[&second, &recovered]);
    for device in [&friend, &second].repeat(3).into_iter().chain([&recovered, &friend, &second].repeat(3)) {
        device.sync_once();
        let has_earlier_message = device.read_texts(conversation_id).contains(&"by the friend".to_owned());
        assert!(device.has_gap(conversation_id) || !has_earlier_message);
    }
    assert_eq!([&friend, &recovered, &second].map(|device| device.has_gap(conversation_id)), [true; 3]);
}

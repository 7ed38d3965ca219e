//! No revocation discards the only copy of acknowledged history, unless it is forced.

use std::time::Duration;

use ruvo_client::{ConversationId, Error};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::removals::stores_text;
use crate::sdk_device::{
    SdkDevice, assert_converged, run_sync_rounds, start_cluster_with_short_retention, wait_for_expiry, wait_for_trim,
};

/// A refusal can take a quarter of the call's timeout.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(12);

fn create_account_with_note(cluster: &TestCluster) -> (SdkDevice, ConversationId) {
    let device = SdkDevice::create_account(cluster);
    let notes_id = device.open_conversation(&device);
    device.send(notes_id, "note");
    (device, notes_id)
}

#[track_caller]
fn assert_revocation_is_refused(revoker: &SdkDevice, device: &SdkDevice) {
    let mut result = Ok(());
    wait_until("the answer", || {
        result = revoker.revoke_device(device.device_id(), REFUSAL_TIMEOUT);
        !matches!(result, Err(Error::Timeout { .. }))
    });
    assert!(matches!(result, Err(Error::OnlyCopy { device_id }) if device_id == device.device_id()), "{result:?}");
    revoker.disconnect();
}

/// Revokes `device` on itself while `successor` is connected, and so stores what that call sends.
pub fn hand_over_history(device: &SdkDevice, successor: &SdkDevice) {
    successor.connect().unwrap();
    wait_until("the revocation", || match device.revoke_device(device.device_id(), TIMEOUT) {
        Err(Error::OnlyCopy { .. }) => false,
        result => result.map(|()| true).unwrap(),
    });
    successor.disconnect();
}

#[test]
fn old_phone_revokes_itself_only_once_the_new_one_has_stored_the_history() {
    let cluster = TestCluster::start();
    let (old_phone, notes_id) = create_account_with_note(&cluster);
    let new_phone = old_phone.link_device(&cluster);
    assert_revocation_is_refused(&old_phone, &old_phone);
    old_phone.send(notes_id, "still usable");

    new_phone.sync_once();
    // The answer could expire in the new phone's mailbox.
    assert_revocation_is_refused(&old_phone, &old_phone);
    hand_over_history(&old_phone, &new_phone);
    assert_converged(&[&new_phone], notes_id, &["note", "still usable"]);
}

#[test]
fn device_does_not_revoke_itself_while_its_note_is_only_in_a_mailbox() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (notes_id, direct_id) = (phone.open_conversation(&phone), phone.open_conversation(&friend));
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    // The note is on the second page of the relay's answer.
    phone.send_all(direct_id, &vec!["x".repeat(90_000); 4]);
    phone.send(notes_id, "note");
    assert_revocation_is_refused(&phone, &phone);
    hand_over_history(&phone, &laptop);
    assert_eq!(laptop.read_texts(notes_id), ["note"]);
}

#[test]
fn device_that_has_pruned_is_no_copy_until_the_other_has_pruned_too() {
    let cluster = TestCluster::start();
    for revokes_itself in [false, true] {
        let (phone, notes_id) = create_account_with_note(&cluster);
        let laptop = phone.link_device(&cluster);
        run_sync_rounds(&[&laptop, &phone]);
        assert_eq!(laptop.prune_history(None, u64::MAX).unwrap(), 1);
        laptop.flush(TIMEOUT).unwrap();
        assert_revocation_is_refused(if revokes_itself { &phone } else { &laptop }, &phone);

        assert_eq!(phone.prune_history(notes_id, u64::MAX).unwrap(), 1);
        if revokes_itself {
            hand_over_history(&phone, &laptop);
        } else {
            phone.flush(TIMEOUT).unwrap();
            laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
        }
    }
}

#[test]
fn pruning_is_undone_if_a_device_has_revoked_itself_before_it_could_know() {
    let cluster = TestCluster::start();
    let (phone, notes_id) = create_account_with_note(&cluster);
    let laptop = phone.link_device(&cluster);
    let [edited_id, deleted_id] =
        ["draft", "deleted note"].map(|text| phone.send_text(notes_id, text).unwrap().operation_id);
    phone.upload(phone.edit_text(notes_id, edited_id, "edited"));
    run_sync_rounds(&[&laptop, &phone]);
    laptop.disconnect();
    assert_eq!(laptop.prune_history(None, u64::MAX).unwrap(), 3);
    assert_eq!(laptop.read_texts(notes_id), [] as [&str; 0]);
    phone.revoke_device(phone.device_id(), TIMEOUT).unwrap();

    laptop.flush(TIMEOUT).unwrap();
    assert_eq!(laptop.read_texts(notes_id), ["note", "edited", "deleted note"]);
    laptop.delete_message(notes_id, deleted_id).unwrap();
    assert!(!stores_text(&laptop, "deleted note"));
    assert_eq!(laptop.prune_history(None, u64::MAX).unwrap(), 2);
    assert!(!stores_text(&laptop, "edited"));
}

#[test]
fn pruned_text_stays_until_it_is_reported_or_its_conversation_is_deleted() {
    let cluster = TestCluster::start();
    let (phone, notes_id) = create_account_with_note(&cluster);
    let (laptop, group_id) = (phone.link_device(&cluster), phone.upload(phone.create_group(&[])).conversation_id);
    phone.send(notes_id, "first secret");
    phone.send(group_id, "second secret");
    run_sync_rounds(&[&laptop, &phone]);
    laptop.disconnect();
    laptop.prune_history(None, u64::MAX).unwrap();
    laptop.delete_conversation(group_id).unwrap();
    assert!(stores_text(&laptop, "first secret") && !stores_text(&laptop, "second secret"));

    laptop.flush(TIMEOUT).unwrap();
    assert!(!stores_text(&laptop, "first secret"));
    assert_revocation_is_refused(&phone, &phone);
}

#[test]
fn answer_tells_a_new_device_what_its_supplier_has_pruned() {
    let cluster = TestCluster::start();
    let (laptop, _) = create_account_with_note(&cluster);
    let old_phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&old_phone, &laptop]);
    laptop.prune_history(None, u64::MAX).unwrap();
    laptop.flush(TIMEOUT).unwrap();
    let new_phone = old_phone.link_device(&cluster);
    run_sync_rounds(&[&new_phone, &old_phone, &laptop]);
    hand_over_history(&old_phone, &new_phone);
    run_sync_rounds(&[&new_phone, &laptop]);
    assert_revocation_is_refused(&new_phone, &new_phone);
}

#[test]
fn new_phone_revokes_the_old_one_only_once_that_has_answered() {
    let cluster = TestCluster::start();
    let (old_phone, notes_id) = create_account_with_note(&cluster);
    let new_phone = old_phone.link_device(&cluster);
    assert_revocation_is_refused(&new_phone, &old_phone);

    [&new_phone, &old_phone, &new_phone].iter().for_each(|device| _ = device.sync_once());
    new_phone.revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
    assert_converged(&[&new_phone], notes_id, &["note"]);
}

#[test]
fn answer_of_another_new_device_does_not_replace_that_of_the_old_phone() {
    let cluster = TestCluster::start();
    let (old_phone, notes_id) = create_account_with_note(&cluster);
    let [new_phone, tablet] = [(); 2].map(|()| old_phone.link_device(&cluster));
    run_sync_rounds(&[&new_phone, &tablet]);
    assert_revocation_is_refused(&new_phone, &old_phone);
    assert_revocation_is_refused(&tablet, &old_phone);

    old_phone.sync_once();
    tablet.revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&new_phone, &tablet]);
    assert_converged(&[&new_phone, &tablet], notes_id, &["note"]);
}

#[test]
fn second_silent_device_does_not_replace_the_answer_of_the_old_phone() {
    let cluster = TestCluster::start();
    let (old_phone, notes_id) = create_account_with_note(&cluster);
    let [unused, new_phone] = [(); 2].map(|()| old_phone.link_device(&cluster));
    assert_revocation_is_refused(&new_phone, &old_phone);

    old_phone.sync_once();
    [&old_phone, &unused].iter().for_each(|device| new_phone.revoke_device(device.device_id(), TIMEOUT).unwrap());
    assert_converged(&[&new_phone], notes_id, &["note"]);
}

#[test]
fn later_device_that_has_inherited_the_only_copy_is_not_revoked() {
    let cluster = TestCluster::start();
    let (old_phone, notes_id) = create_account_with_note(&cluster);
    let [tablet, new_phone] = [(); 2].map(|()| old_phone.link_device(&cluster));
    run_sync_rounds(&[&new_phone, &old_phone]);
    hand_over_history(&old_phone, &new_phone);
    assert_revocation_is_refused(&tablet, &new_phone);

    new_phone.sync_once();
    tablet.revoke_device(new_phone.device_id(), TIMEOUT).unwrap();
    assert_eq!(tablet.read_texts(notes_id), ["note"]);
}

#[test]
fn device_whose_envelopes_have_expired_does_not_revoke_their_author() {
    let cluster = start_cluster_with_short_retention();
    let revocations = [false, true].map(|has_synced| {
        let (phone, notes_id) = create_account_with_note(&cluster);
        let laptop = phone.link_device(&cluster);
        if has_synced {
            run_sync_rounds(&[&laptop, &phone]);
        }
        phone.send(notes_id, "expired");
        (phone, laptop, notes_id)
    });
    wait_for_expiry();
    for (phone, laptop, notes_id) in revocations {
        assert_revocation_is_refused(&laptop, &phone);
        phone.sync_once();
        laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
        assert_eq!(laptop.read_texts(notes_id), ["note", "expired"]);
    }
}

#[test]
fn restored_device_does_not_revoke_the_one_with_its_later_messages() {
    let cluster = TestCluster::start();
    let (phone, notes_id) = create_account_with_note(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    let restored = phone.copy(&cluster);
    phone.send(notes_id, "after the backup");
    laptop.sync_once();
    assert_revocation_is_refused(&restored, &laptop);

    laptop.sync_once();
    restored.revoke_device(laptop.device_id(), TIMEOUT).unwrap();
    assert_eq!(restored.read_texts(notes_id), ["note", "after the backup"]);
}

#[test]
fn two_copies_that_revoke_themselves_at_once_leave_one() {
    let cluster = TestCluster::start();
    let (phone, _) = create_account_with_note(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    wait_for_trim(&cluster, &phone);
    let _unused = phone.link_device(&cluster);
    let results = std::thread::scope(|scope| {
        let threads = [&phone, &laptop].map(|it| scope.spawn(|| it.revoke_device(it.device_id(), TIMEOUT)));
        threads.map(|thread| thread.join().unwrap())
    });
    let is_refused = |result: &Result<(), Error>| matches!(result, Err(Error::OnlyCopy { .. }));
    assert!(results.iter().any(Result::is_ok) && results.iter().any(is_refused), "{results:?}");
}

#[test]
fn device_whose_request_for_expired_envelopes_has_expired_is_no_copy() {
    let cluster = start_cluster_with_short_retention();
    let (phone, notes_id) = create_account_with_note(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    phone.send(notes_id, "expired");
    wait_for_expiry();
    laptop.sync_once();
    wait_for_expiry();
    assert_revocation_is_refused(&phone, &phone);

    laptop.sync_once();
    hand_over_history(&phone, &laptop);
    assert_eq!(laptop.read_texts(notes_id), ["note", "expired"]);
}

#[test]
fn device_whose_envelopes_have_expired_is_no_copy() {
    let cluster = start_cluster_with_short_retention();
    let (phone, notes_id) = create_account_with_note(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    phone.send(notes_id, "expired");
    wait_for_expiry();
    assert_revocation_is_refused(&phone, &phone);

    laptop.sync_once();
    hand_over_history(&phone, &laptop);
    assert_eq!(laptop.read_texts(notes_id), ["note", "expired"]);
}

#[test]
fn earlier_device_that_has_never_synced_is_no_copy() {
    let cluster = TestCluster::start();
    let (old_phone, _) = create_account_with_note(&cluster);
    let [_unused, new_phone] = [(); 2].map(|()| old_phone.link_device(&cluster));
    run_sync_rounds(&[&new_phone, &old_phone]);
    new_phone.revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
    assert_revocation_is_refused(&new_phone, &new_phone);
}

#[test]
fn forced_revocation_and_one_without_an_only_copy_need_no_other_device_online() {
    let cluster = TestCluster::start();
    let (old_phone, _) = create_account_with_note(&cluster);
    let [new_phone, unused] = [(); 2].map(|()| old_phone.link_device(&cluster));
    let friend = SdkDevice::create_account(&cluster);
    unused.send(unused.open_conversation(&friend), "in the mailboxes of both accounts");
    unused.revoke_device(unused.device_id(), TIMEOUT).unwrap();
    old_phone.force_revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
    assert!(matches!(old_phone.sync(TIMEOUT), Err(Error::DeviceRevoked)));
    run_sync_rounds(&[&new_phone]);
    assert!(!new_phone.list_gaps().unwrap().is_empty());
}

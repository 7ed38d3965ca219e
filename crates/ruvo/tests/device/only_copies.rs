//! No revocation discards the only copy of acknowledged history, unless it is forced.

use ruvo_client::{ConversationId, Error};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{
    SdkDevice, assert_converged, run_sync_rounds, start_cluster_with_short_retention, wait_for_expiry,
};

fn create_account_with_note(cluster: &TestCluster) -> (SdkDevice, ConversationId) {
    let device = SdkDevice::create_account(cluster);
    let notes_id = device.open_conversation(&device);
    device.send(notes_id, "note");
    (device, notes_id)
}

#[track_caller]
fn assert_revocation_is_refused(revoker: &SdkDevice, device: &SdkDevice) {
    let result = revoker.revoke_device(device.device_id(), TIMEOUT);
    assert!(matches!(result, Err(Error::OnlyCopy { device_id }) if device_id == device.device_id()), "{result:?}");
    revoker.disconnect();
}

#[test]
fn old_phone_revokes_itself_only_once_the_new_one_has_asked_for_the_history() {
    let cluster = TestCluster::start();
    let (old_phone, notes_id) = create_account_with_note(&cluster);
    let new_phone = old_phone.link_device(&cluster);
    assert_revocation_is_refused(&old_phone, &old_phone);
    old_phone.send(notes_id, "still usable");

    new_phone.sync_once();
    old_phone.revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&new_phone]);
    assert_converged(&[&new_phone], notes_id, &["note", "still usable"]);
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
    old_phone.revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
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
    phone.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.sync_once();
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
    phone.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.sync_once();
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
    unused.send(unused.open_conversation(&unused), "in the other mailboxes");
    unused.revoke_device(unused.device_id(), TIMEOUT).unwrap();
    old_phone.force_revoke_device(old_phone.device_id(), TIMEOUT).unwrap();
    assert!(matches!(old_phone.sync(TIMEOUT), Err(Error::DeviceRevoked)));
    run_sync_rounds(&[&new_phone]);
    assert!(!new_phone.list_gaps().unwrap().is_empty());
}

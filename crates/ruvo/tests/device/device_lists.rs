//! An account stays usable after its device list has forked or filled, and after a device has lost its prekeys.

use std::time::Duration;

use ruvo_client::{Client, Deadline, DeviceId, Error, RecoveryKey};
use ruvo_protocol::limits::MAX_DEVICE_LIST_PAGE_LENGTH;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, create_directory_path, run_sync_rounds};

fn list_active_devices(device: &SdkDevice) -> Vec<DeviceId> {
    device.list_devices().unwrap().iter().filter(|device| !device.is_revoked).map(|device| device.id).collect()
}

#[test]
fn recovered_device_with_a_reused_index_talks_to_its_contacts_and_gets_the_lost_devices_messages() {
    let cluster = TestCluster::start();
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let [friend, colleague] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = friend.upload(friend.create_group(&[phone.account_id(), colleague.account_id()])).conversation_id;
    run_sync_rounds(&[&phone, &friend, &colleague]);
    back_up_relay(&cluster);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    laptop.send(group_id, "from the lost branch");
    run_sync_rounds(&[&friend, &colleague]);
    restore_relay(&cluster);

    let tablet = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&tablet, &friend, &colleague]);
    tablet.send(group_id, "from the new branch");
    friend.sync_once();
    friend.send(group_id, "to the new branch");
    run_sync_rounds(&[&tablet, &friend, &colleague, &phone]);
    let texts = ["from the lost branch", "from the new branch", "to the new branch"];
    for device in [&tablet, &friend, &colleague, &phone] {
        assert_eq!(device.read_texts(group_id), texts);
    }
    assert_eq!(list_active_devices(&phone), [phone.device_id(), tablet.device_id()]);
    assert!(matches!(laptop.sync(TIMEOUT), Err(Error::DeviceUnlisted)));
}

#[test]
fn device_of_a_lost_branch_is_not_reported_as_revoked() {
    let cluster = TestCluster::start();
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    phone.sync_once();
    back_up_relay(&cluster);
    let lost_devices = [(); 2].map(|()| phone.link_device(&cluster));
    run_sync_rounds(&[&lost_devices[0], &lost_devices[1], &phone]);
    restore_relay(&cluster);

    // The first lost device has the index of `tablet`, and the second has the version of its revocation.
    let tablet = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&tablet, &phone]);
    phone.revoke_device(tablet.device_id(), TIMEOUT).unwrap();
    assert_eq!(tablet.sync(TIMEOUT).unwrap_err().code(), "device_revoked");
    assert_eq!(lost_devices.map(|device| device.sync(TIMEOUT).unwrap_err().code()), ["device_unlisted"; 2]);
}

#[test]
fn revocation_in_a_lost_branch_holds_also_for_the_devices_that_the_revoked_one_links() {
    let cluster = TestCluster::start();
    let (phone, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    let stolen = phone.link_device(&cluster);
    run_sync_rounds(&[&stolen, &phone, &friend]);
    back_up_relay(&cluster);
    phone.revoke_device(stolen.device_id(), TIMEOUT).unwrap();
    phone.disconnect();
    friend.send(conversation_id, "reveals the revocation");
    restore_relay(&cluster);

    let accomplice = stolen.link_device(&cluster);
    run_sync_rounds(&[&accomplice, &stolen, &friend]);
    friend.send(conversation_id, "secret");
    run_sync_rounds(&[&accomplice, &stolen, &friend]);
    for device in [&stolen, &accomplice] {
        assert!(device.read_texts(conversation_id).is_empty());
    }

    run_sync_rounds(&[&phone, &friend]);
    for device in [&stolen, &accomplice] {
        assert!(matches!(device.sync(TIMEOUT), Err(Error::DeviceRevoked)));
    }
    assert_eq!(phone.read_texts(conversation_id), ["reveals the revocation", "secret"]);
}

#[track_caller]
fn assert_key_is_replaced(cluster: &TestCluster, key: &RecoveryKey) {
    let result = Client::recover_account(create_directory_path(cluster), cluster.client_config(), key, TIMEOUT);
    assert_eq!(result.err().map(|error| error.code()), Some("recovery_key_replaced"));
}

#[test]
fn only_the_latest_recovery_key_adds_a_device_which_finds_the_correspondents_of_every_device() {
    let cluster = TestCluster::start();
    let (phone, first_key) = SdkDevice::create_recoverable_account(&cluster);
    let laptop = phone.link_device(&cluster);
    let [friend, colleague] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let old_id = phone.open_conversation(&friend);
    phone.send(old_id, "before");
    run_sync_rounds(&[&laptop, &phone, &friend]);
    let second_key = laptop.replace_recovery_key(TIMEOUT).unwrap();
    let third_key = laptop.replace_recovery_key(TIMEOUT).unwrap().to_string().parse().unwrap();
    [first_key, second_key].iter().for_each(|key| assert_key_is_replaced(&cluster, key));
    let new_id = phone.open_conversation(&colleague);
    phone.send(new_id, "after");
    run_sync_rounds(&[&laptop, &phone, &colleague]);

    let tablet = SdkDevice::recover_account(&cluster, &third_key);
    [&phone, &laptop].iter().for_each(|lost| tablet.revoke_device(lost.device_id(), TIMEOUT).unwrap());
    run_sync_rounds(&[&tablet, &friend, &colleague]);
    assert_eq!([old_id, new_id].map(|id| tablet.read_texts(id)), [["before"], ["after"]]);
    assert!(matches!(phone.replace_recovery_key(TIMEOUT), Err(Error::DeviceRevoked)));
}

#[test]
fn device_restores_a_replacement_of_the_recovery_key_even_after_the_old_key_has_forked_the_list() {
    for is_forked in [false, true] {
        let cluster = TestCluster::start();
        let (phone, old_key) = SdkDevice::create_recoverable_account(&cluster);
        phone.sync_once();
        back_up_relay(&cluster);
        let new_key = phone.replace_recovery_key(TIMEOUT).unwrap();
        phone.disconnect();
        restore_relay(&cluster);
        let mut invalid_keys = vec![old_key.clone()];
        if is_forked {
            invalid_keys.push(SdkDevice::recover_account(&cluster, &old_key).replace_recovery_key(TIMEOUT).unwrap());
        }

        run_sync_rounds(&[&phone]);
        invalid_keys.iter().for_each(|key| assert_key_is_replaced(&cluster, key));
        let tablet = SdkDevice::recover_account(&cluster, &new_key);
        run_sync_rounds(&[&tablet, &phone]);
        assert_eq!(list_active_devices(&tablet), [phone.device_id(), tablet.device_id()]);
    }
}

#[test]
fn recovery_at_the_device_limit_replaces_the_oldest_recovered_device() {
    let cluster = TestCluster::start();
    let (desktop, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let phone_ids: Vec<_> = (0..17).map(|_| SdkDevice::recover_account(&cluster, &recovery_key).device_id()).collect();
    desktop.sync_once();
    assert_eq!(list_active_devices(&desktop), [&[desktop.device_id()], &phone_ids[2..]].concat());
}

#[test]
fn copy_from_before_a_publication_of_prekeys_replaces_them() {
    let cluster = TestCluster::start();
    let phone = SdkDevice::create_account(&cluster);
    phone.sync_once();
    let restored = phone.copy(&cluster);
    // The relay hands out the 50 keys that the copy has. The next login publishes others.
    for _ in 0..50 {
        SdkDevice::create_account(&cluster).open_conversation(&phone);
    }
    phone.flush(TIMEOUT).unwrap();
    phone.disconnect();
    restored.sync_once();

    let friend = SdkDevice::create_account(&cluster);
    let conversation_id = friend.open_conversation(&restored);
    friend.send(conversation_id, "readable without a sync with its sender");
    restored.sync_once();
    assert_eq!(restored.read_texts(conversation_id), ["readable without a sync with its sender"]);
    run_sync_rounds(&[&restored, &friend]);
    assert_converged(&[&restored, &friend], conversation_id, &["readable without a sync with its sender"]);
}

#[test]
fn cancelled_approval_adds_no_device_when_the_relay_returns() {
    let cluster = TestCluster::start();
    let phone = SdkDevice::create_account(&cluster);
    let code = Client::request_link(create_directory_path(&cluster), cluster.client_config(), TIMEOUT).unwrap();
    cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    let events = phone.subscribe();
    let (deadline, guard) = Deadline::start_cancellable(Duration::MAX);
    std::thread::scope(|scope| {
        let call = scope.spawn(|| phone.approve_link(&code, deadline));
        events.wait_for_event(TIMEOUT).expect("the call fails to connect");
        drop(guard);
        assert!(matches!(call.join().unwrap(), Err(Error::Cancelled)));
    });
    cluster.start_stopped_nodes();
    phone.sync_once();
    assert_eq!(list_active_devices(&phone), [phone.device_id()]);
}

#[test]
fn account_with_a_list_of_several_pages_is_repaired_and_reached() {
    let cluster = TestCluster::start_with(|options| options.spec.rate_limits.is_enabled = false);
    let [phone, friend, stranger] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    phone.send(conversation_id, "early");
    friend.sync_once();
    let stolen = phone.link_device(&cluster);
    let recovery_key = (0..MAX_DEVICE_LIST_PAGE_LENGTH).map(|_| stolen.replace_recovery_key(TIMEOUT).unwrap()).last();
    stolen.disconnect();

    phone.revoke_device(stolen.device_id(), TIMEOUT).unwrap();
    assert!(matches!(stolen.sync(TIMEOUT), Err(Error::DeviceRevoked)));
    let (laptop, tablet) = (phone.link_device(&cluster), SdkDevice::recover_account(&cluster, &recovery_key.unwrap()));
    phone.replace_recovery_key(TIMEOUT).unwrap();
    tablet.upload(tablet.open_direct_conversation(friend.account_id()));
    run_sync_rounds(&[&phone, &laptop, &tablet, &friend]);
    tablet.send(conversation_id, "late");
    let stranger_id = stranger.open_conversation(&tablet);
    stranger.send(stranger_id, "first contact");
    run_sync_rounds(&[&phone, &laptop, &tablet, &friend]);
    assert_converged(&[&phone, &laptop, &tablet], conversation_id, &["early", "late"]);
    assert_eq!(friend.read_texts(conversation_id), ["early", "late"]);
    assert_converged(&[&phone, &laptop, &tablet], stranger_id, &["first contact"]);
    let numbers = [(&laptop, &stranger), (&stranger, &laptop)]
        .map(|(device, peer)| device.compute_safety_number(peer.account_id(), TIMEOUT).unwrap());
    assert_eq!(numbers[0], numbers[1]);
}

//! The operator's suspension and deletion of an account.

use ruvo_client::{Client, Error, Event};
use ruvo_cluster::LocalNode;
use ruvo_protocol::AccountId;
use serde_json::Value;

use crate::fixture::{TIMEOUT, TestCluster, run_command};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, create_directory_path, run_sync_rounds};

/// Runs `command`, and returns the state that it prints.
fn set_state(cluster: &TestCluster, command: &str, account_id: AccountId) -> Value {
    cluster.run_admin(&[command, &account_id.to_string()])["state"].take()
}

#[track_caller]
fn assert_refused(cluster: &TestCluster, command: &str, account_id: AccountId, expected_text: &str) {
    let config_path = cluster.admin_config_path();
    let (exit_code, result) =
        run_command(&["admin", "--config", config_path.to_str().unwrap(), command, &account_id.to_string()]);
    assert!(exit_code == 1 && result.to_string().contains(expected_text), "{result}");
}

/// Runs `command` while `device` is connected and idle, and returns the error with which its connection ends.
fn stop_connected_device(cluster: &TestCluster, command: &str, device: &SdkDevice) -> Error {
    device.sync(TIMEOUT).unwrap();
    let events = device.subscribe();
    set_state(cluster, command, device.account_id());
    loop {
        if let Event::Stopped(error) = events.wait_for_event(TIMEOUT).unwrap() {
            return error;
        }
    }
}

#[test]
fn suspended_account_is_disconnected_and_loses_nothing() {
    let cluster = TestCluster::start();
    let (laptop, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let (friend, account_id) = (SdkDevice::create_account(&cluster), laptop.account_id());
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&laptop, &friend]);

    assert!(matches!(stop_connected_device(&cluster, "suspend-account", &laptop), Error::AccountSuspended));
    assert_eq!(set_state(&cluster, "suspend-account", account_id), "suspended");
    assert_eq!(set_state(&cluster, "inspect-mailbox", account_id), "suspended");
    let recovery =
        Client::recover_account(create_directory_path(&cluster), cluster.client_config(), &recovery_key, TIMEOUT);
    assert!(matches!(recovery, Err(Error::AccountSuspended)));
    friend.send(conversation_id, "to the suspended account");
    let directory = laptop.close();
    let (exit_code, result) =
        run_command(&["device", "--dir", directory.to_str().unwrap(), "send", &conversation_id.to_string(), "pending"]);
    assert!(
        exit_code == 1 && result["state"] == "pending" && result["error"]["code"] == "account_suspended",
        "{result}"
    );
    assert_eq!(friend.sync_once().applied_count, 0);

    assert_eq!(set_state(&cluster, "resume-account", account_id), "active");
    let laptop = SdkDevice::open(directory);
    run_sync_rounds(&[&laptop, &friend]);
    assert_converged(&[&laptop, &friend], conversation_id, &["to the suspended account", "pending"]);
}

#[test]
fn suspension_survives_crashes_splits_snapshots_and_a_restore() {
    let cluster = TestCluster::start();
    let device = SdkDevice::create_account(&cluster);
    let account_id = device.account_id();
    let find_shard_id = || cluster.administrator().fetch_cluster_map().find_shard(account_id.shard_hash()).shard_id;
    let assert_suspended = || assert!(matches!(device.sync(TIMEOUT), Err(Error::AccountSuspended)));
    device.disconnect();
    // The command waits for the election.
    cluster.find_leader(find_shard_id()).kill().unwrap();
    set_state(&cluster, "suspend-account", account_id);
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    cluster.start_stopped_nodes();
    assert_suspended();

    cluster.run_admin(&["split-shard", &find_shard_id().to_string()]);
    assert_suspended();
    for node in cluster.nodes() {
        node.wipe_disk().unwrap();
        cluster.start_stopped_nodes();
    }
    assert_suspended();
    back_up_relay(&cluster);
    restore_relay(&cluster);
    assert_suspended();
    set_state(&cluster, "resume-account", account_id);
    device.sync_once();
}

#[test]
fn deleted_account_cannot_be_resumed() {
    let cluster = TestCluster::start();
    let device = SdkDevice::create_account(&cluster);
    assert!(matches!(stop_connected_device(&cluster, "delete-account", &device), Error::AccountDeleted));
    assert_eq!(set_state(&cluster, "delete-account", device.account_id()), "deleted");
    assert_refused(&cluster, "resume-account", device.account_id(), "was deleted");
    assert_refused(&cluster, "suspend-account", AccountId([7; 16]), "does not exist");
    assert!(matches!(device.sync(TIMEOUT), Err(Error::AccountDeleted)));
}

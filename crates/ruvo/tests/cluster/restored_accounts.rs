//! The operator's suspensions and deletions outlast the restore of an earlier backup.

use std::path::{Path, PathBuf};

use ruvo_cluster::{LocalCluster, LocalNode};
use ruvo_controller::{ClusterMap, NodeInfo};
use ruvo_protocol::{AccountId, ShardId};
use ruvo_session::Event;
use ruvo_session::test_identity::TestAccount;

use crate::conflicts::{kill_nodes, restore_backup};
use crate::device::Device;
use crate::fixture::{TestCluster, create_options, start_with_feature_version_1, write_feature_version};
use crate::operations::try_admin;

fn restore_all_nodes(cluster: &TestCluster, backup_path: &Path) {
    kill_nodes(cluster.nodes());
    restore_backup(cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
}

fn run_account_command(cluster: &TestCluster, command: &str, account_id: AccountId) {
    cluster.run_admin(&[command, &account_id.to_string()]);
}

fn assert_state(cluster: &TestCluster, account_id: AccountId, expected_state: &str) {
    assert_eq!(cluster.run_admin(&["inspect-mailbox", &account_id.to_string()])["state"], expected_state);
}

/// Asserts that the first login of `device` that gets a final answer is refused with `expected_code`.
async fn assert_refused(mut device: Device, expected_code: &str) {
    let event = device.attempt_login().await;
    assert!(matches!(&event, Event::Stopped(it) if format!("{it:?}").contains(expected_code)), "{event:?}");
}

#[tokio::test]
async fn deletion_of_an_account_outlasts_a_restore() {
    let cluster = TestCluster::start();
    let mut account_ids = Vec::new();
    for shard_id in 0..3 {
        account_ids.push(cluster.create_device(ShardId(shard_id)).await.account_id());
    }
    run_account_command(&cluster, "suspend-account", account_ids[2]);
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    for (command, &account_id) in ["delete-account", "suspend-account", "resume-account"].into_iter().zip(&account_ids)
    {
        run_account_command(&cluster, command, account_id);
    }
    restore_all_nodes(&cluster, &backup_path);
    for (state, &account_id) in ["deleted", "suspended", "active"].into_iter().zip(&account_ids) {
        assert_state(&cluster, account_id, state);
    }
}

#[tokio::test]
async fn account_that_a_restore_has_lost_stays_suspended_or_deleted() {
    let cluster = TestCluster::start();
    let [backup_path, moved_path] = ["backup", "moved"].map(|name| cluster.directory().join(name));
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    let sign_up = |seed| Device::prepare(cluster.client_config(), TestAccount::new(seed));
    let [suspended_id, deleted_id] = [1, 2].map(TestAccount::derive_account_id);
    sign_up(1).catch_up().await;
    sign_up(2).catch_up().await;
    run_account_command(&cluster, "suspend-account", suspended_id);
    // The backup misses the deletion, so the operator repeats that.
    std::fs::rename(&backup_path, &moved_path).unwrap();
    run_account_command(&cluster, "delete-account", deleted_id);
    restore_all_nodes(&cluster, &moved_path);
    assert_state(&cluster, suspended_id, "suspended");
    run_account_command(&cluster, "delete-account", deleted_id);

    for (seed, expected_code) in [(1, "AccountSuspended"), (2, "AccountDeleted")] {
        assert_refused(sign_up(seed), expected_code).await;
    }
    run_account_command(&cluster, "resume-account", suspended_id);
    sign_up(1).catch_up().await;
    let unknown_id = TestAccount::derive_account_id(3).to_string();
    assert!(try_admin(&cluster, &["suspend-account", &unknown_id]).1.to_string().contains("does not exist"));
}

#[tokio::test]
async fn copied_workstation_adds_to_the_changes_in_a_backup() {
    let cluster = TestCluster::start();
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    for _ in 0..2 {
        run_account_command(&cluster, "suspend-account", cluster.create_device(ShardId(0)).await.account_id());
        // The directory then equals a copy from before the command.
        std::fs::remove_file(cluster.directory().join("account-changes.json")).unwrap();
    }
    let text = std::fs::read_to_string(backup_path.join("account-changes.json")).unwrap();
    assert_eq!(text.matches("account_id").count(), 2, "{text}");
}

#[tokio::test]
async fn restore_from_before_the_upgrade_repeats_the_changes_also_for_nodes_without_the_backup() {
    let (cluster, _owner) = start_with_feature_version_1(create_options);
    let sign_up = |seed| Device::prepare(cluster.client_config(), TestAccount::new(seed));
    for seed in 1..=3 {
        sign_up(seed).catch_up().await;
    }
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    cluster.run_admin(&["finalize-upgrade"]);
    for (seed, command) in
        [(1, "suspend-account"), (2, "delete-account"), (3, "suspend-account"), (3, "resume-account")]
    {
        run_account_command(&cluster, command, TestAccount::derive_account_id(seed));
    }
    std::fs::copy(backup_path.join("cluster.toml"), cluster.directory().join("cluster.toml")).unwrap();
    kill_nodes(cluster.nodes());
    restore_backup(&cluster, &cluster.nodes()[..2], backup_path.to_str().unwrap());
    cluster.nodes()[2].wipe_disk().unwrap();
    cluster.start_stopped_nodes();

    assert_refused(sign_up(1), "AccountSuspended").await;
    assert_refused(sign_up(2), "AccountDeleted").await;
    sign_up(3).catch_up().await;
}

#[tokio::test]
async fn account_that_a_restore_has_lost_stays_suspended_with_feature_version_2() {
    let owner = LocalCluster::create_temporary(create_options()).unwrap();
    write_feature_version(&owner, 2);
    let cluster = TestCluster::start_cluster(LocalCluster::open(owner.directory(), create_options()).unwrap());
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    let sign_up = || Device::prepare(cluster.client_config(), TestAccount::new(1));
    sign_up().catch_up().await;
    run_account_command(&cluster, "suspend-account", TestAccount::derive_account_id(1));
    restore_all_nodes(&cluster, &backup_path);
    assert_refused(sign_up(), "AccountSuspended").await;
}

fn restore_at_other_addresses(cluster: &TestCluster, backup_path: &Path) {
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    restore_backup(cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    cluster.run_admin(&["status", "--wait", "2m"]);
}

/// Returns a cluster, a restored copy at other addresses, the backup, and an account that only the copy has deleted.
async fn delete_account_in_a_copy() -> (TestCluster, TestCluster, PathBuf, AccountId) {
    let (cluster, test_cluster) = (TestCluster::start(), TestCluster::start());
    let account_id = cluster.create_device(ShardId(0)).await.account_id();
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    let mut test_map: ClusterMap = ruvo_relay::read_toml_file(&backup_path.join("cluster.toml")).unwrap();
    for (node, machine) in test_map.nodes.iter_mut().zip(&test_cluster.cluster_map().nodes) {
        *node = NodeInfo { version: node.version, ..machine.clone() };
    }
    std::fs::write(test_cluster.directory().join("cluster.toml"), toml::to_string(&test_map).unwrap()).unwrap();
    std::fs::copy(cluster.directory().join("backups.json"), test_cluster.directory().join("backups.json")).unwrap();
    restore_at_other_addresses(&test_cluster, &backup_path);
    run_account_command(&test_cluster, "delete-account", account_id);
    (cluster, test_cluster, backup_path, account_id)
}

#[tokio::test]
async fn change_in_a_cluster_at_other_addresses_does_not_reach_the_original() {
    let (cluster, test_cluster, backup_path, account_id) = delete_account_in_a_copy().await;
    restore_all_nodes(&cluster, &backup_path);
    assert_state(&cluster, account_id, "active");
    restore_at_other_addresses(&test_cluster, &backup_path);
    assert_state(&test_cluster, account_id, "suspended");
    run_account_command(&test_cluster, "resume-account", account_id);
    restore_at_other_addresses(&test_cluster, &backup_path);
    assert_state(&test_cluster, account_id, "active");
}

/// An open bug. See `journal/open-relay-bugs.md`.
mod known_issues {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "the test cluster's change reached the real one")]
    async fn restore_on_the_machines_of_a_test_cluster_repeats_none_of_its_changes() {
        let (cluster, test_cluster, backup_path, account_id) = delete_account_in_a_copy().await;
        kill_nodes(cluster.nodes());
        restore_at_other_addresses(&test_cluster, &backup_path);
        let state = &test_cluster.run_admin(&["inspect-mailbox", &account_id.to_string()])["state"];
        assert_eq!(state, "active", "the test cluster's change reached the real one");
    }
}

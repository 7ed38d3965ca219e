//! The operator's suspensions outlast the restore of an earlier backup, and a deletion does as a suspension until it is confirmed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use ruvo_cluster::LocalNode;
use ruvo_controller::{ClusterMap, NodeInfo};
use ruvo_node::AccountState;
use ruvo_protocol::{AccountId, ShardId};
use ruvo_relay::RelayConfig;
use ruvo_session::Event;
use ruvo_session::test_identity::TestAccount;

use crate::conflicts::{kill_nodes, restore_backup};
use crate::device::Device;
use crate::fixture::{TestCluster, create_options, start_with_feature_version, wait_until};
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

/// Asserts that `account_id` is suspended, that only an explicit command ends that, and that `status` asks for it.
fn assert_unconfirmed_deletion(cluster: &TestCluster, account_id: AccountId) {
    wait_until("status to list the deletion", || list_unconfirmed_deletions(cluster).contains(&account_id));
    for command in ["resume-account", "suspend-account"] {
        let (exit_code, result) = try_admin(cluster, &[command, &account_id.to_string()]);
        assert!(exit_code == 1 && result.to_string().contains("--undo-deletion"), "{result}");
    }
    assert_state(cluster, account_id, "suspended");
}

fn list_unconfirmed_deletions(cluster: &TestCluster) -> BTreeSet<AccountId> {
    serde_json::from_value(try_admin(cluster, &["status"]).1["health"]["unconfirmed_deletions"].take())
        .unwrap_or_default()
}

/// Asserts that the first login of `device` that gets a final answer is refused with `expected_code`.
async fn assert_refused(mut device: Device, expected_code: &str) {
    let event = device.attempt_login().await;
    assert!(matches!(&event, Event::Stopped(it) if format!("{it:?}").contains(expected_code)), "{event:?}");
}

#[tokio::test]
async fn restore_repeats_each_change_and_a_deletion_once_it_is_confirmed() {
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
    assert_unconfirmed_deletion(&cluster, account_ids[0]);
    kill_nodes(cluster.nodes());
    cluster.start_stopped_nodes();
    assert_unconfirmed_deletion(&cluster, account_ids[0]);
    run_account_command(&cluster, "delete-account", account_ids[0]);
    for (state, &account_id) in ["deleted", "suspended", "active"].into_iter().zip(&account_ids) {
        assert_state(&cluster, account_id, state);
    }
    wait_until("status to list no deletion", || {
        try_admin(&cluster, &["status"]).1["health"]["unconfirmed_deletions"] == serde_json::json!([])
    });
}

#[tokio::test]
async fn deletion_in_a_test_cluster_at_the_same_addresses_loses_no_envelope() {
    let cluster = TestCluster::start();
    let (mut sender, mut recipient) =
        (cluster.create_device(ShardId(0)).await, cluster.create_device(ShardId(1)).await);
    let account_id = recipient.account_id();
    recipient.disconnect().await;
    sender.send_messages(&[account_id], 0..5).await;
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    run_account_command(&cluster, "delete-account", account_id);
    // The directory then equals the original, of which the test has used a copy.
    std::fs::remove_file(cluster.directory().join("account-changes.json")).unwrap();
    restore_all_nodes(&cluster, &backup_path);
    assert_unconfirmed_deletion(&cluster, account_id);

    cluster.run_admin(&["resume-account", &account_id.to_string(), "--undo-deletion"]);
    restore_all_nodes(&cluster, &backup_path);
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..5));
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
async fn deletion_outlasts_the_restore_of_a_moved_backup_with_the_workstations_record() {
    let cluster = TestCluster::start();
    let account_id = cluster.create_device(ShardId(0)).await.account_id();
    let [backup_path, moved_path] = ["backup", "moved"].map(|name| cluster.directory().join(name));
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    std::fs::rename(backup_path, &moved_path).unwrap();
    run_account_command(&cluster, "delete-account", account_id);
    copy_file(cluster.directory(), &moved_path, "account-changes.json");
    restore_all_nodes(&cluster, &moved_path);
    assert_unconfirmed_deletion(&cluster, account_id);
}

#[tokio::test]
async fn later_backup_repeats_no_deletion_that_only_a_test_cluster_had() {
    let cluster = TestCluster::start();
    let tested_id = cluster.create_device(ShardId(0)).await.account_id();
    let suspended_id = cluster.create_device(ShardId(0)).await.account_id();
    let [first_path, second_path] = ["first", "second"].map(|name| cluster.directory().join(name));
    cluster.run_admin(&["backup", "--output", first_path.to_str().unwrap()]);
    std::fs::remove_file(cluster.directory().join("backups.json")).unwrap();
    run_account_command(&cluster, "delete-account", tested_id);
    restore_all_nodes(&cluster, &first_path);
    assert_state(&cluster, tested_id, "active");

    cluster.run_admin(&["backup", "--output", second_path.to_str().unwrap()]);
    run_account_command(&cluster, "suspend-account", suspended_id);
    restore_all_nodes(&cluster, &second_path);
    assert_state(&cluster, suspended_id, "suspended");
    assert_state(&cluster, tested_id, "active");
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
    let (cluster, _owner) = start_with_feature_version(1, create_options);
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
    assert_refused(sign_up(2), "AccountSuspended").await;
    sign_up(3).catch_up().await;
}

#[tokio::test]
async fn account_that_a_restore_has_lost_stays_suspended_with_feature_version_2() {
    let (cluster, _owner) = start_with_feature_version(2, create_options);
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    let sign_up = || Device::prepare(cluster.client_config(), TestAccount::new(1));
    sign_up().catch_up().await;
    run_account_command(&cluster, "suspend-account", TestAccount::derive_account_id(1));
    restore_all_nodes(&cluster, &backup_path);
    assert_refused(sign_up(), "AccountSuspended").await;
}

#[tokio::test]
async fn deletion_of_a_lost_account_is_repeated_before_the_upgrade_is_finalized() {
    let (cluster, _owner) = start_with_feature_version(2, create_options);
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    let account_id = cluster.create_device(ShardId(0)).await.account_id();
    run_account_command(&cluster, "delete-account", account_id);
    restore_all_nodes(&cluster, &backup_path);
    wait_until("the deletion to commit", || {
        cluster.administrator().list_committed_account_changes().unwrap().len() == 1
    });
    assert_state(&cluster, account_id, "suspended");
    run_account_command(&cluster, "delete-account", account_id);
    assert_state(&cluster, account_id, "deleted");
}

#[tokio::test]
async fn suspension_after_an_unrecorded_change_outlasts_a_restore() {
    let cluster = TestCluster::start();
    let account_id = cluster.create_device(ShardId(0)).await.account_id();
    run_account_command(&cluster, "resume-account", account_id);
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    // Like a command that has timed out, this records nothing.
    cluster.administrator().set_account_state(account_id, AccountState::Suspended).unwrap();
    run_account_command(&cluster, "suspend-account", account_id);
    restore_all_nodes(&cluster, &backup_path);
    assert_state(&cluster, account_id, "suspended");
}

fn restore_at_other_addresses(cluster: &TestCluster, backup_path: &Path) {
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    restore_backup(cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    cluster.run_admin(&["status", "--wait", "2m"]);
}

/// Two clusters at different addresses, a backup of the first, and an account in it.
struct TwoSites {
    original: TestCluster,
    standby: TestCluster,
    backup_path: PathBuf,
    account_id: AccountId,
}

impl TwoSites {
    /// Restores the backup on the standby's nodes. Its directory then equals a copy of the original's.
    async fn restore_at_standby() -> Self {
        let (original, standby) = (TestCluster::start(), TestCluster::start());
        let account_id = original.create_device(ShardId(0)).await.account_id();
        let backup_path = original.directory().join("backup");
        original.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
        let mut standby_map: ClusterMap = ruvo_relay::read_toml_file(&backup_path.join("cluster.toml")).unwrap();
        for (node, machine) in standby_map.nodes.iter_mut().zip(&standby.cluster_map().nodes) {
            *node = NodeInfo { version: node.version, ..machine.clone() };
        }
        std::fs::write(standby.directory().join("cluster.toml"), toml::to_string(&standby_map).unwrap()).unwrap();
        // A copy also has the original's authority.
        kill_nodes(standby.nodes());
        for name in ["backups.json"].into_iter().chain(CREDENTIAL_NAMES) {
            copy_file(original.directory(), standby.directory(), name);
        }
        for (source, destination) in original.nodes().iter().zip(standby.nodes()) {
            let [source, destination] =
                [source, destination].map(|node| RelayConfig::read(&node.config_path()).unwrap().tls);
            for (source, destination) in [
                (source.ca_certificate, destination.ca_certificate),
                (source.certificate, destination.certificate),
                (source.private_key, destination.private_key),
            ] {
                std::fs::copy(source, destination).unwrap();
            }
        }
        restore_at_other_addresses(&standby, &backup_path);
        Self { original, standby, backup_path, account_id }
    }

    /// Deletes the account in the standby cluster, from the directory that took the backup.
    fn delete_from_original_directory(&self) {
        let map_path = self.original.directory().join("cluster.toml");
        let original_map = std::fs::read(&map_path).unwrap();
        copy_file(self.standby.directory(), self.original.directory(), "cluster.toml");
        run_account_command(&self.original, "delete-account", self.account_id);
        std::fs::write(map_path, original_map).unwrap();
    }

    fn assert_state_after_standby_restore(&self, expected_state: &str) {
        restore_at_other_addresses(&self.standby, &self.backup_path);
        assert_state(&self.standby, self.account_id, expected_state);
    }
}

const CREDENTIAL_NAMES: [&str; 3] = ["ca.pem", "admin.pem", "admin.key"];

fn copy_file(source_directory: &Path, destination_directory: &Path, name: &str) {
    std::fs::copy(source_directory.join(name), destination_directory.join(name)).unwrap();
}

#[tokio::test]
async fn change_in_a_cluster_at_other_addresses_does_not_reach_the_original() {
    let sites = TwoSites::restore_at_standby().await;
    kill_nodes(sites.original.nodes());
    sites.delete_from_original_directory();
    restore_all_nodes(&sites.original, &sites.backup_path);
    assert_state(&sites.original, sites.account_id, "active");
    sites.assert_state_after_standby_restore("suspended");
    assert_unconfirmed_deletion(&sites.standby, sites.account_id);
}

#[tokio::test]
async fn restore_on_the_machines_of_a_test_cluster_repeats_none_of_its_changes() {
    let sites = TwoSites::restore_at_standby().await;
    run_account_command(&sites.standby, "delete-account", sites.account_id);
    restore_all_nodes(&sites.original, &sites.backup_path);
    assert_state(&sites.original, sites.account_id, "active");
    kill_nodes(sites.original.nodes());
    sites.assert_state_after_standby_restore("active");
}

#[tokio::test]
async fn deletion_in_a_cluster_that_may_be_a_test_is_repeated_as_a_suspension() {
    for is_directory_copied in [false, true] {
        let sites = TwoSites::restore_at_standby().await;
        if is_directory_copied {
            kill_nodes(sites.original.nodes());
            run_account_command(&sites.standby, "delete-account", sites.account_id);
        } else {
            sites.delete_from_original_directory();
        }
        sites.assert_state_after_standby_restore("suspended");
        sites.standby.run_admin(&["resume-account", &sites.account_id.to_string(), "--undo-deletion"]);
        sites.assert_state_after_standby_restore("active");
    }
}

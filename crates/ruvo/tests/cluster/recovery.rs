//! Backup, restore and forced recovery: they may lose data, but never silently.

use bytes::Bytes;
use ruvo_cluster::{ClusterError, LocalNode};
use ruvo_controller::{ClusterMap, NodeInfo};
use ruvo_protocol::wire::{ClaimPrekeys, ClaimedPrekey, Prekey, PublishPrekeys, ResyncReason, request, response};
use ruvo_protocol::{AccountId, ShardId};
use ruvo_session::test_identity::TestAccount;
use ruvo_session::{Event, StopReason};

use crate::device::Device;
use crate::fixture::{TestCluster, run_command, run_successfully, wait_for_value};

async fn claim_prekey(device: &mut Device, account_id: AccountId) -> ClaimedPrekey {
    let claim = ClaimPrekeys { account_id: account_id.to_bytes(), device_indexes: vec![1] };
    match device.send_request(request::Kind::ClaimPrekeys(claim)).await {
        Some(response::Kind::ClaimedPrekeys(mut claimed)) => claimed.prekeys.remove(0),
        response => panic!("unexpected {response:?}"),
    }
}
use crate::operations::try_admin;

fn list_resync_reasons(device: &Device) -> Vec<ResyncReason> {
    device.resyncs.iter().map(|resync| resync.reason()).collect()
}

fn restore_node(node: &LocalNode, backup_directory: &str) -> (i32, serde_json::Value) {
    let config_path = node.config_path();
    run_command(&["admin", "restore", "--backup", backup_directory, "--relay-config", config_path.to_str().unwrap()])
}

/// As in element-meta #2155, where a restored server skipped messages and issued one-time keys again.
#[tokio::test]
async fn restored_cluster_requires_a_resync_and_reissues_no_key() {
    let cluster = TestCluster::start();
    let shard_ids = cluster.list_shard_ids();
    let mut recipient = cluster.create_device(shard_ids[0]).await;
    let mut early_sender = cluster.create_device(shard_ids[1]).await;
    let mut late_sender = cluster.create_device(shard_ids[2]).await;
    let account_id = recipient.account_id();
    let one_time_keys = vec![Prekey { key: Bytes::from_static(&[7; 32]), signature: Bytes::from_static(&[8; 64]) }];
    let publication = PublishPrekeys { publication_sequence: 1, one_time_keys, fallback_key: None };
    recipient.send_request(request::Kind::PublishPrekeys(publication)).await;
    late_sender.disconnect().await;
    early_sender.send_messages(&[late_sender.account_id()], 0..500).await;

    let backup_path = cluster.directory().join("backup");
    let backup_directory = backup_path.to_str().unwrap();
    cluster.run_admin(&["backup", "--output", backup_directory]);
    assert!(!claim_prekey(&mut early_sender, account_id).await.is_fallback);
    early_sender.send_messages(&[account_id], 0..10).await;
    recipient.assert_received(early_sender.account_id(), 0..10).await;

    for node in cluster.nodes() {
        node.wipe_disk().unwrap();
        assert_eq!(restore_node(node, backup_directory).0, 0);
    }
    cluster.start_stopped_nodes();
    for device in [&mut recipient, &mut early_sender, &mut late_sender] {
        device.allows_epoch_change = true;
    }
    late_sender.send_messages(&[account_id], 0..20).await;
    recipient.catch_up().await;
    assert_eq!(list_resync_reasons(&recipient), [ResyncReason::EpochChanged]);
    assert_eq!(recipient.received[&late_sender.account_id()], Vec::from_iter(0..20));
    assert_eq!(late_sender.received[&early_sender.account_id()], Vec::from_iter(0..500));
    assert!(claim_prekey(&mut late_sender, account_id).await.is_fallback);

    // The restored source shard reuses the positions of the 10 lost operations, which must not count as duplicates.
    early_sender.send_messages(&[account_id], 10..15).await;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&early_sender.account_id()], Vec::from_iter(0..15));
}

#[test]
fn restore_refuses_a_used_disk_and_a_damaged_or_foreign_backup() {
    let (cluster, other_cluster) = (TestCluster::start(), TestCluster::start());
    let backup_path = cluster.directory().join("backup");
    let backup_directory = backup_path.to_str().unwrap();
    cluster.run_admin(&["backup", "--output", backup_directory]);
    let admin_config = cluster.admin_config_path();
    let (exit_code, result) =
        run_command(&["admin", "--config", admin_config.to_str().unwrap(), "backup", "--output", backup_directory]);
    assert!(exit_code == 2 && result.to_string().contains("must be new or empty"), "{result}");
    let assert_refused = |node: &LocalNode, expected_text: &str| {
        let (exit_code, result) = restore_node(node, backup_directory);
        assert!(exit_code != 0 && result["error"]["message"].as_str().unwrap().contains(expected_text), "{result}");
    };

    let node = &cluster.nodes()[0];
    assert_refused(node, "locked");
    node.kill().unwrap();
    assert_refused(node, "empty");
    other_cluster.nodes()[0].wipe_disk().unwrap();
    assert_refused(&other_cluster.nodes()[0], "cluster_id");

    node.wipe_disk().unwrap();
    let shard_path = backup_path.join(format!("shard-{}", cluster.list_shard_ids()[3]));
    let contents = std::fs::read(&shard_path).unwrap();
    std::fs::write(&shard_path, &contents[..contents.len() - 1]).unwrap();
    assert_refused(node, "truncated");
    assert_refused(node, shard_path.to_str().unwrap());
    std::fs::write(&shard_path, contents).unwrap();
    assert_eq!(restore_node(node, backup_directory).0, 0);
    cluster.start_stopped_nodes();
}

#[tokio::test]
async fn forced_recovery_ends_the_wait_for_a_dead_node() {
    let cluster = TestCluster::start();
    let shard_id = cluster.list_shard_ids()[0];
    let (mut sender, mut recipient) = (cluster.create_device(shard_id).await, cluster.create_device(shard_id).await);
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    recipient.assert_received(sender.account_id(), 0..10).await;
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 10..20).await;

    let (config_path, shard_text) = (cluster.admin_config_path(), shard_id.to_string());
    let arguments = ["admin", "--config", config_path.to_str().unwrap(), "recover-shard", &shard_text];
    assert_eq!(run_command(&arguments).0, 1, "a healthy shard needs no recovery");

    // With node 2 dead, nothing can prove that the rebooted nodes are current.
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    cluster.nodes()[..2].iter().for_each(|node| node.start().unwrap());
    let is_waiting_for_dead_node = |index: usize| {
        cluster.run_admin(&["inspect-shard", &shard_text])["replicas"][index]["replica"]["waiting_for"] == 2
    };
    let plans = wait_for_value("a recovery plan", || {
        let (exit_code, result) = run_command(&[&arguments[..], &["--dry-run"]].concat());
        (exit_code == 0 && is_waiting_for_dead_node(0) && is_waiting_for_dead_node(1)).then_some(result)
    });
    assert_eq!(plans["dry_run"], true);
    assert!(is_waiting_for_dead_node(0), "a dry run changes nothing");

    let result = run_successfully(&arguments);
    assert_eq!(result["plans"][0]["abandoned_nodes"], serde_json::json!([2]));
    (sender.allows_epoch_change, recipient.allows_epoch_change) = (true, true);
    sender.send_messages(&[recipient.account_id()], 20..30).await;
    recipient.catch_up().await;
    assert_eq!(list_resync_reasons(&recipient), [ResyncReason::EpochChanged]);
    // Envelopes whose acknowledgement was not yet replicated arrive again.
    assert!(recipient.received[&sender.account_id()].ends_with(&Vec::from_iter(10..30)));
    cluster.start_stopped_nodes();
}

#[tokio::test]
async fn backup_copies_leaderless_shards_from_a_follower() {
    let cluster = TestCluster::start();
    let shard_id = cluster.list_shard_ids()[0];
    let (mut sender, mut recipient) = (cluster.create_device(shard_id).await, cluster.create_device(shard_id).await);
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    let survivor_index = cluster.find_leader(shard_id).index();
    cluster.nodes().iter().filter(|node| node.index() != survivor_index).for_each(|node| node.kill().unwrap());

    let backup_path = cluster.directory().join("backup");
    let (exit_code, result) = try_admin(&cluster, &["backup", "--output", backup_path.to_str().unwrap()]);
    assert!(exit_code == 1 && result["error"]["code"] == "incomplete_backup", "{result}");
    let manifest: ruvo_cluster::BackupManifest = ruvo_relay::read_toml_file(&backup_path.join("backup.toml")).unwrap();
    assert_eq!(manifest.leaderless_shards.len(), cluster.cluster_map().list_groups().count());
    for node in cluster.nodes() {
        node.wipe_disk().unwrap();
        assert_eq!(restore_node(node, backup_path.to_str().unwrap()).0, 0);
    }
    cluster.start_stopped_nodes();
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..10));
}

#[tokio::test]
async fn restore_at_new_addresses_requires_the_backups_map() {
    let start_cluster = || TestCluster::start_with(|options| options.node_count = 4);
    let (old_cluster, new_machines) = (start_cluster(), start_cluster());
    let mut recipient = Device::sign_up(old_cluster.client_config(), TestAccount::new(1_000)).await;
    let mut sender = old_cluster.create_device(old_cluster.list_shard_ids()[0]).await;
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    // This changes the row of node 3, so the backup's row supersedes that of the first cluster.toml.
    old_cluster.run_admin(&["drain-node", "3", "--wait", "2m"]);
    let backup_path = old_cluster.directory().join("backup");
    let backup_directory = backup_path.to_str().unwrap();
    old_cluster.run_admin(&["backup", "--output", backup_directory]);
    old_cluster.apply_to_nodes(LocalNode::kill).unwrap();
    new_machines.apply_to_nodes(|node| node.simulate_reboot().and_then(|()| node.wipe_disk())).unwrap();
    let install_map = |mut cluster_map: ClusterMap| {
        for (node, machine) in cluster_map.nodes.iter_mut().zip(&new_machines.cluster_map().nodes) {
            *node = NodeInfo { state: node.state, version: node.version, ..machine.clone() };
        }
        std::fs::write(new_machines.directory().join("cluster.toml"), toml::to_string(&cluster_map).unwrap()).unwrap();
    };

    install_map(old_cluster.cluster_map().clone());
    let (exit_code, result) = restore_node(&new_machines.nodes()[0], backup_directory);
    assert!(exit_code == 1 && result.to_string().contains("node 3 has the address"), "{result}");
    install_map(ruvo_relay::read_toml_file(&backup_path.join("cluster.toml")).unwrap());
    new_machines.nodes().iter().for_each(|node| assert_eq!(restore_node(node, backup_directory).0, 0));
    new_machines.apply_to_nodes(LocalNode::start).unwrap();
    new_machines.run_admin(&["status", "--wait", "2m"]);

    let mut client_config = new_machines.client_config().clone();
    client_config.cluster_id = old_cluster.cluster_map().cluster_id;
    let mut recipient = Device::prepare(&client_config, TestAccount::new(1_000));
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..10));
}

#[tokio::test]
async fn idle_source_reveals_that_its_destination_was_rolled_back() {
    // A log-only voter would reveal the rollback too.
    let cluster =
        TestCluster::start_with(|options| (options.node_count, options.spec.policy.shard_replica_count) = (6, 3));
    let shard_ids = cluster.list_shard_ids();
    let indexes = cluster.list_replicas(shard_ids[0]);
    let is_disjoint = |&&id: &&ShardId| cluster.list_replicas(id).iter().all(|index| !indexes.contains(index));
    let source_id = *shard_ids.iter().find(is_disjoint).unwrap();
    let (mut recipient, mut sender) =
        (cluster.create_device(shard_ids[0]).await, cluster.create_device(source_id).await);
    recipient.disconnect().await;
    let apply_to_destination = |operation: fn(&LocalNode) -> Result<(), ClusterError>| {
        indexes.iter().for_each(|&index| operation(&cluster.nodes()[index]).unwrap());
    };
    apply_to_destination(LocalNode::stop);
    apply_to_destination(LocalNode::save_disk_copy);
    cluster.start_stopped_nodes();
    sender.send_messages(&[recipient.account_id()], 0..1).await;
    apply_to_destination(LocalNode::simulate_reboot);
    apply_to_destination(LocalNode::restore_disk_copy);
    cluster.start_stopped_nodes();

    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    recipient.run_until(|recipient| !recipient.resyncs.is_empty()).await;
    assert_eq!(list_resync_reasons(&recipient), [ResyncReason::EpochChanged]);
}

#[tokio::test]
async fn delayed_login_from_before_a_rollback_does_not_replace_its_successor() {
    let cluster = TestCluster::start();
    let device =
        Device::sign_up(cluster.client_config(), TestAccount::new(cluster.allocate_account_seed(ShardId(0)))).await;
    assert!(matches!(device.clone_after_rollback(2, 1).attempt_login().await, Event::LoggedIn(_)));

    let event = device.clone_after_rollback(1, 0).attempt_login().await;
    assert!(
        matches!(event, Event::Stopped(StopReason::Refused(ref error)) if error.current_incarnation == 2),
        "{event:?}"
    );
}

//! Backups of a cluster that changes or has failed nodes.

use std::path::Path;

use ruvo_cluster::{BackupManifest, LocalNode};
use ruvo_controller::ClusterMap;
use ruvo_protocol::ShardId;
use ruvo_relay::read_toml_file;

use crate::conflicts::{kill_nodes, restore_backup};
use crate::fixture::{
    TestCluster, bootstrap_node_again, run_command, set_small_controller, wait_for_value, wait_until,
};
use crate::operations::{start_with_stallable_node, try_admin};

/// Creates a backup in `directory`, and checks that it has a file of each group that exists in its map.
fn create_backup(cluster: &TestCluster, directory: &Path) -> BackupManifest {
    let manifest = cluster.administrator().create_backup(directory).unwrap();
    let cluster_map: ClusterMap = read_toml_file(&directory.join("cluster.toml")).unwrap();
    let groups = cluster_map.list_groups().filter(|group| group.parent_version.is_none());
    let mut expected_ids = Vec::from_iter(groups.map(|group| group.shard_id));
    expected_ids.sort();
    assert_eq!(Vec::from_iter(manifest.shards.iter().map(|it| it.shard)), expected_ids);
    manifest
}

#[test]
fn backups_complete_while_shards_split() {
    let cluster = TestCluster::start();
    std::thread::scope(|scope| {
        let splits = scope.spawn(|| ["0", "1", "2"].map(|shard| cluster.run_admin(&["split-shard", shard])));
        while !splits.is_finished() {
            create_backup(&cluster, tempfile::tempdir().unwrap().path());
        }
    });
}

#[tokio::test]
async fn backup_with_a_pending_split_restores_the_parent() {
    let cluster = TestCluster::start_with(|options| set_small_controller(options, 6));
    cluster.run_admin(&["set-policy", "is_balancing_enabled=false"]);
    let ClusterMap { controller, shards, .. } = cluster.cluster_map();
    let shard = shards.iter().find(|shard| shard.replicas.iter().all(|&id| !controller.has_node(id))).unwrap();
    let (mut sender, mut recipient) =
        (cluster.create_device(shard.shard_id).await, cluster.create_device(shard.shard_id).await);
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    sender.disconnect().await;
    let leader_index = cluster.find_leader(shard.shard_id).index();
    let follower_indexes = cluster.list_replicas(shard.shard_id).into_iter().filter(|&index| index != leader_index);
    follower_indexes.for_each(|index| cluster.nodes()[index].kill().unwrap());
    let (config_path, shard_text) = (cluster.admin_config_path(), shard.shard_id.to_string());
    wait_until("the pending split", || {
        run_command(&["admin", "--config", config_path.to_str().unwrap(), "split-shard", &shard_text, "--wait", "1s"]);
        cluster.administrator().fetch_cluster_map().shards.iter().any(|it| it.is_splitting)
    });

    let backup_path = cluster.directory().join("backup");
    create_backup(&cluster, &backup_path);
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    restore_backup(&cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..10));
}

#[test]
fn backup_without_leaders_prefers_an_intact_replica_to_a_bootstrapped_one() {
    let cluster = TestCluster::start_with(|options| options.spec.policy.shards_per_node = 10);
    cluster.nodes()[..2].iter().for_each(|node| node.kill().unwrap());
    bootstrap_node_again(&cluster.nodes()[1]);
    cluster.nodes()[1].start().unwrap();
    wait_until("the terms of the empty replicas", || {
        cluster.get_node_state(1).is_some_and(|node| node.shards.iter().all(|shard| shard.replica.term > 1))
    });
    let manifest = create_backup(&cluster, &cluster.directory().join("backup"));
    let empty_ids = manifest.shards.iter().filter(|it| it.position.index <= 1).map(|it| it.shard);
    assert_eq!(Vec::from_iter(empty_ids), [ShardId(0); 0]);
}

#[test]
fn restore_refuses_a_later_node_whose_map_gives_it_nothing() {
    let mut cluster = TestCluster::start();
    let backup_path = cluster.directory().join("backup");
    create_backup(&cluster, &backup_path);
    cluster.run_admin(&["set-policy", "is_balancing_enabled=false"]);
    cluster.add_nodes(1).unwrap();
    cluster.nodes()[3].wipe_disk().unwrap();
    let config_path = cluster.nodes()[3].config_path();
    let (backup, config) = (backup_path.to_str().unwrap(), config_path.to_str().unwrap());
    let (exit_code, result) = run_command(&["admin", "restore", "--backup", backup, "--relay-config", config]);
    assert!(exit_code == 1 && result.to_string().contains("was added after the backup"), "{result}");
}

#[test]
fn restore_loads_the_shards_that_a_node_got_after_the_backup() {
    let cluster = TestCluster::start_with(|options| {
        (options.node_count, options.spec.policy.shards_per_node) = (4, 1);
        options.spec.policy.is_balancing_enabled = false;
    });
    let backup_path = cluster.directory().join("backup");
    create_backup(&cluster, &backup_path);
    cluster.run_admin(&["drain-node", "0", "--wait", "2m"]);
    // Each remaining node now has every group.
    let group_count = cluster.cluster_map().list_groups().count();
    cluster.nodes()[1..].iter().for_each(|node| node.wipe_disk().unwrap());
    for node in &cluster.nodes()[1..] {
        let config_path = node.config_path();
        let (backup, config) = (backup_path.to_str().unwrap(), config_path.to_str().unwrap());
        let result = cluster.run_admin(&["restore", "--backup", backup, "--relay-config", config]);
        assert_eq!(result["shards"].as_array().unwrap().len(), group_count, "{result}");
    }
    cluster.start_stopped_nodes();
}

#[tokio::test]
async fn restore_of_one_node_after_a_split_starts_no_epoch() {
    let cluster = TestCluster::start();
    let backup_path = cluster.directory().join("backup");
    create_backup(&cluster, &backup_path);
    let child_id = cluster.run_admin(&["split-shard", "0"])["child_shard_id"].to_string();
    cluster.run_admin(&["status", "--wait", "2m"]);
    let read_epoch = || cluster.run_admin(&["inspect-shard", &child_id])["replicas"][0]["epoch"].as_u64().unwrap();
    let epoch = read_epoch();
    restore_backup(&cluster, &cluster.nodes()[2..], backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
    assert_eq!(read_epoch(), epoch);
}

#[tokio::test]
async fn backup_from_a_follower_that_may_lack_an_acknowledged_send_fails() {
    let cluster = TestCluster::start();
    let mut sender = cluster.create_device(ShardId(0)).await;
    cluster.nodes()[2].stop().unwrap();
    sender.send_messages(&[sender.account_id()], 0..1).await;
    kill_nodes(&cluster.nodes()[..2]);
    cluster.nodes()[2].start().unwrap();
    wait_for_value("the node's status", || cluster.get_node_state(2));
    let backup_path = cluster.directory().join("backup");
    let (exit_code, result) = try_admin(&cluster, &["backup", "--output", backup_path.to_str().unwrap()]);
    assert!(exit_code == 1 && result["error"]["code"] == "incomplete_backup", "{result}");
}

#[tokio::test]
async fn backup_of_a_leaderless_shard_has_every_acknowledged_send() {
    let cluster = TestCluster::start_with(|options| options.has_partition_proxies = true);
    let (mut sender, mut recipient) =
        (cluster.create_device(ShardId(0)).await, cluster.create_device(ShardId(0)).await);
    recipient.disconnect().await;
    let leader = cluster.find_leader(ShardId(0));
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    // The followers have the last entries, and learn of their commit only with the next heartbeat.
    cluster.block_links(|_, _| true);
    leader.kill().unwrap();
    sender.disconnect().await;

    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    kill_nodes(cluster.nodes());
    cluster.heal_partition();
    restore_backup(&cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received.get(&sender.account_id()), Some(&Vec::from_iter(0..10)));
}

#[tokio::test]
async fn backup_does_not_wait_for_a_leader_whose_disk_has_stalled() {
    let (cluster, stall_path) = start_with_stallable_node();
    wait_until("node 0 to lead its shard", || cluster.find_leader(ShardId(0)).index() == 0);
    // The shard then needs a checkpoint.
    cluster.create_device(ShardId(0)).await.disconnect().await;
    std::fs::write(&stall_path, "").unwrap();
    let manifest = create_backup(&cluster, &cluster.directory().join("backup"));
    assert!(manifest.leaderless_shards.is_empty() && manifest.shards[0].key_count > 1, "{manifest:?}");
}

#[tokio::test]
async fn restored_nodes_load_the_shards_that_returning_nodes_reveal() {
    let cluster = TestCluster::start_with(|options| {
        (options.node_count, options.spec.policy.shards_per_node) = (6, 1);
        options.spec.policy.is_balancing_enabled = false;
    });
    let (first_nodes, later_nodes) = cluster.nodes().split_at(3);
    let is_on_first_nodes = |&shard_id: &ShardId| cluster.list_replicas(shard_id).iter().all(|&index| index < 3);
    let shard_id = cluster.list_shard_ids().into_iter().find(is_on_first_nodes).unwrap();
    let (mut sender, mut recipient) = (cluster.create_device(shard_id).await, cluster.create_device(shard_id).await);
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    sender.disconnect().await;
    let backup_path = cluster.directory().join("backup");
    create_backup(&cluster, &backup_path);
    cluster.run_admin(&["drain-node", "0", "1", "2", "--wait", "2m"]);
    // Another change and another command give the first nodes time to store that map.
    cluster.run_admin(&["set-retention", "14d"]);
    cluster.run_admin(&["status", "--wait", "2m"]);

    first_nodes.iter().for_each(|node| node.stop().unwrap());
    kill_nodes(later_nodes);
    restore_backup(&cluster, later_nodes, backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..10));
}

#[tokio::test]
async fn shards_with_log_only_voters_survive_a_power_loss_and_are_restored_from_a_backup() {
    let cluster = TestCluster::start_with(|options| (options.node_count, options.spec.policy.shards_per_node) = (6, 1));
    let (mut sender, mut recipient) =
        (cluster.create_device(ShardId(0)).await, cluster.create_device(ShardId(1)).await);
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    let has_log_only_voters = || {
        let statuses = (0..6).filter_map(|index| cluster.get_node_state(index)).filter(|it| it.ready);
        statuses.map(|status| status.log_only_shards.len()).sum::<usize>() == 12
            && cluster.administrator().fetch_cluster_map().shards.iter().all(|shard| shard.is_settled())
    };
    wait_until("two log-only voters of each shard", has_log_only_voters);

    let dead_index = cluster.find_leader(ShardId(0)).index();
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    cluster.nodes().iter().filter(|node| node.index() != dead_index).for_each(|node| node.start().unwrap());
    sender.send_messages(&[recipient.account_id()], 10..20).await;
    sender.disconnect().await;
    // Only the log-only voters complete the majority that confirms this leader.
    cluster.run_admin(&["inspect-mailbox", &sender.account_id().to_string()]);
    cluster.start_stopped_nodes();

    let backup_path = cluster.directory().join("backup");
    create_backup(&cluster, &backup_path);
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    restore_backup(&cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
    wait_until("the log-only voters to join again", has_log_only_voters);
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..20));
}

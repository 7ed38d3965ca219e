//! The cluster changes while it serves: nodes join, leave and die, shards split, and the controller fails.

use std::time::Duration;

use ruvo_cluster::{ClusterOptions, LocalNode};
use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_protocol::{NodeId, ShardId};
use serde_json::json;

use crate::fixture::{TIMEOUT, TestCluster, run_command, set_small_controller, wait_until};
use crate::restarts::Conversation;

fn start_cluster(node_count: usize) -> TestCluster {
    start_cluster_with(|options| options.node_count = node_count)
}

fn start_cluster_with(configure: impl FnOnce(&mut ClusterOptions)) -> TestCluster {
    TestCluster::start_with(|options| {
        configure(options);
        options.spec.node.checkpoint_bytes = 256 << 10;
        options.spec.node.checkpoint_delay = Duration::from_millis(20);
    })
}

/// Keeps sending until the map satisfies `is_done` and nothing moves or splits.
pub async fn send_until(cluster: &TestCluster, conversation: &mut Conversation, is_done: impl Fn(&ClusterMap) -> bool) {
    let is_finished = |map: ClusterMap| is_done(&map) && map.list_groups().all(ShardInfo::is_settled);
    let sends = async {
        while !is_finished(cluster.administrator().fetch_cluster_map()) {
            conversation.send_messages(20).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, sends).await;
    result.unwrap_or_else(|_| panic!("the map did not settle: {:#?}", cluster.administrator().fetch_cluster_map()));
}

pub fn count_replicas(map: &ClusterMap, index: u32) -> usize {
    map.list_node_groups(NodeId(index)).count()
}

#[tokio::test]
async fn cluster_grows_and_replaces_every_first_node_under_load() {
    let mut cluster = start_cluster(3);
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(2000).await;
    cluster.add_nodes(3).unwrap();
    let is_balanced = |map: &ClusterMap| map.shards.len() == 12 && (3..6).all(|index| count_replicas(map, index) >= 5);
    send_until(&cluster, &mut conversation, is_balanced).await;

    // The devices know only the first nodes, which keep redirecting them until they are removed.
    cluster.run_admin(&["drain-node", "0", "1", "2"]);
    send_until(&cluster, &mut conversation, |map| (0..3).all(|index| count_replicas(map, index) == 0)).await;
    wait_until("the drained nodes to delete their replicas", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.shards.is_empty()))
    });
    conversation.assert_delivered().await;

    assert_eq!(cluster.run_admin(&["remove-node", "0", "1", "2"])["state"], "removed");
    wait_until("the removed nodes to exit", || {
        cluster.nodes()[..3].iter().all(|node| node.find_pid().unwrap().is_none())
    });
    assert_eq!(cluster.administrator().fetch_cluster_map().list_members().count(), 3);
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();
    cluster.nodes()[3..].iter().for_each(|node| node.start().unwrap());
    cluster.wait_until_ready(TIMEOUT).unwrap();
    conversation.send_messages(10).await;
    conversation.assert_delivered().await;
    assert_eq!(cluster.run_admin(&["status"])["nodes"].as_array().unwrap().len(), 3);
    let client_config = std::fs::read_to_string(cluster.client_config_path()).unwrap();
    assert!(!client_config.contains(&cluster.cluster_map().nodes[0].device_address));
}

#[tokio::test]
async fn split_keeps_connections_open_and_forwards_in_flight() {
    let cluster = start_cluster(3);
    let mut conversation = Conversation::create(&cluster).await;
    for _ in 0..6 {
        conversation.recipients.push(cluster.create_device(ShardId(0)).await);
    }
    conversation.send_messages(100).await;
    conversation.assert_delivered().await;
    let count_logins = || (0..3).map(|index| cluster.get_node_state(index).unwrap().counters.login_count).sum::<u64>();
    let login_count = count_logins();

    for (shard_index, shard_count) in [(0, 7), (0, 8), (2, 9)] {
        let shard_id = cluster.administrator().fetch_cluster_map().shards[shard_index].shard_id.to_string();
        let config_path = cluster.admin_config_path().to_str().unwrap().to_owned();
        let split =
            std::thread::spawn(move || run_command(&["admin", "--config", &config_path, "split-shard", &shard_id]));
        send_until(&cluster, &mut conversation, |map| map.shards.len() == shard_count).await;
        assert_eq!(split.join().unwrap().0, 0);
    }
    conversation.assert_delivered().await;
    // The controller may give a child another leader, to which its devices then move.
    let new_login_count = count_logins() - login_count;
    let count_migrations = |index| cluster.get_node_state(index).unwrap().counters.migrated_connection_count;
    let migration_count: u64 = (0..3).map(count_migrations).sum();
    assert!(new_login_count <= migration_count, "{new_login_count} logins after {migration_count} migrations");
}

#[tokio::test]
async fn dead_node_is_replaced_and_returns_with_an_empty_disk() {
    let cluster = start_cluster(6);
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(1000).await;
    assert_eq!(cluster.run_admin(&["set-policy", "dead_node_timeout=3s"])["dead_node_timeout"], "3s");
    cluster.nodes()[0].kill().unwrap();
    send_until(&cluster, &mut conversation, |map| map.nodes[0].is_dead && count_replicas(map, 0) == 0).await;

    // With the dead node still a member, this reboot would stop the shards that the two shared.
    cluster.nodes()[1].simulate_reboot().unwrap();
    cluster.nodes()[1].start().unwrap();
    wait_until("node 1 to recover", || cluster.get_node_status(1).unwrap().ready);

    cluster.nodes()[0].wipe_disk().unwrap();
    cluster.nodes()[0].start().unwrap();
    send_until(&cluster, &mut conversation, |map| count_replicas(map, 0) >= 4).await;
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn shards_serve_and_fail_over_while_the_controller_is_down() {
    let cluster = start_cluster_with(|options| set_small_controller(options, 9));
    let controller_nodes = cluster.cluster_map().controller.replicas.clone();
    let is_spared = |shard: &&ShardInfo| shard.replicas.iter().all(|node_id| !controller_nodes.contains(node_id));
    let shard_ids: Vec<_> = cluster.cluster_map().shards.iter().filter(is_spared).map(|shard| shard.shard_id).collect();
    let mut sender = cluster.create_device(shard_ids[0]).await;
    let mut recipient = cluster.create_device(*shard_ids.last().unwrap()).await;
    controller_nodes.iter().for_each(|node_id| cluster.nodes()[node_id.0 as usize].kill().unwrap());
    cluster.find_leader(shard_ids[0]).kill().unwrap();
    sender.send_messages(&[recipient.account_id()], 0..100).await;
    recipient.assert_received(sender.account_id(), 0..100).await;
}

#[tokio::test]
async fn backup_restores_a_cluster_that_has_moved_and_split() {
    let cluster = start_cluster(4);
    let mut conversation = Conversation::create(&cluster).await;
    cluster.run_admin(&["split-shard", "0"]);
    cluster.run_admin(&["drain-node", "0"]);
    send_until(&cluster, &mut conversation, |map| count_replicas(map, 0) == 0).await;
    conversation.send_messages(100).await;
    let backup = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup.to_str().unwrap()]);

    cluster.apply_to_nodes(LocalNode::wipe_disk).unwrap();
    for node in cluster.nodes() {
        let (backup, config) = (backup.to_str().unwrap(), node.config_path());
        cluster.run_admin(&["restore", "--backup", backup, "--relay-config", config.to_str().unwrap()]);
    }
    cluster.start_stopped_nodes();
    for device in &mut conversation.recipients {
        device.allows_epoch_change = true;
        device.catch_up().await;
        assert_eq!(std::mem::take(&mut device.resyncs).len(), 1);
    }
    conversation.assert_delivered().await;
    assert_eq!(cluster.run_admin(&["resume-node", "0"])["state"], "active");
    wait_until("node 0 to get replicas", || count_replicas(&cluster.administrator().fetch_cluster_map(), 0) > 0);
}

#[tokio::test]
async fn backup_from_before_a_split_replaces_the_child_only_if_forced() {
    let cluster = start_cluster_with(|options| set_small_controller(options, 6));
    cluster.run_admin(&["set-policy", "is_balancing_enabled=false"]);
    let ClusterMap { controller, shards, .. } = cluster.cluster_map();
    let shard = shards.iter().find(|shard| shard.replicas.iter().all(|&id| !controller.has_node(id))).unwrap();
    let (mut device, shard_text) = (cluster.create_device(shard.shard_id).await, shard.shard_id.to_string());
    device.disconnect().await;
    let backup = cluster.directory().join("backup");
    let backup = backup.to_str().unwrap();
    cluster.run_admin(&["backup", "--output", backup]);
    cluster.run_admin(&["split-shard", &shard_text]);

    let nodes = shard.replicas.iter().map(|node_id| &cluster.nodes()[node_id.0 as usize]);
    for node in nodes.clone() {
        node.wipe_disk().unwrap();
        cluster.run_admin(&["restore", "--backup", backup, "--relay-config", node.config_path().to_str().unwrap()]);
    }
    nodes.for_each(|node| node.start().unwrap());
    let config_path = cluster.admin_config_path();
    wait_until("status to name the lost split", || {
        let (_, status) = run_command(&["admin", "--config", config_path.to_str().unwrap(), "status"]);
        status.to_string().contains(&format!("`ruvo admin recover-shard {shard_text}`"))
    });
    let replicas = cluster.run_admin(&["inspect-shard", &shard_text])["replicas"].take();
    assert!(replicas.as_array().unwrap().iter().all(|status| status["replica"]["condition"] == "lost"));

    cluster.run_admin(&["recover-shard", &shard_text]);
    cluster.wait_until_ready(TIMEOUT).unwrap();
    device.allows_epoch_change = true;
    device.catch_up().await;
    assert_eq!(device.resyncs.len(), 1);
}

#[test]
fn invalid_changes_name_their_cause() {
    let cluster = start_cluster(3);
    let config_path = cluster.admin_config_path();
    for (arguments, expected_text) in [
        (&["drain-node", "1"][..], "only 2 active nodes would remain"),
        (&["remove-node", "7"], "the cluster has no node 7"),
        (&["split-shard", "99"], "the cluster has no shard 99"),
        (&["set-policy", "shards_per_node=0"], "policy.shards_per_node must be 1 to 256"),
        (&["set-policy", "shard_count=1"], "unknown field `shard_count`"),
        (&["add-node", "--host", "a:1", "--zone", "a"], "host must be a DNS name or the machine's IP address"),
    ] {
        let (exit_code, result) =
            run_command(&[&["admin", "--config", config_path.to_str().unwrap()], arguments].concat());
        assert!(exit_code != 0 && result["error"]["message"].as_str().unwrap().contains(expected_text), "{result}");
    }

    let add_node = ["add-node", "--host", "127.0.0.1", "--zone", "zone-0", "--ports", "1", "2", "3"];
    assert_eq!([(); 2].map(|()| cluster.run_admin(&add_node)), [(); 2].map(|()| json!({ "node_ids": [3] })));
    let mut command = std::process::Command::new(crate::fixture::PROGRAM);
    let output = command.args(["admin", "--config"]).arg(&config_path).args(add_node).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("already a member, as node 3"), "{output:?}");
    let relay_config = cluster.directory().join("node-3/relay.toml");
    let (_, result) = run_command(&["relay", "--config", relay_config.to_str().unwrap(), "--bootstrap"]);
    assert!(result["error"]["message"].as_str().unwrap().contains("start this node without --bootstrap"), "{result}");
}

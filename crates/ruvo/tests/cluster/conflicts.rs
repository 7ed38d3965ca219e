//! Former nodes return with empty, bootstrapped or old disks, after every shard has moved away from them.

use ruvo_cluster::{Administrator, LocalNode};
use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, ShardInfo};
use ruvo_protocol::NodeId;
use ruvo_relay::admin::NodeStatus;
use ruvo_relay::{ListenAddresses, RelayConfig};
use ruvo_replication::RecoveryWaitReason;
use serde_json::json;

use crate::deployment::Server;
use crate::fixture::{
    PROGRAM, TIMEOUT, TestCluster, bootstrap_node_again, set_small_controller, wait_for_value, wait_until,
};
use crate::restarts::Conversation;

/// Moves every replica from nodes 0 to 2 to three new nodes, and then sends messages that only those have.
pub async fn replace_first_nodes(cluster: &mut TestCluster) -> Conversation {
    cluster.add_nodes(3).unwrap();
    cluster.run_admin(&["drain-node", "0", "1", "2", "--wait", "2m"]);
    wait_until("the map to settle", || {
        cluster.administrator().fetch_cluster_map().list_groups().all(ShardInfo::is_settled)
    });
    let mut conversation = Conversation::create(cluster).await;
    conversation.send_messages(20).await;
    conversation
}

pub fn start_nodes(nodes: &[LocalNode]) {
    nodes.iter().for_each(|node| node.start().unwrap());
}

pub fn kill_nodes(nodes: &[LocalNode]) {
    nodes.iter().for_each(|node| node.kill().unwrap());
}

fn save_disk_copies(cluster: &TestCluster) {
    wait_until("the controller to record every shard", || {
        cluster.administrator().fetch_cluster_map().shards.iter().all(|shard| shard.has_started)
    });
    // An added node creates its data directory some time after its process has started.
    wait_until("every node to answer", || {
        (0..cluster.nodes().len()).all(|index| cluster.get_node_state(index).is_some())
    });
    kill_nodes(cluster.nodes());
    cluster.apply_to_nodes(LocalNode::save_disk_copy).unwrap();
    cluster.start_stopped_nodes();
}

fn restore_disk_copies(nodes: &[LocalNode]) {
    for node in nodes {
        node.simulate_reboot().unwrap();
        node.restore_disk_copy().unwrap();
    }
}

pub fn restore_backup(cluster: &TestCluster, nodes: &[LocalNode], backup_path: &str) {
    for node in nodes {
        node.wipe_disk().unwrap();
        cluster.run_admin(&[
            "restore",
            "--backup",
            backup_path,
            "--relay-config",
            node.config_path().to_str().unwrap(),
        ]);
    }
}

/// Starts the first nodes alone and then the others, and checks that the first ones stop and can be discarded.
async fn assert_second_cluster_stops(cluster: &TestCluster, mut conversation: Conversation) {
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    start_nodes(first_nodes);
    let is_ready = |index| cluster.get_node_state(index).is_some_and(|node| node.ready);
    wait_until("the second cluster to serve", || (0..3).all(is_ready));
    start_nodes(current_nodes);
    wait_until("a critical status", || cluster.run_admin(&["status"])["health"]["state"] == "critical");

    wait_until("only the first cluster to serve", || (0..6).all(|index| is_ready(index) == (index >= 3)));
    conversation.send_messages(20).await;
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2`");
    cluster.run_admin(&["discard-history", "0", "1", "2"]);
    assert_rejoined(cluster, conversation).await;
    assert!(first_nodes.iter().all(|node| has_file(node, "quarantine-")));

    // A salvage loads neither the discarded controller nor a shard that other nodes have.
    let node = &first_nodes[0];
    node.kill().unwrap();
    let result = salvage_quarantine(cluster, node);
    let replicas = result["replicas"].as_array().unwrap();
    assert!(!replicas.is_empty() && replicas.iter().all(|replica| replica["outcome"] == "unneeded"), "{result}");
}

fn salvage_quarantine(cluster: &TestCluster, node: &LocalNode) -> serde_json::Value {
    let (config_path, source_path) = (node.config_path(), node.data_directory().join("quarantine-1"));
    let (config_path, source_path) = (config_path.to_str().unwrap(), source_path.to_str().unwrap());
    cluster.run_admin(&["salvage", "--relay-config", config_path, "--from", source_path])
}

fn has_file(node: &LocalNode, prefix: &str) -> bool {
    let mut entries = std::fs::read_dir(node.data_directory()).unwrap();
    entries.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with(prefix))
}

/// Checks that the first nodes end without replicas, and that the conversation has lost nothing and has no new epoch.
async fn assert_rejoined(cluster: &TestCluster, mut conversation: Conversation) {
    wait_until("the first nodes to be ready without replicas", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.ready && node.shards.is_empty()))
    });
    cluster.run_admin(&["status", "--wait", "2m"]);
    conversation.send_messages(20).await;
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn stale_and_empty_nodes_start_nothing_while_the_current_ones_are_paused() {
    let mut cluster = TestCluster::start();
    cluster.nodes()[0].kill().unwrap();
    let conversation = replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    current_nodes.iter().for_each(|node| node.pause().unwrap());
    first_nodes[1..].iter().for_each(|node| node.wipe_disk().unwrap());
    start_nodes(first_nodes);
    wait_until("the empty replicas of the controller to wait for an operator", || {
        let shards = (1..3).filter_map(|index| cluster.get_node_state(index)).flat_map(|node| node.shards);
        shards.filter(|it| it.replica.recovery_wait_reason == Some(RecoveryWaitReason::LostController)).count() == 2
    });
    current_nodes.iter().for_each(|node| node.resume().unwrap());

    assert_rejoined(&cluster, conversation).await;
    assert!((0..3).all(|index| cluster.get_node_state(index).unwrap().replication.won_election_count == 0));
}

#[tokio::test]
async fn second_bootstrap_stops_when_it_meets_the_first_and_can_be_discarded() {
    let mut cluster = TestCluster::start();
    let conversation = replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    first_nodes.iter().for_each(bootstrap_node_again);
    assert_second_cluster_stops(&cluster, conversation).await;
}

#[tokio::test]
async fn controller_that_recovered_from_old_disks_stops_and_supersedes_nothing() {
    let mut cluster = TestCluster::start();
    // A recovery of a shard whose configuration has changed outranks every configuration of the current replicas.
    cluster.run_admin(&["split-shard", "0"]);
    wait_until("the split to complete", || {
        cluster.administrator().fetch_cluster_map().list_groups().all(ShardInfo::is_settled)
    });
    // An added node creates its data directory some time after its process has started.
    wait_until("every node to answer", || {
        (0..cluster.nodes().len()).all(|index| cluster.get_node_state(index).is_some())
    });
    kill_nodes(cluster.nodes());
    cluster.apply_to_nodes(LocalNode::save_disk_copy).unwrap();
    cluster.start_stopped_nodes();
    let conversation = replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    restore_disk_copies(first_nodes);
    first_nodes[2].wipe_disk().unwrap();
    assert_second_cluster_stops(&cluster, conversation).await;
    assert!(!current_nodes.iter().any(|node| has_file(node, "superseded-")));
    assert_eq!(cluster.administrator().fetch_cluster_map().controller_epoch, 0);
}

#[tokio::test]
async fn epoch_that_a_stale_controller_confirmed_supersedes_nothing() {
    // With four nodes, one of them has shards but no replica of the controller.
    let mut cluster = TestCluster::start_with(|options| options.node_count = 4);
    save_disk_copies(&cluster);
    let map = cluster.administrator().fetch_cluster_map();
    let wiped_index = (0..4).find(|&index| !map.controller.has_node(NodeId(index))).unwrap() as usize;
    cluster.add_nodes(3).unwrap();
    cluster.run_admin(&["drain-node", "0", "1", "2", "3", "--wait", "2m"]);
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(20).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(4);
    kill_nodes(current_nodes);
    restore_disk_copies(first_nodes);
    first_nodes[wiped_index].wipe_disk().unwrap();
    start_nodes(first_nodes);
    let is_ready = |index| cluster.get_node_state(index).is_some_and(|node| node.ready);
    wait_until("the second cluster to serve", || (0..4).all(is_ready));
    start_nodes(current_nodes);

    wait_until("only the first cluster to serve", || (0..7).all(|index| is_ready(index) == (index >= 4)));
    conversation.send_messages(20).await;
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2 3`");
    cluster.run_admin(&["discard-history", "0", "1", "2", "3"]);
    assert_rejoined(&cluster, conversation).await;
    assert!(!current_nodes.iter().any(|node| has_file(node, "superseded-")));
}

#[tokio::test]
async fn rebooted_old_disks_wait_for_the_later_nodes_that_their_map_lists() {
    // Further voters could join before the disks are copied.
    let mut cluster = TestCluster::start_with(|options| set_small_controller(options, 3));
    cluster.run_admin(&["set-policy", "is_balancing_enabled=false"]);
    cluster.add_nodes(3).unwrap();
    save_disk_copies(&cluster);
    cluster.run_admin(&["drain-node", "0", "1", "2", "--wait", "2m"]);
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(20).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    restore_disk_copies(first_nodes);
    start_nodes(first_nodes);

    cluster.wait_for_advice("waits for node 3, which may have a newer map");
    let replicas = (0..3).flat_map(|index| cluster.get_node_state(index).unwrap().shards);
    assert_eq!(replicas.filter(|it| it.range.is_some() && it.replica.leader.is_none()).count(), 3 * 6);
    start_nodes(current_nodes);
    wait_until("the old replicas to be removed", || {
        // Only the controller has resumed, so only its replicas can have a conflict.
        cluster.run_admin(&["discard-history", "0", "1", "2", "--shards", "controller"]);
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.shards.is_empty()))
    });
    assert_rejoined(&cluster, conversation).await;
}

#[tokio::test]
async fn removed_nodes_with_old_disks_exit() {
    let mut cluster = TestCluster::start();
    save_disk_copies(&cluster);
    let mut conversation = replace_first_nodes(&mut cluster).await;
    let first_nodes = &cluster.nodes()[..3];
    let have_exited = || first_nodes.iter().all(|node| node.find_pid().unwrap().is_none());
    cluster.run_admin(&["remove-node", "0", "1", "2", "--wait", "2m"]);
    wait_until("the removed nodes to exit", have_exited);
    kill_nodes(&cluster.nodes()[3..]);
    restore_disk_copies(first_nodes);
    start_nodes(cluster.nodes());

    wait_until("the removed nodes to exit again", have_exited);
    conversation.send_messages(20).await;
    conversation.assert_delivered().await;
}

#[test]
fn controller_from_a_backup_keeps_a_later_retention() {
    let cluster = TestCluster::start();
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    cluster.run_admin(&["set-retention", "90d"]);
    let expected_retention = cluster.administrator().fetch_cluster_map().retention;
    let stored_field =
        format!("\"retention_version\":{},", cluster.administrator().fetch_cluster_map().retention_version);
    kill_nodes(&cluster.nodes()[2..]);
    cluster.start_stopped_nodes();
    // A node stores its map in the background. This only observes that write, and causes none.
    wait_until("node 2 to store the change", || {
        let journal = std::fs::read(cluster.nodes()[2].data_directory().join("store/0.jnl")).unwrap();
        journal.windows(stored_field.len()).any(|bytes| bytes == stored_field.as_bytes())
    });
    kill_nodes(cluster.nodes());
    restore_backup(&cluster, &cluster.nodes()[..2], backup_path.to_str().unwrap());
    start_nodes(&cluster.nodes()[..2]);
    wait_until("the forced recovery", || {
        cluster.administrator().recover_shard(CONTROLLER_SHARD_ID, &[], true).is_ok_and(|plans| plans.len() == 2)
    });
    cluster.run_admin(&["recover-shard", "controller"]);
    wait_until("the controller's epoch", || cluster.administrator().fetch_cluster_map().controller_epoch != 0);
    cluster.start_stopped_nodes();
    kill_nodes(&cluster.nodes()[2..]);

    let administrator = Administrator::open(&cluster.admin_config_path(), TIMEOUT).unwrap();
    assert_eq!(administrator.fetch_current_map().unwrap().retention, expected_retention);
}

/// Lets the first nodes serve from old disks after their replacement, until each of their replicas has a conflict.
async fn fork_every_shard(cluster: &mut TestCluster) -> Conversation {
    save_disk_copies(cluster);
    let conversation = replace_first_nodes(cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    restore_disk_copies(first_nodes);
    start_nodes(first_nodes);
    wait_until("the old disks to serve", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|it| it.ready))
    });
    start_nodes(current_nodes);

    wait_until("every old replica to stop", || {
        let shards = (0..3).filter_map(|index| cluster.get_node_state(index)).flat_map(|node| node.shards);
        shards.filter(|it| it.replica.recovery_wait_reason == Some(RecoveryWaitReason::Conflict)).count() == 3 * 7
    });
    // Two of them suffice for that.
    wait_until("every current node to listen", || (3..6).all(|index| cluster.get_node_state(index).is_some()));
    conversation
}

#[tokio::test]
async fn conflicting_replicas_that_are_the_only_copies_resume() {
    let mut cluster = TestCluster::start();
    fork_every_shard(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    current_nodes.iter().for_each(|node| node.wipe_disk().unwrap());
    start_nodes(current_nodes);
    for shard in ["0", "1", "2", "3", "4", "5"] {
        cluster.wait_for_advice(&format!("these copies with `ruvo admin recover-shard {shard} --nodes 0 1 2`"));
        cluster.run_admin(&["recover-shard", shard, "--nodes", "0", "1", "2"]);
    }
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2 --shards controller` keeps their history\"");
    cluster.run_admin(&["discard-history", "0", "1", "2", "--shards", "controller"]);
    cluster.wait_for_advice("run `ruvo admin recover-shard controller`");
    cluster.run_admin(&["recover-shard", "controller"]);
    cluster.run_admin(&["status", "--wait", "2m"]);
    assert!(!first_nodes.iter().any(|node| has_file(node, "superseded-shard-0-")));
}

#[tokio::test]
async fn former_voters_that_resumed_from_old_disks_stop_and_keep_their_replicas() {
    let mut cluster = TestCluster::start();
    let conversation = fork_every_shard(&mut cluster).await;
    let first_nodes = &cluster.nodes()[..3];
    kill_nodes(first_nodes);
    start_nodes(first_nodes);
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2 --shards 0 1 2 3 4 5 controller`");
    // The command takes only the named replicas, and of those only the ones with a conflict.
    for (arguments, expected) in [
        ("discard-history 0 1 2", json!("nothing")),
        ("discard-history 3 4 5 --shards 4", json!("nothing")),
        ("discard-history 0 1 2 --shards 4 99", json!({ "replicas": [4] })),
    ] {
        let result = cluster.run_admin(&Vec::from_iter(arguments.split(' ')));
        assert!((0..3).all(|index| result["nodes"][index]["discarded"] == expected), "{arguments}: {result}");
    }
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2 --shards 0 1 2 3 5 controller`");
    cluster.run_admin(&["discard-history", "0", "1", "2", "--shards", "0", "1", "2", "3", "5", "controller"]);
    assert_rejoined(&cluster, conversation).await;
    assert!(first_nodes.iter().all(|node| has_file(node, "superseded-shard-0-")));
}

#[test]
fn node_rejoins_after_all_of_its_peers_were_removed() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 4);
    let is_dead =
        |cluster: &TestCluster| cluster.administrator().fetch_cluster_map().find_node(NodeId(3)).unwrap().is_dead;
    cluster.nodes()[3].kill().unwrap();
    cluster.run_admin(&["set-policy", "dead_node_timeout=10s"]);
    cluster.add_nodes(3).unwrap();
    wait_until("node 3 to be dead", || is_dead(&cluster));
    cluster.run_admin(&["remove-node", "0", "1", "2", "--wait", "2m"]);
    wait_until("the removed nodes to exit", || cluster.nodes()[..3].iter().all(|it| it.find_pid().unwrap().is_none()));

    cluster.nodes()[3].start().unwrap();
    wait_until("node 3 to return", || !is_dead(&cluster));
    cluster.run_admin(&["status", "--wait", &format!("{}s", TIMEOUT.as_secs())]);
}

#[test]
fn earlier_bootstrap_on_a_minority_of_disks_stops_no_other_node_and_can_be_removed() {
    let cluster = TestCluster::start_with(|options| options.node_count = 6);
    // They are in one zone, so every shard keeps a majority.
    let foreign_nodes = [&cluster.nodes()[0], &cluster.nodes()[3]];
    cluster.run_admin(&["status", "--wait", "2m"]);
    kill_nodes(cluster.nodes());
    foreign_nodes.iter().for_each(|node| node.save_disk_copy().unwrap());
    cluster.nodes().iter().for_each(bootstrap_node_again);
    start_nodes(cluster.nodes());
    cluster.wait_until_ready(TIMEOUT).unwrap();
    for node in foreign_nodes {
        node.simulate_reboot().unwrap();
        node.restore_disk_copy().unwrap();
        node.start().unwrap();
    }
    wait_until("only the earlier bootstrap to stop", || {
        (0..6).all(|index| {
            let conflict = cluster.get_node_state(index).and_then(|node| node.bootstrap_conflict);
            conflict.is_some_and(|it| it.nodes.len() >= 2 && it.is_stopped == [0, 3].contains(&index))
        })
    });
    foreign_nodes.iter().for_each(|node| node.kill().unwrap());
    cluster.run_admin(&["remove-node", "0", "3", "--wait", "2m"]);
    cluster.run_admin(&["status", "--wait", "2m"]);
}

#[test]
fn child_that_a_forced_recovery_and_its_controller_forgot_is_superseded() {
    let cluster = TestCluster::start();
    let (old_nodes, survivor) = (&cluster.nodes()[..2], &cluster.nodes()[2]);
    kill_nodes(old_nodes);
    old_nodes.iter().for_each(|node| node.save_disk_copy().unwrap());
    start_nodes(old_nodes);
    cluster.run_admin(&["status", "--wait", "2m"]);
    let child_id = cluster.run_admin(&["split-shard", "1"])["child_shard_id"].clone();
    cluster.run_admin(&["status", "--wait", "2m"]);
    survivor.kill().unwrap();
    for node in old_nodes {
        node.simulate_reboot().unwrap();
        node.restore_disk_copy().unwrap();
    }
    start_nodes(old_nodes);
    wait_until("every replica to wait for node 2", || {
        let shards = (0..2).filter_map(|index| cluster.get_node_state(index)).flat_map(|node| node.shards);
        shards.filter(|it| it.replica.waiting_for == Some(NodeId(2))).count() == 2 * 7
    });
    for shard in ["controller", "0", "1", "2", "3", "4", "5"] {
        cluster.run_admin(&["recover-shard", shard]);
    }
    wait_until("nodes 0 and 1 to serve", || {
        (0..2).all(|index| cluster.get_node_state(index).is_some_and(|it| it.ready))
    });
    cluster.run_admin(&["split-shard", "3"]);

    survivor.start().unwrap();
    cluster.run_admin(&["status", "--wait", "2m"]);
    assert!(has_file(survivor, &format!("superseded-shard-{child_id}-")));
}

/// Drains `node_ids` until `is_done`, and returns the map once the moves in progress have ended.
fn drain_until(cluster: &TestCluster, node_ids: [u32; 3], is_done: impl Fn(&ClusterMap) -> bool) -> ClusterMap {
    let (administrator, node_ids) = (cluster.administrator(), node_ids.map(NodeId));
    administrator.set_draining(&node_ids, true).unwrap();
    wait_until("the drain", || is_done(&administrator.fetch_cluster_map()));
    administrator.set_draining(&node_ids, false).unwrap();
    wait_until("the map to settle", || administrator.fetch_cluster_map().list_groups().all(ShardInfo::is_settled));
    administrator.fetch_cluster_map()
}

#[test]
fn salvaged_fork_from_before_a_split_waits_for_the_operator() {
    let mut cluster = TestCluster::start();
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup").to_str().unwrap().to_owned();
    cluster.run_admin(&["set-policy", "is_balancing_enabled=false"]);
    cluster.run_admin(&["backup", "--output", &backup_path]);
    (0..6).for_each(|shard_id| _ = cluster.run_admin(&["split-shard", &shard_id.to_string()]));
    cluster.add_nodes(3).unwrap();
    let count_first_nodes = |group: &ShardInfo| group.replicas.iter().filter(|node_id| node_id.0 < 3).count();
    // A drain moves the controller first and shard 0 last.
    wait_until("the controller to move without shard 0", || {
        drain_until(&cluster, [3, 4, 5], |map| map.list_groups().all(|group| count_first_nodes(group) == 3));
        let map = drain_until(&cluster, [0, 1, 2], |map| count_first_nodes(&map.controller) == 0);
        count_first_nodes(&map.shards[0]) == 3
    });

    let kept_map = toml::to_string(&cluster.administrator().fetch_cluster_map()).unwrap();
    let (first_nodes, later_nodes) = cluster.nodes().split_at(3);
    kill_nodes(cluster.nodes());
    restore_backup(&cluster, first_nodes, &backup_path);
    start_nodes(first_nodes);
    wait_until("the fork to serve", || (0..3).all(|index| cluster.get_node_state(index).is_some_and(|it| it.ready)));
    start_nodes(later_nodes);
    cluster.wait_for_advice("`ruvo admin discard-history 0 1 2`");
    for node in first_nodes {
        std::fs::write(node.config_path().with_file_name("cluster.toml"), &kept_map).unwrap();
    }
    cluster.run_admin(&["discard-history", "0", "1", "2"]);
    // They have the only copies of shard 0, and take those back.
    wait_until("shard 0 to wait because of its split", || {
        let shards = cluster.get_node_state(0).into_iter().flat_map(|node| node.shards);
        let mut reasons = shards.filter(|it| it.shard_id.0 == 0).flat_map(|it| it.replica.recovery_wait_reason);
        matches!(reasons.next(), Some(RecoveryWaitReason::LostSplit { .. }))
    });
}

#[test]
fn discard_of_one_unlisted_replica_keeps_the_other() {
    let cluster = TestCluster::start();
    let directory = tempfile::tempdir().unwrap();
    let [older_path, newer_path] = ["older", "newer"].map(|name| directory.path().join(name));
    cluster.run_admin(&["backup", "--output", older_path.to_str().unwrap()]);
    save_disk_copies(&cluster);
    let child_ids = ["0", "1"].map(|id| cluster.run_admin(&["split-shard", id])["child_shard_id"].as_u64().unwrap());
    cluster.run_admin(&["status", "--wait", "2m"]);
    cluster.run_admin(&["backup", "--output", newer_path.to_str().unwrap()]);
    restore_disk_copies(cluster.nodes());
    cluster.start_stopped_nodes();

    // Node 0 gets the two forgotten children instead of shards 2 and 3.
    let format_file_name = |shard_id: u64| format!("shard-{shard_id}");
    for (child_id, shard_id) in child_ids.into_iter().zip(2..) {
        std::fs::copy(newer_path.join(format_file_name(child_id)), older_path.join(format_file_name(shard_id)))
            .unwrap();
    }
    restore_backup(&cluster, &cluster.nodes()[..1], older_path.to_str().unwrap());
    start_nodes(&cluster.nodes()[..1]);
    for child_id in std::collections::BTreeSet::from(child_ids) {
        cluster.wait_for_advice(&format!("`ruvo admin discard-history 0 --shards {child_id}` moves it aside"));
        let result = cluster.run_admin(&["discard-history", "0", "--shards", &child_id.to_string()]);
        assert_eq!(result["nodes"][0]["discarded"], json!({ "replicas": [child_id] }));
    }
    cluster.run_admin(&["status", "--wait", "2m"]);
}

/// Backs up three nodes, adds a fourth that alone keeps 20 later messages, and restores the first three without it.
async fn restore_without_added_node(cluster: &mut TestCluster, backup_path: &str) -> Conversation {
    // A shard that splits after the backup would need `recover-shard`.
    cluster.run_admin(&["set-policy", "shards_per_node=1"]);
    let mut conversation = Conversation::create(cluster).await;
    cluster.run_admin(&["backup", "--output", backup_path]);
    cluster.add_nodes(1).unwrap();
    // Node 3 replaces node 0 in every shard, and is in each quorum once node 1 is down.
    cluster.run_admin(&["drain-node", "0", "--wait", "2m"]);
    cluster.run_admin(&["status", "--wait", "2m"]);
    kill_nodes(&cluster.nodes()[1..2]);
    conversation.send_messages(20).await;
    kill_nodes(cluster.nodes());
    restore_backup(cluster, &cluster.nodes()[..3], backup_path);
    start_nodes(&cluster.nodes()[..3]);
    wait_for_first_nodes(cluster, false);
    conversation
}

/// Waits until nodes 0 to 2 serve, and all or none of them report a conflict.
fn wait_for_first_nodes(cluster: &TestCluster, has_conflict: bool) {
    wait_until("the first nodes to serve", || {
        let is_expected = |node: NodeStatus| node.ready && node.bootstrap_conflict.is_some() == has_conflict;
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(is_expected))
    });
}

#[tokio::test]
async fn restored_nodes_do_not_supersede_an_added_node_that_was_down() {
    assert_added_node_survives_restores(false).await;
}

#[tokio::test]
async fn restored_nodes_do_not_supersede_an_added_node_that_restarts_between_the_restores() {
    assert_added_node_survives_restores(true).await;
}

async fn assert_added_node_survives_restores(restarts_added_node: bool) {
    let (mut cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    let backup_path = directory.path().join("backup").into_os_string().into_string().unwrap();
    let mut conversation = restore_without_added_node(&mut cluster, &backup_path).await;
    let (first_nodes, added_nodes) = cluster.nodes().split_at(3);
    start_nodes(added_nodes);
    wait_until("node 3 to report a conflict", || {
        assert!(!has_file(&added_nodes[0], "superseded-"), "the backup has superseded the replicas of node 3");
        cluster.get_node_state(3).is_some_and(|node| node.bootstrap_conflict.is_some())
    });
    wait_for_first_nodes(&cluster, true);
    cluster.wait_for_advice("restore it again");
    if restarts_added_node {
        kill_nodes(added_nodes);
        wait_for_first_nodes(&cluster, false);
    }

    kill_nodes(first_nodes);
    if restarts_added_node {
        start_nodes(added_nodes);
        wait_for_value("node 3 to start", || cluster.get_node_state(3));
    }
    restore_backup(&cluster, first_nodes, &backup_path);
    cluster.start_stopped_nodes();
    for recipient in &mut conversation.recipients {
        recipient.allows_epoch_change = true;
        recipient.catch_up().await;
        recipient.resyncs.clear();
    }
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn added_node_with_an_empty_disk_joins_restored_nodes() {
    let (mut cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    restore_without_added_node(&mut cluster, directory.path().join("backup").to_str().unwrap()).await;
    cluster.nodes()[3].wipe_disk().unwrap();
    cluster.start_stopped_nodes();
    wait_for_first_nodes(&cluster, false);
}

#[tokio::test]
async fn added_node_stops_if_the_restored_cluster_has_its_id_on_another_machine() {
    let (mut cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    restore_without_added_node(&mut cluster, directory.path().join("backup").to_str().unwrap()).await;
    let (node, runtime_directory) = (&cluster.nodes()[3], tempfile::tempdir_in("/dev/shm").unwrap());
    let [device, peer, admin] = [1, 2, 3].map(|host| ([127, 0, 0, host], 0).into());
    let earlier_config = RelayConfig {
        data_directory: cluster.directory().join("earlier-data"),
        runtime_directory: runtime_directory.path().to_owned(),
        listen: ListenAddresses { device, peer, admin, monitoring: None },
        ..RelayConfig::read(&node.config_path()).unwrap()
    };
    std::fs::rename(node.data_directory(), &earlier_config.data_directory).unwrap();
    node.simulate_reboot().unwrap();
    cluster.start_stopped_nodes();

    let [config_path, log_path] = ["relay.toml", "log"].map(|name| directory.path().join(name));
    std::fs::write(&config_path, toml::to_string(&earlier_config).unwrap()).unwrap();
    let mut command = std::process::Command::new(PROGRAM);
    command.args(["relay", "--config"]).arg(config_path).stderr(std::fs::File::create(&log_path).unwrap());
    let mut earlier_process = Server(command.spawn().unwrap());
    wait_until("the earlier machine to stop", || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        assert!(earlier_process.0.try_wait().unwrap().is_none(), "{log}");
        log.contains("another process runs as this node")
    });
    wait_for_first_nodes(&cluster, false);
    cluster.wait_until_ready(TIMEOUT).unwrap();
}

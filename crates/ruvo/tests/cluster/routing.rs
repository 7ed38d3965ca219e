//! Forwarding while links fail, and while the grid's intermediate nodes fail, join and leave.

use std::time::Instant;

use ruvo_cluster::LocalNode;
use ruvo_controller::ShardInfo;
use ruvo_node::Routing;
use ruvo_protocol::{NodeId, ShardId};

use crate::fixture::{TIMEOUT, TestCluster, set_small_controller, wait_for_value, wait_until};
use crate::restarts::Conversation;

const CLUSTER_SIZE: usize = 9;
/// The preferred leader of the sender's shard.
const SOURCE_INDEX: usize = 0;

fn start_cluster(routing: Routing, has_partition_proxies: bool) -> TestCluster {
    TestCluster::start_with(|options| {
        set_small_controller(options, CLUSTER_SIZE);
        options.has_partition_proxies = has_partition_proxies;
        options.spec.policy.shards_per_node = 1;
        options.spec.node.routing = routing;
    })
}

/// A status query can time out on a busy machine, so it is repeated.
fn count_relayed_messages(cluster: &TestCluster, index: usize) -> u64 {
    wait_for_value("the node's status", || cluster.get_node_state(index)).counters.relayed_message_count
}

/// Returns the term in which the node leads `shard_id`, if it does.
fn get_leader_term(cluster: &TestCluster, index: usize, shard_id: ShardId) -> Option<u64> {
    let shard = cluster.get_node_state(index)?.shards.into_iter().find(|shard| shard.shard_id == shard_id)?;
    shard.replica.is_leader.then_some(shard.replica.term)
}

/// Sends messages to every shard, and returns the node other than the source that relayed the most of them.
///
/// Nodes start one after another, so a link of the grid may be down at first. The source then keeps its fallback routes,
/// which may all be direct, for 10 s. The rounds continue until it has returned to the grid.
async fn find_intermediate_node<'a>(cluster: &'a TestCluster, conversation: &mut Conversation) -> &'a LocalNode {
    wait_until("the preferred leader", || cluster.find_leader(cluster.list_shard_ids()[0]).index() == SOURCE_INDEX);
    let count_relayed = |index| count_relayed_messages(cluster, index);
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let earlier_counts: Vec<_> = (0..CLUSTER_SIZE).map(count_relayed).collect();
        for _ in 0..20 {
            conversation.send_messages(1).await;
        }
        let indexes = (0..CLUSTER_SIZE).filter(|&index| index != SOURCE_INDEX);
        let (count, index) = indexes.map(|index| (count_relayed(index) - earlier_counts[index], index)).max().unwrap();
        if count >= 20 {
            return &cluster.nodes()[index];
        }
        assert!(Instant::now() < deadline, "no node relayed more than {count} messages");
    }
}

#[tokio::test]
async fn forwards_bypass_failed_intermediate_nodes_and_a_lost_zone() {
    let cluster = start_cluster(Routing::Grid, true);
    let mut conversation = Conversation::create(&cluster).await;
    let node = find_intermediate_node(&cluster, &mut conversation).await;

    // The source still reaches it, so only the destinations and the node itself see the failure.
    let index = node.index();
    cluster.block_links(|from, to| [from, to].contains(&index) && ![from, to].contains(&SOURCE_INDEX));
    conversation.send_messages(50).await;
    cluster.heal_partition();

    node.pause().unwrap();
    conversation.send_messages(50).await;
    node.kill().unwrap();
    conversation.send_messages(50).await;
    cluster.start_stopped_nodes();

    for zone in 0..3 {
        cluster.partition(&(zone..CLUSTER_SIZE).step_by(3).collect::<Vec<_>>());
        conversation.send_messages(50).await;
    }
    cluster.heal_partition();
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn forwards_reach_a_leader_through_its_follower_when_only_their_link_fails() {
    let cluster = start_cluster(Routing::Direct, true);
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(10).await;
    let shard_ids = cluster.list_shard_ids();
    let find_leader_index = |shard_id| cluster.find_leader(shard_id).index();
    let count_all_relayed = || (0..CLUSTER_SIZE).map(|index| count_relayed_messages(&cluster, index)).sum::<u64>();
    let deadline = Instant::now() + TIMEOUT;
    // A busy machine moves leaderships, so a trial counts only if both leaders stay in their terms.
    let mut trial_count = 0;
    for &shard_id in shard_ids.iter().cycle() {
        assert!(Instant::now() < deadline, "only {trial_count} trials had stable leaders");
        let (source_index, leader_index) = (find_leader_index(shard_ids[0]), find_leader_index(shard_id));
        let mut leader_groups = cluster.cluster_map().list_node_groups(NodeId(leader_index as u32));
        if leader_groups.any(|group| group.has_node(NodeId(source_index as u32))) {
            continue;
        }
        let get_terms = || {
            get_leader_term(&cluster, source_index, shard_ids[0]).zip(get_leader_term(&cluster, leader_index, shard_id))
        };
        let (terms, relayed_count) = (get_terms(), count_all_relayed());
        // The leader keeps its followers.
        cluster.block_links(|from, to| [from, to].contains(&source_index) && [from, to].contains(&leader_index));
        conversation.send_messages(50).await;
        if terms.is_some() && terms == get_terms() {
            assert!(count_all_relayed() > relayed_count);
            trial_count += 1;
        }
        if trial_count == 2 {
            break;
        }
    }
    cluster.heal_partition();
    conversation.assert_delivered().await;
}

#[tokio::test]
async fn forwards_continue_while_nodes_join_and_an_intermediate_one_leaves() {
    let mut cluster = start_cluster(Routing::Grid, false);
    let mut conversation = Conversation::create(&cluster).await;
    let index = find_intermediate_node(&cluster, &mut conversation).await.index();
    cluster.add_nodes(1).unwrap();
    cluster.run_admin(&["drain-node", &index.to_string()]);
    let is_drained = || {
        let map = cluster.administrator().fetch_cluster_map();
        map.list_node_groups(NodeId(index as u32)).count() == 0 && map.list_groups().all(ShardInfo::is_settled)
    };
    let sends = async {
        while !is_drained() {
            conversation.send_messages(5).await;
        }
    };
    tokio::time::timeout(TIMEOUT, sends).await.expect("the node drains");
    cluster.run_admin(&["remove-node", &index.to_string()]);
    wait_until("the removed node to exit", || cluster.nodes()[index].find_pid().unwrap().is_none());
    conversation.send_messages(50).await;
    conversation.assert_delivered().await;
}

//! `recover-shard` starts no epoch that is needless or cannot serve.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use ruvo_cluster::Administrator;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::AdminConfig;

use crate::fixture::{TestCluster, wait_for_value, wait_until};

fn wait_until_replica_awaits(cluster: &TestCluster, index: usize, awaited_id: NodeId) {
    wait_until("the replica to wait", || {
        let shard = cluster.get_node_state(index).and_then(|node| node.shards.into_iter().next());
        shard.is_some_and(|shard| shard.replica.waiting_for == Some(awaited_id))
    });
}

/// Returns a cluster in which nodes 0 and 1 serve, and the rebooted node 2 waits for node 1.
fn start_with_waiting_replicas() -> TestCluster {
    let cluster = TestCluster::start_with(|options| options.has_partition_proxies = true);
    cluster.block_links(|source, destination| source + destination == 3);
    cluster.nodes()[2].simulate_reboot().and_then(|()| cluster.nodes()[2].start()).unwrap();
    wait_until_replica_awaits(&cluster, 2, NodeId(1));
    wait_until("every shard to serve", || cluster.run_admin(&["status"])["health"]["state"] == "degraded");
    cluster
}

/// Returns an operator whose requests to node `index` go to the listener, which never answers.
fn open_administrator_without_node(cluster: &TestCluster, index: usize) -> (Administrator, TcpListener) {
    let (config_path, silent_listener) = (cluster.admin_config_path(), TcpListener::bind("127.0.0.1:0").unwrap());
    let map_path = AdminConfig::read(&config_path).unwrap().cluster_map;
    let [address, silent_address] =
        [cluster.cluster_map().nodes[index].admin_address.clone(), silent_listener.local_addr().unwrap().to_string()];
    let text = fs::read_to_string(&map_path).unwrap().replace(&address, &silent_address);
    // The nodes' files are hard links to it.
    fs::remove_file(&map_path).and_then(|()| fs::write(&map_path, text)).unwrap();
    (Administrator::open(&config_path, Duration::from_secs(5)).unwrap(), silent_listener)
}

#[test]
fn recovery_of_a_serving_shard_is_refused_although_one_replica_waits() {
    let cluster = start_with_waiting_replicas();
    let error = cluster.administrator().recover_shard(ShardId(0), &[], true).unwrap_err();
    assert!(error.to_string().contains("it has a leader and a majority"), "{error}");
}

#[test]
fn recovery_of_a_serving_shard_is_refused_although_the_operator_reaches_no_majority() {
    let cluster = start_with_waiting_replicas();
    wait_until("node 0 to lead shard 0", || {
        let shard = cluster.get_node_state(0).and_then(|node| node.shards.into_iter().next());
        shard.is_some_and(|shard| shard.replica.is_leader && shard.replica.is_current)
    });
    let (administrator, _listener) = open_administrator_without_node(&cluster, 1);
    let error = administrator.recover_shard(ShardId(0), &[], true).unwrap_err();
    assert!(error.to_string().contains("it has a leader and a majority"), "{error}");
}

#[test]
fn recovery_counts_no_replica_that_has_died_since_its_answer() {
    let cluster = TestCluster::start();
    cluster.nodes()[0].kill().unwrap();
    cluster.nodes()[1].simulate_reboot().and_then(|()| cluster.nodes()[1].start()).unwrap();
    let plan_recovery = || cluster.administrator().recover_shard(ShardId(0), &[], true);
    wait_until("two running replicas", || plan_recovery().is_ok());
    cluster.nodes()[2].kill().unwrap();
    wait_until("a refusal", || plan_recovery().is_err_and(|error| error.to_string().contains("1 running")));
}

#[test]
fn recovery_of_a_serving_shard_is_refused_on_named_nodes_without_a_conflict() {
    let cluster = start_with_waiting_replicas();
    for node_ids in [&[0, 1, 2].map(NodeId)[..], &[NodeId(2)]] {
        let error = cluster.administrator().recover_shard(ShardId(0), node_ids, true).unwrap_err();
        assert!(error.to_string().contains("it has a leader and a majority"), "{error}");
    }
}

#[test]
fn recovery_of_a_serving_shard_is_refused_although_the_operator_reaches_only_followers() {
    let cluster = start_with_waiting_replicas();
    let find_led_shard = || {
        let mut shards = cluster.get_node_state(0)?.shards.into_iter();
        shards.find(|it| it.replica.is_current && it.replica.leader == Some(NodeId(1)) && it.voters[0] == NodeId(1))
    };
    let shard_id = wait_for_value("node 1 to lead its shard", find_led_shard).shard_id;
    let (administrator, _listener) = open_administrator_without_node(&cluster, 1);
    let error = administrator.recover_shard(shard_id, &[], true).unwrap_err();
    assert!(error.to_string().contains("it has a leader and a majority"), "{error}");
}

#[test]
fn recovery_waits_for_the_tickets_of_an_abandoned_node_unless_that_is_stopped() {
    let cluster = TestCluster::start();
    cluster.nodes()[0].kill().unwrap();
    cluster.nodes()[1].simulate_reboot().and_then(|()| cluster.nodes()[1].start()).unwrap();
    wait_until("a plan", || cluster.administrator().recover_shard(ShardId(0), &[], true).is_ok());
    // Like a running node that is cut off, this one answers nothing.
    let _listener = TcpListener::bind(&cluster.cluster_map().nodes[0].admin_address).unwrap();
    let administrator = Administrator::open(&cluster.admin_config_path(), Duration::from_secs(1)).unwrap();
    wait_until("a refusal", || {
        administrator.recover_shard(ShardId(0), &[], false).unwrap_err().to_string().contains("node 0 may be running")
    });
}

#[test]
fn shard_without_two_full_replicas_is_reported_and_not_recovered() {
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let shard = cluster.cluster_map().shards[0].clone();
    let (full_ids, _) = shard.partition_voters(&shard.replicas);
    full_ids[..2].iter().for_each(|node_id| cluster.nodes()[node_id.0 as usize].kill().unwrap());
    wait_until("the outage", || {
        cluster.run_admin(&["status"])["health"]["shard_problems"]
            .to_string()
            .contains("no majority of the full replicas")
    });
    wait_until("a refusal", || {
        let error = cluster.administrator().recover_shard(shard.shard_id, &[], false).unwrap_err();
        error.to_string().contains("needs two running full replicas")
    });
}

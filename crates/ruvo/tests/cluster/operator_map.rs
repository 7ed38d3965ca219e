//! The operator's `cluster.toml` may be outdated or from an abandoned history, and never counts as the cluster's state.

use std::time::Duration;

use ruvo_cluster::Administrator;
use ruvo_protocol::{NodeId, ShardId};

use crate::fixture::{TIMEOUT, TestCluster, run_command, run_successfully, wait_until};

#[test]
fn commands_after_a_restore_describe_and_change_the_restored_cluster() {
    let cluster = TestCluster::start();
    let backup_path = cluster.directory().join("backup");
    let backup_directory = backup_path.to_str().unwrap();
    cluster.run_admin(&["backup", "--output", backup_directory]);
    let backup_map = cluster.run_admin(&["get-map"]);
    cluster.run_admin(&["split-shard", "1"]);
    cluster.run_admin(&["set-retention", "14d"]);
    cluster.nodes().iter().for_each(|node| node.wipe_disk().unwrap());
    for node in cluster.nodes() {
        let config_path = node.config_path();
        let config_path = config_path.to_str().unwrap();
        run_successfully(&["admin", "restore", "--backup", backup_directory, "--relay-config", config_path]);
    }
    cluster.start().unwrap();

    cluster.run_admin(&["status", "--wait", "2m"]);
    let restored_map = cluster.run_admin(&["get-map"]);
    assert_eq!(restored_map["shards"].as_array().unwrap().len(), backup_map["shards"].as_array().unwrap().len());
    assert_eq!(restored_map["retention"], backup_map["retention"]);
    cluster.run_admin(&["check-restart", "0", "--wait", "2m"]);
    cluster.run_admin(&["set-retention", "14d"]);
    let node_map_path = cluster.nodes()[0].config_path().with_file_name("cluster.toml");
    std::fs::copy(node_map_path, cluster.directory().join("cluster.toml")).unwrap();
    assert_eq!(cluster.run_admin(&["get-map"])["retention"], "14days");
}

#[test]
fn commands_confirm_nothing_while_no_node_answers() {
    let mut cluster = TestCluster::start();
    cluster.add_nodes(1).unwrap();
    let config_path = cluster.admin_config_path();
    let check_restart = || run_command(&["admin", "--config", config_path.to_str().unwrap(), "check-restart", "3"]).0;
    wait_until("check-restart to agree", || check_restart() == 0);
    cluster.nodes().iter().for_each(|node| node.kill().unwrap());

    assert_eq!(check_restart(), 1);
    let administrator = Administrator::open(&config_path, TIMEOUT).unwrap();
    assert!(administrator.wait_until_empty(&[NodeId(3)], Duration::ZERO, drop).is_err());
}

#[test]
fn map_of_an_isolated_node_does_not_count_as_current_because_it_arrives_first() {
    let cluster = TestCluster::start_with(|options| options.has_partition_proxies = true);
    cluster.partition(&[2]);
    let child_id = cluster.administrator().split_shard(ShardId(0), TIMEOUT).unwrap();
    let administrator = Administrator::open(&cluster.admin_config_path(), TIMEOUT).unwrap();
    let late_nodes = &cluster.nodes()[..2];
    late_nodes.iter().for_each(|node| node.pause().unwrap());
    let cluster_map = std::thread::scope(|scope| {
        let request = scope.spawn(|| administrator.fetch_current_map().unwrap());
        std::thread::sleep(Duration::from_secs(2));
        late_nodes.iter().for_each(|node| node.resume().unwrap());
        request.join().unwrap()
    });
    assert!(cluster_map.find_group(child_id).is_some());
}

#[test]
fn added_node_gets_no_directory_of_an_abandoned_history() {
    let mut cluster = TestCluster::start();
    let directory = cluster.directory().join("node-3");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("cluster.toml"), "abandoned").unwrap();
    cluster.add_nodes(1).unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();

    let paths = std::fs::read_dir(cluster.directory()).unwrap().map(|entry| entry.unwrap().path().join("cluster.toml"));
    assert_eq!(paths.flat_map(std::fs::read_to_string).filter(|text| text == "abandoned").count(), 1);
}

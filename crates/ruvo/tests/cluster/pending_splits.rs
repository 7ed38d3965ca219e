//! The operator's commands for a shard whose split is in the cluster map, and has not happened yet.

use std::time::Duration;

use ruvo_cluster::Administrator;

use crate::fixture::{TIMEOUT, TestCluster, run_command, wait_for_value};

#[tokio::test]
async fn account_in_the_range_of_a_pending_child_is_inspected_and_suspended() {
    // A leader proposes a split only after this delay.
    let cluster = TestCluster::start_with(|options| options.spec.node.checkpoint_delay = Duration::from_mins(1));
    let shard_id = cluster.list_shard_ids()[0];
    let config_path = cluster.admin_config_path();
    let administrator = Administrator::open(&config_path, TIMEOUT).unwrap();
    let config_path = config_path.to_str().unwrap();
    let cluster_map = wait_for_value("the pending child", || {
        run_command(&["admin", "--config", config_path, "split-shard", &shard_id.to_string(), "--wait", "100ms"]);
        Some(administrator.fetch_cluster_map()).filter(|map| map.shards.iter().any(|it| it.parent_version.is_some()))
    });
    let account_id = loop {
        let account_id = cluster.create_device(shard_id).await.account_id();
        if cluster_map.find_shard(account_id.shard_hash()).parent_version.is_some() {
            break account_id;
        }
    };

    cluster.run_admin(&["suspend-account", &account_id.to_string()]);
    assert_eq!(cluster.run_admin(&["inspect-mailbox", &account_id.to_string()])["state"], "suspended");
}

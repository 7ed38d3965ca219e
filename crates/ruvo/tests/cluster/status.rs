//! `ruvo admin status` sees faults between groups that each have a quorum.

use std::time::Duration;

use ruvo_controller::FailureDomain;

use crate::fixture::{TestCluster, wait_until};

#[tokio::test]
async fn partition_between_healthy_shards_is_reported() {
    let cluster = TestCluster::start_with(|options| {
        (options.node_count, options.has_partition_proxies) = (6, true);
        options.spec.policy.is_balancing_enabled = false;
    });
    let find_shard =
        |side: [usize; 3]| cluster.list_shard_ids().into_iter().find(|&id| cluster.list_replicas(id) == side).unwrap();
    let mut sender = cluster.create_device(find_shard([0, 1, 2])).await;
    let recipient = cluster.create_device(find_shard([3, 4, 5])).await;

    cluster.partition(&[0, 1, 2]);
    sender.queue_messages(&[recipient.account_id()], 0..1);
    sender.run_for(Duration::from_secs(2), |_| false).await;
    cluster.wait_for_advice("sends are stuck");
    cluster.heal_partition();
    cluster.run_admin(&["status", "--wait", "2m"]);
}

#[test]
fn status_names_the_losses_that_a_cluster_with_regions_survives() {
    let cluster = TestCluster::start();
    for (node, region) in cluster.cluster_map().nodes.iter().zip(["eu", "us", "ap"]) {
        cluster.run_admin(&["set-region", region, &node.zone]);
    }
    cluster.run_admin(&["status", "--wait", "2m"]);
    let list_needed_regions = || {
        let tolerances = cluster.administrator().survey_cluster(None).unwrap().assess_health().loss_tolerances;
        let tolerance = tolerances.into_iter().find(|it| it.domain == FailureDomain::Region).unwrap();
        Vec::from_iter(tolerance.stopped_shards.into_keys())
    };
    wait_until("no region to be needed", || list_needed_regions().is_empty());
    cluster.nodes()[2].kill().unwrap();
    wait_until("both other regions to be needed", || list_needed_regions() == ["eu", "us"]);
}

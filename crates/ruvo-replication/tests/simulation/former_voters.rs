//! A replica that knows of a move gives no authority to the voters from before it.

use ruvo_protocol::NodeId;
use ruvo_replication::Options;

use crate::cluster::Cluster;
use crate::moves::{set_target, start_sparse_cluster, synchronize_maps};
use crate::scenarios::{SHARD, run_load};

fn move_shard(cluster: &mut Cluster, voters: &[u32]) {
    set_target(cluster, SHARD, voters);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.run_for(1000);
    synchronize_maps(cluster);
}

#[test]
fn lagging_voter_remembers_a_move_after_a_restart() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.stop_node(2, true);
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    let image = cluster.machines[1].disk.save_machine_image();
    set_target(&mut cluster, SHARD, &[0, 3, 2]);
    cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).is_none());
    synchronize_maps(&mut cluster);
    [0, 1, 3].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.start_node(2);
    cluster.run_for(100);
    cluster.stop_node(2, true);

    cluster.machines[1].disk.restore_machine_image(&image);
    [1, 2].into_iter().for_each(|node| cluster.start_node_without_map(node));
    cluster.run_for(5000);
    assert!(cluster.list_leaders(SHARD).is_empty(), "the former voters have elected a leader");
    assert_eq!(cluster.get_status(1, SHARD), None);
}

#[test]
fn current_voter_does_not_follow_the_leader_of_former_voters() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.run_for(1000);
    let images = [1, 2].map(|node| cluster.machines[node].disk.save_machine_image());
    move_shard(&mut cluster, &[0, 3, 4]);
    let term = cluster.get_status(0, SHARD).unwrap().term;
    cluster.partition_nodes(&[0, 3, 4], &[1, 2]);
    for (node, image) in [1, 2].into_iter().zip(&images) {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.restore_machine_image(image);
    }
    while cluster.get_status(1, SHARD).is_none_or(|status| status.term <= term) {
        [1, 2].into_iter().for_each(|node| cluster.stop_node(node, true));
        [1, 2].into_iter().for_each(|node| cluster.start_node_without_map(node));
        cluster.run_until(5000, |cluster| cluster.list_leaders(SHARD).len() == 2);
    }

    cluster.network.cut_links.retain(|&(_, to)| to != 0);
    for _ in 0..1000 {
        cluster.run_for(1);
        assert_eq!(cluster.get_status(0, SHARD).unwrap().leader, Some(NodeId(0)));
    }
    cluster.network.cut_links.clear();
    cluster.run_until(2000, |cluster| cluster.list_leaders(SHARD) == [0]);
}

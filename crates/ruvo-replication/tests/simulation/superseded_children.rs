//! A forced recovery gives a parent the range of a child that has all of its replicas.

use ruvo_protocol::ShardId;
use ruvo_replication::{Options, RecoveryScope, restore_backup, write_backup};

use crate::cluster::Cluster;
use crate::moves::{set_target, start_sparse_cluster};
use crate::scenarios::{SHARD, wipe_node, write_checkpoints};
use crate::splits::{converge_with_maps, split_shard};

pub fn back_up_shard(cluster: &mut Cluster, shard: ShardId) -> Vec<u8> {
    cluster.run_for(200);
    write_checkpoints(cluster);
    let mut backup = Vec::new();
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), [shard], &mut backup).unwrap();
    backup
}

/// Restores the first three nodes, and waits for the shards that resume without an operator.
fn restore_nodes(cluster: &mut Cluster, backups: &[&[u8]]) {
    for node in 0..3 {
        wipe_node(cluster, node);
        restore_backup(&cluster.machines[node].disk.open().unwrap(), backups.iter().copied().map(Ok)).unwrap();
    }
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(5000);
}

fn force_former_range(cluster: &mut Cluster) {
    cluster.force_recovery(0, SHARD, RecoveryScope::FormerRange, false).unwrap().unwrap();
    cluster.run_until(5000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).unwrap().is_current));
}

/// Returns the child, whose parent has a leader again. No map changes, so the child is not retired.
fn recover_parent_beside_serving_child() -> (Cluster, ShardId) {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let parent_backup = back_up_shard(&mut cluster, SHARD);
    let child = split_shard(&mut cluster);
    let child_backup = back_up_shard(&mut cluster, child);
    restore_nodes(&mut cluster, &[&parent_backup, &child_backup]);
    assert_eq!([SHARD, child].map(|shard| cluster.list_leaders(shard).len()), [0, 1]);
    force_former_range(&mut cluster);
    // One tick.
    cluster.run_for(100);
    (cluster, child)
}

#[test]
fn child_stops_once_its_parent_has_recovered_its_range() {
    let (mut cluster, child) = recover_parent_beside_serving_child();
    for _ in 0..100 {
        let statuses = [0, 1, 2].map(|node| cluster.get_status(node, child).unwrap());
        assert!(statuses.iter().all(|status| !status.is_current && status.leader.is_none()), "{statuses:?}");
        cluster.run_for(100);
    }
}

#[test]
fn stopped_child_resumes_if_its_parent_is_discarded() {
    let (mut cluster, child) = recover_parent_beside_serving_child();
    for node in 0..3 {
        cluster.update_node(node, |process, _| process.replication.discard_replica(SHARD));
    }
    cluster.run_until(10_000, |cluster| (0..3).all(|node| cluster.get_status(node, child).unwrap().is_current));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the superseded child still serves")]
    fn child_that_is_cut_off_stops_once_its_parent_has_recovered_its_range() {
        let mut cluster = start_sparse_cluster(1, Options::default());
        cluster.checker.permits_epoch_change = true;
        let backup = back_up_shard(&mut cluster, SHARD);
        let child = split_shard(&mut cluster);
        set_target(&mut cluster, child, &[3, 4, 5]);
        converge_with_maps(&mut cluster);
        cluster.partition_nodes(&[0, 1, 2], &[3, 4, 5]);
        restore_nodes(&mut cluster, &[&backup]);
        force_former_range(&mut cluster);
        cluster.run_for(10_000);
        assert!(cluster.list_leaders(child).is_empty(), "the superseded child still serves");
    }
}

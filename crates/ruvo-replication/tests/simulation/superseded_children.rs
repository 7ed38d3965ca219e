//! A forced recovery gives a parent the range of a child that has all of its replicas.

use ruvo_protocol::ShardId;
use ruvo_replication::{Options, RecoveryScope, restore_backup, write_backup};

use crate::cluster::Cluster;
use crate::moves::start_sparse_cluster;
use crate::scenarios::{SHARD, wipe_node, write_checkpoints};
use crate::splits::split_shard;

pub fn back_up_shard(cluster: &mut Cluster, shard: ShardId) -> Vec<u8> {
    cluster.run_for(200);
    write_checkpoints(cluster);
    let mut backup = Vec::new();
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), [shard], &mut backup).unwrap();
    backup
}

/// Returns the child, whose parent has a leader again. No map changes, so the child is not retired.
fn recover_parent_beside_serving_child() -> (Cluster, ShardId) {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let parent_backup = back_up_shard(&mut cluster, SHARD);
    let child = split_shard(&mut cluster);
    let child_backup = back_up_shard(&mut cluster, child);
    for node in 0..3 {
        wipe_node(&mut cluster, node);
        let backups = [Ok(&parent_backup[..]), Ok(&child_backup[..])];
        restore_backup(&cluster.machines[node].disk.open().unwrap(), backups).unwrap();
    }
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(5000);
    assert_eq!([SHARD, child].map(|shard| cluster.list_leaders(shard).len()), [0, 1]);
    cluster.force_recovery(0, SHARD, RecoveryScope::FormerRange, false).unwrap().unwrap();
    cluster.run_until(5000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).unwrap().is_current));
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

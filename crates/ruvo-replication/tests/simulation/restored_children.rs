//! One replica of a serving child is restored from its parent's backup.

use ruvo_protocol::NodeId;
use ruvo_replication::{Options, is_recovered_epoch, restore_backup, restore_children};

use crate::moves::start_sparse_cluster;
use crate::scenarios::{SHARD, wipe_node};
use crate::splits::split_shard;
use crate::superseded_children::back_up_shard;

#[test]
fn restored_replica_of_a_child_starts_no_epoch() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let backup = back_up_shard(&mut cluster, SHARD);
    let child = split_shard(&mut cluster);
    let children = vec![(child, cluster.map.shards[&child].configuration.clone())];
    cluster.run_for(500);

    wipe_node(&mut cluster, 2);
    let storage = cluster.machines[2].disk.open().unwrap();
    restore_children(&storage, &mut &backup[..], children, NodeId(2), |_, _, _, _, _| Ok(())).unwrap();
    restore_backup(&storage, [Ok(&backup[..])]).unwrap();
    drop(storage);
    cluster.start_node(2);
    cluster.run_until(10_000, |cluster| cluster.is_converged());
    assert!(!is_recovered_epoch(cluster.find_converged_history(child).unwrap().epoch));
}

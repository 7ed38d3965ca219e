//! A value of the state may exceed a peer message.

use bytes::Bytes;
use ruvo_replication::{MAX_PEER_MESSAGE_BYTES, Options, restore_backup, write_backup};
use ruvo_storage::{SimulatedDisk, Storage};

use crate::cluster::Cluster;
use crate::scenarios::{restart_and_converge, start_cluster, wipe_node, write_checkpoints};

/// Starts a cluster in which the checkpoints of each replica have two large values, and returns that value.
pub fn start_cluster_with_large_values() -> (Cluster, Bytes) {
    let value = Bytes::from_iter((0..MAX_PEER_MESSAGE_BYTES + 1_000).map(|index| (index % 251) as u8));
    let mut cluster = start_cluster(1, Options::default());
    for node in 0..3 {
        cluster.update_node(node, |process, _| process.large_value = Some(value.clone()));
    }
    write_checkpoints(&mut cluster);
    (cluster, value)
}

fn count_stored_copies(storage: &Storage, expected_value: &Bytes) -> usize {
    let mut count = 0;
    let mut visit = |_: &[u8], value: Bytes| {
        count += usize::from(value == *expected_value);
        std::ops::ControlFlow::Continue(())
    };
    storage.store.scan(&[0], &[u8::MAX], &mut visit).unwrap();
    count
}

#[test]
fn snapshot_sends_a_large_value_in_parts() {
    let (mut cluster, value) = start_cluster_with_large_values();
    wipe_node(&mut cluster, 2);
    restart_and_converge(&mut cluster);
    assert_eq!(count_stored_copies(&cluster.get_process(2).storage, &value), 2);
}

#[test]
fn backup_with_a_large_value_is_restored() {
    let (cluster, value) = start_cluster_with_large_values();
    let mut backup = Vec::new();
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), cluster.list_shards(), &mut backup).unwrap();
    let storage = SimulatedDisk::new(1).open().unwrap();
    restore_backup(&storage, [Ok(&backup[..])]).unwrap();
    assert_eq!(count_stored_copies(&storage, &value), 2);
}

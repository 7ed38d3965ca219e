//! Two machines, or two disks, take turns as node 0.

use ruvo_replication::{Options, ReplicaCondition};

use crate::cluster::{Cluster, Machine};
use crate::moves::{set_target, start_sparse_cluster};
use crate::scenarios::{SHARD, count_committed, restart_and_converge, run_load, start_cluster, wipe_node};

/// Pauses node 0, starts an empty machine in its stead, and returns the original.
fn start_replacement(cluster: &mut Cluster) -> Machine {
    let mut machine = Machine::new(7);
    cluster.swap_machine(0, &mut machine);
    cluster.start_node(0);
    machine
}

/// Like [`start_replacement`], with a copy of the original's disk.
fn start_copy(cluster: &mut Cluster) -> Machine {
    let mut machine = Machine::new(7);
    machine.disk.restore_image(&cluster.machines[0].disk.save_image());
    cluster.swap_machine(0, &mut machine);
    cluster.start_node(0);
    machine
}

/// Commits entries on nodes 0 and 1 only, stops those, and checks that node 2 and `original` do not continue without them.
fn assert_original_is_fenced(cluster: &mut Cluster, mut original: Machine) {
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.stop_node(2, true);
    cluster.run_for(500);
    run_load(cluster, 5);
    cluster.run_until(1000, |cluster| count_committed(cluster) == 25);
    cluster.stop_node(1, true);
    cluster.swap_machine(0, &mut original);
    cluster.machines[2].is_store_stalled = false;
    cluster.start_node(2);
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty(), "the original helped to elect a leader");
    assert_eq!(cluster.get_status(0, SHARD).unwrap().condition, ReplicaCondition::Lost);
    assert_eq!(restart_and_converge(cluster), (0, 25));
}

/// Lets `other` and node 0's machine take that node's connections from each other, and ends with the same one in place.
fn alternate_machines(cluster: &mut Cluster, other: &mut Machine) {
    for _ in 0..200 {
        cluster.swap_machine(0, other);
        cluster.run_for(50);
    }
}

/// Starts all nodes without their disks after a reboot, and then with them. Returns the epoch.
pub fn mount_disks_late(reboots_again: bool) -> u64 {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_image());
    for node in 0..3 {
        wipe_node(&mut cluster, node);
        cluster.machines[node].disk.reboot();
    }
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(5000);
    for (node, image) in images.iter().enumerate() {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.restore_image(image);
        if reboots_again {
            cluster.machines[node].disk.reboot();
        }
    }
    let (epoch, entry_count) = restart_and_converge(&mut cluster);
    assert_eq!(entry_count, 20);
    epoch
}

/// Stops `node`, and appends a record header with an empty table of incarnations and without `keeps_incarnations`.
fn append_as_earlier_release(cluster: &mut Cluster, node: usize) {
    cluster.stop_node(node, true);
    cluster.machines[node].disk.open().unwrap().wal.append(&[[2, 0x12, 0]]).unwrap();
}

fn is_replaced(machine: &Machine) -> bool {
    machine.process.as_ref().unwrap().is_replaced
}

#[test]
fn peer_with_a_stalled_store_answers_a_new_disk_and_fences_the_original() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.machines[2].is_store_stalled = true;
    let original = start_replacement(&mut cluster);
    assert_original_is_fenced(&mut cluster, original);
}

#[test]
fn copy_with_a_stalled_store_fences_its_original() {
    let mut cluster = start_cluster(1, Options::default());
    let original = start_copy(&mut cluster);
    cluster.machines[0].is_store_stalled = true;
    assert_original_is_fenced(&mut cluster, original);
}

#[test]
fn fence_outlasts_the_release_of_its_wal_segment() {
    let mut cluster = start_cluster(1, Options { checkpoint_distance_bytes: 2000, ..Options::default() });
    let mut original = start_replacement(&mut cluster);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    let wal = cluster.get_process(2).storage.wal.clone();
    let first_segment = wal.end_position().segment;
    run_load(&mut cluster, 500);
    let mut segments = Vec::new();
    let record_segment = |position: ruvo_storage::WalPosition, _| {
        segments.push(position.segment);
        Ok::<_, ruvo_storage::StorageError>(())
    };
    wal.replay(Default::default(), record_segment).unwrap();
    assert!(segments[0] > first_segment, "segment {first_segment} was not released");
    drop(wal);

    [1, 2].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.swap_machine(0, &mut original);
    cluster.start_node(2);
    cluster.run_until(10_000, |cluster| cluster.get_status(0, SHARD).unwrap().condition == ReplicaCondition::Lost);
}

#[test]
fn replacement_that_waits_for_a_dead_voter_fences_nothing_and_stops_beside_the_original() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    let mut other = start_replacement(&mut cluster);
    cluster.run_for(5000);
    cluster.swap_machine(0, &mut other);
    alternate_machines(&mut cluster, &mut other);
    assert!(is_replaced(&other) && !is_replaced(&cluster.machines[0]));
    cluster.run_for(3000);
    run_load(&mut cluster, 5);
    cluster.run_until(1000, |cluster| count_committed(cluster) == 25);
}

#[test]
fn rebooted_original_stops_beside_its_copy() {
    for seed in 0..8 {
        let mut cluster = start_cluster(seed, Options::default());
        let mut other = start_copy(&mut cluster);
        cluster.run_until(5000, |cluster| cluster.is_converged());
        cluster.swap_machine(0, &mut other);
        cluster.stop_node(0, true);
        cluster.machines[0].disk.reboot();
        cluster.start_node(0);
        alternate_machines(&mut cluster, &mut other);
        assert!(is_replaced(&cluster.machines[0]) && !is_replaced(&other), "seed {seed}");
    }
}

#[test]
fn late_messages_of_its_predecessor_do_not_stop_a_process() {
    let mut cluster = start_cluster(1, Options::default());
    let old_image = cluster.machines[0].disk.save_image();
    wipe_node(&mut cluster, 0);
    restart_and_converge(&mut cluster);
    cluster.recorded_messages = Some(Vec::new());
    cluster.run_for(1000);
    let messages = cluster.recorded_messages.take().unwrap();
    let (sender, receiver, late_message) = messages.into_iter().find(|(from, ..)| from.0 == 0).unwrap();

    cluster.stop_node(0, true);
    cluster.machines[0].disk.reboot();
    cluster.machines[0].disk.restore_image(&old_image);
    cluster.start_node(0);
    for _ in 0..50 {
        cluster.update_node(receiver, |process, now| {
            process.replication.handle_peer_message(sender, late_message.clone(), now).unwrap();
        });
        cluster.run_for(100);
    }
    assert!(!is_replaced(&cluster.machines[0]));
    assert_eq!(restart_and_converge(&mut cluster), (0, 20));
}

#[test]
fn nodes_that_fence_each_other_recover() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    // The original of node 1 sees the replacement of node 0. The original of node 0 then meets that of node 1.
    let mut originals = [0, 1].map(|node| {
        let mut machine = Machine::new(node as u64);
        cluster.swap_machine(node, &mut machine);
        restart_and_converge(&mut cluster);
        machine
    });
    cluster.stop_node(2, true);
    cluster.swap_machine(0, &mut originals[0]);
    cluster.run_for(1000);
    cluster.swap_machine(1, &mut originals[1]);
    cluster.run_for(10_000);
    for node in [0, 1] {
        assert_eq!(cluster.get_status(node, SHARD).unwrap().condition, ReplicaCondition::Lost, "node {node}");
    }
}

#[test]
fn voter_that_never_hears_the_replacement_fences_the_original() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    let mut original = start_replacement(&mut cluster);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.partition_nodes(&[0], &[1, 2, 3]);
    set_target(&mut cluster, SHARD, &[1, 0, 3]);
    cluster.run_until(20_000, |cluster| cluster.get_status(2, SHARD).is_none());

    [1, 2].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.swap_machine(0, &mut original);
    cluster.network.cut_links.clear();
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty(), "the original helped to elect a leader");
    assert_eq!(cluster.get_status(0, SHARD).unwrap().condition, ReplicaCondition::Lost);
}

#[test]
fn survey_counts_no_report_of_a_replaced_disk() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let mut original = start_replacement(&mut cluster);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.stop_node(2, true);
    cluster.run_for(500);
    run_load(&mut cluster, 5);
    // Both disks with those entries are gone, and the original answers node 1 before node 2 does.
    wipe_node(&mut cluster, 1);
    cluster.swap_machine(0, &mut original);
    cluster.start_node(1);
    cluster.run_for(500);
    cluster.start_node(2);
    cluster.run_until(10_000, |cluster| cluster.is_converged());
    assert_ne!(cluster.find_converged_history(SHARD).unwrap().epoch, 0);
}

#[test]
fn resumed_original_stops_although_a_leader_proves_its_loss_first() {
    let mut cluster = start_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[1, 0, 2]);
    cluster.run_until(5000, |cluster| cluster.list_leaders(SHARD) == [1]);
    let mut other = start_replacement(&mut cluster);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    run_load(&mut cluster, 5);
    cluster.run_for(500);
    alternate_machines(&mut cluster, &mut other);
    assert!(is_replaced(&other) && !is_replaced(&cluster.machines[0]));
}

#[test]
fn disks_that_are_mounted_before_another_reboot_keep_the_epoch() {
    assert_eq!(mount_disks_late(true), 0);
}

#[test]
fn replacement_that_joined_under_an_earlier_release_fences_the_original_after_its_upgrade() {
    let mut cluster = start_cluster(1, Options::default());
    let original = start_replacement(&mut cluster);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.run_for(100);
    // The peers of an earlier release have stored no incarnation either.
    (0..3).for_each(|node| append_as_earlier_release(&mut cluster, node));
    restart_and_converge(&mut cluster);
    cluster.run_for(1000);
    assert_original_is_fenced(&mut cluster, original);
}

//! Old disks that look current to their own node, and the evidence that its peers have.

use ruvo_replication::{Options, ReplicaCondition};
use ruvo_storage::DiskImage;

use crate::authority::count_superseded_files;
use crate::cluster::Cluster;
use crate::scenarios::{SHARD, restart_and_converge, run_load, start_cluster, write_checkpoints};

pub fn reboot_nodes(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.stop_node(node, true);
        cluster.machines[node].disk.reboot();
    }
}

/// Rolls all nodes back, and commits 5 entries. Returns an image of node 0 with a higher term, and at least `min_index`.
fn replace_history(seed: u64, min_index: u64, has_checkpoint: bool) -> (Cluster, DiskImage) {
    let mut cluster = start_cluster(seed, Options::default());
    cluster.checker.permits_epoch_change = true;
    let first_images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_image());
    // Each recovery raises the term by up to 4,096, and the second history has only one.
    let first_term = cluster.get_status(0, SHARD).unwrap().term;
    while cluster.get_status(0, SHARD).is_some_and(|it| it.term < first_term + 10_000 || it.last_index < min_index) {
        reboot_nodes(&mut cluster, &[0, 1, 2]);
        assert_eq!(restart_and_converge(&mut cluster), (0, 20));
    }
    if has_checkpoint {
        write_checkpoints(&mut cluster);
    }
    let lost_image = cluster.machines[0].disk.save_image();
    reboot_nodes(&mut cluster, &[0, 1, 2]);
    cluster.machines.iter().zip(&first_images).for_each(|(machine, image)| machine.disk.restore_image(image));
    restart_and_converge(&mut cluster);
    run_load(&mut cluster, 5);
    assert_eq!(restart_and_converge(&mut cluster).1, 25);
    (cluster, lost_image)
}

#[test]
fn disk_image_of_a_lost_history_does_not_win_a_recovery() {
    for (seed, has_checkpoint) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        for (min_index, rebooted_nodes) in [(0, &[0, 1, 2][..]), (40, &[0, 1, 2]), (40, &[0]), (40, &[])] {
            let (mut cluster, lost_image) = replace_history(seed, min_index, has_checkpoint);
            reboot_nodes(&mut cluster, rebooted_nodes);
            cluster.stop_node(0, true);
            cluster.machines[0].disk.restore_image(&lost_image);
            (0..3).for_each(|node| cluster.start_node(node));
            cluster.run_for(5000);
            let (epoch, entry_count) = restart_and_converge(&mut cluster);
            assert_eq!(entry_count, 25, "one old disk replaced the log of the majority");
            assert_ne!(epoch, 0, "the image has shown a rollback");
            // Without a checkpoint, the image's commit index precedes the lost history, so no file has its entries.
            if has_checkpoint {
                assert_eq!([0, 1, 2].map(|node| count_superseded_files(&cluster, node)), [1, 0, 0]);
            }
        }
    }
}

#[test]
fn outdated_disk_of_the_same_history_keeps_the_only_copy_of_its_entries() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    reboot_nodes(&mut cluster, &[0, 1, 2]);
    restart_and_converge(&mut cluster);
    let older_images = [1, 2].map(|node| cluster.machines[node].disk.save_image());
    run_load(&mut cluster, 5);
    cluster.run_for(1000);
    let image = cluster.machines[0].disk.save_image();
    reboot_nodes(&mut cluster, &[0, 1, 2]);
    restart_and_converge(&mut cluster);

    reboot_nodes(&mut cluster, &[1, 2]);
    cluster.stop_node(0, true);
    cluster.machines[0].disk.restore_image(&image);
    cluster.machines[1..].iter().zip(&older_images).for_each(|(machine, image)| machine.disk.restore_image(image));
    assert_eq!(restart_and_converge(&mut cluster).1, 25);
}

/// Commits entries that node 2 hears of, and then 5 that only nodes 0 and 1 have.
fn commit_entries_without_node_2(cluster: &mut Cluster) {
    cluster.checker.permits_epoch_change = true;
    run_load(cluster, 5);
    cluster.run_for(1000);
    cluster.partition_nodes(&[2], &[0, 1]);
    run_load(cluster, 5);
    cluster.run_for(500);
}

#[test]
fn peer_reveals_a_disk_that_is_reverted_with_its_sync_counter() {
    let mut cluster = start_cluster(1, Options::default());
    let image = cluster.machines[1].disk.save_machine_image();
    commit_entries_without_node_2(&mut cluster);
    [0, 1].into_iter().for_each(|node| cluster.stop_node(node, true));
    cluster.network.cut_links.clear();
    cluster.machines[1].disk.restore_machine_image(&image);
    cluster.start_node(1);
    cluster.run_for(10_000);
    assert!(cluster.list_leaders(SHARD).is_empty(), "the reverted node helped to elect a leader");
    assert_eq!(cluster.get_status(1, SHARD).unwrap().condition, ReplicaCondition::Lost);
    assert_eq!(restart_and_converge(&mut cluster), (0, 30));
}

#[test]
fn peer_reveals_a_majority_that_reboots_with_old_disks() {
    let mut cluster = start_cluster(1, Options::default());
    let images = [0, 1].map(|node| cluster.machines[node].disk.save_image());
    commit_entries_without_node_2(&mut cluster);
    reboot_nodes(&mut cluster, &[0, 1]);
    cluster.network.cut_links.clear();
    cluster.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
    assert!(matches!(restart_and_converge(&mut cluster), (1.., 25)), "committed entries are lost in the same epoch");
}

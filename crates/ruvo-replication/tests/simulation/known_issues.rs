//! Open bugs. Each test asserts the promise, and is expected to fail. See `journal/open-relay-bugs.md`.

use ruvo_replication::Options;

use crate::authority::lose_entries_undetectably;
use crate::cluster::Cluster;
use crate::old_disks::reboot_nodes;
use crate::scenarios::{SHARD, count_committed, restart_and_converge, run_load, start_cluster};

/// Returns whether any entry is committed in 20 s of proposals.
fn commits_entries(cluster: &mut Cluster) -> bool {
    let initial_count = count_committed(cluster);
    run_load(cluster, 2_000);
    count_committed(cluster) > initial_count
}

#[test]
#[should_panic(expected = "committed entries are lost in the same epoch")]
fn voter_that_is_reverted_with_its_sync_counter_loses_no_entry_silently() {
    let mut cluster = lose_entries_undetectably();
    cluster.run_for(1000);
    let history = &cluster.get_process(1).shards[&SHARD].history;
    assert!(history.epoch != 0 || history.values.len() == 25, "committed entries are lost in the same epoch");
}

#[test]
#[should_panic(expected = "committed entries are lost in the same epoch")]
fn voters_that_all_reboot_with_old_disks_start_a_new_epoch() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let images = [0, 1, 2].map(|node| cluster.machines[node].disk.save_image());
    run_load(&mut cluster, 5);
    assert_eq!(restart_and_converge(&mut cluster), (0, 25));
    // The followers have applied at a tick, whose heartbeats would reveal the loss if they were still in flight.
    cluster.run_for(50);
    reboot_nodes(&mut cluster, &[0, 1, 2]);
    cluster.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
    assert_ne!(restart_and_converge(&mut cluster), (0, 20), "committed entries are lost in the same epoch");
}

#[test]
#[should_panic(expected = "two running replicas with all entries commit nothing")]
fn shard_serves_with_one_dead_and_one_rebooted_replica() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.stop_node(2, true);
    assert!(commits_entries(&mut cluster));
    reboot_nodes(&mut cluster, &[1]);
    cluster.start_node(1);
    assert!(commits_entries(&mut cluster), "two running replicas with all entries commit nothing");
}

#[test]
#[should_panic(expected = "three running replicas with all entries commit nothing")]
fn shard_serves_after_a_power_loss_while_the_controller_waits() {
    let mut cluster = start_cluster(1, Options::default());
    reboot_nodes(&mut cluster, &[0, 1, 2]);
    for node in 0..3 {
        cluster.machines[node].reaches_controller = false;
        cluster.start_node(node);
    }
    assert!(commits_entries(&mut cluster), "three running replicas with all entries commit nothing");
}

#[test]
#[should_panic(expected = "two leaders have one term")]
fn reverted_disks_that_draw_the_same_number_repeat_no_term() {
    let mut cluster = start_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    (0..3).for_each(|node| cluster.stop_node(node, true));
    let (images, random) =
        ([0, 1].map(|node| cluster.machines[node].disk.save_machine_image()), cluster.random.clone());
    let terms = [(); 2].map(|()| {
        cluster.run_for(1000 - cluster.time_ms % 100);
        cluster.random = random.clone();
        for (node, image) in images.iter().enumerate() {
            cluster.machines[node].disk.restore_machine_image(image);
            cluster.start_node(node);
        }
        cluster.run_until(5000, |cluster| cluster.get_status(0, SHARD).unwrap().is_current);
        let term = cluster.get_status(0, SHARD).unwrap().term;
        (0..2).for_each(|node| cluster.stop_node(node, true));
        term
    });
    assert_ne!(terms[0], terms[1], "two leaders have one term");
}

#[test]
#[should_panic(expected = "current disks count as lost")]
fn disks_that_are_mounted_before_a_restart_keep_the_epoch() {
    assert_eq!(crate::incarnations::mount_disks_late(false), 0, "current disks count as lost");
}

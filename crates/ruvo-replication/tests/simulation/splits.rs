//! Splits, with default timeouts, in virtual time.

use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{
    Configuration, Options, RecoveryScope, RecoveryWaitReason, ReplicaCondition, SplitError, restore_backup,
    write_backup,
};

use crate::authority::count_superseded_files;
use crate::checker::BUCKET_SHIFT;
use crate::cluster::Cluster;
use crate::moves::{measure_max_stall, set_target, start_sparse_cluster, synchronize_maps};
use crate::scenarios::{SHARD, bootstrap_node_again, run_load, wipe_node, write_checkpoints};
use crate::shutdown_proofs::shut_down_node;

const FIRST_HASH: u64 = 4 << BUCKET_SHIFT;

fn start_split(cluster: &mut Cluster) -> ShardId {
    let child = cluster.map.request_split(SHARD, FIRST_HASH).unwrap();
    synchronize_maps(cluster);
    child
}

/// Returns the child, once it has a leader and is in the map.
pub fn split_shard(cluster: &mut Cluster) -> ShardId {
    let child = start_split(cluster);
    cluster.run_until(1000, |cluster| !cluster.list_leaders(child).is_empty());
    synchronize_maps(cluster);
    child
}

pub fn converge_with_maps(cluster: &mut Cluster) {
    cluster.run_until(5000, |cluster| {
        synchronize_maps(cluster);
        cluster.is_converged()
    });
}

fn count_values(cluster: &Cluster, shard: ShardId) -> usize {
    cluster.find_converged_history(shard).unwrap().values.len()
}

fn count_keys(cluster: &Cluster, node: usize) -> usize {
    let mut key_count = 0;
    let mut count_key = |_: &[u8]| {
        key_count += 1;
        std::ops::ControlFlow::Continue(())
    };
    cluster.get_process(node).storage.store.scan_keys(b"s", b"t", &mut count_key).unwrap();
    key_count
}

#[test]
fn a_split_under_load_copies_nothing_and_stalls_briefly() {
    let results = (0..100).map(|seed| {
        let mut cluster = start_sparse_cluster(seed, Options::default());
        cluster.network.max_jitter_ms = 3;
        let (child, start_ms) = (start_split(&mut cluster), cluster.time_ms);
        let stall_ms = measure_max_stall(&mut cluster, SHARD, |cluster| {
            cluster.get_status(0, child).is_some_and(|status| status.is_leader && status.is_current)
        });
        let child_ms = cluster.time_ms - start_ms;
        synchronize_maps(&mut cluster);
        cluster.run_until(1000, |cluster| cluster.is_converged());
        assert!((0..3).all(|node| cluster.get_process(node).replication.counters().installed_snapshot_count == 0));
        (stall_ms, child_ms)
    });
    let (stall_ms, child_ms) = results.fold((0, 0), |max, result| (max.0.max(result.0), max.1.max(result.1)));
    println!("longest stall of the parent {stall_ms} ms, longest time until the child has a leader {child_ms} ms");
    assert!(stall_ms <= 100 && child_ms <= 100);
}

#[test]
fn a_split_is_idempotent_and_needs_a_settled_configuration() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    let propose = |cluster: &mut Cluster, node, version, first_hash| {
        let result = cluster
            .update_node(node, |process, _| process.replication.propose_split(SHARD, version, ShardId(9), first_hash));
        result.unwrap()
    };
    assert_eq!(propose(&mut cluster, 1, 1, FIRST_HASH), Err(SplitError::NotLeader));
    assert!(matches!(propose(&mut cluster, 0, 1, 0), Err(SplitError::InvalidHash { .. })));
    cluster.stop_node(3, true);
    set_target(&mut cluster, SHARD, &[0, 1, 3]);
    cluster.run_for(500);
    assert_eq!(propose(&mut cluster, 0, 2, FIRST_HASH), Err(SplitError::ChangeInProgress));
    set_target(&mut cluster, SHARD, &[0, 1, 2]);
    cluster.run_for(500);
    assert!(matches!(propose(&mut cluster, 0, 2, FIRST_HASH), Err(SplitError::WrongVersion { version: 3, .. })));
    for _ in 0..3 {
        assert_eq!(propose(&mut cluster, 0, 3, FIRST_HASH), Ok(()));
        cluster.run_for(100);
    }
    assert_eq!(cluster.get_process(0).replication.configuration(SHARD).list_children().count(), 1);
}

#[test]
fn child_of_a_damaged_replica_counts_as_damaged() {
    let mut cluster = start_sparse_cluster(0, Options::default());
    cluster.update_node(2, |process, _| process.replication.set_replica_damaged(SHARD, true));
    let child = split_shard(&mut cluster);
    converge_with_maps(&mut cluster);
    let damaged_shards = [0, 1, 2].map(|node| cluster.get_process(node).replication.list_damaged_replicas());
    assert_eq!(damaged_shards, [vec![], vec![], vec![SHARD, child]]);
}

#[test]
fn moving_the_child_deletes_only_its_keys() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    let child = split_shard(&mut cluster);
    set_target(&mut cluster, child, &[3, 4, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged() && cluster.list_local_shards(0) == [SHARD]);
    cluster.run_for(100);
    let counts = [SHARD, child].map(|shard| count_values(&cluster, shard));
    assert!(counts[0] > 0 && counts[1] > 0 && counts[0] + counts[1] == 20, "{counts:?}");
    assert_eq!([0, 3].map(|node| count_keys(&cluster, node)), counts);
}

#[test]
fn a_follower_that_skips_the_split_completes_the_childs_quorum() {
    let mut cluster = start_sparse_cluster(1, Options { max_retained_entry_count: 4, ..Options::default() });
    cluster.stop_node(2, true);
    let child = split_shard(&mut cluster);
    run_load(&mut cluster, 20);
    write_checkpoints(&mut cluster);
    cluster.stop_node(0, true);
    cluster.start_node_without_map(2);
    cluster.run_until(5000, |cluster| cluster.get_status(2, child).is_some_and(|status| status.is_current));
    assert_eq!(cluster.get_process(2).replication.counters().installed_snapshot_count, 2);
}

#[test]
fn a_follower_that_acknowledged_the_split_applies_it_before_a_snapshot() {
    let mut cluster = start_sparse_cluster(1, Options { max_retained_entry_count: 4, ..Options::default() });
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, true));
    let child = split_shard(&mut cluster);
    cluster.isolate_node(2);
    run_load(&mut cluster, 20);
    write_checkpoints(&mut cluster);
    cluster.network.cut_links.clear();
    cluster.run_for(2000);
    assert_eq!(cluster.get_process(2).replication.counters().installed_snapshot_count, 0);
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, false));
    cluster.run_until(5000, |cluster| cluster.get_status(2, child).is_some());
    assert!(!cluster.get_process(2).shards[&child].history.values.is_empty());
    cluster.run_until(5000, |cluster| cluster.is_converged());
}

#[test]
fn a_split_that_is_replayed_after_a_recovery_creates_a_child_that_must_recover() {
    for expected_condition in [ReplicaCondition::Recovering, ReplicaCondition::Lost] {
        let mut cluster = start_sparse_cluster(1, Options::default());
        cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, true));
        let child = split_shard(&mut cluster);
        // The image has the split in its log, and the child has not voted yet.
        let image = cluster.machines[2].disk.save_image();
        cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, false));
        cluster.run_for(500);
        cluster.stop_node(2, true);
        cluster.machines[2].disk.restore_image(&image);
        if expected_condition == ReplicaCondition::Recovering {
            cluster.machines[2].disk.reboot();
            // A running peer would reveal that the disk is old.
            [0, 1].into_iter().for_each(|node| cluster.stop_node(node, true));
            [0, 1].into_iter().for_each(|node| cluster.start_node_without_map(node));
        }
        // The parent recovers, and its process restarts once more, before it writes the split.
        cluster.machines[2].is_store_stalled = true;
        cluster.start_node_without_map(2);
        cluster.run_for(1000);
        assert_eq!(cluster.get_status(2, SHARD).unwrap().condition, ReplicaCondition::Intact);
        cluster.stop_node(2, true);
        cluster.isolate_node(2);
        cluster.machines[2].is_store_stalled = false;
        cluster.start_node_without_map(2);
        cluster.run_for(100);
        assert_eq!(cluster.get_status(2, child).unwrap().condition, expected_condition);
        cluster.network.cut_links.clear();
        cluster.run_until(5000, |cluster| cluster.is_converged());
    }
}

#[test]
fn a_read_that_follows_the_split_waits_for_the_parents_new_range() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, true));
    let child = split_shard(&mut cluster);
    cluster.propose(child, 0);
    cluster.run_for(200);
    cluster.request_read(2, SHARD);
    cluster.run_for(200);
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, false));
    cluster.run_until(1000, |cluster| cluster.get_process(2).pending_reads.is_empty());
}

#[test]
fn a_backup_separates_the_shards_that_share_a_state() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let child = split_shard(&mut cluster);
    cluster.run_until(1000, |cluster| cluster.is_converged());
    let (counts, mut backup) = ([SHARD, child].map(|shard| count_values(&cluster, shard)), Vec::new());
    let summaries = write_backup(&*cluster.get_process(0).storage.store.snapshot(), [SHARD, child], &mut backup);
    assert!(summaries.unwrap().iter().map(|summary| summary.key_count as usize).eq(counts));

    (0..3).for_each(|node| wipe_node(&mut cluster, node));
    restore_backup(&cluster.machines[1].disk.open().unwrap(), [Ok(&backup[..])]).unwrap();
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_until(5000, |cluster| cluster.is_converged());
    assert_eq!([SHARD, child].map(|shard| count_values(&cluster, shard)), counts);
}

/// Restores a backup from before a split, and forces its recovery with the whole range. Returns the child's ID and configuration.
fn force_former_range() -> (Cluster, ShardId, Configuration) {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.run_for(200);
    write_checkpoints(&mut cluster);
    let mut backup = Vec::new();
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), [SHARD], &mut backup).unwrap();
    let child = split_shard(&mut cluster);
    let configuration = cluster.get_process(cluster.list_leaders(child)[0]).replication.configuration(child).clone();

    (0..3).for_each(|node| wipe_node(&mut cluster, node));
    restore_backup(&cluster.machines[1].disk.open().unwrap(), [Ok(&backup[..])]).unwrap();
    (0..3).for_each(|node| cluster.start_node(node));
    synchronize_maps(&mut cluster);
    cluster.run_for(5000);
    for node in 0..3 {
        let status = cluster.get_status(node, SHARD).unwrap();
        assert_eq!((status.leader, status.recovery_wait_reason), (None, Some(RecoveryWaitReason::LostSplit { child })));
        let result = cluster.force_recovery(node, SHARD, RecoveryScope::FormerRange, false);
        assert_eq!(result.unwrap().unwrap().source, NodeId(1));
    }
    (cluster, child, configuration)
}

#[test]
fn a_backup_from_before_the_split_restores_the_whole_range_only_if_forced() {
    let (mut cluster, ..) = force_former_range();
    converge_with_maps(&mut cluster);
    assert_eq!((cluster.map.shards.len(), count_values(&cluster, SHARD)), (1, 20));
}

#[test]
fn parent_that_has_recovered_its_former_range_keeps_its_node_from_creating_the_child() {
    let (mut cluster, child, configuration) = force_former_range();
    cluster.run_until(5000, |cluster| cluster.get_status(1, SHARD).is_some_and(|status| status.is_current));
    cluster.run_for(500);
    // The node's map still has the child.
    cluster.update_node(1, |process, _| {
        process.replication.create_replica(child, &configuration);
        assert!(process.replication.list_shards().all(|shard| shard != child));
    });
}

#[test]
fn a_parent_that_lost_two_splits_recovers_its_own_range_beside_its_children() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    cluster.run_for(200);
    write_checkpoints(&mut cluster);
    let mut backup = Vec::new();
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), [SHARD], &mut backup).unwrap();
    let children = [6, 3].map(|bucket| {
        let child = cluster.map.request_split(SHARD, bucket << crate::checker::BUCKET_SHIFT).unwrap();
        cluster.run_until(1000, |cluster| {
            synchronize_maps(cluster);
            cluster.map.shards.contains_key(&child)
        });
        set_target(&mut cluster, child, &[3, 4, 5]);
        converge_with_maps(&mut cluster);
        cluster.propose(child, 0);
        cluster.run_for(500);
        child
    });
    let get_history = |cluster: &Cluster, shard| cluster.find_converged_history(shard).unwrap().clone();
    let expected_histories = children.map(|child| get_history(&cluster, child));
    let expected_values = get_history(&cluster, SHARD).values;

    (0..3).for_each(|node| wipe_node(&mut cluster, node));
    restore_backup(&cluster.machines[1].disk.open().unwrap(), [Ok(&backup[..])]).unwrap();
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(1000);
    assert_eq!(count_superseded_files(&cluster, 1), 0);
    for node in 0..3 {
        cluster.force_recovery(node, SHARD, RecoveryScope::OwnRange, false).unwrap().unwrap();
    }
    converge_with_maps(&mut cluster);
    assert_eq!(count_superseded_files(&cluster, 1), 1, "a file must have the keys of the children's ranges");
    assert_eq!(get_history(&cluster, SHARD).values, expected_values);
    assert_eq!(children.map(|child| get_history(&cluster, child)), expected_histories);
    cluster.run_until(1000, |cluster| count_keys(cluster, 1) == expected_values.len());
    assert_eq!(cluster.list_local_shards(1), [SHARD]);
}

#[test]
fn a_child_whose_majority_is_bootstrapped_again_starts_a_new_epoch() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let child = split_shard(&mut cluster);
    set_target(&mut cluster, SHARD, &[0, 3, 4]);
    converge_with_maps(&mut cluster);
    cluster.stop_node(2, true);
    (0..5).for_each(|_| cluster.propose(child, 0));
    cluster.run_for(500);

    (0..2).for_each(|node| bootstrap_node_again(&mut cluster, node));
    (0..3).for_each(|node| cluster.start_node(node));
    converge_with_maps(&mut cluster);
    let epochs = [SHARD, child].map(|shard| cluster.find_converged_history(shard).unwrap().epoch);
    assert!(matches!(epochs, [0, (1..)]), "the parent and the child have the epochs {epochs:?}");
}

#[test]
fn former_voters_that_are_bootstrapped_again_do_not_revive_a_shard() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    converge_with_maps(&mut cluster);
    (0..3).for_each(|node| bootstrap_node_again(&mut cluster, node));
    for node in 0..3 {
        cluster.machines[node].reaches_controller = false;
        cluster.start_node_without_map(node);
    }
    cluster.run_for(5000);
    assert_eq!(cluster.list_leaders(SHARD), [3]);
    assert_eq!(cluster.get_status(0, SHARD).unwrap().recovery_wait_reason, Some(RecoveryWaitReason::UnconfirmedMap));
    synchronize_maps(&mut cluster);
    cluster.run_until(1000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).is_none()));
    assert_eq!(count_values(&cluster, SHARD), 20);
}

#[test]
fn a_parent_that_is_bootstrapped_again_does_not_take_the_range_of_its_child() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let child = split_shard(&mut cluster);
    set_target(&mut cluster, child, &[3, 4, 5]);
    converge_with_maps(&mut cluster);
    (0..3).for_each(|node| bootstrap_node_again(&mut cluster, node));
    (0..3).for_each(|node| cluster.start_node_without_map(node));
    cluster.run_for(5000);
    synchronize_maps(&mut cluster);

    assert_eq!(cluster.get_process(0).replication.counters().won_election_count, 0);
    assert_eq!(
        cluster.get_status(0, SHARD).unwrap().recovery_wait_reason,
        Some(RecoveryWaitReason::LostSplit { child })
    );
    assert_eq!(cluster.find_converged_history(child).unwrap().epoch, 0);
}

#[test]
fn a_shard_that_is_bootstrapped_again_after_a_recovery_has_later_terms() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    [0, 1].into_iter().for_each(|node| wipe_node(&mut cluster, node));
    [0, 1].into_iter().for_each(|node| cluster.start_node(node));
    converge_with_maps(&mut cluster);
    let earlier_term = cluster.get_status(0, SHARD).unwrap().term;

    (0..3).for_each(|node| bootstrap_node_again(&mut cluster, node));
    for node in 0..3 {
        cluster.machines[node].reaches_controller = false;
        cluster.start_node_without_map(node);
    }
    synchronize_maps(&mut cluster);
    (0..3).for_each(|node| cluster.machines[node].reaches_controller = true);
    converge_with_maps(&mut cluster);
    assert!(cluster.get_status(0, SHARD).unwrap().term > earlier_term);
}

#[test]
fn a_split_that_is_applied_after_the_recovery_from_a_bootstrap_passes_that_condition_on() {
    let mut cluster = Cluster::new(1, 3, 1, 3, Options::default());
    // Node 2 acknowledges nothing, so the leader keeps its whole log.
    cluster.step_until(100, |cluster| {
        (0..2).all(|node| cluster.get_status(node, SHARD).unwrap().condition == ReplicaCondition::Intact)
    });
    bootstrap_node_again(&mut cluster, 2);
    cluster.run_for(1000);
    let child = split_shard(&mut cluster);

    cluster.start_node_without_map(2);
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, true));
    cluster.run_until(1000, |cluster| cluster.get_status(2, SHARD).unwrap().condition == ReplicaCondition::Intact);
    cluster.isolate_node(2);
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, false));
    cluster.run_for(100);
    assert_eq!(cluster.get_status(2, child).unwrap().condition, ReplicaCondition::Bootstrapped);
}

#[test]
fn a_forced_empty_start_leaves_the_range_of_a_child_that_only_the_map_knows() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    let unsplit_configuration = cluster.map.shards[&SHARD].configuration.clone();
    let child = split_shard(&mut cluster);
    set_target(&mut cluster, child, &[3, 4, 5]);
    converge_with_maps(&mut cluster);
    let expected_ranges = [SHARD, child].map(|shard| cluster.map.shards[&shard].range());
    (0..3).for_each(|node| wipe_node(&mut cluster, node));
    cluster.map.shards.get_mut(&SHARD).unwrap().configuration = unsplit_configuration;
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(1000);
    cluster.force_recovery(1, SHARD, RecoveryScope::OwnRange, false).unwrap().unwrap();
    cluster.run_until(5000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).unwrap().is_current));
    let ranges = [(0, SHARD), (3, child)].map(|(node, shard)| cluster.get_process(node).shards[&shard].range);
    assert_eq!(ranges, expected_ranges);
}

#[test]
fn a_grandchild_stays_intact_if_a_map_arrives_between_the_removal_of_the_parent_and_the_start_of_the_child() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.stop_node(2, true);
    let child = split_shard(&mut cluster);
    let run_with_maps = |cluster: &mut Cluster| {
        for _ in 0..10 {
            synchronize_maps(cluster);
            cluster.run_for(300);
        }
    };
    run_with_maps(&mut cluster);
    let range = cluster.map.shards[&child].range();
    let grandchild = cluster.map.request_split(child, range.first.midpoint(range.last) + 1).unwrap();
    set_target(&mut cluster, SHARD, &[0, 1, 3]);
    run_with_maps(&mut cluster);

    cluster.start_node(2);
    cluster.step_until(3000, |cluster| cluster.get_status(2, SHARD).is_none());
    cluster.synchronize_map(2);
    cluster.step_until(3000, |cluster| cluster.get_status(2, grandchild).is_some());
    assert_eq!(cluster.get_status(2, grandchild).unwrap().condition, ReplicaCondition::Intact);
}

#[test]
fn the_child_of_an_abandoned_history_does_not_delay_another_child_with_its_range() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    let child = split_shard(&mut cluster);
    converge_with_maps(&mut cluster);

    let mut other_cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut other_cluster, SHARD, &[3, 1, 2]);
    converge_with_maps(&mut other_cluster);
    let other_child = split_shard(&mut other_cluster);
    let configuration = &other_cluster.map.shards[&other_child].configuration;
    assert_eq!(configuration.range(), Some(cluster.map.shards[&child].range()));

    cluster.update_node(1, |process, _| process.replication.create_replica(other_child, configuration));
    assert_eq!(cluster.list_local_shards(1), [SHARD, child, other_child]);
}

#[test]
fn a_replica_reports_a_committed_split_until_it_has_created_the_child() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, true));
    assert!(!cluster.get_process(2).replication.has_unapplied_split(SHARD));
    let child = split_shard(&mut cluster);
    cluster.run_until(1000, |cluster| cluster.get_process(2).replication.has_unapplied_split(SHARD));
    assert_eq!(cluster.get_status(2, child), None);

    cluster.update_node(2, |process, _| process.replication.set_apply_paused(SHARD, false));
    cluster.run_until(1000, |cluster| cluster.get_status(2, child).is_some());
    assert!(!cluster.get_process(2).replication.has_unapplied_split(SHARD));
}

#[test]
fn a_split_that_is_written_after_a_clean_restart_creates_a_child_that_needs_no_dead_voter() {
    for (is_rebooted, follows_resumption) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = start_sparse_cluster(1, Options::default());
        cluster.stop_node(2, true);
        cluster.update_node(1, |process, _| process.replication.set_apply_paused(SHARD, true));
        let child = start_split(&mut cluster);
        cluster.run_for(300);
        shut_down_node(&mut cluster, 1);
        if is_rebooted {
            cluster.machines[1].disk.reboot();
        }
        if follows_resumption {
            cluster.machines[1].is_store_stalled = true;
            cluster.start_node_without_map(1);
            cluster.run_for(1000);
            assert_eq!(cluster.get_status(1, SHARD).unwrap().condition, ReplicaCondition::Intact);
            cluster.stop_node(1, true);
            cluster.machines[1].is_store_stalled = false;
        }
        cluster.start_node_without_map(1);
        cluster.run_for(3000);
        let expected_condition = if is_rebooted { ReplicaCondition::Recovering } else { ReplicaCondition::Intact };
        assert_eq!(cluster.get_status(1, SHARD).unwrap().condition, ReplicaCondition::Intact);
        assert_eq!(cluster.get_status(1, child).unwrap().condition, expected_condition);
        assert_eq!(cluster.list_leaders(child).is_empty(), is_rebooted);
    }
}

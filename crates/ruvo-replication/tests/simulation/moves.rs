//! Changes of members, with default timeouts, in virtual time.

use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{Options, ReplicaCondition, restore_backup, write_backup};

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, count_committed, run_load, wipe_node, write_checkpoints};

/// Starts six nodes and commits 20 entries to [`SHARD`], the only shard, which is on nodes 0 to 2.
pub fn start_sparse_cluster(seed: u64, options: Options) -> Cluster {
    let mut cluster = Cluster::new(seed, 6, 1, 3, options);
    cluster.run_until(100, |cluster| cluster.is_converged());
    run_load(&mut cluster, 20);
    cluster
}

pub fn synchronize_maps(cluster: &mut Cluster) {
    (0..cluster.machines.len()).for_each(|node| cluster.synchronize_map(node));
}

/// Gives every running node the target once. Nothing else comes from the controller.
pub fn set_target(cluster: &mut Cluster, shard: ShardId, voters: &[u32]) {
    cluster.map.set_target(shard, voters.iter().copied().map(NodeId).collect());
    synchronize_maps(cluster);
}

/// Proposes to `shard` every 5 ms until `condition` holds. Returns the longest time without a commit.
pub fn measure_max_stall(cluster: &mut Cluster, shard: ShardId, mut condition: impl FnMut(&Cluster) -> bool) -> u64 {
    let range = cluster.map.shards[&shard].range();
    let (mut count, mut commit_time_ms, mut max_stall_ms) = (0, cluster.time_ms, 0);
    cluster.run_until(10_000, |cluster| {
        cluster.propose(shard, 0);
        max_stall_ms = max_stall_ms.max(cluster.time_ms - commit_time_ms);
        let new_count = crate::checker::sum_counts(&cluster.checker.count_values(), range, 0);
        if std::mem::replace(&mut count, new_count) != new_count {
            commit_time_ms = cluster.time_ms;
        }
        condition(cluster)
    });
    max_stall_ms
}

fn list_voters(cluster: &Cluster, node: usize) -> Vec<u32> {
    cluster.get_process(node).replication.configuration(SHARD).list_voters().map(|node| node.0).collect()
}

fn list_replica_nodes(cluster: &Cluster) -> Vec<usize> {
    (0..cluster.machines.len()).filter(|&node| cluster.get_status(node, SHARD).is_some()).collect()
}

fn cut_power(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.stop_node(node, false);
        cluster.machines[node].disk.lose_power();
    }
    nodes.iter().for_each(|&node| cluster.start_node_without_map(node));
}

#[test]
fn moves_under_load_stall_briefly() {
    let measure = |voters: [u32; 3]| {
        let results = (0..100).map(|seed| {
            let mut cluster = start_sparse_cluster(seed, Options::default());
            cluster.network.max_jitter_ms = 3;
            set_target(&mut cluster, SHARD, &voters);
            let (start_ms, mut expected_nodes) = (cluster.time_ms, voters.map(|node| node as usize));
            expected_nodes.sort_unstable();
            let stall_ms = measure_max_stall(&mut cluster, SHARD, |cluster| {
                list_replica_nodes(cluster) == expected_nodes && cluster.list_leaders(SHARD) == [voters[0] as usize]
            });
            let duration_ms = cluster.time_ms - start_ms;
            cluster.run_until(1000, |cluster| cluster.is_converged());
            (stall_ms, duration_ms)
        });
        results.fold((0, 0), |max, result| (max.0.max(result.0), max.1.max(result.1)))
    };
    for (name, voters) in [("follower", [0, 1, 3]), ("leader", [3, 1, 2]), ("all", [3, 4, 5]), ("order", [2, 1, 0])] {
        let (stall_ms, duration_ms) = measure(voters);
        println!("{name}: longest stall {stall_ms} ms, longest duration {duration_ms} ms");
        assert!(stall_ms <= 500, "{name}: {stall_ms} ms");
    }
}

#[test]
fn a_dead_voter_is_replaced_and_no_longer_awaited() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.stop_node(0, false);
    set_target(&mut cluster, SHARD, &[3, 1, 2]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cut_power(&mut cluster, &[1, 2, 3]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    assert_eq!(cluster.find_converged_history(SHARD).unwrap().values.len(), 20);
}

#[test]
fn a_dead_learner_blocks_neither_a_recovery_nor_the_next_target() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.stop_node(3, true);
    set_target(&mut cluster, SHARD, &[0, 1, 3]);
    cluster.run_for(3000);
    cut_power(&mut cluster, &[0, 1, 2]);
    cluster.run_until(5000, |cluster| (0..3).all(|node| cluster.get_status(node, SHARD).unwrap().is_current));
    assert_eq!(list_voters(&cluster, 0), [0, 1, 2]);
    set_target(&mut cluster, SHARD, &[0, 1, 4]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
}

#[test]
fn a_group_grows_to_five_and_shrinks_only_to_healthy_voters() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[0, 1, 2, 3, 4]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.stop_node(4, true);
    cluster.run_for(1000);
    set_target(&mut cluster, SHARD, &[0, 1, 4]);
    cluster.run_for(5000);
    assert_eq!(list_voters(&cluster, 0), [0, 1, 2, 3, 4]);
    cluster.start_node_without_map(4);
    cluster.run_until(5000, |cluster| cluster.is_converged() && list_replica_nodes(cluster) == [0, 1, 4]);
}

#[test]
fn before_feature_version_4_a_rebooted_voter_of_five_waits_for_a_dead_one_until_that_is_removed() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[0, 1, 2, 3, 4]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.stop_node(4, true);
    cut_power(&mut cluster, &[3]);
    cluster.update_node(3, |process, _| process.replication.set_feature_version(3));
    cluster.run_for(3000);
    // Node 4 may be a candidate that holds a vote which node 3 has forgotten.
    assert_eq!(cluster.get_status(3, SHARD).unwrap().waiting_for, Some(NodeId(4)));
    set_target(&mut cluster, SHARD, &[0, 1, 2, 3, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
}

#[test]
fn a_change_is_reverted_if_the_new_voter_dies_in_the_joint_configuration() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[3, 1, 2]);
    cluster.step_until(4000, |cluster| list_voters(cluster, 0).contains(&3));
    cluster.stop_node(3, true);
    cluster.run_until(5000, |cluster| (0..3).all(|node| list_voters(cluster, node) == [0, 1, 2]));
}

#[test]
fn a_recovery_awaits_a_learner_that_alone_has_its_promotion() {
    let start_move = || {
        let mut cluster = start_sparse_cluster(1, Options::default());
        set_target(&mut cluster, SHARD, &[0, 1, 3]);
        cluster
    };
    let get_status = |cluster: &Cluster, node| cluster.get_status(node, SHARD).unwrap();
    let mut cluster = start_move();
    cluster.step_until(4000, |cluster| list_voters(cluster, 0).contains(&3));
    let joint_index = get_status(&cluster, 0).commit_index;

    // In a second run, the leader sends that entry only to node 3, and crashes before its own sync.
    let mut cluster = start_move();
    cluster.step_until(4000, |cluster| get_status(cluster, 0).last_index == joint_index);
    cluster.partition_nodes(&[0], &[1, 2]);
    cluster.stop_node(0, false);
    cluster.run_for(10);
    cluster.partition_nodes(&[3], &[0, 1, 2]);
    cluster.start_node_without_map(0);
    assert_eq!(
        [0, 1, 2, 3].map(|node| get_status(&cluster, node).last_index == joint_index),
        [false, false, false, true]
    );

    // Node 3 can campaign, so it may hold a vote that node 1 has forgotten.
    cluster.network.cut_links.retain(|&link| ![(0, 1), (1, 0)].contains(&link));
    cut_power(&mut cluster, &[1]);
    cluster.run_for(3000);
    assert_eq!(get_status(&cluster, 1).waiting_for, Some(NodeId(3)));
    cluster.network.cut_links.clear();
    cluster.run_until(10_000, |cluster| cluster.is_converged());
}

#[test]
fn a_leader_reverts_no_change_that_its_predecessor_may_have_completed() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    cluster.step_until(4000, |cluster| list_voters(cluster, 0).contains(&3) && cluster.list_leaders(SHARD) == [3]);
    let first_index = cluster.get_status(3, SHARD).unwrap().last_index;
    // Only node 3 gets the entry that keeps the next voters.
    cluster.step_until(1000, |cluster| cluster.get_status(3, SHARD).unwrap().last_index > first_index);
    cluster.partition_nodes(&[3], &[0, 1, 2, 4, 5]);

    // A previous voter wins. Nodes 4 and 5 answer its heartbeats, but sync none of its entries.
    cluster.partition_nodes(&[4], &[5]);
    cluster.step_until(5000, |cluster| cluster.list_leaders(SHARD).iter().any(|&leader| leader < 3));
    [4, 5].into_iter().for_each(|node| cluster.machines[node].max_job_ms = u32::MAX.into());
    run_load(&mut cluster, 200);
    assert!(cluster.list_leaders(SHARD).iter().any(|&leader| leader < 3));
    assert_eq!(count_committed(&cluster), 20);

    // Node 3 can still win, and commit with the next voters alone.
    cluster.network.cut_links.clear();
    cluster.partition_nodes(&[0, 1, 2], &[3, 4, 5]);
    for node in [4, 5] {
        cluster.stop_node(node, true);
        cluster.machines[node].max_job_ms = 2;
        cluster.start_node_without_map(node);
    }
    run_load(&mut cluster, 300);
    assert!(count_committed(&cluster) > 20);
    cluster.network.cut_links.clear();
    cluster.run_until(5000, |cluster| cluster.is_converged());
}

#[test]
fn a_survey_discards_the_answers_from_before_a_change_of_voters() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[0, 1, 2, 3, 4]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    cluster.run_for(500);
    // Nodes 0, 2 and 4 commit an entry, which node 2 then loses. Nodes 1 and 3 answer its survey without that entry.
    let image = cluster.machines[2].disk.save_image();
    cluster.partition_nodes(&[0, 4], &[1, 3]);
    cluster.propose(SHARD, 0);
    cluster.run_until(500, |cluster| count_committed(cluster) == 21);
    [0, 2].into_iter().for_each(|node| cluster.stop_node(node, false));
    cluster.partition_nodes(&[2], &[4]);
    cluster.machines[2].disk.restore_image(&image);
    cluster.start_node_without_map(2);
    cluster.run_for(500);
    assert_eq!(cluster.get_status(2, SHARD).unwrap().waiting_for, Some(NodeId(0)));

    // They become the only other voters, which node 2 learns from the map.
    cluster.network.cut_links.clear();
    cluster.partition_nodes(&[2], &[1, 3, 4]);
    set_target(&mut cluster, SHARD, &[1, 2, 3]);
    cluster.run_until(10_000, |cluster| list_voters(cluster, 1) == [1, 2, 3]);
    synchronize_maps(&mut cluster);
    cluster.run_for(500);
    assert_eq!(list_voters(&cluster, 2), [1, 2, 3]);
    assert_eq!(cluster.get_status(2, SHARD).unwrap().condition, ReplicaCondition::Lost);
    cluster.network.cut_links.clear();
    cluster.run_until(5000, |cluster| cluster.is_converged());
}

#[test]
fn a_leader_with_a_stale_target_undoes_nothing() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    set_target(&mut cluster, SHARD, &[0, 1, 3]);
    let stale_map = cluster.map.clone();
    set_target(&mut cluster, SHARD, &[4, 1, 2]);
    cluster.run_until(5000, |cluster| cluster.is_converged());
    let configuration = cluster.get_process(4).replication.configuration(SHARD).clone();
    cluster.stop_node(4, true);
    cluster.start_node_without_map(4);
    cluster.update_node(4, |process, _| stale_map.apply(&mut process.replication, true));
    cluster.update_node(0, |process, _| stale_map.apply(&mut process.replication, true));
    cluster.run_for(8000);
    assert_eq!((cluster.list_leaders(SHARD), list_replica_nodes(&cluster)), (vec![4], vec![1, 2, 4]));
    assert_eq!(cluster.get_process(4).replication.configuration(SHARD), &configuration);
}

#[test]
fn a_replica_that_was_removed_while_away_disturbs_nobody_and_is_destroyed() {
    for is_rebooted in [false, true] {
        let mut cluster = start_sparse_cluster(1, Options::default());
        cluster.stop_node(2, true);
        // The other two know of its removal only through their tombstones.
        set_target(&mut cluster, SHARD, &[3, 4, 5]);
        cluster.run_until(5000, |cluster| cluster.is_converged() && list_replica_nodes(cluster) == [3, 4, 5]);
        let term = cluster.get_status(3, SHARD).unwrap().term;
        if is_rebooted {
            cut_power(&mut cluster, &[2])
        } else {
            cluster.start_node_without_map(2)
        }
        cluster.run_until(3000, |cluster| cluster.get_status(2, SHARD).is_none());
        cluster.run_for(3000);
        assert_eq!(cluster.get_status(3, SHARD).unwrap().term, term);
        assert_eq!(cluster.get_process(2).replication.list_peers().count(), 0);
    }
}

#[test]
fn restarted_former_members_with_an_old_map_do_not_revive_a_stale_replica() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    let bootstrap_map = cluster.map.clone();
    cluster.stop_node(2, true);
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    cluster.run_until(5000, |cluster| cluster.is_converged() && list_replica_nodes(cluster) == [3, 4, 5]);
    cluster.run_for(100);
    cut_power(&mut cluster, &[0, 1, 2]);
    for node in 0..3 {
        cluster.update_node(node, |process, _| bootstrap_map.apply(&mut process.replication, true));
    }
    cluster.run_for(5000);
    assert_eq!(list_replica_nodes(&cluster), [3, 4, 5]);
}

#[test]
fn a_learner_does_not_lead_the_old_group_that_its_snapshot_names() {
    let mut cluster = Cluster::new(1, 2, 1, 1, Options::default());
    set_target(&mut cluster, SHARD, &[1]);
    cluster.run_until(5000, |cluster| cluster.is_converged() && list_replica_nodes(cluster) == [1]);
    set_target(&mut cluster, SHARD, &[0]);
    // The checkpoint is still the first one, in which node 0 is the only voter.
    cluster.step_until(4000, |cluster| cluster.get_status(0, SHARD).is_some_and(|status| status.checkpoint_index > 0));
    cluster.isolate_node(0);
    cut_power(&mut cluster, &[0]);
    cluster.run_for(3000);
    assert_eq!(cluster.list_leaders(SHARD), [1]);
}

#[test]
fn losing_a_majority_of_the_next_voters_starts_a_new_epoch() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    set_target(&mut cluster, SHARD, &[0, 1, 3]);
    // Nodes 1 and 2 stay in the joint configuration, while nodes 0 and 3 leave it and commit without them.
    cluster.step_until(4000, |cluster| list_voters(cluster, 0).contains(&3));
    [1, 2].into_iter().for_each(|node| cluster.stop_node(node, false));
    let stale_map = cluster.map.clone();
    run_load(&mut cluster, 5);
    assert_eq!(count_committed(&cluster), 25);
    [0, 3].into_iter().for_each(|node| wipe_node(&mut cluster, node));
    cluster.map = stale_map;
    (0..4).for_each(|node| cluster.start_node(node));
    cluster.run_until(10_000, |cluster| {
        synchronize_maps(cluster);
        cluster.is_converged()
    });
    assert_ne!(cluster.find_converged_history(SHARD).unwrap().epoch, 0);
}

#[test]
fn a_wiped_voter_that_only_the_maps_target_names_rejoins_a_shard_without_a_leader() {
    for is_second_wiped in [false, true] {
        let mut cluster = start_sparse_cluster(1, Options::default());
        cluster.checker.permits_epoch_change = true;
        set_target(&mut cluster, SHARD, &[0, 3, 4]);
        cluster.run_until(5000, |cluster| cluster.is_converged());
        if is_second_wiped {
            wipe_node(&mut cluster, 4)
        } else {
            cut_power(&mut cluster, &[0, 4])
        }
        wipe_node(&mut cluster, 3);
        let map = cluster.map.clone();
        assert!(!map.shards[&SHARD].configuration.has_member(NodeId(3)));
        for node in [3, 4] {
            cluster.start_node_without_map(node);
            cluster.update_node(node, |process, _| map.apply(&mut process.replication, true));
        }
        cluster.run_until(10_000, |cluster| cluster.is_converged());
    }
}

#[test]
fn the_leader_rebuilds_a_wiped_voter_without_a_map() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    wipe_node(&mut cluster, 2);
    cluster.start_node_without_map(2);
    cluster.run_until(500, |cluster| cluster.get_status(2, SHARD).is_some());
    assert_eq!(cluster.get_status(2, SHARD).unwrap().condition, ReplicaCondition::Lost);
    cluster.run_until(3000, |cluster| cluster.is_converged());
}

#[test]
fn a_backup_from_before_a_move_is_restored_on_the_new_members() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.checker.permits_epoch_change = true;
    write_checkpoints(&mut cluster);
    let (mut backup, backup_count) = (Vec::new(), count_committed(&cluster));
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), [SHARD], &mut backup).unwrap();
    set_target(&mut cluster, SHARD, &[3, 4, 5]);
    run_load(&mut cluster, 300);
    synchronize_maps(&mut cluster);

    (3..6).for_each(|node| wipe_node(&mut cluster, node));
    restore_backup(&cluster.machines[4].disk.open().unwrap(), [Ok(&backup[..])]).unwrap();
    (3..6).for_each(|node| cluster.start_node(node));
    cluster.run_until(5000, |cluster| cluster.is_converged());
    let history = cluster.find_converged_history(SHARD).unwrap();
    assert_eq!((history.epoch != 0, history.values.len()), (true, backup_count));
}

#[test]
fn followers_exchange_no_idle_messages_and_the_leader_reports_their_silence() {
    let mut cluster = start_sparse_cluster(1, Options::default());
    cluster.run_for(1000);
    cluster.recorded_messages = Some(Vec::new());
    cluster.run_for(3000);
    let messages = cluster.recorded_messages.take().unwrap();
    assert!(messages.len() == 40 && messages.iter().all(|&(from, to, _)| from == NodeId(0) || to == 0));

    cluster.stop_node(2, false);
    cluster.run_for(3000);
    let list_silences = |node| Vec::from_iter(cluster.get_process(node).replication.list_follower_silences());
    let silent_seconds = list_silences(0).into_iter().map(|(node, silence)| (node.0, silence.as_secs_f64().round()));
    assert_eq!((Vec::from_iter(silent_seconds), list_silences(1)), (vec![(1, 0.0), (2, 3.0)], vec![]));
}

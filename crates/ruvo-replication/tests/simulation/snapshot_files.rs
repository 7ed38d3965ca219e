//! Snapshots and backups of a state with files.

use bytes::Bytes;
use ruvo_replication::{Options, ReplicaCondition, restore_backup, write_backup};
use ruvo_storage::{FullDiskAction, SimulatedDisk, Storage, WriteBatch};

use crate::cluster::Cluster;
use crate::scenarios::{SHARD, run_load, start_cluster, wipe_node, write_checkpoints};

const FILE_COUNT: usize = 20;
const FILE_BYTES: usize = 300_000;

fn build_contents() -> Vec<Bytes> {
    let build_file = |number: usize| Bytes::from_iter((0..FILE_BYTES).map(|index| (index % 251 + number) as u8));
    (0..FILE_COUNT).map(build_file).collect()
}

fn read_files(storage: &Storage) -> Vec<Bytes> {
    let files = storage.store.list_files(&[], &[u8::MAX]).unwrap();
    files.into_iter().map(|(_, file)| file.read(0..file.length()).unwrap().into()).collect()
}

/// Returns a cluster in which node 2 has just started with an empty disk. Its files take 5 s at the lowest rate.
fn start_rebuild(max_snapshot_rate_factor: u64) -> Cluster {
    start_rebuild_with_options(Options { max_snapshot_rate_factor, ..Options::default() })
}

fn start_rebuild_with_options(options: Options) -> Cluster {
    let (snapshot_chunk_bytes, snapshot_bytes_per_second) = (8 << 10, 1_200_000);
    let mut cluster = start_cluster(1, Options { snapshot_chunk_bytes, snapshot_bytes_per_second, ..options });
    for node in 0..3 {
        cluster.update_node(node, |process, _| process.file_contents = build_contents());
    }
    write_checkpoints(&mut cluster);
    wipe_node(&mut cluster, 2);
    cluster.start_node(2);
    cluster.recorded_messages = Some(Vec::new());
    cluster
}

fn count_sent_bytes(cluster: &Cluster) -> usize {
    let messages = cluster.recorded_messages.iter().flatten().filter(|&&(_, to, _)| to == 2);
    messages.map(|(.., message)| message.len()).sum()
}

/// Returns the time until node 2 has its replica, and checks its files.
fn complete_rebuild(cluster: &mut Cluster) -> u64 {
    let duration_ms = cluster.run_until(60_000, |cluster| cluster.get_status(2, SHARD).is_some_and(|it| it.is_current));
    cluster.run_for(1_000);
    assert!(read_files(&cluster.get_process(2).storage) == build_contents());
    // A simulated disk removes files only during a commit.
    cluster.get_process(2).storage.store.commit(WriteBatch::new()).unwrap();
    let names = cluster.machines[2].disk.list_file_names();
    assert_eq!(names.iter().filter(|name| name.starts_with("run-")).count(), FILE_COUNT);
    duration_ms
}

#[test]
fn transfer_keeps_no_file_of_another_shard_on_the_disk_of_its_sender() {
    let mut cluster = start_rebuild(1);
    let leader = cluster.list_leaders(SHARD)[0];
    let store = cluster.get_process(leader).storage.store.clone();
    let (mut file, mut batch) = (store.create_file(FullDiskAction::Fail), WriteBatch::new());
    file.append(b"contents").unwrap();
    batch.put_file("other", file.finish().unwrap());
    store.commit(batch).unwrap();
    cluster.run_until(10_000, |cluster| count_sent_bytes(cluster) > FILE_BYTES);

    let mut batch = WriteBatch::new();
    batch.delete("other");
    store.commit(batch).unwrap();
    let names = cluster.machines[leader].disk.list_file_names();
    assert_eq!(names.iter().filter(|name| name.starts_with("run-")).count(), FILE_COUNT);
    complete_rebuild(&mut cluster);
}

#[test]
fn transfer_that_a_new_term_interrupts_omits_the_files_that_have_arrived() {
    let mut cluster = start_rebuild(1);
    cluster.run_until(10_000, |cluster| count_sent_bytes(cluster) > FILE_COUNT * FILE_BYTES * 3 / 4);
    let (leader, term) = (cluster.list_leaders(SHARD)[0], cluster.get_status(2, SHARD).unwrap().term);
    (0..2).for_each(|node| cluster.stop_node(node, true));
    (0..2).for_each(|node| cluster.start_node(node));
    complete_rebuild(&mut cluster);
    assert!(cluster.get_status(2, SHARD).unwrap().term > term && cluster.list_leaders(SHARD) == [leader]);
    let sent_bytes = count_sent_bytes(&cluster);
    assert!(sent_bytes < FILE_COUNT * FILE_BYTES * 5 / 4, "{sent_bytes} bytes were sent");
}

#[test]
fn transfer_continues_with_the_other_files_of_another_leader() {
    let mut cluster = start_rebuild(1);
    cluster.run_until(10_000, |cluster| count_sent_bytes(cluster) > FILE_COUNT * FILE_BYTES / 2);
    let leader = cluster.list_leaders(SHARD)[0];
    cluster.stop_node(leader, true);
    cluster.machines[leader].disk.reboot();
    cluster.run_for(3_000);
    cluster.start_node(leader);
    complete_rebuild(&mut cluster);
}

/// Makes the leader hand over to the other complete replica, and returns the former.
fn replace_leader(cluster: &mut Cluster) -> usize {
    let leader = cluster.list_leaders(SHARD)[0];
    cluster.update_node(leader, |process, _| process.replication.set_replica_damaged(SHARD, true));
    cluster.run_until(10_000, |cluster| cluster.list_leaders(SHARD) == [1 - leader]);
    cluster.update_node(leader, |process, _| process.replication.set_replica_damaged(SHARD, false));
    leader
}

#[test]
fn transfer_continues_within_a_file_under_other_leaders() {
    let mut cluster = start_rebuild(1);
    for eighths in 1..8 {
        cluster.run_until(10_000, |cluster| count_sent_bytes(cluster) > FILE_COUNT * FILE_BYTES * eighths / 8);
        replace_leader(&mut cluster);
        run_load(&mut cluster, 2);
    }
    complete_rebuild(&mut cluster);
    let sent_bytes = count_sent_bytes(&cluster);
    assert!(sent_bytes < FILE_COUNT * FILE_BYTES + 7 * (64 << 10), "{sent_bytes} bytes were sent");
}

#[test]
fn leader_replaces_a_former_one_that_cannot_reach_the_receiver() {
    let mut cluster = start_rebuild(1);
    cluster.run_until(10_000, |cluster| count_sent_bytes(cluster) > FILE_COUNT * FILE_BYTES / 2);
    let former_leader = replace_leader(&mut cluster);
    cluster.partition_nodes(&[former_leader], &[2]);
    complete_rebuild(&mut cluster);
}

#[test]
fn leader_offers_another_snapshot_if_it_has_compacted_past_one_that_a_former_leader_supplied() {
    let options = Options { max_snapshot_rate_factor: 1, max_retained_entry_count: 3, ..Options::default() };
    let mut cluster = start_rebuild_with_options(options);
    cluster.run_until(10_000, |cluster| count_sent_bytes(cluster) > FILE_COUNT * FILE_BYTES * 19 / 20);
    // The new leader's offer is accepted, and the report of the supplied checkpoint's index is lost.
    cluster.network.cut_links = [(cluster.list_leaders(SHARD)[0], 2)].into();
    let leader = 1 - replace_leader(&mut cluster);
    cluster.run_for(500);
    cluster.network.cut_links = [(2, leader)].into();
    cluster.run_until(5_000, |cluster| cluster.get_status(2, SHARD).is_some_and(|it| it.applied_index > 0));
    run_load(&mut cluster, 50);
    write_checkpoints(&mut cluster);

    cluster.network.cut_links.clear();
    cluster.run_until(30_000, |cluster| cluster.is_converged());
}

#[test]
fn damaged_replicas_are_rebuilt_in_turn_and_only_beside_a_healthy_quorum() {
    let mut cluster = start_rebuild(16);
    complete_rebuild(&mut cluster);
    let count_snapshots = |cluster: &Cluster| {
        [0, 1].map(|node| cluster.get_process(node).replication.counters().installed_snapshot_count)
    };
    cluster.stop_node(1, true);
    cluster.update_node(0, |process, _| process.replication.set_replica_damaged(SHARD, true));
    cluster.run_for(20_000);
    assert!(cluster.get_status(0, SHARD).is_some_and(|status| status.is_current));

    cluster.start_node(1);
    cluster.update_node(1, |process, _| process.replication.set_replica_damaged(SHARD, true));
    cluster.run_until(60_000, |cluster| {
        let is_intact =
            |node| cluster.get_status(node, SHARD).is_some_and(|it| it.condition == ReplicaCondition::Intact);
        assert!(is_intact(0) || is_intact(1));
        count_snapshots(cluster) == [1, 1] && cluster.is_converged()
    });
}

#[test]
fn rate_rises_while_the_receivers_wal_is_fast() {
    let [fixed_ms, adaptive_ms] = [1, 16].map(|factor| complete_rebuild(&mut start_rebuild(factor)));
    assert!(adaptive_ms * 2 < fixed_ms, "{adaptive_ms} ms with a rising rate, {fixed_ms} ms without");
}

#[test]
fn long_link_carries_several_chunks_per_round_trip() {
    let mut cluster = start_rebuild(16);
    let round_trip_ms = 200;
    cluster.network.link_delays_ms.extend([(0, 2), (1, 2), (2, 0), (2, 1)].map(|link| (link, round_trip_ms / 2)));
    // A file has three parts.
    let (duration_ms, serial_ms) = (complete_rebuild(&mut cluster), 3 * FILE_COUNT as u64 * round_trip_ms);
    assert!(duration_ms < serial_ms * 2 / 3, "{duration_ms} ms, and {serial_ms} ms with one chunk at a time");
}

#[test]
fn backup_with_files_is_restored() {
    let cluster = start_rebuild(1);
    let mut backup = Vec::new();
    write_backup(&*cluster.get_process(0).storage.store.snapshot(), cluster.list_shards(), &mut backup).unwrap();
    let storage = SimulatedDisk::new(1).open().unwrap();
    restore_backup(&storage, [Ok(&backup[..])]).unwrap();
    assert!(backup.starts_with(b"RUVOBK03") && read_files(&storage) == build_contents());
}

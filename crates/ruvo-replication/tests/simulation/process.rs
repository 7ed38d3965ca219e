//! One running node: the replication under test, and a toy state machine for each shard.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::{Buf, Bytes};
use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_replication::{
    CheckpointPosition, Event, JobResult, MAX_PEER_MESSAGE_BYTES, Replication, StateReader, is_recovered_epoch,
};
use ruvo_storage::{Job, JobQueue, Storage, StorageError};

use crate::checker::{BUCKET_SHIFT, Checker, History, ValueCounts, build_initial_range, extract_hash, sum_counts};

pub struct Process {
    pub replication: Replication,
    pub storage: Storage,
    pub shards: BTreeMap<ShardId, ShardState>,
    /// For each read, its shard and what had been applied anywhere when it was requested.
    pub pending_reads: BTreeMap<u64, (ShardId, ValueCounts)>,
    /// When each ordered queue has finished its jobs.
    pub queue_end_ms: BTreeMap<JobQueue, u64>,
    /// A checkpoint with new entries also stores it under two keys, which follow those of the entries.
    pub large_value: Option<Bytes>,
    /// Each checkpoint with new entries also stores each of these as a file.
    pub file_contents: Vec<Bytes>,
    pub is_replaced: bool,
    commit_indexes: BTreeMap<ShardId, u64>,
}

pub struct ShardState {
    pub history: History,
    pub range: HashRange,
    pub stored_count: usize,
    last_index: u64,
    checked_counts: ValueCounts,
    checkpoint: CheckpointPhase,
    is_splitting: bool,
    has_epoch: bool,
}

#[derive(Default)]
enum CheckpointPhase {
    #[default]
    Idle,
    /// Has the number of values at the position.
    Begun(CheckpointPosition, usize),
    Writing,
}

/// The events that the cluster handles.
pub enum Effect {
    Send(NodeId, Bytes),
    Run(Job<JobResult>),
}

impl Process {
    pub fn new(replication: Replication, storage: Storage) -> Self {
        Self {
            replication,
            storage,
            shards: BTreeMap::new(),
            pending_reads: BTreeMap::new(),
            queue_end_ms: BTreeMap::new(),
            large_value: None,
            file_contents: Vec::new(),
            is_replaced: false,
            commit_indexes: BTreeMap::new(),
        }
    }

    pub fn handle_events(&mut self, checker: &mut Checker) -> Result<Vec<Effect>, StorageError> {
        let mut effects = Vec::new();
        while let Some(event) = self.replication.poll_event() {
            match event {
                Event::SendToPeer { node, message } => {
                    assert!(message.len() <= MAX_PEER_MESSAGE_BYTES);
                    effects.push(Effect::Send(node, message));
                }
                Event::RunJob(job) => effects.push(Effect::Run(job)),
                Event::StateLoaded { shard, state, epoch, range } => {
                    let (values, range) = (read_values(&state)?, range.unwrap_or_else(|| build_initial_range(shard)));
                    assert!(values.iter().all(|&value| range.contains(value)), "shard {shard} has another's keys");
                    let state = ShardState {
                        stored_count: values.len(),
                        history: History { epoch: checker.normalize_epoch(range, epoch), values },
                        has_epoch: epoch != 0,
                        range,
                        last_index: 0,
                        checked_counts: ValueCounts::new(),
                        checkpoint: CheckpointPhase::Idle,
                        is_splitting: false,
                    };
                    self.shards.insert(shard, state);
                }
                Event::Committed { shard, index, mut data } => {
                    let state = self.get_shard(shard);
                    assert!(index > state.last_index, "index {index} follows {}", state.last_index);
                    assert!(state.has_epoch, "entry {index} precedes the first epoch");
                    let value = data.get_u64();
                    assert!(data.iter().all(|&byte| byte == value as u8), "the data of entry {index} is damaged");
                    state.last_index = index;
                    assert!(!state.is_splitting, "entry {index} was applied during a split");
                    state.history.values.extend(Some(value).filter(|&value| state.range.contains(value)));
                }
                Event::EpochChanged { shard, epoch } => {
                    let state = self.get_shard(shard);
                    assert!(is_recovered_epoch(epoch) || !state.has_epoch, "shard {shard} has two first epochs");
                    state.history.epoch = checker.normalize_epoch(state.range, epoch);
                    (state.has_epoch, state.checked_counts) = (true, ValueCounts::new());
                }
                Event::ReadIndexReached { shard, request_id } => {
                    let (_, counts) = self.pending_reads.remove(&request_id).expect("a read completes once");
                    let ShardState { history, range, .. } = &self.shards[&shard];
                    let expected_count = sum_counts(&counts, *range, history.epoch);
                    assert!(history.values.len() >= expected_count, "a read of shard {shard} is stale");
                }
                Event::CheckpointRequired { shard } => (0..2).for_each(|_| self.advance_checkpoint(shard)),
                Event::CheckpointCompleted { shard } => {
                    let phase = std::mem::take(&mut self.get_shard(shard).checkpoint);
                    assert!(matches!(phase, CheckpointPhase::Writing), "shard {shard} has no checkpoint running");
                    if self.get_shard(shard).is_splitting {
                        (0..2).for_each(|_| self.advance_checkpoint(shard));
                    }
                }
                Event::SplitCommitted { shard, .. } => {
                    self.get_shard(shard).is_splitting = true;
                    (0..2).for_each(|_| self.advance_checkpoint(shard));
                }
                Event::ConfigurationChanged { shard } => {
                    checker.check_configuration(shard, self.replication.configuration(shard));
                }
                Event::ReplicaRemoved { shard } => {
                    self.shards.remove(&shard).expect("StateLoaded is a shard's first event");
                    self.commit_indexes.remove(&shard);
                    self.pending_reads.retain(|_, (read_shard, _)| *read_shard != shard);
                }
                Event::StatusChanged { shard } => {
                    let status = self.replication.replica_status(shard);
                    status.leader.into_iter().for_each(|leader| checker.check_leader(shard, status.term, leader));
                }
                Event::LogOnlyReplicaChanged { shard } if self.replication.is_log_only(shard) => {
                    assert!(!self.shards.contains_key(&shard), "the log-only replica of shard {shard} has a state");
                    checker.check_configuration(shard, self.replication.configuration(shard));
                    let status = self.replication.replica_status(shard);
                    status.leader.into_iter().for_each(|leader| checker.check_leader(shard, status.term, leader));
                }
                Event::LogOnlyReplicaChanged { .. } => {}
                Event::ProcessReplaced => self.is_replaced = true,
                Event::ReplicaRequested { .. } | Event::PeersChanged => {}
            }
        }
        for (&shard, state) in &mut self.shards {
            let status = self.replication.replica_status(shard);
            let previous_index = self.commit_indexes.insert(shard, status.commit_index).unwrap_or(0);
            assert!(status.commit_index >= previous_index || checker.permits_epoch_change, "commit_index decreased");
            // The entries that precede an epoch change may differ from those that lost disks had.
            if !checker.permits_epoch_change || status.is_current {
                let History { epoch, values } = &state.history;
                let checked_count = state.checked_counts.values().sum();
                checker.check_values(shard, *epoch, &values[checked_count..], &mut state.checked_counts);
            }
        }
        Ok(effects)
    }

    /// Begins a checkpoint, or writes the one that was begun.
    pub fn advance_checkpoint(&mut self, shard: ShardId) {
        let Some(state) = self.shards.get_mut(&shard) else { return };
        match state.checkpoint {
            CheckpointPhase::Idle => {
                let position = self.replication.begin_checkpoint(shard);
                state.checkpoint = CheckpointPhase::Begun(position, state.history.values.len());
            }
            CheckpointPhase::Begun(position, count) => {
                let new_values = state.history.values[state.stored_count..count].to_vec();
                (state.checkpoint, state.stored_count) = (CheckpointPhase::Writing, count);
                let large_value = self.large_value.clone().zip(new_values.first().copied().map(extract_hash));
                let files = new_values.first().map(|&value| (extract_hash(value), self.file_contents.clone()));
                let build = Box::new(move |state: &StateReader, writer: &mut ruvo_replication::StateWriter| {
                    for (hash, (suffix, contents)) in
                        files.into_iter().flat_map(|it| std::iter::repeat(it.0).zip((2..).zip(it.1)))
                    {
                        let mut file = state.create_file(ruvo_storage::FullDiskAction::Wait);
                        file.append(&contents)?;
                        writer.put_file(&[&[u8::MAX][..], &hash.to_be_bytes(), &[suffix]].concat(), file.finish()?);
                    }
                    if let Some((value, hash)) = large_value {
                        for suffix in 0..2 {
                            writer.put(&[&[u8::MAX][..], &hash.to_be_bytes(), &[suffix]].concat(), value.clone());
                        }
                    }
                    for value in new_values {
                        let table = [0, 1, u8::MAX - 1][value as usize % 3];
                        let number = (value as u32).to_be_bytes();
                        let key = [&[table][..], &extract_hash(value).to_be_bytes(), &number].concat();
                        writer.put(&key, number[1..].to_vec());
                    }
                    Ok(())
                });
                self.replication.write_checkpoint(shard, position, build);
            }
            CheckpointPhase::Writing => {}
        }
    }

    fn get_shard(&mut self, shard: ShardId) -> &mut ShardState {
        self.shards.get_mut(&shard).expect("StateLoaded is a shard's first event")
    }
}

fn read_values(state: &StateReader) -> Result<Vec<u64>, StorageError> {
    let mut values = Vec::new();
    state.scan(&[], &[u8::MAX], &mut |key, value| {
        assert!(key.ends_with(&value) && !value.is_empty(), "the value of {key:x?} is damaged");
        let mut fields = &key[1..];
        values.push(fields.get_u64() | u64::from(fields.get_u32()));
        ControlFlow::Continue(())
    })?;
    // Entries are numbered in the order of their proposal.
    values.sort_unstable_by_key(|value| value << (u64::BITS - BUCKET_SHIFT));
    Ok(values)
}

//! One running node: the replication under test, and a toy state machine for each shard.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::{Buf, Bytes};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{CheckpointPosition, Event, JobResult, MAX_PEER_MESSAGE_BYTES, Replication, StateReader};
use ruvo_storage::{Job, JobQueue, Storage, StorageError};

use crate::checker::{Checker, History};

pub struct Process {
    pub replication: Replication,
    pub storage: Storage,
    pub shards: BTreeMap<ShardId, ShardState>,
    /// For each read, what had been applied anywhere when it was requested.
    pub pending_reads: BTreeMap<u64, BTreeMap<u64, usize>>,
    /// When each ordered queue has finished its jobs.
    pub queue_end_ms: BTreeMap<JobQueue, u64>,
    commit_indexes: BTreeMap<ShardId, u64>,
}

#[derive(Default)]
pub struct ShardState {
    pub history: History,
    last_index: u64,
    checked_count: usize,
    stored_count: usize,
    checkpoint: CheckpointPhase,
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
                Event::StateLoaded { shard, state, epoch } => {
                    let history = History { epoch, values: read_values(&state)? };
                    let stored_count = history.values.len();
                    self.shards.insert(shard, ShardState { history, stored_count, ..ShardState::default() });
                }
                Event::Committed { shard, index, mut data } => {
                    let state = self.get_shard(shard);
                    assert!(index > state.last_index, "index {index} follows {}", state.last_index);
                    let value = data.get_u64();
                    assert!(data.iter().all(|&byte| byte == value as u8), "the data of entry {index} is damaged");
                    state.last_index = index;
                    state.history.values.push(value);
                }
                Event::EpochChanged { shard, epoch } => {
                    let state = self.get_shard(shard);
                    (state.history.epoch, state.checked_count) = (epoch, 0);
                }
                Event::ReadIndexReached { shard, request_id } => {
                    let counts = self.pending_reads.remove(&request_id).expect("a read completes once");
                    let history = &self.shards[&shard].history;
                    let expected_count = counts.get(&history.epoch).copied().unwrap_or(0);
                    assert!(history.values.len() >= expected_count, "a read of shard {shard} is stale");
                }
                Event::CheckpointRequired { shard } => (0..2).for_each(|_| self.advance_checkpoint(shard)),
                Event::CheckpointCompleted { shard } => {
                    let phase = std::mem::take(&mut self.get_shard(shard).checkpoint);
                    assert!(matches!(phase, CheckpointPhase::Writing), "shard {shard} has no checkpoint running");
                }
                Event::StatusChanged { .. } => {}
            }
        }
        for (&shard, state) in &mut self.shards {
            let status = self.replication.replica_status(shard);
            let previous_index = self.commit_indexes.insert(shard, status.commit_index).unwrap_or(0);
            assert!(status.commit_index >= previous_index || checker.permits_epoch_change, "commit_index decreased");
            // The entries that precede an epoch change may differ from those that lost disks had.
            if !checker.permits_epoch_change || status.is_current {
                checker.check_history(shard, &state.history, state.checked_count);
                state.checked_count = state.history.values.len();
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
                let new_values = Vec::from_iter(
                    (state.stored_count as u64..).zip(state.history.values[state.stored_count..count].to_vec()),
                );
                (state.checkpoint, state.stored_count) = (CheckpointPhase::Writing, count);
                let build = Box::new(move |_: &_, writer: &mut ruvo_replication::StateWriter| {
                    for (ordinal, value) in new_values {
                        writer.put(&ordinal.to_be_bytes(), value.to_be_bytes().to_vec());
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
    state.scan(&[], &[u8::MAX], &mut |mut key, mut value| {
        assert_eq!(key.get_u64(), values.len() as u64, "the state has a hole");
        values.push(value.get_u64());
        ControlFlow::Continue(())
    })?;
    Ok(values)
}

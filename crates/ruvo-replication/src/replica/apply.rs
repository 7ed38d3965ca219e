//! Hands committed entries to the node, and checkpoints the result.

use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::NodeId;
use ruvo_storage::JobQueue;

use super::Replica;
use crate::context::{Context, Output};
use crate::event::ReplicaCompletion;
use crate::message::LogEntry;
use crate::position::extract_generation;
use crate::record::{Checkpoint, ReplicaRecord};
use crate::state::StateId;
use crate::{CheckpointBuilder, Configuration, EntryPreparer, Event, LogPosition, StateReader};

/// A follower that serves nobody applies its entries at each tick, or when they reach this size.
const MAX_LAZY_BYTES: u64 = 64 << 10;

impl LogEntry {
    /// Whether applying the entry emits [`Event::Committed`].
    fn has_commands(&self) -> bool {
        self.control.is_none() && !self.data.is_empty()
    }
}

/// Who needs entries that were evicted. Each has at most one read running.
#[derive(Clone, Copy, Debug)]
pub(crate) enum EntryReader {
    StateMachine,
    Follower { node: NodeId, term: u64 },
}

impl Replica {
    pub fn write_checkpoint(&mut self, checkpoint: Checkpoint, build: CheckpointBuilder, context: &mut Context) {
        self.commit_checkpoint(checkpoint, build, false, context);
    }

    /// Does nothing if a snapshot has replaced the state of `next`.
    pub fn rewrite_previous_checkpoint(&mut self, next: Checkpoint, build: CheckpointBuilder, context: &mut Context) {
        self.commit_checkpoint(Checkpoint { state_id: next.state_id, ..self.checkpoint }, build, true, context);
    }

    fn commit_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        build: CheckpointBuilder,
        is_rewrite: bool,
        context: &mut Context,
    ) {
        if checkpoint.state_id != self.checkpoint.state_id || self.snapshot_receiver.is_installing() {
            return;
        }
        let (index, durable_index) = (checkpoint.position.index, self.checkpoint.position.index);
        assert!(index >= durable_index, "checkpoint index {index} precedes the durable checkpoint at {durable_index}");
        if let Some(split) = self.pending_split.as_ref().filter(|split| split.position == checkpoint.position) {
            return self.write_split(split, build, context);
        }
        let (shard, reader, record) = (self.shard, self.create_state_reader(context), self.build_record(checkpoint));
        self.run_job(JobQueue::StoreWrite, context, move |storage| {
            let mut batch = reader.build_batch(build)?;
            // Such a commit would only use up the reserve of a full disk.
            if !(is_rewrite && batch.is_empty()) {
                record.write(shard, &mut batch);
                storage.store.commit(batch)?;
            }
            Ok(ReplicaCompletion::CheckpointWritten(record))
        });
    }

    /// Returns the record for a `checkpoint` of the current state.
    pub(super) fn build_record(&self, checkpoint: Checkpoint) -> ReplicaRecord {
        let configuration = Configuration::clone(self.find_configuration(checkpoint.position.index));
        ReplicaRecord { key_range: Some(self.key_range.into()), ..self.build_full_record(checkpoint, configuration) }
    }

    /// Returns the record for a state that this replica shares with no other.
    pub(super) fn build_full_record(&self, checkpoint: Checkpoint, configuration: Configuration) -> ReplicaRecord {
        let committed = self.newest_committed_configuration();
        ReplicaRecord {
            initial_condition: self.find_initial_condition().into(),
            is_log_only: self.is_log_only(),
            observed_configuration: (committed.version() > configuration.version())
                .then(|| Configuration::clone(committed)),
            ..ReplicaRecord::new(self.replica_id, checkpoint, configuration)
        }
    }

    pub(super) fn handle_written_checkpoint(&mut self, record: ReplicaRecord, context: &mut Context) {
        self.membership.checkpointed = Arc::clone(self.find_configuration(record.checkpoint.position.index));
        (self.checkpoint, self.is_checkpoint_requested) = (record.checkpoint, false);
        context.emit(Event::CheckpointCompleted { shard: self.shard });
    }

    /// Makes the node replace its state with that of the durable `record`.
    pub(super) fn load_state(&mut self, record: ReplicaRecord, context: &mut Context) {
        let (checkpoint, range) = (record.checkpoint, record.configuration.range());
        (self.applied, self.checkpoint, self.is_checkpoint_requested) = (checkpoint, checkpoint, false);
        self.key_range = record.region().range;
        self.membership.checkpointed = Arc::new(record.configuration);
        self.update_active_configuration(context);
        self.replayed_entries.clear();
        self.reads.verify_state();
        let mut state = self.create_state_reader(context);
        state.was_empty = checkpoint.position.index == 0 && checkpoint.state_id > context.last_opened_state_id;
        let event = Event::StateLoaded { shard: self.shard, state, epoch: checkpoint.epoch, range };
        context.outputs.push_back(Output::Applied(self.shard, checkpoint, Some(event)));
    }

    /// Applies committed entries, whether or not they are durable here. Returns false if the budget ran out first.
    pub(super) fn apply_committed_entries(
        &mut self,
        context: &mut Context,
        prepare_entry: &mut EntryPreparer<'_>,
    ) -> bool {
        if self.is_applying_lazily(context) && !self.is_apply_due {
            return true;
        }
        let mut unprepared_since = self.unprepared_since.take();
        let is_paused = self.is_apply_paused || self.snapshot_receiver.is_installing();
        let splits = self.find_configuration(self.commit_index()).splits().iter();
        let repeated_split_indexes = Vec::from_iter(splits.filter(|it| it.is_repeated).map(|it| it.position.index));
        let is_pipelined = context.announces_early
            && !self.is_apply_due
            && self.serves_nobody(context)
            && self.log().count_bytes_after(self.applied.position.index) < context.options.max_applied_bytes_per_flush;
        let max_index = if is_pipelined { self.find_announced_index() } else { u64::MAX };
        while self.applied.position.index < self.commit_index().min(max_index) && !is_paused && !self.is_splitting() {
            if context.budgets.apply_bytes == 0 {
                return false;
            }
            let index = self.applied.position.index + 1;
            // The child is from another history, so it may lack what this one has committed for its hashes.
            if repeated_split_indexes.contains(&index) && !self.preserve_state_at(self.applied.position, context) {
                break;
            }
            let replayed_entry = self.replayed_entries.front().map(|data| self.log().build_entry(index, data.clone()));
            let Some(entry) = replayed_entry.or_else(|| self.log().get_cached_entry(index)) else {
                if !std::mem::replace(&mut self.is_replay_read_running, true) {
                    self.read_entries(EntryReader::StateMachine, index, context);
                }
                break;
            };
            if entry.has_commands() && !self.is_log_only() && !prepare_entry(self.shard, index, &entry.data) {
                self.unprepared_since = unprepared_since.or(Some(context.instant));
                break;
            }
            unprepared_since = None;
            self.replayed_entries.pop_front();
            context.budgets.apply_bytes = context.budgets.apply_bytes.saturating_sub(entry.size_bytes());
            self.apply_entry(index, entry, context);
        }
        self.raft.mark_applied(self.applied.position.index);
        self.is_apply_due = false;
        true
    }

    /// Whether the replica waits for a whole batch of entries, before it prepares or applies any. Running that code once for many
    /// entries takes far less CPU time than running it with cold caches for each.
    fn is_applying_lazily(&self, context: &Context) -> bool {
        let find_batch_start =
            || if context.announces_early { self.find_announced_index() } else { self.applied.position.index };
        self.serves_nobody(context) && self.log().count_bytes_after(find_batch_start()) < MAX_LAZY_BYTES
    }

    /// Returns the index of the last entry that was announced or applied.
    fn find_announced_index(&self) -> u64 {
        let announced_index =
            if self.log().contains(self.announced_position) { self.announced_position.index } else { 0 };
        announced_index.max(self.applied.position.index)
    }

    /// Whether nothing waits for this replica's state.
    fn serves_nobody(&self, context: &Context) -> bool {
        let applied = self.applied.position;
        !self.is_leader()
            && !self.needs_commit_notification
            && self.reads.is_idle()
            && self.unprepared_since.is_none()
            && !self.is_replay_read_running
            && self.replayed_entries.is_empty()
            && !context.is_shutting_down
            && self.leader().is_some()
            && self.is_current()
            && applied.term == self.raft.term()
            && self.find_configuration(applied.index).version() == self.membership.active.version()
    }

    /// Passes the entries that have not been applied or announced to `prepare_entry`, up to one flush's worth ahead.
    pub fn announce_new_entries(&mut self, context: &Context, prepare_entry: &mut EntryPreparer<'_>) {
        if self.announced_position == self.log().last_position()
            || self.is_log_only()
            || self.is_applying_lazily(context)
        {
            return;
        }
        let (log, applied_index) = (self.raft.log(), self.applied.position.index);
        let first_index = self.find_announced_index().max(log.last_evicted_index()) + 1;
        let count_unapplied_bytes = |index| log.count_bytes_after(applied_index) - log.count_bytes_after(index);
        let is_near = |index: &u64| count_unapplied_bytes(index - 1) < context.options.max_applied_bytes_per_flush;
        for index in (first_index..=log.last_index()).take_while(is_near) {
            if let Some(entry) = log.get_cached_entry(index).filter(LogEntry::has_commands) {
                prepare_entry(self.shard, index, &entry.data);
            }
            self.announced_position = log.get_position(index);
        }
    }

    /// Starts to read evicted entries from `first_index` on.
    pub(super) fn read_entries(&self, reader: EntryReader, first_index: u64, context: &mut Context) {
        let (log, state_id) = (self.log(), self.checkpoint.state_id);
        let last_index = log.find_batch_end(first_index, log.last_evicted_index(), context.options.max_append_bytes);
        let locations: Vec<_> = (first_index..=last_index)
            .map(|index| log.get_location(index).expect("an evicted entry is durable"))
            .collect();
        // A returning follower's reads can take a sixth of the leader's core (`journal/reconnect-storms.md`).
        let queue = match reader {
            EntryReader::Follower { node, .. } if self.has_quorum_without(node) => JobQueue::BackgroundRead,
            _ => JobQueue::StoreRead,
        };
        self.run_job(queue, context, move |storage| {
            // The result is shorter if records were released in the meantime.
            let entries = locations.iter().map_while(|location| {
                storage.wal.read(location.record, location.offset as usize, location.length as usize).transpose()
            });
            let entries = entries.collect::<Result<_, _>>()?;
            Ok(ReplicaCompletion::EntriesRead { reader, state_id, first_index, entries })
        });
    }

    pub(super) fn handle_read_entries(
        &mut self,
        reader: EntryReader,
        state_id: StateId,
        first_index: u64,
        entries: Vec<Bytes>,
        context: &mut Context,
    ) {
        context.counters.wal_read_bytes += entries.iter().map(|data| data.len() as u64).sum::<u64>();
        match reader {
            EntryReader::StateMachine => {
                self.is_replay_read_running = false;
                if state_id == self.checkpoint.state_id {
                    assert_eq!(first_index, self.applied.position.index + 1, "entries were applied during their read");
                    self.replayed_entries = entries.into();
                }
            }
            EntryReader::Follower { node, term } if term == self.raft.term() => {
                self.send_fetched_entries(node, first_index, entries, context);
            }
            EntryReader::Follower { .. } => {}
        }
    }

    fn apply_entry(&mut self, index: u64, entry: LogEntry, context: &mut Context) {
        let (shard, generation) = (self.shard, extract_generation(entry.term));
        self.applied.position = LogPosition { term: entry.term, index };
        let event = match entry.control {
            Some(control) => {
                if self.applied.adopt_epoch(control.epoch, self.lacks_first_epoch()) {
                    if generation > 0 {
                        tracing::warn!(%shard, index, control.epoch, "a new epoch starts: committed entries may have been lost");
                    }
                    let event = Event::EpochChanged { shard, epoch: control.epoch };
                    context.outputs.push_back(Output::Applied(shard, self.applied, Some(event)));
                }
                self.begin_split(&control.configuration)
            }
            None => (!entry.data.is_empty()).then_some(Event::Committed { shard, index, data: entry.data }),
        };
        context.outputs.push_back(Output::Applied(shard, self.applied, event));
    }

    pub(super) fn create_state_reader(&self, context: &Context) -> StateReader {
        StateReader::new(context.storage.store.clone(), self.region())
    }
}

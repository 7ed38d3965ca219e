//! A replica's use of the WAL: what it must write, which messages wait for that, and what it no longer needs.

use std::collections::VecDeque;

use bytes::Bytes;
use ruvo_protocol::NodeId;
use ruvo_storage::WalPosition;

use super::Replica;
use super::raft_core::Transition;
use crate::context::Context;
use crate::log::EntryLocation;
use crate::message::{AppendResponse, Body, ShardMessage};
use crate::wal_record::{EntryHeader, ReplicaUpdate};
use crate::{Configuration, Event, LogPosition, ReplicaCondition};

/// The messages of one replica that wait for a stalled disk. Raft tolerates the loss of further ones.
const MAX_HELD_MESSAGES: usize = 256;

/// Multiplies the retention limits for a follower that receives a snapshot or catches up after one. Otherwise a
/// transfer that outlasts the limits would start again forever.
const REBUILD_RETENTION_FACTOR: usize = 8;
/// Each snapshot that outlasts the retained WAL doubles that, up to this many times.
const MAX_RETENTION_DOUBLING_COUNT: u32 = 3;

/// A node with a low disk limits its checkpoint distance, and the WAL that it keeps for lagging replicas, to this.
const MAX_LOW_DISK_WAL_BYTES: u64 = 128 << 20;

/// A commit index that no entry has carried to the WAL for this long is written by itself. After a restart it is the only
/// proof that the last entries were committed, in case the other replicas lose them.
const COMMIT_WRITE_DELAY_TICKS: u32 = 5;

pub(super) struct Persistence {
    /// The entries up to this index are in an append that has started.
    written_index: u64,
    /// The commit index in the last append that has started, and the ticks for which it has been outdated.
    written_commit_index: u64,
    outdated_commit_ticks: u32,
    /// Whether the next append includes this replica.
    is_dirty: bool,
    /// The append that makes every change so far durable.
    required_sequence: u64,
    held_messages: VecDeque<HeldMessage>,
    /// The condition that the replica would have after a crash.
    pub durable_condition: ReplicaCondition,
    /// Whether it would have a conflict after a crash.
    pub has_durable_conflict: bool,
    /// The latest record with the hard state, once there is one.
    hard_state_record: Option<WalPosition>,
    oldest_record: WalPosition,
}

struct HeldMessage {
    sequence: u64,
    to: NodeId,
    message: ShardMessage,
}

impl Persistence {
    pub fn new(hard_state: &ReplicaUpdate, last_index: u64, hard_state_record: Option<WalPosition>) -> Self {
        Self {
            written_index: last_index,
            written_commit_index: hard_state.commit_index,
            outdated_commit_ticks: 0,
            is_dirty: false,
            required_sequence: 0,
            held_messages: VecDeque::new(),
            durable_condition: hard_state.condition(),
            has_durable_conflict: hard_state.fences.has_conflict,
            hard_state_record,
            oldest_record: WalPosition::default(),
        }
    }
}

impl Replica {
    /// Builds this replica's part of an append, and adds the data of its entries to `parts`.
    pub fn build_update(&mut self, parts: &mut Vec<Bytes>) -> ReplicaUpdate {
        let log = self.raft.log();
        let previous = log.get_position(self.persistence.written_index);
        let entries = (previous.index + 1..=log.last_index()).map(|index| {
            let entry = log.get_cached_entry(index).expect("an unwritten entry is not evicted");
            let header = EntryHeader { term: entry.term, length: entry.data.len() as u32, control: entry.control };
            parts.push(entry.data);
            header
        });
        let entries = entries.collect();
        (self.persistence.written_index, self.persistence.is_dirty) = (log.last_index(), false);
        (self.persistence.written_commit_index, self.persistence.outdated_commit_ticks) = (self.commit_index(), 0);
        ReplicaUpdate {
            shard: self.shard.0,
            state_id: self.checkpoint.state_id,
            term: self.raft.term(),
            vote: self.raft.vote(),
            commit_index: self.commit_index(),
            condition: self.recovery.condition.into(),
            previous,
            entries,
            replica_id: self.replica_id,
            fences: self.recovery.fences,
            observed_configuration: (!self.is_newest_configuration_logged())
                .then(|| Box::new(Configuration::clone(self.newest_committed_configuration()))),
            shutdown_proof: self.shutdown.proof.clone(),
            omitted_index: self.log().omitted_index(),
        }
    }

    /// Handles the completed append of `update`, whose entries are at `locations` in `record`.
    pub fn handle_durable_update(
        &mut self,
        update: &ReplicaUpdate,
        record: WalPosition,
        locations: Vec<EntryLocation>,
        context: &mut Context,
    ) {
        self.persistence.hard_state_record = Some(record);
        self.persistence.durable_condition = update.condition();
        self.persistence.has_durable_conflict = update.fences.has_conflict;
        // A conflict or a snapshot may have replaced entries since the append started.
        let is_same_log = update.state_id == self.checkpoint.state_id;
        let mut durable_position = None;
        for ((index, entry), location) in (update.previous.index + 1..).zip(&update.entries).zip(locations) {
            context.counters.wal_entry_bytes += u64::from(entry.length);
            if is_same_log && index <= self.persistence.written_index {
                self.raft.log_mut().set_location(index, location);
                durable_position = Some(LogPosition { term: entry.term, index });
            }
        }
        if let Some(position) = durable_position {
            self.run_transition(Transition::MarkPersisted(position), context);
            self.finish_recovery_if_caught_up(context);
        }
        let durable_sequence = context.wal_writer.durable_sequence();
        while let Some(held) = self.persistence.held_messages.pop_front_if(|held| held.sequence <= durable_sequence) {
            context.peers.send_message(held.to, held.message);
        }
        self.finish_uncontested_election(context);
    }

    /// The first WAL record that a restart or a lagging follower needs.
    pub fn oldest_record(&self) -> WalPosition {
        self.persistence.oldest_record
    }

    /// The condition for a replica record. Once the WAL has the hard state, a restart that finds none has lost it.
    pub(super) fn find_initial_condition(&self) -> ReplicaCondition {
        self.persistence.hard_state_record.map_or(self.persistence.durable_condition, |_| ReplicaCondition::Lost)
    }

    pub(super) fn is_durable(&self, context: &Context) -> bool {
        self.persistence.required_sequence <= context.wal_writer.durable_sequence()
    }

    /// The entries up to this index may be evicted or compacted, if they are committed.
    pub(super) fn durable_index(&self) -> u64 {
        self.raft.persisted_index().min(self.persistence.written_index)
    }

    /// Writes the hard state, and holds later messages until it is durable.
    pub(super) fn require_write(&mut self, context: &mut Context) {
        self.persistence.required_sequence = context.wal_writer.next_sequence();
        self.schedule_write(context);
    }

    pub(super) fn tick_commit_write(&mut self, context: &mut Context) {
        if self.commit_index() > self.persistence.written_commit_index {
            self.persistence.outdated_commit_ticks += 1;
            if self.persistence.outdated_commit_ticks >= COMMIT_WRITE_DELAY_TICKS {
                self.schedule_write(context);
            }
        }
    }

    /// Writes the entries from `first_index` on, which replace any that the WAL has there.
    pub(super) fn record_new_entries(&mut self, first_index: u64, entry_bytes: u64, context: &mut Context) {
        self.persistence.written_index = self.persistence.written_index.min(first_index - 1);
        context.wal_writer.add_dirty_bytes(entry_bytes);
        context.uncheckpointed_bytes += entry_bytes;
        self.require_write(context);
    }

    /// Starts the WAL's copy of the log again, after a snapshot replaced the log.
    pub(super) fn record_new_log(&mut self, context: &mut Context) {
        self.persistence.written_index = self.log().last_index();
        self.require_write(context);
    }

    pub(super) fn send_when_durable(&mut self, to: NodeId, body: Body, context: &mut Context) {
        self.hold_until_durable(to, self.build_message(body), context);
    }

    /// Sends `message` once every change so far is durable.
    pub(super) fn hold_until_durable(&mut self, to: NodeId, message: ShardMessage, context: &mut Context) {
        if self.is_durable(context) {
            return context.peers.send_message(to, message);
        }
        let held = HeldMessage { sequence: self.persistence.required_sequence, to, message };
        let held_messages = &mut self.persistence.held_messages;
        held_messages.pop_back_if(|last| held.supersedes(last));
        if held_messages.len() < MAX_HELD_MESSAGES {
            held_messages.push_back(held);
        }
    }

    pub fn discard_held_messages(&mut self) {
        self.persistence.held_messages.clear();
    }

    /// Removes the entries that nobody needs, and frees this replica's old WAL records.
    pub(super) fn compact_log(&mut self, context: &mut Context) {
        let Context { options, budgets, storage, erasure, .. } = &*context;
        let is_older_than = |record, distance_bytes| {
            erasure.is_obsolete(record) || storage.wal.count_bytes_from(record) > distance_bytes
        };
        let log = self.raft.log();

        let restart_count = self.count_snapshot_restarts();
        let factor = if restart_count.is_some() { REBUILD_RETENTION_FACTOR } else { 1 };
        // The other shards fill the WAL too, so without more of it, each transfer would end as the last one did.
        let wal_factor = factor << restart_count.unwrap_or(0).min(MAX_RETENTION_DOUBLING_COUNT);
        // The entries that a suspended replica lacks must not fill this disk too.
        let (checkpoint_distance, space_limit) = match context.has_disk_space(context.node_id) {
            true => (options.checkpoint_distance_bytes, u64::MAX),
            false => std::array::repeat(options.checkpoint_distance_bytes.min(MAX_LOW_DISK_WAL_BYTES)).into(),
        };
        let max_wal_bytes = options.max_retained_wal_bytes.min(space_limit).saturating_mul(wal_factor as u64);
        let max_entry_count = options.max_retained_entry_count.saturating_mul(factor);
        let mut index = log.find_last_old_index(|record| is_older_than(record, max_wal_bytes));
        if budgets.retained_entry_count > max_entry_count {
            let fair_count = max_entry_count / budgets.replica_count;
            index = index.max(log.last_index().saturating_sub(fair_count as u64));
        }
        let index = index.max(self.replicated_index).min(self.checkpoint.position.index).min(self.durable_index());

        let is_old = |record| is_older_than(record, checkpoint_distance);
        let is_entry_old = |index| log.get_location(index).is_some_and(|location| is_old(location.record));
        let needs_checkpoint = self.applied.position.index > self.checkpoint.position.index
            && is_entry_old(self.checkpoint.position.index + 1);
        // An idle replica, or one without a quorum, copies what it cannot checkpoint to the end of the WAL.
        let has_old_uncommitted_entry = is_entry_old(self.commit_index() + 1) && self.is_durable(context);
        let needs_rewrite = has_old_uncommitted_entry || self.persistence.hard_state_record.is_some_and(is_old);

        self.raft.log_mut().compact_through(index);
        self.update_oldest_record();
        if has_old_uncommitted_entry {
            self.persistence.written_index = self.persistence.written_index.min(self.commit_index());
        }
        if needs_rewrite {
            self.schedule_write(context);
        }
        if needs_checkpoint {
            self.request_checkpoint(context);
        }
    }

    pub(super) fn request_checkpoint(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_checkpoint_requested, true) {
            context.emit(Event::CheckpointRequired { shard: self.shard });
        }
    }

    /// Frees the data of entries that everyone has, and of other committed entries while the node is over its budget.
    pub(super) fn evict_entries(&mut self, context: &mut Context) {
        let evictable_index = self.commit_index().min(self.durable_index());
        let unneeded_index = evictable_index.min(self.replicated_index).min(self.applied.position.index);
        let Context { options, budgets, .. } = context;
        let log = self.raft.log_mut();
        log.evict_through(unneeded_index, 0);
        let other_bytes = budgets.cached_bytes - self.accounted_cache_bytes;
        let fair_bytes = options.max_cached_bytes / budgets.replica_count as u64;
        log.evict_through(evictable_index, options.max_cached_bytes.saturating_sub(other_bytes).max(fair_bytes));
        self.accounted_cache_bytes = log.cached_bytes();
        budgets.cached_bytes = other_bytes + self.accounted_cache_bytes;
    }

    fn update_oldest_record(&mut self) {
        let log = self.raft.log();
        match log.get_location(log.base().index + 1) {
            Some(location) => self.persistence.oldest_record = location.record,
            None if log.entry_count() == 0 => {
                self.persistence.oldest_record = self.persistence.hard_state_record.unwrap_or_default()
            }
            // The first entry is not durable. If it replaces another one, a restart still needs that one.
            None => {}
        }
    }

    /// Writes the hard state, without holding any message.
    pub fn schedule_write(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.persistence.is_dirty, true) {
            context.wal_writer.add_dirty_shard(self.shard);
        }
    }
}

impl HeldMessage {
    /// Whether both acknowledge the same leader after the same append, and this one covers `earlier`.
    fn supersedes(&self, earlier: &Self) -> bool {
        let get_acknowledged_index = |held: &Self| match held.message.body {
            Some(Body::AppendResponse(AppendResponse { index, rejection_hint: None })) => Some(index),
            _ => None,
        };
        (self.sequence, self.to, self.message.term) == (earlier.sequence, earlier.to, earlier.message.term)
            && get_acknowledged_index(earlier).is_some_and(|index| get_acknowledged_index(self) >= Some(index))
    }
}

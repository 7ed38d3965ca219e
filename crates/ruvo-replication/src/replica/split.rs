//! Splits: a child takes the upper part of the parent's hashes, and the keys with them, without a copy.
//!
//! The parent's checkpoint at the split entry also writes the child's record, so each exists only with the other.

use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::JobQueue;

use super::Replica;
use crate::configuration::Split;
use crate::context::{Context, NewReplica, ShardClaim};
use crate::event::ReplicaCompletion;
use crate::message::Control;
use crate::preloading::preload_states;
use crate::record::{Checkpoint, ReplicaRecord};
use crate::state::StateRegion;
use crate::{CheckpointBuilder, Configuration, Event, LogPosition, ReplicaCondition, SplitError};

impl Replica {
    pub fn propose_split(
        &mut self,
        expected_version: u64,
        child: ShardId,
        first_hash: u64,
        context: &mut Context,
    ) -> Result<(), SplitError> {
        let active = &self.membership.active;
        if active.splits().iter().any(|split| (split.child, split.range.first) == (child.0, first_hash)) {
            return Ok(());
        }
        if !self.is_leader() {
            return Err(SplitError::NotLeader);
        }
        if active.version() != expected_version {
            return Err(SplitError::WrongVersion { expected_version, version: active.version() });
        }
        if self.is_changing_members() || !self.can_change_configuration() {
            return Err(SplitError::ChangeInProgress);
        }
        if context.claims.contains_key(&child) {
            return Err(SplitError::ChildExists { child });
        }
        let position = LogPosition { term: self.raft.term(), index: self.log().last_index() + 1 };
        let configuration = active.build_split(child, first_hash, position);
        let configuration = configuration.ok_or(SplitError::InvalidHash { first_hash, range: active.range() })?;
        self.append_control_entry(Control { epoch: 0, configuration }, context);
        Ok(())
    }

    /// Whether the log has a committed split that has yet to create its child.
    pub fn has_unapplied_split(&self) -> bool {
        self.find_configuration(self.commit_index()).range() != self.applied_configuration().range()
    }

    /// Whether the last applied entry is a split whose checkpoint is not durable yet.
    pub(super) fn is_splitting(&self) -> bool {
        self.pending_split.is_some()
    }

    /// Pauses applying if the entry that was just applied, with `configuration`, is a split.
    pub(super) fn begin_split(&mut self, configuration: &Configuration) -> Option<Event> {
        let split = configuration.splits().last().filter(|split| {
            split.position == self.applied.position
                && self.key_range.first < split.range.first
                && split.range.first <= self.key_range.last
        })?;
        self.pending_split = Some(split.clone());
        // An entry that repeats several splits gives up the hashes of all of them.
        let first_split = configuration.splits().iter().find(|other| other.position == split.position)?;
        let child_range = HashRange { first: split.range.first, last: first_split.range.last };
        Some(Event::SplitCommitted { shard: self.shard, child: ShardId(split.child), child_range })
    }

    /// Commits the writes of `build`, which produce the state as of `split`, with the records of both shards.
    pub(super) fn write_split(&self, split: &Split, build: CheckpointBuilder, context: &mut Context) {
        let parent_range = HashRange { last: split.range.first - 1, ..self.key_range };
        let child_range = HashRange { first: split.range.first, ..self.key_range };
        let parent = ReplicaRecord { key_range: Some(parent_range.into()), ..self.build_record(self.applied) };
        let child = self.claim_child(split, self.applied, context).map(|mut child| {
            child.record.key_range = Some(child_range.into());
            Box::new(child)
        });
        let (shard, reader, loader) = (self.shard, self.create_state_reader(context), context.state_loader);
        self.run_job(JobQueue::StoreWrite, context, move |storage| {
            let mut batch = reader.build_batch(build)?;
            parent.write(shard, &mut batch);
            child.iter().for_each(|child| child.record.write(child.shard, &mut batch));
            storage.store.commit(batch)?;
            let records = child.iter().map(|child| (child.shard, &child.record)).chain([(shard, &parent)]);
            let states = preload_states(loader, storage, records)?;
            Ok(ReplicaCompletion::SplitWritten { parent, child, states })
        });
    }

    pub(super) fn handle_written_split(
        &mut self,
        parent: ReplicaRecord,
        child: Option<Box<NewReplica>>,
        context: &mut Context,
    ) {
        let split = self.pending_split.take().expect("a split stays pending until its checkpoint is written");
        tracing::info!(shard = %self.shard, child = split.child, range = ?split.range, "the shard has split");
        match child {
            Some(child) => {
                // The damage may be in either half.
                if context.fitness.damaged_shards.contains(&self.shard) {
                    context.fitness.damaged_shards.insert(child.shard);
                }
                context.new_replicas.push(NewReplica { starts_election: self.is_leader(), ..*child });
            }
            None => {
                let range = HashRange { first: split.range.first, ..self.key_range };
                context.garbage.add_region(StateRegion { state_id: self.checkpoint.state_id, range });
            }
        }
        self.load_state(parent, context);
    }

    /// Prepares to discard the state and the log in favor of the committed `configuration`. Returns false if a split
    /// must be applied first: this replica may have helped to commit it, so the child counts on its copy.
    pub(super) fn apply_splits_before(&mut self, configuration: &Configuration) -> bool {
        let (log, checkpoint_index) = (self.log(), self.checkpoint.position.index);
        let mut positions = configuration.splits().iter().map(|split| split.position);
        let unapplied = positions.rfind(|&position| position.index > checkpoint_index && log.contains(position));
        if let Some(position) = unapplied {
            self.raft.commit_if_present(position);
        }
        unapplied.is_none() && !self.is_splitting()
    }

    /// Returns an empty replica for each child in `configuration` whose split this replica will never apply.
    ///
    /// Such a replica has promised nothing, so it votes like a lagging follower. A lost one is left to the child's
    /// leader to invite, since the child may have moved long ago.
    pub(super) fn claim_skipped_children(
        &self,
        configuration: &Configuration,
        context: &mut Context,
    ) -> Vec<NewReplica> {
        let skipped_splits = configuration.splits().iter().filter(|split| {
            !self.membership.checkpointed.splits().contains(split)
                && self.find_inherited_condition(split.position) != ReplicaCondition::Lost
        });
        let claim_empty_child = |split| {
            let checkpoint = Checkpoint { state_id: context.allocate_state_id(), ..Checkpoint::default() };
            self.claim_child(split, checkpoint, context)
        };
        skipped_splits.filter_map(claim_empty_child).collect()
    }

    /// Returns the child of `split`, unless it exists already or this node is not one of its first voters.
    fn claim_child(&self, split: &Split, checkpoint: Checkpoint, context: &mut Context) -> Option<NewReplica> {
        let (shard, configuration) = (ShardId(split.child), split.build_child_configuration());
        if split.is_repeated || !configuration.has_member(self.node_id()) || context.claims.contains_key(&shard) {
            return None;
        }
        context.claims.insert(shard, ShardClaim::Pending(configuration.clone()));
        let mut record = ReplicaRecord::new(0, checkpoint, configuration);
        record.is_log_only = self.is_log_only();
        record.set_initial_condition(self.find_inherited_condition(split.position));
        Some(NewReplica { shard, record, starts_election: false })
    }
}

//! Loads, updates and removes the local replicas, and applies what replication commits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ruvo_protocol::{HashRange, ShardId};
use ruvo_replication::{PreloadedState, StateReader};
use ruvo_shard::{Shard, ShardEvent, ShardOptions};
use ruvo_storage::StorageError;

use super::replica::Replica;
use super::{Shards, ShardsView};
use crate::control::read_stored_delta;
use crate::effect::Effect;
use crate::routing::RouteKey;

/// The [`ruvo_replication::StateLoader`] of a node. Only the controller's group has no range.
pub fn preload_state(range: Option<HashRange>, state: StateReader) -> Result<PreloadedState, StorageError> {
    Ok(match range {
        Some(range) => Box::new(load_shard(range, state)?),
        None => Box::new(read_stored_delta(&state)?),
    })
}

fn load_shard(range: HashRange, state: StateReader) -> Result<Shard, StorageError> {
    Shard::load(range, state, ShardOptions { account_cache_capacity: 0 })
}

impl Shards {
    /// Applies a committed entry, and returns its consequences in the empty buffer `events`.
    pub fn apply_entry(
        &mut self,
        shard_id: ShardId,
        index: u64,
        entry: &Bytes,
        events: &mut Vec<ShardEvent>,
    ) -> Result<(), StorageError> {
        let replica = self.get_replica_mut(shard_id);
        replica.shard.apply_prepared_entry(index, entry)?;
        replica.shard.take_events(events);
        replica.load_meter.add_events(events.len());
        Ok(())
    }

    pub fn apply_epoch(&mut self, shard_id: ShardId, epoch: u64) {
        if ruvo_replication::is_recovered_epoch(epoch) {
            tracing::warn!(shard = %shard_id, epoch, "the shard may have lost data, and its devices will resync");
        }
        self.get_shard_mut(shard_id).apply_epoch(epoch);
    }

    /// Updates the load meter of each replica, and returns its result.
    pub fn measure_loads(&mut self, interval: Duration, now: Instant) -> Vec<(ShardId, Option<u64>)> {
        self.replicas.iter_mut().map(|(&id, replica)| (id, replica.load_meter.update(interval, now))).collect()
    }
}

impl ShardsView<'_> {
    /// Creates or replaces the replica of `shard_id`. Call [`Self::update_replica_status`] afterwards.
    pub fn load_replica(
        &mut self,
        shard_id: ShardId,
        range: HashRange,
        state: StateReader,
        epoch: u64,
    ) -> Result<(), StorageError> {
        let now = self.context.now.instant;
        let mut shard = match self.context.replication.take_preloaded_state(shard_id) {
            Some(shard) => shard.downcast().expect("preload_state returns a Shard for a range"),
            None => Box::new(load_shard(range, state)?),
        };
        shard.apply_epoch(epoch);
        let read_checks =
            self.state.replicas.get_mut(&shard_id).map(|replica| std::mem::take(&mut replica.read_checks));
        let replaced = self.state.replicas.insert(shard_id, Replica::new(shard, read_checks.unwrap_or_default(), now));
        self.free_replica(replaced);
        self.context.replication.set_apply_paused(shard_id, self.state.is_apply_paused);
        self.divide_caches();
        let first_hashes = Arc::clone(&self.state.first_hashes);
        self.state.get_replica_mut(shard_id).shard.outbox_mut().set_destinations(first_hashes);
        self.update_replica_nodes(shard_id);
        Ok(())
    }

    pub fn remove_replica(&mut self, shard_id: ShardId) {
        tracing::info!(%shard_id, "the shard no longer has a replica on this node");
        let removed = self.state.replicas.remove(&shard_id);
        self.free_replica(removed);
        self.divide_caches();
    }

    /// Freeing 100,000 accounts takes longer than a round should.
    fn free_replica(&mut self, replica: Option<Replica>) {
        if let Some(Replica { shard, .. }) = replica {
            self.context.output.effects.push_back(Effect::new_drop_job(shard));
        }
    }

    fn divide_caches(&mut self) {
        let (options, replica_count) = (&self.context.options, self.state.replicas.len().max(1));
        let (account_count, record_bytes) = (options.get_account_cache_capacity(), options.get_record_cache_bytes());
        for replica in self.state.replicas.values_mut() {
            replica.shard.set_cache_capacities(account_count / replica_count, record_bytes / replica_count);
        }
    }

    pub fn update_replica_nodes(&mut self, shard_id: ShardId) {
        let replica = self.state.get_replica_mut(shard_id);
        let configuration = self.context.replication.configuration(shard_id);
        replica.nodes = configuration.list_voters().filter(|&node_id| !configuration.is_log_only(node_id)).collect();
    }

    pub fn update_replica_status(&mut self, shard_id: ShardId) {
        let now = self.context.now.instant;
        let status = self.context.replication.replica_status(shard_id);
        let replica = self.state.get_replica_mut(shard_id);
        if status.is_leader && !replica.is_leader {
            tracing::info!(%shard_id, status.term, "this node leads the shard");
            replica.log_writer.next_time_entry_at = now;
        }
        let (previous_term, previous_leader) = (replica.term, replica.leader);
        replica.set_status(&status, now);
        // The pre-vote, the vote, and the new leader's first entry.
        replica.election_delay = 3 * self.context.replication.estimate_max_round_trip(shard_id);
        // Until it splits, the replica also serves the later rows in its range.
        let (range, map) = (replica.shard.range(), &self.context.cluster_map);
        for row_index in map.find_shard_index(range.first) + 1..=map.find_shard_index(range.last) {
            let key = RouteKey(self.context.cluster_map.shards[row_index].first_hash);
            self.routing().record_local_leader(key, status.term, status.leader);
        }
        self.routing().record_local_leader(RouteKey(range.first), status.term, status.leader);
        if (status.term, status.leader) != (previous_term, previous_leader) {
            self.announce_leader(shard_id, previous_leader.is_some());
        }
        self.reset_streams(shard_id);
    }

    /// Gives the outboxes the rows of a new map. If those changed, returns the replicas, whose status must be updated.
    pub fn update_destinations(&mut self) -> Vec<ShardId> {
        let first_hashes = self.context.cluster_map.shards.iter().map(|shard| shard.first_hash);
        if first_hashes.clone().eq(self.state.first_hashes.iter().copied()) {
            return Vec::new();
        }
        self.state.first_hashes = first_hashes.collect();
        for replica in self.state.replicas.values_mut() {
            replica.shard.outbox_mut().set_destinations(Arc::clone(&self.state.first_hashes));
        }
        self.state.replicas.keys().copied().collect()
    }
}

//! Tells the devices with a standby connection to take over, when the node of their primary connection is withdrawn or
//! silent. Those that wait for that node or have unacknowledged envelopes are first. See `journal/standby-connections.md`.
//!
//! A tick examines the standbys whose accounts have just received an envelope, and a bounded number of others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use ruvo_protocol::wire::{TakeOver, server_message};
use ruvo_protocol::{AccountId, DeviceAddress, HashRange, NodeId, ShardId};
use ruvo_shard::Shard;

use super::DevicesView;
use crate::effect::ConnectionId;
use crate::timing::{OVERDUE_FOLLOWER_SILENCE, REQUEST_TIMEOUT};

/// The takeovers per tick of devices that wait or have unacknowledged envelopes.
const MAX_URGENT_TAKEOVERS_PER_TICK: usize = 256;
/// Those of the other devices are this many, or one in `IDLE_TAKEOVER_DIVISOR` of the examined ones if that is more.
const MIN_IDLE_TAKEOVERS_PER_TICK: usize = 64;
const IDLE_TAKEOVER_DIVISOR: usize = 32;
/// The standbys that a tick examines, as a multiple of `connection_batch_count`. The same limits the recipients.
const SCANNED_BATCH_COUNT: usize = 32;

/// A standby connection, with the node of its device's primary connection.
type Candidate = (ConnectionId, DeviceAddress, NodeId);

#[derive(Default)]
pub struct Takeovers {
    /// For each shard and primary node whose devices must take over, the hash at which the next tick's scan starts.
    cursors: BTreeMap<(ShardId, NodeId), u64>,
    /// The hashes of the accounts that have received an envelope since the last tick, while there were cursors.
    recipient_hashes: BTreeSet<u64>,
    /// The hashes of the accounts with a device whose ping on its primary connection has timed out, oldest first. The verdict
    /// on that node follows only after its shard's lease and an election.
    waiting_hashes: VecDeque<(Instant, u64)>,
}

/// An account with a recent envelope is decoded.
fn has_unacknowledged_envelopes(shard: &Shard, device: DeviceAddress) -> bool {
    let device = shard.find_cached_account(device.account_id).and_then(|it| it.find_device(device.device_index));
    device.is_some_and(|device| device.mailbox.last_sequence() > device.mailbox.trimmed_sequence())
}

impl DevicesView<'_> {
    /// Makes the next tick examine the standbys of `account_id`, which has received an envelope.
    pub(super) fn prioritize_takeovers(&mut self, account_id: AccountId) {
        let (max_count, takeovers) = (self.get_max_scanned_count(), &mut self.state.takeovers);
        if !takeovers.cursors.is_empty() && takeovers.recipient_hashes.len() < max_count {
            takeovers.recipient_hashes.insert(account_id.shard_hash());
        }
    }

    /// Makes the takeovers of `account_id` urgent for a while, since one of its devices waits for its primary connection.
    pub(super) fn record_waiting_device(&mut self, account_id: AccountId) {
        let (max_count, waiting_hashes) = (self.get_max_scanned_count(), &mut self.state.takeovers.waiting_hashes);
        waiting_hashes.drain(..(waiting_hashes.len() + 1).saturating_sub(max_count));
        waiting_hashes.push_back((self.context.now.instant + REQUEST_TIMEOUT, account_id.shard_hash()));
    }

    /// Sends `TakeOver` to this tick's share of the devices whose primary connection is on a withdrawn or silent replica.
    pub fn request_takeovers(&mut self) {
        let mut previous = std::mem::take(&mut self.state.takeovers);
        let sources = self.list_takeover_sources();
        while previous.waiting_hashes.pop_front_if(|&mut (expiry, _)| expiry <= self.context.now.instant).is_some() {}
        let waiting_hashes = match sources.is_empty() {
            true => BTreeSet::new(),
            false => previous.waiting_hashes.iter().map(|&(_, hash)| hash).collect(),
        };
        previous.recipient_hashes.extend(&waiting_hashes);
        self.state.takeovers.waiting_hashes = previous.waiting_hashes;
        let max_count = self.get_max_scanned_count().div_ceil(sources.len().max(1));
        let (mut urgent, mut idle): (Vec<Candidate>, Vec<Candidate>) = Default::default();
        for (shard_id, node_id) in sources {
            let (shard, standbys) = (self.shards.get_replica(shard_id).shard(), &self.state.standbys);
            let range = shard.range();
            let recipient_hashes = previous.recipient_hashes.range(range.first..=range.last);
            let recipients =
                recipient_hashes.flat_map(|&hash| standbys.list_range(node_id, HashRange { first: hash, last: hash }));
            let is_urgent = |device: DeviceAddress| {
                waiting_hashes.contains(&device.account_id.shard_hash()) || has_unacknowledged_envelopes(shard, device)
            };
            let recipients = recipients.filter(|&(_, device)| is_urgent(device));
            urgent.extend(recipients.map(|(connection_id, device)| (connection_id, device, node_id)));

            let cursor = previous.cursors.get(&(shard_id, node_id)).copied().filter(|&hash| range.contains(hash));
            let mut remaining =
                standbys.list_range(node_id, HashRange { first: cursor.unwrap_or(range.first), ..range });
            for (connection_id, device) in remaining.by_ref().take(max_count) {
                if !is_urgent(device) {
                    idle.push((connection_id, device, node_id));
                } else if !previous.recipient_hashes.contains(&device.account_id.shard_hash()) {
                    urgent.push((connection_id, device, node_id));
                }
            }
            let cursor = remaining.next().map_or(range.first, |(_, device)| device.account_id.shard_hash());
            self.state.takeovers.cursors.insert((shard_id, node_id), cursor);
        }
        let weight = self.context.options.connection_weight as usize;
        urgent.truncate(MAX_URGENT_TAKEOVERS_PER_TICK.div_ceil(weight));
        idle.truncate(MIN_IDLE_TAKEOVERS_PER_TICK.div_ceil(weight).max(idle.len() / IDLE_TAKEOVER_DIVISOR));
        for (connection_id, device, node_id) in urgent.into_iter().chain(idle) {
            self.state.standbys.mark_notified(connection_id, device, node_id);
            let message = server_message::Kind::TakeOver(TakeOver { primary_node_id: node_id.0 });
            self.state.connections.queue_message(connection_id, message);
        }
    }

    fn get_max_scanned_count(&self) -> usize {
        SCANNED_BATCH_COUNT * self.context.options.connection_batch_count
    }

    /// Returns each local shard that can take devices, with each node that must lose them.
    fn list_takeover_sources(&self) -> Vec<(ShardId, NodeId)> {
        let mut sources = Vec::new();
        for (shard_id, replica) in self.shards.list_replicas() {
            let is_withdrawn = |node_id| self.context.replication.must_lose_devices(shard_id, node_id);
            if self.state.is_shutting_down || !replica.is_available() || is_withdrawn(self.context.node_id) {
                continue;
            }
            let node_ids = self.state.standbys.list_primary_nodes().filter(|&node_id| is_withdrawn(node_id));
            let node_ids = node_ids.take_while(|_| !self.may_be_isolated_leader(shard_id));
            sources.extend(node_ids.map(|node_id| (shard_id, node_id)));
        }
        sources
    }

    /// An isolated leader withdraws one follower slightly before it loses the others, and must not attract its devices.
    fn may_be_isolated_leader(&self, shard_id: ShardId) -> bool {
        let replication = &self.context.replication;
        let is_overdue = |voter: &NodeId| {
            replication
                .list_follower_silences()
                .any(|(node_id, silence)| node_id == *voter && silence >= OVERDUE_FOLLOWER_SILENCE)
        };
        let list_voters = || replication.configuration(shard_id).list_voters();
        self.shards.get_replica(shard_id).is_leader()
            && 2 * list_voters().filter(is_overdue).count() >= list_voters().count()
    }
}

//! The other nodes that share a shard with this one: their pending messages, their clocks and their fitness.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use prost::Message;
use ruvo_protocol::{NodeId, Now, WithdrawalReason};

use crate::fitness::FitnessReport;
use crate::incarnations::IncarnationHeader;
use crate::message::{Body, PeerMessage, ShardMessage};
use crate::peer_clock::PeerClock;
use crate::replica::LEASE_TICKS;
use crate::round_trip::{Echo, Probe, RoundTripMeter};
use crate::{Event, MAX_ENTRY_BYTES, MAX_PEER_MESSAGE_BYTES};

/// A message that can wait is sent with the next one that cannot, or once the peer has got nothing for this long.
pub(crate) const HEARTBEAT_TICKS: u32 = 3;
/// Messages are combined up to this size. A larger one travels alone.
const MAX_COMBINED_BYTES: usize = MAX_PEER_MESSAGE_BYTES - MAX_ENTRY_BYTES;

#[derive(Default)]
pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// The peers that get a message in the next flush.
    due_nodes: Vec<NodeId>,
    /// Part of each message.
    own_fitness: FitnessReport,
    /// The origin of its `uptime_ms`.
    first_flush: Option<Instant>,
    /// The remaining ticks for which a link to or from this node counts as congested.
    congested_ticks: usize,
    /// This node counts as recently overloaded for this many more ticks.
    remaining_overload_ticks: usize,
}

#[derive(Default)]
struct Peer {
    /// Emptied at least every [`HEARTBEAT_TICKS`].
    messages: Vec<ShardMessage>,
    /// Deferred entries and their commits. They would cost the peer a WAL sync and this node an answer, so they join `messages`
    /// only for an urgent message of their shard, or after [`HEARTBEAT_TICKS`].
    deferred_entries: Vec<ShardMessage>,
    /// The ticks for which `deferred_entries` has not been empty.
    deferred_ticks: u32,
    is_due: bool,
    /// The ticks since it was last sent a message.
    idle_ticks: u32,
    /// Whether it shares a shard with this node. Any other peer is forgotten once its messages are sent.
    is_member: bool,
    /// The ticks since this node last sent it a heartbeat, up to [`LEASE_TICKS`].
    heartbeat_age_ticks: Option<usize>,
    /// The ticks since its last answer, while it gets heartbeats.
    unanswered_ticks: u32,
    /// When the last message arrived.
    last_contact: Option<Instant>,
    /// Its wall time in that message.
    sent_at_ms: u64,
    clock: PeerClock,
    round_trip: RoundTripMeter,
    /// From its last message, and the ticks since that.
    fitness: Option<FitnessReport>,
    fitness_age_ticks: usize,
    /// It counts as recently overloaded for this many more ticks.
    remaining_overload_ticks: usize,
    /// It fell silent as a leader, and counts as unresponsive for this many more ticks unless it answers.
    remaining_suspicion_ticks: usize,
    /// When its connection closed, until that has been checked again.
    disconnection: Option<Instant>,
    /// Whether its connection has closed, and has not opened again.
    is_disconnected: bool,
}

impl Peer {
    fn queue_message(&mut self, message: ShardMessage) {
        if matches!(message.body, Some(Body::Heartbeat(_))) {
            self.heartbeat_age_ticks = Some(0);
        }
        self.messages.push(message);
    }

    /// Queues all deferred entries, which then share one sync.
    fn release_entries(&mut self) {
        self.messages.append(&mut self.deferred_entries);
        self.deferred_ticks = 0;
    }

    /// A reason of a later release becomes the default one.
    fn get_reported_reason(&self) -> Option<WithdrawalReason> {
        self.fitness?.withdrawal_reason.map(|reason| reason.try_into().unwrap_or_default())
    }
}

impl Peers {
    /// Replaces the nodes that share a shard with this one. Returns whether they have changed.
    pub fn set_members(&mut self, members: &BTreeSet<NodeId>) -> bool {
        if self.list_nodes().eq(members.iter().copied()) {
            return false;
        }
        self.peers.retain(|node, peer| {
            peer.is_member = false;
            peer.is_due || members.contains(node)
        });
        members.iter().for_each(|&node| self.peers.entry(node).or_default().is_member = true);
        true
    }

    /// Queues `message` for the next flush.
    pub fn send_message(&mut self, node: NodeId, message: ShardMessage) {
        let peer = self.peers.entry(node).or_default();
        let is_append = matches!(message.body, Some(Body::Append(_)));
        if is_append || peer.deferred_entries.iter().any(|deferred| deferred.shard == message.shard) {
            peer.release_entries();
        }
        peer.queue_message(message);
        self.mark_due(node);
    }

    /// Queues `message` for at most [`HEARTBEAT_TICKS`]. Unless it has entries or their commit, other traffic for `node` takes it along.
    pub fn defer_message(&mut self, node: NodeId, message: ShardMessage) {
        let peer = self.peers.entry(node).or_default();
        match message.body {
            Some(Body::Append(_) | Body::CommitNotification(_)) => peer.deferred_entries.push(message),
            _ => peer.queue_message(message),
        }
        if !peer.is_member || peer.idle_ticks >= HEARTBEAT_TICKS {
            peer.release_entries();
            self.mark_due(node);
        }
    }

    /// Makes the next flush send `node` a message, even if it shares no shard with this one.
    pub fn send_empty_message(&mut self, node: NodeId) {
        self.peers.entry(node).or_default();
        self.mark_due(node);
    }

    /// Drops the queued messages.
    pub fn discard_messages(&mut self) {
        for peer in self.peers.values_mut() {
            peer.release_entries();
            peer.messages.clear();
        }
    }

    pub fn mark_due_if_waiting(&mut self, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.release_entries();
        if !peer.messages.is_empty() {
            self.mark_due(node);
        }
    }

    /// Sends what would be due at the next tick as the answer to a message from `node`. It then carries the TCP
    /// acknowledgement, which would otherwise be a packet of its own.
    pub fn answer_if_due_soon(&mut self, node: NodeId) {
        if self.peers.get(&node).is_some_and(|peer| peer.idle_ticks + 1 >= HEARTBEAT_TICKS) {
            self.mark_due_if_waiting(node);
        }
    }

    /// Makes the next flush send `node` a message, even an empty one.
    pub fn mark_due(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.is_due) {
            peer.is_due = true;
            self.due_nodes.push(node);
        }
    }

    /// Makes the next flush send the messages that have waited long enough. Two followers of one leader exchange only probes.
    pub fn tick(&mut self) {
        self.congested_ticks = self.congested_ticks.saturating_sub(1);
        self.remaining_overload_ticks = count_overload_ticks(self.remaining_overload_ticks, Some(self.own_fitness));
        for (&node, peer) in &mut self.peers {
            let report = peer.fitness.filter(|_| peer.fitness_age_ticks == 0);
            peer.remaining_overload_ticks = count_overload_ticks(peer.remaining_overload_ticks, report);
            // Each leader is about to queue a newer one.
            peer.messages.retain(|message| peer.is_due || !matches!(message.body, Some(Body::Heartbeat(_))));
            peer.idle_ticks = peer.idle_ticks.saturating_add(1);
            peer.fitness_age_ticks += 1;
            peer.remaining_suspicion_ticks = peer.remaining_suspicion_ticks.saturating_sub(1);
            let needs_probe = peer.is_member && peer.round_trip.tick() && !peer.is_disconnected;
            peer.deferred_ticks += u32::from(!peer.deferred_entries.is_empty());
            let has_due_entries = peer.deferred_ticks >= HEARTBEAT_TICKS;
            if has_due_entries || peer.idle_ticks >= HEARTBEAT_TICKS {
                peer.release_entries();
            }
            let is_due =
                needs_probe || has_due_entries || (peer.idle_ticks >= HEARTBEAT_TICKS && !peer.messages.is_empty());
            if is_due && !std::mem::replace(&mut peer.is_due, true) {
                self.due_nodes.push(node);
            }
            peer.unanswered_ticks = peer.heartbeat_age_ticks.map_or(0, |_| peer.unanswered_ticks.saturating_add(1));
            peer.heartbeat_age_ticks = peer.heartbeat_age_ticks.map(|age| age + 1).filter(|&age| age <= LEASE_TICKS);
        }
    }

    /// Lists the peers that get heartbeats from this node, each with the ticks since its last answer.
    pub fn list_unanswered_ticks(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let followers = self.peers.iter().filter(|(_, peer)| peer.heartbeat_age_ticks.is_some());
        followers.map(|(&node, peer)| (node, peer.unanswered_ticks))
    }

    /// Sets the report in later messages. If its reason has changed, the next flush sends it to every peer.
    pub fn set_own_fitness(&mut self, report: FitnessReport) {
        if std::mem::replace(&mut self.own_fitness, report).withdrawal_reason != report.withdrawal_reason {
            Vec::from_iter(self.list_nodes()).into_iter().for_each(|node| self.mark_due(node));
        }
    }

    /// Returns the reason in `report`, if the previous report of `node` had another.
    pub fn record_fitness(&mut self, node: NodeId, report: Option<FitnessReport>) -> Option<WithdrawalReason> {
        let peer = self.peers.get_mut(&node)?;
        let previous_reason = peer.get_reported_reason();
        (peer.fitness, peer.fitness_age_ticks) = (report, 0);
        peer.get_reported_reason().filter(|&reason| Some(reason) != previous_reason)
    }

    /// Records a message of `node` that has more than pre-votes, which a node also sends if it receives nothing.
    pub fn record_answer(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.unanswered_ticks, peer.remaining_suspicion_ticks) = (0, 0);
        }
    }

    /// Makes the leader `node` unresponsive, until the heartbeats of its successor can show that.
    pub fn record_silent_leader(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.remaining_suspicion_ticks = 2 * LEASE_TICKS;
        }
    }

    pub fn get_withdrawal_reason(&self, node: NodeId) -> Option<WithdrawalReason> {
        let peer = self.peers.get(&node)?;
        let is_unresponsive = peer.remaining_suspicion_ticks > 0 || peer.unanswered_ticks as usize >= LEASE_TICKS;
        peer.get_reported_reason().or(is_unresponsive.then_some(WithdrawalReason::Unresponsive))
    }

    pub fn find_recent_fitness(&self, node: NodeId) -> Option<FitnessReport> {
        self.peers.get(&node).filter(|peer| peer.fitness_age_ticks <= LEASE_TICKS)?.fitness
    }

    /// Encodes the messages of the peers that are due.
    pub fn flush(
        &mut self,
        now: Now,
        build_header: impl Fn(NodeId, &[ShardMessage]) -> IncarnationHeader,
        mut emit: impl FnMut(Event),
    ) {
        self.own_fitness.uptime_ms =
            Some((now.instant - *self.first_flush.get_or_insert(now.instant)).as_millis() as u64);
        for node in self.due_nodes.drain(..) {
            let peer = self.peers.get_mut(&node).expect("due_nodes lists only peers");
            (peer.is_due, peer.idle_ticks) = (false, 0);
            let messages = Vec::with_capacity(peer.messages.len());
            let (fitness, incarnation) = (Some(self.own_fitness), Some(build_header(node, &peer.messages)));
            let (probe, echo) = if peer.is_member { peer.round_trip.build_fields(now) } else { (Probe::None, None) };
            let (wall_time_ms, probe) = (now.wall_time_ms, probe.into());
            let mut combined = PeerMessage { wall_time_ms, messages, fitness, incarnation, probe, echo };
            let mut combined_bytes = 0;
            for message in peer.messages.drain(..) {
                let message_bytes = message.encoded_len();
                if combined_bytes > 0 && combined_bytes + message_bytes > MAX_COMBINED_BYTES {
                    emit(Event::SendToPeer { node, message: combined.encode_to_vec().into() });
                    combined.messages.clear();
                    combined.set_probe(Probe::None);
                    combined_bytes = 0;
                }
                combined_bytes += message_bytes;
                combined.messages.push(message);
            }
            emit(Event::SendToPeer { node, message: combined.encode_to_vec().into() });
            if !peer.is_member {
                self.peers.remove(&node);
            }
        }
    }

    pub fn record_contact(&mut self, node: NodeId, wall_time_ms: u64, now: Now) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.last_contact, peer.sent_at_ms) = (Some(now.instant), wall_time_ms);
            peer.clock.record_reading(wall_time_ms, now.instant);
        }
    }

    /// Records the `probe` and the `echo` of the last message of `node`.
    pub fn record_probe(&mut self, node: NodeId, probe: Probe, echo: Option<Echo>, now: Now) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.round_trip.record_fields(probe, echo, peer.sent_at_ms, now.instant);
        if probe == Probe::Urgent {
            self.mark_due(node);
        }
    }

    pub fn estimate_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.peers.get(&node)?.round_trip.estimate_round_trip()
    }

    /// Records that a large message to or from this node is arriving slowly.
    pub fn record_congestion(&mut self) {
        self.congested_ticks = 2 * LEASE_TICKS;
    }

    pub fn is_congested(&self) -> bool {
        self.congested_ticks > 0
    }

    /// Whether `node` has lately had long queues. A full link also delays the reports that show it.
    pub fn has_recent_overload(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.remaining_overload_ticks > 0)
    }

    /// The same for this node.
    pub fn has_recent_own_overload(&self) -> bool {
        self.remaining_overload_ticks > 0
    }

    /// Returns the wall time of `node` in its last message.
    pub fn get_send_time_ms(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.sent_at_ms)
    }

    /// Also makes the next flush send `node` a message.
    pub fn record_connection(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_disconnected = false;
            peer.round_trip.record_connection();
        }
        self.mark_due(node);
    }

    pub fn record_disconnection(&mut self, node: NodeId, now: Now) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.last_contact, peer.disconnection, peer.is_disconnected) = (None, Some(now.instant), true);
        }
    }

    /// Whether the connection to `node` has closed, and no message of it has arrived since.
    pub fn is_disconnected(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_disconnected && peer.last_contact.is_none())
    }

    /// Returns the peers whose last messages arrived just after their disconnection, and so made them seem alive.
    pub fn take_late_disconnections(&mut self, now: Now, tick_interval: Duration) -> Vec<NodeId> {
        let late_nodes = self.peers.iter_mut().filter_map(|(&node, peer)| {
            let disconnection = peer.disconnection.take_if(|instant| now.instant >= *instant + 2 * tick_interval)?;
            peer.last_contact.take_if(|instant| *instant < disconnection + tick_interval / 2).map(|_| node)
        });
        late_nodes.collect()
    }

    /// Extrapolates the wall clock of `node` if its last message is at most `max_age` old.
    pub fn estimate_wall_time_ms(&self, node: NodeId, now: Now, max_age: Duration) -> Option<u64> {
        let peer = self.peers.get(&node)?;
        let age = now.instant.saturating_duration_since(peer.last_contact?);
        peer.clock.estimate_time_ms(now.instant).filter(|_| age <= max_age)
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_member).map(|(&node, _)| node)
    }
}

/// Returns the ticks for which a node counts as recently overloaded, after a tick with `report`.
fn count_overload_ticks(remaining_ticks: usize, report: Option<FitnessReport>) -> usize {
    if report.is_some_and(|report| report.is_overloaded()) {
        2 * LEASE_TICKS
    } else {
        remaining_ticks.saturating_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Append, AppendResponse};

    const PEER: NodeId = NodeId(1);

    /// Returns the shard of each message that a flush sends.
    fn flush_shards(peers: &mut Peers) -> Vec<u32> {
        let mut shards = Vec::new();
        let collect_shards = |event| {
            let Event::SendToPeer { message, .. } = event else { panic!("a flush emits only messages") };
            shards.extend(PeerMessage::decode(message).unwrap().messages.iter().map(|message| message.shard));
        };
        peers.flush(
            Now { instant: Instant::now(), wall_time_ms: 1 },
            |_, _| IncarnationHeader::default(),
            collect_shards,
        );
        shards
    }

    #[test]
    fn deferred_entries_wait_for_their_own_shard_another_append_or_their_ticks() {
        let build_append = |shard| ShardMessage { shard, term: 1, body: Some(Body::Append(Append::default())) };
        let build_response =
            |shard| ShardMessage { shard, term: 1, body: Some(Body::AppendResponse(AppendResponse::default())) };
        let mut peers = Peers::default();
        peers.set_members(&[PEER].into());
        for (urgent_message, expected_shards) in [(build_response(1), [1, 1]), (build_append(2), [1, 2])] {
            peers.defer_message(PEER, build_append(1));
            peers.send_message(PEER, urgent_message);
            assert_eq!(flush_shards(&mut peers), expected_shards);
        }

        peers.defer_message(PEER, build_append(1));
        for _ in 0..HEARTBEAT_TICKS {
            peers.send_message(PEER, build_response(2));
            assert_eq!(flush_shards(&mut peers), [2]);
            peers.tick();
        }
        assert_eq!(flush_shards(&mut peers), [1]);
    }
}

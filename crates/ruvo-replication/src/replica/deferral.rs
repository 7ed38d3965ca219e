//! At low rates, a leader sends at once only to the followers that complete a quorum. At any rate, it leaves out a
//! withdrawn follower.
//!
//! The messages for the others wait for up to three ticks, or until the quorum is late. Packets and syncs, not bytes,
//! are the cost of a small shard. `journal/sparse-traffic.md` has the measurements.

use std::time::{Duration, Instant};

use raft::ProgressState;
use ruvo_protocol::NodeId;

use super::Replica;
use super::hedging::Demand;
use crate::context::{Context, QuorumDeadline};

/// The entries that a follower may lack before it gets them at once.
const MAX_DEFERRED_BYTES: u64 = 128 << 10;
/// Bounds how long a quorum may take before the other followers are asked too.
const MIN_TIMEOUT: Duration = Duration::from_millis(2);
const MAX_TIMEOUT: Duration = Duration::from_millis(25);
/// A quorum that is further away is always late.
pub(super) const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(12);

/// The state of a leader, for one term.
#[derive(Default)]
pub(super) struct Deferral {
    /// The followers whose messages wait, during one proposal or read.
    nodes: Vec<NodeId>,
    /// Whether messages were deferred since the last flush.
    has_new_request: bool,
    oldest_request: Option<Request>,
    /// A moving average of the time that a quorum takes.
    mean_latency: Duration,
    /// The proposals and reads of the previous tick and of this one.
    request_counts: [u32; 2],
}

/// What had no quorum yet at `start`.
struct Request {
    start: Instant,
    last_index: u64,
    read_batch_id: Option<u64>,
}

impl Deferral {
    pub fn tick(&mut self) {
        self.request_counts = [self.request_counts[1], 0];
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    /// Whether most quorums are late, so that deferring saves nothing.
    pub fn is_quorum_slow(&self) -> bool {
        self.usual_latency() >= MAX_TIMEOUT
    }

    /// The time that a quorum takes, with a margin.
    pub fn usual_latency(&self) -> Duration {
        self.mean_latency + MIN_TIMEOUT
    }
}

impl Replica {
    /// Sends the messages that wait, because the quorum is late. The next requests avoid the followers that were.
    pub fn handle_late_quorum(&mut self, context: &mut Context) {
        let last_index = self.log().last_index();
        for node in Vec::from_iter(self.list_other_members()) {
            let (matched_index, is_paused) = (self.raft.get_progress(node).matched, self.raft.are_appends_paused(node));
            let Some(follower) = self.find_follower(node) else { return };
            if !follower.is_deferred && (matched_index < last_index || follower.silent_ticks > 0) {
                follower.timeout_count += 1;
            }
            follower.requested_index = if is_paused { follower.requested_index } else { last_index };
            context.peers.mark_due_if_waiting(node);
        }
        let has_substitute = self.find_deferred_follower().is_some();
        if let Some(leadership) = &mut self.leadership {
            has_substitute.then(|| leadership.hedging.record_late_quorum());
            leadership.deferral.oldest_request = None;
            leadership.deferral.mean_latency =
                MAX_TIMEOUT.min(leadership.deferral.mean_latency * 5 / 4 + MIN_TIMEOUT / 8);
        }
    }

    /// Calls `request`, which sends an entry or a read to every follower, and defers the messages that can wait.
    pub(super) fn request_quorum(&mut self, context: &mut Context, request: impl FnOnce(&mut Self, &mut Context)) {
        let demand = self.update_log_only_voters(context);
        let nodes = self.select_deferred_followers(demand, context);
        let Some(leadership) = &mut self.leadership else { return };
        leadership.followers.iter_mut().for_each(|(node, follower)| follower.is_deferred = nodes.contains(node));
        leadership.deferral.request_counts[1] += 1;
        leadership.hedging.record_request();
        leadership.deferral.nodes = nodes;
        request(self, context);
        if let Some(leadership) = &mut self.leadership {
            leadership.deferral.has_new_request |= !std::mem::take(&mut leadership.deferral.nodes).is_empty();
        }
    }

    /// Moves the deadline to the oldest request that has deferred messages and no quorum.
    pub(super) fn update_quorum_deadline(&mut self, context: &mut Context) {
        let (commit_index, last_index, read_batch_id) =
            (self.commit_index(), self.log().last_index(), self.reads.running_batch_id());
        let Some(deferral) = self.leadership.as_mut().map(|leadership| &mut leadership.deferral) else { return };
        let completed = deferral.oldest_request.take_if(|request| {
            request.last_index <= commit_index && request.read_batch_id.is_none_or(|id| Some(id) != read_batch_id)
        });
        if let Some(request) = &completed {
            deferral.mean_latency =
                (deferral.mean_latency * 7 + context.instant.saturating_duration_since(request.start)) / 8;
            context.quorum_deadlines.remove(&(self.shard, QuorumDeadline::Deferral));
        }
        let has_new_request = std::mem::take(&mut deferral.has_new_request);
        let is_waiting = commit_index < last_index || read_batch_id.is_some();
        if deferral.oldest_request.is_none() && is_waiting && (has_new_request || completed.is_some()) {
            deferral.oldest_request = Some(Request { start: context.instant, last_index, read_batch_id });
            let timeout = MAX_TIMEOUT.min(deferral.mean_latency * 2 + MIN_TIMEOUT);
            context.quorum_deadlines.insert((self.shard, QuorumDeadline::Deferral), context.instant + timeout);
        }
    }

    fn select_deferred_followers(&self, demand: Option<Demand>, context: &Context) -> Vec<NodeId> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        let withdrawn_followers = leadership.followers.iter().filter_map(|(&node, follower)| {
            (!follower.needs_commit_notification && self.is_withdrawn(node, context)).then_some(node)
        });
        if let Some(demand) = demand {
            return withdrawn_followers.chain(self.list_unasked_followers(demand)).collect();
        }
        let request_count = leadership.deferral.request_counts.into_iter().fold(0, u32::max);
        // Then this leader is not part of its own quorum.
        let is_disk_behind = self.raft.persisted_index() < self.commit_index();
        if request_count >= context.options.max_deferring_requests_per_tick
            || self.is_changing_members()
            || is_disk_behind
        {
            return withdrawn_followers.collect();
        }
        let is_eligible = |&node: &NodeId| self.is_healthy(node) && !self.is_withdrawn(node, context);
        let mut followers = Vec::from_iter(self.list_other_members().filter(is_eligible));
        let is_distant =
            |&node: &NodeId| context.peers.estimate_round_trip(node).is_some_and(|it| it > MAX_NEAR_ROUND_TRIP);
        // A follower with devices gets every entry at once anyway.
        followers.sort_by_key(|node| {
            let follower = &leadership.followers[node];
            (!follower.needs_commit_notification, is_distant(node), follower.timeout_count)
        });
        let quorum = raft::majority(leadership.followers.len() + 1);
        // A distant quorum is always late, and a nearer follower may be among the deferred ones.
        if followers.iter().take(quorum - 1).any(is_distant) {
            return withdrawn_followers.collect();
        }
        followers
            .into_iter()
            .skip(quorum - 1)
            .filter(|&node| self.can_follower_wait(node))
            .chain(withdrawn_followers)
            .collect()
    }

    pub(super) fn can_follower_wait(&self, node: NodeId) -> bool {
        let progress = self.raft.get_progress(node);
        self.leadership.as_ref().is_some_and(|leadership| !leadership.followers[&node].needs_commit_notification)
            && progress.state == ProgressState::Replicate
            && progress.matched >= self.log().base().index
            && self.log().count_bytes_after(progress.matched) < MAX_DEFERRED_BYTES
    }
}

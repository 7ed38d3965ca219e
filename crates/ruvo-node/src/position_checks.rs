//! Gives each destination the positions of its last answers, also while nothing is forwarded to it.
//!
//! A destination that was rolled back would otherwise hide the loss of acknowledged sends until its next batch.

use std::ops::Bound;
use std::time::{Duration, Instant};

use ruvo_protocol::NodeId;
use ruvo_shard::format::{CheckPosition, command};

use crate::node::Node;
use crate::peer_wire::{PositionCheck, peer_message};

/// A node addresses one destination in this time, so its idle traffic does not grow with the cluster.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct PositionChecks {
    /// Excludes the first hash of the last destination.
    start: Bound<u64>,
    next_check_at: Instant,
}

impl PositionChecks {
    pub fn new(now: Instant) -> Self {
        Self { start: Bound::Unbounded, next_check_at: now + CHECK_INTERVAL }
    }
}

impl Node {
    pub(crate) fn send_due_position_check(&mut self) {
        let checks = &mut self.position_checks;
        if self.now.instant < checks.next_check_at {
            return;
        }
        checks.next_check_at = self.now.instant + CHECK_INTERVAL;
        let sources = self.replicas.values().filter(|replica| replica.is_forwarding());
        let sources = sources.map(|replica| replica.shard.destination_positions());
        let find_hash =
            |start| sources.clone().flat_map(|it| it.range((start, Bound::Unbounded)).next()).map(|it| *it.0).min();
        let Some(first_hash) = find_hash(checks.start).or_else(|| find_hash(Bound::Unbounded)) else { return };
        checks.start = Bound::Excluded(first_hash);
        let positions = sources.flat_map(|positions| positions.get(&first_hash)).copied().collect();
        let key = self.find_route_key(first_hash);
        self.send_to_leader(key, peer_message::Kind::PositionCheck(PositionCheck { first_hash, positions }));
    }

    /// Logs a position only if it seems lost, so that an idle shard writes nothing. Applying the entry decides.
    pub(crate) fn handle_position_check(&mut self, source: NodeId, check: PositionCheck) {
        let key = self.find_route_key(check.first_hash);
        let Some(shard_id) = self.find_led_shard(check.first_hash) else { return self.send_leader_hint(source, key) };
        let shard = &self.replicas[&shard_id].shard;
        // Only a shard with a branch has the feature version of that command.
        let positions = check.positions.into_iter().filter(|_| shard.history_position().is_some());
        for position in positions.filter(|&position| shard.has_lost_answer(position)) {
            let check = CheckPosition { shard_hash: check.first_hash, answer: Some(position) };
            self.submissions.submit(key, command::Kind::CheckPosition(check), self.now.instant);
        }
    }
}

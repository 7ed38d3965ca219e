//! Gives each destination the positions of its last answers, also while nothing is forwarded to it.
//!
//! A destination that was rolled back would otherwise hide the loss of acknowledged sends until its next batch.

use std::time::{Duration, Instant};

use ruvo_protocol::wire::HistoryPosition;
use ruvo_protocol::{NodeId, ShardId, extract_generation};
use ruvo_replication::is_recovered_epoch;
use ruvo_shard::format::{CheckPosition, DestinationPosition, command};

use super::ShardsView;
use crate::peer_wire::{PositionCheck, peer_message};

/// A node addresses one destination in this time, so its idle traffic does not grow with the cluster.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// No history includes this position.
const UNREACHABLE_POSITION: HistoryPosition = HistoryPosition { branch_id: 0, index: u64::MAX };

pub struct PositionChecks {
    /// The first hash of the last destination.
    checked_hash: Option<u64>,
    next_check_at: Instant,
}

impl PositionChecks {
    pub fn new(now: Instant) -> Self {
        Self { checked_hash: None, next_check_at: now + CHECK_INTERVAL }
    }
}

impl ShardsView<'_> {
    pub fn send_due_position_check(&mut self) {
        let checks = &mut self.state.position_checks;
        if self.context.now.instant < checks.next_check_at {
            return;
        }
        checks.next_check_at = self.context.now.instant + CHECK_INTERVAL;
        let sources = self.state.replicas.values().filter(|replica| replica.is_forwarding());
        let find_hash = |start_hash, split_hash| {
            sources.clone().filter_map(|source| source.shard.find_next_destination(start_hash, split_hash)).min()
        };
        // The destination may have split since its answer, so the next shard of the map may have that answer too.
        let next_hash = checks.checked_hash.and_then(|hash| {
            find_hash(hash.checked_add(1)?, self.context.cluster_map.find_range(hash).last.checked_add(1))
        });
        let Some(first_hash) = next_hash.or_else(|| find_hash(0, None)) else { return };
        checks.checked_hash = Some(first_hash);
        let positions = sources.flat_map(|source| source.shard.list_destination_positions(first_hash)).collect();
        let key = self.state.find_route_key(first_hash, &self.context.cluster_map);
        self.send_to_leader(key, peer_message::Kind::PositionCheck(PositionCheck { first_hash, positions }));
    }

    /// Dates the `answer` that this node is about to give. A first epoch needs no time, since it precedes all others.
    pub(super) fn set_answer_time(&self, answer: &mut DestinationPosition) {
        if is_recovered_epoch(answer.epoch) {
            answer.answered_at_s = self.context.now.wall_time_ms / 1000;
        }
    }

    /// Gives the leader the proof that it lacks this replica's entries. The replica is copied to a file, and rejoins.
    pub fn discard_diverged_replica(&mut self, shard_id: ShardId) {
        tracing::error!(%shard_id, "the leader has other entries at this replica's log positions");
        let replica = &self.state.replicas[&shard_id];
        let key = replica.get_route_key();
        let positions = vec![DestinationPosition {
            epoch: replica.shard.epoch(),
            position: replica.shard.history_position(),
            answered_at_s: 0,
        }];
        self.send_to_leader(key, peer_message::Kind::PositionCheck(PositionCheck { first_hash: key.0, positions }));
        self.context.replication.discard_replica(shard_id);
    }

    /// Logs a position only if it seems lost, so that an idle shard writes nothing. Applying the entry decides.
    pub fn handle_position_check(&mut self, source: NodeId, check: PositionCheck) {
        let key = self.state.find_route_key(check.first_hash, &self.context.cluster_map);
        let Some(shard_id) = self.state.find_led_shard(check.first_hash) else {
            return self.send_leader_hint(source, key);
        };
        let shard = &self.state.replicas[&shard_id].shard;
        // A shard without a branch has no positions to compare.
        let positions = check.positions.into_iter().filter(|_| shard.history_position().is_some());
        // A generation is the Unix time of the recovery that started it.
        let recovered_at_s = extract_generation(self.context.replication.replica_status(shard_id).term);
        // A first epoch precedes every other, so any answer from a recovered one is lost, even if the source knows no other.
        let is_later_epoch = |answer: DestinationPosition| {
            (is_recovered_epoch(answer.epoch) && !is_recovered_epoch(shard.epoch()))
                || shard.has_missed_epoch(answer, recovered_at_s)
        };
        let proof =
            DestinationPosition { epoch: shard.epoch(), position: Some(UNREACHABLE_POSITION), answered_at_s: 0 };
        for answer in positions {
            let covered_until_s = answer.answered_at_s.max(self.context.now.wall_time_ms / 1000);
            let answer = if is_later_epoch(answer) { proof } else { answer };
            if !shard.has_lost_answer(answer) {
                continue;
            }
            let check = CheckPosition { shard_hash: check.first_hash, answer: Some(answer), covered_until_s };
            self.state.submissions.submit(key, command::Kind::CheckPosition(check), self.context.now.instant);
        }
    }
}

#[cfg(test)]
mod tests {
    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::{ClusterId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::routing::build_nodes;
    use crate::shards::log_writer::encode_entry;
    use crate::{Effect, Node, NodeConfig};

    /// Runs `nodes` for 10 s of virtual time, without faults.
    fn run_nodes(nodes: &mut [Node], now: &mut Now) {
        for source in (0..nodes.len()).cycle().take(2_000) {
            *now = Now { instant: now.instant + Duration::from_millis(5), wall_time_ms: now.wall_time_ms + 5 };
            nodes[source].handle_timeout(*now);
            nodes[source].flush(*now).unwrap();
            while let Some(effect) = nodes[source].poll_effect() {
                match effect {
                    Effect::RunJob(job) => nodes[source].handle_job_result(job.run(), *now),
                    Effect::SendToPeer { node_id, frame } => {
                        nodes[node_id.0 as usize].handle_peer_frame(NodeId(source as u32), frame, *now);
                    }
                    _ => {}
                }
            }
        }
    }

    fn start_nodes() -> ([Node; 3], Now) {
        let mut now = Now { instant: Instant::now(), wall_time_ms: 1 << 40 };
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(86_400));
        let map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let mut nodes = [0, 1, 2].map(|index| {
            let config = NodeConfig { node_id: NodeId(index), cluster_map: map.clone(), options: Default::default() };
            let disk = SimulatedDisk::new(index.into());
            Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
            Node::open(config, disk.open().unwrap(), now, [index as u8; 32]).unwrap()
        });
        run_nodes(&mut nodes, &mut now);
        (nodes, now)
    }

    /// Gives the leader of shard 0 each answer, an epoch and a time, and returns whether each starts an epoch.
    fn check_answers<const N: usize>(answers: [(u64, u64); N]) -> [bool; N] {
        let ((mut nodes, mut now), shard_id) = (start_nodes(), ShardId(0));
        answers.map(|(epoch, answered_at_s)| {
            let mut leader =
                nodes.iter_mut().map(Node::shards).find(|it| it.state.replicas[&shard_id].is_leader).unwrap();
            let shard = &leader.state.replicas[&shard_id].shard;
            let (previous_epoch, position) = (shard.epoch(), shard.history_position());
            let positions = vec![DestinationPosition { epoch, position, answered_at_s }];
            leader.handle_position_check(NodeId(1), PositionCheck { first_hash: 0, positions });
            run_nodes(&mut nodes, &mut now);
            let epoch = nodes[0].shards().state.replicas[&shard_id].shard.epoch();
            is_recovered_epoch(epoch) && epoch != previous_epoch
        })
    }

    #[test]
    fn answer_from_a_recovered_epoch_ends_a_first_epoch_only() {
        assert_eq!(check_answers([(u64::MAX, 0); 2]), [true, false]);
    }

    #[test]
    fn return_to_an_epoch_that_a_recovery_has_lost_starts_one_epoch() {
        let start_s = (1 << 40) / 1000;
        let (earlier, later) = ((u64::MAX - 1, start_s), (u64::MAX - 2, start_s + 25));
        assert_eq!(check_answers([(u64::MAX, 0), earlier, later, later]), [true, false, true, false]);
    }

    #[test]
    fn replica_with_another_branch_at_the_same_log_position_starts_an_epoch_and_rejoins() {
        let ((mut nodes, mut now), shard_id) = (start_nodes(), ShardId(0));
        let follower = nodes.iter_mut().map(Node::shards).find(|it| !it.state.replicas[&shard_id].is_leader).unwrap();
        follower.state.get_shard_mut(shard_id).apply_entry(encode_entry([command::Kind::StartBranch(7)])).unwrap();
        let mut leader = nodes.iter_mut().map(Node::shards).find(|it| it.state.replicas[&shard_id].is_leader).unwrap();
        leader.propose_commands(shard_id, &encode_entry([command::Kind::RequireFeatureVersion(1)])).unwrap();
        run_nodes(&mut nodes, &mut now);

        let expected_position = nodes[0].shards().state.replicas[&shard_id].shard.history_position();
        for node in &mut nodes {
            let (status, shard) = (node.status(), &node.shards().state.replicas[&shard_id].shard);
            assert!(status.ready && is_recovered_epoch(shard.epoch()), "{status:?}");
            assert_eq!(shard.history_position(), expected_position);
        }
    }
}

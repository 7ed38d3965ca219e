//! Obtains the authority that a replica needs to start an epoch, or a majority to resume after a reboot.
//! A map that the node merely has gives none.
//!
//! | Group | Authority |
//! |---|---|
//! | A shard | A linearizable read of the controller, which starts after the replica has asked. The leader first asks every node for a newer map. After a reboot, up to a third of them may stay silent |
//! | The controller | A majority of its disks, `--bootstrap` or `restore`, once every node has answered without a newer map |

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rand::RngExt;
use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, Message, Outbox, Placement, REPLICA_COUNT, ShardInfo};
use ruvo_protocol::{NodeId, Now, ShardId, extract_generation};
use ruvo_replication::{
    Confirmation, ConfirmationRequest, ForceRecoveryError, RecoveryPlan, RecoveryScope, RecoveryWaitReason,
    ReplicaCondition,
};

use super::reconciliation::build_configuration;
use super::{Control, ControlView};
use crate::context::Context;
use crate::timing::{CONFIRMATION_RETRY_INTERVAL, MAP_READ_TIMEOUT};

/// Added to that for each node, since all of them may ask the controller, and the controller asks all of them.
const RETRY_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);

/// The confirmation of a reboot waits this much longer than one retry interval for the silent nodes.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// It then continues if at most one in this many nodes is silent. To hide a move, all others would need old disks. A shard that
/// has lost disks has no such exception: empty disks hide a move too, and its epoch would replace the intact replicas.
const NODES_PER_SILENT_NODE: usize = 3;

/// The questions that are under way.
#[derive(Default)]
pub struct Confirmations {
    /// For the shards whose majority has only rebooted, to the controller's leader.
    reboot_read: Option<MapQuery>,
    /// The same for the other shards, which may wait for more nodes.
    read: Option<MapQuery>,
    /// For the controller's group, to every node.
    poll: Option<MapQuery>,
    /// For the reads of shards, from the controller's leader to every node.
    leader_poll: Option<MapQuery>,
}

struct MapQuery {
    nonce: u64,
    requests: Vec<ConfirmationRequest>,
    /// Whether one of those shards may have lost entries.
    is_recovery: bool,
    /// Whether the leader's poll has had a read for more than a reboot.
    has_strict_read: bool,
    started_at: Instant,
    retry_at: Instant,
    answered_nodes: BTreeSet<NodeId>,
    /// The highest version in an answer.
    version: u64,
    /// From the answers of the controller's leader.
    placements: Vec<Placement>,
}

impl Confirmations {
    pub fn handle_answer(&mut self, source: NodeId, nonce: u64, version: u64, mut placements: Vec<Placement>) {
        let queries = [&mut self.reboot_read, &mut self.read, &mut self.poll, &mut self.leader_poll];
        for query in queries.into_iter().flatten().filter(|query| query.nonce == nonce) {
            query.record_answer(source, version);
            query.placements.append(&mut placements);
        }
    }

    /// Returns a node without whose answer the controller's group does not start, or its leader confirms nothing.
    pub fn find_awaited_node(&self, map: &ClusterMap, now: Instant) -> Option<NodeId> {
        let leader_poll = self
            .leader_poll
            .as_ref()
            .filter(|it| !it.is_expired(map, now) && !it.has_enough_answers(!it.has_strict_read, map, now));
        self.poll.as_ref().or(leader_poll)?.list_silent_nodes(map).next()
    }
}

impl MapQuery {
    fn new(requests: Vec<ConfirmationRequest>, nonce: u64, now: Instant) -> Self {
        let (is_recovery, has_strict_read, answered_nodes, version, placements) = Default::default();
        Self {
            nonce,
            requests,
            is_recovery,
            has_strict_read,
            started_at: now,
            retry_at: now,
            answered_nodes,
            version,
            placements,
        }
    }

    fn record_answer(&mut self, source: NodeId, version: u64) {
        self.answered_nodes.insert(source);
        self.version = self.version.max(version);
    }

    fn list_silent_nodes(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        map.list_members().map(|node| node.node_id).filter(|node_id| !self.answered_nodes.contains(node_id))
    }

    /// Whether the leader may answer a read. The shard's own survey then waits for the nodes that matter to it.
    fn has_enough_answers(&self, is_reboot: bool, map: &ClusterMap, now: Instant) -> bool {
        let has_waited = now >= self.started_at + compute_retry_interval(map) + GRACE_PERIOD;
        let has_few_silent_nodes =
            || self.list_silent_nodes(map).count() * NODES_PER_SILENT_NODE <= map.list_members().count();
        !self.may_miss_majority(map) || (is_reboot && has_waited && has_few_silent_nodes())
    }

    /// Whether the silent nodes could be a shard's majority. With enough zones, no zone has two of its replicas.
    fn may_miss_majority(&self, map: &ClusterMap) -> bool {
        let active_zones = BTreeSet::from_iter(map.nodes.iter().filter(|it| it.is_active()).map(|it| &it.zone));
        let mut silent_zones = self.list_silent_nodes(map).filter_map(|id| Some(&map.find_node(id)?.zone));
        let first_zone = silent_zones.next();
        silent_zones.any(|zone| Some(zone) != first_zone || active_zones.len() < REPLICA_COUNT)
    }

    /// Whether the answers are too old for the repetition of the request that has started the query.
    fn is_expired(&self, map: &ClusterMap, now: Instant) -> bool {
        now >= self.started_at + compute_retry_interval(map) + MAP_READ_TIMEOUT
    }

    /// Returns whether the question is due, and then schedules its repetition.
    fn start_attempt(&mut self, map: &ClusterMap, now: Instant) -> bool {
        let is_due = self.retry_at <= now;
        if is_due {
            self.retry_at = now + compute_retry_interval(map);
        }
        is_due
    }

    fn query_silent_nodes(&mut self, map: &ClusterMap, now: Instant, outbox: &mut Outbox) {
        if self.start_attempt(map, now) {
            let message = Message::QueryVersion { nonce: self.nonce };
            outbox.extend(self.list_silent_nodes(map).map(|node_id| (node_id, message.clone())));
        }
    }
}

fn compute_retry_interval(map: &ClusterMap) -> Duration {
    CONFIRMATION_RETRY_INTERVAL + RETRY_INTERVAL_PER_NODE * map.nodes.len() as u32
}

impl Control {
    pub fn find_awaited_node(&self, context: &Context) -> Option<NodeId> {
        self.confirmations.find_awaited_node(&context.cluster_map, context.now.instant)
    }
}

impl ControlView<'_> {
    /// Asks for confirmations, and passes on those that are complete. The replicas must have observed the present map.
    pub(super) fn advance_confirmations(&mut self) {
        let requests = self.context.replication.list_confirmation_requests();
        let (controller_requests, shard_requests): (_, Vec<_>) =
            requests.partition(|it| it.shard == CONTROLLER_SHARD_ID);
        let (reboot_requests, other_requests) = shard_requests.into_iter().partition(|it| it.is_reboot);
        self.advance_read(reboot_requests, true);
        self.advance_read(other_requests, false);
        self.advance_poll(controller_requests);
    }

    fn advance_read(&mut self, mut requests: Vec<ConfirmationRequest>, is_reboot: bool) {
        let (map, now, confirmations) =
            (&self.context.cluster_map, self.context.now.instant, &mut self.state.confirmations);
        let read = if is_reboot { &mut confirmations.reboot_read } else { &mut confirmations.read };
        read.take_if(|read| requests.is_empty() || now >= read.started_at + MAP_READ_TIMEOUT);
        if let Some(read) = read.take_if(|read| !read.answered_nodes.is_empty() && read.version <= map.version) {
            requests.retain(|request| !read.requests.contains(request));
            for request in read.requests {
                if let Some(shard) = map.find_group(request.shard).filter(|shard| shard.parent_version.is_none()) {
                    self.context
                        .replication
                        .confirm_recovery(request, build_shard_confirmation(map, shard, &read.placements));
                }
            }
        }
        let Some(leader_id) = map.controller_leader.filter(|_| !requests.is_empty()) else { return };
        let read = read.get_or_insert_with(|| {
            let is_recovery = requests.iter().any(|request| request.starts_generation);
            MapQuery { is_recovery, ..MapQuery::new(requests, self.context.rng.random(), now) }
        });
        if read.start_attempt(map, now) {
            let (is_recovery, shard_ids) = (read.is_recovery, read.requests.iter().map(|it| it.shard).collect());
            self.state
                .outbox
                .push((leader_id, Message::ReadMap { nonce: read.nonce, is_recovery, is_reboot, shard_ids }));
        }
    }

    fn advance_poll(&mut self, mut requests: Vec<ConfirmationRequest>) {
        requests.retain(|request| {
            let wait_reason = self.context.replication.replica_status(request.shard).recovery_wait_reason;
            wait_reason == Some(RecoveryWaitReason::UnconfirmedMap) || self.state.map_store.is_restored
        });
        let (map, now, poll) =
            (&self.context.cluster_map, self.context.now.instant, &mut self.state.confirmations.poll);
        poll.take_if(|poll| poll.requests != requests);
        let Some(&request) = requests.first() else { return };
        let poll = poll.get_or_insert_with(|| MapQuery::new(requests, self.context.rng.random(), now));
        // One node of an existing cluster is enough to refute a bootstrap.
        let has_started = self.context.output.bootstrap_id.is_some();
        let is_complete = poll.list_silent_nodes(map).next().is_none() && poll.version <= map.version;
        let is_bootstrapped =
            self.context.replication.replica_status(request.shard).condition == ReplicaCondition::Bootstrapped;
        if is_complete || (has_started && is_bootstrapped) {
            let confirmation =
                Confirmation { nodes: map.controller.list_nodes().collect(), has_started, ..Confirmation::default() };
            self.context.replication.confirm_recovery(request, confirmation);
        } else {
            poll.query_silent_nodes(map, now, &mut self.state.outbox);
        }
    }

    /// Returns whether the controller's leader may answer a shard's read, and otherwise asks the silent nodes.
    ///
    /// A quorum on old disks passes every read, and only the nodes to which the shard has moved since can tell.
    pub(super) fn advance_leader_poll(&mut self, is_reboot: bool) -> bool {
        let (map, now, poll) =
            (&self.context.cluster_map, self.context.now.instant, &mut self.state.confirmations.leader_poll);
        poll.take_if(|poll| poll.is_expired(map, now));
        let poll = poll.get_or_insert_with(|| MapQuery::new(Vec::new(), self.context.rng.random(), now));
        poll.has_strict_read |= !is_reboot;
        let is_complete = poll.has_enough_answers(is_reboot, map, now) && poll.version <= map.version;
        if !is_complete {
            poll.query_silent_nodes(map, now, &mut self.state.outbox);
        }
        is_complete
    }

    pub fn force_recovery(
        &mut self,
        shard_id: ShardId,
        scope: RecoveryScope,
        dry_run: bool,
        now: Now,
    ) -> Result<RecoveryPlan, ForceRecoveryError> {
        let group = self.context.cluster_map.find_group(shard_id).filter(|_| !dry_run);
        if let Some(configuration) = group.and_then(|group| build_configuration(&self.context.cluster_map, group)) {
            self.context.replication.override_removal(shard_id, &configuration);
        }
        let next_shard = find_next_shard(&self.context.cluster_map, shard_id);
        self.context.replication.force_recovery(shard_id, scope, next_shard, dry_run, now)
    }
}

/// Returns the ID and the first hash of the next row after that of `shard_id` whose shard exists.
pub fn find_next_shard(map: &ClusterMap, shard_id: ShardId) -> Option<(ShardId, u64)> {
    let mut rows = map.shards.iter().skip_while(|row| row.shard_id != shard_id);
    let parent = build_configuration(map, rows.next()?).unwrap_or_default();
    let is_covered = |row: &ShardInfo| parent.range().is_some_and(|range| range.contains(row.first_hash));
    // A shard that has reached the version of a split and still has those hashes lacks that split in its history,
    // whatever the child has done since.
    let is_from_fork = |row: &ShardInfo| {
        // A row that release 0.1.0 has written has no `split_version`.
        let split_version = if row.split_version > 0 { row.split_version } else { row.configuration_version };
        split_version <= parent.version() && extract_generation(split_version) == extract_generation(parent.version())
    };
    let mut rows = rows.filter(|row| row.parent_version.is_none()).peekable();
    // The later rows in the shard's range are from that child's fork too, unless the shard's next version creates them.
    let has_fork = rows.peek().is_some_and(|row| is_from_fork(row));
    let can_be_child = |row: &ShardInfo| match row.split_version {
        0 => !is_from_fork(row),
        split_version => split_version == parent.version() + 1,
    };
    rows.find(|row| !has_fork || !is_covered(row) || can_be_child(row)).map(|row| (row.shard_id, row.first_hash))
}

/// `map` is as recent as the leader's, but may be from a fork. So the survey also asks the nodes of the leader's `placements`.
fn build_shard_confirmation(map: &ClusterMap, shard: &ShardInfo, placements: &[Placement]) -> Confirmation {
    let placements = placements.iter().filter(|it| it.shard_id == shard.shard_id);
    let next_shard = find_next_shard(map, shard.shard_id);
    Confirmation {
        nodes: shard.list_nodes().chain(placements.clone().flat_map(|it| it.nodes.iter().copied())).collect(),
        target_version: placements.map(|it| it.target_version).fold(shard.target_version, u64::max),
        has_started: shard.has_started,
        next_shard,
    }
}

#[cfg(test)]
mod tests {
    use prost::Message as _;
    use ruvo_controller::Policy;
    use ruvo_protocol::{ClusterId, HashRange};
    use ruvo_replication::Configuration;

    use super::*;
    use crate::routing::build_nodes;

    #[test]
    fn reboot_is_confirmed_without_a_third_of_the_nodes_and_an_epoch_waits_for_any_possible_majority() {
        let nodes = build_nodes(9, |index| index % 3);
        let map = ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(1), [0; 32], nodes, Policy::default());
        let start = Instant::now();
        let end = start + compute_retry_interval(&map) + GRACE_PERIOD;
        for (silent_count, is_reboot, now, is_expected) in [
            (1, false, start, true),
            (2, true, start, false),
            (3, true, end, true),
            (4, true, end, false),
            (2, false, start, false),
            (2, false, end, false),
            (3, false, end, false),
        ] {
            let mut poll = MapQuery::new(Vec::new(), 1, start);
            (silent_count..9).for_each(|index| poll.record_answer(NodeId(index), 0));
            assert_eq!(poll.has_enough_answers(is_reboot, &map, now), is_expected, "{silent_count}, {is_reboot}");
        }
    }

    #[test]
    fn confirmation_has_the_nodes_of_the_leader_although_a_forked_map_lacks_them() {
        let nodes = build_nodes(3, |index| index);
        let map = ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(1), [0; 32], nodes, Policy::default());
        let build_placement = |id| Placement { shard_id: ShardId(id), nodes: vec![NodeId(4 + id)], target_version: 9 };
        let confirmation = build_shard_confirmation(&map, &map.shards[0], &[0, 1].map(build_placement));
        assert_eq!((confirmation.nodes, confirmation.target_version), ([0, 1, 2, 4].map(NodeId).into(), 9));
    }

    #[test]
    fn next_shard_descends_from_no_split_that_the_parent_has_passed() {
        let nodes = build_nodes(3, |index| index);
        let mut map = ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(1), [0; 32], nodes, Policy::default());
        let unsplit_range = HashRange { first: 0, last: map.shards[3].first_hash - 1 };
        map.shards[0].configuration = Configuration::new(Some(unsplit_range), &map.shards[0].replicas).encode_to_vec();
        (map.shards[2].split_version, map.shards[2].configuration_version) = (9, 9);
        let recovered_version = 1 << ruvo_protocol::GENERATION_SHIFT;
        for (split_version, child_version, expected_index) in
            [(2, 9, 1), (1, 1, 3), (1, 9, 3), (1, recovered_version, 3), (0, 2, 1), (0, 1, 3)]
        {
            (map.shards[1].split_version, map.shards[1].configuration_version) = (split_version, child_version);
            let expected_row = &map.shards[expected_index];
            assert_eq!(find_next_shard(&map, ShardId(0)), Some((expected_row.shard_id, expected_row.first_hash)));
        }
        for split_version in [2, 0] {
            map.shards[2].split_version = split_version;
            assert_eq!(find_next_shard(&map, ShardId(0)), Some((map.shards[2].shard_id, map.shards[2].first_hash)));
        }
    }
}

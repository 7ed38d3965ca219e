//! The members and the hash range of a shard, and the steps from one set of voters to another.

use std::collections::BTreeSet;

use prost::Message;
use ruvo_protocol::{HashRange, NodeId, ShardId, extract_generation};
use serde::{Deserialize, Serialize};

use crate::LogPosition;
use crate::position::MAX_NUMBER;

/// The most voters that a shard can have.
pub const MAX_VOTER_COUNT: usize = 9;
/// In a group with log-only voters, each commit includes this many full replicas.
const COMMIT_FULL_REPLICA_COUNT: usize = 2;
/// The first version of a child whose parent had not changed since the bootstrap.
const MIN_CHILD_VERSION: u64 = 2;

/// The members and the hash range of one shard. It is replicated through the shard's log.
#[derive(Clone, PartialEq, Eq, Message, Serialize, Deserialize)]
pub struct Configuration {
    #[prost(uint64, tag = "1")]
    version: u64,
    #[prost(message, optional, tag = "2")]
    range: Option<Range>,
    /// In order of preference for leadership.
    #[prost(uint32, repeated, tag = "3")]
    voters: Vec<u32>,
    /// The other members.
    #[prost(uint32, repeated, tag = "4")]
    learners: Vec<u32>,
    /// The members that replace `voters`. They are committed before `is_joint` lets them vote, so that a recovery
    /// survey finds every node that may have campaigned.
    #[prost(uint32, repeated, tag = "5")]
    next_voters: Vec<u32>,
    /// A quorum needs a majority of `next_voters` too.
    #[prost(bool, tag = "6")]
    is_joint: bool,
    #[prost(uint32, repeated, tag = "7")]
    target_voters: Vec<u32>,
    #[prost(uint64, tag = "8")]
    target_version: u64,
    /// The splits of this shard, without those of its children, from the first to the last.
    #[prost(message, repeated, tag = "9")]
    splits: Vec<Split>,
    /// The index of the entry that introduced this version, or 0 if there is none or its leader did not record it.
    #[prost(uint64, tag = "10")]
    entry_index: u64,
    /// The term of that entry, or 0.
    #[prost(uint64, tag = "11")]
    #[serde(default)]
    entry_term: u64,
    /// The version that completed the last move, or 0 if there is none or its leader did not record it.
    #[prost(uint64, tag = "12")]
    #[serde(default)]
    move_version: u64,
    /// The members and target voters that keep only the log, and no state. A member never changes that role.
    #[prost(uint32, repeated, tag = "13")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    log_only_nodes: Vec<u32>,
}

/// A [`HashRange`] in Protobuf.
#[derive(Clone, Copy, PartialEq, Eq, Message, Serialize, Deserialize)]
pub(crate) struct Range {
    #[prost(fixed64, tag = "1")]
    pub first: u64,
    #[prost(fixed64, tag = "2")]
    pub last: u64,
}

/// The creation of a child shard.
#[derive(Clone, PartialEq, Eq, Message, Serialize, Deserialize)]
pub(crate) struct Split {
    #[prost(uint32, tag = "1")]
    pub child: u32,
    /// The entry in the parent's log. The child's log starts after it.
    #[prost(message, required, tag = "2")]
    pub position: LogPosition,
    #[prost(uint64, tag = "3")]
    version: u64,
    #[prost(message, required, tag = "4")]
    pub range: Range,
    #[prost(uint32, repeated, tag = "5")]
    voters: Vec<u32>,
    /// The child is from an entry that a recovery has lost, so this history only gives up its hashes.
    #[prost(bool, tag = "6")]
    pub is_repeated: bool,
    #[prost(uint32, repeated, tag = "7")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    log_only_nodes: Vec<u32>,
}

impl Configuration {
    /// Creates the first configuration of a shard. `voters` are in order of preference for leadership. `range` is
    /// `None` for a group that owns no hashes, and cannot split.
    pub fn new(range: Option<HashRange>, voters: &[NodeId]) -> Self {
        let voters = to_numbers(voters);
        Self { version: 1, range: range.map(Range::from), target_voters: voters.clone(), voters, ..Self::default() }
    }

    /// Like [`Self::new`], with further voters that keep only the log. They must be fewer than `full_voters`.
    pub fn new_with_log_only_voters(
        range: Option<HashRange>,
        full_voters: &[NodeId],
        log_only_voters: &[NodeId],
    ) -> Self {
        Self {
            log_only_nodes: to_numbers(log_only_voters),
            ..Self::new(range, &[full_voters, log_only_voters].concat())
        }
    }

    /// Creates the configuration of a shard that no longer exists. It is newer than any other, and has no members.
    pub fn new_retired() -> Self {
        Self { version: u64::MAX, ..Self::default() }
    }

    /// Increases with each change, also across epochs.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The hashes that the shard owns.
    pub fn range(&self) -> Option<HashRange> {
        self.range.map(HashRange::from)
    }

    /// The version of the latest target that a leader adopted, or 0.
    pub fn target_version(&self) -> u64 {
        self.target_version
    }

    /// The first known version with these voters, or 0 for those of the bootstrap. Unlike `version`, a recovery does not raise it.
    pub fn move_version(&self) -> u64 {
        self.move_version
    }

    /// Like [`Self::move_version`], but `version` if this is a configuration of the controller that version 0.1.0 has
    /// written. That drops the field together with `entry_term`, so 0 does not prove that these are the first voters.
    fn infer_move_version(&self) -> u64 {
        let is_unknown = self.range.is_none() && !self.is_initial() && (self.move_version, self.entry_term) == (0, 0);
        if is_unknown { self.version } else { self.move_version }
    }

    /// Whether former voters of the controller's group have started the epoch of `recovered`, without a majority of these
    /// voters. A shard needs no such check, since the controller records its confirmations.
    pub fn refutes(&self, recovered: &Self) -> bool {
        self.range.is_none()
            && extract_generation(recovered.version) > extract_generation(self.version)
            && recovered.infer_move_version() < self.move_version
            && self.could_commit_alone(|node| !recovered.has_voter(node))
            && recovered.is_valid()
    }

    /// Whether the members are exactly the voters of the target, in its order.
    pub fn is_settled(&self) -> bool {
        self.voters == self.target_voters && self.learners.is_empty() && self.next_voters.is_empty()
    }

    /// Whether `node` is a voter or a learner.
    pub fn has_member(&self, node: NodeId) -> bool {
        self.voters.contains(&node.0) || self.learners.contains(&node.0)
    }

    /// Whether `node` counts toward a quorum.
    pub fn has_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node.0) || (self.is_joint && self.next_voters.contains(&node.0))
    }

    /// Whether `node` keeps only the log. It then serves no device, and leads only until a full replica has that log.
    pub fn is_log_only(&self, node: NodeId) -> bool {
        self.log_only_nodes.contains(&node.0)
    }

    /// Returns how many of [`Self::list_voters`] keep only the log.
    pub fn count_log_only_voters(&self) -> usize {
        self.list_voters().filter(|&node| self.is_log_only(node)).count()
    }

    /// Lists the nodes that count toward a quorum, in order of preference for leadership.
    pub fn list_voters(&self) -> impl Iterator<Item = NodeId> {
        let incoming = if self.is_joint { &self.next_voters[..] } else { &[] };
        incoming.iter().chain(self.voters.iter().filter(|node| !incoming.contains(node))).copied().map(NodeId)
    }

    /// Lists the sets of which a quorum needs a majority: the previous and the next voters in a joint configuration.
    pub fn list_quorum_sets(&self) -> impl Iterator<Item = Vec<NodeId>> {
        self.list_voter_sets().take(1 + usize::from(self.is_joint))
    }

    /// Lists the members that are not voters.
    pub fn list_learners(&self) -> impl Iterator<Item = NodeId> {
        to_nodes(&self.learners).filter(|&node| !self.has_voter(node))
    }

    /// Lists the voters, then the learners.
    pub fn list_members(&self) -> impl Iterator<Item = NodeId> {
        self.list_voters().chain(self.list_learners())
    }

    /// Lists the shards that were split from this one, each with its first configuration.
    pub fn list_children(&self) -> impl Iterator<Item = (ShardId, Self)> {
        self.splits.iter().map(|split| (ShardId(split.child), split.build_child_configuration()))
    }

    /// Returns the index of the entry that created `child`, if that was split from this shard.
    pub fn find_split_index(&self, child: ShardId) -> Option<u64> {
        self.splits.iter().find(|split| split.child == child.0).map(|split| split.position.index)
    }

    /// Whether a shard can run with this configuration. Check it after decoding.
    pub fn is_valid(&self) -> bool {
        let is_valid_split = |split: &Split| {
            split.position.is_valid() && split.position.index > 0 && split.build_child_configuration().is_valid()
        };
        (1..=MAX_NUMBER).contains(&self.version)
            && self.range.is_none_or(|range| range.first <= range.last)
            && is_valid_voter_list(&self.voters)
            && is_valid_voter_list(&self.target_voters)
            && (self.learners.is_empty() || is_valid_voter_list(&self.learners))
            && self.learners.iter().all(|node| !self.voters.contains(node))
            && ((self.next_voters.is_empty() && !self.is_joint) || is_valid_voter_list(&self.next_voters))
            && to_nodes(&self.next_voters).all(|node| self.has_member(node))
            && self.splits.iter().all(is_valid_split)
            && [&self.voters, &self.next_voters, &self.target_voters]
                .into_iter()
                .all(|it| self.has_enough_full_voters(it))
    }

    /// Whether this is the configuration of the bootstrap, which no leader has changed.
    pub(crate) fn is_initial(&self) -> bool {
        self.version == 1
    }

    pub(crate) fn entry_position(&self) -> Option<LogPosition> {
        (self.entry_term > 0).then_some(LogPosition { term: self.entry_term, index: self.entry_index })
    }

    /// Whether a log of the same history that is committed through `position` must have the entry of this version.
    pub(crate) fn precedes(&self, position: LogPosition) -> bool {
        (1..=position.index).contains(&self.entry_index) || (1..position.term).contains(&self.entry_term)
    }

    /// Whether a log that ends at `position`, in no later generation, is too short to have the entry of this version.
    pub(crate) fn follows(&self, position: LogPosition) -> bool {
        position.index < self.entry_index && extract_generation(position.term) <= extract_generation(self.version)
    }

    pub(crate) fn set_entry_position(&mut self, position: LogPosition) {
        (self.entry_index, self.entry_term) = (position.index, position.term);
    }

    pub(crate) fn is_joint(&self) -> bool {
        self.is_joint
    }

    /// The voters before the change that is under way, if any.
    pub(crate) fn list_previous_voters(&self) -> impl Iterator<Item = NodeId> {
        to_nodes(&self.voters)
    }

    /// The voters after the change that is under way. Empty if there is none.
    pub(crate) fn list_next_voters(&self) -> impl Iterator<Item = NodeId> {
        to_nodes(&self.next_voters)
    }

    /// Lists the voters, and then the next voters if a change is under way.
    pub(crate) fn list_voter_sets(&self) -> impl Iterator<Item = Vec<NodeId>> {
        [&self.voters, &self.next_voters].into_iter().filter(|set| !set.is_empty()).map(|set| to_nodes(set).collect())
    }

    /// Whether a change of voters is under way.
    pub(crate) fn has_next_voters(&self) -> bool {
        !self.next_voters.is_empty()
    }

    /// Whether the voters are those of `previous`, in any order, and no change of them is under way.
    pub(crate) fn keeps_voters(&self, previous: &Self) -> bool {
        !self.has_next_voters() && BTreeSet::from_iter(&self.voters) == BTreeSet::from_iter(&previous.voters)
    }

    /// Whether `node` is a voter, or becomes one in the change that is under way.
    pub(crate) fn has_present_or_next_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node.0) || self.next_voters.contains(&node.0)
    }

    pub(crate) fn splits(&self) -> &[Split] {
        &self.splits
    }

    /// Whether the nodes that satisfy `is_included` are a quorum.
    pub(crate) fn is_quorum(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        count_spare_nodes(&self.voters, &is_included) >= 0
            && (!self.is_joint || count_spare_nodes(&self.next_voters, &is_included) >= 0)
    }

    /// Whether the nodes that satisfy `is_included` can commit entries: they are a quorum, with enough full replicas.
    pub(crate) fn can_commit(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        self.count_spare_voters(&self.voters, &is_included) >= 0
            && (!self.is_joint || self.count_spare_voters(&self.next_voters, &is_included) >= 0)
    }

    pub(crate) fn has_log_only_nodes(&self) -> bool {
        !self.log_only_nodes.is_empty()
    }

    /// Returns how many of the included `voters` may fail before they can commit nothing.
    fn count_spare_voters(&self, voters: &[u32], is_included: &impl Fn(NodeId) -> bool) -> isize {
        let spare_count = count_spare_nodes(voters, is_included);
        if !to_nodes(voters).any(|node| self.is_log_only(node)) {
            return spare_count;
        }
        let full_count = to_nodes(voters).filter(|&node| is_included(node) && !self.is_log_only(node)).count();
        spare_count.min(full_count as isize - COMMIT_FULL_REPLICA_COUNT as isize)
    }

    /// Whether the full replicas among `voters` are a quorum by themselves.
    fn has_enough_full_voters(&self, voters: &[u32]) -> bool {
        voters.is_empty() || count_spare_nodes(voters, &|node| !self.is_log_only(node)) >= 0
    }

    /// Whether the nodes that satisfy `is_included` could have committed entries without any other, in this
    /// configuration or in one that ends it.
    pub(crate) fn could_commit_alone(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        count_spare_nodes(&self.voters, &is_included) >= 0
            || (self.is_joint && count_spare_nodes(&self.next_voters, &is_included) >= 0)
    }

    /// Returns the configuration after this one, to be modified.
    fn build_successor(&self) -> Self {
        let move_version = self.infer_move_version();
        Self { version: self.version + 1, entry_index: 0, entry_term: 0, move_version, ..self.clone() }
    }

    /// Returns a successor with these members, and the range of the `logged` configuration, which describes the state.
    ///
    /// The `term` of a new generation puts the version above those of any lost history.
    pub(crate) fn build_recovered(&self, logged: &Self, term: u64) -> Self {
        let (version, move_version) = (term.max(self.version + 1), self.infer_move_version());
        Self { version, move_version, range: logged.range, splits: logged.splits.clone(), ..self.clone() }
    }

    /// Like [`Self::build_recovered`], but its entry, at `position`, also repeats the splits that `logged` lacks.
    pub(crate) fn build_recovered_with_splits(&self, logged: &Self, position: LogPosition) -> Self {
        let mut successor = self.build_recovered(logged, position.term);
        let Some(logged_range) = logged.range() else { return successor };
        let mut lost_splits = self.splits.iter().filter(|split| logged_range.contains(split.range.first)).peekable();
        if lost_splits.peek().is_some() {
            successor.range = self.range;
            successor.splits.extend(lost_splits.map(|split| Split { position, is_repeated: true, ..split.clone() }));
        }
        successor
    }

    /// Returns a successor with the hashes that the shard had at `position`, unless it has not split since.
    pub(crate) fn build_without_splits_after(&self, position: LogPosition) -> Option<Self> {
        let kept_count = self.splits.iter().position(|split| !position.includes(split.position))?;
        let mut successor = self.build_successor();
        successor.range = self.range.map(|range| Range { last: self.splits[kept_count].range.last, ..range });
        successor.splits.truncate(kept_count);
        Some(successor)
    }

    /// Returns the successor whose entry, at `position`, moves the hashes from `first_hash` on to `child`.
    pub(crate) fn build_split(&self, child: ShardId, first_hash: u64, position: LogPosition) -> Option<Self> {
        let Range { first, last } = self.range.filter(|range| range.first < first_hash && first_hash <= range.last)?;
        let mut successor = self.build_successor();
        successor.range = Some(Range { first, last: first_hash - 1 });
        let (version, range, voters) = (successor.version, Range { first: first_hash, last }, self.voters.clone());
        let log_only_nodes = self.log_only_nodes.iter().copied().filter(|node| voters.contains(node)).collect();
        successor.splits.push(Split {
            child: child.0,
            position,
            version,
            range,
            voters,
            is_repeated: false,
            log_only_nodes,
        });
        Some(successor)
    }

    /// Like [`Self::build_split`], for a `child` that exists already and whose configuration is unknown. The record gets the
    /// lowest version of any child, so that it never outranks that configuration and removes the child's replicas.
    pub(crate) fn build_lost_split(&self, child: ShardId, first_hash: u64, position: LogPosition) -> Option<Self> {
        let mut successor = self.build_split(child, first_hash, position)?;
        successor.splits.last_mut()?.version = MIN_CHILD_VERSION;
        Some(successor)
    }

    /// Returns the next step toward the newer of `target` and the adopted target, unless this is joint.
    ///
    /// `is_healthy` tells whether a member is current and keeps up.
    pub(crate) fn plan_step(&self, target: &Target, is_healthy: impl Fn(NodeId) -> bool) -> Option<Self> {
        let is_new_target = target.version > self.target_version;
        if self.is_joint || (self.is_settled() && !is_new_target) {
            return None;
        }
        let mut successor = self.build_successor();
        if is_new_target {
            (successor.target_version, successor.target_voters) = (target.version, target.voters.clone());
            let is_log_only = |&node: &u32| match self.has_member(NodeId(node)) {
                true => self.is_log_only(NodeId(node)),
                false => target.log_only_voters.contains(&node),
            };
            let nodes = BTreeSet::from_iter(self.voters.iter().chain(&target.voters).copied());
            successor.log_only_nodes = nodes.into_iter().filter(is_log_only).collect();
            if !successor.has_enough_full_voters(&successor.target_voters) {
                return None;
            }
        }
        let target_voters = &successor.target_voters;
        successor.learners = target_voters.iter().copied().filter(|node| !self.voters.contains(node)).collect();
        successor.next_voters.clear();
        if successor.learners.is_empty() && target_voters.len() == self.voters.len() {
            successor.voters = target_voters.clone();
            return Some(successor);
        }
        if is_new_target || successor.learners != self.learners {
            return Some(successor);
        }
        let is_ready = to_nodes(&self.learners).all(&is_healthy) && self.keeps_tolerance(target_voters, &is_healthy);
        if is_ready {
            (successor.next_voters, successor.is_joint) = (target_voters.clone(), !self.next_voters.is_empty());
        }
        (is_ready || !self.next_voters.is_empty()).then_some(successor)
    }

    /// Whether the next voters of this joint configuration tolerate as many more failures as the previous ones.
    pub(crate) fn can_complete_change(&self, is_healthy: impl Fn(NodeId) -> bool) -> bool {
        self.keeps_tolerance(&self.next_voters, &is_healthy)
    }

    /// Returns the successor of this joint configuration, with only the next voters or only the previous ones.
    ///
    /// No voter becomes a learner: it could have the longest log without being able to campaign.
    pub(crate) fn leave_joint(&self, is_completed: bool) -> Self {
        let voters = if is_completed { &self.next_voters } else { &self.voters }.clone();
        let mut successor = self.build_successor();
        successor.log_only_nodes.retain(|node| voters.contains(node) || self.target_voters.contains(node));
        let move_version = if is_completed { successor.version } else { successor.move_version };
        Self { voters, learners: Vec::new(), next_voters: Vec::new(), is_joint: false, move_version, ..successor }
    }

    /// Whether `next_voters` tolerate as many more failures as the voters, or as many as their number permits.
    fn keeps_tolerance(&self, next_voters: &[u32], is_healthy: &impl Fn(NodeId) -> bool) -> bool {
        let max_spare_count = self.count_spare_voters(next_voters, &|_| true);
        self.count_spare_voters(next_voters, is_healthy)
            >= self.count_spare_voters(&self.voters, is_healthy).clamp(0, max_spare_count)
    }
}

impl Split {
    pub fn build_child_configuration(&self) -> Configuration {
        let voters = Vec::from_iter(to_nodes(&self.voters));
        let log_only_nodes = self.log_only_nodes.clone();
        Configuration { version: self.version, log_only_nodes, ..Configuration::new(Some(self.range.into()), &voters) }
    }
}

/// The voters that the node wants a shard to have. The default is older than any configuration's.
#[derive(Default)]
pub(crate) struct Target {
    pub version: u64,
    voters: Vec<u32>,
    /// Those of `voters` that keep only the log if they join.
    log_only_voters: Vec<u32>,
}

impl Target {
    /// Panics unless all voters together are 1 to [`MAX_VOTER_COUNT`] distinct nodes.
    pub fn new(version: u64, full_voters: &[NodeId], log_only_voters: &[NodeId]) -> Self {
        let voters = [full_voters, log_only_voters].concat();
        let target = Self { version, voters: to_numbers(&voters), log_only_voters: to_numbers(log_only_voters) };
        assert!(is_valid_voter_list(&target.voters), "voters {voters:?} are not 1 to {MAX_VOTER_COUNT} distinct nodes");
        target
    }
}

impl From<HashRange> for Range {
    fn from(HashRange { first, last }: HashRange) -> Self {
        Self { first, last }
    }
}

impl From<Range> for HashRange {
    fn from(Range { first, last }: Range) -> Self {
        Self { first, last }
    }
}

/// Returns by how many the included `voters` exceed a majority.
fn count_spare_nodes(voters: &[u32], is_included: &impl Fn(NodeId) -> bool) -> isize {
    to_nodes(voters).filter(|&node| is_included(node)).count() as isize - raft::majority(voters.len()) as isize
}

fn is_valid_voter_list(voters: &[u32]) -> bool {
    (1..=MAX_VOTER_COUNT).contains(&voters.len()) && BTreeSet::from_iter(voters).len() == voters.len()
}

fn to_nodes(numbers: &[u32]) -> impl Iterator<Item = NodeId> {
    numbers.iter().copied().map(NodeId)
}

fn to_numbers(nodes: &[NodeId]) -> Vec<u32> {
    nodes.iter().map(|node| node.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn move_to(next_voters: [u32; 3]) -> Configuration {
        let first = Configuration::new(None, &[0, 1, 2].map(NodeId));
        Configuration { next_voters: next_voters.into(), ..first }.leave_joint(true)
    }

    fn recover(configuration: &Configuration) -> Configuration {
        let term = 1 << ruvo_protocol::GENERATION_SHIFT;
        let mut recovered = configuration.build_recovered(configuration, term);
        recovered.set_entry_position(LogPosition { term, index: 9 });
        recovered
    }

    #[test]
    fn earlier_voters_refute_no_recovery_whose_move_an_earlier_release_has_dropped() {
        let drop_fields = |it: Configuration| Configuration { move_version: 0, entry_index: 0, entry_term: 0, ..it };
        let earlier = move_to([3, 4, 2]);
        let later = Configuration { next_voters: vec![5, 6, 2], ..earlier.clone() }.leave_joint(true);
        assert!(!earlier.refutes(&recover(&drop_fields(later.clone()))));
        assert!(!earlier.refutes(&drop_fields(recover(&later))));
        assert!(later.refutes(&recover(&drop_fields(earlier))));
    }

    #[test]
    fn moved_controller_refutes_only_a_recovery_without_its_majority() {
        let first = Configuration::new(None, &[0, 1, 2].map(NodeId));
        assert!(move_to([3, 4, 2]).refutes(&recover(&first)));
        assert!(!move_to([3, 1, 2]).refutes(&recover(&first)));
        assert!(!first.refutes(&recover(&move_to([3, 4, 5]))));
    }
}

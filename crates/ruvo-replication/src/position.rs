//! Positions in a log, the generation that is part of each term, and the epochs of the generations.

use rand::RngExt;
pub(crate) use ruvo_protocol::extract_generation;
use ruvo_protocol::{GENERATION_SHIFT, NodeId};

use crate::StateDamage;
use crate::message::LogEntry;

/// A clock that is far ahead must leave room for later generations.
const MAX_CLOCK_GENERATION: u64 = 0xF000_0000;

/// A first term is below this, which keeps the terms of generation 0 at 4 bytes.
const MAX_FIRST_TERM: u64 = 1 << 27;

/// An election skips fewer terms than this.
const MAX_SKIPPED_TERM_COUNT: u64 = 1 << 12;
/// From this term of a generation on, elections skip none. That takes at least 500,000 elections on average.
const MAX_SKIPPING_TERM: u64 = 3 << (GENERATION_SHIFT - 2);

/// The epochs of generation 0 are below this, and all others are not.
const MIN_RECOVERED_EPOCH: u64 = 1 << 63;

/// No log reaches this index, and sums of indexes up to it do not overflow.
const MAX_INDEX: u64 = 1 << 62;

/// Separates the indexes of different nodes' incomplete states. A shard takes decades to commit this many entries.
const INCOMPLETE_INDEX_STEP: u64 = 1 << 42;

/// The indexes of complete derived states start here, above those of all incomplete states.
const MIN_DERIVED_INDEX: u64 = MAX_INDEX / 2;

/// The incomplete states below this rank are ordered only by node ID, as all were before 0.2.0.
const MIN_DAMAGE_RANK: u64 = MIN_DERIVED_INDEX / INCOMPLETE_INDEX_STEP / 2;

/// The low bits of a higher rank, which hold those of its node's ID.
const RANKED_NODE_BITS: u32 = 7;

/// The states from this rank on were salvaged from as many disks as their shard had voters.
const MIN_EXHAUSTIVE_RANK: u64 = MIN_DAMAGE_RANK + MIN_DAMAGE_RANK / 2;

/// The low bits of a derived state's index, which hold its node's ID.
const DERIVED_NODE_BITS: u32 = 19;

/// Terms, versions and the indexes in messages stay far from overflowing.
pub(crate) const MAX_NUMBER: u64 = u64::MAX - (1 << 40);

/// After the empty position, so that an empty disk is distinguishable from a shard that has no entries yet.
pub(crate) const BOOTSTRAP_POSITION: LogPosition = LogPosition { term: 1, index: 1 };

/// Identifies a log entry. The order is Raft's: the greater last position is the more up-to-date log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message, serde::Serialize, serde::Deserialize)]
pub struct LogPosition {
    /// The term of the leader that created the entry.
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// The index of the entry. An empty replica is at 0, and a bootstrapped one starts at 1.
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

impl LogPosition {
    /// Whether a log that ends here has had an entry. A bootstrap and a forced empty start both begin at index 1.
    pub(crate) fn has_entries(self) -> bool {
        self.index > BOOTSTRAP_POSITION.index
    }

    /// Whether a salvage or a restore has assigned this position to a state. No leader has committed such an entry.
    pub(crate) fn is_synthetic(self) -> bool {
        self.term == BOOTSTRAP_POSITION.term && self.has_entries()
    }

    /// Whether a log that ends here has an entry that a leader has created.
    pub(crate) fn has_leader_entries(self) -> bool {
        self.has_entries() && !self.is_synthetic()
    }

    /// Returns the index of the ancestor's copy if a state here was split from one, or 0 if that copy was incomplete.
    pub(crate) fn find_ancestor_index(self) -> Option<u64> {
        match self.index.checked_sub(MIN_DERIVED_INDEX) {
            _ if !self.is_synthetic() => None,
            Some(offset) => Some((offset >> DERIVED_NODE_BITS).saturating_sub(1)),
            None => (self.index < INCOMPLETE_INDEX_STEP).then_some(0),
        }
    }

    /// Returns the rank of the state if a log that ends here starts with an incomplete one.
    pub(crate) fn find_incomplete_rank(self) -> Option<IncompleteRank> {
        let divisor = if self.index < INCOMPLETE_INDEX_STEP { 1 << DERIVED_NODE_BITS } else { INCOMPLETE_INDEX_STEP };
        (self.is_synthetic() && self.index < MIN_DERIVED_INDEX).then_some(IncompleteRank(self.index / divisor))
    }

    /// Returns the end of a log in which `entries` follow this position.
    pub(crate) fn advance_by(self, entries: &[LogEntry]) -> Self {
        Self { term: entries.last().map_or(self.term, |entry| entry.term), index: self.index + entries.len() as u64 }
    }

    /// Whether a log can continue from here. Only a decoded position can be invalid.
    pub(crate) fn is_valid(self) -> bool {
        self.index <= MAX_INDEX
    }

    /// Returns the position for a state that `node_id` has split from an ancestor's complete copy at `ancestor_index`.
    ///
    /// As for an [incomplete state](IncompleteRank), every real log exceeds it and no other node has it. It ranks above
    /// every incomplete state, and the later copy ranks higher.
    pub(crate) fn new_derived(ancestor_index: u64, node_id: NodeId) -> Self {
        let rank = ancestor_index % (INCOMPLETE_INDEX_STEP / 2) + 1;
        let node_bits = u64::from(node_id.0) % (1 << DERIVED_NODE_BITS);
        Self { term: BOOTSTRAP_POSITION.term, index: MIN_DERIVED_INDEX + (rank << DERIVED_NODE_BITS | node_bits) }
    }

    /// Whether a log that ends here may have the entry at `position`. After a rollback, a shorter one may have a later term.
    pub(crate) fn may_have_entry(self, position: Self) -> bool {
        self.term >= position.term && self.index >= position.index
    }

    /// Whether a log that ends here has reached the committed entry at `position`.
    pub(crate) fn includes(self, position: Self) -> bool {
        match self.term == BOOTSTRAP_POSITION.term {
            true => self.index % INCOMPLETE_INDEX_STEP >= position.index % INCOMPLETE_INDEX_STEP,
            false => self >= position,
        }
    }
}

/// Orders the states of one shard that have lost some effects of their entries: the least damaged one ranks highest.
///
/// No leader has the bootstrap's term, so every real log exceeds their positions. No two members get the same rank, so
/// their logs do not match each other either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IncompleteRank(u64);

/// The damaged disks from which an incomplete state was merged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SalvageSources {
    OneDisk,
    SeveralDisks,
    /// As many with a replica of the shard as it had voters.
    AllDisks,
}

impl IncompleteRank {
    /// Ranks the state of `node_id` by its `sources`, and by the binary logarithms of `damage`.
    pub fn new(
        damage: StateDamage,
        sources: SalvageSources,
        node_id: NodeId,
        mut members: impl Iterator<Item = NodeId>,
    ) -> Self {
        let get_node_bits = |node_id: NodeId| u64::from(node_id.0) % (1 << RANKED_NODE_BITS);
        if members.any(|member| member != node_id && get_node_bits(member) == get_node_bits(node_id)) {
            return Self(u64::from(node_id.0) % (MIN_DAMAGE_RANK - 1) + 1);
        }
        let count_bits = |count: u64, max_count: u32| u64::from((u64::BITS - count.leading_zeros()).min(max_count));
        let quality = (count_bits(damage.kept_count, 31) << 5) + 30 - count_bits(damage.lost_count, 30);
        let base = if sources == SalvageSources::AllDisks { MIN_EXHAUSTIVE_RANK } else { MIN_DAMAGE_RANK };
        Self(
            base + ((quality + u64::from(sources != SalvageSources::OneDisk)) << RANKED_NODE_BITS
                | get_node_bits(node_id)),
        )
    }

    /// Whether no other damaged disk can add to the state.
    pub fn has_all_disks(self) -> bool {
        self.0 >= MIN_EXHAUSTIVE_RANK
    }

    /// Returns the position for a state whose checkpoint had `index`.
    pub fn build_position(self, index: u64) -> LogPosition {
        let index = self.0 * INCOMPLETE_INDEX_STEP + index % INCOMPLETE_INDEX_STEP;
        LogPosition { term: BOOTSTRAP_POSITION.term, index }
    }

    /// Returns the position for a state that was split from an ancestor's. It ranks below any of the shard itself.
    pub fn build_derived_position(self) -> LogPosition {
        LogPosition { term: BOOTSTRAP_POSITION.term, index: self.0 << DERIVED_NODE_BITS }
    }
}

/// Returns a term in a generation after that of `term`. The wall clock keeps it above generations that only lost disks
/// knew; a wrong clock affects nothing else. The random part orders two recoveries that do not know of each other.
pub(crate) fn start_generation(term: u64, wall_time_ms: u64, random: &mut impl RngExt) -> u64 {
    let clock_generation = (wall_time_ms / 1000).min(MAX_CLOCK_GENERATION);
    let generation = clock_generation.max(extract_generation(term) + 1);
    generation << GENERATION_SHIFT | random.random_range(0..1 << (GENERATION_SHIFT - 1))
}

/// Returns the term of a bootstrapped replica. It is random, so that two bootstraps share no log position.
pub(crate) fn draw_first_term(random: &mut impl RngExt) -> u64 {
    random.random_range(BOOTSTRAP_POSITION.term + 1..MAX_FIRST_TERM)
}

/// Returns a candidate's term, at least `next_term`. A majority that has forgotten an election would otherwise repeat its
/// term, and Raft would take the entries of the two leaders for the same ones.
pub(crate) fn draw_election_term(next_term: u64, random: &mut impl RngExt) -> u64 {
    let can_skip = next_term % (1 << GENERATION_SHIFT) < MAX_SKIPPING_TERM;
    next_term + if can_skip { random.random_range(0..MAX_SKIPPED_TERM_COUNT) } else { 0 }
}

/// Returns a random epoch for the generation of `term`.
pub(crate) fn generate_epoch(term: u64, random: &mut impl RngExt) -> u64 {
    let is_first = extract_generation(term) == 0;
    random.random_range(if is_first { 1..=MIN_RECOVERED_EPOCH - 1 } else { MIN_RECOVERED_EPOCH..=u64::MAX })
}

/// Whether a recovery started `epoch`, because entries may have been lost. Otherwise it follows a bootstrap.
pub fn is_recovered_epoch(epoch: u64) -> bool {
    epoch >= MIN_RECOVERED_EPOCH
}

#[cfg(test)]
mod tests {
    use super::SalvageSources::{AllDisks, OneDisk, SeveralDisks};
    use super::*;

    #[test]
    fn complete_derived_state_ranks_between_incomplete_states_and_real_logs() {
        let indexes = [1, 1_000, INCOMPLETE_INDEX_STEP - 1];
        for (node_id, index) in [0, 2, 5_000, u32::MAX].into_iter().flat_map(|id| indexes.map(|it| (NodeId(id), it))) {
            let best_damage = StateDamage { kept_count: u64::MAX, lost_count: 0 };
            let best_rank = IncompleteRank::new(best_damage, AllDisks, node_id, [].into_iter());
            let unranked = IncompleteRank::new(best_damage, AllDisks, node_id, [NodeId(node_id.0 ^ 256)].into_iter());
            for incomplete in [best_rank, unranked].map(|rank| rank.build_position(index)) {
                assert!(best_rank.build_derived_position() < incomplete);
                assert_eq!(best_rank.build_derived_position().find_incomplete_rank(), Some(best_rank));
                assert!(incomplete < LogPosition::new_derived(1, NodeId(0)), "{incomplete:?}");
            }
            assert_eq!(best_rank.build_position(index).find_incomplete_rank(), Some(best_rank));
            let derived = LogPosition::new_derived(index, node_id);
            assert_eq!(derived.find_incomplete_rank(), None);
            assert_eq!(derived.find_ancestor_index(), Some(index % (INCOMPLETE_INDEX_STEP / 2)));
            assert!(derived.is_valid() && derived < LogPosition { term: 2, index: 2 });
        }
    }

    #[test]
    fn incomplete_states_rank_by_their_damage_and_differ_between_members() {
        let members = [300, 44, 2, 1].map(NodeId);
        let rank_state = |(kept_count, lost_count, sources, node_id)| {
            IncompleteRank::new(StateDamage { kept_count, lost_count }, sources, NodeId(node_id), members.into_iter())
        };
        // Nodes 44 and 300 have the same low bits.
        let ranks = [
            (9, 0, OneDisk, 44),
            (9, 0, OneDisk, 300),
            (1, 0, SeveralDisks, 2),
            (9, u64::MAX, OneDisk, 2),
            (9, 40, OneDisk, 1),
            (9, 40, OneDisk, 2),
            (9, 40, SeveralDisks, 1),
            (9, 0, OneDisk, 1),
            (1, 40, AllDisks, 1),
        ];
        assert!(ranks.map(rank_state).is_sorted_by(|lower, higher| lower < higher));
    }
}

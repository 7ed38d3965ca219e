//! Positions in a log, the generation that is part of each term, and the epochs of the generations.

use rand::RngExt;
pub(crate) use ruvo_protocol::extract_generation;
use ruvo_protocol::{GENERATION_SHIFT, NodeId};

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

    /// Whether a log can continue from here. Only a decoded position can be invalid.
    pub(crate) fn is_valid(self) -> bool {
        self.index <= MAX_INDEX
    }

    /// Returns the position for a state of `node_id` that has lost some of the effects of the entries through this one.
    ///
    /// No leader has the bootstrap's term, so every real log exceeds it, and matches neither it nor that of another node.
    pub(crate) fn to_incomplete(self, node_id: NodeId) -> Self {
        let offset =
            (u64::from(node_id.0) % (MIN_DERIVED_INDEX / INCOMPLETE_INDEX_STEP - 1) + 1) * INCOMPLETE_INDEX_STEP;
        Self { term: BOOTSTRAP_POSITION.term, index: offset + self.index % INCOMPLETE_INDEX_STEP }
    }

    /// Returns the position for a state that `node_id` has split from an ancestor's copy at `ancestor_index`, which is
    /// `None` for an incomplete copy.
    ///
    /// As for an incomplete state, every real log exceeds it and no other node has it. The later copy ranks higher,
    /// and a complete one ranks above every incomplete state.
    pub(crate) fn new_derived(ancestor_index: Option<u64>, node_id: NodeId) -> Self {
        let rank = ancestor_index.map_or(0, |index| index % (INCOMPLETE_INDEX_STEP / 2)) + 1;
        let node_bits = u64::from(node_id.0) % (1 << DERIVED_NODE_BITS);
        let offset = if ancestor_index.is_some() { MIN_DERIVED_INDEX } else { 0 };
        Self { term: BOOTSTRAP_POSITION.term, index: offset + (rank << DERIVED_NODE_BITS | node_bits) }
    }

    /// Whether a log that ends here has reached the committed entry at `position`.
    pub(crate) fn includes(self, position: Self) -> bool {
        match self.term == BOOTSTRAP_POSITION.term {
            true => self.index % INCOMPLETE_INDEX_STEP >= position.index % INCOMPLETE_INDEX_STEP,
            false => self >= position,
        }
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
    use super::*;

    #[test]
    fn complete_derived_state_ranks_between_incomplete_states_and_real_logs() {
        let indexes = [1, 1_000, INCOMPLETE_INDEX_STEP - 1];
        for (node_id, index) in [0, 2, 5_000, u32::MAX].into_iter().flat_map(|id| indexes.map(|it| (NodeId(id), it))) {
            let incomplete = LogPosition { term: 9, index }.to_incomplete(node_id);
            assert!(LogPosition::new_derived(None, node_id) < incomplete);
            assert!(incomplete < LogPosition::new_derived(Some(1), NodeId(0)), "{incomplete:?}");
            let derived = LogPosition::new_derived(Some(index), node_id);
            assert!(derived.is_valid() && derived < LogPosition { term: 2, index: 2 });
        }
    }
}

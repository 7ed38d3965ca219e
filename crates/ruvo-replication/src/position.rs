//! Positions in a log, and the generation that is part of each term.

use rand::RngExt;

/// A term's bits above this shift are its generation. The bits below count elections.
const GENERATION_SHIFT: u32 = 32;

/// A clock that is far ahead must leave room for later generations.
const MAX_CLOCK_GENERATION: u64 = 0xF000_0000;

/// No log reaches this index, and sums of indexes up to it do not overflow.
const MAX_INDEX: u64 = 1 << 62;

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
    /// Whether a log can continue from here. Only a decoded position can be invalid.
    pub(crate) fn is_valid(self) -> bool {
        self.index <= MAX_INDEX
    }
}

/// Returns the generation of `term`, which only a recovery that may have lost entries increases.
pub(crate) fn extract_generation(term: u64) -> u64 {
    term >> GENERATION_SHIFT
}

/// Returns a term in a generation after that of `term`. The wall clock keeps it above generations that only lost disks
/// knew; a wrong clock affects nothing else. The random part orders two recoveries that do not know of each other.
pub(crate) fn start_generation(term: u64, wall_time_ms: u64, random: &mut impl RngExt) -> u64 {
    let clock_generation = (wall_time_ms / 1000).min(MAX_CLOCK_GENERATION);
    let generation = clock_generation.max(extract_generation(term) + 1);
    generation << GENERATION_SHIFT | random.random_range(0..1 << (GENERATION_SHIFT - 1))
}

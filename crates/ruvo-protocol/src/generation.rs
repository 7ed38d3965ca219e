//! The generation in a Raft term, and in the version of a shard's configuration.

/// The bits above this shift are the generation. The bits below count elections, or changes of the configuration.
pub const GENERATION_SHIFT: u32 = 32;

/// Returns the generation of a term or a version. Only a recovery that may have lost entries increases it.
pub fn extract_generation(number: u64) -> u64 {
    number >> GENERATION_SHIFT
}

//! Pseudorandom permutations that take no memory, so that a generator can evaluate any part of a large population.

use xxhash_rust::xxh3::xxh3_64_with_seed;

const ROUNDS: [u32; 4] = [0, 1, 2, 3];

/// Returns a pseudorandom function of `key` and `value`.
pub fn hash_value(key: u64, value: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), key)
}

/// The same as [`hash_value`], as a uniform number in `0.0..1.0`.
pub fn hash_to_fraction(key: u64, value: u64) -> f64 {
    (hash_value(key, value) >> 11) as f64 / (1_u64 << 53) as f64
}

/// A permutation of `0..size`: a Feistel network on the next power of two, repeated until the result is in range.
#[derive(Clone, Copy)]
pub struct Permutation {
    pub key: u64,
    pub size: u32,
}

impl Permutation {
    /// Returns the image of `value`, which is below `size`.
    pub fn map_forward(self, value: u32) -> u32 {
        self.walk_cycle(value, ROUNDS.into_iter())
    }

    /// Returns the value whose image is `image`.
    pub fn map_backward(self, image: u32) -> u32 {
        self.walk_cycle(image, ROUNDS.into_iter().rev())
    }

    fn walk_cycle(self, mut value: u32, rounds: impl Iterator<Item = u32> + Clone) -> u32 {
        let bit_count = u64::from(self.size).next_power_of_two().ilog2();
        let low_mask = (1 << (bit_count / 2)) - 1;
        let masks = [low_mask, ((1_u64 << bit_count) - 1) as u32 ^ low_mask];
        loop {
            for round in rounds.clone() {
                let mask = masks[round as usize % 2];
                value ^= hash_value(self.key, u64::from(round) << 32 | u64::from(value & !mask)) as u32 & mask;
            }
            if value < self.size {
                return value;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backward_mapping_inverts_forward_mapping() {
        for size in [1, 2, 3, 64, 65, 1_000] {
            let permutation = Permutation { key: 7, size };
            let images: Vec<_> = (0..size).map(|value| permutation.map_forward(value)).collect();
            assert!(images.iter().map(|&image| permutation.map_backward(image)).eq(0..size));
            assert!(images.iter().all(|&image| image < size) && (size < 64 || !images.is_sorted()));
        }
    }
}

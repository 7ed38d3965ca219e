//! A map from the whole hash space to values.

use std::ops::RangeInclusive;

use ruvo_protocol::HashRange;

use crate::format::Range;

/// Adjacent ranges that cover the hash space, each with a value.
#[derive(Clone)]
pub struct Partition<T> {
    /// The first hash of each range, ascending from 0. Separate from the values, so that a search touches little memory.
    first_hashes: Vec<u64>,
    values: Vec<T>,
}

impl<T: Clone + Default> Partition<T> {
    /// Creates a partition from `(first_hash, value)` pairs in ascending order, or with one range if there are none.
    pub fn new(ranges: impl IntoIterator<Item = (u64, T)>) -> Self {
        let (mut first_hashes, mut values): (Vec<_>, Vec<_>) = ranges.into_iter().unzip();
        if first_hashes.first() != Some(&0) {
            first_hashes.insert(0, 0);
            values.insert(0, T::default());
        }
        Self { first_hashes, values }
    }

    pub fn get(&self, hash: u64) -> &T {
        &self.values[self.find_index(hash)]
    }

    pub fn range_count(&self) -> usize {
        self.values.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (HashRange, &T)> {
        self.values.iter().enumerate().map(|(index, value)| (get_range(&self.first_hashes, index), value))
    }

    /// Returns the values of the ranges that overlap `range`.
    pub fn get_overlapping(&self, range: HashRange) -> &[T] {
        &self.values[self.find_index(range.first)..=self.find_index(range.last)]
    }

    /// Divides ranges, copying their values, until `range` is a union of whole ones. Returns their values.
    pub fn align(&mut self, range: HashRange) -> &mut [T] {
        let indexes = self.divide_ranges(range);
        &mut self.values[indexes]
    }

    /// Like [`Self::align`], with the range of each value.
    pub fn align_with_ranges(&mut self, range: HashRange) -> impl Iterator<Item = (HashRange, &mut T)> {
        let indexes = self.divide_ranges(range);
        indexes.clone().map(|index| get_range(&self.first_hashes, index)).zip(&mut self.values[indexes])
    }

    fn divide_ranges(&mut self, range: HashRange) -> RangeInclusive<usize> {
        let index = self.find_index(range.first);
        if get_range(&self.first_hashes, index) == range {
            return index..=index;
        }
        for boundary in [Some(range.first), range.last.checked_add(1)].into_iter().flatten() {
            let index = self.find_index(boundary);
            if self.first_hashes[index] != boundary {
                self.first_hashes.insert(index + 1, boundary);
                self.values.insert(index + 1, self.values[index].clone());
            }
        }
        self.find_index(range.first)..=self.find_index(range.last)
    }

    fn find_index(&self, hash: u64) -> usize {
        self.first_hashes.partition_point(|&first_hash| first_hash <= hash) - 1
    }
}

/// Returns the range at `index` of the ascending `first_hashes`.
pub fn get_range(first_hashes: &[u64], index: usize) -> HashRange {
    HashRange { first: first_hashes[index], last: first_hashes.get(index + 1).map_or(u64::MAX, |next| next - 1) }
}

impl From<HashRange> for Range {
    fn from(HashRange { first, last }: HashRange) -> Self {
        Self { first, last }
    }
}

impl Range {
    /// Returns `None` if the range is empty.
    pub(crate) fn parse(self) -> Option<HashRange> {
        (self.first <= self.last).then_some(HashRange { first: self.first, last: self.last })
    }
}

impl crate::format::BatchHeader {
    /// Returns the source and destination ranges, unless one is missing or empty.
    pub fn parse_ranges(&self) -> Option<(HashRange, HashRange)> {
        self.source_range?.parse().zip(self.destination_range?.parse())
    }
}

/// Returns the shard hash of an account, link or token ID in binary form; 0 if it is too short to be one.
pub fn parse_shard_hash(id: &[u8]) -> u64 {
    id.first_chunk().map_or(0, |prefix| u64::from_be_bytes(*prefix))
}

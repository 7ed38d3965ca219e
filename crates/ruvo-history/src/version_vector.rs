//! Sets of dots.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use prost::Message;
use rangemap::RangeInclusiveSet;

use crate::codec::require;
use crate::error::check_field;
use crate::{Dot, OperationError, Stream, wire};

/// A set of one stream's counters.
pub type Counters = RangeInclusiveSet<u64>;

/// A set of dots of one conversation: a version vector with ranges for its holes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VersionVector(BTreeMap<Stream, Counters>);

impl VersionVector {
    /// Whether the set has no dot.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `dot` is in the set.
    pub fn contains(&self, dot: Dot) -> bool {
        self.0.get(&dot.stream).is_some_and(|counters| counters.contains(&dot.counter))
    }

    /// The streams that have a dot in the set, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Stream, &Counters)> {
        self.0.iter().map(|(&stream, counters)| (stream, counters))
    }

    /// The ranges of consecutive dots, in ascending order.
    pub(crate) fn list_ranges(&self) -> impl Iterator<Item = (Stream, RangeInclusive<u64>)> {
        self.iter().flat_map(|(stream, counters)| counters.iter().map(move |range| (stream, range.clone())))
    }

    /// Adds `counters` of `stream`.
    pub fn insert(&mut self, stream: Stream, counters: Counters) {
        if !counters.is_empty() {
            self.0.entry(stream).or_default().extend(counters);
        }
    }

    /// Returns sets of at most `max_range_count` ranges each that together have these dots.
    pub(crate) fn split(&self, max_range_count: usize) -> Vec<Self> {
        let build_part = |ranges: &[(Stream, RangeInclusive<u64>)]| {
            let mut part = Self::default();
            ranges.iter().for_each(|(stream, range)| part.insert(*stream, [range.clone()].into()));
            part
        };
        Vec::from_iter(self.list_ranges()).chunks(max_range_count).map(build_part).collect()
    }

    /// Adds the dots of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(stream, counters)| self.insert(stream, counters.clone()));
    }

    /// Adds `dot`, unless its counter is 0. In a cutoff, that names no operation.
    pub fn insert_dot(&mut self, dot: Dot) {
        if dot.counter > 0 {
            self.0.entry(dot.stream).or_default().insert(dot.counter..=dot.counter);
        }
    }

    /// Removes `dot`.
    pub fn remove(&mut self, dot: Dot) {
        if let Some(counters) = self.0.get_mut(&dot.stream) {
            counters.remove(dot.counter..=dot.counter);
            if counters.is_empty() {
                self.0.remove(&dot.stream);
            }
        }
    }

    /// Removes the streams for which `is_kept` is false.
    pub fn retain_streams(&mut self, mut is_kept: impl FnMut(Stream) -> bool) {
        self.0.retain(|&stream, _| is_kept(stream));
    }

    /// Returns those `counters` of `stream` that are not in the set.
    pub fn find_missing(&self, stream: Stream, counters: &Counters) -> Counters {
        self.0.get(&stream).map_or_else(|| counters.clone(), |own_counters| subtract(counters, own_counters))
    }

    /// Returns how many dots of `other` are not in the set.
    pub fn count_missing(&self, other: &Self) -> u64 {
        let ranges = other.iter().flat_map(|(stream, counters)| self.find_missing(stream, counters));
        ranges.map(|range| range.end() - range.start() + 1).fold(0, u64::saturating_add)
    }

    /// Returns the encoded `VersionVector` message.
    pub fn encode(&self) -> Bytes {
        wire::VersionVector::from(self).encode_to_vec().into()
    }

    /// Parses the result of [`Self::encode`].
    pub fn decode(bytes: Bytes) -> Result<Self, OperationError> {
        wire::VersionVector::decode(bytes)?.try_into()
    }
}

impl From<&VersionVector> for wire::VersionVector {
    fn from(vector: &VersionVector) -> Self {
        let encode_stream = |(stream, counters): (Stream, _)| wire::StreamCounters {
            stream: Some(stream.into()),
            ranges: encode_ranges(counters),
        };
        Self { streams: vector.iter().map(encode_stream).collect() }
    }
}

impl TryFrom<wire::VersionVector> for VersionVector {
    type Error = OperationError;

    fn try_from(message: wire::VersionVector) -> Result<Self, Self::Error> {
        let mut vector = Self::default();
        for entry in message.streams {
            vector.insert(require(entry.stream, "stream")?, decode_ranges(&entry.ranges)?);
        }
        Ok(vector)
    }
}

/// Returns the counters of `minuend` that are not in `subtrahend`.
pub(crate) fn subtract(minuend: &Counters, subtrahend: &Counters) -> Counters {
    minuend.iter().flat_map(|range| subtrahend.gaps(range)).collect()
}

/// Returns the first and the last counter of each range.
pub(crate) fn encode_ranges(counters: &Counters) -> Vec<u64> {
    counters.iter().flat_map(|range| [*range.start(), *range.end()]).collect()
}

/// Parses the result of [`encode_ranges`].
pub(crate) fn decode_ranges(bounds: &[u64]) -> Result<Counters, OperationError> {
    let (pairs, remainder) = bounds.as_chunks();
    let are_ordered = pairs.iter().all(|&[first, last]| 1 <= first && first <= last && last <= Dot::MAX_COUNTER);
    check_field(remainder.is_empty() && are_ordered, "ranges", "pairs with 1 <= first <= last < 2^48")?;
    Ok(pairs.iter().map(|&[first, last]| first..=last).collect())
}

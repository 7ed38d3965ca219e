//! A hash map whose growth does not pause an event loop.

use std::borrow::Borrow;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::fast::FixedState;

/// A hash map that consists of `SEGMENT_COUNT` independent ones. One table of a million entries takes tens of
/// milliseconds to grow or to remove its tombstones, and a segment only its share of that. A key's segment is the same
/// in every process.
pub struct SegmentedMap<K, V, const SEGMENT_COUNT: usize> {
    segments: Box<[HashMap<K, V>]>,
    len: usize,
}

impl<K, V, const SEGMENT_COUNT: usize> Default for SegmentedMap<K, V, SEGMENT_COUNT> {
    fn default() -> Self {
        Self { segments: std::iter::repeat_with(HashMap::default).take(SEGMENT_COUNT).collect(), len: 0 }
    }
}

#[expect(missing_docs, reason = "the methods without a docstring are those of HashMap")]
impl<K: Hash + Eq, V, const SEGMENT_COUNT: usize> SegmentedMap<K, V, SEGMENT_COUNT> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.segments[Self::select_segment(key)].get(key)
    }

    pub fn get_mut<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.segments[Self::select_segment(key)].get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let previous_value = self.segments[Self::select_segment(&key)].insert(key, value);
        self.len += usize::from(previous_value.is_none());
        previous_value
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.segments[Self::select_segment(key)].remove(key).inspect(|_| self.len -= 1)
    }

    /// Returns the value of `key`, after inserting that of `build_value` if it has none.
    pub fn get_or_insert_with(&mut self, key: K, build_value: impl FnOnce() -> V) -> &mut V {
        let entry = self.segments[Self::select_segment(&key)].entry(key);
        self.len += usize::from(matches!(entry, Entry::Vacant(_)));
        entry.or_insert_with(build_value)
    }

    /// Returns the entries of one segment in an arbitrary order. `segment_index` must be below `SEGMENT_COUNT`.
    pub fn list_segment(&self, segment_index: usize) -> impl Iterator<Item = (&K, &V)> {
        self.segments[segment_index].iter()
    }

    fn select_segment(key: &(impl Hash + ?Sized)) -> usize {
        (FixedState::default().hash_one(key) >> 32) as usize % SEGMENT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_with_common_low_bits_spread_over_the_segments_and_are_counted_once() {
        let mut map = SegmentedMap::<u64, u32, 64>::default();
        for key in (0..64_000).map(|number| number << 28) {
            assert_eq!(map.insert(key, 1), None);
            *map.get_or_insert_with(key, || 0) += 1;
            assert_eq!(map.insert(key, 3), Some(2));
        }
        assert!((0..64).all(|index| (500..2_000).contains(&map.list_segment(index).count())));
        assert_eq!((map.remove(&0), map.remove(&0), map.len()), (Some(3), None, 63_999));
        assert_eq!((*map.get_or_insert_with(0, || 0), map.len()), (0, 64_000));
    }
}

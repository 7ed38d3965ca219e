//! The writes of one commit.

use std::ops::Range;

use bytes::Bytes;

/// The maximum length of a key.
pub const MAX_KEY_BYTES: usize = 4096;
/// Keys that start with this byte belong to the store itself.
pub const RESERVED_KEY_PREFIX: u8 = 0xff;

/// Writes for one [`super::Store::commit`]. The last write to a key wins.
///
/// A key has 1 to [`MAX_KEY_BYTES`] bytes and does not start with [`RESERVED_KEY_PREFIX`]. Any other causes a panic.
#[derive(Clone, Debug, Default)]
pub struct WriteBatch {
    /// All keys, concatenated.
    keys: Vec<u8>,
    /// The range of each key in `keys`, and its value, or `None` to delete it.
    writes: Vec<(Range<usize>, Option<Bytes>)>,
}

impl WriteBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl Into<Bytes>) {
        self.write(&[key.as_ref()], Some(value.into()));
    }

    /// Removes `key` if it exists.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.write(&[key.as_ref()], None);
    }

    /// Sets the key that is the concatenation of `key_parts` to `value`, or removes it if that is `None`.
    pub fn write(&mut self, key_parts: &[&[u8]], value: Option<Bytes>) {
        let start = self.keys.len();
        self.write_unchecked(key_parts, value);
        let key = &self.keys[start..];
        assert!((1..=MAX_KEY_BYTES).contains(&key.len()), "key length {} is not 1 to {MAX_KEY_BYTES}", key.len());
        assert!(key[0] != RESERVED_KEY_PREFIX, "key {key:02x?} starts with RESERVED_KEY_PREFIX");
    }

    /// Whether the batch has no writes.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// The total length of the keys and values.
    pub fn size_bytes(&self) -> usize {
        self.keys.len() + self.iter().filter_map(|(_, value)| value).map(Bytes::len).sum::<usize>()
    }

    pub(super) fn write_unchecked(&mut self, key_parts: &[&[u8]], value: Option<Bytes>) {
        let start = self.keys.len();
        key_parts.iter().for_each(|part| self.keys.extend_from_slice(part));
        self.writes.push((start..self.keys.len(), value));
    }

    /// Sorts the writes by key, and keeps only the last one for each.
    pub(super) fn sort(&mut self) {
        let keys = &self.keys;
        // The sort is stable, and merges the sorted runs that a checkpoint consists of.
        self.writes.sort_by_key(|(range, _)| &keys[range.clone()]);
        self.writes.dedup_by(|later, earlier| {
            let is_same_key = keys[later.0.clone()] == keys[earlier.0.clone()];
            if is_same_key {
                earlier.1 = later.1.take();
            }
            is_same_key
        });
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&Bytes>)> {
        self.writes.iter().map(|(range, value)| (&self.keys[range.clone()], value.as_ref()))
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.writes.iter_mut().filter_map(|(_, value)| value.as_mut())
    }
}

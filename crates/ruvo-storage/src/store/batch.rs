//! The writes of one commit.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;

use super::StoredFile;
use crate::error::Result;

/// The maximum length of a key.
pub const MAX_KEY_BYTES: usize = 4096;
/// Keys that start with this byte belong to the store itself.
pub const RESERVED_KEY_PREFIX: u8 = 0xff;

/// Writes for one [`super::Store::commit`]. The last write to a key wins.
///
/// A key has 1 to [`MAX_KEY_BYTES`] bytes and does not start with [`RESERVED_KEY_PREFIX`]. Any other causes a panic.
#[derive(Debug, Default)]
pub struct WriteBatch {
    /// All keys, concatenated.
    keys: Vec<u8>,
    /// The range of each key in `keys`, and its value, or `None` to delete it.
    writes: Vec<(Range<usize>, Option<Value>)>,
}

/// A value in a [`WriteBatch`].
pub enum Value {
    /// The value's bytes.
    Encoded(Bytes),
    /// A value that the commit encodes when it writes it, so that a large batch is never in memory as bytes.
    Deferred {
        /// About the number of bytes that `encode` appends.
        estimated_length: usize,
        /// Appends the value to its argument.
        encode: Encoder,
    },
    /// See [`WriteBatch::put_file`].
    File(StoredFile),
}

type Encoder = Box<dyn FnOnce(&mut Vec<u8>) + Send>;

impl Value {
    fn estimate_length(&self) -> usize {
        match self {
            Self::Encoded(bytes) => bytes.len(),
            Self::Deferred { estimated_length, .. } => *estimated_length,
            Self::File(file) => file.encode_reference().len(),
        }
    }

    /// Calls `read` with the value's bytes, after encoding them in `scratch` if necessary.
    pub(super) fn read_bytes<T>(self, scratch: &mut Vec<u8>, read: impl FnOnce(&[u8]) -> T) -> T {
        match self {
            Self::Encoded(bytes) => read(&bytes),
            Self::File(file) => read(&file.encode_reference()),
            Self::Deferred { encode, .. } => {
                scratch.clear();
                encode(scratch);
                read(scratch)
            }
        }
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.estimate_length())
    }
}

impl WriteBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl Into<Bytes>) {
        self.write(&[key.as_ref()], Some(Value::Encoded(value.into())));
    }

    /// Gives `key` a `file` of the same store, until the next write of `key`. Several keys may share a file.
    ///
    /// [`super::StoreView::list_files`] returns the file. Other reads return an opaque reference as the key's value.
    pub fn put_file(&mut self, key: impl AsRef<[u8]>, file: StoredFile) {
        self.write(&[key.as_ref()], Some(Value::File(file)));
    }

    /// Removes `key` if it exists.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.write(&[key.as_ref()], None);
    }

    /// Sets the key that is the concatenation of `key_parts` to `value`, or removes it if that is `None`.
    pub fn write(&mut self, key_parts: &[&[u8]], value: Option<Value>) {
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

    /// The total length of the keys and values, with an estimate for deferred ones.
    pub fn size_bytes(&self) -> usize {
        self.keys.len() + self.list_value_lengths().sum::<usize>()
    }

    pub(super) fn write_unchecked(&mut self, key_parts: &[&[u8]], value: Option<Value>) {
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

    pub(super) fn list_value_lengths(&self) -> impl Iterator<Item = usize> {
        self.writes.iter().filter_map(|(_, value)| value.as_ref().map(Value::estimate_length))
    }

    /// Lists the key of each write in order, with its file if it has one.
    pub(super) fn list_file_writes(&self) -> impl Iterator<Item = (&[u8], Option<&StoredFile>)> {
        self.writes.iter().map(|(range, value)| match value {
            Some(Value::File(file)) => (&self.keys[range.clone()], Some(file)),
            _ => (&self.keys[range.clone()], None),
        })
    }

    pub(super) fn count_deletions(&self) -> usize {
        self.writes.iter().filter(|(_, value)| value.is_none()).count()
    }

    /// Replaces each value with the result of `convert`, in order.
    pub(super) fn convert_values(&mut self, mut convert: impl FnMut(&[u8]) -> Result<Bytes>) -> Result<()> {
        let mut scratch = Vec::new();
        for (_, slot) in &mut self.writes {
            *slot =
                slot.take().map(|value| value.read_bytes(&mut scratch, &mut convert)).transpose()?.map(Value::Encoded);
        }
        Ok(())
    }

    /// Calls `apply` with each key and its value, or `None` for a deletion, in order.
    pub(super) fn apply_writes(self, mut apply: impl FnMut(&[u8], Option<&[u8]>)) {
        let mut scratch = Vec::new();
        for (range, value) in self.writes {
            match value {
                Some(value) => value.read_bytes(&mut scratch, |bytes| apply(&self.keys[range], Some(bytes))),
                None => apply(&self.keys[range], None),
            }
        }
    }
}

//! How an object of the object store is named and divided into chunks.

use crate::define_id;
use crate::limits::OBJECT_CHUNK_BYTES;

/// The feature version that has the requests of `object.proto`.
pub const OBJECT_FEATURE_VERSION: u32 = 4;

define_id!(
    /// An attachment, or a part of a backup: random, and chosen by the device that uploads it.
    ObjectId,
    "object_id"
);

/// Returns the size of each chunk of an object of `size_bytes`, in order.
pub fn list_chunk_sizes(size_bytes: u64) -> impl Iterator<Item = usize> {
    let offsets = (0..size_bytes).step_by(OBJECT_CHUNK_BYTES);
    offsets.map(move |offset| (size_bytes - offset).min(OBJECT_CHUNK_BYTES as u64) as usize)
}

//! A value's optional header, which the store keeps with the key even if the value is in the value log.
//!
//! The header is part of the value's bytes, so it survives snapshots, backups and relocations. A value with a header
//! starts with [`HEADER_TAG`], the header's length (4 bytes) and the header. Any other value that starts like that is
//! merely stored less compactly.

use bytes::{Buf, BufMut, Bytes};

/// No Protobuf message starts with this byte.
const HEADER_TAG: u8 = 0;
const HEADER_OFFSET: usize = 1 + size_of::<u32>();

/// Appends the start of a value to `output`, with the header that `encode` appends.
pub fn write_value_header(output: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    output.put_u8(HEADER_TAG);
    output.put_u32_le(0);
    let start = output.len();
    encode(output);
    let length = u32::try_from(output.len() - start).expect("a header is shorter than 4 GiB");
    output[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
}

/// Returns the header of `value`, which is empty if it has none, and the bytes after it.
pub fn split_value_header(value: Bytes) -> (Bytes, Bytes) {
    let (header, rest) = locate_header(&value);
    (value.slice_ref(header), value.slice_ref(rest))
}

/// Like [`split_value_header`], for a slice.
pub(super) fn locate_header(value: &[u8]) -> (&[u8], &[u8]) {
    let parts = value.split_at_checked(HEADER_OFFSET).and_then(|(mut prefix, rest)| {
        (prefix.get_u8() == HEADER_TAG).then(|| rest.split_at_checked(prefix.get_u32_le() as usize))?
    });
    parts.unwrap_or((&[], value))
}

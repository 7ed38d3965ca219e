//! The format of a WAL record: a header, one checksum per block of the payload, the payload, and padding.
//!
//! Checksums per block let a reader verify a part of a large record without reading the rest.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use super::{MAX_RECORD_BYTES, WalPosition};
use crate::aligned_buffer::AlignedBuffer;
use crate::error::Result;
use crate::file_system::File;
use crate::metadata::{FORMAT_VERSION, WriteCounts};

pub(super) const HEADER_BYTES: usize = 32;
/// Records start at multiples of this offset.
pub(super) const ALIGNMENT_BYTES: usize = 8;
const BLOCK_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = size_of::<u32>();

/// A header that is valid at its position.
#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    /// The number of WAL records including this one, and of store commits before it.
    pub counts: WriteCounts,
    pub payload_length: usize,
    /// The checksum of the block checksums.
    table_checksum: u32,
}

/// Appends to `buffer` a record whose payload is the concatenation of `parts`.
pub(super) fn encode_record(
    buffer: &mut AlignedBuffer,
    salt: u64,
    position: WalPosition,
    counts: WriteCounts,
    parts: &[impl AsRef<[u8]>],
) {
    let payload_length = sum_lengths(parts);
    let payload_offset = compute_payload_offset(payload_length);
    let (start, record_length) = (buffer.len(), compute_record_length(payload_length) as usize);
    buffer.reserve(record_length);
    buffer.resize(start + payload_offset);
    parts.iter().for_each(|part| buffer.extend(part.as_ref()));

    let (prefix, payload) = buffer.as_mut_slice()[start..].split_at_mut(payload_offset);
    let (header, table) = prefix.split_at_mut(HEADER_BYTES);
    for (checksum, block) in table.chunks_exact_mut(CHECKSUM_BYTES).zip(payload.chunks(BLOCK_BYTES)) {
        checksum.copy_from_slice(&compute_block_checksum(block));
    }
    let (fields, checksum) = header.split_at_mut(HEADER_BYTES - CHECKSUM_BYTES);
    let mut writer = &mut *fields;
    writer.put_u32_le(FORMAT_VERSION);
    writer.put_u32_le(payload_length as u32);
    writer.put_u64_le(counts.wal_record_count);
    writer.put_u64_le(counts.store_commit_count);
    writer.put_u32_le(crc32fast::hash(table));
    checksum.copy_from_slice(&compute_header_checksum(salt, position, fields));
    buffer.resize(start + record_length);
}

pub(super) fn sum_lengths(parts: &[impl AsRef<[u8]>]) -> usize {
    parts.iter().map(|part| part.as_ref().len()).sum()
}

/// Returns the bytes that a record occupies in its segment.
pub(super) fn compute_record_length(payload_length: usize) -> u64 {
    (compute_payload_offset(payload_length) + payload_length).next_multiple_of(ALIGNMENT_BYTES) as u64
}

impl Header {
    /// Returns `None` unless `bytes` are a header that was written at `position` of the WAL with `salt`.
    pub fn decode(bytes: &[u8], salt: u64, position: WalPosition) -> Option<Self> {
        let (mut fields, checksum) = bytes.split_at(HEADER_BYTES - CHECKSUM_BYTES);
        if !fields.starts_with(&FORMAT_VERSION.to_le_bytes())
            || compute_header_checksum(salt, position, fields) != checksum
        {
            return None;
        }
        fields.advance(size_of_val(&FORMAT_VERSION));
        let payload_length = fields.get_u32_le() as usize;
        let counts = WriteCounts { wal_record_count: fields.get_u64_le(), store_commit_count: fields.get_u64_le() };
        let table_checksum = fields.get_u32_le();
        (payload_length <= MAX_RECORD_BYTES).then_some(Self { counts, payload_length, table_checksum })
    }

    pub fn read(file: &dyn File, salt: u64, position: WalPosition) -> Result<Option<Self>> {
        Ok(file.read_at(position.offset, HEADER_BYTES)?.and_then(|bytes| Self::decode(&bytes, salt, position)))
    }

    pub fn record_length(&self) -> u64 {
        compute_record_length(self.payload_length)
    }

    /// Reads `range` of the payload of the record at `record_offset`. Returns `None` if it fails verification.
    pub fn read_payload(&self, file: &dyn File, record_offset: u64, range: Range<usize>) -> Result<Option<Bytes>> {
        let payload_offset = compute_payload_offset(self.payload_length);
        let first_block_index = range.start / BLOCK_BYTES;
        let blocks_start = first_block_index * BLOCK_BYTES;
        let blocks_length = range.end.next_multiple_of(BLOCK_BYTES).min(self.payload_length) - blocks_start;
        let table = file.read_at(record_offset + HEADER_BYTES as u64, payload_offset - HEADER_BYTES)?;
        let blocks = file.read_at(record_offset + (payload_offset + blocks_start) as u64, blocks_length)?;
        let (Some(table), Some(blocks)) = (table, blocks) else { return Ok(None) };

        let checksums = table.chunks_exact(CHECKSUM_BYTES).skip(first_block_index);
        let is_valid = crc32fast::hash(&table) == self.table_checksum
            && blocks.chunks(BLOCK_BYTES).zip(checksums).all(|(block, sum)| compute_block_checksum(block) == sum);
        Ok(is_valid.then(|| Bytes::from(blocks).slice(range.start - blocks_start..range.end - blocks_start)))
    }
}

/// Returns a salt with which `header` is valid at `position`. The checksum is affine in the salt, so every other header
/// of that WAL is then valid too.
pub(super) fn derive_salt(header: &[u8; HEADER_BYTES], position: WalPosition) -> u64 {
    let (fields, checksum) = header.split_last_chunk().expect("a header ends with its checksum");
    let compute_checksum = |salt| u32::from_le_bytes(compute_header_checksum(salt, position, fields));
    // Gaussian elimination over GF(2). Each row has a change of the checksum, and the salt bits that cause it.
    let build_row = |bit: u32| (compute_checksum(1 << bit) ^ compute_checksum(0), 1_u64 << bit);
    let mut rows = Vec::from_iter((0..u32::BITS).map(build_row));
    let mut solution = (u32::from_le_bytes(*checksum) ^ compute_checksum(0), 0);
    while let Some((change, salt_bits)) = rows.pop() {
        let pivot = change & change.wrapping_neg();
        for row in rows.iter_mut().chain([&mut solution]).filter(|row| row.0 & pivot != 0) {
            *row = (row.0 ^ change, row.1 ^ salt_bits);
        }
    }
    solution.1
}

fn compute_payload_offset(payload_length: usize) -> usize {
    HEADER_BYTES + payload_length.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
}

fn compute_block_checksum(block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32fast::hash(block).to_le_bytes()
}

/// Covers the position, so that a stale record in a recycled segment is invalid.
fn compute_header_checksum(salt: u64, position: WalPosition, fields: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(&position.to_bytes());
    hasher.update(fields);
    hasher.finalize().to_le_bytes()
}

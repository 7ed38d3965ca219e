//! The header and the index of a run, and where the index finds a mailbox.

use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress};
use ruvo_storage::{StorageError, StoredFile};

use super::group::{PREFIX_BYTES, SharedBody, Spans, decode_number, decode_spans};
use super::{Run, build_format_error};
use crate::format::RunIndex;

const MAGIC: &[u8; 4] = b"RRUN";
const FORMAT_VERSION: u32 = 1;
/// [`MAGIC`] and the version. A run starts and ends with it.
pub const HEADER_BYTES: u64 = 8;
/// The offset of the index, and the header.
const TRAILER_BYTES: u64 = 8 + HEADER_BYTES;
/// The first read of an index gets all of a small one.
const FIRST_READ_BYTES: u64 = 16 << 10;
/// About one in 120 absent accounts passes the filter.
const FILTER_BITS_PER_ACCOUNT: usize = 10;
const FILTER_PROBE_COUNT: u64 = 6;
/// The most that one read of shared bodies gets, unless one body is longer.
const MAX_SHARED_READ_BYTES: u64 = 1 << 20;

/// Bytes of a run that have whole groups.
#[derive(Clone)]
pub struct Extent {
    pub range: Range<u64>,
    /// Whether it is one group, and certainly has a requested sequence.
    pub is_exact: bool,
}

pub fn encode_header() -> Vec<u8> {
    [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat()
}

pub fn check_header(header: &[u8]) -> Result<(), StorageError> {
    match header.strip_prefix(MAGIC).and_then(|rest| rest.try_into().ok()).map(u32::from_le_bytes) {
        Some(FORMAT_VERSION) => Ok(()),
        Some(version) => Err(StorageError::UnsupportedVersion { version, supported_version: FORMAT_VERSION }),
        None => Err(build_format_error("the header")),
    }
}

pub fn build_filter(account_ids: &[AccountId]) -> Bytes {
    let mut filter = vec![0_u8; (account_ids.len() * FILTER_BITS_PER_ACCOUNT).div_ceil(8).max(8)];
    for &account_id in account_ids {
        list_filter_bits(account_id, filter.len()).for_each(|bit| filter[bit / 8] |= 1 << (bit % 8));
    }
    filter.into()
}

/// An ID is a hash. Its last 8 bytes do not depend on its shard.
fn list_filter_bits(account_id: AccountId, filter_bytes: usize) -> impl Iterator<Item = usize> {
    let hash = u128::from_be_bytes(account_id.0) as u64;
    let (start, step) = (hash >> 32, hash & u64::from(u32::MAX));
    (0..FILTER_PROBE_COUNT).map(move |probe| ((start + probe * step) % (filter_bytes as u64 * 8)) as usize)
}

fn get_account_ids(bytes: &[u8]) -> &[[u8; size_of::<AccountId>()]] {
    bytes.as_chunks().0
}

impl RunIndex {
    /// Returns what follows the shared bodies of a run, which end at `offset`.
    pub(super) fn encode_with_trailer(&self, offset: u64) -> Vec<u8> {
        [self.encode_to_vec(), offset.to_le_bytes().to_vec(), encode_header()].concat()
    }

    pub(super) fn read(file: &StoredFile) -> Result<Self, StorageError> {
        let build_error = || build_format_error("the index");
        let end = file.length().checked_sub(TRAILER_BYTES).ok_or_else(build_error)?;
        let tail_start = end.saturating_sub(FIRST_READ_BYTES);
        let tail = file.read(tail_start..file.length())?;
        let (tail, trailer) = tail.split_at((end - tail_start) as usize);
        let (&start, header) = trailer.split_first_chunk().ok_or_else(build_error)?;
        check_header(header)?;
        let start = Some(u64::from_le_bytes(start)).filter(|&start| start <= end).ok_or_else(build_error)?;
        // Decoding from a slice copies the fields, so the index keeps no other bytes in memory.
        let index = match start.checked_sub(tail_start) {
            Some(offset) => Self::decode(&tail[offset as usize..]),
            None => Self::decode(&file.read(start..end)?[..]),
        };
        let mut index = index.ok().filter(|index| index.is_valid(start)).ok_or_else(build_error)?;
        [&mut index.block_offsets, &mut index.directory_ends, &mut index.shared_body_ends]
            .into_iter()
            .for_each(Vec::shrink_to_fit);
        Ok(index)
    }

    /// Whether the run has an envelope that has not been replaced by a gap.
    pub(super) fn has_entries(&self) -> bool {
        self.last_period > 0
    }

    /// Returns the offset of the block that has `account_id`, or would have.
    pub(super) fn find_block_start(&self, account_id: AccountId) -> u64 {
        self.find_block(account_id).map_or(HEADER_BYTES, |(_, range)| range.start)
    }

    /// Returns, in order, the extents that may have sequences of `device` from `first_sequence` on.
    pub(super) fn locate(
        &self,
        device: DeviceAddress,
        first_sequence: u64,
    ) -> impl Iterator<Item = Result<Extent, StorageError>> {
        let account_id = device.account_id;
        let passes_filter =
            list_filter_bits(account_id, self.filter.len()).all(|it| self.filter[it / 8] >> (it % 8) & 1 == 1);
        let block = passes_filter.then(|| self.find_block(account_id)).flatten();
        let block =
            block.filter(|(first_id, range)| *first_id == account_id || range.end - range.start <= self.block_bytes);
        let directory = block.as_ref().and_then(|_| self.find_directory(account_id));
        let groups = block.clone().zip(directory).map(|((_, range), directory)| list_groups(directory, range));
        let extents = groups.into_iter().flatten().filter_map(move |group| match group {
            Ok((range, spans)) => spans
                .iter()
                .any(|span| span.device_index == device.device_index.0 && span.last_sequence >= first_sequence)
                .then_some(Ok(Extent { range, is_exact: true })),
            Err(error) => Some(Err(error)),
        });
        extents.chain(block.filter(|_| directory.is_none()).map(|(_, range)| Ok(Extent { range, is_exact: false })))
    }

    /// Returns the start of each block and of each group in the directory, in ascending order.
    pub(super) fn list_group_boundaries(&self) -> Vec<u64> {
        let mut offsets = self.block_offsets.clone();
        for &account_id in get_account_ids(&self.directory_account_ids) {
            let groups = self.find_block(AccountId(account_id)).zip(self.find_directory(AccountId(account_id)));
            let groups = groups.into_iter().flat_map(|((_, range), directory)| list_groups(directory, range));
            offsets.extend(groups.map_while(Result::ok).map(|(range, _)| range.start));
        }
        offsets.sort_unstable();
        offsets
    }

    /// Returns where the shared body with `number` is. It is empty if there is none.
    pub(super) fn locate_shared_body(&self, number: usize) -> Range<u64> {
        let (section_start, ends) = (self.groups_end + PREFIX_BYTES as u64, &self.shared_body_ends);
        let start = number.checked_sub(1).and_then(|previous| ends.get(previous)).copied().unwrap_or(0);
        section_start + start..section_start + ends.get(number).copied().unwrap_or(start)
    }

    /// Verifies that the run has the `body` to which an entry refers.
    pub(super) fn check_shared_body(&self, body: SharedBody) -> Result<SharedBody, StorageError> {
        let range = self.locate_shared_body(body.number);
        if range.end - range.start == u64::from(body.length) {
            Ok(body)
        } else {
            Err(build_format_error("a shared body"))
        }
    }

    fn is_valid(&self, index_offset: u64) -> bool {
        let shared_bytes = self.shared_body_ends.last().copied().unwrap_or(0);
        let shared_end = self.groups_end.saturating_add(PREFIX_BYTES as u64).saturating_add(shared_bytes);
        self.block_account_ids.len() == self.block_offsets.len() * size_of::<AccountId>()
            && self.directory_account_ids.len() == self.directory_ends.len() * size_of::<AccountId>()
            && [&HEADER_BYTES].into_iter().chain(&self.block_offsets).chain([&self.groups_end]).is_sorted()
            && self.directory_ends.iter().chain([&(self.directory.len() as u64)]).is_sorted()
            && self.shared_body_ends.is_sorted()
            && shared_end == index_offset
            && !self.filter.is_empty()
    }

    /// Returns the first account and the bytes of the last block that does not start after `account_id`.
    fn find_block(&self, account_id: AccountId) -> Option<(AccountId, Range<u64>)> {
        let first_ids = get_account_ids(&self.block_account_ids);
        let index = first_ids.partition_point(|first_id| *first_id <= account_id.0).checked_sub(1)?;
        let end = self.block_offsets.get(index + 1).copied().unwrap_or(self.groups_end);
        Some((AccountId(first_ids[index]), self.block_offsets[index]..end))
    }

    fn find_directory(&self, account_id: AccountId) -> Option<&[u8]> {
        let index = get_account_ids(&self.directory_account_ids).binary_search(&account_id.0).ok()?;
        let start = index.checked_sub(1).map_or(0, |previous| self.directory_ends[previous]);
        Some(&self.directory[start as usize..self.directory_ends[index] as usize])
    }
}

/// Decodes the `directory` of the account whose groups are in `block`.
fn list_groups(
    mut directory: &[u8],
    mut block: Range<u64>,
) -> impl Iterator<Item = Result<(Range<u64>, Spans), StorageError>> {
    std::iter::from_fn(move || {
        (!directory.is_empty()).then(|| {
            let length = decode_number::<u64>(&mut directory).filter(|&length| length <= block.end - block.start);
            let Some((length, spans)) = length.zip(decode_spans(&mut directory)) else {
                directory = &[];
                return Err(build_format_error("the directory"));
            };
            block.start += length;
            Ok((block.start - length..block.start, spans))
        })
    })
}

impl Run {
    /// Visits the shared bodies with the ascending `numbers`. One read gets those that are at most `max_skipped_bytes` apart.
    pub(super) fn read_shared_bodies(
        &self,
        numbers: &[usize],
        max_skipped_bytes: u64,
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut reads = Vec::<(Range<u64>, usize)>::new();
        for range in numbers.iter().map(|&number| self.locate_shared_body(number)) {
            match reads.last_mut() {
                Some((read, body_count))
                    if range.start <= read.end + max_skipped_bytes
                        && range.end <= read.start + MAX_SHARED_READ_BYTES =>
                {
                    (read.end, *body_count) = (range.end, *body_count + 1);
                }
                _ => reads.push((range, 1)),
            }
        }
        let (mut numbers, mut prefetched_count, mut prefetched_bytes) = (numbers.iter(), 1, 0);
        for (read_index, (read, body_count)) in reads.iter().enumerate() {
            prefetched_bytes -= if read_index > 0 { read.end - read.start } else { 0 };
            while let Some((next_read, _)) =
                reads.get(prefetched_count).filter(|_| prefetched_bytes < MAX_SHARED_READ_BYTES)
            {
                self.file.prefetch(next_read.clone())?;
                (prefetched_count, prefetched_bytes) =
                    (prefetched_count + 1, prefetched_bytes + next_read.end - next_read.start);
            }
            let bytes = self.file.read(read.clone())?;
            for &number in numbers.by_ref().take(*body_count) {
                let range = self.locate_shared_body(number);
                visit(number, &bytes[(range.start - read.start) as usize..(range.end - read.start) as usize])?;
            }
        }
        Ok(())
    }
}

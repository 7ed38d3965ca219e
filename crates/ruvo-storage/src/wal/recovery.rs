//! Finds the end of the WAL, and distinguishes a torn write from corruption.
//!
//! Only one record is ever written but not synced. So an invalid record is a torn write only if no later record
//! exists. A damaged last record looks the same here; the sync counter and the store's commit marker detect that.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::WalPosition;
use super::record::{ALIGNMENT_BYTES, HEADER_BYTES, Header, derive_salt};
use super::segments::{Segment, parse_segment_name};
use crate::aligned_buffer::{AlignedBuffer, DIRECT_ALIGNMENT_BYTES};
use crate::damaged_disk::check_damage;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, File};
use crate::metadata::{Manifest, WriteCounts};

/// The verified segments of a WAL.
pub(crate) struct RecoveredLog {
    /// The number of records ever appended, and of store commits before the last record or release.
    pub counts: WriteCounts,
    /// The segments up to the one with the last record, by sequence number.
    pub(super) used_segments: BTreeMap<u64, SegmentUsage>,
    /// The last of those.
    pub(super) tail: Option<UsedSegment>,
    /// The later segments, which have no records.
    pub(super) spare_segments: Vec<Segment>,
    last_record_offset: u64,
}

/// An open segment and the extent of its records.
#[derive(Clone)]
pub(super) struct UsedSegment {
    pub segment: Segment,
    pub end_offset: u64,
    /// The number of records in all earlier segments, including released ones.
    pub preceding_record_count: u64,
}

/// A [`UsedSegment`] without its file descriptors, of which a long WAL would need thousands.
#[derive(Clone, Copy)]
pub(super) struct SegmentUsage {
    pub length: u64,
    pub end_offset: u64,
    pub preceding_record_count: u64,
}

impl From<&UsedSegment> for SegmentUsage {
    fn from(&UsedSegment { ref segment, end_offset, preceding_record_count }: &UsedSegment) -> Self {
        Self { length: segment.length, end_offset, preceding_record_count }
    }
}

impl RecoveredLog {
    /// Verifies every record from `manifest.first_segment` on, without changing any file.
    pub fn scan(directory: &dyn Directory, manifest: &Manifest) -> Result<Self> {
        let mut log = Self {
            counts: manifest.released_counts,
            used_segments: BTreeMap::new(),
            tail: None,
            spare_segments: Vec::new(),
            last_record_offset: 0,
        };
        for name in directory.list_names()? {
            if let Some(sequence) = parse_segment_name(&name).filter(|&sequence| sequence >= manifest.first_segment)
                && let Some(file) = directory.open_file(&name)?
            {
                log.scan_segment(Segment { sequence, length: file.read_length()?, file }, manifest.wal_salt)?;
            }
        }
        for (segment, start_offset) in log.list_unused_ranges() {
            log.check_no_later_record(segment, start_offset, manifest.wal_salt)?;
        }
        Ok(log)
    }

    /// Makes the end of the log durable as it was found.
    pub(super) fn persist_tail(&self) -> Result<()> {
        // The last record may be only in the page cache, even marked clean if its sync failed, so write it again.
        if let Some(UsedSegment { segment, end_offset, .. }) = &self.tail
            && let length = (end_offset - self.last_record_offset) as usize
            && let Some(record) = segment.file.read_at(self.last_record_offset, length)?
        {
            segment.file.write_at(self.last_record_offset, &record)?;
            segment.file.sync_and_evict()?;
            if segment.file.read_at(self.last_record_offset, length)? != Some(record) {
                // The record was never confirmed, and the next start finds it torn.
                return Err(StorageError::io("rewrite", "the last WAL record", std::io::ErrorKind::WriteZero));
            }
        }
        // Erase a torn record's header, so that a second torn write cannot complete that record.
        for (segment, start_offset) in self.list_unused_ranges().take(2) {
            if start_offset + HEADER_BYTES as u64 <= segment.length {
                segment.file.write_at(start_offset, &[0; HEADER_BYTES])?;
            }
            segment.file.sync()?;
        }
        Ok(())
    }

    /// Returns the bytes between the last block boundary and the end of the log.
    pub(super) fn read_last_block(&self) -> Result<AlignedBuffer> {
        let mut buffer = AlignedBuffer::default();
        if let Some(UsedSegment { segment, end_offset, .. }) = &self.tail {
            let length = *end_offset as usize % DIRECT_ALIGNMENT_BYTES;
            let block_offset = end_offset - length as u64;
            // A truncation may have removed the last record's padding.
            let present_length = length.min(segment.length.saturating_sub(block_offset) as usize);
            let bytes = segment.file.read_at(block_offset, present_length)?;
            buffer.extend(&bytes.ok_or_else(|| StorageError::corrupt("the last WAL segment shrank during the start"))?);
            buffer.resize(length);
        }
        Ok(buffer)
    }

    fn scan_segment(&mut self, segment: Segment, salt: u64) -> Result<()> {
        let preceding_record_count = self.counts.wal_record_count;
        let mut position = WalPosition { segment: segment.sequence, offset: 0 };
        while let Some(header) = read_valid_header(&segment.file, salt, position)? {
            if header.counts.wal_record_count != self.counts.wal_record_count + 1 {
                return Err(self.create_gap_error(header, position));
            }
            self.counts = WriteCounts {
                wal_record_count: header.counts.wal_record_count,
                store_commit_count: header.counts.store_commit_count.max(self.counts.store_commit_count),
            };
            self.last_record_offset = position.offset;
            position.offset += header.record_length();
        }
        if position.offset == 0 {
            self.spare_segments.push(segment);
        } else {
            self.spare_segments.clear();
            let tail = self.tail.insert(UsedSegment { segment, end_offset: position.offset, preceding_record_count });
            self.used_segments.insert(position.segment, SegmentUsage::from(&*tail));
        }
        Ok(())
    }

    /// Returns each segment that has space after the last record, and the offset of that space.
    fn list_unused_ranges(&self) -> impl Iterator<Item = (&Segment, u64)> {
        let tail = self.tail.as_ref().map(|used| (&used.segment, used.end_offset));
        tail.into_iter().chain(self.spare_segments.iter().map(|segment| (segment, 0)))
    }

    fn check_no_later_record(&self, segment: &Segment, start_offset: u64, salt: u64) -> Result<()> {
        let length = segment.length.saturating_sub(start_offset) as usize;
        let bytes = segment.file.read_at(start_offset, length)?.unwrap_or_default();
        let later_record = find_headers(&bytes, salt, WalPosition { segment: segment.sequence, offset: start_offset })
            .find(|(_, header)| header.counts.wal_record_count > self.counts.wal_record_count + 1);
        later_record.map_or(Ok(()), |(position, header)| Err(self.create_gap_error(header, position)))
    }

    fn create_gap_error(&self, header: Header, position: WalPosition) -> StorageError {
        StorageError::corrupt(format!(
            "WAL record {} is damaged or missing, but record {} exists at {position:?}",
            self.counts.wal_record_count + 1,
            header.counts.wal_record_count,
        ))
    }
}

/// Visits the valid records in order, and searches for the next header after damage. Without `salt`, the first header
/// of the first segment determines it.
pub(crate) fn visit_valid_records(
    directory: &dyn Directory,
    mut salt: Option<u64>,
    mut visit: impl FnMut(WalPosition, Bytes) -> Result<()>,
) -> Result<()> {
    for name in directory.list_names()? {
        let Some(segment) = parse_segment_name(&name) else { continue };
        let Some(file) = directory.open_file_for_reading(&name)? else { continue };
        let bytes = file.read_at(0, file.read_length()? as usize).or_else(|error| check_damage(error).map(|_| None))?;
        let (bytes, start) = (bytes.unwrap_or_default(), WalPosition { segment, offset: 0 });
        let Some(first_header) = bytes.first_chunk() else { continue };
        let salt = *salt.get_or_insert_with(|| derive_salt(first_header, start));
        for (position, header) in find_headers(&bytes, salt, start) {
            if let Some(payload) = header.read_payload(&*file, position.offset, 0..header.payload_length)? {
                visit(position, payload)?;
            }
        }
    }
    Ok(())
}

/// Returns every valid header in `bytes`, which start at `start`.
fn find_headers(bytes: &[u8], salt: u64, start: WalPosition) -> impl Iterator<Item = (WalPosition, Header)> {
    bytes.windows(HEADER_BYTES).enumerate().step_by(ALIGNMENT_BYTES).filter_map(move |(index, candidate)| {
        let position = WalPosition { offset: start.offset + index as u64, ..start };
        Some((position, Header::decode(candidate, salt, position)?))
    })
}

/// Returns the header at `position` if its whole record is valid.
fn read_valid_header(file: &Arc<dyn File>, salt: u64, position: WalPosition) -> Result<Option<Header>> {
    let Some(header) = Header::read(&**file, salt, position)? else { return Ok(None) };
    Ok(header.read_payload(&**file, position.offset, 0..header.payload_length)?.map(|_| header))
}

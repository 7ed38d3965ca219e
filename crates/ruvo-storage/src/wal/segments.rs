//! Creates, recycles and reserves WAL segment files.
//!
//! A sync after overwriting written blocks needs no file system journal commit, and is twice as fast as one after an
//! append. So a segment is zero-filled or recycled, and has its final name, before the first record goes into it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::aligned_buffer::{AlignedBuffer, DIRECT_ALIGNMENT_BYTES};
use crate::disk_state::DiskState;
use crate::error::Result;
use crate::file_system::{Directory, File};
use crate::options::StorageOptions;
use crate::space_reservation::{SpaceReservation, SpaceUse};

const SEGMENT_PREFIX: &str = "wal-";
const RESERVE_NAME: &str = "reserve";
const TEMPORARY_NAME: &str = "segment.tmp";
/// Released segments beyond this number are deleted.
const MAX_SPARE_SEGMENT_COUNT: usize = 4;
/// Zeros are synced in steps of this size, so that an append never waits for the disk to write more of them.
pub(super) const ZERO_FILL_STEP_BYTES: u64 = 1 << 20;

/// A segment file. Records fill `length`; only a record that is larger than an empty segment extends it.
#[derive(Clone)]
pub(super) struct Segment {
    pub sequence: u64,
    pub length: u64,
    pub file: Arc<dyn File>,
}

/// The segments that are ready for records, in sequence order.
pub(super) struct SegmentPool {
    /// Whether the last segment has come from the reserve or the margin, and the pool has got no other since.
    pub is_exhausted: AtomicBool,
    directory: Arc<dyn Directory>,
    reservation: Arc<SpaceReservation>,
    options: StorageOptions,
    spare_segments: Mutex<VecDeque<Segment>>,
    /// Held during file operations. Locked before `spare_segments`, which is never held for long.
    allocator: Mutex<Allocator>,
}

struct Allocator {
    next_sequence: u64,
    next_length: u64,
}

/// Returns the sequence number of the segment file `name`.
pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    let sequence = u64::from_str_radix(name.strip_prefix(SEGMENT_PREFIX)?, 16).ok()?;
    (format_segment_name(sequence) == name).then_some(sequence)
}

pub(super) fn format_segment_name(sequence: u64) -> String {
    format!("{SEGMENT_PREFIX}{sequence:016x}")
}

impl SegmentPool {
    /// Creates a pool that continues after `last_segment`, and deletes the segments before `first_sequence`.
    pub fn open(
        state: &DiskState,
        options: &StorageOptions,
        first_sequence: u64,
        last_segment: Option<Segment>,
        spare_segments: Vec<Segment>,
    ) -> Result<Self> {
        let (directory, reservation) = (Arc::clone(&state.data_directory), Arc::clone(&state.reservation));
        for name in directory.list_names()? {
            if parse_segment_name(&name).is_some_and(|sequence| sequence < first_sequence) {
                directory.remove_file(&name)?;
            }
        }
        let last_segment = spare_segments.last().or(last_segment.as_ref());
        let allocator = Allocator {
            next_sequence: last_segment.map_or(first_sequence, |segment| segment.sequence + 1),
            next_length: last_segment
                .map_or(0, |segment| segment.length)
                .clamp(options.min_segment_bytes, options.max_segment_bytes),
        };
        let spare_segments = Mutex::new(spare_segments.into());
        Ok(Self {
            is_exhausted: false.into(),
            directory,
            reservation,
            options: options.clone(),
            spare_segments,
            allocator: Mutex::new(allocator),
        })
    }

    /// Removes the next segment from the pool. It is created now only if the background preparation lags.
    /// On a full disk without a reserve, it waits for space or for a recycled segment.
    pub fn take_segment(&self) -> Result<Segment> {
        let mut lacks_space = false;
        loop {
            let segment = self.spare_segments.lock().pop_front();
            if let Some(segment) = segment {
                self.is_exhausted.store(lacks_space, Ordering::Relaxed);
                return Ok(segment);
            }
            let length = self.allocator.lock().next_length;
            let space_use = if lacks_space { SpaceUse::RequiredFile { length } } else { SpaceUse::SpareSegment };
            match self.prepare_segment(space_use) {
                Err(error) if error.is_disk_full() => self.is_exhausted.store(true, Ordering::Relaxed),
                result => {
                    result?;
                    continue;
                }
            }
            let has_used_margin = std::mem::replace(&mut lacks_space, true);
            if !self.convert_reserve()? && has_used_margin {
                let count_required_bytes = || self.reservation.compute_required_bytes(length, space_use);
                let required_bytes = count_required_bytes();
                let is_cancelled = || !self.spare_segments.lock().is_empty() || count_required_bytes() < required_bytes;
                self.directory.wait_for_space(required_bytes, &is_cancelled)?;
            }
        }
    }

    /// Returns the sequence number and the length of each segment in the pool.
    pub fn list_spare_segments(&self) -> Vec<(u64, u64)> {
        self.spare_segments.lock().iter().map(|segment| (segment.sequence, segment.length)).collect()
    }

    /// Creates a segment unless the pool has one.
    pub fn prepare_segment(&self, space_use: SpaceUse) -> Result<()> {
        let mut allocator = self.allocator.lock();
        if !self.spare_segments.lock().is_empty() {
            return Ok(());
        }
        let length = allocator.next_length.next_multiple_of(DIRECT_ALIGNMENT_BYTES as u64);
        let file = self.create_temporary_file(|file| {
            let mut zeros = AlignedBuffer::default();
            zeros.resize(length.min(ZERO_FILL_STEP_BYTES) as usize);
            (0..length).step_by(zeros.len()).try_for_each(|offset| {
                self.reservation.check_write(&*self.directory, TEMPORARY_NAME, length - offset, space_use)?;
                file.write_direct(offset, &zeros.as_slice()[..zeros.len().min((length - offset) as usize)])?;
                file.sync()
            })
        })?;
        allocator.next_length = (2 * length).min(self.options.max_segment_bytes);
        self.add_spare_segment(&mut allocator, TEMPORARY_NAME, file, length)
    }

    /// Creates the reserve unless it exists or the disk is full.
    pub fn prepare_reserve(&self) -> Result<()> {
        let _allocator = self.allocator.lock();
        if self.options.wal_reserve_bytes == 0 || self.directory.open_file(RESERVE_NAME)?.is_some() {
            return Ok(());
        }
        let length = self.options.wal_reserve_bytes;
        let result = self.reservation.check_write(&*self.directory, RESERVE_NAME, length, SpaceUse::SpareSegment);
        match result.and_then(|()| self.create_temporary_file(|file| file.allocate(length).and_then(|()| file.sync())))
        {
            Ok(_) => self.directory.rename_file(TEMPORARY_NAME, RESERVE_NAME),
            Err(error) if error.is_disk_full() => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Reuses a released segment, or deletes it if it has an outdated size or the pool is full.
    pub fn recycle_segment(&self, sequence: u64, length: u64) -> Result<()> {
        let mut allocator = self.allocator.lock();
        let name = format_segment_name(sequence);
        if length < allocator.next_length || self.spare_segments.lock().len() >= MAX_SPARE_SEGMENT_COUNT {
            return self.directory.remove_file(&name);
        }
        let Some(file) = self.directory.open_file(&name)? else { return Ok(()) };
        self.add_spare_segment(&mut allocator, &name, file, length)
    }

    /// Renames the reserve to a segment, so that no other writer can take its space. Returns false if there is none.
    fn convert_reserve(&self) -> Result<bool> {
        let mut allocator = self.allocator.lock();
        let Some(file) = self.directory.open_file(RESERVE_NAME)? else { return Ok(false) };
        let length = file.read_length()?;
        tracing::warn!(reserve_bytes = length, "the disk is full; the WAL continues in its reserve");
        self.add_spare_segment(&mut allocator, RESERVE_NAME, file, length).map(|()| true)
    }

    fn create_temporary_file(&self, fill: impl FnOnce(&dyn File) -> Result<()>) -> Result<Arc<dyn File>> {
        let file = self.directory.create_file(TEMPORARY_NAME)?;
        match fill(&*file) {
            Ok(()) => Ok(file),
            Err(error) => self.directory.remove_file(TEMPORARY_NAME).and(Err(error)),
        }
    }

    fn add_spare_segment(&self, allocator: &mut Allocator, name: &str, file: Arc<dyn File>, length: u64) -> Result<()> {
        let sequence = allocator.next_sequence;
        self.directory.rename_file(name, &format_segment_name(sequence))?;
        self.directory.sync()?;
        allocator.next_sequence += 1;
        self.spare_segments.lock().push_back(Segment { sequence, length, file });
        self.is_exhausted.store(false, Ordering::Relaxed);
        Ok(())
    }
}

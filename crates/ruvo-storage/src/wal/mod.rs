//! The write-ahead log: checksummed records in a sequence of segment files.

mod erasure;
mod record;
mod recovery;
mod segments;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use self::record::Header;
pub(crate) use self::recovery::{RecoveredLog, visit_valid_records};
use self::recovery::{SegmentUsage, UsedSegment};
pub(crate) use self::segments::parse_segment_name;
use self::segments::{SegmentPool, format_segment_name};
use crate::aligned_buffer::{AlignedBuffer, DIRECT_ALIGNMENT_BYTES};
use crate::background::BackgroundThread;
use crate::disk_state::DiskState;
use crate::error::{Result, StorageError};
use crate::file_system::File;
use crate::metadata::WriteCounts;
use crate::options::StorageOptions;
use crate::space_reservation::SpaceUse;

/// The maximum length of a record's payload.
pub const MAX_RECORD_BYTES: usize = 1 << 30;
/// The encoding buffer shrinks to this capacity after a larger record.
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;
/// Without appends, the preparation thread retries at this interval what a full disk prevented.
const PREPARATION_INTERVAL: Duration = Duration::from_secs(10);

/// The location of a record. Later records have greater positions, and the default precedes them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WalPosition {
    /// The sequence number of the segment.
    pub segment: u64,
    /// The byte offset in the segment.
    pub offset: u64,
}

impl WalPosition {
    /// Encodes the position, preserving its order.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.segment) << 64 | u128::from(self.offset)).to_be_bytes()
    }

    /// Decodes the result of [`WalPosition::to_bytes`].
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let value = u128::from_be_bytes(bytes);
        Self { segment: (value >> 64) as u64, offset: value as u64 }
    }
}

/// A node's write-ahead log. Any thread may call any method; reads and releases do not delay appends.
pub struct Wal {
    /// Without it, an append creates the next segment.
    preparation_thread: Option<BackgroundThread>,
    state: Arc<DiskState>,
    salt: u64,
    pool: Arc<SegmentPool>,
    /// The retained segments by sequence number. Never held during a file operation.
    segments: Mutex<BTreeMap<u64, SegmentUsage>>,
    /// The last of them, which receives appends. A read of any other opens its file.
    tail: Mutex<UsedSegment>,
    /// The incomplete last block of the log, which the next append writes again. A failed append leaves `None`.
    append_buffer: Mutex<Option<AlignedBuffer>>,
    /// Whether the next record starts a segment, although the last one has space.
    is_tail_sealed: AtomicBool,
    release_lock: Mutex<()>,
}

impl Wal {
    /// Appends one record, the concatenation of `parts`, and returns when it is durable.
    ///
    /// A record is atomic: after a crash it is either complete or absent. After an error, every append fails.
    /// Panics if the record exceeds [`MAX_RECORD_BYTES`].
    pub fn append(&self, parts: &[impl AsRef<[u8]>]) -> Result<WalPosition> {
        let payload_length = record::sum_lengths(parts);
        assert!(payload_length <= MAX_RECORD_BYTES, "record length {payload_length} exceeds {MAX_RECORD_BYTES}");
        let mut buffer_slot = self.append_buffer.lock();
        let mut buffer = buffer_slot.take().ok_or(StorageError::Poisoned { component: "WAL" })?;

        let record_length = record::compute_record_length(payload_length);
        let mut tail = self.clone_last_segment();
        let is_sealed = self.is_tail_sealed.swap(false, Ordering::Relaxed);
        if tail.end_offset > 0 && (is_sealed || tail.end_offset + record_length > tail.segment.length) {
            tail = start_segment(&self.pool, &self.state)?;
            self.preparation_thread.iter().for_each(BackgroundThread::wake);
            buffer.resize(0);
        }
        let position = WalPosition { segment: tail.segment.sequence, offset: tail.end_offset };
        let mut counts = self.state.counts();
        counts.wal_record_count += 1;
        let block_offset = position.offset - buffer.len() as u64;
        record::encode_record(&mut buffer, self.salt, position, counts, parts);
        let length = buffer.len();
        buffer.pad();
        let started_at = Instant::now();
        // A record that is longer than a whole segment extends it.
        while let Err(error) = tail.segment.file.write_direct(block_offset, buffer.as_slice()) {
            if !error.is_disk_full() {
                return Err(error);
            }
            self.state.data_directory.wait_for_space(buffer.len() as u64, &|| false)?;
        }
        tail.segment.file.sync()?;
        *self.state.last_append.lock() = Some((Instant::now(), started_at.elapsed()));
        self.state.count_write(|counts| counts.wal_record_count += 1)?;

        // A new segment becomes visible only now, so that a crash cannot move `end_position` backwards.
        tail.end_offset += record_length;
        self.segments.lock().insert(position.segment, SegmentUsage::from(&tail));
        *self.tail.lock() = tail;
        buffer.resize(length);
        buffer.remove_prefix(length - length % DIRECT_ALIGNMENT_BYTES);
        buffer.limit_capacity(MAX_RETAINED_BUFFER_BYTES);
        *buffer_slot = Some(buffer);
        Ok(position)
    }

    /// Writes the end of the log again and syncs it, like an append that adds nothing. It waits for a running append.
    pub fn probe(&self) -> Result<()> {
        let mut buffer_slot = self.append_buffer.lock();
        let mut buffer = buffer_slot.take().ok_or(StorageError::Poisoned { component: "WAL" })?;
        let (UsedSegment { segment, end_offset, .. }, length) = (self.clone_last_segment(), buffer.len());
        if length > 0 || end_offset + DIRECT_ALIGNMENT_BYTES as u64 <= segment.length {
            buffer.resize(DIRECT_ALIGNMENT_BYTES);
            segment.file.write_direct(end_offset - length as u64, buffer.as_slice())?;
            buffer.resize(length);
        }
        segment.file.sync()?;
        *buffer_slot = Some(buffer);
        Ok(())
    }

    /// Reads and verifies `length` bytes at `offset` in the payload of the record at `position`.
    ///
    /// Returns `None` if the record was released. Panics if the range exceeds the payload.
    pub fn read(&self, position: WalPosition, offset: usize, length: usize) -> Result<Option<Bytes>> {
        let is_released = || !self.segments.lock().contains_key(&position.segment);
        if is_released() {
            return Ok(None);
        }
        let select_range = |payload_length| {
            let end = offset + length;
            assert!(end <= payload_length, "range end {end} exceeds payload_length {payload_length} at {position:?}");
            offset..end
        };
        let result =
            self.open_segment(position.segment).and_then(|file| self.read_record(&*file, position, select_range));
        // A concurrent release may have recycled the file.
        if is_released() {
            return Ok(None);
        }
        result.map(|(_, payload)| Some(payload)).inspect_err(|error| self.state.record_failure(error))
    }

    /// Visits the retained records at or after `start`, in order. `WalPosition::default()` selects all of them.
    ///
    /// Releases wait until it returns, so `visit` must not call [`Wal::release_before`].
    pub fn replay<E: From<StorageError>>(
        &self,
        start: WalPosition,
        mut visit: impl FnMut(WalPosition, Bytes) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let _release_guard = self.release_lock.lock();
        let segments: Vec<_> =
            self.segments.lock().range(start.segment..).map(|(&sequence, &usage)| (sequence, usage)).collect();
        for (segment, SegmentUsage { end_offset, .. }) in segments {
            let file = self.open_segment(segment).inspect_err(|error| self.state.record_failure(error))?;
            let mut position = WalPosition { segment, offset: 0 };
            while position.offset < end_offset {
                let (header, payload) = self
                    .read_record(&*file, position, |payload_length| 0..payload_length)
                    .inspect_err(|error| self.state.record_failure(error))?;
                if position >= start {
                    visit(position, payload)?;
                }
                position.offset += header.record_length();
            }
        }
        Ok(())
    }

    /// Discards the segments that contain only records before `position`, except the last segment.
    ///
    /// Call it after the store commit that replaces those records: from then on, a store without that commit is
    /// corrupt. It syncs files if it discards a segment, so run it on [`crate::JobQueue::StoreWrite`].
    ///
    /// Returns false if a full disk prevented the release, which the caller must then repeat.
    pub fn release_before(&self, position: WalPosition) -> Result<bool> {
        if self.state.has_failed_commit.load(Ordering::Relaxed) {
            return Err(StorageError::Poisoned { component: "store" });
        }
        let _release_guard = self.release_lock.lock();
        let (first_segment, wal_record_count) = {
            let segments = self.segments.lock();
            match segments.range(..=position.segment).next_back() {
                Some((&sequence, used)) if segments.range(..sequence).next().is_some() => {
                    (sequence, used.preceding_record_count)
                }
                _ => return Ok(true),
            }
        };
        let released_counts = WriteCounts { wal_record_count, ..self.state.counts() };
        let result = self.state.update_manifest(|manifest| {
            manifest.first_segment = first_segment;
            manifest.released_counts = released_counts;
        });
        match result {
            Err(error) if error.is_disk_full() => return Ok(false),
            result => result?,
        }
        let released_segments: Vec<_> = self.segments.lock().extract_if(..first_segment, |_, _| true).collect();
        released_segments
            .into_iter()
            .try_for_each(|(sequence, usage)| self.pool.recycle_segment(sequence, usage.length))?;
        Ok(true)
    }

    /// Whether the log has lacked the space for a segment, and has not got another since. Appends may soon wait.
    pub fn is_exhausted(&self) -> bool {
        self.pool.is_exhausted.load(Ordering::Relaxed)
    }

    /// A position after every existing record, and not after any future one.
    pub fn end_position(&self) -> WalPosition {
        let tail = self.clone_last_segment();
        WalPosition { segment: tail.segment.sequence, offset: tail.end_offset }
    }

    /// The size of the retained records at or after `start`, with their headers.
    pub fn count_bytes_from(&self, start: WalPosition) -> u64 {
        let segments = self.segments.lock();
        let lengths = segments.range(start.segment..).map(|(&sequence, used)| {
            used.end_offset.saturating_sub(if sequence == start.segment { start.offset } else { 0 })
        });
        lengths.sum()
    }

    pub(crate) fn open(
        state: Arc<DiskState>,
        log: RecoveredLog,
        options: &StorageOptions,
        uses_threads: bool,
    ) -> Result<Self> {
        log.persist_tail()?;
        let append_buffer = log.read_last_block()?;
        let manifest = state.manifest();
        let last_segment = log.tail.as_ref().map(|used| used.segment.clone());
        let pool = SegmentPool::open(&state, options, manifest.first_segment, last_segment, log.spare_segments)?;
        let tail = log.tail.map_or_else(|| start_segment(&pool, &state), Ok)?;
        let mut segments = log.used_segments;
        segments.insert(tail.segment.sequence, SegmentUsage::from(&tail));
        let mut wal = Self {
            state,
            salt: manifest.wal_salt,
            pool: Arc::new(pool),
            segments: Mutex::new(segments),
            tail: Mutex::new(tail),
            append_buffer: Mutex::new(Some(append_buffer)),
            is_tail_sealed: AtomicBool::new(false),
            release_lock: Mutex::new(()),
            preparation_thread: None,
        };
        wal.pool.prepare_reserve()?;
        let pool = Arc::clone(&wal.pool);
        let prepare = move || {
            // An append that finds no segment repeats the attempt and reports its error.
            if let Err(error) = pool.prepare_segment(SpaceUse::SpareSegment).and_then(|()| pool.prepare_reserve()) {
                tracing::warn!(%error, "cannot prepare a WAL segment");
            }
            Ok(PREPARATION_INTERVAL)
        };
        wal.preparation_thread = uses_threads.then(|| BackgroundThread::spawn("wal-prepare", prepare)).transpose()?;
        Ok(wal)
    }

    fn clone_last_segment(&self) -> UsedSegment {
        self.tail.lock().clone()
    }

    fn open_segment(&self, sequence: u64) -> Result<Arc<dyn File>> {
        let tail = self.clone_last_segment().segment;
        if tail.sequence == sequence {
            return Ok(tail.file);
        }
        let file = self.state.data_directory.open_file_for_reading(&format_segment_name(sequence))?;
        file.ok_or_else(|| StorageError::corrupt(format!("WAL segment {sequence} is missing")))
    }

    fn read_record(
        &self,
        file: &dyn File,
        position: WalPosition,
        select_range: impl FnOnce(usize) -> std::ops::Range<usize>,
    ) -> Result<(Header, Bytes)> {
        let create_error = || StorageError::corrupt(format!("the WAL record at {position:?} fails verification"));
        let header = Header::read(file, self.salt, position)?.ok_or_else(create_error)?;
        let payload = header.read_payload(file, position.offset, select_range(header.payload_length))?;
        Ok((header, payload.ok_or_else(create_error)?))
    }
}

fn start_segment(pool: &SegmentPool, state: &DiskState) -> Result<UsedSegment> {
    let segment = pool.take_segment()?;
    Ok(UsedSegment { segment, end_offset: 0, preceding_record_count: state.counts().wal_record_count })
}

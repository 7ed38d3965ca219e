//! Overwrites the released records that recycled segments still have.

use std::sync::atomic::Ordering;

use super::Wal;
use super::segments::{ZERO_FILL_STEP_BYTES, format_segment_name};
use crate::aligned_buffer::{AlignedBuffer, DIRECT_ALIGNMENT_BYTES};
use crate::error::{Result, StorageError};
use crate::space_reservation::SpaceUse;

impl Wal {
    /// Writes zeros to all space without a retained record, and makes the next record start a segment, so that the present
    /// ones can all be released. Returns the number of the last segment with one of those.
    ///
    /// An append waits for at most one write of 1 MiB.
    pub fn erase_released_records(&self) -> Result<u64> {
        let _release_guard = self.release_lock.lock();
        // In this order, a segment that an append takes meanwhile is in one of the lists.
        let mut segments = self.pool.list_spare_segments();
        let append_guard = self.append_buffer.lock();
        segments.extend(self.segments.lock().iter().map(|(&sequence, usage)| (sequence, usage.length)));
        drop(append_guard);
        for (sequence, length) in segments {
            match self.erase_segment_end(sequence, length) {
                // Only a file system that copies on write needs space for this.
                Err(error) if error.is_disk_full() => tracing::warn!(%error, "cannot erase released WAL records"),
                result => result?,
            }
        }
        match self.pool.prepare_segment(SpaceUse::SpareSegment) {
            // A new segment would use up the reserve.
            Err(error) if error.is_disk_full() => {}
            result => self.is_tail_sealed.store(result.map(|()| true)?, Ordering::Relaxed),
        }
        Ok(self.end_position().segment)
    }

    fn erase_segment_end(&self, sequence: u64, length: u64) -> Result<()> {
        let Some(file) = self.state.data_directory.open_file(&format_segment_name(sequence))? else { return Ok(()) };
        let (mut zeros, mut offset) = (AlignedBuffer::default(), 0);
        let length = length - length % DIRECT_ALIGNMENT_BYTES as u64;
        loop {
            let mut buffer_slot = self.append_buffer.lock();
            // An append pads its last block with zeros.
            let used_bytes = self.segments.lock().get(&sequence).map_or(0, |usage| usage.end_offset);
            offset = used_bytes.next_multiple_of(DIRECT_ALIGNMENT_BYTES as u64).max(offset);
            if offset >= length {
                return Ok(());
            }
            let buffer = buffer_slot.take().ok_or(StorageError::Poisoned { component: "WAL" })?;
            zeros.resize(ZERO_FILL_STEP_BYTES.min(length - offset) as usize);
            let result = file.write_direct(offset, zeros.as_slice());
            if result.is_ok() {
                file.sync()?;
            }
            *buffer_slot = Some(buffer);
            result?;
            offset += zeros.len() as u64;
            parking_lot::MutexGuard::unlock_fair(buffer_slot);
        }
    }
}

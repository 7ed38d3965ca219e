//! Bounded readahead for the values of one scan, in place of the kernel's.
//!
//! The kernel's window is a setting of the disk, and is often 8 MiB. One page of a backlog then starts reads of over
//! 20 MiB, for which the WAL's syncs wait. See `journal/backlog-drain.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use super::files::FileId;

/// The most that is read beyond a value. The next request starts when half of it remains.
const WINDOW_BYTES: u64 = 256 << 10;
/// A value continues a sequential read if at most this much, such as padding and deleted values, precedes it.
const MAX_GAP_BYTES: u64 = 64 << 10;

/// A scan reads each file in ascending order, but alternates between the files.
#[derive(Default)]
pub(super) struct Readahead {
    /// Per file, from the start of the last value to the end of what was requested.
    windows: BTreeMap<FileId, Range<u64>>,
}

impl Readahead {
    /// Records a read of `value_range`, and returns the range to request from the disk before it.
    pub fn advance_window(&mut self, file_id: FileId, value_range: Range<u64>) -> Option<Range<u64>> {
        let is_sequential =
            |window: &Range<u64>| (window.start..=window.end + MAX_GAP_BYTES).contains(&value_range.start);
        let Some(window) = self.windows.get_mut(&file_id).filter(|window| is_sequential(window)) else {
            self.windows.insert(file_id, value_range);
            return None;
        };
        window.start = value_range.start;
        (window.end < value_range.end + WINDOW_BYTES / 2).then(|| {
            let requested_end = std::mem::replace(&mut window.end, value_range.end + WINDOW_BYTES);
            requested_end.max(value_range.start)..window.end
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequential_reads_of_alternating_files_request_each_byte_once_within_the_window() {
        let (mut readahead, value_bytes) = (Readahead::default(), 10_000);
        let mut requested_ends = [value_bytes; 2];
        for (index, file_index) in (0..200).flat_map(|index| [(index, 0), (index, 1)]) {
            let value_range = index * value_bytes..(index + 1) * value_bytes;
            if let Some(request) = readahead.advance_window(file_index as FileId, value_range.clone()) {
                assert_eq!(request.start, requested_ends[file_index]);
                assert!(request.end - request.start >= WINDOW_BYTES / 2, "{request:?}");
                requested_ends[file_index] = request.end;
            }
            assert!((value_range.end..=value_range.end + WINDOW_BYTES).contains(&requested_ends[file_index]));
        }
    }

    #[test]
    fn scattered_reads_request_nothing() {
        let mut readahead = Readahead::default();
        for offset in [0, 1 << 20, 2 << 20, 1 << 10] {
            assert_eq!(readahead.advance_window(0, offset..offset + 1_000), None);
        }
    }
}

//! Selects the segments that are replaced by one.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::wire::Segment;

/// The size of a segment, which bounds what erasing one message transfers, and what an import holds in memory.
pub const MAX_SEGMENT_BYTES: u64 = 2 << 20;
/// Fewer segments are merged only if they fill half of one.
const MIN_MERGE_COUNT: usize = 8;

/// Returns a segment with deleted content, or else adjacent small ones. A merge makes each byte's segment at least half as
/// large again, so a byte is rewritten a logarithmic number of times.
pub fn select_replaced_segments(segments: &[Segment], damaged_numbers: &BTreeSet<u64>) -> Option<Range<usize>> {
    let is_intact = |segment: &Segment| !damaged_numbers.contains(&segment.number);
    if let Some(index) = segments.iter().position(|segment| segment.has_deleted_content && is_intact(segment)) {
        return Some(index..index + 1);
    }
    (0..segments.len()).find_map(|start| {
        let (mut total_bytes, mut max_bytes, mut selection) = (0_u64, 0, None);
        for (count, segment) in (1..).zip(&segments[start..]) {
            (total_bytes, max_bytes) =
                (total_bytes.saturating_add(segment.size_bytes), segment.size_bytes.max(max_bytes));
            if total_bytes > MAX_SEGMENT_BYTES || !is_intact(segment) {
                break;
            }
            if 3 * max_bytes <= 2 * total_bytes && (count >= MIN_MERGE_COUNT || total_bytes > MAX_SEGMENT_BYTES / 2) {
                selection = Some(start..start + count);
            }
        }
        selection
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increments_of_any_size_leave_few_segments_and_are_rewritten_rarely() {
        for increment_bytes in [200, 5_000, 100_000, 300_000, 700_000] {
            let (mut segments, mut rewritten_bytes, increment_count) = (Vec::new(), 0, 2_000);
            for number in 1..=increment_count {
                segments.push(Segment { number, size_bytes: increment_bytes, ..Segment::default() });
                let tail_start = segments.len().saturating_sub(64);
                while let Some(range) =
                    select_replaced_segments(&segments[tail_start.min(segments.len())..], &BTreeSet::new())
                {
                    let range = tail_start + range.start..tail_start + range.end;
                    let size_bytes = segments[range.clone()].iter().map(|segment| segment.size_bytes).sum();
                    rewritten_bytes += size_bytes;
                    segments.splice(range, [Segment { number, size_bytes, ..Segment::default() }]);
                }
            }
            let total_bytes = increment_count * increment_bytes;
            assert!(
                segments.len() as u64 <= 2 * total_bytes / MAX_SEGMENT_BYTES + 24,
                "{increment_bytes}: {}",
                segments.len()
            );
            assert!(rewritten_bytes <= 8 * total_bytes, "{increment_bytes}: {}", rewritten_bytes / total_bytes);
        }
    }
}

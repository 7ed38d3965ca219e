//! The parts of a shard's range that sources address separately, each with its own watermarks.
//!
//! The map has the rows of a split before the shard splits, so sources already stream to each half by itself. With one
//! set of watermarks, a batch for one half would make the other half's items look like duplicates.

use std::ops::Range;

use ruvo_protocol::HashRange;
use ruvo_storage::StorageError;

use crate::format::DestinationPartRecord;
use crate::watermarks::Watermarks;

/// Adjacent parts that cover the shard's range. There is one except shortly before a split.
pub struct DestinationParts(pub Vec<(HashRange, Watermarks)>);

impl DestinationParts {
    /// Keeps what `records` say about `range`. After a split they are the parent's, and cover more.
    pub fn load(range: HashRange, records: Vec<DestinationPartRecord>) -> Result<Self, StorageError> {
        if !records.is_sorted_by(|left, right| left.first_hash < right.first_hash)
            || !records
                .iter()
                .all(|record| record.watermarks.is_sorted_by(|left, right| left.first_hash < right.first_hash))
        {
            return Err(StorageError::corrupt("the shard's watermarks are not in ascending order of first_hash"));
        }
        let mut parts = Self(vec![(range, Watermarks::from_records(Vec::new()))]);
        for record in records.into_iter().take_while(|record| record.first_hash <= range.last) {
            let index = parts.align(HashRange { first: record.first_hash.max(range.first), ..range }).start;
            parts.0[index].1 = Watermarks::from_records(record.watermarks);
        }
        Ok(parts)
    }

    pub fn to_records(&self) -> Vec<DestinationPartRecord> {
        let build_record = |(range, watermarks): &(HashRange, Watermarks)| DestinationPartRecord {
            first_hash: range.first,
            watermarks: watermarks.to_records(),
        };
        self.0.iter().map(build_record).collect()
    }

    /// Divides parts until `range`, which is within the shard's, is a union of whole ones. Returns their indexes.
    pub fn align(&mut self, range: HashRange) -> Range<usize> {
        for boundary in [Some(range.first), range.last.checked_add(1)].into_iter().flatten() {
            if let Some(index) = self.0.iter().position(|(part, _)| part.first < boundary && boundary <= part.last) {
                let (part, watermarks) = &mut self.0[index];
                let upper_part = (HashRange { first: boundary, ..*part }, watermarks.clone());
                part.last = boundary - 1;
                self.0.insert(index + 1, upper_part);
            }
        }
        let count_parts_before = |hash| self.0.partition_point(|(part, _)| part.last < hash);
        count_parts_before(range.first)..count_parts_before(range.last) + 1
    }
}

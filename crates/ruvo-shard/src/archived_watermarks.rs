//! The watermarks of old branches, in the store. A source returns to such a branch only if it is restored from a backup.

use std::ops::ControlFlow;

use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::format::{ArchivedBranchRecord, ArchivedWatermark, BatchHeader, Range, Watermark};
use crate::keys::Table;
use crate::record_overlay::RecordChanges;
use crate::shard::Shard;

/// Before this feature version, a watermark that leaves the shard's record is deleted.
const ARCHIVE_FEATURE_VERSION: u32 = 3;

impl Shard {
    /// Adds the archived watermarks that the batch with `header` may read to the present read scope.
    pub(crate) fn prefetch_archived_watermarks(&self, header: &BatchHeader) {
        let Some((source_range, _)) = header.parse_ranges() else { return };
        for (_, watermarks) in &self.destination_parts.0 {
            for branch_id in watermarks.list_archived_branches(source_range, header.branch_id) {
                self.records.prefetch(&Table::ArchivedBranch.build_number_key(self.range, branch_id));
            }
        }
    }

    /// Stores the `watermark` that a part has evicted for `source_range`.
    pub(crate) fn archive_watermark(
        &mut self,
        part_index: usize,
        source_range: HashRange,
        watermark: Watermark,
    ) -> Result<(), StorageError> {
        if self.feature_version >= ARCHIVE_FEATURE_VERSION {
            let key = Table::ArchivedBranch.build_number_key(self.range, watermark.id);
            let mut record: ArchivedBranchRecord = self.records.get(&key)?.unwrap_or_default();
            let ranges = (Some(source_range.into()), Some(self.destination_parts.0[part_index].0.into()));
            record.watermarks.retain(|it| (it.source_range, it.destination_range) != ranges);
            let (source_range, destination_range) = ranges;
            record.watermarks.push(ArchivedWatermark { source_range, destination_range, position: watermark.position });
            self.records.put(key, &record);
        }
        Ok(())
    }

    /// Gives a part the archived watermarks of `branch_id` that it lacks for `source_range`.
    pub(crate) fn restore_watermarks(
        &mut self,
        part_index: usize,
        source_range: HashRange,
        branch_id: u64,
    ) -> Result<(), StorageError> {
        let (part_range, watermarks) = &mut self.destination_parts.0[part_index];
        watermarks.add_missing_branch(source_range, branch_id, |source_range| {
            let key = Table::ArchivedBranch.build_number_key(self.range, branch_id);
            let record: ArchivedBranchRecord = self.records.get(&key)?.unwrap_or_default();
            // Ranges are divided, and never merged.
            let contains =
                |outer: Option<Range>, inner| outer.and_then(Range::parse).is_some_and(|it| it.contains_range(inner));
            let watermarks = record.watermarks.iter();
            let watermarks = watermarks
                .filter(|it| contains(it.source_range, source_range) && contains(it.destination_range, *part_range));
            Ok(watermarks.map(|watermark| watermark.position).max())
        })
    }
}

/// Gives the child with `child_range` a copy of the archive in `state` and `changes`.
pub fn copy_archive(
    [range, child_range]: [HashRange; 2],
    state: &StateReader,
    changes: &RecordChanges,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let start_key = Table::ArchivedBranch.build_shard_key(range, &[]);
    let end_key = Table::ArchivedBranch.build_shard_key(range, &[&[u8::MAX; 9]]);
    let mut copy_record = |key: &[u8], value| {
        writer.put(&Table::ArchivedBranch.build_shard_key(child_range, &[&key[start_key.len()..]]), value);
    };
    state.scan(&start_key, &end_key, &mut |key, value| {
        copy_record(key, bytes::Bytes::copy_from_slice(&value));
        ControlFlow::Continue(())
    })?;
    for (key, value) in changes.range(start_key.clone()..end_key) {
        value.iter().for_each(|value| copy_record(key, value.clone()));
    }
    Ok(())
}

//! What a destination has applied from each source range, which makes forwarding exactly-once and ordered.
//!
//! A branch and a position name one operation, whatever the source has lost. The watermarks of old branches are
//! evicted to the store, and the source's progress then stands for them.

use ruvo_protocol::HashRange;
use smallvec::SmallVec;

use crate::format::{BatchHeader, ForwardBatch, Watermark, WatermarkRecord};
use crate::history::MAX_BRANCH_COUNT;
use crate::partition::Partition;

/// The watermarks that the sources share, at about 16 bytes each, although their progress has passed them. A source that
/// is rolled back into one of those branches forwards nothing twice.
const WATERMARK_BUDGET: usize = 1 << 15;
/// The least share of one source.
const MIN_KEPT_BRANCH_COUNT: usize = 8;
/// The new branches and source ranges that the unapplied entries before a batch are assumed to add.
const MAX_UNAPPLIED_BRANCH_COUNT: usize = 8;

/// The watermarks, by source hash.
#[derive(Clone)]
pub struct Watermarks(Partition<SourceWatermarks>);

/// The fields of [`WatermarkRecord`].
#[derive(Clone, Default)]
struct SourceWatermarks {
    epochs: SmallVec<[Watermark; 1]>,
    branches: SmallVec<[Watermark; 1]>,
}

/// What the watermarks say about a batch.
#[derive(Clone, Copy, PartialEq)]
pub enum Admission {
    Admitted,
    /// The source has reported progress beyond the batch's start, so an item may have a reused position.
    BehindProgress,
    /// An earlier batch is missing.
    Hole,
}

/// What the watermarks say about one item of a batch.
#[derive(PartialEq)]
pub enum ItemStatus {
    New,
    Applied,
    /// The source has reported progress through its position, and the item is not known as applied.
    Reused,
}

impl Watermarks {
    pub fn from_records(records: Vec<WatermarkRecord>) -> Self {
        Self(Partition::new(records.into_iter().map(|WatermarkRecord { first_hash, epochs, branches }| {
            (first_hash, SourceWatermarks { epochs: epochs.into(), branches: branches.into() })
        })))
    }

    pub fn to_records(&self) -> Vec<WatermarkRecord> {
        let build_record = |(range, source): (HashRange, &SourceWatermarks)| WatermarkRecord {
            first_hash: range.first,
            epochs: source.epochs.to_vec(),
            branches: source.branches.to_vec(),
        };
        self.0.iter().map(build_record).collect()
    }

    /// Records the source's progress, and checks that `batch`, which has `header`, leaves no hole.
    pub fn admit_batch(&mut self, source_range: HashRange, header: &BatchHeader, batch: &ForwardBatch) -> Admission {
        let mut admission = Admission::Admitted;
        for source in self.0.align(source_range) {
            let progress = raise_watermark(&mut source.epochs, header.source_epoch, batch.progress);
            let applied_position = source.get_applied_position(header.source_epoch, batch.previous_branch_id);
            if header.previous_position > applied_position.max(batch.progress) {
                return Admission::Hole;
            } else if header.previous_position < progress {
                admission = Admission::BehindProgress;
            }
        }
        admission
    }

    /// Looks up the item at `position` of the batch with `header`, from the sender with `sender_hash`.
    pub fn check_item(&self, sender_hash: u64, header: &BatchHeader, position: u64) -> ItemStatus {
        let source = self.0.get(sender_hash);
        if position <= source.get_applied_position(header.source_epoch, header.branch_id) {
            ItemStatus::Applied
        } else if position <= get_position(&source.epochs, header.source_epoch) {
            ItemStatus::Reused
        } else {
            ItemStatus::New
        }
    }

    /// Adds the watermark of `branch_id` from `find_position` to each part of `source_range` that has none.
    pub fn add_missing_branch<E>(
        &mut self,
        source_range: HashRange,
        branch_id: u64,
        mut find_position: impl FnMut(HashRange) -> Result<Option<u64>, E>,
    ) -> Result<(), E> {
        for (range, SourceWatermarks { branches, .. }) in self.0.align_with_ranges(source_range) {
            if branch_id != 0 && get_position(branches, branch_id) == 0 {
                branches.extend(find_position(range)?.map(|position| Watermark { id: branch_id, position }));
            }
        }
        Ok(())
    }

    /// Returns the branches that a batch of `branch_id` from `source_range` may add from the archive or evict to it, also if
    /// a few batches of other new branches and sources precede it.
    pub fn list_archived_branches(&self, source_range: HashRange, branch_id: u64) -> impl Iterator<Item = u64> {
        let sources = self.0.get_overlapping(source_range).iter().filter(move |_| branch_id != 0);
        sources.flat_map(move |SourceWatermarks { branches, .. }| {
            let is_new = get_position(branches, branch_id) == 0;
            let added_count = if is_new { MAX_UNAPPLIED_BRANCH_COUNT } else { 0 };
            let kept_count = count_kept_branches(self.0.range_count() + added_count);
            let old_branches = branches.iter().take((branches.len() + added_count).saturating_sub(kept_count));
            old_branches.map(|branch| branch.id).chain(is_new.then_some(branch_id))
        })
    }

    /// Records that an admitted batch was applied. Returns the watermarks that this evicts, with their source ranges.
    pub fn raise(&mut self, source_range: HashRange, header: &BatchHeader) -> Vec<(HashRange, Watermark)> {
        let mut evicted = Vec::new();
        let kept_count = count_kept_branches(self.0.range_count());
        for (range, SourceWatermarks { epochs, branches }) in self.0.align_with_ranges(source_range) {
            if header.branch_id == 0 {
                raise_watermark(epochs, header.source_epoch, header.last_position);
                continue;
            }
            raise_watermark(branches, header.branch_id, header.last_position);
            let old_branches = &branches[..branches.len().saturating_sub(kept_count)];
            let is_passed = |branch: &Watermark| branch.position <= get_position(epochs, header.source_epoch);
            if let Some(index) = old_branches.iter().position(is_passed) {
                evicted.push((range, branches.remove(index)));
            }
        }
        evicted
    }
}

impl SourceWatermarks {
    /// Positions from before the source's first branch have `branch_id` 0, and are unique only within their `epoch`.
    fn get_applied_position(&self, epoch: u64, branch_id: u64) -> u64 {
        if branch_id == 0 { get_position(&self.epochs, epoch) } else { get_position(&self.branches, branch_id) }
    }
}

fn count_kept_branches(source_count: usize) -> usize {
    (WATERMARK_BUDGET / source_count).clamp(MIN_KEPT_BRANCH_COUNT, MAX_BRANCH_COUNT)
}

fn get_position(watermarks: &[Watermark], id: u64) -> u64 {
    watermarks.iter().rfind(|watermark| watermark.id == id).map_or(0, |watermark| watermark.position)
}

/// Raises the watermark with `id` to at least `position`, and returns its position.
fn raise_watermark(watermarks: &mut SmallVec<[Watermark; 1]>, id: u64, position: u64) -> u64 {
    let Some(watermark) = watermarks.iter_mut().rfind(|watermark| watermark.id == id) else {
        watermarks.push(Watermark { id, position });
        return position;
    };
    watermark.position = watermark.position.max(position);
    watermark.position
}

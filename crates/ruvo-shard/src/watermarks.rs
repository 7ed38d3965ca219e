//! What a destination has applied from each source range, which makes forwarding exactly-once and ordered.

use ruvo_protocol::HashRange;

use crate::format::{BatchHeader, EpochWatermark, ForwardBatch, WatermarkRecord};
use crate::partition::Partition;

/// The highest position applied, by source hash and source epoch.
pub struct Watermarks(Partition<Vec<EpochWatermark>>);

impl Watermarks {
    pub fn from_records(records: Vec<WatermarkRecord>) -> Self {
        Self(Partition::new(records.into_iter().map(|record| (record.first_hash, record.epochs))))
    }

    pub fn to_records(&self) -> Vec<WatermarkRecord> {
        self.0
            .iter()
            .map(|(range, epochs)| WatermarkRecord { first_hash: range.first, epochs: epochs.clone() })
            .collect()
    }

    /// Whether `batch` may be applied: it leaves no hole, and its epoch has not ended.
    pub fn admit_batch(&mut self, source_range: HashRange, header: &BatchHeader, batch: &ForwardBatch) -> bool {
        self.align(source_range).iter_mut().all(|epochs| {
            let index = epochs.iter().position(|watermark| watermark.epoch == header.source_epoch);
            let index = index.unwrap_or_else(|| start_epoch(epochs, header.source_epoch, batch));
            let watermark = &mut epochs[index];
            // The watermark is below the source's progress only if this shard lost data, and then its epoch changed.
            watermark.position = watermark.position.max(batch.progress);
            !watermark.ended && header.previous_position <= watermark.position
        })
    }

    /// Whether the item at `position` from the sender with `sender_hash` was applied before.
    pub fn is_applied(&self, sender_hash: u64, source_epoch: u64, position: u64) -> bool {
        self.0
            .get(sender_hash)
            .iter()
            .any(|watermark| watermark.epoch == source_epoch && position <= watermark.position)
    }

    /// Records that an admitted batch was applied.
    pub fn raise(&mut self, source_range: HashRange, header: &BatchHeader) {
        let watermarks = self.align(source_range).iter_mut().flatten();
        for watermark in watermarks.filter(|watermark| watermark.epoch == header.source_epoch) {
            watermark.position = watermark.position.max(header.last_position);
        }
    }

    fn align(&mut self, range: HashRange) -> &mut [Vec<EpochWatermark>] {
        let indexes = self.0.align(range, |epochs, _, _| epochs.clone());
        &mut self.0.values_mut()[indexes]
    }
}

/// Adds the watermark of a new source epoch and returns its index. A restored source reuses the positions that it lost,
/// so the watermark inherits only those that the epochs share.
fn start_epoch(epochs: &mut Vec<EpochWatermark>, epoch: u64, batch: &ForwardBatch) -> usize {
    let mut position = 0;
    for watermark in epochs.iter_mut() {
        if let Some(end) = batch.earlier_epochs.iter().find(|end| end.epoch == watermark.epoch) {
            position = position.max(watermark.position.min(end.last_position));
            watermark.ended = true;
        }
    }
    epochs.push(EpochWatermark { epoch, position, ended: false });
    epochs.len() - 1
}

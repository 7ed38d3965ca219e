//! What a destination has applied from each source range, which makes forwarding exactly-once and ordered.

use ruvo_protocol::HashRange;
use smallvec::SmallVec;

use crate::format::{BatchHeader, EpochWatermark, WatermarkRecord};
use crate::partition::Partition;

/// The highest position applied, by source hash and source epoch.
#[derive(Clone)]
pub struct Watermarks(Partition<SmallVec<[EpochWatermark; 1]>>);

impl Watermarks {
    pub fn from_records(records: Vec<WatermarkRecord>) -> Self {
        Self(Partition::new(records.into_iter().map(|record| (record.first_hash, record.epochs.into()))))
    }

    pub fn to_records(&self) -> Vec<WatermarkRecord> {
        self.0
            .iter()
            .map(|(range, epochs)| WatermarkRecord { first_hash: range.first, epochs: epochs.to_vec() })
            .collect()
    }

    /// Whether the batch with `header` and the source's `progress` leaves no hole.
    pub fn admit_batch(&mut self, source_range: HashRange, header: &BatchHeader, progress: u64) -> bool {
        self.0.align(source_range).iter_mut().all(|epochs| {
            let index =
                epochs.iter().position(|watermark| watermark.epoch == header.source_epoch).unwrap_or_else(|| {
                    epochs.push(EpochWatermark { epoch: header.source_epoch, position: 0 });
                    epochs.len() - 1
                });
            let watermark = &mut epochs[index];
            watermark.position = watermark.position.max(progress);
            header.previous_position <= watermark.position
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
        let watermarks = self.0.align(source_range).iter_mut().flatten();
        for watermark in watermarks.filter(|watermark| watermark.epoch == header.source_epoch) {
            watermark.position = watermark.position.max(header.last_position);
        }
    }
}

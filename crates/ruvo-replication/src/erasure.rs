//! Removes deleted data from the WAL and the store at fixed intervals. A quiet node would never overwrite it.
//!
//! One erasure ends the WAL's last segment. After the next, every replica gives up the records through that segment, and the
//! third overwrites them.

use prost::Message;
use ruvo_storage::{JobQueue, StorageError, Store, WalPosition, WriteBatch};

use crate::context::Context;
use crate::event::Completion;

/// The whole key of the [`ErasureRecord`].
const ERASURE_KEY: &[u8] = b"re";

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct ErasureRecord {
    /// The interval of the wall clock in which the last erasure ran.
    #[prost(uint64, optional, tag = "1")]
    interval_number: Option<u64>,
    /// The last WAL segment at that time, and at the erasure before it.
    #[prost(uint64, tag = "2")]
    last_segment: u64,
    #[prost(uint64, tag = "3")]
    obsolete_segment: u64,
}

pub(crate) struct Erasure {
    record: ErasureRecord,
    is_running: bool,
}

impl Erasure {
    pub fn read(store: &dyn Store) -> Result<Self, StorageError> {
        let record = ErasureRecord::decode(store.get(ERASURE_KEY)?.unwrap_or_default());
        let record =
            record.map_err(|error| StorageError::corrupt(format!("the erasure record is invalid: {error}")))?;
        Ok(Self { record, is_running: false })
    }

    /// Whether `record` must leave the WAL, however little follows it.
    pub fn is_obsolete(&self, record: WalPosition) -> bool {
        record.segment <= self.record.obsolete_segment
    }

    pub fn finish(&mut self, record: ErasureRecord) {
        *self = Self { record, is_running: false };
    }
}

impl Context {
    /// Starts an erasure if the wall clock has entered another interval.
    pub fn tick_erasure(&mut self) {
        let interval_ms = (self.options.erasure_interval.as_millis() as u64).max(1);
        // The nodes' intervals start at different times.
        let offset_ms = interval_ms / 256 * u64::from((self.node_id.0 as u8).reverse_bits());
        let number = (self.wall_time_ms + offset_ms) / interval_ms;
        let Erasure { record, is_running } = &mut self.erasure;
        if *record.interval_number.get_or_insert(number) == number
            || self.is_disk_full
            || std::mem::replace(is_running, true)
        {
            return;
        }
        let obsolete_segment = record.last_segment;
        self.run_storage_job(JobQueue::StoreWrite, move |storage| {
            storage.store.erase_deleted_values();
            let last_segment = storage.wal.erase_released_records()?;
            let (record, mut batch) =
                (ErasureRecord { interval_number: Some(number), last_segment, obsolete_segment }, WriteBatch::new());
            batch.put(ERASURE_KEY, record.encode_to_vec());
            storage.store.commit(batch).map(|()| Completion::Erased(record))
        });
    }
}

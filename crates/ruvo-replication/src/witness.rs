//! Lets a node's peers stand in for its sync counter, which a reboot deletes and a machine snapshot reverts.
//!
//! Each message says how far its sender's WAL is durable. A peer that has heard of a later record under the same
//! incarnation returns that, and the sender then knows that its disk lacks confirmed writes. Only the sender decides,
//! since its peer cannot tell a reverted process from a late message.

use std::collections::BTreeMap;

use prost::Message;
use ruvo_protocol::NodeId;
use ruvo_storage::WalPosition;

/// The low bits of a record's rank, which hold its offset.
const OFFSET_BITS: u32 = 31;

/// How far the WAL of one process is durable, as ranks of records.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct WalProgress {
    /// No record of an earlier process exceeds it.
    #[prost(uint64, tag = "1")]
    opened_rank: u64,
    /// The rank of the last durable record, less `opened_rank`.
    #[prost(uint64, tag = "2")]
    distance: u64,
}

/// A record that a process has reported as durable.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct WitnessedRecord {
    /// The incarnation that the process had claimed.
    #[prost(fixed64, tag = "1")]
    pub number: u64,
    #[prost(fixed32, tag = "2")]
    process_id: u32,
    #[prost(uint64, tag = "3")]
    rank: u64,
}

/// The last record of each peer, and whether that peer's last message lacked it.
#[derive(Default)]
pub(crate) struct Witness {
    records: BTreeMap<NodeId, (WitnessedRecord, bool)>,
}

fn rank_record(record: WalPosition) -> u64 {
    record.segment.saturating_mul(1 << OFFSET_BITS).saturating_add(record.offset.min((1 << OFFSET_BITS) - 1))
}

impl WalProgress {
    /// Describes a process whose first record is `record`.
    pub fn new(record: WalPosition) -> Self {
        Self { opened_rank: rank_record(record).saturating_sub(1), distance: 1 }
    }

    pub fn record_append(&mut self, record: WalPosition) {
        self.distance = rank_record(record) - self.opened_rank;
    }

    /// Whether the disk of the process with this progress and `process_id` lacks `record`.
    pub fn lacks_record(self, process_id: u32, record: WitnessedRecord) -> bool {
        record.rank > if record.process_id == process_id { self.compute_last_rank() } else { self.opened_rank }
    }

    fn compute_last_rank(self) -> u64 {
        self.opened_rank.saturating_add(self.distance)
    }
}

impl Witness {
    /// Checks the `progress` of a process of `node` with the incarnation `number`, and records it if that `is_claimed`.
    /// A copy of the disk has the same number, but no claim.
    pub fn record_progress(
        &mut self,
        node: NodeId,
        number: u64,
        is_claimed: bool,
        process_id: u32,
        progress: WalProgress,
    ) {
        if let Some((record, is_lacking)) = self.records.get_mut(&node) {
            *is_lacking = record.number == number && progress.lacks_record(process_id, *record);
            if *is_lacking || number < record.number {
                return;
            }
        }
        if is_claimed {
            let record = WitnessedRecord { number, process_id, rank: progress.compute_last_rank() };
            self.records.insert(node, (record, false));
        }
    }

    /// Returns the record that `node` seems to have lost.
    pub fn find_lacking_record(&self, node: NodeId) -> Option<WitnessedRecord> {
        self.records.get(&node).and_then(|&(record, is_lacking)| is_lacking.then_some(record))
    }
}

//! The payload of a WAL record: a length-delimited Protobuf header, then the data of its entries in order.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use ruvo_storage::{StorageError, WalPosition};

use crate::incarnations::IncarnationTable;
use crate::log::EntryLocation;
use crate::message::Control;
use crate::state::StateId;
use crate::{Configuration, LogPosition, ReplicaCondition};

#[derive(Clone, PartialEq, Message)]
pub(crate) struct RecordHeader {
    #[prost(message, repeated, tag = "1")]
    pub updates: Vec<ReplicaUpdate>,
    #[prost(message, optional, tag = "2")]
    pub incarnations: Option<IncarnationTable>,
    /// Whether the last `incarnations` are still valid. It is false in the records of earlier releases.
    #[prost(bool, tag = "3")]
    pub keeps_incarnations: bool,
}

/// The whole hard state of one replica, and a change to its log. The latest update makes earlier ones unnecessary,
/// except for their entries.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct ReplicaUpdate {
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The state that the log continues. Installing a snapshot invalidates the log without a WAL write.
    #[prost(uint64, tag = "2")]
    pub state_id: StateId,
    #[prost(uint64, tag = "3")]
    pub term: u64,
    /// The Raft ID of the replica that got the vote in `term`, or 0.
    #[prost(uint64, tag = "4")]
    pub vote: u64,
    #[prost(uint64, tag = "5")]
    pub commit_index: u64,
    #[prost(enumeration = "ReplicaCondition", tag = "6")]
    pub condition: i32,
    /// `entries` replace everything after this entry.
    #[prost(message, required, tag = "7")]
    pub previous: LogPosition,
    #[prost(message, repeated, tag = "8")]
    pub entries: Vec<EntryHeader>,
    /// The update is ignored unless the shard's record has this ID.
    #[prost(uint64, tag = "9")]
    pub replica_id: u64,
    #[prost(message, required, tag = "10")]
    pub fences: Fences,
    /// A committed configuration that is newer than the log's. Without it, a restart could return to former voters.
    #[prost(message, optional, boxed, tag = "11")]
    pub observed_configuration: Option<Box<Configuration>>,
    #[prost(message, optional, tag = "12")]
    pub shutdown_proof: Option<ShutdownProof>,
    /// The entries up to this index may lack their data, or 0.
    #[prost(uint64, tag = "13")]
    pub omitted_index: u64,
}

/// The replica was intact when it left Raft for a clean shutdown, and has made no promise since.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct ShutdownProof {
    /// The ticket of each holder, by node ID.
    #[prost(btree_map = "uint32, fixed64", tag = "1")]
    pub tickets: BTreeMap<u32, u64>,
    /// Whether a start has lacked the sync counter since, so that only the holders can tell that the disk is current.
    #[prost(bool, tag = "2")]
    pub has_rebooted: bool,
}

/// The answer of a voter that holds no ticket.
pub(crate) const NO_TICKET: u64 = 0;

impl ShutdownProof {
    /// Keeps only the holders, which must still revoke their tickets. A copy of the disk has the valid proof.
    pub fn invalidate(&mut self) {
        self.has_rebooted = true;
        self.tickets.values_mut().for_each(|ticket| *ticket = NO_TICKET);
    }
}

/// The latest fences of a replica. It may have applied the splits of earlier terms once before, and have forgotten what
/// their children promised, even if it is intact again.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Fences {
    /// The fence of the last recovery, or 0.
    #[prost(uint64, tag = "1")]
    pub recovery_term: u64,
    /// The fence of the last recovery from [`ReplicaCondition::Lost`], or 0.
    #[prost(uint64, tag = "2")]
    pub loss_term: u64,
    /// The fence of the last recovery from [`ReplicaCondition::Bootstrapped`], or 0.
    #[prost(uint64, tag = "3")]
    pub bootstrap_term: u64,
    /// Another group has continued the replica's log, so only an operator ends its recovery.
    #[prost(bool, tag = "4")]
    pub has_conflict: bool,
    /// The replica has resumed with a majority of rebooted disks, which may all have been old.
    #[prost(bool, tag = "5")]
    pub has_unverified_majority: bool,
    /// The last time that it did so.
    #[prost(message, optional, tag = "6")]
    pub resumption: Option<Resumption>,
    #[prost(message, optional, tag = "7")]
    pub lost_terms: Option<LostTerms>,
    /// If the last fence only revoked the proof of a disk that was current, the fence of the last real recovery, or 0.
    #[prost(uint64, optional, tag = "8")]
    pub previous_recovery_term: Option<u64>,
}

/// The end of a survey with a majority of rebooted disks.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Resumption {
    /// The incarnation of the surveying node, which every voter had stored.
    #[prost(fixed64, tag = "1")]
    pub claim: u64,
    /// It exceeded the term of every voter.
    #[prost(uint64, tag = "2")]
    pub fence_term: u64,
}

/// The terms in which a replica's disk has had entries of a history that the voters have replaced.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct LostTerms {
    #[prost(uint64, tag = "1")]
    pub first: u64,
    #[prost(uint64, tag = "2")]
    pub last: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct EntryHeader {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint32, tag = "2")]
    pub length: u32,
    #[prost(message, optional, boxed, tag = "3")]
    pub control: Option<Box<Control>>,
}

impl RecordHeader {
    /// Decodes the header of the record at `position`, and returns it with a cursor at its first entry.
    pub fn decode_record(position: WalPosition, payload: &Bytes) -> Result<(Self, EntryCursor), StorageError> {
        let create_error = |cause| StorageError::corrupt(format!("the WAL record at {position:?}: {cause}"));
        let mut data = payload.clone();
        let header = Self::decode_length_delimited(&mut data).map_err(|error| create_error(error.to_string()))?;
        if let Some(update) = header.updates.iter().find(|update| !update.previous.is_valid()) {
            return Err(create_error(format!("the log of shard {} continues {:?}", update.shard, update.previous)));
        }
        let entries = header.updates.iter().flat_map(|update| &update.entries);
        let logged = entries.clone().flat_map(|entry| &entry.control).map(|control| &control.configuration);
        let observed = header.updates.iter().filter_map(|update| update.observed_configuration.as_deref());
        if !logged.chain(observed).all(Configuration::is_valid) {
            return Err(create_error("a configuration is not valid".into()));
        }
        let expected_length: usize = entries.map(|entry| entry.length as usize).sum();
        if data.len() != expected_length {
            return Err(create_error(format!("{} bytes of entries, expected {expected_length}", data.len())));
        }
        Ok((header, EntryCursor::new(position, payload.len() - data.len())))
    }

    pub fn encode_header(&self) -> Bytes {
        self.encode_length_delimited_to_vec().into()
    }
}

/// Yields the locations of a record's entries, in order.
pub(crate) struct EntryCursor {
    pub record: WalPosition,
    offset: u32,
}

impl EntryCursor {
    pub fn new(record: WalPosition, header_length: usize) -> Self {
        Self { record, offset: header_length as u32 }
    }

    pub fn locate_next(&mut self, entry: &EntryHeader) -> EntryLocation {
        let location = EntryLocation { record: self.record, offset: self.offset, length: entry.length };
        self.offset += entry.length;
        location
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_with_an_unreachable_index_is_corrupt() {
        let update = ReplicaUpdate { previous: LogPosition { term: 1, index: u64::MAX }, ..ReplicaUpdate::default() };
        let payload = RecordHeader { updates: vec![update], ..Default::default() }.encode_header();
        assert!(RecordHeader::decode_record(WalPosition::default(), &payload).is_err());
    }
}

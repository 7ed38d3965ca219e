//! Reads a page of a group's log.

use prost::Message;
use ruvo_protocol::wire::{GetGroupLog, GroupLogPage, GroupPosition, response};
use ruvo_protocol::{AccountId, GroupId};
use ruvo_storage::StorageError;

use super::keys::GroupKey;
use crate::Shard;
use crate::format::{GroupEntryRecord, GroupReaderRecord, GroupRecord};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;

const MAX_PAGE_ENTRY_COUNT: usize = 256;
/// A page ends with the entry that reaches this size.
const PAGE_BYTES: usize = 256 << 10;
/// The entries that are loaded together. It bounds what a page of large ones reads in vain.
const PREFETCHED_ENTRY_COUNT: usize = 32;

impl Shard {
    pub(super) fn read_group_log(&self, account_id: AccountId, request: &GetGroupLog) -> RequestResult {
        let group_id = GroupId::try_from(&request.group_id[..])?;
        let page = self.read_log_page(group_id, account_id, request.known_version).map_err(Storage)?;
        Ok(Some(response::Kind::GroupLog(page)))
    }

    pub(super) fn read_group_record(&self, group_id: GroupId) -> Result<GroupRecord, StorageError> {
        Ok(self.records.get(&GroupKey::Head.encode(group_id))?.unwrap_or_default())
    }

    pub(super) fn read_group_reader(
        &self,
        group_id: GroupId,
        account_id: AccountId,
    ) -> Result<Option<GroupReaderRecord>, StorageError> {
        self.records.get(&GroupKey::Reader(account_id).encode(group_id))
    }

    fn read_log_page(
        &self,
        group_id: GroupId,
        account_id: AccountId,
        known_version: u64,
    ) -> Result<GroupLogPage, StorageError> {
        self.records.prefetch(&GroupKey::Reader(account_id).encode(group_id));
        let record = self.read_group_record(group_id)?;
        let delivered_version = self.compute_delivered_version(&record);
        let reader = self.read_group_reader(group_id, account_id)?;
        let readable_count = if reader.is_some() { MAX_PAGE_ENTRY_COUNT } else { 0 };
        let head = reader.and_then(|reader| reader.removal).or(record.head).unwrap_or_default();
        let start = match known_version {
            version if version >= head.version => head.clone(),
            0 => GroupPosition::default(),
            version => GroupPosition { version, hash: self.read_group_entry(group_id, version)?.hash },
        };
        let (mut entries, mut page_bytes) = (Vec::new(), 0);
        for version in (start.version + 1..=head.version).take(readable_count) {
            if entries.len() % PREFETCHED_ENTRY_COUNT == 0 {
                let versions = (version..=head.version).take(PREFETCHED_ENTRY_COUNT);
                versions.for_each(|version| self.records.prefetch(&GroupKey::Entry(version).encode(group_id)));
            }
            let entry = self.read_group_entry(group_id, version)?.entry.unwrap_or_default();
            page_bytes += entry.encoded_len();
            entries.push(entry);
            if page_bytes >= PAGE_BYTES {
                break;
            }
        }
        let delivered_version = delivered_version.min(head.version);
        Ok(GroupLogPage { head: Some(head), start: Some(start), entries, delivered_version, epoch: self.epoch })
    }

    fn read_group_entry(&self, group_id: GroupId, version: u64) -> Result<GroupEntryRecord, StorageError> {
        let record = self.records.get(&GroupKey::Entry(version).encode(group_id))?;
        record.ok_or_else(|| StorageError::corrupt(format!("group {group_id} lacks its entry {version}")))
    }
}

//! The keys of a shard's state. A key is a table byte followed by big-endian fields, so keys sort by their fields.
//!
//! The first field starts with a hash in the shard's range, so a split divides the keys without moving them. A
//! shard-wide key has the shard's first hash.

use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_storage::StorageError;

/// The first byte of a key. The comments give the other fields and the value.
#[derive(Clone, Copy)]
pub enum Table {
    /// Shard: `ShardRecord`.
    Shard = 1,
    /// Account: `AccountRecord`.
    Account = 2,
    /// Account, device index, last sequence: `ChunkHeader` and `Chunk`.
    Chunk = 3,
    /// Shard, position: `OutboxRecord`.
    Outbox = 4,
    /// Account: `DeviceListRecord`.
    DeviceList = 5,
    /// Account, device index: `KeyRecord`.
    Keys = 6,
    /// Account: the opaque recovery record.
    Recovery = 7,
    /// Link ID: `ExpiringRecord`.
    Link = 8,
    /// Token ID: `ExpiringRecord`.
    Token = 9,
    /// Shard: `SweepRecord`.
    Sweep = 10,
    /// Shard, `expires_at_ms`, the key of an `ExpiringRecord`: empty.
    RecordExpiry = 11,
    /// Account, device index: `OneTimeKeyRecord`.
    OneTimeKeys = 12,
    /// Shard: the next key that a split's child has to add to its expiry index.
    Reindex = 13,
    /// Account: `AccountLogRecord`.
    AccountLog = 14,
    /// Shard, backlog ID, page number: `BacklogPage`.
    Backlog = 15,
    /// Shard: `EnvelopeLogRecord`.
    EnvelopeLog = 16,
    /// Shard, branch ID: `ArchivedBranchRecord`.
    ArchivedBranch = 17,
    /// Account: the last `SetAccountState` of an account that does not exist.
    UnknownAccount = 18,
    /// Shard: `ChunkMigrationRecord`. A state is deleted in the order of its keys, so no step can add a run after that.
    ChunkMigration = 19,
    /// Shard, run number: the run's file.
    Run = 20,
    /// Shard, any number: a run of another copy, during a salvage.
    SalvagedRun = 21,
    /// Group, a `GroupKey`: the value that it names.
    Group = 22,
    /// Account, bucket: `GroupHeadBucket`.
    GroupHeads = 23,
    /// Account: `GroupHeadIndex`.
    GroupHeadIndex = 24,
    /// Shard, number: a file of `AccountRecord`s.
    AccountFile = 26,
    /// Account: an `AccountRecord` of which damage may have lost a later version, or empty if another copy gave the
    /// record. Only during a salvage.
    OutdatedAccount = 27,
    /// Account, the version of the page's last entry: `DeviceListRecord`.
    DeviceListPage = 28,
    /// Account, a signing key that an archived page adds: the device's index.
    ArchivedDeviceKey = 29,
    /// Shard, backlog ID, the number of the last page: a file of `BacklogPage`s.
    BacklogFile = 30,
    /// Account, an `ObjectKind`: `UploadRecord`.
    Uploads = 34,
    /// Account: `BackupRecord`.
    Backup = 35,
    /// Account, device index, slot: `RecipientListRecord`.
    RecipientList = 32,
}

impl Table {
    pub fn build_key(self, fields: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(32);
        key.push(self as u8);
        fields.iter().for_each(|field| key.extend_from_slice(field));
        key
    }

    pub fn build_account_key(self, account_id: AccountId) -> Vec<u8> {
        self.build_key(&[&account_id.0])
    }

    pub fn build_device_key(self, device: DeviceAddress) -> Vec<u8> {
        self.build_key(&[&device.account_id.0, &device.device_index.0.to_be_bytes()])
    }

    pub fn build_shard_key(self, shard: HashRange, fields: &[&[u8]]) -> Vec<u8> {
        let mut key = self.build_key(&[&shard.first.to_be_bytes()]);
        fields.iter().for_each(|field| key.extend_from_slice(field));
        key
    }

    pub fn build_number_key(self, shard: HashRange, number: u64) -> Vec<u8> {
        self.build_shard_key(shard, &[&number.to_be_bytes()])
    }
}

pub fn parse_run_number(key: &[u8]) -> u64 {
    key.last_chunk().map_or(0, |&bytes| u64::from_be_bytes(bytes))
}

/// Returns the device that follows the table of `key`.
pub fn parse_device_key(key: &[u8]) -> DeviceAddress {
    let (account_id, rest) = key[1..].split_first_chunk().expect("the key has an account ID");
    let device_index = u32::from_be_bytes(*rest.first_chunk().expect("the key has a device index"));
    DeviceAddress { account_id: AccountId(*account_id), device_index: DeviceIndex(device_index) }
}

pub fn build_backlog_key(shard: HashRange, backlog_id: u64, page_number: u64) -> Vec<u8> {
    Table::Backlog.build_shard_key(shard, &[&backlog_id.to_be_bytes(), &page_number.to_be_bytes()])
}

pub fn build_record_expiry_key(shard: HashRange, expires_at_ms: u64, record_key: &[u8]) -> Vec<u8> {
    Table::RecordExpiry.build_shard_key(shard, &[&expires_at_ms.to_be_bytes(), record_key])
}

/// Returns the key of the record that `key` expires.
pub fn parse_record_expiry_key(key: &[u8]) -> &[u8] {
    &key[1 + 2 * size_of::<u64>()..]
}

/// Decodes a stored value.
pub fn decode_value<M: Message + Default>(value: bytes::Bytes) -> Result<M, StorageError> {
    M::decode(value).map_err(|error| StorageError::corrupt(format!("a stored value cannot be decoded: {error}")))
}

//! `device_lists` and `abandoned_device_lists`: the verified entries of each account's list, and of its other branches.

use prost::Message;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{DeviceListEntries, DeviceListEntry};

use crate::Result;
use crate::store::{Store, decode_message};

pub struct DeviceListTable<'a>(&'a Store);

/// A valid list of an account that the relay's list does not continue, because the relay lost its last entries.
pub struct AbandonedList {
    pub entries: Vec<DeviceListEntry>,
    /// False if another device supplied it. Its revocations then do not count, since any revoked key can sign a branch.
    pub is_from_relay: bool,
}

impl Store {
    pub(crate) fn device_lists(&self) -> DeviceListTable<'_> {
        DeviceListTable(self)
    }
}

/// A step of the migration to format 6.
pub fn create_abandoned_lists(store: &Store) -> Result<()> {
    let sql = "CREATE TABLE abandoned_device_lists (
        account_id BLOB NOT NULL,
        is_from_relay INTEGER NOT NULL,
        entries BLOB NOT NULL
    );
    CREATE INDEX abandoned_device_lists_by_account ON abandoned_device_lists (account_id);";
    Ok(store.connection().execute_batch(sql)?)
}

impl DeviceListTable<'_> {
    /// Returns no entries for an unknown account.
    pub fn load_entries(&self, account_id: AccountId) -> Result<Vec<DeviceListEntry>> {
        let sql = "SELECT entries FROM device_lists WHERE account_id = ?";
        decode_entries(self.0.query_optional(sql, [account_id.0], |row| row.get(0))?.unwrap_or_default())
    }

    /// Stores `entries`, of which the first `kept_count` were stored before.
    pub fn save_entries(&self, account_id: AccountId, entries: &[DeviceListEntry], kept_count: usize) -> Result<()> {
        let sql = "INSERT INTO device_lists (account_id, version, entries) VALUES (?, ?, ?)
            ON CONFLICT DO UPDATE SET version = excluded.version, entries = excluded.entries,
                caught_up_version = min(caught_up_version, ?)";
        self.0.execute(sql, (account_id.0, entries.len(), encode_entries(entries), kept_count)).map(drop)
    }

    /// Records that the device has received everything from the devices that the stored lists revoke.
    pub fn mark_caught_up(&self) -> Result<()> {
        let sql = "UPDATE device_lists SET caught_up_version = version WHERE caught_up_version < version";
        self.0.execute(sql, ()).map(drop)
    }

    pub fn load_abandoned(&self, account_id: AccountId) -> Result<Vec<AbandonedList>> {
        let sql = "SELECT entries, is_from_relay FROM abandoned_device_lists WHERE account_id = ? ORDER BY rowid";
        let rows: Vec<(Vec<u8>, bool)> = self.0.query_all(sql, [account_id.0], |row| row.try_into())?;
        let decode_row =
            |(entries, is_from_relay)| Ok(AbandonedList { entries: decode_entries(entries)?, is_from_relay });
        rows.into_iter().map(decode_row).collect()
    }

    pub fn insert_abandoned(&self, account_id: AccountId, list: &AbandonedList) -> Result<()> {
        let sql = "INSERT INTO abandoned_device_lists (account_id, is_from_relay, entries) VALUES (?, ?, ?)";
        self.0.execute(sql, (account_id.0, list.is_from_relay, encode_entries(&list.entries))).map(drop)
    }
}

pub fn encode_entries(entries: &[DeviceListEntry]) -> Vec<u8> {
    DeviceListEntries { entries: entries.to_vec(), version: entries.len() as u32, is_deleted: false }.encode_to_vec()
}

fn decode_entries(bytes: Vec<u8>) -> Result<Vec<DeviceListEntry>> {
    Ok(decode_message::<DeviceListEntries>("device list", bytes)?.entries)
}

//! `device_lists`, `device_list_entries` and `abandoned_device_lists`: the verified entries of each account's list, and of
//! its other branches.

use prost::Message;
use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{DeviceListEntries, DeviceListEntry};

use crate::Result;
use crate::store::{Store, decode_message, read_account_id};

pub struct DeviceListTable<'a>(&'a Store);

/// A valid list of an account that the relay's list does not continue, because the relay lost its last entries.
pub struct AbandonedList {
    pub entries: Vec<DeviceListEntry>,
    /// False if another device supplied it. Its revocations then do not count, since any revoked key can sign a branch.
    pub is_from_relay: bool,
}

/// For which operations an abandoned list is used. Any retired key can sign many, so each scope has its own limit.
#[derive(Clone, Copy)]
pub enum ListScope {
    /// All. It has the lists from the relay.
    Global,
    /// Those that this account supplies, as it did the list.
    Supplier(AccountId),
    /// Those of a conversation in which the list has verified one.
    Conversation(ConversationId),
}

impl ListScope {
    fn bind(self) -> Option<Vec<u8>> {
        match self {
            Self::Global => None,
            Self::Supplier(account_id) => Some([&[0], &account_id.0[..]].concat()),
            Self::Conversation(id) => Some([&[1], &id.0[..]].concat()),
        }
    }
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

/// A step of the migration to format 9.
pub fn move_entries_to_rows(store: &Store) -> Result<()> {
    let sql = "SELECT account_id, entries FROM device_lists";
    let lists: Vec<(AccountId, Vec<u8>)> = store.query_all(sql, (), |row| Ok((read_account_id(row)?, row.get(1)?)))?;
    for (account_id, entries) in lists {
        store.device_lists().insert_entries(account_id, 0, &decode_entries(entries)?)?;
    }
    Ok(store.connection().execute_batch("ALTER TABLE device_lists DROP COLUMN entries")?)
}

impl DeviceListTable<'_> {
    /// Returns no entries for an unknown account.
    pub fn load_entries(&self, account_id: AccountId) -> Result<Vec<DeviceListEntry>> {
        self.load_page(account_id, 0, u32::MAX as usize)
    }

    /// Returns up to `max_count` entries after `known_version`.
    pub fn load_page(
        &self,
        account_id: AccountId,
        known_version: u32,
        max_count: usize,
    ) -> Result<Vec<DeviceListEntry>> {
        let sql = "SELECT entry FROM device_list_entries WHERE account_id = ? AND version > ? AND version <= ? ORDER BY version";
        let parameters = (account_id.0, known_version, u64::from(known_version) + max_count as u64);
        let rows: Vec<_> = self.0.query_all(sql, parameters, |row| row.get(0))?;
        rows.into_iter().map(|entry| decode_message("device list entry", entry)).collect()
    }

    /// Replaces the stored entries after `kept_version` with `entries`.
    pub fn save_entries(&self, account_id: AccountId, kept_version: u32, entries: &[DeviceListEntry]) -> Result<()> {
        let sql = "INSERT INTO device_lists (account_id, version) VALUES (?, ?)
            ON CONFLICT DO UPDATE SET version = excluded.version, caught_up_version = min(caught_up_version, ?)";
        self.0.execute(sql, (account_id.0, kept_version as usize + entries.len(), kept_version))?;
        let sql = "DELETE FROM device_list_entries WHERE account_id = ? AND version > ?";
        self.0.execute(sql, (account_id.0, kept_version))?;
        self.insert_entries(account_id, kept_version, entries)
    }

    fn insert_entries(&self, account_id: AccountId, kept_version: u32, entries: &[DeviceListEntry]) -> Result<()> {
        for (version, entry) in (kept_version + 1..).zip(entries) {
            let sql = "INSERT INTO device_list_entries (account_id, version, entry) VALUES (?, ?, ?)";
            self.0.execute(sql, (account_id.0, version, entry.encode_to_vec()))?;
        }
        Ok(())
    }

    /// Records that the device has received everything from the devices that the stored lists revoke.
    pub fn mark_caught_up(&self) -> Result<()> {
        let sql = "UPDATE device_lists SET caught_up_version = version WHERE caught_up_version < version";
        self.0.execute(sql, ()).map(drop)
    }

    /// Returns the account's abandoned lists in `scope`, oldest first.
    pub fn load_abandoned(&self, account_id: AccountId, scope: ListScope) -> Result<Vec<AbandonedList>> {
        let sql = "SELECT entries, is_from_relay FROM abandoned_device_lists
            WHERE account_id = ? AND scope IS ? ORDER BY rowid";
        self.query_abandoned(sql, (account_id.0, scope.bind()))
    }

    /// Returns the account's abandoned lists in every scope.
    pub fn load_all_abandoned(&self, account_id: AccountId) -> Result<Vec<AbandonedList>> {
        let sql = "SELECT entries, is_from_relay FROM abandoned_device_lists WHERE account_id = ?";
        self.query_abandoned(sql, [account_id.0])
    }

    pub fn list_forked_accounts(&self) -> Result<Vec<AccountId>> {
        self.0.query_all("SELECT DISTINCT account_id FROM abandoned_device_lists", (), read_account_id)
    }

    pub fn insert_abandoned(&self, account_id: AccountId, scope: ListScope, list: &AbandonedList) -> Result<()> {
        let sql = "INSERT INTO abandoned_device_lists (account_id, scope, is_from_relay, entries) VALUES (?, ?, ?, ?)";
        self.0.execute(sql, (account_id.0, scope.bind(), list.is_from_relay, encode_entries(&list.entries))).map(drop)
    }

    /// Deletes the account's abandoned lists in `scope`, apart from the latest `kept_count`.
    pub fn evict_abandoned(&self, account_id: AccountId, scope: ListScope, kept_count: usize) -> Result<()> {
        let sql = "DELETE FROM abandoned_device_lists WHERE rowid IN (SELECT rowid FROM abandoned_device_lists
            WHERE account_id = ? AND scope IS ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)";
        self.0.execute(sql, (account_id.0, scope.bind(), kept_count)).map(drop)
    }

    fn query_abandoned(&self, sql: &str, parameters: impl rusqlite::Params) -> Result<Vec<AbandonedList>> {
        let rows: Vec<(Vec<u8>, bool)> = self.0.query_all(sql, parameters, |row| row.try_into())?;
        let decode_row =
            |(entries, is_from_relay)| Ok(AbandonedList { entries: decode_entries(entries)?, is_from_relay });
        rows.into_iter().map(decode_row).collect()
    }
}

pub fn encode_entries(entries: &[DeviceListEntry]) -> Vec<u8> {
    DeviceListEntries { entries: entries.to_vec(), version: entries.len() as u32, is_deleted: false }.encode_to_vec()
}

fn decode_entries(bytes: Vec<u8>) -> Result<Vec<DeviceListEntry>> {
    Ok(decode_message::<DeviceListEntries>("device list", bytes)?.entries)
}

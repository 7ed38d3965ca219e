//! `key_cutoffs` and `key_cutoff_transfers`: the signed lists of what retired keys wrote, and who is still to get them.

use bytes::Bytes;
use ruvo_history::ConversationId;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};

use crate::Result;
use crate::store::{Store, bind_address, bind_lower_bound, read_address};

/// The `device_index` of a transfer to all active devices of an account.
pub const ALL_DEVICES: DeviceIndex = DeviceIndex(0);

/// A row of `key_cutoffs`, without the part itself.
#[derive(Clone, Copy)]
pub struct CutoffRow {
    pub id: i64,
    pub conversation_id: ConversationId,
    pub account_id: AccountId,
    pub list_version: u32,
    pub entry_hash: [u8; 32],
    pub signing_key: [u8; 32],
}

pub struct KeyCutoffTable<'a>(&'a Store);

impl Store {
    pub(crate) fn key_cutoffs(&self) -> KeyCutoffTable<'_> {
        KeyCutoffTable(self)
    }
}

impl KeyCutoffTable<'_> {
    pub fn insert(&self, row: CutoffRow, signed_part: &[u8]) -> Result<()> {
        let CutoffRow { id, conversation_id, account_id, list_version, entry_hash, signing_key } = row;
        let sql = "INSERT OR IGNORE INTO key_cutoffs
            (id, conversation_id, account_id, list_version, entry_hash, signing_key, signed_part)
            VALUES (?, ?, ?, ?, ?, ?, ?)";
        let parameters = (id, conversation_id.0, account_id.0, list_version, entry_hash, signing_key, signed_part);
        self.0.execute(sql, parameters).map(drop)
    }

    pub fn delete(&self, id: i64) -> Result<()> {
        self.0.execute("DELETE FROM key_cutoffs WHERE id = ?", [id]).map(drop)
    }

    /// Returns the rows of a conversation, for one account or for all.
    pub fn list_rows(&self, conversation_id: ConversationId, account_id: Option<AccountId>) -> Result<Vec<CutoffRow>> {
        let sql = "SELECT id, account_id, list_version, entry_hash, signing_key FROM key_cutoffs
            WHERE conversation_id = ? AND account_id BETWEEN ? AND ?";
        let (first_id, last_id) = account_id.map_or(([0; 16], [u8::MAX; 16]), |id| (id.0, id.0));
        self.0.query_all(sql, (conversation_id.0, first_id, last_id), |row| {
            let (id, account_id, list_version, entry_hash, signing_key) = row.try_into()?;
            let account_id = AccountId(account_id);
            Ok(CutoffRow { id, conversation_id, account_id, list_version, entry_hash, signing_key })
        })
    }

    /// Returns an encoded `SignedKeyCutoff`.
    pub fn find_part(&self, id: i64) -> Result<Option<Bytes>> {
        let sql = "SELECT signed_part FROM key_cutoffs WHERE id = ?";
        self.0.query_optional(sql, [id], |row| row.get::<_, Vec<u8>>(0).map(Bytes::from))
    }

    pub fn insert_transfer(&self, peer: DeviceAddress, id: i64) -> Result<()> {
        let (account_id, device_index) = bind_address(peer);
        let sql = "INSERT OR IGNORE INTO key_cutoff_transfers (account_id, device_index, cutoff_id) VALUES (?, ?, ?)";
        self.0.execute(sql, (account_id, device_index, id)).map(drop)
    }

    /// Returns the first peer beyond `after` that has a transfer.
    pub fn find_transfer_peer(&self, after: Option<DeviceAddress>) -> Result<Option<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM key_cutoff_transfers WHERE (account_id, device_index) > (?, ?) ORDER BY 1, 2";
        self.0.query_optional(sql, bind_lower_bound(after), read_address)
    }

    /// Returns the IDs of the parts for `peer`, ascending.
    pub fn list_transfers(&self, peer: DeviceAddress) -> Result<Vec<i64>> {
        let sql = "SELECT cutoff_id FROM key_cutoff_transfers WHERE account_id = ? AND device_index = ? ORDER BY 1";
        self.0.query_all(sql, bind_address(peer), |row| row.get(0))
    }

    /// Deletes the transfers to `peer` through the part `last_id`.
    pub fn delete_transfers(&self, peer: DeviceAddress, last_id: i64) -> Result<()> {
        let (account_id, device_index) = bind_address(peer);
        let sql = "DELETE FROM key_cutoff_transfers WHERE account_id = ? AND device_index = ? AND cutoff_id <= ?";
        self.0.execute(sql, (account_id, device_index, last_id)).map(drop)
    }
}

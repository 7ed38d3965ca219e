//! `holes`, `group_checks`, `earlier_completions` and `group_suppliers`: the state of the repair of single conversations.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, Hole};
use ruvo_protocol::{AccountId, DeviceAddress};

use crate::Result;
use crate::store::{Store, bind_address, read_account_id, read_address};

/// The `complete_at` of an own group whose creation no other device may have seen.
const UNPUBLISHED: u64 = i64::MAX as u64;

/// A row of `holes`.
#[derive(Clone, Copy)]
pub struct HoleRow {
    pub hole: Hole,
    /// The sync clock when it last grew.
    pub opened_at: u64,
}

pub struct HoleTable<'a>(&'a Store);
pub struct GroupCheckTable<'a>(&'a Store);
pub struct GroupSupplierTable<'a>(&'a Store);

impl Store {
    pub(crate) fn holes(&self) -> HoleTable<'_> {
        HoleTable(self)
    }

    pub(crate) fn group_checks(&self) -> GroupCheckTable<'_> {
        GroupCheckTable(self)
    }

    pub(crate) fn group_suppliers(&self) -> GroupSupplierTable<'_> {
        GroupSupplierTable(self)
    }
}

impl HoleTable<'_> {
    pub fn load(&self, id: ConversationId) -> Result<Vec<HoleRow>> {
        let sql = "SELECT account_id, missing_count, opened_at FROM holes WHERE conversation_id = ?";
        self.0.query_all(sql, [id.0], |row| {
            let hole = Hole { account_id: read_account_id(row)?, missing_count: row.get(1)? };
            Ok(HoleRow { hole, opened_at: row.get(2)? })
        })
    }

    pub fn replace(&self, id: ConversationId, rows: &[HoleRow]) -> Result<()> {
        self.0.execute("DELETE FROM holes WHERE conversation_id = ?", [id.0])?;
        for HoleRow { hole, opened_at } in rows {
            self.0.execute(
                "INSERT INTO holes (conversation_id, account_id, opened_at, missing_count) VALUES (?, ?, ?, ?)",
                (id.0, hole.account_id.0, opened_at, hole.missing_count),
            )?;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> Result<bool> {
        self.0.query_value("SELECT NOT EXISTS (SELECT 1 FROM holes)", ())
    }

    pub fn list_conversations(&self) -> Result<BTreeSet<ConversationId>> {
        self.0.query_all("SELECT DISTINCT conversation_id FROM holes", (), read_conversation_id)
    }
}

impl GroupCheckTable<'_> {
    /// Records that the gaps through `complete_at` hide no operation of the group `id`.
    pub fn save(&self, id: ConversationId, complete_at: u64) -> Result<()> {
        let sql = "REPLACE INTO group_checks (conversation_id, complete_at) VALUES (?, ?)";
        self.0.execute(sql, (id.0, complete_at)).map(drop)
    }

    pub fn add_unpublished(&self, id: ConversationId) -> Result<()> {
        self.save(id, UNPUBLISHED)
    }

    pub fn is_unpublished(&self, id: ConversationId) -> Result<bool> {
        Ok(self.load_completion_time(id)? == UNPUBLISHED)
    }

    pub fn list_unpublished(&self) -> Result<Vec<ConversationId>> {
        let sql = "SELECT conversation_id FROM group_checks WHERE complete_at = ?";
        self.0.query_all(sql, [UNPUBLISHED], read_conversation_id)
    }

    pub fn add_earlier_completion(&self, id: ConversationId, account_id: AccountId, answered_at: u64) -> Result<()> {
        let sql = "INSERT INTO earlier_completions (conversation_id, account_id, answered_at) VALUES (?1, ?2, ?3)
                   ON CONFLICT DO UPDATE SET answered_at = max(answered_at, ?3)";
        self.0.execute(sql, (id.0, account_id.0, answered_at)).map(drop)
    }

    pub fn list_earlier_completions(&self) -> Result<Vec<(ConversationId, AccountId, u64)>> {
        self.0.query_all("SELECT account_id, conversation_id, answered_at FROM earlier_completions", (), |row| {
            Ok((ConversationId(row.get(1)?), read_account_id(row)?, row.get(2)?))
        })
    }

    /// Returns those of [`Self::list_earlier_completions`] that concern the group `id`.
    pub fn load_earlier_completions(&self, id: ConversationId) -> Result<Vec<(ConversationId, AccountId, u64)>> {
        let sql = "SELECT account_id, answered_at FROM earlier_completions WHERE conversation_id = ?";
        self.0.query_all(sql, [id.0], |row| Ok((id, read_account_id(row)?, row.get(1)?)))
    }

    /// Returns the `complete_at` of the group `id`, or 0.
    pub fn load_completion_time(&self, id: ConversationId) -> Result<u64> {
        self.0.query_value("SELECT coalesce(max(complete_at), 0) FROM group_checks WHERE conversation_id = ?", [id.0])
    }

    pub fn load_completion_times(&self) -> Result<BTreeMap<ConversationId, u64>> {
        let sql = "SELECT conversation_id, complete_at FROM group_checks WHERE complete_at > 0";
        self.0.query_all(sql, (), |row| Ok((read_conversation_id(row)?, row.get(1)?)))
    }
}

impl GroupSupplierTable<'_> {
    pub fn insert(&self, id: ConversationId, peer: DeviceAddress, requested_at: u64) -> Result<()> {
        self.0.execute(
            "REPLACE INTO group_suppliers (account_id, device_index, conversation_id, requested_at) VALUES (?, ?, ?, ?)",
            (peer.account_id.0, peer.device_index.0, id.0, requested_at),
        )?;
        Ok(())
    }

    /// Returns the devices that were asked for the group, each with the time of that request.
    pub fn load(&self, id: ConversationId) -> Result<BTreeMap<DeviceAddress, u64>> {
        let sql = "SELECT account_id, device_index, requested_at FROM group_suppliers WHERE conversation_id = ?";
        self.0.query_all(sql, [id.0], |row| Ok((read_address(row)?, row.get(2)?)))
    }

    pub fn list_groups(&self, peer: DeviceAddress) -> Result<BTreeSet<ConversationId>> {
        let sql = "SELECT conversation_id FROM group_suppliers WHERE account_id = ? AND device_index = ?";
        self.0.query_all(sql, bind_address(peer), read_conversation_id)
    }

    pub fn delete_group(&self, id: ConversationId) -> Result<()> {
        self.0.execute("DELETE FROM group_suppliers WHERE conversation_id = ?", [id.0]).map(drop)
    }
}

fn read_conversation_id(row: &rusqlite::Row<'_>) -> rusqlite::Result<ConversationId> {
    row.get(0).map(ConversationId)
}

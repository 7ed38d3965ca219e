//! `held_groups`: the groups whose unsent operations are held.

use ruvo_history::{ConversationId, OperationHandle};

use super::outbox::Prerequisite;
use crate::Result;
use crate::store::Store;

/// The entries of the held groups, as the end of a query.
const HELD_ENTRIES: &str = "FROM held_groups JOIN outbox USING (conversation_id)
    WHERE outbox.position >= held_groups.position AND send_sequence IS NULL AND prerequisite > 0
        AND NOT is_no_op AND NOT is_automatic";

pub struct HoldTable<'a>(&'a Store);

impl Store {
    pub(crate) fn holds(&self) -> HoldTable<'_> {
        HoldTable(self)
    }
}

impl HoldTable<'_> {
    /// Holds the group's entries from `position` on, and returns whether that changed anything.
    pub fn insert(&self, conversation_id: ConversationId, position: i64) -> Result<bool> {
        let sql = "INSERT INTO held_groups (conversation_id, position) VALUES (?1, ?2)
            ON CONFLICT DO UPDATE SET position = ?2 WHERE position != ?2";
        Ok(self.0.execute(sql, (conversation_id.0, position))? > 0)
    }

    pub fn delete(&self, conversation_id: ConversationId) -> Result<()> {
        self.0.execute("DELETE FROM held_groups WHERE conversation_id = ?", [conversation_id.0]).map(drop)
    }

    /// Returns the first held position of the group, if it is held.
    pub fn find_position(&self, conversation_id: ConversationId) -> Result<Option<i64>> {
        let sql = "SELECT position FROM held_groups WHERE conversation_id = ?";
        self.0.query_optional(sql, [conversation_id.0], |row| row.get(0))
    }

    pub fn list_groups(&self) -> Result<Vec<ConversationId>> {
        self.0.query_all("SELECT conversation_id FROM held_groups", (), |row| row.get(0).map(ConversationId))
    }

    /// Returns the group's held operations, in creation order.
    pub fn list_handles(&self, conversation_id: ConversationId) -> Result<Vec<OperationHandle>> {
        let sql = format!("SELECT handle {HELD_ENTRIES} AND conversation_id = ? ORDER BY outbox.position");
        self.0.query_all(&sql, [conversation_id.0], |row| row.get(0).map(OperationHandle))
    }

    pub fn contains_operation(&self, handle: OperationHandle) -> Result<bool> {
        self.0.query_value(&format!("SELECT EXISTS (SELECT 1 {HELD_ENTRIES} AND handle = ?)"), [handle.0])
    }

    pub fn count_operations(&self) -> Result<u64> {
        self.0.query_value(&format!("SELECT count(*) {HELD_ENTRIES}"), ())
    }

    /// Counts the unsent entries from each hold on. Unlike [`Self::count_operations`], it includes no-ops and automatic ones.
    pub fn count_waiting_entries(&self) -> Result<u64> {
        let sql = "SELECT count(*) FROM held_groups JOIN outbox USING (conversation_id)
            WHERE outbox.position >= held_groups.position AND send_sequence IS NULL";
        self.0.query_value(sql, ())
    }

    /// Exempts the group's current entries from holds.
    pub fn release_entries(&self, conversation_id: ConversationId) -> Result<()> {
        let sql = "UPDATE outbox SET prerequisite = min(prerequisite, ?) WHERE conversation_id = ?";
        self.0.execute(sql, (Prerequisite::Mailbox as u8, conversation_id.0)).map(drop)
    }
}

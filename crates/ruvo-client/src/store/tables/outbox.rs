//! `outbox` and `refusals`: own operations that are not acknowledged, and those that the relay refused.

use std::ops::Range;

use prost::Message;
use ruvo_history::{ConversationId, OperationHandle, OperationId};
use ruvo_protocol::wire;

use crate::Result;
use crate::store::{Store, decode_message};

/// Builds a query for [`read_entry`].
macro_rules! select_entries {
    ($condition:literal) => {
        concat!(
            "SELECT position, handle, conversation_id, is_no_op, prerequisite, is_automatic, intent_id FROM outbox WHERE ",
            $condition
        )
    };
}

pub struct OutboxTable<'a>(&'a Store);

/// A row of `outbox`.
pub struct OutboxEntry {
    pub position: i64,
    pub handle: OperationHandle,
    pub conversation_id: ConversationId,
    pub is_no_op: bool,
    pub prerequisite: Prerequisite,
    /// Whether the device created it by itself.
    pub is_automatic: bool,
    /// Set if the entry is an intent of a logged group. Its `handle` then names no operation.
    pub intent_id: Option<OperationId>,
}

/// What an operation in a group waits for before it is sealed. Each value includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Prerequisite {
    /// It is in the private lane.
    None = 0,
    /// The group's earlier operations outside the private lane are sent.
    EarlierOperations = 1,
    /// The group's log has every entry that was acknowledged before its creation.
    Mailbox = 2,
    /// The same, and it delays all later operations until then, because any account may be among its recipients.
    Membership = 3,
}

/// Adds the columns and tables of format 6.
pub fn migrate(store: &Store) -> Result<()> {
    Ok(store.connection().execute_batch(include_str!("outbox.sql"))?)
}

impl Store {
    pub(crate) fn outbox(&self) -> OutboxTable<'_> {
        OutboxTable(self)
    }
}

impl OutboxTable<'_> {
    pub fn append(
        &self,
        handle: OperationHandle,
        id: ConversationId,
        prerequisite: Prerequisite,
        is_automatic: bool,
    ) -> Result<()> {
        let sql = "INSERT INTO outbox (handle, conversation_id, prerequisite, is_automatic) VALUES (?, ?, ?, ?)";
        self.0.execute(sql, (handle.0, id.0, prerequisite as u8, is_automatic)).map(drop)
    }

    pub fn append_intent(&self, id: ConversationId, intent_id: OperationId, is_automatic: bool) -> Result<()> {
        let sql = "INSERT INTO outbox (handle, conversation_id, intent_id, is_automatic)
            VALUES ((SELECT min(coalesce(min(handle), 0), -1 << 62) - 1 FROM outbox), ?, ?, ?)";
        self.0.execute(sql, (id.0, intent_id.0, is_automatic)).map(drop)
    }

    /// Makes the unsent entry at `position` that of an intent.
    pub fn replace_with_intent(&self, position: i64, intent_id: OperationId) -> Result<()> {
        let sql = "UPDATE outbox SET handle = (SELECT min(min(handle), -1 << 62) - 1 FROM outbox), intent_id = ?, prerequisite = ?
            WHERE position = ?";
        self.0.execute(sql, (intent_id.0, Prerequisite::Membership as u8, position)).map(drop)
    }

    /// Records that the entry's intent is in its group's log from `version` on.
    pub fn mark_appended(&self, position: i64, version: u64) -> Result<()> {
        self.0.execute("UPDATE outbox SET log_version = ? WHERE position = ?", (version, position)).map(drop)
    }

    /// Returns the position, the group and the version of each intent that is in its log.
    pub fn list_appended_intents(&self) -> Result<Vec<(i64, ConversationId, u64)>> {
        let sql =
            "SELECT position, conversation_id, log_version FROM outbox WHERE log_version NOT NULL ORDER BY position";
        self.0.query_all(sql, (), |row| Ok((row.get(0)?, ConversationId(row.get(1)?), row.get(2)?)))
    }

    /// Whether the conversation has an operation that the device has created by itself.
    pub fn has_automatic_operation(&self, id: ConversationId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE conversation_id = ? AND is_automatic AND handle > 0)";
        self.0.query_value(sql, [id.0])
    }

    /// Returns the conversation's operations that are in a send after `send_sequence`.
    pub fn list_handles_after(&self, send_sequence: u64, id: ConversationId) -> Result<Vec<OperationHandle>> {
        let sql = "SELECT handle FROM outbox WHERE send_sequence > ? AND conversation_id = ?";
        self.0.query_all(sql, (send_sequence, id.0), |row| row.get(0).map(OperationHandle))
    }

    /// Returns the last send with an operation that follows `send_sequence`.
    pub fn find_last_send_after(&self, send_sequence: u64) -> Result<Option<u64>> {
        self.0.query_value("SELECT max(send_sequence) FROM outbox WHERE send_sequence > ?", [send_sequence])
    }

    pub fn count_entries(&self) -> Result<u64> {
        self.0.query_value("SELECT count(*) FROM outbox", ())
    }

    /// Returns the first and the last position, unless the outbox is empty.
    pub fn find_bounds(&self) -> Result<Option<(i64, i64)>> {
        let sql = "SELECT position, (SELECT max(position) FROM outbox) FROM outbox ORDER BY position LIMIT 1";
        self.0.query_optional(sql, (), |row| row.try_into())
    }

    /// Returns 0 if the outbox is empty.
    pub fn find_last_position(&self) -> Result<i64> {
        self.0.query_value("SELECT coalesce(max(position), 0) FROM outbox", ())
    }

    pub fn contains_operation(&self, handle: OperationHandle) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM outbox WHERE handle = ?)", [handle.0])
    }

    pub fn has_entry_in(&self, positions: &Range<i64>) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE position >= ? AND position < ?)";
        self.0.query_value(sql, [positions.start, positions.end])
    }

    /// With `is_private`, only the entries of the private lane count.
    pub fn has_entry_before(&self, position: i64, conversation_id: ConversationId, is_private: bool) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox
            WHERE position < ? AND conversation_id = ? AND (NOT ? OR prerequisite = ?))";
        self.0.query_value(sql, (position, conversation_id.0, is_private, Prerequisite::None as u8))
    }

    /// Whether an operation of the conversation is in a send after `send_sequence`.
    pub fn has_send_after(&self, send_sequence: u64, conversation_id: ConversationId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE send_sequence > ? AND conversation_id = ?)";
        self.0.query_value(sql, (send_sequence, conversation_id.0))
    }

    pub fn list_handles(&self) -> Result<Vec<OperationHandle>> {
        self.0.query_all("SELECT handle FROM outbox WHERE intent_id IS NULL ORDER BY position", (), |row| {
            row.get(0).map(OperationHandle)
        })
    }

    pub fn find_entry(&self, handle: OperationHandle) -> Result<Option<OutboxEntry>> {
        self.0.query_optional(select_entries!("handle = ?"), [handle.0], read_entry)
    }

    pub fn find_unsent_entry(&self, after_position: i64) -> Result<Option<OutboxEntry>> {
        let sql =
            select_entries!("send_sequence IS NULL AND log_version IS NULL AND position > ? ORDER BY position LIMIT 1");
        self.0.query_optional(sql, [after_position], read_entry)
    }

    pub fn find_sent_entry(&self, send_sequence: u64) -> Result<Option<OutboxEntry>> {
        self.0.query_optional(select_entries!("send_sequence = ?"), [send_sequence], read_entry)
    }

    /// Returns the entries that wait only for backfills.
    pub fn list_entries_awaiting_keys(&self) -> Result<Vec<OutboxEntry>> {
        self.0.query_all(select_entries!("send_sequence = 0 ORDER BY position"), (), read_entry)
    }

    /// Returns the Megolm session and the operation of each entry that is sent, in creation order.
    pub fn list_sent_operations(&self) -> Result<Vec<(i64, OperationHandle)>> {
        let sql = "SELECT coalesce(session_id, key_session_id) AS id, handle
            FROM outbox LEFT JOIN sends USING (send_sequence)
            WHERE outbox.send_sequence NOT NULL AND id NOT NULL ORDER BY position";
        self.0.query_all(sql, (), |row| Ok((row.get(0)?, OperationHandle(row.get(1)?))))
    }

    pub fn mark_sent(&self, position: i64, send_sequence: u64) -> Result<()> {
        self.0.execute("UPDATE outbox SET send_sequence = ? WHERE position = ?", (send_sequence, position)).map(drop)
    }

    /// Records that the entry's own send, which must still be stored, is complete, and that it may wait for backfills.
    pub fn mark_awaiting_keys(&self, position: i64) -> Result<()> {
        let sql = "UPDATE outbox SET send_sequence = 0,
                key_session_id = (SELECT session_id FROM sends WHERE sends.send_sequence = outbox.send_sequence)
            WHERE position = ?";
        self.0.execute(sql, [position]).map(drop)
    }

    pub fn mark_all_unsent(&self) -> Result<()> {
        self.0.execute("UPDATE outbox SET send_sequence = NULL WHERE send_sequence NOT NULL", ()).map(drop)
    }

    /// Records that the entry's operation was replaced with a no-op, which is not sent yet and reveals nothing.
    pub fn mark_no_op(&self, position: i64) -> Result<()> {
        let sql = "UPDATE outbox SET send_sequence = NULL, is_no_op = 1, prerequisite = min(prerequisite, ?)
            WHERE position = ?";
        self.0.execute(sql, (Prerequisite::EarlierOperations as u8, position)).map(drop)
    }

    pub fn delete_entry(&self, position: i64) -> Result<()> {
        self.0.execute("DELETE FROM outbox WHERE position = ?", [position]).map(drop)
    }

    pub fn insert_refusal(&self, position: i64, error: &wire::Error) -> Result<()> {
        let sql = "INSERT INTO refusals (position, error) VALUES (?, ?)";
        self.0.execute(sql, (position, error.encode_to_vec())).map(drop)
    }

    pub fn find_first_refusal(&self, positions: &Range<i64>) -> Result<Option<wire::Error>> {
        let sql = "SELECT error FROM refusals WHERE position >= ? AND position < ? ORDER BY position";
        let error = self.0.query_optional(sql, [positions.start, positions.end], |row| row.get(0))?;
        error.map(|error| decode_message("refusal", error)).transpose()
    }
}

fn read_entry(row: &rusqlite::Row<'_>) -> rusqlite::Result<OutboxEntry> {
    let (position, handle, conversation_id, is_no_op, prerequisite, is_automatic, intent_id) = row.try_into()?;
    let prerequisite = match prerequisite {
        0 => Prerequisite::None,
        1 => Prerequisite::EarlierOperations,
        2 => Prerequisite::Mailbox,
        _ => Prerequisite::Membership,
    };
    let (handle, conversation_id) = (OperationHandle(handle), ConversationId(conversation_id));
    let intent_id = Option::map(intent_id, OperationId);
    Ok(OutboxEntry { position, handle, conversation_id, is_no_op, prerequisite, is_automatic, intent_id })
}

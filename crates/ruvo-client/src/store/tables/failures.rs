//! `failed_operations`: own operations that did not reach their recipients.

use std::ops::Range;

use ruvo_history::{ConversationId, OperationId};

use crate::store::{Store, decode_json, encode_json};
use crate::{FailedOperation, Result};

pub struct FailureTable<'a>(&'a Store);

impl Store {
    pub(crate) fn failures(&self) -> FailureTable<'_> {
        FailureTable(self)
    }
}

impl FailureTable<'_> {
    /// Returns false if the operation has already failed. `position` is its entry in the outbox, if it has one.
    pub fn insert(&self, failure: &FailedOperation, position: Option<i64>) -> Result<bool> {
        let sql = "INSERT OR IGNORE INTO failed_operations (conversation_id, operation_id, position, reason)
            VALUES (?, ?, ?, ?)";
        let FailedOperation { conversation_id, operation_id, reason } = failure;
        Ok(self.0.execute(sql, (conversation_id.0, operation_id.0, position, encode_json(reason)))? > 0)
    }

    pub fn delete(&self, conversation_id: ConversationId, operation_id: OperationId) -> Result<()> {
        let sql = "DELETE FROM failed_operations WHERE conversation_id = ? AND operation_id = ?";
        self.0.execute(sql, (conversation_id.0, operation_id.0)).map(drop)
    }

    pub fn find(&self, conversation_id: ConversationId, operation_id: OperationId) -> Result<Option<FailedOperation>> {
        let condition = "conversation_id = ? AND operation_id = ?";
        Ok(self.load(condition, (conversation_id.0, operation_id.0))?.pop())
    }

    pub fn list_in(&self, positions: &Range<i64>) -> Result<Vec<FailedOperation>> {
        self.load("position >= ? AND position < ? ORDER BY position", [positions.start, positions.end])
    }

    /// Returns the failures of one conversation or of all, oldest first.
    pub fn list(&self, conversation_id: Option<ConversationId>) -> Result<Vec<FailedOperation>> {
        match conversation_id {
            Some(id) => self.load("conversation_id = ? ORDER BY id", [id.0]),
            None => self.load("TRUE ORDER BY id", ()),
        }
    }

    fn load(&self, condition: &str, parameters: impl rusqlite::Params) -> Result<Vec<FailedOperation>> {
        let sql = format!("SELECT conversation_id, operation_id, reason FROM failed_operations WHERE {condition}");
        self.0.query_all(&sql, parameters, |row| {
            let (conversation_id, operation_id) = (ConversationId(row.get(0)?), OperationId(row.get(1)?));
            let reason = decode_json("failure reason", &row.get::<_, Vec<u8>>(2)?);
            Ok(reason.map(|reason| FailedOperation { conversation_id, operation_id, reason }))
        })?
    }
}

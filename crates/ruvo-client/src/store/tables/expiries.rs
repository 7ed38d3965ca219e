//! `message_expiries`: when the messages with a lifetime must be erased.

use ruvo_history::{ConversationId, Identity, OperationId};
use ruvo_protocol::AccountId;

use crate::Result;
use crate::store::Store;

/// The relay's time of an erasure, and its message.
pub type Expiry = (u64, ConversationId, Identity);

pub struct ExpiryTable<'a>(&'a Store);

impl Store {
    pub(crate) fn expiries(&self) -> ExpiryTable<'_> {
        ExpiryTable(self)
    }
}

impl ExpiryTable<'_> {
    pub fn insert(&self, (expires_at_ms, id, message): Expiry, is_erased: bool) -> Result<()> {
        let parameters = (is_erased, expires_at_ms, id.0, message.author.0, message.id.0);
        self.0.execute("REPLACE INTO message_expiries VALUES (?, ?, ?, ?, ?)", parameters).map(drop)
    }

    /// Returns the first expiry of a message that is not erased.
    pub fn find_next_time_ms(&self) -> Result<Option<u64>> {
        self.0.query_value("SELECT min(expires_at_ms) FROM message_expiries WHERE is_erased = 0", ())
    }

    /// Removes and returns the rows with `is_erased` that have expired at `time_ms`, or with `None` all of those.
    pub fn take(&self, is_erased: bool, time_ms: Option<u64>) -> Result<Vec<Expiry>> {
        let sql = "DELETE FROM message_expiries WHERE is_erased = ? AND expires_at_ms <= ?
            RETURNING expires_at_ms, conversation_id, author, message_id";
        self.0.query_all(sql, (is_erased, time_ms.unwrap_or(i64::MAX as u64)), |row| {
            let message = Identity { author: AccountId(row.get(2)?), id: OperationId(row.get(3)?) };
            Ok((row.get(0)?, ConversationId(row.get(1)?), message))
        })
    }

    pub fn has_erased_rows(&self) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM message_expiries WHERE is_erased = 1)", ())
    }
}

//! `message_expiries`: when the messages with a lifetime must be erased.

use std::ops::RangeInclusive;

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

    /// Returns the rows of the messages that are not erased, and expire within `times_ms`.
    pub fn list(&self, times_ms: RangeInclusive<u64>) -> Result<Vec<Expiry>> {
        self.query_rows(times_ms, usize::MAX)
    }

    /// Removes and returns the first `limit` rows of messages that are not erased, and have expired at `time_ms`.
    pub fn take_due(&self, time_ms: u64, limit: usize) -> Result<Vec<Expiry>> {
        let expiries = self.query_rows(0..=time_ms, limit)?;
        if let Some(&(expires_at_ms, id, message)) = expiries.last() {
            let sql = "DELETE FROM message_expiries
                WHERE is_erased = 0 AND (expires_at_ms, conversation_id, author, message_id) <= (?, ?, ?, ?)";
            self.0.execute(sql, (expires_at_ms, id.0, message.author.0, message.id.0))?;
        }
        Ok(expiries)
    }

    /// Removes and returns the rows of erased messages.
    pub fn take_erased(&self) -> Result<Vec<Expiry>> {
        let sql = "DELETE FROM message_expiries WHERE is_erased = 1 RETURNING expires_at_ms, conversation_id, author, message_id";
        self.0.query_all(sql, (), read_expiry)
    }

    fn query_rows(&self, times_ms: RangeInclusive<u64>, limit: usize) -> Result<Vec<Expiry>> {
        let sql = "SELECT expires_at_ms, conversation_id, author, message_id FROM message_expiries
            WHERE is_erased = 0 AND expires_at_ms BETWEEN ? AND ? ORDER BY 1, 2, 3, 4";
        let mut statement = self.0.connection().prepare_cached(sql)?;
        Ok(statement.query_map(times_ms.into_inner(), read_expiry)?.take(limit).collect::<Result<_, _>>()?)
    }

    pub fn has_erased_rows(&self) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM message_expiries WHERE is_erased = 1)", ())
    }
}

fn read_expiry(row: &rusqlite::Row<'_>) -> rusqlite::Result<Expiry> {
    let message = Identity { author: AccountId(row.get(2)?), id: OperationId(row.get(3)?) };
    Ok((row.get(0)?, ConversationId(row.get(1)?), message))
}

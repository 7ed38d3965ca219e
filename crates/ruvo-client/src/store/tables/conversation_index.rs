//! `conversation_index` and `group_accounts`: the conversations by time, by account, and by the work that they need.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;

use crate::Result;
use crate::store::Store;

pub struct ConversationIndex<'a>(&'a Store);

impl Store {
    pub(crate) fn conversation_index(&self) -> ConversationIndex<'_> {
        ConversationIndex(self)
    }
}

impl ConversationIndex<'_> {
    /// Takes note of a change of the conversation `id`. A row that would stay equal is not written.
    pub fn record_change(&self, id: ConversationId, has_new_members: bool) -> Result<()> {
        let sql = "INSERT INTO conversation_index
            SELECT id, (SELECT max(timestamp) FROM history_operations
                        WHERE conversation_key = key AND resolution >= 80 AND resolution < 128), 1, ?2
            FROM history_conversations WHERE id = ?1 AND state IS NOT NULL
            ON CONFLICT DO UPDATE SET last_timestamp = excluded.last_timestamp, must_review = 1, must_index = must_index OR ?3
            WHERE last_timestamp IS NOT excluded.last_timestamp OR NOT must_review OR ?3 > must_index";
        self.0.execute(sql, (id.0, id.is_group(), has_new_members)).map(drop)
    }

    /// Returns the `limit` conversations with the latest messages that are not silent, and those with equal times by
    /// ascending ID.
    pub fn list_recent(&self, limit: usize) -> Result<Vec<ConversationId>> {
        let sql = "SELECT conversation_id FROM conversation_index ORDER BY last_timestamp DESC, conversation_id";
        let mut statement = self.0.connection().prepare_cached(sql)?;
        Ok(statement.query_map((), read_id)?.take(limit).collect::<Result<_, _>>()?)
    }

    pub fn list_unreviewed(&self) -> Result<BTreeSet<ConversationId>> {
        let sql = "SELECT conversation_id FROM conversation_index INDEXED BY conversations_to_review WHERE must_review";
        self.0.query_all(sql, (), read_id)
    }

    pub fn mark_reviewed(&self, id: ConversationId) -> Result<()> {
        self.0.execute("UPDATE conversation_index SET must_review = 0 WHERE conversation_id = ?", [id.0]).map(drop)
    }

    pub fn list_unindexed(&self) -> Result<Vec<ConversationId>> {
        let sql = "SELECT conversation_id FROM conversation_index INDEXED BY conversations_to_index WHERE must_index";
        self.0.query_all(sql, (), read_id)
    }

    pub fn add_accounts(&self, id: ConversationId, account_ids: impl IntoIterator<Item = AccountId>) -> Result<()> {
        for account_id in account_ids {
            self.0.execute("INSERT OR IGNORE INTO group_accounts VALUES (?, ?)", (account_id.0, id.0))?;
        }
        self.0.execute("UPDATE conversation_index SET must_index = 0 WHERE conversation_id = ?", [id.0]).map(drop)
    }

    pub fn list_groups(&self, account_id: AccountId) -> Result<Vec<ConversationId>> {
        self.0.query_all("SELECT conversation_id FROM group_accounts WHERE account_id = ?", [account_id.0], read_id)
    }
}

fn read_id(row: &rusqlite::Row<'_>) -> rusqlite::Result<ConversationId> {
    row.get(0).map(ConversationId)
}

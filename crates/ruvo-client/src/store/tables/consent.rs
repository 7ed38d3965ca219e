//! `mutes`, `withheld_receipts` and `earlier_conversations`: what follows from the account's settings of conversations.

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;
use ruvo_protocol::limits::MAX_MUTE_COUNT;
use ruvo_protocol::wire::Mute;

use crate::Result;
use crate::store::{Store, read_account_id};

pub struct ConsentTables<'a>(&'a Store);

impl Store {
    pub(crate) fn consent(&self) -> ConsentTables<'_> {
        ConsentTables(self)
    }
}

impl ConsentTables<'_> {
    /// Makes the mute due for `source_id` and the earlier sources of the conversation `id`, unless it is stored already.
    pub fn save_mute(&self, id: ConversationId, source_id: [u8; 16], is_muted: bool, timestamp: u64) -> Result<()> {
        self.0.execute("INSERT OR IGNORE INTO mutes VALUES (?, ?, 0, 0, 0)", (id.0, source_id))?;
        let sql = "UPDATE mutes SET is_muted = ?2, timestamp = ?3, is_due = 1
            WHERE conversation_id = ?1 AND (is_muted != ?2 OR timestamp != ?3)";
        self.0.execute(sql, (id.0, is_muted, timestamp)).map(drop)
    }

    /// Returns those that fit one request. The unmuted ones go first, since they free the relay's capacity.
    pub fn list_due_mutes(&self) -> Result<Vec<Mute>> {
        let sql =
            "SELECT source_id, is_muted, timestamp FROM mutes WHERE is_due AND timestamp > 0 ORDER BY is_muted LIMIT ?";
        self.0.query_all(sql, [MAX_MUTE_COUNT], |row| {
            Ok(Mute { source_id: row.get::<_, Vec<u8>>(0)?.into(), is_muted: row.get(1)?, timestamp: row.get(2)? })
        })
    }

    pub fn confirm_mute(&self, mute: &Mute) -> Result<()> {
        let sql = "UPDATE mutes SET is_due = 0 WHERE source_id = ? AND timestamp = ?";
        self.0.execute(sql, (&mute.source_id[..], mute.timestamp)).map(drop)
    }

    /// Makes every mute due, because the relay may have lost it.
    pub fn repeat_mutes(&self) -> Result<()> {
        self.0.execute("UPDATE mutes SET is_due = 1", ()).map(drop)
    }

    pub fn count_muted_sources(&self) -> Result<usize> {
        self.0.query_value("SELECT count(*) FROM mutes WHERE is_muted", ())
    }

    pub fn is_muted(&self, id: ConversationId) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM mutes WHERE conversation_id = ? AND is_muted)", [id.0])
    }

    pub fn withhold_receipt(
        &self,
        id: ConversationId,
        author: AccountId,
        inviter_conversation_id: ConversationId,
    ) -> Result<()> {
        self.0
            .execute("REPLACE INTO withheld_receipts VALUES (?, ?, ?)", (id.0, author.0, inviter_conversation_id.0))
            .map(drop)
    }

    /// Whether accepting the conversation `id` would release a receipt.
    pub fn has_withheld_receipts(&self, id: ConversationId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM withheld_receipts WHERE conversation_id = ?1 OR inviter_conversation_id = ?1)";
        self.0.query_value(sql, [id.0])
    }

    /// Removes and returns the receipts that accepting the conversation `id` releases.
    pub fn take_withheld_receipts(&self, id: ConversationId) -> Result<Vec<(ConversationId, AccountId)>> {
        let sql = "DELETE FROM withheld_receipts WHERE conversation_id = ?1 OR inviter_conversation_id = ?1
            RETURNING account_id, conversation_id";
        self.0.query_all(sql, [id.0], |row| Ok((ConversationId(row.get(1)?), read_account_id(row)?)))
    }

    pub fn is_earlier_conversation(&self, id: ConversationId) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM earlier_conversations WHERE id = ?)", [id.0])
    }

    pub fn list_unsearched_conversations(&self) -> Result<Vec<ConversationId>> {
        self.0.query_all("SELECT id FROM earlier_conversations WHERE NOT is_searched", (), |row| {
            row.get(0).map(ConversationId)
        })
    }

    pub fn mark_conversations_searched(&self) -> Result<()> {
        self.0.execute("UPDATE earlier_conversations SET is_searched = 1", ()).map(drop)
    }
}

//! `recipient_lists`: the lists that this incarnation has stored on the relay, one for each of its latest large groups.

use ruvo_history::ConversationId;
use ruvo_protocol::RecipientList;
use ruvo_protocol::limits::RECIPIENT_LIST_SLOT_COUNT;
use ruvo_protocol::wire::RecipientListName;

use crate::Result;
use crate::store::Store;

pub struct RecipientListTable<'a>(&'a Store);

pub struct RecipientListRow {
    pub name: RecipientListName,
    /// The relay has the list once it has accepted this send.
    pub send_sequence: u64,
    pub list: RecipientList,
}

impl Store {
    pub(crate) fn recipient_lists(&self) -> RecipientListTable<'_> {
        RecipientListTable(self)
    }
}

impl RecipientListTable<'_> {
    pub fn find(&self, id: ConversationId) -> Result<Option<RecipientListRow>> {
        let sql = "SELECT slot, list_id, send_sequence, recipients FROM recipient_lists WHERE conversation_id = ?";
        self.0.query_optional(sql, [id.0], |row| {
            let (slot, list_id, send_sequence, recipients): (_, i64, _, Vec<u8>) = row.try_into()?;
            let name = RecipientListName { slot, list_id: list_id.cast_unsigned() };
            Ok(RecipientListRow { name, send_sequence, list: RecipientList(recipients.into()) })
        })
    }

    /// Returns an empty slot, or else the least recently used one.
    pub fn select_slot(&self) -> Result<u32> {
        let slots: Vec<u32> =
            self.0.query_all("SELECT slot FROM recipient_lists ORDER BY used_sequence", (), |row| row.get(0))?;
        Ok((0..RECIPIENT_LIST_SLOT_COUNT).find(|slot| !slots.contains(slot)).unwrap_or_else(|| slots[0]))
    }

    /// Replaces the list of the conversation `id`, and that in the same slot.
    pub fn insert(&self, id: ConversationId, row: &RecipientListRow) -> Result<()> {
        let sql =
            "REPLACE INTO recipient_lists (slot, conversation_id, list_id, send_sequence, used_sequence, recipients)
                   VALUES (?1, ?2, ?3, ?4, ?4, ?5)";
        let parameters = (row.name.slot, id.0, row.name.list_id.cast_signed(), row.send_sequence, &row.list.0[..]);
        self.0.execute(sql, parameters).map(drop)
    }

    pub fn mark_used(&self, slot: u32, send_sequence: u64) -> Result<()> {
        self.0.execute("UPDATE recipient_lists SET used_sequence = ? WHERE slot = ?", (send_sequence, slot)).map(drop)
    }

    pub fn delete_all(&self) -> Result<()> {
        self.0.execute("DELETE FROM recipient_lists", ()).map(drop)
    }
}

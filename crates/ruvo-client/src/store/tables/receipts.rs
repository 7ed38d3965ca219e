//! `delivery_receipts` and `due_receipts`: the receipts that other devices sent, and those that this device owes.

use ruvo_history::{ConversationId, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};

use crate::store::{Store, read_account_id};
use crate::{Error, Result};

pub struct ReceiptTable<'a>(&'a Store);

impl Store {
    pub(crate) fn receipts(&self) -> ReceiptTable<'_> {
        ReceiptTable(self)
    }
}

impl ReceiptTable<'_> {
    pub fn replace_received(&self, id: ConversationId, sender: DeviceAddress, vector: &VersionVector) -> Result<()> {
        let sql = "REPLACE INTO delivery_receipts (conversation_id, account_id, device_index, version_vector)
            VALUES (?, ?, ?, ?)";
        self.0.execute(sql, (id.0, sender.account_id.0, sender.device_index.0, &vector.encode()[..])).map(drop)
    }

    /// Returns the latest receipt of each device, with its account.
    pub fn load_received(&self, id: ConversationId) -> Result<Vec<(AccountId, VersionVector)>> {
        let sql = "SELECT account_id, version_vector FROM delivery_receipts WHERE conversation_id = ?";
        let rows: Vec<(_, Vec<u8>)> = self.0.query_all(sql, [id.0], |row| Ok((read_account_id(row)?, row.get(1)?)))?;
        let decode_row = |(account_id, vector): (_, Vec<u8>)| Ok((account_id, VersionVector::decode(vector.into())?));
        let receipts = rows.into_iter().map(decode_row).collect::<Result<_, ruvo_history::OperationError>>();
        receipts.map_err(|error| Error::build_corruption("delivery receipt", error))
    }

    pub fn insert_due(&self, id: ConversationId, author: AccountId) -> Result<()> {
        self.0
            .execute("REPLACE INTO due_receipts (conversation_id, account_id) VALUES (?, ?)", (id.0, author.0))
            .map(drop)
    }

    pub fn list_due(&self) -> Result<Vec<(ConversationId, AccountId)>> {
        let sql = "SELECT account_id, conversation_id FROM due_receipts";
        self.0.query_all(sql, (), |row| Ok((ConversationId(row.get(1)?), read_account_id(row)?)))
    }

    pub fn delete_due(&self, id: ConversationId, author: AccountId) -> Result<()> {
        let sql = "DELETE FROM due_receipts WHERE conversation_id = ? AND account_id = ?";
        self.0.execute(sql, (id.0, author.0)).map(drop)
    }

    pub fn delete_all_due(&self) -> Result<()> {
        self.0.execute("DELETE FROM due_receipts", ()).map(drop)
    }
}

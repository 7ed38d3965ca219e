//! `delivery_receipts`, `due_receipts` and `sent_receipts`: the receipts that other accounts sent, those that this device owes,
//! and those that this account has sent.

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

    pub fn has_received(&self, id: ConversationId) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM delivery_receipts WHERE conversation_id = ?)", [id.0])
    }

    /// Returns the dots that any device of `account_id` has confirmed.
    pub fn load_received(&self, id: ConversationId, account_id: AccountId) -> Result<VersionVector> {
        let sql = "SELECT version_vector FROM delivery_receipts WHERE conversation_id = ? AND account_id = ?";
        self.merge_vectors(sql, id, account_id)
    }

    pub fn load_sent(&self, id: ConversationId, author: AccountId) -> Result<VersionVector> {
        let sql = "SELECT version_vector FROM sent_receipts WHERE conversation_id = ? AND account_id = ?";
        self.merge_vectors(sql, id, author)
    }

    pub fn replace_sent(&self, id: ConversationId, author: AccountId, vector: &VersionVector) -> Result<()> {
        let sql = "REPLACE INTO sent_receipts (conversation_id, account_id, version_vector) VALUES (?, ?, ?)";
        self.0.execute(sql, (id.0, author.0, &vector.encode()[..])).map(drop)
    }

    fn merge_vectors(&self, sql: &str, id: ConversationId, account_id: AccountId) -> Result<VersionVector> {
        let (rows, mut dots): (Vec<Vec<u8>>, _) =
            (self.0.query_all(sql, (id.0, account_id.0), |row| row.get(0))?, VersionVector::default());
        for row in rows {
            dots.merge(
                &VersionVector::decode(row.into())
                    .map_err(|error| Error::build_corruption("delivery receipt", error))?,
            );
        }
        Ok(dots)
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

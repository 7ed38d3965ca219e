//! `attachment_uploads`, `attachment_deletions` and `attachment_copies`.

use bytes::Bytes;
use ruvo_history::{Attachment, ConversationId, Identity, OperationId};
use ruvo_protocol::{AccountId, ObjectId};

use crate::store::Store;
use crate::{Error, Result};

/// An own message whose file is on its way to the object store.
#[derive(Clone)]
pub struct UploadRow {
    /// Ascends in the order of creation.
    pub id: i64,
    pub conversation_id: ConversationId,
    pub message_id: OperationId,
    pub relates_to: Option<Identity>,
    pub attachment: Attachment,
    pub is_copied: bool,
    pub stored_chunks: u128,
    pub stale_at_ms: Option<u64>,
    pub outbox_position: Option<i64>,
}

impl UploadRow {
    pub fn is_stale(&self, relay_time_ms: u64) -> bool {
        self.stale_at_ms.is_some_and(|stale_at_ms| stale_at_ms <= relay_time_ms)
    }
}

pub struct AttachmentTables<'a>(&'a Store);

impl Store {
    pub(crate) fn attachments(&self) -> AttachmentTables<'_> {
        AttachmentTables(self)
    }
}

impl AttachmentTables<'_> {
    /// Inserts or updates `upload`. A new row gets the next ID.
    pub fn save_upload(&self, upload: &UploadRow) -> Result<()> {
        let sql = "INSERT INTO attachment_uploads
            (conversation_id, message_id, content, is_copied, stored_chunks, stale_at_ms, outbox_position)
            VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT (message_id)
            DO UPDATE SET content = ?3, is_copied = ?4, stored_chunks = ?5, stale_at_ms = ?6, outbox_position = ?7";
        let UploadRow { conversation_id, message_id, is_copied, stale_at_ms, outbox_position, .. } = upload;
        let content = upload.attachment.encode_content(upload.relates_to, *message_id);
        let stored_chunks = upload.stored_chunks.to_le_bytes();
        let parameters =
            (conversation_id.0, message_id.0, &content[..], is_copied, stored_chunks, stale_at_ms, outbox_position);
        self.0.execute(sql, parameters).map(drop)
    }

    pub fn find_upload(&self, message_id: OperationId) -> Result<Option<UploadRow>> {
        Ok(self.load_uploads("message_id = ?", [message_id.0])?.pop())
    }

    /// Returns the copied uploads that have no message yet, of one conversation or of all, oldest first.
    pub fn list_unsent_uploads(&self, conversation_id: Option<ConversationId>) -> Result<Vec<UploadRow>> {
        let condition = "is_copied AND outbox_position IS NULL AND (?1 IS NULL OR conversation_id = ?1) ORDER BY id";
        self.load_uploads(condition, [conversation_id.map(|id| id.0)])
    }

    /// Whether the upload has no message yet, or one that is in the outbox.
    pub fn is_upload_pending(&self, message_id: OperationId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM attachment_uploads WHERE message_id = ?
            AND (outbox_position IS NULL OR outbox_position IN (SELECT position FROM outbox)))";
        self.0.query_value(sql, [message_id.0])
    }

    pub fn count_unsent_uploads(&self) -> Result<u64> {
        self.0.query_value("SELECT count(*) FROM attachment_uploads WHERE is_copied AND outbox_position IS NULL", ())
    }

    /// Returns the uploads that lack chunks or a message at `relay_time_ms`, oldest first.
    pub fn list_due_uploads(&self, relay_time_ms: u64) -> Result<Vec<OperationId>> {
        let sql =
            "SELECT message_id FROM attachment_uploads WHERE outbox_position IS NULL OR stale_at_ms <= ? ORDER BY id";
        self.0.query_all(sql, [relay_time_ms], |row| row.get(0).map(OperationId))
    }

    pub fn list_uncopied_uploads(&self) -> Result<Vec<UploadRow>> {
        self.load_uploads("NOT is_copied", ())
    }

    pub fn delete_upload(&self, message_id: OperationId) -> Result<()> {
        self.0.execute("DELETE FROM attachment_uploads WHERE message_id = ?", [message_id.0]).map(drop)
    }

    pub fn insert_deletion(&self, attachment: &Attachment) -> Result<()> {
        let parameters = (attachment.object.id.0, attachment.compute_object_bytes());
        self.0.execute("REPLACE INTO attachment_deletions VALUES (?, ?)", parameters).map(drop)
    }

    /// Returns the ID and the size of each object.
    pub fn list_deletions(&self) -> Result<Vec<(ObjectId, u64)>> {
        let sql = "SELECT object_id, size_bytes FROM attachment_deletions";
        self.0.query_all(sql, (), |row| Ok((ObjectId(row.get(0)?), row.get(1)?)))
    }

    pub fn complete_deletion(&self, object_id: ObjectId) -> Result<()> {
        self.0.execute("DELETE FROM attachment_deletions WHERE object_id = ?", [object_id.0]).map(drop)
    }

    pub fn has_uploads_or_deletions(&self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM attachment_uploads) OR EXISTS (SELECT 1 FROM attachment_deletions)";
        self.0.query_value(sql, ())
    }

    /// Makes the copy the most recently used one. A complete one stays complete.
    pub fn save_copy(&self, id: ConversationId, message: Identity, size_bytes: u64, is_complete: bool) -> Result<()> {
        let sql = "INSERT INTO attachment_copies (conversation_id, author, message_id, size_bytes, is_complete)
            VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (conversation_id, author, message_id)
            DO UPDATE SET id = (SELECT max(id) + 1 FROM attachment_copies), size_bytes = ?4, is_complete = is_complete OR ?5";
        self.0.execute(sql, (id.0, message.author.0, message.id.0, size_bytes, is_complete)).map(drop)
    }

    pub fn delete_copy(&self, id: ConversationId, message: Identity) -> Result<()> {
        let sql = "DELETE FROM attachment_copies WHERE conversation_id = ? AND author = ? AND message_id = ?";
        self.0.execute(sql, (id.0, message.author.0, message.id.0)).map(drop)
    }

    /// Deletes the least recently used copies beyond the limits on the complete and the incomplete ones. A copy that
    /// exceeds its limit by itself displaces no other.
    pub fn trim_copies(&self, max_complete_bytes: u64, max_incomplete_bytes: u64) -> Result<()> {
        let limits = [max_complete_bytes, max_incomplete_bytes].map(|limit| limit.min(i64::MAX as u64));
        self.0.execute("DELETE FROM attachment_copies WHERE size_bytes > iif(is_complete, ?, ?)", limits)?;
        let sql = "DELETE FROM attachment_copies WHERE id IN (
            SELECT id FROM (
                SELECT id, is_complete, sum(size_bytes) OVER (PARTITION BY is_complete ORDER BY id DESC) AS total_bytes
                FROM attachment_copies
            ) WHERE total_bytes > iif(is_complete, ?, ?))";
        self.0.execute(sql, limits).map(drop)
    }

    /// Returns the messages that have a local file, in one conversation or in all. An upload's author is `own_account_id`.
    pub fn list_files(
        &self,
        own_account_id: AccountId,
        conversation_id: Option<ConversationId>,
    ) -> Result<Vec<(ConversationId, Identity)>> {
        // The range selects one conversation or all through the index.
        let sql = "SELECT conversation_id, author, message_id FROM attachment_copies WHERE conversation_id BETWEEN ?2 AND ?3
            UNION ALL SELECT conversation_id, ?1, message_id FROM attachment_uploads WHERE conversation_id BETWEEN ?2 AND ?3";
        let (first_id, last_id) = conversation_id.map_or(([0; 16], [u8::MAX; 16]), |id| (id.0, id.0));
        self.0.query_all(sql, (own_account_id.0, first_id, last_id), |row| {
            Ok((ConversationId(row.get(0)?), Identity { author: AccountId(row.get(1)?), id: OperationId(row.get(2)?) }))
        })
    }

    fn load_uploads(&self, condition: &str, parameters: impl rusqlite::Params) -> Result<Vec<UploadRow>> {
        let sql = format!(
            "SELECT id, conversation_id, message_id, content, is_copied, stored_chunks, stale_at_ms, outbox_position
             FROM attachment_uploads WHERE {condition}"
        );
        self.0.query_all(&sql, parameters, |row| {
            let Ok((content, Some(attachment))) = Attachment::decode_content(Bytes::from(row.get::<_, Vec<u8>>(3)?))
            else {
                return Ok(Err(Error::build_corruption("upload", "its content has no attachment")));
            };
            Ok(Ok(UploadRow {
                id: row.get(0)?,
                conversation_id: ConversationId(row.get(1)?),
                message_id: OperationId(row.get(2)?),
                relates_to: content.relates_to,
                attachment,
                is_copied: row.get(4)?,
                stored_chunks: u128::from_le_bytes(row.get(5)?),
                stale_at_ms: row.get(6)?,
                outbox_position: row.get(7)?,
            }))
        })?
    }
}

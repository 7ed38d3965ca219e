//! Which messages have a local file. A file outlives its row only until the end of the transaction.

use ruvo_history::{Attachment, ConversationId, HistoryError, Identity, OperationId};

use crate::device::Device;
use crate::store::{AttachmentFile, Durability};
use crate::{Error, Result};

/// The name of the stored limit on complete copies.
const CACHE_LIMIT_NAME: &str = "attachment_cache_bytes";
/// The interrupted downloads that can resume.
const MAX_INCOMPLETE_COPY_BYTES: u64 = 512 << 20;

impl Device {
    /// Returns the attachment of a message that this device shows.
    pub fn get_attachment(&mut self, conversation_id: ConversationId, identity: Identity) -> Result<Attachment> {
        let message_id = identity.id;
        self.find_summary(conversation_id)?;
        match self.get_message(conversation_id, identity)? {
            None => Err(HistoryError::UnknownMessage { message_id }.into()),
            Some(message) if message.content.is_none() => Err(HistoryError::MessageDeleted { message_id }.into()),
            Some(message) => message.attachment.ok_or(Error::NoAttachment { message_id }),
        }
    }

    /// Returns the messages with `message_id` that this device shows.
    pub fn list_message_identities(&mut self, id: ConversationId, message_id: OperationId) -> Result<Vec<Identity>> {
        self.find_summary(id)?;
        let own_message = Identity { author: self.context.account_id(), id: message_id };
        if self.find_unsent_upload(id, own_message)?.is_some() {
            return Ok(vec![own_message]);
        }
        self.context.history.run(&self.context.store, |history| history.list_message_identities(id, message_id))
    }

    /// Records that a download writes to the message's file, or with `is_complete` that it has written all chunks.
    pub fn record_download(
        &mut self,
        conversation_id: ConversationId,
        message: Identity,
        is_complete: bool,
    ) -> Result<(Attachment, AttachmentFile)> {
        // A download may have written to the file of a message that was deleted meanwhile.
        self.attachments.must_remove_files = true;
        let result = self.commit_separately(Durability::Deferred, |device| {
            let attachment = device.get_attachment(conversation_id, message)?;
            device.save_copy(conversation_id, message, &attachment, is_complete)?;
            Ok((attachment, device.context.store.locate_attachment_file(conversation_id, message)))
        });
        self.remove_unused_attachment_files();
        result
    }

    pub fn set_attachment_cache_limit(&mut self, max_bytes: u64) -> Result<()> {
        self.run_transaction(|device| {
            device.context.store.save_state(CACHE_LIMIT_NAME, &max_bytes)?;
            device.trim_copies()
        })
    }

    /// Follows the changes of the ascending `messages`: a file ends with its attachment, and an upload with its acknowledgement.
    pub(in crate::device) fn update_attachment_files(
        &mut self,
        id: ConversationId,
        messages: &[Identity],
    ) -> Result<()> {
        let account_id = self.context.account_id();
        for (_, identity) in self.context.store.attachments().list_files(account_id, Some(id))? {
            if messages.binary_search(&identity).is_err() {
                continue;
            }
            let has_attachment = self.find_history_message(id, identity)?.is_some_and(|it| it.attachment.is_some());
            let upload =
                self.context.store.attachments().find_upload(identity.id)?.filter(|_| identity.author == account_id);
            match upload {
                Some(row) if has_attachment && row.outbox_position.is_some() => {
                    self.end_upload_if_acknowledged(&row)?
                }
                // Without a position, the original of this restored store has sent the message.
                Some(row) => self.delete_upload(&row)?,
                None => {}
            }
            if !has_attachment {
                self.context.store.attachments().delete_copy(id, identity)?;
                self.attachments.must_remove_files = true;
            }
        }
        Ok(())
    }

    /// Removes the files without a row. No transaction may be open.
    pub(in crate::device) fn remove_unused_attachment_files(&mut self) {
        if self.attachments.must_remove_files {
            let store = &self.context.store;
            let messages = store.attachments().list_files(self.context.account_id(), None);
            match messages.and_then(|messages| store.retain_attachment_files(&messages)) {
                Ok(()) => self.attachments.must_remove_files = false,
                Err(error) => tracing::warn!(%error, "cannot remove attachment files; the next transaction retries"),
            }
        }
    }

    /// Removes what a killed process has left.
    pub(in crate::device) fn clean_up_attachments(&mut self) -> Result<()> {
        self.attachments.must_remove_files = true;
        self.discard_uncopied_uploads()?;
        self.remove_unused_attachment_files();
        self.find_attachment_task().map(drop)
    }

    pub(super) fn save_copy(
        &mut self,
        id: ConversationId,
        message: Identity,
        attachment: &Attachment,
        is_complete: bool,
    ) -> Result<()> {
        self.context.store.attachments().save_copy(id, message, attachment.compute_object_bytes(), is_complete)?;
        self.trim_copies()
    }

    fn trim_copies(&mut self) -> Result<()> {
        self.attachments.must_remove_files = true;
        let max_bytes = self.context.store.load_state(CACHE_LIMIT_NAME)?.unwrap_or(0);
        self.context.store.attachments().trim_copies(max_bytes, MAX_INCOMPLETE_COPY_BYTES)
    }

    pub(super) fn find_history_message(
        &mut self,
        id: ConversationId,
        identity: Identity,
    ) -> Result<Option<ruvo_history::Message>> {
        self.context.history.run(&self.context.store, |history| history.find_message(id, identity))
    }
}

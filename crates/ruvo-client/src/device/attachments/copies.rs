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
        self.has_unused_files = true;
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
        self.has_unused_files = true;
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

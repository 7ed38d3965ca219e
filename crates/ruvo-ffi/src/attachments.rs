//! Sends and downloads files.

use ruvo_client::{self as sdk, ConversationId, FileOptions};

use crate::client::{Client, convert_items};
use crate::error::Result;
use crate::outbox::Reason;
use crate::records::{MessageReference, Receipt};
use crate::scalars::{FilePath, MessageId, Timeout};

/// A file that a message carries. It is the same on every device, whether or not that has downloaded the file.
#[derive(uniffi::Record)]
pub struct Attachment {
    /// The author's name for the file. It is one component of a path.
    pub name: String,
    /// The author's claim, such as `image/jpeg`.
    pub media_type: String,
    /// The size of the file.
    pub size_bytes: u64,
    /// The author's text, which may be empty.
    pub caption: String,
    /// A preview in a format that the author's app has chosen.
    pub thumbnail: Option<Vec<u8>>,
}

impl From<sdk::Attachment> for Attachment {
    fn from(sdk::Attachment { name, media_type, size_bytes, caption, thumbnail, .. }: sdk::Attachment) -> Self {
        Self { name, media_type, size_bytes, caption, thumbnail: (!thumbnail.is_empty()).then(|| thumbnail.into()) }
    }
}

/// An own message whose file the object store does not have yet.
#[derive(uniffi::Record)]
pub struct Upload {
    /// The message's conversation.
    pub conversation_id: ConversationId,
    /// The `message_id` of its `Receipt`.
    pub message_id: MessageId,
    /// The part of `size_bytes` that the object store has.
    pub transferred_bytes: u64,
    /// The size of the file.
    pub size_bytes: u64,
    /// Why the connection's last attempt has failed, if it has. It tries again by itself.
    pub reason: Option<Reason>,
}

impl From<sdk::Upload> for Upload {
    fn from(
        sdk::Upload { conversation_id, message_id, transferred_bytes, size_bytes, error, .. }: sdk::Upload,
    ) -> Self {
        Self { conversation_id, message_id, transferred_bytes, size_bytes, reason: error.map(Into::into) }
    }
}

#[uniffi::export]
impl Client {
    /// Sends a file of at most 100 MiB. It works offline, and returns once the device has an encrypted copy. The message
    /// is pending until a connection has uploaded the file, and `delete_message` cancels it. `name` and `media_type` follow
    /// from `path` by default. `thumbnail` has at most 16 KiB.
    #[uniffi::method(default(caption = None, name = None, media_type = None, thumbnail = None, relates_to = None))]
    #[expect(clippy::too_many_arguments, reason = "the callers name the optional ones")]
    pub async fn send_file(
        &self,
        conversation_id: ConversationId,
        path: FilePath,
        caption: Option<String>,
        name: Option<String>,
        media_type: Option<String>,
        thumbnail: Option<Vec<u8>>,
        relates_to: Option<MessageReference>,
    ) -> Result<Receipt> {
        let (caption, thumbnail) = (caption.unwrap_or_default(), thumbnail.unwrap_or_default().into());
        let options = FileOptions { name, media_type, caption, thumbnail, relates_to };
        Ok(self.get_sdk_client()?.send_file_async(conversation_id, path.0, options).await?.into())
    }

    /// Downloads and verifies the file of a message, and then creates or replaces `path`. After an error, `path` is
    /// unchanged, and the next call resumes.
    #[uniffi::method(default(timeout = None))]
    pub async fn download_file(
        &self,
        conversation_id: ConversationId,
        reference: MessageReference,
        path: FilePath,
        timeout: Option<Timeout>,
    ) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| {
            client.download_file(conversation_id, reference, path.0, timeout)
        })
        .await
    }

    /// Returns the own messages whose files are not uploaded yet, in one conversation or in all, oldest first.
    #[uniffi::method(default(conversation_id = None))]
    pub fn list_uploads(&self, conversation_id: Option<ConversationId>) -> Result<Vec<Upload>> {
        self.call(|client| client.list_uploads(conversation_id)).map(convert_items)
    }

    /// Sets how many bytes of sent and downloaded files this device keeps, encrypted, so that it can read them again offline
    /// and after their expiry. The setting is stored, and is 0 at first.
    pub fn set_attachment_cache_limit(&self, max_bytes: u64) -> Result<()> {
        self.call(|client| client.set_attachment_cache_limit(max_bytes))
    }
}

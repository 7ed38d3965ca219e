//! Notifications for push wake-ups.

use ruvo_client::{self as sdk, ConversationId};

use crate::blocking_call::run_on_thread;
use crate::error::Result;
use crate::records::{Content, MessageReference};
use crate::scalars::{Directory, Timeout};

/// What a wake-up means for the user.
#[derive(uniffi::Enum)]
pub enum Notification {
    /// Another account's new message. It has either `text` or `content`.
    NewMessage {
        conversation_id: ConversationId,
        message: MessageReference,
        text: Option<String>,
        content: Option<Content>,
    },
    /// A message was deleted, so its notification should be removed.
    Deletion { conversation_id: ConversationId, message: MessageReference },
    /// Nothing to show: another operation, or one that the app has already received.
    Silent,
    /// It cannot be decrypted before a sync. Show a generic text.
    Unavailable,
}

/// Fetches and decrypts the envelope with the `sequence` of a push wake-up. It changes nothing, and works while another
/// process has the device open.
#[uniffi::export(default(store_key = None, timeout = None))]
pub async fn fetch_notification(
    directory: Directory,
    sequence: u64,
    store_key: Option<Vec<u8>>,
    timeout: Option<Timeout>,
) -> Result<Notification> {
    let options = directory.with_key(store_key)?;
    Ok(match run_on_thread(timeout, move |deadline| sdk::fetch_notification(options, sequence, deadline)).await? {
        sdk::Notification::Message { conversation_id, identity, content } => {
            let (text, content) = Content::split_text(content);
            Notification::NewMessage { conversation_id, message: identity, text, content }
        }
        sdk::Notification::Deletion { conversation_id, identity } => {
            Notification::Deletion { conversation_id, message: identity }
        }
        sdk::Notification::Silent => Notification::Silent,
        sdk::Notification::Unavailable => Notification::Unavailable,
    })
}

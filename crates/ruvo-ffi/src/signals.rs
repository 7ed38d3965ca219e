//! Contents for connected devices only.

use ruvo_client::{self as sdk, AccountId, ConversationId, DeviceId};

use crate::client::Client;
use crate::error::Result;
use crate::records::Content;
use crate::scalars::Timeout;

/// A content that another device has sent to connected devices only. It is at most 30 s old, and nothing stores it.
#[derive(Clone, uniffi::Record)]
pub struct Signal {
    /// A direct conversation may be unknown to this device yet.
    pub conversation_id: ConversationId,
    /// A member, which may be the own account.
    pub sender: AccountId,
    /// The device of `sender`.
    pub sender_device_id: DeviceId,
    /// What the sender's app has chosen.
    pub content: Content,
    /// Whether it was sent with `send_call_offer`.
    pub is_call_offer: bool,
}

impl From<sdk::Signal> for Signal {
    fn from(
        sdk::Signal { conversation_id, sender, sender_device_id, content, is_call_offer, .. }: sdk::Signal,
    ) -> Self {
        let content = Content { content_type: content.content_type, body: content.body.into() };
        Self { conversation_id, sender, sender_device_id, content, is_call_offer }
    }
}

#[uniffi::export]
impl Client {
    /// Sends at most 15 KiB to the members' connected devices, such as a notice of typing. It returns once the relay has the
    /// signal, and nothing tells whether it has arrived.
    #[uniffi::method(default(timeout = None))]
    pub async fn send_signal(
        &self,
        conversation_id: ConversationId,
        content: Content,
        timeout: Option<Timeout>,
    ) -> Result<()> {
        let content = content.into_sdk_content(None);
        self.call_on_thread(timeout, move |client, deadline| client.send_signal(conversation_id, content, deadline))
            .await
    }

    /// Like `send_signal`, and also wakes the other members' devices. One that connects within 30 s gets the offer.
    #[uniffi::method(default(timeout = None))]
    pub async fn send_call_offer(
        &self,
        conversation_id: ConversationId,
        content: Content,
        timeout: Option<Timeout>,
    ) -> Result<()> {
        let content = content.into_sdk_content(None);
        self.call_on_thread(timeout, move |client, deadline| client.send_call_offer(conversation_id, content, deadline))
            .await
    }
}

//! Sends signals. `docs/signals.md` has the rules.

use futures_util::future::join_all;
use ruvo_protocol::limits::CALL_OFFER_LIFETIME;
use ruvo_protocol::wire::request;
use web_time::{Duration, Instant};

use super::connection::Call;
use super::{Client, Deadline};
use crate::device::check_signal_content;
use crate::{AccountId, Content, ConversationId, Error, Result};

/// How long a signal waits for the device lists of its recipients, if it has earlier ones.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Sends `content` to the connected devices of a conversation's members, including the account's other ones, where it
    /// causes [`Event::Signal`](crate::Event::Signal). Nothing stores it. It returns once the relay has it, and nothing
    /// tells whether it has arrived.
    ///
    /// The content has at most [`MAX_SIGNAL_CONTENT_BYTES`](crate::MAX_SIGNAL_CONTENT_BYTES), and a group at most 1,024 members.
    pub async fn send_signal_async(
        &self,
        conversation_id: ConversationId,
        content: Content,
        timeout: impl Into<Deadline>,
    ) -> Result<()> {
        self.transmit_signal(conversation_id, content, false, timeout.into()).await
    }

    /// Like [`Self::send_signal`], and also wakes the other members' devices. One that connects within 30 s gets the offer,
    /// and this account's later signals.
    pub async fn send_call_offer_async(
        &self,
        conversation_id: ConversationId,
        content: Content,
        timeout: impl Into<Deadline>,
    ) -> Result<()> {
        self.transmit_signal(conversation_id, content, true, timeout.into()).await
    }

    async fn transmit_signal(
        &self,
        id: ConversationId,
        content: Content,
        is_call_offer: bool,
        deadline: Deadline,
    ) -> Result<()> {
        check_signal_content(&content)?;
        self.wait_for_call(if id.is_group() { Call::CurrentGroups } else { Call::Login }, &deadline).await?;
        let stale_ids =
            self.query_device(|device| device.list_stale_signal_recipients(id, is_call_offer, Instant::now()))?;
        if !stale_ids.is_empty() {
            self.refresh_device_lists(&stale_ids, &deadline).await?;
        }
        let signal = self.query_device(|device| device.seal_signal(id, &content, is_call_offer))?;
        // No device would report a later retry.
        let deadline = deadline.shorten(CALL_OFFER_LIFETIME.min(deadline.compute_remaining_time()));
        self.send_request(request::Kind::SendSignal(signal), &deadline).await.map(drop)
    }

    /// Skips the accounts that do not exist, and those whose shard does not answer in time.
    async fn refresh_device_lists(&self, account_ids: &[AccountId], deadline: &Deadline) -> Result<()> {
        let timeout = deadline.compute_remaining_time() / 2;
        let mut fetches = Vec::new();
        for &account_id in account_ids {
            let is_known = self.shared.lock_device()?.load_device_list(account_id)?.version() > 0;
            let deadline = deadline.shorten(if is_known { REFRESH_TIMEOUT.min(timeout) } else { timeout });
            fetches.push(async move { self.fetch_new_entries(account_id, &deadline).await });
        }
        let mut lists = Vec::new();
        for result in join_all(fetches).await {
            match result {
                Ok(fetch) => lists.push((fetch.account_id, fetch.known_version, fetch.entries)),
                Err(Error::Timeout { .. } | Error::UnknownAccount { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.change_device(|device| {
            device.record_signal_lookups(account_ids, Instant::now());
            device.store_device_lists(&lists)
        })
    }
}

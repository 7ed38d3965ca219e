//! Addresses, seals and opens signals. It writes nothing to the store. `docs/signals.md` has the rules.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use prost::Message;
use ruvo_history::{Content, ConversationId, HistoryError};
use ruvo_protocol::limits::{CALL_OFFER_LIFETIME, MAX_SIGNAL_RECIPIENT_COUNT};
use ruvo_protocol::wire::{self, DeviceHeader, GroupRight, SendSignal, SignalRecipient};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceId, DeviceIndex};
use web_time::{Duration, Instant};

use super::Device;
use super::context::Context;
use super::group_logs::find_log_id;
use crate::crypto::signal::SignalCipher;
use crate::wire::SignalPlaintext;
use crate::{Event, Result};

/// The size of a signal's body and content type together.
pub const MAX_SIGNAL_CONTENT_BYTES: usize = 15 << 10;
/// How long a fetched device list addresses signals. No answer reports a signal's omitted devices.
const LIST_LIFETIME: Duration = Duration::from_secs(60);
/// The signals that wait for their sender's device list or their group's log. Further ones are dropped.
const MAX_WAITING_COUNT: usize = 1_024;
/// The reported signals of which a second copy is recognized.
const MAX_REMEMBERED_COUNT: usize = 16_384;

/// A content that another device has sent to connected devices only.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Signal {
    /// A direct conversation may be unknown to this device yet.
    pub conversation_id: ConversationId,
    /// A member, which may be the own account.
    pub sender: AccountId,
    /// The device of `sender`.
    pub sender_device_id: DeviceId,
    /// What the sender's app has chosen.
    pub content: Content,
    /// Whether it was sent with [`Client::send_call_offer`](crate::Client::send_call_offer).
    pub is_call_offer: bool,
    /// The relay's time at its sending, in Unix milliseconds. It was at most 30 s before its report.
    pub time_ms: u64,
}

impl Signal {
    /// Parses the plaintext that a device has sealed.
    #[doc(hidden)]
    pub fn decode(plaintext: Bytes, sender: AccountId, sender_device_id: DeviceId) -> Option<Self> {
        let SignalPlaintext { conversation_id, content, is_call_offer, time_ms } = Message::decode(plaintext).ok()?;
        let (conversation_id, content) = (conversation_id[..].try_into().ok()?, Content::decode(content).ok()?);
        Some(Self { conversation_id, sender, sender_device_id, content, is_call_offer, time_ms })
    }
}

#[derive(Default)]
pub struct SignalState {
    cipher: Option<SignalCipher>,
    /// The accounts whose device lists were fetched within [`LIST_LIFETIME`].
    list_times: BTreeMap<AccountId, Instant>,
    /// With the times of their arrival.
    waiting_signals: Vec<(Instant, wire::Signal)>,
    /// The headers of the last reported signals, and the same in the order of their reports.
    reported_headers: BTreeSet<Bytes>,
    report_order: VecDeque<Bytes>,
}

impl SignalState {
    fn ensure_cipher(&mut self, context: &Context) -> &mut SignalCipher {
        self.cipher
            .get_or_insert_with(|| SignalCipher::new(context.address(), context.identity.extract_identity_secret()))
    }

    /// Returns false if the signal with `header` was reported before. The relay repeats a call offer at each login.
    fn record_report(&mut self, header: &[u8]) -> bool {
        let header = Bytes::copy_from_slice(header);
        if !self.reported_headers.insert(header.clone()) {
            return false;
        }
        self.report_order.push_back(header);
        if self.report_order.len() > MAX_REMEMBERED_COUNT {
            self.report_order.pop_front().map(|oldest| self.reported_headers.remove(&oldest));
        }
        true
    }
}

/// What becomes of a received signal.
enum Outcome {
    Waiting,
    Dropped,
    Reported(Event),
}

impl Device {
    /// Whether the device knows the members of its groups as of its last login.
    pub fn has_current_groups(&self, now: Instant) -> bool {
        self.group_logs.is_settled(now)
    }

    /// Returns the recipients in the conversation `id` whose device lists a signal should fetch first.
    pub fn list_stale_signal_recipients(
        &mut self,
        id: ConversationId,
        is_call_offer: bool,
        now: Instant,
    ) -> Result<Vec<AccountId>> {
        self.signals.list_times.retain(|_, fetched_at| now < *fetched_at + LIST_LIFETIME);
        let mut account_ids = list_recipients(&mut self.context, id)?;
        account_ids.retain(|account_id| is_call_offer || !self.signals.list_times.contains_key(account_id));
        Ok(account_ids)
    }

    pub fn record_signal_lookups(&mut self, account_ids: &[AccountId], now: Instant) {
        self.signals.list_times.extend(account_ids.iter().map(|&account_id| (account_id, now)));
    }

    /// Returns the request that sends `content` to the conversation `id`, at the relay's time of the last step.
    pub fn seal_signal(&mut self, id: ConversationId, content: &Content, is_call_offer: bool) -> Result<SendSignal> {
        let (context, mut peers) = (&mut self.context, Vec::new());
        for account_id in list_recipients(context, id)? {
            let list = context.directory.load_list(&context.store, account_id)?;
            let devices =
                list.active_devices().map(|it| (DeviceAddress { account_id, device_index: it.index }, it.identity_key));
            peers.extend(devices.filter(|peer| peer.0 != context.address()));
        }
        let (conversation_id, time_ms) = (id.to_bytes(), context.relay_time_ms);
        let plaintext = SignalPlaintext { conversation_id, content: content.encode([0; 16]), is_call_offer, time_ms };
        let (body, headers) = self.signals.ensure_cipher(context).seal_signal(&plaintext, &peers);
        let build_recipient = |headers: &[(DeviceAddress, Bytes)]| SignalRecipient {
            account_id: headers[0].0.account_id.to_bytes(),
            headers: (headers.iter().cloned())
                .map(|(device, header)| DeviceHeader { device_index: device.device_index.0, header })
                .collect(),
        };
        let recipients =
            headers.chunk_by(|first, second| first.0.account_id == second.0.account_id).map(build_recipient);
        let group_id = if id.is_group() { find_log_id(context, id)?.to_bytes() } else { Bytes::new() };
        Ok(SendSignal { recipients: recipients.collect(), body, is_call_offer, group_id })
    }

    /// Takes `signals`, and returns the events of all that can be reported now. It uses no transaction, so a catch-up delays
    /// none. With `is_after_step`, the device has handled everything that arrived before them.
    pub fn open_signals(
        &mut self,
        signals: impl IntoIterator<Item = wire::Signal>,
        is_after_step: bool,
        relay_time_ms: u64,
        now: Instant,
    ) -> Result<Vec<Event>> {
        let mut candidates = std::mem::take(&mut self.signals.waiting_signals);
        candidates.retain(|(arrived_at, _)| now < *arrived_at + CALL_OFFER_LIFETIME);
        candidates.extend(signals.into_iter().map(|signal| (now, ruvo_protocol::copy_message(&signal))));
        let (mut events, has_current_groups) = (Vec::new(), is_after_step && self.has_current_groups(now));
        for (arrived_at, signal) in candidates {
            match self.run_query(|device| device.open_signal(&signal, has_current_groups, relay_time_ms))? {
                Outcome::Reported(event) => events.push(event),
                Outcome::Waiting if self.signals.waiting_signals.len() < MAX_WAITING_COUNT => {
                    self.signals.waiting_signals.push((arrived_at, signal))
                }
                Outcome::Waiting | Outcome::Dropped => {}
            }
        }
        Ok(events)
    }

    fn open_signal(&mut self, signal: &wire::Signal, has_current_groups: bool, relay_time_ms: u64) -> Result<Outcome> {
        let context = &mut self.context;
        let Ok(account_id) = AccountId::try_from(&signal.sender_account_id[..]) else { return Ok(Outcome::Dropped) };
        let sender = DeviceAddress { account_id, device_index: DeviceIndex(signal.sender_device_index) };
        let Some(list) = context.directory.resolve_device(&context.store, sender)? else { return Ok(Outcome::Waiting) };
        let Some(device) = list.find_device(sender.device_index).filter(|it| !it.revoked) else {
            return Ok(Outcome::Dropped);
        };
        let plaintext = self.signals.ensure_cipher(context).open_signal(
            (sender, device.identity_key),
            &signal.body,
            &signal.header,
        );
        let Some(opened) = plaintext.and_then(|bytes| Signal::decode(bytes.into(), account_id, device.id())) else {
            return Ok(Outcome::Reported(Event::InvalidEnvelope {
                sender,
                reason: "the signal is malformed or forged".to_owned(),
            }));
        };
        let (id, own_id) = (opened.conversation_id, context.account_id());
        if id.is_group() {
            if !context
                .history
                .run(&context.store, |history| history.has_current_right(id, account_id, GroupRight::Post))?
            {
                return Ok(if has_current_groups { Outcome::Dropped } else { Outcome::Waiting });
            }
        } else if account_id != own_id && id != ConversationId::derive_direct(account_id, own_id) {
            return Ok(Outcome::Dropped);
        }
        let is_current = u128::from(relay_time_ms.abs_diff(opened.time_ms)) <= CALL_OFFER_LIFETIME.as_millis();
        let is_reported = is_current && self.signals.record_report(&signal.header);
        Ok(if is_reported { Outcome::Reported(Event::Signal(opened)) } else { Outcome::Dropped })
    }
}

pub fn check_signal_content(content: &Content) -> Result<()> {
    check_limit("signal size", content.body.len() + content.content_type.len(), MAX_SIGNAL_CONTENT_BYTES)
}

/// Returns the members of the conversation `id`, without those whose add or removal is pending.
fn list_recipients(context: &mut Context, id: ConversationId) -> Result<Vec<AccountId>> {
    let account_id = context.account_id();
    let account_ids = context.history.run(&context.store, |history| {
        let mut account_ids = Vec::new();
        for member in history.list_members(id)? {
            if !id.is_group() || history.has_current_right(id, member.account_id, GroupRight::Member)? {
                account_ids.push(member.account_id);
            }
        }
        if !id.is_group()
            || (account_ids.contains(&account_id) && history.has_current_right(id, account_id, GroupRight::Post)?)
        {
            Ok(account_ids)
        } else if account_ids.contains(&account_id) {
            Err(HistoryError::NotAdmin { conversation_id: id, account_id })
        } else if history.list_members(id)?.iter().any(|member| member.account_id == account_id) {
            Err(HistoryError::MissingMembership { conversation_id: id })
        } else {
            Err(HistoryError::NotMember { conversation_id: id, account_id })
        }
    })?;
    check_limit("member count for a signal", account_ids.len(), MAX_SIGNAL_RECIPIENT_COUNT).map(|()| account_ids)
}

fn check_limit(name: &'static str, value: usize, limit: usize) -> Result<()> {
    if value > limit { Err(HistoryError::LimitExceeded { name, value, limit }.into()) } else { Ok(()) }
}

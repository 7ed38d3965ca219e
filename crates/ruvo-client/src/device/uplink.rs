//! Everything that the device gives its session: encrypted sends, from their creation to their completion, and requests.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use prost::Message;
use ruvo_protocol::limits::{MAX_HEADER_BYTES, SEND_WINDOW};
use ruvo_protocol::wire::{ClaimPrekeys, DeviceHeader, ErrorCode, Prekey, Recipient, Send, request};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceList, GroupAuthorization};
use ruvo_session::Session;

use super::context::Context;
use super::decryption::map_in_parallel;
use super::recipient_lists::compress_send;
use crate::Result;
use crate::crypto::identity::PublicKeys;
use crate::crypto::olm::start_session;
use crate::directory::ListRequest;
use crate::directory::forks::load_usable_lists;
use crate::store::Durability;
use crate::store::tables::device_lists::encode_entries;
use crate::wire::OperationBatch;
use crate::wire::{Body, CipherSuite, MegolmKey, body, device_message};
use ruvo_history::{ConversationId, MAX_OPERATION_BYTES, Operation};

/// The size of the sends that the relay has not accepted at which the device stops encrypting.
const MAX_UNACCEPTED_BYTES: usize = 16 << 20;
/// The same for all incomplete sends, including those that wait for an unavailable shard. A new session loads them.
const MAX_INCOMPLETE_BYTES: usize = 64 << 20;
/// Sync may fill one part in this many of the window, so that it never delays the user's operations by much.
const SYNC_WINDOW_DIVISOR: usize = 4;
/// The size of the incomplete sends for one account at which answers to it pause, so that an unavailable shard stops no others.
const MAX_ACCOUNT_BYTES: usize = MAX_UNACCEPTED_BYTES / SYNC_WINDOW_DIVISOR;
/// What fits in a header after encryption, with room for the fields of a new Olm session.
pub const MAX_HEADER_MESSAGE_BYTES: usize = MAX_HEADER_BYTES - 1_024;
/// The new Olm sessions that are in memory together.
const MAX_STARTED_SESSION_COUNT: usize = 1_024;

/// What an [`Uplink`] keeps between the steps of one session.
#[derive(Default)]
pub struct UplinkState {
    /// Whether the relay stores them, as of the last login.
    pub uses_recipient_lists: bool,
    /// Each incomplete send's part of `queued_bytes`, by sequence.
    byte_ranges: BTreeMap<u64, Range<u64>>,
    total_bytes: usize,
    /// The recipient of each incomplete send that has only one, and the size of those sends by recipient.
    sole_recipients: BTreeMap<u64, AccountId>,
    account_bytes: BTreeMap<AccountId, usize>,
    /// The size of all sends that the session got.
    queued_bytes: u64,
    /// The unanswered requests. There is at most one of each kind per account or device.
    purposes: BTreeMap<u64, Purpose>,
    claimed_devices: BTreeSet<DeviceAddress>,
    /// The devices for which the relay had no valid prekey. They get no keys, and so start a sync if they exist.
    unreachable_devices: BTreeSet<DeviceAddress>,
}

/// What a send tells the relay besides its recipients.
#[derive(Default)]
pub struct SendOptions {
    /// An operator can follow the send by it, unless it is 0.
    pub trace_id: u64,
    /// What the relay must check.
    pub authorization: Option<GroupAuthorization>,
    /// The conversation whose list of recipients the send may name or replace. The relay does not learn it.
    pub conversation_id: Option<ConversationId>,
    /// Whether an Olm body has operations. A Megolm body is assumed to.
    pub has_operations: bool,
    /// The field of that name in [`Body`].
    pub is_header_ordered: bool,
}

impl Body {
    pub fn new(kind: Option<body::Kind>) -> Self {
        Self { cipher_suite: CipherSuite::OlmMegolmV1.into(), kind, ..Self::default() }
    }
}

/// Why the device has made a request.
pub enum Purpose {
    DeviceList(ListRequest),
    Claim(Vec<DeviceAddress>),
    Publication,
    LostRevocation,
    LostBlock,
    ReadRecord,
    WriteRecord,
    BlockedAccounts,
    MailboxSenders,
    Incarnations,
    Mutes(Vec<ruvo_protocol::wire::Mute>),
    Group(GroupRequest),
}

/// A request about logged groups.
#[derive(Clone, Copy)]
pub enum GroupRequest {
    ListHeads,
    Fetch(ConversationId),
    Append(ConversationId),
    Repair(ConversationId),
    ResendHead,
}

impl Purpose {
    /// Returns the account whose device list or prekeys are requested.
    fn find_requested_account(&self) -> Option<AccountId> {
        match self {
            Self::DeviceList(request) => Some(request.account_id),
            Self::Claim(peers) => peers.first().map(|peer| peer.account_id),
            _ => None,
        }
    }
}

impl UplinkState {
    /// Returns `None` if every send is complete and every request is answered.
    pub fn find_latest_work(&self) -> Option<LatestWork> {
        let latest_work = (self.byte_ranges.keys().next_back().copied(), self.purposes.keys().next_back().copied());
        (latest_work != (None, None)).then_some(latest_work)
    }

    pub fn is_pending(&self, (send_sequence, request_id): LatestWork) -> bool {
        send_sequence.is_none_or(|sequence| self.byte_ranges.contains_key(&sequence))
            && request_id.is_none_or(|id| self.purposes.contains_key(&id))
    }

    /// Whether each unanswered request is for a group's log, or for the device list or the prekeys of an account other than
    /// `own_account_id`.
    pub fn has_only_lookups(&self, own_account_id: AccountId) -> bool {
        self.purposes.values().all(|purpose| {
            matches!(purpose, Purpose::Group(GroupRequest::Fetch(_)))
                || purpose.find_requested_account().is_some_and(|id| id != own_account_id)
        })
    }

    pub fn has_operation_capacity(&self, session: &Session) -> bool {
        self.is_below_limit(session, 1)
    }

    pub fn has_sync_capacity(&self, session: &Session) -> bool {
        self.is_below_limit(session, SYNC_WINDOW_DIVISOR)
    }

    fn is_below_limit(&self, session: &Session, divisor: usize) -> bool {
        let first_unaccepted = self.byte_ranges.range(session.accepted_sequence() + 1..).next();
        let unaccepted_bytes = first_unaccepted.map_or(0, |(_, range)| self.queued_bytes - range.start) as usize;
        session.last_sequence() - session.accepted_sequence() < SEND_WINDOW / divisor as u64
            && session.last_sequence() - session.completed_sequence() < session.send_window() / divisor as u64
            && unaccepted_bytes < MAX_UNACCEPTED_BYTES / divisor
            && self.total_bytes < MAX_INCOMPLETE_BYTES / divisor
    }
}

/// The session during one step. It records whether the step's transaction must be durable before the session transmits.
pub struct Uplink<'a> {
    session: &'a mut Session,
    state: &'a mut UplinkState,
    durability: Durability,
}

impl<'a> Uplink<'a> {
    pub fn new(session: &'a mut Session, state: &'a mut UplinkState) -> Self {
        Self { session, state, durability: Durability::Deferred }
    }

    /// Returns the durability that the queued sends and requests need.
    pub fn finish(self) -> Durability {
        self.durability
    }

    /// Makes the step durable although it sends nothing, because a caller may be told of its result.
    pub fn require_durability(&mut self) {
        self.durability = Durability::Immediate;
    }

    pub fn has_operation_capacity(&self) -> bool {
        self.state.has_operation_capacity(self.session)
    }

    pub fn has_sync_capacity(&self) -> bool {
        self.state.has_sync_capacity(self.session)
    }

    pub fn has_capacity_for(&self, account_id: AccountId) -> bool {
        self.state.account_bytes.get(&account_id).is_none_or(|&byte_count| byte_count < MAX_ACCOUNT_BYTES)
    }

    /// Whether the completion of the queued send `send_sequence` was handled.
    pub fn is_send_complete(&self, send_sequence: u64) -> bool {
        !self.state.byte_ranges.contains_key(&send_sequence)
    }

    /// The sequence of the last queued send.
    pub fn last_sequence(&self) -> u64 {
        self.session.last_sequence()
    }

    /// The relay has accepted every send through this sequence.
    pub fn accepted_sequence(&self) -> u64 {
        self.session.accepted_sequence()
    }

    /// Returns the accounts with an unanswered request for their device list or prekeys, possibly with repetitions.
    pub fn list_requested_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.state.purposes.values().filter_map(Purpose::find_requested_account)
    }

    pub fn are_requests_rate_limited(&self) -> bool {
        self.session.find_request_refusal().is_some_and(|error| error.code() == ErrorCode::RateLimited)
    }

    /// Subscribes if necessary, and returns the ID of a new check of the mailbox.
    pub fn check_mailbox(&mut self) -> u64 {
        self.session.check_mailbox()
    }

    /// Stores and queues the next send, and returns its sequence. `key` is the Megolm key of its body.
    pub fn queue_send(
        &mut self,
        context: &Context,
        recipients: Vec<Recipient>,
        kind: Option<body::Kind>,
        key: Option<&MegolmKey>,
        SendOptions { trace_id, authorization, conversation_id, has_operations, is_header_ordered }: SendOptions,
    ) -> Result<u64> {
        let is_own_history = (has_operations || matches!(kind, Some(body::Kind::Megolm(_))))
            && recipients.iter().all(|recipient| recipient.account_id == context.account_id().0[..]);
        let body = Body { is_own_history, is_header_ordered, ..Body::new(kind) };
        let mut send = Send {
            send_id: context.progress.incarnation.generate_send_id(),
            trace_id,
            group_id: authorization.map(|it| it.group_id.to_bytes()).unwrap_or_default(),
            group_right: authorization.map_or(0, |it| it.right.into()),
            ..self.session.build_send(recipients, body.encode_to_vec().into())
        };
        let compressed_send = match conversation_id.filter(|_| self.state.uses_recipient_lists) {
            Some(id) => compress_send(&context.store, id, &mut send, self.accepted_sequence())?,
            None => None,
        };
        context.store.sends().insert(&send, key)?;
        self.durability = Durability::Immediate;
        self.queue_stored_send(send, compressed_send)
    }

    /// Gives a new session the sends of earlier ones.
    pub fn requeue_sends(&mut self, context: &Context) -> Result<()> {
        context.store.sends().load_all()?.into_iter().try_for_each(|send| self.queue_stored_send(send, None).map(drop))
    }

    /// Sends `message` to `peer`, unless it has no Olm session.
    pub fn send_olm_message(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        message: device_message::Kind,
    ) -> Result<()> {
        let has_operations =
            matches!(&message, device_message::Kind::Operations(batch) if !batch.operations.is_empty());
        let Some(ciphertext) = context.open_channel(peer).encrypt(message)? else { return Ok(()) };
        let header = DeviceHeader { device_index: peer.device_index.0, ..Default::default() };
        let list = context.directory.load_list(&context.store, peer.account_id)?;
        let recipient = build_recipient(&list, vec![header], true);
        let options = SendOptions { has_operations, ..SendOptions::default() };
        self.queue_send(context, vec![recipient], Some(body::Kind::Olm(ciphertext)), None, options).map(drop)
    }

    /// Sends `message`, of at most [`MAX_HEADER_MESSAGE_BYTES`], in one send to those of `peers` that have an Olm session.
    /// The devices of each account must be adjacent.
    pub fn send_header_message(
        &mut self,
        context: &mut Context,
        peers: &[DeviceAddress],
        message: device_message::Kind,
    ) -> Result<()> {
        let mut recipients = Vec::new();
        for peers in peers.chunk_by(|first, second| first.account_id == second.account_id) {
            let mut headers = Vec::new();
            for &peer in peers {
                let header = context.open_channel(peer).encrypt(message.clone())?.map(|it| it.encode_to_vec().into());
                headers.extend(header.map(|header| DeviceHeader { device_index: peer.device_index.0, header }));
            }
            let list = context.directory.load_list(&context.store, peers[0].account_id)?;
            recipients.extend((!headers.is_empty()).then(|| build_recipient(&list, headers, true)));
        }
        if recipients.is_empty() {
            return Ok(());
        }
        let is_header_ordered = !matches!(message, device_message::Kind::DeliveryReceipts(_));
        self.queue_send(context, recipients, None, None, SendOptions { is_header_ordered, ..SendOptions::default() })
            .map(drop)
    }

    /// Returns the other active devices of `account_id` once [`Self::prepare_channels`] holds for them.
    pub fn prepare_account(
        &mut self,
        context: &mut Context,
        account_id: AccountId,
    ) -> Result<Option<Vec<DeviceAddress>>> {
        let Some(list) = context.directory.resolve_list(&context.store, account_id, 1)? else { return Ok(None) };
        let peers = context.list_peers(&list);
        Ok(self.prepare_channels(context, &peers)?.then_some(peers))
    }

    /// Releases the capacity of a completed send, and returns whether an earlier one is incomplete.
    pub fn complete_send(&mut self, send_sequence: u64) -> bool {
        let byte_range = self.state.byte_ranges.remove(&send_sequence).unwrap_or_default();
        let byte_count = (byte_range.end - byte_range.start) as usize;
        self.state.total_bytes -= byte_count;
        if let Some(account_id) = self.state.sole_recipients.remove(&send_sequence)
            && let Entry::Occupied(mut entry) = self.state.account_bytes.entry(account_id)
        {
            *entry.get_mut() -= byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        self.require_durability();
        send_sequence > self.session.completed_sequence()
    }

    /// Deletes the sends that are complete along with all earlier ones.
    pub fn confirm_sends(&mut self, context: &mut Context) -> Result<()> {
        let (sequence, incarnation) = (self.session.completed_sequence(), &mut context.progress.incarnation);
        if sequence > incarnation.confirmed_sequence {
            incarnation.confirmed_send_id = context.store.sends().load_send_id(sequence)?;
            incarnation.confirmed_sequence = sequence;
            context.store.sends().delete_through(sequence)?;
            self.session.confirm_sends(sequence);
            self.durability = Durability::Immediate;
        }
        Ok(())
    }

    pub fn send_request(&mut self, kind: request::Kind, purpose: Purpose) {
        if matches!(purpose, Purpose::Publication | Purpose::WriteRecord) {
            self.durability = Durability::Immediate;
        }
        self.state.purposes.insert(self.session.send_request(kind), purpose);
    }

    /// Returns the purpose of an answered request, or `None` if the app made it.
    pub fn complete_request(&mut self, request_id: u64) -> Option<Purpose> {
        self.state.purposes.remove(&request_id)
    }

    /// Returns whether each of `peers`, which belong to one account, has an Olm session or is unreachable. Otherwise
    /// claims the missing prekeys.
    pub fn prepare_channels(&mut self, context: &Context, peers: &[DeviceAddress]) -> Result<bool> {
        let mut is_ready = true;
        let mut claimed_peers = Vec::new();
        for &peer in peers {
            if self.state.claimed_devices.contains(&peer) {
                is_ready = false;
            } else if !self.state.unreachable_devices.contains(&peer) && !context.open_channel(peer).can_encrypt()? {
                claimed_peers.push(peer);
            }
        }
        let Some(first_peer) = claimed_peers.first() else { return Ok(is_ready) };
        let claim = ClaimPrekeys {
            account_id: first_peer.account_id.to_bytes(),
            device_indexes: claimed_peers.iter().map(|peer| peer.device_index.0).collect(),
        };
        self.state.claimed_devices.extend(&claimed_peers);
        self.send_request(request::Kind::ClaimPrekeys(claim), Purpose::Claim(claimed_peers));
        Ok(false)
    }

    /// Starts a session with each claimed device and its prekey. One without a valid prekey is unreachable.
    pub fn handle_claims(&mut self, context: &mut Context, claims: &[(DeviceAddress, Option<Prekey>)]) -> Result<()> {
        for claims in claims.chunks(MAX_STARTED_SESSION_COUNT) {
            let mut keys = Vec::with_capacity(claims.len());
            for (peer, prekey) in claims {
                let list = context.directory.load_list(&context.store, peer.account_id)?;
                keys.push(list.find_device(peer.device_index).map(PublicKeys::from).zip(prekey.as_ref()));
            }
            let identity = &context.identity;
            let states =
                map_in_parallel(&keys, |keys| keys.and_then(|(keys, prekey)| start_session(identity, &keys, prekey)));
            for (&(peer, _), state) in claims.iter().zip(states) {
                self.state.claimed_devices.remove(&peer);
                if !context.open_channel(peer).add_session(&context.identity, state)? {
                    self.state.unreachable_devices.insert(peer);
                    // The usual cause is a revocation that this device has not seen. A fork of the list is another.
                    context.directory.compare_list(peer.account_id, context.relay_time_ms);
                    let version = context.directory.load_list(&context.store, peer.account_id)?.version();
                    context.directory.resolve_list(&context.store, peer.account_id, version + 1)?;
                }
            }
        }
        Ok(())
    }

    /// Sends `peer` a page of sync, after the abandoned device lists with which it can verify the page.
    pub fn supply_operations(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        operations: &[Operation],
    ) -> Result<()> {
        self.supply_abandoned_lists(context, &[peer], operations)?;
        let unproven_bitmap = super::unproven::encode_bitmap(&context.store, operations)?;
        let answer_progress = context.answer_counts.count_sent_batch(peer, operations.len());
        let batch = OperationBatch { unproven_bitmap, answer_progress, ..OperationBatch::from_operations(operations) };
        self.send_olm_message(context, peer, device_message::Kind::Operations(batch))
    }

    /// Sends `peers` the abandoned device lists of the authors of `operations`.
    pub fn supply_abandoned_lists(
        &mut self,
        context: &mut Context,
        peers: &[DeviceAddress],
        operations: &[Operation],
    ) -> Result<()> {
        let payloads = operations.iter().map(|operation| &operation.header.payload);
        let authors = payloads.map(|payload| (payload.identity.author, payload.conversation_id)).collect();
        self.send_abandoned_lists(context, peers, authors)
    }

    /// Sends `peers` the abandoned device lists that count for each of `authors` in its conversation.
    pub fn send_abandoned_lists(
        &mut self,
        context: &mut Context,
        peers: &[DeviceAddress],
        authors: BTreeSet<(AccountId, ConversationId)>,
    ) -> Result<()> {
        for batch in build_abandoned_list_batches(context, authors)? {
            for &peer in peers {
                self.send_olm_message(context, peer, device_message::Kind::Operations(batch.clone()))?;
            }
        }
        Ok(())
    }

    /// Lets the device claim prekeys of the account again, after its list has changed.
    pub fn forget_unreachable_devices(&mut self, account_id: AccountId) {
        self.state.unreachable_devices.retain(|device| device.account_id != account_id);
    }

    /// The session gets `compressed_send` if there is one. The limits count `send`, which a new session loads.
    fn queue_stored_send(&mut self, send: Send, compressed_send: Option<Send>) -> Result<u64> {
        let (send_sequence, byte_count) = (send.send_sequence, send.encoded_len());
        let start = self.state.queued_bytes;
        self.state.queued_bytes += byte_count as u64;
        self.state.byte_ranges.insert(send_sequence, start..self.state.queued_bytes);
        self.state.total_bytes += byte_count;
        if let [recipient] = &send.recipients[..]
            && let Ok(account_id) = AccountId::try_from(&recipient.account_id[..])
        {
            self.state.sole_recipients.insert(send_sequence, account_id);
            *self.state.account_bytes.entry(account_id).or_default() += byte_count;
        }
        self.session.queue_send(compressed_send.unwrap_or(send))?;
        Ok(send_sequence)
    }
}

/// Returns a batch for each abandoned device list that counts for one of `authors` in its conversation.
pub fn build_abandoned_list_batches(
    context: &Context,
    authors: BTreeSet<(AccountId, ConversationId)>,
) -> Result<Vec<OperationBatch>> {
    let mut encoded_lists = BTreeSet::new();
    for author in authors {
        let lists = load_usable_lists(&context.store, author, &[context.account_id()])?;
        encoded_lists.extend(lists.iter().map(|list| encode_entries(&list.entries)));
    }
    let lists = encoded_lists.into_iter().filter(|list| list.len() <= MAX_OPERATION_BYTES);
    Ok(lists.map(|list| OperationBatch { abandoned_device_list: Some(list.into()), ..Default::default() }).collect())
}

pub fn build_recipient(list: &DeviceList, headers: Vec<DeviceHeader>, explicit_devices: bool) -> Recipient {
    Recipient {
        account_id: list.account_id().to_bytes(),
        device_list_version: list.version(),
        headers,
        explicit_devices,
        ..Recipient::default()
    }
}

/// The sequence of the last incomplete send, and the ID of the last unanswered request.
pub type LatestWork = (Option<u64>, Option<u64>);

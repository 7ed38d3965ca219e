//! Megolm encryption for an audience, and the delivery of its key to each known device.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_history::{Action, ConversationId, Lane, Operation};
use ruvo_protocol::wire::{DeviceHeader, PushPriority, Recipient};
use ruvo_protocol::{AccountId, DeviceAddress, derive_trace_id};

use super::key_waits::{AwaitedAccounts, KeyWaits};
use crate::Result;
use crate::crypto::outbound_megolm::{Audience, OutboundSession, delete_sessions_shared_with, record_key_share};
use crate::device::context::Context;
use crate::device::decryption::map_in_parallel;
use crate::device::group_admission::find_needed_authorization;
use crate::device::uplink::{SendOptions, Uplink, build_recipient};
use crate::directory::list_active_addresses;
use crate::store::Store;
use crate::wire::{MegolmKey, OperationBatch, body, device_message};

/// The key headers of one send. With a full body and 5,000 recipients, it stays far below `MAX_SEND_BYTES`.
const MAX_HEADER_BYTES_PER_SEND: usize = 1 << 20;
/// The accounts whose Olm sessions are in memory together.
const MAX_LOADED_ACCOUNT_COUNT: usize = 256;
/// While this many accepted sends are unconfirmed, a group's sends omit its deleted members. The relay keeps a result for
/// each until the oldest send completes, and refuses all sends above 20,000 results.
const MAX_UNCONFIRMED_SEND_COUNT: u64 = 8;

/// A Megolm session, with what the device needs to send its key.
pub struct PreparedAudience {
    account_ids: Arc<[AccountId]>,
    /// As in [`Audience`].
    group_id: Option<ConversationId>,
    megolm: OutboundSession,
    /// Decrypts everything encrypted since the session was loaded. Exporting one per send would cost a signature each.
    key: MegolmKey,
    /// Without headers. An account that did not exist has version 0, so the relay reports it once it does.
    recipients: Vec<Recipient>,
    /// The devices that lack the key and can get it now, by index into `recipients`.
    keyless_devices: Vec<(usize, Vec<DeviceAddress>)>,
    /// They get the key as a backfill.
    awaited_accounts: AwaitedAccounts,
    /// Whether the session has encrypted since it was loaded.
    is_used: bool,
}

impl PreparedAudience {
    /// Loads the session of `account_ids`, and requests the device lists and prekeys that are missing.
    pub fn new(
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        key_waits: &KeyWaits,
        account_ids: Arc<[AccountId]>,
        group_id: Option<ConversationId>,
    ) -> Result<Self> {
        let (mut lists, mut awaited_accounts) = (Vec::with_capacity(account_ids.len()), AwaitedAccounts::new());
        for &account_id in account_ids.iter() {
            let list = context.directory.load_list(&context.store, account_id)?;
            if context.directory.resolve_list(&context.store, account_id, 1)?.is_none() {
                awaited_accounts.insert(account_id, 2);
                if key_waits.is_overdue(account_id) {
                    // The missing entries may revoke any of the devices.
                    list_active_addresses(&list)
                        .try_for_each(|peer| delete_sessions_shared_with(&context.store, peer))?;
                }
            }
            lists.push(list);
        }

        let audience = Audience { account_ids: &account_ids, group_id };
        let megolm = OutboundSession::load_or_create(&context.store, audience, context.relay_time_ms)?;
        let mut keyless_devices = Vec::new();
        for (index, list) in lists.iter().enumerate() {
            if awaited_accounts.contains_key(&list.account_id()) {
                continue;
            }
            let mut peers = context.list_peers(list);
            peers.retain(|peer| !megolm.has_key(*peer));
            if uplink.prepare_channels(context, &peers)? {
                keyless_devices.extend((!peers.is_empty()).then_some((index, peers)));
            } else {
                awaited_accounts.insert(list.account_id(), 1);
            }
        }
        let recipients = lists.iter().map(|list| build_recipient(list, Vec::new(), false)).collect();
        let key = megolm.export_key();
        Ok(Self { account_ids, group_id, megolm, key, recipients, keyless_devices, awaited_accounts, is_used: false })
    }

    pub fn can_encrypt_for(&self, account_ids: &Arc<[AccountId]>, group_id: Option<ConversationId>) -> bool {
        self.account_ids == *account_ids && self.group_id == group_id && !self.megolm.is_exhausted()
    }

    pub fn awaited_accounts(&self) -> &AwaitedAccounts {
        &self.awaited_accounts
    }

    /// Call it in the transaction that stores the sends.
    pub fn save(&self, store: &Store) -> Result<()> {
        let audience = Audience { account_ids: &self.account_ids, group_id: self.group_id };
        if self.is_used { self.megolm.save(store, audience) } else { Ok(()) }
    }

    /// Encrypts and queues `operations`, and returns the send's sequence.
    pub fn send_operations(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        operations: &[Operation],
    ) -> Result<u64> {
        let mut recipients = self.attach_key_headers(context, uplink)?;
        // In a direct conversation, that result fails the operation. Otherwise the member is usually named, since a
        // restore of the relay can revert its deletion.
        if uplink.accepted_sequence() - context.progress.incarnation.confirmed_sequence >= MAX_UNCONFIRMED_SEND_COUNT
            && operations.iter().all(|operation| operation.header.payload.conversation_id.is_group())
        {
            let deleted_ids = context.store.sync_peers().list_deleted_accounts()?;
            let is_deleted = |id: &[u8]| AccountId::try_from(id).is_ok_and(|id| deleted_ids.contains(&id));
            recipients.retain(|recipient| !recipient.headers.is_empty() || !is_deleted(&recipient.account_id));
        }
        let is_message =
            |operation: &&Operation| operation.header.payload.action == Action::Message && operation.content.is_some();
        let message = operations.iter().find(is_message);
        let has_notification = operations.iter().filter(is_message).any(|message| !message.header.payload.is_silent);
        let is_shared = operations.iter().any(|operation| operation.header.payload.lane != Lane::Private);
        let changes_members = operations.iter().any(|operation| operation.header.payload.changes_roles());
        // Only another account's message notifies the user. Read markers and account state wake nobody.
        for recipient in recipients.iter_mut().filter(|_| is_shared) {
            let is_own = recipient.account_id == context.account_id().0[..];
            let notifies = has_notification && !is_own;
            recipient.set_push_priority(if notifies { PushPriority::High } else { PushPriority::Normal });
            // The relay cannot tell which direct conversation a send to the own account belongs to.
            if is_own && context.store.consent().is_muted(operations[0].header.payload.conversation_id)? {
                recipient.set_push_priority(PushPriority::None);
            }
            // A device that blocks this account would otherwise expect a change of members.
            recipient.keeps_members = !notifies && !changes_members;
        }
        let trace_id = message.map_or(0, |message| derive_trace_id(message.header.payload.identity.id.0));
        let authorization = match operations.iter().find(|it| it.header.payload.find_group_right().is_some()) {
            Some(operation) => {
                context.history.run(&context.store, |it| find_needed_authorization(it, &operation.header))?
            }
            None => None,
        };
        let options = SendOptions { trace_id, authorization, conversation_id: self.group_id, ..SendOptions::default() };
        self.send_batch(context, uplink, recipients, &OperationBatch::from_operations(operations), options)
    }

    /// Encrypts and queues the encoded `part` of a key cutoff. It wakes nobody, and no block counts it.
    pub fn send_cutoff(&mut self, context: &mut Context, uplink: &mut Uplink<'_>, part: Bytes) -> Result<()> {
        let recipients = self.attach_key_headers(context, uplink)?;
        let batch = OperationBatch { key_cutoffs: vec![part], ..OperationBatch::default() };
        self.send_batch(context, uplink, recipients, &batch, SendOptions::default()).map(drop)
    }

    fn send_batch(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        recipients: Vec<Recipient>,
        plaintext: &OperationBatch,
        options: SendOptions,
    ) -> Result<u64> {
        let ciphertext = self.megolm.encrypt(&plaintext.encode_to_vec());
        let kind = Some(body::Kind::Megolm(ciphertext));
        let send_sequence = uplink.queue_send(context, recipients, kind, Some(&self.key), options)?;
        if !std::mem::replace(&mut self.is_used, true) {
            for &account_id in self.awaited_accounts.keys() {
                context.store.backfills().insert(send_sequence, account_id, 0, 1)?;
            }
        }
        Ok(send_sequence)
    }

    /// Returns the recipients with their key headers. Headers that do not fit go ahead, in sends without a body.
    fn attach_key_headers(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<Vec<Recipient>> {
        let mut recipients = self.recipients.clone();
        if self.keyless_devices.is_empty() {
            return Ok(recipients);
        }
        // An incomplete send may have omitted one of the devices, which must be able to read it before this one.
        let account_ids = self.keyless_devices.iter().map(|&(index, _)| self.account_ids[index]).collect();
        let earliest_keys = context.store.sends().find_earliest_keys(self.megolm.id(), account_ids)?;

        let keyless_devices = std::mem::take(&mut self.keyless_devices);
        let shares = keyless_devices
            .iter()
            .map(|(index, peers)| (earliest_keys.get(&self.account_ids[*index]).unwrap_or(&self.key), &peers[..]));
        let headers = encrypt_keys(context, &Vec::from_iter(shares))?;

        let mut header_bytes = 0;
        for (&(index, _), headers) in keyless_devices.iter().zip(headers) {
            if header_bytes > MAX_HEADER_BYTES_PER_SEND {
                let early_recipients =
                    recipients.iter_mut().filter(|recipient| !recipient.headers.is_empty()).map(|recipient| {
                        let headers = std::mem::take(&mut recipient.headers);
                        Recipient { headers, explicit_devices: true, ..recipient.clone() }
                    });
                uplink.queue_send(
                    context,
                    early_recipients.collect(),
                    None,
                    Some(&self.key),
                    SendOptions::default(),
                )?;
                header_bytes = 0;
            }
            recipients[index].headers = headers;
            header_bytes += recipients[index].encoded_len();
        }
        Ok(recipients)
    }
}

/// Returns for each key a header for each of its devices that is reachable, and records that the device has the key.
pub fn encrypt_keys(context: &Context, shares: &[(&MegolmKey, &[DeviceAddress])]) -> Result<Vec<Vec<DeviceHeader>>> {
    let mut headers = Vec::with_capacity(shares.len());
    for shares in shares.chunks(MAX_LOADED_ACCOUNT_COUNT) {
        let mut jobs = Vec::new();
        for &(key, peers) in shares {
            for &peer in peers {
                let job =
                    context.open_channel(peer).prepare_encryption(device_message::Kind::MegolmKey(key.clone()))?;
                jobs.extend(job.map(|job| (job, headers.len(), key.session_id, peer)));
            }
            headers.push(Vec::new());
        }
        for (result, &(_, index, session_id, peer)) in map_in_parallel(&jobs, |it| it.0.run()).into_iter().zip(&jobs) {
            if let Some(ciphertext) = context.open_channel(peer).complete_encryption(result?)? {
                record_key_share(&context.store, session_id, peer)?;
                let header = ciphertext.encode_to_vec().into();
                headers[index].push(DeviceHeader { device_index: peer.device_index.0, header });
            }
        }
    }
    Ok(headers)
}

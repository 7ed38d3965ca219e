//! Megolm encryption for an audience, and the delivery of its key to each device, including omitted ones.

use std::sync::Arc;

use prost::Message;
use ruvo_history::{Action, Lane, Operation};
use ruvo_protocol::wire::{DeviceHeader, PushPriority, Recipient, Send, SendResult};
use ruvo_protocol::{AccountId, DeviceAddress, derive_trace_id};

use crate::Result;
use crate::crypto::outbound_megolm::{OutboundSession, record_key_share};
use crate::device::context::Context;
use crate::device::uplink::{Uplink, build_recipient};
use crate::store::tables::backfills::Backfill;
use crate::wire::{MegolmKey, OperationBatch, body, device_message};

/// The key headers of one send. With a full body and 5,000 recipients, it stays far below `MAX_SEND_BYTES`.
const MAX_HEADER_BYTES_PER_SEND: usize = 1 << 20;

/// An audience for which the device can encrypt at once.
pub struct PreparedAudience {
    pub account_ids: Arc<[AccountId]>,
    pub megolm: OutboundSession,
    /// Decrypts everything encrypted since the session was loaded. Exporting one per send would cost a signature each.
    key: MegolmKey,
    /// Without headers. An account that did not exist has version 0, so the relay reports it once it does.
    recipients: Vec<Recipient>,
    /// The devices that lack the key, by index into `recipients`.
    keyless_devices: Vec<(usize, Vec<DeviceAddress>)>,
}

/// Returns `None` until the device lists and prekeys that this requests have arrived.
pub fn prepare_audience(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    account_ids: Arc<[AccountId]>,
) -> Result<Option<PreparedAudience>> {
    let mut lists = Vec::with_capacity(account_ids.len());
    for &account_id in account_ids.iter() {
        lists.push(context.directory.resolve_list(&context.store, account_id, 1)?);
    }
    let Some(lists) = lists.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };

    let megolm = OutboundSession::load_or_create(&context.store, &account_ids, context.relay_time_ms)?;
    let mut audience = PreparedAudience {
        account_ids,
        key: megolm.export_key(),
        megolm,
        recipients: Vec::new(),
        keyless_devices: Vec::new(),
    };
    let mut is_ready = true;
    for list in &lists {
        let mut peers = context.list_peers(list);
        peers.retain(|peer| !audience.megolm.has_key(*peer));
        if !peers.is_empty() {
            is_ready &= uplink.prepare_channels(context, &peers)?;
            audience.keyless_devices.push((audience.recipients.len(), peers));
        }
        audience.recipients.push(build_recipient(list, Vec::new(), false));
    }
    Ok(is_ready.then_some(audience))
}

/// Encrypts and queues `operations`, and returns the send's sequence. The caller saves `audience.megolm`.
pub fn send_operations(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    audience: &mut PreparedAudience,
    operations: &[Operation],
) -> Result<u64> {
    let mut recipients = attach_key_headers(context, uplink, audience)?;
    let is_message =
        |operation: &&Operation| operation.header.payload.action == Action::Message && operation.content.is_some();
    let message = operations.iter().find(is_message);
    let is_shared = operations.iter().any(|operation| operation.header.payload.lane != Lane::Private);
    // Only another account's message notifies the user. Read markers and account state wake nobody.
    for recipient in recipients.iter_mut().filter(|_| is_shared) {
        let notifies = message.is_some() && recipient.account_id != context.account_id().0[..];
        recipient.set_push_priority(if notifies { PushPriority::High } else { PushPriority::Normal });
    }
    let trace_id = message.map_or(0, |message| derive_trace_id(message.header.payload.identity.id.0));
    let plaintext = OperationBatch::from_operations(operations);
    let ciphertext = audience.megolm.encrypt(&plaintext.encode_to_vec());
    uplink.queue_send(context, recipients, Some(body::Kind::Megolm(ciphertext)), Some(&audience.key), trace_id)
}

/// Returns the recipients with their key headers. Headers that do not fit go ahead, in sends without a body.
fn attach_key_headers(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    audience: &mut PreparedAudience,
) -> Result<Vec<Recipient>> {
    let mut recipients = audience.recipients.clone();
    if audience.keyless_devices.is_empty() {
        return Ok(recipients);
    }
    // An incomplete send may have omitted one of the devices, which must be able to read it before this one.
    let key = context.store.sends().find_earliest_key(audience.megolm.id())?.unwrap_or_else(|| audience.key.clone());

    let mut header_bytes = 0;
    for (index, peers) in std::mem::take(&mut audience.keyless_devices) {
        if header_bytes > MAX_HEADER_BYTES_PER_SEND {
            let early_recipients =
                recipients.iter_mut().filter(|recipient| !recipient.headers.is_empty()).map(|recipient| {
                    let headers = std::mem::take(&mut recipient.headers);
                    Recipient { headers, explicit_devices: true, ..recipient.clone() }
                });
            uplink.queue_send(context, early_recipients.collect(), None, Some(&key), 0)?;
            header_bytes = 0;
        }
        recipients[index].headers = encrypt_key(context, &key, &peers)?;
        header_bytes += recipients[index].encoded_len();
    }
    Ok(recipients)
}

/// Returns a header for each of `peers` that is reachable, and records that it has the key.
fn encrypt_key(context: &Context, key: &MegolmKey, peers: &[DeviceAddress]) -> Result<Vec<DeviceHeader>> {
    let mut headers = Vec::new();
    for &peer in peers {
        if let Some(ciphertext) = context.open_channel(peer).encrypt(device_message::Kind::MegolmKey(key.clone()))? {
            record_key_share(&context.store, key.session_id, peer)?;
            headers.push(DeviceHeader { device_index: peer.device_index.0, header: ciphertext.encode_to_vec().into() });
        }
    }
    Ok(headers)
}

/// Records which devices did not get the key of a completed send: those that the sender did not know, or all that
/// had a header if the relay refused it.
pub fn plan_backfills(context: &mut Context, send: &Send, result: &SendResult) -> Result<()> {
    for recipient in &send.recipients {
        let Ok(account_id) = AccountId::try_from(&recipient.account_id[..]) else { continue };
        let outdated = result.recipients.iter().find(|outdated| outdated.account_id == recipient.account_id);
        let (known_version, current_version) = match outdated {
            // The account does not exist.
            Some(outdated) if outdated.device_list_version == 0 => continue,
            Some(outdated) => (recipient.device_list_version, outdated.device_list_version),
            None if result.refusal.is_some() && !recipient.headers.is_empty() => (0, recipient.device_list_version),
            None => continue,
        };
        context.directory.refresh_list(&context.store, account_id, current_version)?;
        context.store.backfills().insert(send.send_sequence, account_id, known_version, current_version)?;
    }
    Ok(())
}

/// Sends omitted devices the keys of the bodies that they already have.
pub fn upload_backfills(context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
    for Backfill { account_id, known_version, current_version, key } in context.store.backfills().load_all()? {
        let Some(list) = context.directory.resolve_list(&context.store, account_id, current_version)? else { continue };
        let mut peers = context.list_peers(&list);
        peers.retain(|peer| peer.device_index.0 > known_version);
        if !uplink.has_operation_capacity() || !uplink.prepare_channels(context, &peers)? {
            continue;
        }
        let headers = encrypt_key(context, &key, &peers)?;
        if !headers.is_empty() {
            uplink.queue_send(context, vec![build_recipient(&list, headers, true)], None, None, 0)?;
        }
        context.store.backfills().delete(account_id, key.session_id)?;
    }
    Ok(())
}

/// Makes the stored sends undecryptable, because one may contain erased text and a retry needs the same bytes. A
/// device that they omitted recovers through sync instead.
pub fn discard_backfill_keys(context: &mut Context) -> Result<()> {
    context.store.backfills().delete_keys_of_sends()?;
    context.store.sends().discard_keys()
}

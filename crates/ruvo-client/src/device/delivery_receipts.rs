//! Optional delivery receipts. A receipt is a version vector in an Olm message, not an operation: one covers any number
//! of messages, replaces a lost predecessor, and adds nothing to the history.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, Identity, Lane, MAX_OPERATION_BYTES, OperationHandle, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::context::Context;
use super::sync::HistorySync;
use super::uplink::Uplink;
use crate::wire::{DeliveryReceipt, device_message};
use crate::{Event, HistoryError, Result};

/// A larger group has no receipts, because each message would cause one from every member's device.
const MAX_MEMBER_COUNT: usize = 32;

/// The receipts of one conversation, one per device.
#[derive(Default)]
pub struct Receipts(Vec<(AccountId, VersionVector)>);

/// For each author, the conversations of the receipts that it was sent since the device was opened.
pub type SentReceipts = BTreeMap<AccountId, BTreeSet<ConversationId>>;

/// Which of the other accounts that an own message was sent to have received it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Delivery {
    /// The accounts of which a device has sent a receipt, ascending.
    pub delivered_accounts: Vec<AccountId>,
    /// The others, ascending. They may have the message and send no receipts.
    pub unconfirmed_accounts: Vec<AccountId>,
}

impl Receipts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub fn enable_receipts(context: &mut Context, is_enabled: bool) -> Result<()> {
    context.progress.sends_delivery_receipts = is_enabled;
    if is_enabled { Ok(()) } else { context.store.receipts().delete_all_due() }
}

pub fn load_receipts(context: &Context, conversation_id: ConversationId) -> Result<Receipts> {
    context.store.receipts().load_received(conversation_id).map(Receipts)
}

/// Evaluates `receipts` for an own message. A version vector also covers the dots that were not addressed to its
/// account, so only those of the message's readers count.
pub fn find_delivery(context: &mut Context, receipts: &Receipts, message: &ruvo_history::Message) -> Result<Delivery> {
    let has_receipt = |account_id: &AccountId| {
        receipts.0.iter().any(|(sender, vector)| sender == account_id && vector.contains(message.position.dot))
    };
    let (delivered_accounts, unconfirmed_accounts) =
        list_other_readers(context, message.handle)?.into_iter().partition(has_receipt);
    Ok(Delivery { delivered_accounts, unconfirmed_accounts })
}

/// Plans receipts for the authors of `messages`.
pub fn schedule_delivery_receipts(context: &mut Context, id: ConversationId, messages: &[Identity]) -> Result<()> {
    if !context.progress.sends_delivery_receipts {
        return Ok(());
    }
    let authors: BTreeSet<_> = messages.iter().map(|message| message.author).collect();
    for author in authors.into_iter().filter(|&author| author != context.account_id()) {
        context.store.receipts().insert_due(id, author)?;
    }
    Ok(())
}

/// Plans the sent receipts again after the device list of `author` has changed. The relay reports a new device only in
/// answer to a send that has omitted it.
pub fn repeat_delivery_receipts(context: &mut Context, author: AccountId) -> Result<()> {
    if context.progress.sends_delivery_receipts {
        for id in context.sent_receipts.remove(&author).unwrap_or_default() {
            context.store.receipts().insert_due(id, author)?;
            context.has_more_work = true;
        }
    }
    Ok(())
}

/// Plans the receipt of the conversation `id` again for an `author` that has a gap. Sync supplies no receipt that a block
/// or an expiry has lost.
pub fn repeat_lost_receipt(context: &mut Context, id: ConversationId, author: AccountId) -> Result<()> {
    if context.progress.sends_delivery_receipts
        && author != context.account_id()
        && !list_received_dots(context, id, author)?.is_empty()
    {
        context.store.receipts().insert_due(id, author)?;
        context.has_more_work = true;
    }
    Ok(())
}

/// The receipts for a blocked account stay due, since the device must look offline to it.
pub fn upload_delivery_receipts(context: &mut Context, uplink: &mut Uplink<'_>, sync: &HistorySync) -> Result<()> {
    if !context.progress.sends_delivery_receipts || !sync.is_ready() {
        return Ok(());
    }
    for (conversation_id, author) in context.store.receipts().list_due()? {
        if !uplink.has_sync_capacity() {
            break;
        }
        if !sync.is_blocked(author) && send_delivery_receipt(context, uplink, conversation_id, author)? {
            context.store.receipts().delete_due(conversation_id, author)?;
        }
    }
    Ok(())
}

pub fn handle_delivery_receipt(context: &mut Context, peer: DeviceAddress, receipt: DeliveryReceipt) -> Result<()> {
    let (Ok(conversation_id), Ok(vector)) =
        (ConversationId::try_from(&receipt.conversation_id[..]), VersionVector::decode(receipt.version_vector))
    else {
        context.report_invalid_envelope(peer, "the delivery receipt is malformed");
        return Ok(());
    };
    context.store.receipts().replace_received(conversation_id, peer, &vector)?;
    context.events.push(Event::DeliveryReceipt { conversation_id, account_id: peer.account_id });
    Ok(())
}

/// Sends each device of `author` a receipt, and returns false if that must wait for a device list or a prekey.
fn send_delivery_receipt(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    id: ConversationId,
    author: AccountId,
) -> Result<bool> {
    let member_count = context.history.run(&context.store, |history| history.list_members(id))?.len();
    let vector = list_received_dots(context, id, author)?;
    let receipt = DeliveryReceipt { conversation_id: id.to_bytes(), version_vector: vector.encode() };
    if member_count > MAX_MEMBER_COUNT || receipt.version_vector.len() > MAX_OPERATION_BYTES {
        return Ok(true);
    }
    let Some(list) = context.directory.resolve_list(&context.store, author, 1)? else { return Ok(false) };
    let peers = context.list_peers(&list);
    if !uplink.prepare_channels(context, &peers)? {
        return Ok(false);
    }
    for peer in peers {
        uplink.send_olm_message(context, peer, device_message::Kind::DeliveryReceipt(receipt.clone()))?;
    }
    context.sent_receipts.entry(author).or_default().insert(id);
    Ok(true)
}

fn list_received_dots(context: &mut Context, id: ConversationId, author: AccountId) -> Result<VersionVector> {
    let mut vector = context.history.run(&context.store, |history| history.get_version_vector(id, author))?;
    vector.retain_streams(|stream| stream.device.account_id == author && stream.lane == Lane::Message);
    Ok(vector)
}

/// Returns no account while the device lacks the membership operations that name them.
fn list_other_readers(context: &mut Context, handle: OperationHandle) -> Result<Vec<AccountId>> {
    let readers = context.history.run(&context.store, |history| match history.list_recipients(handle) {
        Err(HistoryError::MissingMembership { .. }) => Ok(Default::default()),
        result => result.map(|recipients| recipients.readers),
    })?;
    Ok(readers.iter().copied().filter(|&account_id| account_id != context.account_id()).collect())
}

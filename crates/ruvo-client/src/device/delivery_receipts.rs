//! Optional delivery receipts. A receipt is a version vector in an Olm message, not an operation: one covers any number
//! of messages, replaces a lost predecessor, and adds nothing to the history.
//!
//! An account sends an author about one per message. One send has the receipts of all of the author's conversations, for all
//! of its devices and for the account's own. Connected devices wait in turn, and skip what an earlier one has confirmed.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use ruvo_history::{ConversationId, Dot, Identity, Lane, MAX_OPERATION_BYTES, OperationHandle, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};
use web_time::{Duration, Instant};

use super::context::Context;
use super::uplink::{MAX_HEADER_MESSAGE_BYTES, Uplink};
use crate::wire::{DeliveryReceipt, DeliveryReceipts, device_message};
use crate::{Event, HistoryError, Result};

/// A connected device collects messages for this long per member of their conversation. An author thus gets about 10 receipts
/// a second from the connected members of a group of any size.
const DELAY_PER_MEMBER: Duration = Duration::from_millis(100);
/// How much longer it waits for each own device that precedes it.
const DELAY_PER_DEVICE: Duration = Duration::from_secs(2);
/// The most that the framing of a `DeliveryReceipts` adds per receipt.
const RECEIPT_OVERHEAD_BYTES: usize = 32;

/// The receipts of one conversation, which are loaded by account when they are needed.
pub struct Receipts {
    conversation_id: ConversationId,
    dots: BTreeMap<AccountId, VersionVector>,
}

/// When the session sends each due receipt.
#[derive(Default)]
pub struct ReceiptSchedule {
    deadlines: BTreeMap<(AccountId, ConversationId), Instant>,
    /// That of the current step's input.
    pub is_delay_allowed: bool,
}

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
    pub fn new(conversation_id: ConversationId) -> Self {
        Self { conversation_id, dots: BTreeMap::new() }
    }

    /// Evaluates the receipts for an own message. A version vector also covers the dots that were not addressed to its
    /// account, so only those of the message's readers count.
    pub fn find_delivery(&mut self, context: &mut Context, message: &ruvo_history::Message) -> Result<Delivery> {
        let mut delivery = Delivery::default();
        for account_id in list_other_readers(context, message.handle)? {
            match self.contains(context, account_id, message.position.dot)? {
                true => delivery.delivered_accounts.push(account_id),
                false => delivery.unconfirmed_accounts.push(account_id),
            }
        }
        Ok(delivery)
    }

    /// Whether an own message has other readers, and each has sent a receipt.
    pub fn is_delivered(&mut self, context: &mut Context, message: &ruvo_history::Message) -> Result<bool> {
        if self.dots.is_empty() && !context.store.receipts().has_received(self.conversation_id)? {
            return Ok(false);
        }
        let readers = list_other_readers(context, message.handle)?;
        for &account_id in &readers {
            if !self.contains(context, account_id, message.position.dot)? {
                return Ok(false);
            }
        }
        Ok(!readers.is_empty())
    }

    fn contains(&mut self, context: &Context, account_id: AccountId, dot: Dot) -> Result<bool> {
        Ok(match self.dots.entry(account_id) {
            Entry::Occupied(entry) => entry.get().contains(dot),
            Entry::Vacant(entry) => {
                entry.insert(context.store.receipts().load_received(self.conversation_id, account_id)?).contains(dot)
            }
        })
    }
}

impl ReceiptSchedule {
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.deadlines.values().copied().filter(|&deadline| deadline > now).min()
    }

    /// Sends all due receipts of each author for which the delay of one has ended. Those for a blocked account stay due,
    /// since the device must look offline to it.
    pub fn upload_receipts(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        is_blocked: impl Fn(AccountId) -> bool,
        now: Instant,
    ) -> Result<()> {
        if !context.progress.sends_delivery_receipts {
            return Ok(());
        }
        let (old_deadlines, mut ids_by_author) = (std::mem::take(&mut self.deadlines), BTreeMap::<_, Vec<_>>::new());
        for (id, author) in context.store.receipts().list_due()?.into_iter().filter(|it| !is_blocked(it.1)) {
            let deadline = match old_deadlines.get(&(author, id)) {
                _ if !self.is_delay_allowed => now,
                Some(&deadline) => deadline,
                None => now + compute_delay(context, id)?,
            };
            self.deadlines.insert((author, id), deadline);
            ids_by_author.entry(author).or_default().push(id);
        }
        for (author, ids) in ids_by_author {
            if ids.iter().any(|&id| self.deadlines[&(author, id)] <= now)
                && uplink.has_sync_capacity()
                && send_receipts(context, uplink, author, &ids)?
            {
                for id in ids {
                    self.deadlines.remove(&(author, id));
                    context.store.receipts().delete_due(id, author)?;
                }
            }
        }
        Ok(())
    }
}

pub fn enable_receipts(context: &mut Context, is_enabled: bool) -> Result<()> {
    context.progress.sends_delivery_receipts = is_enabled;
    if is_enabled { Ok(()) } else { context.store.receipts().delete_all_due() }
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
            schedule_repetition(context, id, author)?;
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
        schedule_repetition(context, id, author)?;
    }
    Ok(())
}

/// Takes the receipts of another account, or those that another device of this account has sent.
pub fn handle_delivery_receipts(context: &mut Context, peer: DeviceAddress, batch: DeliveryReceipts) -> Result<()> {
    if peer.account_id != context.account_id() {
        return batch.receipts.into_iter().try_for_each(|receipt| handle_delivery_receipt(context, peer, receipt));
    }
    context.progress.receipt_sender_index = Some(peer.device_index.0);
    let Ok(author) = AccountId::try_from(&batch.author_account_id[..]) else { return Ok(()) };
    for (id, mut vector) in batch.receipts.into_iter().filter_map(parse_receipt) {
        vector.merge(&context.store.receipts().load_sent(id, author)?);
        context.store.receipts().replace_sent(id, author, &vector)?;
    }
    Ok(())
}

pub fn handle_delivery_receipt(context: &mut Context, peer: DeviceAddress, receipt: DeliveryReceipt) -> Result<()> {
    let Some((conversation_id, vector)) = parse_receipt(receipt) else {
        context.report_invalid_envelope(peer, "the delivery receipt is malformed");
        return Ok(());
    };
    context.store.receipts().replace_received(conversation_id, peer, &vector)?;
    context.events.push(Event::DeliveryReceipt { conversation_id, account_id: peer.account_id });
    Ok(())
}

fn parse_receipt(receipt: DeliveryReceipt) -> Option<(ConversationId, VersionVector)> {
    Some((receipt.conversation_id[..].try_into().ok()?, VersionVector::decode(receipt.version_vector).ok()?))
}

fn schedule_repetition(context: &mut Context, id: ConversationId, author: AccountId) -> Result<()> {
    context.has_more_work = true;
    context.store.receipts().replace_sent(id, author, &VersionVector::default())?;
    context.store.receipts().insert_due(id, author)
}

/// Returns how long a connected device delays a receipt in the conversation `id`. The device that sent the last one is first,
/// and the others follow by index.
fn compute_delay(context: &mut Context, id: ConversationId) -> Result<Duration> {
    let member_count = context.history.run(&context.store, |history| history.list_known_members(id))?.len();
    let own_list = context.directory.load_list(&context.store, context.account_id())?;
    let compute_order = |device: DeviceAddress| {
        (Some(device.device_index.0) != context.progress.receipt_sender_index, device.device_index)
    };
    let mut devices = context.list_peers(&own_list);
    devices.retain(|&device| compute_order(device) < compute_order(context.address()));
    Ok(DELAY_PER_MEMBER * member_count as u32 + DELAY_PER_DEVICE * devices.len() as u32)
}

/// Sends `author` the receipts of the conversations `ids` that confirm a new dot, and returns false if that must wait for a
/// device list or a prekey.
fn send_receipts(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    author: AccountId,
    ids: &[ConversationId],
) -> Result<bool> {
    let mut vectors = Vec::new();
    for &id in ids {
        let (vector, sent_dots) =
            (list_received_dots(context, id, author)?, context.store.receipts().load_sent(id, author)?);
        let is_new = vector.iter().any(|(stream, counters)| !sent_dots.find_missing(stream, counters).is_empty());
        if is_new && !super::consent::withhold_receipt(context, id, author)? {
            vectors.push((id, vector));
        }
    }
    if vectors.is_empty() {
        return Ok(true);
    }
    let own_devices = uplink.prepare_account(context, context.account_id())?;
    let Some((author_devices, own_devices)) = uplink.prepare_account(context, author)?.zip(own_devices) else {
        return Ok(false);
    };
    let (mut batches, mut free_bytes) = (Vec::<Vec<_>>::new(), 0);
    for (id, vector) in vectors {
        context.store.receipts().replace_sent(id, author, &vector)?;
        context.sent_receipts.entry(author).or_default().insert(id);
        let receipt = DeliveryReceipt { conversation_id: id.to_bytes(), version_vector: vector.encode() };
        let byte_count = receipt.encoded_len() + RECEIPT_OVERHEAD_BYTES;
        // A device of version 0.2.0 reads a receipt only in a body, and may exist until the relay's upgrade is finalized.
        if byte_count <= MAX_HEADER_MESSAGE_BYTES && context.progress.has_group_logs {
            if let Some(batch) = batches.last_mut().filter(|_| byte_count <= free_bytes) {
                batch.push(receipt);
            } else {
                batches.push(vec![receipt]);
                free_bytes = MAX_HEADER_MESSAGE_BYTES;
            }
            free_bytes -= byte_count;
        } else if byte_count <= MAX_OPERATION_BYTES {
            for &device in &author_devices {
                uplink.send_olm_message(context, device, device_message::Kind::DeliveryReceipt(receipt.clone()))?;
            }
        }
    }
    context.progress.receipt_sender_index = Some(context.address().device_index.0);
    let devices = [author_devices, own_devices].concat();
    for receipts in batches {
        let batch = DeliveryReceipts { author_account_id: author.to_bytes(), receipts };
        uplink.send_header_message(context, &devices, device_message::Kind::DeliveryReceipts(batch))?;
    }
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

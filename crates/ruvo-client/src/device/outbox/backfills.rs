//! Supplies the devices that got an operation without its key, because the sender did not know them or got no prekey in time.
//!
//! An operation is acknowledged only when none of its recipients has a backfill. That includes those of other sessions,
//! because a recipient needs the group's control operations and the sender's earlier ones to display it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ruvo_history::{ConversationId, Header, Lane, MAX_OPERATION_BYTES, Operation, OperationHandle};
use ruvo_protocol::wire::{Send, SendResult};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::key_distribution::encrypt_keys;
use super::load_header;
use crate::Result;
use crate::crypto::outbound_megolm::delete_session;
use crate::device::context::Context;
use crate::device::uplink::{Uplink, build_recipient};
use crate::store::tables::backfills::Backfill;
use crate::store::tables::outbox::OutboxEntry;
use crate::wire::{OperationBatch, ReplacedSession, device_message};

/// The operations that wait for backfills, as far as this session has found them.
#[derive(Default)]
pub struct Backfills {
    /// By outbox position, one account for whose backfill the entry waits.
    awaited_accounts: BTreeMap<i64, AccountId>,
}

impl Backfills {
    /// Returns the entries whose own send is complete, and none of whose recipients has a backfill.
    pub fn list_entries_with_delivered_keys(&mut self, context: &mut Context) -> Result<Vec<OutboxEntry>> {
        let (account_ids, mut entries) = (context.store.backfills().list_accounts()?, Vec::new());
        self.awaited_accounts.retain(|_, account_id| account_ids.contains(account_id));
        for entry in context.store.outbox().list_entries_awaiting_keys()? {
            if let Entry::Vacant(slot) = self.awaited_accounts.entry(entry.position) {
                match find_awaited_account(context, entry.handle, &account_ids)? {
                    Some(account_id) => _ = slot.insert(account_id),
                    None => entries.push(entry),
                }
            }
        }
        Ok(entries)
    }
}

/// Sends the backfills whose devices are known, and deletes those that are in their mailboxes.
pub fn upload_backfills(context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
    for (backfill, key) in context.store.backfills().load_all()? {
        let Backfill { account_id, session_id, known_version, current_version, mut queued_sequence } = backfill;
        if queued_sequence.is_none() {
            let Some(list) = context.directory.resolve_list(&context.store, account_id, current_version)? else {
                continue;
            };
            let mut peers = context.list_peers(&list);
            peers.retain(|peer| peer.device_index.0 > known_version);
            if !uplink.has_operation_capacity() || !uplink.prepare_channels(context, &peers)? {
                continue;
            }
            let previous_sequence = uplink.last_sequence();
            // The key may be that of the control operations with which a new member starts.
            let authors = list_forked_authors(context, account_id)?;
            uplink.send_abandoned_lists(context, &peers, authors)?;
            match key.map(|key| encrypt_keys(context, &[(&key, &peers)]).map(|it| it.concat())).transpose()? {
                Some(headers) if headers.is_empty() => {}
                Some(headers) => {
                    uplink.queue_send(
                        context,
                        vec![build_recipient(&list, headers, true)],
                        None,
                        None,
                        Default::default(),
                    )?;
                }
                None => supply_operations(context, uplink, session_id, account_id, &peers)?,
            }
            queued_sequence = Some(uplink.last_sequence()).filter(|&sequence| sequence > previous_sequence);
            if let Some(sequence) = queued_sequence {
                context.store.backfills().mark_queued(account_id, session_id, sequence)?;
            }
        }
        if queued_sequence.is_none_or(|sequence| uplink.is_send_complete(sequence)) {
            context.store.backfills().delete(account_id, session_id)?;
            uplink.require_durability();
        }
    }
    Ok(())
}

/// Returns the accounts with an abandoned device list, each with the groups that it shares or shared with `account_id`.
fn list_forked_authors(context: &mut Context, account_id: AccountId) -> Result<BTreeSet<(AccountId, ConversationId)>> {
    let (forked_ids, mut authors) = (context.store.device_lists().list_forked_accounts()?, BTreeSet::new());
    if forked_ids.is_empty() {
        return Ok(authors);
    }
    let shared_ids = context.list_shared_conversations(account_id)?;
    context.history.run(&context.store, |history| {
        for id in shared_ids.into_iter().filter(|id| id.is_group()) {
            for &author in &forked_ids {
                authors.extend(history.is_shared(id, author)?.then_some((author, id)));
            }
        }
        Ok(authors)
    })
}

/// Returns one of `account_ids` that may be a reader of the operation `handle`.
fn find_awaited_account(
    context: &mut Context,
    handle: OperationHandle,
    account_ids: &BTreeSet<AccountId>,
) -> Result<Option<AccountId>> {
    if account_ids.is_empty() {
        return Ok(None);
    }
    let readers = context.history.run(&context.store, |history| history.find_readers(handle))?;
    Ok(account_ids.iter().copied().find(|id| readers.as_ref().is_none_or(|readers| readers.binary_search(id).is_ok())))
}

/// Sends `peers` the unacknowledged operations for their `account_id` in a Megolm session whose keys were discarded, over Olm.
/// An erased one has no content.
fn supply_operations(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    session_id: i64,
    account_id: AccountId,
    peers: &[DeviceAddress],
) -> Result<()> {
    let (mut pages, mut page_bytes) = (Vec::<Vec<Operation>>::new(), 0);
    for (_, handle) in context.store.outbox().list_sent_operations()?.into_iter().filter(|it| it.0 == session_id) {
        // The account may have joined the session's audience later.
        let readers = context.history.run(&context.store, |history| history.find_readers(handle))?;
        if readers.is_none_or(|readers| readers.binary_search(&account_id).is_err()) {
            continue;
        }
        let operation = context.history.run(&context.store, |history| history.get_operation(handle))?;
        let operation_bytes = 1 + prost::length_delimiter_len(operation.encoded_size()) + operation.encoded_size();
        page_bytes += operation_bytes;
        match pages.last_mut().filter(|_| page_bytes <= MAX_OPERATION_BYTES) {
            Some(page) => page.push(operation),
            None => {
                pages.push(vec![operation]);
                page_bytes = operation_bytes;
            }
        }
    }
    let message_count = pages.iter().map(|page| page.len() as u64).sum();
    let replaced_session = Some(ReplacedSession { session_id, message_count });
    for &peer in peers.iter().filter(|_| message_count > 0) {
        pages.iter().try_for_each(|page| uplink.supply_operations(context, peer, page))?;
        let batch = OperationBatch { replaced_session, ..OperationBatch::default() };
        uplink.send_olm_message(context, peer, device_message::Kind::Operations(batch))?;
    }
    Ok(())
}

/// Records which devices did not get the key of a completed send: those that the sender did not know, or all that
/// had a header if the relay refused it.
pub fn plan_backfills(context: &mut Context, send: &Send, result: &SendResult) -> Result<()> {
    for recipient in &send.recipients {
        let Ok(account_id) = AccountId::try_from(&recipient.account_id[..]) else { continue };
        let outdated = result.recipients.iter().find(|outdated| outdated.account_id == recipient.account_id);
        let (known_version, current_version) = match outdated {
            // The account does not exist.
            Some(outdated) if outdated.device_list_version == 0 || outdated.is_deleted => continue,
            Some(outdated) => (recipient.device_list_version, outdated.device_list_version),
            None if result.refusal.is_some() && !recipient.headers.is_empty() => (0, recipient.device_list_version),
            None => continue,
        };
        context.directory.refresh_list(&context.store, account_id, current_version)?;
        context.store.backfills().insert(send.send_sequence, account_id, known_version, current_version)?;
    }
    Ok(())
}

/// Discards the keys that decrypt the ciphertext of one of the own operations `erased_handles`, and ends their sessions. A
/// retry needs the same bytes, so the ciphertext stays. The backfills of those sessions then supply operations instead.
pub fn discard_keys_of_erased_operations(context: &mut Context, erased_handles: &[OperationHandle]) -> Result<()> {
    if erased_handles.is_empty() {
        return Ok(());
    }
    let mut sessions = BTreeMap::<i64, Vec<OperationHandle>>::new();
    for (session_id, handle) in context.store.outbox().list_sent_operations()? {
        sessions.entry(session_id).or_default().push(handle);
    }
    let erased_handles: BTreeSet<_> = erased_handles.iter().copied().collect();
    for (session_id, handles) in sessions {
        if handles.iter().any(|handle| erased_handles.contains(handle))
            || may_share_key(context, handles[0], &erased_handles)?
        {
            context.store.sends().discard_keys(session_id)?;
            context.store.backfills().discard_keys(session_id)?;
            delete_session(&context.store, session_id)?;
        }
    }
    Ok(())
}

/// Whether the stored key of the operation `handle` may decrypt one of `other_handles`. The sends of one step have one
/// time and share a key, which decrypts all later sends to the same accounts too, and to a group's new members.
fn may_share_key(
    context: &mut Context,
    handle: OperationHandle,
    other_handles: &BTreeSet<OperationHandle>,
) -> Result<bool> {
    let is_extensible =
        |header: &Header| header.payload.conversation_id.is_group() && header.payload.lane != Lane::Private;
    let header = load_header(context, handle)?;
    context.history.run(&context.store, |history| {
        let readers = history.find_readers(handle)?;
        for &other_handle in other_handles {
            let other_header = history.get_operation(other_handle)?.header;
            let may_continue_session = |(other, own): (Arc<[AccountId]>, &Arc<[AccountId]>)| {
                other == *own
                    || is_extensible(&header)
                        && is_extensible(&other_header)
                        && own.iter().all(|id| other.binary_search(id).is_ok())
            };
            if other_header.time_ms() >= header.time_ms()
                && history.find_readers(other_handle)?.zip(readers.as_ref()).is_none_or(may_continue_session)
            {
                return Ok(true);
            }
        }
        Ok(false)
    })
}

//! The mailbox's pipeline. Its stages overlap, and the session's credit bounds their memory.
//!
//! 1. In order, in the store: Olm messages, which are Megolm keys and sync. `Progress::olm_sequence` records how far.
//! 2. In parallel, outside the device: Megolm bodies, as [`DecryptionJob`]s.
//! 3. In order, in the store: their operations and the cursor.
//!
//! An envelope whose stage 1 may apply operations or close a gap waits until the earlier ones have passed stage 3.
//!
//! After a crash between the stages, the relay delivers the envelopes again. Stage 1 then skips their Olm messages,
//! which would no longer decrypt, and finds their keys in the store.

mod deferral;
mod keys;
mod log_waits;
mod pacing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use deferral::DeferredSenders;
use keys::KeyCache;
use pacing::{MAX_STEP_BATCH_COUNT, Pacing};
use prost::Message;
use ruvo_protocol::limits::MAX_PENDING_REQUEST_COUNT;
use ruvo_protocol::wire::{Cursor, Envelope, ResyncRequired};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, DeviceList, GroupAuthorization, GroupId};
use ruvo_session::Session;
use web_time::{Duration, Instant};

use super::accept;
use super::context::Context;
use super::decryption::{DecryptedBatch, DecryptedMessage, DecryptionJob, DecryptionTask};
use super::delivery_receipts::{handle_delivery_receipt, handle_delivery_receipts};
use super::sync::{HistorySync, store_erased_writes, store_pruning_report, store_supplied_branch, verify_state_keys};
use crate::crypto::identity::PublicKeys;
use crate::crypto::olm::{OlmChannel, read_identity_key};
use crate::directory::forks::keep_supplied_list;
use crate::profile::StoredCursor;
use crate::store::Durability;
use crate::wire::{Body, CipherSuite, DeviceMessage, OlmCiphertext, OperationBatch, body, device_message};
use crate::{GapCause, Result};

/// With [`MAX_BATCH_BYTES`], the size of a decryption job: about 8 ms on one core.
const MAX_BATCH_ENVELOPE_COUNT: usize = 128;
const MAX_BATCH_BYTES: usize = 64 << 10;
/// The batches between stages 1 and 3. They keep the decryption threads busy during a commit.
const MAX_PIPELINE_DEPTH: usize = 96;
/// The queued envelopes from which own operations take precedence over storing them.
const MIN_BACKLOG_LENGTH: usize = 16;
/// How long the mailbox waits for a sender's device list. Its envelopes then wait in the store.
const DEVICE_LIST_TIMEOUT: Duration = Duration::from_secs(10);

/// The envelopes that are received and not stored.
#[derive(Default)]
pub struct Inbox {
    envelopes: VecDeque<(StoredCursor, QueuedEnvelope)>,
    batches: VecDeque<Batch>,
    jobs: Vec<DecryptionJob>,
    keys: KeyCache,
    /// The `check_id` of each `CaughtUp` that the cursor has not reached, by sequence.
    checks: BTreeMap<u64, u64>,
    passed_check_id: Option<u64>,
    resync: Option<ResyncRequired>,
    pacing: Pacing,
    /// When the first envelope stops waiting for its sender's device list.
    stall_deadline: Option<Instant>,
    /// Whether the first envelope waits until all batches are stored.
    is_draining: bool,
    /// Whether the envelopes wait for the list of blocked accounts, since a block may have withheld some among them,
    /// or for the groups' heads, which show a sender's removal.
    is_waiting_for_blocks: bool,
    /// Whether the heads of the last login are stored.
    pub(super) has_group_heads: bool,
    /// The logs that may lack entries, and whose shards still have time to answer.
    fetched_log_ids: BTreeSet<GroupId>,
    /// Whether the first envelope needs one of those.
    is_waiting_for_logs: bool,
    deferred_senders: DeferredSenders,
    /// Whether a device list has arrived that an unverified operation may be waiting for.
    must_retry_verification: bool,
}

struct QueuedEnvelope {
    sequence: u64,
    sender: DeviceAddress,
    header: Bytes,
    body: Bytes,
    authorization: Option<GroupAuthorization>,
}

struct Batch {
    /// Random, so that the results of an earlier session's jobs match no batch.
    id: u64,
    cursor: StoredCursor,
    messages: Option<Vec<DecryptedMessage>>,
    /// The logs whose missing entries its messages name, once they are decrypted and examined.
    awaited_log_ids: Option<BTreeSet<GroupId>>,
}

impl Inbox {
    pub fn is_drained(&self) -> bool {
        self.envelopes.is_empty() && self.batches.is_empty()
    }

    /// Whether the session has stored everything that the mailbox held when it subscribed.
    pub fn has_caught_up(&self) -> bool {
        self.passed_check_id.is_some()
    }

    pub fn has_passed_check(&self, check_id: u64) -> bool {
        self.passed_check_id >= Some(check_id)
    }

    /// Returns the last check through which the mailbox is stored, or `None` until it has caught up.
    pub fn passed_check_id(&self) -> Option<u64> {
        self.passed_check_id
    }

    /// Whether own operations and stored envelopes compete for the device.
    pub fn has_backlog(&self) -> bool {
        !self.batches.is_empty() || self.envelopes.len() >= MIN_BACKLOG_LENGTH
    }

    /// Whether the device will take another step without waiting for the relay.
    fn is_in_progress(&self) -> bool {
        (!self.batches.is_empty() && !self.is_batch_waiting_for_logs())
            || (self.can_start_batch() && self.stall_deadline.is_none())
    }

    pub fn stall_deadline(&self) -> Option<Instant> {
        self.stall_deadline.filter(|_| self.can_start_batch())
    }

    pub fn restart_catch_up(&mut self) {
        self.passed_check_id = None;
    }

    pub fn add_check(&mut self, sequence: u64, check_id: u64) {
        self.checks.insert(sequence, check_id);
    }

    pub fn add_resync(&mut self, resync: ResyncRequired) {
        self.resync = Some(resync);
    }

    pub fn add_decrypted_batches(&mut self, decrypted_batches: Vec<DecryptedBatch>) {
        for decrypted in decrypted_batches {
            if let Some(batch) = self.batches.iter_mut().find(|batch| batch.id == decrypted.batch_id) {
                batch.messages = Some(decrypted.messages);
            }
        }
    }

    /// Returns the jobs to run. The result of each is an input of a later step.
    pub fn take_decryption_jobs(&mut self) -> Vec<DecryptionJob> {
        std::mem::take(&mut self.jobs)
    }

    /// Examines the unverified operations and the deferred envelopes again, after a device list has arrived.
    pub fn schedule_verification(&mut self) {
        (self.must_retry_verification, self.deferred_senders.are_waiting) = (true, false);
    }

    /// Whether a transaction that has stored `operation_count` operations must end with this step.
    pub fn must_commit(&self, operation_count: u64, now: Instant) -> bool {
        self.pacing.must_commit(operation_count, now)
    }

    /// Lets the relay trim the stored envelopes. They must be durable.
    pub fn acknowledge(&mut self, session: &mut Session, now: Instant) {
        self.pacing.acknowledge(session, now);
    }

    /// Returns the relay's report of lost envelopes once all earlier ones are stored, and moves the cursor past them.
    pub fn take_resync(&mut self, context: &mut Context) -> Option<ResyncRequired> {
        let is_drained = self.is_drained();
        let resync = self.resync.take_if(|_| is_drained)?;
        // The next subscription acknowledges everything before the new cursor.
        self.pacing = Pacing::default();
        context.progress.cursor = resync.resume_cursor.as_ref().map(StoredCursor::from);
        context.progress.olm_sequence = context.progress.stored_sequence();
        self.restart_catch_up();
        Some(resync)
    }

    fn can_start_batch(&self) -> bool {
        !self.envelopes.is_empty()
            && !self.is_waiting_for_blocks
            && !self.is_waiting_for_logs
            && self.batches.len() < if self.is_draining { 1 } else { MAX_PIPELINE_DEPTH }
    }

    /// Queues `envelopes`, which end at `cursor`, and starts to fetch the device lists of unknown senders.
    pub(super) fn queue_envelopes(
        &mut self,
        context: &mut Context,
        envelopes: Vec<Envelope>,
        cursor: &Cursor,
    ) -> Result<()> {
        let first_sequence = cursor.sequence + 1 - envelopes.len() as u64;
        for (sequence, Envelope { sender_account_id, sender_device_index, body, header, group_authorization }) in
            (first_sequence..).zip(envelopes)
        {
            // No device list contains an invalid address, so its envelope is reported like any unknown sender's.
            let account_id = AccountId::try_from(&sender_account_id[..]).unwrap_or(AccountId([0; 16]));
            let sender = DeviceAddress { account_id, device_index: DeviceIndex(sender_device_index) };
            context.directory.refresh_list(&context.store, account_id, sender_device_index)?;
            let position = StoredCursor { sequence, ..StoredCursor::from(cursor) };
            let authorization = GroupAuthorization::decode(&group_authorization);
            self.envelopes.push_back((position, QueuedEnvelope { sequence, sender, header, body, authorization }));
        }
        Ok(())
    }

    /// Stores and starts batches, until a caller waits for the device. Returns the durability that this needs.
    pub(super) fn download(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        session: &mut Session,
        now: Instant,
        has_waiting_caller: &dyn Fn() -> bool,
    ) -> Result<Durability> {
        // Beyond that limit, the request for the list may be queued behind those for an unavailable shard.
        self.is_waiting_for_blocks =
            !(sync.is_ready() && self.has_group_heads) && session.request_count() < MAX_PENDING_REQUEST_COUNT;
        if !(self.has_backlog() && self.pacing.must_postpone_backlog(context.store.outbox().find_bounds()?, now)) {
            // A batch that needs no job is stored in the step that starts it.
            let has_stored = self.store_batches(context, sync, session, MAX_STEP_BATCH_COUNT, now)?;
            // More than it stores, so that the pipeline fills.
            for _ in 0..2 * MAX_STEP_BATCH_COUNT {
                if self.can_start_batch() {
                    self.start_batch(context, sync, now)?;
                }
                if has_waiting_caller() {
                    break;
                }
            }
            if !has_stored {
                self.store_batches(context, sync, session, MAX_STEP_BATCH_COUNT, now)?;
            }
        }

        let old_check_id = self.passed_check_id;
        while let Some(check) =
            self.checks.first_entry().filter(|check| *check.key() <= context.progress.stored_sequence())
        {
            self.must_retry_verification |= self.passed_check_id.is_none();
            self.passed_check_id = Some(check.remove());
        }
        context.has_more_work |= (self.can_start_batch() && self.stall_deadline.is_none())
            || (self.batches.front().is_some_and(|batch| batch.messages.is_some())
                && !self.is_batch_waiting_for_logs());
        if self.has_caught_up() && !self.is_waiting_for_blocks {
            self.open_deferred_envelopes(context, sync)?;
        }
        if self.has_caught_up() && std::mem::take(&mut self.must_retry_verification) {
            retry_verification(context, sync)?;
        }
        if self.is_drained() {
            self.advance_ratchets(context)?;
        }
        // A caller may be told of a passed check.
        let must_sync =
            self.passed_check_id != old_check_id || !self.is_in_progress() || self.pacing.must_acknowledge();
        Ok(if must_sync { Durability::Immediate } else { Durability::Deferred })
    }

    /// Stores up to `max_count` of the first batches together, and returns whether any was decrypted.
    fn store_batches(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        session: &mut Session,
        max_count: usize,
        now: Instant,
    ) -> Result<bool> {
        let (mut messages, mut stored_count) = (Vec::new(), 0);
        while stored_count < max_count
            && self.prepare_first_batch(context)?
            && let Some(batch) = self.batches.pop_front()
        {
            let (batch_messages, sequence) = (batch.messages.unwrap_or_default(), batch.cursor.sequence);
            sync.record_delivered_operations(context, &batch_messages);
            messages.extend(batch_messages);
            context.progress.cursor = Some(batch.cursor);
            self.pacing.release_batch(session, sequence, now);
            stored_count += 1;
        }
        self.apply_decrypted_messages(context, sync, messages)?;
        Ok(stored_count > 0)
    }

    fn start_batch(&mut self, context: &mut Context, sync: &mut HistorySync, now: Instant) -> Result<()> {
        let (mut tasks, mut cursor) = (Vec::new(), None);
        let (mut envelope_count, mut byte_count) = (0, 0);
        let has_timed_out = self.stall_deadline.is_some_and(|deadline| deadline <= now);
        let has_earlier_messages = self.batches.iter().any(|batch| !batch.messages.as_ref().is_some_and(Vec::is_empty));
        self.keys.start_batch();
        while envelope_count < MAX_BATCH_ENVELOPE_COUNT
            && byte_count < MAX_BATCH_BYTES
            && let Some((position, envelope)) = self.envelopes.pop_front()
        {
            let body = Body::decode(envelope.body.clone());
            let body_kind = body.as_ref().ok().and_then(|body| body.kind.as_ref());
            self.is_waiting_for_logs = self.needs_fetched_log(&envelope, body_kind);
            if self.is_waiting_for_logs {
                self.envelopes.push_front((position, envelope));
                break;
            }
            let is_deferred = self.deferred_senders.load(&context.store)?.contains(&envelope.sender);
            let list = if is_deferred { None } else { resolve_sender_list(context, &envelope, body_kind)? };
            if list.is_none() && !is_deferred && !has_timed_out {
                self.stall_deadline.get_or_insert(now + DEVICE_LIST_TIMEOUT);
                self.envelopes.push_front((position, envelope));
                break;
            }
            self.stall_deadline = None;
            let sender_keys = list.as_ref().and_then(|list| find_sender_keys(list, envelope.sender));
            self.is_draining = list.is_some()
                && (has_earlier_messages || !tasks.is_empty())
                && may_change_history(context, &envelope, body.as_ref().ok())?
                && !(sender_keys.is_some() && accept_receipt(context, &envelope, body_kind)?);
            if self.is_draining {
                self.envelopes.push_front((position, envelope));
                break;
            }
            (envelope_count, byte_count) =
                (envelope_count + 1, byte_count + envelope.body.len() + envelope.header.len());
            cursor = Some(position);
            if list.is_some() {
                let is_new = envelope.sequence > context.progress.olm_sequence;
                tasks.extend(self.open_envelope(context, sync, envelope, body, sender_keys, is_new)?);
            } else {
                self.defer_envelope(context, sync, &envelope, body_kind)?;
            }
        }
        let Some(cursor) = cursor else { return Ok(()) };
        let job = DecryptionJob { batch_id: rand::random(), tasks };
        let mut batch = Batch { id: job.batch_id, cursor, messages: None, awaited_log_ids: None };
        if job.is_trivial() {
            batch.messages = Some(job.run().messages);
        } else {
            self.jobs.push(job);
        }
        self.batches.push_back(batch);
        Ok(())
    }

    /// Handles an envelope's Olm messages if it `is_new`, and returns the task for its Megolm body.
    fn open_envelope(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        envelope: QueuedEnvelope,
        body: Result<Body, prost::DecodeError>,
        sender_keys: Option<PublicKeys>,
        is_new: bool,
    ) -> Result<Option<DecryptionTask>> {
        let QueuedEnvelope { sequence, sender, header, authorization, .. } = envelope;
        let body = match body {
            Ok(body) if body.cipher_suite() == CipherSuite::OlmMegolmV1 => body,
            result => {
                let reason = result.map_or_else(
                    |error| error.to_string(),
                    |body| format!("cipher_suite {} is unknown", body.cipher_suite),
                );
                context.report_invalid_envelope(sender, reason);
                return sync.open_envelope_gap(context, sender, GapCause::UnknownFormat).map(|()| None);
            }
        };
        let has_olm_message = !header.is_empty() || matches!(body.kind, Some(body::Kind::Olm(_)));
        if has_olm_message && is_new {
            context.progress.olm_sequence = sequence;
            if !header.is_empty()
                && let Ok(ciphertext) = OlmCiphertext::decode(header)
            {
                use device_message::Kind;
                match self.decrypt_olm(context, sender, sender_keys, &ciphertext)?.map(|message| message.kind) {
                    Some(
                        kind @ Some(
                            Kind::MegolmKey(_)
                            | Kind::DeliveryReceipts(_)
                            | Kind::HistoryDigest(_)
                            | Kind::PrunedHistory(_),
                        ),
                    ) => self.handle_device_message(context, sync, sender, sequence, kind)?,
                    // The bodies that need a lost key start a sync, and a later receipt replaces a lost one.
                    None if body.is_header_ordered => sync.handle_undecryptable_sync_message(context, sender)?,
                    _ => {}
                }
            }
            if let Some(body::Kind::Olm(ciphertext)) = &body.kind {
                match self.decrypt_olm(context, sender, sender_keys, ciphertext)?.map(|message| message.kind) {
                    // Its kind is of a later version.
                    Some(None) => {}
                    kind => self.handle_device_message(context, sync, sender, sequence, kind.flatten())?,
                }
            }
        }
        match body.kind {
            Some(body::Kind::Megolm(ciphertext)) => {
                self.prepare_decryption(context, sync, sender, &ciphertext, authorization)
            }
            _ => Ok(None),
        }
    }

    fn decrypt_olm(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        peer_keys: Option<PublicKeys>,
        ciphertext: &OlmCiphertext,
    ) -> Result<Option<DeviceMessage>> {
        let Some(peer_keys) = peer_keys else { return Ok(None) };
        let old_key_count = context.identity.account.stored_one_time_key_count();
        let channel = OlmChannel { store: &context.store, own_address: context.membership.address, peer };
        let message = channel.decrypt(&mut context.identity, &peer_keys, ciphertext)?;
        if context.identity.account.stored_one_time_key_count() < old_key_count {
            context.prekeys.record_use();
        }
        Ok(message)
    }

    /// Handles the Olm body of envelope `sequence`, which is `None` if it could not be decrypted.
    pub(super) fn handle_device_message(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        peer: DeviceAddress,
        sequence: u64,
        message: Option<device_message::Kind>,
    ) -> Result<()> {
        if peer.account_id == context.account_id() {
            context.answer_counts.observe_message(peer, message.as_ref());
        }
        match message {
            Some(device_message::Kind::SyncRequestFragment(fragment)) => {
                sync.handle_request_fragment(context, peer, sequence, &fragment)
            }
            Some(device_message::Kind::Operations(OperationBatch { replaced_session: Some(session), .. })) => {
                self.discard_replaced_messages(context, sync, peer, session)
            }
            Some(device_message::Kind::Operations(OperationBatch { group_branch: Some(branch), .. })) => {
                store_supplied_branch(context, peer, branch)
            }
            Some(device_message::Kind::Operations(OperationBatch { group_state_keys: Some(keys), .. })) => {
                verify_state_keys(context, peer, keys)
            }
            Some(device_message::Kind::Operations(OperationBatch { erased_writes: Some(writes), .. })) => {
                store_erased_writes(context, peer, writes)
            }
            Some(device_message::Kind::Operations(batch)) if !batch.key_cutoffs.is_empty() => {
                sync.store_cutoffs(context, peer, &batch.key_cutoffs)
            }
            Some(device_message::Kind::Operations(batch)) => match batch.abandoned_device_list.clone() {
                Some(encoded_list) => keep_supplied_list(&context.store, peer.account_id, encoded_list),
                None => sync.handle_supplied_operations(context, peer, batch),
            },
            Some(device_message::Kind::SyncComplete(complete)) => sync.handle_sync_complete(context, peer, complete),
            Some(device_message::Kind::MegolmKey(key)) => self.install_key(context, sync, peer, &key),
            Some(device_message::Kind::DeliveryReceipt(receipt)) => handle_delivery_receipt(context, peer, receipt),
            Some(device_message::Kind::DeliveryReceipts(batch)) => handle_delivery_receipts(context, peer, batch),
            Some(device_message::Kind::HistoryDigest(digest)) => sync.handle_history_digest(context, peer, &digest),
            Some(device_message::Kind::PrunedHistory(report)) => store_pruning_report(context, peer, &report),
            None => sync.handle_undecryptable_sync_message(context, peer),
        }
    }
}

/// Returns the sender's device list, or `None` while it is being fetched. The stored one may have forked if it lacks the
/// key with which `envelope` starts an Olm session.
fn resolve_sender_list(
    context: &mut Context,
    envelope: &QueuedEnvelope,
    body_kind: Option<&body::Kind>,
) -> Result<Option<Arc<DeviceList>>> {
    let Some(list) = context.directory.resolve_device(&context.store, envelope.sender)? else { return Ok(None) };
    let ciphertext = match body_kind {
        Some(body::Kind::Olm(ciphertext)) => ciphertext,
        _ if envelope.header.is_empty() => return Ok(Some(list)),
        _ => &OlmCiphertext::decode(envelope.header.clone()).unwrap_or_default(),
    };
    let listed_key = list.find_device(envelope.sender.device_index).map(|device| device.identity_key);
    if read_identity_key(ciphertext).is_none_or(|key| Some(key) == listed_key) {
        return Ok(Some(list));
    }
    context.directory.compare_list(list.account_id(), context.relay_time_ms);
    context.directory.resolve_list(&context.store, list.account_id(), 0)
}

fn find_sender_keys(list: &DeviceList, sender: DeviceAddress) -> Option<PublicKeys> {
    list.find_device(sender.device_index).map(PublicKeys::from)
}

/// Whether the Olm messages of `envelope` may apply operations, close a gap or be compared with the history.
fn may_change_history(context: &Context, envelope: &QueuedEnvelope, body: Option<&Body>) -> Result<bool> {
    Ok(envelope.sequence > context.progress.olm_sequence
        && (body.is_some_and(|body| body.is_header_ordered || matches!(body.kind, Some(body::Kind::Olm(_))))
            || (!envelope.header.is_empty() && context.store.undecryptable().has_messages(envelope.sender)?)))
}

/// Performs stage 1 for `envelope` if it is a delivery receipt, and returns whether it was. A backlog may have as many
/// receipts as messages, so they do not wait for the pipeline.
fn accept_receipt(context: &mut Context, envelope: &QueuedEnvelope, body_kind: Option<&body::Kind>) -> Result<bool> {
    if let Some(body::Kind::Olm(ciphertext)) = body_kind
        && envelope.header.is_empty()
        && let Some(receipt) = context.open_channel(envelope.sender).decrypt_receipt(ciphertext)?
    {
        context.progress.olm_sequence = envelope.sequence;
        return handle_delivery_receipt(context, envelope.sender, receipt).map(|()| true);
    }
    Ok(false)
}

/// Verifies the waiting operations whose device list has arrived, and requests the other lists.
fn retry_verification(context: &mut Context, sync: &mut HistorySync) -> Result<()> {
    let devices = context.store.unverified().list_awaited_devices_with_suppliers()?;
    for &(device, supplier) in &devices {
        while accept::resolve_awaited_device(context, supplier, device)?
            && let operations = context.store.unverified().take_page(device, supplier)?
            && !operations.is_empty()
        {
            sync.apply_supplied_operations(context, operations)?;
        }
    }
    if devices.is_empty() { Ok(()) } else { context.store.unverified().clear_if_empty() }
}

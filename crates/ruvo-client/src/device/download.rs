//! The mailbox's pipeline. Its stages overlap, and the session's credit bounds their memory.
//!
//! 1. In order, in the store: Olm messages, which are Megolm keys and sync. `Progress::olm_sequence` records how far.
//! 2. In parallel, outside the device: Megolm bodies, as [`DecryptionJob`]s.
//! 3. In order, in the store: their operations and the cursor.
//!
//! After a crash between the stages, the relay delivers the envelopes again. Stage 1 then skips their Olm messages,
//! which would no longer decrypt, and finds their keys in the store.

mod keys;
mod pacing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keys::KeyCache;
use pacing::{MAX_STEP_BATCH_COUNT, Pacing};
use prost::Message;
use ruvo_protocol::wire::{Cursor, Envelope, ResyncReason, ResyncRequired};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use ruvo_session::Session;

use super::Device;
use super::decryption::{DecryptedBatch, DecryptedMessage, DecryptionJob, DecryptionTask};
use super::step::SessionEnd;
use crate::crypto::identity::PublicKeys;
use crate::crypto::olm::OlmChannel;
use crate::profile::StoredCursor;
use crate::wire::{Body, CipherSuite, OlmCiphertext, body, device_message};
use crate::{Event, Result};

/// With [`MAX_BATCH_BYTES`], the size of a decryption job: about 8 ms on one core.
const MAX_BATCH_ENVELOPE_COUNT: usize = 128;
const MAX_BATCH_BYTES: usize = 64 << 10;
/// The batches that the history applies at once, which bounds how long a caller waits for a step.
const MAX_GROUP_LENGTH: usize = 16;
/// The batches between stages 1 and 3. They keep the decryption threads busy during a commit.
const MAX_PIPELINE_DEPTH: usize = 96;
/// The queued envelopes from which own operations take precedence over storing them.
const MIN_BACKLOG_LENGTH: usize = 16;
/// How long the mailbox waits for a sender's device list. Its envelopes then count as undecryptable.
const DEVICE_LIST_TIMEOUT: Duration = Duration::from_secs(10);

/// The envelopes that are received and not stored.
#[derive(Default)]
pub struct Inbox {
    envelopes: VecDeque<QueuedEnvelope>,
    batches: VecDeque<Batch>,
    jobs: Vec<DecryptionJob>,
    keys: KeyCache,
    /// The `check_id` of each `CaughtUp` that the cursor has not reached, by sequence.
    checks: BTreeMap<u64, u64>,
    passed_check_id: Option<u64>,
    resync: Option<ResyncRequired>,
    pub pacing: Pacing,
    /// When the first envelope stops waiting for its sender's device list.
    stall_deadline: Option<Instant>,
    /// The accounts whose device list has timed out once, and for which the mailbox does not wait again.
    unresolved_accounts: BTreeSet<AccountId>,
    /// Whether a device list has arrived that an unverified operation may be waiting for.
    pub must_retry_verification: bool,
    /// The rows that the pipeline has changed in this session.
    pub changed_row_count: u64,
}

struct QueuedEnvelope {
    position: StoredCursor,
    sender: DeviceAddress,
    header: Bytes,
    body: Bytes,
}

struct Batch {
    /// Random, so that the results of an earlier session's jobs match no batch.
    id: u64,
    cursor: StoredCursor,
    messages: Option<Vec<DecryptedMessage>>,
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

    pub fn passed_check_id(&self) -> Option<u64> {
        self.passed_check_id
    }

    /// Whether own operations and stored envelopes compete for the device.
    pub fn has_backlog(&self) -> bool {
        !self.batches.is_empty() || self.envelopes.len() >= MIN_BACKLOG_LENGTH
    }

    /// Whether the device will take another step without waiting for the relay.
    pub fn is_in_progress(&self) -> bool {
        !self.batches.is_empty() || (!self.envelopes.is_empty() && self.stall_deadline.is_none())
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

    fn can_start_batch(&self) -> bool {
        !self.envelopes.is_empty() && self.batches.len() < MAX_PIPELINE_DEPTH
    }
}

impl Device {
    /// Returns the jobs to run. The result of each is an input of a later step.
    pub fn take_decryption_jobs(&mut self) -> Vec<DecryptionJob> {
        std::mem::take(&mut self.session_state.inbox.jobs)
    }

    /// Queues `envelopes`, which end at `cursor`, and starts to fetch the device lists of unknown senders.
    pub(super) fn queue_envelopes(&mut self, envelopes: Vec<Envelope>, cursor: &Cursor) -> Result<()> {
        let first_sequence = cursor.sequence + 1 - envelopes.len() as u64;
        for (sequence, Envelope { sender_account_id, sender_device_index, body, header }) in
            (first_sequence..).zip(envelopes)
        {
            // No device list contains an invalid address, so its envelope is reported like any unknown sender's.
            let account_id = AccountId::try_from(&sender_account_id[..]).unwrap_or(AccountId([0; 16]));
            let sender = DeviceAddress { account_id, device_index: DeviceIndex(sender_device_index) };
            self.directory.refresh_list(&self.store, account_id, sender_device_index)?;
            let position = StoredCursor { epoch: cursor.epoch, sequence };
            self.session_state.inbox.envelopes.push_back(QueuedEnvelope { position, sender, header, body });
        }
        Ok(())
    }

    /// Stores and starts batches, until a caller waits for the device.
    pub(super) fn download(
        &mut self,
        session: &mut Session,
        now: Instant,
        has_waiting_caller: &dyn Fn() -> bool,
    ) -> Result<Option<SessionEnd>> {
        let step_batch_count = if self.session_state.inbox.has_backlog() {
            let outbox_bounds = self.find_outbox_bounds()?;
            self.session_state.inbox.pacing.select_batch_count(outbox_bounds, now)
        } else {
            MAX_STEP_BATCH_COUNT
        };
        let group_length = step_batch_count.clamp(1, MAX_GROUP_LENGTH);
        for _ in 0..step_batch_count / group_length {
            // A batch that needs no job is stored in the step that starts it.
            let has_stored = self.store_batches(session, group_length, now)?;
            // More than it stores, so that the pipeline fills.
            for _ in 0..2 * group_length {
                if self.session_state.inbox.can_start_batch() {
                    self.start_batch(now)?;
                }
                if has_waiting_caller() {
                    break;
                }
            }
            if !has_stored {
                self.store_batches(session, group_length, now)?;
            }
            if has_waiting_caller() {
                break;
            }
        }

        let inbox = &mut self.session_state.inbox;
        while let Some(check) =
            inbox.checks.first_entry().filter(|check| *check.key() <= self.progress.stored_sequence())
        {
            inbox.must_retry_verification |= inbox.passed_check_id.is_none();
            inbox.passed_check_id = Some(check.remove());
        }
        self.session_state.has_more_work |= (inbox.can_start_batch() && inbox.stall_deadline.is_none())
            || inbox.batches.front().is_some_and(|batch| batch.messages.is_some());
        if inbox.has_caught_up() && std::mem::take(&mut inbox.must_retry_verification) {
            self.retry_verification()?;
        }
        if !self.session_state.inbox.is_drained() {
            return Ok(None);
        }
        self.advance_ratchets()?;
        self.session_state.inbox.resync.take().map_or(Ok(None), |resync| self.handle_resync(session, &resync))
    }

    /// Stores up to `max_count` of the first batches together, and returns whether any was decrypted.
    fn store_batches(&mut self, session: &mut Session, max_count: usize, now: Instant) -> Result<bool> {
        let (mut messages, mut stored_count) = (Vec::new(), 0);
        while stored_count < max_count
            && let Some(batch) = self.session_state.inbox.batches.pop_front_if(|batch| batch.messages.is_some())
        {
            let (batch_messages, sequence) = (batch.messages.unwrap_or_default(), batch.cursor.sequence);
            self.record_delivered_operations(&batch_messages);
            messages.extend(batch_messages);
            self.progress.cursor = Some(batch.cursor);
            self.session_state.inbox.pacing.release_batch(session, sequence, now);
            stored_count += 1;
        }
        self.apply_decrypted_messages(messages)?;
        Ok(stored_count > 0)
    }

    fn start_batch(&mut self, now: Instant) -> Result<()> {
        let (mut tasks, mut cursor) = (Vec::new(), None);
        let (mut envelope_count, mut byte_count) = (0, 0);
        let has_timed_out = self.session_state.inbox.stall_deadline.is_some_and(|deadline| deadline <= now);
        self.session_state.inbox.keys.start_batch();
        while envelope_count < MAX_BATCH_ENVELOPE_COUNT
            && byte_count < MAX_BATCH_BYTES
            && let Some(envelope) = self.session_state.inbox.envelopes.pop_front()
        {
            let list = self.directory.resolve_device(&self.store, envelope.sender)?;
            let inbox = &mut self.session_state.inbox;
            if list.is_none() && has_timed_out {
                inbox.unresolved_accounts.insert(envelope.sender.account_id);
            } else if list.is_none() && !inbox.unresolved_accounts.contains(&envelope.sender.account_id) {
                inbox.stall_deadline.get_or_insert(now + DEVICE_LIST_TIMEOUT);
                inbox.envelopes.push_front(envelope);
                break;
            }
            inbox.stall_deadline = None;
            let sender_keys =
                list.and_then(|list| list.find_device(envelope.sender.device_index).map(PublicKeys::from));
            (envelope_count, byte_count) =
                (envelope_count + 1, byte_count + envelope.body.len() + envelope.header.len());
            cursor = Some(envelope.position);
            tasks.extend(self.open_envelope(envelope, sender_keys)?);
        }
        let Some(cursor) = cursor else { return Ok(()) };
        let job = DecryptionJob { batch_id: rand::random(), tasks };
        let mut batch = Batch { id: job.batch_id, cursor, messages: None };
        if job.is_trivial() {
            batch.messages = Some(job.run().messages);
        } else {
            self.session_state.inbox.jobs.push(job);
        }
        self.session_state.inbox.batches.push_back(batch);
        Ok(())
    }

    /// Handles an envelope's Olm messages, and returns the task for its Megolm body.
    fn open_envelope(
        &mut self,
        envelope: QueuedEnvelope,
        sender_keys: Option<PublicKeys>,
    ) -> Result<Option<DecryptionTask>> {
        let QueuedEnvelope { position, sender, header, body } = envelope;
        let body = match Body::decode(body) {
            Ok(body) if body.cipher_suite() == CipherSuite::OlmMegolmV1 => body,
            result => {
                let reason = result.map_or_else(
                    |error| error.to_string(),
                    |body| format!("cipher_suite {} is unknown", body.cipher_suite),
                );
                self.report_invalid_envelope(sender, reason);
                return Ok(None);
            }
        };
        let has_olm_message = !header.is_empty() || matches!(body.kind, Some(body::Kind::Olm(_)));
        if has_olm_message && position.sequence > self.progress.olm_sequence {
            self.progress.olm_sequence = position.sequence;
            // An undecryptable header needs no reaction: the bodies that need its key start a sync.
            if !header.is_empty()
                && let Ok(ciphertext) = OlmCiphertext::decode(header)
                && let Some(device_message::Kind::MegolmKey(key)) =
                    self.decrypt_olm(sender, sender_keys, &ciphertext)?
            {
                self.install_key(sender, &key)?;
            }
            if let Some(body::Kind::Olm(ciphertext)) = &body.kind {
                let message = self.decrypt_olm(sender, sender_keys, ciphertext)?;
                self.handle_sync_message(sender, position.sequence, message)?;
            }
        }
        match body.kind {
            Some(body::Kind::Megolm(ciphertext)) => self.prepare_decryption(sender, &ciphertext),
            _ => Ok(None),
        }
    }

    fn decrypt_olm(
        &mut self,
        peer: DeviceAddress,
        peer_keys: Option<PublicKeys>,
        ciphertext: &OlmCiphertext,
    ) -> Result<Option<device_message::Kind>> {
        let Some(peer_keys) = peer_keys else { return Ok(None) };
        let old_key_count = self.identity.account.stored_one_time_key_count();
        let channel = OlmChannel { store: &self.store, own_address: self.membership.address, peer };
        let message = channel.decrypt(&mut self.identity, &peer_keys, ciphertext)?;
        if self.identity.account.stored_one_time_key_count() < old_key_count {
            self.session_state.one_time_key_count = self.session_state.one_time_key_count.saturating_sub(1);
            self.session_state.requests.must_check_prekeys = true;
        }
        Ok(message.and_then(|message| message.kind))
    }

    /// Records the gap and moves the cursor past it. Everything before it is stored.
    fn handle_resync(&mut self, session: &mut Session, resync: &ResyncRequired) -> Result<Option<SessionEnd>> {
        self.counters.resync_count += 1;
        // The next subscription acknowledges everything before the new cursor.
        self.session_state.inbox.pacing = Pacing::default();
        self.events.push(Event::ResyncRequired);
        self.progress.cursor = resync.resume_cursor.as_ref().map(StoredCursor::from);
        self.progress.olm_sequence = self.progress.stored_sequence();
        self.session_state.inbox.restart_catch_up();
        self.open_resync_gaps(resync)?;
        if matches!(resync.reason(), ResyncReason::Trimmed | ResyncReason::CursorAhead) {
            // Another copy has used this incarnation, and may have published one-time keys that this one lacks.
            self.events.push(Event::RestoreDetected);
            self.start_incarnation(self.progress.incarnation.id)?;
            return Ok(Some(SessionEnd::Restart));
        }
        session.confirm_resync();
        Ok(None)
    }

    pub(super) fn report_invalid_envelope(&mut self, sender: DeviceAddress, reason: impl ToString) {
        self.events.push(Event::InvalidEnvelope { sender, reason: reason.to_string() });
    }
}

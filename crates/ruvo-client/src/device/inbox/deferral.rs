//! Stores the envelopes of a sender whose device list is late, so that the mailbox can continue, and opens them later.

use std::collections::BTreeSet;

use prost::Message;
use ruvo_protocol::DeviceAddress;

use super::{Inbox, MAX_BATCH_ENVELOPE_COUNT, QueuedEnvelope, find_sender_keys, resolve_sender_list};
use crate::device::context::Context;
use crate::device::decryption::DecryptionTask;
use crate::device::sync::HistorySync;
use crate::store::Store;
use crate::store::tables::deferred_envelopes::DeferredEnvelope;
use crate::wire::{Body, body};
use crate::{GapCause, Result};

/// The senders that have deferred envelopes. Their later envelopes are deferred too, which keeps their order.
#[derive(Default)]
pub struct DeferredSenders {
    /// `None` until the session has loaded them.
    addresses: Option<BTreeSet<DeviceAddress>>,
    /// Whether all of them are known to wait for a requested device list.
    pub are_waiting: bool,
}

impl DeferredSenders {
    pub fn load(&mut self, store: &Store) -> Result<&mut BTreeSet<DeviceAddress>> {
        let addresses = self.addresses.take().map_or_else(|| store.deferred_envelopes().list_senders(), Ok)?;
        Ok(self.addresses.insert(addresses))
    }
}

impl Inbox {
    /// Replaces stage 1 for `envelope`. Its sender has a gap meanwhile.
    pub(super) fn defer_envelope(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        envelope: &QueuedEnvelope,
        body_kind: Option<&body::Kind>,
    ) -> Result<()> {
        let QueuedEnvelope { sequence, sender, header, body, authorization } = envelope;
        // The Olm messages of a redelivered envelope were decrypted or deferred before.
        let is_redelivered = *sequence <= context.progress.olm_sequence;
        if is_redelivered && !matches!(body_kind, Some(body::Kind::Megolm(_))) {
            return Ok(());
        }
        context.progress.olm_sequence = context.progress.olm_sequence.max(*sequence);
        self.deferred_senders.load(&context.store)?.insert(*sender);
        context.store.deferred_envelopes().append(
            *sender,
            if is_redelivered { &[] } else { header },
            body,
            *authorization,
        )?;
        sync.open_envelope_gap(context, *sender, GapCause::Undecryptable)
    }

    /// Opens up to one batch of the deferred envelopes whose device list has arrived, and requests the other lists.
    pub(super) fn open_deferred_envelopes(&mut self, context: &mut Context, sync: &mut HistorySync) -> Result<()> {
        // A sync message must not overtake the earlier envelopes of other senders.
        let sequence = context.progress.stored_sequence();
        if self.deferred_senders.are_waiting || !self.batches.is_empty() || sequence < context.progress.olm_sequence {
            return Ok(());
        }
        self.keys.start_batch();
        let mut opened_count = 0;
        for sender in self.deferred_senders.load(&context.store)?.clone() {
            while self.open_first_deferred_envelope(context, sync, sender, sequence)? {
                opened_count += 1;
                if opened_count == MAX_BATCH_ENVELOPE_COUNT {
                    context.has_more_work = true;
                    return Ok(());
                }
            }
        }
        self.deferred_senders.are_waiting = true;
        Ok(())
    }

    /// Runs all stages as if the envelope had arrived at `sequence`. Returns false if `sender` has none or must wait.
    fn open_first_deferred_envelope(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        sender: DeviceAddress,
        sequence: u64,
    ) -> Result<bool> {
        let Some(DeferredEnvelope { id, header, body, authorization }) =
            context.store.deferred_envelopes().find_first(sender)?
        else {
            return Ok(false);
        };
        let envelope = QueuedEnvelope { sequence, sender, header, body, authorization };
        let body = Body::decode(envelope.body.clone());
        let body_kind = body.as_ref().ok().and_then(|body| body.kind.as_ref());
        let Some(list) = resolve_sender_list(context, &envelope, body_kind)? else { return Ok(false) };
        context.store.deferred_envelopes().delete(id)?;
        let task = self.open_envelope(context, sync, envelope, body, find_sender_keys(&list, sender), true)?;
        self.apply_decrypted_messages(context, sync, task.iter().map(DecryptionTask::run).collect())?;
        if context.store.deferred_envelopes().find_first(sender)?.is_none() {
            self.deferred_senders.load(&context.store)?.remove(&sender);
            sync.review_undecryptable_gap(context, sender)?;
        }
        Ok(true)
    }
}

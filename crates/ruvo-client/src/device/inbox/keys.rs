//! Matches Megolm messages with their keys, and keeps those whose key is missing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use ruvo_protocol::{DeviceAddress, GroupAuthorization};
use vodozemac::megolm::ExportedSessionKey;

use super::Inbox;
use crate::crypto::inbound_megolm::{InboundSession, InboundSessionId};
use crate::device::accept;
use crate::device::context::Context;
use crate::device::decryption::{DecryptedMessage, DecryptionTask, read_message_index};
use crate::device::group_admission::GroupAdmission;
use crate::device::sync::{HistorySync, Source};
use crate::store::Store;
use crate::wire::{MegolmCiphertext, MegolmKey, ReplacedSession};
use crate::{GapCause, Result};

/// The sessions that are in use since the pipeline was last empty.
#[derive(Default)]
pub struct KeyCache {
    sessions: BTreeMap<InboundSessionId, Option<InboundSession>>,
    /// For the batch that is being built, each session's key at its first message, with that index.
    batch_keys: BTreeMap<InboundSessionId, (u32, Arc<ExportedSessionKey>)>,
}

enum KeyLookup {
    Found(Arc<ExportedSessionKey>),
    AlreadyDecrypted,
    Missing,
}

impl KeyCache {
    pub fn start_batch(&mut self) {
        self.batch_keys.clear();
    }

    fn load_session(&mut self, store: &Store, id: InboundSessionId) -> Result<&mut Option<InboundSession>> {
        Ok(match self.sessions.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(id.load(store)?),
        })
    }

    fn find_key(&mut self, store: &Store, id: InboundSessionId, message_index: u32) -> Result<KeyLookup> {
        if let Some((_, key)) = self.batch_keys.get(&id).filter(|(key_index, _)| *key_index <= message_index) {
            return Ok(KeyLookup::Found(Arc::clone(key)));
        }
        let Some(session) =
            self.load_session(store, id)?.as_mut().filter(|session| session.first_index <= message_index)
        else {
            return Ok(KeyLookup::Missing);
        };
        let Some(key) = session.ratchet.export_at(message_index).map(Arc::new) else {
            return Ok(KeyLookup::AlreadyDecrypted);
        };
        self.batch_keys.insert(id, (message_index, Arc::clone(&key)));
        Ok(KeyLookup::Found(key))
    }
}

impl Inbox {
    /// Returns the task for a message that can be decrypted. One without a key is kept, and a replay is dropped.
    pub(super) fn prepare_decryption(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        sender: DeviceAddress,
        ciphertext: &MegolmCiphertext,
        authorization: Option<GroupAuthorization>,
    ) -> Result<Option<DecryptionTask>> {
        let session = InboundSessionId { sender, session_id: ciphertext.session_id };
        let ciphertext = ciphertext.ciphertext.clone();
        let Some(message_index) = read_message_index(&ciphertext) else {
            context.report_invalid_envelope(sender, "the Megolm message has no index");
            return sync.open_envelope_gap(context, sender, GapCause::UnknownFormat).map(|()| None);
        };
        match self.keys.find_key(&context.store, session, message_index)? {
            KeyLookup::Found(key) => {
                Ok(Some(DecryptionTask { session, key, message_index, ciphertext, authorization }))
            }
            KeyLookup::AlreadyDecrypted => Ok(None),
            KeyLookup::Missing => {
                keep_undecryptable(context, sync, session, message_index, &ciphertext, authorization).map(|()| None)
            }
        }
    }

    /// Stores a key unless an earlier one is known, and applies the kept messages that it decrypts.
    pub(super) fn install_key(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        sender: DeviceAddress,
        key: &MegolmKey,
    ) -> Result<()> {
        let id = InboundSessionId { sender, session_id: key.session_id };
        let Some(session) = InboundSession::import(key) else {
            context.report_invalid_envelope(sender, "the Megolm key is malformed");
            return Ok(());
        };
        let (first_index, keys) = (session.first_index, &mut self.keys);
        let cached_session = keys.load_session(&context.store, id)?;
        if cached_session.as_ref().is_some_and(|known| known.first_index <= first_index) {
            return Ok(());
        }
        id.save(&context.store, &session, context.relay_time_ms)?;
        if let Some(replaced) = cached_session.replace(session) {
            context.progress.pending_advances.raise_index(id, replaced.ratchet.first_known_index());
        }

        let (session_id, mut next_index) = (key.session_id, i64::from(first_index));
        while let Some((message_index, ciphertext, authorization)) =
            context.store.undecryptable().take_first(id, next_index)?
        {
            next_index = message_index + 1;
            let task = self.prepare_decryption(
                context,
                sync,
                sender,
                &MegolmCiphertext { session_id, ciphertext },
                authorization,
            )?;
            self.apply_decrypted_messages(context, sync, task.iter().map(DecryptionTask::run).collect())?;
        }
        if next_index > i64::from(first_index) && !self.deferred_senders.load(&context.store)?.contains(&sender) {
            sync.review_undecryptable_gap(context, sender)?;
        }
        Ok(())
    }

    /// Discards the undecryptable messages whose operations `sender` has supplied instead of their key. They stay if this
    /// device has more of them, or a key for some, because it may then have lost the key of others.
    pub(super) fn discard_replaced_messages(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        sender: DeviceAddress,
        session: ReplacedSession,
    ) -> Result<()> {
        let id = InboundSessionId { sender, session_id: session.session_id };
        if self.keys.load_session(&context.store, id)?.is_none()
            && context.store.undecryptable().delete_session(id, session.message_count)?
            && !self.deferred_senders.load(&context.store)?.contains(&sender)
        {
            sync.review_undecryptable_gap(context, sender)?;
        }
        Ok(())
    }

    pub(super) fn apply_decrypted_messages(
        &mut self,
        context: &mut Context,
        sync: &mut HistorySync,
        messages: Vec<DecryptedMessage>,
    ) -> Result<()> {
        let (mut supplied_operations, mut admission) = (Vec::with_capacity(messages.len()), GroupAdmission::default());
        for DecryptedMessage { session, message_index, result, key_cutoffs, authorization } in messages {
            if !key_cutoffs.is_empty() {
                sync.store_cutoffs(context, session.sender, &key_cutoffs)?;
            }
            match result {
                Ok(operations) => {
                    context.progress.pending_advances.raise_index(session, message_index.saturating_add(1));
                    admission.collect_operations(
                        context,
                        session.sender,
                        operations,
                        authorization,
                        &mut supplied_operations,
                    )?;
                }
                Err(ciphertext) => {
                    keep_undecryptable(context, sync, session, message_index, &ciphertext, authorization)?
                }
            }
        }
        accept::screen_new_operations(context, &mut supplied_operations)?;
        let operations = accept::authenticate_operations(context, supplied_operations)?;
        sync.apply_operations(context, operations, Source::Mailbox)
    }

    /// Discards the keys of all stored messages. The pipeline must be empty.
    pub(in crate::device) fn advance_ratchets(&mut self, context: &mut Context) -> Result<()> {
        self.keys = KeyCache::default();
        context.progress.pending_advances.advance_ratchets(&context.store, context.relay_time_ms)
    }
}

fn keep_undecryptable(
    context: &mut Context,
    sync: &mut HistorySync,
    session: InboundSessionId,
    message_index: u32,
    ciphertext: &[u8],
    authorization: Option<GroupAuthorization>,
) -> Result<()> {
    context.store.undecryptable().insert(session, message_index, ciphertext, authorization)?;
    sync.open_envelope_gap(context, session.sender, GapCause::Undecryptable)
}

//! Matches Megolm messages with their keys, and keeps those whose key is missing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use ruvo_protocol::DeviceAddress;
use vodozemac::megolm::ExportedSessionKey;

use crate::Result;
use crate::crypto::inbound_megolm::{InboundSession, InboundSessionId};
use crate::device::Device;
use crate::device::decryption::{DecryptedMessage, DecryptionTask, read_message_index};
use crate::store::Store;
use crate::wire::{MegolmCiphertext, MegolmKey};

/// The undecryptable messages that are kept per sending device. Sync recovers the others as well.
const MAX_UNDECRYPTABLE_COUNT: u32 = 4_096;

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

impl Device {
    /// Returns the task for a message that can be decrypted. One without a key is kept, and a replay is dropped.
    pub(super) fn prepare_decryption(
        &mut self,
        sender: DeviceAddress,
        ciphertext: &MegolmCiphertext,
    ) -> Result<Option<DecryptionTask>> {
        let session = InboundSessionId { sender, session_id: ciphertext.session_id };
        let ciphertext = ciphertext.ciphertext.clone();
        let Some(message_index) = read_message_index(&ciphertext) else {
            self.report_invalid_envelope(sender, "the Megolm message has no index");
            return Ok(None);
        };
        match self.session_state.inbox.keys.find_key(&self.store, session, message_index)? {
            KeyLookup::Found(key) => Ok(Some(DecryptionTask { session, key, message_index, ciphertext })),
            KeyLookup::AlreadyDecrypted => Ok(None),
            KeyLookup::Missing => self.keep_undecryptable(session, message_index, &ciphertext).map(|()| None),
        }
    }

    /// Stores a key unless an earlier one is known, and applies the kept messages that it decrypts.
    pub(in crate::device) fn install_key(&mut self, sender: DeviceAddress, key: &MegolmKey) -> Result<()> {
        let id = InboundSessionId { sender, session_id: key.session_id };
        let Some(session) = InboundSession::import(key) else {
            self.report_invalid_envelope(sender, "the Megolm key is malformed");
            return Ok(());
        };
        let (first_index, keys) = (session.first_index, &mut self.session_state.inbox.keys);
        let cached_session = keys.load_session(&self.store, id)?;
        if cached_session.as_ref().is_some_and(|known| known.first_index <= first_index) {
            return Ok(());
        }
        id.save(&self.store, &session, self.relay_time_ms)?;
        if let Some(replaced) = cached_session.replace(session) {
            self.progress.pending_advances.raise_index(id, replaced.ratchet.first_known_index());
        }

        let (account_id, device_index, session_id) = id.bind();
        let mut next_index = i64::from(first_index);
        while let Some((message_index, ciphertext)) = self.store.query_optional(
            "DELETE FROM undecryptable_messages WHERE rowid = (
                 SELECT rowid FROM undecryptable_messages
                 WHERE account_id = ? AND device_index = ? AND session_id = ? AND message_index >= ?
                     AND ciphertext NOT NULL
                 ORDER BY message_index LIMIT 1)
             RETURNING message_index, ciphertext",
            (account_id, device_index, session_id, next_index),
            |row| <(i64, Vec<u8>)>::try_from(row),
        )? {
            next_index = message_index + 1;
            self.report_gap_change();
            let task =
                self.prepare_decryption(sender, &MegolmCiphertext { session_id, ciphertext: ciphertext.into() })?;
            self.apply_decrypted_messages(task.iter().map(DecryptionTask::run).collect())?;
        }
        Ok(())
    }

    pub(super) fn apply_decrypted_messages(&mut self, messages: Vec<DecryptedMessage>) -> Result<()> {
        let mut supplied_operations = Vec::with_capacity(messages.len());
        for DecryptedMessage { session, message_index, result } in messages {
            match result {
                Ok(operations) => {
                    self.progress.pending_advances.raise_index(session, message_index.saturating_add(1));
                    supplied_operations.extend(operations.into_iter().map(|operation| (session.sender, operation)));
                }
                Err(ciphertext) => self.keep_undecryptable(session, message_index, &ciphertext)?,
            }
        }
        self.refresh_author_lists(&supplied_operations)?;
        let operations = self.authenticate_operations(supplied_operations)?;
        self.apply_operations(operations)
    }

    /// Discards the keys of all stored messages. The pipeline must be empty.
    pub(in crate::device) fn advance_ratchets(&mut self) -> Result<()> {
        self.session_state.inbox.keys = KeyCache::default();
        self.progress.pending_advances.advance_ratchets(&self.store, self.relay_time_ms)
    }

    fn keep_undecryptable(&mut self, session: InboundSessionId, message_index: u32, ciphertext: &[u8]) -> Result<()> {
        let (account_id, device_index, session_id) = session.bind();
        // Beyond the limit, one row without a ciphertext, with the IDs 0, stands for all further messages.
        let is_full = self.store.query_value(
            "SELECT CASE WHEN EXISTS (SELECT 1 FROM undecryptable_messages
                 WHERE account_id = ?1 AND device_index = ?2 AND session_id = 0 AND message_index = 0) THEN 1
             ELSE (SELECT count(*) FROM undecryptable_messages WHERE account_id = ?1 AND device_index = ?2) >= ?3 END",
            (account_id, device_index, MAX_UNDECRYPTABLE_COUNT),
        )?;
        let (session_id, message_index, ciphertext) =
            if is_full { (0, 0, None) } else { (session_id, message_index, Some(ciphertext)) };
        self.store.execute(
            "REPLACE INTO undecryptable_messages (account_id, device_index, session_id, message_index, received_at, ciphertext)
             VALUES (?, ?, ?, ?, ?, ?)",
            (account_id, device_index, session_id, message_index, self.progress.sync_clock, ciphertext),
        )?;
        self.session_state.sync.must_review = true;
        self.report_gap_change();
        Ok(())
    }
}

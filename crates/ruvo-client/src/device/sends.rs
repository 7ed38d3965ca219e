//! Encrypted sends, from their creation to their completion.

use std::collections::BTreeMap;

use prost::Message;
use ruvo_protocol::limits::SEND_WINDOW;
use ruvo_protocol::wire::{Recipient, Send, SendResult};
use ruvo_session::Session;

use super::Device;
use crate::Result;
use crate::store::decode_message;
use crate::wire::{Body, CipherSuite, MegolmKey, body};

/// The size of the incomplete sends at which the device stops encrypting.
const MAX_INCOMPLETE_BYTES: usize = 16 << 20;
/// Sync may fill one part in this many of the window, so that it never delays the user's operations by much.
const SYNC_WINDOW_DIVISOR: usize = 4;

/// The sizes of the incomplete sends.
#[derive(Default)]
pub struct SendWindow {
    byte_counts: BTreeMap<u64, usize>,
    total_bytes: usize,
}

impl SendWindow {
    pub fn has_room_for_operation(&self, session: &Session) -> bool {
        self.is_below_limit(session, 1)
    }

    pub fn has_room_for_sync(&self, session: &Session) -> bool {
        self.is_below_limit(session, SYNC_WINDOW_DIVISOR)
    }

    fn is_below_limit(&self, session: &Session, divisor: usize) -> bool {
        session.last_sequence() - session.completed_sequence() < SEND_WINDOW / divisor as u64
            && self.total_bytes < MAX_INCOMPLETE_BYTES / divisor
    }

    fn insert(&mut self, send_sequence: u64, byte_count: usize) {
        self.byte_counts.insert(send_sequence, byte_count);
        self.total_bytes += byte_count;
    }

    fn remove(&mut self, send_sequence: u64) {
        self.total_bytes -= self.byte_counts.remove(&send_sequence).unwrap_or(0);
    }
}

impl Device {
    /// Stores and queues the next send, and returns its sequence. `key` is the Megolm key of its body.
    pub(super) fn queue_send(
        &mut self,
        session: &mut Session,
        recipients: Vec<Recipient>,
        kind: Option<body::Kind>,
        key: Option<&MegolmKey>,
    ) -> Result<u64> {
        self.queue_traced_send(session, recipients, kind, key, 0)
    }

    /// Like [`Self::queue_send`], for a send that an operator can follow by `trace_id`, unless that is 0.
    pub(super) fn queue_traced_send(
        &mut self,
        session: &mut Session,
        recipients: Vec<Recipient>,
        kind: Option<body::Kind>,
        key: Option<&MegolmKey>,
        trace_id: u64,
    ) -> Result<u64> {
        let body = Body { cipher_suite: CipherSuite::OlmMegolmV1.into(), kind };
        let send = Send {
            send_id: self.generate_send_id(),
            trace_id,
            ..session.build_send(recipients, body.encode_to_vec().into())
        };
        let (send_sequence, encoded_send) = (send.send_sequence, send.encode_to_vec());
        self.store.execute(
            "INSERT INTO sends (send_sequence, send_id, session_id, megolm_key, send) VALUES (?, ?, ?, ?, ?)",
            (
                send_sequence,
                send.send_id.cast_signed(),
                key.map(|key| key.session_id),
                key.map(|key| &key.key[..]),
                &encoded_send,
            ),
        )?;
        self.session_state.send_window.insert(send_sequence, encoded_send.len());
        session.queue_send(send)?;
        Ok(send_sequence)
    }

    /// Gives a new session the sends of earlier ones.
    pub(super) fn requeue_sends(&mut self, session: &mut Session) -> Result<()> {
        let sends: Vec<Vec<u8>> =
            self.store.query_all("SELECT send FROM sends ORDER BY send_sequence", (), |row| row.get(0))?;
        for encoded_send in sends {
            let byte_count = encoded_send.len();
            let send: Send = decode_message("send", encoded_send)?;
            self.session_state.send_window.insert(send.send_sequence, byte_count);
            session.queue_send(send)?;
        }
        Ok(())
    }

    pub(super) fn handle_send_completion(
        &mut self,
        session: &Session,
        send_sequence: u64,
        result: SendResult,
    ) -> Result<()> {
        self.session_state.send_window.remove(send_sequence);
        let is_out_of_order = send_sequence > session.completed_sequence();
        if is_out_of_order || result != SendResult::default() {
            let sql = "SELECT send FROM sends WHERE send_sequence = ?";
            let send: Send = decode_message("send", self.store.query_value(sql, [send_sequence])?)?;
            self.plan_backfills(&send, &result)?;
            // Until the earlier sends complete, a new session needs this one's sequence and IDs.
            let identifiers = Send { recipients: Vec::new(), body: Default::default(), ..send };
            let sql = "UPDATE sends SET send = ?, megolm_key = NULL WHERE send_sequence = ?";
            self.store.execute(sql, (identifiers.encode_to_vec(), send_sequence))?;
        }
        self.complete_outbox_entry(send_sequence, result.refusal)
    }

    /// Deletes the sends that are complete along with all earlier ones.
    pub(super) fn confirm_sends(&mut self, session: &mut Session) -> Result<()> {
        let sequence = session.completed_sequence();
        if sequence > self.progress.incarnation.confirmed_sequence {
            let send_id: i64 =
                self.store.query_value("SELECT send_id FROM sends WHERE send_sequence = ?", [sequence])?;
            self.store.execute("DELETE FROM sends WHERE send_sequence <= ?", [sequence])?;
            self.progress.incarnation.confirmed_sequence = sequence;
            self.progress.incarnation.confirmed_send_id = send_id.cast_unsigned();
            session.confirm_sends(sequence);
        }
        Ok(())
    }
}

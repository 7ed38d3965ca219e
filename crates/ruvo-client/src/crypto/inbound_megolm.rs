//! Other devices' Megolm sessions.
//!
//! A mailbox delivers a sender's envelopes in order, so the stored ratchet advances past each applied message. The
//! store thus holds no key for ciphertext that the device has already decrypted.

use std::collections::BTreeMap;

use ruvo_protocol::DeviceAddress;
use serde::{Deserialize, Serialize};
use vodozemac::megolm::{InboundGroupSession, SessionConfig, SessionKey};

use super::outbound_megolm::MAX_SESSION_AGE_MS;
use crate::Result;
use crate::store::{SecretBytes, Store, decode_json, encode_json};
use crate::wire::MegolmKey;

/// Well beyond the time for which a sender uses a session.
const KEY_LIFETIME_MS: u64 = 4 * MAX_SESSION_AGE_MS;

/// Names a session. Its ID is scoped to the device that sent its key, so no device can claim another's session.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InboundSessionId {
    pub sender: DeviceAddress,
    pub session_id: i64,
}

/// The index to which each stored ratchet must still advance. A catch-up commits only these, because advancing a
/// ratchet costs as much as decrypting a message.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(InboundSessionId, u32)>", into = "Vec<(InboundSessionId, u32)>")]
pub struct PendingAdvances(BTreeMap<InboundSessionId, u32>);

/// A loaded session.
pub struct InboundSession {
    /// The message index of the earliest key received. Messages from here to the ratchet's index are replays.
    pub first_index: u32,
    pub ratchet: InboundGroupSession,
}

impl InboundSessionId {
    pub fn load(self, store: &Store) -> Result<Option<InboundSession>> {
        let row: Option<(u32, SecretBytes)> = store.query_optional(
            "SELECT first_index, state FROM inbound_megolm_sessions
             WHERE account_id = ? AND device_index = ? AND session_id = ?",
            self.bind(),
            |row| row.try_into(),
        )?;
        let Some((first_index, state)) = row else { return Ok(None) };
        let ratchet = InboundGroupSession::from_pickle(decode_json("inbound Megolm session", &state)?);
        Ok(Some(InboundSession { first_index, ratchet }))
    }

    /// `relay_time_ms` is 0 before the first connection, and then leaves the time of last use unchanged.
    pub fn save(self, store: &Store, session: &InboundSession, relay_time_ms: u64) -> Result<()> {
        let (account_id, device_index, session_id) = self.bind();
        store.execute(
            "INSERT INTO inbound_megolm_sessions (account_id, device_index, session_id, first_index, used_at_ms, state)
             VALUES (?, ?, ?, ?, ?, ?)
             ON CONFLICT DO UPDATE SET first_index = ?4, used_at_ms = max(used_at_ms, ?5), state = ?6",
            (
                account_id,
                device_index,
                session_id,
                session.first_index,
                relay_time_ms,
                encode_json(&session.ratchet.pickle()),
            ),
        )?;
        Ok(())
    }

    /// Returns the three parameters that select the session's rows.
    pub fn bind(self) -> ([u8; 16], u32, i64) {
        (self.sender.account_id.0, self.sender.device_index.0, self.session_id)
    }
}

impl InboundSession {
    /// Returns `None` if the key is malformed or its signature is invalid.
    pub fn import(key: &MegolmKey) -> Option<Self> {
        let ratchet = InboundGroupSession::new(&SessionKey::from_bytes(&key.key).ok()?, SessionConfig::version_1());
        Some(Self { first_index: ratchet.first_known_index(), ratchet })
    }
}

impl PendingAdvances {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records that the messages of session `id` before `index` are stored.
    pub fn raise_index(&mut self, id: InboundSessionId, index: u32) {
        let next_index = self.0.entry(id).or_default();
        *next_index = index.max(*next_index);
    }

    /// Discards the keys of those messages.
    pub fn advance_ratchets(&mut self, store: &Store, relay_time_ms: u64) -> Result<()> {
        for (id, next_index) in std::mem::take(&mut self.0) {
            if let Some(mut session) = id.load(store)? {
                session.ratchet.advance_to(next_index);
                id.save(store, &session, relay_time_ms)?;
            }
        }
        Ok(())
    }
}

// The keys of a JSON object can only be strings.
impl From<Vec<(InboundSessionId, u32)>> for PendingAdvances {
    fn from(entries: Vec<(InboundSessionId, u32)>) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl From<PendingAdvances> for Vec<(InboundSessionId, u32)> {
    fn from(advances: PendingAdvances) -> Self {
        advances.0.into_iter().collect()
    }
}

/// Deletes the sessions that their senders no longer use. The mailbox must be empty.
///
/// Age alone does not show that, because a sender may upload what it has encrypted after any time offline. It uploads in
/// order, so a session ends only once the sender has used a much later one, which has ended as well.
pub fn delete_expired_sessions(store: &Store, relay_time_ms: u64) -> Result<()> {
    let sql = "DELETE FROM inbound_megolm_sessions AS expired WHERE used_at_ms < ?1 - ?2 AND EXISTS (
        SELECT 1 FROM inbound_megolm_sessions
        WHERE account_id = expired.account_id AND device_index = expired.device_index
            AND used_at_ms BETWEEN expired.used_at_ms + ?2 AND ?1)";
    store.execute(sql, (relay_time_ms.saturating_sub(MAX_SESSION_AGE_MS), KEY_LIFETIME_MS)).map(drop)
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::{AccountId, DeviceIndex};
    use vodozemac::megolm::GroupSession;

    use super::*;
    use crate::store::tests::create_store;

    #[test]
    fn session_expires_only_after_its_sender_has_used_a_much_later_one() {
        let (store, _directory) = create_store();
        let save_session = |device_index, session_id, used_at_ms| {
            let sender = DeviceAddress { account_id: AccountId([1; 16]), device_index: DeviceIndex(device_index) };
            let key = GroupSession::new(SessionConfig::version_1()).session_key().to_bytes().into();
            let id = InboundSessionId { sender, session_id };
            id.save(&store, &InboundSession::import(&MegolmKey { session_id, key }).unwrap(), used_at_ms).unwrap();
            id
        };
        let return_time_ms = 3 * KEY_LIFETIME_MS;
        let ids = [save_session(1, 1, 1), save_session(2, 1, 1), save_session(2, 2, return_time_ms)];
        let expire_sessions = |relay_time_ms| {
            delete_expired_sessions(&store, relay_time_ms).unwrap();
            ids.map(|id| id.load(&store).unwrap().is_some())
        };
        assert_eq!(expire_sessions(return_time_ms), [true; 3]);
        assert_eq!(expire_sessions(return_time_ms + MAX_SESSION_AGE_MS), [true, false, true]);
    }
}

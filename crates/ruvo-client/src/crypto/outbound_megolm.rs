//! This device's Megolm sessions, and which devices have their keys.
//!
//! A session belongs to one set of accounts, its audience. Adding or removing a member therefore selects another
//! session, and a key never reaches an account that may not read everything that the session encrypts.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::{AccountId, DeviceAddress};
use sha2::{Digest, Sha256};
use vodozemac::megolm::{GroupSession, SessionConfig};
use zeroize::Zeroizing;

use crate::Result;
use crate::store::{SecretBytes, Store, bind_address, decode_json, encode_json, read_address};
use crate::wire::{MegolmCiphertext, MegolmKey};

/// With [`MAX_MESSAGE_COUNT`], bounds what a stolen key decrypts.
pub const MAX_SESSION_AGE_MS: u64 = 7 * 24 * 3_600_000;
const MAX_MESSAGE_COUNT: u32 = 10_000;

/// A loaded session. The caller saves it in the transaction that stores its ciphertexts.
pub struct OutboundSession {
    id: i64,
    ratchet: GroupSession,
    key_holders: BTreeSet<DeviceAddress>,
}

impl OutboundSession {
    /// Loads the session of `audience`, which must be sorted, or starts one if it is missing or due for rotation.
    pub fn load_or_create(store: &Store, audience: &[AccountId], relay_time_ms: u64) -> Result<Self> {
        let audience_hash: [u8; 32] =
            audience.iter().fold(Sha256::new(), |hash, account_id| hash.chain_update(account_id.0)).finalize().into();
        let oldest_time_ms = relay_time_ms.saturating_sub(MAX_SESSION_AGE_MS);
        // A later session was created while the relay's clocks were ahead.
        let newest_time_ms = relay_time_ms.saturating_add(MAX_SESSION_AGE_MS);
        let row: Option<(i64, SecretBytes)> = store.query_optional(
            "SELECT id, state FROM outbound_megolm_sessions WHERE audience_hash = ? AND created_at_ms BETWEEN ? AND ?",
            (audience_hash, oldest_time_ms, newest_time_ms),
            |row| row.try_into(),
        )?;
        if let Some((id, state)) = row {
            let ratchet = GroupSession::from_pickle(decode_json("outbound Megolm session", &state)?);
            let sql = "SELECT account_id, device_index FROM megolm_key_shares WHERE session_id = ? AND NOT is_lost";
            let session = Self { id, ratchet, key_holders: store.query_all(sql, [id], read_address)? };
            if !session.is_exhausted() {
                return Ok(session);
            }
        }
        store.execute(
            "DELETE FROM outbound_megolm_sessions WHERE audience_hash = ? OR created_at_ms < ?",
            (audience_hash, oldest_time_ms),
        )?;
        let ratchet = GroupSession::new(SessionConfig::version_1());
        let session = Self { id: rand::random(), ratchet, key_holders: BTreeSet::new() };
        store.execute(
            "INSERT INTO outbound_megolm_sessions (id, audience_hash, created_at_ms, state) VALUES (?, ?, ?, ?)",
            (session.id, audience_hash, relay_time_ms, encode_json(&session.ratchet.pickle())),
        )?;
        Ok(session)
    }

    pub fn id(&self) -> i64 {
        self.id
    }

    pub fn is_exhausted(&self) -> bool {
        self.ratchet.message_index() >= MAX_MESSAGE_COUNT
    }

    /// Whether `device` had been sent the key when the session was loaded.
    pub fn has_key(&self, device: DeviceAddress) -> bool {
        self.key_holders.contains(&device)
    }

    /// Returns the key that decrypts the next message and all later ones.
    pub fn export_key(&self) -> MegolmKey {
        MegolmKey { session_id: self.id, key: Bytes::from_owner(Zeroizing::new(self.ratchet.session_key().to_bytes())) }
    }

    pub fn encrypt(&mut self, plaintext: &[u8]) -> MegolmCiphertext {
        MegolmCiphertext { session_id: self.id, ciphertext: self.ratchet.encrypt(plaintext).to_bytes().into() }
    }

    pub fn save(&self, store: &Store) -> Result<()> {
        let sql = "UPDATE outbound_megolm_sessions SET state = ? WHERE id = ?";
        store.execute(sql, (encode_json(&self.ratchet.pickle()), self.id)).map(drop)
    }
}

/// Records that `device` was sent a key of the session, if the session is still in use.
pub fn record_key_share(store: &Store, session_id: i64, device: DeviceAddress) -> Result<()> {
    let sql = "REPLACE INTO megolm_key_shares (account_id, device_index, session_id)
               SELECT ?, ?, id FROM outbound_megolm_sessions WHERE id = ?";
    store.execute(sql, (device.account_id.0, device.device_index.0, session_id)).map(drop)
}

/// Makes the next message of each session carry its key to `device` again.
pub fn mark_keys_lost(store: &Store, device: DeviceAddress) -> Result<()> {
    let sql = "UPDATE megolm_key_shares SET is_lost = 1 WHERE account_id = ? AND device_index = ?";
    store.execute(sql, bind_address(device)).map(drop)
}

/// Ends every session whose key was ever sent to `device`.
pub fn delete_sessions_shared_with(store: &Store, device: DeviceAddress) -> Result<()> {
    let sql = "DELETE FROM outbound_megolm_sessions
               WHERE id IN (SELECT session_id FROM megolm_key_shares WHERE account_id = ? AND device_index = ?)";
    store.execute(sql, bind_address(device)).map(drop)
}

pub fn delete_session(store: &Store, session_id: i64) -> Result<()> {
    store.execute("DELETE FROM outbound_megolm_sessions WHERE id = ?", [session_id]).map(drop)
}

pub fn delete_all_sessions(store: &Store) -> Result<()> {
    store.execute("DELETE FROM outbound_megolm_sessions", ()).map(drop)
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::DeviceIndex;

    use super::*;
    use crate::store::tests::create_store;

    #[test]
    fn session_rotates_on_audience_change_revocation_and_age() {
        let (store, _directory) = create_store();
        let audience = [AccountId([1; 16]), AccountId([2; 16])];
        let device = DeviceAddress { account_id: audience[1], device_index: DeviceIndex(1) };
        let load_session = |audience, time_ms| OutboundSession::load_or_create(&store, audience, time_ms).unwrap();

        let session = load_session(&audience, 0);
        record_key_share(&store, session.id, device).unwrap();
        assert!(load_session(&audience, 1).has_key(device));
        assert_ne!(load_session(&audience[..1], 1).id, session.id);

        // A device that reported its keys as lost may still have them.
        mark_keys_lost(&store, device).unwrap();
        assert!(!load_session(&audience, 1).has_key(device));
        delete_sessions_shared_with(&store, device).unwrap();
        let next_id = load_session(&audience, 1).id;
        assert_ne!(next_id, session.id);
        let future_id = load_session(&audience, MAX_SESSION_AGE_MS + 2).id;
        assert_ne!(future_id, next_id);
        assert_ne!(load_session(&audience, 1).id, future_id, "the relay's clocks were corrected");
    }
}

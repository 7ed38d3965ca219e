//! This device's Megolm sessions, and which devices have their keys.
//!
//! A session belongs to one set of accounts, its audience, which can only grow. A group's new member gets the key from the next
//! message on, and a removal selects another session. A key thus never decrypts what its account may not read.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use ruvo_history::ConversationId;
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
    /// Whether it has a smaller audience in the store, which [`Self::save`] replaces.
    is_extended: bool,
}

/// The accounts that may read a message, in ascending order.
#[derive(Clone, Copy)]
pub struct Audience<'a> {
    pub account_ids: &'a [AccountId],
    /// Set if they are the readers of this group's operation. They may then continue a session of its earlier readers.
    pub group_id: Option<ConversationId>,
}

impl Audience<'_> {
    fn compute_hash(self) -> [u8; 32] {
        self.account_ids
            .iter()
            .fold(Sha256::new(), |hash, account_id| hash.chain_update(account_id.0))
            .finalize()
            .into()
    }

    /// Whether it has each of the concatenated `account_ids`, which are in ascending order.
    fn includes(self, account_ids: &[u8]) -> bool {
        let mut own_ids = self.account_ids.iter();
        account_ids.chunks(size_of::<AccountId>()).all(|id| own_ids.any(|own_id| own_id.0 == id))
    }
}

impl OutboundSession {
    /// Loads the session of `audience`, or else its group's largest one whose audience it includes. Starts one if those are
    /// missing or due for rotation.
    pub fn load_or_create(store: &Store, audience: Audience<'_>, relay_time_ms: u64) -> Result<Self> {
        let audience_hash = audience.compute_hash();
        let oldest_time_ms = relay_time_ms.saturating_sub(MAX_SESSION_AGE_MS);
        // A later session was created while the relay's clocks were ahead.
        let time_range = oldest_time_ms..=relay_time_ms.saturating_add(MAX_SESSION_AGE_MS);
        let sql = "SELECT id FROM outbound_megolm_sessions WHERE audience_hash = ?";
        if let Some(id) = store.query_optional(sql, [audience_hash], |row| row.get(0))? {
            if let Some(session) = Self::load(store, id, &time_range)? {
                return Ok(session);
            }
        } else if let Some(id) = find_smaller_session(store, audience)?
            && let Some(session) = Self::load(store, id, &time_range)?
        {
            return Ok(Self { is_extended: true, ..session });
        }
        store.execute(
            "DELETE FROM outbound_megolm_sessions WHERE audience_hash = ? OR created_at_ms < ?",
            (audience_hash, oldest_time_ms),
        )?;
        let ratchet = GroupSession::new(SessionConfig::version_1());
        let session = Self { id: rand::random(), ratchet, key_holders: BTreeSet::new(), is_extended: false };
        store.execute(
            "INSERT INTO outbound_megolm_sessions (id, audience_hash, created_at_ms, state) VALUES (?, ?, ?, ?)",
            (session.id, audience_hash, relay_time_ms, encode_json(&session.ratchet.pickle())),
        )?;
        Ok(session)
    }

    /// Returns `None` if the session `id` is exhausted, or was created outside `time_range`.
    fn load(store: &Store, id: i64, time_range: &RangeInclusive<u64>) -> Result<Option<Self>> {
        let sql = "SELECT state FROM outbound_megolm_sessions WHERE id = ? AND created_at_ms BETWEEN ? AND ?";
        let state: Option<SecretBytes> =
            store.query_optional(sql, (id, time_range.start(), time_range.end()), |row| row.get(0))?;
        let Some(state) = state else { return Ok(None) };
        let ratchet = GroupSession::from_pickle(decode_json("outbound Megolm session", &state)?);
        let sql = "SELECT account_id, device_index FROM megolm_key_shares WHERE session_id = ? AND NOT is_lost";
        let session = Self { id, ratchet, key_holders: store.query_all(sql, [id], read_address)?, is_extended: false };
        Ok(Some(session).filter(|session| !session.is_exhausted()))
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

    /// `audience` is the one for which it was loaded.
    pub fn save(&self, store: &Store, audience: Audience<'_>) -> Result<()> {
        let sql = "UPDATE outbound_megolm_sessions SET state = ? WHERE id = ?";
        store.execute(sql, (encode_json(&self.ratchet.pickle()), self.id))?;
        if self.is_extended {
            let sql = "UPDATE outbound_megolm_sessions SET audience_hash = ? WHERE id = ?";
            store.execute(sql, (audience.compute_hash(), self.id))?;
            store.execute("DELETE FROM megolm_audiences WHERE session_id = ?", [self.id])?;
        }
        let Some(group_id) = audience.group_id else { return Ok(()) };
        let account_ids: Vec<_> = audience.account_ids.iter().map(|account_id| account_id.0).collect();
        let sql = "INSERT OR IGNORE INTO megolm_audiences (conversation_id, session_id, account_ids)
                   SELECT ?, id, ? FROM outbound_megolm_sessions WHERE id = ?";
        store.execute(sql, (group_id.0, account_ids.as_flattened(), self.id)).map(drop)
    }
}

/// Returns the largest session of the group of `audience` that has no other account.
fn find_smaller_session(store: &Store, audience: Audience<'_>) -> Result<Option<i64>> {
    let Some(group_id) = audience.group_id else { return Ok(None) };
    let sql = "SELECT session_id, account_ids FROM megolm_audiences WHERE conversation_id = ?";
    let sessions: Vec<Option<(usize, i64)>> = store.query_all(sql, [group_id.0], |row| {
        let (id, account_ids): (i64, Vec<u8>) = row.try_into()?;
        Ok(audience.includes(&account_ids).then_some((account_ids.len(), id)))
    })?;
    Ok(sessions.into_iter().flatten().max().map(|(_, id)| id))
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
        let load_session = |account_ids, time_ms| {
            OutboundSession::load_or_create(&store, Audience { account_ids, group_id: None }, time_ms).unwrap()
        };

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

    #[test]
    fn only_a_larger_audience_of_the_same_group_continues_a_session() {
        let (store, _directory) = create_store();
        let use_session = |id_bytes: &[u8], group_byte: Option<u8>| {
            let account_ids = &Vec::from_iter(id_bytes.iter().map(|&byte| AccountId([byte; 16])));
            let audience = Audience { account_ids, group_id: group_byte.map(|byte| ConversationId([byte; 16])) };
            let session = OutboundSession::load_or_create(&store, audience, 0).unwrap();
            session.save(&store, audience).unwrap();
            session.id
        };
        let id = use_session(&[1, 3], Some(1));
        let other_ids =
            [use_session(&[1, 3, 4], None), use_session(&[1, 3, 5], Some(2)), use_session(&[1, 2], Some(1))];
        assert!(!other_ids.contains(&id));
        assert_eq!(use_session(&[0, 1, 3, 6], Some(1)), id);
        assert_eq!(use_session(&[0, 1, 3, 6], None), id);
        // The new members have its key, so it serves no audience without them.
        assert_ne!(use_session(&[1, 3], Some(1)), id);
        assert_ne!(use_session(&[0, 1, 3, 7], Some(1)), id);
    }
}

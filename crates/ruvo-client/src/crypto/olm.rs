//! Olm sessions: the authenticated channels between two devices that carry Megolm keys and sync messages.

use prost::Message;
use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::Prekey;
use vodozemac::Curve25519PublicKey;
use vodozemac::olm::{OlmMessage, PreKeyMessage, Session, SessionConfig};
use zeroize::Zeroizing;

use super::identity::{Identity, PublicKeys, verify_prekey};
use crate::Result;
use crate::store::{SecretBytes, Store, bind_address, decode_json, encode_json};
use crate::wire::{DeliveryReceipt, DeviceMessage, OlmCiphertext, device_message};

/// The sessions kept per peer besides those to which it may still switch. Beyond it, the least recently used is deleted.
const MAX_EVICTABLE_SESSION_COUNT: usize = 8;
/// The sessions with one peer from which [`OlmChannel::rotate_session`] has no effect.
const MAX_ROTATED_SESSION_COUNT: usize = 64;

/// A plaintext, the advanced session, and the session's row unless it is new.
type Decrypted = (Vec<u8>, Session, Option<i64>);

/// The stored sessions between this device and one peer.
pub struct OlmChannel<'a> {
    pub store: &'a Store,
    pub own_address: DeviceAddress,
    pub peer: DeviceAddress,
}

/// One encryption, apart from the store.
pub struct EncryptionJob {
    id: i64,
    state: SecretBytes,
    plaintext: DeviceMessage,
}

/// A ciphertext, with the advanced state of the session in the row `id`.
pub struct Encrypted {
    id: i64,
    state: SecretBytes,
    ciphertext: OlmCiphertext,
}

impl EncryptionJob {
    /// Returns `None` if the peer has sent a weak ratchet key.
    pub fn run(&self) -> Result<Option<Encrypted>> {
        let mut session = decode_session(&self.state)?;
        let Ok(message) = session.encrypt(Zeroizing::new(self.plaintext.encode_to_vec())) else { return Ok(None) };
        let (message_type, ciphertext) = message.to_parts();
        let ciphertext = OlmCiphertext { message_type: message_type as u32, ciphertext: ciphertext.into() };
        Ok(Some(Encrypted { id: self.id, state: encode_session(&session), ciphertext }))
    }
}

impl OlmChannel<'_> {
    pub fn can_encrypt(&self) -> Result<bool> {
        self.store.query_value(
            "SELECT EXISTS (SELECT 1 FROM olm_sessions WHERE account_id = ? AND device_index = ? AND NOT is_retired)",
            bind_address(self.peer),
        )
    }

    /// Stores the result of [`start_session`], and returns whether there is one.
    pub fn add_session(&self, identity: &Identity, state: Option<SecretBytes>) -> Result<bool> {
        state.map_or(Ok(false), |state| self.insert_session(identity, state).map(|()| true))
    }

    /// Makes the existing sessions decrypt only, so that the next message to the peer starts a new one.
    pub fn retire_sessions(&self) -> Result<()> {
        retire_sessions(self.store, self.peer)
    }

    /// Like [`Self::retire_sessions`], unless the peer has left too many sessions unanswered, which cannot be evicted.
    pub fn rotate_session(&self, identity: &Identity) -> Result<()> {
        if self.evict_sessions(identity)? < MAX_ROTATED_SESSION_COUNT { self.retire_sessions() } else { Ok(()) }
    }

    /// Encrypts with the most recently used session. Returns `None` if there is no usable one.
    pub fn encrypt(&self, kind: impl Into<Option<device_message::Kind>>) -> Result<Option<OlmCiphertext>> {
        let Some(job) = self.prepare_encryption(kind)? else { return Ok(None) };
        self.complete_encryption(job.run()?)
    }

    /// The first of the three steps of [`Self::encrypt`].
    pub fn prepare_encryption(&self, kind: impl Into<Option<device_message::Kind>>) -> Result<Option<EncryptionJob>> {
        let row = self.store.query_optional(
            "SELECT id, state FROM olm_sessions WHERE account_id = ? AND device_index = ? AND NOT is_retired
             ORDER BY use_order DESC LIMIT 1",
            bind_address(self.peer),
            |row| row.try_into(),
        )?;
        let plaintext = DeviceMessage { route: encode_route(self.own_address, self.peer).into(), kind: kind.into() };
        Ok(row.map(|(id, state)| EncryptionJob { id, state, plaintext }))
    }

    pub fn complete_encryption(&self, encrypted: Option<Encrypted>) -> Result<Option<OlmCiphertext>> {
        let Some(Encrypted { id, state, ciphertext }) = encrypted else { return self.retire_sessions().map(|()| None) };
        self.update_session(id, state).map(|()| Some(ciphertext))
    }

    /// Returns the message if the peer encrypted it for this device and it was not decrypted before. A message that
    /// starts a session consumes a one-time key, and `identity` is then saved.
    pub fn decrypt(
        &self,
        identity: &mut Identity,
        peer_keys: &PublicKeys,
        ciphertext: &OlmCiphertext,
    ) -> Result<Option<DeviceMessage>> {
        let Some((plaintext, session, id)) = self.decrypt_message(identity, peer_keys, ciphertext)? else {
            return Ok(None);
        };
        match id {
            Some(id) => self.update_session(id, encode_session(&session))?,
            None => identity.save(self.store).and_then(|()| self.insert_session(identity, encode_session(&session)))?,
        }
        Ok(self.parse_plaintext(plaintext))
    }

    /// Like [`Self::decrypt`], but stores nothing, so that the message decrypts again.
    pub fn peek(&self, peer_keys: &PublicKeys, ciphertext: &OlmCiphertext) -> Result<Option<DeviceMessage>> {
        let result = self.decrypt_message(&mut Identity::load(self.store)?, peer_keys, ciphertext)?;
        Ok(result.and_then(|(plaintext, ..)| self.parse_plaintext(plaintext)))
    }

    /// Like [`Self::decrypt`] for a delivery receipt in a stored session. Any other message is left to decrypt again.
    pub fn decrypt_receipt(&self, ciphertext: &OlmCiphertext) -> Result<Option<DeliveryReceipt>> {
        if let Some((plaintext, session, Some(id))) = self.decrypt_in_session(ciphertext, |_| None)?
            && let Some(device_message::Kind::DeliveryReceipt(receipt)) =
                self.parse_plaintext(plaintext).and_then(|message| message.kind)
        {
            return self.update_session(id, encode_session(&session)).map(|()| Some(receipt));
        }
        Ok(None)
    }

    fn parse_plaintext(&self, plaintext: Vec<u8>) -> Option<DeviceMessage> {
        let message = DeviceMessage::decode(bytes::Bytes::from_owner(Zeroizing::new(plaintext))).ok();
        message.filter(|message| message.route == encode_route(self.peer, self.own_address))
    }

    fn decrypt_message(
        &self,
        identity: &mut Identity,
        peer_keys: &PublicKeys,
        ciphertext: &OlmCiphertext,
    ) -> Result<Option<Decrypted>> {
        self.decrypt_in_session(ciphertext, |message| {
            let identity_key = Curve25519PublicKey::from_bytes(peer_keys.identity_key);
            let result = identity.account.create_inbound_session(SessionConfig::version_1(), identity_key, message);
            result.ok().map(|result| (result.plaintext, result.session, None))
        })
    }

    /// Tries the stored sessions, and calls `start_session` for a prekey message that belongs to none.
    fn decrypt_in_session(
        &self,
        ciphertext: &OlmCiphertext,
        start_session: impl FnOnce(&PreKeyMessage) -> Option<Decrypted>,
    ) -> Result<Option<Decrypted>> {
        let Ok(message) = &OlmMessage::from_parts(ciphertext.message_type as usize, &ciphertext.ciphertext) else {
            return Ok(None);
        };
        for (id, state) in self.load_states()? {
            let mut session = decode_session(&state)?;
            if matches!(message, OlmMessage::PreKey(message) if message.session_keys() != session.session_keys()) {
                continue;
            }
            match session.decrypt(message) {
                Ok(plaintext) => return Ok(Some((plaintext, session, Some(id)))),
                // A fallback key would accept the replay as a new session.
                Err(_) if matches!(message, OlmMessage::PreKey(_)) => return Ok(None),
                Err(_) => {}
            }
        }
        let OlmMessage::PreKey(message) = message else { return Ok(None) };
        Ok(start_session(message))
    }

    /// Returns the ID and the encoded state of each session, the most recently used first.
    fn load_states(&self) -> Result<Vec<(i64, SecretBytes)>> {
        self.store.query_all(
            "SELECT id, state FROM olm_sessions WHERE account_id = ? AND device_index = ? ORDER BY use_order DESC",
            bind_address(self.peer),
            |row| row.try_into(),
        )
    }

    fn insert_session(&self, identity: &Identity, state: SecretBytes) -> Result<()> {
        let ((account_id, device_index), use_order) = (bind_address(self.peer), self.find_next_use_order()?);
        self.store.execute(
            "INSERT INTO olm_sessions (account_id, device_index, use_order, state) VALUES (?, ?, ?, ?)",
            (account_id, device_index, use_order, state),
        )?;
        // Each session has its own order, so a lower one rules out an excess.
        if use_order > MAX_EVICTABLE_SESSION_COUNT as i64 { self.evict_sessions(identity).map(drop) } else { Ok(()) }
    }

    /// Deletes sessions in which the peer can no longer send, and returns the number of the others.
    ///
    /// The peer sends in the session that it used last, and may stop reading its mailbox anywhere. So an unanswered
    /// session stays until the peer answers one that this device started later, and until then displaces no other.
    fn evict_sessions(&self, identity: &Identity) -> Result<usize> {
        let states = self.load_states()?;
        if states.len() <= MAX_EVICTABLE_SESSION_COUNT {
            return Ok(states.len());
        }
        let sessions = states.iter().map(|(id, state)| Ok((*id, decode_session(state)?)));
        let sessions = sessions.collect::<Result<Vec<_>>>()?;
        let is_own = |session: &Session| session.session_keys().identity_key == identity.account.curve25519_key();
        let answered_sessions = sessions.iter().filter(|(_, it)| is_own(it) && it.has_received_message());
        let last_answered_id = answered_sessions.map(|(id, _)| *id).max().unwrap_or(0);
        let evictable_sessions = sessions.iter().filter(|(id, it)| it.has_received_message() || *id < last_answered_id);
        let mut session_count = sessions.len();
        for (id, _) in evictable_sessions.skip(MAX_EVICTABLE_SESSION_COUNT) {
            session_count -= self.store.execute("DELETE FROM olm_sessions WHERE id = ?", [id])?;
        }
        Ok(session_count)
    }

    fn update_session(&self, id: i64, state: SecretBytes) -> Result<()> {
        let parameters = (state, self.find_next_use_order()?, id);
        self.store.execute("UPDATE olm_sessions SET state = ?, use_order = ? WHERE id = ?", parameters).map(drop)
    }

    fn find_next_use_order(&self) -> Result<i64> {
        self.store.query_value(
            "SELECT coalesce(max(use_order), 0) + 1 FROM olm_sessions WHERE account_id = ? AND device_index = ?",
            bind_address(self.peer),
        )
    }
}

/// Returns the state of a new session with a claimed prekey, or `None` if the peer did not sign it or it is a weak key.
pub fn start_session(identity: &Identity, peer_keys: &PublicKeys, prekey: &Prekey) -> Option<SecretBytes> {
    let (identity_key, prekey) =
        (Curve25519PublicKey::from_bytes(peer_keys.identity_key), verify_prekey(peer_keys, prekey)?);
    let session = identity.account.create_outbound_session(SessionConfig::version_1(), identity_key, prekey).ok()?;
    Some(encode_session(&session))
}

/// Makes the sessions with `peer` decrypt only.
pub fn retire_sessions(store: &Store, peer: DeviceAddress) -> Result<()> {
    let sql = "UPDATE olm_sessions SET is_retired = 1 WHERE account_id = ? AND device_index = ?";
    store.execute(sql, bind_address(peer)).map(drop)
}

/// Returns the sender's identity key, if `ciphertext` starts a session.
pub fn read_identity_key(ciphertext: &OlmCiphertext) -> Option<[u8; 32]> {
    let is_prekey_message = ciphertext.message_type == 0;
    let message = is_prekey_message.then(|| PreKeyMessage::from_bytes(&ciphertext.ciphertext).ok())??;
    Some(message.identity_key().to_bytes())
}

/// Makes every session decrypt only. A restored store would otherwise reuse message keys.
pub fn retire_all_sessions(store: &Store) -> Result<()> {
    store.execute("UPDATE olm_sessions SET is_retired = 1", ()).map(drop)
}

fn encode_session(session: &Session) -> SecretBytes {
    encode_json(&session.pickle())
}

fn decode_session(state: &[u8]) -> Result<Session> {
    decode_json("Olm session", state).map(Session::from_pickle)
}

fn encode_route(sender: DeviceAddress, recipient: DeviceAddress) -> Vec<u8> {
    let encode_address =
        |address: DeviceAddress| [&address.account_id.0[..], &address.device_index.0.to_be_bytes()].concat();
    [encode_address(sender), encode_address(recipient)].concat()
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::{AccountId, DeviceIndex};

    use super::*;
    use crate::store::tests::create_store;
    use crate::wire::MegolmKey;

    fn build_address(seed: u8) -> DeviceAddress {
        DeviceAddress { account_id: AccountId([seed; 16]), device_index: DeviceIndex(1) }
    }

    #[test]
    fn message_decrypts_once_and_only_on_its_route() {
        let ((sender_store, _sender_directory), (recipient_store, _recipient_directory)) =
            (create_store(), create_store());
        let (sender, mut recipient) = (Identity::generate(0), Identity::generate(0));
        let outbound = OlmChannel { store: &sender_store, own_address: build_address(1), peer: build_address(2) };
        let inbound = OlmChannel { store: &recipient_store, own_address: build_address(2), peer: build_address(1) };
        assert!(
            !outbound
                .add_session(&sender, start_session(&sender, &recipient.public_keys(), &sender.sign_fallback_key()))
                .unwrap()
        );
        assert!(
            outbound
                .add_session(&sender, start_session(&sender, &recipient.public_keys(), &recipient.sign_fallback_key()))
                .unwrap()
        );
        let encrypt_key = || outbound.encrypt(device_message::Kind::MegolmKey(MegolmKey::default())).unwrap();

        let ciphertext = encrypt_key().unwrap();
        assert!(inbound.decrypt(&mut recipient, &sender.public_keys(), &ciphertext).unwrap().is_some());
        assert!(inbound.decrypt(&mut recipient, &sender.public_keys(), &ciphertext).unwrap().is_none());

        // Another account lists the sender's identity key as its own.
        let impostor = OlmChannel { peer: build_address(3), ..inbound };
        assert!(impostor.decrypt(&mut recipient, &sender.public_keys(), &encrypt_key().unwrap()).unwrap().is_none());

        outbound.retire_sessions().unwrap();
        assert!(encrypt_key().is_none());
    }

    struct Endpoint {
        store: (Store, tempfile::TempDir),
        identity: Identity,
        seeds: [u8; 2],
    }

    impl Endpoint {
        /// Returns two endpoints that have exchanged a message in each direction.
        fn create_pair() -> [Self; 2] {
            let [mut first, mut second] =
                [[1, 2], [2, 1]].map(|seeds| Self { store: create_store(), identity: Identity::generate(0), seeds });
            assert!(second.decrypt(&first, &first.encrypt(&second)));
            assert!(first.decrypt(&second, &second.encrypt(&first)));
            [first, second]
        }

        fn open_channel(&self) -> OlmChannel<'_> {
            let [own_address, peer] = self.seeds.map(build_address);
            OlmChannel { store: &self.store.0, own_address, peer }
        }

        fn encrypt(&self, peer: &Self) -> OlmCiphertext {
            let (channel, peer_keys) = (self.open_channel(), peer.identity.public_keys());
            if !channel.can_encrypt().unwrap() {
                assert!(
                    channel
                        .add_session(
                            &self.identity,
                            start_session(&self.identity, &peer_keys, &peer.identity.sign_fallback_key())
                        )
                        .unwrap()
                );
            }
            channel.encrypt(device_message::Kind::MegolmKey(MegolmKey::default())).unwrap().unwrap()
        }

        fn rotate_and_encrypt(&self, peer: &Self) -> OlmCiphertext {
            self.open_channel().rotate_session(&self.identity).unwrap();
            self.encrypt(peer)
        }

        fn decrypt(&mut self, peer: &Self, ciphertext: &OlmCiphertext) -> bool {
            let [own_address, peer_address] = self.seeds.map(build_address);
            let channel = OlmChannel { store: &self.store.0, own_address, peer: peer_address };
            channel.decrypt(&mut self.identity, &peer.identity.public_keys(), ciphertext).unwrap().is_some()
        }

        fn count_sessions(&self) -> usize {
            self.open_channel().load_states().unwrap().len()
        }
    }

    #[test]
    fn returning_peer_is_decryptable_at_every_point_of_its_mailbox() {
        let [mut laptop, mut tablet] = Endpoint::create_pair();
        let mut mailbox: std::collections::VecDeque<_> = (0..30).map(|_| laptop.rotate_and_encrypt(&tablet)).collect();
        for index in 0..40 {
            assert!(laptop.decrypt(&tablet, &tablet.encrypt(&laptop)), "after {index} envelopes");
            mailbox.push_back(laptop.rotate_and_encrypt(&tablet));
            assert!(tablet.decrypt(&laptop, &mailbox.pop_front().unwrap()));
        }
    }

    #[test]
    fn session_count_is_bounded_while_the_peer_is_absent_and_falls_when_it_answers() {
        let [mut laptop, mut tablet] = Endpoint::create_pair();
        let mailbox: Vec<_> = (0..MAX_ROTATED_SESSION_COUNT + 5).map(|_| laptop.rotate_and_encrypt(&tablet)).collect();
        assert_eq!(laptop.count_sessions(), MAX_ROTATED_SESSION_COUNT);

        assert!(mailbox.iter().all(|ciphertext| tablet.decrypt(&laptop, ciphertext)));
        assert!(laptop.decrypt(&tablet, &tablet.encrypt(&laptop)));
        laptop.rotate_and_encrypt(&tablet);
        let session_counts = [&laptop, &tablet].map(Endpoint::count_sessions);
        assert_eq!(session_counts, [MAX_EVICTABLE_SESSION_COUNT + 1, MAX_EVICTABLE_SESSION_COUNT]);
    }
}

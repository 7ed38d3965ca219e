//! Encrypts signals in the format of `signal.proto`. No ratchet is involved, so a signal needs no earlier envelope and no write.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use ruvo_protocol::DeviceAddress;
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};
use zeroize::Zeroizing;

use super::attachment::{decrypt_chunk, encrypt_chunk, hash_chunk};
use super::sealing::{derive_key, seal_message, unseal_bytes};
use crate::wire::SignalPlaintext;

/// Beyond it, the cache is emptied.
const MAX_CACHED_SECRET_COUNT: usize = 16_384;

/// A device's address and identity key.
pub type Peer = (DeviceAddress, [u8; 32]);

pub struct SignalCipher {
    address: DeviceAddress,
    identity_secret: Curve25519SecretKey,
    /// By the peer's identity key.
    shared_secrets: BTreeMap<[u8; 32], Zeroizing<[u8; 32]>>,
}

impl SignalCipher {
    pub fn new(address: DeviceAddress, identity_secret: Curve25519SecretKey) -> Self {
        Self { address, identity_secret, shared_secrets: BTreeMap::new() }
    }

    /// Returns the body, and a header for each of `peers` whose key is valid.
    pub fn seal_signal(&mut self, plaintext: &SignalPlaintext, peers: &[Peer]) -> (Bytes, Vec<(DeviceAddress, Bytes)>) {
        let body_key = Zeroizing::new(rand::random::<[u8; 32]>());
        let body = seal_message(&body_key, plaintext);
        let body_hash = hex::encode(hash_chunk(&body));
        let build_header = |&(recipient, identity_key): &Peer| {
            let key = self.derive_header_key(identity_key, [self.address, recipient], &body_hash)?;
            let mut header = body_key.to_vec();
            encrypt_chunk(&key, 0, &mut header);
            Some((recipient, header.into()))
        };
        (body, peers.iter().filter_map(build_header).collect())
    }

    /// Returns the encoded plaintext if `sender` has sealed `body` for this device. Another recipient cannot, although it has the body's key.
    pub fn open_signal(&mut self, (sender, identity_key): Peer, body: &[u8], header: &[u8]) -> Option<Vec<u8>> {
        let key = self.derive_header_key(identity_key, [sender, self.address], &hex::encode(hash_chunk(body)))?;
        let body_key = Zeroizing::new(decrypt_chunk(&key, 0, header.to_vec())?);
        unseal_bytes(body_key[..].try_into().ok()?, body)
    }

    fn derive_header_key(
        &mut self,
        identity_key: [u8; 32],
        [sender, recipient]: [DeviceAddress; 2],
        body_hash: &str,
    ) -> Option<Zeroizing<[u8; 32]>> {
        if self.shared_secrets.len() > MAX_CACHED_SECRET_COUNT {
            self.shared_secrets.clear();
        }
        let secret = match self.shared_secrets.entry(identity_key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let secret = self.identity_secret.diffie_hellman(&Curve25519PublicKey::from_bytes(identity_key))?;
                entry.insert(Zeroizing::new(secret.to_bytes()))
            }
        };
        Some(Zeroizing::new(derive_key(secret, &format!("ruvo signal v1 {sender} {recipient} {body_hash}"))))
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_protocol::{AccountId, DeviceIndex};

    use super::*;

    fn create_device(number: u8) -> (SignalCipher, Peer) {
        let address = DeviceAddress { account_id: AccountId([number; 16]), device_index: DeviceIndex(1) };
        let secret = Curve25519SecretKey::new();
        let identity_key = Curve25519PublicKey::from(&secret).to_bytes();
        (SignalCipher::new(address, secret), (address, identity_key))
    }

    #[test]
    fn signal_opens_only_unchanged_and_with_its_sender_and_recipient() {
        let [(mut alice, alice_peer), (mut bob, bob_peer), (mut carol, carol_peer)] = [1, 2, 3].map(create_device);
        let plaintext = SignalPlaintext { content: "typing".into(), ..SignalPlaintext::default() };
        let (body, headers) = alice.seal_signal(&plaintext, &[bob_peer, (carol_peer.0, [0; 32])]);
        let [(_, header)] = &headers[..] else { panic!("a key of low order must get no header") };
        assert_eq!(bob.open_signal(alice_peer, &body, header), Some(plaintext.encode_to_vec()));
        assert_eq!(carol.open_signal(alice_peer, &body, header), None);
        assert_eq!(alice.open_signal(bob_peer, &body, header), None, "a reflection");
        assert_eq!(bob.open_signal((carol_peer.0, alice_peer.1), &body, header), None, "a copied identity key");

        let header_key =
            bob.derive_header_key(alice_peer.1, [alice_peer.0, bob_peer.0], &hex::encode(hash_chunk(&body)));
        let body_key = decrypt_chunk(&header_key.unwrap(), 0, header.to_vec()).unwrap();
        let other_body = seal_message(&body_key.try_into().unwrap(), &plaintext);
        assert_eq!(bob.open_signal(alice_peer, &other_body, header), None, "another body under the same key");
    }
}

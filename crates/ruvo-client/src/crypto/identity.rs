//! The device's long-term keys and its prekeys.

use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::wire::{DeviceKeys, Prekey, PublishPrekeys};
use ruvo_protocol::{Device, DeviceAddress, DeviceId, verify_signature};
use serde::{Deserialize, Serialize};
use vodozemac::olm::{Account, AccountPickle};
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};
use zeroize::Zeroizing;

use super::backup::ReaderKey;
use crate::Result;
use crate::store::{Store, decode_json, encode_json};

const PREKEY_CONTEXT: &[u8] = b"ruvo prekey v1";
/// The number of one-time keys that the relay holds after a publication.
const TARGET_ONE_TIME_KEY_COUNT: usize = 50;
/// Only the current and the previous fallback key decrypt, so this must exceed the relay's retention period.
const FALLBACK_KEY_LIFETIME_MS: u64 = 90 * 24 * 3_600_000;
const STATE_NAME: &str = "identity";

/// A device's public keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PublicKeys {
    pub signing_key: [u8; 32],
    pub identity_key: [u8; 32],
}

impl PublicKeys {
    pub fn device_id(&self) -> DeviceId {
        DeviceId::derive(&self.signing_key, &self.identity_key)
    }

    pub fn to_wire(self) -> DeviceKeys {
        DeviceKeys { signing_key: self.signing_key.to_vec().into(), identity_key: self.identity_key.to_vec().into() }
    }
}

impl From<&Device> for PublicKeys {
    fn from(device: &Device) -> Self {
        Self { signing_key: device.signing_key, identity_key: device.identity_key }
    }
}

/// This device's private keys. The caller saves it after each change.
pub struct Identity {
    pub account: Account,
    prekeys: PrekeyState,
}

#[derive(Clone, Serialize, Deserialize)]
struct PrekeyState {
    publication_sequence: u64,
    /// vodozemac returns the public fallback key only until it is published.
    #[serde(with = "hex")]
    fallback_key: [u8; 32],
    fallback_key_created_at_ms: u64,
}

impl Identity {
    pub fn generate(wall_time_ms: u64) -> Self {
        let mut account = Account::new();
        let fallback_key = generate_fallback_key(&mut account);
        let prekeys = PrekeyState { publication_sequence: 0, fallback_key, fallback_key_created_at_ms: wall_time_ms };
        Self { account, prekeys }
    }

    pub fn load(store: &Store) -> Result<Self> {
        let (account, prekeys): (AccountPickle, PrekeyState) = store.load_required_state(STATE_NAME)?;
        Ok(Self { account: Account::from_pickle(account), prekeys })
    }

    pub fn save(&self, store: &Store) -> Result<()> {
        store.save_state(STATE_NAME, &(self.account.pickle(), &self.prekeys))
    }

    pub fn public_keys(&self) -> PublicKeys {
        PublicKeys {
            signing_key: *self.account.ed25519_key().as_bytes(),
            identity_key: self.account.curve25519_key().to_bytes(),
        }
    }

    pub fn sign_text(&self, text: &[u8]) -> [u8; 64] {
        self.account.sign(text).to_bytes()
    }

    /// Returns what a session needs to log in as `address`.
    pub fn build_login(&self, address: DeviceAddress) -> ruvo_session::Identity {
        let account = Account::from_pickle(self.account.pickle());
        let signer = Arc::new(move |text: &[u8]| account.sign(text).to_bytes());
        ruvo_session::Identity { account_id: address.account_id, device_index: address.device_index.0, signer }
    }

    pub fn derive_reader_key(&self) -> ReaderKey {
        ReaderKey::new(&Zeroizing::new(*self.extract_identity_secret().to_bytes()))
    }

    /// Returns the private identity key, which vodozemac reveals only in its serialized state.
    pub fn extract_identity_secret(&self) -> Curve25519SecretKey {
        #[derive(Deserialize)]
        struct Pickle {
            diffie_hellman_key: Curve25519SecretKey,
        }
        let pickle: Pickle =
            decode_json(STATE_NAME, &encode_json(&self.account.pickle())).expect("a pickle has that key");
        pickle.diffie_hellman_key
    }

    pub fn sign_fallback_key(&self) -> Prekey {
        self.sign_prekey(&self.prekeys.fallback_key)
    }

    /// Returns the request that replenishes the relay's `published_count` one-time keys, if one is due. Until
    /// [`Self::confirm_publication`], it returns the same request, which the relay applies at most once.
    pub fn prepare_publication(&mut self, published_count: usize) -> Option<PublishPrekeys> {
        if self.account.one_time_keys().is_empty() {
            if published_count > TARGET_ONE_TIME_KEY_COUNT / 2 {
                return None;
            }
            self.generate_publication(TARGET_ONE_TIME_KEY_COUNT - published_count);
        }
        Some(PublishPrekeys {
            publication_sequence: self.prekeys.publication_sequence,
            one_time_keys: self.account.one_time_keys().values().map(|key| self.sign_prekey(key.as_bytes())).collect(),
            fallback_key: Some(self.sign_fallback_key()),
        })
    }

    /// Whether this copy of the store has made the relay's `publication_sequence`, and so has its private keys.
    pub fn has_published(&self, publication_sequence: u64) -> bool {
        self.prekeys.publication_sequence >= publication_sequence
    }

    /// Ensures that the keys of the last publication are never offered again.
    pub fn confirm_publication(&mut self) {
        self.account.mark_keys_as_published();
    }

    /// Replaces an old fallback key, for the next publication, and returns whether it did. The mailbox must be empty,
    /// because the key before the replaced one stops decrypting.
    pub fn rotate_fallback_key(&mut self, relay_time_ms: u64) -> bool {
        let is_due = relay_time_ms.abs_diff(self.prekeys.fallback_key_created_at_ms) > FALLBACK_KEY_LIFETIME_MS
            && self.account.one_time_keys().is_empty();
        if is_due {
            self.prekeys.fallback_key = generate_fallback_key(&mut self.account);
            self.prekeys.fallback_key_created_at_ms = relay_time_ms;
            self.generate_publication(1);
        }
        is_due
    }

    fn generate_publication(&mut self, one_time_key_count: usize) {
        self.account.generate_one_time_keys(one_time_key_count);
        self.prekeys.publication_sequence += 1;
    }

    fn sign_prekey(&self, key: &[u8; 32]) -> Prekey {
        let signature = self.sign_text(&build_prekey_text(&self.public_keys(), key));
        Prekey { key: Bytes::copy_from_slice(key), signature: signature.to_vec().into() }
    }
}

/// Returns the key if the device with `owner_keys` signed it.
pub fn verify_prekey(owner_keys: &PublicKeys, prekey: &Prekey) -> Option<Curve25519PublicKey> {
    let key = prekey.key[..].try_into().ok()?;
    verify_signature(&owner_keys.signing_key, &build_prekey_text(owner_keys, &key), &prekey.signature)
        .then(|| Curve25519PublicKey::from_bytes(key))
}

fn build_prekey_text(owner_keys: &PublicKeys, key: &[u8; 32]) -> Vec<u8> {
    [PREKEY_CONTEXT, &owner_keys.identity_key, key].concat()
}

fn generate_fallback_key(account: &mut Account) -> [u8; 32] {
    account.generate_fallback_key();
    account.fallback_key().into_values().next().expect("a new fallback key is unpublished").to_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn publication_repeats_until_it_is_confirmed() {
        let mut identity = Identity::generate(0);
        let first = identity.prepare_publication(0).unwrap();
        let retry = identity.prepare_publication(50).unwrap();
        assert_eq!((retry.publication_sequence, retry.one_time_keys.len()), (first.publication_sequence, 50));

        identity.confirm_publication();
        assert!(identity.prepare_publication(26).is_none());
        let next = identity.prepare_publication(25).unwrap();
        assert_eq!((next.publication_sequence, next.one_time_keys.len()), (first.publication_sequence + 1, 25));
        assert!(next.one_time_keys.iter().all(|key| !first.one_time_keys.contains(key)));
        assert!(verify_prekey(&identity.public_keys(), &next.one_time_keys[0]).is_some());
    }
}

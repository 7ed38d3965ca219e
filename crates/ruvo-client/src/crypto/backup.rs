//! Encrypts and signs the parts of a backup, in the formats of `backup.proto`.
//!
//! Each revision and each segment has a random key, so a key that is revoked or replaced opens nothing that is written later.

use bytes::Bytes;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use prost::Message;
use ruvo_protocol::wire::{DeviceListChange, DeviceListEntry};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, DeviceList, ObjectId, verify_signature};
use ruvo_session::Signer;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::attachment::{decrypt_chunk, encrypt_chunk, hash_chunk};
use super::sealing::{seal_message, unseal_message};
use crate::wire::{Manifest, SealedManifest, Segment, SegmentContents, SignedManifest, WrappedKey};
use crate::{Error, Result};

pub const FORMAT_VERSION: u32 = 1;
const SIGNATURE_CONTEXT: &[u8] = b"ruvo backup manifest v1";
const KEY_CONTEXT: &[u8] = b"ruvo backup key v1";

type PrivateKey = <X25519HkdfSha256 as Kem>::PrivateKey;

/// The X25519 key with which a device or the holder of the recovery key opens a manifest.
pub struct ReaderKey(PrivateKey);

/// What a device knows of its account's keys. That may be more than the relay admits.
pub struct AccountKeys {
    pub list: std::sync::Arc<DeviceList>,
    pub entries: Vec<DeviceListEntry>,
    pub recovery_key: Option<[u8; 32]>,
    /// The hash of the last manifest that the device has accepted, which stays valid if its signer is revoked.
    pub accepted_hash: Option<[u8; 32]>,
}

impl ReaderKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(PrivateKey::from_bytes(secret).expect("any 32 bytes are an X25519 key"))
    }

    /// Converts an Ed25519 key, as libsodium does.
    pub fn from_signing_seed(seed: &[u8; 32]) -> Self {
        Self::new(&Zeroizing::new(ed25519_dalek::SigningKey::from_bytes(seed).to_scalar_bytes()))
    }

    fn unwrap_key(&self, account_id: AccountId, keys: &[WrappedKey]) -> Option<Zeroizing<Vec<u8>>> {
        let public_key = X25519HkdfSha256::sk_to_pk(&self.0).to_bytes();
        let wrapped = keys.iter().find(|wrapped| wrapped.public_key == public_key[..])?;
        let (encapsulated_key, info) =
            (Deserializable::from_bytes(&wrapped.encapsulated_key).ok()?, build_info(account_id));
        let open = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>;
        open(&OpModeR::Base, &self.0, &encapsulated_key, &info, &wrapped.ciphertext, &[]).ok().map(Zeroizing::new)
    }
}

impl AccountKeys {
    /// Returns the X25519 keys of the recovery key and of the active devices.
    fn list_reader_keys(&self) -> Vec<[u8; 32]> {
        let recovery_key = self.recovery_key.and_then(|key| ed25519_dalek::VerifyingKey::from_bytes(&key).ok());
        let device_keys = self.list.active_devices().map(|device| device.identity_key);
        recovery_key.map(|key| key.to_montgomery().to_bytes()).into_iter().chain(device_keys).collect()
    }

    /// Whether the manifest with `hash` was current when the device `index` was revoked.
    fn precedes_revocation(&self, index: DeviceIndex, hash: [u8; 32]) -> bool {
        let mut changes = self.entries.iter().filter_map(|entry| DeviceListChange::decode(entry.change.clone()).ok());
        self.accepted_hash == Some(hash)
            || changes.any(|change| change.revoke_device_index == index.0 && change.backup_manifest_hash == hash[..])
    }
}

pub fn hash_manifest(signed_manifest: &[u8]) -> [u8; 32] {
    Sha256::digest(signed_manifest).into()
}

/// Returns the `SignedManifest` of the device `address`, which only the current readers of `keys` can open.
pub fn seal_manifest(manifest: &Manifest, keys: &AccountKeys, address: DeviceAddress, signer: &Signer) -> Bytes {
    let (key, info) = (Zeroizing::new(rand::random::<[u8; 32]>()), build_info(address.account_id));
    let wrap_key = |public_key: [u8; 32]| {
        let seal = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>;
        let sealed = Deserializable::from_bytes(&public_key)
            .and_then(|public_key| seal(&OpModeS::Base, &public_key, &info, &*key, &[], &mut rand::rng()));
        let (encapsulated_key, ciphertext) =
            sealed.map(|(key, ciphertext)| (key.to_bytes().to_vec().into(), ciphertext.into())).unwrap_or_default();
        WrappedKey { public_key: public_key.to_vec().into(), encapsulated_key, ciphertext }
    };
    let keys = keys.list_reader_keys().into_iter().map(wrap_key).collect();
    let sealed_manifest = SealedManifest { keys, ciphertext: seal_message(&key, manifest) }.encode_to_vec();
    let signature = signer(&build_signed_text(address.account_id, &sealed_manifest)).to_vec().into();
    SignedManifest { sealed_manifest: sealed_manifest.into(), signature, device_index: address.device_index.0 }
        .encode_to_vec()
        .into()
}

/// Verifies and decrypts a `SignedManifest`. Also returns whether exactly the current readers of `keys` can open it.
pub fn open_manifest(bytes: &Bytes, keys: &AccountKeys, reader_key: &ReaderKey) -> Result<(Manifest, bool)> {
    let (account_id, build_error) = (keys.list.account_id(), |reason| Error::BackupUnreadable { reason });
    let signed = SignedManifest::decode(bytes.clone()).unwrap_or_default();
    let text = build_signed_text(account_id, &signed.sealed_manifest);
    let signer = keys.list.find_device(DeviceIndex(signed.device_index));
    let signer = signer.filter(|device| verify_signature(&device.signing_key, &text, &signed.signature));
    let signer = signer.ok_or(build_error("no device of the account has signed it"))?;
    if signer.revoked && !keys.precedes_revocation(signer.index, hash_manifest(bytes)) {
        return Err(build_error("a revoked device has signed it, and its revocation does not confirm it"));
    }
    let sealed = SealedManifest::decode(signed.sealed_manifest).unwrap_or_default();
    let key = reader_key.unwrap_key(account_id, &sealed.keys);
    let manifest: Option<Manifest> = key.and_then(|key| unseal_message(key[..].try_into().ok()?, &sealed.ciphertext));
    let manifest = manifest.ok_or(build_error("it is not encrypted for this key until an earlier device backs up"))?;
    if manifest.format_version != FORMAT_VERSION {
        return Err(build_error("it has the format of a later version"));
    }
    let public_keys = sealed.keys.iter().map(|wrapped| &wrapped.public_key[..]);
    Ok((manifest, public_keys.eq(keys.list_reader_keys().iter().map(|key| &key[..]))))
}

/// Returns the description of a new object, and its bytes.
pub fn seal_segment(number: u64, contents: &SegmentContents) -> (Segment, Bytes) {
    let (key, mut bytes) = (rand::random::<[u8; 32]>(), contents.encode_to_vec());
    encrypt_chunk(&key, 0, &mut bytes);
    let segment = Segment {
        number,
        object_id: ObjectId(rand::random()).to_bytes(),
        size_bytes: bytes.len() as u64,
        key: key.to_vec().into(),
        hash: hash_chunk(&bytes).to_vec().into(),
        ..Segment::default()
    };
    (segment, bytes.into())
}

/// Returns `None` unless `bytes` are the object of `segment`. The hash decides that, since a revoked device may have the key.
pub fn open_segment(segment: &Segment, bytes: Vec<u8>) -> Option<SegmentContents> {
    let key = segment.key[..].try_into().ok().filter(|_| segment.hash == hash_chunk(&bytes)[..])?;
    SegmentContents::decode(Bytes::from(decrypt_chunk(key, 0, bytes)?)).ok()
}

fn build_info(account_id: AccountId) -> Vec<u8> {
    [KEY_CONTEXT, &account_id.0].concat()
}

fn build_signed_text(account_id: AccountId, sealed_manifest: &[u8]) -> Vec<u8> {
    [SIGNATURE_CONTEXT, &account_id.0, sealed_manifest].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::identity::Identity;
    use crate::directory::verify_list;
    use crate::recovery::RecoverySecret;

    /// An account with the devices 1 and 2.
    struct Account {
        identities: [Identity; 2],
        secret: RecoverySecret,
        entries: Vec<DeviceListEntry>,
    }

    impl Account {
        fn new() -> Self {
            let (identities, secret) = ([0, 0].map(Identity::generate), RecoverySecret::generate());
            let [first_keys, second_keys] = identities.each_ref().map(|identity| identity.public_keys().to_wire());
            let change =
                DeviceListChange::create_account(first_keys, Some(secret.derive_signing_key().public_key().as_bytes()));
            let mut account =
                Self { entries: vec![change.sign(|text| identities[0].sign_text(text))], identities, secret };
            account.append_change(|change| change.add_device = Some(second_keys));
            account
        }

        fn append_change(&mut self, edit: impl FnOnce(&mut DeviceListChange)) {
            let mut change = self.build_keys().list.prepare_change(Some(DeviceIndex(1)));
            edit(&mut change);
            self.entries.push(change.sign(|text| self.identities[0].sign_text(text)));
        }

        fn build_keys(&self) -> AccountKeys {
            let list = verify_list(self.entries[0].derive_account_id(), &self.entries).unwrap();
            let (recovery_key, entries) = (list.recovery_key().copied(), self.entries.clone());
            AccountKeys { list: list.into(), entries, recovery_key, accepted_hash: None }
        }

        fn seal_manifest(&self, device_index: u32, identity: &Identity) -> Bytes {
            let keys = self.build_keys();
            let address = DeviceAddress { account_id: keys.list.account_id(), device_index: DeviceIndex(device_index) };
            let manifest = Manifest { format_version: FORMAT_VERSION, ..Manifest::default() };
            seal_manifest(&manifest, &keys, address, &identity.build_login(address).signer)
        }

        /// Returns whether the readers are current, or `None` after an error.
        fn open_manifest(&self, bytes: &Bytes, key: &ReaderKey) -> Option<bool> {
            open_manifest(bytes, &self.build_keys(), key).ok().map(|(_, has_current_readers)| has_current_readers)
        }
    }

    #[test]
    fn retired_keys_open_only_earlier_manifests() {
        let (mut account, new_secret) = (Account::new(), RecoverySecret::generate());
        let [first_key, second_key] = account.identities.each_ref().map(Identity::derive_reader_key);
        let keys = [first_key, second_key, account.secret.derive_reader_key(), new_secret.derive_reader_key()];
        let old_manifest = account.seal_manifest(1, &account.identities[0]);
        account.append_change(|change| change.revoke_device_index = 2);
        account.append_change(|it| {
            it.recovery_key = new_secret.derive_signing_key().public_key().as_bytes().to_vec().into()
        });
        let new_manifest = account.seal_manifest(1, &account.identities[0]);
        let open_with_all_keys = |manifest| keys.each_ref().map(|key| account.open_manifest(manifest, key));
        assert_eq!(open_with_all_keys(&old_manifest), [Some(false), Some(false), Some(false), None]);
        assert_eq!(open_with_all_keys(&new_manifest), [Some(true), None, None, Some(true)]);
    }

    #[test]
    fn only_an_active_device_or_its_revocation_vouches_for_a_manifest() {
        let mut account = Account::new();
        let key = account.secret.derive_reader_key();
        assert_eq!(account.open_manifest(&account.seal_manifest(2, &Identity::generate(0)), &key), None);
        let manifest = account.seal_manifest(2, &account.identities[1]);
        account.append_change(|change| {
            (change.revoke_device_index, change.backup_manifest_hash) = (2, hash_manifest(&manifest).to_vec().into());
        });
        assert_eq!(account.open_manifest(&manifest, &key), Some(false));
        assert_eq!(account.open_manifest(&account.seal_manifest(2, &account.identities[1]), &key), None);
    }

    #[test]
    fn segment_that_is_encrypted_again_with_its_key_is_refused() {
        let contents = SegmentContents { batches: vec![Default::default()] };
        let (segment, bytes) = seal_segment(1, &contents);
        assert_eq!(open_segment(&segment, bytes.into()), Some(contents));
        let mut forged_bytes = Vec::new();
        encrypt_chunk(segment.key[..].try_into().unwrap(), 0, &mut forged_bytes);
        assert_eq!(open_segment(&segment, forged_bytes), None);
    }
}

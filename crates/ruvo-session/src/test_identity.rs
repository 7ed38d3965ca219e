//! Accounts with plain Ed25519 keys and stand-ins for prekeys, for the benchmark, the simulator and tests.
//!
//! Every key is derived from the account's seed, so separate processes can build the same account. None is secret.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use ruvo_protocol::wire::{
    AppendDeviceList, DeviceKeys, DeviceListChange, DeviceListEntry, GroupChange, GroupEntry, Prekey, SignUp,
    SignUpToken, group_change, request,
};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, DeviceList, DeviceListError, GroupAuthor, GroupState};

use crate::Identity;

/// The device that creates an account.
pub const FIRST_DEVICE_INDEX: DeviceIndex = DeviceIndex(1);
/// The `device_index` of a recovery login.
const RECOVERY_KEY_INDEX: DeviceIndex = DeviceIndex(0);

/// An account and the device list that it will have once the relay has accepted every request returned so far.
#[derive(Clone, Debug)]
pub struct TestAccount {
    seed: u128,
    entries: Vec<DeviceListEntry>,
    device_list: DeviceList,
}

impl TestAccount {
    /// Creates an account with one device and a recovery key. Equal seeds give equal accounts.
    pub fn new(seed: u128) -> Self {
        let key = derive_key(seed, FIRST_DEVICE_INDEX);
        Self::sign_first_change(seed, &key, &build_first_change(seed, &key))
    }

    fn sign_first_change(seed: u128, key: &SigningKey, change: &DeviceListChange) -> Self {
        let first_entry = change.sign(|text| key.sign(text).to_bytes());
        let device_list = DeviceList::from_verified_entries(first_entry.derive_account_id(), [&first_entry])
            .expect("create_account builds a valid first entry");
        Self { seed, entries: vec![first_entry], device_list }
    }

    /// Returns the ID of the account with `seed`. The ID does not depend on a signature, so this computes none.
    pub fn derive_account_id(seed: u128) -> AccountId {
        build_first_change(seed, &derive_key(seed, FIRST_DEVICE_INDEX)).sign(|_| [0; 64]).derive_account_id()
    }

    /// The account's ID.
    pub fn account_id(&self) -> AccountId {
        self.device_list.account_id()
    }

    /// The device list after all changes so far.
    pub fn device_list(&self) -> &DeviceList {
        &self.device_list
    }

    /// Returns the value of [`crate::Credentials::sign_up`] for the first device.
    pub fn build_sign_up(&self, token: SignUpToken) -> Box<SignUp> {
        let first_entry = self.entries.first().cloned();
        Box::new(SignUp {
            token: Some(token),
            first_entry,
            fallback_key: Some(build_fallback_key()),
            later_entries: Vec::new(),
        })
    }

    /// Returns the identity of a device. Without revocations, the devices have the indexes 1, 2, 3 and so on.
    pub fn build_identity(&self, device_index: DeviceIndex) -> Identity {
        let key = derive_key(self.seed, device_index);
        let signer = Arc::new(move |text: &[u8]| key.sign(text).to_bytes());
        Identity { account_id: self.account_id(), device_index: device_index.0, signer }
    }

    /// Returns the identity for a recovery login.
    pub fn build_recovery_identity(&self) -> Identity {
        self.build_identity(RECOVERY_KEY_INDEX)
    }

    /// Adds a device, signed by `signer` or else by the recovery key. Returns its index and the request that adds it.
    /// Send each request after the response to the previous one, since a retry can reorder them.
    pub fn add_device(&mut self, signer: Option<DeviceIndex>) -> Result<(DeviceIndex, request::Kind), DeviceListError> {
        let mut change = self.device_list.prepare_change(signer);
        let device_index = DeviceIndex(change.version);
        change.add_device = Some(build_device_keys(&derive_key(self.seed, device_index)));
        Ok((device_index, self.append_change(&change, Some(build_fallback_key()))?))
    }

    /// Revokes a device, signed by `signer` or else by the recovery key, and returns the request that does so.
    pub fn revoke_device(
        &mut self,
        signer: Option<DeviceIndex>,
        device_index: DeviceIndex,
    ) -> Result<request::Kind, DeviceListError> {
        let change =
            DeviceListChange { revoke_device_index: device_index.0, ..self.device_list.prepare_change(signer) };
        self.append_change(&change, None)
    }

    /// Signs the entry of a device that follows `state`. For a first entry, `change_id` is that of the group's ID.
    pub fn sign_group_action(
        &self,
        device_index: DeviceIndex,
        state: &GroupState,
        action: group_change::Action,
        change_id: &[u8],
    ) -> GroupEntry {
        let key = derive_key(self.seed, device_index);
        let device = DeviceAddress { account_id: self.account_id(), device_index };
        let author =
            GroupAuthor { device, signing_key: key.verifying_key().to_bytes(), device_list_entries: &self.entries };
        GroupChange { change_id: Bytes::copy_from_slice(change_id), ..state.prepare_change(author, action) }
            .sign(|text| key.sign(text).to_bytes())
    }

    fn append_change(
        &mut self,
        change: &DeviceListChange,
        fallback_key: Option<Prekey>,
    ) -> Result<request::Kind, DeviceListError> {
        let key = derive_key(self.seed, DeviceIndex(change.signer_device_index));
        let entry = change.sign(|text| key.sign(text).to_bytes());
        self.device_list.append(&entry)?;
        self.entries.push(entry.clone());
        Ok(request::Kind::AppendDeviceList(AppendDeviceList { entry: Some(entry), fallback_key }))
    }
}

/// Accounts that share their signing keys and differ in the first device's identity key, so that an ID costs only a hash.
pub struct AccountFamily {
    seed: u128,
    first_key: SigningKey,
    first_change: DeviceListChange,
}

impl AccountFamily {
    /// Equal seeds give equal families.
    pub fn new(seed: u128) -> Self {
        let first_key = derive_key(seed, FIRST_DEVICE_INDEX);
        Self { seed, first_change: build_first_change(seed, &first_key), first_key }
    }

    /// Returns the ID of the account with `member_index`.
    pub fn derive_account_id(&self, member_index: u32) -> AccountId {
        self.build_member_change(member_index).sign(|_| [0; 64]).derive_account_id()
    }

    /// Returns the account with `member_index`.
    pub fn build_account(&self, member_index: u32) -> TestAccount {
        TestAccount::sign_first_change(self.seed, &self.first_key, &self.build_member_change(member_index))
    }

    fn build_member_change(&self, member_index: u32) -> DeviceListChange {
        let mut change = self.first_change.clone();
        change.add_device.get_or_insert_default().identity_key = member_index.to_le_bytes().repeat(8).into();
        change
    }
}

fn derive_key(seed: u128, device_index: DeviceIndex) -> SigningKey {
    let mut secret = [0; 32];
    secret[..16].copy_from_slice(&seed.to_le_bytes());
    secret[16..20].copy_from_slice(&device_index.0.to_le_bytes());
    SigningKey::from_bytes(&secret)
}

fn build_first_change(seed: u128, first_key: &SigningKey) -> DeviceListChange {
    let recovery_key = derive_key(seed, RECOVERY_KEY_INDEX).verifying_key().to_bytes();
    DeviceListChange::create_account(build_device_keys(first_key), Some(&recovery_key))
}

fn build_device_keys(key: &SigningKey) -> DeviceKeys {
    let public_key = Bytes::copy_from_slice(key.verifying_key().as_bytes());
    DeviceKeys { signing_key: public_key.clone(), identity_key: public_key }
}

fn build_fallback_key() -> Prekey {
    Prekey { key: Bytes::from_static(&[1; 32]), signature: Bytes::from_static(&[2; 64]) }
}

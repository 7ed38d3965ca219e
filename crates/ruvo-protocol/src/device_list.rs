//! An account's device list: a signed hash chain that both devices and the relay verify.

use bytes::Bytes;
use prost::Message;
use sha2::{Digest, Sha256};

use crate::limits::{MAX_DEVICE_COUNT, MAX_DEVICE_LIST_CHANGE_BYTES, MAX_DEVICE_LIST_LENGTH};
use crate::wire::{DeviceKeys, DeviceListChange, DeviceListEntry};
use crate::{AccountId, DeviceId, DeviceIndex, verify_signature};

const ENTRY_CONTEXT: &[u8] = b"ruvo device list v1";
const DEVICE_ID_CONTEXT: &[u8] = b"ruvo device id v1";

/// The state of a device list after some prefix of its entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceList {
    account_id: AccountId,
    version: u32,
    head_hash: [u8; 32],
    recovery_key: Option<[u8; 32]>,
    /// In index order.
    devices: Vec<Device>,
    active_count: usize,
}

/// A device that the list has added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Device {
    /// The version of the entry that added the device.
    pub index: DeviceIndex,
    /// The Ed25519 public key.
    pub signing_key: [u8; 32],
    /// The Curve25519 public key.
    pub identity_key: [u8; 32],
    /// Whether the recovery key signed the entry that added the device.
    pub is_recovered: bool,
    /// Whether a later entry revoked the device.
    pub revoked: bool,
}

/// Why an entry cannot be appended.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DeviceListError {
    #[error("the device list entry is malformed: {reason}")]
    Malformed { reason: &'static str },
    #[error("the first device list entry belongs to account {actual}, expected {expected}")]
    WrongAccount { expected: AccountId, actual: AccountId },
    #[error("entry version {entry_version} does not follow the device list at version {list_version}")]
    Conflict { entry_version: u32, list_version: u32 },
    #[error("the entry has no valid signature of an active device or of the recovery key")]
    InvalidSignature,
    #[error("device {device_id} is already in the device list")]
    DuplicateDevice { device_id: DeviceId },
    #[error("device_index {device_index} is not an active device")]
    UnknownDevice { device_index: DeviceIndex },
    #[error("the account's last device cannot be revoked")]
    LastDevice,
    #[error("an account has at most {MAX_DEVICE_COUNT} devices")]
    TooManyDevices,
    #[error("a device list has at most {MAX_DEVICE_LIST_LENGTH} entries")]
    TooManyEntries,
}

impl DeviceList {
    /// Creates the list at version 0, to which only the first entry of `account_id` can be appended.
    pub fn new(account_id: AccountId) -> Self {
        Self { account_id, version: 0, head_hash: [0; 32], recovery_key: None, devices: Vec::new(), active_count: 0 }
    }

    /// Rebuilds a list from the caller's own store, without checking again for invalid signatures and duplicate devices.
    /// It takes linear time.
    pub fn from_verified_entries<'a>(
        account_id: AccountId,
        entries: impl IntoIterator<Item = &'a DeviceListEntry>,
    ) -> Result<Self, DeviceListError> {
        let mut list = Self::new(account_id);
        entries.into_iter().try_for_each(|entry| list.apply_entry(entry, true))?;
        Ok(list)
    }

    /// Verifies `entry` and appends it. On an error the list is unchanged.
    pub fn append(&mut self, entry: &DeviceListEntry) -> Result<(), DeviceListError> {
        self.apply_entry(entry, false)
    }

    /// Treats a device as revoked without an entry, because a branch of the list that the relay has lost revokes it.
    pub fn mark_revoked(&mut self, index: DeviceIndex) {
        if let Some(position) = self.find_position(index).filter(|position| !self.devices[*position].revoked) {
            self.devices[position].revoked = true;
            self.active_count -= 1;
        }
    }

    /// Returns the next change, with no action set. `signer` is `None` for the recovery key.
    pub fn prepare_change(&self, signer: Option<DeviceIndex>) -> DeviceListChange {
        DeviceListChange {
            version: self.version + 1,
            previous_hash: Bytes::copy_from_slice(&self.head_hash),
            signer_device_index: signer.map_or(0, |index| index.0),
            ..DeviceListChange::default()
        }
    }

    /// The account that the list belongs to.
    pub fn account_id(&self) -> AccountId {
        self.account_id
    }

    /// The number of entries.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// The hash of the last entry, which covers all earlier ones.
    pub fn head_hash(&self) -> &[u8; 32] {
        &self.head_hash
    }

    /// The Ed25519 public key that may sign entries in place of a device.
    pub fn recovery_key(&self) -> Option<&[u8; 32]> {
        self.recovery_key.as_ref()
    }

    /// Every device ever added, in index order.
    pub fn devices(&self) -> &[Device] {
        &self.devices
    }

    /// The devices that are not revoked, in index order.
    pub fn active_devices(&self) -> impl Iterator<Item = &Device> {
        self.devices.iter().filter(|device| !device.revoked)
    }

    /// Returns the device with `index`, even if it is revoked.
    pub fn find_device(&self, index: DeviceIndex) -> Option<&Device> {
        self.find_position(index).map(|position| &self.devices[position])
    }

    fn find_position(&self, index: DeviceIndex) -> Option<usize> {
        self.devices.binary_search_by_key(&index, |device| device.index).ok()
    }

    fn apply_entry(&mut self, entry: &DeviceListEntry, is_verified: bool) -> Result<(), DeviceListError> {
        if entry.change.len() > MAX_DEVICE_LIST_CHANGE_BYTES {
            return Err(DeviceListError::Malformed { reason: "change is too large" });
        }
        let change = DeviceListChange::decode(entry.change.clone())
            .map_err(|_| DeviceListError::Malformed { reason: "change is not a DeviceListChange" })?;
        self.check_position(entry, &change)?;

        let added_device = change.add_device.as_ref().map(|keys| Device::parse(&change, keys)).transpose()?;
        let recovery_key = (!change.recovery_key.is_empty()).then(|| parse_key(&change.recovery_key)).transpose()?;
        let revoked_index = (change.revoke_device_index != 0).then_some(DeviceIndex(change.revoke_device_index));
        if added_device.is_none() && revoked_index.is_none() && recovery_key.is_none() {
            return Err(DeviceListError::Malformed { reason: "change has no action" });
        }

        let signer_key = match (self.version, change.signer_device_index) {
            (0, _) => added_device.as_ref().map(|device| &device.signing_key),
            (_, 0) => self.recovery_key(),
            (_, index) => self.find_active_device(DeviceIndex(index)).map(|device| &device.signing_key),
        };
        let signer_key = signer_key.ok_or(DeviceListError::InvalidSignature)?;
        if !is_verified {
            self.verify_entry(entry, signer_key, added_device.as_ref())?;
        }
        self.active_count = self.count_active_devices_after(added_device.is_some(), revoked_index)?;

        if let Some(position) = revoked_index.and_then(|index| self.find_position(index)) {
            self.devices[position].revoked = true;
        }
        self.devices.extend(added_device);
        self.recovery_key = recovery_key.or(self.recovery_key);
        self.version = change.version;
        self.head_hash = entry.compute_hash();
        Ok(())
    }

    fn find_active_device(&self, index: DeviceIndex) -> Option<&Device> {
        self.find_device(index).filter(|device| !device.revoked)
    }

    fn check_position(&self, entry: &DeviceListEntry, change: &DeviceListChange) -> Result<(), DeviceListError> {
        let expected_hash: &[u8] = if self.version == 0 { &[] } else { &self.head_hash };
        if change.version != self.version + 1 || change.previous_hash != expected_hash {
            Err(DeviceListError::Conflict { entry_version: change.version, list_version: self.version })
        } else if self.version == 0 && entry.derive_account_id() != self.account_id {
            Err(DeviceListError::WrongAccount { expected: self.account_id, actual: entry.derive_account_id() })
        } else if change.version as usize > MAX_DEVICE_LIST_LENGTH {
            Err(DeviceListError::TooManyEntries)
        } else {
            Ok(())
        }
    }

    fn verify_entry(
        &self,
        entry: &DeviceListEntry,
        signer_key: &[u8; 32],
        added: Option<&Device>,
    ) -> Result<(), DeviceListError> {
        if !verify_signature(signer_key, &[ENTRY_CONTEXT, &entry.change].concat(), &entry.signature) {
            return Err(DeviceListError::InvalidSignature);
        }
        if let Some(added) = added
            && self.devices.iter().any(|device| device.signing_key == added.signing_key)
        {
            return Err(DeviceListError::DuplicateDevice { device_id: added.id() });
        }
        Ok(())
    }

    fn count_active_devices_after(
        &self,
        adds_device: bool,
        revoked_index: Option<DeviceIndex>,
    ) -> Result<usize, DeviceListError> {
        if let Some(device_index) = revoked_index
            && self.find_active_device(device_index).is_none()
        {
            return Err(DeviceListError::UnknownDevice { device_index });
        }
        match self.active_count + usize::from(adds_device) - usize::from(revoked_index.is_some()) {
            0 => Err(DeviceListError::LastDevice),
            count @ 1..=MAX_DEVICE_COUNT => Ok(count),
            _ => Err(DeviceListError::TooManyDevices),
        }
    }
}

impl Device {
    /// The ID that users see.
    pub fn id(&self) -> DeviceId {
        DeviceId::derive(&self.signing_key, &self.identity_key)
    }

    fn parse(change: &DeviceListChange, keys: &DeviceKeys) -> Result<Self, DeviceListError> {
        let (signing_key, identity_key) = (parse_key(&keys.signing_key)?, parse_key(&keys.identity_key)?);
        let (index, is_recovered) = (DeviceIndex(change.version), change.signer_device_index == 0);
        Ok(Self { index, signing_key, identity_key, is_recovered, revoked: false })
    }
}

impl DeviceId {
    /// Returns the ID of the device with these public keys.
    pub fn derive(signing_key: &[u8; 32], identity_key: &[u8; 32]) -> Self {
        Self(truncate_hash(Sha256::digest([DEVICE_ID_CONTEXT, signing_key, identity_key].concat()).into()))
    }
}

impl DeviceListChange {
    /// Returns the change that creates an account with one device.
    pub fn create_account(device: DeviceKeys, recovery_key: Option<&[u8; 32]>) -> Self {
        Self {
            version: 1,
            signer_device_index: 1,
            add_device: Some(device),
            recovery_key: recovery_key.map_or_else(Bytes::new, |key| Bytes::copy_from_slice(key)),
            ..Self::default()
        }
    }

    /// Builds the entry. `sign_text` returns the signer's Ed25519 signature of its argument.
    pub fn sign(&self, sign_text: impl FnOnce(&[u8]) -> [u8; 64]) -> DeviceListEntry {
        let change = self.encode_to_vec();
        let signature = sign_text(&[ENTRY_CONTEXT, &change].concat());
        DeviceListEntry { change: change.into(), signature: Bytes::copy_from_slice(&signature) }
    }
}

impl DeviceListEntry {
    /// Returns the ID of the account whose first entry this is.
    pub fn derive_account_id(&self) -> AccountId {
        AccountId(truncate_hash(self.compute_hash()))
    }

    /// Returns the hash that the next entry names.
    pub fn compute_hash(&self) -> [u8; 32] {
        Sha256::new().chain_update(ENTRY_CONTEXT).chain_update(&self.change).finalize().into()
    }
}

fn parse_key(bytes: &[u8]) -> Result<[u8; 32], DeviceListError> {
    bytes.try_into().map_err(|_| DeviceListError::Malformed { reason: "a public key does not have 32 bytes" })
}

fn truncate_hash(hash: [u8; 32]) -> [u8; 16] {
    std::array::from_fn(|index| hash[index])
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    const RECOVERY_SEED: u8 = 200;

    fn derive_public_key(seed: u8) -> [u8; 32] {
        SigningKey::from_bytes(&[seed; 32]).verifying_key().to_bytes()
    }

    fn build_keys(seed: u8) -> DeviceKeys {
        DeviceKeys { signing_key: derive_public_key(seed).to_vec().into(), identity_key: vec![seed; 32].into() }
    }

    fn sign_change(change: &DeviceListChange, seed: u8) -> DeviceListEntry {
        change.sign(|text| SigningKey::from_bytes(&[seed; 32]).sign(text).to_bytes())
    }

    fn create_list() -> DeviceList {
        let change = DeviceListChange::create_account(build_keys(1), Some(&derive_public_key(RECOVERY_SEED)));
        let entry = sign_change(&change, 1);
        let mut list = DeviceList::new(entry.derive_account_id());
        list.append(&entry).unwrap();
        list
    }

    /// In these tests, a device's key seed equals its index.
    fn add_device(list: &DeviceList, signer: u8, seed: u8) -> DeviceListEntry {
        let signer_index = (signer != RECOVERY_SEED).then_some(DeviceIndex(signer.into()));
        sign_change(
            &DeviceListChange { add_device: Some(build_keys(seed)), ..list.prepare_change(signer_index) },
            signer,
        )
    }

    fn revoke_device(list: &DeviceList, signer: u8, revoke_device_index: u32) -> DeviceListEntry {
        let change = list.prepare_change(Some(DeviceIndex(signer.into())));
        sign_change(&DeviceListChange { revoke_device_index, ..change }, signer)
    }

    #[test]
    fn only_active_devices_and_the_recovery_key_sign_entries() {
        let mut list = create_list();
        assert_eq!(list.append(&add_device(&list, 2, 2)), Err(DeviceListError::InvalidSignature));
        list.append(&add_device(&list, 1, 2)).unwrap();
        list.append(&revoke_device(&list, 2, 1)).unwrap();
        assert_eq!(list.append(&add_device(&list, 1, 4)), Err(DeviceListError::InvalidSignature));
        list.append(&add_device(&list, RECOVERY_SEED, 4)).unwrap();
        assert_eq!(list.active_devices().map(|device| device.index.0).collect::<Vec<_>>(), [2, 4]);
    }

    #[test]
    fn append_rejects_forks_and_other_accounts() {
        let mut list = create_list();
        let concurrent_entry = add_device(&list, 1, 3);
        list.append(&add_device(&list, 1, 2)).unwrap();
        assert_eq!(
            list.append(&concurrent_entry),
            Err(DeviceListError::Conflict { entry_version: 2, list_version: 2 })
        );

        let other_entry = sign_change(&DeviceListChange::create_account(build_keys(9), None), 9);
        let result = DeviceList::new(list.account_id()).append(&other_entry);
        assert!(matches!(result, Err(DeviceListError::WrongAccount { .. })));
    }

    #[test]
    fn device_count_stays_between_one_and_the_limit() {
        let mut list = create_list();
        assert_eq!(list.append(&revoke_device(&list, 1, 1)), Err(DeviceListError::LastDevice));
        assert!(matches!(list.append(&add_device(&list, 1, 1)), Err(DeviceListError::DuplicateDevice { .. })));
        for seed in 2..=16 {
            list.append(&add_device(&list, 1, seed)).unwrap();
        }
        assert_eq!(list.append(&add_device(&list, 1, 17)), Err(DeviceListError::TooManyDevices));
    }
}

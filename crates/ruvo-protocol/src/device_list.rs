//! An account's device list: a signed hash chain that both devices and the relay verify.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use sha2::{Digest, Sha256};

use crate::limits::{MAX_DEVICE_COUNT, MAX_DEVICE_LIST_CHANGE_BYTES};
use crate::wire::{ActiveDevice, DeviceKeys, DeviceListChange, DeviceListEntry, DeviceListSummary};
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
}

/// What [`DeviceList::apply_entry`] verifies besides an entry's position and action. Each level includes the earlier ones.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Verification {
    None,
    Signature,
    UniqueKey,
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
        entries.into_iter().try_for_each(|entry| list.append_verified(entry))?;
        Ok(list)
    }

    /// Verifies `entries` for the holder of `recovery_key`. That key signs an entry only after verifying the list, and
    /// the entry's hash covers all earlier ones, so only the signatures from its last entry on are verified.
    pub fn from_entries_with_recovery_key(
        account_id: AccountId,
        entries: &[DeviceListEntry],
        recovery_key: &[u8; 32],
    ) -> Result<Self, DeviceListError> {
        let is_recovery = |entry: &DeviceListEntry| {
            DeviceListChange::decode(entry.change.clone()).is_ok_and(|change| change.signer_device_index == 0)
        };
        let last_index = entries.iter().rposition(is_recovery).filter(|&it| entries[it].is_signed_by(recovery_key));
        let (covered_entries, later_entries) = entries.split_at(last_index.unwrap_or(0));
        Self::from_verified_entries(account_id, covered_entries)?.extend(later_entries)
    }

    /// Continues from the result of [`Self::to_summary`]. The list lacks the devices that were revoked before it, so the
    /// caller checks that an appended entry adds none of their keys.
    pub fn from_summary(account_id: AccountId, summary: &DeviceListSummary) -> Result<Self, DeviceListError> {
        let parse_device = |device: &ActiveDevice| {
            Device::parse(DeviceIndex(device.index), device.is_recovered, &device.keys.clone().unwrap_or_default())
        };
        let devices = summary.devices.iter().map(parse_device).collect::<Result<Vec<_>, _>>()?;
        let indexes = devices.iter().map(|device| u64::from(device.index.0));
        let bounded_indexes = [0].into_iter().chain(indexes).chain([u64::from(summary.version) + 1]);
        if devices.len() > MAX_DEVICE_COUNT || !bounded_indexes.is_sorted_by(|first, second| first < second) {
            return Err(DeviceListError::Malformed { reason: "a summary has too many devices, or invalid indexes" });
        }
        Ok(Self {
            account_id,
            version: summary.version,
            head_hash: parse_key(&summary.head_hash)?,
            recovery_key: parse_optional_key(&summary.recovery_key)?,
            active_count: devices.len(),
            devices,
        })
    }

    /// Returns what the next entry is verified against. Its size does not depend on the number of entries.
    pub fn to_summary(&self) -> DeviceListSummary {
        let build_device = |device: &Device| ActiveDevice {
            index: device.index.0,
            is_recovered: device.is_recovered,
            keys: Some(DeviceKeys {
                signing_key: Bytes::copy_from_slice(&device.signing_key),
                identity_key: Bytes::copy_from_slice(&device.identity_key),
            }),
        };
        DeviceListSummary {
            version: self.version,
            head_hash: Bytes::copy_from_slice(&self.head_hash),
            recovery_key: self.recovery_key.map_or_else(Bytes::new, |key| Bytes::copy_from_slice(&key)),
            devices: self.active_devices().map(build_device).collect(),
        }
    }

    /// Verifies `entry` and appends it. On an error the list is unchanged.
    pub fn append(&mut self, entry: &DeviceListEntry) -> Result<(), DeviceListError> {
        self.apply_entry(entry, Verification::UniqueKey)
    }

    /// Like [`Self::append`] for each of `entries`, with one scan of the devices for all of them.
    pub fn extend(mut self, entries: &[DeviceListEntry]) -> Result<Self, DeviceListError> {
        let old_count = self.devices.len();
        entries.iter().try_for_each(|entry| self.apply_entry(entry, Verification::Signature))?;
        let ((old_devices, new_devices), mut new_keys) = (self.devices.split_at(old_count), BTreeSet::new());
        let duplicate = new_devices.iter().find(|device| !new_keys.insert(device.signing_key));
        match duplicate.or_else(|| old_devices.iter().find(|device| new_keys.contains(&device.signing_key))) {
            Some(device) => Err(DeviceListError::DuplicateDevice { device_id: device.id() }),
            None => Ok(self),
        }
    }

    /// Appends `entry`, which comes from the caller's own store. See [`Self::from_verified_entries`].
    pub fn append_verified(&mut self, entry: &DeviceListEntry) -> Result<(), DeviceListError> {
        self.apply_entry(entry, Verification::None)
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

    /// Every device ever added, in index order. See [`Self::from_summary`] for the exception.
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

    fn apply_entry(&mut self, entry: &DeviceListEntry, verification: Verification) -> Result<(), DeviceListError> {
        if entry.change.len() > MAX_DEVICE_LIST_CHANGE_BYTES {
            return Err(DeviceListError::Malformed { reason: "change is too large" });
        }
        let change = DeviceListChange::decode(entry.change.clone())
            .map_err(|_| DeviceListError::Malformed { reason: "change is not a DeviceListChange" })?;
        self.check_position(entry, &change)?;

        let parse_device = |keys| Device::parse(DeviceIndex(change.version), change.signer_device_index == 0, keys);
        let added_device = change.add_device.as_ref().map(parse_device).transpose()?;
        let recovery_key = parse_optional_key(&change.recovery_key)?;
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
        if verification >= Verification::Signature && !entry.is_signed_by(signer_key) {
            return Err(DeviceListError::InvalidSignature);
        }
        if let Some(added) = added_device.as_ref().filter(|_| verification >= Verification::UniqueKey)
            && self.devices.iter().any(|device| device.signing_key == added.signing_key)
        {
            return Err(DeviceListError::DuplicateDevice { device_id: added.id() });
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
        if Some(change.version) != self.version.checked_add(1) || change.previous_hash != expected_hash {
            Err(DeviceListError::Conflict { entry_version: change.version, list_version: self.version })
        } else if self.version == 0 && entry.derive_account_id() != self.account_id {
            Err(DeviceListError::WrongAccount { expected: self.account_id, actual: entry.derive_account_id() })
        } else {
            Ok(())
        }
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

    fn parse(index: DeviceIndex, is_recovered: bool, keys: &DeviceKeys) -> Result<Self, DeviceListError> {
        let (signing_key, identity_key) = (parse_key(&keys.signing_key)?, parse_key(&keys.identity_key)?);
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

    fn is_signed_by(&self, signing_key: &[u8; 32]) -> bool {
        verify_signature(signing_key, &[ENTRY_CONTEXT, &self.change].concat(), &self.signature)
    }
}

fn parse_optional_key(bytes: &[u8]) -> Result<Option<[u8; 32]>, DeviceListError> {
    (!bytes.is_empty()).then(|| parse_key(bytes)).transpose()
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
    fn summary_continues_like_the_whole_list() {
        let mut list = create_list();
        list.append(&add_device(&list, RECOVERY_SEED, 2)).unwrap();
        list.append(&revoke_device(&list, 2, 1)).unwrap();
        let mut continued = DeviceList::from_summary(list.account_id(), &list.to_summary()).unwrap();
        assert_eq!(continued.append(&add_device(&list, 1, 4)), Err(DeviceListError::InvalidSignature));
        for signer in [2, RECOVERY_SEED] {
            let entry = add_device(&list, signer, list.version() as u8 + 1);
            list.append(&entry).unwrap();
            continued.append(&entry).unwrap();
        }
        assert_eq!(continued.to_summary(), list.to_summary());
        let summary = DeviceListSummary { version: 1, ..list.to_summary() };
        let result = DeviceList::from_summary(list.account_id(), &summary);
        assert!(matches!(result, Err(DeviceListError::Malformed { .. })));
    }

    #[test]
    fn extend_rejects_a_key_of_the_list_or_of_an_earlier_new_entry() {
        let (list, mut longer_list) = (create_list(), create_list());
        let second_entry = add_device(&list, 1, 2);
        longer_list.append(&second_entry).unwrap();
        assert_eq!(list.clone().extend(std::slice::from_ref(&second_entry)).unwrap(), longer_list);
        for seed in [1, 2] {
            let result = list.clone().extend(&[second_entry.clone(), add_device(&longer_list, 1, seed)]);
            assert!(matches!(result, Err(DeviceListError::DuplicateDevice { .. })));
        }
    }

    #[test]
    fn recovery_key_covers_only_the_entries_before_its_own_signature() {
        let change = DeviceListChange::create_account(build_keys(1), Some(&derive_public_key(RECOVERY_SEED)));
        let (mut list, mut entries) = (create_list(), vec![sign_change(&change, 1)]);
        for (signer, seed) in [(1, 2), (RECOVERY_SEED, 3), (3, 4)] {
            entries.push(add_device(&list, signer, seed));
            list.append(&entries[entries.len() - 1]).unwrap();
        }
        let verify_without_signature = |index: usize, key_seed| {
            let mut entries = entries.clone();
            entries[index].signature = vec![0; 64].into();
            DeviceList::from_entries_with_recovery_key(list.account_id(), &entries, &derive_public_key(key_seed))
        };
        assert_eq!(verify_without_signature(1, RECOVERY_SEED).as_ref(), Ok(&list));
        for (index, key_seed) in [(2, RECOVERY_SEED), (3, RECOVERY_SEED), (1, 9)] {
            assert_eq!(verify_without_signature(index, key_seed), Err(DeviceListError::InvalidSignature));
        }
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

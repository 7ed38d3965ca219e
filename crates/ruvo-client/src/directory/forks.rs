//! Device lists that have forked.
//!
//! A restored relay forgets entries. If the account changes its list before a device gives them back, the list forks,
//! and a device index can name two devices. The relay's branch is then the current one, because it has the mailboxes.
//! The abandoned branch still verifies what its devices signed, and its revocations and its replacement of
//! the recovery key still hold.

use std::collections::BTreeSet;

use prost::Message;
use ruvo_history::ConversationId;
use ruvo_protocol::wire::{DeviceListChange, DeviceListEntries, DeviceListEntry};
use ruvo_protocol::{AccountId, DeviceIndex, DeviceList};

use super::{build_list, verify_list};
use crate::Result;
use crate::store::Store;
use crate::store::tables::device_lists::{AbandonedList, ListScope};

/// The abandoned lists of one account from the relay, and as many for each conversation. Later ones are refused.
const MAX_ABANDONED_LIST_COUNT: usize = 16;
/// The latest abandoned lists of one account that are kept for each supplier.
const MAX_SUPPLIED_LIST_COUNT: usize = 4 * MAX_ABANDONED_LIST_COUNT;

/// What the abandoned lists of an account revoke, and its current list does not.
#[derive(Clone, Default, PartialEq)]
pub struct LostRevocations {
    /// The active devices that an abandoned list revokes, and those that a key which it revokes or replaces has added since
    /// the fork, directly or not.
    pub device_indexes: Vec<DeviceIndex>,
    /// An abandoned list's recovery key, if the current one is the key that it replaces, or was set by such a lost key.
    pub recovery_key: Option<[u8; 32]>,
}

/// Returns the number of entries with which both lists start.
pub fn count_common_entries(first: &[DeviceListEntry], second: &[DeviceListEntry]) -> usize {
    first.iter().zip(second).take_while(|(first, second)| first.change == second.change).count()
}

/// Stores `list` in `scope`, unless a stored one covers it. Returns false if the scope has too many.
pub fn keep_abandoned_list(
    store: &Store,
    account_id: AccountId,
    scope: ListScope,
    list: &AbandonedList,
) -> Result<bool> {
    let mut stored_lists = store.device_lists().load_abandoned(account_id, scope)?;
    stored_lists.retain(|stored| stored.is_from_relay == list.is_from_relay);
    if stored_lists.iter().any(|stored| count_common_entries(&stored.entries, &list.entries) == list.entries.len()) {
        return Ok(true);
    }
    if let ListScope::Supplier(_) = scope {
        store.device_lists().evict_abandoned(account_id, scope, MAX_SUPPLIED_LIST_COUNT - 1)?;
    } else if stored_lists.len() >= MAX_ABANDONED_LIST_COUNT {
        return Ok(false);
    }
    store.device_lists().insert_abandoned(account_id, scope, list).map(|()| true)
}

/// Stores the encoded `DeviceListEntries` that a device of `supplier` has sent, if they are a valid list.
pub fn keep_supplied_list(store: &Store, supplier: AccountId, encoded_list: bytes::Bytes) -> Result<()> {
    let entries = DeviceListEntries::decode(encoded_list).unwrap_or_default().entries;
    if let Some(account_id) = entries.first().map(DeviceListEntry::derive_account_id)
        && verify_list(account_id, &entries).is_ok()
    {
        let list = AbandonedList { entries, is_from_relay: false };
        keep_abandoned_list(store, account_id, ListScope::Supplier(supplier), &list)?;
    }
    Ok(())
}

/// Returns the abandoned lists of `author` that count in the conversation `id`: those from the relay, from that account
/// and from `suppliers`, and those that have verified one of its operations.
pub fn load_usable_lists(
    store: &Store,
    (author, id): (AccountId, ConversationId),
    suppliers: &[AccountId],
) -> Result<Vec<AbandonedList>> {
    let supplier_scopes = suppliers.iter().copied().chain([author]).map(ListScope::Supplier);
    let mut lists = Vec::<AbandonedList>::new();
    for scope in [ListScope::Global, ListScope::Conversation(id)].into_iter().chain(supplier_scopes) {
        for list in store.device_lists().load_abandoned(author, scope)? {
            lists.extend(lists.iter().all(|other| other.entries != list.entries).then_some(list));
        }
    }
    Ok(lists)
}

/// Compares the stored `list` with the account's abandoned lists.
pub fn find_lost_revocations(store: &Store, list: &DeviceList) -> Result<LostRevocations> {
    let (account_id, mut lost_keys, mut expected_recovery_key) = (list.account_id(), BTreeSet::new(), None);
    for abandoned in
        store.device_lists().load_abandoned(account_id, ListScope::Global)?.iter().filter(|list| list.is_from_relay)
    {
        let entries = store.device_lists().load_entries(account_id)?;
        let common_count = count_common_entries(&abandoned.entries, &entries);
        let abandoned_list = build_list(account_id, &abandoned.entries)?;
        let revoked_devices = abandoned_list.devices().iter().filter(|device| device.revoked);
        let mut keys: BTreeSet<[u8; 32]> = revoked_devices.map(|device| device.signing_key).collect();
        let mut recovery_key = build_list(account_id, &entries[..common_count])?.recovery_key().copied();
        let mut is_recovery_key_lost = recovery_key.as_ref() != abandoned_list.recovery_key();
        keys.extend(recovery_key.filter(|_| is_recovery_key_lost));

        for change in entries[common_count..].iter().flat_map(|entry| DeviceListChange::decode(entry.change.clone())) {
            let find_key = |index| list.find_device(DeviceIndex(index)).map(|device| device.signing_key);
            let signer_key = find_key(change.signer_device_index).or(recovery_key);
            let new_recovery_key = change.recovery_key[..].try_into().ok();
            let is_signer_lost = signer_key.is_some_and(|key| keys.contains(&key));
            if is_signer_lost {
                keys.extend(find_key(change.version).into_iter().chain(new_recovery_key));
            }
            if new_recovery_key.is_some() {
                (recovery_key, is_recovery_key_lost) = (new_recovery_key, is_signer_lost);
            }
        }
        if is_recovery_key_lost {
            expected_recovery_key = abandoned_list.recovery_key().copied();
        }
        lost_keys.append(&mut keys);
    }
    let lost_devices = list.active_devices().filter(|device| lost_keys.contains(&device.signing_key));
    Ok(LostRevocations {
        device_indexes: lost_devices.map(|device| device.index).collect(),
        recovery_key: expected_recovery_key.filter(|key| Some(key) != list.recovery_key()),
    })
}

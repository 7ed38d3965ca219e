//! All of a shard's accounts. Those that changed since the last completed checkpoint are decoded, and so are a bounded
//! number of others.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use std::ops::ControlFlow;

use foldhash::{HashMap, HashSet};
use ruvo_protocol::{AccountId, DeviceIndex, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::{StorageError, prefetch};
use smallvec::SmallVec;

use crate::account::{Account, AccountCapture};
use crate::format::AccountRecord;
use crate::idle_accounts::IdleAccounts;
use crate::keys::decode_value;
use crate::stored_accounts::scan_accounts;

/// What a modified account adds to the node's memory until its checkpoint completes: the copy for the write.
const CAPTURE_BYTES: usize = 512;
/// The memory of a decoded account.
pub const DECODED_ACCOUNT_BYTES: usize = 1_024;

pub struct AccountCache {
    /// The accounts without a slot.
    idle_accounts: IdleAccounts,
    /// Includes every account that blocks another.
    blocking_ids: HashSet<AccountId>,
    pub capacity: usize,
    /// With the slots in the map itself, its empty buckets would take up to three times their memory. In an array, each
    /// shard would keep the memory of its own peak.
    slots: HashMap<AccountId, Box<Slot>>,
    /// The cached accounts that are not in `pinned_ids`, for eviction by the clock algorithm.
    eviction_queue: VecDeque<AccountId>,
    /// The accounts that eviction found modified. It examines them again after the next checkpoint.
    pinned_ids: Vec<AccountId>,
    /// The accounts modified in the current generation.
    modified_ids: Vec<AccountId>,
    /// Each checkpoint ends a generation.
    generation: u64,
    stored_generation: u64,
}

#[derive(Default)]
struct Slot {
    account: Account,
    modified_generation: u64,
    /// Whether the changes of `modified_generation` are still to be captured.
    needs_capture: bool,
    /// The account's state for the checkpoint in progress, if it has been modified since that began.
    capture: Option<Box<AccountCapture>>,
    is_referenced: bool,
}

impl AccountCache {
    /// Reads all accounts of the shard with `range`.
    pub fn load(state: &StateReader, range: HashRange, capacity: usize) -> Result<Self, StorageError> {
        let (mut idle_accounts, mut blocking_ids) = (IdleAccounts::default(), HashSet::default());
        scan_accounts(state, range, &[], |account_id, value| {
            let record: AccountRecord = decode_value(value)?;
            blocking_ids.extend((!record.blocked_account_ids.is_empty()).then_some(account_id));
            idle_accounts.insert(account_id, record);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(Self {
            idle_accounts,
            blocking_ids,
            capacity,
            slots: HashMap::default(),
            eviction_queue: VecDeque::new(),
            pinned_ids: Vec::new(),
            modified_ids: Vec::new(),
            generation: 1,
            stored_generation: 0,
        })
    }

    pub fn get(&mut self, account_id: AccountId) -> Result<Option<&Account>, StorageError> {
        let slot = load_slot(&mut self.slots, &mut self.eviction_queue, &mut self.idle_accounts, account_id)?;
        Ok(slot.map(|slot| &slot.account))
    }

    pub fn contains(&self, account_id: AccountId) -> bool {
        self.slots.contains_key(&account_id) || self.idle_accounts.contains(account_id)
    }

    /// Whether `account_id` blocks `sender_id`. Unless it blocks anyone, this does not touch the account's memory.
    pub fn has_blocked(&mut self, account_id: AccountId, sender_id: &[u8]) -> Result<bool, StorageError> {
        Ok(self.blocking_ids.contains(&account_id) && self.get(account_id)?.is_some_and(|it| it.blocks(sender_id)))
    }

    /// Call it when `account_id` blocks an account.
    pub fn mark_as_blocking(&mut self, account_id: AccountId) {
        self.blocking_ids.insert(account_id);
    }

    /// Returns the account, which the next checkpoint will write.
    pub fn modify(&mut self, account_id: AccountId) -> Result<Option<&mut Account>, StorageError> {
        let slot = load_slot(&mut self.slots, &mut self.eviction_queue, &mut self.idle_accounts, account_id)?;
        Ok(slot.map(|slot| {
            if std::mem::replace(&mut slot.modified_generation, self.generation) != self.generation {
                self.modified_ids.push(account_id);
                if std::mem::replace(&mut slot.needs_capture, true) {
                    slot.capture = Some(Box::new(slot.account.capture()));
                }
            }
            &mut slot.account
        }))
    }

    /// Starts to load the decoded ones of `accounts` into the CPU's caches, each with the send state of the given device.
    pub fn prefetch(&self, accounts: &[(AccountId, Option<DeviceIndex>)]) {
        let find_slot = |account_id| self.slots.get(account_id).map(Box::as_ref);
        let slots = accounts.iter().filter_map(|(id, device_index)| Some((find_slot(id)?, *device_index)));
        let slots: SmallVec<[_; 128]> = slots.inspect(|&(slot, _)| prefetch(slot)).collect();
        // Each pass follows the pointers that the previous one loaded.
        let mut send_states = SmallVec::<[_; 64]>::new();
        for (Slot { account, needs_capture, modified_generation, .. }, device_index) in slots {
            if account.devices.spilled() {
                prefetch(&account.devices[..]);
            }
            if *needs_capture && *modified_generation != self.generation {
                account.devices.iter().for_each(|device| prefetch(&*device.sends));
            }
            if let Some(device) = device_index.and_then(|index| account.find_device(index)) {
                prefetch(&*device.sends);
                send_states.push(&*device.sends);
            }
        }
        send_states.into_iter().for_each(|sends| prefetch(&sends.pending_sequences[..]));
    }

    /// Starts to load all that [`Self::take_capture`] reads of `account_ids` into the CPU's caches.
    pub fn prefetch_captures(&self, account_ids: &[AccountId]) {
        let slots = account_ids.iter().filter_map(|account_id| self.slots.get(account_id)).map(Box::as_ref);
        let slots: SmallVec<[_; 128]> = slots.inspect(|&slot| prefetch(slot)).collect();
        slots.iter().filter(|slot| slot.account.devices.spilled()).for_each(|slot| prefetch(&slot.account.devices[..]));
        for slot in &slots {
            match &slot.capture {
                Some(capture) => prefetch(&**capture),
                None => slot.account.devices.iter().for_each(|device| prefetch(&*device.sends)),
            }
        }
        slots.iter().flat_map(|slot| &slot.capture).for_each(|capture| prefetch(&capture.record.devices[..]));
    }

    /// Like [`Self::prefetch`] for one account, without the memory that its slot points to.
    pub fn prefetch_slot(&self, account_id: AccountId) {
        self.slots.get(&account_id).into_iter().for_each(|slot| prefetch(&**slot));
    }

    pub fn find_cached(&self, account_id: AccountId) -> Option<&Account> {
        self.slots.get(&account_id).map(|slot| &slot.account)
    }

    /// Adds an account that does not exist yet.
    pub fn create(&mut self, account_id: AccountId, account: Account) {
        let slot = Slot {
            account,
            modified_generation: self.generation,
            needs_capture: true,
            capture: None,
            is_referenced: true,
        };
        assert!(!self.contains(account_id), "account {account_id} already exists");
        self.slots.insert(account_id, Box::new(slot));
        self.eviction_queue.push_back(account_id);
        self.modified_ids.push(account_id);
    }

    /// Returns an account of the checkpoint in progress, as it was when that began and as it is now.
    pub fn take_capture(&mut self, account_id: AccountId) -> (AccountCapture, &mut Account) {
        let slot = self.slots.get_mut(&account_id).expect("an account stays cached until its checkpoint completes");
        let capture = match slot.capture.take() {
            Some(capture) => *capture,
            None => {
                slot.needs_capture = false;
                slot.account.capture()
            }
        };
        (capture, &mut slot.account)
    }

    /// The memory that the modified accounts need until a checkpoint has written them. Beyond `capacity`, that
    /// includes the accounts themselves, since they cannot be evicted.
    pub fn modified_bytes(&self) -> usize {
        let modified_count = self.modified_ids.len();
        modified_count * CAPTURE_BYTES + modified_count.saturating_sub(self.capacity) * DECODED_ACCOUNT_BYTES
    }

    /// The accounts modified since the last checkpoint began.
    pub fn get_modified_ids(&self) -> &[AccountId] {
        &self.modified_ids
    }

    /// Ends the generation, and returns the accounts modified in it. Each is copied only when it is modified again or
    /// the checkpoint takes it, so this does not pause the event loop.
    pub fn begin_checkpoint(&mut self) -> Vec<AccountId> {
        self.generation += 1;
        std::mem::take(&mut self.modified_ids)
    }

    pub fn complete_checkpoint(&mut self) {
        self.stored_generation = self.generation - 1;
        self.eviction_queue.extend(self.pinned_ids.drain(..));
    }

    /// Encodes stored accounts while the cache is above its capacity, examining at most `max_step_count`.
    pub fn evict_excess(&mut self, max_step_count: usize) {
        for _ in 0..max_step_count.min(self.slots.len()) {
            if self.slots.len() <= self.capacity {
                return;
            }
            let Some(account_id) = self.eviction_queue.pop_front() else { return };
            let slot = self.slots.get_mut(&account_id).expect("a queued account is cached");
            let was_referenced = std::mem::take(&mut slot.is_referenced);
            if slot.modified_generation > self.stored_generation {
                self.pinned_ids.push(account_id);
            } else if was_referenced {
                self.eviction_queue.push_back(account_id);
            } else if let Some(slot) = self.slots.remove(&account_id) {
                self.idle_accounts.insert(account_id, slot.account.into_stored_record());
            }
        }
    }
}

/// Returns the account's slot, after taking the account from `idle_accounts` if it has none.
fn load_slot<'a>(
    slots: &'a mut HashMap<AccountId, Box<Slot>>,
    eviction_queue: &mut VecDeque<AccountId>,
    idle_accounts: &mut IdleAccounts,
    account_id: AccountId,
) -> Result<Option<&'a mut Slot>, StorageError> {
    let slot = match slots.entry(account_id) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            let Some(record) = idle_accounts.remove(account_id)? else { return Ok(None) };
            let account = Account::from_record(account_id, record)?;
            eviction_queue.push_back(account_id);
            entry.insert(Box::new(Slot { account, ..Slot::default() }))
        }
    };
    slot.is_referenced = true;
    Ok(Some(slot))
}

//! The accounts in memory: all that changed since the last completed checkpoint, and a bounded number of others.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use ruvo_protocol::{AccountId, DeviceIndex};
use ruvo_replication::StateReader;
use ruvo_storage::{StorageError, prefetch};
use smallvec::SmallVec;

use crate::account::{Account, AccountCapture};
use crate::keys::{Table, decode_value};

/// What a modified account adds to the node's memory until its checkpoint completes: the copy for the write.
const CAPTURE_BYTES: usize = 512;
/// The memory of a cached account.
const ACCOUNT_BYTES: usize = 1_024;

pub struct AccountCache {
    state: StateReader,
    pub capacity: usize,
    /// With the slots in the map itself, its empty buckets would take up to three times their memory. In an array, each
    /// shard would keep the memory of its own peak.
    slots: HashMap<AccountId, Box<Slot>>,
    /// The cached accounts that are not in `pinned_ids`, for eviction by the clock algorithm.
    eviction_queue: VecDeque<AccountId>,
    /// The accounts that eviction found modified. It examines them again after the next checkpoint.
    pinned_ids: Vec<AccountId>,
    /// Whether the shard has had more accounts in use than `capacity`.
    has_overflowed: bool,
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
    pub fn new(state: StateReader, capacity: usize) -> Self {
        Self {
            state,
            capacity,
            slots: HashMap::default(),
            eviction_queue: VecDeque::new(),
            pinned_ids: Vec::new(),
            has_overflowed: false,
            modified_ids: Vec::new(),
            generation: 1,
            stored_generation: 0,
        }
    }

    pub fn get(&mut self, account_id: AccountId) -> Result<Option<&Account>, StorageError> {
        Ok(load_slot(&mut self.slots, &mut self.eviction_queue, &self.state, account_id)?.map(|slot| &slot.account))
    }

    /// Returns the account, which the next checkpoint will write.
    pub fn modify(&mut self, account_id: AccountId) -> Result<Option<&mut Account>, StorageError> {
        let slot = load_slot(&mut self.slots, &mut self.eviction_queue, &self.state, account_id)?;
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

    /// Starts to load the cached ones of `accounts` into the CPU's caches, each with the send state of the given device.
    pub fn prefetch(&self, accounts: &[(AccountId, Option<DeviceIndex>)]) {
        let find_slot = |account_id| self.slots.get(account_id).map(Box::as_ref);
        let slots = accounts.iter().filter_map(|(id, device_index)| Some((find_slot(id)?, *device_index)));
        let slots: SmallVec<[_; 128]> = slots.inspect(|&(slot, _)| prefetch(slot)).collect();
        // The second pass follows the pointers that the first one loaded.
        for (Slot { account, .. }, device_index) in slots {
            if account.devices.spilled() {
                prefetch(&account.devices[..]);
            }
            if let Some(device) = device_index.and_then(|index| account.find_device(index)) {
                prefetch(&*device.sends);
            }
        }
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
        assert!(self.slots.insert(account_id, Box::new(slot)).is_none(), "account {account_id} already exists");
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

    /// The memory that the modified accounts need until a checkpoint has written them. In a cache that overflows, that
    /// includes the accounts themselves, since they cannot be evicted.
    pub fn modified_bytes(&self) -> usize {
        self.modified_ids.len() * (CAPTURE_BYTES + if self.has_overflowed { ACCOUNT_BYTES } else { 0 })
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

    /// Evicts stored accounts while the cache is above its capacity, examining at most `max_step_count`.
    pub fn evict_excess(&mut self, max_step_count: usize) {
        for _ in 0..max_step_count.min(self.slots.len()) {
            if self.slots.len() <= self.capacity {
                return;
            }
            self.has_overflowed = true;
            let Some(account_id) = self.eviction_queue.pop_front() else { return };
            let slot = self.slots.get_mut(&account_id).expect("a queued account is cached");
            let was_referenced = std::mem::take(&mut slot.is_referenced);
            if slot.modified_generation > self.stored_generation {
                self.pinned_ids.push(account_id);
            } else if was_referenced {
                self.eviction_queue.push_back(account_id);
            } else {
                self.slots.remove(&account_id);
            }
        }
    }
}

/// Returns the account's slot, after reading the account from `state` if it has none.
fn load_slot<'a>(
    slots: &'a mut HashMap<AccountId, Box<Slot>>,
    eviction_queue: &mut VecDeque<AccountId>,
    state: &StateReader,
    account_id: AccountId,
) -> Result<Option<&'a mut Slot>, StorageError> {
    let slot = match slots.entry(account_id) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            let Some(value) = state.get(&Table::Account.build_account_key(account_id))? else { return Ok(None) };
            let account = Account::from_record(account_id, decode_value(value)?)?;
            eviction_queue.push_back(account_id);
            entry.insert(Box::new(Slot { account, ..Slot::default() }))
        }
    };
    slot.is_referenced = true;
    Ok(Some(slot))
}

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

pub struct AccountCache {
    state: StateReader,
    capacity: usize,
    slots: HashMap<AccountId, Slot>,
    /// Every cached account, for eviction by the clock algorithm.
    eviction_queue: VecDeque<AccountId>,
    /// The accounts modified in the current generation.
    modified_ids: Vec<AccountId>,
    /// Each checkpoint ends a generation.
    generation: u64,
    stored_generation: u64,
}

struct Slot {
    account: Account,
    modified_generation: u64,
    /// Whether the changes of `modified_generation` are still to be captured.
    needs_capture: bool,
    /// The account's state for the checkpoint in progress, if it has been modified since that began.
    capture: Option<Box<AccountCapture>>,
    is_referenced: bool,
}

impl Slot {
    fn new(account: Account) -> Self {
        Self { account, modified_generation: 0, needs_capture: false, capture: None, is_referenced: true }
    }
}

impl AccountCache {
    pub fn new(state: StateReader, capacity: usize) -> Self {
        let (slots, eviction_queue, modified_ids) = Default::default();
        Self { state, capacity, slots, eviction_queue, modified_ids, generation: 1, stored_generation: 0 }
    }

    pub fn get(&mut self, account_id: AccountId) -> Result<Option<&Account>, StorageError> {
        let slot = load_slot(&mut self.slots, &mut self.eviction_queue, &self.state, account_id)?;
        Ok(slot.map(|slot| &slot.account))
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
        let slots = accounts.iter().filter_map(|(id, device_index)| Some((self.slots.get(id)?, *device_index)));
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

    /// Adds an account that does not exist yet.
    pub fn create(&mut self, account_id: AccountId, account: Account) {
        let slot = Slot { modified_generation: self.generation, needs_capture: true, ..Slot::new(account) };
        assert!(self.slots.insert(account_id, slot).is_none(), "account {account_id} already exists");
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

    pub fn modified_count(&self) -> usize {
        self.modified_ids.len()
    }

    /// Ends the generation, and returns the accounts modified in it. Each is copied only when it is modified again or
    /// the checkpoint takes it, so this does not pause the event loop.
    pub fn begin_checkpoint(&mut self) -> Vec<AccountId> {
        self.generation += 1;
        std::mem::take(&mut self.modified_ids)
    }

    pub fn complete_checkpoint(&mut self) {
        self.stored_generation = self.generation - 1;
    }

    /// Evicts stored accounts while the cache is above its capacity, examining at most `max_step_count`.
    pub fn evict_excess(&mut self, max_step_count: usize) {
        for _ in 0..max_step_count.min(self.slots.len()) {
            if self.slots.len() <= self.capacity {
                return;
            }
            let account_id = self.eviction_queue.pop_front().expect("every slot is in the queue");
            let slot = self.slots.get_mut(&account_id).expect("every queued account has a slot");
            if std::mem::take(&mut slot.is_referenced) || slot.modified_generation > self.stored_generation {
                self.eviction_queue.push_back(account_id);
            } else {
                self.slots.remove(&account_id);
            }
        }
    }
}

fn load_slot<'a>(
    slots: &'a mut HashMap<AccountId, Slot>,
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
            entry.insert(Slot::new(account))
        }
    };
    slot.is_referenced = true;
    Ok(Some(slot))
}

//! The latest block or unblock of each account that the device knows, with the relay's time of it. A later time than the
//! relay has shows that it has lost that change.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{BlockTimes, SetBlocked};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::store::Store;

const STATE_NAME: &str = "block_changes";

/// It lacks the changes from before feature version 3.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct BlockChanges(Vec<BlockChange>);

#[derive(PartialEq, Serialize, Deserialize)]
struct BlockChange {
    account_id: AccountId,
    is_blocked: bool,
    time_ms: u64,
}

impl BlockChanges {
    pub fn load(store: &Store) -> Result<Self> {
        Ok(store.load_state(STATE_NAME)?.unwrap_or_default())
    }

    /// Stores the relay's `times`, given its `blocked_ids`, in place of these.
    pub fn replace(self, store: &Store, times: Option<&BlockTimes>, blocked_ids: &BTreeSet<AccountId>) -> Result<()> {
        let build_change =
            |(account_id, time_ms)| BlockChange { account_id, is_blocked: blocked_ids.contains(&account_id), time_ms };
        let changes = Self(times.into_iter().flat_map(parse_times).map(build_change).collect());
        if changes == self { Ok(()) } else { store.save_state(STATE_NAME, &changes) }
    }

    /// Stores an own change, unless a list has already brought a later one. An undated one replaces any.
    pub fn record(
        mut self,
        store: &Store,
        account_id: AccountId,
        is_blocked: bool,
        time_ms: Option<u64>,
    ) -> Result<()> {
        self.0.retain(|change| change.account_id != account_id || time_ms.is_some_and(|it| change.time_ms > it));
        if self.0.iter().all(|change| change.account_id != account_id) {
            self.0.extend(time_ms.map(|time_ms| BlockChange { account_id, is_blocked, time_ms }));
        }
        store.save_state(STATE_NAME, &self)
    }

    /// Returns the accounts for which the relay's `times` tell whether it has lost a change, each with the request that
    /// repeats the change if so.
    pub fn compare(&self, times: &BlockTimes) -> BTreeMap<AccountId, Option<SetBlocked>> {
        let relay_times: BTreeMap<_, _> = parse_times(times).collect();
        let compare_change = |&BlockChange { account_id, is_blocked, time_ms }| {
            // The relay may have discarded a later time.
            let relay_time_ms = relay_times.get(&account_id).or((time_ms > times.discarded_time_ms).then_some(&0))?;
            let request = SetBlocked {
                account_id: account_id.to_bytes(),
                is_blocked,
                original_time_ms: time_ms,
                returns_time: false,
            };
            Some((account_id, (time_ms > *relay_time_ms).then_some(request)))
        };
        self.0.iter().filter_map(compare_change).collect()
    }
}

fn parse_times(times: &BlockTimes) -> impl Iterator<Item = (AccountId, u64)> {
    times.entries.iter().filter_map(|entry| Some((entry.account_id[..].try_into().ok()?, entry.time_ms)))
}

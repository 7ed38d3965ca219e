//! Dates each block and unblock. After the relay has lost some, devices repeat those that they know in any order, and
//! the latest for each account wins.

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{BlockTime, BlockTimes};

/// Requests of an earlier feature version, which old logs have, keep no times.
pub(crate) const BLOCK_TIME_FEATURE_VERSION: u32 = 3;
/// The accounts that keep their time although they are not blocked.
const MAX_UNBLOCKED_COUNT: usize = 256;

/// Returns 0 if `account_id` has no time.
pub fn get_time(times: &BlockTimes, account_id: AccountId) -> u64 {
    find_entry(times, account_id).map_or(0, |index| times.entries[index].time_ms)
}

/// Sets the time of `account_id`, after its change has resulted in the ascending `blocked_ids`.
pub fn set_time(times: &mut BlockTimes, account_id: AccountId, time_ms: u64, blocked_ids: &[AccountId]) {
    match find_entry(times, account_id) {
        Ok(index) => times.entries[index].time_ms = time_ms,
        Err(index) => times.entries.insert(index, BlockTime { account_id: account_id.to_bytes(), time_ms }),
    }
    let is_blocked = |entry: &BlockTime| blocked_ids.binary_search_by(|id| id.0[..].cmp(&entry.account_id)).is_ok();
    let unblocked_entries = times.entries.iter().enumerate().filter(|(_, entry)| !is_blocked(entry));
    if unblocked_entries.clone().count() > MAX_UNBLOCKED_COUNT
        && let Some((index, _)) = unblocked_entries.min_by_key(|(_, entry)| entry.time_ms)
    {
        times.discarded_time_ms = times.discarded_time_ms.max(times.entries.remove(index).time_ms);
    }
}

fn find_entry(times: &BlockTimes, account_id: AccountId) -> Result<usize, usize> {
    times.entries.binary_search_by(|entry| entry.account_id[..].cmp(&account_id.0))
}

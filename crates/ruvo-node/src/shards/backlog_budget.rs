//! The disk budget of the backlogs. An account may have a fixed fraction of what is still free, so that limit falls as
//! the backlogs grow, and reaches the largest contributors first.

use std::time::Duration;

use ruvo_protocol::wire::{Error, ErrorCode};
use ruvo_protocol::{AccountId, ShardId};
use ruvo_shard::Recipients;
use ruvo_storage::StorageError;

use super::Shards;

/// An account's limit is the free part of its shard's budget divided by this.
const ACCOUNT_LIMIT_DIVISOR: u64 = 16;
/// The pending sends of one account. Its record lists them, and each checkpoint of the account writes it whole.
const MAX_PENDING_SEND_COUNT: usize = 1 << 17;
/// One account's backlog and unconfirmed results together. Each pending recipient can become a result in the account's
/// record, and a backup takes no value above 4 GiB.
const MAX_ACCOUNT_BYTES: u64 = 1 << 30;
/// An upper bound for one recipient's result.
const RESULT_BYTES: u64 = 32;
const RETRY_DELAY: Duration = Duration::from_secs(2);

impl Shards {
    /// Returns a retryable refusal if one of `recipients` has a backlog, and the sender `account_id` is at its limit.
    pub fn find_backlog_refusal(
        &mut self,
        shard_id: ShardId,
        account_id: AccountId,
        mut recipients: Recipients<'_>,
        max_backlog_bytes: u64,
    ) -> Result<Option<Error>, StorageError> {
        let backlogs = self.get_replica(shard_id).shard.outbox().backlogs();
        if backlogs.is_empty() || !recipients.any(|it| backlogs.find_backlog(it.account_id.shard_hash()).is_some()) {
            return Ok(None);
        }
        let free_bytes = self.compute_replica_budget(max_backlog_bytes).saturating_sub(backlogs.count_bytes());
        let Some(account) = self.get_shard_mut(shard_id).load_account(account_id)? else { return Ok(None) };
        let pending_count: usize = account.devices().iter().map(|device| device.sends.pending_sequences.len()).sum();
        let results = account.devices().iter().flat_map(|device| &device.sends.results);
        let result_count = results.map(|result| result.recipients.len() as u64).sum();
        let (account_bytes, limit) = (account.backlog_bytes(), compute_account_limit(free_bytes, result_count));
        let excess = if account_bytes >= limit {
            format!("{account_bytes} bytes, and may have {limit}")
        } else if pending_count >= MAX_PENDING_SEND_COUNT {
            format!("{pending_count} sends, and may have {MAX_PENDING_SEND_COUNT}")
        } else {
            return Ok(None);
        };
        let message = format!("a recipient's shard is unavailable; the account's backlog has {excess}");
        Ok(Some(Error::new(ErrorCode::Overloaded, message).with_retry_delay(RETRY_DELAY)))
    }

    /// Returns one replica's share of `max_backlog_bytes`, or of half of the disk space that backlogs could take.
    fn compute_replica_budget(&self, max_backlog_bytes: u64) -> u64 {
        let used_bytes: u64 = self.replicas.values().map(|it| it.shard.outbox().backlogs().count_bytes()).sum();
        max_backlog_bytes.min(self.usable_disk_bytes.midpoint(used_bytes)) / self.replicas.len() as u64
    }
}

fn compute_account_limit(free_bytes: u64, result_count: u64) -> u64 {
    (free_bytes / ACCOUNT_LIMIT_DIVISOR).min(MAX_ACCOUNT_BYTES.saturating_sub(result_count * RESULT_BYTES))
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_protocol::limits::MAX_DEVICE_COUNT;
    use ruvo_protocol::wire::{RecipientResult, SendResult};

    use super::*;

    #[test]
    fn results_of_all_devices_after_repeated_outages_fit_into_a_backup() {
        let result =
            RecipientResult { account_id: vec![0; 16].into(), device_list_version: u32::MAX, ..Default::default() };
        let result_bytes = SendResult { recipients: vec![result], ..SendResult::default() }.encoded_len() as u64;
        assert!(result_bytes <= RESULT_BYTES);
        // A recipient in a backlog has at least its account ID.
        let add_outage = |count, _| count + compute_account_limit(16 << 30, count) / size_of::<AccountId>() as u64;
        assert!((0..MAX_DEVICE_COUNT).fold(0, add_outage) * RESULT_BYTES < u32::MAX.into());
    }
}

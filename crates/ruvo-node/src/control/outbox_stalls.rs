//! Notices the shards whose oldest forward does not complete, for the operator's status.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;

/// Longer than a failover of the destination.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The oldest outbox position of each led shard that has one, and since when.
#[derive(Default)]
pub struct OutboxStalls(BTreeMap<ShardId, (u64, Instant)>);

impl OutboxStalls {
    pub fn update(&mut self, oldest_positions: impl Iterator<Item = (ShardId, u64)>, now: Instant) {
        let date_position = |(shard_id, position)| {
            let previous = self.0.get(&shard_id).filter(|&&(previous_position, _)| previous_position == position);
            (shard_id, previous.copied().unwrap_or((position, now)))
        };
        self.0 = oldest_positions.map(date_position).collect();
    }

    pub fn list_stalled_shards(&self, now: Instant) -> Vec<ShardId> {
        self.0.iter().filter(|&(_, &(_, since))| now >= since + STALL_TIMEOUT).map(|(&shard_id, _)| shard_id).collect()
    }
}

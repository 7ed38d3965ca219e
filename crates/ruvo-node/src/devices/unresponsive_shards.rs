//! Limits the requests that wait for a shard at which one has timed out. They would otherwise fill the windows of their
//! connections and the node's memory for requests, and so delay the requests for other shards.

use std::collections::BTreeMap;
use std::time::Instant;

use crate::routing::RouteKey;
use crate::timing::REQUEST_TIMEOUT;

/// The requests that may wait for one such shard. The answer to any of them ends the limit.
const MAX_WAITING_COUNT: usize = 32;

#[derive(Default)]
pub struct UnresponsiveShards(BTreeMap<RouteKey, UnresponsiveShard>);

struct UnresponsiveShard {
    timed_out_at: Instant,
    /// The unanswered requests that were admitted since the first timeout.
    request_ids: Vec<u64>,
}

impl UnresponsiveShards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the request with `request_id` may wait for the shard with `key`.
    pub fn admit_request(&mut self, key: RouteKey, request_id: u64) -> bool {
        let Some(UnresponsiveShard { request_ids, .. }) = self.0.get_mut(&key) else { return true };
        let is_admitted = request_ids.len() < MAX_WAITING_COUNT;
        request_ids.extend(is_admitted.then_some(request_id));
        is_admitted
    }

    pub fn record_timeout(&mut self, key: RouteKey, request_id: u64, now: Instant) {
        let shard = self.0.entry(key).or_insert(UnresponsiveShard { timed_out_at: now, request_ids: Vec::new() });
        shard.timed_out_at = now;
        shard.request_ids.retain(|&id| id != request_id);
    }

    pub fn record_answer(&mut self, key: RouteKey) {
        self.0.remove(&key);
    }

    /// Forgets the shards without a recent timeout.
    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|_, shard| now < shard.timed_out_at + 2 * REQUEST_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_limits_only_its_shard_until_an_answer_or_expiry() {
        let (mut shards, now, key) = (UnresponsiveShards::default(), Instant::now(), RouteKey(0));
        let count_admitted =
            |shards: &mut UnresponsiveShards, key| (1..=100).filter(|&id| shards.admit_request(key, id)).count();
        shards.record_timeout(key, 0, now);
        assert_eq!([key, RouteKey(1)].map(|key| count_admitted(&mut shards, key)), [MAX_WAITING_COUNT, 100]);
        shards.record_timeout(key, 1, now);
        shards.remove_expired(now + REQUEST_TIMEOUT);
        assert_eq!(count_admitted(&mut shards, key), 1);
        shards.record_answer(key);
        assert_eq!(count_admitted(&mut shards, key), 100);

        shards.record_timeout(key, 0, now);
        shards.remove_expired(now + 2 * REQUEST_TIMEOUT);
        assert!(shards.is_empty());
    }
}

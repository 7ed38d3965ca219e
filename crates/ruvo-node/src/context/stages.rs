//! Measures how long each stage of a send takes on this node. No decision depends on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ruvo_protocol::{DeviceAddress, ShardId};
use serde::{Deserialize, Serialize};

/// One send in this many is timed.
const SAMPLING_INTERVAL: u64 = 16;
/// A send or an entry that is lost never ends its stage. At this many starts of one kind, all are forgotten.
const MAX_START_COUNT: usize = 4_096;
/// The leading bits that determine a bucket, so a duration is rounded up by less than 7%.
const SIGNIFICANT_BIT_COUNT: u32 = 5;

/// A part of a send's way. Each but `Round` lasts from the start of one round to the start of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// From the first arrival of a send until its home shard has accepted it. It includes any refusals.
    HomeCommit,
    /// From then until every other shard has committed it and answered.
    Forward,
    /// From the proposal of a log entry until the leader applies it: the end of a home's or a destination's commit.
    Replication,
    /// A round with its socket writes, at whose end a delivery or an acknowledgement has left the node.
    Round,
}

/// Durations since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DurationHistogram {
    /// By the bucket's upper bound in microseconds.
    pub counts: BTreeMap<u64, u64>,
    /// Of all durations, in seconds.
    pub sum_s: f64,
}

/// The histogram of each stage that has a sample.
pub type StageDurations = BTreeMap<Stage, DurationHistogram>;

#[derive(Default)]
pub struct StageTimer {
    /// Shared with the statuses that still exist.
    pub durations: Arc<StageDurations>,
    /// The current stage of each timed send, and its start.
    sends: HashMap<(DeviceAddress, u64), (Stage, Instant)>,
    /// By shard and log index.
    proposal_times: HashMap<(ShardId, u64), Instant>,
}

impl StageTimer {
    pub fn record_duration(&mut self, stage: Stage, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        let shift = (u64::BITS - duration_us.leading_zeros()).saturating_sub(SIGNIFICANT_BIT_COUNT);
        let histogram = Arc::make_mut(&mut self.durations).entry(stage).or_default();
        *histogram.counts.entry(duration_us | ((1 << shift) - 1)).or_default() += 1;
        histogram.sum_s += duration.as_secs_f64();
    }

    pub fn record_send_arrival(&mut self, device: DeviceAddress, send_sequence: u64, now: Instant) {
        if is_timed(device, send_sequence) {
            if self.sends.len() == MAX_START_COUNT {
                self.sends.clear();
            }
            self.sends.entry((device, send_sequence)).or_insert((Stage::HomeCommit, now));
        }
    }

    pub fn record_send_acceptance(&mut self, device: DeviceAddress, send_sequence: u64, now: Instant) {
        if is_timed(device, send_sequence)
            && let Some(send @ (Stage::HomeCommit, _)) = self.sends.get_mut(&(device, send_sequence))
        {
            let (_, arrived_at) = std::mem::replace(send, (Stage::Forward, now));
            self.record_duration(Stage::HomeCommit, now - arrived_at);
        }
    }

    /// A send that completes in the round of its acceptance was not forwarded.
    pub fn record_send_completion(&mut self, device: DeviceAddress, send_sequence: u64, now: Instant) {
        if is_timed(device, send_sequence)
            && let Some((Stage::Forward, accepted_at)) = self.sends.remove(&(device, send_sequence))
            && accepted_at < now
        {
            self.record_duration(Stage::Forward, now - accepted_at);
        }
    }

    pub fn record_proposal(&mut self, shard_id: ShardId, index: u64, now: Instant) {
        if self.proposal_times.len() == MAX_START_COUNT {
            self.proposal_times.clear();
        }
        self.proposal_times.insert((shard_id, index), now);
    }

    pub fn record_commit(&mut self, shard_id: ShardId, index: u64, now: Instant) {
        if let Some(proposed_at) = self.proposal_times.remove(&(shard_id, index)) {
            self.record_duration(Stage::Replication, now - proposed_at);
        }
    }
}

/// The account's hash keeps the first sends of all devices from being timed together.
fn is_timed(device: DeviceAddress, send_sequence: u64) -> bool {
    device.account_id.shard_hash().wrapping_add(send_sequence).is_multiple_of(SAMPLING_INTERVAL)
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::{AccountId, DeviceIndex};

    use super::*;

    #[test]
    fn stages_of_a_repeated_send_start_at_its_first_arrival() {
        let device = DeviceAddress { account_id: AccountId([7; 16]), device_index: DeviceIndex(1) };
        let (mut timer, start) = (StageTimer::default(), Instant::now());
        let add_us = |elapsed_us| start + Duration::from_micros(elapsed_us);
        for sequence in 0..2 * SAMPLING_INTERVAL {
            timer.record_send_arrival(device, sequence, start);
            timer.record_send_arrival(device, sequence, add_us(10));
            timer.record_send_acceptance(device, sequence, add_us(30));
            timer.record_send_completion(
                device,
                sequence,
                add_us(if sequence < SAMPLING_INTERVAL { 30 } else { 1_030 }),
            );
        }
        assert_eq!(timer.durations[&Stage::HomeCommit].counts, [(30, 2)].into());
        assert_eq!(timer.durations[&Stage::Forward].counts, [(1_023, 1)].into());
        assert!(timer.sends.is_empty());
    }
}

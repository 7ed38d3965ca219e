use std::num::NonZeroU64;

use rand::{RngExt, SeedableRng};
use ruvo_protocol::{AccountId, DeviceIndex};

use super::*;
use crate::Priority::{High, Normal};

const SECOND: Duration = Duration::from_secs(1);

fn build_wake_up(device_index: u32, priority: Priority, sequence: u64) -> WakeUp {
    let device = DeviceAddress { account_id: AccountId([1; 16]), device_index: DeviceIndex(device_index) };
    WakeUp { device, token: "token".parse().unwrap(), priority, collapse_id: None, epoch: 1, sequence }
}

fn take_sequences(queue: &mut Queue, now: Instant) -> Vec<u64> {
    queue.take_batch(now).iter().map(|entry| entry.wake_up.sequence).collect()
}

#[test]
fn high_priority_goes_first_and_a_collapsed_device_keeps_its_turn() {
    let (mut queue, now) = (Queue::new(PushConfig { max_batch_size: 2, ..PushConfig::default() }), Instant::now());
    for (device_index, priority, sequence) in [(1, Normal, 10), (2, High, 20), (3, High, 30), (2, High, 21)] {
        queue.submit(build_wake_up(device_index, priority, sequence), now);
    }
    assert_eq!(take_sequences(&mut queue, now), [21, 30]);
    assert_eq!(take_sequences(&mut queue, now), [10]);
}

#[test]
fn collapsed_wake_up_names_the_latest_envelope_of_the_highest_priority() {
    let (mut queue, now) = (Queue::new(PushConfig::default()), Instant::now());
    let mut collapse = |device_index, wake_ups: &[(Priority, u64)]| {
        for (sequence, &(priority, collapse_id)) in (1..).zip(wake_ups) {
            let (collapse_id, token) = (NonZeroU64::new(collapse_id), sequence.to_string().parse().unwrap());
            queue.submit(WakeUp { collapse_id, token, ..build_wake_up(device_index, priority, sequence) }, now);
        }
        let wake_up = queue.take_batch(now).remove(0).wake_up;
        assert_eq!(wake_up.token.as_str(), wake_ups.len().to_string());
        (wake_up.priority, wake_up.collapse_id.map(NonZeroU64::get), wake_up.sequence)
    };
    assert_eq!(collapse(1, &[(Normal, 5), (High, 7), (High, 7), (Normal, 9)]), (High, Some(7), 3));
    assert_eq!(collapse(2, &[(High, 7), (High, 8), (High, 8)]), (High, None, 3));
}

#[test]
fn device_is_woken_once_per_interval_unless_the_priority_rises() {
    let (mut queue, start) = (Queue::new(PushConfig::default()), Instant::now());
    let mut submit = |priority, now| {
        queue.submit(build_wake_up(1, priority, 1), now);
        let due_at = queue.find_next_due_time(now).unwrap();
        assert_eq!(queue.take_batch(now).len(), usize::from(due_at == now));
        due_at - start
    };
    assert_eq!(submit(Normal, start), Duration::ZERO);
    assert_eq!(submit(Normal, start + SECOND), Duration::from_mins(20));
    assert_eq!(submit(High, start + SECOND * 2), SECOND * 2);
    assert_eq!(submit(High, start + SECOND * 2), SECOND * 3);

    queue.cancel(build_wake_up(1, High, 1).device);
    assert_eq!(queue.find_next_due_time(start), None);
    queue.submit(build_wake_up(1, Normal, 2), start + SECOND * 2);
    assert_eq!(queue.find_next_due_time(start), Some(start + SECOND * 2 + Duration::from_mins(20)));
}

#[test]
fn late_wake_up_of_an_earlier_envelope_replaces_only_one_of_another_epoch() {
    let (mut queue, now) = (Queue::new(PushConfig::default()), Instant::now());
    for (device_index, epoch) in [(1, 1), (2, 2)] {
        queue.submit(build_wake_up(device_index, High, 3), now);
        queue.submit(WakeUp { epoch, ..build_wake_up(device_index, High, 1) }, now);
    }
    assert_eq!(take_sequences(&mut queue, now), [3, 1]);
}

#[test]
fn full_queue_drops_the_oldest_wake_up_of_the_lowest_priority() {
    let (mut queue, now) = (Queue::new(PushConfig { queue_capacity: 2, ..PushConfig::default() }), Instant::now());
    for (index, priority) in (1..).zip([High, Normal, High, Normal, High]) {
        queue.submit(build_wake_up(index, priority, index.into()), now);
    }
    assert_eq!(take_sequences(&mut queue, now), [3, 5]);
    assert_eq!(queue.statistics.overflow_count, 3);
}

#[test]
fn failed_wake_up_merges_with_a_later_one_or_expires() {
    let (mut queue, start) = (Queue::new(PushConfig::default()), Instant::now());
    queue.submit(build_wake_up(1, High, 10), start);
    queue.submit(build_wake_up(2, High, 20), start);
    let batch = queue.take_batch(start);
    queue.submit(build_wake_up(2, High, 21), start + SECOND);
    queue.requeue_batch(batch, start + SECOND);
    assert_eq!(take_sequences(&mut queue, start + Duration::from_hours(1)), [21]);
    assert_eq!(queue.statistics.expired_count, 1);
}

#[test]
fn failed_wake_up_is_not_retried_after_a_later_one_of_at_least_its_priority() {
    let (mut queue, start) = (Queue::new(PushConfig::default()), Instant::now());
    let later = start + PushConfig::default().normal_priority_interval;
    [1, 2].into_iter().for_each(|index| queue.submit(build_wake_up(index, High, (10 * index).into()), start));
    let batch = queue.take_batch(start);
    queue.submit(build_wake_up(1, High, 11), later);
    queue.submit(build_wake_up(2, Normal, 21), later);
    assert_eq!(take_sequences(&mut queue, later), [11, 21]);
    queue.requeue_batch(batch, later);
    assert_eq!(take_sequences(&mut queue, later), [20]);
}

#[test]
fn random_calls_keep_memory_bounded_and_account_for_every_wake_up() {
    let config = PushConfig { queue_capacity: 20, max_batch_size: 3, ..PushConfig::default() };
    let (mut queue, mut now) = (Queue::new(config), Instant::now());
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for sequence in 0..100_000 {
        now += SECOND * rng.random_range(0..60);
        let wake_up = build_wake_up(rng.random_range(0..50), [Normal, High][rng.random_range(0..2)], sequence);
        match rng.random_range(0..12) {
            0 => queue.cancel(wake_up.device),
            1 => queue.statistics.delivered_count += queue.take_batch(now).len() as u64,
            2 => {
                let batch = queue.take_batch(now);
                queue.submit(wake_up, now);
                queue.requeue_batch(batch, now);
            }
            _ => queue.submit(wake_up, now),
        }
        assert!(queue.entries.len() <= 20 && queue.last_sends.len() <= 20 && queue.send_log.len() <= 20);
        assert_eq!(queue.schedules.iter().map(BTreeMap::len).sum::<usize>(), queue.entries.len());
    }
    let Statistics { delivered_count, collapsed_count, cancelled_count, overflow_count, expired_count, .. } =
        queue.statistics;
    let outcomes = [delivered_count, collapsed_count, cancelled_count, overflow_count, expired_count];
    assert!(!outcomes.contains(&0), "{outcomes:?}");
    assert_eq!(outcomes.iter().sum::<u64>() + queue.statistics.waiting_count, queue.statistics.submitted_count);
}

#[test]
fn call_offer_marks_its_wake_up_until_it_expires() {
    let start = Instant::now();
    for (delay_s, expected) in [(29, &[(7, true), (0, true)][..]), (30, &[(7, false)])] {
        let mut queue = Queue::new(PushConfig::default());
        for (device_index, sequence) in [(1, 0), (1, 7), (2, 0)] {
            queue.submit(build_wake_up(device_index, High, sequence), start);
        }
        let batch = queue.take_batch(start + Duration::from_secs(delay_s));
        assert_eq!(Vec::from_iter(batch.iter().map(|it| (it.wake_up.sequence, it.call_deadline.is_some()))), expected);
    }
}

//! The waiting wake-ups: one per device, ordered by priority and due time. It has no I/O and no clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ruvo_protocol::DeviceAddress;
use ruvo_protocol::limits::CALL_OFFER_LIFETIME;

use crate::{Priority, PushConfig, Token, WakeUp};

/// Counts since the dispatcher started. Each submitted wake-up is waiting, in flight, or in one of the six outcomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Statistics {
    /// The calls of [`Dispatcher::submit`](crate::Dispatcher::submit).
    pub submitted_count: u64,
    /// The wake-ups in the queue now.
    pub waiting_count: u64,
    /// Accepted by the gateway.
    pub delivered_count: u64,
    /// Merged with another wake-up of the same device.
    pub collapsed_count: u64,
    /// Cancelled because the device connected, lost its token or was suspended, or a later one preceded the retry.
    pub cancelled_count: u64,
    /// Dropped because the queue was full.
    pub overflow_count: u64,
    /// Dropped at `max_age`, or when their call offer expired.
    pub expired_count: u64,
    /// Dropped because the gateway refused a request with only this wake-up, or named the token as invalid.
    pub rejected_count: u64,
    /// The requests whose wake-ups were queued again.
    pub failed_request_count: u64,
}

/// A wake-up that is waiting or in flight.
pub struct Entry {
    pub wake_up: WakeUp,
    /// When the latest of the merged wake-ups was submitted.
    submitted_at: Instant,
    /// When the latest call offer among them expires.
    pub call_deadline: Option<Instant>,
    /// Identifies it in [`Queue::in_flight_wake_ups`].
    serial_number: u64,
}

impl Entry {
    fn get_key(&self) -> (DeviceAddress, u64) {
        (self.wake_up.device, self.serial_number)
    }
}

/// A due time, and a serial number that makes it unique.
type ScheduleKey = (Instant, u64);

pub struct Queue {
    config: PushConfig,
    entries: HashMap<DeviceAddress, (Entry, ScheduleKey)>,
    /// Indexed by priority.
    schedules: [BTreeMap<ScheduleKey, DeviceAddress>; 2],
    next_serial_number: u64,
    /// Each entry that was taken, and is neither completed nor cancelled, with its current token.
    in_flight_wake_ups: BTreeMap<(DeviceAddress, u64), WakeUp>,
    /// The halves of refused batches. They precede new batches, which bounds their number.
    batch_parts: Vec<Vec<Entry>>,
    /// The latest send of each device in `send_log`.
    last_sends: HashMap<DeviceAddress, (Instant, Priority)>,
    /// The last `queue_capacity` sends. A device that is no longer in it may be woken before its interval ends.
    send_log: VecDeque<(Instant, DeviceAddress)>,
    pub statistics: Statistics,
}

impl Queue {
    pub fn new(config: PushConfig) -> Self {
        Self {
            config,
            entries: HashMap::default(),
            schedules: Default::default(),
            next_serial_number: 0,
            in_flight_wake_ups: BTreeMap::new(),
            batch_parts: Vec::new(),
            last_sends: HashMap::default(),
            send_log: VecDeque::new(),
            statistics: Statistics::default(),
        }
    }

    pub fn submit(&mut self, mut wake_up: WakeUp, now: Instant) {
        self.statistics.submitted_count += 1;
        let (mut key, mut call_deadline) = (None, (wake_up.sequence == 0).then(|| now + CALL_OFFER_LIFETIME));
        if let Some((earlier, earlier_key)) = self.remove_entry(wake_up.device) {
            self.statistics.collapsed_count += 1;
            // A busy device keeps its turn.
            key = Some(earlier_key).filter(|_| earlier.wake_up.priority >= wake_up.priority);
            (wake_up, call_deadline) = (wake_up.merge(earlier.wake_up), call_deadline.or(earlier.call_deadline));
        }
        let key = key.unwrap_or_else(|| self.allocate_key(self.compute_due_time(&wake_up, now)));
        self.insert_entry(Entry { wake_up, submitted_at: now, call_deadline, serial_number: key.1 }, key);
    }

    /// The device's interval continues: a device that is woken normally connects.
    pub fn cancel(&mut self, device: DeviceAddress) {
        self.statistics.cancelled_count += u64::from(self.remove_entry(device).is_some());
        self.in_flight_wake_ups.extract_if((device, 0)..=(device, u64::MAX), |_, _| true).for_each(drop);
    }

    pub fn replace_token(&mut self, device: DeviceAddress, token: Token) {
        for (_, wake_up) in self.in_flight_wake_ups.range_mut((device, 0)..=(device, u64::MAX)) {
            wake_up.token.clone_from(&token);
        }
        if let Some((entry, _)) = self.entries.get_mut(&device) {
            entry.wake_up.token = token;
        }
    }

    /// Queues the entries of a failed request again, behind those that are already due.
    pub fn requeue_batch(&mut self, batch: Vec<Entry>, now: Instant) {
        self.statistics.failed_request_count += 1;
        let batch = self.update_batch(batch);
        self.complete_batch(&batch);
        for mut entry in batch {
            if let Some((later, _)) = self.remove_entry(entry.wake_up.device) {
                self.statistics.collapsed_count += 1;
                let call_deadline = later.call_deadline.or(entry.call_deadline);
                entry = Entry { wake_up: later.wake_up.merge(entry.wake_up), call_deadline, ..later };
            }
            let key = self.allocate_key(now);
            self.insert_entry(entry, key);
        }
    }

    /// Ends the tracking of a batch that is not sent again.
    pub fn complete_batch(&mut self, batch: &[Entry]) {
        batch.iter().for_each(|entry| drop(self.in_flight_wake_ups.remove(&entry.get_key())));
    }

    /// Queues the halves of a refused batch, so that only the wake-ups that the gateway refuses alone are dropped.
    pub fn divide_batch(&mut self, mut batch: Vec<Entry>) {
        let second_half = batch.split_off(batch.len() / 2);
        self.batch_parts.extend([second_half, batch]);
    }

    /// Removes the next part of a refused batch.
    pub fn take_batch_part(&mut self) -> Option<Vec<Entry>> {
        loop {
            let part = self.batch_parts.pop()?;
            let part = self.update_batch(part);
            if !part.is_empty() {
                return Some(part);
            }
        }
    }

    /// Applies the cancellations and token replacements since `batch` was taken.
    fn update_batch(&mut self, mut batch: Vec<Entry>) -> Vec<Entry> {
        batch.retain_mut(|entry| {
            let token = self.in_flight_wake_ups.get(&entry.get_key()).map(|wake_up| &wake_up.token);
            self.statistics.cancelled_count += u64::from(token.is_none());
            token.map(|token| entry.wake_up.token.clone_from(token)).is_some()
        });
        batch
    }

    /// Removes up to `max_batch_size` due entries, those of high priority first.
    pub fn take_batch(&mut self, now: Instant) -> Vec<Entry> {
        let mut batch = Vec::new();
        for priority in [Priority::High, Priority::Normal] {
            while batch.len() < self.config.max_batch_size
                && let Some((&(due_at, _), &device)) = self.schedules[priority as usize].first_key_value()
                && due_at <= now
            {
                let (mut entry, _) = self.remove_entry(device).expect("a scheduled device has an entry");
                entry.call_deadline.take_if(|deadline| *deadline <= now);
                if (entry.wake_up.sequence == 0 && entry.call_deadline.is_none())
                    || now.saturating_duration_since(entry.submitted_at) >= self.config.max_age
                {
                    self.statistics.expired_count += 1;
                } else {
                    self.record_send(device, priority, now);
                    self.cancel_earlier_retries(&entry.wake_up);
                    self.in_flight_wake_ups.insert(entry.get_key(), entry.wake_up.clone());
                    batch.push(entry);
                }
            }
        }
        batch
    }

    /// Prevents the retries that `wake_up` would have absorbed in the queue. They would name an older envelope after it.
    fn cancel_earlier_retries(&mut self, wake_up: &WakeUp) {
        let is_absorbed = |earlier: &WakeUp| {
            earlier.priority <= wake_up.priority
                && (earlier.sequence == 0) == (wake_up.sequence == 0)
                && (earlier.epoch != wake_up.epoch || earlier.sequence <= wake_up.sequence)
        };
        let keys = (wake_up.device, 0)..=(wake_up.device, u64::MAX);
        self.in_flight_wake_ups.extract_if(keys, |_, earlier| is_absorbed(earlier)).for_each(drop);
    }

    pub fn find_next_due_time(&self, now: Instant) -> Option<Instant> {
        let due_times = self.schedules.iter().filter_map(|schedule| schedule.keys().next()).map(|&(due_at, _)| due_at);
        due_times.chain(self.batch_parts.last().map(|_| now)).min()
    }

    fn compute_due_time(&self, wake_up: &WakeUp, now: Instant) -> Instant {
        let Some(&(sent_at, sent_priority)) = self.last_sends.get(&wake_up.device) else { return now };
        let interval = match (sent_priority, wake_up.priority) {
            (Priority::Normal, Priority::High) => Duration::ZERO,
            (Priority::High, Priority::High) => self.config.high_priority_interval,
            (_, Priority::Normal) => self.config.normal_priority_interval,
        };
        now.max(sent_at + interval)
    }

    fn record_send(&mut self, device: DeviceAddress, priority: Priority, now: Instant) {
        if self.send_log.len() == self.config.queue_capacity
            && let Some((oldest_sent_at, oldest_device)) = self.send_log.pop_front()
            && self.last_sends.get(&oldest_device).is_some_and(|&(sent_at, _)| sent_at == oldest_sent_at)
        {
            self.last_sends.remove(&oldest_device);
        }
        self.send_log.push_back((now, device));
        self.last_sends.insert(device, (now, priority));
    }

    fn allocate_key(&mut self, due_at: Instant) -> ScheduleKey {
        self.next_serial_number += 1;
        (due_at, self.next_serial_number)
    }

    /// The entry's device must have no entry.
    fn insert_entry(&mut self, entry: Entry, key: ScheduleKey) {
        self.schedules[entry.wake_up.priority as usize].insert(key, entry.wake_up.device);
        self.entries.insert(entry.wake_up.device, (entry, key));
        self.statistics.waiting_count += 1;
        if self.entries.len() > self.config.queue_capacity {
            let device = *self.schedules.iter().flat_map(BTreeMap::values).next().expect("the queue is not empty");
            self.remove_entry(device);
            self.statistics.overflow_count += 1;
        }
    }

    fn remove_entry(&mut self, device: DeviceAddress) -> Option<(Entry, ScheduleKey)> {
        let (entry, key) = self.entries.remove(&device)?;
        self.schedules[entry.wake_up.priority as usize].remove(&key);
        self.statistics.waiting_count -= 1;
        Some((entry, key))
    }
}

#[cfg(test)]
mod tests;

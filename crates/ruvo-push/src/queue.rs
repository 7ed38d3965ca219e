//! The waiting wake-ups: one per device, ordered by priority and due time. It has no I/O and no clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ruvo_protocol::DeviceAddress;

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
    /// Cancelled because the device connected, lost its token or was suspended.
    pub cancelled_count: u64,
    /// Dropped because the queue was full.
    pub overflow_count: u64,
    /// Dropped at `max_age`.
    pub expired_count: u64,
    /// Dropped because the gateway refused the request's body or named the token as invalid.
    pub rejected_count: u64,
    /// The requests whose wake-ups were queued again.
    pub failed_request_count: u64,
}

/// A wake-up that is waiting or in flight.
pub struct Entry {
    pub wake_up: WakeUp,
    /// When the latest of the merged wake-ups was submitted.
    submitted_at: Instant,
}

/// A due time, and a serial number that makes it unique.
type ScheduleKey = (Instant, u64);

pub struct Queue {
    config: PushConfig,
    entries: HashMap<DeviceAddress, (Entry, ScheduleKey)>,
    /// Indexed by priority.
    schedules: [BTreeMap<ScheduleKey, DeviceAddress>; 2],
    next_serial_number: u64,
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
            last_sends: HashMap::default(),
            send_log: VecDeque::new(),
            statistics: Statistics::default(),
        }
    }

    pub fn submit(&mut self, mut wake_up: WakeUp, now: Instant) {
        self.statistics.submitted_count += 1;
        let mut key = None;
        if let Some((earlier, earlier_key)) = self.remove_entry(wake_up.device) {
            self.statistics.collapsed_count += 1;
            // A busy device keeps its turn.
            key = Some(earlier_key).filter(|_| earlier.wake_up.priority >= wake_up.priority);
            wake_up = wake_up.merge(earlier.wake_up);
        }
        let key = key.unwrap_or_else(|| self.allocate_key(self.compute_due_time(&wake_up, now)));
        self.insert_entry(Entry { wake_up, submitted_at: now }, key);
    }

    /// The device's interval continues: a device that is woken normally connects.
    pub fn cancel(&mut self, device: DeviceAddress) {
        self.statistics.cancelled_count += u64::from(self.remove_entry(device).is_some());
    }

    pub fn replace_token(&mut self, device: DeviceAddress, token: Token) {
        if let Some((entry, _)) = self.entries.get_mut(&device) {
            entry.wake_up.token = token;
        }
    }

    /// Queues the entries of a failed request again, behind those that are already due.
    pub fn requeue_batch(&mut self, batch: Vec<Entry>, now: Instant) {
        self.statistics.failed_request_count += 1;
        for mut entry in batch {
            if let Some((later, _)) = self.remove_entry(entry.wake_up.device) {
                self.statistics.collapsed_count += 1;
                entry = Entry { wake_up: later.wake_up.merge(entry.wake_up), ..later };
            }
            let key = self.allocate_key(now);
            self.insert_entry(entry, key);
        }
    }

    /// Removes up to `max_batch_size` due entries, those of high priority first.
    pub fn take_batch(&mut self, now: Instant) -> Vec<Entry> {
        let mut batch = Vec::new();
        for priority in [Priority::High, Priority::Normal] {
            while batch.len() < self.config.max_batch_size
                && let Some((&(due_at, _), &device)) = self.schedules[priority as usize].first_key_value()
                && due_at <= now
            {
                let (entry, _) = self.remove_entry(device).expect("a scheduled device has an entry");
                if now.saturating_duration_since(entry.submitted_at) >= self.config.max_age {
                    self.statistics.expired_count += 1;
                } else {
                    self.record_send(device, priority, now);
                    batch.push(entry);
                }
            }
        }
        batch
    }

    pub fn find_next_due_time(&self) -> Option<Instant> {
        self.schedules.iter().filter_map(|schedule| schedule.keys().next()).map(|&(due_at, _)| due_at).min()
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

//! The queue of future tasks, which advances the virtual clock.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::ops::RangeInclusive;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use ruvo_node::ConnectionId;
use ruvo_protocol::NodeId;

use super::relay::Input;
use crate::system::{self, Time};

pub enum Task {
    /// Polls the future with this ID.
    Poll(u64),
    Wake(Waker),
    /// `None` ends the connection.
    ReceiveAtDevice(ConnectionId, Option<Bytes>),
    ReceiveAtNode(NodeId, Input),
}

pub struct Scheduler {
    /// Separate from the users' generator, so that a change of the SDK's traffic leaves most of their actions alone.
    pub random: Xoshiro256PlusPlus,
    /// By time, and then by order of creation.
    tasks: BTreeMap<(Time, u64), Task>,
    pub task_count: u64,
    pub trace_hash: u64,
    pub counters: BTreeMap<String, u64>,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ 1);
        Self { random, tasks: BTreeMap::new(), task_count: 0, trace_hash: 0, counters: BTreeMap::new() }
    }

    pub fn draw_duration(&mut self, microseconds: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.random.random_range(microseconds))
    }

    pub fn schedule_at(&mut self, time: Time, task: Task) {
        self.task_count += 1;
        self.tasks.insert((time, self.task_count), task);
    }

    pub fn schedule_after(&mut self, delay: Duration, task: Task) {
        self.schedule_at(system::get_time() + delay, task);
    }

    /// Schedules `task` at `deadline`, unless `timer` fires before that anyway.
    pub fn set_timer(&mut self, timer: &mut Time, deadline: Instant, task: Task) {
        let now = system::get_time();
        let time = now + deadline.saturating_duration_since(Instant::now()).max(Duration::from_micros(50));
        if *timer <= now || time < *timer {
            *timer = time;
            self.schedule_at(time, task);
        }
    }

    /// Advances the clock to the next task and returns it, or advances it to `limit`.
    pub fn pop_task(&mut self, limit: Time) -> Option<Task> {
        let entry = self.tasks.first_entry().filter(|entry| entry.key().0 <= limit);
        system::set_time(entry.as_ref().map_or(limit, |entry| entry.key().0));
        Some(entry?.remove())
    }

    /// Adds `value` and the time to the trace hash.
    pub fn record_trace(&mut self, value: impl Hash) {
        self.trace_hash =
            foldhash::quality::FixedState::with_seed(self.trace_hash).hash_one((system::get_time(), value));
    }
}

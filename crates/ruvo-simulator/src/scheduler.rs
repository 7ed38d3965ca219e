//! The virtual clock, the queue of future tasks, and the only source of randomness.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::{BuildHasher, Hash};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use slab::Slab;

use crate::simulation::Task;

/// Virtual time since the start of the seed.
pub type Time = Duration;

/// Draws the values that a simulation needs.
pub struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    pub fn draw_nonzero(&mut self) -> u64 {
        self.0.random_range(1..=u64::MAX)
    }

    /// Draws 16 bytes.
    pub fn draw_id(&mut self) -> Bytes {
        Bytes::copy_from_slice(&self.0.random::<[u8; 16]>())
    }

    /// Draws log-uniformly, so that every order of magnitude in `range` is equally likely. It must not include 0.
    pub fn draw_size(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (first, last) = range.into_inner();
        // Integer arithmetic gives the same value on every platform, which `f64::powf` does not promise.
        let low = first << self.0.random_range(0..=(last / first).ilog2());
        self.0.random_range(low..=last.min(2 * low))
    }

    /// Draws a duration as [`Self::draw_size`] does.
    pub fn draw_micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.draw_size(range))
    }

    /// Draws a duration as [`Self::draw_size`] does.
    pub fn draw_millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.draw_micros(range.start() * 1_000..=range.end() * 1_000)
    }

    /// Draws a duration of up to twice `mean`.
    pub fn draw_around(&mut self, mean: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(1..=2 * mean.as_micros() as u64))
    }

    pub fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.draw_index(values.len())]
    }

    /// Returns `None` if no weight is positive.
    pub fn choose_weighted<T: Copy>(&mut self, values: &[(T, u32)]) -> Option<T> {
        values.choose_weighted(&mut self.0, |(_, weight)| *weight).ok().map(|(value, _)| *value)
    }
}

pub struct Scheduler {
    pub random: Random,
    pub now: Time,
    /// The monotonic clock at time 0. Only differences of instants may affect a seed.
    origin: Instant,
    /// The time, the order of creation and the key in `tasks`.
    queue: BinaryHeap<Reverse<(Time, u64, usize)>>,
    tasks: Slab<Task>,
    pub task_count: u64,
    pub trace_hash: u64,
    pub counters: BTreeMap<String, u64>,
}

impl Scheduler {
    pub fn new(random: Random) -> Self {
        Self {
            random,
            now: Time::ZERO,
            origin: Instant::now(),
            queue: BinaryHeap::new(),
            tasks: Slab::new(),
            task_count: 0,
            trace_hash: 0,
            counters: BTreeMap::new(),
        }
    }

    pub fn instant(&self) -> Instant {
        self.origin + self.now
    }

    pub fn convert_instant(&self, instant: Instant) -> Time {
        instant.saturating_duration_since(self.origin)
    }

    /// Tasks with equal times run in the order of these calls.
    pub fn schedule_at(&mut self, time: Time, task: impl Into<Task>) {
        self.task_count += 1;
        self.queue.push(Reverse((time.max(self.now), self.task_count, self.tasks.insert(task.into()))));
    }

    pub fn schedule_after(&mut self, delay: Duration, task: impl Into<Task>) {
        self.schedule_at(self.now + delay, task);
    }

    /// Advances the clock to the next task and returns it, or advances it to `limit`.
    pub fn pop_task(&mut self, limit: Time) -> Option<Task> {
        self.now = limit;
        self.queue.peek().filter(|Reverse((time, ..))| *time <= limit)?;
        let Reverse((time, _, key)) = self.queue.pop()?;
        self.now = time;
        Some(self.tasks.remove(key))
    }

    /// Adds `value` and the time to the trace hash.
    pub fn record_trace(&mut self, value: impl Hash) {
        self.trace_hash = foldhash::quality::FixedState::with_seed(self.trace_hash).hash_one((self.now, value));
    }

    pub fn add_count(&mut self, name: &str, count: u64) {
        match self.counters.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.counters.insert(name.to_owned(), count)),
        }
    }
}

/// A timer that has one valid task in the queue, however often it is set.
#[derive(Default)]
pub struct Alarm(Option<Time>);

impl Alarm {
    /// Schedules `task` at `time`, unless the alarm fires by then anyway.
    pub fn set(&mut self, time: Time, task: impl Into<Task>, scheduler: &mut Scheduler) {
        let time = time.max(scheduler.now);
        if self.0.is_none_or(|set_time| time < set_time) {
            self.0 = Some(time);
            scheduler.schedule_at(time, task);
        }
    }

    /// Returns whether the alarm is due, and if so clears it.
    pub fn take_if_due(&mut self, now: Time) -> bool {
        self.0.take_if(|time| *time <= now).is_some()
    }
}

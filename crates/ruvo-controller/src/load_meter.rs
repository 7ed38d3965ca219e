//! Measures the sustained load of one replica.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A burst shorter than an interval can touch two of them.
const INTERVAL_COUNT: usize = 3;

/// Averages a replica's events over consecutive intervals.
pub struct LoadMeter {
    event_count: usize,
    started_at: Instant,
    /// The events per second of the last complete intervals.
    loads: VecDeque<u64>,
}

impl LoadMeter {
    /// Starts the first interval.
    pub fn new(now: Instant) -> Self {
        Self { event_count: 0, started_at: now, loads: VecDeque::new() }
    }

    /// Counts events in the current interval.
    pub fn add_events(&mut self, event_count: usize) {
        self.event_count += event_count;
    }

    /// Ends the current interval if it is due, and returns the lowest load of the last three, once there are three.
    pub fn update(&mut self, interval: Duration, now: Instant) -> Option<u64> {
        let elapsed = now.duration_since(self.started_at);
        if elapsed >= interval {
            self.loads.push_front((self.event_count as f64 / elapsed.as_secs_f64()) as u64);
            self.loads.truncate(INTERVAL_COUNT);
            (self.event_count, self.started_at) = (0, now);
        }
        self.loads.iter().copied().min().filter(|_| self.loads.len() == INTERVAL_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_load_counts() {
        let (interval, mut now) = (Duration::from_secs(1), Instant::now());
        let mut meter = LoadMeter::new(now);
        let loads = [10, 500, 500, 10, 500, 500, 500].map(|event_count| {
            meter.add_events(event_count);
            now += interval;
            meter.update(interval, now)
        });
        assert_eq!(loads, [None, None, Some(10), Some(10), Some(10), Some(10), Some(500)]);
    }
}

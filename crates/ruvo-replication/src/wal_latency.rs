//! Measures WAL appends with the clock of the node's rounds.

use std::time::{Duration, Instant};

/// A running append that is younger says nothing about the disk yet.
const MIN_RUNNING_TIME: Duration = Duration::from_millis(50);

/// The clock advances once per round, so a long round makes a fast append seem slow. `min` excludes that error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LatencyBounds {
    pub min: Duration,
    pub max: Duration,
}

#[derive(Default)]
pub(crate) struct WalLatency {
    running: Option<RunningAppend>,
    /// The sum and the number of the appends that have completed since the last sample.
    total: LatencyBounds,
    append_count: u32,
    /// The upper bound of the last sample, or 0 if there was no append.
    pub last_max: Duration,
}

struct RunningAppend {
    started_at: Instant,
    /// The first and the last later round in which it was still running.
    pending_rounds: Option<(Instant, Instant)>,
}

impl RunningAppend {
    fn compute_bounds(&self, now: Instant) -> LatencyBounds {
        let min = self.pending_rounds.map_or(Duration::ZERO, |(first, last)| last - first);
        LatencyBounds { min, max: now - self.started_at }
    }
}

impl WalLatency {
    /// Call it after the inputs of each round in which an append is running.
    pub fn record_running_append(&mut self, now: Instant) {
        let append = self.running.get_or_insert(RunningAppend { started_at: now, pending_rounds: None });
        if now > append.started_at {
            append.pending_rounds.get_or_insert((now, now)).1 = now;
        }
    }

    pub fn record_completion(&mut self, now: Instant) {
        let LatencyBounds { min, max } = self.running.take().map(|it| it.compute_bounds(now)).unwrap_or_default();
        self.total = LatencyBounds { min: self.total.min + min, max: self.total.max + max };
        self.append_count += 1;
    }

    /// Returns the mean latency since the last call, or the age of the running append if that is higher.
    pub fn take_sample(&mut self, now: Instant) -> Option<LatencyBounds> {
        let (total, append_count) = (std::mem::take(&mut self.total), std::mem::take(&mut self.append_count));
        let mean =
            (append_count > 0).then(|| LatencyBounds { min: total.min / append_count, max: total.max / append_count });
        let running = self.running.as_ref().map(|append| append.compute_bounds(now));
        let sample = mean.max(running.filter(|bounds| bounds.min >= MIN_RUNNING_TIME));
        self.last_max = sample.unwrap_or_default().max;
        sample
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_rounds_do_not_raise_the_lower_bound() {
        let (mut latency, start) = (WalLatency::default(), Instant::now());
        let round_time = Duration::from_millis(200);
        latency.record_running_append(start);
        latency.record_running_append(start + round_time);
        latency.record_completion(start + round_time * 2);
        let expected = LatencyBounds { min: Duration::ZERO, max: round_time * 2 };
        assert_eq!([(); 2].map(|()| latency.take_sample(start + round_time * 2)), [Some(expected), None]);
    }
}

//! The share of a core that the calling thread uses.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The least time over which a share is measured.
const INTERVAL: Duration = Duration::from_millis(200);

/// It excludes the time in which the thread waits for a core, since another thread would wait as well.
#[derive(Default)]
pub struct CpuMeter {
    /// The start of the current interval, and the thread's CPU time then.
    start: Option<(Instant, Duration)>,
}

impl CpuMeter {
    /// Returns the share from 0 to 1, if an interval has ended. Always call it on the same thread.
    pub fn poll_share(&mut self, now: Instant) -> Option<f64> {
        if self.start.is_some_and(|(started_at, _)| now < started_at + INTERVAL) {
            return None;
        }
        let cpu_time: Duration = clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative");
        let (started_at, previous_cpu_time) = self.start.replace((now, cpu_time))?;
        Some(cpu_time.saturating_sub(previous_cpu_time).div_duration_f64(now - started_at))
    }
}

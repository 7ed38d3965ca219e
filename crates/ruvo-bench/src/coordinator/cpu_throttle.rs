//! Limits a node's CPU time with `SIGSTOP` and `SIGCONT`, as a cgroup's quota does, but without privileges.

use std::time::{Duration, Instant};

use anyhow::Context;
use ruvo_cluster::LocalNode;

/// How often the CPU time of a running node is read.
const SAMPLE_INTERVAL: Duration = Duration::from_micros(500);

/// The quota of one node. What the node uses beyond it is deducted from the next periods.
pub struct CpuThrottle {
    period: Duration,
    quota_s: f64,
    remaining_quota_s: f64,
    period_end: Instant,
    pid: u32,
    started_at: Instant,
    initial_cpu_s: f64,
    last_cpu_s: f64,
    is_paused: bool,
}

impl CpuThrottle {
    /// Starts to limit `node` to `cpu_fraction` of one core in each `period`.
    pub fn start(node: &LocalNode, cpu_fraction: f64, period: Duration) -> anyhow::Result<Self> {
        let pid = node.find_pid()?.with_context(|| format!("node {} is not running", node.index()))?;
        let (quota_s, cpu_s, now) = (cpu_fraction * period.as_secs_f64(), read_cpu_s(pid)?, Instant::now());
        Ok(Self {
            period,
            quota_s,
            remaining_quota_s: quota_s,
            period_end: now + period,
            pid,
            started_at: now,
            initial_cpu_s: cpu_s,
            last_cpu_s: cpu_s,
            is_paused: false,
        })
    }

    /// Pauses or resumes `node`, and returns the time of the next call.
    pub fn enforce_quota(&mut self, node: &LocalNode) -> anyhow::Result<Instant> {
        // A node that has exited uses nothing, and is reported when the fault ends.
        let (cpu_s, now) = (read_cpu_s(self.pid).unwrap_or(self.last_cpu_s), Instant::now());
        self.remaining_quota_s -= cpu_s - std::mem::replace(&mut self.last_cpu_s, cpu_s);
        while now >= self.period_end {
            self.period_end += self.period;
            self.remaining_quota_s = self.remaining_quota_s.min(0.0) + self.quota_s;
        }
        let must_pause = self.remaining_quota_s <= 0.0;
        match (std::mem::replace(&mut self.is_paused, must_pause), must_pause) {
            (false, true) => node.pause()?,
            (true, false) => node.resume()?,
            _ => {}
        }
        Ok(if must_pause { self.period_end } else { now + SAMPLE_INTERVAL })
    }

    /// Returns the fraction of one core that the node has used since the start.
    pub fn compute_used_fraction(&self) -> f64 {
        (self.last_cpu_s - self.initial_cpu_s) / self.started_at.elapsed().as_secs_f64()
    }
}

/// Reads the process's CPU clock, because `/proc` has a resolution of only 10 ms.
#[allow(unsafe_code)]
fn read_cpu_s(pid: u32) -> anyhow::Result<f64> {
    let (mut clock_id, mut time) = (0, libc::timespec::default());
    // SAFETY: each call writes one value of its argument's type.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid.cast_signed(), &raw mut clock_id) == 0
            && libc::clock_gettime(clock_id, &raw mut time) == 0
    };
    anyhow::ensure!(is_read, "cannot read the CPU clock of process {pid}");
    Ok(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

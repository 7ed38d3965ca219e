//! Limits a node's CPU time with `SIGSTOP` and `SIGCONT`, as a cgroup's quota does, but without privileges.

use std::time::{Duration, Instant};

use anyhow::Context;
use procfs::ProcResult;
use procfs::process::{Process, Task};
use ruvo_cluster::LocalNode;
use ruvo_relay::admin::name_thread;

/// How often the CPU time of a running node is read.
const SAMPLE_INTERVAL: Duration = Duration::from_micros(500);
/// The threads that count toward the quota. The others are mostly idle, but each pause wakes them twice, which takes them
/// 6 to 12% of a core at 100 pauses per second. A node with a small quota would spend it on being paused.
const CHARGED_THREAD_NAMES: [&str; 4] = ["event-loop", "io", "apply", "wal"];

/// The quota of one node. What the node uses beyond it is deducted from the next periods.
pub struct CpuThrottle {
    period: Duration,
    quota_s: f64,
    remaining_quota_s: f64,
    period_end: Instant,
    threads: Vec<Task>,
    started_at: Instant,
    initial_cpu_s: f64,
    last_cpu_s: f64,
    is_paused: bool,
}

impl CpuThrottle {
    /// Starts to limit `node` to `cpu_fraction` of one core in each `period`.
    pub fn start(node: &LocalNode, cpu_fraction: f64, period: Duration) -> anyhow::Result<Self> {
        let pid = node.find_pid()?.with_context(|| format!("node {} is not running", node.index()))?;
        let threads = list_charged_threads(pid)?;
        let (quota_s, cpu_s, now) = (cpu_fraction * period.as_secs_f64(), read_cpu_s(&threads)?, Instant::now());
        Ok(Self {
            period,
            quota_s,
            remaining_quota_s: quota_s,
            period_end: now + period,
            threads,
            started_at: now,
            initial_cpu_s: cpu_s,
            last_cpu_s: cpu_s,
            is_paused: false,
        })
    }

    /// Pauses or resumes `node`, and returns the time of the next call.
    pub fn enforce_quota(&mut self, node: &LocalNode) -> anyhow::Result<Instant> {
        // A node that has exited uses nothing, and is reported when the fault ends.
        let (cpu_s, now) = (read_cpu_s(&self.threads).unwrap_or(self.last_cpu_s), Instant::now());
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

    /// Returns the fraction of one core that the charged threads have used since the start.
    pub fn compute_used_fraction(&self) -> f64 {
        (self.last_cpu_s - self.initial_cpu_s) / self.started_at.elapsed().as_secs_f64()
    }
}

fn list_charged_threads(pid: u32) -> ProcResult<Vec<Task>> {
    let is_charged = |task: &Task| {
        task.stat().is_ok_and(|stat| CHARGED_THREAD_NAMES.contains(&&*name_thread(&stat.comm, task.tid == task.pid)))
    };
    Ok(Process::new(pid.cast_signed())?.tasks()?.flatten().filter(is_charged).collect())
}

fn read_cpu_s(threads: &[Task]) -> ProcResult<f64> {
    threads.iter().map(|thread| Ok(thread.schedstat()?.sum_exec_runtime as f64 / 1e9)).sum()
}

//! The resources that processes use, from the kernel's accounting.

use std::collections::BTreeMap;

use procfs::process::Process;

/// Cumulative resource use.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User plus system time.
    pub cpu_s: f64,
    pub disk_bytes_written: u64,
    /// Of the largest process.
    pub peak_rss_bytes: u64,
}

impl Usage {
    /// Returns the use since `start`, at which [`UsageMonitor::reset_peaks`] was called.
    pub fn subtract(self, start: Self) -> Self {
        Self {
            cpu_s: self.cpu_s - start.cpu_s,
            disk_bytes_written: self.disk_bytes_written - start.disk_bytes_written,
            peak_rss_bytes: self.peak_rss_bytes,
        }
    }
}

/// Keeps the last sample of each process, so that one that has exited still counts.
#[derive(Default)]
pub struct UsageMonitor(BTreeMap<u32, Usage>);

impl UsageMonitor {
    /// Samples the process with `pid`, if it exists.
    pub fn sample_process(&mut self, pid: u32) {
        if let Ok(usage) = read_usage(pid) {
            let last = self.0.entry(pid).or_default();
            *last = Usage { peak_rss_bytes: last.peak_rss_bytes.max(usage.peak_rss_bytes), ..usage };
        }
    }

    /// Starts a new interval for `peak_rss_bytes`.
    pub fn reset_peaks(&mut self) {
        for (&pid, usage) in &mut self.0 {
            usage.peak_rss_bytes = 0;
            // If this fails, the peak covers the process's lifetime, which is an upper bound.
            let _ =
                Process::new(pid as i32).and_then(|process| process.clear_refs(procfs::process::ClearRefs::PeakRSS));
        }
    }

    /// Returns the CPU time of the process with `pid` at its last sample.
    pub fn find_cpu_s(&self, pid: u32) -> f64 {
        self.0.get(&pid).map_or(0.0, |usage| usage.cpu_s)
    }

    /// Returns the use of all processes at their last samples.
    pub fn sum_usage(&self) -> Usage {
        self.0.values().fold(Usage::default(), |sum, usage| Usage {
            cpu_s: sum.cpu_s + usage.cpu_s,
            disk_bytes_written: sum.disk_bytes_written + usage.disk_bytes_written,
            peak_rss_bytes: sum.peak_rss_bytes.max(usage.peak_rss_bytes),
        })
    }
}

fn read_usage(pid: u32) -> procfs::ProcResult<Usage> {
    let process = Process::new(pid as i32)?;
    let stat = process.stat()?;
    Ok(Usage {
        cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        disk_bytes_written: process.io()?.write_bytes,
        peak_rss_bytes: process.status()?.vmhwm.unwrap_or(0) << 10,
    })
}

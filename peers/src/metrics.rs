//! Latency histograms, delivery checks and process accounting.

use crate::workload::Envelope;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

const BUCKET_MICROS: u64 = 100;
const BUCKET_COUNT: usize = 600_000;
/// USER_HZ, the unit of the CPU time fields of /proc/PID/stat.
const TICKS_PER_SECOND: f64 = 100.0;

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
pub static METRICS: LazyLock<Metrics> = LazyLock::new(Metrics::default);

pub fn get_micros() -> u64 {
    START_TIME.elapsed().as_micros() as u64
}

pub struct Histogram(Vec<AtomicU64>);

impl Default for Histogram {
    fn default() -> Self {
        Self((0..BUCKET_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Histogram {
    fn record_micros(&self, micros: u64) {
        self.0[((micros / BUCKET_MICROS) as usize).min(BUCKET_COUNT - 1)].fetch_add(1, Relaxed);
    }

    /// Returns p50 and p99 in milliseconds and resets the histogram. The values are
    /// infinite when the histogram is empty.
    pub fn take_percentiles(&self) -> [f64; 2] {
        let counts: Vec<u64> = self.0.iter().map(|bucket| bucket.swap(0, Relaxed)).collect();
        let total_count: u64 = counts.iter().sum();
        [0.5, 0.99].map(|quantile| {
            let mut cumulative_count = 0;
            let index = counts.iter().position(|count| {
                cumulative_count += count;
                cumulative_count as f64 > quantile * total_count as f64
            });
            index.map_or(f64::INFINITY, |index| ((index as u64 + 1) * BUCKET_MICROS) as f64 / 1000.0)
        })
    }
}

#[derive(Default)]
pub struct Metrics {
    /// Envelopes scheduled before this time are warm-up and are not in the histograms.
    pub window_start_micros: AtomicU64,
    pub acknowledged_count: AtomicU64,
    pub delivered_count: AtomicU64,
    pub trim_request_count: AtomicU64,
    pub trim_response_count: AtomicU64,
    /// Deliveries that were duplicated, reordered, misrouted or followed a gap.
    pub sequence_violation_count: AtomicU64,
    pub error_count: AtomicU64,
    pub acknowledgement_latency: Histogram,
    pub delivery_latency: Histogram,
}

impl Metrics {
    pub fn record_acknowledgement(&self, scheduled_micros: u64) {
        if scheduled_micros >= self.window_start_micros.load(Relaxed) {
            self.acknowledgement_latency.record_micros(get_micros().saturating_sub(scheduled_micros));
        }
        self.acknowledged_count.fetch_add(1, Relaxed);
    }

    /// Checks that `body` is the successor of `last_sequence` for `device`, then advances `last_sequence`.
    pub fn record_delivery(&self, device: usize, last_sequence: &mut u64, body: &[u8]) {
        let envelope = Envelope::decode_body(body);
        if envelope.device != device || envelope.sequence != *last_sequence + 1 {
            self.sequence_violation_count.fetch_add(1, Relaxed);
        }
        *last_sequence = envelope.sequence.max(*last_sequence);
        if envelope.scheduled_micros >= self.window_start_micros.load(Relaxed) {
            self.delivery_latency.record_micros(get_micros().saturating_sub(envelope.scheduled_micros));
        }
        self.delivered_count.fetch_add(1, Relaxed);
    }

    pub fn record_error(&self, error: impl std::fmt::Display) {
        if self.error_count.fetch_add(1, Relaxed) < 3 {
            eprintln!("error: {error}");
        }
    }
}

/// Sums utime, stime, cutime and cstime over `process_ids`.
pub fn read_cpu_seconds(process_ids: &[u32]) -> anyhow::Result<f64> {
    let mut tick_count = 0;
    for process_id in process_ids {
        // The CPU time of an exited child process is in its parent's cutime and cstime.
        let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap_or_default();
        for field in stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(4) {
            tick_count += field.parse::<u64>()?;
        }
    }
    Ok(tick_count as f64 / TICKS_PER_SECOND)
}

/// Returns `parent_ids` and the IDs of their child processes.
pub fn list_process_tree(parent_ids: &[u32]) -> anyhow::Result<Vec<u32>> {
    let mut process_ids = parent_ids.to_vec();
    for entry in std::fs::read_dir("/proc")? {
        if let Ok(process_id) = entry?.file_name().to_string_lossy().parse::<u32>()
            && parent_ids.contains(&(read_proc_field(&format!("/proc/{process_id}/status"), "PPid:") as u32))
        {
            process_ids.push(process_id);
        }
    }
    Ok(process_ids)
}

/// Sums VmRSS over `process_ids`, or Pss if `has_shared_memory`, so that shared pages count once.
pub fn read_rss_mebibytes(process_ids: &[u32], has_shared_memory: bool) -> u64 {
    let (file_name, prefix) = if has_shared_memory { ("smaps_rollup", "Pss:") } else { ("status", "VmRSS:") };
    process_ids
        .iter()
        .map(|process_id| read_proc_field(&format!("/proc/{process_id}/{file_name}"), prefix))
        .sum::<u64>()
        / 1024
}

/// Returns the MiB written to block devices by the whole machine, less the MiB attributed to
/// `process_ids`. The difference is file system journal traffic plus unrelated processes.
pub fn read_other_write_mebibytes(process_ids: &[u32]) -> anyhow::Result<f64> {
    let mut byte_count = read_proc_field("/proc/vmstat", "pgpgout ") as f64 * 1024.0;
    for process_id in process_ids {
        byte_count -= read_proc_field(&format!("/proc/{process_id}/io"), "write_bytes:") as f64;
    }
    Ok(byte_count / 1_048_576.0)
}

/// Returns the integer after `prefix` in `path`, or 0 if the process has exited.
fn read_proc_field(path: &str, prefix: &str) -> u64 {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next()?.parse().ok());
    value.unwrap_or(0)
}

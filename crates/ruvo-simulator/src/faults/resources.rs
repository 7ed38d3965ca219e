//! The faults that leave a node running, with too little of its disk or CPU.

use std::time::Duration;

use ruvo_storage::JobQueue::{self, BackgroundRead, Merge, StoreRead, StoreWrite, Wal};

use super::Repair;
use crate::cluster::{CpuQuota, Host};
use crate::scheduler::Random;

/// The default period of a cgroup's CPU quota.
const CPU_PERIOD: Duration = Duration::from_millis(100);

/// Reads may continue from the page cache, and the WAL may have a disk of its own.
const BLOCKED_QUEUE_SETS: [&[JobQueue]; 4] =
    [&[Wal, StoreWrite, StoreRead, BackgroundRead, Merge], &[Wal, StoreWrite], &[Wal], &[StoreWrite]];

pub fn slow_disk(host: &mut Host, random: &mut Random) -> Repair {
    host.disk_latency = random.draw_millis(10..=400);
    tracing::debug!(?host.disk_latency);
    Repair::RestoreDisk(host.node_id())
}

pub fn block_disk(host: &mut Host, random: &mut Random) -> Repair {
    block_queues(host, random.choose(&BLOCKED_QUEUE_SETS));
    Repair::RestoreDisk(host.node_id())
}

pub fn fill_disk(host: &mut Host, random: &mut Random) -> Repair {
    host.available_disk_bytes = host.config.options.min_free_disk_bytes / 4 * random.choose(&[0, 1, 3]);
    tracing::debug!(host.available_disk_bytes);
    if host.available_disk_bytes == 0 {
        block_queues(host, &[StoreWrite]);
    }
    Repair::RestoreDisk(host.node_id())
}

pub fn throttle_cpu(host: &mut Host, random: &mut Random) -> Repair {
    let run_time = CPU_PERIOD * random.draw_size(2..=20) as u32 / 100;
    host.cpu_quota = Some(CpuQuota { period: CPU_PERIOD, run_time, offset: random.draw_around(CPU_PERIOD) });
    tracing::debug!(?host.cpu_quota);
    Repair::RestoreCpu(host.node_id())
}

/// Keeps the queues of an earlier fault, since a queue's later jobs must not overtake its blocked ones.
fn block_queues(host: &mut Host, queues: &'static [JobQueue]) {
    if host.blocked_queues.is_empty() {
        host.blocked_queues = queues;
        tracing::debug!(?host.blocked_queues);
    }
}

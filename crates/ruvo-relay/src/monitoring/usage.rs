//! Where a node's time goes: its stages, its threads and its machine, as totals that a caller samples and subtracts.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};
use prometheus_client::metrics::histogram::Histogram;
use rustix::process::Pid;
use ruvo_node::StageDurations;
use serde::{Deserialize, Serialize};

use super::Durations;
use crate::admin::RelayStatus;

/// The resource use of one relay process since its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeUsage {
    /// Its state and its counters.
    pub status: RelayStatus,
    /// The stages of its sends.
    pub stages: StageDurations,
    /// By the name that [`name_thread`] returns. A thread that has ended is missing.
    pub threads: BTreeMap<String, ThreadUsage>,
    /// Absent if `/proc` cannot be read.
    pub machine: Option<MachineUsage>,
    /// By the kind of disk job.
    pub jobs: BTreeMap<String, JobUsage>,
}

/// The threads of one name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// The time on a CPU.
    pub cpu_s: f64,
    /// The time for which they waited for a CPU.
    pub run_queue_s: f64,
    /// Passed to `write` calls, also on tmpfs.
    pub written_bytes: u64,
}

/// The CPUs on which the node may run, and the interfaces of its network namespace except for loopback.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineUsage {
    /// The number of those CPUs.
    pub cpu_count: usize,
    /// Their idle time without `io_wait_s`. A tickless kernel measures both exactly, and only samples the busy states.
    pub idle_s: f64,
    /// Their idle time while a thread waited for a disk.
    pub io_wait_s: f64,
    /// The time for which a hypervisor withheld them.
    pub steal_s: f64,
    /// The packets that the busiest of those interfaces has sent.
    pub sent_packet_count: u64,
}

/// The completed jobs of one kind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct JobUsage {
    /// Their number.
    pub count: u64,
    /// The sum of their durations.
    pub duration_s: f64,
}

/// The durations of one kind of job. A [`Histogram`] does not reveal its totals. Clones share both.
#[derive(Clone)]
pub(crate) struct JobHistogram {
    pub histogram: Histogram,
    totals: Arc<Mutex<JobUsage>>,
}

impl JobHistogram {
    pub fn new(histogram: Histogram) -> Self {
        Self { histogram, totals: Arc::default() }
    }

    pub fn observe(&self, duration_s: f64) {
        self.histogram.observe(duration_s);
        let totals = &mut *self.lock_totals();
        *totals = JobUsage { count: totals.count + 1, duration_s: totals.duration_s + duration_s };
    }

    fn lock_totals(&self) -> MutexGuard<'_, JobUsage> {
        self.totals.lock().expect("no holder of the lock panics")
    }
}

impl NodeUsage {
    /// Adds what the kernel knows about the process of `status`, which runs on this machine.
    pub fn read(status: RelayStatus) -> Self {
        let process = Process::new(status.pid.cast_signed()).ok();
        Self {
            stages: StageDurations::clone(&status.node.stage_durations),
            threads: process.as_ref().and_then(|process| read_threads(process).ok()).unwrap_or_default(),
            machine: process.as_ref().and_then(|process| read_machine(process).ok()),
            jobs: BTreeMap::new(),
            status,
        }
    }

    pub(crate) fn with_jobs(self, durations: &Durations) -> Self {
        let Durations { wal_write, store_write, store_read, .. } = durations;
        let jobs = [("wal_write", wal_write), ("store_write", store_write), ("store_read", store_read)];
        let jobs = jobs.map(|(name, job)| (name.to_owned(), *job.lock_totals()));
        Self { jobs: jobs.into(), ..self }
    }
}

/// Returns the name under which reports list a node's thread. The numbered threads of a pool have one name.
pub fn name_thread(kernel_name: &str, is_main: bool) -> String {
    let is_suffix = |character: char| !character.is_ascii_alphabetic();
    if is_main { "event-loop" } else { kernel_name.trim_end_matches(is_suffix) }.to_owned()
}

fn read_threads(process: &Process) -> ProcResult<BTreeMap<String, ThreadUsage>> {
    let mut threads = BTreeMap::<_, ThreadUsage>::new();
    for task in process.tasks()?.flatten() {
        let (Ok(stat), Ok(schedule)) = (task.stat(), task.schedstat()) else { continue };
        let usage = threads.entry(name_thread(&stat.comm, task.tid == task.pid)).or_default();
        usage.cpu_s += schedule.sum_exec_runtime as f64 / 1e9;
        usage.run_queue_s += schedule.run_delay as f64 / 1e9;
        usage.written_bytes += task.io().map_or(0, |io| io.wchar);
    }
    Ok(threads)
}

fn read_machine(process: &Process) -> ProcResult<MachineUsage> {
    let affinity = rustix::thread::sched_getaffinity(Pid::from_raw(process.pid)).map_err(std::io::Error::from)?;
    let mut usage = MachineUsage::default();
    for (_, time) in KernelStats::current()?.cpu_time.iter().enumerate().filter(|&(cpu, _)| affinity.is_set(cpu)) {
        usage.cpu_count += 1;
        usage.idle_s += time.idle_duration().as_secs_f64();
        usage.io_wait_s += time.iowait_duration().unwrap_or_default().as_secs_f64();
        usage.steal_s += time.steal_duration().unwrap_or_default().as_secs_f64();
    }
    let interfaces = process.dev_status()?.into_values();
    // A sum would count the packets of a tunnel or a bond twice.
    usage.sent_packet_count = interfaces.filter(|it| it.name != "lo").map(|it| it.sent_packets).max().unwrap_or(0);
    Ok(usage)
}

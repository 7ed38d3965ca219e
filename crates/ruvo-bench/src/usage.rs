//! The resources that processes and machines use, from the kernel's accounting.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use procfs::process::Process;
use procfs::{Current, CurrentSI, KernelStats, Meminfo, ProcResult};
use serde::{Deserialize, Serialize};

/// The resource use of a set of processes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// User plus system time.
    pub cpu_s: f64,
    pub disk_bytes_written: u64,
    /// Of the largest process.
    pub peak_rss_bytes: u64,
}

/// The resource use of a set of machines.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineUsage {
    /// The time for which a CPU was not idle.
    pub cpu_s: f64,
    /// The elapsed time multiplied by the CPU count.
    pub available_cpu_s: f64,
    pub sent_packet_count: u64,
    pub sent_bytes: u64,
    /// The memory that was not available to new programs, on the machine with the most.
    pub peak_memory_bytes: u64,
}

/// The resource use during an interval. A part that was not measured is absent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub relay: Option<ProcessUsage>,
    pub generator: ProcessUsage,
    pub machine: Option<MachineUsage>,
}

impl ProcessUsage {
    fn add(&mut self, other: Self) {
        self.cpu_s += other.cpu_s;
        self.disk_bytes_written += other.disk_bytes_written;
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
    }
}

impl Usage {
    /// Adds the use during another interval, or on another machine.
    pub fn add(&mut self, other: &Self) {
        self.generator.add(other.generator);
        other.relay.into_iter().for_each(|relay| self.relay.get_or_insert_default().add(relay));
        if let Some(other) = other.machine {
            let machine = self.machine.get_or_insert_default();
            machine.cpu_s += other.cpu_s;
            machine.available_cpu_s += other.available_cpu_s;
            machine.sent_packet_count += other.sent_packet_count;
            machine.sent_bytes += other.sent_bytes;
            machine.peak_memory_bytes = machine.peak_memory_bytes.max(other.peak_memory_bytes);
        }
    }
}

/// Keeps the last sample of each process, so that one that has exited still counts.
#[derive(Default)]
pub struct ProcessMonitor {
    /// The totals of each process.
    samples: BTreeMap<u32, ProcessUsage>,
    /// Since the last [`Self::take_usage`].
    usage: ProcessUsage,
}

impl ProcessMonitor {
    /// Samples the process with `pid`, if it exists.
    pub fn sample_process(&mut self, pid: u32) {
        if let Ok(sample) = read_process_usage(pid) {
            let last = self.samples.insert(pid, sample).unwrap_or_default();
            self.usage.add(ProcessUsage {
                cpu_s: (sample.cpu_s - last.cpu_s).max(0.0),
                disk_bytes_written: sample.disk_bytes_written.saturating_sub(last.disk_bytes_written),
                peak_rss_bytes: sample.peak_rss_bytes,
            });
        }
    }

    /// Returns the use between the last samples before the previous call and before this one.
    pub fn take_usage(&mut self) -> ProcessUsage {
        for &pid in self.samples.keys() {
            // If this fails, the next peak covers the process's lifetime, which is an upper bound.
            let _ =
                Process::new(pid as i32).and_then(|process| process.clear_refs(procfs::process::ClearRefs::PeakRSS));
        }
        std::mem::take(&mut self.usage)
    }

    /// Returns the CPU time of the process with `pid` at its last sample.
    pub fn find_cpu_s(&self, pid: u32) -> f64 {
        self.samples.get(&pid).map_or(0.0, |usage| usage.cpu_s)
    }
}

fn read_process_usage(pid: u32) -> ProcResult<ProcessUsage> {
    let process = Process::new(pid as i32)?;
    let stat = process.stat()?;
    Ok(ProcessUsage {
        cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        disk_bytes_written: process.io()?.write_bytes,
        peak_rss_bytes: process.status()?.vmhwm.unwrap_or(0) << 10,
    })
}

/// What a generator on a machine of its own measures besides itself.
#[derive(Clone, Debug, Default)]
pub struct MonitorOptions {
    /// Files that each contain the process ID of a relay node on this machine. They are read for every sample.
    pub relay_pid_paths: Vec<PathBuf>,
    /// The network interface whose packets are counted. Without it, nothing is measured for the whole machine.
    pub interface: Option<String>,
}

/// Measures the calling process, and what its [`MonitorOptions`] name.
pub struct MachineMonitor {
    options: MonitorOptions,
    relay: ProcessMonitor,
    generator: ProcessMonitor,
    last_sample: Option<MachineSample>,
}

#[derive(Clone, Copy)]
struct MachineSample {
    taken_at: Instant,
    cpu_count: usize,
    /// A tickless kernel measures idle time exactly, and only samples the other states.
    idle_s: f64,
    sent_packet_count: u64,
    sent_bytes: u64,
    memory_bytes: u64,
}

impl MachineMonitor {
    /// Starts the first interval. Fails if the interface does not exist.
    pub fn new(options: MonitorOptions) -> anyhow::Result<Self> {
        let mut monitor =
            Self { options, relay: ProcessMonitor::default(), generator: ProcessMonitor::default(), last_sample: None };
        monitor.take_usage()?;
        Ok(monitor)
    }

    /// Returns the use since the previous call.
    pub fn take_usage(&mut self) -> anyhow::Result<Usage> {
        let pid_paths = &self.options.relay_pid_paths;
        // A node that is not running may have no file.
        let pids = pid_paths.iter().filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok());
        pids.for_each(|pid| self.relay.sample_process(pid));
        self.generator.sample_process(std::process::id());
        let sample = self.options.interface.as_deref().map(sample_machine).transpose()?;
        let machine = std::mem::replace(&mut self.last_sample, sample).zip(sample).map(|(start, end)| {
            let available_cpu_s = (end.taken_at - start.taken_at).as_secs_f64() * end.cpu_count as f64;
            MachineUsage {
                cpu_s: available_cpu_s - (end.idle_s - start.idle_s),
                available_cpu_s,
                sent_packet_count: end.sent_packet_count.saturating_sub(start.sent_packet_count),
                sent_bytes: end.sent_bytes.saturating_sub(start.sent_bytes),
                peak_memory_bytes: end.memory_bytes,
            }
        });
        let relay = (!pid_paths.is_empty()).then(|| self.relay.take_usage());
        Ok(Usage { relay, generator: self.generator.take_usage(), machine })
    }
}

fn sample_machine(interface: &str) -> anyhow::Result<MachineSample> {
    let Some(device) = procfs::net::dev_status()?.remove(interface) else {
        anyhow::bail!("the network interface {interface:?} does not exist")
    };
    let (kernel, memory) = (KernelStats::current()?, Meminfo::current()?);
    Ok(MachineSample {
        taken_at: Instant::now(),
        cpu_count: kernel.cpu_time.len(),
        idle_s: (kernel.total.idle_ms() + kernel.total.iowait_ms().unwrap_or(0)) as f64 / 1e3,
        sent_packet_count: device.sent_packets,
        sent_bytes: device.sent_bytes,
        memory_bytes: memory.mem_total.saturating_sub(memory.mem_available.unwrap_or(memory.mem_free)),
    })
}

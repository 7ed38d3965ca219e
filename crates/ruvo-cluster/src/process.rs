//! Starts a background process, and finds it again from another process without mistaking a reused process ID for it.

use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal};
use rustix::thread::CpuSet;

/// The index of `starttime` in `/proc/PID/stat`, counted from the field after the command name.
const START_TIME_FIELD_INDEX: usize = 19;

/// A running process. The descriptor refers to it alone, whatever later happens to its ID.
pub(crate) struct Process {
    pub pid: u32,
    descriptor: OwnedFd,
}

impl Process {
    /// Runs `command` on `cpus`, or on all if there are none, and records its identity in the file `pid_path`.
    ///
    /// A detached process outlives this one and its terminal. Any other is killed when this process ends.
    pub fn spawn(mut command: Command, cpus: &[usize], is_detached: bool, pid_path: &Path) -> io::Result<()> {
        let cpu_set = build_cpu_set(cpus)?;
        let configure_child = move || {
            cpu_set.as_ref().map_or(Ok(()), |cpu_set| rustix::thread::sched_setaffinity(None, cpu_set))?;
            if is_detached {
                rustix::process::setsid()?;
            } else {
                rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            }
            Ok(())
        };
        // SAFETY: between fork and exec, `configure_child` only makes system calls. It neither allocates nor locks.
        #[allow(unsafe_code)]
        unsafe {
            command.pre_exec(configure_child)
        };

        // The kernel sends the death signal when the spawning thread ends, so that thread also waits for the child.
        let (sender, receiver) = mpsc::sync_channel(1);
        let pid_path = pid_path.to_owned();
        std::thread::Builder::new().name("child-reaper".to_owned()).spawn(move || match command.spawn() {
            Ok(mut child) => {
                let result = read_identity(child.id()).and_then(|identity| fs::write(pid_path, identity));
                if result.is_err() {
                    let _ = child.kill();
                }
                let _ = sender.send(result);
                let _ = child.wait();
            }
            Err(error) => drop(sender.send(Err(error))),
        })?;
        receiver.recv().map_err(io::Error::other)?
    }

    /// Returns the process that `pid_path` identifies, unless it has exited.
    pub fn find(pid_path: &Path) -> io::Result<Option<Self>> {
        match Self::open(pid_path) {
            Err(error) if is_absent(&error) => Ok(None),
            result => result,
        }
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        match rustix::process::pidfd_send_signal(&self.descriptor, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Returns whether all threads have exited, and so closed their files, within `timeout`.
    pub fn wait_for_exit(&self, timeout: Duration) -> io::Result<bool> {
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        let mut descriptors = [PollFd::new(&self.descriptor, PollFlags::IN)];
        Ok(rustix::io::retry_on_intr(|| rustix::event::poll(&mut descriptors, Some(&timeout)))? > 0)
    }

    fn open(pid_path: &Path) -> io::Result<Option<Self>> {
        let identity = fs::read_to_string(pid_path)?;
        let raw_pid = identity.split(' ').next().and_then(|text| text.parse::<i32>().ok()).filter(|&pid| pid > 0);
        let Some(pid) = raw_pid.and_then(Pid::from_raw) else { return Ok(None) };
        // The descriptor is opened before the comparison, so the ID cannot be reused between comparison and signal.
        let descriptor = rustix::process::pidfd_open(pid, PidfdFlags::empty())?;
        let process = Self { pid: pid.as_raw_nonzero().get().unsigned_abs(), descriptor };
        Ok((read_identity(process.pid)? == identity && !process.wait_for_exit(Duration::ZERO)?).then_some(process))
    }
}

/// Whether `error` means that the file or the process does not exist. `EINVAL` means that the ID is now a thread's.
fn is_absent(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH | Errno::INVAL))
}

/// Returns the process ID, the start time and the boot ID, which together never repeat.
fn read_identity(pid: u32) -> io::Result<String> {
    let stat = fs::read(format!("/proc/{pid}/stat"))?;
    let fields = String::from_utf8_lossy(stat.rsplit(|&byte| byte == b')').next().unwrap_or_default());
    let start_time = fields.split_whitespace().nth(START_TIME_FIELD_INDEX).ok_or(io::ErrorKind::InvalidData)?;
    Ok(format!("{pid} {start_time} {}", fs::read_to_string("/proc/sys/kernel/random/boot_id")?))
}

fn build_cpu_set(cpus: &[usize]) -> io::Result<Option<CpuSet>> {
    let mut cpu_set = CpuSet::new();
    for &cpu in cpus {
        if cpu >= CpuSet::MAX_CPU {
            return Err(io::Error::other(format!("CPU index {cpu} exceeds {}", CpuSet::MAX_CPU - 1)));
        }
        cpu_set.set(cpu);
    }
    Ok((!cpus.is_empty()).then_some(cpu_set))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_accepts_only_the_recorded_process_while_it_runs() {
        let directory = tempfile::tempdir().unwrap();
        let [pid_path, stale_path] = ["pid", "stale"].map(|name| directory.path().join(name));
        assert!(Process::find(&pid_path).unwrap().is_none());
        let mut command = Command::new("sleep");
        command.arg("600");
        Process::spawn(command, &[], false, &pid_path).unwrap();
        let process = Process::find(&pid_path).unwrap().unwrap();

        let reused_identity = fs::read_to_string(&pid_path).unwrap().replacen(' ', " 1", 1);
        for identity in [reused_identity, process.pid.to_string(), "-1".to_owned(), String::new()] {
            fs::write(&stale_path, identity).unwrap();
            assert!(Process::find(&stale_path).unwrap().is_none());
        }

        process.send_signal(Signal::KILL).unwrap();
        assert!(process.wait_for_exit(Duration::from_secs(60)).unwrap());
        assert!(Process::find(&pid_path).unwrap().is_none());
    }
}

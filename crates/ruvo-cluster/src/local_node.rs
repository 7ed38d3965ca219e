//! The process of one node of a local cluster.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use ruvo_relay::RelayConfig;

use crate::error::{ClusterError, IoContext, Result};
use crate::files::{format_toml, lock_directory, remove_directory};
use crate::process::Process;
use crate::provisioning::RELAY_CONFIG_NAME;

/// This long after the end of its drain, a node that was asked to stop is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_BYTES: u64 = 2000;

/// One node of a [`crate::LocalCluster`]. Stopping a stopped node, or starting a running one, does nothing.
pub struct LocalNode {
    pub(crate) index: usize,
    pub(crate) directory: PathBuf,
    pub(crate) config: RelayConfig,
    pub(crate) program: PathBuf,
    pub(crate) cpus: Vec<usize>,
    pub(crate) is_detached: bool,
}

impl LocalNode {
    /// The node's index in the cluster, which equals its node ID.
    pub fn index(&self) -> usize {
        self.index
    }

    /// The directory of all of the node's replicated data.
    pub fn data_directory(&self) -> &Path {
        &self.config.data_directory
    }

    /// The node's `relay.toml`.
    pub fn config_path(&self) -> PathBuf {
        self.directory.join(RELAY_CONFIG_NAME)
    }

    /// The file to which every run of the node appends its output.
    pub fn log_path(&self) -> PathBuf {
        self.directory.join("relay.log")
    }

    /// Returns the process ID if the node is running or paused.
    pub fn find_pid(&self) -> Result<Option<u32>> {
        Ok(self.find_process()?.map(|process| process.pid))
    }

    /// Starts the process and returns at once, before the node serves.
    pub fn start(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        if self.find_process()?.is_some() {
            return Ok(());
        }
        Process::spawn(self.build_command()?, &self.cpus, self.is_detached, &self.pid_path())
            .context("run", &self.program)
    }

    /// Asks the process to exit, kills it if it does not, and returns when it has exited.
    pub fn stop(&self) -> Result<()> {
        // A paused process handles the request only after it is resumed.
        let timeout = self.config.node.max_drain_duration + STOP_TIMEOUT;
        if self.signal_and_wait(&[Signal::TERM, Signal::CONT], timeout)? { Ok(()) } else { self.kill() }
    }

    /// Kills the process, as a crash would, and returns when it has exited.
    pub fn kill(&self) -> Result<()> {
        if self.signal_and_wait(&[Signal::KILL], KILL_TIMEOUT)? {
            return Ok(());
        }
        let state = format!("node {} is still running", self.index);
        Err(ClusterError::Timeout { expectation: "the process did not exit", timeout: KILL_TIMEOUT, state })
    }

    /// Kills the process and deletes its sync counter, as a reboot would.
    pub fn simulate_reboot(&self) -> Result<()> {
        self.kill()?;
        remove_directory(&self.config.runtime_directory)
    }

    /// Suspends the process. Its sockets stay open.
    pub fn pause(&self) -> Result<()> {
        self.signal_and_wait(&[Signal::STOP], Duration::ZERO).map(drop)
    }

    /// Continues a paused process.
    pub fn resume(&self) -> Result<()> {
        self.signal_and_wait(&[Signal::CONT], Duration::ZERO).map(drop)
    }

    /// Fails with the end of the log unless the node is running.
    pub fn check_running(&self) -> Result<()> {
        self.find_process()?.map(drop).ok_or_else(|| self.create_exit_error())
    }

    /// Initializes the empty disk as a member of the new cluster.
    pub(crate) fn bootstrap(&self) -> Result<()> {
        let status = self.build_command()?.arg("--bootstrap").status().context("run", &self.program)?;
        if status.success() { Ok(()) } else { Err(self.create_exit_error()) }
    }

    fn pid_path(&self) -> PathBuf {
        self.directory.join("relay.pid")
    }

    fn find_process(&self) -> Result<Option<Process>> {
        Process::find(&self.pid_path()).context("find the process in", &self.pid_path())
    }

    /// Returns whether the process has exited within `timeout`.
    fn signal_and_wait(&self, signals: &[Signal], timeout: Duration) -> Result<bool> {
        let Some(process) = self.find_process()? else { return Ok(true) };
        let result = signals.iter().try_for_each(|&signal| process.send_signal(signal));
        result.and_then(|()| process.wait_for_exit(timeout)).context("signal the process in", &self.pid_path())
    }

    fn build_command(&self) -> Result<Command> {
        let mut config_path = self.config_path();
        // Proxies last only as long as this process, so their addresses stay out of relay.toml.
        if !self.config.peer_address_overrides.is_empty() {
            config_path.set_extension("proxied.toml");
            fs::write(&config_path, format_toml(&self.config)).context("write", &config_path)?;
        }
        let log_path = self.log_path();
        let open_log = || File::options().create(true).append(true).open(&log_path).context("open", &log_path);
        let mut command = Command::new(&self.program);
        command.arg("relay").arg("--config").arg(config_path);
        command.stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        Ok(command)
    }

    fn create_exit_error(&self) -> ClusterError {
        let read_log_tail = || -> std::io::Result<String> {
            let mut file = File::open(self.log_path())?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(String::from_utf8_lossy(&bytes).trim_end().to_owned())
        };
        let log_tail = read_log_tail().unwrap_or_else(|error| error.to_string());
        ClusterError::NodeExited { index: self.index, log_path: self.log_path(), log_tail }
    }
}

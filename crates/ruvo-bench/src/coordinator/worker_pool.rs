//! The coordinator's handle on its generator processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, ChildStdin, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, bail};

use crate::control::{Command, Reply, WorkerSetup, write_message};
use crate::options::WORKER_SUBCOMMAND;

/// How often a wait for replies calls its `poll` function.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The workers, which are killed on drop.
pub struct WorkerPool {
    workers: Vec<(Child, ChildStdin)>,
    /// Each reply with the index of its worker.
    replies: Receiver<(usize, Reply)>,
}

impl WorkerPool {
    /// Starts `setup.worker_count` processes of `binary_path`, each with its own `worker_index`.
    pub fn spawn(binary_path: &Path, setup: &WorkerSetup) -> anyhow::Result<Self> {
        let (sender, replies) = mpsc::sync_channel(setup.worker_count as usize);
        let mut pool = Self { workers: Vec::new(), replies };
        for worker_index in 0..setup.worker_count {
            let mut child = std::process::Command::new(binary_path)
                .arg(WORKER_SUBCOMMAND)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .with_context(|| format!("cannot start {}", binary_path.display()))?;
            let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
            let result = write_message(&mut input, &WorkerSetup { worker_index, ..setup.clone() });
            pool.workers.push((child, input));
            result?;

            let sender = sender.clone();
            std::thread::spawn(move || {
                let lines = BufReader::new(output).lines().map_while(Result::ok);
                let replies = lines
                    .map(|line| serde_json::from_str(&line).unwrap_or_else(|error| Reply::Failed(error.to_string())));
                let exit = Reply::Failed("its process exited".to_owned());
                replies.chain([exit]).try_for_each(|reply| sender.send((worker_index as usize, reply)).ok())
            });
        }
        Ok(pool)
    }

    /// Returns the workers' process IDs.
    pub fn list_pids(&self) -> Vec<u32> {
        self.workers.iter().map(|(child, _)| child.id()).collect()
    }

    /// Sends `command` to every worker, and returns their replies in order. Calls `poll` while it waits.
    pub fn run_command(
        &mut self,
        command: &Command,
        mut poll: impl FnMut() -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Reply>> {
        for (_, input) in &mut self.workers {
            // A worker that has exited says why in its last reply.
            let _ = write_message(input, command);
        }
        let mut replies = Vec::new();
        while replies.len() < self.workers.len() {
            let received = self.replies.recv_timeout(POLL_INTERVAL);
            poll()?;
            match received {
                Ok((index, Reply::Failed(cause))) => bail!("generator {index} failed: {cause}"),
                Ok(reply) => replies.push(reply),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => bail!("all generators have exited"),
            }
        }
        replies.sort_by_key(|&(index, _)| index);
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        // These calls fail only for a process that has already exited.
        self.workers.iter_mut().for_each(|(child, _)| drop(child.kill()));
        self.workers.iter_mut().for_each(|(child, _)| drop(child.wait()));
    }
}

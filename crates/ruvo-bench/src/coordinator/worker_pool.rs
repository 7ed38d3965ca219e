//! The coordinator's handle on its generators, each of which it serves from a thread.

use std::collections::BTreeMap;
use std::io::{BufReader, Write};
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};

use crate::clock::Clock;
use crate::control::{Command, Reply, WorkerSetup, encode_frame, read_frame};
use crate::options::{RemoteGenerators, WORKER_SUBCOMMAND};
use crate::population::Partition;
use crate::print_message;
use crate::remote::{self, RemoteGenerator};

/// How often a wait for replies calls its `poll` function.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// An encoded reply, and whether the worker's connection was lost before it. It stays encoded until its turn, because a
/// decoded histogram is a hundred times larger.
type ReplyResult = anyhow::Result<(Vec<u8>, bool)>;

/// The reply of one worker.
pub struct WorkerReply {
    pub index: usize,
    pub reply: Reply,
    /// Whether the worker was stopped or unreachable for a while since its previous reply.
    pub was_interrupted: bool,
}

/// The workers. On drop, local ones are killed and remote ones end their run.
pub struct WorkerPool {
    /// Each with its name in messages.
    workers: Vec<(String, Sender<Arc<Command>>)>,
    children: Vec<Child>,
    threads: Vec<JoinHandle<()>>,
    is_cancelled: Arc<AtomicBool>,
    reply_sender: Sender<(usize, ReplyResult)>,
    replies: Receiver<(usize, ReplyResult)>,
    /// The run continues without this many workers.
    pub max_failure_count: usize,
    /// By the index of the worker, the message about its failure.
    pub failures: BTreeMap<usize, String>,
}

impl WorkerPool {
    fn new() -> Self {
        let (reply_sender, replies) = mpsc::channel();
        Self {
            workers: Vec::new(),
            children: Vec::new(),
            threads: Vec::new(),
            is_cancelled: Arc::default(),
            reply_sender,
            replies,
            max_failure_count: 0,
            failures: BTreeMap::new(),
        }
    }

    /// Starts a process of `binary_path` for each partition of `setup`. Their clocks read 0 at `clock_origin`.
    pub fn spawn(binary_path: &Path, setup: &WorkerSetup, clock_origin: SystemTime) -> anyhow::Result<Self> {
        let mut pool = Self::new();
        for index in 0..setup.partition.count {
            let mut child = std::process::Command::new(binary_path)
                .arg(WORKER_SUBCOMMAND)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .with_context(|| format!("cannot start {}", binary_path.display()))?;
            let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
            pool.children.push(child);
            let setup = WorkerSetup { partition: Partition { index, ..setup.partition }, ..setup.clone() };
            input.write_all(&encode_frame(&(setup, clock_origin)))?;
            let mut output = BufReader::new(output);
            pool.add_worker(format!("generator {index}"), move |command| {
                // A worker that has exited says why in its last reply.
                let _ = input.write_all(&encode_frame(command?));
                Some(read_frame(&mut output).map(|reply| (reply, false)).context("its process exited"))
            });
        }
        Ok(pool)
    }

    /// Assigns a partition of `setup` to each of `generators`. The first command connects to them.
    pub fn attach(generators: &RemoteGenerators, setup: WorkerSetup, clock: Clock) -> Self {
        let (mut pool, setup) = (Self::new(), Arc::new(setup));
        for (index, address) in (0..).zip(&generators.addresses) {
            let partition = Partition { index, ..setup.partition };
            let mut generator =
                RemoteGenerator::new(address.clone(), generators.key.clone(), setup.clone(), partition, clock);
            let is_cancelled = pool.is_cancelled.clone();
            pool.add_worker(format!("generator {index} at {address}"), move |command| {
                command.is_none().then(|| generator.set_clock());
                Some(generator.run_command(command?, &is_cancelled))
            });
        }
        pool
    }

    /// `serve` gets each command, and `None` while there is none, for which it returns `None`.
    fn add_worker(
        &mut self,
        name: String,
        mut serve: impl FnMut(Option<&Command>) -> Option<ReplyResult> + Send + 'static,
    ) {
        let (index, reply_sender) = (self.workers.len(), self.reply_sender.clone());
        let (command_sender, commands) = mpsc::channel::<Arc<Command>>();
        self.workers.push((name, command_sender));
        self.threads.push(std::thread::spawn(move || {
            loop {
                let command = match commands.recv_timeout(remote::POLL_INTERVAL) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    result => result.ok(),
                };
                if let Some(result) = serve(command.as_deref()) {
                    reply_sender.send((index, result)).expect("the pool outlives its threads");
                }
            }
        }));
    }

    /// The number of workers, including those that have failed.
    pub fn worker_count(&self) -> usize {
        self.workers.len()
    }

    /// Returns the process IDs of the local workers.
    pub fn list_pids(&self) -> Vec<u32> {
        self.children.iter().map(Child::id).collect()
    }

    /// Sends each worker the command that `select_command` returns for its index, if any, and passes the replies to
    /// `handle_reply` as they arrive. Calls `poll` while it waits.
    pub fn run_commands(
        &mut self,
        mut select_command: impl FnMut(usize) -> Option<Arc<Command>>,
        mut handle_reply: impl FnMut(WorkerReply) -> anyhow::Result<()>,
        mut poll: impl FnMut() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut pending_count = 0;
        for (index, (_, commands)) in self.workers.iter().enumerate() {
            if let Some(command) = select_command(index).filter(|_| !self.failures.contains_key(&index)) {
                commands.send(command).expect("a worker's thread runs until the pool is dropped");
                pending_count += 1;
            }
        }
        while pending_count > 0 {
            let received = self.replies.recv_timeout(POLL_INTERVAL);
            poll()?;
            let Ok((index, result)) = received else { continue };
            pending_count -= 1;
            match result.and_then(|(frame, was_interrupted)| Ok((postcard::from_bytes(&frame)?, was_interrupted))) {
                Ok((Reply::Failed(cause), _)) => self.handle_failure(index, &cause)?,
                Ok((reply, was_interrupted)) => handle_reply(WorkerReply { index, reply, was_interrupted })?,
                Err(error) => self.handle_failure(index, &format!("{error:#}"))?,
            }
        }
        Ok(())
    }

    fn handle_failure(&mut self, index: usize, cause: &str) -> anyhow::Result<()> {
        let message = format!("{} failed: {cause}", self.workers[index].0);
        if self.failures.len() >= self.max_failure_count {
            bail!(message);
        }
        print_message(&format!("warning: {message}"));
        self.failures.insert(index, message);
        Ok(())
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        // These calls fail only for a process that has already exited.
        self.children.iter_mut().for_each(|child| drop(child.kill()));
        self.children.iter_mut().for_each(|child| drop(child.wait()));
        self.workers.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

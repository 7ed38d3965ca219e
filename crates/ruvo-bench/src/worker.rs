//! A generator process: one thread that runs the simulated devices of a slice of the accounts.

mod check;
mod device;
mod event_loop;
mod link;
mod phase;
mod session_events;
mod tasks;

use std::sync::mpsc;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::event_loop::Worker;
use crate::control::{Command, Reply, WorkerSetup, write_message};
use crate::population::Population;
use crate::schedule::Schedule;
use crate::workload::Workload;

/// Runs a worker that takes commands on standard input and replies on standard output. The process exits when its
/// standard input closes, so that it never outlives its coordinator.
pub fn run_worker() -> anyhow::Result<()> {
    serve_coordinator()
        .or_else(|error| Ok(write_message(&mut std::io::stdout(), &Reply::Failed(format!("{error:#}")))?))
}

fn serve_coordinator() -> anyhow::Result<()> {
    let max_file_count = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: max_file_count, maximum: max_file_count })?;
    let mut line = String::new();
    std::io::stdin().read_line(&mut line)?;
    let setup: WorkerSetup = serde_json::from_str(&line).context("cannot parse the worker's setup")?;
    let commands = spawn_command_reader();
    let workload: Workload = setup.workload_text.parse()?;
    let population = Population::new(&workload)?;
    let mut worker = Worker::new(&setup, &workload, &population)?;
    let mut schedule = Schedule::new(&workload, &population);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    // The worker polls all sockets from one task, which must not be limited to one task's share of operations.
    runtime.block_on(tokio::task::unconstrained(async {
        loop {
            match commands.try_recv() {
                Ok(command) => write_message(
                    &mut std::io::stdout(),
                    &execute_command(&mut worker, &mut schedule, command?).await?,
                )?,
                Err(_) => worker.run_tick().await?,
            }
        }
    }))
}

fn spawn_command_reader() -> mpsc::Receiver<serde_json::Result<Command>> {
    let (sender, receiver) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(Result::ok) {
            if sender.send(serde_json::from_str(&line)).is_err() {
                return;
            }
        }
        std::process::exit(0);
    });
    receiver
}

async fn execute_command(
    worker: &mut Worker<'_>,
    schedule: &mut Schedule<'_>,
    command: Command,
) -> anyhow::Result<Reply> {
    Ok(match command {
        Command::CreateAccounts => Reply::AccountIds(worker.create_accounts().await?),
        Command::Connect(account_ids) => {
            worker.connect_online_devices(account_ids).await?;
            Reply::Done
        }
        Command::Prepare(phase) => {
            worker.prepare_phase(schedule, phase);
            Reply::Done
        }
        Command::Execute { start_us } => Reply::Measurements(Box::new(worker.execute_phase(start_us).await?)),
        Command::Drain => {
            worker.drain_mailboxes().await?;
            Reply::UnacknowledgedOperations(worker.list_unacknowledged_operations())
        }
        Command::Check(unacknowledged) => Reply::CheckResult {
            report: worker.check_records(&unacknowledged),
            resync_required_count: worker.resync_required_count,
        },
    })
}

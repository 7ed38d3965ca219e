//! A generator: one thread that runs the simulated devices of a partition of the accounts.

mod account_keys;
mod check;
mod device;
mod event_loop;
mod grouping;
mod journal;
mod ledger;
mod link;
mod phase;
mod push;
mod session_events;
mod storage;
mod tasks;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use parking_lot::Mutex;

use self::event_loop::Worker;
use self::ledger::Stage;
use crate::clock::{Clock, ClockEstimate};
use crate::control::{Command, Reply, WorkerSetup, encode_frame, read_message};
use crate::population::Population;
use crate::raise_file_limit;
use crate::remote::ControlKey;
use crate::usage::MonitorOptions;
use crate::workload::Workload;

/// A remote worker ends if its coordinator is silent for this long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(300);
/// How often a worker that does not serve its devices checks whether its run has ended.
const COMMAND_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Where a worker runs.
pub enum Environment {
    /// In a child process of the coordinator. It keeps its records in memory.
    Local(Clock),
    /// On a machine that may fail, and whose CPU it may share with the relay.
    Remote { contact: Arc<Mutex<Contact>>, journal_path: PathBuf, monitor: MonitorOptions, key: ControlKey },
}

/// What the last request of the coordinator has told a remote worker.
#[derive(Clone, Copy)]
pub struct Contact {
    pub clock: ClockEstimate,
    pub answered_at: Instant,
    pub is_cancelled: bool,
}

impl Environment {
    fn is_remote(&self) -> bool {
        matches!(self, Self::Remote { .. })
    }

    /// Returns the run's clock and the bound of its error. Fails if the run has ended.
    fn read_clock(&self) -> anyhow::Result<(Clock, Duration)> {
        match self {
            Self::Local(clock) => Ok((*clock, Duration::ZERO)),
            Self::Remote { contact, .. } => {
                let (contact, now) = (*contact.lock(), Instant::now());
                ensure!(!contact.is_cancelled, "the coordinator has ended it");
                ensure!(
                    now < contact.answered_at + CONTACT_TIMEOUT,
                    "the coordinator was silent for {CONTACT_TIMEOUT:?}"
                );
                Ok(contact.clock.build_clock(now))
            }
        }
    }
}

/// Runs a worker that takes its setup and its commands on standard input, and replies on standard output. The process
/// exits when its standard input closes, so that it never outlives its coordinator.
pub fn run_worker() -> anyhow::Result<()> {
    let (setup, clock_origin): (WorkerSetup, SystemTime) =
        read_message(&mut std::io::stdin()).context("cannot read the worker's setup")?;
    let (sender, commands) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        while let Ok(command) = read_message(&mut std::io::stdin()) {
            if sender.send(command).is_err() {
                return;
            }
        }
        std::process::exit(0);
    });
    serve_commands(&setup, Environment::Local(Clock::new(clock_origin)), &commands, |reply| {
        let mut output = std::io::stdout();
        Ok(output.write_all(&encode_frame(reply)).and_then(|()| output.flush())?)
    });
    Ok(())
}

/// Executes `commands` until one fails or the run ends, and then sends [`Reply::Failed`].
pub fn serve_commands(
    setup: &WorkerSetup,
    environment: Environment,
    commands: &Receiver<Command>,
    mut send_reply: impl FnMut(&Reply) -> anyhow::Result<()>,
) {
    let serve = || -> anyhow::Result<std::convert::Infallible> {
        raise_file_limit()?;
        let workload = Workload::parse_scaled(&setup.workload_text, setup.scale)?;
        let mut population = Population::new(&workload);
        population.slow_readers.clone_from(&setup.slow_readers);
        let mut worker = Worker::new(setup, environment, &workload, &population)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // The worker polls all sockets from one task, which must not be limited to one task's share of operations.
        runtime.block_on(tokio::task::unconstrained(async {
            let mut serves_devices = false;
            loop {
                let timeout = if serves_devices { Duration::ZERO } else { COMMAND_POLL_INTERVAL };
                match commands.recv_timeout(timeout) {
                    Ok(command) => {
                        // An envelope must not arrive before the start time of its phase is known, nor after the digests.
                        serves_devices = matches!(command, Command::Connect | Command::Execute { .. } | Command::Drain);
                        let reply = execute_command(&mut worker, command).await?;
                        worker.sync_journal()?;
                        send_reply(&reply)?;
                    }
                    Err(_) if serves_devices => worker.run_tick().await?,
                    Err(_) => worker.update_clock()?,
                }
            }
        }))
    };
    let Err(error) = { serve }();
    // Without a coordinator, nobody needs the cause.
    let _ = send_reply(&Reply::Failed(format!("{error:#}")));
}

async fn execute_command(worker: &mut Worker<'_>, command: Command) -> anyhow::Result<Reply> {
    ensure!(
        worker.ledger.stage > Stage::New || matches!(command, Command::CreateAccounts),
        "it has restarted without its records; its directory must survive a failure of the machine"
    );
    worker.update_clock()?;
    Ok(match command {
        Command::CreateAccounts => worker.create_accounts().await.map(|()| Reply::Done)?,
        Command::Connect => {
            worker.connect_online_devices().await?;
            Reply::ExcludedDevices(worker.ledger.excluded_devices.keys().copied().collect())
        }
        Command::Prepare { phase_index, phase, excluded_devices } => {
            Reply::EnvelopeCounts(worker.prepare_phase(phase_index, phase, &excluded_devices)?)
        }
        Command::Execute { start_us, awaited_envelope_count, faults } => {
            Reply::Measurements(Box::new(worker.execute_phase(start_us, awaited_envelope_count, faults).await?))
        }
        Command::Drain => Reply::Drained { has_completed_send: worker.drain_mailboxes().await? },
        Command::Summarize => Reply::Digests(worker.build_check().compute_digests()),
        Command::ListOperations(destinations) => {
            Reply::SentOperations(worker.build_check().list_operations(&destinations))
        }
        Command::Check(sources) => Reply::CheckResult {
            report: worker.build_check().check_mailboxes(sources),
            resync_required_count: worker.ledger.resync_required_count,
            undrained_device_count: worker.ledger.mailboxes.iter().filter(|mailbox| !mailbox.record.is_drained).count(),
        },
    })
}

//! Measures a device on a real cluster, with real decryption and durable commits: catching up, sending meanwhile,
//! resuming after a crash, linking, and local calls on the resulting store. `docs/device-performance.md` has the method.

#[path = "../../src/allocator.rs"]
mod allocator;
mod backup;
mod calls;
mod growth;
mod measured;
mod signals;
mod traffic;

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use measured::{Measurement, Task};
use ruvo_client::{Client, Conversation, StoreKey, StoreOptions};
use ruvo_cluster::{ClusterOptions, LocalCluster};

const TIMEOUT: Duration = Duration::from_secs(1_800);

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    traffic: traffic::Traffic,
    #[command(flatten)]
    growth: growth::Growth,
    /// The runs of each catch-up and of the link, each with a device of its own.
    #[arg(long, default_value_t = 3)]
    repeat: usize,
    /// The measurements to make. All by default.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Scenario>,
    /// Encrypts the stores of the measured account.
    #[arg(long)]
    encrypt: bool,
    /// Another build of this benchmark, whose runs alternate with this one's.
    #[arg(long)]
    compare: Option<PathBuf>,
    /// Runs one task on the device in `--directory`, and prints its measurement.
    #[arg(long, hide = true, requires = "directory")]
    task: Option<Task>,
    #[arg(long, hide = true)]
    directory: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scenario {
    CatchUp,
    Resume,
    Link,
    Sending,
    LocalCalls,
    AllCalls,
    Signals,
    Backup,
}

/// A build of this benchmark. Each task runs in a new process, so that its peak memory is its own.
struct Program {
    name: &'static str,
    path: PathBuf,
    is_encrypted: bool,
}

impl Program {
    fn spawn_task(&self, task: Task, store: &StoreOptions) -> Result<Child> {
        let mut command = Command::new(&self.path);
        command.args(self.is_encrypted.then_some("--encrypt"));
        Ok(command
            .args(["--task", &task.to_string(), "--directory"])
            .arg(&store.directory)
            .stdout(Stdio::piped())
            .spawn()?)
    }

    fn run_task(&self, label: &str, task: Task, store: &StoreOptions) -> Result<Measurement> {
        let output = self.spawn_task(task, store)?.wait_with_output()?;
        ensure!(output.status.success(), "task {task} ended with {}", output.status);
        let measurement = serde_json::from_slice(&output.stdout)?;
        println!("{:5} {label:24} {measurement}", self.name);
        Ok(measurement)
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let key = arguments.encrypt.then(|| StoreKey::try_from(&[7; 32][..])).transpose()?;
    let build_options = |directory: PathBuf| StoreOptions::new(directory).with_key(key.clone());
    if let Some((task, directory)) = arguments.task.zip(arguments.directory) {
        println!("{}", serde_json::to_string(&measured::run_task(task, &build_options(directory))?)?);
        return Ok(());
    }
    let own_program = Program { name: "this", path: std::env::current_exe()?, is_encrypted: arguments.encrypt };
    let other_program = arguments.compare.map(|path| Program { name: "other", path, is_encrypted: arguments.encrypt });
    let programs: Vec<_> = [&own_program].into_iter().chain(&other_program).collect();
    let runs = programs.repeat(arguments.repeat);

    let mut cluster_options = ClusterOptions::new(env!("CARGO_BIN_EXE_ruvo"));
    cluster_options.spec.rate_limits.is_enabled = false;
    let cluster = LocalCluster::create_temporary(cluster_options)?;
    let locate_store = |name: &str| build_options(cluster.directory().join(name));
    cluster.start()?;
    cluster.wait_until_ready(TIMEOUT)?;
    if !arguments.growth.grow.is_empty() {
        return growth::measure_growth(&cluster, &arguments.growth);
    }
    let reader_store = locate_store("reader");
    let (reader, recovery_key) = Client::create_account(&reader_store, cluster.client_config(), None, TIMEOUT)?;
    let select_runs = |scenario, runs: &[_]| -> Vec<&Program> {
        if arguments.only.is_empty() || arguments.only.contains(&scenario) { runs.to_vec() } else { Vec::new() }
    };
    let catch_up_runs = select_runs(Scenario::CatchUp, &runs);
    let resume_runs = select_runs(Scenario::Resume, &programs[..1]);
    let sending_runs = select_runs(Scenario::Sending, &runs);
    let mut stores = Vec::new();
    for index in 0..catch_up_runs.len() + resume_runs.len() + sending_runs.len() {
        let store = link_device(&cluster, &reader, locate_store(&format!("offline-{index}")))?;
        Client::open(&store, TIMEOUT)?.sync(TIMEOUT)?;
        stores.push(store);
    }
    traffic::generate_backlog(&cluster, &reader, arguments.traffic)?;
    let expected = reader.list_conversations()?;
    drop(reader);

    let mut stores = stores.iter();
    let mut catch_up_time = Duration::from_secs(2);
    for (program, store) in catch_up_runs.iter().zip(&mut stores) {
        catch_up_time = program.run_task("catch up", Task::Sync, store)?.duration;
        check_and_delete(store, &expected)?;
    }
    for (program, store) in resume_runs.iter().zip(&mut stores) {
        let mut process = program.spawn_task(Task::Sync, store)?;
        std::thread::sleep(catch_up_time / 2);
        process.kill()?;
        process.wait()?;
        program.run_task("resume after kill -9", Task::Sync, store)?;
        check_and_delete(store, &expected)?;
    }
    for (index, program) in select_runs(Scenario::Link, &runs).iter().enumerate() {
        let store =
            link_device(&cluster, &Client::open(&reader_store, TIMEOUT)?, locate_store(&format!("linked-{index}")))?;
        Client::open(&store, TIMEOUT)?.sync(TIMEOUT)?;
        program.run_task("link: upload history", Task::Sync, &reader_store)?;
        program.run_task("link: download history", Task::Sync, &store)?;
        let device_id = Client::open(&store, TIMEOUT)?.device_id();
        check_and_delete(&store, &expected)?;
        Client::open(&reader_store, TIMEOUT)?.revoke_device(device_id, TIMEOUT)?;
    }
    for (program, store) in sending_runs.iter().zip(stores) {
        program.run_task("catch up while sending", Task::SyncWhileSending, store)?;
        program.run_task("send without a backlog", Task::Send, store)?;
        std::fs::remove_dir_all(&store.directory)?;
    }
    for program in select_runs(Scenario::LocalCalls, &programs) {
        program.run_task("local calls", Task::LocalCalls, &reader_store)?;
    }
    if !select_runs(Scenario::AllCalls, &programs).is_empty() {
        println!("commands{}", calls::time_commands(&cluster, &reader_store)?.format_latencies());
        println!(
            "SDK calls{}",
            calls::time_sdk_calls(&cluster, &reader_store, Measurement::default())?.format_latencies()
        );
    }
    for _ in select_runs(Scenario::Signals, &programs[..1]) {
        signals::measure_signals(&cluster, arguments.repeat)?;
    }
    // It is last, since every later link would import the backup.
    if let runs @ [_, ..] = &select_runs(Scenario::Backup, &runs)[..] {
        backup::measure_backup(&cluster, &reader_store, &recovery_key, runs)?;
    }
    Ok(())
}

/// Adds a device to the account of `approver`, and returns `store`.
fn link_device(cluster: &LocalCluster, approver: &Client, store: StoreOptions) -> Result<StoreOptions> {
    approver.approve_link(&Client::request_link(&store, cluster.client_config(), TIMEOUT)?, TIMEOUT)?;
    Client::complete_link(&store, TIMEOUT)?;
    Ok(store)
}

/// Compares the digests and unread counts of the device in `store` with `expected`, and frees its disk space.
fn check_and_delete(store: &StoreOptions, expected: &[Conversation]) -> Result<()> {
    let summarize = |conversation: &Conversation| (conversation.id, conversation.digest, conversation.unread_count);
    let actual = Client::open(store, TIMEOUT)?.list_conversations()?;
    ensure!(
        actual.iter().map(summarize).eq(expected.iter().map(summarize)),
        "{} has diverged",
        store.directory.display()
    );
    Ok(std::fs::remove_dir_all(&store.directory)?)
}

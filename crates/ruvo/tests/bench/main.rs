//! `ruvo bench` on real processes. No test asserts a speed.

#![allow(clippy::unwrap_used)]

mod faults;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{LockResult, Mutex, MutexGuard};
use std::time::Duration;

use ruvo_cluster::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tempfile::TempDir;

const RUVO_PATH: &str = env!("CARGO_BIN_EXE_ruvo");

/// A population small enough that a test may add anything to it.
const SMALL_WORKLOAD: &str = "
    duration_s = 3
    population = { account_count = 60, devices_per_account = [[1, 1], [3, 1]], offline_fraction = 0.3 }
    conversations = { per_account = 4, member_count = [[2, 0.8], [8, 0.2]], zipf_exponent = 0.9 }
    traffic = { rate = [[0, 200]], mix = { send = 0.8, edit = 0.2 }, body_bytes = [[200, 1]] }
";

/// Serializes the runs on a small machine, since each one is sized for 2 cores.
static RUN_LOCK: Mutex<()> = Mutex::new(());

fn lock_small_machine() -> Option<LockResult<MutexGuard<'static, ()>>> {
    (std::thread::available_parallelism().unwrap().get() < 8).then(|| RUN_LOCK.lock())
}

/// The files of one run.
struct BenchRun {
    directory: TempDir,
}

impl BenchRun {
    fn new(workload_text: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("workload.toml"), workload_text).unwrap();
        Self { directory }
    }

    fn data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(RUVO_PATH);
        command.current_dir(self.directory.path());
        command.args(["bench", "--workload", "workload.toml", "--report", "report.json", "--dir"]);
        command.arg(self.data_directory()).args(arguments);
        command
    }

    fn run_command(&self, arguments: &[&str]) -> Output {
        let _guard = lock_small_machine();
        self.build_command(arguments).output().unwrap()
    }

    fn read_report(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.directory.path().join("report.json")).unwrap()).unwrap()
    }

    /// Asserts that the run left no files and no processes.
    fn assert_clean(&self) {
        assert_eq!(std::fs::read_dir(self.data_directory()).unwrap().count(), 0);
        for process in std::fs::read_dir("/proc").unwrap().flatten() {
            let working_directory = std::fs::read_link(process.path().join("cwd")).unwrap_or_default();
            assert!(!working_directory.starts_with(self.directory.path()), "{process:?} is still running");
        }
    }
}

fn read_workload(relative_path: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)).unwrap()
}

/// Runs a workload, asserts that it kept every promise, and returns its report.
fn run_without_violations(workload_text: &str, arguments: &[&str]) -> Value {
    assert_no_violations(run_workload(workload_text, arguments))
}

/// Asserts that the command succeeds, which requires that every send is acknowledged and every mailbox is drained.
fn run_workload(workload_text: &str, arguments: &[&str]) -> Value {
    let run = BenchRun::new(workload_text);
    let output = run.run_command(arguments);
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}{stderr}");
    run.assert_clean();
    run.read_report()
}

fn assert_no_violations(report: Value) -> Value {
    assert_eq!(report["undelivered_count"], 0);
    assert_check_passed(report)
}

/// Asserts that every envelope was either received or covered by a justified `ResyncRequired`.
fn assert_check_passed(report: Value) -> Value {
    let violations = report["violations"].as_object().unwrap();
    assert!(violations.len() == 8 && violations.values().all(|count| count == 0), "{violations:?}");
    assert_positive(
        &report,
        &["/checked_envelope_count", "/delivery_ms/count", "/ack_ms/p50", "/sdk_sample/operation_count"],
    );
    report
}

fn start_cluster(node_count: usize) -> LocalCluster {
    let cluster =
        LocalCluster::create_temporary(ClusterOptions { node_count, ..ClusterOptions::new(RUVO_PATH) }).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready(Duration::from_secs(120)).unwrap();
    cluster
}

fn assert_positive(report: &Value, pointers: &[&str]) {
    for pointer in pointers {
        let value = report.pointer(pointer);
        assert!(value.and_then(Value::as_f64).is_some_and(|number| number > 0.0), "{pointer} is {value:?}");
    }
}

#[test]
fn smoke_workload_has_no_violations() {
    let report = run_without_violations(&read_workload("../../workloads/smoke.toml"), &[]);
    assert_eq!(report["connection_count"], 450);
    assert_eq!(report["windows"].as_array().unwrap().len(), 15);
    assert_positive(
        &report,
        &[
            "/operations_per_s",
            "/envelopes_per_s",
            "/delivery_ms_by_member_count/8/p999",
            "/login_ms/max",
            "/relay_cpu_s",
            "/operations_per_cpu_s",
            "/socket_writes_per_delivery",
            "/peak_rss_bytes",
            "/max_stall_ms",
            "/backlogs/0/max_drain_s",
            "/faults/0/recovery_s",
            "/generator_lag_p99_ms",
        ],
    );
}

#[test]
fn failover_workload_has_no_violations() {
    let report = run_without_violations(&read_workload("tests/workloads/failover.toml"), &["--nodes", "4"]);
    assert_eq!(report["faults"].as_array().unwrap().len(), 7);
}

#[test]
fn moves_and_splits_during_failures_have_no_violations() {
    let report = run_without_violations(&read_workload("tests/workloads/reshape.toml"), &["--nodes", "4"]);
    assert_eq!((&report["faults"][5]["action"], &report["faults"][5]["nodes"][0]), (&"add_node".into(), &4.into()));
    assert_positive(&report, &["/faults/0/recovery_s", "/faults/7/recovery_s", "/backlogs/0/max_drain_s"]);
}

#[test]
fn storm_workload_has_no_violations() {
    let report = run_without_violations(&read_workload("tests/workloads/storm.toml"), &["--generators", "2"]);
    assert_positive(&report, &["/backlogs/0/max_drain_s", "/backlogs/1/max_drain_s"]);
}

#[test]
fn overload_workload_has_no_violations() {
    let first_cpu = (0..).find(|&cpu| rustix::thread::sched_getaffinity(None).unwrap().is_set(cpu)).unwrap();
    run_without_violations(&read_workload("tests/workloads/overload.toml"), &["--relay-cpus", &first_cpu.to_string()]);
}

/// `undelivered_count` includes expired envelopes, so 0 would demand that every delivery takes less than `retention_s`.
/// The next test asserts it without expiry, and `cluster/expiry.rs` asserts that delivery continues after a resync.
#[test]
fn expiry_hot_accounts_and_slow_readers_have_no_violations() {
    let report =
        assert_check_passed(run_workload(&read_workload("tests/workloads/expiry.toml"), &["--generators", "3"]));
    assert_positive(&report, &["/resync_required_count", "/hot_account_delivery_ms/p50"]);
    // An envelope expires for an online device only after a delay of 4 s. A stall of the machine also delays sends or logins.
    let max_delay_ms = ["ack_ms", "login_ms"].map(|name| report[name]["max"].as_f64().unwrap());
    if max_delay_ms.iter().all(|&delay_ms| delay_ms < 1_000.0) {
        assert_eq!(report["undelivered_count"], 0, "the slowest send and login took {max_delay_ms:?} ms");
    }
}

#[test]
fn hot_accounts_and_slow_readers_without_expiry_leave_nothing_undelivered() {
    let workload = read_workload("tests/workloads/expiry.toml").replace("retention_s = 4", "");
    let report = run_without_violations(&workload, &["--generators", "3"]);
    assert_eq!(report["resync_required_count"], 0);
    assert_positive(&report, &["/hot_account_delivery_ms/p50"]);
}

#[test]
fn existing_cluster_serves_repeated_runs() {
    let cluster = start_cluster(3);
    let config_path = cluster.client_config_path();
    for rate in ["100", "50"] {
        let report =
            run_without_violations(SMALL_WORKLOAD, &["--relay", config_path.to_str().unwrap(), "--rate", rate]);
        assert_eq!(report["relay_cpu_s"], Value::Null);
    }
}

#[test]
fn interrupted_run_leaves_nothing_behind() {
    let run = BenchRun::new(&SMALL_WORKLOAD.replace("duration_s = 3", "duration_s = 3000"));
    let mut child = run.build_command(&[]).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("running for")));
    rustix::process::kill_process(rustix::process::Pid::from_child(&child), rustix::process::Signal::INT).unwrap();
    assert_eq!(lines.last().unwrap(), "error: interrupted");
    assert_eq!(child.wait().unwrap().code(), Some(1));
    run.assert_clean();
}

#[test]
fn unknown_workload_key_is_an_error() {
    let output = BenchRun::new(&format!("{SMALL_WORKLOAD}warm_up_s = 1")).build_command(&["--json"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    assert_eq!(error["code"], "invalid_workload");
    assert!(error["message"].as_str().unwrap().contains("unknown field `warm_up_s`"), "{error}");
}

/// A `ruvo bench-generator` process, which is killed on drop.
struct Generator {
    directory: TempDir,
    address: String,
    process: Child,
}

impl Generator {
    /// It has a loopback address of its own, so that its port is still free at a restart.
    fn start(secret: &str, relay_pid: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("key"), secret).unwrap();
        std::fs::write(directory.path().join("relay.pid"), format!("{relay_pid}\n")).unwrap();
        let (process, address) = Self::spawn_process(directory.path(), &format!("127.0.75.{}:0", relay_pid % 250 + 1));
        Self { directory, address, process }
    }

    fn spawn_process(directory: &Path, address: &str) -> (Child, String) {
        let mut command = Command::new(RUVO_PATH);
        command.args(["--json", "bench-generator", "--listen", address, "--key", "key", "--dir", "records"]);
        command.args(["--relay-pid-file", "relay.pid", "--interface", "lo"]);
        let mut process = command.current_dir(directory).stdout(Stdio::piped()).spawn().unwrap();
        let mut values = serde_json::Deserializer::from_reader(process.stdout.take().unwrap()).into_iter::<Value>();
        let address = values.next().unwrap().unwrap()["address"].as_str().unwrap().to_owned();
        (process, address)
    }

    /// Kills the process, which loses the records that it has not written, and starts it again after `alter_journal`.
    fn restart(&mut self, alter_journal: impl FnOnce(&Path)) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        alter_journal(&self.directory.path().join("records/records.journal"));
        self.process = Self::spawn_process(self.directory.path(), &self.address).0;
    }
}

impl Drop for Generator {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

const SECRET: &str = "0123456789abcdef0123456789abcdef";

/// Executes `run` on one generator per node, and calls `handle_line` with each line of the progress. Returns
/// whether the run succeeded, and those lines.
fn run_distributed(
    run: &BenchRun,
    node_count: usize,
    generator_secret: &str,
    mut handle_line: impl FnMut(&str, &mut [Generator], &LocalCluster),
) -> (bool, String) {
    let _guard = lock_small_machine();
    let cluster = start_cluster(node_count);
    let start_generator =
        |node: &ruvo_cluster::LocalNode| Generator::start(generator_secret, node.find_pid().unwrap().unwrap());
    let mut generators: Vec<_> = cluster.nodes().iter().map(start_generator).collect();
    let address_list: String = generators.iter().map(|generator| format!("{}\r\n", generator.address)).collect();
    std::fs::write(run.directory.path().join("generators.txt"), address_list).unwrap();
    std::fs::write(run.directory.path().join("key"), format!("{SECRET}\n")).unwrap();

    let mut command = run.build_command(&["--generator-addresses", "generators.txt", "--key", "key", "--scale", "3"]);
    command.arg("--relay").arg(cluster.client_config_path());
    command.arg("--cluster-map").arg(cluster.directory().join("cluster.toml"));
    let mut coordinator = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(coordinator.stderr.take().unwrap()).lines().map(Result::unwrap);
    let lines: Vec<_> = lines.inspect(|line| handle_line(line, &mut generators, &cluster)).collect();
    (coordinator.wait().unwrap().success(), lines.join("\n"))
}

#[test]
fn remote_generators_resume_after_a_kill_in_each_phase() {
    let run = BenchRun::new(&read_workload("tests/workloads/distributed.toml"));
    let append_torn_batch = |path: &Path| {
        let torn_batch = [200, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3];
        std::fs::write(path, [&std::fs::read(path).unwrap_or_default()[..], &torn_batch].concat()).unwrap();
    };
    let kills = [
        ("creating", 150),
        ("logging in", 50),
        ("preloading", 400),
        ("running for", 3_500),
        ("draining", 50),
        ("checking", 0),
    ];
    let mut kill_count = 0;
    let (is_success, progress) = run_distributed(&run, 3, SECRET, |line, generators, _| {
        if let Some(&(_, delay_ms)) = kills.iter().find(|(text, _)| line.contains(text)) {
            std::thread::sleep(Duration::from_millis(delay_ms));
            generators[1].restart(append_torn_batch);
            kill_count += 1;
        }
    });
    assert!(is_success && kill_count == kills.len(), "{progress}");
    let report = assert_no_violations(run.read_report());
    assert_eq!((&report["generator_count"], &report["ramp"]["highest_rate"]), (&3.into(), &300.0.into()));
    assert_eq!(report["steps"].as_array().unwrap().len(), 2);
    assert_positive(
        &report,
        &[
            "/interrupted_generator_count",
            "/backlogs/0/max_drain_s",
            "/max_clock_error_ms",
            "/steps/1/delivery_ms/p50",
            "/steps/1/connected_delivery_ms/p50",
            "/steps/1/relay_cpu_us_per_operation",
            "/steps/1/machines/packets_per_operation",
            "/ramp/steps/1/operations_per_s",
        ],
    );
}

#[test]
fn generator_without_its_records_fails_the_run_but_not_the_report() {
    let run = BenchRun::new(SMALL_WORKLOAD);
    let (is_success, progress) = run_distributed(&run, 3, SECRET, |line, generators, _| {
        if line.contains("running for") {
            std::thread::sleep(Duration::from_secs(2));
            generators[2].restart(|path| std::fs::remove_file(path).unwrap());
        }
    });
    assert!(!is_success && progress.contains("generator 2 at 127.0.75."), "{progress}");
    let report = run.read_report();
    assert!(report["generator_failures"][0].as_str().unwrap().contains("restarted without its records"), "{report}");
    assert_positive(&report, &["/checked_envelope_count"]);
}

#[test]
fn unreachable_devices_are_counted_and_cause_no_violation() {
    let workload = SMALL_WORKLOAD.replace("rate = [[0, 200]]", "rate = [[0, 30]]");
    let run = BenchRun::new(&format!("{workload}unreachable = {{ timeout_s = 5, max_fraction = 1 }}"));
    let (is_success, progress) = run_distributed(&run, 6, SECRET, |line, generators, cluster| {
        // The shards that these two nodes share have no majority without them.
        let nodes = &cluster.nodes()[3..5];
        if line.contains("creating") || line.contains("draining") {
            nodes.iter().for_each(|node| node.kill().unwrap());
        } else if line.contains("running for") || line.contains("checking") {
            nodes.iter().for_each(|node| node.start().unwrap());
            generators[0].restart(|_| ());
        }
    });
    assert!(!is_success && progress.ends_with("mailboxes were not drained"), "{progress}");
    let report = assert_no_violations(run.read_report());
    assert_positive(&report, &["/excluded_device_count", "/undrained_device_count"]);
}

#[test]
fn generator_with_another_key_is_refused() {
    let (is_success, progress) = run_distributed(&BenchRun::new(SMALL_WORKLOAD), 3, &SECRET.repeat(2), |_, _, _| ());
    assert!(!is_success && progress.contains("the keys or the versions may differ"), "{progress}");
}

const SCALING_SCRIPT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/scale-run");

/// Runs `scripts/scale-run` with one loopback host per entry of `roles`, and calls `handle_line` with each line of the progress.
fn run_scaling_script(run: &BenchRun, roles: &[&str], arguments: &[&str], handle_line: impl FnMut(&String)) -> Value {
    let _guard = lock_small_machine();
    let prefix = format!("127.0.{}", 100 + std::process::id() % 100);
    // The tests of this process have different numbers of hosts.
    let format_line = |(index, role)| format!("{prefix}.{} {index} {role}\n", 10 * roles.len() + index);
    let machine_list: String = roles.iter().enumerate().map(format_line).collect();
    std::fs::write(run.directory.path().join("machines.txt"), machine_list).unwrap();
    let commands = r#"
        set -e
        runtime_directory=$(mktemp -d -p /dev/shm)
        trap 'for directory in "$PWD"/data-*; do "$0" stop "$directory"; done; rm -r "$runtime_directory"' EXIT
        echo "runtime_directory = '$runtime_directory'" >spec.toml
        "$0" provision machines.txt 2 run spec.toml
        if grep -q aging workload.toml; then mode=--aging; else mode=--rebooted; fi
        while read -r host zone _; do
            "$0" install run "$host" "$PWD/data-$zone"
            "$0" start "$PWD/data-$zone" logs lo "$mode"
        done <machines.txt
        "$0" bench run workload.toml report.json --rate 100 "$@"
        "$0" summarize-probes 0 "$(date +%s)" logs/probe.log >probes.json
    "#;
    let mut command = Command::new("bash");
    command.args(["-c", commands, SCALING_SCRIPT_PATH]).args(arguments);
    command.env("RUVO", RUVO_PATH).current_dir(run.directory.path());
    let mut script = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let lines: Vec<_> =
        BufReader::new(script.stderr.take().unwrap()).lines().map(Result::unwrap).inspect(handle_line).collect();
    assert!(script.wait().unwrap().success(), "{}", lines.join("\n"));
    assert_no_violations(run.read_report())
}

#[test]
fn scaling_script_runs_a_workload_on_three_loopback_hosts() {
    let run = BenchRun::new(SMALL_WORKLOAD);
    let report = run_scaling_script(&run, &[""; 3], &["--colocate", "--mirror-journals"], |_| ());
    assert_positive(&report, &["/relay_cpu_s", "/machines/packets_per_operation", "/steps/0/uninterrupted_ack_ms/p50"]);
    let probes: Value =
        serde_json::from_slice(&std::fs::read(run.directory.path().join("probes.json")).unwrap()).unwrap();
    // A lost probe is recorded with at least 3 s.
    assert!(probes["p50"].as_f64().unwrap() < 3000.0, "{probes}");
}

#[test]
fn existing_cluster_ages_backlogs_and_restarts_before_the_traffic() {
    let tables = "aging = { operations_per_checkpoint = 4 }
        backlog = [{ device_count = 2, operation_count = 100, return_at_s = 1 }]";
    let run = BenchRun::new(&format!("{SMALL_WORKLOAD}{tables}"));
    let directory = run.directory.path().canonicalize().unwrap();
    let mut restarted_machine_count = 0;
    let report = run_scaling_script(&run, &["relay", "relay", "relay", "generator"], &["--scale", "1"], |line| {
        for index in (0..3).filter(|_| line.contains("waiting until every node has restarted")) {
            let mut command = Command::new(SCALING_SCRIPT_PATH);
            command.arg("end-aging").args([directory.join(format!("data-{index}")), directory.join("logs")]);
            restarted_machine_count += usize::from(command.env("RUVO", RUVO_PATH).status().unwrap().success());
        }
    });
    assert_eq!(restarted_machine_count, 3);
    assert_positive(&report, &["/backlogs/0/max_drain_s", "/generators/0/delivery_ms/p99"]);
    assert_eq!(report["generators"]["0"]["ack_ms"], report["ack_ms"]);
}

#[test]
fn receipts_and_audits_reach_one_device() {
    let keys = "mix = { receipt = 1, audit = 1 }, prekey_claims_per_audit = 0.5, audit_bytes = [[900, 1]]";
    let report = run_without_violations(&SMALL_WORKLOAD.replace("mix = { send = 0.8, edit = 0.2 }", keys), &[]);
    assert_positive(&report, &["/operations_per_s"]);
    assert_eq!(report["envelopes_per_s"], report["operations_per_s"]);
}

//! `ruvo bench` on real processes. No test asserts a speed.

#![allow(clippy::unwrap_used)]

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::Mutex;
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
        let is_small_machine = std::thread::available_parallelism().unwrap().get() < 8;
        let _guard = is_small_machine.then(|| RUN_LOCK.lock());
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
    let run = BenchRun::new(workload_text);
    let output = run.run_command(arguments);
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}{stderr}");
    run.assert_clean();
    let report = run.read_report();
    let violations = report["violations"].as_object().unwrap();
    assert!(violations.len() == 8 && violations.values().all(|count| count == 0), "{violations:?}");
    assert_eq!(report["undelivered_count"], 0);
    assert_positive(
        &report,
        &["/checked_envelope_count", "/delivery_ms/count", "/ack_ms/p50", "/sdk_sample/operation_count"],
    );
    report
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
fn storm_workload_has_no_violations() {
    let report = run_without_violations(&read_workload("tests/workloads/storm.toml"), &["--generators", "2"]);
    assert_positive(&report, &["/backlogs/0/max_drain_s", "/backlogs/1/max_drain_s"]);
}

#[test]
fn overload_workload_has_no_violations() {
    let first_cpu = (0..).find(|&cpu| rustix::thread::sched_getaffinity(None).unwrap().is_set(cpu)).unwrap();
    run_without_violations(&read_workload("tests/workloads/overload.toml"), &["--relay-cpus", &first_cpu.to_string()]);
}

#[test]
fn expiry_hot_accounts_and_slow_readers_have_no_violations() {
    let report = run_without_violations(&read_workload("tests/workloads/expiry.toml"), &["--generators", "3"]);
    assert_positive(&report, &["/resync_required_count", "/hot_account_delivery_ms/p50"]);
}

#[test]
fn existing_cluster_serves_repeated_runs() {
    let cluster = LocalCluster::create_temporary(ClusterOptions::new(RUVO_PATH)).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready(Duration::from_secs(120)).unwrap();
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

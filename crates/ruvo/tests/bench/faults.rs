//! Each fault takes effect, ends, and appears in the report.
//!
//! A relay may hide the failure of one replica, but not that of a majority, so latencies have lower bounds only there.

use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    BenchRun, RUVO_PATH, SMALL_WORKLOAD, assert_positive, run_scaling_script, run_without_violations, run_workload,
};

/// Returns a workload with one fault from second 1 to 7, which has the further `fault_keys`.
fn build_workload(fault_keys: &str) -> String {
    let workload = SMALL_WORKLOAD.replace("duration_s = 3", "duration_s = 9\nwarmup_s = 1\nmin_idle_s = 1");
    format!(
        "{workload}idle_account = [{{ account_count = 100, devices_per_account = 1, inbound_share = 0.2 }}]
         fault = [{{ at_s = 1, duration_s = 6, {fault_keys} }}]"
    )
}

fn get_number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("{pointer} is not a number in {report}"))
}

fn assert_at_least(report: &Value, pointer: &str, minimum: f64) {
    let value = get_number(report, pointer);
    assert!(value >= minimum, "{pointer} is {value}, which is below {minimum}");
}

#[test]
fn drop_packets_makes_a_node_unreachable_without_an_error() {
    // A device with a standby connection would be told to take over before its timeout.
    let workload = build_workload("action = 'drop_packets', target = 'busiest'");
    let report = run_without_violations(&format!("standby_connections = false\n{workload}"), &[]);
    assert_eq!(report["faults"][0]["midpoint_status"], json!([null]));
    assert_eq!(report["faults"][0]["unavailable_shard_count"], 0);
    assert_positive(&report, &["/faults/0/effect/dropped_packet_count", "/disconnect_counts/timeout"]);
}

#[test]
fn drop_packets_targets_a_zone_after_a_partition_and_an_added_node() {
    let keys = "action = 'partition', target = 'majority' }, { at_s = 0, action = 'add_node' },
        { at_s = 9, duration_s = 6, action = 'drop_packets', target = 'zone'";
    let report = run_without_violations(&build_workload(keys), &["--nodes", "5"]);
    assert_at_least(&report, "/faults/0/max_stall_ms", 500.0);
    assert_eq!(report["faults"][2]["midpoint_status"], json!([null, null]));
}

#[test]
fn wake_ups_make_idle_devices_leave_a_silent_node() {
    // Without wake-ups only the few senders would time out, because the fault is shorter than the keepalive interval.
    let workload = "duration_s = 14
        standby_connections = false
        push = { delay_ms = [[50, 1]] }
        population = { account_count = 4, devices_per_account = [[1, 1]], offline_fraction = 0 }
        conversations = { per_account = 1, member_count = [[2, 1]] }
        traffic = { rate = [[0, 200]], mix = { send = 1 }, body_bytes = [[160, 1]] }
        idle_account = [{ account_count = 300, devices_per_account = 1, inbound_share = 0.9 }]
        fault = [{ at_s = 2, duration_s = 10, action = 'drop_packets', target = 'busiest' }]";
    let report = run_without_violations(workload, &[]);
    assert_at_least(&report, "/relay_counters/push.delivered_count", 40.0);
    assert_at_least(&report, "/disconnect_counts/timeout", 40.0);
    let login_count: f64 = (2..12).map(|second| get_number(&report, &format!("/windows/{second}/login_count"))).sum();
    assert!(login_count >= 40.0, "login_count is {login_count} during the fault");
}

#[test]
fn slow_disk_delays_commits() {
    let report =
        run_without_violations(&build_workload("action = 'slow_disk', target = 'majority', delay_ms = 300"), &[]);
    assert_positive(&report, &["/faults/0/effect/delayed_sync_count"]);
    assert_at_least(&report, "/ack_ms/p50", 300.0);
}

#[test]
fn block_disk_stops_the_commits_of_another_program() {
    let workload = build_workload("action = 'block_disk', target = 'majority'");
    let report = run_without_violations(&workload, &["--relay-program", RUVO_PATH]);
    assert_positive(&report, &["/faults/0/effect/delayed_sync_count"]);
    assert_at_least(&report, "/faults/0/max_stall_ms", 3_000.0);
}

#[test]
fn fill_disk_causes_refusals() {
    let report = run_without_violations(&build_workload("action = 'fill_disk', target = 'majority'"), &[]);
    assert_eq!(report["faults"][0]["effect"]["min_free_bytes"], 0);
    assert_positive(&report, &["/refused_count"]);
}

#[test]
fn throttle_cpu_limits_the_cpu_time() {
    let workload = build_workload("action = 'throttle_cpu', target = 'majority', cpu_fraction = 0.002");
    let report = run_without_violations(&workload, &[]);
    let used_fraction = get_number(&report, "/faults/0/effect/used_cpu_fraction");
    assert!(used_fraction > 0.0 && used_fraction < 0.01, "used_cpu_fraction is {used_fraction}");
    assert_at_least(&report, "/faults/0/delivery/worst_second_p99_ms", 200.0);
}

#[test]
fn report_separates_the_unavailable_shards_and_the_devices_of_failed_nodes() {
    let report = run_without_violations(&build_workload("action = 'kill', target = 'majority'"), &["--nodes", "6"]);
    let fault = &report["faults"][0];
    assert_positive(fault, &["/unavailable_shard_count", "/failed_node_device_count", "/failed_node_ack/count"]);
    assert_at_least(fault, "/delivery/worst_second_p99_ms", 3_000.0);
    for (part, whole) in [
        ("available_shard_delivery", "delivery"),
        ("failed_node_delivery", "delivery"),
        ("idle_delivery", "delivery"),
        ("failed_node_idle_delivery", "idle_delivery"),
    ] {
        let [part_count, whole_count] = [part, whole].map(|name| get_number(&fault[name], "/count"));
        assert!(0.0 < part_count && part_count < whole_count, "{part} has {part_count} of {whole_count} samples");
    }
    let window_p99s: Vec<_> =
        report["windows"].as_array().unwrap()[1..].iter().map(|window| &window["delivery_p99_ms"]).collect();
    assert_eq!(fault["delivery"]["p99_ms_by_second"], json!(window_p99s));
    assert_eq!(report["hot_account_delivery_ms"]["count"], 0);
}

#[test]
fn private_network_counts_only_the_packets_of_simulated_devices() {
    let workload = format!("{SMALL_WORKLOAD}private_network = true\nwarmup_s = 3");
    let reports = ["0", "200"].map(|rate| run_workload(&workload, &["--rate", rate]));
    assert_eq!(reports.each_ref().map(|report| report["relay_bytes_per_device"].is_number()), [true, false]);
    let [idle_count, busy_count] = reports.map(|report| get_number(&report, "/packets_per_device_per_minute"));
    // Each of the 84 devices sends 140 operations per minute, and the SDK sample alone would add about 100 packets.
    assert!(idle_count < 50.0 && busy_count > 140.0, "{idle_count} packets when idle, and {busy_count} when busy");
}

#[test]
fn external_fault_is_measured_from_its_recorded_time_on_separate_generator_hosts() {
    let run = BenchRun::new(&build_workload("action = 'pause'"));
    let read_unix_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let signal_nodes = |signal| {
        for index in 0..4 {
            let pid_path = run.directory.path().join(format!("data-{}/node-{index}/process.pid", index / 2));
            let pid = std::fs::read_to_string(pid_path).unwrap().trim().parse().unwrap();
            kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
        }
    };
    let (roles, mut fault_unix_s) = (["relay", "relay", "relay", "generator", "generator"], 0.0);
    let arguments = ["--scale", "1", "--fault-nodes", "0,1,2,3", "--fault-times", "times.txt"];
    let report = run_scaling_script(&run, &roles, &arguments, |line| {
        let Some((_, start_text)) = line.split_once("second 0 is Unix time ") else { return };
        std::thread::sleep(Duration::from_secs_f64(
            (start_text.parse::<f64>().unwrap() + 3.0 - read_unix_s()).max(0.0),
        ));
        fault_unix_s = read_unix_s();
        std::fs::write(run.directory.path().join("times.txt"), fault_unix_s.to_string()).unwrap();
        signal_nodes(Signal::STOP);
        std::thread::sleep(Duration::from_secs(3));
        signal_nodes(Signal::CONT);
    });
    let fault = &report["faults"][0];
    let expected_start_s = fault_unix_s - get_number(&report, "/start_unix_s");
    assert!((get_number(fault, "/started_at_s") - expected_start_s).abs() < 0.001, "{fault}");
    assert_eq!((&report["generator_count"], &report["relay_cpu_s"]), (&json!(2), &Value::Null));
    assert_positive(fault, &["/unavailable_shard_count", "/failed_node_device_count"]);
    assert_positive(&report, &["/time_budget/nodes/relay_cores/p50", "/windows/0/serving_shard_count"]);
    assert_at_least(fault, "/failed_node_delivery/max_ms", 1_500.0);
}

#[test]
fn cpu_faults_move_to_other_nodes_at_each_repetition() {
    let keys = "action = 'contend_cpu', nodes = [2], competitor_count = 1, duration_s = 0.5, at_s = 0 },
        { action = 'slow_cpu', cpu_fraction = 0.01, node_fraction = 0.5, repeat_count = 3, duration_s = 2, at_s = 1";
    let workload = build_workload(keys).replace("at_s = 1, duration_s = 6,", "");
    let cpu = rustix::thread::sched_getcpu().to_string();
    let report = run_without_violations(&workload, &["--nodes", "4", "--relay-cpus", &cpu]);
    assert_positive(&report, &["/faults/0/effect/competitor_cpu_fraction"]);
    let list_nodes = |index: usize| report["faults"][index]["nodes"].as_array().unwrap();
    assert_eq!(list_nodes(0), &[json!(2)]);
    for index in [2, 3] {
        assert_eq!(list_nodes(index).len(), 2);
        assert!(list_nodes(index).iter().all(|node| !list_nodes(index - 1).contains(node)), "{}", report["faults"]);
        let used_fraction = get_number(&report, &format!("/faults/{index}/effect/used_cpu_fraction"));
        assert!(used_fraction < 0.02, "used_cpu_fraction is {used_fraction}");
    }
}

#[test]
fn simultaneous_faults_select_their_nodes_in_order() {
    let keys = "action = 'kill', target = 'controller' }, { at_s = 1, action = 'shutdown', target = 'all'";
    let report = run_without_violations(&build_workload(keys), &["--nodes", "4"]);
    let [dead_nodes, other_nodes] = [0, 1].map(|index| report["faults"][index]["nodes"].as_array().unwrap());
    assert_eq!((dead_nodes.len(), other_nodes.len()), (1, 3));
    let serving_counts = report["windows"].as_array().unwrap().iter().map(|it| it["serving_shard_count"].as_u64());
    assert!(serving_counts.min() < Some(Some(8)), "all 8 shards served throughout");
    assert!(!other_nodes.contains(&dead_nodes[0]), "{other_nodes:?} has {dead_nodes:?}");
}

#[test]
fn round_trips_delay_commits_and_devices() {
    let network = "network = { sites = ['a', 'b', 'c'], device_round_trip_ms = 40, round_trip_ms = [
        ['a', 'b', 30], ['c', 'a', 30], ['b', 'c', 30]] }";
    let report = run_without_violations(&format!("{SMALL_WORKLOAD}{network}"), &[]);
    assert_at_least(&report, "/delivery_ms/p50", 70.0);
    for stage in ["home_commit", "replication", "forward"] {
        assert_at_least(&report, &format!("/time_budget/stages_ms/{stage}/p50"), 20.0);
    }
    let pointers = ["/per_operation/syncs", "/per_operation/relay_packets", "/nodes/event_loop_cores/p50"];
    assert_positive(&report["time_budget"], &pointers);
    assert_positive(&report, &["/steps/0/time_budget/nodes/wal_write_ms/max", "/phases/0/generator_s/max"]);
}

#[test]
fn aged_backlog_is_read_from_a_slow_disk() {
    let tables = "aging = { operations_per_checkpoint = 4 }
        disk = { read_delay_ms = 5, sync_delay_ms = 20, eviction_interval_s = 0.2 }
        backlog = [
            { device_count = 2, operation_count = 400, return_at_s = 1, first_shard = true },
            { device_count = 64, operation_count = 10 },
        ]";
    let workload = SMALL_WORKLOAD.replace("offline_fraction", "first_shard_fraction = 0.8, offline_fraction");
    let report = run_without_violations(&format!("{workload}{tables}"), &[]);
    assert_eq!(report["backlogs"].as_array().unwrap().len(), 1);
    assert_at_least(&report, "/backlogs/0/max_drain_s", 0.005);
    assert_at_least(&report, "/ack_ms/p50", 20.0);
    assert_ne!(report["delayed_read_counts"], json!({}));
}

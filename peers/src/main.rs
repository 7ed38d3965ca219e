//! Open-loop mailbox benchmark for NATS JetStream, Valkey Streams and PostgreSQL. Prints JSON lines.

mod metrics;
mod nats;
mod postgres;
mod valkey;
mod workload;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use metrics::{METRICS, get_micros, read_cpu_seconds, read_other_write_mebibytes, read_rss_mebibytes};
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::UnboundedSender;
use workload::{Envelope, Workload};

const LATENCY_LIMIT_MILLIS: f64 = 50.0;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Peer {
    Nats,
    Postgres,
    Valkey,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Scenario {
    Load,
    Drain,
    Failover,
}

/// How a NATS device removes delivered envelopes.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum TrimMode {
    /// Limits retention, R1 in-memory consumers, cumulative purge by subject and sequence.
    Purge,
    /// Work-queue retention, R3 consumers, one explicit acknowledgement per envelope.
    WorkQueue,
    /// As `Purge`, without trimming. An upper bound that does not satisfy the workload.
    Disabled,
}

#[derive(Parser)]
struct Options {
    peer: Peer,
    scenario: Scenario,
    /// Client ports on 127.0.0.1: all NATS servers, or the Valkey or PostgreSQL primaries.
    #[arg(long, value_delimiter = ',', required = true)]
    ports: Vec<u16>,
    /// All server process IDs; for NATS, in the order of `ports`.
    #[arg(long, value_delimiter = ',', required = true)]
    process_ids: Vec<u32>,
    /// Offered rates in operations per second, one step each.
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,
    #[arg(long, default_value_t = 5000)]
    account_count: usize,
    /// Number of NATS streams or PostgreSQL tables.
    #[arg(long, default_value_t = 12)]
    stream_count: usize,
    #[arg(long, default_value_t = 32)]
    publishers_per_primary: usize,
    #[arg(long, value_enum, default_value_t = TrimMode::Purge)]
    trim_mode: TrimMode,
    /// Minimum interval between two cumulative acknowledgements of one device.
    #[arg(long, default_value_t = 1000)]
    trim_interval_millis: u64,
    #[arg(long, default_value_t = 2)]
    warmup_seconds: u64,
    #[arg(long, default_value_t = 5)]
    window_seconds: u64,
    /// Timeout for outstanding acknowledgements and deliveries after a step.
    #[arg(long, default_value_t = 10)]
    completion_timeout_seconds: u64,
    /// Remaining steps are skipped when the p99 delivery latency exceeds this value.
    #[arg(long, default_value_t = 1000.0)]
    abort_p99_millis: f64,
    #[arg(long, default_value_t = 300_000)]
    backlog_size: u64,
}

/// Publisher queues; `device % len()` selects the queue, which preserves per-mailbox order.
type Publishers = Vec<UnboundedSender<Envelope>>;

fn spawn_task(task: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(async move {
        if let Err(error) = task.await {
            METRICS.record_error(error);
        }
    });
}

/// Polls `condition`; returns false if it is still false after `timeout`.
fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    condition()
}

/// Runs one Poisson-arrival step per rate and prints its result.
fn run_load_steps(options: &Options, workload: &Workload, publishers: &Publishers) -> Result<()> {
    let mut random = fastrand::Rng::new();
    let mut sequences = vec![0u64; workload.is_online.len()];
    let (mut operation_count, mut envelope_count, mut online_envelope_count) = (0u64, 0u64, 0u64);
    let process_ids = metrics::list_process_tree(&options.process_ids)?;
    let read_counters = || -> Result<[f64; 7]> {
        Ok([
            get_micros() as f64 / 1e6,
            read_cpu_seconds(&process_ids)?,
            read_cpu_seconds(&[std::process::id()])?,
            METRICS.acknowledged_count.load(Relaxed) as f64,
            METRICS.delivered_count.load(Relaxed) as f64,
            METRICS.trim_response_count.load(Relaxed) as f64,
            read_other_write_mebibytes(&process_ids)?,
        ])
    };
    for &rate in &options.rates {
        let mut arrival_micros = get_micros() as f64;
        let window_start = arrival_micros as u64 + options.warmup_seconds * 1_000_000;
        let window_end = window_start + options.window_seconds * 1_000_000;
        METRICS.window_start_micros.store(window_start, Relaxed);
        let mut generate_until = |end_micros: u64| -> Result<()> {
            loop {
                let now = get_micros().min(end_micros);
                while arrival_micros <= now as f64 {
                    operation_count += 1;
                    for &device in workload.sample_recipients(&mut random) {
                        sequences[device] += 1;
                        envelope_count += 1;
                        online_envelope_count += u64::from(workload.is_online[device]);
                        let envelope =
                            Envelope { device, sequence: sequences[device], scheduled_micros: arrival_micros as u64 };
                        publishers[device % publishers.len()].send(envelope)?;
                    }
                    arrival_micros -= (1.0 - random.f64()).ln() * 1e6 / rate;
                }
                if now == end_micros {
                    return Ok(());
                }
                std::thread::sleep(Duration::from_micros(500));
            }
        };
        generate_until(window_start)?;
        let start_counters = read_counters()?;
        generate_until(window_end)?;
        let end_counters = read_counters()?;
        let rss_mebibytes = read_rss_mebibytes(&process_ids, options.peer == Peer::Postgres);
        let [
            seconds,
            server_cpu_seconds,
            driver_cpu_seconds,
            acknowledged_count,
            delivered_count,
            trim_count,
            other_write_mebibytes,
        ] = std::array::from_fn(|index| end_counters[index] - start_counters[index]);
        let is_complete = wait_until(Duration::from_secs(options.completion_timeout_seconds), || {
            METRICS.acknowledged_count.load(Relaxed) == envelope_count
                && METRICS.delivered_count.load(Relaxed) == online_envelope_count
                && METRICS.trim_response_count.load(Relaxed) == METRICS.trim_request_count.load(Relaxed)
        });
        let delivery_millis = METRICS.delivery_latency.take_percentiles();
        let mean_fan_out = envelope_count as f64 / operation_count as f64;
        let violation_count = METRICS.sequence_violation_count.load(Relaxed);
        let error_count = METRICS.error_count.load(Relaxed);
        println!(
            "{}",
            json!({
                "offered_ops_per_second": rate,
                "passed": is_complete && violation_count + error_count == 0 && delivery_millis[1] <= LATENCY_LIMIT_MILLIS,
                "ops_per_second": (acknowledged_count / mean_fan_out / seconds).round(),
                "envelopes_per_second": (acknowledged_count / seconds).round(),
                "deliveries_per_second": (delivered_count / seconds).round(),
                "trims_per_second": (trim_count / seconds).round(),
                "deliver_p50_p99_ms": delivery_millis,
                "acknowledge_p50_p99_ms": METRICS.acknowledgement_latency.take_percentiles(),
                "window_seconds": options.window_seconds,
                "server_cpu_seconds": (server_cpu_seconds * 100.0).round() / 100.0,
                "driver_cpu_seconds": (driver_cpu_seconds * 100.0).round() / 100.0,
                "envelopes_per_cpu_second": (acknowledged_count / server_cpu_seconds).round(),
                "ops_per_cpu_second": (acknowledged_count / mean_fan_out / server_cpu_seconds).round(),
                "rss_mib": rss_mebibytes,
                "other_write_mib_per_second": (other_write_mebibytes / seconds).round(),
                "undelivered_count": online_envelope_count as i64 - METRICS.delivered_count.load(Relaxed) as i64,
                "pending_trim_count": METRICS.trim_request_count.load(Relaxed) as i64 - METRICS.trim_response_count.load(Relaxed) as i64,
                "violation_count": violation_count,
                "error_count": error_count,
            })
        );
        if !is_complete || delivery_millis[1] > options.abort_p99_millis {
            break;
        }
    }
    println!(
        "{}",
        json!({"envelope_count": envelope_count, "offline_envelope_count": envelope_count - online_envelope_count})
    );
    Ok(())
}

/// Appends `backlog_size` envelopes to the mailbox of device 0 and waits for their acknowledgements.
fn fill_backlog(options: &Options, publishers: &Publishers) -> Result<()> {
    for sequence in 1..=options.backlog_size {
        publishers[0].send(Envelope { device: 0, sequence, scheduled_micros: 0 })?;
    }
    let is_complete =
        wait_until(Duration::from_secs(120), || METRICS.acknowledged_count.load(Relaxed) == options.backlog_size);
    ensure!(
        is_complete,
        "timeout after 120 s: acknowledged_count={:?}, backlog_size={}",
        METRICS.acknowledged_count,
        options.backlog_size
    );
    Ok(())
}

fn main() -> Result<()> {
    let options: &'static Options = Box::leak(Box::new(Options::parse()));
    let workload = Workload::new(options.account_count);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let start_publishers = |is_online: &[bool]| match options.peer {
        Peer::Postgres => runtime.block_on(postgres::start_gateway(options, is_online)),
        Peer::Nats => runtime.block_on(nats::start_publishers(options)),
        Peer::Valkey => runtime.block_on(valkey::start_publishers(options)),
    };
    match options.scenario {
        Scenario::Load => {
            let publishers = start_publishers(&workload.is_online)?;
            let devices = workload.list_online_devices();
            match options.peer {
                Peer::Postgres => {}
                Peer::Nats => runtime.block_on(nats::start_devices(options, &devices))?,
                Peer::Valkey => runtime.block_on(valkey::start_devices(options, &devices))?,
            }
            println!(
                "{}",
                json!({"device_count": workload.is_online.len(), "online_device_count": devices.len(), "setup_seconds": get_micros() / 1_000_000})
            );
            run_load_steps(options, &workload, &publishers)?;
            let stored_count = match options.peer {
                Peer::Postgres => runtime.block_on(postgres::count_stored_envelopes(options))?,
                Peer::Nats => runtime.block_on(nats::count_stored_envelopes(options))?,
                Peer::Valkey => runtime.block_on(valkey::count_stored_envelopes(options, workload.is_online.len()))?,
            };
            println!("{}", json!({"stored_envelope_count": stored_count}));
        }
        Scenario::Drain => {
            fill_backlog(options, &start_publishers(&[false])?)?;
            let start_time = Instant::now();
            let (receive_time, stored_count) = match options.peer {
                Peer::Postgres => runtime.block_on(postgres::drain_backlog(options))?,
                Peer::Nats => runtime.block_on(nats::drain_backlog(options))?,
                Peer::Valkey => runtime.block_on(valkey::drain_backlog(options))?,
            };
            println!(
                "{}",
                json!({
                    "delivered_count": METRICS.delivered_count.load(Relaxed),
                    "receive_ms": (receive_time - start_time).as_millis() as u64,
                    "receive_and_trim_ms": start_time.elapsed().as_millis() as u64,
                    "stored_envelope_count": stored_count,
                    "violation_count": METRICS.sequence_violation_count.load(Relaxed),
                })
            );
        }
        Scenario::Failover => {
            ensure!(options.peer == Peer::Nats, "scenario=failover requires peer=nats");
            runtime.block_on(nats::measure_failover(options))?;
        }
    }
    // Exit without dropping the runtime, so that cancelled tasks report no errors.
    std::process::exit(0)
}

//! A node's Prometheus metrics. All but the histograms are derived from its status at each scrape.

use procfs::process::{LimitValue, Process};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use ruvo_controller::CONTROLLER_SHARD_ID;
use ruvo_node::ShardStatus;
use ruvo_protocol::WithdrawalReason;

use super::usage::JobHistogram;
use crate::admin::RelayStatus;

/// The histograms that the node's threads record, in seconds. Clones share them.
#[derive(Clone)]
pub(crate) struct Durations {
    pub round: Histogram,
    pub wal_write: JobHistogram,
    pub store_write: JobHistogram,
    pub store_read: JobHistogram,
    pub store_merge: JobHistogram,
}

impl Default for Durations {
    fn default() -> Self {
        // From 0.25 ms to 4 s.
        let [round, wal_write, store_write, store_read, store_merge] =
            [(); 5].map(|()| Histogram::new(exponential_buckets(0.000_25, 2.0, 15)));
        let [wal_write, store_write, store_read, store_merge] =
            [wal_write, store_write, store_read, store_merge].map(JobHistogram::new);
        Self { round, wal_write, store_write, store_read, store_merge }
    }
}

/// Returns the metrics in the OpenMetrics text format.
pub(super) fn encode_metrics(status: &RelayStatus, durations: &Durations) -> String {
    let mut root = Registry::default();
    if let Err(error) = register_process_metrics(root.sub_registry_with_prefix("process")) {
        tracing::debug!(%error, "cannot read the process's metrics");
    }
    let registry = root.sub_registry_with_prefix("ruvo");
    // A gauge, since parsers of the older text format reject the type `info`.
    let info = Family::<[(&str, String); 2], Gauge>::default();
    info.get_or_create(&[("node_id", status.node_id.to_string()), ("version", status.version.clone())]).set(1);
    registry.register("node_info", "The node's ID and version", info);
    register_gauges(registry, status);
    register_counters(registry, status);
    if let Some(push) = &status.push {
        register_push_metrics(registry.sub_registry_with_prefix("push"), push);
    }
    if let Some(sweeps) = &status.object_sweeps {
        register_sweep_metrics(registry.sub_registry_with_prefix("object"), sweeps);
    }
    let (controllers, shards): (Vec<_>, Vec<_>) =
        status.node.shards.iter().partition(|shard| shard.shard_id == CONTROLLER_SHARD_ID);
    let leads_controller = controllers.iter().any(|controller| controller.replica.is_leader);
    registry.register(
        "controller_leader",
        "1 if it leads the controller",
        ConstGauge::new(i64::from(leads_controller)),
    );
    register_shard_gauges(registry, &shards, status.disk_stall.is_some());
    for (name, help, histogram) in [
        ("round_duration_seconds", "The work of one round of the event loop", &durations.round),
        ("wal_write_duration_seconds", "One WAL append with its sync", &durations.wal_write.histogram),
        ("store_write_duration_seconds", "One checkpoint or other store commit", &durations.store_write.histogram),
        (
            "store_read_duration_seconds",
            "One read for a catch-up or a lagging replica",
            &durations.store_read.histogram,
        ),
        ("store_merge_duration_seconds", "One merge of runs, or a check for one", &durations.store_merge.histogram),
    ] {
        registry.register(name, help, histogram.clone());
    }
    super::stage_metrics::register_stage_metrics(registry, &status.node.stage_durations);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &root).expect("a String accepts every write");
    text
}

fn register_gauges(registry: &mut Registry, status: &RelayStatus) {
    let node = &status.node;
    let disk_space = status.disk_space.iter().flat_map(|space| {
        [
            ("disk_available_bytes", "The free space of the data directory's file system", space.available_bytes),
            ("disk_size_bytes", "The size of that file system", space.total_bytes),
        ]
    });
    let gauges = [
        ("ready", "1 if /readyz succeeds", status.describe_unreadiness().is_none().into()),
        ("disk_low", "1 if the disk lacks space, so shards that need this node refuse sends", node.is_disk_low.into()),
        ("disk_stalled", "1 if the disk does not complete a write", status.disk_stall.is_some().into()),
        ("missing_replicas", "Replicas that its map lists and that it lacks", node.missing_replica_count as u64),
        ("damaged_replicas", "Replicas in which a read has found damage", status.damaged_shards.len() as u64),
        (
            "history_conflict",
            "1 if it has met a history that conflicts with its own",
            status.has_history_conflict().into(),
        ),
        ("device_connections", "Device connections that this node serves", node.connection_count as u64),
        ("standby_connections", "Standby connections of other nodes' devices", node.standby_connection_count as u64),
        ("max_device_connections", "The connections above which it redirects", status.max_connection_count as u64),
        ("proxied_connections", "Device connections that it proxies", status.proxied_connection_count as u64),
        ("certificate_expiry_timestamp_seconds", "When its certificate expires", status.certificate.expires_at_s),
    ];
    for (name, help, value) in gauges.into_iter().chain(disk_space) {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let withdrawn = Family::<[(&str, String); 1], Gauge>::default();
    for reason in (WithdrawalReason::SlowDisk.into()..).map_while(|number: i32| WithdrawalReason::try_from(number).ok())
    {
        withdrawn.get_or_create(&[("reason", reason.to_string())]).set((node.withdrawal_reason == Some(reason)).into());
    }
    registry.register("withdrawn", "1 if the node is unfit to serve for this reason", withdrawn);
    let help = "The part of its load that other replicas carry because it is or was slow";
    registry.register("shed_ratio", help, ConstGauge::new(f64::from(node.shed_percent) / 100.0));
    let help = "The delay that it adds to each round of a send, for its CPU, disk or network";
    registry.register("queueing_delay_seconds", help, ConstGauge::new(node.queueing_delay_us as f64 / 1e6));
    let led_ranges = node.shards.iter().filter(|shard| shard.replica.is_leader).filter_map(|shard| shard.range);
    let led_hash_count = led_ranges.fold(0.0, |count, range| count + (range.last - range.first) as f64);
    let help = "The share of all account hashes that it leads. The cluster's sum is 1";
    registry.register("led_range_ratio", help, ConstGauge::new(led_hash_count / u64::MAX as f64));
}

fn register_counters(registry: &mut Registry, status: &RelayStatus) {
    let (node, replication, transport) = (&status.node.counters, &status.node.replication, &status.transport);
    for (name, help, value) in [
        ("logins", "Completed logins", node.login_count),
        ("takeovers", "Logins that made a standby connection the primary one", node.takeover_count),
        ("token_logins", "Logins with a token instead of a signature", node.token_login_count),
        ("evicted_connections", "Standby and silent connections closed at the limit", node.evicted_connection_count),
        ("shed_connections", "Redirected because the node was slow or withdrawn", node.shed_connection_count),
        ("accepted_sends", "Sends that consumed their sequence", node.accepted_send_count),
        ("queued_sends", "Sends that had to wait for admission", node.queued_send_count),
        ("refused_sends", "Retryable refusals of sends, except for a rate limit", node.refused_send_count),
        ("backlog_pages", "Pages of backlogs that were read to be forwarded", node.backlog_page_count),
        ("send_timeouts", "Timeouts of submitted sends", node.send_timeout_count),
        ("forward_timeouts", "Timeouts of batches for another shard", node.forward_timeout_count),
        ("forward_probes", "Probes behind late batches for another shard", node.forward_probe_count),
        ("loaded_records", "Records that other threads read for entries, logins and queries", node.loaded_record_count),
        ("blocking_reads", "Records that the event loop had to read from the store itself", node.blocking_read_count),
        ("merges", "Merges of runs, and steps of the migration from chunks", node.merge_count),
        ("apply_pauses", "Times that applying paused because the store was behind", node.apply_pause_count),
        ("requests", "Requests of devices, with a batch as one", node.request_count),
        ("received_device_bytes", "Bytes in the frames from devices", node.received_device_bytes),
        ("rate_limited", "Sends and requests that were refused for a rate limit", node.rate_limited_count),
        ("delivered_envelopes", "Envelopes written to devices", node.delivered_envelope_count),
        ("resyncs_required", "ResyncRequired messages", node.resync_required_count),
        ("won_elections", "Elections that a replica of this node won", replication.won_election_count),
        ("installed_snapshots", "Shards copied from another node", replication.installed_snapshot_count),
        ("wal_written_bytes", "Log entries written to the WAL", replication.wal_entry_bytes),
        ("hedges", "Log-only voters that were resumed because a full replica was late", replication.hedge_count),
        ("log_only_sent_bytes", "Log entries sent to log-only voters", replication.log_only_sent_bytes),
        ("accepted_device_sockets", "Accepted device sockets", transport.device_accept_count),
        ("rejected_device_sockets", "Closed for invalid input, a limit or a timeout", transport.device_rejection_count),
        ("established_peer_connections", "It grows while a link is unstable", transport.peer_connection_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_sweep_metrics(registry: &mut Registry, sweeps: &crate::SweepStatistics) {
    let failure_count = ConstGauge::new(sweeps.consecutive_failure_count as f64);
    registry.register("sweep_failures", "Failed sweeps since the last complete one", failure_count);
    registry.register("sweeps", "Complete sweeps of the object store", ConstCounter::new(sweeps.completed_count));
    registry.register("deleted_chunks", "Deleted by sweeps", ConstCounter::new(sweeps.deleted_chunk_count));
}

fn register_push_metrics(registry: &mut Registry, push: &ruvo_push::Statistics) {
    registry.register("waiting_wake_ups", "Wake-ups in the queue", ConstGauge::new(push.waiting_count as f64));
    let dropped_count = push.overflow_count + push.expired_count;
    for (name, help, value) in [
        ("delivered_wake_ups", "Accepted by the gateway", push.delivered_count),
        ("rejected_wake_ups", "Refused by the gateway, or for an invalid token", push.rejected_count),
        ("dropped_wake_ups", "Dropped from a full queue or at max_age", dropped_count),
        ("failed_requests", "Requests to the gateway that are retried", push.failed_request_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_shard_gauges(registry: &mut Registry, shards: &[&ShardStatus], is_disk_stalled: bool) {
    let mut register = |name: &str, help: &str, get_value: &dyn Fn(&ShardStatus) -> i64| {
        let family = Family::<[(&str, u32); 1], Gauge>::default();
        for shard in shards {
            family.get_or_create(&[("shard", shard.shard_id.0)]).set(get_value(shard));
        }
        registry.register(name, help, family);
    };
    register("shard_leader", "1 if this replica leads the shard", &|shard| shard.replica.is_leader.into());
    register("shard_available", "1 if this replica is current, has a leader and makes entries durable", &|shard| {
        (shard.is_available() && !is_disk_stalled).into()
    });
    register("shard_withdrawn", "1 if the shard continues without this replica", &|shard| shard.is_withdrawn.into());
    register("shard_suspended", "1 if the replica stores nothing because the disk is full", &|shard| {
        shard.replica.is_suspended.into()
    });
    register("shard_quorum", "The full replicas that the shard needs", &|shard| {
        (shard.voters.len() - shard.log_only_voter_count) as i64 / 2 + 1
    });
    register("shard_waiting", "1 if its recovery waits for another node or an operator", &|shard| {
        (shard.replica.waiting_for.is_some() || shard.replica.recovery_wait_reason.is_some()).into()
    });
    register("shard_unapplied_entries", "Committed log entries that it has not applied", &|shard| {
        shard.replica.commit_index.saturating_sub(shard.replica.applied_index) as i64
    });
    register("shard_outbox_operations", "Accepted sends that wait for other shards", &|shard| {
        shard.outbox_operation_count as i64
    });
    register("shard_backlog_bytes", "Accepted sends that wait in the store for stalled shards", &|shard| {
        shard.backlog_bytes as i64
    });
    register("shard_oldest_outbox_position", "It stays the same while a destination is stuck", &|shard| {
        shard.oldest_outbox_position.unwrap_or(0) as i64
    });
    register("shard_unstored_bytes", "The memory of changes that are not yet in the store", &|shard| {
        shard.unstored_bytes as i64
    });
}

/// The metrics that Prometheus's own client libraries export under these names.
fn register_process_metrics(registry: &mut Registry) -> procfs::ProcResult<()> {
    let process = Process::myself()?;
    let (stat, ticks_per_second) = (process.stat()?, procfs::ticks_per_second());
    let cpu_s = (stat.utime + stat.stime) as f64 / ticks_per_second as f64;
    registry.register("cpu_seconds", "User and system CPU time", ConstCounter::new(cpu_s));
    let mut register = |name, help, value: u64| registry.register(name, help, ConstGauge::new(value as f64));
    register("resident_memory_bytes", "Resident memory", stat.rss * procfs::page_size());
    register("start_time_seconds", "When it started", procfs::boot_time_secs()? + stat.starttime / ticks_per_second);
    register("open_fds", "Open file descriptors", process.fd_count()? as u64);
    if let LimitValue::Value(limit) = process.limits()?.max_open_files.soft_limit {
        register("max_fds", "The limit of open file descriptors", limit);
    }
    Ok(())
}

//! The node's thread: it feeds each round of input to the [`Node`].

use std::sync::mpsc;
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::Histogram;
use ruvo_node::{JobResult, Node, NodeError, ShardStatus};
use ruvo_protocol::{DeviceAddress, Now, ShardId};
use ruvo_push::Dispatcher;
use ruvo_replication::LogSuffix;
use ruvo_storage::{DiskSpace, Job, JobQueue, StorageError};
use serde::Serialize;
use serde_json::Value;

use crate::RelayError;
use crate::admin::{AdminRequest, AdminResponse, CertificateStatus, RelayStatus, RestartReservations};
use crate::disk_watchdog::DiskWatchdog;
use crate::monitoring::MIN_LOGGED_DELAY;
use crate::object_store::{SweepRequest, SweepStatistics};
use crate::reloadable::Reloadable;
use crate::runtime::RelayRuntime;
use crate::transport::{DeviceEvent, PeerEvent, TransportEvents, list_peer_addresses};

/// The time that a node has to hand over its leaderships after SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// A message from another thread.
pub(crate) enum ControlMessage {
    Admin(AdminRequest, mpsc::Sender<AdminResponse>),
    GetStatus(tokio::sync::oneshot::Sender<RelayStatus>),
    CopyLogSuffix(ShardId, mpsc::Sender<Option<LogSuffix>>),
    /// Whether a backup of the shard has found damage.
    ReplicaDamage(ShardId, bool),
    DiskSpace(DiskSpace),
    StoreSize(u64),
    ProbeFailed(StorageError),
    InvalidPushToken(DeviceAddress, String),
    Sweep(SweepRequest),
    Shutdown,
    /// Ends the process with [`RelayError::LoadRequired`].
    LoadRequired,
}

pub(crate) struct EventLoop {
    pub node: Node,
    pub runtime: RelayRuntime,
    pub control_receiver: mpsc::Receiver<ControlMessage>,
    pub shutdown_deadline: Option<Instant>,
    /// Whether the shutdown waits only for [`Node::finish_shutdown`].
    pub is_exiting: bool,
    pub is_load_required: bool,
    pub max_drain_duration: Duration,
    pub max_connection_count: usize,
    pub certificate: Reloadable<CertificateStatus>,
    pub sweep_statistics: Option<Reloadable<SweepStatistics>>,
    pub disk_space: Option<DiskSpace>,
    pub disk_watchdog: DiskWatchdog,
    pub restart_reservations: RestartReservations,
    pub round_durations: Histogram,
}

impl EventLoop {
    /// Runs rounds until the shutdown ends or the node fails.
    pub fn run(&mut self) -> Result<(), RelayError> {
        let mut events = TransportEvents::default();
        let (mut now, mut read_time) = (Now::read_system_clocks(), Duration::ZERO);
        let mut needs_full_round = true;
        loop {
            match needs_full_round || self.shutdown_deadline.is_some() {
                true => self.node.run_round(&mut self.runtime, now)?,
                false => self.node.run_replication_round(&mut self.runtime, now)?,
            }
            self.runtime.transport.set_input_deadline(self.node.find_input_deadline());
            self.runtime.transport.flush();
            if self.is_load_required {
                return Err(RelayError::LoadRequired);
            }
            if self.node.is_removed() {
                self.begin_shutdown("the node was removed from the cluster", now);
            }
            let round_time = now.instant.elapsed();
            self.node
                .record_round_time((read_time + round_time).max(self.runtime.transport.devices.measure_write_lag()));
            self.round_durations.observe(round_time.as_secs_f64());
            let mut handover_deadline = self.shutdown_deadline.filter(|_| !self.node.is_draining());
            let is_drained = self.node.is_drained() && self.count_proxied_connections() == 0;
            let is_overdue = handover_deadline.take_if(|deadline| *deadline <= now.instant).is_some();
            self.is_exiting |= is_drained || is_overdue;
            if self.is_exiting && self.node.finish_shutdown() {
                self.runtime.transport.peers.recall_links();
                self.runtime.transport.devices.wait_for_writes();
                return Ok(());
            }
            let node_deadline = self.node.poll_timeout();
            let deadline = handover_deadline.map_or(node_deadline, |deadline| deadline.min(node_deadline));
            self.runtime.transport.poller.pause_end = self.node.find_pause_end();
            let pause_end = self.runtime.transport.end_round(Some(deadline));
            while let Some(result) = self.runtime.jobs.wait_for_result(pause_end) {
                self.node.acknowledge_job(result, &mut self.runtime, now)?;
            }
            let woken_at = self.runtime.transport.receive(Some(deadline), &mut events).map_err(RelayError::Runtime)?;
            let previous_round = std::mem::replace(&mut now, Now::read_system_clocks());
            read_time = now.instant - woken_at;
            let interval = now.instant - previous_round.instant;
            if interval >= MIN_LOGGED_DELAY {
                tracing::warn!(?interval, ?round_time, "the event loop was delayed");
            }
            needs_full_round = self.handle_inputs(&mut events, now);
        }
    }

    /// Returns whether there were other inputs than peers' frames and jobs' results.
    fn handle_inputs(&mut self, events: &mut TransportEvents, now: Now) -> bool {
        let mut has_other_input =
            !events.devices.is_empty() || events.peers.iter().any(|(_, event)| !matches!(event, PeerEvent::Frame(_)));
        while let Some(result) = self.runtime.jobs.poll_result() {
            self.node.handle_job_result(result, now);
        }
        for (node_id, event) in events.peers.drain(..) {
            match event {
                PeerEvent::Connected => self.node.handle_peer_connected(node_id, now),
                PeerEvent::Frame(frame) => self.node.handle_peer_frame(node_id, frame, now),
                PeerEvent::Disconnected => self.node.handle_peer_disconnected(node_id, now),
            }
        }
        self.runtime
            .transport
            .peers
            .take_progressing_peers()
            .into_iter()
            .for_each(|node_id| self.node.handle_peer_progress(node_id));
        self.node.prefetch_connections(events.devices.iter().map(|&(connection_id, _)| connection_id));
        for (connection_id, event) in events.devices.drain(..) {
            match event {
                DeviceEvent::Connected => self.node.handle_device_connected(connection_id, now),
                DeviceEvent::Frame(frame) => self.node.handle_device_frame(connection_id, frame, now),
                DeviceEvent::Decoded(frame) => self.node.handle_decoded_frame(connection_id, frame, now),
                DeviceEvent::Blocked => self.node.handle_device_blocked(connection_id),
                DeviceEvent::Drained => self.node.handle_device_drained(connection_id),
                DeviceEvent::Closed => self.node.handle_device_closed(connection_id),
            }
        }
        while let Ok(message) = self.control_receiver.try_recv() {
            has_other_input = true;
            match message {
                ControlMessage::Admin(AdminRequest::InspectAccount { account_id }, sender) => {
                    let job = self.node.inspect_account(account_id);
                    self.start_admin_job(job, sender);
                }
                ControlMessage::Admin(AdminRequest::TraceSends { trace_id }, sender) => {
                    let job = self.node.trace_sends(trace_id);
                    self.start_admin_job(job, sender);
                }
                // Sending fails only if the admin connection has timed out.
                ControlMessage::Admin(request, sender) => drop(sender.send(self.handle_admin_request(&request, now))),
                ControlMessage::GetStatus(sender) => drop(sender.send(self.build_status())),
                ControlMessage::CopyLogSuffix(shard_id, sender) => {
                    drop(sender.send(self.node.copy_log_suffix(shard_id)))
                }
                ControlMessage::ReplicaDamage(shard_id, is_damaged) => {
                    self.node.set_replica_damaged(shard_id, is_damaged)
                }
                ControlMessage::DiskSpace(space) => {
                    self.disk_space = Some(space);
                    self.node.handle_disk_space(space.available_bytes, space.total_bytes)
                }
                ControlMessage::StoreSize(stored_bytes) => self.node.handle_store_size(stored_bytes),
                ControlMessage::ProbeFailed(error) => self.node.handle_job_result(Err(error), now),
                ControlMessage::InvalidPushToken(device, token) => {
                    self.node.handle_invalid_push_token(device, token, now)
                }
                ControlMessage::Sweep(request) => request.answer(&mut self.node, now),
                ControlMessage::LoadRequired => self.is_load_required = self.shutdown_deadline.is_none(),
                ControlMessage::Shutdown => self.begin_shutdown("a signal", now),
            }
        }
        has_other_input
    }

    fn begin_shutdown(&mut self, cause: &str, now: Now) {
        if self.shutdown_deadline.is_none() {
            tracing::info!(cause, "shutting down");
            self.shutdown_deadline = Some(now.instant + SHUTDOWN_TIMEOUT);
            self.node.begin_shutdown();
            if let Some(ingress) = &self.runtime.transport.devices.ingress {
                ingress.begin_drain(self.max_drain_duration);
            }
        }
    }

    fn handle_admin_request(&mut self, request: &AdminRequest, now: Now) -> AdminResponse {
        let result = match *request {
            AdminRequest::GetStatus | AdminRequest::GetUsage => serde_json::to_value(self.build_status()),
            // The connection's thread has read the files.
            AdminRequest::ReloadCertificates => serde_json::to_value(&*self.certificate.load()),
            AdminRequest::GetMapDelta { base_version } => {
                serde_json::to_value(self.node.cluster_map().build_operator_delta(base_version))
            }
            AdminRequest::ChangeCluster { ref command } => {
                Ok(self.node.change_cluster(command, now).map_err(|error| error.to_string())?.into())
            }
            AdminRequest::InspectShard { shard_id } => serde_json::to_value(self.find_shard_status(shard_id)?),
            AdminRequest::InspectHistory { shard_id, position } => {
                let history = self.node.inspect_history(shard_id, position);
                serde_json::to_value(history.ok_or_else(|| format!("this node has no history of shard {shard_id}"))?)
            }
            AdminRequest::InspectAccount { .. } | AdminRequest::TraceSends { .. } => {
                unreachable!("a job answers {request:?}")
            }
            AdminRequest::SetAccountState { change } => {
                self.node.submit_account_state(change, now);
                Ok(true.into())
            }
            // That command would expect the recovery to supersede the shard's children.
            AdminRequest::RecoverShard { scope: None, dry_run: false, .. } => {
                return Err("the request has no scope, so it is from an earlier release; upgrade `ruvo`".to_owned());
            }
            AdminRequest::RecoverShard { shard_id, scope, dry_run } => serde_json::to_value(
                self.node
                    .force_recovery(shard_id, scope.unwrap_or_default(), dry_run, now)
                    .map_err(|error| error.to_string())?,
            ),
            AdminRequest::DiscardHistory { ref shard_ids, .. } => {
                serde_json::to_value(self.node.discard_conflicting_history(shard_ids))
            }
            AdminRequest::RebuildReplica { shard_id } => {
                if !self.node.list_damaged_replicas().contains(&shard_id) {
                    return Err(format!("no read has found damage in its replica of shard {shard_id}"));
                }
                self.node.rebuild_replica(shard_id);
                Ok(Value::Null)
            }
            AdminRequest::RequestCheckpoint { shard_id } => {
                self.find_shard_status(shard_id)?;
                self.node.request_checkpoint(shard_id);
                Ok(Value::Null)
            }
            AdminRequest::ReserveRestart { reservation_id, duration } => {
                self.restart_reservations.set_duration(reservation_id, duration, now.instant);
                Ok(Value::Null)
            }
            // The connection's thread probes these addresses.
            AdminRequest::ProbePeers { ref node_ids } => {
                let mut addresses = list_peer_addresses(
                    self.runtime.node_id,
                    self.node.cluster_map(),
                    &self.runtime.peer_address_overrides,
                );
                addresses.retain(|node_id, _| node_ids.contains(node_id));
                serde_json::to_value(addresses)
            }
            // The connection's thread streams the backup from a snapshot of the store.
            AdminRequest::Backup { shard_id, .. } => self.find_shard_status(shard_id).map(|_| Ok(Value::Null))?,
        };
        result.map_err(|error| error.to_string())
    }

    /// Sends the result of `job` to `sender`. Corruption ends the node as at any other read, since the store has marked the disk.
    fn start_admin_job<T: Serialize + 'static>(
        &self,
        job: Result<Job<T>, NodeError>,
        sender: mpsc::Sender<AdminResponse>,
    ) {
        self.runtime.jobs.submit(Job::new(JobQueue::StoreRead, move || {
            let result = job.and_then(|job| Ok(job.run()?));
            let value = result.as_ref().map_err(NodeError::to_string);
            _ = sender.send(value.and_then(|value| serde_json::to_value(value).map_err(|error| error.to_string())));
            match result {
                Err(NodeError::Storage(error @ StorageError::Corrupt { .. })) => Err(error),
                _ => Ok(JobResult::UNUSED),
            }
        }));
    }

    fn build_status(&self) -> RelayStatus {
        RelayStatus {
            node_id: self.runtime.node_id,
            pid: std::process::id(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            is_shutting_down: self.shutdown_deadline.is_some(),
            is_restart_reserved: self.restart_reservations.is_reserved(Instant::now()),
            max_connection_count: self.max_connection_count,
            proxied_connection_count: self.count_proxied_connections(),
            disk_space: self.disk_space,
            disk_stall: self.disk_watchdog.find_stall(Instant::now()),
            certificate: CertificateStatus::clone(&self.certificate.load()),
            damaged_shards: self.node.list_damaged_replicas(),
            node: self.node.status(),
            transport: self.runtime.transport.load_counters(),
            push: self.runtime.push.as_ref().map(Dispatcher::get_statistics),
            object_sweeps: self.sweep_statistics.as_ref().map(|statistics| *statistics.load()),
        }
    }

    fn count_proxied_connections(&self) -> usize {
        self.runtime.transport.devices.ingress.as_ref().map_or(0, |ingress| ingress.proxied_connection_count())
    }

    fn find_shard_status(&self, shard_id: ShardId) -> Result<ShardStatus, String> {
        let status = self.node.status().shards.into_iter().find(|shard| shard.shard_id == shard_id);
        status.ok_or_else(|| format!("this node has no replica of shard {shard_id}"))
    }
}

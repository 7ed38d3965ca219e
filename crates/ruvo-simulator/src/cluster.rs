//! The nodes and the network: what a runtime does for a node, with hooks for faults.

mod cpu;
mod device_network;
mod durability;
mod fault_point;
mod host;
mod membership;
mod peer_network;
mod replica_monitor;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ruvo_node::{AccountStatus, ConnectionId, Effect, JobResult, Node, NodeError};
use ruvo_protocol::{AccountId, NodeId};
use ruvo_replication::OpenError;
use ruvo_storage::{DiskCondition, Job, SimulatedDisk, Storage};

pub use self::cpu::Cpu;
use self::device_network::DeviceLink;
pub use self::device_network::{Role, Segment};
use self::durability::DurabilityOracle;
pub use self::durability::{Damage, ReplicaView, Risk};
pub use self::fault_point::FaultPoint;
pub use self::host::{CpuQuota, Host, Input, TOTAL_DISK_BYTES, Work, read_correct_wall_time_ms};
pub use self::membership::Membership;
use self::peer_network::PeerLink;
use self::replica_monitor::ReplicaMonitor;
use crate::scenario::{Scenario, Severity};
use crate::scheduler::{Scheduler, Time};
use crate::{CheckResult, ensure};

pub enum ClusterTask {
    /// Starts the node, unless it runs.
    Start(NodeId),
    RunRound(NodeId),
    /// A round on a modeled CPU has reached these effects.
    ExecuteEffects {
        node_id: NodeId,
        generation: u64,
        effects: Vec<Effect>,
    },
    RunJob {
        node_id: NodeId,
        generation: u64,
        job: Job<JobResult>,
        end_time: Time,
    },
    FinishJob {
        node_id: NodeId,
        generation: u64,
        result: Input,
    },
    /// The peers of a process that has ended notice it.
    NoticeExit {
        node_id: NodeId,
        generation: u64,
    },
    ConnectPeers(NodeId, NodeId),
    /// A frame from the first node to the second has been unanswered for the transport's timeout.
    TimeOutPeer(NodeId, NodeId),
    ReceiveFromPeer {
        from: NodeId,
        to: NodeId,
    },
    ReceiveLateFrame {
        from: NodeId,
        to: NodeId,
        frame: Bytes,
    },
    ReceiveFromDevice(ConnectionId),
}

/// Something that the fault injector must handle before the next task.
#[derive(Clone, Copy)]
pub enum Interruption {
    /// The node has reached the armed fault point.
    PointReached(NodeId),
    /// The node has completed a clean shutdown.
    ShutDown(NodeId),
    /// The node has exited after an injected storage error.
    Exited(NodeId),
}

pub struct Cluster {
    scenario: Rc<Scenario>,
    /// By node ID.
    pub hosts: Vec<Host>,
    /// By the node IDs of the sender and the receiver.
    peer_links: BTreeMap<(NodeId, NodeId), PeerLink>,
    /// What distance adds to `peer_latency` in each direction, by the zones of both nodes in ascending order.
    pub zone_delays: BTreeMap<[String; 2], Duration>,
    /// By connection ID.
    device_links: Vec<DeviceLink>,
    /// The current connection of each device.
    device_connections: BTreeMap<(usize, Role), ConnectionId>,
    /// By node ID: the partitions that hold the traffic between the node and all devices.
    pub device_partition_counts: Vec<u32>,
    /// The probability that a frame between nodes is lost, duplicated or reordered.
    pub frame_fault_probability: f64,
    /// The point at which the next node to reach it is interrupted, and whether that fault ends its process.
    pub armed_point: Option<(FaultPoint, bool)>,
    pub interruptions: VecDeque<Interruption>,
    monitor: ReplicaMonitor,
    first_bootstrap_id: Option<u64>,
    pub oracle: DurabilityOracle,
}

impl Cluster {
    /// Bootstraps every node and schedules its start.
    pub fn bootstrap(scenario: Rc<Scenario>, scheduler: &mut Scheduler) -> Self {
        let mut hosts = Vec::new();
        for node_id in scenario.list_node_ids() {
            let disk = SimulatedDisk::new(scheduler.random.draw_nonzero());
            hosts.push(Host::new(
                scenario.draw_node_config(node_id, &mut scheduler.random),
                disk,
                scenario.disk_latency,
            ));
            let delay = scheduler.random.draw_millis(1..=100);
            scheduler.schedule_after(delay, ClusterTask::Start(node_id));
        }
        Self {
            oracle: DurabilityOracle::new(&scenario.cluster_map, hosts.len(), scenario.severity.may_lose_data()),
            scenario,
            peer_links: BTreeMap::new(),
            zone_delays: BTreeMap::new(),
            device_links: Vec::new(),
            device_connections: BTreeMap::new(),
            device_partition_counts: vec![0; hosts.len()],
            frame_fault_probability: 0.0,
            armed_point: None,
            interruptions: VecDeque::new(),
            first_bootstrap_id: None,
            monitor: ReplicaMonitor::default(),
            hosts,
        }
    }

    pub fn get_host(&mut self, node_id: NodeId) -> &mut Host {
        &mut self.hosts[node_id.0 as usize]
    }

    pub fn run_task(&mut self, task: ClusterTask, scheduler: &mut Scheduler) -> CheckResult {
        match task {
            ClusterTask::Start(node_id) => return self.start_node(node_id, scheduler),
            ClusterTask::RunRound(node_id) => return self.run_round(node_id, scheduler),
            ClusterTask::ExecuteEffects { node_id, generation, effects } => {
                if self.is_running(node_id, generation) {
                    return self.execute_effects(node_id, effects, scheduler);
                }
            }
            ClusterTask::RunJob { node_id, generation, job, end_time } => {
                if self.is_running(node_id, generation) {
                    self.start_job(node_id, job, end_time, scheduler);
                }
            }
            ClusterTask::FinishJob { node_id, generation, result } => {
                if self.is_running(node_id, generation) {
                    self.get_host(node_id).push_input(result, scheduler);
                }
            }
            ClusterTask::NoticeExit { node_id, generation } => {
                if self.get_host(node_id).generation == generation {
                    self.reset_peer_connections(node_id, scheduler);
                }
            }
            ClusterTask::ConnectPeers(first, second) => self.finish_peer_connect(first, second, scheduler),
            ClusterTask::TimeOutPeer(from, to) => self.time_out_peer(from, to, scheduler),
            ClusterTask::ReceiveFromPeer { from, to } => self.receive_from_peer(from, to, scheduler),
            ClusterTask::ReceiveLateFrame { from, to, frame } => self.receive_late_frame(from, to, frame, scheduler),
            ClusterTask::ReceiveFromDevice(connection_id) => self.receive_from_device(connection_id, scheduler),
        }
        Ok(())
    }

    /// Ends the node's process. If `is_silent`, no connection is closed: the other ends have to find out.
    pub fn stop_node(&mut self, node_id: NodeId, is_silent: bool, scheduler: &mut Scheduler) {
        let host = self.get_host(node_id);
        host.disk.crash_process();
        host.may_fail = false;
        let Some(process) = host.process.take() else { return };
        add_node_counters(&process.node, scheduler);
        let delay = if is_silent {
            scheduler.random.draw_millis(500..=10_000)
        } else {
            scheduler.random.draw_micros(50..=5_000)
        };
        scheduler.schedule_after(delay, ClusterTask::NoticeExit { node_id, generation: host.generation });
        self.drop_device_connections(node_id, is_silent, scheduler);
        self.oracle.record_stop(node_id);
    }

    /// Runs the jobs that have waited for the node's blocked disk.
    pub fn unblock_disk(&mut self, node_id: NodeId, scheduler: &mut Scheduler) {
        let host = self.get_host(node_id);
        host.blocked_queues = &[];
        let Some(process) = &mut host.process else { return };
        for (job, end_time) in std::mem::take(&mut process.blocked_jobs) {
            self.start_job(node_id, job, end_time, scheduler);
        }
    }

    /// Reboots both nodes with each other's disks.
    pub fn exchange_disks(&mut self, node_ids: [NodeId; 2], scheduler: &mut Scheduler) {
        let images = node_ids.map(|node_id| {
            self.stop_node(node_id, false, scheduler);
            self.get_host(node_id).reboot();
            self.get_host(node_id).disk.save_image()
        });
        for (node_id, image) in node_ids.into_iter().zip(images.iter().rev()) {
            let host = self.get_host(node_id);
            host.disk.restore_image(image);
            host.has_foreign_disk = !host.has_foreign_disk;
            scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(node_id));
        }
    }

    /// Tells the oracle which nodes a fault may have kept from answering the surveys of damaged disks for `duration`.
    pub fn record_silences(&mut self, duration: Duration) {
        let is_cut = |from, to| self.peer_links.get(&(from, to)).is_some_and(|link| link.partition_count > 0);
        let is_silent = |host: &&Host| {
            let mut damaged_ids = self.hosts.iter().filter(|it| it.has_lost_data).map(Host::node_id);
            host.process.as_ref().is_none_or(|process| process.is_paused)
                || !host.blocked_queues.is_empty()
                || host.disk_latency > self.scenario.disk_latency
                || host.cpu_quota.is_some()
                || self.frame_fault_probability > 0.0
                || damaged_ids.any(|id| is_cut(id, host.node_id()) || is_cut(host.node_id(), id))
        };
        let silent_ids = Vec::from_iter(self.hosts.iter().filter(is_silent).map(Host::node_id));
        self.oracle.record_silence(&silent_ids, duration);
    }

    /// Ends the risk of each range that has one history again.
    pub fn update_risks(&mut self, now: Time) {
        for host in self.hosts.iter().filter(|host| host.membership == Membership::Removed) {
            // The relay exits once its map has removed it, and is never started again.
            if host.process.as_ref().is_none_or(|process| process.node.is_removed()) {
                self.oracle.clear_views(host.node_id());
            }
        }
        let has_one_bootstrap = self.is_connected() && self.find_newest_map().is_some_and(|map| self.is_trusted(map));
        let members = self.hosts.iter().filter(|host| host.membership == Membership::Member);
        let maps = Vec::from_iter(members.clone().flat_map(|host| &host.process).map(|it| it.node.cluster_map()));
        self.oracle.update_risks(&members.map(Host::node_id).collect::<Vec<_>>(), &maps, has_one_bootstrap, now);
    }

    pub fn get_severity(&self) -> Severity {
        self.scenario.severity
    }

    /// Describes a range that is still at risk, or a running node that is unaware of its removal, if there is one.
    pub fn find_remnant(&self) -> Option<String> {
        if self.oracle.list_risks().any(|risk| risk.loss_time == Some(Time::MAX)) {
            return Some("the end of a range's risk".to_owned());
        }
        let map = self.find_newest_map()?;
        let removed_nodes = map.nodes.iter().filter(|node| !map.has_member(node.node_id));
        let mut processes = removed_nodes.flat_map(|node| &self.hosts[node.node_id.0 as usize].process);
        let process = processes.find(|process| !process.node.is_removed())?;
        Some(format!("the exit of the removed node {}", process.node.status().node_id))
    }

    /// Describes a node that is not ready or has operations to forward, or a change in progress, if there is one.
    pub fn find_busy_node(&self) -> Option<String> {
        let mut members = self.hosts.iter().filter(|host| host.membership == Membership::Member);
        let busy_node = members.find_map(|host| {
            let Some(process) = &host.process else { return Some(format!("the start of node {}", host.node_id())) };
            let status = process.node.status();
            let busy_shard = status.shards.iter().find(|shard| {
                !shard.replica.is_current || shard.replica.leader.is_none() || shard.outbox_operation_count > 0
            });
            if let Some(conflict) = status.bootstrap_conflict {
                return Some(format!("the end of {conflict:?} on node {}", host.node_id()));
            }
            (!status.ready || busy_shard.is_some()).then(|| format!("node {}: {busy_shard:?}", host.node_id()))
        });
        busy_node.or_else(|| self.find_unfinished_change())
    }

    /// Returns the epoch of the home shard of `account_id`. Every node must be ready.
    pub fn find_epoch(&self, account_id: AccountId) -> u64 {
        let shard = self.find_newest_map().expect("every node runs").find_shard(account_id.shard_hash());
        let process = self.hosts[shard.replicas[0].0 as usize].process.as_ref().expect("every node runs");
        let statuses = process.node.status().shards;
        statuses.iter().find(|status| status.shard_id == shard.shard_id).expect("the node has a replica").epoch
    }

    /// Returns the account as each running replica has it, unless reading it fails on a damaged disk.
    pub fn inspect_replicas(&mut self, account_id: AccountId) -> Vec<AccountStatus> {
        let members = self.hosts.iter_mut().filter(|host| host.membership == Membership::Member);
        let processes = members.flat_map(|host| &mut host.process);
        processes.filter_map(|process| process.node.inspect_account(account_id).ok()?.run().ok()?).collect()
    }

    pub fn collect_counters(&mut self, scheduler: &mut Scheduler) {
        if let Some(map) = self.find_newest_map() {
            scheduler.add_count("splits", (map.shards.len() - self.scenario.cluster_map.shards.len()) as u64);
            scheduler.add_count("retired_shard_ids", map.shards.iter().map(|it| it.retired_ids.len() as u64).sum());
        }
        for risk in self.oracle.list_risks().filter(|_| self.scenario.severity.may_lose_data()) {
            let name = match risk.loss_time {
                None => "ranges.kept_majority",
                Some(_) if !risk.has_lost_majority() => "ranges.kept_majority_beside_outdated_quorum",
                Some(_) if risk.is_undetectable => "ranges.lost_majority_undetectably",
                Some(_) => "ranges.lost_majority",
            };
            scheduler.add_count(name, 1);
        }
        scheduler.add_count("added_voters", self.monitor.added_voter_count);
        self.hosts
            .iter()
            .flat_map(|host| &host.process)
            .for_each(|process| add_node_counters(&process.node, scheduler));
    }

    fn is_running(&mut self, node_id: NodeId, generation: u64) -> bool {
        let host = self.get_host(node_id);
        host.process.is_some() && host.generation == generation
    }

    fn start_job(&mut self, node_id: NodeId, job: Job<JobResult>, end_time: Time, scheduler: &mut Scheduler) {
        let host = self.get_host(node_id);
        let generation = host.generation;
        if let Some(process) = host.process.as_mut().filter(|_| host.blocked_queues.contains(&job.queue)) {
            scheduler.add_count("blocked_jobs", 1);
            return process.blocked_jobs.push((job, end_time));
        }
        let (queue, previous_read_count) = (job.queue, host.disk.read_count());
        let result = Input::JobResult(Box::new(self.run_job(node_id, job, scheduler)));
        let host = self.get_host(node_id);
        let end_time = end_time + host.compute_read_time(queue, host.disk.read_count() - previous_read_count);
        scheduler.schedule_at(end_time, ClusterTask::FinishJob { node_id, generation, result });
    }

    fn reset_peer_connections(&mut self, node_id: NodeId, scheduler: &mut Scheduler) {
        let links = self.peer_links.range((node_id, NodeId(0))..=(node_id, NodeId(u32::MAX)));
        for peer_id in links.map(|(&(_, peer_id), _)| peer_id).collect::<Vec<_>>() {
            self.reset_peer_connection(node_id, peer_id, scheduler);
        }
    }

    fn start_node(&mut self, node_id: NodeId, scheduler: &mut Scheduler) -> CheckResult {
        let host = self.get_host(node_id);
        if host.process.is_some() || host.is_absent || host.membership != Membership::Member {
            return Ok(());
        }
        let _span = tracing::error_span!("node", id = node_id.0).entered();
        self.reset_peer_connections(node_id, scheduler);
        self.prepare_disk_interruption(node_id, FaultPoint::DuringStart, 12, scheduler);
        let host = self.get_host(node_id);
        let foreign_image = host.has_foreign_disk.then(|| host.disk.save_image());
        let storage = host.open_disk();
        let condition = storage.as_ref().ok().map(Storage::condition);
        let had_hidden_damage = host.has_hidden_damage;
        condition.into_iter().try_for_each(|condition| host.check_disk_condition(condition))?;
        let result = storage.map_err(NodeError::from).and_then(|storage| host.start_process(storage, scheduler));
        ensure!(
            foreign_image.is_none_or(|image| result.is_err() && image == host.disk.save_image()),
            "node {node_id} has used the disk of another node"
        );
        let is_rollback_undetected = host.has_unchecked_rollback && condition.is_some_and(|it| !it.is_data_lost());
        host.has_unchecked_rollback &= result.is_err();
        if is_rollback_undetected {
            self.oracle.record_undetected_rollback(node_id, condition == Some(DiskCondition::Current));
        } else if had_hidden_damage {
            self.oracle.record_damage(node_id, Damage::Empty, Vec::new());
        }
        result.or_else(|error| self.handle_exit(node_id, &error))
    }

    fn run_round(&mut self, node_id: NodeId, scheduler: &mut Scheduler) -> CheckResult {
        let _span = tracing::error_span!("node", id = node_id.0).entered();
        let started_at = Instant::now();
        let mut effects = Vec::new();
        let previous_read_count = self.get_host(node_id).disk.read_count();
        let result = self.get_host(node_id).run_round(&mut effects, scheduler);
        let read_count = self.get_host(node_id).disk.read_count() - previous_read_count;
        ensure!(read_count == 0, "a round of node {node_id} read the disk {read_count} times");
        self.get_host(node_id).work.real_duration += started_at.elapsed();
        self.execute_effects(node_id, effects, scheduler)?;
        match result {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) => return self.handle_exit(node_id, &error),
        }
        let process = self.get_host(node_id).process.as_mut().filter(|process| process.is_shutting_down);
        if process.is_some_and(|it| it.node.status().leader_count == 0 && it.node.finish_shutdown()) {
            self.interruptions.push_back(Interruption::ShutDown(node_id));
        }
        // A status takes time in proportion to the map, and the large clusters have no faults.
        if self.scenario.has_default_limits { Ok(()) } else { self.monitor_replicas(node_id) }
    }

    fn execute_effects(&mut self, node_id: NodeId, effects: Vec<Effect>, scheduler: &mut Scheduler) -> CheckResult {
        for effect in effects {
            let ends_process = self.intercept_effect(node_id, &effect);
            if ends_process && scheduler.random.draw_bool(0.5) {
                break;
            }
            match effect {
                Effect::SendToDevice { connection_id, frame } => self.send_to_device(connection_id, frame, scheduler),
                Effect::DeviceLoggedIn { .. } => {}
                Effect::CloseDevice { connection_id } => self.close_connection_at_node(connection_id, scheduler),
                Effect::SendToPeer { node_id: to, frame } => {
                    ensure!(to != node_id, "node {node_id} sent a frame to itself");
                    let work = &mut self.get_host(node_id).work;
                    (work.frame_count, work.frame_bytes) =
                        (work.frame_count + 1, work.frame_bytes + frame.len() as u64);
                    self.send_to_peer(node_id, to, frame, scheduler);
                }
                Effect::RefusePeer { node_id: peer_id } => {
                    return Err(format!("node {node_id} refused node {peer_id}"));
                }
                Effect::UpdatePeers => self.update_persistent_peers(node_id, scheduler),
                Effect::WakeDevice(wake_up) if scheduler.random.draw_bool(0.1) => {
                    scheduler.add_count("invalid_push_tokens", 1);
                    let input = Input::InvalidPushToken(wake_up.device, wake_up.token.to_string());
                    self.get_host(node_id).push_input(input, scheduler);
                }
                Effect::WakeDevice(_) | Effect::CancelWakeUp { .. } | Effect::ReplacePushToken { .. } => {}
                Effect::RunJob(job) => self.get_host(node_id).submit_job(job, scheduler),
            }
            if ends_process {
                break;
            }
        }
        Ok(())
    }

    fn handle_exit(&mut self, node_id: NodeId, error: &NodeError) -> CheckResult {
        tracing::debug!(%error, "exited");
        if matches!(error, NodeError::HistoryDiscarded) {
            self.get_host(node_id).has_lost_data = true;
            self.oracle.record_discard(node_id)?;
        }
        if matches!(error, NodeError::RemovedNode { .. }) {
            self.get_host(node_id).membership = Membership::Removed;
        }
        // The error tells the operator to move the data directory away.
        let is_from_other_bootstrap =
            matches!(error, NodeError::OtherBootstrap) && self.scenario.severity.may_lose_data();
        if is_from_other_bootstrap {
            self.get_host(node_id).wipe_disk();
            self.oracle.record_discard(node_id)?;
        }
        let host = self.get_host(node_id);
        let is_explained = matches!(error, NodeError::Storage(_) | NodeError::Replication(OpenError::Storage(_)))
            && (host.may_fail || host.has_hidden_damage);
        ensure!(
            is_explained
                || is_from_other_bootstrap
                || host.has_foreign_disk
                || matches!(error, NodeError::RemovedNode { .. } | NodeError::HistoryDiscarded),
            "node {node_id} exited without cause: {error}"
        );
        self.interruptions.push_back(Interruption::Exited(node_id));
        Ok(())
    }
}

fn add_node_counters(node: &Node, scheduler: &mut Scheduler) {
    let status = node.status();
    scheduler.add_count("relayed_messages", status.counters.relayed_message_count);
    scheduler.add_count("merges", status.counters.merge_count);
    scheduler.add_count("backlog_pages", status.counters.backlog_page_count);
    scheduler.add_count("takeovers", status.counters.takeover_count);
    scheduler.add_count("token_logins", status.counters.token_login_count);
    let counters = status.replication;
    scheduler.add_count("elections", counters.won_election_count);
    scheduler.add_count("snapshots", counters.installed_snapshot_count);
    scheduler.add_count("wal_appends", counters.wal_append_count);
}

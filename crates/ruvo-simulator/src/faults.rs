//! Injects faults.
//!
//! Any number of nodes may crash, reboot, pause or be cut off, and one per seed may have a wrong clock. The scenario's
//! [`Severity`] limits the damage to disks.

use std::rc::Rc;
use std::time::Duration;

use ruvo_protocol::NodeId;
use ruvo_storage::DiskImage;

use crate::cluster::{Cluster, ClusterTask, FaultPoint, Input, Interruption, Membership};
use crate::scenario::{Scenario, Severity};
use crate::scheduler::{Scheduler, Time};

/// How long a node may take to shut down before it is killed, as in the relay.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
/// Once the faults stop, disks are at least this fast. With the smallest limits, a backlog takes thousands of writes.
const FINAL_DISK_LATENCY: Duration = Duration::from_micros(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    /// Kills a majority of the controller's replicas.
    KillController,
    /// Hands over leaderships first.
    Shutdown,
    Reboot,
    /// Also loses or tears unsynced writes, and closes no connection.
    PowerLoss,
    /// On two nodes or on all.
    CorrelatedPowerLoss,
    Pause,
    /// Cuts the node off from all peers, in one or both directions, and possibly from the devices.
    Isolate,
    /// Cuts a random set of directions between nodes.
    Partition,
    ResetPeerConnection,
    /// Loses, duplicates and reorders frames between nodes, and delays those of devices.
    UnreliableNetwork,
    ClockJump,
    SlowDisk,
    FullDisk,
    /// A later write or sync fails.
    FailedWrite,
    /// The operator may then bootstrap the node again.
    WipeDisk,
    /// Restores an earlier image of the disk, with or without a reboot that hides it.
    RollBackDisk,
    /// On two nodes or on all.
    CorrelatedRollBack,
    FlipBit,
    TruncateFile,
}

pub enum FaultTask {
    Inject,
    SaveImage(NodeId),
    KillAfterShutdown {
        node_id: NodeId,
        generation: u64,
    },
    /// Ends the lasting fault with this index.
    Repair(usize),
}

/// What ends a fault that lasts.
#[derive(Debug)]
enum Repair {
    Start(NodeId),
    Resume(NodeId),
    Heal { directions: Vec<(NodeId, NodeId)>, device_node_id: Option<NodeId> },
    RestoreNetwork,
    RestoreClock(NodeId),
    RestoreDisk(NodeId),
}

pub struct FaultInjector {
    scenario: Rc<Scenario>,
    /// `None` once performed.
    repairs: Vec<Option<Repair>>,
    /// The fault that waits for the cluster's armed point, and that point.
    aimed_fault: (Fault, FaultPoint),
    /// By node ID.
    images: Vec<Vec<DiskImage>>,
    /// When a disk last lost data that no other replica may have had.
    pub last_data_loss_time: Option<Time>,
    is_stopped: bool,
}

impl FaultInjector {
    pub fn new(scenario: Rc<Scenario>) -> Self {
        let images = scenario.list_node_ids().map(|_| Vec::new()).collect();
        Self {
            scenario,
            repairs: Vec::new(),
            aimed_fault: (Fault::Kill, FaultPoint::DuringStart),
            images,
            last_data_loss_time: None,
            is_stopped: false,
        }
    }

    pub fn start(&self, scheduler: &mut Scheduler) {
        let delay = scheduler.random.draw_millis(100..=3_000);
        scheduler.schedule_after(delay, FaultTask::Inject);
        for node_id in self.scenario.list_node_ids() {
            scheduler.schedule_after(Duration::ZERO, FaultTask::SaveImage(node_id));
        }
    }

    pub fn run_task(&mut self, task: FaultTask, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        match task {
            FaultTask::Repair(index) => self.perform_repair(index, cluster, scheduler),
            FaultTask::KillAfterShutdown { node_id, generation } => {
                if cluster.get_host(node_id).generation == generation {
                    self.inject_fault(Fault::Kill, node_id, cluster, scheduler);
                }
            }
            _ if self.is_stopped => {}
            FaultTask::SaveImage(node_id) => {
                let host = cluster.get_host(node_id);
                // If every replica went back to an empty disk, the shard would wait for an operator.
                let may_be_empty = host.has_lost_data && self.scenario.severity == Severity::DataLoss;
                if !host.has_hidden_damage && !may_be_empty {
                    self.images[node_id.0 as usize].push(host.disk.save_image());
                }
                let delay = scheduler.random.draw_around(Duration::from_millis(1_500));
                scheduler.schedule_after(delay, FaultTask::SaveImage(node_id));
            }
            FaultTask::Inject => {
                // Faults come in bursts, so that many fall into the recovery from another.
                let is_burst = scheduler.random.draw_bool(0.3);
                let delay = scheduler.random.draw_around(self.scenario.fault_interval / if is_burst { 20 } else { 1 });
                scheduler.schedule_after(delay, FaultTask::Inject);
                let Some(fault) = scheduler.random.choose_weighted(&self.scenario.fault_weights) else { return };
                if scheduler.random.draw_bool(0.5) {
                    self.aim_fault(fault, scheduler.random.choose(self.scenario.fault_points), cluster);
                } else {
                    let node_id = NodeId(scheduler.random.draw_index(cluster.hosts.len()) as u32);
                    self.inject_fault(fault, node_id, cluster, scheduler);
                }
            }
        }
    }

    /// Injects the aimed fault, or restarts a node that has exited, if the last task asks for it.
    pub fn handle_interruptions(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        while let Some(interruption) = cluster.interruptions.pop_front() {
            let (fault, node_id) = match interruption {
                Interruption::PointReached(node_id) => {
                    let (fault, point) = self.aimed_fault;
                    scheduler.add_count(&format!("aimed_faults.{point:?}"), 1);
                    // Many bugs need the same accident twice in a row, such as the loss of two new leaders.
                    if scheduler.random.draw_bool(0.4) {
                        self.aim_fault(fault, point, cluster);
                    }
                    (fault, node_id)
                }
                Interruption::Exited(node_id) if !self.is_stopped && scheduler.random.draw_bool(0.3) => {
                    (Fault::PowerLoss, node_id)
                }
                Interruption::Exited(node_id) => (Fault::Kill, node_id),
            };
            self.inject_fault(fault, node_id, cluster, scheduler);
        }
    }

    /// Ends every fault.
    pub fn stop(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        self.is_stopped = true;
        cluster.armed_point = None;
        (0..self.repairs.len()).for_each(|index| self.perform_repair(index, cluster, scheduler));
        cluster.hosts.iter_mut().for_each(|host| host.disk_latency = host.disk_latency.min(FINAL_DISK_LATENCY));
    }

    fn aim_fault(&mut self, fault: Fault, point: FaultPoint, cluster: &mut Cluster) {
        let ends_process = matches!(fault, Fault::Kill | Fault::Reboot | Fault::PowerLoss | Fault::CorrelatedPowerLoss);
        cluster.armed_point = Some((point, ends_process));
        self.aimed_fault = (fault, point);
    }

    fn inject_fault(&mut self, fault: Fault, node_id: NodeId, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        if cluster.get_host(node_id).membership != Membership::Member {
            return cluster.stop_node(node_id, false, scheduler);
        }
        update_recovery_states(cluster);
        let fault = self.limit_fault(fault, node_id, cluster);
        tracing::debug!(?fault, node = node_id.0, "injecting");
        scheduler.add_count(&format!("faults.{fault:?}"), 1);
        let random = &mut scheduler.random;
        let other_ids: Vec<_> = self.scenario.list_node_ids().filter(|&other_id| other_id != node_id).collect();
        let host = cluster.get_host(node_id);
        let repair = match fault {
            Fault::Kill
            | Fault::Reboot
            | Fault::PowerLoss
            | Fault::WipeDisk
            | Fault::RollBackDisk
            | Fault::TruncateFile => {
                cluster.stop_node(node_id, fault == Fault::PowerLoss, scheduler);
                self.modify_stopped_disk(fault, node_id, cluster, scheduler);
                Repair::Start(node_id)
            }
            Fault::CorrelatedPowerLoss | Fault::CorrelatedRollBack => {
                let fault = if fault == Fault::CorrelatedPowerLoss { Fault::PowerLoss } else { Fault::RollBackDisk };
                let node_ids = if random.draw_bool(0.5) { vec![random.choose(&other_ids)] } else { other_ids };
                return (node_ids.into_iter().chain([node_id]))
                    .for_each(|node_id| self.inject_fault(fault, node_id, cluster, scheduler));
            }
            Fault::KillController => {
                let replicas = cluster.find_newest_map().map(|map| map.controller.replicas.clone()).unwrap_or_default();
                let majority = replicas.iter().take(replicas.len() / 2 + 1);
                return majority.for_each(|&node_id| self.inject_fault(Fault::Kill, node_id, cluster, scheduler));
            }
            Fault::Shutdown => {
                scheduler.schedule_after(
                    SHUTDOWN_TIMEOUT,
                    FaultTask::KillAfterShutdown { node_id, generation: host.generation },
                );
                return host.push_input(Input::Shutdown, scheduler);
            }
            Fault::Pause => {
                host.set_paused(true, scheduler);
                Repair::Resume(node_id)
            }
            Fault::Isolate | Fault::Partition => self.start_partition(fault, node_id, cluster, scheduler),
            Fault::ResetPeerConnection => {
                return cluster.reset_peer_connection(node_id, random.choose(&other_ids), scheduler);
            }
            Fault::UnreliableNetwork => {
                cluster.frame_fault_probability = random.choose(&[0.02, 0.1, 0.4]);
                Repair::RestoreNetwork
            }
            Fault::ClockJump => {
                let node_id = self.scenario.wrong_clock_node_id;
                cluster.get_host(node_id).clock_offset_ms =
                    random.choose(&[-1, 1]) * random.draw_size(100..=1 << 37) as i64;
                Repair::RestoreClock(node_id)
            }
            Fault::SlowDisk => {
                host.disk_latency = random.draw_millis(10..=400);
                Repair::RestoreDisk(node_id)
            }
            Fault::FullDisk => {
                host.is_disk_full = true;
                Repair::RestoreDisk(node_id)
            }
            Fault::FailedWrite => {
                host.may_fail = true;
                return host.disk.fail_after(random.draw_index(20) as u64);
            }
            Fault::FlipBit => {
                host.has_hidden_damage = true;
                return host.disk.flip_random_bit();
            }
        };
        // A restart within milliseconds meets the frames that were meant for the previous process.
        let is_brief = self.is_stopped || scheduler.random.draw_bool(0.15);
        let duration = scheduler.random.draw_millis(if is_brief { 1..=20 } else { 20..=5_000 });
        scheduler.schedule_after(duration, FaultTask::Repair(self.repairs.len()));
        self.repairs.push(Some(repair));
    }

    /// Returns `fault`, or a milder one if it would exceed the severity.
    fn limit_fault(&self, fault: Fault, node_id: NodeId, cluster: &Cluster) -> Fault {
        let other_hosts =
            || cluster.hosts.iter().filter(|host| host.node_id() != node_id && host.membership == Membership::Member);
        let is_other_damaged = other_hosts().any(|host| host.has_lost_data || host.has_hidden_damage);
        let is_other_rebooted = other_hosts().any(|host| host.has_rebooted);
        let host = &cluster.hosts[node_id.0 as usize];
        let is_allowed = match (fault, self.scenario.severity) {
            // An old disk without its sync counter looks current, and nothing can detect a majority of those.
            (Fault::Reboot | Fault::PowerLoss, Severity::DataLoss) => !host.has_lost_data,
            (Fault::RollBackDisk, Severity::DataLoss) => !host.has_rebooted,
            (Fault::Reboot | Fault::PowerLoss, Severity::Minority) => !is_other_damaged,
            (Fault::WipeDisk | Fault::RollBackDisk | Fault::FlipBit | Fault::TruncateFile, severity) => {
                !is_other_damaged && (severity > Severity::Minority || !is_other_rebooted)
            }
            _ => true,
        };
        if is_allowed { fault } else { Fault::Kill }
    }

    fn modify_stopped_disk(&mut self, fault: Fault, node_id: NodeId, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        let host = cluster.get_host(node_id);
        match fault {
            Fault::Kill => return,
            Fault::Reboot => host.disk.reboot(),
            Fault::PowerLoss => host.disk.lose_power(),
            Fault::TruncateFile => host.disk.truncate_random_file(),
            Fault::RollBackDisk => {
                let images = &self.images[node_id.0 as usize];
                host.disk.restore_image(
                    &images[images.len() - scheduler.random.draw_size(1..=images.len() as u64) as usize],
                );
            }
            _ => host.disk.wipe(),
        }
        match fault {
            Fault::Reboot | Fault::PowerLoss => host.has_rebooted = true,
            Fault::TruncateFile => host.has_hidden_damage = true,
            _ => (host.has_lost_data, host.has_hidden_damage) = (true, false),
        }
        if self.scenario.severity == Severity::DataLoss {
            self.last_data_loss_time = Some(scheduler.now).filter(|_| host.has_lost_data).or(self.last_data_loss_time);
        } else if !host.has_rebooted && scheduler.random.draw_bool(0.5) {
            host.disk.reboot();
            host.has_rebooted = true;
            if fault == Fault::WipeDisk && host.bootstrap_disk() {
                scheduler.add_count("repeated_bootstraps", 1);
            }
        }
    }

    fn start_partition(
        &self,
        fault: Fault,
        node_id: NodeId,
        cluster: &mut Cluster,
        scheduler: &mut Scheduler,
    ) -> Repair {
        let random = &mut scheduler.random;
        let (cuts_outgoing, cuts_incoming) = random.choose(&[(true, true), (true, true), (true, false), (false, true)]);
        let mut directions = Vec::new();
        for from in self.scenario.list_node_ids() {
            for to in self.scenario.list_node_ids().filter(|&to| to != from) {
                let is_cut = match fault {
                    Fault::Isolate => (cuts_outgoing && from == node_id) || (cuts_incoming && to == node_id),
                    _ => random.draw_bool(0.3),
                };
                if is_cut {
                    cluster.get_peer_link(from, to).partition_count += 1;
                    directions.push((from, to));
                }
            }
        }
        let device_node_id = (fault == Fault::Isolate && random.draw_bool(0.3)).then_some(node_id);
        cluster.device_partition_counts[node_id.0 as usize] += u32::from(device_node_id.is_some());
        Repair::Heal { directions, device_node_id }
    }

    fn perform_repair(&mut self, index: usize, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        let Some(repair) = self.repairs[index].take() else { return };
        tracing::debug!(?repair);
        match repair {
            Repair::Start(node_id) => scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(node_id)),
            Repair::Resume(node_id) => cluster.get_host(node_id).set_paused(false, scheduler),
            Repair::Heal { directions, device_node_id } => {
                for (from, to) in directions {
                    cluster.get_peer_link(from, to).partition_count -= 1;
                    // The connection has timed out, or it delivers everything that it held.
                    if scheduler.random.draw_bool(0.3) {
                        cluster.reset_peer_connection(from, to, scheduler);
                    }
                    scheduler.schedule_after(Duration::ZERO, ClusterTask::ReceiveFromPeer { from, to });
                }
                if let Some(node_id) = device_node_id {
                    cluster.device_partition_counts[node_id.0 as usize] -= 1;
                    cluster.resume_device_connections(node_id, scheduler);
                }
            }
            Repair::RestoreNetwork => cluster.frame_fault_probability = 0.0,
            Repair::RestoreClock(node_id) => cluster.get_host(node_id).clock_offset_ms = 0,
            Repair::RestoreDisk(node_id) => {
                let host = cluster.get_host(node_id);
                (host.disk_latency, host.is_disk_full) = (self.scenario.disk_latency, false);
            }
        }
    }
}

/// Takes each node's word that it has recovered. If that is wrong, the next faults expose it.
fn update_recovery_states(cluster: &mut Cluster) {
    for host in cluster.hosts.iter_mut().filter(|host| host.has_lost_data || host.has_rebooted) {
        if host.process.as_ref().is_some_and(|process| process.node.status().ready) {
            (host.has_lost_data, host.has_rebooted) = (false, false);
        }
    }
}

//! Injects faults.
//!
//! Any number of nodes may crash, reboot, pause or be cut off, and one or all may have a wrong clock. The scenario's
//! [`crate::scenario::Severity`] limits the damage to disks.

mod disks;
mod resources;

use std::rc::Rc;
use std::time::Duration;

use ruvo_protocol::NodeId;

use self::disks::SavedState;
use crate::cluster::{Cluster, ClusterTask, Damage, FaultPoint, Input, Interruption, Membership, TOTAL_DISK_BYTES};
use crate::scenario::Scenario;
use crate::scheduler::Scheduler;

/// How long a node may take to shut down before it is killed, as in the relay.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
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
    /// For longer than any timeout of a node.
    LongPause,
    /// Stops the node for as long, and spares it all other faults. Its peers may be replaced meanwhile.
    Absence,
    /// Cuts the node off from all peers, in one or both directions, and possibly from the devices.
    Isolate,
    /// Loses every packet from and to the node, also those of devices, and closes no connection.
    Silence,
    /// On all nodes of a zone, for the same time.
    ZoneSilence,
    /// Cuts a random set of directions between nodes.
    Partition,
    ResetPeerConnection,
    /// Loses, duplicates and reorders frames between nodes, and delays those of devices.
    UnreliableNetwork,
    ClockJump,
    /// On all nodes, by the same amount.
    CorrelatedClockJump,
    SlowDisk,
    /// The jobs of some or all queues do not complete.
    BlockedDisk,
    /// Little or no space is reported, and the store's writes may wait for space.
    FullDisk,
    /// The node runs for 2 to 20% of each period.
    ThrottledCpu,
    /// A later write or sync fails.
    FailedWrite,
    /// One later sync fails. What it has not written stays readable until a reboot.
    FailedSync,
    WipeDisk,
    /// Wipes the disk, and bootstraps it with the first map.
    BootstrapAgain,
    /// On the controller's first nodes, or on all first nodes.
    CorrelatedBootstrap,
    /// Wipes or rolls back the disks of all nodes that have no replica, and ends every absence.
    DamageFormerReplicas,
    /// Reboots two nodes with each other's disks, and later with their own.
    SwapDisks,
    /// Restores an earlier image of the disk together with its sync counter, like a snapshot of a virtual machine.
    RevertMachine,
    /// Restores an earlier image of the disk, with or without a reboot that hides it.
    RollBackDisk,
    /// On two nodes or on all.
    CorrelatedRollBack,
    /// On two nodes or on all.
    CorrelatedWipe,
    FlipBit,
    TruncateFile,
}

pub enum FaultTask {
    Inject,
    SaveState(NodeId),
    BeginAbsence(NodeId),
    /// Damages the former replicas soon after the controller's first nodes have lost their last one.
    AwaitReplacement,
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
    EndAbsence(NodeId),
    ExchangeDisks([NodeId; 2]),
    Heal { directions: Vec<(NodeId, NodeId)>, device_node_ids: Vec<NodeId>, is_silence: bool },
    RestoreNetwork,
    RestoreClock(NodeId),
    RestoreAllClocks,
    RestoreDisk(NodeId),
    RestoreCpu(NodeId),
}

pub struct FaultInjector {
    scenario: Rc<Scenario>,
    /// `None` once performed.
    repairs: Vec<Option<Repair>>,
    /// The fault that waits for the cluster's armed point, and that point.
    targeted_fault: (Fault, FaultPoint),
    /// By node ID.
    saved_states: Vec<Vec<SavedState>>,
    is_stopped: bool,
}

impl FaultInjector {
    pub fn new(scenario: Rc<Scenario>) -> Self {
        let saved_states = scenario.list_node_ids().map(|_| Vec::new()).collect();
        Self {
            scenario,
            repairs: Vec::new(),
            targeted_fault: (Fault::Kill, FaultPoint::DuringStart),
            saved_states,
            is_stopped: false,
        }
    }

    pub fn start(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        // A replacement that meets many faults rarely completes within a seed.
        let delay =
            scheduler.random.draw_millis(if self.scenario.replaces_nodes { 1_000..=10_000 } else { 100..=3_000 });
        scheduler.schedule_after(delay, FaultTask::Inject);
        for node_id in self.scenario.list_node_ids() {
            self.run_task(FaultTask::SaveState(node_id), cluster, scheduler);
        }
        if self.scenario.has_fault(Fault::DamageFormerReplicas) {
            scheduler.schedule_after(Duration::ZERO, FaultTask::AwaitReplacement);
        }
        if let Some(node_id) = self.scenario.absent_node_id {
            // Its map may or may not have the new nodes.
            let delay = Duration::from_millis(scheduler.random.choose(&[0, 400]));
            scheduler.schedule_after(delay, FaultTask::BeginAbsence(node_id));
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
            FaultTask::SaveState(node_id) => {
                self.save_state(node_id, cluster);
                let delay = scheduler.random.draw_around(Duration::from_millis(1_500));
                scheduler.schedule_after(delay, FaultTask::SaveState(node_id));
            }
            FaultTask::BeginAbsence(node_id) => self.inject_fault(Fault::Absence, node_id, cluster, scheduler),
            FaultTask::AwaitReplacement => {
                if self.scenario.cluster_map.controller.replicas.iter().any(|&id| cluster.oracle.is_voter(id)) {
                    let delay = scheduler.random.draw_millis(50..=2_000);
                    scheduler.schedule_after(delay, FaultTask::AwaitReplacement);
                } else {
                    self.damage_former_replicas(cluster, scheduler);
                }
            }
            FaultTask::Inject => {
                // Faults come in bursts, so that many fall into the recovery from another.
                let is_burst = scheduler.random.draw_bool(0.3);
                let delay = scheduler.random.draw_around(self.scenario.fault_interval / if is_burst { 20 } else { 1 });
                scheduler.schedule_after(delay, FaultTask::Inject);
                let Some(fault) = scheduler.random.choose_weighted(&self.scenario.fault_weights) else { return };
                if scheduler.random.draw_bool(0.5) {
                    self.arm_fault(fault, scheduler.random.choose(self.scenario.fault_points), cluster);
                } else {
                    let node_id = NodeId(scheduler.random.draw_index(cluster.hosts.len()) as u32);
                    self.inject_fault(fault, node_id, cluster, scheduler);
                }
            }
        }
    }

    /// Injects the targeted fault, or restarts a node that has exited, if the last task asks for it.
    pub fn handle_interruptions(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        while let Some(interruption) = cluster.interruptions.pop_front() {
            let (fault, node_id) = match interruption {
                Interruption::PointReached(node_id) => {
                    let (fault, point) = self.targeted_fault;
                    scheduler.add_count(&format!("targeted_faults.{point:?}"), 1);
                    // Many bugs need the same accident twice in a row, such as the loss of two new leaders.
                    if scheduler.random.draw_bool(0.4) {
                        self.arm_fault(fault, point, cluster);
                    }
                    (fault, node_id)
                }
                Interruption::ShutDown(node_id) if !self.is_stopped && self.scenario.outage.is_none() => {
                    // An operator takes an image of the stopped machine, and may return to it later.
                    self.save_state(node_id, cluster);
                    (scheduler.random.choose(&[Fault::Kill, Fault::Reboot, Fault::PowerLoss]), node_id)
                }
                Interruption::Exited(node_id)
                    if !self.is_stopped && self.scenario.outage.is_none() && scheduler.random.draw_bool(0.3) =>
                {
                    (Fault::PowerLoss, node_id)
                }
                Interruption::Exited(node_id) | Interruption::ShutDown(node_id) => (Fault::Kill, node_id),
            };
            self.inject_fault(fault, node_id, cluster, scheduler);
        }
    }

    /// Ends every fault.
    pub fn stop(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        self.is_stopped = true;
        cluster.armed_point = None;
        self.perform_repairs(|_| true, cluster, scheduler);
        cluster.hosts.iter_mut().for_each(|host| host.disk_latency = host.disk_latency.min(FINAL_DISK_LATENCY));
    }

    fn arm_fault(&mut self, fault: Fault, point: FaultPoint, cluster: &mut Cluster) {
        let ends_process = matches!(fault, Fault::Kill | Fault::Reboot | Fault::PowerLoss | Fault::CorrelatedPowerLoss);
        cluster.armed_point = Some((point, ends_process));
        self.targeted_fault = (fault, point);
    }

    pub fn inject_fault(&mut self, fault: Fault, node_id: NodeId, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        if cluster.get_host(node_id).membership != Membership::Member || cluster.get_host(node_id).is_absent {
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
            | Fault::BootstrapAgain
            | Fault::RollBackDisk
            | Fault::RevertMachine
            | Fault::TruncateFile => {
                cluster.stop_node(node_id, fault == Fault::PowerLoss, scheduler);
                self.modify_stopped_disk(fault, node_id, cluster, scheduler);
                Repair::Start(node_id)
            }
            Fault::CorrelatedPowerLoss | Fault::CorrelatedRollBack | Fault::CorrelatedWipe => {
                let fault = match fault {
                    Fault::CorrelatedPowerLoss => Fault::PowerLoss,
                    Fault::CorrelatedWipe => Fault::WipeDisk,
                    _ => random.choose(&[Fault::RollBackDisk, Fault::RollBackDisk, Fault::RevertMachine]),
                };
                let node_ids = if random.draw_bool(0.5) { vec![random.choose(&other_ids)] } else { other_ids };
                return (node_ids.into_iter().chain([node_id]))
                    .for_each(|node_id| self.inject_fault(fault, node_id, cluster, scheduler));
            }
            Fault::CorrelatedBootstrap => return self.repeat_bootstrap(cluster, scheduler),
            Fault::DamageFormerReplicas => return self.damage_former_replicas(cluster, scheduler),
            Fault::SwapDisks => {
                let node_ids = [node_id, random.choose(&other_ids)];
                match self.swap_disks(node_ids, cluster, scheduler) {
                    Some(repair) => repair,
                    None => return self.inject_fault(Fault::Kill, node_id, cluster, scheduler),
                }
            }
            Fault::Absence => {
                host.is_absent = true;
                cluster.stop_node(node_id, false, scheduler);
                Repair::EndAbsence(node_id)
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
            Fault::Pause | Fault::LongPause => {
                host.set_paused(true, scheduler);
                Repair::Resume(node_id)
            }
            Fault::Isolate | Fault::Partition | Fault::Silence | Fault::ZoneSilence => {
                self.start_partition(fault, node_id, cluster, scheduler)
            }
            Fault::ResetPeerConnection => {
                return cluster.reset_peer_connection(node_id, random.choose(&other_ids), scheduler);
            }
            Fault::UnreliableNetwork => {
                cluster.frame_fault_probability = random.choose(&[0.02, 0.1, 0.4]);
                Repair::RestoreNetwork
            }
            Fault::ClockJump => {
                let node_id = self.scenario.wrong_clock_node_id;
                cluster.get_host(node_id).clock_offset_ms = draw_clock_offset_ms(scheduler);
                Repair::RestoreClock(node_id)
            }
            Fault::CorrelatedClockJump => {
                let offset_ms = draw_clock_offset_ms(scheduler);
                cluster.hosts.iter_mut().for_each(|host| host.clock_offset_ms = offset_ms);
                Repair::RestoreAllClocks
            }
            Fault::SlowDisk => resources::slow_disk(host, random),
            Fault::BlockedDisk => resources::block_disk(host, random),
            Fault::FullDisk => resources::fill_disk(host, random),
            Fault::ThrottledCpu => resources::throttle_cpu(host, random),
            Fault::FailedWrite => {
                host.may_fail = true;
                return host.disk.fail_after(random.draw_index(20) as u64);
            }
            Fault::FailedSync => {
                host.may_fail = true;
                return host.disk.fail_sync_after(random.draw_index(8) as u64);
            }
            Fault::FlipBit => {
                host.has_hidden_damage = true;
                host.disk.flip_random_bit();
                return cluster.oracle.record_damage(node_id, Damage::Empty, Vec::new());
            }
        };
        // A restart within milliseconds meets the frames that were meant for the previous process.
        let is_brief = self.is_stopped || scheduler.random.draw_bool(0.15);
        let duration = scheduler.random.draw_millis(match fault {
            Fault::LongPause | Fault::Absence => 7_000..=20_000,
            _ if is_brief => 1..=20,
            // These must also outlast their detection, and the controller's reaction.
            Fault::Silence | Fault::ZoneSilence | Fault::BlockedDisk | Fault::FullDisk | Fault::ThrottledCpu => {
                300..=15_000
            }
            _ => 20..=5_000,
        });
        let duration = self.scenario.outage.map_or(duration, |outage| outage.duration);
        scheduler.schedule_after(duration, FaultTask::Repair(self.repairs.len()));
        self.repairs.push(Some(repair));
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
        let get_zone = |node_id: NodeId| &self.scenario.nodes[node_id.0 as usize].zone;
        let is_silence = matches!(fault, Fault::Silence | Fault::ZoneSilence);
        let device_node_ids = match fault {
            Fault::ZoneSilence => {
                self.scenario.list_node_ids().filter(|&id| get_zone(id) == get_zone(node_id)).collect()
            }
            Fault::Silence => vec![node_id],
            Fault::Isolate if random.draw_bool(0.3) => vec![node_id],
            _ => Vec::new(),
        };
        let mut directions = Vec::new();
        for from in self.scenario.list_node_ids() {
            for to in self.scenario.list_node_ids().filter(|&to| to != from) {
                let is_cut = match fault {
                    Fault::Isolate => (cuts_outgoing && from == node_id) || (cuts_incoming && to == node_id),
                    _ if is_silence => device_node_ids.contains(&from) || device_node_ids.contains(&to),
                    _ => random.draw_bool(0.3),
                };
                if is_cut {
                    cluster.get_peer_link(from, to).partition_count += 1;
                    directions.push((from, to));
                }
            }
        }
        for &node_id in &device_node_ids {
            cluster.device_partition_counts[node_id.0 as usize] += 1;
            cluster.get_host(node_id).silence_count += u32::from(is_silence);
        }
        Repair::Heal { directions, device_node_ids, is_silence }
    }

    fn perform_repairs(&mut self, is_selected: fn(&Repair) -> bool, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        for index in 0..self.repairs.len() {
            if self.repairs[index].as_ref().is_some_and(is_selected) {
                self.perform_repair(index, cluster, scheduler);
            }
        }
    }

    fn perform_repair(&mut self, index: usize, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        let Some(repair) = self.repairs[index].take() else { return };
        tracing::debug!(?repair);
        match repair {
            Repair::Start(node_id) => scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(node_id)),
            Repair::Resume(node_id) => cluster.get_host(node_id).set_paused(false, scheduler),
            Repair::EndAbsence(node_id) => {
                cluster.get_host(node_id).is_absent = false;
                scheduler.schedule_after(Duration::ZERO, ClusterTask::Start(node_id));
            }
            Repair::ExchangeDisks(node_ids) => cluster.exchange_disks(node_ids, scheduler),
            Repair::Heal { directions, device_node_ids, is_silence } => {
                for node_id in device_node_ids {
                    cluster.device_partition_counts[node_id.0 as usize] -= 1;
                    cluster.get_host(node_id).silence_count -= u32::from(is_silence);
                    cluster.resume_device_connections(node_id, scheduler);
                }
                for (from, to) in directions {
                    cluster.get_peer_link(from, to).partition_count -= 1;
                    // The connection has timed out, or it delivers everything that it held.
                    if scheduler.random.draw_bool(0.3) {
                        cluster.reset_peer_connection(from, to, scheduler);
                    }
                    scheduler.schedule_after(Duration::ZERO, ClusterTask::ReceiveFromPeer { from, to });
                }
            }
            Repair::RestoreNetwork => cluster.frame_fault_probability = 0.0,
            Repair::RestoreClock(node_id) => cluster.get_host(node_id).clock_offset_ms = 0,
            Repair::RestoreAllClocks => cluster.hosts.iter_mut().for_each(|host| host.clock_offset_ms = 0),
            Repair::RestoreDisk(node_id) => {
                let host = cluster.get_host(node_id);
                (host.disk_latency, host.available_disk_bytes) = (self.scenario.disk_latency, TOTAL_DISK_BYTES);
                cluster.unblock_disk(node_id, scheduler);
            }
            Repair::RestoreCpu(node_id) => cluster.get_host(node_id).cpu_quota = None,
        }
    }
}

/// Draws 0.1 s to 4 years, in either direction.
fn draw_clock_offset_ms(scheduler: &mut Scheduler) -> i64 {
    scheduler.add_count("clock_jumps", 1);
    scheduler.random.choose(&[-1, 1]) * scheduler.random.draw_size(100..=1 << 37) as i64
}

/// Takes each node's word that it has recovered. If that is wrong, the next faults expose it.
fn update_recovery_states(cluster: &mut Cluster) {
    for host in cluster.hosts.iter_mut().filter(|host| host.has_lost_data || host.has_rebooted) {
        if host.process.as_ref().is_some_and(|process| process.node.status().ready) {
            (host.has_lost_data, host.has_rebooted) = (false, false);
        }
    }
}

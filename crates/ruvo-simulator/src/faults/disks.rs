//! The faults that replace the contents of disks, and the limits that the severity puts on them.

use ruvo_controller::ClusterMap;
use ruvo_protocol::NodeId;
use ruvo_storage::{DiskImage, MachineImage};

use super::{Fault, FaultInjector, Repair};
use crate::cluster::{Cluster, Damage, Host, Membership, ReplicaView};
use crate::scenario::Severity;
use crate::scheduler::Scheduler;

/// The damage that nodes without replicas get at once, with its weights.
const FORMER_REPLICA_FAULT_WEIGHTS: [(Fault, u32); 4] =
    [(Fault::WipeDisk, 3), (Fault::RollBackDisk, 3), (Fault::RevertMachine, 1), (Fault::Kill, 1)];

/// An earlier state of one machine.
pub struct SavedState {
    disk_image: DiskImage,
    machine_image: MachineImage,
    views: Vec<ReplicaView>,
    /// Whether the node had yet to notice an earlier rollback.
    has_unchecked_rollback: bool,
}

impl FaultInjector {
    pub fn save_state(&mut self, node_id: NodeId, cluster: &Cluster) {
        let host = &cluster.hosts[node_id.0 as usize];
        if !host.has_hidden_damage && !host.has_foreign_disk {
            self.saved_states[node_id.0 as usize].push(SavedState {
                disk_image: host.disk.save_image(),
                machine_image: host.disk.save_machine_image(),
                views: cluster.oracle.get_views(node_id).to_vec(),
                has_unchecked_rollback: host.has_unchecked_rollback,
            });
        }
    }

    /// Returns `fault`, or a milder one if it would exceed the severity.
    pub(super) fn limit_fault(&self, fault: Fault, node_id: NodeId, cluster: &Cluster) -> Fault {
        let other_hosts =
            || cluster.hosts.iter().filter(|host| host.node_id() != node_id && host.membership == Membership::Member);
        let is_other_damaged = other_hosts().any(|host| host.has_lost_data || host.has_hidden_damage);
        let is_other_rebooted = other_hosts().any(|host| host.has_rebooted);
        let severity = self.scenario.severity;
        let is_allowed = match fault {
            Fault::Reboot | Fault::PowerLoss | Fault::SwapDisks => severity > Severity::Minority || !is_other_damaged,
            Fault::WipeDisk
            | Fault::BootstrapAgain
            | Fault::RollBackDisk
            | Fault::RevertMachine
            | Fault::FlipBit
            | Fault::TruncateFile => {
                !cluster.hosts[node_id.0 as usize].has_foreign_disk
                    && match severity {
                        Severity::DataLoss => true,
                        _ if fault == Fault::RevertMachine => {
                            severity == Severity::MajorityPerShard && !cluster.oracle.is_voter(node_id)
                        }
                        Severity::MajorityPerShard => {
                            let damage = if fault == Fault::RollBackDisk { Damage::OldImage } else { Damage::Empty };
                            cluster.oracle.tolerates_damage(node_id, damage)
                        }
                        Severity::EpochChange => !is_other_damaged,
                        Severity::Minority => !is_other_damaged && !is_other_rebooted,
                    }
            }
            _ => true,
        };
        if is_allowed { fault } else { Fault::Kill }
    }

    pub(super) fn modify_stopped_disk(
        &self,
        fault: Fault,
        node_id: NodeId,
        cluster: &mut Cluster,
        scheduler: &mut Scheduler,
    ) {
        let mut views = Vec::new();
        let host = &mut cluster.hosts[node_id.0 as usize];
        let mut damage = Damage::Empty;
        match fault {
            Fault::Kill => return,
            Fault::Reboot => return host.reboot(),
            Fault::PowerLoss => {
                host.has_rebooted = true;
                return host.disk.lose_power();
            }
            Fault::TruncateFile => {
                host.disk.truncate_random_file();
                host.has_hidden_damage = true;
            }
            Fault::RollBackDisk | Fault::RevertMachine => {
                let states = &self.saved_states[node_id.0 as usize];
                // The oldest states precede every move and split.
                let age = scheduler.random.draw_size(1..=2 * states.len() as u64) as usize;
                let state = &states[states.len().saturating_sub(age)];
                views.clone_from(&state.views);
                if fault == Fault::RollBackDisk {
                    host.disk.restore_image(&state.disk_image);
                    damage = Damage::OldImage;
                } else {
                    host.disk.restore_machine_image(&state.machine_image);
                    damage = Damage::OldSnapshot;
                }
                host.has_unchecked_rollback = !views.is_empty() || state.has_unchecked_rollback;
            }
            _ => host.wipe_disk(),
        }
        if fault != Fault::TruncateFile {
            (host.has_lost_data, host.has_hidden_damage) = (true, false);
        }
        let is_rebooted =
            fault == Fault::BootstrapAgain || (damage != Damage::OldSnapshot && scheduler.random.draw_bool(0.5));
        if is_rebooted {
            host.reboot();
        }
        if fault == Fault::BootstrapAgain && host.bootstrap_disk(&self.scenario.cluster_map) {
            damage = Damage::Bootstrapped;
        }
        cluster.oracle.record_damage(node_id, damage, views);
    }

    /// Reboots the node and `other_id` with each other's disks, unless one of those is not in use.
    pub(super) fn swap_disks(
        &self,
        node_ids: [NodeId; 2],
        cluster: &mut Cluster,
        scheduler: &mut Scheduler,
    ) -> Option<Repair> {
        let is_swappable = |host: &Host| {
            host.membership == Membership::Member
                && host.process.is_some()
                && !(host.has_lost_data || host.has_hidden_damage || host.is_absent)
        };
        if !node_ids.iter().all(|node_id| is_swappable(&cluster.hosts[node_id.0 as usize])) {
            return None;
        }
        scheduler.add_count("swapped_disks", 2);
        cluster.exchange_disks(node_ids, scheduler);
        Some(Repair::ExchangeDisks(node_ids))
    }

    /// Damages the disks of all nodes that have no replica, and lets them meet the absent nodes.
    pub(super) fn damage_former_replicas(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        let (voter_ids, former_ids): (Vec<_>, Vec<_>) =
            self.scenario.list_node_ids().partition(|&node_id| cluster.oracle.is_voter(node_id));
        if !former_ids.iter().any(|&node_id| self.scenario.cluster_map.has_member(node_id)) {
            return;
        }
        scheduler.add_count("damaged_former_replicas", 1);
        let mut fault = Fault::WipeDisk;
        for node_id in former_ids {
            if scheduler.random.draw_bool(0.4) {
                fault = scheduler.random.choose_weighted(&FORMER_REPLICA_FAULT_WEIGHTS).expect("a weight is positive");
            }
            self.inject_fault(fault, node_id, cluster, scheduler);
        }
        self.perform_repairs(|repair| matches!(repair, Repair::EndAbsence(_)), cluster, scheduler);
        self.silence_nodes(&voter_ids, cluster, scheduler);
    }

    /// Bootstraps the controller's first nodes, or all first nodes, a second time.
    pub(super) fn repeat_bootstrap(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        let ClusterMap { controller, nodes, .. } = &self.scenario.cluster_map;
        let includes_all = scheduler.random.draw_bool(0.2);
        let (node_ids, other_ids): (Vec<_>, Vec<_>) = self.scenario.list_node_ids().partition(|node_id| {
            controller.replicas.contains(node_id) || (includes_all && (node_id.0 as usize) < nodes.len())
        });
        node_ids.into_iter().for_each(|node_id| self.inject_fault(Fault::BootstrapAgain, node_id, cluster, scheduler));
        self.silence_nodes(&other_ids, cluster, scheduler);
    }

    /// May keep `node_ids` from telling the damaged nodes anything for longer than any timeout.
    fn silence_nodes(&mut self, node_ids: &[NodeId], cluster: &mut Cluster, scheduler: &mut Scheduler) {
        if let Some(fault) = scheduler.random.choose(&[None, Some(Fault::LongPause), Some(Fault::Absence)]) {
            node_ids.iter().for_each(|&node_id| self.inject_fault(fault, node_id, cluster, scheduler));
        }
    }
}

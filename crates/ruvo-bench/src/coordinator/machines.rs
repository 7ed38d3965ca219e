//! Gives each local node the network link and the disk that the workload's faults need.
//!
//! A network namespace and a seccomp filter belong to a thread, and pass to the processes that it starts. A node
//! therefore needs no wrapper and no change.

mod disk_model;
mod namespaces;
mod network;
mod packet_delay;
mod tmpfs_disk;

use std::sync::{Arc, mpsc};

use anyhow::Context;

pub use self::disk_model::{DiskModel, DiskState};
pub use self::network::{DEVICE_HOST_INDEX, Network, ROUTER_ADDRESS, find_node_host_index};
pub use self::tmpfs_disk::TmpfsDisk;
use crate::options::CpuList;
use crate::workload::{FaultAction, Workload};

/// The environments of all nodes, including those that are added later.
pub struct Machines {
    /// Without it, everything uses loopback.
    pub network: Option<Network>,
    /// Per node. Empty unless the workload delays or skips system calls.
    pub disk_models: Vec<Arc<DiskModel>>,
    intercepts_reads: bool,
    relay_cpus: CpuList,
}

impl Machines {
    /// If the workload needs namespaces, this moves the process into them, and must precede its second thread.
    pub fn create(workload: &Workload, node_count: usize, relay_cpus: &CpuList) -> anyhow::Result<Self> {
        let needs_network = workload.private_network
            || workload.network.is_some()
            || workload.has_fault(FaultAction::DropPackets)
            || workload.has_fault(FaultAction::LimitBandwidth)
            || workload.has_fault(FaultAction::LimitDeviceBandwidth)
            // A node behind partition proxies does not read the settings that aging changes.
            || (workload.aging.is_some() && workload.has_fault(FaultAction::Partition));
        if workload.has_fault(FaultAction::FillDisk) {
            namespaces::enter_mount_namespace().context("cannot create the mount namespace for fill_disk")?;
        }
        let network = needs_network.then(|| Network::create(node_count, workload.network.as_ref())).transpose();
        let models_disks = workload.disk.is_some()
            || workload.aging.is_some()
            || workload.has_fault(FaultAction::SlowDisk)
            || workload.has_fault(FaultAction::BlockDisk);
        Ok(Self {
            network: network.context("cannot create the private network")?,
            disk_models: (0..node_count).filter(|_| models_disks).map(|_| Arc::default()).collect(),
            intercepts_reads: workload.disk.as_ref().is_some_and(|disk| disk.read_delay_ms > 0.0),
            relay_cpus: relay_cpus.clone(),
        })
    }

    /// Calls `start` in a thread whose child processes get the environment of the node with `node_index`.
    pub fn start_node(
        &self,
        node_index: usize,
        start: impl FnOnce() -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<()> {
        let Some(disk_model) = self.disk_models.get(node_index).cloned() else {
            return self.run_on_host(find_node_host_index(node_index), start);
        };
        // This thread must not inherit the filter, since it ends with the filter's last user.
        let ((listener_sender, listener_receiver), cpus) = (mpsc::sync_channel(1), self.relay_cpus.clone());
        std::thread::Builder::new().name("disk-model".to_owned()).spawn(move || {
            let Ok(listener) = listener_receiver.recv() else { return };
            if let Err(error) = cpus.apply_affinity().and_then(|()| disk_model.serve_listener(&listener)) {
                crate::print_message(&format!(
                    "warning: cannot continue the system calls of node {node_index}: {error}"
                ));
            }
        })?;
        self.run_on_host(find_node_host_index(node_index), move || {
            listener_sender.send(
                disk_model::install_filter(self.intercepts_reads).context("cannot install the seccomp filter")?,
            )?;
            start()
        })
    }

    /// Calls `update` for the modeled disk of each node.
    pub fn update_disks(&self, mut update: impl FnMut(&mut DiskState)) {
        self.disk_models.iter().for_each(|model| update(&mut model.state.lock()));
    }

    /// Calls `action` in a new thread, which is on the host with `host_index` if there is a private network.
    pub fn run_on_host<T: Send>(
        &self,
        host_index: usize,
        action: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        namespaces::run_in_thread(|| {
            self.network.iter().try_for_each(|network| network.enter_host(host_index))?;
            action()
        })
    }
}

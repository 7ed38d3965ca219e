//! Assigns the worker's samples to latency groups.

use std::collections::BTreeMap;

use foldhash::HashMap;
use ruvo_protocol::AccountId;

use super::device::Device;
use super::event_loop::Worker;
use super::ledger::Record;
use crate::clock::convert_to_us;
use crate::latency_groups::FaultPlan;

/// The faults of the last phase, and where the devices were when each started.
#[derive(Default)]
pub struct FaultState {
    pub plan: FaultPlan,
    /// By each past second of [`FaultPlan::candidate_nodes`], the node of each own device.
    device_nodes: BTreeMap<usize, Vec<Option<u32>>>,
}

impl FaultState {
    /// Whether the shard of `account_id` loses its majority in some fault.
    pub fn is_unavailable(&self, account_id: AccountId) -> bool {
        self.plan.unavailable_ranges.iter().any(|range| range.contains(account_id.shard_hash()))
    }
}

impl Worker<'_> {
    /// Notes the node of each device once the second of a fault has started at `now_us`.
    pub fn record_device_nodes(&mut self, now_us: u64) {
        let Some(current_second) = self.ledger.measurements.find_second(now_us) else { return };
        let faults = &mut self.phase.faults;
        let mut started_faults = faults.plan.candidate_nodes.range(..=current_second);
        let Some((&second, candidates)) = started_faults.nth(faults.device_nodes.len()) else { return };
        let node_indexes: HashMap<_, _> = (candidates.iter())
            .filter_map(|&index| Some((self.setup.node_addresses.get(index)?.as_str(), index as u32)))
            .collect();
        let find_node = |device: &Device| {
            node_indexes.get(device.session.current_address().filter(|_| device.session.is_established())?).copied()
        };
        let device_nodes: Vec<_> = self.devices.iter().map(find_node).collect();
        let mut device_counts = BTreeMap::new();
        device_nodes.iter().flatten().for_each(|&node_index| *device_counts.entry(node_index).or_default() += 1);
        faults.device_nodes.insert(second, device_nodes);
        self.add_record(Record::NodeDevices { second, device_counts });
    }

    /// Returns the node of the device at `index` at the start of the last fault before `scheduled_us`.
    pub fn find_node_at_fault(&self, index: usize, scheduled_us: u64) -> Option<u32> {
        let second = self.ledger.measurements.find_second(scheduled_us)?;
        self.phase.faults.device_nodes.range(..=second).next_back()?.1[index]
    }

    /// Whether the device at `index` has been online without an operation from `min_idle_s` before `scheduled_us` on.
    pub fn has_been_idle(&self, index: usize, scheduled_us: u64) -> bool {
        let device = &self.devices[index];
        let idle_from_us = device.online_from_us.map(|from_us| from_us.max(device.last_activity_us));
        idle_from_us.is_some_and(|from_us| from_us + convert_to_us(self.workload.min_idle_s) <= scheduled_us)
    }
}

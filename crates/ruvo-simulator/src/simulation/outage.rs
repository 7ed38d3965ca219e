//! The phases of a seed that has one fault.

use std::time::Duration;

use ruvo_protocol::{AccountId, NodeId};

use super::{POLL_INTERVAL, Simulation};
use crate::availability::{LEAD_TIME, Outage, RETURN_TIME, Scope};
use crate::devices::{DeviceTask, LAST_INITIAL_LINK_MS};
use crate::faults::Fault;
use crate::{CheckResult, ensure};

impl Simulation {
    pub(super) fn run_outage(&mut self, outage: Outage) -> CheckResult {
        self.run_until(Duration::from_millis(LAST_INITIAL_LINK_MS) + POLL_INTERVAL)?;
        self.wait_until_complete("setup", |this| {
            Ok(this.cluster.find_busy_node().or(this.devices.find_busy_device()))
        })?;
        self.run_until(self.scheduler.now + outage.idle_time)?;
        self.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        self.run_until(self.scheduler.now + LEAD_TIME)?;

        let map = self.cluster.find_newest_map().expect("every node runs");
        let (node_ids, fault_time) = (outage.select_nodes(map, &mut self.scheduler.random), self.scheduler.now);
        let Outage { fault, scope, duration, .. } = outage;
        self.scheduler.add_count(&format!("outages.{scope:?}.{fault:?}"), 1);
        self.check_outage(outage, &node_ids).map_err(|message| {
            let node_ids = Vec::from_iter(node_ids.iter().map(|node_id| node_id.0));
            format!("{scope:?}.{fault:?} on nodes {node_ids:?} from {fault_time:?} for {duration:?}: {message}")
        })
    }

    fn check_outage(&mut self, outage: Outage, node_ids: &[NodeId]) -> CheckResult {
        let map = self.cluster.find_newest_map().expect("every node runs").clone();
        let (fault_time, previous_counts) = (self.scheduler.now, self.count_moves());
        self.inject_outage(outage, node_ids);
        while outage.scope == Scope::Cluster && self.scheduler.now < fault_time + outage.duration + LEAD_TIME {
            self.run_until(self.scheduler.now + 4 * POLL_INTERVAL)?;
            self.check_no_withdrawal()?;
        }
        self.run_until(fault_time + outage.duration + RETURN_TIME)?;
        let counts = self.count_moves();
        ensure!(
            outage.scope != Scope::Cluster || counts == previous_counts,
            "the elections, logins and map version rose from {previous_counts:?} to {counts:?}"
        );
        self.faults.stop(&mut self.cluster, &mut self.scheduler);
        self.devices.stop_workload(&mut self.cluster, &mut self.scheduler)?;
        self.check_deliveries()?;

        let has_majority = |account_id: AccountId| {
            let shard = map.find_shard(account_id.shard_hash());
            shard.can_commit(&shard.replicas, |node_id| !node_ids.contains(&node_id))
        };
        let deliveries = self.devices.list_deliveries(has_majority);
        self.scheduler.add_count("timed_deliveries", deliveries.len() as u64);
        outage.check_latencies(&deliveries, fault_time)
    }

    pub(super) fn inject_outage(&mut self, outage: Outage, node_ids: &[NodeId]) {
        let Self { faults, cluster, scheduler, .. } = self;
        for &node_id in node_ids {
            faults.inject_fault(outage.fault, node_id, cluster, scheduler);
            // A machine without power refuses no connection.
            if outage.fault == Fault::PowerLoss {
                faults.inject_fault(Fault::Silence, node_id, cluster, scheduler);
            }
        }
        if let (Scope::Cluster, [first_host, other_hosts @ ..]) = (outage.scope, &mut cluster.hosts[..]) {
            for host in other_hosts {
                host.disk_latency = first_host.disk_latency;
                host.cpu_quota
                    .iter_mut()
                    .zip(first_host.cpu_quota)
                    .for_each(|(quota, first)| quota.run_time = first.run_time);
            }
        }
    }

    fn check_no_withdrawal(&self) -> CheckResult {
        for status in self.cluster.hosts.iter().flat_map(|host| &host.process).map(|process| process.node.status()) {
            let (node_id, reason) = (status.node_id, status.withdrawal_reason);
            ensure!(
                status.shards.iter().all(|shard| !shard.is_withdrawn),
                "node {node_id} is withdrawn for {reason:?}"
            );
        }
        Ok(())
    }

    /// Returns the counts that rise when a leadership, a device or a replica moves.
    pub(super) fn count_moves(&self) -> [u64; 3] {
        let processes = self.cluster.hosts.iter().flat_map(|host| &host.process);
        [
            processes.map(|process| process.node.status().replication.won_election_count).sum(),
            self.scheduler.counters["logins"],
            self.cluster.find_newest_map().map_or(0, |map| map.version),
        ]
    }
}

//! Seeds in which a healthy cluster gets one fault, and each delivery has a latency bound.

use std::time::Duration;

use ruvo_controller::ClusterMap;
use ruvo_protocol::NodeId;
use ruvo_session::SessionOptions;

use crate::devices::{Activity, Delivery};
use crate::faults::Fault;
use crate::scenario::Scenario;
use crate::scheduler::{Random, Time};
use crate::{CheckResult, ensure};

/// The traffic before the fault, and after its end.
pub const LEAD_TIME: Duration = Duration::from_secs(5);
pub const RETURN_TIME: Duration = Duration::from_secs(25);

const SCOPE_WEIGHTS: [(Scope, u32); 4] =
    [(Scope::Machine, 12), (Scope::Zone, 6), (Scope::Majority, 2), (Scope::Cluster, 2)];

/// The faults of a machine. Each wider scope has a prefix of them.
const FAULTS: [Fault; 12] = [
    Fault::Kill,
    Fault::Silence,
    Fault::Pause,
    Fault::PowerLoss,
    Fault::Reboot,
    Fault::Shutdown,
    Fault::SlowDisk,
    Fault::BlockedDisk,
    Fault::FullDisk,
    Fault::ThrottledCpu,
    Fault::WipeDisk,
    Fault::Isolate,
];

/// The nodes that get the fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Machine,
    Zone,
    /// Two full replicas of one shard.
    Majority,
    /// All nodes become equally slow.
    Cluster,
}

/// The only fault of a seed.
#[derive(Clone, Copy, Debug)]
pub struct Outage {
    pub fault: Fault,
    pub scope: Scope,
    pub node_count: u32,
    /// The time without traffic before [`LEAD_TIME`].
    pub idle_time: Duration,
    pub duration: Duration,
}

/// A delivery may take `failover_latency` if it was sent within `failover_time` of the fault, and otherwise `latency`.
struct Bounds {
    failover_time: Duration,
    failover_latency: Duration,
    latency: Duration,
}

impl Outage {
    pub fn generate(random: &mut Random) -> Self {
        let scope = random.choose_weighted(&SCOPE_WEIGHTS).expect("the weights are positive");
        let fault = random.choose(match scope {
            Scope::Machine => &FAULTS,
            Scope::Zone => &FAULTS[..10],
            Scope::Majority => &FAULTS[..4],
            Scope::Cluster => &[Fault::SlowDisk, Fault::ThrottledCpu],
        });
        let node_count = random.choose(if scope == Scope::Majority { &[6, 9, 12] } else { &[3, 6, 9, 12] });
        Self {
            fault,
            node_count,
            scope,
            idle_time: random.draw_millis(5_000..=130_000),
            duration: random.draw_millis(1_500..=40_000),
        }
    }

    /// Whether the relay meets the bounds. `docs/simulator.md` lists the outages for which it does not.
    pub fn is_tolerated(self) -> bool {
        match self.fault {
            _ if self.scope != Scope::Machine => true,
            Fault::Isolate => false,
            Fault::Silence | Fault::Pause | Fault::PowerLoss | Fault::ThrottledCpu => self.node_count == 3,
            _ => true,
        }
    }

    /// Draws a cluster and devices with default settings, in a network whose latency is far below the bounds.
    pub fn draw_scenario(self, random: &mut Random) -> Scenario {
        let mut scenario = Scenario::generate_with_default_limits(self.node_count, random);
        scenario.session_config.options = SessionOptions::default();
        scenario.peer_latency = random.draw_micros(100..=1_000);
        scenario.disk_latency = random.draw_micros(200..=2_000);
        scenario.device_latency = random.draw_micros(200..=2_000);
        (scenario.device_store_delay, scenario.socket_buffer_bytes) = (Duration::from_millis(1), 1 << 20);
        (scenario.account_count, scenario.body_bytes) = (48, 64..=1_024);
        scenario.activity_weights = vec![(Activity::SendMessage, 1)];
        scenario.activity_interval = random.draw_millis(20..=160);
        scenario.fault_duration = LEAD_TIME + self.duration + RETURN_TIME;
        scenario.outage = Some(self);
        scenario
    }

    pub fn select_nodes(self, map: &ClusterMap, random: &mut Random) -> Vec<NodeId> {
        let node = &map.nodes[random.draw_index(map.nodes.len())];
        match self.scope {
            Scope::Machine => vec![node.node_id],
            Scope::Zone => map.nodes.iter().filter(|it| it.zone == node.zone).map(|it| it.node_id).collect(),
            Scope::Majority => {
                let mut node_ids = Vec::from_iter(map.find_shard(random.draw_nonzero()).list_full_nodes());
                node_ids.remove(random.draw_index(node_ids.len()));
                node_ids
            }
            Scope::Cluster => map.nodes.iter().map(|it| it.node_id).collect(),
        }
    }

    /// Checks the latency of each delivery, for a fault that began at `fault_time`.
    pub fn check_latencies(self, deliveries: &[Delivery], fault_time: Time) -> CheckResult {
        let Some(bounds) = self.find_bounds() else { return Ok(()) };
        let select_bound = |delivery: &Delivery| {
            let is_in_failover =
                delivery.receipt_time > fault_time && delivery.send_time < fault_time + bounds.failover_time;
            if is_in_failover { bounds.failover_latency } else { bounds.latency }
        };
        let late_deliveries = Vec::from_iter(deliveries.iter().filter(|it| it.compute_latency() > select_bound(it)));
        ensure!(self.scope == Scope::Majority || !deliveries.is_empty(), "no delivery was measured");
        late_deliveries.iter().max_by_key(|it| it.compute_latency()).map_or(Ok(()), |delivery| {
            Err(format!(
                "{} of {} deliveries are late: operation {}, sent at {:?}, reached device {} after {:?}, expected at most {:?}",
                late_deliveries.len(),
                deliveries.len(),
                delivery.operation_id,
                delivery.send_time,
                delivery.device_number,
                delivery.compute_latency(),
                select_bound(delivery)
            ))
        })
    }

    fn find_bounds(self) -> Option<Bounds> {
        let [failover_time, failover_latency, latency] = match self.scope {
            Scope::Machine => [5_000, 3_000, 100],
            Scope::Zone | Scope::Majority => [10_000, 5_000, 250],
            Scope::Cluster => return None,
        }
        .map(Duration::from_millis);
        Some(Bounds { failover_time, failover_latency, latency })
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::simulation::Simulation;

    /// With three nodes, an isolated leader has the standby connections of both followers' devices.
    #[test]
    fn isolated_leader_attracts_no_takeovers() {
        let (idle_time, duration) = (Duration::from_secs(5), Duration::from_secs(6));
        let outage = Outage { fault: Fault::Isolate, scope: Scope::Machine, node_count: 3, idle_time, duration };
        let find_failure = |seed| Simulation::run(seed, |random| outage.draw_scenario(random)).0.err();
        let failures: Vec<_> = (0..64).into_par_iter().filter_map(find_failure).collect();
        assert!(failures.is_empty(), "{failures:#?}");
    }

    #[test]
    fn failover_bound_applies_only_to_deliveries_that_overlap_the_failover() {
        let outage = Outage { scope: Scope::Machine, ..Outage::generate(&mut Random::new(0)) };
        let is_in_time = |(send_ms, receipt_ms)| {
            let [send_time, receipt_time] = [send_ms, receipt_ms].map(Duration::from_millis);
            let delivery = Delivery { operation_id: 0, device_number: 0, send_time, receipt_time };
            outage.check_latencies(&[delivery], Duration::from_secs(10)).is_ok()
        };
        assert_eq!([(9_000, 9_100), (9_990, 12_990), (14_999, 17_999), (15_000, 15_100)].map(is_in_time), [true; 4]);
        assert_eq!([(9_000, 9_101), (9_990, 12_991), (14_999, 18_000), (15_000, 15_101)].map(is_in_time), [false; 4]);
    }
}

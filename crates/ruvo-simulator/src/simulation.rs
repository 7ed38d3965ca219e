//! One seed: a phase with faults, a phase in which everything must complete, and the final check.

mod load;
mod outage;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use crate::cluster::{Cluster, ClusterTask};
use crate::devices::{DeviceTask, Devices, LAST_INITIAL_LINK_MS};
use crate::faults::{FaultInjector, FaultTask};
use crate::operator::{Operator, OperatorTask};
use crate::scenario::{LONG_RETENTION, Scenario};
use crate::scheduler::{Random, Scheduler, Time};
use crate::{CheckResult, ensure};

/// How long the recovery may go without delivering an envelope, completing a send, changing the map or a new
/// command of the operator, all of which must end. It is below the node's login timeout, which would hide a login that is never answered.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(25);
/// Without faults, every follower has stored an entry this long after its commit.
const REPLICATION_DELAY: Duration = Duration::from_secs(1);
/// How long a corrected clock may take to reach every shard.
const CLOCK_CORRECTION_DELAY: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// About 100 times the usual count. A seed beyond it is in a loop that takes almost no virtual time.
const MAX_TASK_COUNT: u64 = 5_000_000;

/// Something that happens at a given time.
pub enum Task {
    Cluster(ClusterTask),
    Device(DeviceTask),
    Fault(FaultTask),
    Operator(OperatorTask),
    /// Something has arrived on the connection of the device with this index.
    ReceiveAtDevice(usize),
}

impl From<ClusterTask> for Task {
    fn from(task: ClusterTask) -> Self {
        Self::Cluster(task)
    }
}

impl From<DeviceTask> for Task {
    fn from(task: DeviceTask) -> Self {
        Self::Device(task)
    }
}

impl From<FaultTask> for Task {
    fn from(task: FaultTask) -> Self {
        Self::Fault(task)
    }
}

impl From<OperatorTask> for Task {
    fn from(task: OperatorTask) -> Self {
        Self::Operator(task)
    }
}

pub struct Simulation {
    scenario: Rc<Scenario>,
    scheduler: Scheduler,
    cluster: Cluster,
    devices: Devices,
    faults: FaultInjector,
    operator: Operator,
    max_task_count: u64,
}

impl Simulation {
    fn new(seed: u64, draw_scenario: impl FnOnce(&mut Random) -> Scenario) -> Self {
        let mut random = Random::new(seed);
        let scenario = Rc::new(draw_scenario(&mut random));
        tracing::debug!("{scenario:#?}");
        let mut scheduler = Scheduler::new(random);
        let cluster = Cluster::bootstrap(Rc::clone(&scenario), &mut scheduler);
        let devices = Devices::start(Rc::clone(&scenario), &mut scheduler);
        let faults = FaultInjector::new(Rc::clone(&scenario));
        let operator = Operator::new(Rc::clone(&scenario));
        Self { scenario, scheduler, cluster, devices, faults, operator, max_task_count: MAX_TASK_COUNT }
    }

    /// Returns the seed's result, trace hash and counters. `draw_scenario` is [`Scenario::generate`], or restricts it.
    pub fn run(
        seed: u64,
        draw_scenario: impl FnOnce(&mut Random) -> Scenario,
    ) -> (CheckResult, u64, BTreeMap<String, u64>) {
        let mut simulation = Self::new(seed, draw_scenario);
        let result = match simulation.scenario.outage {
            Some(outage) => simulation.run_outage(outage),
            None => simulation.run_phases(),
        };
        let Self { scenario, mut scheduler, mut cluster, .. } = simulation;
        if result.is_err() {
            cluster.log_state();
        }
        cluster.collect_counters(&mut scheduler);
        scheduler.add_count("virtual_ms", scheduler.now.as_millis() as u64);
        scheduler.add_count(&format!("severities.{:?}", scenario.severity), 1);
        scheduler.add_count("tasks", scheduler.task_count);
        (
            result.map_err(|message| format!("at {:?}: {message}", scheduler.now)),
            scheduler.trace_hash,
            scheduler.counters,
        )
    }

    fn run_phases(&mut self) -> CheckResult {
        // The accounts and the initial links must be in every disk image.
        if self.scenario.severity.may_lose_data() {
            self.run_until(Duration::from_millis(LAST_INITIAL_LINK_MS) + POLL_INTERVAL)?;
            self.wait_until_complete("setup", |this| Ok(this.devices.find_unconfirmed_account()))?;
            self.run_until(self.scheduler.now + REPLICATION_DELAY)?;
        }
        self.scheduler.schedule_after(Duration::ZERO, DeviceTask::PerformActivity);
        self.faults.start(&mut self.cluster, &mut self.scheduler);
        self.operator.start(&mut self.scheduler);
        self.run_until(self.scheduler.now + self.scenario.fault_duration)?;
        tracing::debug!("the faults stop");
        self.operator.is_stopped = true;
        self.faults.stop(&mut self.cluster, &mut self.scheduler);
        self.devices.stop_workload(&mut self.cluster, &mut self.scheduler)?;
        if self.scenario.severity.may_lose_data() {
            // The operator's commands prolong the outage.
            self.wait_until_complete("recovery", |this| Ok(this.cluster.find_busy_node()))?;
            self.devices.reconnect_devices(&mut self.cluster, &mut self.scheduler)?;
        }
        self.check_deliveries()?;
        self.wait_until_complete("trimming", |this| Ok(this.devices.find_untrimmed_mailbox(&mut this.cluster)))?;
        self.wait_until_complete("cleanup", |this| Ok(this.cluster.find_remnant()))?;
        if self.scheduler.counters.contains_key("clock_jumps") { self.probe_clocks() } else { Ok(()) }
    }

    /// Drains the mailboxes and checks the records. A vanished sender's delayed frame can start a fan-out after the
    /// mailbox checks were answered, so a round that first delivers such an operation is followed by another.
    fn check_deliveries(&mut self) -> CheckResult {
        loop {
            // The outboxes must be empty too, because they hold the operations of senders that have vanished.
            self.wait_until_complete("recovery", |this| {
                Ok(this.cluster.find_busy_node().or_else(|| {
                    this.devices.remove_lost_accounts(&mut this.cluster, &mut this.scheduler);
                    this.devices.find_busy_device()
                }))
            })?;
            self.devices.record_final_accounts(&mut self.cluster);
            self.devices.start_drain();
            self.wait_until_complete("delivery", |this| {
                this.devices.drain_mailboxes(&mut this.cluster, &mut this.scheduler)
            })?;
            self.devices.check_records(&self.cluster, &mut self.scheduler)?;
            if !self.devices.has_late_operations() {
                return Ok(());
            }
            self.scheduler.add_count("repeated_drains", 1);
        }
    }

    fn probe_clocks(&mut self) -> CheckResult {
        self.run_until(self.scheduler.now + CLOCK_CORRECTION_DELAY)?;
        self.devices.start_clock_probe(&mut self.cluster, &mut self.scheduler)?;
        self.wait_until_complete("the sign-up", |this| Ok(this.devices.find_busy_device()))?;
        self.devices.read_link_records(&mut self.cluster, &mut self.scheduler)?;
        self.wait_until_complete("the link", |this| Ok(this.devices.find_busy_device()))?;
        if self.scenario.cluster_map.retention == LONG_RETENTION {
            return Ok(());
        }
        self.wait_until_complete("expiry", |this| Ok(this.devices.find_unexpired_mailbox(&mut this.cluster)))
    }

    /// Runs until `find_obstacle` returns `None`.
    fn wait_until_complete(
        &mut self,
        step_name: &str,
        mut find_obstacle: impl FnMut(&mut Self) -> CheckResult<Option<String>>,
    ) -> CheckResult {
        let (mut progress_count, mut deadline) = (None, Time::ZERO);
        while let Some(obstacle) = find_obstacle(self)? {
            let count = ["envelopes", "completed_sends", "distinct_remedies"]
                .iter()
                .flat_map(|&name| self.scheduler.counters.get(name))
                .sum::<u64>()
                + self.cluster.find_newest_map().map_or(0, |map| map.version);
            if progress_count.replace(count) != Some(count) {
                deadline = self.scheduler.now + LIVENESS_TIMEOUT;
            }
            ensure!(self.scheduler.now < deadline, "{step_name} has waited {LIVENESS_TIMEOUT:?} for {obstacle}");
            self.run_until(self.scheduler.now + POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn run_until(&mut self, limit: Time) -> CheckResult {
        let Self { scheduler, cluster, devices, faults, operator, max_task_count, .. } = self;
        while let Some(task) = scheduler.pop_task(limit) {
            ensure!(scheduler.task_count <= *max_task_count, "the seed has scheduled more than {max_task_count} tasks");
            let _span = tracing::error_span!("task", time = ?scheduler.now).entered();
            match task {
                Task::Cluster(task) => cluster.run_task(task, scheduler)?,
                Task::Device(task) => devices.run_task(task, cluster, scheduler)?,
                Task::Fault(task) => faults.run_task(task, cluster, scheduler),
                Task::Operator(task) => operator.run_task(task, cluster, scheduler)?,
                Task::ReceiveAtDevice(index) => devices.receive_segments(index, cluster, scheduler)?,
            }
            faults.handle_interruptions(cluster, scheduler);
        }
        Ok(())
    }
}

//! Measures what each node of an idle cluster costs, to show that the cost does not grow with the cluster.

use std::rc::Rc;
use std::time::Duration;

use crate::cluster::{Cluster, Work};
use crate::scenario::Scenario;
use crate::scheduler::{Random, Scheduler, Time};
use crate::simulation::Task;
use crate::{CheckResult, ensure};

/// Long enough for the elections, and for every node's first report to the controller.
const SETTLING_DURATION: Duration = Duration::from_secs(30);
/// A multiple of every periodic interval of a node.
const MEASURED_DURATION: Duration = Duration::from_secs(30);

/// The cost of one node with default settings.
#[derive(Clone, Copy, Debug)]
pub struct IdleCost {
    /// The rounds of its event loop per second.
    pub rounds_per_s: f64,
    /// The frames that it sends per second.
    pub frames_per_s: f64,
    /// Their bytes per second.
    pub bytes_per_s: f64,
    /// The real time that its rounds take, in microseconds per virtual second.
    pub cpu_us_per_s: f64,
    /// The heap memory that dropping it frees.
    pub heap_bytes: usize,
}

/// Runs `node_count` nodes without devices or faults, and returns the cost of each.
pub fn measure_idle_costs(node_count: u32, read_heap_bytes: impl Fn() -> usize) -> CheckResult<Vec<IdleCost>> {
    let mut random = Random::new(0);
    let scenario = Scenario::generate_with_default_limits(node_count, &mut random);
    let mut scheduler = Scheduler::new(random);
    let mut cluster = Cluster::bootstrap(Rc::new(scenario), &mut scheduler);

    run_until(SETTLING_DURATION, &mut cluster, &mut scheduler)?;
    let obstacle = cluster.hosts.iter().position(|host| host.process.as_ref().is_none_or(|it| !it.node.status().ready));
    ensure!(obstacle.is_none(), "node {obstacle:?} is not ready after {SETTLING_DURATION:?}");
    cluster.hosts.iter_mut().for_each(|host| host.work = Work::default());
    run_until(SETTLING_DURATION + MEASURED_DURATION, &mut cluster, &mut scheduler)?;

    let seconds = MEASURED_DURATION.as_secs_f64();
    let costs = cluster.hosts.iter_mut().map(|host| {
        let heap_bytes = read_heap_bytes();
        host.process = None;
        IdleCost {
            rounds_per_s: host.work.round_count as f64 / seconds,
            frames_per_s: host.work.frame_count as f64 / seconds,
            bytes_per_s: host.work.frame_bytes as f64 / seconds,
            cpu_us_per_s: host.work.real_duration.as_micros() as f64 / seconds,
            heap_bytes: heap_bytes.saturating_sub(read_heap_bytes()),
        }
    });
    Ok(costs.collect())
}

fn run_until(limit: Time, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
    while let Some(task) = scheduler.pop_task(limit) {
        let Task::Cluster(task) = task else { unreachable!("only the cluster runs") };
        cluster.run_task(task, scheduler)?;
    }
    Ok(())
}

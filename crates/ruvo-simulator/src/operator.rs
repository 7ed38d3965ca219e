//! Changes the cluster as an operator would: adds, drains and removes nodes, splits shards and resizes the controller.

mod recovery;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use ruvo_controller::{ClusterMap, Command, NodeState, Policy};
use ruvo_protocol::FEATURE_VERSION;

use self::recovery::RecoveryOperator;
use crate::CheckResult;
use crate::cluster::{Cluster, Input, Membership};
use crate::scenario::{Scenario, Severity};
use crate::scheduler::Scheduler;

const RETRY_INTERVAL: Duration = Duration::from_millis(150);
/// Splits stop here, since each shard makes a seed slower.
const MAX_SHARD_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    AddNode,
    DrainNode,
    ResumeNode,
    RemoveNode,
    SplitShard,
    ResizeController,
    ResizeShards,
    FinalizeUpgrade,
}

pub enum OperatorTask {
    ChangeCluster,
    CheckStatus,
}

pub struct Operator {
    scenario: Rc<Scenario>,
    /// The command that is repeated until a map shows its result or refuses it.
    command: Option<(Change, Command)>,
    /// The commands that precede the random ones.
    planned_commands: VecDeque<(Change, Command)>,
    recovery: RecoveryOperator,
    pub is_stopped: bool,
}

impl Operator {
    pub fn new(scenario: Rc<Scenario>) -> Self {
        let mut planned_commands = VecDeque::new();
        if scenario.replaces_nodes {
            let nodes = scenario.nodes[scenario.cluster_map.nodes.len()..].to_vec();
            let node_ids = scenario.cluster_map.controller.replicas.clone();
            planned_commands.extend([
                (Change::AddNode, Command::AddNodes { nodes }),
                (Change::DrainNode, Command::SetNodeState { node_ids, state: NodeState::Draining }),
            ]);
        }
        Self { scenario, command: None, planned_commands, recovery: RecoveryOperator::default(), is_stopped: false }
    }

    pub fn start(&self, scheduler: &mut Scheduler) {
        if !self.scenario.change_weights.is_empty() || self.scenario.replaces_nodes {
            scheduler.schedule_at(scheduler.now, OperatorTask::ChangeCluster);
        }
        // One lost disk beside one that has yet to finish its bootstrap is a majority to the controller.
        if self.scenario.severity > Severity::Minority {
            scheduler.schedule_at(scheduler.now, OperatorTask::CheckStatus);
        }
    }

    pub fn run_task(&mut self, task: OperatorTask, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        match task {
            OperatorTask::ChangeCluster => self.change_cluster(cluster, scheduler),
            OperatorTask::CheckStatus => {
                scheduler.schedule_after(RETRY_INTERVAL, OperatorTask::CheckStatus);
                cluster.record_silences(RETRY_INTERVAL);
                cluster.update_risks(scheduler.now);
                self.recovery.check_status(cluster, scheduler)?;
            }
        }
        Ok(())
    }

    fn change_cluster(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        let mut delay = RETRY_INTERVAL;
        if let Some(map) = cluster.find_newest_map().filter(|map| cluster.is_trusted(map)).cloned() {
            cluster.update_memberships(&map, scheduler);
            match self.command.take().map(|(change, command)| (change, command.build_delta(&map), command)) {
                Some((change, Ok(Some(_)), command)) => {
                    for host in &mut cluster.hosts {
                        host.push_input(Input::Command(Box::new(command.clone())), scheduler);
                    }
                    self.command = Some((change, command)).filter(|_| !self.is_stopped);
                }
                Some((change, result, _)) => {
                    scheduler.add_count(&format!("changes.{change:?}"), u64::from(result.is_ok()));
                    if self.planned_commands.is_empty() {
                        delay = scheduler.random.draw_around(self.scenario.change_interval);
                    }
                }
                None if self.is_stopped => {}
                None if !self.planned_commands.is_empty() => self.command = self.planned_commands.pop_front(),
                None => {
                    let change = scheduler.random.choose_weighted(&self.scenario.change_weights);
                    self.command =
                        change.and_then(|change| Some((change, self.build_command(change, &map, cluster, scheduler)?)));
                    tracing::debug!(command = ?self.command, "changing the cluster");
                }
            }
        }
        scheduler.schedule_after(delay, OperatorTask::ChangeCluster);
    }

    fn build_command(
        &self,
        change: Change,
        map: &ClusterMap,
        cluster: &Cluster,
        scheduler: &mut Scheduler,
    ) -> Option<Command> {
        let random = &mut scheduler.random;
        let mut change_state = |current_state: NodeState, state: NodeState| {
            let node_ids: Vec<_> =
                map.nodes.iter().filter(|node| node.state == current_state).map(|node| node.node_id).collect();
            (!node_ids.is_empty()).then(|| Command::SetNodeState { node_ids: vec![random.choose(&node_ids)], state })
        };
        match change {
            Change::AddNode => {
                let spare_host = cluster.hosts.iter().find(|host| host.membership == Membership::Spare)?;
                Some(Command::AddNodes { nodes: vec![self.scenario.nodes[spare_host.node_id().0 as usize].clone()] })
            }
            Change::DrainNode => change_state(NodeState::Active, NodeState::Draining),
            Change::ResumeNode => change_state(NodeState::Draining, NodeState::Active),
            Change::RemoveNode => change_state(NodeState::Draining, NodeState::Removed),
            Change::SplitShard if map.shards.len() >= MAX_SHARD_COUNT => None,
            Change::SplitShard => {
                // A random hash favors the wide shards, which have the accounts.
                let hash = random.draw_nonzero();
                Some(Command::SplitShard {
                    shard_id: map.find_shard(hash).shard_id,
                    last_hash: map.find_range(hash).last,
                })
            }
            Change::FinalizeUpgrade => (map.feature_version < FEATURE_VERSION && cluster.is_connected())
                .then_some(Command::RaiseFeatureVersion { feature_version: FEATURE_VERSION }),
            Change::ResizeShards => {
                let shard_replica_count = if map.policy.shard_replica_count == 3 { 5 } else { 3 };
                let has_log_only_voters = random.draw_bool(0.75);
                Some(Command::SetPolicy {
                    policy: Policy { shard_replica_count, has_log_only_voters, ..map.policy.clone() },
                })
            }
            Change::ResizeController => {
                let controller_replica_count = random.choose(&[3, 5, 7]);
                Some(Command::SetPolicy { policy: Policy { controller_replica_count, ..map.policy.clone() } })
            }
        }
    }
}

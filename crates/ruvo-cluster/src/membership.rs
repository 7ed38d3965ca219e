//! Changes to a running cluster: adding, draining and removing nodes, splitting shards and setting the policy.

use std::time::{Duration, Instant};

use ruvo_controller::{ClusterMap, Command, NodeInfo, NodeState, Policy};
use ruvo_protocol::{FEATURE_VERSION, NodeId, ShardId};
use ruvo_relay::admin::{AdminError, AdminNode};
use ruvo_relay::format_error_chain;

use crate::administrator::Administrator;
use crate::error::{ClusterError, Result};
use crate::provisioning::{
    NodeSpec, provision_added_nodes, rename_abandoned_directory, update_operator_files, validate_region,
};

/// The time that the controller has to commit a command, which includes its election.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// The time in which a new leader of the controller gets every node's report, which has the node's feature version.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// This many nodes with the longest host names fit into one admin request.
const NODES_PER_COMMAND: usize = 50;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Administrator {
    /// Adds each of `nodes` that the cluster lacks, writes their directories beside `admin.toml`, and returns their IDs.
    ///
    /// Start each node without `--bootstrap`. The controller then moves replicas to it.
    pub fn add_nodes(&self, nodes: &[NodeSpec]) -> Result<Vec<NodeId>> {
        let authority = self.read_authority()?;
        let mut cluster_map = self.wait_for_controller()?;
        let mut next_id = cluster_map.nodes.last().map_or(0, |node| node.node_id.0 + 1);
        let mut described_nodes: Vec<NodeInfo> = Vec::new();
        for node in nodes {
            node.validate()?;
            let mut info = node.describe(NodeId(next_id));
            match cluster_map.list_members().find(|member| member.peer_address == info.peer_address) {
                Some(member) => info.node_id = member.node_id,
                None => next_id += 1,
            }
            described_nodes.push(info);
        }
        let node_ids: Vec<NodeId> = described_nodes.iter().map(|node| node.node_id).collect();
        for &node_id in node_ids.iter().filter(|&&node_id| cluster_map.find_node(node_id).is_none()) {
            rename_abandoned_directory(&self.cluster_map_path, node_id)?;
        }
        for chunk in described_nodes.chunks(NODES_PER_COMMAND) {
            cluster_map = self.run_command(&Command::AddNodes { nodes: chunk.to_vec() })?;
        }
        update_operator_files(&self.cluster_map_path, &cluster_map)?;
        provision_added_nodes(&self.cluster_map_path, &authority, node_ids.iter().copied().zip(nodes))?;
        Ok(node_ids)
    }

    /// Starts or ends the draining of `node_ids`, and returns without waiting for any replica to move.
    pub fn set_draining(&self, node_ids: &[NodeId], is_draining: bool) -> Result<()> {
        let state = if is_draining { NodeState::Draining } else { NodeState::Active };
        self.run_command(&Command::SetNodeState { node_ids: node_ids.to_vec(), state }).map(drop)
    }

    /// Waits until `node_ids` hold no replicas. `report_progress` gets the number that remain.
    pub fn wait_until_empty(
        &self,
        node_ids: &[NodeId],
        timeout: Duration,
        mut report_progress: impl FnMut(usize),
    ) -> Result<()> {
        let result = self.wait_for_map("the nodes did not become empty", timeout, |cluster_map| {
            let groups = node_ids.iter().flat_map(|&node_id| cluster_map.list_node_groups(node_id));
            let shard_ids: Vec<_> = groups.map(|group| group.shard_id.0).collect();
            report_progress(shard_ids.len());
            Ok((!shard_ids.is_empty()).then(|| format!("they still have replicas of shards {shard_ids:?}; each needs a quorum, and a node with free disk space that its leader reaches; see `ruvo admin status`")))
        });
        result.map(drop)
    }

    /// Drains `node_ids`, waits until they are empty, and removes them. Other nodes then refuse their connections.
    pub fn remove_nodes(
        &self,
        node_ids: &[NodeId],
        timeout: Duration,
        report_progress: impl FnMut(usize),
    ) -> Result<()> {
        let cluster_map = self.wait_for_controller()?;
        let is_removed =
            |node_id: &NodeId| cluster_map.find_node(*node_id).is_some() && !cluster_map.has_member(*node_id);
        let node_ids: Vec<NodeId> = node_ids.iter().copied().filter(|node_id| !is_removed(node_id)).collect();
        self.set_draining(&node_ids, true)?;
        self.wait_until_empty(&node_ids, timeout, report_progress)?;
        let cluster_map = self.run_command(&Command::SetNodeState { node_ids, state: NodeState::Removed })?;
        update_operator_files(&self.cluster_map_path, &cluster_map)
    }

    /// Halves the range of `shard_id`, waits for the split, and returns the ID of the shard with the upper half.
    pub fn split_shard(&self, shard_id: ShardId, timeout: Duration) -> Result<ShardId> {
        let cluster_map = self.wait_for_controller()?;
        let shard = cluster_map.shards.iter().find(|shard| shard.shard_id == shard_id);
        let last_hash = cluster_map.find_range(shard.ok_or(ClusterError::UnknownShard { shard_id })?.first_hash).last;
        self.run_command(&Command::SplitShard { shard_id, last_hash })?;
        let cluster_map = self.wait_for_map("the shard did not split", timeout, |cluster_map| {
            Ok(cluster_map.find_shard(last_hash).is_splitting.then(|| "it splits once it has a leader".to_owned()))
        })?;
        Ok(cluster_map.find_shard(last_hash).shard_id)
    }

    /// Lets the nodes use the features of this build, and returns the cluster's feature version. No node can then run an
    /// earlier one.
    pub fn finalize_upgrade(&self) -> Result<u32> {
        let deadline = Instant::now() + REPORT_TIMEOUT;
        loop {
            match self.run_command(&Command::RaiseFeatureVersion { feature_version: FEATURE_VERSION }) {
                Err(ClusterError::Admin(AdminError::Refused { .. })) if Instant::now() < deadline => {
                    std::thread::sleep(POLL_INTERVAL)
                }
                result => return Ok(result?.feature_version),
            }
        }
    }

    /// Changes how long an unacknowledged envelope is kept, also one that is queued.
    pub fn set_retention(&self, retention: Duration) -> Result<()> {
        update_operator_files(&self.cluster_map_path, &self.run_command(&Command::SetRetention { retention })?)
    }

    /// Puts every node of `zones` into `region`, or into none if that is empty. The controller then moves replicas.
    pub fn set_region(&self, region: String, zones: Vec<String>) -> Result<()> {
        validate_region(&region)?;
        update_operator_files(&self.cluster_map_path, &self.run_command(&Command::SetRegion { zones, region })?)
    }

    /// Replaces the controller's settings.
    pub fn set_policy(&self, policy: Policy) -> Result<()> {
        self.run_command(&Command::SetPolicy { policy }).map(drop)
    }

    /// Returns the committed map, once the controller has a leader.
    pub fn wait_for_controller(&self) -> Result<ClusterMap> {
        self.wait_for_map("the controller did not confirm the cluster map", COMMAND_TIMEOUT, |_| Ok(None))
    }

    /// Sends `command` to the controller's leader until a committed map shows its result, and returns that map.
    fn run_command(&self, command: &Command) -> Result<ClusterMap> {
        self.wait_for_map("the controller did not commit the change", COMMAND_TIMEOUT, |cluster_map| {
            if command.build_delta(cluster_map) == Ok(None) {
                return Ok(None);
            }
            let replicas: Vec<_> = cluster_map.controller.replicas.iter().map(|node_id| node_id.0).collect();
            let state = format!("it needs a majority of nodes {replicas:?}");
            let leader = cluster_map.controller_leader.and_then(|node_id| cluster_map.find_node(node_id));
            match leader.map(|leader| self.client.change_cluster(&AdminNode::from(leader), command)) {
                Some(Err(error @ AdminError::Refused { .. })) => Err(error.into()),
                Some(Err(error)) => Ok(Some(format!("{error}; {state}"))),
                _ => Ok(Some(state)),
            }
        })
    }

    /// Calls `find_obstacle` with the committed map until it returns `None`, and returns that map.
    pub(crate) fn wait_for_map(
        &self,
        expectation: &'static str,
        timeout: Duration,
        mut find_obstacle: impl FnMut(&ClusterMap) -> Result<Option<String>>,
    ) -> Result<ClusterMap> {
        let started_at = Instant::now();
        loop {
            let state = match self.fetch_committed_map() {
                Ok(cluster_map) => match find_obstacle(&cluster_map)? {
                    None => return Ok(cluster_map),
                    Some(state) => state,
                },
                Err(error) => format_error_chain(&error),
            };
            if started_at.elapsed() >= timeout {
                return Err(ClusterError::Timeout { expectation, timeout, state });
            }
            // A long wait polls less often.
            std::thread::sleep((started_at.elapsed() / 10).clamp(POLL_INTERVAL, 20 * POLL_INTERVAL));
        }
    }
}

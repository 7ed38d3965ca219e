//! Obtains the cluster map from running nodes. The operator's `cluster.toml` names whom to ask, and confirms nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, MapDelta};
use ruvo_protocol::NodeId;
use ruvo_relay::admin::{AdminError, AdminNode};

use crate::administrator::{Administrator, select_nodes};
use crate::error::{ClusterError, Result};
use crate::status::create_request_pool;

/// The nodes that are asked for the map, besides the controller's.
const MAP_SOURCE_COUNT: usize = 5;
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

impl Administrator {
    /// Returns the newest map that a few nodes have. It needs no controller, unless the last known map is newer or from
    /// another history.
    pub fn fetch_current_map(&self) -> Result<ClusterMap> {
        self.fetch_map_from(&BTreeSet::new())
    }

    /// Like [`Self::fetch_current_map`], but returns the last known map if that fails. Use it only to find nodes.
    pub fn fetch_cluster_map(&self) -> ClusterMap {
        self.fetch_current_map().unwrap_or_else(|_| self.get_known_map())
    }

    /// Returns a map with every change that the controller's leader has committed.
    pub(crate) fn fetch_committed_map(&self) -> Result<ClusterMap> {
        self.confirm_map(self.fetch_current_map()?)
    }

    /// Like [`Self::fetch_current_map`], and also asks `node_ids`.
    pub(crate) fn fetch_map_from(&self, node_ids: &BTreeSet<NodeId>) -> Result<ClusterMap> {
        let known_map = self.get_known_map();
        let is_successor =
            |map: &ClusterMap| map.version >= known_map.version && !known_map.is_other_history(&map.build_delta(0));
        let (mut asked_ids, mut answers, mut last_error) = (BTreeSet::new(), BTreeMap::new(), None);
        let mut cluster_map = None;
        loop {
            // The first nodes may all be down, or have lost their disks.
            let asks_all = !asked_ids.is_empty() && !cluster_map.as_ref().is_some_and(is_successor);
            let maps = [&known_map].into_iter().chain(&cluster_map);
            let sources = maps.flat_map(|map| select_sources(map, |node_id| asks_all || node_ids.contains(&node_id)));
            let mut sources = BTreeMap::from_iter(sources.map(|node| (node.node_id, node)));
            sources.retain(|&node_id, _| asked_ids.insert(node_id));
            if sources.is_empty() {
                break;
            }
            last_error = self.collect_answers(sources, &known_map, &mut answers).or(last_error);
            cluster_map = known_map.build_from_answers(answers.values());
        }
        let cluster_map =
            cluster_map.ok_or_else(|| ClusterError::Unreachable(last_error.expect("a map has a member")))?;
        cluster_map.validate()?;
        if !is_successor(&cluster_map) {
            let (version, known_version) = (cluster_map.version, known_map.version);
            return self.confirm_map(cluster_map).map_err(|_| ClusterError::UnconfirmedMap { version, known_version });
        }
        self.cluster_map.lock().expect("no holder of the lock panics").clone_from(&cluster_map);
        Ok(cluster_map)
    }

    pub(crate) fn get_known_map(&self) -> ClusterMap {
        self.cluster_map.lock().expect("no holder of the lock panics").clone()
    }

    /// Adds the changes that the controller's leader has, and fails if no majority confirms a leader of this map.
    fn confirm_map(&self, mut cluster_map: ClusterMap) -> Result<ClusterMap> {
        let voters = cluster_map.controller.replicas.iter().map(|node_id| node_id.0).collect();
        if let Ok(leader_id) = self.find_leader(&cluster_map, CONTROLLER_SHARD_ID)
            && let Some(leader) = select_nodes(&cluster_map, |node_id| node_id == leader_id).first()
        {
            let delta = self.client.get_map_delta(leader, cluster_map.version)?;
            // A new leader has applied the entries of earlier terms once its map names it.
            if delta.controller_leader == Some(leader_id) && !cluster_map.is_other_history(&delta) {
                cluster_map.apply_delta(delta);
                return Ok(cluster_map);
            }
        }
        Err(ClusterError::NoController { voters })
    }

    /// Asks `nodes` concurrently, and returns the last error. The first answers may be from nodes that are cut off, so a
    /// late voter of the controller gets the whole timeout until a majority has answered.
    fn collect_answers(
        &self,
        nodes: BTreeMap<NodeId, AdminNode>,
        known_map: &ClusterMap,
        answers: &mut BTreeMap<NodeId, MapDelta>,
    ) -> Option<AdminError> {
        let (pool, (sender, receiver)) = (create_request_pool(nodes.len()), mpsc::channel());
        let (mut pending_ids, mut last_error) = (BTreeSet::from_iter(nodes.keys().copied()), None);
        for (node_id, node) in nodes {
            let (client, sender) = (self.client.clone(), sender.clone());
            pool.spawn_fifo(move || _ = sender.send((node_id, client.get_map_delta(&node, 0))));
        }
        drop(sender);
        loop {
            let newest_groups = answers.values().max_by_key(|answer| answer.version).map(|answer| &answer.groups);
            let controller = newest_groups.into_iter().flatten().rfind(|group| group.shard_id == CONTROLLER_SHARD_ID);
            let voters = &controller.unwrap_or(&known_map.controller).replicas;
            let has_majority = voters.iter().filter(|id| answers.contains_key(id)).count() > voters.len() / 2;
            let must_wait = answers.is_empty() || (!has_majority && voters.iter().any(|id| pending_ids.contains(id)));
            let timeout = if must_wait { Duration::MAX } else { LATE_ANSWER_TIMEOUT };
            let Ok((node_id, result)) = receiver.recv_timeout(timeout) else { return last_error };
            pending_ids.remove(&node_id);
            match result {
                Ok(answer) => _ = answers.insert(node_id, answer),
                Err(error) => last_error = Some(error),
            }
        }
    }
}

/// Returns the first members of `cluster_map`, the controller's nodes, and those that satisfy `is_required`.
fn select_sources(cluster_map: &ClusterMap, is_required: impl Fn(NodeId) -> bool) -> Vec<AdminNode> {
    let first_ids = Vec::from_iter(cluster_map.list_members().take(MAP_SOURCE_COUNT).map(|node| node.node_id));
    select_nodes(cluster_map, |id| first_ids.contains(&id) || cluster_map.controller.has_node(id) || is_required(id))
}

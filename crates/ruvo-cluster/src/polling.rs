//! Asks many nodes without waiting for those that the others report as silent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use ruvo_controller::ClusterMap;
use ruvo_node::ShardStatus;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::{AdminClient, AdminError, AdminNode, RelayStatus};
use ruvo_replication::ReplicaStatus;

use crate::administrator::{Administrator, NodeResults, select_nodes};
use crate::error::{ClusterError, Result};
use crate::status::{create_request_pool, query_nodes};

/// Every node gets this long, and [`LATENCY_FACTOR`] times as long as the slowest answer took.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
const LATENCY_FACTOR: u32 = 3;
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);

type Answers<T> = BTreeMap<NodeId, Result<T, AdminError>>;

impl Administrator {
    /// Calls `query` for all `nodes` concurrently, and omits those that are pending when `is_sufficient` accepts the
    /// results. A late node gets [`AdminError::Silent`] if it answers none of its leaders either. One that is only slow
    /// or far away gets the whole timeout.
    pub(crate) fn poll_nodes<T: Send + 'static>(
        &self,
        nodes: Vec<AdminNode>,
        query: impl Fn(&AdminClient, &AdminNode) -> Result<T, AdminError> + Copy + Send + 'static,
        is_sufficient: impl Fn(&Answers<T>) -> bool,
    ) -> Answers<T> {
        let (started_at, pool, (sender, receiver)) =
            (Instant::now(), create_request_pool(nodes.len()), mpsc::channel());
        let mut pending_ids: BTreeSet<_> = nodes.iter().map(|node| node.node_id).collect();
        for node in nodes {
            let (client, sender) = (self.client.clone(), sender.clone());
            pool.spawn_fifo(move || _ = sender.send((node.node_id, query(&client, &node))));
        }
        let (mut answers, mut check_at) = (Answers::new(), started_at + MIN_ANSWER_TIMEOUT);
        let mut has_checked = false;
        while !pending_ids.is_empty() && !is_sufficient(&answers) {
            match receiver.recv_timeout(check_at.saturating_duration_since(Instant::now())) {
                Ok((node_id, result)) => {
                    if result.is_ok() && !has_checked {
                        check_at = check_at.max(started_at + started_at.elapsed() * LATENCY_FACTOR);
                    }
                    pending_ids.remove(&node_id);
                    answers.insert(node_id, result);
                }
                Err(_) => {
                    has_checked |= answers.values().any(Result::is_ok);
                    for node_id in self.find_silent_nodes(&pending_ids, &answers) {
                        pending_ids.remove(&node_id);
                        answers.insert(node_id, Err(AdminError::Silent { node_id }));
                    }
                    check_at = Instant::now() + SILENCE_CHECK_INTERVAL;
                }
            }
        }
        answers
    }

    /// Like [`Self::poll_nodes`], with a result for each node.
    pub(crate) fn poll_all_nodes<T: Send + 'static>(
        &self,
        nodes: Vec<AdminNode>,
        query: impl Fn(&AdminClient, &AdminNode) -> Result<T, AdminError> + Copy + Send + 'static,
    ) -> NodeResults<T> {
        self.poll_nodes(nodes, query, |_| false).into_iter().collect()
    }

    /// Returns the leader of `shard_id`, as soon as a majority of its voters has confirmed it.
    pub(crate) fn find_leader(&self, cluster_map: &ClusterMap, shard_id: ShardId) -> Result<NodeId> {
        let statuses = self.poll_until_leaders(cluster_map, &[shard_id].into());
        let leader = select_leader(shard_id, statuses.iter().map(|status| (status.node_id, status)));
        Ok(leader.ok_or(ClusterError::NoLeader { shard_id })?.0)
    }

    /// Returns the statuses of the replicas of `shard_ids`, as soon as they show a confirmed leader of each, or else once
    /// no election is to be expected.
    pub(crate) fn poll_until_leaders(
        &self,
        cluster_map: &ClusterMap,
        shard_ids: &BTreeSet<ShardId>,
    ) -> Vec<RelayStatus> {
        let groups = cluster_map.list_groups().filter(|group| shard_ids.contains(&group.shard_id)).collect_vec();
        let node_ids: BTreeSet<_> = groups.iter().flat_map(|group| group.list_nodes()).collect();
        let has_leaders = |statuses: &Answers<RelayStatus>| {
            groups.iter().all(|group| {
                let replicas = group.list_nodes().filter_map(|id| Some((id, statuses.get(&id)?.as_ref().ok()?)));
                select_leader(group.shard_id, replicas).is_some()
            })
        };
        let poll_statuses = || {
            let nodes = select_nodes(cluster_map, |node_id| node_ids.contains(&node_id));
            self.poll_nodes(nodes, AdminClient::get_status, has_leaders)
        };
        let mut election_deadline = None;
        loop {
            let statuses = poll_statuses();
            // The followers of a silent leader are about to elect another.
            let has_silent_node = statuses.values().any(|status| matches!(status, Err(AdminError::Silent { .. })));
            let deadline = *election_deadline.get_or_insert_with(|| Instant::now() + ELECTION_TIMEOUT);
            if !has_silent_node || has_leaders(&statuses) || Instant::now() >= deadline {
                return statuses.into_values().flatten().collect();
            }
        }
    }

    /// Returns those of `pending_ids` that some leader among `answers` reports as silent, and none as responsive.
    fn find_silent_nodes<T>(&self, pending_ids: &BTreeSet<NodeId>, answers: &Answers<T>) -> Vec<NodeId> {
        let cluster_map = self.get_known_map();
        let neighbor_ids = list_neighbors(&cluster_map, pending_ids);
        let neighbors =
            select_nodes(&cluster_map, |id| neighbor_ids.contains(&id) && answers.get(&id).is_some_and(Result::is_ok));
        let statuses = query_nodes(&neighbors, |node| self.client.get_status(node));
        let statuses = statuses.iter().flatten().map(|status| &status.node).collect_vec();
        let is_silent = |node_id: &NodeId| {
            statuses.iter().any(|status| status.silent_followers.contains(node_id))
                && !statuses.iter().any(|status| status.responsive_followers.contains(node_id))
        };
        pending_ids.iter().copied().filter(is_silent).collect()
    }
}

/// Returns the nodes that share a shard with one of `node_ids`, including those.
pub(crate) fn list_neighbors(cluster_map: &ClusterMap, node_ids: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let groups = cluster_map.list_groups().filter(|group| group.list_nodes().any(|id| node_ids.contains(&id)));
    groups.flat_map(|group| group.list_nodes()).collect()
}

/// A deposed leader may not know it yet, but then every majority of its voters includes one with a higher term.
pub(crate) fn select_leader<'a>(
    shard_id: ShardId,
    statuses: impl Iterator<Item = (NodeId, &'a RelayStatus)>,
) -> Option<(NodeId, ReplicaStatus)> {
    let statuses = statuses.collect_vec();
    let shards = list_replica_statuses(shard_id, statuses.iter().copied());
    let leaders = shards.filter(|(_, shard)| shard.replica.is_leader && shard.replica.is_current);
    let (leader_id, leader) = leaders.max_by_key(|(_, shard)| shard.replica.term)?;
    let has_term = |shard: &ShardStatus| (shard.shard_id, shard.replica.term) == (shard_id, leader.replica.term);
    let confirmations =
        statuses.iter().filter(|(id, status)| leader.voters.contains(id) && status.node.list_replicas().any(has_term));
    (confirmations.count() > leader.voters.len() / 2).then_some((leader_id, leader.replica))
}

/// Returns the replica of `shard_id` in each of `statuses` that has one.
pub(crate) fn list_replica_statuses<'a>(
    shard_id: ShardId,
    statuses: impl Iterator<Item = (NodeId, &'a RelayStatus)>,
) -> impl Iterator<Item = (NodeId, &'a ShardStatus)> {
    let find_shard = move |status: &'a RelayStatus| status.node.shards.iter().find(|shard| shard.shard_id == shard_id);
    statuses.filter_map(move |(node_id, status)| Some((node_id, find_shard(status)?)))
}

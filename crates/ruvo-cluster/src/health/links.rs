//! Whether the replicas that remain during a restart can reach each other. While their leader runs, they need not.

use std::collections::BTreeSet;

use itertools::Itertools;
use ruvo_controller::ShardInfo;
use ruvo_protocol::{NodeId, ShardId};

use super::{ClusterSurvey, Problem, group_problems};

/// A node that dials, and its peer.
type Link = (NodeId, NodeId);

/// The replicas of a group that run during a restart.
struct RemainingVoters<'a> {
    group: &'a ShardInfo,
    voters: &'a [NodeId],
    node_ids: Vec<NodeId>,
}

impl ClusterSurvey {
    /// Lists both directions of each link that a group needs without `stopped_ids`, and that no heartbeat has just used.
    pub(crate) fn list_idle_links(&self, stopped_ids: &BTreeSet<NodeId>) -> BTreeSet<Link> {
        // A new leader lists every follower as responsive for a second, so the follower must know that leader too.
        let leads = |node_id, peer_id| {
            let mut peer_shards = self.find_status(peer_id).into_iter().flat_map(|status| status.node.list_replicas());
            self.find_status(node_id).is_some_and(|status| status.node.responsive_followers.contains(&peer_id))
                && peer_shards.any(|shard| shard.replica.leader == Some(node_id))
        };
        let voter_sets = self.list_remaining_voters(stopped_ids);
        let links = voter_sets.iter().flat_map(|it| it.node_ids.iter().copied().array_combinations());
        links
            .filter(|&[node, peer]| !leads(node, peer) && !leads(peer, node))
            .flat_map(|[node, peer]| [(node, peer), (peer, node)])
            .collect()
    }

    /// Returns the groups in which no remaining voter reaches a majority. A link works unless both ends fail to dial.
    pub(crate) fn find_link_blockers(
        &self,
        stopped_ids: &BTreeSet<NodeId>,
        failed_links: &BTreeSet<Link>,
    ) -> Vec<Problem<ShardId>> {
        let is_down = |node, peer| failed_links.contains(&(node, peer)) && failed_links.contains(&(peer, node));
        let describe_blocker = |RemainingVoters { group, voters, node_ids }| {
            let can_lead = |node| {
                !group.is_log_only(node)
                    && group.can_commit(voters, |peer| node_ids.contains(&peer) && !is_down(node, peer))
            };
            node_ids.iter().all(|&node| !can_lead(node)).then(|| {
                let node_ids = node_ids.iter().sorted().join(", ");
                (
                    group.shard_id,
                    format!("nodes {node_ids} cannot reach each other; check the network between their peer ports"),
                )
            })
        };
        group_problems(self.list_remaining_voters(stopped_ids).into_iter().filter_map(describe_blocker))
    }

    /// Omits the sets that lack a majority whatever their links. During a move, either set of voters may have to form a majority.
    fn list_remaining_voters(&self, stopped_ids: &BTreeSet<NodeId>) -> Vec<RemainingVoters<'_>> {
        let groups = self.list_existing_shards().chain([&self.cluster_map.controller]);
        let voter_sets =
            groups.flat_map(|it| [&it.replicas].into_iter().chain(&it.target).map(move |voters| (it, voters)));
        let affected_sets = voter_sets.filter(|(_, voters)| voters.iter().any(|id| stopped_ids.contains(id)));
        let remaining_sets = affected_sets.map(|(group, voters)| {
            let unavailable_ids = self.list_unavailable_replicas(group);
            let node_ids =
                voters.iter().copied().filter(|id| !stopped_ids.contains(id) && !unavailable_ids.contains(id));
            RemainingVoters { group, voters, node_ids: node_ids.collect() }
        });
        remaining_sets.filter(|it| it.group.can_commit(it.voters, |id| it.node_ids.contains(&id))).collect()
    }
}

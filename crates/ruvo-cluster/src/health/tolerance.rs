//! Which further losses the cluster survives with the replicas that are ready now.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ruvo_controller::{FailureDomain, NodeInfo, NodeState, ShardInfo};
use ruvo_protocol::{NodeId, ShardId};
use serde::Serialize;

use super::{ClusterSurvey, Problem};

/// What the loss of one machine, zone or region would stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LossTolerance {
    /// The kind of loss.
    pub domain: FailureDomain,
    /// The shards that would lack a majority of ready replicas without each domain. It omits the domains that none needs.
    pub stopped_shards: BTreeMap<String, Vec<ShardId>>,
}

impl ClusterSurvey {
    /// Assesses the loss of a machine, of a zone and, if a node has one, of a region.
    pub(super) fn assess_loss_tolerances(&self) -> Vec<LossTolerance> {
        let has_regions = self.cluster_map.list_members().any(|node| !node.region.is_empty());
        let domains = [FailureDomain::Machine, FailureDomain::Zone].into_iter();
        let mut tolerances = Vec::from_iter(
            domains
                .chain(has_regions.then_some(FailureDomain::Region))
                .map(|domain| LossTolerance { domain, stopped_shards: BTreeMap::new() }),
        );
        for shard in self.list_existing_shards() {
            let unready_ids = self.list_unready_replicas(shard);
            for LossTolerance { domain, stopped_shards } in &mut tolerances {
                for name in self.list_needed_domains(shard, *domain, &unready_ids) {
                    stopped_shards.entry(name.to_owned()).or_default().push(shard.shard_id);
                }
            }
        }
        tolerances
    }

    /// Lists the shards whose majority is in one region, although the active nodes permit another placement.
    pub(super) fn list_placement_problems(&self) -> Vec<Problem<ShardId>> {
        let nodes = self.cluster_map.nodes.iter().filter(|node| node.state == NodeState::Active).collect_vec();
        let replica_counts = BTreeSet::from_iter(self.list_existing_shards().map(|shard| shard.replicas.len()));
        let is_avoidable = |&count: &usize| FailureDomain::Region.is_loss_tolerable(count, &nodes);
        let avoidable_counts = replica_counts.into_iter().filter(is_avoidable).collect_vec();
        let is_misplaced = |shard: &&ShardInfo| {
            avoidable_counts.contains(&shard.replicas.len())
                && !self.list_needed_domains(shard, FailureDomain::Region, &[]).is_empty()
        };
        let ids = self.list_existing_shards().filter(is_misplaced).map(|shard| shard.shard_id).collect_vec();
        let description = match self.cluster_map.policy.is_balancing_enabled {
            true => "one region has the majority of the replicas, until the controller has moved one",
            false => {
                "one region has the majority of the replicas; run `ruvo admin set-policy is_balancing_enabled=true`"
            }
        };
        Vec::from_iter((!ids.is_empty()).then(|| Problem { ids, description: description.to_owned() }))
    }

    /// Lists the domains with a ready replica of `shard` without which the other ready ones are no majority.
    fn list_needed_domains(&self, shard: &ShardInfo, domain: FailureDomain, unready_ids: &[NodeId]) -> Vec<&str> {
        let ready_ids = shard.replicas.iter().filter(|node_id| !unready_ids.contains(node_id));
        let ready_nodes: Vec<&NodeInfo> = ready_ids.filter_map(|&id| self.cluster_map.find_node(id)).collect();
        let is_needed = |name: &&str| {
            let is_remaining = |id| ready_nodes.iter().any(|node| node.node_id == id && domain.get_name(node) != *name);
            !shard.can_commit(&shard.replicas, is_remaining)
        };
        ready_nodes.iter().map(|node| domain.get_name(node)).unique().filter(is_needed).collect()
    }
}

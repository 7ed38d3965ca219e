//! Approves a restart, and reserves it on its nodes, so that no other operator counts them as running.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::AdminNode;

use crate::administrator::{Administrator, select_nodes};
use crate::error::Result;
use crate::health::{ClusterSurvey, Problem};
use crate::status::query_nodes;

impl Administrator {
    /// Returns the groups that need some of `node_ids`. If there is none, those nodes count as stopped in other calls,
    /// until their processes exit or `duration` has passed.
    pub fn reserve_restart(&self, node_ids: &BTreeSet<NodeId>, duration: Duration) -> Result<Vec<Problem<ShardId>>> {
        let survey = self.survey_cluster(Some(node_ids))?;
        let mut blockers = survey.find_restart_blockers(node_ids);
        blockers.extend(self.find_link_blockers(&survey, node_ids));
        if !blockers.is_empty() || duration.is_zero() {
            return Ok(blockers);
        }
        let nodes = select_nodes(&survey.cluster_map, |id| node_ids.contains(&id) && survey.find_status(id).is_some());
        let reservation_id = rand::random();
        // Of two concurrent calls, at least one sees the other's reservation in its second survey.
        let result = self
            .set_reservation(&nodes, reservation_id, duration)
            .and_then(|()| Ok(self.survey_cluster(Some(node_ids))?.find_restart_blockers(node_ids)));
        if !result.as_ref().is_ok_and(Vec::is_empty) {
            // A reservation that this misses expires.
            _ = self.set_reservation(&nodes, reservation_id, Duration::ZERO);
        }
        result
    }

    /// Returns the groups whose remaining replicas could elect no leader, because they cannot reach each other.
    fn find_link_blockers(&self, survey: &ClusterSurvey, node_ids: &BTreeSet<NodeId>) -> Vec<Problem<ShardId>> {
        let peers_by_node = survey.list_idle_links(node_ids).into_iter().into_group_map();
        let nodes = select_nodes(&survey.cluster_map, |node_id| peers_by_node.contains_key(&node_id));
        let failures = query_nodes(&nodes, |node| {
            let probed_ids = &peers_by_node[&node.node_id];
            // The probe of a broken link can outlast the request's timeout.
            let peer_ids = self.client.probe_peers(node, probed_ids.clone()).unwrap_or_else(|_| probed_ids.clone());
            Vec::from_iter(peer_ids.into_iter().map(|peer_id| (node.node_id, peer_id)))
        });
        survey.find_link_blockers(node_ids, &failures.into_iter().flatten().collect())
    }

    pub(crate) fn set_reservation(&self, nodes: &[AdminNode], reservation_id: u64, duration: Duration) -> Result<()> {
        let results = query_nodes(nodes, |node| self.client.reserve_restart(node, reservation_id, duration));
        Ok(results.into_iter().collect::<std::result::Result<(), _>>()?)
    }
}

//! Replaces a replica in which a read has found damage.

use std::collections::BTreeSet;
use std::io::BufReader;
use std::time::Duration;

use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::format_error_chain;
use ruvo_replication::verify_backup;

use crate::administrator::{Administrator, select_nodes};
use crate::error::{ClusterError, Result};
use crate::health::ClusterSurvey;

/// Outlasts a survey and one request. The command ends the reservation itself.
const RESERVATION_DURATION: Duration = Duration::from_secs(120);

impl Administrator {
    /// Makes `node_id` delete its damaged replica of `shard_id` and copy it again, if a majority of the others is ready.
    pub fn rebuild_replica(&self, shard_id: ShardId, node_id: NodeId) -> Result<()> {
        let node_ids = BTreeSet::from([node_id]);
        let survey = self.survey_cluster(Some(&node_ids))?;
        survey.cluster_map.find_group(shard_id).ok_or(ClusterError::UnknownShard { shard_id })?;
        let has_other_damage =
            survey.statuses.values().flatten().any(|it| it.node_id != node_id && it.damaged_shards.contains(&shard_id));
        // A damaged replica still votes and stores entries, and the leader supplies the snapshot.
        if has_other_damage {
            self.verify_leader(&survey, shard_id)?;
        }
        let (nodes, reservation_id) = (select_nodes(&survey.cluster_map, |id| id == node_id), rand::random());
        // Of two concurrent calls, at least one sees the other's reservation, or its deleted replica.
        let result = self
            .set_reservation(&nodes, reservation_id, RESERVATION_DURATION)
            .and_then(|()| self.check_remaining_replicas(shard_id, &node_ids, has_other_damage))
            .and_then(|()| Ok(nodes.iter().try_for_each(|node| self.client.rebuild_replica(node, shard_id))?));
        // A reservation that this misses expires.
        _ = self.set_reservation(&nodes, reservation_id, Duration::ZERO);
        result
    }

    /// Fails unless `shard_id` has a ready majority without `node_ids`. A damaged replica counts if `is_leader_verified`.
    fn check_remaining_replicas(
        &self,
        shard_id: ShardId,
        node_ids: &BTreeSet<NodeId>,
        is_leader_verified: bool,
    ) -> Result<()> {
        let mut survey = self.survey_cluster(Some(node_ids))?;
        if is_leader_verified {
            survey.statuses.values_mut().flatten().for_each(|status| status.damaged_shards.clear());
        }
        let blocker = survey.find_restart_blockers(node_ids).into_iter().find(|it| it.ids.contains(&shard_id));
        blocker.map_or(Ok(()), |blocker| Err(ClusterError::RebuildRefused { shard_id, reason: blocker.description }))
    }

    /// Reads the whole state of the leader of `shard_id`, since no backup may have done so since its node started.
    fn verify_leader(&self, survey: &ClusterSurvey, shard_id: ShardId) -> Result<()> {
        let leader_id = self.find_leader(&survey.cluster_map, shard_id)?;
        let leader = select_nodes(&survey.cluster_map, |node_id| node_id == leader_id).remove(0);
        let mut input = BufReader::new(self.client.open_backup(&leader, shard_id, false)?);
        verify_backup(&mut input).map(drop).map_err(|error| {
            let reason = format!(
                "another replica is damaged, and that of its leader, node {leader_id}, is unreadable ({}). Repeat this once \
                 an undamaged replica leads",
                format_error_chain(&error)
            );
            ClusterError::RebuildRefused { shard_id, reason }
        })
    }
}

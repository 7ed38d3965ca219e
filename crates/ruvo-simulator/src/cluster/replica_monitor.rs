//! Watches each replica's status, for the steps that no frame or job reveals.

use std::collections::BTreeMap;

use ruvo_node::ShardStatus;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{ReplicaCondition, ReplicaStatus};

use super::FaultPoint;
use crate::{CheckResult, ensure};

#[derive(Default)]
pub struct ReplicaMonitor {
    statuses: BTreeMap<(NodeId, ShardId), (ReplicaStatus, Vec<NodeId>)>,
    pub added_voter_count: u64,
    leaders: BTreeMap<(ShardId, u64), NodeId>,
    /// The replicas that each node has reported as damaged after its last round.
    pub damaged_shard_ids: BTreeMap<NodeId, Vec<ShardId>>,
}

impl ReplicaMonitor {
    /// Checks that no term has two leaders. Devices would notice that only in a small share of the cases.
    pub fn check_leader(&mut self, node_id: NodeId, shard: &ShardStatus) -> CheckResult {
        let (shard_id, term) = (shard.shard_id, shard.replica.term);
        if shard.replica.is_leader {
            let leader_id = *self.leaders.entry((shard_id, term)).or_insert(node_id);
            ensure!(leader_id == node_id, "nodes {leader_id} and {node_id} both lead shard {shard_id} in term {term}");
        }
        Ok(())
    }

    /// Records the replica's status after a round, and returns whether that round reached `point`.
    pub fn record_status(&mut self, node_id: NodeId, shard: &ShardStatus, point: Option<FaultPoint>) -> bool {
        let status = shard.replica;
        let Some((previous, previous_voters)) =
            self.statuses.insert((node_id, shard.shard_id), (status, shard.voters.clone()))
        else {
            return point == Some(FaultPoint::AfterReplicaCreation);
        };
        self.added_voter_count += u64::from(shard.voters.contains(&node_id) && !previous_voters.contains(&node_id));
        let is_intact = |status: ReplicaStatus| status.condition == ReplicaCondition::Intact;
        match point {
            Some(FaultPoint::DuringElection) => {
                status.leader.is_none() && status.term == previous.term && is_intact(status)
            }
            Some(FaultPoint::AfterElection) => status.is_leader && !previous.is_leader,
            Some(FaultPoint::AfterCommit) => status.is_leader && status.commit_index > previous.commit_index,
            Some(FaultPoint::AfterCheckpoint) => status.checkpoint_index > previous.checkpoint_index,
            Some(FaultPoint::DuringSnapshot) => status.is_receiving_snapshot,
            Some(FaultPoint::AfterSnapshot) => !status.is_receiving_snapshot && previous.is_receiving_snapshot,
            Some(FaultPoint::DuringRecovery) => !is_intact(status) && status.term > previous.term,
            Some(FaultPoint::AfterRecovery) => is_intact(status) && !is_intact(previous),
            Some(FaultPoint::AfterVoterChange) => shard.voters != previous_voters,
            Some(FaultPoint::DuringSplit) => shard.is_splitting,
            _ => false,
        }
    }
}

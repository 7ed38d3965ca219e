//! Selects the replica from which a backup copies a group.

use std::collections::BTreeSet;

use itertools::Itertools;
use ruvo_controller::{ClusterMap, ShardInfo};
use ruvo_node::ShardStatus;
use ruvo_protocol::NodeId;
use ruvo_relay::admin::{AdminNode, RelayStatus};
use ruvo_replication::{ReplicaCondition, ReplicaStatus};

use crate::administrator::select_nodes;
use crate::polling::{list_replica_statuses, select_leader};

/// The replicas that can supply a shard.
pub(super) struct Source {
    pub node_id: NodeId,
    term: u64,
    /// The index that its checkpoint must include.
    pub index: u64,
    /// The end of its log, if the copy needs the entries after `index`, which may be committed.
    pub last_index: Option<u64>,
    /// The current followers of the same term, for the case that `node_id` has a damaged value or writes no checkpoint.
    pub substitutes: Vec<AdminNode>,
    pub is_leader: bool,
    /// Whether the copy certainly has every committed entry.
    pub is_complete: bool,
}

impl Source {
    /// Whether `replica` still follows this source as its leader, or is that leader.
    pub fn is_in_progress(&self, replica: &ReplicaStatus) -> bool {
        (replica.term, replica.leader) == (self.term, Some(self.node_id))
    }
}

/// Returns the leader of `group`, or else the replica with the best log, if any of `statuses` has one with a state.
pub(super) fn select_source(
    cluster_map: &ClusterMap,
    group: &ShardInfo,
    statuses: &[(NodeId, &RelayStatus)],
) -> Option<Source> {
    let shards = list_replica_statuses(group.shard_id, statuses.iter().copied()).collect_vec();
    let leader = select_leader(group.shard_id, statuses.iter().copied());
    let replicas = shards.iter().map(|&(id, it)| (id, it.replica)).filter(|(_, it)| it.applied_index > 0);
    // A bootstrapped replica is at index 1, with a random term.
    let best_log = replicas.max_by_key(|(_, it)| (it.last_index > 1, it.last_term, it.last_index));
    let (node_id, replica) = leader.or(best_log)?;
    let is_substitute = |other_id| {
        let is_follower = |it: &ShardStatus| it.replica.is_current && it.replica.term == replica.term;
        other_id != node_id && shards.iter().any(|&(id, it)| id == other_id && is_follower(it))
    };
    let is_leader = leader.is_some();
    Some(Source {
        node_id,
        term: replica.term,
        // A new leader has every committed entry, but may not know yet that it is committed.
        index: if is_leader { replica.last_index } else { replica.applied_index },
        last_index: (!is_leader).then_some(replica.last_index),
        substitutes: select_nodes(cluster_map, is_substitute),
        is_leader,
        is_complete: is_leader || has_every_committed_entry(group, &shards),
    })
}

/// Whether the best log of `shards` has every entry that `group` has committed: a majority of its voters is intact, or
/// all of them have answered and kept their disks. The replicas' own recovery relies on the same.
fn has_every_committed_entry(group: &ShardInfo, shards: &[(NodeId, &ShardStatus)]) -> bool {
    let voters = BTreeSet::from_iter(&group.replicas);
    // Each commit includes a majority of the full replicas, and `shards` has only those.
    let full_count = voters.iter().filter(|&&&id| !group.is_log_only(id)).count();
    let count_voters = |worst_condition| {
        shards.iter().filter(|(id, it)| voters.contains(id) && it.replica.condition <= worst_condition).count()
    };
    // During a move, other nodes may have committed entries.
    group.list_nodes().all(|id| voters.contains(&id))
        && shards.iter().all(|(_, shard)| BTreeSet::from_iter(&shard.voters) == voters)
        && (count_voters(ReplicaCondition::Intact) > full_count / 2
            || count_voters(ReplicaCondition::Recovering) == full_count)
}

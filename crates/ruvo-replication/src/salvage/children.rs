//! Splits a copy from before a split into the states of the shards that have its hashes now.

use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::{Storage, StorageError, WriteBatch};

use super::copies::CopiedState;
use super::{SalvageOutcome, SalvageRequest, SalvagedLog, SalvagedReplica};
use crate::offline_split::ParentState;
use crate::position::BOOTSTRAP_POSITION;
use crate::record::ReplicaRecord;
use crate::startup::StoredNode;
use crate::state::StateRegion;

impl CopiedState<'_> {
    /// Makes each of `children` a replica with its part of this state. Each child's range must start after this
    /// replica's first hash, and lie within its range.
    pub(super) fn salvage_children(
        &self,
        mut children: Vec<(ShardId, HashRange)>,
        stored: &StoredNode,
        storage: &Storage,
        request: &SalvageRequest<'_>,
    ) -> Result<Vec<SalvagedReplica>, StorageError> {
        let &Self { log: SalvagedLog { record, entries, .. }, state_id, is_complete, .. } = self;
        let range = record.configuration.range().expect("a parent has a range");
        let last_index = record.checkpoint.position.index;
        let mut state =
            ParentState { storage, split: request.split, state_id, range, entries, applied: record.checkpoint };
        let (mut replicas, mut damage) = (Vec::new(), None);
        if !is_complete {
            let refused = children.extract_if(.., |(shard, _)| !request.incomplete_shards.contains(shard));
            replicas.extend(refused.map(|(shard, _)| SalvagedReplica {
                shard,
                outcome: SalvageOutcome::Damaged,
                last_index,
            }));
            if !children.is_empty() {
                damage = Some(self.merge_and_repair(range, storage, request)?);
            }
        }
        children.sort_by_key(|(_, range)| std::cmp::Reverse(range.first));
        for (shard, range) in children {
            let Some(mut checkpoint) = state.split_child(range, request.node_id)? else { continue };
            if let Some(damage) = damage {
                checkpoint.position = self.compute_rank(shard, damage, request).build_derived_position();
            }
            if let Some(refusal) = stored.find_refusal(shard, checkpoint.position) {
                let outcome = if is_complete { refusal } else { SalvageOutcome::Damaged };
                replicas.push(SalvagedReplica { shard, outcome, last_index });
                continue;
            }
            let outcome = if is_complete { SalvageOutcome::Complete } else { SalvageOutcome::Incomplete };
            let record = ReplicaRecord::new(0, checkpoint, request.configurations[&shard].clone());
            let log = SalvagedLog { record, entries: Vec::new(), term: BOOTSTRAP_POSITION.term };
            log.write(shard, StateRegion { state_id, range }, storage, WriteBatch::new())?;
            replicas.push(SalvagedReplica { shard, outcome, last_index: state.applied.position.index });
        }
        Ok(replicas)
    }
}

//! Splits a copy from before a split into the states of the shards that have its hashes now.

use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::{DamagedDisk, Storage, StorageError, WriteBatch};

use super::{SalvageOutcome, SalvageRequest, SalvagedLog, SalvagedReplica};
use crate::offline_split::ParentState;
use crate::position::BOOTSTRAP_POSITION;
use crate::record::ReplicaRecord;
use crate::startup::StoredNode;
use crate::state::{StateId, StateRegion};

impl SalvagedLog {
    /// Copies this replica's state to `state_id`, and makes each of `children` a replica with its part of that state.
    /// Each child's range must start after this replica's first hash, and lie within its range.
    pub(super) fn salvage_children(
        &self,
        mut children: Vec<(ShardId, HashRange)>,
        state_id: StateId,
        stored: &StoredNode,
        storage: &Storage,
        source: &DamagedDisk,
        request: &SalvageRequest<'_>,
    ) -> Result<Vec<SalvagedReplica>, StorageError> {
        let range = self.record.configuration.range().expect("a parent has a range");
        let last_index = self.record.checkpoint.position.index;
        let mut state = ParentState {
            storage,
            split: request.split,
            state_id,
            range,
            entries: &self.entries,
            applied: self.record.checkpoint,
        };
        let is_complete = self.record.region().copy_readable(source, &*storage.store, state_id)?;
        let mut replicas = Vec::new();
        if !is_complete {
            let refused = children.extract_if(.., |(shard, _)| !request.incomplete_shards.contains(shard));
            replicas.extend(refused.map(|(shard, _)| SalvagedReplica {
                shard,
                outcome: SalvageOutcome::Damaged,
                last_index,
            }));
            if !children.is_empty() {
                storage.store.commit(request.build_repair_batch(range, state_id, storage)?)?;
            }
        }
        children.sort_by_key(|(_, range)| std::cmp::Reverse(range.first));
        for (shard, range) in children {
            let Some(checkpoint) = state.split_child(range, request.node_id, is_complete)? else { continue };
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

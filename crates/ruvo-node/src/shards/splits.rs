//! Splits a shard whose range is wider than its row in the map.

use std::time::{Duration, Instant};

use ruvo_protocol::{HashRange, ShardId};

use super::ShardsView;
use super::replica::Availability;
use crate::peer_wire::DiskLevel;

/// Added to `checkpoint_delay` before a split. Meanwhile the new row reaches every node, and a checkpoint completes, so
/// that the split's own checkpoint, during which the shard applies nothing, is small.
const SPLIT_DELAY: Duration = Duration::from_millis(500);

/// How far a replica's split has got.
#[derive(Clone, Copy, Default)]
pub enum SplitState {
    #[default]
    None,
    Scheduled {
        propose_at: Instant,
    },
    /// The shard applies nothing until its checkpoint is written.
    Committed {
        child_id: ShardId,
        child_range: HashRange,
    },
    /// That checkpoint, of the log through `index`, has begun.
    Storing {
        child_id: ShardId,
        index: u64,
    },
}

/// A split whose checkpoint is written.
#[derive(Clone, Copy)]
pub struct CompletedSplit {
    pub child_id: ShardId,
    /// The log index of the split.
    pub index: u64,
}

impl SplitState {
    pub fn is_applying_paused(self) -> bool {
        matches!(self, Self::Committed { .. } | Self::Storing { .. })
    }
}

impl ShardsView<'_> {
    pub fn propose_splits(&mut self) {
        let now = self.context.now.instant;
        // A committed split pauses the trims, for which its checkpoint would then wait.
        let has_disk_space = self.state.get_node_disk_level(self.context.node_id) == DiskLevel::Normal;
        for (&shard_id, replica) in self.state.replicas.iter_mut().filter(|(_, it)| !it.split.is_applying_paused()) {
            let configuration = self.context.replication.configuration(shard_id);
            let (range, version) = (configuration.range().expect("a shard has a range"), configuration.version());
            let child = self.context.cluster_map.find_shard(range.last);
            match replica.split {
                _ if child.first_hash <= range.first || child.parent_version != Some(version) => {
                    replica.split = SplitState::None;
                }
                SplitState::Scheduled { propose_at }
                    if propose_at <= now && replica.is_leader && has_disk_space && !replica.has_large_backlog() =>
                {
                    // A refusal is temporary, or is followed by a new row.
                    _ = self.context.replication.propose_split(shard_id, version, child.shard_id, child.first_hash);
                }
                SplitState::None => {
                    replica.split =
                        SplitState::Scheduled { propose_at: now + self.context.options.checkpoint_delay + SPLIT_DELAY };
                    replica.is_checkpoint_required = true;
                }
                _ => {}
            }
        }
    }

    pub fn get_applied_index(&self, shard_id: ShardId) -> u64 {
        self.context.replication.begin_checkpoint(shard_id).index()
    }

    pub fn handle_split_committed(&mut self, shard_id: ShardId, child_id: ShardId, child_range: HashRange) {
        tracing::info!(%shard_id, %child_id, "splitting the shard");
        let replica = self.state.get_replica_mut(shard_id);
        (replica.split, replica.is_checkpoint_required) = (SplitState::Committed { child_id, child_range }, true);
    }

    /// Returns the replica's split, if the state that is being loaded is its checkpoint. Any other state may have
    /// skipped the revocation of a connected device.
    pub fn find_completed_split(&self, shard_id: ShardId) -> Option<CompletedSplit> {
        let SplitState::Storing { child_id, index } = self.state.replicas.get(&shard_id)?.split else { return None };
        (index == self.get_applied_index(shard_id)).then_some(CompletedSplit { child_id, index })
    }

    /// Records that the replica that was just loaded is one half of a split.
    pub fn await_first_election(&mut self, shard_id: ShardId) {
        self.state.get_replica_mut(shard_id).availability =
            Availability::AwaitingFirstElection { split_at: self.context.now.instant };
    }
}

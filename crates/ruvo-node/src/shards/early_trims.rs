//! A replica that a full disk keeps from applying its log gets the trims from its leader, so that its checkpoints free space.

use std::ops::Bound;

use ruvo_protocol::NodeId;
use ruvo_shard::format::{TrimPage, TrimRequest};
use ruvo_storage::{Job, JobQueue, StorageError};

use super::ShardsView;
use crate::effect::{Effect, JobOutput, JobResult};
use crate::peer_wire::{DiskLevel, peer_message};

/// Further requests are dropped while this many wait for the store.
const MAX_TRIM_SCAN_COUNT: usize = 4;

impl ShardsView<'_> {
    /// Requests one page, for such replicas in turn. Call it once per tick.
    pub fn request_trims(&mut self) {
        if self.state.get_node_disk_level(self.context.node_id) == DiskLevel::Normal {
            return;
        }
        let (replicas, last_id) = (&self.state.replicas, self.state.last_trimmed_shard_id);
        let mut candidates =
            replicas.range((Bound::Excluded(last_id), Bound::Unbounded)).chain(replicas.range(..=last_id));
        let candidate = candidates.find_map(|(&shard_id, replica)| {
            let is_stalled = !replica.is_leader && (!replica.is_available() || replica.is_splitting());
            Some((shard_id, replica, replica.leader.filter(|_| is_stalled)?))
        });
        let Some((shard_id, replica, leader)) = candidate else { return };
        let request = replica.shard.build_trim_request(replica.next_trimmed_account_id.clone());
        self.context.output.send_to_peer(leader, peer_message::Kind::TrimRequest(request));
        self.state.last_trimmed_shard_id = shard_id;
    }

    pub fn handle_trim_request(&mut self, node_id: NodeId, request: TrimRequest) {
        if self.state.trim_scan_count < MAX_TRIM_SCAN_COUNT
            && let Some(shard_id) = self.state.find_led_shard(request.first_hash)
            && let Some(scan) = self.state.replicas[&shard_id].shard.prepare_trim_scan(request)
        {
            self.state.trim_scan_count += 1;
            let job = Job::new(JobQueue::BackgroundRead, || scan.run());
            let job = job.map(move |page| JobResult(JobOutput::TrimPage { node_id, page: Box::new(page) }));
            self.context.output.effects.push_back(Effect::RunJob(job));
        }
    }

    pub fn send_trim_page(&mut self, node_id: NodeId, page: TrimPage) {
        self.state.trim_scan_count -= 1;
        self.context.output.send_to_peer(node_id, peer_message::Kind::TrimPage(page));
    }

    pub fn handle_trim_page(&mut self, page: TrimPage) -> Result<(), StorageError> {
        let Some(shard_id) = self.state.find_local_shard(page.first_hash) else { return Ok(()) };
        let replica = self.state.get_replica_mut(shard_id);
        replica.is_checkpoint_required |= replica.shard.apply_trim_page(&page)?;
        replica.next_trimmed_account_id = page.next_account_id.to_vec().into();
        Ok(())
    }
}

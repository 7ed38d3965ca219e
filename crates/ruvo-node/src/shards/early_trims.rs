//! A replica that a full disk keeps from applying its log gets the trims from its leader, so that its checkpoints free space.

use std::collections::BTreeMap;
use std::ops::Bound;

use ruvo_protocol::NodeId;
use ruvo_shard::format::{TrimPage, TrimRequest};
use ruvo_storage::{Job, JobQueue, StorageError};

use super::ShardsView;
use super::replica::Replica;
use crate::effect::{Effect, JobOutput, JobResult};
use crate::peer_wire::{DiskLevel, peer_message};

/// Further requests are dropped while this many wait for the store.
const MAX_TRIM_SCAN_COUNT: usize = 4;

impl ShardsView<'_> {
    /// Requests one page, for such replicas in turn, and for each shard that has a part of their hashes now. Call it once per tick.
    pub fn request_trims(&mut self) {
        if self.state.get_node_disk_level(self.context.node_id) == DiskLevel::Normal {
            return;
        }
        let map = &self.context.cluster_map;
        let is_stalled = |replica: &Replica| !replica.is_leader && (!replica.is_available() || replica.is_splitting());
        let mut sources = BTreeMap::new();
        for (&shard_id, replica) in self.state.replicas.iter().filter(|(_, replica)| is_stalled(replica)) {
            let range = replica.shard.range();
            sources.extend(replica.leader.map(|leader| ((shard_id, range.first), vec![leader])));
            // The routes of these rows follow the replica's own leader. Of a row's nodes, only its leader answers.
            let children = &map.shards[map.find_shard_index(range.first) + 1..=map.find_shard_index(range.last)];
            sources.extend(children.iter().map(|row| ((shard_id, row.first_hash), row.list_full_nodes().collect())));
        }
        let later_sources = sources.range((Bound::Excluded(self.state.last_trim_source), Bound::Unbounded));
        let Some((&(shard_id, first_hash), node_ids)) = later_sources.chain(&sources).next() else { return };
        let replica = &self.state.replicas[&shard_id];
        let first_account_id = replica.next_trimmed_account_ids.get(&first_hash).cloned().unwrap_or_default();
        let request = replica.shard.build_trim_request(first_hash, first_account_id);
        for &node_id in node_ids.iter().filter(|&&node_id| node_id != self.context.node_id) {
            self.context.output.send_to_peer(node_id, peer_message::Kind::TrimRequest(request.clone()));
        }
        self.state.last_trim_source = (shard_id, first_hash);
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
        // A replica that has missed a split overlaps the child's, which is empty.
        for replica in self.state.replicas.values_mut().filter(|it| it.shard.range().contains(page.first_hash)) {
            replica.is_checkpoint_required |= replica.shard.apply_trim_page(&page)?;
            replica.next_trimmed_account_ids.insert(page.first_hash, page.next_account_id.to_vec().into());
        }
        Ok(())
    }
}

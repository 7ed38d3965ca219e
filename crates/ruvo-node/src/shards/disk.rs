//! What a shard refuses as the disk of a replica that its quorum needs fills. Trims, progress and time entries always pass.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::limits::MAX_DEVICE_COUNT;
use ruvo_protocol::wire::{Error, ErrorCode, Response, response};
use ruvo_protocol::{NodeId, ShardId, WithdrawalReason};
use ruvo_shard::format::{Command, GroupRequest, LogEntry, ShardRequest, command, group_request, shard_request};
use ruvo_shard::{MAX_COPIED_BODY_BYTES, RUN_ENVELOPE_OVERHEAD_BYTES, RUN_FEATURE_VERSION};

use super::checkpoints::CheckpointState;
use super::disk_budget::DiskBudget;
use super::{Shards, ShardsView};
use crate::context::Context;
use crate::peer_wire::{DiskLevel, peer_message};

const DISK_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The normal level is repeated at one in this many reports of the free space. Each repetition wakes all replication peers.
const REPORTS_PER_NORMAL_LEVEL: u64 = 10;

impl Shards {
    pub fn set_disk_level(&mut self, node_id: NodeId, level: DiskLevel) {
        if level == DiskLevel::Normal {
            self.disk_levels.remove(&node_id);
        } else {
            self.disk_levels.insert(node_id, level);
        }
    }

    pub fn get_node_disk_level(&self, node_id: NodeId) -> DiskLevel {
        self.disk_levels.get(&node_id).copied().unwrap_or(DiskLevel::Normal)
    }

    /// Returns the level of the fullest voter of a local shard, or the normal one if a quorum commits without all low disks.
    pub fn get_shard_disk_level(&self, shard_id: ShardId, context: &Context) -> DiskLevel {
        if self.disk_levels.is_empty() {
            return DiskLevel::Normal;
        }
        let voters = &self.replicas[&shard_id].nodes;
        let levels = voters.iter().filter_map(|node_id| self.disk_levels.get(node_id).copied());
        // Replication's verdict follows only with the leader's next heartbeat.
        let is_minority = 2 * levels.clone().count() < voters.len();
        let is_needed = !is_minority || !context.replication.has_quorum_with_space(shard_id);
        levels.max().filter(|_| is_needed).unwrap_or(DiskLevel::Normal)
    }

    /// The free bytes that new replicas may use, once the disk has been measured.
    pub fn spare_disk_bytes(&self) -> Option<u64> {
        let budget = self.disk_budget.as_ref()?;
        Some(budget.get_remaining_bytes().saturating_sub(budget.min_free_bytes + budget.min_free_bytes / 4))
    }

    /// Refuses a send for now if its copies, with those of other recent sends, could fill this disk before its level changes.
    pub fn check_fan_out(&self, body_bytes: usize, recipient_count: usize, context: &Context) -> Result<(), Error> {
        // A shard that accepts sends beside a low disk commits without it.
        let is_normal = self.get_node_disk_level(context.node_id) == DiskLevel::Normal;
        let Some(budget) = self.disk_budget.as_ref().filter(|_| is_normal) else { return Ok(()) };
        let body_bytes = self.compute_stored_body_bytes(body_bytes, recipient_count, context);
        budget.check_fan_out(body_bytes, recipient_count, context.now.instant).map_err(|delay| {
            let message = "too many copies of group messages wait for disk space";
            Error::new(ErrorCode::Overloaded, message).with_retry_delay(delay)
        })
    }

    /// Counts a send that has passed every check.
    pub fn count_fan_out(&mut self, body_bytes: usize, recipient_count: usize, context: &Context) {
        let body_bytes = self.compute_stored_body_bytes(body_bytes, recipient_count, context);
        self.disk_budget
            .iter_mut()
            .for_each(|budget| budget.count_fan_out(body_bytes, recipient_count, context.now.instant));
    }

    /// Returns the most that this node stores of a body for each device that a send can have.
    fn compute_stored_body_bytes(&self, body_bytes: usize, recipient_count: usize, context: &Context) -> usize {
        if context.cluster_map.feature_version < RUN_FEATURE_VERSION {
            return body_bytes;
        }
        let run_bytes = body_bytes.max(MAX_COPIED_BODY_BYTES as usize) * self.replicas.len();
        body_bytes.min(run_bytes / (recipient_count.max(1) * MAX_DEVICE_COUNT) + RUN_ENVELOPE_OVERHEAD_BYTES as usize)
    }

    /// Returns the size of the envelopes that checkpoints are writing, and of those that they have yet to write.
    fn count_unstored_bytes(&self) -> (u64, u64) {
        let (mut writing_bytes, mut pending_bytes) = (0, 0);
        for replica in self.replicas.values() {
            let bytes = replica.shard.get_sizes().unstored_bytes;
            let is_writing =
                matches!(replica.checkpoint, CheckpointState::Preparing { .. } | CheckpointState::Writing { .. });
            writing_bytes += if is_writing { bytes.captured + replica.record_write_bytes.unwrap_or(0) } else { 0 };
            pending_bytes += bytes.recent + if is_writing { 0 } else { bytes.captured };
        }
        (writing_bytes, pending_bytes)
    }
}

impl ShardsView<'_> {
    pub fn handle_disk_space(&mut self, available_bytes: u64, total_bytes: u64) {
        let (writing_bytes, _) = self.state.count_unstored_bytes();
        let budget = self.state.disk_budget.get_or_insert_with(|| DiskBudget::new(self.context.now.instant));
        budget.min_free_bytes = self.context.options.min_free_disk_bytes.min(total_bytes / 5);
        budget.flush_bytes = self.state.storage.flush_bytes();
        budget.record_available_bytes(available_bytes, writing_bytes);
        // Every level is repeated: a peer that missed the return to normal would refuse sends forever.
        let is_due = budget.report_count.is_multiple_of(REPORTS_PER_NORMAL_LEVEL);
        budget.report_count += 1;
        if !self.update_disk_level() && (is_due || self.state.disk_levels.contains_key(&self.context.node_id)) {
            self.send_disk_level();
        }
    }

    /// Reads the free space of a tight disk, for the checkpoints and snapshots of this round. The reports can be late.
    pub(super) fn read_disk_space(&mut self) {
        let Some(is_tight) = self.state.disk_budget.as_ref().map(DiskBudget::is_tight) else { return };
        // The thread that reports the free space logs a failed reading.
        let available_bytes = is_tight.then(|| self.state.storage.read_available_bytes().ok()).flatten();
        let current_bytes =
            available_bytes.map_or(u64::MAX, |it| it.saturating_sub(self.state.count_unstored_bytes().0));
        self.state.disk_budget.iter_mut().for_each(|budget| budget.current_bytes = current_bytes);
    }

    /// Counts the applied envelopes against the free space. Returns whether the level changed, which it tells the peers.
    pub(super) fn update_disk_level(&mut self) -> bool {
        let (writing_bytes, pending_bytes) = self.state.count_unstored_bytes();
        let Some(budget) = &mut self.state.disk_budget else { return false };
        budget.pending_bytes = pending_bytes;
        self.state.storage.reserve_space(writing_bytes, budget.get_margin_bytes());
        let (remaining_bytes, min_free_bytes) = (budget.get_remaining_bytes(), budget.min_free_bytes);
        // A replica that drops appends misses the trims that cancel `pending_bytes`, so those count only once memory is exhausted.
        let writable_bytes = if budget.is_memory_exhausted { remaining_bytes } else { budget.projected_bytes };
        budget.replication_level = compute_disk_level(writable_bytes, min_free_bytes, budget.replication_level);
        self.context.replication.set_disk_headroom(writable_bytes.saturating_sub(min_free_bytes / 2));
        self.context.replication.set_disk_reserve(budget.get_reserve());
        self.context.replication.set_disk_full(budget.replication_level == DiskLevel::Full);
        self.state.usable_disk_bytes = remaining_bytes.saturating_sub(min_free_bytes);
        let previous_level = self.state.get_node_disk_level(self.context.node_id);
        let level = compute_disk_level(remaining_bytes, min_free_bytes, previous_level);
        if level != previous_level {
            tracing::warn!(remaining_bytes, pending_bytes, ?level, "the disk level changed");
            self.state.set_disk_level(self.context.node_id, level);
            let reason = (level != DiskLevel::Normal).then_some(WithdrawalReason::FullDisk);
            self.context.replication.set_external_withdrawal_reason(reason);
            self.send_disk_level();
        }
        level != previous_level
    }

    fn send_disk_level(&mut self) {
        let level = self.state.get_node_disk_level(self.context.node_id);
        for node_id in self.context.replication.list_peers() {
            self.context.output.send_to_peer(node_id, peer_message::Kind::DiskLevel(level.into()));
        }
    }

    /// Returns what remains of an entry if the shard's disks are full. A request is refused, and the senders of the other
    /// removed commands repeat them.
    pub(super) fn remove_unstorable_commands(&mut self, shard_id: ShardId, commands: Vec<u8>) -> Option<Vec<u8>> {
        if self.state.get_shard_disk_level(shard_id, self.context) != DiskLevel::Full {
            return Some(commands);
        }
        let mut entry = LogEntry::decode(Bytes::from(commands)).ok()?;
        entry.commands.retain(|command| match &command.kind {
            Some(command::Kind::AcceptSend(_) | command::Kind::ApplyForward(_)) => false,
            &Some(command::Kind::Request(ShardRequest {
                kind:
                    Some(
                        shard_request::Kind::CreateAccount(_)
                        | shard_request::Kind::PutRecoveryRecord(_)
                        | shard_request::Kind::Group(GroupRequest { kind: Some(group_request::Kind::Append(_)) }),
                    ),
                reply_node_id,
                request_id,
                ..
            })) => {
                let response = Response { request_id, kind: Some(response::Kind::Error(build_disk_error(shard_id))) };
                self.routing().send_to_node(NodeId(reply_node_id), peer_message::Kind::Response(response));
                false
            }
            _ => true,
        });
        let has_effect = |command: &Command| !matches!(command.kind, Some(command::Kind::RequireFeatureVersion(_)));
        entry.commands.iter().any(has_effect).then(|| entry.encode_to_vec())
    }
}

/// A disk leaves a level only an eighth above its threshold, so that checkpoints do not move devices back and forth.
fn compute_disk_level(available_bytes: u64, min_free_bytes: u64, previous_level: DiskLevel) -> DiskLevel {
    let thresholds = [(DiskLevel::Full, min_free_bytes / 2), (DiskLevel::Low, min_free_bytes)];
    let is_reached = |&(level, threshold_bytes): &(DiskLevel, u64)| {
        available_bytes < threshold_bytes + if previous_level >= level { threshold_bytes / 8 } else { 0 }
    };
    thresholds.into_iter().find(is_reached).map_or(DiskLevel::Normal, |(level, _)| level)
}

/// The refusal of a send or a request for lack of disk space.
pub fn build_disk_error(shard_id: ShardId) -> Error {
    let message = format!("shard {shard_id} has a full disk, on which an operator must free space");
    Error::new(ErrorCode::DiskFull, message).with_retry_delay(DISK_RETRY_DELAY)
}

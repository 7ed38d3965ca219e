//! What a shard refuses as the disk of a replica that its quorum needs fills. Trims, progress and time entries always pass.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::{Error, ErrorCode, Response, response};
use ruvo_protocol::{NodeId, ShardId, WithdrawalReason};
use ruvo_shard::format::{Command, LogEntry, ShardRequest, command, shard_request};

use super::{Shards, ShardsView};
use crate::context::Context;
use crate::peer_wire::{DiskLevel, peer_message};

const DISK_RETRY_DELAY: Duration = Duration::from_secs(2);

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
        // Replication does not know the levels of nodes of version 0.1.0.
        let is_minority = 2 * levels.clone().count() < voters.len();
        let is_needed = !is_minority || !context.replication.has_quorum_with_space(shard_id);
        levels.max().filter(|_| is_needed).unwrap_or(DiskLevel::Normal)
    }

    /// The free bytes that new replicas may use, once the disk has been measured.
    pub fn spare_disk_bytes(&self) -> Option<u64> {
        self.spare_disk_bytes
    }
}

impl ShardsView<'_> {
    pub fn handle_disk_space(&mut self, available_bytes: u64, total_bytes: u64) {
        let min_free_bytes = self.context.options.min_free_disk_bytes.min(total_bytes / 5);
        self.state.usable_disk_bytes = available_bytes.saturating_sub(min_free_bytes);
        self.state.spare_disk_bytes = Some(available_bytes.saturating_sub(min_free_bytes + min_free_bytes / 4));
        self.context.replication.set_disk_headroom(available_bytes.saturating_sub(min_free_bytes / 2));
        let previous_level = self.state.get_node_disk_level(self.context.node_id);
        let level = compute_disk_level(available_bytes, min_free_bytes, previous_level);
        if level != previous_level {
            tracing::warn!(available_bytes, ?level, "the disk level changed");
            self.state.set_disk_level(self.context.node_id, level);
            let replication = &mut self.context.replication;
            replication
                .set_external_withdrawal_reason((level != DiskLevel::Normal).then_some(WithdrawalReason::FullDisk));
            replication.set_disk_full(level == DiskLevel::Full);
        }
        // Every level is repeated: a peer that missed the return to normal would refuse sends forever.
        for node_id in self.context.replication.list_peers() {
            self.context.output.send_to_peer(node_id, peer_message::Kind::DiskLevel(level.into()));
        }
    }

    /// Returns what remains of an entry if the shard's disks are full. A request is refused, and the senders of the other
    /// removed commands repeat them.
    pub(super) fn remove_unstorable_commands(&mut self, shard_id: ShardId, commands: Bytes) -> Option<Bytes> {
        if self.state.get_shard_disk_level(shard_id, self.context) != DiskLevel::Full {
            return Some(commands);
        }
        let mut entry = LogEntry::decode(commands).ok()?;
        entry.commands.retain(|command| match &command.kind {
            Some(command::Kind::AcceptSend(_) | command::Kind::ApplyForward(_)) => false,
            &Some(command::Kind::Request(ShardRequest {
                kind: Some(shard_request::Kind::CreateAccount(_) | shard_request::Kind::PutRecoveryRecord(_)),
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
        entry.commands.iter().any(has_effect).then(|| entry.encode_to_vec().into())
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

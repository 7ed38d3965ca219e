//! What a shard refuses as the disk of any of its replicas fills. Trims, progress and time entries always pass.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::{Error, ErrorCode, Response, response};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_shard::format::{Command, LogEntry, ShardRequest, command, shard_request};

use super::{Shards, ShardsView};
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

    /// Returns the level of the fullest replica of a local shard.
    pub fn get_shard_disk_level(&self, shard_id: ShardId) -> DiskLevel {
        let levels = self.disk_levels.iter().filter(|(node_id, _)| self.replicas[&shard_id].nodes.contains(node_id));
        levels.map(|(_, &level)| level).max().unwrap_or(DiskLevel::Normal)
    }
}

impl ShardsView<'_> {
    pub fn handle_disk_space(&mut self, available_bytes: u64, total_bytes: u64) {
        let min_free_bytes = self.context.options.min_free_disk_bytes.min(total_bytes / 5);
        self.state.usable_disk_bytes = available_bytes.saturating_sub(min_free_bytes);
        let level = if available_bytes < min_free_bytes / 2 {
            DiskLevel::Full
        } else if available_bytes < min_free_bytes {
            DiskLevel::Low
        } else {
            DiskLevel::Normal
        };
        let previous_level = self.state.get_node_disk_level(self.context.node_id);
        if level != previous_level {
            tracing::warn!(available_bytes, ?level, "the disk level changed");
            self.state.set_disk_level(self.context.node_id, level);
        }
        // Every level is repeated: a peer that missed the return to normal would refuse sends forever.
        for node_id in self.context.replication.list_peers() {
            self.context.output.send_to_peer(node_id, peer_message::Kind::DiskLevel(level.into()));
        }
    }

    /// Returns what remains of an entry if the shard's disks are full. A request is refused, and the senders of the other
    /// removed commands repeat them.
    pub(super) fn remove_unstorable_commands(&mut self, shard_id: ShardId, commands: Bytes) -> Option<Bytes> {
        if self.state.get_shard_disk_level(shard_id) != DiskLevel::Full {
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

/// The refusal of a send or a request for lack of disk space.
pub fn build_disk_error(shard_id: ShardId) -> Error {
    let message = format!("shard {shard_id} has a full disk, on which an operator must free space");
    Error::new(ErrorCode::DiskFull, message).with_retry_delay(DISK_RETRY_DELAY)
}

//! Decides which devices to wake. A shard's leader does, when it applies an envelope.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_protocol::{DeviceAddress, ShardId};
use ruvo_shard::WakeUp;
use ruvo_shard::format::{RemovePushToken, ShardRequest, command, shard_request};
use ruvo_storage::StorageError;

use super::DevicesView;
use super::connection::build_origin;
use crate::effect::Effect;

/// A connected device is woken if it has not acknowledged the envelope by then: its app may be suspended, or its network
/// gone. The SDK acknowledges within 1 s.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between two `Ack`s of a device without a push token. Each costs two packets and a trim on every replica, but an
/// envelope whose trim misses `checkpoint_delay` is stored. See `journal/cost-per-operation.md`.
pub const ACK_INTERVAL_MS: u32 = 3_000;
/// Beyond it, connected devices are presumed to be online.
const MAX_DEFERRED_COUNT: usize = 1 << 17;

/// The wake-ups of connected devices, by ascending deadline.
pub type DeferredWakeUps = VecDeque<(Instant, WakeUp)>;

impl DevicesView<'_> {
    pub fn handle_invalid_push_token(&mut self, device: DeviceAddress, token: String) {
        let request = ShardRequest {
            feature_version: self.context.cluster_map.get_usable_feature_version(),
            reply_node_id: self.context.node_id.0,
            // No pending request has this ID, so the response is ignored.
            request_id: 0,
            origin: Some(build_origin(device, 0)),
            kind: Some(shard_request::Kind::RemovePushToken(RemovePushToken { token })),
            ..ShardRequest::default()
        };
        let key = self.shards.find_route_key(device.account_id.shard_hash(), &self.context.cluster_map);
        self.shards.submit_command(key, command::Kind::Request(request), self.context.now.instant);
    }

    pub fn handle_push_token_change(&mut self, device: DeviceAddress, token: Option<Arc<String>>) {
        self.context.output.effects.push_back(match token {
            Some(token) => Effect::ReplacePushToken { device, token },
            None => Effect::CancelWakeUp { device },
        });
    }

    pub fn request_wake_up(&mut self, shard_id: ShardId, wake_up: WakeUp) {
        if self.state.registry.find_connection(shard_id, wake_up.device).is_none() {
            self.context.output.effects.push_back(Effect::WakeDevice(wake_up));
        } else if self.state.deferred_wake_ups.len() < MAX_DEFERRED_COUNT {
            self.state.deferred_wake_ups.push_back((self.context.now.instant + ACKNOWLEDGEMENT_TIMEOUT, wake_up));
        }
    }

    pub fn wake_unresponsive_devices(&mut self) -> Result<(), StorageError> {
        let (now, mut result) = (self.context.now.instant, Ok(()));
        while let Some((_, wake_up)) = self.state.deferred_wake_ups.pop_front_if(|(deadline, _)| *deadline <= now) {
            let DeviceAddress { account_id, device_index } = wake_up.device;
            let Some(shard_id) = self.shards.find_local_shard(account_id.shard_hash()) else { continue };
            match self.shards.get_shard_mut(shard_id).load_account(account_id) {
                Ok(account) => {
                    let account = account.filter(|account| account.require_active(account_id).is_ok());
                    if let Some(device) = account.and_then(|account| account.find_device(device_index))
                        && device.mailbox.trimmed_sequence() < wake_up.sequence
                        && let Some(token) = device.push_token.clone()
                    {
                        self.context.output.effects.push_back(Effect::WakeDevice(WakeUp { token, ..wake_up }));
                    }
                }
                Err(error) => result = result.and(Err(error)),
            }
        }
        result
    }
}

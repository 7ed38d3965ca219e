//! Decides which devices to wake. A shard's leader does, when it applies an envelope.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ruvo_protocol::{DeviceAddress, Now, ShardId};
use ruvo_shard::WakeUp;
use ruvo_shard::format::{RemovePushToken, ShardRequest, command, shard_request};

use crate::connection::build_origin;
use crate::effect::Effect;
use crate::node::Node;

/// A connected device is woken if it has not acknowledged the envelope by then: its app may be suspended, or its network
/// gone. The SDK acknowledges within 1 s.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// Beyond it, connected devices are presumed to be online.
const MAX_DEFERRED_COUNT: usize = 1 << 17;

/// The wake-ups of connected devices, by ascending deadline.
pub type DeferredWakeUps = VecDeque<(Instant, WakeUp)>;

impl Node {
    /// Removes a token that the push gateway reported as invalid. If the command is lost, the next wake-up repeats it.
    pub fn handle_invalid_push_token(&mut self, device: DeviceAddress, token: String, now: Now) {
        self.now = now;
        let request = ShardRequest {
            feature_version: self.cluster_map.feature_version,
            reply_node_id: self.node_id.0,
            // No pending request has this ID, so the response is ignored.
            request_id: 0,
            origin: Some(build_origin(device, 0)),
            kind: Some(shard_request::Kind::RemovePushToken(RemovePushToken { token })),
            fence: None,
        };
        let key = self.find_route_key(device.account_id.shard_hash());
        self.submissions.submit(key, command::Kind::Request(request), now.instant);
    }

    pub(crate) fn request_wake_up(&mut self, shard_id: ShardId, wake_up: WakeUp) {
        if self.replicas[&shard_id].find_connection(wake_up.device).is_none() {
            self.output.effects.push_back(Effect::WakeDevice(wake_up));
        } else if self.deferred_wake_ups.len() < MAX_DEFERRED_COUNT {
            self.deferred_wake_ups.push_back((self.now.instant + ACKNOWLEDGEMENT_TIMEOUT, wake_up));
        }
    }

    pub(crate) fn wake_unresponsive_devices(&mut self) {
        let now = self.now.instant;
        while let Some((_, wake_up)) = self.deferred_wake_ups.pop_front_if(|(deadline, _)| *deadline <= now) {
            let DeviceAddress { account_id, device_index } = wake_up.device;
            let Some(shard_id) = self.find_local_shard(account_id.shard_hash()) else { continue };
            match self.get_replica(shard_id).shard.load_account(account_id) {
                Ok(account) => {
                    if let Some(device) = account.and_then(|account| account.find_device(device_index))
                        && device.mailbox.trimmed_sequence() < wake_up.sequence
                        && let Some(token) = device.push_token.clone()
                    {
                        self.output.effects.push_back(Effect::WakeDevice(WakeUp { token, ..wake_up }));
                    }
                }
                Err(error) => self.failure = self.failure.take().or(Some(error)),
            }
        }
    }
}

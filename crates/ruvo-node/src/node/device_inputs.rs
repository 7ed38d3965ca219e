//! What the runtime reports about devices and their connections.

use std::time::Duration;

use bytes::Bytes;
use ruvo_protocol::{DeviceAddress, Now};

use super::Node;
use crate::devices::DecodedFrame;
use crate::effect::ConnectionId;

impl Node {
    /// Reports a connection that has completed TLS and the WebSocket upgrade.
    pub fn handle_device_connected(&mut self, connection_id: ConnectionId, now: Now) {
        self.context.now = now;
        self.devices().handle_device_connected(connection_id);
    }

    /// Handles one binary WebSocket message. Invalid input closes only this connection, with an `Error`.
    pub fn handle_device_frame(&mut self, connection_id: ConnectionId, frame: Bytes, now: Now) {
        self.context.now = now;
        if self.failure.is_none() {
            self.failure = self.devices().handle_frame(connection_id, frame).err();
        }
    }

    /// Like [`Self::handle_device_frame`], for a frame that the runtime has decoded on another thread.
    pub fn handle_decoded_frame(&mut self, connection_id: ConnectionId, frame: DecodedFrame, now: Now) {
        self.context.now = now;
        if self.failure.is_none() {
            self.failure = self.devices().handle_decoded_frame(connection_id, frame).err();
        }
    }

    /// Reports that the device or the runtime closed the connection.
    pub fn handle_device_closed(&mut self, connection_id: ConnectionId) {
        self.devices().handle_device_closed(connection_id);
    }

    /// Starts to load the connections into the CPU's caches, which speeds up the handling of a round's frames.
    pub fn prefetch_connections(&self, connection_ids: impl Iterator<Item = ConnectionId>) {
        self.devices.prefetch_connections(connection_ids);
    }

    /// Reports that the socket accepts no more data. Delivery pauses until [`Self::handle_device_drained`].
    pub fn handle_device_blocked(&mut self, connection_id: ConnectionId) {
        self.devices.handle_device_blocked(connection_id);
    }

    /// Reports that everything has been written to a blocked socket.
    pub fn handle_device_drained(&mut self, connection_id: ConnectionId) {
        self.devices.handle_device_drained(connection_id);
    }

    /// Reports how long the last round took, including its socket calls. Backlogs yield while rounds are long.
    pub fn record_round_time(&mut self, round_time: Duration) {
        self.context.stages.record_duration(crate::Stage::Round, round_time);
        self.devices.record_round_time(round_time);
        self.context.replication.record_round(round_time, self.context.now.instant + round_time);
    }

    /// Removes a token that the push gateway reported as invalid. If the command is lost, the next wake-up repeats it.
    pub fn handle_invalid_push_token(&mut self, device: DeviceAddress, token: String, now: Now) {
        self.context.now = now;
        self.devices().handle_invalid_push_token(device, token);
    }
}

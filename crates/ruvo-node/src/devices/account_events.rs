//! Passes the applied changes of an account to its connections.

use ruvo_protocol::wire::{DeviceListChanged, Error, ErrorCode, server_message};
use ruvo_protocol::{AccountId, DeviceAddress, ShardId};
use ruvo_shard::{ShardEvent, build_revoked_error, build_superseded_error};
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use super::DevicesView;
use crate::effect::Effect;

pub fn build_reverted_error(account_id: AccountId) -> Error {
    let message = format!("account {account_id} waits for a change of its state that a restore has reverted");
    Error::new(ErrorCode::Unavailable, message)
}

impl DevicesView<'_> {
    /// Makes the account's connections deliver their new envelopes.
    pub fn schedule_deliveries(&mut self, shard_id: ShardId, account_id: AccountId, is_bulk: bool) {
        self.prioritize_takeovers(account_id);
        for &(_, connection_id) in self.state.registry.list_index_entries(shard_id, account_id).flatten() {
            if is_bulk {
                self.state.connections.schedule_bulk_write(connection_id);
            } else {
                self.state.connections.schedule_write(connection_id);
            }
        }
    }

    /// Each pass makes one step from an account to its connections, so that the cache misses of a step overlap.
    pub fn prefetch_event_connections(&self, shard_id: ShardId, events: &[ShardEvent]) {
        let devices = self.state.registry.get(shard_id);
        let accounts = events.iter().filter_map(|event| match event {
            ShardEvent::MailboxesExtended { account_id, .. } => devices.find_account(*account_id),
            ShardEvent::SendAccepted { device, .. } | ShardEvent::SendCompleted { device, .. } => {
                devices.find_account(device.account_id)
            }
            _ => None,
        });
        let accounts: SmallVec<[_; 128]> = accounts.collect();
        self.state.connections.prefetch(accounts.into_iter().flatten().map(|&(_, connection_id)| connection_id));
    }

    pub fn report_changed_blocks(&mut self, shard_id: ShardId, account_id: AccountId) {
        for (_, connection_id) in self.state.registry.list_account_connections(shard_id, account_id) {
            let session =
                self.state.connections.get_session(connection_id).expect("a registered connection has a session");
            let message = DeviceListChanged { version: session.device_list_version };
            self.state.connections.queue_message(connection_id, server_message::Kind::DeviceListChanged(message));
        }
    }

    /// Closes the connections of revoked and superseded devices, and tells the others of a new device list.
    pub fn check_account_connections(&mut self, shard_id: ShardId, account_id: AccountId) -> Result<(), StorageError> {
        for (device_index, connection_id) in self.state.registry.list_account_connections(shard_id, account_id) {
            let account =
                self.shards.get_shard_mut(shard_id).load_account(account_id)?.expect("a connected account exists");
            let session =
                self.state.connections.get_session(connection_id).expect("a registered connection has a session");
            match account.find_device(device_index) {
                None => {
                    let error = account.require_active(account_id).err();
                    let error =
                        error.unwrap_or_else(|| build_revoked_error(DeviceAddress { account_id, device_index }));
                    self.close_with_error(connection_id, error);
                }
                Some(device) if device.sends.incarnation != session.incarnation => {
                    let error = build_superseded_error(device.sends.incarnation);
                    self.close_with_error(connection_id, error);
                }
                Some(_) => {
                    let version = account.device_list_version();
                    if std::mem::replace(&mut session.device_list_version, version) != version {
                        let message = server_message::Kind::DeviceListChanged(DeviceListChanged { version });
                        self.state.connections.queue_message(connection_id, message);
                    }
                }
            }
        }
        self.check_request_logins(shard_id, account_id)
    }

    /// Closes all logins, and cancels the waiting wake-ups, of an account that is no longer active.
    pub fn handle_account_state(&mut self, shard_id: ShardId, account_id: AccountId) -> Result<(), StorageError> {
        let account = self.shards.get_shard_mut(shard_id).load_account(account_id)?.expect("a changed account exists");
        tracing::info!(%account_id, state = ?account.state(), "the operator set an account's state");
        let Err(error) = account.require_active(account_id) else { return Ok(()) };
        for device in account.devices().iter().filter(|device| device.push_token.is_some()) {
            let device = DeviceAddress { account_id, device_index: device.index };
            self.context.output.effects.push_back(Effect::CancelWakeUp { device });
        }
        let connections = self.state.registry.list_account_connections(shard_id, account_id);
        connections.into_iter().for_each(|(_, connection_id)| self.close_with_error(connection_id, error.clone()));
        self.check_request_logins(shard_id, account_id)
    }
}

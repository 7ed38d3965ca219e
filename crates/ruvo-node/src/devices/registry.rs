//! The logged-in devices of each local replica.

use std::collections::BTreeMap;

use foldhash::HashMap;
use ruvo_protocol::wire::{Error, ErrorCode};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, ShardId};
use smallvec::SmallVec;

use super::migration::Migration;
use super::{Devices, DevicesView};
use crate::effect::ConnectionId;
use crate::shards::CompletedSplit;

/// Has an entry for each local replica. A replica's connections are closed or handed over before it is removed.
#[derive(Default)]
pub struct Registry(BTreeMap<ShardId, ShardDevices>);

pub struct ShardDevices {
    /// The logged-in devices, without the logins that only make requests.
    pub by_account: HashMap<AccountId, SmallVec<[(DeviceIndex, ConnectionId); 2]>>,
    pub migration: Option<Migration>,
}

impl Registry {
    pub fn get(&self, shard_id: ShardId) -> &ShardDevices {
        self.0.get(&shard_id).expect("the shard is local")
    }

    pub fn get_mut(&mut self, shard_id: ShardId) -> &mut ShardDevices {
        self.0.get_mut(&shard_id).expect("the shard is local")
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut ShardDevices)> {
        self.0.iter_mut().map(|(&shard_id, devices)| (shard_id, devices))
    }
}

impl ShardDevices {
    pub fn find_connection(&self, device: DeviceAddress) -> Option<ConnectionId> {
        let connections = self.by_account.get(&device.account_id)?;
        connections.iter().find(|(index, _)| *index == device.device_index).map(|&(_, connection_id)| connection_id)
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        let mut connection_ids: Vec<_> = self.by_account.values().flatten().map(|&(_, id)| id).collect();
        connection_ids.sort_unstable();
        connection_ids
    }

    pub fn remove_connection(&mut self, account_id: AccountId, connection_id: ConnectionId) {
        if let Some(connections) = self.by_account.get_mut(&account_id) {
            connections.retain(|&mut (_, id)| id != connection_id);
            if connections.is_empty() {
                self.by_account.remove(&account_id);
            }
        }
    }
}

impl Devices {
    pub fn count_connected_accounts(&self, shard_id: ShardId) -> usize {
        // A replica whose new state failed to load stays detached until the process exits.
        self.registry.0.get(&shard_id).map_or(0, |devices| devices.by_account.len())
    }
}

impl DevicesView<'_> {
    /// Starts to serve a replica that was just loaded. If it is one half of a split, it gets that half's connections.
    /// `split` is given for the parent.
    pub fn attach_replica(&mut self, shard_id: ShardId, split: Option<CompletedSplit>) {
        self.state.registry.0.insert(shard_id, ShardDevices { by_account: HashMap::default(), migration: None });
        match split {
            Some(split) => self.divide_connections(shard_id, split),
            None => self.complete_handover(shard_id),
        }
    }

    /// Redirects the connections of a replica that is about to be removed or replaced.
    pub fn detach_replica(&mut self, shard_id: ShardId) {
        self.redirect_shard_connections(shard_id);
        self.state.registry.0.remove(&shard_id);
    }

    pub(super) fn register_device(&mut self, shard_id: ShardId, device: DeviceAddress, connection_id: ConnectionId) {
        if let Some(previous_id) = self.state.registry.get(shard_id).find_connection(device) {
            self.close_with_error(
                previous_id,
                Error::new(ErrorCode::Unavailable, "the device opened another connection"),
            );
        }
        let devices = &mut self.state.registry.get_mut(shard_id).by_account;
        let is_first_device = devices.is_empty();
        devices.entry(device.account_id).or_default().push((device.device_index, connection_id));
        if is_first_device {
            self.context.replication.set_commit_notification(shard_id, true);
        }
    }
}

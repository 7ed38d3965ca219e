//! The connections of each local replica.

use std::collections::BTreeMap;

use ruvo_protocol::wire::{Error, ErrorCode};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, ShardId};
use ruvo_storage::SegmentedMap;
use smallvec::SmallVec;

use super::connection_table::{ConnectionList, ConnectionTable};
use super::migration::Migration;
use super::{Devices, DevicesView};
use crate::effect::ConnectionId;
use crate::shards::CompletedSplit;

/// Has an entry for each local replica. A replica's connections are closed or handed over before it is removed.
#[derive(Default)]
pub struct Registry(BTreeMap<ShardId, ShardDevices>);

pub struct ShardDevices {
    /// The logged-in devices, without the logins that only make requests.
    pub by_account: SegmentedMap<AccountId, SmallVec<[(DeviceIndex, ConnectionId); 2]>, 16>,
    /// The connections in `by_account`.
    device_list: ConnectionList,
    /// The logins in progress, and those that only make requests.
    login_list: ConnectionList,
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
    pub fn new(shard_id: ShardId, table: &mut ConnectionTable) -> Self {
        let (device_list, login_list) = (table.create_list(shard_id), table.create_list(shard_id));
        Self { by_account: SegmentedMap::default(), device_list, login_list, migration: None }
    }

    pub fn find_connection(&self, device: DeviceAddress) -> Option<ConnectionId> {
        let connections = self.by_account.get(&device.account_id)?;
        connections.iter().find(|(index, _)| *index == device.device_index).map(|&(_, connection_id)| connection_id)
    }

    /// Returns the connections of the logged-in devices. Copying them is fast, but a round must not look all of them up.
    pub fn list_connections(&self) -> &[ConnectionId] {
        self.device_list.connection_ids()
    }

    /// Like [`Self::list_connections`], followed by the other connections that rely on the replica.
    pub fn list_all_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.list_connections().iter().chain(self.login_list.connection_ids()).copied()
    }

    pub fn list_lists_mut(&mut self) -> [&mut ConnectionList; 2] {
        [&mut self.login_list, &mut self.device_list]
    }

    fn remove_connection(&mut self, account_id: AccountId, connection_id: ConnectionId) {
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

    /// Records that the connection relies on the replica of `shard_id`. Call it when its login starts there.
    pub(super) fn join_replica(&mut self, connection_id: ConnectionId, shard_id: ShardId) {
        self.leave_replica(connection_id);
        self.connections.by_id.add_to_list(connection_id, &mut self.registry.get_mut(shard_id).login_list);
    }

    /// Removes the connection from its replica's list, if it is in one.
    pub(super) fn leave_replica(&mut self, connection_id: ConnectionId) {
        let table = &mut self.connections.by_id;
        let Some(entry) = table.get_mut(&connection_id).and_then(|it| it.list_entry.take()) else { return };
        // A split replaces the lists.
        let mut lists = self.registry.0.get_mut(&entry.shard_id).into_iter().flat_map(ShardDevices::list_lists_mut);
        if let Some(list) = lists.find(|list| list.contains(entry)) {
            table.remove_from_list(entry, list);
        }
    }
}

impl DevicesView<'_> {
    /// Starts to serve a replica that was just loaded. If it is one half of a split, it gets that half's connections.
    /// `split` is given for the parent.
    pub fn attach_replica(&mut self, shard_id: ShardId, split: Option<CompletedSplit>) {
        let devices = ShardDevices::new(shard_id, &mut self.state.connections.by_id);
        let parent_devices = self.state.registry.0.insert(shard_id, devices);
        match split {
            Some(split) => {
                let connection_ids = parent_devices.iter().flat_map(ShardDevices::list_all_connections);
                self.divide_connections(shard_id, split, connection_ids)
            }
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
        self.state.leave_replica(connection_id);
        if self.state.count_connected_accounts(shard_id) == 0 {
            self.set_has_devices(shard_id, true);
        }
        let devices = self.state.registry.get_mut(shard_id);
        devices
            .by_account
            .get_or_insert_with(device.account_id, SmallVec::new)
            .push((device.device_index, connection_id));
        self.state.connections.by_id.add_to_list(connection_id, &mut devices.device_list);
    }

    /// Reverses [`Self::register_device`] and [`Devices::join_replica`], and frees what the connection's sends hold. A hidden
    /// connection has none of that.
    pub(super) fn unregister_connection(&mut self, connection_id: ConnectionId) {
        self.state.leave_replica(connection_id);
        let Some(session) = self.state.connections.get_session(connection_id) else { return };
        let devices = self.state.registry.get_mut(session.shard_id);
        session.sends.release_sends(connection_id, &mut self.state.admission, &mut self.state.send_queue);
        devices.remove_connection(session.device.account_id, connection_id);
        if devices.by_account.is_empty() {
            let shard_id = session.shard_id;
            self.set_has_devices(shard_id, false);
        }
    }

    /// A follower with devices learns of commits at once, and applies them on the event loop.
    pub(super) fn set_has_devices(&mut self, shard_id: ShardId, has_devices: bool) {
        self.context.replication.set_commit_notification(shard_id, has_devices);
        self.shards.set_has_devices(shard_id, has_devices);
    }
}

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

/// The connections of one account's logged-in devices.
pub type AccountConnections = SmallVec<[(DeviceIndex, ConnectionId); 2]>;

#[derive(Default)]
pub struct Registry {
    /// Has an entry for each local replica. A replica's connections are closed or handed over before it is removed.
    replicas: BTreeMap<ShardId, ShardDevices>,
    /// A replica is in at most one.
    pub divisions: Vec<Division>,
}

/// The connections of a shard that has split, which are in neither of its halves yet.
pub struct Division {
    pub shard_ids: [ShardId; 2],
    pub devices: ShardDevices,
}

pub struct ShardDevices {
    /// The logged-in devices, without the logins that only make requests.
    by_account: SegmentedMap<AccountId, AccountConnections, 16>,
    /// The connections in `by_account`.
    device_list: ConnectionList,
    /// The logins in progress, and those that only make requests.
    login_list: ConnectionList,
    pub migration: Option<Migration>,
}

impl Registry {
    pub fn get(&self, shard_id: ShardId) -> &ShardDevices {
        self.replicas.get(&shard_id).expect("the shard is local")
    }

    pub fn get_mut(&mut self, shard_id: ShardId) -> &mut ShardDevices {
        self.replicas.get_mut(&shard_id).expect("the shard is local")
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut ShardDevices)> {
        self.replicas.iter_mut().map(|(&shard_id, devices)| (shard_id, devices))
    }

    /// Returns the account's entry in the replica's index, and that in its division's.
    pub fn list_index_entries(
        &self,
        shard_id: ShardId,
        account_id: AccountId,
    ) -> impl Iterator<Item = &AccountConnections> {
        let indexes = [self.get(shard_id)].into_iter().chain(self.find_division(shard_id));
        indexes.filter_map(move |devices| devices.find_account(account_id))
    }

    pub fn list_account_connections(&self, shard_id: ShardId, account_id: AccountId) -> AccountConnections {
        self.list_index_entries(shard_id, account_id).flatten().copied().collect()
    }

    pub fn find_connection(&self, shard_id: ShardId, device: DeviceAddress) -> Option<ConnectionId> {
        let mut connections = self.list_index_entries(shard_id, device.account_id).flatten();
        connections.find(|(index, _)| *index == device.device_index).map(|&(_, connection_id)| connection_id)
    }

    /// Returns the lists of `shard_ids` and of their divisions, which also have connections of the other half.
    pub fn list_devices(&self, shard_ids: &[ShardId]) -> impl Iterator<Item = &ShardDevices> {
        let divisions = self.divisions.iter().filter(|it| it.shard_ids.iter().any(|id| shard_ids.contains(id)));
        shard_ids.iter().map(|&shard_id| self.get(shard_id)).chain(divisions.map(|it| &it.devices))
    }

    fn find_division(&self, shard_id: ShardId) -> Option<&ShardDevices> {
        self.divisions.iter().find(|it| it.shard_ids.contains(&shard_id)).map(|it| &it.devices)
    }

    /// Returns the replica's lists and index, and then those of its division.
    fn list_devices_mut(&mut self, shard_id: ShardId) -> impl Iterator<Item = &mut ShardDevices> {
        let divisions = self.divisions.iter_mut().filter(move |it| it.shard_ids.contains(&shard_id));
        self.replicas.get_mut(&shard_id).into_iter().chain(divisions.map(|it| &mut it.devices))
    }
}

impl ShardDevices {
    pub fn new(shard_id: ShardId, table: &mut ConnectionTable) -> Self {
        let (device_list, login_list) = (table.create_list(shard_id), table.create_list(shard_id));
        Self { by_account: SegmentedMap::default(), device_list, login_list, migration: None }
    }

    pub fn find_account(&self, account_id: AccountId) -> Option<&AccountConnections> {
        self.by_account.get(&account_id)
    }

    /// Returns the connections of the logged-in devices. Copying them is fast, but a round must not look all of them up.
    pub fn list_connections(&self) -> &[ConnectionId] {
        self.device_list.connection_ids()
    }

    /// Like [`Self::list_connections`], followed by the other connections that rely on the replica.
    pub fn list_all_connections(&self) -> impl DoubleEndedIterator<Item = ConnectionId> {
        self.list_connections().iter().chain(self.login_list.connection_ids()).copied()
    }

    pub fn list_lists_mut(&mut self) -> [&mut ConnectionList; 2] {
        [&mut self.login_list, &mut self.device_list]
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
    /// Shortly after a split, it is an estimate that is only 0 if the replica has none.
    pub fn count_connected_accounts(&self, shard_id: ShardId) -> usize {
        // A replica whose new state failed to load stays detached until the process exits.
        self.registry.replicas.get(&shard_id).map_or(0, |devices| devices.by_account.len())
            + self.registry.find_division(shard_id).map_or(0, |devices| devices.by_account.len().div_ceil(2))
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
        let mut lists = self.registry.list_devices_mut(entry.shard_id).flat_map(ShardDevices::list_lists_mut);
        if let Some(list) = lists.find(|list| list.contains(entry)) {
            table.remove_from_list(entry, list);
        }
    }
}

impl DevicesView<'_> {
    /// Starts to serve a replica that was just loaded. If it is one half of a split, it gets that half's connections.
    /// `split` is given for the parent.
    pub fn attach_replica(&mut self, shard_id: ShardId, split: Option<CompletedSplit>) {
        if let Some(split) = split {
            return self.begin_handover(shard_id, split);
        }
        let devices = ShardDevices::new(shard_id, &mut self.state.connections.by_id);
        self.state.registry.replicas.insert(shard_id, devices);
        self.complete_handover(shard_id);
    }

    /// Redirects the connections of a replica that is about to be removed or replaced.
    pub fn detach_replica(&mut self, shard_id: ShardId) {
        self.redirect_shard_connections(shard_id);
        self.state.registry.replicas.remove(&shard_id);
    }

    pub(super) fn register_device(&mut self, shard_id: ShardId, device: DeviceAddress, connection_id: ConnectionId) {
        if let Some(previous_id) = self.state.registry.find_connection(shard_id, device) {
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
        let (shard_id, account_id) = (session.shard_id, session.device.account_id);
        session.sends.release_sends(connection_id, &mut self.state.admission, &mut self.state.send_queue);
        self.state.registry.list_devices_mut(shard_id).for_each(|it| it.remove_connection(account_id, connection_id));
        if self.state.count_connected_accounts(shard_id) == 0 {
            self.set_has_devices(shard_id, false);
        }
    }

    pub(super) fn update_has_devices(&mut self, shard_id: ShardId) {
        self.set_has_devices(shard_id, self.state.count_connected_accounts(shard_id) > 0);
    }

    /// A follower with devices learns of commits at once, and applies them on the event loop.
    pub(super) fn set_has_devices(&mut self, shard_id: ShardId, has_devices: bool) {
        self.context.replication.set_commit_notification(shard_id, has_devices);
        self.shards.set_has_devices(shard_id, has_devices);
    }
}

//! Ends all connections of a replica in constant time, and redirects them over the next rounds.

use ruvo_protocol::ShardId;

use super::DevicesView;
use super::registry::ShardDevices;
use crate::routing::RouteKey;

/// The hidden connections of a replica that no longer serves them.
pub struct Retirement {
    devices: ShardDevices,
    route_key: RouteKey,
    avoids_self: bool,
}

impl DevicesView<'_> {
    /// Ends every connection that relies on this replica's state. None of them gets or causes anything from now on, other
    /// than its queued messages and its `Redirect`.
    pub fn redirect_shard_connections(&mut self, shard_id: ShardId) {
        self.shards.take_read_waiters(shard_id);
        self.complete_division(shard_id);
        if self.state.registry.get(shard_id).list_all_connections().next().is_none() {
            return;
        }
        let state = &mut *self.state;
        for &connection_id in &state.sending_connections {
            if let Some(session) = state.connections.get_session(connection_id).filter(|it| it.shard_id == shard_id) {
                session.sends.release_sends(connection_id, &mut state.admission, &mut state.send_queue);
            }
        }
        let table = &mut state.connections.by_id;
        let mut devices = std::mem::replace(state.registry.get_mut(shard_id), ShardDevices::new(shard_id, table));
        state.registry.get_mut(shard_id).migration = devices.migration.take();
        devices.list_lists_mut().into_iter().for_each(|list| table.retire_list(list));
        self.set_has_devices(shard_id, false);
        let replica = self.shards.get_replica(shard_id);
        let (route_key, avoids_self) = (replica.get_route_key(), !replica.is_forwarding());
        self.state.retirements.push_back(Retirement { devices, route_key, avoids_self });
    }

    /// Redirects this round's share of the hidden connections.
    pub fn advance_retirements(&mut self) {
        for _ in 0..self.context.options.connection_batch_count {
            let Some(Retirement { devices, route_key, avoids_self }) = self.state.retirements.front_mut() else {
                return;
            };
            let (route_key, avoids_self, table) = (*route_key, *avoids_self, &mut self.state.connections.by_id);
            let connection_id =
                devices.list_lists_mut().into_iter().find_map(|list| table.pop_retired_connection(list));
            match connection_id {
                Some(connection_id) => self.redirect_to_route(connection_id, route_key, avoids_self),
                None => drop(self.state.retirements.pop_front()),
            }
        }
    }
}

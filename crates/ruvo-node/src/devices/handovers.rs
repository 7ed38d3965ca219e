//! Keeps a shard's connections open while it splits.
//!
//! No round visits all of them. The parent's lists and index become a [`Division`], which lookups consult after those of the
//! two halves, and from which each round moves some connections. Until then, the table corrects a connection's `shard_id`
//! whenever it is used.

use ruvo_protocol::ShardId;

use super::DevicesView;
use super::connection::ConnectionState;
use super::connection_table::DividedLists;
use super::registry::{Division, ShardDevices};
use crate::effect::ConnectionId;
use crate::shards::{CompletedSplit, ReadWaiter};

/// A split whose parent is loaded, and whose child is not yet. The parent still has all connections.
pub struct Handover {
    parent_id: ShardId,
    split: CompletedSplit,
    child_waiters: Vec<ReadWaiter>,
}

impl DevicesView<'_> {
    /// Continues the waiters of the parent's new replica, and sets aside those of the child.
    pub(super) fn begin_handover(&mut self, parent_id: ShardId, split: CompletedSplit) {
        self.complete_division(parent_id);
        let waiters = self.shards.take_read_waiters(parent_id);
        let range = self.shards.get_replica(parent_id).shard().range();
        let get_hash = |connection_id: &ConnectionId| self.state.connections.by_id.get(connection_id)?.get_shard_hash();
        let (parent_waiters, child_waiters) = waiters.into_iter().partition(|waiter| {
            let hash = match waiter {
                ReadWaiter::Login(connection_id)
                | ReadWaiter::Mailbox(connection_id)
                | ReadWaiter::RecipientList(connection_id) => get_hash(connection_id),
                ReadWaiter::Query(_, request) => Some(request.shard_hash()),
            };
            hash.is_some_and(|hash| range.contains(hash))
        });
        self.adopt_waiters(parent_id, parent_waiters);
        self.state.handovers.push(Handover { parent_id, split, child_waiters });
    }

    /// Gives the new replica of `shard_id` the connections that wait for it, if it has the state of the split.
    pub(super) fn complete_handover(&mut self, shard_id: ShardId) {
        let index = self.shards().get_applied_index(shard_id);
        let is_awaited = |it: &mut Handover| (it.split.child_id, it.split.index) == (shard_id, index);
        if let Some(Handover { parent_id, child_waiters, .. }) = self.state.handovers.pop_if(is_awaited) {
            self.begin_division(parent_id, shard_id);
            self.adopt_waiters(shard_id, child_waiters);
        }
    }

    /// Redirects the connections of the children for which no replica was loaded, since the node already has or had one. That
    /// happens on a replica that is far behind, which has few connections.
    pub fn abandon_handovers(&mut self) {
        for Handover { parent_id, .. } in std::mem::take(&mut self.state.handovers) {
            let Some(range) = self.shards.find_replica(parent_id).map(|replica| replica.shard().range()) else {
                continue;
            };
            for connection_id in Vec::from_iter(self.state.registry.get(parent_id).list_all_connections()) {
                let connection = self.state.connections.by_id.get(&connection_id);
                if let Some(hash) = connection.and_then(|it| it.get_shard_hash()).filter(|&it| !range.contains(it)) {
                    let key = self.shards.find_route_key(hash, &self.context.cluster_map);
                    self.redirect_to_route(connection_id, key, false);
                }
            }
            self.begin_division(parent_id, parent_id);
        }
    }

    /// Moves this round's share of the connections to their halves.
    pub fn advance_divisions(&mut self) {
        for _ in 0..self.context.options.connection_batch_count {
            if self.state.registry.divisions.is_empty() {
                break;
            }
            self.divide_connection(0);
        }
    }

    /// Moves all remaining connections of the split that made `shard_id`, since its lists must be complete now.
    pub(super) fn complete_division(&mut self, shard_id: ShardId) {
        while let Some(index) = self.state.registry.divisions.iter().position(|it| it.shard_ids.contains(&shard_id)) {
            self.divide_connection(index);
        }
    }

    fn begin_division(&mut self, parent_id: ShardId, child_id: ShardId) {
        let Some(parent) = self.shards.find_replica(parent_id) else { return };
        let table = &mut self.state.connections.by_id;
        let mut devices =
            std::mem::replace(self.state.registry.get_mut(parent_id), ShardDevices::new(parent_id, table));
        table.divide_lists(DividedLists::new(devices.list_lists_mut(), parent.shard().range(), child_id));
        self.state.registry.divisions.push(Division { shard_ids: [parent_id, child_id], devices });
        [parent_id, child_id].into_iter().for_each(|shard_id| self.update_has_devices(shard_id));
    }

    /// Moves one connection of the division at `index`, or ends that if it has none.
    fn divide_connection(&mut self, index: usize) {
        let (divisions, table) = (&mut self.state.registry.divisions, &mut self.state.connections.by_id);
        let Some(connection_id) = divisions[index].devices.list_all_connections().next_back() else {
            let Division { shard_ids, mut devices } = divisions.remove(index);
            table.end_division(devices.list_lists_mut());
            return shard_ids.into_iter().for_each(|shard_id| self.update_has_devices(shard_id));
        };
        let connection = table.get_mut(&connection_id).expect("a listed connection is open");
        let shard_id = connection.get_shard_id().expect("a listed connection has a replica");
        match &connection.state {
            ConnectionState::LoggedIn(session) if !session.is_requests_only() => {
                let device = session.device;
                divisions[index].devices.remove_connection(device.account_id, connection_id);
                self.register_device(shard_id, device, connection_id);
            }
            _ => self.state.join_replica(connection_id, shard_id),
        }
    }

    fn adopt_waiters(&mut self, shard_id: ShardId, waiters: Vec<ReadWaiter>) {
        self.shards().await_first_election(shard_id);
        // A check on the parent does not cover what the child has committed since.
        waiters.into_iter().for_each(|waiter| self.shards.request_read_check(shard_id, waiter));
    }
}

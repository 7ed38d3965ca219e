//! Keeps a shard's connections open while it splits.

use ruvo_protocol::ShardId;

use super::DevicesView;
use super::connection::ConnectionState;
use crate::effect::ConnectionId;
use crate::shards::{CompletedSplit, ReadWaiter};

/// The connections and waiters of one half of a split shard, until its replica is loaded.
pub struct Handover {
    shard_id: ShardId,
    /// The index of the split.
    index: u64,
    connection_ids: Vec<ConnectionId>,
    waiters: Vec<ReadWaiter>,
}

impl DevicesView<'_> {
    /// Gives the parent's connections to its new replica, and sets aside those of the child.
    pub(super) fn divide_connections(
        &mut self,
        shard_id: ShardId,
        split: CompletedSplit,
        connection_ids: impl Iterator<Item = ConnectionId>,
    ) {
        let CompletedSplit { child_id, index } = split;
        let waiters = self.shards.take_read_waiters(shard_id);
        let range = self.shards.get_replica(shard_id).shard().range();
        let is_in_parent = |hash: Option<u64>| hash.is_some_and(|hash| range.contains(hash));
        let get_hash = |connection_id: &ConnectionId| self.state.connections.by_id.get(connection_id)?.get_shard_hash();
        let (parent_ids, child_ids) = connection_ids.partition(|id| is_in_parent(get_hash(id)));
        let (parent_waiters, child_waiters) = waiters.into_iter().partition(|waiter| {
            is_in_parent(match waiter {
                ReadWaiter::Login(connection_id)
                | ReadWaiter::Mailbox(connection_id)
                | ReadWaiter::RecipientList(connection_id) => get_hash(connection_id),
                ReadWaiter::Query(_, request) => Some(request.shard_hash()),
            })
        });
        self.adopt_connections(Handover { shard_id, index, connection_ids: parent_ids, waiters: parent_waiters });
        self.state.handovers.push(Handover {
            shard_id: child_id,
            index,
            connection_ids: child_ids,
            waiters: child_waiters,
        });
    }

    /// Gives the new replica of `shard_id` the connections that wait for it, if it has the state of the split.
    pub(super) fn complete_handover(&mut self, shard_id: ShardId) {
        let index = self.shards().get_applied_index(shard_id);
        if let Some(handover) =
            self.state.handovers.pop_if(|handover| (handover.shard_id, handover.index) == (shard_id, index))
        {
            self.adopt_connections(handover);
        }
    }

    /// Redirects the connections for which no replica was loaded, since the node already has or had one.
    pub fn abandon_handovers(&mut self) {
        for connection_id in std::mem::take(&mut self.state.handovers).into_iter().flat_map(|it| it.connection_ids) {
            if let Some(hash) = self.state.connections.by_id.get(&connection_id).and_then(|it| it.get_shard_hash()) {
                self.detach_connection(connection_id);
                self.redirect_to_route(
                    connection_id,
                    self.shards.find_route_key(hash, &self.context.cluster_map),
                    false,
                );
            }
        }
    }

    fn adopt_connections(&mut self, Handover { shard_id, connection_ids, waiters, .. }: Handover) {
        self.shards().await_first_election(shard_id);
        for connection_id in connection_ids {
            let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) else { continue };
            match &mut connection.state {
                ConnectionState::Challenged { .. } | ConnectionState::Held(_) | ConnectionState::Standby(_) => {}
                ConnectionState::LoggingIn(login) => {
                    login.shard_id = shard_id;
                    self.state.join_replica(connection_id, shard_id);
                }
                ConnectionState::LoggedIn(session) => {
                    session.shard_id = shard_id;
                    session.delivery.forget_log_addresses();
                    if session.is_requests_only() {
                        self.state.join_replica(connection_id, shard_id);
                    } else {
                        let device = session.device;
                        self.register_device(shard_id, device, connection_id);
                    }
                }
            }
        }
        // A check on the parent does not cover what the child has committed since.
        waiters.into_iter().for_each(|waiter| self.shards.request_read_check(shard_id, waiter));
    }

    /// Makes a connection independent of any replica, so that it can be closed although its replica has forgotten it.
    fn detach_connection(&mut self, connection_id: ConnectionId) {
        if let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) {
            if let ConnectionState::LoggedIn(session) = &mut connection.state {
                session.sends.release_sends(connection_id, &mut self.state.admission, &mut self.state.send_queue);
            }
            connection.state = ConnectionState::Challenged { nonce: [0; 32] };
        }
    }
}

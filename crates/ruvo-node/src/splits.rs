//! Splits a shard whose range is wider than its row in the map, and keeps its connections open meanwhile.

use std::time::{Duration, Instant};

use ruvo_protocol::{HashRange, ShardId};

use crate::connection::ConnectionState;
use crate::effect::ConnectionId;
use crate::node::Node;
use crate::read_checks::ReadWaiter;

/// Added to `checkpoint_delay` before a split. Meanwhile the new row reaches every node, and a checkpoint completes, so
/// that the split's own checkpoint, during which the shard applies nothing, is small.
const SPLIT_DELAY: Duration = Duration::from_millis(500);
/// A child elects its leader only after a follower has stored the split too. For this long, the lack of a leader is no
/// reason to redirect its devices.
const FIRST_ELECTION_DELAY: Duration = Duration::from_secs(2);

/// How far a replica's split has got.
#[derive(Clone, Copy, Default)]
pub enum SplitState {
    #[default]
    None,
    Scheduled {
        propose_at: Instant,
    },
    /// The shard applies nothing until its checkpoint is written.
    Committed {
        child_id: ShardId,
        child_range: HashRange,
    },
    /// That checkpoint, of the log through `index`, has begun.
    Storing {
        child_id: ShardId,
        index: u64,
    },
}

/// The connections and waiters of one half of a split shard, until its replica is loaded.
pub struct Handover {
    shard_id: ShardId,
    /// The index of the split.
    index: u64,
    connection_ids: Vec<ConnectionId>,
    waiters: Vec<ReadWaiter>,
}

impl SplitState {
    pub fn is_applying_paused(self) -> bool {
        matches!(self, Self::Committed { .. } | Self::Storing { .. })
    }
}

impl Node {
    pub(crate) fn propose_splits(&mut self) {
        let now = self.now.instant;
        for (&shard_id, replica) in self.replicas.iter_mut().filter(|(_, it)| !it.split.is_applying_paused()) {
            let configuration = self.replication.configuration(shard_id);
            let (range, version) = (configuration.range().expect("a shard has a range"), configuration.version());
            let child = self.cluster_map.find_shard(range.last);
            match replica.split {
                _ if child.first_hash <= range.first || child.parent_version != Some(version) => {
                    replica.split = SplitState::None;
                }
                SplitState::Scheduled { propose_at } if propose_at <= now && replica.is_leader => {
                    // A refusal is temporary, or is followed by a new row.
                    _ = self.replication.propose_split(shard_id, version, child.shard_id, child.first_hash);
                }
                SplitState::None => {
                    replica.split =
                        SplitState::Scheduled { propose_at: now + self.options.checkpoint_delay + SPLIT_DELAY };
                    replica.is_checkpoint_required = true;
                }
                _ => {}
            }
        }
    }

    /// Whether the state that is being loaded is the checkpoint of the replica's split. Any other state may have skipped
    /// the revocation of a connected device.
    pub(crate) fn is_split_complete(&self, shard_id: ShardId) -> bool {
        let split = self.replicas.get(&shard_id).map(|replica| replica.split);
        matches!(split, Some(SplitState::Storing { index, .. }) if index == self.get_applied_index(shard_id))
    }

    /// Gives the parent's connections to its new replica, and sets aside those of the child.
    pub(crate) fn divide_connections(&mut self, shard_id: ShardId, split: SplitState) {
        let SplitState::Storing { child_id, index } = split else { return };
        let waiters = self.get_replica(shard_id).read_checks.take_waiters();
        let range = self.replicas[&shard_id].shard.range();
        let connection_ids = self.connections.find_all(|connection| connection.get_shard_id() == Some(shard_id));
        let is_in_parent = |hash: Option<u64>| hash.is_some_and(|hash| range.contains(hash));
        let get_hash = |connection_id: &ConnectionId| self.connections.by_id.get(connection_id)?.get_shard_hash();
        let (parent_ids, child_ids) = connection_ids.into_iter().partition(|id| is_in_parent(get_hash(id)));
        let (parent_waiters, child_waiters) = waiters.into_iter().partition(|waiter| {
            is_in_parent(match waiter {
                ReadWaiter::Login(connection_id) | ReadWaiter::Mailbox(connection_id) => get_hash(connection_id),
                ReadWaiter::Query(_, request) => Some(request.shard_hash()),
            })
        });
        self.adopt_connections(Handover { shard_id, index, connection_ids: parent_ids, waiters: parent_waiters });
        self.handovers.push(Handover { shard_id: child_id, index, connection_ids: child_ids, waiters: child_waiters });
    }

    /// Gives the new replica of `shard_id` the connections that wait for it, if it has the state of the split.
    pub(crate) fn complete_handover(&mut self, shard_id: ShardId) {
        let index = self.get_applied_index(shard_id);
        if let Some(handover) =
            self.handovers.pop_if(|handover| (handover.shard_id, handover.index) == (shard_id, index))
        {
            self.adopt_connections(handover);
        }
    }

    /// Redirects the connections for which no replica was loaded, since the node already has or had one.
    pub(crate) fn abandon_handovers(&mut self) {
        for connection_id in std::mem::take(&mut self.handovers).into_iter().flat_map(|it| it.connection_ids) {
            if let Some(hash) = self.connections.by_id.get(&connection_id).and_then(|it| it.get_shard_hash()) {
                self.detach_connection(connection_id);
                self.redirect_to_route(connection_id, self.find_route_key(hash), false);
            }
        }
    }

    fn get_applied_index(&self, shard_id: ShardId) -> u64 {
        self.replication.begin_checkpoint(shard_id).index()
    }

    fn adopt_connections(&mut self, Handover { shard_id, connection_ids, waiters, .. }: Handover) {
        self.get_replica(shard_id).unavailable_since = Some(self.now.instant + FIRST_ELECTION_DELAY);
        for connection_id in connection_ids {
            let Some(connection) = self.connections.by_id.get_mut(&connection_id) else { continue };
            match &mut connection.state {
                ConnectionState::Challenged { .. } | ConnectionState::Held(_) => {}
                ConnectionState::LoggingIn(login) => login.shard_id = shard_id,
                ConnectionState::LoggedIn(session) => {
                    session.shard_id = shard_id;
                    session.delivery.forget_log_addresses();
                    session.sends.add_to_load(&mut self.replicas.get_mut(&shard_id).expect("it was loaded").send_load);
                    if !session.is_requests_only() {
                        let device = session.device;
                        self.register_device(shard_id, device, connection_id);
                    }
                }
            }
        }
        // A check on the parent does not cover what the child has committed since.
        waiters.into_iter().for_each(|waiter| self.request_read_check(shard_id, waiter));
    }

    /// Makes a connection independent of any replica, so that it can be closed although its replica has forgotten it.
    fn detach_connection(&mut self, connection_id: ConnectionId) {
        if let Some(connection) = self.connections.by_id.get_mut(&connection_id) {
            connection.state = ConnectionState::Challenged { nonce: [0; 32] };
        }
    }

    pub(crate) fn handle_split_committed(&mut self, shard_id: ShardId, child_id: ShardId, child_range: HashRange) {
        tracing::info!(%shard_id, %child_id, "splitting the shard");
        let replica = self.get_replica(shard_id);
        (replica.split, replica.is_checkpoint_required) = (SplitState::Committed { child_id, child_range }, true);
    }
}

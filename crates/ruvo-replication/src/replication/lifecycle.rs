//! Creates and removes replicas, and answers the messages for shards that have none.

use std::collections::BTreeSet;

use rand::RngExt;
use ruvo_protocol::{NodeId, ShardId, extract_generation};
use ruvo_storage::WriteBatch;

use super::Replication;
use crate::configuration::Target;
use crate::context::{Context, NewReplica, ShardClaim};
use crate::message::{Body, Redemption, ShardMessage};
use crate::record::{Checkpoint, ReplicaRecord};
use crate::replica::Replica;
use crate::startup::StoredReplica;
use crate::{Configuration, Event, ReplicaCondition, SplitError};

impl Replication {
    /// Makes `voters`, in order of preference for leadership, the goal of `shard`, unless it has one whose
    /// `target_version` is at least as high. Only a leader acts on it, and then replicates it.
    ///
    /// Panics unless `voters` are 1 to [`crate::MAX_VOTER_COUNT`] distinct nodes.
    pub fn set_target_members(&mut self, shard: ShardId, target_version: u64, voters: Vec<NodeId>) {
        self.set_target_with_log_only_voters(shard, target_version, &voters, &[]);
    }

    /// Like [`Self::set_target_members`], with further voters that keep only the log. A present member keeps its role, and
    /// the leader ignores a target whose full replicas would then be no majority.
    pub fn set_target_with_log_only_voters(
        &mut self,
        shard: ShardId,
        target_version: u64,
        full_voters: &[NodeId],
        log_only_voters: &[NodeId],
    ) {
        let target = Target::new(target_version, full_voters, log_only_voters);
        self.update_replica(shard, |replica, _| replica.set_target(target));
    }

    /// Proposes to move the hashes from `first_hash` on to the new shard `child`, if the configuration of `shard`
    /// still has `configuration_version`. [`Event::SplitCommitted`] follows on every replica, unless the term changes.
    ///
    /// Repeat it as often as needed, but use `child` for no other `shard` or `configuration_version`.
    pub fn propose_split(
        &mut self,
        shard: ShardId,
        configuration_version: u64,
        child: ShardId,
        first_hash: u64,
    ) -> Result<(), SplitError> {
        self.update_replica(shard, |replica, context| {
            replica.propose_split(configuration_version, child, first_hash, context)
        })
        .unwrap_or(Err(SplitError::NotLeader))
    }

    /// Tells the replica of `shard`, if there is one, of a `configuration` that some replica has reported, however long
    /// ago. [`Event::ReplicaRemoved`] follows if it excludes this node and the replica knows no later one.
    pub fn observe_configuration(&mut self, shard: ShardId, configuration: &Configuration) {
        self.update_replica(shard, |replica, context| replica.observe_configuration(configuration, context));
    }

    /// Sends the committed configuration of `shard` to `node`, unless that is a member. A replica there is then removed,
    /// or has a conflict if its group has run beside this one.
    pub fn notify_non_member(&mut self, shard: ShardId, node: NodeId) {
        self.update_replica(shard, |replica, context| {
            if !replica.has_member(node) {
                replica.send_configuration(node, context);
            }
        });
    }

    /// Like [`Self::observe_configuration`], but creates an empty, lost replica if this node is a member without one.
    /// A leader does that for its members, so it is only needed for a shard that cannot elect one. If this node
    /// is not a member, it may have joined since, and creates the replica once a peer names it in a later configuration.
    ///
    /// It creates nothing if the node left the shard later, or has a replica that has yet to split it off or has recovered its range. A wiped
    /// node does not remember that it left, but its replica has no authority without a leader or a confirmation.
    pub fn create_replica(&mut self, shard: ShardId, configuration: &Configuration) {
        if !self.replicas.contains_key(&shard) && configuration.is_valid() {
            let version = self.expected_shards.entry(shard).or_default();
            *version = configuration.version().max(*version);
        }
        self.create_empty_replica(shard, configuration);
    }

    fn create_empty_replica(&mut self, shard: ShardId, configuration: &Configuration) {
        let is_vacant = match self.context.claims.get(&shard) {
            None => true,
            // The replicas of a fork with an equal version ignore the removal, and would wait for this node forever.
            Some(ShardClaim::Removed(removal)) => removal.version() <= configuration.version(),
            Some(ShardClaim::Present | ShardClaim::Pending(_)) => false,
        };
        if !is_vacant {
            return self.observe_configuration(shard, configuration);
        }
        let node_id = self.context.node_id;
        // A learner waits too. This node may have been a voter at the split, and in the splits of that child, which only
        // the replica that the ancestor creates can pass on.
        let is_pending_ancestor =
            |claim: &ShardClaim| matches!(claim, ShardClaim::Pending(it) if is_ancestor(it, configuration));
        let awaits_split = self.replicas.values().any(|replica| is_unsplit_ancestor(replica, configuration))
            || self.context.claims.values().any(is_pending_ancestor);
        let is_superseded = self.replicas.values().any(|replica| has_recovered_range(replica, configuration));
        if !configuration.is_valid() || !configuration.has_member(node_id) || awaits_split || is_superseded {
            return;
        }
        // A map that lags, or is from a lost history, would give the replica the wrong role again.
        let later = self.context.role_configurations.remove(&shard).filter(|it| it.version() > configuration.version());
        let configuration = later.as_ref().unwrap_or(configuration);
        tracing::info!(%shard, ?configuration, "creating an empty replica");
        let checkpoint = Checkpoint { state_id: self.context.allocate_state_id(), ..Checkpoint::default() };
        let mut record = ReplicaRecord::new(self.context.random.random(), checkpoint, configuration.clone());
        record.is_log_only = configuration.is_log_only(node_id);
        // It need not wait for the record: a crash leaves it as lost as it is now.
        let mut batch = WriteBatch::new();
        record.write(shard, &mut batch);
        self.context.commit_records(batch, Vec::new());
        self.open_replica(shard, StoredReplica::new(shard, record), |_, _| {});
        self.update_peers();
    }

    /// Stops each child whose range a local parent has recovered. Whatever it acknowledged until the controller retires it
    /// would be lost. It keeps its data, since the parent may itself be from a lost history.
    pub(super) fn stop_superseded_children(&mut self) {
        let has_recovered = |replica: &&Replica| extract_generation(replica.applied_configuration().version()) > 0;
        let parents = Vec::from_iter(self.replicas.values().filter(has_recovered));
        let is_superseded =
            |child: &Replica| parents.iter().any(|parent| has_recovered_range(parent, child.applied_configuration()));
        let results = Vec::from_iter(self.replicas.iter().map(|(&shard, child)| (shard, is_superseded(child))));
        for (shard, is_superseded) in results {
            self.update_replica(shard, |replica, context| replica.set_range_recovered(is_superseded, context));
        }
    }

    /// Whether the log of the replica of `shard` has a committed split that has yet to create its child.
    pub fn has_unapplied_split(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(Replica::has_unapplied_split)
    }

    /// Whether the replica of `shard` knows of its removal, so that [`Event::ReplicaRemoved`] or a conflict follows.
    pub fn is_removal_pending(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(Replica::has_removal)
    }

    /// Returns the committed configuration that removed this node's replica of `shard`, unless it has a new one.
    pub fn find_removal(&self, shard: ShardId) -> Option<&Configuration> {
        match self.context.claims.get(&shard)? {
            ShardClaim::Removed(removal) => Some(removal),
            ShardClaim::Present | ShardClaim::Pending(_) => None,
        }
    }

    pub(super) fn handle_message_without_replica(&mut self, shard: ShardId, from: NodeId, term: u64, body: Body) {
        let expected_version = self.expected_shards.get(&shard).copied();
        let removal = match self.context.claims.get(&shard) {
            Some(ShardClaim::Present | ShardClaim::Pending(_)) => return,
            _ => self.find_removal(shard).map(|removal| Body::CommittedConfiguration(Box::new(removal.clone()))),
        };
        if expected_version.is_none() && matches!(body, Body::VoteRequest(_) | Body::RecoveryRequest(_)) {
            self.context.emit(Event::ReplicaRequested { shard, requester: from });
        }
        let responses = match body {
            Body::Invitation(configuration) => {
                // If both the map and a leader name this node, its tombstone is from an abandoned history.
                if expected_version.is_some_and(|version| version <= configuration.version())
                    && self.find_removal(shard).is_some_and(Configuration::is_valid)
                {
                    self.context.claims.insert(shard, ShardClaim::Removed(Configuration::default()));
                }
                return self.create_empty_replica(shard, &configuration);
            }
            Body::CommittedConfiguration(configuration)
                if expected_version.is_some_and(|version| version <= configuration.version()) =>
            {
                return self.create_empty_replica(shard, &configuration);
            }
            Body::Heartbeat(_) => [Some(Body::ReplicaMissing(())), None],
            // A recovering replica sends its configuration without being asked.
            Body::RecoveryRequest(nonce) | Body::Redemption(Redemption { nonce, .. }) => {
                [Some(Body::Vacancy(nonce)), removal]
            }
            Body::TicketRequest(()) => [Some(Body::Ticket(0)), None],
            Body::VoteRequest(_) => [removal, expected_version.map(|_| Body::ConfigurationRequest(()))],
            Body::ConfigurationRequest(()) => [removal, None],
            _ => return,
        };
        for response in responses.into_iter().flatten() {
            self.context.peers.send_message(from, ShardMessage { shard: shard.0, term, body: Some(response) });
        }
    }

    /// Opens the children whose records have become durable.
    pub(super) fn open_new_replicas(&mut self) {
        for NewReplica { shard, record, starts_election } in std::mem::take(&mut self.context.new_replicas) {
            self.open_replica(shard, StoredReplica::new(shard, record), |replica, context| {
                replica.start_child(starts_election, context);
            });
        }
    }

    pub(super) fn open_replica(
        &mut self,
        shard: ShardId,
        stored: StoredReplica,
        start: impl FnOnce(&mut Replica, &mut Context),
    ) {
        self.context.claims.insert(shard, ShardClaim::Present);
        self.expected_shards.remove(&shard);
        self.context.have_members_changed = true;
        self.replicas.insert(shard, Replica::open(shard, stored, &mut self.context));
        self.context.budgets.replica_count = self.replicas.len();
        self.update_replica(shard, |replica, context| {
            // The child of a split has the condition that its parent had when the record's write started.
            if context.incarnations.needs_claim() && replica.status().condition == ReplicaCondition::Intact {
                replica.start_recovery(ReplicaCondition::Lost, context);
            }
            start(replica, context);
        });
    }

    /// Destroys one replica that has been removed, unless an event of any shard is queued.
    pub(super) fn destroy_removed_replica(&mut self) -> Option<Event> {
        while self.context.outputs.is_empty()
            && let Some(shard) = self.context.removable_shards.pop_first()
        {
            if self.update_replica(shard, Replica::prepare_removal) == Some(true) {
                let is_log_only = self.is_log_only(shard);
                self.replicas.remove(&shard)?.destroy(&mut self.context);
                self.touched_shards.retain(|&touched_shard| touched_shard != shard);
                self.context.fitness.damaged_shards.remove(&shard);
                self.context.budgets.replica_count = self.replicas.len();
                self.context.have_members_changed = true;
                return Some(if is_log_only {
                    Event::LogOnlyReplicaChanged { shard }
                } else {
                    Event::ReplicaRemoved { shard }
                });
            }
        }
        None
    }

    pub(super) fn update_peers(&mut self) {
        if std::mem::take(&mut self.context.have_members_changed) {
            let members = BTreeSet::from_iter(self.replicas.values().flat_map(Replica::list_other_members));
            if self.context.peers.set_members(&members) {
                self.context.emit(Event::PeersChanged);
            }
        }
    }
}

/// Whether `replica` will create the shard with `configuration`, once it applies or skips a split.
fn is_unsplit_ancestor(replica: &Replica, configuration: &Configuration) -> bool {
    // The range of a replica that is both empty and lost is only as recent as its creator knew.
    (!replica.is_empty() || replica.status().condition != ReplicaCondition::Lost)
        && is_ancestor(replica.applied_configuration(), configuration)
}

/// Whether `replica` has a leader, and a recovery has given it back the hashes of the child with `configuration`. The controller
/// will retire that child. Until then, an empty replica would let the child's old copies start an epoch and serve.
fn has_recovered_range(replica: &Replica, configuration: &Configuration) -> bool {
    let parent = replica.applied_configuration();
    extract_generation(parent.version()) > extract_generation(configuration.version())
        && covers_range(parent, configuration)
        && replica.status().leader.is_some()
}

fn is_ancestor(ancestor: &Configuration, configuration: &Configuration) -> bool {
    ancestor.version() < configuration.version() && covers_range(ancestor, configuration)
}

fn covers_range(parent: &Configuration, child: &Configuration) -> bool {
    parent
        .range()
        .zip(child.range())
        .is_some_and(|(outer, inner)| outer.first < inner.first && outer.contains_range(inner))
}

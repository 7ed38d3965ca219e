//! The interface of the crate: routes inputs to replicas, and batches their outputs.

mod fence;
mod lifecycle;
mod recovery;
mod shutdown;
mod withdrawal;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::{ClusterId, FEATURE_VERSION, NodeId, Now, ShardId};
use ruvo_storage::Storage;

use crate::context::{Budgets, Context, Output, QuorumDeadline, ShardClaim};
use crate::erasure::Erasure;
use crate::event::Completion;
use crate::incarnations::Incarnations;
use crate::message::{Body, PeerMessage, ShardMessage};
use crate::peers::Peers;
use crate::replica::{LEASE_TICKS, Replica};
use crate::round_trip::Probe;
use crate::wal_writer::WalWriter;
use crate::{
    CheckpointBuilder, CheckpointPosition, Configuration, Counters, EntryPreparer, Event, JobResult, MAX_ENTRY_BYTES,
    OpenError, Options, PeerMessageError, PreloadedState, ProposeError, ReplicaStatus, StateLoader, startup,
};

/// A larger message is no sample of a link's queueing delay. Its own transfer time on a receiver's slow link would count as
/// the sender's delay, and move the leadership to that receiver.
const MAX_SAMPLED_MESSAGE_BYTES: usize = 64 << 10;
/// No shard has this ID. The controller has the next one.
const UNUSED_SHARD_ID: ShardId = ShardId(u32::MAX - 1);

/// The replicas of one node.
///
/// Call it in rounds: any number of inputs, then [`Self::flush`], then [`Self::poll_event`] until it returns `None`.
/// A longer round makes larger batches. A replica exists from its first [`Event::StateLoaded`] until its
/// [`Event::ReplicaRemoved`] is polled. For a shard without one, a method does nothing or returns an error, and a getter
/// panics.
pub struct Replication {
    replicas: BTreeMap<ShardId, Replica>,
    /// The replicas that the next flush visits.
    touched_shards: VecDeque<ShardId>,
    /// The shards without a replica that this node may have joined, each with a recent configuration's version.
    expected_shards: BTreeMap<ShardId, u64>,
    context: Context,
    next_tick: Instant,
    /// The time of the last flush, if it left committed entries unapplied.
    unfinished_flush: Option<Instant>,
    /// The first of the consecutive ticks at which a replica did not apply entries.
    apply_paused_since: Option<Instant>,
    /// `Some` from the first call of [`Self::finish_shutdown`].
    exit: Option<shutdown::Exit>,
}

impl Replication {
    /// Prepares an empty disk as part of a new cluster. A group starts once all of its voters have been bootstrapped
    /// and have answered each other.
    pub fn bootstrap(
        storage: &Storage,
        cluster_id: ClusterId,
        node_id: NodeId,
        groups: impl IntoIterator<Item = (ShardId, Configuration)>,
    ) -> Result<(), OpenError> {
        startup::bootstrap_replicas(storage, cluster_id, node_id, groups)
    }

    /// Reads the disk, in any condition, and emits [`Event::StateLoaded`] for each replica on it. It blocks.
    ///
    /// `seed` must differ between starts.
    pub fn open(
        cluster_id: ClusterId,
        node_id: NodeId,
        storage: Storage,
        options: Options,
        now: Now,
        seed: [u8; 32],
    ) -> Result<Self, OpenError> {
        startup::claim_disk(&storage, cluster_id)?;
        let disk_condition = storage.condition();
        let stored = startup::load_node(&storage).inspect_err(|error| storage.record_failure(error))?;
        let next_tick = now.instant + options.tick_interval;
        let (mut random, (table, table_record)) = (ChaCha8Rng::from_seed(seed), stored.incarnations);
        let mut context = Context {
            node_id,
            options,
            incarnations: Incarnations::new(table, table_record, disk_condition, random.random()),
            random,
            wall_time_ms: now.wall_time_ms,
            instant: now.instant,
            quorum_deadlines: BTreeMap::new(),
            first_followers: Default::default(),
            is_shutting_down: false,
            is_catching_up: false,
            feature_version: FEATURE_VERSION,
            is_disk_behind: false,
            is_disk_full: false,
            disk_headroom_bytes: u64::MAX,
            disk_reserve: crate::DiskReserve::UNLIMITED,
            uncheckpointed_bytes: 0,
            peers: Peers::default(),
            fitness: Default::default(),
            wal_latency: Default::default(),
            wal_writer: WalWriter::new(storage.wal.clone()),
            erasure: Erasure::read(&*storage.store)?,
            storage,
            garbage: Default::default(),
            outputs: VecDeque::new(),
            counters: Counters::default(),
            budgets: Budgets::default(),
            last_state_id: stored.last_state_id,
            last_opened_state_id: stored.last_state_id,
            state_loader: None,
            announces_early: false,
            preloaded_states: BTreeMap::new(),
            claims: BTreeMap::new(),
            new_replicas: Vec::new(),
            removable_shards: Default::default(),
            role_configurations: Default::default(),
            have_members_changed: false,
        };
        stored.garbage.into_iter().for_each(|region| context.garbage.add_region(region));
        context
            .claims
            .extend(stored.tombstones.into_iter().map(|(shard, removal)| (shard, ShardClaim::Removed(removal))));
        let (replicas, touched_shards) = (BTreeMap::new(), VecDeque::new());
        let mut replication = Self {
            replicas,
            touched_shards,
            expected_shards: BTreeMap::new(),
            context,
            next_tick,
            unfinished_flush: Some(now.instant),
            apply_paused_since: None,
            exit: None,
        };
        for (shard, replica) in stored.replicas {
            replication.open_replica(shard, replica, Replica::start_restart_check);
        }
        replication.update_peers();
        Ok(replication)
    }

    /// Handles the `message` of an [`Event::SendToPeer`] on the authenticated node `from`.
    pub fn handle_peer_message(&mut self, from: NodeId, message: Bytes, now: Now) -> Result<(), PeerMessageError> {
        (self.context.wall_time_ms, self.context.instant) = (now.wall_time_ms, now.instant);
        let is_sampled = message.len() <= MAX_SAMPLED_MESSAGE_BYTES;
        let message = PeerMessage::decode(message)?;
        let probe = message.probe();
        let PeerMessage { wall_time_ms, mut messages, fitness, incarnation, echo, .. } = message;
        if from == self.context.node_id {
            return Err(PeerMessageError::OwnMessage { node: from });
        }
        let incarnation = incarnation.ok_or(PeerMessageError::UnsupportedRelease { node: from })?;
        if !self.check_incarnation(from, &incarnation) {
            return Ok(());
        }
        self.context.peers.record_contact(from, wall_time_ms, now);
        self.context.peers.record_probe(from, probe, echo, now);
        // A node also sends probes and pre-votes if it receives nothing.
        if (messages.is_empty() && (probe != Probe::Urgent || echo.is_some()))
            || !messages.iter().all(|it| matches!(&it.body, Some(Body::VoteRequest(request)) if request.is_pre_vote))
        {
            self.context.peers.record_answer(from);
        }
        if let Some(uptime_ms) = fitness.and_then(|report| report.uptime_ms).filter(|_| is_sampled) {
            self.context.fitness.link_delays.record_message(from, uptime_ms, now.instant);
        }
        let new_reason = self.context.peers.record_fitness(from, fitness);
        // raft-rs probes a follower with an empty append if its heartbeat response precedes its acknowledgement.
        messages.sort_by_key(|message| matches!(message.body, Some(Body::HeartbeatResponse(_))));
        let has_append = messages.iter().any(|message| matches!(message.body, Some(Body::Append(_))));
        for message in messages {
            let (shard, term, Some(body)) = (ShardId(message.shard), message.term, message.body) else { continue };
            body.validate(term).map_err(|reason| PeerMessageError::Invalid { shard, reason })?;
            if self.replicas.contains_key(&shard) {
                self.update_replica(shard, |replica, context| replica.handle_message(from, term, body, context));
            } else {
                self.handle_message_without_replica(shard, from, term, body);
            }
        }
        self.recover_if_disk_is_behind();
        if new_reason.is_some() {
            self.update_shared_replicas(from, |replica, context| replica.handle_stalling_peer(from, context));
        }
        if !has_append {
            self.context.peers.answer_if_due_soon(from);
        }
        Ok(())
    }

    /// Reports that another part of a large message from `node` has arrived. Timeouts then wait for the messages behind it.
    pub fn handle_peer_progress(&mut self, node: NodeId) {
        self.context.peers.record_answer(node);
        self.context.peers.record_congestion();
        self.update_shared_replicas(node, |replica, context| replica.handle_peer_progress(node, context));
    }

    /// Whether a large message to or from this node has lately arrived slowly. A retransmission would wait behind it.
    pub fn is_congested(&self) -> bool {
        self.context.peers.is_congested()
    }

    /// Whether a message has arrived on the link from `node`, a leader or a follower of this one, within `max_age`.
    pub fn has_recent_contact(&self, node: NodeId, now: Now, max_age: Duration) -> bool {
        self.context.peers.estimate_wall_time_ms(node, now, max_age).is_some()
    }

    /// Repeats at once what `node` may have missed, instead of at the next timeout.
    pub fn handle_peer_connected(&mut self, node: NodeId, _now: Now) {
        self.context.peers.record_connection(node);
        self.context.fitness.link_delays.reset_link(node);
        self.update_shared_replicas(node, |replica, context| replica.handle_peer_connected(node, context));
    }

    /// Starts elections for the shards that `node` leads. They fail harmlessly if a majority still reaches it.
    pub fn handle_peer_disconnected(&mut self, node: NodeId, now: Now) {
        self.context.peers.record_disconnection(node, now);
        self.update_shared_replicas(node, |replica, context| replica.handle_peer_disconnected(node, context));
    }

    /// Handles the result of an [`Event::RunJob`]. Results of one ordered queue must arrive in order.
    pub fn handle_job_result(&mut self, result: JobResult, now: Now) {
        match result.0 {
            Completion::WalAppended(position) => {
                self.context.counters.wal_append_count += 1;
                self.context.wal_latency.record_completion(now.instant);
                let (header, mut cursor) = self.context.wal_writer.finish_append(position);
                if self.context.incarnations.finish_append(header.incarnations, position) {
                    self.handle_durable_claim();
                }
                for update in header.updates {
                    let locations = Vec::from_iter(update.entries.iter().map(|entry| cursor.locate_next(entry)));
                    self.update_replica(ShardId(update.shard), |replica, context| {
                        if replica.replica_id == update.replica_id {
                            replica.handle_durable_update(&update, position, locations, context);
                        }
                    });
                }
            }
            Completion::WalReleased(segment) => self.context.wal_writer.finish_release(segment),
            Completion::GarbageDeleted { next_key } => self.context.garbage.finish_batch(next_key),
            Completion::Erased(record) => self.context.erasure.finish(record),
            Completion::RecordsWritten(children) => self.context.new_replicas.extend(children),
            Completion::Replica { shard, replica_id, completion } => {
                self.update_replica(shard, |replica, context| {
                    if replica.replica_id == replica_id {
                        replica.handle_completion(*completion, context);
                    }
                });
            }
        }
        self.open_new_replicas();
    }

    /// Runs one tick if it is due. Missed ticks are skipped, so a node that was stalled blames no other node.
    pub fn handle_timeout(&mut self, now: Now) {
        if now.instant < self.next_tick {
            return;
        }
        let Context { options, budgets, wal_latency, .. } = &mut self.context;
        self.next_tick = now.instant + options.tick_interval;
        budgets.replenish_snapshot_bytes(wal_latency.last_max, options);
        budgets.retained_entry_count = self.replicas.values().map(Replica::entry_count).sum();
        self.context.wall_time_ms = now.wall_time_ms;
        self.context.peers.tick();
        self.tick_incarnations();
        self.tick_disk_headroom();
        self.tick_fitness(now.instant);
        self.context.is_catching_up = self.replicas.values().any(Replica::is_catching_up);
        self.context.first_followers = self.replicas.values().filter_map(Replica::find_first_follower).collect();
        self.stop_superseded_children();
        self.update_all_replicas(Replica::tick);
        self.tick_exit();
        self.context.tick_erasure();
        for node in self.context.peers.take_late_disconnections(now, self.context.options.tick_interval) {
            self.update_shared_replicas(node, |replica, context| replica.handle_peer_disconnected(node, context));
        }

        let oldest_record = self.replicas.values().map(Replica::oldest_record).min();
        let oldest_record = oldest_record.unwrap_or(self.context.wal_writer.last_record());
        let job = self.context.wal_writer.start_release(oldest_record.min(self.context.incarnations.durable_record()));
        self.context.run_job(job);
    }

    /// Makes the next tick due `now`, if it would be within `max_advance`.
    pub fn advance_tick(&mut self, now: Instant, max_advance: Duration) {
        if self.next_tick <= now + max_advance {
            self.next_tick = self.next_tick.min(now);
        }
    }

    /// When to call [`Self::handle_timeout`] and [`Self::flush`]. It is in the past while entries wait to be applied.
    pub fn poll_timeout(&self) -> Instant {
        self.context
            .quorum_deadlines
            .values()
            .copied()
            .fold(self.unfinished_flush.unwrap_or(self.next_tick), Instant::min)
    }

    /// Appends `data` to the log of `shard`. It is lost without notice if the term changes before it is committed.
    ///
    /// Panics if `data` is empty or exceeds [`MAX_ENTRY_BYTES`].
    pub fn propose(&mut self, shard: ShardId, data: Bytes) -> Result<(), ProposeError> {
        assert!((1..=MAX_ENTRY_BYTES).contains(&data.len()), "entry length {} is out of range", data.len());
        self.update_replica(shard, |replica, context| replica.propose(data, context))
            .unwrap_or(Err(ProposeError::NotLeader))
    }

    /// Requests an [`Event::ReadIndexReached`], on any replica. It is retried until a leader confirms it.
    pub fn request_read_index(&mut self, shard: ShardId, request_id: u64) {
        self.update_replica(shard, |replica, _| replica.request_read_index(request_id));
    }

    /// Makes this follower learn of each commit at once, instead of with the next append or heartbeat.
    pub fn set_commit_notification(&mut self, shard: ShardId, is_enabled: bool) {
        self.update_replica(shard, |replica, context| replica.set_commit_notification(is_enabled, context));
    }

    /// Stops or resumes [`Event::Committed`] and [`Event::EpochChanged`] for `shard`. Replication continues.
    pub fn set_apply_paused(&mut self, shard: ShardId, is_paused: bool) {
        self.update_replica(shard, |replica, _| replica.is_apply_paused = is_paused);
    }

    /// Makes the next [`Self::flush_prepared`] ask again about the entry before which `shard` has stopped.
    pub fn resume_applying(&mut self, shard: ShardId) {
        self.update_replica(shard, |_, _| ());
    }

    /// Passes the entries that were appended since the last call to `prepare_entry`, and ignores its results. They may
    /// never be committed. Poll all events first.
    pub fn announce_new_entries(&mut self, prepare_entry: &mut EntryPreparer<'_>) {
        self.replicas.values_mut().for_each(|replica| replica.announce_new_entries(&self.context, prepare_entry));
    }

    /// Makes a follower that serves nobody announce each batch of entries when it applies the previous one, so that another
    /// thread can prepare them meanwhile. Otherwise it announces none.
    pub fn enable_early_announcements(&mut self) {
        self.context.announces_early = true;
    }

    /// Makes the jobs that write the state of a snapshot or a split call `loader` with it.
    pub fn set_state_loader(&mut self, loader: StateLoader) {
        self.context.state_loader = Some(loader);
    }

    /// Returns the result of that loader for an [`Event::StateLoaded`]. There is none for a new, empty replica, nor for the
    /// states on the disk when it was opened.
    pub fn take_preloaded_state(&mut self, shard: ShardId) -> Option<PreloadedState> {
        self.context.preloaded_states.remove(&shard)
    }

    /// Returns the position of the last event that was polled, for a later [`Self::write_checkpoint`].
    pub fn begin_checkpoint(&self, shard: ShardId) -> CheckpointPosition {
        CheckpointPosition(self.replicas[&shard].polled)
    }

    /// Commits the writes of `build`, which must produce the state as of `position`.
    ///
    /// [`Event::CheckpointCompleted`] follows, or [`Event::StateLoaded`] if a snapshot or a split replaces the
    /// state. Wait for one of them before the shard's next checkpoint.
    pub fn write_checkpoint(&mut self, shard: ShardId, position: CheckpointPosition, build: CheckpointBuilder) {
        self.update_replica(shard, |replica, context| replica.write_checkpoint(position.0, build, context));
    }

    /// Like [`Self::write_checkpoint`], but `build` must leave the state as of the durable checkpoint that precedes `position`.
    pub fn rewrite_previous_checkpoint(
        &mut self,
        shard: ShardId,
        position: CheckpointPosition,
        build: CheckpointBuilder,
    ) {
        self.update_replica(shard, |replica, context| replica.rewrite_previous_checkpoint(position.0, build, context));
    }

    /// Limits snapshots, and the catch-ups that a quorum may need.
    pub fn set_disk_reserve(&mut self, reserve: crate::DiskReserve) {
        self.context.disk_reserve = reserve;
    }

    /// Makes `node` send a message, which shows whether its release is supported. Every release answers a heartbeat for
    /// a shard that does not exist.
    pub fn request_message(&mut self, node: NodeId) {
        let body = Some(Body::Heartbeat(Default::default()));
        self.context.peers.send_message(node, ShardMessage { shard: UNUSED_SHARD_ID.0, term: 1, body });
    }

    /// Restricts the log to the entries that `feature_version` has. It is initially [`FEATURE_VERSION`].
    pub fn set_feature_version(&mut self, feature_version: u32) {
        if std::mem::replace(&mut self.context.feature_version, feature_version) != feature_version {
            // A survey follows the rules of the version at its start.
            self.update_all_replicas(Replica::restart_survey);
        }
    }

    /// Applies committed entries, sends one message to each peer that has any, and starts at most one WAL append.
    pub fn flush(&mut self, now: Now) {
        self.flush_prepared(now, &mut |_, _, _| true);
    }

    /// Like [`Self::flush`], but a shard stops before an entry for which `prepare_entry` returns false, until
    /// [`Self::resume_applying`]. Poll all events first, so that the node has the state that precedes those entries.
    pub fn flush_prepared(&mut self, now: Now, prepare_entry: &mut EntryPreparer<'_>) {
        self.advance_exit();
        let Self { replicas, touched_shards, context, .. } = self;
        (context.wall_time_ms, context.instant) = (now.wall_time_ms, now.instant);
        context.budgets.apply_bytes = context.options.max_applied_bytes_per_flush;
        let output_count = context.outputs.len();
        let mut interrupted_shard = None;
        for _ in 0..touched_shards.len() {
            let shard = touched_shards.pop_front().expect("the loop pops at most the initial length");
            let replica = find_replica(replicas, shard);
            let had_budget = context.budgets.apply_bytes > 0;
            replica.is_touched = !replica.flush(context, prepare_entry);
            match (replica.is_touched, had_budget) {
                // The shard that used up the budget goes last, so that it cannot starve the others.
                (true, true) => interrupted_shard = Some(shard),
                (true, false) => touched_shards.push_back(shard),
                (false, _) => {}
            }
        }
        touched_shards.extend(interrupted_shard);
        self.unfinished_flush = (!touched_shards.is_empty()).then_some(now.instant);

        let late_shards = context.quorum_deadlines.extract_if(.., |_, deadline| *deadline <= now.instant);
        for ((shard, deadline), _) in Vec::from_iter(late_shards) {
            replicas.get_mut(&shard).into_iter().for_each(|replica| match deadline {
                QuorumDeadline::Deferral => replica.handle_late_quorum(context),
                QuorumDeadline::Hedge => replica.start_hedge(context),
            });
        }

        // The disk and the peers start their work before the node applies entries.
        let applied_output_count = context.outputs.len() - output_count;
        self.start_append();
        self.send_messages(now);
        let context = &mut self.context;
        if context.wal_writer.is_appending() {
            context.wal_latency.record_running_append(now.instant);
        }
        context.outputs.make_contiguous()[output_count..].rotate_left(applied_output_count);
        let deletion = context.garbage.start_batch(&context.storage.store, context.options.snapshot_chunk_bytes);
        context.run_job(deletion);
        self.update_peers();
    }

    /// Starts a WAL append, unless one is running or nothing is unwritten. [`Self::flush`] includes this.
    pub fn start_append(&mut self) {
        let Self { replicas, context, .. } = self;
        let append = context
            .wal_writer
            .start_append(&mut context.incarnations, |shard, parts| find_replica(replicas, shard).build_update(parts));
        context.run_job(append);
    }

    /// While `is_held`, changes start no WAL append, so that those of later rounds share it.
    pub fn set_append_held(&mut self, is_held: bool) {
        self.context.wal_writer.is_held = is_held;
    }

    /// Whether changes wait because of [`Self::set_append_held`].
    pub fn has_held_append(&self) -> bool {
        self.context.wal_writer.has_held_changes()
    }

    /// Sends one message to each peer that has any. [`Self::flush`] includes this.
    pub fn send_messages(&mut self, now: Now) {
        let Self { replicas, context, .. } = self;
        let build_header = |node, messages: &[ShardMessage]| {
            let messages = messages.iter().filter(|message| message.body.as_ref().is_some_and(Body::affects_voters));
            let replicas = messages.filter_map(|message| replicas.get(&ShardId(message.shard)));
            let members = replicas.flat_map(Replica::list_other_members).filter(|&member| member != node);
            context.incarnations.build_header(node, members)
        };
        context.peers.flush(now, build_header, |event| {
            context.counters.peer_message_count += 1;
            context.outputs.push_back(Output::Event(event));
        });
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.destroy_removed_replica() {
                return Some(event);
            }
            let event = match self.context.outputs.pop_front()? {
                Output::Event(event) => Some(event),
                Output::Applied(shard, state, event) => {
                    find_replica(&mut self.replicas, shard).polled = state;
                    event
                }
            };
            let Some(event) = event else { continue };
            match event.get_shard().and_then(|shard| self.replicas.get_mut(&shard)).filter(|it| it.is_log_only()) {
                None => return Some(event),
                Some(replica) => {
                    if let Some(event) = replica.handle_log_only_event(&event, &mut self.context) {
                        return Some(event);
                    }
                }
            }
        }
    }

    /// Returns the state of the replica of `shard`. Its indexes and `is_current` include events not yet polled.
    pub fn replica_status(&self, shard: ShardId) -> ReplicaStatus {
        self.replicas[&shard].status()
    }

    /// Returns the newest configuration that the replica of `shard` knows to be committed. Its state may not have got
    /// that far: the hashes of the state are those of the last [`Event::StateLoaded`].
    pub fn configuration(&self, shard: ShardId) -> &Configuration {
        self.replicas[&shard].newest_committed_configuration()
    }

    /// Whether [`Self::configuration`] is from the committed part of the replica's own log, and not from a peer or a map.
    pub fn is_configuration_logged(&self, shard: ShardId) -> bool {
        self.replicas[&shard].is_newest_configuration_logged()
    }

    /// Whether this node has a replica of `shard` that keeps only the log, and has no state to load.
    pub fn is_log_only(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(Replica::is_log_only)
    }

    /// Lists the shards that have a replica on this node.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        self.replicas.keys().copied()
    }

    /// Estimates the wall clock of `node`, a leader or a follower of this one. Returns `None` if it has been silent for
    /// ten ticks.
    pub fn peer_wall_time_ms(&self, node: NodeId, now: Now) -> Option<u64> {
        self.context.peers.estimate_wall_time_ms(node, now, self.context.options.tick_interval * LEASE_TICKS as u32)
    }

    /// Estimates the round trip to `node` without queues, if that shares a shard with this one and has answered a probe.
    pub fn estimate_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.context.peers.estimate_round_trip(node)
    }

    /// Returns the longest such round trip to a voter of `shard`, or zero.
    pub fn estimate_max_round_trip(&self, shard: ShardId) -> Duration {
        self.replicas[&shard].estimate_max_round_trip(&self.context)
    }

    /// Lists the other nodes that have a replica of one of this node's shards.
    pub fn list_peers(&self) -> impl Iterator<Item = NodeId> {
        self.context.peers.list_nodes()
    }

    /// Lists the followers of the shards that this node leads, each with how long it has been silent. Time in which
    /// this node was stalled does not count. Followers expect nothing from each other, so they report nothing.
    pub fn list_follower_silences(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let tick_interval = self.context.options.tick_interval;
        self.context.peers.list_unanswered_ticks().map(move |(node, tick_count)| (node, tick_interval * tick_count))
    }

    /// Returns the totals since the node opened.
    pub fn counters(&self) -> Counters {
        self.context.counters
    }

    fn update_replica<T>(&mut self, shard: ShardId, update: impl FnOnce(&mut Replica, &mut Context) -> T) -> Option<T> {
        let replica = self.replicas.get_mut(&shard)?;
        mark_touched(shard, replica, &mut self.touched_shards);
        Some(update(replica, &mut self.context))
    }

    fn update_all_replicas(&mut self, mut update: impl FnMut(&mut Replica, &mut Context)) {
        for (&shard, replica) in &mut self.replicas {
            mark_touched(shard, replica, &mut self.touched_shards);
            update(replica, &mut self.context);
        }
    }

    fn update_shared_replicas(&mut self, node: NodeId, mut update: impl FnMut(&mut Replica, &mut Context)) {
        if node != self.context.node_id {
            self.update_all_replicas(|replica, context| {
                if replica.has_member(node) {
                    update(replica, context);
                }
            });
        }
    }
}

fn find_replica(replicas: &mut BTreeMap<ShardId, Replica>, shard: ShardId) -> &mut Replica {
    replicas.get_mut(&shard).unwrap_or_else(|| panic!("this node has no replica of shard {shard}"))
}

fn mark_touched(shard: ShardId, replica: &mut Replica, touched_shards: &mut VecDeque<ShardId>) {
    if !std::mem::replace(&mut replica.is_touched, true) {
        touched_shards.push_back(shard);
    }
}

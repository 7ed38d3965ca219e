//! One replica of one shard. [`RaftCore`] decides elections and commits; the submodules do everything around it.

mod apply;
mod damage;
mod deferral;
mod election;
mod follower;
mod forced_recovery;
mod hedging;
mod leader;
mod log_only;
mod lost_history;
mod membership;
mod omission;
mod partial_survey;
mod persistence;
mod preservation;
mod raft_adapter;
mod raft_core;
mod read_index;
mod recovery;
mod removal;
mod restart_check;
mod shutdown_proof;
mod slow_links;
mod snapshot_receiver;
mod snapshot_sender;
mod split;
mod survey;
mod suspension;
mod withdrawal;

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use raft::StateRole;
use raft::eraftpb::HardState;
use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_storage::{JobQueue, Storage, StorageError};

pub(crate) use self::apply::EntryReader;
use self::election::ElectionTimer;
pub use self::election::{LEASE_TICKS, MAX_CAMPAIGN_DELAY_TICKS};
use self::leader::Leadership;
use self::log_only::EmptyState;
use self::membership::Membership;
use self::persistence::Persistence;
use self::preservation::Preservation;
use self::raft_core::{RaftCore, Transition};
use self::read_index::ReadQueue;
use self::recovery::Recovery;
use self::restart_check::RestartCheck;
use self::shutdown_proof::Shutdown;
use self::snapshot_receiver::SnapshotReceiver;
use self::snapshot_sender::SuppliedSnapshots;
use self::suspension::Suspension;
use crate::configuration::Split;
use crate::context::Context;
use crate::event::{Completion, ReplicaCompletion};
use crate::log::Log;
use crate::message::{Body, ForcedRecovery, ShardMessage};
use crate::position::extract_generation;
use crate::record::Checkpoint;
use crate::startup::StoredReplica;
use crate::state::StateRegion;
use crate::{EntryPreparer, Event, LogPosition, ReplicaCondition, ReplicaStatus};

/// After this long with uncommitted entries and no commit, the status reports a stall.
const COMMIT_STALL_TICKS: u32 = 30;

pub(crate) struct Replica {
    shard: ShardId,
    pub replica_id: u64,
    /// `Some` if the replica keeps only the log.
    empty_state: Option<EmptyState>,
    membership: Membership,
    raft: RaftCore,
    /// Whether the next flush visits this replica.
    pub is_touched: bool,
    persistence: Persistence,

    /// The state after the last event that was emitted.
    applied: Checkpoint,
    /// The state after the last event that was polled.
    pub polled: Checkpoint,
    pub is_apply_paused: bool,
    /// Whether a tick has passed since the replica last applied its committed entries.
    is_apply_due: bool,
    /// Since when the node has not been ready for the next committed entry.
    pub unprepared_since: Option<Instant>,
    /// The last entry that [`Self::announce_new_entries`] has passed to the node.
    announced_position: LogPosition,
    /// The durable state.
    checkpoint: Checkpoint,
    /// The hashes of the keys in that state that belong to this replica.
    key_range: HashRange,
    is_checkpoint_requested: bool,
    pending_split: Option<Split>,
    /// The data of the entries after `applied`, read from the WAL.
    replayed_entries: VecDeque<Bytes>,
    is_replay_read_running: bool,
    /// Every replica has the log up to this index, according to the leader.
    replicated_index: u64,
    /// This replica's part of the node's cached bytes.
    accounted_cache_bytes: u64,
    /// The commit index at the last tick, and the ticks for which later entries have waited at it.
    commit_wait: (u64, u32),

    election_timer: ElectionTimer,
    /// The leader's wall time in its last append or heartbeat.
    leader_sent_at_ms: u64,
    leadership: Option<Leadership>,
    /// According to the last leader, the current voters on fit nodes are no quorum.
    lacks_fit_quorum: bool,
    /// The IDs of the other members that the last leader found unresponsive.
    unresponsive_nodes: Vec<u32>,
    /// The term of the last heartbeat, if its leader heard a quorum, but not this node.
    unresponsive_term: Option<u64>,
    needs_commit_notification: bool,
    /// The term and `can_lead` of the last heartbeat response.
    reported_can_lead: (u64, bool),
    reads: ReadQueue,
    recovery: Recovery,
    /// The node's claim when the replica last opened or left Raft. It may have forgotten promises of that incarnation.
    forgotten_claim: Option<u64>,
    /// The replicas that must follow this one's forced recovery, until the shard has a leader.
    forced_recovery_notices: Vec<(NodeId, ForcedRecovery)>,
    /// Whether a local replica of an ancestor has recovered this one's hashes. It then stays out of Raft.
    is_range_recovered: bool,
    restart_check: Option<RestartCheck>,
    shutdown: Shutdown,
    /// The term of the last entry when the node opened its disk, or 0 if the replica is newer.
    opened_term: u64,
    preservation: Preservation,
    snapshot_receiver: SnapshotReceiver,
    supplied_snapshots: SuppliedSnapshots,
    suspension: Suspension,
    /// The term, the leader and `is_current` of the last [`Event::StatusChanged`].
    reported_status: Option<(u64, Option<NodeId>, bool)>,
}

impl Replica {
    pub fn open(shard: ShardId, stored: StoredReplica, context: &mut Context) -> Self {
        let StoredReplica { record, log, hard_state, hard_state_record } = stored;
        let checkpoint = record.checkpoint;
        let (term, vote, commit) = (hard_state.term, hard_state.vote, hard_state.commit_index);
        let mut replica = Self {
            shard,
            persistence: Persistence::new(&hard_state, log.last_index(), hard_state_record),
            raft: RaftCore::new(
                &record.configuration,
                log,
                HardState { term, vote, commit, ..HardState::default() },
                context,
            ),
            replica_id: record.replica_id,
            empty_state: record.is_log_only.then(EmptyState::default),
            membership: Membership::new(&record, &hard_state),
            is_touched: false,

            applied: checkpoint,
            polled: checkpoint,
            is_apply_paused: false,
            is_apply_due: false,
            unprepared_since: None,
            announced_position: checkpoint.position,
            checkpoint,
            key_range: record.region().range,
            is_checkpoint_requested: false,
            pending_split: None,
            replayed_entries: VecDeque::new(),
            is_replay_read_running: false,
            replicated_index: 0,
            accounted_cache_bytes: 0,
            commit_wait: (0, 0),
            leader_sent_at_ms: 0,
            election_timer: ElectionTimer::default(),
            leadership: None,
            lacks_fit_quorum: false,
            unresponsive_nodes: Vec::new(),
            unresponsive_term: None,
            needs_commit_notification: false,
            reported_can_lead: (0, false),
            reads: ReadQueue::default(),
            recovery: Recovery::new(hard_state.condition(), hard_state.fences),
            forgotten_claim: context.incarnations.find_claim(),
            forced_recovery_notices: Vec::new(),
            is_range_recovered: false,
            restart_check: None,
            shutdown: Shutdown::new(hard_state.shutdown_proof, context),
            opened_term: 0,
            preservation: Preservation::default(),
            snapshot_receiver: SnapshotReceiver::default(),
            supplied_snapshots: SuppliedSnapshots::default(),
            suspension: Suspension::default(),
            reported_status: None,
        };
        replica.load_state(record, context);
        if hard_state_record.is_none() {
            replica.schedule_write(context);
        }
        replica.draw_term_if_bootstrapped(context);
        replica.start_recovery_if_needed(context);
        replica
    }

    /// Starts the child of a split. A replica that opens later makes the first one repeat its vote request.
    pub fn start_child(&mut self, starts_election: bool, context: &mut Context) {
        if starts_election {
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
        self.list_other_members().for_each(|node| self.send_now(node, Body::ChildOpened(()), context));
    }

    /// Whether the replica has neither a state nor an entry.
    pub fn is_empty(&self) -> bool {
        self.log().last_index() == 0
    }

    pub fn entry_count(&self) -> usize {
        self.log().entry_count()
    }

    pub fn status(&self) -> ReplicaStatus {
        ReplicaStatus {
            term: self.raft.term(),
            leader: self.leader(),
            is_leader: self.is_leader(),
            is_current: self.is_current(),
            condition: self.recovery.condition,
            is_receiving_snapshot: self.snapshot_receiver.is_receiving(),
            is_suspended: self.suspension.is_active,
            has_quorum_with_space: self.has_quorum_with_space(),
            is_commit_stalled: self.commit_wait.1 >= COMMIT_STALL_TICKS,
            last_index: self.log().last_index(),
            last_term: self.log().last_position().term,
            commit_index: self.commit_index(),
            applied_index: self.applied.position.index,
            applied_term: self.applied.position.term,
            checkpoint_index: self.checkpoint.position.index,
            waiting_for: self.find_awaited_node(),
            recovery_wait_reason: self.find_recovery_wait_reason(),
        }
    }

    /// Handles a message that [`Body::validate`] accepted, from another node.
    pub fn handle_message(&mut self, from: NodeId, term: u64, body: Body, context: &mut Context) {
        let (is_current_term, is_member) = (term == self.raft.term(), self.has_member(from));
        match body {
            Body::RecoveryRequest(nonce) => self.handle_recovery_request(from, nonce, None, context),
            Body::Redemption(request) => self.handle_recovery_request(from, request.nonce, Some(request), context),
            Body::TicketRequest(()) => self.handle_ticket_request(from, context),
            Body::Ticket(ticket) => self.shutdown.record_ticket(from, ticket),
            Body::RecoveryResponse(response) => self.handle_recovery_response(from, term, *response, context),
            Body::ConfigurationRequest(()) => self.send_configuration(from, context),
            Body::Invitation(configuration) | Body::CommittedConfiguration(configuration) => {
                self.observe_configuration(&configuration, context);
                if self.leader() == Some(from) {
                    self.handle_leader_configuration(&configuration, context);
                }
            }
            Body::Resumption(resumption) => self.handle_resumption(from, resumption, context),
            Body::SurveyFence(()) if is_member => self.handle_survey_fence(term, context),
            Body::SurveyFence(()) => {}
            Body::Vacancy(nonce) => self.handle_vacancy(from, nonce, context),
            Body::ForcedRecovery(notice) => self.follow_forced_recovery(term, notice, context),
            Body::Conflict(configuration) => self.handle_conflict(from, &configuration, context),
            // The survey asks only the members that this replica knows of, and they may all have been replaced.
            Body::Heartbeat(_) | Body::VoteRequest(_) if self.recovery.is_isolated() && !is_member => {
                self.exchange_configurations(from, context);
            }
            _ if self.recovery.is_isolated() => {}
            Body::Append(_) | Body::Heartbeat(_) if self.is_unknown_leader(from, term) => {
                self.exchange_configurations(from, context);
            }

            // A candidate is either a member that this replica has not heard of yet, or a removed one.
            Body::VoteRequest(request) if !is_member && self.is_outdated_log(request.last_position) => {
                self.send_configuration(from, context);
            }
            Body::VoteRequest(request) => self.handle_vote_request(from, term, request, context),
            Body::Append(_) | Body::Heartbeat(_) if self.is_fenced(term) => {
                self.send_when_durable(from, Body::TermFence(()), context);
            }
            Body::Append(append) => self.handle_append(from, term, append, context),
            Body::Heartbeat(heartbeat) => {
                if !is_member || self.find_missed_entry().is_some() {
                    // Old disks may have elected a leader that was removed, or that lacks a committed configuration.
                    self.send_configuration(from, context);
                }
                self.snapshot_receiver.has_heartbeat = true;
                self.handle_heartbeat(from, term, heartbeat, context);
            }

            _ if !is_member && self.leader() != Some(from) => {}
            Body::VoteResponse(response) => self.handle_vote_response(from, term, response, context),
            // The leader has left Raft to recover, so its lease protects nothing.
            Body::TermFence(()) if self.leader() == Some(from) && term > self.raft.term() => {
                self.handle_unreachable_leader(from, context);
            }
            Body::TermFence(()) => self.handle_term_fence(term, context),
            Body::Nomination(()) => self.handle_nomination(term, context),
            Body::ChildOpened(()) => self.handle_opened_child(context),
            Body::AppendResponse(response) => self.handle_append_response(from, term, response, context),

            // The remaining messages never change the term: a heartbeat does that.
            _ if !is_current_term => {}
            Body::HeartbeatResponse(response) => self.handle_heartbeat_response(from, response, context),
            Body::HeartbeatDelayed(()) => self.handle_delayed_heartbeat(from, context),
            Body::ReplicaMissing(()) => self.handle_missing_replica(from, context),
            Body::AlreadyCommitted(position) => self.handle_already_committed(from, position, context),
            Body::ReadIndexRequest(batch_id) => self.handle_read_index_request(from, batch_id),
            Body::SnapshotRequest(request) => self.handle_snapshot_request(from, request, context),
            Body::SnapshotOffer(_) | Body::SnapshotChunk(_) if self.suspension.is_active => {}
            // It may have delayed the heartbeats beyond the election timeout, so the leader may be unknown.
            Body::SnapshotChunk(chunk) => self.handle_snapshot_chunk(from, *chunk, context),

            _ if self.leader() != Some(from) => {}
            Body::CommitNotification(position) => self.raft.commit_if_present(position),
            Body::RebuildOrder(()) => self.handle_rebuild_order(context),
            Body::TimeoutNow(()) => self.handle_timeout_now(context),
            Body::ReadIndexResponse(response) => self.confirm_read_batch(response.batch_id, response.index, context),
            Body::SnapshotOffer(offer) => self.handle_snapshot_offer(offer, context),
        }
    }

    pub fn handle_peer_connected(&mut self, node: NodeId, context: &mut Context) {
        self.send_recovery_requests(context);
        self.request_log_positions(context);
        self.run_transition(Transition::BroadcastHeartbeat, context);
        let is_first_candidate = self.membership.active.list_voters().next() == Some(node);
        if self.leader().is_none() && self.raft.role() != StateRole::Candidate && !is_first_candidate {
            self.campaign_if_first_candidate(None, context);
        }
    }

    pub fn handle_peer_disconnected(&mut self, node: NodeId, context: &mut Context) {
        if self.is_leader() {
            self.handle_unreachable_follower(node, context);
        } else if self.leader() == Some(node) {
            self.handle_unreachable_leader(node, context);
        }
    }

    pub fn handle_completion(&mut self, completion: ReplicaCompletion, context: &mut Context) {
        match completion {
            ReplicaCompletion::EntriesRead { reader, state_id, first_index, entries } => {
                self.handle_read_entries(reader, state_id, first_index, entries, context);
            }
            ReplicaCompletion::CheckpointWritten(record) => self.handle_written_checkpoint(record, context),
            ReplicaCompletion::SplitWritten { parent, child, states } => {
                context.preloaded_states.extend(states);
                self.handle_written_split(parent, child, context);
            }
            ReplicaCompletion::ChunkRead { node, term, chunk } => self.handle_read_chunk(node, term, chunk, context),
            ReplicaCompletion::StateDamaged { state_id, error } => self.handle_damaged_state(state_id, &error, context),
            ReplicaCompletion::StateVerified { term, next_key } => self.handle_verified_page(term, next_key, context),
            ReplicaCompletion::ChunkWritten { state_id } => self.handle_written_chunk(state_id, context),
            ReplicaCompletion::StatePreserved(position) => self.handle_preserved_state(position),
            ReplicaCompletion::SnapshotInstalled { record, children, states } => {
                context.preloaded_states.extend(states);
                context.new_replicas.extend(children);
                self.handle_installed_snapshot(record, context);
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        if self.is_leader() {
            self.tick_leader(context);
        } else {
            self.tick_election_timer(context);
        }
        let (index, ticks) = self.commit_wait;
        let is_waiting = index == self.commit_index() && index < self.log().last_index();
        self.commit_wait = (self.commit_index(), if is_waiting { ticks.saturating_add(1) } else { 0 });
        self.is_apply_due = true;
        self.tick_suspension(context);
        self.tick_restart_check(context);
        self.tick_recovery(context);
        self.announce_forced_recovery(context);
        self.tick_reads(context);
        self.tick_snapshot_receiver(context);
        self.tick_supplied_snapshots();
        self.tick_commit_write(context);
        self.compact_log(context);
        self.preservation.tick();
        self.announce_conflict(context);
        self.tick_role(context);
        self.check_removal(context);
    }

    /// Does the work that a round of inputs batches. Returns false if committed entries exceeded the apply budget.
    pub fn flush(&mut self, context: &mut Context, prepare_entry: &mut EntryPreparer<'_>) -> bool {
        self.advance_membership(context);
        self.start_read_batch(context);
        self.serve_followers(context);
        self.update_quorum_deadline(context);
        self.update_hedge_deadline(context);
        let is_finished = self.apply_committed_entries(context, prepare_entry);
        self.complete_reads(context);
        self.evict_entries(context);
        self.report_configuration(context);
        let status = Some((self.raft.term(), self.leader(), self.is_current()));
        if std::mem::replace(&mut self.reported_status, status) != status {
            context.emit(Event::StatusChanged { shard: self.shard });
        }
        is_finished
    }

    fn log(&self) -> &Log {
        self.raft.log()
    }

    fn commit_index(&self) -> u64 {
        self.raft.commit_index()
    }

    fn committed_position(&self) -> LogPosition {
        self.log().get_position(self.commit_index())
    }

    fn is_leader(&self) -> bool {
        self.raft.role() == StateRole::Leader
    }

    fn leader(&self) -> Option<NodeId> {
        self.raft.leader()
    }

    fn node_id(&self) -> NodeId {
        self.raft.node_id()
    }

    fn region(&self) -> StateRegion {
        StateRegion { state_id: self.checkpoint.state_id, range: self.key_range }
    }

    fn handle_opened_child(&mut self, context: &mut Context) {
        self.run_transition(Transition::BroadcastHeartbeat, context);
        if self.raft.role() == StateRole::PreCandidate {
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    /// Runs `function` on `queue`, and passes its result to [`Self::handle_completion`].
    fn run_job(
        &self,
        queue: JobQueue,
        context: &mut Context,
        function: impl FnOnce(&Storage) -> Result<ReplicaCompletion, StorageError> + Send + 'static,
    ) {
        let (shard, replica_id) = (self.shard, self.replica_id);
        context.run_storage_job(queue, move |storage| {
            Ok(Completion::Replica { shard, replica_id, completion: Box::new(function(storage)?) })
        });
    }

    /// Whether the epoch of the current term's generation has been applied.
    fn has_current_epoch(&self) -> bool {
        self.applied.generation == extract_generation(self.raft.term()) && !self.lacks_first_epoch()
    }

    /// A group without a range has no cursors or watermarks, and needs no epoch before its first loss.
    fn lacks_first_epoch(&self) -> bool {
        self.applied.epoch == 0 && self.membership.checkpointed.range().is_some()
    }

    /// Whether it is a voter that receives what it has missed. A replica without a leader receives nothing.
    pub fn is_catching_up(&self) -> bool {
        self.is_voter() && self.leader().is_some() && !self.is_current()
    }

    /// A recovery counts only once it is durable: an operator takes this as permission to reboot the next node.
    fn is_current(&self) -> bool {
        self.persistence.durable_condition == ReplicaCondition::Intact
            && self.reads.is_state_verified
            && self.has_current_epoch()
            && !self.snapshot_receiver.is_receiving()
            && !self.suspension.is_active
    }

    /// Sends a message that promises nothing about the disk.
    fn send_now(&self, to: NodeId, body: Body, context: &mut Context) {
        context.peers.send_message(to, self.build_message(body));
    }

    fn build_message(&self, body: Body) -> ShardMessage {
        ShardMessage { shard: self.shard.0, term: self.raft.term(), body: Some(body) }
    }
}

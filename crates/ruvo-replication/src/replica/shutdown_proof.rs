//! Lets a voter resume after a clean shutdown and a reboot, although another voter is dead.
//!
//! 1. Before it exits, it asks the other voters for *tickets*: random numbers that those *holders* keep in memory.
//! 2. If a voter is silent, and the holders need this replica for a quorum, it leaves Raft and stores their tickets.
//! 3. Its next survey presents each ticket to its holder, and ends once all of them have confirmed it.
//!
//! **Invariant.** While every holder has its ticket, no process of the node has made a promise that the disk lacks.
//! So a holder deletes the ticket at any other survey of that node, and when the voters change. A forced recovery may
//! reach no holder, so tickets expire, and a replica with a proof joins one only after that.
//! `journal/shutdown-proofs.md` has the argument.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::RngExt;
use ruvo_protocol::NodeId;

use super::Replica;
use super::restart_check::RestartCheck;
use crate::ReplicaCondition;
use crate::context::Context;
use crate::message::{Body, Redemption};
use crate::wal_record::{NO_TICKET, ShutdownProof};

/// From this version on, every voter can hold tickets.
const SHUTDOWN_PROOF_FEATURE_VERSION: u32 = 4;

/// A holder confirms a ticket for this long, which limits the duration of the reboot.
const TICKET_LIFETIME: Duration = Duration::from_secs(5 * 60);
/// The lifetime as another node measures it, whose clock may be 10% faster.
const MAX_TICKET_LIFETIME: Duration = Duration::from_secs(330);
/// A request within this time of the first one is a repetition.
const REPETITION_PERIOD: Duration = Duration::from_secs(10);

/// A replica's own proof, and the tickets that it holds for others.
pub(super) struct Shutdown {
    /// Part of the hard state, until the replica's next fence.
    pub proof: Option<ShutdownProof>,
    /// Whether this process has left Raft to write a proof. It then starts no survey, which would revoke the tickets.
    pub has_written_proof: bool,
    /// By when the tickets of `proof` have expired. `None` once a holder has answered a survey of this process.
    expiry: Option<Instant>,
    opened_at: Instant,
    /// The answers to this replica's requests for tickets.
    received_tickets: BTreeMap<NodeId, u64>,
    held_tickets: BTreeMap<NodeId, HeldTicket>,
}

struct HeldTicket {
    ticket: u64,
    /// The recovery that has first presented it.
    recovery_id: Option<u64>,
    issued_at: Instant,
    issued_at_ms: u64,
}

impl HeldTicket {
    /// The monotonic clock stops while a machine is suspended, so the wall clock counts too.
    fn compute_age(&self, context: &Context) -> Duration {
        let wall_age = Duration::from_millis(context.wall_time_ms.saturating_sub(self.issued_at_ms));
        wall_age.max(context.instant.saturating_duration_since(self.issued_at))
    }
}

impl Shutdown {
    pub fn new(proof: Option<ShutdownProof>, context: &Context) -> Self {
        let (has_written_proof, received_tickets, held_tickets) = Default::default();
        let expiry = Some(context.instant + MAX_TICKET_LIFETIME);
        Self { proof, has_written_proof, expiry, opened_at: context.instant, received_tickets, held_tickets }
    }

    /// Returns for how long another copy of the disk may still use the proof. Until then the replica must promise nothing.
    pub fn compute_remaining_validity(&self, context: &Context) -> Duration {
        let expiry = self.expiry.filter(|_| self.proof.is_some());
        expiry.map_or(Duration::ZERO, |expiry| expiry.saturating_duration_since(context.instant))
    }

    /// Records an answer of `node` to a survey of this process. If it has a ticket, no other process can use that.
    pub fn record_answer(&mut self, node: NodeId) {
        self.expiry.take_if(|_| self.proof.as_ref().is_some_and(|proof| proof.tickets.contains_key(&node.0)));
    }

    /// Whether the replica only waits to revoke its proof, and has forgotten nothing.
    pub fn is_disk_current(&self) -> bool {
        self.proof.as_ref().is_some_and(|proof| !proof.has_rebooted)
    }

    pub fn record_ticket(&mut self, holder: NodeId, ticket: u64) {
        self.received_tickets.insert(holder, ticket);
    }

    pub fn revoke_all_tickets(&mut self) {
        self.held_tickets.clear();
    }

    /// Returns the request of a survey to `node`.
    pub fn build_request(&self, node: NodeId, nonce: u64, recovery_id: u64) -> Body {
        match self.proof.as_ref().and_then(|proof| proof.tickets.get(&node.0)) {
            Some(&ticket) => Body::Redemption(Redemption { nonce, ticket, recovery_id }),
            None => Body::RecoveryRequest(nonce),
        }
    }

    /// Handles a request of a survey of `node`. Returns whether it has that node's valid ticket, and otherwise revokes that.
    pub fn redeem_ticket(&mut self, node: NodeId, redemption: Option<Redemption>, context: &Context) -> bool {
        let is_valid = self.held_tickets.get_mut(&node).zip(redemption).is_some_and(|(held, redemption)| {
            held.compute_age(context) < TICKET_LIFETIME
                && held.ticket == redemption.ticket
                && *held.recovery_id.get_or_insert(redemption.recovery_id) == redemption.recovery_id
        });
        if !is_valid {
            self.held_tickets.remove(&node);
        }
        is_valid
    }
}

impl Replica {
    pub fn request_tickets(&mut self, context: &mut Context) {
        if self.can_use_tickets(context) {
            for node in self.list_other_voters().filter(|node| !self.shutdown.received_tickets.contains_key(node)) {
                self.send_now(node, Body::TicketRequest(()), context);
            }
        }
    }

    /// Writes a proof if the replica needs one. Returns false while it waits for an answer, unless `is_overdue`, or for
    /// that write.
    pub fn write_proof_if_needed(&mut self, is_overdue: bool, context: &mut Context) -> bool {
        if !self.can_use_tickets(context) {
            return !self.shutdown.has_written_proof || self.is_durable(context);
        }
        let (received_tickets, active) = (&self.shutdown.received_tickets, &self.membership.active);
        let find_ticket = |node| received_tickets.get(&node).copied().filter(|&ticket| ticket != NO_TICKET);
        let tickets = BTreeMap::from_iter(self.list_other_voters().filter_map(|it| Some((it.0, find_ticket(it)?))));
        let is_holder = |node: NodeId| tickets.contains_key(&node.0);
        if active.is_quorum(is_holder) || self.list_other_voters().all(is_holder) {
            return true;
        }
        let is_awaited = |node| !received_tickets.contains_key(&node) && !context.peers.is_disconnected(node);
        if !is_overdue && self.list_other_voters().any(is_awaited) {
            return false;
        }
        if !active.is_quorum(|node| node == self.node_id() || is_holder(node)) {
            return true;
        }
        tracing::info!(shard = %self.shard, holders = ?tickets.keys(), "leaving a proof that the disk is current");
        self.shutdown.proof = Some(ShutdownProof { tickets, has_rebooted: false });
        (self.shutdown.has_written_proof, self.restart_check) = (true, None);
        self.recovery.survey = None;
        self.leave_raft(ReplicaCondition::Recovering, context);
        false
    }

    pub(super) fn handle_ticket_request(&mut self, from: NodeId, context: &mut Context) {
        let mut ticket = NO_TICKET;
        if self.can_use_tickets(context) && self.membership.active.has_voter(from) && !context.is_shutting_down {
            // A repeated request must not revoke the ticket that its sender has stored.
            let is_unused =
                |held: &HeldTicket| held.recovery_id.is_none() && held.compute_age(context) < REPETITION_PERIOD;
            let held = self.shutdown.held_tickets.remove(&from).filter(is_unused).unwrap_or_else(|| HeldTicket {
                ticket: context.random.random_range(NO_TICKET + 1..=u64::MAX),
                recovery_id: None,
                issued_at: context.instant,
                issued_at_ms: context.wall_time_ms,
            });
            ticket = held.ticket;
            self.shutdown.held_tickets.insert(from, held);
        }
        self.send_now(from, Body::Ticket(ticket), context);
    }

    /// Ends the survey with the replica's own log. Unless the holders have confirmed the proof, only the sync counter
    /// shows that the disk is current, as after a crash.
    pub(super) fn resume_after_shutdown(&mut self, highest_term: u64, is_confirmed: bool, context: &mut Context) {
        tracing::info!(shard = %self.shard, is_confirmed, "the replica resumes after its clean shutdown");
        self.restart_check = (!is_confirmed).then(|| RestartCheck::new(context));
        self.adopt_fence(highest_term, self.rank_log(self.log().last_index()), false, context);
    }

    /// Returns for how long `silent_nodes` may hold tickets for a disk that this replica's disk has replaced.
    pub(super) fn compute_unknown_ticket_validity(&self, silent_nodes: &[NodeId], context: &Context) -> Duration {
        let is_included = |node| node == self.node_id() || silent_nodes.contains(&node);
        let may_be_holders = context.feature_version >= SHUTDOWN_PROOF_FEATURE_VERSION
            && !silent_nodes.is_empty()
            && self.newest_committed_configuration().is_quorum(is_included);
        let expiry = self.shutdown.opened_at + MAX_TICKET_LIFETIME;
        if may_be_holders { expiry.saturating_duration_since(context.instant) } else { Duration::ZERO }
    }

    fn can_use_tickets(&self, context: &Context) -> bool {
        context.feature_version >= SHUTDOWN_PROOF_FEATURE_VERSION
            && self.recovery.is_intact()
            && self.is_voter()
            && !self.is_empty()
            && !self.membership.active.has_next_voters()
    }
}

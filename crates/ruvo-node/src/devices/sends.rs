//! A connection's sends: admission, submission in order, retransmission and `SendAck`.

use std::collections::VecDeque;
use std::time::Instant;

use prost::Message;
use ruvo_protocol::limits::{EXTENDED_SEND_WINDOW, SEND_WINDOW};
use ruvo_protocol::wire::{Error, ErrorCode, Retransmit, SendAck, SendResult, server_message};
use ruvo_protocol::{DeviceAddress, ShardId};
use ruvo_shard::format::{AcceptSend, SendState, command};
use ruvo_shard::{AnsweredSend, Outbox, Recipients};
use ruvo_storage::{Sparse, SparseBox, StorageError};

use super::DevicesView;
use super::admission::{Admission, Reservation, Work};
use super::connection::MessageError;
use super::decoded_frame::PreparedSend;
use super::group_requests::require_group_logs;
use super::rate_limits::Usage;
use super::send_queue::{MIN_RETRY_DELAY, SendQueue};
use crate::effect::ConnectionId;
use crate::peer_wire::DiskLevel;
use crate::shards::build_disk_error;
use crate::timing::{
    CONGESTED_RETRY_TIMEOUT, ELECTION_TIMEOUT, MAX_ADMISSION_WAIT, OVERLOADED_RETRY_TIMEOUT, RETRANSMIT_TIMEOUT,
    STALL_TIMEOUT,
};

/// A send is refused while this much waits in memory for one of its destinations.
const MAX_DESTINATION_BYTES: u64 = 8 << 20;
/// This many accepted sends cause a `SendAck` although none has completed, which frees the device's window.
const MAX_UNREPORTED_SEND_COUNT: u64 = SEND_WINDOW / 2;
/// The results of a `SendAck` end with the one that reaches this size. Those of a drained backlog can exceed any frame.
const RESULT_PAGE_BYTES: usize = 256 << 10;
/// The senders that one tick redirects from unavailable replicas, which takes about 5 ms.
const MAX_REDIRECTS_PER_TICK: usize = 1_024;

/// One connection's sends.
pub struct SendTracker {
    accepted_sequence: u64,
    queues: SparseBox<SendQueues>,
    /// The sends after the submitted ones, which are in the node's [`SendQueue`].
    waiting_count: u32,
    /// When the first unaccepted send arrived or was submitted, or its predecessor was accepted; `None` unless the timer
    /// knows of them.
    progressed_at: Option<Instant>,
    /// Sends beyond the next one were in flight when `Retransmit` went out, and are dropped silently.
    awaits_retransmission: bool,
    needs_ack: bool,
    /// Whether a `SendAck` omits the pending sends that the connection has already reported.
    uses_partial_acks: bool,
    /// The `accepted_sequence` of the last `SendAck`.
    reported_sequence: u64,
    /// Whether results wait for the next tick, because a `SendAck` was full.
    has_deferred_results: bool,
}

/// What a connection holds only while it has incomplete sends.
#[derive(Default)]
struct SendQueues {
    /// The submitted sends after `accepted_sequence`: the reservation of each, what its copies were charged, and its time.
    unaccepted_sends: VecDeque<(Reservation, Usage, Instant)>,
    /// The accepted sends that may still count for admission, by ascending sequence.
    pending_sends: VecDeque<(u64, Reservation)>,
    /// The first send that was refused or dropped for overload, and the turn that it and its successors keep.
    kept_turn: Option<(u64, Instant)>,
    /// The sends through `reported_sequence` that are complete, and were last reported as pending.
    completed_sequences: Vec<u64>,
    /// The sends that count as complete although the shard has yet to log that, in ascending order.
    answered_sequences: VecDeque<u64>,
}

impl Sparse for SendQueues {
    const EMPTY: &Self = &Self {
        unaccepted_sends: VecDeque::new(),
        pending_sends: VecDeque::new(),
        kept_turn: None,
        completed_sequences: Vec::new(),
        answered_sequences: VecDeque::new(),
    };

    fn is_empty(&self) -> bool {
        self.unaccepted_sends.is_empty()
            && self.pending_sends.is_empty()
            && self.kept_turn.is_none()
            && self.completed_sequences.is_empty()
            && self.answered_sequences.is_empty()
    }
}

impl SendTracker {
    /// Its first `SendAck` reports all of the incarnation's unconfirmed sends.
    pub fn new(accepted_sequence: u64, uses_partial_acks: bool) -> Self {
        Self {
            accepted_sequence,
            queues: SparseBox::default(),
            waiting_count: 0,
            progressed_at: None,
            awaits_retransmission: false,
            needs_ack: false,
            uses_partial_acks,
            reported_sequence: 0,
            has_deferred_results: false,
        }
    }

    /// Forgets the unaccepted sends, and frees what they hold. The accepted ones count until they complete or expire.
    pub fn release_sends(&mut self, connection_id: ConnectionId, admission: &mut Admission, queue: &mut SendQueue) {
        for (reservation, ..) in self.queues.unaccepted_sends.drain(..) {
            admission.record_acceptance(reservation);
            admission.record_completion(reservation);
        }
        if std::mem::take(&mut self.waiting_count) > 0 {
            let turn = queue.remove_connection(connection_id);
            self.queues.kept_turn = turn.map(|turn| (self.accepted_sequence + 1, turn));
        }
    }

    fn record_acceptance(&mut self, sequence: u64, admission: &mut Admission) {
        while self.queues.pending_sends.pop_front_if(|(_, reservation)| admission.has_expired(*reservation)).is_some() {
        }
        for accepted_sequence in self.accepted_sequence + 1..=sequence {
            let Some((reservation, ..)) = self.queues.unaccepted_sends.pop_front() else { break };
            admission.record_acceptance(reservation);
            self.queues.pending_sends.push_back((accepted_sequence, reservation));
        }
        self.accepted_sequence = sequence;
    }

    fn record_completion(&mut self, sequence: u64, admission: &mut Admission) {
        if let Ok(index) = self.queues.pending_sends.binary_search_by_key(&sequence, |&(sequence, _)| sequence)
            && let Some((_, reservation)) = self.queues.pending_sends.remove(index)
        {
            admission.record_completion(reservation);
        }
    }

    fn has_unaccepted_sends(&self) -> bool {
        !self.queues.unaccepted_sends.is_empty() || self.waiting_count > 0
    }

    fn schedule_ack(&mut self, completed_sequence: Option<u64>) {
        self.needs_ack = true;
        self.queues
            .completed_sequences
            .extend(completed_sequence.filter(|&sequence| sequence <= self.reported_sequence));
    }

    /// Builds the next `SendAck`, with the results of the sends that it is the first to show as complete. It shows
    /// a send whose result does not fit as pending.
    fn build_ack(&mut self, sends: &SendState) -> SendAck {
        let reported_sequence = std::mem::replace(&mut self.reported_sequence, sends.accepted_sequence);
        let mut completed_sequences = std::mem::take(&mut self.queues.completed_sequences);
        completed_sequences.sort_unstable();
        let is_new = |sequence| sequence > reported_sequence || completed_sequences.binary_search(&sequence).is_ok();
        let is_partial = self.uses_partial_acks
            && (self.has_deferred_results
                || sends.pending_sequences.first().is_some_and(|&first| first <= reported_sequence));
        let mut free_bytes = if self.has_deferred_results { 0 } else { RESULT_PAGE_BYTES };
        let SendQueues { completed_sequences: deferred_sequences, answered_sequences, .. } = &mut *self.queues;
        let includes_result = |result: &SendResult| {
            if !is_new(result.send_sequence) {
                false
            } else if free_bytes == 0 {
                deferred_sequences.push(result.send_sequence);
                false
            } else {
                free_bytes = free_bytes.saturating_sub(result.encoded_len());
                true
            }
        };
        let mut ack = sends.build_ack(if is_partial { reported_sequence } else { 0 }, includes_result);
        ack.pending_sequences.retain(|sequence| answered_sequences.binary_search(sequence).is_err());
        if !deferred_sequences.is_empty() {
            self.has_deferred_results = true;
            ack.pending_sequences.extend(deferred_sequences.iter().filter(|&&it| it > ack.omitted_sequence));
            ack.pending_sequences.sort();
            completed_sequences.retain(|sequence| deferred_sequences.binary_search(sequence).is_err());
        }
        self.queues.free_if_empty();
        if is_partial { SendAck { completed_sequences, ..ack } } else { ack }
    }

    fn next_submitted_sequence(&self) -> u64 {
        self.accepted_sequence + self.queues.unaccepted_sends.len() as u64 + 1
    }

    fn next_sequence(&self) -> u64 {
        self.next_submitted_sequence() + u64::from(self.waiting_count)
    }

    fn request_retransmission(&mut self, refusal: Option<Error>) -> server_message::Kind {
        self.awaits_retransmission = true;
        server_message::Kind::Retransmit(Retransmit { accepted_sequence: self.accepted_sequence, refusal })
    }
}

impl DevicesView<'_> {
    /// Requests the send again whose list of recipients is now cached. A send that came earlier would miss the list again, and
    /// the second `Retransmit` would make its device back off.
    pub fn resume_sends(&mut self, connection_id: ConnectionId) {
        let Some(session) = self.state.connections.get_session(connection_id) else { return };
        if session.sends.awaits_retransmission {
            let message = session.sends.request_retransmission(None);
            self.state.connections.queue_message(connection_id, message);
        }
    }

    pub(super) fn handle_send(&mut self, connection_id: ConnectionId, send: PreparedSend) -> Result<(), MessageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        let AcceptSend { send_sequence, confirmed_sequence, .. } = send.command;
        let window = select_send_window(session.sends.uses_partial_acks);
        if send_sequence.saturating_sub(confirmed_sequence) > window {
            let message = format!("send_sequence {send_sequence} is over {window} above confirmed_sequence");
            return Err(Error::new(ErrorCode::LimitExceeded, message).into());
        }
        let (shard_id, device, now) = (session.shard_id, session.device, self.context.now.instant);
        let tracker = &mut session.sends;
        if send_sequence <= tracker.accepted_sequence {
            self.schedule_send_ack(shard_id, device, None);
            return Ok(());
        }
        self.context.stages.record_send_arrival(device, send_sequence, self.context.now.instant);
        if send_sequence != tracker.next_sequence() {
            if send_sequence > tracker.next_sequence() && !tracker.awaits_retransmission {
                let message = tracker.request_retransmission(None);
                self.state.connections.queue_message(connection_id, message);
            }
            return Ok(());
        }

        tracker.awaits_retransmission = false;
        if !tracker.has_unaccepted_sends() && tracker.progressed_at.replace(now).is_none() {
            self.state.sending_connections.push(connection_id);
        }
        let work = send.estimate_work();
        let (lane, queue) = (work.select_lane(shard_id), &mut self.state.send_queue);
        if tracker.waiting_count == 0 && !queue.has_waiting_sends(lane) && self.state.admission.has_capacity(lane) {
            return Ok(self.submit_send(connection_id, send, work)?);
        }
        let kept_turn = tracker.queues.kept_turn.filter(|&(sequence, _)| sequence <= send_sequence);
        match queue.push(connection_id, shard_id, &send, work, kept_turn.map_or(now, |(_, turn)| turn)) {
            Ok(()) => {
                tracker.waiting_count += 1;
                self.context.counters.queued_send_count += 1;
            }
            Err(retry_delay) => {
                tracker.queues.kept_turn.get_or_insert((send_sequence, now));
                let refusal = build_overload_error("too many sends wait for admission");
                self.refuse_next_send(connection_id, refusal.with_retry_delay(retry_delay));
            }
        }
        Ok(())
    }

    /// Submits the waiting sends for which the windows have room. Call it in every round.
    pub fn admit_waiting_sends(&mut self) -> Result<(), StorageError> {
        for lane in self.state.send_queue.list_lanes() {
            while let Some((_, connection_id)) = self.state.send_queue.find_first_turn(lane)
                && self.state.admission.has_capacity(lane)
            {
                let session = self.state.connections.get_session(connection_id).expect("closing drops waiting sends");
                let (send, work) = self.state.send_queue.pop(connection_id, session.shard_id, self.context.now.instant);
                session.sends.waiting_count -= 1;
                self.submit_send(connection_id, send, work)?;
            }
        }
        Ok(())
    }

    /// Submits the connection's next send, which admission has passed, unless another limit refuses it.
    fn submit_send(&mut self, connection_id: ConnectionId, send: PreparedSend, work: Work) -> Result<(), StorageError> {
        let session = self.state.connections.get_session(connection_id).expect("only a session sends");
        let (shard_id, device, origin) = (session.shard_id, session.device, session.build_origin());
        let (listed_recipients, recipient_count) = (send.listed_recipients, send.recipient_count as usize);
        let mut command = AcceptSend { origin: Some(origin), ..send.command };
        let tracker = if listed_recipients.is_none() && command.stored_list.is_none() {
            &mut session.sends
        } else {
            let result = self.prepare_recipient_list(connection_id, &mut command, listed_recipients.as_deref())?;
            let tracker = &mut self.state.connections.get_session(connection_id).expect("it was found above").sends;
            if let Err(refusal) = result {
                tracker.waiting_count = 0;
                self.state.send_queue.remove_connection(connection_id);
                tracker.awaits_retransmission = true;
                if refusal.is_some() {
                    let message = tracker.request_retransmission(refusal);
                    self.state.connections.queue_message(connection_id, message);
                }
                return Ok(());
            }
            tracker
        };
        let size = command.encoded_len();
        let budget_refusal = self.shards.find_backlog_refusal(
            shard_id,
            device.account_id,
            Recipients::new(&command.recipients),
            self.context.options.max_backlog_bytes,
        )?;
        let admission = if let Some(refusal) = budget_refusal {
            Err(refusal)
        } else if !command.group_authorization.is_empty()
            // This node's map may be behind the one that has created the group.
            && let Err(refusal) = require_group_logs(&self.context.cluster_map, ErrorCode::Unavailable)
        {
            Err(refusal)
        } else if self.shards.get_shard_disk_level(shard_id, self.context) == DiskLevel::Normal {
            let recipients = Recipients::new(&command.recipients);
            let (outbox, body_bytes) = (self.shards.get_replica(shard_id).shard().outbox(), command.body.len());
            check_destinations(outbox, recipients)
                .and_then(|()| self.shards.check_fan_out(body_bytes, recipient_count, self.context))
                .and_then(|()| {
                    let usage = Usage::build_send(recipient_count, size, body_bytes);
                    self.state.rate_limiter.charge_account(device.account_id, usage, self.context)
                })
                .map(|()| self.shards.count_fan_out(body_bytes, recipient_count, self.context))
        } else {
            Err(build_disk_error(shard_id))
        };
        if let Err(refusal) = admission {
            tracker.waiting_count = 0;
            self.state.send_queue.remove_connection(connection_id);
            self.refuse_next_send(connection_id, refusal);
            return Ok(());
        }
        tracker.queues.kept_turn.take_if(|&mut (sequence, _)| sequence <= command.send_sequence);
        if tracker.queues.unaccepted_sends.is_empty() {
            tracker.progressed_at = Some(self.context.now.instant);
        }
        let reservation = self.state.admission.reserve(work.select_lane(shard_id), work, size);
        let fan_out = Usage::build_fan_out(recipient_count, command.body.len());
        tracker.queues.unaccepted_sends.push_back((reservation, fan_out, self.context.now.instant));
        self.shards.submit_command(
            self.shards.get_replica(shard_id).get_route_key(),
            command::Kind::AcceptSend(command),
            self.context.now.instant,
        );
        Ok(())
    }

    fn refuse_next_send(&mut self, connection_id: ConnectionId, refusal: Error) {
        // One account above its limit is no fault of the cluster, and has its own counter.
        self.context.counters.refused_send_count += u64::from(refusal.code() != ErrorCode::RateLimited);
        let session = self.state.connections.get_session(connection_id).expect("only a session sends");
        let message = session.sends.request_retransmission(Some(refusal));
        self.state.connections.queue_message(connection_id, message);
    }

    pub fn handle_send_accepted(&mut self, shard_id: ShardId, device: DeviceAddress, send_sequence: u64) {
        self.state.shedding.record_sender(device.account_id);
        self.context.stages.record_send_acceptance(device, send_sequence, self.context.now.instant);
        let Some(connection_id) = self.state.registry.find_connection(shard_id, device) else { return };
        let Some(session) = self.state.connections.get_session(connection_id) else { return };
        let tracker = &mut session.sends;
        if let Some(&(.., submitted_at)) = tracker.queues.unaccepted_sends.front() {
            self.state.catch_up.record_commit_time(self.context.now.instant - submitted_at, self.context.now.instant);
        }
        // The waiting sends that an earlier submission has overtaken, such as that of the device's previous connection.
        let overtaken_count = (send_sequence + 1).saturating_sub(tracker.next_submitted_sequence());
        for _ in 0..overtaken_count.min(tracker.waiting_count.into()) {
            self.state.send_queue.pop(connection_id, shard_id, self.context.now.instant);
            tracker.waiting_count -= 1;
        }
        tracker.record_acceptance(send_sequence, &mut self.state.admission);
        tracker.progressed_at = tracker.progressed_at.map(|_| self.context.now.instant);
        self.context.counters.accepted_send_count += 1;
        if tracker.uses_partial_acks && send_sequence >= tracker.reported_sequence + MAX_UNREPORTED_SEND_COUNT {
            self.schedule_send_ack(shard_id, device, None);
        }
    }

    pub fn handle_send_deferred(&mut self, shard_id: ShardId, device: DeviceAddress, reason: &str) {
        if let Some(connection_id) = self.state.registry.find_connection(shard_id, device) {
            self.context.counters.refused_send_count += 1;
            // The shard also drops the later sends. Each stays charged for its log entry, which bounds the retries.
            let session = self.state.connections.get_session(connection_id);
            for &(_, fan_out, _) in session.iter().flat_map(|session| &session.sends.queues.unaccepted_sends) {
                self.state.rate_limiter.refund_account(device.account_id, fan_out);
            }
            self.abandon_unaccepted_sends(connection_id, Some(build_overload_error(reason)));
        }
    }

    /// Acknowledges `send` ahead of the log and returns true, if its sender is connected and it waits for nothing else.
    pub fn acknowledge_answered_send(&mut self, shard_id: ShardId, send: AnsweredSend) -> Result<bool, StorageError> {
        let AnsweredSend { device, incarnation, send_sequence } = send;
        let connection_id = self.state.registry.find_connection(shard_id, device);
        let Some(session) = connection_id.and_then(|id| self.state.connections.get_session(id)) else {
            return Ok(false);
        };
        if session.incarnation != incarnation || !send.is_complete(&session.load_device(self.shards)?.sends) {
            return Ok(false);
        }
        let answered_sequences = &mut session.sends.queues.answered_sequences;
        if let Err(index) = answered_sequences.binary_search(&send_sequence) {
            answered_sequences.insert(index, send_sequence);
            self.schedule_send_ack(shard_id, device, Some(send_sequence));
        }
        Ok(true)
    }

    /// Acknowledges a send that the shard has logged as complete, unless [`Self::acknowledge_answered_send`] has done so.
    pub fn handle_send_completed(&mut self, shard_id: ShardId, device: DeviceAddress, send_sequence: u64) {
        let connection_id = self.state.registry.find_connection(shard_id, device);
        let Some(session) = connection_id.and_then(|id| self.state.connections.get_session(id)) else { return };
        match session.sends.queues.answered_sequences.binary_search(&send_sequence) {
            Ok(index) => {
                session.sends.queues.answered_sequences.remove(index);
                session.sends.queues.free_if_empty();
            }
            Err(_) => self.schedule_send_ack(shard_id, device, Some(send_sequence)),
        }
    }

    /// Makes the device's next frame include a `SendAck`, which reports `completed_sequence` if one is given.
    pub fn schedule_send_ack(&mut self, shard_id: ShardId, device: DeviceAddress, completed_sequence: Option<u64>) {
        if let Some(send_sequence) = completed_sequence {
            self.context.stages.record_send_completion(device, send_sequence, self.context.now.instant);
        }
        let Some(connection_id) = self.state.registry.find_connection(shard_id, device) else { return };
        self.state.connections.schedule_write(connection_id);
        if let Some(session) = self.state.connections.get_session(connection_id) {
            session.sends.schedule_ack(completed_sequence);
            completed_sequence
                .into_iter()
                .for_each(|it| session.sends.record_completion(it, &mut self.state.admission));
        }
    }

    /// Tells a device that pings of its sends that are accepted and wait for another shard. Only a completion causes a
    /// `SendAck` otherwise, and the device would wait for that before it confirms a removal.
    pub(super) fn report_accepted_sends(&mut self, connection_id: ConnectionId) {
        let Some(session) = self.state.connections.get_session(connection_id) else { return };
        if session.sends.accepted_sequence > session.sends.reported_sequence {
            session.sends.schedule_ack(None);
            self.state.connections.schedule_write(connection_id);
        }
    }

    pub(super) fn write_send_ack(&mut self, connection_id: ConnectionId) -> Result<(), StorageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        if !std::mem::take(&mut session.sends.needs_ack) {
            return Ok(());
        }
        if let Some(ack) = self.build_send_ack(connection_id)? {
            self.context.output.write_device_message(connection_id, server_message::Kind::SendAck(ack));
        }
        Ok(())
    }

    /// Builds the next `SendAck` of a session that is not requests-only. The caller must send it.
    pub(super) fn build_send_ack(&mut self, connection_id: ConnectionId) -> Result<Option<SendAck>, StorageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(None) };
        let device = session.load_device(self.shards)?;
        let ack = session.sends.build_ack(&device.sends);
        self.state.deferred_result_ids.extend(session.sends.has_deferred_results.then_some(connection_id));
        Ok(Some(ack))
    }

    /// Schedules the next page of each connection's deferred results. A page in each round instead of each tick would
    /// exceed the socket's output limit before the socket is reported as blocked.
    fn schedule_deferred_results(&mut self) {
        for connection_id in std::mem::take(&mut self.state.deferred_result_ids) {
            let Some(session) = self.state.connections.get_session(connection_id) else { continue };
            session.sends.has_deferred_results = false;
            session.sends.schedule_ack(None);
            self.state.connections.schedule_write(connection_id);
        }
    }

    /// Asks the device for its unaccepted sends again, if it has any. The shard drops those that were not lost.
    pub(super) fn abandon_unaccepted_sends(&mut self, connection_id: ConnectionId, refusal: Option<Error>) {
        let Some(session) = self.state.connections.get_session(connection_id) else { return };
        if !session.sends.queues.unaccepted_sends.is_empty() || (session.sends.waiting_count > 0 && refusal.is_some()) {
            session.sends.release_sends(connection_id, &mut self.state.admission, &mut self.state.send_queue);
            let message = session.sends.request_retransmission(refusal);
            self.state.connections.queue_message(connection_id, message);
        }
    }

    /// Repairs the connections whose sends have stalled, and continues deferred results. Call it at every tick.
    pub fn check_sending_connections(&mut self) {
        self.schedule_deferred_results();
        let now = self.context.now.instant;
        let timeout =
            if self.context.replication.is_congested() { CONGESTED_RETRY_TIMEOUT } else { RETRANSMIT_TIMEOUT };
        let (mut connection_ids, mut redirect_count) = (std::mem::take(&mut self.state.sending_connections), 0);
        connection_ids.retain(|&connection_id| {
            let Some(session) = self.state.connections.get_session(connection_id) else { return false };
            if !session.sends.has_unaccepted_sends() {
                session.sends.progressed_at = None;
                return false;
            }
            let (shard_id, stall) = (session.shard_id, now - session.sends.progressed_at.unwrap_or(now));
            if self.shards.get_replica(shard_id).is_unavailable_for(ELECTION_TIMEOUT, now) {
                if redirect_count < MAX_REDIRECTS_PER_TICK {
                    redirect_count += 1;
                    self.redirect_connection(connection_id, shard_id, true);
                }
            } else if session.sends.queues.unaccepted_sends.is_empty() {
                if stall >= MAX_ADMISSION_WAIT {
                    self.context.counters.refused_send_count += 1;
                    let refusal = build_overload_error("the send has waited too long for admission");
                    self.abandon_unaccepted_sends(connection_id, Some(refusal));
                }
            } else if stall >= timeout
                && (stall >= OVERLOADED_RETRY_TIMEOUT || !self.context.replication.has_overloaded_replica(shard_id))
            {
                self.context.counters.send_timeout_count += 1;
                self.abandon_unaccepted_sends(connection_id, None);
            } else if stall >= STALL_TIMEOUT {
                let key = self.shards.get_replica(shard_id).get_route_key();
                self.routing().search_leader(key);
            }
            true
        });
        self.state.sending_connections = connection_ids;
    }

    /// Adapts the admission windows. Call it at every tick.
    pub fn update_send_windows(&mut self) {
        let get_queued_sends = |lane| self.state.send_queue.measure_lane(lane);
        self.state.admission.update_windows(
            self.context.replication.loop_delay(),
            self.context.replication.has_peers_with_room(),
            get_queued_sends,
            self.context.now.instant,
        );
    }
}

/// Returns how far a connection's `send_sequence` may exceed its `confirmed_sequence`.
pub fn select_send_window(uses_partial_acks: bool) -> u64 {
    if uses_partial_acks { EXTENDED_SEND_WINDOW } else { SEND_WINDOW }
}

/// Refuses a send for now, before it costs a log entry, if the outbox has too much for one of its `recipients`.
fn check_destinations(outbox: &Outbox, mut recipients: Recipients<'_>) -> Result<(), Error> {
    if outbox.total_bytes() >= MAX_DESTINATION_BYTES
        && recipients.any(|recipient| outbox.get_queued_bytes(recipient.account_id) >= MAX_DESTINATION_BYTES)
    {
        Err(build_overload_error("too many sends wait for a recipient's shard"))
    } else {
        Ok(())
    }
}

fn build_overload_error(reason: &str) -> Error {
    Error::new(ErrorCode::Overloaded, reason).with_retry_delay(MIN_RETRY_DELAY)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ruvo_protocol::wire::RecipientResult;

    use super::*;

    #[test]
    fn each_send_completes_once_with_its_result_while_results_are_deferred() {
        let recipients = vec![RecipientResult { account_id: vec![1; 16].into(), ..RecipientResult::default() }; 5_000];
        let build_result = |send_sequence| SendResult { send_sequence, refusal: None, recipients: recipients.clone() };
        for uses_partial_acks in [false, true] {
            let (results, pending_sequences) = ((1..=40).map(build_result).collect(), (1..=40).step_by(4).collect());
            let mut sends = SendState { accepted_sequence: 40, results, pending_sequences, ..SendState::default() };
            let mut tracker = SendTracker::new(40, uses_partial_acks);
            let mut incomplete_sequences = BTreeSet::from_iter(1..=40);
            for round in 0..40 {
                let ack = tracker.build_ack(&sends);
                assert!(ack.encoded_len() < 2 * RESULT_PAGE_BYTES && ack.pending_sequences.is_sorted());
                let is_complete = |sequence: &u64| match *sequence <= ack.omitted_sequence {
                    true => ack.completed_sequences.contains(sequence),
                    false => !ack.pending_sequences.contains(sequence),
                };
                let completed_sequences: Vec<_> = incomplete_sequences.extract_if(.., is_complete).collect();
                assert!(ack.results.iter().map(|result| result.send_sequence).eq(completed_sequences));
                tracker.schedule_ack(sends.pending_sequences.pop());
                // Every second round has a tick.
                tracker.has_deferred_results &= round % 2 == 0;
            }
            assert_eq!(incomplete_sequences, BTreeSet::new());
        }
    }
}

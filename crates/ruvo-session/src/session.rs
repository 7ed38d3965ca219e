//! The session's state and the application's side of its API. `connection` has the transport's side.

mod connection;
mod takeover;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use ruvo_protocol::wire::{Challenge, Error, ErrorCode, HistoryPosition, Login, Recipient, Send, SignUp, request};
use ruvo_protocol::{ClusterId, PROTOCOL_VERSION, build_login_text};
use web_time::{Duration, Instant};

use crate::addresses::AddressSelector;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::requests::Requests;
use crate::standby::Standby;
use crate::timing::{Backoff, FailureDetector, Timer};
use crate::{Credentials, Event, Identity, SendError, SessionConfig};

/// One incarnation's side of the relay protocol, across any number of connections. It keeps nothing durable.
///
/// Call [`Self::connect`] first. After every input, call [`Self::poll_event`] and then [`Self::poll_action`] until they
/// return `None`, and arrange to call [`Self::handle_timeout`] at [`Self::poll_timeout`]. [`crate::transport::Driver`]
/// does all of that.
pub struct Session {
    config: Arc<SessionConfig>,
    /// `None` for a session that never logs in.
    login: Option<LoginState>,
    state: State,
    /// Whether the transport has a connection, or an attempt, that the session has abandoned.
    must_close: bool,
    addresses: AddressSelector,
    standby: Box<Standby>,
    /// The redirects and failed connections since the last `Welcome`.
    redirect_count: u32,
    /// The same since the last connection that lasted, so that one that fails right after `Welcome` also backs off.
    failure_count: u32,
    /// The first of those failures, unless [`Self::connect`] was called later.
    outage_start: Instant,
    /// Whether the current attempt follows a redirect without the delay of an idle device.
    is_following_redirect: bool,
    /// Whether an established connection has failed and has no successor yet.
    is_failing_over: bool,
    /// Whether the caller has work that it passes to the session only after a login.
    has_waiting_work: bool,
    /// How many further failures to reach a node are reported as [`crate::DisconnectReason::NoLeader`].
    leaderless_attempt_count: u8,
    /// The attempts that probes have replaced since one last used its whole timeout, or `None` before an outage's first.
    replaced_attempt_count: Option<u8>,
    /// The age of the current attempt when a probe last started a parallel one.
    parallel_attempt_delay_ms: u16,
    /// Whether the transport has yet to start that.
    is_parallel_attempt_due: bool,
    /// Whether the node has queued the handshake of the current attempt, whose duration then says nothing about the link.
    is_handshake_queued: bool,
    backoff: Backoff,
    detector: FailureDetector,
    /// The relay's wall clock in Unix milliseconds, and when it was received.
    relay_time: Option<(u64, Instant)>,
    challenge_time_ms: u64,
    outbox: Outbox,
    inbox: Inbox,
    requests: Box<Requests>,
    events: VecDeque<Event>,
}

struct LoginState {
    identity: Identity,
    incarnation: u64,
    replaced_incarnation: u64,
    former_incarnations: Vec<u64>,
    epoch: Option<u64>,
    position: Option<HistoryPosition>,
    sign_up: Option<Box<SignUp>>,
    is_peek_only: bool,
    token: Option<Arc<LoginToken>>,
}

/// A `Welcome.login_token`, and the address of the node that has issued it.
struct LoginToken {
    address: String,
    token: Vec<u8>,
}

/// How a login proves that it is from the device.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Authentication {
    Signature,
    Token,
    /// The connection was the standby one.
    Takeover,
}

/// What makes the next session of the same device and process cheaper. It has a secret, and is never stored.
#[derive(Clone, Default)]
pub struct ReconnectState {
    token: Option<Arc<LoginToken>>,
    was_online_briefly: bool,
}

impl LoginState {
    /// Returns the fields of a login that identify the device. Only with a `challenge` do they have a signature.
    fn build_identification(&self, cluster_id: ClusterId, challenge: Option<&Challenge>) -> Login {
        let Identity { account_id, device_index, ref signer } = self.identity;
        let text = challenge.map(|challenge| build_login_text(cluster_id, &challenge.nonce, account_id, device_index));
        Login {
            supports_group_logs: true,
            protocol_version: PROTOCOL_VERSION,
            account_id: account_id.to_bytes(),
            device_index,
            signature: text.map(|text| Bytes::copy_from_slice(&signer(&text))).unwrap_or_default(),
            ..Login::default()
        }
    }

    /// Whether `error` says that this store was superseded by an incarnation that it has replaced.
    fn is_rollback_proof(&self, error: &Error) -> bool {
        error.code() == ErrorCode::DeviceSuperseded && self.former_incarnations.contains(&error.current_incarnation)
    }
}

enum State {
    Offline,
    BackingOff {
        connect_at: Instant,
        /// Applies instead while no send, request or check waits.
        idle_connect_at: Instant,
    },
    AwaitingChallenge(Timer),
    /// `login_frame` is present until it is transmitted.
    AwaitingWelcome {
        /// How long the relay may hold the login.
        leader_wait: Duration,
        timer: Timer,
        login_frame: Option<Bytes>,
        authentication: Authentication,
    },
    Established {
        since: Instant,
        epoch: u64,
    },
    Stopped,
}

impl Session {
    /// Creates an offline session. `seed` must be random: it determines the send IDs, by which clones are detected.
    pub fn new(config: Arc<SessionConfig>, credentials: Credentials, now: Instant, seed: u64) -> Self {
        let Credentials { identity, incarnation, replaced_incarnation, epoch, sign_up, is_peek_only, .. } = credentials;
        let position = credentials.position;
        Self {
            login: Some(LoginState {
                identity,
                incarnation,
                replaced_incarnation,
                former_incarnations: credentials.former_incarnations,
                epoch,
                position,
                sign_up,
                is_peek_only,
                token: None,
            }),
            outbox: Outbox::new(credentials.confirmed_sequence, credentials.confirmed_send_id),
            inbox: Inbox::new(credentials.cursor, credentials.subscribe),
            ..Self::without_login(config, now, seed)
        }
    }

    /// Creates an offline session for a device without an account. Its only valid request is `GetLinkRecord`.
    pub fn without_login(config: Arc<SessionConfig>, now: Instant, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            login: None,
            state: State::Offline,
            must_close: false,
            addresses: AddressSelector::new(rng.random::<u32>() as usize),
            standby: Box::new(Standby::new(now)),
            redirect_count: 0,
            failure_count: 0,
            is_following_redirect: false,
            outage_start: now,
            is_failing_over: false,
            has_waiting_work: false,
            leaderless_attempt_count: 0,
            backoff: Backoff { rng, max_delay: config.options.max_backoff },
            replaced_attempt_count: None,
            parallel_attempt_delay_ms: 0,
            is_parallel_attempt_due: false,
            is_handshake_queued: false,
            detector: FailureDetector::new(now),
            relay_time: None,
            challenge_time_ms: 0,
            outbox: Outbox::new(0, 0),
            inbox: Inbox::new(None, false),
            requests: Box::default(),
            events: VecDeque::new(),
            config,
        }
    }

    /// Returns the argument for [`Self::set_reconnect_state`] of the device's next session.
    pub fn build_reconnect_state(&self) -> ReconnectState {
        let token = self.login.as_ref().and_then(|login| login.token.clone());
        ReconnectState { token, was_online_briefly: self.standby.is_online_period_short() }
    }

    /// Adopts `state`. Call it before the first login.
    pub fn set_reconnect_state(&mut self, state: ReconnectState) {
        self.standby.was_online_briefly = state.was_online_briefly;
        if let Some(login) = &mut self.login {
            login.token = state.token;
        }
    }

    /// Makes the session connect, and reconnect until [`Self::disconnect`]. If it is already trying to, this ends
    /// the longer backoff of an idle device.
    pub fn connect(&mut self, now: Instant) {
        if matches!(self.state, State::Offline) {
            (self.state, self.outage_start) = (State::BackingOff { connect_at: now, idle_connect_at: now }, now);
        } else if !self.is_established() {
            self.outage_start = now;
            if let State::BackingOff { connect_at, idle_connect_at } = &mut self.state {
                *idle_connect_at = *connect_at;
            }
        }
    }

    /// Pings on both connections at once, and replaces them if the primary one does not answer within `pong_timeout`.
    /// While the session reconnects, this ends the longer backoff of an idle device, and replaces an attempt that has been
    /// silent for that long. That time doubles with each replacement, so that frequent probes let a slow link connect.
    /// Until then, the probe starts a [parallel attempt](Self::take_parallel_attempt). It does nothing while the session is offline.
    pub fn probe_connection(&mut self, now: Instant) {
        let replaced_count = self.replaced_attempt_count.unwrap_or(0);
        let max_silence = self.config.options.pong_timeout * (1 << replaced_count.min(16));
        match self.state {
            State::Offline => {}
            State::Established { .. } => {
                self.detector.request_probe();
                self.standby.request_probe(now);
            }
            State::AwaitingChallenge(timer) | State::AwaitingWelcome { timer, .. }
                if now >= timer.start + max_silence =>
            {
                // The timeouts have grown during the outage, and the kernel's own retries are as far apart.
                self.leave_connection(State::Offline);
                if self.replaced_attempt_count.replace(replaced_count.saturating_add(1)).is_none() {
                    (self.detector, self.failure_count) = (FailureDetector::new(now), 0);
                }
                self.connect(now);
            }
            State::AwaitingChallenge(timer) => {
                let last_start = timer.start + Duration::from_millis(self.parallel_attempt_delay_ms.into());
                if now >= last_start + self.config.options.pong_timeout {
                    self.parallel_attempt_delay_ms = (now - timer.start).as_millis().try_into().unwrap_or(u16::MAX);
                    self.is_parallel_attempt_due = true;
                }
                self.connect(now);
            }
            _ => self.connect(now),
        }
    }

    /// Returns the address of the current attempt if a probe has found that silent, but cannot tell a slow link from one
    /// that was down. The transport may connect to it again, and keep whichever connection opens first.
    pub fn take_parallel_attempt(&mut self) -> Option<&str> {
        let is_due = std::mem::take(&mut self.is_parallel_attempt_due);
        self.addresses.current().filter(|_| is_due && matches!(self.state, State::AwaitingChallenge(_)))
    }

    /// Declares whether the caller waits for a login, for example with operations that it has not queued yet. The
    /// session then reconnects as if a send waited, without the longer backoff of an idle device.
    pub fn set_waiting_work(&mut self, has_waiting_work: bool) {
        self.has_waiting_work = has_waiting_work;
    }

    /// Drops the connections and goes offline. Sends, requests and the cursor remain for the next [`Self::connect`].
    pub fn disconnect(&mut self) {
        if self.is_established() {
            self.addresses.restart_at_current();
            self.failure_count = 0;
        }
        (self.is_failing_over, self.leaderless_attempt_count) = (false, 0);
        self.standby.end_online_period();
        if !self.is_stopped() {
            self.leave_connection(State::Offline);
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns the send that follows the last queued one, with a random ID, and does not queue it.
    pub fn build_send(&mut self, recipients: Vec<Recipient>, body: Bytes) -> Send {
        Send {
            send_sequence: self.outbox.last_sequence() + 1,
            send_id: self.backoff.rng.random_range(1..=u64::MAX),
            previous_send_id: self.outbox.last_send_id(),
            recipients,
            body,
            ..Send::default()
        }
    }

    /// Queues a send that follows the last one, and ignores its `confirmed_sequence`. A caller that can restart must
    /// store it first. Of a send that it knows as complete, only the sequence and the two IDs are needed.
    pub fn queue_send(&mut self, send: Send) -> Result<(), SendError> {
        self.outbox.push(send)
    }

    /// Builds and queues a send, and returns its sequence.
    pub fn send_operation(&mut self, recipients: Vec<Recipient>, body: Bytes) -> Result<u64, SendError> {
        let send = self.build_send(recipients, body);
        self.queue_send(send).map(|()| self.outbox.last_sequence())
    }

    /// Declares that the outcome of every send through `sequence` is stored. Only [`Self::send_window`] further sends are
    /// transmitted.
    ///
    /// # Panics
    /// If `sequence` exceeds [`Self::completed_sequence`].
    pub fn confirm_sends(&mut self, sequence: u64) {
        self.outbox.confirm(sequence);
    }

    /// Queues a request and returns the ID of its [`Event::Response`]. The caller bounds their number and size.
    pub fn send_request(&mut self, kind: request::Kind) -> u64 {
        let request::Kind::SetPushToken(request) = &kind else { return self.requests.push(kind) };
        let (has_token, request_id) = (!request.token.is_empty(), self.requests.push(kind));
        self.inbox.has_set_push_token = true;
        self.standby.push_token_request = Some((request_id, has_token));
        request_id
    }

    /// Ends the retries of a request, and suppresses its response. The relay may still apply one that was transmitted.
    pub fn cancel_request(&mut self, request_id: u64) {
        self.requests.cancel(request_id);
    }

    /// Starts delivery in a session that was created without it.
    pub fn subscribe(&mut self) {
        self.inbox.is_enabled = true;
    }

    /// Subscribes if necessary, and asks for an [`Event::CaughtUp`] with at least the returned `check_id`.
    pub fn check_mailbox(&mut self) -> u64 {
        self.inbox.request_check()
    }

    /// Declares that every envelope through `sequence` is stored durably, so that the relay may trim it.
    ///
    /// # Panics
    /// If that envelope has not been received.
    pub fn mark_stored(&mut self, sequence: u64, now: Instant) {
        self.inbox.mark_stored(sequence, &self.config.options, now);
    }

    /// Declares that the envelopes through `sequence` no longer occupy memory, so that the relay may deliver more. It
    /// does not acknowledge them: [`Self::mark_stored`] must follow.
    pub fn release_credit(&mut self, sequence: u64, now: Instant) {
        self.inbox.release_credit(sequence, &self.config.options, now);
    }

    /// Declares that the last [`Event::ResyncRequired`] and all envelopes before it are stored, and resumes delivery.
    pub fn confirm_resync(&mut self) {
        self.inbox.confirm_resync();
    }

    /// Makes a delayed acknowledgement due now.
    pub fn flush_ack(&mut self, now: Instant) {
        self.inbox.flush_ack(now);
    }

    /// Tries these replicas first. They are the [`Self::replica_addresses`] of an earlier session.
    pub fn prefer_addresses(&mut self, addresses: Vec<String>) {
        self.addresses.prefer(addresses);
    }

    /// The known replicas of the home shard.
    pub fn replica_addresses(&self) -> &[String] {
        self.addresses.replicas()
    }

    /// The address of the current or last connection attempt.
    pub fn current_address(&self) -> Option<&str> {
        self.addresses.current()
    }

    /// Whether the session is logged in or, if it has no credentials, connected.
    pub fn is_established(&self) -> bool {
        matches!(self.state, State::Established { .. })
    }

    /// Whether the session waits for [`Self::connect`].
    pub fn is_offline(&self) -> bool {
        matches!(self.state, State::Offline)
    }

    /// Whether the session has ended with [`Event::Stopped`].
    pub fn is_stopped(&self) -> bool {
        matches!(self.state, State::Stopped)
    }

    /// Every send through this sequence is complete. Some of their events may not have been polled yet.
    pub fn completed_sequence(&self) -> u64 {
        self.outbox.completed_sequence()
    }

    /// Every send through this sequence is known to complete without further action by the device.
    pub fn accepted_sequence(&self) -> u64 {
        self.outbox.accepted_sequence()
    }

    /// How many sends may follow the last confirmed one, according to the last login.
    pub fn send_window(&self) -> u64 {
        self.outbox.send_window()
    }

    /// The sequence of the last queued send.
    pub fn last_sequence(&self) -> u64 {
        self.outbox.last_sequence()
    }

    /// The relay's last temporary refusal of a send, until it has accepted every queued one.
    pub fn send_refusal(&self) -> Option<&Error> {
        self.outbox.refusal()
    }

    /// Returns the last temporary refusal of the oldest refused request that has no final answer.
    pub fn find_request_refusal(&self) -> Option<&Error> {
        self.requests.find_refusal()
    }

    /// The number of requests that have no final answer and are not cancelled.
    pub fn request_count(&self) -> usize {
        self.requests.count()
    }

    /// Returns how many of [`Self::request_count`] were last refused with `UNAVAILABLE`.
    pub fn count_unavailable_requests(&self) -> usize {
        self.requests.count_unavailable()
    }

    /// Whether a request is unanswered on the current connection, even a cancelled one.
    pub(crate) fn has_transmitted_request(&self) -> bool {
        self.requests.is_owed_answer()
    }

    /// The time in the last `Challenge`, or 0. A refused login gets no other, but it may be that of a single node's clock.
    pub fn challenge_time_ms(&self) -> u64 {
        self.challenge_time_ms
    }

    /// Returns the relay's time in Unix milliseconds, from a `Welcome` or, without a login, a `Challenge`. It moves
    /// backward when the relay's clocks are corrected.
    pub fn estimate_relay_time_ms(&self, now: Instant) -> Option<u64> {
        let (time_ms, received_at) = self.relay_time?;
        Some(time_ms.saturating_add(now.saturating_duration_since(received_at).as_millis() as u64))
    }
}

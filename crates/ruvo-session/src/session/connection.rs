//! The transport's side of a session: login, dispatch of the relay's messages, timeouts and reconnects.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::PROTOCOL_VERSION;
use ruvo_protocol::wire::server_message::Kind;
use ruvo_protocol::wire::{Challenge, ErrorCode, Login, Ping, ServerFrame, Welcome, client_message};
use web_time::{Duration, Instant};

use super::{Authentication, LoginToken, Session, State};
use crate::event::Failure;
use crate::frame::FrameBuilder;
use crate::timing::Timer;
use crate::{Action, DisconnectReason, Event, ProtocolViolation, StopReason};

/// A connection that lasts this long resets the backoff.
const STABLE_CONNECTION_DURATION: Duration = Duration::from_secs(2);
/// This many failures in a row are normal, because a node redirects to the home shard and a follower to its leader.
const EXPECTED_FAILURE_COUNT: u32 = 2;
/// Bounds the backoff between a node that did not answer and the next replica of the same round, to 200 to 400 ms.
const MAX_ROUND_RETRY_COUNT: u32 = 3;
/// Added to the retry count of a login's `leader_wait_ms`, which thus starts at 0.8 to 1.6 s and outlasts an election.
const LEADER_WAIT_RETRY_COUNT: u32 = 5;
/// Bounds the attempts that share one idle delay, and thus the attempt rate of a device without a network.
const MAX_IDLE_ATTEMPT_COUNT: usize = 8;
/// The `leader_wait_ms` of a takeover. It outlasts a second round of an election.
const TAKEOVER_LEADER_WAIT: Duration = Duration::from_secs(3);
/// How long a handshake may wait in a node's queue. It is the default of the relay's `handshake_timeout`.
const QUEUED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

impl Session {
    /// Handles the end of the current attempt's TLS handshake, after which the transport accepts frames. With a token of
    /// that node, the login is then due at once. Otherwise the timeout restarts, for the round trip to the `Challenge`.
    pub fn handle_connection_opened(&mut self, now: Instant) {
        let has_token = self.find_token().is_some();
        let State::AwaitingChallenge(timer) = &mut self.state else { return };
        if has_token {
            let timer = *timer;
            self.record_handshake(timer, now);
            self.start_login(Authentication::Token, None, now);
        } else if !self.is_handshake_queued {
            timer.timeout += now.saturating_duration_since(timer.start);
        }
    }

    /// Handles one binary WebSocket message of the current connection.
    pub fn handle_frame(&mut self, frame: Bytes, now: Instant) {
        if self.has_connection()
            && let Err(failure) = self.dispatch_frame(frame, now)
        {
            self.handle_failure(failure, now);
        }
        self.complete_due_move(now);
    }

    /// Handles input of the current connection that completes no binary message. It shows that a frame is moving in
    /// either direction, behind which every answer waits.
    pub fn handle_partial_input(&mut self, now: Instant) {
        match &mut self.state {
            // The input may be the upgrade response, which precedes the time for which the relay holds the login.
            State::AwaitingWelcome { authentication: Authentication::Token, leader_wait, .. }
                if !leader_wait.is_zero() => {}
            State::AwaitingWelcome { timer, leader_wait, .. } => {
                // The relay no longer holds the login.
                *timer = Timer { start: now, timeout: timer.timeout - std::mem::take(leader_wait) };
            }
            State::Established { .. } => self.detector.record_partial_input(&self.config.options, now),
            _ => {}
        }
    }

    /// Handles the notice that the node runs and has queued the current attempt's handshake. Another attempt would only
    /// lengthen a queue.
    pub fn handle_queued_handshake(&mut self, now: Instant) {
        if let State::AwaitingChallenge(timer) = &mut self.state {
            self.detector.record_handshake(*timer, now);
            (timer.timeout, self.is_handshake_queued) = (timer.timeout.max(QUEUED_HANDSHAKE_TIMEOUT), true);
        }
    }

    /// Handles the end of the current connection, or the failure to open it.
    pub fn handle_connection_lost(&mut self, cause: String, now: Instant) {
        if self.is_established() && self.detector.measure_silence(now) > self.config.options.keepalive_interval {
            self.standby.has_lost_idle_connection = true;
        }
        if self.has_connection() {
            self.handle_failure(Failure::Reconnect(DisconnectReason::Transport(cause)), now);
        }
        (self.must_close, self.standby.former_primary_address) = (false, None);
    }

    /// Whether the session waits for its next attempt or for a `Challenge`.
    pub fn is_connecting(&self) -> bool {
        matches!(self.state, State::BackingOff { .. } | State::AwaitingChallenge(_))
    }

    /// Replaces the current attempt, if there is one, by an earlier one to `address` that has opened after its timeout.
    /// Call it only while [`Self::is_connecting`].
    pub fn handle_late_connection(&mut self, address: String, now: Instant) {
        debug_assert!(self.is_connecting());
        self.addresses.replace_current(address);
        // The handshake then counts as the latency that the timeouts since its start have assumed.
        let timeout = self.detector.scale_timeout(self.config.options.connect_timeout);
        self.state = State::AwaitingChallenge(Timer { start: now.checked_sub(timeout / 2).unwrap_or(now), timeout });
    }

    /// Abandons a connection whose node has not answered in time. Pass all received frames to the session first.
    pub fn handle_timeout(&mut self, now: Instant) {
        if let Some(Timer { timeout, .. }) = self.find_failure_timer().filter(|timer| timer.deadline() <= now)
            && !self.report_silence()
        {
            // A stall says nothing about latency, since the node has answered pings.
            let pong_timeout = self.detector.scale_timeout(self.config.options.pong_timeout);
            match self.state {
                State::Established { .. } => self.detector.record_timeout(pong_timeout),
                // A replica has just answered that it lacks the others, so their silence is not a slow link.
                State::AwaitingChallenge(_) if self.leaderless_attempt_count > 0 || self.is_handshake_queued => {}
                State::AwaitingWelcome { leader_wait, .. } => self.detector.record_timeout(timeout - leader_wait),
                _ => self.detector.record_timeout(timeout),
            }
            self.replaced_attempt_count = self.replaced_attempt_count.and(Some(0));
            // After a change of network both connections are dead, and a takeover would cost another timeout.
            if self.standby.is_pong_overdue(pong_timeout / 2, now) {
                self.standby.handle_failure(&mut self.backoff, now);
            }
            self.handle_failure(Failure::Reconnect(DisconnectReason::Timeout { timeout }), now);
        }
    }

    /// Returns when [`Self::handle_timeout`] and [`Self::poll_action`] are due next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.find_primary_timeout().into_iter().chain(self.standby.poll_timeout(self.may_open_standby())).min()
    }

    fn find_primary_timeout(&self) -> Option<Instant> {
        let failure_at = self.find_failure_timer().map(|timer| timer.deadline());
        match self.state {
            State::BackingOff { .. } => self.find_connect_time(),
            State::Established { .. } => {
                let retry_times = [self.outbox.retry_at(), self.requests.find_retry_time()];
                [failure_at, self.compute_ping_time(), self.inbox.ack_at()]
                    .into_iter()
                    .chain(retry_times)
                    .flatten()
                    .min()
            }
            _ => failure_at,
        }
    }

    /// Returns what the transport must do next.
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        self.standby.extend_online_period(now);
        (self.standby.take_close_action())
            .or_else(|| self.poll_primary_action(now))
            .or_else(|| self.standby.poll_action(self.may_open_standby(), &mut self.backoff, now))
    }

    fn poll_primary_action(&mut self, now: Instant) -> Option<Action> {
        if std::mem::take(&mut self.must_close) {
            return self.swap_connections(now).or(Some(Action::Close));
        }
        if self.find_connect_time().is_some_and(|connect_at| connect_at <= now) {
            return self.start_connection(now);
        }
        match &mut self.state {
            State::AwaitingWelcome { login_frame, .. } => login_frame.take().map(Action::Transmit),
            State::Established { .. } => self.build_frame(now).map(Action::Transmit),
            _ => None,
        }
    }

    pub(super) fn leave_connection(&mut self, next_state: State) {
        self.must_close |= self.has_connection();
        self.standby.former_primary_address = None;
        if matches!(next_state, State::Offline | State::Stopped) {
            self.standby.close();
        }
        self.state = next_state;
        self.outbox.rewind();
        self.inbox.reset_connection();
        self.requests.reset_connection();
    }

    fn has_connection(&self) -> bool {
        matches!(self.state, State::AwaitingChallenge(_) | State::AwaitingWelcome { .. } | State::Established { .. })
    }

    fn find_connect_time(&self) -> Option<Instant> {
        let State::BackingOff { connect_at, idle_connect_at } = self.state else { return None };
        let is_idle = !self.has_waiting_work
            && self.completed_sequence() == self.last_sequence()
            && self.request_count() == 0
            && !self.inbox.has_unanswered_check();
        Some(if is_idle { idle_connect_at } else { connect_at })
    }

    pub(super) fn start_connection(&mut self, now: Instant) -> Option<Action> {
        let Some(address) = self.addresses.select_next(&self.config.addresses) else {
            self.handle_failure(StopReason::NoAddresses.into(), now);
            return None;
        };
        if self.standby_address() == Some(&address) {
            self.start_login(Authentication::Takeover, None, now);
            return Some(self.standby.promote());
        }
        let options = &self.config.options;
        let min_timeout = if self.is_failing_over { options.failover_connect_timeout } else { options.connect_timeout };
        let timeout = self.detector.scale_timeout(min_timeout);
        self.state = State::AwaitingChallenge(Timer { start: now, timeout });
        (self.parallel_attempt_delay_ms, self.is_parallel_attempt_due, self.is_handshake_queued) = (0, false, false);
        Some(Action::Connect(address))
    }

    fn find_failure_timer(&self) -> Option<Timer> {
        match self.state {
            State::AwaitingChallenge(timer) | State::AwaitingWelcome { timer, .. } => Some(timer),
            State::Established { .. } => {
                self.detector.find_failure_timer(&self.config.options, self.standby_address().is_some())
            }
            _ => None,
        }
    }

    fn compute_ping_time(&self) -> Option<Instant> {
        let options = &self.config.options;
        let keepalive_interval = match self.standby.allows_long_keepalive() {
            true => options.standby_keepalive_interval,
            false => options.keepalive_interval,
        };
        self.detector.compute_ping_time(options, keepalive_interval)
    }

    fn build_frame(&mut self, now: Instant) -> Option<Bytes> {
        let mut frame = FrameBuilder::default();
        // A ping precedes the sends of its frame, so that their processing does not delay the pong.
        if self.compute_ping_time().is_some_and(|ping_at| ping_at <= now) {
            self.detector.record_ping(now);
            frame.push(client_message::Kind::Ping(Ping {}));
        }
        self.requests.write_requests(&mut frame, now);
        self.outbox.write_sends(&mut frame, now);
        self.inbox.write_messages(&mut frame, &self.config.options, now);

        let is_owed_answer =
            self.outbox.has_unaccepted_transmissions() || self.requests.is_owed_answer() || self.inbox.is_owed_answer();
        self.detector.set_waiting(is_owed_answer || self.outbox.has_incomplete_transmissions(), is_owed_answer, now);
        frame.finish()
    }

    pub(super) fn handle_failure(&mut self, failure: Failure, now: Instant) {
        match failure {
            Failure::Stop(reason) => {
                self.leave_connection(State::Stopped);
                self.events.push_back(Event::Stopped(reason));
            }
            Failure::Reconnect(reason) => {
                if matches!(self.state, State::AwaitingWelcome { authentication: Authentication::Takeover, .. })
                    && !self.standby.is_open()
                {
                    self.standby.handle_failure(&mut self.backoff, now);
                } else if reason != DisconnectReason::Redirected {
                    self.prefer_standby();
                }
                // The first node that answers after an outage is rarely the right one, and one redirect ends the attempt.
                self.is_following_redirect = matches!(reason, DisconnectReason::Redirected)
                    && (!self.is_following_redirect || self.is_established());
                let connect_at = now + self.draw_reconnect_delay(&reason, now);
                self.is_failing_over |= self.is_established();
                if self.failure_count == 0 {
                    self.outage_start = now;
                }
                // The first failures are one round over the replicas, of which some may only be silent.
                let idle_delay = if self.failure_count > EXPECTED_FAILURE_COUNT && !self.is_following_redirect {
                    self.draw_idle_delay(&reason, now)
                } else {
                    Duration::ZERO
                };
                self.leave_connection(State::BackingOff {
                    connect_at,
                    idle_connect_at: connect_at.max(now + idle_delay),
                });
                self.redirect_count = self.redirect_count.saturating_add(1);
                self.failure_count = self.failure_count.saturating_add(1);
                let reason = self.select_reported_reason(reason);
                self.events.push_back(Event::Disconnected(reason));
            }
        }
    }

    /// While a shard has no leader, most of its replicas cannot be reached, and their errors would hide the cause.
    fn select_reported_reason(&mut self, reason: DisconnectReason) -> DisconnectReason {
        let is_leaderless = self.leaderless_attempt_count > 0;
        self.leaderless_attempt_count = match reason {
            // The replica that answered may be the first of one round and the last of the next.
            DisconnectReason::NoLeader => 2 * self.addresses.replicas().len() as u8,
            _ => self.leaderless_attempt_count.saturating_sub(1),
        };
        match reason {
            DisconnectReason::Transport(_) | DisconnectReason::Timeout { .. } if is_leaderless => {
                DisconnectReason::NoLeader
            }
            reason => reason,
        }
    }

    fn draw_reconnect_delay(&mut self, reason: &DisconnectReason, now: Instant) -> Duration {
        if matches!(self.state, State::Established { since, .. } if now >= since + STABLE_CONNECTION_DURATION) {
            self.failure_count = 0;
        }
        let retry_count = self.failure_count.saturating_sub(EXPECTED_FAILURE_COUNT);
        match (reason, &self.state) {
            (DisconnectReason::Refused(error), _) => self.backoff.draw_delay(retry_count, error.retry_after_ms),
            (DisconnectReason::Redirected | DisconnectReason::NoLeader | DisconnectReason::Timeout { .. }, _)
                if self.failure_count < EXPECTED_FAILURE_COUNT =>
            {
                Duration::ZERO
            }
            (DisconnectReason::Redirected, _) if self.is_following_redirect && !self.is_established() => {
                self.backoff.draw_delay(0, 0)
            }
            // The time for which the relay held the login was the backoff.
            (DisconnectReason::NoLeader, &State::AwaitingWelcome { timer, leader_wait, .. })
                if !leader_wait.is_zero() && now >= timer.start + leader_wait =>
            {
                self.backoff.draw_delay(0, 0)
            }
            (DisconnectReason::Transport(_) | DisconnectReason::Timeout { .. }, State::AwaitingChallenge(_))
                if self.addresses.find_untried_replica().is_some() =>
            {
                self.backoff.draw_delay(retry_count.min(MAX_ROUND_RETRY_COUNT), 0)
            }
            (DisconnectReason::Transport(_), State::AwaitingChallenge(timer)) => {
                let [attempt, outage] = [timer.start, self.outage_start].map(|at| now.saturating_duration_since(at));
                self.backoff.draw_unreachable_delay(retry_count, attempt, outage)
            }
            _ => self.backoff.draw_delay(retry_count, 0),
        }
    }

    /// Returns the reconnect delay of an idle device. Connections that fail within `connect_timeout` without reaching a
    /// relay share one delay among the known addresses. Otherwise each removed node would nearly double the outage.
    fn draw_idle_delay(&mut self, reason: &DisconnectReason, now: Instant) -> Duration {
        let options = &self.config.options;
        let attempt_count = match (reason, &self.state) {
            (DisconnectReason::Transport(_), State::AwaitingChallenge(timer))
                if now < timer.start + options.connect_timeout =>
            {
                (self.addresses.replicas().len() + self.config.addresses.len()).clamp(1, MAX_IDLE_ATTEMPT_COUNT)
            }
            _ => 1,
        };
        let outage = now.saturating_duration_since(self.outage_start).min(options.max_idle_backoff);
        self.backoff.draw_idle_delay(outage) / attempt_count as u32
    }

    /// Returns how long a replica without a leader may hold the next login. The first replicas that a device tries hold
    /// none, because one that is cut off from the others would keep it from those.
    fn draw_leader_wait(&mut self) -> Duration {
        match self.failure_count.checked_sub(EXPECTED_FAILURE_COUNT) {
            Some(retry_count) => {
                let wait = self.backoff.draw_delay(retry_count.saturating_add(LEADER_WAIT_RETRY_COUNT), 0);
                Duration::from_millis(wait.as_millis() as u64)
            }
            None => Duration::ZERO,
        }
    }

    fn dispatch_frame(&mut self, frame: Bytes, now: Instant) -> Result<(), Failure> {
        let frame = ServerFrame::decode(frame).map_err(ProtocolViolation::from)?;
        frame
            .messages
            .into_iter()
            .filter_map(|message| message.kind)
            .try_for_each(|kind| self.dispatch_message(kind, now))
    }

    fn dispatch_message(&mut self, kind: Kind, now: Instant) -> Result<(), Failure> {
        match (kind, &self.state) {
            (Kind::Redirect(redirect), _) => {
                self.addresses.prefer(redirect.addresses);
                if redirect.allows_standby {
                    self.prefer_standby();
                }
                Err(Failure::Reconnect(match redirect.is_leader_missing {
                    true => DisconnectReason::NoLeader,
                    false => DisconnectReason::Redirected,
                }))
            }
            (Kind::Error(error), _) if error.code().is_retryable() => {
                Err(Failure::Reconnect(DisconnectReason::Refused(error)))
            }
            // The node has been downgraded, or the device's index has another key. Only a signed login gets the verdict.
            (Kind::Error(error), State::AwaitingWelcome { authentication: Authentication::Token, .. })
                if error.code() == ErrorCode::Unauthenticated =>
            {
                self.discard_token();
                self.addresses.restart_at_current();
                Err(Failure::Reconnect(DisconnectReason::Redirected))
            }
            (Kind::Error(error), _) if self.login.as_ref().is_some_and(|login| login.is_rollback_proof(&error)) => {
                Err(StopReason::RolledBack { current_incarnation: error.current_incarnation }.into())
            }
            (Kind::Error(error), _) => Err(StopReason::Refused(error).into()),
            (Kind::Challenge(challenge), &State::AwaitingChallenge(timer)) => {
                self.record_handshake(timer, now);
                self.handle_challenge(&challenge, now)
            }
            (Kind::Challenge(challenge), State::AwaitingWelcome { authentication: Authentication::Token, .. }) => {
                if !challenge.is_token_refused {
                    return self.check_challenge(&challenge);
                }
                self.discard_token();
                self.inbox.reset_connection();
                self.handle_challenge(&challenge, now)
            }
            (Kind::Welcome(welcome), &State::AwaitingWelcome { authentication, .. }) => {
                if authentication == Authentication::Takeover {
                    self.standby.reset_backoff();
                }
                self.handle_welcome(welcome, now)
            }
            (
                Kind::StandbyReady(_),
                State::AwaitingWelcome {
                    authentication: Authentication::Takeover, leader_wait: Duration::ZERO, ..
                },
            ) => {
                self.await_welcome(TAKEOVER_LEADER_WAIT, None, Authentication::Takeover, now);
                Ok(())
            }
            // The relay wrote these before it received the takeover.
            (
                Kind::Pong(_) | Kind::TakeOver(_),
                State::AwaitingWelcome { authentication: Authentication::Takeover, .. },
            ) => Ok(()),
            (kind, &State::Established { epoch, .. }) => self.dispatch_established_message(kind, epoch, now),
            _ => Err(ProtocolViolation::UnexpectedMessage { name: "pre-login" }.into()),
        }
    }

    fn dispatch_established_message(&mut self, kind: Kind, epoch: u64, now: Instant) -> Result<(), Failure> {
        match kind {
            Kind::Pong(_) => self.detector.record_pong(now),
            _ => self.detector.record_progress(now),
        }
        let cluster_id = self.config.cluster_id;
        let event = match kind {
            Kind::Deliver(mut deliver) => {
                if let Some(position) = deliver.position.as_mut().filter(|position| position.branch_id == 0) {
                    let welcome_position = self.login.as_ref().and_then(|login| login.position);
                    position.branch_id = welcome_position.unwrap_or_default().branch_id;
                }
                self.inbox.handle_deliver(deliver, cluster_id, epoch)?
            }
            Kind::CaughtUp(caught_up) => Some(self.inbox.handle_caught_up(caught_up, cluster_id, epoch)?),
            Kind::ResyncRequired(resync) => Some(self.inbox.handle_resync(resync)?),
            Kind::SendAck(ack) => self.outbox.handle_send_ack(ack, &mut self.events).map(|()| None)?,
            Kind::Retransmit(retransmit) => {
                self.outbox.handle_retransmit(&retransmit, &mut self.backoff, now);
                retransmit.refusal.map(Event::SendDeferred)
            }
            Kind::Response(response) => {
                self.standby.handle_response(&response);
                self.requests.handle_response(response, &mut self.backoff, now, &mut self.events);
                None
            }
            Kind::DeviceListChanged(change) => Some(Event::DeviceListChanged { version: change.version }),
            Kind::GroupHeadChanged(change) => Some(Event::GroupHeadChanged(Box::new(change))),
            Kind::Signal(signal) => Some(Event::Signal(Box::new(signal))),
            Kind::Pong(pong) => {
                self.relay_time = Some((pong.relay_time_ms, now));
                None
            }
            Kind::Move(request) => {
                self.handle_move(request.addresses, now);
                None
            }
            Kind::StandbyReady(_) | Kind::TakeOver(_) => {
                return Err(ProtocolViolation::UnexpectedMessage { name: "standby" }.into());
            }
            Kind::Challenge(_) | Kind::Welcome(_) | Kind::Redirect(_) | Kind::Error(_) => {
                return Err(ProtocolViolation::UnexpectedMessage { name: "login" }.into());
            }
        };
        self.events.extend(event);
        Ok(())
    }

    pub(super) fn check_challenge(&self, challenge: &Challenge) -> Result<(), Failure> {
        let cluster_id = self.config.cluster_id;
        let (min_version, max_version) = (challenge.min_protocol_version, challenge.max_protocol_version);
        if challenge.cluster_id != cluster_id.0[..] {
            return Err(StopReason::WrongCluster { expected: cluster_id }.into());
        }
        if !(min_version..=max_version).contains(&PROTOCOL_VERSION) {
            return Err(StopReason::UnsupportedVersion { min_version, max_version }.into());
        }
        Ok(())
    }

    fn handle_challenge(&mut self, challenge: &Challenge, now: Instant) -> Result<(), Failure> {
        self.check_challenge(challenge)?;
        self.challenge_time_ms = challenge.relay_time_ms;
        if self.login.is_some() {
            self.start_login(Authentication::Signature, Some(challenge), now);
        } else {
            self.relay_time = Some((challenge.relay_time_ms, now));
            self.enter_established_state(0, now);
        }
        Ok(())
    }

    fn record_handshake(&mut self, timer: Timer, now: Instant) {
        if !self.is_handshake_queued {
            self.detector.record_handshake(timer, now);
            let handshake_ms = now.saturating_duration_since(timer.start).as_millis();
            self.inbox.handshake_ms = handshake_ms.try_into().unwrap_or(u16::MAX);
        }
    }

    /// Returns the token of the current address. A sign-up needs the time in the `Challenge`, and so uses none.
    fn find_token(&self) -> Option<&[u8]> {
        let token = self.login.as_ref().filter(|login| login.sign_up.is_none())?.token.as_ref()?;
        (self.addresses.current() == Some(&token.address)).then_some(&token.token)
    }

    fn discard_token(&mut self) {
        self.login.iter_mut().for_each(|login| login.token = None);
    }

    /// Only [`Authentication::Signature`] has a `challenge`.
    fn start_login(&mut self, authentication: Authentication, challenge: Option<&Challenge>, now: Instant) {
        let is_takeover = authentication == Authentication::Takeover;
        let leader_wait = if is_takeover { TAKEOVER_LEADER_WAIT } else { self.draw_leader_wait() };
        let token = self.find_token().filter(|_| authentication == Authentication::Token).map(Bytes::copy_from_slice);
        let login = self.login.as_ref().expect("only a session with credentials logs in");
        let login_frame = FrameBuilder::encode_message(client_message::Kind::Login(Login {
            token: token.unwrap_or_default(),
            incarnation: login.incarnation,
            replaced_incarnation: login.replaced_incarnation,
            position: login.position,
            redirect_count: self.redirect_count,
            is_peek_only: login.is_peek_only,
            accepts_partial_acks: true,
            leader_wait_ms: leader_wait.as_millis().try_into().unwrap_or(u32::MAX),
            sign_up: login.sign_up.as_deref().cloned(),
            subscribe: self.inbox.start_subscription(&self.config.options, now),
            opens_standby: self.needs_standby()
                && !self.standby.was_online_briefly
                && !(is_takeover && self.standby.former_primary_address.is_some()),
            accepts_moves: self.needs_standby(),
            ..login.build_identification(self.config.cluster_id, challenge)
        }));
        // The timeout of a takeover covers that wait only once the relay has reported it.
        self.await_welcome(if is_takeover { Duration::ZERO } else { leader_wait }, login_frame, authentication, now);
    }

    fn await_welcome(
        &mut self,
        leader_wait: Duration,
        login_frame: Option<Bytes>,
        authentication: Authentication,
        now: Instant,
    ) {
        let timeout = leader_wait + self.detector.scale_timeout(self.config.options.login_timeout);
        let timer = Timer { start: now, timeout };
        self.state = State::AwaitingWelcome { leader_wait, timer, login_frame, authentication };
    }

    fn handle_welcome(&mut self, mut welcome: Welcome, now: Instant) -> Result<(), Failure> {
        if welcome.send_window == 0 {
            return Err(StopReason::UnsupportedRelease.into());
        }
        let epoch = welcome.epoch;
        self.relay_time = Some((welcome.relay_time_ms, now));
        self.addresses.handle_welcome(&welcome.replica_addresses);
        if let Some(login) = &mut self.login {
            if *login.epoch.get_or_insert(epoch) != epoch {
                let replaced_incarnations = welcome.replaced_incarnations;
                return Err(StopReason::EpochChanged { epoch, replaced_incarnations }.into());
            }
            // The position is from the replaced incarnation, and the new one has nothing to lose yet.
            welcome.is_rolled_back &= std::mem::take(&mut login.replaced_incarnation) == 0;
            login.sign_up = None;
            login.position = welcome.position;
            let token = std::mem::take(&mut welcome.login_token);
            if let Some(address) = self.addresses.current().filter(|_| !token.is_empty()) {
                login.token = Some(Arc::new(LoginToken { address: address.to_owned(), token: token.to_vec() }));
            }
        }
        let send_state = welcome.send_state.take().unwrap_or_default();
        if welcome.is_rolled_back || send_state.accepted_sequence < self.outbox.accepted_sequence() {
            let current_incarnation = self.login.as_ref().map_or(0, |login| login.incarnation);
            return Err(StopReason::RolledBack { current_incarnation }.into());
        }
        self.outbox.set_send_window(welcome.send_window);
        self.inbox.ack_interval_ms = welcome.ack_interval_ms.try_into().unwrap_or(u16::MAX);
        self.requests.accepts_batches = welcome.accepts_request_batches;
        // A clone never sees `LoggedIn`, which nevertheless precedes the completions.
        let event_index = self.events.len();
        self.outbox.handle_send_ack(send_state, &mut self.events)?;
        if self.needs_standby() {
            self.standby.start_online_period(&mut self.backoff, now);
        }
        self.standby.handle_offer(&welcome, &self.config.options, now);
        self.events.insert(event_index, Event::LoggedIn(Box::new(welcome)));
        self.enter_established_state(epoch, now);
        Ok(())
    }

    fn enter_established_state(&mut self, epoch: u64, now: Instant) {
        (self.redirect_count, self.is_failing_over, self.leaderless_attempt_count) = (0, false, 0);
        self.replaced_attempt_count = None;
        self.detector.reset_connection(now);
        self.state = State::Established { since: now, epoch };
    }
}

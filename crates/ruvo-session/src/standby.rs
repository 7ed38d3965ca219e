//! The standby connection: an authenticated, idle connection to a second replica, which replaces a failed primary
//! connection without a handshake. See `journal/standby-connections.md`.
//!
//! It costs as much as the primary connection. So a device that push can wake has none, and one whose last online period
//! (from its first login to [`crate::Session::disconnect`]) was short opens it only once the current one has lasted.

use bytes::Bytes;
use rand::RngExt;
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{self, Login, Ping, Response, Welcome, response};
use web_time::{Duration, Instant};

use crate::addresses::MAX_REPLICA_COUNT;
use crate::frame::FrameBuilder;
use crate::timing::Backoff;
use crate::{Action, SessionOptions};

/// The failure timeout of the handshake with the login, and of a ping. Nothing waits for either.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds `StandbyOffer.delay_ms`.
const MAX_OFFER_DELAY: Duration = Duration::from_secs(600);
/// The longest delay after the first failure. It spreads the logins that follow the crash of a standby's node.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(30);
/// That delay quadruples this many times, to 32 minutes, at which retries cost about one packet per minute.
const MAX_RETRY_EXPONENT: u32 = 3;
/// An online period below this is short. After one, the connection opens after one to two times this duration.
const MIN_LONG_PERIOD: Duration = Duration::from_secs(60);

/// The state of the standby connection, and when and where the next one opens.
pub(crate) struct Standby {
    pub is_enabled: bool,
    state: State,
    /// Whether the connection takes over as soon as it is ready.
    is_moving: bool,
    /// Whether the transport has a standby connection that the session has abandoned.
    must_close: bool,
    /// The address of the primary connection that a move has just ended, and that the transport still has.
    pub former_primary_address: Option<String>,
    /// In order of preference. Unless the state is `Closed`, the first is that of the connection.
    addresses: Vec<String>,
    primary_node_id: u32,
    /// Whether the primary connection has logged in or fallen silent since the standby's node was told `primary_node_id`.
    pub must_report_primary: bool,
    /// The earliest time to connect by the last offer, by the backoff, and after a short online period.
    offered_at: Instant,
    retry_at: Instant,
    deferred_until: Instant,
    /// The failures since a standby connection last answered a ping or took over. Behind a proxy whose idle timeout is
    /// below `standby_keepalive_interval`, it only grows, so the device mostly has one connection with frequent pings.
    failure_count: u32,
    /// Whether the last online period was short, and the current one has not lasted `MIN_LONG_PERIOD` yet.
    pub was_online_briefly: bool,
    /// The start of the current online period, if there is one, and whether that is still short.
    online_period: Option<(Instant, bool)>,
    /// As in the last `StandbyOffer`. A response to `push_token_request` changes the second.
    is_push_enabled: bool,
    is_woken_by_push: bool,
    /// The ID of the latest `SetPushToken`, and whether it has a token.
    pub push_token_request: Option<(u64, bool)>,
    /// Whether a primary connection was closed after more silence than `keepalive_interval`, as a proxy does.
    pub has_lost_idle_connection: bool,
}

enum State {
    Closed,
    AwaitingChallenge {
        deadline: Instant,
    },
    /// `login_frame` is present until it is transmitted.
    LoggingIn {
        deadline: Instant,
        login_frame: Option<Bytes>,
    },
    /// It was the primary connection, whose remaining messages precede `StandbyReady`.
    Demoting {
        deadline: Instant,
    },
    Ready {
        ping_at: Instant,
    },
    AwaitingPong {
        deadline: Instant,
    },
}

impl Standby {
    pub fn new(now: Instant) -> Self {
        Self {
            is_enabled: true,
            state: State::Closed,
            is_moving: false,
            must_close: false,
            former_primary_address: None,
            addresses: Vec::new(),
            primary_node_id: 0,
            must_report_primary: false,
            offered_at: now,
            retry_at: now,
            deferred_until: now,
            failure_count: 0,
            was_online_briefly: false,
            online_period: None,
            is_push_enabled: false,
            is_woken_by_push: false,
            push_token_request: None,
            has_lost_idle_connection: false,
        }
    }

    /// Records a login. It does nothing during an online period.
    pub fn start_online_period(&mut self, backoff: &mut Backoff, now: Instant) {
        if self.online_period.is_none() {
            let delay_factor = if self.was_online_briefly { backoff.rng.random_range(1.0..2.0) } else { 0.0 };
            (self.online_period, self.deferred_until) =
                (Some((now, true)), now + MIN_LONG_PERIOD.mul_f64(delay_factor));
        }
    }

    pub fn extend_online_period(&mut self, now: Instant) {
        if let Some((start, is_short @ true)) = &mut self.online_period
            && now >= *start + MIN_LONG_PERIOD
        {
            (*is_short, self.was_online_briefly) = (false, false);
        }
    }

    pub fn end_online_period(&mut self) {
        (self.was_online_briefly, self.online_period) = (self.is_online_period_short(), None);
    }

    /// Whether the current online period is short or, without one, the last.
    pub fn is_online_period_short(&self) -> bool {
        self.online_period.map_or(self.was_online_briefly, |(_, is_short)| is_short)
    }

    /// Whether something other than its own pings takes the device off a silent node.
    pub fn allows_long_keepalive(&self) -> bool {
        self.find_ready_address().is_some() || (self.is_woken_by_push && !self.has_lost_idle_connection)
    }

    /// Closes the connection if `response` confirms a push token. After a token's removal, the next login gets an offer.
    pub fn handle_response(&mut self, response: &Response) {
        if let Some((request_id, has_token)) = self.push_token_request
            && request_id == response.request_id
            && !matches!(response.kind, Some(response::Kind::Error(_)))
        {
            self.is_woken_by_push = has_token && self.is_push_enabled;
            if self.is_woken_by_push && !self.is_moving {
                self.replace_addresses(Vec::new());
            }
        }
    }

    pub fn is_open(&self) -> bool {
        !matches!(self.state, State::Closed)
    }

    pub fn is_awaiting_challenge(&self) -> bool {
        matches!(self.state, State::AwaitingChallenge { .. })
    }

    pub fn is_demoting(&self) -> bool {
        matches!(self.state, State::Demoting { .. })
    }

    pub fn is_woken_by_push(&self) -> bool {
        self.is_woken_by_push
    }

    /// Whether a connection is offered, and has neither become ready nor failed.
    pub fn is_pending(&self) -> bool {
        !self.addresses.is_empty() && self.failure_count == 0 && self.find_ready_address().is_none()
    }

    pub fn skip_offer_delay(&mut self, now: Instant) {
        (self.offered_at, self.deferred_until) = (now, now);
    }

    pub fn primary_node_id(&self) -> u32 {
        self.primary_node_id
    }

    /// Returns the address of the connection if it can take over.
    pub fn find_ready_address(&self) -> Option<&String> {
        self.addresses.first().filter(|_| matches!(self.state, State::Ready { .. } | State::AwaitingPong { .. }))
    }

    /// Adopts the offer in the primary connection's `welcome`. A connection to one of its replicas stays open.
    pub fn handle_offer(&mut self, welcome: &Welcome, options: &SessionOptions, now: Instant) {
        let offer = welcome.standby_offer.clone().unwrap_or_default();
        let indexes = offer.replica_indexes.iter().take(MAX_REPLICA_COUNT);
        self.replace_addresses(
            indexes.filter_map(|&index| welcome.replica_addresses.get(index as usize).cloned()).collect(),
        );
        (self.primary_node_id, self.must_report_primary, self.is_moving) = (offer.node_id, true, false);
        (self.is_push_enabled, self.is_woken_by_push) = (offer.is_push_enabled, offer.is_woken_by_push);
        let delay = Duration::from_millis(offer.delay_ms.into()).min(MAX_OFFER_DELAY);
        self.offered_at = now + delay + options.standby_delay.unwrap_or_default();
    }

    /// Makes a connection to one of `addresses` take over once it is ready, and opens it at once if there is none.
    pub fn start_move(&mut self, addresses: Vec<String>, now: Instant) {
        let other_addresses = Vec::from_iter(self.addresses.iter().filter(|it| !addresses.contains(it)).cloned());
        self.replace_addresses(addresses);
        self.addresses.extend(other_addresses);
        self.addresses.truncate(MAX_REPLICA_COUNT);
        (self.is_moving, self.offered_at, self.retry_at, self.deferred_until) = (true, now, now, now);
    }

    /// Whether the connection is ready for the takeover that a `Move` has asked for.
    pub fn is_move_due(&self) -> bool {
        self.is_moving && self.find_ready_address().is_some()
    }

    /// Closes the connection unless its address is among `addresses`.
    fn replace_addresses(&mut self, mut addresses: Vec<String>) {
        if self.is_open() {
            match addresses.iter().position(|address| *address == self.addresses[0]) {
                Some(index) => addresses.swap(0, index),
                None => self.close(),
            }
        }
        self.addresses = addresses;
    }

    /// Answers the challenge with `login`, which has the device's identity and signature.
    pub fn start_login(&mut self, login: Login) {
        let State::AwaitingChallenge { deadline } = self.state else { return };
        let standby = Some(self.build_report());
        let login = Login { standby, is_peek_only: true, redirect_count: 1, ..login };
        self.state = State::LoggingIn { deadline, login_frame: FrameBuilder::encode_message(Kind::Login(login)) };
    }

    pub fn handle_ready(&mut self, options: &SessionOptions, now: Instant) {
        if matches!(self.state, State::LoggingIn { .. } | State::Demoting { .. }) {
            self.state = State::Ready { ping_at: now + options.standby_keepalive_interval };
        }
    }

    pub fn handle_pong(&mut self, options: &SessionOptions, now: Instant) {
        if matches!(self.state, State::AwaitingPong { .. }) {
            self.state = State::Ready { ping_at: now + options.standby_keepalive_interval };
            self.reset_backoff();
        }
    }

    /// Makes a ping due at `now`, unless one is outstanding.
    pub fn request_probe(&mut self, now: Instant) {
        if let State::Ready { ping_at } = &mut self.state {
            *ping_at = now;
        }
    }

    /// Whether a ping has been unanswered for `timeout`.
    pub fn is_pong_overdue(&self, timeout: Duration, now: Instant) -> bool {
        matches!(self.state, State::AwaitingPong { deadline } if deadline + timeout <= now + ANSWER_TIMEOUT)
    }

    pub fn reset_backoff(&mut self) {
        self.failure_count = 0;
    }

    /// Closes the connection, and tries the next address after a backoff.
    pub fn handle_failure(&mut self, backoff: &mut Backoff, now: Instant) {
        self.close();
        let shift = self.addresses.len().min(1);
        self.addresses.rotate_left(shift);
        let max_delay = FIRST_RETRY_DELAY * 4_u32.pow(self.failure_count);
        self.retry_at = now + max_delay.mul_f64(backoff.rng.random_range(0.1..1.0));
        self.failure_count = (self.failure_count + 1).min(MAX_RETRY_EXPONENT);
    }

    /// Like [`Self::handle_failure`], with the longest backoff: a node at its limit of connections tends to stay there.
    pub fn handle_overload(&mut self, backoff: &mut Backoff, now: Instant) {
        self.failure_count = MAX_RETRY_EXPONENT;
        self.handle_failure(backoff, now);
    }

    /// Like [`Self::handle_failure`], and replaces the addresses.
    pub fn handle_redirect(&mut self, addresses: impl Iterator<Item = String>, backoff: &mut Backoff, now: Instant) {
        self.handle_failure(backoff, now);
        self.addresses = addresses.take(MAX_REPLICA_COUNT).collect();
    }

    pub fn close(&mut self) {
        self.must_close |= self.is_open();
        (self.state, self.is_moving) = (State::Closed, false);
    }

    /// Gives up the connection, which becomes the primary one.
    pub fn promote(&mut self) -> Action {
        self.state = State::Closed;
        Action::PromoteStandby
    }

    /// Adopts the former primary connection to `address`, after [`Self::promote`].
    pub fn start_demotion(&mut self, address: String, now: Instant) -> Action {
        self.addresses.retain(|other| *other != address);
        self.addresses.insert(0, address);
        self.state = State::Demoting { deadline: now + ANSWER_TIMEOUT };
        (self.is_moving, self.must_report_primary) = (false, true);
        Action::SwapConnections
    }

    pub fn take_close_action(&mut self) -> Option<Action> {
        std::mem::take(&mut self.must_close).then_some(Action::CloseStandby)
    }

    /// Returns when [`Self::poll_action`] is due next. A connection opens only if `may_open`.
    pub fn poll_timeout(&self, may_open: bool) -> Option<Instant> {
        match self.state {
            State::Closed => (may_open && !self.addresses.is_empty())
                .then(|| self.offered_at.max(self.retry_at).max(self.deferred_until)),
            State::Ready { ping_at } => Some(ping_at),
            State::AwaitingChallenge { deadline }
            | State::LoggingIn { deadline, .. }
            | State::Demoting { deadline }
            | State::AwaitingPong { deadline } => Some(deadline),
        }
    }

    pub fn poll_action(&mut self, may_open: bool, backoff: &mut Backoff, now: Instant) -> Option<Action> {
        let is_due = self.poll_timeout(may_open)? <= now;
        let frame = match &mut self.state {
            State::Closed if is_due => {
                self.state = State::AwaitingChallenge { deadline: now + ANSWER_TIMEOUT };
                return Some(Action::ConnectStandby(self.addresses[0].clone()));
            }
            State::Ready { .. } if is_due => {
                self.state = State::AwaitingPong { deadline: now + ANSWER_TIMEOUT };
                FrameBuilder::encode_message(Kind::Ping(Ping {}))
            }
            _ if is_due => {
                self.handle_failure(backoff, now);
                return self.take_close_action();
            }
            State::LoggingIn { login_frame, .. } => login_frame.take(),
            State::Demoting { .. } | State::Ready { .. } | State::AwaitingPong { .. } if self.must_report_primary => {
                FrameBuilder::encode_message(Kind::Standby(self.build_report()))
            }
            _ => None,
        };
        frame.map(Action::TransmitStandby)
    }

    fn build_report(&mut self) -> wire::Standby {
        self.must_report_primary = false;
        wire::Standby { primary_node_id: self.primary_node_id }
    }
}

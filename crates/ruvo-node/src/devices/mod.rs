//! Everything that concerns a device's connection: its login, sends, requests, deliveries and redirects.

mod account_events;
mod activity_queue;
mod admission;
mod backlog_pacer;
mod capacity;
mod catch_up;
mod connection;
mod connection_table;
mod decoded_frame;
mod delivery;
mod group_requests;
mod handovers;
mod held_logins;
mod login;
mod login_tokens;
mod migration;
mod object_requests;
mod push;
mod rate_limits;
mod recipient_lists;
mod redirects;
mod registry;
mod request_batches;
mod request_logins;
mod requests;
mod retirements;
mod send_queue;
mod sends;
mod shedding;
mod shutdown;
mod signals;
mod standby_offers;
mod standbys;
mod takeovers;
mod timeouts;
mod traces;
mod unconfirmed_trims;
mod unresponsive_shards;

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use rand::RngExt;

use self::admission::Admission;
use self::catch_up::CatchUpQueue;
use self::connection::Connections;
pub use self::decoded_frame::DecodedFrame;
use self::handovers::Handover;
use self::held_logins::HeldLogins;
use self::login_tokens::LoginTokens;
use self::object_requests::ObjectStore;
pub use self::object_requests::UnusedChunkHandler;
use self::push::DeferredWakeUps;
use self::rate_limits::RateLimiter;
use self::registry::Registry;
use self::request_logins::RequestLogins;
use self::requests::Requests;
use self::retirements::Retirement;
use self::send_queue::SendQueue;
use self::shedding::Shedding;
use self::shutdown::Drain;
use self::signals::RetainedSignals;
use self::standbys::Standbys;
use self::takeovers::Takeovers;
use self::timeouts::Sweep;
use self::traces::Traces;
pub use self::traces::{EnvelopeState, SendStage, TraceEntry, TraceEvent};
use self::unconfirmed_trims::UnconfirmedTrims;
use crate::context::Context;
use crate::control::Control;
use crate::effect::ConnectionId;
use crate::routing::{RouteKey, Routes, RoutingView};
use crate::shards::{Shards, ShardsView};

pub struct Devices {
    connections: Connections,
    registry: Registry,
    retirements: VecDeque<Retirement>,
    standbys: Standbys,
    takeovers: Takeovers,
    request_logins: RequestLogins,
    login_tokens: LoginTokens,
    /// Empty outside the handling of a split's events.
    handovers: Vec<Handover>,
    login_deadlines: VecDeque<(Instant, ConnectionId)>,
    /// The leading entries of `login_deadlines` that are no candidates for an eviction.
    examined_deadline_count: usize,
    /// Logins whose read-index check is complete.
    checked_logins: VecDeque<ConnectionId>,
    /// The connections whose logins wait for a leader.
    held_logins: HeldLogins,
    takeover_checks: held_logins::TakeoverChecks,
    admission: Admission,
    send_queue: SendQueue,
    /// Connections that have had unaccepted sends since the last tick.
    sending_connections: Vec<ConnectionId>,
    /// Connections whose last `SendAck` could not hold all results.
    deferred_result_ids: BTreeSet<ConnectionId>,
    requests: Requests,
    object_store: Option<ObjectStore>,
    catch_up: CatchUpQueue,
    unconfirmed_trims: UnconfirmedTrims,
    sweep: Sweep,
    rate_limiter: RateLimiter,
    deferred_wake_ups: DeferredWakeUps,
    retained_signals: RetainedSignals,
    traces: Traces,
    is_shutting_down: bool,
    drain: Option<Drain>,
    shedding: Shedding,
}

/// The operations on [`Devices`] that need the lower layers.
pub struct DevicesView<'a> {
    state: &'a mut Devices,
    control: &'a Control,
    shards: &'a mut Shards,
    routes: &'a mut Routes,
    context: &'a mut Context,
}

impl Devices {
    pub fn new(context: &mut Context) -> Self {
        let now = context.now.instant;
        Self {
            connections: Connections::default(),
            registry: Registry::default(),
            retirements: VecDeque::new(),
            standbys: Standbys::new(context.options.connection_weight, now),
            takeovers: Takeovers::default(),
            request_logins: RequestLogins::default(),
            login_tokens: LoginTokens::new(&context.rng),
            handovers: Vec::new(),
            login_deadlines: VecDeque::new(),
            examined_deadline_count: 0,
            checked_logins: VecDeque::new(),
            held_logins: HeldLogins::new(),
            takeover_checks: held_logins::TakeoverChecks::new(),
            admission: Admission::new(context.options.send_burst_count, now),
            send_queue: SendQueue::new(context.options.max_queued_send_bytes),
            sending_connections: Vec::new(),
            deferred_result_ids: BTreeSet::new(),
            requests: Requests::new(context.rng.random()),
            object_store: None,
            catch_up: CatchUpQueue::new(now),
            unconfirmed_trims: UnconfirmedTrims::default(),
            sweep: Sweep::new(now),
            rate_limiter: RateLimiter::new(context.options.rate_limits, now),
            deferred_wake_ups: DeferredWakeUps::new(),
            retained_signals: RetainedSignals::default(),
            traces: Traces::new(),
            is_shutting_down: false,
            drain: None,
            shedding: Shedding::default(),
        }
    }

    pub fn as_view<'a>(
        &'a mut self,
        control: &'a Control,
        shards: &'a mut Shards,
        routes: &'a mut Routes,
        context: &'a mut Context,
    ) -> DevicesView<'a> {
        DevicesView { state: self, control, shards, routes, context }
    }

    /// Without the standby connections.
    pub fn connection_count(&self) -> usize {
        self.connections.by_id.len() - self.standby_connection_count()
    }

    /// Whether the next round has work without any input.
    pub fn has_work(&self) -> bool {
        self.connections.has_scheduled_writes()
            || !self.checked_logins.is_empty()
            || !self.retirements.is_empty()
            || !self.registry.divisions.is_empty()
            || self.sweep.has_work()
            || self.unconfirmed_trims.has_repetitions()
    }

    /// Returns when a round must start the next page of a catch-up.
    pub fn find_page_deadline(&self, now: Instant) -> Option<Instant> {
        self.catch_up.find_page_deadline(now)
    }
}

impl DevicesView<'_> {
    /// Repeats the requests, sends and trims that the shard with `key` may have lost.
    pub fn repeat_unanswered_commands(&mut self, key: RouteKey) {
        self.retransmit_requests(key);
        let replica = self.shards.list_replicas().find(|(_, replica)| replica.get_route_key() == key);
        let Some((shard_id, replica)) = replica else { return };
        self.state.unconfirmed_trims.repeat_range(replica.shard().range());
        for connection_id in self.state.sending_connections.clone() {
            if self.state.connections.get_session(connection_id).is_some_and(|session| session.shard_id == shard_id) {
                self.abandon_unaccepted_sends(connection_id, None);
            }
        }
    }

    fn shards(&mut self) -> ShardsView<'_> {
        self.shards.as_view(self.routes, self.context)
    }

    fn routing(&mut self) -> RoutingView<'_> {
        self.routes.as_view(self.context)
    }
}

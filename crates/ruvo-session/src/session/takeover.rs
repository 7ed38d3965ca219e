//! The transport's side of the standby connection, and its takeover of the primary one.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::server_message::Kind;
use ruvo_protocol::wire::{ErrorCode, ServerFrame};
use web_time::Instant;

use super::Session;
use crate::addresses::MAX_REPLICA_COUNT;
use crate::event::Failure;
use crate::{Action, DisconnectReason};

impl Session {
    /// Sets whether the session opens a standby connection while it is subscribed, as it does by default. A session
    /// that ends after one call needs none.
    pub fn set_standby_enabled(&mut self, is_enabled: bool) {
        self.standby.is_enabled = is_enabled;
        if !is_enabled {
            self.standby.close();
        }
    }

    /// The address of the standby connection, if it is ready to take over.
    pub fn standby_address(&self) -> Option<&str> {
        self.standby.find_ready_address().map(String::as_str)
    }

    /// Opens the offered standby connection without its delay. It is for a load generator that limits the rate itself.
    pub fn skip_standby_delay(&mut self, now: Instant) {
        self.standby.skip_offer_delay(now);
    }

    /// Whether the first attempt to open a standby connection has yet to end.
    pub fn is_standby_pending(&self) -> bool {
        self.may_open_standby() && self.standby.is_pending()
    }

    /// Handles one binary WebSocket message of the standby connection.
    pub fn handle_standby_frame(&mut self, frame: Bytes, now: Instant) {
        let Ok(frame) = ServerFrame::decode(frame) else { return self.handle_standby_lost(now) };
        for kind in frame.messages.into_iter().filter_map(|message| message.kind) {
            if self.standby.is_open() {
                self.dispatch_standby_message(kind, now);
            }
        }
        self.complete_due_move(now);
    }

    /// Handles the end of the standby connection, or the failure to open it.
    pub fn handle_standby_lost(&mut self, now: Instant) {
        if self.standby.is_open() {
            self.standby.handle_failure(&mut self.backoff, now);
        }
    }

    pub(super) fn needs_standby(&self) -> bool {
        self.standby.is_enabled && self.inbox.is_enabled && self.config.options.standby_delay.is_some()
    }

    pub(super) fn may_open_standby(&self) -> bool {
        self.is_established() && self.needs_standby()
    }

    /// Makes the next attempt a takeover, if the standby connection is ready.
    pub(super) fn prefer_standby(&mut self) {
        if let Some(address) = self.standby.find_ready_address() {
            self.addresses.prefer(vec![address.clone()]);
        }
    }

    pub(super) fn handle_move(&mut self, mut addresses: Vec<String>, now: Instant) {
        addresses.truncate(MAX_REPLICA_COUNT);
        addresses.retain(|address| Some(address.as_str()) != self.addresses.current());
        if self.needs_standby() && !addresses.is_empty() {
            self.standby.start_move(addresses, now);
        }
    }

    /// Call it after a whole frame, whose later messages still belong to the present primary connection.
    pub(super) fn complete_due_move(&mut self, now: Instant) {
        if self.is_established() && self.standby.is_move_due() {
            // Closing the connection discards a request that has not left yet, and which the new connection repeats.
            let keeps_connection = !self.standby.is_woken_by_push() && !self.has_transmitted_request();
            let address = self.addresses.current().filter(|_| keeps_connection).map(str::to_owned);
            self.start_takeover(now);
            self.standby.former_primary_address = address;
        }
    }

    /// Starts the takeover of a move, and keeps the primary connection as the standby one. The device thus stays protected
    /// against a silent node, and neither the move nor its return needs a handshake.
    pub(super) fn swap_connections(&mut self, now: Instant) -> Option<Action> {
        let is_takeover_next =
            self.standby.find_ready_address().is_some_and(|it| self.addresses.find_untried_replica() == Some(it));
        if is_takeover_next && self.standby.former_primary_address.is_some() {
            self.start_connection(now);
        }
        let address = self.standby.former_primary_address.take().filter(|_| is_takeover_next)?;
        Some(self.standby.start_demotion(address, now))
    }

    /// Asks the standby's node for an early `TakeOver` instead of abandoning the primary connection, whose ping has timed out.
    /// Returns whether it has.
    pub(super) fn report_silence(&mut self) -> bool {
        let is_due =
            self.detector.may_be_congested() && !self.detector.has_reported_silence && self.standby_address().is_some();
        if is_due {
            (self.detector.has_reported_silence, self.standby.must_report_primary) = (true, true);
        }
        is_due
    }

    fn start_takeover(&mut self, now: Instant) {
        self.prefer_standby();
        self.failure_count = 0;
        self.handle_failure(Failure::Reconnect(DisconnectReason::Redirected), now);
    }

    fn dispatch_standby_message(&mut self, kind: Kind, now: Instant) {
        match (kind, &self.login) {
            (Kind::Challenge(challenge), Some(login))
                if self.standby.is_awaiting_challenge() && self.check_challenge(&challenge).is_ok() =>
            {
                self.standby.start_login(login.build_identification(self.config.cluster_id, Some(&challenge)));
            }
            (Kind::StandbyReady(_), _) => self.standby.handle_ready(&self.config.options, now),
            (Kind::Pong(_), _) => self.standby.handle_pong(&self.config.options, now),
            (Kind::TakeOver(take_over), _) => {
                let is_current = self.is_established() && take_over.primary_node_id == self.standby.primary_node_id();
                if is_current && self.standby_address().is_some() {
                    self.start_takeover(now);
                }
            }
            (Kind::Redirect(redirect), _) => {
                let is_other_node = |address: &String| Some(address.as_str()) != self.addresses.current();
                let addresses = redirect.addresses.into_iter().filter(is_other_node);
                self.standby.handle_redirect(addresses, &mut self.backoff, now);
            }
            (Kind::Error(error), _) if error.code() == ErrorCode::Overloaded => {
                self.standby.handle_overload(&mut self.backoff, now);
            }
            (kind, _) if self.standby.is_demoting() && !matches!(kind, Kind::Error(_)) => {}
            // Only the primary connection stops the session.
            _ => self.handle_standby_lost(now),
        }
    }
}

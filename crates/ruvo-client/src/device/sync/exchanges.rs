//! Schedules sync requests, and limits how often a device is asked.

use ruvo_protocol::DeviceAddress;

use super::{HistorySync, RETRY_INTERVAL_MS, advance_sync_clock};
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::compute_past_time;
use crate::store::tables::sync_peers::{Peer, Peers, RequestState};

/// The least time between a request and another one that an undecryptable sync message causes. It keeps two devices
/// that cannot decrypt each other's messages from flooding each other. The next periodic review repeats it otherwise.
const MIN_REPAIR_INTERVAL_MS: u64 = 60_000;

impl HistorySync {
    /// Asks those of `devices` that were not asked recently and after `opened_at`.
    pub(super) fn start_outdated_exchanges(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        devices: &[DeviceAddress],
        opened_at: u64,
    ) -> Result<()> {
        let outdated_at = opened_at.max(compute_past_time(context, RETRY_INTERVAL_MS));
        self.start_exchanges(context, peers, devices, |peer| peer.requested_at <= outdated_at)
    }

    /// Like [`Self::start_outdated_exchanges`], but first waits for the answer to a recent request.
    pub(super) fn start_idle_exchanges(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        devices: &[DeviceAddress],
        opened_at: u64,
    ) -> Result<()> {
        let retry_at = compute_past_time(context, RETRY_INTERVAL_MS);
        self.start_exchanges(context, peers, devices, |peer| {
            let is_answered = peer.answered_at >= peer.requested_at;
            peer.requested_at <= retry_at || (peer.requested_at <= opened_at && is_answered)
        })
    }

    /// Asks those of `devices` that were never asked, or for which `is_due` holds.
    pub(super) fn start_exchanges(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        devices: &[DeviceAddress],
        is_due: impl Fn(&Peer) -> bool,
    ) -> Result<()> {
        for &device in devices {
            if peers.get(&device).is_none_or(&is_due) {
                context.open_channel(device).rotate_session(&context.identity)?;
                let requested_at = self.schedule_request(context, device, RequestState::Due)?;
                peers.entry(device).or_default().requested_at = requested_at;
            }
        }
        Ok(())
    }

    /// Makes a request to `device` due, over a new Olm session in case the old ones are the cause of the gap.
    pub(super) fn schedule_exchange(&mut self, context: &mut Context, device: DeviceAddress) -> Result<u64> {
        context.open_channel(device).retire_sessions()?;
        self.schedule_request(context, device, RequestState::Due)
    }

    /// Returns the ID of the request.
    pub(super) fn schedule_request(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        state: RequestState,
    ) -> Result<u64> {
        let requested_at = advance_sync_clock(context);
        self.has_due_requests = true;
        context.store.sync_peers().schedule_request(peer, requested_at, state).map(|()| requested_at)
    }

    /// The message was a request, which an exchange in the other direction replaces, or part of an answer.
    pub(in crate::device) fn handle_undecryptable_sync_message(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
    ) -> Result<()> {
        if context.store.sync_peers().void_answers(peer)? < compute_past_time(context, MIN_REPAIR_INTERVAL_MS) {
            self.schedule_exchange(context, peer)?;
        }
        Ok(())
    }
}

/// Whether this is a newly linked device that expects the whole history from its own account.
pub(super) fn is_waiting_for_own_devices(context: &Context) -> bool {
    context.progress.own_gap.is_unbounded && !context.progress.own_gap.asks_correspondents
}

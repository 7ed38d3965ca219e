//! Closes the gaps that answers have supplied, and decides which devices to ask about the rest.

use ruvo_protocol::DeviceAddress;

use super::deleted_accounts::list_replaceable_admins;
use super::own_gap::inherit_supplier_losses;
use super::{HistorySync, RETRY_INTERVAL_MS, advance_sync_clock, compute_past_time, resolve_peers};
use crate::crypto::inbound_megolm;
use crate::device::context::Context;
use crate::device::uplink::Uplink;
use crate::directory::mark_lists_caught_up;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::{Peer, Peers, RequestState};
use crate::{GapCause, Result};

impl HistorySync {
    /// Runs after the first catch-up of a session, and then at intervals.
    pub(super) fn run_periodic_tasks(&mut self, context: &mut Context, is_inbox_drained: bool) -> Result<()> {
        self.distant_requests = Default::default();
        if is_inbox_drained && context.store.deferred_envelopes().list_senders()?.is_empty() {
            inbound_megolm::delete_expired_sessions(&context.store, context.relay_time_ms)?;
            context.prekeys.rotate_fallback_key(&mut context.identity, context.relay_time_ms);
        }
        // The own account's gap may still extend to any other account.
        if context.store.gaps().find(context.account_id())?.is_none() {
            mark_lists_caught_up(&context.store)?;
        }
        for device in context.store.sync_peers().list_voided()? {
            self.schedule_exchange(context, device)?;
        }
        context.index_conversations()?;
        for id in context.store.conversation_index().list_unreviewed()? {
            let is_review_due = context.history.run(&context.store, |history| {
                let summary = history.get_conversation(id)?;
                // A former member gets no operation that would start the review of what an earlier version has stored.
                let needs_maintenance =
                    id.is_group() && (history.must_resign(id)? || history.may_need_supplements(id)?);
                Ok(summary.has_gap || summary.has_private_gap || needs_maintenance)
            })?;
            if is_review_due || !list_replaceable_admins(context, id)?.is_empty() {
                self.changed_conversations.insert(id);
            } else {
                context.store.conversation_index().mark_reviewed(id)?;
            }
        }
        Ok(())
    }

    pub(super) fn review_gaps(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        let own_account_id = context.account_id();
        let Some(own_devices) = resolve_peers(context, own_account_id)? else { return Ok(()) };
        let mut peers = context.store.sync_peers().load_all()?;
        self.widen_gaps_of_lost_keys(context, &peers)?;
        self.distant_requests.start_review(context)?;
        if let Some(gap) = context.store.gaps().find(own_account_id)? {
            self.review_own_gap(context, uplink, gap, &mut peers, &own_devices)?;
        }

        let asks_other_accounts = !is_waiting_for_own_devices(context);
        for gap in context.store.gaps().load_all()?.into_iter().filter(|gap| gap.cause != GapCause::Block) {
            let is_own = gap.account_id == own_account_id && gap.device_index.is_none();
            let asks_authors = gap.device_index.is_some()
                || asks_other_accounts
                    && self.distant_requests.admit_account(context, &peers, gap.account_id, gap.opened_at);
            if !is_own && is_supplied(context, gap, &peers, asks_authors)? {
                if gap.account_id == own_account_id {
                    inherit_supplier_losses(context, gap, &peers)?;
                }
                self.close_gap(context, gap)?;
                continue;
            }
            let authors = if asks_authors { resolve_peers(context, gap.account_id)? } else { None };
            let devices = [own_devices.clone(), authors.unwrap_or_default()].concat();
            // Each further envelope that cannot be read opens its gap again.
            if gap.device_index.is_some() {
                self.start_idle_exchanges(context, &mut peers, &devices, gap.opened_at)?;
            } else {
                self.start_outdated_exchanges(context, &mut peers, &devices, gap.opened_at)?;
            }
        }
        if asks_other_accounts {
            self.review_group_suppliers(context, &mut peers)?;
        }
        Ok(())
    }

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
}

/// Whether this is a newly linked device that expects the whole history from its own account.
pub(super) fn is_waiting_for_own_devices(context: &Context) -> bool {
    context.progress.own_gap.is_unbounded && !context.progress.own_gap.asks_correspondents
}

/// Whether a gap is supplied: by one device that has everything, or by each device that wrote.
fn is_supplied(context: &mut Context, gap: GapRow, peers: &Peers, asks_authors: bool) -> Result<bool> {
    Ok(gap.has_complete_answer(peers, context.account_id())
        || (asks_authors && gap.list_unsupplied_authors(context, peers)?.is_some_and(|authors| authors.is_empty())))
}

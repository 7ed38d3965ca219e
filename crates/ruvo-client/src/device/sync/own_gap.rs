//! The gap in the own account's operations. Each device has what it wrote, unless it was restored or is gone. The
//! recipients then have it.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::{AccountId, DeviceAddress};

use super::exchanges::is_waiting_for_own_devices;
use super::group_suppliers::has_pending_offer;
use super::late_correspondents::{inherit_incomplete_recovery, record_incomplete_recovery};
use super::{HistorySync, advance_sync_clock, resolve_peers};
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::{ANSWER_TIMEOUT_MS, GapView, compute_past_time};
use crate::device::parse_ids;
use crate::device::uplink::Uplink;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::Peers;
use crate::wire::ReportedGaps;

impl HistorySync {
    /// Whether a gap may hide one of the account's groups, and a device that was asked about it within
    /// `ANSWER_TIMEOUT_MS` has yet to answer. A newly linked device then also asks the correspondents. Requests are
    /// repeated daily, so the result is also false once it has been true for that timeout without a new gap.
    pub(in crate::device) fn search_hidden_groups(&mut self, context: &mut Context) -> Result<bool> {
        let account_ids = GapView::load(context)?.list_gap_accounts();
        let has_own_gap = account_ids.contains(&context.account_id());
        if !account_ids.is_empty() && is_waiting_for_own_devices(context) {
            (context.progress.own_gap.asks_correspondents, self.must_review) = (true, true);
            return Ok(true);
        }
        let (mut peers, timeout_at) =
            (context.store.sync_peers().load_all()?, compute_past_time(context, ANSWER_TIMEOUT_MS));
        peers.retain(|_, peer| peer.is_awaited() && peer.requested_at > timeout_at);
        for device in peers.into_keys().filter(|it| has_own_gap || account_ids.contains(&it.account_id)) {
            if !self.blocked_accounts.contains(device.account_id)
                && !context.store.sync_peers().is_deleted(device.account_id)?
                && resolve_peers(context, device.account_id)?.is_none_or(|devices| devices.contains(&device))
            {
                let started_at = context.progress.group_search_started_at;
                if started_at == 0 || context.store.gaps().load_all()?.iter().any(|it| it.opened_at > started_at) {
                    context.progress.group_search_started_at = advance_sync_clock(context);
                }
                return Ok(context.progress.group_search_started_at > timeout_at);
            }
        }
        Ok(false)
    }
}

impl HistorySync {
    /// Returns the `opened_at` of the own gap if it waits for the correspondents that the relay knows.
    pub(in crate::device) fn find_record_request(&self, context: &Context) -> Result<Option<u64>> {
        let own_gap = context.progress.own_gap;
        if own_gap.has_read_record || !(own_gap.is_unbounded || own_gap.asks_correspondents) {
            return Ok(None);
        }
        Ok(context.store.gaps().find(context.account_id())?.map(|gap| gap.opened_at))
    }

    /// Takes the answer to [`Self::find_record_request`], which returned `opened_at`.
    pub(in crate::device) fn add_recorded_correspondents(
        &mut self,
        context: &mut Context,
        opened_at: u64,
        account_ids: &BTreeSet<AccountId>,
        has_unknown_senders: bool,
    ) -> Result<()> {
        if self.find_record_request(context)? != Some(opened_at) {
            return Ok(());
        }
        (context.progress.own_gap.has_read_record, self.must_review) = (true, true);
        context.report_gap_change();
        account_ids.iter().try_for_each(|&account_id| context.store.gaps().add_named_correspondent(account_id))?;
        if context.progress.own_gap.is_unbounded {
            if has_unknown_senders {
                self.inherit_unknown_senders(context, opened_at);
            }
            self.extend_unbounded_gap(context, account_ids.iter().copied())?;
        }
        Ok(())
    }

    /// Closes the own account's `gap`, or widens the search for it to the correspondents.
    pub(super) fn review_own_gap(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        gap: GapRow,
        peers: &mut Peers,
        own_devices: &[DeviceAddress],
    ) -> Result<()> {
        self.inherit_gaps(context, gap, peers)?;
        if gap.has_complete_answer(peers, gap.account_id) {
            inherit_remaining_losses(context, gap, peers)?;
            return self.close_gap(context, gap);
        }
        let Some(authors) = gap.list_unsupplied_authors(context, peers)? else { return Ok(()) };
        if !context.progress.own_gap.has_shared_operations {
            self.review_send_counts(context, uplink, gap, &authors)?;
        }
        if self.send_counts.is_awaited() {
            return Ok(());
        }

        let is_answered = gap.is_answered_by_all(peers, own_devices);
        let has_shared_operations = context.progress.own_gap.has_shared_operations;
        let timeout_at = compute_past_time(context, ANSWER_TIMEOUT_MS);
        let mut own_peers = own_devices.iter().filter_map(|device| peers.get(device));
        let has_timed_out =
            own_peers.any(|peer| peer.is_awaited() && (gap.opened_at + 1..timeout_at).contains(&peer.requested_at));
        context.progress.own_gap.asks_correspondents |= has_timed_out || (is_answered && !has_shared_operations);

        let is_supplied = has_shared_operations
            || (context.progress.own_gap.asks_correspondents && self.review_suppliers(context, gap, peers)?);
        if self.find_record_request(context)?.is_some() {
            context.progress.is_recovery_record_stale = true;
        } else if is_answered && is_supplied {
            context.progress.has_lost_private_operations |= !authors.is_empty();
            record_losses(context, gap, peers)?;
            self.close_gap(context, gap)?;
        }
        Ok(())
    }

    /// Opens the gaps that the account's other devices have reported. They may be in conversations that none knows.
    fn inherit_gaps(&mut self, context: &mut Context, gap: GapRow, peers: &Peers) -> Result<()> {
        if !context.progress.own_gap.is_unbounded {
            return Ok(());
        }
        for peer in gap.list_answers(peers, gap.account_id) {
            if peer.reported_gaps.has_unknown_senders {
                self.inherit_unknown_senders(context, gap.opened_at);
            }
            self.extend_unbounded_gap(context, parse_ids(&peer.reported_gaps.account_ids))?;
        }
        Ok(())
    }

    /// Ends `is_restored` and sets `has_shared_operations` once they hold, and tells the devices that wait for that.
    fn review_send_counts(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        gap: GapRow,
        authors: &[DeviceAddress],
    ) -> Result<()> {
        let (old_state, own_index) = (context.progress.own_gap, context.address().device_index);
        let complete_devices = if old_state.is_restored || !authors.is_empty() {
            self.send_counts.list_complete_devices(context, uplink, gap.opened_at)?
        } else {
            BTreeSet::new()
        };
        let mut state = old_state;
        if complete_devices.contains(&own_index) {
            (state.is_restored, state.replaced_copy) = (false, None);
        }
        state.has_shared_operations =
            !state.is_restored && authors.iter().all(|author| complete_devices.contains(&author.device_index));
        if state != old_state {
            context.progress.own_gap = state;
            context.report_gap_change();
            context.has_more_work = true;
            self.repeat_incomplete_answers(context)?;
        }
        Ok(())
    }

    /// Returns whether every correspondent has supplied the own account's operations, and asks those that have not.
    fn review_suppliers(&mut self, context: &mut Context, gap: GapRow, peers: &mut Peers) -> Result<bool> {
        let mut is_supplied = true;
        let mut account_ids = context.store.gaps().list_correspondents()?;
        // A conversation that started after the gap opened would otherwise be recorded as unrecoverable.
        account_ids.extend(context.history.run(&context.store, |history| history.list_correspondents())?);
        for account_id in account_ids {
            if account_id != gap.account_id && !gap.is_supplied_by(peers, account_id) {
                if !self.distant_requests.admit_account(context, peers, account_id, gap.opened_at) {
                    is_supplied = false;
                    continue;
                }
                let devices = resolve_peers(context, account_id)?;
                is_supplied &=
                    devices.as_ref().is_some_and(Vec::is_empty) || context.store.sync_peers().is_deleted(account_id)?;
                self.start_outdated_exchanges(context, peers, &devices.unwrap_or_default(), gap.opened_at)?;
            }
        }
        Ok(is_supplied && !has_pending_offer(context, peers, gap)?)
    }
}

/// Records what all complete answers report as lost. Each of them has supplied the rest.
fn inherit_remaining_losses(context: &mut Context, gap: GapRow, peers: &Peers) -> Result<()> {
    let reports: Vec<_> = gap.list_complete_answers(peers, gap.account_id).map(|peer| &peer.reported_gaps).collect();
    context.progress.has_lost_private_operations = reports.iter().all(|report| report.has_lost_private_operations);
    if context.progress.incomplete_recovery.is_none() && reports.iter().all(|report| report.has_incomplete_recovery) {
        inherit_incomplete_recovery(context, gap, peers, &reports)?;
    }
    inherit_unrecoverable_conversations(context, &reports)
}

/// Records the losses of the devices whose answers close `gap`, which is in one own device's operations. That device may
/// have been restored after it sent them, and may have ended its recovery without them.
pub(super) fn inherit_supplier_losses(context: &mut Context, gap: GapRow, peers: &Peers) -> Result<()> {
    let author = gap.device_index.map(|device_index| DeviceAddress { account_id: gap.account_id, device_index });
    let author_answer = author.and_then(|it| gap.find_answer(peers, it)).filter(|it| !it.reported_gaps.is_restored);
    let answers = gap.list_complete_answers(peers, gap.account_id).chain(author_answer);
    let reports: Vec<_> = answers.map(|peer| &peer.reported_gaps).collect();
    context.progress.has_lost_private_operations |= reports.iter().all(|report| report.has_lost_private_operations);
    inherit_unrecoverable_conversations(context, &reports)
}

/// Records the conversations that all `reports` list as unrecoverable.
fn inherit_unrecoverable_conversations(context: &mut Context, reports: &[&ReportedGaps]) -> Result<()> {
    let lost_ids = reports.iter().map(|report| parse_ids(&report.unrecoverable_conversation_ids).collect());
    let lost_ids = lost_ids.reduce(|first: BTreeSet<ConversationId>, second| &first & &second);
    lost_ids.into_iter().flatten().try_for_each(|id| context.mark_unrecoverable(id))
}

/// Records what stays missing when `gap` closes without a complete answer, because its only copy may have been on a
/// lost or restored device. The account's other devices inherit this record.
fn record_losses(context: &mut Context, gap: GapRow, peers: &Peers) -> Result<()> {
    let mut lost_ids = gap.list_reported_losses(peers);
    for peer in gap.list_answers(peers, gap.account_id) {
        context.progress.has_lost_private_operations |= peer.reported_gaps.has_lost_private_operations;
    }
    if !context.progress.own_gap.has_shared_operations {
        context.progress.recovered_at = advance_sync_clock(context);
        record_incomplete_recovery(context);
        // The conversation with the own account also stands for the unknown groups that have no other member.
        lost_ids.insert(ConversationId::derive_direct(gap.account_id, gap.account_id));
    } else if context.progress.incomplete_recovery.is_none() {
        let reports: Vec<_> = gap.list_answers(peers, gap.account_id).map(|peer| &peer.reported_gaps).collect();
        if reports.iter().any(|report| report.has_incomplete_recovery) {
            inherit_incomplete_recovery(context, gap, peers, &reports)?;
        }
    }
    let view = GapView::load(context)?;
    context.history.run(&context.store, |history| {
        for id in history.list_conversation_ids()? {
            lost_ids.extend(view.may_lack_own_operations(history, id)?.then_some(id));
        }
        Ok(())
    })?;
    lost_ids.into_iter().try_for_each(|id| context.mark_unrecoverable(id))
}

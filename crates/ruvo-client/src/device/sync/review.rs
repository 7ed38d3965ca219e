//! Closes the gaps that answers have supplied, and decides which devices to ask about the rest.

use std::collections::BTreeMap;

use ruvo_history::{History, HistoryError};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::HistorySync;
use super::gaps::Gap;
use super::list_suppliers;
use super::peers::{Peers, RequestState, list_voided_peers, load_peers, schedule_request};
use crate::Result;
use crate::crypto::inbound_megolm;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::directory::{has_revocation_after, mark_lists_caught_up};
use crate::store::read_account_id;

/// How often a device repeats a request about an open gap, and compares digests with its account's other devices.
const RETRY_INTERVAL_MS: u64 = 24 * 3_600_000;
/// How long a device waits for its account's other devices before it also asks its correspondents.
const OWN_DEVICE_TIMEOUT_MS: u64 = 3_600_000;

impl HistorySync {
    /// Makes the next sync compare version vectors and digests with the account's other devices.
    pub fn schedule_audit(&mut self, context: &mut Context) {
        self.next_review_at = None;
        context.progress.audited_at = Some(0);
    }

    /// Runs after the first catch-up of a session, and then at intervals.
    pub(super) fn run_periodic_tasks(&mut self, context: &mut Context, is_inbox_drained: bool) -> Result<()> {
        if is_inbox_drained {
            inbound_megolm::delete_expired_sessions(&context.store, context.relay_time_ms)?;
            context.prekeys.rotate_fallback_key(&mut context.identity, context.relay_time_ms);
        }
        // The own account's gap may still extend to any other account.
        if self.find_own_gap(context)?.is_none() {
            mark_lists_caught_up(&context.store)?;
        }
        for device in list_voided_peers(&context.store)? {
            self.schedule_exchange(context, device)?;
        }
        let summaries = context.history.run(&context.store, |history| history.list_conversations())?;
        let conversations_with_holes = summaries.iter().filter(|summary| summary.has_gap).map(|summary| summary.id);
        self.changed_conversations.extend(conversations_with_holes);
        context
            .store
            .execute("DELETE FROM hole_requests WHERE requested_at < ?", [self.compute_retry_time(context)])
            .map(drop)
    }

    pub(super) fn review_gaps(&mut self, context: &mut Context) -> Result<()> {
        let Some(own_devices) = self.resolve_peers(context, context.account_id())? else { return Ok(()) };
        let mut peers = load_peers(&context.store)?;
        self.review_own_gap(context, &mut peers, &own_devices)?;
        self.extend_unbounded_gaps(context, &peers)?;

        let asks_other_accounts = !self.is_waiting_for_own_devices(context);
        for gap in self.load_gaps(context)? {
            let is_own = gap.account_id == context.account_id();
            if !is_own && self.is_gap_supplied(context, gap, &peers, asks_other_accounts)? {
                self.close_gap(context, gap)?;
                continue;
            }
            let authors = if asks_other_accounts { self.resolve_peers(context, gap.account_id)? } else { None };
            self.start_outdated_exchanges(
                context,
                &mut peers,
                &[own_devices.clone(), authors.unwrap_or_default()].concat(),
                gap.opened_at,
            )?;
        }
        if asks_other_accounts {
            self.ask_group_members(context, &mut peers)?;
        }
        self.review_undecryptable_messages(context, &mut peers, &own_devices)?;

        let audited_at = *context.progress.audited_at.get_or_insert(context.relay_time_ms);
        if audited_at < self.compute_retry_time(context) {
            context.progress.audited_at = Some(context.relay_time_ms);
            self.start_idle_exchanges(context, &mut peers, &own_devices)?;
        }
        // Opening the correspondents' gaps has set it.
        self.must_review = false;
        Ok(())
    }

    /// Makes a request to `device` due, over a new Olm session in case the old ones are the cause of the gap.
    pub(super) fn schedule_exchange(&mut self, context: &mut Context, device: DeviceAddress) -> Result<u64> {
        let requested_at = context.progress.advance_sync_clock(context.relay_time_ms);
        context.open_channel(device).retire_sessions()?;
        self.has_due_requests = true;
        schedule_request(&context.store, device, requested_at, RequestState::Due).map(|()| requested_at)
    }

    /// Asks the members of each group that a gap affects, because the author's devices may never answer.
    fn ask_group_members(&mut self, context: &mut Context, peers: &mut Peers) -> Result<()> {
        let mut gaps = self.load_gaps(context)?;
        gaps.retain(|gap| gap.account_id != context.account_id());
        if gaps.is_empty() {
            return Ok(());
        }
        for (account_id, opened_at) in
            context.history.run(&context.store, |history| find_group_suppliers(history, &gaps))?
        {
            let devices = self.resolve_peers(context, account_id)?.unwrap_or_default();
            self.start_outdated_exchanges(context, peers, &devices, opened_at)?;
        }
        Ok(())
    }

    /// Closes the own account's gap, or widens the search for it to the correspondents.
    fn review_own_gap(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        own_devices: &[DeviceAddress],
    ) -> Result<()> {
        let Some(gap) = self.find_own_gap(context)? else { return Ok(()) };
        self.review_replaced_copy(context, peers)?;
        let is_answered = gap.is_answered_by_all(peers, own_devices);
        let may_have_lost_author =
            context.progress.own_gap.is_restored || self.may_have_lost_author(context, gap, peers)?;
        let has_timed_out = own_devices.iter().filter_map(|device| peers.get(device)).any(|peer| {
            peer.is_awaited()
                && peer.requested_at > gap.opened_at
                && peer.requested_at + OWN_DEVICE_TIMEOUT_MS < context.relay_time_ms
        });
        let has_complete_answer = gap.has_complete_answer(peers, gap.account_id);
        context.progress.own_gap.asks_correspondents |=
            !has_complete_answer && (has_timed_out || (is_answered && may_have_lost_author));

        let correspondents = context.history.run(&context.store, |history| history.list_correspondents())?;
        let reported_accounts =
            gap.list_answers(peers, gap.account_id).flat_map(|peer| &peer.reported_gaps.account_ids);
        self.open_correspondent_gaps(context, parse_ids(reported_accounts))?;
        self.open_correspondent_gaps(context, correspondents)?;

        // Each device has what it wrote, unless it was restored or is gone. The recipients then have it.
        let is_supplied_by_correspondents =
            context.progress.own_gap.asks_correspondents && self.review_suppliers(context, gap, peers)?;
        let is_supplied = is_answered
            && !context.progress.is_recovery_record_stale
            && (!may_have_lost_author || is_supplied_by_correspondents);
        if has_complete_answer || is_supplied {
            self.record_losses(context, gap, peers, may_have_lost_author)?;
            self.close_gap(context, gap)?;
        }
        Ok(())
    }

    /// Returns whether every account with a gap has supplied the own account's operations, and asks again those that
    /// could not a day ago.
    fn review_suppliers(&mut self, context: &mut Context, own_gap: Gap, peers: &mut Peers) -> Result<bool> {
        let mut is_supplied = true;
        for Gap { account_id, .. } in self.load_gaps(context)? {
            if account_id != own_gap.account_id && !own_gap.is_supplied_by(peers, account_id) {
                let devices = self.resolve_peers(context, account_id)?;
                is_supplied &= devices.as_ref().is_some_and(Vec::is_empty);
                self.start_outdated_exchanges(context, peers, &devices.unwrap_or_default(), own_gap.opened_at)?;
            }
        }
        Ok(is_supplied)
    }

    /// Whether another account's gap is supplied: by one device that has everything, or by each device that wrote.
    fn is_gap_supplied(
        &mut self,
        context: &mut Context,
        gap: Gap,
        peers: &Peers,
        asks_other_accounts: bool,
    ) -> Result<bool> {
        // An earlier session may have ended before it fetched the devices that an answer revealed.
        for peer in gap.list_answers(peers, gap.account_id) {
            context.directory.resolve_list(&context.store, gap.account_id, peer.reported_gaps.device_list_version)?;
        }
        Ok(gap.has_complete_answer(peers, context.account_id())
            || (asks_other_accounts
                && self
                    .resolve_peers(context, gap.account_id)?
                    .is_some_and(|devices| gap.is_answered_by_all(peers, &devices))
                && !self.may_have_lost_author(context, gap, peers)?))
    }

    fn may_have_lost_author(&self, context: &Context, gap: Gap, peers: &Peers) -> Result<bool> {
        Ok(gap.has_restored_author(peers)
            || has_revocation_after(&context.store, gap.account_id, gap.caught_up_version)?)
    }

    fn review_undecryptable_messages(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        own_devices: &[DeviceAddress],
    ) -> Result<()> {
        let senders: Vec<(AccountId, u64)> = context.store.query_all(
            "SELECT account_id, max(received_at) FROM undecryptable_messages GROUP BY account_id",
            (),
            |row| Ok((read_account_id(row)?, row.get(1)?)),
        )?;
        for (account_id, received_at) in senders {
            let mut devices =
                [self.resolve_peers(context, account_id)?.unwrap_or_default(), own_devices.to_vec()].concat();
            let outdated_at = received_at.max(self.compute_retry_time(context));
            devices.retain(|device| peers.get(device).is_none_or(|peer| peer.requested_at <= outdated_at));
            self.start_idle_exchanges(context, peers, &devices)?;
        }
        Ok(())
    }

    /// Asks those of `devices` that were not asked recently and after `opened_at`.
    fn start_outdated_exchanges(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        devices: &[DeviceAddress],
        opened_at: u64,
    ) -> Result<()> {
        let outdated_at = opened_at.max(self.compute_retry_time(context));
        for &device in devices {
            if peers.get(&device).is_none_or(|peer| peer.requested_at <= outdated_at) {
                self.start_exchange(context, peers, device)?;
            }
        }
        Ok(())
    }

    /// Asks those of `devices` whose answer to a recent request is not on its way.
    pub(super) fn start_idle_exchanges(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        devices: &[DeviceAddress],
    ) -> Result<()> {
        for &device in devices {
            if peers
                .get(&device)
                .is_none_or(|peer| !peer.is_awaited() || peer.requested_at <= self.compute_retry_time(context))
            {
                self.start_exchange(context, peers, device)?;
            }
        }
        Ok(())
    }

    pub(super) fn start_exchange(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        device: DeviceAddress,
    ) -> Result<()> {
        peers.entry(device).or_default().requested_at = self.schedule_exchange(context, device)?;
        Ok(())
    }

    /// Returns the active devices of `account_id` other than this one, or `None` while its list is being fetched.
    pub(super) fn resolve_peers(
        &mut self,
        context: &mut Context,
        account_id: AccountId,
    ) -> Result<Option<Vec<DeviceAddress>>> {
        Ok(context.directory.resolve_list(&context.store, account_id, 1)?.map(|list| context.list_peers(&list)))
    }

    /// Whether this is a newly linked device that expects the whole history from its own account.
    pub(super) fn is_waiting_for_own_devices(&self, context: &Context) -> bool {
        context.progress.own_gap.is_unbounded && !context.progress.own_gap.asks_correspondents
    }

    /// Returns the time through which a request is old enough to be repeated.
    fn compute_retry_time(&self, context: &Context) -> u64 {
        context.relay_time_ms.saturating_sub(RETRY_INTERVAL_MS)
    }
}

/// Returns the suppliers of the groups that `gaps` affect, each with the latest `opened_at` of those gaps.
fn find_group_suppliers(history: &mut History<'_>, gaps: &[Gap]) -> Result<BTreeMap<AccountId, u64>, HistoryError> {
    let mut gaps = gaps.to_vec();
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.opened_at));
    let mut suppliers = BTreeMap::<AccountId, u64>::new();
    for summary in history.list_conversations()?.iter().filter(|summary| summary.id.is_group()) {
        for gap in &gaps {
            if history.is_shared(summary.id, gap.account_id)? {
                for account_id in list_suppliers(&history.list_members(summary.id)?) {
                    let opened_at = suppliers.entry(account_id).or_default();
                    *opened_at = gap.opened_at.max(*opened_at);
                }
                break;
            }
        }
    }
    Ok(suppliers)
}

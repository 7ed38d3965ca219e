//! Asks for what the history itself shows to be missing: holes in version vectors, dependencies, and contents that
//! their supplier had pruned or that were damaged.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, Member};

use super::exchanges::is_waiting_for_own_devices;
use super::group_suppliers::has_supplier_answered;
use super::{HistorySync, advance_sync_clock, resolve_peers};
use crate::device::context::Context;
use crate::device::gap_state::{ANSWER_TIMEOUT_MS, GapView, compute_past_time, list_suppliers};
use crate::store::tables::conversation_gaps::HoleRow;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::Peers;
use crate::{GapCause, Result};

impl HistorySync {
    pub(super) fn review_holes(&mut self, context: &mut Context) -> Result<()> {
        if is_waiting_for_own_devices(context) {
            return Ok(());
        }
        let mut loaded_peers = None;
        for id in std::mem::take(&mut self.changed_conversations) {
            if !self.report_deleted_admins(context, id)? {
                self.changed_conversations.insert(id);
            }
            let mut holes = update_holes(context, id)?;
            if refute_outsiders(context, id, &holes)? {
                holes = update_holes(context, id)?;
            }
            if !holes.is_empty() {
                let peers = loaded_peers.take().map_or_else(|| context.store.sync_peers().load_all(), Ok)?;
                self.ask_about_holes(context, loaded_peers.insert(peers), id, &holes)?;
            }
        }
        Ok(())
    }

    /// Asks the own account, the authors and the admins or the direct peer. If the holes remain after an answer or a
    /// timeout, it also asks the other members of a small group, or some of a large one.
    fn ask_about_holes(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        id: ConversationId,
        holes: &[HoleRow],
    ) -> Result<()> {
        let Some(opened_at) = holes.iter().map(|row| row.opened_at).max() else { return Ok(()) };
        let members = context.history.run(&context.store, |history| history.list_members(id))?;
        let admins = members.iter().filter(|member| member.is_admin || !id.is_group()).map(|member| member.account_id);
        // All members would otherwise ask the successor for a deletion notice that they are verifying.
        let awaited_devices = context.store.unverified().list_awaited_devices()?;
        if id.is_group() && admins.clone().any(|admin| awaited_devices.iter().any(|it| it.account_id == admin)) {
            return Ok(());
        }
        let authors = holes.iter().map(|row| row.hole.account_id);
        let mut account_ids: BTreeSet<_> = admins.chain(authors).chain([context.account_id()]).collect();
        account_ids.extend(context.history.run(&context.store, |history| history.list_members_behind_damage(id))?);
        let is_answered = account_ids.len() == 1
            || account_ids
                .iter()
                .any(|&it| GapRow::new(it, GapCause::Expiry, opened_at).list_answers(peers, it).next().is_some());
        let has_timed_out = opened_at < compute_past_time(context, ANSWER_TIMEOUT_MS);
        if is_answered || has_timed_out {
            // An ordinary member's answer would offer the group, but it may stay offline or have pruned its history.
            let expects_offer = members.iter().any(|member| {
                !member.is_admin
                    && member.account_id != context.account_id()
                    && account_ids.contains(&member.account_id)
            });
            if !expects_offer || has_timed_out || has_supplier_answered(context, peers, id, opened_at)? {
                self.name_daily_suppliers(context, peers, id, &members, opened_at)?;
            }
            account_ids.extend(list_suppliers(&members));
        }
        for account_id in account_ids {
            // The arrival of a device list starts another review.
            let devices = resolve_peers(context, account_id)?.unwrap_or_default();
            self.start_idle_exchanges(context, peers, &devices, opened_at)?;
        }
        Ok(())
    }
}

/// Whether this device has every add of the group `id` that its account was sent: no gap affects the group, and only
/// accounts without an add have holes.
pub(super) fn has_all_adds(context: &mut Context, view: &GapView, id: ConversationId) -> Result<bool> {
    if !context.progress.are_unblocks_logged
        || !context.store.unverified().is_empty()?
        || !context.store.deferred_envelopes().list_senders()?.is_empty()
    {
        return Ok(false);
    }
    context.history.run(&context.store, |history| {
        if history.has_unknown_members(id)? || view.affects_conversation(history, id)? {
            return Ok(false);
        }
        history
            .list_holes(id)?
            .iter()
            .try_fold(true, |has_all, hole| Ok(has_all && !history.may_have_joined(id, hole.account_id)?))
    })
}

/// Ends those `holes` of the group `id` whose account has no add on this device nor on one of each admin, and has not
/// supplied one within `ANSWER_TIMEOUT_MS`. Returns whether there are any.
fn refute_outsiders(context: &mut Context, id: ConversationId, holes: &[HoleRow]) -> Result<bool> {
    let timeout_at = compute_past_time(context, ANSWER_TIMEOUT_MS);
    let holes: Vec<_> = holes.iter().filter(|row| row.opened_at < timeout_at).collect();
    if holes.is_empty() || !id.is_group() || !has_all_adds(context, &GapView::load(context)?, id)? {
        return Ok(false);
    }
    let (peers, mut is_any_refuted) = (context.store.sync_peers().load_all()?, false);
    let members = context.history.run(&context.store, |history| history.list_published_members(id))?;
    // A former member does not know the current admins.
    if members.iter().all(|member| member.account_id != context.account_id()) {
        return Ok(false);
    }
    let admins: Vec<_> =
        members.into_iter().filter(|it| it.is_admin && it.account_id != context.account_id()).collect();
    for &HoleRow { hole, opened_at } in holes {
        let has_denied_add = |admin: &Member| {
            let answers =
                GapRow::new(hole.account_id, GapCause::Expiry, opened_at).list_answers(&peers, admin.account_id);
            let mut reports = answers.map(|peer| &peer.reported_gaps);
            reports.any(|it| it.is_complete(id) || it.complete_add_group_ids.contains(&id.to_bytes()))
        };
        if admins.iter().all(has_denied_add) {
            context.history.run(&context.store, |history| history.refute_outsider(id, hole.account_id))?;
            is_any_refuted = true;
        }
    }
    Ok(is_any_refuted)
}

/// Stores and returns the current holes of a conversation. Earlier answers do not count for one that has grown.
pub(super) fn update_holes(context: &mut Context, id: ConversationId) -> Result<Vec<HoleRow>> {
    let holes = context.history.run(&context.store, |history| history.list_holes(id))?;
    let old_rows = context.store.holes().load(id)?;
    if holes.iter().eq(old_rows.iter().map(|row| &row.hole)) {
        return Ok(old_rows);
    }
    let (now, mut rows) = (advance_sync_clock(context), Vec::new());
    for hole in holes {
        let old_row = old_rows.iter().find(|row| row.hole.account_id == hole.account_id);
        let opened_at =
            old_row.filter(|row| row.hole.missing_count >= hole.missing_count).map_or(now, |row| row.opened_at);
        rows.push(HoleRow { hole, opened_at });
    }
    context.store.holes().replace(id, &rows).map(|()| rows)
}

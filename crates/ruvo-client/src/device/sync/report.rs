//! What an answer tells the requester about this device's own gaps, and the repetition of answers that had one.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, HistoryError, SyncFilter};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::HistorySync;
use super::group_answers::record_group_answer;
use super::group_suppliers::select_filter;
use super::holes::has_all_adds;
use super::late_correspondents::{has_reported_incomplete_recovery, report_direct_conversation};
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::GapView;
use crate::device::parse_ids;
use crate::history_store::SqliteHistoryStore;
use crate::store::tables::gaps::GapRow;
use crate::wire::{ReportedGaps, SyncRequest};

/// The accounts and conversations that fit in one `SyncComplete`.
const MAX_REPORTED_ID_COUNT: usize = 6_000;
/// The `complete_add_group_ids` that fit besides them.
const MAX_ADD_GROUP_COUNT: usize = 64;

impl HistorySync {
    /// Records `peer` if the answer that is being planned for it may be incomplete. It omits the operations that wait
    /// for a missing membership operation, and the requester would ask again only after a day.
    pub(super) fn record_incomplete_answer(&mut self, context: &Context, peer: DeviceAddress) -> Result<()> {
        // The account's own devices get buffered operations too, and whatever this device recovers later. They only
        // wait for the end of a restore, or of a loss on the relay, after which only a complete answer can end their gap in a group.
        let is_exempt = peer.account_id == context.account_id()
            && !context.progress.own_gap.is_restored
            && context.progress.unknown_senders_at == 0;
        if is_exempt || !context.store.gaps().has_repairable()? {
            return Ok(());
        }
        context.store.sync_peers().add_incomplete_answer(peer)
    }

    /// Starts one exchange with each recorded device, whose reply is a new request.
    pub(super) fn repeat_incomplete_answers(&mut self, context: &mut Context) -> Result<()> {
        let requesters = context.store.sync_peers().take_incomplete_answers()?;
        requesters.into_iter().try_for_each(|peer| self.schedule_exchange(context, peer).map(drop))
    }

    /// Starts an exchange with the recorded devices of the closed `gap`'s account that may lack that account's
    /// operations. No answer that reported `gap` has supplied those, and another gap of this device may never close.
    pub(super) fn repeat_answers_to_authors(&mut self, context: &mut Context, gap: GapRow) -> Result<()> {
        for peer in context.store.sync_peers().list_incomplete_answers(gap.account_id)? {
            let (answered_at, reported_gaps) = context.store.sync_peers().load_answer(peer)?;
            if answered_at <= gap.opened_at || reported_gaps.includes(gap.account_id) {
                self.schedule_exchange(context, peer)?;
            }
        }
        Ok(())
    }
}

/// Returns what `peer` is told in the answer to `request`, which asks for all authors of `named_group_ids`.
pub(super) fn report_gaps(
    context: &mut Context,
    peer: DeviceAddress,
    request: &SyncRequest,
    named_group_ids: &BTreeSet<ConversationId>,
) -> Result<ReportedGaps> {
    let (own_account_id, requester) = (context.account_id(), peer.account_id);
    let report = if requester == own_account_id {
        let report = report_to_own_device(context)?;
        let id_count = report.account_ids.len() + report.unrecoverable_conversation_ids.len();
        let supplied_account_ids = list_supplied_accounts(context, (MAX_REPORTED_ID_COUNT - id_count) / 2)?;
        let complete_group_ids = list_complete_groups(
            context,
            (MAX_REPORTED_ID_COUNT - id_count).saturating_sub(supplied_account_ids.len()),
        )?;
        ReportedGaps { complete_group_ids, supplied_account_ids, ..report }
    } else {
        report_to_correspondent(context, peer, request, named_group_ids)?
    };
    let device_list_version = context.directory.load_list(&context.store, own_account_id)?.version();
    Ok(ReportedGaps { device_list_version, ..report })
}

fn report_to_own_device(context: &Context) -> Result<ReportedGaps> {
    let progress = &context.progress;
    let account_ids: BTreeSet<_> = context.store.gaps().load_all()?.iter().map(|gap| gap.account_id).collect();
    let lost_ids = context.store.gaps().list_unrecoverable()?;
    let is_truncated = account_ids.len() + lost_ids.len() > MAX_REPORTED_ID_COUNT;
    let lost_ids: Vec<_> = lost_ids.into_iter().take(MAX_REPORTED_ID_COUNT).map(ConversationId::to_bytes).collect();
    Ok(ReportedGaps {
        account_ids: account_ids
            .into_iter()
            .take(MAX_REPORTED_ID_COUNT - lost_ids.len())
            .map(AccountId::to_bytes)
            .collect(),
        is_unbounded: progress.own_gap.is_unbounded || is_truncated,
        is_restored: progress.own_gap.is_restored,
        has_lost_private_operations: progress.has_lost_private_operations,
        has_unknown_senders: progress.unknown_senders_at > 0,
        has_incomplete_recovery: progress.incomplete_recovery.is_some(),
        unrecoverable_conversation_ids: lost_ids,
        ..ReportedGaps::default()
    })
}

/// Returns the own account, whose gap is reported separately, and up to `max_count` others that have supplied the
/// relay's last loss of envelopes of unknown senders.
fn list_supplied_accounts(context: &Context, max_count: usize) -> Result<Vec<bytes::Bytes>> {
    let lost_at = context.progress.unknown_senders_at;
    if lost_at == 0 {
        return Ok(Vec::new());
    }
    let mut account_ids = Vec::new();
    for account_id in context.store.gaps().list_supplied_accounts(lost_at)?.into_iter().take(max_count) {
        // The requester may have an earlier operation, which shows that such an answer was incomplete.
        if !has_reported_incomplete_recovery(context, account_id)? {
            account_ids.push(account_id.to_bytes());
        }
    }
    account_ids.push(context.account_id().to_bytes());
    Ok(account_ids)
}

/// Returns up to `max_count` groups that the reported gaps do not affect. A new device inherits those gaps.
fn list_complete_groups(context: &mut Context, max_count: usize) -> Result<Vec<bytes::Bytes>> {
    let (view, mut group_ids) = (GapView::load(context)?, Vec::new());
    if !context.store.unverified().is_empty()? {
        return Ok(group_ids);
    }
    context.history.run(&context.store, |history| {
        for group in history.list_conversations()?.into_iter().filter(|it| it.id.is_group() && !it.has_gap) {
            if group_ids.len() < max_count && !view.affects_conversation(history, group.id)? {
                group_ids.push(group.id.to_bytes());
            }
        }
        Ok(group_ids)
    })
}

fn report_to_correspondent(
    context: &mut Context,
    peer: DeviceAddress,
    request: &SyncRequest,
    named_group_ids: &BTreeSet<ConversationId>,
) -> Result<ReportedGaps> {
    let (own_account_id, requester, own_gap) = (context.account_id(), peer.account_id, context.progress.own_gap);
    let shared_ids = context.list_shared_conversations(requester)?;
    let answers = context.store.sync_peers().list_answers(requester)?;
    let ids = answers.iter().flat_map(ReportedGaps::list_omitted_groups).chain(shared_ids.iter().copied());
    let (view, is_verified) =
        (GapView::load_for(context, ids, Some(requester))?, context.store.unverified().is_empty()?);
    let gaps = [context.store.gaps().load(own_account_id)?, context.store.gaps().load(requester)?].concat();
    let mut report = ReportedGaps::default();
    // The own gap no longer concerns a correspondent that has supplied its part, however long others take.
    let concerns_requester = !own_gap.has_shared_operations
        && context.history.run(&context.store, |history| view.may_lack_operations_for(history, requester))?;
    for gap in &gaps {
        let is_own = gap.account_id == own_account_id && gap.device_index.is_none();
        if !is_own || concerns_requester {
            report.account_ids.push(gap.account_id.to_bytes());
            report.is_restored |= is_own && own_gap.is_restored;
        }
    }
    // Without their members, any requester may be in these groups. Once the own gap is closed, that may be for good.
    let waiting_ids =
        SqliteHistoryStore::new(&context.store).list_waiting_conversations().map_err(HistoryError::from)?;
    let group_ids =
        context.history.run(&context.store, |history| history.select_groups_with_unservable_operations(waiting_ids))?;
    let has_own_gap = gaps.iter().any(|gap| gap.account_id == own_account_id);
    let mut known_ids = parse_ids(request.conversations.iter().map(|version| &version.conversation_id));
    if (has_own_gap && !group_ids.is_empty()) || known_ids.any(|id: ConversationId| group_ids.contains(&id)) {
        report.account_ids.push(own_account_id.to_bytes());
    }
    report_direct_conversation(context, requester, request, &mut report)?;
    report.account_ids.sort();
    report.account_ids.dedup();

    for id in shared_ids.into_iter().filter(|id| id.is_group()).take(MAX_REPORTED_ID_COUNT) {
        let (is_member, filter, is_complete) = context.history.run(&context.store, |history| {
            let mut select = |is_named| select_filter(history, id, requester, own_account_id, is_named);
            let (is_member, filter) = (select(true)? == SyncFilter::All, select(named_group_ids.contains(&id))?);
            Ok((is_member, filter, is_verified && view.is_complete_for(history, id, requester)?))
        })?;
        let is_supplied = filter == SyncFilter::All;
        if is_supplied {
            record_group_answer(context, id, peer, request, is_complete)?;
            if !is_complete
                && report.complete_add_group_ids.len() < MAX_ADD_GROUP_COUNT
                && has_all_adds(context, &view, id)?
            {
                report.complete_add_group_ids.push(id.to_bytes());
            }
        }
        let group_ids = match (is_supplied, is_complete) {
            _ if !is_member && filter == SyncFilter::Author(own_account_id) => &mut report.former_group_ids,
            _ if !is_member => continue,
            (false, true) => &mut report.offered_complete_group_ids,
            (false, false) => &mut report.offered_group_ids,
            (true, true) => &mut report.complete_group_ids,
            (true, false) => continue,
        };
        group_ids.push(id.to_bytes());
    }
    Ok(report)
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::DeviceIndex;

    use super::*;
    use crate::GapCause;
    use crate::device::tests::ScriptedDevice;
    use crate::store::tables::sync_peers::RequestState;

    #[test]
    fn closed_gap_repeats_answers_to_its_recovering_authors_although_another_gap_stays() {
        let (mut scripted, mut sync) = (ScriptedDevice::new(), HistorySync::default());
        let context = &mut scripted.device.context;
        let peers = [(2, 1), (2, 2), (3, 1)]
            .map(|(byte, index)| DeviceAddress { account_id: AccountId([byte; 16]), device_index: DeviceIndex(index) });
        let [complete_peer, recovering_peer, _] = peers;
        let build_gap = |peer: DeviceAddress| GapRow::new(peer.account_id, GapCause::Expiry, 10);
        for peer in peers {
            sync.open_gap(context, build_gap(peer)).unwrap();
            let table = context.store.sync_peers();
            table.schedule_request(peer, 11, RequestState::Sent).unwrap();
            let account_ids = Vec::from_iter((peer != complete_peer).then(|| peer.account_id.to_bytes()));
            assert!(table.record_answer(peer, 11, &ReportedGaps { account_ids, ..Default::default() }).unwrap());
            sync.record_incomplete_answer(context, peer).unwrap();
        }

        sync.close_gap(context, build_gap(complete_peer)).unwrap();
        let due_requests = context.store.sync_peers().list_due_requests().unwrap();
        assert_eq!(due_requests.iter().map(|request| request.0).collect::<Vec<_>>(), [recovering_peer]);
    }
}

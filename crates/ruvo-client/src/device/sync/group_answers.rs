//! Keeps this device's answers about groups current. Their requesters would otherwise ask again only after a day.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::DeviceAddress;

use super::HistorySync;
use super::gap_view::GapView;
use super::member_changes::compute_coverage;
use crate::Result;
use crate::device::context::Context;
use crate::store::tables::group_answers::Coverage;
use crate::wire::SyncRequest;

impl HistorySync {
    /// Starts an exchange with each device whose answer about a group would now confirm more. Its reply is a new request.
    pub(super) fn repeat_unconfirmed_answers(&mut self, context: &mut Context) -> Result<()> {
        let group_ids = context.store.group_answers().list_unconfirmed_groups()?;
        if group_ids.is_empty() || !context.store.unverified().is_empty()? {
            return Ok(());
        }
        let (gaps, peers) = (context.store.gaps().load_all()?, context.store.sync_peers().load_all()?);
        let (view, mut requesters) = (GapView::load(context)?, BTreeSet::new());
        for id in group_ids {
            let coverage = compute_coverage(context, id, &gaps, &peers)?;
            for peer in context.store.group_answers().list_peers_below(id, coverage)? {
                context.store.group_answers().set_coverage(id, peer, coverage)?;
                requesters.insert(peer);
            }
            for peer in context.store.group_answers().list_peers_below(id, Coverage::MAX)? {
                if context.history.run(&context.store, |history| view.is_complete_for(history, id, peer.account_id))? {
                    context.store.group_answers().set_coverage(id, peer, Coverage::MAX)?;
                    requesters.insert(peer);
                }
            }
        }
        requesters.into_iter().try_for_each(|peer| self.schedule_exchange(context, peer).map(drop))
    }
}

/// Records that the answer to `request` of `peer` supplies the group `id` with `coverage`.
pub(super) fn record_group_answer(
    context: &Context,
    id: ConversationId,
    peer: DeviceAddress,
    request: &SyncRequest,
    coverage: Coverage,
) -> Result<()> {
    match request.has_no_gap {
        true => context.store.group_answers().set_coverage(id, peer, Coverage::MAX),
        false => context.store.group_answers().insert(id, peer, estimate_request_time_ms(context, request), coverage),
    }
}

/// Returns a time of the relay that is not before `request` was made. Its ID is a reading of its sender's sync clock.
pub(super) fn estimate_request_time_ms(context: &Context, request: &SyncRequest) -> u64 {
    request.request_id.min(context.relay_time_ms)
}

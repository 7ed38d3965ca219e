//! Keeps this device's answers about groups current. Their requesters would otherwise ask again only after a day.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{AuthenticOperation, ConversationId, Dot, Lane};
use ruvo_protocol::DeviceAddress;

use super::gap_view::GapView;
use super::member_changes::compute_coverage;
use super::requester::build_forward;
use super::{HistorySync, Source};
use crate::Result;
use crate::device::context::Context;
use crate::store::tables::group_answers::Coverage;
use crate::wire::SyncRequest;

/// An exchange can itself supply an operation that stays unverified until the answer is planned, and is then dropped. That
/// answer confirms nothing, so it would be repeated without end. Otherwise the coverage rises at most twice per request.
const MAX_REPETITION_COUNT: u32 = 16;

/// The repetitions of the answers about each group, since their requester last started an exchange itself.
#[derive(Default)]
pub(super) struct RepeatedAnswers(BTreeMap<DeviceAddress, BTreeMap<ConversationId, u32>>);

impl RepeatedAnswers {
    /// Counts a repetition, and returns whether it is within [`MAX_REPETITION_COUNT`].
    fn admit_repetition(&mut self, peer: DeviceAddress, id: ConversationId) -> bool {
        let count = self.0.entry(peer).or_default().entry(id).or_default();
        *count = count.saturating_add(1);
        *count <= MAX_REPETITION_COUNT
    }

    pub(super) fn reset_counts(&mut self, peer: DeviceAddress) {
        self.0.remove(&peer);
    }
}

impl HistorySync {
    /// Plans to send `operations`, which are not applied yet, to the devices whose request has overtaken them.
    ///
    /// An operation reaches the members' shards at different times. One that was sealed before a request may have passed
    /// the requester's mailbox while its gap lasted, and have reached this one only after the answer.
    pub(super) fn forward_late_operations(
        &mut self,
        context: &mut Context,
        operations: &[AuthenticOperation],
        source: Source,
    ) -> Result<()> {
        let mut timed_dots = BTreeMap::<ConversationId, Vec<(u64, Dot)>>::new();
        for header in operations.iter().map(|operation| &operation.operation().header) {
            let (id, lane) = (header.payload.conversation_id, header.payload.lane);
            // An answer that lacked the messages which sync supplies has reported a gap.
            if id.is_group() && (lane == Lane::Control || (lane == Lane::Message && source == Source::Mailbox)) {
                timed_dots.entry(id).or_default().extend(header.time_ms().map(|time_ms| (time_ms, header.dot())));
            }
        }
        for (id, mut dots) in timed_dots {
            if self.list_later_requesters(context, id, &dots)?.is_empty() {
                continue;
            }
            let transfer = build_forward(context, id)?;
            dots.retain(|&(_, dot)| !transfer.known.contains(dot));
            for peer in self.list_later_requesters(context, id, &dots)? {
                context.store.sync_transfers().insert_conversation(peer, &transfer)?;
                self.has_transfers = true;
            }
        }
        Ok(())
    }

    /// Returns the devices that were answered about the group `id`, for a request that follows one of `timed_dots`.
    fn list_later_requesters(
        &self,
        context: &Context,
        id: ConversationId,
        timed_dots: &[(u64, Dot)],
    ) -> Result<Vec<DeviceAddress>> {
        let earliest_time_ms = timed_dots.iter().map(|entry| entry.0).min();
        let Some(time_ms) = earliest_time_ms.filter(|&it| it <= context.relay_time_ms) else { return Ok(Vec::new()) };
        let mut peers = context.store.group_answers().list_requesters(id, time_ms..=context.relay_time_ms)?;
        peers.retain(|peer| !self.blocked_accounts.contains(peer.account_id));
        Ok(peers)
    }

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
                requesters.extend(self.repeated_answers.admit_repetition(peer, id).then_some(peer));
            }
            for peer in context.store.group_answers().list_peers_below(id, Coverage::MAX)? {
                if context.history.run(&context.store, |history| view.is_complete_for(history, id, peer.account_id))? {
                    context.store.group_answers().set_coverage(id, peer, Coverage::MAX)?;
                    requesters.extend(self.repeated_answers.admit_repetition(peer, id).then_some(peer));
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
        false => context.store.group_answers().insert(
            id,
            peer,
            estimate_request_time_ms(context, request.request_id),
            coverage,
        ),
    }
}

/// Returns a time of the relay that is not before the request `request_id`, which is a reading of its sender's sync clock.
pub(super) fn estimate_request_time_ms(context: &Context, request_id: u64) -> u64 {
    request_id.min(context.relay_time_ms)
}

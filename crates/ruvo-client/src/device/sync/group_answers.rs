//! Keeps this device's answers about groups current. Their requesters would otherwise ask again only after a day.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{AuthenticOperation, ConversationId, Dot, Lane};
use ruvo_protocol::DeviceAddress;

use super::{HistorySync, Source};
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::GapView;
use crate::store::tables::sync_transfers::ConversationTransfer;
use crate::wire::SyncRequest;

/// An exchange can itself supply an operation that stays unverified until the answer is planned, and is then dropped. That
/// answer is incomplete, so it would be repeated without end. Otherwise a request has at most one repetition.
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

    /// Starts an exchange with each device whose answer about a group would now be complete. Its reply is a new request.
    pub(super) fn repeat_incomplete_group_answers(&mut self, context: &mut Context) -> Result<()> {
        let answers = context.store.group_answers().list_incomplete()?;
        if answers.is_empty() || !context.store.unverified().is_empty()? {
            return Ok(());
        }
        let (view, mut requesters) = (GapView::load(context)?, BTreeSet::new());
        for (peer, id) in answers {
            if context.history.run(&context.store, |history| view.is_complete_for(history, id, peer.account_id))? {
                context.store.group_answers().mark_complete(id, peer)?;
                requesters.extend(self.repeated_answers.admit_repetition(peer, id).then_some(peer));
            }
        }
        requesters.into_iter().try_for_each(|peer| self.schedule_exchange(context, peer).map(drop))
    }
}

/// Records that the answer to `request` of `peer` supplies the group `id` .
pub(super) fn record_group_answer(
    context: &Context,
    id: ConversationId,
    peer: DeviceAddress,
    request: &SyncRequest,
    is_complete: bool,
) -> Result<()> {
    match request.has_no_gap {
        true => context.store.group_answers().mark_complete(id, peer),
        false => context.store.group_answers().insert(
            id,
            peer,
            estimate_request_time_ms(context, request.request_id),
            is_complete,
        ),
    }
}

/// Returns a time of the relay that is not before the request `request_id`, which is a reading of its sender's sync clock.
pub(super) fn estimate_request_time_ms(context: &Context, request_id: u64) -> u64 {
    request_id.min(context.relay_time_ms)
}

/// Returns a transfer of the operations of a conversation that this device gets from now on.
pub(super) fn build_forward(context: &mut Context, conversation_id: ConversationId) -> Result<ConversationTransfer> {
    let own_account_id = context.account_id();
    context.history.run(&context.store, |history| {
        let known = history.get_version_vector(conversation_id, own_account_id)?;
        let awaited_contents = history.list_awaited_contents(conversation_id)?;
        Ok(ConversationTransfer { conversation_id, known, awaited_contents, asks_all_authors: true })
    })
}

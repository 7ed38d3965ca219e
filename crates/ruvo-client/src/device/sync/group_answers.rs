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

#[cfg(test)]
mod tests {
    use ruvo_history::testing::TestDevice;
    use ruvo_history::{Change, Draft, Operation, VersionVector};

    use super::*;
    use crate::device::tests::ScriptedDevice;
    use crate::store::tables::sync_peers::RequestState;
    use crate::store::tables::sync_transfers::Transfer;
    use crate::wire::ReportedGaps;

    const REQUESTED_AT_MS: u64 = 100;

    /// A device in a group with `admin` and `member`.
    struct Fixture {
        scripted: ScriptedDevice,
        sync: HistorySync,
        admin: TestDevice,
        member: DeviceAddress,
        group_id: ConversationId,
        creation: Vec<Operation>,
    }

    impl Fixture {
        fn new() -> Self {
            let (mut scripted, mut admin) = (ScriptedDevice::new(), TestDevice::new(1, 1));
            let (context, member) = (&mut scripted.device.context, TestDevice::new(2, 1).local_device.address);
            context.relay_time_ms = 1_000;
            let members = vec![context.account_id(), member.account_id];
            let (group_id, creation) = admin.publish_draft(Draft::CreateGroup { members }, 10);
            let mut fixture = Self { scripted, sync: HistorySync::default(), admin, member, group_id, creation };
            fixture.deliver_operations(fixture.creation.clone());
            fixture
        }

        fn deliver_operations(&mut self, operations: Vec<Operation>) {
            let context = &mut self.scripted.device.context;
            let authenticate = |operation: Operation| {
                let author = operation.header.payload.identity.author;
                operation.authenticate(context.account_id(), author, |_| None).unwrap()
            };
            let operations = operations.into_iter().map(authenticate).collect();
            self.sync.apply_operations(context, operations, Source::Mailbox).unwrap();
        }
    }

    #[test]
    fn operation_that_a_request_has_overtaken_follows_the_answer() {
        for (time_ms, is_late) in [(REQUESTED_AT_MS - 1, true), (REQUESTED_AT_MS + 1, false)] {
            let mut fixture = Fixture::new();
            let (id, peer) = (fixture.group_id, fixture.member);
            let request = SyncRequest { request_id: REQUESTED_AT_MS, ..SyncRequest::default() };
            record_group_answer(&fixture.scripted.device.context, id, peer, &request, Coverage::MAX).unwrap();
            let add = fixture.admin.publish(id, Change::AddMembers(vec![TestDevice::derive_account_id(3)]), time_ms);
            let dot = add[0].header.dot();
            fixture.deliver_operations(add);

            let transfer = fixture.scripted.device.context.store.sync_transfers().find_first(peer).unwrap();
            let is_forwarded = matches!(transfer, Some((_, Transfer::Conversation(it, _))) if !it.known.contains(dot));
            assert_eq!(is_forwarded, is_late);
        }
    }

    #[test]
    fn answer_omits_only_the_delivered_messages_that_were_sealed_after_its_request() {
        let Fixture { mut sync, mut admin, member, group_id, .. } = Fixture::new();
        let messages = [REQUESTED_AT_MS - 1, REQUESTED_AT_MS + 1].map(|time_ms| admin.send_text(group_id, "", time_ms));
        sync.delivered_dots.add_request(member, 1, REQUESTED_AT_MS);
        sync.delivered_dots.add_operations(2, messages.iter().map(|message| &*message.header));
        let mut omitted_dots = VersionVector::default();
        sync.delivered_dots.extend_vector(member, group_id, &mut omitted_dots);
        assert_eq!(messages.map(|message| omitted_dots.contains(message.header.dot())), [false, true]);
    }

    #[test]
    fn hole_of_an_outsider_holds_a_group_only_until_one_member_answers() {
        let (mut fixture, mut outsider) = (Fixture::new(), TestDevice::new(3, 1));
        let id = fixture.group_id;
        let unknown_add = fixture.admin.publish(id, Change::AddMembers(vec![outsider.account_id()]), 20);
        outsider.receive(fixture.creation.iter().chain(&unknown_add));
        fixture.deliver_operations(vec![outsider.send_text(id, "names an unknown add", 30)]);

        let Fixture { mut scripted, mut sync, member, .. } = fixture;
        let context = &mut scripted.device.context;
        assert!(compute_coverage(context, id, &[], &Default::default()).unwrap() == Coverage::Members);
        assert!(sync.may_hide_member_change(context, id, None).unwrap());
        let request_id = sync.schedule_request(context, member, RequestState::Sent).unwrap();
        let gaps = ReportedGaps { current_group_ids: vec![id.to_bytes()], ..ReportedGaps::default() };
        assert!(context.store.sync_peers().record_answer(member, request_id, &gaps).unwrap());
        assert!(!sync.may_hide_member_change(context, id, None).unwrap());
    }
}

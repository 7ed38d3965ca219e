//! The rules of the exchange, for orders and times that a real cluster does not give on demand.

use ruvo_history::testing::TestDevice;
use ruvo_history::{Change, Draft, Operation, VersionVector};
use ruvo_protocol::AccountId;

use super::group_answers::record_group_answer;
use super::report::report_gaps;
use super::*;
use crate::GapCause;
use crate::device::gap_state::ANSWER_TIMEOUT_MS;
use crate::device::tests::ScriptedDevice;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::RequestState;
use crate::store::tables::sync_transfers::Transfer;
use crate::test_sender::TestSender;
use crate::wire::{ReportedGaps, SyncRequest};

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
        Self::with_other_members(0)
    }

    fn with_other_members(other_count: u8) -> Self {
        let (mut scripted, mut admin) = (ScriptedDevice::new(), TestDevice::new(1, 1));
        let member = TestSender::new(&mut scripted, true).history.local_device.address;
        let context = &mut scripted.device.context;
        context.relay_time_ms = 1_000;
        let mut members = vec![context.account_id(), member.account_id];
        members.extend((0..other_count).map(|byte| AccountId([byte; 16])));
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
        record_group_answer(&fixture.scripted.device.context, id, peer, &request, true).unwrap();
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
fn hole_of_an_outsider_is_a_gap_only_until_every_admin_has_denied_its_add() {
    let (mut fixture, mut outsider) = (Fixture::new(), TestDevice::new(3, 1));
    let (id, admin, member) = (fixture.group_id, fixture.admin.local_device.address, fixture.member);
    let unknown_add = fixture.admin.publish(id, Change::AddMembers(vec![outsider.account_id()]), 20);
    outsider.receive(fixture.creation.iter().chain(&unknown_add));
    let messages = [30, 31, 32, 33].map(|time_ms| outsider.send_text(id, "names an unknown add", time_ms));
    fixture.scripted.device.context.progress.are_unblocks_logged = true;
    let has_gap_after = |fixture: &mut Fixture, elapsed_ms, answer: Option<(DeviceAddress, ReportedGaps)>| {
        let (context, sync) = (&mut fixture.scripted.device.context, &mut fixture.sync);
        context.relay_time_ms += elapsed_ms;
        if let Some((peer, gaps)) = answer {
            let request_id = sync.schedule_request(context, peer, RequestState::Sent).unwrap();
            assert!(context.store.sync_peers().record_answer(peer, request_id, &gaps).unwrap());
        }
        sync.changed_conversations.insert(id);
        sync.review_holes(context).unwrap();
        context.history.run(&context.store, |history| history.get_conversation(id)).unwrap().has_gap
    };
    fixture.deliver_operations(vec![messages[1].clone()]);
    assert!(has_gap_after(&mut fixture, 0, None));
    // A device with the same hole reports that it has every add.
    let context = &mut fixture.scripted.device.context;
    let denial = report_gaps(context, member, &SyncRequest::default(), &BTreeSet::new()).unwrap();
    let partial_answer = ReportedGaps { complete_add_group_ids: Vec::new(), ..denial.clone() };
    assert!(has_gap_after(&mut fixture, 2 * ANSWER_TIMEOUT_MS, Some((member, denial.clone()))));
    assert!(has_gap_after(&mut fixture, 0, Some((admin, partial_answer))));
    assert!(!has_gap_after(&mut fixture, 0, Some((admin, denial))));

    fixture.deliver_operations(vec![messages[3].clone()]);
    assert!(!has_gap_after(&mut fixture, 0, None));
    fixture.deliver_operations(unknown_add);
    assert!(has_gap_after(&mut fixture, 0, None), "two messages of the new member are missing");
    fixture.deliver_operations(messages.to_vec());
    assert!(!has_gap_after(&mut fixture, 0, None));
}

#[test]
fn gap_in_a_large_group_names_ordinary_members_after_the_answer_timeout() {
    let Fixture { mut scripted, mut sync, admin, member, group_id, .. } = Fixture::with_other_members(30);
    let context = &mut scripted.device.context;
    sync.open_gap(context, GapRow::new(admin.account_id(), GapCause::Expiry, context.relay_time_ms)).unwrap();
    let mut is_named_after = |elapsed_ms| {
        context.relay_time_ms += elapsed_ms;
        sync.review_group_suppliers(context, &mut Default::default()).unwrap();
        context.store.group_suppliers().load(group_id).unwrap().contains_key(&member)
    };
    assert!(!is_named_after(ANSWER_TIMEOUT_MS / 2));
    // Each day starts with the next 4 of the 33 members.
    assert!((0..9).any(|_| is_named_after(RETRY_INTERVAL_MS)));
}

#[test]
fn supplier_that_has_never_answered_delays_no_offer() {
    let Fixture { mut scripted, mut sync, admin, member, group_id, .. } = Fixture::with_other_members(30);
    let context = &mut scripted.device.context;
    sync.open_gap(context, GapRow::new(admin.account_id(), GapCause::Expiry, context.relay_time_ms - 1)).unwrap();
    let silent_device = DeviceAddress { account_id: AccountId([0; 16]), ..member };
    let requested_at = sync.schedule_request(context, silent_device, RequestState::Sent).unwrap();
    context.store.group_suppliers().insert(group_id, silent_device, requested_at).unwrap();
    let request_id = sync.schedule_request(context, member, RequestState::Sent).unwrap();
    let offer = ReportedGaps { offered_complete_group_ids: vec![group_id.to_bytes()], ..ReportedGaps::default() };
    assert!(context.store.sync_peers().record_answer(member, request_id, &offer).unwrap());

    let mut peers = context.store.sync_peers().load_all().unwrap();
    sync.review_group_suppliers(context, &mut peers).unwrap();
    assert!(context.store.group_suppliers().load(group_id).unwrap().contains_key(&member));
}

#[test]
fn restored_device_reports_its_gap_to_a_member_that_has_only_offered_their_group() {
    for is_offered in [false, true] {
        let Fixture { mut scripted, mut sync, member, group_id, .. } = Fixture::new();
        let context = &mut scripted.device.context;
        sync.open_restore_gap(context).unwrap();
        let request_id = sync.schedule_request(context, member, RequestState::Sent).unwrap();
        let offered_group_ids = Vec::from_iter(is_offered.then(|| group_id.to_bytes()));
        let gaps = ReportedGaps { offered_group_ids, ..ReportedGaps::default() };
        assert!(context.store.sync_peers().record_answer(member, request_id, &gaps).unwrap());
        let report = report_gaps(context, member, &SyncRequest::default(), &BTreeSet::new()).unwrap();
        assert_eq!(report.includes(context.account_id()), is_offered);
    }
}

#[test]
fn daily_retry_does_not_restart_the_search_for_hidden_groups() {
    let Fixture { mut scripted, mut sync, member, .. } = Fixture::new();
    let mut is_searching_next_day = |opens_gap: bool| {
        let context = &mut scripted.device.context;
        context.relay_time_ms += RETRY_INTERVAL_MS;
        if opens_gap {
            sync.open_gap(context, GapRow::new(member.account_id, GapCause::Expiry, context.relay_time_ms)).unwrap();
        }
        sync.schedule_request(context, member, RequestState::Sent).unwrap();
        scripted.device.search_hidden_groups().unwrap()
    };
    assert_eq!([true, false, true].map(&mut is_searching_next_day), [true, false, true]);
}

//! Push tokens, blocking and deletion.

use ruvo_protocol::NodeId;
use ruvo_protocol::limits::MAX_BLOCKED_ACCOUNT_COUNT;
use ruvo_protocol::wire::{
    DeleteAccount, ErrorCode, PublishPrekeys, PushPriority, PutRecoveryRecord, SetBlocked, SetPushToken,
};

use super::requests::get_error_code;
use super::*;
use crate::format::shard_request::Kind;
use crate::format::{AccountState, Fence, RemovePushToken, SetAccountState};
use crate::keys::Table;
use crate::{TraceStep, WakeUp};

const LOWER_HALF: HashRange = HashRange { first: 0, last: u64::MAX / 2 };
const UPPER_HALF: HashRange = HashRange { first: u64::MAX / 2 + 1, last: u64::MAX };

fn build_block(account_id: AccountId, is_blocked: bool) -> Kind {
    Kind::SetBlocked(SetBlocked { account_id: account_id.to_bytes(), is_blocked, ..Default::default() })
}

/// A send's ID and its trace ID equal its sequence.
fn build_push_send(
    sender: &TestAccount,
    sequence: u64,
    recipient: &TestAccount,
    priority: PushPriority,
) -> command::Kind {
    let (account_id, push_priority) = (recipient.id().to_bytes(), priority.into());
    let recipients = vec![Recipient { account_id, push_priority, push_collapse_id: 9, ..Recipient::default() }];
    let send = Send {
        send_sequence: sequence,
        send_id: sequence,
        previous_send_id: sequence - 1,
        trace_id: sequence,
        recipients,
        ..Send::default()
    };
    command::Kind::AcceptSend(prepare_send(sender.build_origin(), send))
}

fn forward_outbox(source: &mut TestShard, destination: &mut TestShard) -> Vec<ShardEvent> {
    source.shard.outbox_mut().set_destinations([0, UPPER_HALF.first].into());
    let batch = source.shard.build_forward_batch(UPPER_HALF.first, 0, usize::MAX, NodeId(0)).unwrap();
    destination.apply(command::Kind::ApplyForward(batch))
}

fn has_wake_up(events: &[ShardEvent]) -> bool {
    events.iter().any(|event| matches!(event, ShardEvent::WakeUpRequested(_)))
}

#[test]
fn forwarded_envelope_requests_one_wake_up_after_both_shards_restart() {
    let (sender, recipient) = (TestAccount::find_in_range(LOWER_HALF, 0), TestAccount::find_in_range(UPPER_HALF, 0));
    let (mut source, mut destination) =
        (TestShard::new(LOWER_HALF, &[&sender]), TestShard::new(UPPER_HALF, &[&recipient]));
    destination.request(recipient.build_origin(), Kind::SetPushToken(SetPushToken { token: "token".into() }));
    source.apply(build_push_send(&sender, 1, &recipient, PushPriority::High));
    for shard in [&mut source, &mut destination] {
        shard.write_checkpoint();
        shard.restart();
    }
    assert!(source.shard.outbox().is_send_unanswered(sender.device, 1));

    let events = forward_outbox(&mut source, &mut destination);
    let (device, token) = (recipient.device, Arc::new("token".to_owned()));
    let wake_up = WakeUp {
        device,
        epoch: destination.shard.epoch(),
        sequence: 1,
        token,
        priority: PushPriority::High,
        collapse_id: 9,
    };
    assert!(events.contains(&ShardEvent::WakeUpRequested(wake_up)));
    assert!(events.contains(&ShardEvent::Traced { trace_id: 1, step: TraceStep::Appended { device, sequence: 1 } }));
    assert!(!has_wake_up(&forward_outbox(&mut source, &mut destination)), "a repeated batch wakes nobody");
}

#[test]
fn wake_up_needs_a_priority_and_a_current_token() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    let set_token = || Kind::SetPushToken(SetPushToken { token: "new".into() });
    let remove_token = |token: &str| Kind::RemovePushToken(RemovePushToken { token: token.into() });
    let steps = [
        (set_token(), PushPriority::None, false),
        (remove_token("old"), PushPriority::Normal, true),
        (remove_token("new"), PushPriority::High, false),
        (set_token(), PushPriority::High, true),
        (Kind::SetPushToken(SetPushToken::default()), PushPriority::High, false),
    ];
    for (sequence, (request, priority, expected)) in (1..).zip(steps) {
        assert_eq!(shard.request(recipient.build_origin(), request), None);
        let events = shard.apply(build_push_send(&sender, sequence, &recipient, priority));
        assert_eq!(has_wake_up(&events), expected, "send {sequence}");
    }
}

#[test]
fn fence_refuses_repeated_and_overtaken_changes() {
    let (account, other) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&account]);
    let [first, concurrent, later] =
        [(10, 0), (20, 0), (5, 10)].map(|(login_id, replaced_login_id)| Some(Fence { login_id, replaced_login_id }));
    let mut expected_is_blocked = false;
    for (fence, request_id, is_applied) in [
        (first, 12, true),
        (first, 12, false),
        (first, 11, false),
        (concurrent, 21, false),
        (first, 13, true),
        (later, 6, true),
        (first, 14, false),
    ] {
        let (origin, kind) = (Some(account.build_origin()), Some(build_block(other.id(), !expected_is_blocked)));
        let request = ShardRequest { request_id, origin, kind, fence, ..ShardRequest::default() };
        let error_code = get_error_code(shard.shard.execute_request(request).unwrap().kind);
        assert_eq!(error_code, (!is_applied).then_some(ErrorCode::Unavailable), "request {request_id}");
        shard.write_checkpoint();
        shard.restart();
        expected_is_blocked ^= is_applied;
        let blocked_ids = &shard.shard.load_account(account.id()).unwrap().unwrap().blocked_account_ids;
        assert_eq!(blocked_ids.contains(&other.id()), expected_is_blocked, "request {request_id}");
    }
}

#[test]
fn blocked_sender_is_acknowledged_but_skips_the_mailbox() {
    let [sender, blocker, other] = [1, 2, 3].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &blocker, &other]);
    assert_eq!(shard.request(blocker.build_origin(), build_block(sender.id(), true)), None);
    shard.write_checkpoint();
    shard.restart();
    shard.apply(sender.build_send(1, &[&blocker, &other], "blocked"));
    shard.apply(other.build_send(1, &[&blocker], "from another"));
    assert_eq!(shard.build_ack(&sender), SendAck { accepted_sequence: 1, accepted_send_id: 1, ..SendAck::default() });

    shard.request(blocker.build_origin(), build_block(sender.id(), false));
    shard.apply(sender.build_send(2, &[&blocker], "unblocked"));
    assert_eq!(shard.read_bodies(&blocker, 0).unwrap(), ["from another", "unblocked"]);
    assert_eq!(shard.read_bodies(&other, 0).unwrap(), ["blocked"]);
}

#[test]
fn blocking_is_limited_and_needs_the_current_incarnation() {
    let account = TestAccount::new(1);
    let mut shard = TestShard::new(HashRange::FULL, &[&account]);
    let mut block = |origin, account_id| get_error_code(shard.request(origin, build_block(account_id, true)));
    let build_id = |number: usize| AccountId((number as u128).to_le_bytes());
    for number in (0..MAX_BLOCKED_ACCOUNT_COUNT).chain([0]) {
        assert_eq!(block(account.build_origin(), build_id(number)), None);
    }
    assert_eq!(block(account.build_origin(), build_id(usize::MAX)), Some(ErrorCode::LimitExceeded));
    assert_eq!(block(account.build_origin(), account.id()), Some(ErrorCode::Malformed));
    let old_copy = Origin { incarnation: 1, ..account.build_origin() };
    assert_eq!(block(old_copy, build_id(0)), Some(ErrorCode::DeviceSuperseded));
    assert_eq!(
        block(Origin { device_index: 2, ..account.build_origin() }, build_id(0)),
        Some(ErrorCode::DeviceRevoked)
    );
}

#[test]
fn deleted_account_loses_its_data_and_cannot_return_but_its_sends_arrive() {
    [false, true].into_iter().for_each(check_deleted_account);
}

fn check_deleted_account(uses_runs: bool) {
    let (account, sender) = (TestAccount::find_in_range(LOWER_HALF, 0), TestAccount::find_in_range(LOWER_HALF, 1));
    let recipient = TestAccount::find_in_range(UPPER_HALF, 0);
    let (mut shard, mut destination) = (
        TestShard::new_with_layout(LOWER_HALF, &[&account, &sender], uses_runs),
        TestShard::new(UPPER_HALF, &[&recipient]),
    );
    let put_record = || Kind::PutRecoveryRecord(PutRecoveryRecord { record: "record".into() });
    shard.request(account.build_origin(), put_record());
    shard.apply(sender.build_send(1, &[&account], "unread"));
    shard.apply(account.build_send(1, &[&recipient], "goodbye"));
    shard.write_checkpoint();
    assert!(shard.merge_and_count_envelope_bytes() > 0);

    assert_eq!(shard.request(account.build_origin(), Kind::DeleteAccount(DeleteAccount {})), None);
    shard.write_checkpoint();
    shard.restart();
    assert_eq!(shard.merge_and_count_envelope_bytes(), 0);
    let create =
        CreateAccount { first_entry: Some(account.first_entry.clone()), fallback_key: Some(build_prekey("key")) };
    let recovery_login = Origin { device_index: 0, ..account.build_origin() };
    for request in [Kind::CreateAccount(create), put_record(), Kind::DeleteAccount(DeleteAccount {})] {
        assert_eq!(get_error_code(shard.request(recovery_login.clone(), request)), Some(ErrorCode::AccountDeleted));
    }
    let publish = Kind::PublishPrekeys(PublishPrekeys::default());
    assert_eq!(get_error_code(shard.request(account.build_origin(), publish)), Some(ErrorCode::AccountDeleted));
    assert_eq!(shard.shard.state.get(&Table::Recovery.build_account_key(account.id())).unwrap(), None);
    let events = shard.apply(build_push_send(&sender, 2, &account, PushPriority::High));
    assert!(
        events
            .contains(&ShardEvent::Traced { trace_id: 2, step: TraceStep::Undeliverable { account_id: account.id() } })
    );
    // The sender is told only from feature version 2, which starts a branch.
    shard.apply(command::Kind::StartBranch(1));
    shard.apply(sender.build_send(3, &[&account], "reported"));
    let results = shard.build_ack(&sender).results;
    assert_eq!(
        results.iter().map(|it| (it.send_sequence, it.recipients[0].is_deleted)).collect::<Vec<_>>(),
        [(2, false), (3, true)]
    );

    let Some(ShardEvent::ForwardApplied(ack)) = forward_outbox(&mut shard, &mut destination).pop() else {
        panic!("no ack")
    };
    shard.apply(command::Kind::RecordProgress(*ack));
    assert_eq!(shard.shard.outbox().operation_count(), 0);
    assert_eq!(destination.read_bodies(&recipient, 0).unwrap(), ["goodbye"]);
}

pub(super) fn build_state_change(account: &TestAccount, state: AccountState, previous_change_id: u64) -> command::Kind {
    let (account_id, change_id) = (account.id().to_bytes(), previous_change_id + 1);
    command::Kind::SetAccountState(SetAccountState {
        account_id,
        state: state.into(),
        change_id,
        previous_change_id,
        includes_unknown: false,
    })
}

#[test]
fn suspended_account_only_receives_and_a_late_change_is_ignored() {
    let (account, sender) = (TestAccount::find_in_range(LOWER_HALF, 0), TestAccount::find_in_range(LOWER_HALF, 1));
    let mut shard = TestShard::new(LOWER_HALF, &[&account, &sender]);
    let set_token = || Kind::SetPushToken(SetPushToken { token: "token".to_owned() });
    shard.request(account.build_origin(), set_token());
    let suspension = build_state_change(&account, AccountState::Suspended, 0);
    assert_eq!(shard.apply(suspension.clone()), [ShardEvent::AccountStateSet { account_id: account.id() }]);
    shard.write_checkpoint();
    shard.restart();

    assert_eq!(shard.apply(account.build_send(1, &[&sender], "dropped")), []);
    assert_eq!(get_error_code(shard.request(account.build_origin(), set_token())), Some(ErrorCode::AccountSuspended));
    let is_wake_up = |event: &ShardEvent| matches!(event, ShardEvent::WakeUpRequested(_));
    assert!(!shard.apply(build_push_send(&sender, 1, &account, PushPriority::High)).iter().any(is_wake_up));

    shard.apply(build_state_change(&account, AccountState::Active, 1));
    assert_eq!(shard.apply(suspension), []);
    assert!(shard.apply(build_push_send(&sender, 2, &account, PushPriority::High)).iter().any(is_wake_up));
    assert_eq!(shard.read_bodies(&account, 0).unwrap().len(), 2);
    shard.apply(account.build_send(1, &[&sender], "repeated"));
    assert_eq!(shard.read_bodies(&sender, 0).unwrap(), ["repeated"]);

    shard.apply(build_state_change(&account, AccountState::Deleted, 2));
    assert_eq!(shard.apply(build_state_change(&account, AccountState::Active, 3)), []);
    assert_eq!(get_error_code(shard.request(account.build_origin(), set_token())), Some(ErrorCode::AccountDeleted));
}

//! Own operations are sealed with current members and in order, or are reported as held or as failed.

use std::time::Duration;

use ruvo_client::{
    Change, Content, ConversationId, Error, Event, FailureReason, HoldReason, MessageState, Receipt, StateScope,
    TimeoutCause,
};
use serde_json::json;

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::sdk_device::{SdkDevice, UnloggedGroups, assert_converged, generate_texts, list_files, run_sync_rounds};

/// For a call that must time out.
pub const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns an admin, two members and their group, which all of them know.
pub fn create_group(cluster: &TestCluster) -> ([SdkDevice; 3], ConversationId) {
    let devices = [(); 3].map(|()| SdkDevice::create_account(cluster));
    let [admin, first, second] = &devices;
    let group_id = admin.upload(admin.create_group(&[first.account_id(), second.account_id()])).conversation_id;
    run_sync_rounds(&[first, second, admin]);
    (devices, group_id)
}

/// Like [`create_group`]. The admin then removes the last member, and is restored from an earlier backup.
fn restore_admin_after_removal(cluster: &TestCluster) -> ([SdkDevice; 3], ConversationId) {
    let ([admin, member, removed], group_id) = create_group(cluster);
    let restored = admin.copy(cluster);
    admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    run_sync_rounds(&[&member, &removed, &admin]);
    ([restored, member, removed], group_id)
}

#[track_caller]
fn expect_failure(device: &SdkDevice, receipt: &Receipt, expected_reason: FailureReason) {
    let result = device.wait_for_acknowledgement(receipt, TIMEOUT);
    let Err(Error::OperationFailed(failure)) = result else { panic!("{result:?}") };
    assert_eq!((failure.operation_id, failure.reason), (receipt.operation_id, expected_reason));
    assert!(device.list_failed_operations(receipt.conversation_id).unwrap().contains(&failure));
}

#[test]
fn call_that_only_sends_applies_a_removal_first_even_if_it_stayed_connected() {
    let cluster = TestCluster::start();
    let ([admin, sender, removed], group_id) = create_group(&cluster);
    let direct_receipt = sender.open_direct_conversation(admin.account_id()).unwrap();
    sender.wait_for_acknowledgement(&direct_receipt, TIMEOUT).unwrap();
    admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    sender.send_text(group_id, "after the removal").unwrap();
    sender.flush(TIMEOUT).unwrap();
    sender.disconnect();

    assert_eq!(sender.list_members(group_id).unwrap().len(), 2);
    run_sync_rounds(&[&removed, &admin, &sender]);
    assert_converged(&[&admin, &sender], group_id, &["after the removal"]);
    assert!(removed.read_texts(group_id).is_empty());
}

#[test]
fn message_that_was_written_offline_reaches_a_member_that_was_added_meanwhile() {
    let cluster = TestCluster::start();
    let ([admin, sender, _], group_id) = create_group(&cluster);
    let added = SdkDevice::create_account(&cluster);
    let receipt = sender.send_text(group_id, "offline");
    admin.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    sender.upload(receipt);

    added.sync_once();
    assert_converged(&[&added], group_id, &["offline"]);
}

#[test]
fn message_of_a_removed_sender_fails_unless_it_was_added_again() {
    let cluster = TestCluster::start();
    let ([admin, readded, removed], group_id) = create_group(&cluster);
    admin.publish(group_id, Change::RemoveMembers(vec![readded.account_id(), removed.account_id()]));
    admin.publish(group_id, Change::AddMembers(vec![readded.account_id()]));
    readded.send(group_id, "added again");
    let (events, receipt) = (removed.subscribe(), removed.send_text(group_id, "removed").unwrap());
    assert_eq!(removed.sync_once().failed_count, 1);
    let mut events = std::iter::from_fn(|| events.wait_for_event(Duration::ZERO));
    assert!(events.any(|event| matches!(event, Event::OperationFailed(it) if it.operation_id == receipt.operation_id)));

    let removed = removed.restart();
    expect_failure(&removed, &receipt, FailureReason::NotMember);
    run_sync_rounds(&[&admin, &readded, &removed]);
    assert_converged(&[&admin, &readded], group_id, &["added again"]);
    assert!(removed.read_texts(group_id).is_empty());
    assert_eq!(removed.sync_once().pending_count, 0);
}

#[test]
fn acknowledged_message_that_follows_the_removal_is_reported_when_that_arrives() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = create_group(&cluster);
    admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    let restored = removed.lose_mailbox(&cluster, group_id);
    let receipt = restored.publish_despite_hold(group_id, Change::Send(Content::from_text("too late")));

    run_sync_rounds(&[&admin, &member, &restored]);
    expect_failure(&restored, &receipt, FailureReason::NotMember);
    assert!([admin, member, restored].iter().all(|device| device.read_texts(group_id).is_empty()));
}

#[test]
fn held_message_delays_nothing_else_and_is_sent_when_a_member_has_answered() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = restore_admin_after_removal(&cluster);
    let events = admin.subscribe();
    let receipt = admin.send_text(group_id, "held").unwrap();
    admin.send(admin.open_conversation(&member), "direct");
    let change = Change::SetState { scope: ruvo_client::StateScope::Account, key: "muted".into(), value: "1".into() };
    admin.publish(group_id, change);

    let report = admin.sync(TIMEOUT).unwrap();
    assert_eq!((report.pending_count, report.held_count), (1, 1));
    let expected_reason = Some(HoldReason::MembershipGap);
    assert_eq!(
        admin.wait_for_acknowledgement(&receipt, SHORT_TIMEOUT).unwrap_err().find_hold_reason(),
        expected_reason
    );
    assert_eq!(admin.revoke_device(admin.device_id(), SHORT_TIMEOUT).unwrap_err().find_hold_reason(), expected_reason);
    let reasons = std::iter::from_fn(|| events.wait_for_event(Duration::ZERO)).filter_map(|event| match event {
        Event::HoldChanged { reason, .. } => Some(reason),
        _ => None,
    });
    assert_eq!(reasons.collect::<Vec<_>>(), [expected_reason]);

    let admin = admin.restart();
    let conversation = admin.get_conversation(group_id).unwrap();
    let message = conversation.last_message.unwrap();
    assert_eq!((conversation.hold_reason, message.hold_reason), (expected_reason, expected_reason));
    assert_eq!((message.state, message.time_ms()), (MessageState::Pending, None));

    // The removed member's answer does not confirm its own membership.
    run_sync_rounds(&[&removed, &admin]);
    run_sync_rounds(&[&member, &admin, &removed]);
    assert!(admin.list_held_operations(None).unwrap().is_empty());
    assert_converged(&[&admin, &member], group_id, &["held"]);
    assert!(removed.read_texts(group_id).is_empty());
}

#[test]
fn app_cancels_one_held_message_and_releases_the_other() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, member, _removed], group_id) = restore_admin_after_removal(&cluster);
    let [cancelled, released] = ["cancelled", "released"].map(|text| admin.send_text(group_id, text).unwrap());
    assert_eq!(admin.release_held_operations(group_id).unwrap_err().code(), "not_held");
    assert_eq!(admin.sync_once().held_count, 2);

    assert_eq!(admin.cancel_held_operations(group_id, cancelled.operation_id).unwrap(), [cancelled.operation_id]);
    assert_eq!(admin.sync_once().held_count, 1);
    expect_failure(&admin, &cancelled, FailureReason::Cancelled);
    assert_eq!(admin.upload(admin.release_held_operations(group_id)).operation_id, released.operation_id);
    assert_eq!(admin.cancel_held_operations(group_id, released.operation_id).unwrap_err().code(), "not_held");

    run_sync_rounds(&[&member, &admin]);
    assert_eq!([&admin, &member].map(|device| device.read_texts(group_id)), [["released"]; 2]);
    assert!(!member.has_gap(group_id));
}

#[test]
fn cancelled_state_is_erased_from_the_files() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, _member, _removed], group_id) = restore_admin_after_removal(&cluster);
    let value = "cancelled title";
    let is_in_files = || {
        let mut files = list_files(&admin.directory).into_iter().map(|path| std::fs::read(path).unwrap());
        files.any(|bytes| bytes.windows(value.len()).any(|window| window == value.as_bytes()))
    };
    let change = Change::SetState { scope: StateScope::Conversation, key: "title".into(), value: value.into() };
    admin.submit(group_id, change).unwrap();
    assert_eq!(admin.sync_once().held_count, 1);
    assert!(is_in_files());
    admin.cancel_held_operations(group_id, None).unwrap();
    assert!(!is_in_files());
}

#[test]
fn restored_backup_does_not_send_a_message_that_was_cancelled_after_it() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = restore_admin_after_removal(&cluster);
    let receipt = admin.send_text(group_id, "cancelled").unwrap();
    assert_eq!(admin.sync_once().held_count, 1);
    let restored = admin.copy(&cluster);
    admin.cancel_held_operations(group_id, receipt.operation_id).unwrap();
    run_sync_rounds(&[&admin, &member, &removed]);

    run_sync_rounds(&[&restored, &member, &removed]);
    expect_failure(&restored, &receipt, FailureReason::Cancelled);
    assert!([restored, member, removed].iter().all(|device| device.read_texts(group_id).is_empty()));
}

#[test]
fn unsent_message_of_a_restored_device_reaches_a_member_that_was_added_after_the_backup() {
    let cluster = TestCluster::start();
    // The sole founder has no member that could confirm that the message was never sent.
    for has_other_founders in [true, false] {
        let [admin, first, second] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
        let mut members = if has_other_founders { vec![first, second] } else { Vec::new() };
        let member_ids: Vec<_> = members.iter().map(|member| member.account_id()).collect();
        let group_id = admin.upload(admin.create_group(&member_ids)).conversation_id;
        let mut restored = admin.copy(&cluster);
        members.extend([(); 2].map(|()| SdkDevice::create_account(&cluster)));
        let added_ids = members[member_ids.len()..].iter().map(|member| member.account_id()).collect();
        admin.publish(group_id, Change::AddMembers(added_ids));
        // An operation that only the lost copy has keeps the count of operations from proving anything.
        admin.upload(admin.create_group(&[]));
        admin.sync_once();
        restored.send_text(group_id, "offline").unwrap();
        restored = if has_other_founders { restored.copy(&cluster) } else { restored.restart() };

        let devices: Vec<_> = [&restored].into_iter().chain(&members).collect();
        run_sync_rounds(&devices);
        assert_converged(&devices[1..], group_id, &["offline"]);
    }
}

#[test]
fn answer_of_the_account_that_a_held_operation_removes_counts() {
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = create_group(&cluster);
    let restored = admin.copy(&cluster);
    // A correspondent that never answers keeps the own gap open.
    let absent = SdkDevice::create_account(&cluster);
    admin.open_conversation(&absent);
    admin.sync_once();
    restored.submit(group_id, Change::RemoveMembers(vec![removed.account_id()])).unwrap();

    run_sync_rounds(&[&restored, &member, &removed]);
    assert_eq!(member.list_members(group_id).unwrap().len(), 2);
}

#[test]
fn held_delete_is_not_cancellable() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = TestCluster::start();
    let ([admin, _member, _removed], group_id) = restore_admin_after_removal(&cluster);
    let message = admin.send_text(group_id, "deleted").unwrap();
    let delete = admin.delete_message(group_id, message.operation_id).unwrap();
    assert_eq!(admin.sync_once().held_count, 2);
    assert_eq!(admin.cancel_held_operations(group_id, delete.operation_id).unwrap_err().code(), "not_cancellable");
    assert_eq!(admin.list_held_operations(group_id).unwrap().len(), 2);
}

#[test]
fn direct_message_does_not_overtake_a_group_message_that_waits_for_the_mailbox_and_a_prekey() {
    let cluster = TestCluster::start();
    let ([admin, sender, _stranger], group_id) = create_group(&cluster);
    let direct_id = sender.open_conversation(&admin);
    let message_ids = [group_id, direct_id].map(|id| sender.send_text(id, "text").unwrap().operation_id);
    sender.sync_once();

    let device_id = json!(admin.device_id());
    let [first, second] = message_ids.map(|message_id| {
        let trace = cluster.run_admin(&["trace-message", &message_id.to_string()]);
        let step = trace["steps"].as_array().unwrap().iter().find(|step| step["device_id"] == device_id).unwrap();
        step["sequence"].as_u64().unwrap()
    });
    assert!(first < second, "the mailbox sequences are {first} and {second}");
}

/// Creates an account whose shard has all of `failed_nodes` if it `is_unavailable`, and otherwise does not.
pub fn create_account_by_availability(
    cluster: &TestCluster,
    failed_nodes: &[usize],
    is_unavailable: bool,
) -> SdkDevice {
    loop {
        let device = SdkDevice::create_account(cluster);
        let replicas =
            cluster.list_replicas(cluster.cluster_map().find_shard(device.account_id().shard_hash()).shard_id);
        if failed_nodes.iter().all(|node| replicas.contains(node)) == is_unavailable {
            return device;
        }
    }
}

#[test]
fn thousands_of_messages_to_an_unavailable_shard_delay_no_other_conversation() {
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let failed_nodes = &cluster.list_replicas(cluster.list_shard_ids()[0])[..2];
    let create_account = |is_unavailable| create_account_by_availability(&cluster, failed_nodes, is_unavailable);
    let [sender, friend, absent] = [false, false, true].map(create_account);
    let [friend_id, absent_id] = [&friend, &absent].map(|peer| sender.open_conversation(peer));
    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());

    let texts = generate_texts("waiting", 3_000);
    sender.submit_batch(absent_id, texts.iter().map(|text| Change::Send(Content::from_text(text)))).unwrap();
    sender.wait_for_acknowledgement(&sender.send_text(friend_id, "first").unwrap(), TIMEOUT).unwrap();
    let sender = sender.restart();
    sender.wait_for_acknowledgement(&sender.send_text(friend_id, "second").unwrap(), TIMEOUT).unwrap();

    cluster.start_stopped_nodes();
    run_sync_rounds(&[&sender, &absent, &friend]);
    assert_converged(&[&sender, &absent], absent_id, &texts);
    assert_converged(&[&sender, &friend], friend_id, &["first", "second"]);
}

#[test]
fn removal_in_a_group_with_an_unavailable_member_delays_no_direct_message() {
    /// Below the session's `stall_timeout`, after which a new login reports the accepted sends.
    const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(15);
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let failed_nodes = &cluster.list_replicas(cluster.list_shard_ids()[0])[..2];
    let create_account = |is_unavailable| create_account_by_availability(&cluster, failed_nodes, is_unavailable);
    let [sender, friend, removed, absent] = [false, false, false, true].map(create_account);
    let member_ids = [&friend, &absent, &removed].map(|device| device.account_id());
    let group_id = sender.upload(sender.create_group(&member_ids)).conversation_id;
    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());
    let friend_id = sender.open_conversation(&friend);

    sender.submit(group_id, Change::RemoveMembers(vec![removed.account_id()])).unwrap();
    sender.wait_for_acknowledgement(&sender.send_text(friend_id, "direct").unwrap(), ACKNOWLEDGEMENT_TIMEOUT).unwrap();
}

#[test]
fn direct_message_does_not_overtake_a_group_message_for_a_member_that_the_mailbox_adds() {
    let cluster = TestCluster::start();
    let [admin, sender, newcomer] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let group_id = admin.upload(admin.create_group(&[sender.account_id()])).conversation_id;
    let direct_id = sender.open_conversation(&newcomer);
    sender.sync_once();
    admin.publish(group_id, Change::AddMembers(vec![newcomer.account_id()]));
    admin.send_all(group_id, &generate_texts("backlog", 500));

    let receipts = [group_id, direct_id].map(|id| sender.send_text(id, "text").unwrap());
    run_sync_rounds(&[&sender, &newcomer]);
    let [group_time_ms, direct_time_ms] = receipts.map(|receipt| {
        let identity = ruvo_client::Identity { author: sender.account_id(), id: receipt.operation_id };
        newcomer.get_message(receipt.conversation_id, identity).unwrap().unwrap().time_ms().unwrap()
    });
    assert!(group_time_ms <= direct_time_ms, "uploaded at {group_time_ms} and {direct_time_ms}");
}

#[test]
fn recipient_on_an_unavailable_shard_delays_no_other_and_gets_its_keys_later() {
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let failed_nodes = &cluster.list_replicas(cluster.list_shard_ids()[0])[..2];
    let create_account = |is_unavailable| create_account_by_availability(&cluster, failed_nodes, is_unavailable);
    let [sender, friend, removed, absent] = [false, false, false, true].map(create_account);
    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());

    let absent_id = sender.open_direct_conversation(absent.account_id()).unwrap().conversation_id;
    sender.send_text(absent_id, "first").unwrap();
    let group_id =
        sender.create_group(&[friend.account_id(), absent.account_id(), removed.account_id()]).unwrap().conversation_id;
    let group_receipt = sender.send_text(group_id, "second").unwrap();
    // The second step of a removal must not wait for the unavailable member either.
    sender.submit(group_id, Change::RemoveMembers(vec![removed.account_id()])).unwrap();
    let friend_id = sender.open_direct_conversation(friend.account_id()).unwrap().conversation_id;
    sender.wait_for_acknowledgement(&sender.send_text(friend_id, "third").unwrap(), TIMEOUT).unwrap();
    friend.connect().unwrap();
    wait_until("the direct message", || friend.get_conversation(friend_id).is_ok_and(|it| it.last_message.is_some()));
    assert_eq!(friend.read_texts(group_id), ["second"]);

    // Once they are acknowledged, the recipient needs nothing more from the sender.
    cluster.start_stopped_nodes();
    sender.wait_for_acknowledgement(&group_receipt, TIMEOUT).unwrap();
    drop((sender, friend));
    absent.sync_once();
    assert_converged(&[&absent], absent_id, &["first"]);
    assert_converged(&[&absent], group_id, &["second"]);
}

#[test]
fn timeout_names_the_sends_that_wait_for_another_shard() {
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let failed_nodes = &cluster.list_replicas(cluster.list_shard_ids()[0])[..2];
    let [sender, absent] =
        [false, true].map(|is_unavailable| create_account_by_availability(&cluster, failed_nodes, is_unavailable));
    let conversation_id = sender.open_conversation(&absent);
    run_sync_rounds(&[&sender, &absent]);
    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());
    sender.send_text(conversation_id, "waiting").unwrap();
    wait_until("the cause", || {
        let result = sender.sync(SHORT_TIMEOUT);
        matches!(result, Err(Error::Timeout { source: Some(TimeoutCause::SendIncomplete), .. }))
    });
}

#[test]
fn device_uploads_its_outbox_before_it_revokes_itself() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let laptop = phone.link_device(&cluster);
    let (conversation_id, texts) = (laptop.open_conversation(&friend), generate_texts("text", 2_000));
    let changes = texts.iter().map(|text| Change::Send(Content::from_text(text)));
    laptop.submit_batch(conversation_id, changes).unwrap();
    laptop.revoke_device(laptop.device_id(), TIMEOUT).unwrap();
    assert_eq!(laptop.restart().send_text(conversation_id, "too late").unwrap_err().code(), "device_revoked");

    friend.sync_once();
    assert_eq!(friend.read_texts(conversation_id), texts);
}

#[test]
fn device_uploads_its_outbox_before_it_deletes_its_account() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (conversation_id, texts) = (phone.open_conversation(&friend), generate_texts("text", 2_000));
    phone.submit_batch(conversation_id, texts.iter().map(|text| Change::Send(Content::from_text(text)))).unwrap();
    phone.delete_account(TIMEOUT).unwrap();

    friend.sync_once();
    assert_eq!(friend.read_texts(conversation_id), texts);
}

#[test]
fn message_to_a_deleted_account_fails() {
    let cluster = TestCluster::start();
    let [laptop, stranger, deleted] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = laptop.open_conversation(&deleted);
    let earlier_id = laptop.send(conversation_id, "before");
    deleted.delete_account(TIMEOUT).unwrap();

    for device in [&laptop, &stranger] {
        assert_eq!(device.verify_accounts(&[deleted.account_id()], TIMEOUT).unwrap_err().code(), "unknown_account");
    }
    let opening = stranger.open_direct_conversation(deleted.account_id()).unwrap();
    expect_failure(&stranger, &opening, FailureReason::RecipientDeleted);
    expect_failure(&laptop, &laptop.send_text(conversation_id, "after").unwrap(), FailureReason::RecipientDeleted);
    laptop.upload(laptop.delete_message(conversation_id, earlier_id));
    let later_device = laptop.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone, &later_device]);
    for device in [&laptop, &phone, &later_device] {
        let messages = device.read_messages(conversation_id, ruvo_client::Direction::Forward, None, 10).unwrap();
        let reasons: Vec<_> = messages.iter().map(|message| message.failure_reason).collect();
        assert_eq!(reasons, [None, Some(FailureReason::RecipientDeleted)]);
    }
}

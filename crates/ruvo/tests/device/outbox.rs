//! Own operations are sealed with current members and in order, or are reported as failed.

use std::time::Duration;

use ruvo_client::{Change, Content, ConversationId, Error, Event, FailureReason, Receipt, TimeoutCause};
use serde_json::json;

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::sdk_device::{SdkDevice, assert_converged, generate_texts, run_sync_rounds};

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
    // A removal must not wait for the unavailable member either.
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

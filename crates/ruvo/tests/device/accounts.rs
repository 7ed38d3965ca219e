//! Blocking, account deletion, rate limits and `trace-message`.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use ruvo_client::{Change, Client, Content, Error, OperationId, TimeoutCause};
use ruvo_cluster::LocalNode;
use ruvo_protocol::wire::ErrorCode;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, TestCluster, run_command, wait_until};
use crate::sdk_device::{
    SdkDevice, assert_converged, count_envelopes, create_directory_path, generate_texts, run_sync_rounds,
    start_cluster_with_short_retention, wait_for_expiry,
};

/// Returns each step's event and its stage or state.
fn trace_message(cluster: &TestCluster, message_id: OperationId) -> Value {
    let trace = cluster.run_admin(&["trace-message", &message_id.to_string()]);
    let steps = trace["steps"].as_array().unwrap().iter();
    steps.map(|step| json!([step["event"], step.get("stage").or(step.get("state"))])).collect()
}

#[test]
fn blocked_account_reaches_no_device_until_it_is_unblocked() {
    let cluster = TestCluster::start();
    let (laptop, sender) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = sender.open_conversation(&laptop);
    sender.send(conversation_id, "before");
    laptop.set_blocked(sender.account_id(), true, TIMEOUT).unwrap();
    assert_eq!(phone.list_blocked_accounts(TIMEOUT).unwrap(), [sender.account_id()]);

    let message_id = sender.send(conversation_id, "blocked");
    run_sync_rounds(&[&laptop, &phone, &sender]);
    for device in [&laptop, &phone] {
        assert_eq!(device.read_texts(conversation_id), ["before"]);
        assert!(device.has_gap(conversation_id));
    }
    assert_eq!(laptop.get_conversation(conversation_id).unwrap(), phone.get_conversation(conversation_id).unwrap());
    assert_eq!(trace_message(&cluster, message_id), json!([["accepted", "complete"], ["blocked", null]]));

    phone.set_blocked(sender.account_id(), false, TIMEOUT).unwrap();
    sender.send(conversation_id, "after");
    run_sync_rounds(&[&laptop, &phone, &sender]);
    assert_converged(&[&laptop, &phone], conversation_id, &["before", "blocked", "after"]);
}

#[test]
fn blocked_account_gets_no_sync_request_until_it_is_unblocked() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, sender] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = sender.open_conversation(&laptop);
    laptop.sync_once();
    sender.send(conversation_id, "expired");
    laptop.set_blocked(sender.account_id(), true, TIMEOUT).unwrap();
    wait_for_expiry();

    let envelope_count = count_envelopes(&cluster, &sender);
    run_sync_rounds(&[&laptop, &sender]);
    assert_eq!(count_envelopes(&cluster, &sender), envelope_count);
    assert!(laptop.has_gap(conversation_id));

    // The client stays connected, and the sender writes nothing more.
    laptop.sync(TIMEOUT).unwrap();
    laptop.set_blocked(sender.account_id(), false, TIMEOUT).unwrap();
    laptop.sync(TIMEOUT).unwrap();
    sender.sync_once();
    laptop.sync_once();
    assert_converged(&[&laptop], conversation_id, &["expired"]);
}

#[test]
fn deleted_account_stops_its_devices_and_its_group_continues() {
    let cluster = TestCluster::start();
    let (laptop, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let (phone, friend) = (laptop.link_device(&cluster), SdkDevice::create_account(&cluster));
    let other = SdkDevice::create_account(&cluster);
    let group_id = laptop.upload(laptop.create_group(&[friend.account_id(), other.account_id()])).conversation_id;
    laptop.send(group_id, "goodbye");
    phone.sync(TIMEOUT).unwrap();
    laptop.delete_account(TIMEOUT).unwrap();
    laptop.delete_account(TIMEOUT).unwrap();

    assert!(matches!(phone.sync(TIMEOUT), Err(Error::AccountDeleted)));
    let token = cluster.client_config().sign_up_token.as_deref().unwrap();
    assert!(matches!(laptop.register_again(token, TIMEOUT), Err(Error::AccountDeleted)));
    let recovery =
        Client::recover_account(create_directory_path(&cluster), cluster.client_config(), &recovery_key, TIMEOUT);
    assert!(matches!(recovery, Err(Error::AccountDeleted)));
    assert!(cluster.administrator().inspect_account(laptop.account_id()).unwrap().mailboxes.is_empty());

    friend.sync_once();
    friend.send(group_id, "still here");
    run_sync_rounds(&[&friend, &other]);
    for device in [&friend, &other] {
        assert_converged(&[device], group_id, &["goodbye", "still here"]);
        let members = device.list_members(group_id).unwrap();
        assert_eq!((members.len(), members.iter().filter(|member| member.is_admin).count()), (2, 1));
    }
}

#[test]
fn rate_limit_is_not_counted_as_a_refusal_of_the_cluster() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.rate_limits.recipients_per_second = NonZeroU32::new(2).unwrap();
        options.spec.rate_limits.recipient_burst = 2;
    });
    let (sender, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    sender.send_all(sender.open_conversation(&friend), &generate_texts("message", 4));
    let statuses = cluster.administrator().list_statuses().into_iter();
    let counters = Vec::from_iter(statuses.map(|(_, status)| status.unwrap().node.counters));
    assert!(counters.iter().any(|counters| counters.rate_limited_count > 0));
    assert!(counters.iter().all(|counters| counters.refused_send_count == 0));
}

#[test]
fn rate_limit_delays_one_account_and_loses_nothing() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.rate_limits.recipients_per_second = NonZeroU32::new(50).unwrap();
        options.spec.rate_limits.recipient_burst = 100;
    });
    let (sender, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = sender.open_conversation(&friend);
    let (texts, started_at) = (generate_texts("message", 150), Instant::now());
    sender.send_all(conversation_id, &texts);
    // Each of the 150 sends names both accounts.
    assert!(started_at.elapsed() >= Duration::from_millis(3_900));
    friend.sync_once();
    assert_converged(&[&friend], conversation_id, &texts);
    let statuses = cluster.administrator().list_statuses().into_iter();
    assert!(statuses.map(|(_, status)| status.unwrap().node.counters.rate_limited_count).sum::<u64>() > 0);
}

#[test]
fn trace_follows_a_message_until_its_device_acknowledges() {
    let cluster = TestCluster::start();
    let (sender, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let message_id = sender.send(sender.open_conversation(&friend), "Hello");
    let build_trace = |state| json!([["accepted", "complete"], ["appended", state]]);
    assert_eq!(trace_message(&cluster, message_id), build_trace("waiting"));
    friend.connect().unwrap();
    wait_until("the acknowledgement", || trace_message(&cluster, message_id) == build_trace("acknowledged"));

    let config_path = cluster.admin_config_path();
    let (exit_code, result) =
        run_command(&["admin", "--config", config_path.to_str().unwrap(), "trace-message", &"1".repeat(16)]);
    assert_eq!((exit_code, &result["error"]["code"]), (1, &json!("not_found")));
}

#[test]
fn timeout_names_the_rate_limit() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.rate_limits.recipients_per_second = NonZeroU32::MIN;
        options.spec.rate_limits.recipient_burst = 0;
    });
    let sender = SdkDevice::create_account(&cluster);
    let conversation_id = sender.create_group(&[]).unwrap().conversation_id;
    sender.submit_batch(conversation_id, vec![Change::Send(Content::from_text("Hello")); 200]).unwrap();
    wait_until("a timeout with the rate limit as its cause", || {
        matches!(
            sender.flush(Duration::from_millis(200)),
            Err(Error::Timeout { source: Some(TimeoutCause::SendDeferred(error)), .. }) if error.code() == ErrorCode::RateLimited
        )
    });
    let error = sender.flush(Duration::from_millis(200)).unwrap_err();
    assert_eq!(error.code(), "rate_limited");
    assert!(error.find_rate_limit_delay().unwrap() >= Duration::from_secs(1));

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    wait_until("the outage as the cause", || sender.flush(Duration::from_millis(200)).unwrap_err().code() == "timeout");
}

#[test]
fn request_above_the_rate_limit_fails_with_its_own_code() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.rate_limits.requests_per_second = NonZeroU32::MIN;
        options.spec.rate_limits.request_burst = 20;
    });
    let device = SdkDevice::create_account(&cluster);
    wait_until("the code rate_limited", || {
        device.list_blocked_accounts(Duration::from_millis(200)).is_err_and(|error| error.code() == "rate_limited")
    });
}

#[test]
fn admin_commands_name_devices_by_id_and_do_not_wait_for_a_paused_node() {
    let cluster = TestCluster::start();
    let (sender, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = sender.open_conversation(&friend);
    cluster.nodes()[0].pause().unwrap();
    let message_id = sender.send(conversation_id, "Hello");
    // A command that waited for this timeout would report another cause, long after the test's own.
    let run_admin = |arguments: &[&str]| {
        let started_at = Instant::now();
        let result = cluster.run_admin(&[&["--timeout", "3m"], arguments].concat());
        assert!(started_at.elapsed() < TIMEOUT, "{arguments:?} waited for the paused node");
        result
    };

    wait_until("new leaders", || run_admin(&["status"])["health"]["state"] == "degraded");
    let problem = run_admin(&["status"])["health"]["node_problems"][0].take();
    assert!(problem["ids"] == json!([0]) && problem.to_string().contains("nor its peers"), "{problem}");
    assert_eq!(run_admin(&["check-restart", "0"])["may_stop"], true);
    let account = run_admin(&["inspect-mailbox", &friend.account_id().to_string()]);
    assert_eq!(account["mailboxes"][0]["device_id"], json!(friend.device_id()));
    let trace = run_admin(&["trace-message", &message_id.to_string()]);
    assert_eq!(trace["unreachable_nodes"], json!([0]));
    let device_ids = [0, 1].map(|index| &trace["steps"][index]["device_id"]);
    assert_eq!(json!(device_ids), json!([sender.device_id(), friend.device_id()]));
    let backup = run_admin(&["backup", "--output", cluster.directory().join("backup").to_str().unwrap()]);
    assert_eq!(backup["shards"].as_array().unwrap().len(), cluster.cluster_map().list_groups().count());
}

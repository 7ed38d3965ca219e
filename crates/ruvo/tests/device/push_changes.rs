//! A waiting wake-up follows the changes of its device and account.

use std::time::Duration;

use ruvo_relay::PushConfig;

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::gateway::Gateway;
use crate::sdk_device::SdkDevice;

/// Returns, for each node with a waiting wake-up, whether it also has one in flight.
fn list_waiting_queues(cluster: &TestCluster) -> Vec<bool> {
    let statuses = cluster.administrator().list_statuses().into_iter();
    let queues = statuses.map(|(_, status)| status.unwrap().push.unwrap()).filter(|it| it.waiting_count > 0);
    queues.map(|it| it.submitted_count > it.waiting_count + it.collapsed_count + it.cancelled_count).collect()
}

#[test]
fn waiting_wake_up_follows_a_new_token_and_ends_with_its_token_device_or_account() {
    // A node's first request stays unanswered, so its later wake-ups wait.
    let gateway = Gateway::start("http");
    let push = PushConfig {
        max_request_count: 1,
        request_timeout: 10 * TIMEOUT,
        high_priority_interval: Duration::ZERO,
        ..gateway.config.clone()
    };
    let cluster = TestCluster::start_with(|options| options.spec.push = Some(push));
    let [sender, laptop, suspended, deleted, removed, replaced] = [(); 6].map(|()| SdkDevice::create_account(&cluster));
    let revoked = laptop.link_device(&cluster);
    let queue_wake_up = |device: &SdkDevice| {
        let conversation_id = sender.open_conversation(device);
        device.set_push_token(Some("old"), TIMEOUT).unwrap();
        device.disconnect();
        wait_until("a waiting wake-up", || {
            sender.send(conversation_id, "Hello");
            list_waiting_queues(&cluster).contains(&true)
        });
    };
    let set_state = |command, device: &SdkDevice| drop(cluster.run_admin(&[command, &device.account_id().to_string()]));
    let changes: [(&str, &SdkDevice, &dyn Fn()); 4] = [
        ("suspension", &suspended, &|| set_state("suspend-account", &suspended)),
        ("deletion", &deleted, &|| set_state("delete-account", &deleted)),
        ("revocation", &revoked, &|| laptop.revoke_device(revoked.device_id(), TIMEOUT).unwrap()),
        ("token's removal", &removed, &|| removed.set_push_token(None, TIMEOUT).unwrap()),
    ];
    for (name, device, apply_change) in changes {
        queue_wake_up(device);
        apply_change();
        wait_until(&format!("the {name} to cancel the wake-up"), || list_waiting_queues(&cluster).is_empty());
    }

    queue_wake_up(&replaced);
    replaced.set_push_token(Some("new"), TIMEOUT).unwrap();
    let mut has_new_token = false;
    while !has_new_token {
        let request = gateway.receive_request();
        has_new_token = request.parse_body()["wake_ups"][0]["token"] == "new";
        request.respond(204, "", "");
    }
}

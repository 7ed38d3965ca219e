//! `trace-message` claims an acknowledgement only if the device can have received the envelope.

use crate::sdk_device::{SdkDevice, start_cluster_with_short_retention, wait_for_expiry, wait_for_trim};

#[test]
fn expired_envelope_is_not_traced_as_acknowledged_after_the_resync() {
    let cluster = start_cluster_with_short_retention();
    let [recipient, sender] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let message_id = sender.send(sender.open_conversation(&recipient), "expired");
    wait_for_expiry();
    recipient.sync_once();
    wait_for_trim(&cluster, &recipient);

    let trace = cluster.run_admin(&["trace-message", &message_id.to_string()]);
    let step = trace["steps"].as_array().unwrap().iter().find(|step| step["event"] == "appended").unwrap();
    assert_eq!(step["state"], "acknowledged_or_expired");
}

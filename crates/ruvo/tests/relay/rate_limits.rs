//! What the rate limits count of a send that its shard defers.

use std::num::NonZeroU32;

use ruvo_protocol::limits::MAX_RECIPIENT_COUNT;
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode};

use crate::raw_device::{RawDevice, build_cluster_options, start_cluster};

#[test]
fn deferred_send_is_not_charged_for_its_recipients() {
    let mut options = build_cluster_options();
    options.spec.rate_limits.recipients_per_second = NonZeroU32::MIN;
    options.spec.rate_limits.recipient_burst = 10 * MAX_RECIPIENT_COUNT as u32;
    let cluster = start_cluster(options);
    let mut sender = RawDevice::sign_up(&cluster, 1);
    sender.fill_result_limit();

    let send = sender.build_send_to_unknown_accounts();
    let mut deferral_count = 0;
    sender.send(ClientKind::Send(send.clone()));
    while deferral_count < 10 {
        if let ServerKind::Retransmit(wire::Retransmit { refusal, .. }) = sender.receive().unwrap() {
            if let Some(refusal) = refusal {
                assert_eq!(refusal.code(), ErrorCode::Overloaded, "{}", refusal.message);
                deferral_count += usize::from(refusal.message.contains("unconfirmed results"));
            }
            sender.send(ClientKind::Send(send.clone()));
        }
    }
}

//! A connection that has received `ResyncRequired` for expired envelopes receives later ones without polling.

use std::time::{Duration, Instant};

use ruvo_protocol::wire::ResyncReason;

use crate::fixture::{TIMEOUT, TestCluster};

const RETENTION: Duration = Duration::from_secs(1);
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(5);

/// On a slow machine any envelope may expire, so the sends are repeated until one is delivered.
#[tokio::test]
async fn delivery_continues_after_a_resync() {
    let cluster = TestCluster::start_with(|options| options.spec.retention = RETENTION);
    let shard_id = cluster.list_shard_ids()[0];
    let mut sender = cluster.create_device(shard_id).await;
    let mut recipient = cluster.create_device(shard_id).await;
    let (sender_id, recipient_id) = (sender.account_id(), recipient.account_id());
    let deadline = Instant::now() + TIMEOUT;
    let mut allocate_number = {
        let mut numbers = 0..;
        move || {
            assert!(Instant::now() < deadline, "the test did not complete within {TIMEOUT:?}");
            numbers.next().unwrap()
        }
    };

    while recipient.resyncs.is_empty() {
        let number = allocate_number();
        recipient.disconnect().await;
        sender.send_messages(&[recipient_id], number..number + 1).await;
        tokio::time::sleep(RETENTION + MAX_EXPIRY_DELAY).await;
        // A `CheckMailbox` could restart a stalled delivery, so the recipient never sends one.
        recipient.received.clear();
        recipient.run_until(|device| !device.resyncs.is_empty() || !device.received.is_empty()).await;
    }
    assert_eq!(recipient.resyncs[0].reason(), ResyncReason::Expired);

    // The first envelope may be part of the new subscription's backlog. The second is sent after that has arrived.
    let mut delivered_count = 0;
    while delivered_count < 2 {
        let (number, resync_count) = (allocate_number(), recipient.resyncs.len());
        recipient.received.clear();
        sender.send_messages(&[recipient_id], number..number + 1).await;
        recipient.run_until(|device| device.resyncs.len() > resync_count || !device.received.is_empty()).await;
        match recipient.received.get(&sender_id) {
            Some(numbers) => {
                assert_eq!(numbers, &[number]);
                delivered_count += 1;
            }
            None => delivered_count = 0,
        }
    }
}

//! A step does not examine all waiting conversations or all gaps, and still gets to each of them.

use super::*;
use crate::GapCause;

const GAP_COUNT: u64 = 400;

impl ScriptedDevice {
    fn advance_time(&mut self, duration: Duration) -> Vec<Send> {
        self.now += duration;
        self.wall_time_ms += duration.as_millis() as u64;
        self.run_step()
    }

    /// Reports the end of the mailbox, and answers all requests without a result.
    fn catch_up(&mut self) {
        self.receive(server_message::Kind::CaughtUp(CaughtUp::default()));
        self.answer_requests();
    }

    /// Completes the answer of `peer`, and returns the gaps that are open and those that the last full review has left.
    fn count_gaps_after_answer(&mut self, peer: DeviceAddress) -> (u64, Option<u64>) {
        let request_id = self.device.context.store.sync_peers().load(peer.account_id).unwrap()[&peer].requested_at;
        let complete = SyncComplete { request_id, ..SyncComplete::default() };
        self.handle_device_message(peer, 0, Some(device_message::Kind::SyncComplete(complete)));
        self.run_step();
        self.count_gaps()
    }

    fn count_gaps(&self) -> (u64, Option<u64>) {
        let context = &self.device.context;
        (context.store.gaps().count_rows().unwrap(), context.progress.gap_review.map(|review| review.gap_count))
    }
}

#[test]
fn operation_behind_many_waiting_conversations_is_sent_once_those_have_stalled() {
    let mut device = ScriptedDevice::new();
    // The window's timeout starts no earlier than the system's clock.
    device.now += Duration::from_hours(1);
    device.device.submit((1..=200).map(|byte| Draft::OpenDirect { peer: AccountId([byte; 16]) }), 0).unwrap();
    device.send_text("note");
    assert_eq!(device.log_in().len(), 1);
    let is_lookup = |request: &&Request| matches!(request.kind, Some(request::Kind::GetDeviceList(_)));
    assert_eq!(device.requests.iter().filter(is_lookup).count(), 128);
    assert!(device.device.outbox.is_waiting_for_groups());

    let delay = device.device.poll_timeout(device.now).unwrap() - device.now;
    assert_eq!(device.advance_time(delay).len(), 1);
    assert_eq!(device.requests.iter().filter(is_lookup).count(), 200);
}

#[test]
fn answer_closes_its_gap_at_once_and_postpones_the_review_of_many_others() {
    let mut device = ScriptedDevice::new();
    let peers = Vec::from_iter((0..GAP_COUNT).map(|_| TestSender::new(&mut device, true).history.local_device.address));
    for peer in &peers {
        device.device.context.store.gaps().insert(GapRow::new(peer.account_id, GapCause::Expiry, 10)).unwrap();
    }
    device.log_in();
    device.catch_up();
    // The next session finds the answer in its mailbox.
    device.log_in();
    device.count_gaps_after_answer(peers[0]);
    device.catch_up();
    assert_eq!(device.count_gaps(), (GAP_COUNT - 1, Some(GAP_COUNT)));

    let delay = device.device.poll_timeout(device.now).unwrap() - device.now;
    assert!(delay <= Duration::from_millis(GAP_COUNT), "{delay:?}");
    device.advance_time(delay);
    assert_eq!(device.count_gaps(), (GAP_COUNT - 1, Some(GAP_COUNT - 1)));

    let mut reviewed_counts = Vec::from_iter(peers[1..150].iter().map(|&peer| device.count_gaps_after_answer(peer).1));
    reviewed_counts.dedup();
    assert_eq!(reviewed_counts, [Some(399), Some(299), None]);
}

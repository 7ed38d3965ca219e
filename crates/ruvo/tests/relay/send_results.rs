//! A device learns any amount of send results, in messages of bounded size.

use ruvo_protocol::limits::MAX_RECIPIENT_COUNT;
use ruvo_protocol::wire;
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{RawDevice, build_cluster_options, start_cluster, wait_until};

impl RawDevice {
    /// Returns the next send, which confirms nothing and has a result for each of its unknown recipients.
    pub fn build_send_to_unknown_accounts(&mut self) -> wire::Send {
        let build_recipient = |index: usize| wire::Recipient {
            account_id: (index as u128).to_le_bytes().to_vec().into(),
            ..Default::default()
        };
        let recipients = (1..MAX_RECIPIENT_COUNT).map(build_recipient).collect();
        wire::Send { recipients, confirmed_sequence: 0, ..self.build_send(self.account_id, b"body") }
    }

    /// Completes five such sends. The shard defers the next one.
    pub fn fill_result_limit(&mut self) {
        for _ in 0..5 {
            let send = self.build_send_to_unknown_accounts();
            assert_eq!(self.complete_send(&send), None);
        }
    }
}

#[test]
fn results_beyond_a_page_are_pending_in_welcome_and_follow_once() {
    let cluster = start_cluster(build_cluster_options());
    let mut sender = RawDevice::sign_up(&cluster, 1);
    sender.fill_result_limit();

    for accepts_partial_acks in [false, true] {
        let (mut device, mut ack) = wait_until(|| {
            let mut device = RawDevice::connect(&cluster);
            let login = device.build_login(&TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX));
            device.send(ClientKind::Login(wire::Login { accepts_partial_acks, ..login }));
            let Some(ServerKind::Welcome(welcome)) = device.receive() else { return None };
            Some((device, welcome.send_state.unwrap()))
        });
        assert_eq!((ack.accepted_sequence, &ack.pending_sequences[..]), (5, &[4, 5][..]));
        let mut results = ack.results;
        let Some(ServerKind::SendAck(next_ack)) = device.receive() else { panic!("expected SendAck") };
        ack = next_ack;
        assert_eq!((ack.omitted_sequence, ack.pending_sequences), (0, vec![]));
        results.extend(ack.results);
        let counts: Vec<_> = results.iter().map(|result| (result.send_sequence, result.recipients.len())).collect();
        assert_eq!(counts, [1, 2, 3, 4, 5].map(|sequence| (sequence, MAX_RECIPIENT_COUNT - 1)));
    }
}

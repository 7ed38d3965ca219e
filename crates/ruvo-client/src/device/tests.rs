//! Drives a device with scripted frames, for the answers that a real cluster does not give on demand.

use std::time::{Duration, Instant};

use prost::Message as _;
use ruvo_history::{Change, Content, ConversationId, Direction, Draft};
use ruvo_protocol::wire::{
    Challenge, ClientFrame, Deliver, DeviceListChange, Envelope, ErrorCode, Send, SendAck, SendResult, ServerFrame,
    ServerMessage, Welcome, client_message, server_message,
};
use ruvo_protocol::{ClusterId, DeviceIndex, PROTOCOL_VERSION};
use ruvo_session::{Action, Session};

use super::*;
use crate::Error;
use crate::profile::Incarnation;
use crate::store::tests::create_store;
use crate::wire::{Body, CipherSuite};

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

/// The only device of an account, with a conversation with itself.
struct ScriptedDevice {
    device: Device,
    session: Session,
    conversation_id: ConversationId,
    now: Instant,
    _directory: tempfile::TempDir,
}

impl ScriptedDevice {
    fn new() -> Self {
        let ((store, directory), identity, now) = (create_store(), Identity::generate(0), Instant::now());
        let entry = DeviceListChange::create_account(identity.public_keys().to_wire(), None)
            .sign(|text| identity.sign_text(text));
        let address = DeviceAddress { account_id: entry.derive_account_id(), device_index: DeviceIndex(1) };
        identity.save(&store).unwrap();
        Progress { incarnation: Incarnation::generate(0), ..Progress::default() }.save(&store).unwrap();
        let config = ClientConfig {
            cluster_id: CLUSTER_ID,
            addresses: vec!["relay.invalid:1".to_owned()],
            server_name: String::new(),
            ca_certificate: String::new(),
            sign_up_token: None,
        };
        let mut device = Device::open(store, config, Membership { address, recovery_record_key: [0; 32] }).unwrap();
        device.extend_device_list(address.account_id, 0, &[entry]).unwrap();
        let conversation_id =
            device.submit([Draft::OpenDirect { peer: address.account_id }], 0).unwrap()[0].conversation_id;
        Self { session: device.start_session(now).unwrap(), device, conversation_id, now, _directory: directory }
    }

    fn send_text(&mut self, text: &str) -> Receipt {
        let draft =
            Draft::Change { conversation_id: self.conversation_id, change: Change::Send(Content::from_text(text)) };
        self.device.submit([draft], 0).unwrap().remove(0)
    }

    /// Starts a new session in which the relay has accepted nothing, and returns the sends that it transmits.
    fn log_in(&mut self) -> Vec<Send> {
        self.session = self.device.start_session(self.now).unwrap();
        self.session.subscribe();
        self.run_step();
        self.receive(server_message::Kind::Challenge(Challenge {
            cluster_id: CLUSTER_ID.to_bytes(),
            min_protocol_version: PROTOCOL_VERSION,
            max_protocol_version: PROTOCOL_VERSION,
            ..Challenge::default()
        }));
        self.receive(server_message::Kind::Welcome(Welcome {
            relay_time_ms: 1_000,
            device_list_version: 1,
            ..Welcome::default()
        }))
    }

    fn receive(&mut self, kind: server_message::Kind) -> Vec<Send> {
        let frame = ServerFrame { messages: vec![ServerMessage { kind: Some(kind) }] };
        self.session.handle_frame(frame.encode_to_vec().into(), self.now);
        self.run_step()
    }

    fn acknowledge(&mut self, last_send: &Send, results: Vec<SendResult>) -> Vec<Send> {
        let (accepted_sequence, accepted_send_id) = (last_send.send_sequence, last_send.send_id);
        self.receive(server_message::Kind::SendAck(SendAck {
            accepted_sequence,
            accepted_send_id,
            results,
            ..SendAck::default()
        }))
    }

    fn run_step(&mut self) -> Vec<Send> {
        let session_events = std::iter::from_fn(|| self.session.poll_event()).collect();
        assert!(
            self.device
                .step(&mut self.session, StepInput { session_events, ..StepInput::default() }, self.now)
                .unwrap()
        );
        let mut sends = Vec::new();
        while let Some(action) = self.session.poll_action(self.now) {
            let Action::Transmit(frame) = action else { continue };
            for message in ClientFrame::decode(frame).unwrap().messages {
                if let Some(client_message::Kind::Send(send)) = message.kind {
                    sends.push(send);
                }
            }
        }
        sends
    }

    fn count_backfill_keys(&self) -> u32 {
        self.device.store.query_value("SELECT count(megolm_key) FROM sends", ()).unwrap()
    }
}

#[test]
fn retry_has_the_same_bytes_even_after_a_delete_discarded_their_key() {
    let mut device = ScriptedDevice::new();
    let message_id = device.send_text("text").operation_id;
    let sends = device.log_in();
    assert_eq!((sends.len(), device.count_backfill_keys()), (2, 2));

    let delete = Draft::Change { conversation_id: device.conversation_id, change: Change::Delete { message_id } };
    device.device.submit([delete], 0).unwrap();
    assert_eq!(device.count_backfill_keys(), 0);
    assert_eq!(device.log_in()[..2], sends);
}

#[test]
fn refused_message_is_undone_and_a_no_op_fills_its_dot() {
    let mut device = ScriptedDevice::new();
    let (refused, accepted) = (device.send_text("refused"), device.send_text("accepted"));
    let sends = device.log_in();
    let refusal = Some(ruvo_protocol::wire::Error::new(ErrorCode::LimitExceeded, "too large"));
    let no_op_sends =
        device.acknowledge(&sends[2], vec![SendResult { send_sequence: 2, refusal, ..SendResult::default() }]);
    assert!(matches!(device.device.is_acknowledged(&refused), Err(Error::Refused(_))));
    assert!(device.device.is_acknowledged(&accepted).unwrap());

    assert_eq!(no_op_sends.len(), 1);
    assert!(device.acknowledge(&no_op_sends[0], Vec::new()).is_empty());
    let messages = device.device.read_messages(device.conversation_id, Direction::Forward, None, 10).unwrap();
    assert_eq!(messages.iter().map(Message::text).collect::<Vec<_>>(), [Some("accepted")]);
    assert_eq!(device.device.count_pending_operations().unwrap(), 0);
    assert!(!device.device.get_conversation(device.conversation_id).unwrap().has_gap);
}

#[test]
fn unavailable_device_list_delays_the_mailbox_only_until_its_timeout() {
    let mut device = ScriptedDevice::new();
    device.log_in();
    let body = Body { cipher_suite: CipherSuite::OlmMegolmV1.into(), kind: None }.encode_to_vec().into();
    let envelope =
        Envelope { sender_account_id: vec![9; 16].into(), sender_device_index: 1, body, ..Envelope::default() };
    device.receive(server_message::Kind::Deliver(Deliver { first_sequence: 1, envelopes: vec![envelope; 3] }));
    assert_eq!(device.device.progress.stored_sequence(), 0);

    let deadline = device.device.poll_timeout(device.now).unwrap();
    assert!(deadline - device.now <= Duration::from_secs(10));
    device.now = deadline;
    device.run_step();
    assert_eq!(device.device.progress.stored_sequence(), 3);
}

//! Drives a device with scripted frames, for the answers that a real cluster does not give on demand.

mod aborted_transactions;
mod admission;
mod deleted_members;
mod delivery_events;
mod expiry;
mod growth;
mod pruning;
mod receiving;
mod restored_copies;
mod sealing;
mod signals;
mod signed_operations;

use std::time::{Duration, Instant};

use prost::Message as _;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use ruvo_history::testing::TestDevice;
use ruvo_history::{Change, Content, ConversationId, Direction, Draft};
use ruvo_protocol::limits::SEND_WINDOW;
use ruvo_protocol::wire::{
    CaughtUp, Challenge, ClientFrame, Deliver, DeviceListChange, DeviceListChanged, Envelope, ErrorCode,
    RecipientResult, Request, Response, Send, SendAck, SendResult, ServerFrame, ServerMessage, Welcome, client_message,
    request, server_message,
};
use ruvo_protocol::{ClusterId, DeviceAddress, DeviceIndex, Now, PROTOCOL_VERSION};
use ruvo_session::{Action, Session};

use super::*;
use crate::Error;
use crate::crypto::inbound_megolm::InboundSessionId;
use crate::profile::{Enrollment, Incarnation, Profile};
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::RequestState;
use crate::store::{StoreKey, StoreOptions};
use crate::test_sender::TestSender;
use crate::wire::{
    Body, ConversationVersion, DeviceMessage, MegolmKey, OlmCiphertext, OperationBatch, ReportedGaps, SyncComplete,
    SyncRequest, SyncRequestFragment, body, device_message,
};

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

/// The only device of an account, with a conversation with itself.
pub struct ScriptedDevice {
    pub device: Device,
    session: Session,
    pub conversation_id: ConversationId,
    now: Instant,
    wall_time_ms: u64,
    /// The transmitted requests without an answer.
    requests: Vec<Request>,
    /// The greatest sequence that the device has acknowledged.
    acknowledged_sequence: u64,
    /// The ID of the last transmitted check of the mailbox, unless a test has taken it.
    last_check_id: Option<u64>,
    pub directory: tempfile::TempDir,
}

impl ScriptedDevice {
    pub fn new() -> Self {
        Self::create(None)
    }

    pub fn create(key: Option<StoreKey>) -> Self {
        let (directory, identity) = (tempfile::tempdir().unwrap(), Identity::generate(0));
        let store = Store::create_or_open(StoreOptions::new(&directory).with_key(key), Duration::ZERO).unwrap();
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
        let membership = Membership { address, recovery_record_key: [0; 32] };
        Profile { config, enrollment: Enrollment::Complete(membership) }.save(&store).unwrap();
        let mut scripted = Self::open(store, directory);
        scripted.device.store_device_list(address.account_id, 0, &[entry]).unwrap();
        scripted.device.submit([Draft::OpenDirect { peer: address.account_id }], 0).unwrap();
        scripted
    }

    pub fn open(store: Store, directory: tempfile::TempDir) -> Self {
        let Profile { config, enrollment } = Profile::load(&store).unwrap().unwrap();
        let Enrollment::Complete(membership) = enrollment else { panic!("the device has no account") };
        let (mut device, now) = (Device::open(store, config, membership).unwrap(), Instant::now());
        let conversation_id = ConversationId::derive_direct(device.context.account_id(), device.context.account_id());
        Self {
            session: device.start_session(now).unwrap(),
            device,
            conversation_id,
            now,
            wall_time_ms: 0,
            requests: Vec::new(),
            acknowledged_sequence: 0,
            last_check_id: None,
            directory,
        }
    }

    pub fn send_text(&mut self, text: &str) -> Receipt {
        let draft =
            Draft::Change { conversation_id: self.conversation_id, change: Change::Send(Content::from_text(text)) };
        self.device.submit([draft], 0).unwrap().remove(0)
    }

    /// Starts a new session in which the relay has accepted nothing, and returns the sends that it transmits.
    pub fn log_in(&mut self) -> Vec<Send> {
        self.session = self.device.start_session(self.now).unwrap();
        let mut sends = self.complete_login();
        sends.extend(self.answer_block_request(&[]));
        sends
    }

    /// Answers the last request for the list of blocked accounts with `account_ids`.
    fn answer_block_request(&mut self, account_ids: &[AccountId]) -> Vec<Send> {
        let index = self.requests.iter().rposition(|it| matches!(it.kind, Some(request::Kind::ListBlockedAccounts(_))));
        let request_id = self.requests.remove(index.unwrap()).request_id;
        let account_ids = account_ids.iter().map(|id| id.to_bytes()).collect();
        let list = ruvo_protocol::wire::BlockedAccounts { account_ids, ..Default::default() };
        let kind = Some(ruvo_protocol::wire::response::Kind::BlockedAccounts(list));
        self.receive(server_message::Kind::Response(Response { request_id, kind }))
    }

    fn answer_challenge(&mut self) {
        self.session.subscribe();
        self.run_step();
        self.receive(server_message::Kind::Challenge(Challenge {
            cluster_id: CLUSTER_ID.to_bytes(),
            min_protocol_version: PROTOCOL_VERSION,
            max_protocol_version: PROTOCOL_VERSION,
            ..Challenge::default()
        }));
    }

    fn complete_login(&mut self) -> Vec<Send> {
        self.answer_challenge();
        self.receive(server_message::Kind::Welcome(Welcome {
            relay_time_ms: 1_000,
            device_list_version: 1,
            send_window: SEND_WINDOW,
            ..Welcome::default()
        }))
    }

    fn receive(&mut self, kind: server_message::Kind) -> Vec<Send> {
        let frame = ServerFrame { messages: vec![ServerMessage { kind: Some(kind) }] };
        self.session.handle_frame(frame.encode_to_vec().into(), self.now);
        self.run_step()
    }

    /// Delivers envelopes, and steps until they are stored.
    pub fn store_envelopes(&mut self, deliver: Deliver) {
        assert!(self.device.sync.is_ready(), "the request for the list of blocked accounts is unanswered");
        self.receive(server_message::Kind::Deliver(deliver));
        while !self.device.inbox.is_drained() {
            self.run_step();
        }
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

    /// Returns whether the session continues.
    fn step_device(&mut self, input: StepInput) -> bool {
        let clocks = Now { instant: self.now, wall_time_ms: self.wall_time_ms };
        self.device.step(&mut self.session, input, clocks).unwrap()
    }

    /// Answers each request without a result, and returns the accounts whose device list was requested.
    fn answer_requests(&mut self) -> Vec<AccountId> {
        let mut account_ids = Vec::new();
        while let Some(Request { request_id, kind }) = self.requests.pop() {
            if let Some(request::Kind::GetDeviceList(request)) = &kind {
                account_ids.push(request.account_id[..].try_into().unwrap());
            }
            let is_block_list = matches!(kind, Some(request::Kind::ListBlockedAccounts(_)));
            let kind = is_block_list.then(|| ruvo_protocol::wire::response::Kind::BlockedAccounts(Default::default()));
            self.receive(server_message::Kind::Response(Response { request_id, kind }));
        }
        account_ids
    }

    fn run_step(&mut self) -> Vec<Send> {
        let session_events = std::iter::from_fn(|| self.session.poll_event()).collect();
        assert!(self.step_device(StepInput { session_events, ..StepInput::default() }));
        let decrypted_batches: Vec<_> = self.device.take_decryption_jobs().into_iter().map(|job| job.run()).collect();
        if !decrypted_batches.is_empty() {
            assert!(self.step_device(StepInput { decrypted_batches, ..StepInput::default() }));
        }
        let mut sends = Vec::new();
        while let Some(action) = self.session.poll_action(self.now) {
            let Action::Transmit(frame) = action else { continue };
            for message in ClientFrame::decode(frame).unwrap().messages {
                match message.kind {
                    Some(client_message::Kind::Send(send)) => sends.push(send),
                    Some(client_message::Kind::Request(request)) => self.requests.push(request),
                    Some(client_message::Kind::Ack(ack)) => self.acknowledged_sequence = ack.sequence,
                    Some(client_message::Kind::CheckMailbox(check)) => self.last_check_id = Some(check.check_id),
                    _ => {}
                }
            }
        }
        sends
    }

    fn handle_device_message(&mut self, peer: DeviceAddress, sequence: u64, message: Option<device_message::Kind>) {
        let Device { inbox, context, sync, .. } = &mut self.device;
        inbox.handle_device_message(context, sync, peer, sequence, message).unwrap();
    }

    /// Returns the cursor that the next process would find.
    fn read_committed_sequence(&self) -> u64 {
        let connection = rusqlite::Connection::open(self.directory.path().join("device.sqlite")).unwrap();
        let sql = "SELECT coalesce(CAST(value AS TEXT) ->> '$.cursor.sequence', 0) FROM state WHERE name = 'progress'";
        connection.query_row(sql, (), |row| row.get(0)).unwrap()
    }

    fn count_backfill_keys(&self) -> u32 {
        self.device.context.store.query_value("SELECT count(megolm_key) FROM sends", ()).unwrap()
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

    let reopened = ScriptedDevice::open(device.device.context.store, device.directory);
    assert!(matches!(reopened.device.is_acknowledged(&refused), Err(Error::Refused(_))));
}

#[test]
fn unavailable_device_list_delays_the_mailbox_only_until_its_timeout() {
    let mut device = ScriptedDevice::new();
    device.log_in();
    let body = Body::new(None).encode_to_vec().into();
    let envelope =
        Envelope { sender_account_id: vec![9; 16].into(), sender_device_index: 1, body, ..Envelope::default() };
    device.receive(server_message::Kind::Deliver(Deliver {
        first_sequence: 1,
        envelopes: vec![envelope; 3],
        position: None,
    }));
    assert_eq!(device.device.context.progress.stored_sequence(), 0);

    let deadline = device.device.poll_timeout(device.now).unwrap();
    assert!(deadline - device.now <= Duration::from_secs(10));
    device.now = deadline;
    device.run_step();
    assert_eq!(device.device.context.progress.stored_sequence(), 3);
}

const ENVELOPE_COUNT: u64 = 60_000;

/// Returns a device that has received `ENVELOPE_COUNT` envelopes, and has only begun to store them.
fn start_catch_up() -> ScriptedDevice {
    let mut device = ScriptedDevice::new();
    device.log_in();
    device.answer_requests();
    let body = Body::new(None).encode_to_vec().into();
    let sender_account_id = device.device.context.account_id().to_bytes();
    let envelope = Envelope { sender_account_id, sender_device_index: 1, body, ..Envelope::default() };
    let envelopes = vec![envelope; ENVELOPE_COUNT as usize];
    device.receive(server_message::Kind::Deliver(Deliver { first_sequence: 1, envelopes, position: None }));
    device
}

#[test]
fn catch_up_acknowledges_only_commits_and_survives_a_failed_submit() {
    let mut device = start_catch_up();
    let mut uncommitted_step_count = 0;
    while device.device.context.progress.stored_sequence() < ENVELOPE_COUNT {
        let (stored_sequence, committed_sequence) =
            (device.device.context.progress.stored_sequence(), device.read_committed_sequence());
        assert!(device.acknowledged_sequence <= committed_sequence);
        uncommitted_step_count += u32::from(committed_sequence < stored_sequence);
        if committed_sequence < stored_sequence && uncommitted_step_count == 3 {
            let draft = Draft::Change { conversation_id: ConversationId([7; 16]), change: Change::MarkRead };
            assert!(device.device.submit([draft], 0).is_err());
            assert_eq!(device.read_committed_sequence(), stored_sequence);
        }
        device.run_step();
    }
    assert!(uncommitted_step_count > 3);
    device.now += Duration::from_secs(1);
    device.run_step();
    assert_eq!([device.read_committed_sequence(), device.acknowledged_sequence], [ENVELOPE_COUNT; 2]);
}

#[test]
fn former_incarnation_on_the_relay_proves_a_rollback_without_a_position() {
    let mut device = ScriptedDevice::new();
    let answer_login = |device: &mut ScriptedDevice, kind| {
        device.session = device.device.start_session(device.now).unwrap();
        device.answer_challenge();
        let frame = ServerFrame { messages: vec![ServerMessage { kind: Some(kind) }] };
        device.session.handle_frame(frame.encode_to_vec().into(), device.now);
        let session_events = std::iter::from_fn(|| device.session.poll_event()).collect();
        let clocks = Now { instant: device.now, wall_time_ms: 0 };
        device.device.step(&mut device.session, StepInput { session_events, ..StepInput::default() }, clocks)
    };
    let build_welcome = |is_rolled_back| {
        server_message::Kind::Welcome(Welcome {
            epoch: 1,
            device_list_version: 1,
            is_rolled_back,
            send_window: SEND_WINDOW,
            ..Welcome::default()
        })
    };
    let build_refusal = |current_incarnation| {
        let error = ruvo_protocol::wire::Error::new(ErrorCode::DeviceSuperseded, "superseded");
        server_message::Kind::Error(ruvo_protocol::wire::Error { current_incarnation, ..error })
    };
    assert!(answer_login(&mut device, build_welcome(false)).unwrap());
    let first_incarnation = device.device.context.progress.incarnation.id;

    // The device uses another history of its shard, and then returns.
    assert!(!answer_login(&mut device, build_welcome(true)).unwrap());
    assert!(answer_login(&mut device, build_welcome(false)).unwrap());
    let sender_account_id = device.device.context.account_id().to_bytes();
    let envelopes = vec![Envelope { sender_account_id, sender_device_index: 1, ..Envelope::default() }];
    device.run_step();
    device.answer_requests();
    device.store_envelopes(Deliver { first_sequence: 1, envelopes, position: None });
    assert!(!answer_login(&mut device, build_refusal(first_incarnation)).unwrap());
    let progress = &device.device.context.progress;
    assert_eq!(progress.incarnation.replaced_id, first_incarnation);
    assert_eq!(progress.cursor.unwrap().epoch, ruvo_session::UNVERIFIABLE_CURSOR_EPOCH);

    let result = answer_login(&mut device, build_refusal(!first_incarnation));
    assert!(matches!(result, Err(Error::DeviceSuperseded)), "{result:?}");
}

#[test]
fn panic_rolls_its_transaction_back() {
    let mut device = ScriptedDevice::new();
    let conversation_id = device.conversation_id;
    let drafts = (0..2).map(|index| {
        assert_eq!(index, 0, "the second draft panics");
        Draft::Change { conversation_id, change: Change::Send(Content::from_text("half of a batch")) }
    });
    assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| device.device.submit(drafts, 0))).is_err());

    device.send_text("later");
    let messages = device.device.read_messages(conversation_id, Direction::Forward, None, 10).unwrap();
    assert_eq!(messages.iter().map(Message::text).collect::<Vec<_>>(), [Some("later")]);
}

#[test]
fn session_ends_after_a_system_suspension_before_it_dates_a_message() {
    let mut device = ScriptedDevice::new();
    device.log_in();
    device.now += Duration::from_secs(50);
    device.wall_time_ms += 50_000;
    device.run_step();

    device.wall_time_ms += 8 * 3_600_000;
    device.send_text("in the morning");
    assert!(!device.step_device(StepInput::default()));
    let conversation = device.device.get_conversation(device.conversation_id).unwrap();
    assert_eq!(conversation.last_message.unwrap().time_ms(), None);
    assert_eq!(device.log_in().len(), 2);
}

#[test]
fn version_that_the_relay_reports_is_fetched_although_it_was_once_unavailable() {
    let mut device = ScriptedDevice::new();
    let account_id = device.device.context.account_id();
    let sends = device.log_in();
    device.answer_requests();
    let request_missing_version = |device: &mut ScriptedDevice| {
        let Context { directory, store, .. } = &mut device.device.context;
        assert!(directory.resolve_list(store, account_id, u32::MAX).unwrap().is_none());
        device.run_step();
    };
    request_missing_version(&mut device);
    assert_eq!(device.answer_requests(), [account_id]);

    device.receive(server_message::Kind::DeviceListChanged(DeviceListChanged { version: 2 }));
    assert_eq!(device.answer_requests(), [account_id]);

    let recipients =
        vec![RecipientResult { account_id: account_id.to_bytes(), device_list_version: 2, is_deleted: false }];
    device.acknowledge(&sends[0], vec![SendResult { send_sequence: 1, recipients, ..SendResult::default() }]);
    assert_eq!(device.answer_requests(), [account_id]);

    // The answer to a request in flight may precede the new version.
    request_missing_version(&mut device);
    let envelope = Envelope { sender_account_id: account_id.to_bytes(), sender_device_index: 2, ..Envelope::default() };
    device.receive(server_message::Kind::Deliver(Deliver {
        first_sequence: 1,
        envelopes: vec![envelope],
        position: None,
    }));
    assert_eq!(device.answer_requests(), [account_id; 2]);
    assert_eq!(device.device.context.progress.stored_sequence(), 1);
}

#[test]
fn upload_is_not_idle_while_operations_wait_for_the_send_window() {
    let mut device = ScriptedDevice::new();
    let change = Change::Send(Content::from_text("text"));
    let draft = Draft::Change { conversation_id: device.conversation_id, change };
    device.device.submit(vec![draft; SEND_WINDOW as usize], 0).unwrap();
    let mut sends = device.log_in();
    while sends.len() < SEND_WINDOW as usize {
        sends.extend(device.run_step());
    }
    device.answer_requests();
    let Send { send_sequence: accepted_sequence, send_id: accepted_send_id, .. } = sends[sends.len() - 1];
    let pending_sequences = (1..=accepted_sequence).collect();
    let ack = SendAck { accepted_sequence, accepted_send_id, pending_sequences, ..SendAck::default() };
    device.receive(server_message::Kind::SendAck(ack));
    assert!(!device.device.is_upload_idle(&device.session));

    let last_sends = device.acknowledge(&sends[sends.len() - 1], Vec::new());
    device.acknowledge(&last_sends[0], Vec::new());
    assert!(device.device.is_upload_idle(&device.session));
}

#[test]
fn empty_receipt_waits_for_the_earlier_operation_with_its_effect() {
    let mut device = ScriptedDevice::new();
    let receipt =
        device.device.submit([Draft::OpenDirect { peer: device.device.context.account_id() }], 0).unwrap().remove(0);
    assert!(receipt.is_empty() && !device.device.is_acknowledged(&receipt).unwrap());
    let sends = device.log_in();
    device.acknowledge(&sends[0], Vec::new());
    assert!(device.device.is_acknowledged(&receipt).unwrap());
}

#[test]
fn neither_a_sync_answer_nor_a_late_key_overtakes_earlier_envelopes() {
    for is_key_late in [false, true] {
        let mut device = ScriptedDevice::new();
        let mut sender = TestSender::new(&mut device, true);
        let conversation_id = sender.history.open_direct(device.device.context.account_id());
        let [earlier @ .., last] =
            [1, 2, 3, 4].map(|time_ms| sender.history.send_text(conversation_id, "text", time_ms));
        let mut envelopes: Vec<_> = earlier.iter().map(|message| sender.encrypt(message)).collect();
        if is_key_late {
            sender.rotate_key();
            let envelope = sender.encrypt(&last);
            let body = Body::new(None).encode_to_vec().into();
            envelopes
                .extend([Envelope { header: Default::default(), ..envelope.clone() }, Envelope { body, ..envelope }]);
        } else {
            envelopes.push(sender.supply_operation(&last));
        }
        device.log_in();
        let old_count = device.device.counters().applied_count;

        let kind = Some(server_message::Kind::Deliver(Deliver { first_sequence: 1, envelopes, position: None }));
        let frame = ServerFrame { messages: vec![ServerMessage { kind }] };
        device.session.handle_frame(frame.encode_to_vec().into(), device.now);
        let session_events = std::iter::from_fn(|| device.session.poll_event()).collect();
        // The job that decrypts `earlier` has not run yet.
        device.step_device(StepInput { session_events, ..StepInput::default() });
        assert_eq!(device.device.counters().applied_count, old_count, "is_key_late {is_key_late}");
        while !device.device.inbox.is_drained() {
            device.run_step();
        }
        assert_eq!(device.device.counters().applied_count, old_count + 4, "is_key_late {is_key_late}");
    }
}

#[test]
fn mailbox_is_applied_only_once_the_blocks_of_other_own_devices_are_gaps() {
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, true);
    let conversation_id = sender.history.open_direct(device.device.context.account_id());
    let message = sender.history.send_text(conversation_id, "text", 1);
    let envelopes = vec![sender.supply_operation(&message)];
    device.complete_login();
    device.receive(server_message::Kind::Deliver(Deliver { first_sequence: 1, envelopes, position: None }));
    assert_eq!(device.device.context.progress.stored_sequence(), 0);
    assert_ne!(device.device.poll_timeout(device.now), Some(device.now));

    device.answer_block_request(&[sender.history.account_id()]);
    assert_eq!(device.device.context.progress.stored_sequence(), 1);
    assert!(device.device.get_conversation(conversation_id).unwrap().has_gap);
}

#[test]
fn interrupted_catch_up_keeps_no_key_of_a_stored_message() {
    for is_killed in [false, true] {
        let mut device = ScriptedDevice::new();
        let mut sender = TestSender::new(&mut device, true);
        let conversation_id = sender.history.open_direct(device.device.context.account_id());
        let message = sender.history.send_text(conversation_id, "text", 1);
        let session = InboundSessionId { sender: sender.history.local_device.address, session_id: 1 };
        // The mailbox stalls at the second envelope, until its sender's device list arrives.
        let envelope =
            Envelope { sender_account_id: vec![9; 16].into(), sender_device_index: 1, ..Envelope::default() };
        let envelopes = vec![sender.encrypt(&message), envelope];
        device.log_in();
        device.receive(server_message::Kind::Deliver(Deliver { first_sequence: 1, envelopes, position: None }));
        assert_eq!(device.read_committed_sequence(), 1);

        if is_killed {
            let ScriptedDevice { device: Device { context: Context { store, membership, .. }, config, .. }, .. } =
                device;
            device.device = Device::open(store, config, membership).unwrap();
        } else {
            device.device.end_session().unwrap();
        }
        assert_eq!(session.load(&device.device.context.store).unwrap().unwrap().ratchet.first_known_index(), 1);
    }
}

#[test]
fn batch_of_malformed_operations_is_reported_once_and_keeps_the_valid_ones() {
    let (mut device, mut peer) = (ScriptedDevice::new(), TestDevice::new(1, 1));
    let conversation_id = peer.open_direct(device.device.context.account_id());
    let mut operations = vec![bytes::Bytes::new(); 60_000];
    operations.push(peer.send_text(conversation_id, "text", 1).encode());
    let message = device_message::Kind::Operations(OperationBatch { operations, ..Default::default() });
    device.handle_device_message(peer.local_device.address, 1, Some(message));
    let events = device.device.take_events();
    assert_eq!(events.iter().filter(|event| matches!(event, Event::InvalidEnvelope { .. })).count(), 1);
    assert!(device.device.get_conversation(conversation_id).unwrap().last_message.is_some());
}

/// Changes up to three bytes of one of `samples`.
fn mutate_sample(samples: &[Vec<u8>], rng: &mut StdRng) -> bytes::Bytes {
    let mut sample = samples.choose(rng).unwrap().clone();
    for _ in 0..rng.random_range(0..=3) {
        let offset = rng.random_range(0..sample.len());
        sample[offset] = if rng.random() { rng.random() } else { sample[offset] ^ 1 };
    }
    sample.into()
}

#[test]
fn mutated_envelopes_do_not_stop_the_mailbox() {
    let (mut device, mut rng) = (ScriptedDevice::new(), StdRng::seed_from_u64(0));
    device.send_text("text");
    let olm = OlmCiphertext { message_type: 1, ciphertext: vec![3; 100].into() };
    let headers = [olm.encode_to_vec()];
    let olm_body = Body::new(Some(body::Kind::Olm(olm)));
    let bodies: Vec<_> =
        device.log_in().iter().map(|send| send.body.to_vec()).chain([olm_body.encode_to_vec()]).collect();
    for sequence in 1..=500 {
        let envelope = Envelope {
            sender_account_id: device.device.context.account_id().to_bytes(),
            sender_device_index: 1,
            body: mutate_sample(&bodies, &mut rng),
            header: mutate_sample(&headers, &mut rng),
            ..Envelope::default()
        };
        device.receive(server_message::Kind::Deliver(Deliver {
            first_sequence: sequence,
            envelopes: vec![envelope],
            position: None,
        }));
        assert_eq!(device.device.context.progress.stored_sequence(), sequence);
    }
}

/// These are plaintexts of Olm messages, which any account can send.
#[test]
fn mutated_device_messages_cause_no_error() {
    let (mut device, mut rng, mut peer) = (ScriptedDevice::new(), StdRng::seed_from_u64(0), TestDevice::new(1, 1));
    let conversation_id = peer.open_direct(device.device.context.account_id());
    let operations = vec![peer.send_text(conversation_id, "text", 1).encode()];
    let version = ConversationVersion {
        conversation_id: conversation_id.0.to_vec().into(),
        version_vector: peer.take_snapshots()[0].version_vector.encode(),
        digest: vec![1; 4].into(),
        ..ConversationVersion::default()
    };
    let mut kinds = vec![
        device_message::Kind::Operations(OperationBatch { operations, ..Default::default() }),
        device_message::Kind::MegolmKey(MegolmKey { session_id: 1, key: vec![1; 165].into() }),
    ];
    for request_id in [1, i64::MAX as u64, u64::MAX] {
        let data = SyncRequest { request_id, conversations: vec![version.clone()], ..SyncRequest::default() }
            .encode_to_vec()
            .into();
        let gaps = Some(ReportedGaps { account_ids: vec![peer.account_id().to_bytes()], ..ReportedGaps::default() });
        kinds.push(device_message::Kind::SyncRequestFragment(SyncRequestFragment { offset: 0, data, is_last: true }));
        let damaged_conversations = vec![crate::wire::DamagedConversation {
            conversation_id: version.conversation_id.clone(),
            dots: version.version_vector.clone(),
            direct_peer: peer.account_id().to_bytes(),
        }];
        kinds.push(device_message::Kind::SyncComplete(SyncComplete { request_id, gaps, damaged_conversations }));
    }
    let encode_message = |kind| DeviceMessage { kind: Some(kind), ..DeviceMessage::default() }.encode_to_vec();
    let samples: Vec<_> = kinds.into_iter().map(encode_message).collect();
    device.log_in();
    for sequence in 1..=1_000 {
        let kind = DeviceMessage::decode(mutate_sample(&samples, &mut rng)).ok().and_then(|message| message.kind);
        device.handle_device_message(peer.local_device.address, sequence, kind);
        device.run_step();
    }
}

#[test]
fn envelope_with_an_unknown_cipher_suite_is_a_gap() {
    let mut device = ScriptedDevice::new();
    let account_id = TestSender::new(&mut device, true).history.account_id();
    device.log_in();
    let body = Body { cipher_suite: 99, ..Body::default() }.encode_to_vec().into();
    let envelope =
        Envelope { sender_account_id: account_id.to_bytes(), sender_device_index: 1, body, ..Envelope::default() };
    device.store_envelopes(Deliver { first_sequence: 1, envelopes: vec![envelope], position: None });
    let expected_gap = crate::Gap { account_id: Some(account_id), cause: crate::GapCause::UnknownFormat };
    assert_eq!(device.device.list_gaps().unwrap(), [expected_gap]);
}

#[test]
fn operations_may_be_missing_unless_the_relay_logs_ended_blocks() {
    let mut scripted = ScriptedDevice::new();
    let Device { sync, context, .. } = &mut scripted.device;
    for logs_unblocking in [false, true] {
        context.progress.are_unblocks_logged = logs_unblocking;
        assert_eq!(sync.may_lack_operations(context, scripted.conversation_id).unwrap(), !logs_unblocking);
    }
}

#[test]
fn loss_that_an_own_device_reports_is_a_gap_before_the_own_gap_closes() {
    let mut scripted = ScriptedDevice::new();
    let (context, id) = (&mut scripted.device.context, scripted.conversation_id);
    let peer = DeviceAddress { device_index: DeviceIndex(2), ..context.address() };
    context.store.gaps().insert(GapRow::new(peer.account_id, crate::GapCause::NewDevice, 1)).unwrap();
    context.progress.own_gap.has_shared_operations = true;
    context.store.sync_peers().schedule_request(peer, 2, RequestState::Due).unwrap();
    assert!(!scripted.device.get_conversation(id).unwrap().has_gap);

    let gaps = Some(ReportedGaps { unrecoverable_conversation_ids: vec![id.to_bytes()], ..ReportedGaps::default() });
    let complete = SyncComplete { request_id: 2, gaps, ..SyncComplete::default() };
    scripted.handle_device_message(peer, 1, Some(device_message::Kind::SyncComplete(complete)));
    assert!(scripted.device.get_conversation(id).unwrap().has_gap);
}

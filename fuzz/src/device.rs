//! What a device receives from the relay and from other accounts.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use ruvo_client::history_store::SqliteHistoryStore;
use ruvo_client::store::{Durability, Store};
use ruvo_client::{DeviceId, LinkCode, RecoveryKey, Signal};
use ruvo_history::testing::TestDevice;
use ruvo_history::{
    Attachment, Content, ConversationId, Operation, SyncCursor, SyncFilter, SyncRequest, VersionVector,
};
use ruvo_protocol::wire::{
    ClaimPrekeys, DeviceHeader, DeviceListChange, DeviceListEntry, GetDeviceList, Recipient, RecipientListName, Send,
    SignUpClaims, SignUpToken, request,
};
use ruvo_protocol::{DeviceIndex, DeviceList, RecipientList};
use ruvo_session::test_identity::TestAccount;
use ruvo_session::{Action, Credentials, Event, Session, SessionConfig, SessionOptions};

use crate::Step;
use crate::cluster::{CLUSTER_ID, SHARD_RANGES, START_TIME_MS, build_operator_key};

/// The first two accounts are in shard 0, and the third is in shard 1.
pub static ACCOUNTS: LazyLock<[TestAccount; 3]> = LazyLock::new(|| {
    let mut accounts = (0..).map(TestAccount::new);
    [0, 0, 1]
        .map(|index| accounts.find(|account| SHARD_RANGES[index].contains(account.account_id().shard_hash())).unwrap())
});

/// Returns a connecting session of `ACCOUNTS[account_index]`. The first device signs up.
pub fn start_session(account_index: usize, device_index: u32, now: Instant) -> Session {
    let account = &ACCOUNTS[account_index];
    let mut credentials = Credentials::new(account.build_identity(DeviceIndex(device_index)), 1);
    credentials.sign_up = (device_index == 1).then(|| account.build_sign_up(issue_token(account_index as u8)));
    let options = SessionOptions { ack_delay: Duration::from_millis(50), ..SessionOptions::default() };
    let config = SessionConfig { cluster_id: CLUSTER_ID, addresses: vec!["relay".to_owned()], options };
    let mut session = Session::new(Arc::new(config), credentials, now, 1);
    session.connect(now);
    session
}

/// Token 0 is single-use.
pub fn issue_token(number: u8) -> SignUpToken {
    let claims = SignUpClaims {
        token_id: vec![number; 16].into(),
        cluster_id: CLUSTER_ID.to_bytes(),
        expires_at_ms: 2 * START_TIME_MS,
        reusable: number != 0,
    };
    SignUpToken::issue(&claims, &build_operator_key())
}

/// Queues two sends to all accounts and a request.
pub fn queue_traffic(session: &mut Session) {
    let build_recipient = |account: &TestAccount| Recipient {
        account_id: account.account_id().to_bytes(),
        device_list_version: 1,
        headers: vec![DeviceHeader { device_index: 1, header: "header".into() }],
        explicit_devices: false,
        ..Recipient::default()
    };
    // The first send stores its recipients, and the second names them.
    let name = RecipientListName { slot: 1, list_id: 1 };
    let mut recipients: Vec<_> = ACCOUNTS.iter().map(build_recipient).collect();
    recipients.sort_by(|left, right| left.account_id.cmp(&right.account_id));
    let first_send =
        Send { stored_list: Some(Box::new(name)), ..session.build_send(recipients.clone(), "first".into()) };
    let list = RecipientList::from_send(&first_send);
    let _ = session.queue_send(first_send);
    recipients[0].headers.clear();
    let second_send = session.build_send(recipients, "second".into());
    let _ = session.queue_send(list.compress_send(name, &second_send).0);
    // These form a batch.
    for account_id in ACCOUNTS.iter().map(|account| account.account_id().to_bytes()) {
        session.send_request(request::Kind::GetDeviceList(GetDeviceList {
            account_id: account_id.clone(),
            known_version: 0,
        }));
        session.send_request(request::Kind::ClaimPrekeys(ClaimPrekeys { account_id, device_indexes: vec![1] }));
    }
}

/// Handles the session's timers and events as a caller must, and returns the frames that it transmits.
pub fn drive_session(session: &mut Session, now: Instant) -> Vec<Bytes> {
    session.handle_timeout(now);
    while let Some(event) = session.poll_event() {
        match event {
            Event::Envelopes { cursor, .. } => session.mark_stored(cursor.sequence, now),
            Event::ResyncRequired(_) => session.confirm_resync(),
            _ => {}
        }
    }
    session.confirm_sends(session.completed_sequence());
    session.estimate_relay_time_ms(now);
    session.poll_timeout();
    let actions = std::iter::from_fn(|| session.poll_action(now));
    actions.filter_map(|action| if let Action::Transmit(frame) = action { Some(frame) } else { None }).collect()
}

/// Channel 0 is a frame. Channel 1 queues traffic, and any other advances the time by as many seconds.
pub fn check_server_frames(steps: &[Step]) {
    let mut now = Instant::now();
    let mut session = start_session(0, 1, now);
    for step in steps {
        drive_session(&mut session, now);
        now += Duration::from_millis(10);
        match step.channel {
            0 => session.handle_frame(step.data.clone(), now),
            1 => queue_traffic(&mut session),
            seconds => now += Duration::from_secs(seconds.into()),
        }
    }
    drive_session(&mut session, now);
}

/// Channel 0 is a device list entry, 1 a change that its signer signs, and any other a sign-up token, link code
/// or recovery key as text.
pub fn check_device_lists(steps: &[Step]) {
    let account = &ACCOUNTS[0];
    let mut device_list = DeviceList::new(account.account_id());
    for step in steps {
        let entry = match step.channel {
            0 => DeviceListEntry::decode(step.data.clone()).ok(),
            1 => DeviceListChange::decode(step.data.clone())
                .ok()
                .map(|change| change.sign(&*account.build_identity(DeviceIndex(change.signer_device_index)).signer)),
            _ => {
                let text = String::from_utf8_lossy(&step.data);
                let _ = (text.parse::<LinkCode>(), text.parse::<RecoveryKey>());
                if let Ok(token) = text.parse::<SignUpToken>() {
                    let _ = token.verify(build_operator_key().verifying_key().as_bytes(), CLUSTER_ID, START_TIME_MS);
                }
                None
            }
        };
        let version = device_list.version();
        let is_appended = entry.is_some_and(|entry| device_list.append(&entry).is_ok());
        assert_eq!(device_list.version(), version + u32::from(is_appended));
    }
}

/// Each step is an encoded content.
pub fn check_attachments(steps: &[Step]) {
    for step in steps {
        let result = Attachment::decode_content(step.data.clone());
        assert_eq!(result.as_ref().ok().map(|(content, _)| content), Content::decode(step.data.clone()).ok().as_ref());
        let Ok((content, Some(attachment))) = result else { continue };
        let components: Vec<_> = std::path::Path::new(&attachment.name).components().collect();
        assert_eq!(components, [std::path::Component::Normal(attachment.name.as_ref())]);
        let chunk_count = ruvo_protocol::list_chunk_sizes(attachment.compute_object_bytes()).count();
        assert_eq!(chunk_count, attachment.object.chunk_hashes.len());
        let bytes = attachment.encode_content(content.relates_to, ruvo_history::OperationId([1; 16]));
        assert_eq!(Attachment::decode_content(bytes).unwrap().1, Some(attachment));
    }
}

/// `SignalPlaintext` of `signal.proto`, which is private to the client.
#[derive(Clone, PartialEq, Message)]
struct SignalPlaintext {
    #[prost(bytes = "bytes", tag = "1")]
    conversation_id: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    content: Bytes,
    #[prost(bool, tag = "3")]
    is_call_offer: bool,
    #[prost(uint64, tag = "4")]
    time_ms: u64,
}

pub fn encode_signal(id: ConversationId, content: &Content, is_call_offer: bool, time_ms: u64) -> Bytes {
    let (conversation_id, content) = (id.to_bytes(), content.encode([0; 16]));
    SignalPlaintext { conversation_id, content, is_call_offer, time_ms }.encode_to_vec().into()
}

/// Each step is the plaintext of a signal.
pub fn check_signals(steps: &[Step]) {
    let decode_signal = |plaintext| Signal::decode(plaintext, ACCOUNTS[0].account_id(), DeviceId([1; 16]));
    for signal in steps.iter().filter_map(|step| decode_signal(step.data.clone())) {
        let plaintext = encode_signal(signal.conversation_id, &signal.content, signal.is_call_offer, signal.time_ms);
        assert_eq!(decode_signal(plaintext), Some(signal));
    }
}

/// Channel 0 is an operation from its author, and any other the version vector of a sync request.
pub fn check_operations(steps: &[Step]) {
    thread_local! {
        static STORE: (Store, tempfile::TempDir) = {
            let directory = tempfile::tempdir().unwrap();
            (Store::create_or_open(&directory, Duration::ZERO).unwrap(), directory)
        };
    }
    STORE.with(|(store, _)| {
        store.begin(Durability::Deferred).unwrap();
        apply_steps(store, steps);
        store.roll_back().unwrap();
    });
}

fn apply_steps(store: &Store, steps: &[Step]) {
    let mut device = TestDevice::with_store(0, 9, SqliteHistoryStore::new(store));
    let account_id = device.account_id();
    for step in steps {
        let _ = (Content::decode(step.data.clone()), SyncCursor::decode(&step.data));
        if step.channel == 0 {
            let Ok(operation) = Operation::decode(step.data.clone()) else { continue };
            let author = operation.header.payload.identity.author;
            let operation = operation.authenticate(account_id, author, |_| None);
            device.open_history().apply(operation.ok().as_slice()).expect("no operation makes a batch fail");
        } else if let Ok(known) = &VersionVector::decode(step.data.clone()) {
            for conversation_id in device.open_history().list_conversation_ids().unwrap() {
                device.read_missing(&SyncRequest { conversation_id, account_id, known, filter: SyncFilter::All });
            }
        }
    }
    let snapshots = device.take_snapshots();
    device.restart();
    assert_eq!(device.take_snapshots(), snapshots);
}

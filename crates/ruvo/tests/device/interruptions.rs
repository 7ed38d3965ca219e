//! Crashes of a device and outages of a shard cost time, but no operation.

use std::process::{Command, Stdio};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use ruvo_client::{Change, Content, Error, Event, TimeoutCause};
use ruvo_session::DisconnectReason;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{DELETED, SdkDevice, assert_converged, generate_texts};

/// Kills `ruvo device sync` after ever longer delays until it completes, and reopens the device.
fn sync_with_crashes(device: SdkDevice) -> SdkDevice {
    let directory = device.close();
    for delay_ms in (0..).map(|attempt| attempt * 3 + attempt * attempt / 8) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
        let mut child =
            command.args(["device", "--dir"]).arg(&directory).arg("sync").stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(delay_ms));
        child.kill().unwrap();
        if let Some(exit_code) = child.wait().unwrap().code() {
            assert_eq!(exit_code, 0);
            break;
        }
    }
    SdkDevice::open(directory)
}

/// As in element-meta #762. No device answers sync requests, so every envelope must decrypt.
#[test]
fn sender_and_recipient_survive_a_kill_at_any_step() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let mut conversations = Vec::new();
    for _ in 0..3 {
        let friend = SdkDevice::create_account(&cluster);
        let conversation_id = friend.open_direct_conversation(laptop.account_id()).unwrap().conversation_id;
        let texts = generate_texts("message", 1_500);
        friend.submit_batch(conversation_id, texts.iter().map(|text| Change::Send(Content::from_text(text)))).unwrap();
        conversations.push((sync_with_crashes(friend), conversation_id, texts));
    }
    let laptop = sync_with_crashes(laptop);
    for (friend, conversation_id, texts) in &conversations {
        assert_converged(&[&laptop, friend], *conversation_id, texts);
    }
}

/// As in Signal-Desktop #5030. The backlog exceeds the credit, and crosses a rotation of the sender's key.
#[test]
fn catch_up_resumes_after_a_disconnect_and_admits_a_send() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    laptop.sync_once();
    let mut texts = generate_texts(&"x".repeat(600), 12_000);
    let message_ids = friend.send_all(conversation_id, &texts);
    friend
        .publish_all(conversation_id, message_ids.iter().step_by(10).map(|&message_id| Change::Delete { message_id }));
    texts.iter_mut().step_by(10).for_each(|text| *text = DELETED.to_owned());

    let (sender, events) = mpsc::channel();
    laptop.set_listener(move |event| drop(sender.send(event)));
    laptop.connect().unwrap();
    while !matches!(events.recv_timeout(TIMEOUT).unwrap(), Event::ConversationChanged(_)) {}
    laptop.send(conversation_id, "last");
    texts.push("last".to_owned());

    let laptop = laptop.restart();
    laptop.sync_once();
    friend.sync_once();
    assert_converged(&[&laptop, &friend], conversation_id, &texts);
}

/// As in Signal-Desktop #5355.
#[test]
fn delete_stays_pending_while_a_shard_is_down_and_completes_without_its_sender() {
    let cluster = TestCluster::start_with(|options| options.node_count = 6);
    let laptop = SdkDevice::create_account(&cluster);
    let list_replicas = |device: &SdkDevice| {
        cluster.list_replicas(cluster.cluster_map().find_shard(device.account_id().shard_hash()).shard_id)
    };
    // Stopping two of the friend's replicas must leave the sender's shard a majority.
    let (friend, stopped_indexes) = std::iter::repeat_with(|| SdkDevice::create_account(&cluster))
        .map(|friend| {
            let mut indexes = list_replicas(&friend);
            indexes.sort_by_key(|index| list_replicas(&laptop).contains(index));
            (friend, [indexes[0], indexes[1]])
        })
        .find(|(_, indexes)| !list_replicas(&laptop).contains(&indexes[0]))
        .unwrap();
    let (conversation_id, notes_id) = (laptop.open_conversation(&friend), laptop.open_conversation(&laptop));
    let message_id = laptop.send(conversation_id, "regretted");

    for index in stopped_indexes {
        cluster.nodes()[index].kill().unwrap();
    }
    let delete = laptop.delete_message(conversation_id, message_id).unwrap();
    laptop.send(notes_id, "not delayed by the other shard");
    let laptop = laptop.restart();
    assert!(matches!(laptop.wait_for_acknowledgement(&delete, Duration::from_secs(1)), Err(Error::Timeout { .. })));
    laptop.disconnect();

    cluster.start_stopped_nodes();
    crate::fixture::wait_until("the delete", || {
        friend.sync_once();
        friend.read_texts(conversation_id) == [DELETED]
    });
    assert_eq!(laptop.sync_once().pending_count, 0);
}

#[test]
fn outage_is_reported_as_a_missing_leader_and_a_queued_operation_keeps_the_device_retrying() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let notes_id = laptop.open_conversation(&laptop);
    let (sender, events) = mpsc::channel();
    laptop.set_listener(move |event| drop(sender.send(event)));
    laptop.connect().unwrap();
    let wait_for_disconnect = || loop {
        if let Event::Disconnected(reason) = events.recv_timeout(TIMEOUT).unwrap() {
            break reason;
        }
    };
    cluster.nodes()[..2].iter().for_each(|node| node.kill().unwrap());
    while wait_for_disconnect() != DisconnectReason::NoLeader {}

    // The delays of an idle device grow with the outage, so it would take hours for these attempts.
    let receipt = laptop.send_text(notes_id, "queued").unwrap();
    for _ in 0..16 {
        assert_eq!(wait_for_disconnect(), DisconnectReason::NoLeader);
    }
    let error = laptop.wait_for_acknowledgement(&receipt, Duration::from_millis(100)).unwrap_err();
    let Error::Timeout { source: Some(TimeoutCause::Disconnected(reason)), .. } = error else { panic!("{error:?}") };
    assert_eq!(reason, DisconnectReason::NoLeader);
    cluster.start_stopped_nodes();
    laptop.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap();
}

#[test]
fn closing_connection_does_not_disturb_the_catch_up_of_the_next() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    let texts = generate_texts("text", 10_000);
    friend.send_all(conversation_id, &texts);

    // The listener blocks the first connection's thread, so that it ends only during the second's catch-up.
    let ((blocked_sender, blocked), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let released = Mutex::new(Some(released));
    laptop.set_listener(move |event| {
        let released = released.lock().unwrap().take_if(|_| matches!(event, Event::Connected));
        if let Some(released) = released {
            blocked_sender.send(()).unwrap();
            let _ = released.recv();
        }
    });
    laptop.connect().unwrap();
    blocked.recv().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| laptop.disconnect());
        while laptop.get_conversation(conversation_id).is_err() {
            laptop.connect().unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(release);
    });
    laptop.sync(TIMEOUT).unwrap();
    assert_eq!(laptop.read_texts(conversation_id).len(), texts.len());
}

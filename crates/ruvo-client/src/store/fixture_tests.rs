//! Opens the checked-in stores of `fixtures/`, which every later version must be able to use.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use prost::Message as _;
use ruvo_history::{Change, Content, ConversationId, Direction, Draft, StateScope};
use ruvo_protocol::wire::{ClientFrame, ClientMessage, Deliver, Send, client_message};

use super::migration::OLDEST_FORMAT_VERSION;
use super::tests::{copy_files, create_store};
use super::{FORMAT_VERSION, Store, StoreKey, StoreOptions};
use crate::device::tests::ScriptedDevice;
use crate::test_sender::TestSender;

const WRITE_COMMAND: &str = "RUVO_WRITE_FIXTURES=1 cargo test -p ruvo-client --lib fixture";
/// Files beside a store: the envelopes that it receives next, the sends that it must repeat, and its digest.
const ENVELOPES_FILE_NAME: &str = "next-envelopes.pb";
const SENDS_FILE_NAME: &str = "sends.pb";
const DIGEST_FILE_NAME: &str = "digest.txt";

fn list_variants() -> [(&'static str, Option<StoreKey>); 2] {
    [("plain", None), ("encrypted", Some("17".repeat(32).parse().unwrap()))]
}

fn encode_sends(sends: Vec<Send>) -> Vec<u8> {
    let messages = sends.into_iter().map(|send| ClientMessage { kind: Some(client_message::Kind::Send(send)) });
    ClientFrame { messages: messages.collect() }.encode_to_vec()
}

/// Writes a device with ratchets in both directions, an outbox, and a message in every state.
fn write_fixture(directory: &Path, key: Option<StoreKey>) {
    let mut device = ScriptedDevice::create(key);
    let mut sender = TestSender::new(&mut device, true);
    let id = sender.history.open_direct(device.device.membership().address.account_id);
    let messages = [("pruned", 10), ("kept", 20), ("original", 30), ("deleted", 40), ("late", 50)]
        .map(|(text, time_ms)| sender.history.send_text(id, text, time_ms));
    let get_id = |index: usize| messages[index].header.payload.identity.id;
    let changes = [
        Change::Edit { message_id: get_id(2), content: Content::from_text("edited") },
        Change::Delete { message_id: get_id(3) },
        Change::Edit { message_id: get_id(4), content: Content::from_text("buffered edit") },
        Change::SetState { scope: StateScope::Conversation, key: "title".to_owned(), value: "Title".into() },
    ];
    let operations = changes.map(|change| sender.history.publish(id, change, 60)).concat();
    let envelopes = messages[..4].iter().chain(&operations).map(|operation| sender.encrypt(operation)).collect();
    device.send_text("unacknowledged");
    let sends = device.log_in();
    device.store_envelopes(Deliver { first_sequence: 1, envelopes, position: None });
    let now = ruvo_protocol::Now { wall_time_ms: 20, ..ruvo_protocol::Now::read_system_clocks() };
    let mut pruning = device.device.start_pruning(None, 20, now).unwrap();
    assert!(device.device.continue_pruning(&mut pruning).unwrap());
    device.send_text("unsent");

    let mut envelopes = vec![sender.encrypt(&messages[4])];
    sender.rotate_key();
    let message = sender.history.send_text(id, "under a new key", 70);
    envelopes.push(sender.encrypt(&message));
    let digest = device.device.get_conversation(id).unwrap().digest;
    drop(device.device);
    fs::create_dir_all(directory).unwrap();
    copy_files(device.directory.path(), directory);
    for name in ["lock", "device.sqlite-wal", "device.sqlite-shm"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
    fs::write(
        directory.join(ENVELOPES_FILE_NAME),
        Deliver { first_sequence: 9, envelopes, position: None }.encode_to_vec(),
    )
    .unwrap();
    fs::write(directory.join(SENDS_FILE_NAME), encode_sends(sends)).unwrap();
    fs::write(directory.join(DIGEST_FILE_NAME), format!("{digest}\n")).unwrap();
}

fn read_texts(device: &mut ScriptedDevice, conversation_id: ConversationId) -> Vec<String> {
    let messages = device.device.read_messages(conversation_id, Direction::Forward, None, 9).unwrap();
    messages.iter().map(|message| message.text().unwrap_or("-").to_owned()).collect()
}

fn read_schema(store: &Store) -> Vec<String> {
    // Comments inside a statement are stored with it.
    let remove_comments = |sql: String| sql.lines().filter(|line| !line.trim().starts_with("--")).collect();
    let sql = "SELECT sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY name";
    store.query_all(sql, (), |row| row.get(0).map(remove_comments)).unwrap()
}

fn check_fixture(directory: &Path, key: Option<StoreKey>, is_suspendable: bool) {
    let copy = tempfile::tempdir().unwrap();
    copy_files(directory, copy.path());
    let store =
        Store::open(StoreOptions::new(&copy).with_key(key).with_suspendable(is_suspendable), Duration::ZERO).unwrap();
    assert_eq!(read_schema(&store), read_schema(&create_store().0), "migrate the store, or run: {WRITE_COMMAND}");
    let mut device = ScriptedDevice::open(store, copy);
    let own_id = device.conversation_id;
    let conversation =
        device.device.list_conversations(usize::MAX).unwrap().into_iter().find(|it| it.id != own_id).unwrap();
    let id = conversation.id;
    assert_eq!(conversation.digest.to_string(), fs::read_to_string(directory.join(DIGEST_FILE_NAME)).unwrap().trim());
    assert_eq!((conversation.unread_count, conversation.has_gap), (2, true));
    assert_eq!(read_texts(&mut device, id), ["kept", "edited", "-"]);
    assert_eq!(read_texts(&mut device, own_id), ["unacknowledged", "unsent"]);
    assert_eq!(device.device.get_state(id, StateScope::Conversation, "title").unwrap().unwrap(), "Title");

    let mut sends = device.log_in();
    assert!(sends.pop().is_some(), "the unsent message is uploaded");
    assert_eq!(encode_sends(sends), fs::read(directory.join(SENDS_FILE_NAME)).unwrap());
    let deliver = Deliver::decode(&fs::read(directory.join(ENVELOPES_FILE_NAME)).unwrap()[..]).unwrap();
    device.store_envelopes(deliver);
    assert_eq!(read_texts(&mut device, id), ["kept", "edited", "-", "buffered edit", "under a new key"]);
    device.device.submit([Draft::Change { conversation_id: id, change: Change::MarkRead }], 0).unwrap();
    assert_eq!(device.device.get_conversation(id).unwrap().unread_count, 0);
}

#[test]
fn every_fixture_reads_sends_and_receives() {
    let root = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("fixtures");
    let current_directory = root.join(format!("store-{FORMAT_VERSION}"));
    if std::env::var_os("RUVO_WRITE_FIXTURES").is_some() {
        list_variants().into_iter().for_each(|(name, key)| write_fixture(&current_directory.join(name), key));
    }
    for version in OLDEST_FORMAT_VERSION..=FORMAT_VERSION {
        assert!(
            root.join(format!("store-{version}")).exists(),
            "version {version} has no fixture; run: {WRITE_COMMAND}"
        );
    }
    for entry in fs::read_dir(root).unwrap().map(Result::unwrap) {
        println!("opening {}; until its format is released, replace it with: {WRITE_COMMAND}", entry.path().display());
        for is_suspendable in [false, true] {
            list_variants()
                .into_iter()
                .for_each(|(name, key)| check_fixture(&entry.path().join(name), key, is_suspendable));
        }
    }
}

/// Version 0.1.0 wrote this store of a group's member. A second admin edited "password", wrote "before" and the title,
/// and added an account that wrote "joined". The creator had applied none of that when it removed the admin. Both
/// accounts then wrote again, and the member, which displayed only "password", marked the group as read.
#[test]
fn migration_restores_what_preceded_a_removal_and_adds_no_member() {
    let copy = tempfile::tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-5/removal"), copy.path());
    let store = Store::open(StoreOptions::new(&copy), Duration::ZERO).unwrap();
    let mut device = ScriptedDevice::open(store, copy);
    let group = device.device.list_conversations(usize::MAX).unwrap().into_iter().find(|it| it.id.is_group()).unwrap();
    assert_eq!(read_texts(&mut device, group.id), ["redacted", "before", "joined"]);
    assert_eq!(device.device.get_state(group.id, StateScope::Conversation, "title").unwrap().unwrap(), "Title");
    assert_eq!((device.device.list_members(group.id).unwrap().len(), group.has_gap), (2, false));
}

/// Version 0.1.0 wrote this store. It received "question" and the silent message "+1", and counted both as unread.
#[test]
fn migration_recognizes_silent_messages() {
    let copy = tempfile::tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-5/silent"), copy.path());
    let mut device = ScriptedDevice::open(Store::open(&copy, Duration::ZERO).unwrap(), copy);
    let conversation = device.device.list_conversations(1).unwrap().remove(0);
    assert_eq!(read_texts(&mut device, conversation.id), ["question", "+1"]);
    assert_eq!((conversation.unread_count, conversation.last_message.unwrap().text()), (1, Some("question")));
    assert!(conversation.digest.to_string().starts_with("6303469a5d94b5ef"), "the digest is that of version 0.1.0");
}

#[test]
fn migration_turns_a_damaged_header_into_a_gap() {
    let copy = tempfile::tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-5/silent"), copy.path());
    let path = copy.path().join(super::HEADER_FILE_NAME);
    // The header of "question" is first.
    fs::write(&path, [&[0; 128], &fs::read(&path).unwrap()[128..]].concat()).unwrap();
    let mut device = ScriptedDevice::open(Store::open(&copy, Duration::ZERO).unwrap(), copy);
    let conversation = device.device.list_conversations(1).unwrap().remove(0);
    assert_eq!(read_texts(&mut device, conversation.id), ["+1"]);
    assert_eq!((conversation.unread_count, conversation.has_gap), (0, true));
}

/// Migrates the fixture `name` of format 5, and opens it again with all of its headers zeroed.
fn open_migrated_store_without_headers(name: &str, key: Option<StoreKey>) -> ScriptedDevice {
    let copy = tempfile::tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-5").join(name), copy.path());
    let open_store = || Store::open(StoreOptions::new(&copy).with_key(key.clone()), Duration::ZERO).unwrap();
    drop(open_store());
    let path = copy.path().join(super::HEADER_FILE_NAME);
    fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    ScriptedDevice::open(open_store(), copy)
}

#[test]
fn migration_copies_the_headers_of_members_state_and_the_outbox() {
    let mut device = open_migrated_store_without_headers("removal", None);
    let error = device.device.list_conversations(usize::MAX).unwrap_err();
    assert!(device.device.discard_damage(Some(&error)).unwrap());
    let group = device.device.list_conversations(usize::MAX).unwrap().into_iter().find(|it| it.id.is_group()).unwrap();
    assert_eq!(device.device.get_state(group.id, StateScope::Conversation, "title").unwrap().unwrap(), "Title");
    assert_eq!((device.device.list_members(group.id).unwrap().len(), group.has_gap), (2, true));

    for (name, key) in list_variants() {
        let mut device = open_migrated_store_without_headers(name, key);
        let own_id = device.conversation_id;
        assert_eq!(read_texts(&mut device, own_id), ["unacknowledged", "unsent"]);
    }
}

#[test]
fn flipped_bit_in_a_migrated_header_is_a_gap() {
    let copy = tempfile::tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-5/silent"), copy.path());
    let mut device = ScriptedDevice::open(Store::open(&copy, Duration::ZERO).unwrap(), copy);
    let conversation = device.device.list_conversations(1).unwrap().remove(0);
    let message_id = conversation.last_message.unwrap().id;
    let path = device.directory.path().join(super::HEADER_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    // The header still decodes.
    let offset = bytes.windows(16).position(|window| window == message_id.0).unwrap();
    bytes[offset + 15] ^= 1;
    fs::write(&path, bytes).unwrap();

    let error = device.device.list_conversations(1).unwrap_err();
    assert!(device.device.discard_damage(Some(&error)).unwrap());
    assert_eq!(read_texts(&mut device, conversation.id), ["+1"]);
    assert!(device.device.get_conversation(conversation.id).unwrap().has_gap);
}

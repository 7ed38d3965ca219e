//! The relay never has a message's text, and a delete erases it from devices.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use ruvo_client::{Change, Client, Content, Direction, Event, StateScope, StoreOptions};
use ruvo_cluster::LocalNode;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{
    SdkDevice, assert_converged, create_directory_path, generate_texts, list_files, run_sync_rounds,
};

const SECRET: &str = "ZolotayaRybka";

fn find_files_with_secret(directory: &Path) -> Vec<PathBuf> {
    let contains_secret = |path: &PathBuf| {
        std::fs::read(path).is_ok_and(|bytes| bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes()))
    };
    list_files(directory).into_iter().filter(contains_secret).collect()
}

#[test]
fn no_relay_file_or_log_contains_a_text() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    let message_ids = laptop.send_all(conversation_id, &generate_texts(SECRET, 200));
    laptop.upload(laptop.edit_text(conversation_id, message_ids[0], SECRET));
    // The relay keeps the friend's envelopes and the history for the new device.
    let phone = laptop.link_device(&cluster);
    phone.sync_once();
    laptop.sync_once();
    cluster.apply_to_nodes(LocalNode::stop).unwrap();

    let files = find_files_with_secret(cluster.directory());
    assert!(!files.is_empty() && files.iter().all(|path| path.starts_with(&laptop.directory)), "{files:?}");
}

#[test]
fn delete_erases_every_revision_from_the_files_of_open_devices() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    // Kept and deleted messages of several sizes share pages.
    let texts: Vec<_> =
        (0..600).map(|index| if index % 2 == 0 { SECRET } else { "kept" }.repeat(1 + index % 7 * index)).collect();
    let secret_ids: Vec<_> = laptop.send_all(conversation_id, &texts).into_iter().step_by(2).collect();
    let build_edit = |&message_id| Change::Edit { message_id, content: Content::from_text(SECRET) };
    laptop.publish_all(conversation_id, secret_ids.iter().map(build_edit));
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop, &friend]);
    assert!(!find_files_with_secret(&friend.directory).is_empty());

    let unsent_id = phone.send_text(conversation_id, SECRET).unwrap().operation_id;
    let deletes = secret_ids.iter().chain([&unsent_id]).map(|&message_id| Change::Delete { message_id });
    phone.submit_batch(conversation_id, deletes).unwrap();
    assert_eq!(find_files_with_secret(&phone.directory), [] as [PathBuf; 0]);

    let tablet = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &tablet, &laptop, &friend]);
    assert_eq!(find_files_with_secret(cluster.directory()), [] as [PathBuf; 0]);
    assert_eq!(tablet.read_texts(conversation_id).len(), 601);
}

#[test]
fn pruning_frees_disk_space_and_keeps_the_digest_through_an_audit_and_a_link() {
    let cluster = TestCluster::start();
    let (phone, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let laptop = phone.link_device(&cluster);
    let conversation_id = friend.open_conversation(&phone);
    friend.send_all(conversation_id, &generate_texts(&SECRET.repeat(30), 3_000));
    run_sync_rounds(&[&laptop, &phone]);
    let count_blocks = || std::fs::metadata(phone.directory.join("contents")).unwrap().blocks();
    let old_block_count = count_blocks();
    assert_eq!(phone.prune_history(conversation_id, u64::MAX).unwrap(), 3_000);
    phone.flush(TIMEOUT).unwrap();
    assert!(count_blocks() < old_block_count / 20, "{} of {old_block_count} blocks remain", count_blocks());

    friend.send(conversation_id, "new");
    phone.schedule_history_audit().unwrap();
    let tablet = phone.link_device(&cluster);
    run_sync_rounds(&[&tablet, &phone]);
    assert_converged(&[&phone], conversation_id, &["new"]);
    assert_eq!(tablet.read_texts(conversation_id), ["new"]);
    assert!(tablet.has_gap(conversation_id));
    run_sync_rounds(&[&tablet, &phone, &laptop]);
    assert_eq!(find_files_with_secret(&phone.directory), [] as [PathBuf; 0]);
    assert_eq!([&laptop, &tablet].map(|device| device.read_texts(conversation_id).len()), [3_001; 2]);
    let digests = [&phone, &laptop, &tablet].map(|device| device.get_conversation(conversation_id).unwrap().digest);
    assert_eq!(digests, [digests[0]; 3]);
}

/// Returns the device's keys, ratchets and sends as they are in its tables, and the keys of its payload files.
fn read_stored_secrets(directory: &Path, key: Option<&str>) -> Vec<Vec<u8>> {
    let connection = rusqlite::Connection::open(directory.join("device.sqlite")).unwrap();
    key.inspect(|key| connection.pragma_update(None, "key", format!("x'{key}'")).unwrap());
    let mut secrets = Vec::new();
    for columns in [
        "value FROM state",
        "state FROM olm_sessions",
        "state FROM inbound_megolm_sessions",
        "state FROM outbound_megolm_sessions",
        "coalesce(key, CAST(name AS BLOB)) FROM payload_files",
    ] {
        let (mut statement, old_count) = (connection.prepare(&format!("SELECT {columns}")).unwrap(), secrets.len());
        secrets.extend(statement.query_map((), |row| row.get(0)).unwrap().map(Result::unwrap));
        assert!(secrets.len() > old_count, "{columns}");
    }
    secrets
}

#[test]
fn encrypted_store_shows_no_text_key_or_identifier() {
    let cluster = TestCluster::start();
    let friend = SdkDevice::create_account(&cluster);
    // The store without a key shows that the search would find them.
    for key in [None, Some("c4".repeat(32))] {
        let options = StoreOptions::new(create_directory_path(&cluster));
        let options = options.with_key(key.as_ref().map(|key| key.parse().unwrap()));
        let client = Client::create_account(&options, cluster.client_config(), None, TIMEOUT).unwrap().0;
        let conversation_id = friend.upload(friend.open_direct_conversation(client.account_id())).conversation_id;
        friend.send_all(conversation_id, &generate_texts(SECRET, 300));
        client.sync(TIMEOUT).unwrap();
        let register = Change::SetState { scope: StateScope::Account, key: "draft".to_owned(), value: "Rybka!".into() };
        client.submit_batch(conversation_id, [register, Change::Send(Content::from_text(SECRET))]).unwrap();
        client.sync(TIMEOUT).unwrap();
        client.disconnect();

        // The open store also has a log.
        let read_files = || list_files(&options.directory).into_iter().map(|path| std::fs::read(path).unwrap());
        let mut files: Vec<_> = read_files().collect();
        drop(client);
        files.extend(read_files());
        let mut secrets = read_stored_secrets(&options.directory, key.as_deref());
        secrets.extend([SECRET.as_bytes(), b"Rybka!", &friend.account_id().0, &conversation_id.0].map(<[u8]>::to_vec));
        for secret in secrets {
            let part = &secret[secret.len().saturating_sub(64)..][..secret.len().min(24)];
            let is_found = files.iter().any(|bytes| bytes.windows(part.len()).any(|window| window == part));
            assert_eq!(is_found, key.is_none(), "{}", part.escape_ascii());
        }
        let messages =
            Client::open(&options, TIMEOUT).unwrap().read_messages(conversation_id, Direction::Forward, None, 999);
        assert_eq!(messages.unwrap().iter().filter(|message| message.text().unwrap().starts_with(SECRET)).count(), 301);
    }
}

#[tokio::test]
async fn malformed_envelopes_are_reported_and_block_nothing() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let mut other_client = cluster.create_device(cluster.list_shard_ids()[0]).await;
    other_client.send_messages(&[laptop.account_id()], 0..20).await;
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "valid");

    let (sender, events) = mpsc::channel();
    laptop.set_listener(move |event| drop(sender.send(event)));
    laptop.sync(TIMEOUT).unwrap();
    assert_eq!(events.try_iter().filter(|event| matches!(event, Event::InvalidEnvelope { .. })).count(), 20);
    assert_eq!(laptop.read_texts(conversation_id), ["valid"]);
}

#[test]
fn pruning_erases_overwritten_state_and_leaves_no_gap_on_a_new_or_recovered_device() {
    let cluster = TestCluster::start();
    let ((phone, key), friend) = (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
    let ids =
        [friend.open_conversation(&phone), friend.upload(friend.create_group(&[phone.account_id()])).conversation_id];
    phone.sync_once();
    let registers =
        [(&friend, StateScope::Conversation), (&phone, StateScope::Conversation), (&phone, StateScope::Account)];
    for id in ids {
        for (index, (device, scope)) in registers.into_iter().enumerate() {
            let values = vec![SECRET.repeat(100); 20].into_iter().chain(["current".to_owned()]);
            device.publish_all(
                id,
                values.map(|value| Change::SetState { scope, key: index.to_string(), value: value.into() }),
            );
        }
    }
    run_sync_rounds(&[&phone, &friend]);
    assert_ne!(find_files_with_secret(&phone.directory), [] as [PathBuf; 0]);
    [&phone, &friend].iter().for_each(|device| _ = device.prune_history(None, u64::MAX).unwrap());
    let assert_current_state = |device: &SdkDevice, registers: &[(&SdkDevice, StateScope)]| {
        for id in ids {
            assert!(!device.has_gap(id));
            for (index, &(_, scope)) in registers.iter().enumerate() {
                assert_eq!(device.get_state(id, scope, &index.to_string()).unwrap().unwrap(), "current");
            }
        }
        assert_eq!(find_files_with_secret(&device.directory), [] as [PathBuf; 0]);
    };
    assert_current_state(&phone, &registers);
    assert_current_state(&friend, &registers[..2]);

    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone]);
    assert_current_state(&laptop, &registers);
    let tablet = laptop.link_device(&cluster);
    run_sync_rounds(&[&tablet, &laptop]);
    assert_current_state(&tablet, &registers);
    assert!(!tablet.has_private_gap(ids[0]));

    let recovered = SdkDevice::recover_account(&cluster, &key);
    [phone.device_id(), laptop.device_id(), tablet.device_id()]
        .iter()
        .for_each(|&id| recovered.revoke_device(id, TIMEOUT).unwrap());
    run_sync_rounds(&[&recovered, &friend]);
    assert_current_state(&recovered, &registers[..2]);
}

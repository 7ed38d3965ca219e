//! The encrypted backup. No device answers another unless a test says so.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use ruvo_client::{Change, ConversationId, Direction, RecoveryKey, StateScope};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::mock_object_store::MockObjectStore;
use crate::removals::stores_text;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{
    DELETED, SdkDevice, assert_converged, generate_texts, list_files, run_sync_rounds, start_unfinalized_cluster,
};

/// An account with a backup, and its conversation with itself.
struct Owner {
    phone: SdkDevice,
    key: RecoveryKey,
    notes_id: ConversationId,
}

impl Owner {
    fn create(cluster: &TestCluster) -> Self {
        let (phone, key) = SdkDevice::create_recoverable_account(cluster);
        let notes_id = phone.open_conversation(&phone);
        assert_eq!(phone.enable_backup(TIMEOUT).unwrap().updated_at_ms, None);
        Self { phone, key, notes_id }
    }

    fn recover_and_sync(&self, cluster: &TestCluster) -> SdkDevice {
        let device = SdkDevice::recover_account(cluster, &self.key);
        device.sync_once();
        device
    }
}

/// Returns the chunks that the call has added to the directory, smallest first.
fn back_up(cluster: &TestCluster, device: &SdkDevice) -> Vec<PathBuf> {
    let old_paths = list_chunks(cluster);
    device.back_up(TIMEOUT).unwrap();
    device.disconnect();
    let mut paths = Vec::from_iter(list_chunks(cluster).difference(&old_paths).cloned());
    paths.sort_by_key(read_size);
    paths
}

fn list_chunks(cluster: &TestCluster) -> BTreeSet<PathBuf> {
    let directory = cluster.directory().join("objects");
    if directory.exists() { list_files(&directory).into_iter().collect() } else { BTreeSet::new() }
}

fn read_size(path: &PathBuf) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.len())
}

fn build_state(scope: StateScope, value: &'static str) -> Change {
    Change::SetState { scope, key: "key".into(), value: value.into() }
}

#[track_caller]
fn assert_same_history(expected: &SdkDevice, actual: &SdkDevice) {
    let describe_device = |device: &SdkDevice| {
        let describe_conversation = |conversation: ruvo_client::Conversation| {
            let id = conversation.id;
            let state =
                [StateScope::Account, StateScope::Conversation].map(|it| device.get_state(id, it, "key").unwrap());
            let messages = device.read_messages(id, Direction::Forward, None, 1_000_000).unwrap();
            let messages = Vec::from_iter(messages.into_iter().map(|it| (it.id, it.author, it.content, it.position)));
            (id, conversation.digest, conversation.unread_count, device.list_members(id).unwrap(), state, messages)
        };
        Vec::from_iter(device.list_conversations().unwrap().into_iter().map(describe_conversation))
    };
    assert_eq!(describe_device(actual), describe_device(expected));
}

#[test]
fn recovered_and_linked_devices_get_everything_from_the_backup() {
    let cluster = TestCluster::start();
    let (owner, [friend, admin]) = (Owner::create(&cluster), [(); 2].map(|()| SdkDevice::create_account(&cluster)));
    let phone = &owner.phone;
    let mut ids = vec![owner.notes_id, friend.open_conversation(phone)];
    for (is_logged, is_left) in [(false, false), (true, false), (false, true), (true, true)] {
        let devices = [phone, &friend, &admin];
        devices.iter().for_each(|device| device.set_unlogged_groups(!is_logged).unwrap());
        let id = friend.upload(friend.create_group(&[admin.account_id()])).conversation_id;
        friend.send(id, "before the add");
        friend.publish(id, build_state(StateScope::Conversation, "title"));
        friend.publish(id, Change::AddMembers(vec![phone.account_id()]));
        friend.send(id, "after the add");
        phone.sync_once();
        if is_left {
            friend.publish(id, Change::RemoveMembers(vec![phone.account_id()]));
        } else {
            ids.push(id);
        }
    }
    phone.sync_once();
    back_up(&cluster, phone);
    for &id in &ids {
        let message_ids = phone.send_all(id, &generate_texts("own", 3));
        phone.upload(phone.edit_text(id, message_ids[0], "edited"));
        phone.upload(phone.delete_message(id, message_ids[1]));
        phone.upload(phone.mark_read(id));
        // The call uploads it.
        phone.submit(id, build_state(StateScope::Account, "pinned")).unwrap();
    }
    friend.send(ids[1], "unread");
    phone.sync_once();
    phone.send_text(owner.notes_id, "unsent").unwrap();
    back_up(&cluster, phone);
    assert_eq!(back_up(&cluster, phone), [] as [PathBuf; 0]);

    let (recovered, linked) = (owner.recover_and_sync(&cluster), phone.link_device(&cluster));
    assert_eq!(linked.sync_once().buffered_count, 0);
    for device in [&recovered, &linked] {
        assert_same_history(phone, device);
        assert_eq!(device.read_texts(owner.notes_id), ["edited", DELETED, "own 2", "unsent"]);
        assert!(device.has_gap(ids[1]), "only an answer shows that the backup was current");
        assert_eq!(back_up(&cluster, device), [] as [PathBuf; 0]);
    }
    recovered.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, &linked, &friend, &admin]);
    for id in ids {
        assert_converged(&[&recovered, &linked], id, &phone.read_texts(id));
    }
}

#[test]
fn increments_cost_what_changed_and_the_replaced_segments_are_deleted() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.object_store.get_or_insert_default().sweep_interval = Duration::from_millis(100);
    });
    let owner = Owner::create(&cluster);
    owner.phone.send_all(owner.notes_id, &generate_texts(&"x".repeat(50_000), 100));
    assert!(back_up(&cluster, &owner.phone).iter().map(read_size).sum::<u64>() > 5_000_000);
    let mut uploaded_bytes = 0;
    for text in generate_texts("increment", 30) {
        owner.phone.send(owner.notes_id, &text);
        uploaded_bytes += back_up(&cluster, &owner.phone).iter().map(read_size).sum::<u64>();
    }
    assert!(uploaded_bytes < 30 * 1_000, "{uploaded_bytes}");
    let size_bytes = owner.phone.fetch_backup_status(TIMEOUT).unwrap().unwrap().size_bytes;
    wait_until("a sweep", || list_chunks(&cluster).iter().map(read_size).sum::<u64>() == size_bytes);
    assert!(list_chunks(&cluster).len() < 20);
    assert_same_history(&owner.phone, &owner.recover_and_sync(&cluster));

    owner.phone.disable_backup(TIMEOUT).unwrap();
    assert_eq!(owner.phone.back_up(TIMEOUT).unwrap_err().code(), "backup_disabled");
    wait_until("an empty store", || list_chunks(&cluster).is_empty());
    owner.phone.enable_backup(TIMEOUT).unwrap();
    back_up(&cluster, &owner.phone);
    assert_same_history(&owner.phone, &owner.recover_and_sync(&cluster));
}

#[test]
fn deleted_text_leaves_the_segment_that_another_device_wrote() {
    let cluster = TestCluster::start();
    let owner = Owner::create(&cluster);
    let (phone, id, laptop) = (&owner.phone, owner.notes_id, owner.phone.link_device(&cluster));
    let message_ids = phone.send_all(id, &["secret draft".to_owned(), "kept ".repeat(200)]);
    phone.upload(phone.edit_text(id, message_ids[0], "secret revision"));
    back_up(&cluster, phone);
    run_sync_rounds(&[phone, &laptop]);
    laptop.upload(laptop.delete_message(id, message_ids[0]));
    let [delete_path, _] = &back_up(&cluster, &laptop)[..] else { panic!("expected a delete and a rewritten segment") };
    assert_same_history(&laptop, &owner.recover_and_sync(&cluster));

    // Without the delete, any text that the backup still had would be displayed.
    fs::remove_file(delete_path).unwrap();
    let recovered = SdkDevice::recover_account(&cluster, &owner.key);
    assert_eq!(recovered.sync(TIMEOUT).unwrap_err().code(), "backup_damaged");
    assert_eq!(recovered.read_texts(id), ["kept ".repeat(200)]);
    assert!(recovered.has_gap(id) && !stores_text(&recovered, "secret"));
}

#[test]
fn pruning_device_keeps_the_backed_up_texts_and_another_device_adds_the_rest() {
    let cluster = TestCluster::start();
    let owner = Owner::create(&cluster);
    let (phone, id, laptop) = (&owner.phone, owner.notes_id, owner.phone.link_device(&cluster));
    let message_ids = phone.send_all(id, &generate_texts("backed up", 2));
    back_up(&cluster, phone);
    phone.send(id, "pruned first");
    run_sync_rounds(&[phone, &laptop]);
    phone.upload(phone.delete_message(id, message_ids[0]));
    assert_eq!(phone.prune_history(id, u64::MAX).unwrap(), 3);
    back_up(&cluster, phone);
    assert_eq!(back_up(&cluster, phone), [] as [PathBuf; 0]);
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id), [DELETED, "backed up 1"]);
    assert_eq!(back_up(&cluster, &laptop).len(), 1);
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id), [DELETED, "backed up 1", "pruned first"]);
}

#[test]
fn damaged_segment_leaves_a_gap_until_a_complete_device_replaces_it() {
    let cluster = TestCluster::start();
    let owner = Owner::create(&cluster);
    let (phone, id, laptop) = (&owner.phone, owner.notes_id, owner.phone.link_device(&cluster));
    run_sync_rounds(&[phone, &laptop]);
    let paths = ["first", "second", "third"].map(|text| {
        phone.send(id, text);
        back_up(&cluster, phone).remove(0)
    });
    let [second, third] = [&paths[1], &paths[2]].map(|path| fs::read(path).unwrap());
    fs::write(&paths[1], [&[!second[0]], &second[1..]].concat()).unwrap();
    fs::write(&paths[2], &third[..third.len() - 1]).unwrap();
    let recovered = SdkDevice::recover_account(&cluster, &owner.key);
    assert_eq!(recovered.sync(TIMEOUT).unwrap_err().code(), "backup_damaged");
    // It must not remove what it has yet to get.
    back_up(&cluster, &recovered);
    assert!(recovered.read_texts(id) == ["first"] && recovered.has_gap(id));
    fs::write(&paths[2], third).unwrap();
    recovered.sync_once();
    assert!(recovered.read_texts(id) == ["first", "third"] && recovered.has_gap(id));

    laptop.sync_once();
    back_up(&cluster, &laptop);
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id), ["first", "second", "third"]);
}

#[test]
fn writer_replaces_its_own_segments_after_the_store_has_lost_or_changed_them() {
    let cluster = TestCluster::start();
    let owner = Owner::create(&cluster);
    let (phone, id, texts) = (&owner.phone, owner.notes_id, ["deleted", "intact", "changed"]);
    let paths = texts.map(|text| {
        phone.send(id, text);
        back_up(&cluster, phone).remove(0)
    });
    let bytes = fs::read(&paths[2]).unwrap();
    fs::write(&paths[2], [&[!bytes[0]], &bytes[1..]].concat()).unwrap();
    assert_eq!(back_up(&cluster, phone).len(), 1);
    fs::remove_file(&paths[0]).unwrap();
    assert_eq!(back_up(&cluster, phone).len(), 1);
    let recovered = owner.recover_and_sync(&cluster);
    assert_eq!(recovered.read_texts(id), texts);

    // A device with a gap removes no segment, and adds what it has.
    fs::remove_file(&paths[1]).unwrap();
    assert_eq!(back_up(&cluster, &recovered).len(), 1);
    let last_device = SdkDevice::recover_account(&cluster, &owner.key);
    assert_eq!(last_device.sync(TIMEOUT).unwrap_err().code(), "backup_damaged");
    assert_eq!(last_device.read_texts(id), texts);
}

#[test]
fn increment_downloads_a_segment_only_if_its_etag_is_new_or_missing() {
    let (store, cluster) = MockObjectStore::start_with_cluster();
    let owner = Owner::create(&cluster);
    for (etag_seed, is_download_expected) in
        [(Some(1), false), (Some(1), false), (Some(2), true), (Some(2), false), (None, true)]
    {
        store.lock_state().etag_seed = etag_seed;
        owner.phone.send(owner.notes_id, "note");
        back_up(&cluster, &owner.phone);
        assert_eq!(!store.take_indexes("GET").is_empty(), is_download_expected, "{etag_seed:?}");
    }
    assert_eq!(store.lock_state().chunks.len(), 5);
}

#[test]
fn older_backup_shows_a_gap_also_with_a_deleted_correspondent() {
    let cluster = TestCluster::start();
    let (owner, friend) = (Owner::create(&cluster), SdkDevice::create_account(&cluster));
    let id = friend.open_conversation(&owner.phone);
    friend.send(id, "backed up");
    owner.phone.sync_once();
    back_up(&cluster, &owner.phone);
    friend.send(id, "later");
    friend.delete_account(TIMEOUT).unwrap();
    let recovered = owner.recover_and_sync(&cluster);
    recovered.revoke_device(owner.phone.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered]);
    assert_eq!(recovered.read_texts(id), ["backed up"]);
    assert!(recovered.has_gap(id));
}

#[test]
fn backup_outlasts_a_new_recovery_key_and_the_revocation_of_its_writer() {
    let cluster = TestCluster::start();
    let mut owner = Owner::create(&cluster);
    let (id, laptop) = (owner.notes_id, owner.phone.link_device(&cluster));
    owner.phone.send(id, "old key");
    back_up(&cluster, &owner.phone);
    owner.key = laptop.replace_recovery_key(TIMEOUT).unwrap();
    laptop.disconnect();
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id), ["old key"]);
    owner.phone.send(id, "new key");
    back_up(&cluster, &owner.phone);
    laptop.force_revoke_device(owner.phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id), ["old key", "new key"]);
}

#[test]
fn concurrent_writers_lose_nothing() {
    let cluster = TestCluster::start();
    let owner = Owner::create(&cluster);
    let (id, laptop) = (owner.notes_id, owner.phone.link_device(&cluster));
    run_sync_rounds(&[&owner.phone, &laptop]);
    std::thread::scope(|scope| {
        for (device, name) in [(&owner.phone, "phone"), (&laptop, "laptop"), (&laptop, "thread")] {
            scope.spawn(move || {
                for text in generate_texts(name, 10) {
                    device.send_text(id, &text).unwrap();
                    device.back_up(TIMEOUT).unwrap();
                }
            });
        }
    });
    [&owner.phone, &laptop].into_iter().for_each(|device| device.disconnect());
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id).len(), 30);
}

#[test]
fn next_call_repeats_what_a_restored_relay_has_lost() {
    let cluster = TestCluster::start();
    let owner = Owner::create(&cluster);
    let (phone, id) = (&owner.phone, owner.notes_id);
    phone.send(id, "swept");
    let swept_paths = back_up(&cluster, phone);
    back_up_relay(&cluster);
    phone.send(id, "forgotten");
    back_up(&cluster, phone);
    swept_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    restore_relay(&cluster);
    phone.sync_once();
    back_up(&cluster, phone);
    assert_eq!(owner.recover_and_sync(&cluster).read_texts(id), ["swept", "forgotten"]);
}

#[test]
fn failed_or_stalled_store_delays_only_the_import() {
    let (store, cluster) = MockObjectStore::start_with_cluster();
    let (owner, friend) = (Owner::create(&cluster), SdkDevice::create_account(&cluster));
    owner.phone.send(owner.notes_id, "note");
    store.lock_state().failure_status = Some(507);
    assert_eq!(owner.phone.back_up(TIMEOUT).unwrap_err().code(), "object_store_full");
    store.lock_state().failure_status = None;
    back_up(&cluster, &owner.phone);

    let recovered = SdkDevice::recover_account(&cluster, &owner.key);
    let id = friend.open_conversation(&recovered);
    friend.send(id, "failed");
    store.lock_state().failure_status = Some(500);
    assert_eq!(recovered.sync(TIMEOUT).unwrap_err().code(), "object_store_unavailable");
    assert_eq!(recovered.read_texts(id), ["failed"]);
    recovered.disconnect();
    friend.send(id, "stalled");
    store.lock_state().failure_status = None;
    store.lock_state().first_stalled_index = Some(0);
    std::thread::scope(|scope| {
        scope.spawn(|| recovered.sync_once());
        wait_until("the mailbox", || recovered.read_texts(id).len() == 2);
        store.end_stall();
    });
    assert_eq!(recovered.read_texts(owner.notes_id), ["note"]);
}

#[test]
fn connected_device_imports_in_the_background_once_the_store_answers() {
    let (store, cluster) = MockObjectStore::start_with_cluster();
    let (owner, friend) = (Owner::create(&cluster), SdkDevice::create_account(&cluster));
    owner.phone.send(owner.notes_id, "note");
    back_up(&cluster, &owner.phone);
    let recovered = SdkDevice::recover_account(&cluster, &owner.key);
    let id = friend.open_conversation(&recovered);
    friend.send(id, "new");

    store.lock_state().failure_status = Some(500);
    recovered.connect().unwrap();
    wait_until("the mailbox", || recovered.list_conversations().unwrap().iter().any(|it| it.id == id));
    store.lock_state().failure_status = None;
    wait_until("the import", || recovered.list_conversations().unwrap().iter().any(|it| it.id == owner.notes_id));
    assert_eq!(recovered.read_texts(owner.notes_id), ["note"]);
}

#[test]
fn refusal_names_its_cause() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.object_store.get_or_insert_default().limits.backup_bytes = 50_000;
    });
    let owner = Owner::create(&cluster);
    owner.phone.send(owner.notes_id, &"x".repeat(60_000));
    assert_eq!(owner.phone.back_up(TIMEOUT).unwrap_err().code(), "quota_exceeded");

    let (cluster, _directory_owner) = start_unfinalized_cluster();
    let error = SdkDevice::create_account(&cluster).enable_backup(TIMEOUT).unwrap_err();
    assert!(error.to_string().contains("feature version 4"), "{error}");
}

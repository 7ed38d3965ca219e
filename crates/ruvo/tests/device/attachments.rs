//! Files, through the SDK.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use rand::{Rng, SeedableRng};
use ruvo_client::{
    Change, Client, ConversationId, Direction, Error, Event, FailureReason, FileOptions, Identity,
    MAX_ATTACHMENT_BYTES, Message, MessageState, Receipt, TimeoutCause,
};

use crate::fixture::{TIMEOUT, TestCluster, wait_for_value, wait_until};
use crate::mock_object_store::MockObjectStore;
use crate::sdk_device::{DELETED, SdkDevice, assert_converged, create_directory_path, list_files, run_sync_rounds};

const MIB: usize = 1 << 20;
const FILE_TEXT: &str = "[file: photo.jpg]";

/// Two accounts with a direct conversation.
struct Pair {
    author: SdkDevice,
    friend: SdkDevice,
    id: ConversationId,
    cluster: TestCluster,
}

impl Pair {
    fn new(cluster: TestCluster) -> Self {
        let [author, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
        Self { id: author.open_conversation(&friend), author, friend, cluster }
    }

    fn start_with_mock_store() -> (Self, MockObjectStore) {
        let (store, cluster) = MockObjectStore::start_with_cluster();
        (Self::new(cluster), store)
    }

    /// Stores a message with a file of `size_bytes`, without connecting.
    fn submit_file(&self, size_bytes: usize) -> Receipt {
        let path = write_random_file(&self.cluster, "photo.jpg", size_bytes);
        let receipt = self.author.send_file(self.id, &path, FileOptions::default()).unwrap();
        fs::remove_file(path).unwrap();
        receipt
    }

    /// Returns once the friend has the message.
    fn send_file(&self, size_bytes: usize) -> Identity {
        let receipt = self.author.upload(Ok(self.submit_file(size_bytes)));
        self.friend.sync_once();
        self.identify_message(&receipt)
    }

    fn identify_message(&self, receipt: &Receipt) -> Identity {
        Identity { author: self.author.account_id(), id: receipt.operation_id }
    }

    fn download_file(&self, device: &SdkDevice, message: Identity) -> Result<Vec<u8>, Error> {
        let path = self.cluster.directory().join(format!("download-{:x}", rand::random::<u64>()));
        let result = device.download_file(self.id, message, &path, TIMEOUT);
        assert_eq!(path.exists(), result.is_ok());
        result.map(|()| fs::read(path).unwrap())
    }

    #[track_caller]
    fn assert_download(&self, device: &SdkDevice, message: Identity, size_bytes: usize) {
        assert!(self.download_file(device, message).unwrap() == generate_bytes(size_bytes));
    }
}

pub fn generate_bytes(size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    rand_chacha::ChaCha8Rng::seed_from_u64(size_bytes as u64).fill_bytes(&mut bytes);
    bytes
}

pub fn write_random_file(cluster: &TestCluster, name: &str, size_bytes: usize) -> PathBuf {
    let directory = create_directory_path(cluster);
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join(name), generate_bytes(size_bytes)).unwrap();
    directory.join(name)
}

pub fn list_local_copies(directory: &Path) -> Vec<PathBuf> {
    let is_copy = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("attachment-");
    list_files(directory).into_iter().filter(is_copy).collect()
}

fn contains_bytes(directory: &Path, bytes: &[u8]) -> bool {
    list_files(directory).iter().any(|path| fs::read(path).unwrap().windows(bytes.len()).any(|window| window == bytes))
}

fn get_message(device: &SdkDevice, id: ConversationId, message: Identity) -> Message {
    device.get_message(id, message).unwrap().unwrap()
}

#[test]
fn every_device_shows_and_downloads_the_same_files() {
    let pair = Pair::new(TestCluster::start());
    let sizes = [0, 1, MIB - 16, MIB - 15, 3 * MIB + 1];
    let messages = sizes.map(|size_bytes| pair.send_file(size_bytes));
    let tablet = pair.author.link_device(&pair.cluster);
    run_sync_rounds(&[&pair.author, &tablet]);
    assert_converged(&[&pair.author, &tablet, &pair.friend], pair.id, &[FILE_TEXT; 5]);
    for (message, size_bytes) in messages.into_iter().zip(sizes) {
        let attachment = get_message(&pair.author, pair.id, message).attachment.unwrap();
        assert_eq!(
            (&*attachment.name, &*attachment.media_type, attachment.size_bytes),
            ("photo.jpg", "image/jpeg", size_bytes as u64)
        );
        for device in [&pair.author, &tablet, &pair.friend] {
            assert_eq!(get_message(device, pair.id, message).attachment.as_ref(), Some(&attachment));
            pair.assert_download(device, message, size_bytes);
            assert_eq!(list_local_copies(&device.directory), [] as [PathBuf; 0]);
        }
    }
    assert!(!contains_bytes(&pair.cluster.directory().join("objects"), &generate_bytes(3 * MIB + 1)[..16]));
}

#[tokio::test]
async fn transfers_run_as_spawned_tasks() {
    let pair = tokio::task::spawn_blocking(|| Pair::new(TestCluster::start())).await.unwrap();
    let path = write_random_file(&pair.cluster, "a", 2 * MIB);
    let transfers = async move {
        let receipt = pair.author.send_file_async(pair.id, &path, FileOptions::default()).await.unwrap();
        pair.author.wait_for_acknowledgement_async(&receipt, TIMEOUT).await.unwrap();
        fs::remove_file(&path).unwrap();
        pair.author.download_file_async(pair.id, pair.identify_message(&receipt), &path, TIMEOUT).await.unwrap();
        (fs::read(path).unwrap(), pair)
    };
    let (bytes, pair) = tokio::spawn(transfers).await.unwrap();
    tokio::task::spawn_blocking(|| drop(pair)).await.unwrap();
    assert!(bytes == generate_bytes(2 * MIB));
}

#[test]
fn group_shares_one_stored_copy() {
    let (mut pair, store) = Pair::start_with_mock_store();
    let third = SdkDevice::create_account(&pair.cluster);
    pair.id =
        pair.author.upload(pair.author.create_group(&[pair.friend.account_id(), third.account_id()])).conversation_id;
    let message = pair.send_file(MIB + 5);
    third.sync_once();
    for device in [&pair.friend, &third] {
        pair.assert_download(device, message, MIB + 5);
    }
    assert_eq!((store.take_indexes("PUT"), store.lock_state().chunks.len()), (vec![0, 1], 2));
}

#[test]
fn text_overtakes_an_upload_whose_message_waits_for_all_chunks() {
    let (pair, store) = Pair::start_with_mock_store();
    let (Pair { author, friend, .. }, id) = (&pair, pair.id);
    store.lock_state().first_stalled_index = Some(3);
    let events = author.subscribe();
    author.connect().unwrap();
    let receipt = pair.submit_file(3 * MIB + 1);
    let expected_bytes = (3 * MIB as u64 + 1) * 3 / 4;
    wait_until("three chunks", || author.list_uploads(id).unwrap()[0].transferred_bytes == expected_bytes);
    author.wait_for_acknowledgement(&author.send_text(id, "first").unwrap(), TIMEOUT).unwrap();
    friend.sync_once();
    assert_eq!(friend.read_texts(id), ["first"]);

    let pending = get_message(author, id, pair.identify_message(&receipt));
    assert_eq!((pending.state, author.get_sync_report().unwrap().pending_count), (MessageState::Pending, 1));
    assert_eq!(author.get_conversation(id).unwrap().last_message.as_ref(), Some(&pending));
    let read_one = |direction, after| author.read_messages(id, direction, after, 1).unwrap().pop();
    let text = read_one(Direction::Backward, Some(pending.position)).unwrap();
    assert_eq!(read_one(Direction::Forward, None).as_ref(), Some(&text));
    assert_eq!(read_one(Direction::Forward, Some(text.position)).as_ref(), Some(&pending));
    assert_eq!(read_one(Direction::Backward, None).as_ref(), Some(&pending));
    assert_eq!(read_one(Direction::Forward, Some(pending.position)), None);

    author.edit_text(id, receipt.operation_id, "second").unwrap();
    store.end_stall();
    author.upload(Ok(receipt));
    friend.sync_once();
    assert_converged(&[author, friend], id, &["first", "[file: photo.jpg]\nsecond"]);
    let progress = std::iter::from_fn(|| events.take_event()).filter_map(|event| match event {
        Event::TransferProgress { transferred_bytes, size_bytes, .. } => {
            Some((transferred_bytes * 4).div_ceil(size_bytes))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(progress), [1, 2, 3, 4]);
}

#[test]
fn edit_replaces_the_caption_and_keeps_the_file() {
    let pair = Pair::new(TestCluster::start());
    let path = write_random_file(&pair.cluster, "a", 10);
    let thumbnail = Bytes::from_static(b"preview");
    let options =
        FileOptions { name: Some("../b.txt".into()), caption: "old".into(), thumbnail, ..FileOptions::default() };
    let message = pair.identify_message(&pair.author.upload(pair.author.send_file(pair.id, path, options)));
    pair.author.upload(pair.author.edit_text(pair.id, message.id, "new"));
    pair.friend.sync_once();
    let shown = get_message(&pair.friend, pair.id, message);
    let attachment = shown.attachment.as_ref().unwrap();
    assert_eq!(
        (&*attachment.caption, &*attachment.name, &attachment.thumbnail[..]),
        ("new", ".._b.txt", &b"preview"[..])
    );
    pair.assert_download(&pair.friend, message, 10);
}

#[test]
fn delete_erases_the_key_the_local_copies_and_the_chunks() {
    let (pair, store) = Pair::start_with_mock_store();
    let devices = [&pair.author, &pair.friend];
    devices.iter().for_each(|device| device.set_attachment_cache_limit(u64::MAX).unwrap());
    let message = pair.send_file(2 * MIB);
    pair.assert_download(&pair.friend, message, 2 * MIB);
    let key = get_message(&pair.friend, pair.id, message).attachment.unwrap().object.key;
    let find_traces =
        |device: &SdkDevice| (contains_bytes(&device.directory, &key), list_local_copies(&device.directory).len());
    assert_eq!(devices.map(find_traces), [(true, 1); 2]);

    pair.author.publish(pair.id, Change::Delete { message_id: message.id });
    pair.friend.sync_once();
    assert_eq!(devices.map(find_traces), [(false, 0); 2]);
    assert_eq!(store.lock_state().chunks.len(), 0);
    assert_converged(&devices, pair.id, &[DELETED]);
    for device in devices {
        assert_eq!(get_message(device, pair.id, message).attachment, None);
        assert_eq!(pair.download_file(device, message).unwrap_err().code(), "message_deleted");
    }
}

#[test]
fn delete_cancels_an_upload() {
    let (pair, store) = Pair::start_with_mock_store();
    store.lock_state().first_stalled_index = Some(1);
    pair.author.connect().unwrap();
    let receipt = pair.submit_file(2 * MIB);
    let key = get_message(&pair.author, pair.id, pair.identify_message(&receipt)).attachment.unwrap().object.key;
    wait_until("one chunk", || pair.author.list_uploads(None).unwrap()[0].transferred_bytes > 0);
    wait_until("the other requests", || store.lock_state().stalled_count == 2);
    let deletion = pair.author.delete_message(pair.id, receipt.operation_id);
    assert_eq!(pair.author.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap_err().code(), "operation_cancelled");
    store.end_stall();
    pair.author.upload(deletion);
    pair.friend.sync_once();
    assert_converged(&[&pair.author, &pair.friend], pair.id, &[""; 0]);
    assert!(!contains_bytes(&pair.author.directory, &key) && list_local_copies(&pair.author.directory).is_empty());
    assert_eq!(store.lock_state().chunks.len(), 0);
}

#[test]
fn cache_outlives_the_object_until_its_limit_or_a_pruning() {
    let (pair, store) = Pair::start_with_mock_store();
    pair.friend.set_attachment_cache_limit(5 * MIB as u64 / 2).unwrap();
    let [first, second, third, large] = [MIB, MIB, MIB, 3 * MIB].map(|size_bytes| pair.send_file(size_bytes));
    for message in [first, second, first, third, large] {
        pair.download_file(&pair.friend, message).unwrap();
    }
    store.lock_state().chunks.clear();
    pair.friend.disconnect();
    for message in [first, third] {
        pair.assert_download(&pair.friend, message, MIB);
    }
    assert!(!pair.friend.is_connected());
    for message in [second, large] {
        assert_eq!(pair.download_file(&pair.friend, message).unwrap_err().code(), "attachment_expired");
    }
    assert_eq!(pair.friend.prune_history(pair.id, u64::MAX).unwrap(), 4);
    assert_eq!(list_local_copies(&pair.friend.directory).len(), 0);
}

#[test]
fn changed_chunk_fails_the_download_until_it_is_repaired() {
    let (pair, store) = Pair::start_with_mock_store();
    let message = pair.send_file(2 * MIB);
    let chunks = store.lock_state().chunks.clone();
    let changes: [fn(&mut Vec<u8>); 3] = [|chunk| chunk[9] ^= 1, |chunk| chunk.truncate(9), |chunk| chunk.push(0)];
    for change in changes {
        change(store.lock_state().chunks.values_mut().nth(1).unwrap());
        let error = pair.download_file(&pair.friend, message).unwrap_err();
        assert!(matches!(error, Error::AttachmentDamaged { chunk_index: 1, .. }), "{error:?}");
        store.lock_state().chunks = chunks.clone();
        pair.assert_download(&pair.friend, message, 2 * MIB);
    }
}

#[test]
fn failing_store_is_named_and_loses_no_message() {
    let (pair, store) = Pair::start_with_mock_store();
    let (Pair { author, friend, .. }, id) = (&pair, pair.id);
    let earlier_message = pair.send_file(5);
    store.lock_state().failure_status = Some(507);
    let receipt = pair.submit_file(MIB);
    assert_eq!(author.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap_err().code(), "object_store_full");

    store.lock_state().failure_status = Some(503);
    author.disconnect();
    author.send_text(id, "text").unwrap();
    assert_eq!(author.sync_once().pending_count, 1);
    assert_eq!(author.list_uploads(id).unwrap()[0].error.as_ref().unwrap().code(), "object_store_unavailable");
    wait_until("a timeout that names the store", || {
        let result = friend.download_stream(id, earlier_message, Duration::from_millis(500), |_| Ok(()));
        matches!(result.unwrap_err(), Error::Timeout { source: Some(TimeoutCause::TransferFailed(cause)), .. } if cause.to_string().contains("503"))
    });

    author.connect().unwrap();
    store.lock_state().failure_status = None;
    wait_until("the retry", || author.get_sync_report().unwrap().pending_count == 0);
    friend.sync_once();
    assert_converged(&[author, friend], id, &[FILE_TEXT, "text", FILE_TEXT]);
    pair.assert_download(friend, pair.identify_message(&receipt), MIB);
}

#[test]
fn file_above_the_quota_stays_pending_and_delays_no_smaller_one() {
    let pair = Pair::new(TestCluster::start_with(|options| {
        options.spec.object_store.get_or_insert_default().limits.attachment_bytes_per_day = 3 * MIB as u64;
    }));
    pair.send_file(2 * MIB);
    let receipt = pair.submit_file(2 * MIB);
    assert_eq!(pair.author.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap_err().code(), "quota_exceeded");
    let message = pair.send_file(10);
    pair.assert_download(&pair.friend, message, 10);
    assert_eq!(pair.author.list_uploads(None).unwrap()[0].message_id, receipt.operation_id);
}

#[test]
fn file_expires_after_the_retention_and_its_message_stays() {
    let pair = Pair::new(TestCluster::start_with(|options| {
        let config = options.spec.object_store.get_or_insert_default();
        (config.limits.attachment_grace_period, config.sweep_interval) = (Duration::ZERO, Duration::from_millis(100));
        options.spec.retention = Duration::from_secs(3);
    }));
    let message = pair.identify_message(&pair.author.upload(Ok(pair.submit_file(10))));
    let error = wait_for_value("the expiry", || pair.download_file(&pair.author, message).err());
    assert_eq!(error.code(), "attachment_expired");
    assert!(get_message(&pair.author, pair.id, message).attachment.is_some());
}

#[test]
fn transfers_continue_while_each_node_is_down() {
    let pair = Pair::new(TestCluster::start());
    for (index, node) in pair.cluster.nodes().iter().enumerate() {
        pair.author.connect().unwrap();
        let receipt = pair.submit_file(8 * MIB + index);
        node.kill().unwrap();
        let message = pair.identify_message(&pair.author.upload(Ok(receipt)));
        pair.friend.sync_once();
        pair.assert_download(&pair.friend, message, 8 * MIB + index);
        pair.cluster.start_stopped_nodes();
    }
}

#[test]
fn damaged_local_copy_fails_its_upload() {
    let pair = Pair::new(TestCluster::start());
    let receipt = pair.submit_file(2 * MIB);
    let path = list_local_copies(&pair.author.directory).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[MIB + 1] ^= 1;
    fs::write(&path, bytes).unwrap();
    let error = pair.author.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap_err();
    assert!(matches!(error, Error::OperationFailed(failure) if failure.reason == FailureReason::Damaged), "{error:?}");
    assert_eq!(pair.author.read_texts(pair.id), [""; 0]);
}

#[test]
fn upload_of_a_removed_member_fails() {
    let mut pair = Pair::new(TestCluster::start());
    pair.id = pair.friend.upload(pair.friend.create_group(&[pair.author.account_id()])).conversation_id;
    pair.author.sync_once();
    let receipt = pair.submit_file(10);
    pair.friend.publish(pair.id, Change::RemoveMembers(vec![pair.author.account_id()]));
    assert_eq!(pair.author.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap_err().code(), "not_member");
    run_sync_rounds(&[&pair.author, &pair.friend]);
    assert_converged(&[&pair.author, &pair.friend], pair.id, &[""; 0]);
    assert_eq!(list_local_copies(&pair.author.directory).len(), 0);
    let path = write_random_file(&pair.cluster, "a", 1);
    assert_eq!(pair.author.send_file(pair.id, path, FileOptions::default()).unwrap_err().code(), "not_member");
}

#[test]
fn restored_upload_is_shown_once_and_reaches_no_later_member() {
    let mut pair = Pair::new(TestCluster::start());
    let (direct_id, newcomer) = (pair.id, SdkDevice::create_account(&pair.cluster));
    let group_id = pair.author.upload(pair.author.create_group(&[pair.friend.account_id()])).conversation_id;
    let direct_receipt = pair.submit_file(10);
    pair.id = group_id;
    pair.submit_file(11);
    let backup = pair.author.copy(&pair.cluster);
    pair.author.sync_once();
    pair.author.publish(group_id, Change::AddMembers(vec![newcomer.account_id()]));

    let events = pair.friend.subscribe();
    run_sync_rounds(&[&backup, &pair.friend, &newcomer]);
    for id in [direct_id, group_id] {
        assert_converged(&[&backup, &pair.friend], id, &[FILE_TEXT]);
    }
    assert_eq!((newcomer.read_texts(group_id).len(), backup.list_failed_operations(None).unwrap().len()), (0, 0));
    assert!(!std::iter::from_fn(|| events.take_event()).any(|event| matches!(event, Event::Conflict(_))));
    pair.id = direct_id;
    pair.assert_download(&pair.friend, pair.identify_message(&direct_receipt), 10);
}

#[test]
fn invalid_input_is_refused_and_leaves_nothing() {
    let pair = Pair::new(TestCluster::start());
    let path = write_random_file(&pair.cluster, "a", 0);
    let find_code = |path: &Path, options| pair.author.send_file(pair.id, path, options).unwrap_err().code();
    assert_eq!(find_code(&path, FileOptions { name: Some("a".repeat(256)), ..Default::default() }), "limit_exceeded");
    fs::File::create(&path).unwrap().set_len(MAX_ATTACHMENT_BYTES as u64 + 1).unwrap();
    assert_eq!(find_code(&path, FileOptions::default()), "limit_exceeded");
    assert_eq!(find_code(path.parent().unwrap(), FileOptions::default()), "io_failure");
    pair.author.connect().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for actual_bytes in [2 * MIB - 1, 2 * MIB + 1] {
        let data = futures_util::stream::iter([Ok(generate_bytes(actual_bytes).into())]);
        let send = pair.author.send_stream_async(pair.id, 2 * MIB as u64, data, FileOptions::default());
        assert_eq!(runtime.block_on(send).unwrap_err().code(), "io_failure");
    }
    let text = Identity { author: pair.author.account_id(), id: pair.author.send(pair.id, "text") };
    assert_eq!(
        (pair.author.read_texts(pair.id), list_local_copies(&pair.author.directory).len()),
        (vec!["text".into()], 0)
    );
    assert_eq!(pair.download_file(&pair.author, text).unwrap_err().code(), "no_attachment");
}

#[test]
fn next_process_repeats_an_interrupted_copy_unless_the_file_or_the_store_was_replaced() {
    let mut pair = Pair::new(TestCluster::start());
    pair.author.disconnect();
    let paths = ["photo.jpg", "changed.jpg"].map(|name| write_random_file(&pair.cluster, name, 24 * MIB));
    for path in &paths {
        let options = FileOptions { caption: "Look".to_owned(), ..FileOptions::default() };
        let mut call = Box::pin(pair.author.send_file_async(pair.id, path, options));
        assert!((&mut call).now_or_never().is_none());
        // Like a kill, this runs no destructor.
        std::mem::forget(call);
    }
    fs::write(&paths[1], "other").unwrap();
    assert!(pair.author.copy(&pair.cluster).read_texts(pair.id).is_empty());
    // The command line opens a device with this call.
    let directory = pair.author.close();
    drop(Client::complete_link(&directory, TIMEOUT).unwrap());
    fs::remove_file(&paths[0]).unwrap();
    pair.author = SdkDevice::open(directory);
    run_sync_rounds(&[&pair.author, &pair.friend]);
    assert_converged(&[&pair.author, &pair.friend], pair.id, &[format!("{FILE_TEXT}\nLook")]);
    let message = pair.friend.get_conversation(pair.id).unwrap().last_message.unwrap();
    pair.assert_download(&pair.friend, message.identity(), 24 * MIB);
}

//! The relay never has a message's text, and a delete erases it from devices.

use std::path::{Path, PathBuf};
use std::sync::mpsc;

use ruvo_client::{Change, Content, Event};
use ruvo_cluster::LocalNode;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, generate_texts, list_files, run_sync_rounds};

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

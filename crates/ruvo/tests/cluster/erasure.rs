//! Deleted data leaves the disks of a quiet cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_protocol::wire::{PutRecoveryRecord, request};

use crate::device::generate_body;
use crate::fixture::{TestCluster, wait_until};

/// Returns the files under `path` that have one of `patterns`, and those that vanish before they are read.
fn find_files(path: &Path, patterns: &[&[u8]]) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flat_map(|entry| find_files(&entry.unwrap().path(), patterns)).collect();
    }
    let has_pattern = |bytes: Vec<u8>| {
        let is_at = |pattern: &[u8], index: usize| bytes[index] == pattern[0] && bytes[index..].starts_with(pattern);
        patterns.iter().any(|pattern| (0..bytes.len()).any(|index| is_at(pattern, index)))
    };
    Vec::from_iter(fs::read(path).map_or(true, has_pattern).then(|| path.to_owned()))
}

#[tokio::test]
async fn ciphertext_of_a_deleted_account_leaves_every_file() {
    let cluster = TestCluster::start_with(|options| {
        options.spec.node.erasure_interval = Duration::from_secs(4);
        options.spec.node.max_checkpoint_interval = Duration::from_millis(500);
    });
    let shard_ids = cluster.list_shard_ids();
    let mut sender = cluster.create_device(shard_ids[1]).await;
    let (mut deleted, mut other) =
        (cluster.create_device(shard_ids[0]).await, cluster.create_device(shard_ids[0]).await);
    let recovery_record = generate_body(1_000, 64);
    deleted.send_request(request::Kind::PutRecoveryRecord(PutRecoveryRecord { record: recovery_record.clone() })).await;
    deleted.disconnect().await;
    other.disconnect().await;
    // The other mailbox keeps the runs from being rewritten before they expire.
    sender.send_messages(&[other.account_id()], 0..200).await;
    sender.send_messages(&[deleted.account_id()], 200..203).await;
    let bodies = [200, 201, 202].map(|number| generate_body(number, sender.body_bytes));
    let patterns = [&bodies[0], &bodies[1], &bodies[2], &recovery_record].map(|bytes| &bytes[8..24]);
    for node in cluster.nodes() {
        for (name, patterns) in [("/run-", &patterns[..3]), ("/store/", &patterns[3..])] {
            wait_until("the ciphertext in the store", || {
                find_files(node.data_directory(), patterns).iter().any(|path| path.to_str().unwrap().contains(name))
            });
        }
    }

    cluster.run_admin(&["delete-account", &deleted.account_id().to_string()]);
    cluster.run_admin(&["set-retention", "2s"]);
    for node in cluster.nodes() {
        wait_until("the erasure", || find_files(node.data_directory(), &patterns).is_empty());
    }
}

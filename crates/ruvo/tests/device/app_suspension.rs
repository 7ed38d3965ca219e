//! The locks of a store that iOS may suspend, as Linux shows them.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use ruvo_client::{Client, StoreOptions};
use serde_json::Value;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, count_envelopes, create_directory_path, generate_texts, list_files};

const STORE_KEY: &str = "c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4c4";

/// Returns this process's locks in `directory`, each as its file's name, its class and its mode.
fn list_locks(directory: &Path) -> BTreeSet<String> {
    // `/proc/locks` can skip entries while other processes change theirs.
    let descriptors = fs::read_dir("/proc/self/fdinfo").unwrap().flatten();
    let text: String = descriptors.flat_map(|entry| fs::read_to_string(entry.path())).collect();
    let mut locks = BTreeSet::new();
    for path in list_files(directory) {
        let (name, inode) = (path.file_name().unwrap().display(), format!(":{} ", path.metadata().unwrap().ino()));
        for line in text.lines().filter(|line| line.starts_with("lock:") && line.contains(&inode)) {
            let fields: Vec<_> = line.split_whitespace().collect();
            locks.insert(format!("{name} {} {}", fields[2], fields[4]));
        }
    }
    locks
}

fn run_command(directory: &Path, arguments: &[&str]) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
    command.env("RUVO_STORE_KEY", STORE_KEY).args(["--json", "device", "--dir"]).arg(directory);
    serde_json::from_slice(&command.args(arguments).output().unwrap().stdout).unwrap()
}

#[test]
fn disconnected_client_holds_only_read_locks_of_recognizable_databases_and_excludes_other_writers() {
    let cluster = TestCluster::start();
    let (friend, directory) = (SdkDevice::create_account(&cluster), create_directory_path(&cluster));
    let options = StoreOptions::new(&directory).with_key(Some(STORE_KEY.parse().unwrap())).with_suspendable(true);
    let phone = Client::create_account(&options, cluster.client_config(), None, TIMEOUT).unwrap().0;
    let id = friend.upload(friend.open_direct_conversation(phone.account_id())).conversation_id;
    friend.send_all(id, &generate_texts("backlog", 2_000));
    phone.sync(TIMEOUT).unwrap();
    phone.disconnect();
    let expected_names = ["device.sqlite", "device.sqlite-shm", "lock.sqlite", "lock.sqlite-shm"];
    assert_eq!(list_locks(&directory), expected_names.map(|name| format!("{name} POSIX READ")).into());

    friend.send(id, "while suspended");
    let sequence = count_envelopes(&cluster, &phone).to_string();
    assert_eq!(run_command(&directory, &["fetch-notification", &sequence])["text"], "while suspended");
    assert_eq!(run_command(&directory, &["--timeout", "100ms", "list-devices"])["error"]["code"], "timeout");
    drop(phone);
    assert_eq!(run_command(&directory, &["sync"])["applied_count"], 1);

    for name in ["device.sqlite", "lock.sqlite"] {
        let bytes = fs::read(directory.join(name)).unwrap();
        // Version 2 of the file format is WAL mode.
        assert_eq!((&bytes[..16], &bytes[18..20]), (&b"SQLite format 3\0"[..], &[2, 2][..]), "{name}");
        assert!(!bytes.windows(12).any(|window| window == b"CREATE TABLE"), "{name}");
    }
}

//! A command's result is what happened, wherever the disk starts to fail.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::fixture::{TestCluster, build_preload_library};
use crate::sdk_device::{SdkDevice, assert_converged};

#[test]
fn message_is_delivered_if_and_only_if_its_command_did_not_fail() {
    let cluster = TestCluster::start();
    let library = build_preload_library(cluster.directory(), "device/failing_disk.c");
    let [mut laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    let (mut expected_texts, mut exit_codes) = (Vec::new(), BTreeSet::new());
    for sync_number in (1..).map(|number: u32| number.to_string()) {
        let directory = laptop.close();
        let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
        command.args(["--json", "device", "--dir"]).arg(&directory);
        command.args(["send", &conversation_id.to_string(), &sync_number]);
        let output = command.env("LD_PRELOAD", &library).env("FIRST_FAILING_SYNC", &sync_number).output().unwrap();
        let (result, exit_code): (Value, _) = (serde_json::from_slice(&output.stdout).unwrap(), output.status.code());
        assert_eq!(result["message_id"].is_string(), exit_code != Some(1), "{output:?}");
        expected_texts.extend((exit_code != Some(1)).then_some(sync_number));
        exit_codes.insert(exit_code.unwrap());
        laptop = SdkDevice::open(directory);
        laptop.sync_once();
        if exit_code == Some(0) {
            break;
        }
    }
    assert_eq!(exit_codes, [0, 1, 3].into());
    friend.sync_once();
    assert_converged(&[&laptop, &friend], conversation_id, &expected_texts);
}

fn copy_fixture(name: &str) -> tempfile::TempDir {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../ruvo-client/fixtures").join(name);
    let directory = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(fixture_directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    directory
}

#[test]
fn store_of_an_earlier_format_is_readable_while_its_migration_cannot_commit() {
    for name in ["store-5/plain", "store-6/plain"] {
        let directory = copy_fixture(name);
        let library = build_preload_library(directory.path(), "device/failing_disk.c");
        let run_command = |arguments: &[&str], first_failing_sync: u16| -> Value {
            let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
            command.args(["--json", "device", "--offline", "--dir"]).arg(directory.path()).args(arguments);
            command.env("LD_PRELOAD", &library).env("FIRST_FAILING_SYNC", first_failing_sync.to_string());
            serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
        };
        let conversations = run_command(&["list-conversations"], 1);
        assert!(conversations["conversations"][0].is_object(), "{name}: {conversations}");
        assert_eq!(run_command(&["create-conversation", "--group"], 1)["error"]["code"], "io_failure");
        assert_eq!(run_command(&["list-conversations"], u16::MAX), conversations);
    }
}

/// Returns `ruvo --json device`, whose files cannot grow beyond `max_block_count` blocks of `ulimit`.
fn build_limited_command(max_block_count: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap "" XFSZ; ulimit -f "$0"; exec "$@""#, max_block_count]);
    command.args([env!("CARGO_BIN_EXE_ruvo"), "--json", "device"]);
    command
}

#[test]
fn store_of_an_earlier_format_is_readable_while_no_file_can_grow() {
    for name in ["store-5/plain", "store-5/encrypted", "store-6/plain", "store-6/encrypted"] {
        let directory = copy_fixture(name);
        let run_command = |arguments: &[&str], max_block_count: &str| -> Value {
            let mut command = build_limited_command(max_block_count);
            command.args(["--offline", "--dir"]).arg(directory.path());
            command.envs(name.ends_with("encrypted").then(|| ("RUVO_STORE_KEY", "17".repeat(32))));
            serde_json::from_slice(&command.args(arguments).output().unwrap().stdout).unwrap()
        };
        // With 0 blocks, the index of the log cannot be initialized. With 16, it cannot be extended to 32 KiB.
        let results = ["0", "16"].map(|max_block_count| {
            let error = run_command(&["create-conversation", "--group"], max_block_count)["error"].take();
            assert_eq!(error["code"], "io_failure", "{name}: {error}");
            run_command(&["list-conversations"], max_block_count)
        });
        let conversations = run_command(&["list-conversations"], "unlimited");
        assert!(conversations["conversations"][0].is_object(), "{name}: {conversations}");
        assert_eq!(results, [conversations.clone(), conversations], "{name}");
    }
}

/// Open bugs, which `journal/open-device-bugs.md` lists.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the revocation needs space for the mailbox")]
    fn device_revokes_itself_without_space_for_its_unread_messages() {
        let cluster = TestCluster::start();
        let laptop = SdkDevice::create_account(&cluster);
        let (conversation_id, tablet) = (laptop.open_conversation(&laptop), laptop.link_device(&cluster));
        crate::sdk_device::run_sync_rounds(&[&tablet, &laptop]);
        let (device_id, directory) = (tablet.device_id().to_string(), tablet.close());
        laptop.send_all(conversation_id, &vec!["x".repeat(90_000); 30]);
        let mut command = build_limited_command("2048");
        command.arg("--dir").arg(directory).args(["revoke-device", &device_id]);
        let result: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
        assert!(result["error"].is_null(), "the revocation needs space for the mailbox: {result}");
    }
}

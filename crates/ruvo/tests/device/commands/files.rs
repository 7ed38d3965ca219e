//! `send-file` and `download-file`.

use std::fs;
use std::process::{Child, Stdio};

use serde_json::{Value, json};

use super::{CommandDevice, UNKNOWN_ID, get_text};
use crate::attachments::{generate_bytes, list_local_copies, write_random_file};
use crate::fixture::{TestCluster, wait_until};
use crate::mock_object_store::MockObjectStore;

const FILE_BYTES: usize = 9 << 19;

/// Returns the author, the recipient and their conversation.
fn create_conversation(cluster: &TestCluster) -> (CommandDevice, CommandDevice, String) {
    let [(author, _), (friend, account)] = [(); 2].map(|()| CommandDevice::create_account(cluster));
    let id = get_text(&author.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    (author, friend, id)
}

fn spawn_command(device: &CommandDevice, arguments: &[&str]) -> Child {
    device
        .build_command(&[&["--json", "--timeout", "120s"], arguments].concat())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap()
}

fn kill_command(mut child: Child) {
    child.kill().and_then(|()| child.wait()).unwrap();
}

#[test]
fn file_commands_have_their_documented_results() {
    let cluster = TestCluster::start();
    let (author, friend, ref id) = create_conversation(&cluster);
    let path = write_random_file(&cluster, "отчёт \x1b[2J.pdf", 1_500);
    let pending = author.run(&["--offline", "send-file", id, path.to_str().unwrap()]);
    let message_id = &get_text(&pending, "message_id");
    assert_eq!(pending, json!({"message_id": message_id, "state": "pending"}));
    let sent = author.run(&["send-file", id, path.to_str().unwrap(), "--name", "../a", "--caption", "Look"]);
    assert_eq!(sent["state"], "acknowledged");
    let text_id = &get_text(&author.run(&["send", id, "text"]), "message_id");
    friend.run(&["sync"]);
    let messages = friend.run(&["history", id])["messages"].clone();
    let attachments = [
        json!({"name": "отчёт \x1b[2J.pdf", "size_bytes": 1_500, "media_type": "application/pdf"}),
        json!({"name": ".._a", "size_bytes": 1_500, "media_type": "application/octet-stream", "caption": "Look"}),
        Value::Null,
    ];
    assert_eq!([0, 1, 2].map(|index| messages[index].get("attachment")), attachments.each_ref().map(Some));
    assert_eq!(messages[1]["text"], "[file: .._a]\nLook");
    let lines = String::from_utf8(friend.run_with_input(&["history", id], b"").stdout).unwrap();
    assert!(
        lines.contains("(file \"отчёт \\u{1b}[2J.pdf\", 1.46 KiB)\n") && lines.contains("KiB) \"Look\"\n"),
        "{lines}"
    );

    let (directory, output_path) = (path.parent().unwrap().to_str().unwrap(), path.with_file_name("output"));
    let output = output_path.to_str().unwrap();
    assert_eq!(friend.run(&["download-file", id, message_id, output]), json!({"path": output, "size_bytes": 1_500}));
    friend.expect_failure(&["download-file", id, message_id, directory], "io_failure");
    friend.expect_failure(&["download-file", id, text_id, output], "no_attachment");
    friend.expect_failure(&["download-file", id, UNKNOWN_ID, output], "unknown_message");
    author.run(&["delete", id, message_id]);
    friend.expect_failure(&["download-file", id, message_id, output], "attachment_expired");
    friend.run(&["sync"]);
    friend.expect_failure(&["download-file", id, message_id, output], "message_deleted");
    assert_eq!((fs::read(output).unwrap(), fs::read_dir(directory).unwrap().count()), (generate_bytes(1_500), 2));
}

#[test]
fn killed_transfers_resume() {
    let (store, cluster) = MockObjectStore::start_with_cluster();
    let (author, friend, ref id) = create_conversation(&cluster);
    let path = write_random_file(&cluster, "video", FILE_BYTES);
    let message_id = &get_text(&author.run(&["--offline", "send-file", id, path.to_str().unwrap()]), "message_id");
    fs::remove_file(&path).unwrap();
    store.lock_state().first_stalled_index = Some(1);
    let upload = spawn_command(&author, &["sync"]);
    wait_until("a recorded chunk", || count_recorded_chunks(&author) == 1);
    kill_command(upload);
    assert_eq!(store.take_indexes("PUT"), [0]);
    store.end_stall();
    assert_eq!(author.run(&["sync"])["pending_count"], 0);
    assert_eq!(store.take_indexes("PUT"), [1, 2, 3, 4]);

    friend.run(&["sync"]);
    store.lock_state().first_stalled_index = Some(1);
    let arguments = ["download-file", id, message_id, path.to_str().unwrap()];
    let download = spawn_command(&friend, &arguments);
    wait_until("a stored chunk", || {
        list_local_copies(&friend.directory).iter().any(|it| it.metadata().unwrap().len() == 1 << 20)
    });
    kill_command(download);
    assert_eq!((store.take_indexes("GET"), fs::read_dir(path.parent().unwrap()).unwrap().count()), (vec![0], 0));
    store.end_stall();
    friend.run(&arguments);
    assert_eq!(store.take_indexes("GET"), [1, 2, 3, 4]);
    assert!(fs::read(&path).unwrap() == generate_bytes(FILE_BYTES));
}

/// Reads the store of a running command.
fn count_recorded_chunks(device: &CommandDevice) -> u32 {
    let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
    let connection = rusqlite::Connection::open_with_flags(device.directory.join("device.sqlite"), flags).unwrap();
    let bits = connection.query_row("SELECT stored_chunks FROM attachment_uploads", (), |row| row.get(0));
    bits.map_or(0, |bits| u128::from_le_bytes(bits).count_ones())
}

#[test]
fn running_upload_lets_another_command_send_a_text() {
    let (store, cluster) = MockObjectStore::start_with_cluster();
    let (author, friend, ref id) = create_conversation(&cluster);
    let path = write_random_file(&cluster, "video", FILE_BYTES);
    store.lock_state().first_stalled_index = Some(1);
    let upload = spawn_command(&author, &["send-file", id, path.to_str().unwrap()]);
    wait_until("a chunk", || !store.lock_state().chunks.is_empty());
    let text = spawn_command(&author, &["send", id, "text"]);
    wait_until("the text", || friend.run(&["sync"])["applied_count"] != 0 && friend.read_texts(id) == json!(["text"]));
    store.end_stall();
    for child in [text, upload] {
        let result: Value = serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap();
        assert_eq!(result["state"], "acknowledged");
    }
    friend.run(&["sync"]);
    assert_eq!(friend.read_texts(id), json!(["text", "[file: video]"]));
}

#[test]
fn refused_upload_fails_with_its_cause_and_stays_pending() {
    let (store, cluster) = MockObjectStore::start_with_cluster();
    let (author, _, ref id) = create_conversation(&cluster);
    store.lock_state().failure_status = Some(507);
    let result =
        author.expect_exit_code(&["send-file", id, write_random_file(&cluster, "a", 5).to_str().unwrap()], b"", 1);
    assert_eq!((&result["state"], &result["error"]["code"]), (&json!("pending"), &json!("object_store_full")));
    store.lock_state().failure_status = None;
    assert_eq!(author.run(&["sync"])["pending_count"], 0);
    assert_eq!(author.run(&["history", id])["messages"][0]["message_id"], result["message_id"]);
}

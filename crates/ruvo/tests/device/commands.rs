//! The results, errors and exit codes of `ruvo device` and `ruvo demo`.

mod backups;
mod files;
mod group_policies;
mod results;
mod settings;

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use ruvo_cluster::LocalNode;
use serde_json::{Value, json};

use crate::fixture::{TestCluster, run_successfully};
use crate::sdk_device::create_directory_path;

const UNKNOWN_ID: &str = "0123456789abcdef0123456789abcdee";

/// A device directory that only commands use.
struct CommandDevice {
    directory: PathBuf,
    config_path: String,
}

impl CommandDevice {
    fn new(cluster: &TestCluster) -> Self {
        Self {
            directory: create_directory_path(cluster),
            config_path: cluster.client_config_path().display().to_string(),
        }
    }

    /// Returns the device and the result of `create-account`.
    fn create_account(cluster: &TestCluster) -> (Self, Value) {
        let device = Self::new(cluster);
        let account = device.run(&["create-account", "--relay", &device.config_path]);
        (device, account)
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
        command.args(["device", "--dir"]).arg(&self.directory).args(arguments);
        command
    }

    fn run_with_input(&self, arguments: &[&str], input: &[u8]) -> Output {
        let mut command = self.build_command(arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // The command may fail before it has read everything.
        let _ = child.stdin.take().unwrap().write_all(input);
        child.wait_with_output().unwrap()
    }

    #[track_caller]
    fn expect_exit_code(&self, arguments: &[&str], input: &[u8], expected_exit_code: i32) -> Value {
        let output = self.run_with_input(&[&["--json"], arguments].concat(), input);
        assert_eq!(output.status.code(), Some(expected_exit_code), "{output:?}");
        assert_eq!(output.stderr.is_empty(), expected_exit_code == 0, "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    fn run(&self, arguments: &[&str]) -> Value {
        self.expect_exit_code(arguments, b"", 0)
    }

    #[track_caller]
    fn expect_failure(&self, arguments: &[&str], expected_code: &str) {
        assert_eq!(self.expect_exit_code(arguments, b"", 1)["error"]["code"], expected_code);
    }

    fn read_texts(&self, conversation_id: &str) -> Value {
        self.run(&["history", conversation_id])["messages"]
            .as_array()
            .unwrap()
            .iter()
            .map(|message| message["text"].clone())
            .collect()
    }
}

fn get_text(value: &Value, field: &str) -> String {
    value[field].as_str().unwrap().to_owned()
}

#[test]
fn demo_converges() {
    let result = run_successfully(&["demo"]);
    assert_eq!((&result["converged"], &result["tablet"]), (&json!(true), &result["laptop"]));
    assert_eq!(result["tablet"]["messages"][1]["deleted"], true);
}

#[test]
fn conversation_commands_have_their_documented_results() {
    let cluster = TestCluster::start();
    let [(laptop, account), (friend, friend_account)] = [(); 2].map(|()| CommandDevice::create_account(&cluster));
    let (account_id, friend_id) = (get_text(&account, "account_id"), get_text(&friend_account, "account_id"));
    let created = laptop.run(&["create-conversation", &friend_id]);
    let id = &get_text(&created, "conversation_id");
    assert_eq!(created, json!({"conversation_id": id, "state": "acknowledged"}));
    assert_eq!(friend.run(&["create-conversation", &account_id]), created);
    assert_eq!(laptop.run(&["create-conversation", &friend_id]), created);

    let first_id = get_text(&laptop.run(&["send", id, "-1 degrees"]), "message_id");
    let second = laptop.run(&["--offline", "send", id, "second"]);
    assert_eq!(second["state"], "pending");
    let second_id = get_text(&second, "message_id");
    assert_eq!(laptop.run(&["edit", id, &first_id, "edited"]), json!({"state": "acknowledged"}));
    laptop.run(&["edit", id, &second_id, "edited, then deleted"]);
    laptop.run(&["delete", id, &second_id]);
    assert_eq!(friend.read_texts(id), json!([]));
    assert_eq!(
        friend.run(&["sync"]),
        json!({"applied_count": 6, "pending_count": 0, "buffered_count": 0, "resync_required": false})
    );

    let history = friend.run(&["history", id]);
    let expected_messages = json!([
        {"message_id": first_id, "author": account_id, "text": "edited", "edited": true, "deleted": false, "attachment": null},
        {"message_id": second_id, "author": account_id, "text": null, "edited": false, "deleted": true, "attachment": null},
    ]);
    assert_eq!(
        history,
        json!({"messages": expected_messages, "unread_count": 1, "has_gap": false, "digest": history["digest"]})
    );
    friend.run(&["mark-read", id]);
    assert_eq!(friend.run(&["list-conversations"])["conversations"][0]["unread_count"], 0);

    friend.expect_failure(&["edit", id, &first_id, "forged"], "not_author");
    laptop.expect_failure(&["delete", id, &second_id], "message_deleted");
    laptop.expect_failure(&["delete", id, UNKNOWN_ID], "unknown_message");
    laptop.expect_failure(&["history", UNKNOWN_ID], "unknown_conversation");
    laptop.expect_failure(&["create-conversation", UNKNOWN_ID], "unknown_account");
    laptop.expect_failure(&["send", id, &"x".repeat((96 << 10) + 1)], "limit_exceeded");
    laptop.expect_failure(&["remove-member", id, &friend_id], "not_group");
    let usage_error = &laptop.expect_exit_code(&["history", "not-an-id"], b"", 2)["error"];
    assert_eq!(usage_error["code"], "usage");
    assert!(get_text(usage_error, "message").starts_with("invalid value"), "{usage_error}");

    let group_id = &get_text(&laptop.run(&["create-conversation", "--group"]), "conversation_id");
    laptop.run(&["set-state", group_id, "title", "Friday"]);
    laptop.run(&["add-member", group_id, &friend_id]);
    friend.run(&["sync"]);
    assert_eq!(friend.run(&["get-state", group_id, "title"]), json!({"value": "Friday"}));
    assert_eq!(friend.run(&["list-members", group_id])["members"].as_array().unwrap().len(), 2);

    // The mailbox has the operation that adds the account again.
    friend.run(&["remove-member", group_id, &friend_id]);
    friend.expect_failure(&["send", group_id, "left"], "not_member");
    laptop.run(&["sync"]);
    laptop.run(&["add-member", group_id, &friend_id]);
    assert_eq!(friend.run(&["send", group_id, "added"])["state"], "acknowledged");
}

#[test]
fn standard_input_and_concurrent_commands_add_each_message_once() {
    let cluster = TestCluster::start();
    let (laptop, account) = CommandDevice::create_account(&cluster);
    let id = &get_text(&laptop.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    let result =
        laptop.expect_exit_code(&["send", id, "-"], "\u{feff}один\r\n\r\n \t\n\x1b[2Jtwo\nthree".as_bytes(), 0);
    assert_eq!((result["message_ids"].as_array().unwrap().len(), &result["state"]), (3, &json!("acknowledged")));
    assert_eq!(
        laptop.expect_exit_code(&["send", id, "-"], b"", 0),
        json!({"message_ids": [], "state": "acknowledged"})
    );
    for invalid_input in [&b"valid\n\xff\n"[..], b"valid\none\rtwo\r", &[b"valid\n", &[b'x'; 1 << 20][..]].concat()] {
        assert!(
            get_text(&laptop.expect_exit_code(&["send", id, "-"], invalid_input, 1)["error"], "message")
                .contains("line 2")
        );
    }
    assert_eq!(laptop.read_texts(id), json!(["один", "\x1b[2Jtwo", "three"]));
    assert!(!laptop.run_with_input(&["history", id], b"").stdout.contains(&0x1b));

    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| laptop.run(&["--timeout", "2m", "send", id, "concurrent"]));
        }
    });
    assert_eq!(laptop.read_texts(id).as_array().unwrap().len(), 11);
}

#[test]
fn timeout_leaves_the_operation_pending_for_a_later_command() {
    let cluster = TestCluster::start();
    let (laptop, account) = CommandDevice::create_account(&cluster);
    let id = &get_text(&laptop.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    assert_eq!(laptop.expect_exit_code(&["--timeout", "300ms", "send", id, "waits"], b"", 3)["state"], "pending");
    assert_eq!(laptop.expect_exit_code(&["--timeout", "300ms", "sync"], b"", 3)["error"]["code"], "timeout");
    let phone = CommandDevice::new(&cluster);
    phone.expect_exit_code(&["--timeout", "300ms", "create-account", "--relay", &phone.config_path], b"", 3);

    cluster.start_stopped_nodes();
    assert_eq!(laptop.run(&["sync"])["pending_count"], 0);
    phone.run(&["create-account", "--relay", &phone.config_path]);
}

#[test]
fn devices_are_linked_recovered_and_revoked() {
    let cluster = TestCluster::start();
    let (laptop, account) = CommandDevice::create_account(&cluster);
    let (phone, tablet, config_path) =
        (CommandDevice::new(&cluster), CommandDevice::new(&cluster), &laptop.config_path);
    let id = &get_text(&laptop.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    laptop.run(&["send", id, "note"]);
    laptop.expect_failure(&["create-account", "--relay", config_path], "device_exists");
    laptop.expect_failure(&["revoke-device", &get_text(&account, "device_id")], "last_device");
    laptop.expect_failure(&["approve-link", "ruvo-link-AAAA"], "invalid_link_code");
    phone.expect_failure(&["sync"], "no_device");
    phone.expect_failure(&["create-account", "--relay", config_path, "--token", "AAAA"], "invalid_token");

    let link = phone.run(&["request-link", "--relay", config_path]);
    phone.expect_failure(&["sync"], "link_pending");
    for _ in 0..2 {
        assert_eq!(laptop.run(&["approve-link", &get_text(&link, "link_code")])["device_id"], link["device_id"]);
    }
    let recovery_key = get_text(&laptop.run(&["replace-recovery-key"]), "recovery_key");
    let old_key = get_text(&account, "recovery_key");
    tablet.expect_failure(&["recover-account", "--relay", config_path, &old_key], "recovery_key_replaced");
    let recovered =
        tablet.expect_exit_code(&["recover-account", "--relay", config_path, "-"], recovery_key.as_bytes(), 0);
    assert_eq!(recovered["account_id"], account["account_id"]);
    for device in [&phone, &tablet, &laptop, &phone, &tablet] {
        device.run(&["sync"]);
    }
    assert_eq!(
        [&phone, &tablet].map(|device| device.run(&["history", id])),
        [(); 2].map(|()| laptop.run(&["history", id]))
    );

    phone.run(&["revoke-device", &get_text(&account, "device_id")]);
    tablet.run(&["revoke-device", &get_text(&recovered, "device_id")]);
    for revoked_device in [&laptop, &tablet] {
        revoked_device.expect_failure(&["sync"], "device_revoked");
        revoked_device.expect_failure(&["send", id, "refused"], "device_revoked");
    }
    phone.run(&["sync"]);
    let devices = phone.run(&["list-devices"]);
    assert_eq!(
        devices["devices"].as_array().unwrap().iter().map(|device| device["revoked"] == true).collect::<Vec<_>>(),
        [true, false, true]
    );
}

#[test]
fn device_with_the_only_copy_revokes_itself_only_with_force() {
    let cluster = TestCluster::start();
    let (old_phone, account) = CommandDevice::create_account(&cluster);
    old_phone.run(&["create-conversation", &get_text(&account, "account_id")]);
    let link = CommandDevice::new(&cluster).run(&["request-link", "--relay", &old_phone.config_path]);
    old_phone.run(&["approve-link", &get_text(&link, "link_code")]);
    old_phone.expect_failure(&["revoke-device", &get_text(&account, "device_id")], "only_copy");
    old_phone.run(&["revoke-device", "--force", &get_text(&account, "device_id")]);
    old_phone.expect_failure(&["sync"], "device_revoked");
}

#[test]
fn command_without_a_new_operation_still_needs_the_relay() {
    let cluster = TestCluster::start();
    let (laptop, account) = CommandDevice::create_account(&cluster);
    let create_arguments = ["create-conversation", &get_text(&account, "account_id")];
    let id = &get_text(&laptop.run(&[&["--offline"], &create_arguments[..]].concat()), "conversation_id");
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    let result = laptop.expect_exit_code(&[&["--timeout", "300ms"], &create_arguments[..]].concat(), b"", 3);
    assert_eq!(result, json!({"conversation_id": id, "state": "pending"}));

    cluster.start_stopped_nodes();
    let phone = CommandDevice::new(&cluster);
    phone.run(&["recover-account", "--relay", &phone.config_path, &get_text(&account, "recovery_key")]);
    phone.run(&["revoke-device", &get_text(&account, "device_id")]);
    laptop.expect_failure(&["mark-read", id], "device_revoked");
    laptop.expect_failure(&create_arguments, "device_revoked");
}

#[test]
fn watch_prints_changes_reconnects_and_lets_other_commands_run() {
    let cluster = TestCluster::start();
    let [(laptop, _), (friend, friend_account)] = [(); 2].map(|()| CommandDevice::create_account(&cluster));
    let created = laptop.run(&["create-conversation", &get_text(&friend_account, "account_id")]);
    let id = &get_text(&created, "conversation_id");
    laptop.run(&["send", id, "already shown"]);
    friend.run(&["sync"]);
    let mut command = friend.build_command(&["--json", "watch", "--count", "4"]);
    let mut watch = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut expect_line = |text: Value| {
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!((&line["conversation_id"], &line["text"]), (&json!(id), &text));
    };

    let message_id = get_text(&laptop.run(&["send", id, "question"]), "message_id");
    expect_line(json!("question"));
    friend.run(&["--timeout", "2m", "send", id, "answer"]);
    expect_line(json!("answer"));
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    cluster.start_stopped_nodes();
    laptop.run(&["edit", id, &message_id, "edited"]);
    expect_line(json!("edited"));
    laptop.run(&["delete", id, &message_id]);
    expect_line(Value::Null);
    let output = watch.wait_with_output().unwrap();
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("close_notify"), "{output:?}");
}

#[test]
fn text_output_shows_other_users_text_on_one_line_without_control_characters() {
    let cluster = TestCluster::start();
    let (laptop, _) = CommandDevice::create_account(&cluster);
    let id = &get_text(&laptop.run(&["create-conversation", "--group"]), "conversation_id");
    let text = "नमस्ते\x1b]0;title\x07\n\t\u{202e}";
    laptop.run(&["--offline", "set-state", id, "title", text]);
    laptop.run(&["--offline", "send", id, text]);
    for (arguments, line_count) in [
        (&["list-conversations"][..], 2),
        (&["history", id], 2),
        (&["get-state", id, "title"], 1),
        (&["watch", "--count", "1"], 1),
    ] {
        let output = String::from_utf8(laptop.run_with_input(arguments, b"").stdout).unwrap();
        assert!(output.contains(r"नमस्ते\u{1b}]0;title\u{7}\n\t\u{202e}"), "{output}");
        assert_eq!(output.matches(char::is_control).count(), line_count, "{output}");
    }
}

#[test]
fn closed_standard_output_is_not_an_error() {
    let cluster = TestCluster::start();
    let (laptop, _) = CommandDevice::create_account(&cluster);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = laptop.build_command(&["list-devices"]).stdout(writer).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn prune_erases_acknowledged_messages_by_age() {
    let cluster = TestCluster::start();
    let (device, account) = CommandDevice::create_account(&cluster);
    let id = &get_text(&device.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    device.run(&["send", id, "old"]);
    device.run(&["--offline", "send", id, "pending"]);
    let read_last = |count| device.run(&["history", id, "--last", count])["messages"].as_array().unwrap().clone();
    assert_eq!([read_last("0"), read_last("1")], [&[], &read_last("9")[1..]]);
    assert_eq!(device.run(&["prune", "--older-than", "1h", id]), json!({"pruned_count": 0}));
    assert_eq!(device.run(&["prune", "--older-than", "0s"]), json!({"pruned_count": 1}));
    assert_eq!(device.read_texts(id), json!(["pending"]));
    device.expect_failure(&["prune", "--older-than", "1h", UNKNOWN_ID], "unknown_conversation");
}

#[test]
fn store_key_comes_from_a_file_or_the_environment() {
    let cluster = TestCluster::start();
    let (device, key) = (CommandDevice::new(&cluster), "5a".repeat(32));
    let key_path = cluster.directory().join("store.key").display().to_string();
    std::fs::write(&key_path, format!("\u{feff}{key}\r\n")).unwrap();
    device.run(&["--key-file", &key_path, "create-account", "--relay", &device.config_path]);
    device.run(&["sync", "--key-file", &key_path]);
    device.expect_failure(&["sync"], "wrong_store_key");

    let run_with_variable = |value: &str| {
        let output = device.build_command(&["list-devices"]).env("RUVO_STORE_KEY", value).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(run_with_variable(&key), "");
    let expected = format!("error: the key does not decrypt the store in {}\n", device.directory.display());
    assert_eq!(run_with_variable(&"5b".repeat(32)), expected);
    assert!(run_with_variable("").starts_with("error: RUVO_STORE_KEY is invalid: a store key must be"));
}

#[test]
fn silent_message_is_not_notified_unread_or_last() {
    let cluster = TestCluster::start();
    let [(laptop, _), (friend, friend_account)] = [(); 2].map(|()| CommandDevice::create_account(&cluster));
    let created = laptop.run(&["create-conversation", &get_text(&friend_account, "account_id")]);
    let id = &get_text(&created, "conversation_id");
    laptop.run(&["send", id, "question"]);
    laptop.run(&["send", "--silent", id, "+1"]);
    assert_eq!(friend.run(&["fetch-notification", "2"])["text"], "question");
    assert_eq!(friend.run(&["fetch-notification", "3"]), json!({"kind": "silent"}));
    friend.run(&["sync"]);
    let row = &friend.run(&["list-conversations"])["conversations"][0];
    assert_eq!((&row["unread_count"], &row["last_message"]["text"]), (&json!(1), &json!("question")));
    assert_eq!(friend.run(&["history", id])["messages"][1]["silent"], true);
}

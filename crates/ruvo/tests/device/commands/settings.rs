//! `send-signal`, `set-message-lifetime`, and the commands that accept, mute and delete a conversation.

use std::process::Stdio;

use serde_json::{Value, json};

use super::{CommandDevice, UNKNOWN_ID, get_text};
use crate::fixture::{TestCluster, wait_until};

#[test]
fn watch_prints_a_signal_and_the_list_shows_the_settings() {
    let cluster = TestCluster::start();
    let [(stranger, stranger_account), (device, account)] = [(); 2].map(|()| CommandDevice::create_account(&cluster));
    let id = &get_text(&stranger.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    let mut watch = device.build_command(&["--json", "watch", "--count", "1"]).stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the signal", || {
        assert_eq!(stranger.run(&["send-signal", id, "typing"]), json!({"state": "sent"}));
        watch.try_wait().unwrap().is_some()
    });
    let line: Value = serde_json::from_slice(&watch.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(
        line,
        json!({"conversation_id": id, "signal": true, "author": stranger_account["account_id"], "text": "typing"})
    );
    stranger.expect_failure(&["send-signal", UNKNOWN_ID, "typing"], "unknown_conversation");

    for (lifetime, text) in [("1ms", "expired"), ("off", "permanent"), ("1h", "current")] {
        assert_eq!(stranger.run(&["set-message-lifetime", id, lifetime]), json!({"state": "acknowledged"}));
        stranger.run(&["send", id, text]);
    }
    device.run(&["sync"]);
    wait_until("the expiry", || device.read_texts(id) == json!(["permanent", "current"]));
    assert!(device.run(&["history", id])["messages"][1]["expires_at"].is_string());
    for (command, expected) in [
        ("mute", json!([true, true, 3_600_000])),
        ("accept-conversation", json!([null, true, 3_600_000])),
        ("unmute", json!([null, null, 3_600_000])),
        ("delete-conversation", json!([null, null, null])),
    ] {
        assert_eq!(device.run(&[command, id]), json!({"state": "acknowledged"}));
        let row = &device.run(&["list-conversations"])["conversations"][0];
        assert_eq!(json!([row["request"], row["muted"], row["message_lifetime_ms"]]), expected, "{command}");
        device.expect_failure(&[command, UNKNOWN_ID], "unknown_conversation");
    }
    assert_eq!(device.read_texts(id), json!([]));
}

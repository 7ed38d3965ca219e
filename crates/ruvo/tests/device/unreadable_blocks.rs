//! A block that the disk cannot read is damage, which sync repairs. A disk that reads nothing has lost nothing.

use std::fs;
use std::process::Command;

use ruvo_client::ConversationId;
use serde_json::Value;

use crate::fixture::{TestCluster, build_preload_library};
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

const UNREADABLE_TEXT: &str = "bad sector";

/// Returns a phone, its friend, their conversation and its texts. The first block of `contents` has only the first text.
fn create_history(cluster: &TestCluster) -> (SdkDevice, SdkDevice, ConversationId, [String; 2]) {
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(cluster));
    let conversation_id = friend.open_conversation(&phone);
    let texts = [format!("{UNREADABLE_TEXT}{}", "x".repeat(20_000)), "y".repeat(20_000)];
    // The contents of one batch are stored in any order.
    for text in &texts {
        friend.send(conversation_id, text);
        phone.sync_once();
    }
    (phone, friend, conversation_id, texts)
}

/// Returns the output of `ruvo device history` while the reads of `unreadable_text` fail, up to `failed_read_count` times.
fn read_history(
    cluster: &TestCluster,
    phone: SdkDevice,
    id: ConversationId,
    unreadable_text: &str,
    failed_read_count: u16,
) -> (SdkDevice, Value) {
    let directory = phone.close();
    let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
    command.args(["--json", "device", "--offline", "--dir"]).arg(&directory).args(["history", &id.to_string()]);
    command.env("LD_PRELOAD", build_preload_library(cluster.directory(), "device/unreadable_blocks.c"));
    command.env("FAILED_READ_COUNT", failed_read_count.to_string());
    let output = command.env("UNREADABLE_TEXT", unreadable_text).output().unwrap();
    (SdkDevice::open(directory), serde_json::from_slice(&output.stdout).unwrap())
}

#[test]
fn unreadable_content_is_a_gap_until_sync_supplies_it() {
    let cluster = TestCluster::start();
    let (phone, friend, conversation_id, texts) = create_history(&cluster);
    let (phone, history) = read_history(&cluster, phone, conversation_id, UNREADABLE_TEXT, u16::MAX);
    assert_eq!(history["has_gap"], true);
    assert!(history["messages"][0]["text"] == texts[1], "{:.300}", history.to_string());
    assert!(fs::read(phone.directory.join("contents")).unwrap()[..20_000].iter().all(|&byte| byte == 0));
    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone, &friend], conversation_id, &texts);
}

#[test]
fn disk_that_reads_nothing_fails_the_call_and_discards_no_content() {
    let cluster = TestCluster::start();
    let (phone, _friend, conversation_id, texts) = create_history(&cluster);
    let (phone, history) = read_history(&cluster, phone, conversation_id, "", u16::MAX);
    assert_eq!(history["error"]["code"], "io_failure");
    assert_converged(&[&phone], conversation_id, &texts);
}

#[test]
fn disk_that_reads_only_new_blocks_fails_the_call_and_discards_no_content() {
    let cluster = TestCluster::start();
    let phone = SdkDevice::create_account(&cluster);
    let conversation_id = phone.open_conversation(&SdkDevice::create_account(&cluster));
    let text = "x".repeat(20_000);
    phone.send(conversation_id, &text);
    let (phone, history) = read_history(&cluster, phone, conversation_id, "xxxx", u16::MAX);
    assert_eq!(history["error"]["code"], "io_failure");
    assert!(phone.read_texts(conversation_id) == [text]);
}

#[test]
fn transient_read_errors_discard_no_content_of_a_file_of_any_size() {
    let cluster = TestCluster::start();
    for text_bytes in [100, 20_000] {
        let mut phone = SdkDevice::create_account(&cluster);
        let conversation_id = phone.open_conversation(&SdkDevice::create_account(&cluster));
        let texts = ["x", "y"].map(|letter| letter.repeat(text_bytes));
        texts.iter().for_each(|text| _ = phone.send(conversation_id, text));
        for failed_read_count in [1, 2, 3, 4, 6, 20, u16::MAX] {
            (phone, _) = read_history(&cluster, phone, conversation_id, "", failed_read_count);
            assert!(phone.read_texts(conversation_id) == texts, "{text_bytes} bytes, {failed_read_count} failed reads");
        }
    }
}

#[test]
fn unreadable_last_block_is_a_gap_also_in_a_file_that_is_mostly_erased() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    let message_ids = [(); 5].map(|()| phone.send(conversation_id, &"x".repeat(60_000)));
    phone.send(conversation_id, &"y".repeat(8_000));
    phone.send(conversation_id, UNREADABLE_TEXT);
    for message_id in message_ids {
        phone.upload(phone.delete_message(conversation_id, message_id));
    }
    let (_, history) = read_history(&cluster, phone, conversation_id, UNREADABLE_TEXT, u16::MAX);
    assert_eq!(history["has_gap"], true, "{history}");
}

#[test]
fn unreadable_only_block_is_a_gap_until_sync_supplies_it() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&phone);
    friend.send(conversation_id, UNREADABLE_TEXT);
    phone.sync_once();
    let (phone, history) = read_history(&cluster, phone, conversation_id, UNREADABLE_TEXT, u16::MAX);
    assert_eq!(history["has_gap"], true, "{history}");
    run_sync_rounds(&[&phone, &friend]);
    assert_converged(&[&phone, &friend], conversation_id, &[UNREADABLE_TEXT]);
}

/// Open bugs, which `journal/open-device-bugs.md` lists.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the intact content was discarded")]
    fn content_survives_read_errors_that_end_while_other_blocks_stay_readable() {
        let cluster = TestCluster::start();
        let (phone, _friend, conversation_id, texts) = create_history(&cluster);
        let (phone, _) = read_history(&cluster, phone, conversation_id, UNREADABLE_TEXT, 20);
        assert!(phone.read_texts(conversation_id) == texts, "the intact content was discarded");
    }
}

//! A command reports what happened, and its reader cannot block other commands.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::sync::mpsc::{Receiver, sync_channel};

use ruvo_client::{Change, Content};
use serde_json::{Value, json};

use super::{CommandDevice, UNKNOWN_ID, get_text};
use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, generate_texts, run_sync_rounds, wait_for_trim};

/// A running `watch`, whose output is read only on request.
struct Watch {
    process: Child,
    lines: Receiver<String>,
}

impl Watch {
    fn start(device: &CommandDevice) -> Self {
        Self::start_with(device, Stdio::inherit())
    }

    fn start_with(device: &CommandDevice, stderr: Stdio) -> Self {
        let mut process =
            device.build_command(&["--json", "watch"]).stdout(Stdio::piped()).stderr(stderr).spawn().unwrap();
        let (output, (sender, lines)) = (BufReader::new(process.stdout.take().unwrap()), sync_channel(0));
        std::thread::spawn(move || output.lines().try_for_each(|line| sender.send(line.unwrap())));
        Self { process, lines }
    }

    #[track_caller]
    fn read_text(&self) -> String {
        get_text(&serde_json::from_str(&self.lines.recv_timeout(TIMEOUT).unwrap()).unwrap(), "text")
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn convert_device(device: SdkDevice, cluster: &TestCluster) -> CommandDevice {
    CommandDevice { directory: device.close(), ..CommandDevice::new(cluster) }
}

#[test]
fn watch_lets_commands_run_while_its_output_is_not_read() {
    let cluster = TestCluster::start();
    let [bot, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (id, texts) = (friend.open_conversation(&bot), generate_texts(&"x".repeat(10_000), 300));
    friend.send_all(id, &texts);
    let bot = convert_device(bot, &cluster);
    let watch = Watch::start(&bot);
    let mut printed_texts = BTreeSet::from([watch.read_text()]);
    bot.run(&["--timeout", "1m", "send", &id.to_string(), "answer"]);
    printed_texts.extend(texts.iter().map(|_| watch.read_text()));
    assert!(printed_texts == texts.into_iter().chain(["answer".to_owned()]).collect());
}

#[test]
fn watch_prints_a_backlog_that_overflows_its_subscription_and_precedes_an_own_message() {
    let cluster = TestCluster::start();
    let [bot, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (id, texts) = (friend.open_conversation(&bot), generate_texts("text", 40_000));
    bot.sync_once();
    texts.chunks(5_000).for_each(|batch| _ = friend.send_all(id, batch));
    let bot = convert_device(bot, &cluster);
    bot.run(&["--timeout", "1m", "send", &id.to_string(), "own"]);
    let watch = Watch::start(&bot);
    friend.send(id, "last");
    let printed_texts = Vec::from_iter(std::iter::repeat_with(|| watch.read_text()).take_while(|text| text != "last"));
    assert_eq!(printed_texts.len(), texts.len());
    assert!(BTreeSet::from_iter(printed_texts) == BTreeSet::from_iter(texts));
}

#[test]
fn watch_prints_a_late_message_and_an_edit_that_another_command_has_applied() {
    let cluster = TestCluster::start();
    let [bot, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = friend.open_conversation(&bot);
    bot.sync_once();
    let message_id = friend.send(id, "first");
    let bot = convert_device(bot, &cluster);
    let watch = Watch::start(&bot);
    assert_eq!(watch.read_text(), "first");

    // With this lock, `watch` stays closed between the commands.
    let lock = std::fs::File::open(bot.directory.join("command-lock")).unwrap();
    lock.lock_shared().unwrap();
    bot.run(&["--timeout", "2m", "list-devices"]);
    friend.send(id, "late");
    bot.run(&["send", &id.to_string(), "own"]);
    lock.unlock().unwrap();
    assert_eq!(BTreeSet::from([watch.read_text(), watch.read_text()]), ["late", "own"].map(String::from).into());

    lock.lock_shared().unwrap();
    bot.run(&["--timeout", "2m", "list-devices"]);
    friend.publish(id, Change::Edit { message_id, content: Content::from_text("edited") });
    bot.run(&["sync"]);
    lock.unlock().unwrap();
    assert_eq!(watch.read_text(), "edited");
}

#[test]
fn send_that_cannot_open_the_device_does_not_exit_as_pending() {
    let cluster = TestCluster::start();
    let app = SdkDevice::create_account(&cluster);
    let device = CommandDevice { directory: app.directory.clone(), ..CommandDevice::new(&cluster) };
    let result = device.expect_exit_code(&["--timeout", "100ms", "send", UNKNOWN_ID, "text"], b"", 1);
    assert_eq!((&result["error"]["code"], &result["state"]), (&json!("timeout"), &Value::Null));
    device.expect_exit_code(&["--timeout", "100ms", "sync"], b"", 3);
}

#[test]
fn command_that_cannot_print_a_recovery_key_fails_and_can_be_repeated() {
    let cluster = TestCluster::start();
    let laptop = CommandDevice::new(&cluster);
    for arguments in [&["create-account", "--relay", &laptop.config_path][..], &["replace-recovery-key"]] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = laptop.build_command(arguments).stdout(writer).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let key = get_text(&laptop.run(arguments), "recovery_key");
        CommandDevice::new(&cluster).run(&["recover-account", "--relay", &laptop.config_path, &key]);
    }
}

#[test]
fn edit_reads_one_line_of_standard_input() {
    let cluster = TestCluster::start();
    let (laptop, _) = CommandDevice::create_account(&cluster);
    let id = &get_text(&laptop.run(&["create-conversation", "--group"]), "conversation_id");
    let arguments = ["edit", id, &get_text(&laptop.run(&["send", id, "text"]), "message_id"), "-"];
    laptop.expect_exit_code(&arguments, b"edited\r\n\n", 0);
    laptop.expect_exit_code(&arguments, b"one\ntwo\n", 1);
    laptop.expect_exit_code(&arguments, b"", 1);
    assert_eq!(laptop.read_texts(id), json!(["edited"]));
}

#[test]
fn commands_that_retire_a_key_warn_that_a_resync_is_required() {
    let cluster = TestCluster::start();
    for is_revocation in [false, true] {
        let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
        let id = friend.open_conversation(&laptop);
        let phone = laptop.link_device(&cluster);
        let phone_id = phone.device_id().to_string();
        run_sync_rounds(&[&phone, &laptop, &friend]);
        let restored = convert_device(laptop.copy(&cluster), &cluster);
        friend.send(id, "trimmed");
        run_sync_rounds(&[&phone, &laptop, &friend]);
        wait_for_trim(&cluster, &laptop);
        let arguments =
            if is_revocation { vec!["revoke-device", "--force", &phone_id] } else { vec!["replace-recovery-key"] };
        let outputs = [&arguments[..], &["sync"]].map(|arguments| restored.run_with_input(arguments, b""));
        assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
        // On a slow machine, the first command can end before it reads the mailbox.
        let has_warning =
            |output: &std::process::Output| String::from_utf8_lossy(&output.stderr).contains("resync required");
        assert!(outputs.iter().any(has_warning), "{outputs:?}");
    }
}

#[test]
fn watch_warns_that_a_resync_is_required() {
    let cluster = TestCluster::start();
    let [bot, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let id = friend.open_conversation(&bot);
    bot.sync_once();
    let restored = bot.copy(&cluster);
    friend.send(id, "trimmed");
    bot.sync_once();
    wait_for_trim(&cluster, &bot);
    friend.send(id, "next");
    let mut watch = Watch::start_with(&convert_device(restored, &cluster), Stdio::piped());
    while watch.read_text() != "next" {}
    watch.process.kill().unwrap();
    let warnings = std::io::read_to_string(watch.process.stderr.take().unwrap()).unwrap();
    assert!(warnings.contains("resync required"), "{warnings}");
}

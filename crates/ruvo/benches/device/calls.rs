//! Times the calls of the SDK and the commands of `ruvo device` on one store.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use ruvo_client::{
    AccountId, Change, Client, Content, Conversation, ConversationId, Direction, FileOptions, GroupPolicy, Identity,
    StateScope, StoreOptions,
};
use ruvo_cluster::LocalCluster;
use serde_json::Value;

use crate::TIMEOUT;
use crate::measured::{Measurement, find_largest_conversation};

const ROUND_COUNT: usize = 5;
const BATCH_LENGTH: usize = 100;
const FILE_CONTENT: [u8; 1_000] = [7; 1_000];

/// Times `$call` under the name of its method.
macro_rules! time_method {
    ($measurement:ident, $client:ident.$method:ident($($argument:expr),*)) => {
        $measurement.time_call(stringify!($method), || $client.$method($($argument),*))?
    };
}

/// Opens the device anew for each round, so that no cache of the process helps. It ends by pruning everything.
pub fn time_sdk_calls(cluster: &LocalCluster, store: &StoreOptions, mut times: Measurement) -> Result<Measurement> {
    for round in 0..ROUND_COUNT {
        let client = times.time_call("open", || Client::open(store, TIMEOUT))?;
        let recent_conversations = time_method!(times, client.list_recent_conversations(50));
        let conversations = time_method!(times, client.list_conversations());
        ensure!(conversations.starts_with(&recent_conversations), "the lists of conversations differ");
        let conversation = find_largest_conversation(&client, conversations)?;
        let (id, peer) = (conversation.id, conversation.direct_peer.context("the conversation is a group")?);
        ensure!(time_method!(times, client.get_conversation(id)) == conversation, "the conversation differs");
        time_message_calls(&client, id, &mut times)?;
        ensure!(time_method!(times, client.open_direct_conversation(peer)).conversation_id == id, "the ID differs");
        let group_id = time_group_calls(&client, peer, &mut times)?;
        time_method!(times, client.flush(TIMEOUT));
        let report = times.time_call("sync, first of a connection", || client.sync(TIMEOUT))?;
        ensure!(time_method!(times, client.sync(TIMEOUT)).pending_count + report.pending_count == 0, "{report:?}");
        ensure!(time_method!(times, client.read_group_log(group_id, 0, 50)).len() == 3, "the log is incomplete");
        ensure!(time_method!(times, client.list_failed_operations(None)).is_empty(), "an operation has failed");
        time_online_calls(&client, id, peer, &mut times)?;
        time_device_calls(cluster, &client, &store.directory.with_extension(format!("linked-{round}")), &mut times)?;
        ensure!(time_method!(times, client.prune_history(None, 0)) == 0, "a message was pruned");
        times.time_call("close", || {
            drop(client);
            Ok(())
        })?;
    }
    let client = Client::open(store, TIMEOUT)?;
    times.time_call("replace_recovery_key", || {
        client.replace_recovery_key(TIMEOUT).and_then(|_| client.flush(TIMEOUT))
    })?;
    time_method!(times, client.enable_backup(TIMEOUT));
    times.time_call("back_up of everything", || client.back_up(TIMEOUT))?;
    let id = find_largest_conversation(&client, client.list_conversations()?)?.id;
    for _ in 0..ROUND_COUNT {
        client.wait_for_acknowledgement(&client.send_text(id, "Hello")?, TIMEOUT)?;
        let status = times.time_call("back_up of one message", || client.back_up(TIMEOUT))?;
        ensure!(
            time_method!(times, client.fetch_backup_status(TIMEOUT)) == Some(status),
            "the backup's status differs"
        );
    }
    time_method!(times, client.disable_backup(TIMEOUT));
    times.time_call("prune_history of everything", || client.prune_history(None, u64::MAX))?;
    ensure!(client.list_conversations()?.iter().all(|it| it.last_message.is_none()), "a message was not pruned");
    Ok(times)
}

fn time_message_calls(client: &Client, id: ConversationId, times: &mut Measurement) -> Result<()> {
    ensure!(time_method!(times, client.list_members(id)).len() == 2, "a member is missing");
    time_method!(times, client.list_gaps());
    let oldest = time_method!(times, client.read_messages(id, Direction::Forward, None, 50)).remove(0);
    ensure!(
        time_method!(times, client.get_message(id, oldest.identity())).as_ref() == Some(&oldest),
        "the message differs"
    );
    time_method!(times, client.mark_messages_read(id, &[oldest.identity()]));
    time_method!(times, client.mark_read(id));
    time_method!(times, client.accept_conversation(id));
    time_method!(times, client.set_muted(id, false));
    time_method!(times, client.set_message_lifetime(id, None));
    time_method!(times, client.set_delivery_receipts(false));
    let message_id = time_method!(times, client.send_text(id, "Hello")).operation_id;
    time_method!(times, client.edit_text(id, message_id, "Hi"));
    let Conversation { unread_count, last_message, .. } = client.get_conversation(id)?;
    ensure!(unread_count == 0 && last_message.is_some_and(|it| it.text() == Some("Hi")), "a change is not shown");
    time_method!(times, client.get_delivery(id, message_id));
    time_method!(times, client.delete_message(id, message_id));
    time_method!(times, client.submit_batch(id, vec![Change::Send(Content::from_text("Hello")); BATCH_LENGTH]));
    let scope = StateScope::Conversation;
    time_method!(times, client.submit(id, Change::SetState { scope, key: "title".into(), value: "Title".into() }));
    ensure!(
        time_method!(times, client.get_state(id, scope, "title")).is_some_and(|it| it == "Title"),
        "the title differs"
    );
    Ok(())
}

/// Returns a new group, which has three changes of members or policy.
fn time_group_calls(client: &Client, peer: AccountId, times: &mut Measurement) -> Result<ConversationId> {
    let id = time_method!(times, client.create_group(&[peer])).conversation_id;
    let policy = GroupPolicy { only_admins_post: true, ..GroupPolicy::default() };
    time_method!(times, client.set_group_policy(id, policy));
    ensure!(time_method!(times, client.get_group_policy(id)) == policy, "the policy differs");
    client.send_text(id, "Hello")?;
    times.time_call("submit of a removal", || client.submit(id, Change::RemoveMembers(vec![peer])))?;
    time_method!(times, client.delete_conversation(id));
    Ok(id)
}

fn time_online_calls(client: &Client, id: ConversationId, peer: AccountId, times: &mut Measurement) -> Result<()> {
    times.time_call("send_text and wait_for_acknowledgement", || {
        client.wait_for_acknowledgement(&client.send_text(id, "Hello")?, TIMEOUT)
    })?;
    time_method!(times, client.send_signal(id, Content::from_text("typing"), TIMEOUT));
    time_method!(times, client.verify_accounts(&[peer], TIMEOUT));
    time_method!(times, client.compute_safety_number(peer, TIMEOUT));
    time_method!(times, client.set_push_token(None, TIMEOUT));
    time_method!(times, client.set_blocked(peer, false, TIMEOUT));
    ensure!(time_method!(times, client.list_blocked_accounts(TIMEOUT)).is_empty(), "an account is blocked");

    let directory = tempfile::tempdir()?;
    let [path, copy_path] = ["file", "copy"].map(|name| directory.path().join(name));
    std::fs::write(&path, FILE_CONTENT)?;
    let message_id = times.time_call("send_file and wait_for_acknowledgement", || {
        let receipt = client.send_file(id, &path, FileOptions::default())?;
        client.wait_for_acknowledgement(&receipt, TIMEOUT).map(|()| receipt.operation_id)
    })?;
    time_method!(
        times,
        client.download_file(id, Identity { author: client.account_id(), id: message_id }, &copy_path, TIMEOUT)
    );
    ensure!(std::fs::read(copy_path)? == FILE_CONTENT, "the file differs");
    Ok(())
}

/// Links a device in `directory`, and revokes it.
fn time_device_calls(cluster: &LocalCluster, client: &Client, directory: &Path, times: &mut Measurement) -> Result<()> {
    let code = times.time_call("request_link", || Client::request_link(directory, cluster.client_config(), TIMEOUT))?;
    time_method!(times, client.approve_link(&code, TIMEOUT));
    times.time_call("complete_link", || Client::complete_link(directory, TIMEOUT))?;
    times.time_call("schedule_history_audit and sync", || {
        client.schedule_history_audit().and_then(|()| client.sync(TIMEOUT))
    })?;
    // The call itself waits only 5 s for its cutoffs.
    times.time_call("revoke_device", || {
        client.revoke_device(code.device_id(), TIMEOUT).and_then(|()| client.sync(TIMEOUT))
    })?;
    let devices = time_method!(times, client.list_devices());
    ensure!(devices.iter().any(|it| it.id == code.device_id() && it.is_revoked), "the device is not revoked");
    Ok(())
}

/// Runs each command as a process, and waits for its end.
pub fn time_commands(cluster: &LocalCluster, store: &StoreOptions) -> Result<Measurement> {
    let client = Client::open(store, TIMEOUT)?;
    let conversation = find_largest_conversation(&client, client.list_conversations()?)?;
    let (id, peer) = (&conversation.id.to_string(), &conversation.direct_peer.context("it is a group")?.to_string());
    drop(client);
    let config_path = &cluster.client_config_path().display().to_string();
    let mut times = Measurement::default();
    let mut run_command = |store: &StoreOptions, name: &str, arguments: &[&str]| -> Result<Value> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
        command.args(["device", "--json", "--dir"]).arg(&store.directory).args(name.split(' ')).args(arguments);
        command.envs(store.key.as_ref().map(|key| ("RUVO_STORE_KEY", hex::encode(key.to_bytes()))));
        let output = times.time_call(name, || Ok(command.output()))??;
        ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    };
    let get_field = |result: &Value, name: &str| result[name].as_str().map(str::to_owned).context("a field is missing");
    for round in 0..ROUND_COUNT {
        for name in [
            "list-conversations",
            "list-conversations --limit 50",
            "list-devices",
            "sync",
            "sync --audit",
            "prune --older-than 1y",
        ] {
            run_command(store, name, &[])?;
        }
        for name in ["history", "history --last 50", "list-members", "mark-read"] {
            run_command(store, name, &[id])?;
        }
        run_command(store, "--offline send", &[id, "Hello"])?;
        let message_id = &get_field(&run_command(store, "send", &[id, "Hello"])?, "message_id")?;
        run_command(store, "edit", &[id, message_id, "Hi"])?;
        run_command(store, "delete", &[id, message_id])?;
        run_command(store, "set-state", &[id, "title", "Title"])?;
        run_command(store, "get-state", &[id, "title"])?;
        run_command(store, "safety-number", &[peer])?;
        let group_id = &get_field(&run_command(store, "create-conversation --group", &[])?, "conversation_id")?;
        for name in ["add-member", "add-admin", "remove-admin", "remove-member"] {
            run_command(store, name, &[group_id, peer])?;
        }
        let [linked, created] = ["linked", "created"].map(|name| {
            StoreOptions::new(cluster.directory().join(format!("command-{name}-{round}"))).with_key(store.key.clone())
        });
        run_command(&created, "create-account", &["--relay", config_path])?;
        let request = run_command(&linked, "request-link", &["--relay", config_path])?;
        run_command(store, "approve-link", &[&get_field(&request, "link_code")?])?;
        run_command(store, "revoke-device", &[&get_field(&request, "device_id")?])?;
    }
    Ok(times)
}

//! Times the calls of the SDK and the commands of `ruvo device` on one store.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use ruvo_client::{Change, Client, Content, Direction, Identity, StateScope, StoreOptions};
use ruvo_cluster::LocalCluster;
use serde_json::Value;

use crate::TIMEOUT;
use crate::measured::{Measurement, find_largest_conversation};

const ROUND_COUNT: usize = 5;
const BATCH_LENGTH: usize = 100;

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
        time_method!(times, client.list_recent_conversations(50));
        let conversation = find_largest_conversation(&client, time_method!(times, client.list_conversations()))?;
        let (id, peer) = (conversation.id, conversation.direct_peer.context("the conversation is a group")?);
        time_method!(times, client.get_conversation(id));
        time_method!(times, client.list_members(id));
        time_method!(times, client.list_devices());
        time_method!(times, client.get_state(id, StateScope::Conversation, "title"));
        let oldest = time_method!(times, client.read_messages(id, Direction::Forward, None, 50)).remove(0);
        time_method!(times, client.get_message(id, Identity { author: oldest.author, id: oldest.id }));
        time_method!(times, client.mark_read(id));
        let message_id = time_method!(times, client.send_text(id, "Hello")).operation_id;
        time_method!(times, client.edit_text(id, message_id, "Hi"));
        time_method!(times, client.get_delivery(id, message_id));
        time_method!(times, client.delete_message(id, message_id));
        time_method!(times, client.submit_batch(id, vec![Change::Send(Content::from_text("Hello")); BATCH_LENGTH]));
        time_method!(times, client.open_direct_conversation(peer));
        let group_id = time_method!(times, client.create_group(&[peer])).conversation_id;
        time_method!(times, client.submit(group_id, Change::RemoveMembers(vec![peer])));
        time_method!(times, client.set_delivery_receipts(false));
        time_method!(times, client.flush(TIMEOUT));
        time_method!(times, client.sync(TIMEOUT));
        let receipt = client.send_text(id, "Hello")?;
        time_method!(times, client.wait_for_acknowledgement(&receipt, TIMEOUT));
        time_method!(times, client.verify_accounts(&[peer], TIMEOUT));
        time_method!(times, client.compute_safety_number(peer, TIMEOUT));
        time_method!(times, client.schedule_history_audit());

        let directory = store.directory.with_extension(format!("linked-{round}"));
        let code =
            times.time_call("request_link", || Client::request_link(&directory, cluster.client_config(), TIMEOUT))?;
        time_method!(times, client.approve_link(&code, TIMEOUT));
        times.time_call("complete_link", || Client::complete_link(&directory, TIMEOUT))?;
        time_method!(times, client.revoke_device(code.device_id(), TIMEOUT));
        time_method!(times, client.prune_history(None, 0));
        times.time_call("close", || {
            drop(client);
            Ok(())
        })?;
    }
    let client = Client::open(store, TIMEOUT)?;
    times.time_call("prune_history of everything", || client.prune_history(None, u64::MAX))?;
    Ok(times)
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

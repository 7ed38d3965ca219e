//! Times the SDK's calls without a binding, as the baseline of `bindings/python/benchmark/compare.py`.
//! Usage: `calls DIRECTORY CONVERSATION_ID GROUP_ID PEER_ID`. It prints each call's median in microseconds.

use std::time::{Duration, Instant};

use ruvo_client::{Change, Client, Content, Direction, Result, StateScope};

const TIMEOUT: Duration = Duration::from_secs(600);
const SAMPLE_COUNT: usize = 101;

fn time_call<T>(name: &str, mut call: impl FnMut(usize) -> Result<T>) -> Result<()> {
    let mut durations = Vec::new();
    for index in 0..SAMPLE_COUNT {
        let started_at = Instant::now();
        std::hint::black_box(call(index)?);
        durations.push(started_at.elapsed());
    }
    durations.sort();
    println!("{name}\t{}", durations[SAMPLE_COUNT / 2].as_secs_f64() * 1e6);
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    // `cargo bench` runs it without a store.
    let [_, directory, conversation_id, group_id, peer, ..] = &arguments[..] else { return Ok(()) };
    let (conversation_id, group_id, peer) = (conversation_id.parse()?, group_id.parse()?, peer.parse()?);
    let text = "x".repeat(100);

    time_call("open and close", |_| Client::open(directory, TIMEOUT))?;
    let client = Client::open(directory, TIMEOUT)?;
    time_call("list_conversations", |_| client.list_conversations())?;
    time_call("get_conversation", |_| client.get_conversation(conversation_id))?;
    time_call("read_messages, 50", |_| client.read_messages(conversation_id, Direction::Backward, None, 50))?;
    time_call("list_members", |_| client.list_members(group_id))?;
    time_call("list_devices", |_| client.list_devices())?;
    time_call("get_state", |_| client.get_state(group_id, StateScope::Account, "muted"))?;
    time_call("get_sync_progress", |_| Ok(client.get_sync_progress()))?;

    let mut message_ids = Vec::new();
    time_call("send_text", |_| client.send_text(group_id, &text).map(|sent| message_ids.push(sent.operation_id)))?;
    time_call("edit_text", |index| client.edit_text(group_id, message_ids[index], &text))?;
    time_call("delete_message", |index| client.delete_message(group_id, message_ids[index]))?;
    let batch = vec![Change::Send(Content::from_text(&text)); 20];
    time_call("send_batch, 20", |_| client.submit_batch(group_id, batch.clone()))?;
    time_call("mark_read", |_| client.submit(conversation_id, Change::MarkRead))?;
    time_call("open_direct_conversation", |_| client.open_direct_conversation(peer))?;
    time_call("add_members", |_| client.submit(group_id, Change::AddMembers(vec![peer])))?;

    client.sync(TIMEOUT)?;
    time_call("verify_accounts", |_| client.verify_accounts(&[peer], TIMEOUT))?;
    time_call("flush", |_| client.flush(TIMEOUT))?;
    time_call("sync", |_| client.sync(TIMEOUT))?;
    time_call("send and acknowledge", |_| {
        client.wait_for_acknowledgement(&client.send_text(group_id, &text)?, TIMEOUT)
    })?;
    Ok(())
}

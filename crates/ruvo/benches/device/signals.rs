//! Measures signals behind a backlog, and the erasure of that backlog by a deletion and by its expiry.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use ruvo_client::{Change, Client, Content, ConversationId, Direction, Event, StoreOptions, Subscription};
use ruvo_cluster::LocalCluster;

use crate::measured::Measurement;
use crate::{TIMEOUT, link_device};

const BACKLOG_COUNT: usize = 100_000;
const IDLE_SIGNAL_COUNT: usize = 200;
const SIGNAL_INTERVAL: Duration = Duration::from_millis(10);
/// Longer than the upload and the catch-ups of the backlog.
const LIFETIME: Duration = Duration::from_secs(60);

/// Each of `run_count` devices of one account catches up.
pub fn measure_signals(cluster: &LocalCluster, run_count: usize) -> Result<()> {
    let locate_store = |name: &str| StoreOptions::new(cluster.directory().join(name));
    let create_account = |name| Client::create_account(locate_store(name), cluster.client_config(), None, TIMEOUT);
    let (sender, mut recipients) = (create_account("caller")?.0, vec![create_account("callee")?.0]);
    for index in 1..run_count {
        let store = link_device(cluster, &recipients[0], locate_store(&format!("callee-{index}")))?;
        recipients.push(Client::open(store, TIMEOUT)?);
    }
    let id = sender.open_direct_conversation(recipients[0].account_id())?.conversation_id;
    sender.set_message_lifetime(id, Some(LIFETIME))?;
    for recipient in recipients.iter().cycle().take(3 * run_count) {
        recipient.sync(TIMEOUT)?;
        recipient.disconnect();
    }
    sender.submit_batch(id, vec![Change::Send(Content::from_text("x".repeat(200))); BACKLOG_COUNT])?;
    sender.sync(TIMEOUT)?;
    let (expired_at, mut times) = (Instant::now() + LIFETIME, Measurement::default());

    for recipient in &recipients {
        let (events, started_at, mut times) = (recipient.subscribe(), Instant::now(), Measurement::default());
        recipient.connect()?;
        while !recipient.is_connected() {
            std::thread::sleep(Duration::from_millis(1));
        }
        while recipient.get_sync_progress().downloaded_count < BACKLOG_COUNT as u64 {
            time_signal(&mut times, "signal behind a backlog", &sender, id, &events)?;
        }
        recipient.sync(TIMEOUT)?;
        println!("catch-up in {:.2?}{}", started_at.elapsed(), times.format_latencies());
        recipient.disconnect();
    }
    let recipient = &recipients[0];
    let events = recipient.subscribe();
    recipient.sync(TIMEOUT)?;
    (0..IDLE_SIGNAL_COUNT).try_for_each(|_| time_signal(&mut times, "signal", &sender, id, &events))?;

    ensure!(recipient.get_conversation(id)?.unread_count == BACKLOG_COUNT as u64, "a message has expired early");
    recipient.disconnect();
    time_erasure(&mut times, "delete_conversation", recipient, || recipient.delete_conversation(id))?;
    ensure!(recipient.get_conversation(id)?.last_message.is_none(), "a message is not erased");
    sender.disconnect();
    std::thread::sleep(expired_at.saturating_duration_since(Instant::now()));
    let messages = time_erasure(&mut times, "first call after the expiry", &sender, || {
        sender.read_messages(id, Direction::Forward, None, 1)
    })?;
    ensure!(messages.is_empty(), "a message has not expired");
    println!("signals{}", times.format_latencies());
    Ok(())
}

/// Times `erase`, and the reads that another thread makes meanwhile.
fn time_erasure<T>(
    times: &mut Measurement,
    name: &str,
    client: &Client,
    erase: impl FnOnce() -> ruvo_client::Result<T>,
) -> Result<T> {
    let is_running = AtomicBool::new(true);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let mut read_times = Measurement::default();
            loop {
                std::thread::sleep(SIGNAL_INTERVAL);
                read_times.time_call(&format!("list_conversations during {name}"), || client.list_conversations())?;
                if !is_running.load(Ordering::Relaxed) {
                    return anyhow::Ok(read_times);
                }
            }
        });
        let result = times.time_call(name, erase);
        is_running.store(false, Ordering::Relaxed);
        times.add_latencies(reader.join().map_err(|_| anyhow!("the reader panicked"))??);
        result
    })
}

/// Measures from the call to the recipient's event.
fn time_signal(
    times: &mut Measurement,
    name: &str,
    sender: &Client,
    id: ConversationId,
    events: &Subscription,
) -> Result<()> {
    std::thread::sleep(SIGNAL_INTERVAL);
    let event = times.time_call(name, || {
        sender.send_signal(id, Content::from_text("typing"), TIMEOUT)?;
        let mut events = std::iter::from_fn(|| events.wait_for_event(Duration::from_secs(10)));
        Ok(events.find(|event| matches!(event, Event::Signal(_))))
    })?;
    event.map(drop).context("a signal was lost")
}

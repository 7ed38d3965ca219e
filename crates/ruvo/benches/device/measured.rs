//! The tasks of the measured process.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use rustix::time::{ClockId, clock_gettime};
use ruvo_client::{Client, Conversation, ConversationId, Direction, StoreOptions};
use serde::{Deserialize, Serialize};

use crate::TIMEOUT;

const SEND_INTERVAL: Duration = Duration::from_millis(100);
const LOCAL_CALL_COUNT: usize = 20;
const PAGE_LENGTH: usize = 50;

#[derive(Clone, Copy, ValueEnum)]
pub enum Task {
    /// Opens the store, syncs once and closes the store.
    Sync,
    /// The same, while another thread sends messages and reads pages.
    SyncWhileSending,
    /// Sends messages and reads pages in the same way, with nothing to receive.
    Send,
    /// Repeatedly opens the store, lists the conversations, reads a page and sends, without a connection.
    LocalCalls,
    /// Adds what the account's backup lacks.
    BackUp,
}

impl fmt::Display for Task {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

/// What one task cost.
#[derive(Default, Serialize, Deserialize)]
pub struct Measurement {
    pub duration: Duration,
    cpu_time: Duration,
    peak_rss_bytes: u64,
    written_bytes: u64,
    applied_count: u64,
    /// The durations of each kind of call.
    latencies: BTreeMap<String, Vec<Duration>>,
    /// Whether those are CPU times of the process.
    uses_cpu_time: bool,
}

impl Measurement {
    pub fn with_cpu_time() -> Self {
        Self { uses_cpu_time: true, ..Self::default() }
    }

    pub fn time_call<T>(&mut self, name: &str, call: impl FnOnce() -> ruvo_client::Result<T>) -> Result<T> {
        let (start, start_cpu_time) = (Instant::now(), read_cpu_time()?);
        let result = call()?;
        let duration = if self.uses_cpu_time { read_cpu_time()? - start_cpu_time } else { start.elapsed() };
        self.latencies.entry(name.to_owned()).or_default().push(duration);
        Ok(result)
    }

    pub fn add_latencies(&mut self, other: Self) {
        self.latencies.extend(other.latencies);
    }

    /// Returns the median of each kind of call.
    pub fn compute_medians(self) -> BTreeMap<String, Duration> {
        let compute_median = |(name, mut durations): (String, Vec<Duration>)| {
            durations.sort();
            (name, durations[durations.len() / 2])
        };
        self.latencies.into_iter().map(compute_median).collect()
    }

    /// Returns a line for each kind of call, each after a line break.
    pub fn format_latencies(&self) -> String {
        let format_line = |(name, mut durations): (String, Vec<Duration>)| {
            durations.sort();
            let (median, max) = (durations[durations.len() / 2], durations[durations.len() - 1]);
            format!("\n        {name}: median {median:.1?}, max {max:.1?} of {}", durations.len())
        };
        self.latencies.clone().into_iter().map(format_line).collect()
    }

    /// Uses the account's conversation with itself, and waits for the acknowledgement.
    fn send_after_interval(&mut self, client: &Client) -> Result<()> {
        std::thread::sleep(SEND_INTERVAL);
        let receipt =
            self.use_conversation(client, ConversationId::derive_direct(client.account_id(), client.account_id()))?;
        self.time_call("acknowledgement", || client.wait_for_acknowledgement(&receipt, TIMEOUT))
    }

    /// Reads a page with the unread count, and sends a message.
    fn use_conversation(&mut self, client: &Client, id: ConversationId) -> Result<ruvo_client::Receipt> {
        self.time_call("read a page", || {
            client.get_conversation(id)?;
            client.read_messages(id, Direction::Backward, None, PAGE_LENGTH)
        })?;
        self.time_call("send", || client.send_text(id, "Hello"))
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { duration, cpu_time, peak_rss_bytes, written_bytes, applied_count, .. } = self;
        write!(formatter, "{duration:.2?}, CPU {cpu_time:.2?}, RSS {} MiB, ", peak_rss_bytes >> 20)?;
        write!(formatter, "{} MiB written, {applied_count} applied", written_bytes >> 20)?;
        formatter.write_str(&self.format_latencies())
    }
}

pub fn run_task(task: Task, store: &StoreOptions) -> Result<Measurement> {
    let start = Instant::now();
    let mut measurement = Measurement::default();
    match task {
        Task::Sync => measurement.applied_count = Client::open(store, TIMEOUT)?.sync(TIMEOUT)?.applied_count,
        Task::SyncWhileSending => sync_while_sending(&Client::open(store, TIMEOUT)?, &mut measurement)?,
        Task::Send => {
            let client = Client::open(store, TIMEOUT)?;
            client.sync(TIMEOUT)?;
            (0..LOCAL_CALL_COUNT).try_for_each(|_| measurement.send_after_interval(&client))?;
        }
        Task::BackUp => drop(Client::open(store, TIMEOUT)?.back_up(TIMEOUT)?),
        Task::LocalCalls => (0..LOCAL_CALL_COUNT).try_for_each(|_| make_local_calls(store, &mut measurement))?,
    }
    measurement.duration = start.elapsed();
    measurement.cpu_time = read_cpu_time()?;
    measurement.peak_rss_bytes = read_process_counter("status", "VmHWM:")? << 10;
    measurement.written_bytes = read_process_counter("io", "write_bytes:")?;
    Ok(measurement)
}

fn sync_while_sending(client: &Client, measurement: &mut Measurement) -> Result<()> {
    client.open_direct_conversation(client.account_id())?;
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| client.sync(TIMEOUT));
        while !sync.is_finished() {
            measurement.send_after_interval(client)?;
        }
        measurement.applied_count = sync.join().map_err(|_| anyhow!("the sync panicked"))??.applied_count;
        Ok(())
    })
}

fn make_local_calls(store: &StoreOptions, measurement: &mut Measurement) -> Result<()> {
    let client = measurement.time_call("open", || Client::open(store, TIMEOUT))?;
    let conversations = measurement.time_call("list conversations", || client.list_conversations())?;
    measurement.use_conversation(&client, find_largest_conversation(&client, conversations)?.id).map(drop)
}

/// Returns the direct conversation with another account, which has a third of the operations.
pub fn find_largest_conversation(client: &Client, conversations: Vec<Conversation>) -> Result<Conversation> {
    let is_largest = |it: &Conversation| it.direct_peer.is_some_and(|peer| peer != client.account_id());
    conversations.into_iter().find(is_largest).context("the direct conversation is missing")
}

/// Returns the number that follows `label` in a file of `/proc/self`.
fn read_process_counter(file_name: &str, label: &str) -> Result<u64> {
    let text = std::fs::read_to_string(Path::new("/proc/self").join(file_name))?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(value.with_context(|| format!("/proc/self/{file_name} has no {label}"))?.parse()?)
}

fn read_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

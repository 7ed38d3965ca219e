//! PostgreSQL adapter: one table per shard, batched statements, no connection per device.
//!
//! The driver acts as the gateway that would terminate device connections. After each commit it
//! reads the new rows of the online devices and deletes the rows that are due for trimming.

use crate::metrics::METRICS;
use crate::workload::{BODY_SIZE, Envelope};
use crate::{Options, Publishers, spawn_task};
use anyhow::{Result, ensure};
use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_postgres::{Client, NoTls};

const MAX_BATCH_SIZE: usize = 4096;

/// Tuple of (device, sequence after which the range starts, last sequence of the range).
type TrimRange = (i32, i64, i64);

async fn connect_client(options: &Options) -> Result<Client> {
    let (client, connection) =
        tokio_postgres::connect(&format!("host=127.0.0.1 port={} user=peers dbname=postgres", options.ports[0]), NoTls)
            .await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn run_publisher(
    client: Client,
    shard: usize,
    is_online: Vec<bool>,
    mut queue: UnboundedReceiver<Envelope>,
    notifications: UnboundedSender<usize>,
) -> Result<()> {
    let statement = client
        .prepare(&format!("INSERT INTO mailbox_{shard} SELECT * FROM unnest($1::int4[], $2::int8[], $3::bytea[])"))
        .await?;
    let (mut batch, mut body_buffer) = (Vec::new(), Vec::new());
    while queue.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        body_buffer.clear();
        batch.iter().for_each(|envelope| envelope.encode_body(&mut body_buffer));
        let devices: Vec<i32> = batch.iter().map(|envelope| envelope.device as i32).collect();
        let sequences: Vec<i64> = batch.iter().map(|envelope| envelope.sequence as i64).collect();
        let bodies: Vec<&[u8]> = body_buffer.chunks(BODY_SIZE).collect();
        client.execute(&statement, &[&devices, &sequences, &bodies]).await?;
        for envelope in batch.drain(..) {
            METRICS.record_acknowledgement(envelope.scheduled_micros);
            if is_online[envelope.device] {
                notifications.send(envelope.device)?;
            }
        }
    }
    Ok(())
}

struct DeviceCursor {
    last_sequence: u64,
    trimmed_sequence: u64,
    next_trim_time: Instant,
}

async fn run_reader(
    client: Client,
    shard: usize,
    trim_interval: Duration,
    mut notifications: UnboundedReceiver<usize>,
    trims: UnboundedSender<TrimRange>,
) -> Result<()> {
    let query = format!(
        "SELECT c.device, m.body FROM unnest($1::int4[], $2::int8[]) AS c(device, sequence), \
         LATERAL (SELECT body FROM mailbox_{shard} WHERE device = c.device AND sequence > c.sequence ORDER BY sequence) AS m"
    );
    let statement = client.prepare(&query).await?;
    let mut cursors: HashMap<i32, DeviceCursor> = HashMap::new();
    let mut batch = Vec::new();
    while notifications.recv_many(&mut batch, usize::MAX).await > 0 {
        let mut devices: Vec<i32> = batch.drain(..).map(|device| device as i32).collect();
        devices.sort_unstable();
        devices.dedup();
        let now = Instant::now();
        let create_cursor = || DeviceCursor {
            last_sequence: 0,
            trimmed_sequence: 0,
            next_trim_time: now + trim_interval.mul_f64(fastrand::f64()),
        };
        let sequences: Vec<i64> = devices
            .iter()
            .map(|&device| cursors.entry(device).or_insert_with(create_cursor).last_sequence as i64)
            .collect();
        for row in client.query(&statement, &[&devices, &sequences]).await? {
            let device: i32 = row.get(0);
            let cursor = cursors.get_mut(&device).unwrap();
            METRICS.record_delivery(device as usize, &mut cursor.last_sequence, row.get(1));
            if now >= cursor.next_trim_time {
                METRICS.trim_request_count.fetch_add(1, Relaxed);
                trims.send((device, cursor.trimmed_sequence as i64, cursor.last_sequence as i64))?;
                cursor.trimmed_sequence = cursor.last_sequence;
                cursor.next_trim_time = now + trim_interval;
            }
        }
    }
    Ok(())
}

async fn run_trimmer(client: Client, shard: usize, mut trims: UnboundedReceiver<TrimRange>) -> Result<()> {
    let query = format!(
        "DELETE FROM mailbox_{shard} AS m USING unnest($1::int4[], $2::int8[], $3::int8[]) AS t(device, start_sequence, end_sequence) \
         WHERE m.device = t.device AND m.sequence > t.start_sequence AND m.sequence <= t.end_sequence"
    );
    let statement = client.prepare(&query).await?;
    let mut batch = Vec::new();
    while trims.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let (devices, start_sequences, end_sequences): (Vec<i32>, Vec<i64>, Vec<i64>) = batch.drain(..).collect();
        client.execute(&statement, &[&devices, &start_sequences, &end_sequences]).await?;
        METRICS.trim_response_count.fetch_add(devices.len() as u64, Relaxed);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Creates the tables and starts a publisher, a reader and a trimmer for each of `stream_count` shards.
pub async fn start_gateway(options: &Options, is_online: &[bool]) -> Result<Publishers> {
    let mut publishers = Vec::new();
    for shard in 0..options.stream_count {
        let client = connect_client(options).await?;
        client
            .batch_execute(&format!(
                "CREATE TABLE mailbox_{shard} (device int4, sequence int8, body bytea, PRIMARY KEY (device, sequence))"
            ))
            .await?;
        let (envelope_sender, envelope_receiver) = unbounded_channel();
        let (notification_sender, notification_receiver) = unbounded_channel();
        let (trim_sender, trim_receiver) = unbounded_channel();
        let trim_interval = Duration::from_millis(options.trim_interval_millis);
        spawn_task(run_publisher(client, shard, is_online.to_vec(), envelope_receiver, notification_sender));
        spawn_task(run_reader(
            connect_client(options).await?,
            shard,
            trim_interval,
            notification_receiver,
            trim_sender,
        ));
        spawn_task(run_trimmer(connect_client(options).await?, shard, trim_receiver));
        publishers.push(envelope_sender);
    }
    Ok(publishers)
}

pub async fn count_stored_envelopes(options: &Options) -> Result<u64> {
    let client = connect_client(options).await?;
    let mut stored_count = 0;
    for shard in 0..options.stream_count {
        stored_count +=
            client.query_one(&format!("SELECT count(*) FROM mailbox_{shard}"), &[]).await?.get::<_, i64>(0) as u64;
    }
    Ok(stored_count)
}

/// Returns the time of the last delivery and the number of envelopes stored after the trim.
pub async fn drain_backlog(options: &Options) -> Result<(Instant, u64)> {
    let client = connect_client(options).await?;
    let statement = client
        .prepare("SELECT body FROM mailbox_0 WHERE device = 0 AND sequence > $1 ORDER BY sequence LIMIT 5000")
        .await?;
    let mut last_sequence = 0;
    while last_sequence < options.backlog_size {
        let rows = client.query(&statement, &[&(last_sequence as i64)]).await?;
        ensure!(!rows.is_empty(), "no rows after last_sequence={last_sequence}, backlog_size={}", options.backlog_size);
        rows.iter().for_each(|row| METRICS.record_delivery(0, &mut last_sequence, row.get(0)));
    }
    let receive_time = Instant::now();
    client.execute("DELETE FROM mailbox_0 WHERE device = 0 AND sequence <= $1", &[&(last_sequence as i64)]).await?;
    Ok((receive_time, count_stored_envelopes(options).await?))
}

//! Valkey Streams adapter: one stream key per mailbox, entry ID `0-SEQUENCE`.

use crate::metrics::METRICS;
use crate::workload::{BODY_SIZE, Envelope};
use crate::{Options, Publishers, spawn_task};
use anyhow::{Result, bail, ensure};
use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// WAITAOF takes about 1 s on an otherwise idle primary, so filling a backlog needs large batches.
const MAX_PUBLISH_BATCH_SIZE: usize = 131_072;

struct Connection {
    stream: BufReader<TcpStream>,
    output: Vec<u8>,
    input: Vec<u8>,
}

impl Connection {
    async fn connect(options: &Options, device: usize, buffer_size: usize) -> Result<Self> {
        let stream = TcpStream::connect(("127.0.0.1", options.ports[device % options.ports.len()])).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream: BufReader::with_capacity(buffer_size, stream), output: Vec::new(), input: Vec::new() })
    }

    fn queue_command(&mut self, arguments: &[&[u8]]) {
        write!(self.output, "*{}\r\n", arguments.len()).unwrap();
        for argument in arguments {
            write!(self.output, "${}\r\n", argument.len()).unwrap();
            self.output.extend_from_slice(argument);
            self.output.extend_from_slice(b"\r\n");
        }
    }

    fn queue_read(&mut self, key: &str, last_sequence: u64) {
        let last_id = format!("0-{last_sequence}");
        self.queue_command(&[
            b"XREAD",
            b"COUNT",
            b"5000",
            b"BLOCK",
            b"0",
            b"STREAMS",
            key.as_bytes(),
            last_id.as_bytes(),
        ]);
    }

    fn queue_trim(&mut self, key: &str, last_sequence: u64) {
        self.queue_command(&[b"XTRIM", key.as_bytes(), b"MINID", format!("0-{}", last_sequence + 1).as_bytes()]);
    }

    async fn flush_commands(&mut self) -> Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        Ok(())
    }

    /// Reads one RESP2 reply, passes each envelope body to `handle_body`, and returns the last integer.
    async fn read_reply(&mut self, mut handle_body: impl FnMut(&[u8])) -> Result<i64> {
        let (mut remaining_count, mut last_integer) = (1, 0);
        while remaining_count > 0 {
            remaining_count -= 1;
            self.input.clear();
            ensure!(self.stream.read_until(b'\n', &mut self.input).await? > 2, "Valkey closed the connection");
            let text = std::str::from_utf8(&self.input[1..self.input.len() - 2])?;
            match self.input[0] {
                b'*' => remaining_count += text.parse::<i64>()?.max(0),
                b':' => last_integer = text.parse()?,
                b'$' => {
                    let length: usize = text.parse()?;
                    self.input.resize(length + 2, 0);
                    self.stream.read_exact(&mut self.input).await?;
                    if length == BODY_SIZE {
                        handle_body(&self.input[..length]);
                    }
                }
                b'+' => {}
                _ => bail!("Valkey error reply: {text}"),
            }
        }
        Ok(last_integer)
    }

    /// Flushes the queued commands, which return `reply_count` replies, and waits for fsync on
    /// the primary and on one replica, a majority of 3.
    async fn commit_commands(&mut self, reply_count: usize) -> Result<()> {
        self.queue_command(&[b"WAITAOF", b"1", b"1", b"0"]);
        self.flush_commands().await?;
        for _ in 0..reply_count {
            self.read_reply(|_| {}).await?;
        }
        let replica_count = self.read_reply(|_| {}).await?;
        ensure!(replica_count >= 1, "WAITAOF returned replica_count={replica_count}, expected at least 1");
        Ok(())
    }
}

fn format_key(device: usize) -> String {
    format!("m:{device}")
}

async fn run_publisher(mut connection: Connection, mut queue: UnboundedReceiver<Envelope>) -> Result<()> {
    let (mut batch, mut body) = (Vec::new(), Vec::new());
    while queue.recv_many(&mut batch, MAX_PUBLISH_BATCH_SIZE).await > 0 {
        for envelope in &batch {
            body.clear();
            envelope.encode_body(&mut body);
            let entry_id = format!("0-{}", envelope.sequence);
            connection.queue_command(&[
                b"XADD",
                format_key(envelope.device).as_bytes(),
                entry_id.as_bytes(),
                b"b",
                &body,
            ]);
        }
        connection.commit_commands(batch.len()).await?;
        for envelope in batch.drain(..) {
            METRICS.record_acknowledgement(envelope.scheduled_micros);
        }
    }
    Ok(())
}

pub async fn start_publishers(options: &Options) -> Result<Publishers> {
    let mut publishers = Vec::new();
    for index in 0..options.ports.len() * options.publishers_per_primary {
        let (sender, receiver) = unbounded_channel();
        spawn_task(run_publisher(Connection::connect(options, index, 65536).await?, receiver));
        publishers.push(sender);
    }
    Ok(publishers)
}

async fn run_device(mut connection: Connection, device: usize, trim_interval: Duration) -> Result<()> {
    let key = format_key(device);
    let mut last_sequence = 0;
    let mut next_trim_time = Instant::now() + trim_interval.mul_f64(fastrand::f64());
    loop {
        let is_trim_due = last_sequence > 0 && Instant::now() >= next_trim_time;
        if is_trim_due {
            next_trim_time = Instant::now() + trim_interval;
            connection.queue_trim(&key, last_sequence);
            METRICS.trim_request_count.fetch_add(1, Relaxed);
        }
        connection.queue_read(&key, last_sequence);
        connection.flush_commands().await?;
        if is_trim_due {
            connection.read_reply(|_| {}).await?;
            METRICS.trim_response_count.fetch_add(1, Relaxed);
        }
        connection.read_reply(|body| METRICS.record_delivery(device, &mut last_sequence, body)).await?;
    }
}

pub async fn start_devices(options: &Options, devices: &[usize]) -> Result<()> {
    for &device in devices {
        let connection = Connection::connect(options, device, 8192).await?;
        spawn_task(run_device(connection, device, Duration::from_millis(options.trim_interval_millis)));
    }
    Ok(())
}

pub async fn count_stored_envelopes(options: &Options, device_count: usize) -> Result<u64> {
    let mut stored_count = 0;
    for primary_index in 0..options.ports.len() {
        let mut connection = Connection::connect(options, primary_index, 8192).await?;
        let devices = (primary_index..device_count).step_by(options.ports.len());
        for device in devices.clone() {
            connection.queue_command(&[b"XLEN", format_key(device).as_bytes()]);
        }
        connection.flush_commands().await?;
        for _ in devices {
            stored_count += connection.read_reply(|_| {}).await? as u64;
        }
    }
    Ok(stored_count)
}

/// Returns the time of the last delivery and the number of envelopes stored after the trim.
pub async fn drain_backlog(options: &Options) -> Result<(Instant, u64)> {
    let mut connection = Connection::connect(options, 0, 1 << 20).await?;
    let key = format_key(0);
    let mut last_sequence = 0;
    while last_sequence < options.backlog_size {
        connection.queue_read(&key, last_sequence);
        connection.flush_commands().await?;
        connection.read_reply(|body| METRICS.record_delivery(0, &mut last_sequence, body)).await?;
    }
    let receive_time = Instant::now();
    connection.queue_trim(&key, last_sequence);
    connection.commit_commands(1).await?;
    Ok((receive_time, count_stored_envelopes(options, 1).await?))
}

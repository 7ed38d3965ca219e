//! NATS JetStream adapter: R3 file streams `M<SHARD>`, one subject `m.<SHARD>.<DEVICE>` per mailbox.

use crate::metrics::{METRICS, get_micros};
use crate::workload::{BODY_SIZE, Envelope};
use crate::{Options, Publishers, TrimMode, spawn_task};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{sleep, timeout};

const MAX_IN_FLIGHT_COUNT: usize = 4096;
const PULL_BATCH_SIZE: u64 = 10_000;
const HOUR_NANOS: u64 = 3_600_000_000_000;

struct Message {
    subject: String,
    reply_subject: String,
    payload: Vec<u8>,
}

struct Connection {
    stream: TcpStream,
    inbox: String,
    input: Vec<u8>,
    input_offset: usize,
    output: Vec<u8>,
}

impl Connection {
    async fn connect(port: u16) -> Result<Self> {
        let stream = TcpStream::connect(("127.0.0.1", port)).await?;
        stream.set_nodelay(true)?;
        let inbox = format!("i{:x}", fastrand::u64(..));
        let mut connection =
            Self { stream, inbox, input: Vec::with_capacity(8192), input_offset: 0, output: Vec::new() };
        write!(
            connection.output,
            "CONNECT {{\"verbose\":false,\"headers\":true}}\r\nSUB {}.* 1\r\n",
            connection.inbox
        )?;
        connection.flush_output().await?;
        Ok(connection)
    }

    async fn flush_output(&mut self) -> Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        Ok(())
    }

    fn queue_request(&mut self, subject: &str, request_id: u64, payload: &[u8]) {
        write!(self.output, "PUB {subject} {}.{request_id} {}\r\n", self.inbox, payload.len()).unwrap();
        self.output.extend_from_slice(payload);
        self.output.extend_from_slice(b"\r\n");
    }

    /// Reads more bytes from the socket. Cancellation-safe.
    async fn fill_input(&mut self) -> Result<()> {
        self.input.drain(..self.input_offset);
        self.input_offset = 0;
        self.input.reserve(4096);
        ensure!(self.stream.read_buf(&mut self.input).await? > 0, "NATS closed the connection");
        Ok(())
    }

    /// Returns the next complete buffered message and queues a PONG for each PING.
    fn parse_message(&mut self) -> Result<Option<Message>> {
        loop {
            let input = &self.input[self.input_offset..];
            let Some(line_end) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
            let line = std::str::from_utf8(&input[..line_end])?;
            let fields: Vec<&str> = line.split_ascii_whitespace().collect();
            match fields[0] {
                "MSG" | "HMSG" => {
                    let has_headers = fields[0] == "HMSG";
                    let payload_end = line_end + 1 + fields[fields.len() - 1].parse::<usize>()?;
                    if input.len() < payload_end + 2 {
                        return Ok(None);
                    }
                    let header_size = if has_headers { fields[fields.len() - 2].parse()? } else { 0 };
                    let has_reply = fields.len() == 5 + usize::from(has_headers);
                    self.input_offset += payload_end + 2;
                    return Ok(Some(Message {
                        subject: fields[1].into(),
                        reply_subject: if has_reply { fields[3].into() } else { String::new() },
                        payload: input[line_end + 1 + header_size..payload_end].to_vec(),
                    }));
                }
                "PING" => self.output.extend_from_slice(b"PONG\r\n"),
                "-ERR" => bail!("NATS protocol error: {line}"),
                _ => {}
            }
            self.input_offset += line_end + 1;
        }
    }

    async fn read_message(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = self.parse_message()? {
                return Ok(message);
            }
            self.flush_output().await?;
            self.fill_input().await?;
        }
    }

    async fn read_response(&mut self, request_id: u64) -> Result<Value> {
        let expected_subject = format!("{}.{request_id}", self.inbox);
        loop {
            let message = self.read_message().await?;
            if message.subject == expected_subject {
                return Ok(serde_json::from_slice(&message.payload)?);
            }
        }
    }

    /// Calls an idempotent JetStream API endpoint, with retries on timeouts and errors.
    async fn call_api(&mut self, endpoint: &str, request: &Value) -> Result<Value> {
        let deadline = Instant::now() + Duration::from_secs(30);
        let mut attempt_timeout = Duration::from_millis(500);
        loop {
            let request_id = fastrand::u64(..);
            self.queue_request(&format!("$JS.API.{endpoint}"), request_id, request.to_string().as_bytes());
            match timeout(attempt_timeout, self.read_response(request_id)).await {
                Ok(Ok(response)) if response.get("error").is_none() => return Ok(response),
                result => ensure!(Instant::now() < deadline, "endpoint={endpoint} failed for 30 s: {result:?}"),
            }
            attempt_timeout = (attempt_timeout * 2).min(Duration::from_secs(4));
            sleep(Duration::from_millis(100)).await;
        }
    }
}

fn format_subject(options: &Options, device: usize) -> String {
    format!("m.{}.{device}", device % options.stream_count)
}

/// Maps the leader name `n<INDEX>` of a stream or consumer response to its index in `ports`.
fn get_leader_index(response: &Value) -> Result<usize> {
    Ok(response["cluster"]["leader"].as_str().with_context(|| format!("no cluster.leader in {response}"))?[1..]
        .parse()?)
}

fn contains_error(payload: &[u8]) -> bool {
    payload.windows(7).any(|window| window == b"\"error\"")
}

/// Creates the streams, balances their leaders over the servers, and returns each leader's index.
async fn create_streams(options: &Options) -> Result<Vec<usize>> {
    let mut connection = Connection::connect(options.ports[0]).await?;
    let mut leader_indexes = Vec::new();
    for shard in 0..options.stream_count {
        let configuration = json!({
            "name": format!("M{shard}"), "subjects": [format!("m.{shard}.*")], "storage": "file", "num_replicas": 3,
            "retention": if options.trim_mode == TrimMode::WorkQueue { "workqueue" } else { "limits" },
            "max_consumers": 20000,
        });
        let mut response = connection.call_api(&format!("STREAM.CREATE.M{shard}"), &configuration).await?;
        let expected_index = shard % options.ports.len();
        if get_leader_index(&response).ok() != Some(expected_index) {
            let placement = json!({"placement": {"preferred": format!("n{expected_index}")}});
            connection.call_api(&format!("STREAM.LEADER.STEPDOWN.M{shard}"), &placement).await?;
            sleep(Duration::from_millis(20)).await;
            response = connection.call_api(&format!("STREAM.INFO.M{shard}"), &json!({})).await?;
        }
        leader_indexes.push(get_leader_index(&response).unwrap_or(expected_index));
    }
    // A new leader's subscription reaches the other servers asynchronously.
    sleep(Duration::from_millis(500)).await;
    Ok(leader_indexes)
}

async fn create_consumer(
    connection: &mut Connection,
    options: &Options,
    device: usize,
    is_push: bool,
    is_replicated: bool,
) -> Result<Value> {
    let shard = device % options.stream_count;
    let mut configuration = json!({
        "durable_name": format!("d{device}"), "filter_subject": format_subject(options, device),
        "ack_policy": "none", "mem_storage": true, "num_replicas": if is_replicated { 3 } else { 1 },
    });
    if options.trim_mode == TrimMode::WorkQueue {
        configuration["ack_policy"] = json!("explicit");
        configuration["ack_wait"] = json!(HOUR_NANOS);
        configuration["max_ack_pending"] = json!(50_000);
        configuration["num_replicas"] = json!(3);
    }
    if is_push {
        configuration["deliver_subject"] = json!(format!("d.{device}"));
    }
    let request = json!({"stream_name": format!("M{shard}"), "config": configuration});
    connection.call_api(&format!("CONSUMER.CREATE.M{shard}.d{device}"), &request).await
}

async fn run_publisher(
    options: &Options,
    mut connection: Connection,
    mut queue: UnboundedReceiver<Envelope>,
) -> Result<()> {
    let (mut batch, mut body, mut in_flight_count) = (Vec::new(), Vec::new(), 0);
    loop {
        tokio::select! {
            count = queue.recv_many(&mut batch, MAX_IN_FLIGHT_COUNT - in_flight_count), if in_flight_count < MAX_IN_FLIGHT_COUNT => {
                if count == 0 {
                    return Ok(());
                }
                in_flight_count += count;
                for envelope in batch.drain(..) {
                    body.clear();
                    envelope.encode_body(&mut body);
                    connection.queue_request(&format_subject(options, envelope.device), envelope.scheduled_micros, &body);
                }
            }
            result = connection.fill_input() => {
                result?;
                while let Some(message) = connection.parse_message()? {
                    in_flight_count -= 1;
                    if contains_error(&message.payload) || message.payload.is_empty() {
                        METRICS.record_error(format!("publish rejected: {}", String::from_utf8_lossy(&message.payload)));
                    } else {
                        METRICS.record_acknowledgement(message.subject[connection.inbox.len() + 1..].parse()?);
                    }
                }
            }
        }
        connection.flush_output().await?;
    }
}

/// Starts one pipelined publisher per stream, connected to that stream's leader.
pub async fn start_publishers(options: &'static Options) -> Result<Publishers> {
    let mut publishers = Vec::new();
    for leader_index in create_streams(options).await? {
        let (sender, receiver) = unbounded_channel();
        spawn_task(run_publisher(options, Connection::connect(options.ports[leader_index]).await?, receiver));
        publishers.push(sender);
    }
    Ok(publishers)
}

/// Extracts the stream sequence from a 9-token or a longer `$JS.ACK` subject.
fn parse_stream_sequence(reply_subject: &str) -> Result<u64> {
    let tokens: Vec<&str> = reply_subject.split('.').collect();
    Ok(tokens[if tokens.len() == 9 { 5 } else { 7 }].parse()?)
}

async fn run_device(options: &Options, mut connection: Connection, device: usize) -> Result<()> {
    let trim_interval = Duration::from_millis(options.trim_interval_millis);
    let mut next_trim_time = None;
    let mut last_sequence = 0;
    loop {
        let message = connection.read_message().await?;
        if message.subject.starts_with(&connection.inbox) {
            if contains_error(&message.payload) {
                METRICS.record_error(format!("purge rejected: {}", String::from_utf8_lossy(&message.payload)));
            }
            METRICS.trim_response_count.fetch_add(1, Relaxed);
            continue;
        }
        METRICS.record_delivery(device, &mut last_sequence, &message.payload);
        let now = Instant::now();
        // The first trim has a random phase, so that devices do not trim simultaneously.
        let trim_time = next_trim_time.get_or_insert_with(|| now + trim_interval.mul_f64(fastrand::f64()));
        match options.trim_mode {
            TrimMode::WorkQueue => write!(connection.output, "PUB {} 0\r\n\r\n", message.reply_subject)?,
            TrimMode::Purge if now >= *trim_time => {
                *trim_time = now + trim_interval;
                let request =
                    json!({"filter": message.subject, "seq": parse_stream_sequence(&message.reply_subject)? + 1});
                let subject = format!("$JS.API.STREAM.PURGE.M{}", device % options.stream_count);
                connection.queue_request(&subject, 0, request.to_string().as_bytes());
                METRICS.trim_request_count.fetch_add(1, Relaxed);
            }
            _ => {}
        }
    }
}

/// Creates one push consumer per device and connects the device to that consumer's leader.
pub async fn start_devices(options: &'static Options, devices: &[usize]) -> Result<()> {
    let mut tasks = tokio::task::JoinSet::new();
    for chunk in devices.chunks(devices.len().div_ceil(64)).map(<[usize]>::to_vec) {
        tasks.spawn(async move {
            let mut api_connection = Connection::connect(options.ports[0]).await?;
            for device in chunk {
                let response = create_consumer(&mut api_connection, options, device, true, false).await?;
                let mut connection =
                    Connection::connect(options.ports[get_leader_index(&response).unwrap_or(0)]).await?;
                write!(connection.output, "SUB d.{device} 2\r\n")?;
                spawn_task(run_device(options, connection, device));
            }
            anyhow::Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect::<Result<()>>()?;
    // Each server sends its first PING about 2 s after CONNECT; exclude those from the first step.
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

pub async fn count_stored_envelopes(options: &Options) -> Result<u64> {
    let mut connection = Connection::connect(options.ports[0]).await?;
    let mut stored_count = 0;
    for shard in 0..options.stream_count {
        let response = connection.call_api(&format!("STREAM.INFO.M{shard}"), &json!({})).await?;
        stored_count += response["state"]["messages"].as_u64().context("no state.messages in the stream info")?;
    }
    Ok(stored_count)
}

/// Returns the time of the last delivery and the number of envelopes stored after the trim.
pub async fn drain_backlog(options: &Options) -> Result<(Instant, u64)> {
    let mut api_connection = Connection::connect(options.ports[0]).await?;
    let response = create_consumer(&mut api_connection, options, 0, false, false).await?;
    let mut connection = Connection::connect(options.ports[get_leader_index(&response)?]).await?;
    connection.input.reserve(1 << 20);
    let (mut last_sequence, mut requested_count) = (0, 0);
    while last_sequence < options.backlog_size {
        if requested_count < options.backlog_size && requested_count - last_sequence <= PULL_BATCH_SIZE {
            requested_count += PULL_BATCH_SIZE;
            connection.queue_request("$JS.API.CONSUMER.MSG.NEXT.M0.d0", 0, PULL_BATCH_SIZE.to_string().as_bytes());
        }
        let message = timeout(Duration::from_secs(30), connection.read_message()).await??;
        if message.payload.len() == BODY_SIZE {
            METRICS.record_delivery(0, &mut last_sequence, &message.payload);
        }
        if options.trim_mode == TrimMode::WorkQueue {
            write!(connection.output, "PUB {} 0\r\n\r\n", message.reply_subject)?;
        }
    }
    let receive_time = Instant::now();
    connection.flush_output().await?;
    if options.trim_mode == TrimMode::Purge {
        let request = json!({"filter": format_subject(options, 0), "seq": last_sequence + 1});
        api_connection.call_api("STREAM.PURGE.M0", &request).await?;
    }
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        let stored_count = count_stored_envelopes(options).await?;
        if stored_count == 0 || Instant::now() > deadline {
            return Ok((receive_time, stored_count));
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// Publishes sequentially to `device` until `end_time`, with a 100 ms timeout and deduplicated
/// retries. Returns the acknowledged count and the longest interval between acknowledgements.
async fn probe_publish(options: &Options, port: u16, device: usize, end_time: Instant) -> Result<(u64, Duration)> {
    let mut connection = Connection::connect(port).await?;
    let (mut sequence, mut longest_stall, mut last_time) = (1, Duration::ZERO, Instant::now());
    loop {
        let request_id = fastrand::u64(..);
        let header = format!("NATS/1.0\r\nNats-Msg-Id: {device}-{sequence}\r\n\r\n");
        let subject = format_subject(options, device);
        write!(
            connection.output,
            "HPUB {subject} {}.{request_id} {} {}\r\n{header}",
            connection.inbox,
            header.len(),
            header.len() + BODY_SIZE
        )?;
        Envelope { device, sequence, scheduled_micros: get_micros() }.encode_body(&mut connection.output);
        connection.output.extend_from_slice(b"\r\n");
        if let Ok(Ok(response)) = timeout(Duration::from_millis(100), connection.read_response(request_id)).await
            && response.get("error").is_none()
        {
            longest_stall = longest_stall.max(last_time.elapsed());
            last_time = Instant::now();
            if last_time > end_time {
                return Ok((sequence, longest_stall));
            }
            sequence += 1;
        }
        ensure!(
            last_time.elapsed() < Duration::from_secs(40),
            "no acknowledgement for 40 s: device={device}, sequence={sequence}"
        );
        sleep(Duration::from_millis(10)).await;
    }
}

/// Sends SIGKILL to the leader of stream M0 while one probe device per stream publishes and
/// receives through a surviving server.
pub async fn measure_failover(options: &'static Options) -> Result<()> {
    let leader_index = create_streams(options).await?[0];
    let port = options.ports[(leader_index + 1) % options.ports.len()];
    let longest_delivery_stall_micros = Arc::new(std::sync::atomic::AtomicU64::new(0));
    for device in 0..options.stream_count {
        let mut connection = Connection::connect(port).await?;
        create_consumer(&mut connection, options, device, true, true).await?;
        write!(connection.output, "SUB d.{device} 2\r\n")?;
        let longest_stall = longest_delivery_stall_micros.clone();
        spawn_task(async move {
            let (mut last_sequence, mut last_micros) = (0, None);
            loop {
                let message = connection.read_message().await?;
                if message.subject.starts_with(&connection.inbox) {
                    continue;
                }
                METRICS.record_delivery(device, &mut last_sequence, &message.payload);
                let now = get_micros();
                longest_stall.fetch_max(now - last_micros.replace(now).unwrap_or(now), Relaxed);
                if options.trim_mode == TrimMode::WorkQueue {
                    write!(connection.output, "PUB {} 0\r\n\r\n", message.reply_subject)?;
                }
            }
        });
    }
    let end_time = Instant::now() + Duration::from_secs(options.warmup_seconds + 1);
    let mut probes = tokio::task::JoinSet::new();
    for device in 0..options.stream_count {
        probes.spawn(probe_publish(options, port, device, end_time));
    }
    sleep(Duration::from_secs(options.warmup_seconds)).await;
    let process_id = options.process_ids[leader_index];
    let status = std::process::Command::new("kill").args(["-9", &process_id.to_string()]).status()?;
    ensure!(status.success(), "kill -9 failed for process_id={process_id}");
    let results = probes.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let acknowledged_count: u64 = results.iter().map(|result| result.0).sum();
    let completion_timeout = Duration::from_secs(options.completion_timeout_seconds);
    crate::wait_until(completion_timeout, || METRICS.delivered_count.load(Relaxed) >= acknowledged_count);
    sleep(Duration::from_millis(500)).await;
    println!(
        "{}",
        json!({
            "longest_publish_stall_ms": results.iter().map(|result| result.1.as_millis() as u64).max(),
            "longest_delivery_stall_ms": longest_delivery_stall_micros.load(Relaxed) / 1000,
            "acknowledged_count": acknowledged_count,
            "delivered_count": METRICS.delivered_count.load(Relaxed),
            "violation_count": METRICS.sequence_violation_count.load(Relaxed),
        })
    );
    Ok(())
}

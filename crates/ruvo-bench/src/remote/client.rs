//! The coordinator's connection to one generator.

use std::borrow::Cow;
use std::io::{self, ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustls::{ClientConnection, StreamOwned};

use super::{ControlKey, Request, RequestKind};
use crate::clock::Clock;
use crate::control::{Command, WorkerSetup, encode_frame, read_frame};
use crate::population::Partition;

/// The time for connecting, and for each read and write.
const IO_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// A generator has failed if it does not answer for this long, before its first answer and after it.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(30);
const CONTACT_TIMEOUT: Duration = Duration::from_secs(150);
/// The clock readings that a new connection supplies before any command.
const INITIAL_CLOCK_READING_COUNT: usize = 5;

pub type Stream = StreamOwned<ClientConnection, TcpStream>;

/// Connects to a control port. `timeout` applies to that, and to each read and write.
pub fn connect_stream(address: &str, key: &ControlKey, timeout: Duration) -> io::Result<Stream> {
    let address = address.to_socket_addrs()?.next().ok_or(ErrorKind::AddrNotAvailable)?;
    let socket = TcpStream::connect_timeout(&address, timeout)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    Ok(StreamOwned::new(key.create_client().map_err(io::Error::other)?, socket))
}

/// Runs commands on a generator, and reconnects as needed. Dropping it ends the generator's run.
pub struct RemoteGenerator {
    address: String,
    key: ControlKey,
    setup: Arc<WorkerSetup>,
    partition: Partition,
    clock: Clock,
    stream: Option<Stream>,
    command_number: u64,
    answered_at: Option<Instant>,
    has_lost_connection: bool,
}

impl RemoteGenerator {
    /// Does not connect yet. `partition` replaces that of `setup`.
    pub fn new(address: String, key: ControlKey, setup: Arc<WorkerSetup>, partition: Partition, clock: Clock) -> Self {
        let (stream, answered_at) = (None, None);
        Self {
            address,
            key,
            setup,
            partition,
            clock,
            stream,
            command_number: 0,
            answered_at,
            has_lost_connection: false,
        }
    }

    /// Returns the encoded reply to `command`, and whether a connection was lost since the previous reply.
    pub fn run_command(&mut self, command: &Command, is_cancelled: &AtomicBool) -> anyhow::Result<(Vec<u8>, bool)> {
        self.command_number += 1;
        let started_at = Instant::now();
        let mut is_submitted = false;
        loop {
            ensure!(!is_cancelled.load(Ordering::Relaxed), "the run has ended");
            let result = self.send_request(match is_submitted {
                true => RequestKind::AwaitReply,
                false => RequestKind::Run { number: self.command_number, command: Cow::Borrowed(command) },
            });
            is_submitted = result.is_ok();
            match (result, self.answered_at) {
                (Ok(reply), _) if reply.is_empty() => {}
                (Ok(reply), _) => return Ok((reply, std::mem::take(&mut self.has_lost_connection))),
                (Err(error), None) if error.kind() == ErrorKind::InvalidData => {
                    return Err(error).context("the TLS handshake failed; the keys or the versions may differ");
                }
                (Err(error), answered_at) => {
                    let timeout = answered_at.map_or(FIRST_CONTACT_TIMEOUT, |_| CONTACT_TIMEOUT);
                    if answered_at.unwrap_or(started_at).elapsed() > timeout {
                        return Err(error).context(format!("it has not answered for {timeout:?}"));
                    }
                    std::thread::sleep(RECONNECT_DELAY);
                }
            }
        }
    }

    /// Supplies the time between commands. The next command handles any failure.
    pub fn set_clock(&mut self) {
        let _ = self.send_request(RequestKind::SetClock);
    }

    fn send_request(&mut self, kind: RequestKind<'_>) -> io::Result<Vec<u8>> {
        let result = self.stream.take().map_or_else(|| self.connect(), Ok).and_then(|mut stream| {
            let response = self.exchange_frames(&mut stream, kind)?;
            (self.stream, self.answered_at) = (Some(stream), Some(Instant::now()));
            Ok(response)
        });
        self.has_lost_connection |= result.is_err() && self.answered_at.is_some();
        result
    }

    fn connect(&self) -> io::Result<Stream> {
        let mut stream = connect_stream(&self.address, &self.key, IO_TIMEOUT)?;
        let setup = WorkerSetup { partition: self.partition, ..WorkerSetup::clone(&self.setup) };
        self.exchange_frames(&mut stream, RequestKind::Begin(Box::new(setup)))?;
        for _ in 0..INITIAL_CLOCK_READING_COUNT {
            self.exchange_frames(&mut stream, RequestKind::SetClock)?;
        }
        Ok(stream)
    }

    fn exchange_frames(&self, stream: &mut Stream, kind: RequestKind<'_>) -> io::Result<Vec<u8>> {
        stream.write_all(&encode_frame(&Request { time_us: self.clock.read_us(), kind }))?;
        stream.flush()?;
        read_frame(stream)
    }
}

impl Drop for RemoteGenerator {
    fn drop(&mut self) {
        // A generator that misses this ends its run after a timeout.
        if let Some(mut stream) = self.stream.take() {
            let _ = self.exchange_frames(&mut stream, RequestKind::End);
        }
    }
}

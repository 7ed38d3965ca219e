//! One device's connection, from its TLS handshake to its close.

use std::time::{Duration, Instant};

use prost::Message as _;
use ruvo_node::ConnectionId;
use ruvo_protocol::limits::{MAX_FRAME_BYTES, MAX_LOGIN_FRAME_BYTES};
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_protocol::{HEARTBEAT_FRAGMENT, MAX_FRAGMENT_BYTES, split_frame};
use ruvo_storage::SparseBox;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::upgrade::{Upgrade, accept_upgrade};
use super::websocket::{FrameError, Message, MessageDecoder, append_close_frame, append_frame};
use super::{DeviceCommand, DeviceEvent, DeviceEvents, SocketPermit};
use crate::transport::tls_stream::{ReadBuffers, StreamError, TlsStream, WriteBuffers};

/// The most that one connection reads per round, so that a bulk upload does not delay the others.
const MAX_ROUND_READ_BYTES: usize = 64 << 10;
/// The same limit before the login.
const MAX_LOGIN_READ_BYTES: usize = 16 << 10;
/// All input before the login. Such reads precede key exchanges, which an endless stream would therefore starve.
const MAX_LOGIN_INPUT_BYTES: usize = 128 << 10;
/// The unwritten output of one connection. The node stops delivering to a blocked device, so only a device that asks
/// for responses without reading them reaches this.
const MAX_OUTPUT_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// The least time between two heartbeats. It is a third of the SDK's `pong_timeout`.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// The protocol state of one socket. Its server decides when it reads and flushes.
pub struct Connection {
    pub id: ConnectionId,
    pub stream: TlsStream,
    phase: Phase,
    /// The transport's own output, which precedes the frames of the next flush.
    plaintext_output: Vec<u8>,
    is_blocked: bool,
    /// Whether a frame has arrived with the upgrade request, and the node has yet to answer it.
    has_early_frame: bool,
    /// Whether the device is a browser, which gets fragments instead of frames.
    uses_fragments: bool,
    /// The input so far, or `None` once the device is logged in.
    login_input_bytes: Option<u32>,
    /// While a message is incomplete, its first input or its last heartbeat.
    heartbeat_at: Option<Instant>,
    /// Why the transport refused the connection, for the log. It is empty otherwise.
    pub rejection: SparseBox<String>,
    pub permit: SocketPermit,
}

enum Phase {
    /// The TLS handshake, and then the HTTP request, of which this is the part so far.
    Upgrading(Vec<u8>),
    /// The node knows the connection.
    Open(MessageDecoder),
    /// The last output is not encrypted yet.
    Closing,
    /// The last output is being written.
    Draining,
    /// FIN is sent. Closing a socket that has unread input would send RST, which can destroy the error message that the
    /// device has not read yet, so input is discarded until the device closes too.
    Lingering,
    /// The socket can be dropped.
    Finished,
}

/// The kinds of reads, from the most urgent to the least.
#[derive(PartialEq)]
pub enum ReadKind {
    /// The traffic of a device that is logged in.
    Live,
    /// The rest of a handshake, a login, or the end of a connection.
    Transition,
    /// A ClientHello, which costs a key exchange and a signature.
    KeyExchange,
}

impl Connection {
    pub fn new(id: ConnectionId, stream: TlsStream, permit: SocketPermit) -> Self {
        let phase = Phase::Upgrading(Vec::new());
        Self {
            id,
            stream,
            phase,
            plaintext_output: Vec::new(),
            is_blocked: false,
            has_early_frame: false,
            uses_fragments: false,
            login_input_bytes: Some(0),
            heartbeat_at: None,
            rejection: SparseBox::default(),
            permit,
        }
    }

    /// What the next read is likely to be.
    pub fn read_kind(&self) -> ReadKind {
        if self.stream.has_hung_up() {
            ReadKind::Transition
        } else if self.stream.handshake_state().is_some_and(|state| state.negotiated_key_exchange_group().is_none()) {
            ReadKind::KeyExchange
        } else if self.is_logged_in() {
            ReadKind::Live
        } else {
            ReadKind::Transition
        }
    }

    fn is_logged_in(&self) -> bool {
        self.is_open() && self.login_input_bytes.is_none()
    }

    pub fn is_upgrading(&self) -> bool {
        matches!(self.phase, Phase::Upgrading(_))
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Finished)
    }

    /// Whether [`Self::flush`] has work.
    pub fn needs_flush(&self) -> bool {
        let has_output =
            !self.plaintext_output.is_empty() || (self.stream.output_bytes() > 0 && self.stream.is_writable());
        (has_output && !self.is_output_deferred()) || matches!(self.phase, Phase::Closing)
    }

    /// The TLS ticket waits for the upgrade response, and that for the answer to an early frame, so that they share a packet.
    fn is_output_deferred(&self) -> bool {
        match self.phase {
            Phase::Upgrading(_) => self.stream.handshake_state().is_some_and(|state| !state.is_handshaking()),
            _ => self.has_early_frame && self.is_open(),
        }
    }

    /// The input and output that this connection holds between rounds.
    pub fn buffered_bytes(&self) -> usize {
        self.stream.buffered_bytes()
            + match &self.phase {
                Phase::Upgrading(request) => request.len(),
                Phase::Open(decoder) => decoder.buffered_bytes(),
                _ => 0,
            }
    }

    /// Reads with one system call, reports the complete messages, and returns the number of bytes read.
    pub fn read(&mut self, buffers: &mut ReadBuffers, events: &mut DeviceEvents) -> usize {
        let max_bytes = match &self.phase {
            Phase::Upgrading(_) if self.stream.has_hung_up() => {
                // The device gave up, so its handshake is not worth the time.
                self.abort(events);
                return 0;
            }
            _ if self.is_logged_in() => MAX_ROUND_READ_BYTES,
            Phase::Open(_) | Phase::Upgrading(_) => MAX_LOGIN_READ_BYTES,
            _ => return self.stream.discard_input(buffers).inspect_err(|_| self.abort(events)).unwrap_or(0),
        };
        let result = self.stream.read(buffers, max_bytes);
        self.handle_plaintext(&buffers.plaintext, events);
        match result {
            Ok(read_bytes) => {
                self.count_login_input(read_bytes, events);
                if read_bytes > 0 {
                    self.queue_heartbeat_if_due();
                }
                return read_bytes;
            }
            Err(StreamError::Closed | StreamError::Socket(_)) => self.abort(events),
            Err(error) => {
                // The stream's output ends with the TLS alert, after which nothing may be encrypted.
                *self.rejection = error.to_string();
                self.plaintext_output = Vec::new();
                self.end_session(Phase::Draining, events);
            }
        }
        0
    }

    /// Shows the device that its upload progresses, with an unsolicited WebSocket pong. Its `Ping` waits behind that
    /// upload, and its own socket proves nothing about a proxy's far side.
    fn queue_heartbeat_if_due(&mut self) {
        if !self.is_logged_in() || self.stream.output_bytes() > 0 || self.buffered_bytes() == 0 {
            self.heartbeat_at = None;
        } else if self.heartbeat_at.get_or_insert_with(Instant::now).elapsed() >= HEARTBEAT_INTERVAL {
            self.heartbeat_at = Some(Instant::now());
            match self.uses_fragments {
                true => append_frame(&mut self.plaintext_output, OpCode::Data(Data::Binary), HEARTBEAT_FRAGMENT),
                false => append_frame(&mut self.plaintext_output, OpCode::Control(Control::Pong), &[]),
            }
        }
    }

    fn count_login_input(&mut self, read_bytes: usize, events: &mut DeviceEvents) {
        if let Some(input_bytes) = &mut self.login_input_bytes {
            *input_bytes += read_bytes as u32;
            if *input_bytes as usize > MAX_LOGIN_INPUT_BYTES {
                self.evict(&format!("the input before the login exceeds {MAX_LOGIN_INPUT_BYTES} bytes"), events);
            }
        }
    }

    fn handle_plaintext(&mut self, mut input: &[u8], events: &mut DeviceEvents) {
        let is_early = self.is_upgrading();
        if let Phase::Upgrading(request) = &mut self.phase {
            let retained_bytes = request.len();
            request.extend_from_slice(input);
            match accept_upgrade(request, &mut self.plaintext_output) {
                Ok(None) => return,
                Ok(Some(Upgrade { request_bytes, uses_fragments })) => {
                    (input, self.uses_fragments) = (&input[request_bytes - retained_bytes..], uses_fragments);
                }
                Err(error) => {
                    self.plaintext_output = error.build_response();
                    *self.rejection = error.to_string();
                    return self.end_session(Phase::Closing, events);
                }
            }
            self.phase = Phase::Open(MessageDecoder::new(MAX_LOGIN_FRAME_BYTES));
            events.push((self.id, DeviceEvent::Connected));
        }
        let mut last_ping = None;
        while let Phase::Open(decoder) = &mut self.phase {
            match decoder.decode(&mut input) {
                Ok(Some(Message::Binary(frame))) => {
                    self.has_early_frame |= is_early;
                    events.push((self.id, DeviceEvent::Frame(frame)));
                }
                Ok(Some(Message::Ping(payload))) => last_ping = Some(payload),
                Ok(Some(Message::Pong)) => {}
                Ok(Some(Message::Close)) => self.close(events),
                Ok(None) => {
                    // RFC 6455 permits answering only the most recent ping.
                    if let Some(payload) = last_ping {
                        append_frame(&mut self.plaintext_output, OpCode::Control(Control::Pong), &payload);
                    }
                    return;
                }
                Err(error) => self.reject_frame(&error, events),
            }
        }
    }

    /// Reports `error` both in the relay's protocol and in the WebSocket's close frame.
    fn reject_frame(&mut self, error: &FrameError, events: &mut DeviceEvents) {
        let (error_code, close_code) = match error {
            FrameError::Oversized { .. } => (ErrorCode::LimitExceeded, CloseCode::Size),
            FrameError::Text => (ErrorCode::Malformed, CloseCode::Unsupported),
            FrameError::InvalidCloseReason => (ErrorCode::Malformed, CloseCode::Invalid),
            _ => (ErrorCode::Malformed, CloseCode::Protocol),
        };
        let reason = error.to_string();
        let kind = Some(wire::server_message::Kind::Error(wire::Error::new(error_code, reason.clone())));
        self.queue_frame(&wire::ServerFrame { messages: vec![wire::ServerMessage { kind }] }.encode_to_vec());
        append_close_frame(&mut self.plaintext_output, close_code, &reason);
        *self.rejection = reason;
        self.end_session(Phase::Closing, events);
    }

    /// Queues a binary message, unless the connection is closing.
    fn queue_frame(&mut self, frame: &[u8]) {
        self.has_early_frame = false;
        if self.is_open() && self.uses_fragments {
            for fragment in split_frame(frame) {
                append_frame(&mut self.plaintext_output, OpCode::Data(Data::Binary), &fragment);
            }
        } else if self.is_open() {
            append_frame(&mut self.plaintext_output, OpCode::Data(Data::Binary), frame);
        }
    }

    /// Accepts messages of up to [`MAX_FRAME_BYTES`] from now on.
    fn lift_login_limit(&mut self) {
        if let Phase::Open(decoder) = &mut self.phase {
            decoder.max_message_bytes = MAX_FRAME_BYTES;
            self.login_input_bytes = None;
        }
    }

    /// Closes the connection after its queued frames.
    fn close(&mut self, events: &mut DeviceEvents) {
        if self.is_open() {
            append_close_frame(&mut self.plaintext_output, CloseCode::Normal, "");
            self.end_session(Phase::Closing, events);
        }
    }

    /// Ends the connection without writing anything more.
    pub fn abort(&mut self, events: &mut DeviceEvents) {
        self.end_session(Phase::Finished, events);
    }

    /// Like [`Self::abort`], for a limit or a timeout that `reason` names.
    pub fn evict(&mut self, reason: &str, events: &mut DeviceEvents) {
        *self.rejection = reason.to_owned();
        self.abort(events);
    }

    fn end_session(&mut self, phase: Phase, events: &mut DeviceEvents) {
        if self.is_open() {
            events.push((self.id, DeviceEvent::Closed));
        }
        self.phase = phase;
    }

    /// Applies `commands`, encrypts the queued frames and writes with at most one system call. Returns whether it made
    /// one.
    pub fn flush<'a>(
        &mut self,
        commands: impl Iterator<Item = &'a DeviceCommand>,
        buffers: &mut WriteBuffers,
        events: &mut DeviceEvents,
    ) -> bool {
        buffers.plaintext.clear();
        buffers.plaintext.extend_from_slice(&self.plaintext_output);
        self.plaintext_output = std::mem::take(&mut buffers.plaintext);
        for command in commands {
            match command {
                DeviceCommand::Send(frame) => self.queue_frame(frame),
                DeviceCommand::LiftLoginLimit => self.lift_login_limit(),
                DeviceCommand::Close => self.close(events),
            }
        }
        buffers.plaintext = std::mem::take(&mut self.plaintext_output);
        if self.is_output_deferred() {
            self.plaintext_output.clone_from(&buffers.plaintext);
            return false;
        }
        let has_written = self.write_output(buffers).inspect_err(|_| self.abort(events)).unwrap_or(false);
        let is_blocked = self.stream.output_bytes() > 0;
        if self.stream.output_bytes() > MAX_OUTPUT_BYTES {
            self.evict(&format!("the unwritten output exceeds {MAX_OUTPUT_BYTES} bytes"), events);
        } else if self.is_open() && is_blocked != std::mem::replace(&mut self.is_blocked, is_blocked) {
            events.push((self.id, if is_blocked { DeviceEvent::Blocked } else { DeviceEvent::Drained }));
        }
        has_written
    }

    fn write_output(&mut self, WriteBuffers { plaintext, ciphertext }: &mut WriteBuffers) -> Result<bool, StreamError> {
        let has_written = if matches!(self.phase, Phase::Closing) {
            self.stream.encrypt(plaintext)?;
            self.stream.queue_close_notify()?;
            self.phase = Phase::Draining;
            self.stream.flush()?
        } else if plaintext.is_empty() {
            self.stream.flush()?
        } else if self.uses_fragments && plaintext.len() > MAX_FRAGMENT_BYTES {
            // A browser sees a fragment only once its TLS record is complete.
            plaintext.chunks(MAX_FRAGMENT_BYTES).try_for_each(|record| self.stream.encrypt(record))?;
            self.stream.flush()?
        } else {
            self.stream.write(plaintext, ciphertext)?
        };
        if matches!(self.phase, Phase::Draining) && self.stream.output_bytes() == 0 {
            self.stream.shut_down_writing()?;
            self.phase = Phase::Lingering;
        }
        Ok(has_written)
    }
}

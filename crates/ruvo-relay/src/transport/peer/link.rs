//! One connection to a peer, and the detection of its death.
//!
//! A side that receives data answers within a quarter of `peer_timeout`, with a keepalive if it has nothing to say. A
//! side that sent data and then receives nothing for `peer_timeout` closes the link. So an idle link costs no packets,
//! and a healed partition does not wait for TCP's retransmission backoff, which grows to two minutes.
//!
//! A keepalive also says that its sender waits for no answer. On a link that was opened on demand, one follows each frame
//! that is itself an answer, in the same packet. A request and its response thus cost two packets instead of three.
//!
//! Such a link is reported at its timeout, but stays open while the other machine's kernel acknowledges. That peer may
//! only be overloaded, and a new handshake with each of hundreds of nodes would keep it so.

use std::time::{Duration, Instant};

use bytes::Bytes;
use ruvo_node::MAX_PEER_FRAME_BYTES;
use ruvo_protocol::NodeId;

use super::framing::{FrameDecoder, FrameQueue, OversizedFrame, append_frame};
use super::hello::{Hello, HelloError, MAX_HELLO_BYTES};
use crate::TlsConfigError;
use crate::tls_config::PeerChain;
use crate::transport::counters::Counter;
use crate::transport::poller::find_earliest;
use crate::transport::tls_stream::{StreamError, TlsStream, WriteBuffers};

/// The size of one frame, and of the frames that may wait for one peer.
pub const MAX_QUEUED_BYTES: usize = 4 * MAX_PEER_FRAME_BYTES;
/// The plaintext of one write system call.
const WRITE_CHUNK_BYTES: usize = 256 << 10;
/// The writes that one link makes per round, so that a snapshot does not delay the other sockets.
const MAX_ROUND_WRITE_COUNT: usize = 8;
/// An incomplete frame has made progress once this time has passed, and this much of it has arrived. So a link below about
/// 700 kbit/s counts as silent, and another node takes over.
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
const MIN_PROGRESS_BYTES: usize = 64 << 10;

pub struct Link {
    pub stream: TlsStream,
    pub phase: Phase,
    /// The peer whose frames this link carries or will carry. An accepted link has none until its hello is verified.
    pub node_id: Option<NodeId>,
    /// Set once this node has sent its hello.
    pub peer_chain: Option<PeerChain>,
    pub is_active: bool,
    /// Its socket's registration in the urgent one of [`super::Peers::registries`].
    pub urgent_interest: Option<mio::Interest>,
    /// It was reported as disconnected for its silence, but is still open.
    pub is_suspended: bool,
    decoder: FrameDecoder,
    /// When the incomplete frame started or last made progress, and its size then.
    last_progress: Option<(Instant, usize)>,
    /// The end of the handshake, or of the wait for an answer to sent data.
    pub receive_deadline: Option<Instant>,
    /// When received data must be answered.
    keepalive_deadline: Option<Instant>,
    /// When a frame with a payload was last sent or received.
    pub last_use_time: Instant,
}

#[derive(PartialEq)]
pub enum Phase {
    /// This node dialed, and TCP is connecting.
    Connecting,
    /// This node dialed, and TLS is shaking hands.
    Securing,
    /// This node dialed and has sent its hello.
    AwaitingAnswer,
    /// This node accepted the link.
    AwaitingHello,
    /// This node accepted the link, but prefers another. The dialer closes this one when it learns of the other.
    Superseded,
    /// Both hellos are exchanged, of which this is the peer's.
    Established(Hello),
}

/// Why a link was closed or could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Stream(#[from] StreamError),
    #[error(transparent)]
    Socket(#[from] std::io::Error),
    #[error(transparent)]
    Certificate(#[from] TlsConfigError),
    #[error(transparent)]
    Hello(#[from] HelloError),
    #[error(transparent)]
    Frame(#[from] OversizedFrame),
    #[error("the peer did not answer in time")]
    Timeout,
    #[error("more than {MAX_QUEUED_BYTES} bytes wait for the peer")]
    QueueFull,
    #[error("a newer connection replaces this one")]
    Replaced,
    #[error("the certificates were reloaded, and the peer's is not known to be trusted")]
    Untrusted,
    #[error("the connection is idle")]
    Idle,
}

impl Link {
    pub fn new(stream: TlsStream, node_id: Option<NodeId>, receive_deadline: Instant, now: Instant) -> Self {
        Self {
            stream,
            phase: if node_id.is_some() { Phase::Connecting } else { Phase::AwaitingHello },
            node_id,
            peer_chain: None,
            is_active: false,
            urgent_interest: None,
            is_suspended: false,
            decoder: FrameDecoder::default(),
            last_progress: None,
            receive_deadline: Some(receive_deadline),
            keepalive_deadline: None,
            last_use_time: now,
        }
    }

    pub fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established(_))
    }

    pub fn deadline(&self) -> Option<Instant> {
        find_earliest([self.receive_deadline, self.keepalive_deadline])
    }

    /// Returns whether a keepalive is due, and then assumes that the caller queues one.
    pub fn take_due_keepalive(&mut self, now: Instant) -> bool {
        self.keepalive_deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    /// Returns the next frame of `input` that is not a keepalive.
    pub fn decode_frame(
        &mut self,
        input: &mut &[u8],
        peer_timeout: Duration,
        now: Instant,
    ) -> Result<Option<Bytes>, OversizedFrame> {
        let max_bytes = if self.is_established() { MAX_QUEUED_BYTES } else { MAX_HELLO_BYTES };
        let frame = loop {
            match self.decoder.decode(input, max_bytes)? {
                Some(frame) if frame.is_empty() => self.keepalive_deadline = None,
                frame => break frame,
            }
        };
        self.last_progress = self.last_progress.filter(|_| frame.is_none());
        if self.is_established() {
            self.receive_deadline = None;
            if frame.is_some() || self.decoder.count_partial_bytes() > 0 {
                self.keepalive_deadline.get_or_insert(now + peer_timeout / 4);
                self.last_use_time = now;
            }
        }
        Ok(frame)
    }

    /// Returns whether the incomplete frame has made progress since this last returned true.
    pub fn take_progress(&mut self, now: Instant) -> bool {
        let partial_bytes = self.decoder.count_partial_bytes();
        if partial_bytes == 0 {
            return false;
        }
        let (progress_time, progress_bytes) = *self.last_progress.get_or_insert((now, 0));
        let has_progress =
            now >= progress_time + MIN_PROGRESS_INTERVAL && partial_bytes >= progress_bytes + MIN_PROGRESS_BYTES;
        if has_progress {
            self.last_progress = Some((now, partial_bytes));
        }
        has_progress
    }

    /// If neither side owes an answer, sends any pending TCP acknowledgement, and makes the kernel delay the next one.
    /// After a pause it would otherwise acknowledge a request at once, in a packet of its own before the answer.
    pub fn prepare_next_request(&self) -> std::io::Result<()> {
        if self.deadline().is_none() {
            self.stream.socket().set_tcp_quickack(true)?;
            self.stream.socket().set_tcp_quickack(false)?;
        }
        Ok(())
    }

    /// Whether the next frame answers received data, while this side waits for nothing.
    pub fn is_answering(&self) -> bool {
        self.keepalive_deadline.is_some() && self.receive_deadline.is_none()
    }

    /// Records that a frame with a payload was queued, which the peer must answer within `answer_timeout`.
    pub fn record_send(&mut self, answer_timeout: Option<Duration>, now: Instant) {
        self.receive_deadline = self.receive_deadline.or(answer_timeout.map(|timeout| now + timeout));
        self.keepalive_deadline = None;
        self.last_use_time = now;
    }

    /// Encrypts a hello or a refusal, ahead of all queued frames.
    pub fn send_hello(&mut self, hello: &[u8]) -> Result<(), StreamError> {
        self.peer_chain = self.stream.handshake_state().and_then(PeerChain::from_handshake);
        let mut plaintext = Vec::new();
        append_frame(&mut plaintext, hello);
        self.stream.encrypt(&plaintext)
    }

    /// Writes the stream's output and then the frames of `queue`, while the socket takes them. Returns whether the
    /// round's limit left frames that it could have written.
    pub fn flush(
        &mut self,
        queue: &mut FrameQueue,
        WriteBuffers { plaintext, ciphertext }: &mut WriteBuffers,
        write_count: &Counter,
    ) -> Result<bool, StreamError> {
        for _ in 0..MAX_ROUND_WRITE_COUNT {
            let has_written =
                if !queue.is_empty() && self.stream.is_writable() && self.stream.output_bytes() < WRITE_CHUNK_BYTES {
                    queue.take_chunk(plaintext, WRITE_CHUNK_BYTES);
                    self.stream.write(plaintext, ciphertext)?
                } else {
                    self.stream.flush()?
                };
            if !has_written {
                return Ok(false);
            }
            write_count.add(1);
        }
        Ok(!queue.is_empty() && self.stream.is_writable())
    }
}

//! TLS over a nonblocking, edge-triggered socket, with no buffer of its own while it is idle.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};
use rustls::{AlertDescription, ClientConfig, CommonState, ServerConfig};

use super::tls_keys::SecretRecorder;
use super::tls_records::{MAX_RECORD_PLAINTEXT_BYTES, RECORD_OVERHEAD_BYTES, RecordError, RecordLayer};

/// The most that one [`TlsStream::read`] takes from the socket.
pub const MAX_READ_BYTES: usize = 256 << 10;
/// The input that may wait for the rest of its record or handshake message. A message has at most 64 KiB.
const MAX_RETAINED_INPUT_BYTES: usize = 80 << 10;

/// One TLS connection. Report its events with [`Self::record_event`], and call [`Self::flush`] after reading or
/// encrypting.
pub struct TlsStream {
    socket: TcpStream,
    session: Session,
    /// An incomplete record or handshake message.
    retained_input: Vec<u8>,
    /// Records, of which the socket has taken the first `written_bytes`.
    output: Vec<u8>,
    written_bytes: usize,
    /// Whether the socket has taken the first byte of the output ahead of it.
    is_announced: bool,
    is_readable: bool,
    is_writable: bool,
    has_hung_up: bool,
    /// Whether the first input may be an HTTP request, which turns TLS off.
    pub allows_plaintext: bool,
}

/// The buffers through which all streams of one thread read.
pub struct ReadBuffers {
    ciphertext: Box<[u8]>,
    /// What the last [`TlsStream::read`] decrypted.
    pub plaintext: Vec<u8>,
}

/// The buffers through which all streams of one thread write.
#[derive(Default)]
pub struct WriteBuffers {
    pub plaintext: Vec<u8>,
    pub ciphertext: Vec<u8>,
}

/// Why a stream ended.
#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    #[error("the other side closed the connection")]
    Closed,
    #[error("{0}")]
    Socket(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("a TLS handshake message exceeds {MAX_RETAINED_INPUT_BYTES} bytes")]
    OversizedHandshake,
    #[error("a TLS record is invalid: {0:?}")]
    InvalidRecord(AlertDescription),
}

impl From<RecordError> for StreamError {
    fn from(error: RecordError) -> Self {
        match error {
            RecordError::Closed => Self::Closed,
            RecordError::Invalid(description) => Self::InvalidRecord(description),
            RecordError::Tls(error) => Self::Tls(error),
        }
    }
}

enum Session {
    /// Until the first plaintext is encrypted.
    Handshake(Box<HandshakeSession>, Arc<SecretRecorder>),
    Established(RecordLayer),
    /// The change from one to the other failed.
    Failed,
    Plaintext,
}

enum HandshakeSession {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What to encrypt once the session has processed its input.
#[derive(Clone, Copy)]
enum Outgoing<'a> {
    Nothing,
    Plaintext(&'a [u8]),
    CloseNotify,
}

impl Default for ReadBuffers {
    fn default() -> Self {
        Self { ciphertext: vec![0; MAX_RETAINED_INPUT_BYTES + MAX_READ_BYTES].into(), plaintext: Vec::new() }
    }
}

impl TlsStream {
    /// Wraps an accepted socket.
    pub fn new_server(socket: TcpStream, config: Arc<ServerConfig>) -> Result<Self, StreamError> {
        let (mut config, recorder) = (Arc::unwrap_or_clone(config), Arc::<SecretRecorder>::default());
        config.key_log = recorder.clone();
        Ok(Self::new(socket, HandshakeSession::Server(UnbufferedServerConnection::new(config.into())?), recorder))
    }

    /// Wraps a socket that may still be connecting, and queues the ClientHello.
    pub fn new_client(
        socket: TcpStream,
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> Result<Self, StreamError> {
        let (mut config, recorder) = (Arc::unwrap_or_clone(config), Arc::<SecretRecorder>::default());
        config.key_log = recorder.clone();
        let session = HandshakeSession::Client(UnbufferedClientConnection::new(config.into(), name)?);
        let mut stream = Self::new(socket, session, recorder);
        stream.queue_outgoing(Outgoing::Nothing)?;
        Ok(stream)
    }

    fn new(socket: TcpStream, session: HandshakeSession, recorder: Arc<SecretRecorder>) -> Self {
        Self {
            socket,
            session: Session::Handshake(Box::new(session), recorder),
            retained_input: Vec::new(),
            output: Vec::new(),
            written_bytes: 0,
            is_announced: false,
            is_readable: false,
            is_writable: false,
            has_hung_up: false,
            allows_plaintext: false,
        }
    }

    /// Makes the first read begin with `input`, which was read from the socket before it was wrapped.
    pub fn restore_input(&mut self, input: Vec<u8>) {
        self.is_readable = !input.is_empty();
        self.retained_input = input;
    }

    /// Registers the socket once, for both directions: the kernel reports a writable edge only after a short write.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    /// Changes the socket's registration with a second epoll instance from `previous` to `interest`.
    pub fn set_urgent_interest(
        &self,
        registry: &Registry,
        previous: Option<Interest>,
        interest: Option<Interest>,
    ) -> io::Result<()> {
        let mut source = SourceFd(&self.socket.as_raw_fd());
        match (previous, interest) {
            (None, Some(interest)) => registry.register(&mut source, Token(0), interest),
            (_, Some(interest)) => registry.reregister(&mut source, Token(0), interest),
            (_, None) => registry.deregister(&mut source),
        }
    }

    pub fn record_event(&mut self, event: &Event) {
        self.has_hung_up |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.has_hung_up;
        self.is_writable |= event.is_writable();
    }

    /// The state of the handshake, which is available at least until the first plaintext is encrypted.
    pub fn handshake_state(&self) -> Option<&CommonState> {
        match &self.session {
            Session::Handshake(session, _) => Some(session.common_state()),
            _ => None,
        }
    }

    /// The socket, for its options.
    pub fn socket(&self) -> socket2::SockRef<'_> {
        (&self.socket).into()
    }

    /// Whether a read may return data or the end of the stream.
    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Whether the socket is connected and took everything in the last write.
    pub fn is_writable(&self) -> bool {
        self.is_writable
    }

    /// Whether the other side has closed or reset the socket. Input may remain.
    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up
    }

    pub fn output_bytes(&self) -> usize {
        self.output.len() - self.written_bytes
    }

    /// The input and output that this stream holds.
    pub fn buffered_bytes(&self) -> usize {
        self.retained_input.len() + self.output_bytes()
    }

    /// Reads at most `max_bytes` with one system call, decrypts them into `buffers.plaintext`, and returns the number
    /// of bytes read. After an error, the plaintext is what preceded it.
    pub fn read(&mut self, buffers: &mut ReadBuffers, max_bytes: usize) -> Result<usize, StreamError> {
        buffers.plaintext.clear();
        let retained_bytes = self.retained_input.len();
        let read_bytes = self.read_socket(&mut buffers.ciphertext[retained_bytes..][..max_bytes])?;
        let input = &mut buffers.ciphertext[..retained_bytes + read_bytes];
        input[..retained_bytes].copy_from_slice(&self.retained_input);
        // No TLS record starts like `GET`.
        if !input.is_empty() && std::mem::take(&mut self.allows_plaintext) && input[0] == b'G' {
            self.session = Session::Plaintext;
        }
        let result = self.session.process(input, &mut buffers.plaintext, Outgoing::Nothing, &mut self.output);
        let remainder = &input[result?..];
        if remainder.len() > MAX_RETAINED_INPUT_BYTES {
            return Err(StreamError::OversizedHandshake);
        }
        self.retained_input = remainder.to_vec();
        Ok(read_bytes)
    }

    /// Shows a client whose ClientHello is unread that this process runs, with the first byte of the answer, which is
    /// always the same. Call it at most once, before the first read.
    pub fn announce_handshake(&mut self) {
        let mut first_byte = [self.retained_input.first().copied().unwrap_or(0)];
        let has_input = !self.retained_input.is_empty() || matches!(self.socket.peek(&mut first_byte), Ok(1));
        // The next read reports a failed socket.
        self.is_announced = has_input
            && first_byte == [u8::from(rustls::ContentType::Handshake)]
            && matches!(self.socket.write(&first_byte), Ok(1));
    }

    /// Reads with one system call and drops the bytes. [`Self::read`] must not be called afterwards.
    pub fn discard_input(&mut self, buffers: &mut ReadBuffers) -> Result<usize, StreamError> {
        self.read_socket(&mut buffers.ciphertext[..MAX_READ_BYTES])
    }

    fn read_socket(&mut self, buffer: &mut [u8]) -> Result<usize, StreamError> {
        match self.socket.read(buffer) {
            Ok(0) => Err(StreamError::Closed),
            Ok(read_bytes) => {
                // A short read empties the socket, and later input raises a new edge, so no second read has to find
                // EAGAIN. A hang-up raises no further edge.
                self.is_readable = read_bytes == buffer.len() || self.has_hung_up;
                Ok(read_bytes)
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_readable = false;
                Ok(0)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Encrypts `plaintext` and appends it to the output. The handshake must be complete, and no call may have failed.
    pub fn encrypt(&mut self, plaintext: &[u8]) -> Result<(), StreamError> {
        self.queue_outgoing(Outgoing::Plaintext(plaintext))?;
        // After it has encrypted, rustls holds no record of its own. Retained input may be part of a handshake message.
        if self.handshake_state().is_some()
            && !plaintext.is_empty()
            && self.retained_input.is_empty()
            && let Session::Handshake(session, recorder) = std::mem::replace(&mut self.session, Session::Failed)
        {
            self.session = Session::Established(session.into_record_layer(&recorder)?);
        }
        Ok(())
    }

    /// Does the same as [`Self::encrypt`] and [`Self::flush`], but in the shared `buffer` if no output is waiting.
    pub fn write(&mut self, plaintext: &[u8], buffer: &mut Vec<u8>) -> Result<bool, StreamError> {
        if !self.output.is_empty() {
            return self.encrypt(plaintext).and_then(|()| self.flush());
        }
        buffer.clear();
        std::mem::swap(&mut self.output, buffer);
        let result = self.encrypt(plaintext).and_then(|()| self.write_socket());
        *buffer = std::mem::take(&mut self.output);
        self.output.extend_from_slice(&buffer[std::mem::take(&mut self.written_bytes)..]);
        result
    }

    /// Appends the close_notify alert to the output.
    pub fn queue_close_notify(&mut self) -> Result<(), StreamError> {
        self.queue_outgoing(Outgoing::CloseNotify)
    }

    fn queue_outgoing(&mut self, outgoing: Outgoing<'_>) -> Result<(), StreamError> {
        // rustls keeps offsets into an incomplete handshake message, such as a KeyUpdate, and panics if a call does not
        // present that input again.
        let consumed_bytes =
            self.session.process(&mut self.retained_input, &mut Vec::new(), outgoing, &mut self.output)?;
        debug_assert_eq!(consumed_bytes, 0, "read leaves no complete record in retained_input");
        Ok(())
    }

    /// Writes the output with at most one system call, and returns whether it made one.
    pub fn flush(&mut self) -> Result<bool, StreamError> {
        let has_written = self.write_socket()?;
        if self.output_bytes() == 0 {
            (self.output, self.written_bytes) = (Vec::new(), 0);
        } else if self.written_bytes >= self.output_bytes() {
            self.output.drain(..std::mem::take(&mut self.written_bytes));
        }
        Ok(has_written)
    }

    fn write_socket(&mut self) -> Result<bool, StreamError> {
        if self.output.is_empty() || !self.is_writable {
            return Ok(false);
        }
        self.written_bytes += usize::from(std::mem::take(&mut self.is_announced));
        match self.socket.write(&self.output[self.written_bytes..]) {
            Ok(written_bytes) => {
                self.written_bytes += written_bytes;
                self.is_writable = self.output_bytes() == 0;
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }

    /// Sends FIN after the bytes that the socket has taken.
    pub fn shut_down_writing(&self) -> io::Result<()> {
        self.socket.shutdown(Shutdown::Write)
    }
}

impl Session {
    /// Decrypts the complete records of `input` into `plaintext`, then appends the session's own records and `outgoing`
    /// to `output`. Returns the number of input bytes consumed. After a TLS error, `output` ends with its alert.
    fn process(
        &mut self,
        input: &mut [u8],
        plaintext: &mut Vec<u8>,
        outgoing: Outgoing<'_>,
        output: &mut Vec<u8>,
    ) -> Result<usize, StreamError> {
        match (self, outgoing) {
            (Self::Handshake(session, _), _) => session.process(input, plaintext, outgoing, output),
            (Self::Established(records), Outgoing::Nothing) => records.decrypt(input, plaintext).map_err(|error| {
                if let RecordError::Invalid(description) = error {
                    records.encrypt_alert(description, output);
                }
                error.into()
            }),
            (Self::Established(records), Outgoing::Plaintext(bytes)) => {
                Ok(records.encrypt(bytes, output).map(|()| 0)?)
            }
            (Self::Established(records), Outgoing::CloseNotify) => {
                records.encrypt_alert(AlertDescription::CloseNotify, output);
                Ok(0)
            }
            (Self::Failed, _) => Err(StreamError::Closed),
            (Self::Plaintext, _) => {
                plaintext.extend_from_slice(input);
                if let Outgoing::Plaintext(bytes) = outgoing {
                    output.extend_from_slice(bytes);
                }
                Ok(input.len())
            }
        }
    }
}

impl HandshakeSession {
    fn into_record_layer(self, recorder: &SecretRecorder) -> Result<RecordLayer, rustls::Error> {
        let [client, server] = recorder.take_secrets().ok_or(rustls::Error::HandshakeNotComplete)?;
        Ok(match self {
            Self::Client(session) => RecordLayer::new(session.dangerous_into_kernel_connection()?.0, [client, server]),
            Self::Server(session) => RecordLayer::new(session.dangerous_into_kernel_connection()?.0, [server, client]),
        })
    }

    fn common_state(&self) -> &CommonState {
        match self {
            Self::Client(connection) => connection,
            Self::Server(connection) => connection,
        }
    }

    /// See [`Session::process`].
    fn process(
        &mut self,
        input: &mut [u8],
        plaintext: &mut Vec<u8>,
        outgoing: Outgoing<'_>,
        output: &mut Vec<u8>,
    ) -> Result<usize, StreamError> {
        let mut consumed_bytes = 0;
        let mut first_error = None;
        loop {
            let input = &mut input[consumed_bytes..];
            let (discarded_bytes, result) = match self {
                Self::Client(session) => handle_status(session.process_tls_records(input), plaintext, outgoing, output),
                Self::Server(session) => handle_status(session.process_tls_records(input), plaintext, outgoing, output),
            };
            match result {
                Ok(true) => return Ok(consumed_bytes + discarded_bytes),
                Ok(false) => consumed_bytes += discarded_bytes,
                Err(error) => first_error = first_error.or(Some(error)),
            }
            // While records are queued, rustls returns them without looking at the input.
            if let Some(error) = first_error.take_if(|_| !self.common_state().wants_write()) {
                return Err(error);
            }
        }
    }
}

/// Performs the step that `status` asks for. Returns the input bytes to discard, and whether that was the last step.
fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    plaintext: &mut Vec<u8>,
    outgoing: Outgoing<'_>,
    output: &mut Vec<u8>,
) -> (usize, Result<bool, StreamError>) {
    let mut discarded_bytes = status.discard;
    let result = status.state.map_err(StreamError::Tls).and_then(|state| {
        match (state, outgoing) {
            (ConnectionState::ReadTraffic(mut traffic), _) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    discarded_bytes += record.discard;
                    plaintext.extend_from_slice(record.payload);
                }
            }
            (ConnectionState::EncodeTlsData(mut record), _) => append_records(output, 0, |buffer| {
                record.encode(buffer).map_err(|error| match error {
                    EncodeError::InsufficientSize(size) => EncryptError::InsufficientSize(size),
                    EncodeError::AlreadyEncoded => unreachable!("append_records stops at the first success"),
                })
            })?,
            (ConnectionState::TransmitTlsData(transmission), _) => transmission.done(),
            (ConnectionState::WriteTraffic(mut traffic), Outgoing::Plaintext(bytes)) => {
                let overhead_bytes = bytes.len().div_ceil(MAX_RECORD_PLAINTEXT_BYTES) * RECORD_OVERHEAD_BYTES;
                append_records(output, bytes.len() + overhead_bytes, |buffer| traffic.encrypt(bytes, buffer))?;
                return Ok(true);
            }
            (ConnectionState::WriteTraffic(mut traffic), Outgoing::CloseNotify) => {
                append_records(output, RECORD_OVERHEAD_BYTES + 2, |buffer| traffic.queue_close_notify(buffer))?;
                return Ok(true);
            }
            (ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake, Outgoing::Nothing) => {
                return Ok(true);
            }
            (ConnectionState::PeerClosed | ConnectionState::Closed, _) => return Err(StreamError::Closed),
            _ => return Err(rustls::Error::HandshakeNotComplete.into()),
        }
        Ok(false)
    });
    (discarded_bytes, result)
}

/// Lets `encode` append to `output`, with room for `expected_bytes` or else for the size that it asks for.
fn append_records(
    output: &mut Vec<u8>,
    mut expected_bytes: usize,
    mut encode: impl FnMut(&mut [u8]) -> Result<usize, EncryptError>,
) -> Result<(), rustls::Error> {
    let start = output.len();
    loop {
        output.resize(start + expected_bytes, 0);
        let result = encode(&mut output[start..]);
        output.truncate(start + result.as_ref().map_or(0, |&written_bytes| written_bytes));
        match result {
            Ok(_) => return Ok(()),
            Err(EncryptError::InsufficientSize(size)) => expected_bytes = size.required_size,
            Err(EncryptError::EncryptExhausted) => return Err(rustls::Error::EncryptError),
        }
    }
}

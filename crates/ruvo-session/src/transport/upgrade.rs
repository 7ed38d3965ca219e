//! The WebSocket upgrade, whose request shares a packet with the end of the TLS handshake and with the first frame.
//!
//! RFC 6455 makes a client wait for the response, because an HTTP proxy might misread the frames. This connection's TLS
//! ends at a relay node, and every release of that accepts frames behind the request.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ruvo_protocol::WEBSOCKET_PATH;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::error::ProtocolError;
use tokio_tungstenite::tungstenite::handshake::client::{Response, generate_request};
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::handshake::machine::TryParse;
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::http::header::SEC_WEBSOCKET_ACCEPT;
use tokio_tungstenite::tungstenite::{Error, Result};

use super::Socket;

/// The size of the status line and headers.
const MAX_RESPONSE_BYTES: usize = 8 << 10;

/// The bytes of a WebSocket. It writes nothing before its first read or flush, and its first reads remove the response.
#[derive(Debug)]
pub struct UpgradeStream {
    tls: TlsStream<Socket>,
    /// Until it is complete.
    response: Option<Box<PartialResponse>>,
}

#[derive(Debug)]
struct PartialResponse {
    expected_accept_key: String,
    input: Vec<u8>,
}

impl UpgradeStream {
    /// Queues the request for the WebSocket of `endpoint`, which is `host:port`.
    pub(super) async fn start(mut tls: TlsStream<Socket>, endpoint: &str) -> Result<Self> {
        let (request, key) = generate_request(format!("wss://{endpoint}{WEBSOCKET_PATH}").into_client_request()?)?;
        tls.write_all(&request).await?;
        let response = PartialResponse { expected_accept_key: derive_accept_key(key.as_bytes()), input: Vec::new() };
        Ok(Self { tls, response: Some(Box::new(response)) })
    }

    /// Whether the TLS handshake has resumed an earlier session.
    pub fn is_resumed(&self) -> bool {
        self.tls.get_ref().1.handshake_kind() == Some(rustls::HandshakeKind::Resumed)
    }

    pub(super) fn socket(&self) -> &Socket {
        self.tls.get_ref().0
    }

    /// Reads until the node has accepted the upgrade.
    pub(super) fn poll_response(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        while let Some(response) = &mut self.response {
            self.tls.get_mut().0.uncork();
            let input = ready!(Pin::new(&mut self.tls).poll_fill_buf(context))?;
            let (consumed_bytes, is_complete) = response.add_input(input)?;
            Pin::new(&mut self.tls).consume(consumed_bytes);
            self.response.take_if(|_| is_complete);
        }
        Poll::Ready(Ok(()))
    }
}

impl PartialResponse {
    /// Returns how many bytes of `input` belong to the response, and whether they complete it. An empty one is the end of the stream.
    fn add_input(&mut self, input: &[u8]) -> Result<(usize, bool)> {
        let retained_bytes = self.input.len();
        self.input.extend_from_slice(&input[..input.len().min(MAX_RESPONSE_BYTES - retained_bytes)]);
        let Some((response_bytes, response)) = Response::try_parse(&self.input)? else {
            return match self.input.len() {
                MAX_RESPONSE_BYTES => {
                    Err(io::Error::other(format!("the response exceeds {MAX_RESPONSE_BYTES} bytes")))?
                }
                _ if input.is_empty() => Err(Error::Io(io::ErrorKind::UnexpectedEof.into())),
                _ => Ok((input.len(), false)),
            };
        };
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Err(Error::Http(Box::new(response)));
        }
        if response.headers().get(SEC_WEBSOCKET_ACCEPT).is_none_or(|key| *key != self.expected_accept_key) {
            return Err(ProtocolError::SecWebSocketAcceptKeyMismatch.into());
        }
        Ok((response_bytes - retained_bytes, true))
    }
}

impl AsyncRead for UpgradeStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_response(context)).map_err(|error| match error {
            Error::Io(error) => error,
            error => io::Error::other(format!("the WebSocket upgrade failed: {error}")),
        })?;
        Pin::new(&mut self.tls).poll_read(context, buffer)
    }
}

impl AsyncWrite for UpgradeStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tls).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tls.get_mut().0.uncork();
        Pin::new(&mut self.tls).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.tls).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESPONSE: &str = "HTTP/1.1 101 Switching Protocols\r\nSec-WebSocket-Accept: key\r\n\r\n";

    fn build_partial_response() -> PartialResponse {
        PartialResponse { expected_accept_key: "key".to_owned(), input: Vec::new() }
    }

    #[test]
    fn response_ends_before_the_first_frame_wherever_it_is_split() {
        let input = [RESPONSE.as_bytes(), &[0x82; 2 * MAX_RESPONSE_BYTES]].concat();
        for index in 1..RESPONSE.len() {
            let mut response = build_partial_response();
            assert_eq!(response.add_input(&input[..index]).unwrap(), (index, false));
            assert_eq!(response.add_input(&input[index..]).unwrap(), (RESPONSE.len() - index, true));
        }
    }

    #[test]
    fn invalid_response_is_an_error_that_names_the_cause() {
        for (input, expected_cause) in [
            (RESPONSE.replace("101 Switching Protocols", "404 Not Found"), "404"),
            (RESPONSE.replace("key", "other"), "Key mismatch"),
            (RESPONSE.replace("key", &"k".repeat(MAX_RESPONSE_BYTES)), "exceeds 8192 bytes"),
            (String::new(), "end of file"),
        ] {
            let error = build_partial_response().add_input(input.as_bytes()).unwrap_err().to_string();
            assert!(error.contains(expected_cause), "{error}");
        }
    }
}

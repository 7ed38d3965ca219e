//! The driver's open connection and timer on tokio.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use tokio::time::Sleep;
use tokio_tungstenite::tungstenite::Message;

use super::connector::describe_websocket_error;
use super::{Connection, Input, Socket};

/// How long [`OpenLink::close`] waits for the relay.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct OpenLink {
    connection: Box<Connection>,
    must_flush: bool,
}

impl OpenLink {
    pub fn new(connection: Connection) -> Self {
        Self { connection: Box::new(connection), must_flush: false }
    }

    /// Appends to tungstenite's write buffer, which the session's send window and timeouts bound.
    pub fn queue_frame(&mut self, frame: Bytes) -> Result<(), String> {
        self.must_flush = true;
        self.connection.start_send_unpin(Message::Binary(frame)).map_err(|error| error.to_string())
    }

    pub fn discard_output_on_drop(&self) {
        self.socket().discard_output_on_drop();
    }

    /// Writes and reads until there is input or the connection fails.
    pub(super) fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<Input, String>> {
        loop {
            // A failed write is not reported, because the relay's last frame may name the cause. The read that follows that
            // frame fails too.
            self.must_flush = self.must_flush && self.connection.poll_flush_unpin(context).is_pending();
            let old_bytes = self.socket().received_bytes();
            let Poll::Ready(message) = self.connection.poll_next_unpin(context) else {
                let has_input = self.socket().received_bytes() > old_bytes;
                return if has_input { Poll::Ready(Ok(Input::Bytes)) } else { Poll::Pending };
            };
            return Poll::Ready(match message {
                Some(Ok(Message::Binary(frame))) => Ok(Input::Frame(frame)),
                // The relay is receiving a frame.
                Some(Ok(Message::Pong(_))) => Ok(Input::Bytes),
                None | Some(Ok(Message::Close(_))) => Err("the relay closed the connection".to_owned()),
                Some(Ok(_)) => continue,
                Some(Err(error)) => Err(describe_websocket_error(&error)),
            });
        }
    }

    /// Dropping a socket with unread data resets it, and the relay could then lose the last output.
    pub async fn close(mut self) {
        let closing = async {
            SinkExt::close(&mut *self.connection).await.ok()?;
            while self.connection.next().await?.is_ok() {}
            Some(())
        };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, closing).await;
    }

    fn socket(&self) -> &Socket {
        self.connection.get_ref().socket()
    }
}

pub struct Timer(Pin<Box<Sleep>>);

impl Timer {
    pub fn start(deadline: Instant) -> Self {
        Self(Box::pin(tokio::time::sleep_until(deadline.into())))
    }

    pub fn deadline(&self) -> Instant {
        self.0.deadline().into_std()
    }

    pub fn reset(&mut self, deadline: Instant) {
        self.0.as_mut().reset(deadline.into());
    }

    pub fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.0.as_mut().poll(context)
    }
}

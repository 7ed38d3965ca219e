//! Executes a session's actions and feeds it frames and timeouts.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{SinkExt, StreamExt};
use tokio::time::Sleep;
use tokio_tungstenite::tungstenite::Message;

use super::{Connection, Connector, TransportError};
use crate::{Action, Event, Session};

/// How long [`Driver::close`] waits for the relay.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A session with its connection. It makes progress only while the caller polls it.
pub struct Driver {
    session: Session,
    connector: Connector,
    link: Link,
    /// Never later than the session's timeout, but possibly earlier: moving it later would cost more than a wake-up.
    timer: Option<Pin<Box<Sleep>>>,
}

enum Link {
    Closed,
    Connecting(BoxFuture<'static, Result<Connection, TransportError>>),
    Open { connection: Box<Connection>, must_flush: bool },
}

impl Driver {
    /// Takes a session that is offline or about to connect. Call [`Session::connect`] before or after.
    pub fn new(session: Session, connector: Connector) -> Self {
        Self { session, connector, link: Link::Closed, timer: None }
    }

    /// The session.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// The session. A change takes effect when the driver is polled next.
    pub fn session_mut(&mut self) -> &mut Session {
        &mut self.session
    }

    /// Runs the session until its next event, which never comes while it is offline or stopped. Cancel-safe.
    pub async fn next_event(&mut self) -> Event {
        poll_fn(|context| self.poll_event(context)).await
    }

    /// The polling form of [`Self::next_event`].
    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        loop {
            // Events come first, so that the caller's reactions to one frame share the next frame.
            if let Some(event) = self.session.poll_event() {
                return Poll::Ready(event);
            }
            self.execute_actions();
            if let Some(event) = self.session.poll_event() {
                return Poll::Ready(event);
            }
            // Frames come before timeouts, so that a caller that was busy does not blame the relay.
            match self.link.poll_frame(context) {
                Poll::Ready(Ok(frame)) => self.session.handle_frame(frame, Instant::now()),
                Poll::Ready(Err(cause)) => self.handle_link_failure(cause),
                Poll::Pending => {
                    ready!(self.poll_timer(context));
                    self.session.handle_timeout(Instant::now());
                }
            }
        }
    }

    /// Transmits what is due, including a delayed acknowledgement, closes the connection and takes the session offline.
    /// Frames that arrive meanwhile are discarded; the next connection repeats their content.
    pub async fn close(&mut self) {
        if self.session.is_established() {
            self.session.flush_ack(Instant::now());
            self.execute_actions();
        }
        let was_established = self.session.is_established();
        self.session.disconnect();
        let link = std::mem::replace(&mut self.link, Link::Closed);
        if was_established && let Link::Open { mut connection, .. } = link {
            // Dropping a socket with unread data resets it, and the relay could then lose the acknowledgement.
            let closing = async {
                SinkExt::close(&mut *connection).await.ok()?;
                while connection.next().await?.is_ok() {}
                Some(())
            };
            let _ = tokio::time::timeout(CLOSE_TIMEOUT, closing).await;
        }
    }

    fn execute_actions(&mut self) {
        let now = Instant::now();
        while let Some(action) = self.session.poll_action(now) {
            match action {
                Action::Connect(address) => {
                    let connector = self.connector.clone();
                    self.link = Link::Connecting(Box::pin(async move { connector.connect(&address).await }));
                }
                Action::Transmit(frame) => {
                    if let Err(cause) = self.link.queue_frame(frame) {
                        self.handle_link_failure(cause);
                    }
                }
                Action::Close => self.link = Link::Closed,
            }
        }
    }

    fn handle_link_failure(&mut self, cause: String) {
        self.link = Link::Closed;
        self.session.handle_connection_lost(cause, Instant::now());
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(deadline) = self.session.poll_timeout().map(tokio::time::Instant::from_std) else {
            return Poll::Pending;
        };
        let timer = self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
        if deadline < timer.deadline() {
            timer.as_mut().reset(deadline);
        }
        ready!(timer.as_mut().poll(context));
        self.timer = None;
        Poll::Ready(())
    }
}

impl Link {
    /// Appends to tungstenite's write buffer, which the session's send window and timeouts bound.
    fn queue_frame(&mut self, frame: Bytes) -> Result<(), String> {
        let Self::Open { connection, must_flush } = self else { return Err("the connection is not open".to_owned()) };
        *must_flush = true;
        connection.start_send_unpin(Message::Binary(frame)).map_err(|error| error.to_string())
    }

    /// Connects, writes and reads until a frame arrives or the connection fails.
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, String>> {
        loop {
            match self {
                Self::Closed => return Poll::Pending,
                Self::Connecting(future) => {
                    let connection = ready!(future.as_mut().poll(context)).map_err(|error| error.to_string())?;
                    *self = Self::Open { connection: Box::new(connection), must_flush: false };
                }
                Self::Open { connection, must_flush } => {
                    // A failed write is not reported, because the relay's last frame may name the cause. The read that
                    // follows that frame fails too.
                    *must_flush = *must_flush && connection.poll_flush_unpin(context).is_pending();
                    match ready!(connection.poll_next_unpin(context)) {
                        Some(Ok(Message::Binary(frame))) => return Poll::Ready(Ok(frame)),
                        None | Some(Ok(Message::Close(_))) => {
                            return Poll::Ready(Err("the relay closed the connection".to_owned()));
                        }
                        Some(Ok(_)) => {}
                        Some(Err(error)) => return Poll::Ready(Err(error.to_string())),
                    }
                }
            }
        }
    }
}

//! Executes a session's actions and feeds it frames and timeouts.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use web_time::Instant;

use super::{Connection, Connector, Input, OpenLink, QueueNotice, Timer, TransportError};
use crate::{Action, Event, Session};

/// With the timeouts that double, the first attempt thus gets 7 times `connect_timeout`.
const MAX_LATE_ATTEMPT_COUNT: usize = 2;

/// The connections and the timer of one session. It borrows the session only during a call, so the session may be behind
/// a mutex. A change to the session takes effect when the driver is polled next.
pub struct Driver {
    connector: Connector,
    link: Link,
    standby_link: Link,
    /// The attempts that the session has timed out since the last connection, with their addresses, oldest first. On a slow
    /// link or at a busy node, one of them completes before its successor.
    late_attempts: Vec<(String, Attempt)>,
    /// Never later than the session's timeout, but possibly earlier: moving it later would cost more than a wake-up.
    timer: Option<Timer>,
}

type Attempt = BoxFuture<'static, Result<Connection, TransportError>>;

enum Link {
    Closed,
    Connecting {
        address: String,
        attempt: Attempt,
        queue_notice: QueueNotice,
        /// The latest one. Its failure is not reported.
        parallel_attempt: Option<Attempt>,
    },
    Open(OpenLink),
}

impl Driver {
    /// Creates a driver without a connection. Call [`Session::connect`] to start one.
    pub fn new(connector: Connector) -> Self {
        Self { connector, link: Link::Closed, standby_link: Link::Closed, late_attempts: Vec::new(), timer: None }
    }

    /// Runs the session until its next event, which never comes while it is offline or stopped. Cancel-safe.
    pub async fn next_event(&mut self, session: &mut Session) -> Event {
        poll_fn(|context| self.poll_event(session, context)).await
    }

    /// The polling form of [`Self::next_event`].
    pub fn poll_event(&mut self, session: &mut Session, context: &mut Context<'_>) -> Poll<Event> {
        loop {
            // Events come first, so that the caller's reactions to one frame share the next frame.
            if let Some(event) = session.poll_event() {
                return Poll::Ready(event);
            }
            self.execute_actions(session);
            if let Some(event) = session.poll_event() {
                return Poll::Ready(event);
            }
            self.poll_late_attempts(session, context);
            // Frames come before timeouts, so that a caller that was busy does not blame the relay.
            match self.link.poll_input(context) {
                Poll::Ready(Ok(Input::Frame(frame))) => {
                    // The frame may ask for a backoff, which no late attempt may cut short.
                    self.late_attempts.clear();
                    session.handle_frame(frame, Instant::now());
                }
                Poll::Ready(Ok(Input::Bytes)) => session.handle_partial_input(Instant::now()),
                Poll::Ready(Ok(Input::HandshakeQueued)) => session.handle_queued_handshake(Instant::now()),
                Poll::Ready(Ok(Input::Opened)) => {
                    // The session may now log in, which a late attempt must not repeat.
                    self.late_attempts.clear();
                    session.handle_connection_opened(Instant::now());
                }
                Poll::Ready(Err(cause)) => self.handle_link_failure(session, cause),
                Poll::Pending => match self.standby_link.poll_input(context) {
                    Poll::Ready(Ok(Input::Frame(frame))) => session.handle_standby_frame(frame, Instant::now()),
                    Poll::Ready(Ok(Input::Bytes | Input::HandshakeQueued | Input::Opened)) => {}
                    Poll::Ready(Err(_)) => self.handle_standby_failure(session),
                    Poll::Pending => {
                        ready!(self.poll_timer(session, context));
                        session.handle_timeout(Instant::now());
                    }
                },
            }
        }
    }

    /// Transmits what is due, including a delayed acknowledgement, closes the connection and takes the session offline.
    /// Frames that arrive meanwhile are discarded; the next connection repeats their content.
    pub fn close(&mut self, session: &mut Session) -> impl Future<Output = ()> + Send + use<> {
        if session.is_established() {
            session.flush_ack(Instant::now());
            self.execute_actions(session);
        }
        let was_established = session.is_established();
        if session.has_transmitted_request() {
            self.link.discard_output_on_drop();
        }
        session.disconnect();
        self.standby_link = Link::Closed;
        self.late_attempts.clear();
        let link = std::mem::replace(&mut self.link, Link::Closed);
        async move {
            if was_established && let Link::Open(link) = link {
                link.close().await;
            }
        }
    }

    fn execute_actions(&mut self, session: &mut Session) {
        let now = Instant::now();
        while let Some(action) = session.poll_action(now) {
            match action {
                Action::Connect(address) => self.link = Link::open(self.connector.clone(), address),
                Action::Transmit(frame) => {
                    if let Err(cause) = self.link.queue_frame(frame) {
                        self.handle_link_failure(session, cause);
                    }
                }
                Action::Close => match std::mem::replace(&mut self.link, Link::Closed) {
                    Link::Connecting { address, attempt, .. } => {
                        self.late_attempts.push((address, attempt));
                        self.late_attempts.drain(..self.late_attempts.len().saturating_sub(MAX_LATE_ATTEMPT_COUNT));
                    }
                    link => link.discard_output_on_drop(),
                },
                Action::ConnectStandby(address) => self.standby_link = Link::open(self.connector.clone(), address),
                Action::TransmitStandby(frame) => {
                    if self.standby_link.queue_frame(frame).is_err() {
                        self.handle_standby_failure(session);
                    }
                }
                Action::CloseStandby => self.standby_link = Link::Closed,
                Action::PromoteStandby => self.link = std::mem::replace(&mut self.standby_link, Link::Closed),
                Action::SwapConnections => std::mem::swap(&mut self.link, &mut self.standby_link),
            }
        }
        if let Some(address) = session.take_parallel_attempt()
            && let Link::Connecting { parallel_attempt, .. } = &mut self.link
        {
            *parallel_attempt = Some(start_attempt(self.connector.clone(), address.to_owned(), QueueNotice::default()));
        }
    }

    /// Makes the first late attempt that succeeds the primary link.
    fn poll_late_attempts(&mut self, session: &mut Session, context: &mut Context<'_>) {
        if !session.is_connecting() || matches!(self.link, Link::Open(_)) {
            self.late_attempts.clear();
        }
        let mut connected = None;
        self.late_attempts.retain_mut(|(address, attempt)| {
            let Poll::Ready(result) = attempt.as_mut().poll(context) else { return true };
            connected = result.ok().map(|connection| (std::mem::take(address), connection)).or(connected.take());
            false
        });
        if let Some((address, connection)) = connected {
            self.late_attempts.clear();
            self.link = Link::Open(OpenLink::new(connection));
            session.handle_late_connection(address, Instant::now());
            session.handle_connection_opened(Instant::now());
            self.execute_actions(session);
        }
    }

    fn handle_link_failure(&mut self, session: &mut Session, cause: String) {
        self.link = Link::Closed;
        session.handle_connection_lost(cause, Instant::now());
    }

    fn handle_standby_failure(&mut self, session: &mut Session) {
        self.standby_link = Link::Closed;
        session.handle_standby_lost(Instant::now());
    }

    fn poll_timer(&mut self, session: &Session, context: &mut Context<'_>) -> Poll<()> {
        let Some(deadline) = session.poll_timeout() else {
            return Poll::Pending;
        };
        let timer = self.timer.get_or_insert_with(|| Timer::start(deadline));
        if deadline < timer.deadline() {
            timer.reset(deadline);
        }
        ready!(timer.poll_expiry(context));
        self.timer = None;
        Poll::Ready(())
    }
}

impl Link {
    fn open(connector: Connector, address: String) -> Self {
        let queue_notice = QueueNotice::default();
        let attempt = start_attempt(connector, address.clone(), queue_notice.clone());
        Self::Connecting { address, attempt, queue_notice, parallel_attempt: None }
    }

    fn queue_frame(&mut self, frame: Bytes) -> Result<(), String> {
        let Self::Open(link) = self else { return Err("the connection is not open".to_owned()) };
        link.queue_frame(frame)
    }

    /// Keeps a request that the session has abandoned from reaching the relay once the network returns.
    fn discard_output_on_drop(&self) {
        if let Self::Open(link) = self {
            link.discard_output_on_drop();
        }
    }

    /// Connects, writes and reads until there is input or the connection fails.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<Input, String>> {
        match self {
            Self::Closed => Poll::Pending,
            Self::Connecting { attempt, queue_notice, parallel_attempt, .. } => {
                let connection = match parallel_attempt.as_mut().map(|attempt| attempt.as_mut().poll(context)) {
                    Some(Poll::Ready(Ok(connection))) => connection,
                    parallel_result => {
                        parallel_attempt.take_if(|_| parallel_result.is_some_and(|result| result.is_ready()));
                        match attempt.as_mut().poll(context) {
                            Poll::Pending if queue_notice.take() => return Poll::Ready(Ok(Input::HandshakeQueued)),
                            result => ready!(result).map_err(|error| error.to_string())?,
                        }
                    }
                };
                *self = Self::Open(OpenLink::new(connection));
                Poll::Ready(Ok(Input::Opened))
            }
            Self::Open(link) => link.poll_input(context),
        }
    }
}

fn start_attempt(connector: Connector, address: String, notice: QueueNotice) -> Attempt {
    Box::pin(async move { connector.connect_with_notice(&address, notice).await })
}

//! A request on a connection of its own, for a device that does not belong to an account yet.

use std::future::poll_fn;
use std::task::Poll;

use ruvo_protocol::ClientConfig;
use ruvo_protocol::wire::{self, request, response};
use ruvo_session::transport::Connector;
use ruvo_session::{Credentials, DisconnectReason, Event as SessionEvent, Session};
use tokio::sync::oneshot;
use web_time::Instant;

use super::Deadline;
use super::runtime::{self, NetworkTask};
use crate::device::build_session_config;
use crate::{Result, TimeoutCause};

/// The relay's answer, and its wall clock in Unix milliseconds.
pub struct SingleResponse {
    pub result: Result<Option<response::Kind>, wire::Error>,
    pub relay_time_ms: u64,
    /// That of the account's shard, or `None` without a login.
    pub epoch: Option<u64>,
    /// Whether a login has shown that the relay has group logs.
    pub has_group_logs: bool,
}

/// Connects, makes one request and disconnects. Dropping the future abandons the request.
pub async fn run_single_request(
    config: &ClientConfig,
    credentials: Option<Credentials>,
    kind: request::Kind,
    deadline: &Deadline,
) -> Result<SingleResponse> {
    let (session_config, now, seed) = (build_session_config(config), Instant::now(), rand::random());
    let mut session = match credentials {
        Some(credentials) => Session::new(session_config, credentials, now, seed),
        None => Session::without_login(session_config, now, seed),
    };
    session.send_request(kind);
    session.connect(now);
    let mut transport = runtime::create_transport(Connector::new(config)?);
    let deadline = deadline.clone();
    let (mut caller, _caller_guard) = oneshot::channel::<()>();
    let task = NetworkTask::spawn(async move {
        let (mut disconnect_reason, mut epoch, mut has_group_logs) = (None, None, false);
        while !deadline.has_passed() && !caller.is_closed() {
            // The transport transmits whenever it is polled.
            let next_event = poll_fn(|context| {
                if deadline.has_passed() || caller.poll_closed(context).is_ready() {
                    Poll::Ready(None)
                } else {
                    transport.poll_event(&mut session, context).map(Some)
                }
            });
            let Some(Some(event)) = runtime::await_in_task(deadline.compute_sleep_time(), next_event).await else {
                continue;
            };
            match event {
                SessionEvent::Response { result, .. } => {
                    let relay_time_ms = session.estimate_relay_time_ms(Instant::now()).unwrap_or(0);
                    transport.close(&mut session).await;
                    return Ok(SingleResponse { result, relay_time_ms, epoch, has_group_logs });
                }
                SessionEvent::LoggedIn(welcome) => {
                    (epoch, has_group_logs) = (Some(welcome.epoch), welcome.group_sequence.is_some())
                }
                SessionEvent::Stopped(reason) => return Err(reason.into()),
                SessionEvent::Disconnected(reason) if reason != DisconnectReason::Redirected => {
                    disconnect_reason = Some(reason)
                }
                _ => {}
            }
        }
        let disconnection = disconnect_reason.filter(|_| !session.is_established()).map(TimeoutCause::Disconnected);
        let deferral = session.find_request_refusal().cloned().map(TimeoutCause::RequestDeferred);
        Err(deadline.build_error(disconnection.or(deferral)))
    })?;
    task.join().await?
}

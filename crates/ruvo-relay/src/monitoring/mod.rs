//! The monitoring listener: `/metrics`, `/healthz` and `/readyz` over plain HTTP, on a thread of its own.

mod metrics;
mod stage_metrics;
pub(crate) mod usage;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::timeout;

pub(crate) use self::metrics::Durations;
use crate::admin::RelayStatus;
use crate::disk_watchdog::DiskWatchdog;
use crate::event_loop::ControlMessage;
use crate::threads::spawn_async_thread;
use crate::transport::WakingSender;

/// The connections that are served at a time. Further ones are closed at once.
const MAX_CONNECTION_COUNT: usize = 64;
/// A WAL append, or an interval between two rounds, of this length is logged. The histograms do not show when one occurred.
pub(crate) const MIN_LOGGED_DELAY: Duration = Duration::from_millis(300);
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The time for a connection's one request and its response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// An event loop that does not answer within this time is unhealthy.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

struct MonitoringServer {
    control_sender: WakingSender<ControlMessage>,
    durations: Durations,
    disk_watchdog: DiskWatchdog,
}

/// Serves `listener` until the process ends.
pub(crate) fn spawn_monitoring_server(
    listener: std::net::TcpListener,
    control_sender: WakingSender<ControlMessage>,
    durations: Durations,
    disk_watchdog: DiskWatchdog,
) -> io::Result<()> {
    let runtime = spawn_async_thread("monitoring")?;
    let _guard = runtime.enter();
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let server = Arc::new(MonitoringServer { control_sender, durations, disk_watchdog });
    runtime.spawn(async move {
        loop {
            match listener.accept().await {
                Ok(_) if Arc::strong_count(&server) > MAX_CONNECTION_COUNT => {}
                Ok((socket, _)) => drop(tokio::spawn(timeout(CONNECTION_TIMEOUT, server.clone().serve(socket)))),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    });
    Ok(())
}

impl MonitoringServer {
    async fn serve(self: Arc<Self>, socket: TcpStream) -> hyper::Result<()> {
        let service = service_fn(|request: hyper::Request<_>| {
            let (server, path) = (self.clone(), request.uri().path().to_owned());
            async move { Ok::<_, Infallible>(server.build_response(&path).await) }
        });
        let mut builder = http1::Builder::new();
        builder.keep_alive(false).half_close(true).max_buf_size(MAX_REQUEST_BYTES);
        builder.serve_connection(TokioIo::new(socket), service).await
    }

    async fn build_response(&self, path: &str) -> Response<Full<Bytes>> {
        if !matches!(path, "/metrics" | "/healthz" | "/readyz") {
            return build_text_response(StatusCode::NOT_FOUND, "the paths are /metrics, /healthz and /readyz");
        }
        if path != "/healthz" {
            let disk_watchdog = self.disk_watchdog.clone();
            tokio::task::spawn_blocking(move || disk_watchdog.probe_disk()).await.expect("a probe does not panic");
        }
        let Some(status) = self.request_status().await else {
            let message = format!("the event loop did not answer within {STATUS_TIMEOUT:?}");
            return build_text_response(StatusCode::SERVICE_UNAVAILABLE, &message);
        };
        if path == "/metrics" {
            let mut response = Response::new(metrics::encode_metrics(&status, &self.durations).into());
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(OPENMETRICS_CONTENT_TYPE));
            return response;
        }
        match status.describe_unreadiness().filter(|_| path == "/readyz" || status.is_shutting_down) {
            Some(reason) => build_text_response(StatusCode::SERVICE_UNAVAILABLE, &reason),
            None => build_text_response(StatusCode::OK, "ok"),
        }
    }

    async fn request_status(&self) -> Option<RelayStatus> {
        let (sender, receiver) = oneshot::channel();
        self.control_sender.send(ControlMessage::GetStatus(sender));
        timeout(STATUS_TIMEOUT, receiver).await.ok()?.ok()
    }
}

fn build_text_response(status: StatusCode, text: &str) -> Response<Full<Bytes>> {
    let mut response = Response::new(format!("{text}\n").into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    response
}

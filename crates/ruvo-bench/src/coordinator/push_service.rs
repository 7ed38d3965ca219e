//! A mock push gateway and service. It passes each wake-up from the relay's webhook to the generator of its device.
//!
//! A generator keeps one TCP connection to it. A token is `PORT:INDEX`: that connection's source port, and the index of
//! the device, which the service writes to the connection as a big-endian `u32`.

use std::collections::HashMap;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use ruvo_push::PushConfig;
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::print_message;

/// The service verifies no signature. This is the Base64 form of 24 bytes with the value 0.
const SECRET: &str = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

/// The generators' connections, by source port.
type Generators = Arc<Mutex<HashMap<u16, std::net::TcpStream>>>;

/// A running service, which stops on drop.
pub struct PushService {
    /// The nodes' `[push]` table.
    pub config: PushConfig,
    /// Where the generators connect.
    pub generator_address: SocketAddr,
    _stop_sender: oneshot::Sender<()>,
}

#[derive(Deserialize)]
struct Batch {
    wake_ups: Vec<WakeUp>,
}

#[derive(Deserialize)]
struct WakeUp {
    token: String,
}

impl PushService {
    /// Listens on two ports of `ip_address`, and writes the webhook's secret to `directory`.
    pub fn start(ip_address: Ipv4Addr, directory: &Path) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let bind_listener = || runtime.block_on(TcpListener::bind((ip_address, 0)));
        let (node_listener, generator_listener) = (bind_listener()?, bind_listener()?);
        let secret_file = std::path::absolute(directory.join("push-secret"))?;
        std::fs::write(&secret_file, SECRET)?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let service = Self {
            config: PushConfig {
                url: format!("http://{}/", node_listener.local_addr()?),
                secret_file,
                ..PushConfig::default()
            },
            generator_address: generator_listener.local_addr()?,
            _stop_sender: stop_sender,
        };
        runtime.spawn(async move {
            let generators = Generators::default();
            let tasks = futures_util::future::try_join(
                accept_nodes(node_listener, &generators),
                accept_generators(generator_listener, &generators),
            );
            if let Err(error) = tasks.await {
                print_message(&format!("warning: the mock push service has stopped: {error}"));
            }
        });
        std::thread::Builder::new().name("push-service".to_owned()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(service)
    }
}

async fn accept_generators(listener: TcpListener, generators: &Generators) -> std::io::Result<()> {
    loop {
        let (socket, address) = listener.accept().await?;
        let socket = socket.into_std()?;
        socket.set_nodelay(true)?;
        // A generator reads in a dedicated thread, so a write does not block for long.
        socket.set_nonblocking(false)?;
        generators.lock().insert(address.port(), socket);
    }
}

async fn accept_nodes(listener: TcpListener, generators: &Generators) -> std::io::Result<()> {
    loop {
        let (socket, generators) = (listener.accept().await?.0, generators.clone());
        let service = service_fn(move |request| forward_batch(request, generators.clone()));
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
    }
}

async fn forward_batch(request: Request<Incoming>, generators: Generators) -> anyhow::Result<Response<String>> {
    let batch: Batch = serde_json::from_slice(&request.into_body().collect().await?.to_bytes())?;
    let generators = generators.lock();
    for WakeUp { token } in batch.wake_ups {
        let (port, index) = token.split_once(':').with_context(|| format!("token {token:?} is not PORT:INDEX"))?;
        let mut socket = generators.get(&port.parse()?).with_context(|| format!("no generator has port {port}"))?;
        socket.write_all(&index.parse::<u32>()?.to_be_bytes())?;
    }
    Ok(Response::default())
}

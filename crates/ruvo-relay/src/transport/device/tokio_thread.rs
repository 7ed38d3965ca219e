//! Device sockets as one task each on tokio-tungstenite, for comparison with [`super::server::DeviceServer`].
//!
//! It serves well-behaved devices only: it has no admission control, timeouts or buffer limits, which favors it.

use std::cell::RefCell;
use std::collections::HashMap;
use std::error::Error;
use std::io;
use std::rc::Rc;
use std::sync::mpsc;

use futures_util::{SinkExt, StreamExt};
use ruvo_node::ConnectionId;
use ruvo_protocol::limits::MAX_FRAME_BYTES;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tungstenite::Message;
use tungstenite::protocol::WebSocketConfig;

use super::{DeviceCommand, DeviceEvent, DeviceEvents, ServerSettings, SocketPermit};
use crate::threads::spawn_thread;
use crate::transport::poller::{Poller, WakingSender};

/// The node thread's handle to a single-threaded tokio runtime. They exchange batches, as an I/O thread does.
pub struct TokioThread {
    batch: Vec<Request>,
    batch_sender: UnboundedSender<Vec<Request>>,
    event_receiver: mpsc::Receiver<DeviceEvents>,
}

pub enum Request {
    AddSocket(std::net::TcpStream, SocketPermit),
    Apply(ConnectionId, DeviceCommand),
}

struct Shared {
    settings: ServerSettings,
    command_senders: RefCell<HashMap<ConnectionId, UnboundedSender<DeviceCommand>>>,
    event_sender: UnboundedSender<(ConnectionId, DeviceEvent)>,
}

impl TokioThread {
    pub fn spawn(settings: ServerSettings, node_poller: &Poller) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let (batch_sender, batch_receiver) = unbounded_channel();
        let (event_sender, event_receiver) = node_poller.create_channel();
        spawn_thread("tokio", move || {
            tokio::task::LocalSet::new().block_on(&runtime, dispatch_requests(settings, batch_receiver, event_sender));
        })?;
        Ok(Self { batch: Vec::new(), batch_sender, event_receiver })
    }

    pub fn queue_request(&mut self, request: Request) {
        self.batch.push(request);
    }

    pub fn flush(&mut self) {
        if !self.batch.is_empty() {
            let _ = self.batch_sender.send(std::mem::take(&mut self.batch));
        }
    }

    pub fn receive_events(&mut self, events: &mut DeviceEvents) {
        events.extend(self.event_receiver.try_iter().flatten());
    }
}

async fn dispatch_requests(
    settings: ServerSettings,
    mut batch_receiver: UnboundedReceiver<Vec<Request>>,
    node_sender: WakingSender<DeviceEvents>,
) {
    let (event_sender, mut event_receiver) = unbounded_channel();
    tokio::task::spawn_local(async move {
        let mut events = Vec::new();
        while event_receiver.recv_many(&mut events, usize::MAX).await > 0 {
            node_sender.send(std::mem::take(&mut events));
        }
    });
    let shared = Rc::new(Shared { settings, command_senders: RefCell::default(), event_sender });
    let mut connection_count = 0;
    while let Some(batch) = batch_receiver.recv().await {
        for request in batch {
            match request {
                Request::AddSocket(socket, permit) => {
                    connection_count += 1;
                    let (shared, connection_id) = (shared.clone(), ConnectionId(connection_count));
                    tokio::task::spawn_local(async move {
                        let _ = serve_connection(&shared, connection_id, socket).await;
                        if shared.command_senders.borrow_mut().remove(&connection_id).is_some() {
                            let _ = shared.event_sender.send((connection_id, DeviceEvent::Closed));
                        }
                        drop(permit);
                    });
                }
                Request::Apply(connection_id, command) => {
                    if let Some(sender) = shared.command_senders.borrow().get(&connection_id) {
                        let _ = sender.send(command);
                    }
                }
            }
        }
    }
}

async fn serve_connection(
    shared: &Shared,
    connection_id: ConnectionId,
    socket: std::net::TcpStream,
) -> Result<(), Box<dyn Error>> {
    let acceptor = tokio_rustls::TlsAcceptor::from(shared.settings.tls_config.clone());
    let config = WebSocketConfig::default().read_buffer_size(512).max_message_size(Some(MAX_FRAME_BYTES));
    // Boxed, so that the task does not keep the handshakes' state.
    let stream = Box::pin(acceptor.accept(tokio::net::TcpStream::from_std(socket)?)).await?;
    let mut socket = Box::pin(tokio_tungstenite::accept_async_with_config(stream, Some(config))).await?;
    let (command_sender, mut command_receiver) = unbounded_channel();
    shared.command_senders.borrow_mut().insert(connection_id, command_sender);
    shared.event_sender.send((connection_id, DeviceEvent::Connected))?;
    loop {
        tokio::select! {
            message = socket.next() => match message.transpose()? {
                Some(Message::Binary(frame)) => shared.event_sender.send((connection_id, DeviceEvent::Frame(frame)))?,
                Some(_) => {}
                None => return Ok(()),
            },
            mut next_command = command_receiver.recv() => {
                while let Some(command) = next_command {
                    match command {
                        DeviceCommand::Send(frame) => socket.feed(Message::Binary(frame)).await?,
                        DeviceCommand::LiftLoginLimit => {}
                        DeviceCommand::Close => return Ok(socket.close(None).await?),
                    }
                    next_command = command_receiver.try_recv().ok();
                }
                socket.flush().await?;
                shared.settings.counters.device_write_count.add(1);
            }
        }
    }
}

//! The driver's connections and timer in a browser, which does TLS itself. All of it stays on one thread.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use gloo_timers::future::TimeoutFuture;
use js_sys::Uint8Array;
use ruvo_protocol::{ClientConfig, FRAGMENT_SUBPROTOCOL, FragmentAssembler, build_browser_url};
use send_wrapper::SendWrapper;
use wasm_bindgen::JsCast;
use wasm_bindgen::closure::Closure;
use web_sys::{BinaryType, Event, MessageEvent, WebSocket};
use web_time::{Duration, Instant};

use super::Input;

/// `setTimeout` fires at once for a longer delay.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(i32::MAX as u64);
/// After a busy period, a timer waits this much longer, because the browser may run it before the messages that arrived first.
const INPUT_DELAY: Duration = Duration::from_millis(20);

/// Why a connection cannot be created. A browser does not reveal the cause.
#[derive(Debug, thiserror::Error)]
#[error("cannot connect to {url}: the node is unreachable, does not serve browsers, or has an untrusted certificate")]
pub struct TransportError {
    url: String,
}

/// Opens connections to the nodes of one cluster.
#[derive(Clone)]
pub struct Connector;

impl Connector {
    /// The browser's authorities replace that of the configuration.
    pub fn new(_config: &ClientConfig) -> Result<Self, TransportError> {
        Ok(Self)
    }

    /// Connects to the node at `address`. It has no timeout of its own.
    pub async fn connect(&self, address: &str) -> Result<Connection, TransportError> {
        let url = build_browser_url(address);
        let Some(connection) = Connection::start(&url) else { return Err(TransportError { url }) };
        let is_open = poll_fn(|context| {
            let inbox = &mut *connection.0.inbox.borrow_mut();
            inbox.waker = Some(context.waker().clone());
            if inbox.has_opened || inbox.has_closed { Poll::Ready(inbox.has_opened) } else { Poll::Pending }
        });
        if is_open.await { Ok(connection) } else { Err(TransportError { url }) }
    }

    /// Like [`Self::connect`]. A browser does not show that the node has queued the handshake.
    pub async fn connect_with_notice(
        &self,
        address: &str,
        _: super::QueueNotice,
    ) -> Result<Connection, TransportError> {
        self.connect(address).await
    }
}

/// A WebSocket, which closes when it is dropped.
pub struct Connection(SendWrapper<Socket>);

struct Socket {
    websocket: WebSocket,
    inbox: Rc<RefCell<Inbox>>,
    _handler: Closure<dyn FnMut(Event)>,
}

/// What the WebSocket's events have reported. The session's credit bounds it.
#[derive(Default)]
struct Inbox {
    has_opened: bool,
    has_closed: bool,
    fragments: VecDeque<Vec<u8>>,
    waker: Option<Waker>,
}

impl Connection {
    fn start(url: &str) -> Option<Self> {
        let (websocket, inbox) =
            (WebSocket::new_with_str(url, FRAGMENT_SUBPROTOCOL).ok()?, Rc::<RefCell<Inbox>>::default());
        let shared_inbox = Rc::clone(&inbox);
        let handler = Closure::new(move |event: Event| {
            let inbox = &mut *shared_inbox.borrow_mut();
            match event.dyn_ref::<MessageEvent>() {
                Some(message) => inbox.fragments.push_back(Uint8Array::new(&message.data()).to_vec()),
                None if event.type_() == "open" => inbox.has_opened = true,
                None => inbox.has_closed = true,
            }
            inbox.waker.take().into_iter().for_each(Waker::wake);
        });
        websocket.set_binary_type(BinaryType::Arraybuffer);
        set_handler(&websocket, Some(handler.as_ref().unchecked_ref()));
        Some(Self(SendWrapper::new(Socket { websocket, inbox, _handler: handler })))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        set_handler(&self.websocket, None);
        // It fails only for an invalid close code.
        let _ = self.websocket.close();
    }
}

fn set_handler(websocket: &WebSocket, handler: Option<&js_sys::Function>) {
    websocket.set_onopen(handler);
    websocket.set_onmessage(handler);
    websocket.set_onclose(handler);
}

pub struct OpenLink {
    connection: Connection,
    assembler: FragmentAssembler,
}

impl OpenLink {
    pub fn new(connection: Connection) -> Self {
        Self { connection, assembler: FragmentAssembler::default() }
    }

    pub fn queue_frame(&mut self, frame: Bytes) -> Result<(), String> {
        self.connection.0.websocket.send_with_u8_array(&frame).map_err(|_| "the WebSocket is not open".to_owned())
    }

    /// A browser cannot discard what a WebSocket has queued.
    pub fn discard_output_on_drop(&self) {}

    pub(super) fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<Input, String>> {
        let inbox = &mut *self.connection.0.inbox.borrow_mut();
        match inbox.fragments.pop_front().map(|fragment| self.assembler.add_fragment(&fragment)) {
            Some(Ok(frame)) => Poll::Ready(Ok(frame.map_or(Input::Bytes, Input::Frame))),
            Some(Err(error)) => Poll::Ready(Err(error.to_string())),
            None if inbox.has_closed => Poll::Ready(Err("the connection to the relay ended".to_owned())),
            None => {
                inbox.waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    /// The browser transmits the queued frames after the drop.
    pub async fn close(self) {}
}

pub struct Timer {
    deadline: Instant,
    expiry: BoxFuture<'static, ()>,
}

impl Timer {
    pub fn start(deadline: Instant) -> Self {
        let expiry = async move {
            sleep(deadline.saturating_duration_since(Instant::now())).await;
            if deadline.elapsed() > INPUT_DELAY {
                sleep(INPUT_DELAY).await;
            }
        };
        Self { deadline, expiry: expiry.boxed() }
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn reset(&mut self, deadline: Instant) {
        *self = Self::start(deadline);
    }

    pub fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.expiry.poll_unpin(context)
    }
}

/// Completes after `duration`.
pub async fn sleep(mut duration: Duration) {
    while !duration.is_zero() {
        let delay = duration.min(MAX_TIMER_DELAY);
        SendWrapper::new(TimeoutFuture::new(delay.as_micros().div_ceil(1_000) as u32)).await;
        duration -= delay;
    }
}

//! A device's connection, polled by the worker's event loop instead of by a task of its own.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use ruvo_session::transport::{Connection, Connector, QueueNotice, TransportError};
use tungstenite::Message;

/// Set in an index of the [`ReadyQueue`] if the socket is that of the standby connection.
pub const STANDBY_FLAG: usize = 1 << (usize::BITS - 1);

/// The indexes of the devices whose sockets are ready.
#[derive(Clone, Default)]
pub struct ReadyQueue(Arc<Mutex<ReadyState>>);

#[derive(Default)]
struct ReadyState {
    device_indexes: Vec<usize>,
    /// Of the task that waits in [`ReadyQueue::wait_for_index`].
    waker: Option<Waker>,
}

impl ReadyQueue {
    /// Returns the wakers of the primary and the standby connection, which add `device_index` to the queue.
    pub fn create_wakers(&self, device_index: usize) -> [Waker; 2] {
        [device_index, device_index | STANDBY_FLAG]
            .map(|device_index| Arc::new(DeviceWaker { queue: self.clone(), device_index }).into())
    }

    /// Moves the queue's contents to the end of `device_indexes`.
    pub fn take_indexes(&self, device_indexes: &mut Vec<usize>) {
        device_indexes.append(&mut self.0.lock().device_indexes);
    }

    /// Waits until the queue is not empty.
    pub async fn wait_for_index(&self) {
        std::future::poll_fn(|context| {
            let mut state = self.0.lock();
            state.waker = state.device_indexes.is_empty().then(|| context.waker().clone());
            if state.waker.is_some() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }
}

struct DeviceWaker {
    queue: ReadyQueue,
    device_index: usize,
}

impl Wake for DeviceWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.queue.0.lock();
        state.device_indexes.push(self.device_index);
        state.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// The primary or the standby connection of one session.
pub enum Link {
    Closed,
    Connecting(Pin<Box<dyn Future<Output = Result<Connection, TransportError>>>>, QueueNotice),
    Open(Box<OpenLink>),
}

/// What a link has received.
pub enum LinkInput {
    /// The end of the TLS handshake.
    Opened,
    Frame(Bytes),
}

/// An established connection.
pub struct OpenLink {
    connection: Connection,
    /// Bounded by the session's window of unaccepted sends.
    unsent_frames: VecDeque<Bytes>,
    needs_flush: bool,
}

impl Link {
    /// Starts to connect to `address`. Nothing happens before the first [`Self::poll_input`].
    pub fn open(connector: Connector, address: String) -> Self {
        let [notice, sender] = std::array::repeat(QueueNotice::default());
        Self::Connecting(Box::pin(async move { connector.connect_with_notice(&address, sender).await }), notice)
    }

    /// Returns true once, if the node has queued the handshake.
    pub fn take_queue_notice(&self) -> bool {
        matches!(self, Self::Connecting(_, notice) if notice.take())
    }

    /// Returns the next input from the relay, if one has arrived, or the cause of the connection's end.
    pub fn poll_input(&mut self, waker: &Waker) -> Result<Option<LinkInput>, String> {
        let mut context = Context::from_waker(waker);
        loop {
            match self {
                Self::Closed => return Ok(None),
                Self::Connecting(future, _) => {
                    let Poll::Ready(result) = future.as_mut().poll(&mut context) else { return Ok(None) };
                    let connection = result.map_err(|error| error.to_string())?;
                    let link = OpenLink { connection, unsent_frames: VecDeque::new(), needs_flush: false };
                    *self = Self::Open(Box::new(link));
                    return Ok(Some(LinkInput::Opened));
                }
                Self::Open(link) => match link.connection.poll_next_unpin(&mut context) {
                    Poll::Pending => return Ok(None),
                    Poll::Ready(Some(Ok(Message::Binary(frame)))) => return Ok(Some(LinkInput::Frame(frame))),
                    Poll::Ready(Some(Ok(_))) => {}
                    Poll::Ready(Some(Err(error))) => return Err(error.to_string()),
                    Poll::Ready(None) => return Err("the relay closed the connection".to_owned()),
                },
            }
        }
    }

    /// Queues a frame for [`Self::write_frames`].
    pub fn queue_frame(&mut self, frame: Bytes) {
        if let Self::Open(link) = self {
            link.unsent_frames.push_back(frame);
            link.needs_flush = true;
        }
    }

    /// Writes as much as the socket accepts. `waker` is woken when it accepts more.
    pub fn write_frames(&mut self, waker: &Waker) -> Result<(), String> {
        match self {
            Self::Open(link) if link.needs_flush => match link.poll_write(&mut Context::from_waker(waker)) {
                Poll::Ready(Err(error)) => Err(error.to_string()),
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }
}

impl OpenLink {
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), tungstenite::Error>> {
        while let Some(frame) = self.unsent_frames.front() {
            std::task::ready!(self.connection.poll_ready_unpin(context))?;
            self.connection.start_send_unpin(Message::Binary(frame.clone()))?;
            self.unsent_frames.pop_front();
        }
        std::task::ready!(self.connection.poll_flush_unpin(context))?;
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }
}

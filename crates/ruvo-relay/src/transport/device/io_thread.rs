//! A [`DeviceServer`] on a thread of its own, which exchanges one batch per round with the node's thread.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use ruvo_node::{ConnectionId, DecodedFrame};

use super::server::{DeviceServer, ServerSettings};
use super::{AcceptedSocket, DeviceCommand, DeviceEvent, DeviceEvents};
use crate::threads::spawn_thread;
use crate::transport::poller::{FULL_QUEUE_RETRY_DELAY, INPUT_LEAD_TIME, Poller, WakingSender};

/// The events that may wait for the node's thread. Above it, the I/O thread stops reading.
const MAX_QUEUED_EVENT_BYTES: usize = 4 << 20;
/// The commands that may wait for the I/O thread. Above it, the node's thread waits. That cannot deadlock, because an
/// I/O thread takes commands even while it does not read.
const MAX_QUEUED_COMMAND_BYTES: usize = 16 << 20;
/// What an event or a command counts in addition to its frame.
const QUEUE_ITEM_BYTES: usize = 64;

/// The node thread's handle to an I/O thread.
pub struct IoThread {
    batch: CommandBatch,
    /// When the latest batches were handed to the thread. It includes all that the thread has yet to complete.
    flush_times: VecDeque<Instant>,
    command_sender: WakingSender<CommandBatch>,
    event_receiver: mpsc::Receiver<EventBatch>,
    input_deadline: Arc<Mutex<Instant>>,
    queue_sizes: Arc<QueueSizes>,
}

#[derive(Default)]
struct CommandBatch {
    sockets: Vec<AcceptedSocket>,
    commands: Vec<(ConnectionId, DeviceCommand)>,
    size_bytes: usize,
}

struct EventBatch {
    events: DeviceEvents,
    size_bytes: usize,
}

#[derive(Default)]
struct QueueSizes {
    command_batch_count: AtomicUsize,
    command_bytes: AtomicUsize,
    event_bytes: AtomicUsize,
}

/// The I/O thread's own state.
struct IoLoop {
    poller: Poller,
    server: DeviceServer,
    command_receiver: mpsc::Receiver<CommandBatch>,
    event_sender: WakingSender<EventBatch>,
    input_deadline: Arc<Mutex<Instant>>,
    queue_sizes: Arc<QueueSizes>,
}

impl IoThread {
    pub fn spawn(
        settings: ServerSettings,
        server_index: usize,
        max_flush_interval: Duration,
        node_poller: &Poller,
    ) -> io::Result<Self> {
        let poller = Poller::new(max_flush_interval)?;
        let server = DeviceServer::new(settings, server_index, poller.registry())?;
        let (command_sender, command_receiver) = poller.create_channel();
        let (event_sender, event_receiver) = node_poller.create_input_channel();
        let queue_sizes = Arc::<QueueSizes>::default();
        let input_deadline = Arc::new(Mutex::new(Instant::now()));
        let mut io_loop = IoLoop {
            poller,
            server,
            command_receiver,
            event_sender,
            input_deadline: input_deadline.clone(),
            queue_sizes: queue_sizes.clone(),
        };
        spawn_thread(&format!("io-{server_index}"), move || while io_loop.run_round() {})?;
        Ok(Self {
            batch: CommandBatch::default(),
            flush_times: VecDeque::new(),
            command_sender,
            event_receiver,
            input_deadline,
            queue_sizes,
        })
    }

    /// Until shortly before the node's `deadline` for input, only commands wake the thread. It then reads its sockets too.
    pub fn set_input_deadline(&self, deadline: Instant) {
        *self.input_deadline.lock().expect("no holder of the lock panics") = deadline - INPUT_LEAD_TIME;
    }

    pub fn add_socket(&mut self, accepted: AcceptedSocket) {
        self.batch.size_bytes += QUEUE_ITEM_BYTES;
        self.batch.sockets.push(accepted);
    }

    pub fn queue_command(&mut self, connection_id: ConnectionId, command: DeviceCommand) {
        self.batch.size_bytes +=
            QUEUE_ITEM_BYTES + if let DeviceCommand::Send(frame) = &command { frame.len() } else { 0 };
        self.batch.commands.push((connection_id, command));
    }

    /// Hands the queued sockets and commands to the thread.
    pub fn flush(&mut self) {
        if self.batch.size_bytes == 0 {
            return;
        }
        self.wait_for_commands(MAX_QUEUED_COMMAND_BYTES);
        self.queue_sizes.command_bytes.fetch_add(self.batch.size_bytes, Ordering::Relaxed);
        let incomplete_count = self.queue_sizes.command_batch_count.fetch_add(1, Ordering::Relaxed);
        self.flush_times.drain(..self.flush_times.len() - incomplete_count);
        self.flush_times.push_back(Instant::now());
        self.command_sender.send(std::mem::take(&mut self.batch));
    }

    /// Returns when the oldest batch that the thread has yet to complete was handed to it.
    pub fn find_oldest_flush_time(&self) -> Option<Instant> {
        let incomplete_count = self.queue_sizes.command_batch_count.load(Ordering::Relaxed);
        self.flush_times.get(self.flush_times.len() - incomplete_count).copied()
    }

    /// Blocks until the thread has applied and written all flushed commands but at most `max_queued_bytes`.
    pub fn wait_for_commands(&self, max_queued_bytes: usize) {
        while self.queue_sizes.command_bytes.load(Ordering::Relaxed) > max_queued_bytes {
            std::thread::sleep(FULL_QUEUE_RETRY_DELAY);
        }
    }

    /// Appends the thread's events to `events`.
    pub fn receive_events(&mut self, events: &mut DeviceEvents) {
        let mut received_bytes = 0;
        for mut batch in self.event_receiver.try_iter() {
            received_bytes += batch.size_bytes;
            events.append(&mut batch.events);
        }
        // Releasing the room only now bounds the loop above.
        self.queue_sizes.event_bytes.fetch_sub(received_bytes, Ordering::Relaxed);
    }
}

impl IoLoop {
    /// Returns false once the node's thread has dropped its handle.
    fn run_round(&mut self) -> bool {
        self.poller.input_deadline = *self.input_deadline.lock().expect("no holder of the lock panics");
        let now = self.poller.wait(self.server.deadline()).expect("epoll_wait succeeds on a valid instance");
        self.poller.events().for_each(|event| self.server.prefetch_connection(event.token()));
        self.poller.events().for_each(|event| self.server.record_event(event));
        if self.queue_sizes.event_bytes.load(Ordering::Relaxed) < MAX_QUEUED_EVENT_BYTES {
            self.server.read(now);
            self.send_events();
        } else {
            std::thread::sleep(FULL_QUEUE_RETRY_DELAY);
        }
        let (mut batch_count, mut received_bytes) = (0, 0);
        for batch in self.command_receiver.try_iter() {
            batch_count += 1;
            received_bytes += batch.size_bytes;
            batch.sockets.into_iter().for_each(|accepted| self.server.add_socket(accepted));
            batch.commands.into_iter().for_each(|(id, command)| self.server.apply_command(id, command));
        }
        self.server.flush();
        self.queue_sizes.command_batch_count.fetch_sub(batch_count, Ordering::Relaxed);
        self.queue_sizes.command_bytes.fetch_sub(received_bytes, Ordering::Relaxed);
        self.send_events();
        Arc::strong_count(&self.queue_sizes) > 1
    }

    fn send_events(&mut self) {
        if self.server.events.is_empty() {
            return;
        }
        let mut events = std::mem::take(&mut self.server.events);
        let mut size_bytes = events.len() * QUEUE_ITEM_BYTES;
        for (_, event) in &mut events {
            let DeviceEvent::Frame(frame) = event else { continue };
            // A decoded frame can be far larger, so the limit ends the decoding too.
            match (size_bytes < MAX_QUEUED_EVENT_BYTES).then(|| DecodedFrame::decode(frame)).flatten() {
                Some(decoded) => {
                    size_bytes += decoded.count_bytes();
                    *event = DeviceEvent::Decoded(decoded);
                }
                None => size_bytes += frame.len(),
            }
        }
        self.queue_sizes.event_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.event_sender.send(EventBatch { events, size_bytes });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_flush_time_follows_the_completed_batches() {
        let (command_sender, _command_receiver) = Poller::new(Duration::ZERO).unwrap().create_channel();
        let (batch, flush_times, queue_sizes) = Default::default();
        let (event_receiver, input_deadline) = (mpsc::channel().1, Arc::new(Mutex::new(Instant::now())));
        let mut thread = IoThread { batch, flush_times, command_sender, event_receiver, input_deadline, queue_sizes };
        for _ in 0..2 {
            let flush_intervals = [0, 1, 2].map(|number| {
                let started_at = Instant::now();
                thread.queue_command(ConnectionId(number), DeviceCommand::Close);
                thread.flush();
                started_at..=Instant::now()
            });
            assert_eq!(thread.flush_times.len(), 3);
            for interval in flush_intervals {
                assert!(interval.contains(&thread.find_oldest_flush_time().unwrap()));
                thread.queue_sizes.command_batch_count.fetch_sub(1, Ordering::Relaxed);
            }
            assert_eq!(thread.find_oldest_flush_time(), None);
        }
    }
}

//! Runs [`Peers`] on the node's thread, and lends it to a thread of its own while the node's thread is busy.
//!
//! The socket calls and TLS of the links are a large share of a busy event loop. On another thread they cost two more
//! wake-ups per frame, which a loop with spare time should not pay. See `journal/event-loop-offloading.md`.
//!
//! Both threads stall together, so that a node never takes its own stall for a peer's silence, and no keepalive hides it:
//! the peer thread stops reading when its events are not taken, and the node's thread recalls the links after a stall of
//! either, which waits until they have been read.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use ruvo_protocol::NodeId;

use super::{PeerEvent, PeerEvents, Peers};
use crate::threads::spawn_thread;
use crate::transport::poller::{FULL_QUEUE_RETRY_DELAY, INPUT_LEAD_TIME, Poller, PollerWaker, Registries};

/// The links are lent when the node's thread uses this share of a core.
const MIN_LENDING_BUSY_SHARE: f64 = 0.35;
/// They are recalled when it has stayed below this share for [`RECALL_DELAY`].
const MIN_RETAINING_BUSY_SHARE: f64 = 0.15;
const RECALL_DELAY: Duration = Duration::from_secs(2);
/// A thread has stalled if it has not taken its queue for this long. It is far below Raft's election timeout.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// The frames that may wait for the node's thread. Above it, the peer thread stops reading.
const MAX_QUEUED_EVENT_BYTES: usize = 16 << 20;

/// Has the calls of [`Peers`], wherever that runs.
pub struct PeerDriver {
    /// `None` while it is lent.
    peers: Option<Box<Peers>>,
    thread: Option<PeerThread>,
    /// The commands since the last flush, while the links are lent.
    commands: Vec<Command>,
    progressing_peers: BTreeSet<NodeId>,
    last_read_at: Instant,
    last_busy_at: Instant,
}

/// The node thread's handle to the peer thread.
struct PeerThread {
    queues: Arc<Mutex<Queues>>,
    waker: PollerWaker,
    return_receiver: mpsc::Receiver<Box<Peers>>,
}

enum Command {
    Lend(Box<Peers>),
    Send(NodeId, Bytes),
    Update { addresses: BTreeMap<NodeId, String>, refused_nodes: BTreeSet<NodeId>, persistent_peers: Vec<NodeId> },
    RefuseProcess(NodeId),
    Recall,
}

#[derive(Default)]
struct Queues {
    commands: Vec<Command>,
    oldest_command_at: Option<Instant>,
    input_deadline: Option<Instant>,
    events: PeerEvents,
    progressing_peers: BTreeSet<NodeId>,
    oldest_event_at: Option<Instant>,
    event_bytes: usize,
    /// Whether the node's thread has dropped its handle.
    is_closed: bool,
}

/// The peer thread's own state.
struct PeerLoop {
    poller: Poller,
    peers: Option<Box<Peers>>,
    /// Those of the thread that does not have the links.
    other_registries: Registries,
    queues: Arc<Mutex<Queues>>,
    node_waker: PollerWaker,
    return_sender: mpsc::Sender<Box<Peers>>,
}

impl PeerDriver {
    pub fn new(peers: Peers, has_thread: bool, node_poller: &Poller) -> io::Result<Self> {
        Ok(Self {
            peers: Some(Box::new(peers)),
            thread: has_thread.then(|| PeerThread::spawn(node_poller)).transpose()?,
            commands: Vec::new(),
            progressing_peers: BTreeSet::new(),
            last_read_at: Instant::now(),
            last_busy_at: Instant::now(),
        })
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.peers.as_ref()?.deadline()
    }

    /// An event of a lent link precedes its registration with the peer thread, which reports it again.
    pub fn record_event(&mut self, event: &Event, now: Instant) {
        self.peers.iter_mut().for_each(|peers| peers.record_event(event, now));
    }

    pub fn read(&mut self, now: Instant, events: &mut PeerEvents) {
        let last_read_at = std::mem::replace(&mut self.last_read_at, now);
        if self.peers.is_none() {
            let oldest_command_at = self.get_thread().lock_queues().oldest_command_at;
            let has_stalled = oldest_command_at.into_iter().fold(last_read_at, Instant::min) + STALL_TIMEOUT <= now;
            if has_stalled || self.last_busy_at + RECALL_DELAY <= now {
                self.recall_links();
            }
        }
        if let Some(mut queues) = self.thread.as_ref().map(PeerThread::lock_queues) {
            events.append(&mut queues.events);
            self.progressing_peers.append(&mut queues.progressing_peers);
            (queues.oldest_event_at, queues.event_bytes) = (None, 0);
        }
        if let Some(peers) = &mut self.peers {
            peers.read(now, events);
            self.progressing_peers.append(&mut peers.take_progressing_peers());
        }
    }

    pub fn take_progressing_peers(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.progressing_peers)
    }

    pub fn send(&mut self, node_id: NodeId, frame: Bytes) {
        self.submit_command(Command::Send(node_id, frame));
    }

    pub fn update_peers(
        &mut self,
        addresses: BTreeMap<NodeId, String>,
        refused_nodes: BTreeSet<NodeId>,
        persistent_peers: Vec<NodeId>,
    ) {
        self.submit_command(Command::Update { addresses, refused_nodes, persistent_peers });
    }

    pub fn refuse_process(&mut self, node_id: NodeId) {
        self.submit_command(Command::RefuseProcess(node_id));
    }

    pub fn flush(&mut self) {
        match (&mut self.peers, &self.thread) {
            (Some(peers), _) => peers.flush(),
            (None, Some(thread)) if !self.commands.is_empty() => {
                let mut queues = thread.lock_queues();
                queues.commands.append(&mut self.commands);
                queues.oldest_command_at.get_or_insert_with(Instant::now);
                drop(queues);
                thread.waker.wake(true);
            }
            _ => {}
        }
    }

    /// Lends the links, or keeps them lent, if the node's thread is busy enough. Call it at the end of a round.
    pub fn record_busy_share(&mut self, busy_share: f64) {
        if busy_share >= MIN_RETAINING_BUSY_SHARE {
            self.last_busy_at = self.last_read_at;
        }
        if let Some(peers) = self.peers.take_if(|_| self.thread.is_some() && busy_share >= MIN_LENDING_BUSY_SHARE) {
            self.commands.push(Command::Lend(peers));
            self.flush();
        }
    }

    /// Passes [`Poller::input_deadline`] on to the peer thread.
    pub fn set_input_deadline(&self, deadline: Instant) {
        if self.peers.is_none() {
            self.get_thread().lock_queues().input_deadline = Some(deadline - INPUT_LEAD_TIME);
        }
    }

    /// Blocks until every frame has been offered to its socket.
    pub fn recall_links(&mut self) {
        if self.peers.is_none() {
            self.commands.push(Command::Recall);
            self.flush();
            self.peers = Some(self.get_thread().return_receiver.recv().expect("a panic ends the process"));
        }
    }

    /// Returns `None` while the links are lent.
    #[cfg(test)]
    pub(super) fn find_peers(&self) -> Option<&Peers> {
        self.peers.as_deref()
    }

    #[cfg(test)]
    pub(super) fn find_peers_mut(&mut self) -> Option<&mut Peers> {
        self.peers.as_deref_mut()
    }

    fn submit_command(&mut self, command: Command) {
        match &mut self.peers {
            Some(peers) => apply_command(peers, command),
            None => self.commands.push(command),
        }
    }

    fn get_thread(&self) -> &PeerThread {
        self.thread.as_ref().expect("the links are lent")
    }
}

impl PeerThread {
    fn spawn(node_poller: &Poller) -> io::Result<Self> {
        let (poller, queues) = (Poller::new(Duration::ZERO)?, Arc::<Mutex<Queues>>::default());
        let (waker, (return_sender, return_receiver)) = (poller.create_waker(), mpsc::channel());
        let mut peer_loop = PeerLoop {
            other_registries: poller.clone_registries()?,
            poller,
            peers: None,
            queues: queues.clone(),
            node_waker: node_poller.create_waker(),
            return_sender,
        };
        spawn_thread("peer", move || {
            while !lock_queues(&peer_loop.queues).is_closed {
                peer_loop.run_round();
            }
        })?;
        Ok(Self { queues, waker, return_receiver })
    }

    fn lock_queues(&self) -> MutexGuard<'_, Queues> {
        lock_queues(&self.queues)
    }
}

impl Drop for PeerThread {
    fn drop(&mut self) {
        self.lock_queues().is_closed = true;
        self.waker.wake(true);
    }
}

impl PeerLoop {
    fn run_round(&mut self) {
        let now = self.wait_for_events(self.peers.as_ref().and_then(|peers| peers.deadline()));
        let queues = lock_queues(&self.queues);
        let is_full = queues.event_bytes >= MAX_QUEUED_EVENT_BYTES
            || queues.oldest_event_at.is_some_and(|time| time + STALL_TIMEOUT <= now);
        drop(queues);
        if is_full {
            std::thread::sleep(FULL_QUEUE_RETRY_DELAY)
        } else {
            self.read_links(now)
        }
        // A recall waits for events, which consumes the wake-up of a later command.
        while let Some(commands) = self.take_commands() {
            for command in commands {
                match command {
                    Command::Lend(peers) => self.peers.insert(peers).swap_registries(&mut self.other_registries),
                    Command::Recall => self.return_links(),
                    _ => apply_command(self.peers.as_mut().expect("a loan precedes its commands"), command),
                }
            }
            self.peers.iter_mut().for_each(|peers| peers.flush());
        }
        self.peers.iter_mut().for_each(|peers| peers.flush());
    }

    fn take_commands(&mut self) -> Option<Vec<Command>> {
        let mut queues = lock_queues(&self.queues);
        self.poller.input_deadline = queues.input_deadline.unwrap_or(self.poller.input_deadline);
        queues.oldest_command_at.take().map(|_| std::mem::take(&mut queues.commands))
    }

    fn wait_for_events(&mut self, deadline: Option<Instant>) -> Instant {
        let now = self.poller.wait(deadline).expect("epoll_wait succeeds on a valid instance");
        if let Some(peers) = &mut self.peers {
            self.poller.events().for_each(|event| peers.record_event(event, now));
        }
        now
    }

    fn read_links(&mut self, now: Instant) {
        let Some(peers) = &mut self.peers else { return };
        let mut events = Vec::new();
        peers.read(now, &mut events);
        let mut progressing_peers = peers.take_progressing_peers();
        if events.is_empty() && progressing_peers.is_empty() {
            return;
        }
        let is_urgent = events.iter().any(|&(node_id, _)| peers.is_persistent(node_id));
        let count_bytes = |(_, event): &(_, _)| if let PeerEvent::Frame(frame) = event { frame.len() } else { 0 };
        let mut queues = lock_queues(&self.queues);
        queues.event_bytes += events.iter().map(count_bytes).sum::<usize>();
        queues.events.append(&mut events);
        queues.progressing_peers.append(&mut progressing_peers);
        queues.oldest_event_at.get_or_insert(now);
        drop(queues);
        self.node_waker.wake(is_urgent);
    }

    /// Reads once more, since the process may have been stopped after this round's wait.
    fn return_links(&mut self) {
        let now = self.wait_for_events(Some(Instant::now()));
        self.read_links(now);
        let mut peers = self.peers.take().expect("a loan precedes its recall");
        peers.flush();
        peers.swap_registries(&mut self.other_registries);
        // The node's thread waits for it, unless it has ended.
        _ = self.return_sender.send(peers);
    }
}

fn apply_command(peers: &mut Peers, command: Command) {
    match command {
        Command::Send(node_id, frame) => peers.send(node_id, frame),
        Command::Update { addresses, refused_nodes, persistent_peers } => {
            peers.update_peers(addresses, refused_nodes, &persistent_peers)
        }
        Command::RefuseProcess(node_id) => peers.refuse_process(node_id),
        Command::Lend(_) | Command::Recall => unreachable!("only the peer thread gets these"),
    }
}

fn lock_queues(queues: &Mutex<Queues>) -> MutexGuard<'_, Queues> {
    queues.lock().expect("no holder of the lock panics")
}

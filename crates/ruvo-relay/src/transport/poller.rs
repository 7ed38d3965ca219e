//! Waiting for sockets and for messages from other threads, and pacing the rounds of an event loop.

use std::io;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Events, Poll, Registry, Token, Waker};

use super::pacer::RoundPacer;

const WAKER_TOKEN: Token = Token(usize::MAX);
/// The events that one round takes. Taking one only marks its socket, so a peer is not delayed by a crowd of devices.
const MAX_EVENT_COUNT: usize = 4_096;

const RUNNING: u8 = 0;
const NOTIFIED: u8 = 1;
const WAITING: u8 = 2;

/// The epoll instance of one thread.
pub struct Poller {
    poll: Poll,
    events: Events,
    notifier: Arc<Notifier>,
    pacer: RoundPacer,
}

/// Wakes a [`Poller`], with a system call only if it is waiting.
struct Notifier {
    waker: Waker,
    state: AtomicU8,
}

/// The sending half of a channel whose messages end [`Poller::wait`].
pub struct WakingSender<T> {
    sender: mpsc::Sender<T>,
    notifier: Arc<Notifier>,
}

impl Poller {
    pub fn new(max_flush_interval: Duration) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let notifier = Arc::new(Notifier { waker, state: AtomicU8::new(RUNNING) });
        Ok(Self {
            poll,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            notifier,
            pacer: RoundPacer::new(max_flush_interval, Instant::now()),
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Creates a channel to this thread, which must empty it after each [`Self::wait`]. Its users bound it.
    pub fn create_channel<T>(&self) -> (WakingSender<T>, mpsc::Receiver<T>) {
        let (sender, receiver) = mpsc::channel();
        (WakingSender { sender, notifier: self.notifier.clone() }, receiver)
    }

    /// Returns the end of the pause with which [`Self::wait`] begins. The time after the first call counts as idle.
    pub fn end_round(&mut self, deadline: Option<Instant>, now: Instant) -> Instant {
        deadline.into_iter().fold(self.pacer.end_round(now), Instant::min)
    }

    /// Waits for an event, a message or `deadline`, and returns the start time of the new round. Under load, the
    /// thread first sleeps where only `deadline` wakes it, so that input accumulates without a context switch for each.
    pub fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let mut now = Instant::now();
        let pause_end = self.end_round(deadline, now);
        if now < pause_end {
            std::thread::sleep(pause_end - now);
            now = Instant::now();
        }
        let mut timeout = deadline.map(|deadline| deadline.saturating_duration_since(now));
        let state = &self.notifier.state;
        if timeout != Some(Duration::ZERO)
            && state.compare_exchange(RUNNING, WAITING, Ordering::AcqRel, Ordering::Acquire).is_err()
        {
            timeout = Some(Duration::ZERO);
        }
        // SIGCONT interrupts the call. The input that arrived while the process was stopped must be seen before any
        // timeout is.
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
            timeout = Some(Duration::ZERO);
        }
        state.swap(RUNNING, Ordering::AcqRel);
        now = Instant::now();
        self.pacer.start_round(now);
        Ok(now)
    }

    /// The socket events of the last [`Self::wait`].
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| event.token() != WAKER_TOKEN)
    }
}

impl<T> WakingSender<T> {
    /// Sends `message`, and returns false if the receiving thread has ended.
    pub fn send(&self, message: T) -> bool {
        let is_sent = self.sender.send(message).is_ok();
        if self.notifier.state.swap(NOTIFIED, Ordering::AcqRel) == WAITING {
            self.notifier.waker.wake().expect("a write to an open eventfd succeeds");
        }
        is_sent
    }
}

impl<T> Clone for WakingSender<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), notifier: self.notifier.clone() }
    }
}

/// Returns the earliest of `deadlines`.
pub fn find_earliest(deadlines: impl IntoIterator<Item = Option<Instant>>) -> Option<Instant> {
    deadlines.into_iter().flatten().min()
}

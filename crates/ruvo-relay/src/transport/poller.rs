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

/// How often a thread checks a full queue again.
pub const FULL_QUEUE_RETRY_DELAY: Duration = Duration::from_millis(1);
/// Another thread resumes reading this long before the node's thread does, so that its input is part of the next commit.
pub const INPUT_LEAD_TIME: Duration = Duration::from_micros(1_500);

/// The bits of [`Notifier::state`]. The first two say that a message was sent, and the others what the thread waits for.
const HAS_MESSAGE: u8 = 1;
const HAS_URGENT_MESSAGE: u8 = 2;
const AWAITS_ANY: u8 = 4;
const AWAITS_URGENT: u8 = 8;

/// The epoll instances of one thread.
pub struct Poller {
    poll: Poll,
    /// Has the urgent sockets a second time. Its events only end a wait.
    urgent_poll: Poll,
    events: Events,
    notifier: Arc<Notifier>,
    pacer: RoundPacer,
    /// Until this time, only urgent sockets and channels end [`Self::wait`].
    pub input_deadline: Instant,
    /// Until this time, only its `deadline` ends [`Self::wait`].
    pub pause_end: Instant,
}

/// Wakes a [`Poller`], with a system call only if it is waiting.
struct Notifier {
    waker: Waker,
    urgent_waker: Waker,
    state: AtomicU8,
}

/// Ends [`Poller::wait`] from another thread.
#[derive(Clone)]
pub struct PollerWaker(Arc<Notifier>);

/// Owned handles of [`Poller::registry`] and of its second instance.
pub struct Registries {
    pub all: Registry,
    /// A socket is urgent if it is registered here too.
    pub urgent: Registry,
}

/// The sending half of a channel whose messages end [`Poller::wait`].
pub struct WakingSender<T> {
    sender: mpsc::Sender<T>,
    waker: PollerWaker,
    is_urgent: bool,
}

impl Poller {
    pub fn new(max_flush_interval: Duration) -> io::Result<Self> {
        let (poll, urgent_poll) = (Poll::new()?, Poll::new()?);
        let notifier = Arc::new(Notifier {
            waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            urgent_waker: Waker::new(urgent_poll.registry(), WAKER_TOKEN)?,
            state: AtomicU8::new(0),
        });
        Ok(Self {
            poll,
            urgent_poll,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            notifier,
            pacer: RoundPacer::new(max_flush_interval, Instant::now()),
            input_deadline: Instant::now(),
            pause_end: Instant::now(),
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn clone_registries(&self) -> io::Result<Registries> {
        Ok(Registries { all: self.registry().try_clone()?, urgent: self.urgent_poll.registry().try_clone()? })
    }

    pub fn create_waker(&self) -> PollerWaker {
        PollerWaker(self.notifier.clone())
    }

    /// Creates an urgent channel to this thread, which must empty it after each [`Self::wait`]. Its users bound it.
    pub fn create_channel<T>(&self) -> (WakingSender<T>, mpsc::Receiver<T>) {
        let (sender, receiver) = mpsc::channel();
        (WakingSender { sender, waker: self.create_waker(), is_urgent: true }, receiver)
    }

    /// Like [`Self::create_channel`], for messages that can wait until [`Self::input_deadline`].
    pub fn create_input_channel<T>(&self) -> (WakingSender<T>, mpsc::Receiver<T>) {
        let (sender, receiver) = self.create_channel();
        (WakingSender { is_urgent: false, ..sender }, receiver)
    }

    /// Returns the end of the pause with which [`Self::wait`] begins. The time after the first call counts as idle.
    pub fn end_round(&mut self, deadline: Option<Instant>, now: Instant) -> Instant {
        deadline.into_iter().fold(self.pacer.end_round(now).max(self.pause_end), Instant::min)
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
        let (state, events) = (&self.notifier.state, &mut self.events);
        let mut timeout = deadline.map(|deadline| deadline.saturating_duration_since(now));
        if now < self.input_deadline && timeout != Some(Duration::ZERO) {
            let urgent_timeout = timeout.into_iter().fold(self.input_deadline - now, Duration::min);
            let is_urgent = state.fetch_or(AWAITS_URGENT, Ordering::AcqRel) & HAS_URGENT_MESSAGE != 0 || {
                poll_events(&mut self.urgent_poll, events, Some(urgent_timeout))?;
                !events.is_empty()
            };
            state.fetch_and(!AWAITS_URGENT, Ordering::AcqRel);
            now = Instant::now();
            timeout = if is_urgent { Some(now) } else { deadline }.map(|end| end.saturating_duration_since(now));
        }
        if timeout != Some(Duration::ZERO) && state.fetch_or(AWAITS_ANY, Ordering::AcqRel) & HAS_MESSAGE != 0 {
            timeout = Some(Duration::ZERO);
        }
        poll_events(&mut self.poll, events, timeout)?;
        state.swap(0, Ordering::AcqRel);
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
        self.waker.wake(self.is_urgent);
        is_sent
    }
}

impl PollerWaker {
    /// Ends the current or the next wait, which lasts until [`Poller::input_deadline`] unless `is_urgent`.
    pub fn wake(&self, is_urgent: bool) {
        let Notifier { waker, urgent_waker, state } = &*self.0;
        let previous_state =
            state.fetch_or(if is_urgent { HAS_MESSAGE | HAS_URGENT_MESSAGE } else { HAS_MESSAGE }, Ordering::AcqRel);
        let result = if previous_state & (AWAITS_ANY | HAS_MESSAGE) == AWAITS_ANY {
            waker.wake()
        } else if is_urgent && previous_state & (AWAITS_URGENT | HAS_URGENT_MESSAGE) == AWAITS_URGENT {
            urgent_waker.wake()
        } else {
            Ok(())
        };
        result.expect("a write to an open eventfd succeeds");
    }
}

impl<T> Clone for WakingSender<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone(), is_urgent: self.is_urgent }
    }
}

/// SIGCONT interrupts the call. The input that arrived while the process was stopped must be seen before any timeout is.
fn poll_events(poll: &mut Poll, events: &mut Events, mut timeout: Option<Duration>) -> io::Result<()> {
    loop {
        match poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => timeout = Some(Duration::ZERO),
            result => return result,
        }
    }
}

/// Returns the earliest of `deadlines`.
pub fn find_earliest(deadlines: impl IntoIterator<Item = Option<Instant>>) -> Option<Instant> {
    deadlines.into_iter().flatten().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_DELAY: Duration = Duration::from_secs(60);
    const SHORT_DELAY: Duration = Duration::from_millis(50);

    #[test]
    fn only_an_urgent_message_ends_a_wait_before_the_input_deadline() {
        let mut poller = Poller::new(Duration::ZERO).unwrap();
        let ((urgent_sender, _urgent_receiver), (input_sender, _input_receiver)) =
            (poller.create_channel(), poller.create_input_channel());
        for send_delay in [Duration::ZERO, SHORT_DELAY / 2] {
            for (sender, input_delay) in [(&urgent_sender, LONG_DELAY), (&input_sender, SHORT_DELAY)] {
                let started_at = Instant::now();
                poller.input_deadline = started_at + input_delay;
                let ended_at = std::thread::scope(|scope| {
                    scope.spawn(|| {
                        std::thread::sleep(send_delay);
                        assert!(sender.send(()));
                    });
                    poller.wait(Some(started_at + LONG_DELAY)).unwrap()
                });
                assert!(ended_at < started_at + LONG_DELAY, "the message did not end the wait");
                assert_eq!(ended_at < poller.input_deadline, sender.is_urgent);
            }
        }
    }
}

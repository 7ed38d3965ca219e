//! The state of one simulated device.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::task::Waker;
use std::time::{Duration, Instant};

use ruvo_checker::{DeviceNumber, OperationId};
use ruvo_protocol::wire::request;
use ruvo_session::Session;
use ruvo_session::transport::TicketCache;
use serde::{Deserialize, Serialize};

use super::link::{Link, LinkInput};

/// A device that speaks the real protocol, with stand-ins for ciphertext.
pub struct Device {
    pub number: DeviceNumber,
    /// The home shard.
    pub shard_index: u32,
    pub session: Session,
    pub tickets: TicketCache,
    pub link: Link,
    pub waker: Waker,
    pub standby_link: Link,
    pub standby_waker: Waker,
    /// The earliest deadline that the worker's timer queue holds for this device.
    pub timer_deadline: Option<Instant>,
    /// The start of the current online period, or `None` while the schedule has the device offline.
    pub online_from_us: Option<u64>,
    /// The start of the last online period of the phase, whose envelopes the phase waits for.
    pub awaited_from_us: Option<u64>,
    /// The time of the last login.
    pub logged_in_us: u64,
    /// When the device last sent or received an operation, or completed a task.
    pub last_activity_us: u64,
    /// When the device last started a task or received envelopes.
    pub progressed_at: Instant,
    /// The start of a login that has not reached `CaughtUp`.
    pub login_started_us: Option<u64>,
    /// When the device returned to a backlog that is not yet received and trimmed.
    pub drain_started_us: Option<u64>,
    pub slow_reader: Option<SlowReader>,
    pub task: Option<Task>,
    pub push_token_request_id: Option<u64>,
    /// The sends after `retired_sequence`. A completed one is `None` until all earlier ones have completed.
    pending_sends: VecDeque<Option<PendingSend>>,
    retired_sequence: u64,
    /// The last operation whose outcome was restored from the journal, with those of all earlier ones.
    pub restored_operation_id: Option<OperationId>,
}

/// Work outside the schedule, for which a device connects.
pub enum Task {
    /// Creates the account, and then makes these requests in order, each of which links a device.
    SignUp(std::vec::IntoIter<request::Kind>),
    /// Waits for a `CaughtUp` with at least this `check_id`.
    CatchUp(u64),
}

/// A send without an outcome.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PendingSend {
    pub operation_id: OperationId,
    pub envelope_count: u32,
    pub scheduled_us: u64,
}

/// Limits how fast a device reads from its socket.
pub struct SlowReader {
    pub read_bytes_per_s: u64,
    pub next_read_at: Instant,
}

impl SlowReader {
    /// Delays the next read by the time that `byte_count` takes, but not beyond `traffic_end`.
    pub fn record_read(&mut self, byte_count: usize, now: Instant, traffic_end: Instant) {
        let delay = Duration::try_from_secs_f64(byte_count as f64 / self.read_bytes_per_s as f64).ok();
        self.next_read_at = delay.map_or(traffic_end, |delay| traffic_end.min(now + delay));
    }
}

impl Device {
    /// Creates an offline device.
    pub fn new(number: DeviceNumber, shard_index: u32, session: Session, [waker, standby_waker]: [Waker; 2]) -> Self {
        Self {
            number,
            shard_index,
            retired_sequence: session.completed_sequence(),
            session,
            tickets: TicketCache::default(),
            link: Link::Closed,
            waker,
            standby_link: Link::Closed,
            standby_waker,
            timer_deadline: None,
            online_from_us: None,
            awaited_from_us: None,
            logged_in_us: 0,
            last_activity_us: 0,
            progressed_at: Instant::now(),
            login_started_us: None,
            drain_started_us: None,
            slow_reader: None,
            task: None,
            push_token_request_id: None,
            pending_sends: VecDeque::new(),
            restored_operation_id: None,
        }
    }

    /// Connects or disconnects as needed. A device that goes offline first waits for the outcome of its sends.
    pub fn update_connection(&mut self, now: Instant) {
        if self.online_from_us.is_none() && self.task.is_none() && self.pending_sends.is_empty() {
            self.session.disconnect();
        } else if self.task.is_some() || self.session.is_offline() {
            // A further call would end the backoff that the SDK has while it is idle.
            self.session.connect(now);
        }
    }

    /// Writes the standby connection's queued frames, and passes its input to the session.
    pub fn poll_standby(&mut self) {
        loop {
            let (link, waker) = (&mut self.standby_link, &self.standby_waker);
            match link.write_frames(waker).and_then(|()| link.poll_input(waker)) {
                Ok(Some(LinkInput::Opened)) => {}
                Ok(Some(LinkInput::Frame(frame))) => self.session.handle_standby_frame(frame, Instant::now()),
                Ok(None) => return,
                Err(_) => {
                    self.standby_link = Link::Closed;
                    self.session.handle_standby_lost(Instant::now());
                }
            }
        }
    }

    /// Returns when a slow reader may read again, if that is after `now`.
    pub fn find_read_delay(&self, now: Instant) -> Option<Instant> {
        self.slow_reader.as_ref().map(|reader| reader.next_read_at).filter(|&read_at| read_at > now)
    }

    /// Records the send that the session has just queued.
    pub fn push_send(&mut self, send: PendingSend) {
        self.pending_sends.push_back(Some(send));
    }

    /// Removes a send that the session has reported as complete. Returns it, and the sequences that this adds to the
    /// completed prefix.
    pub fn complete_send(&mut self, send_sequence: u64) -> (PendingSend, RangeInclusive<u64>) {
        let first_sequence = self.retired_sequence + 1;
        let index = (send_sequence - first_sequence) as usize;
        let send = self.pending_sends[index].take().expect("a session completes each send once");
        while self.pending_sends.pop_front_if(|send| send.is_none()).is_some() {
            self.retired_sequence += 1;
        }
        (send, first_sequence..=self.retired_sequence)
    }

    /// Returns the sends without an outcome.
    pub fn list_pending_sends(&self) -> impl Iterator<Item = &PendingSend> {
        self.pending_sends.iter().flatten()
    }
}

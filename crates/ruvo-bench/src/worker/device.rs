//! The state of one simulated device.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::{Duration, Instant};

use ruvo_checker::{DeviceNumber, MailboxRecord, OperationId};
use ruvo_protocol::wire::request;
use ruvo_session::Session;

use super::link::Link;

/// A device that speaks the real protocol, with stand-ins for ciphertext.
pub struct Device {
    pub number: DeviceNumber,
    /// The home shard.
    pub shard_index: u32,
    pub session: Session,
    pub link: Link,
    pub waker: Waker,
    /// The earliest deadline that the worker's timer queue holds for this device.
    pub timer_deadline: Option<Instant>,
    /// The first operation of the current online period, or `None` while the schedule has the device offline.
    pub online_from: Option<OperationId>,
    /// The first operation of the last online period of the phase, whose envelopes the phase waits for.
    pub awaited_from: Option<OperationId>,
    /// The start of a login that has not reached `CaughtUp`.
    pub login_started_us: Option<u64>,
    /// Whether the device has returned to a backlog and has not caught up.
    pub is_draining_backlog: bool,
    pub slow_reader: Option<SlowReader>,
    pub task: Option<Task>,
    /// The sends after `retired_sequence`. A completed one is `None` until all earlier ones have completed.
    pending_sends: VecDeque<Option<PendingSend>>,
    retired_sequence: u64,
    pub mailbox_record: MailboxRecord,
}

/// Work outside the schedule, for which a device connects.
pub enum Task {
    /// Creates the account with this shard hash, and then makes the requests in order, each of which links a device.
    SignUp { hash: u64, link_requests: std::vec::IntoIter<request::Kind> },
    /// Waits for a `CaughtUp` with at least this `check_id`.
    CatchUp(u64),
}

/// A send without an outcome.
#[derive(Clone, Copy)]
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
    pub fn new(number: DeviceNumber, shard_index: u32, session: Session, waker: Waker) -> Self {
        Self {
            number,
            shard_index,
            session,
            link: Link::Closed,
            waker,
            timer_deadline: None,
            online_from: None,
            awaited_from: None,
            login_started_us: None,
            is_draining_backlog: false,
            slow_reader: None,
            task: None,
            pending_sends: VecDeque::new(),
            retired_sequence: 0,
            mailbox_record: MailboxRecord::default(),
        }
    }

    /// Connects or disconnects as needed. A device that goes offline first waits for the outcome of its sends.
    pub fn update_connection(&mut self, now: Instant) {
        if self.online_from.is_some() || self.task.is_some() || !self.pending_sends.is_empty() {
            self.session.connect(now);
        } else {
            self.session.disconnect();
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

    /// Removes a send that the session has reported as complete, and confirms the completed prefix.
    pub fn complete_send(&mut self, send_sequence: u64) -> PendingSend {
        let index = (send_sequence - self.retired_sequence - 1) as usize;
        let send = self.pending_sends[index].take().expect("a session completes each send once");
        while self.pending_sends.pop_front_if(|send| send.is_none()).is_some() {
            self.retired_sequence += 1;
        }
        self.session.confirm_sends(self.retired_sequence);
        send
    }

    /// Returns the sends without an outcome.
    pub fn list_pending_sends(&self) -> impl Iterator<Item = &PendingSend> {
        self.pending_sends.iter().flatten()
    }
}

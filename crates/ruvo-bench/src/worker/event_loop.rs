//! The worker's state, and the loop that moves frames between its sessions and their sockets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use ruvo_checker::{DeviceNumber, OperationId, Report};
use ruvo_protocol::{AccountId, ClientConfig};
use ruvo_session::Action;
use ruvo_session::transport::Connector;

use super::device::Device;
use super::link::{Link, ReadyQueue};
use super::phase::PhaseState;
use crate::clock::Clock;
use crate::control::WorkerSetup;
use crate::population::{AccountNumber, Population};
use crate::schedule::Phase;
use crate::workload::Workload;

/// The loop sleeps until the next tick instead of blocking in `epoll_wait`, whose timeout has a resolution of 1 ms. A
/// tick also batches wake-ups. It adds at most its length to a send and to a receipt, and both count as latency.
const TRAFFIC_TICK: Duration = Duration::from_micros(250);
/// The tick outside timed phases.
const IDLE_TICK: Duration = Duration::from_millis(1);
/// A device yields to the others after reading this much.
const MAX_READ_BYTES_PER_TURN: usize = 128 << 10;
/// The time per tick for TLS handshakes, and again for backlogs, after which the other devices have their turn.
const BULK_TIME_PER_TICK: Duration = Duration::from_micros(500);
/// Each has its own ephemeral ports, of which closed connections hold many for a minute.
const SOURCE_ADDRESS_COUNT: usize = 16;
/// A wait ends if no send, envelope or task has completed for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Worker<'a> {
    pub setup: &'a WorkerSetup,
    pub workload: &'a Workload,
    pub population: &'a Population,
    pub clock: Clock,
    /// Each with its start time.
    pub executed_phases: Vec<(Phase, u64)>,
    pub phase: PhaseState,
    /// The IDs of all workers' accounts, by number.
    pub account_ids: Vec<AccountId>,
    /// The worker's own devices, in ascending order of number.
    pub devices: Vec<Device>,
    /// For each own account, the index in `devices` of its first device.
    pub first_device_indexes: Vec<u32>,
    /// The home shards' addresses that sign-ups have learned, by the account's hash.
    pub known_addresses: BTreeMap<u64, Vec<String>>,
    pub active_task_count: usize,
    pub pending_send_count: usize,
    pub resync_required_count: u64,
    pub refused_operations: Vec<OperationId>,
    pub protocol_violations: Report,
    pub last_progress_at: Instant,
    /// The cause of the last lost connection, for error messages.
    pub last_disconnect_cause: Option<String>,
    pub scratch_buffer: Vec<u8>,
    pub ready_queue: ReadyQueue,
    ready_indexes: Vec<usize>,
    /// The connecting devices whose sockets are ready.
    handshake_indexes: VecDeque<usize>,
    /// The devices without a connection whose sessions want one, and since when.
    due_connects: VecDeque<(Instant, usize)>,
    /// The devices that are draining a backlog and whose sockets are ready.
    backlog_indexes: VecDeque<usize>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    connectors: Vec<Connector>,
    connect_count: usize,
}

impl<'a> Worker<'a> {
    /// Creates a worker without devices.
    pub fn new(setup: &'a WorkerSetup, workload: &'a Workload, population: &'a Population) -> anyhow::Result<Self> {
        Ok(Self {
            setup,
            workload,
            population,
            clock: Clock::new(setup.clock_origin),
            executed_phases: Vec::new(),
            phase: PhaseState::default(),
            account_ids: Vec::new(),
            devices: Vec::new(),
            first_device_indexes: Vec::new(),
            known_addresses: BTreeMap::new(),
            active_task_count: 0,
            pending_send_count: 0,
            resync_required_count: 0,
            refused_operations: Vec::new(),
            protocol_violations: Report::default(),
            last_progress_at: Instant::now(),
            last_disconnect_cause: None,
            scratch_buffer: Vec::new(),
            ready_queue: ReadyQueue::default(),
            ready_indexes: Vec::new(),
            handshake_indexes: VecDeque::new(),
            due_connects: VecDeque::new(),
            backlog_indexes: VecDeque::new(),
            timers: BinaryHeap::new(),
            connectors: create_connectors(&setup.client_config)?,
            connect_count: 0,
        })
    }

    /// Returns the worker's own accounts.
    pub fn list_own_accounts(&self) -> impl Iterator<Item = AccountNumber> + use<> {
        (self.setup.worker_index..self.population.account_count()).step_by(self.setup.worker_count as usize)
    }

    /// Returns the indexes in `devices` of the devices of `account`. The range is empty if another worker owns it.
    pub fn list_own_indexes(&self, account: AccountNumber) -> std::ops::Range<usize> {
        if account % self.setup.worker_count != self.setup.worker_index {
            return 0..0;
        }
        let first_index = self.first_device_indexes[(account / self.setup.worker_count) as usize] as usize;
        first_index..first_index + self.population.list_devices(account).len()
    }

    /// Returns the index in `devices` of `device`, unless another worker owns it.
    pub fn find_own_index(&self, device: DeviceNumber) -> Option<usize> {
        let mut indexes = self.list_own_indexes(self.population.find_account(device));
        (!indexes.is_empty()).then(|| indexes.nth(self.population.find_device_index(device) as usize - 1))?
    }

    /// Runs the loop until `poll_condition` returns true. Returns false instead if progress stops.
    pub async fn run_until(
        &mut self,
        mut poll_condition: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<bool> {
        self.last_progress_at = Instant::now();
        while !poll_condition(self)? {
            if self.last_progress_at.elapsed() > PROGRESS_TIMEOUT {
                return Ok(false);
            }
            self.run_tick().await?;
        }
        Ok(true)
    }

    /// Handles ready sockets, due events and timers, and sleeps for the rest of the tick.
    pub async fn run_tick(&mut self) -> anyhow::Result<()> {
        let tick_end = Instant::now() + if self.phase.is_timed() { TRAFFIC_TICK } else { IDLE_TICK };
        self.dispatch_due_events()?;
        // The runtime polls the sockets and calls the wakers.
        tokio::task::yield_now().await;
        let polled_at = Instant::now();
        let mut ready_indexes = std::mem::take(&mut self.ready_indexes);
        self.ready_queue.take_indexes(&mut ready_indexes);
        for index in ready_indexes.drain(..) {
            if matches!(self.devices[index].link, Link::Connecting(_)) {
                self.handshake_indexes.push_back(index);
            } else if self.devices[index].is_draining_backlog {
                self.backlog_indexes.push_back(index);
            } else {
                self.read_frames(index)?;
                self.dispatch_due_events()?;
            }
        }
        // A session must not time out on an answer that arrived while the worker was busy.
        self.fire_timers(polled_at)?;
        self.advance_connects()?;
        self.read_backlogs()?;
        self.ready_queue.take_indexes(&mut ready_indexes);
        if ready_indexes.len() + self.handshake_indexes.len() + self.due_connects.len() + self.backlog_indexes.len()
            == 0
        {
            std::thread::sleep(tick_end.saturating_duration_since(Instant::now()));
        }
        self.ready_indexes = ready_indexes;
        Ok(())
    }

    /// Continues handshakes, and then starts new ones, for a limited time. Real devices do not share a CPU, so a mass
    /// reconnect must neither delay the connected ones nor make handshakes time out in the worker's own queue.
    fn advance_connects(&mut self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        while started_at.elapsed() < BULK_TIME_PER_TICK {
            if let Some(index) = self.handshake_indexes.pop_front() {
                self.read_frames(index)?;
            } else if let Some((due_at, index)) = self.due_connects.pop_front() {
                let now = Instant::now();
                self.phase.measurements.record_lag(self.clock.convert_instant(due_at), self.clock.convert_instant(now));
                while self.execute_next_action(index, now) {}
                self.read_frames(index)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    fn read_backlogs(&mut self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        while started_at.elapsed() < BULK_TIME_PER_TICK
            && let Some(index) = self.backlog_indexes.pop_front()
        {
            self.read_frames(index)?;
        }
        Ok(())
    }

    fn fire_timers(&mut self, polled_at: Instant) -> anyhow::Result<()> {
        while let Some(&Reverse((deadline, index))) = self.timers.peek().filter(|timer| timer.0.0 <= polled_at) {
            self.timers.pop();
            let device = &mut self.devices[index];
            if device.timer_deadline.take_if(|&mut current| current == deadline).is_none() {
                continue;
            }
            if matches!(device.link, Link::Closed) {
                self.due_connects.push_back((deadline, index));
                continue;
            }
            match device.slow_reader {
                // It cannot tell a silent node from its own unread socket.
                Some(_) if device.session.is_established() => device.waker.wake_by_ref(),
                _ => device.session.handle_timeout(polled_at),
            }
            self.drive_session(index, Instant::now())?;
            self.dispatch_due_events()?;
        }
        Ok(())
    }

    fn read_frames(&mut self, index: usize) -> anyhow::Result<()> {
        let device = &mut self.devices[index];
        let mut now = Instant::now();
        let mut byte_count = 0;
        while device.find_read_delay(now).is_none() {
            match device.link.poll_frame(&device.waker) {
                Ok(Some(frame)) => {
                    now = Instant::now();
                    byte_count += frame.len();
                    if let Some(reader) = device.slow_reader.as_mut().filter(|_| device.session.is_established()) {
                        reader.record_read(
                            frame.len(),
                            now,
                            self.clock.to_instant(self.phase.measurements.interval_us.end),
                        );
                    }
                    device.session.handle_frame(frame, now);
                }
                Ok(None) => break,
                Err(cause) => {
                    device.link = Link::Closed;
                    device.session.handle_connection_lost(cause, now);
                }
            }
            if byte_count >= MAX_READ_BYTES_PER_TURN {
                device.waker.wake_by_ref();
                break;
            }
        }
        self.drive_session(index, now)
    }

    /// Handles the events and executes the actions of a session that has had an input.
    pub fn drive_session(&mut self, index: usize, now: Instant) -> anyhow::Result<()> {
        while let Some(event) = self.devices[index].session.poll_event() {
            self.handle_session_event(index, event, now)?;
        }
        // The first round transmits the last acknowledgement of a device that the second one disconnects.
        self.execute_actions(index, now);
        self.devices[index].update_connection(now);
        self.execute_actions(index, now);

        let device = &mut self.devices[index];
        let deadline = match device.find_read_delay(now) {
            Some(read_at) => {
                Some(device.session.poll_timeout().filter(|&at| at > now).map_or(read_at, |at| at.min(read_at)))
            }
            None => device.session.poll_timeout(),
        };
        if let Some(deadline) = deadline.filter(|&new| device.timer_deadline.is_none_or(|current| new < current)) {
            device.timer_deadline = Some(deadline);
            self.timers.push(Reverse((deadline, index)));
        }
        Ok(())
    }

    /// Executes the actions on the current connection. A new one waits for its timer and [`Self::advance_connects`].
    fn execute_actions(&mut self, index: usize, now: Instant) {
        while !matches!(self.devices[index].link, Link::Closed) && self.execute_next_action(index, now) {}
        let device = &mut self.devices[index];
        if let Err(cause) = device.link.write_frames(&device.waker) {
            device.link = Link::Closed;
            device.session.handle_connection_lost(cause, now);
            device.waker.wake_by_ref();
        }
    }

    /// Returns false if the session has no action.
    fn execute_next_action(&mut self, index: usize, now: Instant) -> bool {
        let device = &mut self.devices[index];
        match device.session.poll_action(now) {
            Some(Action::Connect(address)) => {
                self.connect_count += 1;
                device.link = Link::open(self.connectors[self.connect_count % self.connectors.len()].clone(), address);
            }
            Some(Action::Transmit(frame)) => device.link.queue_frame(frame),
            Some(Action::Close) => device.link = Link::Closed,
            None => return false,
        }
        true
    }
}

/// If the cluster is on loopback, returns connectors with random loopback source addresses, which other workers and
/// runs are unlikely to share.
fn create_connectors(client_config: &ClientConfig) -> anyhow::Result<Vec<Connector>> {
    let connector = Connector::new(client_config)?;
    let is_loopback = |address: &String| {
        address.parse::<SocketAddr>().is_ok_and(|address| address.is_ipv4() && address.ip().is_loopback())
    };
    if !client_config.addresses.iter().all(is_loopback) {
        return Ok(vec![connector]);
    }
    let source_addresses = Ipv4Addr::new(127, 1, 0, 0).to_bits()..Ipv4Addr::new(127, 255, 0, 0).to_bits();
    let draw_address = || IpAddr::V4(rand::random_range(source_addresses.clone()).into());
    Ok((0..SOURCE_ADDRESS_COUNT).map(|_| connector.clone().with_local_address(draw_address())).collect())
}

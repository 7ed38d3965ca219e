//! The worker's state, and the loop that moves frames between its sessions and their sockets.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use ruvo_checker::DeviceNumber;
use ruvo_protocol::ClientConfig;
use ruvo_session::transport::Connector;
use ruvo_session::{Action, SessionConfig};

use super::Environment;
use super::account_keys::AccountKeys;
use super::device::Device;
use super::journal::Journal;
use super::ledger::{Ledger, Record};
use super::link::{Link, LinkInput, ReadyQueue, STANDBY_FLAG};
use super::phase::PhaseState;
use super::push::PushReceiver;
use super::storage::Storage;
use crate::clock::Clock;
use crate::control::WorkerSetup;
use crate::population::Population;
use crate::remote::MirrorClient;
use crate::schedule::{Event, Schedule};
use crate::usage::MachineMonitor;
use crate::workload::Workload;

/// A local worker sleeps until the next tick instead of blocking in `epoll_wait`, whose timeout has a resolution of 1 ms. A
/// tick also batches wake-ups. It adds at most its length to a send and to a receipt, and both count as latency.
const TRAFFIC_TICK: Duration = Duration::from_micros(250);
/// The tick outside timed phases.
const IDLE_TICK: Duration = Duration::from_millis(1);
/// A remote worker may share one CPU with the relay, so it has no tick and blocks, for at most this long.
const MAX_BLOCKING_TIME: Duration = Duration::from_millis(50);
/// A device yields to the others after reading this much.
const MAX_READ_BYTES_PER_TURN: usize = 128 << 10;
/// TLS handshakes, and again backlogs, get as much of a tick as the other devices took, and at least this.
const MIN_BULK_TIME: Duration = Duration::from_micros(500);
/// Each has its own ephemeral ports, of which closed connections hold many for a minute.
const SOURCE_ADDRESS_COUNT: usize = 16;
/// A wait ends if no send, envelope or task has completed for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a remote worker outside timed phases, where a timeout fails it. It may be waiting for one slow machine.
const REMOTE_PROGRESS_TIMEOUT: Duration = Duration::from_secs(150);

pub struct Worker<'a> {
    pub setup: &'a WorkerSetup,
    pub workload: &'a Workload,
    pub population: &'a Population,
    pub environment: Environment,
    pub clock: Clock,
    /// The most by which `clock` differs from the coordinator's.
    pub clock_error: Duration,
    /// When the worker was ready for its first command. An earlier event is a repetition after a restart.
    pub resumed_us: u64,
    pub schedule: Schedule<'a>,
    /// The events of each phase in `ledger`.
    pub phase_events: Vec<Vec<Event>>,
    pub phase: PhaseState,
    pub ledger: Ledger,
    /// Present in a remote worker.
    pub storage: Option<Storage>,
    pub monitor: Option<MachineMonitor>,
    pub push_receiver: Option<PushReceiver>,
    pub client_config: ClientConfig,
    pub session_config: Arc<SessionConfig>,
    pub account_keys: AccountKeys<'a>,
    /// The worker's own devices, in ascending order of number.
    pub devices: Vec<Device>,
    /// For each own account, the index in `devices` of its first device.
    first_device_indexes: Vec<u32>,
    /// The sends whose outcome, or that of an earlier send of their device, is not durable.
    pub unconfirmed_send_count: usize,
    pub last_progress_at: Instant,
    /// The cause of the last lost connection, for error messages.
    pub last_disconnect_cause: Option<String>,
    pub scratch_buffers: [Vec<u8>; 2],
    pub ready_queue: ReadyQueue,
    ready_indexes: Vec<usize>,
    /// The connecting devices whose sockets are ready.
    handshake_indexes: VecDeque<usize>,
    /// The same for standby connections, which wait for the primary ones.
    standby_handshake_indexes: VecDeque<usize>,
    /// The devices without a connection whose sessions want one, and since when.
    due_connects: VecDeque<(Instant, usize)>,
    /// The devices that are draining a backlog and whose sockets are ready.
    backlog_indexes: VecDeque<usize>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    connectors: Vec<Connector>,
    connect_count: usize,
}

impl<'a> Worker<'a> {
    /// Creates a worker with offline devices, or the one that its journal describes.
    pub fn new(
        setup: &'a WorkerSetup,
        environment: Environment,
        workload: &'a Workload,
        population: &'a Population,
    ) -> anyhow::Result<Self> {
        let (mut first_device_indexes, mut device_count) = (Vec::new(), 0);
        for account in setup.partition.select_numbers(0..population.account_count()) {
            first_device_indexes.push(device_count as u32);
            device_count += population.list_devices(account).len();
        }
        let mut ledger = Ledger::new(device_count);
        let (storage, monitor) = match &environment {
            Environment::Local(_) => (None, None),
            Environment::Remote { journal_path, monitor, key, .. } => {
                let mirror_address = setup.mirror_addresses.get(setup.partition.index as usize);
                let mirror = mirror_address.map(|address| MirrorClient::new(address, key, setup.key_seed));
                let journal = Journal::open(journal_path, setup.key_seed, mirror, |record| ledger.apply_record(record))
                    .with_context(|| format!("cannot open {}", journal_path.display()))?;
                (Some(Storage::new(journal)), Some(MachineMonitor::new(monitor.clone())?))
            }
        };
        let mut schedule = Schedule::new(workload, population, setup.partition);
        let phase_events =
            ledger.phases.iter().map(|(phase, _)| schedule.generate_phase(phase)).collect::<Result<_, _>>()?;
        let mut client_config: ClientConfig = setup.client_config_text.parse()?;
        // Devices that reach none of their replicas would overload the file's few nodes.
        if !setup.node_addresses.is_empty() {
            client_config.addresses = setup.list_fallback_addresses();
        }
        let (clock, clock_error) = environment.read_clock()?;
        let mut worker = Self {
            setup,
            workload,
            population,
            environment,
            clock,
            clock_error,
            resumed_us: u64::MAX,
            schedule,
            phase_events,
            phase: PhaseState::default(),
            ledger,
            storage,
            monitor,
            push_receiver: (setup.push_service_address.map(PushReceiver::connect).transpose())
                .context("cannot connect to the mock push service")?,
            session_config: Arc::new(SessionConfig::new(&client_config, workload.build_session_options())),
            account_keys: AccountKeys::new(setup, population),
            devices: Vec::with_capacity(device_count),
            first_device_indexes,
            unconfirmed_send_count: 0,
            last_progress_at: Instant::now(),
            last_disconnect_cause: None,
            scratch_buffers: Default::default(),
            ready_queue: ReadyQueue::default(),
            ready_indexes: Vec::new(),
            handshake_indexes: VecDeque::new(),
            standby_handshake_indexes: VecDeque::new(),
            due_connects: VecDeque::new(),
            backlog_indexes: VecDeque::new(),
            timers: BinaryHeap::new(),
            connectors: create_connectors(&client_config)?,
            connect_count: 0,
            client_config,
        };
        worker.create_devices()?;
        worker.replay_earlier_phases()?;
        worker.resumed_us = worker.clock.read_us();
        Ok(worker)
    }

    /// Returns the index in `devices` of an own device.
    pub fn find_own_index(&self, device: DeviceNumber) -> usize {
        let account = self.population.find_account(device);
        let first_index = self.first_device_indexes[self.setup.partition.find_local_index(account)];
        (first_index + device - self.population.list_devices(account).start) as usize
    }

    /// Adopts the newest estimate of the coordinator's clock. Fails if the run has ended.
    pub fn update_clock(&mut self) -> anyhow::Result<()> {
        (self.clock, self.clock_error) = self.environment.read_clock()?;
        Ok(())
    }

    /// Runs the loop until `poll_condition` returns true. Returns false instead if progress stops.
    pub async fn run_until(
        &mut self,
        mut poll_condition: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<bool> {
        self.last_progress_at = Instant::now();
        let is_remote_and_untimed = self.environment.is_remote() && !self.phase.is_timed();
        let timeout = if is_remote_and_untimed { REMOTE_PROGRESS_TIMEOUT } else { PROGRESS_TIMEOUT };
        while !poll_condition(self)? {
            if self.last_progress_at.elapsed() > timeout {
                return Ok(false);
            }
            self.run_tick().await?;
        }
        Ok(true)
    }

    /// Handles ready sockets, due events and timers. If it is idle, a remote worker waits before, and a local one after.
    pub async fn run_tick(&mut self) -> anyhow::Result<()> {
        let tick_end = Instant::now() + if self.phase.is_timed() { TRAFFIC_TICK } else { IDLE_TICK };
        let wake_at = self.find_wake_time();
        if let Some(wake_at) = wake_at {
            // Either outcome ends the wait.
            let _ = tokio::time::timeout_at(wake_at.into(), self.ready_queue.wait_for_index()).await;
        }
        self.update_clock()?;
        self.dispatch_due_events()?;
        if wake_at.is_none() {
            // The runtime polls the sockets and calls the wakers.
            tokio::task::yield_now().await;
        }
        let polled_at = Instant::now();
        let mut ready_indexes = std::mem::take(&mut self.ready_indexes);
        self.ready_queue.take_indexes(&mut ready_indexes);
        for index in ready_indexes.drain(..) {
            if index & STANDBY_FLAG != 0 {
                let index = index & !STANDBY_FLAG;
                match self.devices[index].standby_link {
                    Link::Connecting(..) => self.standby_handshake_indexes.push_back(index),
                    _ => self.read_standby_frames(index)?,
                }
            } else if matches!(self.devices[index].link, Link::Connecting(..)) {
                self.handshake_indexes.push_back(index);
            } else if self.devices[index].drain_started_us.is_some() {
                self.backlog_indexes.push_back(index);
            } else {
                self.read_frames(index)?;
                self.dispatch_due_events()?;
            }
        }
        // A session must not time out on an answer that arrived while the worker was busy.
        self.fire_timers(polled_at)?;
        self.deliver_wake_ups(polled_at)?;
        let bulk_time = polled_at.elapsed().max(MIN_BULK_TIME);
        self.advance_connects(bulk_time)?;
        self.read_backlogs(bulk_time)?;
        self.poll_journal()?;
        self.ready_queue.take_indexes(&mut ready_indexes);
        self.ready_indexes = ready_indexes;
        if !self.environment.is_remote() && self.is_idle() {
            std::thread::sleep(tick_end.saturating_duration_since(Instant::now()));
        }
        Ok(())
    }

    fn is_idle(&self) -> bool {
        let queues = [&self.handshake_indexes, &self.standby_handshake_indexes, &self.backlog_indexes];
        self.ready_indexes.is_empty() && self.due_connects.is_empty() && queues.iter().all(|queue| queue.is_empty())
    }

    /// Returns until when a remote worker may block, if it may.
    fn find_wake_time(&self) -> Option<Instant> {
        let (storage, now) = (self.storage.as_ref().filter(|_| self.is_idle())?, Instant::now());
        let event_at = self.find_next_event_us().map(|time_us| self.clock.to_instant(time_us));
        let deadlines = [event_at, self.timers.peek().map(|timer| timer.0.0), storage.find_poll_time(now)];
        Some(deadlines.into_iter().flatten().fold(now + MAX_BLOCKING_TIME, Instant::min))
            .filter(|&wake_at| wake_at > now)
    }

    /// Continues handshakes, and then starts new ones, for a limited time. Real devices do not share a CPU, so a mass
    /// reconnect must neither delay the connected ones nor make handshakes time out in the worker's own queue.
    fn advance_connects(&mut self, bulk_time: Duration) -> anyhow::Result<()> {
        let started_at = Instant::now();
        while started_at.elapsed() < bulk_time {
            if let Some(index) = self.handshake_indexes.pop_front() {
                self.read_frames(index)?;
            } else if let Some((due_at, index)) = self.due_connects.pop_front() {
                self.start_connection(index, due_at)?;
            } else if let Some(index) = self.standby_handshake_indexes.pop_front() {
                self.read_standby_frames(index)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    fn start_connection(&mut self, index: usize, due_at: Instant) -> anyhow::Result<()> {
        let now = Instant::now();
        let [due_us, now_us] = [due_at, now].map(|instant| self.clock.convert_instant(instant));
        self.add_record(Record::Lag { due_us, now_us });
        while self.execute_next_action(index, now) {}
        self.read_frames(index)
    }

    fn read_backlogs(&mut self, bulk_time: Duration) -> anyhow::Result<()> {
        let started_at = Instant::now();
        while started_at.elapsed() < bulk_time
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
                // A takeover has no handshake, so it does not wait for those of other devices.
                match device.session.standby_address() {
                    Some(_) => self.start_connection(index, deadline)?,
                    None => self.due_connects.push_back((deadline, index)),
                }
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
        let mut now = Instant::now();
        let mut byte_count = 0;
        while self.devices[index].find_read_delay(now).is_none() {
            let device = &mut self.devices[index];
            match device.link.poll_input(&device.waker) {
                Ok(Some(LinkInput::Opened)) => {
                    now = Instant::now();
                    device.session.handle_connection_opened(now);
                    self.execute_actions(index, now);
                }
                Ok(Some(LinkInput::Frame(frame))) => {
                    now = Instant::now();
                    byte_count += frame.len();
                    if let Some(reader) = device.slow_reader.as_mut().filter(|_| device.session.is_established()) {
                        reader.record_read(
                            frame.len(),
                            now,
                            self.clock.to_instant(self.ledger.measurements.interval_us.end),
                        );
                    }
                    device.session.handle_frame(frame, now);
                }
                Ok(None) if device.link.take_queue_notice() => device.session.handle_queued_handshake(now),
                Ok(None) => break,
                Err(cause) => {
                    device.link = Link::Closed;
                    device.session.handle_connection_lost(cause, now);
                }
            }
            if byte_count >= MAX_READ_BYTES_PER_TURN {
                self.devices[index].waker.wake_by_ref();
                break;
            }
        }
        self.drive_session(index, now)
    }

    fn read_standby_frames(&mut self, index: usize) -> anyhow::Result<()> {
        self.devices[index].poll_standby();
        self.drive_session(index, Instant::now())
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
        let mut open_link = |address| {
            self.connect_count += 1;
            let connector = self.connectors[self.connect_count % self.connectors.len()].clone();
            Link::open(connector.with_tickets(device.tickets.clone()), address)
        };
        match device.session.poll_action(now) {
            Some(Action::Connect(address)) => device.link = open_link(address),
            Some(Action::Transmit(frame)) => device.link.queue_frame(frame),
            Some(Action::Close) => device.link = Link::Closed,
            Some(Action::ConnectStandby(address)) => {
                device.standby_link = open_link(address);
                device.standby_waker.wake_by_ref();
            }
            Some(Action::TransmitStandby(frame)) => {
                device.standby_link.queue_frame(frame);
                device.standby_waker.wake_by_ref();
            }
            Some(Action::CloseStandby) => device.standby_link = Link::Closed,
            Some(Action::PromoteStandby) => device.link = std::mem::replace(&mut device.standby_link, Link::Closed),
            Some(Action::SwapConnections) => {
                std::mem::swap(&mut device.link, &mut device.standby_link);
                device.waker.wake_by_ref();
                device.standby_waker.wake_by_ref();
            }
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

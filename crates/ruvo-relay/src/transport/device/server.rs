//! The device connections of one thread: which of them reads, writes or shakes hands next, and for how long.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Registry, Token};
use rustls::ServerConfig;
use ruvo_node::ConnectionId;
use ruvo_storage::prefetch;
use slab::Slab;

use super::connection::{Connection, ReadKind};
use super::{AcceptedSocket, DeviceCommand, DeviceEvent, DeviceEvents};
use crate::reloadable::Reloadable;
use crate::transport::counters::SharedCounters;
use crate::transport::poller::find_earliest;
use crate::transport::tls_stream::{ReadBuffers, StreamError, TlsStream, WriteBuffers};

/// The live reads of one round. Connections beyond either limit are first in the next round.
const MAX_ROUND_READ_COUNT: usize = 1_024;
const MAX_ROUND_READ_BYTES: usize = 1 << 20;
/// The connections that are prefetched and then written together, which takes about 0.25 ms.
const WRITE_GROUP_SIZE: usize = 16;
const MAX_PREFETCHED_FRAME_BYTES: usize = 256;
/// The most time per round for connections that start or end. A delivery passes about eight rounds, so this bounds what a
/// storm of them adds to its latency.
const CHURN_TIME: Duration = Duration::from_millis(2);
/// A device whose ClientHello has waited this long is told so. It then waits, instead of opening another connection
/// after its `connect_timeout`. See `journal/reconnect-storms.md`.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(50);
/// The time that a closing connection has to take its last output and close its side.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// At this interval, an unfinished handshake is closed if the node has no capacity for another socket.
const EVICTION_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// How late a timeout may fire, so that a stream of connections does not cause a wake-up for each.
const TIMEOUT_SLACK: Duration = Duration::from_millis(200);

/// A [`ConnectionId`] is a serial number, the server's index and the slot, from the highest bits to the lowest.
const SLOT_BITS: u32 = 22;
const SERVER_INDEX_BITS: u32 = 6;
pub const MAX_SOCKET_COUNT: usize = 1 << SLOT_BITS;
pub const MAX_SERVER_COUNT: usize = 1 << SERVER_INDEX_BITS;

/// What every [`DeviceServer`] of a node is created with.
#[derive(Clone)]
pub struct ServerSettings {
    pub tls_config: Reloadable<ServerConfig>,
    /// Whether a connection may start with its HTTP request, without TLS.
    pub allows_plaintext: bool,
    pub handshake_timeout: Duration,
    /// The limit for the incomplete input and unwritten output of all connections. Above it, the connections that hold
    /// the most are closed.
    pub max_buffered_bytes: usize,
    pub counters: SharedCounters,
}

/// Serves device sockets, whose tokens are their slots. One round is [`Self::record_event`] for each event,
/// [`Self::read`], any number of [`Self::apply_command`], and [`Self::flush`].
pub struct DeviceServer {
    settings: ServerSettings,
    server_index: usize,
    registry: Registry,
    /// Boxed, so that growing the slab does not stall the thread by copying tens of megabytes.
    slots: Slab<Box<Slot>>,
    next_serial: u64,
    buffers: ReadBuffers,
    write_buffers: WriteBuffers,
    buffered_bytes: usize,
    /// A readable connection is in the queue of its [`ReadKind`], and after a hang-up possibly in its earlier one too.
    live_queue: VecDeque<ConnectionId>,
    transition_queue: VecDeque<ConnectionId>,
    /// Served newest first. In an overload, the oldest devices are about to give up, and would waste the work.
    key_exchange_queue: VecDeque<ConnectionId>,
    commands: Vec<(ConnectionId, DeviceCommand)>,
    applied_command_count: usize,
    /// The connections that have output without a command.
    flush_queue: Vec<ConnectionId>,
    /// Each kind of timeout has one length, so its deadlines are in order.
    handshake_deadlines: VecDeque<(Instant, ConnectionId)>,
    announcement_deadlines: VecDeque<(Instant, ConnectionId)>,
    close_deadlines: VecDeque<(Instant, ConnectionId)>,
    eviction_checks: VecDeque<(Instant, ConnectionId)>,
    round_start: Instant,
    /// What the node has yet to be told.
    pub events: DeviceEvents,
}

/// A connection and its membership in the server's queues and totals. The allocator's size class after 384 bytes is 448.
struct Slot {
    connection: Connection,
    /// The address and the port, which take 12 bytes less than a [`SocketAddr`].
    client_address: (IpAddr, u16),
    has_read: bool,
    is_read_queued: bool,
    is_flush_queued: bool,
    has_close_deadline: bool,
    buffered_bytes: usize,
}

/// Returns the index of the server that owns `connection_id`.
pub fn get_server_index(connection_id: ConnectionId) -> usize {
    (connection_id.0 >> SLOT_BITS) as usize % MAX_SERVER_COUNT
}

fn get_slot_index(connection_id: ConnectionId) -> usize {
    connection_id.0 as usize % MAX_SOCKET_COUNT
}

impl DeviceServer {
    pub fn new(settings: ServerSettings, server_index: usize, registry: &Registry) -> io::Result<Self> {
        Ok(Self {
            settings,
            server_index,
            registry: registry.try_clone()?,
            slots: Slab::new(),
            next_serial: 0,
            buffers: ReadBuffers::default(),
            write_buffers: WriteBuffers::default(),
            buffered_bytes: 0,
            live_queue: VecDeque::new(),
            transition_queue: VecDeque::new(),
            key_exchange_queue: VecDeque::new(),
            commands: Vec::new(),
            applied_command_count: 0,
            flush_queue: Vec::new(),
            handshake_deadlines: VecDeque::new(),
            announcement_deadlines: VecDeque::new(),
            close_deadlines: VecDeque::new(),
            eviction_checks: VecDeque::new(),
            round_start: Instant::now(),
            events: Vec::new(),
        })
    }

    /// When the next round must start, without a further event.
    pub fn deadline(&self) -> Option<Instant> {
        let queues = [&self.live_queue, &self.transition_queue, &self.key_exchange_queue];
        if queues.iter().any(|queue| !queue.is_empty()) || !self.events.is_empty() || !self.flush_queue.is_empty() {
            return Some(self.round_start);
        }
        let queues = [&self.handshake_deadlines, &self.close_deadlines, &self.eviction_checks];
        find_earliest(queues.map(|queue| queue.front().map(|&(deadline, _)| deadline + TIMEOUT_SLACK)))
    }

    /// Starts to load the connection whose socket has `token`, if there is one, into the CPU's caches.
    pub fn prefetch_connection(&self, Token(slot_index): Token) {
        self.slots.get(slot_index).into_iter().for_each(|slot| prefetch(&**slot));
    }

    pub fn record_event(&mut self, event: &Event) {
        if let Some(slot) = self.slots.get_mut(event.token().0) {
            let read_kind = slot.connection.read_kind();
            slot.connection.stream.record_event(event);
            // A device that hangs up must not hold its socket at the bottom of the key exchange queue.
            slot.is_read_queued &= slot.connection.read_kind() == read_kind;
            self.schedule_connection(event.token().0);
        }
    }

    /// Gives each live connection one read, in the order in which they became readable, and applies the timeouts.
    pub fn read(&mut self, now: Instant) {
        self.round_start = now;
        let max_read_count = self.live_queue.len().min(MAX_ROUND_READ_COUNT);
        let (mut read_count, mut read_bytes) = (0, 0);
        while read_count < max_read_count
            && read_bytes < MAX_ROUND_READ_BYTES
            && let Some(connection_id) = self.live_queue.pop_front()
        {
            read_count += 1;
            read_bytes += self.read_connection(connection_id);
        }
        self.settings.counters.device_read_count.add(read_count as u64);
        while let Some((_, connection_id)) = self.handshake_deadlines.pop_front_if(|&mut (deadline, _)| deadline <= now)
        {
            self.update_slot(connection_id, |slot, _, events| {
                if slot.connection.is_upgrading() {
                    slot.connection.evict("the handshake exceeded handshake_timeout", events);
                }
            });
        }
        while let Some((_, connection_id)) = self.close_deadlines.pop_front_if(|&mut (deadline, _)| deadline <= now) {
            self.update_slot(connection_id, |slot, _, events| slot.connection.abort(events));
        }
        self.evict_unfinished_handshakes(now);
        self.announce_waiting_handshakes(now);
    }

    /// It needs no timer, since rounds follow each other while a handshake waits.
    fn announce_waiting_handshakes(&mut self, now: Instant) {
        while let Some((_, connection_id)) = self.announcement_deadlines.pop_front_if(|&mut (due_at, _)| due_at <= now)
        {
            self.update_slot(connection_id, |slot, _, _| {
                if !slot.has_read && slot.is_read_queued {
                    slot.connection.stream.announce_handshake();
                }
            });
        }
    }

    fn evict_unfinished_handshakes(&mut self, now: Instant) {
        while let Some((_, connection_id)) = self.eviction_checks.pop_front_if(|&mut (check_at, _)| check_at <= now) {
            let mut is_upgrading = false;
            self.update_slot(connection_id, |Slot { connection, .. }, _, events| {
                if connection.is_upgrading() && !connection.permit.has_capacity() {
                    connection.evict("the handshake is unfinished, and the node is at its limit of sockets", events);
                }
                is_upgrading = connection.is_upgrading();
            });
            self.eviction_checks.extend(is_upgrading.then_some((now + EVICTION_CHECK_INTERVAL, connection_id)));
        }
    }

    /// Takes over an accepted socket.
    pub fn add_socket(&mut self, accepted: AcceptedSocket) {
        if let Err(error) = self.insert_connection(accepted) {
            tracing::warn!(%error, "cannot serve a device socket");
        }
    }

    fn insert_connection(&mut self, accepted: AcceptedSocket) -> Result<(), StreamError> {
        let AcceptedSocket { socket, permit, client_address, input } = accepted;
        let entry = self.slots.vacant_entry();
        let slot_index = entry.key();
        let mut stream = TlsStream::new_server(socket, self.settings.tls_config.load())?;
        stream.restore_input(input);
        stream.allows_plaintext = self.settings.allows_plaintext;
        stream.register(&self.registry, Token(slot_index))?;
        self.next_serial += 1;
        let prefix = self.next_serial << SERVER_INDEX_BITS | self.server_index as u64;
        let connection_id = ConnectionId(prefix << SLOT_BITS | slot_index as u64);
        entry.insert(Box::new(Slot {
            connection: Connection::new(connection_id, stream, permit),
            client_address: (client_address.ip(), client_address.port()),
            has_read: false,
            is_read_queued: false,
            is_flush_queued: false,
            has_close_deadline: false,
            buffered_bytes: 0,
        }));
        self.handshake_deadlines.push_back((self.round_start + self.settings.handshake_timeout, connection_id));
        self.eviction_checks.push_back((self.round_start + EVICTION_CHECK_INTERVAL, connection_id));
        self.schedule_connection(slot_index);
        Ok(())
    }

    /// Applies `command` in the next [`Self::flush`], unless its connection has ended. Consecutive commands for one
    /// connection share a write.
    pub fn apply_command(&mut self, connection_id: ConnectionId, command: DeviceCommand) {
        self.commands.push((connection_id, command));
    }

    /// Writes to each connection that has output, and then spends the round's time for connections that start or end.
    pub fn flush(&mut self) {
        self.flush_connections();
        if !self.transition_queue.is_empty() || !self.key_exchange_queue.is_empty() {
            self.serve_churn();
        }
        if self.buffered_bytes > self.settings.max_buffered_bytes {
            self.evict_largest_connections();
        }
    }

    /// Applies the commands of the next few connections and writes to them. Returns whether there were any.
    pub fn write_connections(&mut self) -> bool {
        let commands = std::mem::take(&mut self.commands);
        let first_index = self.applied_command_count;
        let batches = commands[first_index..].chunk_by(|left, right| left.0 == right.0).take(WRITE_GROUP_SIZE);
        self.applied_command_count += batches.clone().map(<[_]>::len).sum::<usize>();
        self.prefetch_commands(&commands[first_index..self.applied_command_count]);
        batches.for_each(|batch| self.flush_connection(batch[0].0, batch));
        self.commands = commands;
        self.applied_command_count > first_index
    }

    fn flush_connections(&mut self) {
        while self.write_connections() {}
        self.commands.clear();
        self.applied_command_count = 0;
        for connection_id in std::mem::take(&mut self.flush_queue) {
            self.flush_connection(connection_id, &[]);
        }
        debug_assert!(self.flush_queue.is_empty(), "a flushed connection needs no flush");
    }

    fn prefetch_commands(&self, commands: &[(ConnectionId, DeviceCommand)]) {
        for (connection_id, command) in commands {
            self.prefetch_connection(Token(get_slot_index(*connection_id)));
            if let DeviceCommand::Send(frame) = command {
                prefetch(&frame[..frame.len().min(MAX_PREFETCHED_FRAME_BYTES)]);
            }
        }
    }

    fn flush_connection(&mut self, connection_id: ConnectionId, commands: &[(ConnectionId, DeviceCommand)]) {
        let mut buffers = std::mem::take(&mut self.write_buffers);
        let mut has_written = false;
        self.update_slot(connection_id, |slot, _, events| {
            slot.is_flush_queued = false;
            let commands = commands.iter().map(|(_, command)| command);
            has_written = slot.connection.flush(commands, &mut buffers, events) && !slot.connection.is_upgrading();
        });
        self.write_buffers = buffers;
        self.settings.counters.device_write_count.add(has_written.into());
    }

    fn serve_churn(&mut self) {
        let mut upgraded_ids = Vec::new();
        let end = Instant::now() + CHURN_TIME;
        while Instant::now() < end
            && let Some(connection_id) =
                self.transition_queue.pop_front().or_else(|| self.key_exchange_queue.pop_back())
        {
            self.read_connection(connection_id);
            self.settings.counters.device_read_count.add(1);
            // The upgrade response waits for the next round, in which it shares a write with the node's challenge.
            if self.events.last() == Some(&(connection_id, DeviceEvent::Connected)) {
                upgraded_ids.append(&mut self.flush_queue);
            }
            self.flush_connections();
        }
        self.flush_queue = upgraded_ids;
        // An overload never reaches the oldest entries, whose connections end by `handshake_timeout` at the latest.
        let has_ended =
            |id: &mut ConnectionId| self.slots.get(get_slot_index(*id)).is_none_or(|slot| slot.connection.id != *id);
        while self.key_exchange_queue.pop_front_if(has_ended).is_some() {}
    }

    fn read_connection(&mut self, connection_id: ConnectionId) -> usize {
        let mut read_bytes = 0;
        self.update_slot(connection_id, |slot, buffers, events| {
            (slot.is_read_queued, slot.has_read) = (false, true);
            read_bytes = slot.connection.read(buffers, events);
        });
        read_bytes
    }

    /// Frees a quarter of `max_buffered_bytes`, so that the scan is rare.
    fn evict_largest_connections(&mut self) {
        let holders = self.slots.iter().filter(|(_, slot)| slot.buffered_bytes > 0);
        let mut holders: Vec<_> = holders.map(|(_, slot)| (slot.buffered_bytes, slot.connection.id)).collect();
        holders.sort_unstable_by_key(|&(buffered_bytes, _)| buffered_bytes);
        while self.buffered_bytes > self.settings.max_buffered_bytes / 4 * 3
            && let Some((_, connection_id)) = holders.pop()
        {
            self.update_slot(connection_id, |slot, _, events| {
                slot.connection.evict("the buffers of all connections exceed max_buffered_bytes", events);
            });
        }
    }

    /// Calls `update` if the connection still exists, and then schedules what it needs next.
    fn update_slot(
        &mut self,
        connection_id: ConnectionId,
        update: impl FnOnce(&mut Slot, &mut ReadBuffers, &mut DeviceEvents),
    ) {
        let slot_index = get_slot_index(connection_id);
        if let Some(slot) = self.slots.get_mut(slot_index).filter(|slot| slot.connection.id == connection_id) {
            update(slot, &mut self.buffers, &mut self.events);
            self.schedule_connection(slot_index);
        }
    }

    fn schedule_connection(&mut self, slot_index: usize) {
        let slot = &mut *self.slots[slot_index];
        let connection = &mut slot.connection;
        let reason = connection.rejection.take();
        if !reason.is_empty() {
            tracing::debug!(connection_id = connection.id.0, client_address = %SocketAddr::from(slot.client_address), reason, "rejected a device connection");
            self.settings.counters.device_rejection_count.add(1);
        }
        self.buffered_bytes -= slot.buffered_bytes;
        if connection.is_finished() {
            // Closing the socket also removes it from the epoll instance.
            self.slots.remove(slot_index);
            return;
        }
        slot.buffered_bytes = connection.buffered_bytes();
        self.buffered_bytes += slot.buffered_bytes;
        if connection.stream.is_readable() && !std::mem::replace(&mut slot.is_read_queued, true) {
            let queue = match connection.read_kind() {
                ReadKind::Live => &mut self.live_queue,
                ReadKind::Transition => &mut self.transition_queue,
                ReadKind::KeyExchange => &mut self.key_exchange_queue,
            };
            queue.push_back(connection.id);
            if !slot.has_read && !connection.stream.has_hung_up() {
                self.announcement_deadlines.push_back((self.round_start + ANNOUNCEMENT_DELAY, connection.id));
            }
        }
        if connection.needs_flush() && !std::mem::replace(&mut slot.is_flush_queued, true) {
            self.flush_queue.push(connection.id);
        }
        if !connection.is_open() && !connection.is_upgrading() && !std::mem::replace(&mut slot.has_close_deadline, true)
        {
            self.close_deadlines.push_back((self.round_start + CLOSE_TIMEOUT, connection.id));
        }
    }
}

//! Device connections: their state, the dispatch of their messages, and how they end.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use rand::RngExt;
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{Error, ErrorCode, Pong, Signal, server_message};
use ruvo_protocol::{DeviceAddress, HashRange, NodeId, ShardId, copy_message};
use ruvo_shard::format::{Fence, Origin};
use ruvo_shard::{Device, RecordPins};
use ruvo_storage::{SparseBox, StorageError};

use super::connection_table::{ConnectionTable, ListEntry};
use super::decoded_frame::{DecodedFrame, DecodedMessage, PreparedSend};
use super::delivery::Delivery;
use super::held_logins::HeldLogin;
use super::login::PendingLogin;
use super::sends::SendTracker;
use super::standbys::{Credential, Standby};
use super::{Devices, DevicesView};
use crate::effect::{ConnectionId, Effect};
use crate::shards::Shards;
use crate::timing::LOGIN_TIMEOUT;

/// The messages that wait for one connection's next frame. A device that provokes more is disconnected.
const MAX_QUEUED_MESSAGE_COUNT: usize = 1_024;
/// The signals for one frame, or for all frames while the socket is full. Further ones are dropped. They are fewer messages
/// than half of [`MAX_QUEUED_MESSAGE_COUNT`].
const MAX_UNREAD_SIGNAL_BYTES: u32 = 128 << 10;
/// A round writes to this many recipients of large groups, or to as many as other connections if that is more.
const MIN_BULK_WRITES_PER_ROUND: usize = 32;
/// The connections that are prefetched together before their frames are built.
const PREFETCH_COUNT: usize = 16;

/// All device connections, and those with something to write.
#[derive(Default)]
pub struct Connections {
    pub by_id: ConnectionTable,
    scheduled_ids: Vec<ConnectionId>,
    /// The recipients of operations to large groups. Writing to all in one round would delay every other conversation.
    bulk_ids: VecDeque<ConnectionId>,
}

/// A node has a million of them, and the allocator's size class after 384 bytes is 448.
pub struct Connection {
    pub state: ConnectionState,
    /// Messages for the next frame, other than `SendAck` and delivery, which are built from the shard's state.
    messages: SparseBox<Vec<server_message::Kind>>,
    is_scheduled: bool,
    is_bulk_scheduled: bool,
    /// The socket's buffer is full, so nothing is delivered.
    pub is_blocked: bool,
    unread_signal_bytes: u32,
    pub pending_request_count: u32,
    pub last_frame_at: Instant,
    pub list_entry: Option<ListEntry>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every connection is logged in")]
pub enum ConnectionState {
    Challenged { nonce: [u8; 32] },
    Held(HeldLogin),
    LoggingIn(Box<PendingLogin>),
    LoggedIn(Session),
    Standby(Standby),
}

/// An authenticated device, or with device index 0, a recovery login.
pub struct Session {
    pub shard_id: ShardId,
    pub device: DeviceAddress,
    pub incarnation: u64,
    /// What authenticates the connection if it becomes a standby one. `None` for a login that only makes requests.
    pub credential: Option<Credential>,
    pub is_peek_only: bool,
    pub accepts_moves: bool,
    pub supports_group_logs: bool,
    /// It is a recovery login with a key that the account has replaced since.
    pub is_key_replaced: bool,
    pub device_list_version: u32,
    pub fence: Fence,
    pub sends: SendTracker,
    pub delivery: Delivery,
    /// The unanswered requests from batches.
    pub batched_request_count: u32,
    /// Keeps the recipient list that a send has missed in the cache, until its retransmission.
    pub list_pins: Option<Box<RecordPins>>,
}

/// Why a device's message was not handled.
pub enum MessageError {
    /// The connection is closed with this error.
    Rejected(Error),
    Storage(StorageError),
}

impl From<Error> for MessageError {
    fn from(error: Error) -> Self {
        Self::Rejected(error)
    }
}

impl From<StorageError> for MessageError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl Session {
    /// Returns the shard's state of the device. A revocation closes the session.
    pub fn load_device<'a>(&self, shards: &'a mut Shards) -> Result<&'a Device, StorageError> {
        let account = shards.get_shard_mut(self.shard_id).load_account(self.device.account_id)?;
        Ok(account.and_then(|it| it.find_device(self.device.device_index)).expect("a connected device is active"))
    }

    pub fn build_origin(&self) -> Origin {
        build_origin(self.device, self.incarnation)
    }

    /// Such a session is not the device's connection: it is not registered with the replica.
    pub fn is_requests_only(&self) -> bool {
        self.device.device_index.0 == 0 || self.is_peek_only
    }
}

pub fn build_origin(device: DeviceAddress, incarnation: u64) -> Origin {
    Origin { account_id: device.account_id.to_bytes(), device_index: device.device_index.0, incarnation }
}

impl Connection {
    /// Omits a `Challenge` that is not written yet.
    pub fn cancel_challenge(&mut self) {
        self.messages.retain(|message| !matches!(message, server_message::Kind::Challenge(_)));
    }

    pub fn has_completed_login(&self) -> bool {
        match &self.state {
            ConnectionState::Challenged { .. } => false,
            ConnectionState::Held(login) => login.is_takeover(),
            ConnectionState::LoggingIn(login) => login.is_takeover(),
            ConnectionState::LoggedIn(_) | ConnectionState::Standby(_) => true,
        }
    }

    fn check_message_count(&self) -> Result<(), Error> {
        ruvo_shard::check_limit("unread message count", self.messages.len(), MAX_QUEUED_MESSAGE_COUNT)
    }

    fn require_device_login(&self) -> Result<(), Error> {
        match &self.state {
            ConnectionState::LoggedIn(session) if !session.is_requests_only() => Ok(()),
            ConnectionState::LoggedIn(_) => {
                Err(Error::new(ErrorCode::PermissionDenied, "this login only makes requests"))
            }
            _ => Err(Error::new(ErrorCode::Unauthenticated, "the message needs a login")),
        }
    }

    /// Returns the hash of the account that is logging in or logged in.
    pub fn get_shard_hash(&self) -> Option<u64> {
        match &self.state {
            ConnectionState::Challenged { .. } | ConnectionState::Held(_) | ConnectionState::Standby(_) => None,
            ConnectionState::LoggingIn(login) => Some(login.device.account_id.shard_hash()),
            ConnectionState::LoggedIn(session) => Some(session.device.account_id.shard_hash()),
        }
    }

    /// Continues on the replica that has the account after a split. Repeating it only costs a lookup of the mailbox's log.
    pub fn follow_split(&mut self, parent_range: HashRange, child_id: ShardId) {
        let (shard_id, device) = match &mut self.state {
            ConnectionState::Challenged { .. } | ConnectionState::Held(_) | ConnectionState::Standby(_) => return,
            ConnectionState::LoggingIn(login) => (&mut login.shard_id, login.device),
            ConnectionState::LoggedIn(session) => {
                session.delivery.forget_log_addresses();
                (&mut session.shard_id, session.device)
            }
        };
        if !parent_range.contains(device.account_id.shard_hash()) {
            *shard_id = child_id;
        }
    }

    pub fn get_shard_id(&self) -> Option<ShardId> {
        match &self.state {
            ConnectionState::Challenged { .. } | ConnectionState::Held(_) | ConnectionState::Standby(_) => None,
            ConnectionState::LoggingIn(login) => Some(login.shard_id),
            ConnectionState::LoggedIn(session) => Some(session.shard_id),
        }
    }
}

impl Connections {
    pub fn get_session(&mut self, connection_id: ConnectionId) -> Option<&mut Session> {
        match &mut self.by_id.get_mut(&connection_id)?.state {
            ConnectionState::LoggedIn(session) => Some(session),
            _ => None,
        }
    }

    pub fn prefetch(&self, connection_ids: impl Iterator<Item = ConnectionId>) {
        connection_ids.for_each(|connection_id| self.by_id.prefetch_connection(connection_id));
    }

    /// Makes the next flush write whatever the connection has to send.
    pub fn schedule_write(&mut self, connection_id: ConnectionId) -> Option<&mut Connection> {
        let connection = self.by_id.get_mut(&connection_id)?;
        if !std::mem::replace(&mut connection.is_scheduled, true) {
            self.scheduled_ids.push(connection_id);
        }
        Some(connection)
    }

    /// Like [`Self::schedule_write`], but the write may wait for several rounds.
    pub fn schedule_bulk_write(&mut self, connection_id: ConnectionId) {
        if let Some(connection) = self.by_id.get_mut(&connection_id)
            && !std::mem::replace(&mut connection.is_bulk_scheduled, true)
        {
            self.bulk_ids.push_back(connection_id);
        }
    }

    pub fn has_scheduled_writes(&self) -> bool {
        !self.scheduled_ids.is_empty() || !self.bulk_ids.is_empty()
    }

    /// Schedules this round's share of the bulk writes.
    fn promote_bulk_writes(&mut self) {
        for _ in 0..self.scheduled_ids.len().max(MIN_BULK_WRITES_PER_ROUND) {
            let Some(connection_id) = self.bulk_ids.pop_front() else { break };
            if let Some(connection) = self.schedule_write(connection_id) {
                connection.is_bulk_scheduled = false;
            }
        }
    }

    pub fn queue_message(&mut self, connection_id: ConnectionId, message: server_message::Kind) {
        if let Some(connection) = self.schedule_write(connection_id) {
            connection.messages.push(message);
        }
    }

    pub fn queue_signal(&mut self, connection_id: ConnectionId, signal: Signal) {
        if let Some(connection) = self.schedule_write(connection_id)
            && connection.unread_signal_bytes < MAX_UNREAD_SIGNAL_BYTES
        {
            connection.unread_signal_bytes += super::signals::count_signal_bytes(&signal) as u32;
            connection.messages.push(server_message::Kind::Signal(signal));
        }
    }
}

impl Devices {
    pub fn prefetch_connections(&self, connection_ids: impl Iterator<Item = ConnectionId>) {
        self.connections.prefetch(connection_ids);
    }

    pub fn handle_device_blocked(&mut self, connection_id: ConnectionId) {
        if let Some(connection) = self.connections.by_id.get_mut(&connection_id) {
            connection.is_blocked = true;
        }
    }

    pub fn handle_device_drained(&mut self, connection_id: ConnectionId) {
        if let Some(connection) = self.connections.schedule_write(connection_id) {
            connection.is_blocked = false;
        }
    }
}

impl DevicesView<'_> {
    pub fn handle_device_connected(&mut self, connection_id: ConnectionId) {
        let nonce: [u8; 32] = self.context.rng.random();
        let connection = Connection {
            state: ConnectionState::Challenged { nonce },
            messages: SparseBox::default(),
            is_scheduled: false,
            is_bulk_scheduled: false,
            is_blocked: false,
            unread_signal_bytes: 0,
            pending_request_count: 0,
            last_frame_at: self.context.now.instant,
            list_entry: None,
        };
        self.state.connections.by_id.insert(connection_id, connection);
        self.state.login_deadlines.push_back((self.context.now.instant + LOGIN_TIMEOUT, connection_id));
        self.queue_challenge(connection_id, &nonce, false);
    }

    pub fn handle_frame(&mut self, connection_id: ConnectionId, frame: Bytes) -> Result<(), StorageError> {
        let result = self.dispatch_frame(connection_id, frame);
        self.close_on_rejection(connection_id, result)
    }

    pub fn handle_decoded_frame(
        &mut self,
        connection_id: ConnectionId,
        frame: DecodedFrame,
    ) -> Result<(), StorageError> {
        let result = self.dispatch_decoded_frame(connection_id, frame);
        self.close_on_rejection(connection_id, result)
    }

    pub fn handle_device_closed(&mut self, connection_id: ConnectionId) {
        self.remove_connection(connection_id);
    }

    pub(super) fn close_on_rejection(
        &mut self,
        connection_id: ConnectionId,
        result: Result<(), MessageError>,
    ) -> Result<(), StorageError> {
        match result {
            Ok(()) => {}
            Err(MessageError::Rejected(error)) => self.close_with_error(connection_id, error),
            Err(MessageError::Storage(error)) => return Err(error),
        }
        Ok(())
    }

    pub(super) fn close_with_error(&mut self, connection_id: ConnectionId, error: Error) {
        tracing::debug!(?connection_id, %error, "closing a device connection");
        self.close_connection(connection_id, server_message::Kind::Error(error));
    }

    /// Writes one frame to each scheduled connection.
    pub fn write_scheduled_connections(&mut self) -> Result<(), StorageError> {
        self.state.connections.promote_bulk_writes();
        for connection_ids in std::mem::take(&mut self.state.connections.scheduled_ids).chunks(PREFETCH_COUNT) {
            self.prefetch_mailboxes(connection_ids);
            connection_ids.iter().try_for_each(|&connection_id| self.write_connection(connection_id))?;
        }
        Ok(())
    }

    /// The first pass loads the connections and the second their accounts, so that the cache misses of a pass overlap.
    fn prefetch_mailboxes(&self, connection_ids: &[ConnectionId]) {
        self.state.connections.prefetch(connection_ids.iter().copied());
        for connection in connection_ids.iter().filter_map(|id| self.state.connections.by_id.get(id)) {
            if let ConnectionState::LoggedIn(session) = &connection.state {
                self.shards.get_replica(session.shard_id).shard().prefetch_account(session.device.account_id);
            }
        }
    }

    fn write_connection(&mut self, connection_id: ConnectionId) -> Result<(), StorageError> {
        let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) else { return Ok(()) };
        connection.is_scheduled = false;
        for message in connection.messages.take() {
            self.context.output.write_device_message(connection_id, message);
        }
        if !connection.is_blocked {
            connection.unread_signal_bytes = 0;
            self.write_send_ack(connection_id)?;
            self.write_deliveries(connection_id)?;
        }
        self.context.output.finish_device_frame(connection_id);
        Ok(())
    }

    fn record_frame(&mut self, connection_id: ConnectionId, frame_bytes: usize) {
        if let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) {
            connection.last_frame_at = self.context.now.instant;
            self.context.counters.received_device_bytes += frame_bytes as u64;
        }
    }

    fn dispatch_decoded_frame(&mut self, connection_id: ConnectionId, frame: DecodedFrame) -> Result<(), MessageError> {
        self.record_frame(connection_id, frame.frame_bytes);
        for message in frame.messages {
            let Some(connection) = self.state.connections.by_id.get(&connection_id) else { break };
            connection.check_message_count()?;
            connection.require_device_login()?;
            match message {
                DecodedMessage::Send(send) => self.handle_send(connection_id, *send)?,
                DecodedMessage::Ack(ack) => self.handle_ack(connection_id, ack)?,
            }
        }
        Ok(())
    }

    fn dispatch_frame(&mut self, connection_id: ConnectionId, frame: Bytes) -> Result<(), MessageError> {
        self.record_frame(connection_id, frame.len());
        for message in ruvo_protocol::decode_client_frame(frame)?.messages {
            let Some(connection) = self.state.connections.by_id.get(&connection_id) else { break };
            connection.check_message_count()?;
            match (message.kind, connection) {
                (None, _) => return Err(Error::new(ErrorCode::Malformed, "the message has no known kind").into()),
                (Some(Kind::Ping(_)), _) => {
                    let pong = Pong { relay_time_ms: self.context.estimate_cluster_time_ms() };
                    self.state.connections.queue_message(connection_id, server_message::Kind::Pong(pong));
                    self.report_accepted_sends(connection_id);
                }
                (Some(Kind::Login(login)), _) => self.handle_login(connection_id, login)?,
                (Some(Kind::Standby(standby)), _) => {
                    self.set_primary_node(connection_id, NodeId(standby.primary_node_id))?
                }
                (Some(Kind::Request(request)), _) => {
                    self.context.counters.request_count += 1;
                    self.handle_request(connection_id, request)?
                }
                (_, connection) if let Err(error) = connection.require_device_login() => return Err(error.into()),
                (Some(Kind::Send(send)), _) => self.handle_send(connection_id, PreparedSend::new(send))?,
                (Some(Kind::RequestBatch(batch)), _) => {
                    self.context.counters.request_count += 1;
                    self.handle_request_batch(connection_id, batch)?
                }
                (Some(Kind::Ack(ack)), _) => self.handle_ack(connection_id, ack)?,
                (Some(Kind::Subscribe(subscribe)), _) => {
                    self.handle_subscribe(connection_id, copy_message(&subscribe))?
                }
                (Some(Kind::CheckMailbox(check)), _) => self.handle_check_mailbox(connection_id, check.check_id),
            }
        }
        Ok(())
    }

    pub(super) fn close_connection(&mut self, connection_id: ConnectionId, last_message: server_message::Kind) {
        let Some(mut connection) = self.remove_connection(connection_id) else { return };
        for message in connection.messages.take().into_iter().chain([last_message]) {
            self.context.output.write_device_message(connection_id, message);
        }
        self.context.output.finish_device_frame(connection_id);
        self.context.output.effects.push_back(Effect::CloseDevice { connection_id });
    }

    fn remove_connection(&mut self, connection_id: ConnectionId) -> Option<Box<Connection>> {
        self.state.request_logins.remove(connection_id);
        self.unregister_connection(connection_id);
        let connection = self.state.connections.by_id.remove(&connection_id)?;
        if let ConnectionState::Standby(standby) = &connection.state {
            self.state.standbys.remove(connection_id, standby.device, standby.primary_node_id);
        }
        Some(connection)
    }
}

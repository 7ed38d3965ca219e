//! All device connections by ID, and lists of those that rely on a replica.
//!
//! A node can have a million connections, so no round visits all of them, or all of one replica. When a replica can no
//! longer serve its connections, their lists are *retired*: the table hides them at once, and later rounds close them.
//! See `journal/million-connections.md`.

use std::num::NonZeroU32;

use ruvo_protocol::{HashRange, ShardId};
use ruvo_storage::{SegmentedMap, prefetch};

use super::connection::Connection;
use crate::effect::ConnectionId;

pub const SEGMENT_COUNT: usize = 64;

#[derive(Default)]
pub struct ConnectionTable {
    connections: SegmentedMap<ConnectionId, Box<Connection>, SEGMENT_COUNT>,
    /// The retired lists that still have connections.
    retired_list_ids: Vec<NonZeroU32>,
    divided_lists: Vec<DividedLists>,
    last_list_id: u32,
}

/// The lists of a shard that has split, whose connections may still name it instead of its child.
pub struct DividedLists {
    list_ids: [NonZeroU32; 2],
    parent_range: HashRange,
    child_id: ShardId,
}

impl DividedLists {
    pub fn new(lists: [&mut ConnectionList; 2], parent_range: HashRange, child_id: ShardId) -> Self {
        Self { list_ids: lists.map(|list| list.list_id), parent_range, child_id }
    }
}

/// Connections of one replica, roughly in the order of their logins. A connection is in at most one list.
pub struct ConnectionList {
    shard_id: ShardId,
    list_id: NonZeroU32,
    connection_ids: Vec<ConnectionId>,
}

/// A connection's position in a [`ConnectionList`].
#[derive(Clone, Copy)]
pub struct ListEntry {
    pub shard_id: ShardId,
    list_id: NonZeroU32,
    index: u32,
}

impl ConnectionList {
    pub fn connection_ids(&self) -> &[ConnectionId] {
        &self.connection_ids
    }

    pub fn contains(&self, entry: ListEntry) -> bool {
        entry.list_id == self.list_id
    }
}

impl ConnectionTable {
    /// Includes the hidden connections, since their sockets are open.
    pub fn len(&self) -> usize {
        self.connections.len()
    }

    /// After a split, only [`Self::get_mut`] returns a connection with the right `shard_id`.
    pub fn get(&self, connection_id: &ConnectionId) -> Option<&Connection> {
        self.connections.get(connection_id).map(Box::as_ref).filter(|it| !is_hidden(it, &self.retired_list_ids))
    }

    pub fn get_mut(&mut self, connection_id: &ConnectionId) -> Option<&mut Connection> {
        let connection = self.connections.get_mut(connection_id).filter(|it| !is_hidden(it, &self.retired_list_ids))?;
        for lists in &self.divided_lists {
            if connection.list_entry.is_some_and(|entry| lists.list_ids.contains(&entry.list_id)) {
                connection.follow_split(lists.parent_range, lists.child_id);
            }
        }
        Some(connection)
    }

    /// Starts to load the connection into the CPU's caches. [`Self::get`] would wait for that.
    pub fn prefetch_connection(&self, connection_id: ConnectionId) {
        self.connections.get(&connection_id).map(Box::as_ref).into_iter().for_each(prefetch);
    }

    pub fn insert(&mut self, connection_id: ConnectionId, connection: Connection) {
        self.connections.insert(connection_id, Box::new(connection));
    }

    /// Also removes a hidden connection. A visible one must have left its list.
    pub fn remove(&mut self, connection_id: &ConnectionId) -> Option<Box<Connection>> {
        self.connections.remove(connection_id)
    }

    /// Returns the visible connections of one of the [`SEGMENT_COUNT`] segments, in an arbitrary order.
    pub fn list_segment(&self, segment_index: usize) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        let connections = self.connections.list_segment(segment_index).map(|(&id, connection)| (id, &**connection));
        connections.filter(|(_, connection)| !is_hidden(connection, &self.retired_list_ids))
    }

    pub fn create_list(&mut self, shard_id: ShardId) -> ConnectionList {
        self.last_list_id = self.last_list_id.wrapping_add(1);
        ConnectionList {
            shard_id,
            list_id: NonZeroU32::MIN.saturating_add(self.last_list_id),
            connection_ids: Vec::new(),
        }
    }

    /// The connection must be in no list that is still in use.
    pub fn add_to_list(&mut self, connection_id: ConnectionId, list: &mut ConnectionList) {
        let connection = self.get_mut(&connection_id).expect("only an open connection joins a list");
        let index = list.connection_ids.len() as u32;
        connection.list_entry = Some(ListEntry { shard_id: list.shard_id, list_id: list.list_id, index });
        list.connection_ids.push(connection_id);
    }

    /// Removes the connection with `entry` from `list`, which contains it.
    pub fn remove_from_list(&mut self, entry: ListEntry, list: &mut ConnectionList) {
        list.connection_ids.swap_remove(entry.index as usize);
        if let Some(moved_id) = list.connection_ids.get(entry.index as usize) {
            self.get_mut(moved_id).expect("a listed connection is open").list_entry = Some(entry);
        }
    }

    /// The caller must move all connections to other lists, and then call [`Self::end_division`].
    pub fn divide_lists(&mut self, lists: DividedLists) {
        self.divided_lists.push(lists);
    }

    pub fn end_division(&mut self, lists: [&mut ConnectionList; 2]) {
        let list_ids = lists.map(|list| list.list_id);
        self.divided_lists.retain(|lists| lists.list_ids != list_ids);
    }

    /// Hides the connections of `list`. The caller must close them all with [`Self::pop_retired_connection`].
    pub fn retire_list(&mut self, list: &ConnectionList) {
        self.retired_list_ids.push(list.list_id);
    }

    /// Returns the next connection of a retired list, which may have closed. The caller must remove it before the next call.
    pub fn pop_retired_connection(&mut self, list: &mut ConnectionList) -> Option<ConnectionId> {
        let connection_id = list.connection_ids.pop();
        if connection_id.is_none() {
            self.retired_list_ids.retain(|&list_id| list_id != list.list_id);
        }
        connection_id
    }
}

fn is_hidden(connection: &Connection, retired_list_ids: &[NonZeroU32]) -> bool {
    retired_list_ids.iter().any(|&list_id| connection.list_entry.is_some_and(|entry| entry.list_id == list_id))
}

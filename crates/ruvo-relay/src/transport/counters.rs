//! The counters that the socket threads share.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

/// The work of a node's sockets, as totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransportCounters<T = u64> {
    /// Rounds of the node's event loop.
    pub round_count: T,
    /// Accepted device sockets.
    pub device_accept_count: T,
    /// Read system calls on device sockets.
    pub device_read_count: T,
    /// Write system calls on device sockets, after their WebSocket upgrade.
    pub device_write_count: T,
    /// Device connections that were closed for invalid TLS, HTTP or WebSocket input, a limit or a timeout.
    pub device_rejection_count: T,
    /// Established peer connections.
    pub peer_connection_count: T,
    /// Read system calls on peer sockets.
    pub peer_read_count: T,
    /// Write system calls on peer sockets.
    pub peer_write_count: T,
}

/// A total that any thread adds to. Hot paths add once per round.
#[derive(Default)]
pub struct Counter(AtomicU64);

pub type SharedCounters = std::sync::Arc<TransportCounters<Counter>>;

impl Counter {
    pub fn add(&self, count: u64) {
        if count > 0 {
            self.0.fetch_add(count, Ordering::Relaxed);
        }
    }

    fn load(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl TransportCounters<Counter> {
    pub(crate) fn load(&self) -> TransportCounters {
        TransportCounters {
            round_count: self.round_count.load(),
            device_accept_count: self.device_accept_count.load(),
            device_read_count: self.device_read_count.load(),
            device_write_count: self.device_write_count.load(),
            device_rejection_count: self.device_rejection_count.load(),
            peer_connection_count: self.peer_connection_count.load(),
            peer_read_count: self.peer_read_count.load(),
            peer_write_count: self.peer_write_count.load(),
        }
    }
}

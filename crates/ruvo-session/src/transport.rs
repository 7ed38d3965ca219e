//! Runs a session over WebSocket: with rustls on tokio, or with the WebSocket of a browser.

#[cfg(target_family = "wasm")]
mod browser;
#[cfg(not(target_family = "wasm"))]
mod connector;
mod driver;
#[cfg(not(target_family = "wasm"))]
mod open_link;
#[cfg(not(target_family = "wasm"))]
mod socket;
#[cfg(not(target_family = "wasm"))]
mod tickets;
#[cfg(not(target_family = "wasm"))]
mod upgrade;

#[cfg(target_family = "wasm")]
pub use browser::{Connection, Connector, TransportError, sleep};
#[cfg(target_family = "wasm")]
use browser::{OpenLink, Timer};
#[cfg(not(target_family = "wasm"))]
pub use connector::{Connection, Connector, TransportError, build_websocket_config};
pub use driver::Driver;
#[cfg(not(target_family = "wasm"))]
use open_link::{OpenLink, Timer};
#[cfg(not(target_family = "wasm"))]
use socket::Socket;
#[cfg(not(target_family = "wasm"))]
pub use tickets::TicketCache;
#[cfg(not(target_family = "wasm"))]
pub use upgrade::UpgradeStream;

/// Tells the owner of a connection attempt that the node has queued the handshake. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct QueueNotice(std::sync::Arc<std::sync::atomic::AtomicBool>);

impl QueueNotice {
    /// Returns true once, after the poll of the attempt that has read the notice. Then call
    /// [`Session::handle_queued_handshake`](crate::Session::handle_queued_handshake).
    pub fn take(&self) -> bool {
        self.0.swap(false, std::sync::atomic::Ordering::Relaxed)
    }

    #[cfg(not(target_family = "wasm"))]
    fn set(&self) {
        self.0.store(true, std::sync::atomic::Ordering::Relaxed);
    }
}

/// What a link has received.
enum Input {
    Frame(bytes::Bytes),
    /// Bytes that complete no frame.
    Bytes,
    /// The node has queued the handshake.
    HandshakeQueued,
    /// The connection accepts frames.
    Opened,
}

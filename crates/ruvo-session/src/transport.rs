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
pub use socket::Socket;

/// What a link has received.
enum Input {
    Frame(bytes::Bytes),
    /// Bytes that complete no frame.
    Bytes,
}

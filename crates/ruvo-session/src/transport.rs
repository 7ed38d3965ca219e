//! Runs a session over TLS and WebSocket, on tokio.

mod connector;
mod driver;
mod socket;

pub use connector::{Connection, Connector, TransportError, build_websocket_config};
pub use driver::Driver;
pub use socket::Socket;

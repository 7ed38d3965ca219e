//! Runs a session over TLS and WebSocket, on tokio.

mod connector;
mod driver;

pub use connector::{Connection, Connector, TransportError};
pub use driver::Driver;

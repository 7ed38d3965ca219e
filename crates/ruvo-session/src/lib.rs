//! The device side of `relay.proto`, shared by the SDK, the benchmark and the simulator.
//!
//! [`Session`] is a sans-IO state machine that lasts across reconnects. [`transport::Driver`] runs one over TLS and
//! WebSocket on tokio. [`test_identity`] creates accounts without end-to-end encryption.

mod addresses;
mod config;
mod event;
mod frame;
mod inbox;
mod outbox;
mod requests;
mod session;
mod standby;
pub mod test_identity;
mod timing;
pub mod transport;

pub use config::{Credentials, Identity, SessionConfig, SessionOptions, Signer};
pub use event::{Action, DisconnectReason, Event, ProtocolViolation, StopReason};
pub use outbox::{MAX_QUEUED_SEND_COUNT, SendError};
pub use session::{ReconnectState, Session};

/// No shard has this epoch, so a cursor with it gets `ResyncRequired`. After a rollback, a cursor without a position
/// needs that, because the shard may have reused its sequence.
pub const UNVERIFIABLE_CURSOR_EPOCH: u64 = 0;

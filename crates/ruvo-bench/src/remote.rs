//! Generators on other machines: the control protocol over TLS, across lost connections and restarts.
//!
//! The coordinator sends a [`Request`], and the generator answers with a frame that is empty or has the reply to the
//! current command.

mod client;
mod key;
mod mirror;
mod server;

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::client::RemoteGenerator;
pub use self::key::ControlKey;
pub use self::mirror::MirrorClient;
pub use self::server::{GeneratorOptions, GeneratorServer};
use crate::control::{Command, WorkerSetup};

/// The longest time between two requests on a healthy connection.
pub const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The TLS application protocol, which names the version of the messages and of the schedule.
const PROTOCOL_NAME: &[u8] = b"ruvo-bench/3";

#[derive(Serialize, Deserialize)]
struct Request<'a> {
    /// The coordinator's clock, read after the previous response on this connection.
    time_us: u64,
    kind: RequestKind<'a>,
}

#[derive(Serialize, Deserialize)]
enum RequestKind<'a> {
    /// The first request on each connection of a coordinator. It ends any other run.
    Begin(Box<WorkerSetup>),
    /// The first request on each connection of a [`MirrorClient`]. It has no response, and its time is ignored.
    BeginMirror,
    /// Only supplies the time.
    SetClock,
    /// Starts the command, unless the one with this number is already the current one, and then acts as `AwaitReply`.
    Run { number: u64, command: Cow<'a, Command> },
    /// Waits for at most [`POLL_INTERVAL`].
    AwaitReply,
    /// Ends the run and deletes its records.
    End,
}

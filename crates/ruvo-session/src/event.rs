//! The outputs of a session.

use std::time::Duration;

use bytes::Bytes;
use ruvo_protocol::wire::{self, Cursor, Envelope, ResyncRequired, SendResult, Welcome, response};
use ruvo_protocol::{ClusterId, PROTOCOL_VERSION};

/// What the session asks of its transport.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open the primary connection to this `host:port`. There is no other.
    Connect(String),
    /// Write one binary WebSocket message.
    Transmit(Bytes),
    /// Drop the connection or the attempt to connect, and report nothing more about it.
    Close,
    /// Like `Connect`, for the standby connection. Report it with [`crate::Session::handle_standby_frame`] and
    /// [`crate::Session::handle_standby_lost`].
    ConnectStandby(String),
    /// Like `Transmit`, for the standby connection.
    TransmitStandby(Bytes),
    /// Like `Close`, for the standby connection, which may have ended already.
    CloseStandby,
    /// Make the standby connection the primary one. There is no other.
    PromoteStandby,
    /// Make the standby connection the primary one, and the primary connection the standby one. Both are open.
    SwapConnections,
}

/// What the session reports to the application, in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A login succeeded. Its `send_state` has been taken, and is reported as [`Event::SendCompleted`].
    LoggedIn(Box<Welcome>),
    /// A connection ended or could not be established. The session reconnects by itself.
    Disconnected(DisconnectReason),
    /// The session has ended for good.
    Stopped(StopReason),
    /// The next envelopes of the mailbox. Store them with `cursor`, then call [`crate::Session::mark_stored`].
    Envelopes {
        /// The sequence of the first envelope.
        first_sequence: u64,
        /// Never empty.
        envelopes: Vec<Envelope>,
        /// The position of the last envelope.
        cursor: Cursor,
    },
    /// Everything that was committed before the subscription, and before every check through `check_id`, has been
    /// reported. It follows each login of a subscribed session, and each [`crate::Session::check_mailbox`].
    CaughtUp {
        /// The mailbox's last sequence at that time.
        sequence: u64,
        /// The last check that this answers, or 0 if there was none.
        check_id: u64,
    },
    /// Envelopes are missing. Store the gap with `resume_cursor`, which is always present, then call
    /// [`crate::Session::confirm_resync`].
    ResyncRequired(Box<ResyncRequired>),
    /// A send is acknowledged, unless `result` has a refusal. Sends may complete out of order. Store the outcome, then
    /// call [`crate::Session::confirm_sends`].
    SendCompleted {
        /// The send's sequence.
        send_sequence: u64,
        /// Present if the relay has something to report.
        result: Option<Box<SendResult>>,
    },
    /// The relay refused a send for now. The session retries by itself.
    SendDeferred(wire::Error),
    /// The final answer to [`crate::Session::send_request`].
    Response {
        /// The ID that the call returned.
        request_id: u64,
        /// Never a retryable error, and never `Kind::Error`.
        result: Result<Option<response::Kind>, wire::Error>,
    },
    /// The account's own device list has a new version.
    DeviceListChanged {
        /// The new version.
        version: u32,
    },
    /// The relay's record of one of the account's groups has changed.
    GroupHeadChanged(Box<wire::GroupHeadChanged>),
    /// Another device has sent a signal.
    Signal(Box<wire::Signal>),
}

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DisconnectReason {
    #[error("{0}")]
    Transport(String),
    #[error("the relay did not answer within {timeout:?}")]
    Timeout { timeout: Duration },
    #[error("the relay redirected the device to another node")]
    Redirected,
    /// A replica reported this. It also stands for the failures to reach the other replicas that follow.
    #[error("the account's shard has no leader, as when a majority of its nodes is down or unreachable")]
    NoLeader,
    /// The error is retryable.
    #[error("the relay refused the connection: {0}")]
    Refused(wire::Error),
    #[error("the relay violated the protocol: {0}")]
    Violation(#[from] ProtocolViolation),
}

/// Something that a correct relay never does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ProtocolViolation {
    #[error("a frame cannot be decoded: {0}")]
    Malformed(#[from] prost::DecodeError),
    #[error("unexpected {name} message")]
    UnexpectedMessage { name: &'static str },
    #[error("Deliver starts at sequence {actual}, expected {expected}")]
    WrongSequence { expected: u64, actual: u64 },
    #[error("Deliver or CaughtUp in epoch {epoch:#x} follows a cursor of another cluster or epoch")]
    ForeignCursor { epoch: u64 },
    #[error("CaughtUp names sequence {sequence}, but delivery has reached only {received_sequence}")]
    EarlyCaughtUp { sequence: u64, received_sequence: u64 },
}

/// Why a session cannot continue.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StopReason {
    /// A permanent error, such as `DEVICE_REVOKED` or `DEVICE_SUPERSEDED`.
    #[error("{0}")]
    Refused(wire::Error),
    /// Start a new incarnation that replaces this one. Its incomplete sends may or may not be delivered.
    #[error("the relay accepted send_sequence {accepted_sequence} from another copy of this device")]
    CloneDetected { accepted_sequence: u64, accepted_send_id: u64 },
    /// Start a new incarnation that replaces this one. Its sends may or may not be delivered.
    #[error("the home shard may have lost data, and has the new epoch {epoch:#x}")]
    EpochChanged {
        epoch: u64,
        /// Those that had logged in during that epoch: of another copy of the device, or former ones of this store.
        replaced_incarnations: Vec<wire::ReplacedIncarnation>,
    },
    /// Start a new incarnation that replaces `current_incarnation`. Even acknowledged sends may not be delivered. If the
    /// cursor has no position, set its epoch to [`crate::UNVERIFIABLE_CURSOR_EPOCH`].
    #[error("the home shard was rolled back, and has lost a login or a send of this device")]
    RolledBack { current_incarnation: u64 },
    #[error("the relay does not belong to cluster {expected}")]
    WrongCluster { expected: ClusterId },
    #[error("the relay speaks protocol versions {min_version} to {max_version}, and this device {PROTOCOL_VERSION}")]
    UnsupportedVersion { min_version: u32, max_version: u32 },
    #[error("the relay runs release 0.1.0, but this device needs 0.2.0 or later; upgrade the relay")]
    UnsupportedRelease,
    #[error("the configuration has no relay addresses")]
    NoAddresses,
}

/// Why the session drops its connection.
#[derive(Debug)]
pub(crate) enum Failure {
    Reconnect(DisconnectReason),
    Stop(StopReason),
}

impl From<ProtocolViolation> for Failure {
    fn from(violation: ProtocolViolation) -> Self {
        Self::Reconnect(violation.into())
    }
}

impl From<StopReason> for Failure {
    fn from(reason: StopReason) -> Self {
        Self::Stop(reason)
    }
}

//! What a session starts from.

use std::sync::Arc;
use std::time::Duration;

use ruvo_protocol::wire::{Cursor, HistoryPosition, SignUp};
use ruvo_protocol::{AccountId, ClientConfig, ClusterId};

/// The settings that any number of sessions share.
#[derive(Clone, Debug)]
pub struct SessionConfig {
    /// The cluster that the device expects to find.
    pub cluster_id: ClusterId,
    /// The `host:port` of some nodes.
    pub addresses: Vec<String>,
    /// Limits and timeouts.
    pub options: SessionOptions,
}

impl SessionConfig {
    /// Takes the cluster ID and the addresses from `client_config`.
    pub fn new(client_config: &ClientConfig, options: SessionOptions) -> Self {
        Self { cluster_id: client_config.cluster_id, addresses: client_config.addresses.clone(), options }
    }
}

/// Limits and timeouts. The failure timeouts are minimums: they grow while the relay is slow to answer.
#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// How many bytes the relay may deliver beyond those that the caller has stored.
    pub credit_bytes: u64,
    /// If present, a subscription starts with this credit, which grows to `credit_bytes` while the link delivers it
    /// quickly. On a slow link, frames then stay small, and responses do not wait behind minutes of envelopes.
    pub initial_credit_bytes: Option<u64>,
    /// How long an acknowledgement waits for other envelopes, or for a frame that it can share. It also waits until the
    /// relay's `ack_interval_ms` has passed since the previous one.
    pub ack_delay: Duration,
    /// The silence after which a session that waits for an answer sends a ping.
    pub ping_delay: Duration,
    /// The silence after which an idle session without a standby connection sends a ping. It bounds how long such a
    /// device stays on a machine that lost power, and is below the 60 s after which some proxies close a connection.
    pub keepalive_interval: Duration,
    /// Replaces `keepalive_interval`, for both connections while the standby connection is ready, and for a device that
    /// push can wake. It is below the idle timeouts of common TCP load balancers, which start at 3 minutes.
    pub standby_keepalive_interval: Duration,
    /// The time from a login to the opening of the standby connection, to which the relay adds a delay of its own.
    /// It is 1 to 2 minutes after an online period of less than a minute. `None` disables standby connections.
    pub standby_delay: Option<Duration>,
    /// If present, the keepalive interval starts at this after each login or message other than a pong, and doubles with
    /// the idle time. Recently active devices then leave a silent machine sooner. It is off because it does nothing for
    /// idle devices and costs active ones several pings per envelope. Turn it on for a few devices on paths that fail
    /// silently, or where no standby connection is possible. See `journal/silent-machines.md`.
    pub min_keepalive_interval: Option<Duration>,
    /// The failure timeout from a ping to any frame.
    pub pong_timeout: Duration,
    /// Replaces `pong_timeout` for a connection that had a message in the last 30 s, unless the ping is a probe or no standby
    /// connection is ready. That connection reports a failed node, so the silence is probably congestion, which logins add to.
    pub congestion_timeout: Duration,
    /// The failure timeout from the start of a connection to `Challenge`. The next attempt then starts, and the
    /// `Driver` keeps whichever of them opens first.
    pub connect_timeout: Duration,
    /// Replaces `connect_timeout` from the loss of an established connection until the next one. The other replicas are
    /// then alive but have all of the failed node's devices in their queues, and a retry would only lengthen those.
    pub failover_connect_timeout: Duration,
    /// The failure timeout from `Login` to `Welcome`.
    pub login_timeout: Duration,
    /// How long a node may answer only pings while a send, request or check is outstanding.
    pub stall_timeout: Duration,
    /// The longest delay before a retry, unless the relay asks for more.
    pub max_backoff: Duration,
    /// The longest delay before a reconnect while no send, request or check waits. That delay grows with the outage, so
    /// that idle devices cannot keep a recovering node overloaded.
    pub max_idle_backoff: Duration,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            credit_bytes: 1 << 20,
            initial_credit_bytes: None,
            ack_delay: Duration::from_secs(1),
            ping_delay: Duration::from_millis(300),
            keepalive_interval: Duration::from_secs(55),
            standby_keepalive_interval: Duration::from_secs(170),
            standby_delay: Some(Duration::from_secs(1)),
            min_keepalive_interval: None,
            pong_timeout: Duration::from_millis(600),
            congestion_timeout: Duration::from_secs(8),
            connect_timeout: Duration::from_millis(500),
            failover_connect_timeout: Duration::from_secs(3),
            login_timeout: Duration::from_millis(1_500),
            stall_timeout: Duration::from_secs(20),
            max_backoff: Duration::from_secs(4),
            max_idle_backoff: Duration::from_secs(120),
        }
    }
}

/// Returns the Ed25519 signature of its argument.
pub type Signer = Arc<dyn Fn(&[u8]) -> [u8; 64] + Send + Sync>;

/// Who logs in.
#[derive(Clone)]
pub struct Identity {
    /// The device's account.
    pub account_id: AccountId,
    /// The device within the account, or 0 for a recovery login, which may only make requests.
    pub device_index: u32,
    /// Signs with the device's key, or with the recovery key.
    pub signer: Signer,
}

/// An identity, and the durable state from which its session resumes.
#[derive(Clone)]
pub struct Credentials {
    /// Who logs in.
    pub identity: Identity,
    /// Random and nonzero. It changes after every [`crate::StopReason`] that says so.
    pub incarnation: u64,
    /// The relay's current incarnation if this one replaces it, and otherwise 0. Keep it until the first `Welcome`.
    pub replaced_incarnation: u64,
    /// Incarnations that this store has replaced. A shard that still has one has lost its replacement, which proves a
    /// rollback also where there is no `position`.
    pub former_incarnations: Vec<u64>,
    /// The shard's epoch in this incarnation's first `Welcome`, if there was one. Store it before the first send, or a
    /// restored copy may repeat its sends in an epoch that has forgotten them.
    pub epoch: Option<u64>,
    /// The position of the last `Welcome`, also of a replaced incarnation. A shard that has lost it reports a rollback.
    pub position: Option<HistoryPosition>,
    /// Creates the account at login. Keep it until the first `Welcome`.
    pub sign_up: Option<Box<SignUp>>,
    /// The caller has stored the outcome of every send through this sequence, and queues the later ones again.
    pub confirmed_sequence: u64,
    /// The ID of the send at `confirmed_sequence`, or 0 if there is none.
    pub confirmed_send_id: u64,
    /// The last envelope that the caller has stored.
    pub cursor: Option<Cursor>,
    /// False for a session that only sends and makes requests, until [`crate::Session::subscribe`].
    pub subscribe: bool,
    /// True for a session that only sends `PeekEnvelope` and `GetDeviceList`, beside the device's main session.
    pub is_peek_only: bool,
}

impl Credentials {
    /// Returns the credentials of a device that has sent and received nothing, and that subscribes to its mailbox.
    pub fn new(identity: Identity, incarnation: u64) -> Self {
        Self {
            subscribe: identity.device_index != 0,
            is_peek_only: false,
            identity,
            incarnation,
            replaced_incarnation: 0,
            former_incarnations: Vec::new(),
            epoch: None,
            position: None,
            sign_up: None,
            confirmed_sequence: 0,
            confirmed_send_id: 0,
            cursor: None,
        }
    }
}

//! What a node needs of the object store. It signs URLs, and never sees an object's bytes.

use std::time::Duration;

use ruvo_protocol::ChunkName;
use ruvo_protocol::wire::ObjectMethod;
use serde::{Deserialize, Serialize};

/// Creates the URLs of chunks without I/O.
pub trait UrlSigner: Send {
    /// Returns a URL that permits `grant` and nothing else.
    fn sign_url(&self, grant: &ChunkGrant) -> String;
}

/// The permission for one transfer.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct ChunkGrant {
    pub method: ObjectMethod,
    pub chunk: ChunkName,
    /// The size that the body of an upload must have.
    pub size_bytes: usize,
    /// The cluster's Unix time.
    pub signed_at_ms: u64,
    pub lifetime: Duration,
}

/// The quotas of one account, and the lifetimes of attachments and URLs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ObjectLimits {
    /// The attachments that an account may upload at once, and then per day.
    pub attachment_bytes_per_day: u64,
    /// The size of an account's backup. It may upload twice as much per day.
    pub backup_bytes: u64,
    /// How much longer than the retention an attachment is kept.
    #[serde(with = "humantime_serde")]
    pub attachment_grace_period: Duration,
    /// The time within which a transfer must start.
    #[serde(with = "humantime_serde")]
    pub url_lifetime: Duration,
}

impl Default for ObjectLimits {
    fn default() -> Self {
        Self {
            attachment_bytes_per_day: 4 << 30,
            backup_bytes: 2 << 30,
            attachment_grace_period: Duration::from_secs(15 * 24 * 60 * 60),
            url_lifetime: Duration::from_secs(15 * 60),
        }
    }
}

impl ObjectLimits {
    /// Returns the age at which an attachment expires in a cluster with `retention`.
    pub fn compute_attachment_lifetime(&self, retention: Duration) -> Duration {
        retention.saturating_add(self.attachment_grace_period)
    }
}

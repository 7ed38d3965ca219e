//! The table `[object_store]` of a node's configuration.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_node::ObjectLimits;
use serde::{Deserialize, Serialize};

use crate::config::{build_value_error, check_range, resolve_path};
use crate::{ConfigError, RelayConfig};

/// Where attachments and backups are stored. Exactly one of `directory` and `s3` is set, alike on all nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// A directory that all nodes share. Each serves it on a loopback port, so the devices must be on the same machine.
    pub directory: Option<PathBuf>,
    /// The time between two searches for expired and unused objects.
    #[serde(with = "humantime_serde")]
    pub sweep_interval: Duration,
    /// A bucket that devices and nodes reach.
    pub s3: Option<S3Config>,
    /// The quotas and lifetimes.
    pub limits: ObjectLimits,
}

/// A bucket of Amazon S3 or a compatible service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// The service's URL, without the bucket. Devices connect to it too.
    pub endpoint: String,
    /// The bucket's name.
    pub bucket: String,
    /// The region in signatures.
    pub region: String,
    /// Whether URLs have the bucket in their path instead of their host name.
    #[serde(default)]
    pub uses_path_style: bool,
    /// A TOML file with `access_key_id`, `secret_access_key` and optionally `session_token`. There is no other source.
    pub credentials_file: PathBuf,
}

impl Default for ObjectStoreConfig {
    fn default() -> Self {
        let sweep_interval = Duration::from_secs(6 * 60 * 60);
        Self { directory: None, sweep_interval, s3: None, limits: ObjectLimits::default() }
    }
}

impl ObjectStoreConfig {
    pub(crate) fn resolve_paths(&mut self, config_path: &Path) {
        for named_path in self.directory.iter_mut().chain(self.s3.as_mut().map(|s3| &mut s3.credentials_file)) {
            resolve_path(named_path, config_path);
        }
    }

    pub(crate) fn validate(&self, relay: &RelayConfig) -> Result<(), ConfigError> {
        let (millis, hours) = (Duration::from_millis, Duration::from_hours);
        check_range("object_store.sweep_interval", self.sweep_interval, millis(10)..=hours(7 * 24))?;
        check_range("object_store.limits.url_lifetime", self.limits.url_lifetime, millis(1_000)..=hours(12))?;
        let expectation = match (&self.directory, &self.s3) {
            (None, Some(s3)) => return s3.build_bucket().map(drop),
            (Some(_), None) if !relay.listen.device.ip().is_loopback() || relay.load_balancer.address.is_some() => {
                "no value, unless listen.device is a loopback address without a load balancer; use [object_store.s3]"
            }
            (Some(directory), None) if directory.starts_with(&relay.data_directory) => "a path outside data_directory",
            (Some(_), None) => return Ok(()),
            _ => "a path if and only if [object_store.s3] is absent",
        };
        Err(build_value_error("object_store.directory", &self.directory, expectation))
    }
}

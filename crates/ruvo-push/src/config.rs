//! The dispatcher's settings.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const MAX_DURATION: Duration = Duration::from_hours(7 * 24);

/// Where and how wake-ups are sent. `url` and `secret_file` are required.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PushConfig {
    /// The gateway's `https` or `http` URL.
    pub url: String,
    /// A file with one signing secret per line. Each signs every request, so that a secret can be replaced.
    pub secret_file: PathBuf,
    /// A PEM file with the authorities of the gateway's certificate, instead of the system's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<PathBuf>,
    /// The devices that may have a waiting wake-up. Beyond it, the oldest of the lowest priority is dropped.
    pub queue_capacity: usize,
    /// The wake-ups in one request.
    pub max_batch_size: usize,
    /// The requests in flight.
    pub max_request_count: usize,
    /// The least time between two high-priority wake-ups of a device.
    #[serde(with = "humantime_serde")]
    pub high_priority_interval: Duration,
    /// The least time between any wake-up of a device and its next one of normal priority.
    #[serde(with = "humantime_serde")]
    pub normal_priority_interval: Duration,
    /// The time for one request, including the connection and the response.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
    /// The delay after the first failure. It doubles with each consecutive one.
    #[serde(with = "humantime_serde")]
    pub min_retry_delay: Duration,
    /// The longest delay after a failure, even if `Retry-After` is longer.
    #[serde(with = "humantime_serde")]
    pub max_retry_delay: Duration,
    /// The age at which an unsent wake-up is dropped.
    #[serde(with = "humantime_serde")]
    pub max_age: Duration,
}

impl Default for PushConfig {
    fn default() -> Self {
        Self {
            url: String::new(),
            secret_file: PathBuf::new(),
            ca_certificate: None,
            queue_capacity: 100_000,
            max_batch_size: 500,
            max_request_count: 8,
            high_priority_interval: Duration::from_secs(1),
            normal_priority_interval: Duration::from_mins(20),
            request_timeout: Duration::from_secs(10),
            min_retry_delay: Duration::from_millis(500),
            max_retry_delay: Duration::from_mins(1),
            max_age: Duration::from_hours(1),
        }
    }
}

/// Why a dispatcher cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum StartError {
    #[error("push.{key} is invalid: {reason}")]
    InvalidSetting { key: &'static str, reason: String },
    #[error("cannot read push.{key} from {}", path.display())]
    UnreadableFile { key: &'static str, path: PathBuf, source: std::io::Error },
    #[error("cannot create the HTTP client for push.url")]
    HttpClient(#[source] reqwest::Error),
    #[error("cannot start the push thread")]
    Thread(#[source] std::io::Error),
}

impl StartError {
    pub(crate) fn build_invalid_setting(key: &'static str, reason: impl ToString) -> Self {
        Self::InvalidSetting { key, reason: reason.to_string() }
    }
}

impl PushConfig {
    /// Checks every setting and reads the files, without connecting.
    pub fn validate(&self) -> Result<(), StartError> {
        crate::webhook::Webhook::new(self).map(drop)
    }

    pub(crate) fn validate_limits(&self) -> Result<(), StartError> {
        for (key, count) in [
            ("queue_capacity", self.queue_capacity),
            ("max_batch_size", self.max_batch_size),
            ("max_request_count", self.max_request_count),
        ] {
            if count == 0 {
                return Err(StartError::build_invalid_setting(key, "expected at least 1"));
            }
        }
        let millisecond = Duration::from_millis(1);
        for (key, duration, minimum) in [
            ("high_priority_interval", self.high_priority_interval, Duration::ZERO),
            ("normal_priority_interval", self.normal_priority_interval, self.high_priority_interval),
            ("request_timeout", self.request_timeout, millisecond),
            ("min_retry_delay", self.min_retry_delay, millisecond),
            ("max_retry_delay", self.max_retry_delay, self.min_retry_delay),
            ("max_age", self.max_age, self.normal_priority_interval.saturating_add(millisecond)),
        ] {
            if !(minimum..=MAX_DURATION).contains(&duration) {
                let reason = format!("{duration:?} is not between {minimum:?} and {MAX_DURATION:?}");
                return Err(StartError::build_invalid_setting(key, reason));
            }
        }
        Ok(())
    }
}

/// Reads the file at `path`, which the setting `key` names.
pub fn read_setting_file(key: &'static str, path: &Path) -> Result<String, StartError> {
    std::fs::read_to_string(path).map_err(|source| StartError::UnreadableFile { key, path: path.to_owned(), source })
}

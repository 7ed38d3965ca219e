//! How the simulated devices detect a silent node: keepalives, standby connections and push wake-ups.

use std::time::Duration;

use ruvo_checker::DeviceNumber;
use ruvo_session::SessionOptions;
use serde::Deserialize;

use super::{MAX_SECONDS, Workload, WorkloadError, check_range, check_values};
use crate::distribution::Distribution;
use crate::permutation::hash_to_fraction;

/// Makes the selection of phones independent of the workload's other draws.
const PHONE_HASH_KEY: u64 = u64::from_be_bytes(*b"is_phone");

/// A mock push service. A phone registers a token at its first login, and probes its connection at each wake-up.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PushSpec {
    /// From the relay's request to the device.
    pub delay_ms: Distribution<u32>,
    /// The share of the devices that are phones. By default, all are.
    pub device_fraction: Option<f64>,
    /// The SDK's read markers wake no device.
    #[serde(default)]
    pub wakes_for_read_markers: bool,
}

impl Workload {
    /// Whether `device` registers a push token.
    pub fn is_phone(&self, device: DeviceNumber) -> bool {
        let draw = hash_to_fraction(self.seed ^ PHONE_HASH_KEY, device.into());
        self.push.as_ref().is_some_and(|push| push.device_fraction.is_none_or(|fraction| draw < fraction))
    }

    pub fn build_session_options(&self) -> SessionOptions {
        let defaults = SessionOptions::default();
        SessionOptions {
            standby_delay: defaults.standby_delay.filter(|_| self.standby_connections),
            keepalive_interval: self.keepalive_interval_s.map_or(defaults.keepalive_interval, Duration::from_secs_f64),
            min_keepalive_interval: self.min_keepalive_interval_s.map(Duration::from_secs_f64),
            ..defaults
        }
    }

    pub(super) fn validate_liveness(&self) -> Result<(), WorkloadError> {
        let check_interval =
            |key, value: Option<f64>| value.map_or(Ok(()), |value| check_range(key, value, 0.1..=MAX_SECONDS));
        check_interval("keepalive_interval_s", self.keepalive_interval_s)?;
        check_interval("min_keepalive_interval_s", self.min_keepalive_interval_s)?;
        let Some(push) = &self.push else { return Ok(()) };
        push.device_fraction.map_or(Ok(()), |fraction| check_range("push.device_fraction", fraction, 0.0..=1.0))?;
        check_values("push.delay_ms", &push.delay_ms, 0..=MAX_SECONDS as u32 * 1_000)
    }
}

//! How the simulated devices detect a silent node: keepalives, standby connections and push wake-ups.

use std::time::Duration;

use ruvo_session::SessionOptions;
use serde::Deserialize;

use super::{MAX_SECONDS, Workload, WorkloadError, check_range, check_values};
use crate::distribution::Distribution;

/// A mock push service. A device registers a token at its first login, and probes its connection at each wake-up.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PushSpec {
    /// From the relay's request to the device.
    pub delay_ms: Distribution<u32>,
    /// The SDK's read markers wake no device.
    #[serde(default)]
    pub wakes_for_read_markers: bool,
}

impl Workload {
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
        self.push
            .iter()
            .try_for_each(|push| check_values("push.delay_ms", &push.delay_ms, 0..=MAX_SECONDS as u32 * 1_000))
    }
}

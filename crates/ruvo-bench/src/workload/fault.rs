//! The `[[fault]]` entries of a workload.

use serde::{Deserialize, Serialize};

use super::{MAX_SECONDS, WorkloadError, check_range, check_value};

const DEFAULT_GRACE_S: f64 = 5.0;
const DEFAULT_ZONE_GRACE_S: f64 = 10.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FaultSpec {
    pub at_s: f64,
    pub action: FaultAction,
    #[serde(default)]
    pub target: FaultTarget,
    #[serde(default)]
    pub duration_s: f64,
    /// Present exactly for [`FaultAction::SlowDisk`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    /// Present exactly for [`FaultAction::ThrottleCpu`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_fraction: Option<f64>,
    #[serde(skip_serializing)]
    grace_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultAction {
    Kill,
    Reboot,
    Pause,
    Partition,
    DropPackets,
    ThrottleCpu,
    SlowDisk,
    BlockDisk,
    FillDisk,
    WipeDisk,
    OldDisk,
    CorruptDisk,
    AddNode,
    DrainNode,
    SplitShard,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultTarget {
    Busiest,
    #[default]
    Random,
    Zone,
    /// Two replicas of one shard.
    Majority,
}

impl FaultSpec {
    /// The time from the start of the fault after which latency should be normal again.
    pub fn grace_s(&self) -> f64 {
        self.grace_s.unwrap_or(if self.target == FaultTarget::Zone { DEFAULT_ZONE_GRACE_S } else { DEFAULT_GRACE_S })
    }

    pub(super) fn validate(&self) -> Result<(), WorkloadError> {
        check_range("fault.duration_s", self.duration_s, 0.0..=MAX_SECONDS)?;
        check_range("fault.grace_s", self.grace_s(), 0.0..=MAX_SECONDS)?;
        for (key, value, action, action_name, range) in [
            ("fault.delay_ms", self.delay_ms, FaultAction::SlowDisk, "slow_disk", 0.001..=MAX_SECONDS * 1e3),
            ("fault.cpu_fraction", self.cpu_fraction, FaultAction::ThrottleCpu, "throttle_cpu", 0.001..=1.0),
        ] {
            let text = value.map_or("missing".to_owned(), |value| value.to_string());
            let requirement = format!("given for the action {action_name} and for no other");
            check_value(key, text, value.is_some() == (self.action == action), &requirement)?;
            value.map_or(Ok(()), |value| check_range(key, value, range))?;
        }
        Ok(())
    }
}

//! The `[[fault]]` entries of a workload.

use serde::{Deserialize, Serialize};

use super::{MAX_SECONDS, WorkloadError, check_range, check_value};

const DEFAULT_GRACE_S: f64 = 5.0;
const DEFAULT_ZONE_GRACE_S: f64 = 10.0;
/// Each fault has a thread.
const MAX_REPEAT_COUNT: u32 = 1_000;
const MAX_COMPETITOR_COUNT: u32 = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FaultSpec {
    pub at_s: f64,
    pub action: FaultAction,
    #[serde(default)]
    pub target: FaultTarget,
    /// Replaces `target`. The report has the nodes that were selected.
    #[serde(skip_serializing)]
    pub nodes: Option<Vec<usize>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    node_count: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    node_fraction: Option<f64>,
    #[serde(default)]
    pub duration_s: f64,
    #[serde(skip_serializing)]
    repeat_count: Option<u32>,
    /// Whether it repeats the previous fault, whose nodes it then avoids.
    #[serde(skip)]
    pub is_repetition: bool,
    /// Present exactly for [`FaultAction::SlowDisk`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    /// Present exactly for [`FaultAction::ThrottleCpu`] and [`FaultAction::SlowCpu`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_fraction: Option<f64>,
    /// Present exactly for [`FaultAction::ContendCpu`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub competitor_count: Option<u32>,
    /// Present exactly for [`FaultAction::LimitBandwidth`] and [`FaultAction::LimitDeviceBandwidth`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mbit_per_s: Option<f64>,
    #[serde(skip_serializing)]
    grace_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultAction {
    Kill,
    Reboot,
    Shutdown,
    Pause,
    Partition,
    DropPackets,
    LimitBandwidth,
    LimitDeviceBandwidth,
    ThrottleCpu,
    SlowCpu,
    ContendCpu,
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
    /// Random voters of the controller.
    Controller,
    Zone,
    /// The nodes of one of `network.sites`.
    Site,
    All,
    /// The fewest voters without which one shard has no majority.
    Majority,
}

impl FaultSpec {
    /// The time from the start of the fault after which latency should be normal again.
    pub fn grace_s(&self) -> f64 {
        let is_wide = matches!(self.target, FaultTarget::Zone | FaultTarget::Site | FaultTarget::All);
        self.grace_s.unwrap_or(if is_wide { DEFAULT_ZONE_GRACE_S } else { DEFAULT_GRACE_S })
    }

    /// Returns how many of a cluster's `total_count` nodes the targets `busiest`, `random` and `controller` select.
    pub fn count_targets(&self, total_count: usize) -> usize {
        let scale_count = |fraction: f64| ((fraction * total_count as f64).round() as usize).max(1);
        self.node_count.or(self.node_fraction.map(scale_count)).unwrap_or(1)
    }

    /// Returns the `repeat_count` faults that this entry stands for. Each starts when the previous one ends.
    pub(super) fn expand_repetitions(&self) -> impl Iterator<Item = Self> {
        (0..self.repeat_count.unwrap_or(1)).map(|index| Self {
            at_s: self.at_s + f64::from(index) * self.duration_s,
            is_repetition: index > 0,
            ..self.clone()
        })
    }

    pub(super) fn validate(&self) -> Result<(), WorkloadError> {
        use FaultAction::{ContendCpu, LimitBandwidth, LimitDeviceBandwidth, SlowCpu, SlowDisk, ThrottleCpu};
        check_range("fault.duration_s", self.duration_s, 0.0..=MAX_SECONDS)?;
        check_range("fault.grace_s", self.grace_s(), 0.0..=MAX_SECONDS)?;
        check_range("fault.repeat_count", self.repeat_count.unwrap_or(1), 1..=MAX_REPEAT_COUNT)?;
        let has_countable_target = self.nodes.is_none()
            && matches!(self.target, FaultTarget::Busiest | FaultTarget::Random | FaultTarget::Controller);
        let count_rule = "absent, except once with the target busiest, random or controller";
        if let Some(count) = self.node_count {
            check_value("fault.node_count", count, has_countable_target && self.node_fraction.is_none(), count_rule)?;
            check_value("fault.node_count", count, count > 0, "positive")?;
        }
        if let Some(fraction) = self.node_fraction {
            check_value("fault.node_fraction", fraction, has_countable_target, count_rule)?;
            check_range("fault.node_fraction", fraction, 0.0..=1.0)?;
        }
        if let Some(nodes) = &self.nodes {
            let is_valid = !nodes.is_empty() && self.target == FaultTarget::Random;
            check_value("fault.nodes", format!("{nodes:?}"), is_valid, "nonempty, and without a target")?;
        }
        let (competitor_count, max_competitor_count) =
            (self.competitor_count.map(f64::from), MAX_COMPETITOR_COUNT.into());
        for (key, value, actions, action_names, range) in [
            ("fault.delay_ms", self.delay_ms, &[SlowDisk][..], "slow_disk", 0.001..=MAX_SECONDS * 1e3),
            ("fault.cpu_fraction", self.cpu_fraction, &[ThrottleCpu, SlowCpu], "throttle_cpu or slow_cpu", 0.001..=1.0),
            ("fault.competitor_count", competitor_count, &[ContendCpu], "contend_cpu", 1.0..=max_competitor_count),
            (
                "fault.mbit_per_s",
                self.mbit_per_s,
                &[LimitBandwidth, LimitDeviceBandwidth],
                "limit_bandwidth or limit_device_bandwidth",
                0.1..=100_000.0,
            ),
        ] {
            let text = value.map_or("missing".to_owned(), |value| value.to_string());
            let requirement = format!("given for the action {action_names} and for no other");
            check_value(key, text, value.is_some() == actions.contains(&self.action), &requirement)?;
            value.map_or(Ok(()), |value| check_range(key, value, range))?;
        }
        Ok(())
    }
}

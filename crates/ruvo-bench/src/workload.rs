//! The workload file. `docs/benchmark.md` describes each key.

mod fault;
mod hardware;
mod liveness;

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use ruvo_checker::payload::{self, MIN_BODY_BYTES};
use ruvo_checker::{DeviceNumber, OperationId};
use ruvo_protocol::limits::{MAX_BODY_BYTES, MAX_DEVICE_COUNT, MAX_HEADER_BYTES, MAX_RECIPIENT_COUNT};
use serde::Deserialize;

pub(crate) use self::fault::{FaultAction, FaultSpec, FaultTarget};
pub(crate) use self::hardware::{DiskSpec, NetworkSpec};
pub(crate) use self::liveness::PushSpec;
use crate::distribution::{Distribution, WeightError};

/// The highest rate, in operations or reconnects per second.
const MAX_RATE: f64 = 10_000_000.0;
const MAX_ACCOUNT_COUNT: u32 = 100_000_000;
const MAX_MEMBERSHIP_COUNT: f64 = 1e9;
/// A latency class has 6 bits, and two classes are not sizes.
const MAX_SIZE_CLASS_COUNT: usize = 62;
/// Operation IDs have 31 bits, and a capacity search runs the workload several times.
const MAX_OPERATION_COUNT: f64 = 4e8;
const MAX_SECONDS: f64 = 86_400.0;
/// Below the time without progress after which a remote generator fails.
const MAX_UNREACHABLE_TIMEOUT_S: f64 = 120.0;
/// Longer than a session's keepalive interval.
const DEFAULT_MIN_IDLE_S: f64 = 60.0;
const DEFAULT_RETENTION_S: f64 = 30.0 * 86_400.0;
const MAX_RETENTION_S: f64 = 3_650.0 * 86_400.0;

/// Why a workload file is invalid.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The file is not TOML, or has an unknown, missing or mistyped key.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A value is out of range.
    #[error("{key} is {value}, but must be {requirement}")]
    Value {
        /// The key's path.
        key: String,
        /// The rejected value.
        value: String,
        /// What the key accepts.
        requirement: String,
    },
}

/// A validated workload.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Workload {
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default)]
    pub warmup_s: f64,
    retention_s: Option<f64>,
    #[serde(default = "get_default_min_idle_s")]
    pub min_idle_s: f64,
    #[serde(default)]
    pub private_network: bool,
    pub network: Option<NetworkSpec>,
    pub disk: Option<DiskSpec>,
    #[serde(default = "get_default_standby_connections")]
    pub standby_connections: bool,
    keepalive_interval_s: Option<f64>,
    min_keepalive_interval_s: Option<f64>,
    pub push: Option<PushSpec>,
    pub population: PopulationSpec,
    pub conversations: ConversationSpec,
    pub traffic: TrafficSpec,
    #[serde(default)]
    pub churn: ChurnSpec,
    #[serde(default, rename = "backlog")]
    pub backlogs: Vec<BacklogSpec>,
    pub aging: Option<AgingSpec>,
    #[serde(default, rename = "disconnect")]
    pub disconnects: Vec<DisconnectSpec>,
    /// After parsing, it includes the `[[idle_account]]` entries, whose traffic is drawn in the same way.
    #[serde(default, rename = "hot_account")]
    pub hot_accounts: Vec<HotAccountSpec>,
    #[serde(default, rename = "idle_account")]
    idle_accounts: Vec<IdleAccountSpec>,
    #[serde(default, rename = "slow_reader")]
    pub slow_readers: Vec<SlowReaderSpec>,
    /// After parsing, it has each repetition.
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultSpec>,
    pub ramp: Option<RampSpec>,
    #[serde(default)]
    pub unreachable: UnreachableSpec,
}

/// When a remote generator continues without a device that cannot sign up, log in or drain its mailbox.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct UnreachableSpec {
    pub timeout_s: f64,
    pub max_fraction: f64,
}

impl Default for UnreachableSpec {
    fn default() -> Self {
        Self { timeout_s: 60.0, max_fraction: 0.01 }
    }
}

/// Runs at ascending rates, which precede the workload's own traffic and end with the first that misses the limit.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RampSpec {
    pub rates: Vec<f64>,
    pub duration_s: f64,
    pub max_delivery_p99_ms: f64,
    /// Limits the workload's own rates to this part of the last rate that met the limit, or else of the first.
    pub traffic_fraction: Option<f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PopulationSpec {
    pub account_count: u32,
    pub devices_per_account: Distribution<u32>,
    #[serde(default)]
    pub offline_fraction: f64,
    /// The share of the accounts that are on the first shard. Without it, they are spread evenly.
    pub first_shard_fraction: Option<f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ConversationSpec {
    pub per_account: f64,
    pub member_count: Distribution<u32>,
    #[serde(default)]
    pub zipf_exponent: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TrafficSpec {
    /// Steps of (from_second, operations_per_s).
    pub rate: Vec<(f64, f64)>,
    pub mix: Mix,
    pub body_bytes: Distribution<u32>,
    read_marker_bytes: Option<Distribution<u32>>,
    receipt_bytes: Option<Distribution<u32>>,
    audit_bytes: Option<Distribution<u32>>,
    #[serde(default = "build_default_header_bytes")]
    pub header_bytes: Distribution<u32>,
    #[serde(default = "build_default_reference_age_s")]
    pub reference_age_s: Distribution<f64>,
    #[serde(default)]
    pub offline_author_fraction: f64,
    #[serde(default)]
    pub checks_mailbox_for_group_sends: bool,
    #[serde(default)]
    pub prekey_claims_per_audit: f64,
}

impl TrafficSpec {
    /// Returns the sizes of the bodies of `kind`.
    pub fn select_body_bytes(&self, kind: OperationKind) -> &Distribution<u32> {
        let own_bytes = match kind {
            OperationKind::Send | OperationKind::Edit | OperationKind::Delete => &None,
            OperationKind::ReadMarker => &self.read_marker_bytes,
            OperationKind::Receipt => &self.receipt_bytes,
            OperationKind::Audit => &self.audit_bytes,
        };
        own_bytes.as_ref().unwrap_or(&self.body_bytes)
    }

    /// Replaces the contents of `header` with the header of `operation_id` for `recipient`.
    pub fn write_header(&self, operation_id: OperationId, recipient: DeviceNumber, header: &mut Vec<u8>) {
        payload::write_header(
            operation_id,
            recipient,
            |random| self.header_bytes.sample_value(random) as usize,
            header,
        );
    }
}

fn get_default_standby_connections() -> bool {
    true
}

fn get_default_min_idle_s() -> f64 {
    DEFAULT_MIN_IDLE_S
}

fn build_default_header_bytes() -> Distribution<u32> {
    Distribution::new_constant(0)
}

fn build_default_reference_age_s() -> Distribution<f64> {
    Distribution::new_constant(5.0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Send,
    Edit,
    Delete,
    ReadMarker,
    /// For one device of another member.
    Receipt,
    /// For one other device of the account.
    Audit,
}

impl OperationKind {
    pub fn is_revision(self) -> bool {
        matches!(self, Self::Edit | Self::Delete)
    }
}

/// The shares of the operation kinds.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "MixWeights")]
pub(crate) struct Mix(pub Distribution<OperationKind>);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct MixWeights {
    send: f64,
    edit: f64,
    delete: f64,
    read_marker: f64,
    receipt: f64,
    audit: f64,
}

impl TryFrom<MixWeights> for Mix {
    type Error = WeightError;

    fn try_from(weights: MixWeights) -> Result<Self, WeightError> {
        let entries = vec![
            (OperationKind::Send, weights.send),
            (OperationKind::Edit, weights.edit),
            (OperationKind::Delete, weights.delete),
            (OperationKind::ReadMarker, weights.read_marker),
            (OperationKind::Receipt, weights.receipt),
            (OperationKind::Audit, weights.audit),
        ];
        entries.try_into().map(Self)
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ChurnSpec {
    pub reconnects_per_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BacklogSpec {
    pub device_count: u32,
    pub operation_count: u32,
    /// Without it, the devices connect only for the final check.
    pub return_at_s: Option<f64>,
    #[serde(default)]
    pub first_shard: bool,
}

/// Spreads the backlogs over many checkpoints, as if they had arrived over weeks.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AgingSpec {
    /// Of the longest backlog. The others advance in proportion.
    pub operations_per_checkpoint: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DisconnectSpec {
    pub at_s: f64,
    pub device_fraction: f64,
    pub duration_s: f64,
    #[serde(default)]
    pub return_window_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HotAccountSpec {
    pub account_count: u32,
    pub devices_per_account: DeviceCountSpec,
    #[serde(default)]
    pub inbound_share: f64,
    #[serde(default)]
    pub outbound_share: f64,
    /// Whether it stands for an `[[idle_account]]` entry.
    #[serde(skip)]
    pub is_idle: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct IdleAccountSpec {
    account_count: u32,
    devices_per_account: DeviceCountSpec,
    inbound_share: f64,
}

impl From<IdleAccountSpec> for HotAccountSpec {
    fn from(IdleAccountSpec { account_count, devices_per_account, inbound_share }: IdleAccountSpec) -> Self {
        Self { account_count, devices_per_account, inbound_share, outbound_share: 0.0, is_idle: true }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a device count or a list of [device_count, weight]")]
pub(crate) enum DeviceCountSpec {
    Constant(u32),
    Distribution(Distribution<u32>),
}

impl DeviceCountSpec {
    pub fn to_distribution(&self) -> Distribution<u32> {
        match self {
            Self::Constant(device_count) => Distribution::new_constant(*device_count),
            Self::Distribution(distribution) => distribution.clone(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SlowReaderSpec {
    pub device_count: u32,
    pub read_bytes_per_s: u64,
}

impl std::str::FromStr for Workload {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self, WorkloadError> {
        Self::parse_scaled(text, 1)
    }
}

impl Workload {
    /// Parses `text`, and multiplies its accounts, rates and backlog devices by `scale`.
    pub fn parse_scaled(text: &str, scale: u32) -> Result<Self, WorkloadError> {
        let mut workload: Self = toml::from_str(text)?;
        workload.hot_accounts.extend(workload.idle_accounts.drain(..).map(HotAccountSpec::from));
        let idle_counts =
            workload.hot_accounts.iter_mut().filter(|spec| spec.is_idle).map(|spec| &mut spec.account_count);
        let counts = workload.backlogs.iter_mut().map(|spec| &mut spec.device_count);
        for count in counts.chain(idle_counts).chain([&mut workload.population.account_count]) {
            *count = count.saturating_mul(scale);
        }
        let ramp_rates = workload.ramp.iter_mut().flat_map(|ramp| &mut ramp.rates);
        let rates = workload.traffic.rate.iter_mut().map(|step| &mut step.1).chain(ramp_rates);
        rates.chain([&mut workload.churn.reconnects_per_s]).for_each(|rate| *rate *= f64::from(scale));

        check_range("duration_s", workload.duration_s, 1.0..=MAX_SECONDS)?;
        check_range("warmup_s", workload.warmup_s, 0.0..=MAX_SECONDS)?;
        check_range("retention_s", workload.retention_s.unwrap_or(DEFAULT_RETENTION_S), 1.0..=MAX_RETENTION_S)?;
        check_range("min_idle_s", workload.min_idle_s, 0.0..=MAX_SECONDS)?;
        check_range("unreachable.timeout_s", workload.unreachable.timeout_s, 1.0..=MAX_UNREACHABLE_TIMEOUT_S)?;
        check_range("unreachable.max_fraction", workload.unreachable.max_fraction, 0.0..=1.0)?;
        workload.validate_population()?;
        workload.validate_traffic()?;
        workload.validate_liveness()?;
        workload.network.iter().try_for_each(NetworkSpec::validate)?;
        workload.disk.iter().try_for_each(DiskSpec::validate)?;
        workload.faults.iter().try_for_each(FaultSpec::validate)?;
        workload.faults = workload.faults.iter().flat_map(FaultSpec::expand_repetitions).collect();
        workload.validate_events()?;
        Ok(workload)
    }

    pub fn retention(&self) -> Duration {
        Duration::from_secs_f64(self.retention_s.unwrap_or(DEFAULT_RETENTION_S))
    }

    /// Whether some fault has `action`.
    pub fn has_fault(&self, action: FaultAction) -> bool {
        self.faults.iter().any(|fault| fault.action == action)
    }

    /// The highest of the rate steps.
    pub fn peak_rate(&self) -> f64 {
        self.traffic.rate.iter().map(|step| step.1).fold(0.0, f64::max)
    }

    /// The highest rate that is valid for the workload's duration.
    pub fn max_rate(&self) -> f64 {
        MAX_RATE.min((MAX_OPERATION_COUNT / (self.warmup_s + self.duration_s)).floor())
    }

    /// Replaces all rate steps with one.
    pub fn replace_rate(&mut self, rate: f64) -> Result<(), WorkloadError> {
        self.traffic.rate = vec![(0.0, rate)];
        self.validate_traffic()
    }

    fn validate_population(&self) -> Result<(), WorkloadError> {
        let PopulationSpec { account_count, ref devices_per_account, offline_fraction, first_shard_fraction } =
            self.population;
        check_range("population.first_shard_fraction", first_shard_fraction.unwrap_or(0.0), 0.0..=1.0)?;
        let device_counts = 1..=MAX_DEVICE_COUNT as u32;
        check_range("population.account_count", account_count, 2..=MAX_ACCOUNT_COUNT)?;
        check_values("population.devices_per_account", devices_per_account, device_counts.clone())?;
        check_value(
            "population.offline_fraction",
            offline_fraction,
            (0.0..1.0).contains(&offline_fraction),
            "at least 0 and less than 1",
        )?;

        let ConversationSpec { per_account, ref member_count, zipf_exponent } = self.conversations;
        check_range("conversations.per_account", per_account, 0.0..=MAX_MEMBERSHIP_COUNT / f64::from(account_count))?;
        check_values("conversations.member_count", member_count, 1..=account_count.min(MAX_RECIPIENT_COUNT as u32))?;
        check_range(
            "the length of conversations.member_count",
            member_count.entries().len(),
            1..=MAX_SIZE_CLASS_COUNT,
        )?;
        check_range("conversations.zipf_exponent", zipf_exponent, 0.0..=10.0)?;

        for hot_account in &self.hot_accounts {
            let devices_per_account = hot_account.devices_per_account.to_distribution();
            let table = if hot_account.is_idle { "idle_account" } else { "hot_account" };
            check_range(&format!("{table}.account_count"), hot_account.account_count, 1..=MAX_ACCOUNT_COUNT)?;
            check_values(&format!("{table}.devices_per_account"), &devices_per_account, device_counts.clone())?;
            check_range(&format!("{table}.inbound_share"), hot_account.inbound_share, 0.0..=1.0)?;
            check_range("hot_account.outbound_share", hot_account.outbound_share, 0.0..=1.0)?;
        }
        let share_sum: f64 = self.hot_accounts.iter().map(|spec| spec.inbound_share + spec.outbound_share).sum();
        check_value(
            "the sum of all hot_account and idle_account shares",
            share_sum,
            share_sum <= 1.0 + 1e-9,
            "at most 1",
        )?;
        let additional_account_counts = self
            .hot_accounts
            .iter()
            .map(|spec| spec.account_count)
            .chain(self.backlogs.iter().map(|spec| spec.device_count));
        check_range(
            "the number of hot accounts, idle accounts and backlog devices",
            additional_account_counts.map(u64::from).sum(),
            0..=u64::from(MAX_ACCOUNT_COUNT),
        )
    }

    fn validate_traffic(&self) -> Result<(), WorkloadError> {
        let traffic = &self.traffic;
        check_value(
            "traffic.rate",
            format!("{:?}", traffic.rate.iter().map(|step| [step.0, step.1]).collect::<Vec<_>>()),
            traffic.rate.first().is_some_and(|step| step.0 == 0.0)
                && traffic.rate.is_sorted_by(|earlier, later| earlier.0 < later.0),
            "[from_second, operations_per_s] steps that start at second 0 and ascend",
        )?;
        let max_rate = self.max_rate();
        for &(from_second, rate) in &traffic.rate {
            check_range("from_second of traffic.rate", from_second, 0.0..=MAX_SECONDS)?;
            check_range("operations_per_s of traffic.rate", rate, 0.0..=max_rate)?;
        }
        if let Some(ramp) = &self.ramp {
            check_range("ramp.duration_s", ramp.duration_s, 1.0..=MAX_SECONDS)?;
            check_range("ramp.max_delivery_p99_ms", ramp.max_delivery_p99_ms, 0.0..=MAX_SECONDS * 1e3)?;
            check_range("ramp.traffic_fraction", ramp.traffic_fraction.unwrap_or(1.0), 0.0..=1.0)?;
            let max_rate = MAX_RATE.min(MAX_OPERATION_COUNT / ramp.duration_s);
            ramp.rates.iter().try_for_each(|&rate| check_range("a value of ramp.rates", rate, 0.0..=max_rate))?;
        }
        for (key, kind) in [
            ("traffic.body_bytes", OperationKind::Send),
            ("traffic.read_marker_bytes", OperationKind::ReadMarker),
            ("traffic.receipt_bytes", OperationKind::Receipt),
            ("traffic.audit_bytes", OperationKind::Audit),
        ] {
            check_values(key, traffic.select_body_bytes(kind), MIN_BODY_BYTES as u32..=MAX_BODY_BYTES as u32)?;
        }
        check_range("traffic.prekey_claims_per_audit", traffic.prekey_claims_per_audit, 0.0..=1.0)?;
        check_values("traffic.header_bytes", &traffic.header_bytes, 0..=MAX_HEADER_BYTES as u32)?;
        check_values("traffic.reference_age_s", &traffic.reference_age_s, 0.0..=MAX_RETENTION_S)?;
        check_range("traffic.offline_author_fraction", traffic.offline_author_fraction, 0.0..=1.0)?;
        check_range("churn.reconnects_per_s", self.churn.reconnects_per_s, 0.0..=max_rate)
    }

    fn validate_events(&self) -> Result<(), WorkloadError> {
        let check_start = |key, start_s: f64| {
            let requirement = format!("between 0 and duration_s, which is {}", self.duration_s);
            check_value(key, start_s, (0.0..=self.duration_s).contains(&start_s), &requirement)
        };
        for backlog in &self.backlogs {
            check_range("backlog.device_count", backlog.device_count, 1..=MAX_ACCOUNT_COUNT)?;
            let max_operation_count = (MAX_OPERATION_COUNT * 10.0 / f64::from(backlog.device_count)).min(1e8) as u32;
            check_range("backlog.operation_count", backlog.operation_count, 0..=max_operation_count)?;
            check_start("backlog.return_at_s", backlog.return_at_s.unwrap_or(0.0))?;
        }
        if let Some(aging) = &self.aging {
            check_range("aging.operations_per_checkpoint", aging.operations_per_checkpoint, 1..=1_000)?;
        }
        for disconnect in &self.disconnects {
            check_start("disconnect.at_s", disconnect.at_s)?;
            check_range("disconnect.device_fraction", disconnect.device_fraction, 0.0..=1.0)?;
            check_range("disconnect.duration_s", disconnect.duration_s, 0.0..=MAX_SECONDS)?;
            check_range("disconnect.return_window_s", disconnect.return_window_s, 0.0..=MAX_SECONDS)?;
        }
        for fault in &self.faults {
            check_start("fault.at_s", fault.at_s)?;
            let has_sites = self.network.as_ref().is_some_and(|network| !network.sites.is_empty());
            let is_valid = fault.target != FaultTarget::Site || has_sites;
            check_value("fault.target", "site", is_valid, "another target without network.sites")?;
        }
        // These actions create a data directory, which would not be on a file system of its own.
        let creates_directory = [FaultAction::WipeDisk, FaultAction::OldDisk, FaultAction::AddNode]
            .into_iter()
            .any(|action| self.has_fault(action));
        check_value(
            "fault.action",
            "fill_disk",
            !(self.has_fault(FaultAction::FillDisk) && creates_directory),
            "another action in a workload with wipe_disk, old_disk or add_node",
        )
    }
}

/// Fails with `requirement` unless `is_valid`.
pub(crate) fn check_value(
    key: &str,
    value: impl Display,
    is_valid: bool,
    requirement: &str,
) -> Result<(), WorkloadError> {
    if is_valid {
        return Ok(());
    }
    Err(WorkloadError::Value { key: key.to_owned(), value: value.to_string(), requirement: requirement.to_owned() })
}

fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<(), WorkloadError> {
    check_value(key, &value, range.contains(&value), &format!("between {} and {}", range.start(), range.end()))
}

fn check_values<T: Copy + PartialOrd + Display>(
    key: &str,
    distribution: &Distribution<T>,
    range: RangeInclusive<T>,
) -> Result<(), WorkloadError> {
    distribution
        .entries()
        .iter()
        .try_for_each(|entry| check_range(&format!("a value of {key}"), entry.0, range.clone()))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Returns the text of `workloads/NAME.toml`.
    pub fn read_workload_text(name: &str) -> String {
        std::fs::read_to_string(format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"))).unwrap()
    }

    #[test]
    fn every_shipped_workload_is_valid() {
        let entries = walkdir::WalkDir::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads"));
        for path in entries.into_iter().map(|entry| entry.unwrap().into_path()).filter(|path| path.is_file()) {
            let result = std::fs::read_to_string(&path).unwrap().parse::<Workload>();
            assert!(result.is_ok(), "{}: {result:?}", path.display());
        }
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let text = format!("\u{feff}{}", read_workload_text("smoke").replace('\n', "\r\n"));
        assert_eq!(text.parse::<Workload>().unwrap().population.account_count, 300);
    }

    #[test]
    fn error_names_the_invalid_key() {
        for (valid_text, invalid_text, expected_message) in [
            ("seed = 2", "sead = 2", "unknown field `sead`"),
            ("read_marker", "marker", "unknown field `marker`"),
            ("\"kill\"", "\"crash\"", "unknown variant `crash`"),
            ("\"kill\"", "'slow_disk'", "fault.delay_ms is missing, but must be given for the action slow_disk"),
            ("\"kill\"", "'kill'\ncpu_fraction = 0.5", "fault.cpu_fraction is 0.5, but must be given for the action"),
            ("\"kill\"", "'throttle_cpu'\ncpu_fraction = 20", "fault.cpu_fraction is 20, but must be between"),
            ("\"kill\"", "'fill_disk'\n[[fault]]\nat_s = 1\naction = 'wipe_disk'", "fault.action is fill_disk"),
            (
                "\"kill\"",
                "'contend_cpu'",
                "fault.competitor_count is missing, but must be given for the action contend",
            ),
            ("\"kill\"", "'kill'\nrepeat_count = 9", "but must be between 0 and duration_s"),
            ("\"kill\"", "'kill'\nnodes = [1]", "fault.nodes is [1], but must be nonempty, and without a target"),
            ("\"busiest\"", "'zone'\nnode_count = 2", "fault.node_count is 2, but must be absent"),
            ("\"busiest\"", "'site'", "fault.target is site, but must be another target without network.sites"),
            ("seed = 2", "network = { round_trip_ms = [['a', 'b', 5]] }", "is \"a\", but must be in network.sites"),
            ("duration_s = 15", "duration_s = nan", "duration_s is NaN"),
            ("[4, 0.15]", "[17, 0.15]", "population.devices_per_account is 17, but must be between 1 and 16"),
            ("[4, 0.15]", "[4, -0.15]", "must be finite and not negative"),
            ("[[160, 0.90], [4096, 0.10]]", "[]", "at least one must be positive"),
            ("[8, 0.20]", "[301, 0.20]", "conversations.member_count is 301"),
            ("[[0, 300]]", "[[1, 300]]", "traffic.rate is [[1.0, 300.0]]"),
            ("[[0, 300]]", "[[0, inf]]", "operations_per_s of traffic.rate is inf"),
            ("fraction = 0.40", "fraction = 1", "population.offline_fraction is 1"),
            ("return_at_s = 4", "return_at_s = 16", "backlog.return_at_s is 16, but must be between 0 and duration_s"),
        ] {
            let error = read_workload_text("smoke").replace(valid_text, invalid_text).parse::<Workload>().unwrap_err();
            assert!(error.to_string().contains(expected_message), "{invalid_text}: {error}");
        }
    }
}

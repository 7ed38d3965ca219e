//! The `[network]` and `[disk]` tables: the distances and the disks of a local cluster.

use std::time::Duration;

use itertools::Itertools;
use serde::Deserialize;

use super::{MAX_SECONDS, WorkloadError, check_range, check_value};

const MAX_DELAY_MS: f64 = 10_000.0;

/// The round trips between the hosts of a private network.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct NetworkSpec {
    /// Node N is in the site at index N modulo the length. A name may repeat.
    pub sites: Vec<String>,
    /// Of pairs of sites, which may be equal. Other pairs have no delay.
    round_trip_ms: Vec<(String, String, f64)>,
    device_round_trip_ms: f64,
}

impl NetworkSpec {
    /// Returns the site of the node with `node_index`, if the workload has sites.
    pub fn find_site(&self, node_index: usize) -> Option<&str> {
        Some(&self.sites[node_index.checked_rem(self.sites.len())?])
    }

    /// Returns the delay in each direction between two nodes, or between a node and the devices, whose index is `None`.
    pub fn find_delay(&self, node_indexes: [Option<usize>; 2]) -> Duration {
        let round_trip_ms = match node_indexes.map(|index| index.map(|index| self.find_site(index))) {
            [Some(Some(first)), Some(Some(second))] => {
                let mut entries = self.round_trip_ms.iter();
                let is_pair = |pair| pair == (first, second) || pair == (second, first);
                entries.find(|entry| is_pair((entry.0.as_str(), entry.1.as_str()))).map_or(0.0, |entry| entry.2)
            }
            [Some(_), Some(_)] => 0.0,
            _ => self.device_round_trip_ms,
        };
        Duration::from_secs_f64(round_trip_ms / 2e3)
    }

    pub(super) fn validate(&self) -> Result<(), WorkloadError> {
        check_range("network.device_round_trip_ms", self.device_round_trip_ms, 0.0..=MAX_DELAY_MS)?;
        for (first, second, round_trip_ms) in &self.round_trip_ms {
            for site in [first, second] {
                let is_listed = self.sites.contains(site);
                check_value("a site of network.round_trip_ms", format!("{site:?}"), is_listed, "in network.sites")?;
            }
            check_range("a value of network.round_trip_ms", *round_trip_ms, 0.0..=MAX_DELAY_MS)?;
        }
        let pairs = self.round_trip_ms.iter().map(|(first, second, _)| (first.min(second), first.max(second)));
        pairs.duplicates().try_for_each(|pair| {
            check_value("a pair of network.round_trip_ms", format!("{pair:?}"), false, "given only once")
        })
    }
}

/// How all nodes' disks behave during the traffic and its warm-up.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct DiskSpec {
    pub read_delay_ms: f64,
    pub sync_delay_ms: f64,
    pub eviction_interval_s: Option<f64>,
}

impl DiskSpec {
    pub(super) fn validate(&self) -> Result<(), WorkloadError> {
        check_range("disk.read_delay_ms", self.read_delay_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("disk.sync_delay_ms", self.sync_delay_ms, 0.0..=MAX_DELAY_MS)?;
        let check_interval = |interval_s| check_range("disk.eviction_interval_s", interval_s, 0.01..=MAX_SECONDS);
        self.eviction_interval_s.map_or(Ok(()), check_interval)
    }
}

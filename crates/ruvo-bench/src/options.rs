//! The settings of a run that are not part of its workload.

use std::collections::BTreeSet;
use std::path::PathBuf;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use ruvo_cluster::ClusterSpec;
use ruvo_controller::ClusterMap;
use ruvo_protocol::ClientConfig;

use crate::remote::ControlKey;

/// The subcommand of the `ruvo` binary that calls [`crate::run_worker`].
pub const WORKER_SUBCOMMAND: &str = "bench-worker";

/// The settings of a run.
pub struct BenchOptions {
    /// The contents of the workload file.
    pub workload_text: String,
    /// Multiplies the workload's accounts, rates and backlog devices.
    pub scale: u32,
    /// Replaces the workload's rate steps, or is the first rate that a capacity search tries.
    pub rate: Option<f64>,
    /// Whether to search for the highest rate that meets the latency limit.
    pub find_capacity: bool,
    /// The cluster under test.
    pub relay: RelayTarget,
    /// The default is every CPU that is not reserved for the relay.
    pub generator_cpus: Option<CpuList>,
    /// The default depends on the CPUs and the population.
    pub generator_count: Option<u32>,
    /// The `ruvo` binary, which runs the generators.
    pub binary_path: PathBuf,
    /// The directory in which the run creates its temporary directory.
    pub parent_directory: PathBuf,
    /// Whether the temporary directory, with the nodes' data and logs, remains after the run.
    pub keep_data: bool,
}

/// The cluster under test.
pub enum RelayTarget {
    /// A temporary cluster on this machine.
    Local {
        /// The number of nodes.
        node_count: usize,
        /// The CPUs of all nodes.
        cpus: Option<CpuList>,
        /// The settings, except for the nodes and the retention.
        spec: Box<ClusterSpec>,
        /// Another `ruvo` binary that creates the cluster and runs its nodes.
        program: Option<PathBuf>,
    },
    /// A running cluster, in which the run creates new accounts.
    Existing {
        /// It must have a reusable sign-up token.
        client_config: ClientConfig,
        /// Lets devices connect without a redirect, and stalls be measured per shard.
        cluster_map: Option<Box<ClusterMap>>,
        /// The `admin.toml` with which the nodes are sampled for the time budget.
        admin_config_path: Option<PathBuf>,
        /// The default is processes on this machine.
        generators: Option<RemoteGenerators>,
        /// Describes how another tool injects the workload's faults.
        faults: ExternalFaults,
    },
}

/// The faults that another tool injects into an existing cluster.
pub struct ExternalFaults {
    /// Per `[[fault]]`, the nodes that fail.
    pub nodes: Vec<NodeList>,
    /// A file that has the Unix time of each fault's start when the traffic ends. The default is each fault's `at_s`.
    pub times_path: Option<PathBuf>,
}

/// Distinct indexes into the nodes of a cluster map, written like `2,5,8`.
#[derive(Clone, Debug)]
pub struct NodeList(pub(crate) Vec<usize>);

impl std::str::FromStr for NodeList {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let indexes = text.split(',').map(|item| item.trim().parse()).collect::<Result<BTreeSet<_>, _>>()?;
        Ok(Self(indexes.into_iter().collect()))
    }
}

/// Generators that run as [`crate::GeneratorServer`]s.
pub struct RemoteGenerators {
    /// The `host:port` of each control port.
    pub(crate) addresses: Vec<String>,
    pub(crate) key: ControlKey,
    /// Whether each generator has the accounts of the shards whose preferred leader is on its host.
    pub is_colocated: bool,
    /// Whether each generator copies its journal to the next one.
    pub has_mirrors: bool,
}

impl RemoteGenerators {
    /// `address_list` has one `host:port` per line.
    pub fn new(address_list: &str, key: ControlKey) -> anyhow::Result<Self> {
        let addresses: Vec<_> =
            address_list.trim_start_matches('\u{feff}').split_whitespace().map(str::to_owned).collect();
        anyhow::ensure!(!addresses.is_empty(), "it has no address");
        let mut distinct_addresses = BTreeSet::new();
        for address in &addresses {
            let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            anyhow::ensure!(has_port, "{address:?} is not host:port");
            anyhow::ensure!(distinct_addresses.insert(address), "{address:?} appears twice");
        }
        Ok(Self { addresses, key, is_colocated: false, has_mirrors: false })
    }

    /// Returns the address of each generator's mirror, if they have mirrors.
    pub(crate) fn list_mirror_addresses(&self) -> Vec<String> {
        let count = if self.has_mirrors { self.addresses.len() } else { 0 };
        self.addresses.iter().cycle().skip(1).take(count).cloned().collect()
    }
}

/// A nonempty set of CPUs, written like `0-5,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuList(Vec<usize>);

/// Why a CPU list is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CpuListError {
    #[error("{item:?} is not a CPU number or an ascending range such as 0-5")]
    Syntax { item: String },
    #[error("CPU {cpu} is not available to this process")]
    Unavailable { cpu: usize },
}

impl std::str::FromStr for CpuList {
    type Err = CpuListError;

    fn from_str(text: &str) -> Result<Self, CpuListError> {
        let available = Self::read_affinity();
        let mut cpus = Vec::new();
        for item in text.split(',') {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            let range = match (first.trim().parse(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last => first..=last,
                _ => return Err(CpuListError::Syntax { item: item.to_owned() }),
            };
            if let Some(cpu) = range.clone().find(|cpu| !available.0.contains(cpu)) {
                return Err(CpuListError::Unavailable { cpu });
            }
            cpus.extend(range);
        }
        cpus.sort_unstable();
        cpus.dedup();
        Ok(Self(cpus))
    }
}

impl From<usize> for CpuList {
    fn from(cpu: usize) -> Self {
        Self(vec![cpu])
    }
}

impl CpuList {
    /// Returns the CPUs on which the calling thread may run.
    pub(crate) fn read_affinity() -> Self {
        let set = sched_getaffinity(None).expect("a thread can read its own affinity");
        Self((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
    }

    /// Restricts the calling thread, and the threads and processes that it starts, to these CPUs.
    pub(crate) fn apply_affinity(&self) -> std::io::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&cpu| set.set(cpu));
        Ok(sched_setaffinity(None, &set)?)
    }

    /// Returns the CPUs that are not in `other`, if there are any.
    pub(crate) fn subtract(&self, other: &Self) -> Option<Self> {
        let cpus: Vec<_> = self.0.iter().copied().filter(|cpu| !other.0.contains(cpu)).collect();
        (!cpus.is_empty()).then_some(Self(cpus))
    }

    pub(crate) fn cpus(&self) -> &[usize] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_list_accepts_only_available_cpus() {
        let cpu = CpuList::read_affinity().0[0];
        assert_eq!(format!("{cpu}, {cpu}-{cpu}").parse(), Ok(CpuList(vec![cpu])));
        assert_eq!("99999-999999999999".parse::<CpuList>(), Err(CpuListError::Unavailable { cpu: 99_999 }));
        for item in ["", "3-1", "a", "-1"] {
            assert_eq!(item.parse::<CpuList>(), Err(CpuListError::Syntax { item: item.to_owned() }));
        }
    }
}

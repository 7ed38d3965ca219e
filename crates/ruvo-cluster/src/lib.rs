//! Creates the files of a cluster ([`provision_cluster`]), and runs one as processes on this machine
//! ([`LocalCluster`]), with the faults that tests and benchmarks inject.
//!
//! ```no_run
//! use std::time::Duration;
//! use ruvo_cluster::{ClusterOptions, LocalCluster};
//!
//! let cluster = LocalCluster::create_temporary(ClusterOptions::new("target/release/ruvo"))?;
//! cluster.start()?;
//! cluster.wait_until_ready(Duration::from_secs(60))?;
//! cluster.nodes()[0].kill()?;
//! # Ok::<(), ruvo_cluster::ClusterError>(())
//! ```

mod account_changes;
mod accounts;
mod administrator;
mod backup;
mod disk_faults;
mod error;
mod files;
mod forks;
mod health;
mod local_cluster;
mod local_node;
mod maps;
mod membership;
mod other_version;
mod partition;
mod polling;
mod ports;
mod process;
mod provisioning;
mod rebuilds;
mod restarts;
mod status;
mod superseded_children;
mod tokens;

pub use administrator::{Administrator, NodeResults};
pub use backup::{BackupManifest, RestoredNode, load_due_shards, restore_node, salvage_node};
pub use error::ClusterError;
pub use forks::KeptHistory;
pub use health::{ClusterHealth, ClusterSurvey, HealthState, LeaderConflict, Leadership, LossTolerance, Problem};
pub use local_cluster::{ClusterOptions, LocalCluster};
pub use local_node::LocalNode;
pub use provisioning::{ClusterSpec, DEFAULT_RETENTION, NodeSpec, provision_cluster};
pub use ruvo_replication::SalvageOutcome;
pub use status::{ClusterStatus, LocalNodeStatus};
pub use tokens::TokenIssuer;

//! Runs the production replication code on simulated disks, under a seeded clock and network.
//!
//! `RUVO_SEEDS=0..20000 cargo test -p ruvo-replication random_faults` runs more seeds than the default. Add
//! `RUVO_TRACE=1` and `-- --nocapture` to print the log.

#![allow(clippy::unwrap_used)]

mod authority;
mod checker;
mod cluster;
mod controller;
mod former_voters;
mod incarnations;
mod invalid_input;
mod known_issues;
mod large_values;
mod log_only_voters;
mod moves;
mod old_disks;
mod partial_surveys;
mod process;
mod random_faults;
mod regions;
mod restored_children;
mod scenarios;
mod shutdown_proofs;
mod slow_links;
mod slow_snapshots;
mod snapshot_files;
mod splits;
mod superseded_children;
mod suspension;
mod withdrawal;

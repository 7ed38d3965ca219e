//! Real `ruvo relay` processes under faults, observed by devices that speak the protocol, and the operator's commands.
#![cfg(test)]

mod archives;
mod backlogs;
mod backups;
mod commands;
mod conflicts;
mod damaged_runs;
mod deployment;
mod device;
mod disks;
mod erasure;
mod expiry;
mod fixture;
mod forced_recovery;
mod forked_splits;
mod full_disk;
mod groups;
mod known_issues;
mod membership;
mod operations;
mod operator_map;
mod pending_splits;
mod provisioning;
mod recovery;
mod reinstallation;
mod replacements;
mod restart_approvals;
mod restarts;
mod restored_accounts;
mod retention;
mod routing;
mod scenarios;
mod standbys;
mod status;
mod stored_formats;
mod upgrade;

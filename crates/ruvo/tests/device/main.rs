//! Tests of the SDK and of `ruvo device`, with real encryption, on real clusters.

#![allow(clippy::unwrap_used)]

mod account_states;
mod accounts;
mod app_api;
mod app_suspension;
#[path = "../cluster/archives.rs"]
mod archives;
mod async_calls;
mod attachments;
mod backfills;
mod backups;
mod commands;
mod consent;
mod damage;
mod delayed_forwards;
mod deleted_admins;
#[allow(dead_code)]
#[path = "../cluster/device.rs"]
mod device;
mod device_lists;
#[allow(dead_code)]
#[path = "../../../ruvo-client/examples/edit_and_delete.rs"]
mod example;
mod expiry;
#[allow(dead_code)]
#[path = "../cluster/fixture.rs"]
mod fixture;
mod gaps;
#[allow(dead_code)]
#[path = "../../../ruvo-push/tests/webhook/gateway.rs"]
mod gateway;
mod group_helpers;
mod groups;
mod interrupted_handshakes;
mod interruptions;
mod known_issues;
mod large_groups;
mod linking;
mod logged_groups;
mod lost_blocks;
mod merging;
mod missing_cutoffs;
mod mock_object_store;
mod only_copies;
mod outbox;
mod own_traffic;
mod privacy;
mod push;
mod push_changes;
mod recipients;
mod reconnects;
mod relay_clocks;
mod relay_rollbacks;
mod removals;
mod repeated_restores;
mod restored_outbox;
mod restores;
mod retired_keys;
mod sdk_device;
mod signals;
mod slow_links;
mod sync;
mod traces;
#[allow(dead_code)]
#[path = "../../../ruvo-client/examples/two_devices.rs"]
mod two_devices;
mod unavailable_shards;
mod unreadable_blocks;
mod write_failures;

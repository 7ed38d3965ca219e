//! What a relay process does with bad input, wrong credentials and misbehaving connections.

#![allow(clippy::unwrap_used)]

mod authentication;
mod bad_input;
mod browsers;
mod garage;
mod held_logins;
mod listeners;
mod objects;
mod old_devices;
mod process;
mod rate_limits;
mod raw_device;
mod request_logins;
mod requests;
mod send_results;
mod short_logins;
mod stalled_connections;
mod standbys;

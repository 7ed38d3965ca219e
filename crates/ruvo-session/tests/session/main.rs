//! Drives a session with scripted relay messages, on a virtual clock.

mod delivery;
mod failover;
mod fixture;
mod login;
mod probes;
mod requests;
mod rollbacks;
mod sends;
mod slow_links;
mod standby;
mod tokens;

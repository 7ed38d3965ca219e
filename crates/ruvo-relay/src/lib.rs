//! The runtime of a node: sockets, TLS, threads and the admin API.
//!
//! [`run_relay`] drives a sans-IO [`ruvo_node::Node`] in rounds on one thread: read every socket that has input, let
//! the node process all of it, then write once to every socket that has output. Disk jobs, the admin API and, on a
//! machine with many cores, the device sockets run on other threads. `docs/relay.md` is the operator's reference.

pub mod admin;
mod cache_size;
mod certificates;
mod config;
mod config_template;
mod disk_watchdog;
mod event_loop;
mod jobs;
mod monitoring;
mod node_tls;
mod object_store;
mod pending_load;
mod public_certificate;
mod push;
mod reloadable;
mod runtime;
mod startup;
#[cfg(test)]
mod testing;
mod threads;
mod tls_config;
mod transport;

pub use certificates::{CertificateAuthority, CertificateError, Credential, write_private_file};
pub use config::{
    BrowserOptions, ConfigError, ListenAddresses, LoadBalancerOptions, LogFormat, LogOptions, RelayConfig, TlsFiles,
    TransportOptions, read_toml_file,
};
pub use object_store::{ObjectStoreConfig, ObjectStoreError, S3Config, SweepStatistics};
pub use pending_load::{LoadSource, PendingLoad};
pub use ruvo_node::{NodeError, NodeOptions, ObjectLimits, RateLimits};
pub use ruvo_push::PushConfig;
pub use startup::{RelayError, bootstrap_node, check_config, run_relay};
pub use tls_config::TlsConfigError;

/// Returns the messages of `error` and its causes on one line.
pub fn format_error_chain(error: &(dyn std::error::Error + 'static)) -> String {
    let errors = std::iter::successors(Some(error), |error| error.source());
    errors.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

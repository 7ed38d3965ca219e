//! The runtime of a node: sockets, TLS, threads and the admin API.

pub mod admin;
mod certificates;
mod config;
#[allow(dead_code)] // Until the event loop uses it.
mod tls_config;

pub use certificates::{CertificateAuthority, CertificateError, Credential, write_private_file};
pub use config::{ConfigError, ListenAddresses, RelayConfig, TlsFiles, TransportOptions, read_toml_file};
pub use tls_config::TlsConfigError;

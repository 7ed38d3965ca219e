//! The store of attachments and backups: a directory or an S3 bucket. `docs/object-store.md` is the operator's reference.
//!
//! Devices transfer chunks with URLs that the event loop signs. Everything else runs on a thread of its own.

mod config;
mod directory;
mod directory_server;
mod s3;
mod sweep;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use ruvo_node::Node;

pub use self::config::{ObjectStoreConfig, S3Config};
use self::directory::Directory;
pub(crate) use self::s3::S3Store;
pub(crate) use self::sweep::SweepRequest;
pub use self::sweep::SweepStatistics;
use self::sweep::Sweeper;
use crate::event_loop::ControlMessage;
use crate::reloadable::Reloadable;
use crate::threads::spawn_async_thread;
use crate::transport::WakingSender;
use crate::{ConfigError, RelayConfig};

/// Why the object store cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ObjectStoreError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{} must have the strings access_key_id and secret_access_key, and no other key but session_token", path.display())]
    Credentials { path: PathBuf },
    #[error("cannot create the HTTP client for object_store.s3")]
    HttpClient(#[source] reqwest::Error),
    #[error("cannot create the object store's thread or listener")]
    Runtime(#[from] io::Error),
}

/// Lets `node` sign URLs, and starts the server of a directory and the sweeps. Returns the statistics of the latter.
pub(crate) fn start_object_store(
    relay: &RelayConfig,
    config: &ObjectStoreConfig,
    node: &mut Node,
    control_sender: WakingSender<ControlMessage>,
) -> Result<Reloadable<SweepStatistics>, ObjectStoreError> {
    let runtime = spawn_async_thread("objects")?;
    let _guard = runtime.enter();
    let cluster_id = node.cluster_map().cluster_id;
    let statistics = Reloadable::from(Arc::new(SweepStatistics::default()));
    let (interval, limits) = (config.sweep_interval, config.limits);
    let sweeper = Sweeper { control_sender, interval, limits, statistics: statistics.clone() };
    if let Some(s3) = &config.s3 {
        let store = S3Store::new(s3, cluster_id)?;
        node.set_object_store(Box::new(store.clone()), limits);
        runtime.spawn(store.clone().reload_credentials_forever());
        runtime.spawn(sweeper.sweep_forever(store));
    } else if let Some(path) = &config.directory {
        let directory = Directory::new(path.join(cluster_id.to_string()), relay.node.min_free_disk_bytes);
        let signer = directory_server::spawn_server(relay.listen.device.ip(), directory.clone())?;
        node.set_object_store(Box::new(signer), limits);
        runtime.spawn(sweeper.sweep_forever(directory));
    }
    Ok(statistics)
}

//! Bootstrapping a node's disk, and assembling a running node from its configuration.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use ruvo_node::{Node, NodeConfig, NodeError};
use ruvo_protocol::{ClusterId, Now};
use ruvo_storage::{Storage, StorageError, Wal, read_disk_space, read_store_size};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::admin::{
    AdminRequest, AdminResponse, AdminServer, NodeUsage, RelayStatus, RestartReservations, list_unreachable_peers,
};
use crate::cache_size::compute_default_cache_bytes;
use crate::disk_watchdog::DiskWatchdog;
use crate::event_loop::{ControlMessage, EventLoop};
use crate::jobs::JobRunner;
use crate::monitoring::{Durations, spawn_monitoring_server};
use crate::node_tls::NodeTls;
use crate::object_store::{ObjectStoreError, S3Store, start_object_store};
use crate::pending_load::{PendingLoad, prepare_discard};
use crate::push::start_dispatcher;
use crate::runtime::RelayRuntime;
use crate::threads::{lower_thread_priority, spawn_apply_threads, spawn_thread};
use crate::transport::{Transport, TransportSettings, WakingSender, bind_listener};
use crate::{ConfigError, RelayConfig, TlsConfigError};

/// A fast disk must not fill the margin of `node.min_free_disk_bytes` between two readings.
const DISK_SPACE_INTERVAL: Duration = Duration::from_millis(25);
/// One in this many readings is reported, and any that is an eighth below the last report. The node tells its peers of each.
const ROUNDS_PER_SPACE_REPORT: u64 = 20;
/// No disk fills an eighth of this much free space between two reports, so the readings between them are skipped.
const MIN_AMPLE_DISK_BYTES: u64 = 32 << 30;
/// The size of the store is read at one in this many of those intervals.
const ROUNDS_PER_STORE_SIZE: u64 = 400;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Why a node did not start or stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RelayError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Tls(#[from] TlsConfigError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    Push(#[from] ruvo_push::StartError),
    #[error(transparent)]
    ObjectStore(#[from] ObjectStoreError),
    #[error("cannot bind listen.{key} to {address}")]
    Bind { key: &'static str, address: SocketAddr, source: io::Error },
    #[error("{} exists, so this node has been used; only a new node can be bootstrapped", path.display())]
    UsedDisk { path: PathBuf },
    #[error("a shard has no copy but the one that pending-load.json names, which the next start loads")]
    LoadRequired,
    #[error("cannot list {}", path.display())]
    ListDirectory { path: PathBuf, source: io::Error },
    #[error("cannot read the size of the machine's memory; set node.cache_bytes")]
    MemorySize(#[source] io::Error),
    #[error("cannot create a thread or use an epoll instance")]
    Runtime(#[source] io::Error),
}

/// Checks the cluster map, the certificates and `runtime_directory` as [`run_relay`] would, and that peers can reach
/// `listen.peer`. It writes nothing and uses no network.
pub fn check_config(config: &RelayConfig) -> Result<(), RelayError> {
    let cluster_map = config.read_cluster_map()?;
    config.check_peer_listener(&cluster_map)?;
    if let Some(s3) = config.object_store.as_ref().and_then(|store| store.s3.as_ref()) {
        S3Store::new(s3, cluster_map.cluster_id)?;
    }
    NodeTls::read(config)?;
    config.check_runtime_directory()?;
    Ok(config.push.iter().try_for_each(ruvo_push::PushConfig::validate)?)
}

/// Writes the initial state of a new cluster's node to its disk.
///
/// Call it once for each node, before the cluster first serves. It fails if `data_directory` or `runtime_directory` has
/// any contents.
pub fn bootstrap_node(config: &RelayConfig) -> Result<(), RelayError> {
    let node_config =
        NodeConfig { node_id: config.node_id, cluster_map: config.read_cluster_map()?, options: config.node.clone() };
    check_unused_directory(&config.data_directory)?;
    check_unused_directory(&config.runtime_directory)?;
    Ok(Node::bootstrap(&node_config, &open_storage(config, node_config.cluster_map.cluster_id)?)?)
}

/// Runs a node on the calling thread until SIGTERM, SIGINT or a fatal error. SIGHUP reloads its certificates.
///
/// The process must exit when this returns: the node's threads are not joined, because a store commit waits for as long
/// as the disk is full, and everything that the node confirmed is already durable.
pub fn run_relay(config: &RelayConfig) -> Result<(), RelayError> {
    // By default, a SIGHUP during the replay would end the process.
    let signals = Signals::new([SIGHUP]).map_err(RelayError::Runtime)?;
    let cluster_map = config.read_cluster_map()?;
    let tls = NodeTls::read(config)?;
    let settings = TransportSettings::new(config, &cluster_map, &tls);
    let mut options = config.node.clone();
    let max_connection_count = options.max_connection_count.min(settings.max_connection_count());
    options.max_connection_count = max_connection_count;
    options.load_balancer_address.clone_from(&config.load_balancer.address);
    options.rate_limits = config.rate_limits;
    options.is_push_enabled = config.push.is_some();
    let cache_bytes =
        options.cache_bytes.map_or_else(compute_default_cache_bytes, Ok).map_err(RelayError::MemorySize)?;
    options.cache_bytes = Some(cache_bytes);
    tracing::info!(
        node_id = config.node_id.0,
        version = env!("CARGO_PKG_VERSION"),
        max_connection_count,
        cache_bytes,
        io_thread_count = settings.devices.io_thread_count,
        apply_thread_count = settings.apply_thread_count,
        peer_thread_count = settings.peer_thread_count,
        "starting"
    );

    let storage = loop {
        match open_storage(config, cluster_map.cluster_id) {
            Err(RelayError::Storage(error)) if error.is_disk_full() => {
                tracing::warn!(%error, "the disk is full; the start waits for space")
            }
            result => break result?,
        }
        std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
    };
    tracing::info!(condition = ?storage.condition(), "opened the disk");
    let node_config = NodeConfig { node_id: config.node_id, cluster_map, options };
    let mut node = Node::open(node_config, storage.clone(), Now::read_system_clocks(), rand::random())?;
    if settings.apply_thread_count > 0 {
        node.set_apply_executor(spawn_apply_threads(settings.apply_thread_count).map_err(RelayError::Runtime)?);
    }

    // Binding after the replay makes a device try another node at once instead of waiting in the backlog.
    let device_listener = bind_address("device", config.listen.device)?;
    let peer_listener = bind_address("peer", config.listen.peer)?;
    let admin_listener = bind_address("admin", config.listen.admin)?;
    let monitoring_listener =
        config.listen.monitoring.map(|address| bind_address("monitoring", address)).transpose()?;
    let transport = Transport::new(settings, device_listener, peer_listener).map_err(RelayError::Runtime)?;

    let (control_sender, control_receiver) = transport.poller.create_channel();
    let push = config.push.as_ref().map(|push| start_dispatcher(push, control_sender.clone())).transpose()?;
    let start_store = |store| start_object_store(config, store, &mut node, control_sender.clone());
    let sweep_statistics = config.object_store.as_ref().map(start_store).transpose()?;
    let reload_certificates = {
        let (tls, config) = (tls.clone(), config.clone());
        move || tls.reload(&config)
    };
    let disk_watchdog = DiskWatchdog::default();
    let durations = Durations::default();
    let handle_admin_request = {
        let durations = durations.clone();
        let disk_watchdog = disk_watchdog.clone();
        let (reload_certificates, control_sender) = (reload_certificates.clone(), control_sender.clone());
        let (client_config, server_name) = (tls.client_config.clone(), config.server_name.clone());
        let (storage, data_directory) = (storage.clone(), config.data_directory.clone());
        move |request| {
            match request {
                AdminRequest::ReloadCertificates => reload_certificates()?,
                AdminRequest::GetStatus => disk_watchdog.probe_disk(),
                AdminRequest::GetUsage => {
                    let status = get_relay_status(&control_sender).ok_or("the node has stopped")?;
                    return Ok(serde_json::json!(NodeUsage::read(status).with_jobs(&durations)));
                }
                AdminRequest::DiscardHistory { ref shard_ids, ref kept_ids }
                    if shard_ids.is_empty()
                        && get_relay_status(&control_sender).is_some_and(|it| it.node.bootstrap_conflict.is_some()) =>
                {
                    prepare_discard(&storage, &data_directory, kept_ids.clone()).map_err(|error| error.to_string())?
                }
                AdminRequest::ProbePeers { .. } => {
                    let addresses = serde_json::from_value(forward_admin_request(request, &control_sender)?);
                    let addresses = addresses.map_err(|error| error.to_string())?;
                    let node_ids = list_unreachable_peers(&addresses, &client_config.load(), &server_name);
                    return Ok(serde_json::json!(node_ids.map_err(|error| error.to_string())?));
                }
                _ => {}
            }
            forward_admin_request(request, &control_sender)
        }
    };
    let log_sender = control_sender.clone();
    let copy_log_suffix = Box::new(move |shard_id| {
        let (sender, receiver) = mpsc::channel();
        log_sender.send(ControlMessage::CopyLogSuffix(shard_id, sender));
        receiver.recv().ok()?
    });
    let damage_sender = control_sender.clone();
    let admin_server = AdminServer::new(
        tls.mutual_server_config,
        &config.server_name,
        storage.store.clone(),
        copy_log_suffix,
        Box::new(move |shard_id, is_damaged| {
            _ = damage_sender.send(ControlMessage::ReplicaDamage(shard_id, is_damaged))
        }),
        handle_admin_request,
    );
    let spawn_monitoring =
        |listener| spawn_monitoring_server(listener, control_sender.clone(), durations.clone(), disk_watchdog.clone());
    let jobs = spawn_thread("admin", move || admin_server.serve(&admin_listener))
        .and_then(|()| monitoring_listener.map_or(Ok(()), spawn_monitoring))
        .and_then(|()| spawn_load_monitor(config.data_directory.clone(), storage.clone(), control_sender.clone()))
        .and_then(|()| spawn_disk_monitor(config.data_directory.clone(), control_sender.clone()))
        .and_then(|()| spawn_disk_probe(storage.wal.clone(), disk_watchdog.clone(), control_sender.clone()))
        .and_then(|()| spawn_signal_handler(signals, control_sender, move || drop(reload_certificates())))
        .and_then(|()| JobRunner::spawn(&transport.poller, &durations, disk_watchdog.clone()))
        .map_err(RelayError::Runtime)?;
    tracing::info!(device_address = %config.listen.device, "listening");

    let runtime = RelayRuntime {
        node_id: config.node_id,
        transport,
        peer_address_overrides: config.peer_address_overrides.clone(),
        jobs,
        push,
    };
    let mut event_loop = EventLoop {
        node,
        runtime,
        control_receiver,
        shutdown_deadline: None,
        is_exiting: false,
        is_load_required: false,
        max_drain_duration: config.node.max_drain_duration,
        max_connection_count,
        certificate: tls.certificate,
        sweep_statistics,
        disk_space: None,
        disk_watchdog,
        restart_reservations: RestartReservations::default(),
        round_durations: durations.round,
    };
    let result = event_loop.run();
    // Dropping the last handle of the store would wait for its threads.
    std::mem::forget((event_loop, storage));
    result
}

/// Opens the disk on a thread with the store's priority, which the store's compaction threads inherit.
fn open_storage(config: &RelayConfig, cluster_id: ClusterId) -> Result<Storage, RelayError> {
    config.check_runtime_directory()?;
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            lower_thread_priority();
            config.open_storage(cluster_id)
        });
        Ok(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
    })
}

fn check_unused_directory(directory: &Path) -> Result<(), RelayError> {
    let paths = std::fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let paths: Vec<PathBuf> = match paths {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        paths => paths.map_err(|source| RelayError::ListDirectory { path: directory.to_owned(), source })?,
    };
    // The root of a new ext4 file system has this entry.
    paths
        .into_iter()
        .find(|path| !path.ends_with("lost+found"))
        .map_or(Ok(()), |path| Err(RelayError::UsedDisk { path }))
}

fn bind_address(key: &'static str, address: SocketAddr) -> Result<TcpListener, RelayError> {
    bind_listener(address).map_err(|source| RelayError::Bind { key, address, source })
}

fn forward_admin_request(request: AdminRequest, control_sender: &WakingSender<ControlMessage>) -> AdminResponse {
    let (response_sender, response_receiver) = mpsc::channel();
    control_sender.send(ControlMessage::Admin(request, response_sender));
    response_receiver.recv().map_err(|_| "the node has stopped".to_owned())?
}

fn get_relay_status(control_sender: &WakingSender<ControlMessage>) -> Option<RelayStatus> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    control_sender.send(ControlMessage::GetStatus(sender));
    receiver.blocking_recv().ok()
}

fn spawn_load_monitor(
    data_directory: PathBuf,
    storage: Storage,
    control_sender: WakingSender<ControlMessage>,
) -> io::Result<()> {
    let Some(load) = PendingLoad::read(&data_directory) else { return Ok(()) };
    spawn_thread("admin", move || {
        match load.wait_until_due(&storage, &data_directory, || Some(get_relay_status(&control_sender)?.node)) {
            Ok(true) => _ = control_sender.send(ControlMessage::LoadRequired),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot update pending-load.json"),
        }
    })
}

fn spawn_disk_monitor(data_directory: PathBuf, control_sender: WakingSender<ControlMessage>) -> io::Result<()> {
    spawn_thread("disk-monitor", move || {
        let mut reported_bytes = 0;
        let mut round = 0;
        loop {
            if round % ROUNDS_PER_STORE_SIZE == 0 {
                control_sender.send(ControlMessage::StoreSize(read_store_size(&data_directory)));
            }
            let is_due = round % ROUNDS_PER_SPACE_REPORT == 0;
            match read_disk_space(&data_directory) {
                Ok(space) if is_due || space.available_bytes < reported_bytes / 8 * 7 => {
                    reported_bytes = space.available_bytes;
                    control_sender.send(ControlMessage::DiskSpace(space));
                }
                Err(error) if is_due => tracing::warn!(%error, "cannot read the free disk space"),
                _ => {}
            }
            let skips_readings = is_due && reported_bytes >= MIN_AMPLE_DISK_BYTES;
            let round_count = if skips_readings { ROUNDS_PER_SPACE_REPORT } else { 1 };
            std::thread::sleep(DISK_SPACE_INTERVAL * round_count as u32);
            round += round_count;
        }
    })
}

fn spawn_disk_probe(
    wal: Arc<Wal>,
    watchdog: DiskWatchdog,
    control_sender: WakingSender<ControlMessage>,
) -> io::Result<()> {
    let probe = move || match wal.probe() {
        // The append that failed reports the cause.
        Err(StorageError::Poisoned { .. }) => false,
        result => result.map_err(|error| control_sender.send(ControlMessage::ProbeFailed(error))).is_ok(),
    };
    spawn_thread("disk-probe", move || watchdog.serve_probes(probe))
}

fn spawn_signal_handler(
    mut signals: Signals,
    control_sender: WakingSender<ControlMessage>,
    reload_certificates: impl Fn() + Send + 'static,
) -> io::Result<()> {
    [SIGTERM, SIGINT].into_iter().try_for_each(|signal| signals.add_signal(signal))?;
    spawn_thread("signals", move || {
        for signal in signals.forever() {
            if signal == SIGHUP {
                reload_certificates();
            } else {
                control_sender.send(ControlMessage::Shutdown);
            }
        }
    })
}

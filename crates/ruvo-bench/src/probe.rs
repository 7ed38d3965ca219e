//! Measures the least latency that the machines of a run permit, beside its load.
//!
//! A probe takes the path of a delivery and does nothing else: from a generator to a relay machine, a commit on two of three
//! machines, on to a second relay machine, another commit, and back. It uses one UDP socket per machine, and exchanges
//! datagrams only with the listed machines.

use std::fs::File;
use std::io::Write;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A probe without an answer is recorded with its age once it is this old.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const REPLICA_COUNT: usize = 3;
const QUORUM_SIZE: usize = 2;
const BLOCK_BYTES: usize = 4096;

/// One machine's part in the probes.
pub struct Prober {
    socket: UdpSocket,
    relays: Vec<SocketAddr>,
    machines: HashSet<SocketAddr>,
    /// When each of this machine's unanswered probes started.
    start_times: Mutex<HashMap<u64, Instant>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Probe {
    id: u64,
    origin: SocketAddr,
    /// The replicas of the sender's shard and of the recipient's, each with its leader first.
    shards: [[SocketAddr; REPLICA_COUNT]; 2],
    is_forwarded: bool,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Submit,
    Append,
    Stored,
    Deliver,
}

impl Probe {
    fn get_replicas(&self) -> [SocketAddr; REPLICA_COUNT] {
        self.shards[usize::from(self.is_forwarded)]
    }
}

impl Prober {
    /// Binds `listen_address`. Each of the two files has one `host:port` per line.
    pub fn bind(listen_address: SocketAddr, relays_file: &Path, generators_file: &Path) -> anyhow::Result<Self> {
        let relays = read_addresses(relays_file)?;
        ensure!(relays.len() >= REPLICA_COUNT, "{} has fewer than {REPLICA_COUNT} addresses", relays_file.display());
        let machines = relays.iter().copied().chain(read_addresses(generators_file)?).collect();
        let socket = UdpSocket::bind(listen_address).with_context(|| format!("cannot bind {listen_address}"))?;
        Ok(Self { socket, relays, machines, start_times: Mutex::default() })
    }

    /// Serves until an I/O error, and syncs the file at `log_path`. With `origin`, which is this machine's listed address, it
    /// also starts probes, and prints the Unix time at which each started and its latency in milliseconds.
    pub fn run(self, log_path: &Path, origin: Option<&str>) -> anyhow::Result<()> {
        let log = File::create(log_path).with_context(|| format!("cannot create {}", log_path.display()))?;
        let origin = origin.map(resolve_address).transpose()?;
        let prober: &Self = Box::leak(Box::new(self));
        let (append_sender, appends) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        let (receiver_result, writer_result) = (result_sender.clone(), result_sender.clone());
        std::thread::spawn(move || receiver_result.send(prober.receive_probes(&append_sender)));
        std::thread::spawn(move || writer_result.send(prober.store_probes(&log, &appends)));
        if let Some(origin) = origin {
            std::thread::spawn(move || result_sender.send(prober.start_probes(origin)));
        }
        results.recv()?
    }

    fn start_probes(&self, origin: SocketAddr) -> anyhow::Result<()> {
        let draw_replicas = || self.relays.sample_array(&mut rand::rng()).expect("there are enough relays");
        loop {
            let probe =
                Probe { id: rand::random(), origin, shards: [draw_replicas(), draw_replicas()], is_forwarded: false };
            self.start_times.lock().insert(probe.id, Instant::now());
            self.send(Step::Submit, probe, probe.get_replicas()[0]);
            std::thread::sleep(PROBE_INTERVAL);
            for (_, started_at) in self.start_times.lock().extract_if(|_, time| time.elapsed() > PROBE_TIMEOUT) {
                print_sample(started_at)?;
            }
        }
    }

    fn receive_probes(&self, appends: &Sender<Probe>) -> anyhow::Result<()> {
        let mut stored_counts = HashMap::default();
        let mut buffer = [0; 512];
        loop {
            let (length, source) = self.socket.recv_from(&mut buffer)?;
            let Ok((step, probe)) = postcard::from_bytes::<(Step, Probe)>(&buffer[..length]) else { continue };
            if !self.machines.contains(&source) {
                continue;
            }
            let key = (probe.id, probe.is_forwarded);
            match step {
                Step::Submit => {
                    stored_counts.retain(|_, (_, time): &mut (usize, Instant)| time.elapsed() < PROBE_TIMEOUT);
                    stored_counts.insert(key, (0, Instant::now()));
                    for replica in probe.get_replicas() {
                        self.send(Step::Append, probe, replica);
                    }
                }
                Step::Append => appends.send(probe)?,
                Step::Stored => {
                    let Some((stored_count, _)) = stored_counts.get_mut(&key) else { continue };
                    *stored_count += 1;
                    match (*stored_count == QUORUM_SIZE, probe.is_forwarded) {
                        (false, _) => {}
                        (true, false) => {
                            self.send(Step::Submit, Probe { is_forwarded: true, ..probe }, probe.shards[1][0])
                        }
                        (true, true) => self.send(Step::Deliver, probe, probe.origin),
                    }
                }
                Step::Deliver => self.start_times.lock().remove(&probe.id).map_or(Ok(()), print_sample)?,
            }
        }
    }

    /// One sync covers all probes that wait for it.
    fn store_probes(&self, log: &File, appends: &Receiver<Probe>) -> anyhow::Result<()> {
        loop {
            let probes: Vec<_> = std::iter::once(appends.recv()?).chain(appends.try_iter()).collect();
            log.write_all_at(&[0; BLOCK_BYTES], 0)?;
            log.sync_data()?;
            for probe in probes {
                self.send(Step::Stored, probe, probe.get_replicas()[0]);
            }
        }
    }

    /// A datagram that cannot be sent counts as lost.
    fn send(&self, step: Step, probe: Probe, destination: SocketAddr) {
        if self.machines.contains(&destination) {
            let datagram = postcard::to_stdvec(&(step, probe)).expect("a probe is serializable");
            let _ = self.socket.send_to(&datagram, destination);
        }
    }
}

fn print_sample(started_at: Instant) -> anyhow::Result<()> {
    let latency = started_at.elapsed();
    let unix_time = (SystemTime::now() - latency).duration_since(SystemTime::UNIX_EPOCH)?;
    Ok(writeln!(std::io::stdout(), "{:.1} {:.2}", unix_time.as_secs_f64(), latency.as_secs_f64() * 1000.0)?)
}

fn read_addresses(path: &Path) -> anyhow::Result<Vec<SocketAddr>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.split_whitespace().map(resolve_address).collect()
}

fn resolve_address(address: &str) -> anyhow::Result<SocketAddr> {
    let resolved = address.to_socket_addrs().with_context(|| format!("cannot resolve {address}"))?.next();
    resolved.with_context(|| format!("{address} has no address"))
}

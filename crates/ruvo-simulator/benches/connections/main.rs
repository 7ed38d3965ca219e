//! Measures the rounds of a node with a million connections, under traffic and through failures of its peers.
//!
//! `TMPDIR=/dev/shm cargo bench -p ruvo-simulator --bench connections -- [CONNECTION_COUNT]`
//!
//! The nodes and the device protocol are real. The transports are queues, so a round's time has no socket calls and no TLS.

mod cluster;
mod devices;

use std::error::Error;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use ruvo_controller::{ClusterMap, Command, NodeInfo, Policy};
use ruvo_node::NodeOptions;
use ruvo_protocol::wire::{SignUpClaims, SignUpToken};
use ruvo_protocol::{ClusterId, NodeId};

use self::cluster::{Cluster, Round, STEP_INTERVAL};
use self::devices::{Counts, Devices, MEASURED_NODE, PRIMARY_NODE};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// It leads the shards of a third of the devices, whose only connections are on [`MEASURED_NODE`].
const LEADING_NODE: NodeId = NodeId(2);
/// Twice the share of a million devices in 150,000 operations/s, so that each of three nodes has more than its own.
const OPERATIONS_PER_MS: u128 = 5;
const PING_INTERVAL: Duration = Duration::from_secs(55);
const MAX_PENDING_SIGN_UP_COUNT: usize = 512;
/// The virtual time after which a phase fails.
const PHASE_TIMEOUT: Duration = Duration::from_secs(600);

struct Benchmark {
    cluster: Cluster,
    devices: Devices,
    device_count: usize,
    /// The virtual time since the first ping and since the first operation.
    ping_time: Duration,
    traffic_time: Duration,
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = std::env::args().skip(1).find(|argument| argument != "--bench");
    let device_count = argument.map_or(Ok(1_000_000), |argument| argument.parse())?;
    let directory = tempfile::tempdir()?;
    let mut benchmark = Benchmark::start(device_count, directory.path())?;
    println!(
        "| Phase | Virtual s | Connections | Standbys | Acknowledged | Envelopes | Rounds | p50, ms | p99.9 | Longest | \
         Its bytes from peers; inputs of devices; effects |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|");
    benchmark.sign_up_devices()?;
    benchmark.run_phase("Traffic, with one sweep", |_, elapsed| elapsed.as_secs() >= 30)?;
    benchmark.set_paused(LEADING_NODE, true);
    benchmark.run_phase("A leader is silent", |_, elapsed| elapsed.as_secs() >= 3)?;
    benchmark.set_paused(LEADING_NODE, false);
    benchmark.run_phase("It returns", |_, elapsed| elapsed.as_secs() >= 15)?;
    let shard_count = benchmark.count_available_shards();
    benchmark.split_shard()?;
    benchmark.run_phase("A shard splits", |it, _| it.count_available_shards() > shard_count)?;
    benchmark.set_paused(PRIMARY_NODE, true);
    benchmark.run_phase("A peer fails, and all standbys take over", |it, _| it.devices.counts.standby_count == 0)?;
    benchmark.set_paused(LEADING_NODE, true);
    benchmark.run_phase("The quorum is lost, and all are redirected", |it, _| it.devices.counts.connection_count == 0)
}

impl Benchmark {
    fn start(device_count: usize, directory: &std::path::Path) -> Result<Self, Box<dyn Error>> {
        let (cluster_id, key) = (ClusterId([1; 16]), SigningKey::from_bytes(&[2; 32]));
        let build_node = |index| {
            NodeInfo::new(NodeId(index), format!("zone-{index}"), [1, 2, 3].map(|port| format!("node-{index}:{port}")))
        };
        let (retention, nodes) = (Duration::from_secs(86_400), (0..3).map(build_node).collect());
        let policy = Policy { is_balancing_enabled: false, ..Policy::default() };
        let cluster_map = ClusterMap::new(cluster_id, retention, key.verifying_key().to_bytes(), nodes, policy);
        let options = NodeOptions { max_connection_count: 2 * device_count, ..NodeOptions::default() };
        let mut cluster = Cluster::start(&cluster_map, &options, directory)?;
        for _ in 0..10_000 {
            cluster.run_step()?;
            cluster.advance_time(STEP_INTERVAL);
        }
        let (token_id, cluster_id) = (vec![3; 16].into(), cluster_id.to_bytes());
        let token =
            SignUpToken::issue(&SignUpClaims { token_id, cluster_id, expires_at_ms: 1 << 41, reusable: true }, &key);
        let devices = Devices::new(device_count, &cluster_map, token);
        Ok(Self { cluster, devices, device_count, ping_time: Duration::ZERO, traffic_time: Duration::ZERO })
    }

    fn sign_up_devices(&mut self) -> Result<(), Box<dyn Error>> {
        let (started_at, mut started_count) = (self.cluster.now.instant, 0);
        while self.devices.counts.connection_count < self.device_count {
            let end = self.device_count.min(self.devices.counts.connection_count + MAX_PENDING_SIGN_UP_COUNT);
            (std::mem::replace(&mut started_count, end)..end)
                .for_each(|it| self.devices.connect(it, &mut self.cluster));
            self.run_step()?;
            self.advance_time(STEP_INTERVAL);
        }
        self.print_phase("Sign-ups", self.cluster.now.instant - started_at);
        Ok(())
    }

    /// A step lasts as long as the rounds of [`MEASURED_NODE`] have taken, so a long one has its real consequences.
    fn run_phase(&mut self, name: &str, is_complete: impl Fn(&Self, Duration) -> bool) -> Result<(), Box<dyn Error>> {
        let mut elapsed = Duration::ZERO;
        while !is_complete(self, elapsed) {
            if elapsed > PHASE_TIMEOUT {
                self.print_phase(name, elapsed);
                return Err(format!("the phase did not complete within {PHASE_TIMEOUT:?}").into());
            }
            let duration = self.run_step()?.max(STEP_INTERVAL);
            elapsed += duration;
            self.advance_time(duration);
            let previous_ms = self.traffic_time.as_millis();
            self.traffic_time += duration;
            for _ in 0..(self.traffic_time.as_millis() - previous_ms) * OPERATIONS_PER_MS {
                self.devices.send_operation(&mut self.cluster);
            }
        }
        self.print_phase(name, elapsed);
        Ok(())
    }

    /// Returns the time of the step's rounds on [`MEASURED_NODE`].
    fn run_step(&mut self) -> Result<Duration, Box<dyn Error>> {
        let round_count = self.cluster.hosts[MEASURED_NODE.0 as usize].rounds.len();
        let frames = self.cluster.run_step()?;
        self.devices.handle_frames(frames, &mut self.cluster)?;
        Ok(self.cluster.hosts[MEASURED_NODE.0 as usize].rounds[round_count..].iter().map(|round| round.cpu_time).sum())
    }

    fn advance_time(&mut self, duration: Duration) {
        self.cluster.advance_time(duration);
        let count_pings = |time: Duration| (time.div_duration_f64(PING_INTERVAL) * self.device_count as f64) as usize;
        for number in count_pings(self.ping_time)..count_pings(self.ping_time + duration) {
            self.devices.send_pings(number % self.device_count, &mut self.cluster);
        }
        self.ping_time += duration;
    }

    fn set_paused(&mut self, node_id: NodeId, is_paused: bool) {
        self.cluster.hosts[node_id.0 as usize].is_paused = is_paused;
    }

    fn count_available_shards(&self) -> usize {
        let shards = self.cluster.hosts[MEASURED_NODE.0 as usize].node.status().shards;
        shards.iter().filter(|shard| shard.is_available()).count()
    }

    /// Splits the first shard that [`MEASURED_NODE`] leads.
    fn split_shard(&mut self) -> Result<(), Box<dyn Error>> {
        let node = &self.cluster.hosts[MEASURED_NODE.0 as usize].node;
        let mut shards = node.status().shards.into_iter().filter(|shard| shard.replica.is_leader);
        let shard = shards.find_map(|shard| Some((shard.shard_id, shard.range?)));
        let (shard_id, range) = shard.ok_or("the node leads no shard")?;
        let command = Command::SplitShard { shard_id, last_hash: range.last };
        // Only the controller's leader proposes it.
        for host in &mut self.cluster.hosts {
            host.node.change_cluster(&command, self.cluster.now)?;
        }
        Ok(())
    }

    fn print_phase(&mut self, name: &str, elapsed: Duration) {
        let mut rounds = std::mem::take(&mut self.cluster.hosts[MEASURED_NODE.0 as usize].rounds);
        rounds.sort_unstable_by_key(|round| round.cpu_time);
        let Round { peer_bytes, device_input_count, effect_count, .. } = rounds[rounds.len() - 1];
        let [p50, p999, longest] = [0.5, 0.999, 1.0]
            .map(|fraction| rounds[((rounds.len() - 1) as f64 * fraction) as usize].cpu_time.as_secs_f64() * 1e3);
        let Counts { connection_count, standby_count, acknowledged_count, envelope_count, .. } =
            &mut self.devices.counts;
        let [acknowledged_count, envelope_count] = [acknowledged_count, envelope_count].map(std::mem::take);
        println!(
            "| {name} | {:.1} | {connection_count} | {standby_count} | {acknowledged_count} | {envelope_count} | {} | {p50:.2} | \
             {p999:.1} | {longest:.1} | {peer_bytes}; {device_input_count}; {effect_count} |",
            elapsed.as_secs_f64(),
            rounds.len(),
        );
    }
}

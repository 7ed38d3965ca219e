//! Three real nodes on real storage, connected by queues and driven in steps of virtual time.

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use ruvo_controller::ClusterMap;
use ruvo_node::{ConnectionId, Effect, JobResult, Node, NodeConfig, NodeError, NodeOptions, build_disk_claim};
use ruvo_protocol::{NodeId, Now};
use ruvo_storage::{Storage, StorageError, StorageOptions};

pub const STEP_INTERVAL: Duration = Duration::from_millis(1);
/// A node that has work without input runs up to this many rounds in a step.
const MAX_ROUNDS_PER_STEP: usize = 8;
/// Like the relay's transport, a round takes at most this many inputs of devices.
const MAX_ROUND_INPUT_COUNT: usize = 1_024;

pub enum DeviceInput {
    Connected,
    Frame(Bytes),
}

pub struct Host {
    pub node: Node,
    /// A paused node runs no round, and its input waits.
    pub is_paused: bool,
    pub device_inputs: Vec<(ConnectionId, DeviceInput)>,
    pub rounds: Vec<Round>,
    peer_frames: Vec<(NodeId, Bytes)>,
    job_results: Vec<Result<JobResult, StorageError>>,
    effects: Vec<Effect>,
}

pub struct Round {
    /// With its inputs, and without its jobs.
    pub cpu_time: Duration,
    pub peer_bytes: usize,
    pub device_input_count: usize,
    pub effect_count: usize,
}

pub struct Cluster {
    pub hosts: Vec<Host>,
    pub now: Now,
    start: Now,
}

impl Cluster {
    pub fn start(cluster_map: &ClusterMap, options: &NodeOptions, directory: &Path) -> Result<Self, NodeError> {
        let now = Now { instant: Instant::now(), wall_time_ms: 1 << 40 };
        let node_ids = Vec::from_iter(cluster_map.nodes.iter().map(|node| node.node_id));
        let start_host = |&node_id: &NodeId| {
            let [data, runtime] = ["data", "runtime"].map(|name| directory.join(format!("{name}-{node_id}")));
            let claim = build_disk_claim(cluster_map.cluster_id, node_id);
            let storage = Storage::open(&data, &runtime, &StorageOptions::default(), claim)?;
            let config = NodeConfig { node_id, cluster_map: cluster_map.clone(), options: options.clone() };
            Node::bootstrap(&config, &storage)?;
            let mut node = Node::open(config, storage, now, [node_id.0 as u8; 32])?;
            node_ids.iter().filter(|&&id| id != node_id).for_each(|&id| node.handle_peer_connected(id, now));
            let (device_inputs, rounds, peer_frames, job_results, effects) = Default::default();
            Ok(Host { node, is_paused: false, device_inputs, rounds, peer_frames, job_results, effects })
        };
        Ok(Self { hosts: node_ids.iter().map(start_host).collect::<Result<_, NodeError>>()?, now, start: now })
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now.instant += duration;
        self.now.wall_time_ms = self.start.wall_time_ms + (self.now.instant - self.start.instant).as_millis() as u64;
    }

    /// Runs the nodes in parallel, passes on their frames for peers, and returns those for devices.
    pub fn run_step(&mut self) -> Result<Vec<(ConnectionId, Bytes)>, NodeError> {
        self.hosts.par_iter_mut().filter(|host| !host.is_paused).try_for_each(|host| host.run_rounds(self.now))?;
        let mut device_frames = Vec::new();
        for index in 0..self.hosts.len() {
            for effect in std::mem::take(&mut self.hosts[index].effects) {
                match effect {
                    Effect::SendToDevice { connection_id, frame } => device_frames.push((connection_id, frame)),
                    Effect::SendToPeer { node_id, frame } => {
                        self.hosts[node_id.0 as usize].peer_frames.push((NodeId(index as u32), frame));
                    }
                    _ => {}
                }
            }
        }
        Ok(device_frames)
    }
}

impl Host {
    fn run_rounds(&mut self, now: Now) -> Result<(), NodeError> {
        for _ in 0..MAX_ROUNDS_PER_STEP {
            let has_input = self.device_inputs.len() + self.peer_frames.len() + self.job_results.len() > 0;
            if !has_input && self.node.poll_timeout() > now.instant {
                break;
            }
            let peer_bytes = self.peer_frames.iter().map(|(_, frame)| frame.len()).sum();
            let device_input_count = self.device_inputs.len().min(MAX_ROUND_INPUT_COUNT);
            let (started_at, mut effects) = (read_thread_cpu_time(), Vec::new());
            self.job_results.drain(..).for_each(|result| self.node.handle_job_result(result, now));
            self.peer_frames.drain(..).for_each(|(node_id, frame)| self.node.handle_peer_frame(node_id, frame, now));
            for (connection_id, input) in self.device_inputs.drain(..device_input_count) {
                match input {
                    DeviceInput::Connected => self.node.handle_device_connected(connection_id, now),
                    DeviceInput::Frame(frame) => self.node.handle_device_frame(connection_id, frame, now),
                }
            }
            self.node.run_round(&mut effects, now)?;
            let cpu_time = read_thread_cpu_time() - started_at;
            self.rounds.push(Round { cpu_time, peer_bytes, device_input_count, effect_count: effects.len() });
            for effect in effects {
                match effect {
                    Effect::RunJob(job) => self.job_results.push(job.run()),
                    effect => self.effects.push(effect),
                }
            }
        }
        Ok(())
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

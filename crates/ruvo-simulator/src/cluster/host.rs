//! One machine: its disk, its clock, and the node process that runs on it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ruvo_controller::{ClusterMap, Command};
use ruvo_node::{
    ApplyExecutor, ApplyTask, ConnectionId, DecodedFrame, DiscardedHistory, Effect, JobResult, Node, NodeConfig,
    NodeError, Runtime,
};
use ruvo_protocol::{DeviceAddress, NodeId, Now, ShardId};
use ruvo_replication::RecoveryScope;
use ruvo_storage::{DiskCondition, Job, JobQueue, SimulatedDisk, Storage, StorageError};

use super::cpu::{Cpu, is_device_effect};
use super::{ClusterTask, Membership};
use crate::scheduler::{Alarm, Scheduler, Time};
use crate::{CheckResult, ensure};

/// The wall clock at time 0.
const START_WALL_TIME_MS: u64 = 1_800_000_000_000;
const DISK_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A queued job keeps its latency after a slow disk is repaired.
const MAX_JOB_LATENCY: Duration = Duration::from_secs(1);
/// The reads that take as long as `disk_latency`.
const READS_PER_SYNC: u32 = 4;
pub const TOTAL_DISK_BYTES: u64 = 1 << 40;

/// What a runtime reports to its node.
pub enum Input {
    DeviceConnected(ConnectionId),
    DeviceFrame(ConnectionId, Bytes),
    DeviceBlocked(ConnectionId),
    DeviceDrained(ConnectionId),
    DeviceClosed(ConnectionId),
    PeerConnected(NodeId),
    PeerFrame(NodeId, Bytes),
    PeerDisconnected(NodeId),
    JobResult(Box<Result<JobResult, StorageError>>),
    Command(Box<Command>),
    ForceRecovery(ShardId, RecoveryScope),
    DiscardHistory(Vec<ShardId>),
    InvalidPushToken(DeviceAddress, String),
    Shutdown,
}

pub struct Host {
    pub config: NodeConfig,
    pub membership: Membership,
    pub work: Work,
    pub disk: SimulatedDisk,
    pub process: Option<Process>,
    /// Counts starts, so that a task of an earlier process has no effect.
    pub generation: u64,
    pub clock_offset_ms: i64,
    pub disk_latency: Duration,
    pub available_disk_bytes: u64,
    /// The queues whose jobs wait until the disk is repaired.
    pub blocked_queues: &'static [JobQueue],
    pub cpu_quota: Option<CpuQuota>,
    /// Without it, a round takes no time.
    pub cpu: Option<Cpu>,
    /// The faults that lose all of the machine's packets.
    pub silence_count: u32,
    /// Whether a fault explains a storage error.
    pub may_fail: bool,
    /// Whether the disk has damage that no start has reported yet.
    pub has_hidden_damage: bool,
    /// Whether the disk lost data, and the node has not been ready since.
    pub has_lost_data: bool,
    /// Whether the machine rebooted, and the node has not been ready since.
    pub has_rebooted: bool,
    /// Whether the disk went back in time, and no start has examined it since.
    pub has_unchecked_rollback: bool,
    /// Whether the disk is that of another node.
    pub has_foreign_disk: bool,
    /// Whether the machine is kept from starting.
    pub is_absent: bool,
    /// The size that the store reports.
    pub store_bytes: u64,
    /// The peers from which the latest process has received a frame.
    pub heard_node_ids: BTreeSet<NodeId>,
}

/// A limit like that of a cgroup: a busy process runs for `run_time` at the start of each `period`.
#[derive(Clone, Copy, Debug)]
pub struct CpuQuota {
    pub period: Duration,
    pub run_time: Duration,
    /// Shifts the periods against those of other machines.
    pub offset: Duration,
}

impl CpuQuota {
    /// Returns the start of the next period, if the process may not run at `now`.
    fn find_stall_end(self, now: Time) -> Option<Time> {
        let elapsed = Duration::from_nanos(((now + self.offset).as_nanos() % self.period.as_nanos()) as u64);
        (elapsed >= self.run_time).then(|| now + self.period - elapsed)
    }
}

/// What a host's processes have done. No decision of a seed depends on it.
#[derive(Default)]
pub struct Work {
    pub round_count: u64,
    pub frame_count: u64,
    pub frame_bytes: u64,
    pub real_duration: Duration,
}

pub struct Process {
    pub node: Node,
    pub is_paused: bool,
    pub is_shutting_down: bool,
    storage: Storage,
    inputs: VecDeque<Input>,
    input_alarm: Alarm,
    timeout_alarm: Alarm,
    next_disk_report_time: Time,
    /// When the `Wal` and `StoreWrite` queues finish their last job.
    queue_idle_times: [Time; 2],
    /// The jobs that have started on a blocked disk, in order, each with its earliest end.
    pub(super) blocked_jobs: Vec<(Job<JobResult>, Time)>,
    /// Since when a round has waited for the CPU quota.
    stall_start_time: Option<Time>,
}

/// The runtime of one round.
struct RoundRuntime<'a> {
    effects: &'a mut Vec<Effect>,
    /// The results that arrive while the round writes to devices.
    late_results: VecDeque<Result<JobResult, StorageError>>,
}

impl Runtime for RoundRuntime<'_> {
    fn execute_effect(&mut self, effect: Effect, _: &Node) {
        self.effects.push(effect);
    }

    fn write_to_devices(&mut self) -> bool {
        !self.late_results.is_empty()
    }

    fn poll_job_result(&mut self) -> Option<Result<JobResult, StorageError>> {
        self.late_results.pop_front()
    }
}

impl Host {
    /// Bootstraps the node if its map lists it.
    pub fn new(config: NodeConfig, disk: SimulatedDisk, disk_latency: Duration) -> Self {
        let membership =
            if config.cluster_map.has_member(config.node_id) { Membership::Member } else { Membership::Spare };
        let mut host = Self {
            membership,
            work: Work::default(),
            config,
            disk,
            process: None,
            generation: 0,
            clock_offset_ms: 0,
            disk_latency,
            available_disk_bytes: TOTAL_DISK_BYTES,
            blocked_queues: &[],
            cpu_quota: None,
            cpu: None,
            silence_count: 0,
            may_fail: false,
            has_hidden_damage: false,
            has_lost_data: false,
            has_rebooted: false,
            has_unchecked_rollback: false,
            has_foreign_disk: false,
            is_absent: false,
            store_bytes: 0,
            heard_node_ids: BTreeSet::new(),
        };
        // A bootstrapped replica starts as after a reboot.
        host.has_rebooted = membership == Membership::Member && host.bootstrap_disk(&host.config.cluster_map);
        host
    }

    /// Opens the disk, unless it belongs to another node.
    pub fn open_disk(&self) -> Result<Storage, ruvo_storage::StorageError> {
        self.disk.open_as(ruvo_node::build_disk_claim(self.config.cluster_map.cluster_id, self.config.node_id))
    }

    /// Bootstraps the empty disk if the node is in `first_map`, and returns whether it is.
    pub fn bootstrap_disk(&self, first_map: &ClusterMap) -> bool {
        let is_initial_member = first_map.has_member(self.node_id());
        if is_initial_member {
            let storage = self.open_disk().expect("an empty disk opens");
            let config = NodeConfig { cluster_map: first_map.clone(), ..self.config.clone() };
            Node::bootstrap(&config, &storage).expect("an empty disk can be bootstrapped");
        }
        is_initial_member
    }

    pub fn wipe_disk(&mut self) {
        self.disk.wipe();
        (self.has_lost_data, self.has_hidden_damage, self.has_unchecked_rollback) = (true, false, false);
    }

    pub fn reboot(&mut self) {
        self.disk.reboot();
        self.has_rebooted = true;
    }

    pub fn node_id(&self) -> NodeId {
        self.config.node_id
    }

    /// Checks that a fault explains a disk that has lost data.
    pub fn check_disk_condition(&mut self, condition: DiskCondition) -> CheckResult {
        tracing::debug!(?condition, "starting");
        if condition.is_data_lost() {
            ensure!(
                self.has_lost_data || self.has_hidden_damage,
                "the undamaged disk of node {} is {condition:?}",
                self.node_id()
            );
            self.has_lost_data = true;
            // A disk that is behind keeps its files.
            self.has_hidden_damage &= condition == DiskCondition::Behind;
        }
        Ok(())
    }

    pub fn start_process(&mut self, storage: Storage, scheduler: &mut Scheduler) -> Result<(), NodeError> {
        scheduler.add_count(&format!("starts.{:?}", storage.condition()), 1);
        let seed = std::array::from_fn(|_| scheduler.random.draw_nonzero() as u8);
        let mut node = Node::open(self.config.clone(), storage.clone(), self.read_clocks(scheduler), seed)?;
        if self.has_threads() {
            node.set_apply_executor(build_apply_executor(seed[0]));
        }
        self.generation += 1;
        self.heard_node_ids.clear();
        self.process = Some(Process {
            node,
            is_paused: false,
            is_shutting_down: false,
            storage,
            inputs: VecDeque::new(),
            input_alarm: Alarm::default(),
            timeout_alarm: Alarm::default(),
            next_disk_report_time: Time::ZERO,
            queue_idle_times: [Time::ZERO; 2],
            blocked_jobs: Vec::new(),
            stall_start_time: None,
        });
        self.set_paused(false, scheduler);
        Ok(())
    }

    /// Queues `input` for the next round, which starts after a short delay so that some rounds have many inputs.
    pub fn push_input(&mut self, input: Input, scheduler: &mut Scheduler) {
        let Some(process) = &mut self.process else { return };
        if process.inputs.is_empty() {
            let time = scheduler.now + scheduler.random.draw_micros(10..=2_000);
            process.input_alarm.set(time, ClusterTask::RunRound(self.config.node_id), scheduler);
        }
        process.inputs.push_back(input);
    }

    pub fn set_paused(&mut self, is_paused: bool, scheduler: &mut Scheduler) {
        if let Some(process) = &mut self.process {
            process.is_paused = is_paused;
            process.input_alarm.set(scheduler.now, ClusterTask::RunRound(self.config.node_id), scheduler);
        }
    }

    /// Passes the queued inputs to the node and runs a round, if an alarm is due. Returns whether it did. `effects` gets
    /// those that the relay would have executed, also before an error.
    pub fn run_round(&mut self, effects: &mut Vec<Effect>, scheduler: &mut Scheduler) -> Result<bool, NodeError> {
        let now = self.read_clocks(scheduler);
        let has_threads = self.has_threads();
        let Some(process) = &mut self.process else { return Ok(false) };
        let is_due = process.input_alarm.take_if_due(scheduler.now) | process.timeout_alarm.take_if_due(scheduler.now);
        if !is_due || process.is_paused {
            return Ok(false);
        }
        if let Some(cpu) = self.cpu.filter(|cpu| cpu.busy_until > scheduler.now) {
            process.input_alarm.set(cpu.busy_until, ClusterTask::RunRound(self.config.node_id), scheduler);
            return Ok(false);
        }
        if let Some(time) = self.cpu_quota.and_then(|quota| quota.find_stall_end(scheduler.now)) {
            process.stall_start_time.get_or_insert(scheduler.now);
            process.input_alarm.set(time, ClusterTask::RunRound(self.config.node_id), scheduler);
            return Ok(false);
        }
        let stall_duration = process.stall_start_time.take().map_or(Duration::ZERO, |time| scheduler.now - time);
        self.work.round_count += 1;
        let excess_inputs = self.cpu.map(|cpu| cpu.take_excess_inputs(&mut process.inputs)).unwrap_or_default();
        let input_time = self.cpu.map(|cpu| cpu.compute_input_time(process.inputs.iter()));
        let node = &mut process.node;
        let mut needs_full_round = process.is_shutting_down
            || !process.inputs.iter().all(|input| matches!(input, Input::PeerFrame(..) | Input::JobResult(_)));
        if scheduler.now >= process.next_disk_report_time {
            needs_full_round = true;
            process.next_disk_report_time = scheduler.now + DISK_REPORT_INTERVAL;
            node.handle_disk_space(self.available_disk_bytes, TOTAL_DISK_BYTES);
            node.handle_store_size(self.store_bytes);
        }
        let record_failure = |error: &NodeError| {
            if let NodeError::Storage(error) = error {
                process.storage.record_failure(error);
            }
        };
        // A job's result arrives before a round's inputs, with them, or while the round writes to devices.
        let has_late_results = self.work.round_count % 4 == 1;
        if self.work.round_count.is_multiple_of(2) {
            let is_job_result = |input: &mut Input| matches!(input, Input::JobResult(_));
            while let Some(Input::JobResult(result)) = process.inputs.pop_front_if(is_job_result) {
                node.acknowledge_job(*result, effects, now).inspect_err(record_failure)?;
            }
        }
        let mut runtime = RoundRuntime { effects, late_results: VecDeque::new() };
        for input in process.inputs.drain(..) {
            match input {
                Input::DeviceConnected(connection_id) => node.handle_device_connected(connection_id, now),
                // As with I/O threads.
                Input::DeviceFrame(connection_id, frame)
                    if has_threads && let Some(frame) = DecodedFrame::decode(&frame) =>
                {
                    node.handle_decoded_frame(connection_id, frame, now)
                }
                Input::DeviceFrame(connection_id, frame) => node.handle_device_frame(connection_id, frame, now),
                Input::DeviceBlocked(connection_id) => node.handle_device_blocked(connection_id),
                Input::DeviceDrained(connection_id) => node.handle_device_drained(connection_id),
                Input::DeviceClosed(connection_id) => node.handle_device_closed(connection_id),
                Input::PeerConnected(node_id) => node.handle_peer_connected(node_id, now),
                Input::PeerFrame(node_id, frame) => {
                    self.heard_node_ids.insert(node_id);
                    node.handle_peer_frame(node_id, frame, now);
                }
                Input::PeerDisconnected(node_id) => node.handle_peer_disconnected(node_id, now),
                Input::JobResult(result) if has_late_results => runtime.late_results.push_back(*result),
                Input::JobResult(result) => node.handle_job_result(*result, now),
                Input::Command(command) => _ = node.change_cluster(&command, now),
                Input::ForceRecovery(shard_id, scope) => {
                    let result = node.force_recovery(shard_id, scope, false, now);
                    tracing::debug!(?result, "forced a recovery");
                    scheduler.add_count("forced_recoveries", u64::from(result.is_ok()));
                }
                Input::DiscardHistory(shard_ids) => {
                    let discarded = node.discard_conflicting_history(&shard_ids);
                    tracing::debug!(?discarded, "discarded a history");
                    scheduler.add_count("discarded_histories", u64::from(discarded != DiscardedHistory::Nothing));
                }
                Input::InvalidPushToken(device, token) => node.handle_invalid_push_token(device, token, now),
                Input::Shutdown => {
                    process.is_shutting_down = true;
                    node.begin_shutdown();
                }
            }
        }
        process.inputs.extend(excess_inputs);
        if !runtime.late_results.is_empty() || !process.inputs.is_empty() {
            let time = scheduler.now + Duration::from_micros(50);
            process.input_alarm.set(time, ClusterTask::RunRound(self.config.node_id), scheduler);
        }
        match needs_full_round {
            true => node.run_round(&mut runtime, now).inspect_err(record_failure)?,
            false => node.run_replication_round(&mut runtime, now).inspect_err(record_failure)?,
        }
        // Without a CPU model, a node with a slow disk stands for a busy one, which sheds no load.
        let mut round_time = self.disk_latency.min(Duration::from_millis(5));
        if let Some((cpu, input_time)) = self.cpu.as_mut().zip(input_time) {
            let (node_id, generation) = (self.config.node_id, self.generation);
            let (device_effects, peer_effects): (Vec<_>, Vec<_>) =
                runtime.effects.drain(..).partition(is_device_effect);
            round_time = input_time;
            for effects in [peer_effects, device_effects].into_iter().filter(|effects| !effects.is_empty()) {
                round_time += cpu.compute_effect_time(&effects);
                scheduler.schedule_after(round_time, ClusterTask::ExecuteEffects { node_id, generation, effects });
            }
            (cpu.busy_until, cpu.busy_time) = (scheduler.now + round_time, cpu.busy_time + round_time);
        }
        node.record_round_time(round_time + stall_duration);
        let time = scheduler.convert_instant(node.poll_timeout()).max(scheduler.now + Duration::from_micros(50));
        process.timeout_alarm.set(time, ClusterTask::RunRound(self.config.node_id), scheduler);
        Ok(true)
    }

    /// Schedules `job`. Its result follows later, so that a crash can fall between the two.
    pub fn submit_job(&mut self, job: Job<JobResult>, scheduler: &mut Scheduler) {
        let Some(process) = &mut self.process else { return };
        let mut now = scheduler.now;
        let (idle_time, latency) = match job.queue {
            JobQueue::Wal => (&mut process.queue_idle_times[0], self.disk_latency),
            JobQueue::StoreWrite => {
                (&mut process.queue_idle_times[1], self.disk_latency * scheduler.random.draw_size(1..=16) as u32)
            }
            JobQueue::StoreRead | JobQueue::BackgroundRead | JobQueue::Merge => {
                (&mut now, self.disk_latency * scheduler.random.draw_size(1..=8) as u32)
            }
        };
        let latency = latency.min(MAX_JOB_LATENCY);
        let start_time = scheduler.now.max(*idle_time) + scheduler.random.draw_around(latency / 2);
        let end_time = start_time + scheduler.random.draw_around(latency / 2);
        *idle_time = end_time;
        let (node_id, generation) = (self.config.node_id, self.generation);
        scheduler.schedule_at(start_time, ClusterTask::RunJob { node_id, generation, job, end_time });
    }

    /// Returns what `read_count` reads add to the latency of a job, which covers the first. The ordered queues have planned
    /// their later jobs, so they get nothing.
    pub fn compute_read_time(&self, queue: JobQueue, read_count: u64) -> Duration {
        let is_unordered = matches!(queue, JobQueue::StoreRead | JobQueue::BackgroundRead);
        let charged_count = if is_unordered { read_count.saturating_sub(1) } else { 0 };
        (self.disk_latency / READS_PER_SYNC * charged_count as u32).min(MAX_JOB_LATENCY)
    }

    /// Whether the node works as on a machine with several cores. With the default limits, it does not.
    fn has_threads(&self) -> bool {
        self.config.options.connection_batch_count % 2 == 1
    }

    fn read_clocks(&self, scheduler: &Scheduler) -> Now {
        let wall_time_ms = read_correct_wall_time_ms(scheduler).saturating_add_signed(self.clock_offset_ms);
        Now { instant: scheduler.instant(), wall_time_ms }
    }
}

/// Runs each task at once, with the next task, or never. `seed` selects the smallest task.
fn build_apply_executor(seed: u8) -> ApplyExecutor {
    let (mut task_count, mut delayed_task) = (0, None::<ApplyTask>);
    let start_task = move |task: ApplyTask| {
        delayed_task.take().into_iter().for_each(ApplyTask::run);
        task_count += 1;
        match task_count % 3 {
            0 => task.run(),
            1 => delayed_task = Some(task),
            _ => {}
        }
    };
    ApplyExecutor { start_task: Box::new(start_task), min_task_bytes: usize::from(seed.saturating_sub(128)) }
}

pub fn read_correct_wall_time_ms(scheduler: &Scheduler) -> u64 {
    START_WALL_TIME_MS + scheduler.now.as_millis() as u64
}

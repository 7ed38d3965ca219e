//! Machines, a network and a clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::{ClusterId, NodeId, Now, ShardId};
use ruvo_replication::{
    Configuration, ForceRecoveryError, JobResult, OpenError, Options, RecoveryPlan, RecoveryScope, ReplicaStatus,
    Replication,
};
use ruvo_storage::{Job, JobQueue, SimulatedDisk};

use crate::checker::{Checker, History, build_initial_range, extract_hash};
use crate::controller::ShardMap;
use crate::process::{Effect, Process};

pub const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

pub struct Cluster {
    pub machines: Vec<Machine>,
    pub map: ShardMap,
    /// The shards as they were bootstrapped.
    first_groups: Vec<(ShardId, Configuration)>,
    pub options: Options,
    pub network: Network,
    pub checker: Checker,
    pub random: ChaCha8Rng,
    pub time_ms: u64,
    /// The sender, the receiver and the bytes of each message, while it is `Some`.
    pub recorded_messages: Option<Vec<(NodeId, usize, Bytes)>>,
    start: Instant,
    /// By time and then in the order of insertion.
    inputs: BTreeMap<(u64, u64), (usize, Input)>,
    last_id: u64,
}

pub struct Machine {
    pub disk: SimulatedDisk,
    pub process: Option<Process>,
    pub paused_until_ms: u64,
    pub max_job_ms: u64,
    /// Whether its replicas get the confirmations that they request.
    pub reaches_controller: bool,
    /// Store writes never run, until the next start.
    pub is_store_stalled: bool,
    /// A disk failure has been injected, and has not ended the process yet.
    pub will_exit: bool,
    /// What arrived during the pause.
    deferred_inputs: Vec<Input>,
    start_count: u64,
}

#[derive(Default)]
pub struct Network {
    /// Each is a sender and a receiver.
    pub cut_links: BTreeSet<(usize, usize)>,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// With 0, messages arrive in order.
    pub max_jitter_ms: u64,
    /// A delayed message arrives up to 5 s late, which may be after a restart.
    pub delay_probability: f64,
    /// The further delay of each message, by its sender and its receiver.
    pub link_delays_ms: BTreeMap<(usize, usize), u64>,
    /// A node with a slow link: the bytes that it receives per millisecond, and when its queue is empty.
    pub slow_links: BTreeMap<usize, (u64, u64)>,
}

enum Input {
    Message(NodeId, Bytes),
    Progress(NodeId),
    Connection { peer: NodeId, is_connected: bool },
    Job { start_count: u64, job: Job<JobResult> },
    JobResult { start_count: u64, result: JobResult },
}

impl Machine {
    pub fn new(disk_seed: u64) -> Self {
        Self {
            disk: SimulatedDisk::new(disk_seed),
            process: None,
            paused_until_ms: 0,
            max_job_ms: 2,
            reaches_controller: true,
            is_store_stalled: false,
            will_exit: false,
            deferred_inputs: Vec::new(),
            start_count: 0,
        }
    }

    /// Makes the disk fail, which ends the process, after `operation_count` more modifications.
    pub fn fail_after(&mut self, operation_count: u64) {
        self.disk.fail_after(operation_count);
        self.will_exit = true;
    }
}

impl Cluster {
    /// Bootstraps and starts `node_count` nodes. Shard N prefers node N, and has replicas on the nodes after it.
    pub fn new(seed: u64, node_count: usize, shard_count: usize, replica_count: usize, options: Options) -> Self {
        Self::new_with_log_only_voters(seed, node_count, shard_count, [replica_count, 0], options)
    }

    /// Like [`Self::new`]. The full replicas of a shard precede its log-only ones.
    pub fn new_with_log_only_voters(
        seed: u64,
        node_count: usize,
        shard_count: usize,
        [full_count, log_only_count]: [usize; 2],
        options: Options,
    ) -> Self {
        let replica_count = full_count + log_only_count;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut map = ShardMap::default();
        for first in 0..shard_count {
            let voters = Vec::from_iter((first..first + replica_count).map(|node| NodeId((node % node_count) as u32)));
            let shard = ShardId(first as u32);
            let (range, (full_voters, log_only_voters)) = (build_initial_range(shard), voters.split_at(full_count));
            map.add_shard(shard, Configuration::new_with_log_only_voters(Some(range), full_voters, log_only_voters));
        }
        let mut cluster = Self {
            machines: (0..node_count).map(|_| Machine::new(random.random())).collect(),
            first_groups: map.shards.iter().map(|(&shard, info)| (shard, info.configuration.clone())).collect(),
            map,
            options,
            network: Network::default(),
            checker: Checker::default(),
            random,
            time_ms: 0,
            recorded_messages: None,
            start: Instant::now(),
            inputs: BTreeMap::new(),
            last_id: 0,
        };
        for node in 0..node_count {
            cluster.bootstrap_node(node);
            cluster.start_node(node);
        }
        cluster
    }

    /// Bootstraps the empty disk of `node` from the first map.
    pub fn bootstrap_node(&mut self, node: usize) {
        let (storage, node_id) = (self.machines[node].disk.open().unwrap(), NodeId(node as u32));
        let groups = self.first_groups.iter().filter(|(_, configuration)| configuration.has_member(node_id));
        Replication::bootstrap(&storage, CLUSTER_ID, node_id, groups.cloned()).unwrap();
    }

    pub fn now(&self) -> Now {
        Now {
            instant: self.start + Duration::from_millis(self.time_ms),
            wall_time_ms: 1_800_000_000_000 + self.time_ms,
        }
    }

    /// Lists the shards whose reported members include `node`.
    pub fn list_groups(&self, node: usize) -> Vec<(ShardId, Configuration)> {
        let groups = self.map.shards.iter().map(|(&shard, info)| (shard, info.configuration.clone()));
        groups.filter(|(_, configuration)| configuration.has_member(NodeId(node as u32))).collect()
    }

    /// Lists the shards that have a replica on `node`, if it is running.
    pub fn list_local_shards(&self, node: usize) -> Vec<ShardId> {
        self.machines[node].process.iter().flat_map(|process| process.replication.list_shards()).collect()
    }

    /// Lets the controller read the configurations on `node`, and then gives `node` the latest map.
    pub fn synchronize_map(&mut self, node: usize) {
        let mut map = std::mem::take(&mut self.map);
        self.update_node(node, |process, _| {
            map.record_reports(&process.replication);
            map.apply(&mut process.replication, true);
        });
        self.map = map;
    }

    /// Starts a process unless one runs, and gives it the latest map.
    pub fn start_node(&mut self, node: usize) {
        if self.machines[node].process.is_none() {
            self.start_node_without_map(node);
            self.synchronize_map(node);
        }
    }

    /// Starts a process unless one runs. It fails to start if it finds corruption.
    pub fn start_node_without_map(&mut self, node: usize) {
        if self.machines[node].process.is_some() {
            return;
        }
        let _span = tracing::info_span!("start", node, self.time_ms).entered();
        let (now, seed) = (self.now(), self.random.random());
        let machine = &mut self.machines[node];
        machine.start_count += 1;
        let result = machine.disk.open().map_err(OpenError::from).and_then(|storage| {
            let replication =
                Replication::open(CLUSTER_ID, NodeId(node as u32), storage.clone(), self.options.clone(), now, seed)?;
            Ok(Process::new(replication, storage))
        });
        match result {
            Ok(process) => {
                machine.process = Some(process);
                self.notify_peers(node, true);
                self.flush_node(node);
            }
            Err(error) => self.handle_failure(node, &error),
        }
    }

    /// Kills the process. Its peers notice only if `closes_connections`.
    pub fn stop_node(&mut self, node: usize, closes_connections: bool) {
        let machine = &mut self.machines[node];
        machine.disk.crash_process();
        (machine.paused_until_ms, machine.will_exit) = (0, false);
        if machine.process.take().is_some() && closes_connections {
            self.notify_peers(node, false);
        }
    }

    /// Advances the last phase of a clean shutdown, ends the process if that is complete, and returns whether it has ended.
    pub fn finish_shutdown(&mut self, node: usize) -> bool {
        if self.update_node(node, |process, _| process.replication.finish_shutdown()) == Some(true) {
            self.stop_node(node, true);
        }
        self.machines[node].process.is_none()
    }

    /// Gives the address of `node` to `machine`. The previous machine is returned in it, and is paused until it is swapped back.
    pub fn swap_machine(&mut self, node: usize, machine: &mut Machine) {
        let is_job = |input: &Input| matches!(input, Input::Job { .. } | Input::JobResult { .. });
        let jobs = self.inputs.extract_if(.., |_, (to, input)| *to == node && is_job(input));
        self.machines[node].deferred_inputs.extend(jobs.map(|(_, (_, input))| input));
        std::mem::swap(&mut self.machines[node], machine);
        self.notify_peers(node, true);
    }

    pub fn isolate_node(&mut self, node: usize) {
        self.network.cut_links.extend((0..self.machines.len()).flat_map(|peer| [(node, peer), (peer, node)]));
    }

    /// Cuts both directions between each of `nodes` and each of `peers`, and discards the messages in flight there.
    pub fn partition_nodes(&mut self, nodes: &[usize], peers: &[usize]) {
        let pairs = nodes.iter().flat_map(|&node| peers.iter().map(move |&peer| (node, peer)));
        let links = BTreeSet::from_iter(pairs.flat_map(|(node, peer)| [(node, peer), (peer, node)]));
        self.inputs.retain(
            |_, (to, input)| !matches!(input, Input::Message(from, _) if links.contains(&(from.0 as usize, *to))),
        );
        self.network.cut_links.extend(links);
    }

    /// Tells the other nodes that their connection to `node` has opened or closed.
    pub fn notify_peers(&mut self, node: usize, is_connected: bool) {
        for peer in (0..self.machines.len()).filter(|&peer| peer != node) {
            self.schedule_input(self.time_ms + 1, peer, Input::Connection { peer: NodeId(node as u32), is_connected });
        }
    }

    /// Calls `update` as one round of inputs, unless the node is stopped or paused.
    pub fn update_node<T>(&mut self, node: usize, update: impl FnOnce(&mut Process, Now) -> T) -> Option<T> {
        let _span = tracing::info_span!("node", node, self.time_ms).entered();
        let (now, machine) = (self.now(), &mut self.machines[node]);
        let result = update(machine.process.as_mut().filter(|_| machine.paused_until_ms <= self.time_ms)?, now);
        self.flush_node(node);
        Some(result)
    }

    /// Proposes a unique entry on each replica of `shard` that considers itself the leader.
    pub fn propose(&mut self, shard: ShardId, length: usize) {
        for node in self.list_leaders(shard) {
            self.last_id += 1;
            let Some(range) = self.get_process(node).shards.get(&shard).map(|state| state.range) else { continue };
            let value = extract_hash(self.random.random_range(range.first..=range.last)) | self.last_id;
            let mut data = value.to_be_bytes().to_vec();
            data.put_bytes(self.last_id as u8, length);
            self.update_node(node, |process, _| process.replication.propose(shard, data.into()));
        }
    }

    pub fn request_read(&mut self, node: usize, shard: ShardId) {
        self.last_id += 1;
        let (request_id, counts) = (self.last_id, self.checker.count_values());
        self.update_node(node, |process, _| {
            if process.shards.contains_key(&shard) {
                process.pending_reads.insert(request_id, (shard, counts));
                process.replication.request_read_index(shard, request_id);
            }
        });
    }

    /// Returns `None` unless `node` runs.
    pub fn force_recovery(
        &mut self,
        node: usize,
        shard: ShardId,
        scope: RecoveryScope,
        dry_run: bool,
    ) -> Option<Result<RecoveryPlan, ForceRecoveryError>> {
        let next_shard = self.map.find_next_shard(shard);
        self.update_node(node, |process, now| {
            process.replication.force_recovery(shard, scope, next_shard, dry_run, now)
        })
    }

    pub fn get_status(&self, node: usize, shard: ShardId) -> Option<ReplicaStatus> {
        let process = self.machines[node].process.as_ref()?;
        (process.shards.contains_key(&shard) || process.replication.is_log_only(shard))
            .then(|| process.replication.replica_status(shard))
    }

    pub fn get_process(&self, node: usize) -> &Process {
        self.machines[node].process.as_ref().expect("the node is running")
    }

    /// Lists the voters that the controller wants, in order of preference.
    pub fn list_members(&self, shard: ShardId) -> Vec<usize> {
        self.map.shards[&shard].target_voters.iter().map(|node| node.0 as usize).collect()
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        Vec::from_iter(self.map.shards.keys().copied()).into_iter()
    }

    pub fn list_leaders(&self, shard: ShardId) -> Vec<usize> {
        let is_leader = |&node: &usize| self.get_status(node, shard).is_some_and(|status| status.is_leader);
        (0..self.machines.len()).filter(is_leader).collect()
    }

    /// Returns the history of `shard` if exactly its target voters are members, and have applied the same whole log.
    pub fn find_converged_history(&self, shard: ShardId) -> Option<&History> {
        let histories = self.list_members(shard).into_iter().map(|node| {
            self.get_status(node, shard).filter(|status| {
                status.is_current && status.leader.is_some() && status.applied_index == status.last_index
            })?;
            let (process, info) = (self.get_process(node), &self.map.shards[&shard]);
            let configuration = process.replication.configuration(shard);
            let is_settled =
                configuration.is_settled() && configuration.list_voters().eq(info.target_voters.iter().copied());
            let state = process.shards.get(&shard);
            let has_role = state.is_none() == configuration.is_log_only(NodeId(node as u32));
            (is_settled && has_role && state.is_none_or(|it| it.range == info.range()))
                .then(|| state.map(|it| &it.history))
        });
        // A log-only voter has no history.
        let mut histories = histories.filter_map(|history| history.map_or(Some(None), |it| it.map(Some)));
        let history = histories.next()??;
        histories.all(|other| other == Some(history)).then_some(history)
    }

    pub fn is_converged(&self) -> bool {
        self.list_shards().all(|shard| self.find_converged_history(shard).is_some())
    }

    /// Returns the milliseconds until `condition` held.
    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        let start_ms = self.time_ms;
        while !condition(self) {
            assert!(self.time_ms - start_ms < timeout_ms, "timeout after {timeout_ms} ms:\n{}", self.format_replicas());
            self.run_for(5);
        }
        self.time_ms - start_ms
    }

    /// Like [`Self::run_until`], but stops in the millisecond in which `condition` begins to hold.
    #[track_caller]
    pub fn step_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        let start_ms = self.time_ms;
        while !condition(self) {
            assert!(self.time_ms - start_ms < timeout_ms, "timeout after {timeout_ms} ms:\n{}", self.format_replicas());
            self.run_for(1);
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.time_ms += 1;
            let mut active_nodes = BTreeSet::new();
            for node in 0..self.machines.len() {
                if self.machines[node].paused_until_ms <= self.time_ms {
                    for input in std::mem::take(&mut self.machines[node].deferred_inputs) {
                        active_nodes.insert(node);
                        self.handle_input(node, input);
                    }
                }
            }
            while let Some(entry) = self.inputs.first_entry().filter(|entry| entry.key().0 <= self.time_ms) {
                let (node, input) = entry.remove();
                active_nodes.insert(node);
                self.handle_input(node, input);
            }
            for node in 0..self.machines.len() {
                let process = self.machines[node].process.as_ref();
                let is_due = process.is_some_and(|process| process.replication.poll_timeout() <= self.now().instant);
                if is_due || active_nodes.contains(&node) {
                    self.update_node(node, |process, now| process.replication.handle_timeout(now));
                }
            }
        }
    }

    fn handle_input(&mut self, node: usize, input: Input) {
        let _span = tracing::info_span!("node", node, self.time_ms).entered();
        let (now, machine) = (self.now(), &mut self.machines[node]);
        let Some(process) = &mut machine.process else { return };
        if machine.paused_until_ms > self.time_ms {
            return machine.deferred_inputs.push(input);
        }
        let replication = &mut process.replication;
        match input {
            Input::Message(from, message) => replication.handle_peer_message(from, message, now).unwrap(),
            Input::Progress(from) => replication.handle_peer_progress(from),
            Input::Connection { peer, is_connected: true } => replication.handle_peer_connected(peer, now),
            Input::Connection { peer, is_connected: false } => replication.handle_peer_disconnected(peer, now),
            Input::Job { start_count, .. } | Input::JobResult { start_count, .. }
                if start_count != machine.start_count => {}
            Input::Job { start_count, job } => match job.run() {
                Ok(result) => self.schedule_input(self.time_ms + 1, node, Input::JobResult { start_count, result }),
                Err(error) => self.handle_failure(node, &error.into()),
            },
            Input::JobResult { result, .. } => replication.handle_job_result(result, now),
        }
    }

    fn flush_node(&mut self, node: usize) {
        let now = self.now();
        let Machine { process: Some(process), reaches_controller, .. } = &mut self.machines[node] else { return };
        if *reaches_controller {
            self.map.confirm_recoveries(&mut process.replication);
        }
        process.replication.flush(now);
        let effects = match process.handle_events(&mut self.checker) {
            Ok(effects) => effects,
            Err(error) => return self.handle_failure(node, &error.into()),
        };
        for effect in effects {
            match effect {
                Effect::Send(peer, message) => self.send_message(node, peer.0 as usize, message),
                Effect::Run(job) => self.schedule_job(node, job),
            }
        }
    }

    fn handle_failure(&mut self, node: usize, error: &OpenError) {
        let message = error.to_string();
        assert!(!message.contains("the log of shard"), "node {node}: {message}");
        self.stop_node(node, true);
    }

    fn send_message(&mut self, from: usize, to: usize, message: Bytes) {
        if let Some(messages) = &mut self.recorded_messages {
            messages.push((NodeId(from as u32), to, message.clone()));
        }
        if self.network.cut_links.contains(&(from, to)) || self.random.random_bool(self.network.loss_probability) {
            return;
        }
        if let Some((bytes_per_ms, queue_end_ms)) = self.network.slow_links.get_mut(&to) {
            let start_ms = self.time_ms.max(*queue_end_ms);
            *queue_end_ms = start_ms + message.len() as u64 / *bytes_per_ms;
            // The transport reports each 64 KiB, at most every 200 ms.
            let (arrival_ms, interval_ms) = (*queue_end_ms + 1, ((64 << 10) / *bytes_per_ms).max(200));
            for time_ms in (start_ms + interval_ms..arrival_ms).step_by(interval_ms as usize) {
                self.schedule_input(time_ms, to, Input::Progress(NodeId(from as u32)));
            }
            return self.schedule_input(arrival_ms, to, Input::Message(NodeId(from as u32), message));
        }
        for _ in 0..=u32::from(self.random.random_bool(self.network.duplicate_probability)) {
            let is_delayed = self.random.random_bool(self.network.delay_probability);
            let delay_ms = self.random.random_range(0..=if is_delayed { 5000 } else { self.network.max_jitter_ms });
            let delay_ms = delay_ms + self.network.link_delays_ms.get(&(from, to)).unwrap_or(&0);
            self.schedule_input(self.time_ms + 1 + delay_ms, to, Input::Message(NodeId(from as u32), message.clone()));
        }
    }

    fn schedule_job(&mut self, node: usize, job: Job<JobResult>) {
        if self.machines[node].is_store_stalled && job.queue == JobQueue::StoreWrite {
            return;
        }
        let Machine { process: Some(process), max_job_ms, start_count, .. } = &mut self.machines[node] else { return };
        let queue_end_ms = process.queue_end_ms.entry(job.queue).or_default();
        let start_ms = if job.queue == JobQueue::StoreRead { self.time_ms } else { self.time_ms.max(*queue_end_ms) };
        *queue_end_ms = start_ms + self.random.random_range(1..=*max_job_ms);
        let (end_ms, start_count) = (*queue_end_ms, *start_count);
        self.schedule_input(end_ms, node, Input::Job { start_count, job });
    }

    fn schedule_input(&mut self, time_ms: u64, node: usize, input: Input) {
        self.last_id += 1;
        self.inputs.insert((time_ms, self.last_id), (node, input));
    }

    fn format_replicas(&self) -> String {
        let mut text = format!("{:x?}\n", self.map.shards);
        for node in 0..self.machines.len() {
            for shard in self.list_local_shards(node) {
                let (status, replication) = (self.get_status(node, shard), &self.get_process(node).replication);
                text += &format!("shard {shard} node {node}: {status:x?} {:x?}\n", replication.configuration(shard));
            }
        }
        text
    }
}

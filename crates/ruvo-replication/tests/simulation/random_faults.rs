//! Random faults under load, then a check of liveness.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::panic;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{Options, RecoveryScope, RecoveryWaitReason, ReplicaCondition};
use ruvo_storage::DiskImage;

use crate::checker::{History, extract_hash, sum_counts};
use crate::cluster::{Cluster, Network};
use crate::controller::ShardMap;

const DEFAULT_SEEDS: Range<u64> = 0..64;
/// Seeds that once failed. A change to the protocol changes what they do, so each of their bugs also has its own test.
const REGRESSION_SEEDS: [u64; 6] = [148, 274, 569, 6665, 13607, 29455];
/// Two single voters that recover from different losses reach the same term.
const RECONFIGURATION_REGRESSION_SEEDS: [u64; 1] = [30153];
const FAULT_PHASE_MS: u64 = 30_000;
/// A replica's condition is durable this long after it changed, even on the slowest disk.
const SETTLE_MS: u64 = 2500;

#[test]
fn random_faults_with_fixed_shards_lose_nothing_and_end_in_convergence() {
    run_seeds(&REGRESSION_SEEDS, |seed| run_seed(seed, false, 0));
}

#[test]
fn random_faults_with_moves_and_splits_lose_nothing_and_end_in_convergence() {
    run_seeds(&RECONFIGURATION_REGRESSION_SEEDS, |seed| run_seed(seed, true, 0));
}

#[test]
fn random_faults_with_log_only_voters_lose_nothing_and_end_in_convergence() {
    run_seeds(&[], |seed| run_seed(seed, seed % 4 >= 2, 2));
}

#[test]
fn equal_seeds_give_equal_runs() {
    assert_eq!(run_seed(1, true, 0), run_seed(1, true, 0));
}

fn run_seeds(regression_seeds: &[u64], run_seed: fn(u64) -> Vec<History>) {
    let seeds = std::env::var("RUVO_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (start, end) = text.split_once("..").expect("RUVO_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    if std::env::var_os("RUVO_TRACE").is_some() {
        _ = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false).try_init();
    }
    let failed_seeds: Vec<_> = seeds
        .into_par_iter()
        .chain(regression_seeds.to_vec())
        .filter(|&seed| {
            panic::catch_unwind(|| run_seed(seed)).inspect_err(|_| eprintln!("seed {seed} failed")).is_err()
        })
        .collect();
    assert!(
        failed_seeds.is_empty(),
        "{} seeds failed: {:?}",
        failed_seeds.len(),
        &failed_seeds[..failed_seeds.len().min(20)]
    );
}

/// Odd seeds may lose a majority of the disks. Even seeds never do, so they must never change an epoch.
///
/// With a `log_only_count`, each shard starts with three full replicas.
fn run_seed(seed: u64, changes_shards: bool, log_only_count: usize) -> Vec<History> {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let &(node_count, replica_count) =
        [(3, 3), (3, 3), (3, 3), (4, 3), (5, 5), (5, 5), (6, 5), (7, 7), (2, 2), (1, 1)].choose(&mut random).unwrap();
    let (node_count, replica_count) =
        if log_only_count > 0 { (3 + log_only_count, 3) } else { (node_count, replica_count) };
    let node_count = node_count + if changes_shards { random.random_range(0..=3) } else { 0 };
    let mut choose_size = |sizes: &[u64]| *sizes.choose(&mut random).unwrap();
    let options = Options {
        max_cached_bytes: choose_size(&[0, 4 << 10, 1 << 20]),
        max_uncommitted_bytes: choose_size(&[2 << 10, 1 << 20]),
        max_unwritten_bytes: choose_size(&[4 << 10, 1 << 20]),
        max_applied_bytes_per_flush: choose_size(&[1, 1 << 20]),
        max_append_bytes: choose_size(&[1, 1 << 10, 1 << 20]),
        checkpoint_distance_bytes: choose_size(&[8 << 10, 32 << 10]),
        max_retained_wal_bytes: choose_size(&[4 << 10, 64 << 10, 1 << 20]),
        max_retained_entry_count: choose_size(&[20, 1 << 20]) as usize,
        snapshot_chunk_bytes: choose_size(&[1 << 10, 16 << 10]),
        snapshot_bytes_per_second: choose_size(&[16 << 10, 1 << 20]),
        max_incoming_snapshot_count: choose_size(&[1, 3]) as usize,
        ..Options::default()
    };
    let mut cluster = Cluster::new_with_log_only_voters(
        seed,
        node_count,
        random.random_range(1..=4),
        [replica_count, log_only_count],
        options,
    );
    cluster.checker.permits_epoch_change = seed % 2 == 1;
    let fault_probability = *[0.005, 0.02, 0.08].choose(&mut random).unwrap();
    let change_probability = if changes_shards { *[0.003, 0.01, 0.05].choose(&mut random).unwrap() } else { 0.0 };
    let (maps, images) = (vec![cluster.map.clone()], vec![Vec::new(); node_count]);
    let damages = (0..node_count).map(|node| (node, (Damage::Bootstrap, 0))).collect();
    let (shutdown_images, absence) = Default::default();
    let mut run = Run {
        cluster,
        random,
        replica_count,
        log_only_count,
        changes_shards,
        maps,
        images,
        shutdown_images,
        damages,
        absence,
    };
    while run.cluster.time_ms < FAULT_PHASE_MS {
        run.generate_load();
        run.update_damages();
        if run.random.random_bool(fault_probability) {
            run.inject_fault();
        }
        let node = run.random.random_range(0..node_count);
        if run.random.random_bool(0.05) && (node != run.absence.0 || run.cluster.time_ms >= run.absence.1) {
            run.start_node(node);
        }
        if run.random.random_bool(change_probability) {
            run.change_shard();
        }
        run.distribute_map();
        let reaches_controller = run.is_controller_running();
        run.cluster.machines.iter_mut().for_each(|machine| machine.reaches_controller = reaches_controller);
        run.cluster.run_for(run.random.random_range(0..20));
    }
    run.check_liveness()
}

struct Run {
    cluster: Cluster,
    random: ChaCha8Rng,
    /// The fewest full replicas of a shard.
    replica_count: usize,
    /// The most log-only voters of a shard.
    log_only_count: usize,
    changes_shards: bool,
    /// Earlier maps, any of which a node may get.
    maps: Vec<ShardMap>,
    images: Vec<Vec<DiskImage>>,
    /// Each node's disk after its last clean shutdown.
    shutdown_images: BTreeMap<usize, DiskImage>,
    /// The nodes that have not recovered yet, and when that was last seen.
    damages: BTreeMap<usize, (Damage, u64)>,
    /// A node that stays stopped, and until when.
    absence: (usize, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Damage {
    Reboot,
    /// The first start. Its disk may replace a used one, so a lost disk beside a majority of these starts an epoch.
    Bootstrap,
    DetectedLoss,
    /// An old disk after a reboot, which the node cannot tell from a current one.
    UndetectedLoss,
}

impl Run {
    fn generate_load(&mut self) {
        let node = self.random.random_range(0..self.cluster.machines.len());
        let Some(&shard) = self.cluster.list_local_shards(node).choose(&mut self.random) else { return };
        let is_enabled = self.random.random_bool(0.2);
        match self.random.random_range(0..100) {
            // The third shard is mostly idle.
            0..70 if shard.0 == 2 => {}
            0..72 => self.cluster.propose(shard, self.random.random_range(0..400)),
            72..85 => self.cluster.request_read(node, shard),
            85..93 => _ = self.cluster.update_node(node, |process, _| process.advance_checkpoint(shard)),
            93..96 => {
                _ = self.cluster.update_node(node, |process, _| process.replication.set_apply_paused(shard, is_enabled))
            }
            96..99 => {
                self.cluster
                    .update_node(node, |process, _| process.replication.set_commit_notification(shard, !is_enabled));
            }
            _ => self.images[node].push(self.cluster.machines[node].disk.save_image()),
        }
    }

    fn start_node(&mut self, node: usize) {
        if self.is_controller_running() {
            self.cluster.start_node(node);
        } else {
            self.cluster.start_node_without_map(node);
        }
    }

    /// The controller is down in every third period of five seconds.
    fn is_controller_running(&self) -> bool {
        self.cluster.time_ms / 5000 % 3 != 2
    }

    /// Gives one node the latest map, or any earlier one.
    fn distribute_map(&mut self) {
        let node = self.random.random_range(0..self.cluster.machines.len());
        if self.random.random_bool(0.3) && self.is_controller_running() {
            self.cluster.synchronize_map(node);
        } else if self.random.random_bool(0.2) {
            self.maps.push(self.cluster.map.clone());
            let map = self.maps.choose(&mut self.random).unwrap();
            self.cluster.update_node(node, |process, _| map.apply(&mut process.replication, false));
        }
    }

    /// Splits a shard, replaces one of its voters, reorders them, or draws new ones.
    fn change_shard(&mut self) {
        let Self { cluster, random, .. } = self;
        let (&shard, info) = cluster.map.shards.iter().choose(random).unwrap();
        let (mut voters, range, mut log_only_count) = (info.target_voters.clone(), info.range(), info.log_only_count);
        let full_count = voters.len() - log_only_count;
        let mut nodes = Vec::from_iter((0..cluster.machines.len() as u32).map(NodeId));
        nodes.shuffle(random);
        match random.random_range(0..8) {
            0 | 1 => {
                let first_hash = extract_hash(random.random_range(range.first..=range.last));
                if first_hash > range.first && cluster.map.shards.len() < 10 {
                    cluster.map.request_split(shard, first_hash);
                }
                return;
            }
            2 => voters[..full_count].shuffle(random),
            3 if self.log_only_count > 0 => {
                log_only_count = self.log_only_count - log_only_count;
                voters.truncate(full_count);
                nodes.retain(|node| !voters.contains(node));
                voters.extend(&nodes[..log_only_count]);
            }
            3 => voters = nodes.into_iter().take(self.replica_count + 2 * random.random_range(0..2)).collect(),
            _ => {
                let rank = random.random_range(0..voters.len());
                voters[rank] = nodes.into_iter().find(|node| !voters.contains(node)).unwrap_or(voters[rank]);
            }
        }
        // As in the controller, a member leaves before it returns in another role.
        let has_role = |(index, &node): (usize, &NodeId)| {
            let configurations = [&info.configuration].into_iter().chain(cluster.checker.configurations.get(&shard));
            configurations.filter(|it| it.has_member(node)).all(|it| it.is_log_only(node) == (index >= full_count))
        };
        if self.log_only_count == 0 || (info.is_target_met() && voters.iter().enumerate().all(has_role)) {
            cluster.map.set_target_with_log_only_voters(shard, voters, log_only_count);
        }
    }

    fn inject_fault(&mut self) {
        let Self { cluster, random, .. } = self;
        let node_count = cluster.machines.len();
        let (node, peer) = (random.random_range(0..node_count), random.random_range(0..node_count));
        match random.random_range(0..29) {
            0 | 1 => cluster.stop_node(node, random.random()),
            2 | 3 => cluster.machines[node].fail_after(random.random_range(0..20)),
            4 => cluster.machines[node].paused_until_ms = cluster.time_ms + random.random_range(0..3000),
            5 => cluster.isolate_node(node),
            6 => _ = cluster.network.cut_links.insert((node, peer)),
            7..=10 => cluster.network.cut_links.clear(),
            11 => cluster.notify_peers(node, false),
            12 => cluster.machines[node].max_job_ms = *[1, 2, 20, 300].choose(random).unwrap(),
            13 | 14 => {
                cluster.network.loss_probability = *[0.0, 0.02, 0.3].choose(random).unwrap();
                cluster.network.duplicate_probability = *[0.0, 0.2].choose(random).unwrap();
                cluster.network.max_jitter_ms = *[0, 3, 80].choose(random).unwrap();
                cluster.network.delay_probability = *[0.0, 0.05].choose(random).unwrap();
            }
            15 | 16 => self.cut_power(node),
            17 => (0..node_count).for_each(|node| self.cut_power(node)),
            18..=21 => self.damage_disk(node),
            22 if cluster.checker.permits_epoch_change => self.force_recoveries(node),
            27 | 28 => {
                cluster.stop_node(node, random.random());
                self.absence = (node, cluster.time_ms + random.random_range(2000..15_000));
            }
            24..=26 => self.shut_down_node(node, peer),
            _ if random.random_bool(0.3) => {
                cluster.update_node(node, |process, _| process.replication.begin_shutdown());
                cluster.machines[node].fail_after(30);
            }
            _ => {}
        }
    }

    /// Shuts `node` down under load while `peer` is cut off, so that it may leave proofs, and may reboot it.
    fn shut_down_node(&mut self, node: usize, peer: usize) {
        if peer != node {
            self.cluster.isolate_node(peer);
        }
        self.cluster.update_node(node, |process, _| process.replication.begin_shutdown());
        while !self.cluster.finish_shutdown(node) {
            self.generate_load();
            self.cluster.run_for(10);
        }
        // A rollback prefers this image.
        self.shutdown_images.insert(node, self.cluster.machines[node].disk.save_image());
        if self.random.random_bool(0.5) {
            self.cut_power(node);
        }
        if self.random.random_bool(0.5) {
            self.cluster.network.cut_links.clear();
            self.cluster.isolate_node(self.random.random_range(0..self.cluster.machines.len()));
        }
    }

    fn cut_power(&mut self, node: usize) {
        if self.cluster.checker.permits_epoch_change || self.tolerates_damage(node, Damage::Reboot) {
            self.cluster.stop_node(node, false);
            self.cluster.machines[node].disk.lose_power();
            self.record_damage(node, Damage::Reboot);
        }
    }

    fn damage_disk(&mut self, node: usize) {
        let permits_loss = self.cluster.checker.permits_epoch_change;
        let is_tolerated = self.tolerates_damage(node, Damage::DetectedLoss);
        // Only a node that has started since its last reboot has a sync counter.
        if self.cluster.machines[node].process.is_none() || !(permits_loss || is_tolerated) {
            return;
        }
        self.cluster.stop_node(node, self.random.random());
        let disk = self.cluster.machines[node].disk.clone();
        let shutdown_image = self.shutdown_images.get(&node).filter(|_| self.random.random_bool(0.5));
        let image = shutdown_image.or(self.images[node].choose(&mut self.random)).cloned().unwrap_or_default();
        let mut damage = Damage::DetectedLoss;
        match self.random.random_range(0..5) {
            0 => disk.wipe(),
            1 => disk.truncate_random_file(),
            2 if permits_loss => disk.flip_random_bit(),
            // Nothing can detect a whole quorum of these.
            3 if self.replica_count > 1 && !self.has_other_damage(node, Damage::UndetectedLoss) => {
                disk.restore_image(&image);
                disk.reboot();
                damage = Damage::UndetectedLoss;
            }
            _ => disk.restore_image(&image),
        }
        self.record_damage(node, damage);
        self.start_node(node);
    }

    fn force_recoveries(&mut self, node: usize) {
        let scope = select_scope(&self.cluster);
        for shard in self.cluster.list_local_shards(node) {
            self.cluster.force_recovery(node, shard, scope, false);
        }
    }

    /// Whether every shard must keep its epoch if `node` also has `damage`: while a minority of its voters is damaged at all,
    /// or if one more old disk would still leave the lost ones a minority.
    fn tolerates_damage(&self, node: usize, damage: Damage) -> bool {
        let other_damages = self.damages.iter().filter(|&(&other, _)| other != node).map(|(_, &(damage, _))| damage);
        let own_damage = self.damages.get(&node).map_or(damage, |&(previous, _)| previous.max(damage));
        let damages = Vec::from_iter(other_damages.chain([own_damage]));
        let loss_count = damages.iter().filter(|&&damage| damage >= Damage::DetectedLoss).count();
        let minority_count = self.replica_count / 2;
        let has_spare_voter = loss_count < minority_count;
        // Log-only voters make up for reboots, but a move may remove them. Two lost stores can lose compacted entries.
        let has_log_only_voters = self.log_only_count > 0 && !self.changes_shards;
        let has_spare_voter =
            (has_spare_voter || (has_log_only_voters && loss_count == 1)) && !damages.contains(&Damage::Bootstrap);
        loss_count == 0 || has_spare_voter || damages.len() <= minority_count
    }

    fn has_other_damage(&self, node: usize, min_damage: Damage) -> bool {
        self.damages.iter().any(|(&other, &(damage, _))| other != node && damage >= min_damage)
    }

    fn record_damage(&mut self, node: usize, damage: Damage) {
        tracing::info!(node, self.cluster.time_ms, ?damage, "damaged a disk");
        let previous_damage = self.damages.get(&node).map_or(damage, |&(previous_damage, _)| previous_damage);
        self.damages.insert(node, (damage.max(previous_damage), self.cluster.time_ms));
    }

    fn update_damages(&mut self) {
        let cluster = &self.cluster;
        // The child of a split that is applied late inherits the recovery, and only a current replica has none left.
        let must_be_current = self.changes_shards;
        self.damages.retain(|&node, (_, last_seen_ms)| {
            let is_intact = |shard| {
                cluster.get_status(node, shard).is_some_and(|status| {
                    status.condition == ReplicaCondition::Intact && (status.is_current || !must_be_current)
                })
            };
            let configurations = cluster.checker.configurations.iter();
            let mut shards = configurations.filter(|(_, configuration)| configuration.has_member(NodeId(node as u32)));
            if cluster.machines[node].process.is_none()
                || cluster.machines[node].paused_until_ms > cluster.time_ms
                || !shards.all(|(&shard, _)| is_intact(shard))
            {
                *last_seen_ms = cluster.time_ms;
            }
            cluster.time_ms < *last_seen_ms + SETTLE_MS
        });
    }

    /// Ends the faults. Every replica must become current, commit again, finish its reads and delete its garbage.
    fn check_liveness(mut self) -> Vec<History> {
        let cluster = &mut self.cluster;
        cluster.network = Network::default();
        for node in 0..cluster.machines.len() {
            if cluster.machines[node].will_exit {
                cluster.stop_node(node, true);
            }
            let shards = cluster.list_local_shards(node);
            let machine = &mut cluster.machines[node];
            (machine.max_job_ms, machine.reaches_controller) = (2, true);
            if let Some(process) = &mut machine.process {
                shards.iter().for_each(|&shard| process.replication.set_apply_paused(shard, false));
            }
        }
        // Delayed messages arrive.
        cluster.run_for(5000);
        cluster.run_until(60_000, |cluster| {
            (0..cluster.machines.len()).for_each(|node| cluster.start_node(node));
            (0..cluster.machines.len()).for_each(|node| cluster.synchronize_map(node));
            if cluster.checker.permits_epoch_change && cluster.time_ms > FAULT_PHASE_MS + 25_000 {
                retire_orphans(cluster);
            }
            cluster.list_shards().for_each(|shard| force_recovery_if_needed(cluster, shard));
            // A degraded node hands a leadership over as soon as a follower can take it.
            let is_fit = |node| {
                let replication = &cluster.get_process(node).replication;
                replication
                    .get_withdrawal_reason(NodeId(node as u32))
                    .or(replication.load().degradation_reason)
                    .is_none()
            };
            let has_preferred_leader = |shard| cluster.list_leaders(shard) == cluster.list_members(shard)[..1];
            cluster.is_converged()
                && cluster.map.shards.values().all(|info| info.pending_split.is_none())
                && cluster.list_shards().all(has_preferred_leader)
                && cluster.machines.iter().all(|machine| machine.process.is_some())
                && (0..cluster.machines.len()).all(is_fit)
        });
        if cluster.checker.permits_epoch_change {
            retire_orphans(cluster);
        }
        cluster.run_until(5000, |cluster| {
            (0..cluster.machines.len()).for_each(|node| cluster.synchronize_map(node));
            (0..cluster.machines.len()).all(|node| {
                let expected_shards = cluster.list_groups(node).into_iter().map(|(shard, _)| shard);
                expected_shards.eq(cluster.list_local_shards(node))
                    && cluster.get_process(node).pending_reads.is_empty()
            })
        });

        let mut histories = Vec::new();
        for shard in cluster.list_shards() {
            let history = cluster.find_converged_history(shard).unwrap().clone();
            let expected_count =
                sum_counts(&cluster.checker.count_values(), cluster.map.shards[&shard].range(), history.epoch);
            assert_eq!(history.values.len(), expected_count, "entries were lost");
            cluster.propose(shard, 0);
            cluster.run_until(2000, |cluster| {
                cluster.find_converged_history(shard).is_some_and(|latest| latest.values.len() > history.values.len())
            });
            histories.push(history);
        }
        if !cluster.checker.permits_epoch_change {
            let value_count: usize = histories.iter().map(|history| history.values.len() + 1).sum();
            assert_eq!(
                value_count,
                cluster.checker.count_values().into_values().sum::<usize>(),
                "a range has no shard"
            );
        }
        cluster.run_until(10_000, |cluster| (0..cluster.machines.len()).all(|node| !has_garbage(cluster, node)));
        histories
    }
}

/// Removes the children of splits that a recovery has lost. Every node must have reported to the controller.
fn retire_orphans(cluster: &mut Cluster) {
    let mut map = cluster.map.clone();
    for node in 0..cluster.machines.len() {
        cluster.update_node(node, |process, _| map.record_reports(&process.replication));
    }
    for node in 0..cluster.machines.len() {
        cluster.update_node(node, |process, _| map.retire_orphans(&mut process.replication));
    }
    cluster.map = map;
}

/// Acts as the operator of a shard whose full voters are all empty, or have all lost a split.
fn force_recovery_if_needed(cluster: &mut Cluster, shard: ShardId) {
    let configuration = &cluster.map.shards[&shard].configuration;
    let voters = configuration.list_voters().filter(|&node| !configuration.is_log_only(node));
    let members = Vec::from_iter(voters.map(|node| node.0 as usize));
    let statuses = Vec::from_iter(members.iter().map(|&node| cluster.get_status(node, shard)));
    if statuses.iter().all(|status| status.is_some_and(|status| status.last_index == 0))
        || statuses
            .iter()
            .flatten()
            .any(|status| matches!(status.recovery_wait_reason, Some(RecoveryWaitReason::LostSplit { .. })))
    {
        assert!(cluster.checker.permits_epoch_change, "shard {shard} lost every entry or a split");
        let scope = select_scope(cluster);
        for node in members {
            cluster.force_recovery(node, shard, scope, false);
        }
    }
}

/// Varies with the time, so that it takes no random number.
fn select_scope(cluster: &Cluster) -> RecoveryScope {
    [RecoveryScope::OwnRange, RecoveryScope::FormerRange][cluster.time_ms as usize % 2]
}

/// Whether the store has keys that belong to no replica.
fn has_garbage(cluster: &Cluster, node: usize) -> bool {
    let Some(process) = &cluster.machines[node].process else { return false };
    let mut key_count = 0_usize;
    // A damaged key ends the scan early.
    let _ = process.storage.store.scan(b"s", b"t", &mut |_, _| {
        key_count += 1;
        ControlFlow::Continue(())
    });
    key_count > process.shards.values().map(|state| state.stored_count).sum()
}

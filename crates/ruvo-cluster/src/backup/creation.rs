//! Copies the shards of a running cluster, in rounds: each repeats the shards that failed, or split, during the last one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use itertools::Itertools;
use ruvo_controller::{CONTROLLER_SHARD_ID, ClusterMap, ShardInfo};
use ruvo_protocol::{HashRange, ShardId};
use ruvo_replication::ShardBackup;

use super::sources::select_source;
use super::{BackupManifest, MANIFEST_NAME, build_shard_path, remove_pending_shards};
use crate::administrator::{Administrator, select_nodes};
use crate::error::{ClusterError, IoContext, Result};
use crate::files::{create_directory, create_toml_file, sync_directory};
use crate::provisioning::CLUSTER_MAP_NAME;
use crate::status::query_nodes;

/// The pause after a round that left a shard without a copy.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A shard without a leader is postponed for this many rounds, since a move or a split may be about to give it one.
const LEADERLESS_ROUND_COUNT: u32 = 2;
const MAX_FAILURE_COUNT: u32 = 8;
/// The time in which the map must show a split that a copy has revealed.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(60);

/// What the backup has of one group.
struct ShardCopy {
    /// `None` if no replica answered.
    summary: Option<ShardBackup>,
    /// The group's range in the map of its round. The file has at least these hashes.
    range: HashRange,
    /// Whether it certainly has every acknowledged operation.
    is_complete: bool,
}

#[derive(Default)]
struct Progress {
    copies: BTreeMap<ShardId, ShardCopy>,
    attempts: BTreeMap<ShardId, Attempts>,
}

#[derive(Default)]
struct Attempts {
    leaderless_count: u32,
    failure_count: u32,
    split_deadline: Option<Instant>,
}

impl Administrator {
    /// Copies each shard from its leader to `directory`, which must be new or empty. The cluster keeps serving.
    /// A shard without a leader is copied from the replica with the best log, if one answers.
    pub fn create_backup(&self, directory: &Path) -> Result<BackupManifest> {
        if std::fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
            let (expectation, value) = ("new or empty".to_owned(), format!("{}, which has files", directory.display()));
            return Err(ClusterError::InvalidSetting { name: "the backup's directory", expectation, value });
        }
        let (started_at, mut progress) = (SystemTime::now(), Progress::default());
        let final_map = loop {
            let cluster_map = self.fetch_committed_map().or_else(|_| self.fetch_current_map())?;
            let existing_map = remove_pending_shards(&cluster_map);
            let groups = progress.discard_outdated_copies(&existing_map, directory)?;
            if groups.is_empty() {
                break cluster_map;
            }
            create_directory(directory)?;
            self.copy_groups(&existing_map, &groups, directory, &mut progress)?;
            if groups.iter().any(|group| !progress.copies.contains_key(&group.shard_id)) {
                std::thread::sleep(RETRY_DELAY);
            }
        };

        create_toml_file(&directory.join(CLUSTER_MAP_NAME), &final_map)?;
        sync_directory(directory)?;
        let manifest = BackupManifest {
            cluster_id: final_map.cluster_id,
            started_at,
            shards: progress.copies.values().filter_map(|copy| copy.summary).collect(),
            leaderless_shards: progress
                .copies
                .iter()
                .filter(|(_, copy)| !copy.is_complete)
                .map(|(&id, _)| id)
                .collect(),
        };
        create_toml_file(&directory.join(MANIFEST_NAME), &manifest)?;
        sync_directory(directory).map(|()| manifest)
    }

    /// Runs one round. It fails only if a group has used up its attempts.
    fn copy_groups(
        &self,
        cluster_map: &ClusterMap,
        groups: &[&ShardInfo],
        directory: &Path,
        progress: &mut Progress,
    ) -> Result<()> {
        let statuses = self.poll_until_leaders(cluster_map, &groups.iter().map(|group| group.shard_id).collect());
        let statuses: BTreeMap<_, _> = statuses.iter().map(|status| (status.node_id, status)).collect();
        let (mut sources, mut planned_copies) = (BTreeMap::new(), BTreeMap::new());
        for group in groups {
            let (shard_id, range) = (group.shard_id, cluster_map.find_group_range(group));
            let replicas =
                group.list_nodes().filter_map(|node_id| Some((node_id, *statuses.get(&node_id)?))).collect_vec();
            let source = select_source(cluster_map, group, &replicas);
            let is_leaderless = !source.as_ref().is_some_and(|source| source.is_leader);
            let attempts = progress.attempts.entry(shard_id).or_default();
            attempts.leaderless_count += u32::from(is_leaderless);
            if is_leaderless && attempts.leaderless_count <= LEADERLESS_ROUND_COUNT {
                continue;
            }
            let copies = if source.is_some() { &mut planned_copies } else { &mut progress.copies };
            let is_complete = source.as_ref().is_some_and(|source| source.is_complete);
            copies.insert(shard_id, ShardCopy { summary: None, range, is_complete });
            sources.extend(source.map(|source| (shard_id, source)));
        }

        let node_ids: BTreeSet<_> = sources.values().map(|source| source.node_id).collect();
        let results = query_nodes(&select_nodes(cluster_map, |node_id| node_ids.contains(&node_id)), |node| {
            let sources = sources.iter().filter(|(_, source)| source.node_id == node.node_id);
            self.download_shards(node, sources.map(|(&shard_id, source)| (shard_id, source)), directory)
        });
        for (shard_id, result) in results.into_iter().flatten_ok().collect::<Result<Vec<_>>>()? {
            let (attempts, mut copy) =
                (progress.attempts.entry(shard_id).or_default(), planned_copies.remove(&shard_id));
            // The replica may have found a leader, and written a later checkpoint.
            let lacks_log = |summary: ShardBackup| sources[&shard_id].last_index > Some(summary.position.index);
            match result {
                Ok((summary, _)) if lacks_log(summary) && attempts.failure_count == 0 => attempts.failure_count += 1,
                Ok((summary, range)) => {
                    copy = copy.filter(|copy| range.is_none_or(|range| range.contains_range(copy.range)));
                    if let Some(copy) = copy {
                        let is_complete = copy.is_complete && !lacks_log(summary);
                        progress.copies.insert(shard_id, ShardCopy { summary: Some(summary), is_complete, ..copy });
                        attempts.split_deadline = None;
                    } else if Instant::now() >= *attempts.split_deadline.get_or_insert(Instant::now() + SPLIT_TIMEOUT) {
                        let remedy = "start a new backup once the controller has recorded that split";
                        return Err(ClusterError::SplitBackup { shard_id, remedy });
                    }
                }
                Err(error) if attempts.failure_count + 1 >= MAX_FAILURE_COUNT => return Err(error),
                Err(_) => attempts.failure_count += 1,
            }
        }
        Ok(())
    }
}

impl Progress {
    /// Forgets the copies whose ranges differ from those in `cluster_map`, and returns the groups without a copy.
    fn discard_outdated_copies<'a>(
        &mut self,
        cluster_map: &'a ClusterMap,
        directory: &Path,
    ) -> Result<Vec<&'a ShardInfo>> {
        let ranges =
            BTreeMap::from_iter(cluster_map.list_groups().map(|it| (it.shard_id, cluster_map.find_group_range(it))));
        let mut outdated = self.copies.extract_if(.., |id, copy| ranges.get(id) != Some(&copy.range)).collect_vec();
        // The controller's copy must know every split that the other files have.
        if cluster_map.shards.iter().any(|shard| !self.attempts.contains_key(&shard.shard_id)) {
            outdated.extend(self.copies.remove_entry(&CONTROLLER_SHARD_ID));
        }
        for (shard_id, _) in outdated.into_iter().filter(|(_, copy)| copy.summary.is_some()) {
            let path = build_shard_path(directory, shard_id);
            std::fs::remove_file(&path).context("remove", &path)?;
        }
        Ok(cluster_map.list_groups().filter(|group| !self.copies.contains_key(&group.shard_id)).collect())
    }
}

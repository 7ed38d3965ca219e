//! Downloads each shard from the first of its suppliers whose checkpoint includes the required index.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_relay::admin::{AdminNode, NodeStatus};
use ruvo_replication::{BackupError, ShardBackup, read_backup_range, verify_backup};

use super::sources::Source;
use super::{build_shard_path, open_file};
use crate::administrator::Administrator;
use crate::error::{ClusterError, IoContext, Result};

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(300);
/// After this long, the substitutes are asked for a checkpoint too: the source's disk may be stalled or full.
const SUBSTITUTE_DELAY: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A shard's file, and the hashes that it has. The controller's has no range.
pub(super) type Download = Result<(ShardBackup, Option<HashRange>)>;

/// The statuses of one poll. A node that has failed to answer has `None`.
type Statuses = BTreeMap<NodeId, Option<NodeStatus>>;

/// A shard that has no file yet.
struct PendingShard<'a> {
    shard_id: ShardId,
    source: &'a Source,
    /// The source and its substitutes, without those that have failed.
    suppliers: Vec<&'a AdminNode>,
    first_error: Option<ClusterError>,
}

impl Administrator {
    /// Returns the result of each of `sources`, which are all on `node`, unless no supplier of one completes a checkpoint.
    pub(super) fn download_shards<'a>(
        &self,
        node: &AdminNode,
        sources: impl Iterator<Item = (ShardId, &'a Source)>,
        directory: &Path,
    ) -> Result<Vec<(ShardId, Download)>> {
        let mut shards = Vec::from_iter(sources.map(|(shard_id, source)| {
            let suppliers = [node].into_iter().chain(&source.substitutes).collect();
            PendingShard { shard_id, source, suppliers, first_error: None }
        }));
        let (started_at, mut downloads) = (Instant::now(), Vec::new());
        while !shards.is_empty() {
            let (elapsed, mut statuses) = (started_at.elapsed(), Statuses::new());
            let supplier_count = if elapsed < SUBSTITUTE_DELAY { 1 } else { usize::MAX };
            // All checkpoints are requested before the first download.
            let ready_nodes =
                Vec::from_iter(shards.iter_mut().map(|it| self.poll_suppliers(it, supplier_count, &mut statuses)));
            for (mut shard, ready_node) in std::mem::take(&mut shards).into_iter().zip(ready_nodes) {
                let shard_id = shard.shard_id;
                match ready_node.map(|node| (node, self.download_shard(node, shard_id, shard.source, directory))) {
                    Some((_, Ok(download))) => {
                        downloads.push((shard_id, Ok(download)));
                        continue;
                    }
                    Some((node, Err(error))) => shard.remove_supplier(node, Some(error)),
                    None if elapsed < CHECKPOINT_TIMEOUT || shard.suppliers.is_empty() => {}
                    None => {
                        let state = format!("shard {shard_id} on node {}", shard.suppliers[0].node_id);
                        let expectation = "a checkpoint did not complete";
                        return Err(ClusterError::Timeout { expectation, timeout: CHECKPOINT_TIMEOUT, state });
                    }
                }
                match shard.suppliers.is_empty() {
                    true => downloads
                        .push((shard_id, Err(shard.first_error.unwrap_or(ClusterError::NoLeader { shard_id })))),
                    false => shards.push(shard),
                }
            }
            if !shards.is_empty() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(downloads)
    }

    /// Returns one of the first `supplier_count` suppliers whose store has the required index, and requests a checkpoint
    /// from those before it. Removes each that has failed, or whose log has lost that index.
    fn poll_suppliers<'a>(
        &self,
        shard: &mut PendingShard<'a>,
        supplier_count: usize,
        statuses: &mut Statuses,
    ) -> Option<&'a AdminNode> {
        let PendingShard { shard_id, source, .. } = *shard;
        for node in shard.suppliers.clone().into_iter().take(supplier_count) {
            let mut error = None;
            let status = statuses
                .entry(node.node_id)
                .or_insert_with(|| self.client.get_status(node).map(|it| it.node).map_err(|it| error = Some(it)).ok());
            match status.iter().flat_map(|it| &it.shards).find(|it| it.shard_id == shard_id).map(|it| it.replica) {
                Some(replica) if replica.checkpoint_index >= source.index => return Some(node),
                // In a later term, the entry at that index may never be committed.
                Some(replica) if replica.commit_index >= source.index || source.is_in_progress(&replica) => {
                    if let Err(error) = self.client.request_checkpoint(node, shard_id) {
                        shard.remove_supplier(node, Some(error.into()));
                    }
                }
                _ => shard.remove_supplier(node, error.map(Into::into)),
            }
        }
        None
    }

    /// Replaces the shard's file, and verifies that it includes the `index` of `source`.
    fn download_shard(&self, node: &AdminNode, shard_id: ShardId, source: &Source, directory: &Path) -> Download {
        let (index, includes_log) = (source.index, source.last_index > Some(source.index));
        let path = build_shard_path(directory, shard_id);
        let mut input = self.client.open_backup(node, shard_id, includes_log)?;
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
        let mut file = file.context("create", &path)?;
        io::copy(&mut input, &mut file).and_then(|_| file.sync_all()).context("download", &path)?;
        let convert_error = |source| ClusterError::Backup { path: path.clone(), source };
        let summaries = verify_backup(&mut open_file(&path)?).map_err(convert_error)?;
        let summary = summaries.into_iter().find(|it| it.shard == shard_id && it.position.index >= index);
        let reason = "the replica was replaced by an earlier one during the backup";
        let summary = summary.ok_or_else(|| convert_error(BackupError::Invalid { reason }))?;
        Ok((summary, read_backup_range(&mut open_file(&path)?).map_err(convert_error)?))
    }
}

impl PendingShard<'_> {
    fn remove_supplier(&mut self, node: &AdminNode, error: Option<ClusterError>) {
        self.suppliers.retain(|supplier| supplier.node_id != node.node_id);
        self.first_error = self.first_error.take().or(error);
    }
}

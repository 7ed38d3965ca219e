//! Backups: the checkpoints of one node's replicas, as one stream.
//!
//! The stream is [`MAGIC`], then frames of a little-endian `u32` length, a CRC-32 and a payload. The first payload is
//! the cluster ID, the next ones are each shard's pages as Protobuf [`ShardPage`]s, and an empty one ends the stream.

use std::cmp::Reverse;
use std::io::{self, Read, Write};
use std::mem;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::{ClusterId, NodeId, ShardId};
use ruvo_storage::{DiskCondition, Storage, StorageError, Store, StoreView, WriteBatch};
use serde::{Deserialize, Serialize};

use crate::message::LogEntry;
use crate::offline_split::{ParentState, StateSplit};
use crate::position::MAX_NUMBER;
use crate::record::{self, Checkpoint, ReplicaRecord};
use crate::salvage::SalvagedLog;
use crate::state::{StateRegion, ValuePart};
use crate::state_pages::{FileProgress, KnownFiles, PageWriter, StatePage};
use crate::{Configuration, LogPosition};

/// Includes the format version. The first frame repeats it before the cluster ID, so that a checksum covers it.
const MAGIC: &[u8; 8] = b"RUVOBK03";
/// Starts a backup without files, which release 0.2.0 can restore.
const MAGIC_WITHOUT_FILES: &[u8; 8] = b"RUVOBK02";
const PAGE_BYTES: u64 = 1 << 20;

/// One shard in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardBackup {
    /// The shard.
    pub shard: ShardId,
    /// The last entry of its state, or of the log that follows that.
    pub position: LogPosition,
    /// The number of keys in its state.
    pub key_count: u64,
}

/// The entries of a replica's log that follow its checkpoint. Without a leader, it cannot tell which are committed.
#[derive(Default)]
pub struct LogSuffix {
    pub(crate) previous: LogPosition,
    pub(crate) entries: Vec<LogEntry>,
}

/// Why a backup cannot be written or restored.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum BackupError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot read or write the backup: {0}")]
    Io(#[from] io::Error),
    #[error("the backup is invalid: {reason}")]
    Invalid { reason: &'static str },
    #[error("the replica of shard {shard} has no state yet: wait until it has caught up")]
    EmptyReplica { shard: ShardId },
    #[error("the disk has no data")]
    EmptyDisk,
    #[error("the backup has shard {shard} twice")]
    DuplicateShard { shard: ShardId },
    #[error("a backup can only be restored into an empty data directory, but its condition is {condition:?}")]
    DiskNotEmpty { condition: DiskCondition },
}

#[derive(Clone, PartialEq, Message)]
struct ShardPage {
    #[prost(uint32, tag = "1")]
    shard: u32,
    #[prost(message, required, tag = "2")]
    checkpoint: Checkpoint,
    #[prost(message, required, tag = "3")]
    page: StatePage,
    #[prost(message, required, tag = "4")]
    configuration: Configuration,
    /// Only in a shard's last page: the entries after `checkpoint`. Releases before 0.2.0 ignore them.
    #[prost(message, repeated, tag = "5")]
    entries: Vec<LogEntry>,
}

impl ShardPage {
    fn get_last_position(&self) -> LogPosition {
        self.checkpoint.position.advance_by(&self.entries)
    }

    fn is_valid(&self) -> bool {
        let terms = self.entries.iter().map(|entry| entry.term);
        let mut controls = self.entries.iter().flat_map(|entry| &entry.control);
        self.checkpoint.position.is_valid()
            && self.configuration.is_valid()
            && self.page.has_valid_keys()
            && (self.entries.is_empty()
                || [self.checkpoint.position.term].into_iter().chain(terms).chain([MAX_NUMBER]).is_sorted())
            && controls.all(|control| control.configuration.is_valid())
    }
}

/// Writes the checkpoints of `shards` in `view` to `output`. It blocks, in bounded memory.
///
/// With a snapshot of the store as `view`, the node may continue to run. Entries after each shard's last checkpoint
/// are not included, so write checkpoints first. The snapshot gives up the files of the other shards.
pub fn write_backup(
    view: &dyn StoreView,
    shards: impl IntoIterator<Item = ShardId>,
    output: &mut dyn Write,
) -> Result<Vec<ShardBackup>, BackupError> {
    write_backup_with_log(view, shards.into_iter().map(|shard| (shard, LogSuffix::default())), output)
}

/// Like [`write_backup`], and adds each shard's log suffix if that continues its checkpoint in `view`.
pub fn write_backup_with_log(
    view: &dyn StoreView,
    shards: impl IntoIterator<Item = (ShardId, LogSuffix)>,
    output: &mut dyn Write,
) -> Result<Vec<ShardBackup>, BackupError> {
    let cluster_id = record::read_cluster_id(view)?.ok_or(BackupError::EmptyDisk)?;
    let (mut replicas, mut has_files) = (Vec::new(), false);
    for (shard, suffix) in shards {
        let record = ReplicaRecord::read(view, shard)?.filter(|it| it.checkpoint.position.index > 0 && !it.is_log_only);
        let record = record.ok_or(BackupError::EmptyReplica { shard })?;
        has_files |= !record.region().list_files(view, &[], None)?.is_empty();
        replicas.push((shard, record, suffix));
    }
    view.pin_files(&|key| replicas.iter().any(|(_, record, _)| record.region().contains_store_key(key)))?;
    output.write_all(if has_files { MAGIC } else { MAGIC_WITHOUT_FILES })?;
    write_frame(&[if has_files { &MAGIC[..] } else { &[] }, &cluster_id.0].concat(), output)?;
    let mut summaries = Vec::new();
    for (shard, record, mut suffix) in replicas {
        let checkpoint = record.checkpoint;
        let mut summary = ShardBackup { shard, position: checkpoint.position, key_count: 0 };
        let mut next_key = Some(Bytes::new());
        while let Some(start_key) = next_key {
            let page = record.region().read_page(view, &start_key, PAGE_BYTES, KnownFiles::default())?;
            summary.key_count += page.count_keys();
            next_key = page.next_key.clone();
            let configuration = record.configuration.clone();
            let has_suffix = next_key.is_none() && suffix.previous == checkpoint.position;
            let entries = if has_suffix { mem::take(&mut suffix.entries) } else { Vec::new() };
            let shard_page = ShardPage { shard: shard.0, checkpoint, page, configuration, entries };
            summary.position = shard_page.get_last_position();
            write_frame(&shard_page.encode_to_vec(), output)?;
        }
        summaries.push(summary);
    }
    write_frame(&[], output)?;
    output.flush()?;
    Ok(summaries)
}

/// Loads backups of distinct shards into an empty disk. Any replica's backup of a shard will do.
///
/// The restored replicas start as lost, so a shard resumes from its most recent copy, and starts a new epoch unless a
/// majority of its replicas is intact. After an error or a crash, the next start finds the disk empty again.
pub fn restore_backup(
    storage: &Storage,
    inputs: impl IntoIterator<Item = io::Result<impl Read>>,
) -> Result<Vec<ShardBackup>, BackupError> {
    check_empty_disk(storage)?;
    let mut summaries = Vec::new();
    for input in inputs {
        restore_input(storage, &mut input?, &mut summaries)?;
    }
    storage.activate()?;
    Ok(summaries)
}

/// Gives each of `children` its part of the shard in `input`, which is from before they split off.
///
/// Any complete replica of a child itself takes precedence over that part. [`restore_backup`] must follow: until then, the next
/// start finds the disk empty.
pub fn restore_children(
    storage: &Storage,
    input: &mut dyn Read,
    mut children: Vec<(ShardId, Configuration)>,
    node_id: NodeId,
    split: StateSplit,
) -> Result<Vec<ShardBackup>, BackupError> {
    check_empty_disk(storage)?;
    claim_store(&*storage.store, input)?;
    let Some(state_id) = children.first().map(|(shard, _)| shard.0.into()) else { return Ok(Vec::new()) };
    let (mut parents, mut last_page, writer) = (Vec::new(), None, PageWriter::default());
    read_pages(input, &mut parents, |ShardPage { checkpoint, page, configuration, entries, .. }| {
        last_page = configuration.range().map(|range| (range, checkpoint, entries));
        writer.commit_pairs(StateRegion::new_full(state_id), page.pairs, &*storage.store)
    })?;
    const WRONG_RANGE: BackupError = BackupError::Invalid { reason: "a file does not have the range of its shard" };
    let (&[parent], Some((range, applied, entries))) = (&parents[..], last_page) else { return Err(WRONG_RANGE) };
    let mut state = ParentState { storage, split, state_id, range, entries: &entries, applied };
    children.sort_by_key(|(_, configuration)| Reverse(configuration.range().map(|range| range.first)));
    let mut summaries = Vec::new();
    for (shard, configuration) in children {
        let range = configuration.range().ok_or(WRONG_RANGE)?;
        let checkpoint = state.split_child(range, node_id)?.ok_or(WRONG_RANGE)?;
        let record =
            ReplicaRecord { key_range: Some(range.into()), ..ReplicaRecord::new(0, checkpoint, configuration) };
        let mut batch = WriteBatch::new();
        record.write(shard, &mut batch);
        storage.store.commit(batch)?;
        summaries.push(ShardBackup { shard, key_count: count_keys(record.region(), &*storage.store)?, ..parent });
    }
    Ok(summaries)
}

/// Verifies a whole backup, and returns its shards.
pub fn verify_backup(input: &mut dyn Read) -> Result<Vec<ShardBackup>, BackupError> {
    let mut summaries = Vec::new();
    read_header(input)?;
    read_pages(input, &mut summaries, |_| Ok(()))?;
    Ok(summaries)
}

/// Returns the hashes of the first shard in a backup, or `None` if that is the controller.
pub fn read_backup_range(input: &mut dyn Read) -> Result<Option<ruvo_protocol::HashRange>, BackupError> {
    read_header(input)?;
    Ok(read_page(input)?.ok_or(BackupError::Invalid { reason: "it has no shard" })?.configuration.range())
}

fn check_empty_disk(storage: &Storage) -> Result<(), BackupError> {
    if storage.condition() != DiskCondition::Empty {
        return Err(BackupError::DiskNotEmpty { condition: storage.condition() });
    }
    Ok(())
}

/// Reads the header of `input`, and assigns `store` to its cluster.
fn claim_store(store: &dyn Store, input: &mut dyn Read) -> Result<(), BackupError> {
    let cluster_id = read_header(input)?;
    if record::claim_store(store, cluster_id)? != cluster_id {
        return Err(BackupError::Invalid { reason: "its files are from different clusters" });
    }
    Ok(())
}

fn count_keys(region: StateRegion, view: &dyn StoreView) -> Result<u64, StorageError> {
    let (mut key_count, mut next_key) = (0, Some(Bytes::new()));
    while let Some(start_key) = next_key {
        let page = region.read_pairs(view, &start_key, PAGE_BYTES, ValuePart::Empty)?;
        (key_count, next_key) = (key_count + page.pairs.len() as u64, page.next_key);
    }
    Ok(key_count)
}

fn restore_input(storage: &Storage, input: &mut dyn Read, summaries: &mut Vec<ShardBackup>) -> Result<(), BackupError> {
    claim_store(&*storage.store, input)?;
    let writer = PageWriter::default();
    read_pages(input, summaries, |ShardPage { shard, checkpoint, page, configuration, entries }| {
        let region = StateRegion::new_full(shard.into());
        if page.next_key.is_some() {
            return writer.commit_pairs(region, page.pairs, &*storage.store);
        }
        let mut batch = writer.build_batch(region, page.pairs, &*storage.store)?;
        let record = ReplicaRecord::new(0, Checkpoint { state_id: region.state_id, ..checkpoint }, configuration);
        if let Some(term) = entries.last().map(|entry| entry.term) {
            return SalvagedLog { record, entries, term }.write(ShardId(shard), region, storage, batch);
        }
        record.write(ShardId(shard), &mut batch);
        storage.store.commit(batch)
    })
}

fn read_header(input: &mut dyn Read) -> Result<ClusterId, BackupError> {
    let magic = read_exactly(input, MAGIC.len())?;
    if magic != MAGIC && magic != MAGIC_WITHOUT_FILES {
        return Err(BackupError::Invalid { reason: "it does not start with RUVOBK02 or RUVOBK03" });
    }
    let frame = read_frame(input)?;
    let cluster_id = if magic == MAGIC { frame.strip_prefix(MAGIC) } else { Some(&frame[..]) };
    cluster_id.and_then(|id| id.try_into().ok()).ok_or(BackupError::Invalid { reason: "it has no cluster ID" })
}

/// Visits each remaining page, and adds each complete shard to `summaries`.
fn read_pages(
    input: &mut dyn Read,
    summaries: &mut Vec<ShardBackup>,
    mut visit: impl FnMut(ShardPage) -> Result<(), StorageError>,
) -> Result<(), BackupError> {
    let (mut key_count, mut file_progress) = (0, FileProgress::default());
    while let Some(shard_page) = read_page(input)? {
        let (shard, position) = (ShardId(shard_page.shard), shard_page.get_last_position());
        if summaries.iter().any(|summary| summary.shard == shard) {
            return Err(BackupError::DuplicateShard { shard });
        }
        if !file_progress.advance(&shard_page.page, KnownFiles::default()) {
            return Err(BackupError::Invalid { reason: "the parts of a run are not consecutive" });
        }
        key_count += shard_page.page.count_keys();
        if shard_page.page.next_key.is_none() {
            summaries.push(ShardBackup { shard, position, key_count: mem::take(&mut key_count) });
        }
        visit(shard_page)?;
    }
    Ok(())
}

fn write_frame(payload: &[u8], output: &mut dyn Write) -> io::Result<()> {
    let length =
        u32::try_from(payload.len()).map_err(|_| io::Error::other("a value of the store exceeds 4 GiB"))?.to_le_bytes();
    output.write_all(&length)?;
    output.write_all(&compute_checksum(&length, payload))?;
    output.write_all(payload)
}

fn read_frame(input: &mut dyn Read) -> Result<Bytes, BackupError> {
    let header = read_exactly(input, 8)?;
    let (length_bytes, checksum) = header.split_first_chunk().expect("the header has 8 bytes");
    let length = u32::from_le_bytes(*length_bytes) as usize;
    let payload = read_exactly(input, length)?;
    if compute_checksum(length_bytes, &payload) != checksum {
        return Err(BackupError::Invalid { reason: "a frame fails its checksum" });
    }
    Ok(payload.into())
}

/// Returns `None` at the end of the stream.
fn read_page(input: &mut dyn Read) -> Result<Option<ShardPage>, BackupError> {
    let payload = read_frame(input)?;
    if payload.is_empty() {
        return Ok(None);
    }
    let frame = ShardPage::decode(payload).ok().filter(ShardPage::is_valid);
    frame.map(Some).ok_or(BackupError::Invalid { reason: "a frame does not decode" })
}

/// A page has at least one whole value, of any size. The buffer grows with the input, since `length` may be damaged.
fn read_exactly(input: &mut dyn Read, length: usize) -> Result<Vec<u8>, BackupError> {
    let mut buffer = Vec::with_capacity(length.min(PAGE_BYTES as usize));
    match input.take(length as u64).read_to_end(&mut buffer) {
        Ok(read_length) if read_length == length => Ok(buffer),
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
        _ => Err(BackupError::Invalid { reason: "it is truncated" }),
    }
}

/// Covers the length too, so that zeroed bytes are not taken for the end of the stream.
fn compute_checksum(length: &[u8], payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(length);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_with_an_unreachable_index_is_refused() {
        let checkpoint = Checkpoint { position: LogPosition { term: 1, index: u64::MAX }, ..Checkpoint::default() };
        let mut frame = Vec::new();
        let configuration = Configuration::new(None, &[NodeId(0)]);
        write_frame(&ShardPage { checkpoint, configuration, ..ShardPage::default() }.encode_to_vec(), &mut frame)
            .unwrap();
        assert!(matches!(read_page(&mut &frame[..]), Err(BackupError::Invalid { .. })));
    }
}

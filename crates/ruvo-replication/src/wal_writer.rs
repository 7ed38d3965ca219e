//! Group commit: one WAL record at a time holds the changes of every replica.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::ShardId;
use ruvo_storage::{Job, JobQueue, Wal, WalPosition};

use crate::JobResult;
use crate::event::Completion;
use crate::incarnations::Incarnations;
use crate::wal_record::{EntryCursor, RecordHeader, ReplicaUpdate};

pub(crate) struct WalWriter {
    /// Whether the changes of replicas wait for others to share their append.
    pub is_held: bool,
    wal: Arc<Wal>,
    /// The replicas that have changed since the last append started.
    dirty_shards: Vec<ShardId>,
    /// The entries that those replicas added.
    dirty_bytes: u64,
    running_append: Option<RunningAppend>,
    /// The number of completed appends.
    durable_sequence: u64,
    last_record: WalPosition,
    released_segment: u64,
    is_releasing: bool,
}

struct RunningAppend {
    header: RecordHeader,
    header_length: usize,
    entry_bytes: u64,
}

impl WalWriter {
    pub fn new(wal: Arc<Wal>) -> Self {
        Self {
            is_held: false,
            wal,
            dirty_shards: Vec::new(),
            dirty_bytes: 0,
            running_append: None,
            durable_sequence: 0,
            last_record: WalPosition::default(),
            released_segment: 0,
            is_releasing: false,
        }
    }

    /// The value that [`Self::durable_sequence`] has once a change that is made now is durable.
    pub fn next_sequence(&self) -> u64 {
        self.durable_sequence + 1 + u64::from(self.running_append.is_some())
    }

    pub fn durable_sequence(&self) -> u64 {
        self.durable_sequence
    }

    pub fn is_appending(&self) -> bool {
        self.running_append.is_some()
    }

    pub fn has_held_changes(&self) -> bool {
        self.is_held && !self.dirty_shards.is_empty()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.dirty_bytes + self.running_append.as_ref().map_or(0, |append| append.entry_bytes)
    }

    /// Includes `shard`, which must not be included yet, in the next append.
    pub fn add_dirty_shard(&mut self, shard: ShardId) {
        self.dirty_shards.push(shard);
    }

    pub fn remove_dirty_shard(&mut self, shard: ShardId) {
        self.dirty_shards.retain(|&dirty_shard| dirty_shard != shard);
        if self.dirty_shards.is_empty() {
            self.dirty_bytes = 0;
        }
    }

    /// The latest record, which is the only one that a node without replicas keeps.
    pub fn last_record(&self) -> WalPosition {
        self.last_record
    }

    pub fn add_dirty_bytes(&mut self, entry_bytes: u64) {
        self.dirty_bytes += entry_bytes;
    }

    /// Starts an append unless one is running or nothing has changed. `build_update` adds the data of its entries to
    /// its second argument.
    pub fn start_append(
        &mut self,
        incarnations: &mut Incarnations,
        mut build_update: impl FnMut(ShardId, &mut Vec<Bytes>) -> ReplicaUpdate,
    ) -> Option<Job<JobResult>> {
        if self.running_append.is_some() {
            return None;
        }
        let incarnations = incarnations.take_dirty_table();
        if incarnations.is_none() && (self.dirty_shards.is_empty() || self.is_held) {
            return None;
        }
        let mut parts = vec![Bytes::new()];
        let updates = self.dirty_shards.drain(..).map(|shard| build_update(shard, &mut parts)).collect();
        let header = RecordHeader { updates, incarnations, keeps_incarnations: true };
        parts[0] = header.encode_header();
        let entry_bytes = mem::take(&mut self.dirty_bytes);
        self.running_append = Some(RunningAppend { header, header_length: parts[0].len(), entry_bytes });
        let wal = Arc::clone(&self.wal);
        Some(Job::new(JobQueue::Wal, move || Ok(JobResult(Completion::WalAppended(wal.append(&parts)?)))))
    }

    /// Returns the header that is now durable at `position`, and the locations of its entries.
    pub fn finish_append(&mut self, position: WalPosition) -> (RecordHeader, EntryCursor) {
        let append = self.running_append.take().expect("a job completes once");
        self.durable_sequence += 1;
        self.last_record = position;
        (append.header, EntryCursor::new(position, append.header_length))
    }

    /// Starts to release the records before `position`, if that frees a segment.
    pub fn start_release(&mut self, position: WalPosition) -> Option<Job<JobResult>> {
        if self.is_releasing || position.segment <= self.released_segment {
            return None;
        }
        self.is_releasing = true;
        let wal = Arc::clone(&self.wal);
        Some(Job::new(JobQueue::StoreWrite, move || {
            let released_segment = wal.release_before(position)?.then_some(position.segment);
            Ok(JobResult(Completion::WalReleased(released_segment)))
        }))
    }

    /// Without a `released_segment`, the next [`Self::start_release`] repeats the attempt.
    pub fn finish_release(&mut self, released_segment: Option<u64>) {
        self.is_releasing = false;
        self.released_segment = released_segment.unwrap_or(self.released_segment);
    }
}

#[cfg(test)]
mod tests {
    use ruvo_storage::SimulatedDisk;

    use super::*;

    #[test]
    fn release_that_a_full_disk_prevents_is_repeated() {
        let disk = SimulatedDisk::new(1);
        let wal = disk.open().unwrap().wal;
        let first_record = wal.append(&["first"]).unwrap();
        while wal.end_position().segment == first_record.segment {
            wal.append(&[[0; 1_000]]).unwrap();
        }
        let mut writer = WalWriter::new(Arc::clone(&wal));
        for available_bytes in [Some(0), None] {
            disk.set_available_bytes(available_bytes);
            let job = writer.start_release(wal.end_position()).expect("the segment is not released yet");
            let JobResult(Completion::WalReleased(segment)) = job.run().unwrap() else { panic!("another completion") };
            writer.finish_release(segment);
            assert_eq!(wal.read(first_record, 0, 1).unwrap().is_none(), available_bytes.is_none());
        }
        assert!(writer.start_release(wal.end_position()).is_none());
    }
}

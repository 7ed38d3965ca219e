//! The outputs of [`crate::Replication`], and the results of its jobs.

use bytes::Bytes;
use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_storage::{Job, StorageError, WalPosition};

use crate::context::NewReplica;
use crate::message::SnapshotChunk;
use crate::preloading::PreloadedStates;
use crate::record::ReplicaRecord;
use crate::replica::EntryReader;
use crate::state::StateId;
use crate::{LogPosition, StateReader};

/// Something that the node must do or know. The events of one shard are in the order in which they take effect.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Event {
    /// Pass `message` to [`crate::Replication::handle_peer_message`] on `node`. It may be lost, delayed or repeated.
    SendToPeer { node: NodeId, message: Bytes },
    /// Run the job on its queue, and pass the result to [`crate::Replication::handle_job_result`].
    RunJob(Job<JobResult>),
    /// Discard everything known about the shard and load `state`, whose epoch is `epoch` and whose hashes are `range`.
    /// A checkpoint of the earlier state does not complete, and that state's keys may be being deleted. It is the first
    /// event of a replica. [`crate::Replication::take_preloaded_state`] avoids the reads of `state`.
    StateLoaded { shard: ShardId, state: StateReader, epoch: u64, range: Option<HashRange> },
    /// Apply an entry. Indexes increase, with gaps for entries that replication uses itself.
    Committed { shard: ShardId, index: u64, data: Bytes },
    /// Committed entries may have been lost at this point of the log. `epoch` is random. A shard with a range also gets
    /// one before its first entry, since it may replace a shard that lost all of its disks. Until then its epoch is 0.
    EpochChanged { shard: ShardId, epoch: u64 },
    /// The term, the leader or `is_current` changed.
    StatusChanged { shard: ShardId },
    /// [`crate::Replication::configuration`] changed.
    ConfigurationChanged { shard: ShardId },
    /// The hashes in `child_range` move to `child`, and no entry is applied until they have. Finish any checkpoint in
    /// progress, then write one that includes the records that `child` needs. [`Event::StateLoaded`] completes it, and
    /// follows for `child` too, unless the node has or had a replica of it.
    SplitCommitted { shard: ShardId, child: ShardId, child_range: HashRange },
    /// The replica no longer exists, and its keys are being deleted.
    ReplicaRemoved { shard: ShardId },
    /// A [log-only](crate::Replication::is_log_only) replica has opened, has another status or configuration, or no longer
    /// exists. It has no other event.
    LogOnlyReplicaChanged { shard: ShardId },
    /// The replica on `requester` takes this node for a voter of `shard`, of which the node neither has nor expects a
    /// replica. Call [`crate::Replication::create_replica`] if the map may have lost the move to this node.
    ReplicaRequested { shard: ShardId, requester: NodeId },
    /// [`crate::Replication::list_peers`] changed.
    PeersChanged,
    /// Another process runs as this node, and holds its incarnation. Stop serving, and send nothing more.
    ProcessReplaced,
    /// The preceding events include every entry that was committed when the request was made.
    ReadIndexReached { shard: ShardId, request_id: u64 },
    /// The shard keeps the WAL from being released. Call [`crate::Replication::write_checkpoint`].
    CheckpointRequired { shard: ShardId },
    /// The checkpoint is durable, and visible through the shard's [`StateReader`].
    CheckpointCompleted { shard: ShardId },
}

impl Event {
    /// Returns the shard of the replica that the event is about, if it is about one.
    pub fn get_shard(&self) -> Option<ShardId> {
        match *self {
            Self::SendToPeer { .. }
            | Self::RunJob(_)
            | Self::ReplicaRequested { .. }
            | Self::PeersChanged
            | Self::ProcessReplaced => None,
            Self::StateLoaded { shard, .. }
            | Self::Committed { shard, .. }
            | Self::EpochChanged { shard, .. }
            | Self::StatusChanged { shard }
            | Self::ConfigurationChanged { shard }
            | Self::SplitCommitted { shard, .. }
            | Self::ReplicaRemoved { shard }
            | Self::LogOnlyReplicaChanged { shard }
            | Self::ReadIndexReached { shard, .. }
            | Self::CheckpointRequired { shard }
            | Self::CheckpointCompleted { shard } => Some(shard),
        }
    }
}

/// Gets the shard, the index and the data of an entry, and returns whether the node can apply it without waiting.
pub type EntryPreparer<'a> = dyn FnMut(ShardId, u64, &Bytes) -> bool + 'a;

/// The result of an [`Event::RunJob`].
#[derive(Debug)]
pub struct JobResult(pub(crate) Completion);

#[derive(Debug)]
pub(crate) enum Completion {
    WalAppended(WalPosition),
    /// The first retained segment, unless a full disk prevented the release.
    WalReleased(Option<u64>),
    /// `next_key` is `None` when the region has no more keys.
    GarbageDeleted {
        next_key: Option<Bytes>,
    },
    Erased(crate::erasure::ErasureRecord),
    /// Has the replicas that waited for their records.
    RecordsWritten(Vec<NewReplica>),
    Replica {
        shard: ShardId,
        replica_id: u64,
        completion: Box<ReplicaCompletion>,
    },
}

#[derive(Debug)]
pub(crate) enum ReplicaCompletion {
    EntriesRead {
        reader: EntryReader,
        state_id: StateId,
        first_index: u64,
        entries: Vec<Bytes>,
    },
    CheckpointWritten(ReplicaRecord),
    SplitWritten {
        parent: ReplicaRecord,
        child: Option<Box<NewReplica>>,
        states: PreloadedStates,
    },
    ChunkRead {
        node: NodeId,
        term: u64,
        chunk: SnapshotChunk,
    },
    /// A read for a snapshot or a verification has found damage in the state with `state_id`.
    StateDamaged {
        state_id: StateId,
        error: StorageError,
    },
    StateVerified {
        term: u64,
        next_key: Option<Bytes>,
    },
    ChunkWritten {
        state_id: StateId,
    },
    StatePreserved(Option<LogPosition>),
    SnapshotInstalled {
        record: ReplicaRecord,
        children: Vec<NewReplica>,
        states: PreloadedStates,
    },
}

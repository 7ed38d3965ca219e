//! What a node asks its runtime to do.

use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::wire::MailboxSenders;
use ruvo_protocol::{AccountId, DeviceAddress, NodeId, ShardId};
use ruvo_shard::format::TrimPage;
use ruvo_shard::{BacklogPages, LoadPriority, LoadedRecords, MergeOutcome, Page, Peek, WakeUp};
use ruvo_storage::{Job, JobQueue, StorageError};

/// A device connection. The runtime chooses the number and never reuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// An action of the runtime. Whatever it depends on is already durable, so it may run at once.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Effect {
    /// Write one binary WebSocket message.
    SendToDevice { connection_id: ConnectionId, frame: Bytes },
    /// Raise the connection's frame limit from `MAX_LOGIN_FRAME_BYTES` to `MAX_FRAME_BYTES`.
    DeviceLoggedIn { connection_id: ConnectionId },
    /// Close the connection after writing its frames. The node has already forgotten it.
    CloseDevice { connection_id: ConnectionId },
    /// Send a frame, connecting if necessary. If it is dropped, report the peer as disconnected.
    SendToPeer { node_id: NodeId, frame: Bytes },
    /// Close the link, and tell the peer's present process at each connection that it must be upgraded.
    RefusePeer { node_id: NodeId },
    /// Read [`crate::Node::cluster_map`] for the peers' addresses, and [`crate::Node::list_replication_peers`], again.
    UpdatePeers,
    /// Ask the push gateway, if there is one, to wake a device. It may be dropped.
    WakeDevice(WakeUp),
    /// Discard the device's waiting wake-up, because it is reading its mailbox or must no longer be woken.
    CancelWakeUp { device: DeviceAddress },
    /// Send the device's waiting wake-up, if it has one, to `token`.
    ReplacePushToken { device: DeviceAddress, token: Arc<String> },
    /// Run the job on its queue, and pass its result to [`crate::Node::handle_job_result`].
    RunJob(Job<JobResult>),
}

/// The result of a disk job, opaque to the runtime.
pub struct JobResult(pub(crate) JobOutput);

impl JobResult {
    /// The result of a job that the runtime has started itself.
    pub const UNUSED: Self = Self(JobOutput::Unused);
}

pub(crate) enum JobOutput {
    Replication(ruvo_replication::JobResult),
    Page { connection_id: ConnectionId, page: Page },
    PeekPage { pending: Box<PendingPeek>, page: Page },
    MailboxSenders { source: QuerySource, senders: MailboxSenders },
    BacklogPages { shard_id: ShardId, read_id: u64, pages: BacklogPages },
    TrimPage { node_id: NodeId, page: Box<TrimPage> },
    Records { shard_id: ShardId, priority: LoadPriority, records: LoadedRecords },
    FileDamaged { shard_id: ShardId, reader: FileReader, error: StorageError },
    Unused,
    Merged { shard_id: ShardId, outcome: Box<MergeOutcome> },
    MergeCommitted,
    MapStored,
    AccountChangesStored,
    BootstrapIdStored(u64),
}

/// Who needs an answer if a read fails.
pub(crate) enum FileReader {
    Connection(ConnectionId),
    Query(QuerySource),
    /// The next leader repeats the read.
    Backlog,
}

impl Effect {
    /// Creates a job that only frees `value`.
    pub(crate) fn new_drop_job(value: impl Send + 'static) -> Self {
        Self::RunJob(Job::new(JobQueue::BackgroundRead, || Ok(value)).map(|_| JobResult::UNUSED))
    }

    /// Creates a job that reads files of `shard_id`. A damaged one fails only that read, and not the node.
    pub(crate) fn new_file_read(
        shard_id: ShardId,
        reader: FileReader,
        read: impl FnOnce() -> Result<JobOutput, StorageError> + Send + 'static,
    ) -> Self {
        Self::RunJob(Job::new(JobQueue::StoreRead, move || match read() {
            Err(error @ StorageError::DamagedFile { .. }) => {
                Ok(JobResult(JobOutput::FileDamaged { shard_id, reader, error }))
            }
            result => result.map(JobResult),
        }))
    }
}

/// Who made a query.
#[derive(Clone, Copy)]
pub struct QuerySource {
    pub node_id: NodeId,
    pub request_id: u64,
    pub account_id: Option<AccountId>,
}

/// A peek that waits for a page of the store.
pub struct PendingPeek {
    pub source: QuerySource,
    pub peek: Peek,
}

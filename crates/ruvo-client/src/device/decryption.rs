//! The part of receiving that needs no stored state, and so runs on several cores: Megolm decryption and parsing.

#[cfg(target_family = "wasm")]
pub mod remote;

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use prost::Message;
use rayon::ThreadPool;
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use ruvo_history::{Operation, OperationError};
use ruvo_protocol::GroupAuthorization;
use vodozemac::megolm::{ExportedSessionKey, InboundGroupSession, MegolmMessage, SessionConfig};

use crate::crypto::inbound_megolm::InboundSessionId;
use crate::process::ProcessId;
use crate::wire::OperationBatch;

/// More would only cost memory, because storing their results on one thread is slower.
const MAX_THREAD_COUNT: usize = 7;
/// Fewer signatures or key exchanges take a few milliseconds, and would wait longer behind a catch-up's decryption.
const MIN_PARALLEL_COUNT: usize = 64;

/// Returns the threads that decrypt and verify for all of the process's devices. They leave a core to the connection
/// thread. The child of a `fork` gets its own.
pub fn get_thread_pool() -> &'static ThreadPool {
    static POOL: Mutex<Option<(ProcessId, &ThreadPool)>> = Mutex::new(None);
    let mut pool = POOL.lock();
    pool.take_if(|(process_id, _)| !process_id.is_current());
    let start_pool = || {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let builder = rayon::ThreadPoolBuilder::new().num_threads((core_count - 1).clamp(1, MAX_THREAD_COUNT));
        // In a browser, the caller does the pool's work.
        let builder = if cfg!(target_family = "wasm") { builder.use_current_thread() } else { builder };
        builder.thread_name(|index| format!("ruvo-decrypt-{index}")).build().expect("the process can start threads")
    };
    pool.get_or_insert_with(|| (ProcessId::current(), Box::leak(Box::new(start_pool())))).1
}

/// Calls `function` for each of `items`, on those threads if they are many.
pub(super) fn map_in_parallel<T: Sync, U: Send>(items: &[T], function: impl Fn(&T) -> U + Send + Sync) -> Vec<U> {
    if items.len() < MIN_PARALLEL_COUNT {
        return items.iter().map(function).collect();
    }
    get_thread_pool().install(|| items.par_iter().map(function).collect())
}

/// A message, and a key at or before its index.
pub(super) struct DecryptionTask {
    pub session: InboundSessionId,
    pub key: Arc<ExportedSessionKey>,
    pub message_index: u32,
    pub ciphertext: Bytes,
    /// That of its envelope.
    pub authorization: Option<GroupAuthorization>,
}

/// The Megolm messages of consecutive envelopes.
pub struct DecryptionJob {
    pub(super) batch_id: u64,
    pub(super) tasks: Vec<DecryptionTask>,
}

/// The result of a [`DecryptionJob`].
pub struct DecryptedBatch {
    pub(super) batch_id: u64,
    /// In mailbox order.
    pub(super) messages: Vec<DecryptedMessage>,
}

pub(super) struct DecryptedMessage {
    pub session: InboundSessionId,
    pub message_index: u32,
    /// The ciphertext, if its encoding, its signature or its MAC is invalid.
    pub result: Result<ParsedOperations, Bytes>,
    /// Each is an encoded `SignedKeyCutoff`, for the operations of later messages.
    pub key_cutoffs: Vec<Bytes>,
    pub authorization: Option<GroupAuthorization>,
}

/// The operations of one message, each of which may be malformed.
pub(super) type ParsedOperations = Vec<Result<Operation, OperationError>>;

impl OperationBatch {
    pub fn from_operations(operations: &[Operation]) -> Self {
        Self { operations: operations.iter().map(Operation::encode).collect(), ..Self::default() }
    }
}

impl DecryptionJob {
    /// Whether the job takes less time than handing it to another thread.
    pub fn is_trivial(&self) -> bool {
        self.tasks.len() <= 2
    }

    /// Decrypts on the calling thread. Nested parallelism would let a thread that waits for part of this job start a
    /// later job, and the mailbox can only store them in order.
    pub fn run(self) -> DecryptedBatch {
        // A ratchet advances cheaply only from one message to the next, so the messages of a key share one.
        let mut ratchets = HashMap::default();
        let decrypt_task = |task: &DecryptionTask| {
            task.decrypt(ratchets.entry(Arc::as_ptr(&task.key)).or_insert_with(|| import_key(&task.key)))
        };
        DecryptedBatch { batch_id: self.batch_id, messages: self.tasks.iter().map(decrypt_task).collect() }
    }
}

impl DecryptionTask {
    pub fn run(&self) -> DecryptedMessage {
        self.decrypt(&mut import_key(&self.key))
    }

    fn decrypt(&self, ratchet: &mut InboundGroupSession) -> DecryptedMessage {
        self.parse_plaintext(decrypt_message(ratchet, self.message_index, &self.ciphertext))
    }

    fn parse_plaintext(&self, plaintext: Option<Bytes>) -> DecryptedMessage {
        let mut key_cutoffs = Vec::new();
        let result = match plaintext.map(OperationBatch::decode) {
            Some(Ok(mut batch)) => {
                key_cutoffs = std::mem::take(&mut batch.key_cutoffs);
                Ok(parse_operations(batch))
            }
            Some(Err(error)) => Ok(vec![Err(error.into())]),
            None => Err(self.ciphertext.clone()),
        };
        let Self { session, message_index, authorization, .. } = *self;
        DecryptedMessage { session, message_index, result, key_cutoffs, authorization }
    }
}

fn import_key(key: &ExportedSessionKey) -> InboundGroupSession {
    InboundGroupSession::import(key, SessionConfig::version_1())
}

/// Returns `None` if the encoding, the index, the signature or the MAC of `ciphertext` is invalid.
fn decrypt_message(ratchet: &mut InboundGroupSession, message_index: u32, ciphertext: &[u8]) -> Option<Bytes> {
    let message =
        MegolmMessage::from_bytes(ciphertext).ok().filter(|message| message.message_index() == message_index)?;
    Some(ratchet.decrypt(&message).ok()?.plaintext.into())
}

/// Returns the index of an encoded [`MegolmMessage`] without copying its ciphertext. A version byte precedes Protobuf
/// fields, of which the index is the first.
pub(super) fn read_message_index(ciphertext: &[u8]) -> Option<u32> {
    const INDEX_FIELD_KEY: u8 = 1 << 3;
    let [_version, INDEX_FIELD_KEY, fields @ ..] = ciphertext else { return None };
    prost::decode_length_delimiter(fields).ok()?.try_into().ok()
}

/// Returns the valid operations and the first error. One envelope can hold 65,000 malformed operations.
pub(super) fn parse_operations(batch: OperationBatch) -> ParsedOperations {
    let mut has_error = false;
    let results = batch.operations.into_iter().map(Operation::decode);
    // Most batches have one operation, and `collect` would allocate four.
    let mut operations = Vec::with_capacity(1);
    operations.extend(results.filter(|result| result.is_ok() || !std::mem::replace(&mut has_error, true)));
    operations
}

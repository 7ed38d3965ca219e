//! The part of receiving that needs no stored state, and so runs on several cores: Megolm decryption and parsing.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use prost::Message;
use rayon::prelude::*;
use ruvo_history::{Operation, OperationError};
use vodozemac::megolm::{ExportedSessionKey, InboundGroupSession, MegolmMessage, SessionConfig};

use crate::crypto::inbound_megolm::InboundSessionId;
use crate::wire::OperationBatch;

/// The messages that one thread decrypts in a row: about 3 ms, against at most 0.1 ms to advance the ratchet to them.
const CHUNK_LENGTH: usize = 64;

/// More would only cost memory, because storing their results on one thread is slower.
const MAX_THREAD_COUNT: usize = 7;

/// The threads that decrypt and verify for all of the process's devices. They leave a core to the connection thread.
pub static THREAD_POOL: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = rayon::ThreadPoolBuilder::new().num_threads((core_count - 1).clamp(1, MAX_THREAD_COUNT));
    builder.thread_name(|index| format!("ruvo-decrypt-{index}")).build().expect("the process can start threads")
});

/// A message, and a key at or before its index.
pub(super) struct DecryptionTask {
    pub session: InboundSessionId,
    pub key: Arc<ExportedSessionKey>,
    pub message: MegolmMessage,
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
    /// The ciphertext, if its signature or its MAC is invalid.
    pub result: Result<ParsedOperations, Vec<u8>>,
}

/// The operations of one message, each of which may be malformed.
pub(super) type ParsedOperations = Vec<Result<Operation, OperationError>>;

impl DecryptionJob {
    /// Whether the job takes less time than handing it to another thread.
    pub fn is_trivial(&self) -> bool {
        self.tasks.len() <= 2
    }

    pub fn run(self) -> DecryptedBatch {
        // A ratchet advances cheaply only from one message to the next, so each chunk gets runs of one session.
        let mut tasks: Vec<_> = self.tasks.iter().enumerate().collect();
        tasks.sort_by_key(|(_, task)| task.session);
        let mut messages: Vec<_> = if tasks.len() <= CHUNK_LENGTH / 8 {
            decrypt_chunk(&tasks)
        } else {
            THREAD_POOL.install(|| tasks.par_chunks(CHUNK_LENGTH).flat_map_iter(decrypt_chunk).collect())
        };
        messages.sort_unstable_by_key(|(index, _)| *index);
        DecryptedBatch { batch_id: self.batch_id, messages: messages.into_iter().map(|(_, message)| message).collect() }
    }
}

impl DecryptionTask {
    pub fn run(&self) -> DecryptedMessage {
        self.decrypt(&mut self.import_key())
    }

    fn import_key(&self) -> InboundGroupSession {
        InboundGroupSession::import(&self.key, SessionConfig::version_1())
    }

    fn decrypt(&self, ratchet: &mut InboundGroupSession) -> DecryptedMessage {
        let result = match ratchet.decrypt(&self.message) {
            Ok(decrypted) => Ok(match OperationBatch::decode(Bytes::from(decrypted.plaintext)) {
                Ok(batch) => parse_operations(batch),
                Err(error) => vec![Err(error.into())],
            }),
            Err(_) => Err(self.message.to_bytes()),
        };
        DecryptedMessage { session: self.session, message_index: self.message.message_index(), result }
    }
}

pub(super) fn parse_operations(batch: OperationBatch) -> ParsedOperations {
    batch.operations.into_iter().map(Operation::decode).collect()
}

fn decrypt_chunk(tasks: &[(usize, &DecryptionTask)]) -> Vec<(usize, DecryptedMessage)> {
    let mut messages = Vec::with_capacity(tasks.len());
    for run in tasks.chunk_by(|left, right| Arc::ptr_eq(&left.1.key, &right.1.key)) {
        let mut ratchet = run[0].1.import_key();
        messages.extend(run.iter().map(|(index, task)| (*index, task.decrypt(&mut ratchet))));
    }
    messages
}

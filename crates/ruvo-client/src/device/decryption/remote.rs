//! Runs a [`DecryptionJob`] in another instance of the WebAssembly module. Threads with shared memory would need a page that is
//! cross-origin isolated, so the job and its plaintexts are copied instead.

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message;
use vodozemac::megolm::ExportedSessionKey;

use super::{DecryptedBatch, DecryptionJob, decrypt_message, import_key};

/// The most tasks that are faster on the caller's thread than in a worker that may have to start.
const MAX_LOCAL_TASK_COUNT: usize = 32;

#[derive(Message)]
struct Request {
    /// Each is an encoded `ExportedSessionKey`.
    #[prost(bytes = "vec", repeated, tag = "1")]
    keys: Vec<Vec<u8>>,
    #[prost(message, repeated, tag = "2")]
    tasks: Vec<Task>,
}

#[derive(Message)]
struct Task {
    #[prost(uint32, tag = "1")]
    key_index: u32,
    #[prost(uint32, tag = "2")]
    message_index: u32,
    #[prost(bytes = "bytes", tag = "3")]
    ciphertext: Bytes,
}

#[derive(Message)]
struct Response {
    /// In the order of the tasks.
    #[prost(message, repeated, tag = "1")]
    outcomes: Vec<Outcome>,
}

#[derive(Message)]
struct Outcome {
    #[prost(bytes = "bytes", optional, tag = "1")]
    plaintext: Option<Bytes>,
}

impl DecryptionJob {
    /// Returns the argument of [`decrypt_request`], unless the job is small.
    pub fn encode_request(&self) -> Option<Vec<u8>> {
        if self.tasks.len() <= MAX_LOCAL_TASK_COUNT {
            return None;
        }
        let (mut request, mut key_indexes) = (Request::default(), HashMap::default());
        for task in &self.tasks {
            let key_index = *key_indexes.entry(std::sync::Arc::as_ptr(&task.key)).or_insert_with(|| {
                request.keys.push(task.key.to_bytes());
                request.keys.len() as u32 - 1
            });
            request.tasks.push(Task {
                key_index,
                message_index: task.message_index,
                ciphertext: task.ciphertext.clone(),
            });
        }
        Some(request.encode_to_vec())
    }

    /// Returns what [`Self::run`] would, given the result of [`decrypt_request`].
    pub fn decode_response(self, response: Vec<u8>) -> DecryptedBatch {
        let Response { outcomes } = Response::decode(Bytes::from(response)).expect("this module has encoded it");
        assert_eq!(outcomes.len(), self.tasks.len());
        let messages = self.tasks.iter().zip(outcomes).map(|(task, outcome)| task.parse_plaintext(outcome.plaintext));
        DecryptedBatch { batch_id: self.batch_id, messages: messages.collect() }
    }
}

/// Decrypts the messages of a job that another instance has encoded.
pub fn decrypt_request(request: Vec<u8>) -> Vec<u8> {
    let Request { keys, tasks } = Request::decode(Bytes::from(request)).expect("this module has encoded it");
    let decode_key = |key: &Vec<u8>| ExportedSessionKey::from_bytes(key).expect("it was encoded from a valid key");
    let mut ratchets: Vec<_> = keys.iter().map(|key| import_key(&decode_key(key))).collect();
    let decrypt_task = |Task { key_index, message_index, ciphertext }| Outcome {
        plaintext: decrypt_message(&mut ratchets[key_index as usize], message_index, &ciphertext),
    };
    Response { outcomes: tasks.into_iter().map(decrypt_task).collect() }.encode_to_vec()
}

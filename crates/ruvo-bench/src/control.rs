//! The protocol between the coordinator and a worker: length-prefixed postcard messages, and one reply per command.
//!
//! It needs only a byte stream. No message refers to a file or a process. A worker that has restarted gets its last
//! command again, so every command is idempotent.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::net::SocketAddr;

use ruvo_checker::{DeviceNumber, Operation, OperationId, Report};
use ruvo_protocol::AccountId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::latency_groups::FaultPlan;
use crate::measurements::Measurements;
use crate::population::{Partition, SlowReaders};
use crate::schedule::{EnvelopeCounts, Phase};

/// What a worker needs before its first command.
#[derive(Clone, Serialize, Deserialize)]
pub struct WorkerSetup {
    pub workload_text: String,
    pub scale: u32,
    pub slow_readers: SlowReaders,
    /// The contents of `client.toml`.
    pub client_config_text: String,
    pub partition: Partition,
    /// Determines the accounts' keys, and so their IDs. With an existing cluster it is random, and identifies the run.
    pub key_seed: u64,
    /// The nodes' addresses for devices.
    pub node_addresses: Vec<String>,
    /// In ascending order of `first_hash`.
    pub shards: Vec<ShardRoute>,
    pub push_service_address: Option<SocketAddr>,
    /// For each generator, the control port of the one that mirrors its journal. Empty without mirrors.
    pub mirror_addresses: Vec<String>,
}

impl WorkerSetup {
    /// Whether each generator's accounts are on the shards that its machine leads.
    pub fn is_colocated(&self) -> bool {
        self.shards[0].generator_index.is_some()
    }

    /// Returns the nodes that a device tries when it reaches none of its replicas. This stands for a load balancer.
    pub fn list_fallback_addresses(&self) -> Vec<String> {
        if !self.is_colocated() {
            return self.node_addresses.clone();
        }
        // Otherwise a partition would make every machine connect to every other.
        let own_shards = self.shards.iter().filter(|shard| shard.generator_index == Some(self.partition.index));
        let node_indexes: BTreeSet<_> = own_shards.flat_map(|shard| &shard.node_indexes).collect();
        node_indexes.into_iter().map(|&index| self.node_addresses[index].clone()).collect()
    }
}

/// Where the devices of one hash range connect first.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardRoute {
    pub first_hash: u64,
    /// Into [`WorkerSetup::node_addresses`], in order of preference. Empty if the cluster map is unknown.
    pub node_indexes: Vec<usize>,
    /// The generator that has all accounts of the range. Present in all routes or in none.
    pub generator_index: Option<u32>,
}

/// Returns the index in `shards` of the home shard of `account_id`.
pub fn find_shard_index(shards: &[ShardRoute], account_id: AccountId) -> usize {
    shards.partition_point(|shard| shard.first_hash <= account_id.shard_hash()) - 1
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    /// Signs up the worker's accounts and links their devices.
    CreateAccounts,
    /// Logs in the devices that start online. The reply is [`Reply::ExcludedDevices`].
    Connect,
    /// Computes the worker's part of the phase with this index. The reply is [`Reply::EnvelopeCounts`].
    Prepare { phase_index: usize, phase: Phase, excluded_devices: BTreeSet<DeviceNumber> },
    /// Executes the prepared phase and waits until it has settled. The reply is [`Reply::Measurements`].
    Execute { start_us: u64, awaited_envelope_count: u64, faults: FaultPlan },
    /// Connects every device until it has caught up. The reply is [`Reply::Drained`].
    Drain,
    /// Ends the recording. The reply is [`Reply::Digests`].
    Summarize,
    /// Asks for what the worker sent to each of these generators. The reply is [`Reply::SentOperations`].
    ListOperations(Vec<u32>),
    /// Supplies the operations of each generator whose digest differs from the worker's, after that generator's index,
    /// and checks the worker's devices. The reply is [`Reply::CheckResult`].
    Check(Vec<(u32, Vec<SentOperation>)>),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// The devices that could not sign up or log in, and that take no part in the traffic.
    ExcludedDevices(Vec<DeviceNumber>),
    EnvelopeCounts(EnvelopeCounts),
    Measurements(Box<Measurements>),
    /// A send that completes during a drain may reach a mailbox after its device has caught up.
    Drained {
        has_completed_send: bool,
    },
    Digests(Digests),
    /// Each list after the index of its destination.
    SentOperations(Vec<(u32, Vec<SentOperation>)>),
    CheckResult {
        report: Report,
        resync_required_count: u64,
        undrained_device_count: usize,
    },
    /// The worker ends after this reply.
    Failed(String),
}

/// Per generator, the envelopes that a worker sent to it and those that it received from it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Digests {
    pub sent: Vec<Digest>,
    pub received: Vec<Digest>,
}

/// Stands for a multiset of envelopes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub envelope_count: u64,
    /// The wrapping sum of the envelopes' hashes.
    pub hash_sum: u64,
}

/// A sender's record of one operation, with its recipients in one generator.
#[derive(Clone, Serialize, Deserialize)]
pub struct SentOperation {
    pub id: OperationId,
    pub operation: Operation,
    pub recipients: Vec<DeviceNumber>,
}

/// Returns the frame that contains `message`.
pub fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 8]).expect("every message can be serialized");
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    frame
}

/// Reads one frame and returns its payload. Memory grows only with the bytes that arrive.
pub fn read_frame(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut payload) = ([0; 8], Vec::new());
    reader.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    match reader.take(length).read_to_end(&mut payload)? as u64 == length {
        true => Ok(payload),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// Reads and decodes one frame.
pub fn read_message<T: DeserializeOwned>(reader: &mut impl Read) -> io::Result<T> {
    postcard::from_bytes(&read_frame(reader)?).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

//! Tests of the state machine alone, on an in-memory store.

mod account_log;
mod account_settings;
mod answered_sends;
mod backlogs;
mod clocks;
mod compact_checkpoints;
mod device_lists;
mod early_trims;
mod forwarding;
mod groups;
mod key_claims;
mod known_issues;
mod mailboxes;
mod objects;
mod peeks;
mod recipient_lists;
mod reclamations;
mod record_loads;
mod repairs;
mod requests;
mod rollbacks;
mod runs;
mod splits;
mod stored_values;
mod unstored_bytes;

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use prost::Message;
use ruvo_protocol::wire::{
    Cursor, DeviceKeys, DeviceListChange, DeviceListEntry, Prekey, Recipient, ResyncRequired, Send, SendAck, response,
};
use ruvo_protocol::{AccountId, ClusterId, DeviceAddress, DeviceIndex, FEATURE_VERSION, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::{MemoryStore, Store};

use crate::format::{
    AdvanceTime, Command, CreateAccount, LogEntry, Origin, ShardRequest, StartIncarnation, Trim, command, shard_request,
};
use crate::{CheckpointWrite, LoadPriority, ReadStatus, Shard, ShardEvent, ShardOptions, prepare_send};

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
const INCARNATION: u64 = 7;
const RETENTION_MS: u64 = 1_000;

struct TestShard {
    shard: Shard,
    store: Arc<MemoryStore>,
    uses_runs: bool,
}

/// An account with one device.
struct TestAccount {
    key: SigningKey,
    first_entry: DeviceListEntry,
    device: DeviceAddress,
}

impl TestAccount {
    /// Returns the account with this `index` among those whose hash is in `range`.
    fn find_in_range(range: HashRange, index: usize) -> Self {
        (0..).map(Self::new).filter(|account| range.contains(account.id().shard_hash())).nth(index).unwrap()
    }

    fn new(seed: u8) -> Self {
        let key = SigningKey::from_bytes(&[seed; 32]);
        let change = DeviceListChange::create_account(build_device_keys(&key), None);
        let first_entry = change.sign(|text| key.sign(text).to_bytes());
        let device = DeviceAddress { account_id: first_entry.derive_account_id(), device_index: DeviceIndex(1) };
        Self { key, first_entry, device }
    }

    fn id(&self) -> AccountId {
        self.device.account_id
    }

    fn build_origin(&self) -> Origin {
        Origin { account_id: self.id().to_bytes(), device_index: 1, incarnation: INCARNATION }
    }

    /// A send's ID equals its sequence.
    fn build_send(&self, send_sequence: u64, recipients: &[&TestAccount], body: impl Into<Bytes>) -> command::Kind {
        let build_recipient = |account: &&TestAccount| Recipient {
            account_id: account.id().to_bytes(),
            device_list_version: 1,
            ..Recipient::default()
        };
        let send = Send {
            send_sequence,
            send_id: send_sequence,
            previous_send_id: send_sequence - 1,
            recipients: recipients.iter().map(build_recipient).collect(),
            body: body.into(),
            ..Send::default()
        };
        command::Kind::AcceptSend(prepare_send(self.build_origin(), send))
    }

    fn build_trim(&self, sequence: u64) -> command::Kind {
        command::Kind::Trim(Trim { origin: Some(self.build_origin()), epoch: 0, sequence, position: None })
    }
}

fn build_device_keys(key: &SigningKey) -> DeviceKeys {
    DeviceKeys { signing_key: key.verifying_key().to_bytes().to_vec().into(), identity_key: vec![0; 32].into() }
}

fn build_prekey(key: &'static str) -> Prekey {
    Prekey { key: key.into(), signature: Bytes::new() }
}

fn encode_command(kind: command::Kind) -> Bytes {
    LogEntry { commands: vec![Command { kind: Some(kind) }], ..LogEntry::default() }.encode_to_vec().into()
}

fn build_time(time_ms: u64) -> command::Kind {
    command::Kind::AdvanceTime(AdvanceTime { earliest_ms: time_ms, latest_ms: time_ms, retention_ms: RETENTION_MS })
}

impl TestShard {
    fn new(range: HashRange, accounts: &[&TestAccount]) -> Self {
        Self::new_with_layout(range, accounts, true)
    }

    /// Creates a shard of a cluster that lacks the feature version of runs.
    fn new_chunked(range: HashRange, accounts: &[&TestAccount]) -> Self {
        Self::new_with_layout(range, accounts, false)
    }

    fn new_with_layout(range: HashRange, accounts: &[&TestAccount], uses_runs: bool) -> Self {
        let mut shard = Self::load_with_layout(range, Arc::default(), uses_runs);
        for account in accounts {
            let first_entry = Some(account.first_entry.clone());
            let create = CreateAccount { first_entry, fallback_key: Some(build_prekey("fallback")) };
            assert_eq!(shard.request(account.build_origin(), shard_request::Kind::CreateAccount(create)), None);
            let start = shard_request::Kind::StartIncarnation(StartIncarnation::default());
            assert_eq!(shard.request(account.build_origin(), start), None);
        }
        shard
    }

    fn load(range: HashRange, store: Arc<MemoryStore>) -> Self {
        Self::load_with_layout(range, store, true)
    }

    fn load_with_layout(range: HashRange, store: Arc<MemoryStore>, uses_runs: bool) -> Self {
        let state = StateReader::new_standalone(store.clone());
        let mut shard = Shard::load(range, state, ShardOptions { account_cache_capacity: 0 }).unwrap();
        if uses_runs {
            shard.enable_runs();
        }
        Self { shard, store, uses_runs }
    }

    /// Loses everything that is not in a checkpoint.
    fn restart(&mut self) {
        *self = Self::load_with_layout(self.shard.range, self.store.clone(), self.uses_runs);
    }

    /// Applies `kind` as a node does, and checks that it has named every record that it reads.
    fn apply(&mut self, kind: command::Kind) -> Vec<ShardEvent> {
        let entry = encode_command(kind);
        while !self.shard.prepare_entry(1, &entry).unwrap() {
            self.run_record_loads(LoadPriority::Entry);
        }
        self.shard.take_blocking_read_count();
        self.shard.apply_prepared_entry(1, &entry).unwrap();
        let is_query = |command: &Command| matches!(&command.kind, Some(command::Kind::Request(it)) if it.is_query());
        let has_query = LogEntry::decode(entry).unwrap().commands.iter().any(is_query);
        assert!(self.shard.take_blocking_read_count() == 0 || has_query, "the command has read the store");
        let mut events = Vec::new();
        self.shard.take_events(&mut events);
        self.shard.evict_accounts(usize::MAX);
        events
    }

    fn run_record_loads(&mut self, priority: LoadPriority) {
        let load = self.shard.start_record_load(priority, usize::MAX).expect("a load is queued");
        self.shard.complete_record_load(load.run().unwrap());
    }

    fn request(&mut self, origin: Origin, kind: shard_request::Kind) -> Option<response::Kind> {
        let request = ShardRequest {
            origin: Some(origin),
            kind: Some(kind),
            feature_version: FEATURE_VERSION,
            limits_claims: true,
            ..ShardRequest::default()
        };
        match self.apply(command::Kind::Request(request)).pop() {
            Some(ShardEvent::RequestCompleted { response, .. }) => response.kind,
            other => panic!("expected a response, got {other:?}"),
        }
    }

    fn commit(&self, write: CheckpointWrite) {
        let batch = self.shard.state.build_batch(Box::new(|state, writer| write.write(state, writer))).unwrap();
        self.store.commit(batch).unwrap();
    }

    /// Gives each stored account a key, as a salvage does first.
    fn unpack_accounts(&self) {
        let range = self.shard.range;
        let unpack = move |state: &_, writer: &mut _| crate::unpack_accounts(range, &[], state, writer);
        self.shard.state.commit_rewrite(Box::new(unpack)).unwrap();
    }

    fn write_checkpoint(&mut self) {
        self.shard.begin_checkpoint();
        let write = self.shard.prepare_checkpoint_write(usize::MAX).unwrap();
        self.commit(write);
        self.shard.complete_checkpoint();
    }

    /// Returns the bodies after `sequence`, or the gap that precedes them.
    fn read_bodies(&mut self, account: &TestAccount, sequence: u64) -> Result<Vec<Bytes>, ResyncRequired> {
        let cursor = self.shard.build_cursor(CLUSTER_ID, sequence);
        let mut reader = self.shard.open_reader(account.device, CLUSTER_ID, Some(&cursor)).unwrap()?;
        let (mut bodies, mut page) = (Vec::new(), None);
        loop {
            let status = self.shard.read_mailbox(&mut reader, page.take(), |envelope| {
                bodies.push(Bytes::copy_from_slice(envelope.body));
                true
            });
            match status.unwrap() {
                ReadStatus::Drained => return Ok(bodies),
                ReadStatus::Declined => panic!("no envelope was declined"),
                ReadStatus::PageRequired { .. } => page = Some(self.shard.prepare_page_read(&reader, 1).run().unwrap()),
                ReadStatus::Resync(resync) => return Err(resync),
            }
        }
    }

    fn build_ack(&mut self, account: &TestAccount) -> SendAck {
        self.shard.load_account(account.id()).unwrap().unwrap().devices[0].sends.build_ack(0, |_| true)
    }
}

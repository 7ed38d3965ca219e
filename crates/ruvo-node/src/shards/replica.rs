//! The state of one local replica.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ruvo_controller::LoadMeter;
use ruvo_protocol::NodeId;
use ruvo_replication::ReplicaStatus;
use ruvo_shard::Shard;

use super::backlogs::BacklogReaders;
use super::checkpoints::CheckpointState;
use super::forwarding::Streams;
use super::log_writer::LogWriter;
use super::read_checks::ReadChecks;
use super::shard_cell::ShardCell;
use super::splits::SplitState;
use crate::peer_wire::LeaderHint;
use crate::routing::RouteKey;
use crate::timing::FIRST_ELECTION_DELAY;

/// A split has its shard's backlogs in memory, and pauses the shard while it writes them.
const MAX_SPLIT_BACKLOG_BYTES: u64 = 16 << 20;

/// One shard's replica on this node.
pub struct Replica {
    pub(super) shard: ShardCell,
    /// The shard's voters, in order of preference for leadership.
    pub(super) nodes: Vec<NodeId>,
    /// The time that the distance between the voters adds to an election.
    pub(super) election_delay: Duration,
    pub(super) term: u64,
    pub(super) leader: Option<NodeId>,
    pub(super) is_leader: bool,
    /// Whether a device is logged in for more than requests.
    pub(super) has_devices: bool,
    pub(super) availability: Availability,
    /// The nodes that have submitted commands or asked for the leader, each with the key and the time of its last message.
    pub(super) leader_subscribers: BTreeMap<NodeId, (RouteKey, Instant)>,
    pub(super) split: SplitState,
    pub(super) load_meter: LoadMeter,
    pub(super) streams: Streams,
    pub(super) backlog_readers: BacklogReaders,
    pub(super) read_checks: ReadChecks,
    pub(super) checkpoint: CheckpointState,
    pub(super) is_checkpoint_required: bool,
    /// The disk space for the records of that checkpoint. It is measured only on a tight disk.
    pub(super) record_write_bytes: Option<u64>,
    /// Whether [`Shard::enable_runs`] has been called.
    pub(super) uses_runs: bool,
    pub(super) log_writer: LogWriter,
    /// Where the requests for trims continue, by the first hash of the shard that answers them.
    pub(super) next_trimmed_account_ids: BTreeMap<u64, Bytes>,
}

/// Whether a replica can serve devices.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Availability {
    /// It is current, and has a leader.
    Available,
    /// It lacks a leader, or is behind.
    Unavailable { since: Instant },
    /// It has not been available since its split. That counts only after [`FIRST_ELECTION_DELAY`].
    AwaitingFirstElection { split_at: Instant },
}

impl Replica {
    pub(super) fn new(shard: Box<Shard>, read_checks: ReadChecks, now: Instant) -> Self {
        Self {
            shard: ShardCell::new(shard),
            nodes: Vec::new(),
            election_delay: Duration::ZERO,
            term: 0,
            leader: None,
            is_leader: false,
            has_devices: false,
            availability: Availability::Unavailable { since: now },
            leader_subscribers: BTreeMap::new(),
            split: SplitState::None,
            load_meter: LoadMeter::new(now),
            streams: Streams::new(),
            backlog_readers: BacklogReaders::new(),
            read_checks,
            checkpoint: CheckpointState::Idle { began_at: now },
            is_checkpoint_required: false,
            record_write_bytes: None,
            uses_runs: false,
            log_writer: LogWriter::new(now),
            next_trimmed_account_ids: BTreeMap::new(),
        }
    }

    pub fn shard(&self) -> &Shard {
        &self.shard
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub fn is_leader(&self) -> bool {
        self.is_leader
    }

    /// Whether no device and no other node waits for the events of its entries.
    pub fn is_idle_follower(&self) -> bool {
        !self.is_leader && !self.has_devices
    }

    pub fn preferred_node(&self) -> Option<NodeId> {
        self.nodes.first().copied()
    }

    pub fn has_preferred_leader(&self) -> bool {
        self.leader == self.preferred_node()
    }

    pub fn get_route_key(&self) -> RouteKey {
        RouteKey(self.shard.range().first)
    }

    pub fn is_available(&self) -> bool {
        self.availability == Availability::Available
    }

    pub fn is_forwarding(&self) -> bool {
        self.is_leader && self.is_available()
    }

    /// Whether it has a committed split whose checkpoint is not yet written.
    pub fn is_splitting(&self) -> bool {
        self.split.is_applying_paused()
    }

    /// Whether a split must wait, because its checkpoint would have to rewrite too many pages of backlogs.
    pub fn has_large_backlog(&self) -> bool {
        self.shard.outbox().backlogs().count_bytes() > MAX_SPLIT_BACKLOG_BYTES
    }

    pub fn has_read_waiters(&self) -> bool {
        self.read_checks.has_waiters()
    }

    /// Whether the replica has lacked a leader or been behind for at least `duration`, and the round trips of an election.
    pub fn is_unavailable_for(&self, duration: Duration, now: Instant) -> bool {
        let duration = duration + self.election_delay;
        match self.availability {
            Availability::Available => false,
            Availability::Unavailable { since } => now >= since + duration,
            Availability::AwaitingFirstElection { split_at } => now >= split_at + FIRST_ELECTION_DELAY + duration,
        }
    }

    pub(super) fn build_leader_hint(&self, key: RouteKey) -> LeaderHint {
        let leader_node_id = self.leader.map(|leader| leader.0);
        LeaderHint { first_hash: key.0, term: self.term, leader_node_id, ..LeaderHint::default() }
    }

    pub(super) fn set_status(&mut self, status: &ReplicaStatus, now: Instant) {
        (self.term, self.leader, self.is_leader) = (status.term, status.leader, status.is_leader);
        if status.is_current && status.leader.is_some() {
            self.availability = Availability::Available;
        } else if self.is_available() {
            self.availability = Availability::Unavailable { since: now };
        }
    }
}

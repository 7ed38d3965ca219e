//! The messages between nodes, in Protobuf. Network bytes never reach the `protobuf` 2 decoder of raft-rs.

use bytes::Bytes;
use prost::{Message, Oneof};

use crate::fitness::FitnessReport;
use crate::incarnations::IncarnationHeader;
use crate::position::MAX_NUMBER;
use crate::record::Checkpoint;
use crate::round_trip::{Echo, Probe};
use crate::state::StateWriter;
use crate::state_pages::{PartialFile, StatePage};
use crate::wal_record::Resumption;
use crate::{Configuration, LogPosition, ReplicaCondition};

/// Everything that one node sends another at once. Without messages, it is only a sign of life.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct PeerMessage {
    #[prost(uint64, tag = "1")]
    pub wall_time_ms: u64,
    #[prost(message, repeated, tag = "2")]
    pub messages: Vec<ShardMessage>,
    #[prost(message, optional, tag = "3")]
    pub fitness: Option<FitnessReport>,
    /// `None` from releases before 0.2.0, which are refused.
    #[prost(message, optional, tag = "4")]
    pub incarnation: Option<IncarnationHeader>,
    #[prost(enumeration = "Probe", tag = "14")]
    pub probe: i32,
    #[prost(message, optional, tag = "15")]
    pub echo: Option<Echo>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct ShardMessage {
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The sender's term, or the proposed term of a pre-vote.
    #[prost(uint64, tag = "2")]
    pub term: u64,
    /// `None` if a later release added the kind of message.
    #[prost(
        oneof = "Body",
        tags = "3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 40"
    )]
    pub body: Option<Body>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum Body {
    #[prost(message, tag = "3")]
    Append(Append),
    #[prost(message, tag = "4")]
    AppendResponse(AppendResponse),
    /// From the leader: this entry is committed. It has no response.
    #[prost(message, tag = "5")]
    CommitNotification(LogPosition),
    #[prost(message, tag = "6")]
    Heartbeat(Heartbeat),
    #[prost(message, tag = "7")]
    HeartbeatResponse(HeartbeatResponse),
    /// From a follower: it has committed up to this entry. The leader verifies that its own log has the entry.
    #[prost(message, tag = "8")]
    AlreadyCommitted(LogPosition),
    #[prost(message, tag = "9")]
    VoteRequest(VoteRequest),
    #[prost(message, tag = "10")]
    VoteResponse(VoteResponse),
    /// From the leader: take over now.
    #[prost(message, tag = "11")]
    TimeoutNow(()),
    /// From a recovered replica: it ignores earlier terms, so their leader must be elected again.
    #[prost(message, tag = "12")]
    TermFence(()),
    /// Has the ID of the follower's batch of reads.
    #[prost(fixed64, tag = "13")]
    ReadIndexRequest(u64),
    #[prost(message, tag = "14")]
    ReadIndexResponse(ReadIndexResponse),
    /// Has a random nonce.
    #[prost(fixed64, tag = "15")]
    RecoveryRequest(u64),
    #[prost(message, boxed, tag = "16")]
    RecoveryResponse(Box<RecoveryResponse>),
    #[prost(message, tag = "17")]
    SnapshotOffer(SnapshotOffer),
    #[prost(message, tag = "18")]
    SnapshotRequest(SnapshotRequest),
    #[prost(message, boxed, tag = "19")]
    SnapshotChunk(Box<SnapshotChunk>),
    /// Answers a heartbeat for a shard that has no replica on the node.
    #[prost(message, tag = "20")]
    ReplicaMissing(()),
    /// From the leader: create a replica, as a member of this committed configuration.
    #[prost(message, boxed, tag = "21")]
    Invitation(Box<Configuration>),
    #[prost(message, tag = "22")]
    ConfigurationRequest(()),
    /// The newest configuration that the sender knows to be committed.
    #[prost(message, boxed, tag = "23")]
    CommittedConfiguration(Box<Configuration>),
    /// From the child of a split, which has dropped the messages that came before it existed.
    #[prost(message, tag = "24")]
    ChildOpened(()),
    /// Answers the `RecoveryRequest` with this nonce, for a shard that has no replica on the node.
    #[prost(fixed64, tag = "25")]
    Vacancy(u64),
    /// The sender has stopped, because this committed configuration is not in its history.
    #[prost(message, boxed, tag = "26")]
    Conflict(Box<Configuration>),
    #[prost(message, tag = "27")]
    ForcedRecovery(ForcedRecovery),
    /// From a recovering voter: the learner has the best log, and must lead until the voters have it.
    #[prost(message, tag = "28")]
    Nomination(()),
    /// From a follower: it is receiving a large message from the leader's node, behind which the heartbeats wait.
    #[prost(message, tag = "29")]
    HeartbeatDelayed(()),
    /// Precedes a `RecoveryRequest` or `RecoveryResponse` of a replica that has one.
    #[prost(message, tag = "30")]
    Resumption(Resumption),
    /// From a voter that is about to exit.
    #[prost(message, tag = "31")]
    TicketRequest(()),
    /// Answers a `TicketRequest`. It is 0 if the sender is not intact, or is about to exit too.
    #[prost(fixed64, tag = "32")]
    Ticket(u64),
    /// Replaces the `RecoveryRequest` to the holder of a ticket.
    #[prost(message, tag = "33")]
    Redemption(Redemption),
    /// Precedes the requests of a survey that lacks a voter. The receiver moves to the message's term, despite its lease.
    #[prost(message, tag = "34")]
    SurveyFence(()),
    /// From the leader, to a follower that has asked for it: delete the damaged replica.
    #[prost(message, tag = "40")]
    RebuildOrder(()),
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Redemption {
    /// As in a `RecoveryRequest`.
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    #[prost(fixed64, tag = "2")]
    pub ticket: u64,
    /// The sender's [`RecoveryResponse::recovery_id`].
    #[prost(fixed64, tag = "3")]
    pub recovery_id: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Append {
    /// The entry that precedes `entries`.
    #[prost(message, required, tag = "1")]
    pub previous: LogPosition,
    #[prost(uint64, tag = "2")]
    pub commit_index: u64,
    #[prost(message, repeated, tag = "3")]
    pub entries: Vec<LogEntry>,
    /// The receiver is log-only, and `entries` lack their data. They are committed, and on every full replica.
    #[prost(bool, tag = "4")]
    pub is_omitted: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct LogEntry {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// The state machine's data. Empty in a leader's first entry and in an entry with `control`.
    #[prost(bytes = "bytes", tag = "2")]
    pub data: Bytes,
    #[prost(message, optional, boxed, tag = "3")]
    pub control: Option<Box<Control>>,
}

/// The content of an entry that changes the configuration.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Control {
    /// Not 0 if the entry also proposes an epoch for the generation of its term.
    #[prost(fixed64, tag = "1")]
    pub epoch: u64,
    #[prost(message, required, tag = "2")]
    pub configuration: Configuration,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct AppendResponse {
    /// The last durable index that matches the leader's log, or the rejected `previous` index.
    #[prost(uint64, tag = "1")]
    pub index: u64,
    /// In a rejection, the last entry that may match.
    #[prost(message, optional, tag = "2")]
    pub rejection_hint: Option<LogPosition>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Heartbeat {
    #[prost(uint64, tag = "1")]
    pub commit_index: u64,
    /// Every replica has the log up to this index.
    #[prost(uint64, tag = "2")]
    pub replicated_index: u64,
    /// Identifies the read index that this heartbeat confirms, if any.
    #[prost(bytes = "bytes", tag = "3")]
    pub read_context: Bytes,
    /// The message's term minus that of the entry at `commit_index`. `None` if that is compacted, and from earlier releases.
    #[prost(uint64, optional, tag = "4")]
    pub commit_term_distance: Option<u64>,
    /// The current voters on fit nodes are no quorum, so no replica is withdrawn.
    #[prost(bool, tag = "5")]
    pub lacks_fit_quorum: bool,
    /// The IDs of the followers that the leader finds unresponsive.
    #[prost(uint32, repeated, tag = "6")]
    pub unresponsive_nodes: Vec<u32>,
    #[prost(enumeration = "QuorumSpace", tag = "7")]
    pub quorum_space: i32,
}

/// The disk space of the best quorum of current voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub(crate) enum QuorumSpace {
    /// No such quorum commits entries, or the leader is of an earlier release.
    NoQuorum = 0,
    /// Each quorum includes a node that lacks space.
    Low = 1,
    Sufficient = 2,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct HeartbeatResponse {
    #[prost(bytes = "bytes", tag = "1")]
    pub read_context: Bytes,
    /// The follower is current, is neither shutting down nor withdrawn, and its disk keeps up.
    #[prost(bool, tag = "2")]
    pub can_lead: bool,
    #[prost(bool, tag = "3")]
    pub needs_commit_notification: bool,
    /// Its disk is full, and it drops appends and snapshots.
    #[prost(bool, tag = "4")]
    pub is_suspended: bool,
    /// Some voter on its node is catching up, or this one is damaged or degraded, so it leads only if it must.
    #[prost(bool, tag = "5")]
    pub is_node_catching_up: bool,
    /// Its state is damaged, and it waits for a `RebuildOrder`.
    #[prost(bool, tag = "12")]
    pub needs_rebuild: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct VoteRequest {
    #[prost(message, required, tag = "1")]
    pub last_position: LogPosition,
    #[prost(bool, tag = "2")]
    pub is_pre_vote: bool,
    /// The previous leader gave up its lease.
    #[prost(bool, tag = "3")]
    pub is_transfer: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct VoteResponse {
    #[prost(bool, tag = "1")]
    pub is_granted: bool,
    #[prost(bool, tag = "2")]
    pub is_pre_vote: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct ReadIndexResponse {
    #[prost(fixed64, tag = "1")]
    pub batch_id: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct RecoveryResponse {
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    #[prost(enumeration = "ReplicaCondition", tag = "2")]
    pub condition: i32,
    /// The end of the responder's durable log.
    #[prost(message, required, tag = "3")]
    pub last_position: LogPosition,
    /// The position that the responder's own recovery must still reach, once it knows it.
    #[prost(message, optional, tag = "4")]
    pub target: Option<LogPosition>,
    #[prost(message, required, tag = "5")]
    pub committed_configuration: Configuration,
    /// The configuration with which the responder would campaign.
    #[prost(message, required, tag = "6")]
    pub active_configuration: Configuration,
    /// Random, and the same from the start of the responder's first survey until it has a leader or a fence.
    #[prost(fixed64, optional, tag = "7")]
    pub recovery_id: Option<u64>,
    /// The requester's incarnation that the responder has stored. `None` from earlier releases.
    #[prost(fixed64, optional, tag = "8")]
    pub requester_incarnation: Option<u64>,
    /// Whether it answers a [`Redemption`] of a ticket that the responder has held, and that no other recovery has used.
    #[prost(bool, tag = "9")]
    pub is_ticket_valid: bool,
    /// The entry after which the responder's log starts, if it is log-only.
    #[prost(message, optional, tag = "10")]
    pub log_only_base: Option<LogPosition>,
    /// For how long a copy of the responder's disk may still use its proof of a shutdown, whose holders are silent.
    #[prost(uint32, tag = "11")]
    pub proof_validity_ms: u32,
}

/// An operator has ended the sender's survey, which had a report of the receiver.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct ForcedRecovery {
    /// From that report.
    #[prost(fixed64, tag = "1")]
    pub recovery_id: u64,
    #[prost(message, required, tag = "2")]
    pub target: LogPosition,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct SnapshotOffer {
    /// Increases within a term.
    #[prost(uint64, tag = "1")]
    pub snapshot_id: u64,
    /// An entry that the follower has committed and the leader's log lacks.
    #[prost(message, optional, tag = "2")]
    pub lost_position: Option<LogPosition>,
    /// The leader's log continues any checkpoint from this index on, so the follower may get one from another replica.
    #[prost(uint64, optional, tag = "3")]
    pub min_index: Option<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct SnapshotRequest {
    #[prost(uint64, tag = "1")]
    pub snapshot_id: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub start_key: Bytes,
    /// How much of the first value the receiver has. A build that takes only whole values neither sets nor returns it.
    #[prost(uint64, optional, tag = "3")]
    pub value_offset: Option<u64>,
    /// The sender's files that the receiver has from an earlier transfer, in ascending order.
    #[prost(fixed64, repeated, tag = "4")]
    pub known_file_ids: Vec<u64>,
    /// Another such file, of which it has only the start.
    #[prost(message, optional, tag = "5")]
    pub partial_file: Option<PartialFile>,
    /// In a request to another follower: [`SnapshotOffer::min_index`].
    #[prost(uint64, optional, tag = "6")]
    pub min_index: Option<u64>,
    /// To the leader: another replica is sending the checkpoint with this index. The request gets no chunk.
    #[prost(uint64, optional, tag = "7")]
    pub supplied_index: Option<u64>,
    /// The chunks after the requested one that the sender may send before their requests.
    #[prost(uint32, tag = "8")]
    pub read_ahead_count: u32,
    /// Whether the receiver is log-only, and needs no keys.
    #[prost(bool, tag = "15")]
    pub is_log_only: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct SnapshotChunk {
    #[prost(message, required, tag = "1")]
    pub request: SnapshotRequest,
    #[prost(message, required, tag = "2")]
    pub checkpoint: Checkpoint,
    #[prost(message, required, tag = "3")]
    pub page: StatePage,
    #[prost(message, required, tag = "4")]
    pub configuration: Configuration,
    /// The page has one pair, whose value continues in the next chunk.
    #[prost(bool, tag = "5")]
    pub is_value_incomplete: bool,
    /// Random, and the same in all chunks from one snapshot of the sender's store. It is 0 from earlier releases.
    #[prost(fixed64, tag = "6")]
    pub view_id: u64,
}

impl Body {
    /// Whether it can end the receiver's recovery, elect the receiver, or change its shard's members.
    pub fn affects_voters(&self) -> bool {
        match self {
            Self::Append(append) => append.entries.iter().any(|entry| entry.control.is_some()),
            Self::VoteResponse(response) => response.is_granted && !response.is_pre_vote,
            Self::RecoveryResponse(_) | Self::SnapshotChunk(_) => true,
            _ => false,
        }
    }

    /// Checks what raft-rs and the store would otherwise assert, as far as it does not depend on the receiver.
    pub fn validate(&self, term: u64) -> Result<(), &'static str> {
        let is_valid_position = |position: LogPosition| {
            position.term <= term && position.index <= MAX_NUMBER && (position.term == 0) == (position.index == 0)
        };
        let require = |condition, reason| if condition { Ok(()) } else { Err(reason) };
        require(term <= MAX_NUMBER, "term is too large")?;
        // raft-rs takes term 0 for a local message.
        require(term > 0 || self.ignores_term(), "term is 0")?;
        let require_valid =
            |configuration: &Configuration| require(configuration.is_valid(), "a configuration is not valid");
        match self {
            Self::Append(Append { previous, entries, .. }) => {
                let terms = [previous.term.max(1)].into_iter().chain(entries.iter().map(|entry| entry.term));
                require(is_valid_position(*previous), "previous is not a valid position")?;
                let mut controls = entries.iter().filter_map(|entry| entry.control.as_ref());
                controls.try_for_each(|control| require_valid(&control.configuration))?;
                require(terms.chain([term]).is_sorted(), "the terms of the entries are out of order")
            }
            Self::CommitNotification(position)
            | Self::AlreadyCommitted(position)
            | Self::ForcedRecovery(ForcedRecovery { target: position, .. })
            | Self::VoteRequest(VoteRequest { last_position: position, .. }) => {
                require(is_valid_position(*position), "the log position is not valid")
            }
            Self::RecoveryResponse(response) => {
                require(is_valid_position(response.last_position), "the log position is not valid")?;
                require_valid(&response.committed_configuration)?;
                require_valid(&response.active_configuration)
            }
            Self::SnapshotChunk(chunk) => {
                require_valid(&chunk.configuration)?;
                require(is_valid_position(chunk.checkpoint.position), "the checkpoint position is not valid")?;
                require(chunk.page.has_valid_keys(), "a key is too long")
            }
            Self::Resumption(Resumption { fence_term, .. }) => {
                require((2..=term).contains(fence_term), "fence_term is not valid")
            }
            Self::SnapshotRequest(request) => {
                require(request.start_key.len() <= StateWriter::MAX_KEY_BYTES, "start_key is too long")
            }
            _ => Ok(()),
        }
    }

    /// Whether the message means the same in any term. Its sender may be empty, and so still at term 0.
    fn ignores_term(&self) -> bool {
        matches!(
            self,
            Self::RecoveryRequest(_)
                | Self::Redemption(_)
                | Self::TicketRequest(())
                | Self::Ticket(_)
                | Self::RecoveryResponse(_)
                | Self::ConfigurationRequest(())
                | Self::CommittedConfiguration(_)
                | Self::ChildOpened(())
                | Self::Vacancy(_)
                | Self::Conflict(_)
        )
    }
}

impl StatePage {
    /// Whether the store accepts every key.
    pub fn has_valid_keys(&self) -> bool {
        self.pairs.iter().all(|pair| pair.key.len() <= StateWriter::MAX_KEY_BYTES)
    }
}

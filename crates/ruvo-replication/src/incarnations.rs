//! Fences a disk that returns after its node has run on another one. It looks current, but lacks what the other one has
//! acknowledged.
//!
//! **Invariant.** A replica ends its survey only under an *incarnation* that no other disk has, and that every node whose
//! answer it counts has stored. Those nodes ignore the messages with a lower one, and pass it on to each later voter.
//!
//! 1. A node gives up its claim whenever all of its replicas must recover. It keeps the number, so that its peers
//!    still recognize a replaced disk. A disk that starts as lost has 0, which passes the fence, since it has no vote.
//! 2. Once a survey could end, the node *claims* a number above every one that it has seen, and asks again. So a start
//!    that never joins fences nothing.
//! 3. Any other process of that node is a *contender*. It stops if the holder of the claim answers a notice about it.
//!    If the holder is silent instead, a fenced contender counts its disk as lost, and takes 0.
//! 4. A disk that an earlier release has written claims a number once all of its replicas have caught up with their leaders.

use std::collections::{BTreeMap, BTreeSet};

use prost::{Enumeration, Message};
use rand::{Rng, RngExt};
use ruvo_protocol::NodeId;
use ruvo_storage::{DiskCondition, StorageError, Store, WalPosition};

use crate::witness::{WalProgress, Witness, WitnessedRecord};

/// Release 0.2.0 stored a copy of the node's last claim here, for the case of a downgrade.
const CLAIM_KEY: &[u8] = b"incarnation";
/// The incarnation of a disk that has voted in a release without incarnations.
const FIRST_INCARNATION: u64 = 1;
/// The random part of a claim is below this, so two disks that claim at once get different numbers.
const CLAIM_RANGE: u64 = 1 << 20;
/// A wrong clock leaves room for later claims above this.
const MAX_CLOCK_INCARNATION: u64 = 1 << 62;
/// A process that sends nothing for this long does not run.
const SILENCE_TICKS: u32 = 30;
/// A contender gets notices for this long after its last message. One whose disk stalls may send no further one.
const CONTENTION_TICKS: u32 = 2 * SILENCE_TICKS;

/// What the WAL stores. Unlike the store, it accepts a write on a full disk and during a long checkpoint.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct IncarnationTable {
    #[prost(message, required, tag = "1")]
    pub own: Incarnation,
    /// The highest number of each node that has sent a message.
    #[prost(btree_map = "uint32, fixed64", tag = "2")]
    peers: BTreeMap<u32, u64>,
    /// Whether an earlier release has written the disk since its last claim.
    #[prost(bool, tag = "3")]
    is_inherited: bool,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Incarnation {
    #[prost(fixed64, tag = "1")]
    pub number: u64,
    /// Whether replicas may vote under `number`.
    #[prost(bool, tag = "2")]
    pub is_claimed: bool,
}

/// Part of each message between nodes.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct IncarnationHeader {
    #[prost(message, required, tag = "1")]
    incarnation: Incarnation,
    /// Random for each start.
    #[prost(fixed32, tag = "2")]
    process_id: u32,
    /// The sender has had a notice about this other process of its node, so both have run at once.
    #[prost(fixed32, optional, tag = "3")]
    contender_id: Option<u32>,
    #[prost(message, optional, tag = "4")]
    pub notice: Option<ContentionNotice>,
    /// The numbers of the other members of each shard for which the message can make the receiver a voter or the leader.
    #[prost(btree_map = "uint32, fixed64", tag = "5")]
    member_numbers: BTreeMap<u32, u64>,
    #[prost(message, optional, tag = "6")]
    progress: Option<WalProgress>,
    /// A record of the receiver's node that its last message lacked.
    #[prost(message, optional, tag = "7")]
    pub lacking_record: Option<WitnessedRecord>,
}

/// A process of the receiver's node has sent messages without holding that node's claim.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct ContentionNotice {
    /// The number of the claim.
    #[prost(fixed64, tag = "1")]
    number: u64,
    #[prost(fixed32, tag = "2")]
    contender_id: u32,
    #[prost(enumeration = "HolderState", tag = "3")]
    holder_state: i32,
}

/// What a node knows of the process that holds a peer's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub(crate) enum HolderState {
    Unknown = 0,
    /// It has named the contender. Its mere messages prove nothing: they may be late ones of a process that has ended.
    Running = 1,
    Silent = 2,
}

/// What a process does about a [`ContentionNotice`].
pub(crate) enum NoticeAction {
    Stop,
    /// Its disk counts as lost.
    Recover,
}

/// The recent messages of a peer's contenders. Ticks omit the time in which this node was paused.
#[derive(Default)]
struct Contention {
    /// That of the last message.
    contender_id: u32,
    is_fenced: bool,
    elapsed_ticks: u32,
    /// The ticks since that message.
    contender_idle_ticks: u32,
    /// The ticks since the holder's last message, at most `elapsed_ticks`.
    holder_idle_ticks: u32,
    /// The `contender_id` in the holder's last message.
    answered_id: Option<u32>,
}

pub(crate) struct Incarnations {
    table: IncarnationTable,
    /// Whether the next append includes `table`.
    is_dirty: bool,
    durable_table: IncarnationTable,
    durable_record: WalPosition,
    /// Has a claim only once that is durable.
    header: IncarnationHeader,
    /// The highest number that a peer has reported for this node.
    highest_reported_number: u64,
    /// Whether the peers' numbers are not passed on, and will be forgotten.
    is_provisional: bool,
    contentions: BTreeMap<NodeId, Contention>,
    /// The nodes that have reported a contender of this process since the last tick.
    notifying_nodes: BTreeSet<NodeId>,
    /// The peers' numbers when the disk was opened.
    opened_peers: BTreeMap<u32, u64>,
    /// Whether the node is known to have run with another disk, or with a later state of this one.
    is_disk_outdated: bool,
    /// The last incarnation of which a peer has had a record that this disk lacks.
    disproved_number: Option<u64>,
    witness: Witness,
}

impl IncarnationTable {
    /// Adapts the table to a disk that an earlier release has written since. That release neither claims nor sees claims.
    pub fn adapt_to_earlier_release(&mut self, has_voted: bool, store: &dyn Store) -> Result<(), StorageError> {
        let number = self.own.number.max(read_copied_number(store)?);
        let number = if has_voted { number } else { 0 };
        *self = Self { own: Incarnation { number, is_claimed: has_voted }, peers: BTreeMap::new(), is_inherited: true };
        Ok(())
    }

    /// Gives up the claim unless the disk is current, and its number too if the disk has lost writes.
    pub fn apply_disk_condition(&mut self, condition: DiskCondition) {
        self.own.is_claimed &= condition == DiskCondition::Current;
        if condition.is_data_lost() {
            self.own.number = 0;
        }
    }
}

impl IncarnationHeader {
    /// Lists the number of `sender`, and those that it passes on.
    pub fn list_numbers(&self, sender: NodeId) -> impl Iterator<Item = (NodeId, u64)> {
        let members = self.member_numbers.iter().map(|(&member, &number)| (NodeId(member), number));
        members.chain([(sender, self.incarnation.number)])
    }
}

impl Contention {
    fn find_holder_state(&self) -> HolderState {
        if self.holder_idle_ticks >= SILENCE_TICKS {
            HolderState::Silent
        } else if self.answered_id == Some(self.contender_id) {
            HolderState::Running
        } else {
            HolderState::Unknown
        }
    }
}

impl Incarnations {
    /// `table` is durable in `record`, the first one since the disk was opened in `condition`.
    pub fn new(table: IncarnationTable, record: WalPosition, condition: DiskCondition, process_id: u32) -> Self {
        let progress = Some(WalProgress::new(record));
        Self {
            header: IncarnationHeader { incarnation: table.own, process_id, progress, ..Default::default() },
            opened_peers: table.peers.clone(),
            is_disk_outdated: condition == DiskCondition::Behind,
            disproved_number: None,
            witness: Witness::default(),
            durable_table: table.clone(),
            table,
            is_dirty: false,
            durable_record: record,
            highest_reported_number: 0,
            is_provisional: false,
            contentions: BTreeMap::new(),
            notifying_nodes: BTreeSet::new(),
        }
    }

    /// Returns the number of this node's claim, once its messages have it.
    pub fn find_claim(&self) -> Option<u64> {
        self.header.incarnation.is_claimed.then_some(self.header.incarnation.number)
    }

    /// Whether every replica must be recovering.
    pub fn needs_claim(&self) -> bool {
        !self.table.own.is_claimed
    }

    /// Starts to store a claim, unless the node has one. The clock exceeds the numbers that only unasked nodes have.
    pub fn start_claim(&mut self, wall_time_ms: u64, random: &mut impl Rng) {
        if self.needs_claim() {
            self.start_new_claim(wall_time_ms, random);
        }
    }

    /// Whether the disk votes under a number from before an earlier release. Another disk may have it, or a higher one.
    pub fn has_inherited_number(&self) -> bool {
        self.table.own.is_claimed && (self.table.is_inherited || self.table.own.number == FIRST_INCARNATION)
    }

    /// Like [`Self::start_claim`], but replaces a present claim.
    pub fn start_new_claim(&mut self, wall_time_ms: u64, random: &mut impl Rng) {
        let clock_number = wall_time_ms.saturating_mul(CLAIM_RANGE).min(MAX_CLOCK_INCARNATION);
        let base = clock_number.max(self.table.own.number).max(self.highest_reported_number);
        let number = base.saturating_add(random.random_range(1..CLAIM_RANGE));
        (self.table.own, self.is_dirty) = (Incarnation { number, is_claimed: true }, true);
        self.table.is_inherited = false;
    }

    /// Starts to replace the claim `number` with the next one, which still fences no disk that has claimed since.
    pub fn renew_claim(&mut self, number: u64) {
        if self.table.own == (Incarnation { number, is_claimed: true }) {
            (self.table.own.number, self.is_dirty) = (number.saturating_add(1), true);
        }
    }

    /// Gives up the claim. With `keeps_number`, the peers still fence this disk if another one has claimed since.
    pub fn abandon_claim(&mut self, keeps_number: bool) {
        self.record_reported_number(self.table.own.number);
        let own =
            Incarnation { number: if keeps_number { self.header.incarnation.number } else { 0 }, is_claimed: false };
        (self.table.own, self.header.incarnation, self.is_dirty) = (own, own, true);
    }

    /// Records the `number` that a peer has for this node.
    pub fn record_reported_number(&mut self, number: u64) {
        self.highest_reported_number = self.highest_reported_number.max(number);
    }

    /// Returns the highest number of `node`, or 0.
    pub fn get_peer_number(&self, node: NodeId) -> u64 {
        self.table.peers.get(&node.0).copied().unwrap_or(0)
    }

    /// Whether the disk is outdated, and had an earlier number of `node` than `claim` when it was opened.
    pub fn has_missed_claim(&self, node: NodeId, claim: u64) -> bool {
        self.is_disk_outdated && self.opened_peers.get(&node.0).is_some_and(|&number| number < claim)
    }

    /// Stores `number` for `node` if it is higher than the stored one, and returns whether it is.
    pub fn raise_peer_number(&mut self, node: NodeId, number: u64) -> bool {
        let is_higher = number > self.get_peer_number(node);
        if is_higher {
            self.table.peers.insert(node.0, number);
            self.contentions.remove(&node);
            self.is_dirty = true;
        }
        is_higher
    }

    pub fn set_provisional(&mut self, is_provisional: bool) {
        if std::mem::replace(&mut self.is_provisional, is_provisional) && !is_provisional {
            self.is_dirty |= !std::mem::take(&mut self.table.peers).is_empty();
            self.contentions.clear();
        }
    }

    pub fn is_peer_number_durable(&self, node: NodeId) -> bool {
        self.table.peers.get(&node.0) == self.durable_table.peers.get(&node.0)
    }

    /// Returns the table if the append that starts now must include it.
    pub fn take_dirty_table(&mut self) -> Option<IncarnationTable> {
        std::mem::take(&mut self.is_dirty).then(|| self.table.clone())
    }

    /// Handles the append of `record`, which has `table`. Returns whether that completes a claim.
    pub fn finish_append(&mut self, table: Option<IncarnationTable>, record: WalPosition) -> bool {
        self.header.progress.iter_mut().for_each(|progress| progress.record_append(record));
        let Some(table) = table else {
            // A copy in each segment lets the earlier ones be released.
            self.is_dirty |= record.segment > self.durable_record.segment;
            return false;
        };
        (self.durable_table, self.durable_record) = (table, record);
        let own = self.table.own;
        self.durable_table.own == own && std::mem::replace(&mut self.header.incarnation, own) != own
    }

    /// The WAL record that a restart needs.
    pub fn durable_record(&self) -> WalPosition {
        self.durable_record
    }

    /// Returns the nodes that must get a notice, or the answer to one.
    pub fn tick(&mut self) -> impl Iterator<Item = NodeId> {
        self.contentions.retain(|_, contention| {
            contention.elapsed_ticks = contention.elapsed_ticks.saturating_add(1);
            contention.holder_idle_ticks = contention.holder_idle_ticks.saturating_add(1);
            contention.contender_idle_ticks += 1;
            contention.contender_idle_ticks < CONTENTION_TICKS
        });
        let fenced_nodes = self.contentions.iter().filter(|(_, it)| it.is_fenced).map(|(&node, _)| node);
        fenced_nodes.chain(std::mem::take(&mut self.notifying_nodes))
    }

    /// Returns the header of a message to `node`, with the numbers of `members`.
    pub fn build_header(&self, node: NodeId, members: impl Iterator<Item = NodeId>) -> IncarnationHeader {
        // A contender that passes the fence is normally about to claim, even if its predecessor still runs.
        let contention = self.contentions.get(&node).filter(|it| it.is_fenced || it.elapsed_ticks >= SILENCE_TICKS);
        let notice = contention.map(|contention| ContentionNotice {
            number: self.get_peer_number(node),
            contender_id: contention.contender_id,
            holder_state: contention.find_holder_state().into(),
        });
        let members = members.filter(|_| !self.is_provisional);
        let member_numbers = members.filter_map(|member| Some((member.0, *self.table.peers.get(&member.0)?))).collect();
        IncarnationHeader {
            notice,
            member_numbers,
            lacking_record: self.witness.find_lacking_record(node),
            ..self.header
        }
    }

    /// Records the `header` of a message from `node`, whose number is stored if it is the highest. Returns whether that
    /// message passes the fence.
    pub fn check_header(&mut self, node: NodeId, header: &IncarnationHeader) -> bool {
        let &IncarnationHeader { incarnation, process_id, contender_id, progress, .. } = header;
        if let Some(progress) = progress {
            self.witness.record_progress(node, incarnation.number, incarnation.is_claimed, process_id, progress);
        }
        let highest_number = self.get_peer_number(node);
        if incarnation.number == highest_number && (incarnation.is_claimed || highest_number == 0) {
            if let Some(contention) = self.contentions.get_mut(&node) {
                (contention.holder_idle_ticks, contention.answered_id) = (0, contender_id);
            }
            return true;
        }
        let contention = self.contentions.entry(node).or_default();
        (contention.contender_id, contention.contender_idle_ticks) = (process_id, 0);
        contention.is_fenced = is_fenced(incarnation.number, highest_number);
        !contention.is_fenced
    }

    /// Returns whether a peer's `record` is the first proof that the disk lacks confirmed writes of its incarnation.
    pub fn handle_lacking_record(&mut self, record: WitnessedRecord) -> bool {
        let IncarnationHeader { process_id, progress, .. } = self.header;
        let is_proof = record.number == self.table.own.number
            && progress.is_some_and(|progress| progress.lacks_record(process_id, record));
        self.is_disk_outdated |= is_proof;
        is_proof && self.disproved_number.replace(record.number) != Some(record.number)
    }

    /// Returns what this process must do about the `notice` of `node`.
    pub fn handle_notice(&mut self, node: NodeId, notice: ContentionNotice) -> Option<NoticeAction> {
        self.record_reported_number(notice.number);
        let (own, contender_id) = (self.table.own, notice.contender_id);
        if contender_id != self.header.process_id {
            if own.is_claimed && own.number == notice.number {
                self.header.contender_id = Some(contender_id);
                self.notifying_nodes.insert(node);
            }
            return None;
        }
        self.is_disk_outdated |= is_fenced(own.number, notice.number);
        match notice.holder_state() {
            // The notice precedes this process's own claim.
            _ if own.is_claimed && own.number >= notice.number => None,
            HolderState::Running => Some(NoticeAction::Stop),
            HolderState::Silent if is_fenced(own.number, notice.number) => Some(NoticeAction::Recover),
            HolderState::Silent | HolderState::Unknown => None,
        }
    }
}

/// Returns the number in the store's copy of the claim, or [`FIRST_INCARNATION`] without one.
fn read_copied_number(store: &dyn Store) -> Result<u64, StorageError> {
    let copy = store.get(CLAIM_KEY)?.map(Incarnation::decode).transpose();
    let copy = copy.map_err(|error| StorageError::corrupt(format!("the stored claim cannot be decoded: {error}")))?;
    Ok(copy.map_or(FIRST_INCARNATION, |claim| claim.number))
}

/// Whether a node that has stored `highest_number` ignores the messages with `number`.
fn is_fenced(number: u64, highest_number: u64) -> bool {
    (FIRST_INCARNATION..highest_number).contains(&number)
}

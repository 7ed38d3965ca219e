//! The sender's side of a snapshot: the leader offers one, and answers each request with a chunk from a store snapshot.
//!
//! Each replica has other files. So a follower also answers a receiver that has some of its files from an earlier term.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use ruvo_protocol::NodeId;
use ruvo_storage::{JobQueue, StorageError, StoreView};

use super::Replica;
use super::damage::catch_damage;
use crate::context::Context;
use crate::event::ReplicaCompletion;
use crate::message::{Body, SnapshotChunk, SnapshotOffer, SnapshotRequest};
use crate::position::extract_generation;
use crate::record::ReplicaRecord;
use crate::state_pages::KnownFiles;
use crate::{LogPosition, MAX_ENTRY_BYTES};

/// A store snapshot retains replaced files, so it is dropped after this long without a request.
pub(super) const IDLE_TIMEOUT_TICKS: u32 = 100;
/// Replaces that timeout while the follower answers heartbeats. It requests nothing while its store writes a chunk.
const STALL_TIMEOUT_TICKS: u32 = 3_000;
/// The time before a repeated request is answered again. It is twice the last chunk's time, and doubles with each
/// answer: on a slow link the chunk is still on its way, and each copy would delay the next one.
const RESEND_DELAY_TICKS: RangeInclusive<u32> = 5..=600;
/// A value above [`MAX_ENTRY_BYTES`] exceeds a peer message, and is sent in parts of this size.
const VALUE_PART_BYTES: usize = 1 << 20;

/// The most chunks that follow the requested one without their requests.
pub(super) const MAX_READ_AHEAD_COUNT: u32 = 3;

/// The snapshots that a follower sends, by receiver, each with its term.
pub(super) type SuppliedSnapshots = BTreeMap<NodeId, (u64, OutgoingSnapshot)>;

#[derive(Default)]
pub(super) struct OutgoingSnapshot {
    offer: SnapshotOffer,
    /// The transfer is over when the follower's match index exceeds this.
    initial_matched_index: u64,
    /// With its ID. It is taken at the first request, since the follower may be busy with other shards until then.
    view: Option<(Arc<dyn StoreView>, u64)>,
    /// The index of the checkpoint in `view`, once a chunk has been read.
    index: Option<u64>,
    idle_ticks: u32,
    is_read_running: bool,
    /// The last chunk, if its value is sent in parts. Each part would otherwise read the whole value.
    oversized_chunk: Option<SnapshotChunk>,
    last_request: Option<AnsweredRequest>,
    /// The start of each chunk from the requested one on that is being read or was sent.
    sent_keys: VecDeque<Bytes>,
    /// The start of the chunk after those, if that may be sent ahead.
    next_key: Option<Bytes>,
}

struct AnsweredRequest {
    request: SnapshotRequest,
    /// The time since its first answer.
    age_ticks: u32,
    /// The age from which it is answered again.
    resend_age_ticks: u32,
}

impl OutgoingSnapshot {
    /// Returns whether it has had no request for more than `timeout_ticks`.
    fn tick(&mut self, timeout_ticks: u32) -> bool {
        self.idle_ticks += 1;
        self.last_request.iter_mut().for_each(|last| last.age_ticks += 1);
        self.idle_ticks > timeout_ticks
    }

    /// Returns whether `request` gets an answer now.
    fn admit_request(&mut self, request: &SnapshotRequest) -> bool {
        let limit_delay = |ticks: u32| ticks.clamp(*RESEND_DELAY_TICKS.start(), *RESEND_DELAY_TICKS.end());
        match &mut self.last_request {
            Some(last) if last.request == *request && last.age_ticks < last.resend_age_ticks => return false,
            Some(last) if last.request == *request => {
                last.resend_age_ticks = last.age_ticks + limit_delay(last.age_ticks)
            }
            last => {
                let resend_age_ticks = limit_delay(last.as_ref().map_or(0, |last| 2 * last.age_ticks));
                *last = Some(AnsweredRequest { request: request.clone(), age_ticks: 0, resend_age_ticks });
            }
        }
        true
    }

    /// Returns the request for the next chunk that may be sent ahead.
    fn take_read_ahead(&mut self) -> Option<SnapshotRequest> {
        let request = &self.last_request.as_ref()?.request;
        let has_window = self.sent_keys.len() <= request.read_ahead_count.min(MAX_READ_AHEAD_COUNT) as usize;
        let start_key = self.next_key.take_if(|_| has_window && !self.is_read_running)?;
        self.sent_keys.push_back(start_key.clone());
        Some(SnapshotRequest { start_key, value_offset: request.value_offset.map(|_| 0), ..request.clone() })
    }

    /// Returns `chunk`, or the requested part of its only value if that exceeds a peer message.
    fn select_value_part(&mut self, mut chunk: SnapshotChunk) -> SnapshotChunk {
        let is_oversized = matches!(&chunk.page.pairs[..], [pair] if pair.value.len() > MAX_ENTRY_BYTES);
        let Some(value_offset) = chunk.request.value_offset.filter(|_| is_oversized) else { return chunk };
        self.oversized_chunk = Some(chunk.clone());
        let value = &mut chunk.page.pairs[0].value;
        let remainder = value.slice(value.len().min(value_offset as usize)..);
        *value = remainder.slice(..remainder.len().min(VALUE_PART_BYTES));
        SnapshotChunk { is_value_incomplete: remainder.len() > VALUE_PART_BYTES, ..chunk }
    }
}

impl Replica {
    /// Ends finished transfers, and offers a snapshot to each follower that needs entries which were compacted.
    pub(super) fn tick_outgoing_snapshots(&mut self, context: &mut Context) {
        for node in Arc::clone(&self.membership.active).list_members() {
            let (progress, base_index) = (self.raft.get_progress(node), self.log().base().index);
            let (matched_index, needs_compacted_entry) = (progress.matched, progress.next_idx <= base_index);
            let Some(follower) = self.find_follower(node) else { continue };
            let may_be_writing = follower.silent_ticks < IDLE_TIMEOUT_TICKS && !follower.is_suspended;
            let timeout_ticks = if may_be_writing { STALL_TIMEOUT_TICKS } else { IDLE_TIMEOUT_TICKS };
            follower.snapshot.take_if(|it| it.tick(timeout_ticks) || matched_index > it.initial_matched_index);
            if !follower.is_responsive() || follower.is_suspended {
                continue;
            }
            if let Some(offer) = follower.snapshot.as_ref().map(|snapshot| snapshot.offer) {
                self.send_now(node, Body::SnapshotOffer(offer), context);
            } else if needs_compacted_entry {
                self.offer_new_snapshot(node, None, context);
            }
        }
    }

    pub(super) fn tick_supplied_snapshots(&mut self) {
        let current_term = self.raft.term();
        self.supplied_snapshots.retain(|_, (term, it)| *term == current_term && !it.tick(IDLE_TIMEOUT_TICKS));
    }

    /// Handles a follower whose last committed entry, at `position`, is not in this leader's log.
    pub(super) fn handle_unknown_committed_position(
        &mut self,
        node: NodeId,
        position: LogPosition,
        context: &mut Context,
    ) {
        let matched_index = self.raft.get_progress(node).matched;
        let is_compacted = position.index < self.log().base().index;
        // A follower that has matched this log once is consistent with it, so its message is stale.
        if matched_index > 0 && (!is_compacted || position.index < matched_index) {
            return;
        }
        // The terms of one history never decrease.
        let is_missing = !is_compacted || position.term > self.log().base().term;
        if is_missing
            && position.has_leader_entries()
            && extract_generation(position.term) == extract_generation(self.raft.term())
        {
            return self.handle_lost_entries(context);
        }
        let lost_position = (!is_compacted).then_some(position);
        let Some(follower) = self.find_follower(node) else { return };
        let is_offer_sufficient = follower.snapshot.as_ref().is_some_and(|snapshot| match lost_position {
            Some(_) => snapshot.offer.lost_position == lost_position,
            // Another source may have supplied a checkpoint with `min_index`, whose index this leader has not heard.
            None => snapshot.index.or(snapshot.offer.min_index).is_none_or(|index| index > position.index),
        });
        if !is_offer_sufficient {
            self.offer_new_snapshot(node, lost_position, context);
        }
    }

    pub(super) fn handle_snapshot_request(&mut self, node: NodeId, request: SnapshotRequest, context: &mut Context) {
        let term = self.raft.term();
        let has_state = request.is_log_only || !self.is_log_only();
        if let Some(min_index) = request.min_index.filter(|_| request.start_key.is_empty()) {
            self.start_supplied_snapshot(node, request.snapshot_id, min_index, context);
        }
        let Some(snapshot) = self.find_outgoing_snapshot(node, request.snapshot_id).filter(|_| has_state) else {
            return;
        };
        snapshot.idle_ticks = 0;
        if let Some(index) = request.supplied_index {
            snapshot.index = Some(index);
            self.restart_outdated_snapshot(node, index, context);
            return;
        }
        // The first request for a chunk that was sent ahead only acknowledges the earlier ones.
        if let Some(count) = snapshot.sent_keys.iter().position(|key| *key == request.start_key).filter(|&it| it > 0) {
            snapshot.sent_keys.drain(..count);
            snapshot.admit_request(&request);
            return self.read_ahead(node, request.snapshot_id, context);
        }
        if snapshot.is_read_running || !snapshot.admit_request(&request) {
            return;
        }
        (snapshot.sent_keys, snapshot.next_key) = ([request.start_key.clone()].into(), None);
        if let Some(chunk) = snapshot.oversized_chunk.take().filter(|it| it.request.start_key == request.start_key) {
            return self.handle_read_chunk(node, term, SnapshotChunk { request, ..chunk }, context);
        }
        self.read_chunk(node, request, context);
    }

    fn read_ahead(&mut self, node: NodeId, snapshot_id: u64, context: &mut Context) {
        if let Some(request) = self.find_outgoing_snapshot(node, snapshot_id).and_then(|it| it.take_read_ahead()) {
            self.read_chunk(node, request, context);
        }
    }

    fn read_chunk(&mut self, node: NodeId, request: SnapshotRequest, context: &mut Context) {
        let (shard, term, max_bytes) = (self.shard, self.raft.term(), context.options.snapshot_chunk_bytes);
        let Some(snapshot) = self.find_outgoing_snapshot(node, request.snapshot_id) else { return };
        snapshot.is_read_running = true;
        let take_view = || (context.storage.store.snapshot(), context.random.random());
        let (view, view_id) = snapshot.view.get_or_insert_with(take_view).clone();
        self.run_job(JobQueue::StoreRead, context, move |_| {
            let record = ReplicaRecord::read(&*view, shard)?;
            let record = record.ok_or_else(|| StorageError::corrupt(format!("shard {shard} has no replica record")))?;
            // The merges of the other shards must free their inputs during the transfer.
            view.pin_files(&|key| record.region().contains_store_key(key))?;
            let known_files = KnownFiles { ids: &request.known_file_ids, partial_file: request.partial_file };
            let page = match request.is_log_only {
                true => Ok(Default::default()),
                false => record.region().read_page(&*view, &request.start_key, max_bytes, known_files),
            };
            let ReplicaRecord { checkpoint, configuration, .. } = record;
            let chunk = page.map(|page| SnapshotChunk {
                request,
                checkpoint,
                page,
                configuration,
                is_value_incomplete: false,
                view_id,
            });
            catch_damage(checkpoint.state_id, chunk.map(|chunk| ReplicaCompletion::ChunkRead { node, term, chunk }))
        });
    }

    pub(super) fn handle_read_chunk(&mut self, node: NodeId, term: u64, chunk: SnapshotChunk, context: &mut Context) {
        let (is_current_term, index) = (term == self.raft.term(), chunk.checkpoint.position.index);
        let snapshot = self.find_outgoing_snapshot(node, chunk.request.snapshot_id);
        let Some(snapshot) = snapshot.filter(|_| is_current_term) else { return };
        (snapshot.is_read_running, snapshot.index) = (false, Some(index));
        let (snapshot_id, chunk) = (chunk.request.snapshot_id, snapshot.select_value_part(chunk));
        snapshot.next_key = chunk.page.next_key.clone().filter(|_| !chunk.is_value_incomplete);
        if !self.restart_outdated_snapshot(node, index, context) {
            self.send_now(node, Body::SnapshotChunk(Box::new(chunk)), context);
            self.read_ahead(node, snapshot_id, context);
        }
    }

    /// Lets this follower send its checkpoint to `node`, once that has `min_index`.
    fn start_supplied_snapshot(&mut self, node: NodeId, snapshot_id: u64, min_index: u64, context: &mut Context) {
        let term = self.raft.term();
        // With an entry of this term, the state is part of the leader's history.
        let can_supply = self.is_current() && self.applied.position.term == term && !self.is_damaged(context);
        let is_new =
            self.supplied_snapshots.get(&node).is_none_or(|it| (it.0, it.1.offer.snapshot_id) < (term, snapshot_id));
        if self.is_leader() || self.is_log_only() || !can_supply || !is_new {
            return;
        } else if self.checkpoint.position.index < min_index {
            return self.checkpoint_applied_entries(context);
        }
        let offer = SnapshotOffer { snapshot_id, ..SnapshotOffer::default() };
        self.supplied_snapshots.insert(node, (term, OutgoingSnapshot { offer, ..OutgoingSnapshot::default() }));
    }

    /// Offers `node` another snapshot, and returns true, if this leader's log no longer continues the checkpoint with `index`.
    fn restart_outdated_snapshot(&mut self, node: NodeId, index: u64, context: &mut Context) -> bool {
        let is_outdated = index < self.log().base().index;
        let Some(follower) = self.find_follower(node).filter(|_| is_outdated) else { return false };
        follower.snapshot_restart_count += 1;
        let lost_position = follower.snapshot.as_ref().and_then(|snapshot| snapshot.offer.lost_position);
        self.offer_new_snapshot(node, lost_position, context);
        true
    }

    fn offer_new_snapshot(&mut self, node: NodeId, lost_position: Option<LogPosition>, context: &mut Context) {
        if self.is_log_only() && !self.membership.active.is_log_only(node) {
            return;
        }
        let initial_matched_index = self.raft.get_progress(node).matched;
        let min_index = lost_position.is_none().then_some(self.log().base().index);
        let Some(leadership) = &mut self.leadership else { return };
        leadership.last_snapshot_id += 1;
        let offer = SnapshotOffer { snapshot_id: leadership.last_snapshot_id, lost_position, min_index };
        let snapshot = OutgoingSnapshot { offer, initial_matched_index, ..OutgoingSnapshot::default() };
        leadership
            .followers
            .entry(node)
            .and_modify(|follower| (follower.snapshot, follower.is_rebuilding) = (Some(snapshot), true));
        self.send_now(node, Body::SnapshotOffer(offer), context);
    }

    fn find_outgoing_snapshot(&mut self, node: NodeId, snapshot_id: u64) -> Option<&mut OutgoingSnapshot> {
        let snapshot = match &mut self.leadership {
            Some(leadership) => leadership.followers.get_mut(&node)?.snapshot.as_mut()?,
            None => &mut self.supplied_snapshots.get_mut(&node).filter(|(term, _)| *term == self.raft.term())?.1,
        };
        (snapshot.offer.snapshot_id == snapshot_id).then_some(snapshot)
    }
}

//! The follower's side of a snapshot: it requests each chunk, and writes them under a new state ID while it gets the next ones.
//! A transfer that starts again omits the files and the part of a file that have arrived. Only their sender has
//! those files, so it remains the source under another leader, unless it does not answer.
//!
//! The last chunk's batch also replaces the replica record, which switches states atomically. After a crash before
//! that, the new state is garbage; after it, the old one is.

use std::collections::BTreeMap;

use bytes::Bytes;
use ruvo_protocol::NodeId;
use ruvo_storage::JobQueue;

use super::Replica;
use super::snapshot_sender::MAX_READ_AHEAD_COUNT;
use crate::context::{Context, NewReplica};
use crate::event::ReplicaCompletion;
use crate::message::{Body, SnapshotChunk, SnapshotOffer, SnapshotRequest};
use crate::preloading::preload_states;
use crate::record::{Checkpoint, ReplicaRecord};
use crate::state::{StateId, StateRegion};
use crate::state_pages::{FileProgress, KeyValue, KnownFiles, PageWriter, PartialFile, ReceivedFiles};
use crate::{Configuration, LogPosition};

/// How long to wait for a chunk before requesting it again.
const RETRY_TICKS: u32 = 10;
/// The leader replaces another source that leaves a request unanswered for this long. That may first need a checkpoint.
const SOURCE_TIMEOUT_TICKS: u32 = 100;
/// A transfer ends after this long without an offer, which the leader repeats every tick. On a slow link, the offers
/// wait behind the chunks.
const OFFER_TIMEOUT_TICKS: u32 = 300;
/// A tick with a heartbeat counts as this many, since an offer would have arrived with it.
const HEARTBEAT_TICK_WEIGHT: u32 = 10;
/// A transfer that has waited this long for disk space gives way to that of a later checkpoint, which trims may have shrunk.
const MAX_SPACE_WAIT_TICKS: u32 = 300;
/// The chunks of a transfer that are in memory: being written, waiting for that, or requested.
const MAX_BUFFERED_CHUNK_COUNT: usize = 8;
/// One more chunk is sent ahead for this many that arrive in a tick, so live traffic waits behind them for an eighth of a tick.
const CHUNKS_PER_READ_AHEAD: u32 = 8;
/// The files of an interrupted transfer are kept for this long. Leadership returns to the preferred voter well within it.
const MAX_RETAINED_FILE_TICKS: u32 = 1_200;

#[derive(Default)]
pub(super) struct SnapshotReceiver {
    transfer: Option<IncomingSnapshot>,
    /// The term and the ID of the latest offer that was accepted.
    latest_offer: (u64, u64),
    /// Whether a heartbeat has arrived since the last tick.
    pub has_heartbeat: bool,
    /// The files from the source of the last transfer, and from the other one that has sent the most.
    received_files: BTreeMap<NodeId, ReceivedFiles>,
    ticks_without_transfer: u32,
}

struct IncomingSnapshot {
    term: u64,
    offer: SnapshotOffer,
    source: NodeId,
    is_source_leader: bool,
    /// The time for which the source has not answered a request.
    unanswered_ticks: u32,
    /// The ID of the source's view and the index of its checkpoint, once a chunk has arrived.
    view: Option<(u64, u64)>,
    state_id: StateId,
    next_key: Bytes,
    /// The parts so far of the first value from `next_key` on, if that exceeds a peer message.
    partial_value: Vec<u8>,
    file_progress: FileProgress,
    known_file_ids: Vec<u64>,
    partial_file: Option<PartialFile>,
    /// The chunks whose write has not completed.
    unwritten_count: usize,
    /// The chunks that were sent ahead, and that the transfer has yet to reach.
    early_chunks: Vec<SnapshotChunk>,
    /// The chunks since the last tick.
    arrived_count: u32,
    read_ahead_count: u32,
    received_bytes: u64,
    phase: Phase,
    ticks_since_offer: u32,
    /// The consecutive ticks in which the disk lacked the space for the next chunk.
    space_wait_ticks: u32,
}

impl IncomingSnapshot {
    fn new(term: u64, offer: SnapshotOffer, source: NodeId, state_id: StateId, phase: Phase) -> Self {
        Self {
            term,
            offer,
            source,
            is_source_leader: true,
            unanswered_ticks: 0,
            view: None,
            state_id,
            next_key: Bytes::new(),
            partial_value: Vec::new(),
            file_progress: FileProgress::default(),
            known_file_ids: Vec::new(),
            partial_file: None,
            unwritten_count: 0,
            early_chunks: Vec::new(),
            arrived_count: 0,
            read_ahead_count: 0,
            received_bytes: 0,
            phase,
            ticks_since_offer: 0,
            space_wait_ticks: 0,
        }
    }

    fn has_buffer_space(&self) -> bool {
        self.unwritten_count + (MAX_READ_AHEAD_COUNT as usize) < MAX_BUFFERED_CHUNK_COUNT
    }

    fn take_next_chunk(&mut self) -> Option<SnapshotChunk> {
        let index = self.early_chunks.iter().position(|chunk| chunk.request.start_key == self.next_key)?;
        (self.phase != Phase::Installing).then(|| self.early_chunks.remove(index))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Waits for the node's bandwidth budget, for disk space or for a leader, possibly after an earlier request of the chunk.
    Throttled,
    Requested {
        elapsed_ticks: u32,
    },
    /// Waits until fewer chunks are unwritten.
    Writing,
    /// The last batch is being written. The log and the state must not change, and the transfer cannot be cancelled.
    Installing,
}

impl SnapshotReceiver {
    pub fn is_receiving(&self) -> bool {
        self.transfer.is_some()
    }

    /// Restarts the wait for a chunk from `node`, which is arriving or waits behind a message that is.
    pub fn postpone_retry(&mut self, node: NodeId) {
        if let Some(IncomingSnapshot { phase: Phase::Requested { elapsed_ticks }, unanswered_ticks, .. }) =
            self.transfer.as_mut().filter(|transfer| transfer.source == node)
        {
            (*elapsed_ticks, *unanswered_ticks) = (0, 0);
        }
    }

    /// Whether the leader must treat this replica as suspended, and so end the transfer.
    pub fn has_exceeded_space_wait(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.space_wait_ticks > MAX_SPACE_WAIT_TICKS)
    }

    /// Returns the node among `is_candidate` that has sent the most bytes of files, if one has.
    fn find_best_source(&self, is_candidate: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let sources = self.received_files.iter().map(|(&node, files)| (files.count_bytes(), node));
        sources.filter(|&(bytes, node)| bytes > 0 && is_candidate(node)).max().map(|(_, node)| node)
    }

    pub fn is_installing(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.phase == Phase::Installing)
    }
}

impl Replica {
    pub(super) fn handle_snapshot_offer(&mut self, offer: SnapshotOffer, context: &mut Context) {
        let (term, receiver) = (self.raft.term(), &mut self.snapshot_receiver);
        if receiver.is_installing() || (term, offer.snapshot_id) < receiver.latest_offer {
            return;
        }
        if let Some(transfer) =
            receiver.transfer.as_mut().filter(|transfer| (transfer.term, transfer.offer) == (term, offer))
        {
            transfer.ticks_since_offer = 0;
            return;
        }
        if (term, offer.snapshot_id) == receiver.latest_offer {
            // The transfer is over, and the leader has not heard of it.
            return self.report_committed_position(context);
        }
        self.cancel_incoming_snapshot(context);
        self.reads.verify_state();
        // Only a recovery permits the loss of committed entries, and even then a file keeps them.
        let is_replaceable = if self.is_superseded_by(term) {
            self.preserve_state(context)
        } else {
            !offer.lost_position.is_some_and(LogPosition::has_leader_entries)
        };
        if !is_replaceable {
            return;
        }
        if context.budgets.incoming_snapshot_count >= context.options.max_incoming_snapshot_count {
            return;
        }
        let Some(leader) = self.leader() else { return };
        let can_supply = |node| node == leader || (offer.min_index.is_some() && self.is_possible_source(node));
        let source = self.snapshot_receiver.find_best_source(can_supply).unwrap_or(leader);
        self.start_transfer(offer, source, context);
    }

    fn is_possible_source(&self, node: NodeId) -> bool {
        self.has_member(node) && !self.unresponsive_nodes.contains(&node.0)
    }

    fn start_transfer(&mut self, offer: SnapshotOffer, source: NodeId, context: &mut Context) {
        context.budgets.incoming_snapshot_count += 1;
        let (term, is_source_leader) = (self.raft.term(), self.leader() == Some(source));
        let receiver = &mut self.snapshot_receiver;
        receiver.latest_offer = (term, offer.snapshot_id);
        let other_source = receiver.find_best_source(|node| node != source);
        receiver.received_files.retain(|&node, _| node == source || Some(node) == other_source);
        let files = receiver.received_files.entry(source).or_default();
        receiver.transfer = Some(IncomingSnapshot {
            is_source_leader,
            known_file_ids: files.list_complete_ids(),
            partial_file: files.find_partial_file(),
            ..IncomingSnapshot::new(term, offer, source, context.allocate_state_id(), Phase::Throttled)
        });
        self.request_chunk(context);
    }

    /// Replaces a source other than the leader if it has failed. Otherwise the leader learns which entries it must retain.
    fn tick_other_source(&mut self, context: &mut Context) {
        let (Some(leader), Some(transfer)) = (self.leader(), &mut self.snapshot_receiver.transfer) else { return };
        if transfer.is_source_leader || transfer.phase == Phase::Installing || transfer.term != self.raft.term() {
            return;
        }
        transfer.unanswered_ticks += u32::from(matches!(transfer.phase, Phase::Requested { .. }));
        let IncomingSnapshot { offer, source, unanswered_ticks, view, .. } = *transfer;
        if unanswered_ticks > SOURCE_TIMEOUT_TICKS || !self.is_possible_source(source) {
            self.cancel_incoming_snapshot(context);
            self.start_transfer(offer, leader, context);
        } else if let Some((_, index)) = view {
            let (snapshot_id, supplied_index) = (offer.snapshot_id, Some(index));
            let request = SnapshotRequest { snapshot_id, supplied_index, ..SnapshotRequest::default() };
            self.send_now(leader, Body::SnapshotRequest(request), context);
        }
    }

    pub(super) fn tick_snapshot_receiver(&mut self, context: &mut Context) {
        self.tick_other_source(context);
        let has_heartbeat = std::mem::take(&mut self.snapshot_receiver.has_heartbeat);
        let has_space = self.has_snapshot_space(context);
        let receiver = &mut self.snapshot_receiver;
        receiver.ticks_without_transfer =
            if receiver.is_receiving() { 0 } else { receiver.ticks_without_transfer.saturating_add(1) };
        // They take space that no key accounts for.
        if receiver.ticks_without_transfer > MAX_RETAINED_FILE_TICKS || !has_space || self.suspension.is_active {
            let source = receiver.transfer.as_ref().map(|transfer| transfer.source);
            receiver.received_files.retain(|&node, _| Some(node) == source);
        }
        let Some(transfer) = &mut receiver.transfer else { return };
        // The chunks on a long link delay nothing.
        let round_trip = context.peers.estimate_round_trip(transfer.source).unwrap_or_default();
        let share = round_trip.div_duration_f64(context.options.tick_interval) + 1.0 / f64::from(CHUNKS_PER_READ_AHEAD);
        // A round trip may span several ticks, in which nothing arrives.
        if transfer.arrived_count > 0 {
            let count = f64::from(std::mem::take(&mut transfer.arrived_count)) * share;
            transfer.read_ahead_count = (count as u32).min(MAX_READ_AHEAD_COUNT);
        }
        transfer.space_wait_ticks = if has_space { 0 } else { transfer.space_wait_ticks + 1 };
        transfer.ticks_since_offer += if has_heartbeat { HEARTBEAT_TICK_WEIGHT } else { 1 };
        match &mut transfer.phase {
            Phase::Installing => {}
            _ if transfer.term != self.raft.term() || transfer.ticks_since_offer > OFFER_TIMEOUT_TICKS => {
                self.snapshot_receiver.latest_offer = (0, 0);
                self.cancel_incoming_snapshot(context);
            }
            Phase::Requested { elapsed_ticks } if *elapsed_ticks < RETRY_TICKS => *elapsed_ticks += 1,
            Phase::Requested { .. } | Phase::Throttled => self.request_chunk(context),
            Phase::Writing => {}
        }
    }

    pub(super) fn handle_snapshot_chunk(&mut self, from: NodeId, chunk: SnapshotChunk, context: &mut Context) {
        let Some(transfer) = self.snapshot_receiver.transfer.as_mut().filter(|it| it.source == from) else { return };
        // The first chunk that is pushed out is the oldest, which may be a duplicate.
        if transfer.early_chunks.len() > MAX_READ_AHEAD_COUNT as usize {
            transfer.early_chunks.remove(0);
        }
        transfer.early_chunks.push(chunk);
        while let Some(chunk) = self.snapshot_receiver.transfer.as_mut().and_then(IncomingSnapshot::take_next_chunk) {
            self.accept_chunk(from, chunk, context);
        }
    }

    fn accept_chunk(&mut self, from: NodeId, chunk: SnapshotChunk, context: &mut Context) {
        let SnapshotChunk { request, checkpoint, mut page, configuration, is_value_incomplete, view_id } = chunk;
        if !self.apply_splits_before(&configuration) {
            return;
        }
        let committed = self.committed_position();
        let is_covered = checkpoint.position.index <= committed.index || self.log().contains(checkpoint.position);
        let Some(transfer) = self.snapshot_receiver.transfer.as_mut().filter(|transfer| {
            (transfer.term, transfer.offer.snapshot_id) == (self.raft.term(), request.snapshot_id)
                && request.value_offset.unwrap_or(0) == transfer.partial_value.len() as u64
                && transfer.view.is_none_or(|(id, _)| id == view_id)
        }) else {
            return;
        };
        transfer.ticks_since_offer = 0;
        // Installing would discard acknowledged entries, which is only right if they continue a lost history.
        if is_covered && transfer.offer.lost_position != Some(committed) {
            self.raft.commit_if_present(checkpoint.position);
            self.cancel_incoming_snapshot(context);
            return self.report_committed_position(context);
        }
        let known_files = KnownFiles { ids: &transfer.known_file_ids, partial_file: transfer.partial_file };
        if !transfer.file_progress.advance(&page, known_files) {
            return;
        }
        (transfer.view, transfer.unanswered_ticks) = (Some((view_id, checkpoint.position.index)), 0);
        let files = self.snapshot_receiver.received_files.entry(from).or_default();
        files.record_page(&page);

        let page_bytes = page.pairs.iter().map(|pair| pair.key.len() + pair.value.len()).sum::<usize>();
        context.budgets.snapshot_bytes -= page_bytes as i64;
        transfer.received_bytes += page_bytes as u64;
        transfer.arrived_count += 1;
        if let Some(pair) = page.pairs.first_mut().filter(|_| is_value_incomplete || !transfer.partial_value.is_empty())
        {
            transfer.partial_value.extend_from_slice(&pair.value);
            if is_value_incomplete {
                return self.request_chunk(context);
            }
            pair.value = std::mem::take(&mut transfer.partial_value).into();
        }
        let (state_id, writer, is_last) = (transfer.state_id, files.writer.clone(), page.next_key.is_none());
        transfer.phase = if is_last { Phase::Installing } else { Phase::Writing };
        transfer.next_key = page.next_key.map(|key| Bytes::copy_from_slice(&key)).unwrap_or_default();
        if is_last {
            let children = self.claim_skipped_children(&configuration, context);
            let record = self.build_full_record(Checkpoint { state_id, ..checkpoint }, configuration);
            return self.install_state(record, (writer, page.pairs), children, context);
        }
        transfer.unwritten_count += 1;
        if transfer.has_buffer_space() {
            self.request_chunk(context);
        }
        self.run_job(JobQueue::StoreWrite, context, move |storage| {
            writer.commit_pairs(StateRegion::new_full(state_id), page.pairs, &*storage.store)?;
            Ok(ReplicaCompletion::ChunkWritten { state_id })
        });
    }

    /// Starts the shard from nothing, as if a snapshot at `position` had no keys. The other replicas then get it as a
    /// snapshot, so that all have the same range.
    pub(super) fn install_empty_state(&mut self, position: LogPosition, context: &mut Context) {
        self.cancel_incoming_snapshot(context);
        context.budgets.incoming_snapshot_count += 1;
        let (term, state_id) = (self.raft.term(), context.allocate_state_id());
        self.snapshot_receiver.transfer =
            Some(IncomingSnapshot::new(term, SnapshotOffer::default(), self.node_id(), state_id, Phase::Installing));
        let configuration = Configuration::clone(self.newest_committed_configuration());
        let record = self.build_full_record(Checkpoint { state_id, position, ..Checkpoint::default() }, configuration);
        self.install_state(record, Default::default(), Vec::new(), context);
    }

    /// Commits the last `pairs` of a state, with the `record` that makes it current.
    fn install_state(
        &self,
        record: ReplicaRecord,
        (writer, pairs): (PageWriter, Vec<KeyValue>),
        children: Vec<NewReplica>,
        context: &mut Context,
    ) {
        let (shard, loader) = (self.shard, context.state_loader);
        self.run_job(JobQueue::StoreWrite, context, move |storage| {
            let mut batch = writer.build_batch(record.region(), pairs, &*storage.store)?;
            record.write(shard, &mut batch);
            children.iter().for_each(|child| child.record.write(child.shard, &mut batch));
            storage.store.commit(batch)?;
            let states = preload_states(loader, storage, [(shard, &record)])?;
            Ok(ReplicaCompletion::SnapshotInstalled { record, children, states })
        });
    }

    pub(super) fn handle_written_chunk(&mut self, state_id: StateId, context: &mut Context) {
        let Some(transfer) = self.snapshot_receiver.transfer.as_mut().filter(|it| it.state_id == state_id) else {
            return;
        };
        transfer.unwritten_count -= 1;
        if transfer.phase == Phase::Writing && transfer.has_buffer_space() {
            self.request_chunk(context);
        }
    }

    pub(super) fn handle_installed_snapshot(&mut self, record: ReplicaRecord, context: &mut Context) {
        let checkpoint = record.checkpoint;
        tracing::info!(shard = %self.shard, position = ?checkpoint.position, "installed a snapshot");
        (self.snapshot_receiver.transfer, self.snapshot_receiver.received_files) = (None, BTreeMap::new());
        context.fitness.damaged_shards.remove(&self.shard);
        context.budgets.incoming_snapshot_count -= 1;
        context.counters.installed_snapshot_count += 1;
        context.garbage.add_region(self.region());

        self.retain_committed_configuration();
        self.raft.reset_log(checkpoint.position, &self.membership.active, context);
        self.load_state(record, context);
        self.record_new_log(context);
        self.finish_recovery_if_caught_up(context);
        self.report_committed_position(context);
    }

    fn has_snapshot_space(&self, context: &Context) -> bool {
        let received_bytes = self.snapshot_receiver.transfer.as_ref().map_or(0, |transfer| transfer.received_bytes);
        context.disk_reserve.permits_snapshot(received_bytes, self.has_quorum_with_space())
    }

    fn request_chunk(&mut self, context: &mut Context) {
        let leader = self.leader().filter(|_| context.budgets.snapshot_bytes >= 0 && self.has_snapshot_space(context));
        let Some(transfer) = &mut self.snapshot_receiver.transfer else { return };
        transfer.phase = Phase::Throttled;
        if leader.is_some() && transfer.term == self.raft.term() {
            transfer.phase = Phase::Requested { elapsed_ticks: 0 };
            let request = SnapshotRequest {
                is_log_only: self.empty_state.is_some(),
                snapshot_id: transfer.offer.snapshot_id,
                start_key: transfer.next_key.clone(),
                value_offset: Some(transfer.partial_value.len() as u64),
                known_file_ids: transfer.known_file_ids.clone(),
                partial_file: transfer.partial_file,
                min_index: transfer.offer.min_index.filter(|_| !transfer.is_source_leader),
                supplied_index: None,
                read_ahead_count: transfer.read_ahead_count,
            };
            let source = transfer.source;
            self.send_now(source, Body::SnapshotRequest(request), context);
        }
    }

    pub(super) fn cancel_incoming_snapshot(&mut self, context: &mut Context) {
        if let Some(transfer) = self.snapshot_receiver.transfer.take() {
            context.budgets.incoming_snapshot_count -= 1;
            context.garbage.add_region(StateRegion::new_full(transfer.state_id));
        }
    }
}

//! Reads the operations that the backup lacks, like the answer to a device of the own account.

use std::collections::BTreeSet;

use prost::Message;
use ruvo_history::{
    Action, ConversationId, Dot, Identity, MAX_OPERATION_BYTES, Operation, SyncCursor, SyncFilter, SyncRequest,
    VersionVector,
};

use super::index::{SegmentIndex, hash_batch, subtract_vector};
use crate::Result;
use crate::device::sync::{build_branch_batches, build_erasure_batches};
use crate::device::unproven::encode_bitmap;
use crate::device::uplink::build_abandoned_list_batches;
use crate::device::{Device, context::Context};
use crate::store::tables::backups::BackupDots;
use crate::wire::{OperationBatch, SegmentContents};

/// The next operations of one conversation that the backup lacks.
pub struct BackupPage {
    conversation_id: ConversationId,
    operations: Vec<Operation>,
    /// The operations, after what a reader needs for them.
    batches: Vec<OperationBatch>,
    /// The dots whose content this device neither has nor awaits.
    erased_dots: Vec<Dot>,
    /// The revisions of the messages that `operations` delete or erase.
    deleted_dots: VersionVector,
    /// The numbers under which earlier segments got their contents.
    outdated_numbers: BTreeSet<u64>,
    pub next_cursor: Option<SyncCursor>,
}

/// The pages of a segment that is being written.
#[derive(Default)]
pub struct NewSegment {
    pub contents: SegmentContents,
    pub index: SegmentIndex,
    pub size_bytes: usize,
    /// The numbers under which earlier segments got a content that this one deletes.
    pub outdated_numbers: BTreeSet<u64>,
    /// Whether a page deletes a content of an earlier page.
    pub has_deleted_content: bool,
}

impl NewSegment {
    pub fn add_page(&mut self, account_id: ruvo_protocol::AccountId, page: BackupPage) {
        page.operations.iter().for_each(|operation| self.index.add_operation(account_id, operation));
        if !page.erased_dots.is_empty() || !page.deleted_dots.is_empty() {
            let dots = self.index.conversations.entry(page.conversation_id).or_default();
            self.has_deleted_content |= has_common_dot(&page.deleted_dots, &dots.contents);
            dots.erased.extend(page.erased_dots);
        }
        self.outdated_numbers.extend(page.outdated_numbers);
        for batch in page.batches {
            if !batch.operations.is_empty() || self.index.batch_hashes.insert(hash_batch(&batch)) {
                self.size_bytes += batch.encoded_len();
                self.contents.batches.push(batch);
            }
        }
    }
}

impl Device {
    pub fn list_conversation_ids(&mut self) -> Result<Vec<ConversationId>> {
        self.context.history.run(&self.context.store, |history| history.list_conversation_ids())
    }

    pub fn read_backup_page(&mut self, id: ConversationId, cursor: Option<SyncCursor>) -> Result<BackupPage> {
        let has_pending_pruning = self.has_pending_pruning();
        let (account_id, Context { history, store, .. }) = (self.context.account_id(), &mut self.context);
        let BackupDots { known, awaited_contents } = store.backups().load_dots(id)?;
        let (mut known, unacknowledged_handles) =
            (subtract_vector(&known, &awaited_contents), store.backups().list_unacknowledged_handles(id)?);
        let (mut erased_dots, mut deleted_dots) = (Vec::new(), VersionVector::default());
        let page = history.run(store, |history| {
            for handle in unacknowledged_handles {
                let header = history.get_operation(handle)?.header;
                if !header.is_pending() {
                    known.insert_dot(header.dot());
                }
            }
            let request = SyncRequest { conversation_id: id, account_id, known: &known, filter: SyncFilter::All };
            let mut page = history.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES)?;
            let headers =
                page.operations.iter().filter(|it| it.content.is_none() && it.header.payload.content_hash.is_some());
            // The pruning may yet be undone, so the backup keeps awaiting those contents.
            if !has_pending_pruning {
                erased_dots.extend(headers.map(|operation| operation.header.dot()));
            }
            if !erased_dots.is_empty() {
                let awaited_dots = history.list_awaited_contents(id)?;
                erased_dots.retain(|&dot| !awaited_dots.contains(dot));
            }
            page.operations.retain(|it| it.content.is_some() || !awaited_contents.contains(it.header.dot()));
            for payload in page.operations.iter().map(|operation| &operation.header.payload) {
                if matches!(payload.action, Action::Delete { .. }) || payload.erases_messages {
                    let dots = history.list_erased_dots(payload, 0)?;
                    dots.iter().for_each(|(stream, counters)| deleted_dots.insert(stream, counters.clone()));
                }
            }
            Ok(page)
        })?;

        let mut contents = if deleted_dots.is_empty() { Vec::new() } else { store.backups().load_contents(id)? };
        contents.retain(|(_, dots)| has_common_dot(&deleted_dots, dots));
        let (operations, mut batches) = (page.operations, Vec::new());
        let authors = operations.iter().map(|operation| (operation.header.payload.identity.author, id)).collect();
        for batch in build_abandoned_list_batches(&self.context, authors)? {
            batches.extend((!self.context.store.backups().has_batch(hash_batch(&batch))?).then_some(batch));
        }
        if !operations.is_empty() {
            let unproven_bitmap = encode_bitmap(&self.context.store, &operations)?;
            batches.push(OperationBatch { unproven_bitmap, ..OperationBatch::from_operations(&operations) });
            // A reader takes a branch only for a group that it knows.
            for batch in build_branch_batches(&mut self.context, account_id, id)? {
                batches.extend((!self.context.store.backups().has_batch(hash_batch(&batch))?).then_some(batch));
            }
        }
        if page.next_cursor.is_none() {
            for batch in build_erasure_batches(&mut self.context, id, account_id, &known)? {
                batches.extend((!self.context.store.backups().has_batch(hash_batch(&batch))?).then_some(batch));
            }
        }
        let (outdated_numbers, next_cursor) =
            (contents.into_iter().map(|(number, _)| number).collect(), page.next_cursor);
        Ok(BackupPage {
            conversation_id: id,
            operations,
            batches,
            erased_dots,
            deleted_dots,
            outdated_numbers,
            next_cursor,
        })
    }

    /// Returns `batch` without the contents of the messages that are deleted, or expired at `relay_time_ms`. It keeps those
    /// that this device has only pruned.
    pub fn remove_deleted_contents(&mut self, batch: &OperationBatch, relay_time_ms: u64) -> Result<OperationBatch> {
        let mut batch = batch.clone();
        self.context.history.run(&self.context.store, |history| {
            for bytes in &mut batch.operations {
                if let Ok(Operation { header, content: Some(_) }) = Operation::decode(bytes.clone())
                    && (header.compute_expiry_ms().is_some_and(|time_ms| time_ms <= relay_time_ms)
                        || !history.list_erased_dots(&header.payload, relay_time_ms)?.is_empty())
                {
                    *bytes = Operation { header, content: None }.encode();
                }
            }
            Ok(batch)
        })
    }

    /// Returns the earliest of `expiries`, or 0.
    pub fn find_first_expiry_ms(&mut self, expiries: &SegmentExpiries) -> Result<u64> {
        self.context.history.run(&self.context.store, |history| {
            let mut times_ms = Vec::from_iter(expiries.first_time_ms);
            for &(id, message) in &expiries.edited_messages {
                times_ms.extend(history.find_expiry_ms(id, message)?);
            }
            Ok(times_ms.into_iter().min().unwrap_or(0))
        })
    }
}

/// When the contents of a segment expire.
#[derive(Default)]
pub struct SegmentExpiries {
    /// The earliest expiry in a header.
    first_time_ms: Option<u64>,
    /// The targets of its edits, with which those expire.
    edited_messages: BTreeSet<(ConversationId, Identity)>,
}

impl SegmentExpiries {
    pub fn from_contents(contents: &SegmentContents) -> Self {
        let mut expiries = Self::default();
        for bytes in contents.batches.iter().flat_map(|batch| &batch.operations) {
            let Ok(Operation { header, content: Some(_) }) = Operation::decode(bytes.clone()) else { continue };
            expiries.first_time_ms = expiries.first_time_ms.into_iter().chain(header.compute_expiry_ms()).min();
            if let Action::Edit { target, .. } = header.payload.action {
                expiries.edited_messages.insert((header.payload.conversation_id, target));
            }
        }
        expiries
    }
}

fn has_common_dot(first: &VersionVector, second: &VersionVector) -> bool {
    first.iter().any(|(stream, counters)| second.find_missing(stream, counters) != *counters)
}

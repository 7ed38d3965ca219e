//! Summarizes which operations a segment has.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use ruvo_history::{ConversationId, Dot, Operation, VersionVector};
use ruvo_protocol::AccountId;
use sha2::{Digest, Sha256};

use crate::Result;
use crate::store::Store;
use crate::wire::{OperationBatch, SegmentContents};

/// What one segment adds to the backup's tables.
#[derive(Default)]
pub struct SegmentIndex {
    pub(super) conversations: BTreeMap<ConversationId, SegmentDots>,
    /// Of the batches without operations.
    pub(super) batch_hashes: BTreeSet<[u8; 32]>,
}

#[derive(Default)]
pub(super) struct SegmentDots {
    /// With the counters that were not addressed to the account.
    known: VersionVector,
    pub contents: VersionVector,
    /// The operations that lack their content.
    headers: Vec<Dot>,
    /// Those whose content this device neither has nor awaits, because it is deleted, pruned or withheld.
    pub erased: Vec<Dot>,
}

impl SegmentIndex {
    /// Ignores the operations that are invalid, as an import does.
    pub fn new(account_id: AccountId, contents: &SegmentContents) -> Self {
        let mut index = Self::default();
        for batch in &contents.batches {
            index.batch_hashes.extend(batch.operations.is_empty().then(|| hash_batch(batch)));
            let operations = batch.operations.iter().filter_map(|bytes| Operation::decode(bytes.clone()).ok());
            operations.for_each(|operation| index.add_operation(account_id, &operation));
        }
        index
    }

    pub(super) fn add_operation(&mut self, account_id: AccountId, Operation { header, content }: &Operation) {
        let (dots, dot) = (self.conversations.entry(header.payload.conversation_id).or_default(), header.dot());
        dots.known.insert(dot.stream, [header.find_previous_counter(account_id) + 1..=dot.counter].into());
        if content.is_some() {
            dots.contents.insert_dot(dot);
        } else if header.payload.content_hash.is_some() {
            dots.headers.push(dot);
        }
    }

    /// Records that the backup has this segment under `number`.
    pub(super) fn save(&self, store: &Store, number: u64) -> Result<()> {
        let table = store.backups();
        for (&id, new_dots) in &self.conversations {
            let mut dots = table.load_dots(id)?;
            let new_headers = new_dots.headers.iter().filter(|&&dot| !dots.known.contains(dot));
            new_headers.for_each(|&dot| dots.awaited_contents.insert_dot(dot));
            new_dots.erased.iter().for_each(|&dot| dots.awaited_contents.remove(dot));
            dots.awaited_contents = subtract_vector(&dots.awaited_contents, &new_dots.contents);
            new_dots.known.iter().for_each(|(stream, counters)| dots.known.insert(stream, counters.clone()));
            table.save_dots(id, &dots)?;
            if !new_dots.contents.is_empty() {
                table.save_contents(id, number, &new_dots.contents)?;
            }
        }
        self.batch_hashes.iter().try_for_each(|&hash| table.insert_batch(hash))
    }
}

pub(super) fn hash_batch(batch: &OperationBatch) -> [u8; 32] {
    Sha256::digest(batch.encode_to_vec()).into()
}

pub(super) fn subtract_vector(minuend: &VersionVector, subtrahend: &VersionVector) -> VersionVector {
    let mut difference = VersionVector::default();
    minuend.iter().for_each(|(stream, counters)| difference.insert(stream, subtrahend.find_missing(stream, counters)));
    difference
}

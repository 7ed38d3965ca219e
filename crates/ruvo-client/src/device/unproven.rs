//! An operation is *unproven* if a third account has supplied it with a retired key's signature, and no cutoff has decided
//! about it. Answers mark it, because a requester trusts its own and the author's account with any other operation.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use ruvo_history::{ConversationId, Header, Operation, VersionVector};

use crate::Result;
use crate::store::Store;

/// The unproven operations that one batch has added.
#[derive(Default)]
pub struct UnprovenDots(BTreeMap<ConversationId, VersionVector>);

impl UnprovenDots {
    pub fn insert(&mut self, header: &Header) {
        self.0.entry(header.payload.conversation_id).or_default().insert_dot(header.dot());
    }

    pub fn save(self, store: &Store) -> Result<()> {
        self.0.iter().try_for_each(|(&id, dots)| store.unproven_dots().extend(id, dots))
    }
}

/// Returns the value of `OperationBatch::unproven_bitmap` for `operations`.
pub fn encode_bitmap(store: &Store, operations: &[Operation]) -> Result<Bytes> {
    let (mut dots_by_id, mut bitmap) = (BTreeMap::new(), Vec::new());
    for (index, Operation { header, .. }) in operations.iter().enumerate() {
        let dots = match dots_by_id.entry(header.payload.conversation_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(store.unproven_dots().load(header.payload.conversation_id)?),
        };
        if dots.contains(header.dot()) {
            bitmap.resize(index / 8 + 1, 0);
            bitmap[index / 8] |= 1 << (index % 8);
        }
    }
    Ok(bitmap.into())
}

pub fn is_marked(bitmap: &[u8], index: usize) -> bool {
    bitmap.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0)
}

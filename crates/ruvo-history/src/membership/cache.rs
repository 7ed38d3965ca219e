//! Keeps evaluated memberships between transactions, so that a message's cost does not grow with its group.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;

use super::Membership;
use crate::ConversationId;

/// The sum of the cached groups' accounts and membership operations: a few tens of MiB at most.
const MAX_WEIGHT: usize = 32_768;
/// What a group weighs besides those.
const ENTRY_WEIGHT: usize = 2;

/// The most recently used memberships.
///
/// An entry is identified by a hash of its operations, so it stays correct after a rollback or after another process
/// writes to the store.
#[derive(Debug, Default)]
pub struct MembershipCache {
    entries: HashMap<ConversationId, Entry>,
    /// The keys of `entries`, by their `use_number`.
    use_order: BTreeMap<u64, ConversationId>,
    use_count: u64,
    total_weight: usize,
}

#[derive(Debug)]
struct Entry {
    membership_hash: Bytes,
    membership: Arc<Membership>,
    weight: usize,
    use_number: u64,
}

impl MembershipCache {
    pub(crate) fn find(&mut self, id: ConversationId, membership_hash: &[u8]) -> Option<Arc<Membership>> {
        let entry = self.entries.get_mut(&id).filter(|entry| entry.membership_hash == membership_hash)?;
        if entry.use_number < self.use_count {
            self.use_count += 1;
            self.use_order.remove(&std::mem::replace(&mut entry.use_number, self.use_count));
            self.use_order.insert(self.use_count, id);
        }
        Some(entry.membership.clone())
    }

    pub(crate) fn insert(&mut self, id: ConversationId, membership_hash: Bytes, membership: Arc<Membership>) {
        self.remove(id);
        while self.total_weight > MAX_WEIGHT
            && let Some((_, &oldest_id)) = self.use_order.first_key_value()
        {
            self.remove(oldest_id);
        }
        let log_weight: usize =
            membership.logged.iter().flat_map(|it| it.list_logs()).map(|log| log.compute_weight()).sum();
        let weight = ENTRY_WEIGHT + membership.nodes.len() + membership.grants.len() + log_weight;
        (self.use_count, self.total_weight) = (self.use_count + 1, self.total_weight + weight);
        self.use_order.insert(self.use_count, id);
        self.entries.insert(id, Entry { membership_hash, membership, weight, use_number: self.use_count });
    }

    fn remove(&mut self, id: ConversationId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.use_order.remove(&entry.use_number);
            self.total_weight -= entry.weight;
        }
    }
}

//! Keeps evaluated memberships between transactions, so that a message's cost does not grow with its group.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::Membership;
use crate::ConversationId;

/// The sum of the cached groups' accounts and membership operations: a few tens of MiB at most.
const MAX_WEIGHT: usize = 32_768;
/// The cached groups.
const MAX_ENTRY_COUNT: usize = 256;

/// The most recently used memberships.
///
/// An entry is identified by a hash of its operations, so it stays correct after a rollback or after another process
/// writes to the store.
#[derive(Debug, Default)]
pub struct MembershipCache {
    /// Most recently used first.
    entries: VecDeque<Entry>,
}

#[derive(Debug)]
struct Entry {
    conversation_id: ConversationId,
    membership_hash: Bytes,
    membership: Arc<Membership>,
}

impl MembershipCache {
    pub(crate) fn find(&mut self, membership_hash: &[u8]) -> Option<Arc<Membership>> {
        let index = self.entries.iter().position(|entry| entry.membership_hash == membership_hash)?;
        let entry = self.entries.remove(index)?;
        let membership = entry.membership.clone();
        self.entries.push_front(entry);
        Some(membership)
    }

    pub(crate) fn insert(
        &mut self,
        conversation_id: ConversationId,
        membership_hash: Bytes,
        membership: Arc<Membership>,
    ) {
        self.entries.retain(|entry| entry.conversation_id != conversation_id);
        let mut weight = 0;
        let is_within_limit = |entry: &&Entry| {
            weight += entry.membership.nodes.len() + entry.membership.grants.len();
            weight += entry
                .membership
                .logged
                .iter()
                .flat_map(|it| it.list_logs())
                .map(|log| log.compute_weight())
                .sum::<usize>();
            weight <= MAX_WEIGHT
        };
        let kept_count = self.entries.iter().take(MAX_ENTRY_COUNT - 1).take_while(is_within_limit).count();
        self.entries.truncate(kept_count);
        self.entries.push_front(Entry { conversation_id, membership_hash, membership });
    }
}

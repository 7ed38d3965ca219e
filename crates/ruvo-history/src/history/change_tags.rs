//! Tags by which a group's members recognize a change of its members that they lack. The relay keeps them, and can tell
//! neither their group nor whether two have the same one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::History;
use crate::merge::Subject;
use crate::{ConversationId, Header, HistoryError, compute_hash};

/// A nonce in the upper 32 bits, and in the lower ones a hash of that nonce and a group's ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeTag(pub u64);

impl ChangeTag {
    /// Returns the tag of the group `id` with `nonce`.
    pub fn new(id: ConversationId, nonce: u32) -> Self {
        let hash = compute_hash([&b"ruvo change tag v1"[..], &id.0, &nonce.to_be_bytes()]);
        Self(u64::from(nonce) << u32::BITS | u64::from(read_prefix(hash)))
    }

    /// Returns the tag that all copies of the membership operation `header` have.
    pub fn from_header(header: &Header) -> Self {
        Self::new(header.payload.conversation_id, read_prefix(header.compute_membership_id().0))
    }

    /// Whether this is a tag of the group `id`. One of another group matches with a probability of 2^-32.
    pub fn matches_group(self, id: ConversationId) -> bool {
        Self::new(id, (self.0 >> u32::BITS) as u32) == self
    }
}

fn read_prefix(hash: [u8; 32]) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| hash[index]))
}

impl History<'_> {
    /// Whether one of `tags` is of the group `id`, and no copy of its operation is stored, not even in a restored outbox.
    pub fn lacks_tagged_change(
        &mut self,
        id: ConversationId,
        tags: impl IntoIterator<Item = ChangeTag>,
    ) -> Result<bool, HistoryError> {
        let mut tags: BTreeSet<_> = tags.into_iter().filter(|tag| tag.matches_group(id)).collect();
        if !tags.is_empty() {
            self.scan_changes(id, |header| _ = tags.remove(&ChangeTag::from_header(header)))?;
        }
        Ok(!tags.is_empty())
    }

    /// Returns the tags of the local account's stored changes of members, each with the incarnation of a copy.
    pub fn list_own_change_tags(&mut self) -> Result<BTreeSet<(ChangeTag, u64)>, HistoryError> {
        let mut tags = BTreeSet::new();
        self.scan_own_changes(|header| {
            _ = tags.insert((ChangeTag::from_header(header), header.dot().stream.incarnation))
        })?;
        Ok(tags)
    }

    /// Calls [`Self::scan_changes`] for the local account's published operations in all groups.
    pub(super) fn scan_own_changes(&mut self, mut visit: impl FnMut(&Header)) -> Result<(), HistoryError> {
        let account_id = self.local_account_id();
        for (id, _) in self.store.list_conversations()?.into_iter().filter(|(id, _)| id.is_group()) {
            self.scan_changes(id, |header| {
                if header.device().account_id == account_id && header.is_published() {
                    visit(header);
                }
            })?;
        }
        Ok(())
    }

    /// Visits the operations that [change roles](crate::Payload::changes_roles) in the group `id`.
    fn scan_changes(&self, id: ConversationId, visit: impl FnMut(&Header)) -> Result<(), HistoryError> {
        let records = self.load_subject(&Subject::Members(id))?;
        let headers = records.iter().map(|record| &*record.header);
        headers.filter(|header| header.payload.changes_roles()).for_each(visit);
        Ok(())
    }
}

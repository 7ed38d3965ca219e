//! Tags by which a group's members recognize a change of its members that they lack. The relay keeps them, and can tell
//! neither their group nor whether two have the same one.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use serde::{Deserialize, Serialize};

use super::History;
use crate::merge::Subject;
use crate::{ConversationId, Header, HistoryError, MembershipId, compute_hash};

/// A nonce in the upper 32 bits, and in the lower ones a hash of that nonce and a group's ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeTag(pub u64);

impl ChangeTag {
    /// Returns the tag of the group `id` with `nonce`.
    pub fn new(id: ConversationId, nonce: u32) -> Self {
        let hash = compute_hash([&b"ruvo change tag v1"[..], &id.0, &nonce.to_be_bytes()]);
        Self(u64::from(nonce) << u32::BITS | u64::from(read_prefix(hash)))
    }

    /// Returns the tag that all copies of the operation `membership_id` of the group `id` have for `recipient`. Equal tags
    /// would leave the list of the members in the relay's store.
    pub fn derive(id: ConversationId, membership_id: MembershipId, recipient: AccountId) -> Self {
        Self::new(id, read_prefix(compute_hash([&membership_id.0[..], &recipient.0])))
    }

    fn from_header(header: &Header, recipient: AccountId) -> Self {
        Self::derive(header.payload.conversation_id, header.compute_membership_id(), recipient)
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
    /// Whether one of the `tags` for `recipient` is of the group `id`, and no copy of its operation is stored, not even in a restored outbox.
    pub fn lacks_tagged_change(
        &mut self,
        id: ConversationId,
        recipient: AccountId,
        tags: impl IntoIterator<Item = ChangeTag>,
    ) -> Result<bool, HistoryError> {
        let mut tags: BTreeSet<_> = tags.into_iter().filter(|tag| tag.matches_group(id)).collect();
        if !tags.is_empty() {
            self.scan_changes(id, |header| _ = tags.remove(&ChangeTag::from_header(header, recipient)))?;
        }
        Ok(!tags.is_empty())
    }

    /// Returns the tags of the local account's stored changes of members, each with the incarnation of a copy.
    pub fn list_own_change_tags(&mut self) -> Result<BTreeSet<(ChangeTag, u64)>, HistoryError> {
        let mut tags = BTreeSet::new();
        self.scan_own_changes(|header| {
            _ = tags
                .insert((ChangeTag::from_header(header, header.device().account_id), header.dot().stream.incarnation))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tags_of_one_change_differ_between_recipients_and_match_only_their_group() {
        let [id, other_id] = [1, 3].map(|byte| ConversationId([byte; 16]));
        let tags = [1, 2].map(|byte| ChangeTag::derive(id, MembershipId([7; 32]), AccountId([byte; 16])));
        assert!(tags[0].0 >> u32::BITS != tags[1].0 >> u32::BITS && tags[0].0 as u32 != tags[1].0 as u32);
        assert!(tags.iter().all(|tag| tag.matches_group(id) && !tag.matches_group(other_id)));
    }
}

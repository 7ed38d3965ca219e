//! Builds and checks the import of a group from before logs. The relay cannot check one, so each device compares it with its
//! membership operations.
//!
//! No device imports a group yet. That ends the holds and the voiding of existing groups, and needs the remaining steps of
//! `journal/logged-groups.md`.

use std::sync::Arc;

use ruvo_protocol::wire::ImportGroup;

use super::History;
use crate::membership::Membership;
use crate::{ConversationId, HistoryError, MembershipId};

/// How an import relates to the membership operations that a device stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportVerdict {
    /// It has their members and admins.
    Current,
    /// It is right for the operations that it names, but others change that. Any member may supersede it.
    Outdated,
    /// It names an operation that the device lacks.
    Unknown,
    /// The operations that it names contradict it.
    Invalid,
}

impl History<'_> {
    /// Returns the import of the group `id` at its published operations, or `None` if it has a log, a gap or no member.
    pub fn build_group_import(&mut self, id: ConversationId) -> Result<Option<ImportGroup>, HistoryError> {
        if self.get_conversation(id)?.has_gap {
            return Ok(None);
        }
        let membership = self.load_published_membership(id)?;
        Ok(membership.build_import(id, membership.heads()))
    }

    /// Compares `import` with the stored operations of the group that it names.
    pub fn check_group_import(&mut self, import: &ImportGroup) -> Result<ImportVerdict, HistoryError> {
        let (Ok(id), (heads, [])) = (ConversationId::try_from(&import.conversation_id[..]), import.heads.as_chunks())
        else {
            return Ok(ImportVerdict::Invalid);
        };
        let (membership, view) =
            (self.load_published_membership(id)?, Vec::from_iter(heads.iter().copied().map(MembershipId)));
        let has_roles_of = |view: &[MembershipId]| {
            let expected = membership.build_import(id, view);
            expected.is_some_and(|it| it.account_ids == import.account_ids && it.admin_ranks == import.admin_ranks)
        };
        Ok(if !id.is_group() || membership.log().is_some() {
            ImportVerdict::Invalid
        } else if !view.iter().all(|head| membership.contains(head)) {
            ImportVerdict::Unknown
        } else if !has_roles_of(&view) {
            ImportVerdict::Invalid
        } else if has_roles_of(membership.heads()) {
            ImportVerdict::Current
        } else {
            ImportVerdict::Outdated
        })
    }

    fn load_published_membership(&mut self, id: ConversationId) -> Result<Arc<Membership>, HistoryError> {
        let membership = self.load_membership(id)?;
        Ok(membership.exclude_pending_operations().map_or(membership, Arc::new))
    }
}

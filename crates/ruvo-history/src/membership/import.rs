//! The first entry of a log that continues a group from before logs, as a pure function of a view of its membership operations.

use bytes::Bytes;
use ruvo_protocol::encode_account_ids;
use ruvo_protocol::wire::ImportGroup;

use super::Membership;
use crate::{ConversationId, MembershipId, Role};

impl Membership {
    /// Returns the import of the group `id` at `view`, or `None` if that view is incomplete or has no member.
    ///
    /// Members and admins are ordered by the depth of their earliest grant, so whoever outranks an admin stays senior to it.
    pub fn build_import(&self, id: ConversationId, view: &[MembershipId]) -> Option<ImportGroup> {
        let evaluation = self.evaluate_view(view)?;
        let find_depth = |account_id, role| {
            self.list_live_grants(account_id, role, &evaluation).map(|grant| self.nodes[grant.node_index].depth).min()
        };
        let mut members: Vec<_> =
            self.grants.keys().filter_map(|&it| Some((find_depth(it, Role::Member)?, it))).collect();
        members.sort();
        let successor = self.find_successor(&evaluation);
        let find_rank = |account_id| match find_depth(account_id, Role::Admin) {
            Some(depth) => depth as u32 + 1,
            None => u32::from(successor == Some(account_id)),
        };
        (!members.is_empty()).then(|| ImportGroup {
            conversation_id: id.to_bytes(),
            heads: view.iter().flat_map(|head| head.0).collect(),
            account_ids: encode_account_ids(members.iter().map(|member| member.1)),
            admin_ranks: members.iter().map(|member| find_rank(member.1)).collect(),
            superseded_group_ids: Bytes::new(),
        })
    }
}

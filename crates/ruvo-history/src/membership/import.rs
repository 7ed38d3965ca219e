//! The first entry of a log that continues a group from before logs, as a pure function of its membership operations, and
//! the comparison of such a log with them.
//!
//! A membership operation is *late* for a log if its import does not include it.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use ruvo_protocol::wire::ImportGroup;
use ruvo_protocol::{AccountId, encode_account_ids};

use super::{Evaluation, Membership};
use crate::group_log::{GroupLog, LostChanges, list_admin_ranks};
use crate::{ConversationId, MembershipId, Role};

/// How a log's import relates to the stored membership operations.
pub(super) enum ImportVerdict {
    /// The operations that it names contradict it.
    Invalid,
    /// It names an operation that is missing.
    Unknown,
    Valid {
        /// What the late operations change.
        late_changes: LostChanges,
        /// The admins after them, each with its rank.
        admin_ranks: BTreeMap<AccountId, u32>,
    },
}

impl Membership {
    /// Returns the import of the group `id` at all stored operations, or `None` if it has no member.
    pub fn build_import(&self, id: ConversationId) -> Option<ImportGroup> {
        let heads = self.heads.iter().flat_map(|head| head.0).collect();
        let import = ImportGroup { conversation_id: id.to_bytes(), heads, ..self.build_roles(&self.current) };
        (!self.members.is_empty()).then_some(import)
    }

    /// Returns the members that an operation has added and that an import of the group lacks, each with the timestamp of that add.
    pub fn list_omitted_adds(&self) -> Vec<(AccountId, u64)> {
        let is_omitted = |account_id| {
            let mut logs = self.logged.iter().flat_map(|logged| logged.list_logs());
            logs.any(|log| log.import_version() > 0 && log.find_term_start(account_id, log.import_version()).is_none())
        };
        let find_add = |account_id| {
            let adds = self.list_live_grants(account_id, Role::Member, &self.current);
            let copies = adds.flat_map(|add| self.nodes[add.node_index].list_published_copies());
            Some((account_id, copies.map(|copy| copy.placement.timestamp).min()?))
        };
        self.members().iter().copied().filter(|&account_id| is_omitted(account_id)).filter_map(find_add).collect()
    }

    /// Compares the import of `log` with the stored operations.
    ///
    /// A former admin can still sign a late operation, so that does not count once `log` has ended its author's role. Unless
    /// the log `is_confirmed`, another admin must have done that: the author could otherwise hide its own leaving.
    pub(super) fn check_import(&self, log: &GroupLog, is_confirmed: bool) -> ImportVerdict {
        let Some((import, (heads, []))) = log.find_import().map(|(import, _)| (import, import.heads.as_chunks()))
        else {
            return ImportVerdict::Invalid;
        };
        let Some(mut indexes) = self.expand_view(&Vec::from_iter(heads.iter().copied().map(MembershipId))) else {
            return ImportVerdict::Unknown;
        };
        let imported = self.evaluate(indexes.ones());
        let roles = self.build_roles(&imported);
        if (&roles.account_ids, &roles.admin_ranks) != (&import.account_ids, &import.admin_ranks) {
            return ImportVerdict::Invalid;
        }
        let mut former_ids = BTreeSet::<AccountId>::new();
        for entry in log.list_entries_after_import() {
            let author = entry.author.account_id;
            let ended_ids = entry.changes.removed.iter().chain(&entry.changes.demoted);
            let is_by_admin = entry.is_update() && self.has_graph_role(author, Role::Admin);
            former_ids.extend(ended_ids.filter(|&&account_id| is_confirmed || (is_by_admin && account_id != author)));
        }
        self.add_late_operations(&mut indexes, &former_ids);
        let latest = self.evaluate(indexes.ones());
        let admin_ranks = list_admin_ranks(&self.build_roles(&latest));
        ImportVerdict::Valid { late_changes: self.compare_evaluations(&imported, &latest), admin_ranks }
    }

    /// Adds the published operations to `indexes`, except for those of `former_ids` and their descendants.
    fn add_late_operations(&self, indexes: &mut FixedBitSet, former_ids: &BTreeSet<AccountId>) {
        indexes.grow(self.nodes.len());
        for (index, node) in self.nodes.iter().enumerate() {
            let has_parents = node.parents.iter().all(|&parent| indexes.contains(parent));
            if has_parents && node.is_published() && !former_ids.contains(&node.author()) {
                indexes.insert(index);
            }
        }
    }

    /// A successor counts as no promotion, because a log has its own.
    fn compare_evaluations(&self, old: &Evaluation, new: &Evaluation) -> LostChanges {
        let mut changes = LostChanges::default();
        for &account_id in self.grants.keys() {
            let has_role = |role| [old, new].map(|it| self.list_live_grants(account_id, role, it).next().is_some());
            let account_ids = match (has_role(Role::Member), has_role(Role::Admin)) {
                ([true, false], _) => &mut changes.removed,
                ([true, true], [true, false]) => &mut changes.demoted,
                ([true, true], [false, true]) => &mut changes.promoted,
                ([false, true], [_, is_admin]) => {
                    changes.promoted.extend(is_admin.then_some(account_id));
                    &mut changes.included
                }
                _ => continue,
            };
            account_ids.insert(account_id);
        }
        changes
    }

    /// Orders members and admins by the depth of their earliest grant, so whoever outranks an admin stays senior to it.
    fn build_roles(&self, evaluation: &Evaluation) -> ImportGroup {
        let find_depth = |account_id, role| {
            self.list_live_grants(account_id, role, evaluation).map(|grant| self.nodes[grant.node_index].depth).min()
        };
        let mut members: Vec<_> =
            self.grants.keys().filter_map(|&it| Some((find_depth(it, Role::Member)?, it))).collect();
        members.sort();
        let successor = self.find_successor(evaluation);
        let find_rank = |account_id| match find_depth(account_id, Role::Admin) {
            Some(depth) => depth as u32 + 1,
            None => u32::from(successor == Some(account_id)),
        };
        ImportGroup {
            account_ids: encode_account_ids(members.iter().map(|member| member.1)),
            admin_ranks: members.iter().map(|member| find_rank(member.1)).collect(),
            ..ImportGroup::default()
        }
    }
}

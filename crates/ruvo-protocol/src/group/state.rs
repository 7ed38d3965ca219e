//! The members, roles and policy after some prefix of a group's log.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::entry::parse_account_id;
use super::key_proof::verify_key_proof;
use super::{GroupAuthor, GroupError, GroupId, decode_account_ids};
use crate::limits::{MAX_GROUP_MEMBER_COUNT, MAX_KEY_PROOF_LENGTH};
use crate::wire::group_change::Action;
use crate::wire::{
    CreateGroup, DeviceListSummary, GroupChange, GroupEntry, GroupPolicy, GroupPosition, GroupRight, ImportGroup,
    ProveKeys, RepeatRemoval, UpdateGroup,
};
use crate::{AccountId, DeviceAddress};

/// The state of a group after some prefix of its entries. A group with members has an admin.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupState {
    pub(super) group_id: GroupId,
    pub(super) head: GroupPosition,
    pub(super) is_created: bool,
    pub(super) policy: GroupPolicy,
    pub(super) last_rank: u64,
    pub(super) members: BTreeMap<AccountId, GroupMember>,
}

/// A current member.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupMember {
    /// The version of the entry that added it.
    pub join_version: u64,
    /// An earlier member has a lower one.
    pub join_rank: u64,
    /// A senior admin has a lower one. Admins that one entry has promoted have the same.
    pub admin_rank: Option<u64>,
    /// What the log has shown of its device list.
    pub(super) device_list: Option<Box<DeviceListSummary>>,
}

/// What an entry has done.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupEffect {
    /// The device that signed it.
    pub author: DeviceAddress,
    /// The decoded entry.
    pub change: GroupChange,
    /// Earliest first. For a creation or an import, these are all members, including the author.
    pub added: Vec<AccountId>,
    /// They have also lost any admin role.
    pub removed: Vec<AccountId>,
    /// Includes the admins of a creation or an import, and the member that succeeds the last admin.
    pub promoted: Vec<AccountId>,
    /// They remain members.
    pub demoted: Vec<AccountId>,
    /// The new policy, if it differs from the previous one.
    pub policy: Option<GroupPolicy>,
}

/// A validated action, which cannot fail to apply.
#[derive(Default)]
struct Transition {
    added: Vec<AccountId>,
    removed: Vec<AccountId>,
    /// Each has the amount by which its rank exceeds all earlier ones.
    promoted: Vec<(AccountId, u64)>,
    demoted: Vec<AccountId>,
    policy: Option<GroupPolicy>,
}

impl GroupState {
    /// Creates the state at version 0, to which only an entry from which `group_id` is derived can be applied.
    pub fn new(group_id: GroupId) -> Self {
        let (head, policy, members) = Default::default();
        Self { group_id, head, is_created: false, policy, last_rank: 0, members }
    }

    /// Returns the next change, without `change_id` and `time_ms`. If the author's device list has more new entries than
    /// one change can prove, its action is `ProveKeys` instead of `action`: append it, and call this again.
    pub fn prepare_change(&self, author: GroupAuthor<'_>, action: Action) -> GroupChange {
        let entries = author.device_list_entries;
        let known_version = self.find_device_list_version(author.device.account_id) as usize;
        let starts_again = matches!(action, Action::Leave(_)) && !self.continues_device_list(author);
        let new_entries = if starts_again { entries } else { entries.get(known_version..).unwrap_or_default() };
        let is_complete = new_entries.len() <= MAX_KEY_PROOF_LENGTH;
        GroupChange {
            group_id: self.group_id.to_bytes(),
            base: (self.version() > 0).then(|| self.head.clone()),
            author_account_id: author.device.account_id.to_bytes(),
            author_device_index: author.device.device_index.0,
            signing_key: Bytes::copy_from_slice(&author.signing_key),
            key_proof: new_entries.iter().take(MAX_KEY_PROOF_LENGTH).cloned().collect(),
            action: Some(if is_complete { action } else { Action::ProveKeys(ProveKeys {}) }),
            ..GroupChange::default()
        }
    }

    /// Verifies `entry` and applies it. On an error the state is unchanged.
    ///
    /// The state has no earlier hashes, so only the relay checks that the log contains the base of a leave.
    pub fn apply(&mut self, entry: &GroupEntry) -> Result<GroupEffect, GroupError> {
        let change = entry.decode_change()?;
        let author = change.parse_author()?;
        let account_id = author.account_id;
        self.check_position(&change, account_id)?;
        let mut member = match self.members.get(&account_id) {
            Some(member) if member.join_version <= change.base_version() => member.clone(),
            None if self.version() == 0 => {
                GroupMember { join_version: 1, join_rank: 0, admin_rank: Some(1), device_list: None }
            }
            _ => return Err(GroupError::AuthorNotMember { account_id }),
        };
        let transition = self.validate_action(&change, account_id, member.admin_rank)?;
        entry.verify_signature(&change.signing_key)?;
        member.device_list = Some(Box::new(verify_key_proof(member.device_list.as_deref(), author, &change)?));

        self.head = entry.compute_position(&self.head);
        if matches!(change.action, Some(Action::Create(_) | Action::Import(_))) {
            (self.is_created, member.admin_rank) = (true, None);
        }
        self.members.insert(account_id, member);
        Ok(self.apply_transition(transition, author, change))
    }

    /// The ID of the log.
    pub fn group_id(&self) -> GroupId {
        self.group_id
    }

    /// The number of entries, and the hash of the last one.
    pub fn head(&self) -> &GroupPosition {
        &self.head
    }

    /// The number of entries.
    pub fn version(&self) -> u64 {
        self.head.version
    }

    /// Whether the log has its creation or import. Until then it has only proofs of its author's keys.
    pub fn is_created(&self) -> bool {
        self.is_created
    }

    /// Who may post, and who may write the group's state.
    pub fn policy(&self) -> GroupPolicy {
        self.policy
    }

    /// The current members.
    pub fn members(&self) -> &BTreeMap<AccountId, GroupMember> {
        &self.members
    }

    /// Whether `account_id` is a member with the admin role.
    pub fn is_admin(&self, account_id: AccountId) -> bool {
        self.members.get(&account_id).is_some_and(|member| member.admin_rank.is_some())
    }

    /// Whether `account_id` may send an operation that needs `right`.
    pub fn has_right(&self, account_id: AccountId, right: GroupRight) -> bool {
        self.members.get(&account_id).is_some_and(|member| self.policy.permits(right, member.admin_rank.is_some()))
    }

    /// Returns the version of the device list of `account_id` that the log has shown since it joined, or 0.
    pub fn find_device_list_version(&self, account_id: AccountId) -> u32 {
        self.find_device_list(account_id).map_or(0, |summary| summary.version)
    }

    fn find_device_list(&self, account_id: AccountId) -> Option<&DeviceListSummary> {
        self.members.get(&account_id)?.device_list.as_deref()
    }

    /// Whether the list of `author` contains the one that the log has shown.
    fn continues_device_list(&self, author: GroupAuthor<'_>) -> bool {
        self.find_device_list(author.device.account_id).is_none_or(|summary| {
            let last_entry = author.device_list_entries.get((summary.version as usize).wrapping_sub(1));
            last_entry.is_some_and(|entry| entry.compute_hash()[..] == summary.head_hash)
        })
    }

    fn check_position(&self, change: &GroupChange, author: AccountId) -> Result<(), GroupError> {
        let base_version = change.base_version();
        let derive_id = || match &change.action {
            Some(Action::Import(import)) => GroupId::derive_import(import),
            _ if self.group_id.is_import() => GroupId::derive(author, &change.change_id).to_import(),
            _ => GroupId::derive(author, &change.change_id),
        };
        if change.group_id != self.group_id.0[..] || (base_version == 0 && derive_id() != self.group_id) {
            return Err(GroupError::WrongGroup { group_id: self.group_id });
        }
        let follows_head = change.base.clone().unwrap_or_default() == self.head;
        let is_late_leave = matches!(change.action, Some(Action::Leave(_))) && base_version < self.version();
        if follows_head || is_late_leave { Ok(()) } else { Err(GroupError::Conflict { base_version }) }
    }

    fn validate_action(
        &self,
        change: &GroupChange,
        author: AccountId,
        admin_rank: Option<u64>,
    ) -> Result<Transition, GroupError> {
        let malformed = |reason| Err(GroupError::Malformed { reason });
        match (&change.action, self.is_created) {
            (None, _) => malformed("change has no known action"),
            (Some(Action::ProveKeys(_)), _) => Ok(Transition::default()),
            (Some(Action::Create(create)), false) if !self.group_id.is_import() => validate_creation(create, author),
            (Some(Action::Import(import)), false) if self.group_id.is_import() => validate_import(import, author),
            (Some(Action::Create(_) | Action::Import(_)), false) => malformed("group_id is of the other kind of log"),
            (Some(Action::Create(_) | Action::Import(_)), true) => malformed("the group is already created"),
            (Some(_), false) => malformed("the group is not created yet"),
            (Some(Action::Update(update)), true) => {
                let admin_rank = admin_rank.ok_or(GroupError::AuthorNotAdmin { account_id: author })?;
                self.validate_update(update, author, admin_rank)
            }
            (Some(Action::Leave(_)), true) => Ok(Transition { removed: vec![author], ..Transition::default() }),
            (Some(Action::RemoveDeleted(removal)), true) => {
                let account_id = parse_account_id(&removal.account_id)?;
                self.find_removable_member(account_id, author)?;
                Ok(Transition { removed: vec![account_id], ..Transition::default() })
            }
            (Some(Action::RepeatRemoval(repeat)), true) => self.validate_repeated_removal(repeat, author),
        }
    }

    fn validate_repeated_removal(&self, repeat: &RepeatRemoval, author: AccountId) -> Result<Transition, GroupError> {
        let entry = repeat.entry.clone().unwrap_or_default();
        let mut change = entry.decode_change()?;
        if change.group_id != self.group_id.0[..] {
            return Err(GroupError::WrongGroup { group_id: self.group_id });
        }
        let remover = change.parse_author()?;
        let account_id = remover.account_id;
        let member = self.members.get(&account_id).ok_or(GroupError::AuthorNotMember { account_id })?;
        let removed = decode_account_ids(&repeat.account_ids)?;
        let signed_ids = match &change.action {
            Some(Action::Leave(_)) => vec![account_id],
            Some(Action::Update(update)) => {
                let admin_rank = member.admin_rank.ok_or(GroupError::AuthorNotAdmin { account_id })?;
                let removal = UpdateGroup { removed_account_ids: repeat.account_ids.clone(), ..Default::default() };
                self.validate_update(&removal, account_id, admin_rank)?;
                decode_account_ids(&update.removed_account_ids)?
            }
            _ => return Err(GroupError::Malformed { reason: "the repeated entry is neither a leave nor an update" }),
        };
        if removed.is_empty() || !collect_distinct(&removed)?.is_subset(&collect_distinct(&signed_ids)?) {
            return Err(GroupError::Malformed { reason: "account_ids is no nonempty subset of the repeated removal" });
        }
        for &account_id in &removed {
            if self.find_removable_member(account_id, author)?.join_version > change.base_version() {
                return Err(GroupError::InvalidTarget { account_id, reason: "it was added after the repeated entry" });
            }
        }
        entry.verify_signature(&change.signing_key)?;
        change.key_proof.splice(..0, repeat.key_proof.iter().cloned());
        verify_key_proof(member.device_list.as_deref(), remover, &change)?;
        Ok(Transition { removed, ..Transition::default() })
    }

    fn validate_update(
        &self,
        update: &UpdateGroup,
        author: AccountId,
        author_rank: u64,
    ) -> Result<Transition, GroupError> {
        let (added, removed) =
            (decode_account_ids(&update.added_account_ids)?, decode_account_ids(&update.removed_account_ids)?);
        let (promoted, demoted) =
            (decode_account_ids(&update.promoted_account_ids)?, decode_account_ids(&update.demoted_account_ids)?);
        collect_distinct(removed.iter().chain(&promoted).chain(&demoted))?;
        let added_set = collect_distinct(&added)?;
        let refuse = |account_id, reason| Err(GroupError::InvalidTarget { account_id, reason });
        if let Some(&account_id) = added.iter().find(|account_id| self.members.contains_key(account_id)) {
            return refuse(account_id, "it is already a member");
        }
        let check_seniority = |account_id, rank: Option<u64>| match rank {
            Some(rank) if rank <= author_rank && account_id != author => Err(GroupError::SeniorAdmin { account_id }),
            _ => Ok(()),
        };
        for &account_id in &removed {
            check_seniority(account_id, self.find_removable_member(account_id, author)?.admin_rank)?;
        }
        for &account_id in promoted.iter().filter(|account_id| !added_set.contains(account_id)) {
            if self.find_target(account_id)?.admin_rank.is_some() {
                return refuse(account_id, "it is already an admin");
            }
        }
        for &account_id in &demoted {
            match self.find_target(account_id)?.admin_rank {
                None => return refuse(account_id, "it is not an admin"),
                rank => check_seniority(account_id, rank)?,
            }
        }
        if demoted.contains(&author) && promoted.is_empty() {
            let ended_count = removed.iter().chain(&demoted).filter(|&&account_id| self.is_admin(account_id)).count();
            if self.members.values().filter(|member| member.admin_rank.is_some()).count() == ended_count {
                return Err(GroupError::LastAdmin);
            }
        }
        check_member_count(self.members.len() + added.len() - removed.len())?;
        let promoted = promoted.into_iter().map(|account_id| (account_id, 1)).collect();
        Ok(Transition { added, removed, promoted, demoted, policy: update.policy })
    }

    fn find_target(&self, account_id: AccountId) -> Result<&GroupMember, GroupError> {
        self.members.get(&account_id).ok_or(GroupError::InvalidTarget { account_id, reason: "it is not a member" })
    }

    fn find_removable_member(&self, account_id: AccountId, author: AccountId) -> Result<&GroupMember, GroupError> {
        if account_id == author {
            return Err(GroupError::InvalidTarget { account_id, reason: "an author removes itself only by a leave" });
        }
        self.find_target(account_id)
    }

    fn apply_transition(&mut self, transition: Transition, author: DeviceAddress, change: GroupChange) -> GroupEffect {
        let Transition { added, removed, mut promoted, demoted, policy } = transition;
        let mut has_removed_admin = false;
        for account_id in &removed {
            has_removed_admin |= self.members.remove(account_id).is_some_and(|member| member.admin_rank.is_some());
        }
        for &account_id in &added {
            self.last_rank += 1;
            // Only the author of a creation or an import is already present.
            let device_list = self.members.remove(&account_id).and_then(|member| member.device_list);
            let (join_version, join_rank) = (self.head.version, self.last_rank);
            self.members.insert(account_id, GroupMember { join_version, join_rank, admin_rank: None, device_list });
        }
        for account_id in &demoted {
            self.members.get_mut(account_id).expect("a demoted account is a member").admin_rank = None;
        }
        if has_removed_admin && promoted.is_empty() && self.members.values().all(|member| member.admin_rank.is_none()) {
            let earliest = self.members.iter().min_by_key(|(_, member)| member.join_rank);
            promoted.extend(earliest.map(|(&account_id, _)| (account_id, 1)));
        }
        let previous_rank = self.last_rank;
        for &(account_id, rank_offset) in &promoted {
            let member = self.members.get_mut(&account_id).expect("a promoted account is a member");
            member.admin_rank = Some(previous_rank + rank_offset);
            self.last_rank = self.last_rank.max(previous_rank + rank_offset);
        }
        let policy = policy.filter(|&policy| policy != self.policy);
        self.policy = policy.unwrap_or(self.policy);
        let promoted = promoted.into_iter().map(|(account_id, _)| account_id).collect();
        GroupEffect { author, change, added, removed, promoted, demoted, policy }
    }
}

impl GroupPolicy {
    /// Whether a member has `right`.
    pub fn permits(self, right: GroupRight, is_admin: bool) -> bool {
        is_admin
            || match right {
                GroupRight::Member => true,
                GroupRight::Post => !self.only_admins_post,
                GroupRight::WriteState => !self.only_admins_write_state,
            }
    }
}

fn validate_creation(create: &CreateGroup, author: AccountId) -> Result<Transition, GroupError> {
    let added = [vec![author], decode_account_ids(&create.account_ids)?].concat();
    check_member_count(collect_distinct(&added)?.len())?;
    Ok(Transition { added, promoted: vec![(author, 1)], policy: create.policy, ..Transition::default() })
}

fn validate_import(import: &ImportGroup, author: AccountId) -> Result<Transition, GroupError> {
    let added = decode_account_ids(&import.account_ids)?;
    check_member_count(collect_distinct(&added)?.len())?;
    let ranks = added.iter().zip(&import.admin_ranks).filter(|(_, rank)| **rank != 0);
    let promoted: Vec<_> = ranks.map(|(&account_id, &rank)| (account_id, u64::from(rank))).collect();
    let reason = if import.conversation_id.len() != size_of::<GroupId>() {
        "conversation_id does not have 16 bytes"
    } else if import.admin_ranks.len() != added.len() {
        "admin_ranks does not have one rank per member"
    } else if promoted.is_empty() {
        "an import has no admin"
    } else if !added.contains(&author) {
        "an import does not list its author"
    } else {
        return Ok(Transition { added, promoted, ..Transition::default() });
    };
    Err(GroupError::Malformed { reason })
}

fn collect_distinct<'a>(
    account_ids: impl IntoIterator<Item = &'a AccountId>,
) -> Result<BTreeSet<AccountId>, GroupError> {
    let mut distinct = BTreeSet::new();
    match account_ids.into_iter().find(|&&account_id| !distinct.insert(account_id)) {
        Some(&account_id) => Err(GroupError::InvalidTarget { account_id, reason: "it is listed twice" }),
        None => Ok(distinct),
    }
}

fn check_member_count(member_count: usize) -> Result<(), GroupError> {
    if member_count > MAX_GROUP_MEMBER_COUNT { Err(GroupError::TooManyMembers) } else { Ok(()) }
}

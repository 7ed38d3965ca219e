//! What the relay may say about one group, given the entries that devices have submitted.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{GroupEntry, GroupHead, GroupPosition, GroupRight};
use ruvo_protocol::{AccountId, GroupError, GroupId, GroupState};

use crate::{CheckResult, ensure};

/// Bounds the search for the leaves that lead to a position. Each account has at most one.
const MAX_UNOBSERVED_LEAVE_COUNT: u64 = 8;

pub struct GroupModel {
    /// That of the first entry.
    pub change_id: Bytes,
    pub creator_index: usize,
    /// The log as far as any answer has shown it, by version.
    pub log: Vec<Rc<LogNode>>,
    /// The highest `delivered_version` of any answer.
    pub acknowledged_version: u64,
    /// The epoch and the head of the last `GroupLogPage`.
    pub last_page: Option<(u64, GroupPosition)>,
    /// The logs that the submitted entries can form, by hash. It lacks those with an unobserved leave.
    nodes: BTreeMap<Bytes, Rc<LogNode>>,
    /// A leave has no fixed position.
    leaves: Vec<(AccountId, u64, GroupEntry)>,
}

/// A log after its last entry.
pub struct LogNode {
    pub state: GroupState,
    pub entry: GroupEntry,
    parent: Option<Rc<LogNode>>,
}

impl GroupModel {
    pub fn new(creator_index: usize, creator_id: AccountId, change_id: Bytes) -> Self {
        let state = GroupState::new(GroupId::derive(creator_id, &change_id));
        let root = Rc::new(LogNode { state, entry: GroupEntry::default(), parent: None });
        let (log, nodes) = (vec![Rc::clone(&root)], [(Bytes::new(), root)].into());
        Self { change_id, creator_index, log, acknowledged_version: 0, last_page: None, nodes, leaves: Vec::new() }
    }

    pub fn group_id(&self) -> GroupId {
        self.log[0].state.group_id()
    }

    pub fn version(&self) -> u64 {
        self.log.len() as u64 - 1
    }

    /// Notes that a device submits `entry`, which it has signed at `base_version`. Fails if the relay must refuse it.
    pub fn submit_entry(&mut self, base_version: u64, entry: &GroupEntry) -> Result<GroupPosition, GroupError> {
        let parent = Rc::clone(&self.log[base_version as usize]);
        let mut state = parent.state.clone();
        let effect = state.apply(entry)?;
        if matches!(effect.change.action, Some(Action::Leave(_))) {
            self.leaves.push((effect.author.account_id, base_version, entry.clone()));
        }
        let position = state.head().clone();
        self.nodes
            .insert(position.hash.clone(), Rc::new(LogNode { state, entry: entry.clone(), parent: Some(parent) }));
        Ok(position)
    }

    /// Checks that submitted entries lead to `position` and, unless the relay `may_lose_data`, that it has no other history.
    pub fn observe_position(&mut self, position: &GroupPosition, may_lose_data: bool) -> CheckResult<Rc<LogNode>> {
        let node = self.nodes.get(&position.hash).cloned().or_else(|| {
            self.nodes.values().find_map(|node| self.search_leaves(node, node.state.head(), &mut Vec::new(), position))
        });
        let node = node.filter(|node| node.state.head() == position);
        let node = node.ok_or_else(|| format!("no valid log of group {} has {position:?}", self.group_id()))?;
        let mut log = Vec::from_iter(std::iter::successors(Some(Rc::clone(&node)), |node| node.parent.clone()));
        log.reverse();
        self.nodes.extend(log.iter().map(|node| (node.state.head().hash.clone(), Rc::clone(node))));
        let is_forked = log.iter().zip(&self.log).any(|(left, right)| left.state.head() != right.state.head());
        ensure!(!is_forked || may_lose_data, "group {} has two histories through {position:?}", self.group_id());
        if is_forked || log.len() > self.log.len() {
            self.log = log;
        }
        Ok(node)
    }

    /// Whether the relay may have appended an entry that no answer has shown.
    pub fn may_be_longer(&self) -> bool {
        let last = &self.log[self.log.len() - 1].state;
        let is_child = |node: &Rc<LogNode>| node.parent.as_ref().is_some_and(|it| it.state.head() == last.head());
        let can_leave = |(account_id, base_version, _): &(AccountId, u64, GroupEntry)| {
            last.members().get(account_id).is_some_and(|member| member.join_version <= *base_version)
        };
        self.nodes.values().any(is_child) || self.leaves.iter().any(can_leave)
    }

    /// Lists the heads that the home shard of `account_id` may have once it has committed `min_version`.
    pub fn list_possible_heads(&self, account_id: AccountId, min_version: u64) -> Vec<Option<GroupHead>> {
        let heads = self.log.iter().scan(None, |head: &mut Option<GroupHead>, node| {
            let was_member = head.as_ref().is_some_and(|head| head.is_member);
            if node.state.is_created() && (was_member || node.state.members().contains_key(&account_id)) {
                *head = Some(node.build_head(account_id));
            }
            Some(head.clone())
        });
        heads.skip(min_version as usize).collect()
    }

    /// Returns the log with `target` that `node`, at `position` after `path`, reaches by further leaves.
    fn search_leaves<'a>(
        &'a self,
        node: &Rc<LogNode>,
        position: &GroupPosition,
        path: &mut Vec<&'a (AccountId, u64, GroupEntry)>,
        target: &GroupPosition,
    ) -> Option<Rc<LogNode>> {
        if position == target {
            return path.iter().try_fold(Rc::clone(node), |parent, (.., entry)| {
                let mut state = parent.state.clone();
                state.apply(entry).ok()?;
                Some(Rc::new(LogNode { state, entry: entry.clone(), parent: Some(parent) }))
            });
        }
        if !(1..=MAX_UNOBSERVED_LEAVE_COUNT).contains(&target.version.saturating_sub(position.version)) {
            return None;
        }
        self.leaves.iter().find_map(|leave @ (account_id, base_version, entry)| {
            node.state.members().get(account_id).filter(|member| member.join_version <= *base_version)?;
            if path.iter().any(|(other_id, ..)| other_id == account_id) {
                return None;
            }
            path.push(leave);
            let result = self.search_leaves(node, &entry.compute_position(position), path, target);
            path.pop();
            result
        })
    }
}

impl LogNode {
    /// Returns the head that its entry gives `account_id`, without a sequence.
    pub fn build_head(&self, account_id: AccountId) -> GroupHead {
        let [is_member, may_post, may_write_state] = [GroupRight::Member, GroupRight::Post, GroupRight::WriteState]
            .map(|right| self.state.has_right(account_id, right));
        let (group_id, position) = (self.state.group_id().to_bytes(), Some(self.state.head().clone()));
        GroupHead { group_id, position, is_member, may_post, may_write_state, sequence: 0 }
    }
}

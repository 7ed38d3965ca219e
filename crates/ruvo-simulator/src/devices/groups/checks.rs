//! Checks the relay's answers about groups. After a loss of data, only their consistency with some valid log is checked.

use ruvo_protocol::wire::{
    self, ErrorCode, GroupHead, GroupHeadChanged, GroupLogPage, GroupPosition, GroupRight, SendResult, response,
};
use ruvo_protocol::{AccountId, GroupAuthorization};

use crate::devices::ledger::Ledger;
use crate::scheduler::Scheduler;
use crate::{CheckResult, ensure};

/// What the response to a request about groups must say. Each version was known when the request was made.
#[derive(Debug)]
pub enum GroupExpectation {
    Append {
        group_index: usize,
        /// The position of a valid entry other than a leave, which may follow any other.
        position: Option<GroupPosition>,
        may_succeed: bool,
        /// Besides a conflict.
        refusal_codes: Vec<ErrorCode>,
        epoch: u64,
    },
    Log {
        group_index: usize,
        account_id: AccountId,
        known_version: u64,
        min_version: u64,
        min_delivered_version: u64,
    },
    Heads {
        account_id: AccountId,
        acknowledged_versions: Vec<u64>,
    },
    /// A request that does not change a group of a relay that has lost nothing.
    Repair,
}

/// The group that a send names.
#[derive(Clone, Copy)]
pub struct GroupSend {
    pub group_index: usize,
    pub right: GroupRight,
    /// At its creation.
    pub acknowledged_version: u64,
}

impl GroupExpectation {
    pub fn check_response(
        self,
        result: Result<Option<response::Kind>, wire::Error>,
        ledger: &mut Ledger,
        scheduler: &mut Scheduler,
    ) -> CheckResult {
        let may_lose_data = ledger.may_have_lost_groups;
        match (self, result) {
            (
                Self::Append { group_index, position, may_succeed: true, .. },
                Ok(Some(response::Kind::AppendedGroupEntry(appended))),
            ) => {
                let actual = appended.position.unwrap_or_default();
                ensure!(position.is_none_or(|position| position == actual), "an entry was appended at {actual:?}");
                ledger.groups[group_index].observe_position(&actual, may_lose_data)?;
                scheduler.add_count("groups.appends", 1);
            }
            (Self::Append { group_index, position, epoch, .. }, Err(error))
                if error.code() == ErrorCode::GroupLogConflict =>
            {
                let group = &ledger.groups[group_index];
                let find_position = |version| group.log.get(version as usize).map(|node| node.state.head());
                let is_appended = position.as_ref().is_some_and(|it| find_position(it.version) == Some(it));
                // A copy of the request that named an earlier epoch may have been answered first.
                let has_epoch = group.last_page.as_ref().is_some_and(|&(last_epoch, _)| last_epoch == epoch);
                ensure!(!is_appended || !has_epoch || ledger.may_change_epoch, "an appended entry has a conflict");
                scheduler.add_count("groups.conflicts", 1);
            }
            (Self::Append { refusal_codes, .. }, Err(error))
                if refusal_codes.contains(&error.code()) || may_lose_data =>
            {
                scheduler.add_count("groups.refused_entries", 1);
            }
            (
                Self::Log { group_index, account_id, known_version, min_version, min_delivered_version },
                Ok(Some(response::Kind::GroupLog(page))),
            ) => {
                ledger.check_log_page(group_index, account_id, known_version, min_version, &page)?;
                let min_delivered_version = min_delivered_version.min(page.head.unwrap_or_default().version);
                ensure!(
                    page.delivered_version >= min_delivered_version || may_lose_data,
                    "delivered_version is {}, although the outboxes were empty at {min_delivered_version}",
                    page.delivered_version
                );
                scheduler.add_count("groups.pages", 1);
            }
            (Self::Heads { account_id, acknowledged_versions }, Ok(Some(response::Kind::GroupHeads(list)))) => {
                for (group_index, min_version) in acknowledged_versions.into_iter().enumerate() {
                    let group_id = ledger.groups[group_index].group_id();
                    let head = list.heads.iter().find(|head| head.group_id == group_id.0[..]);
                    ledger.check_head(group_index, account_id, head, min_version)?;
                }
                scheduler.add_count("groups.listed_heads", list.heads.len() as u64);
            }
            (Self::Repair, result) => scheduler.add_count(&format!("groups.repairs.{}", result.is_ok()), 1),
            (expectation, result) => return Err(format!("a request got {result:?}, expected {expectation:?}")),
        }
        Ok(())
    }
}

impl Ledger {
    /// Returns the `Envelope.group_authorization` of a send.
    pub fn encode_authorization(&self, send: Option<GroupSend>) -> Vec<u8> {
        let build =
            |it: GroupSend| GroupAuthorization { group_id: self.groups[it.group_index].group_id(), right: it.right };
        send.map_or_else(Vec::new, |send| build(send).encode().to_vec())
    }

    /// Checks that the sender's rights at some version since `send` was created explain its `result`.
    pub fn check_group_result(
        &self,
        send: GroupSend,
        account_id: AccountId,
        result: Option<&SendResult>,
    ) -> CheckResult {
        let group = &self.groups[send.group_index];
        let refusal_code = result.and_then(|result| result.refusal.as_ref()).map(wire::Error::code);
        let predict_code = |head: Option<GroupHead>| match head.filter(|head| head.is_member) {
            None => Some(ErrorCode::NotMember),
            Some(head) => (!head.has_right(send.right)).then_some(ErrorCode::PermissionDenied),
        };
        let heads = group.list_possible_heads(account_id, send.acknowledged_version);
        let codes = Vec::from_iter(heads.into_iter().map(predict_code));
        ensure!(
            codes.contains(&refusal_code) || group.may_be_longer() || self.may_have_lost_groups,
            "a send to group {} has the refusal {refusal_code:?}, expected one of {codes:?}",
            group.group_id()
        );
        Ok(())
    }

    /// Checks a `change` that follows `last_sequence` on its connection, and returns its sequence.
    pub fn check_head_change(
        &mut self,
        account_id: AccountId,
        change: &GroupHeadChanged,
        last_sequence: u64,
    ) -> CheckResult<u64> {
        let head = change.head.as_ref().ok_or("GroupHeadChanged has no head")?;
        ensure!(
            head.sequence == last_sequence + 1,
            "GroupHeadChanged has sequence {} after {last_sequence}",
            head.sequence
        );
        let group_index = self.groups.iter().position(|group| head.group_id == group.group_id().0[..]);
        let group_index = group_index.ok_or("GroupHeadChanged names an unknown group")?;
        self.check_head(group_index, account_id, Some(head), 0)?;
        let node = self.groups[group_index].observe_position(&head.position.clone().unwrap_or_default(), true)?;
        ensure!(change.entry.as_ref().is_none_or(|entry| *entry == node.entry), "GroupHeadChanged has a wrong entry");
        Ok(head.sequence)
    }

    fn check_head(
        &mut self,
        group_index: usize,
        account_id: AccountId,
        head: Option<&GroupHead>,
        min_version: u64,
    ) -> CheckResult {
        let (group, head) = (&mut self.groups[group_index], head.map(|head| GroupHead { sequence: 0, ..head.clone() }));
        if let Some(head) = &head {
            let node = group.observe_position(&head.position.clone().unwrap_or_default(), self.may_have_lost_groups)?;
            ensure!(*head == node.build_head(account_id), "account {account_id} has the wrong rights in {head:?}");
        }
        ensure!(
            self.may_have_lost_groups || group.list_possible_heads(account_id, min_version).contains(&head),
            "account {account_id} has {head:?}, although version {min_version} was acknowledged"
        );
        Ok(())
    }

    fn check_log_page(
        &mut self,
        group_index: usize,
        account_id: AccountId,
        known_version: u64,
        min_version: u64,
        page: &GroupLogPage,
    ) -> CheckResult {
        let (group, head) = (&mut self.groups[group_index], page.head.clone().unwrap_or_default());
        group.observe_position(&head, self.may_have_lost_groups)?;
        let log = &group.log[..=head.version as usize];
        let is_member = |version: u64| group.log[version as usize].state.members().contains_key(&account_id);
        let start_version = known_version.min(head.version) as usize;
        let readable = if (0..=head.version).any(is_member) { &log[start_version + 1..] } else { &[] };
        ensure!(
            page.start.as_ref() == Some(log[start_version].state.head())
                && page.entries.iter().eq(readable.iter().take(256).map(|node| &node.entry)),
            "account {account_id} got a wrong page of group {} after version {known_version}",
            group.group_id()
        );
        let is_removal = head.version > 0 && is_member(head.version - 1) && !is_member(head.version);
        let is_hidden = !is_member(head.version) && !is_removal && (0..head.version).any(is_member);
        ensure!(!is_hidden, "former member {account_id} has read version {}", head.version);
        let is_current = self.may_have_lost_groups
            || head.version >= min_version
            || (is_removal && !(head.version..=min_version).any(is_member));
        ensure!(is_current, "a page ends at version {}, expected at least {min_version}", head.version);
        ensure!(page.delivered_version <= head.version, "delivered_version exceeds the head");
        group.acknowledged_version = group.acknowledged_version.max(page.delivered_version);
        group.last_page = Some((page.epoch, head));
        Ok(())
    }
}

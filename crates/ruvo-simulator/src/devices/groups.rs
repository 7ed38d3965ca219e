//! Devices change, read and repair group logs. They share what they know, but sign some changes on an earlier version.

mod checks;
mod model;

use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    self, AppendGroupLog, CreateGroup, ErrorCode, GetGroupLog, GroupPolicy, GroupRight, LeaveGroup, ListGroupHeads,
    RemoveDeletedAccount, ResendGroupHead, UpdateGroup, request,
};
use ruvo_protocol::{AccountId, GroupState, encode_account_ids};

pub use self::checks::{GroupExpectation, GroupSend};
pub use self::model::GroupModel;
use super::ledger::{Exclusion, Ledger, MailboxKey};
use super::requests::Expectation;
use crate::scheduler::Random;

const MAX_GROUP_COUNT: usize = 3;

type Request = (request::Kind, Expectation);

/// Returns a random request of `device` about a random group, which may be new.
pub fn build_group_request(device: MailboxKey, ledger: &mut Ledger, random: &mut Random) -> Request {
    let account_id = ledger.get_account_id(device.account_index);
    if ledger.groups.is_empty() || (ledger.groups.len() < MAX_GROUP_COUNT && random.draw_bool(0.03)) {
        ledger.groups.push(GroupModel::new(device.account_index, account_id, random.draw_id()));
        return build_append(device, ledger.groups.len() - 1, ledger, random);
    }
    let group_index = random.draw_index(ledger.groups.len());
    let group = &ledger.groups[group_index];
    let may_append = match group.version() {
        0 => group.creator_index == device.account_index,
        _ => group.last_page.is_some(),
    };
    let state = &group.log[group.version() as usize].state;
    let append_probability = if state.is_admin(account_id) || state.version() == 0 { 0.7 } else { 0.1 };
    match random.draw_index(8) {
        _ if ledger.may_have_lost_groups
            && let Some(repair) = build_repair(group).filter(|_| random.draw_bool(0.6)) =>
        {
            repair
        }
        _ if may_append && random.draw_bool(append_probability) => build_append(device, group_index, ledger, random),
        0 => {
            let account_id = ledger.get_account_id(random.draw_index(ledger.accounts.len())).to_bytes();
            let resend = ResendGroupHead { group_id: group.group_id().to_bytes(), account_id };
            (request::Kind::ResendGroupHead(resend), Expectation::Group(GroupExpectation::Repair))
        }
        1..4 => build_head_list(account_id, ledger),
        _ => build_log_read(account_id, group_index, random.draw_index(group.log.len() + 1) as u64, 0, ledger),
    }
}

/// Returns the requests that show whether every known entry has reached `account_id`. Every outbox must be empty.
pub fn build_final_requests(account_id: AccountId, ledger: &Ledger) -> Vec<Request> {
    let groups = ledger.groups.iter().enumerate();
    let reads = groups.map(|(index, group)| build_log_read(account_id, index, 0, group.acknowledged_version, ledger));
    reads.chain((!ledger.groups.is_empty()).then(|| build_head_list(account_id, ledger))).collect()
}

/// Selects a group and a right for a send, if there is a group.
pub fn draw_group_send(ledger: &Ledger, random: &mut Random) -> Option<GroupSend> {
    let group_index = (!ledger.groups.is_empty()).then(|| random.draw_index(ledger.groups.len()))?;
    let right = random.choose(&[GroupRight::Member, GroupRight::Post, GroupRight::WriteState]);
    Some(GroupSend { group_index, right, acknowledged_version: ledger.groups[group_index].acknowledged_version })
}

fn build_head_list(account_id: AccountId, ledger: &Ledger) -> Request {
    let acknowledged_versions = ledger.groups.iter().map(|group| group.acknowledged_version).collect();
    let expectation = GroupExpectation::Heads { account_id, acknowledged_versions };
    (request::Kind::ListGroupHeads(ListGroupHeads::default()), Expectation::Group(expectation))
}

fn build_log_read(
    account_id: AccountId,
    group_index: usize,
    known_version: u64,
    min_delivered_version: u64,
    ledger: &Ledger,
) -> Request {
    let (group_id, min_version) =
        (ledger.groups[group_index].group_id().to_bytes(), ledger.groups[group_index].version());
    let expectation =
        GroupExpectation::Log { group_index, account_id, known_version, min_version, min_delivered_version };
    let request = GetGroupLog { group_id, known_version, awaited_version: known_version };
    (request::Kind::GetGroupLog(request), Expectation::Group(expectation))
}

/// Returns the request that restores the entry after the head of the last page, if devices know one.
fn build_repair(group: &GroupModel) -> Option<Request> {
    let (_, head) = group.last_page.as_ref()?;
    let entry = Some(group.log.get(head.version as usize + 1)?.entry.clone());
    let request = AppendGroupLog {
        group_id: group.group_id().to_bytes(),
        entry,
        epoch: 0,
        repaired_position: Some(head.clone()),
    };
    Some((request::Kind::AppendGroupLog(request), Expectation::Group(GroupExpectation::Repair)))
}

fn build_append(device: MailboxKey, group_index: usize, ledger: &mut Ledger, random: &mut Random) -> Request {
    let group = &ledger.groups[group_index];
    let base_version = group.version() - u64::from(group.version() > 1 && random.draw_bool(0.15));
    let state = &group.log[base_version as usize].state;
    let (action, deletion) = draw_action(device.account_index, state, ledger, random);
    let is_leave = matches!(action, Action::Leave(_));
    let change_id = if base_version == 0 { group.change_id.clone() } else { random.draw_id() };
    let entry = ledger.accounts[device.account_index].identity.sign_group_action(
        device.device_index,
        state,
        action,
        &change_id,
    );

    let group = &mut ledger.groups[group_index];
    let result = group.submit_entry(base_version, &entry);
    let mut refusal_codes = Vec::from_iter(result.clone().err().map(|error| wire::Error::from(error).code()));
    // At its later position, a leave may be invalid for another reason, or valid, or already complete.
    refusal_codes.extend(is_leave.then_some([ErrorCode::PermissionDenied]).into_iter().flatten());
    refusal_codes.extend(deletion.filter(|&it| it != Some(Exclusion::Confirmed)).map(|_| ErrorCode::PermissionDenied));
    let may_succeed = (result.is_ok() || is_leave) && deletion != Some(None);
    let (position, epoch) =
        (result.ok().filter(|_| !is_leave), group.last_page.as_ref().map_or(0, |&(epoch, _)| epoch));
    let request =
        AppendGroupLog { group_id: group.group_id().to_bytes(), entry: Some(entry), epoch, repaired_position: None };
    let expectation = GroupExpectation::Append { group_index, position, may_succeed, refusal_codes, epoch };
    (request::Kind::AppendGroupLog(request), Expectation::Group(expectation))
}

/// Returns an action and, if it removes a deleted account, how far that account's deletion has come.
fn draw_action(
    author_index: usize,
    state: &GroupState,
    ledger: &Ledger,
    random: &mut Random,
) -> (Action, Option<Option<Exclusion>>) {
    // An account that has yet to sign up would get no head.
    let accounts = ledger.accounts.iter().filter(|account| account.confirmed_version > 0 || !account.has_devices);
    let author_id = ledger.get_account_id(author_index);
    let other_ids = Vec::from_iter(accounts.map(|account| account.identity.account_id()).filter(|&id| id != author_id));
    let mut select_accounts = |probability, is_eligible: &dyn Fn(AccountId) -> bool| {
        Vec::from_iter(other_ids.iter().copied().filter(|&id| is_eligible(id) && random.draw_bool(probability)))
    };
    let is_member = |account_id| state.members().contains_key(&account_id);
    if !state.is_created() {
        return (
            Action::Create(CreateGroup {
                account_ids: encode_account_ids(select_accounts(0.7, &|_| true)),
                policy: None,
            }),
            None,
        );
    }
    let removed_ids = select_accounts(0.15, &is_member);
    // An admin without a device would end the group's changes.
    let has_devices = |id| ledger.accounts.iter().any(|it| it.has_devices && it.identity.account_id() == id);
    let is_kept = |id| is_member(id) && !removed_ids.contains(&id) && has_devices(id);
    let mut update = UpdateGroup {
        added_account_ids: encode_account_ids(select_accounts(0.5, &|id| !is_member(id))),
        promoted_account_ids: encode_account_ids(select_accounts(0.2, &|id| is_kept(id) && !state.is_admin(id))),
        demoted_account_ids: encode_account_ids(select_accounts(0.1, &|id| is_kept(id) && state.is_admin(id))),
        removed_account_ids: encode_account_ids(removed_ids.clone()),
        ..UpdateGroup::default()
    };
    let (only_admins_post, only_admins_write_state) = (random.draw_bool(0.4), random.draw_bool(0.4));
    update.policy = random.draw_bool(0.3).then_some(GroupPolicy { only_admins_post, only_admins_write_state });
    let leave_probability = if state.is_admin(author_id) { 0.03 } else { 0.6 };
    if random.draw_bool(leave_probability) {
        (Action::Leave(LeaveGroup {}), None)
    } else if random.draw_bool(0.1) {
        let deleted = ledger.accounts.iter().find(|account| account.deletion.is_some());
        let account = deleted.unwrap_or(&ledger.accounts[random.draw_index(ledger.accounts.len())]);
        let removal = RemoveDeletedAccount { account_id: account.identity.account_id().to_bytes() };
        (Action::RemoveDeleted(removal), Some(account.deletion))
    } else {
        (Action::Update(update), None)
    }
}

//! Who is certainly a member, and who is certainly none.

use super::lost_changes::is_unimported_removal;
use super::{Findings, Oracle, is_earlier_in_store};
use crate::record::{
    AccountNumber, Action, ConversationNumber, DeviceNumber, NEVER, Observation, Operation, Stage, View,
};
use crate::system::Time;

/// Ordered, so that the minimum of two is the status of being a member in both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    NonMember,
    Uncertain,
    Member,
}

/// The interval in which a device used a group's membership.
pub struct Window<'a> {
    device: DeviceNumber,
    /// The operation that used it, if any.
    operation: Option<&'a Operation>,
    /// The device may have used the membership of any time from here on.
    start: Time,
    /// It had to honor each removal that was acknowledged before this time.
    removal_time: Time,
    /// When the first copy of the operation, and when the last, had reached the relay.
    first_end: Time,
    last_end: Time,
}

impl<'a> Window<'a> {
    pub fn cover_operation(operation: &'a Operation) -> Self {
        let removal_time = operation.membership_time;
        Self {
            device: operation.device,
            operation: Some(operation),
            start: operation.created_at.min(removal_time),
            removal_time,
            first_end: operation.acknowledged_at.min(operation.settled_at),
            last_end: operation.settled_at,
        }
    }

    pub fn cover_observation(observation: &Observation) -> Self {
        let &Observation { device, synced_at, time, .. } = observation;
        Self { device, operation: None, start: synced_at, removal_time: synced_at, first_end: time, last_end: time }
    }

    /// Whether the device had to know `change`, if it was acknowledged before `time`.
    fn must_know(&self, change: &Operation, time: Time) -> bool {
        change.acknowledged_at < time || self.operation.is_some_and(|operation| is_earlier_in_store(change, operation))
    }

    /// Whether `change` may have had an effect on the device by `time`.
    fn may_know(&self, change: &Operation, time: Time) -> bool {
        let is_itself = self.operation.is_some_and(|operation| operation.number == change.number);
        let start =
            if change.device == self.device { change.created_at } else { change.compute_earliest_upload_time() };
        !is_itself && start <= time && start != NEVER
    }
}

impl Oracle<'_> {
    pub(super) fn find_status(
        &self,
        conversation: ConversationNumber,
        account: AccountNumber,
        window: &Window,
    ) -> Status {
        if let Some(accounts) = self.record.conversations[conversation].direct_accounts {
            return if accounts.contains(&account) { Status::Member } else { Status::NonMember };
        }
        let adds: Vec<_> = self.list_adds(conversation, account).collect();
        let removals: Vec<_> =
            self.record.list_operations(conversation).filter(|it| it.action == Action::Remove(account)).collect();
        let is_intact = |add: &&Operation| {
            let is_harmless = |removal: &&Operation| {
                !window.may_know(removal, window.first_end)
                    || removal.acknowledged_at.min(removal.settled_at) < add.created_at
                    || is_earlier_in_store(removal, add)
            };
            // Nobody writes in a group without knowing its creation.
            let is_creation = matches!(add.action, Action::CreateGroup(_)) && window.operation.is_some();
            removals.iter().all(is_harmless)
                && (is_creation || window.must_know(add, window.start) && self.is_effective(add))
        };
        let is_ended = |add: &&Operation| {
            let ends_add = |removal: &&Operation| {
                // The user removed a member that the device listed, so the device had one of the adds.
                let is_only_add =
                    adds.iter().filter(|it| it.created_at <= removal.created_at).all(|it| it.number == add.number);
                let is_known = add.settled_at < removal.view_time || is_earlier_in_store(add, removal) || is_only_add;
                is_known
                    && add.number < removal.number
                    && window.must_know(removal, window.removal_time)
                    && window.operation.is_none_or(|it| !is_unimported_removal(self.record, removal, it))
                    && self.is_effective(removal)
            };
            !window.may_know(add, window.last_end) || removals.iter().any(ends_add)
        };
        if adds.iter().any(is_intact) {
            Status::Member
        } else if adds.iter().all(is_ended) {
            Status::NonMember
        } else {
            Status::Uncertain
        }
    }

    pub(super) fn list_adds(
        &self,
        conversation: ConversationNumber,
        account: AccountNumber,
    ) -> impl Iterator<Item = &Operation> {
        self.record.list_operations(conversation).filter(move |operation| match &operation.action {
            Action::CreateGroup(members) => members.contains(&account),
            action => *action == Action::Add(account),
        })
    }

    pub(super) fn check_members(
        &self,
        observation: &Observation,
        conversation: ConversationNumber,
        view: &View,
        findings: &mut Findings,
    ) {
        // At the end, a gap hides only what is lost, and a change that may be lost makes no status certain.
        if view.has_gap && observation.stage != Stage::Final || view.is_direct {
            return;
        }
        let (own_account, window) = (self.get_account(observation), Window::cover_observation(observation));
        let is_member = self.find_status(conversation, own_account, &window) == Status::Member;
        for account in (0..self.record.account_ids.len()).filter(|&account| is_member || account == own_account) {
            match (self.find_status(conversation, account, &window), view.members.contains_key(&account)) {
                (Status::Member, false) => {
                    findings.report("wrong_members", format_args!("lacks a{account} in c{conversation}"))
                }
                (Status::NonMember, true) => {
                    findings.report("wrong_members", format_args!("lists a{account} in c{conversation}"))
                }
                _ => {}
            }
        }
        if observation.stage >= Stage::Settled
            && view.members.contains_key(&own_account)
            && !view.members.values().any(|it| *it)
        {
            findings.report("no_admin", format_args!("shows no admin of c{conversation}"));
        }
    }

    /// Whether `change` of the members has certainly taken effect, and stays in effect.
    fn is_effective(&self, change: &Operation) -> bool {
        change.has_succeeded()
            && self.is_durable(change)
            && match change.action {
                Action::CreateGroup(_) => true,
                Action::Remove(account) => self.may_end_roles(change, account),
                _ => self.has_admin_author(change),
            }
    }

    /// Whether the author of `change` certainly had the right to remove or demote `account`.
    pub(super) fn may_end_roles(&self, change: &Operation, account: AccountNumber) -> bool {
        // Only an admin that was promoted earlier can remove another.
        account == change.account
            || self.is_unchallenged_creator(change)
            || !self.may_be_admin(account, change) && self.has_admin_author(change)
    }

    pub(super) fn has_admin_author(&self, change: &Operation) -> bool {
        let (author, window) = (change.account, Window::cover_operation(change));
        let is_promotion = |it: &Operation| {
            it.action == Action::Promote(author)
                && it.number < change.number
                && window.must_know(it, window.start)
                && self.is_effective(it)
        };
        self.is_unchallenged_creator(change)
            || !self.may_lose_role(author, change) && self.record.list_operations(change.conversation).any(is_promotion)
    }

    fn is_unchallenged_creator(&self, change: &Operation) -> bool {
        self.find_creator(change.conversation) == change.account && !self.may_lose_role(change.account, change)
    }

    /// Whether `account` may have been removed or demoted before `change` was acknowledged.
    fn may_lose_role(&self, account: AccountNumber, change: &Operation) -> bool {
        let window = Window::cover_operation(change);
        self.record.list_operations(change.conversation).any(|it| {
            [Action::Remove(account), Action::Demote(account)].contains(&it.action)
                && window.may_know(it, window.first_end)
                && !is_earlier_in_store(change, it)
        })
    }

    /// Once the creator may have given up its role, any member may have succeeded it.
    fn may_be_admin(&self, account: AccountNumber, change: &Operation) -> bool {
        let creator = self.find_creator(change.conversation);
        let is_promotion = |it: &Operation| it.action == Action::Promote(account) && it.created_at <= change.settled_at;
        account == creator
            || self.may_lose_role(creator, change)
            || self.record.list_operations(change.conversation).any(is_promotion)
    }

    fn find_creator(&self, conversation: ConversationNumber) -> AccountNumber {
        self.record.list_operations(conversation).next().expect("a group starts with its creation").account
    }
}

//! What must hold at the end: gaps are filled and closed where that is possible, and devices agree.

use ruvo_client::StateScope;

use super::membership::{Status, Window};
use super::{Findings, Oracle};
use crate::record::{AccountNumber, Action, ConversationNumber, DisplayedMessage, NEVER, Observation, Operation};

impl Oracle<'_> {
    pub(super) fn check_gaps(&self, observation: &Observation, findings: &mut Findings) {
        for message in self.list_missing_messages(observation).filter(|it| observation.shows_gap(it.conversation)) {
            if let Some(supplier) = self.find_supplier(message, observation) {
                let name = &self.record.devices[supplier.device].name;
                findings.report("not_supplied", format_args!("lacks {message}, which {name} displays"));
            }
        }
        for (&conversation, view) in &observation.views {
            if view.has_gap
                && !self.may_lack_operation(conversation, observation)
                && self.can_verify(conversation, observation)
            {
                findings.report("false_gap", format_args!("shows a gap in c{conversation}, and lacks nothing"));
            }
            let account = self.get_account(observation);
            // Opening a direct conversation that exists accepts it, which is account state.
            let may_be_private = |it: &Operation| is_private(it) || it.action == Action::OpenDirect;
            if view.has_private_gap
                && self.has_all_devices(account)
                && !self.has_damaged_header(account, may_be_private)
            {
                findings.report("false_gap", "shows a private gap, although its account has lost no device");
            }
        }
        if observation.has_account_gap
            && self.record.relay_restored_at.is_none()
            && (0..self.record.account_ids.len()).all(|it| self.has_all_devices(it))
        {
            findings.report("false_gap", "shows that it may lack conversations, although nothing was lost");
        }
    }

    pub(super) fn check_agreement(&self, observation: &Observation, findings: &mut Findings) {
        let account = self.get_account(observation);
        for other in self.final_observations.iter().filter(|other| other.device < observation.device) {
            let (other_account, name) = (self.get_account(other), &self.record.devices[other.device].name);
            for (conversation, view) in observation.views.iter().filter(|(_, view)| !view.has_gap) {
                let Some(other_view) = other.views.get(conversation).filter(|view| !view.has_gap) else { continue };
                let are_members =
                    view.members.contains_key(&account) && other_view.members.contains_key(&other_account);
                let is_same_account = account == other_account && !view.has_private_gap && !other_view.has_private_gap;
                let differences = [
                    ("members", are_members && view.members != other_view.members),
                    ("conversation state", are_members && view.conversation_state != other_view.conversation_state),
                    ("account state", is_same_account && view.account_state != other_view.account_state),
                    ("digest", is_same_account && view.digest != other_view.digest),
                ];
                for (subject, _) in differences.iter().filter(|(_, is_different)| *is_different) {
                    findings
                        .report("divergence", format_args!("and {name} differ in the {subject} of c{conversation}"));
                }
            }
        }
    }

    /// Returns a device that displays `message`, and from which the device of `observation` may get it.
    fn find_supplier(&self, message: &Operation, observation: &Observation) -> Option<&Observation> {
        let (account, window) = (self.get_account(observation), Window::cover_observation(observation));
        let is_member = |account| self.find_status(message.conversation, account, &window) == Status::Member;
        self.final_observations.iter().copied().find(|supplier| {
            let supplier_account = self.get_account(supplier);
            // An edit that is not for the account may be all that is left after pruning or damage.
            let has_readable_text = |displayed: &DisplayedMessage| {
                let revision = &self.record.operations[displayed.revision.unwrap_or(message.number)];
                let is_damaged = self.record.devices.iter().any(|it| it.damaged_messages.contains(&message.number));
                !(is_damaged || self.is_pruned_anywhere(message))
                    || self.record.devices[supplier.device].stored_texts.contains(&message.number)
                    || self.find_addressee_status(revision, account) == Status::Member
            };
            supplier.find_message(message).is_some_and(has_readable_text)
                && (supplier_account == account
                    || is_member(account) && (supplier_account == message.account || is_member(supplier_account)))
        })
    }

    /// Whether an operation that may be addressed to the device may be missing, and no device can supply it.
    fn may_lack_operation(&self, conversation: ConversationNumber, observation: &Observation) -> bool {
        let account = self.get_account(observation);
        self.record.list_operations(conversation).any(|operation| {
            let is_missing = match operation.action {
                Action::Send => {
                    operation.failed_at == NEVER
                        && observation.find_message(operation).is_none()
                        && (!observation.earlier_messages.contains(&operation.number)
                            || self.record.devices[observation.device].damaged_messages.contains(&operation.number))
                }
                // An edit is erased with its message.
                Action::Edit { message, .. } if self.is_pruned_anywhere(&self.record.operations[message]) => {
                    !self.record.devices[observation.device].stored_texts.contains(&operation.number)
                        || !self.is_durable(operation)
                }
                _ => !self.is_durable(operation),
            };
            let is_damaged = !is_private(operation)
                && self.record.devices[observation.device].damaged_headers.contains(&operation.number);
            is_damaged || is_missing && self.find_addressee_status(operation, account) != Status::NonMember
        })
    }

    fn is_pruned_anywhere(&self, message: &Operation) -> bool {
        self.record.devices.iter().any(|device| device.pruned_before > message.created_at)
    }

    /// Whether the devices can know that nothing is missing: each author has all of its devices, or a device that
    /// received all that this one did shows no gap.
    fn can_verify(&self, conversation: ConversationNumber, observation: &Observation) -> bool {
        let direct_accounts = self.record.conversations[conversation].direct_accounts;
        let was_member = |account: AccountNumber| match direct_accounts {
            Some(accounts) => accounts.contains(&account),
            None => self.list_adds(conversation, account).next().is_some(),
        };
        let was_always_member = |account: AccountNumber| {
            let is_founder =
                self.list_adds(conversation, account).any(|add| matches!(add.action, Action::CreateGroup(_)));
            let was_removed = self.record.list_operations(conversation).any(|it| it.action == Action::Remove(account));
            direct_accounts.is_some() || is_founder && !was_removed
        };
        let account = self.get_account(observation);
        let is_member =
            self.find_status(conversation, account, &Window::cover_observation(observation)) == Status::Member;
        let is_complete = |other: &&Observation| {
            let other_account = self.get_account(other);
            other.views.get(&conversation).is_some_and(|view| !view.has_gap)
                && (other_account == account || is_member && was_always_member(other_account))
        };
        (0..self.record.account_ids.len()).filter(|&it| was_member(it)).all(|it| self.has_all_headers(it, conversation))
            || self.final_observations.iter().any(is_complete)
    }

    /// Whether no device of `account` was lost or restored.
    fn has_all_devices(&self, account: AccountNumber) -> bool {
        self.record.devices.iter().all(|device| device.account != account || !device.is_lost && !device.was_restored)
    }

    /// Whether `account` has all of its devices, and none had a damaged header in a shared lane of `conversation`.
    pub(super) fn has_all_headers(&self, account: AccountNumber, conversation: ConversationNumber) -> bool {
        self.has_all_devices(account)
            && !self.has_damaged_header(account, |it| it.conversation == conversation && !is_private(it))
    }

    /// Whether a device of `account` had a damaged header of an operation that `is_selected`.
    fn has_damaged_header(&self, account: AccountNumber, is_selected: impl Fn(&Operation) -> bool) -> bool {
        let devices = self.record.devices.iter().filter(|device| device.account == account);
        devices.flat_map(|device| &device.damaged_headers).any(|&number| is_selected(&self.record.operations[number]))
    }
}

fn is_private(operation: &Operation) -> bool {
    matches!(operation.action, Action::MarkRead(_) | Action::SetState(StateScope::Account))
}

//! Which values of app state a device may show and store.

use ruvo_client::StateScope;

use super::membership::{Status, Window};
use super::{Findings, MAX_CLOCK_ERROR, Oracle, is_earlier_in_store};
use crate::record::{AccountNumber, Action, ConversationNumber, Observation, Operation, Stage, View};

impl Oracle<'_> {
    pub(super) fn check_state(
        &self,
        observation: &Observation,
        conversation: ConversationNumber,
        view: &View,
        findings: &mut Findings,
    ) {
        let account = self.get_account(observation);
        let is_member =
            self.find_status(conversation, account, &Window::cover_observation(observation)) == Status::Member;
        let registers = [
            (StateScope::Conversation, view.conversation_state, view.has_gap),
            (StateScope::Account, view.account_state, view.has_gap || view.has_private_gap),
        ];
        for (scope, value, _) in registers.into_iter().filter(|(.., has_gap)| !has_gap) {
            let value = value.map(|number| &self.record.operations[number]);
            let later_write = self.record.list_operations(conversation).find(|write| {
                // A new member gets the current value too. Only a device with both can reveal one that raced with its add.
                let is_inherited = scope == StateScope::Conversation
                    && is_member
                    && self.is_durable(write)
                    && (observation.stage >= Stage::Settled || !self.races_with_add(write, account));
                write.action == Action::SetState(scope)
                    && value.is_none_or(|value| is_overwritten(value, write))
                    && (self.is_required(write, observation)
                        || is_inherited && self.is_binding(write, observation.synced_at))
            });
            if let Some(write) = later_write {
                let value = value.map(|value| value.number);
                findings
                    .report("stale_state", format_args!("shows the value {value:?} despite {write}, without a gap"));
            }
        }
    }

    /// Whether `write` and an add of `account` were on their way at the same time, from different devices.
    fn races_with_add(&self, write: &Operation, account: AccountNumber) -> bool {
        self.list_adds(write.conversation, account).any(|add| {
            add.device != write.device
                && add.compute_earliest_upload_time() <= write.acknowledged_at
                && write.compute_earliest_upload_time() <= add.acknowledged_at
        })
    }

    /// An account that a write did not address may have its value only if that was current when the account joined.
    pub(super) fn check_stored_state(&self, write: &Operation, account: AccountNumber, findings: &mut Findings) {
        if self.find_addressee_status(write, account) != Status::NonMember {
            return;
        }
        let may_inherit_value = |add: &Operation| {
            let hides_value = |later: &Operation| {
                later.action == write.action
                    && is_overwritten(write, later)
                    && self.is_binding(later, add.created_at.min(add.membership_time))
                    && self.is_durable(later)
            };
            add.settled_at >= write.created_at && !self.record.list_operations(write.conversation).any(hides_value)
        };
        if write.action == Action::SetState(StateScope::Account)
            || !self.list_adds(write.conversation, account).any(may_inherit_value)
        {
            findings.report("state_leak", format_args!("stores the value of {write}"));
        }
    }
}

/// Whether `later` certainly wins over `earlier`.
fn is_overwritten(earlier: &Operation, later: &Operation) -> bool {
    is_earlier_in_store(earlier, later) || earlier.acknowledged_at.saturating_add(MAX_CLOCK_ERROR) < later.created_at
}

//! Who must see each message, in which revision and order, and who must never get it.

use std::collections::BTreeSet;

use ruvo_client::FailureReason;

use super::membership::Status;
use super::{Findings, Oracle, is_earlier_in_store};
use crate::record::{Action, DeviceNumber, DisplayedMessage, NEVER, Observation, Operation, Reordering, Stage, View};

impl Oracle<'_> {
    pub(super) fn check_messages(&self, observation: &Observation, findings: &mut Findings) {
        for message in self.list_missing_messages(observation).filter(|it| !observation.shows_gap(it.conversation)) {
            match observation.earlier_messages.contains(&message.number) {
                true => findings.report("hidden_message", format_args!("no longer displays {message}")),
                false if observation.views.contains_key(&message.conversation) => {
                    findings.report("silent_gap", format_args!("shows neither {message} nor a gap"));
                }
                false => findings
                    .report("silent_conversation", format_args!("shows neither {message}, its conversation nor a gap")),
            }
        }
        for view in observation.views.values() {
            self.check_order(view, findings);
            for displayed in &view.messages {
                self.check_authorization(observation, view, displayed, findings);
                self.check_revision(observation, view, displayed, findings);
                self.check_read_state(observation, view, displayed, findings);
            }
        }
    }

    /// Returns the messages that the device must have, and neither displays nor may have pruned.
    pub(super) fn list_missing_messages(&self, observation: &Observation) -> impl Iterator<Item = &Operation> {
        self.record.operations.iter().filter(move |message| {
            message.action == Action::Send
                && message.created_at >= observation.pruned_before
                && observation.find_message(message).is_none()
                && (self.is_required(message, observation) || self.is_shown_elsewhere(message, observation))
        })
    }

    /// Checks the files of `device`, in which no query may find what it must not have.
    pub(super) fn check_stored_texts(&self, device: DeviceNumber, findings: &mut Findings) {
        let (account, operations) = (self.record.devices[device].account, &self.record.operations);
        let observation = self.final_observations.iter().find(|observation| observation.device == device);
        for operation in self.record.devices[device].stored_texts.iter().map(|&number| &operations[number]) {
            let message = match operation.action {
                Action::Send => operation,
                Action::Edit { message, .. } => &operations[message],
                _ => {
                    self.check_stored_state(operation, account, findings);
                    continue;
                }
            };
            if self.find_addressee_status(operation, account) == Status::NonMember {
                findings.report("leak", format_args!("stores the text of {operation}"));
            }
            let is_deleted = |observation: &&Observation| match observation.find_message(message) {
                Some(displayed) => displayed.revision.is_none(),
                None => !observation.shows_gap(message.conversation) && self.has_binding_delete(message, observation),
            };
            if observation.is_some_and(is_deleted) {
                findings.report("deleted_text", format_args!("stores the deleted text of {operation}"));
            }
        }
    }

    /// Checks what `device` reported about its own operations.
    pub(super) fn check_results(&self, device: DeviceNumber, findings: &mut Findings) {
        for operation in self.record.operations.iter().filter(|operation| operation.device == device) {
            if operation.failed_at != NEVER && self.must_succeed(operation) {
                findings.report("wrong_failure", format_args!("reports the authorized {operation} as failed"));
            }
            if operation.settled_at == NEVER && self.final_observations.iter().any(|it| it.device == device) {
                findings.report("dead_end", format_args!("never sends {operation}"));
            }
        }
    }

    /// Whether the author of `operation` certainly had the role for it.
    fn must_succeed(&self, operation: &Operation) -> bool {
        self.find_author_status(operation) == Status::Member
            && !self.is_reissued_too_late(operation)
            && !self.follows_failed_removal(operation)
            && !self.awaits_lost_entry(operation)
            && !self.lacks_evidence_for_import(operation)
            && match operation.action {
                Action::Edit { message, .. } => {
                    let target = &self.record.operations[message];
                    // A later restore may have sent the target after all.
                    target.failed_at == NEVER && !(target.is_restored && target.first_failed_at <= operation.failed_at)
                }
                // Before its upload, another change can make it invalid.
                Action::Add(_) | Action::Promote(_) => {
                    operation.acknowledged_at != NEVER && self.has_admin_author(operation)
                }
                Action::Remove(account) | Action::Demote(account) => {
                    operation.acknowledged_at != NEVER && self.may_end_roles(operation, account)
                }
                _ => true,
            }
    }

    /// Whether `operation` has failed with its device's earlier removal , so as not to reach that account.
    fn follows_failed_removal(&self, operation: &Operation) -> bool {
        let is_simultaneous = |it: &Operation| [it.first_failed_at, it.failed_at].contains(&operation.failed_at);
        self.list_failed_removals_before(operation).any(is_simultaneous)
    }

    /// Returns the removals that failed while `operation` waited behind them.
    pub(super) fn list_failed_removals_before(&self, operation: &Operation) -> impl Iterator<Item = &Operation> {
        self.record.list_operations(operation.conversation).filter(|it| {
            matches!(it.action, Action::Remove(_))
                && is_earlier_in_store(it, operation)
                && (operation.created_at..NEVER).contains(&it.first_failed_at)
        })
    }

    /// Whether `operation` has failed while the relay lacked an entry of its group's log, which the account's head may name.
    fn awaits_lost_entry(&self, operation: &Operation) -> bool {
        let mut changes = self.record.list_operations(operation.conversation);
        changes.any(|it| it.lost_at < operation.failed_at && operation.created_at < it.settled_at)
    }

    /// Whether `operation` has failed because its device had a gap from before the import of its group. A log ends that for
    /// changes of members, unless a restore of the relay has lost it or has permitted a second one.
    fn lacks_evidence_for_import(&self, operation: &Operation) -> bool {
        let has_imported = |it: &Operation| {
            it.created_at > self.record.upgraded_at
                && it.action == Action::Send
                && it.acknowledged_at < operation.created_at
                && self.find_addressee_status(it, operation.account) == Status::Member
        };
        let is_before_log = || !self.record.list_operations(operation.conversation).any(has_imported);
        self.record.conversations[operation.conversation].is_imported
            && match operation.gap_failure_reason {
                Some(FailureReason::MissingMembership) => is_before_log() || self.record.relay_restored_at.is_some(),
                Some(FailureReason::Restored) => {
                    operation.is_restored && (is_before_log() || self.record.relay_restored_at.is_some())
                }
                _ => false,
            }
    }

    /// Whether a restored outbox may have had the only copy of `operation` after its author, or the account that it
    /// promotes, had lost a role.
    fn is_reissued_too_late(&self, operation: &Operation) -> bool {
        let needs_admin =
            matches!(operation.action, Action::Add(_) | Action::Remove(_) | Action::Promote(_) | Action::Demote(_));
        let ends_role = |it: &Operation| {
            (it.action == Action::Remove(operation.account)
                || matches!(operation.action, Action::Promote(account) if it.action == Action::Remove(account))
                || needs_admin && it.action == Action::Demote(operation.account))
                && it.created_at < operation.failed_at
                && it.settled_at > operation.created_at
        };
        self.may_lack_first_copy(operation) && self.record.list_operations(operation.conversation).any(ends_role)
    }

    /// Whether `operation` was in a restored outbox, and no device certainly has what the earlier store uploaded.
    pub(super) fn may_lack_first_copy(&self, operation: &Operation) -> bool {
        let has_first_copy = |account| {
            self.has_original_device(account) && self.find_addressee_status(operation, account) == Status::Member
        };
        operation.is_restored
            && (self.record.may_be_undelivered(operation) || !(0..self.record.account_ids.len()).any(has_first_copy))
    }

    pub(super) fn check_reorderings(&self, device: DeviceNumber, findings: &mut Findings) {
        for reordering in self.record.reorderings.iter().filter(|reordering| reordering.device == device) {
            let [earlier, later] = [reordering.earlier, reordering.later].map(|number| &self.record.operations[number]);
            if is_earlier_in_store(earlier, later)
                && !(reordering.has_gap && self.may_miss_envelope(earlier, reordering))
                && self.is_binding(earlier, NEVER)
                && self.find_addressee_status(earlier, self.record.devices[device].account) == Status::Member
            {
                findings.report("delivery_order", format_args!("displayed {later} before {earlier}"));
            }
        }
    }

    /// Whether a fault may have kept `message`, its key or its group's entries from the mailbox of the device of `reordering`,
    /// or may have taken it from that device's store.
    fn may_miss_envelope(&self, message: &Operation, reordering: &Reordering) -> bool {
        let device = &self.record.devices[reordering.device];
        self.record.may_be_undelivered(message)
            || self.record.first_outage_at.is_some_and(|time| time < reordering.time)
            || self.record.relay_restores.iter().any(|restore| restore.time < reordering.time)
            || (device.was_restored || device.is_damaged)
            || device.enrolled_at > message.created_at
            // It has no text then, and is displayed only with its delete.
            || self.record.operations.iter().any(|it| it.action == Action::Delete(message.number) && it.created_at < reordering.time)
    }

    /// Whether another device displays `message` at the end. A message is shown to all of its addressees or to none.
    fn is_shown_elsewhere(&self, message: &Operation, observation: &Observation) -> bool {
        let displays_message = |other: &&Observation| {
            other.device != message.device
                && !other.shows_gap(message.conversation)
                && other.find_message(message).is_some()
        };
        observation.stage == Stage::Final
            && self.final_observations.iter().any(displays_message)
            && self.find_addressee_status(message, self.get_account(observation)) == Status::Member
    }

    fn check_order(&self, view: &View, findings: &mut Findings) {
        let mut numbers = BTreeSet::new();
        for message in view.messages.iter().map(|displayed| &self.record.operations[displayed.number]) {
            let mut later_messages = numbers.range(message.number..).map(|&number| &self.record.operations[number]);
            if let Some(later) = later_messages.find(|it| is_earlier_in_store(message, it)) {
                findings.report("display_order", format_args!("displays {later} before {message}"));
            }
            if !numbers.insert(message.number) {
                findings.report("duplicate", format_args!("displays {message} twice"));
            }
        }
    }

    fn check_authorization(
        &self,
        observation: &Observation,
        view: &View,
        displayed: &DisplayedMessage,
        findings: &mut Findings,
    ) {
        let operation = &self.record.operations[displayed.revision.unwrap_or(displayed.number)];
        let account = self.get_account(observation);
        if displayed.revision.is_some() && self.find_addressee_status(operation, account) == Status::NonMember {
            findings.report("leak", format_args!("displays {operation}"));
        }
        if account != operation.account && !view.has_gap && observation.stage == Stage::Final {
            if operation.failed_at != NEVER {
                findings.report("failed_but_shown", format_args!("displays {operation}, which was reported as failed"));
            } else if self.find_author_status(operation) == Status::NonMember {
                findings.report("removed_author", format_args!("displays {operation} of a former member"));
            }
        }
    }

    fn check_revision(
        &self,
        observation: &Observation,
        view: &View,
        displayed: &DisplayedMessage,
        findings: &mut Findings,
    ) {
        let message = &self.record.operations[displayed.number];
        let Some(revision) = displayed.revision else {
            if !self.record.operations.iter().any(|it| it.action == Action::Delete(message.number)) {
                findings.report("wrong_revision", format_args!("displays {message} as deleted"));
            }
            return;
        };
        if view.has_gap {
            return;
        }
        if self.has_binding_delete(message, observation) {
            findings.report("deleted_text", format_args!("displays the deleted {message} without a gap"));
        }
        for edit in self.record.list_operations(message.conversation) {
            let replaces_revision = match edit.action {
                Action::Edit { message: target, replaced } => {
                    target == message.number && [replaced, target].contains(&revision)
                }
                _ => false,
            };
            if replaces_revision && self.is_required(edit, observation) {
                findings.report("wrong_revision", format_args!("displays #{revision} despite {edit}, without a gap"));
            }
        }
    }

    /// A delete must reach whoever has the message. That of a failed message goes to no other account, so it is lost if
    /// a restore discards it and sends the message from an earlier outbox.
    fn has_binding_delete(&self, message: &Operation, observation: &Observation) -> bool {
        let mut operations = self.record.list_operations(message.conversation);
        let is_lost = |delete: &Operation| message.is_restored && delete.discarded_at < message.acknowledged_at;
        operations.any(|it| {
            it.action == Action::Delete(message.number) && self.is_binding(it, observation.synced_at) && !is_lost(it)
        })
    }

    fn check_read_state(
        &self,
        observation: &Observation,
        view: &View,
        displayed: &DisplayedMessage,
        findings: &mut Findings,
    ) {
        let (account, message) = (self.get_account(observation), &self.record.operations[displayed.number]);
        if message.account == account || displayed.revision.is_none() {
            return;
        }
        let mut markers = self.record.list_operations(message.conversation).filter(|it| {
            it.account == account
                && matches!(&it.action, Action::MarkRead(messages) if messages.contains(&message.number))
        });
        if !displayed.is_unread && markers.next().is_none() {
            findings.report("unseen_read", format_args!("shows {message} as read, which no marker's device displayed"));
        }
        if displayed.is_unread && !view.has_gap && !view.has_private_gap {
            let marker = markers.find(|marker| self.is_binding(marker, observation.synced_at));
            marker.inspect(|marker| {
                findings.report("lost_read_marker", format_args!("shows {message} as unread despite {marker}"))
            });
        }
    }
}

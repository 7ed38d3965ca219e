//! Unless data is lost, one sync shows every acknowledged operation. A gap is no excuse, because its sender may never return.

use super::{Findings, Oracle};
use crate::record::{Action, Observation, Operation};

impl Oracle<'_> {
    pub(super) fn check_readability(&self, observation: &Observation, findings: &mut Findings) {
        let operations = &self.record.operations;
        let find_revision = |message: usize| observation.find_message(&operations[message])?.revision;
        for operation in operations {
            let is_missing = match operation.action {
                // A message that is deleted before its upload has no text, and is displayed only with its delete.
                Action::Send => {
                    observation.find_message(operation).is_none()
                        && operations.iter().all(|it| it.action != Action::Delete(operation.number))
                }
                Action::Edit { message, replaced } => find_revision(message) == Some(replaced),
                Action::Delete(message) => find_revision(message).is_some(),
                _ => false,
            };
            if is_missing
                && operation.created_at >= observation.pruned_before
                && self.is_required(operation, observation)
                && self.is_in_mailbox(operation, observation)
                && (operation.created_at > self.record.upgraded_at
                    || self.has_earlier_membership(operation, observation))
            {
                findings.report("unreadable", format_args!("does not show the acknowledged {operation}"));
            }
        }
    }

    /// Whether the relay had `operation` and its key for the device when the sync of `observation` began.
    fn is_in_mailbox(&self, operation: &Operation, observation: &Observation) -> bool {
        self.record.devices[observation.device].enrolled_at < operation.created_at
            && operation.acknowledged_at < observation.synced_at
    }

    /// Whether the device has the changes of members that may authorize `operation`. A new one gets them only by sync.
    fn has_earlier_membership(&self, operation: &Operation, observation: &Observation) -> bool {
        let was_synced = |change: &Operation| {
            self.record.observations.iter().any(|earlier| {
                earlier.device == observation.device
                    && (change.settled_at..observation.synced_at).contains(&earlier.synced_at)
                    && earlier.views.get(&change.conversation).is_some_and(|view| !view.has_gap)
            })
        };
        self.record
            .list_operations(operation.conversation)
            .filter(|it| it.action.changes_members() || matches!(it.action, Action::CreateGroup(_)))
            .filter(|change| change.created_at < operation.acknowledged_at)
            .all(|change| self.is_in_mailbox(change, observation) || was_synced(change))
    }
}

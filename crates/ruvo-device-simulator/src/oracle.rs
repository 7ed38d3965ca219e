//! Checks a seed's record against the SDK's promises. It knows nothing of how the SDK keeps them.
//!
//! The users know only an interval in which each operation took effect. Where intervals overlap, the oracle accepts
//! either outcome, provided that all devices have the same.

mod gaps;
mod lost_changes;
mod membership;
mod messages;
mod readability;
mod revocations;
mod state;

use std::fmt::Display;

use self::membership::{Status, Window};
use crate::record::{AccountNumber, Action, DeviceNumber, NEVER, Observation, Operation, Record, Stage, Violation};
use crate::system::Time;

/// Devices estimate the relay's time, and a connection's latency is their error.
const MAX_CLOCK_ERROR: Time = Time::from_millis(200);

struct Oracle<'a> {
    record: &'a Record,
    /// One for each device that is left at the end.
    final_observations: Vec<&'a Observation>,
}

/// Collects the violations of one observation.
struct Findings<'a> {
    subject: String,
    violations: &'a mut Vec<Violation>,
}

impl Findings<'_> {
    fn report(&mut self, kind: &'static str, description: impl Display) {
        self.violations.push(Violation { kind, description: format!("{} {description}", self.subject) });
    }
}

/// If the seed `is_lossless`, a gap does not excuse a missing operation.
pub fn find_violations(mut record: Record, is_lossless: bool) -> Vec<Violation> {
    lost_changes::postpone_lost_changes(&mut record);
    let record = &record;
    let final_observations = record.observations.iter().filter(|it| it.stage == Stage::Final).collect();
    let (oracle, mut violations) = (Oracle { record, final_observations }, record.violations.clone());
    for observation in &record.observations {
        let (name, Observation { time, stage, .. }) = (&record.devices[observation.device].name, observation);
        let findings =
            &mut Findings { subject: format!("{name} at {time:.3?} ({stage:?})"), violations: &mut violations };
        oracle.check_messages(observation, findings);
        if is_lossless {
            oracle.check_readability(observation, findings);
        }
        for (&conversation, view) in &observation.views {
            oracle.check_members(observation, conversation, view, findings);
            oracle.check_state(observation, conversation, view, findings);
        }
        if observation.stage == Stage::Final {
            oracle.check_gaps(observation, findings);
            oracle.check_agreement(observation, findings);
        }
    }
    for (number, device) in record.devices.iter().enumerate() {
        let findings = &mut Findings { subject: device.name.clone(), violations: &mut violations };
        oracle.check_stored_texts(number, findings);
        oracle.check_results(number, findings);
        oracle.check_reorderings(number, findings);
        oracle.check_revocations(number, findings);
        oracle.check_late_failures(number, findings);
    }
    violations
}

impl Oracle<'_> {
    fn get_account(&self, observation: &Observation) -> AccountNumber {
        self.record.devices[observation.device].account
    }

    /// No operation of `device` fails after its acknowledgement, and none is sent after the removal before it has failed.
    fn check_late_failures(&self, device: DeviceNumber, findings: &mut Findings) {
        for operation in self.record.operations.iter().filter(|it| it.device == device) {
            // A restored backup does not know of the acknowledgement, and withdraws its failure once it has the first copy.
            let failed_at = match operation.is_restored {
                true if self.may_lack_first_copy(operation) || !self.has_reachable_author(operation) => NEVER,
                true => operation.failed_at,
                false => operation.first_failed_at,
            };
            if (operation.acknowledged_at..NEVER).contains(&failed_at) {
                findings.report("late_failure", format_args!("was told that the acknowledged {operation} has failed"));
            }
            let is_unchanged = |removal: &Operation| {
                let mut operations = self.record.list_operations(operation.conversation);
                !removal.is_restored && operations.all(|it| it.number == removal.number || it.action != removal.action)
            };
            if operation.action == Action::Send
                && operation.has_succeeded()
                && self.list_failed_removals_before(operation).any(is_unchanged)
            {
                findings.report("leak", format_args!("has sent {operation}, although the removal before it failed"));
            }
        }
    }

    /// Whether `account` is among the addressees of `operation`, if that takes effect.
    fn find_addressee_status(&self, operation: &Operation, account: AccountNumber) -> Status {
        let find_status = |it: &Operation| self.find_status(it.conversation, account, &Window::cover_operation(it));
        match operation.action {
            _ if account == operation.account => Status::Member,
            Action::MarkRead(_) | Action::SetState(ruvo_client::StateScope::Account) => Status::NonMember,
            Action::Edit { message, .. } => find_status(operation).min(find_status(&self.record.operations[message])),
            Action::Delete(message) => find_status(&self.record.operations[message]),
            _ => find_status(operation),
        }
    }

    /// Whether the author was a member for as long as `operation` was on its way, or needs no membership for it.
    fn find_author_status(&self, operation: &Operation) -> Status {
        match operation.action {
            Action::Delete(_) | Action::MarkRead(_) | Action::SetState(ruvo_client::StateScope::Account) => {
                Status::Member
            }
            _ => self.find_status(operation.conversation, operation.account, &Window::cover_operation(operation)),
        }
    }

    /// Whether `operation` was acknowledged before `time`, and nothing can take its effect away.
    fn is_binding(&self, operation: &Operation, time: Time) -> bool {
        operation.has_succeeded() && !operation.is_untraceable && operation.acknowledged_at < time
    }

    /// Whether the device of `observation` must have `operation`, or show a gap.
    fn is_required(&self, operation: &Operation, observation: &Observation) -> bool {
        self.is_binding(operation, observation.synced_at)
            && self.find_addressee_status(operation, self.get_account(observation)) == Status::Member
            && !(observation.has_account_gap && self.is_in_erased_conversation(operation))
            && !self.may_await_copy(operation, observation)
    }

    /// Whether a restore of the relay has let the device of `operation` follow an import without the add of the account of
    /// `observation`, and it has not synced without a gap since. It sends that account a copy once it knows the add.
    fn may_await_copy(&self, operation: &Operation, observation: &Observation) -> bool {
        let (record, conversation) = (self.record, operation.conversation);
        let is_informed = |it: &Observation| {
            it.device == operation.device
                && operation.created_at < it.synced_at
                && it.time <= observation.synced_at
                && !it.shows_gap(conversation)
        };
        let mut adds = self.list_adds(conversation, self.get_account(observation));
        let may_be_omitted = |add: &Operation| {
            matches!(add.action, Action::Add(_))
                && !record.is_in_log(add)
                && record.follows_relay_restore(add, operation.settled_at)
        };
        adds.any(may_be_omitted) && !record.observations.iter().any(is_informed)
    }

    /// Whether a restore of the relay and lost stores have erased every trace of the direct conversation of
    /// `operation`. Its accounts may open it again, and cannot tell that from its first opening.
    fn is_in_erased_conversation(&self, operation: &Operation) -> bool {
        let is_erased = |it: &Operation| {
            it.discarded_at != NEVER && self.final_observations.iter().all(|other| other.find_message(it).is_none())
        };
        let mut operations = self.record.list_operations(operation.conversation);
        self.record.relay_restored_at.is_some()
            && self.record.conversations[operation.conversation].direct_accounts.is_some()
            && operations.all(|it| it.created_at > operation.discarded_at || is_erased(it))
    }

    /// Whether the device that created `operation` has its intact header at the end, and has synced then.
    fn has_reachable_author(&self, operation: &Operation) -> bool {
        operation.discarded_at == NEVER
            && !self.record.devices[operation.device].damaged_headers.contains(&operation.number)
            && self.final_observations.iter().any(|it| it.device == operation.device)
    }

    /// Whether some device is certain to have `operation`, or to get it.
    fn is_durable(&self, operation: &Operation) -> bool {
        // Neither blocks nor the retention affect a group's log.
        if self.record.is_in_log(operation) {
            return operation.settled_at != lost_changes::UNBOUND
                && (operation.acknowledged_at != NEVER || operation.discarded_at == NEVER);
        }
        let is_pending_again = operation.is_restored && operation.settled_at == NEVER;
        operation.discarded_at == NEVER && !is_pending_again || !self.may_lose_uploaded_copy(operation)
    }

    /// Whether the recipients of `operation` may never get its uploaded copy, or may have lost it.
    fn may_lose_uploaded_copy(&self, operation: &Operation) -> bool {
        self.record.may_be_undelivered(operation) || self.has_lost_account()
    }

    /// Whether any account has lost what all of its devices had.
    fn has_lost_account(&self) -> bool {
        (0..self.record.account_ids.len()).any(|account| !self.has_original_device(account))
    }

    /// Whether the first device of `account` is left at the end, and was never restored.
    fn has_original_device(&self, account: AccountNumber) -> bool {
        let first_device = self.record.devices.iter().find(|device| device.account == account);
        first_device.is_some_and(|device| !device.is_lost && !device.was_restored)
    }
}

/// Whether the store in which `later` was created had `earlier`, from the same device.
fn is_earlier_in_store(earlier: &Operation, later: &Operation) -> bool {
    earlier.device == later.device && earlier.number < later.number && earlier.discarded_at > later.created_at
}

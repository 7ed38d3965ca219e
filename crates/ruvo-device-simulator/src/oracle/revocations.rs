//! No revocation without force discards the only copy of an acknowledged message.

use super::{Findings, Oracle};
use crate::record::{Action, DeviceNumber, NEVER, Operation, Revocation};
use crate::scenario::SHORT_RETENTION;

impl Oracle<'_> {
    pub(super) fn check_revocations(&self, revoker: DeviceNumber, findings: &mut Findings) {
        let record = self.record;
        for revocation in record.revocations.iter().filter(|it| it.revoker == revoker) {
            // The user of a recovery key has declared the earlier devices lost.
            if record.devices[revoker].is_recovered && revocation.device < revoker {
                continue;
            }
            for message in revocation.only_copies.iter().map(|&number| &record.operations[number]) {
                if message.action == Action::Send
                    && self.is_binding(message, revocation.time)
                    && !self.is_kept_or_erased(message, revocation)
                    && !self.may_be_lost_in_mailbox(message, revocation)
                {
                    let name = &record.devices[revocation.device].name;
                    findings.report("only_copy", format_args!("revoked {name}, which had the only copy of {message}"));
                }
            }
        }
    }

    /// Whether another device has got `message`, or a user or a flipped bit may have erased its text.
    fn is_kept_or_erased(&self, message: &Operation, revocation: &Revocation) -> bool {
        let account = self.record.devices[revocation.device].account;
        let replaces_text = |operation: &Operation| match operation.action {
            Action::Edit { message: target, .. } | Action::Delete(target) => target == message.number,
            _ => false,
        };
        self.record.operations.iter().any(replaces_text)
            || self.record.devices.iter().enumerate().any(|(number, device)| {
                number != revocation.device && device.stored_texts.contains(&message.number)
                    || device.account == account && (device.pruned_before > message.created_at || device.is_damaged)
            })
    }

    /// Whether a mailbox may have had a copy of `message` at the revocation, which a later fault may have discarded.
    fn may_be_lost_in_mailbox(&self, message: &Operation, revocation: &Revocation) -> bool {
        let (record, account) = (self.record, self.record.devices[revocation.device].account);
        let has_expired =
            record.last_loss_at == NEVER && message.acknowledged_at + 2 * SHORT_RETENTION < revocation.time;
        let may_be_delivered = message.settled_at >= record.devices[revocation.revoker].enrolled_at && !has_expired;
        // A device that revokes itself has just answered the requests of the others.
        (may_be_delivered || revocation.revoker == revocation.device)
            && (record.last_loss_at >= revocation.time
                || record.devices.iter().enumerate().any(|(number, device)| {
                    number != revocation.device
                        && device.account == account
                        && device.discarded_store_at >= revocation.time
                }))
    }
}

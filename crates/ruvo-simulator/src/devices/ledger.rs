//! What all devices have done and been told, from which follows what the relay owes them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ruvo_checker::payload::{Stamp, write_header};
use ruvo_checker::{Checker, DeviceNumber, MailboxRecord, Obligation, Operation, OperationId, Outcome};
use ruvo_protocol::wire::{Envelope, SendResult, request};
use ruvo_protocol::{AccountId, DeviceIndex};
use ruvo_replication::is_recovered_epoch;
use ruvo_session::test_identity::TestAccount;

use super::groups::{GroupModel, GroupSend};
use crate::cluster::Risk;
use crate::scheduler::Time;
use crate::{CheckResult, ensure};

/// An account, by its index in the ledger, and one of its devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MailboxKey {
    pub account_index: usize,
    pub device_index: DeviceIndex,
}

#[derive(Default)]
pub struct Ledger {
    /// Whether a new epoch may lack what an earlier one confirmed.
    pub may_lose_data: bool,
    /// Whether a loss or the clocks may remove a link record early.
    pub may_lose_link_records: bool,
    /// Whether all clocks may be wrong.
    pub may_have_wrong_time: bool,
    /// Whether the node of the current device cannot tell which of two clocks is wrong, and so uses the earlier one.
    pub may_have_early_time: bool,
    pub may_change_epoch: bool,
    /// Whether the range of a group or of an account has been at risk.
    pub may_have_lost_groups: bool,
    pub accounts: Vec<AccountModel>,
    pub groups: Vec<GroupModel>,
    pub operations: Vec<OperationModel>,
    /// The operations with an unknown outcome whose first receipt followed the start of the last drain.
    pub late_operation_ids: BTreeSet<OperationId>,
    /// Every receipt of an envelope.
    pub deliveries: Vec<Delivery>,
    /// The one-time keys that the relay has handed out.
    pub claimed_keys: BTreeSet<Bytes>,
    /// The link records that the relay has confirmed, by ID. Each record equals its ID.
    pub link_ids: Vec<Bytes>,
}

pub struct AccountModel {
    /// Its device list includes `pending_change`.
    pub identity: TestAccount,
    /// The highest device list version that the relay has confirmed, or 0 before the sign-up.
    pub confirmed_version: u32,
    /// The request that leads to the version after `confirmed_version`.
    pub pending_change: Option<request::Kind>,
    /// The epochs of the home shard that devices have seen, each with the times of the first connect and `Welcome`.
    pub epochs: Vec<(u64, Range<Time>)>,
    /// The epoch of the home shard at the end of the seed.
    pub final_epoch: u64,
    /// Its present epoch, which no device may have seen yet. It is 0 in a seed that changes no epoch.
    pub current_epoch: u64,
    /// Whether the home shard has the account at the end of the seed.
    pub exists_at_end: bool,
    /// What the faults so far may have done to the home shard.
    pub risk: Risk,
    /// The device list version of a login that followed the last risk, with the time of its `Welcome`.
    pub recovered_version: Option<(u32, Time)>,
    /// False for an account that never signs up.
    pub has_devices: bool,
    pub mailboxes: BTreeMap<DeviceIndex, MailboxModel>,
    /// By the index of the blocked account.
    pub blocks: BTreeMap<usize, Exclusion>,
    pub deletion: Option<Exclusion>,
}

/// How far a block or a deletion has come. Neither is undone within a seed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    Requested,
    Confirmed,
}

#[derive(Default)]
pub struct MailboxModel {
    /// The device list version that revokes the device, whether or not it is confirmed.
    pub revoked_version: Option<u32>,
    pub is_cloned: bool,
    /// The acknowledged operations that the mailbox must have, and so a lower bound on its last sequence.
    pub acknowledged_count: u64,
    /// What any copy of the device has received at each sequence: by epoch if data may be lost, and otherwise under 0.
    pub operation_ids: BTreeMap<(u64, u64), OperationId>,
}

pub struct OperationModel {
    pub operation: Operation,
    pub sender: MailboxKey,
    /// The epoch of the sender's last login when it created the operation, or 0.
    pub sender_epoch: u64,
    pub recipients: Vec<RecipientModel>,
    /// The send breaks a rule, so that the relay must refuse it permanently.
    pub is_invalid: bool,
    /// With a group, only the result shows whether it was refused.
    pub group: Option<GroupSend>,
    pub is_complete: bool,
    /// Whether any device has received it.
    pub is_received: bool,
}

pub struct RecipientModel {
    pub account_index: usize,
    pub named_version: u32,
    pub header_indexes: Vec<DeviceIndex>,
    pub is_explicit: bool,
    /// The device list had at least this version when the operation was created.
    pub min_version: u32,
    /// And at most this one when the operation completed.
    pub max_version: u32,
    /// A block of the sender, or the account's deletion, was confirmed when the operation was created.
    pub is_excluded: bool,
    /// Neither had been requested when the operation completed.
    pub completed_before_exclusion: bool,
    /// The sum of [`Risk::rival_round_count`] for its shard and the sender's when the operation was created.
    pub rival_round_count: u64,
    /// Only the surviving histories of both shards can have completed the operation.
    pub completed_on_survivors: bool,
    /// Whether the operation's result said that the account exists, once it has been checked.
    pub is_reported_existing: Option<bool>,
}

#[derive(Clone, Copy)]
pub struct Delivery {
    pub operation_id: OperationId,
    pub device_number: DeviceNumber,
    pub send_time: Time,
    pub receipt_time: Time,
}

/// One copy of a device, at the end of a seed.
pub struct FinalRecord {
    pub mailbox: MailboxKey,
    pub record: MailboxRecord,
}

impl OperationModel {
    fn get_send_time(&self) -> Time {
        Time::from_millis(self.operation.sent_ms.into())
    }
}

impl Delivery {
    pub fn compute_latency(&self) -> Duration {
        self.receipt_time - self.send_time
    }
}

impl AccountModel {
    pub fn requested_version(&self) -> u32 {
        self.identity.device_list().version()
    }

    /// Returns the least device list version that the shard has at `time`, if it once confirmed `version`. After the loss
    /// of a majority, the best copy may be a snapshot from before any link, and the next login shows which.
    pub fn limit_min_version(&self, version: u32, time: Time) -> u32 {
        let is_valid =
            |&(_, welcome_time): &(u32, Time)| self.risk.loss_time < Some(welcome_time) && welcome_time < time;
        let recovered_version = self.recovered_version.filter(is_valid).map_or(1, |(version, _)| version);
        if self.risk.has_lost_majority() { version.min(recovered_version) } else { version }
    }

    /// Records the `version` in the `Welcome` of a login, if it is the first that began after the last risk.
    pub fn record_recovered_version(&mut self, version: u32, login_times: Range<Time>) {
        let follows_risk = |time| self.risk.loss_time < Some(time);
        if follows_risk(login_times.start) && !self.recovered_version.is_some_and(|(_, time)| follows_risk(time)) {
            self.recovered_version = Some((version, login_times.end));
        }
    }

    /// Returns the epoch of the home shard before any recovery started one, once a device has seen it.
    pub fn find_first_epoch(&self) -> Option<u64> {
        self.epochs.iter().map(|&(epoch, _)| epoch).find(|&epoch| !is_recovered_epoch(epoch))
    }

    /// Whether a recovery has followed `login_epoch`, which is `None` for a store without a `Welcome`.
    pub fn has_recovered_since(&self, login_epoch: Option<u64>) -> bool {
        is_recovered_epoch(self.current_epoch) && Some(self.current_epoch) != login_epoch
    }

    pub fn record_epoch(&mut self, epoch: u64, login_times: Range<Time>) {
        if self.epochs.iter().all(|&(known_epoch, _)| known_epoch != epoch) {
            self.epochs.push((epoch, login_times));
        }
    }

    /// Whether the home shard may have lost what was sent at `sent_ms`. Unless its disks hid that, it must have admitted
    /// to it with a new epoch.
    fn may_have_lost(&self, sent_ms: u32) -> bool {
        self.risk.loss_time.is_some_and(|time| u128::from(sent_ms) <= time.as_millis())
            && (self.risk.is_undetectable
                || self.risk.has_second_cluster
                || self.find_first_epoch() != Some(self.final_epoch))
    }

    /// Returns what keeps the operations of the account with `sender_index` from this one.
    pub fn find_exclusion(&self, sender_index: usize) -> Option<Exclusion> {
        self.blocks.get(&sender_index).copied().max(self.deletion)
    }
}

/// Returns the header that the sender of `operation_id` attaches for the device with `device_index`.
pub fn build_header(operation_id: OperationId, device_index: DeviceIndex) -> Bytes {
    let mut header = Vec::new();
    write_header(operation_id, device_index.0, |_| 1 + operation_id as usize % 40, &mut header);
    header.into()
}

impl Ledger {
    pub fn get_account_id(&self, account_index: usize) -> AccountId {
        self.accounts[account_index].identity.account_id()
    }

    pub fn get_mailbox(&mut self, key: MailboxKey) -> &mut MailboxModel {
        self.accounts[key.account_index].mailboxes.entry(key.device_index).or_default()
    }

    /// Whether the relay has confirmed the revocation of the device.
    pub fn is_revoked(&mut self, key: MailboxKey) -> bool {
        let confirmed_version = self.accounts[key.account_index].confirmed_version;
        self.get_mailbox(key).revoked_version.is_some_and(|version| version <= confirmed_version)
    }

    /// Checks that `epoch`, in which the operation was accepted, had not been replaced when the operation was created.
    pub fn check_history(&self, operation_id: OperationId, epoch: Option<u64>) -> CheckResult {
        let model = &self.operations[operation_id as usize];
        let account = &self.accounts[model.sender.account_index];
        let Some((epoch, login_times)) = account.epochs.iter().find(|&&(known_epoch, _)| Some(known_epoch) == epoch)
        else {
            return Ok(());
        };
        let is_successor = |times: &Range<Time>| {
            login_times.end < times.start && times.end.as_millis() < model.operation.sent_ms.into()
        };
        let successor = account.epochs.iter().find(|(_, times)| is_successor(times)).map(|(epoch, _)| epoch);
        ensure!(
            successor.is_none() || account.risk.may_roll_back_silently() || account.risk.has_second_cluster,
            "two histories acknowledge sends: epoch {epoch} accepted operation {operation_id} after epoch {successor:?} began"
        );
        Ok(())
    }

    /// Records that the relay has promised to complete the operation without further action by its sender.
    pub fn record_acceptance(&mut self, operation_id: OperationId) -> CheckResult {
        let model = &mut self.operations[operation_id as usize];
        if !model.is_invalid && (model.group.is_none() || model.is_complete) {
            ensure!(
                model.operation.outcome != Outcome::Refused,
                "operation {operation_id} of a revoked device was accepted"
            );
            model.operation.outcome = Outcome::Acknowledged;
        }
        Ok(())
    }

    /// Records and checks the outcome of a send. A sender that restarts may learn it again.
    pub fn record_completion(&mut self, operation_id: OperationId, result: Option<&SendResult>) -> CheckResult {
        let model = &self.operations[operation_id as usize];
        if let Some(send) = model.group.filter(|_| !model.is_complete && !model.is_invalid) {
            let (sender, is_refused) = (model.sender, result.is_some_and(|result| result.refusal.is_some()));
            // Another copy of the sender may have confirmed a refusal, so the outcome stays unknown.
            if !is_refused && self.get_mailbox(sender).is_cloned {
                return Ok(());
            }
            self.check_group_result(send, self.get_account_id(sender.account_index), result)?;
            let model = &mut self.operations[operation_id as usize];
            ensure!(
                model.operation.outcome != Outcome::Refused,
                "operation {operation_id} of a revoked device was accepted"
            );
            model.is_invalid = is_refused;
            model.operation.outcome = if is_refused { Outcome::Refused } else { Outcome::Acknowledged };
        }
        self.record_acceptance(operation_id)?;
        // Another copy of the sender may have confirmed the result, and so discarded it.
        if !self.get_mailbox(self.operations[operation_id as usize].sender).is_cloned {
            self.check_result(operation_id, result.unwrap_or(&SendResult::default()))?;
        }
        let model = &mut self.operations[operation_id as usize];
        if std::mem::replace(&mut model.is_complete, true) || model.is_invalid {
            return Ok(());
        }
        let send_time = model.get_send_time();
        for recipient in &mut model.recipients {
            let account = &self.accounts[recipient.account_index];
            recipient.max_version = account.requested_version();
            recipient.completed_before_exclusion = account.find_exclusion(model.sender.account_index).is_none();
            let source_risk = self.accounts[model.sender.account_index].risk;
            recipient.completed_on_survivors = !source_risk.has_lost_majority_since(send_time)
                && recipient.rival_round_count == account.risk.rival_round_count + source_risk.rival_round_count;
        }
        for (key, obligation) in self.list_addressees(operation_id) {
            self.get_mailbox(key).acknowledged_count +=
                u64::from(obligation == Obligation::Required && !self.may_lose_data);
        }
        Ok(())
    }

    /// Checks an envelope's bytes, its sender, and that its sequence always holds the same operation.
    pub fn check_envelope(
        &mut self,
        key: MailboxKey,
        epoch: u64,
        sequence: u64,
        envelope: &Envelope,
    ) -> CheckResult<OperationId> {
        let stamp = Stamp::parse_body(&envelope.body, &mut Vec::new());
        let operation_id = stamp.ok_or_else(|| format!("envelope {sequence} has a corrupted body"))?.operation_id;
        let OperationModel { operation, is_received, .. } = &mut self.operations[operation_id as usize];
        if !std::mem::replace(is_received, true) && operation.outcome == Outcome::Unknown {
            self.late_operation_ids.insert(operation_id);
        }
        let OperationModel { sender, recipients, group, .. } = &self.operations[operation_id as usize];
        let is_named = |recipient: &RecipientModel| {
            recipient.account_index == key.account_index && recipient.header_indexes.contains(&key.device_index)
        };
        let header =
            if recipients.iter().any(is_named) { build_header(operation_id, key.device_index) } else { Bytes::new() };
        ensure!(
            envelope.header == header
                && envelope.group_authorization == self.encode_authorization(*group)
                && envelope.sender_account_id == self.get_account_id(sender.account_index).0[..]
                && envelope.sender_device_index == sender.device_index.0,
            "envelope {sequence}, of operation {operation_id}, has a wrong header, group or sender"
        );
        let position = (if self.may_lose_data { epoch } else { 0 }, sequence);
        if self.accounts[key.account_index].risk.may_roll_back_silently() {
            return Ok(operation_id);
        }
        let earlier_id = *self.get_mailbox(key).operation_ids.entry(position).or_insert(operation_id);
        ensure!(earlier_id == operation_id, "envelope {sequence} was operation {earlier_id} and is now {operation_id}");
        Ok(operation_id)
    }

    pub fn record_delivery(&mut self, operation_id: OperationId, device_number: DeviceNumber, receipt_time: Time) {
        let send_time = self.operations[operation_id as usize].get_send_time();
        self.deliveries.push(Delivery { operation_id, device_number, send_time, receipt_time });
    }

    /// Checks the records of all copies of all devices, which are in the order of their device numbers.
    pub fn check_records(&self, retention: Duration, records: &[FinalRecord]) -> CheckResult {
        let find_account_id = |sender| self.get_account_id(records[sender as usize].mailbox.account_index);
        let mut checker = Checker::new(retention, find_account_id);
        for (operation_id, model) in (0..).zip(&self.operations) {
            self.check_reported_existence(operation_id, model)?;
            let mut addressees: BTreeMap<_, _> = self.list_addressees(operation_id).into_iter().collect();
            let (sent_ms, source) = (model.operation.sent_ms, &self.accounts[model.sender.account_index]);
            let may_source_lose = source.may_have_lost(sent_ms);
            // A complete operation is in its mailboxes, unless its source reused an outbox position unknowingly.
            let depends_on_source = !model.is_complete || source.risk.is_undetectable;
            // Its fan-out may be in progress, and the next drain checks it.
            if self.late_operation_ids.contains(&operation_id) {
                addressees.values_mut().for_each(|obligation| *obligation = Obligation::Optional);
            }
            for (key, obligation) in &mut addressees {
                let destination = &self.accounts[key.account_index];
                let may_destination_lose = destination.may_have_lost(sent_ms);
                let is_on_surviving_majority = !destination.risk.has_lost_majority_since(model.get_send_time())
                    && model
                        .recipients
                        .iter()
                        .any(|it| it.account_index == key.account_index && it.completed_on_survivors);
                if !is_on_surviving_majority && (may_destination_lose || (may_source_lose && depends_on_source)) {
                    *obligation = Obligation::Optional;
                }
                if may_destination_lose || may_source_lose {
                    checker.permit_repeats(operation_id);
                }
            }
            let copies =
                (0..).zip(records).filter_map(|(number, copy)| Some((number, *addressees.get(&copy.mailbox)?)));
            // A lost history may have accepted the send, and the surviving one refused it for its other head of the group.
            let may_have_two_outcomes =
                model.group.is_some() && model.operation.outcome == Outcome::Refused && may_source_lose;
            let outcome = if may_have_two_outcomes { Outcome::Unknown } else { model.operation.outcome };
            checker.add_operation(operation_id, Operation { outcome, ..model.operation }, copies);
            // A new source epoch starts a new watermark, so what its outbox holds is forwarded again.
            if !model.is_complete && model.sender_epoch != self.accounts[model.sender.account_index].final_epoch {
                checker.permit_repeats(operation_id);
            }
        }
        for (number, copy) in records.iter().enumerate() {
            checker.check_mailbox(number as DeviceNumber, &copy.record);
        }
        let verdict = checker.finish().conclude();
        ensure!(verdict.examples.is_empty(), "{}", verdict.examples.join("; "));
        Ok(())
    }

    /// Checks that an operation which was sent after the last loss of a recipient's shard reported what survived that.
    fn check_reported_existence(&self, operation_id: OperationId, model: &OperationModel) -> CheckResult {
        for RecipientModel { account_index, is_reported_existing, .. } in &model.recipients {
            let AccountModel { risk, exists_at_end, .. } = &self.accounts[*account_index];
            let is_after_loss = risk.loss_time.is_some_and(|time| time.as_millis() < model.operation.sent_ms.into());
            ensure!(
                !is_after_loss || is_reported_existing.is_none_or(|exists| exists == *exists_at_end),
                "operation {operation_id} misreported account {account_index}, whose exists_at_end is {exists_at_end}"
            );
        }
        Ok(())
    }

    fn list_addressees(&self, operation_id: OperationId) -> Vec<(MailboxKey, Obligation)> {
        let model = &self.operations[operation_id as usize];
        let mut addressees = Vec::new();
        for recipient in model.recipients.iter().filter(|recipient| !recipient.is_excluded) {
            let account = &self.accounts[recipient.account_index];
            let may_be_excluded =
                !recipient.completed_before_exclusion && account.find_exclusion(model.sender.account_index).is_some();
            for (&device_index, mailbox) in &account.mailboxes {
                let key = MailboxKey { account_index: recipient.account_index, device_index };
                let is_selected = !recipient.is_explicit || recipient.header_indexes.contains(&device_index);
                let was_revoked = mailbox.revoked_version.is_some_and(|version| version <= recipient.min_version);
                // A device's index is the version that added it.
                if is_selected && !was_revoked && key != model.sender && device_index.0 <= recipient.max_version {
                    let was_linked = device_index.0 <= recipient.min_version;
                    let may_be_revoked =
                        mailbox.revoked_version.is_some_and(|version| version <= recipient.max_version);
                    let is_required = was_linked && !may_be_revoked && !may_be_excluded;
                    addressees.push((key, if is_required { Obligation::Required } else { Obligation::Optional }));
                }
            }
        }
        addressees
    }

    fn check_result(&mut self, operation_id: OperationId, result: &SendResult) -> CheckResult {
        let model = &mut self.operations[operation_id as usize];
        ensure!(
            result.refusal.is_some() == model.is_invalid,
            "operation {operation_id} has the wrong result {result:?}"
        );
        let send_time = model.get_send_time();
        for recipient in model.recipients.iter_mut().filter(|_| !model.is_invalid) {
            let account = &self.accounts[recipient.account_index];
            let reports =
                result.recipients.iter().filter(|report| report.account_id == account.identity.account_id().0[..]);
            let is_reported_deleted = reports.clone().any(|report| report.is_deleted);
            let versions: Vec<_> = reports.map(|report| report.device_list_version).collect();
            recipient.is_reported_existing = Some(versions != [0]);
            let min_version = account.limit_min_version(recipient.min_version, send_time);
            let is_right = match versions[..] {
                [_] if is_reported_deleted => account.deletion.is_some(),
                // `check_reported_existence` decides whether the account was lost.
                [0] if account.risk.loss_time.is_some() => true,
                [] => account.has_devices && min_version <= recipient.named_version,
                [version] => {
                    (min_version..=account.requested_version()).contains(&version)
                        && (version == 0 || version > recipient.named_version)
                }
                _ => false,
            };
            ensure!(
                is_right,
                "operation {operation_id} named version {} of account {}, which had at least {}, and got {versions:?}",
                recipient.named_version,
                recipient.account_index,
                recipient.min_version
            );
        }
        Ok(())
    }
}

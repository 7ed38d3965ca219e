//! Validates and accepts a device's sends, and appends operations to local mailboxes.

use std::ops::Range;

use bytes::{Buf, Bytes};
use prost::Message;
use ruvo_protocol::limits::{
    MAX_BODY_BYTES, MAX_DEVICE_COUNT, MAX_HEADER_BYTES, MAX_RECIPIENT_COUNT, MAX_SEND_BYTES, RECIPIENT_LIST_SLOT_COUNT,
    SEND_WINDOW,
};
use ruvo_protocol::wire::{Error, ErrorCode, GroupRight, PushPriority, RecipientResult, Send};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, GroupAuthorization};
use ruvo_storage::StorageError;

use crate::account::{Account, Device};
use crate::envelope_log::EnvelopeView;
use crate::format::{AcceptSend, ForwardItem, Origin, SendState, Trim};
use crate::history::PositionStatus;
use crate::mailbox::LoggedOperation;
use crate::recipients::{RecipientView, Recipients, encode_recipients};
use crate::shard::{Shard, ShardEvent, TraceStep, WakeUp};

// These limits decide what a log entry does, so all replicas must have the same values.
/// A send is refused while its account has this much in the outbox, not counting backlogs.
const MAX_ACCOUNT_OUTBOX_BYTES: u64 = 4 << 20;
/// A send is refused while the outbox is this large, not counting backlogs.
pub const MAX_OUTBOX_BYTES: u64 = 32 << 20;
/// A send is refused while its device has not confirmed this many recipients' results.
const MAX_UNCONFIRMED_RESULT_COUNT: usize = 4 * MAX_RECIPIENT_COUNT;
/// The same for the sends that have a result. The send window of feature version 1 does not reach it.
const MAX_UNCONFIRMED_SEND_COUNT: usize = 2 * SEND_WINDOW as usize;

/// An operation with this many recipients in one shard is delivered after those of smaller conversations.
const MIN_BULK_RECIPIENT_COUNT: usize = 48;

/// Builds the command for `send`. A send that breaks a limit becomes a permanent refusal without content.
pub fn prepare_send(origin: Origin, mut send: Send) -> AcceptSend {
    let result = normalize_send(&mut send).and_then(|()| encode_group_authorization(&send));
    let stored_list = send.stored_list.take();
    let Send { send_sequence, send_id, previous_send_id, confirmed_sequence, recipients, body, trace_id, .. } = send;
    let ((recipients, body, group_authorization), refusal) = match result {
        Ok(authorization) => ((encode_recipients(&recipients), body, authorization), None),
        Err(refusal) => (Default::default(), Some(refusal)),
    };
    let origin = Some(origin);
    AcceptSend {
        origin,
        send_sequence,
        send_id,
        previous_send_id,
        confirmed_sequence,
        body,
        trace_id,
        recipients,
        refusal,
        group_authorization,
        stored_list,
    }
}

fn encode_group_authorization(send: &Send) -> Result<Bytes, Error> {
    if send.group_id.is_empty() {
        return Ok(Bytes::new());
    }
    let right = GroupRight::try_from(send.group_right)
        .map_err(|_| Error::new(ErrorCode::Malformed, format!("group_right {} is unknown", send.group_right)))?;
    Ok(Bytes::copy_from_slice(&GroupAuthorization { group_id: send.group_id[..].try_into()?, right }.encode()))
}

fn normalize_send(send: &mut Send) -> Result<(), Error> {
    check_limit("body size", send.body.len(), MAX_BODY_BYTES)?;
    check_limit("recipient count", send.recipients.len(), MAX_RECIPIENT_COUNT)?;
    check_limit("send size", send.encoded_len(), MAX_SEND_BYTES)?;
    if let Some(name) = &send.stored_list {
        check_limit("slot of stored_list", name.slot as usize, RECIPIENT_LIST_SLOT_COUNT as usize - 1)?;
    }
    for recipient in &mut send.recipients {
        let account_id = AccountId::try_from(&recipient.account_id[..])?;
        check_limit("header count of a recipient", recipient.headers.len(), MAX_DEVICE_COUNT)?;
        for header in &recipient.headers {
            check_limit("header size", header.header.len(), MAX_HEADER_BYTES)?;
        }
        recipient.headers.sort_unstable_by_key(|header| header.device_index);
        if !recipient.headers.is_sorted_by(|left, right| left.device_index < right.device_index) {
            return Err(Error::new(ErrorCode::Malformed, format!("a device of account {account_id} has two headers")));
        }
    }
    send.recipients.sort_unstable_by(|left, right| left.account_id.cmp(&right.account_id));
    if !send.recipients.is_sorted_by(|left, right| left.account_id < right.account_id) {
        return Err(Error::new(ErrorCode::Malformed, "an account appears twice in recipients"));
    }
    Ok(())
}

/// Fails with `LIMIT_EXCEEDED` if `value` is above `limit`.
pub fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), Error> {
    if value > limit {
        return Err(Error::new(ErrorCode::LimitExceeded, format!("{name} {value} exceeds the limit of {limit}")));
    }
    Ok(())
}

impl Shard {
    pub(crate) fn accept_send(&mut self, mut send: AcceptSend) -> Result<(), StorageError> {
        let Some(origin) = send.origin else { return Ok(()) };
        let Some(device) = origin.parse_device() else { return Ok(()) };
        // `prepare_send` sorts them. In any other order, the outbox would lose track of the operation's destinations.
        if !Recipients::new(&send.recipients).is_valid() {
            tracing::error!(?device, "ignoring a send with malformed or unsorted recipients");
            return Ok(());
        }
        if !send.group_authorization.is_empty()
            && let Some(refusal) = self.find_group_refusal(device.account_id, &send.group_authorization)?
        {
            (send.recipients, send.refusal) = (Bytes::new(), Some(refusal));
        }
        let Some(account) = self.accounts.modify(device.account_id)?.filter(|it| !it.is_suspended) else {
            return Ok(());
        };
        let account_outbox_bytes = account.outbox_bytes;
        let Some(sends) = find_sends(account, device, origin.incarnation) else { return Ok(()) };
        if send.send_sequence > sends.accepted_sequence + 1 {
            // An earlier send was lost or refused. The node asks for a retransmission.
            return Ok(());
        }
        if send.send_sequence <= sends.accepted_sequence || send.previous_send_id != sends.accepted_send_id {
            self.events.push(ShardEvent::SendMismatched { device });
            return Ok(());
        }

        sends.results.retain(|result| result.send_sequence > send.confirmed_sequence);
        let local_span = Recipients::new(&send.recipients).find_span(self.range);
        let is_forwarded = local_span.len() < send.recipients.len();
        let result_count: usize = sends.results.iter().map(|result| result.recipients.len()).sum();
        let overload_reason =
            if result_count >= MAX_UNCONFIRMED_RESULT_COUNT || sends.results.len() >= MAX_UNCONFIRMED_SEND_COUNT {
                Some("the device has too many unconfirmed results")
            } else if is_forwarded && account_outbox_bytes >= MAX_ACCOUNT_OUTBOX_BYTES {
                Some("the account has too many unacknowledged sends")
            } else if is_forwarded && self.outbox.total_bytes() >= MAX_OUTBOX_BYTES {
                Some("the shard's outbox is full")
            } else {
                None
            };
        if let Some(reason) = overload_reason {
            self.events.push(ShardEvent::SendDeferred { device, reason });
            return Ok(());
        }
        (sends.accepted_sequence, sends.accepted_send_id) = (send.send_sequence, send.send_id);
        if let Some(name) = send.stored_list.as_deref().filter(|_| send.refusal.is_none()) {
            self.store_recipient_list(device, *name, &send.recipients);
        }
        if send.trace_id != 0 {
            let step = TraceStep::Accepted {
                device,
                incarnation: origin.incarnation,
                send_sequence: send.send_sequence,
                is_refused: send.refusal.is_some(),
            };
            self.events.push(ShardEvent::Traced { trace_id: send.trace_id, step });
        }

        let operation = EnvelopeView {
            sender_account_id: &origin.account_id,
            sender_device_index: origin.device_index,
            body: &send.body,
            header: &[],
            group_authorization: &send.group_authorization,
        };
        let results =
            self.append_operation(operation, send.trace_id, Recipients::new(&send.recipients[local_span.clone()]))?;
        let mut outbox_bytes = 0;
        if is_forwarded {
            let item = ForwardItem {
                position: 0,
                sender_account_id: origin.account_id,
                sender_device_index: origin.device_index,
                body: send.body,
                recipients: remove_span(send.recipients, local_span),
                trace_id: send.trace_id,
                group_authorization: send.group_authorization,
            };
            outbox_bytes = self.outbox.push(item, origin.incarnation, send.send_sequence);
        }

        let account = self.accounts.modify(device.account_id)?.expect("the sender's account was found above");
        account.outbox_bytes += outbox_bytes;
        let sends = find_sends(account, device, origin.incarnation).expect("the sender was found above");
        if send.refusal.is_some() || !results.is_empty() {
            let result = sends.ensure_result(send.send_sequence);
            (result.refusal, result.recipients) = (send.refusal, results);
        }
        self.events.push(ShardEvent::SendAccepted { device, send_sequence: send.send_sequence });
        if is_forwarded {
            sends.pending_sequences.push(send.send_sequence);
        } else {
            self.events.push(ShardEvent::SendCompleted { device, send_sequence: send.send_sequence });
        }
        Ok(())
    }

    /// Appends `operation` for `recipients`, all in this shard, and returns the results that the sender must learn.
    pub(crate) fn append_operation(
        &mut self,
        operation: EnvelopeView<'_>,
        trace_id: u64,
        recipients: Recipients<'_>,
    ) -> Result<Vec<RecipientResult>, StorageError> {
        let mut results = Vec::new();
        let recipient_count = recipients.clone().take(MIN_BULK_RECIPIENT_COUNT).count();
        if recipient_count == 0 {
            return Ok(results);
        }
        let has_branch = self.history_position().is_some();
        let is_bulk = recipient_count >= MIN_BULK_RECIPIENT_COUNT;
        let period = self.retention.assign_period();
        let address = self.envelope_log.append_operation(operation, period);
        let logged = LoggedOperation { address, credit_bytes: operation.credit_bytes() };
        for recipient in recipients {
            let account_id = recipient.account_id;
            let account = self.accounts.modify(account_id)?;
            results.extend(check_recipient(&recipient, account.as_deref(), has_branch));
            let sender_index = (account_id.0 == operation.sender_account_id).then_some(operation.sender_device_index);
            let skipped_step = match account.filter(|account| !account.is_deleted()) {
                None => TraceStep::Undeliverable { account_id },
                Some(account) if account.blocks(operation.sender_account_id) => {
                    if has_branch {
                        self.log_withheld_send(&recipient, operation.sender_account_id)?;
                    }
                    TraceStep::Blocked { account_id }
                }
                Some(account) => {
                    let group_id = operation.group_authorization.split_last().map_or(&[][..], |(_, id)| id);
                    let may_wake = !account.is_suspended && !account.mutes(operation.sender_account_id, group_id);
                    let report = |device: &Device| {
                        report_envelope(&mut self.events, self.epoch, trace_id, &recipient, device, may_wake)
                    };
                    if account.append_operation(&mut self.envelope_log, logged, &recipient, sender_index, report) {
                        self.events.push(ShardEvent::MailboxesExtended { account_id, is_bulk });
                    }
                    if recipient.change_tag != 0 {
                        let sender = sender_index.and_then(|index| account.find_device_mut(DeviceIndex(index)));
                        let own_incarnation = sender.map(|device| device.sends.incarnation);
                        self.log_delivered_change(&recipient, operation.sender_account_id, own_incarnation)?;
                    }
                    continue;
                }
            };
            self.events.extend((trace_id != 0).then_some(ShardEvent::Traced { trace_id, step: skipped_step }));
        }
        Ok(results)
    }

    pub(crate) fn trim_mailbox(&mut self, trim: &Trim) -> Result<(), StorageError> {
        if let Some(origin) = &trim.origin
            && let Some(address) = origin.parse_device()
            && trim.epoch == self.epoch
            && trim.position.is_none_or(|position| self.check_position(position) != PositionStatus::Lost)
            && let Some(account) = self.accounts.modify(address.account_id)?
            && let Some(device) = account.find_device_mut(address.device_index)
            && device.sends.incarnation == origin.incarnation
            && trim.sequence <= device.mailbox.last_sequence()
        {
            let trimmed_count = trim.sequence.saturating_sub(device.mailbox.trimmed_sequence());
            self.checkpoint
                .merge_schedule
                .drain
                .record_trim(trimmed_count, device.mailbox.last_sequence() - trim.sequence);
            device.mailbox.trim(&mut self.envelope_log, trim.sequence);
        }
        Ok(())
    }
}

/// Adds the events for the envelope that was just appended to the mailbox of `device`. `may_wake` is false
/// if its account is suspended or mutes the conversation.
#[inline]
fn report_envelope(
    events: &mut Vec<ShardEvent>,
    epoch: u64,
    trace_id: u64,
    recipient: &RecipientView<'_>,
    device: &Device,
    may_wake: bool,
) {
    let address = DeviceAddress { account_id: recipient.account_id, device_index: device.index };
    let sequence = device.mailbox.last_sequence();
    if trace_id != 0 {
        events.push(ShardEvent::Traced { trace_id, step: TraceStep::Appended { device: address, sequence } });
    }
    if recipient.push_priority != PushPriority::None
        && may_wake
        && let Some(token) = device.push_token.clone()
    {
        let (priority, collapse_id) = (recipient.push_priority, recipient.push_collapse_id);
        events.push(ShardEvent::WakeUpRequested(WakeUp {
            device: address,
            epoch,
            sequence,
            token,
            priority,
            collapse_id,
        }));
    }
}

pub fn remove_span(mut bytes: Bytes, span: Range<usize>) -> Bytes {
    if span.start == 0 {
        bytes.advance(span.end);
    } else if span.end == bytes.len() {
        bytes.truncate(span.start);
    } else if !span.is_empty() {
        bytes = [&bytes[..span.start], &bytes[span.end..]].concat().into();
    }
    bytes
}

/// Returns a result if the recipient's account does not exist, has a newer device list than the sender named, or was
/// deleted. Replicas of feature version 1 would disagree about the last, so it needs `has_branch`.
pub fn check_recipient(
    recipient: &RecipientView<'_>,
    account: Option<&Account>,
    has_branch: bool,
) -> Option<RecipientResult> {
    let device_list_version = account.map_or(0, Account::device_list_version);
    let is_deleted = has_branch && account.is_some_and(Account::is_deleted);
    (account.is_none() || is_deleted || device_list_version > recipient.device_list_version).then(|| RecipientResult {
        account_id: recipient.account_id.to_bytes(),
        device_list_version,
        is_deleted,
    })
}

/// Returns the send state of `device`, if it is active and `incarnation` is its current one.
pub fn find_sends(account: &mut Account, device: DeviceAddress, incarnation: u64) -> Option<&mut SendState> {
    let sends = &mut account.find_device_mut(device.device_index)?.sends;
    (sends.incarnation == incarnation).then_some(&mut **sends)
}

//! The devices of an account tell each other which messages they have pruned, so that none is taken for a copy of those.

use std::collections::BTreeMap;

use prost::Message;
use ruvo_history::ConversationId;
use ruvo_protocol::{DeviceAddress, DeviceIndex};

use super::HistorySync;
use crate::Result;
use crate::device::context::Context;
use crate::device::uplink::{MAX_HEADER_MESSAGE_BYTES, Uplink};
use crate::store::decode_message;
use crate::wire::{PrunedConversation, PrunedHistory, device_message};

/// The last encoded report of each own device, by index.
const STATE_NAME: &str = "pruning_reports";
/// An entry of a report takes 29 bytes.
const MAX_REPORTED_COUNT: usize = MAX_HEADER_MESSAGE_BYTES / 32;

/// How far the current session has come with the last report.
#[derive(Default, PartialEq)]
pub enum ReportState {
    #[default]
    Unsent,
    /// In the send with this sequence.
    Sent(u64),
    /// It is in the other devices' mailboxes, and the own device list is being fetched.
    Complete,
}

impl HistorySync {
    /// Sends the account's other devices a report if one is due. Returns whether it has released the retained contents.
    pub(in crate::device) fn upload_pruning_report(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
    ) -> Result<bool> {
        let (account_id, has_retained_contents) =
            (context.account_id(), context.progress.retention_list_version.is_some());
        if context.progress.must_report_pruning || (has_retained_contents && self.pruning_report == ReportState::Unsent)
        {
            let devices = if uplink.has_sync_capacity() { uplink.prepare_account(context, account_id)? } else { None };
            let Some(devices) = devices else { return Ok(false) };
            send_pruning_report(context, uplink, &devices)?;
            (context.progress.must_report_pruning, self.pruning_report) =
                (false, ReportState::Sent(uplink.last_sequence()));
        }
        if !has_retained_contents {
            return Ok(false);
        }
        if matches!(self.pruning_report, ReportState::Sent(sequence) if uplink.is_send_complete(sequence)) {
            self.pruning_report = ReportState::Complete;
            context.directory.refresh_deletion(&context.store, account_id)?;
        }
        if self.pruning_report != ReportState::Complete
            || context.directory.resolve_deletion(&context.store, account_id)?.is_none()
        {
            return Ok(false);
        }
        uplink.require_durability();
        context.restore_abandoned_contents()?;
        context.release_retained_contents()
    }
}

/// Sends the own `devices` a report, unless this device has pruned nothing.
pub(super) fn send_pruning_report(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    devices: &[DeviceAddress],
) -> Result<()> {
    let timestamps = context.history.run(&context.store, |history| history.list_pruned_conversations())?;
    if timestamps.is_empty() {
        return Ok(());
    }
    let build_entry =
        |(id, &timestamp): (&ConversationId, _)| PrunedConversation { conversation_id: id.to_bytes(), timestamp };
    let report = PrunedHistory {
        conversations: timestamps.iter().take(MAX_REPORTED_COUNT).map(build_entry).collect(),
        other_timestamp: timestamps.values().skip(MAX_REPORTED_COUNT).copied().max().unwrap_or(0),
    };
    uplink.send_header_message(context, devices, device_message::Kind::PrunedHistory(report))
}

pub fn store_pruning_report(context: &Context, peer: DeviceAddress, report: &PrunedHistory) -> Result<()> {
    if peer.account_id != context.account_id() {
        return Ok(());
    }
    let mut reports = load_encoded_reports(context)?;
    reports.insert(peer.device_index.0, report.encode_to_vec());
    context.store.save_state(STATE_NAME, &reports)
}

/// Whether the own device `index` has reported that it pruned a message which this device shows.
pub(super) fn has_pruned_shown_message(context: &mut Context, index: DeviceIndex) -> Result<bool> {
    let (timestamps, other_timestamp) = load_report(context, index)?;
    context.history.run(&context.store, |history| {
        for id in history.list_conversation_ids()? {
            let timestamp = timestamps.get(&id).copied().unwrap_or(other_timestamp);
            if timestamp > 0 && history.has_message_through(id, timestamp)? {
                return Ok(true);
            }
        }
        Ok(false)
    })
}

/// Whether this device has pruned a message that the own device `index` has not reported as pruned.
pub(super) fn may_keep_pruned_message(context: &mut Context, index: DeviceIndex) -> Result<bool> {
    let (timestamps, _) = load_report(context, index)?;
    let own_timestamps = context.history.run(&context.store, |history| history.list_pruned_conversations())?;
    Ok(own_timestamps.iter().any(|(id, timestamp)| timestamps.get(id) < Some(timestamp)))
}

/// Returns the timestamps and the `other_timestamp` in the last report of the own device `index`.
fn load_report(context: &Context, index: DeviceIndex) -> Result<(BTreeMap<ConversationId, u64>, u64)> {
    let encoded = load_encoded_reports(context)?.remove(&index.0).unwrap_or_default();
    let report: PrunedHistory = decode_message("pruning report", encoded)?;
    let parse_entry = |entry: &PrunedConversation| Some((entry.conversation_id[..].try_into().ok()?, entry.timestamp));
    Ok((report.conversations.iter().filter_map(parse_entry).collect(), report.other_timestamp))
}

fn load_encoded_reports(context: &Context) -> Result<BTreeMap<u32, Vec<u8>>> {
    Ok(context.store.load_state(STATE_NAME)?.unwrap_or_default())
}

//! Follows up on the operations that were refused because their promised key cutoff was missing.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::DeviceAddress;

use super::HistorySync;
use super::gaps::start_gap;
use crate::device::context::Context;
use crate::device::context::Refusal;
use crate::device::gap_state::has_wait_timed_out;
use crate::device::key_cutoffs::has_promised_cutoff;
use crate::store::tables::gaps::GapRow;
use crate::{GapCause, Result};

const STATE_NAME: &str = "unconfirmed_operations";

/// The retired devices and conversations for which this session has opened a gap.
pub type OpenedGaps = BTreeSet<(DeviceAddress, [u8; 16])>;

impl HistorySync {
    /// Opens a gap for each retired device whose operations lacked their cutoff, so that its account is asked. Each answer of
    /// the supplier repeats them, so the gap is neither extended, nor opened again after that account's answer.
    pub(in crate::device) fn open_unconfirmed_gaps(&mut self, context: &mut Context) -> Result<()> {
        for refusal in std::mem::take(&mut context.refusals) {
            let is_new = self.unconfirmed_gaps.insert((refusal.device, refusal.conversation_id));
            let mut refusals = load_refusals(context)?;
            let is_open = find_gap(context, refusal.device)?.is_some();
            if is_new && !is_open {
                self.open_envelope_gap(context, refusal.device, GapCause::Expiry)?;
                context.has_more_work = true;
            }
            if (is_new || is_open) && refusals.insert(refusal) {
                context.store.save_state(STATE_NAME, &refusals)?;
            }
        }
        Ok(())
    }

    /// Asks the suppliers again once their operations may be accepted: the cutoff has arrived, the account has answered or is
    /// deleted, or its device list has changed. A gap closes when all of its suppliers have answered again.
    pub(in crate::device) fn review_unconfirmed_suppliers(&mut self, context: &mut Context) -> Result<()> {
        let (old_refusals, mut refusals) = (load_refusals(context)?, BTreeSet::new());
        let (mut due_suppliers, mut deleted_devices) = (BTreeSet::new(), BTreeSet::new());
        let mut supplied_devices = BTreeSet::new();
        for &refusal in &old_refusals {
            let (account_id, id) = (refusal.device.account_id, ConversationId(refusal.conversation_id));
            let has_timed_out = refusal.is_postponed && has_wait_timed_out(context, account_id)? != Some(false);
            if find_gap(context, refusal.device)?.is_none() {
                // The account has answered, but it may have pruned a content, or have left before this account joined.
                if context.history.run(&context.store, |history| history.list_holes(id))?.is_empty() {
                    continue;
                } else if refusal.is_postponed && !has_timed_out && !has_promised_cutoff(context, account_id, id)? {
                    refusals.insert(refusal);
                } else {
                    due_suppliers.insert(refusal.supplier);
                }
            } else if is_supplied_again(context, refusal)? {
                supplied_devices.insert(refusal.device);
                self.unconfirmed_gaps.remove(&(refusal.device, refusal.conversation_id));
            } else {
                let is_deleted = context.directory.resolve_deletion(&context.store, account_id)? == Some(true);
                let list_version = context.directory.load_list(&context.store, account_id)?.version();
                due_suppliers.extend((is_deleted || list_version != refusal.list_version).then_some(refusal.supplier));
                deleted_devices.extend(is_deleted.then_some(refusal.device));
                let repeated_at = match refusal.repeated_at {
                    None if has_timed_out || has_promised_cutoff(context, account_id, id)? => {
                        Some(self.schedule_exchange(context, refusal.supplier)?)
                    }
                    repeated_at => repeated_at,
                };
                refusals.insert(Refusal { list_version, repeated_at, ..refusal });
            }
        }
        for device in supplied_devices.into_iter().filter(|&device| refusals.iter().all(|it| it.device != device)) {
            find_gap(context, device)?.into_iter().try_for_each(|gap| self.close_gap(context, gap))?;
        }
        for device in deleted_devices {
            // Its account will not answer, and the members' answers count again.
            let account_gap = GapRow::new(device.account_id, GapCause::Expiry, start_gap(context, GapCause::Expiry)?);
            self.open_gap(context, account_gap)?;
            self.close_gap(context, GapRow { device_index: Some(device.device_index), ..account_gap })?;
        }
        due_suppliers.into_iter().try_for_each(|supplier| self.schedule_exchange(context, supplier).map(drop))?;
        if refusals == old_refusals { Ok(()) } else { context.store.save_state(STATE_NAME, &refusals) }
    }
}

/// Whether the supplier has answered the repeated request for the conversation, and its operations are judged.
fn is_supplied_again(context: &Context, refusal: Refusal) -> Result<bool> {
    let Some(requested_at) = refusal.repeated_at else { return Ok(false) };
    let (answered_at, report) = context.store.sync_peers().load_answer(refusal.supplier)?;
    Ok(answered_at >= requested_at
        && !report.omits_group(ConversationId(refusal.conversation_id))
        && context.store.unverified().is_empty()?)
}

fn load_refusals(context: &Context) -> Result<BTreeSet<Refusal>> {
    Ok(context.store.load_state(STATE_NAME)?.unwrap_or_default())
}

fn find_gap(context: &Context, device: DeviceAddress) -> Result<Option<GapRow>> {
    let mut gaps = context.store.gaps().load(device.account_id)?.into_iter();
    Ok(gaps.find(|gap| gap.is_unconfirmed() && gap.device_index == Some(device.device_index)))
}

//! Decides whether revoking a device would discard the only copy of a part of the account's history.

use std::collections::BTreeSet;

use ruvo_protocol::{DeviceAddress, DeviceId, DeviceIndex};

use super::pruning_reports::{has_pruned_shown_message, may_keep_pruned_message};
use crate::device::Device;
use crate::device::context::Context;
use crate::{GapCause, Result};

/// The indexes of the own account's devices to which this one has sent a whole answer.
const STATE_NAME: &str = "supplied_devices";

/// Takes note that `peer` has been sent everything that it lacked. Its mailbox gets all later operations.
pub(super) fn record_supplied_device(context: &Context, peer: DeviceAddress) -> Result<()> {
    if peer.account_id != context.account_id() {
        return Ok(());
    }
    let mut indexes = load_supplied_indexes(context)?;
    if indexes.insert(peer.device_index.0) { context.store.save_state(STATE_NAME, &indexes) } else { Ok(()) }
}

impl Device {
    /// Returns the account's other devices that have all of this device's history, once they have read their
    /// mailboxes. It is `None` if there is no history or no other device. Call it right after a sync.
    pub fn list_history_copies(&mut self) -> Result<Option<Vec<DeviceIndex>>> {
        let context = &mut self.context;
        let own_list = context.directory.load_list(&context.store, context.account_id())?;
        let devices = context.list_peers(&own_list);
        if devices.is_empty() || context.history.run(&context.store, |it| it.list_conversation_ids())?.is_empty() {
            return Ok(None);
        }
        let (supplied_indexes, peers) = (load_supplied_indexes(context)?, context.store.sync_peers().load_all()?);
        let unfinished_peers = context.store.sync_transfers().list_peers()?;
        // Every operation of a device that nobody has answered went through the mailboxes of all earlier devices.
        let has_only_mailbox = peers.values().all(|peer| peer.answered_at == 0);
        // The lost envelopes may include a device's request for the operations that it has lost itself.
        let own_gap = context.store.gaps().find(context.account_id())?;
        let mailbox_gap = own_gap.filter(|gap| matches!(gap.cause, GapCause::Expiry | GapCause::RelayLoss));
        let has_copy = |device: &DeviceAddress| {
            let is_supplied = supplied_indexes.contains(&device.device_index.0)
                // An exchange goes both ways, and version 0.2.0 has recorded only the answers that it got.
                || peers.get(device).is_some_and(|peer| peer.answered_at > 0)
                || (has_only_mailbox && device.device_index < context.address().device_index);
            is_supplied
                && !unfinished_peers.contains(device)
                && mailbox_gap.is_none_or(|gap| gap.find_answer(&peers, *device).is_some())
        };
        let mut indexes = Vec::new();
        for DeviceAddress { device_index, .. } in Vec::from_iter(devices.into_iter().filter(has_copy)) {
            indexes.extend((!has_pruned_shown_message(context, device_index)?).then_some(device_index));
        }
        Ok(Some(indexes))
    }

    /// Whether this device has a gap or a hole that the active device `device_id` has not answered since it opened, or has
    /// pruned a message that it may still have. That device may then have the only copy.
    pub fn awaits_history_of(&mut self, device_id: DeviceId) -> Result<bool> {
        let (own_address, context) = (self.context.address(), &mut self.context);
        let list = context.directory.load_list(&context.store, own_address.account_id)?;
        let Some(device) = list.active_devices().find(|device| device.id() == device_id) else { return Ok(false) };
        let address = DeviceAddress { device_index: device.index, ..own_address };
        let (answered_at, _) = context.store.sync_peers().load_answer(address)?;
        // The user of a recovery key has lost the earlier devices, unless they answer.
        let is_recovered = list.find_device(own_address.device_index).is_some_and(|device| device.is_recovered);
        if is_recovered && device.index < own_address.device_index && answered_at == 0 {
            return Ok(false);
        }
        if may_keep_pruned_message(context, address.device_index)? {
            return Ok(true);
        }
        // A block withholds envelopes from all devices of the account.
        let is_withheld = |cause| matches!(cause, GapCause::Block | GapCause::EndedBlock);
        if context.store.gaps().load_all()?.iter().any(|gap| !is_withheld(gap.cause) && gap.opened_at >= answered_at) {
            return Ok(true);
        }
        for id in context.store.holes().list_conversations()? {
            if context.store.holes().load(id)?.iter().any(|hole| hole.opened_at >= answered_at) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn load_supplied_indexes(context: &Context) -> Result<BTreeSet<u32>> {
    Ok(context.store.load_state(STATE_NAME)?.unwrap_or_default())
}

//! Decides whether revoking a device would discard the only copy of a part of the account's history.

use std::collections::BTreeSet;

use ruvo_protocol::{DeviceAddress, DeviceId, DeviceIndex};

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
    /// Returns the account's other devices that have all of this device's history, unless their mailboxes have lost
    /// envelopes. It is `None` if there is no history or no other device. Call it right after a sync.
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
        Ok(Some(devices.into_iter().filter(has_copy).map(|device| device.device_index).collect()))
    }

    /// Whether this device was linked and still lacks the history, and `device_id` is the only earlier active device that
    /// has not answered it.
    pub fn awaits_history_of(&mut self, device_id: DeviceId) -> Result<bool> {
        let (own_address, context) = (self.context.address(), &mut self.context);
        let gap = context.store.gaps().find(own_address.account_id)?;
        if gap.is_none_or(|gap| gap.cause != GapCause::NewDevice) {
            return Ok(false);
        }
        let list = context.directory.load_list(&context.store, own_address.account_id)?;
        let peers = context.store.sync_peers().load_all()?;
        let has_answered = |device_index| {
            peers.get(&DeviceAddress { device_index, ..own_address }).is_some_and(|peer| peer.answered_at > 0)
        };
        let earlier_devices = list.active_devices().filter(|device| device.index < own_address.device_index);
        let awaited_devices = earlier_devices.filter(|device| !has_answered(device.index));
        // The user of a recovery key has lost the earlier devices.
        Ok(list.find_device(own_address.device_index).is_some_and(|device| !device.is_recovered)
            && awaited_devices.map(ruvo_protocol::Device::id).eq([device_id]))
    }
}

fn load_supplied_indexes(context: &Context) -> Result<BTreeSet<u32>> {
    Ok(context.store.load_state(STATE_NAME)?.unwrap_or_default())
}

//! Proves that the device has every operation that one of its account's devices sent to other accounts.
//!
//! Each send ID ends with the number of such operations that its incarnation had sent, and the relay keeps the last one.
//! Without that number, nobody could rule out a last message from a device that was revoked, lost or restored.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_protocol::DeviceIndex;
use ruvo_protocol::wire::{IncarnationEnd, Incarnations, ListIncarnations, request};

use super::HistorySync;
use crate::Result;
use crate::device::context::Context;
use crate::device::uplink::{Purpose, Uplink};
use crate::profile::{ReplacedCopy, SEND_ID_COUNT_MASK};

/// How long after its detection the other copy must be replaced. It can send until then, which would outdate the count.
const MAX_REPLACEMENT_DELAY_MS: u64 = 60_000;
/// A greater difference of counts proves nothing: it comes from a random send ID of version 0.1.0.
const MAX_MISSING_COUNT: u64 = 1 << 16;

/// The numbers of shared operations, by device and incarnation.
type OperationCounts = BTreeMap<(DeviceIndex, u64), u64>;

/// The comparison of the stored operations with the relay's send IDs.
#[derive(Default)]
pub struct SendCounts {
    /// The `opened_at` of the own gap that it is for.
    gap_opened_at: u64,
    /// As of the last request. A later operation could otherwise make up for a missing one.
    stored_counts: Option<OperationCounts>,
    is_awaited: bool,
    complete_devices: BTreeSet<DeviceIndex>,
    /// The devices that have certainly sent more operations than were stored at some comparison.
    incomplete_devices: BTreeSet<DeviceIndex>,
}

impl SendCounts {
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Whether a count has proved that an operation of the device is missing, and no later one that none is.
    pub fn is_incomplete(&self, device_index: DeviceIndex) -> bool {
        self.incomplete_devices.contains(&device_index) && !self.complete_devices.contains(&device_index)
    }

    /// Returns the devices of which nothing is missing for the own gap, and asks the relay about operations that have
    /// arrived since the last call.
    pub fn list_complete_devices(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        gap_opened_at: u64,
    ) -> Result<BTreeSet<DeviceIndex>> {
        if self.is_awaited {
            return Ok(BTreeSet::new());
        }
        if self.gap_opened_at != gap_opened_at {
            *self = Self { gap_opened_at, ..Self::default() };
        }
        let counts = context.history.run(&context.store, |history| history.count_shared_operations())?;
        let own_index = context.address().device_index;
        if let Some(ReplacedCopy { incarnation, last_send_id, .. }) = context.progress.own_gap.replaced_copy {
            let end = IncarnationEnd { incarnation, accepted_send_id: last_send_id };
            self.complete_devices.extend(has_all_operations(&counts, own_index, end).then_some(own_index));
            self.incomplete_devices.extend(lacks_operations(&counts, own_index, end).then_some(own_index));
        }
        // A relay that has lost data may have lost sends too.
        if context.progress.unknown_senders_at == 0 && self.stored_counts.as_ref() != Some(&counts) {
            (self.stored_counts, self.is_awaited) = (Some(counts), true);
            uplink.send_request(request::Kind::ListIncarnations(ListIncarnations {}), Purpose::Incarnations);
        }
        Ok(self.complete_devices.clone())
    }
}

impl HistorySync {
    pub(in crate::device) fn handle_incarnations(&mut self, context: &Context, incarnations: &Incarnations) {
        let state = &mut self.send_counts;
        (state.is_awaited, self.must_review) = (false, true);
        let Some(counts) = &state.stored_counts else { return };
        for device in &incarnations.devices {
            let index = DeviceIndex(device.device_index);
            let mut ends = device.incarnations.iter().filter(|end| end.incarnation != context.progress.incarnation.id);
            if ends.clone().all(|&end| has_all_operations(counts, index, end)) {
                state.complete_devices.insert(index);
            } else if ends.any(|&end| lacks_operations(counts, index, end)) {
                state.incomplete_devices.insert(index);
            }
        }
    }
}

/// Describes the copy that used the current incarnation, unless an earlier loss or an unknown epoch makes its count
/// incomplete.
pub(in crate::device) fn describe_replaced_copy(context: &Context, last_send_id: u64) -> Option<ReplacedCopy> {
    let incarnation = &context.progress.incarnation;
    let copy = ReplacedCopy { incarnation: incarnation.id, last_send_id, detected_at_ms: context.relay_time_ms };
    (!context.progress.own_gap.is_restored && incarnation.epoch.is_some()).then_some(copy)
}

/// Discards the count if the login that has just succeeded replaced the other copy too late.
pub(in crate::device) fn check_replacement_delay(context: &mut Context) {
    context.progress.own_gap.replaced_copy.take_if(|copy| {
        copy.incarnation == context.progress.incarnation.replaced_id
            && context.relay_time_ms > copy.detected_at_ms + MAX_REPLACEMENT_DELAY_MS
    });
}

fn has_all_operations(counts: &OperationCounts, device_index: DeviceIndex, end: IncarnationEnd) -> bool {
    count_missing_operations(counts, device_index, end) == 0
}

fn lacks_operations(counts: &OperationCounts, device_index: DeviceIndex, end: IncarnationEnd) -> bool {
    (1..=MAX_MISSING_COUNT).contains(&count_missing_operations(counts, device_index, end))
}

/// Returns the relay's count minus the stored one, modulo the range of a send ID's count.
fn count_missing_operations(counts: &OperationCounts, device_index: DeviceIndex, end: IncarnationEnd) -> u64 {
    let stored_count = counts.get(&(device_index, end.incarnation)).copied().unwrap_or(0);
    end.accepted_send_id.wrapping_sub(stored_count) & SEND_ID_COUNT_MASK
}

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

/// The numbers of the account's stored shared operations, by device and incarnation.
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
}

impl SendCounts {
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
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
            self.compare_counts(&counts, own_index, &[IncarnationEnd { incarnation, accepted_send_id: last_send_id }]);
        }
        if self.stored_counts.as_ref() != Some(&counts) {
            (self.stored_counts, self.is_awaited) = (Some(counts), true);
            uplink.send_request(request::Kind::ListIncarnations(ListIncarnations {}), Purpose::Incarnations);
        }
        Ok(self.complete_devices.clone())
    }

    fn compare_counts(&mut self, counts: &OperationCounts, index: DeviceIndex, ends: &[IncarnationEnd]) {
        let is_complete = |end: &IncarnationEnd| {
            let stored_count = counts.get(&(index, end.incarnation)).copied().unwrap_or(0);
            end.accepted_send_id.wrapping_sub(stored_count) & SEND_ID_COUNT_MASK == 0
        };
        if ends.iter().all(is_complete) {
            self.complete_devices.insert(index);
        }
    }
}

impl HistorySync {
    pub(in crate::device) fn handle_incarnations(&mut self, context: &Context, incarnations: &Incarnations) {
        let state = &mut self.send_counts;
        (state.is_awaited, self.must_review) = (false, true);
        let Some(counts) = state.stored_counts.take() else { return };
        // A relay that has lost data may have lost sends too.
        for device in incarnations.devices.iter().filter(|_| context.progress.unknown_senders_at == 0) {
            let mut ends = device.incarnations.clone();
            ends.retain(|end| end.incarnation != context.progress.incarnation.id);
            state.compare_counts(&counts, DeviceIndex(device.device_index), &ends);
        }
        state.stored_counts = Some(counts);
    }
}

/// Describes the copy that used the current incarnation, unless an earlier loss or an unknown epoch makes the count in its
/// `last_send_id` incomplete.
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

//! Proves that the device has every operation that one of its account's devices sent to other accounts.
//!
//! Each send ID ends with the number of such operations that its incarnation had sent, and the relay keeps the last one.
//! Without that number, nobody could rule out a last message from a device that was revoked, lost or restored. A second
//! number counts the changes of members among them, so that a lost message holds no group.
//!
//! The relay may report a send ID only once. Each is therefore saved until the changes that it counts are stored.
//! The relay's tags tell which groups those changes concern.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::ChangeTag;
use ruvo_protocol::DeviceIndex;
use ruvo_protocol::wire::{IncarnationEnd, Incarnations, ListIncarnations, SentChangeTag, request};

use super::{HistorySync, advance_sync_clock};
use crate::Result;
use crate::device::context::Context;
use crate::device::uplink::{Purpose, Uplink};
use crate::profile::{Progress, ReplacedCopy, SEND_ID_CHANGE_COUNT_SHIFT, SEND_ID_COUNT_MASK};

/// How long after its detection the other copy must be replaced. It can send until then, which would outdate the count.
const MAX_REPLACEMENT_DELAY_MS: u64 = 60_000;
/// A greater difference of counts proves nothing: it has wrapped, because the device stores more than the relay accepted.
const MAX_MISSING_COUNT: u64 = 1 << 16;
/// The tags that fit an answer.
const MAX_LOST_TAG_COUNT: usize = 64;
/// The key of an incarnation of this device, before which the store lacks nothing that the device has sent.
const RESTORED_INCARNATION_KEY: &str = "restored_incarnation";

/// The numbers of the account's stored operations, by device and incarnation.
#[derive(PartialEq)]
struct OperationCounts {
    shared_operations: BTreeMap<(DeviceIndex, u64), u64>,
    member_changes: BTreeMap<(DeviceIndex, u64), u64>,
}

impl OperationCounts {
    /// Returns the relay's count minus the stored one, modulo the range of a send ID's count.
    fn count_missing_operations(&self, device_index: DeviceIndex, end: IncarnationEnd) -> u64 {
        let stored_count = self.shared_operations.get(&(device_index, end.incarnation)).copied().unwrap_or(0);
        end.accepted_send_id.wrapping_sub(stored_count) & SEND_ID_COUNT_MASK
    }

    /// Returns how many changes of members are among the missing operations. Their count wraps, so 256 of those may all be changes.
    /// Version 0.1.0 has random bits instead of that count, so nearly any loss of its operations counts as a change.
    fn count_missing_changes(&self, device_index: DeviceIndex, end: IncarnationEnd) -> u64 {
        let stored_count = self.member_changes.get(&(device_index, end.incarnation)).copied().unwrap_or(0);
        match self.count_missing_operations(device_index, end) {
            1..256 => {
                ((end.accepted_send_id >> SEND_ID_CHANGE_COUNT_SHIFT) as u8).wrapping_sub(stored_count as u8).into()
            }
            missing_count @ 256..=MAX_MISSING_COUNT => missing_count,
            _ => 0,
        }
    }
}

/// The comparison of the stored operations with the relay's send IDs.
#[derive(Default)]
pub struct SendCounts {
    /// The `opened_at` of the own gap that it is for.
    gap_opened_at: u64,
    /// As of the last request. A later operation could otherwise make up for a missing one.
    stored_counts: Option<OperationCounts>,
    is_awaited: bool,
    complete_devices: BTreeSet<DeviceIndex>,
    /// The devices of which the relay has counted every operation that may be missing.
    counted_devices: BTreeSet<DeviceIndex>,
}

impl SendCounts {
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn has_counts(&self, index: DeviceIndex) -> bool {
        self.counted_devices.contains(&index)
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
        let counts = context.history.run(&context.store, |history| {
            Ok(OperationCounts {
                shared_operations: history.count_shared_operations()?,
                member_changes: history.count_member_changes()?,
            })
        })?;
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
        if ends.iter().all(|&end| counts.count_missing_operations(index, end) == 0) {
            self.complete_devices.insert(index);
        }
        self.mark_counted(counts, index, ends);
    }

    fn mark_counted(&mut self, counts: &OperationCounts, index: DeviceIndex, ends: &[IncarnationEnd]) {
        if ends.iter().all(|&end| counts.count_missing_operations(index, end) <= MAX_MISSING_COUNT) {
            self.counted_devices.insert(index);
        }
    }
}

impl HistorySync {
    pub(in crate::device) fn handle_incarnations(
        &mut self,
        context: &mut Context,
        incarnations: &Incarnations,
    ) -> Result<()> {
        let state = &mut self.send_counts;
        (state.is_awaited, self.must_review) = (false, true);
        let Some(counts) = state.stored_counts.take() else { return Ok(()) };
        let (own_index, restored_id) =
            (context.address().device_index, context.store.load_state(RESTORED_INCARNATION_KEY)?);
        let progress = &mut context.progress;
        let old_send_ids = progress.unmatched_send_ids.clone();
        // A relay that has lost data may have lost sends too.
        let has_all_sends = progress.unknown_senders_at == 0;
        for (devices, is_complete) in
            [(&incarnations.devices, has_all_sends), (&incarnations.incomplete_devices, false)]
        {
            for device in devices {
                let (index, mut ends) = (DeviceIndex(device.device_index), device.incarnations.clone());
                ends.retain(|end| end.incarnation != progress.incarnation.id);
                if is_complete {
                    state.compare_counts(&counts, index, &ends);
                } else if has_all_sends
                    && index == own_index
                    && ends.iter().any(|end| Some(end.incarnation) == restored_id)
                {
                    // An incarnation without a send makes the list incomplete, but within an epoch it lacks only the oldest.
                    state.mark_counted(&counts, index, &ends);
                }
                ends.into_iter().for_each(|end| save_send_id(progress, index, end));
            }
        }
        match_send_ids(context, &counts, &incarnations.change_tags)?;
        let mut has_new_send_id = false;
        for (&index, send_ids) in &context.progress.unmatched_send_ids {
            let find_old_send_id = |incarnation| old_send_ids.get(&index)?.get(incarnation);
            has_new_send_id |= send_ids.iter().any(|(incarnation, id)| find_old_send_id(incarnation) != Some(id));
        }
        if has_new_send_id {
            context.progress.send_ids_saved_at = advance_sync_clock(context);
        }
        state.stored_counts = Some(counts);
        Ok(())
    }
}

/// Discards the saved send IDs of which no change of members is missing, and saves the tags of the others' missing changes.
fn match_send_ids(context: &mut Context, counts: &OperationCounts, sent_tags: &[SentChangeTag]) -> Result<()> {
    let stored_copies = context.history.run(&context.store, |history| history.list_own_change_tags())?;
    let Progress { unmatched_send_ids, lost_change_tags, .. } = &mut context.progress;
    let mut old_tags = std::mem::take(lost_change_tags);
    for (&index, send_ids) in unmatched_send_ids {
        send_ids.retain(|&incarnation, &mut accepted_send_id| {
            let end = IncarnationEnd { incarnation, accepted_send_id };
            let missing_count = counts.count_missing_changes(DeviceIndex(index), end);
            if missing_count == 0 {
                return false;
            }
            let tags = sent_tags.iter().filter(|it| it.incarnation == incarnation).map(|it| ChangeTag(it.change_tag));
            let tags: Vec<_> = tags.filter(|&tag| !stored_copies.contains(&(tag, incarnation))).collect();
            // The relay may have discarded or lost a tag since its last answer.
            let tags = (tags.len() as u64 >= missing_count).then_some(tags).or(old_tags.remove(&accepted_send_id));
            lost_change_tags.extend(tags.map(|tags| (accepted_send_id, tags)));
            true
        });
    }
    Ok(())
}

/// Returns the tags of the changes of members that the saved send IDs count and the device lacks, or none unless all have one.
pub(super) fn list_lost_change_tags(progress: &Progress) -> Vec<ChangeTag> {
    let send_ids = progress.unmatched_send_ids.values().flat_map(BTreeMap::values);
    let tags: Option<Vec<_>> = send_ids.map(|send_id| progress.lost_change_tags.get(send_id)).collect();
    let tags: Vec<_> = tags.into_iter().flatten().flatten().copied().collect();
    if tags.len() <= MAX_LOST_TAG_COUNT { tags } else { Vec::new() }
}

/// Adds `end` to `unmatched_send_ids`, unless that has a greater count for its incarnation, as after a relay's rollback.
fn save_send_id(progress: &mut Progress, device_index: DeviceIndex, end: IncarnationEnd) {
    let send_id = progress.unmatched_send_ids.entry(device_index.0).or_default().entry(end.incarnation).or_default();
    let lost_count = send_id.wrapping_sub(end.accepted_send_id) & SEND_ID_COUNT_MASK;
    if *send_id == 0 || !(1..=MAX_MISSING_COUNT).contains(&lost_count) {
        *send_id = end.accepted_send_id;
    }
}

/// Whether a saved send ID of the own account's device `device_index` counts a change of members that is not stored.
pub(super) fn has_unmatched_send_id(context: &Context, device_index: DeviceIndex) -> bool {
    let Some(send_ids) = context.progress.unmatched_send_ids.get(&device_index.0) else { return false };
    match context.progress.own_gap.replaced_copy {
        // The restore has lost nothing of the earlier incarnations.
        Some(copy) if device_index == context.address().device_index => send_ids.contains_key(&copy.incarnation),
        _ => !send_ids.is_empty(),
    }
}

/// Saves the `last_send_id` of the copy that used the current incarnation. Describes that copy, unless an earlier loss
/// or an unknown epoch makes its count incomplete.
pub(in crate::device) fn record_replaced_copy(context: &mut Context, last_send_id: u64) -> Option<ReplacedCopy> {
    let end = IncarnationEnd { incarnation: context.progress.incarnation.id, accepted_send_id: last_send_id };
    let own_index = context.address().device_index;
    save_send_id(&mut context.progress, own_index, end);
    context.progress.send_ids_saved_at = advance_sync_clock(context);
    let incarnation = &context.progress.incarnation;
    let copy = ReplacedCopy { incarnation: incarnation.id, last_send_id, detected_at_ms: context.relay_time_ms };
    (!context.progress.own_gap.is_restored && incarnation.epoch.is_some()).then_some(copy)
}

/// Saves the incarnation from which another copy may have sent, unless an earlier restore is still open. The new incarnation may
/// have started already, so it is the previous one if there is any.
pub(super) fn record_restored_incarnation(Context { progress, store, .. }: &Context) -> Result<()> {
    if progress.own_gap.is_restored {
        return Ok(());
    }
    store.save_state(RESTORED_INCARNATION_KEY, progress.former_incarnations.first().unwrap_or(&progress.incarnation.id))
}

/// Discards the count if the login that has just succeeded replaced the other copy too late.
pub(in crate::device) fn check_replacement_delay(context: &mut Context) {
    context.progress.own_gap.replaced_copy.take_if(|copy| {
        copy.incarnation == context.progress.incarnation.replaced_id
            && context.relay_time_ms > copy.detected_at_ms + MAX_REPLACEMENT_DELAY_MS
    });
}

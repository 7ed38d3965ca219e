//! Tells a restored device when it has recovered everything that its other copy wrote.
//!
//! The relay reports the ID of the other copy's last send, and each send ID ends with the number of operations that its
//! incarnation had sent. Without that number, two restored correspondents could never rule out a message between them.

use super::HistorySync;
use super::peers::Peers;
use crate::Result;
use crate::device::context::Context;
use crate::profile::{ReplacedCopy, SEND_ID_COUNT_MASK};

/// How long after its detection the other copy must be replaced. It can send until then, which would outdate the count.
const MAX_REPLACEMENT_DELAY_MS: u64 = 60_000;

impl HistorySync {
    /// Describes the copy that used the current incarnation, unless an earlier loss or an unknown epoch makes its count
    /// incomplete.
    pub(in crate::device) fn describe_replaced_copy(
        &self,
        context: &Context,
        last_send_id: u64,
    ) -> Option<ReplacedCopy> {
        let incarnation = &context.progress.incarnation;
        let copy = ReplacedCopy { incarnation: incarnation.id, last_send_id, detected_at_ms: context.relay_time_ms };
        (!context.progress.own_gap.is_restored && incarnation.epoch.is_some()).then_some(copy)
    }

    /// Discards the count if the login that has just succeeded replaced the other copy too late.
    pub(in crate::device) fn check_replacement_delay(&mut self, context: &mut Context) {
        context.progress.own_gap.replaced_copy.take_if(|copy| {
            copy.incarnation == context.progress.incarnation.replaced_id
                && context.relay_time_ms > copy.detected_at_ms + MAX_REPLACEMENT_DELAY_MS
        });
    }

    /// Ends `is_restored` if nothing that the other copy wrote is missing, and tells the devices that wait for that.
    pub(super) fn review_replaced_copy(&mut self, context: &mut Context, peers: &mut Peers) -> Result<()> {
        let Some(copy) = context.progress.own_gap.replaced_copy else { return Ok(()) };
        let stored_count =
            context.history.run(&context.store, |history| history.count_shared_operations(copy.incarnation))?;
        if stored_count & SEND_ID_COUNT_MASK != copy.last_send_id & SEND_ID_COUNT_MASK {
            return Ok(());
        }
        (context.progress.own_gap.is_restored, context.progress.own_gap.replaced_copy) = (false, None);
        let account_id = context.account_id();
        for (&device, peer) in peers.iter_mut().filter(|(_, peer)| peer.reported_gaps.includes(account_id)) {
            peer.requested_at = self.schedule_exchange(context, device)?;
        }
        Ok(())
    }
}

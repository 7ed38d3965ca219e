//! Tells a restored device when it has recovered everything that its other copy wrote.
//!
//! The relay reports the ID of the other copy's last send, and each send ID ends with the number of operations that its
//! incarnation had sent. Without that number, two restored correspondents could never rule out a message between them.

use super::peers::Peers;
use crate::Result;
use crate::device::Device;
use crate::profile::ReplacedCopy;

/// The bits of a send ID that hold the operation count. The other 40 stay random, and reveal clones.
const COUNT_MASK: u64 = (1 << 24) - 1;
/// How long after its detection the other copy must be replaced. It can send until then, which would outdate the count.
const MAX_REPLACEMENT_DELAY_MS: u64 = 60_000;

impl Device {
    /// Returns the ID of the next send, which is never 0.
    pub(in crate::device) fn generate_send_id(&self) -> u64 {
        let random_bits = rand::random_range(COUNT_MASK + 1..=u64::MAX) & !COUNT_MASK;
        random_bits | (self.progress.incarnation.shared_operation_count & COUNT_MASK)
    }

    /// Describes the copy that used the current incarnation, unless an earlier loss or an unknown epoch makes its count
    /// incomplete.
    pub(in crate::device) fn describe_replaced_copy(&self, last_send_id: u64) -> Option<ReplacedCopy> {
        let incarnation = &self.progress.incarnation;
        let copy = ReplacedCopy { incarnation: incarnation.id, last_send_id, detected_at_ms: self.relay_time_ms };
        (!self.progress.own_gap.is_restored && incarnation.epoch.is_some()).then_some(copy)
    }

    /// Discards the count if the login that has just succeeded replaced the other copy too late.
    pub(in crate::device) fn check_replacement_delay(&mut self) {
        self.progress.own_gap.replaced_copy.take_if(|copy| {
            copy.incarnation == self.progress.incarnation.replaced_id
                && self.relay_time_ms > copy.detected_at_ms + MAX_REPLACEMENT_DELAY_MS
        });
    }

    /// Ends `is_restored` if nothing that the other copy wrote is missing, and tells the devices that wait for that.
    pub(super) fn review_replaced_copy(&mut self, peers: &mut Peers) -> Result<()> {
        let Some(copy) = self.progress.own_gap.replaced_copy else { return Ok(()) };
        let stored_count =
            self.history.run(&self.store, |history| history.count_shared_operations(copy.incarnation))?;
        if stored_count & COUNT_MASK != copy.last_send_id & COUNT_MASK {
            return Ok(());
        }
        (self.progress.own_gap.is_restored, self.progress.own_gap.replaced_copy) = (false, None);
        let account_id = self.account_id();
        for (&device, peer) in peers.iter_mut().filter(|(_, peer)| peer.reported_gaps.includes(account_id)) {
            peer.requested_at = self.schedule_exchange(device)?;
        }
        Ok(())
    }
}

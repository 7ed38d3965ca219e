//! The devices that this device answered while it had a gap.
//!
//! Such an answer omits the operations that wait for a missing membership operation, which may have no other copy. The
//! requester would ask again only after a day, so this device starts an exchange once it can supply them.

use std::collections::BTreeSet;

use ruvo_protocol::DeviceAddress;

use crate::Result;
use crate::device::Device;

/// The row of `state` that holds the devices. A store without it has none.
const STATE_NAME: &str = "incomplete_answers";

impl Device {
    /// Records `peer` if the answer that is being planned for it may be incomplete.
    pub(super) fn record_incomplete_answer(&mut self, peer: DeviceAddress) -> Result<()> {
        // The account's own devices get buffered operations too, and whatever this device recovers later. They only
        // wait for the end of a restore, which clears the gap of their undecryptable messages from this device.
        let is_exempt = peer.account_id == self.account_id() && !self.progress.own_gap.is_restored;
        if is_exempt || !self.has_any_gap()? {
            return Ok(());
        }
        let mut requesters = self.load_requesters()?;
        if requesters.insert(peer) { self.store.save_state(STATE_NAME, &requesters) } else { Ok(()) }
    }

    /// Starts one exchange with each recorded device, whose reply is a new request.
    pub(super) fn repeat_incomplete_answers(&mut self) -> Result<()> {
        for peer in self.load_requesters()? {
            self.schedule_exchange(peer)?;
        }
        self.store.execute("DELETE FROM state WHERE name = ?", [STATE_NAME]).map(drop)
    }

    fn load_requesters(&self) -> Result<BTreeSet<DeviceAddress>> {
        Ok(self.store.load_state(STATE_NAME)?.unwrap_or_default())
    }
}

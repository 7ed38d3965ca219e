//! The devices that this device answered while it had a gap.
//!
//! Such an answer omits the operations that wait for a missing membership operation, which may have no other copy. The
//! requester would ask again only after a day, so this device starts an exchange once it can supply them.

use ruvo_protocol::DeviceAddress;

use super::HistorySync;
use crate::Result;
use crate::device::context::Context;
use crate::store::{bind_address, read_address};

impl HistorySync {
    /// Records `peer` if the answer that is being planned for it may be incomplete.
    pub(super) fn record_incomplete_answer(&mut self, context: &mut Context, peer: DeviceAddress) -> Result<()> {
        // The account's own devices get buffered operations too, and whatever this device recovers later. They only
        // wait for the end of a restore, which clears the gap of their undecryptable messages from this device.
        let is_exempt = peer.account_id == context.account_id() && !context.progress.own_gap.is_restored;
        if is_exempt || !self.has_any_gap(context)? {
            return Ok(());
        }
        let sql = "REPLACE INTO incomplete_answers (account_id, device_index) VALUES (?, ?)";
        context.store.execute(sql, bind_address(peer)).map(drop)
    }

    /// Starts one exchange with each recorded device, whose reply is a new request.
    pub(super) fn repeat_incomplete_answers(&mut self, context: &mut Context) -> Result<()> {
        let sql = "DELETE FROM incomplete_answers RETURNING account_id, device_index";
        let requesters: Vec<_> = context.store.query_all(sql, (), read_address)?;
        requesters.into_iter().try_for_each(|peer| self.schedule_exchange(context, peer).map(drop))
    }
}

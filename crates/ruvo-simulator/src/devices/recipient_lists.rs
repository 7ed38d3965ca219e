//! Makes some sends store their recipients on the relay, and some name such a list. The checks of every send apply to them.

use ruvo_protocol::RecipientList;
use ruvo_protocol::wire::{RecipientListName, Send};

use crate::scheduler::Random;

/// The lists that one process of a device has stored.
#[derive(Default)]
pub struct RecipientLists {
    /// Whether the last `Welcome` has offered them.
    pub is_enabled: bool,
    /// By slot, with the sequence of the send that stores it.
    slots: [Option<(RecipientListName, u64, RecipientList)>; 2],
}

impl RecipientLists {
    /// May set the `stored_list` of `send`, and may return a send with the same effect that names a list.
    pub fn compress_send(&mut self, send: &mut Send, accepted_sequence: u64, random: &mut Random) -> Option<Send> {
        if !self.is_enabled || !random.draw_bool(0.3) {
            return None;
        }
        send.recipients.sort_by(|left, right| left.account_id.cmp(&right.account_id));
        if !send.recipients.is_sorted_by(|left, right| left.account_id < right.account_id) {
            return None;
        }
        let slot = random.draw_index(self.slots.len());
        let stored = self.slots[slot].clone().filter(|&(_, send_sequence, _)| send_sequence <= accepted_sequence);
        if self.slots[slot].is_none() || random.draw_bool(0.2) {
            let name = RecipientListName { slot: slot as u32, list_id: random.draw_nonzero() };
            self.slots[slot] = Some((name, send.send_sequence, RecipientList::from_send(send)));
            send.stored_list = Some(Box::new(name));
        }
        stored.map(|(name, _, list)| list.compress_send(name, send).0)
    }
}

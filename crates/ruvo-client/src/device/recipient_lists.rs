//! Makes a large group's sends name a list of recipients that an earlier one has stored on the relay.
//!
//! The store keeps each send with all of its recipients. If the relay lacks a list, a new session repeats them that way.

use prost::Message;
use ruvo_history::ConversationId;
use ruvo_protocol::RecipientList;
use ruvo_protocol::wire::{RecipientListName, Send};

use crate::Result;
use crate::store::Store;
use crate::store::tables::recipient_lists::RecipientListRow;

/// A send with fewer recipients uses no list.
const MIN_RECIPIENT_COUNT: usize = 32;
/// A send that differs from its list in more accounts replaces it. Each costs every send about 24 bytes.
const MAX_CHANGED_COUNT: usize = 32;

/// Sets the `stored_list` of `send` if the conversation `id` needs a new list. Returns a shorter send with the same effect,
/// if there is one. The relay has accepted the sends through `accepted_sequence`.
pub fn compress_send(
    store: &Store,
    id: ConversationId,
    send: &mut Send,
    accepted_sequence: u64,
) -> Result<Option<Send>> {
    if send.recipients.len() < MIN_RECIPIENT_COUNT || !send.recipients.is_sorted_by_key(|it| &it.account_id) {
        return Ok(None);
    }
    let table = store.recipient_lists();
    let (slot, compressed_send) = match table.find(id)? {
        Some(row) if row.send_sequence > accepted_sequence => return Ok(None),
        Some(row) => {
            let (compressed_send, changed_count) = row.list.compress_send(row.name, send);
            let compressed_send = Some(compressed_send).filter(|it| it.encoded_len() < send.encoded_len());
            if changed_count <= MAX_CHANGED_COUNT {
                return table.mark_used(row.name.slot, send.send_sequence).map(|()| compressed_send);
            }
            (row.name.slot, compressed_send)
        }
        None => (table.select_slot()?, None),
    };
    let name = RecipientListName { slot, list_id: rand::random() };
    table.insert(
        id,
        &RecipientListRow { name, send_sequence: send.send_sequence, list: RecipientList::from_send(send) },
    )?;
    send.stored_list = Some(Box::new(name));
    Ok(compressed_send.map(|compressed_send| Send { stored_list: Some(Box::new(name)), ..compressed_send }))
}

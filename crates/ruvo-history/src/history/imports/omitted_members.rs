//! Sends a device's messages to the members that they omitted, because it followed an import that lacked their adds.
//!
//! Each such message gets a second copy, with the next timestamp and a view of the current log.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::GroupRight;

use crate::membership::Membership;
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Header, History, HistoryError, Lane, MembershipId, Payload, Position, Record, Status, View,
};

/// A copy to create.
pub(in crate::history) struct MessageCopy {
    pub payload: Payload,
    pub content: Option<Bytes>,
    pub reserved_timestamp: u64,
}

impl History<'_> {
    /// Whether this device must create [`Draft::SupplyOmittedMembers`](crate::Draft::SupplyOmittedMembers) in the group `id`,
    /// once it has all operations of its account.
    pub fn has_omitted_members(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(!self.list_omitted_members(id)?.is_empty())
    }

    /// Returns the copies of this device's messages and of their shown edits, in order, and records their accounts as supplied.
    pub(in crate::history) fn take_message_copies(
        &mut self,
        id: ConversationId,
    ) -> Result<Vec<MessageCopy>, HistoryError> {
        let (adds, membership, mut messages) = (self.list_omitted_members(id)?, self.load_membership(id)?, Vec::new());
        for (stream, _) in self.store.list_streams(id, Some(self.local_account_id()))? {
            if stream.device == self.local_device.address && stream.lane == Lane::Message {
                self.scan_stream(id, stream, 1, |_, record| {
                    let is_sent = !record.header.is_pending() && record.header.payload.has_logged_views();
                    messages.extend((is_sent && record.resolution.status.is_readable()).then(|| record.clone()));
                    Ok(())
                })?;
            }
        }
        messages.sort_by_key(Record::position);
        let mut copies = Vec::new();
        for message in messages {
            let records = self.load_subject(&Subject::from_payload(&message.header.payload))?;
            let Some(view) = build_copy_view(&membership, &message.header, &records, &adds) else { continue };
            let edit = records.iter().find(|it| it.resolution.status == Status::Latest && !it.header.is_pending());
            for record in [&message].into_iter().chain(edit) {
                copies.push(MessageCopy {
                    payload: Payload { audience: vec![view.clone()], ..record.header.payload.clone() },
                    content: self.load_content(record)?,
                    reserved_timestamp: (record.header.placement.timestamp + 1)
                        .min(Position::FIRST_PENDING_TIMESTAMP - 1),
                });
            }
        }
        let account_ids = adds.iter().map(|(account_id, _)| account_id.to_bytes());
        self.update_import_state(id, |state| state.supplied_account_ids.extend(account_ids))?;
        Ok(copies)
    }

    /// Returns the result of [`Membership::list_omitted_adds`] that this device can and must still supply.
    fn list_omitted_members(&mut self, id: ConversationId) -> Result<Vec<(AccountId, u64)>, HistoryError> {
        let state = self.load_conversation(id)?.state.imports.clone().unwrap_or_default();
        if !state.is_reviewed || !self.has_current_right(id, self.local_account_id(), GroupRight::Post)? {
            return Ok(Vec::new());
        }
        let mut adds = self.load_membership(id)?.list_omitted_adds();
        adds.retain(|(account_id, _)| !state.supplied_account_ids.contains(&account_id.to_bytes()));
        Ok(adds)
    }
}

/// If no copy of `message` among `records` has reached an account that `adds` lists with an earlier timestamp, returns the
/// current view without the members that may not read it.
fn build_copy_view(
    membership: &Membership,
    message: &Header,
    records: &[Record],
    adds: &[(AccountId, u64)],
) -> Option<View> {
    let copies = records.iter().map(|record| &record.header.payload).filter(|it| it.action == Action::Message);
    let audiences: Vec<_> = copies.filter_map(|copy| membership.list_audience(&copy.audience)).collect();
    let mut readers = BTreeSet::from_iter(audiences.iter().flat_map(|audience| audience.iter().copied()));
    let (reader_count, timestamp) = (readers.len(), message.placement.timestamp);
    // An account that the message's own log has had was removed from it, or is excluded on purpose.
    let log = membership.find_log(message.payload.audience.last()?)?;
    let version = log.find_version(message.payload.audience.last()?)?;
    let is_omitted = |id: AccountId| log.find_first_join_version(id).is_none_or(|it| it > version);
    readers.extend(adds.iter().filter(|&&(id, added_at)| added_at < timestamp && is_omitted(id)).map(|add| add.0));
    let excluded_ids = membership.members().iter().copied().filter(|id| !readers.contains(id));
    let view = membership.heads().iter().copied().chain(excluded_ids.map(MembershipId::from_exclusion));
    (readers.len() > reader_count).then(|| view.collect())
}

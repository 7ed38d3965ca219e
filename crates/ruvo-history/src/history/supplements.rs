//! Sends a group's message to the members that it omitted.
//!
//! A sealed operation's recipients are final. If its device later learns of an earlier add, or a removal does not take
//! effect, it sends a *supplement*: another copy with a new dot, the next timestamp and a view that includes the add.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::History;
use crate::membership::{CurrentAdd, Membership};
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Header, HistoryError, Lane, OperationHandle, Payload, Placement, Position, Record, Status,
    StoreError, Stream, View,
};

/// The supplements after which a draft ends. The next one follows their upload.
const MAX_SUPPLEMENT_COUNT: usize = 256;
/// The counters that a search loads at once. Most searches end at the stream's last message.
const SEARCH_PAGE_SIZE: u64 = 32;

/// A further copy of a sealed message, edit or delete.
pub(super) struct Supplement {
    pub payload: Payload,
    pub content: Option<Bytes>,
    withheld: Bytes,
    original: Arc<Header>,
}

impl Supplement {
    /// Makes the new `placement` directly follow the original's, and keeps the payload from being addressed again.
    pub fn complete_placement(&self, placement: Placement) -> Placement {
        Placement {
            withheld: self.withheld.clone(),
            keeps_views: true,
            keeps_payload: true,
            reserved_timestamp: (self.original.placement.timestamp + 1).min(Position::FIRST_PENDING_TIMESTAMP - 1),
            time_ms: self.original.placement.time_ms,
            ..placement
        }
    }
}

impl History<'_> {
    /// Whether [`Self::must_supplement_messages`] has operations to examine.
    pub fn may_need_supplements(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.load_conversation(id)?.state.supplement_timestamp > 0 && !self.has_group_log(id)?)
    }

    /// Whether this device must create [`Draft::SupplementMessages`](crate::Draft::SupplementMessages) in the group `id`.
    /// It is false while the group has a pending operation, which may be a removal or a delete.
    pub fn must_supplement_messages(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        if !self.may_need_supplements(id)?
            || self.find_first_pending(id, Lane::Control)?.is_some()
            || self.find_first_pending(id, Lane::Message)?.is_some()
        {
            return Ok(false);
        }
        let is_due = !self.plan_supplements(id)?.is_empty();
        if !is_due {
            self.discard_supplement_search(id)?;
        }
        Ok(is_due)
    }

    /// Makes [`Self::may_need_supplements`] false until the next add.
    pub fn discard_supplement_search(&mut self, id: ConversationId) -> Result<(), HistoryError> {
        if self.may_need_supplements(id)? {
            self.edit_conversation(id)?.supplement_timestamp = 0;
            self.flush()?;
        }
        Ok(())
    }

    /// Makes the next search examine the local device's messages from `timestamp` on.
    pub(super) fn schedule_supplements(&mut self, id: ConversationId, timestamp: u64) -> Result<(), StoreError> {
        let old_timestamp = self.load_conversation(id)?.state.supplement_timestamp;
        if old_timestamp == 0 || timestamp < old_timestamp {
            self.edit_conversation(id)?.supplement_timestamp = timestamp.max(1);
        }
        Ok(())
    }

    /// Schedules a search if the `records` of one subject have a message, an edit or a delete of the local device, and a new sealed
    /// operation from `first_new_index` on: the message after a restore, or a supplement and a change that may not address it.
    /// A pending edit is also addressed again, for the readers of a new copy.
    pub(super) fn check_own_message(&mut self, records: &[Record], first_new_index: usize) -> Result<(), StoreError> {
        let is_local = |record: &Record| record.header.device() == self.local_device.address;
        let includes_other_devices = records.iter().any(is_local) && self.has_supplement(records);
        let is_own_message =
            |record: &&Record| self.is_own_group_message(record) && (includes_other_devices || is_local(record));
        let copies: Vec<_> = records.iter().filter(is_own_message).collect();
        let mut new_records = records[first_new_index..].iter().filter(|record| !record.header.is_pending());
        if let Some(first_copy) = copies.iter().min_by_key(|copy| copy.timestamp)
            && new_records.any(|record| copies.len() > 1 || is_own_message(&record))
        {
            // A restored copy gets a lower display timestamp, which is at least its minimum.
            let Placement { timestamp, min_timestamp, .. } = first_copy.header.placement;
            let timestamp = if min_timestamp > 0 { min_timestamp } else { timestamp };
            let id = first_copy.header.payload.conversation_id;
            self.schedule_supplements(id, timestamp.min(first_copy.timestamp))?;
            self.edit_conversation(id)?.must_update_pending |= records
                .iter()
                .any(|it| it.header.is_pending() && matches!(it.header.payload.action, Action::Edit { .. }));
        }
        Ok(())
    }

    fn is_own_group_message(&self, record: &Record) -> bool {
        let payload = &record.header.payload;
        payload.action == Action::Message
            && payload.identity.author == self.local_account_id()
            && payload.conversation_id.is_group()
    }

    /// Whether the `records` of one subject have copies of a message of the local account with different recipients.
    fn has_supplement(&self, records: &[Record]) -> bool {
        let mut copies = records.iter().filter(|record| self.is_own_group_message(record));
        copies.next().is_some_and(|first| copies.any(|copy| has_other_recipients(&copy.header, &first.header)))
    }

    /// Whether the sealed `header` has other recipients than an earlier copy that no restore explains.
    pub(super) fn is_supplement(&self, header: &Header) -> Result<bool, StoreError> {
        if header.payload.lane != Lane::Message || header.payload.audience.is_empty() || header.is_restored() {
            return Ok(false);
        }
        let is_original = |copy: &Header| copy.position() < header.position() && has_other_recipients(copy, header);
        Ok(self.list_copies(header)?.iter().any(|copy| is_original(&copy.header)))
    }

    /// Returns the first supplements that the group `id` needs, in the order of their messages.
    pub(super) fn plan_supplements(&mut self, id: ConversationId) -> Result<Vec<Supplement>, HistoryError> {
        let (membership, address) = (self.load_membership(id)?, self.local_device.address);
        let min_timestamp = self.load_conversation(id)?.state.supplement_timestamp;
        let mut search = Search { adds: membership.list_current_adds(), membership, last_addressing: None };
        let mut messages = Vec::new();
        for (stream, _) in self.list_streams(id, Some(address.account_id))? {
            if (stream.device, stream.lane) == (address, Lane::Message) {
                self.collect_candidates(id, stream, min_timestamp, &mut search, &mut messages)?;
            }
        }
        messages.sort();
        messages.dedup();
        let mut supplements = Vec::new();
        for (_, handle) in messages {
            if supplements.len() >= MAX_SUPPLEMENT_COUNT {
                break;
            }
            supplements.extend(self.plan_message_supplements(&self.load_record(handle)?, &search)?);
        }
        Ok(supplements)
    }

    /// Adds the displayed messages of `stream` from `min_timestamp` on that omit a member or have several copies, and
    /// the messages with a supplement that `stream` edits or deletes. Their own device may never learn of that change.
    fn collect_candidates(
        &mut self,
        id: ConversationId,
        stream: Stream,
        min_timestamp: u64,
        search: &mut Search,
        messages: &mut Vec<(Position, OperationHandle)>,
    ) -> Result<(), StoreError> {
        let mut last_counter = self.load_stream(id, stream)?.last_known_counter();
        while last_counter > 0 {
            let first_counter = last_counter.saturating_sub(SEARCH_PAGE_SIZE) + 1;
            let counters = first_counter..=last_counter;
            let records = self.store.list_by_dot(id, stream, counters, OperationHandle::default(), usize::MAX)?;
            for record in records.iter().rev() {
                let state = self.load_stream(id, stream)?;
                if record.header.placement.timestamp < min_timestamp && state.is_in_upload_order(&record.header) {
                    return Ok(());
                } else if matches!(record.header.payload.action, Action::Edit { .. } | Action::Delete { .. }) {
                    let records = self.load_subject(&Subject::from_payload(&record.header.payload))?;
                    let is_message = |it: &&Record| self.is_own_group_message(it) && represents_message(it);
                    let omits_member = record.resolution.status == Status::Latest && search.omits_member(record);
                    let message =
                        records.iter().find(is_message).filter(|_| omits_member || self.has_supplement(&records));
                    messages.extend(message.map(|message| (message.position(), message.handle)));
                } else if represents_message(record)
                    && record.timestamp >= min_timestamp
                    && (state.copied.contains(&record.header.placement.counter) || search.omits_member(record))
                {
                    messages.push((record.position(), record.handle));
                }
            }
            last_counter = first_counter - 1;
        }
        Ok(())
    }

    /// Returns the supplements of `message` if it is the local device's, and of its shown edit or its delete.
    fn plan_message_supplements(&mut self, message: &Record, search: &Search) -> Result<Vec<Supplement>, HistoryError> {
        let (author, is_deleted) = (self.local_account_id(), message.resolution.status == Status::Deleted);
        let mut records = self.load_subject(&Subject::from_payload(&message.header.payload))?;
        records.retain(|record| record.header.payload.identity.author == author);
        let (grant_ids, mut supplements) = (search.membership.list_authorization(author), Vec::new());
        let shown_edit = records.iter().find(|record| !is_deleted && record.resolution.status == Status::Latest);
        let local_message = Some(message).filter(|message| message.header.device() == self.local_device.address);
        for record in local_message.into_iter().chain(shown_edit) {
            let Some(supplement) = search.plan_supplement(record, &records, message.timestamp) else { continue };
            let content = self.load_content(record)?;
            // The cutoff of an ended grant would void the new dot, and every recipient would await a missing content.
            if !record.header.payload.authorization.iter().any(|id| grant_ids.contains(id))
                || (content.is_none() && !is_deleted)
            {
                break;
            }
            supplements.push(Supplement { content, ..supplement });
        }
        let is_delete = |record: &&Record| matches!(record.header.payload.action, Action::Delete { .. });
        let Some(delete) = records.iter().find(is_delete) else { return Ok(supplements) };
        let payloads = records.iter().map(|it| &it.header.payload).chain(supplements.iter().map(|it| &it.payload));
        let mut audiences: BTreeSet<_> =
            payloads.filter(|it| it.action == Action::Message).map(|it| it.audience.clone()).collect();
        records.iter().filter(is_delete).for_each(|record| _ = audiences.remove(&record.header.payload.audience));
        for audience in audiences.into_iter().filter(|audience| search.membership.list_audience(audience).is_some()) {
            let payload = Payload { audience, ..delete.header.payload.clone() };
            supplements.push(Supplement {
                payload,
                content: None,
                withheld: Bytes::new(),
                original: delete.header.clone(),
            });
        }
        Ok(supplements)
    }
}

fn has_other_recipients(first: &Header, second: &Header) -> bool {
    first.payload.audience != second.payload.audience || first.placement.withheld != second.placement.withheld
}

/// A pruned message is not displayed, but its delete must still reach every copy.
fn represents_message(record: &Record) -> bool {
    record.resolution.status.is_displayed() || record.resolution.status == Status::Pruned
}

/// The state of one search for omitted members.
struct Search {
    membership: Arc<Membership>,
    adds: Vec<CurrentAdd>,
    /// The last examined header, and the least timestamp of the adds of the members that it omits.
    last_addressing: Option<(Arc<Header>, u64)>,
}

impl Search {
    /// Whether `message` omits a member whose add precedes it.
    fn omits_member(&mut self, message: &Record) -> bool {
        let header = &message.header;
        let cached = self.last_addressing.as_ref().filter(|(last, _)| {
            last.payload.audience == header.payload.audience && last.placement.withheld == header.placement.withheld
        });
        let timestamp = cached.map(|entry| entry.1).unwrap_or_else(|| {
            let adds = self.list_omitted_adds([&**header], u64::MAX).unwrap_or_default();
            adds.iter().map(|add| add.timestamp).min().unwrap_or(u64::MAX)
        });
        self.last_addressing = Some((header.clone(), timestamp));
        timestamp < message.timestamp
    }

    /// Returns the adds before `timestamp` of the members that may read none of `copies`, or `None` if a view is incomplete.
    fn list_omitted_adds<'a>(
        &self,
        copies: impl IntoIterator<Item = &'a Header>,
        timestamp: u64,
    ) -> Option<Vec<CurrentAdd>> {
        let mut adds: Vec<_> = self.adds.iter().copied().filter(|add| add.timestamp < timestamp).collect();
        for copy in copies {
            let reader_ids = self.membership.list_readers(copy)?;
            adds.retain(|add| reader_ids.binary_search(&add.account_id).is_err());
        }
        Some(adds)
    }

    /// Returns the supplement of `record` for the members since before `timestamp` that its copies among `records` omit,
    /// without its content. It is withheld from the other accounts of its audience.
    fn plan_supplement(&self, record: &Record, records: &[Record], timestamp: u64) -> Option<Supplement> {
        let original = &record.header.payload;
        let headers = records.iter().map(|record| &*record.header);
        let copies =
            headers.filter(|it| (it.payload.identity, &it.payload.action) == (original.identity, &original.action));
        let messages = records.iter().filter(|it| it.header.payload.action == Action::Message);
        let reader_ids: BTreeSet<_> =
            messages.filter_map(|it| self.membership.list_readers(&it.header)).flatten().collect();
        // A member that was added again still has the message from its earlier membership.
        let is_entitled = |add: &CurrentAdd| {
            add.timestamp < timestamp || (add.timestamp < record.timestamp && reader_ids.contains(&add.account_id))
        };
        let mut omitted_adds = self.list_omitted_adds(copies, u64::MAX)?;
        omitted_adds.retain(is_entitled);
        let extend_view = |view: &View| -> View {
            let new_adds =
                omitted_adds.iter().filter(|add| !self.membership.includes_current_add(view, add.account_id));
            BTreeSet::from_iter(view.iter().copied().chain(new_adds.map(|add| add.id))).into_iter().collect()
        };
        let mut payload = Payload { audience: original.audience.iter().map(extend_view).collect(), ..original.clone() };
        payload.audience.dedup();
        let audience = self.membership.list_audience(&payload.audience)?;
        let may_read = |account_id: &AccountId| {
            let index = self.adds.binary_search_by_key(account_id, |add| add.account_id);
            index.is_ok_and(|index| is_entitled(&self.adds[index]))
        };
        let excluded_ids: Vec<_> = audience.iter().copied().filter(|account_id| !may_read(account_id)).collect();
        let withheld = self.membership.build_withheld_bitmap(&payload, &[], &excluded_ids);
        // A removal in its views can keep an account out of the audience, although it has lost its force.
        let has_new_reader = omitted_adds.iter().any(|add| audience.binary_search(&add.account_id).is_ok());
        has_new_reader.then(|| Supplement { payload, content: None, withheld, original: record.header.clone() })
    }
}

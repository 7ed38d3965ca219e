//! Gives a pending operation of a logged group its audience and its previous counters, directly before it is sealed.

use crate::group_log::GroupLog;
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Header, History, HistoryError, Identity, Lane, MembershipId, OperationHandle, Payload,
    Placement, Position, Record, View,
};

impl History<'_> {
    /// Addresses the pending operation `handle` of a logged group's message lane to the members in the stored log. Call it
    /// in the order of creation, after the earlier intents, and again if the log changes before the sealing.
    ///
    /// `has_own_operations` tells that the device has all that the original of a restored store has sent. If the operation
    /// is no longer allowed, it becomes a no-op, which must still be uploaded, and the cause is returned.
    pub fn address_group_operation(
        &mut self,
        handle: OperationHandle,
        has_own_operations: bool,
    ) -> Result<Option<HistoryError>, HistoryError> {
        let record = self.load_record(handle)?;
        if !record.header.is_pending() {
            return Ok(None);
        }
        let result = self.select_audience(&record.header, has_own_operations).and_then(|audience| {
            let header = self.place_operation(&record, audience)?;
            self.check_size(handle, &header)
        });
        match result {
            Ok(()) => Ok(None),
            Err(HistoryError::Store(error)) => Err(error.into()),
            Err(error) => {
                self.replace_with_no_op(handle)?;
                let record = self.load_record(handle)?;
                self.place_operation(&record, record.header.payload.audience.clone()).map(|_| Some(error))
            }
        }
    }

    /// Returns the operation of the logged group `id` that must be sealed next.
    pub fn find_next_group_operation(&mut self, id: ConversationId) -> Result<Option<OperationHandle>, HistoryError> {
        Ok(self.find_first_pending(id, Lane::Message)?.map(|record| record.handle))
    }

    /// Whether the pending operation `handle` is from a restored backup, whose original may have sent or undone it.
    pub fn may_have_first_copy(&self, handle: OperationHandle) -> Result<bool, HistoryError> {
        let header = self.load_record(handle)?.header;
        Ok(header.is_pending() && header.is_restored() && header.payload.find_group_right().is_some())
    }

    fn select_audience(&mut self, header: &Header, has_own_operations: bool) -> Result<Vec<View>, HistoryError> {
        let Payload { conversation_id: id, identity, ref action, ref audience, .. } = header.payload;
        if let Action::Delete { target } = *action {
            let copies = self.list_sealed_copies(id, target)?;
            let copy = copies.iter().find(|copy| copy.header.payload.audience == *audience).or(copies.first());
            return Ok(copy.map_or(audience, |copy| &copy.header.payload.audience).clone());
        }
        let Some(right) = header.payload.find_group_right() else { return Ok(audience.clone()) };
        let (log, first_copy) = (self.load_group_log(id)?, self.find_sealed_copy(header)?);
        if let (None, Some(failure_code)) = (&first_copy, self.find_failure_code(header)?) {
            return Err(HistoryError::Undone { operation_id: identity.id, failure_code });
        }
        log.roster().check_right(id, identity.author, right)?;
        if log.lost_changes().removed.contains(&identity.author) {
            return Err(HistoryError::NotMember { conversation_id: id, account_id: identity.author });
        }
        let membership = self.load_membership(id)?;
        // An operation from before an import lists the accounts of its audience that may not read it.
        let build_current_view = |earlier: Option<&Header>| {
            let withheld_ids = earlier.map(|header| membership.list_withheld_accounts(header)).unwrap_or_default();
            [log.build_current_view(), withheld_ids.into_iter().map(MembershipId::from_exclusion).collect()].concat()
        };
        if let Some(copy) = first_copy {
            let view = (!copy.header.payload.has_logged_views()).then(|| build_current_view(Some(&copy.header)));
            return Ok(copy.header.payload.audience.iter().cloned().chain(view).collect());
        } else if header.placement.reserved_timestamp != 0 {
            // It was sealed before, or repeats a value that may have been overwritten since.
            return Ok(audience.clone());
        }
        let mut views = Vec::new();
        if header.placement.keeps_views && !has_own_operations {
            let version = self.find_first_possible_version(&log, header)?;
            // The original may have reported it as failed while the account was no member.
            if log.find_join_version(identity.author) > Some(version.max(log.import_version()).max(1)) {
                return Err(HistoryError::NotMember { conversation_id: id, account_id: identity.author });
            }
            let is_before_import = version < log.import_version();
            views.extend(if is_before_import { audience.first().cloned() } else { Some(log.build_view(version)) });
        }
        let mut current_view = build_current_view(None);
        if let Action::Edit { target, .. } = *action {
            let copies = self.list_sealed_copies(id, target)?;
            let messages = copies.iter().map(|copy| &*copy.header).filter(|it| it.payload.action == Action::Message);
            let message = membership.find_widest_copy(messages);
            let message = message.ok_or(HistoryError::UnknownMessage { message_id: target.id })?;
            views.extend_from_slice(&message.payload.audience);
            current_view = build_current_view(Some(message));
        }
        views.push(current_view);
        views.dedup();
        Ok(views)
    }

    /// Returns the least version at which the original of this restored store can have sealed `header`. A member that
    /// joined later must not get a second copy.
    fn find_first_possible_version(&mut self, log: &GroupLog, header: &Header) -> Result<u64, HistoryError> {
        let state = self.load_conversation(header.payload.conversation_id)?.state.log.clone().unwrap_or_default();
        let known_version = header.payload.audience.first().and_then(|view| log.find_version(view)).unwrap_or(0);
        let version = known_version.max(state.last_intent_version);
        let min_time_ms = header.placement.min_timestamp >> Position::LOGICAL_BITS;
        let earlier_entries = log.list_entries_after(version).iter().take_while(|entry| entry.time_ms <= min_time_ms);
        Ok(earlier_entries.last().map_or(version, |entry| entry.version))
    }

    /// Returns the sealed copies of the message `identity`, or of the no-op that has replaced it.
    fn list_sealed_copies(&self, id: ConversationId, identity: Identity) -> Result<Vec<Record>, HistoryError> {
        let mut records = self.load_current_records(&Subject::from_message(id, identity))?;
        records.retain(|it| it.header.payload.identity == identity && !it.resolution.lacks_membership);
        // A refused message is pending again as a no-op, and keeps its audience.
        records.retain(|it| !it.header.is_pending() || it.header.payload.action == Action::NoOp);
        Ok(records)
    }

    /// Stores `record` with `audience` and the previous counters for that, and returns its header.
    fn place_operation(
        &mut self,
        record: &Record,
        audience: Vec<View>,
    ) -> Result<std::sync::Arc<Header>, HistoryError> {
        let (old, id, dot) = (&record.header, record.header.payload.conversation_id, record.header.dot());
        if dot.counter <= self.load_stream(id, dot.stream)?.last_addressed_counter {
            if audience == old.payload.audience {
                return Ok(old.clone());
            }
            self.rewind_previous_counters(&[record])?;
        }
        self.edit_stream(id, dot.stream)?.last_addressed_counter = dot.counter;
        let payload = Payload { audience, ..old.payload.clone() };
        let Placement { previous_counter, previous_exceptions, .. } = self.build_placement(&payload, dot.counter)?;
        let placement = Placement { previous_counter, previous_exceptions, ..old.placement.clone() };
        self.save_header(record.handle, Header::new(payload, placement))?;
        self.flush()?;
        Ok(self.load_record(record.handle)?.header)
    }
}

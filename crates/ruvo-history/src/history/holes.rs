//! What the stored operations show to be missing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::History;
use crate::merge::Subject;
use crate::{Action, ConversationId, Header, HistoryError, Lane, MembershipId, Record, Status, VersionVector};

/// What is missing of, or for, one account's operations in a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hole {
    /// The account, which had what is missing.
    pub account_id: AccountId,
    /// The missing counters and contents, and the membership operations that are buffered or that are named but missing.
    pub missing_count: u64,
}

impl History<'_> {
    /// Returns the causes of the conversation's `has_gap` and `has_private_gap`, by ascending account. They may include
    /// the local account.
    pub fn list_holes(&mut self, conversation_id: ConversationId) -> Result<Vec<Hole>, HistoryError> {
        let summary = self.get_conversation(conversation_id)?;
        if !summary.has_gap && !summary.has_private_gap {
            return Ok(Vec::new());
        }
        let mut holes = BTreeMap::new();
        let mut add_hole = |account_id, missing_count: u64| {
            let hole = holes.entry(account_id).or_insert(Hole { account_id, missing_count: 0 });
            hole.missing_count = hole.missing_count.saturating_add(missing_count).min(i64::MAX as u64);
        };
        let mut streams = self.list_streams(conversation_id, None)?;
        streams.retain(|(stream, state)| state.has_hole() && (summary.has_gap || stream.lane == Lane::Private));
        for (stream, state) in &streams {
            let missing = state.list_missing(state.last_known_counter());
            let missing_count = missing.iter().map(|range| range.end() - range.start() + 1).sum();
            add_hole(stream.device.account_id, missing_count);
        }
        if !summary.has_gap {
            return Ok(holes.into_values().collect());
        }
        if self.lacks_lost_entries(conversation_id)? {
            add_hole(self.local_account_id(), 1);
        }
        self.list_unchecked_importers(conversation_id)?.into_iter().for_each(|account_id| add_hole(account_id, 1));
        self.list_state_witnesses(conversation_id)?.into_iter().for_each(|account_id| add_hole(account_id, 1));
        let (membership, mut unusable_ids) = (self.load_membership(conversation_id)?, BTreeSet::new());
        self.scan_waiting(conversation_id, |_, Record { header, resolution, .. }| {
            let (payload, author) = (&header.payload, header.payload.identity.author);
            let own_id = payload.is_membership_operation().then(|| header.compute_membership_id());
            let ids = payload.list_membership_references().copied().chain(own_id);
            let id_count = ids.filter(|id| !membership.contains(id) && unusable_ids.insert((author, *id))).count();
            let awaits_content = resolution.status == Status::AwaitsContent;
            add_hole(author, id_count as u64 + u64::from(awaits_content));
            Ok(())
        })?;
        self.list_refuted_outsiders(conversation_id)?.iter().for_each(|(account_id, _)| _ = holes.remove(account_id));
        Ok(holes.into_values().collect())
    }

    /// Returns the missing or buffered membership operations that a member's operation names, each with that member.
    pub fn list_missing_memberships(
        &mut self,
        conversation_id: ConversationId,
    ) -> Result<BTreeSet<(AccountId, MembershipId)>, HistoryError> {
        let mut missing = BTreeSet::new();
        if !self.get_conversation(conversation_id)?.has_gap {
            return Ok(missing);
        }
        let (membership, members) =
            (self.load_membership(conversation_id)?, self.list_published_members(conversation_id)?);
        self.scan_waiting(conversation_id, |_, Record { header, resolution, .. }| {
            let author = header.payload.identity.author;
            if resolution.lacks_membership && members.binary_search_by_key(&author, |it| it.account_id).is_ok() {
                let ids = header.payload.list_membership_references().filter(|id| !membership.contains(id));
                missing.extend(ids.map(|&id| (author, id)));
            }
            Ok(())
        })?;
        Ok(missing)
    }

    /// Records the missing control operations that the applied `header` names as holes: in a complete cutoff, or as
    /// current state for the local account. Their authors may be unable to reveal them to a member whose adder lacked them.
    pub fn report_named_dots(&mut self, Header { payload, placement, .. }: &Header) -> Result<(), HistoryError> {
        let (id, account_id, mut dots) = (payload.conversation_id, self.local_account_id(), VersionVector::default());
        if payload.lane == Lane::Control && self.has_joined_after_import(id)? {
            return Ok(());
        }
        let membership = self.load_membership(id)?;
        let is_addressed = || match &payload.action {
            Action::ChangeMembers { add_members, .. } if !add_members.contains(&account_id) => false,
            // An account that is not in the view of its add gets the state before that add.
            _ => membership.is_in_audience(&payload.audience, account_id) != Some(false),
        };
        if !placement.current_state.is_empty() && is_addressed() {
            dots = placement.current_state.clone();
        }
        let cutoff = placement.cutoff.iter().filter(|_| placement.is_cutoff_complete);
        cutoff.filter(|dot| dot.stream.device.account_id != account_id).for_each(|&dot| dots.insert_dot(dot));
        dots.retain_streams(|stream| stream.lane == Lane::Control && membership.was_added(payload.identity.author));
        self.add_reported_dots(id, None, &dots)
    }

    /// Returns those of the groups `ids` in which a shared operation of the local account lacks its view, so that sync cannot
    /// serve it.
    pub fn select_groups_with_unservable_operations(
        &mut self,
        ids: Vec<ConversationId>,
    ) -> Result<BTreeSet<ConversationId>, HistoryError> {
        let (account_id, mut group_ids) = (self.local_account_id(), BTreeSet::new());
        for id in ids.into_iter().filter(|id| id.is_group()) {
            if !self.get_conversation(id)?.has_gap {
                continue;
            }
            self.scan_waiting(id, |_, record| {
                if record.resolution.lacks_membership && record.header.payload.identity.author == account_id {
                    group_ids.insert(id);
                }
                Ok(())
            })?;
        }
        Ok(group_ids)
    }

    /// Returns the content of a stored copy of the operation `header`, whose supplier may have had only the header.
    pub fn find_content_of_copy(&self, header: &Header) -> Result<Option<Bytes>, HistoryError> {
        let payload = &header.payload;
        if payload.content_hash.is_none() {
            return Ok(None);
        }
        let records = self.load_subject(&Subject::from_payload(payload))?;
        let is_copy = |it: &&Record| {
            (it.header.payload.identity, it.header.payload.content_hash) == (payload.identity, payload.content_hash)
        };
        let copy = records.iter().filter(|record| record.has_content).find(is_copy);
        Ok(copy.map(|copy| self.load_content(copy)).transpose()?.flatten())
    }

    /// Returns the dots of the operations that are stored without the content that they await.
    pub fn list_awaited_contents(&mut self, conversation_id: ConversationId) -> Result<VersionVector, HistoryError> {
        let mut dots = VersionVector::default();
        self.scan_waiting(conversation_id, |_, record| {
            if record.resolution.status == Status::AwaitsContent {
                dots.insert_dot(record.header.dot());
            }
            Ok(())
        })?;
        Ok(dots)
    }
}

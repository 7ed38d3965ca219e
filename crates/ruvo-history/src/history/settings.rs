//! The registers that Ruvo itself interprets. Each value is a decimal number, and any other stands for 0.

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::{History, StateScope};
use crate::merge::Subject;
use crate::{Action, ConversationId, Dot, HistoryError, Lane, MAX_LIFETIME_MS, OperationHandle, Record, StoreError};

/// The own operations of a stream among which one must be a message for the account to have taken part in a group.
const MAX_EXAMINED_COUNT: usize = 256;

/// What the members and the account have chosen for a conversation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ConversationSettings {
    /// The lifetime of the next message, or 0.
    pub message_lifetime_ms: u64,
    /// Whether a stranger has started it, and the account has neither accepted it nor sent in it.
    pub is_request: bool,
    /// Whether the account has muted it.
    pub is_muted: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Setting {
    MessageLifetime,
    Accepted,
    Muted,
    Deleted,
}

impl Setting {
    pub fn key(self) -> &'static str {
        match self {
            Self::MessageLifetime => "ruvo.message_lifetime_ms",
            Self::Accepted => "ruvo.accepted",
            Self::Muted => "ruvo.muted",
            Self::Deleted => "ruvo.deleted",
        }
    }

    pub fn scope(self) -> StateScope {
        if matches!(self, Self::MessageLifetime) { StateScope::Conversation } else { StateScope::Account }
    }

    pub fn encode_value(value: u64) -> Bytes {
        value.to_string().into()
    }

    fn decode_value(record: &Record) -> u64 {
        let Action::SetState { value, .. } = &record.header.payload.action else { return 0 };
        str::from_utf8(value).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }
}

impl History<'_> {
    /// Returns the settings of the conversation `id`, including pending changes.
    pub fn get_settings(&mut self, id: ConversationId) -> Result<ConversationSettings, HistoryError> {
        Ok(ConversationSettings {
            message_lifetime_ms: self.read_message_lifetime_ms(id)?,
            is_request: self.is_request(id)?,
            is_muted: self.read_setting(id, Setting::Muted)? != 0,
        })
    }

    /// Whether the account has deleted the conversation `id`, and has not opened it again. It may have later messages.
    pub fn is_deleted(&self, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.read_setting(id, Setting::Deleted)? != 0)
    }

    /// Returns whether the conversation `id` is muted, and the timestamp of that choice, which is 0 while it is pending.
    pub fn find_mute(&self, id: ConversationId) -> Result<Option<(bool, u64)>, HistoryError> {
        let record = self.find_setting(id, Setting::Muted)?;
        Ok(record.map(|record| (Setting::decode_value(&record) != 0, record.header.placement.timestamp)))
    }

    /// See [`ConversationSettings::is_request`].
    pub fn is_request(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        if self.has_taken_part(id)? || self.read_setting(id, Setting::Accepted)? != 0 {
            return Ok(false);
        }
        let account_id = self.local_account_id();
        match self.find_inviter(id)? {
            Some(inviter) if inviter == account_id => Ok(false),
            Some(inviter) if id.is_group() => self.is_request(ConversationId::derive_direct(account_id, inviter)),
            // The account has joined the group in version 0.2.0, which had no requests.
            _ => Ok(!id.is_group()),
        }
    }

    /// Returns the peer of a direct conversation, or the account that has last added the local one to a group's log,
    /// other than by an import.
    pub fn find_inviter(&mut self, id: ConversationId) -> Result<Option<AccountId>, HistoryError> {
        if !id.is_group() || !self.has_group_log(id)? {
            return Ok(self.load_conversation(id)?.state.decode_direct_peer()?);
        }
        let (log, account_id) = (self.load_group_log(id)?, self.local_account_id());
        let add = log.list_entries_after(0).iter().rfind(|entry| entry.changes.added.contains(&account_id));
        Ok(add.filter(|entry| entry.import.is_none()).map(|entry| entry.author.account_id))
    }

    pub(super) fn read_message_lifetime_ms(&self, id: ConversationId) -> Result<u64, StoreError> {
        Ok(self.read_setting(id, Setting::MessageLifetime)?.min(MAX_LIFETIME_MS))
    }

    /// Whether the conversation `id` has ever had a lifetime or a deletion.
    pub(super) fn may_have_erasures(&self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(self.find_setting(id, Setting::MessageLifetime)?.is_some()
            || self.find_setting(id, Setting::Deleted)?.is_some())
    }

    pub(super) fn report_mute(&mut self, subject: &Subject) {
        if let Subject::Register(id, Lane::Private, key) = subject
            && key == Setting::Muted.key()
        {
            self.changes.mutes.insert(*id);
        }
    }

    /// Whether the account has opened the direct conversation `id` or has written to it, or has sent a message to the group
    /// `id`. A device creates other operations of a group by itself.
    fn has_taken_part(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        let streams = self.store.list_streams(id, Some(self.local_account_id()))?;
        for (stream, _) in streams.into_iter().filter(|entry| entry.0.lane != Lane::Private) {
            for limit in [1, MAX_EXAMINED_COUNT] {
                let records =
                    self.store.list_by_dot(id, stream, 1..=Dot::MAX_COUNTER, OperationHandle::default(), limit)?;
                if records.iter().any(|record| !id.is_group() || record.header.payload.action == Action::Message) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn read_setting(&self, id: ConversationId, setting: Setting) -> Result<u64, StoreError> {
        Ok(self.find_setting(id, setting)?.as_ref().map_or(0, Setting::decode_value))
    }

    fn find_setting(&self, id: ConversationId, setting: Setting) -> Result<Option<Record>, StoreError> {
        self.find_latest(&Subject::Register(id, setting.scope().lane(), setting.key().to_owned()))
    }
}

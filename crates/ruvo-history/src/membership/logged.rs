//! Resolves the views of a logged group. One that was imported has views of its membership operations and of any of its logs.

use std::sync::Arc;

use ruvo_protocol::AccountId;

use super::{Authority, LogChoice, Membership};
use crate::group_log::GroupLog;
use crate::{Header, MembershipId, View};

/// The part of a [`Membership`] that comes from logs.
#[derive(Debug)]
pub(super) struct LoggedPart {
    /// The log that the group follows.
    pub log: Arc<GroupLog>,
    /// The view of a new operation, and its accounts.
    pub view: View,
    pub members: Arc<[AccountId]>,
    /// The other logs of an imported group. The operations that name them count too.
    pub other_logs: Vec<Arc<GroupLog>>,
    /// Set in an imported group.
    pub choice: Option<LogChoice>,
}

impl LoggedPart {
    pub fn new(log: GroupLog, view: View) -> Self {
        Self { members: log.list_current_members(), log: Arc::new(log), view, other_logs: Vec::new(), choice: None }
    }

    pub fn list_logs(&self) -> impl Iterator<Item = &GroupLog> {
        [&self.log].into_iter().chain(&self.other_logs).map(Arc::as_ref)
    }

    /// Returns the log that has the entry of `view`.
    pub fn find_log(&self, view: &[MembershipId]) -> Option<&GroupLog> {
        self.list_logs().find(|log| view.first().is_none_or(|id| log.contains(id)))
    }
}

impl Membership {
    pub fn from_log(log: GroupLog) -> Self {
        let view = log.build_current_view();
        Self { logged: Some(LoggedPart::new(log, view)), ..Self::default() }
    }

    pub fn log(&self) -> Option<&GroupLog> {
        self.logged.as_ref().map(|logged| &*logged.log)
    }

    pub fn share_log(&self) -> Option<Arc<GroupLog>> {
        self.logged.as_ref().map(|logged| logged.log.clone())
    }

    /// Which log the group follows, if it is imported.
    pub fn log_choice(&self) -> Option<&LogChoice> {
        self.logged.as_ref()?.choice.as_ref()
    }

    /// Returns the log that has the entry of `view`, or `None` if that is unknown or is a view of membership operations.
    pub fn find_log(&self, view: &[MembershipId]) -> Option<&GroupLog> {
        self.logged.as_ref()?.find_log(view)
    }

    /// An operation counts if its author has the right for it in its last view. A pending one is checked before it is sealed.
    pub(super) fn check_logged_authority(&self, header: &Header) -> Authority {
        let payload = &header.payload;
        let Some(right) = payload.find_group_right() else { return Authority::Denied };
        let has_right =
            |view: &View| self.find_log(view)?.has_right_in(std::slice::from_ref(view), payload.identity.author, right);
        if header.is_pending() {
            Authority::Granted
        } else if !payload.list_membership_references().all(|id| self.contains(id)) {
            Authority::Unknown
        } else if payload.audience.last().and_then(has_right) == Some(true) {
            Authority::Granted
        } else {
            Authority::Denied
        }
    }
}

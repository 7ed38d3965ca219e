//! A group's policy and the changes in its log, as commands take and print them.

use itertools::Itertools;
use ruvo_client::{AccountId, GroupLogEntry, GroupPolicy, RoleChanges};
use ruvo_protocol::format_time;
use serde::Serialize;

use super::lists::Row;

/// Who may do something in a group.
#[derive(Clone, Copy, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum PermittedRole {
    Admins,
    Members,
}

#[derive(Clone, Copy, Serialize)]
pub struct PolicyView {
    pub posts: PermittedRole,
    pub state: PermittedRole,
}

#[derive(Serialize)]
pub struct GroupChangeRow {
    version: u64,
    time: String,
    author: AccountId,
    added: Vec<AccountId>,
    removed: Vec<AccountId>,
    promoted: Vec<AccountId>,
    demoted: Vec<AccountId>,
    policy: Option<PolicyView>,
}

impl From<GroupPolicy> for PolicyView {
    fn from(policy: GroupPolicy) -> Self {
        let select_role = |is_reserved| if is_reserved { PermittedRole::Admins } else { PermittedRole::Members };
        Self { posts: select_role(policy.only_admins_post), state: select_role(policy.only_admins_write_state) }
    }
}

impl From<PolicyView> for GroupPolicy {
    fn from(PolicyView { posts, state }: PolicyView) -> Self {
        Self {
            only_admins_post: posts == PermittedRole::Admins,
            only_admins_write_state: state == PermittedRole::Admins,
        }
    }
}

impl From<GroupLogEntry> for GroupChangeRow {
    fn from(entry: GroupLogEntry) -> Self {
        let RoleChanges { added, removed, promoted, demoted, policy, .. } = entry.changes;
        let (time, author, policy) = (format_time(entry.time_ms), entry.author.account_id, policy.map(Into::into));
        Self { version: entry.version, time, author, added, removed, promoted, demoted, policy }
    }
}

impl Row for GroupChangeRow {
    const FIELD: &str = "changes";
    const HEADER: &str = "VERSION\tTIME\tAUTHOR\tCHANGE";

    fn format_cells(&self) -> String {
        let lists = [
            ("added", &self.added),
            ("removed", &self.removed),
            ("promoted", &self.promoted),
            ("demoted", &self.demoted),
        ];
        let lists = lists.into_iter().filter(|(_, account_ids)| !account_ids.is_empty());
        let format_role = |role| if role == PermittedRole::Admins { "only admins" } else { "all members" };
        let policy = self
            .policy
            .map(|it| format!("let {} post, and {} write state", format_role(it.posts), format_role(it.state)));
        let changes = lists
            .map(|(verb, account_ids)| format!("{verb} {}", account_ids.iter().format(" ")))
            .chain(policy)
            .join("; ");
        format!("{}\t{}\t{}\t{changes}", self.version, self.time, self.author)
    }
}

//! Chooses the log that a group from before logs follows. Anybody can import any group, so there may be several.
//!
//! A log is *used* once an admin has signed an entry after the import. The eligible logs are, in the order of preference:
//!
//! 1. A used one, whose admins then append the late changes. Of several, that with an entry of the most senior admin.
//! 2. One that the device cannot check yet, if a member has imported it.
//! 3. An unused one for which no change is late.
//!
//! None is eligible in which an account has acted as an admin although the membership operations deny it that role.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ruvo_protocol::AccountId;

use super::import::ImportVerdict;
use super::{LoggedPart, Membership};
use crate::group_log::{GroupLog, GroupLogEntry, LostChanges};
use crate::{ConversationId, Role};

/// What the device knows besides the group's operations.
pub(crate) struct ImportContext {
    pub conversation_id: ConversationId,
    pub local_account_id: AccountId,
    /// All stored logs of the group, by ID.
    pub logs: BTreeMap<ConversationId, Arc<GroupLog>>,
    /// The log that the device has followed until now.
    pub current_log_id: Option<ConversationId>,
    /// Whether it has checked that log while it lacked no membership operation.
    pub is_confirmed: bool,
    /// Whether it lacks none now.
    pub is_complete: bool,
}

/// The result of [`Membership::follow_import`].
#[derive(Debug, Default)]
pub(crate) struct LogChoice {
    /// `None` if no log is eligible.
    pub log_id: Option<ConversationId>,
    /// Whether the device has all operations that its import names.
    pub is_checked: bool,
    /// Whether its import lists a member that other evidence omits, and only missing operations can decide between the two.
    pub is_contested: bool,
    /// The authors of the imports that the device must check, once it has the operations that they name.
    pub unchecked_importers: BTreeSet<AccountId>,
}

/// An eligible log. The least one is chosen.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Preference {
    Used {
        rank: u32,
    },
    Unchecked {
        is_former_member: bool,
        is_new: bool,
    },
    /// A former member could otherwise undo its leaving with an equal import.
    Unused {
        member_count: usize,
    },
}

impl Membership {
    /// Adds the logs of `context` to the evaluated operations of their group. Without an eligible one, the roster is that of
    /// the import that this device would append.
    pub fn follow_import(mut self, context: &ImportContext) -> Self {
        let (mut choice, mut candidates) = (LogChoice::default(), Vec::new());
        let confirmed_id = context.current_log_id.filter(|_| context.is_confirmed);
        let confirmed_log = confirmed_id.and_then(|id| context.logs.get(&id));
        for (&id, log) in &context.logs {
            let is_confirmed = confirmed_id == Some(id);
            match self.check_import(log, is_confirmed) {
                ImportVerdict::Invalid => {}
                ImportVerdict::Unknown if is_confirmed => candidates.push((Preference::Used { rank: 0 }, id, None)),
                ImportVerdict::Unknown if confirmed_id.is_some() => {}
                ImportVerdict::Unknown => {
                    let preference = self.rate_unchecked_log(context, id, &mut choice.unchecked_importers);
                    candidates.extend(preference.map(|preference| (preference, id, None)));
                }
                ImportVerdict::Valid { late_changes, admin_ranks } => {
                    let late_changes = log.select_undecided_changes(late_changes);
                    let preference = rate_checked_log(log, &late_changes, admin_ranks, is_confirmed, confirmed_log);
                    candidates.extend(preference.map(|preference| (preference, id, Some(late_changes))));
                }
            }
        }
        let mut log = GroupLog::default();
        let is_unchecked = |preference: &Preference| matches!(preference, Preference::Unchecked { .. });
        let unchecked_ids: Vec<_> = candidates.iter().filter(|it| is_unchecked(&it.0)).map(|it| it.1).collect();
        let view = match candidates.into_iter().min_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1))) {
            Some((_, id, late_changes)) => {
                (choice.log_id, choice.is_checked) = (Some(id), late_changes.is_some());
                log = GroupLog::clone(&context.logs[&id]);
                log.add_lost_changes(Vec::from_iter(late_changes));
                let other_logs = context.logs.iter().filter(|entry| *entry.0 != id);
                log.add_lost_changes(other_logs.map(|(_, other)| log.compare_log(other)).collect());
                choice.is_contested = self.is_contested(context, id, &log, &unchecked_ids);
                log.build_current_view()
            }
            None => {
                self.build_import(context.conversation_id).into_iter().for_each(|import| {
                    log.push(GroupLogEntry::from_import(import).into());
                });
                self.heads.clone()
            }
        };
        let other_logs = context.logs.iter().filter(|entry| Some(*entry.0) != choice.log_id);
        let other_logs = other_logs.map(|entry| entry.1.clone()).collect();
        self.logged = Some(LoggedPart { other_logs, choice: Some(choice), ..LoggedPart::new(log, view) });
        self
    }

    /// Whether `log`, which has `id`, keeps an imported member that one of the logs `unchecked_ids` omits. If it is among
    /// those itself, a stored removal of that member counts too.
    fn is_contested(
        &self,
        context: &ImportContext,
        id: ConversationId,
        log: &GroupLog,
        unchecked_ids: &[ConversationId],
    ) -> bool {
        let is_omitted = |account_id: AccountId, other_id: &ConversationId| match *other_id == id {
            true => self.was_added_by_operation(account_id) && !self.has_graph_role(account_id, Role::Member),
            false => !context.logs[other_id].was_added(account_id),
        };
        !unchecked_ids.is_empty()
            && log.list_current_members().iter().any(|&account_id| {
                account_id != context.local_account_id
                    && log.find_join_version(account_id) == Some(log.import_version())
                    && unchecked_ids.iter().any(|other_id| is_omitted(account_id, other_id))
            })
    }

    /// Rates the log `id`, whose import names a missing operation, and adds its author to `importers` if that is a gap.
    fn rate_unchecked_log(
        &self,
        context: &ImportContext,
        id: ConversationId,
        importers: &mut BTreeSet<AccountId>,
    ) -> Option<Preference> {
        let (log, account_id) = (&context.logs[&id], context.local_account_id);
        let (importer, is_member) = (log.find_import()?.1.author.account_id, log.roster().is_member(account_id));
        let mut authors = log.list_entries_after(0).iter().map(|entry| entry.author.account_id);
        let has_admin_entry = authors.any(|author| self.has_graph_role(author, Role::Admin));
        // An account that an entry has added needs no operations, unless it must choose.
        let has_no_evidence = !self.was_added_by_operation(account_id);
        if !(has_no_evidence || has_admin_entry || self.has_graph_role(importer, Role::Member)) {
            return None;
        }
        let is_imported = log.find_join_version(account_id) == Some(log.import_version());
        if is_member && (context.logs.len() > 1 || is_imported || !has_no_evidence) {
            importers.insert(importer);
        }
        let preference =
            Preference::Unchecked { is_former_member: !is_member, is_new: context.current_log_id != Some(id) };
        // A former member has got no later operation, and cannot import the group itself.
        let can_import = context.is_complete && self.has_graph_role(account_id, Role::Member);
        (has_admin_entry || !can_import).then_some(preference)
    }
}

/// Rates `log`, whose import is valid. `admin_ranks` are those after the late operations.
fn rate_checked_log(
    log: &GroupLog,
    late_changes: &LostChanges,
    mut admin_ranks: BTreeMap<AccountId, u32>,
    is_confirmed: bool,
    confirmed_log: Option<&Arc<GroupLog>>,
) -> Option<Preference> {
    let mut senior_author = None;
    for entry in log.list_entries_after_import() {
        let author = if entry.is_deletion { *entry.changes.removed.first()? } else { entry.author.account_id };
        let Some(&rank) = admin_ranks.get(&author) else {
            if entry.is_update() {
                return None;
            }
            continue;
        };
        senior_author = senior_author.into_iter().chain([(rank, author)]).min();
        entry.changes.promoted.iter().for_each(|&account_id| _ = admin_ranks.entry(account_id).or_insert(u32::MAX));
    }
    let roster = log.roster();
    let Some((rank, author)) = senior_author else {
        let member_count = roster.list_members().count();
        return (*late_changes == LostChanges::default()).then_some(Preference::Unused { member_count });
    };
    let ended_ids = || late_changes.removed.iter().chain(&late_changes.demoted).copied();
    let admin_ids = roster.list_members().filter(|&it| roster.is_admin(it) && ended_ids().all(|ended| ended != it));
    let admin_ids: Vec<_> = admin_ids.collect();
    let is_repairable = ended_ids().all(|ended| admin_ids.iter().any(|&admin| roster.may_remove(admin, ended)));
    // An admin that has given up its role could otherwise take it back with another import.
    let is_by_former_admin = confirmed_log.is_some_and(|confirmed_log| {
        let entries = confirmed_log.list_entries_after_import().iter();
        entries.flat_map(|it| it.changes.removed.iter().chain(&it.changes.demoted)).any(|&it| it == author)
    });
    (is_confirmed || (is_repairable && !is_by_former_admin)).then_some(Preference::Used { rank })
}

//! Learns from the relay which accounts are deleted, and ends the roles of a group's admins once all of them are.

use ruvo_history::{ConversationId, Draft};
use ruvo_protocol::AccountId;

use super::HistorySync;
use crate::Result;
use crate::device::context::Context;
use crate::device::drafts;

impl HistorySync {
    /// Takes the relay's statement on whether `account_id` is deleted. A restore of the relay can revert a deletion.
    pub(in crate::device) fn record_account_state(
        &mut self,
        context: &mut Context,
        account_id: AccountId,
        is_deleted: bool,
    ) -> Result<()> {
        if context.store.sync_peers().is_deleted(account_id)? == is_deleted {
            return Ok(());
        }
        context.store.sync_peers().set_deleted(account_id, is_deleted)?;
        let ids = context.list_shared_conversations(account_id)?;
        ids.iter().try_for_each(|&id| context.store.conversation_index().record_change(id, false))?;
        self.changed_conversations.extend(ids);
        Ok(())
    }

    /// Removes each admin of the group `id` if all are deleted. Returns false if it must be called
    /// again, because it waits for the relay .
    pub(super) fn report_deleted_admins(&mut self, context: &mut Context, id: ConversationId) -> Result<bool> {
        let admin_ids = list_replaceable_admins(context, id)?;
        if admin_ids.is_empty() {
            return Ok(true);
        }
        for account_id in admin_ids {
            if context.directory.resolve_deletion(&context.store, account_id)? != Some(true) {
                return Ok(false);
            }
            let draft = Draft::ReportDeletion { conversation_id: id, account_id };
            drafts::add_automatic_draft(context, draft)?;
        }
        Ok(true)
    }
}

/// Asks the relay whether the admins of the groups in `admin_check_group_ids` are deleted.
pub(super) fn refresh_admin_states(context: &mut Context) -> Result<()> {
    for id in std::mem::take(&mut context.admin_check_group_ids) {
        for account_id in list_admins_as_member(context, id)? {
            context.directory.refresh_deletion(&context.store, account_id)?;
        }
    }
    Ok(())
}

/// Returns the admins of the conversation `id` if all of them are known to be deleted, and otherwise none.
pub(super) fn list_replaceable_admins(context: &mut Context, id: ConversationId) -> Result<Vec<AccountId>> {
    if !id.is_group() || !context.store.sync_peers().has_deleted_accounts()? {
        return Ok(Vec::new());
    }
    let admin_ids = list_admins_as_member(context, id)?;
    for &account_id in &admin_ids {
        if !context.store.sync_peers().is_deleted(account_id)? {
            return Ok(Vec::new());
        }
    }
    Ok(admin_ids)
}

/// Returns the admins of the conversation `id`, or none if the own account is not a member.
fn list_admins_as_member(context: &mut Context, id: ConversationId) -> Result<Vec<AccountId>> {
    let members = context.history.run(&context.store, |history| history.list_members(id))?;
    let is_member = members.iter().any(|member| member.account_id == context.account_id());
    Ok(members.iter().filter(|member| is_member && member.is_admin).map(|member| member.account_id).collect())
}

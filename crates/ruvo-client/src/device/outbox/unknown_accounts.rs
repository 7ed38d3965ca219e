//! The recipients that do not exist. The relay reports them like the accounts that its restore has lost, which register
//! again and recover by sync. An account whose device list the device has ever had is one of those.

use std::collections::BTreeSet;

use ruvo_history::Action;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::SendResult;

use super::failures::record_update_failures;
use super::key_waits::AwaitedAccounts;
use super::load_header;
use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::store::tables::outbox::OutboxEntry;

const STATE_NAME: &str = "unknown_accounts";

/// Records the recipients in `result` that do not exist, and returns whether there are any.
pub fn record_unknown_accounts(context: &mut Context, result: &SendResult) -> Result<bool> {
    let recipients = result.recipients.iter().filter(|recipient| recipient.device_list_version == 0);
    let reported_ids = filter_unlisted_accounts(context, parse_ids(recipients.map(|recipient| &recipient.account_id)))?;
    if !reported_ids.is_empty() {
        let account_ids = &list_unknown_accounts(context)? | &reported_ids;
        context.store.save_state(STATE_NAME, &account_ids.iter().map(|id| id.0).collect::<Vec<_>>())?;
    }
    Ok(!reported_ids.is_empty())
}

pub fn list_unknown_accounts(context: &mut Context) -> Result<BTreeSet<AccountId>> {
    let stored_ids: Vec<[u8; 16]> = context.store.load_state(STATE_NAME)?.unwrap_or_default();
    filter_unlisted_accounts(context, stored_ids.into_iter().map(AccountId))
}

/// If `entry` promotes a successor that does not exist, replaces it with the earliest of `reader_ids` that does, and returns
/// whether it did. The device list of each reader must have been requested, and those of `awaited_accounts` have not arrived.
pub(super) fn replace_unknown_successor(
    context: &mut Context,
    entry: &OutboxEntry,
    reader_ids: &[AccountId],
    awaited_accounts: &AwaitedAccounts,
) -> Result<bool> {
    let header = load_header(context, entry.handle)?;
    let Action::ChangeMembers { add_admins, .. } = &header.payload.action else { return Ok(false) };
    if filter_unlisted_accounts(context, add_admins.iter().copied())?.is_empty() {
        return Ok(false);
    }
    let resolved_ids = reader_ids.iter().copied().filter(|account_id| !awaited_accounts.contains_key(account_id));
    let unknown_ids = filter_unlisted_accounts(context, resolved_ids)?.into_iter().collect();
    let failures =
        context.history.run(&context.store, |history| history.update_successors(entry.conversation_id, unknown_ids))?;
    record_update_failures(context, failures)?;
    Ok(load_header(context, entry.handle)?.payload.action != header.payload.action)
}

/// Returns those of `account_ids` that have no stored device list.
fn filter_unlisted_accounts(
    context: &mut Context,
    account_ids: impl Iterator<Item = AccountId>,
) -> Result<BTreeSet<AccountId>> {
    let mut unlisted_ids = BTreeSet::new();
    for account_id in account_ids {
        if context.directory.load_list(&context.store, account_id)?.version() == 0 {
            unlisted_ids.insert(account_id);
        }
    }
    Ok(unlisted_ids)
}

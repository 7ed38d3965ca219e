//! The recipients that do not exist. The relay reports them like the accounts that its restore has lost, which register
//! again and recover by sync. An account whose device list the device has ever had is one of those.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::SendResult;

use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;

const STATE_NAME: &str = "unknown_accounts";
/// The lookups of one group's successors per session, each of which takes a round trip.
const MAX_UNKNOWN_SUCCESSOR_COUNT: usize = 8;

/// Records the recipients in `result` that do not exist, and returns whether there are any.
pub fn record_unknown_accounts(context: &mut Context, result: &SendResult) -> Result<bool> {
    let recipients = result.recipients.iter().filter(|recipient| recipient.device_list_version == 0);
    let reported_ids = filter_unlisted_accounts(context, parse_ids(recipients.map(|recipient| &recipient.account_id)))?;
    add_unknown_accounts(context, &reported_ids).map(|()| !reported_ids.is_empty())
}

/// If the own account is the only admin of the group `id`, records the members that would succeed it but do not exist.
/// This device may leave without having sent to them. Returns false while a device list is being fetched.
pub fn check_successors(context: &mut Context, id: ConversationId) -> Result<bool> {
    let mut unknown_ids = Vec::new();
    while unknown_ids.len() < MAX_UNKNOWN_SUCCESSOR_COUNT
        && let Some(account_id) =
            context.history.run(&context.store, |history| history.find_next_admin(id, &unknown_ids))?
    {
        match context.directory.resolve_list(&context.store, account_id, 1)? {
            None => return Ok(false),
            Some(list) if list.version() == 0 => unknown_ids.push(account_id),
            Some(_) => break,
        }
    }
    add_unknown_accounts(context, &unknown_ids.into_iter().collect()).map(|()| true)
}

fn add_unknown_accounts(context: &mut Context, account_ids: &BTreeSet<AccountId>) -> Result<()> {
    if account_ids.is_empty() {
        return Ok(());
    }
    let account_ids = &list_unknown_accounts(context)? | account_ids;
    context.store.save_state(STATE_NAME, &account_ids.iter().map(|id| id.0).collect::<Vec<_>>())
}

pub fn list_unknown_accounts(context: &mut Context) -> Result<BTreeSet<AccountId>> {
    let stored_ids: Vec<[u8; 16]> = context.store.load_state(STATE_NAME)?.unwrap_or_default();
    filter_unlisted_accounts(context, stored_ids.into_iter().map(AccountId))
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

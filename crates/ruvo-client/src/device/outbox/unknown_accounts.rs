//! The recipients that do not exist. The relay reports them like the accounts that its restore has lost, which register
//! again and recover by sync. An account whose device list the device has ever had is one of those.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::SendResult;

use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;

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

//! Finds the conversations that concern an account, so that an exchange with it does not read the others.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;

use super::context::Context;
use crate::Result;

impl Context {
    /// Returns the conversations that may be synced with `account_id`, ascending. It needs a transaction, in which it indexes
    /// the groups whose members have changed.
    pub fn list_shared_conversations(&mut self, account_id: AccountId) -> Result<Vec<ConversationId>> {
        self.index_conversations()?;
        let (own_account_id, index) = (self.account_id(), self.store.conversation_index());
        if account_id == own_account_id {
            return self.history.run(&self.store, |history| history.list_conversation_ids());
        }
        let mut ids = BTreeSet::from([ConversationId::derive_direct(own_account_id, account_id)]);
        for id in index.list_unindexed()? {
            let account_ids = self.history.run(&self.store, |history| history.list_sharing_accounts(id))?;
            match account_ids {
                Some(account_ids) => index.add_accounts(id, account_ids.into_iter().filter(|_| id.is_group()))?,
                // Any author of its operations counts.
                None => _ = ids.insert(id),
            }
        }
        ids.extend(index.list_groups(account_id)?);
        self.history.run(&self.store, |history| {
            let mut shared_ids = Vec::new();
            for id in ids {
                shared_ids.extend((history.has_conversation(id)? && history.is_shared(id, account_id)?).then_some(id));
            }
            Ok(shared_ids)
        })
    }

    /// Brings the index up to date with the history.
    pub fn index_conversations(&mut self) -> Result<()> {
        let (index, mut changes) = (self.store.conversation_index(), self.history.take_unindexed_changes().into_iter());
        changes.try_for_each(|(id, has_new_members)| index.record_change(id, has_new_members))
    }
}

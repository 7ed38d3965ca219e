//! Limits how long an operation waits for the device lists and prekeys of its recipients.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;
use web_time::{Duration, Instant};

use crate::device::uplink::Uplink;

/// How long an operation waits without any progress, before the recipients that it waits for are overdue.
const KEY_TIMEOUT: Duration = Duration::from_secs(1);
/// It grows by this for each awaited account. Their answers arrive in batches, and each one that is overdue costs a send.
const ACCOUNT_TIMEOUT: Duration = Duration::from_millis(1);

/// The accounts to whose devices the device cannot send a key yet, each with the round trips that remain.
pub type AwaitedAccounts = BTreeMap<AccountId, usize>;

#[derive(Default)]
pub struct KeyWaits {
    /// The first unsent operation of each conversation that waited in the current step, and in the previous one.
    waits: BTreeMap<ConversationId, KeyWait>,
    previous_waits: BTreeMap<ConversationId, KeyWait>,
    /// They delay no other recipient until they have answered.
    overdue_accounts: BTreeSet<AccountId>,
}

struct KeyWait {
    accounts: AwaitedAccounts,
    deadline: Instant,
}

impl KeyWaits {
    pub fn start_step(&mut self, uplink: &Uplink<'_>, now: Instant) {
        self.previous_waits = std::mem::take(&mut self.waits);
        for (_, wait) in self.previous_waits.extract_if(.., |_, wait| wait.deadline <= now) {
            self.overdue_accounts.extend(wait.accounts.into_keys());
        }
        // Only an answer shows that an account's shard is available. Its devices may have one audience's key without that.
        if !self.overdue_accounts.is_empty() {
            self.overdue_accounts = uplink.list_requested_accounts().filter(|&id| self.is_overdue(id)).collect();
        }
    }

    pub fn is_overdue(&self, account_id: AccountId) -> bool {
        self.overdue_accounts.contains(&account_id)
    }

    /// Records that the conversation waits for `accounts`, and returns false if all of them are overdue.
    pub fn continue_wait(&mut self, conversation_id: ConversationId, accounts: &AwaitedAccounts, now: Instant) -> bool {
        let mut accounts = accounts.clone();
        accounts.retain(|&account_id, _| !self.is_overdue(account_id));
        if accounts.is_empty() {
            return false;
        }
        let stalled_wait = self.previous_waits.remove(&conversation_id).filter(|wait| wait.accounts == accounts);
        // A step that has handled thousands of answers started long before it transmits its requests.
        let deadline = now.max(Instant::now()) + KEY_TIMEOUT + ACCOUNT_TIMEOUT * accounts.len() as u32;
        self.waits.insert(conversation_id, stalled_wait.unwrap_or(KeyWait { accounts, deadline }));
        true
    }

    pub fn find_deadline(&self) -> Option<Instant> {
        self.waits.values().map(|wait| wait.deadline).min()
    }
}

//! Keeps the account's recovery record on the relay complete, and learns the correspondents in it.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::AccountId;
use ruvo_protocol::limits::MAX_RECOVERY_RECORD_BYTES;
use ruvo_protocol::wire::{
    GetRecoveryRecord, ListMailboxSenders, MailboxSenders, PutRecoveryRecord, request, response,
};

use super::Device;
use super::context::Context;
use super::parse_ids;
use super::sync::{HistorySync, list_close_accounts, list_distant_members};
use super::uplink::{Purpose, Uplink};
use crate::Result;
use crate::crypto::sealing::{seal_message, unseal_message};
use crate::recovery::RecoverySecret;
use crate::wire::RecoveryRecord;

/// An account ID takes 18 bytes in the record, its flag 2, and sealing adds 40.
const MAX_RECORDED_CORRESPONDENT_COUNT: usize = (MAX_RECOVERY_RECORD_BYTES - 42) / 18;

/// The sealed record, in hexadecimal, that last had all of this device's correspondents.
const STATE_NAME: &str = "complete_recovery_record";

/// The progress of an update, which reads the record and then writes it.
#[derive(Default)]
pub struct RecordUpdate {
    is_running: bool,
    /// The [`Context::correspondent_version`] that the update covers.
    correspondent_version: u64,
    /// The `opened_at` of the own gap that waits for this update.
    gap_opened_at: Option<u64>,
    /// For that gap, who sent what the account's other devices have not recorded yet.
    senders: MailboxSenders,
}

impl RecordUpdate {
    pub fn start_if_due(&mut self, context: &Context, uplink: &mut Uplink<'_>, sync: &HistorySync) -> Result<()> {
        if !context.progress.is_recovery_record_stale || std::mem::replace(&mut self.is_running, true) {
            return Ok(());
        }
        self.gap_opened_at = sync.find_record_request(context)?;
        // A device records a sender before it acknowledges the envelope, so this order misses none.
        match self.gap_opened_at {
            Some(_) => {
                uplink.send_request(request::Kind::ListMailboxSenders(ListMailboxSenders {}), Purpose::MailboxSenders)
            }
            None => self.handle_senders(uplink, None),
        }
        Ok(())
    }

    pub fn handle_senders(&mut self, uplink: &mut Uplink<'_>, response: Option<response::Kind>) {
        self.senders = match response {
            Some(response::Kind::MailboxSenders(senders)) => senders,
            _ => MailboxSenders::default(),
        };
        uplink.send_request(request::Kind::GetRecoveryRecord(GetRecoveryRecord {}), Purpose::ReadRecord);
    }

    /// Learns the correspondents in the relay's record, and adds those that only this device knows.
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        sync: &mut HistorySync,
        sealed_record: &[u8],
    ) -> Result<()> {
        let key = context.membership.recovery_record_key;
        if let Some(opened_at) = self.gap_opened_at {
            let record: RecoveryRecord = unseal_message(&key, sealed_record).unwrap_or_default();
            let account_ids = parse_ids(record.correspondent_account_ids.iter().chain(&self.senders.account_ids));
            let has_unknown_senders = record.has_unknown_senders || self.senders.is_incomplete;
            sync.add_recorded_correspondents(context, opened_at, &account_ids.collect(), has_unknown_senders)?;
        }

        self.correspondent_version = context.correspondent_version;
        let last_record: Vec<u8> =
            context.store.load_state::<String>(STATE_NAME)?.and_then(|it| hex::decode(it).ok()).unwrap_or_default();
        let mut account_ids = match context.unrecorded_ids.clone() {
            // Another device's concurrent write or a restore of the relay may have removed an account.
            Some(ids) if self.gap_opened_at.is_none() && includes_record(&key, sealed_record, &last_record) => {
                list_close_accounts(context, &Vec::from_iter(ids))?
            }
            _ => list_recorded_accounts(context)?,
        };
        account_ids.remove(&context.account_id());
        let new_record = extend_record(&key, sealed_record, account_ids, context.progress.unknown_senders_at > 0);
        let complete_record = new_record.as_deref().unwrap_or(sealed_record);
        if complete_record != last_record {
            context.store.save_state(STATE_NAME, &hex::encode(complete_record))?;
        }
        match new_record {
            Some(record) => uplink
                .send_request(request::Kind::PutRecoveryRecord(PutRecoveryRecord { record }), Purpose::WriteRecord),
            None => self.finish(context, sync),
        }
        Ok(())
    }

    pub fn finish(&mut self, context: &mut Context, sync: &mut HistorySync) {
        self.is_running = false;
        context.progress.is_recovery_record_stale = self.correspondent_version != context.correspondent_version;
        if !context.progress.is_recovery_record_stale {
            context.unrecorded_ids = Some(BTreeSet::new());
        }
        sync.schedule_minor_review(None);
    }
}

impl Device {
    /// Erases the recovery secret from the files, if they have it.
    pub fn erase_recovery_secret(&mut self) -> Result<()> {
        if RecoverySecret::load(&self.context.store)?.is_none() {
            return Ok(());
        }
        self.run_transaction(|device| {
            device.has_erasures = true;
            RecoverySecret::delete(&device.context.store)
        })
    }
}

/// Returns all correspondents that are not distant.
fn list_recorded_accounts(context: &mut Context) -> Result<BTreeSet<AccountId>> {
    let ids = context.list_shared_conversations(context.account_id())?;
    let mut account_ids = list_close_accounts(context, &ids)?;
    let asked_ids = &context.store.gaps().list_correspondents()? - &account_ids;
    if !asked_ids.is_empty() {
        account_ids.extend(&asked_ids - &list_distant_members(context, &ids)?);
    }
    Ok(account_ids)
}

/// Returns `sealed_record` with `account_ids` and `has_unknown_senders` added, or `None` if that changes nothing.
pub fn extend_record(
    key: &[u8; 32],
    sealed_record: &[u8],
    account_ids: impl IntoIterator<Item = AccountId>,
    has_unknown_senders: bool,
) -> Option<Bytes> {
    let old_record: RecoveryRecord = unseal_message(key, sealed_record).unwrap_or_default();
    let mut account_ids = account_ids.into_iter().peekable();
    while account_ids.next_if(|id| old_record.correspondent_account_ids.binary_search(&id.to_bytes()).is_ok()).is_some()
    {
    }
    if account_ids.peek().is_none() && (old_record.has_unknown_senders || !has_unknown_senders) {
        return None;
    }
    let mut recorded_ids: BTreeSet<AccountId> = parse_ids(&old_record.correspondent_account_ids).collect();
    let mut has_unknown_senders = has_unknown_senders || old_record.has_unknown_senders;
    for account_id in account_ids {
        if recorded_ids.len() < MAX_RECORDED_CORRESPONDENT_COUNT {
            recorded_ids.insert(account_id);
        }
        has_unknown_senders |= !recorded_ids.contains(&account_id);
    }
    let correspondent_account_ids = recorded_ids.into_iter().map(AccountId::to_bytes).collect();
    let record = RecoveryRecord { correspondent_account_ids, has_unknown_senders };
    (record != old_record).then(|| seal_message(key, &record))
}

/// Whether `sealed_record` has every account of `earlier_record`, which must exist.
fn includes_record(key: &[u8; 32], sealed_record: &[u8], earlier_record: &[u8]) -> bool {
    let list_accounts = |record| {
        let record: RecoveryRecord = unseal_message(key, record).unwrap_or_default();
        BTreeSet::from_iter(record.correspondent_account_ids)
    };
    !earlier_record.is_empty()
        && (sealed_record == earlier_record || list_accounts(earlier_record).is_subset(&list_accounts(sealed_record)))
}

//! Keeps the account's recovery record on the relay complete.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use ruvo_protocol::limits::MAX_RECOVERY_RECORD_BYTES;
use ruvo_protocol::wire::{GetRecoveryRecord, PutRecoveryRecord, request};

use super::context::Context;
use super::parse_ids;
use super::sync::HistorySync;
use super::uplink::{Purpose, Uplink};
use crate::Result;
use crate::crypto::sealing::{seal_message, unseal_message};
use crate::wire::RecoveryRecord;

/// An account ID takes 18 bytes in the record, and sealing adds 40.
const MAX_RECORDED_CORRESPONDENT_COUNT: usize = (MAX_RECOVERY_RECORD_BYTES - 40) / 18;

/// The progress of an update, which reads the record and then writes it.
#[derive(Default)]
pub struct RecordUpdate {
    is_running: bool,
    /// The [`Context::correspondent_version`] that the update covers.
    correspondent_version: u64,
}

impl RecordUpdate {
    pub fn start_if_due(&mut self, context: &Context, uplink: &mut Uplink<'_>) {
        if context.progress.is_recovery_record_stale && !std::mem::replace(&mut self.is_running, true) {
            uplink.send_request(request::Kind::GetRecoveryRecord(GetRecoveryRecord {}), Purpose::ReadRecord);
        }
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
        let record: RecoveryRecord = unseal_message(&key, sealed_record).unwrap_or_default();
        let mut account_ids: BTreeSet<AccountId> = parse_ids(&record.correspondent_account_ids).collect();
        sync.open_correspondent_gaps(context, account_ids.iter().copied())?;

        self.correspondent_version = context.correspondent_version;
        let recorded_count = account_ids.len();
        for account_id in context.history.run(&context.store, |history| history.list_correspondents())? {
            if account_ids.len() < MAX_RECORDED_CORRESPONDENT_COUNT {
                account_ids.insert(account_id);
            }
        }
        if account_ids.len() == recorded_count {
            self.finish(context, sync);
            return Ok(());
        }
        let record =
            RecoveryRecord { correspondent_account_ids: account_ids.into_iter().map(AccountId::to_bytes).collect() };
        let request = request::Kind::PutRecoveryRecord(PutRecoveryRecord { record: seal_message(&key, &record) });
        uplink.send_request(request, Purpose::WriteRecord);
        Ok(())
    }

    pub fn finish(&mut self, context: &mut Context, sync: &mut HistorySync) {
        self.is_running = false;
        context.progress.is_recovery_record_stale = self.correspondent_version != context.correspondent_version;
        sync.schedule_review();
    }
}

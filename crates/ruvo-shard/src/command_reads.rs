//! Names the records that a log command may read, so that they are cached before it is applied.
//!
//! The shard may not have applied the preceding commands yet. Their records are pinned too, so it is enough to name what
//! the command reads in the present state, and what it lets a later command read.

use ruvo_protocol::wire::{AppendDeviceList, ClaimPrekeys, request};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use ruvo_storage::StorageError;

use crate::format::{CreateAccount, Origin, ShardRequest, command, shard_request};
use crate::groups::is_head_update;
use crate::keys::Table;
use crate::recipients::Recipients;
use crate::shard::Shard;

impl Shard {
    /// Call it in a read scope. It fails with [`StorageError::NotCached`] if some keys depend on a missing record.
    pub(crate) fn prefetch_command_records(&mut self, command: &command::Kind) -> Result<(), StorageError> {
        use command::Kind;
        match command {
            Kind::AcceptSend(send) => {
                let sender_id = send.origin.as_ref().map_or(&[][..], |origin| &origin.account_id);
                self.prefetch_sender_head(sender_id, &send.group_authorization);
                self.prefetch_recipient_records(sender_id, &send.recipients)?;
            }
            Kind::ApplyForward(batch) => {
                batch.header.iter().for_each(|header| self.prefetch_archived_watermarks(header));
                for item in &batch.items {
                    if is_head_update(item) {
                        self.prefetch_updated_heads(item);
                    } else {
                        self.prefetch_recipient_records(&item.sender_account_id, &item.recipients)?;
                    }
                }
            }
            Kind::Request(request) => self.prefetch_request_records(request)?,
            Kind::Trim(_)
            | Kind::RecordProgress(_)
            | Kind::ProbeStream(_)
            | Kind::SpillOutbox(_)
            | Kind::CompleteBacklogPage(_)
            | Kind::AdvanceTime(_)
            | Kind::AdvanceClock(_)
            | Kind::SetAccountState(_)
            | Kind::CheckPosition(_)
            | Kind::StartBranch(_)
            | Kind::RequireFeatureVersion(_) => {}
        }
        Ok(())
    }

    fn prefetch_recipient_records(&mut self, sender_id: &[u8], recipients: &[u8]) -> Result<(), StorageError> {
        for recipient in Recipients::new(recipients) {
            let account_id = recipient.account_id;
            if self.range.contains(account_id.shard_hash())
                && (recipient.is_change_tag_logged(account_id.0 == sender_id)
                    || (recipient.is_counted_if_withheld() && self.accounts.has_blocked(account_id, sender_id)?))
            {
                self.records.prefetch(&Table::AccountLog.build_account_key(account_id));
            }
        }
        Ok(())
    }

    fn prefetch_request_records(&mut self, request: &ShardRequest) -> Result<(), StorageError> {
        use shard_request::Kind;
        let origin = request.origin.as_ref().and_then(Origin::parse_device);
        let prefetch_account_record = |table: Table| {
            origin.iter().for_each(|origin| self.records.prefetch(&table.build_account_key(origin.account_id)));
        };
        let prefetch_keys = |device: DeviceAddress| {
            self.records.prefetch(&Table::Keys.build_device_key(device));
            self.records.prefetch(&Table::OneTimeKeys.build_device_key(device));
        };
        let prefetch_claim = |claim: &ClaimPrekeys| {
            let Ok(account_id) = AccountId::try_from(&claim.account_id[..]) else { return };
            for &index in &claim.device_indexes {
                prefetch_keys(DeviceAddress { account_id, device_index: DeviceIndex(index) });
            }
        };
        // The device list has the key that authorizes a recovery login.
        if origin.is_some_and(|origin| origin.device_index.0 == 0) {
            prefetch_account_record(Table::DeviceList);
        }
        if let Some(origin) = origin.filter(|_| request.fence.is_some()) {
            self.records.prefetch(&Table::Keys.build_device_key(origin));
        }
        let Some(kind) = &request.kind else { return Ok(()) };
        match kind {
            Kind::CreateAccount(CreateAccount { first_entry: entry, .. })
            | Kind::AppendDeviceList(AppendDeviceList { entry, .. }) => {
                let Some((origin, entry)) = origin.zip(entry.as_ref()) else { return Ok(()) };
                prefetch_account_record(Table::AccountLog);
                self.prefetch_list_records(origin.account_id, entry)?;
            }
            Kind::StartIncarnation(_) | Kind::SetBlocked(_) => prefetch_account_record(Table::AccountLog),
            Kind::RedeemToken(redeem) => self.records.prefetch(&Table::Token.build_key(&[&redeem.token_id])),
            Kind::StoreLinkRecord(store) => {
                store.put.iter().for_each(|put| self.records.prefetch(&Table::Link.build_key(&[&put.link_id])));
            }
            Kind::PublishPrekeys(_) => origin.into_iter().for_each(prefetch_keys),
            Kind::ClaimPrekeys(claim) => prefetch_claim(claim),
            Kind::Batch(batch) => {
                for request in batch.requests.iter().filter(|request| self.find_own_account(request).is_some()) {
                    if let Some(request::Kind::ClaimPrekeys(claim)) = &request.kind {
                        prefetch_claim(claim);
                    }
                }
            }
            Kind::Group(request) => self.prefetch_group_request(request)?,
            Kind::Object(request) => origin.iter().for_each(|it| self.prefetch_object_request(it.account_id, request)),
            // The others read only accounts, or are queries.
            _ => {}
        }
        Ok(())
    }
}

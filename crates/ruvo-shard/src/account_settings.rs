//! Requests about what an account receives: push tokens, mutes and blocked accounts.

use std::sync::Arc;

use ruvo_protocol::limits::MAX_BLOCKED_ACCOUNT_COUNT;
use ruvo_protocol::wire::{BlockedAccounts, Error, ErrorCode, SetBlocked, SetMutes, response};
use ruvo_protocol::{AccountId, DeviceAddress};

use crate::account::Account;
use crate::format::AccountLogRecord;
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::{Shard, ShardEvent, block_times, check_limit};

impl Shard {
    pub(crate) fn set_push_token(
        &mut self,
        origin: DeviceAddress,
        incarnation: u64,
        token: String,
    ) -> RequestResult<()> {
        let device = self.authorize_change(origin, incarnation)?.find_device_mut(origin.device_index);
        let no_mailbox = || Error::new(ErrorCode::PermissionDenied, "a recovery login has no push token");
        let token = (!token.is_empty()).then(|| Arc::new(token));
        device.ok_or_else(no_mailbox)?.push_token = token.clone();
        self.events.push(ShardEvent::PushTokenChanged { device: origin, token });
        Ok(())
    }

    pub(crate) fn remove_push_token(&mut self, address: DeviceAddress, token: &str) -> RequestResult<()> {
        let account = self.accounts.modify(address.account_id).map_err(Storage)?;
        if let Some(device) = account.and_then(|account| account.find_device_mut(address.device_index)) {
            device.push_token.take_if(|current_token| **current_token == token);
        }
        Ok(())
    }

    pub(crate) fn set_mutes(&mut self, origin: DeviceAddress, incarnation: u64, set: &SetMutes) -> RequestResult<()> {
        let account = self.authorize_change(origin, incarnation)?;
        account.mutes = account.mutes.merge(&set.mutes)?;
        Ok(())
    }

    pub(crate) fn set_blocked(
        &mut self,
        origin: DeviceAddress,
        incarnation: u64,
        set: &SetBlocked,
        has_account_log: bool,
        node_time_ms: Option<u64>,
    ) -> RequestResult {
        let account_id = AccountId::try_from(&set.account_id[..])?;
        if account_id == origin.account_id {
            return Err(Error::new(ErrorCode::Malformed, "an account cannot block itself").into());
        }
        let Some(node_time_ms) = node_time_ms else {
            return self.change_block(origin, incarnation, account_id, set.is_blocked, has_account_log).map(|()| None);
        };
        self.authorize_origin(origin, incarnation)?;
        let mut times = self.read_account_log(origin.account_id).map_err(Storage)?.block_times.unwrap_or_default();
        let last_time_ms = block_times::get_time(&times, account_id);
        let is_repetition = set.original_time_ms > 0;
        let time_ms =
            if is_repetition { set.original_time_ms } else { node_time_ms.max(last_time_ms.saturating_add(1)) };
        if !is_repetition || time_ms > last_time_ms {
            self.change_block(origin, incarnation, account_id, set.is_blocked, has_account_log)?;
            let blocked_ids = &self.authorize_change(origin, incarnation)?.blocked_account_ids;
            block_times::set_time(&mut times, account_id, time_ms, blocked_ids);
            self.edit_account_log(origin.account_id, |log| log.block_times = Some(times)).map_err(Storage)?;
        }
        Ok(set.returns_time.then_some(response::Kind::BlockTimeMs(time_ms.max(last_time_ms))))
    }

    fn change_block(
        &mut self,
        origin: DeviceAddress,
        incarnation: u64,
        account_id: AccountId,
        is_blocked: bool,
        has_account_log: bool,
    ) -> RequestResult<()> {
        let blocked_ids = &mut self.authorize_change(origin, incarnation)?.blocked_account_ids;
        match (blocked_ids.binary_search(&account_id), is_blocked) {
            (Err(index), true) => {
                check_limit("blocked account count", blocked_ids.len() + 1, MAX_BLOCKED_ACCOUNT_COUNT)?;
                blocked_ids.insert(index, account_id);
                self.accounts.mark_as_blocking(origin.account_id);
                if has_account_log {
                    self.log_blocking(origin.account_id, account_id).map_err(Storage)?;
                }
            }
            (Ok(index), false) => {
                blocked_ids.remove(index);
                if has_account_log {
                    self.log_unblocking(origin.account_id, account_id).map_err(Storage)?;
                }
            }
            _ => return Ok(()),
        }
        self.events.push(ShardEvent::BlocksChanged { account_id: origin.account_id });
        Ok(())
    }

    pub(crate) fn list_blocked_accounts(
        &mut self,
        origin: DeviceAddress,
        incarnation: u64,
        has_block_times: bool,
    ) -> RequestResult {
        self.authorize_origin(origin, incarnation)?;
        let account = self.accounts.get(origin.account_id).map_err(Storage)?;
        let blocked_ids = &account.expect("an authorized origin has an account").blocked_account_ids;
        let account_ids: Vec<_> = blocked_ids.iter().map(|account_id| account_id.to_bytes()).collect();
        let log = self.read_account_log(origin.account_id).map_err(Storage)?;
        let counted_ids = account_ids.iter().filter(|_| self.history_position().is_some());
        let withheld_write_counts = counted_ids.clone().map(|id| log.get_withheld_write_count(id)).collect();
        let withheld_counts = counted_ids.map(|account_id| log.get_withheld_count(account_id)).collect();
        let AccountLogRecord { unblock_count, unblocked_account_ids, received_change_tags, block_times, .. } = log;
        let list = BlockedAccounts {
            account_ids,
            unblock_count,
            unblocked_account_ids,
            withheld_counts,
            withheld_write_counts,
            change_tags: received_change_tags,
            times: has_block_times.then(|| block_times.unwrap_or_default()),
        };
        Ok(Some(response::Kind::BlockedAccounts(list)))
    }

    fn authorize_change(&mut self, origin: DeviceAddress, incarnation: u64) -> RequestResult<&mut Account> {
        self.authorize_origin(origin, incarnation)?;
        Ok(self.accounts.modify(origin.account_id).map_err(Storage)?.expect("an authorized origin has an account"))
    }
}

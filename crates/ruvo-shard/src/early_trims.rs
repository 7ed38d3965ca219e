//! Trims and expiry for a replica that applies nothing because its disk is full, and so cannot get them from the log.
//!
//! It reads the stored accounts of a replica that is further in the same history. Like the early trims of a checkpoint,
//! these delete only what a device has acknowledged, and change no result of applying an entry.

use std::ops::ControlFlow;

use bytes::Bytes;
use ruvo_protocol::{AccountId, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::format::{AccountRecord, AccountTrims, DestinationPosition, RetentionRecord, TrimPage, TrimRequest};
use crate::history::PositionStatus;
use crate::keys::decode_value;
use crate::shard::Shard;
use crate::stored_accounts::scan_accounts;

const MAX_PAGE_ACCOUNT_COUNT: usize = 512;

/// A blocking read of the store, which runs outside the event loop.
pub struct TrimScan {
    state: StateReader,
    range: HashRange,
    request: TrimRequest,
    retention: RetentionRecord,
}

impl Shard {
    /// Asks the owner of `first_hash`, which is this shard or a later child, for the trims of its accounts from
    /// `first_account_id` on. That is empty at the start of a pass.
    pub fn build_trim_request(&self, first_hash: u64, first_account_id: Bytes) -> TrimRequest {
        TrimRequest { first_hash, position: Some(self.get_applied_position()), first_account_id }
    }

    /// Returns `None` unless this replica has applied every entry that the requester has.
    pub fn prepare_trim_scan(&self, request: TrimRequest) -> Option<TrimScan> {
        let DestinationPosition { epoch, position, .. } = request.position?;
        let is_valid = request.first_account_id.len() <= size_of::<AccountId>();
        (is_valid && epoch == self.epoch && self.check_position(position?) == PositionStatus::Included).then(|| {
            TrimScan { state: self.state.snapshot(), range: self.range, request, retention: self.retention.clone() }
        })
    }

    /// Returns whether a checkpoint now frees more. It ignores a page that was requested at another position.
    pub fn apply_trim_page(&mut self, page: &TrimPage) -> Result<bool, StorageError> {
        let position = self.get_applied_position();
        if page.position != Some(position) {
            return Ok(false);
        }
        // A child has its own periods. The parent's also date the envelopes from before the split.
        let retention = page.retention.as_ref().filter(|_| page.first_hash == self.range.first);
        let expired_period = self.get_latest_retention().expired_period;
        let mut is_changed = retention.is_some_and(|it| it.expired_period > expired_period);
        if let Some(retention) = retention.filter(|it| it.expired_period > self.retention.expired_period) {
            // The sweep follows that clock, so the checkpoints continue.
            (self.later_retention, self.is_modified) = (Some((position, retention.clone())), true);
        }
        for trims in &page.accounts {
            let Ok(account_id) = AccountId::try_from(&trims.account_id[..]) else { continue };
            let Some(account) = self.accounts.get(account_id)? else { continue };
            let new_trims = Vec::from_iter(account.devices.iter().filter_map(|device| {
                let is_known = trims.device_list_version >= account.device_list_version;
                let sequence = trims.trimmed_sequences.get(&device.index.0).copied().or(is_known.then_some(u64::MAX))?;
                let sequence = sequence.min(device.mailbox.last_sequence());
                (sequence > device.mailbox.trimmed_sequence()).then_some((device.index, sequence))
            }));
            for (device_index, sequence) in new_trims {
                let device =
                    self.accounts.modify(account_id)?.and_then(|account| account.find_device_mut(device_index));
                device.expect("the device was just read").mailbox.trim_early(&mut self.envelope_log, sequence);
                is_changed = true;
            }
        }
        Ok(is_changed)
    }

    /// Returns the record by which expired envelopes are deleted. Another replica's covers no envelope that is appended later.
    pub(crate) fn get_latest_retention(&self) -> &RetentionRecord {
        let later_retention =
            self.later_retention.as_ref().filter(|(position, _)| *position == self.get_applied_position());
        later_retention.map_or(&self.retention, |(_, retention)| retention)
    }

    fn get_applied_position(&self) -> DestinationPosition {
        DestinationPosition { epoch: self.epoch, position: self.history_position(), answered_at_s: 0 }
    }
}

impl TrimScan {
    /// Reads the next accounts.
    pub fn run(self) -> Result<TrimPage, StorageError> {
        let TrimRequest { first_hash, position, first_account_id } = self.request;
        let mut page = TrimPage { first_hash, position, retention: Some(self.retention), ..TrimPage::default() };
        scan_accounts(&self.state, self.range, &first_account_id, |account_id, value| {
            let account_id = account_id.to_bytes();
            if page.accounts.len() == MAX_PAGE_ACCOUNT_COUNT {
                page.next_account_id = account_id;
                return Ok(ControlFlow::Break(()));
            }
            let AccountRecord { device_list_version, devices, .. } = decode_value(value)?;
            let trims = devices.iter().map(|it| (it.device_index, it.mailbox.unwrap_or_default().trimmed_sequence));
            page.accounts.push(AccountTrims { account_id, device_list_version, trimmed_sequences: trims.collect() });
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(page)
    }
}

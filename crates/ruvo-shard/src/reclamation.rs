//! Gives the stored checkpoint the later trims while the next one waits for disk space, so that merges can free it. It also
//! deletes trimmed and expired chunks.
//!
//! The store keeps its log position, and gets the trims as early ones. Nothing in memory changes, so the next checkpoint
//! of each account repeats its deletions.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::chunks::delete_chunks;
use crate::chunks::migration::has_chunks;
use crate::chunks::sweep::{MAX_STEP_COST, sweep_chunks};
use crate::format::{AccountRecord, RetentionRecord, ShardRecord};
use crate::keys::{Table, decode_value};
use crate::shard::Shard;
use crate::stored_accounts::scan_accounts;

/// The blocking part of a reclamation, which runs outside the event loop.
pub struct ReclamationWrite {
    range: HashRange,
    retention: RetentionRecord,
    /// The trimmed sequence of each mailbox whose chunks may be obsolete.
    trims: BTreeMap<AccountId, Vec<(DeviceIndex, u64)>>,
}

impl Shard {
    /// Lets merges use the trims of a reclamation. Call it once that is durable.
    pub fn complete_reclamation(&mut self) {
        self.checkpoint.merge_schedule.record_write(u64::MAX);
    }

    /// Call it between [`Self::begin_checkpoint`] and the first [`Self::prepare_checkpoint_write`], which must follow the
    /// commit of the result. A checkpoint that was prepared earlier would lack these trims.
    pub fn prepare_reclamation(&self) -> ReclamationWrite {
        let account_ids = self.checkpoint.account_ids.iter().chain(self.accounts.get_modified_ids());
        let trims = account_ids.filter_map(|&account_id| {
            let devices = self.accounts.find_cached(account_id)?.devices.iter();
            let trims = Vec::from_iter(devices.filter_map(|it| Some((it.index, it.mailbox.find_unstored_trim()?))));
            (!trims.is_empty()).then_some((account_id, trims))
        });
        ReclamationWrite { range: self.range, retention: self.get_latest_retention().clone(), trims: trims.collect() }
    }
}

impl ReclamationWrite {
    /// Writes the deletions on top of `state`.
    pub fn write(mut self, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
        // A state without a shard record has no chunks, and must stay empty.
        let Some(shard) = state.get(&Table::Shard.build_shard_key(self.range, &[]))? else { return Ok(()) };
        let uses_chunks = decode_value::<ShardRecord>(shard)?.last_run_number == 0 || has_chunks(state, self.range)?;
        if uses_chunks {
            // The deletions below override the sweep's markers.
            sweep_chunks(state, writer, self.range, &self.retention, MAX_STEP_COST)?;
        }
        let Some(first_id) = self.trims.keys().next().copied() else { return Ok(()) };
        scan_accounts(state, self.range, &first_id.0, |account_id, value| {
            let Some(trims) = self.trims.remove(&account_id) else { return Ok(ControlFlow::Continue(())) };
            let (mut record, mut is_changed) = (decode_value::<AccountRecord>(value)?, false);
            for (device_index, sequence) in trims {
                let device = record.devices.iter_mut().find(|device| device.device_index == device_index.0);
                let mailbox = device.and_then(|device| device.mailbox.as_mut());
                let Some(mailbox) = mailbox.filter(|mailbox| mailbox.trimmed_sequence < sequence) else { continue };
                if uses_chunks {
                    let address = DeviceAddress { account_id, device_index };
                    delete_chunks(state, writer, address, mailbox.trimmed_sequence + 1..=sequence)?;
                }
                mailbox.early_trim_count += sequence - mailbox.trimmed_sequence;
                (mailbox.trimmed_sequence, is_changed) = (sequence, true);
            }
            if is_changed {
                writer.put(&Table::Account.build_account_key(account_id), record.encode_to_vec());
            }
            Ok(if self.trims.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })
    }
}

//! Completes a salvaged state from other damaged copies of its history, and measures what it still lacks.
//!
//! The copies have different checkpoints and chunk boundaries, so no key is overwritten, except an outdated account's. But within one history, a
//! mailbox's sequence always has the same envelope, and a device list only grows.

use bytes::Bytes;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use ruvo_replication::{StateDamage, StateReader, StateWriter};
use ruvo_storage::StorageError;

use super::{has_identity, parse_account_id, scan_table};
use crate::Shard;
use crate::chunks::merge_log::{StoredLog, merge_log};
use crate::chunks::repair::{list_gaps, merge_chunk};
use crate::chunks::view::ChunkView;
use crate::device_lists::merge_list_pair;
use crate::format::AccountRecord;
use crate::groups::merge_group_pair;
use crate::keys::{Table, decode_value, parse_device_key};
use crate::runs::RunRepair;
use crate::stored_accounts::{count_outdated_accounts, merge_account_pair};

/// A removed account counts like this many lost envelopes.
const ACCOUNT_LOSS_WEIGHT: u64 = 4_096;

impl Shard {
    /// Writes the part of another copy's `key` and `value` that `state` lacks. Call it in order of tables, and before
    /// [`crate::repair_state`].
    pub fn merge_stored_pair(
        key: &[u8],
        value: Bytes,
        state: &StateReader,
        writer: &mut StateWriter,
    ) -> Result<(), StorageError> {
        if key.first() == Some(&(Table::EnvelopeLog as u8)) {
            return merge_log(key, decode_value(value)?, state, writer);
        }
        if merge_account_pair(key, &value, state, writer)? || merge_group_pair(key, &value, state, writer)? {
            return Ok(());
        }
        let tables = [
            Table::Chunk,
            Table::DeviceList,
            Table::Keys,
            Table::Recovery,
            Table::Backup,
            Table::DeviceListPage,
            Table::ArchivedDeviceKey,
        ];
        let Some(table) = tables.into_iter().find(|&table| key.first() == Some(&(table as u8))) else { return Ok(()) };
        let Some(account) = read_account(state, parse_account_id(key))? else { return Ok(()) };
        let find_device = || account.devices.iter().find(|it| it.device_index == parse_device_key(key).device_index.0);
        match table {
            // A deleted account has no device.
            _ if account.devices.is_empty() => {}
            Table::Chunk => {
                if let Some(mailbox) = find_device().and_then(|device| device.mailbox.as_ref()) {
                    merge_chunk(key, &ChunkView::decode(value)?, mailbox, state, writer)?;
                }
            }
            Table::DeviceList | Table::DeviceListPage | Table::ArchivedDeviceKey => {
                merge_list_pair(table, key, value, account.device_list_version, state, writer)?;
            }
            Table::Keys if find_device().is_none() => {}
            Table::Keys | Table::Recovery | Table::Backup if state.get(key)?.is_none() => writer.put(key, value),
            _ => {}
        }
        Ok(())
    }

    /// Returns what [`crate::repair_state`] would keep of `state`, and what it would find missing.
    pub fn measure_damage(state: &StateReader) -> Result<StateDamage, StorageError> {
        let (mut damage, log) = (StateDamage::default(), StoredLog::read(state)?);
        let mut runs = RunRepair::open(state, false, None)?;
        scan_table(state, Table::Account, |key, value| {
            let (account_id, account) = (parse_account_id(key), decode_value::<AccountRecord>(value)?);
            if !has_identity(state, account_id, &account)? {
                damage.lost_count += ACCOUNT_LOSS_WEIGHT;
                return Ok(());
            }
            damage.kept_count += 1;
            let mailboxes = Vec::from_iter(account.devices.iter().filter_map(|device| {
                let (device_index, mailbox) = (DeviceIndex(device.device_index), device.mailbox.as_ref()?);
                let last_sequence = log.find_last_chunk_sequence(DeviceAddress { account_id, device_index }, mailbox);
                Some((device_index, mailbox.trimmed_sequence, last_sequence))
            }));
            if let Some(runs) = &mut runs {
                return runs.repair_account(account_id, &mailboxes).map(|lost_count| damage.lost_count += lost_count);
            }
            for (device_index, trimmed_sequence, last_sequence) in mailboxes {
                let gaps =
                    list_gaps(state, DeviceAddress { account_id, device_index }, trimmed_sequence + 1..=last_sequence)?;
                damage.lost_count += gaps.iter().map(|gap| gap.end() - gap.start() + 1).sum::<u64>();
            }
            Ok(())
        })?;
        scan_table(state, Table::DeviceList, |key, _| {
            damage.lost_count += ACCOUNT_LOSS_WEIGHT * u64::from(read_account(state, parse_account_id(key))?.is_none());
            Ok(())
        })?;
        damage.lost_count += count_outdated_accounts(state)?;
        Ok(damage)
    }
}

pub fn read_account(state: &StateReader, account_id: AccountId) -> Result<Option<AccountRecord>, StorageError> {
    state.get(&Table::Account.build_account_key(account_id))?.map(decode_value).transpose()
}

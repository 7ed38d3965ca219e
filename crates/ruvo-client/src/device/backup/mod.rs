//! The store's side of the account's backup. `client::backup` does the transfers.
//!
//! A device imports every segment before it writes one, so its tables say what the whole backup has.

mod export;
mod index;

pub use export::{NewSegment, SegmentExpiries};
pub use index::SegmentIndex;

use super::Device;
use super::context::Context;
use crate::Result;
use crate::crypto::backup::AccountKeys;
use crate::directory::load_entries;
use crate::store::tables::backups::BackupPosition;
use crate::wire::{Manifest, SegmentContents, device_message};

impl Device {
    pub fn load_backup_position(&self) -> Result<BackupPosition> {
        self.context.store.backups().load_position()
    }

    /// Whether the backup may have operations that no mailbox will deliver to this device.
    pub fn may_lack_backup(&self) -> Result<bool> {
        let has_joined = self.context.address().device_index.0 > 1;
        Ok(self.context.progress.own_gap.is_unbounded || (has_joined && !self.load_backup_position()?.has_imported))
    }

    /// Whether another device has yet to supply operations, whose only copy a damaged segment may otherwise be.
    pub fn has_open_gap(&self) -> Result<bool> {
        self.context.store.gaps().has_repairable()
    }

    pub fn load_account_keys(&mut self) -> Result<AccountKeys> {
        let (account_id, Context { directory, store, .. }) = (self.context.account_id(), &mut self.context);
        let list = directory.load_list(store, account_id)?;
        let lost_recovery_key = directory.find_lost_revocations(store, account_id)?.and_then(|it| it.recovery_key);
        Ok(AccountKeys {
            recovery_key: lost_recovery_key.or(list.recovery_key().copied()),
            list,
            entries: load_entries(store, account_id)?,
            accepted_hash: store.backups().load_position()?.revision.map(|(_, hash)| hash),
        })
    }

    /// Takes note of `manifest`, which has `hash`. It forgets all segments unless that descends from the last accepted one,
    /// since a restored relay or another device may have removed operations.
    pub fn accept_manifest(&mut self, manifest: &Manifest, hash: [u8; 32]) -> Result<BackupPosition> {
        self.change_backup_position(|Self { context, .. }, position| {
            if position.revision.is_none_or(|(id, _)| !manifest.revision_ids.contains(&id)) {
                context.store.backups().clear()?;
                (position.last_number, position.damaged_numbers) = Default::default();
            }
            position.revision = manifest.revision_ids.last().map(|&id| (id, hash));
            Ok(())
        })
    }

    /// Makes the device import every segment again, because one that it had seen is damaged.
    pub fn forget_segments(&mut self) -> Result<()> {
        self.change_backup_position(|Self { context, .. }, position| {
            (position.last_number, position.damaged_numbers) = Default::default();
            context.store.backups().clear()
        })
        .map(drop)
    }

    /// Applies a segment that replaces those with `numbers`. Without `contents`, it is damaged.
    pub fn import_segment(
        &mut self,
        numbers: std::ops::RangeInclusive<u64>,
        contents: Option<&(SegmentContents, SegmentIndex)>,
    ) -> Result<()> {
        let number = *numbers.end();
        self.change_backup_position(|Self { context, inbox, sync, .. }, position| {
            position.last_number = position.last_number.max(number);
            position.damaged_numbers.retain(|number| !numbers.contains(number));
            position.damaged_numbers.extend(contents.is_none().then_some(number));
            let Some((contents, index)) = contents else { return Ok(()) };
            for batch in &contents.batches {
                let message = Some(device_message::Kind::Operations(batch.clone()));
                inbox.handle_device_message(context, sync, context.address(), 0, message)?;
            }
            index.save(&context.store, number)
        })
        .map(drop)
    }

    /// Records that the backup has `index` under `number`, or without a number, what `index` says of earlier segments.
    pub fn record_segment(&mut self, number: Option<u64>, index: &SegmentIndex) -> Result<()> {
        if number.is_none() && index.conversations.is_empty() {
            return Ok(());
        }
        self.change_backup_position(|Self { context, .. }, position| {
            position.last_number = number.unwrap_or(position.last_number);
            index.save(&context.store, position.last_number)
        })
        .map(drop)
    }

    /// Returns whether this was the first import.
    pub fn complete_import(&mut self) -> Result<bool> {
        if self.load_backup_position()?.has_imported {
            return Ok(false);
        }
        self.change_backup_position(|_, position| {
            position.has_imported = true;
            Ok(())
        })
        .map(|_| true)
    }

    fn change_backup_position(
        &mut self,
        change: impl FnOnce(&mut Self, &mut BackupPosition) -> Result<()>,
    ) -> Result<BackupPosition> {
        self.run_transaction(|device| {
            let old_position = device.load_backup_position()?;
            let mut position = old_position.clone();
            change(device, &mut position)?;
            if position != old_position {
                device.context.store.backups().save_position(&position)?;
            }
            Ok(position)
        })
    }
}

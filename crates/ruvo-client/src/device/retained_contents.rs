//! Keeps the contents of pruned messages until the account's other devices can know of the pruning.
//!
//! A device revokes itself without force if another has its history and has reported no pruning. That one may be offline, so it
//! must not erase its copy before the relay has its report. It then reads the device list, which shows any earlier revocation.

use super::context::Context;
use crate::{Error, Result};

impl Context {
    /// Call it in each transaction that prunes. It releases the contents at once if no other device can count on them.
    pub fn retain_pruned_contents(&mut self) -> Result<()> {
        let list = self.directory.load_list(&self.store, self.account_id())?;
        let has_peers = self.progress.retention_list_version.is_some() || !self.list_peers(&list).is_empty();
        if !has_peers || self.require_active_device().is_err() {
            self.release_retained_contents()?;
        } else if !self.store.retained_contents().is_empty()? {
            self.progress.retention_list_version.get_or_insert(list.version());
            self.progress.must_report_pruning = true;
        }
        Ok(())
    }

    /// Undoes the retained prunings if a device has revoked itself since the first. The stored device list must follow their report.
    pub fn restore_abandoned_contents(&mut self) -> Result<()> {
        let Some(version) = self.progress.retention_list_version else { return Ok(()) };
        if !self.directory.load_retirements(&self.store, self.account_id())?.has_own_revocation_after(version) {
            return Ok(());
        }
        tracing::warn!("another device has revoked itself before it learned of a pruning, which is undone");
        self.restore_retained_contents()
    }

    pub(super) fn restore_retained_contents(&mut self) -> Result<()> {
        while let Some((handle, location)) = self.store.retained_contents().find_last()? {
            self.store.retained_contents().erase(handle)?;
            let result = self.store.contents.borrow().read(location);
            match result {
                Err(Error::CorruptStore { .. }) => {}
                result => {
                    let content = result?;
                    self.history.run(&self.store, |history| history.restore_pruned_content(handle, &content))?
                }
            }
        }
        Ok(())
    }

    /// Schedules the erasure of all retained contents, and returns whether an earlier transaction has retained any.
    pub fn release_retained_contents(&mut self) -> Result<bool> {
        self.store.retained_contents().erase_all()?;
        Ok(self.progress.retention_list_version.take().is_some())
    }
}

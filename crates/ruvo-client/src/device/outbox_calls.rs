//! The app's calls that add to the outbox or ask about it.

use ruvo_history::{ConversationId, Draft, HistoryError};

use super::Device;
use super::failures;
use super::failures::FailedOperation;
use super::outbox::{self};
use super::receipt::Receipt;
use crate::{Error, Result};

impl Device {
    /// Applies `drafts` locally and adds them to the outbox, all or none.
    pub fn submit(&mut self, drafts: impl IntoIterator<Item = Draft>, wall_time_ms: u64) -> Result<Vec<Receipt>> {
        self.context.require_active_device()?;
        let result = self.run_transaction(|device| {
            let add_draft = |draft| {
                if let Some(receipt) = device.apply_draft_to_attachment(&draft, wall_time_ms)? {
                    return Ok(receipt);
                }
                if matches!(draft, Draft::Change { change: ruvo_history::Change::SetMuted(true), .. }) {
                    super::consent::check_mute_count(&device.context)?;
                }
                let draft = match draft {
                    Draft::CreateGroup { members } if !device.context.keeps_groups_unlogged => {
                        Draft::CreateLoggedGroup { members }
                    }
                    draft => draft,
                };
                let is_new_group = matches!(draft, Draft::CreateGroup { .. } | Draft::CreateLoggedGroup { .. });
                let receipt = outbox::add_draft(&mut device.context, draft, wall_time_ms)?;
                if is_new_group {
                    device.sync.record_new_group(&mut device.context, receipt.conversation_id)?;
                }
                Ok(receipt)
            };
            drafts.into_iter().map(add_draft).collect()
        });
        // If the admins are deleted, the next sync gives the group a successor.
        if let Err(Error::History(error)) = &result
            && let HistoryError::NotAdmin { conversation_id, .. } = **error
        {
            self.context.admin_check_group_ids.insert(conversation_id);
        }
        result
    }

    /// Makes every later [`Self::submit`] fail.
    pub fn record_own_revocation(&mut self) -> Result<()> {
        self.run_transaction(|device| {
            device.context.progress.has_revoked_itself = true;
            Ok(())
        })
    }

    /// Makes [`Self::submit`] fail until the relay accepts a login again.
    pub fn record_account_deletion(&mut self) -> Result<()> {
        self.run_transaction(|device| {
            device.context.progress.has_deleted_account = true;
            Ok(())
        })
    }

    /// Whether the relay has acknowledged all operations of `receipt`. Fails if one of them has failed, or if a file
    /// of one was refused.
    pub fn is_acknowledged(&self, receipt: &Receipt) -> Result<bool> {
        if receipt.is_acknowledged(&self.context.store)? {
            return Ok(true);
        }
        let mut errors = receipt.uploads.iter().filter_map(|&(_, message_id)| self.find_upload_error(message_id));
        errors
            .find(|error| matches!(error, Error::UploadRefused(_) | Error::ObjectStoreFull))
            .cloned()
            .map_or(Ok(false), Err)
    }

    /// Returns the number of own operations that are not acknowledged.
    pub fn count_pending_operations(&self) -> Result<u64> {
        self.context.store.outbox().count_entries()
    }

    pub fn list_failed_operations(&mut self, conversation_id: Option<ConversationId>) -> Result<Vec<FailedOperation>> {
        failures::list_failed_operations(&mut self.context, conversation_id)
    }

    /// Whether the outbox has an operation. The session gets those only while it is logged in.
    pub fn has_unacknowledged_operations(&self) -> Result<bool> {
        Ok(self.context.store.outbox().find_bounds()?.is_some())
    }
}

//! The device's transactions, which keep its memory and its store consistent.
//!
//! A transaction normally commits durably at the end of its call. Only a catch-up keeps one open across steps, because
//! a commit writes every page that it changed, and thousands of operations change the same pages. The relay keeps the
//! envelopes until they are acknowledged, so nothing is lost with such a transaction.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use super::{Counters, Device};
use crate::crypto::identity::Identity;
use crate::profile::Progress;
use crate::store::Durability;
use crate::{Error, Event, Result};

/// What a rollback of the open transaction restores in memory.
pub struct OpenTransaction {
    progress: Progress,
    counters: Counters,
    event_count: usize,
}

impl Device {
    /// Returns the events of the transactions that were committed since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        let event_count = match &mut self.transaction {
            Some(transaction) => std::mem::take(&mut transaction.event_count),
            None => self.context.events.len(),
        };
        self.context.events.drain(..event_count).collect()
    }

    /// Commits what the session has received, and forgets the session.
    pub fn end_session(&mut self) -> Result<()> {
        let result = self.commit_transaction();
        self.reset_session_state();
        result?;
        self.discard_used_keys()?;
        self.context.store.sync_log()?;
        self.complete_erasures_if_due();
        Ok(())
    }

    pub fn wait_for_checkpoint(&self) {
        self.context.store.wait_for_checkpoint();
    }

    /// Discards the keys of the messages that an interrupted catch-up has stored.
    pub(super) fn discard_used_keys(&mut self) -> Result<()> {
        if self.context.progress.pending_advances.is_empty() {
            return Ok(());
        }
        // The log has the old keys, and the catch-up may have applied deletes.
        self.has_erasures = true;
        self.run_transaction(|device| device.inbox.advance_ratchets(&mut device.context))
    }

    /// Runs `change` atomically and durably. After a failure the device again matches its store.
    pub(super) fn run_transaction<T>(&mut self, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let value = self.commit_separately(Durability::Immediate, change)?;
        self.complete_erasures_if_due();
        Ok(value)
    }

    /// Runs `change` in a transaction of its own, so that its failure does not undo a catch-up's.
    pub(super) fn commit_separately<T>(
        &mut self,
        durability: Durability,
        change: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.commit_transaction().inspect_err(|error| self.failure = Some(error.clone()))?;
        let value = self.extend_transaction(durability, change)?;
        self.commit_transaction().map(|()| value)
    }

    /// Runs `query`, which changes nothing. Outside a transaction, each of its statements would lock the database.
    pub fn run_query<T>(&mut self, query: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.discard_aborted_transaction();
        if self.transaction.is_some() {
            return query(self);
        }
        self.context.store.begin_query()?;
        let result = query(self);
        self.context.store.roll_back().and(result)
    }

    /// Whether the last query has met a damaged content, so that its result is wrong. The end of every transaction
    /// turns such contents into gaps.
    pub fn has_damaged_contents(&self) -> bool {
        self.context.history.has_damaged_contents()
    }

    /// Turns the damage that a call has met into gaps, given the call's `error`, if any. Returns whether there was any,
    /// in which case the call has had no effect and can be repeated.
    pub fn discard_damage(&mut self, error: Option<&Error>) -> Result<bool> {
        let (has_damaged_contents, is_corrupt) = (self.has_damaged_contents(), error.is_some_and(Error::is_corruption));
        if !has_damaged_contents && !is_corrupt {
            return Ok(false);
        }
        self.run_transaction(|Self { context, sync, .. }| {
            let has_damaged_headers = is_corrupt && context.history.discard_damaged_headers(&context.store)?;
            if has_damaged_headers {
                // An answer reports only the damage that was known when it was planned.
                sync.restart_answers(context)?;
            }
            Ok(has_damaged_headers || has_damaged_contents)
        })
    }

    /// Runs `change` in the open transaction, or in a new one with `durability`. A failure or a panic rolls all of it
    /// back.
    pub(super) fn extend_transaction<T>(
        &mut self,
        durability: Durability,
        change: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.transaction.is_none() {
            self.context.store.begin(durability)?;
            let (progress, counters, event_count) =
                (self.context.progress.clone(), self.context.counters, self.context.events.len());
            self.transaction = Some(OpenTransaction { progress, counters, event_count });
        }
        let run_change = || {
            let value = change(self)?;
            self.absorb_history_changes()?;
            self.context.store.require_transaction().map(|()| value)
        };
        match catch_unwind(AssertUnwindSafe(run_change)) {
            Ok(result) => self.roll_back_on_error(result),
            // The app may survive the panic, and its next call would commit the incomplete change.
            Err(panic) => {
                let _ = self.roll_back_on_error::<()>(Err(Error::Panicked));
                resume_unwind(panic)
            }
        }
    }

    /// Commits the open transaction, if there is one.
    pub(super) fn commit_transaction(&mut self) -> Result<()> {
        self.discard_aborted_transaction();
        let Some(transaction) = &self.transaction else { return Ok(()) };
        let saved = if self.context.progress == transaction.progress {
            Ok(())
        } else {
            if self.context.relay_time_ms > 0 {
                self.context.progress.relay_time_ms = self.context.relay_time_ms;
            }
            if self.inbox.has_caught_up() && self.failure.is_none() {
                self.context.progress.caught_up_at_ms = self.context.relay_time_ms;
            }
            self.context.progress.save(&self.context.store)
        };
        let result = saved.and_then(|()| self.context.store.commit());
        self.roll_back_on_error(result)?;
        self.transaction = None;
        Ok(())
    }

    /// Makes the memory match the store and fails the session, if SQLite has rolled back the open transaction. Any read
    /// can cause that, because it may have to write changed pages to a full disk.
    pub(super) fn discard_aborted_transaction(&mut self) {
        if self.transaction.is_some() {
            let result = self.context.store.require_transaction();
            if let Err(error) = self.roll_back_on_error(result) {
                self.failure = Some(error);
            }
        }
    }

    /// The operations that the open transaction has applied, or its envelopes if they are more.
    pub(super) fn count_uncommitted_operations(&self) -> u64 {
        let Some(OpenTransaction { progress, counters, .. }) = &self.transaction else { return 0 };
        let envelope_count = self.context.progress.stored_sequence().saturating_sub(progress.stored_sequence());
        envelope_count.max(self.context.counters.applied_count - counters.applied_count)
    }

    /// Removes erased text from the files. One pass at the end of a catch-up serves all of its deletes.
    pub(super) fn complete_erasures_if_due(&mut self) {
        self.remove_unused_attachment_files();
        if self.has_erasures && self.inbox.is_drained() {
            match self.context.store.complete_erasures() {
                Ok(is_complete) => self.has_erasures = !is_complete,
                Err(error) => {
                    tracing::warn!(%error, "cannot overwrite erased text; the next transaction retries")
                }
            }
        }
    }

    fn roll_back_on_error<T>(&mut self, result: Result<T>) -> Result<T> {
        if let Some(transaction) = self.transaction.take_if(|_| result.is_err()) {
            self.context.history.reset(transaction.progress.incarnation.id);
            (self.context.progress, self.context.counters) = (transaction.progress, transaction.counters);
            self.context.events.truncate(transaction.event_count);
            self.context.directory.clear_cache();
            self.context.expiry_clock.invalidate_cache();
            (self.context.had_unverified_operations, self.context.unrecorded_ids) = (None, None);
            self.context.store.roll_back()?;
            self.context.identity = Identity::load(&self.context.store)?;
        }
        result
    }

    /// Removes the files without a row. No transaction may be open.
    pub(super) fn remove_unused_attachment_files(&mut self) {
        if self.has_unused_files {
            let store = &self.context.store;
            let messages = store.attachments().list_files(self.context.account_id(), None);
            match messages.and_then(|messages| store.retain_attachment_files(&messages)) {
                Ok(()) => self.has_unused_files = false,
                Err(error) => tracing::warn!(%error, "cannot remove attachment files; the next transaction retries"),
            }
        }
    }
}

//! Transactions across the database and the payload files, checkpoints, and erasure.

use rusqlite::ffi;

use super::background::BackgroundTask;
use super::open::{Access, open_database};
use super::{FORMAT_VERSION, Location, Store};
use crate::Result;

/// The uncopied pages in the write-ahead log from which a checkpoint starts on another thread.
const MIN_CHECKPOINT_FRAME_COUNT: i64 = 2_048;
/// The pages in the log at which a commit completes the checkpoint itself. SQLite reuses the log only if all of it is
/// copied when a transaction begins, which a checkpoint beside continuous commits never achieves.
const MAX_LOG_FRAME_COUNT: i64 = 12_288;
/// The erasures that are loaded at once.
const ERASURE_PAGE_LENGTH: u32 = 65_536;

/// When a transaction reaches the disk. Either kind survives the end of the process.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Durability {
    /// No later than the next [`Store::sync_log`].
    Deferred,
    /// At its commit, along with all earlier ones.
    #[default]
    Immediate,
}

/// What the store knows about its write-ahead log.
#[derive(Default)]
pub struct LogState {
    /// That of the current or the last transaction.
    durability: Durability,
    /// Whether a deferred commit may not have reached the disk.
    pub is_unsynced: bool,
    /// The format of the files, while their migration is only in the open transaction.
    pub staged_version: Option<u32>,
    /// Whether the connection has [`Access::Exclusive`], so that no other thread can checkpoint.
    pub is_exclusive: bool,
    checkpoint: Option<BackgroundTask<()>>,
}

impl Store {
    /// Runs `change` in a durable transaction.
    pub fn run_transaction<T>(&self, change: impl FnOnce() -> Result<T>) -> Result<T> {
        self.begin(Durability::Immediate)?;
        change().and_then(|value| self.commit().map(|()| value)).or_else(|error| self.roll_back().and(Err(error)))
    }

    /// Starts a transaction.
    pub fn begin(&self, durability: Durability) -> Result<()> {
        self.commit_staged_migration()?;
        if durability != self.log.borrow().durability {
            self.set_durability(durability)?;
            self.log.borrow_mut().durability = durability;
        }
        self.execute("BEGIN", ()).map(drop)
    }

    /// Starts a transaction that only reads, and ends with [`Self::roll_back`].
    pub fn begin_query(&self) -> Result<()> {
        let staged_version = self.log.borrow().staged_version;
        staged_version.map_or_else(|| self.execute("BEGIN", ()).map(drop), |version| self.stage_migration(version))
    }

    /// Fails if SQLite has rolled back the transaction, after which each statement would commit by itself.
    pub fn require_transaction(&self) -> Result<()> {
        if !self.connection.is_autocommit() {
            return Ok(());
        }
        let message = "a failed read has rolled back the open transaction; the disk or the memory may be full";
        Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_ABORT_ROLLBACK), Some(message.into())).into())
    }

    /// Commits the transaction. After an error, call [`Self::roll_back`].
    pub fn commit(&self) -> Result<()> {
        // The two files are synced at the same time.
        self.contents.borrow_mut().start_write()?;
        for (name, file) in self.list_payload_files() {
            if let Some(length) = file.borrow_mut().sync()? {
                self.execute("UPDATE payload_files SET length = ? WHERE name = ?", (length, name))?;
            }
        }
        let log = &mut *self.log.borrow_mut();
        if log.durability == Durability::Immediate && log.is_unsynced {
            // SQLite syncs the log only for a transaction that writes a page, which this statement always does.
            self.connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
        }
        self.execute("COMMIT", ()).inspect_err(|_| {
            if let Err(error) = self.invalidate_failed_commit(log) {
                tracing::warn!(%error, "cannot overwrite a failed commit in the write-ahead log");
            }
        })?;
        self.list_payload_files().into_iter().for_each(|(_, file)| file.borrow_mut().confirm_commit());
        log.is_unsynced = log.durability == Durability::Deferred;
        // A later checkpoint repeats the work, and reports the error if it persists.
        if let Err(error) = self.continue_checkpoints(log) {
            tracing::warn!(%error, "cannot checkpoint the write-ahead log");
        }
        Ok(())
    }

    /// Discards the transaction, unless it is a staged migration.
    pub fn roll_back(&self) -> Result<()> {
        if self.has_staged_migration() { Ok(()) } else { self.discard_transaction() }
    }

    fn has_staged_migration(&self) -> bool {
        self.log.borrow().staged_version.is_some()
    }

    pub(super) fn discard_transaction(&self) -> Result<()> {
        self.list_payload_files().into_iter().for_each(|(_, file)| file.borrow_mut().roll_back());
        // SQLite has already rolled back after some errors, such as a full disk.
        if self.connection.is_autocommit() { Ok(()) } else { self.execute("ROLLBACK", ()).map(drop) }
    }

    /// Makes all commits durable. No transaction may be open.
    pub fn sync_log(&self) -> Result<()> {
        let is_unsynced = self.log.borrow().is_unsynced;
        if is_unsynced { self.run_transaction(|| Ok(())) } else { Ok(()) }
    }

    /// Waits until no other thread holds a lock of the database.
    pub(crate) fn wait_for_checkpoint(&self) {
        self.log.borrow_mut().checkpoint = None;
    }

    /// Schedules a content for [`Self::complete_erasures`]. Until the commit, a rollback may need it.
    pub(crate) fn erase_content(&self, location: Location) -> Result<()> {
        self.execute("INSERT INTO erased_contents VALUES (?)", [location.0]).map(drop)
    }

    /// Removes from the files all that committed transactions have erased: it overwrites their items, and empties the
    /// write-ahead log, whose old page versions may contain keys and texts. No transaction may be open.
    ///
    /// Returns false if another process still reads the log.
    pub fn complete_erasures(&self) -> Result<bool> {
        self.commit_staged_migration()?;
        for (name, file) in self.list_payload_files() {
            loop {
                let sql = format!("SELECT location FROM erased_{name} ORDER BY location LIMIT ?");
                let locations: Vec<_> = self.query_all(&sql, [ERASURE_PAGE_LENGTH], |row| row.get(0).map(Location))?;
                // A power loss must not undo the transaction that erased an item.
                self.sync_log()?;
                file.borrow().erase(&locations)?;
                let Some(last) = locations.last() else { break };
                self.execute(&format!("DELETE FROM erased_{name} WHERE location <= ?"), [last.0])?;
            }
        }
        self.empty_log()
    }

    /// Whether [`Self::complete_erasures`] may have something to remove.
    pub(crate) fn has_pending_erasures(&self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM erased_contents) OR EXISTS (SELECT 1 FROM erased_headers)";
        Ok(self.has_staged_migration() || !self.is_log_empty()? || self.query_value(sql, ())?)
    }

    /// Copies the write-ahead log to the database and truncates it. Returns false if another process still reads it.
    pub(super) fn empty_log(&self) -> Result<bool> {
        self.wait_for_checkpoint();
        let is_busy: bool = self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", (), |row| row.get(0))?;
        Ok(!is_busy)
    }

    /// A commit whose sync failed is complete in the log, where the next process would find it after a crash. An empty
    /// transaction overwrites its first page, which breaks the checksums of the others.
    fn invalidate_failed_commit(&self, log: &mut LogState) -> Result<()> {
        self.discard_transaction()?;
        // A sync would probably fail again, and before the write if the log is empty.
        self.connection.pragma_update(None, "synchronous", "OFF")?;
        let version: Result<u32> = self.query_value("PRAGMA user_version", ());
        let result = version.and_then(|version| Ok(self.connection.pragma_update(None, "user_version", version)?));
        log.is_unsynced = true;
        self.set_durability(log.durability).and(result)
    }

    fn set_durability(&self, durability: Durability) -> Result<()> {
        let level = if durability == Durability::Immediate { "FULL" } else { "NORMAL" };
        Ok(self.connection.pragma_update(None, "synchronous", level)?)
    }

    pub(super) fn is_log_empty(&self) -> Result<bool> {
        Ok(self.count_log_frames()?.0 == 0)
    }

    /// Returns the pages in the write-ahead log, and how many of them are copied to the database.
    fn count_log_frames(&self) -> Result<(i64, i64)> {
        Ok(self.connection.query_row("PRAGMA wal_checkpoint(NOOP)", (), |row| Ok((row.get(1)?, row.get(2)?)))?)
    }

    fn continue_checkpoints(&self, log: &mut LogState) -> Result<()> {
        let (frame_count, copied_count) = self.count_log_frames()?;
        if frame_count >= MAX_LOG_FRAME_COUNT && frame_count > copied_count {
            log.checkpoint = None;
            self.connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?;
        } else if frame_count - copied_count >= MIN_CHECKPOINT_FRAME_COUNT
            && !log.is_exclusive
            && log.checkpoint.as_ref().is_none_or(BackgroundTask::is_finished)
        {
            let connection = open_database(&self.options, Access::ReadWrite)?;
            log.checkpoint = Some(BackgroundTask::start("ruvo-checkpoint", move || {
                if let Err(error) = connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)") {
                    tracing::warn!(%error, "a background checkpoint failed");
                }
            })?);
        }
        Ok(())
    }
}

//! Brings a store of the oldest supported format to the current one. A new store takes the same path.

use super::{FORMAT_VERSION, Store};
use crate::Result;

/// The first released format, which the `schema.sql` files create.
pub(super) const OLDEST_FORMAT_VERSION: u32 = 5;

const CREATE_CHECKPOINTS: &str =
    "CREATE TABLE history_checkpoints (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID";

type Step = fn(&Store) -> Result<()>;

/// The steps in order, each with the format to which it belongs.
const STEPS: &[(u32, Step)] = &[
    // These are first, because the step of the history runs the current merge engine.
    (9, |store| Ok(store.connection.execute_batch(CREATE_CHECKPOINTS)?)),
    (10, super::tables::retained_contents::create_table),
    (6, super::tables::device_lists::create_abandoned_lists),
    (6, super::tables::outbox::migrate),
    (6, crate::history_store::migrate),
    (6, super::tables::gaps::migrate),
    (7, |store| Ok(store.connection.execute_batch(include_str!("format_7.sql"))?)),
    (8, |store| Ok(store.connection.execute_batch(include_str!("format_8.sql"))?)),
    (9, |store| Ok(store.connection.execute_batch(include_str!("format_9.sql"))?)),
    (9, super::tables::device_lists::move_entries_to_rows),
    (10, |store| Ok(store.connection.execute_batch(include_str!("format_10.sql"))?)),
];

impl Store {
    /// Migrates a store that has format `version`, in one transaction.
    pub(super) fn migrate(&self, version: u32) -> Result<()> {
        if version == FORMAT_VERSION { Ok(()) } else { self.run_transaction(|| self.apply_steps(version)) }
    }

    /// Migrates a store that has format `version` in memory, for a disk that accepts no commit. Queries run in that
    /// transaction, and [`Self::begin`] fails until the migration can be committed.
    pub(super) fn stage_migration(&self, version: u32) -> Result<()> {
        self.log.borrow_mut().staged_version = Some(version);
        if !self.connection.is_autocommit() {
            return Ok(());
        }
        self.discard_transaction()?;
        self.connection.execute_batch("PRAGMA cache_spill = OFF; BEGIN")?;
        self.apply_steps(version).or_else(|error| self.discard_transaction().and(Err(error)))
    }

    /// Replaces a staged migration with a committed one, or else keeps it.
    pub(super) fn commit_staged_migration(&self) -> Result<()> {
        let Some(version) = self.log.borrow_mut().staged_version.take() else { return Ok(()) };
        let allow_spills = |()| Ok(self.connection.execute_batch("PRAGMA cache_spill = ON")?);
        let result = self.discard_transaction().and_then(allow_spills).and_then(|()| self.migrate(version));
        result.or_else(|error| self.stage_migration(version).and(Err(error)))
    }

    fn apply_steps(&self, version: u32) -> Result<()> {
        STEPS.iter().filter(|(step_version, _)| *step_version > version).try_for_each(|(_, step)| step(self))?;
        Ok(self.connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
    }
}

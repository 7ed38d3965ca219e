//! Brings a store of the oldest supported format to the current one. A new store takes the same path.

use super::{FORMAT_VERSION, Store};
use crate::Result;

/// The first released format, which the `schema.sql` files create.
pub(super) const OLDEST_FORMAT_VERSION: u32 = 5;

type Step = fn(&Store) -> Result<()>;

/// The steps in order, each with the format to which it belongs.
const STEPS: &[(u32, Step)] = &[
    (6, super::tables::device_lists::create_abandoned_lists),
    (6, super::tables::outbox::migrate),
    (6, crate::history_store::migrate),
    (6, super::tables::gaps::migrate),
    (7, |store| Ok(store.connection.execute_batch(include_str!("format_7.sql"))?)),
    (8, |store| Ok(store.connection.execute_batch(include_str!("format_8.sql"))?)),
];

impl Store {
    /// Migrates a store that has format `version`, in one transaction.
    pub(super) fn migrate(&self, version: u32) -> Result<()> {
        if version == FORMAT_VERSION {
            return Ok(());
        }
        self.run_transaction(|| {
            STEPS.iter().filter(|(step_version, _)| *step_version > version).try_for_each(|(_, step)| step(self))?;
            Ok(self.connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
        })
    }
}

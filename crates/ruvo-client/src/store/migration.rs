//! Brings a store of the oldest supported format to the current one. A new store takes the same path.

use super::{FORMAT_VERSION, Store};
use crate::Result;

/// The first released format, which the `schema.sql` files create.
pub(super) const OLDEST_FORMAT_VERSION: u32 = 5;

/// The steps from format 5 to format 6, in order.
const STEPS_TO_VERSION_6: &[fn(&Store) -> Result<()>] = &[
    super::tables::device_lists::create_abandoned_lists,
    super::tables::outbox::migrate,
    crate::history_store::migrate,
    super::tables::gaps::migrate,
];

impl Store {
    /// Migrates a store that has format `version`, in one transaction.
    pub(super) fn migrate(&self, version: u32) -> Result<()> {
        if version == FORMAT_VERSION {
            return Ok(());
        }
        self.run_transaction(|| {
            STEPS_TO_VERSION_6.iter().try_for_each(|step| step(self))?;
            Ok(self.connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
        })
    }
}

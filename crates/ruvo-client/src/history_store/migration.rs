//! Brings the history of a store of format 5 to the current tables and merge rules.

use ruvo_history::{History, HistoryError, LocalDevice, MembershipCache};

use super::SqliteHistoryStore;
use crate::Result;
use crate::profile::{Enrollment, Profile};
use crate::store::Store;

/// Adds the tables and header copies of format 6, and updates the stored resolutions. A store without an account has none.
pub(crate) fn migrate(store: &Store) -> Result<()> {
    store.connection().execute_batch(include_str!("migration.sql"))?;
    let Some(Profile { enrollment: Enrollment::Complete(membership), .. }) = Profile::load(store)? else {
        return Ok(());
    };
    // Only the creation of operations depends on the incarnation.
    let local_device = LocalDevice { address: membership.address, incarnation: 0 };
    let (mut history_store, mut membership_cache) = (SqliteHistoryStore::new(store), MembershipCache::default());
    history_store.operations.get_mut().add_header_copies().map_err(HistoryError::from)?;
    Ok(History::new(&mut history_store, &mut membership_cache, local_device).migrate_resolutions()?)
}

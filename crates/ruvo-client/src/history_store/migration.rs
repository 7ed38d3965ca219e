//! Applies the current merge rules to the operations of a store of format 5.

use ruvo_history::{History, LocalDevice, MembershipCache};

use super::SqliteHistoryStore;
use crate::Result;
use crate::profile::{Enrollment, Profile};
use crate::store::Store;

/// Gives the silent messages, whose `resolution` has 128 added, an index of their own. A conversation's last message is
/// then one lookup, however many of them follow it.
pub(crate) fn index_silent_messages(store: &Store) -> Result<()> {
    Ok(store.connection().execute_batch(
        "DROP INDEX history_operations_displayed;
         CREATE INDEX history_operations_displayed ON history_operations (conversation_key, timestamp)
             WHERE resolution >= 80 AND resolution < 128;
         CREATE INDEX history_operations_silent ON history_operations (conversation_key, timestamp)
             WHERE resolution >= 128",
    )?)
}

/// Updates the stored resolutions. A store without an account has none.
pub(crate) fn migrate_resolutions(store: &Store) -> Result<()> {
    let Some(Profile { enrollment: Enrollment::Complete(membership), .. }) = Profile::load(store)? else {
        return Ok(());
    };
    // Only the creation of operations depends on the incarnation.
    let local_device = LocalDevice { address: membership.address, incarnation: 0 };
    let (mut history_store, mut membership_cache) = (SqliteHistoryStore::new(store), MembershipCache::default());
    Ok(History::new(&mut history_store, &mut membership_cache, local_device).migrate_resolutions()?)
}

//! Applies the current merge rules to the operations of a store of format 5.

use ruvo_history::{History, LocalDevice, MembershipCache};

use super::SqliteHistoryStore;
use crate::Result;
use crate::profile::{Enrollment, Profile};
use crate::store::Store;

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

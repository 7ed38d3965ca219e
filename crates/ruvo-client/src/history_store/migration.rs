//! Brings the history of a store of format 5 to the current tables and merge rules.

use ruvo_history::{History, HistoryError, LocalDevice, MembershipCache, Operation, Record};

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
    history_store.operations.get_mut().add_header_checksums().map_err(HistoryError::from)?;
    history_store.operations.get_mut().add_header_copies().map_err(HistoryError::from)?;
    let mut history = History::new(&mut history_store, &mut membership_cache, local_device);
    history.migrate_resolutions()?;
    move_notices_to_unverified(store, local_device)
}

/// Removes the deletion notices from the history until the relay has confirmed them.
fn move_notices_to_unverified(store: &Store, local_device: LocalDevice) -> Result<()> {
    let (mut history_store, mut membership_cache) = (SqliteHistoryStore::new(store), MembershipCache::default());
    let notices = History::new(&mut history_store, &mut membership_cache, local_device).list_deletion_notices()?;
    if notices.is_empty() {
        return Ok(());
    }
    for Record { handle, header, .. } in notices {
        let author = header.device();
        store.unverified().insert(author, author, &Operation { header, content: None })?;
        history_store.operations.get_mut().invalidate_header(handle).map_err(HistoryError::from)?;
    }
    History::new(&mut history_store, &mut membership_cache, local_device).discard_damaged_headers()?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use ruvo_history::Draft;
    use ruvo_history::testing::TestDevice;

    use super::*;
    use crate::store::tests::create_store;

    #[test]
    fn stored_deletion_notice_has_no_effect_until_it_is_verified() {
        let (mut admin, mut author) = (TestDevice::new(0, 1), TestDevice::new(1, 1));
        let members = [1, 2].map(TestDevice::derive_account_id).to_vec();
        let (conversation_id, creation) = admin.publish_draft(Draft::CreateGroup { members }, 1);
        author.receive(&creation);
        let (_, notice) =
            author.publish_draft(Draft::ReportDeletion { conversation_id, account_id: admin.account_id() }, 2);
        let (store, _directory) = create_store();
        let open_device = || TestDevice::with_store(2, 1, SqliteHistoryStore::new(&store));
        let count_members = || open_device().open_history().list_members(conversation_id).unwrap().len();
        store.run_transaction(|| Ok(open_device().receive(creation.iter().chain(&notice)))).unwrap();
        assert_eq!(count_members(), 2);

        store.run_transaction(|| move_notices_to_unverified(&store, open_device().local_device)).unwrap();
        assert_eq!(count_members(), 3);
        let address = author.local_device.address;
        let (_, unverified) = store.unverified().take_page(address, address).unwrap().remove(0);
        assert_eq!(unverified.unwrap().encode(), notice[0].encode());
    }
}

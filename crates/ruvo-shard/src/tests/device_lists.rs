//! Device lists that are longer than one record.

use ruvo_protocol::DeviceList;
use ruvo_protocol::limits::MAX_DEVICE_LIST_PAGE_LENGTH;
use ruvo_protocol::wire::{AppendDeviceList, DeviceListEntries, ErrorCode, GetDeviceList};

use super::requests::get_error_code;
use super::*;
use crate::format::shard_request::Kind;
use crate::keys::Table;

/// An account whose first device keeps replacing its second one.
struct Fixture {
    account: TestAccount,
    shard: TestShard,
    list: DeviceList,
    entries: Vec<DeviceListEntry>,
}

fn derive_device_key(version: u32) -> SigningKey {
    SigningKey::from_bytes(&std::array::from_fn(|index| version.to_be_bytes()[index % 4]))
}

impl Fixture {
    fn new() -> Self {
        let account = TestAccount::new(1);
        let (shard, entries) = (TestShard::new(HashRange::FULL, &[&account]), vec![account.first_entry.clone()]);
        Self { list: DeviceList::from_verified_entries(account.id(), &entries).unwrap(), account, shard, entries }
    }

    fn sign_replacement(&self, key: &SigningKey) -> DeviceListEntry {
        let change = DeviceListChange {
            add_device: Some(build_device_keys(key)),
            revoke_device_index: if self.list.version() > 1 { self.list.version() } else { 0 },
            ..self.list.prepare_change(Some(DeviceIndex(1)))
        };
        change.sign(|text| self.account.key.sign(text).to_bytes())
    }

    fn append_entry(&mut self, entry: &DeviceListEntry, feature_version: u32) -> Option<ErrorCode> {
        let append = AppendDeviceList { entry: Some(entry.clone()), fallback_key: Some(build_prekey("fallback")) };
        let (origin, kind) = (Some(self.account.build_origin()), Some(Kind::AppendDeviceList(append)));
        let request = ShardRequest { origin, kind, feature_version, ..ShardRequest::default() };
        match self.shard.apply(command::Kind::Request(request)).pop() {
            Some(ShardEvent::RequestCompleted { response, .. }) => get_error_code(response.kind),
            other => panic!("expected a response, got {other:?}"),
        }
    }

    fn grow_list(&mut self, version: u32, feature_version: u32) {
        while self.list.version() < version {
            let entry = self.sign_replacement(&derive_device_key(self.list.version() + 1));
            assert_eq!(self.append_entry(&entry, feature_version), None);
            self.list.append_verified(&entry).unwrap();
            self.entries.push(entry);
        }
    }

    fn get_entries(&mut self, known_version: u32) -> Result<DeviceListEntries, ErrorCode> {
        let request = Kind::GetDeviceList(GetDeviceList { account_id: self.account.id().to_bytes(), known_version });
        match self.shard.request(self.account.build_origin(), request) {
            Some(response::Kind::DeviceList(list)) => Ok(list),
            other => Err(get_error_code(other).unwrap()),
        }
    }

    fn commit_changes(&mut self, write: ruvo_replication::CheckpointBuilder) {
        self.shard.store.commit(self.shard.shard.state.build_batch(write).unwrap()).unwrap();
    }
}

#[test]
fn full_list_of_an_earlier_feature_version_grows_after_the_upgrade() {
    let (mut fixture, full_version) = (Fixture::new(), MAX_DEVICE_LIST_PAGE_LENGTH as u32);
    fixture.grow_list(full_version, 3);
    let entry = fixture.sign_replacement(&derive_device_key(full_version + 1));
    assert_eq!(fixture.append_entry(&entry, 3), Some(ErrorCode::LimitExceeded));
    let (record, _) = fixture.shard.shard.read_device_list(fixture.account.id()).unwrap();
    assert_eq!(record.archived, None, "a downgraded node can read the record");

    fixture.grow_list(full_version + 70, FEATURE_VERSION);
    fixture.shard.write_checkpoint();
    fixture.shard.restart();
    let (record, list) = fixture.shard.shard.read_device_list(fixture.account.id()).unwrap();
    assert_eq!((record.entries.len(), list.to_summary()), (6, fixture.list.to_summary()));
    for (known_version, end_version) in [(0, 2_048), (100, 2_048), (2_048, 2_118), (2_115, 2_118), (2_118, 2_118)] {
        let list = fixture.get_entries(known_version).unwrap();
        assert_eq!((list.version, &list.entries[..]), (2_118, &fixture.entries[known_version as usize..end_version]));
    }
    assert_eq!(fixture.get_entries(u32::MAX).unwrap().entries, []);
}

#[test]
fn archived_entries_still_decide_about_repetitions_duplicates_and_revoked_logins() {
    let mut fixture = Fixture::new();
    fixture.grow_list(200, FEATURE_VERSION);
    assert_eq!(fixture.append_entry(&fixture.entries[9].clone(), FEATURE_VERSION), None);
    let duplicate = fixture.sign_replacement(&derive_device_key(10));
    assert_eq!(fixture.append_entry(&duplicate, FEATURE_VERSION), Some(ErrorCode::Malformed));
    let (account_id, shard) = (fixture.account.id(), &fixture.shard.shard);
    assert_eq!(shard.find_next_list_entry(account_id, &[duplicate]).unwrap(), None);
    for (index, is_revoked) in [(0, false), (1, false), (10, true), (199, true), (200, false), (201, false)] {
        let key = shard.read_revoked_key(DeviceAddress { account_id, device_index: DeviceIndex(index) }).unwrap();
        assert_eq!(key, is_revoked.then(|| derive_device_key(index).verifying_key().to_bytes()), "index {index}");
    }
}

#[test]
fn salvage_takes_a_lost_page_from_another_copy_or_removes_the_account() {
    for has_other_copy in [true, false] {
        let mut fixture = Fixture::new();
        fixture.grow_list(130, FEATURE_VERSION);
        fixture.shard.write_checkpoint();
        fixture.shard.unpack_accounts();
        let key = Table::DeviceListPage.build_key(&[&fixture.account.id().0, &64_u32.to_be_bytes()]);
        let page = fixture.shard.shard.state.get(&key).unwrap().unwrap();
        let lost_key = key.clone();
        fixture.commit_changes(Box::new(move |_, writer| {
            writer.delete(&lost_key);
            Ok(())
        }));
        if has_other_copy {
            fixture.commit_changes(Box::new(move |state, writer| Shard::merge_stored_pair(&key, page, state, writer)));
        }
        fixture.commit_changes(Box::new(|state, writer| crate::repair_state(HashRange::FULL, state, writer)));
        fixture.shard.restart();
        let expected = if has_other_copy { Ok(fixture.entries.clone()) } else { Err(ErrorCode::UnknownAccount) };
        assert_eq!(fixture.get_entries(0).map(|list| list.entries), expected);
    }
}

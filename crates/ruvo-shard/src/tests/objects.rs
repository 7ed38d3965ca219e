//! Upload quotas, and the revisions of a backup.

use ruvo_protocol::limits::MAX_RECENT_UPLOAD_COUNT;
use ruvo_protocol::wire::{Backup, DeleteAccount, ErrorCode, GetBackup, ObjectKind, PutBackup};
use ruvo_protocol::{ChunkName, ObjectId};

use super::requests::get_error_code;
use super::*;
use crate::format::object_request::Kind;
use crate::format::{AdvanceClock, ChargeUpload, FindUnusedChunks, ObjectRequest, StoreBackup};
use crate::{decode_backup_chunks, encode_backup_chunks};

const MIB: u64 = 1 << 20;
const HOUR_MS: u64 = 3_600_000;
const DAILY_QUOTA: u64 = 24 * MIB;
const BACKUP_QUOTA: u64 = 5 * MIB;

struct Fixture {
    shard: TestShard,
    account: TestAccount,
}

impl Fixture {
    fn new() -> Self {
        let account = TestAccount::new(1);
        let mut fixture = Self { shard: TestShard::new(HashRange::FULL, &[&account]), account };
        fixture.set_clock(1);
        fixture
    }

    fn set_clock(&mut self, hour: u64) {
        let reading = AdvanceClock { clock_ms: hour * HOUR_MS, retention_ms: RETENTION_MS, ..Default::default() };
        self.shard.apply(command::Kind::AdvanceClock(reading));
    }

    /// Restarts first, so that the request reads stored records.
    fn send_request(&mut self, kind: Kind) -> Option<response::Kind> {
        self.shard.write_checkpoint();
        self.shard.restart();
        self.shard.request(self.account.build_origin(), shard_request::Kind::Object(ObjectRequest { kind: Some(kind) }))
    }

    fn charge_upload(&mut self, kind: ObjectKind, id: u8, size_bytes: u64) -> Option<ErrorCode> {
        let (kind, object_id) = (kind.into(), ObjectId([id; 16]).to_bytes());
        let charge = ChargeUpload { kind, object_id, size_bytes, max_bytes_per_day: DAILY_QUOTA };
        get_error_code(self.send_request(Kind::ChargeUpload(charge)))
    }

    fn put_backup(&mut self, put: PutBackup) -> Option<ErrorCode> {
        get_error_code(self.send_request(Kind::StoreBackup(StoreBackup { put: Some(put), max_bytes: BACKUP_QUOTA })))
    }

    /// Returns the object and the index of each unused one among `chunks`.
    fn find_unused(&mut self, chunks: &[(u8, u8)]) -> Vec<(u8, u8)> {
        let (kind, owner_id) = (ObjectKind::Backup, self.account.id());
        let chunks =
            chunks.iter().map(|&(id, index)| ChunkName { kind, owner_id, object_id: ObjectId([id; 16]), index });
        let query = FindUnusedChunks { chunks: encode_backup_chunks(&Vec::from_iter(chunks)).into() };
        let Some(response::Kind::Record(unused)) = self.send_request(Kind::FindUnused(query)) else { panic!() };
        decode_backup_chunks(&unused).map(|chunk| (chunk.object_id.0[0], chunk.index)).collect()
    }
}

fn build_put(previous_revision_id: u64, revision_id: u64, ids: &[u8]) -> PutBackup {
    let backup =
        Backup { revision_id, manifest: "m".into(), object_ids: ids.iter().flat_map(|&id| [id; 16]).collect() };
    PutBackup { backup: Some(backup), previous_revision_id, device_list_version: 1 }
}

#[test]
fn upload_is_charged_once_per_kind_and_the_quota_refills() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        assert_eq!(fixture.charge_upload(ObjectKind::Attachment, 1, DAILY_QUOTA), None);
    }
    assert_eq!(fixture.charge_upload(ObjectKind::Attachment, 1, 1), Some(ErrorCode::QuotaExceeded));
    assert_eq!(fixture.charge_upload(ObjectKind::Backup, 2, DAILY_QUOTA), None);
    fixture.set_clock(3);
    assert_eq!(fixture.charge_upload(ObjectKind::Attachment, 3, 2 * MIB + 1), Some(ErrorCode::QuotaExceeded));
    assert_eq!(fixture.charge_upload(ObjectKind::Attachment, 3, 2 * MIB), None);
    fixture.set_clock(1_000);
    assert_eq!(fixture.charge_upload(ObjectKind::Attachment, 4, DAILY_QUOTA + 1), Some(ErrorCode::QuotaExceeded));
}

#[test]
fn backup_needs_the_current_revision_and_device_list_and_known_objects_within_the_quota() {
    let mut fixture = Fixture::new();
    for (id, size_bytes) in [(1, 3 * MIB), (2, 2 * MIB), (3, 1)] {
        fixture.charge_upload(ObjectKind::Backup, id, size_bytes);
    }
    fixture.charge_upload(ObjectKind::Attachment, 4, 1);
    for _ in 0..2 {
        assert_eq!(fixture.put_backup(build_put(0, 7, &[1])), None);
    }
    let outdated_put = PutBackup { device_list_version: 0, ..build_put(7, 8, &[1]) };
    for put in [build_put(0, 8, &[1]), build_put(7, 8, &[1, 1]), build_put(7, 8, &[4]), outdated_put] {
        assert_eq!(fixture.put_backup(put), Some(ErrorCode::BackupConflict));
    }
    assert_eq!(fixture.put_backup(build_put(7, 8, &[1, 2, 3])), Some(ErrorCode::QuotaExceeded));
    assert_eq!(fixture.put_backup(build_put(7, 8, &[1, 2])), None);
    let expected_response = build_put(7, 8, &[1, 2]).backup.map(response::Kind::Backup);
    assert_eq!(fixture.send_request(Kind::GetBackup(GetBackup {})), expected_response);

    assert_eq!(fixture.put_backup(PutBackup { previous_revision_id: 8, ..PutBackup::default() }), None);
    assert_eq!(get_error_code(fixture.send_request(Kind::GetBackup(GetBackup {}))), Some(ErrorCode::NotFound));
}

#[test]
fn chunk_is_unused_exactly_if_no_revision_can_list_it() {
    let mut fixture = Fixture::new();
    let chunks = [(1, 0), (1, 1), (1, 2), (2, 0), (3, 0)];
    for id in 1..=3 {
        fixture.charge_upload(ObjectKind::Backup, id, MIB + 1);
    }
    fixture.put_backup(build_put(0, 7, &[1, 2]));
    assert_eq!(fixture.find_unused(&chunks), [(1, 2)]);
    fixture.put_backup(build_put(7, 8, &[1]));
    assert_eq!(fixture.find_unused(&chunks), [(1, 2), (2, 0)]);
    assert_eq!(fixture.put_backup(build_put(8, 9, &[1, 2])), Some(ErrorCode::BackupConflict));
    fixture.set_clock(25);
    assert_eq!(fixture.find_unused(&chunks), [(1, 2), (2, 0), (3, 0)]);
    assert_eq!(fixture.put_backup(build_put(8, 9, &[1, 3])), Some(ErrorCode::BackupConflict));

    for id in 10..=10 + MAX_RECENT_UPLOAD_COUNT as u8 {
        fixture.charge_upload(ObjectKind::Backup, id, 1);
    }
    assert_eq!(fixture.find_unused(&[(1, 0), (10, 0), (11, 0)]), [(10, 0)]);
    fixture.shard.request(fixture.account.build_origin(), shard_request::Kind::DeleteAccount(DeleteAccount {}));
    assert_eq!(fixture.find_unused(&[(1, 0), (11, 0)]), [(1, 0), (11, 0)]);
}

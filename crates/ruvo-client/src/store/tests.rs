use std::fs;
use std::path::Path;
use std::time::Duration;

use super::*;

/// Returns an empty store, and the directory that must outlive it.
pub fn create_store() -> (Store, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    (Store::create_or_open(directory.path(), Duration::ZERO).unwrap(), directory)
}

pub fn copy_files(source_directory: &Path, target_directory: &Path) {
    for entry in fs::read_dir(source_directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target_directory.join(entry.file_name())).unwrap();
    }
}

fn append_content(store: &Store, content: &[u8]) -> Location {
    store.contents.borrow_mut().append(&[content]).unwrap()
}

/// Opens a copy of the files as they are now, like the next process after a kill.
fn open_copy(directory: &Path) -> (Store, tempfile::TempDir) {
    let copy = tempfile::tempdir().unwrap();
    copy_files(directory, copy.path());
    (Store::open(copy.path(), Duration::ZERO).unwrap(), copy)
}

fn read_content_file(directory: &tempfile::TempDir) -> Vec<u8> {
    fs::read(directory.path().join(CONTENT_FILE_NAME)).unwrap()
}

#[test]
fn open_refuses_a_locked_store_and_a_newer_format() {
    let (store, directory) = create_store();
    assert!(matches!(Store::open(directory.path(), Duration::ZERO), Err(Error::StoreLocked { .. })));
    store.connection.pragma_update(None, "user_version", FORMAT_VERSION + 1).unwrap();
    drop(store);
    assert!(matches!(Store::open(directory.path(), Duration::ZERO), Err(Error::UnsupportedStoreVersion { .. })));
}

#[test]
fn cancellation_ends_the_wait_for_the_lock() {
    let (_store, directory) = create_store();
    let (deadline, guard) = crate::Deadline::start_cancellable(Duration::from_secs(60));
    let started_at = std::time::Instant::now();
    std::thread::scope(|scope| {
        let call = scope.spawn(|| crate::Client::open(directory.path(), deadline).err());
        drop(guard);
        assert!(call.join().unwrap().is_some());
    });
    assert!(started_at.elapsed() < Duration::from_secs(60));
}

#[test]
fn either_kind_of_lock_excludes_both_until_it_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = |is_suspendable| {
        Store::create_or_open(StoreOptions::new(&directory).with_suspendable(is_suspendable), Duration::ZERO)
    };
    for is_suspendable in [true, true, false, true] {
        let _store = open_store(is_suspendable).unwrap();
        for result in [false, true].map(open_store) {
            assert!(matches!(result, Err(Error::StoreLocked { .. })));
        }
    }
}

#[test]
fn open_refuses_a_missing_payload_file_and_extends_a_truncated_one() {
    let (store, directory) = create_store();
    store.run_transaction(|| Ok(append_content(&store, b"text"))).unwrap();
    drop(store);
    let path = directory.path().join(CONTENT_FILE_NAME);
    fs::remove_file(&path).unwrap();
    let error = Store::open(directory.path(), Duration::ZERO).err().unwrap();
    assert!(error.to_string().contains(CONTENT_FILE_NAME) && !path.exists(), "{error}");

    fs::write(&path, b"te").unwrap();
    Store::open(directory.path(), Duration::ZERO).unwrap();
    assert_eq!(fs::read(path).unwrap(), b"te\0\0");
}

#[test]
fn items_are_readable_before_during_and_after_their_write() {
    let (store, directory) = create_store();
    let build_item = |index: usize| vec![index as u8; 1 + index * 37 % 9_000];
    let mut locations = Vec::new();
    store.begin(Durability::Deferred).unwrap();
    for index in 0..3_000 {
        locations.push(append_content(&store, &build_item(index)));
        for earlier_index in [0, 40, 100, 1_000].map(|distance| index.saturating_sub(distance)) {
            assert_eq!(store.contents.borrow().read(locations[earlier_index]).unwrap(), build_item(earlier_index));
        }
    }
    store.commit().unwrap();
    let (copy, _copy_directory) = open_copy(directory.path());
    for (index, location) in locations.into_iter().enumerate() {
        assert_eq!(copy.contents.borrow().read(location).unwrap(), build_item(index));
    }
}

#[test]
fn uncommitted_items_leave_the_file_after_a_kill_or_a_rollback() {
    let (store, directory) = create_store();
    store.run_transaction(|| Ok(append_content(&store, b"kept"))).unwrap();
    store.begin(Durability::Deferred).unwrap();
    append_content(&store, b" and uncommitted");
    store.contents.borrow_mut().sync().unwrap();
    assert_eq!(read_content_file(&directory), b"kept and uncommitted");
    assert_eq!(read_content_file(&open_copy(directory.path()).1), b"kept");

    store.roll_back().unwrap();
    store.run_transaction(|| Ok(append_content(&store, b" next"))).unwrap();
    assert!(store.complete_erasures().unwrap());
    assert_eq!(read_content_file(&directory), b"kept next");
}

#[test]
fn erasure_is_undone_by_a_rollback_and_completed_after_a_kill() {
    let (store, directory) = create_store();
    let append_items = || Ok([b"one", b"two", b"six"].map(|item| append_content(&store, item)));
    let locations = store.run_transaction(append_items).unwrap();
    store.begin(Durability::Immediate).unwrap();
    store.erase_content(locations[0]).unwrap();
    store.roll_back().unwrap();
    store.run_transaction(|| store.erase_content(locations[1])).unwrap();
    assert_eq!(read_content_file(&open_copy(directory.path()).1), b"one\0\0\0six");
}

#[test]
fn erasure_stays_incomplete_while_another_connection_reads_the_log() {
    let (store, directory) = create_store();
    store.connection.busy_timeout(Duration::ZERO).unwrap();
    store.run_transaction(|| store.save_state("name", &1)).unwrap();
    let reader = Connection::open(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    reader.execute_batch("BEGIN; SELECT count(*) FROM state").unwrap();
    assert!(!store.complete_erasures().unwrap());
    drop(reader);
    assert!(store.complete_erasures().unwrap());
}

#[test]
fn log_stays_bounded_under_continuous_commits() {
    let (store, directory) = create_store();
    for index in 0..200_u8 {
        store.begin(Durability::Deferred).unwrap();
        store.execute("REPLACE INTO state VALUES ('name', ?)", [vec![index; 1 << 20]]).unwrap();
        store.commit().unwrap();
    }
    let log_bytes = fs::metadata(directory.path().join("device.sqlite-wal")).unwrap().len();
    assert!(log_bytes < 64 << 20, "the log has {log_bytes} bytes");
}

#[test]
fn encrypted_store_opens_only_with_its_key() {
    [false, true].into_iter().for_each(check_store_keys);
}

fn check_store_keys(is_suspendable: bool) {
    let (directory, key) = (tempfile::tempdir().unwrap(), StoreKey::generate());
    let options = StoreOptions::new(&directory).with_key(key.clone());
    let open_store = |key| Store::open(options.clone().with_key(key).with_suspendable(!is_suspendable), Duration::ZERO);
    let store = Store::create_or_open(options.clone().with_suspendable(is_suspendable), Duration::ZERO).unwrap();
    let location = store.run_transaction(|| Ok(append_content(&store, b"text"))).unwrap();
    // The commit stays in the log, as after a kill.
    store.connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
    drop(store);
    assert!(matches!(open_store(None), Err(Error::MissingStoreKey { .. })));
    for _state in ["with a log", "after a checkpoint"] {
        let error = open_store(Some(StoreKey::generate())).err().unwrap();
        assert!(matches!(error, Error::WrongStoreKey { .. }), "{error:?}");
        open_store(Some(key.clone())).unwrap();
    }
    let store = open_store(Some(key.clone())).unwrap();
    assert_eq!(store.contents.borrow().read(location).unwrap(), "text");

    let mut bytes = read_content_file(&directory);
    bytes[13] ^= 1;
    fs::write(directory.path().join(CONTENT_FILE_NAME), bytes).unwrap();
    assert!(matches!(store.contents.borrow().read(location), Err(Error::CorruptStore { .. })));

    let plain_directory = create_store().1;
    let result = Store::open(StoreOptions::new(&plain_directory).with_key(key), Duration::ZERO);
    assert!(matches!(result, Err(Error::StoreNotEncrypted { .. })));
}

#[test]
fn damaged_first_page_is_not_reported_as_a_wrong_key() {
    let key = StoreKey::generate();
    for (key, is_suspendable) in [(None, false), (Some(key.clone()), false), (Some(key), true)] {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions::new(&directory).with_key(key).with_suspendable(is_suspendable);
        drop(Store::create_or_open(&options, Duration::ZERO).unwrap());
        let path = directory.path().join(DATABASE_FILE_NAME);
        let bytes = fs::read(&path).unwrap();
        // The first 16 bytes are the salt, for which SQLCipher also takes random ones after a failed read.
        for offset in [0, 15, 16, 21, 40, 2_000, 4_095] {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[offset] ^= 1;
            fs::write(&path, damaged_bytes).unwrap();
            let get_code = |options| Store::open(options, Duration::ZERO).err().map(|error| error.code());
            assert_ne!(get_code(options.clone()), Some("wrong_store_key"), "offset {offset} with {options:?}");
            if options.key.is_some() {
                assert_eq!(get_code(options.clone().with_key(StoreKey::generate())), Some("wrong_store_key"));
            }
        }
    }
}

#[test]
fn key_parses_as_an_editor_saves_it() {
    let digits = "0aF1".repeat(16);
    assert_eq!(format!("\u{feff}{digits}\r\n\r\n").parse::<StoreKey>().unwrap().to_bytes()[..2], [0x0a, 0xf1]);
    for text in ["", "password", &digits[2..], &digits.replace('F', "g")] {
        assert!(matches!(text.parse::<StoreKey>(), Err(Error::InvalidStoreKey)), "{text}");
    }
}

#[test]
fn commits_and_checkpoints_flush_the_disk_cache() {
    let (store, _directory) = create_store();
    let checkpoint_connection = open::open_database(&store.options, open::Access::ReadWrite);
    for connection in [store.connection(), &checkpoint_connection.unwrap()] {
        let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, u8>(0)).unwrap();
        assert_eq!(["synchronous", "fullfsync"].map(read_pragma), [2, 1]);
    }
}

#[test]
fn backup_of_a_closed_store_overwrites_the_log_of_a_killed_process() {
    let (store, directory) = create_store();
    store.run_transaction(|| store.save_state("name", &"backup")).unwrap();
    drop(store);
    let [backup, killed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    copy_files(directory.path(), backup.path());
    let store = Store::open(directory.path(), Duration::ZERO).unwrap();
    store.run_transaction(|| store.save_state("name", &"after the backup")).unwrap();
    copy_files(directory.path(), killed.path());

    copy_files(backup.path(), killed.path());
    let restored = Store::open(killed.path(), Duration::ZERO).unwrap();
    assert_eq!(restored.load_required_state::<String>("name").unwrap(), "backup");
}

/// Returns a closed store with a state value of many pages. If `is_migrated`, version 0.1.0 has created it.
fn create_store_with_long_value(is_migrated: bool) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    if is_migrated {
        copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-5/plain"), directory.path());
    }
    let store = Store::create_or_open(directory.path(), Duration::ZERO).unwrap();
    store.run_transaction(|| store.save_state("value", &"x".repeat(50_000))).unwrap();
    directory
}

#[test]
fn flipped_bit_in_any_page_of_a_plain_database_fails_its_read() {
    for is_migrated in [false, true] {
        let directory = create_store_with_long_value(is_migrated);
        let path = directory.path().join(DATABASE_FILE_NAME);
        let bytes = fs::read(&path).unwrap();
        let check_store = || {
            let store = Store::open(directory.path(), Duration::ZERO)?;
            store.load_required_state::<String>("value")?;
            store.query_value::<String>("PRAGMA integrity_check", ())
        };
        assert_eq!(check_store().unwrap(), "ok");
        for (page_index, page) in bytes.chunks(4_096).enumerate().filter(|(_, page)| page[0] != 0 || page[2_000] != 0) {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[page_index * 4_096 + 2_000] = page[2_000] ^ 1;
            fs::write(&path, damaged_bytes).unwrap();
            let is_detected = check_store().map_or_else(|error| error.is_corruption(), |report| report != "ok");
            assert!(is_detected, "page {page_index}, is_migrated {is_migrated}");
        }
    }
}

#[test]
fn staged_migration_serves_queries_and_is_committed_before_the_first_change() {
    let (store, directory) = create_store();
    drop(store);
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-7/plain"), directory.path());
    let options = StoreOptions::new(&directory);
    let connection = open::open_database(&options, open::Access::ReadWrite).unwrap();
    let store = Store::open_payload_files(options.clone(), connection, None).unwrap();
    let has_earlier_format = || Store::open_snapshot(options.clone()).unwrap().has_earlier_format().unwrap();
    store.stage_migration(7).unwrap();
    for _ in 0..2 {
        store.begin_query().unwrap();
        assert_eq!(store.query_value::<u32>("SELECT count(*) FROM key_cutoffs", ()).unwrap(), 0);
        store.roll_back().unwrap();
        assert!(has_earlier_format() && !store.has_earlier_format().unwrap());
        // SQLite does that after some errors.
        store.connection.execute_batch("ROLLBACK").unwrap();
    }
    store.begin_query().and_then(|()| store.roll_back()).unwrap();
    store.run_transaction(|| store.save_state("name", &1)).unwrap();
    assert!(!has_earlier_format());
    assert_eq!(Store::open_snapshot(options).unwrap().load_state("name").unwrap(), Some(1));
}

#[test]
fn other_program_may_checkpoint_the_log_of_a_killed_process() {
    let (directory, copy) = (create_store_with_long_value(false), tempfile::tempdir().unwrap());
    let store = Store::open(directory.path(), Duration::ZERO).unwrap();
    store.run_transaction(|| store.save_state("value", &"y".repeat(50_000))).unwrap();
    copy_files(directory.path(), copy.path());
    let connection = Connection::open(copy.path().join(DATABASE_FILE_NAME)).unwrap();
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(connection);
    let store = Store::open(copy.path(), Duration::ZERO).unwrap();
    assert_eq!(store.load_required_state::<String>("value").unwrap(), "y".repeat(50_000));
}

#[test]
fn open_adds_the_checksums_that_an_interrupted_migration_left_out() {
    let (store, _source_directory) = create_store();
    let directory = tempfile::tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/store-8/plain"), directory.path());
    let path = directory.path().join(DATABASE_FILE_NAME);
    fs::write(&path, []).unwrap();
    store.connection.execute("ATTACH ? AS copy KEY ''", [path.to_str()]).unwrap();
    let sql = format!("SELECT sqlcipher_export('copy'); PRAGMA copy.user_version = {FORMAT_VERSION}; DETACH copy");
    store.connection.execute_batch(&sql).unwrap();
    let read_reserved_bytes = || fs::read(&path).unwrap()[20];
    assert_eq!(read_reserved_bytes(), 0);
    drop(Store::open(directory.path(), Duration::ZERO).unwrap());
    assert_eq!(read_reserved_bytes(), 4);
}

#[test]
fn failed_read_of_the_database_is_no_damage() {
    let error = rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT), None);
    assert_eq!(Error::from(error).code(), "io_failure");
}

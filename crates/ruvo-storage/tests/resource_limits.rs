//! The memory and the file descriptors that a disk needs.
#![cfg(test)]

mod claim;

use std::fs;
use std::path::Path;

use ruvo_storage::{Storage, StorageOptions};

use crate::claim::CLAIM;

fn open_storage(root: &Path, options: &StorageOptions) -> Storage {
    let storage = Storage::open(&root.join("data"), &root.join("run"), options, CLAIM).unwrap();
    storage.activate().unwrap();
    storage
}

fn count_open_files(root: &Path) -> usize {
    let targets = fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    targets.filter(|target| target.starts_with(root)).count()
}

#[test]
fn retained_wal_segments_hold_no_descriptors() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let options =
        StorageOptions { min_segment_bytes: 4096, max_segment_bytes: 4096, wal_reserve_bytes: 0, ..Default::default() };
    let storage = open_storage(directory.path(), &options);
    let positions = Vec::from_iter((0..100_u8).map(|index| storage.wal.append(&[[index; 3_000]]).unwrap()));
    let check_storage = |storage: Storage| {
        for (index, &position) in (0..).zip(&positions) {
            assert_eq!(storage.wal.read(position, 2_999, 1).unwrap().unwrap(), [index][..]);
        }
        let file_count = count_open_files(directory.path());
        assert!(file_count < 20, "{file_count} files are open");
    };
    check_storage(storage);
    check_storage(open_storage(directory.path(), &options));
}

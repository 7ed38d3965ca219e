//! Tells a store from a copy of it. The relay normally does that, but not after it has lost data itself.

use std::fs::Metadata;

use sha2::{Digest, Sha256};

use super::{DATABASE_FILE_NAME, Store, lock};
use crate::{Error, Result};

impl Store {
    /// Returns a value that stays while the store's files are used or moved, and changes when they are copied or
    /// restored. A snapshot of the whole file system keeps it.
    pub(crate) fn read_file_identity(&self) -> Result<u64> {
        let read_status = |name| {
            let path = self.options.directory.join(name);
            path.metadata().map(|metadata| describe_file(&metadata)).map_err(Error::build_io(&path))
        };
        // Nothing writes to the lock file, so its status changes only when a restore overwrites it.
        let ([database_id, ..], lock_status) = (read_status(DATABASE_FILE_NAME)?, read_status(lock::FILE_NAME)?);
        let hash = Sha256::new().chain_update(database_id.to_be_bytes());
        let hash = hash.chain_update(lock_status.map(u64::to_be_bytes).as_flattened()).finalize();
        Ok(u64::from_be_bytes(std::array::from_fn(|index| hash[index])))
    }
}

/// Returns the file's number, and the time of its last change.
#[cfg(unix)]
fn describe_file(metadata: &Metadata) -> [u64; 3] {
    use std::os::unix::fs::MetadataExt;
    [metadata.ino(), metadata.ctime().cast_unsigned(), metadata.ctime_nsec().cast_unsigned()]
}

#[cfg(windows)]
fn describe_file(metadata: &Metadata) -> [u64; 3] {
    use std::os::windows::fs::MetadataExt;
    [metadata.creation_time(), metadata.last_write_time(), 0]
}

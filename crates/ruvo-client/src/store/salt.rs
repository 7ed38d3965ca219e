//! The salt of an encrypted database with a plaintext header. SQLCipher otherwise keeps it where the header would be.

use std::io::{self, Write};
use std::path::Path;

use super::files::open_private_file;
use super::{DATABASE_FILE_NAME, StoreOptions};
use crate::{Error, Result};

const FILE_NAME: &str = "salt";

/// Decides whether an empty database gets a plaintext header. One with pages keeps its kind.
pub(super) fn prepare_salt(options: &StoreOptions) -> Result<()> {
    let [database_path, path] = [DATABASE_FILE_NAME, FILE_NAME].map(|name| options.directory.join(name));
    if database_path.metadata().map_err(Error::build_io(&database_path))?.len() > 0 {
        return Ok(());
    }
    // An interrupted creation may have left one.
    if path.exists() {
        std::fs::remove_file(&path).map_err(Error::build_io(&path))?;
    }
    if options.is_suspendable && options.key.is_some() {
        // SQLite syncs the directory before it writes the database's first page.
        let mut file = open_private_file(&path)?;
        file.write_all(&rand::random::<[u8; 16]>()).and_then(|()| file.sync_all()).map_err(Error::build_io(&path))?;
    }
    Ok(())
}

/// Returns `None` if the database is not encrypted, or has an encrypted header.
pub fn read_salt(directory: &Path) -> Result<Option<Vec<u8>>> {
    let path = directory.join(FILE_NAME);
    match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(Error::build_io(&path)),
    }
}

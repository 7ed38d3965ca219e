//! The store's use of the file system. `browser.rs` has the same for OPFS.

use std::fs::DirBuilder;
pub use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use super::salt::prepare_salt;
pub use super::salt::read_salt;
use super::{CONTENT_FILE_NAME, DATABASE_FILE_NAME, HEADER_FILE_NAME, StoreOptions};
use crate::{Error, Result};

/// Whether SQLite can keep the index of the write-ahead log where other connections see it.
pub const HAS_SHARED_MEMORY: bool = true;

/// Returns the absolute path. A store uses its path again later, when the working directory may differ.
pub fn resolve_directory(directory: &Path) -> Result<PathBuf> {
    // Joining makes an empty path the working directory.
    std::path::absolute(Path::new(".").join(directory)).map_err(Error::build_io(directory))
}

pub fn get_database_path(options: &StoreOptions) -> PathBuf {
    // A relative path could otherwise pass for a URI.
    Path::new(".").join(&options.directory).join(DATABASE_FILE_NAME)
}

pub fn has_database(options: &StoreOptions) -> bool {
    get_database_path(options).exists()
}

pub fn create_directory(directory: &Path) -> Result<()> {
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(directory).map_err(Error::build_io(directory))
}

/// Creates the files of a store whose database is missing or empty.
pub fn create_missing_files(options: &StoreOptions) -> Result<()> {
    // SQLite gives the log the database's permissions, and syncs the directory when it creates the log.
    let database_path = options.directory.join(DATABASE_FILE_NAME);
    create_private_file(&database_path)?;
    // A file that an existing store lacks may only be misplaced. An empty replacement would discard its history.
    if database_path.metadata().map_err(Error::build_io(&database_path))?.len() == 0 {
        for name in [HEADER_FILE_NAME, CONTENT_FILE_NAME] {
            create_private_file(&options.directory.join(name))?;
        }
    }
    prepare_salt(options)
}

pub fn open_file(path: &Path, is_writable: bool) -> io::Result<File> {
    File::options().read(true).write(is_writable).open(path)
}

pub fn read_length(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len())
}

/// Does not open a file that exists, because closing it would release the locks of this process's connections to it.
pub fn create_private_file(path: &Path) -> Result<()> {
    if path.exists() { Ok(()) } else { open_private_file(path).map(drop) }
}

pub fn open_private_file(path: &Path) -> Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.create(true).append(true).open(path).map_err(Error::build_io(path))
}

//! File operations whose errors name the path.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use serde::Serialize;

use crate::error::{IoContext, Result};

/// Creates a TOML file that only its owner can read. Fails if it exists.
pub(crate) fn create_toml_file(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(ruvo_relay::write_private_file(path, &format_toml(value))?)
}

/// Replaces a TOML file atomically. Hard links keep the old contents.
pub(crate) fn replace_toml_file(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &format_toml(value))
}

/// Replaces a file atomically and durably, with one that only its owner can read.
pub(crate) fn replace_file(path: &Path, text: &str) -> Result<()> {
    let new_path = path.with_extension(format!("{:08x}.new", rand::random::<u32>()));
    ruvo_relay::write_private_file(&new_path, text)?;
    fs::rename(&new_path, path).context("replace", path)?;
    sync_directory(&path.with_file_name("."))
}

/// Makes the names in the directory `path` durable.
pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    fs::File::open(path).and_then(|file| file.sync_all()).context("sync", path)
}

pub(crate) fn format_toml(value: &impl Serialize) -> String {
    toml::to_string(value).expect("every configuration type has a TOML representation")
}

/// Creates `path` and its ancestors, accessible only to their owner.
pub(crate) fn create_directory(path: &Path) -> Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path).context("create", path)
}

/// Removes `path` and its contents, if it exists.
pub(crate) fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.context("remove", path),
    }
}

/// Waits for an exclusive lock on the directory `path`, which lasts until the result is dropped.
pub(crate) fn lock_directory(path: &Path) -> Result<fs::File> {
    fs::File::open(path).and_then(|file| file.lock().map(|()| file)).context("lock", path)
}

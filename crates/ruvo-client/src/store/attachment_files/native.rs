//! Attachment files in the store's directory.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::runtime::run_blocking;

pub async fn read_range(path: PathBuf, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = Vec::with_capacity(length);
    let read = move || {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(offset))?;
        file.take(length as u64).read_to_end(&mut bytes)?;
        io::Result::Ok(bytes)
    };
    match run_blocking(read).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(|bytes| Some(bytes).filter(|bytes| bytes.len() == length)),
    }
}

pub async fn write_range(path: PathBuf, offset: u64, bytes: Bytes) -> io::Result<()> {
    run_blocking(move || {
        let mut options = File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        let mut file = options.create(true).truncate(false).write(true).open(path)?;
        file.seek(SeekFrom::Start(offset))?;
        file.write_all(&bytes)
    })
    .await
}

pub async fn sync_file(path: PathBuf) -> io::Result<()> {
    run_blocking(move || {
        File::options().write(true).open(&path)?.sync_data()?;
        // Windows cannot open a directory, and has its entries in a journal.
        path.parent().filter(|_| cfg!(unix)).map_or(Ok(()), |directory| File::open(directory)?.sync_all())
    })
    .await
}

/// Removes the files whose names start with `prefix`, apart from `retained_names`.
pub fn retain_files(directory: &Path, prefix: &str, retained_names: BTreeSet<String>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.starts_with(prefix) && !retained_names.contains(name)) {
            fs::remove_file(directory.join(name))?;
        }
    }
    Ok(())
}

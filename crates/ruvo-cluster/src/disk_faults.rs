//! Replaces or damages the data directory of a local node. The sync counter stays, as when only the disk fails.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::error::{IoContext, Result};
use crate::files::remove_directory;
use crate::local_node::LocalNode;

/// Smaller files are metadata, whose damage is trivial to detect.
const MIN_DAMAGED_FILE_BYTES: usize = 4 << 10;
/// A bit is flipped within this prefix of a file.
const DAMAGED_PREFIX_BYTES: u64 = 1 << 20;

impl LocalNode {
    /// Kills the node and deletes its data directory.
    pub fn wipe_disk(&self) -> Result<()> {
        self.kill()?;
        remove_directory(self.data_directory())
    }

    /// Copies the data directory for [`LocalNode::restore_disk_copy`]. A running node is paused meanwhile.
    pub fn save_disk_copy(&self) -> Result<()> {
        remove_directory(&self.disk_copy_path())?;
        self.pause()?;
        let result = copy_directory(self.data_directory(), &self.disk_copy_path());
        self.resume()?;
        result.context("copy", self.data_directory())
    }

    /// Kills the node and replaces its data directory with the last [`LocalNode::save_disk_copy`].
    pub fn restore_disk_copy(&self) -> Result<()> {
        let copy_path = self.disk_copy_path();
        fs::metadata(&copy_path).context("restore", &copy_path)?;
        self.wipe_disk()?;
        copy_directory(&copy_path, self.data_directory()).context("restore", &copy_path)
    }

    /// Kills the node and flips one bit in the written part of each of its WAL and store files.
    pub fn corrupt_disk(&self) -> Result<()> {
        self.kill()?;
        flip_bits(self.data_directory()).context("damage", self.data_directory())
    }

    fn disk_copy_path(&self) -> PathBuf {
        self.directory.join("data-copy")
    }
}

fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target_path = target.join(entry.file_name());
        let result = if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target_path)
        } else {
            fs::copy(entry.path(), target_path).map(drop)
        };
        // A thread completes its current system call, such as a removal, before it pauses.
        result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    Ok(())
}

fn flip_bits(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| flip_bits(&entry?.path()));
    }
    let file = File::options().read(true).write(true).open(path)?;
    let mut prefix = Vec::new();
    (&file).take(DAMAGED_PREFIX_BYTES).read_to_end(&mut prefix)?;
    match prefix.iter().rposition(|&byte| byte != 0).map(|last_offset| last_offset / 2) {
        Some(offset) if prefix.len() >= MIN_DAMAGED_FILE_BYTES => {
            file.write_all_at(&[prefix[offset] ^ 1], offset as u64)
        }
        _ => Ok(()),
    }
}

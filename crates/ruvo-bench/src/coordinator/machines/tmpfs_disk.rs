//! A file system for one node's data, whose free space can be removed at once.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::statvfs;
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};
use walkdir::WalkDir;

/// A tmpfs in the run's mount namespace. It is unmounted on drop.
pub struct TmpfsDisk {
    path: PathBuf,
    initial_block_count: u64,
}

impl TmpfsDisk {
    /// Mounts a tmpfs at the directory `path`, and moves the directory's contents into it.
    pub fn mount(path: &Path) -> anyhow::Result<Self> {
        let original_path = path.with_extension("original");
        fs::rename(path, &original_path).and_then(|()| fs::create_dir(path))?;
        mount("tmpfs", path, "tmpfs", MountFlags::empty(), c"mode=700")
            .with_context(|| format!("cannot mount a tmpfs at {}", path.display()))?;
        let disk = Self { path: path.to_owned(), initial_block_count: statvfs(path)?.f_blocks };
        for entry in WalkDir::new(&original_path).min_depth(1) {
            let entry = entry?;
            let target_path = path.join(entry.path().strip_prefix(&original_path)?);
            match entry.file_type().is_dir() {
                true => fs::create_dir(target_path)?,
                false => drop(fs::copy(entry.path(), target_path)?),
            }
        }
        fs::remove_dir_all(original_path)?;
        Ok(disk)
    }

    /// The mount point.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Shrinks the file system to the blocks that are in use.
    pub fn remove_free_space(&self) -> std::io::Result<()> {
        let status = statvfs(&self.path)?;
        match self.set_block_count(status.f_blocks - status.f_bfree) {
            Err(Errno::INVAL) if statvfs(&self.path)?.f_bfree != status.f_bfree => self.remove_free_space(),
            result => Ok(result?),
        }
    }

    /// Gives the file system its initial size.
    pub fn restore_free_space(&self) -> std::io::Result<()> {
        Ok(self.set_block_count(self.initial_block_count)?)
    }

    fn set_block_count(&self, block_count: u64) -> Result<(), Errno> {
        // 0 would mean no limit.
        mount_remount(&self.path, MountFlags::empty(), format!("nr_blocks={}", block_count.max(1)))
    }
}

impl Drop for TmpfsDisk {
    fn drop(&mut self) {
        let _ = unmount(&self.path, UnmountFlags::DETACH);
    }
}

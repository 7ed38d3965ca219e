//! A disk in directories of the operating system.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::IFlags;

use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OsDirectory};
use crate::options::StorageOptions;
use crate::owner::DiskClaim;
use crate::storage::{Disk, STORE_NAME, Storage};
use crate::store::{FjallCopy, FjallStore, Store, StoreView};

const LOCK_NAME: &str = "lock";
const BTRFS_MAGIC: u32 = 0x9123_683e;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Returns the size of the store's files in `data_directory`. A file that vanishes meanwhile does not count.
pub fn read_store_size(data_directory: &Path) -> u64 {
    let is_store_entry = |entry: &walkdir::DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() != 1 || name == STORE_NAME || crate::store::is_store_file_name(&name)
    };
    let entries = walkdir::WalkDir::new(data_directory).into_iter().filter_entry(is_store_entry);
    entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// Whether `path` is on tmpfs or, if it does not exist yet, would be.
pub fn is_on_tmpfs(path: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_default();
    let statistics = path.ancestors().find_map(|ancestor| rustix::fs::statfs(ancestor).ok());
    statistics.is_some_and(|statistics| statistics.f_type == TMPFS_MAGIC)
}

struct LocalDisk<'a> {
    data_directory: Arc<OsDirectory>,
    runtime_directory: Arc<OsDirectory>,
    options: &'a StorageOptions,
}

impl Storage {
    /// Opens and locks `data_directory`, creating both directories if necessary.
    ///
    /// `runtime_directory` holds the sync counter. It must belong to this node alone. Unless it is on tmpfs and
    /// survives a restart of the process, each start counts as a reboot. A disk that is behind or corrupt is not an
    /// error: see [`Storage::condition`]. A disk that contradicts `claim` is one, and stays unchanged.
    pub fn open(
        data_directory: &Path,
        runtime_directory: &Path,
        options: &StorageOptions,
        claim: DiskClaim,
    ) -> Result<Self> {
        let lock = lock_directory(data_directory)?;
        let disk = LocalDisk {
            data_directory: Arc::new(OsDirectory {
                path: data_directory.to_owned(),
                uses_direct_io: options.direct_io,
                _lock: Some(lock),
            }),
            runtime_directory: Arc::new(create_directory(runtime_directory)?),
            options,
        };
        if !is_on_tmpfs(runtime_directory) {
            tracing::warn!(?runtime_directory, "runtime_directory is not on tmpfs, so each start counts as a reboot");
        }
        claim.apply(&disk)?;
        disable_copy_on_write(data_directory)?;
        Self::open_disk(&disk, options)
    }
}

impl Disk for LocalDisk<'_> {
    fn data_directory(&self) -> Arc<dyn Directory> {
        self.data_directory.clone()
    }

    fn runtime_directory(&self) -> Arc<dyn Directory> {
        self.runtime_directory.clone()
    }

    fn is_runtime_directory_volatile(&self) -> bool {
        is_on_tmpfs(&self.runtime_directory.path)
    }

    fn open_store(&self, required_commit_count: u64) -> Result<Arc<dyn Store>> {
        let (path, scratch_directory) = (self.data_directory.path.join(STORE_NAME), &self.runtime_directory.path);
        let open = || {
            FjallStore::open(path.clone(), self.options, |journals| {
                FjallCopy::verify_journals(&path, journals, required_commit_count, scratch_directory, self.options)
            })
        };
        let store = match open() {
            // fjall and the standard library report some failed calls like damage, but only damage fails twice.
            Err(StorageError::Corrupt { .. }) => open(),
            result => result,
        }?;
        self.data_directory.sync()?;
        Ok(Arc::new(store))
    }

    fn open_store_copy(&self) -> Result<Option<Arc<dyn StoreView>>> {
        let copy =
            FjallCopy::open(&self.data_directory.path.join(STORE_NAME), &self.runtime_directory.path, self.options)?;
        Ok(copy.map(|copy| copy as Arc<dyn StoreView>))
    }

    fn quarantine_entries(&self, names: &[String]) -> Result<()> {
        let existing_names = self.data_directory.list_names()?;
        let quarantine_name = (1_u64..)
            .map(|index| format!("quarantine-{index}"))
            .find(|name| !existing_names.contains(name))
            .expect("a directory has a finite number of entries");
        let quarantine = create_directory(&self.data_directory.path.join(&quarantine_name))?;
        tracing::warn!(path = ?quarantine.path, "moving the data aside; delete it once the node is ready");
        for name in names {
            self.data_directory.rename_file(name, &format!("{quarantine_name}/{name}"))?;
        }
        quarantine.sync()?;
        self.data_directory.sync()
    }

    fn uses_threads(&self) -> bool {
        true
    }

    fn generate_random_number(&self) -> u64 {
        rand::random()
    }
}

/// Makes btrfs overwrite later files of `directory` in place. Otherwise the WAL needs new space on a full disk.
fn disable_copy_on_write(directory: &Path) -> Result<()> {
    let disable = || -> io::Result<()> {
        let file = fs::File::open(directory)?;
        if rustix::fs::fstatfs(&file)?.f_type as u32 == BTRFS_MAGIC
            && let flags = rustix::fs::ioctl_getflags(&file)?
            && !flags.contains(IFlags::NOCOW)
        {
            rustix::fs::ioctl_setflags(&file, flags.difference(IFlags::COMPRESSED) | IFlags::NOCOW)?;
        }
        Ok(())
    };
    disable().map_err(|error| StorageError::io("disable copy-on-write (chattr +C) for", directory, error))
}

/// Creates `path` and its ancestors durably, accessible only to their owner.
fn create_directory(path: &Path) -> Result<OsDirectory> {
    let create = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let new_paths: Vec<PathBuf> = path.ancestors().take_while(|path| !path.exists()).map(Path::to_owned).collect();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        new_paths.iter().filter_map(|path| path.parent()).try_for_each(|parent| fs::File::open(parent)?.sync_all())
    };
    create().map_err(|error| StorageError::io("create", path, error))?;
    Ok(OsDirectory { path: path.to_owned(), uses_direct_io: false, _lock: None })
}

fn lock_directory(data_directory: &Path) -> Result<fs::File> {
    create_directory(data_directory)?;
    let path = data_directory.join(LOCK_NAME);
    let file = fs::File::options().append(true).create(true).open(&path);
    let file = file.map_err(|error| StorageError::io("create", &path, error))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked { data_directory: data_directory.to_owned() }),
        Err(TryLockError::Error(error)) => Err(StorageError::io("lock", path, error)),
    }
}

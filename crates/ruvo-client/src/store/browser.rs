//! The store's files, lock and background writes in a browser. They replace the modules of the same names.
//!
//! One worker serves one directory, and holds a Web Lock for it. The database is in SQLite's default VFS. The worker opens the
//! payload files beforehand, because OPFS opens files only asynchronously.

use std::cell::OnceCell;

use web_sys::FileSystemSyncAccessHandle;

thread_local! {
    static PAYLOAD_HANDLES: OnceCell<[FileSystemSyncAccessHandle; 2]> = const { OnceCell::new() };
}

/// Sets the files of the worker's store. Only the first call has an effect.
pub fn set_payload_handles(headers: FileSystemSyncAccessHandle, contents: FileSystemSyncAccessHandle) {
    PAYLOAD_HANDLES.with(|handles| drop(handles.set([headers, contents])));
}

impl super::Store {
    /// A constant, because OPFS has no file numbers. Only the relay can then detect a copied profile.
    pub(crate) fn read_file_identity(&self) -> crate::Result<u64> {
        Ok(1)
    }
}

pub(super) mod files {
    use std::io::{self, SeekFrom};
    use std::path::{Path, PathBuf};
    use std::sync::atomic::{AtomicU64, Ordering};

    use rusqlite::{Connection, OpenFlags};
    use wasm_bindgen::{JsCast, JsValue};
    use web_sys::{DomException, FileSystemReadWriteOptions, FileSystemSyncAccessHandle};

    use super::PAYLOAD_HANDLES;
    use crate::Result;
    use crate::store::{CONTENT_FILE_NAME, StoreOptions};

    /// The VFS has no shared memory for the index of the write-ahead log.
    pub const HAS_SHARED_MEMORY: bool = false;

    pub fn resolve_directory(directory: &Path) -> Result<PathBuf> {
        Ok(directory.to_owned())
    }

    /// The VFS has only this worker's store, and limits the length of a name.
    pub fn get_database_path(_options: &StoreOptions) -> PathBuf {
        crate::store::DATABASE_FILE_NAME.into()
    }

    pub fn has_database(options: &StoreOptions) -> bool {
        Connection::open_with_flags(get_database_path(options), OpenFlags::SQLITE_OPEN_READ_WRITE).is_ok()
    }

    pub fn create_directory(_directory: &Path) -> Result<()> {
        Ok(())
    }

    pub fn create_missing_files(options: &StoreOptions) -> Result<()> {
        Ok(Connection::open(get_database_path(options)).map(drop)?)
    }

    /// Only iOS needs a plaintext header, and thus a salt outside the database.
    pub fn read_salt(_directory: &Path) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    pub fn open_file(path: &Path, _is_writable: bool) -> io::Result<File> {
        Ok(File { handle_index: path.ends_with(CONTENT_FILE_NAME).into(), offset: 0.into() })
    }

    pub fn read_length(file: &File) -> io::Result<u64> {
        file.call_handle(FileSystemSyncAccessHandle::get_size).map(|length| length as u64)
    }

    /// The part of `std::fs::File` that a payload file needs.
    pub struct File {
        handle_index: usize,
        offset: AtomicU64,
    }

    impl File {
        pub fn set_len(&self, length: u64) -> io::Result<()> {
            self.call_handle(|handle| handle.truncate_with_f64(length as f64))
        }

        pub fn sync_data(&self) -> io::Result<()> {
            self.call_handle(FileSystemSyncAccessHandle::flush)
        }

        fn call_handle<T>(
            &self,
            call: impl FnOnce(&FileSystemSyncAccessHandle) -> Result<T, JsValue>,
        ) -> io::Result<T> {
            PAYLOAD_HANDLES.with(|handles| {
                call(&handles.get().ok_or(io::ErrorKind::NotFound)?[self.handle_index]).map_err(convert_exception)
            })
        }

        /// Runs a read or a write at the offset, and advances that.
        fn transfer_bytes(
            &self,
            max_byte_count: usize,
            transfer: impl FnOnce(&FileSystemSyncAccessHandle, &FileSystemReadWriteOptions) -> Result<f64, JsValue>,
        ) -> io::Result<usize> {
            let options = FileSystemReadWriteOptions::new();
            options.set_at(self.offset.load(Ordering::Relaxed) as f64);
            let byte_count = self.call_handle(|handle| transfer(handle, &options))?;
            // Chromium returns a failure of the disk as a negative code, cast to an unsigned integer.
            if byte_count > max_byte_count as f64 {
                return Err(io::Error::other(format!("the browser returned the error code {byte_count}")));
            }
            self.offset.fetch_add(byte_count as u64, Ordering::Relaxed);
            Ok(byte_count as usize)
        }
    }

    impl io::Read for &File {
        fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
            self.transfer_bytes(bytes.len(), |handle, options| handle.read_with_u8_array_and_options(bytes, options))
        }
    }

    impl io::Write for &File {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.transfer_bytes(bytes.len(), |handle, options| handle.write_with_u8_array_and_options(bytes, options))
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    impl io::Seek for &File {
        fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
            let SeekFrom::Start(offset) = position else { return Err(io::ErrorKind::Unsupported.into()) };
            self.offset.store(offset, Ordering::Relaxed);
            Ok(offset)
        }
    }

    pub fn convert_exception(exception: JsValue) -> io::Error {
        match exception.dyn_ref::<DomException>().map(|exception| (exception.name(), exception.message())) {
            Some((name, _)) if name == "QuotaExceededError" => {
                io::Error::new(io::ErrorKind::StorageFull, "the browser's storage quota for this site is full")
            }
            Some((name, message)) => io::Error::other(format!("{name}: {message}")),
            None => io::Error::other(format!("{exception:?}")),
        }
    }
}

pub(super) mod background {
    /// Runs its task at once.
    pub struct BackgroundTask<T>(T);

    impl<T> BackgroundTask<T> {
        pub fn start(_thread_name: &str, task: impl FnOnce() -> T) -> crate::Result<Self> {
            Ok(Self(task()))
        }

        pub fn is_finished(&self) -> bool {
            true
        }

        pub fn join(self) -> T {
            self.0
        }
    }
}

pub(super) mod lock {
    use std::path::Path;

    use tokio::sync::{Mutex, MutexGuard};

    use crate::runtime::await_with_timeout;
    use crate::{Deadline, Error, Result};

    static LOCK: Mutex<()> = Mutex::const_new(());

    /// Admits one of the worker's calls to its store.
    pub struct DirectoryLock(#[expect(dead_code, reason = "dropping it unlocks")] MutexGuard<'static, ()>);

    impl DirectoryLock {
        pub async fn acquire(directory: &Path, deadline: &Deadline) -> Result<Self> {
            let guard = await_with_timeout(deadline.compute_remaining_time(), LOCK.lock()).await;
            guard
                .map(Self)
                .ok_or_else(|| Error::StoreLocked { path: directory.to_owned(), timeout: deadline.timeout() })
        }

        pub fn allow_suspension(&mut self) -> Result<()> {
            Ok(())
        }

        pub fn refuse_inherited(_directory: &Path) -> Result<()> {
            Ok(())
        }
    }
}

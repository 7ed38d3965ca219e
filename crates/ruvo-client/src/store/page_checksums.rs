//! A CRC-32 for each page of a database without encryption, in which SQLite would read damage as other data.
//!
//! A VFS around the system's one keeps it in the last bytes of the page, which the database reserves. Those are zero in
//! memory and in the write-ahead log, and zero means no checksum. Another program that checkpoints the log thus does no harm.
#![allow(unsafe_code, reason = "rusqlite has no interface for a VFS, its files or reserving bytes")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::LazyLock;
use std::{ptr, slice};

use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::FORMAT_VERSION;
use crate::Result;

const VFS_NAME: &CStr = c"ruvo-checksums";
const CHECKSUM_BYTES: usize = 4;
/// The database's header, which SQLite's backups change. The first page's checksum starts after it.
const HEADER_BYTES: usize = 100;
const HEADER_PREFIX: &[u8] = b"SQLite format 3\0";

#[repr(C)]
struct Vfs {
    base: sqlite3_vfs,
    inner: *mut sqlite3_vfs,
}

/// The methods of one database file. They follow the inner VFS's part of the file's memory.
#[repr(C)]
struct Methods {
    base: sqlite3_io_methods,
    inner: sqlite3_io_methods,
}

/// Returns the name of the VFS, after registering it once.
pub fn register_vfs() -> Result<&'static CStr> {
    // SAFETY: SQLite keeps the default VFS for ever, as this does its copy.
    static RESULT_CODE: LazyLock<c_int> = LazyLock::new(|| unsafe {
        let inner = ffi::sqlite3_vfs_find(ptr::null());
        let Some(&default_vfs) = inner.as_ref() else { return ffi::SQLITE_CANTOPEN };
        let base = sqlite3_vfs {
            szOsFile: (compute_methods_offset(&default_vfs) + size_of::<Methods>()) as c_int,
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            ..default_vfs
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(Vfs { base, inner })).cast(), 0)
    });
    check_code(*RESULT_CODE).map(|()| VFS_NAME)
}

/// Makes an empty database reserve the bytes of the checksums.
pub fn reserve_checksums(connection: &Connection, schema_name: &CStr) -> Result<()> {
    replace_reserved_bytes(connection, schema_name, CHECKSUM_BYTES as c_int).map(drop)
}

/// Returns the bytes that each page reserves, and requests `byte_count` instead, unless that is negative.
fn replace_reserved_bytes(connection: &Connection, schema_name: &CStr, mut byte_count: c_int) -> Result<c_int> {
    let argument = (&raw mut byte_count).cast();
    // SAFETY: the connection is open, and this control takes a pointer to an int.
    let code = unsafe {
        ffi::sqlite3_file_control(connection.handle(), schema_name.as_ptr(), ffi::SQLITE_FCNTL_RESERVE_BYTES, argument)
    };
    check_code(code).map(|()| byte_count)
}

/// Rewrites a database of the current format atomically with room for the checksums, through a copy in memory. SQLCipher refuses a plain `VACUUM`
/// that reserves bytes. It does nothing if the database has that room.
pub fn add_checksums(connection: &mut Connection) -> Result<()> {
    if replace_reserved_bytes(connection, c"main", -1)? == CHECKSUM_BYTES as c_int {
        return Ok(());
    }
    let uri = format!("file:/ruvo-{:x}?vfs=memdb", rand::random::<u128>());
    let copy = Connection::open(&uri)?;
    connection.execute("ATTACH ? AS copy KEY ''", [&uri])?;
    let sql = format!("SELECT sqlcipher_export('copy'); PRAGMA copy.user_version = {FORMAT_VERSION}");
    let result = reserve_checksums(connection, c"copy").and_then(|()| Ok(connection.execute_batch(&sql)?));
    connection.execute_batch("DETACH copy")?;
    result?;
    let is_done = Backup::new(&copy, connection)?.step(-1)? == StepResult::Done;
    check_code(if is_done { ffi::SQLITE_OK } else { ffi::SQLITE_BUSY })
}

/// Reads the database file without decrypting it, and with zeros beyond its end. Closing another descriptor of the file
/// would release the locks of this process's connections.
pub fn read_raw_bytes(connection: &Connection, bytes: &mut [u8], offset: i64) -> Result<()> {
    let mut file: *mut sqlite3_file = ptr::null_mut();
    // SAFETY: this control takes a pointer to a pointer. The file lives as long as the connection, and the length is
    // that of the buffer.
    let code = unsafe {
        let argument = (&raw mut file).cast();
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), ffi::SQLITE_FCNTL_FILE_POINTER, argument);
        let read = file.as_ref().and_then(|file| file.pMethods.as_ref()?.xRead);
        read.map_or(ffi::SQLITE_MISUSE, |read| read(file, bytes.as_mut_ptr().cast(), bytes.len() as c_int, offset))
    };
    check_code(if code == ffi::SQLITE_IOERR_SHORT_READ { ffi::SQLITE_OK } else { code })
}

fn check_code(code: c_int) -> Result<()> {
    if code == ffi::SQLITE_OK {
        Ok(())
    } else {
        Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None).into())
    }
}

fn compute_methods_offset(inner: &sqlite3_vfs) -> usize {
    (inner.szOsFile as usize).next_multiple_of(align_of::<Methods>())
}

/// Whether the database that starts with `header` has checksums, and `length` bytes at `offset` are one of its pages.
fn is_checked_page(header: &[u8], length: usize, offset: i64) -> bool {
    let Some(&[high_byte, low_byte, _, _, reserved_bytes, ..]) = header.strip_prefix(HEADER_PREFIX) else {
        return false;
    };
    usize::from(reserved_bytes) == CHECKSUM_BYTES
        && usize::from(u16::from_be_bytes([high_byte, low_byte])) == length
        && length > HEADER_BYTES + CHECKSUM_BYTES
        && offset % length as i64 == 0
}

/// Returns the checksum of the `page` at `offset`, and the bytes that hold it.
fn compute_checksum(page: &mut [u8], offset: i64) -> ([u8; CHECKSUM_BYTES], &mut [u8]) {
    let (data, stored_checksum) = page.split_at_mut(page.len() - CHECKSUM_BYTES);
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_be_bytes());
    hasher.update(&data[if offset == 0 { HEADER_BYTES } else { 0 }..]);
    (hasher.finalize().to_be_bytes(), stored_checksum)
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the registered `Vfs`, and `file` has its `szOsFile` bytes, which do not move until it is closed.
    unsafe {
        let inner_vfs = (*vfs.cast::<Vfs>()).inner;
        let code =
            (*inner_vfs).xOpen.map_or(ffi::SQLITE_MISUSE, |open| open(inner_vfs, name, file, flags, output_flags));
        if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            let inner = *(*file).pMethods;
            // Version 2 has no memory mapping, which would bypass `read_file`.
            let base = sqlite3_io_methods {
                iVersion: inner.iVersion.min(2),
                xRead: Some(read_file),
                xWrite: Some(write_file),
                xDeviceCharacteristics: Some(get_characteristics),
                ..inner
            };
            let methods = file.byte_add(compute_methods_offset(&*inner_vfs)).cast::<Methods>();
            methods.write(Methods { base, inner });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// A database file that [`open_file`] has opened.
#[derive(Clone, Copy)]
struct DatabaseFile(*mut sqlite3_file);

impl DatabaseFile {
    fn get_inner_methods(self) -> sqlite3_io_methods {
        // SAFETY: `open_file` has set `pMethods` to a `Methods`.
        unsafe { (*(*self.0).pMethods.cast::<Methods>()).inner }
    }

    fn read_bytes(self, bytes: &mut [u8], offset: i64) -> c_int {
        let Some(read) = self.get_inner_methods().xRead else { return ffi::SQLITE_MISUSE };
        // SAFETY: the file is open, and the length is that of the buffer.
        unsafe { read(self.0, bytes.as_mut_ptr().cast(), bytes.len() as c_int, offset) }
    }

    fn write_bytes(self, bytes: &[u8], offset: i64) -> c_int {
        let Some(write) = self.get_inner_methods().xWrite else { return ffi::SQLITE_MISUSE };
        // SAFETY: as in `read_bytes`.
        unsafe { write(self.0, bytes.as_ptr().cast(), bytes.len() as c_int, offset) }
    }

    /// Returns whether `bytes` at `offset` are a page with a checksum, or the code of a failed read. It reads the header
    /// each time, because another connection may have written the one that reserves the bytes.
    fn has_checksum(self, bytes: &[u8], offset: i64) -> Result<bool, c_int> {
        let mut header = [0; HEADER_BYTES];
        match if offset == 0 { ffi::SQLITE_OK } else { self.read_bytes(&mut header, 0) } {
            ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ => {
                Ok(is_checked_page(if offset == 0 { bytes } else { &header }, bytes.len(), offset))
            }
            code => Err(code),
        }
    }
}

unsafe extern "C" fn read_file(file: *mut sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite passes a buffer of `length` bytes, which this initializes.
    let bytes = unsafe {
        buffer.write_bytes(0, length as usize);
        slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize)
    };
    let code = DatabaseFile(file).read_bytes(bytes, offset);
    match if code == ffi::SQLITE_OK { DatabaseFile(file).has_checksum(bytes, offset) } else { Err(code) } {
        Ok(true) => {
            let (checksum, stored_checksum) = compute_checksum(bytes, offset);
            let is_intact = *stored_checksum == checksum || *stored_checksum == [0; CHECKSUM_BYTES];
            stored_checksum.fill(0);
            if is_intact { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_DATA }
        }
        Ok(false) => ffi::SQLITE_OK,
        Err(code) => code,
    }
}

unsafe extern "C" fn write_file(file: *mut sqlite3_file, buffer: *const c_void, length: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite passes `length` bytes.
    let bytes = unsafe { slice::from_raw_parts(buffer.cast::<u8>(), length as usize) };
    match DatabaseFile(file).has_checksum(bytes, offset) {
        Ok(true) => {
            let mut page = bytes.to_vec();
            let (checksum, stored_checksum) = compute_checksum(&mut page, offset);
            stored_checksum.copy_from_slice(&checksum);
            DatabaseFile(file).write_bytes(&page, offset)
        }
        Ok(false) => DatabaseFile(file).write_bytes(bytes, offset),
        Err(code) => code,
    }
}

/// Keeps SQLite from reading a part of an overflow page, which could not be verified.
unsafe extern "C" fn get_characteristics(file: *mut sqlite3_file) -> c_int {
    let get_flags = DatabaseFile(file).get_inner_methods().xDeviceCharacteristics;
    // SAFETY: the file is open.
    get_flags.map_or(0, |get_flags| unsafe { get_flags(file) }) & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}

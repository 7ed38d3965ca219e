//! A node's durable state: one write-ahead log ([`Wal`]) and one ordered key-value [`Store`].
//!
//! [`Storage::open`] opens them on a real disk and [`SimulatedDisk::open`] in memory, with the same code above the
//! file system and the store engine. Opening verifies the disk and reports its [`DiskCondition`]. The caller records
//! what that condition requires, and then calls [`Storage::activate`].
//!
//! Calls block, so a sans-IO state machine wraps them in a [`Job`]. `docs/storage.md` describes the formats.
//!
//! ```
//! use ruvo_storage::{DiskCondition, SimulatedDisk};
//!
//! let disk = SimulatedDisk::new(1);
//! let storage = disk.open()?;
//! assert_eq!(storage.condition(), DiskCondition::Empty);
//! storage.activate()?;
//! let position = storage.wal.append(&["hello, ", "world"])?;
//!
//! disk.lose_power();
//! let storage = disk.open()?;
//! assert_eq!(storage.condition(), DiskCondition::Rebooted);
//! assert_eq!(storage.wal.read(position, 7, 5)?.as_deref(), Some(&b"world"[..]));
//! # Ok::<(), ruvo_storage::StorageError>(())
//! ```

mod aligned_buffer;
mod auxiliary_file;
mod background;
mod damaged_disk;
mod disk_state;
mod error;
mod file_system;
mod job;
mod local_disk;
mod metadata;
mod options;
mod owner;
mod prefetch;
mod segmented_map;
mod simulation;
mod space_reservation;
mod sparse_box;
mod storage;
mod store;
mod wal;

pub use damaged_disk::DamagedDisk;
pub use error::StorageError;
pub use file_system::{DiskSpace, compute_max_open_stored_file_count, read_disk_space};
pub use job::{Job, JobQueue};
pub use local_disk::{is_on_tmpfs, read_store_size};
pub use options::StorageOptions;
pub use owner::{DiskClaim, DiskOwner, OwnerFinder};
pub use prefetch::prefetch;
pub use segmented_map::SegmentedMap;
pub use simulation::{DiskImage, MachineImage, SimulatedDisk};
pub use sparse_box::{Sparse, SparseBox};
pub use storage::{DiskCondition, Storage};
pub use store::{
    FilePin, FileWriter, FullDiskAction, KeyVisitor, MAX_KEY_BYTES, MemoryStore, PAGE_CONTENT_BYTES,
    RESERVED_KEY_PREFIX, ScanVisitor, Store, StoreView, StoredFile, Value, WriteBatch, split_value_header,
    write_value_header,
};
pub use wal::{MAX_RECORD_BYTES, Wal, WalPosition};

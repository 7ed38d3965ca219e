//! The settings of a disk.

use serde::{Deserialize, Serialize};

/// Sizes of files and caches. The defaults keep the store within about 64 MiB of memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageOptions {
    /// The size of the first WAL segment. Each new segment doubles it.
    #[serde(skip)]
    pub min_segment_bytes: u64,
    /// The size at which WAL segments stop growing.
    #[serde(skip)]
    pub max_segment_bytes: u64,
    /// Disk space that is allocated ahead of time, for the WAL to use when the disk is full.
    pub wal_reserve_bytes: u64,
    /// The size of one memtable. Commits wait while two full ones are being flushed. Fixed when the store is created.
    pub memtable_bytes: u64,
    /// The size of the store's block cache.
    pub block_cache_bytes: u64,
    /// Whether the WAL and the value log bypass the page cache when they write, where the file system supports that.
    pub direct_io: bool,
    /// Where the store keeps values of at least `large_value_bytes`.
    pub value_placement: ValuePlacement,
    /// The length from which a value is large.
    pub large_value_bytes: usize,
    /// The size at which a file of the value log is sealed.
    #[serde(skip)]
    pub value_file_bytes: u64,
}

/// Where the store keeps large values. `journal/value-log.md` compares the choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValuePlacement {
    /// In Ruvo's value log, which writes each value once.
    ValueLog,
    /// In the LSM tree. Compactions make a mailbox contiguous, so an old backlog needs fewer reads, but they cost
    /// several times the CPU and disk bandwidth. Choose it for disks with slow random reads.
    Inline,
    /// In fjall's blob files; fixed when the store is created. It is only for comparison: values still pass through
    /// the journal and the memtable, and deleted ones leave the disk late.
    EngineBlobs,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            min_segment_bytes: 256 << 10,
            max_segment_bytes: 16 << 20,
            wal_reserve_bytes: 16 << 20,
            memtable_bytes: 8 << 20,
            block_cache_bytes: 16 << 20,
            direct_io: true,
            value_placement: ValuePlacement::ValueLog,
            large_value_bytes: 512,
            value_file_bytes: 32 << 20,
        }
    }
}

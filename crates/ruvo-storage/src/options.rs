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
    /// Whether the WAL and the store's files bypass the page cache when they write, where the file system supports that.
    pub direct_io: bool,
    /// The length from which a value may go to the value log.
    #[serde(skip)]
    pub large_value_bytes: usize,
    /// The size at which a file of the value log is sealed.
    #[serde(skip)]
    pub value_file_bytes: u64,
    /// Has no effect. The settings that version 0.2.0 has written include this key.
    #[serde(rename = "value_placement", skip_serializing)]
    pub ignored_value_placement: Option<String>,
    /// Like `ignored_value_placement`.
    #[serde(rename = "large_value_bytes", skip_serializing)]
    pub ignored_large_value_bytes: Option<u64>,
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
            large_value_bytes: 512,
            value_file_bytes: 32 << 20,
            ignored_value_placement: None,
            ignored_large_value_bytes: None,
        }
    }
}

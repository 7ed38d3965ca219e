//! Keeps catch-ups and snapshots from taking the space that checkpoints need, also if a shard has no quorum without them.

/// A checkpoint is sure to fit into this multiple of its entries' size.
const CHECKPOINT_SPACE_FACTOR: u64 = 2;
/// A catch-up pauses for checkpoints below this multiple. The difference covers the age of a reading of the free space.
const THROTTLE_SPACE_FACTOR: u64 = 6;

/// The last free space of a disk.
#[derive(Clone, Copy, Debug)]
pub struct DiskReserve {
    /// The free space once the checkpoints that are being written are complete.
    pub free_bytes: u64,
    /// What a large snapshot leaves of it.
    pub reserved_bytes: u64,
    /// The free space at which the disk is safely above the full level.
    pub non_full_bytes: u64,
    /// Whether a checkpoint waits for space, so that requesting others would not release the WAL.
    pub has_waiting_checkpoint: bool,
}

impl DiskReserve {
    /// The reserve of a disk that has not been measured.
    pub const UNLIMITED: Self =
        Self { free_bytes: u64::MAX, reserved_bytes: 0, non_full_bytes: 0, has_waiting_checkpoint: false };

    /// Whether checkpoints of `entry_bytes` still fit, but would not after many more entries. Once they do not, only later
    /// trims can help.
    pub(crate) fn requires_checkpoints(self, entry_bytes: u64) -> bool {
        let critical_bytes = entry_bytes * CHECKPOINT_SPACE_FACTOR..entry_bytes * THROTTLE_SPACE_FACTOR;
        critical_bytes.contains(&self.free_bytes) && !self.has_waiting_checkpoint
    }

    /// Whether a snapshot that has written `received_bytes` may continue. A small one may use a part of the reserve. If its
    /// shard `has_quorum_with_space`, it pauses before the disk is full, since the suspension would cancel it.
    pub(crate) fn permits_snapshot(self, received_bytes: u64, has_quorum_with_space: bool) -> bool {
        let reserved_bytes = if has_quorum_with_space { self.non_full_bytes } else { self.reserved_bytes };
        self.free_bytes >= reserved_bytes.min(received_bytes)
    }
}

//! The node that a disk belongs to. Another node refuses the disk before it changes anything.

use std::fmt;

use crate::error::{Result, StorageError};
use crate::file_system::Directory;
use crate::metadata::{self, Manifest, SyncCounter};
use crate::storage::Disk;
use crate::store::{StoreView, create_read_only_view};

/// It is not moved to a quarantine directory: a corrupt disk keeps its owner.
const OWNER_NAME: &str = "owner";

/// One node of one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskOwner {
    /// The cluster's ID, big-endian.
    pub cluster_id: u128,
    /// The node's ID.
    pub node_id: u32,
}

/// A node's claim to the disk that it opens.
#[derive(Clone, Copy)]
pub struct DiskClaim {
    /// The node that opens the disk.
    pub owner: DiskOwner,
    /// Judges the store of a disk that has no valid `owner` file.
    pub find_other_owner: OwnerFinder,
}

/// Describes the owner of a store, if its contents prove that it is not the given one.
pub type OwnerFinder = fn(&dyn StoreView, DiskOwner) -> Result<Option<String>>;

impl DiskOwner {
    /// Returns `None` if the file is absent or damaged.
    pub(crate) fn read(directory: &dyn Directory) -> Result<Option<Self>> {
        let fields = ignore_corruption(metadata::read_fields(directory, OWNER_NAME))?;
        Ok(fields.map(|[high_bits, low_bits, node_id]| Self {
            cluster_id: u128::from(high_bits) << 64 | u128::from(low_bits),
            node_id: node_id as u32,
        }))
    }

    fn write(self, directory: &dyn Directory) -> Result<()> {
        let fields = [(self.cluster_id >> 64) as u64, self.cluster_id as u64, self.node_id.into()];
        metadata::replace_file(directory, OWNER_NAME, &metadata::encode_fields(&fields)).map(drop)
    }
}

impl fmt::Display for DiskOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {} of cluster {:032x}", self.node_id, self.cluster_id)
    }
}

impl DiskClaim {
    /// Fails without any write if `disk` belongs to another node. Otherwise it records the owner.
    pub(crate) fn apply(&self, disk: &dyn Disk) -> Result<()> {
        let directory = disk.data_directory();
        let other_owner = match DiskOwner::read(&*directory)? {
            Some(owner) if owner == self.owner => return Ok(()),
            Some(owner) => Some(owner.to_string()),
            None => ignore_corruption(self.inspect_contents(disk))?,
        };
        if let Some(disk_owner) = other_owner {
            return Err(StorageError::WrongOwner { disk_owner, expected_owner: self.owner });
        }
        match self.owner.write(&*directory) {
            // A node must start on a full disk. Its next start repeats the claim.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    fn inspect_contents(&self, disk: &dyn Disk) -> Result<Option<String>> {
        let manifest = ignore_corruption(Manifest::read(&*disk.data_directory()))?;
        let counter = SyncCounter::read(&*disk.runtime_directory())?;
        // This node ran on this disk until its last stop.
        if manifest.zip(counter).is_some_and(|(manifest, counter)| manifest.disk_id == counter.disk_id) {
            return Ok(None);
        }
        let Some(engine) = disk.open_store_copy()? else { return Ok(None) };
        (self.find_other_owner)(&*create_read_only_view(engine, disk.data_directory()), self.owner)
    }
}

/// Damaged data is no evidence of an owner.
fn ignore_corruption<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    if matches!(result, Err(StorageError::Corrupt { .. })) { Ok(None) } else { result }
}

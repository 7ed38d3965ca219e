//! An in-memory directory that tracks which writes and directory changes are durable.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The unit in which a power loss keeps or discards written data.
const SECTOR_BYTES: usize = 512;

pub(super) type InodeId = u64;

#[derive(Clone, Default, PartialEq)]
pub(super) struct FileTable {
    pub names: BTreeMap<String, InodeId>,
    pub inodes: BTreeMap<InodeId, Inode>,
    /// The successive values of `names` from the last sync on, without the current one. A power loss selects one,
    /// since a journaling file system persists directory changes in order.
    earlier_names: Vec<BTreeMap<String, InodeId>>,
    next_inode_id: InodeId,
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct Inode {
    pub contents: Vec<u8>,
    durable_length: usize,
    /// The durable contents of each sector that was written since the last sync, by sector index.
    durable_sectors: BTreeMap<usize, Vec<u8>>,
    /// The durable contents of each sector whose write failed. As in Linux, it is clean: reads return the new contents
    /// until an eviction or a reboot, and no sync writes it.
    failed_sectors: BTreeMap<usize, Vec<u8>>,
}

impl FileTable {
    pub fn create_file(&mut self, name: &str) -> InodeId {
        self.next_inode_id += 1;
        let inode_id = self.next_inode_id;
        self.inodes.insert(inode_id, Inode::default());
        self.modify_names().insert(name.to_owned(), inode_id);
        inode_id
    }

    pub fn modify_names(&mut self) -> &mut BTreeMap<String, InodeId> {
        self.earlier_names.push(self.names.clone());
        &mut self.names
    }

    /// Makes `names` durable and frees the files without a name.
    pub fn sync_names(&mut self) {
        self.earlier_names.clear();
        let linked_ids: BTreeSet<_> = self.names.values().collect();
        self.inodes.retain(|inode_id, _| linked_ids.contains(inode_id));
    }

    pub fn count_used_bytes(&self) -> usize {
        self.names.values().map(|inode_id| self.inodes[inode_id].contents.len()).sum()
    }

    /// Discards a random part of everything that is not durable.
    pub fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        if let Some(names) = self.earlier_names.get(random.random_range(0..=self.earlier_names.len())) {
            self.names = names.clone();
        }
        self.sync_names();
        self.inodes.values_mut().for_each(|inode| inode.lose_power(random));
    }
}

impl Inode {
    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.contents.resize(self.contents.len().max(end), 0);
        for index in offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
            let sector = self.contents.chunks(SECTOR_BYTES).nth(index).unwrap_or_default();
            let failed_sector = self.failed_sectors.remove(&index);
            self.durable_sectors.entry(index).or_insert_with(|| failed_sector.unwrap_or_else(|| sector.to_vec()));
        }
        self.contents[offset..end].copy_from_slice(bytes);
    }

    pub fn sync(&mut self) {
        self.durable_sectors.clear();
        self.durable_length = self.contents.len();
    }

    /// Like [`Self::sync`], but a random part of the sectors does not reach the disk.
    pub fn fail_sync(&mut self, random: &mut ChaCha8Rng) {
        self.fail_sectors(draw_loss_probability(random), random);
        self.sync();
    }

    /// Drops the clean sectors from the cache, which reveals the failed writes.
    pub fn evict(&mut self) {
        for (index, durable_bytes) in std::mem::take(&mut self.failed_sectors) {
            let sector = self.contents.chunks_mut(SECTOR_BYTES).nth(index).unwrap_or_default();
            let length = durable_bytes.len().min(sector.len());
            sector.fill(0);
            sector[..length].copy_from_slice(&durable_bytes[..length]);
        }
    }

    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        let loss_probability = draw_loss_probability(random);
        self.fail_sectors(loss_probability, random);
        self.evict();
        if random.random_bool(loss_probability) {
            self.contents.truncate(random.random_range(self.durable_length..=self.contents.len()));
        }
        self.sync();
    }

    fn fail_sectors(&mut self, probability: f64, random: &mut ChaCha8Rng) {
        self.failed_sectors.extend(self.durable_sectors.extract_if(.., |_, _| random.random_bool(probability)));
    }
}

fn draw_loss_probability(random: &mut ChaCha8Rng) -> f64 {
    [0.0, 0.1, 0.5, 1.0][random.random_range(0..4_usize)]
}

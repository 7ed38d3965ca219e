//! The directory, file and store handles of one simulated process.

use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Machine;
use super::files::{FileTable, Inode, InodeId};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, DiskSpace, File};
use crate::storage::{Disk, STORE_NAME};
use crate::store::{MemoryStore, ScanVisitor, Store, StoreView, WriteBatch};

/// One run of a node on a machine. All of its handles fail once it has crashed.
#[derive(Clone)]
pub(super) struct Process {
    pub machine: Arc<Mutex<Machine>>,
    pub generation: u64,
}

#[derive(Clone)]
struct SimulatedDirectory {
    process: Process,
    is_runtime_directory: bool,
}

struct SimulatedFile {
    directory: SimulatedDirectory,
    inode_id: InodeId,
}

struct SimulatedStore {
    process: Process,
    /// The contents if this is a snapshot.
    snapshot: Option<MemoryStore>,
}

fn create_error(kind: ErrorKind) -> StorageError {
    StorageError::io("access", "simulated disk", kind)
}

impl Process {
    fn lock_machine(&self) -> Result<MutexGuard<'_, Machine>> {
        let machine = self.machine.lock();
        if machine.generation == self.generation { Ok(machine) } else { Err(create_error(ErrorKind::NotConnected)) }
    }

    /// Applies one modification, unless an injected failure is due. The operation that fails first may take effect.
    fn modify<T>(&self, apply: impl FnOnce(&mut Machine) -> Result<T>) -> Result<T> {
        self.modify_or_fail(apply, |_| {})
    }

    /// Like [`Self::modify`], but calls `fail` if the operation is the first to fail and does not take effect.
    fn modify_or_fail<T>(
        &self,
        apply: impl FnOnce(&mut Machine) -> Result<T>,
        fail: impl FnOnce(&mut Machine),
    ) -> Result<T> {
        let mut machine = self.lock_machine()?;
        let Some(remaining_count) = machine.remaining_operation_count else { return apply(&mut machine) };
        if remaining_count > 0 {
            machine.remaining_operation_count = Some(remaining_count - 1);
            return apply(&mut machine);
        }
        if !std::mem::replace(&mut machine.has_failed, true) {
            if machine.random.random() {
                apply(&mut machine)?;
            } else {
                fail(&mut machine);
            }
        }
        Err(create_error(ErrorKind::Other))
    }
}

impl Disk for Process {
    fn data_directory(&self) -> Arc<dyn Directory> {
        Arc::new(SimulatedDirectory { process: self.clone(), is_runtime_directory: false })
    }

    fn runtime_directory(&self) -> Arc<dyn Directory> {
        Arc::new(SimulatedDirectory { process: self.clone(), is_runtime_directory: true })
    }

    fn is_runtime_directory_volatile(&self) -> bool {
        true
    }

    fn open_store(&self, _required_commit_count: u64) -> Result<Arc<dyn Store>> {
        // An empty file stands for the store's directory.
        let directory = self.data_directory();
        if directory.open_file(STORE_NAME)?.is_none() {
            directory.create_file(STORE_NAME)?;
            directory.sync()?;
        }
        Ok(Arc::new(SimulatedStore { process: self.clone(), snapshot: None }))
    }

    fn open_store_copy(&self) -> Result<Option<Arc<dyn StoreView>>> {
        let store = SimulatedStore { process: self.clone(), snapshot: None };
        Ok(self.data_directory().open_file(STORE_NAME)?.map(|_| store.snapshot()))
    }

    fn quarantine_entries(&self, names: &[String]) -> Result<()> {
        let directory = self.data_directory();
        names.iter().try_for_each(|name| directory.remove_file(name))?;
        directory.sync()
    }

    fn uses_threads(&self) -> bool {
        false
    }

    fn generate_random_number(&self) -> u64 {
        self.machine.lock().random.random()
    }
}

impl SimulatedDirectory {
    fn select_table<'a>(&self, machine: &'a mut Machine) -> &'a mut FileTable {
        if self.is_runtime_directory { &mut machine.runtime_files } else { &mut machine.image.files }
    }

    fn lock_table(&self) -> Result<MappedMutexGuard<'_, FileTable>> {
        Ok(MutexGuard::map(self.process.lock_machine()?, |machine| self.select_table(machine)))
    }

    fn modify_table<T>(&self, apply: impl FnOnce(&mut FileTable) -> Result<T>) -> Result<T> {
        self.process.modify(|machine| apply(self.select_table(machine)))
    }

    fn create_handle(&self, inode_id: InodeId) -> Arc<dyn File> {
        Arc::new(SimulatedFile { directory: self.clone(), inode_id })
    }
}

impl Directory for SimulatedDirectory {
    fn list_names(&self) -> Result<Vec<String>> {
        Ok(self.lock_table()?.names.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        Ok(self.lock_table()?.names.get(name).map(|&inode_id| self.create_handle(inode_id)))
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>> {
        self.process.modify(|machine| {
            if name == STORE_NAME {
                machine.image.store = Default::default();
            }
            Ok(self.create_handle(self.select_table(machine).create_file(name)))
        })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> Result<()> {
        self.modify_table(|table| {
            let names = table.modify_names();
            let inode_id = names.remove(name).ok_or_else(|| create_error(ErrorKind::NotFound))?;
            names.insert(new_name.to_owned(), inode_id);
            Ok(())
        })
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.modify_table(|table| Ok(table.modify_names().remove(name))).map(drop)
    }

    fn sync(&self) -> Result<()> {
        self.modify_table(|table| {
            table.sync_names();
            Ok(())
        })
    }

    fn read_space(&self) -> Result<DiskSpace> {
        let machine = self.process.lock_machine()?;
        let total_bytes = machine.capacity_bytes.unwrap_or(usize::MAX);
        let available_bytes = total_bytes.saturating_sub(machine.image.files.count_used_bytes());
        Ok(DiskSpace { available_bytes: available_bytes as u64, total_bytes: total_bytes as u64 })
    }

    /// Fails, since nothing else runs that could free space.
    fn wait_for_space(&self, _required_bytes: u64, _is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        Err(create_error(ErrorKind::StorageFull))
    }
}

impl SimulatedFile {
    fn select_inode<'a>(&self, table: &'a mut FileTable) -> Result<&'a mut Inode> {
        table.inodes.get_mut(&self.inode_id).ok_or_else(|| create_error(ErrorKind::NotFound))
    }
}

impl File for SimulatedFile {
    fn read_length(&self) -> Result<u64> {
        Ok(self.select_inode(&mut *self.directory.lock_table()?)?.contents.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>> {
        self.directory.process.lock_machine()?.read_count += 1;
        let mut table = self.directory.lock_table()?;
        let contents = &self.select_inode(&mut table)?.contents;
        Ok(contents.get(offset as usize..offset as usize + length).map(<[u8]>::to_vec))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.directory.process.modify(|machine| {
            let capacity_bytes = machine.capacity_bytes.filter(|_| !self.directory.is_runtime_directory);
            let table = self.directory.select_table(machine);
            let growth = (offset as usize + bytes.len()).saturating_sub(self.select_inode(table)?.contents.len());
            if growth > 0 && capacity_bytes.is_some_and(|capacity| table.count_used_bytes() + growth > capacity) {
                return Err(create_error(ErrorKind::StorageFull));
            }
            self.select_inode(table)?.write_at(offset as usize, bytes);
            Ok(())
        })
    }

    fn allocate(&self, length: u64) -> Result<()> {
        self.write_at(0, &vec![0; length as usize])
    }

    fn sync(&self) -> Result<()> {
        let fail_sync = |machine: &mut Machine| {
            let mut random = ChaCha8Rng::from_rng(&mut machine.random);
            self.select_inode(self.directory.select_table(machine))
                .into_iter()
                .for_each(|it| it.fail_sync(&mut random));
        };
        let sync = |machine: &mut Machine| {
            if let Some(sync_count) = machine.remaining_sync_count.filter(|_| !self.directory.is_runtime_directory) {
                machine.remaining_sync_count = sync_count.checked_sub(1);
                if sync_count == 0 {
                    fail_sync(machine);
                    return Err(create_error(ErrorKind::Other));
                }
            }
            self.select_inode(self.directory.select_table(machine)).map(Inode::sync)
        };
        self.directory.process.modify_or_fail(sync, fail_sync)
    }

    fn sync_and_evict(&self) -> Result<()> {
        self.sync()?;
        self.select_inode(&mut *self.directory.lock_table()?).map(Inode::evict)
    }
}

impl SimulatedStore {
    /// Returns the contents and the key whose value is damaged.
    fn clone_contents(&self) -> Result<(MemoryStore, Option<Vec<u8>>)> {
        let mut machine = self.process.lock_machine()?;
        machine.read_count += 1;
        let store = &machine.image.store;
        Ok((self.snapshot.as_ref().unwrap_or(&store.entries).clone(), store.damaged_key.clone()))
    }
}

fn check_key(key: &[u8], damaged_key: Option<&[u8]>) -> Result<()> {
    if damaged_key == Some(key) {
        return Err(StorageError::corrupt(format!("the simulated store's key {key:02x?} fails its checksum")));
    }
    Ok(())
}

impl StoreView for SimulatedStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let (entries, damaged_key) = self.clone_contents()?;
        check_key(key, damaged_key.as_deref())?;
        entries.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        let (entries, damaged_key) = self.clone_contents()?;
        let mut result = Ok(());
        entries.scan(start, end, &mut |key, value| {
            result = check_key(key, damaged_key.as_deref());
            if result.is_ok() { visit(key, value) } else { ControlFlow::Break(()) }
        })?;
        result
    }
}

impl Store for SimulatedStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        let entries = self.process.machine.lock().image.store.entries.clone();
        Arc::new(Self { process: self.process.clone(), snapshot: Some(entries) })
    }

    fn commit(&self, batch: WriteBatch) -> Result<()> {
        self.process.modify(|machine| machine.image.store.entries.commit(batch))
    }
}

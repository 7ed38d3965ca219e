//! WAL records and backups with valid checksums, into a starting node. Any error is acceptable.

use ruvo_node::Node;
use ruvo_protocol::NodeId;
use ruvo_replication::{restore_backup, verify_backup};
use ruvo_storage::SimulatedDisk;

use crate::Step;
use crate::cluster::{bootstrap_disk, build_config, read_start_time};
use crate::node::PEER_NODE_COUNT;

/// Frames with parts of runs are also accepted after it.
pub const BACKUP_MAGIC: &[u8] = b"RUVOBK02";

/// Each step is the payload of a record.
pub fn check_wal_records(steps: &[Step]) {
    let disk = bootstrap_disk(&build_config(NodeId(0), PEER_NODE_COUNT));
    let storage = disk.open().unwrap();
    for step in steps {
        storage.wal.append(&[&step.data]).unwrap();
    }
    drop(storage);
    open_node(&disk);
}

/// Channel 0 is the payload of a frame, which gets its length and checksum. Other channels are raw bytes.
pub fn check_backups(steps: &[Step]) {
    let mut backup = BACKUP_MAGIC.to_vec();
    for step in steps {
        if step.channel == 0 {
            let length = (step.data.len() as u32).to_le_bytes();
            backup.extend(length);
            backup.extend(crc32fast::hash(&[&length[..], &step.data].concat()).to_le_bytes());
        }
        backup.extend(&step.data);
    }
    let disk = SimulatedDisk::new(0);
    let is_restored = restore_backup(&disk.open().unwrap(), [Ok(&backup[..])]).is_ok();
    assert_eq!(is_restored, verify_backup(&mut &backup[..]).is_ok(), "restore_backup and verify_backup disagree");
    if is_restored {
        open_node(&disk);
    }
}

fn open_node(disk: &SimulatedDisk) {
    disk.crash_process();
    let _ = Node::open(build_config(NodeId(0), PEER_NODE_COUNT), disk.open().unwrap(), read_start_time(), [0; 32]);
}

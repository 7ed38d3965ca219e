//! The node that opens the real disks of these tests.

use ruvo_storage::{DiskClaim, DiskOwner};

pub const CLAIM: DiskClaim =
    DiskClaim { owner: DiskOwner { cluster_id: 1, node_id: 0 }, find_other_owner: |_, _| Ok(None) };

//! Sizes the node's caches from the memory that its process may use.

use std::io;

use ruvo_node::NodeOptions;
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

/// The caches get one in this many bytes. Connections, recent changes and the kernel's page cache need the rest.
const MEMORY_DIVISOR: u64 = 10;

/// Returns the default of `node.cache_bytes`.
pub(crate) fn compute_default_cache_bytes() -> io::Result<usize> {
    Ok((read_memory_limit()? / MEMORY_DIVISOR).min(NodeOptions::MAX_DEFAULT_CACHE_BYTES as u64) as usize)
}

/// Returns the limit of the process's cgroup, or else the machine's memory.
fn read_memory_limit() -> io::Result<u64> {
    let (mut system, pid) = (System::new().map_err(io::Error::other)?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(Process::cgroup_limits);
    Ok(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

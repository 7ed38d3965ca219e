//! Creates Linux namespaces, without privileges. The kernel removes each one when its last user ends.

use std::{fs, io};

use anyhow::Context;
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::process::{getegid, geteuid};
use rustix::thread::{
    CapabilitySet, CapabilitySets, UnshareFlags, capabilities, configure_capability_in_ambient_set, set_capabilities,
};

/// Moves the calling thread into a new mount namespace, whose mounts no other namespace sees.
pub fn enter_mount_namespace() -> anyhow::Result<()> {
    enter_namespace(UnshareFlags::NEWNS)?;
    Ok(mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?)
}

/// Moves the calling thread into a new network namespace, which has no link to any other.
pub fn enter_network_namespace() -> anyhow::Result<()> {
    enter_namespace(UnshareFlags::NEWNET)
}

/// Calls `action` in a new thread, so that its changes of namespace do not affect the caller.
pub fn run_in_thread<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(action).join().expect("the action does not panic"))
}

fn enter_namespace(flag: UnshareFlags) -> anyhow::Result<()> {
    if !capabilities(None)?.effective.contains(CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN) {
        enter_user_namespace().context("it needs root or the permission to create a user namespace")?;
    }
    Ok(unshare_namespace(flag)?)
}

/// Keeps the user and group IDs. Child processes, such as `ip`, may configure the new network namespaces.
fn enter_user_namespace() -> io::Result<()> {
    let (user_id, group_id) = (geteuid().as_raw(), getegid().as_raw());
    unshare_namespace(UnshareFlags::NEWUSER)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user_id} {user_id} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group_id} {group_id} 1"))?;
    set_capabilities(None, CapabilitySets { inheritable: CapabilitySet::NET_ADMIN, ..capabilities(None)? })?;
    Ok(configure_capability_in_ambient_set(CapabilitySet::NET_ADMIN, true)?)
}

#[allow(unsafe_code)]
fn unshare_namespace(flag: UnshareFlags) -> io::Result<()> {
    // SAFETY: without `FILES`, all threads still share their file descriptors.
    Ok(unsafe { rustix::thread::unshare_unsafe(flag.difference(UnshareFlags::FILES)) }?)
}

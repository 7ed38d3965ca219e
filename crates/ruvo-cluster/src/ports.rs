//! Chooses loopback ports that stay free while their node is stopped.
//!
//! The kernel assigns ports of the ephemeral range to outgoing connections, so those are avoided. Other local clusters
//! are excluded by a registry: one symbolic link per port, which is valid while the directory that it names exists.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::Path;

use rand::seq::SliceRandom;
use tokio::net::TcpSocket;

use crate::error::{ClusterError, IoContext, Result};
use crate::files::{create_directory, lock_directory};

/// Well-known services use the lower ports.
const CANDIDATE_PORTS: RangeInclusive<u16> = 12_000..=u16::MAX;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Reserves `port_count` free ports for as long as `owner_directory`, an absolute path, exists. It must
/// exist in every mount namespace that shares the registry.
pub(crate) fn reserve_ports(registry_directory: &Path, owner_directory: &Path, port_count: usize) -> Result<Vec<u16>> {
    create_directory(registry_directory)?;
    let _lock = lock_directory(registry_directory)?;
    for entry in fs::read_dir(registry_directory).context("list", registry_directory)? {
        let link_path = entry.context("list", registry_directory)?.path();
        if !link_path.exists() {
            fs::remove_file(&link_path).context("remove", &link_path)?;
        }
    }

    let ephemeral_ports = read_ephemeral_ports()?;
    let mut candidates: Vec<u16> = CANDIDATE_PORTS.collect();
    candidates.shuffle(&mut rand::rng());
    candidates.sort_by_key(|port| ephemeral_ports.contains(port));
    let try_reserve = |port: &u16| {
        bind_port((Ipv4Addr::LOCALHOST, *port).into()).is_ok()
            && std::os::unix::fs::symlink(owner_directory, registry_directory.join(port.to_string())).is_ok()
    };
    let ports: Vec<u16> = candidates.into_iter().filter(try_reserve).take(port_count).collect();
    if ports.len() < port_count {
        return Err(ClusterError::NoFreePorts { found_count: ports.len(), port_count });
    }
    Ok(ports)
}

/// Fails if a node could not listen at `address`. The socket does not listen, or a node's `bind` would fail while it is open: the
/// port may be another cluster's, and a process that another thread has just forked keeps the socket until its `exec`.
///
/// While it is open, a program that ignores the registry finds the port taken, unless that sets `SO_REUSEADDR` too.
pub(crate) fn bind_port(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map(|()| socket)
}

fn read_ephemeral_ports() -> Result<RangeInclusive<u16>> {
    let path = Path::new(EPHEMERAL_RANGE_PATH);
    let text = fs::read_to_string(path).context("read", path)?;
    match text.split_whitespace().map(str::parse).collect::<Vec<_>>()[..] {
        [Ok(first_port), Ok(last_port)] => Ok(first_port..=last_port),
        _ => Err(std::io::ErrorKind::InvalidData).context("parse", path),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn reservations_are_distinct_and_end_with_their_directory() {
        let [registry, first_owner, second_owner] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mut ports = BTreeSet::from_iter(reserve_ports(registry.path(), first_owner.path(), 500).unwrap());
        ports.extend(reserve_ports(registry.path(), second_owner.path(), 500).unwrap());
        assert_eq!(ports.len(), 1000);

        drop(first_owner);
        reserve_ports(registry.path(), second_owner.path(), 1).unwrap();
        assert_eq!(fs::read_dir(registry.path()).unwrap().count(), 501);
    }
}

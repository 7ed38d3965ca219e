//! A private network: the coordinator's namespace routes between one namespace per node and one for all devices.
//!
//! A link is a veth pair without ARP, whose ends have the same MAC address. If one end gets another address, each end
//! discards what the other sends. No socket gets an error, as when a machine loses power.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Seek, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::namespaces::{enter_network_namespace, run_in_thread};
use super::packet_delay::create_delay_device;
use crate::workload::NetworkSpec;

/// The host of all generators. The nodes' hosts follow.
pub const DEVICE_HOST_INDEX: usize = 0;
/// In the range that RFC 2544 reserves for benchmarks. The hosts' addresses follow.
pub const ROUTER_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const LINK_MAC_ADDRESS: &str = "02:00:00:00:00:01";
const MISMATCHED_MAC_ADDRESS: &str = "02:00:00:00:00:02";
/// The rules of partitions have lower numbers, and so precede those of delays.
const DELAY_RULE_PRIORITY: usize = 30_000;
/// Host N has the routing table with this number plus N. Lower numbers include the kernel's own.
const FIRST_DELAY_TABLE: usize = 1_000;
/// The packets that may wait for the thread of a delay device. Recent kernels refuse a longer queue.
const DELAY_QUEUE_LENGTH: usize = 32_767;
/// A limited link queues packets for this latency, and drops further ones.
const TOKEN_BUCKET_SETTINGS: &str = "burst 16k latency 200ms";

/// The network of one run.
pub struct Network {
    /// Per host.
    namespaces: Vec<File>,
}

/// Returns the index of the host of the node with `node_index`.
pub fn find_node_host_index(node_index: usize) -> usize {
    DEVICE_HOST_INDEX + 1 + node_index
}

impl Network {
    /// Creates the network, and moves the calling thread, which must be the main one, into the router's namespace.
    pub(super) fn create(node_count: usize, spec: Option<&NetworkSpec>) -> anyhow::Result<Self> {
        enter_network_namespace()?;
        write_setting("ip_forward", "1")?;
        run_ip_commands(&format!("link set lo up\naddress add {ROUTER_ADDRESS} dev lo\n"))?;
        let namespaces = (0..find_node_host_index(node_count)).map(create_host).collect::<anyhow::Result<_>>()?;
        spec.into_iter().try_for_each(|spec| add_delays(find_node_host_index(node_count), spec))?;
        Ok(Self { namespaces })
    }

    /// Returns the nodes' IP addresses, in index order.
    pub fn list_node_addresses(&self) -> Vec<Ipv4Addr> {
        (find_node_host_index(0)..self.namespaces.len()).map(compute_address).collect()
    }

    /// Starts or stops discarding every packet to and from the nodes with `node_indexes`.
    pub fn set_packet_loss(&self, node_indexes: &[usize], is_enabled: bool) -> anyhow::Result<()> {
        let mac_address = if is_enabled { MISMATCHED_MAC_ADDRESS } else { LINK_MAC_ADDRESS };
        let links = node_indexes.iter().map(|&index| format_link_name(find_node_host_index(index)));
        run_ip_commands(&links.map(|link| format!("link set {link} address {mac_address}\n")).collect::<String>())
    }

    /// Sets or removes a limit on each direction of the links of the hosts with `host_indexes`.
    pub fn set_bandwidth_limit(&self, host_indexes: &[usize], mbit_per_s: Option<f64>) -> anyhow::Result<()> {
        let limit_link = |link: &str| {
            let command = match mbit_per_s {
                Some(rate) => format!("qdisc add dev {link} root tbf rate {rate}mbit {TOKEN_BUCKET_SETTINGS}\n"),
                None => format!("qdisc delete dev {link} root\n"),
            };
            run_batch("tc", &command)
        };
        for &host_index in host_indexes {
            limit_link(&format_link_name(host_index))?;
            run_in_thread(|| {
                self.enter_host(host_index)?;
                limit_link("eth0")
            })?;
        }
        Ok(())
    }

    /// Starts or stops discarding the packets between the nodes with `node_indexes` and all other nodes.
    pub fn set_partition(&self, node_indexes: &[usize], is_enabled: bool) -> anyhow::Result<()> {
        let (addresses, verb) = (self.list_node_addresses(), if is_enabled { "add" } else { "delete" });
        let mut commands = String::new();
        for &index in node_indexes {
            for other_index in (0..addresses.len()).filter(|other_index| !node_indexes.contains(other_index)) {
                // The priority distinguishes the equal rules of simultaneous partitions.
                let (inner, outer, priority) = (addresses[index], addresses[other_index], index + 1);
                commands += &format!("rule {verb} priority {priority} from {inner} to {outer} blackhole\n");
                commands += &format!("rule {verb} priority {priority} from {outer} to {inner} blackhole\n");
            }
        }
        run_ip_commands(&commands)
    }

    /// Returns how many packets have crossed the link of the host with `host_index`, including discarded ones.
    pub fn count_packets(&self, host_index: usize) -> anyhow::Result<u64> {
        let name = format_link_name(host_index);
        let link = procfs::net::dev_status()?.remove(&name).with_context(|| format!("link {name} does not exist"))?;
        Ok(link.sent_packets + link.recv_packets)
    }

    /// Moves the calling thread to the host with `host_index`.
    pub(super) fn enter_host(&self, host_index: usize) -> std::io::Result<()> {
        Ok(move_into_link_name_space(self.namespaces[host_index].as_fd(), Some(LinkNameSpaceType::Network))?)
    }
}

/// Creates a host with its link to the router, and returns its namespace.
fn create_host(host_index: usize) -> anyhow::Result<File> {
    let (link, address, router_pid) = (format_link_name(host_index), compute_address(host_index), std::process::id());
    let link_settings = format!("address {LINK_MAC_ADDRESS} arp off multicast off up");
    let namespace = run_in_thread(|| {
        enter_network_namespace()?;
        if host_index == DEVICE_HOST_INDEX {
            // All devices share one source address.
            write_setting("ip_local_port_range", "1024 65535")?;
            write_setting("tcp_tw_reuse", "1")?;
        }
        run_ip_commands(&format!(
            "link set lo up
             link add eth0 type veth peer name {link} netns {router_pid}
             link set eth0 {link_settings}
             address add {address} peer {ROUTER_ADDRESS} dev eth0
             route add default via {ROUTER_ADDRESS}\n"
        ))?;
        anyhow::Ok(File::open("/proc/thread-self/ns/net")?)
    })?;
    run_ip_commands(&format!("link set {link} {link_settings}\nroute add {address} dev {link}\n"))?;
    Ok(namespace)
}

/// Routes the packets between distant hosts through one device per distinct delay.
fn add_delays(host_count: usize, spec: &NetworkSpec) -> anyhow::Result<()> {
    // A delayed packet arrives on another link than its source's.
    write_setting("conf/all/rp_filter", "0")?;
    write_setting("conf/default/rp_filter", "0")?;
    let (mut device_names, mut commands) = (BTreeMap::new(), String::new());
    for source in 0..host_count {
        let (link, table) = (format_link_name(source), FIRST_DELAY_TABLE + source);
        commands += &format!("rule add priority {DELAY_RULE_PRIORITY} iif {link} lookup {table}\n");
        for target in (0..host_count).filter(|&target| target != source) {
            let delay = spec.find_delay([source, target].map(|index| index.checked_sub(find_node_host_index(0))));
            if !delay.is_zero() {
                let new_name = format!("delay-{}", device_names.len());
                let name = device_names.entry(delay).or_insert(new_name);
                commands += &format!("route add {} dev {name} table {table}\n", compute_address(target));
            }
        }
    }
    for (&delay, name) in &device_names {
        create_delay_device(name, delay).context("cannot create a device with /dev/net/tun")?;
        commands.insert_str(0, &format!("link set {name} txqueuelen {DELAY_QUEUE_LENGTH} up\n"));
    }
    run_ip_commands(&commands)
}

fn compute_address(host_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(ROUTER_ADDRESS.to_bits() + 1 + host_index as u32)
}

fn format_link_name(host_index: usize) -> String {
    format!("host-{host_index}")
}

/// Changes an IPv4 setting of the calling thread's network namespace.
fn write_setting(name: &str, value: &str) -> anyhow::Result<()> {
    fs::write(format!("/proc/sys/net/ipv4/{name}"), value).with_context(|| format!("cannot set net.ipv4.{name}"))
}

fn run_ip_commands(commands: &str) -> anyhow::Result<()> {
    run_batch("ip", commands)
}

/// Runs the `commands` of `program`, one per line, in the calling thread's network namespace.
fn run_batch(program: &str, commands: &str) -> anyhow::Result<()> {
    let mut input = tempfile::tempfile()?;
    input.write_all(commands.as_bytes()).and_then(|()| input.rewind())?;
    let output = Command::new(program).args(["-batch", "-"]).stdin(input).output();
    let output = output.with_context(|| format!("cannot run {program}, which is part of iproute2"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    Ok(())
}

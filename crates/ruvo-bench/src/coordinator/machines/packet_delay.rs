//! Delays the packets that are routed to a TUN device, and returns them to the router.
//!
//! Unlike a TCP proxy, this leaves handshakes, slow start and windows to the hosts. Unlike netem, it needs no kernel module
//! that some systems lack.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// An IP packet of the largest size, with the header that describes its offloads.
const MAX_PACKET_BYTES: usize = (64 << 10) + 64;

/// Creates the device `name` in the calling thread's network namespace, with two threads that last as long as
/// the process.
pub(super) fn create_delay_device(name: &str, delay: Duration) -> io::Result<()> {
    let mut reader = open_tun_device(name)?;
    let mut writer = reader.try_clone()?;
    // TCP's windows bound the queue.
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    std::thread::Builder::new().name("packet-reader".to_owned()).spawn(move || {
        let mut buffer = vec![0; MAX_PACKET_BYTES];
        while let Ok(length) = reader.read(&mut buffer) {
            let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
        }
    })?;
    std::thread::Builder::new().name("packet-writer".to_owned()).spawn(move || {
        for (due_at, packet) in receiver {
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            // A packet that the router rejects is lost, as on any network.
            let _ = writer.write(&packet);
        }
    })?;
    Ok(())
}

/// With the offloads, the kernel passes up to 64 KiB of a TCP stream as one packet, and computes no checksum.
#[allow(unsafe_code)]
fn open_tun_device(name: &str) -> io::Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: all zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte as libc::c_char);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as libc::c_short;
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the first request reads and writes one `ifreq`, and the second takes its argument by value.
    let has_failed = unsafe {
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) < 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(file) }
}

//! A TCP proxy whose uplink stalls and later resumes without losing bytes, as after a period of packet loss.

use std::io::{Read, Write, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{sleep, spawn};
use std::time::Duration;

use ruvo_client::ClientConfig;

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::sdk_device::SdkDevice;

/// A chunk of this size has an entry of a log. Other requests and acknowledgements are smaller.
const MIN_UPLOAD_BYTES: usize = 300;

#[derive(Default)]
pub struct StallingProxy {
    is_armed: AtomicBool,
    is_stalled: AtomicBool,
}

impl StallingProxy {
    /// Connects `device` through a new proxy to the leader of its account's shard.
    pub fn attach(cluster: &TestCluster, device: &SdkDevice) -> Arc<Self> {
        let (config, listener) = (cluster.client_config(), TcpListener::bind("127.0.0.1:0").unwrap());
        let shard_id = cluster.cluster_map().find_shard(device.account_id().shard_hash()).shard_id;
        let leader_address = config.addresses[cluster.find_leader(shard_id).index()].clone();
        let addresses = vec![listener.local_addr().unwrap().to_string()];
        device.update_relay_config(&ClientConfig { addresses, ..config.clone() }).unwrap();
        let proxy = Arc::new(Self::default());
        let forwarder = Arc::clone(&proxy);
        spawn(move || forwarder.forward(listener.accept().unwrap().0, TcpStream::connect(leader_address).unwrap()));
        device.sync(TIMEOUT).unwrap();
        proxy
    }

    /// Runs `submit`, and returns once the proxy delays the chunk with its upload.
    pub fn stall_upload(&self, submit: impl FnOnce()) {
        self.is_armed.store(true, Ordering::SeqCst);
        submit();
        wait_until("a stalled upload", || self.is_stalled.load(Ordering::SeqCst));
    }

    /// Returns once the relay has had the time to handle the delayed chunks.
    pub fn resume_uplink(&self) {
        self.is_armed.store(false, Ordering::SeqCst);
        wait_until("the resumed upload", || !self.is_stalled.load(Ordering::SeqCst));
    }

    fn forward(&self, mut device: TcpStream, mut relay: TcpStream) {
        let (mut downlink_source, mut downlink_target) = (relay.try_clone().unwrap(), device.try_clone().unwrap());
        spawn(move || copy(&mut downlink_source, &mut downlink_target));
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = device.read(&mut buffer) {
            let is_stalled = length >= MIN_UPLOAD_BYTES && self.is_armed.load(Ordering::SeqCst);
            self.is_stalled.store(is_stalled, Ordering::SeqCst);
            while is_stalled && self.is_armed.load(Ordering::SeqCst) {
                sleep(Duration::from_millis(10));
            }
            let _ = relay.write_all(&buffer[..length]);
            if is_stalled {
                sleep(Duration::from_secs(1));
                self.is_stalled.store(false, Ordering::SeqCst);
            }
        }
        let _ = relay.shutdown(Shutdown::Both);
    }
}

//! A device whose handshakes take longer than the first `connect_timeout`.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use ruvo_client::{Client, ClientConfig};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::create_directory_path;

const ROUND_TRIP: Duration = Duration::from_millis(600);

/// Copies `source` to `destination`, with a delay of half of [`ROUND_TRIP`].
fn forward_with_delay(mut source: TcpStream, mut destination: TcpStream) {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        let mut buffer = [0; 1 << 14];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            drop(sender.send((Instant::now() + ROUND_TRIP / 2, buffer[..length].to_vec())));
        }
    });
    std::thread::spawn(move || {
        for (due_at, bytes) in receiver {
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            drop(destination.write_all(&bytes));
        }
        drop(destination.shutdown(Shutdown::Write));
    });
}

/// Only the first connection of the proxy leads to the node, so a device that abandons it never connects.
#[test]
fn first_attempt_succeeds_at_a_round_trip_of_600_ms() {
    let cluster = TestCluster::start();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config =
        ClientConfig { addresses: vec![listener.local_addr().unwrap().to_string()], ..cluster.client_config().clone() };
    let (node_address, connection_count) =
        (cluster.client_config().addresses[0].clone(), Arc::new(AtomicUsize::new(0)));
    let accepted_count = Arc::clone(&connection_count);
    std::thread::spawn(move || {
        let mut silent_streams = Vec::new();
        for stream in listener.incoming().map(Result::unwrap) {
            if accepted_count.fetch_add(1, Ordering::Relaxed) == 0 {
                let node = TcpStream::connect(&node_address).unwrap();
                forward_with_delay(stream.try_clone().unwrap(), node.try_clone().unwrap());
                forward_with_delay(node, stream);
            } else {
                silent_streams.push(stream);
            }
        }
    });

    Client::create_account(create_directory_path(&cluster), &config, None, TIMEOUT).unwrap();
    assert!(connection_count.load(Ordering::Relaxed) > 1, "the next attempt must not wait for the first");
}

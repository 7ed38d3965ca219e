//! Connections that stop sending or reading cost the others nothing.

use std::io::{Read, Write};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use ruvo_protocol::limits::MAX_BODY_BYTES;
use ruvo_relay::RelayConfig;

use crate::raw_device::{
    Bystanders, RawDevice, build_cluster_options, connect_tcp, connect_tls, get_device_address, start_cluster,
    wait_until,
};

#[test]
fn half_open_connections_are_closed_at_every_stage() {
    let mut options = build_cluster_options();
    options.spec.transport.handshake_timeout = Duration::from_secs(3);
    let cluster = start_cluster(options);
    let mut bystanders = Bystanders::connect(&cluster);
    let listen = RelayConfig::read(&cluster.nodes()[0].config_path()).unwrap().listen;

    let mut sockets = Vec::new();
    for (address, socket_count) in [(listen.device, 200), (listen.peer, 200), (listen.admin, 4)] {
        for index in 0..socket_count {
            let partial_record = &[0x16, 3, 1, 1, 0, 1][..index % 7];
            sockets.push_mut(connect_tcp(&address.to_string())).write_all(partial_record).unwrap();
        }
    }
    let mut stream = connect_tls(&cluster, get_device_address(&cluster));
    stream.write_all(b"GET /v1 HTTP/1.1\r\n").unwrap();
    sockets.push(stream.sock);
    // This one completes its upgrade and never logs in.
    sockets.push(RawDevice::connect(&cluster).socket.into_inner().sock);

    bystanders.assert_delivery();
    RawDevice::sign_up(&cluster, 1);
    for mut socket in sockets {
        if let Err(error) = socket.read_to_end(&mut Vec::new()) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
    }
    bystanders.assert_delivery();
}

#[test]
fn slow_reader_stays_connected_and_receives_everything() {
    // Twice the output that a connection may hold, so the reader survives only if the node stops delivering.
    const SEND_COUNT: u8 = 255;
    let cluster = start_cluster(build_cluster_options());
    let mut bystanders = Bystanders::connect(&cluster);
    let [mut sender, mut reader] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    reader.subscribe(None);
    reader.receive_until_caught_up();
    for index in 0..SEND_COUNT {
        sender.send_body(reader.account_id, &vec![index; MAX_BODY_BYTES]);
    }
    bystanders.assert_delivery();

    reader.check_mailbox();
    let first_bytes: Vec<_> = reader.receive_until_caught_up().iter().map(|envelope| envelope.body[0]).collect();
    assert_eq!(first_bytes, Vec::from_iter(0..SEND_COUNT));
}

#[test]
fn node_survives_running_out_of_file_descriptors() {
    let cluster = start_cluster(build_cluster_options());
    let mut bystanders = Bystanders::connect(&cluster);
    let node = &cluster.nodes()[0];
    let pid = Pid::from_raw(node.find_pid().unwrap().unwrap() as i32);
    // The node derived its reserve from the limit at its start, so it does not expect this one.
    let limit = Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) };
    prlimit(pid, Resource::Nofile, limit).unwrap();

    let sockets: Vec<_> = (0..200).map(|_| connect_tcp(get_device_address(&cluster))).collect();
    wait_until(|| std::fs::read_to_string(node.log_path()).unwrap().contains("Too many open files").then_some(()));
    drop(sockets);
    RawDevice::sign_up(&cluster, 1);
    bystanders.assert_delivery();
}

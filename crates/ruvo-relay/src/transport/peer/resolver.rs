//! Host name resolution, which blocks and so has a thread of its own.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;

use ruvo_protocol::NodeId;

use crate::threads::spawn_thread;
use crate::transport::poller::Poller;

/// Resolves `host:port` addresses. Its caller has at most one request outstanding per node.
pub struct Resolver {
    request_sender: mpsc::Sender<Request>,
    result_receiver: mpsc::Receiver<(NodeId, io::Result<SocketAddr>)>,
}

struct Request {
    node_id: NodeId,
    address: String,
    attempt_index: usize,
}

impl Resolver {
    pub fn spawn(poller: &Poller) -> io::Result<Self> {
        let (request_sender, request_receiver) = mpsc::channel::<Request>();
        let (result_sender, result_receiver) = poller.create_channel();
        spawn_thread("resolver", move || {
            for request in request_receiver {
                let result = request.address.to_socket_addrs().and_then(|addresses| {
                    let index = request.attempt_index % addresses.len().max(1);
                    addresses.as_slice().get(index).copied().ok_or_else(|| io::Error::other("the host has no address"))
                });
                result_sender.send((request.node_id, result));
            }
        })?;
        Ok(Self { request_sender, result_receiver })
    }

    /// Starts to resolve `address`. Consecutive values of `attempt_index` select each of the host's addresses in turn.
    pub fn request_address(&self, node_id: NodeId, address: String, attempt_index: usize) {
        self.request_sender.send(Request { node_id, address, attempt_index }).expect("the resolver thread is running");
    }

    pub fn poll_result(&self) -> Option<(NodeId, io::Result<SocketAddr>)> {
        self.result_receiver.try_recv().ok()
    }
}

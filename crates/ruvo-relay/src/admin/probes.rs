//! Tests the link to a peer. Two followers of one leader exchange nothing, so their connection's state proves nothing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ClientConnection};
use ruvo_protocol::NodeId;

use super::client::connect_socket;
use crate::certificates::build_node_name;
use crate::tls_config::parse_name;

/// For the connection, and again for each step of the handshake. An operator waits 5 s for the answer by default.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Lists the nodes that complete no TLS handshake at their peer address in `addresses`. They are tried concurrently.
pub(crate) fn list_unreachable_peers(
    addresses: &BTreeMap<NodeId, String>,
    tls_config: &Arc<ClientConfig>,
    server_name: &str,
) -> io::Result<Vec<NodeId>> {
    let probe_peer = |node_id, address| -> io::Result<()> {
        let name = parse_name(&build_node_name(node_id, server_name)).map_err(io::Error::other)?;
        let mut connection = ClientConnection::new(tls_config.clone(), name).map_err(io::Error::other)?;
        let mut socket = connect_socket(address, PROBE_TIMEOUT)?;
        while connection.is_handshaking() {
            connection.complete_io(&mut socket)?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads = addresses.iter().map(|(&node_id, address)| {
            let find_failure = move || probe_peer(node_id, address).is_err().then_some(node_id);
            std::thread::Builder::new().name("admin".to_owned()).spawn_scoped(scope, find_failure)
        });
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        Ok(threads.into_iter().filter_map(|thread| thread.join().expect("a probe does not panic")).collect())
    })
}

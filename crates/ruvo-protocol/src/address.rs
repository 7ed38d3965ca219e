//! The address of a node that devices reach through a load balancer.
//!
//! It is `node-<node_id>@host:port`. The device connects to `host:port`, with `node-<node_id>.<server_name>` as its TLS
//! server name. Whichever node the load balancer chooses reads that name, and proxies the connection to the named node.

use std::net::SocketAddr;

use crate::{NodeId, WEBSOCKET_PATH};

/// Returns the address of `node_id` behind the load balancer at `load_balancer_address`.
pub fn format_proxied_address(node_id: NodeId, load_balancer_address: &str) -> String {
    format!("node-{node_id}@{load_balancer_address}")
}

/// Returns the node that `address` names, if any, and the `host:port` to connect to.
pub fn parse_device_address(address: &str) -> (Option<NodeId>, &str) {
    let parts = address.split_once('@').and_then(|(label, endpoint)| Some((parse_node_label(label)?, endpoint)));
    parts.map_or((None, address), |(node_id, endpoint)| (Some(node_id), endpoint))
}

/// Returns the URL at which a browser reaches `address`. A browser takes the TLS server name from the URL, so a node behind
/// a load balancer is a subdomain of that. No public authority certifies a loopback address, so that gets no TLS.
pub fn build_browser_url(address: &str) -> String {
    let is_loopback =
        address.starts_with("localhost:") || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    match parse_device_address(address) {
        (Some(node_id), endpoint) => format!("wss://{}{WEBSOCKET_PATH}", build_node_name(node_id, endpoint)),
        (None, endpoint) => format!("{}://{endpoint}{WEBSOCKET_PATH}", if is_loopback { "ws" } else { "wss" }),
    }
}

/// Returns the name that only the certificate of `node_id` carries.
pub fn build_node_name(node_id: NodeId, server_name: &str) -> String {
    format!("node-{node_id}.{server_name}")
}

/// Returns the node for which [`build_node_name`] returns `name`.
pub fn parse_node_name(name: &str, server_name: &str) -> Option<NodeId> {
    let (label, suffix) = name.split_once('.')?;
    parse_node_label(label).filter(|_| suffix.eq_ignore_ascii_case(server_name))
}

fn parse_node_label(label: &str) -> Option<NodeId> {
    label.strip_prefix("node-")?.parse().ok().map(NodeId)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_and_names_round_trip() {
        let address = format_proxied_address(NodeId(12), "[::1]:443");
        assert_eq!(parse_device_address(&address), (Some(NodeId(12)), "[::1]:443"));
        assert_eq!(parse_device_address("node-1.example:443"), (None, "node-1.example:443"));
        assert_eq!(parse_node_name(&build_node_name(NodeId(7), "relay.example"), "Relay.Example"), Some(NodeId(7)));
        assert_eq!(parse_node_name("node-7.other.example", "relay.example"), None);
        assert_eq!(parse_node_name("relay.example", "relay.example"), None);
    }

    #[test]
    fn browser_omits_tls_only_for_loopback() {
        for (address, expected_url) in [
            ("127.0.0.1:7400", "ws://127.0.0.1:7400/v1"),
            ("[::1]:7400", "ws://[::1]:7400/v1"),
            ("localhost:7400", "ws://localhost:7400/v1"),
            ("localhost.example.com:7400", "wss://localhost.example.com:7400/v1"),
            ("192.0.2.1:7400", "wss://192.0.2.1:7400/v1"),
            ("node-2@chat.example.com:443", "wss://node-2.chat.example.com:443/v1"),
        ] {
            assert_eq!(build_browser_url(address), expected_url);
        }
    }
}

//! What precedes a device's TLS session behind a load balancer: a PROXY protocol header, and the ClientHello.

use std::io;
use std::net::SocketAddr;

use ppp::{PartialResult, v1, v2};
use rustls::server::Acceptor;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::LoadBalancerOptions;

/// The limit for the header, and for the ClientHello.
const MAX_PREAMBLE_BYTES: usize = 16 << 10;
/// The first byte of a TLS handshake record.
const TLS_HANDSHAKE_CONTENT_TYPE: u8 = 0x16;
/// Marks the header with which one node proxies to another. It is in the range that the protocol leaves to applications.
const RELAY_TLV_TYPE: u8 = 0xe0;
const RELAY_TLV_VALUE: &[u8] = b"ruvo";

/// The start of a connection.
#[derive(Debug, Default, PartialEq)]
pub struct Preamble {
    /// From the header, if `proxy_protocol` is set and the header has one.
    pub client_address: Option<SocketAddr>,
    /// Whether another node has already proxied the connection.
    pub is_from_node: bool,
    /// From the ClientHello, which is parsed only in proxy mode.
    pub server_name: Option<String>,
    /// What was read after the header.
    pub tls_input: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum PreambleError {
    #[error("the other side closed the connection")]
    Closed,
    #[error("load_balancer.proxy_protocol is true, but the connection has no PROXY header")]
    MissingHeader,
    #[error("the PROXY header is invalid: {0}")]
    InvalidHeader(String),
    #[error("the PROXY header or the ClientHello exceeds {MAX_PREAMBLE_BYTES} bytes")]
    Oversized,
}

/// Returns the PROXY header with which a node passes on the connection of `client_address`.
pub fn encode_relay_header(client_address: SocketAddr) -> Vec<u8> {
    let version_command = v2::Version::Two | v2::Command::Proxy;
    // No node reads the destination address, which must have the same family.
    let builder = v2::Builder::with_addresses(version_command, v2::Protocol::Stream, (client_address, client_address));
    builder.write_tlv(RELAY_TLV_TYPE, RELAY_TLV_VALUE).and_then(v2::Builder::build).expect("the header is short")
}

/// Reads the header and, in proxy mode, the ClientHello. Invalid TLS is left for the node to answer.
pub async fn read_preamble(
    socket: &mut (impl AsyncRead + Unpin),
    options: &LoadBalancerOptions,
) -> Result<Preamble, PreambleError> {
    let mut input = Vec::new();
    read_more(socket, &mut input).await?;
    let mut preamble = Preamble::default();
    if input[0] != TLS_HANDSHAKE_CONTENT_TYPE {
        let header_bytes = loop {
            match parse_header(&input, &mut preamble)? {
                Some(header_bytes) => break header_bytes,
                None => read_more(socket, &mut input).await?,
            }
        };
        input.drain(..header_bytes);
        // Without the option, the load balancer passes on whatever header a device sends.
        preamble.client_address = preamble.client_address.filter(|_| options.proxy_protocol);
    } else if options.proxy_protocol {
        return Err(PreambleError::MissingHeader);
    }
    if options.address.is_some() {
        preamble.server_name = read_server_name(socket, &mut input).await?;
    }
    Ok(Preamble { tls_input: input, ..preamble })
}

/// Returns the length of the header at the start of `input`, or `None` if it is incomplete.
fn parse_header(input: &[u8], preamble: &mut Preamble) -> Result<Option<usize>, PreambleError> {
    if input[0] == v2::PROTOCOL_PREFIX[0] {
        let result = v2::Header::try_from(input);
        if result.is_incomplete() {
            return Ok(None);
        }
        let header = result.map_err(|error| PreambleError::InvalidHeader(error.to_string()))?;
        preamble.client_address = match header.addresses {
            _ if header.command == v2::Command::Local => None,
            v2::Addresses::IPv4(addresses) => Some((addresses.source_address, addresses.source_port).into()),
            v2::Addresses::IPv6(addresses) => Some((addresses.source_address, addresses.source_port).into()),
            _ => None,
        };
        preamble.is_from_node =
            header.tlvs().map_while(Result::ok).any(|tlv| tlv.kind == RELAY_TLV_TYPE && tlv.value == RELAY_TLV_VALUE);
        return Ok(Some(header.len()));
    }
    // The parser takes a truncated address for an invalid one, so it gets only whole lines.
    let Some(last_index) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    let header =
        v1::Header::try_from(&input[..=last_index]).map_err(|error| PreambleError::InvalidHeader(error.to_string()))?;
    preamble.client_address = match header.addresses {
        v1::Addresses::Tcp4(addresses) => Some((addresses.source_address, addresses.source_port).into()),
        v1::Addresses::Tcp6(addresses) => Some((addresses.source_address, addresses.source_port).into()),
        v1::Addresses::Unknown => None,
    };
    Ok(Some(last_index + 1))
}

async fn read_server_name(
    socket: &mut (impl AsyncRead + Unpin),
    input: &mut Vec<u8>,
) -> Result<Option<String>, PreambleError> {
    let (mut acceptor, mut parsed_bytes) = (Acceptor::default(), 0);
    loop {
        if parsed_bytes == input.len() {
            read_more(socket, input).await?;
        }
        let Ok(read_bytes) = acceptor.read_tls(&mut &input[parsed_bytes..]) else { return Ok(None) };
        parsed_bytes += read_bytes;
        match acceptor.accept() {
            Ok(Some(accepted)) => return Ok(accepted.client_hello().server_name().map(str::to_owned)),
            Ok(None) => {}
            Err(_) => return Ok(None),
        }
    }
}

async fn read_more(socket: &mut (impl AsyncRead + Unpin), input: &mut Vec<u8>) -> Result<(), PreambleError> {
    let remaining_bytes = MAX_PREAMBLE_BYTES - input.len();
    if remaining_bytes == 0 {
        return Err(PreambleError::Oversized);
    }
    input.reserve(remaining_bytes.min(2 << 10));
    let result: io::Result<usize> = socket.take(remaining_bytes as u64).read_buf(input).await;
    if result.unwrap_or(0) == 0 { Err(PreambleError::Closed) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::testing::{TestCluster, build_proptest_config};
    use crate::tls_config::{TlsIdentity, parse_name};

    const NAME: &str = "node-2.relay.test";

    fn encode_client_hello() -> Vec<u8> {
        let cluster = TestCluster::new(1);
        let config = TlsIdentity::read(&cluster.issue_node_files(0)).unwrap().build_client_config().unwrap();
        let mut hello = Vec::new();
        rustls::ClientConnection::new(config, parse_name(NAME).unwrap()).unwrap().write_tls(&mut hello).unwrap();
        hello
    }

    /// Reads `input` in pieces of `piece_bytes`.
    fn parse_input(input: &[u8], piece_bytes: usize, proxy_protocol: bool) -> Result<Preamble, PreambleError> {
        let options = LoadBalancerOptions { address: Some("chat.test:443".to_owned()), proxy_protocol };
        let (mut writer, mut reader) = tokio::io::duplex(piece_bytes);
        let write = async move { drop(writer.write_all(input).await) };
        let read = async move { read_preamble(&mut reader, &options).await };
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async { tokio::join!(write, read).1 })
    }

    #[test]
    fn both_header_versions_are_parsed_from_pieces_of_any_size() {
        let hello = encode_client_hello();
        let client_address: SocketAddr = "[2001:db8::1]:5000".parse().unwrap();
        let text_header = b"PROXY TCP6 2001:db8::1 ::1 5000 443\r\n".to_vec();
        for (header, is_from_node) in [(text_header, false), (encode_relay_header(client_address), true)] {
            for piece_bytes in [1, 7, 1 << 16] {
                let preamble = parse_input(&[&header[..], &hello].concat(), piece_bytes, true).unwrap();
                let (client_address, server_name) = (Some(client_address), Some(NAME.to_owned()));
                assert_eq!(preamble, Preamble { client_address, is_from_node, server_name, tls_input: hello.clone() });
            }
        }
    }

    #[test]
    fn proxy_protocol_requires_a_header_and_only_then_believes_it() {
        let hello = encode_client_hello();
        assert!(matches!(parse_input(&hello, 64, true), Err(PreambleError::MissingHeader)));
        assert_eq!(parse_input(&hello, 64, false).unwrap().server_name.as_deref(), Some(NAME));
        let input = [&b"PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n"[..], &hello].concat();
        assert_eq!(parse_input(&input, 64, false).unwrap().client_address, None);
        assert!(matches!(parse_input(b"GET / HTTP/1.1\r\n", 64, true), Err(PreambleError::InvalidHeader(_))));
        assert!(matches!(parse_input(&[b'P'; 20_000], 4_096, true), Err(PreambleError::Oversized)));
    }

    proptest! {
        #![proptest_config(build_proptest_config(4_000))]

        #[test]
        fn parse_header_stays_within_mutated_input(
            is_text: bool,
            mutations in prop::collection::vec((0..35_usize, any::<u8>()), 1..4),
        ) {
            let mut input = match is_text {
                true => b"PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n".to_vec(),
                false => encode_relay_header(([192, 0, 2, 1], 1).into()),
            };
            for (index, byte) in mutations {
                input[index] = byte;
            }
            let header_bytes = parse_header(&input, &mut Preamble::default()).unwrap_or_default();
            prop_assert!(header_bytes.unwrap_or(0) <= input.len());
        }
    }
}

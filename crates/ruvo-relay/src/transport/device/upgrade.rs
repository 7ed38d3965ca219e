//! The HTTP request that opens a WebSocket, and its response.

use ruvo_protocol::{FRAGMENT_SUBPROTOCOL, WEBSOCKET_PATH};
use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};
use tungstenite::http::header::SEC_WEBSOCKET_PROTOCOL;
use tungstenite::http::{HeaderValue, StatusCode};

/// The size of the request line and headers.
pub const MAX_REQUEST_BYTES: usize = 8 << 10;

/// Why a request opens no WebSocket.
#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error("the request exceeds {MAX_REQUEST_BYTES} bytes")]
    Oversized,
    #[error("the WebSocket endpoint is {WEBSOCKET_PATH}")]
    UnknownPath,
    #[error("{0}")]
    Invalid(#[from] tungstenite::Error),
}

/// An accepted request.
#[derive(Debug, PartialEq, Eq)]
pub struct Upgrade {
    pub request_bytes: usize,
    /// Whether it has selected [`FRAGMENT_SUBPROTOCOL`].
    pub uses_fragments: bool,
}

/// If `input` starts with a complete request, appends the response to `output`.
pub fn accept_upgrade(input: &[u8], output: &mut Vec<u8>) -> Result<Option<Upgrade>, UpgradeError> {
    let Some((request_bytes, request)) = Request::try_parse(&input[..input.len().min(MAX_REQUEST_BYTES)])? else {
        return if input.len() < MAX_REQUEST_BYTES { Ok(None) } else { Err(UpgradeError::Oversized) };
    };
    if request.uri().path() != WEBSOCKET_PATH {
        return Err(UpgradeError::UnknownPath);
    }
    let mut response = create_response(&request)?;
    let offers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).iter().filter_map(|value| value.to_str().ok());
    let uses_fragments = offers.flat_map(|names| names.split(',')).any(|name| name.trim() == FRAGMENT_SUBPROTOCOL);
    if uses_fragments {
        response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(FRAGMENT_SUBPROTOCOL));
    }
    write_response(output, &response)?;
    Ok(Some(Upgrade { request_bytes, uses_fragments }))
}

impl UpgradeError {
    /// Returns the HTTP response that reports this error.
    pub fn build_response(&self) -> Vec<u8> {
        let status = match self {
            Self::Oversized => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            Self::UnknownPath => StatusCode::NOT_FOUND,
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
        };
        let body = format!("{self}\n");
        let headers = "Connection: close\r\nContent-Type: text/plain\r\nSec-WebSocket-Version: 13";
        format!("HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into_bytes()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{UPGRADE_REQUEST, build_proptest_config};

    #[test]
    fn accept_upgrade_waits_for_the_complete_request() {
        let mut output = Vec::new();
        for length in 0..UPGRADE_REQUEST.len() {
            assert_eq!(accept_upgrade(&UPGRADE_REQUEST.as_bytes()[..length], &mut output).unwrap(), None);
        }
        let input = format!("{UPGRADE_REQUEST}first frame");
        let expected_upgrade = Upgrade { request_bytes: UPGRADE_REQUEST.len(), uses_fragments: false };
        assert_eq!(accept_upgrade(input.as_bytes(), &mut output).unwrap(), Some(expected_upgrade));
        // The example of RFC 6455, section 1.3.
        assert!(String::from_utf8(output).unwrap().contains("s3pPLMBiTxaQ9kYGzzhZRbK+xOo="));
    }

    proptest! {
        #![proptest_config(build_proptest_config(4_000))]

        #[test]
        fn accept_upgrade_never_panics_on_mutated_requests(
            mutations in prop::collection::vec((0..UPGRADE_REQUEST.len(), any::<u8>()), 1..6),
        ) {
            let mut input = UPGRADE_REQUEST.as_bytes().to_vec();
            for (index, byte) in mutations {
                input[index] = byte;
            }
            let mut output = Vec::new();
            let is_accepted = matches!(accept_upgrade(&input, &mut output), Ok(Some(_)));
            prop_assert_eq!(output.starts_with(b"HTTP/1.1 101"), is_accepted);
        }
    }
}

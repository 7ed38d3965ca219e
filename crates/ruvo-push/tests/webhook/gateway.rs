//! A push gateway on a loopback port, whose responses the test supplies.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use ruvo_push::PushConfig;
use serde_json::Value;

/// Bounds every wait. It is far above any expected duration, so that a loaded machine passes.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The Base64 form of 24 bytes with the value 0.
const SECRET: &str = "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

pub struct Gateway {
    /// Has short retry delays.
    pub config: PushConfig,
    requests: Receiver<Request>,
    _directory: tempfile::TempDir,
}

/// Dropping it closes the connection without a response.
pub struct Request {
    pub path: String,
    pub headers: HashMap<String, String>,
    pub body: Vec<u8>,
    pub received_at: Instant,
    response: Sender<String>,
}

impl Gateway {
    pub fn start(scheme: &str) -> Self {
        let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let write_file = |name, text: &str| {
            std::fs::write(directory.path().join(name), text).unwrap();
            directory.path().join(name)
        };
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let config = PushConfig {
            url: format!("{scheme}://{}/wake", listener.local_addr().unwrap()),
            secret_file: write_file("secret", SECRET),
            ca_certificate: (scheme == "https").then(|| write_file("ca.pem", &identity.cert.pem())),
            request_timeout: TIMEOUT,
            min_retry_delay: Duration::from_millis(20),
            ..PushConfig::default()
        };
        let tls_config = (scheme == "https").then(|| {
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            let builder = rustls::ServerConfig::builder_with_provider(provider);
            let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
            Arc::new(builder.with_single_cert(vec![identity.cert.into()], identity.signing_key.into()).unwrap())
        });
        let (sender, requests) = channel();
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let session = tls_config.clone().map(|config| rustls::ServerConnection::new(config).unwrap());
                let sender = sender.clone();
                std::thread::spawn(move || match session {
                    Some(session) => serve_connection(rustls::StreamOwned::new(session, socket), &sender),
                    None => serve_connection(socket, &sender),
                });
            }
        });
        Self { config, requests, _directory: directory }
    }

    pub fn receive_request(&self) -> Request {
        self.requests.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn has_request(&self) -> bool {
        self.requests.try_recv().is_ok()
    }
}

impl Request {
    pub fn parse_body(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    pub fn list_sequences(&self) -> Vec<u64> {
        let body = self.parse_body();
        body["wake_ups"].as_array().unwrap().iter().map(|item| item["sequence"].as_u64().unwrap()).collect()
    }

    /// Each of `headers` ends with CRLF.
    pub fn respond(&self, status: u16, headers: &str, body: &str) {
        let response = format!("HTTP/1.1 {status} Test\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
        self.response.send(response).unwrap();
    }
}

/// Returns when either side ends the connection.
fn serve_connection(stream: impl Read + Write, requests: &Sender<Request>) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            stream.read_until(b'\n', &mut head).ok().filter(|&length| length > 0)?;
        }
        let mut header_buffer = [httparse::EMPTY_HEADER; 16];
        let mut request = httparse::Request::new(&mut header_buffer);
        request.parse(&head).unwrap();
        assert_eq!(request.method, Some("POST"));
        let headers: HashMap<_, _> = (request.headers.iter())
            .map(|header| (header.name.to_lowercase(), str::from_utf8(header.value).unwrap().to_owned()))
            .collect();
        let mut body = vec![0; headers["content-length"].parse().unwrap()];
        stream.read_exact(&mut body).ok()?;
        let (response, responses) = channel();
        let path = request.path.unwrap().to_owned();
        requests.send(Request { path, headers, body, received_at: Instant::now(), response }).ok()?;
        stream.get_mut().write_all(responses.recv().ok()?.as_bytes()).ok()?;
        stream.get_mut().flush().ok()?;
    }
}

//! What a device reports if a node ends a connection before the WebSocket upgrade is complete.

use std::io::Read;
use std::net::{Shutdown, TcpListener};
use std::sync::Arc;

use ruvo_protocol::ClientConfig;
use ruvo_session::transport::Connector;

use crate::fixture::TestCluster;

#[tokio::test]
async fn connection_that_ends_during_the_upgrade_is_reported_without_tls_internals() {
    let client_config = TestCluster::start().client_config().clone();
    let identity = rcgen::generate_simple_self_signed([client_config.server_name.clone()]).unwrap();
    let connector = Connector::new(&ClientConfig { ca_certificate: identity.cert.pem(), ..client_config }).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let server_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.into()], identity.signing_key.into())
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = std::thread::spawn(move || {
        let connection = rustls::ServerConnection::new(Arc::new(server_config)).unwrap();
        let mut stream = rustls::StreamOwned::new(connection, listener.accept().unwrap().0);
        stream.read_exact(&mut [0]).unwrap();
        stream.sock.shutdown(Shutdown::Write).unwrap();
        // Closing the socket with unread data would reset the connection instead.
        stream
    });

    let error = connector.connect(&address).await.unwrap_err().to_string();
    assert!(error.ends_with("failed: the connection to the relay ended unexpectedly"), "{error}");
    server.join().unwrap();
}

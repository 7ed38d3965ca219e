//! Mutual TLS from a shared secret.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rcgen::{CertificateParams, KeyPair, PKCS_ED25519};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use sha2::{Digest, Sha256};

use super::PROTOCOL_NAME;

const MIN_SECRET_BYTES: usize = 32;
const SERVER_NAME: &str = "generator.ruvo.internal";
/// What precedes the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410, section 10.3).
const ED25519_PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The credential of a coordinator and its generators. Each derives the same self-signed certificate from the secret,
/// presents it, and trusts no other.
#[derive(Clone)]
pub struct ControlKey {
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

impl ControlKey {
    /// Reads the secret, which is the whole file at `path`, without surrounding whitespace.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let contents = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let secret = contents.trim_ascii();
        ensure!(
            secret.len() >= MIN_SECRET_BYTES,
            "the key in {} has {} bytes, but must have at least {MIN_SECRET_BYTES}",
            path.display(),
            secret.len()
        );
        let key = PrivatePkcs8KeyDer::from([ED25519_PKCS8_PREFIX, &Sha256::digest(secret)].concat());
        let key_pair = KeyPair::from_pkcs8_der_and_sign_algo(&key, &PKCS_ED25519)?;
        let certificate = CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&key_pair)?.der().clone();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let (roots, key, provider) =
            (Arc::new(roots), PrivateKeyDer::from(key), Arc::new(aws_lc_rs::default_provider()));

        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client_config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![certificate], key)?;
        server_config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        server_config.send_tls13_tickets = 0;
        Ok(Self { client_config: Arc::new(client_config), server_config: Arc::new(server_config) })
    }

    pub(super) fn create_client(&self) -> Result<ClientConnection, rustls::Error> {
        ClientConnection::new(self.client_config.clone(), SERVER_NAME.try_into().expect("SERVER_NAME is a DNS name"))
    }

    pub(super) fn create_server(&self) -> Result<ServerConnection, rustls::Error> {
        ServerConnection::new(self.server_config.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(secret: &str) -> anyhow::Result<ControlKey> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(file.path(), secret)?;
        ControlKey::read(file.path())
    }

    /// Returns the server's verdict on a client that trusts it, and presents the certificate of `client_key`.
    fn authenticate_client(server_key: &ControlKey, client_key: &ControlKey) -> Result<(), rustls::Error> {
        let mut config = ClientConfig::clone(&server_key.client_config);
        config.client_auth_cert_resolver = client_key.client_config.client_auth_cert_resolver.clone();
        let mut client = ControlKey { client_config: Arc::new(config), ..server_key.clone() }.create_client()?;
        let mut server = server_key.create_server()?;
        while server.is_handshaking() {
            let mut bytes = Vec::new();
            client.write_tls(&mut bytes).unwrap();
            server.read_tls(&mut &bytes[..]).unwrap();
            server.process_new_packets()?;
            bytes.clear();
            server.write_tls(&mut bytes).unwrap();
            client.read_tls(&mut &bytes[..]).unwrap();
            client.process_new_packets().unwrap();
        }
        Ok(())
    }

    #[test]
    fn server_accepts_only_a_client_with_its_secret() {
        let secret = "a".repeat(MIN_SECRET_BYTES);
        let key = create_key(&secret).unwrap();
        assert_eq!(authenticate_client(&key, &create_key(&format!("{secret}\r\n")).unwrap()), Ok(()));
        let result = authenticate_client(&key, &create_key(&secret.repeat(2)).unwrap());
        assert!(matches!(result, Err(rustls::Error::InvalidCertificate(_))), "{result:?}");
        assert!(create_key(&secret[1..]).is_err());
    }
}

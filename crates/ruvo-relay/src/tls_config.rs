//! The rustls configurations of the three listeners and their clients. All use TLS 1.3, and only devices resume sessions.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};

use crate::admin::CertificateStatus;
use crate::certificates::build_node_name;
use crate::public_certificate::{CertificateSelector, read_public_certificate};
use crate::{RelayConfig, TlsFiles};

/// The contents of [`TlsFiles`].
pub(crate) struct TlsIdentity {
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    private_key: PrivateKeyDer<'static>,
}

/// The certificates that another node proved in a handshake, and the time of that.
pub(crate) struct PeerChain {
    certificates: Vec<CertificateDer<'static>>,
    verified_at: UnixTime,
}

impl PeerChain {
    /// Returns `None` until the handshake has verified a certificate.
    pub fn from_handshake(connection: &CommonState) -> Option<Self> {
        Some(Self { certificates: connection.peer_certificates()?.to_vec(), verified_at: UnixTime::now() })
    }

    /// Checks that the handshake would also have succeeded with the authorities of `verifier`.
    pub fn verify(&self, verifier: &dyn ClientCertVerifier) -> Result<(), rustls::Error> {
        let (certificate, intermediates) =
            self.certificates.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        verifier.verify_client_cert(certificate, intermediates, self.verified_at).map(drop)
    }
}

/// Why the certificates cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TlsConfigError {
    #[error("cannot read {key} from the PEM file {}", path.display())]
    Read { key: &'static str, path: PathBuf, source: pem::Error },
    #[error("tls.certificate or tls.private_key is invalid, or they do not match")]
    Invalid(#[from] rustls::Error),
    #[error("tls.certificate is not valid now, or no authority in tls.ca_certificate signed it")]
    Untrusted(#[source] rustls::Error),
    #[error("peers would refuse tls.certificate when this node connects to them")]
    NotForClients(#[source] rustls::Error),
    #[error("tls.ca_certificate is invalid")]
    Authority(#[from] VerifierBuilderError),
    #[error("{name:?} is not a DNS name")]
    InvalidName { name: String },
    #[error("the certificate does not carry the name {name}")]
    MissingName { name: String },
    #[error("browsers.certificate or browsers.private_key is invalid, or they do not match")]
    InvalidPublicCertificate(#[source] rustls::Error),
    #[error(
        "browsers.certificate carries the name {name}, for which devices need tls.certificate; use a name outside server_name"
    )]
    PrivateNameInPublicCertificate { name: String },
}

impl TlsIdentity {
    pub fn read(files: &TlsFiles) -> Result<Self, TlsConfigError> {
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates("tls.ca_certificate", &files.ca_certificate)? {
            roots.add(certificate)?;
        }
        let private_key = read_private_key("tls.private_key", &files.private_key)?;
        // AES-128-GCM has the fewest rounds, and the handshake that it selects hashes with SHA-256.
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let chain = read_certificates("tls.certificate", &files.certificate)?;
        Ok(Self { provider: Arc::new(provider), roots: Arc::new(roots), chain, private_key })
    }

    /// Checks that the own certificate carries `name`.
    pub fn verify_own_name(&self, name: &str) -> Result<(), TlsConfigError> {
        verify_name(self.chain.first(), name)
    }

    /// Checks that a client with the same authorities would accept the own certificate for `server_name` now, and so
    /// would a server.
    pub fn verify_own_chain(&self, server_name: &str) -> Result<(), TlsConfigError> {
        let verifier =
            WebPkiServerVerifier::builder_with_provider(self.roots.clone(), self.provider.clone()).build()?;
        let name = parse_name(server_name)?;
        let result = verifier.verify_server_cert(&self.chain[0], &self.chain[1..], &name, &[], UnixTime::now());
        result.map_err(TlsConfigError::Untrusted)?;
        let result =
            self.build_client_verifier()?.verify_client_cert(&self.chain[0], &self.chain[1..], UnixTime::now());
        result.map(drop).map_err(TlsConfigError::NotForClients)
    }

    pub fn describe_certificate(&self) -> Result<CertificateStatus, TlsConfigError> {
        let chain = self.chain.iter().map(|der| x509_parser::parse_x509_certificate(der).map(|(_, parsed)| parsed));
        let chain: Vec<_> =
            chain.collect::<Result<_, _>>().map_err(|_| rustls::Error::from(rustls::CertificateError::BadEncoding))?;
        let expiry_times_s = chain.iter().map(|certificate| certificate.validity().not_after.timestamp());
        Ok(CertificateStatus {
            serial_number: chain[0].serial.to_str_radix(16),
            expires_at_s: expiry_times_s.min().unwrap_or(0).max(0) as u64,
            authority_count: self.roots.len(),
        })
    }

    /// Returns the configuration of the device listener, which asks for no client certificate.
    ///
    /// Its ticket key exists only in memory, is replaced every 6 hours, and decrypts for 6 more. It accepts no early data.
    pub fn build_device_server_config(&self, relay: &RelayConfig) -> Result<Arc<ServerConfig>, TlsConfigError> {
        let mut config = self.build_server_config(WebPkiClientVerifier::no_client_auth())?;
        (config.ticketer, config.send_tls13_tickets) = (aws_lc_rs::Ticketer::new()?, 1);
        if let (Some(certificate), Some(private_key)) = (&relay.browsers.certificate, &relay.browsers.private_key) {
            let (server_name, node_name) =
                (relay.server_name.clone(), build_node_name(relay.node_id, &relay.server_name));
            let public_key =
                read_public_certificate([certificate, private_key], [&server_name, &node_name], &self.provider)?;
            let selector = CertificateSelector { node_key: config.cert_resolver.clone(), public_key, server_name };
            config.cert_resolver = Arc::new(selector);
        }
        Ok(Arc::new(config))
    }

    /// Returns the configuration of a listener that requires a certificate from the cluster's authority. The caller
    /// must still check the certificate's name with [`verify_peer_name`].
    pub fn build_mutual_server_config(&self) -> Result<Arc<ServerConfig>, TlsConfigError> {
        self.build_server_config(self.build_client_verifier()?).map(Arc::new)
    }

    /// Returns the verifier of the certificates that the cluster's authorities signed.
    pub fn build_client_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, TlsConfigError> {
        Ok(WebPkiClientVerifier::builder_with_provider(self.roots.clone(), self.provider.clone()).build()?)
    }

    /// Returns the configuration of a client that presents the own certificate.
    pub fn build_client_config(&self) -> Result<Arc<ClientConfig>, TlsConfigError> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(self.roots.clone())
            .with_client_auth_cert(self.chain.clone(), self.private_key.clone_key())?;
        config.enable_secret_extraction = true;
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn build_server_config(&self, verifier: Arc<dyn ClientCertVerifier>) -> Result<ServerConfig, TlsConfigError> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(self.chain.clone(), self.private_key.clone_key())?;
        config.enable_secret_extraction = true;
        config.ignore_client_order = true;
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(config)
    }
}

/// Checks that the certificate that the other party proved in its handshake carries `name`.
pub(crate) fn verify_peer_name(connection: Option<&CommonState>, name: &str) -> Result<(), TlsConfigError> {
    verify_name(connection.and_then(CommonState::peer_certificates).and_then(<[_]>::first), name)
}

pub(crate) fn parse_name(name: &str) -> Result<ServerName<'static>, TlsConfigError> {
    ServerName::try_from(name.to_owned()).map_err(|_| TlsConfigError::InvalidName { name: name.to_owned() })
}

pub(crate) fn verify_name(certificate: Option<&CertificateDer<'_>>, name: &str) -> Result<(), TlsConfigError> {
    let build_error = || TlsConfigError::MissingName { name: name.to_owned() };
    let certificate = ParsedCertificate::try_from(certificate.ok_or_else(build_error)?)?;
    rustls::client::verify_server_name(&certificate, &parse_name(name)?).map_err(|_| build_error())
}

/// Removes the byte order marks, of which concatenated files have several. A parser skips the section that follows one.
pub(crate) fn read_pem_file(path: &Path) -> std::io::Result<String> {
    Ok(String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', ""))
}

pub(crate) fn read_private_key(key: &'static str, path: &Path) -> Result<PrivateKeyDer<'static>, TlsConfigError> {
    read_pem_file(path)
        .map_err(pem::Error::Io)
        .and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()))
        .map_err(|source| TlsConfigError::Read { key, path: path.to_owned(), source })
}

pub(crate) fn read_certificates(
    key: &'static str,
    path: &Path,
) -> Result<Vec<CertificateDer<'static>>, TlsConfigError> {
    read_pem_file(path)
        .map_err(pem::Error::Io)
        .and_then(|text| CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>())
        .and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) })
        .map_err(|source| TlsConfigError::Read { key, path: path.to_owned(), source })
}

#[cfg(test)]
mod tests {
    use crate::testing::TestCluster;

    #[test]
    fn byte_order_marks_hide_no_certificate_or_key() {
        let cluster = TestCluster::new(1);
        let files = cluster.issue_node_files(0);
        for (path, copy_count) in [(&files.ca_certificate, 2), (&files.certificate, 1), (&files.private_key, 1)] {
            let text = format!("\u{feff}{}", std::fs::read_to_string(path).unwrap().replace('\n', "\r\n"));
            std::fs::write(path, text.repeat(copy_count)).unwrap();
        }
        assert_eq!(super::TlsIdentity::read(&files).unwrap().roots.len(), 2);
    }

    #[test]
    fn status_has_the_earliest_expiry_of_the_chain() {
        let mut identity = super::TlsIdentity::read(&TestCluster::new(1).issue_node_files(0)).unwrap();
        let mut parameters = rcgen::CertificateParams::default();
        parameters.not_after = rcgen::date_time_ymd(2001, 1, 1);
        identity.chain.push(parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().der().clone());
        assert_eq!(identity.describe_certificate().unwrap().expires_at_s, 978_307_200);
    }
}

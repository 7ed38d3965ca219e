//! The certificate for browsers, which do not trust the cluster's authority. The TLS server name selects it.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::tls_config::{TlsConfigError, read_certificates, read_private_key, verify_name};

/// Presents the public certificate for its own names, and the node's certificate for all others.
#[derive(Debug)]
pub(crate) struct CertificateSelector {
    pub node_key: Arc<dyn ResolvesServerCert>,
    pub public_key: Arc<CertifiedKey>,
    pub server_name: String,
}

impl ResolvesServerCert for CertificateSelector {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        // The first test spares the SDK's handshakes the parsing of a certificate.
        let is_public = |name| name != self.server_name && verify_name(self.public_key.cert.first(), name).is_ok();
        if hello.server_name().is_some_and(is_public) {
            Some(self.public_key.clone())
        } else {
            self.node_key.resolve(hello)
        }
    }
}

/// Reads the certificate and its key, and checks that it has none of `private_names`, for which the SDK would refuse it.
pub(crate) fn read_public_certificate(
    [certificate_path, private_key_path]: [&Path; 2],
    private_names: [&str; 2],
    provider: &CryptoProvider,
) -> Result<Arc<CertifiedKey>, TlsConfigError> {
    let chain = read_certificates("browsers.certificate", certificate_path)?;
    if let Some(name) = private_names.into_iter().find(|name| verify_name(chain.first(), name).is_ok()) {
        return Err(TlsConfigError::PrivateNameInPublicCertificate { name: name.to_owned() });
    }
    let private_key = read_private_key("browsers.private_key", private_key_path)?;
    CertifiedKey::from_der(chain, private_key, provider).map(Arc::new).map_err(TlsConfigError::InvalidPublicCertificate)
}

//! The cluster's certificate authority, and the names by which a certificate identifies a node or an operator.
//!
//! All keys are ECDSA P-256: a P-384 key costs a node almost twice the CPU per TLS handshake.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use ruvo_protocol::NodeId;
pub(crate) use ruvo_protocol::build_node_name;
use x509_parser::pem::Pem;

/// Issues the certificates of one cluster.
pub struct CertificateAuthority {
    credential: Credential,
    issuer: Issuer<'static, KeyPair>,
}

/// A certificate and its private key, both in PEM.
#[derive(Clone)]
pub struct Credential {
    /// The certificate.
    pub certificate: String,
    /// The private key, in PKCS #8.
    pub private_key: String,
}

/// Why a certificate cannot be issued, read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CertificateError {
    #[error("cannot issue a certificate")]
    Issue(#[from] rcgen::Error),
    #[error("ca_private_key belongs to no certificate of tls.ca_certificate")]
    KeyMismatch,
    #[error("cannot read {}", path.display())]
    Read { path: PathBuf, source: std::io::Error },
    #[error("cannot create {}", path.display())]
    Create { path: PathBuf, source: std::io::Error },
}

impl CertificateAuthority {
    /// Creates an authority with a new key.
    pub fn generate() -> Result<Self, CertificateError> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "Ruvo cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = parameters.self_signed(&key)?.pem();
        Self::from_credential(Credential { certificate, private_key: key.serialize_pem() })
    }

    /// Restores an authority from its [`Self::credential`]. During a replacement, that also has another authority's certificate.
    pub fn from_credential(credential: Credential) -> Result<Self, CertificateError> {
        let key = KeyPair::from_pem(&credential.private_key)?;
        let has_key = |pem: &Pem| {
            pem.parse_x509().is_ok_and(|it| *it.public_key().subject_public_key.data == *key.public_key_raw())
        };
        let pem = Pem::iter_from_buffer(credential.certificate.as_bytes()).map_while(Result::ok).find(has_key);
        let issuer = Issuer::from_ca_cert_der(&pem.ok_or(CertificateError::KeyMismatch)?.contents.into(), key)?;
        Ok(Self { credential, issuer })
    }

    /// The authority's own certificate and key. Nodes and devices need only the certificate.
    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// Issues a certificate with the names `node-<node_id>.<server_name>`, for peers, and `server_name`, for devices.
    pub fn issue_node_credential(&self, node_id: NodeId, server_name: &str) -> Result<Credential, CertificateError> {
        let names = vec![build_node_name(node_id, server_name), server_name.to_owned()];
        self.issue_credential(names, vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth])
    }

    /// Issues a client certificate with the name `admin.<server_name>`, which every node's admin API accepts.
    pub fn issue_admin_credential(&self, server_name: &str) -> Result<Credential, CertificateError> {
        self.issue_credential(vec![build_admin_name(server_name)], vec![ExtendedKeyUsagePurpose::ClientAuth])
    }

    fn issue_credential(
        &self,
        names: Vec<String>,
        extended_key_usages: Vec<ExtendedKeyUsagePurpose>,
    ) -> Result<Credential, CertificateError> {
        let mut parameters = CertificateParams::new(names.as_slice())?;
        parameters.distinguished_name.push(DnType::CommonName, names[0].as_str());
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = extended_key_usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = parameters.signed_by(&key, &self.issuer)?.pem();
        Ok(Credential { certificate, private_key: key.serialize_pem() })
    }
}

impl Credential {
    /// Reads the files that [`Self::write`] created.
    pub fn read(certificate_path: &Path, private_key_path: &Path) -> Result<Self, CertificateError> {
        let read_file = |path: &Path| {
            crate::tls_config::read_pem_file(path)
                .map_err(|source| CertificateError::Read { path: path.to_owned(), source })
        };
        Ok(Self { certificate: read_file(certificate_path)?, private_key: read_file(private_key_path)? })
    }

    /// Creates both files, the private key's with mode 0600. Fails if either exists.
    pub fn write(&self, certificate_path: &Path, private_key_path: &Path) -> Result<(), CertificateError> {
        write_private_file(private_key_path, &self.private_key)?;
        create_file(certificate_path, &self.certificate, 0o644)
    }
}

/// Creates a file for a secret, with mode 0600. Fails if it exists.
pub fn write_private_file(path: &Path, text: &str) -> Result<(), CertificateError> {
    create_file(path, text, 0o600)
}

fn create_file(path: &Path, text: &str, mode: u32) -> Result<(), CertificateError> {
    let file = std::fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(|source| CertificateError::Create { path: path.to_owned(), source })
}

/// Returns the name that only admin certificates carry.
pub(crate) fn build_admin_name(server_name: &str) -> String {
    format!("admin.{server_name}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SERVER_NAME, TestCluster};
    use crate::tls_config::TlsIdentity;

    #[test]
    fn old_authority_issues_certificates_while_the_next_one_precedes_it() {
        let (cluster, next_cluster) = (TestCluster::new(1), TestCluster::new(1));
        let [old, next] = [&cluster, &next_cluster].map(|it| it.authority.credential().clone());
        let restore_old_key =
            |certificate| CertificateAuthority::from_credential(Credential { certificate, ..old.clone() });
        let authority = restore_old_key(format!("{}{}", next.certificate, old.certificate)).unwrap();
        let usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let credential = authority.issue_credential(vec![SERVER_NAME.to_owned()], usages).unwrap();
        TlsIdentity::read(&cluster.write_tls_files(&credential)).unwrap().verify_own_chain(SERVER_NAME).unwrap();
        assert!(matches!(restore_old_key(next.certificate), Err(CertificateError::KeyMismatch)));
    }

    #[test]
    fn node_certificate_needs_server_and_client_authentication() {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let cluster = TestCluster::new(1);
        let verify_usages = |usages| {
            let credential = cluster.authority.issue_credential(vec![SERVER_NAME.to_owned()], usages).unwrap();
            TlsIdentity::read(&cluster.write_tls_files(&credential)).unwrap().verify_own_chain(SERVER_NAME)
        };
        verify_usages(vec![ServerAuth, ClientAuth]).unwrap();
        for (usage, expected_text) in [(ServerAuth, "client authentication"), (ClientAuth, "server authentication")] {
            let message = crate::format_error_chain(&verify_usages(vec![usage]).unwrap_err());
            assert!(message.contains(expected_text), "{message}");
        }
    }
}

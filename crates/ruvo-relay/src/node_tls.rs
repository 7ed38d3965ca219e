//! A node's TLS configurations, which a reload of its certificate files replaces.

use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ServerConfig};

use crate::RelayConfig;
use crate::admin::CertificateStatus;
use crate::certificates::build_node_name;
use crate::reloadable::Reloadable;
use crate::tls_config::{TlsConfigError, TlsIdentity};

/// Clones share the configurations.
#[derive(Clone)]
pub(crate) struct NodeTls {
    pub device_server_config: Reloadable<ServerConfig>,
    pub mutual_server_config: Reloadable<ServerConfig>,
    pub client_config: Reloadable<ClientConfig>,
    pub peer_verifier: Reloadable<dyn ClientCertVerifier>,
    pub certificate: Reloadable<CertificateStatus>,
}

impl NodeTls {
    /// Reads the files of `config.tls`, and checks that devices and peers would accept the certificate.
    pub fn read(config: &RelayConfig) -> Result<Self, TlsConfigError> {
        let identity = TlsIdentity::read(&config.tls)?;
        identity.verify_own_name(&config.server_name)?;
        identity.verify_own_name(&build_node_name(config.node_id, &config.server_name))?;
        identity.verify_own_chain(&config.server_name)?;
        Ok(Self {
            device_server_config: identity.build_device_server_config(config)?.into(),
            mutual_server_config: identity.build_mutual_server_config()?.into(),
            client_config: identity.build_client_config()?.into(),
            peer_verifier: identity.build_client_verifier()?.into(),
            certificate: std::sync::Arc::new(identity.describe_certificate()?).into(),
        })
    }

    /// Reads the files again. After an error, the previous configurations stay in use.
    pub fn reload(&self, config: &RelayConfig) -> Result<(), String> {
        let new = Self::read(config).map_err(|error| {
            let message = crate::format_error_chain(&error);
            tracing::error!(error = message, "cannot reload the certificates; the previous ones stay in use");
            message
        })?;
        self.device_server_config.store(new.device_server_config.load());
        self.mutual_server_config.store(new.mutual_server_config.load());
        self.client_config.store(new.client_config.load());
        self.peer_verifier.store(new.peer_verifier.load());
        self.certificate.store(new.certificate.load());
        let CertificateStatus { serial_number, authority_count, .. } = &*new.certificate.load();
        tracing::info!(serial_number, authority_count, "reloaded the certificates");
        Ok(())
    }
}

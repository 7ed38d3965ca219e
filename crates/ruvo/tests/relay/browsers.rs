//! The settings of `[browsers]`. `bindings/javascript/test` has the tests with a browser.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use ruvo_cluster::LocalCluster;
use ruvo_relay::{BrowserOptions, RelayConfig};

use crate::raw_device::{Bystanders, build_cluster_options, start_cluster};

/// Writes a self-signed certificate for `name`, and returns its options and a store that trusts only it.
fn write_public_certificate(directory: &std::path::Path, name: &str) -> (BrowserOptions, RootCertStore) {
    let credential = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let [certificate, private_key] = ["public.pem", "public.key"].map(|name| directory.join(name));
    std::fs::write(&certificate, credential.cert.pem()).unwrap();
    std::fs::write(&private_key, credential.signing_key.serialize_pem()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(credential.cert.der().clone()).unwrap();
    (BrowserOptions { certificate: Some(certificate), private_key: Some(private_key), allows_plaintext: false }, roots)
}

fn is_trusted(cluster: &LocalCluster, name: &'static str, roots: &RootCertStore) -> bool {
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots.clone());
    let connection = ClientConnection::new(config.with_no_client_auth().into(), name.try_into().unwrap()).unwrap();
    StreamOwned::new(connection, TcpStream::connect(&cluster.client_config().addresses[0]).unwrap()).flush().is_ok()
}

#[test]
fn server_name_selects_the_public_certificate_and_a_reload_replaces_it() {
    let (directory, mut options) = (tempfile::tempdir().unwrap(), build_cluster_options());
    let roots;
    (options.spec.browsers, roots) = write_public_certificate(directory.path(), "*.chat.test");
    let cluster = start_cluster(options);
    let mut bystanders = Bystanders::connect(&cluster);
    assert!(is_trusted(&cluster, "node-0.chat.test", &roots));

    let reload_certificates = || {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_ruvo"));
        command
            .args(["admin", "--config"])
            .arg(cluster.admin_config_path())
            .arg("reload-certificates")
            .output()
            .unwrap()
    };
    let (_, renewed_roots) = write_public_certificate(directory.path(), "*.chat.test");
    assert!(reload_certificates().status.success());
    assert!(
        is_trusted(&cluster, "node-0.chat.test", &renewed_roots) && !is_trusted(&cluster, "node-0.chat.test", &roots)
    );

    write_public_certificate(directory.path(), &cluster.client_config().server_name);
    let output = reload_certificates();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && text.contains("browsers.certificate carries the name"), "{text}");
    bystanders.assert_delivery();
}

#[test]
fn plaintext_is_refused_beyond_loopback() {
    let mut config: RelayConfig = toml::from_str(include_str!("../../../ruvo-relay/relay.toml")).unwrap();
    config.browsers.allows_plaintext = true;
    let is_refused = |config: &RelayConfig| {
        config.validate().is_err_and(|error| error.to_string().starts_with("browsers.allows_plaintext is true"))
    };
    assert!(is_refused(&config));
    config.listen.device = ([127, 0, 0, 1], 7400).into();
    config.validate().unwrap();
    config.load_balancer.proxy_protocol = true;
    assert!(is_refused(&config));
}

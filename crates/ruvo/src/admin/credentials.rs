//! The commands of `ruvo admin` for sign-up tokens and certificates.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use clap::{Args, Subcommand, value_parser};
use humantime::parse_duration;
use ruvo_cluster::{Administrator, TokenIssuer};
use ruvo_protocol::{ClusterId, NodeId};
use ruvo_relay::{CertificateAuthority, Credential, format_error_chain};
use serde_json::json;

use crate::output::{Failure, Output};

const MAX_TOKEN_COUNT: i64 = 1_000_000;
/// The failed reloads that an error message lists.
const MAX_LISTED_FAILURE_COUNT: usize = 5;

#[derive(Subcommand)]
pub enum CredentialCommand {
    /// Print sign-up tokens, one per line.
    IssueToken {
        /// The number of tokens.
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=MAX_TOKEN_COUNT))]
        count: u32,
        /// The time until the tokens expire.
        #[arg(long, value_parser = parse_duration, default_value = "7d")]
        lifetime: Duration,
        /// Let a token create any number of accounts, instead of one.
        #[arg(long)]
        reusable: bool,
        /// The key that signs them, instead of the one in --config. The command then reads no other file.
        #[arg(long, value_name = "FILE", requires = "cluster_id")]
        token_key: Option<PathBuf>,
        /// The cluster_id of client.toml.
        #[arg(long, requires = "token_key")]
        cluster_id: Option<ClusterId>,
    },
    /// Show when a sign-up token expires, or why nodes refuse it.
    InspectToken {
        /// The token.
        #[arg(allow_hyphen_values = true)]
        token: String,
    },
    /// Issue a certificate for a node or, without --node, for an operator.
    IssueCertificate {
        /// The node's ID.
        #[arg(long)]
        node: Option<u32>,
        #[command(flatten)]
        files: CredentialFiles,
    },
    /// Create a certificate authority that can replace the cluster's.
    IssueAuthority(CredentialFiles),
    /// Make every node use its current certificate files for new connections.
    ReloadCertificates,
}

#[derive(Args)]
pub struct CredentialFiles {
    /// The new certificate file.
    #[arg(long)]
    certificate: PathBuf,
    /// The new private key file.
    #[arg(long)]
    private_key: PathBuf,
}

pub fn run_command(
    command: CredentialCommand,
    config_path: &Path,
    timeout: Duration,
    output: Output,
) -> Result<(), Failure> {
    let open_administrator = || Administrator::open(config_path, timeout);
    match command {
        CredentialCommand::IssueToken { count, lifetime, reusable, token_key, cluster_id } => {
            let issuer = match cluster_id.zip(token_key) {
                Some((cluster_id, key_path)) => TokenIssuer::read(cluster_id, &key_path)?,
                None => TokenIssuer::open(config_path)?,
            };
            let tokens = Vec::from_iter((0..count).map(|_| issuer.issue_token(lifetime, reusable)));
            output.print_result(&json!({ "tokens": tokens }), || tokens.join("\n"))
        }
        CredentialCommand::InspectToken { token } => {
            let claims = open_administrator()?.verify_token(&token)?;
            let expires_at = ruvo_protocol::format_time(claims.expires_at_ms);
            output.print_result(&json!({ "expires_at": expires_at, "reusable": claims.reusable }), || {
                let usage = if claims.reusable { "any number of accounts" } else { "one account, unless it was used" };
                format!("Valid until {expires_at} for {usage}")
            })
        }
        CredentialCommand::IssueCertificate { node, files } => {
            write_credential(&open_administrator()?.issue_credential(node.map(NodeId))?, &files, output)
        }
        CredentialCommand::IssueAuthority(files) => {
            write_credential(CertificateAuthority::generate()?.credential(), &files, output)
        }
        CredentialCommand::ReloadCertificates => reload_certificates(&open_administrator()?, output),
    }
}

fn write_credential(credential: &Credential, files: &CredentialFiles, output: Output) -> Result<(), Failure> {
    credential.write(&files.certificate, &files.private_key)?;
    let (certificate, private_key) = (files.certificate.to_string_lossy(), files.private_key.to_string_lossy());
    let result = json!({ "certificate": certificate, "private_key": private_key });
    output.print_result(&result, || format!("Wrote {certificate} and {private_key}"))
}

fn reload_certificates(administrator: &Administrator, output: Output) -> Result<(), Failure> {
    let (mut nodes, mut failures) = (Vec::new(), Vec::new());
    for (node_id, result) in administrator.reload_certificates() {
        match result {
            Ok(certificate) => {
                let mut node = json!(certificate);
                node["node_id"] = json!(node_id);
                nodes.push(node);
            }
            Err(error) => failures.push(format_error_chain(&error)),
        }
    }
    if !failures.is_empty() {
        let (failure_count, node_count) = (failures.len(), failures.len() + nodes.len());
        let causes = failures[..failure_count.min(MAX_LISTED_FAILURE_COUNT)].join("\n  ");
        return Err(anyhow!("{failure_count} of {node_count} nodes did not reload:\n  {causes}").into());
    }
    output.print_result(&json!({ "nodes": nodes }), || format!("All {} nodes reloaded their certificates", nodes.len()))
}

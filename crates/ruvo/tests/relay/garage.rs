//! A Garage server with one bucket, on loopback ports.

use std::path::Path;
use std::process::{Child, Command};

use rusty_s3::{Bucket, Credentials, UrlStyle};
use ruvo_relay::S3Config;
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::raw_device::wait_until;

const ACCESS_KEY_ID: &str = "GK0123456789abcdef01234567";
const BUCKET: &str = "ruvo";
const REGION: &str = "garage";

pub struct Garage {
    pub config: S3Config,
    pub credentials: Credentials,
    process: Child,
    directory: TempDir,
    /// They keep the ports from being assigned to other sockets.
    _port_guards: [TcpSocket; 2],
}

impl Garage {
    /// Needs the program `garage` in `PATH`.
    pub fn start() -> Self {
        let (directory, secret) = (tempfile::tempdir().unwrap(), "ab".repeat(32));
        let port_guards = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket
        });
        let [rpc_address, s3_address] = port_guards.each_ref().map(|socket| socket.local_addr().unwrap());
        let settings = format!(
            "metadata_dir = 'metadata'\ndata_dir = 'data'\ndb_engine = 'sqlite'\nreplication_factor = 1\n\
             metadata_fsync = true\ndata_fsync = true\nrpc_bind_addr = '{rpc_address}'\nrpc_public_addr = '{rpc_address}'\n\
             rpc_secret = '{secret}'\n[s3_api]\ns3_region = '{REGION}'\napi_bind_addr = '{s3_address}'\n"
        );
        std::fs::write(directory.path().join("garage.toml"), settings).unwrap();
        let credentials_file = directory.path().join("credentials.toml");
        std::fs::write(&credentials_file, format!("access_key_id = '{ACCESS_KEY_ID}'\nsecret_access_key = '{secret}'"))
            .unwrap();
        let (endpoint, bucket, region) = (format!("http://{s3_address}"), BUCKET.to_owned(), REGION.to_owned());
        let garage = Self {
            config: S3Config { endpoint, bucket, region, uses_path_style: true, credentials_file },
            credentials: Credentials::new(ACCESS_KEY_ID, &secret),
            process: build_command(directory.path(), "server").spawn().expect("garage is in PATH"),
            directory,
            _port_guards: port_guards,
        };
        wait_until(|| garage.run_command("status"));
        let node_id = garage.run_command("node id --quiet").unwrap();
        for arguments in [
            format!("layout assign --zone a --capacity 1G {}", node_id.split('@').next().unwrap()),
            "layout apply --version 1".to_owned(),
            format!("key import --yes {ACCESS_KEY_ID} {secret}"),
            format!("bucket create {BUCKET}"),
            format!("bucket allow --read --write {BUCKET} --key {ACCESS_KEY_ID}"),
        ] {
            wait_until(|| garage.run_command(&arguments));
        }
        garage
    }

    pub fn build_bucket(&self) -> Bucket {
        Bucket::new(self.config.endpoint.parse().unwrap(), UrlStyle::Path, BUCKET, REGION).unwrap()
    }

    /// Returns the output of a successful command.
    fn run_command(&self, arguments: &str) -> Option<String> {
        let output = build_command(self.directory.path(), arguments).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }
}

impl Drop for Garage {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new("garage");
    command
        .current_dir(directory)
        .env("RUST_LOG", "error")
        .args(["--config", "garage.toml"])
        .args(arguments.split(' '));
    command
}

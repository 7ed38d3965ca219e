//! The files of `deploy/` with the real programs. `deploy/check.sh` installs those and runs these tests.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command};

use ruvo_relay::{ListenAddresses, LoadBalancerOptions, RelayConfig};
use serde_json::Value;

use crate::fixture::{PROGRAM, TestCluster, wait_for_value, wait_until};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// A process that is killed when the test ends.
pub struct Server(pub Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn read_deploy_file(name: &str) -> String {
    fs::read_to_string(Path::new(DEPLOY_DIRECTORY).join(name)).unwrap()
}

fn list_listen_addresses(cluster: &TestCluster) -> Vec<ListenAddresses> {
    cluster.nodes().iter().map(|node| RelayConfig::read(&node.config_path()).unwrap().listen).collect()
}

/// Starts a cluster that refuses every connection that did not pass HAProxy.
fn start_behind_haproxy(routes_by_server_name: bool) -> (TestCluster, Server) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let cluster = TestCluster::start_with(|options| {
        let address = Some(listener.local_addr().unwrap().to_string());
        options.spec.load_balancer = LoadBalancerOptions { address, proxy_protocol: true };
        options.spec.log.filter = "ruvo=debug".to_owned();
    });
    let mut config =
        read_deploy_file("haproxy.cfg").replace("bind :443", "bind fd@0").replace("source 10.", "source 127.");
    for (index, listen) in list_listen_addresses(&cluster).into_iter().enumerate() {
        let address = format!("{} port {}", listen.device, listen.monitoring.unwrap().port());
        config = config.replace(&format!("10.0.0.{}:7400 port 7403", index + 1), &address);
    }
    if !routes_by_server_name {
        // Every connection goes to the first node that is up, with the text form of the header. A round robin could
        // give each device to its leader.
        config =
            config.replace("use-server", "#").replace("roundrobin", "first").replace("send-proxy-v2", "send-proxy");
    }
    let config_path = cluster.directory().join("haproxy.cfg");
    fs::write(&config_path, config).unwrap();
    let mut command = Command::new("haproxy");
    command.args(["-db", "-n", "200", "-f"]).arg(config_path).stdin(OwnedFd::from(listener));
    (cluster, Server(command.spawn().unwrap()))
}

/// Returns the number of connections that nodes proxied after the devices had signed up.
async fn exchange_messages_across_a_rolling_restart(cluster: &TestCluster) -> usize {
    let mut devices = Vec::new();
    for shard_id in cluster.list_shard_ids().repeat(3) {
        devices.push(cluster.create_device(shard_id).await);
    }
    let statuses = cluster.get_status().unwrap().nodes.into_iter();
    let proxied_count = statuses.map(|status| status.relay.unwrap().proxied_connection_count).sum();
    let mut sender = devices.pop().unwrap();
    sender.body_bytes = 20_000;
    let recipient_ids: Vec<_> = devices.iter().map(|device| device.account_id()).collect();

    let mut command = Command::new(Path::new(DEPLOY_DIRECTORY).join("rolling-restart"));
    let restart_command =
        r#"ruvo cluster stop --dir . --node "$NODE_ID" && ruvo cluster start --dir . --node "$NODE_ID""#;
    let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
    command.args(["admin.toml", restart_command, "0", "1", "2"]).current_dir(cluster.directory()).env("PATH", path);
    let (mut script, mut sent_count) = (Server(command.spawn().unwrap()), 0);
    while sent_count < 3 || script.0.try_wait().unwrap().is_none() {
        sender.send_messages(&recipient_ids, sent_count..sent_count + 1).await;
        sent_count += 1;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert!(script.0.wait().unwrap().success());
    for device in &mut devices {
        device.assert_received(sender.account_id(), 0..sent_count).await;
    }
    proxied_count
}

#[tokio::test]
#[ignore = "needs HAProxy"]
async fn nodes_proxy_the_devices_that_haproxy_gives_to_another_node() {
    let (cluster, _haproxy) = start_behind_haproxy(false);
    assert!(exchange_messages_across_a_rolling_restart(&cluster).await > 0);
}

#[tokio::test]
#[ignore = "needs HAProxy"]
async fn haproxy_routes_devices_by_server_name_and_passes_their_address() {
    let (cluster, _haproxy) = start_behind_haproxy(true);
    assert_eq!(exchange_messages_across_a_rolling_restart(&cluster).await, 0);

    let client_config = cluster.client_config();
    let connector = ruvo_session::transport::Connector::new(client_config).unwrap();
    assert!(connector.connect(&cluster.cluster_map().nodes[0].device_address).await.is_err());
    // A text message is refused, and the log then names the device's address instead of HAProxy's.
    let connector = connector.with_local_address([127, 0, 0, 77].into());
    let mut connection = connector.connect(&client_config.addresses[0]).await.unwrap();
    futures_util::SinkExt::send(&mut connection, "text".into()).await.unwrap();
    wait_until("the device's address in a log", || {
        let mut logs = cluster.nodes().iter().map(|node| fs::read_to_string(node.log_path()).unwrap());
        logs.any(|log| log.contains("client_address=127.0.0.77:"))
    });
}

#[tokio::test]
#[ignore = "needs Prometheus"]
async fn prometheus_has_every_series_of_the_alerts_and_the_dashboard() {
    let cluster = TestCluster::start();
    let directory = cluster.directory();
    let mut config = read_deploy_file("prometheus.yml").replace("15s", "1s");
    for (index, listen) in list_listen_addresses(&cluster).into_iter().enumerate() {
        config = config.replace(&format!("10.0.0.{}:7403", index + 1), &listen.monitoring.unwrap().to_string());
    }
    let alerts = read_deploy_file("alerts.yml");
    fs::write(directory.join("prometheus.yml"), config).unwrap();
    fs::write(directory.join("alerts.yml"), &alerts).unwrap();
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:0"]);
    let log_path = directory.join("prometheus.log");
    let _prometheus = Server(command.current_dir(directory).stderr(File::create(&log_path).unwrap()).spawn().unwrap());
    let url = wait_for_value("Prometheus's address", || {
        let log = fs::read_to_string(&log_path).unwrap();
        Some(format!("http://{}", log.split_once("\"Listening on\" address=")?.1.split_once('\n')?.0))
    });
    let wait_for_series = |expression: &str| {
        wait_until(expression, || {
            let output = Command::new("promtool").args(["query", "instant", "-o", "json", &url, expression]).output();
            serde_json::from_slice::<Vec<Value>>(&output.unwrap().stdout).is_ok_and(|series| !series.is_empty())
        })
    };

    let mut device = cluster.create_device(cluster.list_shard_ids()[0]).await;
    device.send_messages(&[device.account_id()], 0..7).await;
    wait_for_series("sum(ruvo_accepted_sends_total) == 7 and sum(ruvo_ready) == 3 and sum(ruvo_shard_leader) == 6");
    let words = alerts.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("ruvo_") || word.starts_with("process_")).for_each(wait_for_series);
    let dashboard: Value = serde_json::from_str(&read_deploy_file("grafana-dashboard.json")).unwrap();
    for target in dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap())
    {
        wait_for_series(&target["expr"].as_str().unwrap().replace("$__rate_interval", "1m").replace("$instance", ".*"));
    }
    wait_for_series("absent(ALERTS{severity=\"critical\"})");

    cluster.nodes()[..2].iter().for_each(|node| node.kill().unwrap());
    wait_for_series(
        "count(ALERTS{alertname=\"RuvoShardUnavailable\"}) == 6 and count(ALERTS{alertname=\"RuvoNodeDown\"}) == 2",
    );
}

//! `ruvo demo`: three devices of one account converge across concurrent changes and a crash of their shard's leader.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use ruvo_client::{AccountId, Change, Client, ConversationId};
use ruvo_cluster::{ClusterOptions, LocalCluster};
use serde::Serialize;

use crate::device::HistoryView;
use crate::output::{Failure, Output};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize)]
struct DemoResult {
    converged: bool,
    killed_node_index: usize,
    laptop: HistoryView,
    phone: HistoryView,
    tablet: HistoryView,
}

pub fn run_command(output: Output) -> Result<ExitCode, Failure> {
    // With `--json`, standard output has only the result.
    let report_step = |text: &str| if output.json { eprintln!("{text}") } else { println!("{text}") };
    let cluster = LocalCluster::create_temporary(ClusterOptions::new(std::env::current_exe()?))?;
    cluster.start()?;
    cluster.wait_until_ready(TIMEOUT)?;
    report_step("Started 3 relay processes, with TLS, fsync and 3 replicas of every mailbox.");

    let (account_id, result) = run_scenario(&cluster, &report_step)?;
    if !result.converged {
        let histories = serde_json::to_string(&result)?;
        return Err(Failure { code: "diverged".to_owned(), error: anyhow!("the histories differ: {histories}") });
    }
    output.print_result(&result, || format_histories(&result, account_id))?;
    Ok(ExitCode::SUCCESS)
}

fn run_scenario(cluster: &LocalCluster, report_step: &dyn Fn(&str)) -> anyhow::Result<(AccountId, DemoResult)> {
    let (config, directory) = (cluster.client_config(), cluster.directory().join("devices"));
    let (laptop, _) = Client::create_account(directory.join("laptop"), config, None, TIMEOUT)?;
    let (friend, _) = Client::create_account(directory.join("friend"), config, None, TIMEOUT)?;
    let link_device = |name| {
        laptop.approve_link(&Client::request_link(directory.join(name), config, TIMEOUT)?, TIMEOUT)?;
        Client::complete_link(directory.join(name), TIMEOUT)
    };
    let (phone, tablet) = (link_device("phone")?, link_device("tablet")?);
    sync_devices(&[&phone, &tablet, &laptop, &phone, &tablet])?;
    tablet.disconnect();
    report_step("Rusalka links her laptop, phone and tablet. The tablet goes offline.");

    let conversation_id = laptop.open_direct_conversation(friend.account_id())?.conversation_id;
    let first_id = laptop.send_text(conversation_id, "Dinner on Friday?")?.operation_id;
    let second_id = laptop.send_text(conversation_id, "The door code is 4711")?.operation_id;
    sync_devices(&[&laptop, &friend, &phone])?;
    report_step("She sends Vodnik two messages from the laptop.");

    phone.disconnect();
    phone.delete_message(conversation_id, second_id)?;
    report_step("The phone goes offline and deletes the second message.");

    let killed_node_index = find_home_leader(cluster, laptop.account_id())?;
    cluster.find_node(killed_node_index)?.kill()?;
    let killed_at = Instant::now();
    report_step(&format!("kill -9 of node {killed_node_index}, the leader of her home shard."));

    let first_edit = laptop.edit_text(conversation_id, first_id, "Dinner on Saturday?")?;
    let second_edit = laptop.edit_text(conversation_id, second_id, "The door code is 4712")?;
    laptop.wait_for_acknowledgement(&first_edit.merge(&second_edit), TIMEOUT)?;
    report_step(&format!(
        "The laptop edits both messages: acknowledged {} ms after the crash.",
        killed_at.elapsed().as_millis()
    ));

    friend.send_text(conversation_id, "Saturday works")?;
    sync_devices(&[&friend, &phone])?;
    phone.submit(conversation_id, Change::MarkRead)?;
    report_step("Vodnik answers. The phone returns, uploads its delete and reads the answer.");

    sync_devices(&[&phone, &laptop, &tablet])?;
    report_step("The tablet returns last.");
    Ok((laptop.account_id(), compare_histories([&laptop, &phone, &tablet], conversation_id, killed_node_index)?))
}

fn sync_devices(clients: &[&Client]) -> ruvo_client::Result<()> {
    clients.iter().try_for_each(|client| client.sync(TIMEOUT).map(drop))
}

fn find_home_leader(cluster: &LocalCluster, account_id: AccountId) -> anyhow::Result<usize> {
    cluster.wait_until_ready(TIMEOUT)?;
    let shard_id = cluster.cluster_map().find_shard(account_id.shard_hash()).shard_id;
    let leader = cluster.get_status()?.nodes.into_iter().find(|node| {
        node.relay
            .iter()
            .flat_map(|relay| &relay.node.shards)
            .any(|shard| shard.shard_id == shard_id && shard.replica.is_leader)
    });
    Ok(leader.with_context(|| format!("shard {shard_id} has no leader"))?.index)
}

fn compare_histories(
    clients: [&Client; 3],
    conversation_id: ConversationId,
    killed_node_index: usize,
) -> ruvo_client::Result<DemoResult> {
    let [laptop, phone, tablet] = clients.map(|client| HistoryView::load(client, conversation_id));
    let (laptop, phone, tablet) = (laptop?, phone?, tablet?);
    Ok(DemoResult { converged: laptop == phone && phone == tablet, killed_node_index, laptop, phone, tablet })
}

fn format_histories(result: &DemoResult, account_id: AccountId) -> String {
    let mut text = String::new();
    for (name, history) in [("laptop", &result.laptop), ("phone", &result.phone), ("tablet", &result.tablet)] {
        text += &format!("\n{name}: {} unread, digest {:.16}\n", history.unread_count, history.digest);
        for message in &history.messages {
            text += &format!("  {:8} {message}\n", if message.author == account_id { "Rusalka:" } else { "Vodnik:" });
        }
    }
    text + "\nAll three histories are equal."
}

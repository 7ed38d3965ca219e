//! Fills an account's mailboxes through the SDK.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_client::{Change, Client, Content, ConversationId, OperationId};
use ruvo_cluster::LocalCluster;

use crate::TIMEOUT;

const GROUP_SENDER_COUNT: usize = 50;
const GROUP_COUNT: usize = 50;
/// The operations that a group's sender submits at once. The sender of the direct conversation submits 25 times as
/// many, so that all senders finish together.
const BATCH_LENGTH: usize = 8;
/// A sender's latest messages in a conversation, among which its edits and deletes choose.
const TARGET_COUNT: usize = 100;
const READ_MARKER_INTERVAL: Duration = Duration::from_millis(20);

/// The backlog. A third is from one sender in a direct conversation, and the rest from the members of groups.
#[derive(Clone, Copy, clap::Args)]
pub struct Traffic {
    /// The operations that wait for the measured account.
    #[arg(long, default_value_t = 300_000)]
    operations: usize,
    /// The percentage that are messages, of 20 to 380 bytes. Of the others, three quarters are edits and the rest deletes.
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u32).range(1..=100))]
    message_percent: u32,
    /// Each sender applies its mailbox before it sends, so this multiplies the CPU time of generating the backlog.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=50))]
    senders_per_group: u8,
    /// Further groups, each with one sender and one message.
    #[arg(long, default_value_t = 0)]
    quiet_groups: usize,
}

/// Sends `traffic` to the account of `reader`, which receives it and marks it as read.
pub fn generate_backlog(cluster: &LocalCluster, reader: &Client, traffic: Traffic) -> Result<()> {
    let Traffic { operations: operation_count, message_percent, senders_per_group, quiet_groups } = traffic;
    let create_sender = |index| {
        let directory = cluster.directory().join(format!("sender-{index}"));
        Ok(Client::create_account(directory, cluster.client_config(), None, TIMEOUT)?.0)
    };
    let senders: Vec<Client> = (0..=GROUP_SENDER_COUNT).map(create_sender).collect::<Result<_>>()?;
    let mut conversations = vec![Vec::new(); senders.len()];
    conversations[0].push(senders[0].open_direct_conversation(reader.account_id())?.conversation_id);
    for group_index in 0..GROUP_COUNT {
        let indexes = (0..usize::from(senders_per_group)).map(|offset| 1 + (group_index + offset) % GROUP_SENDER_COUNT);
        let members: Vec<_> = indexes.clone().map(|index| senders[index].account_id()).collect();
        let conversation_id = reader.create_group(&members)?.conversation_id;
        indexes.for_each(|index| conversations[index].push(conversation_id));
    }
    for index in 0..quiet_groups {
        let sender = &senders[index % senders.len()];
        sender.send_text(sender.create_group(&[reader.account_id()])?.conversation_id, "Hello")?;
    }
    reader.sync(TIMEOUT)?;
    for sender in &senders {
        sender.sync(TIMEOUT)?;
        sender.disconnect();
    }

    std::thread::scope(|scope| {
        let start_sender = |(index, (sender, conversation_ids)): (usize, (_, &Vec<_>))| {
            let weight = if index == 0 { GROUP_SENDER_COUNT / 2 } else { 1 };
            let batch_count = operation_count.div_ceil(BATCH_LENGTH * GROUP_SENDER_COUNT * 3 / 2);
            let conversation_ids = conversation_ids.clone();
            scope.spawn(move || {
                send_batches(
                    sender,
                    &conversation_ids,
                    batch_count,
                    BATCH_LENGTH * weight,
                    message_percent,
                    index as u64,
                )
            })
        };
        let threads: Vec<_> = senders.iter().zip(&conversations).enumerate().map(start_sender).collect();
        let mut rng = ChaCha8Rng::seed_from_u64(u64::MAX);
        while !threads.iter().all(|thread| thread.is_finished()) {
            std::thread::sleep(READ_MARKER_INTERVAL);
            if let Some(&conversation_id) = conversations[1..].choose(&mut rng).and_then(|ids| ids.first()) {
                reader.submit(conversation_id, Change::MarkRead)?;
            }
        }
        threads.into_iter().try_for_each(|thread| thread.join().map_err(|_| anyhow!("a sender panicked"))?)
    })?;
    reader.sync(TIMEOUT)?;
    Ok(())
}

fn send_batches(
    sender: &Client,
    conversation_ids: &[ConversationId],
    batch_count: usize,
    batch_length: usize,
    message_percent: u32,
    seed: u64,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut targets = vec![VecDeque::new(); conversation_ids.len()];
    for _ in 0..batch_count {
        let index = rng.random_range(0..conversation_ids.len());
        let targets = &mut targets[index];
        let changes: Vec<_> = (0..batch_length).map(|_| draw_change(targets, message_percent, &mut rng)).collect();
        let receipts = sender.submit_batch(conversation_ids[index], changes.clone())?;
        for (_, receipt) in changes.iter().zip(&receipts).filter(|(change, _)| matches!(change, Change::Send(_))) {
            targets.truncate(TARGET_COUNT - 1);
            targets.push_front(receipt.operation_id);
        }
        sender.wait_for_acknowledgement(&receipts[0].clone().merge(&receipts[batch_length - 1]), TIMEOUT)?;
    }
    Ok(())
}

fn draw_change(targets: &mut VecDeque<OperationId>, message_percent: u32, rng: &mut ChaCha8Rng) -> Change {
    let length = rng.random_range(20..=380);
    let content = Content::from_text(Alphanumeric.sample_string(rng, length));
    let index = rng.random_range(0..targets.len().max(1));
    match targets.get(index).copied().filter(|_| !rng.random_ratio(message_percent, 100)) {
        Some(message_id) if rng.random_ratio(3, 4) => Change::Edit { message_id, content },
        Some(message_id) => {
            targets.remove(index);
            Change::Delete { message_id }
        }
        None => Change::Send(content),
    }
}

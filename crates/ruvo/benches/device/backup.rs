//! Measures the account's backup: the first one, its imports, and increments.

use anyhow::{Context, Result};
use ruvo_client::{Change, Client, Content, Direction, RecoveryKey, StoreOptions};
use ruvo_cluster::LocalCluster;

use crate::measured::{Task, find_largest_conversation};
use crate::{Program, TIMEOUT, check_and_delete};

/// Backs up the device in `store`, and recovers one device for each of `runs`.
pub fn measure_backup(
    cluster: &LocalCluster,
    store: &StoreOptions,
    key: &RecoveryKey,
    runs: &[&Program],
) -> Result<()> {
    let directory = cluster.directory().join(format!("objects/{}/backups", cluster.client_config().cluster_id));
    // No sweep runs meanwhile, except in the cluster's first minute.
    let measure_directory = || -> u64 {
        let entries = std::fs::read_dir(&directory).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
    };
    let back_up = |label: &str| -> Result<()> {
        let old_bytes = measure_directory();
        runs[0].run_task(label, Task::BackUp, store)?;
        println!("{:30} {} bytes uploaded", "", measure_directory().saturating_sub(old_bytes));
        Ok(())
    };
    Client::open(store, TIMEOUT)?.enable_backup(TIMEOUT)?;
    back_up("first backup")?;
    back_up("backup without a change")?;

    let client = Client::open(store, TIMEOUT)?;
    let id = find_largest_conversation(&client, client.list_conversations()?)?.id;
    drop(client);
    for message_count in [1, 100, 10_000] {
        let client = Client::open(store, TIMEOUT)?;
        client.submit_batch(id, vec![Change::Send(Content::from_text("x".repeat(200))); message_count])?;
        client.sync(TIMEOUT)?;
        drop(client);
        back_up(&format!("backup of {message_count} messages"))?;
    }
    let client = Client::open(store, TIMEOUT)?;
    let messages = client.read_messages(id, Direction::Backward, None, 9_000)?;
    client.delete_message(id, messages.last().context("the conversation is empty")?.id)?;
    client.sync(TIMEOUT)?;
    let expected = client.list_conversations()?;
    drop(client);
    back_up("backup of 1 delete")?;

    for (index, program) in runs.iter().enumerate() {
        let mut recovered_store = store.clone();
        recovered_store.directory = cluster.directory().join(format!("recovered-{index}"));
        Client::recover_account(&recovered_store, cluster.client_config(), key, TIMEOUT)?;
        program.run_task("import of the backup", Task::Sync, &recovered_store)?;
        check_and_delete(&recovered_store, &expected)?;
    }
    Ok(())
}

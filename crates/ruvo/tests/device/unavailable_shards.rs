//! The unavailable shard of another account fails no call that has no operation for that account.

use std::time::Duration;

use crate::backfills::{kill_nodes, start_cluster};
use crate::fixture::TIMEOUT;
use crate::sdk_device::{generate_texts, run_sync_rounds};

#[test]
fn sync_after_a_revocation_ends_while_a_correspondents_shard_is_down() {
    let (cluster, failed_nodes, [laptop, _, absent]) = start_cluster();
    laptop.open_conversation(&absent);
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop, &absent]);
    kill_nodes(&cluster, &failed_nodes);
    laptop.sync_once();

    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    assert!(
        laptop.sync(Duration::from_secs(10)).is_ok(),
        "the sync waits for the cutoff of an unavailable correspondent"
    );
}

#[test]
fn sync_and_flush_end_without_the_prekeys_of_an_unavailable_account_and_send_its_cutoff_later() {
    let (cluster, failed_nodes, [phone, friend, absent]) = start_cluster();
    phone.open_conversation(&absent);
    let conversation_id = phone.open_conversation(&friend);
    let laptop = phone.link_device(&cluster);
    run_sync_rounds(&[&laptop, &phone, &friend, &absent]);
    kill_nodes(&cluster, &failed_nodes);

    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    laptop.sync(TIMEOUT).unwrap();
    laptop.send(conversation_id, "text");
    friend.sync_once();
    assert_eq!(friend.read_texts(conversation_id), ["text"]);

    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].start().unwrap());
    let path = absent.directory.join("device.sqlite");
    crate::fixture::wait_until("the cutoff", || {
        laptop.sync_once();
        absent.sync_once();
        let connection = rusqlite::Connection::open(&path).unwrap();
        connection.query_row("SELECT EXISTS (SELECT 1 FROM key_cutoffs)", (), |row| row.get(0)).unwrap()
    });
}

#[test]
fn large_answer_to_an_unavailable_account_delays_no_other_answer() {
    let (cluster, failed_nodes, [sender, friend, absent]) = start_cluster();
    let [large_id, small_id] = [&absent, &friend].map(|peer| sender.open_conversation(peer));
    run_sync_rounds(&[&absent, &friend, &sender]);
    sender.send_all(large_id, &generate_texts(&"x".repeat(90_000), 220));
    let absent = absent.lose_mailbox(&cluster, large_id);
    absent.sync_once();
    sender.send(small_id, "text");
    let friend = friend.lose_mailbox(&cluster, small_id);
    friend.sync_once();
    kill_nodes(&cluster, &failed_nodes);

    sender.sync_once();
    friend.sync_once();
    assert_eq!(friend.read_texts(small_id), ["text"]);
}

#[test]
fn large_cutoffs_for_an_unavailable_account_delay_no_answer() {
    let (cluster, failed_nodes, [sender, friend, absent]) = start_cluster();
    let [_, conversation_id] = [&absent, &friend].map(|peer| sender.open_conversation(peer));
    run_sync_rounds(&[&absent, &friend, &sender]);
    sender.send(conversation_id, "text");
    // These parts have the size of the cutoff of 1.2 million operations. Sending them checks no signature.
    let sender = sender.corrupt_store(&format!(
        "WITH RECURSIVE parts (id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM parts WHERE id < 300)
         INSERT INTO key_cutoffs
         SELECT id, zeroblob(16), zeroblob(16), 1, zeroblob(32), zeroblob(32), zeroblob(65536) FROM parts;
         INSERT INTO key_cutoff_transfers SELECT x'{}', 0, id FROM key_cutoffs",
        absent.account_id()
    ));
    let friend = friend.lose_mailbox(&cluster, conversation_id);
    kill_nodes(&cluster, &failed_nodes);
    assert!(sender.sync(Duration::from_secs(30)).is_ok(), "the cutoffs have filled the window of sync");

    run_sync_rounds(&[&friend, &sender]);
    assert_eq!(friend.read_texts(conversation_id), ["text"]);
}

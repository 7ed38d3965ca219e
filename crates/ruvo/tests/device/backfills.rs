//! An acknowledged message is readable although its sender never connects again.

use ruvo_client::{Change, Receipt};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::outbox::create_account_by_availability;
use crate::sdk_device::{DELETED, SdkDevice, assert_converged, generate_texts, run_sync_rounds};

/// Returns a cluster, the nodes without which one shard is unavailable, two accounts on other shards and one on that.
pub fn start_cluster() -> (TestCluster, Vec<usize>, [SdkDevice; 3]) {
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let failed_nodes = cluster.list_replicas(cluster.list_shard_ids()[0])[..2].to_vec();
    let devices = [false, false, true].map(|it| create_account_by_availability(&cluster, &failed_nodes, it));
    (cluster, failed_nodes, devices)
}

pub fn kill_nodes(cluster: &TestCluster, indexes: &[usize]) {
    indexes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());
}

/// Closes `sender` as soon as `receipt` is acknowledged, without a flush.
fn close_after_acknowledgement(sender: SdkDevice, receipt: &Receipt) {
    sender.wait_for_acknowledgement(receipt, TIMEOUT).unwrap();
    sender.close();
}

#[test]
fn acknowledgement_waits_for_the_key_of_a_device_that_the_sender_did_not_know() {
    let cluster = TestCluster::start();
    let [sender, old_phone] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = sender.open_conversation(&old_phone);
    let new_phone = old_phone.link_device(&cluster);
    run_sync_rounds(&[&new_phone, &old_phone]);
    let receipt = sender.send_text(conversation_id, "text").unwrap();
    close_after_acknowledgement(sender, &receipt);

    new_phone.sync_once();
    assert_eq!(new_phone.read_texts(conversation_id), ["text"]);
}

#[test]
fn flush_sends_the_key_of_an_unknown_device_although_an_earlier_send_completes_first() {
    let cluster = TestCluster::start();
    let find_shard_id =
        |device: &SdkDevice| cluster.cluster_map().find_shard(device.account_id().shard_hash()).shard_id;
    let sender = SdkDevice::create_account(&cluster);
    let create_account = |is_local: bool| {
        let mut devices = std::iter::repeat_with(|| SdkDevice::create_account(&cluster));
        devices.find(|device| (find_shard_id(device) == find_shard_id(&sender)) == is_local).unwrap()
    };
    let [neighbor, old_phone] = [true, false].map(create_account);
    let [local_id, remote_id] = [&neighbor, &old_phone].map(|peer| sender.open_conversation(peer));
    let new_phone = old_phone.link_device(&cluster);
    run_sync_rounds(&[&new_phone, &old_phone]);
    old_phone.close();
    sender.send_text(local_id, "first").unwrap();
    sender.send_text(remote_id, "second").unwrap();
    sender.flush(TIMEOUT).unwrap();
    sender.close();

    new_phone.sync_once();
    assert_eq!(new_phone.read_texts(remote_id), ["second"]);
}

#[test]
fn deletes_in_other_conversations_leave_a_deferred_key() {
    let (cluster, failed_nodes, [sender, friend, absent]) = start_cluster();
    let direct_id = sender.open_conversation(&friend);
    friend.sync_once();
    let friend_message_id = friend.send(direct_id, "unrelated");
    kill_nodes(&cluster, &failed_nodes);
    let group_id = sender.create_group(&[friend.account_id(), absent.account_id()]).unwrap().conversation_id;
    let receipt = sender.send_text(group_id, "text").unwrap();
    let own_message = sender.send_text(direct_id, "unrelated").unwrap();
    sender.wait_for_acknowledgement(&own_message, TIMEOUT).unwrap();

    sender.connect().unwrap();
    sender.delete_message(direct_id, own_message.operation_id).unwrap();
    friend.publish(direct_id, Change::Delete { message_id: friend_message_id });
    wait_until("both deletes", || sender.read_texts(direct_id) == [DELETED; 2]);
    cluster.start_stopped_nodes();
    close_after_acknowledgement(sender, &receipt);
    absent.sync_once();
    assert_converged(&[&absent], group_id, &["text"]);
}

#[test]
fn delete_discards_the_keys_of_its_text_and_the_other_messages_stay_readable() {
    let (cluster, failed_nodes, [sender, friend, absent]) = start_cluster();
    let direct_id = sender.open_conversation(&friend);
    kill_nodes(&cluster, &failed_nodes);
    let group_id = sender.create_group(&[friend.account_id(), absent.account_id()]).unwrap().conversation_id;
    // The texts need several pages.
    let mut texts = generate_texts(&"x".repeat(50_000), 5);
    let receipts: Vec<_> = texts.iter().map(|text| sender.send_text(group_id, text).unwrap()).collect();
    let later_message = sender.send_text(direct_id, "follows the group's messages").unwrap();
    sender.wait_for_acknowledgement(&later_message, TIMEOUT).unwrap();
    sender.disconnect();

    let receipt = sender.delete_message(group_id, receipts[1].operation_id).unwrap();
    let database = rusqlite::Connection::open(sender.directory.join("device.sqlite")).unwrap();
    let sql = "SELECT count(*) FROM (SELECT megolm_key FROM sends UNION ALL SELECT megolm_key FROM backfills)
        WHERE length(megolm_key) > 0";
    assert_eq!(database.query_row(sql, (), |row| row.get::<_, u32>(0)).unwrap(), 0);
    drop(database);

    cluster.start_stopped_nodes();
    close_after_acknowledgement(sender, &receipt);
    absent.sync_once();
    texts[1] = DELETED.to_owned();
    assert!(absent.read_texts(group_id) == texts);
    assert!(!absent.has_gap(group_id));
}

#[test]
fn messages_whose_key_a_delete_has_discarded_stay_readable_after_their_sender_has_left() {
    let (cluster, failed_nodes, [sender, friend, absent]) = start_cluster();
    let direct_id = sender.open_conversation(&friend);
    kill_nodes(&cluster, &failed_nodes);
    let group_id = sender.create_group(&[friend.account_id(), absent.account_id()]).unwrap().conversation_id;
    let receipts = ["kept", "deleted"].map(|text| sender.send_text(group_id, text).unwrap());
    let later_message = sender.send_text(direct_id, "follows the group's messages").unwrap();
    sender.wait_for_acknowledgement(&later_message, TIMEOUT).unwrap();
    sender.delete_message(group_id, receipts[1].operation_id).unwrap();
    let leave = sender.submit(group_id, Change::RemoveMembers(vec![sender.account_id()])).unwrap();

    cluster.start_stopped_nodes();
    close_after_acknowledgement(sender, &receipts[0].clone().merge(&leave));
    absent.sync_once();
    assert_converged(&[&absent], group_id, &["kept", DELETED]);
}

#[test]
fn add_of_an_unavailable_account_that_has_one_of_its_keys_delays_no_other_conversation() {
    let (cluster, failed_nodes, [admin, friend, absent]) = start_cluster();
    let direct_id = admin.open_conversation(&friend);
    let group_id = admin.upload(admin.create_group(&[friend.account_id(), absent.account_id()])).conversation_id;
    admin.publish(group_id, Change::RemoveMembers(vec![absent.account_id()]));
    run_sync_rounds(&[&admin, &friend, &absent]);
    // A sync request has this effect until its new Olm session exists.
    let sql = format!("UPDATE olm_sessions SET is_retired = 1 WHERE account_id = x'{}'", absent.account_id());
    let admin = admin.corrupt_store(&sql);
    kill_nodes(&cluster, &failed_nodes);

    let receipt = admin.submit(group_id, Change::AddMembers(vec![absent.account_id()])).unwrap();
    admin.wait_for_acknowledgement(&admin.send_text(direct_id, "text").unwrap(), TIMEOUT).unwrap();
    cluster.start_stopped_nodes();
    close_after_acknowledgement(admin, &receipt);
    absent.sync_once();
    assert_eq!(absent.list_members(group_id).unwrap().len(), 3);
}

#[test]
fn new_session_queues_no_second_copy_of_an_incomplete_backfill() {
    let (cluster, failed_nodes, [sender, friend, absent]) = start_cluster();
    let direct_id = sender.open_conversation(&friend);
    sender.open_conversation(&absent);
    kill_nodes(&cluster, &failed_nodes);
    let absent_id = absent.account_id();
    let mut sender = sender.corrupt_store(&format!(
        "INSERT INTO backfills (account_id, session_id, known_version, current_version, send_sequence, megolm_key)
        VALUES (x'{absent_id}', 1, 0, 1, 1, x'01')"
    ));
    for _ in 0..3 {
        sender.wait_for_acknowledgement(&sender.send_text(direct_id, "text").unwrap(), TIMEOUT).unwrap();
        sender = SdkDevice::open(sender.close());
    }
    let database = rusqlite::Connection::open(sender.directory.join("device.sqlite")).unwrap();
    let sql = format!("SELECT count(*) FROM sends WHERE instr(send, x'{absent_id}')");
    assert_eq!(database.query_row(&sql, (), |row| row.get::<_, u32>(0)).unwrap(), 1);
}

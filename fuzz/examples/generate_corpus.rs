//! Records the traffic and the disks of real sessions and nodes, and writes them to `corpus/` as starting inputs.

use std::ops::ControlFlow;
use std::path::Path;

use bytes::Bytes;
use prost::Message;
use ruvo_fuzz::cluster::{Cluster, START_TIME_MS};
use ruvo_fuzz::device::{ACCOUNTS, drive_session, encode_signal, issue_token, queue_traffic, start_session};
use ruvo_fuzz::disk::BACKUP_MAGIC;
use ruvo_fuzz::node::{CONNECTION_COUNT, PEER_NODE_COUNT, build_peer_channel, start_connected_cluster};
use ruvo_fuzz::shard::{RESTART_CHANNEL, RUN_TABLE, Replica};
use ruvo_fuzz::{Script, Step};
use ruvo_history::testing::Simulation;
use ruvo_history::{Attachment, AttachmentObject, Content, ConversationId, MemoryStore};
use ruvo_node::ConnectionId;
use ruvo_node::peer_wire::{PeerFrame, PeerMessage, peer_message};
use ruvo_protocol::wire::request::Kind as Request;
use ruvo_protocol::wire::{
    ClaimPrekeys, ClientFrame, DeviceHeader, GetLinkRecord, GetRecoveryRecord, Prekey, PublishPrekeys, PutLinkRecord,
    PutRecoveryRecord, SendSignal, SignalRecipient, client_message,
};
use ruvo_protocol::{DeviceIndex, ShardId};
use ruvo_replication::StateReader;
use ruvo_session::Session;
use ruvo_shard::format::{AdvanceTime, Command, LogEntry, command};
use ruvo_storage::{Storage, StorageError, WalPosition};

/// A cluster, its devices, and the traffic between them so far.
struct Recorder {
    cluster: Cluster,
    sessions: Vec<Session>,
    /// The frames that the devices sent.
    device_steps: Vec<Step>,
    /// What the first session received and queued.
    server_steps: Vec<Step>,
}

fn main() {
    let recorder = Recorder::record(1);
    write_input("device_frames", 0, recorder.device_steps.clone());
    let pause = Step::new(CONNECTION_COUNT, "");
    write_input(
        "device_frames",
        1,
        recorder.device_steps.chunks(8).flat_map(|steps| [steps, std::slice::from_ref(&pause)].concat()).collect(),
    );
    write_input("server_frames", 0, recorder.server_steps);
    write_attachment_input();
    write_signal_input();

    let mut recorder = Recorder::record(PEER_NODE_COUNT);
    let entries = write_peer_inputs(&recorder);
    write_shard_inputs(entries);
    write_wal_input(&recorder.cluster.storages[0]);
    recorder.cluster.advance_time(10, 100);
    write_backup_input(&recorder.cluster.storages[0]);
    write_device_list_input();
    write_input("group_logs", 0, ruvo_fuzz::group::build_group_steps());
    // A record, a requested key update, a delivery and an answer. `parse_action` of the target defines the channels.
    let tls_steps = [(0, &b"data\x17"[..]), (1, &[1]), (5, &[]), (6, b"answer")];
    write_input("tls_records", 0, tls_steps.map(|(channel, data)| Step::new(channel, data)).into());
    (0..20).for_each(write_operation_input);
}

fn write_input(target: &str, number: usize, steps: Vec<Step>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join(format!("recorded-{number}")), Script { steps }.encode_to_vec()).unwrap();
}

/// Returns requests of every kind for the first device of the first account. They add device 2 and 3, and revoke 3.
fn build_requests() -> Vec<Request> {
    let (mut account, signer) = (ACCOUNTS[0].clone(), Some(DeviceIndex(1)));
    let prekey = Prekey { key: vec![1; 32].into(), signature: vec![2; 64].into() };
    let (one_time_keys, link_id) = (vec![prekey.clone()], Bytes::from(vec![3; 16]));
    vec![
        account.add_device(signer).unwrap().1,
        account.add_device(signer).unwrap().1,
        account.revoke_device(signer, DeviceIndex(3)).unwrap(),
        Request::PublishPrekeys(PublishPrekeys { publication_sequence: 1, one_time_keys, fallback_key: Some(prekey) }),
        Request::ClaimPrekeys(ClaimPrekeys { account_id: account.account_id().to_bytes(), device_indexes: vec![1, 2] }),
        Request::PutLinkRecord(PutLinkRecord { link_id: link_id.clone(), record: "link".into() }),
        Request::GetLinkRecord(GetLinkRecord { link_id }),
        Request::PutRecoveryRecord(PutRecoveryRecord { record: "recovery".into() }),
        Request::SendSignal(SendSignal {
            recipients: Vec::from_iter(ACCOUNTS.iter().map(|account| SignalRecipient {
                account_id: account.account_id().to_bytes(),
                headers: [1, 2].map(|device_index| DeviceHeader { device_index, header: "header".into() }).into(),
            })),
            body: "signal".into(),
            is_call_offer: true,
            ..SendSignal::default()
        }),
    ]
}

/// Changes a login so that a follower accepts it. The signature does not cover `redirect_count`.
fn suppress_redirect(frame: Bytes) -> Bytes {
    let mut frame = ClientFrame::decode(frame).unwrap();
    for message in &mut frame.messages {
        if let Some(client_message::Kind::Login(login)) = &mut message.kind {
            login.redirect_count = 1;
        }
    }
    frame.encode_to_vec().into()
}

impl Recorder {
    fn record(node_count: u32) -> Self {
        let cluster = start_connected_cluster(node_count);
        let sessions = (0..ACCOUNTS.len()).map(|index| start_session(index, 1, cluster.now.instant)).collect();
        let mut recorder = Self { cluster, sessions, device_steps: Vec::new(), server_steps: Vec::new() };
        recorder.exchange_frames();
        for request in build_requests() {
            recorder.sessions[0].send_request(request);
            recorder.exchange_frames();
        }
        recorder.sessions.iter_mut().for_each(queue_traffic);
        recorder.server_steps.push(Step::new(1, ""));
        recorder.exchange_frames();
        // A device with a backlog, and a recovery login.
        recorder.sessions.extend([2, 0].map(|index| start_session(0, index, recorder.cluster.now.instant)));
        recorder.sessions[3].check_mailbox();
        recorder.sessions[4].send_request(Request::GetRecoveryRecord(GetRecoveryRecord {}));
        recorder.exchange_frames();
        assert!(recorder.sessions.iter().all(Session::is_established), "a session is not logged in");
        assert!(recorder.sessions[..3].iter().all(|session| session.completed_sequence() == 2), "a send is incomplete");
        recorder
    }

    fn exchange_frames(&mut self) {
        for _ in 0..8 {
            for (channel, session) in (0..).zip(&mut self.sessions) {
                let (connection_id, now) = (ConnectionId(channel.into()), self.cluster.now.instant);
                let mut frames = drive_session(session, now);
                for (_, frame) in self.cluster.server_frames.extract_if(.., |(id, _)| *id == connection_id) {
                    self.server_steps.extend((channel == 0).then(|| Step::new(0, frame.clone())));
                    session.handle_frame(frame, now);
                }
                frames.extend(drive_session(session, now));
                for frame in frames.into_iter().map(suppress_redirect) {
                    self.device_steps.push(Step::new(channel, frame.clone()));
                    self.cluster.receive_device_frame(connection_id, frame);
                }
            }
            self.cluster.advance_time(1, 10);
        }
    }
}

/// Returns the entries that shard 0 received from other nodes.
fn write_peer_inputs(recorder: &Recorder) -> Vec<Step> {
    let (mut peer_steps, mut entries) = (Vec::new(), Vec::new());
    for (source, destination, frame) in &recorder.cluster.peer_frames {
        for kind in PeerFrame::decode(frame.clone()).unwrap().messages.into_iter().filter_map(|message| message.kind) {
            match &kind {
                peer_message::Kind::Replication(_) => continue,
                peer_message::Kind::Submit(submit) if submit.first_hash == 0 => {
                    entries.push(Step::new(0, submit.commands.clone()));
                }
                peer_message::Kind::ForwardAck(ack) => {
                    entries.push(build_entry(command::Kind::RecordProgress(ack.clone())))
                }
                _ => {}
            }
            let frame = PeerFrame { messages: vec![PeerMessage { kind: Some(kind) }], ..PeerFrame::default() };
            peer_steps.push(Step::new(build_peer_channel(*source, *destination), frame.encode_to_vec()));
        }
    }
    write_input("peer_frames", 0, [&recorder.device_steps[..], &peer_steps].concat());
    write_input("peer_frames", 1, peer_steps);
    entries
}

fn build_entry(kind: command::Kind) -> Step {
    Step::new(0, LogEntry { commands: vec![Command { kind: Some(kind) }], ..LogEntry::default() }.encode_to_vec())
}

fn write_shard_inputs(entries: Vec<Step>) {
    let mut steps = Vec::new();
    for (number, entries) in entries.chunks(3).enumerate() {
        let time_ms = START_TIME_MS + 1_000 * number as u64;
        let time = AdvanceTime { earliest_ms: time_ms, latest_ms: time_ms, retention_ms: 2_000 };
        steps.extend(
            [entries, &[build_entry(command::Kind::AdvanceTime(time)), Step::new(RESTART_CHANNEL, "")]].concat(),
        );
        write_input("log_entries", number, steps.clone());

        for (target, uses_runs) in [("stored_values", false), ("runs", true)] {
            let mut store = Default::default();
            for steps in steps.chunks(if uses_runs { 10 } else { usize::MAX }) {
                let mut replica = Replica::load(store).unwrap();
                if uses_runs {
                    replica.enable_runs();
                }
                steps.iter().for_each(|step| drop(replica.apply_entry(&step.data)));
                store = replica.write_checkpoint();
            }
            let (state, mut pairs) = (StateReader::new_standalone(store), Vec::new());
            let scanned = state.scan(&[0], &[RUN_TABLE], &mut |key, value| {
                pairs.extend([Step::new(0, key.to_vec()), Step::new(0, value)]);
                ControlFlow::Continue(())
            });
            for (key, file) in scanned.and_then(|()| state.list_files(&[0], &[0xff])).unwrap() {
                pairs.extend([Step::new(0, key), Step::new(0, file.read(0..file.length()).unwrap())]);
            }
            write_input(target, number, pairs);
        }
    }
}

fn write_wal_input(storage: &Storage) {
    let mut steps = Vec::new();
    let replayed = storage.wal.replay(WalPosition::default(), |_, payload| {
        steps.push(Step::new(0, payload.clone()));
        Ok::<_, StorageError>(())
    });
    replayed.unwrap();
    for step_count in [2, 4, 8, 16] {
        write_input("wal_records", step_count, steps.iter().take(step_count).cloned().collect());
    }
}

fn write_backup_input(storage: &Storage) {
    let mut backup = Vec::new();
    ruvo_replication::write_backup(&*storage.store.snapshot(), [ShardId(0), ShardId(1)], &mut backup).unwrap();
    let (mut remainder, mut steps) = (&backup[BACKUP_MAGIC.len()..], Vec::new());
    while let Some(header) = remainder.split_off(..8) {
        let length = u32::from_le_bytes(*header.first_chunk().unwrap()) as usize;
        steps.push(Step::new(0, remainder.split_off(..length).unwrap().to_vec()));
    }
    write_input("backups", 0, steps);
}

fn write_device_list_input() {
    let first_entry = ACCOUNTS[0].build_sign_up(issue_token(0)).first_entry.unwrap();
    let mut steps = vec![Step::new(0, first_entry.encode_to_vec()), Step::new(2, issue_token(0).to_text())];
    // A token and a link code are both Protobuf in Base64.
    steps.extend([
        Step::new(2, format!("ruvo-link-{}", issue_token(0).to_text())),
        Step::new(2, format!("ruvo-recovery-{}", "ab".repeat(52))),
    ]);
    for request in build_requests() {
        if let Request::AppendDeviceList(append) = request {
            steps.push(Step::new(1, append.entry.unwrap().change));
        }
    }
    write_input("device_lists", 0, steps);
}

fn write_attachment_input() {
    let build_step = |size_bytes| {
        let object = AttachmentObject { id: ruvo_protocol::ObjectId([1; 16]), key: [2; 32], chunk_hashes: Vec::new() };
        let mut attachment = Attachment::new("a.jpg", "image/jpeg", size_bytes, "preview".into(), object).unwrap();
        attachment.object.chunk_hashes = vec![[3; 32]; attachment.count_chunks()];
        Step::new(0, attachment.with_caption("Look").unwrap().encode_content(None, ruvo_history::OperationId([4; 16])))
    };
    write_input("attachments", 0, [0, 1 << 20, 100 << 20].map(build_step).into());
}

fn write_signal_input() {
    let build_step = |is_call_offer| {
        Step::new(
            0,
            encode_signal(ConversationId([1; 16]), &Content::from_text("typing"), is_call_offer, START_TIME_MS),
        )
    };
    write_input("signals", 0, [false, true].map(build_step).into());
}

fn write_operation_input(seed: usize) {
    let mut simulation = Simulation::new(seed as u64, MemoryStore::default);
    (0..20 + 8 * seed).for_each(|_| simulation.step());
    simulation.deliver_everything();
    let operations = simulation.uploads.iter().map(|(operation, _)| Step::new(0, operation.encode()));
    let snapshots = simulation.devices[0].take_snapshots();
    let vectors = snapshots.iter().map(|snapshot| Step::new(1, snapshot.version_vector.encode()));
    write_input("operations", seed, operations.chain(vectors).collect());
}

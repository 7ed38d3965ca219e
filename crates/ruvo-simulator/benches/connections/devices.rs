//! Devices with a few bytes of state, each with its own account. They speak the device protocol, and check its answers.

use bytes::Bytes;
use prost::Message;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use ruvo_controller::ClusterMap;
use ruvo_node::ConnectionId;
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{
    Ack, Challenge, ClientFrame, ClientMessage, Cursor, Login, Ping, Recipient, Send, ServerFrame, SignUpToken,
    Standby, Subscribe, server_message,
};
use ruvo_protocol::{AccountId, ClusterId, NodeId, PROTOCOL_VERSION, build_login_text};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::cluster::{Cluster, DeviceInput};

/// It has one connection of every device.
pub const MEASURED_NODE: NodeId = NodeId(0);
/// The devices of the shards that it leads have their primary connection there, and a standby on [`MEASURED_NODE`].
pub const PRIMARY_NODE: NodeId = NodeId(1);
const CREDIT_BYTES: u64 = 1 << 30;
const RECIPIENT_COUNT: usize = 4;
const BODY_BYTES: usize = 320;

#[derive(Default)]
pub struct Counts {
    /// The devices whose connection to [`MEASURED_NODE`] is logged in.
    pub connection_count: usize,
    pub standby_count: usize,
    pub acknowledged_count: u64,
    pub envelope_count: u64,
}

pub struct Devices {
    devices: Vec<Device>,
    pub counts: Counts,
    cluster_id: ClusterId,
    token: SignUpToken,
    rng: Xoshiro256PlusPlus,
}

struct Device {
    account_id: AccountId,
    primary_node_id: NodeId,
    is_logged_in: bool,
    has_standby: bool,
    epoch: u64,
    received_sequence: u64,
    send_sequence: u64,
    pending_send: Option<Box<Send>>,
}

/// A device has at most one connection to each node.
fn build_connection_id(index: usize, node_id: NodeId) -> ConnectionId {
    ConnectionId((index as u64) << 8 | u64::from(node_id.0))
}

fn parse_connection_id(ConnectionId(id): ConnectionId) -> (usize, NodeId) {
    ((id >> 8) as usize, NodeId(id as u32 & 0xff))
}

fn send_message(cluster: &mut Cluster, index: usize, node_id: NodeId, kind: Kind) {
    let frame = ClientFrame { messages: vec![ClientMessage { kind: Some(kind) }] }.encode_to_vec().into();
    push_input(cluster, index, node_id, DeviceInput::Frame(frame));
}

fn push_input(cluster: &mut Cluster, index: usize, node_id: NodeId, input: DeviceInput) {
    cluster.hosts[node_id.0 as usize].device_inputs.push((build_connection_id(index, node_id), input));
}

impl Devices {
    pub fn new(device_count: usize, cluster_map: &ClusterMap, token: SignUpToken) -> Self {
        let build_device = |index| {
            let account_id = TestAccount::derive_account_id(index as u128);
            let leader = cluster_map.find_shard(account_id.shard_hash()).list_full_nodes().next();
            Device {
                account_id,
                primary_node_id: leader.filter(|&node_id| node_id == PRIMARY_NODE).unwrap_or(MEASURED_NODE),
                is_logged_in: false,
                has_standby: false,
                epoch: 0,
                received_sequence: 0,
                send_sequence: 0,
                pending_send: None,
            }
        };
        let devices = (0..device_count).into_par_iter().map(build_device).collect();
        let rng = Xoshiro256PlusPlus::seed_from_u64(1);
        Self { devices, counts: Counts::default(), cluster_id: cluster_map.cluster_id, token, rng }
    }

    /// Opens the primary connection, on which the device signs up.
    pub fn connect(&self, index: usize, cluster: &mut Cluster) {
        push_input(cluster, index, self.devices[index].primary_node_id, DeviceInput::Connected);
    }

    /// Pings on each connection of the device.
    pub fn send_pings(&self, index: usize, cluster: &mut Cluster) {
        let device = &self.devices[index];
        let node_ids = [(device.is_logged_in, device.primary_node_id), (device.has_standby, MEASURED_NODE)];
        for (_, node_id) in node_ids.into_iter().filter(|&(is_open, _)| is_open) {
            send_message(cluster, index, node_id, Kind::Ping(Ping::default()));
        }
    }

    /// Sends an operation from a random device to random accounts, unless that device is offline or has one in flight.
    pub fn send_operation(&mut self, cluster: &mut Cluster) {
        let [index, recipient_indexes @ ..]: [_; RECIPIENT_COUNT + 1] =
            rand::seq::index::sample_array(&mut self.rng, self.devices.len()).expect("there are enough devices");
        let build_recipient = |index: usize| Recipient {
            account_id: self.devices[index].account_id.to_bytes(),
            device_list_version: 1,
            ..Recipient::default()
        };
        let recipients = recipient_indexes.map(build_recipient).to_vec();
        let device = &mut self.devices[index];
        if !device.is_logged_in || device.pending_send.is_some() {
            return;
        }
        let previous_sequence = device.send_sequence;
        device.send_sequence += 1;
        let send = Send {
            send_sequence: device.send_sequence,
            send_id: device.send_sequence,
            previous_send_id: previous_sequence,
            confirmed_sequence: previous_sequence,
            recipients,
            body: Bytes::from_iter((0..BODY_BYTES).map(|_| self.rng.random::<u8>())),
            ..Send::default()
        };
        device.pending_send = Some(Box::new(send.clone()));
        send_message(cluster, index, device.primary_node_id, Kind::Send(send));
    }

    /// Decodes the frames and signs their challenges in parallel, and then handles their other messages.
    pub fn handle_frames(&mut self, frames: Vec<(ConnectionId, Bytes)>, cluster: &mut Cluster) -> Result<(), String> {
        let decode_frame = |(connection_id, frame): (ConnectionId, Bytes)| {
            let (index, node_id) = parse_connection_id(connection_id);
            let messages = ServerFrame::decode(frame).expect("a node's frame is valid").messages;
            let kinds = Vec::from_iter(messages.into_iter().filter_map(|message| message.kind));
            let login = match kinds.first() {
                Some(server_message::Kind::Challenge(challenge)) => {
                    Some(self.answer_challenge(index, node_id, challenge))
                }
                _ => None,
            };
            (index, node_id, login, kinds)
        };
        for (index, node_id, login, kinds) in frames.into_par_iter().map(decode_frame).collect::<Vec<_>>() {
            login.into_iter().for_each(|login| send_message(cluster, index, node_id, Kind::Login(login)));
            kinds.into_iter().try_for_each(|kind| self.handle_message(index, node_id, kind, cluster))?;
        }
        Ok(())
    }

    fn answer_challenge(&self, index: usize, node_id: NodeId, challenge: &Challenge) -> Login {
        let (account, device) = (TestAccount::new(index as u128), &self.devices[index]);
        let text = build_login_text(self.cluster_id, &challenge.nonce, device.account_id, FIRST_DEVICE_INDEX.0);
        let signature = Bytes::copy_from_slice(&(account.build_identity(FIRST_DEVICE_INDEX).signer)(&text));
        let login = Login { signature, ..self.build_login(index) };
        if node_id == device.primary_node_id {
            Login { sign_up: Some(*account.build_sign_up(self.token.clone())), ..login }
        } else {
            let standby = Some(Standby { primary_node_id: device.primary_node_id.0 });
            Login { standby, is_peek_only: true, subscribe: None, ..login }
        }
    }

    fn build_login(&self, index: usize) -> Login {
        let Device { account_id, epoch, received_sequence: sequence, .. } = self.devices[index];
        let cursor =
            (epoch != 0).then(|| Cursor { cluster_id: self.cluster_id.to_bytes(), epoch, sequence, position: None });
        Login {
            protocol_version: PROTOCOL_VERSION,
            account_id: account_id.to_bytes(),
            device_index: FIRST_DEVICE_INDEX.0,
            incarnation: 1,
            // A follower then serves the device too.
            redirect_count: 1,
            leader_wait_ms: 10_000,
            subscribe: Some(Subscribe { cursor, credit_bytes: CREDIT_BYTES }),
            accepts_moves: true,
            supports_group_logs: true,
            ..Login::default()
        }
    }

    fn handle_message(
        &mut self,
        index: usize,
        node_id: NodeId,
        kind: server_message::Kind,
        cluster: &mut Cluster,
    ) -> Result<(), String> {
        use server_message::Kind::{
            Deliver, Error, Redirect, ResyncRequired, Retransmit, SendAck, StandbyReady, TakeOver, Welcome,
        };
        let (device, counts) = (&mut self.devices[index], &mut self.counts);
        let repeats_send = matches!(kind, Welcome(_) | Retransmit(_));
        match kind {
            Welcome(welcome) => {
                if node_id != MEASURED_NODE {
                    push_input(cluster, index, MEASURED_NODE, DeviceInput::Connected);
                } else if std::mem::take(&mut device.has_standby) {
                    counts.standby_count -= 1;
                } else {
                    counts.connection_count += 1;
                }
                (device.primary_node_id, device.is_logged_in, device.epoch) = (node_id, true, welcome.epoch);
            }
            StandbyReady(_) if !device.has_standby => {
                device.has_standby = true;
                counts.standby_count += 1;
                counts.connection_count += 1;
            }
            TakeOver(_) => send_message(cluster, index, node_id, Kind::Login(self.build_login(index))),
            Deliver(deliver) if node_id == device.primary_node_id => {
                if deliver.first_sequence != device.received_sequence + 1 {
                    return Err(format!(
                        "device {index} got {} after {}",
                        deliver.first_sequence, device.received_sequence
                    ));
                }
                device.received_sequence += deliver.envelopes.len() as u64;
                counts.envelope_count += deliver.envelopes.len() as u64;
                send_message(
                    cluster,
                    index,
                    node_id,
                    Kind::Ack(Ack { sequence: device.received_sequence, credit_bytes: 0 }),
                );
            }
            SendAck(ack) if ack.accepted_sequence == device.send_sequence && ack.pending_sequences.is_empty() => {
                let completed_count = u64::from(device.pending_send.take().is_some());
                counts.acknowledged_count += completed_count;
            }
            Redirect(_) if node_id == MEASURED_NODE && (device.is_logged_in || device.has_standby) => {
                counts.standby_count -= usize::from(std::mem::take(&mut device.has_standby));
                counts.connection_count -= 1;
                device.is_logged_in = false;
            }
            Redirect(_) | Error(_) | ResyncRequired(_) => {
                return Err(format!("device {index} got {kind:?} from node {node_id}"));
            }
            _ => {}
        }
        if let Some(send) = self.devices[index].pending_send.as_deref().filter(|_| repeats_send) {
            send_message(cluster, index, node_id, Kind::Send(send.clone()));
        }
        Ok(())
    }
}

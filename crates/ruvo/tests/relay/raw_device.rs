//! A blocking device that sends exactly the messages that a test gives it, valid or not.

use std::collections::VecDeque;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use prost::Message as _;
use ruvo_cluster::{ClusterOptions, LocalCluster};
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_protocol::{AccountId, ClusterId, PROTOCOL_VERSION, build_login_text};
use ruvo_session::Identity;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::transport::Connector;
use tungstenite::{Message, WebSocket};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub type TlsStream = rustls::StreamOwned<rustls::ClientConnection, TcpStream>;

/// Returns the options of three nodes with one shard each.
pub fn build_cluster_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_ruvo"));
    options.spec.policy.shards_per_node = 1;
    options.spec.transport.io_thread_count = Some(0);
    options
}

pub fn start_cluster(options: ClusterOptions) -> LocalCluster {
    let cluster = LocalCluster::create_temporary(options).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();
    cluster
}

/// Calls `attempt` until it returns a value.
pub fn wait_until<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "no attempt succeeded within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn connect_tcp(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Returns a stream without a client certificate.
pub fn connect_tls(cluster: &LocalCluster, address: &str) -> TlsStream {
    let connector = Connector::new(cluster.client_config()).unwrap();
    let connection = rustls::ClientConnection::new(connector.tls_config().clone(), connector.server_name().clone());
    TlsStream::new(connection.unwrap(), connect_tcp(address))
}

/// Returns the device address of the first node. With three nodes, it has a replica of every shard.
pub fn get_device_address(cluster: &LocalCluster) -> &str {
    &cluster.cluster_map().nodes[0].device_address
}

pub struct RawDevice {
    pub socket: WebSocket<TlsStream>,
    pub challenge: wire::Challenge,
    /// The answer to the login of [`Self::sign_up`].
    pub welcome: wire::Welcome,
    pub account_id: AccountId,
    messages: VecDeque<ServerKind>,
    sent_count: u64,
}

impl RawDevice {
    /// Connects to the first node and receives its challenge.
    pub fn connect(cluster: &LocalCluster) -> Self {
        Self::connect_to_node(cluster, 0)
    }

    pub fn connect_to_node(cluster: &LocalCluster, node_index: usize) -> Self {
        let address = &cluster.cluster_map().nodes[node_index].device_address;
        let (socket, _) = tungstenite::client("wss://relay/v1", connect_tls(cluster, address)).unwrap();
        let (challenge, welcome, messages) = Default::default();
        let mut device = Self { socket, challenge, welcome, account_id: AccountId([0; 16]), messages, sent_count: 0 };
        let Some(ServerKind::Challenge(challenge)) = device.receive() else { panic!("expected Challenge") };
        Self { challenge, ..device }
    }

    /// Logs in as the first device of the account with `seed`, which is created unless it exists. Does not subscribe.
    pub fn sign_up(cluster: &LocalCluster, seed: u128) -> Self {
        let account = TestAccount::new(seed);
        let token = cluster.client_config().sign_up_token.as_ref().unwrap();
        wait_until(|| {
            let mut device = Self::connect(cluster);
            let sign_up = Some(*account.build_sign_up(token.parse().unwrap()));
            device.send(ClientKind::Login(wire::Login {
                sign_up,
                ..device.build_login(&account.build_identity(FIRST_DEVICE_INDEX))
            }));
            match device.receive() {
                Some(ServerKind::Welcome(welcome)) => {
                    Some(Self { welcome, account_id: account.account_id(), ..device })
                }
                Some(ServerKind::Redirect(_)) => None,
                Some(ServerKind::Error(error)) if error.code().is_retryable() => None,
                answer => panic!("expected Welcome, but received {answer:?}"),
            }
        })
    }

    /// Returns a login that answers this connection's challenge, and that a follower accepts too.
    pub fn build_login(&self, identity: &Identity) -> wire::Login {
        let cluster_id = ClusterId::try_from(&self.challenge.cluster_id[..]).unwrap();
        let text = build_login_text(cluster_id, &self.challenge.nonce, identity.account_id, identity.device_index);
        wire::Login {
            protocol_version: PROTOCOL_VERSION,
            account_id: identity.account_id.to_bytes(),
            device_index: identity.device_index,
            signature: (identity.signer)(&text).to_vec().into(),
            incarnation: 1,
            redirect_count: 1,
            ..wire::Login::default()
        }
    }

    pub fn send(&mut self, kind: ClientKind) {
        self.send_frame(wire::ClientFrame { messages: vec![wire::ClientMessage { kind: Some(kind) }] }.encode_to_vec());
    }

    pub fn send_frame(&mut self, frame: Vec<u8>) {
        self.socket.send(Message::binary(frame)).unwrap();
    }

    /// Returns the next message, or `None` once the relay has closed the WebSocket.
    pub fn receive(&mut self) -> Option<ServerKind> {
        while self.messages.is_empty() {
            let frame = match self.socket.read().unwrap() {
                Message::Binary(frame) => frame,
                Message::Pong(_) => continue,
                _ => return None,
            };
            self.messages.extend(
                wire::ServerFrame::decode(frame).unwrap().messages.into_iter().filter_map(|message| message.kind),
            );
        }
        self.messages.pop_front()
    }

    /// Checks that the relay reports an error with a cause, delivers nothing, and closes the connection.
    pub fn receive_fatal_error(&mut self) -> ErrorCode {
        let messages: Vec<_> = std::iter::from_fn(|| self.receive()).collect();
        assert!(!messages.iter().any(|message| matches!(message, ServerKind::Deliver(_))), "{messages:?}");
        match messages.last() {
            Some(ServerKind::Error(error)) if !error.message.is_empty() => error.code(),
            _ => panic!("expected an Error last, but received {messages:?}"),
        }
    }

    /// Returns the next send of this device, to every device of `account_id`.
    pub fn build_send(&mut self, account_id: AccountId, body: &[u8]) -> wire::Send {
        self.sent_count += 1;
        let recipient =
            wire::Recipient { account_id: account_id.to_bytes(), device_list_version: 1, ..Default::default() };
        wire::Send {
            send_sequence: self.sent_count,
            send_id: self.sent_count,
            previous_send_id: self.sent_count - 1,
            recipients: vec![recipient],
            body: body.to_vec().into(),
            confirmed_sequence: self.sent_count - 1,
            ..wire::Send::default()
        }
    }

    /// Submits `send` until it is complete, and returns its permanent refusal, if any.
    pub fn complete_send(&mut self, send: &wire::Send) -> Option<wire::Error> {
        self.send(ClientKind::Send(send.clone()));
        loop {
            match self.receive() {
                Some(ServerKind::SendAck(ack))
                    if ack.accepted_sequence == send.send_sequence && ack.pending_sequences.is_empty() =>
                {
                    return ack.results.into_iter().find_map(|result| result.refusal);
                }
                Some(ServerKind::Retransmit(_)) => self.send(ClientKind::Send(send.clone())),
                message @ (None | Some(ServerKind::Error(_))) => panic!("expected SendAck, but received {message:?}"),
                Some(_) => {}
            }
        }
    }

    /// Sends `body` to `account_id` and waits for the acknowledgement.
    pub fn send_body(&mut self, account_id: AccountId, body: &[u8]) {
        let send = self.build_send(account_id, body);
        assert_eq!(self.complete_send(&send), None);
    }

    /// Starts delivery after `cursor`, with unlimited credit.
    pub fn subscribe(&mut self, cursor: Option<wire::Cursor>) {
        self.send(ClientKind::Subscribe(wire::Subscribe { cursor, credit_bytes: 1 << 40 }));
    }

    /// Asks for another `CaughtUp`.
    pub fn check_mailbox(&mut self) {
        self.send(ClientKind::CheckMailbox(wire::CheckMailbox { check_id: 1 }));
    }

    /// Returns the envelopes that arrive before the next `CaughtUp`.
    pub fn receive_until_caught_up(&mut self) -> Vec<wire::Envelope> {
        let mut envelopes = Vec::new();
        loop {
            match self.receive() {
                Some(ServerKind::Deliver(deliver)) => envelopes.extend(deliver.envelopes),
                Some(ServerKind::CaughtUp(_)) => return envelopes,
                Some(ServerKind::Retransmit(_)) => {}
                message => panic!("expected Deliver or CaughtUp, but received {message:?}"),
            }
        }
    }
}

/// Two well-behaved devices on the first node, whose connections must outlive whatever a test does.
pub struct Bystanders {
    sender: RawDevice,
    recipient: RawDevice,
}

impl Bystanders {
    pub fn connect(cluster: &LocalCluster) -> Self {
        let [sender, mut recipient] = [1_001, 1_002].map(|seed| RawDevice::sign_up(cluster, seed));
        recipient.subscribe(None);
        recipient.receive_until_caught_up();
        Self { sender, recipient }
    }

    /// Checks that one more message is delivered, exactly once.
    pub fn assert_delivery(&mut self) {
        self.sender.send_body(self.recipient.account_id, b"unaffected");
        self.recipient.check_mailbox();
        let bodies: Vec<_> =
            self.recipient.receive_until_caught_up().into_iter().map(|envelope| envelope.body).collect();
        assert_eq!(bodies, ["unaffected"]);
    }
}

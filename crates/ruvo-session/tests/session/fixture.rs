//! A session whose relay is the test.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::ClusterId;
use ruvo_protocol::wire::client_message::Kind as Client;
use ruvo_protocol::wire::server_message::Kind as Server;
use ruvo_protocol::wire::{Challenge, ClientFrame, Login, Redirect, SendAck, ServerFrame, ServerMessage, Welcome};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::{Action, Credentials, Event, Session, SessionConfig, SessionOptions};

pub const CLUSTER_ID: ClusterId = ClusterId([7; 16]);
pub const INCARNATION: u64 = 11;
pub const EPOCH: u64 = 5;
pub const CREDIT_BYTES: u64 = 1_000;

pub struct Fixture {
    pub session: Session,
    pub now: Instant,
}

pub fn build_config() -> Arc<SessionConfig> {
    let options = SessionOptions { credit_bytes: CREDIT_BYTES, ..SessionOptions::default() };
    Arc::new(SessionConfig { cluster_id: CLUSTER_ID, addresses: vec!["a".to_owned()], options })
}

pub fn build_challenge() -> Challenge {
    let nonce = Bytes::from_static(b"nonce");
    Challenge {
        nonce,
        cluster_id: CLUSTER_ID.to_bytes(),
        min_protocol_version: 1,
        max_protocol_version: 1,
        ..Challenge::default()
    }
}

pub fn build_welcome(send_state: SendAck) -> Server {
    let replica_addresses = ["a", "b", "c"].map(str::to_owned).into();
    let send_state = Some(send_state);
    Server::Welcome(Welcome {
        epoch: EPOCH,
        relay_time_ms: 9_000,
        send_state,
        replica_addresses,
        send_window: ruvo_protocol::limits::SEND_WINDOW,
        ..Welcome::default()
    })
}

pub fn build_redirect(addresses: &[&str], is_leader_missing: bool) -> Server {
    Server::Redirect(Redirect {
        addresses: addresses.iter().map(|&address| address.to_owned()).collect(),
        is_leader_missing,
        ..Redirect::default()
    })
}

impl Fixture {
    /// Returns a session that is about to connect.
    pub fn new(edit_credentials: impl FnOnce(&mut Credentials)) -> Self {
        let mut credentials = Credentials::new(TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX), INCARNATION);
        edit_credentials(&mut credentials);
        let now = Instant::now();
        let mut session = Session::new(build_config(), credentials, now, 1);
        session.connect(now);
        Self { session, now }
    }

    pub fn start_logged_in(subscribe: bool) -> Self {
        let mut fixture = Self::new(|credentials| credentials.subscribe = subscribe);
        fixture.log_in(SendAck::default());
        fixture.take_events();
        fixture
    }

    /// Advances the clock to the next action other than `Close`.
    pub fn wait_for_action(&mut self) -> Action {
        loop {
            match self.session.poll_action(self.now) {
                Some(Action::Close) => {}
                Some(action) => return action,
                None => {
                    self.now = self.session.poll_timeout().expect("the session has a timer");
                    self.session.handle_timeout(self.now);
                }
            }
        }
    }

    /// Returns the address of the next connection and the delay before it. Frames until then get no answer.
    pub fn wait_for_connect(&mut self) -> (String, Duration) {
        let start = self.now;
        loop {
            if let Action::Connect(address) = self.wait_for_action() {
                return (address, self.now - start);
            }
        }
    }

    /// Returns the messages of the next frame and the delay before it.
    pub fn wait_for_frame(&mut self) -> (Vec<Client>, Duration) {
        let start = self.now;
        (decode_frame(self.wait_for_action()), self.now - start)
    }

    /// Returns the messages that are due now.
    pub fn take_messages(&mut self) -> Vec<Client> {
        std::iter::from_fn(|| self.session.poll_action(self.now)).flat_map(decode_frame).collect()
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.session.poll_event()).collect()
    }

    pub fn receive(&mut self, kind: Server) {
        self.session.handle_frame(encode_frame(kind), self.now);
    }

    pub fn answer_challenge(&mut self) -> Login {
        self.receive(Server::Challenge(build_challenge()));
        match self.take_messages().pop() {
            Some(Client::Login(login)) => login,
            message => panic!("expected Login, got {message:?}"),
        }
    }

    pub fn log_in(&mut self, send_state: SendAck) -> Login {
        self.wait_for_connect();
        let login = self.answer_challenge();
        self.receive(build_welcome(send_state));
        login
    }

    pub fn lose_connection(&mut self) {
        self.session.handle_connection_lost("reset".to_owned(), self.now);
    }

    pub fn send_operation(&mut self) -> u64 {
        self.session.send_operation(Vec::new(), Bytes::from_static(b"body")).expect("the send is small")
    }
}

pub fn encode_frame(kind: Server) -> Bytes {
    ServerFrame { messages: vec![ServerMessage { kind: Some(kind) }] }.encode_to_vec().into()
}

pub fn decode_frame(action: Action) -> Vec<Client> {
    let Action::Transmit(frame) = action else { panic!("expected Transmit, got {action:?}") };
    ClientFrame::decode(frame)
        .expect("frames are valid")
        .messages
        .into_iter()
        .flat_map(|message| message.kind)
        .collect()
}

//! A device that sends numbered messages and records what it receives. It runs only during a call.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use ruvo_protocol::wire::{self, Recipient, ResyncRequired, request, response};
use ruvo_protocol::{AccountId, ClientConfig};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::transport::{Connector, Driver};
use ruvo_session::{Credentials, DisconnectReason, Event, Session, SessionConfig, SessionOptions, StopReason};

use crate::fixture::TIMEOUT;

/// Small, so that a backlog needs many rounds of credit.
const CREDIT_BYTES: u64 = 16 << 10;

pub struct Device {
    pub session: Session,
    /// The length of the bodies that it sends.
    pub body_bytes: usize,
    /// The numbers of the messages from each account, in delivery order.
    pub received: BTreeMap<AccountId, Vec<u64>>,
    pub resyncs: Vec<ResyncRequired>,
    pub deferrals: Vec<wire::Error>,
    /// The sends that have completed, in any order.
    pub completion_count: u64,
    /// Whether a new epoch of the home shard is expected, instead of failing the test.
    pub allows_epoch_change: bool,
    /// The permanent refusals of its sends. Any refusal fails the test while this is `None`.
    pub refusals: Option<Vec<wire::Error>>,
    /// The `group_authorization` of each envelope that has one.
    pub group_authorizations: Vec<Bytes>,
    pub group_changes: Vec<wire::GroupHeadChanged>,
    /// That of the last `Welcome`.
    pub group_sequence: Option<u64>,
    credentials: Credentials,
    config: Arc<SessionConfig>,
    connector: Connector,
    driver: Driver,
    completed_check_id: u64,
    response: Option<Result<Option<response::Kind>, wire::Error>>,
}

impl Device {
    pub async fn sign_up(client_config: &ClientConfig, account: TestAccount) -> Self {
        let mut device = Self::prepare(client_config, account);
        device.catch_up().await;
        device
    }

    /// Returns the first device of `account` without connecting. It signs up unless the account exists.
    pub fn prepare(client_config: &ClientConfig, account: TestAccount) -> Self {
        let mut credentials = Credentials::new(account.build_identity(FIRST_DEVICE_INDEX), 1);
        credentials.sign_up =
            Some(account.build_sign_up(client_config.sign_up_token.as_ref().unwrap().parse().unwrap()));
        let options = SessionOptions { credit_bytes: CREDIT_BYTES, ..SessionOptions::default() };
        let config = Arc::new(SessionConfig::new(client_config, options));
        Self::new(config, Connector::new(client_config).unwrap(), credentials)
    }

    /// Returns the device as it would restart if it had not stored the outcome of any send.
    pub fn clone_state(&self) -> Self {
        Self::new(self.config.clone(), self.connector.clone(), self.credentials.clone())
    }

    /// Returns the device as it would log in with `incarnation`, from a position that its shard has lost.
    pub fn clone_after_rollback(&self, incarnation: u64, replaced_incarnation: u64) -> Self {
        let position = Some(wire::HistoryPosition { branch_id: 1, index: u64::MAX });
        let credentials = Credentials { incarnation, replaced_incarnation, position, ..self.credentials.clone() };
        Self::new(self.config.clone(), self.connector.clone(), credentials)
    }

    /// Connects, and returns the first event that ends the login.
    pub async fn attempt_login(&mut self) -> Event {
        self.session.connect(Instant::now());
        loop {
            let event = tokio::time::timeout(TIMEOUT, self.driver.next_event(&mut self.session)).await.unwrap();
            if matches!(event, Event::LoggedIn(_) | Event::Stopped(_)) {
                return event;
            }
        }
    }

    pub fn account_id(&self) -> AccountId {
        self.credentials.identity.account_id
    }

    pub fn build_send(&mut self, account_ids: &[AccountId], number: u64) -> wire::Send {
        let build_recipient = |account_id: &AccountId| Recipient {
            account_id: account_id.to_bytes(),
            device_list_version: 1,
            ..Recipient::default()
        };
        self.session
            .build_send(account_ids.iter().map(build_recipient).collect(), generate_body(number, self.body_bytes))
    }

    pub fn queue_messages(&mut self, account_ids: &[AccountId], numbers: Range<u64>) {
        for number in numbers {
            let send = self.build_send(account_ids, number);
            self.session.queue_send(send).unwrap();
        }
    }

    /// Returns when every message is acknowledged.
    pub async fn send_messages(&mut self, account_ids: &[AccountId], numbers: Range<u64>) {
        if self.allows_epoch_change {
            self.catch_up().await;
        }
        self.queue_messages(account_ids, numbers);
        self.complete_sends().await;
    }

    pub async fn complete_sends(&mut self) {
        self.run_until(|device| device.session.completed_sequence() == device.session.last_sequence()).await;
    }

    /// Receives everything that the mailbox has committed.
    pub async fn catch_up(&mut self) {
        loop {
            let (check_id, incarnation) = (self.session.check_mailbox(), self.credentials.incarnation);
            self.run_until(|device| {
                device.completed_check_id >= check_id || device.credentials.incarnation != incarnation
            })
            .await;
            if self.credentials.incarnation == incarnation {
                return self.session.flush_ack(Instant::now());
            }
        }
    }

    /// Catches up, and asserts that exactly `numbers` ever arrived from `sender`, in order and without a gap.
    pub async fn assert_received(&mut self, sender: AccountId, numbers: Range<u64>) {
        self.catch_up().await;
        assert_eq!(self.received.get(&sender).cloned().unwrap_or_default(), Vec::from_iter(numbers));
        assert_eq!(self.resyncs, []);
    }

    pub async fn send_request(&mut self, kind: request::Kind) -> Option<response::Kind> {
        self.try_request(kind).await.unwrap()
    }

    pub async fn try_request(&mut self, kind: request::Kind) -> Result<Option<response::Kind>, wire::Error> {
        self.session.send_request(kind);
        self.run_until(|device| device.response.is_some()).await;
        self.response.take().unwrap()
    }

    pub async fn disconnect(&mut self) {
        self.driver.close(&mut self.session).await;
    }

    pub async fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        assert!(self.run_for(TIMEOUT, is_done).await, "device {} timed out", self.account_id());
    }

    /// Returns whether `is_done` became true within `duration`.
    pub async fn run_for(&mut self, duration: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        self.session.connect(Instant::now());
        let deadline = Instant::now() + duration;
        while !is_done(self) {
            if Instant::now() >= deadline {
                return false;
            }
            // Some conditions, such as the acceptance of a send, have no event.
            let next_event =
                tokio::time::timeout(Duration::from_millis(100), self.driver.next_event(&mut self.session));
            if let Ok(event) = next_event.await {
                self.handle_event(event);
            }
        }
        true
    }

    fn new(config: Arc<SessionConfig>, connector: Connector, credentials: Credentials) -> Self {
        Self {
            session: Session::new(config.clone(), credentials.clone(), Instant::now(), rand::random()),
            body_bytes: 256,
            received: BTreeMap::new(),
            resyncs: Vec::new(),
            deferrals: Vec::new(),
            completion_count: 0,
            allows_epoch_change: false,
            refusals: None,
            group_authorizations: Vec::new(),
            group_changes: Vec::new(),
            group_sequence: None,
            credentials,
            config,
            driver: Driver::new(connector.clone()),
            connector,
            completed_check_id: 0,
            response: None,
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::LoggedIn(welcome) => {
                self.credentials.epoch = Some(welcome.epoch);
                self.credentials.sign_up = None;
                self.group_sequence = welcome.group_sequence;
            }
            Event::Envelopes { envelopes, cursor, .. } => {
                for envelope in envelopes {
                    let number = u64::from_be_bytes(*envelope.body.first_chunk().unwrap());
                    assert!(envelope.body == generate_body(number, envelope.body.len()), "message {number} is altered");
                    self.received.entry(envelope.sender_account_id[..].try_into().unwrap()).or_default().push(number);
                    self.group_authorizations.extend(Some(envelope.group_authorization).filter(|it| !it.is_empty()));
                }
                self.session.mark_stored(cursor.sequence, Instant::now());
                self.credentials.cursor = Some(cursor);
            }
            Event::CaughtUp { check_id, .. } => self.completed_check_id = check_id,
            Event::ResyncRequired(resync) => {
                self.credentials.cursor = resync.resume_cursor.clone();
                self.resyncs.push(*resync);
                self.session.confirm_resync();
            }
            Event::SendCompleted { result, .. } => {
                match (&mut self.refusals, result) {
                    (Some(refusals), Some(result)) => refusals.push(result.refusal.unwrap()),
                    (_, result) => assert_eq!(result, None),
                }
                self.completion_count += 1;
                self.session.confirm_sends(self.session.completed_sequence());
            }
            Event::SendDeferred(error) => self.deferrals.push(error),
            Event::Response { result, .. } => self.response = Some(result),
            Event::Stopped(StopReason::EpochChanged { .. }) if self.allows_epoch_change => self.start_incarnation(),
            Event::Stopped(_) | Event::Disconnected(DisconnectReason::Violation(_)) => panic!("{event:?}"),
            Event::Disconnected(reason) => println!("device {} was disconnected: {reason:?}", self.account_id()),
            Event::GroupHeadChanged(change) => self.group_changes.push(*change),
            Event::Signal(signal) => panic!("unexpected {signal:?}"),
            Event::DeviceListChanged { .. } => {}
        }
    }

    fn start_incarnation(&mut self) {
        self.credentials.replaced_incarnation = self.credentials.incarnation;
        self.credentials.incarnation += 1;
        self.credentials.epoch = None;
        self.session = Session::new(self.config.clone(), self.credentials.clone(), Instant::now(), rand::random());
        self.session.connect(Instant::now());
        self.driver = Driver::new(self.connector.clone());
        self.completed_check_id = 0;
    }
}

/// Returns `number` followed by pseudorandom bytes that depend on it.
pub fn generate_body(number: u64, body_bytes: usize) -> Bytes {
    let mut body = vec![0; body_bytes];
    rand::rngs::SmallRng::seed_from_u64(number).fill_bytes(&mut body);
    body[..8].copy_from_slice(&number.to_be_bytes());
    body.into()
}

//! Random concurrent activity of several devices, as a source of realistic sets of operations.

use std::collections::VecDeque;
use std::sync::Arc;

use ed25519_dalek::Signer;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use ruvo_protocol::AccountId;

use super::{Snapshot, TestDevice};
use crate::{
    Action, Change, Content, ConversationId, Draft, Header, HistoryError, HistoryStore, Operation, OperationHandle,
    OperationId, StateScope,
};

const ACCOUNT_COUNT: u32 = 4;
const DEVICES_PER_ACCOUNT: u32 = 2;

/// Devices that act at random in a group and in direct conversations, and receive operations late and out of order.
/// The same seed gives the same run with any store.
pub struct Simulation<S> {
    /// The devices. Each pair of neighbors shares an account.
    pub devices: Vec<TestDevice<S>>,
    /// Every operation that was uploaded, or refused but kept, with its recipients.
    pub uploads: Vec<(Operation, Arc<[AccountId]>)>,
    /// Whether devices also upload altered copies of their operations.
    pub has_equivocation: bool,
    outboxes: Vec<VecDeque<OperationHandle>>,
    mailboxes: Vec<Vec<Operation>>,
    time_ms: u64,
    rng: StdRng,
}

impl<S: HistoryStore> Simulation<S> {
    /// Creates the devices, a group of three accounts with two admins, and direct conversations.
    pub fn new(seed: u64, mut create_store: impl FnMut() -> S) -> Self {
        let devices: Vec<_> = (0..ACCOUNT_COUNT * DEVICES_PER_ACCOUNT)
            .map(|index| {
                TestDevice::with_store(index / DEVICES_PER_ACCOUNT, index % DEVICES_PER_ACCOUNT + 1, create_store())
            })
            .collect();
        let (outboxes, mailboxes) = (vec![VecDeque::new(); devices.len()], vec![Vec::new(); devices.len()]);
        let rng = StdRng::seed_from_u64(seed);
        let mut simulation =
            Self { devices, uploads: Vec::new(), has_equivocation: false, outboxes, mailboxes, time_ms: 1_000, rng };
        let [second, third] = [1, 2].map(TestDevice::derive_account_id);
        simulation.create(0, Draft::OpenDirect { peer: second });
        if let Some(conversation_id) = simulation.create(0, Draft::CreateGroup { members: vec![second, third] }) {
            simulation.create(0, Draft::Change { conversation_id, change: Change::AddAdmins(vec![second]) });
        }
        simulation.deliver_everything();
        simulation
    }

    /// Lets a random device take a random step.
    pub fn step(&mut self) {
        let index = self.rng.random_range(0..self.devices.len());
        self.time_ms += self.rng.random_range(0..2);
        match self.rng.random_range(0..100) {
            0..45 => self.create_random_change(index),
            45..70 => self.upload(index),
            70..90 => {
                let operation_count = self.rng.random_range(0..=self.mailboxes[index].len());
                self.download(index, operation_count);
            }
            90..96 => self.sync(index, (index + self.time_ms as usize % 7 + 1) % self.devices.len()),
            96..98 => self.devices[index].restart(),
            98 => self.start_incarnation(index),
            _ => self.refuse_operation(index),
        }
    }

    /// Uploads every outbox and empties every mailbox.
    pub fn deliver_everything(&mut self) {
        (0..self.devices.len()).for_each(|index| self.upload(index));
        (0..self.devices.len()).for_each(|index| self.download(index, self.mailboxes[index].len()));
    }

    /// Lets the device at `requester_index` apply what another device has for it.
    pub fn sync(&mut self, requester_index: usize, responder_index: usize) {
        if let Ok([requester, responder]) = self.devices.get_disjoint_mut([requester_index, responder_index]) {
            requester.sync_from(responder);
        }
    }

    fn create(&mut self, index: usize, draft: Draft) -> Option<ConversationId> {
        match self.devices[index].create(draft, self.time_ms) {
            Ok(created) => {
                self.outboxes[index].extend(created.handles);
                // A group without a log addresses an operation at its creation, so no other step may precede the upload.
                if created.conversation_id.is_group() {
                    match self.rng.random_range(0..30) {
                        0 => self.start_incarnation(index),
                        1 => self.refuse_operation(index),
                        _ => {}
                    }
                    self.upload(index);
                }
                Some(created.conversation_id)
            }
            Err(error @ HistoryError::Store(_)) => panic!("{error}"),
            Err(_) => None,
        }
    }

    fn create_random_change(&mut self, index: usize) {
        let device = &mut self.devices[index];
        let conversations = device.open_history().list_conversations().expect("the store works");
        let Ok(conversation) =
            conversations.choose_weighted(&mut self.rng, |entry| 1 + 3 * u32::from(entry.id.is_group()))
        else {
            return;
        };
        let mut messages = device.read_messages(conversation.id);
        messages.retain(|message| message.author == device.account_id());
        let message_id = messages.choose(&mut self.rng).map_or(OperationId([0; 16]), |message| message.id);
        let account_ids = vec![TestDevice::derive_account_id(self.rng.random_range(0..ACCOUNT_COUNT))];
        let content = Content::from_text(format!("text {}", self.rng.random::<u32>()));
        let change = match self.rng.random_range(0..100) {
            0..25 => Change::Send(content),
            25..35 => Change::SendSilent(content),
            35..55 => Change::Edit { message_id, content },
            55..61 => Change::Delete { message_id },
            61..69 => Change::MarkRead,
            69..81 => Change::AddMembers(account_ids),
            81..85 => Change::RemoveMembers(account_ids),
            85..93 => Change::AddAdmins(account_ids),
            93..95 => Change::RemoveAdmins(account_ids),
            number => {
                let scope = if number % 2 == 0 { StateScope::Account } else { StateScope::Conversation };
                Change::SetState { scope, key: Snapshot::STATE_KEY.to_owned(), value: content.body }
            }
        };
        self.create(index, Draft::Change { conversation_id: conversation.id, change });
    }

    fn upload(&mut self, index: usize) {
        while let Some(handle) = self.outboxes[index].pop_front() {
            self.send(index, handle);
        }
    }

    fn send(&mut self, index: usize, handle: OperationHandle) {
        let sealed = self.devices[index].seal(handle, self.time_ms);
        if self.has_equivocation && self.rng.random_ratio(1, 10) {
            let altered = self.alter(&sealed.operation);
            self.enqueue(None, altered, sealed.recipients.readers.clone());
        }
        if !sealed.recipients.withheld_accounts.is_empty() {
            self.enqueue(None, sealed.operation.strip_content(), sealed.recipients.withheld_accounts.into());
        }
        self.enqueue(Some(index), sealed.operation, sealed.recipients.readers);
    }

    fn enqueue(&mut self, sender_index: Option<usize>, operation: Operation, recipients: Arc<[AccountId]>) {
        for (index, device) in self.devices.iter().enumerate() {
            if Some(index) != sender_index && recipients.contains(&device.account_id()) {
                self.mailboxes[index].push(operation.clone());
            }
        }
        self.uploads.push((operation, recipients));
    }

    /// Returns another operation with the same dot, the same identity or both, or the operation without its content.
    fn alter(&mut self, operation: &Operation) -> Operation {
        let (mut payload, mut placement) = (operation.header.payload.clone(), operation.header.placement.clone());
        let mut content = operation.content.clone();
        match self.rng.random_range(0..5) {
            0 => content = None,
            1 => placement.timestamp -= 1,
            2 => payload.identity.id = OperationId::generate(self.time_ms, &mut self.rng),
            variant => {
                placement.incarnation += 1_000 * (variant - 3);
                content = content.map(|_| Content::from_text("altered").encode(self.rng.random()));
                payload.content_hash = content.as_deref().map(Content::compute_hash);
                if content.is_none() {
                    (payload.action, placement.withheld) = (Action::NoOp, Default::default());
                }
            }
        }
        let signing_key = TestDevice::derive_signing_key(operation.header.device());
        Operation {
            header: Arc::new(Header::new(payload, placement).sign(|text| signing_key.sign(text).to_bytes())),
            content,
        }
    }

    fn download(&mut self, index: usize, operation_count: usize) {
        self.mailboxes[index].shuffle(&mut self.rng);
        let operations: Vec<_> = self.mailboxes[index].drain(..operation_count).collect();
        self.devices[index].receive(&operations);
    }

    /// Uploads the outbox without learning that it was acknowledged, and reissues it as a restored backup would.
    fn start_incarnation(&mut self, index: usize) {
        let handles = self.outboxes[index].clone();
        if self.rng.random() {
            handles.iter().for_each(|&handle| self.send(index, handle));
        }
        self.devices[index].local_device.incarnation += 1;
        for handle in handles {
            self.devices[index].open_history().reissue(handle).expect("the handle is of an own operation");
        }
    }

    /// Lets the relay refuse the first operation of the outbox.
    fn refuse_operation(&mut self, index: usize) {
        let Some(&handle) = self.outboxes[index].front() else { return };
        let device = &mut self.devices[index];
        device.seal(handle, self.time_ms);
        if !device.open_history().replace_with_no_op(handle).expect("the handle is of an own operation") {
            let sealed = device.seal(handle, self.time_ms);
            self.uploads.push((sealed.operation, sealed.recipients.readers));
            self.outboxes[index].pop_front();
        }
    }
}

//! Seeded concurrent histories of one conversation: devices that act on partial knowledge, and altered operations.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::Signer;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use ruvo_history::testing::TestDevice;
use ruvo_history::{
    Action, Change, Content, ConversationId, Draft, Header, MembershipId, Operation, OperationId, Payload, Placement,
    Removal, Role, StateScope,
};
use ruvo_protocol::{AccountId, DeviceIndex};

use crate::membership::is_membership_operation;

pub const STATE_KEYS: [&str; 2] = ["title", "muted"];

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// 2 for a direct conversation, and more for a group.
    pub account_count: u32,
    pub operation_count: usize,
    pub forgery_probability: f64,
}

pub struct Participant {
    pub device: TestDevice,
    /// What the device created or received.
    pub operations: Vec<Operation>,
}

pub struct Scenario {
    pub conversation_id: ConversationId,
    pub account_ids: Vec<AccountId>,
    pub operations: Vec<Operation>,
    pub participants: Vec<Participant>,
    pub rng: StdRng,
}

impl Scenario {
    pub fn generate(seed: u64, shape: Shape) -> Self {
        let mut scenario = Self::start(seed, shape.account_count);
        let delivery_probability = scenario.rng.random_range(0.3..1.0);
        let membership_probability = scenario.rng.random_range(0.1..0.7);
        while scenario.operations.len() < shape.operation_count {
            if !scenario.operations.is_empty() && scenario.rng.random_bool(shape.forgery_probability) {
                let forgery = scenario.forge_operation();
                scenario.operations.extend(forgery);
            } else {
                let index = scenario.rng.random_range(0..scenario.participants.len());
                scenario.deliver_operations(index, delivery_probability);
                scenario.publish_change(index, membership_probability);
            }
        }
        scenario
    }

    fn start(seed: u64, account_count: u32) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let account_ids: Vec<_> = (1..=account_count).map(TestDevice::derive_account_id).collect();
        let mut participants: Vec<_> = (1..=account_count)
            .flat_map(|account_number| [1, 2].map(|device_index| TestDevice::new(account_number, device_index)))
            .map(|device| Participant { device, operations: Vec::new() })
            .collect();
        let draft = match account_ids[..] {
            [_, peer] => Draft::OpenDirect { peer },
            _ => Draft::CreateGroup { members: account_ids[1..rng.random_range(2..=account_ids.len())].to_vec() },
        };
        let (conversation_id, operations) = participants[0].device.publish_draft(draft, 1_000);
        participants[0].operations.clone_from(&operations);
        Self { conversation_id, account_ids, operations, participants, rng }
    }

    /// Gives a participant a random part of the operations, regardless of their audience.
    fn deliver_operations(&mut self, index: usize, probability: f64) {
        let participant = &mut self.participants[index];
        let local_device = participant.device.local_device;
        let mut batch = list_acceptable(&self.operations, local_device.address.account_id);
        batch.retain(|operation| {
            // Another's operations in the device's own streams would make it a clone, which starts a new incarnation.
            operation.header.device() != local_device.address && self.rng.random_bool(probability)
        });
        batch.shuffle(&mut self.rng);
        participant.device.receive(&batch);
        participant.operations.extend(batch);
    }

    /// Attempts a random change, which the device refuses if it lacks the authority or the message.
    fn publish_change(&mut self, index: usize, membership_probability: f64) {
        let change = if self.conversation_id.is_group() && self.rng.random_bool(membership_probability) {
            self.choose_membership_change()
        } else {
            self.choose_change(self.participants[index].device.account_id())
        };
        // A narrow range produces equal and reversed timestamps.
        let time_ms = 1_000 + self.operations.len() as u64 / 4 + self.rng.random_range(0..3);
        let participant = &mut self.participants[index];
        participant.device.has_gap = self.rng.random_bool(0.3);
        let draft = Draft::Change { conversation_id: self.conversation_id, change };
        for handle in participant.device.create(draft, time_ms).map_or(Vec::new(), |created| created.handles) {
            let operation = participant.device.seal(handle, time_ms).operation;
            participant.operations.push(operation.clone());
            self.operations.push(operation);
        }
    }

    fn choose_membership_change(&mut self) -> Change {
        let account_ids = vec![self.choose_account()];
        match self.rng.random_range(0..10) {
            0..3 => Change::AddMembers(account_ids),
            3..7 => Change::AddAdmins(account_ids),
            7..9 => Change::RemoveMembers(account_ids),
            _ => Change::RemoveAdmins(account_ids),
        }
    }

    fn choose_change(&mut self, author: AccountId) -> Change {
        let text = format!("text {}", self.operations.len());
        let message_ids: Vec<_> = (self.operations.iter().map(|operation| &operation.header.payload))
            .filter(|payload| payload.action == Action::Message && payload.identity.author == author)
            .map(|payload| payload.identity.id)
            .collect();
        match (self.rng.random_range(0..12), message_ids.choose(&mut self.rng)) {
            (0..5, Some(&message_id)) => Change::Edit { message_id, content: Content::from_text(text) },
            (5, Some(&message_id)) => Change::Delete { message_id },
            (6, _) => Change::MarkRead,
            (7..9, _) => Change::SetState {
                scope: if self.rng.random() { StateScope::Conversation } else { StateScope::Account },
                key: STATE_KEYS[self.rng.random_range(0..STATE_KEYS.len())].to_owned(),
                value: text.into(),
            },
            (9, _) => Change::SendSilent(Content::from_text(text)),
            _ => Change::Send(Content::from_text(text)),
        }
    }

    /// Returns an altered operation that its claimed author signed, or `None` if the result is malformed.
    fn forge_operation(&mut self) -> Option<Operation> {
        let Operation { header, mut content } = self.choose_operation();
        let (mut payload, mut placement) = (header.payload.clone(), header.placement.clone());
        for _ in 0..self.rng.random_range(0..3) {
            self.alter_payload(&mut payload, &mut content);
        }
        self.alter_placement(&mut placement);
        if !matches!(payload.action, Action::Message | Action::Edit { .. }) {
            (payload.content_hash, content) = (None, None);
        }
        if !matches!(&payload.action, Action::ChangeMembers { removals, .. } if !removals.is_empty()) {
            placement.cutoff.clear();
        }
        let header = Header::new(payload, placement);
        let signing_key = TestDevice::derive_signing_key(header.device());
        let header = Arc::new(header.sign(|text| signing_key.sign(text).to_bytes()));
        Operation::decode(Operation { header, content }.encode()).ok()
    }

    fn alter_payload(&mut self, payload: &mut Payload, content: &mut Option<Bytes>) {
        let other = self.choose_operation().header.payload.clone();
        match self.rng.random_range(0..11) {
            0 => {
                let author = self.choose_account();
                if payload.direct_peer == Some(author) {
                    payload.direct_peer = Some(payload.identity.author);
                }
                payload.identity.author = author;
                payload.authorization = self.choose_membership_ids();
            }
            1 => payload.identity.id = other.identity.id,
            2 => payload.identity.id = OperationId::generate(1_000, &mut self.rng),
            3 => {
                let encoded = Content::from_text("forged").encode(self.rng.random());
                payload.content_hash = Some(Content::compute_hash(&encoded));
                *content = Some(encoded);
            }
            4 => payload.authorization = self.choose_membership_ids(),
            5 => payload.audience = other.audience,
            6 => payload.action = Action::NoOp,
            7 => payload.action = Action::Delete { target: other.identity },
            8 => {
                let target = if let Action::Edit { target, .. } = payload.action { target } else { other.identity };
                let supersedes = (0..3).map(|_| self.choose_operation().header.payload.identity.id).collect();
                payload.action = Action::Edit { target, supersedes };
            }
            9 => {
                let (add_members, add_admins) = (vec![self.choose_account()], vec![self.choose_account()]);
                payload.action =
                    Action::ChangeMembers { add_members, add_admins, removals: Vec::new(), is_provisional: false };
            }
            _ => {
                let role = if self.rng.random() { Role::Member } else { Role::Admin };
                let removal = Removal { account_id: self.choose_account(), role, grants: self.choose_membership_ids() };
                payload.action = Action::from_removals(vec![removal], self.rng.random());
            }
        }
    }

    /// Keeps the dot, which is an equivocation, or moves the operation to another device, as a reissue does.
    fn alter_placement(&mut self, placement: &mut Placement) {
        if self.rng.random_bool(0.7) {
            placement.device_index = DeviceIndex(3);
            placement.incarnation = self.rng.random_range(1..4);
            placement.counter = self.rng.random_range(1..4);
            placement.previous_counter = placement.counter - 1;
            placement.previous_exceptions.clear();
        }
        if self.rng.random() {
            placement.timestamp = self.choose_operation().header.placement.timestamp + self.rng.random_range(0..2);
        }
        if self.rng.random() {
            placement.min_timestamp = self.choose_operation().header.placement.timestamp;
        }
        if self.rng.random_bool(0.3) {
            placement.cutoff = vec![self.choose_operation().header.dot()];
        }
    }

    fn choose_account(&mut self) -> AccountId {
        self.account_ids[self.rng.random_range(0..self.account_ids.len())]
    }

    fn choose_operation(&mut self) -> Operation {
        self.operations[self.rng.random_range(0..self.operations.len())].clone()
    }

    fn choose_membership_ids(&mut self) -> Vec<MembershipId> {
        let headers = self.operations.iter().map(|operation| &operation.header);
        let mut ids: Vec<_> = headers
            .filter(|header| is_membership_operation(header) && self.rng.random_bool(0.6))
            .map(|header| header.compute_membership_id())
            .collect();
        ids.sort();
        ids.dedup();
        ids
    }
}

/// Returns `operations` without those that are private to other accounts than `account_id`.
pub fn list_acceptable(operations: &[Operation], account_id: AccountId) -> Vec<Operation> {
    let is_acceptable = |operation: &&Operation| {
        let payload = &operation.header.payload;
        payload.lane != ruvo_history::Lane::Private || payload.identity.author == account_id
    };
    operations.iter().filter(is_acceptable).cloned().collect()
}

//! Reads the engine's [`Outcome`] through its public API, and compares it with the model's.

use std::collections::BTreeSet;
use std::fmt::Write;

use ruvo_history::testing::TestDevice;
use ruvo_history::{
    Conflict, ConversationId, Digest, Dot, Identity, Lane, Operation, StateScope, SyncFilter, SyncRequest,
    VersionVector,
};
use ruvo_protocol::AccountId;

use crate::generator::STATE_KEYS;
use crate::membership::is_membership_operation;
use crate::reference::{Model, Outcome, ShownMessage};

/// A device that only receives.
pub struct Observer {
    pub device: TestDevice,
    conflicting_dots: BTreeSet<Dot>,
}

impl Observer {
    pub fn new(account_number: u32) -> Self {
        Self { device: TestDevice::new(account_number, 9), conflicting_dots: BTreeSet::new() }
    }

    pub fn receive<'a>(&mut self, batch: impl IntoIterator<Item = &'a Operation>) {
        for conflict in self.device.receive(batch).conflicts {
            if let Conflict::Dot(_, dot) = conflict {
                self.conflicting_dots.insert(dot);
            }
        }
    }

    pub fn read_outcome(&mut self, conversation_id: ConversationId) -> Outcome {
        Outcome { conflicting_dots: self.conflicting_dots.clone(), ..read_outcome(&mut self.device, conversation_id) }
    }

    pub fn compute_digest(&mut self, conversation_id: ConversationId) -> Digest {
        self.device.open_history().compute_digest(conversation_id).expect("the conversation exists")
    }
}

/// Returns what `device` shows, without `conflicting_dots`.
pub fn read_outcome(device: &mut TestDevice, conversation_id: ConversationId) -> Outcome {
    let account_id = device.account_id();
    let messages = device.read_messages(conversation_id).into_iter().map(|message| ShownMessage {
        timestamp: message.position.timestamp,
        dot: message.position.dot,
        identity: Identity { author: message.author, id: message.id },
        content: message.content,
        is_edited: message.is_edited,
        is_unread: message.is_unread,
    });
    let stored = read_served(device, conversation_id, account_id);
    let mut history = device.open_history();
    let summary = history.get_conversation(conversation_id).expect("the conversation exists");
    let version_vector = history.get_version_vector(conversation_id, account_id).expect("the conversation exists");
    let mut outcome = Outcome {
        messages: messages.collect(),
        members: history.list_members(conversation_id).expect("the conversation exists"),
        unread_count: summary.unread_count as usize,
        buffered_count: summary.buffered_count as usize,
        has_gap: summary.has_gap,
        has_private_gap: summary.has_private_gap,
        content_dots: stored
            .iter()
            .filter(|stored| stored.content.is_some())
            .map(|stored| stored.header.dot())
            .collect(),
        ..Outcome::default()
    };
    for (stream, counters) in version_vector.iter() {
        outcome.known_dots.extend(counters.iter().cloned().flatten().map(|counter| Dot { stream, counter }));
    }
    for (lane, scope) in [(Lane::Control, StateScope::Conversation), (Lane::Private, StateScope::Account)] {
        for key in STATE_KEYS {
            let value = history.get_state(conversation_id, scope, key).expect("the conversation exists");
            outcome.registers.extend(value.map(|value| ((lane, key.to_owned()), value)));
        }
    }
    outcome
}

/// Returns what `device` serves to an empty device of `account_id`.
pub fn read_served(device: &mut TestDevice, conversation_id: ConversationId, account_id: AccountId) -> Vec<Operation> {
    device.read_missing(&SyncRequest {
        conversation_id,
        account_id,
        known: &VersionVector::default(),
        filter: SyncFilter::All,
    })
}

/// Applies `operations` one by one to a new device, and returns its outcome and the model's if they differ.
fn find_difference(account_number: u32, operations: &[Operation]) -> Option<(Outcome, Outcome)> {
    let conversation_id = operations.first()?.header.payload.conversation_id;
    let mut observer = Observer::new(account_number);
    operations.iter().for_each(|operation| observer.receive([operation]));
    let actual = observer.read_outcome(conversation_id);
    let expected = Model::new(observer.device.account_id(), operations).compute_outcome();
    (actual != expected).then_some((actual, expected))
}

/// Describes a minimal subsequence of `operations` on which the engine and the model differ.
pub fn describe_minimal_case(account_number: u32, mut operations: Vec<Operation>) -> String {
    let remove_operation =
        |operations: &[Operation], index: usize| [&operations[..index], &operations[index + 1..]].concat();
    while let Some(shorter) = (0..operations.len())
        .map(|index| remove_operation(&operations, index))
        .find(|shorter| find_difference(account_number, shorter).is_some())
    {
        operations = shorter;
    }
    let Some((actual, expected)) = find_difference(account_number, &operations) else {
        return "the difference depends on batches or restarts".to_owned();
    };
    let mut text = format!("minimal case for account {}:\n", TestDevice::derive_account_id(account_number));
    for Operation { header, content, .. } in &operations {
        let membership_id = is_membership_operation(header).then(|| header.compute_membership_id());
        let (payload, placement, has_content) = (&header.payload, &header.placement, content.is_some());
        let _ = writeln!(text, "- {membership_id:?} {payload:?} {placement:?} has_content: {has_content}");
    }
    format!("{text}engine: {actual:?}\nmodel:  {expected:?}")
}

//! Records what a device tells its user, through the SDK's public interface alone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::rc::{Rc, Weak};
use std::sync::mpsc::{Receiver, channel};

use ruvo_client::{
    Client, Conversation, ConversationId, Direction, Event, Identity, Message, MessageState, Result, StateScope,
};

use crate::record::{
    Action, ConversationNumber, DeviceNumber, DisplayedMessage, NEVER, Observation, Operation, OperationNumber, Record,
    Reordering, Stage, TEXT_PREFIX, View, parse_text,
};
use crate::system::{self, Time};
use crate::world;

pub const STATE_KEY: &str = "title";
/// How many of a sender's earlier messages are looked up when one appears.
const ORDER_CHECK_COUNT: usize = 4;
/// A query sees an open transaction, whose events follow its commit.
const MAX_EVENT_DELAY: Time = Time::from_secs(1);

/// Follows one client's events.
pub struct Monitor {
    device: DeviceNumber,
    client: Weak<Client>,
    events: Receiver<Event>,
    record: Rc<RefCell<Record>>,
    /// The last announced `has_gap` of each listed conversation, and since when a query has returned another.
    gap_states: RefCell<BTreeMap<ConversationId, (bool, Option<Time>)>>,
}

impl Monitor {
    /// Makes the world call a new monitor after each poll of the device.
    pub fn attach(device: DeviceNumber, client: &Rc<Client>, record: &Rc<RefCell<Record>>) {
        let (sender, events) = channel();
        client.set_listener(move |event| drop(sender.send(event)));
        let monitor = Self {
            device,
            client: Rc::downgrade(client),
            events,
            record: Rc::clone(record),
            gap_states: RefCell::default(),
        };
        world::access(|world| world.processes[device].observer = Some(Box::new(move || monitor.update_record())));
    }

    fn update_record(&self) {
        let Some(client) = self.client.upgrade() else { return };
        let record = &mut *self.record.borrow_mut();
        if let Err(error) = self.handle_events(&client, record) {
            record.report_violation("unexpected_error", self.device, format_args!("a query failed: {error:?}"));
        }
    }

    fn handle_events(&self, client: &Client, record: &mut Record) -> Result<()> {
        if let Some(connected_at) = world::access(|world| world.network.find_connection_time(self.device)) {
            for operation in record.list_unsettled_operations(self.device) {
                operation.membership_time = operation.membership_time.min(connected_at);
            }
        }
        let events: Vec<_> = self.events.try_iter().collect();
        self.check_gap_events(client, record, &events)?;
        for event in events {
            match event {
                Event::MessagesChanged { messages, .. } => {
                    for identity in messages {
                        self.handle_message_change(client, record, record.message_numbers[&identity.id])?;
                    }
                }
                Event::OperationFailed(failure) => {
                    tracing::info!("{failure}");
                    world::increment_counter(&format!("failures.{}", failure.reason.code()));
                    // A change of members may have internal parts, which the user did not create.
                    let has_gap = client.get_conversation(failure.conversation_id)?.has_gap;
                    for operation in record.operations.iter_mut().filter(|it| it.id == failure.operation_id) {
                        operation.fail(self.device);
                        operation.gap_failure_reason = has_gap.then_some(failure.reason);
                    }
                }
                Event::ConversationChanged(id) => self.record_withdrawn_failures(client, record, id)?,
                Event::Connected => record.devices[self.device].has_undetected_restore = false,
                Event::Stopped(error) => tracing::info!("stopped: {error}"),
                Event::ResyncRequired => count_event("resync_required"),
                Event::RestoreDetected => count_event("restore_detected"),
                Event::InvalidEnvelope { .. } => count_event("invalid_envelope"),
                Event::Conflict(_) => count_event("conflict"),
                Event::DigestMismatch(_) => count_event("digest_mismatch"),
                _ => {}
            }
        }
        if client.get_sync_progress().pending_count == 0 {
            // The event of a failure follows the commit, which a backlog in the mailbox defers.
            let failures = match record.list_unsettled_operations(self.device).next() {
                Some(_) => client.list_failed_operations(None)?,
                None => Vec::new(),
            };
            let operations = record.list_unsettled_operations(self.device);
            operations
                .filter(|it| failures.iter().all(|failure| failure.operation_id != it.id))
                .for_each(Operation::acknowledge);
        }
        Ok(())
    }

    /// Reports each change of `has_gap` that none of `events` announces.
    fn check_gap_events(&self, client: &Client, record: &mut Record, events: &[Event]) -> Result<()> {
        // The events of a catch-up follow its commit, and reading a conversation can itself find damage.
        let progress = client.get_sync_progress();
        let may_read_damage = record.devices[self.device].is_damaged;
        if may_read_damage || progress.downloaded_count < progress.backlog_count {
            self.gap_states.borrow_mut().clear();
            return Ok(());
        }
        let is_announced = |id| {
            let names_id = |event: &Event| matches!(event, Event::ConversationChanged(it) if *it == id);
            events.iter().any(|event| matches!(event, Event::GapsChanged) || names_id(event))
        };
        for Conversation { id, has_gap, .. } in client.list_conversations()? {
            let (mut states, now) = (self.gap_states.borrow_mut(), system::get_time());
            let (announced_value, changed_at) = states.entry(id).or_insert((has_gap, None));
            let is_overdue = changed_at.is_some_and(|time| time + MAX_EVENT_DELAY < now);
            if is_overdue {
                let description = format_args!("has_gap of {id} changed at {changed_at:.3?} without an event");
                record.report_violation("silent_gap_change", self.device, description);
            }
            if is_overdue || is_announced(id) || has_gap == *announced_value {
                (*announced_value, *changed_at) = (has_gap, None);
            } else {
                changed_at.get_or_insert(now);
            }
        }
        Ok(())
    }

    /// An operation that was uploaded may take effect after its failure. It then binds like any acknowledged one.
    fn record_withdrawn_failures(&self, client: &Client, record: &mut Record, id: ConversationId) -> Result<()> {
        let conversation = record.find_conversation(id);
        let relay_restored_at = record.relay_restored_at;
        for operation in record.operations.iter_mut().filter(|it| Some(it.conversation) == conversation) {
            // A restored relay no longer tells whether it has delivered an incomplete send.
            let may_be_uploaded = operation.is_restored
                || (operation.discarded_at == NEVER
                    && relay_restored_at > Some(operation.compute_earliest_upload_time()));
            if operation.failing_devices.contains(&self.device)
                && (operation.acknowledged_at != NEVER || may_be_uploaded)
                && client.list_failed_operations(id)?.iter().all(|failure| failure.operation_id != operation.id)
            {
                operation.withdraw_failure(self.device);
            }
        }
        Ok(())
    }

    fn handle_message_change(&self, client: &Client, record: &mut Record, number: OperationNumber) -> Result<()> {
        let Some(message) = find_message(client, record, number)? else { return Ok(()) };
        let is_new = record.devices[self.device].displayed_messages.insert(number);
        let operation = &mut record.operations[number];
        if operation.device == self.device {
            let is_acknowledged = matches!(message.state, MessageState::Acknowledged | MessageState::Delivered);
            if is_acknowledged && message.failure_reason.is_none() && operation.settled_at == NEVER {
                operation.acknowledge();
            }
        } else if is_new {
            tracing::info!("displays #{number}");
            self.record_reorderings(client, record, number)?;
        }
        Ok(())
    }

    fn record_reorderings(&self, client: &Client, record: &mut Record, later: OperationNumber) -> Result<()> {
        let (device, sender) = (&record.devices[self.device], record.operations[later].device);
        let messages = record.operations[..later].iter().filter(|it| it.device == sender && it.action == Action::Send);
        let mut reorderings = Vec::new();
        for earlier in messages.rev().take(ORDER_CHECK_COUNT) {
            if !device.displayed_messages.contains(&earlier.number)
                && earlier.created_at >= device.pruned_before
                && find_message(client, record, earlier.number)?.is_none()
            {
                let (time, has_gap) = (system::get_time(), shows_gap(client, record, earlier.conversation)?);
                reorderings.push(Reordering { time, has_gap, device: self.device, earlier: earlier.number, later });
            }
        }
        record.reorderings.extend(reorderings);
        Ok(())
    }
}

fn count_event(name: &str) {
    tracing::info!("event {name}");
    world::increment_counter(&format!("events.{name}"));
}

fn find_message(client: &Client, record: &Record, number: OperationNumber) -> Result<Option<Message>> {
    let operation = &record.operations[number];
    let identity = Identity { author: record.account_ids[operation.account], id: operation.id };
    match client.get_message(record.conversations[operation.conversation].id, identity) {
        Err(error) if error.code() == "unknown_conversation" => Ok(None),
        result => result,
    }
}

/// Whether the device shows neither the message `number` nor a gap for it.
pub fn is_silently_missing(client: &Client, record: &Record, number: OperationNumber) -> Result<bool> {
    Ok(find_message(client, record, number)?.is_none()
        && !shows_gap(client, record, record.operations[number].conversation)?)
}

fn shows_gap(client: &Client, record: &Record, conversation: ConversationNumber) -> Result<bool> {
    match client.get_conversation(record.conversations[conversation].id) {
        Ok(conversation) if conversation.has_gap => Ok(true),
        Err(error) if error.code() != "unknown_conversation" => Err(error),
        Ok(_) => Ok(false),
        Err(_) => has_account_gap(client),
    }
}

/// Whether the device shows that it may lack whole conversations.
fn has_account_gap(client: &Client) -> Result<bool> {
    Ok(!client.list_gaps()?.is_empty())
}

/// Reads everything that `device` shows.
pub fn observe_device(client: &Client, record: &Record, device: DeviceNumber, stage: Stage) -> Result<Observation> {
    let mut views = BTreeMap::new();
    for conversation in client.list_conversations()? {
        // Otherwise it stands for a conversation that may not exist.
        if let Some(number) = record.find_conversation(conversation.id) {
            views.insert(number, read_view(client, record, conversation.id)?);
        }
    }
    let state = &record.devices[device];
    Ok(Observation {
        device,
        stage,
        synced_at: state.synced_at,
        time: system::get_time(),
        pruned_before: state.pruned_before,
        earlier_messages: state.displayed_messages.clone(),
        has_account_gap: has_account_gap(client)?,
        views,
    })
}

pub fn read_view(client: &Client, record: &Record, id: ConversationId) -> Result<View> {
    let messages = client.read_messages(id, Direction::Forward, None, 1 << 20)?;
    let parse_value = |bytes: &[u8]| parse_text(bytes).expect("a device shows a text that no user wrote");
    let read_state = |scope| Ok(client.get_state(id, scope, STATE_KEY)?.map(|value| parse_value(&value))) as Result<_>;
    let (conversation_state, account_state) = (read_state(StateScope::Conversation)?, read_state(StateScope::Account)?);
    let members = client.list_members(id)?.iter().map(|it| (record.find_account(it.account_id), it.is_admin)).collect();
    // Reading anything that is damaged opens a gap.
    let Conversation { direct_peer, has_gap, has_private_gap, digest, .. } = client.get_conversation(id)?;
    let describe_message = |message: Message| DisplayedMessage {
        number: record.message_numbers[&message.id],
        revision: message.text().map(|text| parse_value(text.as_bytes())),
        is_unread: message.is_unread,
    };
    Ok(View {
        is_direct: direct_peer.is_some(),
        has_gap,
        has_private_gap,
        digest,
        members,
        messages: messages.into_iter().map(describe_message).collect(),
        conversation_state,
        account_state,
    })
}

/// Returns the offset and the operation of each text in `bytes`.
pub fn find_texts(bytes: &[u8]) -> impl Iterator<Item = (usize, OperationNumber)> {
    memchr::memmem::find_iter(bytes, TEXT_PREFIX).filter_map(|offset| Some((offset, parse_text(&bytes[offset..])?)))
}

/// Returns the operations whose texts are anywhere in the files of `directory`.
pub fn find_stored_texts(directory: &Path) -> std::io::Result<BTreeSet<OperationNumber>> {
    let mut operations = BTreeSet::new();
    for entry in std::fs::read_dir(directory)? {
        let bytes = std::fs::read(entry?.path())?;
        operations.extend(find_texts(&bytes).map(|(_, number)| number));
    }
    Ok(operations)
}

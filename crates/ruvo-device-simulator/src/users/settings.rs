//! Users send signals and disappearing messages, and accept, mute and delete conversations, while devices crash, are replaced
//! and have wrong clocks.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use ruvo_client::{Client, Content, ConversationId, Direction, Event, Identity, Message, MessageState};

use super::CALL_TIMEOUT;
use super::device_pairs::{DEVICE_COUNT, DevicePairs};
use super::theft::Result;
use crate::record::DeviceNumber;
use crate::scenario::Scenario;
use crate::{system, world};

const SHORT_LIFETIME: Duration = Duration::from_secs(15);
/// The longest one outlasts every seed.
const LIFETIMES: [Duration; 4] = [Duration::ZERO, Duration::from_secs(2), SHORT_LIFETIME, Duration::from_hours(24)];
/// How far a device's estimate of the relay's time may be off.
const CLOCK_TOLERANCE_MS: u64 = 1_000;
const ROUND_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Activity {
    Send,
    Edit,
    SetLifetime,
    Accept,
    SetMuted,
    DeleteConversation,
    Signal,
    Sync,
    Connect,
    Close,
    Crash,
    Wait,
    SetClock,
    BackUp,
    ReplaceDevice,
}

const ACTIVITIES: [(Activity, u32); 15] = [
    (Activity::Send, 16),
    (Activity::Edit, 5),
    (Activity::SetLifetime, 8),
    (Activity::Accept, 1),
    (Activity::SetMuted, 3),
    (Activity::DeleteConversation, 2),
    (Activity::Signal, 3),
    (Activity::Sync, 12),
    (Activity::Connect, 3),
    (Activity::Close, 5),
    (Activity::Crash, 2),
    (Activity::Wait, 3),
    (Activity::SetClock, 3),
    (Activity::BackUp, 3),
    (Activity::ReplaceDevice, 1),
];

/// A message. Each of its revisions starts with [`build_text`] of its index.
struct SentMessage {
    conversation_id: ConversationId,
    identity: Identity,
    /// What its device showed for the conversation.
    lifetime: Option<Duration>,
    /// By account: whether a device that showed it has deleted the conversation.
    is_erased: [bool; 2],
    /// By account: whether a device has deleted the conversation after its creation.
    may_be_erased: [bool; 2],
}

pub struct SettingChanges {
    random: Xoshiro256PlusPlus,
    devices: DevicePairs,
    messages: Vec<SentMessage>,
    /// The conversations that the second account has accepted or sent in.
    accepted_ids: BTreeSet<ConversationId>,
    /// By device: whether its clock was set since its last sync.
    has_unchecked_clock: [bool; DEVICE_COUNT],
}

impl SettingChanges {
    /// The thread's world must have started. The devices' stores will be in `directory`.
    pub fn run(scenario: &Scenario, directory: &Path) -> Result<()> {
        let mut this = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(scenario.seed.rotate_left(16) ^ 5),
            devices: DevicePairs::create(directory)?,
            messages: Vec::new(),
            accepted_ids: BTreeSet::new(),
            has_unchecked_clock: Default::default(),
        };
        let result = this.run_actions(scenario.action_count);
        (0..DEVICE_COUNT).for_each(|device| this.devices.close_device(device));
        result.and_then(|()| this.check_files())
    }

    fn run_actions(&mut self, action_count: usize) -> Result<()> {
        (0..DEVICE_COUNT)
            .try_for_each(|device| self.devices.call(device, |client| client.set_delivery_receipts(true)))?;
        self.run_sync_rounds()?;
        for _ in 0..action_count {
            let (activity, _) =
                *ACTIVITIES.choose_weighted(&mut self.random, |it| it.1).expect("the weights are positive");
            let (device, id) = (
                self.random.random_range(0..DEVICE_COUNT),
                self.devices.conversation_ids[self.random.random_range(0..2)],
            );
            tracing::info!("d{device} does {activity:?} in {id}");
            world::increment_counter(&format!("activities.{activity:?}"));
            self.perform_activity(activity, device, id)?;
            self.read_messages(device, id)?;
            world::run_for(Duration::from_millis(self.random.random_range(0..1_000)));
        }
        self.run_sync_rounds()?;
        world::run_for(2 * SHORT_LIFETIME);
        self.run_sync_rounds()?;
        for id in self.devices.conversation_ids.clone() {
            (0..DEVICE_COUNT).try_for_each(|device| self.check_final_state(device, id))?;
        }
        Ok(())
    }

    fn perform_activity(&mut self, activity: Activity, device: DeviceNumber, id: ConversationId) -> Result<()> {
        if device % 2 == 1 && matches!(activity, Activity::Send | Activity::Accept)
            || device % 2 == 1 && matches!(activity, Activity::SetLifetime) && !id.is_group()
        {
            self.accepted_ids.insert(id);
        }
        match activity {
            Activity::Send => {
                let text = build_text(self.messages.len());
                let (lifetime, identity) = self.devices.call(device, |client| {
                    let lifetime = client.get_conversation(id)?.message_lifetime;
                    Ok((
                        lifetime,
                        Identity { author: client.account_id(), id: client.send_text(id, &text)?.operation_id },
                    ))
                })?;
                let (is_erased, may_be_erased) = Default::default();
                self.messages.push(SentMessage { conversation_id: id, identity, lifetime, is_erased, may_be_erased });
            }
            Activity::Edit => {
                let author = self.devices.call(device, |client| Ok(client.account_id()))?;
                let mut messages = self.read_messages(device, id)?;
                messages.retain(|(_, message)| message.author == author && message.content.is_some());
                if let Some((index, message)) = messages.last() {
                    self.devices
                        .call(device, |client| client.edit_text(id, message.id, &(build_text(*index) + " edited")))?;
                }
            }
            Activity::SetLifetime => {
                let lifetime = LIFETIMES.choose(&mut self.random).copied();
                self.devices.call(device, |client| client.set_message_lifetime(id, lifetime))?;
            }
            Activity::Accept => drop(self.devices.call(device, |client| client.accept_conversation(id))?),
            Activity::SetMuted => drop(self.devices.call(device, |client| client.set_muted(id, self.random.random()))?),
            Activity::DeleteConversation => {
                for (index, _) in self.read_messages(device, id)? {
                    self.messages[index].is_erased[device % 2] = true;
                }
                self.messages.iter_mut().for_each(|it| it.may_be_erased[device % 2] |= it.conversation_id == id);
                self.devices.call(device, |client| client.delete_conversation(id))?;
            }
            Activity::Signal => self.exchange_signal(device, id)?,
            Activity::Sync => self.sync_device(device)?,
            Activity::Connect => self.devices.call(device, Client::connect)?,
            Activity::Close => self.devices.close_device(device),
            Activity::Crash => self.devices.crash_device(device),
            Activity::Wait => world::run_for(Duration::from_secs(self.random.random_range(1..20))),
            Activity::SetClock => {
                let offset_ms = [-100, 0, 100].choose(&mut self.random).expect("the array is not empty") * 86_400_000;
                for device in (0..DEVICE_COUNT).filter(|&other| other == device || self.random.random()) {
                    self.devices.close_device(device);
                    world::access(|world| world.processes[device].clock_offset_ms = offset_ms);
                    self.has_unchecked_clock[device] = true;
                }
            }
            Activity::BackUp => {
                self.devices.call(device, |client| {
                    client.enable_backup(CALL_TIMEOUT).and_then(|_| client.back_up(CALL_TIMEOUT))
                })?;
            }
            Activity::ReplaceDevice => self.replace_device(device | 2)?,
        }
        Ok(())
    }

    /// A connected device must report a signal once, and a call offer also if it connects afterwards.
    fn exchange_signal(&mut self, sender: DeviceNumber, id: ConversationId) -> Result<()> {
        let (recipient, is_call_offer) = (1 - sender % 2, self.random.random());
        let content = Content::from_text(self.random.random::<u64>().to_string());
        if is_call_offer {
            self.devices.close_device(recipient)
        } else {
            self.sync_device(recipient)?
        }
        let events = self.devices.call(recipient, |client| Ok(client.subscribe()))?;
        let send_signal = if is_call_offer { Client::send_call_offer } else { Client::send_signal };
        self.devices.call(sender, |client| send_signal(client, id, content.clone(), CALL_TIMEOUT))?;
        for _ in 0..2 {
            self.sync_device(recipient)?;
            world::run_for(Duration::from_secs(2));
            self.devices.call(recipient, |client| {
                client.disconnect();
                Ok(())
            })?;
        }
        let is_expected = |event: &Event| matches!(event, Event::Signal(it) if it.content == content && it.is_call_offer == is_call_offer);
        match std::iter::from_fn(|| events.take_event()).filter(is_expected).count() {
            1 => Ok(()),
            count => Err(format!("wrong_signal: d{recipient} has reported a signal of d{sender} {count} times")),
        }
    }

    /// Revokes `device` once the others have its operations, and links a new one that has yet to receive most of the history.
    fn replace_device(&mut self, device: DeviceNumber) -> Result<()> {
        self.run_sync_rounds()?;
        let device_id = self.devices.call(device, |client| Ok(client.device_id()))?;
        self.devices.close_device(device);
        self.devices.call(device - 2, |client| client.revoke_device(device_id, CALL_TIMEOUT))?;
        std::fs::remove_dir_all(self.devices.get_directory(device)).expect("a store can be removed");
        self.devices.link_device(device)?;
        self.devices.call(device, |client| client.set_delivery_receipts(true))?;
        self.run_sync_rounds()
    }

    /// Returns what `device` shows, with the index of each message. It must show no expired text, and no receipt for a request.
    fn read_messages(&mut self, device: DeviceNumber, id: ConversationId) -> Result<Vec<(usize, Message)>> {
        let now_ms = system::convert_to_wall_time_ms(system::get_time());
        let direct_id = self.devices.conversation_ids[0];
        let is_accepted = self.accepted_ids.contains(&id) || self.accepted_ids.contains(&direct_id);
        let check_message = |message: Message| {
            let index = self
                .messages
                .iter()
                .position(|it| it.identity == message.identity())
                .ok_or("forged: a message is unknown")?;
            let expiry_ms = message
                .time_ms()
                .zip(self.messages[index].lifetime)
                .map(|(time_ms, it)| time_ms + it.as_millis() as u64);
            let is_expired = expiry_ms.is_some_and(|time_ms| time_ms + CLOCK_TOLERANCE_MS < now_ms);
            if message.expires_at_ms != expiry_ms {
                Err(format!("wrong_expiry: d{device} shows {:?} for #{index}", message.expires_at_ms))
            } else if is_expired && message.content.is_some() && !self.has_unchecked_clock[device] {
                Err(format!("expired_text: d{device} shows #{index}"))
            } else if message.state == MessageState::Delivered && device.is_multiple_of(2) && !is_accepted {
                Err(format!("receipt_for_request: d{device} shows #{index} as delivered"))
            } else {
                Ok((index, message))
            }
        };
        let messages =
            self.devices.call(device, |client| client.read_messages(id, Direction::Forward, None, 1 << 20))?;
        messages.into_iter().map(check_message).collect()
    }

    fn check_final_state(&mut self, device: DeviceNumber, id: ConversationId) -> Result<()> {
        let shown_indexes = BTreeSet::from_iter(self.read_messages(device, id)?.into_iter().map(|(index, _)| index));
        for (index, message) in self.messages.iter().enumerate().filter(|(_, it)| it.conversation_id == id) {
            if shown_indexes.contains(&index) && message.must_be_erased(device) {
                return Err(format!("erased_message: d{device} shows #{index}"));
            } else if !shown_indexes.contains(&index)
                && !message.must_be_erased(device)
                && !message.may_be_erased[device % 2]
            {
                return Err(format!("lost_message: d{device} lacks #{index}"));
            }
        }
        let describe_device = |client: &Client| {
            let (conversation, messages) =
                (client.get_conversation(id)?, client.read_messages(id, Direction::Forward, None, 1 << 20)?);
            let is_listed = client.list_conversations()?.iter().any(|it| it.id == id);
            let settings = (conversation.message_lifetime, conversation.is_request, conversation.is_muted, is_listed);
            let contents = Vec::from_iter(messages.into_iter().map(|message| message.content));
            Ok((conversation.has_gap, settings, conversation.digest, conversation.unread_count, contents))
        };
        let (actual, expected) =
            (self.devices.call(device, describe_device)?, self.devices.call(device % 2, describe_device)?);
        let is_accepted = [id, self.devices.conversation_ids[0]].iter().any(|id| self.accepted_ids.contains(id));
        if actual.0 || actual != expected || actual.1.1 != (device % 2 == 1 && !is_accepted) {
            return Err(format!("diverged: in {id}, d{device} has {actual:?}, and d{} has {expected:?}", device % 2));
        }
        Ok(())
    }

    /// No closed device may have the text of an expired or erased message.
    fn check_files(&self) -> Result<()> {
        for device in 0..DEVICE_COUNT {
            for entry in self.devices.get_directory(device).read_dir().expect("a store can be read").flatten() {
                let bytes = std::fs::read(entry.path()).expect("a store can be read");
                for index in (0..self.messages.len()).filter(|&index| self.messages[index].must_be_erased(device)) {
                    world::increment_counter("erasure_checks");
                    if memchr::memmem::find(&bytes, build_text(index).as_bytes()).is_some() {
                        return Err(format!("erased_text: {} has #{index}", entry.path().display()));
                    }
                }
            }
        }
        Ok(())
    }

    fn sync_device(&mut self, device: DeviceNumber) -> Result<()> {
        self.has_unchecked_clock[device] = false;
        self.devices.call(device, |client| client.sync(CALL_TIMEOUT)).map(drop)
    }

    fn run_sync_rounds(&mut self) -> Result<()> {
        (0..ROUND_COUNT * DEVICE_COUNT).try_for_each(|turn| self.sync_device(turn % DEVICE_COUNT))
    }
}

impl SentMessage {
    /// At the end of the seed.
    fn must_be_erased(&self, device: DeviceNumber) -> bool {
        self.is_erased[device % 2] || self.lifetime.is_some_and(|lifetime| lifetime <= SHORT_LIFETIME)
    }
}

fn build_text(index: usize) -> String {
    format!("<message {index}>")
}

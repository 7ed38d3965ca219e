//! Signals: bodies for connected devices only, which pass no log.
//!
//! The sender's node sends a signal to every full replica of each recipient's shard, since a device may be connected to any.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::limits::{
    CALL_OFFER_LIFETIME, MAX_DEVICE_COUNT, MAX_SIGNAL_BYTES, MAX_SIGNAL_HEADER_BYTES, MAX_SIGNAL_RECIPIENT_COUNT,
};
use ruvo_protocol::wire::{DeviceHeader, Error, ErrorCode, PushPriority, SendSignal, Signal, SignalRecipient};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, GroupId, SIGNAL_FEATURE_VERSION, ShardId, copy_message};
use ruvo_shard::{WakeUp, check_limit};
use ruvo_storage::StorageError;

use super::rate_limits::Usage;
use super::{Devices, DevicesView};
use crate::effect::{ConnectionId, Effect};
use crate::peer_wire::{ForwardSignal, peer_message};

/// The memory of all retained signals of a node. Beyond it, a call offer reaches only connected devices.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// The retained signals of one device, and those among them from one account.
const MAX_RETAINED_COUNT: usize = 128;
const MAX_RETAINED_COUNT_PER_SENDER: usize = 32;
/// The memory of a retained or queued signal, apart from its fields.
const SIGNAL_OVERHEAD_BYTES: usize = 256;

/// The call offers of the last [`CALL_OFFER_LIFETIME`], and the signals that have followed them.
#[derive(Default)]
pub struct RetainedSignals {
    /// For each recipient, oldest first. Each has the deadline of its offer.
    by_device: HashMap<DeviceAddress, Vec<(Instant, Signal)>>,
    /// Ascending.
    offer_deadlines: VecDeque<(Instant, DeviceAddress)>,
    size_bytes: usize,
}

impl RetainedSignals {
    /// Keeps `signal` if it is a call offer, or if its sender has a retained one for `recipient`.
    fn retain_signal(&mut self, recipient: DeviceAddress, signal: &Signal, is_call_offer: bool, now: Instant) {
        let signals = self.by_device.get(&recipient).map_or(&[][..], Vec::as_slice);
        let same_sender = signals.iter().filter(|(_, it)| it.sender_account_id == signal.sender_account_id);
        let offer_deadline = same_sender.clone().map(|&(deadline, _)| deadline).max();
        let Some(deadline) = if is_call_offer { Some(now + CALL_OFFER_LIFETIME) } else { offer_deadline }
            .filter(|_| signals.len() < MAX_RETAINED_COUNT && same_sender.count() < MAX_RETAINED_COUNT_PER_SENDER)
            .filter(|_| self.size_bytes < MAX_RETAINED_BYTES)
        else {
            return;
        };
        self.size_bytes += count_signal_bytes(signal);
        self.by_device.entry(recipient).or_default().push((deadline, copy_message(signal)));
        self.offer_deadlines.extend(is_call_offer.then_some((deadline, recipient)));
    }

    fn remove_expired(&mut self, now: Instant) {
        while let Some((_, device)) = self.offer_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            let Some(signals) = self.by_device.get_mut(&device) else { continue };
            for (_, signal) in signals.extract_if(.., |(deadline, _)| *deadline <= now) {
                self.size_bytes -= count_signal_bytes(&signal);
            }
            if signals.is_empty() {
                self.by_device.remove(&device);
            }
        }
    }
}

impl Devices {
    pub fn expire_call_offers(&mut self, now: Instant) {
        self.retained_signals.remove_expired(now);
    }
}

pub fn count_signal_bytes(signal: &Signal) -> usize {
    SIGNAL_OVERHEAD_BYTES + signal.encoded_len()
}

/// Returns what `signal` counts toward the rate limits.
pub fn compute_signal_usage(signal: &SendSignal) -> Usage {
    let recipient_count = signal.recipients.len().min(MAX_SIGNAL_RECIPIENT_COUNT);
    Usage::build_send(recipient_count, signal.encoded_len(), signal.body.len().min(MAX_SIGNAL_BYTES))
}

impl DevicesView<'_> {
    pub(super) fn require_signal_feature(&self) -> Result<(), Error> {
        if self.context.cluster_map.feature_version < SIGNAL_FEATURE_VERSION {
            let message = format!("signals and mutes need feature version {SIGNAL_FEATURE_VERSION}");
            return Err(Error::new(ErrorCode::UnsupportedVersion, message));
        }
        Ok(())
    }

    /// Passes the `signal` of `sender` on to its recipients' replicas.
    pub(super) fn forward_signal(&mut self, sender: DeviceAddress, mut signal: SendSignal) -> Result<(), Error> {
        self.require_signal_feature()?;
        check_signal(sender, &signal)?;
        let mut recipients_by_node = BTreeMap::<_, Vec<_>>::new();
        for recipient in std::mem::take(&mut signal.recipients) {
            let hash = AccountId::try_from(&recipient.account_id[..])?.shard_hash();
            let key = self.shards.find_route_key(hash, &self.context.cluster_map);
            let (leader, followers) = self.routes.list_replicas(key, &self.context.cluster_map);
            for node_id in leader.into_iter().chain(followers) {
                recipients_by_node.entry(node_id).or_default().push(recipient.clone());
            }
        }
        for (node_id, recipients) in recipients_by_node {
            let message = ForwardSignal {
                sender_account_id: sender.account_id.to_bytes(),
                sender_device_index: sender.device_index.0,
                signal: Some(SendSignal { recipients, ..signal.clone() }),
            };
            self.routing().send_to_node(node_id, peer_message::Kind::Signal(message));
        }
        Ok(())
    }

    /// Gives a signal to the recipients' devices on this node.
    pub fn deliver_signal(&mut self, message: ForwardSignal) -> Result<(), StorageError> {
        let ForwardSignal { sender_account_id, sender_device_index, signal } = message;
        let SendSignal { recipients, body, is_call_offer, group_id } = signal.unwrap_or_default();
        let template = Signal { sender_account_id, sender_device_index, body, ..Signal::default() };
        for SignalRecipient { account_id, headers } in recipients {
            let Ok(account_id) = AccountId::try_from(&account_id[..]) else { continue };
            let Some(shard_id) = self.shards.find_local_shard(account_id.shard_hash()) else { continue };
            let replica = self.shards.get_replica(shard_id);
            let (is_leader, epoch) = (replica.is_leader(), replica.shard().epoch());
            let account = self.shards.get_shard_mut(shard_id).load_account(account_id)?;
            let account = account.filter(|it| it.require_active(account_id).is_ok());
            let Some(account) = account.filter(|it| !it.blocks(&template.sender_account_id)) else { continue };
            let is_call_offer = is_call_offer && template.sender_account_id != account_id.0[..];
            let may_wake = is_call_offer && is_leader && !account.mutes(&template.sender_account_id, &group_id);
            for DeviceHeader { device_index, header } in headers {
                let Some(state) = account.find_device(DeviceIndex(device_index)) else { continue };
                let device = DeviceAddress { account_id, device_index: state.index };
                if let Some(token) = state.push_token.clone().filter(|_| may_wake) {
                    let wake_up =
                        WakeUp { device, epoch, sequence: 0, token, priority: PushPriority::High, collapse_id: 0 };
                    self.context.output.effects.push_back(Effect::WakeDevice(wake_up));
                }
                let signal = Signal { header, ..template.clone() };
                self.state.retained_signals.retain_signal(device, &signal, is_call_offer, self.context.now.instant);
                if let Some(connection_id) = self.state.registry.find_connection(shard_id, device) {
                    self.state.connections.queue_signal(connection_id, signal);
                }
            }
        }
        Ok(())
    }

    /// Gives the retained signals of `device` to its new connection.
    pub(super) fn deliver_retained_signals(
        &mut self,
        shard_id: ShardId,
        device: DeviceAddress,
        connection_id: ConnectionId,
    ) -> Result<(), StorageError> {
        for (_, signal) in self.state.retained_signals.by_device.get(&device).into_iter().flatten() {
            let account = self.shards.get_shard_mut(shard_id).load_account(device.account_id)?;
            if account.is_some_and(|account| !account.blocks(&signal.sender_account_id)) {
                self.state.connections.queue_signal(connection_id, signal.clone());
            }
        }
        Ok(())
    }
}

fn check_signal(sender: DeviceAddress, signal: &SendSignal) -> Result<(), Error> {
    if sender.device_index.0 == 0 {
        return Err(Error::new(ErrorCode::PermissionDenied, "a recovery login sends no signal"));
    }
    check_limit("signal size", signal.body.len(), MAX_SIGNAL_BYTES)?;
    check_limit("signal recipient count", signal.recipients.len(), MAX_SIGNAL_RECIPIENT_COUNT)?;
    if !signal.group_id.is_empty() {
        GroupId::try_from(&signal.group_id[..])?;
    }
    let mut account_ids = BTreeSet::new();
    for SignalRecipient { account_id, headers } in &signal.recipients {
        check_limit("header count", headers.len(), MAX_DEVICE_COUNT)?;
        headers.iter().try_for_each(|it| check_limit("header size", it.header.len(), MAX_SIGNAL_HEADER_BYTES))?;
        let device_indexes = BTreeSet::from_iter(headers.iter().map(|it| it.device_index));
        if !account_ids.insert(account_id) || device_indexes.len() < headers.len() {
            return Err(Error::new(ErrorCode::Malformed, "the signal names an account or a device twice"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const DEVICE: DeviceAddress = DeviceAddress { account_id: AccountId([1; 16]), device_index: DeviceIndex(1) };

    fn build_signal(sender: u8, body: &'static str) -> Signal {
        Signal { sender_account_id: vec![sender; 16].into(), body: body.into(), ..Signal::default() }
    }

    #[test]
    fn offer_and_the_later_signals_of_its_sender_expire_together() {
        let (mut retained, start) = (RetainedSignals::default(), Instant::now());
        let steps = [
            (0, 2, "early", false),
            (0, 2, "offer", true),
            (10, 3, "other", false),
            (20, 2, "end", false),
            (25, 3, "later offer", true),
        ];
        for (second, sender, body, is_call_offer) in steps {
            retained.retain_signal(
                DEVICE,
                &build_signal(sender, body),
                is_call_offer,
                start + Duration::from_secs(second),
            );
        }
        for (second, expected) in [(29, &["offer", "end", "later offer"][..]), (30, &["later offer"]), (55, &[])] {
            retained.remove_expired(start + Duration::from_secs(second));
            assert_eq!(Vec::from_iter(retained.by_device.values().flatten().map(|it| &it.1.body)), expected);
        }
        assert!(retained.by_device.is_empty() && retained.size_bytes == 0);
    }

    #[test]
    fn one_sender_leaves_capacity_for_others() {
        let (mut retained, now) = (RetainedSignals::default(), Instant::now());
        for sender in 2..10 {
            (0..1_000).for_each(|_| retained.retain_signal(DEVICE, &build_signal(sender, "offer"), true, now));
            let expected_count = (usize::from(sender - 1) * MAX_RETAINED_COUNT_PER_SENDER).min(MAX_RETAINED_COUNT);
            assert_eq!(retained.by_device[&DEVICE].len(), expected_count);
        }
    }
}

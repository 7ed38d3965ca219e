//! What users do while faults occur.

use ruvo_checker::payload::Stamp;
use ruvo_checker::{Operation, OperationId, Outcome};
use ruvo_protocol::GROUP_LOG_FEATURE_VERSION;
use ruvo_protocol::wire::{DeleteAccount, DeviceHeader, PeekEnvelope, Recipient, Send, SetPushToken, request};

use super::device::{Device, StoredSend};
use super::groups::{self, GroupSend};
use super::ledger::{Exclusion, Ledger, OperationModel, RecipientModel, build_header};
use super::requests::Expectation;
use super::{DeviceTask, Devices, requests};
use crate::cluster::{Cluster, Role};
use crate::scenario::Scenario;
use crate::scheduler::{Random, Scheduler};

/// Bounds the copies of all devices, and so the cost of a seed.
const MAX_DEVICE_COUNT: usize = 24;

/// With this many more recipients in one shard, its replicas deliver an operation in bulk.
const BULK_RECIPIENT_COUNT: u8 = 48;

/// Something that happens to one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Send,
    SendBurst,
    /// Sends to one account and to its own, as in a conversation.
    SendMessage,
    CheckMailbox,
    Request,
    /// Links or revokes a device.
    ChangeDeviceList,
    /// Goes online or offline.
    ChangePresence,
    /// The connection is reset, or silently loses all further traffic.
    LoseConnection,
    /// The app is killed, and loses what it has not stored.
    Restart,
    /// A copy of the store starts later as a second device.
    Clone,
    /// The device never connects again.
    Vanish,
    /// Its account blocks another.
    Block,
    DeleteAccount,
    SetPushToken,
    /// Reads an envelope shortly after its cursor, as for a notification.
    Peek,
    /// Changes, reads or repairs a group, or sends to one.
    UseGroup,
}

impl Devices {
    pub(super) fn perform_activity(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> Option<usize> {
        let activity = scheduler.random.choose_weighted(&self.scenario.activity_weights)?;
        let active_count = self.count_active_accounts();
        let index = match activity {
            // The first device of an account has the account's index. The odd accounts only receive.
            Activity::SendMessage => scheduler.random.draw_index(active_count) / 2 * 2,
            _ => scheduler.random.draw_index(self.devices.len()),
        };
        let has_capacity = self.devices.len() < MAX_DEVICE_COUNT;
        let device = &mut self.devices[index];
        let process = device.process.as_mut()?;
        tracing::debug!(device = index, ?activity);
        let mut request = None;
        match activity {
            Activity::Send | Activity::SendBurst => {
                let send_count = if activity == Activity::Send { 1 } else { scheduler.random.draw_size(2..=24) };
                for _ in 0..send_count {
                    queue_operation(device, &self.scenario, &mut self.ledger, scheduler);
                }
            }
            Activity::SendMessage => {
                let mut account_indexes = vec![index, scheduler.random.draw_index(active_count)];
                account_indexes.dedup();
                queue_operation_for_accounts(
                    account_indexes,
                    None,
                    device,
                    &self.scenario,
                    &mut self.ledger,
                    scheduler,
                );
            }
            Activity::CheckMailbox => drop(device.check_mailbox(&mut self.ledger)),
            // The session batches the device lists and claims among them.
            Activity::Request => {
                for _ in 0..scheduler.random.choose(&[1, 1, 8]) {
                    device.send_request(requests::build_request(&self.ledger, scheduler));
                }
            }
            Activity::ChangeDeviceList if has_capacity => {
                request = requests::build_device_list_change(device.mailbox, &mut self.ledger, scheduler);
            }
            Activity::ChangePresence => {
                device.is_online = scheduler.random.draw_bool(device.online_probability);
                if device.is_online {
                    process.session.connect(scheduler.instant())
                } else {
                    process.session.disconnect()
                }
            }
            Activity::LoseConnection => {
                let role_sets: [&[Role]; 4] =
                    [&[Role::Primary], &[Role::Primary], &[Role::Primary, Role::Standby], &[Role::Standby]];
                for &role in scheduler.random.choose(&role_sets) {
                    cluster.break_device_connection(index, role, scheduler);
                }
            }
            Activity::Restart => {
                device.store.credentials.subscribe = scheduler.random.draw_bool(0.8);
                cluster.close_device_connections(index, scheduler);
                self.restart_device(index, scheduler);
            }
            // The SDK numbers a send at upload, so its store never has one without the epoch of its incarnation.
            Activity::Clone
                if has_capacity && (device.store.credentials.epoch.is_some() || device.store.sends.is_empty()) =>
            {
                self.ledger.get_mailbox(device.mailbox).is_cloned = true;
                let task = DeviceTask::Restore(device.mailbox, Box::new(device.store.clone()));
                let delay = scheduler.random.draw_millis(10..=4_000);
                scheduler.schedule_after(delay, task);
            }
            Activity::Vanish => {
                // Its last operation is in flight, so that only the relay can complete the fan-out.
                queue_operation(device, &self.scenario, &mut self.ledger, scheduler);
                let delay = scheduler.random.draw_micros(100..=20_000);
                scheduler.schedule_after(delay, DeviceTask::Vanish(index));
            }
            Activity::Block => {
                request = requests::build_block(device.mailbox.account_index, &mut self.ledger, scheduler)
            }
            // Rarely, and at most one account per seed, so that the others keep the cluster busy.
            Activity::DeleteAccount
                if scheduler.random.draw_bool(0.1)
                    && self.ledger.accounts.iter().all(|account| account.deletion.is_none()) =>
            {
                let account_index = device.mailbox.account_index;
                self.ledger.accounts[account_index].deletion = Some(Exclusion::Requested);
                request =
                    Some((request::Kind::DeleteAccount(DeleteAccount {}), Expectation::Deletion { account_index }));
            }
            Activity::SetPushToken => {
                request = Some((
                    request::Kind::SetPushToken(SetPushToken { token: index.to_string() }),
                    Expectation::PushToken,
                ));
            }
            Activity::Peek => {
                let cursor = device.store.credentials.cursor.as_ref();
                let sequence = cursor.map_or(0, |cursor| cursor.sequence) + scheduler.random.draw_size(1..=8);
                let expectation = Expectation::PeekedEnvelope { mailbox: device.mailbox, sequence };
                request =
                    Some((request::Kind::PeekEnvelope(PeekEnvelope { sequence, ..Default::default() }), expectation));
            }
            Activity::UseGroup if self.scenario.cluster_map.feature_version >= GROUP_LOG_FEATURE_VERSION => {
                match groups::draw_group_send(&self.ledger, &mut scheduler.random)
                    .filter(|_| scheduler.random.draw_bool(0.3))
                {
                    Some(group) => {
                        let account_indexes = draw_account_indexes(&self.ledger, &mut scheduler.random);
                        queue_operation_for_accounts(
                            account_indexes,
                            Some(group),
                            device,
                            &self.scenario,
                            &mut self.ledger,
                            scheduler,
                        );
                    }
                    None => {
                        request =
                            Some(groups::build_group_request(device.mailbox, &mut self.ledger, &mut scheduler.random))
                    }
                }
            }
            Activity::ChangeDeviceList | Activity::Clone | Activity::DeleteAccount | Activity::UseGroup => {}
        }
        request.into_iter().for_each(|request| self.devices[index].send_request(request));
        Some(index)
    }

    /// Returns how many accounts exchange messages. The number grows, so that idle devices join in every phase.
    fn count_active_accounts(&self) -> usize {
        let Scenario { account_count, activity_interval, fault_duration, .. } = *self.scenario;
        let progress = (activity_interval * self.ledger.operations.len() as u32).div_duration_f64(fault_duration);
        account_count.min((account_count as f64 * (0.25 + progress)) as usize)
    }

    /// Makes the device add a device to its account.
    pub(super) fn link_device(&mut self, index: usize, scheduler: &mut Scheduler) {
        let device = &mut self.devices[index];
        if device.process.is_some()
            && let Some(request) = requests::build_device_list_change(device.mailbox, &mut self.ledger, scheduler)
        {
            device.send_request(request);
        }
    }
}

/// Creates an operation for random recipients, stores it and queues it.
fn queue_operation(device: &mut Device, scenario: &Scenario, ledger: &mut Ledger, scheduler: &mut Scheduler) {
    let account_indexes = draw_account_indexes(ledger, &mut scheduler.random);
    queue_operation_for_accounts(account_indexes, None, device, scenario, ledger, scheduler);
}

fn draw_account_indexes(ledger: &Ledger, random: &mut Random) -> Vec<usize> {
    let share = random.choose(&[0.15, 0.3, 0.6, 1.0]);
    (0..ledger.accounts.len()).filter(|_| random.draw_bool(share)).collect()
}

fn queue_operation_for_accounts(
    account_indexes: Vec<usize>,
    group: Option<GroupSend>,
    device: &mut Device,
    scenario: &Scenario,
    ledger: &mut Ledger,
    scheduler: &mut Scheduler,
) {
    let Some(process) = &mut device.process else { return };
    let random = &mut scheduler.random;
    let operation_id = ledger.operations.len() as OperationId;
    let models: Vec<_> = account_indexes
        .into_iter()
        .map(|index| draw_recipient(index, device.mailbox.account_index, ledger, random))
        .collect();
    let build_recipient = |model: &RecipientModel| Recipient {
        account_id: ledger.get_account_id(model.account_index).to_bytes(),
        device_list_version: model.named_version,
        headers: (model.header_indexes.iter())
            .map(|&index| DeviceHeader { device_index: index.0, header: build_header(operation_id, index) })
            .collect(),
        explicit_devices: model.is_explicit,
        push_priority: (operation_id % 3) as i32,
        push_collapse_id: (operation_id % 2).into(),
        keeps_members: operation_id.is_multiple_of(5),
        writes_state: operation_id.is_multiple_of(7),
        change_tag: (operation_id % 4).into(),
        removes_members: operation_id.is_multiple_of(11),
    };
    let mut recipients: Vec<_> = models.iter().map(build_recipient).collect();
    if let Some(first_id) = recipients.first().filter(|_| random.draw_bool(0.02)).map(|first| first.account_id.clone())
    {
        // Accounts that do not exist, and have the hash of the first recipient.
        recipients.extend((0..BULK_RECIPIENT_COUNT).map(|byte| Recipient {
            account_id: [&first_id[..8], &[byte; 8]].concat().into(),
            ..Recipient::default()
        }));
    }
    let is_invalid = !recipients.is_empty() && random.draw_bool(0.02);
    if is_invalid {
        recipients.push(recipients[0].clone());
    }

    let stamp = Stamp { operation_id, sender: device.number, scheduled_us: 0, latency_class: 0 };
    let body = stamp.build_body(random.draw_size(scenario.body_bytes.clone()) as usize);
    let group_id = group.map_or_else(Default::default, |it| ledger.groups[it.group_index].group_id().to_bytes());
    let group_right = group.map_or(0, |it| it.right.into());
    let mut send = Send {
        trace_id: operation_id.into(),
        group_id,
        group_right,
        ..process.session.build_send(recipients, body.into())
    };
    tracing::debug!(device = device.number, operation_id, send.send_sequence, "created");
    let accepted_sequence = process.session.accepted_sequence();
    let compressed_send = process.recipient_lists.compress_send(&mut send, accepted_sequence, random);
    scheduler.add_count("sends_with_recipient_list", compressed_send.is_some().into());
    process
        .session
        .queue_send(compressed_send.unwrap_or_else(|| send.clone()))
        .expect("the send is small and follows the last one");
    device.store.sends.push_back(StoredSend { send, operation_id, is_complete: false });

    let outcome = if is_invalid || ledger.is_revoked(device.mailbox) { Outcome::Refused } else { Outcome::Unknown };
    let operation = Operation { sender: device.number, sent_ms: scheduler.now.as_millis() as u32, outcome };
    ledger.operations.push(OperationModel {
        operation,
        sender: device.mailbox,
        sender_epoch: device.store.credentials.epoch.unwrap_or(0),
        recipients: models,
        is_invalid,
        group,
        is_complete: false,
        is_received: false,
    });
}

fn draw_recipient(account_index: usize, sender_index: usize, ledger: &Ledger, random: &mut Random) -> RecipientModel {
    let account = &ledger.accounts[account_index];
    let min_version = account.confirmed_version;
    let named_version = min_version.saturating_sub(random.draw_bool(0.2).into());
    let known_indexes = account.mailboxes.keys().copied().filter(|index| index.0 <= named_version);
    let header_indexes = known_indexes.filter(|_| random.draw_bool(0.6)).collect();
    let is_explicit = random.draw_bool(0.1);
    RecipientModel {
        account_index,
        named_version,
        header_indexes,
        is_explicit,
        min_version,
        max_version: u32::MAX,
        is_excluded: account.find_exclusion(sender_index) == Some(Exclusion::Confirmed),
        completed_before_exclusion: false,
        rival_round_count: account.risk.rival_round_count + ledger.accounts[sender_index].risk.rival_round_count,
        completed_on_survivors: false,
        is_reported_existing: None,
    }
}

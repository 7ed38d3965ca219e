//! All devices: their creation, their tasks, and the end of a seed.

mod clock_probe;
mod device;
mod groups;
mod ledger;
mod recipient_lists;
mod requests;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use ruvo_checker::{DeviceNumber, MailboxRecord};
use ruvo_protocol::AccountId;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::{Action, Credentials, SessionConfig};

use self::device::{Context, Device, DeviceStore};
pub use self::ledger::Delivery;
use self::ledger::{AccountModel, FinalRecord, Ledger, MailboxKey};
pub use self::workload::Activity;
use crate::CheckResult;
use crate::cluster::{Cluster, Risk, Role, Segment};
use crate::faults::Fault;
use crate::scenario::{Scenario, Severity};
use crate::scheduler::{Alarm, Scheduler};

/// The initial links are requested until this time.
pub const LAST_INITIAL_LINK_MS: u64 = 3_000;

/// The expiry of a token that outlasts every clock jump.
const DISTANT_TIME_MS: u64 = u64::MAX / 2;

pub enum DeviceTask {
    PerformActivity,
    /// A device that the relay has added to its account starts for the first time.
    Install(MailboxKey),
    /// An older copy of a device's store starts.
    Restore(MailboxKey, Box<DeviceStore>),
    Link(usize),
    Vanish(usize),
    /// A device whose account was unknown tries again.
    Retry(usize),
    Timeout(usize),
    Store(usize),
}

pub struct Devices {
    scenario: Rc<Scenario>,
    config: Arc<SessionConfig>,
    /// By device number.
    devices: Vec<Device>,
    ledger: Ledger,
    is_workload_running: bool,
}

impl Devices {
    /// Schedules the sign-ups and some links.
    pub fn start(scenario: Rc<Scenario>, scheduler: &mut Scheduler) -> Self {
        let config = Arc::new(scenario.session_config.clone());
        let may_lose_data = scenario.severity.may_lose_data();
        let may_lose_link_records = may_lose_data || scenario.has_fault(Fault::CorrelatedClockJump);
        let may_have_wrong_time = scenario.has_fault(Fault::CorrelatedClockJump);
        let ledger = Ledger {
            may_lose_data,
            may_lose_link_records,
            may_have_wrong_time,
            may_change_epoch: scenario.severity > Severity::Minority,
            ..Ledger::default()
        };
        let mut devices = Self { scenario, config, devices: Vec::new(), ledger, is_workload_running: true };
        for account_index in 0..devices.scenario.account_count {
            devices.add_account(Some(DISTANT_TIME_MS), scheduler);
            for _ in 0..scheduler.random.draw_index(3) {
                let delay = scheduler.random.draw_millis(300..=LAST_INITIAL_LINK_MS);
                scheduler.schedule_after(delay, DeviceTask::Link(account_index));
            }
        }
        devices.add_account(None, scheduler);
        devices
    }

    pub fn run_task(&mut self, task: DeviceTask, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        let index = match task {
            DeviceTask::Timeout(index) => {
                let device = &mut self.devices[index];
                let is_due = device.timeout_alarm.take_if_due(scheduler.now);
                let process = device.process.as_mut().filter(|_| is_due);
                process.map(|process| process.session.handle_timeout(scheduler.instant())).map(|()| index)
            }
            DeviceTask::Store(index) => {
                let device = &mut self.devices[index];
                device.store_alarm.take_if_due(scheduler.now).then(|| device.store_events(scheduler)).map(|()| index)
            }
            DeviceTask::Retry(index) if std::mem::take(&mut self.devices[index].awaits_retry) => {
                self.devices[index].is_online |= !self.is_workload_running;
                self.restart_device(index, scheduler);
                Some(index)
            }
            DeviceTask::Retry(_) => None,
            _ if !self.is_workload_running => None,
            DeviceTask::PerformActivity => {
                let delay = scheduler.random.draw_around(self.scenario.activity_interval);
                scheduler.schedule_after(delay, DeviceTask::PerformActivity);
                self.perform_activity(cluster, scheduler)
            }
            DeviceTask::Install(mailbox) => {
                self.install_device(mailbox, None, scheduler);
                None
            }
            DeviceTask::Restore(mailbox, store) => {
                self.add_device(mailbox, *store, scheduler);
                None
            }
            DeviceTask::Link(index) => {
                self.link_device(index, scheduler);
                Some(index)
            }
            DeviceTask::Vanish(index) => {
                self.remove_device(index, cluster, scheduler);
                None
            }
        };
        index.map_or(Ok(()), |index| self.drive_device(index, cluster, scheduler))
    }

    /// Passes what has arrived on the device's connections to its session.
    pub fn receive_segments(&mut self, index: usize, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        while let Some((role, segment)) = [Role::Primary, Role::Standby]
            .into_iter()
            .find_map(|role| Some((role, cluster.receive_at_device(index, role, scheduler)?)))
        {
            let Some(process) = &mut self.devices[index].process else { break };
            match segment {
                Segment::Frame(frame) if role == Role::Standby => {
                    process.session.handle_standby_frame(frame, scheduler.instant())
                }
                _ if role == Role::Standby => process.session.handle_standby_lost(scheduler.instant()),
                Segment::Frame(frame) => process.session.handle_frame(frame, scheduler.instant()),
                Segment::Open | Segment::Close => {
                    process.session.handle_connection_lost(String::new(), scheduler.instant())
                }
            }
            self.drive_device(index, cluster, scheduler)?;
        }
        Ok(())
    }

    /// Ends the workload, keeps one copy of each device, and brings it online.
    pub fn stop_workload(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        self.is_workload_running = false;
        let mut mailboxes = BTreeSet::new();
        for index in (0..self.devices.len()).rev() {
            let device = &mut self.devices[index];
            let Some(process) = &mut device.process else { continue };
            if mailboxes.insert(device.mailbox) {
                device.is_online = true;
                process.session.connect(scheduler.instant());
                self.drive_device(index, cluster, scheduler)?;
            } else {
                self.remove_device(index, cluster, scheduler);
            }
        }
        Ok(())
    }

    /// Ends the backoff of the idle devices, which may be as long as the outage was.
    pub fn reconnect_devices(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        for index in 0..self.devices.len() {
            self.devices[index].process.iter_mut().for_each(|process| process.session.connect(scheduler.instant()));
            self.drive_device(index, cluster, scheduler)?;
        }
        Ok(())
    }

    /// Describes an account whose sign-up or change of devices is not confirmed, if there is one.
    pub fn find_unconfirmed_account(&self) -> Option<String> {
        let is_unconfirmed = |account: &AccountModel| {
            account.has_devices && (account.confirmed_version == 0 || account.pending_change.is_some())
        };
        self.ledger.accounts.iter().position(is_unconfirmed).map(|index| format!("account {index}"))
    }

    /// Describes a device that has an incomplete send or request, if there is one.
    pub fn find_busy_device(&self) -> Option<String> {
        self.devices.iter().find_map(|device| {
            if device.awaits_retry {
                return Some(format!("the account of device {}", device.number));
            }
            let session = &device.process.as_ref()?.session;
            let is_idle = session.completed_sequence() == session.last_sequence() && session.request_count() == 0;
            (!is_idle || !session.is_established()).then(|| describe_device(device))
        })
    }

    /// Removes the devices of each account that was lost with a majority of its shard. Every node must be ready.
    pub fn remove_lost_accounts(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        for index in 0..self.devices.len() {
            let account_id = self.ledger.get_account_id(self.devices[index].mailbox.account_index);
            let may_be_lost = cluster.oracle.get_risk(account_id.shard_hash()).loss_time.is_some();
            if may_be_lost && cluster.inspect_replicas(account_id).is_empty() {
                self.devices[index].awaits_retry = false;
                self.remove_device(index, cluster, scheduler);
            }
        }
    }

    /// Notes whether each account exists, and the epoch of its home shard, once every node is ready.
    pub fn record_final_accounts(&mut self, cluster: &mut Cluster) {
        for account in &mut self.ledger.accounts {
            account.final_epoch = cluster.find_epoch(account.identity.account_id());
            account.exists_at_end = !cluster.inspect_replicas(account.identity.account_id()).is_empty();
        }
    }

    /// Starts a round of [`Self::drain_mailboxes`]. Every outbox must be empty.
    pub fn start_drain(&mut self) {
        tracing::debug!("the drain starts");
        self.ledger.late_operation_ids.clear();
        self.ledger.groups.iter_mut().for_each(|group| group.acknowledged_version = group.version());
        for device in &mut self.devices {
            device.store.record.is_drained = false;
            device.process.iter_mut().for_each(|process| process.final_check_id = None);
        }
    }

    /// Whether an operation with an unknown outcome has reached its first recipient since [`Self::start_drain`].
    pub fn has_late_operations(&self) -> bool {
        !self.ledger.late_operation_ids.is_empty()
    }

    /// Makes every device drain its mailbox. Describes one that has not finished, if there is one.
    pub fn drain_mailboxes(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult<Option<String>> {
        let mut description = None;
        for index in 0..self.devices.len() {
            let device = &mut self.devices[index];
            let Some(process) = device.process.as_ref().filter(|_| !device.store.record.is_drained) else { continue };
            if process.final_check_id.is_none() {
                // A late proof of a rollback ends the session, and its successor must acknowledge the envelopes too.
                device.store.credentials.subscribe = true;
                let account_id = self.ledger.get_account_id(device.mailbox.account_index);
                groups::build_final_requests(account_id, &self.ledger)
                    .into_iter()
                    .for_each(|it| device.send_request(it));
                let check_id = device.check_mailbox(&mut self.ledger);
                device.process.iter_mut().for_each(|process| process.final_check_id = check_id);
            }
            description.get_or_insert_with(|| describe_device(device));
            self.drive_device(index, cluster, scheduler)?;
        }
        Ok(description)
    }

    /// Makes every device store and acknowledge what it has received, and checks the records against the promises.
    pub fn check_records(&mut self, cluster: &Cluster, scheduler: &mut Scheduler) -> CheckResult {
        self.update_risks(cluster);
        let mut records = Vec::new();
        for device in &mut self.devices {
            device.store_events(scheduler);
            device.timeout_alarm.set(scheduler.now, DeviceTask::Timeout(records.len()), scheduler);
            device.process.iter_mut().for_each(|process| process.session.flush_ack(scheduler.instant()));
            let mut record = device.store.record.clone();
            record.is_cloned = self.ledger.get_mailbox(device.mailbox).is_cloned;
            record.may_change_epoch = self.scenario.severity > Severity::Minority;
            record.may_roll_back = self.ledger.accounts[device.mailbox.account_index].risk.loss_time.is_some();
            record.keeps_envelopes_across_epochs = !record.is_cloned;
            records.push(FinalRecord { mailbox: device.mailbox, record });
        }
        self.ledger.check_records(self.scenario.cluster_map.retention, &records)
    }

    /// Lists the deliveries of each operation whose sender and recipients all satisfy `is_selected`.
    pub fn list_deliveries(&self, is_selected: impl Fn(AccountId) -> bool) -> Vec<Delivery> {
        let has_selected_accounts = |delivery: &Delivery| {
            let model = &self.ledger.operations[delivery.operation_id as usize];
            let mut indexes = model.recipients.iter().map(|it| it.account_index).chain([model.sender.account_index]);
            indexes.all(|index| is_selected(self.ledger.get_account_id(index)))
        };
        self.ledger.deliveries.iter().copied().filter(has_selected_accounts).collect()
    }

    /// Describes a replica that has not trimmed exactly what a drained device has stored, if there is one.
    pub fn find_untrimmed_mailbox(&self, cluster: &mut Cluster) -> Option<String> {
        self.devices.iter().filter(|device| device.store.record.is_drained && device.process.is_some()).find_map(
            |device| {
                let sequence = device.store.credentials.cursor.as_ref().map_or(0, |cursor| cursor.sequence);
                let account_id = self.ledger.get_account_id(device.mailbox.account_index);
                let mut mailboxes =
                    cluster.inspect_replicas(account_id).into_iter().flat_map(|account| account.mailboxes);
                let mailbox = mailboxes.find(|mailbox| {
                    mailbox.device_index == device.mailbox.device_index
                        && (mailbox.trimmed_sequence, mailbox.last_sequence) != (sequence, sequence)
                })?;
                Some(format!("device {}, which is at sequence {sequence}: {mailbox:?}", device.number))
            },
        )
    }

    /// Adds an account, which signs up with a token that expires at `token_expiry_ms`, or never without one.
    fn add_account(&mut self, token_expiry_ms: Option<u64>, scheduler: &mut Scheduler) {
        let account_index = self.ledger.accounts.len();
        self.ledger.accounts.push(AccountModel {
            identity: TestAccount::new(scheduler.random.draw_nonzero().into()),
            confirmed_version: 0,
            pending_change: None,
            epochs: Vec::new(),
            final_epoch: 0,
            current_epoch: 0,
            exists_at_end: false,
            risk: Risk::default(),
            recovered_version: None,
            has_devices: token_expiry_ms.is_some(),
            mailboxes: BTreeMap::new(),
            blocks: BTreeMap::new(),
            deletion: None,
        });
        if token_expiry_ms.is_some() {
            let mailbox = MailboxKey { account_index, device_index: FIRST_DEVICE_INDEX };
            self.install_device(mailbox, token_expiry_ms, scheduler);
        }
    }

    fn update_risks(&mut self, cluster: &Cluster) {
        for account in self.ledger.accounts.iter_mut().filter(|_| self.scenario.severity > Severity::Minority) {
            let hash = account.identity.account_id().shard_hash();
            account.current_epoch = cluster.oracle.get_epoch(hash);
            if self.ledger.may_lose_data {
                account.risk = cluster.oracle.get_risk(hash);
            }
        }
        let Ledger { accounts, groups, may_lose_data, may_have_lost_groups, .. } = &mut self.ledger;
        let group_risks = groups.iter().map(|group| cluster.oracle.get_risk(group.group_id().shard_hash()));
        let mut risks = accounts.iter().map(|account| account.risk).chain(group_risks);
        *may_have_lost_groups |=
            *may_lose_data && risks.any(|risk| risk.loss_time.is_some() || risk.has_second_bootstrap);
    }

    fn install_device(&mut self, mailbox: MailboxKey, token_expiry_ms: Option<u64>, scheduler: &mut Scheduler) {
        self.ledger.get_mailbox(mailbox);
        let account = &self.ledger.accounts[mailbox.account_index].identity;
        let mut credentials =
            Credentials::new(account.build_identity(mailbox.device_index), scheduler.random.draw_nonzero());
        let token = token_expiry_ms.map(|time_ms| self.scenario.issue_token(time_ms, &mut scheduler.random));
        credentials.sign_up = token.map(|token| account.build_sign_up(token));
        let store = DeviceStore {
            credentials,
            sends: Default::default(),
            record: MailboxRecord::default(),
            welcome_epoch: None,
        };
        self.add_device(mailbox, store, scheduler);
    }

    fn add_device(&mut self, mailbox: MailboxKey, store: DeviceStore, scheduler: &mut Scheduler) {
        let index = self.devices.len();
        tracing::debug!(device = index, ?mailbox, account_id = %self.ledger.get_account_id(mailbox.account_index), "added");
        let online_probability =
            if self.scenario.outage.is_some() { 1.0 } else { scheduler.random.choose(&[0.0, 0.3, 0.8, 1.0, 1.0]) };
        let mut device = Device {
            number: index as DeviceNumber,
            mailbox,
            store,
            process: None,
            is_online: mailbox.device_index == FIRST_DEVICE_INDEX || online_probability > 0.0,
            online_probability,
            awaits_retry: false,
            has_incarnation_from_risk: false,
            timeout_alarm: Alarm::default(),
            store_alarm: Alarm::default(),
        };
        device.timeout_alarm.set(scheduler.now, DeviceTask::Timeout(index), scheduler);
        self.devices.push(device);
        self.restart_device(index, scheduler);
    }

    fn remove_device(&mut self, index: usize, cluster: &mut Cluster, scheduler: &mut Scheduler) {
        tracing::debug!(device = index, "vanished");
        self.devices[index].store_events(scheduler);
        self.devices[index].process = None;
        cluster.close_device_connections(index, scheduler);
    }

    fn restart_device(&mut self, index: usize, scheduler: &mut Scheduler) {
        let (device, mut context) = self.borrow_device(index, scheduler);
        device.restart(&mut context);
    }

    fn borrow_device<'a>(&'a mut self, index: usize, scheduler: &'a mut Scheduler) -> (&'a mut Device, Context<'a>) {
        let may_change_epoch = self.scenario.severity > Severity::Minority;
        (
            &mut self.devices[index],
            Context { ledger: &mut self.ledger, scheduler, config: &self.config, may_change_epoch },
        )
    }

    /// Handles the session's events, executes its actions and sets its alarms.
    fn drive_device(&mut self, index: usize, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        self.update_risks(cluster);
        self.ledger.may_have_early_time = cluster.has_only_two_clocks(index);
        let store_delay = self.scenario.device_store_delay;
        let (device, mut context) = self.borrow_device(index, scheduler);
        let has_ended = device.handle_events(&mut context).map_err(|message| format!("device {index}: {message}"))?;
        let Context { ledger, scheduler, .. } = context;
        if has_ended {
            cluster.close_device_connections(index, scheduler);
        }
        while let Some(action) =
            device.process.as_mut().and_then(|process| process.session.poll_action(scheduler.instant()))
        {
            match action {
                Action::Connect(address) => {
                    device.record_connect(ledger, scheduler.now);
                    cluster.open_device_connection(index, Role::Primary, &address, scheduler);
                    if let Some(process) = device.process.as_mut().filter(|_| cluster.completes_handshake(index)) {
                        process.session.handle_connection_opened(scheduler.instant());
                    }
                }
                Action::Transmit(frame) => cluster.send_from_device(index, Role::Primary, frame, scheduler),
                Action::Close => cluster.close_device_connection(index, Role::Primary, scheduler),
                Action::ConnectStandby(address) => {
                    cluster.open_device_connection(index, Role::Standby, &address, scheduler)
                }
                Action::TransmitStandby(frame) => cluster.send_from_device(index, Role::Standby, frame, scheduler),
                Action::CloseStandby => cluster.close_device_connection(index, Role::Standby, scheduler),
                Action::PromoteStandby => {
                    device.record_connect(ledger, scheduler.now);
                    cluster.promote_standby_connection(index, scheduler);
                }
                Action::SwapConnections => {
                    device.record_connect(ledger, scheduler.now);
                    cluster.swap_device_connections(index, scheduler);
                }
            }
        }
        let Some(process) = &device.process else { return Ok(()) };
        if let Some(instant) = process.session.poll_timeout() {
            device.timeout_alarm.set(scheduler.convert_instant(instant), DeviceTask::Timeout(index), scheduler);
        }
        if process.has_unstored_events() {
            let time = scheduler.now + scheduler.random.draw_around(store_delay);
            device.store_alarm.set(time, DeviceTask::Store(index), scheduler);
        }
        Ok(())
    }
}

fn describe_device(device: &Device) -> String {
    let state = device.process.as_ref().map_or_else(String::new, |process| {
        let session = &process.session;
        let sequences = (session.completed_sequence(), session.accepted_sequence(), session.last_sequence());
        let (address, is_established, request_count) = (session.current_address(), session.is_established(), session.request_count());
        format!("address {address:?}, is_established {is_established}, request_count {request_count}, completed, accepted and last send {sequences:?}")
    });
    format!("device {} ({state})", device.number)
}

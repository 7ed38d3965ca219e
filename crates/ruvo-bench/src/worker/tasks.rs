//! The work before and after the schedule, which devices do a limited number at a time: sign-up, login and drain.

use std::time::{Duration, Instant};

use anyhow::Context;
use ruvo_checker::DeviceNumber;
use ruvo_protocol::DeviceIndex;
use ruvo_protocol::wire::{Cursor, SignUpToken};
use ruvo_session::test_identity::FIRST_DEVICE_INDEX;
use ruvo_session::{Credentials, Session};

use super::device::{Device, SlowReader, Task};
use super::event_loop::Worker;
use super::ledger::{Record, Stage};
use super::phase::compute_send_id;
use crate::control::find_shard_index;
use crate::population::AccountNumber;

/// The setup waits this long for the last standby connections, which a node near its limit of sockets refuses.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(10);
/// The concurrent tasks of all local workers together.
const TOTAL_TASK_WINDOW: u32 = 256;
/// The concurrent tasks of each local worker, at least.
const MIN_TASK_WINDOW: u32 = 8;
/// The concurrent tasks of each remote worker.
const REMOTE_TASK_WINDOW: u32 = 32;

impl Worker<'_> {
    /// Creates the worker's devices, with the cursors and the outcomes in its ledger.
    pub fn create_devices(&mut self) -> anyhow::Result<()> {
        let confirmed_sends = self.find_confirmed_sends();
        for account in self.setup.partition.select_numbers(0..self.population.account_count()) {
            let test_account = self.account_keys.build_account(account);
            for (number, device_index) in self.population.list_devices(account).zip(1..) {
                let index = self.devices.len();
                let (confirmed_sequence, restored_operation_id) = confirmed_sends[index];
                let cluster_id = self.client_config.cluster_id;
                let build_cursor =
                    |(epoch, sequence)| Cursor { cluster_id: cluster_id.to_bytes(), epoch, sequence, position: None };
                let mut device = self.build_device(
                    number,
                    Credentials {
                        confirmed_sequence,
                        confirmed_send_id: restored_operation_id.map_or(0, compute_send_id),
                        cursor: self.ledger.mailboxes[index].cursor.map(build_cursor),
                        ..Credentials::new(test_account.build_identity(DeviceIndex(device_index)), 1)
                    },
                );
                device.restored_operation_id = restored_operation_id;
                self.devices.push(device);
                if self.ledger.stage == Stage::LoggedIn && self.starts_online(number) {
                    self.devices[index].online_from_us = Some(0);
                    self.drive_session(index, Instant::now())?;
                }
            }
        }
        if self.ledger.stage == Stage::LoggedIn {
            self.start_slow_readers();
        }
        Ok(())
    }

    fn starts_online(&self, device: DeviceNumber) -> bool {
        self.population.is_initially_online(device) && !self.ledger.excluded_devices.contains_key(&device)
    }

    fn build_device(&self, number: DeviceNumber, credentials: Credentials) -> Device {
        let shard_index = find_shard_index(&self.setup.shards, credentials.identity.account_id);
        let node_indexes = &self.setup.shards[shard_index].node_indexes;
        let mut session = Session::new(self.session_config.clone(), credentials, Instant::now(), rand::random());
        session.prefer_addresses(node_indexes.iter().map(|&index| self.setup.node_addresses[index].clone()).collect());
        Device::new(number, shard_index as u32, session, self.ready_queue.create_wakers(self.find_own_index(number)))
    }

    /// Signs up the worker's accounts and links their devices.
    pub async fn create_accounts(&mut self) -> anyhow::Result<()> {
        let token_text = self.client_config.sign_up_token.as_ref();
        let token: SignUpToken = token_text.context("the client configuration has no sign_up_token")?.parse()?;
        let accounts = self.setup.partition.select_numbers(0..self.population.account_count());
        for index in
            self.run_tasks("sign up", accounts, |worker, account| worker.start_sign_up(account, &token)).await?
        {
            for device in self.population.list_devices(self.population.find_account(self.devices[index].number)) {
                self.add_record(Record::DeviceExcluded { device, stage: Stage::New });
            }
        }
        self.add_record(Record::StageReached(Stage::SignedUp));
        Ok(())
    }

    /// Returns the index of the first device of `account`, and the task with which it registers all of them.
    fn start_sign_up(&mut self, account: AccountNumber, token: &SignUpToken) -> anyhow::Result<(usize, Task)> {
        let mut test_account = self.account_keys.build_account(account);
        let devices = self.population.list_devices(account);
        let mut credentials = Credentials::new(test_account.build_identity(FIRST_DEVICE_INDEX), 1);
        credentials.sign_up = Some(test_account.build_sign_up(token.clone()));
        let index = self.find_own_index(devices.start);
        self.devices[index] = self.build_device(devices.start, credentials);
        // As in the SDK, a connection for one call is no online period.
        self.devices[index].session.set_standby_enabled(false);
        let link_requests = devices.skip(1).map(|_| Ok(test_account.add_device(Some(FIRST_DEVICE_INDEX))?.1));
        Ok((index, Task::SignUp(link_requests.collect::<anyhow::Result<Vec<_>>>()?.into_iter())))
    }

    /// Sends the next request of the sign-up task of the device at `index`, or completes the task. After a login,
    /// `device_list_version` shows which devices are already linked, as after a restart of the worker.
    pub fn continue_sign_up(&mut self, index: usize, device_list_version: u32) {
        let device = &mut self.devices[index];
        let Some(Task::SignUp(link_requests)) = &mut device.task else { return };
        if device.session.request_count() > 0 {
            return;
        }
        let device_count = self.population.list_devices(self.population.find_account(device.number)).len();
        let linked_count = (device_list_version as usize + link_requests.len()).saturating_sub(device_count);
        if let Some(request) = link_requests.nth(linked_count) {
            device.session.send_request(request);
            return;
        }
        let session = &device.session;
        let mut addresses = session.replica_addresses().to_vec();
        addresses.sort_by_key(|address| Some(address.as_str()) != session.current_address());
        for sibling in &mut self.devices[index + 1..index + device_count] {
            sibling.session.prefer_addresses(addresses.clone());
        }
        self.complete_task(index);
    }

    /// Logs in the devices that start online.
    pub async fn connect_online_devices(&mut self) -> anyhow::Result<()> {
        let is_online = |&index: &usize| self.starts_online(self.devices[index].number);
        let online_indexes: Vec<_> = (0..self.devices.len()).filter(is_online).collect();
        let start_login = |worker: &mut Self, index: usize| {
            worker.devices[index].online_from_us = Some(0);
            Ok((index, Task::CatchUp(worker.devices[index].session.check_mailbox())))
        };
        for index in self.run_tasks("log in", online_indexes.into_iter(), start_login).await? {
            self.add_record(Record::DeviceExcluded { device: self.devices[index].number, stage: Stage::SignedUp });
            self.devices[index].online_from_us = None;
            self.drive_session(index, Instant::now())?;
        }
        self.open_standby_connections().await?;
        self.start_slow_readers();
        self.add_record(Record::StageReached(Stage::LoggedIn));
        Ok(())
    }

    /// The relay would spread them over minutes, in which the setup's logins would load the measured traffic.
    async fn open_standby_connections(&mut self) -> anyhow::Result<()> {
        let (window, mut indexes, mut active_indexes) = (self.compute_task_window(), 0..self.devices.len(), Vec::new());
        self.run_until(|worker| {
            active_indexes.retain(|&index: &usize| worker.devices[index].session.is_standby_pending());
            while active_indexes.len() < window
                && let Some(index) = indexes.find(|&index| worker.devices[index].session.is_standby_pending())
            {
                worker.last_progress_at = Instant::now();
                worker.devices[index].session.skip_standby_delay(worker.last_progress_at);
                active_indexes.push(index);
                worker.drive_session(index, worker.last_progress_at)?;
            }
            Ok(active_indexes.is_empty() || worker.last_progress_at.elapsed() > STANDBY_TIMEOUT)
        })
        .await?;
        Ok(())
    }

    fn compute_task_window(&self) -> usize {
        match self.environment.is_remote() {
            true => REMOTE_TASK_WINDOW as usize,
            false => (TOTAL_TASK_WINDOW / self.setup.partition.count).max(MIN_TASK_WINDOW) as usize,
        }
    }

    fn start_slow_readers(&mut self) {
        for device in &mut self.devices {
            let create_reader = |&read_bytes_per_s| SlowReader { read_bytes_per_s, next_read_at: Instant::now() };
            device.slow_reader = self.population.slow_readers.get(&device.number).map(create_reader);
        }
    }

    /// Makes every device receive everything that its mailbox holds. Returns whether a send completed meanwhile.
    pub async fn drain_mailboxes(&mut self) -> anyhow::Result<bool> {
        self.skip_past_events()?;
        let count_pending_sends = |worker: &Self| worker.devices.iter().flat_map(Device::list_pending_sends).count();
        let pending_send_count = count_pending_sends(self);
        let start_drain =
            |worker: &mut Self, index: usize| Ok((index, Task::CatchUp(worker.devices[index].session.check_mailbox())));
        let has_signed_up =
            |&index: &usize| self.ledger.excluded_devices.get(&self.devices[index].number) != Some(&Stage::New);
        let (indexes, mut undrained_indexes): (Vec<_>, Vec<_>) = (0..self.devices.len()).partition(has_signed_up);
        undrained_indexes.extend(self.run_tasks("drain its mailbox", indexes.into_iter(), start_drain).await?);
        self.add_record(Record::MailboxesDrained { undrained_indexes });
        Ok(count_pending_sends(self) < pending_send_count)
    }

    /// Ends the task of the device at `index`.
    pub fn complete_task(&mut self, index: usize) {
        self.devices[index].task = None;
        self.devices[index].session.set_standby_enabled(true);
        self.devices[index].last_activity_us = self.clock.read_us();
        self.last_progress_at = Instant::now();
    }

    /// Runs the task that `start_task` returns, with the index of its device, for each of `items`. Returns the
    /// indexes of the devices on which a remote worker has given up.
    async fn run_tasks<T>(
        &mut self,
        purpose: &str,
        mut items: impl Iterator<Item = T>,
        mut start_task: impl FnMut(&mut Self, T) -> anyhow::Result<(usize, Task)>,
    ) -> anyhow::Result<Vec<usize>> {
        let window = self.compute_task_window();
        let spec = &self.workload.unreachable;
        let timeout =
            if self.environment.is_remote() { Duration::from_secs_f64(spec.timeout_s) } else { Duration::MAX };
        let max_abandoned_count = (spec.max_fraction * self.devices.len() as f64) as usize;
        let (mut active_indexes, mut abandoned_indexes) = (Vec::new(), Vec::new());
        let poll_tasks = |worker: &mut Self| {
            active_indexes.retain(|&index: &usize| worker.devices[index].task.is_some());
            let now = Instant::now();
            while let Some(position) =
                active_indexes.iter().position(|&index| now - worker.devices[index].progressed_at > timeout)
            {
                if abandoned_indexes.len() == max_abandoned_count {
                    return Ok(true);
                }
                let index = *abandoned_indexes.push_mut(active_indexes.swap_remove(position));
                worker.complete_task(index);
                worker.drive_session(index, now)?;
            }
            while active_indexes.len() < window
                && let Some(item) = items.next()
            {
                let (index, task) = start_task(worker, item)?;
                (worker.devices[index].task, worker.devices[index].progressed_at) = (Some(task), now);
                active_indexes.push(index);
                worker.drive_session(index, Instant::now())?;
            }
            Ok(active_indexes.is_empty())
        };
        self.run_until(poll_tasks).await?;
        let Some(device) = active_indexes.first().map(|&index| &self.devices[index]) else {
            return Ok(abandoned_indexes);
        };
        anyhow::bail!(
            "device {} on shard {} timed out at {} trying to {purpose}; the last lost connection: {}",
            device.number,
            device.shard_index,
            device.session.current_address().unwrap_or("no address"),
            self.last_disconnect_cause.as_deref().unwrap_or("none"),
        )
    }
}

//! The work before and after the schedule, which devices do a limited number at a time: sign-up, login and drain.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use ruvo_protocol::wire::SignUpToken;
use ruvo_protocol::{AccountId, DeviceIndex};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::{Credentials, Session, SessionConfig, SessionOptions};

use super::device::{Device, SlowReader, Task};
use super::event_loop::Worker;
use crate::population::AccountNumber;

/// The concurrent tasks of all workers together.
const TOTAL_TASK_WINDOW: u32 = 256;
/// The concurrent tasks of each worker, at least.
const MIN_TASK_WINDOW: u32 = 8;

impl Worker<'_> {
    /// Creates the worker's accounts and devices, and returns the accounts' IDs.
    pub async fn create_accounts(&mut self) -> anyhow::Result<Vec<AccountId>> {
        let client_config = &self.setup.client_config;
        let session_config = Arc::new(SessionConfig::new(client_config, SessionOptions::default()));
        let token_text =
            client_config.sign_up_token.as_ref().context("the client configuration has no sign_up_token")?;
        let token: SignUpToken = token_text.parse()?;
        let mut account_ids = Vec::new();
        let start_sign_up = |worker: &mut Self, account| {
            let (account_id, task) = worker.add_account(account, &session_config, &token)?;
            account_ids.push(account_id);
            Ok((worker.list_own_indexes(account).start, task))
        };
        self.run_tasks("sign up", self.list_own_accounts(), start_sign_up).await?;
        Ok(account_ids)
    }

    /// Adds the devices of `account`, and returns the task with which the first one registers all of them.
    fn add_account(
        &mut self,
        account: AccountNumber,
        session_config: &Arc<SessionConfig>,
        token: &SignUpToken,
    ) -> anyhow::Result<(AccountId, Task)> {
        let mut test_account = TestAccount::new(u128::from(self.setup.key_seed) << 64 | u128::from(account));
        let hash = test_account.account_id().shard_hash();
        let shard_index = self.setup.shard_first_hashes.partition_point(|&first_hash| first_hash <= hash) as u32 - 1;
        self.first_device_indexes.push(self.devices.len() as u32);
        let mut link_requests = Vec::new();
        for number in self.population.list_devices(account) {
            let device_index = DeviceIndex(self.population.find_device_index(number));
            let mut credentials = Credentials::new(test_account.build_identity(device_index), 1);
            if device_index == FIRST_DEVICE_INDEX {
                credentials.sign_up = Some(test_account.build_sign_up(token.clone()));
            } else {
                link_requests.push(test_account.add_device(Some(FIRST_DEVICE_INDEX))?.1);
            }
            let mut session = Session::new(session_config.clone(), credentials, Instant::now(), rand::random());
            // The account with the next lower hash is usually on the same shard, which saves a redirect.
            if let Some((_, addresses)) = self.known_addresses.range(..hash).next_back() {
                session.prefer_addresses(addresses.clone());
            }
            let waker = self.ready_queue.create_waker(self.devices.len());
            self.devices.push(Device::new(number, shard_index, session, waker));
        }
        Ok((test_account.account_id(), Task::SignUp { hash, link_requests: link_requests.into_iter() }))
    }

    /// Sends the next request of the sign-up task of the device at `index`, or completes the task.
    pub fn continue_sign_up(&mut self, index: usize) {
        let device = &mut self.devices[index];
        let Some(Task::SignUp { hash, ref mut link_requests }) = device.task else { return };
        if device.session.request_count() > 0 {
            return;
        }
        if let Some(request) = link_requests.next() {
            device.session.send_request(request);
            return;
        }
        let session = &device.session;
        let mut addresses = session.replica_addresses().to_vec();
        addresses.sort_by_key(|address| Some(address.as_str()) != session.current_address());
        let account = self.population.find_account(device.number);
        for sibling_index in self.list_own_indexes(account).skip(1) {
            self.devices[sibling_index].session.prefer_addresses(addresses.clone());
        }
        self.known_addresses.insert(hash, addresses);
        self.complete_task(index);
    }

    /// Logs in the devices that start online.
    pub async fn connect_online_devices(&mut self, account_ids: Vec<AccountId>) -> anyhow::Result<()> {
        self.account_ids = account_ids;
        self.known_addresses.clear();
        let is_online = |&index: &usize| self.population.initial_presence[self.devices[index].number as usize];
        let online_indexes: Vec<_> = (0..self.devices.len()).filter(is_online).collect();
        let start_login = |worker: &mut Self, index: usize| {
            worker.devices[index].online_from = Some(0);
            Ok((index, Task::CatchUp(0)))
        };
        self.run_tasks("log in", online_indexes.into_iter(), start_login).await?;
        for &(device, read_bytes_per_s) in &self.population.slow_readers {
            if let Some(index) = self.find_own_index(device) {
                self.devices[index].slow_reader = Some(SlowReader { read_bytes_per_s, next_read_at: Instant::now() });
            }
        }
        Ok(())
    }

    /// Makes every device receive everything that its mailbox holds.
    pub async fn drain_mailboxes(&mut self) -> anyhow::Result<()> {
        let start_drain =
            |worker: &mut Self, index: usize| Ok((index, Task::CatchUp(worker.devices[index].session.check_mailbox())));
        self.run_tasks("drain its mailbox", 0..self.devices.len(), start_drain).await
    }

    /// Ends the task of the device at `index`.
    pub fn complete_task(&mut self, index: usize) {
        self.devices[index].task = None;
        self.active_task_count -= 1;
        self.last_progress_at = Instant::now();
    }

    /// Runs the task that `start_task` returns, with the index of its device, for each of `items`.
    async fn run_tasks<T>(
        &mut self,
        purpose: &str,
        mut items: impl Iterator<Item = T>,
        mut start_task: impl FnMut(&mut Self, T) -> anyhow::Result<(usize, Task)>,
    ) -> anyhow::Result<()> {
        let window = (TOTAL_TASK_WINDOW / self.setup.worker_count).max(MIN_TASK_WINDOW) as usize;
        let poll_tasks = |worker: &mut Self| {
            while worker.active_task_count < window
                && let Some(item) = items.next()
            {
                let (index, task) = start_task(worker, item)?;
                worker.devices[index].task = Some(task);
                worker.active_task_count += 1;
                worker.drive_session(index, Instant::now())?;
            }
            Ok(worker.active_task_count == 0)
        };
        if self.run_until(poll_tasks).await? {
            return Ok(());
        }
        let device = self.devices.iter().find(|device| device.task.is_some()).expect("a task is active");
        anyhow::bail!(
            "device {} on shard {} timed out at {} trying to {purpose}; the last lost connection: {}",
            device.number,
            device.shard_index,
            device.session.current_address().unwrap_or("no address"),
            self.last_disconnect_cause.as_deref().unwrap_or("none"),
        )
    }
}

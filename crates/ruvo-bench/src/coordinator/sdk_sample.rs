//! A few accounts that run the full SDK beside the simulated devices, and whose histories are compared at the end.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use ruvo_checker::{Report, ViolationKind};
use ruvo_client::{Change, Client, ConversationId, Direction, Error, OperationId};
use ruvo_protocol::ClientConfig;

use crate::report::SdkSampleReport;
use crate::workload::{OperationKind, Workload};

const ACCOUNT_COUNT: usize = 4;
/// One of them is offline at a time.
const DEVICES_PER_ACCOUNT: usize = 3;
/// The members of each conversation, of which the first creates it.
const CONVERSATION_MEMBERS: [&[usize]; 4] = [&[0, 1], &[1, 2], &[2, 3], &[0, 1, 2, 3]];
/// The rate is low because each operation makes every recipient sync its database, on the relay's disk.
const OPERATION_INTERVAL: Duration = Duration::from_millis(200);
/// After this many operations, one account's offline device returns and another leaves.
const OPERATIONS_PER_RECONNECT: usize = 5;
/// This many rounds, in which every device syncs once, complete any recovery.
const RECOVERY_ROUND_COUNT: usize = 5;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

type SampleResult = anyhow::Result<(Report, SdkSampleReport)>;

/// The thread that runs the sample. Dropping it stops the thread without a check.
pub struct SdkSample {
    /// A message requests the check, and a disconnect cancels the sample.
    check_sender: Option<SyncSender<()>>,
    thread: Option<JoinHandle<SampleResult>>,
}

impl SdkSample {
    /// Creates the accounts, with their stores in `directory`, and starts their traffic. Without `has_groups`, they have
    /// only direct conversations.
    pub fn start(
        directory: &Path,
        config: &ClientConfig,
        workload: &Workload,
        has_groups: bool,
    ) -> anyhow::Result<Self> {
        let traffic =
            SampleTraffic::create(directory, config, workload, has_groups).context("cannot set up the SDK sample")?;
        let (check_sender, check_receiver) = mpsc::sync_channel(1);
        let thread = std::thread::spawn(move || traffic.run_until_check(&check_receiver));
        Ok(Self { check_sender: Some(check_sender), thread: Some(thread) })
    }

    /// Stops the traffic, lets every device sync, and compares the histories.
    pub fn check_histories(mut self) -> SampleResult {
        // If the thread has already failed, its result says why.
        let _ = self.check_sender.take().map(|sender| sender.send(()));
        let thread = self.thread.take().expect("only this method and drop take the thread");
        thread.join().expect("the sample's thread does not panic").context("the SDK sample failed")
    }
}

impl Drop for SdkSample {
    fn drop(&mut self) {
        self.check_sender = None;
        self.thread.take().map(JoinHandle::join);
    }
}

struct SampleAccount {
    devices: Vec<Client>,
    offline_index: usize,
}

/// What the authors know about a message, and so what every member must show.
struct SentMessage {
    id: OperationId,
    conversation_index: usize,
    author_index: usize,
    sent_at: Instant,
    is_deleted: bool,
}

struct SampleTraffic {
    workload: Workload,
    random: Xoshiro256PlusPlus,
    accounts: Vec<SampleAccount>,
    conversation_ids: Vec<ConversationId>,
    messages: Vec<SentMessage>,
    operation_count: usize,
}

impl SampleTraffic {
    fn create(directory: &Path, config: &ClientConfig, workload: &Workload, has_groups: bool) -> Result<Self, Error> {
        let mut accounts = Vec::new();
        for account_index in 0..ACCOUNT_COUNT {
            let build_path =
                |device_index: usize| directory.join(format!("account-{account_index}-device-{device_index}"));
            let mut devices = vec![Client::create_account(build_path(0), config, None, CALL_TIMEOUT)?.0];
            for path in (1..DEVICES_PER_ACCOUNT).map(build_path) {
                devices[0].approve_link(&Client::request_link(&path, config, CALL_TIMEOUT)?, CALL_TIMEOUT)?;
                devices.push(Client::complete_link(&path, CALL_TIMEOUT)?);
            }
            accounts.push(SampleAccount { devices, offline_index: 0 });
        }
        let mut conversation_ids = Vec::new();
        for members in CONVERSATION_MEMBERS.into_iter().take_while(|members| has_groups || members.len() == 2) {
            let creator = &accounts[members[0]].devices[0];
            let others: Vec<_> = members[1..].iter().map(|&index| accounts[index].devices[0].account_id()).collect();
            let receipt = match others[..] {
                [peer] => creator.open_direct_conversation(peer)?,
                _ => creator.create_group(&others)?,
            };
            creator.wait_for_acknowledgement(&receipt, CALL_TIMEOUT)?;
            conversation_ids.push(receipt.conversation_id);
        }
        let random = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        let traffic = Self {
            workload: workload.clone(),
            random,
            accounts,
            conversation_ids,
            messages: Vec::new(),
            operation_count: 0,
        };
        traffic.sync_devices()?;
        traffic.accounts.iter().for_each(|account| account.devices[account.offline_index].disconnect());
        Ok(traffic)
    }

    fn run_until_check(mut self, check_receiver: &Receiver<()>) -> SampleResult {
        for step in 1.. {
            match check_receiver.recv_timeout(OPERATION_INTERVAL) {
                Ok(()) => break,
                Err(RecvTimeoutError::Disconnected) => anyhow::bail!("the run has ended"),
                Err(RecvTimeoutError::Timeout) => self.submit_operation()?,
            }
            if step % OPERATIONS_PER_RECONNECT == 0 {
                let account = &mut self.accounts[self.random.random_range(..ACCOUNT_COUNT)];
                account.devices[account.offline_index].connect()?;
                account.offline_index = (account.offline_index + 1) % DEVICES_PER_ACCOUNT;
                account.devices[account.offline_index].disconnect();
            }
        }
        // One more round first uploads what the offline devices hold.
        for _ in 0..=RECOVERY_ROUND_COUNT {
            self.sync_devices()?;
        }
        let compared_history_count = CONVERSATION_MEMBERS[..self.conversation_ids.len()]
            .iter()
            .map(|members| members.len() * DEVICES_PER_ACCOUNT)
            .sum();
        let summary = SdkSampleReport {
            account_count: ACCOUNT_COUNT,
            device_count: ACCOUNT_COUNT * DEVICES_PER_ACCOUNT,
            operation_count: self.operation_count,
            compared_history_count,
        };
        Ok((self.compare_histories()?, summary))
    }

    fn submit_operation(&mut self) -> Result<(), Error> {
        let conversation_index = self.random.random_range(..self.conversation_ids.len());
        let author_index = *CONVERSATION_MEMBERS[conversation_index].choose(&mut self.random).expect("it has members");
        let offline_index = self.accounts[author_index].offline_index;
        let online_index = (offline_index + self.random.random_range(1..DEVICES_PER_ACCOUNT)) % DEVICES_PER_ACCOUNT;
        let (device, conversation_id) =
            (&self.accounts[author_index].devices[online_index], self.conversation_ids[conversation_index]);
        let traffic = &self.workload.traffic;
        match traffic.mix.0.sample_value(&mut self.random) {
            // An app cannot ask for a receipt or an audit.
            OperationKind::Send | OperationKind::Receipt | OperationKind::Audit => {
                let result = device.send_text(conversation_id, &format!("message {}", self.operation_count));
                let sent_at = Instant::now();
                if let Some(id) = self.count_submission(result)? {
                    self.messages.push(SentMessage {
                        id,
                        conversation_index,
                        author_index,
                        sent_at,
                        is_deleted: false,
                    });
                }
            }
            OperationKind::ReadMarker => {
                self.count_submission(device.submit(conversation_id, Change::MarkRead))?;
            }
            kind @ (OperationKind::Edit | OperationKind::Delete) => {
                let age = Duration::from_secs_f64(traffic.reference_age_s.sample_value(&mut self.random));
                let has_offline_author = self.random.random_bool(traffic.offline_author_fraction);
                let candidates = self.messages.iter().enumerate();
                let Some((message_index, _)) = candidates
                    .filter(|(_, message)| message.author_index == author_index && !message.is_deleted)
                    .min_by_key(|(_, message)| message.sent_at.elapsed().abs_diff(age))
                else {
                    return Ok(());
                };
                self.revise_message(message_index, online_index, kind == OperationKind::Delete)?;
                if has_offline_author {
                    let is_delete = self.random.random();
                    self.revise_message(message_index, offline_index, is_delete)?;
                }
            }
        }
        Ok(())
    }

    /// Edits or deletes a message on the device of its author that has `device_index`.
    fn revise_message(&mut self, message_index: usize, device_index: usize, is_delete: bool) -> Result<(), Error> {
        let message = &self.messages[message_index];
        let device = &self.accounts[message.author_index].devices[device_index];
        let conversation_id = self.conversation_ids[message.conversation_index];
        let result = match is_delete {
            true => device.delete_message(conversation_id, message.id),
            false => device.edit_text(conversation_id, message.id, &format!("edit {}", self.operation_count)),
        };
        self.messages[message_index].is_deleted |= self.count_submission(result)?.is_some() && is_delete;
        Ok(())
    }

    /// Returns the operation's ID, or `None` if the device's history did not allow it, as before its target arrives.
    fn count_submission(&mut self, result: Result<ruvo_client::Receipt, Error>) -> Result<Option<OperationId>, Error> {
        match result {
            Err(Error::History(_)) => Ok(None),
            result => {
                self.operation_count += 1;
                Ok(Some(result?.operation_id))
            }
        }
    }

    fn sync_devices(&self) -> Result<(), Error> {
        self.accounts
            .iter()
            .flat_map(|account| &account.devices)
            .try_for_each(|device| device.sync(CALL_TIMEOUT).map(drop))
    }

    /// Compares the digests within each account, and each device's messages with the authors' record.
    fn compare_histories(&self) -> Result<Report, Error> {
        let mut report = Report::default();
        for (conversation_index, &conversation_id) in self.conversation_ids.iter().enumerate() {
            let members = CONVERSATION_MEMBERS[conversation_index];
            let sent_messages = self.messages.iter().filter(|message| message.conversation_index == conversation_index);
            let expected: BTreeSet<_> = sent_messages.map(|message| (message.id, message.is_deleted)).collect();
            for account in members.iter().map(|&index| &self.accounts[index]) {
                let mut digests = Vec::new();
                for device in &account.devices {
                    digests.push(device.get_conversation(conversation_id)?.digest.to_string());
                    let messages =
                        device.read_messages(conversation_id, Direction::Forward, None, expected.len() + 1)?;
                    let actual = messages.iter().map(|message| (message.id, message.content.is_none())).collect();
                    if let Some((id, _)) = expected.symmetric_difference(&actual).next() {
                        report.add_violation(ViolationKind::Diverged, || {
                            format!("SDK device {} lacks message {id} or its deletion", device.device_id())
                        });
                    }
                }
                report.check_digests(account.devices[0].account_id(), &digests);
            }
        }
        Ok(report)
    }
}

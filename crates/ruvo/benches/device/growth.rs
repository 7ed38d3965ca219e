//! Compares the CPU time of each SDK call on an account of one size, and on one that is ten times as large in one dimension.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use ruvo_client::{Change, Client, ConversationId, Direction, RecoveryKey, StateScope, StoreOptions};
use ruvo_cluster::LocalCluster;

use crate::measured::Measurement;
use crate::{TIMEOUT, calls};

const SAMPLE_COUNT: usize = 15;
/// The contacts that answer one at a time, while the gaps of all others are open.
const EARLY_ANSWER_COUNT: usize = 5;
const NEW_GROUP_COUNT: usize = 5;
/// The messages of the conversation that the calls use, which is the account's largest.
const MESSAGE_COUNT: usize = 60;
/// An envelope outlives the retention by at most 5 s.
const SHORT_RETENTION: Duration = Duration::from_secs(1);
const EXPIRY_TIME: Duration = Duration::from_secs(7);

#[derive(clap::Args)]
pub struct Growth {
    /// Measures only how the costs grow with these dimensions.
    #[arg(long, value_delimiter = ',')]
    pub grow: Vec<Dimension>,
    /// The larger size of each dimension. An expiry names at most 10,000 senders.
    #[arg(long, default_value_t = 5_000)]
    size: usize,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Dimension {
    /// Accounts that have each sent one direct message.
    Contacts,
    /// Groups with one other account and one message each.
    Groups,
    /// Groups with one message each, which are created offline and then uploaded.
    Outbox,
    /// Edits of one message, and writes of one key.
    Revisions,
}

/// The measured account. No other client is open during a measurement.
struct Account<'a> {
    cluster: &'a LocalCluster,
    directory: PathBuf,
    recovery_key: RecoveryKey,
    /// The direct conversation with the account in `peer`.
    conversation_id: ConversationId,
    times: Measurement,
}

pub fn measure_growth(cluster: &LocalCluster, growth: &Growth) -> Result<()> {
    for &dimension in &growth.grow {
        let sizes = [growth.size / 10, growth.size];
        let [small, large] = sizes.map(|size| Account::create(cluster, dimension, size)?.measure(dimension, size));
        let (small, large) = (small?.compute_medians(), large?.compute_medians());
        println!("{dimension:?}: median CPU time with {} and {}", sizes[0], sizes[1]);
        for (name, small) in small {
            let ratio = large[&name].div_duration_f64(small);
            println!("    {name:48} {small:>10.2?} {:>10.2?} {ratio:6.1}", large[&name]);
        }
    }
    Ok(())
}

impl<'a> Account<'a> {
    fn create(cluster: &'a LocalCluster, dimension: Dimension, size: usize) -> Result<Self> {
        let directory = cluster.directory().join(format!("{dimension:?}-{size}"));
        std::fs::create_dir(&directory)?;
        let create_account =
            |name| Client::create_account(directory.join(name), cluster.client_config(), None, TIMEOUT);
        let ((device, recovery_key), (peer, _)) = (create_account("device")?, create_account("peer")?);
        let conversation_id = peer.open_direct_conversation(device.account_id())?.conversation_id;
        (0..MESSAGE_COUNT).try_for_each(|_| peer.send_text(conversation_id, "Hello").map(drop))?;
        peer.flush(TIMEOUT)?;
        device.sync(TIMEOUT)?;
        Ok(Self { cluster, directory, recovery_key, conversation_id, times: Measurement::with_cpu_time() })
    }

    fn measure(mut self, dimension: Dimension, size: usize) -> Result<Measurement> {
        let account_id = self.open("device")?.account_id();
        let mut correspondents = vec!["peer".to_owned()];
        match dimension {
            Dimension::Contacts => {
                correspondents.extend((1..size).map(|index| format!("contact-{index}")));
                correspondents[1..].par_iter().try_for_each(|name| {
                    let config = self.cluster.client_config();
                    let (contact, _) = Client::create_account(self.directory.join(name), config, None, TIMEOUT)?;
                    contact.send_text(contact.open_direct_conversation(account_id)?.conversation_id, "Hello")?;
                    contact.flush(TIMEOUT)
                })?;
            }
            Dimension::Groups => {
                let peer = self.open("peer")?;
                for _ in 1..size {
                    peer.send_text(peer.create_group(&[account_id])?.conversation_id, "Hello")?;
                }
                peer.flush(TIMEOUT)?;
            }
            Dimension::Outbox => return self.measure_outbox(size).map(|()| self.times),
            Dimension::Revisions => return self.measure_revisions(size).map(|()| self.times),
        }
        (0..2).try_for_each(|_| self.open("device")?.sync(TIMEOUT).map(drop))?;
        self.measure_wake_ups()?;
        self.measure_expiry(&correspondents)?;
        self.measure_recovery(&correspondents, size)?;
        calls::time_sdk_calls(self.cluster, &StoreOptions::new(self.directory.join("recovered")), self.times)
    }

    fn measure_outbox(&mut self, size: usize) -> Result<()> {
        let (device, peer) = (self.open("device")?, self.open("peer")?);
        for _ in 0..size {
            self.times.time_call("create_group and send_text, offline", || {
                device.send_text(device.create_group(&[peer.account_id()])?.conversation_id, "Hello")
            })?;
        }
        self.times.time_call("upload of all groups", || device.wait_for_pending_operations(TIMEOUT))?;
        device.disconnect();
        self.times.time_call("download of all groups", || peer.sync(TIMEOUT))?;
        let count = peer
            .list_conversations()?
            .iter()
            .filter(|it| it.id.is_group() && it.unread_count == 1 && !it.has_gap)
            .count();
        ensure!(count == size, "{count} of {size} groups have arrived");
        self.times.time_call("delete_account", || device.delete_account(TIMEOUT))
    }

    fn measure_revisions(&mut self, size: usize) -> Result<()> {
        let (id, scope, peer) = (self.conversation_id, StateScope::Conversation, self.open("peer")?);
        let message_id = peer.send_text(id, "Hello")?.operation_id;
        let build_write =
            |index: usize| Change::SetState { scope, key: "status".into(), value: index.to_string().into() };
        for index in 0..size {
            peer.edit_text(id, message_id, &index.to_string())?;
            peer.wait_for_acknowledgement(&peer.submit(id, build_write(index))?, TIMEOUT)?;
        }
        let (device, times) = (self.open("device")?, &mut self.times);
        times.time_call("sync of all revisions", || device.sync(TIMEOUT))?;
        device.disconnect();
        for index in size..size + SAMPLE_COUNT {
            let text = index.to_string();
            times.time_call("edit_text and its acknowledgement", || {
                peer.wait_for_acknowledgement(&peer.edit_text(id, message_id, &text)?, TIMEOUT)
            })?;
            times.time_call("write and its acknowledgement", || {
                peer.wait_for_acknowledgement(&peer.submit(id, build_write(index))?, TIMEOUT)
            })?;
            times.time_call("connect and sync an edit and a write", || {
                device.sync(TIMEOUT).map(|_| device.disconnect())
            })?;
            let value = times.time_call("get_state", || device.get_state(id, scope, "status"))?;
            let message =
                times.time_call("read_messages", || device.read_messages(id, Direction::Backward, None, 1))?.remove(0);
            times.time_call("get_message", || device.get_message(id, message.identity()))?;
            times.time_call("list_recent_conversations", || device.list_recent_conversations(20))?;
            ensure!(
                value.is_some_and(|it| it == text) && message.text() == Some(&text),
                "revision {index} is not shown"
            );
        }
        Ok(())
    }

    /// Fetches one message, each time in a newly opened client, and then creates groups.
    fn measure_wake_ups(&mut self) -> Result<()> {
        for _ in 0..SAMPLE_COUNT {
            self.send_from_peer()?;
            let directory = self.directory.join("device");
            let report = self
                .times
                .time_call("open, and sync one message", || Client::open(&directory, TIMEOUT)?.sync(TIMEOUT))?;
            ensure!(report.applied_count == 1, "the sync has applied {} operations", report.applied_count);
        }
        let device = self.open("device")?;
        for _ in 0..NEW_GROUP_COUNT {
            self.times.time_call("create_group, and flush", || {
                device.create_group(&[]).and_then(|_| device.flush(TIMEOUT))
            })?;
        }
        Ok(())
    }

    /// Lets one message in each of the account's conversations expire.
    fn measure_expiry(&mut self, correspondents: &[String]) -> Result<()> {
        correspondents.par_iter().try_for_each(|name| {
            let client = self.open(name)?;
            client.list_conversations()?.iter().try_for_each(|it| client.send_text(it.id, "Expired").map(drop))?;
            client.flush(TIMEOUT)
        })?;
        let administrator = ruvo_cluster::Administrator::open(&self.cluster.admin_config_path(), TIMEOUT)?;
        administrator.set_retention(SHORT_RETENTION)?;
        std::thread::sleep(EXPIRY_TIME);
        administrator.set_retention(TIMEOUT * 100)?;
        self.close_gaps("return after expiry", "device", correspondents)
    }

    fn measure_recovery(&mut self, correspondents: &[String], size: usize) -> Result<()> {
        let (directory, lost_id) = (self.directory.join("recovered"), self.open("device")?.device_id());
        self.times.time_call("recovery: recover_account, revoke_device", || {
            Client::recover_account(&directory, self.cluster.client_config(), &self.recovery_key, TIMEOUT)?
                .revoke_device(lost_id, TIMEOUT)
        })?;
        self.close_gaps("recovery", "recovered", correspondents)?;
        let conversations = self.open("recovered")?.list_conversations()?;
        let count = conversations
            .iter()
            .filter(|it| it.last_message.as_ref().and_then(|it| it.text()) == Some("Expired"))
            .count();
        let gap_count = conversations.iter().filter(|conversation| conversation.has_gap).count();
        ensure!(
            count == size,
            "{count} of {} conversations are recovered, and {gap_count} have a gap",
            conversations.len()
        );
        Ok(())
    }

    /// Lets the device in `name` send its requests, the correspondents answer, and the device apply the answers.
    fn close_gaps(&mut self, label: &str, name: &str, correspondents: &[String]) -> Result<()> {
        let (device, id) = (self.open(name)?, self.conversation_id);
        self.times.time_call(&format!("{label}: requests"), || device.sync(TIMEOUT).map(|_| device.disconnect()))?;
        ensure!(!device.list_gaps()?.is_empty(), "{label}: the device has no gap");
        for _ in 0..SAMPLE_COUNT {
            self.times.time_call(&format!("{label}: get_conversation meanwhile"), || device.get_conversation(id))?;
        }
        let (early_names, names) = correspondents.split_at((correspondents.len() - 1).min(EARLY_ANSWER_COUNT));
        for name in early_names {
            self.open(name)?.sync(TIMEOUT)?;
            self.times.time_call(&format!("{label}: one early answer"), || {
                device.sync(TIMEOUT).map(|_| device.disconnect())
            })?;
        }
        names.par_iter().try_for_each(|name| self.open(name)?.sync(TIMEOUT).map(drop))?;
        self.times.time_call(&format!("{label}: answers"), || device.sync(TIMEOUT).map(|_| device.disconnect()))?;
        let gaps = device.list_gaps()?;
        ensure!(
            gaps.iter().all(|gap| gap.account_id == Some(device.account_id())),
            "{label}: {} gaps remain",
            gaps.len()
        );
        Ok(())
    }

    fn send_from_peer(&self) -> ruvo_client::Result<()> {
        let peer = self.open("peer")?;
        peer.send_text(self.conversation_id, "Hello")?;
        peer.flush(TIMEOUT)
    }

    fn open(&self, name: &str) -> ruvo_client::Result<Client> {
        Client::open(self.directory.join(name), TIMEOUT)
    }
}

//! Measures the calls of SDK devices in one large group, on a real cluster with default settings. `docs/device-performance.md`
//! has the method.

#[path = "../../src/allocator.rs"]
mod allocator;
mod offline_accounts;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use ruvo_client::{AccountId, Change, Client, ConversationId, Direction, Receipt};
use ruvo_cluster::{ClusterOptions, LocalCluster};

const TIMEOUT: Duration = Duration::from_secs(300);
const TEXT: &str = "A message of forty bytes, for the group.";
const CHANGE_COUNTS: [usize; 2] = [100, 1_000];

#[derive(Parser)]
struct Arguments {
    /// The group's size after its add.
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u16).range(5..=5_000))]
    account_count: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=16))]
    devices_per_account: u8,
    /// The runs, each with a new group and new SDK devices. They share the offline members.
    #[arg(long, default_value_t = 3)]
    repeat: usize,
    /// The `ruvo` executable of the nodes.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_ruvo"))]
    program: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Run<'a> {
    cluster: &'a LocalCluster,
    directory: PathBuf,
    devices_per_account: u8,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let cluster = LocalCluster::create_temporary(ClusterOptions::new(arguments.program))?;
    cluster.start()?;
    cluster.wait_until_ready(TIMEOUT)?;
    let devices_per_account = arguments.devices_per_account;
    let offline_count = usize::from(arguments.account_count) - 3;
    let offline_ids = offline_accounts::create_accounts(cluster.client_config(), offline_count, devices_per_account)?;
    for index in 0..arguments.repeat {
        println!("{:36} {:>9} {:>9} {:>9} {:>6} {:>11}", "", "time ms", "CPU ms", "requests", "sends", "uploaded B");
        let directory = cluster.directory().join(format!("run-{index}"));
        let run = Run { cluster: &cluster, directory, devices_per_account };
        run.measure_group(&offline_ids)?;
        run.measure_turnover(&offline_ids)?;
    }
    Ok(())
}

impl Run<'_> {
    fn measure_group(&self, offline_ids: &[AccountId]) -> Result<()> {
        let [admin, member, newcomer] = ["admin", "member", "newcomer"].map(|name| self.create_account(name));
        let (admin, member, newcomer_id) = (admin?, member?, newcomer?.account_id());
        let member_ids = [offline_ids, &[member.account_id()]].concat();
        self.measure("verify_accounts on another device", || {
            Ok(self.open_device("newcomer-0")?.verify_accounts(&member_ids, TIMEOUT)?)
        })?;
        let newcomer = self.open_device("newcomer-0")?;
        let id = self.measure_upload("creation", &admin, || admin.create_group(&member_ids))?;
        let send = |label, client: &Client| self.measure_upload(label, client, || client.send_text(id, TEXT));
        send("creator's first send", &admin)?;
        send("creator's later send", &admin)?;
        self.measure("member's first sync", || Ok(member.sync(TIMEOUT)?))?;
        send("member's first send", &member)?;
        send("member's later send", &member)?;
        drop(member);
        let member = self.open_device("member-0")?;
        send("the same, after reopening", &member)?;

        member.disconnect();
        let added_ids = vec![newcomer_id];
        self.measure_upload("add", &admin, || admin.submit(id, Change::AddMembers(added_ids)))?;
        send("creator's send after the add", &admin)?;
        send("member's send after the add", &member)?;
        self.measure("added member's first sync", || Ok(newcomer.sync(TIMEOUT)?))?;
        check_message_count(&newcomer, id, 2)?;
        member.disconnect();
        let removed_ids = offline_ids[..1].to_vec();
        self.measure_upload("removal", &admin, || admin.submit(id, Change::RemoveMembers(removed_ids)))?;
        send("member's send after the removal", &member)?;

        drop(member);
        copy_directory(&self.directory.join("member-0"), &self.directory.join("backup"))?;
        let member = self.open_device("member-0")?;
        member.wait_for_acknowledgement(&member.send_text(id, TEXT)?, TIMEOUT)?;
        [member, admin, newcomer].into_iter().for_each(drop);
        let restored = self.open_device("backup")?;
        self.measure("restored member's sync", || Ok(restored.sync(TIMEOUT)?))?;
        restored.disconnect();
        self.measure("its next sync", || Ok(restored.sync(TIMEOUT)?))?;
        restored.disconnect();
        self.open_device("admin-0")?.sync(TIMEOUT)?;
        self.measure("its sync after the admin's answer", || Ok(restored.sync(TIMEOUT)?))?;
        check_message_count(&restored, id, 9)?;
        ensure!(!restored.get_conversation(id)?.has_gap, "the restored member still has a gap in the group");
        Ok(())
    }

    /// Replaces members of a group of three one by one, and measures the changes after each of [`CHANGE_COUNTS`].
    fn measure_turnover(&self, offline_ids: &[AccountId]) -> Result<()> {
        let admin = self.create_account("turnover")?;
        let (id, mut admin) = (admin.create_group(&offline_ids[..1])?.conversation_id, Some(admin));
        let mut changes = offline_ids[1..]
            .iter()
            .cycle()
            .flat_map(|&account_id| [Change::AddMembers(vec![account_id]), Change::RemoveMembers(vec![account_id])]);
        let mut change_members = |count, reopens_device: bool| {
            changes.by_ref().take(count).try_for_each(|change| {
                let client =
                    admin.take().filter(|_| !reopens_device).map_or_else(|| self.open_device("turnover-0"), Ok)?;
                let client = admin.insert(client);
                anyhow::Ok(client.wait_for_acknowledgement(&client.submit(id, change)?, TIMEOUT)?)
            })
        };
        let mut done_count = 0;
        for count in CHANGE_COUNTS {
            change_members(count - done_count, false)?;
            self.measure(&format!("20 changes after {count}"), || change_members(20, false))?;
            self.measure("the same, each after reopening", || change_members(20, true))?;
            done_count = count + 40;
        }
        Ok(())
    }

    /// Returns the first device of a new account, whose devices have all exchanged their histories.
    fn create_account(&self, name: &str) -> Result<Client> {
        let (config, locate_store) =
            (self.cluster.client_config(), |index| self.directory.join(format!("{name}-{index}")));
        std::fs::create_dir_all(&self.directory)?;
        let mut clients = vec![Client::create_account(locate_store(0), config, None, TIMEOUT)?.0];
        for directory in (1..self.devices_per_account).map(locate_store) {
            clients[0].approve_link(&Client::request_link(&directory, config, TIMEOUT)?, TIMEOUT)?;
            clients.push(Client::complete_link(directory, TIMEOUT)?);
        }
        for client in clients.iter().cycle().take(4 * clients.len()) {
            client.sync(TIMEOUT)?;
            client.disconnect();
        }
        Ok(clients.swap_remove(0))
    }

    fn open_device(&self, name: &str) -> Result<Client> {
        Ok(Client::open(self.directory.join(name), TIMEOUT)?)
    }

    /// Measures an operation from its creation to its acknowledgement.
    fn measure_upload(
        &self,
        label: &str,
        client: &Client,
        create_operation: impl FnOnce() -> ruvo_client::Result<Receipt>,
    ) -> Result<ConversationId> {
        self.measure(label, || {
            let receipt = create_operation()?;
            client.wait_for_acknowledgement(&receipt, TIMEOUT)?;
            Ok(receipt.conversation_id)
        })
    }

    /// Prints the cost of `call`. The traffic includes what the devices send until they are idle.
    fn measure<T>(&self, label: &str, call: impl FnOnce() -> Result<T>) -> Result<T> {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let old_traffic = self.wait_for_idle_traffic()?;
        let (start, old_cpu_time) = (Instant::now(), read_cpu_time()?);
        let result = call().with_context(|| label.to_owned())?;
        let [time_ms, cpu_ms] = [start.elapsed(), read_cpu_time()? - old_cpu_time].map(|it| it.as_secs_f64() * 1e3);
        let traffic = self.wait_for_idle_traffic()?;
        let [request_count, send_count, byte_count] = std::array::from_fn(|index| traffic[index] - old_traffic[index]);
        println!("{label:36} {time_ms:9.1} {cpu_ms:9.1} {request_count:9} {send_count:6} {byte_count:11}");
        Ok(result)
    }

    /// Returns the cluster's totals of requests, sends and received bytes, once they have stopped changing.
    fn wait_for_idle_traffic(&self) -> Result<[u64; 3]> {
        let mut old_totals = None;
        loop {
            let mut totals = [0; 3];
            for (_, status) in self.cluster.administrator().list_statuses() {
                let counters = status?.node.counters;
                let values = [counters.request_count, counters.accepted_send_count, counters.received_device_bytes];
                totals.iter_mut().zip(values).for_each(|(total, value)| *total += value);
            }
            if old_totals.replace(totals) == Some(totals) {
                return Ok(totals);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

fn check_message_count(client: &Client, id: ConversationId, expected_count: usize) -> Result<()> {
    let messages = client.read_messages(id, Direction::Forward, None, 100)?;
    let count = messages.iter().filter(|message| message.text() == Some(TEXT)).count();
    ensure!(count == expected_count, "the device has {count} messages, expected {expected_count}");
    Ok(())
}

fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    std::fs::create_dir(target)?;
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        std::fs::copy(entry.path(), target.join(entry.file_name()))?;
    }
    Ok(())
}

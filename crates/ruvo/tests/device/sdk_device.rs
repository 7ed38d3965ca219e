//! SDK devices that are offline between calls, and checks of their convergence.

use std::cell::Cell;
use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_client::{
    Change, Client, Content, ConversationId, Direction, OperationId, Receipt, RecoveryKey, StateScope, SyncReport,
};
use ruvo_cluster::{Administrator, LocalCluster};

use crate::fixture::{TIMEOUT, TestCluster, create_options, wait_for_value, wait_until};

/// Long enough for the rounds of a sync on a loaded machine.
const SHORT_RETENTION: Duration = Duration::from_secs(6);
/// The rounds within which any link or recovery completes.
const SYNC_ROUND_COUNT: usize = 5;

thread_local! {
    static HAS_UNLOGGED_GROUPS: Cell<bool> = const { Cell::new(false) };
}

/// While it exists, the devices of this test create groups without a log, and do not import them. Their
/// operations have the format of version 0.2.0, and go to the members at their creation.
pub struct UnloggedGroups(());

impl UnloggedGroups {
    pub fn enable() -> Self {
        HAS_UNLOGGED_GROUPS.set(true);
        Self(())
    }
}

impl Drop for UnloggedGroups {
    fn drop(&mut self) {
        HAS_UNLOGGED_GROUPS.set(false);
    }
}

pub struct SdkDevice {
    client: Client,
    pub directory: PathBuf,
}

impl SdkDevice {
    fn new(client: Client, directory: PathBuf) -> Self {
        client.set_unlogged_groups(HAS_UNLOGGED_GROUPS.get()).unwrap();
        Self { client, directory }
    }

    pub fn create_account(cluster: &TestCluster) -> Self {
        Self::create_recoverable_account(cluster).0
    }

    pub fn create_recoverable_account(cluster: &TestCluster) -> (Self, RecoveryKey) {
        let directory = create_directory_path(cluster);
        let (client, key) = Client::create_account(&directory, cluster.client_config(), None, TIMEOUT).unwrap();
        (Self::new(client, directory), key)
    }

    pub fn recover_account(cluster: &TestCluster, key: &RecoveryKey) -> Self {
        let directory = create_directory_path(cluster);
        Self::new(Client::recover_account(&directory, cluster.client_config(), key, TIMEOUT).unwrap(), directory)
    }

    pub fn open(directory: PathBuf) -> Self {
        Self::new(Client::open(&directory, TIMEOUT).unwrap(), directory)
    }

    /// Adds a device that has not synced yet.
    pub fn link_device(&self, cluster: &TestCluster) -> Self {
        let directory = create_directory_path(cluster);
        self.approve_link(&Client::request_link(&directory, cluster.client_config(), TIMEOUT).unwrap(), TIMEOUT)
            .unwrap();
        self.disconnect();
        Self::new(Client::complete_link(&directory, TIMEOUT).unwrap(), directory)
    }

    /// Closes the store and returns its directory.
    pub fn close(self) -> PathBuf {
        self.directory
    }

    pub fn restart(self) -> Self {
        Self::open(self.close())
    }

    /// Returns a copy of the device, as a backup would make it.
    pub fn copy(&self, cluster: &TestCluster) -> Self {
        self.disconnect();
        let directory = create_directory_path(cluster);
        fs::create_dir(&directory).unwrap();
        for path in list_files(&self.directory) {
            fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
        }
        Self::open(directory)
    }

    /// Applies the mailbox, and then returns a restored backup that lacks what it held.
    pub fn lose_mailbox(self, cluster: &TestCluster, conversation_id: ConversationId) -> Self {
        let restored = self.copy(cluster);
        let change = Change::SetState { scope: StateScope::Account, key: "muted".into(), value: "1".into() };
        self.publish(conversation_id, change);
        self.sync_once();
        wait_for_trim(cluster, &self);
        restored
    }

    /// Damages the store with `sql`, in a way that the checksums of its pages do not reveal.
    pub fn corrupt_store(self, sql: &str) -> Self {
        let directory = self.close();
        edit_database(&directory, sql);
        Self::open(directory)
    }

    pub fn sync_once(&self) -> SyncReport {
        let report = self.sync(TIMEOUT).unwrap();
        self.disconnect();
        report
    }

    /// Uploads, and downloads only for a group operation, like a command that creates an operation.
    pub fn upload(&self, receipt: ruvo_client::Result<Receipt>) -> Receipt {
        let receipt = receipt.unwrap();
        self.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap();
        self.flush(TIMEOUT).unwrap();
        self.disconnect();
        receipt
    }

    pub fn open_conversation(&self, peer: &Self) -> ConversationId {
        self.upload(self.open_direct_conversation(peer.account_id())).conversation_id
    }

    pub fn send(&self, conversation_id: ConversationId, text: &str) -> OperationId {
        self.upload(self.send_text(conversation_id, text)).operation_id
    }

    pub fn publish(&self, conversation_id: ConversationId, change: Change) {
        self.upload(self.submit(conversation_id, change));
    }

    /// Makes `changes` in one transaction, uploads them, and returns their operation IDs.
    pub fn publish_all(
        &self,
        conversation_id: ConversationId,
        changes: impl IntoIterator<Item = Change>,
    ) -> Vec<OperationId> {
        let receipts = self.submit_batch(conversation_id, changes).unwrap();
        self.upload(Ok(receipts[0].clone().merge(receipts.last().unwrap())));
        receipts.iter().map(|receipt| receipt.operation_id).collect()
    }

    pub fn send_all(&self, conversation_id: ConversationId, texts: &[String]) -> Vec<OperationId> {
        self.publish_all(conversation_id, texts.iter().map(|text| Change::Send(Content::from_text(text))))
    }

    /// Returns the displayed texts, with [`DELETED`] for a deleted message.
    pub fn read_texts(&self, conversation_id: ConversationId) -> Vec<String> {
        let messages = self.read_messages(conversation_id, Direction::Forward, None, 1_000_000).unwrap();
        messages.iter().map(|message| message.text().unwrap_or(DELETED).to_owned()).collect()
    }

    pub fn has_private_gap(&self, conversation_id: ConversationId) -> bool {
        self.get_conversation(conversation_id).unwrap().has_private_gap
    }

    pub fn has_gap(&self, conversation_id: ConversationId) -> bool {
        self.get_conversation(conversation_id).unwrap().has_gap
    }
}

pub const DELETED: &str = "(deleted)";

impl Deref for SdkDevice {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

/// Runs `sql` in a closed store, through the VFS that the SDK has registered, which updates the checksums of the pages.
pub fn edit_database(directory: &Path, sql: &str) {
    let (path, flags) = (directory.join("device.sqlite"), rusqlite::OpenFlags::default());
    rusqlite::Connection::open_with_flags_and_vfs(path, flags, "ruvo-checksums").unwrap().execute_batch(sql).unwrap();
}

pub fn start_cluster_with_short_retention() -> TestCluster {
    TestCluster::start_with(|options| options.spec.retention = SHORT_RETENTION)
}

/// Returns a cluster with the feature version of release 0.2.0, and the owner of its directory.
pub fn start_unfinalized_cluster() -> (TestCluster, LocalCluster) {
    crate::fixture::start_with_feature_version(ruvo_protocol::MIN_FEATURE_VERSION, create_options)
}

/// Waits for as long as an envelope can outlive its sending, which the relay bounds at 5 s beyond the retention period.
pub fn wait_for_expiry() {
    std::thread::sleep(SHORT_RETENTION + Duration::from_secs(5));
}

/// Waits until the relay has trimmed every envelope of the account of `device`.
pub fn wait_for_trim(cluster: &TestCluster, device: &SdkDevice) {
    let administrator = Administrator::open(&cluster.admin_config_path(), TIMEOUT).unwrap();
    wait_until("empty mailboxes", || {
        let status = administrator.inspect_account(device.account_id());
        status.is_ok_and(|status| {
            status.mailboxes.iter().all(|mailbox| mailbox.trimmed_sequence == mailbox.last_sequence)
        })
    });
}

/// Returns the number of envelopes that the mailboxes of the account of `device` have ever received.
pub fn count_envelopes(cluster: &TestCluster, device: &Client) -> u64 {
    let administrator = Administrator::open(&cluster.admin_config_path(), TIMEOUT).unwrap();
    let status = wait_for_value("the account's status", || administrator.inspect_account(device.account_id()).ok());
    status.mailboxes.iter().map(|mailbox| mailbox.last_sequence).sum()
}

/// Lets each device sync once per round, one at a time, so that no two are online together. The order alternates, which
/// makes some messages wait for a whole round.
pub fn run_sync_rounds(devices: &[&SdkDevice]) {
    let mut devices = devices.to_vec();
    for _ in 0..SYNC_ROUND_COUNT {
        for device in &devices {
            device.sync_once();
        }
        devices.reverse();
    }
}

/// Asserts that all `devices` show `expected_texts` without a gap, and that those of one account have one digest.
#[track_caller]
pub fn assert_converged(devices: &[&SdkDevice], conversation_id: ConversationId, expected_texts: &[impl AsRef<str>]) {
    let expected_texts: Vec<&str> = expected_texts.iter().map(AsRef::as_ref).collect();
    for (index, device) in devices.iter().enumerate() {
        assert_eq!(device.read_texts(conversation_id), expected_texts, "device {index}");
        assert!(!device.has_gap(conversation_id), "device {index} has a gap");
        let first_of_account = devices.iter().find(|other| other.account_id() == device.account_id()).unwrap();
        let [expected, actual] =
            [first_of_account, device].map(|device| device.get_conversation(conversation_id).unwrap());
        assert_eq!(actual, expected, "device {index}");
    }
}

pub fn generate_texts(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{prefix} {index}")).collect()
}

pub fn create_directory_path(cluster: &TestCluster) -> PathBuf {
    cluster.directory().join(format!("devices/{:016x}", rand::random::<u64>()))
}

/// Returns the files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// The files of a closed store, as a snapshot of the whole file system keeps them.
pub struct DirectorySnapshot(Vec<(PathBuf, Vec<u8>)>);

impl DirectorySnapshot {
    pub fn capture(directory: &Path) -> Self {
        Self(list_files(directory).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    /// Overwrites the changed files, which keep their identity.
    pub fn restore_in_place(&self) {
        for (path, bytes) in self.0.iter().filter(|(path, bytes)| fs::read(path).ok().as_ref() != Some(bytes)) {
            fs::write(path, bytes).unwrap();
        }
    }
}

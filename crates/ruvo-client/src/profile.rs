//! The stored state that is not in a table of its own.

use std::collections::BTreeSet;

use ruvo_protocol::wire::{Cursor, HistoryPosition};
use ruvo_protocol::{AccountId, ClientConfig, ClusterId, DeviceAddress};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::crypto::inbound_megolm::PendingAdvances;
use crate::recovery::RecoverySecret;
use crate::store::Store;

/// The bits of a send ID that hold the operation count. The upper 32 are random, and reveal clones. Those between are zero,
/// which tells a device of version 0.2.0 that no change of members is among the operations.
pub const SEND_ID_COUNT_MASK: u64 = (1 << 24) - 1;

/// More than many readings within one millisecond can add.
const MAX_SYNC_CLOCK_LEAD_MS: u64 = 600_000;

/// The device's relay and account.
#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    pub config: ClientConfig,
    pub enrollment: Enrollment,
}

/// How far the device has come in joining an account. An interrupted step resumes with the same keys.
#[derive(Clone, Serialize, Deserialize)]
pub enum Enrollment {
    SigningUp { recovery_secret: RecoverySecret },
    Linking { link_secret: [u8; 32], expires_at_ms: u64 },
    Recovering,
    Complete(Membership),
}

/// The device's position in its account.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Membership {
    pub address: DeviceAddress,
    pub recovery_record_key: [u8; 32],
}

impl Profile {
    pub fn load(store: &Store) -> Result<Option<Self>> {
        store.load_state("profile")
    }

    pub fn save(&self, store: &Store) -> Result<()> {
        store.save_state("profile", self)
    }
}

/// The counters and flags that change as the device runs. Each transaction that changes them saves them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub incarnation: Incarnation,
    /// The incarnation of the copy that replaced this one, if the relay reported it.
    pub superseding_incarnation: Option<u64>,
    /// When the relay reported that. The device resumes without a session, perhaps in another process.
    #[serde(default)]
    pub superseded_at: Option<ClockReading>,
    /// The last envelope whose operations are stored.
    pub cursor: Option<StoredCursor>,
    /// The last envelope whose Olm messages are processed. It runs ahead of `cursor` while bodies are decrypted.
    pub olm_sequence: u64,
    /// The last incarnations that this store has left or replaced, newest first.
    #[serde(default)]
    pub former_incarnations: Vec<u64>,
    pub pending_advances: PendingAdvances,
    /// The replicas of the home shard, which save a redirect at the next login.
    pub replica_addresses: Vec<String>,
    /// The last reading of the sync clock: the relay's time in milliseconds, made strictly increasing.
    pub sync_clock: u64,
    /// How far the relay's time has jumped back in total. The sync clock keeps running that far ahead.
    #[serde(default)]
    pub sync_clock_offset_ms: u64,
    /// Whether the relay had group logs at the last login.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_group_logs: bool,
    /// The logged groups in which this device may have to repeat conversation state.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub state_repeat_group_ids: BTreeSet<[u8; 16]>,
    /// The logged groups in which it may have to repeat changes that the relay has lost.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_change_group_ids: BTreeSet<[u8; 16]>,
    /// Those in which it cannot repeat a removal, each after the relay's time at which that expires.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_removal_deadlines: BTreeSet<(u64, [u8; 16])>,
    /// Whether all groups that it had at its first login with group logs were added to `import_group_ids`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_listed_imports: bool,
    /// The groups from before logs whose import, or whose choice of a log, may still depend on its gaps.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub import_group_ids: BTreeSet<[u8; 16]>,
    /// The relay's time at the last change.
    #[serde(default)]
    pub relay_time_ms: u64,
    /// The sync clock at the last comparison of digests with the account's other devices.
    pub audited_at: Option<u64>,
    /// The indexes of the own devices whose hash of the history has differed, until they are sent this device's.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub digest_reply_indexes: BTreeSet<u32>,
    /// Whether an own device may not know what this one has pruned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub must_report_pruning: bool,
    /// While the table `retained_contents` may have rows: the version of the own device list at the first of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_list_version: Option<u32>,
    /// The own device that sent the last delivery receipt, and so sends the next one first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt_sender_index: Option<u32>,
    /// The sync clock when a deletion of the account first waited for answers about the present gaps, or 0.
    #[serde(default)]
    pub group_search_started_at: u64,
    pub own_gap: OwnGap,
    /// Set while so many gaps are open that their review is postponed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap_review: Option<GapReview>,
    /// The sync clock when the relay last lost envelopes of unknown senders, or 0.
    #[serde(default)]
    pub unknown_senders_at: u64,
    /// The sync clock when the own gap of a link, a restore or a loss on the relay last closed, or 0.
    #[serde(default)]
    pub recovered_at: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incomplete_recovery: Option<IncompleteRecovery>,
    /// The relay's time when a session that had caught up last saved this. A backup of it is no older.
    #[serde(default)]
    pub caught_up_at_ms: u64,
    /// The relay's count of ended blocks, through which they have a gap.
    #[serde(default)]
    pub unblock_count: u64,
    /// The accounts of the last of those blocks, newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_unblocked_ids: Vec<AccountId>,
    /// Whether the relay has lost data, and with it perhaps blocks that this device knows.
    #[serde(default)]
    pub must_restore_blocks: bool,
    /// Whether the relay logs every unblock since the last fetched list, so that a block that ends otherwise was lost.
    #[serde(default)]
    pub are_unblocks_logged: bool,
    /// That of the store at the last login.
    pub file_identity: Option<u64>,
    /// The file identity of a copied store, and the handle of the first operation that this copy created. It is cleared
    /// once a login has applied the mailbox, because later backups contain those operations.
    #[serde(default)]
    pub first_handle_of_copy: Option<(u64, i64)>,
    /// Whether `first_handle_of_copy` has replaced that of an earlier copy.
    #[serde(default)]
    pub is_copy_of_copy: bool,
    /// The file identity with which a restore has started an incarnation, until a login has applied the mailbox.
    #[serde(default)]
    pub restored_file_identity: Option<u64>,
    /// Whether a lost or restored device may have written read markers or account state that no device has.
    pub has_lost_private_operations: bool,
    /// Whether the recovery record must be read, and extended with new correspondents.
    pub is_recovery_record_stale: bool,
    pub sends_delivery_receipts: bool,
    /// The relay's time minus the device's, at the last connection.
    #[serde(default)]
    pub relay_clock_offset_ms: i64,
    /// The relay's time minus the system's uptime, at the last connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot_time_ms: Option<u64>,
    /// Whether the device has revoked itself, so that the relay will accept none of its operations.
    #[serde(default)]
    pub has_revoked_itself: bool,
    /// Whether the device has deleted its account. A login clears it, since a restore of the relay can revert a deletion.
    #[serde(default)]
    pub has_deleted_account: bool,
    /// The version and the hash of the last retiring entry of the own device list for which every conversation had a key cutoff.
    #[serde(default)]
    pub complete_cutoff_entry: Option<(u32, [u8; 32])>,
}

/// An own gap that closed without a lost store's operations, after the relay had lost the list of correspondents. Some of
/// them may not have been asked.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct IncompleteRecovery {
    /// The `unknown_senders_at` at that time.
    pub lost_at: u64,
    pub closed_at: u64,
    /// Whether the lost store may be another copy of this device.
    pub is_restored: bool,
}

/// The last review of all gaps.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct GapReview {
    /// The relay's time of the next one.
    pub due_at_ms: u64,
    /// The gaps that it has left open.
    pub gap_count: u64,
    /// The version of the retiring entry of the own device list for which key cutoffs were signed after it.
    pub cutoff_version: Option<u32>,
    /// Whether a new session must repeat it.
    pub is_unfinished: bool,
}

/// One unbroken history of the store, as the relay knows it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnation {
    pub id: u64,
    /// The incarnation that this one replaces, until the first login.
    pub replaced_id: u64,
    /// The shard's epoch, also before the first login: another copy may use the incarnation in an epoch that is lost.
    pub epoch: Option<u64>,
    /// That of the last login.
    pub position: Option<StoredPosition>,
    /// The outcome of every send through this sequence is stored.
    pub confirmed_sequence: u64,
    pub confirmed_send_id: u64,
    /// The operations outside the private lane that this incarnation has encrypted.
    pub shared_operation_count: u64,
}

impl Incarnation {
    pub fn generate(replaced_id: u64) -> Self {
        Self { id: rand::random_range(1..=u64::MAX), replaced_id, ..Self::default() }
    }

    /// Returns the ID of the next send, which is never 0.
    pub fn generate_send_id(&self) -> u64 {
        let random_bits = rand::random_range(1 << 32..=u64::MAX) & (u64::MAX << 32);
        random_bits | (self.shared_operation_count & SEND_ID_COUNT_MASK)
    }
}

/// The relay's and the device's clocks at one instant, in Unix milliseconds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ClockReading {
    pub relay_time_ms: u64,
    pub wall_time_ms: u64,
}

/// The properties of the gap in the device's own account. All have their defaults while there is none.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct OwnGap {
    /// Operations of any author may be missing, even in unknown conversations.
    pub is_unbounded: bool,
    /// Operations that this device wrote may be missing.
    pub is_restored: bool,
    /// What the other copy wrote, if that is known. Once the device has all of it, `is_restored` ends.
    pub replaced_copy: Option<ReplacedCopy>,
    /// Other accounts are asked too, instead of only the account's own devices.
    pub asks_correspondents: bool,
    /// The correspondents that the relay knows have been added.
    #[serde(default)]
    pub has_read_record: bool,
    /// Only the private lane may still lack operations.
    #[serde(default)]
    pub has_shared_operations: bool,
}

/// What the relay's last accepted send revealed about another copy of the device.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ReplacedCopy {
    pub incarnation: u64,
    pub last_send_id: u64,
    /// The relay's time at which that was its last send.
    pub detected_at_ms: u64,
}

/// The serializable form of a [`Cursor`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StoredCursor {
    pub epoch: u64,
    pub sequence: u64,
    pub position: Option<StoredPosition>,
}

/// The serializable form of a [`HistoryPosition`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StoredPosition {
    branch_id: u64,
    index: u64,
}

impl From<HistoryPosition> for StoredPosition {
    fn from(HistoryPosition { branch_id, index }: HistoryPosition) -> Self {
        Self { branch_id, index }
    }
}

impl From<StoredPosition> for HistoryPosition {
    fn from(StoredPosition { branch_id, index }: StoredPosition) -> Self {
        Self { branch_id, index }
    }
}

impl StoredCursor {
    pub fn to_wire(self, cluster_id: ClusterId) -> Cursor {
        Cursor {
            cluster_id: cluster_id.to_bytes(),
            epoch: self.epoch,
            sequence: self.sequence,
            position: self.position.map(Into::into),
        }
    }
}

impl From<&Cursor> for StoredCursor {
    fn from(cursor: &Cursor) -> Self {
        Self { epoch: cursor.epoch, sequence: cursor.sequence, position: cursor.position.map(Into::into) }
    }
}

impl Progress {
    pub fn estimate_relay_time_ms(&self, wall_time_ms: u64) -> u64 {
        wall_time_ms.saturating_add_signed(self.relay_clock_offset_ms)
    }

    pub fn find_last_relay_time_ms(&self) -> u64 {
        match self.relay_time_ms {
            // A store from before that field has only the times of its sync clock and its audit.
            0 => self.sync_clock.max(self.audited_at.unwrap_or(0)),
            time_ms => time_ms,
        }
    }

    pub fn load(store: &Store) -> Result<Self> {
        store.load_required_state("progress")
    }

    pub fn save(&self, store: &Store) -> Result<()> {
        store.save_state("progress", self)
    }

    pub fn stored_sequence(&self) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.sequence)
    }

    /// Returns a reading of the sync clock that is greater than all earlier ones.
    pub fn advance_sync_clock(&mut self, relay_time_ms: u64) -> u64 {
        self.sync_clock = self.read_sync_time(relay_time_ms).max(self.sync_clock + 1);
        self.sync_clock
    }

    /// Converts a time of the relay to one of the sync clock.
    pub fn read_sync_time(&self, relay_time_ms: u64) -> u64 {
        relay_time_ms + self.sync_clock_offset_ms
    }

    /// Whether the relay's `time_ms` precedes the loss at `lost_at`, which is a reading of the sync clock, or 0 without a loss.
    pub fn is_dated_before(&self, time_ms: Option<u64>, lost_at: u64) -> bool {
        lost_at > 0 && time_ms.is_some_and(|time_ms| self.read_sync_time(time_ms) <= lost_at)
    }

    /// Keeps the sync clock running after the relay's time has jumped back. No request would be repeated otherwise.
    pub fn correct_sync_clock(&mut self, relay_time_ms: u64) {
        let lead_ms = self.sync_clock.saturating_sub(self.read_sync_time(relay_time_ms));
        if lead_ms > MAX_SYNC_CLOCK_LEAD_MS {
            self.sync_clock_offset_ms += lead_ms;
        }
    }
}

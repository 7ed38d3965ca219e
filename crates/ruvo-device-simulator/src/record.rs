//! What the users did, what they were told, and what their devices showed. It is the oracle's only input.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ruvo_client::{AccountId, ConversationId, Digest, FailureReason, OperationId, StateScope};

use crate::system::{self, Time};

/// Indexes in the lists of a [`Record`].
pub type AccountNumber = usize;
pub type DeviceNumber = usize;
pub type ConversationNumber = usize;
pub type OperationNumber = usize;

/// The time of something that has not happened.
pub const NEVER: Time = Time::MAX;
/// Each text is this prefix and the number of its operation, in [`TEXT_DIGIT_COUNT`] digits.
pub const TEXT_PREFIX: &str = "text-of-";
pub const TEXT_DIGIT_COUNT: usize = 5;

#[derive(Default)]
pub struct Record {
    pub account_ids: Vec<AccountId>,
    pub devices: Vec<Device>,
    pub conversations: Vec<Conversation>,
    /// In order of creation.
    pub operations: Vec<Operation>,
    pub message_numbers: BTreeMap<OperationId, OperationNumber>,
    pub observations: Vec<Observation>,
    pub reorderings: Vec<Reordering>,
    /// The last time at which an acknowledged envelope may have expired, or was lost by a restore of the relay.
    pub last_loss_at: Time,
    pub blocks: Vec<Block>,
    pub revocations: Vec<Revocation>,
    /// When some of the relay's nodes first stopped while others ran.
    pub first_outage_at: Option<Time>,
    /// When the relay was last restored.
    pub relay_restored_at: Option<Time>,
    pub relay_restores: Vec<RelayRestore>,
    /// What was acknowledged before this time is in no group's log.
    pub upgraded_at: Time,
    /// Those that need no oracle, such as an unexpected error.
    pub violations: Vec<Violation>,
}

pub struct RelayRestore {
    pub time: Time,
    /// When the backup of each account's shard began, and that of each conversation's log.
    pub account_backup_times: Vec<Time>,
    pub log_backup_times: Vec<Time>,
}

/// An attempt to block, which may have succeeded even if its call failed.
pub struct Block {
    pub blocker: AccountNumber,
    pub blocked: AccountNumber,
    pub started_at: Time,
    /// When an unblocking succeeded, or [`NEVER`] if none did since the last restore of the relay.
    pub ended_at: Time,
}

/// A revocation that has succeeded without force.
pub struct Revocation {
    pub revoker: DeviceNumber,
    pub device: DeviceNumber,
    pub time: Time,
    /// The operations whose texts only `device` stored then.
    pub only_copies: BTreeSet<OperationNumber>,
}

#[derive(Clone)]
pub struct Violation {
    /// A stable name, by which seeds are counted.
    pub kind: &'static str,
    pub description: String,
}

#[derive(Default)]
pub struct Device {
    pub name: String,
    pub account: AccountNumber,
    /// The relay has delivered to it whatever was created after this time.
    pub enrolled_at: Time,
    /// Whether its user has stopped using it for good.
    pub is_lost: bool,
    pub is_recovered: bool,
    pub was_restored: bool,
    /// When it was last restored or lost.
    pub discarded_store_at: Time,
    /// The operations whose ID was in a damaged header without a second copy: their own, or that of an edit or a delete.
    pub damaged_headers: BTreeSet<OperationNumber>,
    /// Whether a bit of its files has flipped.
    pub is_damaged: bool,
    /// Whether it was restored in place, and has not logged in since.
    pub has_undetected_restore: bool,
    /// When its last successful sync began.
    pub synced_at: Time,
    /// It may have erased each message that was created before this time.
    pub pruned_before: Time,
    /// The messages that it has displayed since its last restore.
    pub displayed_messages: BTreeSet<OperationNumber>,
    /// The messages of which it has had a damaged copy.
    pub damaged_messages: BTreeSet<OperationNumber>,
    /// The operations whose texts were in its files at its end.
    pub stored_texts: BTreeSet<OperationNumber>,
}

pub struct Conversation {
    pub id: ConversationId,
    /// The accounts of a direct conversation, or `None` for a group.
    pub direct_accounts: Option<[AccountNumber; 2]>,
    /// Whether it was created before logs.
    pub is_imported: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    OpenDirect,
    /// The author is the first member.
    CreateGroup(Vec<AccountNumber>),
    Send,
    /// `replaced` is the revision that the device displayed.
    Edit {
        message: OperationNumber,
        replaced: OperationNumber,
    },
    Delete(OperationNumber),
    /// The messages that the device displayed.
    MarkRead(Vec<OperationNumber>),
    SetState(StateScope),
    Add(AccountNumber),
    Remove(AccountNumber),
    Promote(AccountNumber),
    Demote(AccountNumber),
}

impl Action {
    pub fn is_log_entry(&self) -> bool {
        self.changes_members() || matches!(self, Self::CreateGroup(_))
    }

    pub fn changes_members(&self) -> bool {
        matches!(self, Self::Add(_) | Self::Remove(_) | Self::Promote(_) | Self::Demote(_))
    }
}

pub struct Operation {
    pub number: OperationNumber,
    pub id: OperationId,
    pub action: Action,
    pub conversation: ConversationNumber,
    pub device: DeviceNumber,
    pub account: AccountNumber,
    pub created_at: Time,
    /// When it was created, its device had applied all that was acknowledged before this time.
    pub view_time: Time,
    /// It must be sealed with the membership as of this time or later. [`NEVER`] until its device has connected.
    pub membership_time: Time,
    /// When its user was told that it is acknowledged.
    pub acknowledged_at: Time,
    /// When its user was told that it has failed.
    pub failed_at: Time,
    /// The first such time, which neither a restore nor a withdrawal resets.
    pub first_failed_at: Time,
    /// The devices that have reported its failure, and have not withdrawn that.
    pub failing_devices: BTreeSet<DeviceNumber>,
    /// The reason of its last failure, if its device showed a gap in the conversation then.
    pub gap_failure_reason: Option<FailureReason>,
    /// No copy of it reaches the relay after this time. A restored outbox can postpone it beyond `acknowledged_at`.
    pub settled_at: Time,
    /// When its device was lost, or restored from a backup that lacks it.
    pub discarded_at: Time,
    /// Whether an earlier copy of its store may have uploaded it.
    pub is_restored: bool,
    /// Whether its author's shard was restored from a backup that may precede its last upload.
    pub is_lost_by_relay: bool,
    /// For an entry of a group's log, when a restore of the relay may first have lost it. Only the oracle sets it.
    pub lost_at: Time,
    /// Whether a restore in place took it from its device, and a restore of the relay took the evidence of that before
    /// the device connected. Neither can then know that it existed.
    pub is_untraceable: bool,
}

/// How far a seed was when a device was observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Users act, and faults occur.
    Active,
    /// The faults have stopped, and the users repair their accounts.
    Repairing,
    /// All devices are online, and their traffic has ended.
    Settled,
    /// In addition, each retry of the SDK has had its time.
    Final,
}

/// What a device showed right after a successful sync.
pub struct Observation {
    pub device: DeviceNumber,
    pub stage: Stage,
    pub synced_at: Time,
    pub time: Time,
    pub pruned_before: Time,
    pub earlier_messages: BTreeSet<OperationNumber>,
    /// Whether the device shows that it may lack whole conversations.
    pub has_account_gap: bool,
    /// The conversations that it lists.
    pub views: BTreeMap<ConversationNumber, View>,
}

pub struct View {
    pub is_direct: bool,
    pub has_gap: bool,
    pub has_private_gap: bool,
    pub digest: Digest,
    /// Whether each member is an admin.
    pub members: BTreeMap<AccountNumber, bool>,
    /// In display order.
    pub messages: Vec<DisplayedMessage>,
    pub conversation_state: Option<OperationNumber>,
    pub account_state: Option<OperationNumber>,
}

pub struct DisplayedMessage {
    pub number: OperationNumber,
    /// The operation whose text is displayed, or `None` if the message is deleted.
    pub revision: Option<OperationNumber>,
    pub is_unread: bool,
}

/// `device` displayed `later` while it did not show `earlier`, from the same device.
pub struct Reordering {
    pub time: Time,
    /// Whether it showed a gap for `earlier`.
    pub has_gap: bool,
    pub device: DeviceNumber,
    pub earlier: OperationNumber,
    pub later: OperationNumber,
}

impl Record {
    pub fn find_account(&self, account_id: AccountId) -> AccountNumber {
        self.account_ids.iter().position(|id| *id == account_id).expect("devices name only the seed's accounts")
    }

    pub fn find_conversation(&self, id: ConversationId) -> Option<ConversationNumber> {
        self.conversations.iter().position(|conversation| conversation.id == id)
    }

    pub fn find_last_observation(&self, device: DeviceNumber) -> Option<&Observation> {
        self.observations.iter().rfind(|observation| observation.device == device)
    }

    pub fn list_operations(&self, conversation: ConversationNumber) -> impl Iterator<Item = &Operation> {
        self.operations.iter().filter(move |operation| operation.conversation == conversation)
    }

    /// Whether `operation` is an entry of its group's log.
    pub fn is_in_log(&self, operation: &Operation) -> bool {
        let is_imported = self.conversations[operation.conversation].is_imported;
        operation.action.is_log_entry()
            && !(is_imported && (operation.acknowledged_at <= self.upgraded_at || !operation.action.changes_members()))
    }

    /// Returns the operations in the outbox of `device`, as far as its user knows.
    pub fn list_unsettled_operations(&mut self, device: DeviceNumber) -> impl Iterator<Item = &mut Operation> {
        self.operations.iter_mut().filter(move |it| it.device == device && it.settled_at == NEVER)
    }

    /// Updates [`Operation::is_untraceable`], after a restore of the relay or of a device.
    pub fn mark_untraceable_operations(&mut self) {
        for operation in self.operations.iter_mut().filter(|it| it.discarded_at != NEVER) {
            operation.is_untraceable |=
                self.devices[operation.device].has_undetected_restore && operation.is_lost_by_relay;
        }
    }

    /// `get_backup_time` returns when the backup began from which an account's shard was restored.
    pub fn note_relay_restore(&mut self, get_backup_time: impl Fn(AccountId) -> Time) {
        for operation in &mut self.operations {
            operation.is_lost_by_relay |= operation.settled_at >= get_backup_time(self.account_ids[operation.account]);
        }
        // An import's log may be on any shard.
        let find_log_backup_time = |conversation: &Conversation| match conversation.is_imported {
            true => (0..=u8::MAX).map(|byte| get_backup_time(AccountId([byte; 16]))).min().unwrap_or_default(),
            false => get_backup_time(AccountId(conversation.id.0)),
        };
        self.relay_restores.push(RelayRestore {
            time: system::get_time(),
            account_backup_times: self.account_ids.iter().copied().map(&get_backup_time).collect(),
            log_backup_times: self.conversations.iter().map(find_log_backup_time).collect(),
        });
        self.relay_restored_at = Some(system::get_time());
        self.last_loss_at = self.last_loss_at.max(system::get_time());
        self.blocks.iter_mut().for_each(|block| block.ended_at = NEVER);
        self.mark_untraceable_operations();
    }

    /// Whether the relay was restored between the creation of `change` and `time`.
    pub fn follows_relay_restore(&self, change: &Operation, time: Time) -> bool {
        self.relay_restores.iter().any(|restore| (change.created_at..time).contains(&restore.time))
    }

    /// Whether a recipient may not have got `operation` or its key from the relay.
    pub fn may_be_undelivered(&self, operation: &Operation) -> bool {
        self.last_loss_at >= operation.created_at
            || self.blocks.iter().any(|it| it.blocked == operation.account && it.started_at <= operation.settled_at)
    }

    pub fn report_violation(&mut self, kind: &'static str, device: DeviceNumber, description: impl fmt::Display) {
        let description = format!("{} at {:.3?}: {description}", self.devices[device].name, system::get_time());
        self.violations.push(Violation { kind, description });
    }
}

impl Operation {
    pub fn acknowledge(&mut self) {
        tracing::info!("#{} is acknowledged", self.number);
        self.settled_at = system::get_time();
        self.acknowledged_at = self.acknowledged_at.min(self.settled_at);
    }

    pub fn withdraw_failure(&mut self, device: DeviceNumber) {
        tracing::info!("#{} is no longer listed as failed", self.number);
        self.failing_devices.remove(&device);
        if self.failing_devices.is_empty() && std::mem::replace(&mut self.failed_at, NEVER) != NEVER {
            crate::world::increment_counter("withdrawn_failures");
            // It may have been hidden until now.
            (self.acknowledged_at, self.settled_at) = (system::get_time(), system::get_time());
        }
    }

    pub fn fail(&mut self, device: DeviceNumber) {
        self.failing_devices.insert(device);
        tracing::info!("#{} has failed", self.number);
        self.failed_at = system::get_time();
        self.first_failed_at = self.first_failed_at.min(self.failed_at);
        self.settled_at = self.settled_at.min(self.failed_at);
    }

    /// Whether its user was told that it is acknowledged, and never that it has failed.
    pub fn has_succeeded(&self) -> bool {
        self.acknowledged_at != NEVER && self.failed_at == NEVER
    }

    /// Returns the earliest time at which it can have reached the relay.
    pub fn compute_earliest_upload_time(&self) -> Time {
        self.created_at.max(self.membership_time)
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{} {:?} in c{}", self.number, self.action, self.conversation)
    }
}

impl View {
    pub fn find_message(&self, number: OperationNumber) -> Option<&DisplayedMessage> {
        self.messages.iter().find(|message| message.number == number)
    }
}

impl Observation {
    pub fn shows_gap(&self, conversation: ConversationNumber) -> bool {
        self.views.get(&conversation).map_or(self.has_account_gap, |view| view.has_gap)
    }

    pub fn find_message(&self, message: &Operation) -> Option<&DisplayedMessage> {
        self.views.get(&message.conversation)?.find_message(message.number)
    }
}

impl fmt::Display for Observation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_flag = |is_set, text| if is_set { text } else { "" };
        write!(formatter, "{} conversations{}", self.views.len(), format_flag(self.has_account_gap, " ACCOUNT_GAP"))?;
        for (conversation, view) in &self.views {
            let gaps = [format_flag(view.has_gap, " GAP"), format_flag(view.has_private_gap, " PRIVATE_GAP")];
            write!(formatter, "; c{conversation}{}", gaps.concat())?;
            for (account, is_admin) in &view.members {
                write!(formatter, " a{account}{}", format_flag(*is_admin, "*"))?;
            }
            write!(formatter, " {:?}", view.messages.iter().map(|message| message.number).collect::<Vec<_>>())?;
            view.conversation_state.iter().try_for_each(|value| write!(formatter, " state #{value}"))?;
        }
        Ok(())
    }
}

pub fn format_text(operation: OperationNumber) -> String {
    format!("{TEXT_PREFIX}{operation:0TEXT_DIGIT_COUNT$}")
}

/// Returns the operation whose text `bytes` starts with.
pub fn parse_text(bytes: &[u8]) -> Option<OperationNumber> {
    str::from_utf8(bytes.strip_prefix(TEXT_PREFIX.as_bytes())?.get(..TEXT_DIGIT_COUNT)?).ok()?.parse().ok()
}

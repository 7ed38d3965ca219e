//! The arguments of `ruvo device`.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use clap::{ArgAction, ArgGroup, Args, Subcommand};
use ruvo_client::{AccountId, Content, ConversationId, DeviceId, Identity, OperationId, StateScope};

use super::group_log::PermittedRole;

#[derive(Args)]
pub struct DeviceArguments {
    /// The device's directory. Concurrent commands on it wait for each other.
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,
    /// A file with the 64 hexadecimal digits that encrypt the directory. The default is the variable RUVO_STORE_KEY.
    #[arg(long, global = true, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// Store the operation without connecting. A later command uploads it.
    #[arg(long, global = true)]
    pub offline: bool,
    /// How long to wait for the directory and the relay. The default is 30s, which each transferred chunk of a file restarts.
    #[arg(long, global = true, value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
    #[command(subcommand)]
    pub command: DeviceCommand,
}

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// Create an account with this device as its first, and print its recovery key once.
    CreateAccount {
        /// The cluster's client.toml.
        #[arg(long, value_name = "FILE")]
        relay: PathBuf,
        /// The sign-up token, instead of the one in client.toml.
        #[arg(long, allow_hyphen_values = true)]
        token: Option<String>,
    },
    /// Create a device, and print the code that an existing device approves within 15 minutes. Then run `sync`.
    RequestLink {
        /// The cluster's client.toml.
        #[arg(long, value_name = "FILE")]
        relay: PathBuf,
    },
    /// Add the device that printed a link code to this account.
    ApproveLink {
        /// The code, or - to read it from standard input.
        link_code: String,
    },
    /// Create a device, and add it to an account with the account's recovery key. Then run `sync`.
    RecoverAccount {
        /// The cluster's client.toml.
        #[arg(long, value_name = "FILE")]
        relay: PathBuf,
        /// The key, or - to read it from standard input.
        recovery_key: String,
    },
    /// Replace the account's recovery key, and print the new one once. After a failure, repeat the command.
    ReplaceRecoveryKey,
    /// Create an empty, encrypted backup for the account, which the recovery key opens. Then run `back-up` regularly.
    EnableBackup,
    /// Add everything that this device has to the backup. After `recover-account` or a link, `sync` imports it.
    BackUp,
    /// Show whether the account has a backup, its size, and when it last grew.
    BackupStatus,
    /// Delete the account's backup.
    DisableBackup,
    /// Create the account again on a relay that lost it in a restore. Then run `sync`.
    RegisterAgain {
        /// The cluster's client.toml, for its sign-up token.
        #[arg(long, value_name = "FILE", required_unless_present = "token")]
        relay: Option<PathBuf>,
        /// The sign-up token, instead of the one in client.toml.
        #[arg(long, allow_hyphen_values = true)]
        token: Option<String>,
    },
    /// Revoke one of the account's devices. This device first uploads its outbox.
    RevokeDevice {
        device_id: DeviceId,
        /// Revoke the device although it may have the only copy of a part of the history.
        #[arg(long)]
        force: bool,
    },
    /// Store a new client.toml of the same cluster, after its addresses or its certificate authority have changed.
    UpdateRelay {
        /// The cluster's client.toml.
        #[arg(long, value_name = "FILE")]
        relay: PathBuf,
    },
    /// Make the relay withhold everything that an account sends to this one.
    Block { account_id: AccountId },
    /// Stop blocking an account.
    Unblock { account_id: AccountId },
    /// List the blocked accounts.
    ListBlocked,
    /// Register the token by which the push gateway wakes this device, or without one remove it.
    SetPushToken { token: Option<String> },
    /// Print what a push wake-up means for the user. It changes nothing, and does not wait for other commands.
    FetchNotification {
        /// The wake-up's sequence.
        sequence: u64,
    },
    /// Delete the account from the relay for good. The directory stays.
    DeleteAccount {
        /// The account's ID, as a confirmation.
        account_id: AccountId,
    },
    /// Make this copy of a device replace the copy that superseded it.
    Resume,
    /// Upload, download until caught up, and send and answer sync requests.
    Sync {
        /// Also compare the history with that of the account's other devices.
        #[arg(long)]
        audit: bool,
    },
    /// Download and verify a message's file. After an interruption, the command resumes.
    DownloadFile(DownloadArguments),
    /// Send a text to the members' connected devices only, where `watch` prints it. Nothing stores it.
    SendSignal {
        conversation_id: ConversationId,
        /// At most 15 KiB. With `-`, each non-blank line of standard input is one signal.
        #[arg(allow_hyphen_values = true)]
        text: String,
        /// A media type, or any name that the app chooses.
        #[arg(long, default_value = Content::TEXT_TYPE)]
        content_type: String,
        /// Also wake the members' devices. One that connects within 30 s gets the signal.
        #[arg(long)]
        call_offer: bool,
    },
    /// Stay connected, and print each signal, and each message when it arrives or changes. With --json, print one value per line.
    Watch(WatchArguments),
    /// Print the number that you and another user compare to verify each other's devices.
    SafetyNumber { account_id: AccountId },
    /// Choose whether this device tells authors that their messages have reached it.
    SetDeliveryReceipts {
        #[arg(value_name = "on|off", action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        is_enabled: bool,
    },
    /// Erase old messages from this device only.
    Prune {
        /// The default is all conversations.
        conversation_id: Option<ConversationId>,
        /// The age from which messages are erased, such as 90d.
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        older_than: Duration,
    },
    #[command(flatten)]
    Change(ChangeCommand),
    #[command(flatten)]
    Query(QueryCommand),
}

/// The commands that create operations.
#[derive(Subcommand)]
pub enum ChangeCommand {
    /// Open the direct conversation with one account, or create a group.
    CreateConversation {
        /// Create a group even with one other account.
        #[arg(long)]
        group: bool,
        #[arg(value_name = "ACCOUNT_ID", required_unless_present = "group")]
        account_ids: Vec<AccountId>,
    },
    /// Send a message. With - as the text, send each non-blank line of standard input.
    Send {
        conversation_id: ConversationId,
        #[command(flatten)]
        content: ContentArguments,
        /// The message is never unread or a conversation's last message, and notifies nobody.
        #[arg(long)]
        silent: bool,
    },
    /// Send a file of at most 100 MiB. After an interruption, any later command resumes the upload.
    SendFile {
        conversation_id: ConversationId,
        #[command(flatten)]
        file: FileArguments,
    },
    /// Replace the content of one of the account's messages, or the caption of its file.
    Edit {
        conversation_id: ConversationId,
        message_id: OperationId,
        #[command(flatten)]
        content: ContentArguments,
    },
    /// Delete one of the account's messages on every device.
    Delete { conversation_id: ConversationId, message_id: OperationId },
    /// Mark the messages that this device shows as read.
    MarkRead { conversation_id: ConversationId },
    /// Add accounts to a group, as an admin.
    AddMember(MemberArguments),
    /// Remove accounts from a group, as an admin, or leave it.
    RemoveMember(MemberArguments),
    /// Make members admins.
    AddAdmin(MemberArguments),
    /// Make admins ordinary members.
    RemoveAdmin(MemberArguments),
    /// Choose who may post in a group and who may write its state, as an admin. An omitted option keeps its value.
    #[command(group = ArgGroup::new("policy").required(true).multiple(true))]
    SetGroupPolicy {
        conversation_id: ConversationId,
        /// Who may send and edit messages.
        #[arg(long, group = "policy")]
        posts: Option<PermittedRole>,
        /// Who may use set-state without --private.
        #[arg(long, group = "policy")]
        state: Option<PermittedRole>,
    },
    /// Make the members' later messages disappear this long after they are sent.
    SetMessageLifetime {
        conversation_id: ConversationId,
        /// A duration such as 7d, or `off`.
        #[arg(value_name = "DURATION", value_parser = parse_lifetime)]
        lifetime: Duration,
    },
    /// Accept a stranger's conversation, which then gets delivery receipts. Sending in it accepts it too.
    AcceptConversation { conversation_id: ConversationId },
    /// Erase a conversation's messages on the account's devices, and remove it from their lists until its next message.
    DeleteConversation { conversation_id: ConversationId },
    /// Let a conversation wake none of the account's devices.
    Mute { conversation_id: ConversationId },
    /// End the effect of `mute`.
    Unmute { conversation_id: ConversationId },
    /// Set a value of a conversation, such as its title.
    SetState {
        #[command(flatten)]
        register: RegisterArguments,
        #[arg(allow_hyphen_values = true)]
        value: String,
    },
}

/// The commands that only read the device's store.
#[derive(Subcommand)]
pub enum QueryCommand {
    /// Print a conversation's messages, oldest first.
    History {
        conversation_id: ConversationId,
        /// Print only this many of the latest messages.
        #[arg(long, value_name = "COUNT")]
        last: Option<usize>,
    },
    /// Print the conversations, the one with the latest message first.
    ListConversations {
        /// Print only the first COUNT conversations.
        #[arg(long, value_name = "COUNT")]
        limit: Option<usize>,
    },
    /// Print a conversation's members.
    ListMembers { conversation_id: ConversationId },
    /// Print who may post in a group, and who may write its state.
    GetGroupPolicy { conversation_id: ConversationId },
    /// Print who has added, removed, promoted or demoted whom in a group, and its changes of policy, oldest first.
    ListGroupChanges {
        conversation_id: ConversationId,
        /// Print only the changes after this version.
        #[arg(long, value_name = "VERSION", default_value_t = 0)]
        after: u64,
    },
    /// Print the account's devices.
    ListDevices,
    /// Print the own operations that have failed, oldest first.
    ListFailed { conversation_id: Option<ConversationId> },
    /// Print a value of a conversation.
    GetState(RegisterArguments),
}

#[derive(Args)]
pub struct WatchArguments {
    /// Print only this conversation.
    pub conversation_id: Option<ConversationId>,
    /// Exit after this many lines.
    #[arg(long)]
    pub count: Option<NonZeroU64>,
}

#[derive(Args)]
pub struct ContentArguments {
    /// At most 96 KiB. With `-`, it is read from standard input.
    #[arg(allow_hyphen_values = true)]
    pub text: String,
    /// A media type, or any name that the app chooses.
    #[arg(long, default_value = Content::TEXT_TYPE)]
    pub content_type: String,
    /// The message that this one answers or reacts to.
    #[arg(long, value_name = "AUTHOR/MESSAGE_ID", value_parser = parse_message_reference)]
    pub relates_to: Option<Identity>,
}

#[derive(Args)]
pub struct FileArguments {
    pub path: PathBuf,
    /// The name that recipients see. The default is the last component of PATH.
    #[arg(long, allow_hyphen_values = true)]
    pub name: Option<String>,
    /// The default follows from the name's extension.
    #[arg(long)]
    pub media_type: Option<String>,
    /// A text that accompanies the file.
    #[arg(long, default_value = "", hide_default_value = true, allow_hyphen_values = true)]
    pub caption: String,
    /// The message that this one answers.
    #[arg(long, value_name = "AUTHOR/MESSAGE_ID", value_parser = parse_message_reference)]
    pub relates_to: Option<Identity>,
}

#[derive(Args)]
pub struct DownloadArguments {
    pub conversation_id: ConversationId,
    pub message_id: OperationId,
    /// The file to create or replace. It changes only once the whole download is verified.
    pub path: PathBuf,
    /// The message's author, in case several have used its ID.
    #[arg(long, value_name = "ACCOUNT_ID")]
    pub author: Option<AccountId>,
}

#[derive(Args)]
pub struct MemberArguments {
    pub conversation_id: ConversationId,
    #[arg(value_name = "ACCOUNT_ID", required = true)]
    pub account_ids: Vec<AccountId>,
}

#[derive(Args)]
pub struct RegisterArguments {
    pub conversation_id: ConversationId,
    pub key: String,
    /// Use the value that only this account's devices share.
    #[arg(long)]
    pub private: bool,
}

pub fn select_scope(is_private: bool) -> StateScope {
    if is_private { StateScope::Account } else { StateScope::Conversation }
}

fn parse_message_reference(text: &str) -> anyhow::Result<Identity> {
    let (author, message_id) = text.split_once('/').context("expected AUTHOR/MESSAGE_ID")?;
    Ok(Identity { author: author.parse()?, id: message_id.parse()? })
}

fn parse_lifetime(text: &str) -> Result<Duration, humantime::DurationError> {
    if text == "off" { Ok(Duration::ZERO) } else { humantime::parse_duration(text) }
}

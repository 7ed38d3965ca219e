//! One exception class per error code of the SDK.

/// The result of an exported call.
pub type Result<T, E = RuvoError> = std::result::Result<T, E>;

macro_rules! define_errors {
    ($($(#[$attribute:meta])* $variant:ident = $code:literal,)*) => {
        /// Why a call failed. A failed call leaves the store consistent, and the outbox keeps its operations.
        #[derive(Debug, thiserror::Error, uniffi::Error)]
        #[uniffi(flat_error)]
        pub enum RuvoError {
            $($(#[$attribute])* #[error("{0}")] $variant(String),)*
            /// An identifier, a position or a receipt is malformed.
            #[error("{0}")]
            InvalidArgument(String),
            /// The client was closed.
            #[error("the client is closed")]
            Closed,
            /// A cause without a class of its own. The message starts with its code.
            #[error("{0}")]
            Other(String),
        }

        impl From<ruvo_client::Error> for RuvoError {
            fn from(error: ruvo_client::Error) -> Self {
                match error.code() {
                    $($code => Self::$variant(format_error_chain(error)),)*
                    code => Self::Other(format!("{code}: {}", format_error_chain(error))),
                }
            }
        }
    };
}

define_errors! {
    /// The relay did not answer in time, or another client holds the directory. Nothing is lost.
    Timeout = "timeout",
    /// The call timed out because the account exceeds one of the relay's rate limits. Nothing is lost.
    RateLimited = "rate_limited",
    /// The client was disconnected or closed during the call.
    Disconnected = "disconnected",
    /// The device was open in the parent process at a `fork`.
    Forked = "forked",
    /// The device's files cannot be read or written.
    IoFailure = "io_failure",
    /// A stored record is damaged.
    CorruptStore = "corrupt_store",
    /// Another version of the SDK wrote the store.
    UnsupportedStoreVersion = "unsupported_store_version",
    /// The key is not the one with which the store was created, or only one of the two exists.
    WrongStoreKey = "wrong_store_key",
    /// A store key must have 32 bytes.
    InvalidStoreKey = "invalid_store_key",
    /// The directory has no device.
    NoDevice = "no_device",
    /// The directory already has a device.
    DeviceExists = "device_exists",
    /// No existing device has approved the link code yet.
    LinkPending = "link_pending",
    /// The link code has expired. Request a new one.
    LinkExpired = "link_expired",
    /// The link code is incomplete or mistyped.
    InvalidLinkCode = "invalid_link_code",
    /// The recovery key is incomplete or mistyped.
    InvalidRecoveryKey = "invalid_recovery_key",
    /// The recovery key is not the account's current one.
    RecoveryKeyReplaced = "recovery_key_replaced",
    /// The sign-up token is missing, malformed or refused.
    InvalidToken = "invalid_token",
    /// The text of `client.toml` is invalid.
    InvalidConfig = "invalid_config",
    /// The account does not exist, or was deleted.
    UnknownAccount = "unknown_account",
    /// The device does not belong to this account.
    UnknownDevice = "unknown_device",
    /// The account's last device cannot be revoked.
    LastDevice = "last_device",
    /// The revocation would discard the only copy of a part of the history. Sync both devices, or force it.
    OnlyCopy = "only_copy",
    /// The device list cannot take the change, for example because it is full.
    InvalidDeviceChange = "invalid_device_change",
    /// The device is revoking itself or deleting its account, and creates no operation until that call fails.
    Retiring = "retiring",
    /// This device was revoked.
    DeviceRevoked = "device_revoked",
    /// The account was deleted. Remove the directory.
    AccountDeleted = "account_deleted",
    /// The relay's operator has suspended the account. Keep the directory: it works again once the account is resumed.
    AccountSuspended = "account_suspended",
    /// Another copy of this device has replaced it. `resume` reverses that.
    DeviceSuperseded = "device_superseded",
    /// The relay no longer has the account. `register_again` repairs that.
    AccountLost = "account_lost",
    /// The relay's device list lacks this device. Sync on the device that approved it.
    DeviceUnlisted = "device_unlisted",
    /// The relay refused the request.
    Refused = "refused",
    /// The relay belongs to another cluster, or speaks another protocol.
    IncompatibleRelay = "incompatible_relay",
    /// This device does not know the conversation.
    UnknownConversation = "unknown_conversation",
    /// This device does not know the message.
    UnknownMessage = "unknown_message",
    /// The message is deleted.
    MessageDeleted = "message_deleted",
    /// The message belongs to another account.
    NotAuthor = "not_author",
    /// The account is not a member of the group.
    NotMember = "not_member",
    /// The account is not an admin of the group.
    NotAdmin = "not_admin",
    /// An admin cannot remove or demote one that outranks it.
    SeniorAdmin = "senior_admin",
    /// The members of a direct conversation cannot change.
    NotGroup = "not_group",
    /// This device lacks membership operations of the group. Sync first.
    MissingMembership = "missing_membership",
    /// A change of the group's members made a pending operation invalid.
    MembersChanged = "members_changed",
    /// The app cancelled the operation.
    OperationCancelled = "operation_cancelled",
    /// A size or a count is above its limit.
    LimitExceeded = "limit_exceeded",
    /// The message has no file.
    NoAttachment = "no_attachment",
    /// The object store no longer has the file.
    AttachmentExpired = "attachment_expired",
    /// The object store returned other bytes than the author has signed.
    AttachmentDamaged = "attachment_damaged",
    /// The account has used its quota in the object store. A file stays pending.
    QuotaExceeded = "quota_exceeded",
    /// The relay has no object store. A file stays pending.
    NoObjectStore = "no_object_store",
    /// The object store's disk is full. A file stays pending.
    ObjectStoreFull = "object_store_full",
    /// The object store is unreachable, or answers with errors.
    ObjectStoreUnavailable = "object_store_unavailable",
    /// This device is a restored copy, and the original may have sent or cancelled the group's operation already.
    RestoredUpload = "restored_upload",
    /// The account has no backup. Call `enable_backup`.
    BackupDisabled = "backup_disabled",
    /// The backup is not encrypted for this device, or its signature is not valid.
    BackupUnreadable = "backup_unreadable",
    /// A part of the backup is missing or changed. The other parts are imported.
    BackupDamaged = "backup_damaged",
}

/// Returns the error's message, followed by those of its sources.
pub fn format_error_chain(error: ruvo_client::Error) -> String {
    format!("{:#}", anyhow::Error::new(error))
}

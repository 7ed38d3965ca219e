//! The SDK's error type.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ruvo_history::{HistoryError, OperationId};
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_protocol::{AccountId, DeviceId, DeviceListError, TokenError};
use ruvo_session::transport::TransportError;
use ruvo_session::{DisconnectReason, SendError, StopReason};

use crate::FailedOperation;

/// The result of an SDK call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. A failed call leaves the store consistent, and the outbox keeps its operations.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Error {
    #[error("cannot access {}", path.display())]
    Io { path: PathBuf, source: Arc<std::io::Error> },
    #[error("cannot start the connection thread")]
    Thread(#[source] Arc<std::io::Error>),
    #[error("the device's database failed")]
    Database(#[source] Arc<rusqlite::Error>),
    #[error("the stored {record} cannot be read: {reason}")]
    CorruptStore { record: &'static str, reason: String },
    #[error("the store has format version {version}, and this build supports version {supported_version}")]
    UnsupportedStoreVersion { version: u32, supported_version: u32 },
    #[error("the store in {} is encrypted, and no key was given, or its database is overwritten", directory.display())]
    MissingStoreKey { directory: PathBuf },
    #[error("the key does not decrypt the store in {}", directory.display())]
    WrongStoreKey { directory: PathBuf },
    #[error("a key was given, but the store in {} was created without one", directory.display())]
    StoreNotEncrypted { directory: PathBuf },
    #[error("a store key must be 32 bytes, or 64 hexadecimal digits")]
    InvalidStoreKey,
    #[error("another client, in this process or another one, held {} for {timeout:?}; close it first", path.display())]
    StoreLocked { path: PathBuf, timeout: Duration },
    #[error("{} has no device; create an account, request a link or recover an account first", directory.display())]
    NoDevice { directory: PathBuf },
    #[error("{} already holds a device of account {account_id}", directory.display())]
    DeviceExists { directory: PathBuf, account_id: AccountId },
    #[error("the link is not complete: approve the link code on an existing device, then sync")]
    LinkPending,
    #[error("the link code has expired; request a new one on the new device")]
    LinkExpired,
    #[error("the link code is incomplete or mistyped")]
    InvalidLinkCode,
    #[error("the recovery key is incomplete or mistyped")]
    InvalidRecoveryKey,
    #[error("this is not the account's current recovery key; use the latest one, or link the device instead")]
    RecoveryKeyReplaced,
    #[error("no sign-up token was given, and the relay configuration has no sign_up_token")]
    MissingToken,
    #[error(transparent)]
    InvalidToken(Arc<TokenError>),
    #[error(transparent)]
    InvalidConfig(Arc<TransportError>),
    #[error("account {account_id} does not exist, or was deleted")]
    UnknownAccount { account_id: AccountId },
    #[error("device {device_id} does not belong to this account")]
    UnknownDevice { device_id: DeviceId },
    #[error(
        "device {device_id} may have the only copy of a part of the history; sync it and another device of the account in turn, or force the revocation"
    )]
    OnlyCopy { device_id: DeviceId },
    #[error(transparent)]
    DeviceList(Arc<DeviceListError>),
    #[error(transparent)]
    History(Arc<HistoryError>),
    #[error(transparent)]
    Send(#[from] SendError),
    #[error(transparent)]
    OperationFailed(FailedOperation),
    #[error("message {message_id} has no attachment")]
    NoAttachment { message_id: OperationId },
    #[error("the attachment of message {message_id} has expired, and the object store no longer has it")]
    AttachmentExpired { message_id: OperationId },
    #[error(
        "chunk {chunk_index} of the attachment of message {message_id} is damaged: it is not what its author signed"
    )]
    AttachmentDamaged { message_id: OperationId, chunk_index: usize },
    #[error("the object store is unavailable: {reason}")]
    ObjectStoreUnavailable { reason: String },
    #[error("the relay does not accept the file now: {0}")]
    UploadRefused(wire::Error),
    #[error("the object store's disk is full")]
    ObjectStoreFull,
    #[error("the account has no backup; enable it first")]
    BackupDisabled,
    #[error("the account's backup cannot be used: {reason}")]
    BackupUnreadable { reason: &'static str },
    #[error("{segment_count} parts of the account's backup are missing or damaged; the others were imported")]
    BackupDamaged { segment_count: usize },
    #[error("this device is revoking itself or deleting its account, and creates no operation until that call fails")]
    Retiring,
    #[error("this device was revoked")]
    DeviceRevoked,
    #[error("this account was deleted")]
    AccountDeleted,
    #[error("the relay's operator has suspended this account")]
    AccountSuspended,
    #[error("another copy of this device has replaced it; resume this copy to replace the other, or link it anew")]
    DeviceSuperseded,
    #[error("the relay no longer has this account, as after its restore from a backup; register it again")]
    AccountLost,
    #[error("the relay's device list lacks this device; sync on the device that approved it, or link it anew")]
    DeviceUnlisted,
    #[error("the relay refused the request: {0}")]
    Refused(wire::Error),
    #[error("the relay cannot be used: {0}")]
    IncompatibleRelay(StopReason),
    #[error("the relay sent an invalid {name}")]
    InvalidResponse { name: &'static str },
    #[error("the SDK or the app's listener panicked")]
    Panicked,
    #[error("process {process_id} had this device open when it forked; open each device in the process that uses it")]
    Forked { process_id: u32 },
    #[error("the call was cancelled")]
    Cancelled,
    #[error("the connection was closed during the call")]
    Disconnected,
    #[error("the relay did not complete the call within {timeout:?}")]
    Timeout { timeout: Duration, source: Option<TimeoutCause> },
}

/// What delayed a call that timed out.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum TimeoutCause {
    /// The client was not logged in.
    #[error(transparent)]
    Disconnected(DisconnectReason),
    /// The relay refused a send for now, as for a rate limit. The client repeats it.
    #[error("the relay deferred a send: {0}")]
    SendDeferred(wire::Error),
    /// The relay refused a request for now, as for a rate limit.
    #[error("the relay deferred a request: {0}")]
    RequestDeferred(wire::Error),
    /// The relay has neither refused nor completed a send. It does not tell the sender what that waits for.
    #[error(
        "it has yet to store a send for all of its recipients; if that lasts, a recipient's shard is unavailable or has a full disk"
    )]
    SendIncomplete,
    /// The relay has no group logs yet, which a group's operations need.
    #[error("a group's operations stay pending until the relay's operator runs `ruvo admin finalize-upgrade`")]
    UnfinalizedUpgrade,
    /// The deletion of the account waits for answers, because a gap may hide a group that the account must leave.
    #[error("a gap may hide a group that the account must leave; other devices have up to an hour to answer")]
    HiddenGroups,
    /// A file's chunks are on their way. Those that have arrived are not transferred again.
    #[error("a file is still being transferred")]
    Transferring,
    /// The last attempt to transfer a file has failed. The client repeats it.
    #[error(transparent)]
    TransferFailed(Arc<Error>),
}

impl TimeoutCause {
    pub(crate) fn from_transfer(last_error: Option<Error>) -> Self {
        last_error.map_or(Self::Transferring, |error| Self::TransferFailed(error.into()))
    }
}

impl Error {
    /// A stable identifier of the cause, in snake case.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Database(error) => classify_database_error(error),
            Self::Io { .. } | Self::Thread(_) => "io_failure",
            Self::CorruptStore { .. } => "corrupt_store",
            Self::UnsupportedStoreVersion { .. } => "unsupported_store_version",
            Self::Timeout { .. } if self.find_rate_limit_delay().is_some() => "rate_limited",
            Self::StoreLocked { .. } | Self::Timeout { .. } => "timeout",
            Self::MissingStoreKey { .. } | Self::WrongStoreKey { .. } | Self::StoreNotEncrypted { .. } => {
                "wrong_store_key"
            }
            Self::InvalidStoreKey => "invalid_store_key",
            Self::NoDevice { .. } => "no_device",
            Self::DeviceExists { .. } => "device_exists",
            Self::LinkPending => "link_pending",
            Self::LinkExpired => "link_expired",
            Self::InvalidLinkCode => "invalid_link_code",
            Self::InvalidRecoveryKey => "invalid_recovery_key",
            Self::RecoveryKeyReplaced => "recovery_key_replaced",
            Self::MissingToken | Self::InvalidToken(_) => "invalid_token",
            Self::InvalidConfig(_) => "invalid_config",
            Self::UnknownAccount { .. } => "unknown_account",
            Self::UnknownDevice { .. } => "unknown_device",
            Self::OnlyCopy { .. } => "only_copy",
            Self::DeviceList(error) if **error == DeviceListError::LastDevice => "last_device",
            Self::DeviceList(_) => "invalid_device_change",
            Self::History(error) => classify_history_error(error),
            Self::Send(_) => "limit_exceeded",
            Self::OperationFailed(failure) => failure.reason.code(),
            Self::NoAttachment { .. } => "no_attachment",
            Self::AttachmentExpired { .. } => "attachment_expired",
            Self::AttachmentDamaged { .. } => "attachment_damaged",
            Self::ObjectStoreUnavailable { .. } => "object_store_unavailable",
            Self::BackupDisabled => "backup_disabled",
            Self::BackupUnreadable { .. } => "backup_unreadable",
            Self::BackupDamaged { .. } => "backup_damaged",
            Self::ObjectStoreFull => "object_store_full",
            Self::Retiring => "retiring",
            Self::DeviceRevoked => "device_revoked",
            Self::AccountDeleted => "account_deleted",
            Self::AccountSuspended => "account_suspended",
            Self::DeviceSuperseded => "device_superseded",
            Self::AccountLost => "account_lost",
            Self::DeviceUnlisted => "device_unlisted",
            Self::Refused(error) if error.code() == ErrorCode::InvalidToken => "invalid_token",
            Self::Refused(error) | Self::UploadRefused(error) if error.code() == ErrorCode::QuotaExceeded => {
                "quota_exceeded"
            }
            Self::Refused(error) | Self::UploadRefused(error) if error.code() == ErrorCode::NoObjectStore => {
                "no_object_store"
            }
            Self::Refused(_) | Self::UploadRefused(_) => "refused",
            Self::IncompatibleRelay(_) | Self::InvalidResponse { .. } => "incompatible_relay",
            Self::Panicked => "internal_error",
            Self::Forked { .. } => "forked",
            Self::Cancelled => "cancelled",
            Self::Disconnected => "disconnected",
        }
    }

    /// If the call timed out because the account exceeds a rate limit, returns the delay that the relay last asked for.
    pub fn find_rate_limit_delay(&self) -> Option<Duration> {
        let Self::Timeout {
            source: Some(TimeoutCause::SendDeferred(error) | TimeoutCause::RequestDeferred(error)),
            ..
        } = self
        else {
            return None;
        };
        (error.code() == ErrorCode::RateLimited).then(|| Duration::from_millis(error.retry_after_ms.into()))
    }

    pub(crate) fn build_io(path: &std::path::Path) -> impl FnOnce(std::io::Error) -> Self {
        |source| Self::Io { path: path.to_owned(), source: source.into() }
    }

    pub(crate) fn is_corruption(&self) -> bool {
        self.code() == "corrupt_store"
    }

    /// Whether the error of an import leaves the mailbox usable.
    pub(crate) fn is_about_backup(&self) -> bool {
        matches!(
            self,
            Self::BackupUnreadable { .. }
                | Self::BackupDamaged { .. }
                | Self::ObjectStoreUnavailable { .. }
                | Self::Refused(_)
        )
    }

    pub(crate) fn build_corruption(record: &'static str, reason: impl ToString) -> Self {
        Self::CorruptStore { record, reason: reason.to_string() }
    }
}

fn classify_database_error(error: &rusqlite::Error) -> &'static str {
    // SQLite reports a failed read as corruption too, so only a wrong checksum proves damage.
    if error.sqlite_error().is_some_and(|error| error.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_DATA) {
        "corrupt_store"
    } else {
        "io_failure"
    }
}

fn classify_history_error(error: &HistoryError) -> &'static str {
    match error {
        HistoryError::UnknownConversation { .. } => "unknown_conversation",
        HistoryError::UnknownMessage { .. } => "unknown_message",
        HistoryError::MessageDeleted { .. } => "message_deleted",
        HistoryError::NotAuthor { .. } => "not_author",
        HistoryError::NotMember { .. } => "not_member",
        HistoryError::NotAdmin { .. } => "not_admin",
        HistoryError::SeniorAdmin { .. } => "senior_admin",
        HistoryError::NotGroup { .. } | HistoryError::NoGroupLog { .. } => "not_group",
        HistoryError::MissingMembership { .. } => "missing_membership",
        HistoryError::LimitExceeded { .. } => "limit_exceeded",
        HistoryError::Store(error) => match error.cause().downcast_ref() {
            Some(error) => classify_database_error(error),
            None => error.cause().downcast_ref().map_or("io_failure", Error::code),
        },
        _ => "io_failure",
    }
}

impl From<wire::Error> for Error {
    fn from(error: wire::Error) -> Self {
        match error.code() {
            ErrorCode::DeviceRevoked => Self::DeviceRevoked,
            ErrorCode::AccountDeleted => Self::AccountDeleted,
            ErrorCode::AccountSuspended => Self::AccountSuspended,
            ErrorCode::DeviceSuperseded => Self::DeviceSuperseded,
            _ => Self::Refused(error),
        }
    }
}

impl From<StopReason> for Error {
    fn from(reason: StopReason) -> Self {
        match reason {
            StopReason::Refused(error) => error.into(),
            reason => Self::IncompatibleRelay(reason),
        }
    }
}

/// The sources are shared so that one failure of the connection can be returned to every waiting caller.
macro_rules! impl_from_shared_source {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Error {
            fn from(source: $source) -> Self {
                Self::$variant(Arc::new(source))
            }
        }
    )*};
}

impl_from_shared_source!(
    rusqlite::Error => Database,
    TokenError => InvalidToken,
    TransportError => InvalidConfig,
    DeviceListError => DeviceList,
    HistoryError => History
);

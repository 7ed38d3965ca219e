//! The SDK's types that other languages see as strings, paths and durations.

use std::path::PathBuf;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ruvo_client::{
    AccountId, ClientConfig, ConversationId, DeviceId, LinkCode, OperationId, Position, RecoveryKey, StoreKey,
    StoreOptions,
};

use crate::error::RuvoError;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

pub type MessageId = OperationId;

/// A failure to parse is raised as the `RuvoError` that `$convert_error` returns.
macro_rules! export_as_text {
    ($convert_error:expr; $($(#[$attribute:meta])* $type_name:ident,)*) => {$(
        uniffi::custom_type!($(#[$attribute])* $type_name, String, {
            remote,
            try_lift: |text| Ok(text.parse::<$type_name>().map_err($convert_error)?),
            lower: |value| value.to_string(),
        });
    )*};
}

export_as_text! {
    |error| RuvoError::InvalidArgument(error.to_string());
    /// A user, as 32 hexadecimal digits.
    AccountId,
    /// A direct conversation or a group, as 32 hexadecimal digits.
    ConversationId,
    /// An installation, as 32 hexadecimal digits.
    DeviceId,
    /// A message among those of its author, as 32 hexadecimal digits.
    MessageId,
}

export_as_text! {
    RuvoError::from;
    /// The text that a new device shows to an existing one, usually as a QR code. It contains a secret.
    LinkCode,
    /// The secret that adds a device to an account without another device.
    RecoveryKey,
}

uniffi::custom_type!(
    /// An opaque position in display order, from which a read continues.
    Position, String, {
    remote,
    try_lift: |text| {
        let build_error = || RuvoError::InvalidArgument(format!("position {text:?} is not the position of a message"));
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(&text).ok();
        Ok(bytes.and_then(|bytes| Position::from_bytes(&bytes)).ok_or_else(build_error)?)
    },
    lower: |position| BASE64_URL_SAFE_NO_PAD.encode(position.to_bytes()),
});

pub type OutboxHandle = ruvo_client::Receipt;

uniffi::custom_type!(
    /// An opaque part of a receipt.
    OutboxHandle, String, {
    remote,
    try_lift: |text| {
        let build_error = |error| RuvoError::InvalidArgument(format!("the receipt's handle is invalid: {error}"));
        Ok(serde_json::from_str::<OutboxHandle>(&text).map_err(build_error)?)
    },
    lower: |receipt| serde_json::to_string(&receipt).expect("a receipt has only identifiers and integers"),
});

pub struct Directory(PathBuf);

uniffi::custom_type!(
    /// The directory that stores one device.
    Directory, String, {
    try_lift: |path| Ok(Directory(path.into())),
    lower: |directory| directory.0.display().to_string(),
});

impl Directory {
    pub fn with_key(self, store_key: Option<Vec<u8>>) -> Result<StoreOptions, RuvoError> {
        Ok(StoreOptions::new(self.0).with_key(store_key.as_deref().map(StoreKey::try_from).transpose()?))
    }
}

pub struct FilePath(pub PathBuf);

uniffi::custom_type!(
    /// A file to send, or to create.
    FilePath, String, {
    try_lift: |path| Ok(FilePath(path.into())),
    lower: |path| path.0.display().to_string(),
});

#[derive(Clone, Copy)]
pub struct Timeout(Duration);

uniffi::custom_newtype!(
    /// How long a call waits. Without one, it waits 30 seconds.
    Timeout,
    Duration
);

pub fn resolve_timeout(timeout: Option<Timeout>) -> Duration {
    timeout.map_or(DEFAULT_TIMEOUT, |timeout| timeout.0)
}

pub fn parse_config(text: &str) -> Result<ClientConfig, RuvoError> {
    // The error's full text quotes the line, which may hold the sign-up token.
    text.parse::<ClientConfig>().map_err(|error| {
        RuvoError::InvalidConfig(format!("config is not the text of a client.toml: {}", error.message()))
    })
}

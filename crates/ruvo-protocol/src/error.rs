//! Constructors and properties of the wire error.

use std::fmt;
use std::time::Duration;

use crate::wire::{Error, ErrorCode};

impl ErrorCode {
    /// Whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded | Self::DiskFull | Self::RateLimited)
    }

    /// The code in lower case without its prefix, such as `device_revoked`.
    pub fn to_snake_case(self) -> String {
        self.as_str_name().trim_start_matches("ERROR_CODE_").to_ascii_lowercase()
    }
}

impl Error {
    /// Creates an error without a retry delay.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), ..Self::default() }
    }

    /// Sets the least delay before a retry.
    #[must_use]
    pub fn with_retry_delay(self, delay: Duration) -> Self {
        Self { retry_after_ms: delay.as_millis().try_into().unwrap_or(u32::MAX), ..self }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The message comes from the network and may end up in a terminal or a log.
        write!(formatter, "{}: {}", self.code().to_snake_case(), self.message.escape_debug())
    }
}

impl std::error::Error for Error {}

impl From<crate::IdError> for Error {
    fn from(error: crate::IdError) -> Self {
        Self::new(ErrorCode::Malformed, error.to_string())
    }
}

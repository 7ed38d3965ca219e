//! The failure of a call, as JavaScript sees it.

use serde::Serialize;

pub type Result<T, E = CallError> = std::result::Result<T, E>;

/// Becomes a `RuvoError`.
#[derive(Serialize)]
pub struct CallError {
    code: &'static str,
    message: String,
}

impl CallError {
    pub fn new(code: &'static str, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }

    pub fn build_invalid_argument(message: impl ToString) -> Self {
        Self::new("invalid_argument", message)
    }

    pub fn build_unknown_call(name: &str) -> Self {
        Self::build_invalid_argument(format_args!("{name:?} is not the name of a call"))
    }

    pub fn build_closed() -> Self {
        Self::new("closed", "the client is closed")
    }
}

impl From<ruvo_client::Error> for CallError {
    fn from(error: ruvo_client::Error) -> Self {
        Self::new(error.code(), format_args!("{:#}", anyhow::Error::new(error)))
    }
}

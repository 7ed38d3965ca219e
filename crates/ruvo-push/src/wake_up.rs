//! What the relay asks the gateway to deliver.

use std::num::NonZeroU64;
use std::sync::Arc;

use ruvo_protocol::DeviceAddress;

/// A request to wake one device, because an envelope reached its mailbox or another device calls it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WakeUp {
    /// The mailbox. It is not sent to the gateway.
    pub device: DeviceAddress,
    /// The gateway's name for the device.
    pub token: Token,
    /// The priority that the sender chose.
    pub priority: Priority,
    /// Chosen by the sender. A notification replaces an earlier one with the same ID.
    pub collapse_id: Option<NonZeroU64>,
    /// The epoch of the mailbox. A new one can reuse sequences. It is not sent to the gateway.
    pub epoch: u64,
    /// The envelope's sequence in the mailbox, or 0 for a call offer.
    pub sequence: u64,
}

impl WakeUp {
    /// Combines two wake-ups of one device, of which `self` is the later. The result has the latest token, and names
    /// the latest envelope of the highest priority.
    pub(crate) fn merge(mut self, earlier: Self) -> Self {
        // The wake-up of a connected device is submitted only when its acknowledgement is overdue.
        if (self.priority, self.epoch) == (earlier.priority, earlier.epoch) {
            self.sequence = self.sequence.max(earlier.sequence);
        }
        match self.priority.cmp(&earlier.priority) {
            std::cmp::Ordering::Greater => self,
            std::cmp::Ordering::Less => Self { token: self.token, ..earlier },
            // With either ID, a later notification would replace one that also stands for the other envelope.
            std::cmp::Ordering::Equal if self.collapse_id != earlier.collapse_id => Self { collapse_id: None, ..self },
            std::cmp::Ordering::Equal => self,
        }
    }
}

/// How urgent a wake-up is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// A background update.
    Normal,
    /// A notification that the user sees.
    High,
}

/// An opaque name that a device registered: 1 to [`Self::MAX_BYTES`] bytes of UTF-8. `Debug` omits it.
#[derive(Clone, PartialEq, Eq)]
pub struct Token(Arc<str>);

/// A token is empty or too long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the push token has {length} bytes, expected 1 to {}", Token::MAX_BYTES)]
pub struct InvalidToken {
    length: usize,
}

impl Token {
    /// The greatest length, which bounds the queue's memory.
    pub const MAX_BYTES: usize = ruvo_protocol::limits::MAX_PUSH_TOKEN_BYTES;

    /// The text that the device registered.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl std::str::FromStr for Token {
    type Err = InvalidToken;

    fn from_str(text: &str) -> Result<Self, InvalidToken> {
        let length = text.len();
        if (1..=Self::MAX_BYTES).contains(&length) { Ok(Self(text.into())) } else { Err(InvalidToken { length }) }
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Token").finish_non_exhaustive()
    }
}

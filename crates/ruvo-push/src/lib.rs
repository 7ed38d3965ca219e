//! Wakes offline devices through the operator's push gateway, with a signed webhook that has no content.
//!
//! A [`Dispatcher`] keeps at most one waiting [`WakeUp`] per device, sends them in batches from its own thread, and
//! retries with backoff. Its queue is bounded and is not durable: a lost wake-up delays a notification, and the
//! envelope stays in its mailbox. `docs/push.md` specifies the webhook.

mod backoff;
mod config;
mod dispatcher;
mod queue;
mod signature;
mod wake_up;
mod webhook;

pub use config::{PushConfig, StartError};
pub use dispatcher::Dispatcher;
pub use queue::Statistics;
pub use wake_up::{InvalidToken, Priority, Token, WakeUp};

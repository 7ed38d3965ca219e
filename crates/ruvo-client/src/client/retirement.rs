//! Refuses new operations while the device revokes itself or deletes its account, because it could not upload them.

use super::Client;
use crate::{Error, Result};

#[derive(Default)]
pub struct Retirement {
    /// The running calls of [`Client::retire_device`].
    call_count: usize,
    /// Why the relay refuses the device, after one of them has succeeded.
    final_error: Option<Error>,
}

impl Retirement {
    /// Call it with the device locked until the commit, so that a retirement finds every admitted operation in the outbox.
    pub fn require_active(&self) -> Result<()> {
        match &self.final_error {
            Some(error) => Err(error.clone()),
            None if self.call_count > 0 => Err(Error::Retiring),
            None => Ok(()),
        }
    }
}

impl Client {
    /// Runs `retire`, which empties the outbox and then ends the device's access to the relay. New operations fail with
    /// [`Error::Retiring`] meanwhile, and with `final_error` after its success.
    pub(super) fn retire_device(&self, final_error: Error, retire: impl FnOnce() -> Result<()>) -> Result<()> {
        self.shared.process_id.require_current()?;
        self.retirement.lock().call_count += 1;
        let result = retire();
        let mut retirement = self.retirement.lock();
        retirement.call_count -= 1;
        result.inspect(|()| retirement.final_error = Some(final_error))
    }
}

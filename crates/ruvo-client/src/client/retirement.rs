//! Refuses new operations while the device revokes itself or deletes its account, because it could not upload them.

use std::sync::{Arc, Weak};

use super::{Client, Deadline};
use crate::{Error, Result};

#[derive(Default)]
pub struct Retirement {
    /// Each call of [`Client::retire_device`] owns its deadline while it runs. A call notices its cancellation only later.
    deadlines: Vec<Weak<Deadline>>,
    /// Why the relay refuses the device, after one of them has succeeded.
    final_error: Option<Error>,
}

impl Retirement {
    /// Call it with the device locked until the commit, so that a retirement finds every admitted operation in the outbox.
    pub fn require_active(&self) -> Result<()> {
        match &self.final_error {
            Some(error) => Err(error.clone()),
            None if self.deadlines.iter().filter_map(Weak::upgrade).any(|it| !it.is_cancelled()) => {
                Err(Error::Retiring)
            }
            None => Ok(()),
        }
    }
}

impl Client {
    /// Runs `retire`, which empties the outbox and then ends the device's access to the relay. New operations fail with
    /// [`Error::Retiring`] meanwhile, and with `final_error` after its success.
    pub(super) async fn retire_device(
        &self,
        deadline: &Deadline,
        final_error: Error,
        retire: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.shared.process_id.require_current()?;
        let deadline = Arc::new(deadline.clone());
        self.retirement.lock().deadlines.push(Arc::downgrade(&deadline));
        retire.await.inspect(|()| self.retirement.lock().final_error = Some(final_error))
    }
}

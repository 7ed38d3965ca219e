//! The operations that a device may lack.

use ruvo_client::{self as sdk, AccountId};

use crate::client::{Client, convert_items};
use crate::error::Result;

/// Operations that the device may lack, in known conversations or in unknown ones.
#[derive(uniffi::Record)]
pub struct Gap {
    /// Their author. It is absent for accounts that the device does not know.
    pub account_id: Option<AccountId>,
    /// A stable identifier, such as `expiry` or `block`.
    pub cause: String,
}

impl From<sdk::Gap> for Gap {
    fn from(gap: sdk::Gap) -> Self {
        Self { account_id: gap.account_id, cause: gap.cause.code().to_owned() }
    }
}

#[uniffi::export]
impl Client {
    /// Returns whose operations the device may lack, and why. Unless it is empty, the list of conversations may be
    /// incomplete. `GapsChanged` reports a change.
    pub fn list_gaps(&self) -> Result<Vec<Gap>> {
        self.call(|client| client.list_gaps()).map(convert_items)
    }
}

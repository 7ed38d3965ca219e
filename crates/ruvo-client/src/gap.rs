//! What an app is told about the operations that its device may lack.

use ruvo_protocol::AccountId;

/// Operations that the device may lack, in known conversations or in unknown ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Gap {
    /// Their author, or `None` for accounts that the device does not know.
    pub account_id: Option<AccountId>,
    /// The latest reason for it.
    pub cause: GapCause,
}

/// Why operations may be missing.
// Stores persist the discriminants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum GapCause {
    /// They precede the device's link or recovery.
    NewDevice = 1,
    /// The device's store was restored from a backup.
    Restore = 2,
    /// The relay lost data, or cannot tell who sent the envelopes that expired.
    RelayLoss = 3,
    /// Their envelopes expired.
    Expiry = 4,
    /// The account blocks their author. This lasts as long as the block.
    Block = 5,
    /// The account had blocked their author.
    EndedBlock = 6,
    /// The key of their envelopes is missing.
    Undecryptable = 7,
    /// Their envelopes have an unknown cipher suite or format.
    UnknownFormat = 8,
    /// Their only copy may have been on a lost or restored device of the own account. This gap never closes.
    LostStore = 9,
}

impl GapCause {
    pub(crate) const ALL: [Self; 9] = {
        use GapCause::*;
        [NewDevice, Restore, RelayLoss, Expiry, Block, EndedBlock, Undecryptable, UnknownFormat, LostStore]
    };

    /// A stable identifier, such as `expiry`.
    pub fn code(self) -> &'static str {
        match self {
            Self::NewDevice => "new_device",
            Self::Restore => "restore",
            Self::RelayLoss => "relay_loss",
            Self::Expiry => "expiry",
            Self::Block => "block",
            Self::EndedBlock => "ended_block",
            Self::Undecryptable => "undecryptable",
            Self::UnknownFormat => "unknown_format",
            Self::LostStore => "lost_store",
        }
    }
}

//! What one device received.

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{ResyncReason, ResyncRequired};
use serde::{Deserialize, Serialize};

use crate::OperationId;

/// Stands for an envelope whose body, header or sender is wrong.
pub(crate) const CORRUPTED_ENVELOPE: OperationId = OperationId::MAX;

/// The envelopes and gaps of one copy of a device, in order of receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxRecord {
    /// The operation of each envelope.
    pub operation_ids: Vec<OperationId>,
    /// Whether the device got a `CaughtUp` that it asked for after the last operation completed. Otherwise an operation
    /// counts as missing only if a later one of its sender arrived.
    pub is_drained: bool,
    /// Whether another copy of the device may have acknowledged envelopes, which justifies `TRIMMED`.
    pub is_cloned: bool,
    /// Whether a majority of the home shard's replicas may have lost data, which justifies `EPOCH_CHANGED`.
    pub may_change_epoch: bool,
    /// Whether they may have lost it without noticing, which justifies `CURSOR_AHEAD`.
    pub may_roll_back: bool,
    /// Whether a new epoch excuses no missing operation, because the caller makes optional those that it may lack.
    pub keeps_envelopes_across_epochs: bool,
    pub(crate) gaps: Vec<Gap>,
    /// The expected and the actual sequence of each envelope or gap that did not follow its predecessor.
    pub(crate) sequence_errors: Vec<(u64, u64)>,
    last_sequence: u64,
}

/// One `ResyncRequired`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gap {
    /// The number of envelopes before the gap.
    pub envelope_index: usize,
    pub cause: GapCause,
    /// 0 unless the cause is `Expired` or `Trimmed`.
    pub missing_count: u64,
    /// Sorted. `None` if the relay's list was incomplete.
    pub sender_account_ids: Option<Vec<AccountId>>,
    pub received_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum GapCause {
    Expired,
    Trimmed,
    EpochChanged,
    RolledBack,
    /// Nothing that a device does within the protocol justifies the reason.
    Other,
}

impl MailboxRecord {
    /// Records an envelope. `operation_id` is `None` if its body, header or sender is wrong.
    pub fn record_envelope(&mut self, sequence: u64, operation_id: Option<OperationId>) {
        self.check_sequence(sequence);
        self.last_sequence = sequence;
        self.operation_ids.push(operation_id.unwrap_or(CORRUPTED_ENVELOPE));
    }

    /// Records a `ResyncRequired`. `received_ms` is on the clock of [`crate::Operation::sent_ms`].
    pub fn record_resync(&mut self, resync: &ResyncRequired, received_ms: u32) {
        let resume_sequence = resync.resume_cursor.as_ref().map_or(0, |cursor| cursor.sequence);
        let cause = match resync.reason() {
            ResyncReason::Expired => GapCause::Expired,
            ResyncReason::Trimmed => GapCause::Trimmed,
            ResyncReason::EpochChanged => GapCause::EpochChanged,
            ResyncReason::CursorAhead => GapCause::RolledBack,
            ResyncReason::Unspecified => GapCause::Other,
        };
        let mut missing_count = 0;
        if matches!(cause, GapCause::Expired | GapCause::Trimmed) {
            self.check_sequence(resync.first_missing_sequence);
            missing_count = resume_sequence.saturating_add(1).saturating_sub(resync.first_missing_sequence);
        }
        let sender_account_ids = (!resync.senders_incomplete).then(|| {
            let mut ids: Vec<AccountId> = resync.sender_account_ids.iter().flat_map(|id| id[..].try_into()).collect();
            ids.sort_unstable();
            ids
        });
        let envelope_index = self.operation_ids.len();
        self.gaps.push(Gap { envelope_index, cause, missing_count, sender_account_ids, received_ms });
        self.last_sequence = resume_sequence;
    }

    fn check_sequence(&mut self, sequence: u64) {
        if sequence != self.last_sequence + 1 {
            self.sequence_errors.push((self.last_sequence + 1, sequence));
        }
    }
}

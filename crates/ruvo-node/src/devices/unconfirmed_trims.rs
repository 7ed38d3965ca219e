//! Remembers the connections whose last trim the shard may not have applied, so that a leader change repeats only those.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ruvo_protocol::{AccountId, HashRange};
use ruvo_storage::StorageError;

use super::DevicesView;
use crate::effect::ConnectionId;

/// The time after a trim's submission at which it has usually been applied. If not, the check repeats at this interval.
const CHECK_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct UnconfirmedTrims {
    /// The time of each connection's next check and the hash of its account, by ascending time.
    checks: VecDeque<(Instant, u64, ConnectionId)>,
    /// The connections whose trims a change of their leader may have lost.
    repeated_ids: Vec<ConnectionId>,
}

impl UnconfirmedTrims {
    /// Adds a connection that is not tracked yet.
    pub fn insert(&mut self, connection_id: ConnectionId, account_id: AccountId, now: Instant) {
        self.checks.push_back((now + CHECK_DELAY, account_id.shard_hash(), connection_id));
    }

    /// Makes the next rounds submit the unconfirmed trims of the accounts in `range` again.
    pub fn repeat_range(&mut self, range: HashRange) {
        let checks = self.checks.iter().filter(|&&(_, hash, _)| range.contains(hash));
        self.repeated_ids.extend(checks.map(|&(_, _, connection_id)| connection_id));
    }

    pub fn has_repetitions(&self) -> bool {
        !self.repeated_ids.is_empty()
    }
}

impl DevicesView<'_> {
    /// Submits this round's share of the trims that may be lost.
    pub fn repeat_lost_trims(&mut self) -> Result<(), StorageError> {
        for _ in 0..self.context.options.connection_batch_count {
            let Some(connection_id) = self.state.unconfirmed_trims.repeated_ids.pop() else { break };
            self.resubmit_trim(connection_id)?;
        }
        Ok(())
    }

    /// Forgets the connections whose checks are due and whose trims are applied. Its work follows the rate of `Ack`s.
    pub fn confirm_trims(&mut self) -> Result<(), StorageError> {
        let (checks, now) = (&mut self.state.unconfirmed_trims.checks, self.context.now.instant);
        while let Some((_, hash, connection_id)) = checks.pop_front_if(|&mut (check_at, ..)| check_at <= now) {
            let Some(session) = self.state.connections.get_session(connection_id) else { continue };
            if session.has_unapplied_trim(self.shards)? {
                checks.push_back((now + CHECK_DELAY, hash, connection_id));
            } else {
                session.delivery.has_unconfirmed_trim = false;
            }
        }
        Ok(())
    }
}

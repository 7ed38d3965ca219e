//! Keeps a disk from a lost history from winning a recovery by its higher terms.
//!
//! Voters that all reboot with old disks resume in the same generation, and may stay below the terms that they have
//! forgotten. But each disk that answers their survey stores the asking node's claim, and has a term below the fence.
//! So a disk that lacks that claim, and yet has entries above that fence, is from the history that was lost before.

use ruvo_protocol::NodeId;

use super::Replica;
use crate::LogPosition;
use crate::context::Context;
use crate::message::Body;
use crate::wal_record::{LostTerms, Resumption};

impl Replica {
    /// Call it before a request or an answer of a survey, so that `node` never reports or adopts a log of a lost history.
    pub(super) fn send_resumption(&self, node: NodeId, context: &mut Context) {
        if let Some(resumption) = self.recovery.fences.resumption {
            self.send_now(node, Body::Resumption(resumption), context);
        }
    }

    pub(super) fn handle_resumption(&mut self, from: NodeId, resumption: Resumption, context: &mut Context) {
        let lost_terms = LostTerms { first: resumption.fence_term, last: self.opened_term };
        let is_recorded = |it: LostTerms| it.first <= lost_terms.first && it.last >= lost_terms.last;
        if lost_terms.first <= lost_terms.last
            && context.incarnations.has_missed_claim(from, resumption.claim)
            && !self.recovery.fences.lost_terms.is_some_and(is_recorded)
        {
            tracing::error!(shard = %self.shard, "the log is from a history that the voters have since replaced");
            self.recovery.fences.lost_terms = Some(lost_terms);
            self.require_write(context);
        }
    }

    /// Returns the term of the last entry if that is from the lost history. It may have been committed although the disk,
    /// which stores the commit index later, cannot prove that to a leader. Only devices need the epoch that follows.
    pub(super) fn find_lost_history_term(&self) -> Option<u64> {
        let position = self.log().last_position();
        let is_lost = self.demote_lost_position(position) != position;
        (is_lost && self.membership.active.range().is_some()).then_some(position.term)
    }

    /// Returns `position`, or one below every entry of the later history if it is from the lost one. That still outranks
    /// their common entries, so nothing is given up for a history without an entry.
    pub(super) fn demote_lost_position(&self, position: LogPosition) -> LogPosition {
        match self.recovery.fences.lost_terms {
            Some(LostTerms { first, last }) if (first..=last).contains(&position.term) => {
                LogPosition { term: first - 1, ..position }
            }
            _ => position,
        }
    }
}

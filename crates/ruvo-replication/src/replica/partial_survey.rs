//! The further steps of a survey that ends without a silent voter, which may be a leader or a candidate that counts a
//! promise which the replica has forgotten.
//!
//! | Promise | What keeps the silent voter from completing a quorum with it |
//! |---|---|
//! | An acknowledgement | The other voters store the fence *before* they report their logs, and then refuse that leader |
//! | A vote | Their own votes carry the node's new incarnation, so that candidate [drops it](Replica::discard_vote) |
//!
//! `journal/five-voters.md` has the argument, and the runs that lose entries without these rules.

use super::Replica;
use crate::context::Context;

impl Replica {
    /// Returns whether the node's claim, if it has one, is newer than the replica's forgotten promises. Otherwise renews it.
    pub(super) fn require_new_claim(&self, context: &mut Context) -> bool {
        let old_claim = context.incarnations.find_claim().filter(|&claim| Some(claim) == self.forgotten_claim);
        old_claim.inspect(|&claim| context.incarnations.renew_claim(claim)).is_none()
    }

    /// Returns whether every report follows the survey's fence. Otherwise it sends the fence, which the first call puts
    /// above `highest_term`, or evaluates the other reports.
    pub(super) fn require_stored_fence(&mut self, highest_term: u64, context: &mut Context) -> bool {
        let Some(survey) = &mut self.recovery.survey else { return false };
        let Some(fence_term) = survey.fence_term else {
            survey.fence_term = Some(highest_term + 1);
            self.step_down(highest_term + 1, context);
            self.send_recovery_requests(context);
            return false;
        };
        let has_earlier_report = survey.remove_reports(|report| report.term < fence_term);
        if has_earlier_report {
            self.evaluate_survey(context);
        }
        !has_earlier_report
    }

    /// Leaves the terms below `term`. The report that follows waits until that is durable.
    pub(super) fn handle_survey_fence(&mut self, term: u64, context: &mut Context) {
        if term <= self.raft.term() {
            return;
        }
        if self.is_leader() || self.leader().is_none() {
            self.handle_term_fence(term, context);
        } else {
            self.step_down(term, context);
        }
    }
}

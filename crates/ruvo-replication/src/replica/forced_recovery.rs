//! An operator ends one replica's survey without the missing answers, and the waiting replicas that answered follow it.

use ruvo_protocol::ShardId;

use super::Replica;
use crate::context::Context;
use crate::message::{Body, ForcedRecovery};
use crate::position::extract_generation;
use crate::{ForceRecoveryError, RecoveryPlan, RecoveryScope};

impl Replica {
    pub fn force_recovery(
        &mut self,
        scope: RecoveryScope,
        next_shard: Option<(ShardId, u64)>,
        dry_run: bool,
        context: &mut Context,
    ) -> Result<RecoveryPlan, ForceRecoveryError> {
        let shard = self.shard;
        self.recovery.remove_expired_reports();
        let result =
            self.collect_reports().filter(|result| result.voters.contains(&self.node_id()) && !self.is_log_only());
        let result = result.ok_or(ForceRecoveryError::NotWaiting { shard })?;
        let has_quorums = result.has_quorums(|_| true);
        let (source, last_position) = result.find_best_usable_log().filter(|_| has_quorums).ok_or({
            let (running_count, quorum) = (result.reports.len(), raft::majority(result.voters.len()));
            ForceRecoveryError::NoQuorum { shard, running_count, quorum: quorum.max(running_count + 1) }
        })?;
        if !result.can_commit() {
            return Err(ForceRecoveryError::NoFullQuorum { shard });
        }
        let validities = result.reports.iter().map(|(&node, report)| (report.proof_validity, node));
        let own_validity = (self.shutdown.compute_remaining_validity(context), self.node_id());
        let (validity, node) = validities.fold(own_validity, Ord::max);
        if !validity.is_zero() {
            return Err(ForceRecoveryError::ValidProof { shard, node, remaining_s: validity.as_secs() + 1 });
        }
        let abandoned_nodes = Vec::from_iter(result.list_missing_nodes());
        let ticket_validity_s = self.compute_unknown_ticket_validity(&abandoned_nodes, context).as_secs();
        if !dry_run {
            tracing::warn!(%shard, ?abandoned_nodes, "forcing a recovery");
            let (highest_term, is_candidate) = (result.find_highest_term(), result.is_candidate(source));
            let peer_reports = result.reports.iter().filter(|&(&node, _)| node != self.node_id());
            let recovery_ids = Vec::from_iter(peer_reports.filter_map(|(&node, it)| Some((node, it.recovery_id?))));
            self.override_conflicting_removal();
            let target = self.adopt_fence(highest_term, last_position, true, context);
            self.nominate_source(source, is_candidate, true);
            let committed = self.newest_committed_configuration();
            let scoped_configuration = match scope {
                // A new, empty state has no hashes to take back.
                RecoveryScope::FormerRange if target == last_position => committed.build_without_splits_after(target),
                RecoveryScope::FormerRangeBefore { child, first_hash } if target == last_position => {
                    let former = committed.build_without_splits_after(target);
                    former.as_ref().unwrap_or(committed).build_lost_split(child, first_hash, target).or(former)
                }
                // Only the controller may know of this split.
                _ => next_shard.and_then(|(child, first_hash)| committed.build_lost_split(child, first_hash, target)),
            };
            // The operator's decision counts as committed, and any voter may be the one that logs it.
            if let Some(configuration) = scoped_configuration {
                self.observe_configuration(&configuration, context);
                self.list_other_members().for_each(|node| self.send_configuration(node, context));
            }
            let build_notice = |(node, recovery_id)| (node, ForcedRecovery { recovery_id, target });
            self.forced_recovery_notices = recovery_ids.into_iter().map(build_notice).collect();
            self.announce_forced_recovery(context);
        }
        Ok(RecoveryPlan { shard, source, last_position, abandoned_nodes, ticket_validity_s })
    }

    pub(super) fn announce_forced_recovery(&mut self, context: &mut Context) {
        if self.leader().is_some() {
            self.forced_recovery_notices.clear();
        }
        for (node, notice) in self.forced_recovery_notices.clone() {
            self.send_configuration(node, context);
            self.send_when_durable(node, Body::ForcedRecovery(notice), context);
        }
    }

    /// Joins the generation of `term`. A replica with another `recovery_id` may have had entries of that generation, and
    /// lost them, so it must wait for every answer.
    pub(super) fn follow_forced_recovery(&mut self, term: u64, notice: ForcedRecovery, context: &mut Context) {
        if self.recovery.find_recovery_id() == Some(notice.recovery_id)
            && self.shutdown.compute_remaining_validity(context).is_zero()
        {
            tracing::warn!(shard = %self.shard, "following a forced recovery");
            self.override_conflicting_removal();
            let starts_generation = extract_generation(self.membership.overridden_version) >= extract_generation(term);
            self.adopt_fence(term.max(self.raft.term()), notice.target, starts_generation, context);
        }
    }
}

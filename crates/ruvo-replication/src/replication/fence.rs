//! Applies the evidence that this node's disk, or a peer's, is not the current one.

use ruvo_protocol::NodeId;

use super::Replication;
use crate::context::Context;
use crate::incarnations::{IncarnationHeader, NoticeAction};
use crate::replica::Replica;
use crate::{Event, ReplicaCondition};

impl Replication {
    /// Tells whether the node knows which bootstrap of the cluster it belongs to, which is the default. Until then its
    /// peers may be from a second one, whose incarnations must fence no disk of the first.
    pub fn set_bootstrap_known(&mut self, is_known: bool) {
        self.context.incarnations.set_provisional(!is_known);
    }

    /// Returns whether the message with `header` from `node` passes the fence.
    pub(super) fn check_incarnation(&mut self, node: NodeId, header: &IncarnationHeader) -> bool {
        // Two nodes with old disks can fence each other, so the notice in a fenced message counts too.
        match header.notice.and_then(|notice| self.context.incarnations.handle_notice(node, notice)) {
            Some(NoticeAction::Stop) => self.context.emit(Event::ProcessReplaced),
            Some(NoticeAction::Recover) => {
                tracing::error!("this node has run with another disk, so its replicas recover");
                self.recover_all_replicas(false, ReplicaCondition::Lost);
            }
            None => {}
        }
        if header.lacking_record.is_some_and(|it| self.context.incarnations.handle_lacking_record(it)) {
            tracing::error!(%node, "that node has heard of writes that the disk lacks, so its replicas recover");
            // The controller has no acknowledged sends, and its leader asks every node for a newer map. As lost, a majority
            // of its replicas would stop every shard until an operator acts.
            self.recover_all_replicas(true, ReplicaCondition::Recovering);
        }
        for (member, number) in header.list_numbers(node) {
            if self.context.incarnations.raise_peer_number(member, number) {
                self.update_all_replicas(|replica, context| {
                    replica.repeat_recovery_request(member, context);
                    replica.discard_vote(member, context);
                });
            }
        }
        self.context.incarnations.check_header(node, header)
    }

    pub(super) fn tick_incarnations(&mut self) {
        self.context.incarnations.tick().for_each(|node| self.context.peers.send_empty_message(node));
        let Context { incarnations, wall_time_ms, random, .. } = &mut self.context;
        // A disk that was replaced under an earlier release has such a number too, and must not claim before it is current.
        let mut statuses = self.replicas.values().map(Replica::status);
        if incarnations.has_inherited_number() && statuses.all(|status| status.is_current && status.leader.is_some()) {
            incarnations.start_new_claim(*wall_time_ms, random);
        }
    }

    /// Tells the peers of the claim that has become durable, since two followers exchange nothing.
    pub(super) fn handle_durable_claim(&mut self) {
        self.update_all_replicas(Replica::handle_durable_claim);
        Vec::from_iter(self.list_peers()).into_iter().for_each(|node| self.context.peers.mark_due(node));
    }

    /// All replicas share the WAL, so the others may have forgotten their promises too.
    pub(super) fn recover_if_disk_is_behind(&mut self) {
        if std::mem::take(&mut self.context.is_disk_behind) {
            tracing::error!("the disk lacks entries that it acknowledged, so its replicas recover");
            // The holder of the node's claim may have acknowledged them, and may still run.
            self.recover_all_replicas(true, ReplicaCondition::Lost);
        }
    }

    /// Makes every replica leave Raft, and recover as lost, or in `controller_condition` if it has no range.
    fn recover_all_replicas(&mut self, keeps_number: bool, controller_condition: ReplicaCondition) {
        self.context.incarnations.abandon_claim(keeps_number);
        // Votes and acknowledgements from before would now pass the fence.
        self.context.peers.discard_messages();
        self.update_all_replicas(|replica, context| {
            replica.discard_held_messages();
            let has_range = replica.newest_committed_configuration().range().is_some();
            replica.start_recovery(if has_range { ReplicaCondition::Lost } else { controller_condition }, context);
        });
    }
}

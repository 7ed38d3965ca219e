//! A degraded or withdrawn node asks the nodes whose messages it relays to take another path.

use ruvo_protocol::NodeId;

use super::RoutingView;
use crate::peer_wire::Probe;
use crate::peer_wire::peer_message::Kind;

impl RoutingView<'_> {
    pub fn handle_hop_withdrawal(&mut self, hop: NodeId) {
        self.state.paths.record_withdrawn_hop(hop, self.context.now.instant);
    }

    /// Tells `node_id`, an end of a relayed message, if this node is withdrawn.
    pub(super) fn announce_withdrawal(&mut self, node_id: NodeId) {
        if self.is_withdrawn() && self.state.notified_node_ids.insert(node_id) {
            self.context.output.send_to_peer(node_id, Kind::HopWithdrawal(Probe {}));
        }
    }

    pub(super) fn repeat_withdrawal_notices(&mut self) {
        for node_id in std::mem::take(&mut self.state.notified_node_ids) {
            if self.context.cluster_map.has_member(node_id) {
                self.announce_withdrawal(node_id);
            }
        }
    }

    fn is_withdrawn(&self) -> bool {
        let replication = &self.context.replication;
        replication.get_withdrawal_reason(self.context.node_id).or(replication.load().degradation_reason).is_some()
    }
}

//! Executes a node's effects on real sockets and threads.

use std::collections::BTreeMap;

use ruvo_node::{Effect, JobResult, Node, Runtime};
use ruvo_protocol::NodeId;
use ruvo_push::Dispatcher;
use ruvo_storage::StorageError;

use crate::jobs::JobRunner;
use crate::push::submit_wake_up;
use crate::transport::{DeviceCommand, Transport, list_peer_addresses, list_refused_nodes};

pub(crate) struct RelayRuntime {
    pub node_id: NodeId,
    pub transport: Transport,
    pub peer_address_overrides: BTreeMap<NodeId, String>,
    pub jobs: JobRunner<JobResult>,
    pub push: Option<Dispatcher>,
}

impl Runtime for RelayRuntime {
    fn execute_effect(&mut self, effect: Effect, node: &Node) {
        let Transport { devices, peers, .. } = &mut self.transport;
        match effect {
            Effect::SendToDevice { connection_id, frame } => {
                devices.apply_command(connection_id, DeviceCommand::Send(frame))
            }
            Effect::DeviceLoggedIn { connection_id } => {
                devices.apply_command(connection_id, DeviceCommand::LiftLoginLimit)
            }
            Effect::CloseDevice { connection_id } => devices.apply_command(connection_id, DeviceCommand::Close),
            Effect::SendToPeer { node_id, frame } => peers.send(node_id, frame),
            Effect::RefusePeer { node_id } => peers.refuse_process(node_id),
            Effect::UpdatePeers => {
                let cluster_map = node.cluster_map();
                let addresses = list_peer_addresses(self.node_id, cluster_map, &self.peer_address_overrides);
                peers.update_peers(
                    addresses,
                    list_refused_nodes(self.node_id, cluster_map),
                    node.list_replication_peers(),
                );
                devices.ingress.iter().for_each(|ingress| ingress.update_addresses(cluster_map));
            }
            Effect::WakeDevice(wake_up) => self.push.iter().for_each(|push| submit_wake_up(push, &wake_up)),
            Effect::CancelWakeUp { device } => self.push.iter().for_each(|push| push.cancel(device)),
            Effect::ReplacePushToken { device, token } => {
                if let (Some(push), Ok(token)) = (&self.push, token.parse()) {
                    push.replace_token(device, token);
                }
            }
            Effect::RunJob(job) => self.jobs.submit(job),
        }
    }

    fn write_to_peers(&mut self) {
        self.transport.peers.flush();
    }

    fn write_to_devices(&mut self) -> bool {
        self.transport.devices.write_connections()
    }

    fn poll_job_result(&mut self) -> Option<Result<JobResult, StorageError>> {
        self.jobs.poll_result()
    }
}

//! What a round needs from the program that runs the node.

use ruvo_storage::StorageError;

use crate::{Effect, JobResult, Node};

/// The sockets and threads around a [`Node`], real or simulated. [`Node::run_round`] calls it.
pub trait Runtime {
    /// Starts or queues `effect` of `node`.
    fn execute_effect(&mut self, effect: Effect, node: &Node);

    /// Writes the frames that are queued for peers.
    fn write_to_peers(&mut self) {}

    /// Writes to some of the devices that have queued frames, and returns whether it must be called again.
    fn write_to_devices(&mut self) -> bool {
        false
    }

    /// Returns the result of a job that has ended during this round. The runtime must then start another round.
    fn poll_job_result(&mut self) -> Option<Result<JobResult, StorageError>> {
        None
    }
}

/// Collects the effects of a round for its caller.
impl Runtime for Vec<Effect> {
    fn execute_effect(&mut self, effect: Effect, _: &Node) {
        self.push(effect);
    }
}

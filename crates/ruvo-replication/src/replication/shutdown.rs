//! The two phases of a clean shutdown: the transfer of leaderships, and the proofs that the disk is current.

use super::Replication;
use crate::replica::{LEASE_TICKS, Replica};

/// A voter that has not answered a request for a ticket after this long counts as silent.
const TICKET_TIMEOUT_TICKS: u32 = 5;
/// After this long the process exits without the proofs that its disk has not written.
const EXIT_TIMEOUT_TICKS: u32 = LEASE_TICKS as u32;

/// The last phase of a shutdown.
#[derive(Default)]
pub(super) struct Exit {
    elapsed_ticks: u32,
    /// Whether each replica needs no proof, can get none, or has a durable one.
    has_all_proofs: bool,
}

impl Replication {
    /// Transfers every leadership to another replica, and accepts no more. The node otherwise continues to work.
    pub fn begin_shutdown(&mut self) {
        self.context.is_shutting_down = true;
        self.update_all_replicas(Replica::transfer_leadership_if_needed);
    }

    /// Starts the last phase of a shutdown unless it has started, and returns whether the process may exit.
    ///
    /// Each replica whose recovery would wait for a silent voter leaves Raft, with a proof that its disk is current.
    pub fn finish_shutdown(&mut self) -> bool {
        if self.exit.is_none() {
            (self.context.is_shutting_down, self.unfinished_flush) = (true, Some(self.context.instant));
            self.update_all_replicas(Replica::request_tickets);
        }
        let exit = self.exit.get_or_insert_default();
        exit.has_all_proofs || exit.elapsed_ticks >= EXIT_TIMEOUT_TICKS
    }

    pub(super) fn tick_exit(&mut self) {
        if let Some(exit) = &mut self.exit {
            exit.elapsed_ticks += 1;
            self.update_all_replicas(Replica::request_tickets);
        }
    }

    pub(super) fn advance_exit(&mut self) {
        let Some(Exit { elapsed_ticks, .. }) = self.exit else { return };
        let mut has_all_proofs = true;
        self.update_all_replicas(|replica, context| {
            has_all_proofs &= replica.write_proof_if_needed(elapsed_ticks >= TICKET_TIMEOUT_TICKS, context);
        });
        self.exit = Some(Exit { elapsed_ticks, has_all_proofs });
    }
}

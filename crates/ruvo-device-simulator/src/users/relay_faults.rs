//! What the relay's operator does: outages, backups and restores.

use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use ruvo_protocol::{AccountId, NodeId};

use super::{CALL_TIMEOUT, Users};
use crate::monitor;
use crate::record::{Action, Conversation, DeviceNumber, NEVER, Operation};
use crate::system::{self, Time};
use crate::world::{self, Backup, Relay};

const CHECKPOINT_DURATION: Duration = Duration::from_millis(300);
/// Longer than any frame or job is in flight.
const RESTART_DELAY: Duration = Duration::from_millis(100);
/// The shards have leaders this long after their nodes started.
const ELECTION_DURATION: Duration = Duration::from_secs(10);

impl Users {
    /// Starts all nodes, or stops two, which leaves some shards unavailable.
    pub(super) fn toggle_nodes(&mut self) {
        if !world::access(|world| world.relay.is_fully_running()) {
            return start_nodes();
        }
        self.record.borrow_mut().first_outage_at.get_or_insert(system::get_time());
        let first_index = self.random.random_range(0..self.scenario.node_count);
        stop_nodes([first_index, (first_index + 1) % self.scenario.node_count]);
    }

    /// Checks that a message between two accounts does not wait for the shards of others.
    pub(super) fn send_during_outage(&mut self, sender: DeviceNumber) {
        let peer = self.choose_other_account(sender);
        let Some(&recipient) = self.list_account_devices(peer).first() else { return };
        let account_ids = [self.get_account(sender), peer].map(|account| self.get_account_id(account));
        let is_applicable =
            |relay: &Relay| !relay.is_fully_running() && account_ids.iter().all(|id| relay.can_serve_account(*id));
        if !world::access(|world| is_applicable(&world.relay)) {
            return;
        }
        for device in [sender, recipient] {
            // A login shows whether the device can use the relay at all.
            if self.call(device, |client| client.list_blocked_accounts(CALL_TIMEOUT)).is_err() {
                return;
            }
            self.connect_device(device);
        }
        let Some(conversation) = self.open_conversation_with(sender, peer) else { return };
        let Some(receipt) = self.submit_action(sender, conversation, Action::Send, Time::ZERO) else { return };
        world::run_for(CALL_TIMEOUT);
        let record = Rc::clone(&self.record);
        let number = record.borrow().message_numbers[&receipt.operation_id];
        // It must follow its device's earlier operation in a logged group, which needs that group's shard.
        let needs_unavailable_shard = |it: &Operation| {
            let Conversation { id, direct_accounts, is_imported } = record.borrow().conversations[it.conversation];
            world::access(|world| {
                // Only its first entry tells the group of an import's log.
                let mut log_ids = world.network.requested_log_ids.get(&sender).cloned().unwrap_or_default();
                log_ids.retain(|log_id| if is_imported { log_id.is_import() } else { log_id.0 == id.0 });
                direct_accounts.is_none() && log_ids.iter().any(|it| !world.relay.can_serve_account(AccountId(it.0)))
            })
        };
        let is_waiting = |it: &Operation| it.device == sender && it.settled_at == NEVER && needs_unavailable_shard(it);
        let is_shared = |it: &Operation| {
            matches!(it.action, Action::Send | Action::Edit { .. } | Action::Delete(_) | Action::SetState(_))
        };
        if record.borrow().operations.iter().any(|it| is_shared(it) && is_waiting(it)) {
            return;
        }
        if let Ok(true) = self.call(recipient, |client| monitor::is_silently_missing(client, &record.borrow(), number))
        {
            let description = format_args!("#{number} waits for an unavailable shard of another account");
            record.borrow_mut().report_violation("delayed_by_outage", recipient, description);
        }
    }

    pub(super) fn back_up_relay(&mut self) {
        self.relay_backup = Some(system::get_time()).zip(create_backup()).or(self.relay_backup.take());
    }

    /// Restores each shard from the last backup or from a current one, which starts an epoch and loses almost nothing.
    pub(super) fn restore_relay(&mut self) {
        let (backup_time, mut old_shard_ids) = (system::get_time(), Vec::new());
        let Some(((old_time, old_backup), mut backup)) = self.relay_backup.clone().zip(create_backup()) else { return };
        let old_share = self.choose(&[0.0, 0.5, 1.0, 1.0]);
        for (shard_id, stream) in old_backup.into_iter().filter(|_| self.random.random_bool(old_share)) {
            tracing::info!("shard {shard_id} returns to the earlier backup");
            backup.insert(shard_id, stream);
            old_shard_ids.push(shard_id);
        }
        stop_nodes(0..self.scenario.node_count);
        tracing::info!("the relay is restored");
        world::access(|world| world.relay.restore_backup(&backup));
        self.record.borrow_mut().note_relay_restore(|account_id| {
            let shard_id = world::access(|world| world.relay.find_shard_id(account_id));
            if old_shard_ids.contains(&shard_id) { old_time } else { backup_time }
        });
        start_nodes();
    }

    /// Lets `duration` pass while nothing runs.
    pub(super) fn skip_time(&mut self, duration: Duration) {
        self.list_devices().into_iter().for_each(|device| self.close_device(device));
        stop_nodes(0..self.scenario.node_count);
        tracing::info!("{} hours pass", duration.as_secs() / 3_600);
        world::run_for(duration);
        start_nodes();
    }
}

pub(super) fn start_nodes() {
    tracing::info!("all nodes run");
    world::access(|world| world.relay.start_nodes(&mut world.scheduler));
    world::run_for(ELECTION_DURATION);
}

pub(super) fn stop_nodes(indexes: impl IntoIterator<Item = u32>) {
    for node_id in indexes.into_iter().map(NodeId) {
        tracing::info!("node {node_id} stops");
        world::access(|world| world.relay.stop_node(node_id, &mut world.network, &mut world.scheduler));
    }
    world::run_for(RESTART_DELAY);
}

pub(super) fn create_backup() -> Option<Backup> {
    world::access(|world| world.relay.request_checkpoints());
    world::run_for(CHECKPOINT_DURATION);
    world::access(|world| world.relay.create_backup()).inspect(|_| tracing::info!("the relay is backed up"))
}

//! The end of a seed: the faults stop, every device comes online, and everybody must be able to talk.

use std::time::Duration;

use ruvo_client::Error;

use super::relay_faults::start_nodes;
use super::{CALL_TIMEOUT, Users};
use crate::record::{Action, DeviceNumber, NEVER, Operation, Stage};
use crate::system::{self, Time};
use crate::world;

/// The traffic has ended after this time without a send or a request. The SDK repeats some after a minute.
const IDLE_DURATION: Duration = Duration::from_secs(70);
const MAX_SETTLING_DURATION: Duration = Duration::from_mins(20);
/// The SDK repeats an unanswered sync request once a day.
const RETRY_DELAY: Duration = Duration::from_hours(25);

impl Users {
    pub(super) fn run_ending(&mut self) {
        tracing::info!("the faults stop");
        self.stage = Stage::Repairing;
        if !world::access(|world| world.relay.is_fully_running()) {
            start_nodes();
        }
        self.repair_accounts();
        self.settle_devices();
        self.list_active_devices().into_iter().for_each(|device| self.send_probes(device));
        self.settle_devices();
        if self.has_unfinished_work() {
            world::increment_counter("seeds_with_gaps_before_retry");
            let retried_at = system::get_time();
            self.wait_for_retries();
            // An add that was uploaded during the first retry can extend a gap to its group.
            let is_late_add =
                |it: &Operation| matches!(it.action, Action::Add(_)) && (retried_at..NEVER).contains(&it.settled_at);
            if self.record.borrow().operations.iter().any(is_late_add) {
                self.wait_for_retries();
            }
        }
        self.stage = Stage::Final;
        for device in self.list_devices() {
            if !self.sync_device(device) {
                self.record.borrow_mut().report_violation("dead_end", device, "its last sync failed");
            }
        }
    }

    fn wait_for_retries(&mut self) {
        self.skip_time(RETRY_DELAY);
        self.settle_devices();
    }

    /// Does what the documents ask of users after a loss.
    fn repair_accounts(&mut self) {
        // A device that a restored relay does not list needs one that does to connect first.
        for is_last_round in [false, false, true] {
            // A device may have been revoked before it completes its link.
            if is_last_round {
                self.complete_links();
            }
            for device in self.list_devices() {
                let result = self.call(device, |client| client.flush(CALL_TIMEOUT));
                if is_last_round && matches!(result, Err(Error::DeviceUnlisted | Error::DeviceRevoked)) {
                    self.lose_device(device);
                }
            }
        }
        for account in 0..self.scenario.active_account_count {
            let device = self.list_account_devices(account).first().copied().or_else(|| self.recover_account(account));
            let Some(device) = device else { continue };
            self.revoke_lost_devices(device);
            for account_id in self.call(device, |client| client.list_blocked_accounts(CALL_TIMEOUT)).unwrap_or_default()
            {
                self.log_action(device, format_args!("unblocks a{}", self.record.borrow().find_account(account_id)));
                // The last sync reports a device whose calls fail.
                let _ = self.call(device, |client| client.set_blocked(account_id, false, CALL_TIMEOUT));
            }
        }
    }

    /// Connects all devices, waits for the end of their traffic, and observes them.
    fn settle_devices(&mut self) {
        self.list_devices().into_iter().for_each(|device| self.connect_device(device));
        let started_at = system::get_time();
        loop {
            let (activity_time, device) = world::access(|world| world.network.last_activity);
            let remaining_time = (activity_time.max(started_at) + IDLE_DURATION).saturating_sub(system::get_time());
            if remaining_time.is_zero() {
                break;
            }
            if system::get_time() > started_at + MAX_SETTLING_DURATION {
                self.record.borrow_mut().report_violation("endless_traffic", device, "it still sends");
                break;
            }
            world::run_for(remaining_time);
        }
        self.stage = Stage::Settled;
        for device in self.list_devices() {
            self.sync_device(device);
        }
    }

    /// Sends a message to each conversation in which the device lists its account, and to each direct contact.
    fn send_probes(&mut self, device: DeviceNumber) {
        let account = self.get_account(device);
        let conversation_count = self.record.borrow().conversations.len();
        for conversation in 0..conversation_count {
            let direct_accounts = self.record.borrow().conversations[conversation].direct_accounts;
            let can_send = match direct_accounts {
                Some([own, peer] | [peer, own]) if own == account => {
                    self.open_conversation_with(device, peer).is_some()
                }
                Some(_) => false,
                None => {
                    let record = self.record.borrow();
                    let view = record.find_last_observation(device).and_then(|it| it.views.get(&conversation));
                    view.is_some_and(|view| view.members.contains_key(&account))
                }
            };
            if can_send && self.submit_action(device, conversation, Action::Send, Time::ZERO).is_none() {
                let description = format_args!("it cannot send to c{conversation}, of which it is a member");
                self.record.borrow_mut().report_violation("dead_end", device, description);
            }
        }
    }

    fn has_unfinished_work(&self) -> bool {
        let (devices, record) = (self.list_devices(), self.record.borrow());
        let mut observations = devices.iter().filter_map(|&device| record.find_last_observation(device));
        observations.any(|it| it.has_account_gap || it.views.values().any(|view| view.has_gap || view.has_private_gap))
            || record.operations.iter().any(|operation| operation.settled_at == NEVER)
    }
}

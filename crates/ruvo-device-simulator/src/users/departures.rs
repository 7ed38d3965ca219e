//! Devices that are not there to repair what they have sent: they vanish after an acknowledgement, or stay away for weeks.

use std::time::Duration;

use rand::RngExt;

use super::relay_faults::start_nodes;
use super::{CALL_TIMEOUT, Users};
use crate::record::{Action, DeviceNumber};
use crate::scenario::Feature;
use crate::system::Time;
use crate::world;

/// Longer than the interval of the SDK's daily work.
const DAY: Duration = Duration::from_hours(25);
/// Longer than the SDK waits for a recipient's keys.
const KEY_WAIT: Duration = Duration::from_secs(3);

impl Users {
    /// Kills `sender` as soon as its messages are acknowledged. Every other device then syncs without it.
    pub(super) fn send_and_vanish(&mut self, sender: DeviceNumber) {
        let peer = self.choose_other_account(sender);
        if let Some(&approver) = self.list_account_devices(peer).first()
            && self.scenario.has_feature(Feature::Link)
            && self.random.random()
        {
            // The sender's list of the peer's devices becomes outdated.
            self.close_device(sender);
            self.link_device(approver);
        }
        // A direct message does not wait for the mailbox, which may have the requests of new devices and new sessions.
        let mut receipts = Vec::new();
        if let Some(conversation) = self.open_conversation_with(sender, peer) {
            receipts.extend(self.submit_action(sender, conversation, Action::Send, Time::ZERO));
        }
        for _ in 0..self.choose(&[0, 0, 1, 2]) {
            receipts.extend(self.perform_action(sender, |_, _, _| Some(Action::Send)));
        }
        let is_outage = !world::access(|world| world.relay.is_fully_running());
        if let Some(receipt) = receipts.last() {
            // The next delete may find the messages encrypted, and their keys not yet sent.
            let timeout = if is_outage { KEY_WAIT } else { Duration::from_millis(self.random.random_range(1..=200)) };
            self.wait_for_acknowledgement(sender, receipt, timeout);
        }
        if self.random.random() {
            receipts.extend(self.perform_action(sender, |this, account, view| {
                let operations = &this.record.borrow().operations;
                let mut messages = view.messages.iter().filter(|it| it.revision.is_some()).map(|it| it.number);
                messages.rfind(|&number| operations[number].account == account).map(Action::Delete)
            }));
        }
        if is_outage {
            start_nodes();
        }
        receipts.iter().for_each(|receipt| self.wait_for_acknowledgement(sender, receipt, CALL_TIMEOUT));
        match self.scenario.has_feature(Feature::Recovery) && self.random.random_bool(0.2) {
            true => self.lose_device(sender),
            false => self.crash_device(sender),
        }
        self.sync_other_devices(sender);
    }

    /// Keeps `device` closed while all others sync every day. It then sends before it receives anything.
    pub(super) fn stay_away(&mut self, device: DeviceNumber) {
        for _ in 0..self.choose(&[14, 30]) {
            self.skip_time(DAY);
            self.sync_other_devices(device);
        }
        self.send_and_vanish(device);
    }

    fn sync_other_devices(&mut self, absent_device: DeviceNumber) {
        for device in self.list_active_devices().into_iter().filter(|&device| device != absent_device) {
            self.sync_device(device);
            self.end_call(device);
        }
    }
}

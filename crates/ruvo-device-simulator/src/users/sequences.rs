//! Sequences of actions that independent draws almost never produce.

use rand::RngExt;

use super::Users;
use crate::record::{Action, DeviceNumber, Observation};
use crate::scenario::Feature;
use crate::system::Time;

impl Users {
    /// In a new group, a member blocks `admin` and leaves, after `admin` has added another account.
    pub(super) fn leave_during_block(&mut self, admin: DeviceNumber) {
        let [member, added] = [(); 2].map(|()| self.choose_other_account(admin));
        let Some(&member) = self.list_account_devices(member).first().filter(|_| member != added) else { return };
        if !self.scenario.has_feature(Feature::Membership) {
            return;
        }
        let Some(group) = self.create_group_with(admin, vec![self.get_account(admin), self.get_account(member)]) else {
            return;
        };
        self.sync_device(admin);
        let lists_group = |it: &Observation| it.views.contains_key(&group);
        if !self.sync_device(member) || !self.record.borrow().find_last_observation(member).is_some_and(lists_group) {
            return;
        }
        self.set_blocked(member, self.get_account(admin), true);
        self.submit_action(admin, group, Action::Add(added), Time::ZERO);
        self.run_sync_rounds();
        self.submit_action(member, group, Action::Remove(self.get_account(member)), Time::ZERO);
        self.sync_device(member);
        if self.random.random() {
            self.set_blocked(member, self.get_account(admin), false);
        }
    }

    /// Restores `device` from a backup that lacks its last messages, and sends further ones.
    pub(super) fn send_around_restore(&mut self, device: DeviceNumber) {
        self.back_up_device(device);
        self.send_messages(device);
        self.sync_device(device);
        self.restore_device(device);
        self.send_messages(device);
        self.sync_device(device);
    }

    /// Syncs every active device often enough for a request, its answer, and the upload that the answer allows.
    fn run_sync_rounds(&mut self) {
        for device in self.list_active_devices().repeat(3) {
            self.sync_device(device);
            self.end_call(device);
        }
    }
}

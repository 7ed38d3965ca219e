//! The start of a seed with `--imports`: groups from before logs, and the upgrade of all devices.
//!
//! A device acts in such a group only while it has all changes of its members, so no promise of logged groups is broken
//! before the upgrade. The other devices fall behind, and some operations are still in their outboxes then.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Activity, CALL_TIMEOUT, Users};
use crate::record::{DeviceNumber, NEVER};
use crate::scenario::Feature;
use crate::{system, world};

/// The activities before the upgrade, each with its weight and the feature that it needs.
const ACTIVITIES: [(Activity, u32, Option<Feature>); 10] = [
    (Activity::CreateGroup, 2, None),
    (Activity::Send, 8, None),
    (Activity::Edit, 1, None),
    (Activity::Delete, 1, None),
    (Activity::SetState, 3, None),
    (Activity::Close, 3, None),
    (Activity::ChangeMembers, 10, Some(Feature::Membership)),
    (Activity::Expire, 2, Some(Feature::Expiry)),
    (Activity::BackUpDevice, 2, Some(Feature::DeviceRestore)),
    (Activity::BackUpRelay, 1, Some(Feature::RelayRestore)),
];

impl Users {
    pub(super) fn run_phase_before_logs(&mut self) {
        let has_feature = |feature: Option<Feature>| feature.is_none_or(|it| self.scenario.has_feature(it));
        let activities: Vec<_> = ACTIVITIES.into_iter().filter(|it| has_feature(it.2)).collect();
        let choose_activity = |this: &mut Self| {
            let activity = activities.choose_weighted(&mut this.random, |it| it.1).expect("the weights are positive");
            (activity.0, this.choose(&this.list_active_devices()))
        };
        for _ in 0..self.choose(&[2, 8, 20]) {
            self.complete_operations();
            let (activity, device) = choose_activity(self);
            if !activity.creates_operations() || self.has_all_operations(device) {
                self.perform_activity_on(activity, device);
            }
        }
        self.complete_operations();
        self.list_devices().into_iter().for_each(|device| self.close_device(device));
        self.record.borrow_mut().upgraded_at = system::get_time();
        self.is_offline = true;
        for _ in 0..self.random.random_range(0..8) {
            let (activity, device) = choose_activity(self);
            self.perform_activity_on(activity, device);
        }
        self.upgrade_devices();
    }

    pub(super) fn upgrade_devices(&mut self) {
        self.list_devices().into_iter().for_each(|device| self.close_device(device));
        tracing::info!("all devices are upgraded");
        (self.is_before_logs, self.is_offline) = (false, false);
    }

    /// Unlike [`Self::perform_activity`], it makes no other device act.
    fn perform_activity_on(&mut self, activity: Activity, device: DeviceNumber) {
        match activity {
            Activity::ChangeMembers => _ = self.try_member_change(device),
            _ => self.perform_activity(activity, device),
        }
    }

    /// Syncs `device`, and returns whether it then shows no gap.
    fn has_all_operations(&mut self, device: DeviceNumber) -> bool {
        self.sync_device(device) && {
            let record = self.record.borrow();
            let observation = record.find_last_observation(device).expect("the device has synced");
            !observation.has_account_gap && observation.views.values().all(|view| !view.has_gap)
        }
    }

    /// Syncs each device until its outbox is empty.
    fn complete_operations(&mut self) {
        let deadline = system::get_time() + CALL_TIMEOUT;
        while system::get_time() < deadline {
            let device = self.record.borrow().operations.iter().find(|it| it.settled_at == NEVER).map(|it| it.device);
            let Some(device) = device else { return };
            self.sync_device(device);
            world::run_for(Duration::from_millis(10));
        }
    }
}

impl Activity {
    fn creates_operations(self) -> bool {
        !matches!(self, Self::Close | Self::Expire | Self::BackUpDevice | Self::BackUpRelay)
    }
}

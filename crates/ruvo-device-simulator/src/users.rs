//! The users: each step is one action on one device, or one fault. They decide by what their devices show.

mod conversations;
mod departures;
mod device_pairs;
mod devices;
mod ending;
mod enrollment;
mod files;
mod imports;
mod relay_faults;
mod sequences;
mod settings;
mod theft;

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use ruvo_client::{ClientConfig, RecoveryKey};

use self::devices::App;
pub use self::files::FileTransfers;
pub use self::settings::SettingChanges;
pub use self::theft::Theft;
use crate::record::{AccountNumber, DeviceNumber, NEVER, Record, Stage};
use crate::scenario::{Feature, SHORT_RETENTION, Scenario};
use crate::system::Time;
use crate::world::{self, Backup};

/// Long enough for any call while the relay runs.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Activity {
    OpenDirect,
    CreateGroup,
    Send,
    Edit,
    Delete,
    MarkRead,
    SetState,
    ChangeMembers,
    Open,
    Sync,
    Connect,
    Close,
    Wait,
    Block,
    Prune,
    Link,
    CompleteLink,
    Revoke,
    Recover,
    BackUpDevice,
    RestoreDevice,
    Crash,
    ResetConnection,
    Expire,
    BackUpRelay,
    RestoreRelay,
    ToggleNodes,
    SetClock,
    SkipTime,
    SendDuringOutage,
    Damage,
    DamageHeader,
    LeaveDuringBlock,
    SendAroundRestore,
    SendAndVanish,
    StayAway,
}

/// Each activity's usual weight, and the feature that it needs.
const ACTIVITIES: [(Activity, u32, Option<Feature>); 34] = [
    (Activity::OpenDirect, 4, None),
    (Activity::CreateGroup, 2, None),
    (Activity::Send, 36, None),
    (Activity::Edit, 6, None),
    (Activity::Delete, 4, None),
    (Activity::MarkRead, 5, None),
    (Activity::SetState, 7, None),
    (Activity::Open, 3, None),
    (Activity::Sync, 20, None),
    (Activity::Connect, 4, None),
    (Activity::Close, 5, None),
    (Activity::Wait, 3, None),
    (Activity::ChangeMembers, 16, Some(Feature::Membership)),
    (Activity::Block, 4, Some(Feature::Block)),
    (Activity::LeaveDuringBlock, 1, Some(Feature::Block)),
    (Activity::Prune, 3, Some(Feature::Prune)),
    (Activity::Link, 4, Some(Feature::Link)),
    (Activity::CompleteLink, 2, Some(Feature::Link)),
    (Activity::Revoke, 3, Some(Feature::Revocation)),
    (Activity::Recover, 2, Some(Feature::Recovery)),
    (Activity::BackUpDevice, 3, Some(Feature::DeviceRestore)),
    (Activity::RestoreDevice, 3, Some(Feature::DeviceRestore)),
    (Activity::SendAroundRestore, 1, Some(Feature::DeviceRestore)),
    (Activity::Crash, 4, Some(Feature::Crash)),
    (Activity::ResetConnection, 4, Some(Feature::Crash)),
    (Activity::Expire, 3, Some(Feature::Expiry)),
    (Activity::BackUpRelay, 2, Some(Feature::RelayRestore)),
    (Activity::RestoreRelay, 2, Some(Feature::RelayRestore)),
    (Activity::ToggleNodes, 4, Some(Feature::Outage)),
    (Activity::SendDuringOutage, 4, Some(Feature::Outage)),
    (Activity::Damage, 3, Some(Feature::Damage)),
    (Activity::DamageHeader, 8, Some(Feature::HeaderDamage)),
    (Activity::SetClock, 3, Some(Feature::Clock)),
    (Activity::SkipTime, 1, Some(Feature::Clock)),
];

pub struct Users {
    scenario: Scenario,
    random: Xoshiro256PlusPlus,
    directory: PathBuf,
    config: ClientConfig,
    record: Rc<RefCell<Record>>,
    /// By account.
    recovery_keys: Vec<RecoveryKey>,
    /// By device.
    apps: Vec<App>,
    /// With the time at which it began.
    relay_backup: Option<(Time, Backup)>,
    stage: Stage,
    /// Whether the devices still write groups as version 0.2.0 does.
    is_before_logs: bool,
    /// Whether every operation stays in its outbox.
    is_offline: bool,
}

impl Users {
    /// The thread's world must have started. The devices' stores will be in `directory`.
    pub fn new(scenario: Scenario, directory: &Path) -> Self {
        tracing::info!("{scenario:?}");
        let last_loss_at = if scenario.has_feature(Feature::Expiry) { NEVER } else { Duration::ZERO };
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(scenario.seed.rotate_left(16) ^ 2),
            is_before_logs: scenario.has_imports,
            scenario,
            directory: directory.to_owned(),
            config: world::access(|world| world.relay.build_client_config()),
            record: Rc::new(RefCell::new(Record { last_loss_at, ..Record::default() })),
            recovery_keys: Vec::new(),
            apps: Vec::new(),
            relay_backup: None,
            stage: Stage::Active,
            is_offline: false,
        }
    }

    pub fn run(&mut self) {
        self.set_up();
        if self.scenario.has_imports {
            self.run_phase_before_logs();
        }
        let mut weights = Vec::new();
        for (activity, weight, feature) in ACTIVITIES {
            if feature.is_none_or(|feature| self.scenario.has_feature(feature)) {
                let has_churn = self.scenario.has_churn && matches!(activity, Activity::ChangeMembers);
                let weight = if has_churn { 100 } else { weight };
                weights.push((activity, weight * self.choose(&[1, 1, 2, 3])));
            }
        }
        if self.scenario.has_departures {
            weights.extend([(Activity::SendAndVanish, 24), (Activity::StayAway, 4)]);
        }
        for _ in 0..self.scenario.action_count {
            let (activity, _) =
                *weights.choose_weighted(&mut self.random, |it| it.1).expect("the weights are positive");
            match self.list_active_devices().choose(&mut self.random) {
                Some(&device) => self.perform_activity(activity, device),
                None => break,
            }
            let max_delay_us = self.choose(&[100, 10_000, 100_000, 1_000_000]);
            world::run_for(Duration::from_micros(self.random.random_range(1..=max_delay_us)));
        }
        self.run_ending();
    }

    /// Closes every device, and returns the record.
    pub fn finish(mut self) -> Record {
        for device in self.list_devices() {
            self.close_device(device);
            self.record_stored_texts(device);
        }
        self.record.take()
    }

    fn set_up(&mut self) {
        for account in 0..self.scenario.active_account_count + self.scenario.passive_account_count {
            self.create_account(account);
        }
        if self.scenario.has_feature(Feature::RelayRestore) {
            self.back_up_relay();
        }
        for device in self.list_active_devices() {
            let can_have_devices = [Feature::Link, Feature::Revocation].map(|it| self.scenario.has_feature(it));
            if can_have_devices.contains(&true) && self.random.random_bool(0.4) {
                self.link_device(device);
            }
        }
        self.create_group(0);
    }

    fn perform_activity(&mut self, activity: Activity, device: DeviceNumber) {
        world::increment_counter(&format!("activities.{activity:?}"));
        match activity {
            Activity::OpenDirect => self.open_direct_conversation(device),
            Activity::CreateGroup => self.create_group(device),
            Activity::Send => self.send_messages(device),
            Activity::Edit => self.change_message(device, false),
            Activity::Delete => self.change_message(device, true),
            Activity::MarkRead => self.mark_read(device),
            Activity::SetState => self.set_state(device),
            Activity::ChangeMembers => self.change_members(device),
            Activity::Open => _ = self.call(device, |_| Ok(())),
            Activity::Sync => {
                self.sync_device(device);
                self.end_call(device);
            }
            Activity::Connect => self.connect_device(device),
            Activity::Close => self.close_device(device),
            Activity::Wait => world::run_for(Duration::from_secs(self.random.random_range(1..=5))),
            Activity::Block => self.toggle_block(device),
            Activity::Prune => self.prune_history(device),
            Activity::Link => self.link_device(device),
            Activity::CompleteLink => self.complete_links(),
            Activity::Revoke => self.revoke_any_device(device),
            Activity::Recover => self.recover_after_loss(self.get_account(device)),
            Activity::BackUpDevice => self.back_up_device(device),
            Activity::RestoreDevice => self.restore_any_device(),
            Activity::SendAroundRestore => self.send_around_restore(device),
            Activity::LeaveDuringBlock => self.leave_during_block(device),
            Activity::SendAndVanish => self.send_and_vanish(device),
            Activity::StayAway => self.stay_away(device),
            Activity::Crash => self.crash_device(device),
            Activity::ResetConnection => {
                self.log_action(device, "loses its connection");
                world::access(|world| world.network.reset_connection(device, &mut world.scheduler));
            }
            Activity::Expire => {
                self.close_device(device);
                tracing::info!("the retention passes");
                world::run_for(SHORT_RETENTION * 2);
            }
            Activity::BackUpRelay => self.back_up_relay(),
            Activity::RestoreRelay => self.restore_relay(),
            Activity::ToggleNodes => self.toggle_nodes(),
            Activity::SendDuringOutage => self.send_during_outage(device),
            Activity::DamageHeader => self.damage_header(device),
            Activity::Damage => self.damage_text(device),
            Activity::SetClock => self.set_clock(device),
            Activity::SkipTime => {
                let hour_count = self.choose(&[2, 25, 8 * 24, 100 * 24]);
                self.skip_time(Duration::from_hours(hour_count));
            }
        }
    }

    /// Returns the devices that are enrolled and not lost.
    fn list_devices(&self) -> Vec<DeviceNumber> {
        let devices = &self.record.borrow().devices;
        (0..devices.len()).filter(|&device| !devices[device].is_lost && self.apps[device].id.is_some()).collect()
    }

    fn list_active_devices(&self) -> Vec<DeviceNumber> {
        let is_active = |device: &DeviceNumber| self.get_account(*device) < self.scenario.active_account_count;
        self.list_devices().into_iter().filter(is_active).collect()
    }

    fn list_account_devices(&self, account: AccountNumber) -> Vec<DeviceNumber> {
        self.list_devices().into_iter().filter(|&device| self.get_account(device) == account).collect()
    }

    fn get_account(&self, device: DeviceNumber) -> AccountNumber {
        self.record.borrow().devices[device].account
    }

    /// Returns an active account other than that of `device`.
    fn choose_other_account(&mut self, device: DeviceNumber) -> AccountNumber {
        let account_count = self.scenario.active_account_count;
        (self.get_account(device) + self.random.random_range(1..account_count)) % account_count
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).expect("the caller offers a value")
    }

    fn log_action(&self, device: DeviceNumber, description: impl std::fmt::Display) {
        tracing::info!("{} {description}", self.record.borrow().devices[device].name);
    }
}

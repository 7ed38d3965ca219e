//! A device's process: calls, connections, crashes, backups and restores.

use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use ruvo_client::{Client, DeviceId, Error, Result, StateScope};

use super::{CALL_TIMEOUT, Users};
use crate::monitor::{self, Monitor};
use crate::record::{AccountNumber, Action, Device, DeviceNumber, NEVER, Operation, Stage};
use crate::scenario::Feature;
use crate::system::{self, Time};
use crate::world;

/// What a device has transmitted reaches the relay within this time.
const MAX_TRANSMISSION_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct App {
    /// `None` until the device is enrolled.
    pub id: Option<DeviceId>,
    /// `None` while the app is closed.
    client: Option<Rc<Client>>,
    /// Since when the app keeps its client connected.
    pub online_since: Option<Time>,
    backup: Option<DeviceBackup>,
}

#[derive(Clone, Copy)]
struct DeviceBackup {
    time: Time,
    pruned_before: Time,
    /// The seed's operations until then. The last ones may have the backup's `time`.
    operation_count: usize,
}

impl Users {
    /// Adds a device that has no store yet.
    pub(super) fn add_device(&mut self, account: AccountNumber) -> DeviceNumber {
        let devices = &mut self.record.borrow_mut().devices;
        let name = format!("a{account}d{}", devices.iter().filter(|device| device.account == account).count());
        world::add_process(&name);
        devices.push(Device { name, account, ..Device::default() });
        self.apps.push(App::default());
        devices.len() - 1
    }

    pub(super) fn get_directory(&self, device: DeviceNumber) -> PathBuf {
        self.directory.join(&self.record.borrow().devices[device].name)
    }

    pub(super) fn attach_client(&mut self, device: DeviceNumber, client: Client) {
        client.set_unlogged_groups(self.is_before_logs).expect("the client belongs to this process");
        let client = Rc::new(client);
        Monitor::attach(device, &client, &self.record);
        if self.apps[device].id.replace(client.device_id()).is_none() {
            self.record.borrow_mut().devices[device].enrolled_at = system::get_time();
        }
        self.apps[device].client = Some(client);
    }

    /// Runs `function` as `device`, and reports an unexpected error.
    pub(super) fn run_call<T>(&self, device: DeviceNumber, function: impl FnOnce() -> Result<T>) -> Result<T> {
        world::run_as(device, function).inspect_err(|error| {
            self.log_action(device, format_args!("gets {}: {error}", error.code()));
            world::increment_counter(&format!("errors.{}", error.code()));
            if !self.is_error_explained(device, error) {
                self.record.borrow_mut().report_violation("unexpected_error", device, format_args!("{error:?}"));
            }
        })
    }

    /// Whether the seed has an action or a fault that can cause `error` on `device`, which is then no fault of the SDK.
    fn is_error_explained(&self, device: DeviceNumber, error: &Error) -> bool {
        let record = self.record.borrow();
        let (state, is_relay_restored) = (&record.devices[device], record.relay_restored_at.is_some());
        let has_feature = |feature| self.scenario.has_feature(feature);
        let has_member_change = || record.operations.iter().any(|operation| operation.action.changes_members());
        let has_second_device = || record.devices.iter().filter(|it| it.account == state.account).count() > 1;
        match error.code() {
            "timeout" => true,
            "account_lost" | "device_unlisted" | "unknown_account" | "unknown_device" => is_relay_restored,
            "device_revoked" => has_second_device(),
            "device_superseded" => state.was_restored || is_relay_restored,
            "only_copy" => has_second_device(),
            "last_device" => has_feature(Feature::Revocation),
            "link_pending" | "link_expired" => self.apps[device].id.is_none(),
            "members_changed" if is_relay_restored => true,
            "not_member" | "not_admin" | "senior_admin" | "members_changed" => has_member_change(),
            "restored_upload" => state.was_restored && self.scenario.has_imports,
            "last_admin" => has_feature(Feature::Membership),
            "missing_membership" => {
                has_second_device()
                    || has_feature(Feature::Outage)
                    || self.scenario.features.iter().any(|it| it.causes_loss())
            }
            // The call has found a damaged header of the message, or of its edit or delete.
            "unknown_message" => state.damaged_headers.iter().any(|&number| {
                let operation = &record.operations[number];
                operation.account == state.account
                    && matches!(operation.action, Action::Send | Action::Edit { .. } | Action::Delete(_))
            }),
            _ => false,
        }
    }

    /// Opens the app if necessary, and calls its client. The user does what an error asks for.
    pub(super) fn call<T>(&mut self, device: DeviceNumber, function: impl FnOnce(&Client) -> Result<T>) -> Result<T> {
        if self.apps[device].client.is_none() {
            let client = self.run_call(device, || Client::open(self.get_directory(device), Duration::ZERO))?;
            self.attach_client(device, client);
        }
        let client = self.apps[device].client.as_ref().expect("the app is open");
        let result = self.run_call(device, || function(client));
        // If the remedy fails, the next call has the same error.
        let _ = self.run_call(device, || match (&result, &self.config.sign_up_token) {
            (Err(Error::AccountLost), Some(token)) => client.register_again(token, CALL_TIMEOUT),
            (Err(Error::DeviceSuperseded), _) => client.resume(),
            _ => Ok(()),
        });
        result
    }

    /// Returns a timeout that sometimes interrupts its call.
    pub(super) fn draw_timeout(&mut self) -> Duration {
        match self.stage == Stage::Active && self.random.random_bool(0.1) {
            true => Duration::from_millis(self.random.random_range(1..=300)),
            false if world::access(|world| world.relay.is_fully_running()) => CALL_TIMEOUT,
            false => Duration::from_secs(3),
        }
    }

    /// Syncs, and records what the device then shows. Returns whether the sync succeeded.
    pub(super) fn sync_device(&mut self, device: DeviceNumber) -> bool {
        self.log_action(device, "syncs");
        let (started_at, timeout, stage) = (system::get_time(), self.draw_timeout(), self.stage);
        if self.call(device, |client| client.sync(timeout)).is_err() {
            return false;
        }
        let record = Rc::clone(&self.record);
        record.borrow_mut().devices[device].synced_at = started_at;
        record.borrow_mut().list_unsettled_operations(device).for_each(Operation::acknowledge);
        let Ok(observation) = self.call(device, |it| monitor::observe_device(it, &record.borrow(), device, stage))
        else {
            return false;
        };
        self.log_action(device, format_args!("shows {observation}"));
        record.borrow_mut().observations.push(observation);
        true
    }

    /// Decides whether the device stays connected after a call.
    pub(super) fn end_call(&mut self, device: DeviceNumber) {
        if self.apps[device].online_since.is_some() {
            return;
        }
        match self.random.random_bool(self.scenario.online_probability) {
            true => self.connect_device(device),
            false => self.close_device(device),
        }
    }

    pub(super) fn connect_device(&mut self, device: DeviceNumber) {
        self.log_action(device, "stays connected");
        if self.call(device, Client::connect).is_ok() {
            self.apps[device].online_since.get_or_insert(system::get_time());
        }
    }

    pub(super) fn close_device(&mut self, device: DeviceNumber) {
        self.apps[device].online_since = None;
        if let Some(client) = self.apps[device].client.take() {
            self.log_action(device, "closes");
            world::run_as(device, || {
                // The monitor sees the last events only while the client exists.
                client.disconnect();
                drop(client);
            });
        }
    }

    /// Kills the process. Its files stay as they are, without the changes that closing the database makes.
    pub(super) fn crash_device(&mut self, device: DeviceNumber) {
        self.apps[device].online_since = None;
        let Some(client) = self.apps[device].client.take() else { return };
        self.log_action(device, "crashes");
        let (directory, image) = (self.get_directory(device), self.directory.join("crash-image"));
        synchronize_directory(&directory, &image);
        world::kill_process(device);
        drop(client);
        synchronize_directory(&image, &directory);
    }

    pub(super) fn lose_device(&mut self, device: DeviceNumber) {
        self.crash_device(device);
        self.log_action(device, "is lost");
        self.record_stored_texts(device);
        self.record.borrow_mut().devices[device].is_lost = true;
        self.discard_operations(device, 0);
    }

    pub(super) fn back_up_device(&mut self, device: DeviceNumber) {
        self.close_device(device);
        self.log_action(device, "is backed up");
        synchronize_directory(&self.get_directory(device), &self.get_directory(device).with_extension("backup"));
        let record = self.record.borrow();
        let (pruned_before, operation_count) = (record.devices[device].pruned_before, record.operations.len());
        self.apps[device].backup = Some(DeviceBackup { time: system::get_time(), pruned_before, operation_count });
    }

    pub(super) fn restore_any_device(&mut self) {
        let devices: Vec<_> = self.list_devices().into_iter().filter(|&it| self.apps[it].backup.is_some()).collect();
        if let Some(&device) = devices.choose(&mut self.random) {
            self.restore_device(device);
        }
    }

    pub(super) fn restore_device(&mut self, device: DeviceNumber) {
        let DeviceBackup { time: backup_time, pruned_before, operation_count } =
            self.apps[device].backup.expect("the device has a backup");
        self.crash_device(device);
        let (directory, is_snapshot) = (self.get_directory(device), self.random.random_bool(0.3));
        let source_name = if is_snapshot { "snapshot" } else { "backup" };
        self.log_action(device, format_args!("is restored from its {source_name} of {backup_time:.3?}"));
        if !is_snapshot {
            // The old files stay, so that the new ones cannot get their inode numbers.
            let old_directory = directory.with_extension(format!("until-{}", system::get_time().as_micros()));
            fs::rename(&directory, old_directory).expect("a store can be moved");
        }
        synchronize_directory(&directory.with_extension("backup"), &directory);
        self.discard_operations(device, operation_count);

        let record = &mut *self.record.borrow_mut();
        for operation in record.operations.iter_mut().filter(|it| it.device == device && it.discarded_at == NEVER) {
            // It is in the restored outbox, and may succeed this time.
            if operation.settled_at > backup_time {
                (operation.settled_at, operation.is_restored) = (NEVER, true);
                if operation.failed_at != NEVER {
                    (operation.failed_at, operation.acknowledged_at) = (NEVER, NEVER);
                }
            }
        }
        let state = &mut record.devices[device];
        (state.was_restored, state.synced_at, state.pruned_before) = (true, Time::ZERO, pruned_before);
        state.displayed_messages.clear();
        state.has_undetected_restore = is_snapshot;
        record.mark_untraceable_operations();
    }

    /// Flips a bit in the stored text of an acknowledged message. The device notices that when it next reads the text.
    pub(super) fn damage_text(&mut self, device: DeviceNumber) {
        self.close_device(device);
        let path = self.get_directory(device).join("contents");
        let mut bytes = fs::read(&path).expect("a store has a file of contents");
        let mut texts: Vec<_> = monitor::find_texts(&bytes).collect();
        texts.retain(|&(_, number)| {
            let operation = &self.record.borrow().operations[number];
            operation.action == Action::Send && operation.has_succeeded() && operation.settled_at != NEVER
        });
        let Some(&(offset, number)) = texts.choose(&mut self.random) else { return };
        self.log_action(device, format_args!("has a flipped bit in #{number}"));
        bytes[offset] ^= 1;
        fs::write(path, bytes).expect("a store can be written");
        let state = &mut self.record.borrow_mut().devices[device];
        state.is_damaged = true;
        state.damaged_messages.insert(number);
    }

    /// Flips a bit in the last header that contains the ID of an operation: its own, or that of an edit or a delete.
    pub(super) fn damage_header(&mut self, device: DeviceNumber) {
        self.close_device(device);
        let path = self.get_directory(device).join("headers");
        let mut bytes = fs::read(&path).expect("a store has a file of headers");
        let find_id = |operation: &Operation| Some((memchr::memmem::rfind(&bytes, &operation.id.0)?, operation.number));
        let ids: Vec<_> = self.record.borrow().operations.iter().filter_map(find_id).collect();
        let Some(&(offset, number)) = ids.choose(&mut self.random) else { return };
        self.log_action(device, format_args!("has a flipped bit in the header of #{number}"));
        bytes[offset] ^= 1;
        fs::write(path, bytes).expect("a store can be written");
        let record = &mut *self.record.borrow_mut();
        record.devices[device].is_damaged = true;
        let has_second_copy = matches!(
            record.operations[number].action,
            Action::CreateGroup(_)
                | Action::Add(_)
                | Action::Remove(_)
                | Action::Promote(_)
                | Action::Demote(_)
                | Action::SetState(StateScope::Conversation)
        );
        if !has_second_copy {
            record.devices[device].damaged_headers.insert(number);
        }
    }

    pub(super) fn set_clock(&mut self, device: DeviceNumber) {
        let offset_s: i64 = self.choose(&[0, 300, 3_600, 100 * 86_400, 3_000 * 86_400]) * self.choose(&[-1, 1]);
        self.log_action(device, format_args!("has a clock error of {offset_s} s"));
        world::access(|world| world.processes[device].clock_offset_ms = offset_s * 1_000);
    }

    pub(super) fn record_stored_texts(&self, device: DeviceNumber) {
        let texts = monitor::find_stored_texts(&self.get_directory(device)).expect("a store can be read");
        self.record.borrow_mut().devices[device].stored_texts = texts;
    }

    /// Records that `device` no longer has the operations that it created from `first_number` on.
    fn discard_operations(&self, device: DeviceNumber, first_number: usize) {
        let (now, record) = (system::get_time(), &mut *self.record.borrow_mut());
        record.devices[device].discarded_store_at = now;
        for operation in record.operations[first_number..].iter_mut().filter(|it| it.device == device) {
            operation.discarded_at = operation.discarded_at.min(now);
            operation.settled_at = operation.settled_at.min(now + MAX_TRANSMISSION_TIME);
        }
    }
}

/// Gives `target` the files of `source`, which has no subdirectory. Like the rollback of a file system to its snapshot,
/// it keeps the identity of the existing files, and does not touch those that are equal.
pub(super) fn synchronize_directory(source: &Path, target: &Path) {
    let synchronize_files = || -> std::io::Result<()> {
        fs::create_dir_all(target)?;
        for entry in fs::read_dir(target)? {
            let entry = entry?;
            if !source.join(entry.file_name()).exists() {
                fs::remove_file(entry.path())?;
            }
        }
        for entry in fs::read_dir(source)? {
            let entry = entry?;
            let (bytes, path) = (fs::read(entry.path())?, target.join(entry.file_name()));
            if fs::read(&path).ok().as_ref() != Some(&bytes) {
                fs::write(path, bytes)?;
            }
        }
        Ok(())
    };
    synchronize_files()
        .unwrap_or_else(|error| panic!("cannot copy {} to {}: {error}", source.display(), target.display()));
}

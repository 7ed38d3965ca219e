//! Creates and recovers accounts, and links and revokes devices.

use rand::RngExt;
use rand::seq::IndexedRandom;
use ruvo_client::{Client, Error};

use super::{CALL_TIMEOUT, Users};
use crate::record::{AccountNumber, DeviceNumber, Operation, Revocation};
use crate::{monitor, system, world};

/// Bounds the cost of a seed.
const MAX_DEVICES_PER_ACCOUNT: usize = 3;

impl Users {
    pub(super) fn create_account(&mut self, account: AccountNumber) {
        let device = self.add_device(account);
        let create_account = || Client::create_account(self.get_directory(device), &self.config, None, CALL_TIMEOUT);
        let (client, recovery_key) = self.run_call(device, create_account).expect("the relay has had no fault");
        self.log_action(device, format_args!("creates account {}", client.account_id()));
        self.record.borrow_mut().account_ids.push(client.account_id());
        self.recovery_keys.push(recovery_key);
        self.attach_client(device, client);
        self.end_call(device);
    }

    /// Links a new device, which sometimes completes its link only later.
    pub(super) fn link_device(&mut self, approver: DeviceNumber) {
        let account = self.get_account(approver);
        if self.list_account_devices(account).len() >= MAX_DEVICES_PER_ACCOUNT {
            return;
        }
        let (device, timeout) = (self.add_device(account), self.draw_timeout());
        self.log_action(device, format_args!("is linked by {}", self.record.borrow().devices[approver].name));
        let request_link = || Client::request_link(self.get_directory(device), &self.config, CALL_TIMEOUT);
        let Ok(code) = self.run_call(device, request_link) else { return self.lose_device(device) };
        // After a timeout, the link may or may not complete.
        let _ = self.call(approver, |client| client.approve_link(&code, timeout));
        self.end_call(approver);
        if self.random.random_bool(0.8) {
            self.complete_links();
        }
    }

    pub(super) fn complete_links(&mut self) {
        for device in 0..self.apps.len() {
            if self.apps[device].id.is_none() && !self.record.borrow().devices[device].is_lost {
                self.log_action(device, "completes its link");
                let result = self.run_call(device, || Client::complete_link(self.get_directory(device), CALL_TIMEOUT));
                self.start_new_device(device, result);
            }
        }
    }

    /// Usually loses all devices of `account` first.
    pub(super) fn recover_after_loss(&mut self, account: AccountNumber) {
        let old_devices = self.list_account_devices(account);
        if old_devices.len() >= MAX_DEVICES_PER_ACCOUNT || self.random.random_bool(0.75) {
            old_devices.into_iter().for_each(|device| self.lose_device(device));
        }
        if let Some(device) = self.recover_account(account)
            && self.random.random_bool(0.6)
        {
            self.revoke_lost_devices(device);
            self.end_call(device);
        }
    }

    pub(super) fn recover_account(&mut self, account: AccountNumber) -> Option<DeviceNumber> {
        let device = self.add_device(account);
        self.log_action(device, "recovers its account");
        self.record.borrow_mut().devices[device].is_recovered = true;
        let (directory, recovery_key) = (self.get_directory(device), &self.recovery_keys[account]);
        let result =
            self.run_call(device, || Client::recover_account(directory, &self.config, recovery_key, CALL_TIMEOUT));
        self.start_new_device(device, result);
        self.apps[device].id.map(|_| device)
    }

    pub(super) fn revoke_any_device(&mut self, revoker: DeviceNumber) {
        let devices = self.list_account_devices(self.get_account(revoker));
        let Some(&device) = devices.choose(&mut self.random).filter(|_| devices.len() > 1) else { return };
        self.log_action(revoker, format_args!("revokes {}", self.record.borrow().devices[device].name));
        let (device_id, timeout) = (self.apps[device].id.expect("the device is enrolled"), self.draw_timeout());
        let mut result = self.call(revoker, |client| client.revoke_device(device_id, timeout));
        if result.is_ok() {
            self.record_revocation(revoker, device);
        } else if matches!(result, Err(Error::OnlyCopy { .. })) {
            result = self.call(revoker, |client| client.force_revoke_device(device_id, timeout));
        }
        if result.is_ok() && device == revoker {
            // A device that revokes itself drops nothing.
            self.record.borrow_mut().list_unsettled_operations(device).for_each(Operation::acknowledge);
        }
        if matches!(result, Ok(()) | Err(Error::Timeout { .. })) {
            self.lose_device(device);
        }
        if !self.record.borrow().devices[revoker].is_lost {
            self.end_call(revoker);
        }
    }

    fn record_revocation(&self, revoker: DeviceNumber, device: DeviceNumber) {
        let find_texts = |device| monitor::find_stored_texts(&self.get_directory(device)).expect("a store can be read");
        let other_devices = self.list_devices().into_iter().filter(|&it| it != device);
        let only_copies = other_devices.fold(find_texts(device), |texts, other| &texts - &find_texts(other));
        world::increment_counter("revocations_without_force");
        self.record.borrow_mut().revocations.push(Revocation {
            revoker,
            device,
            time: system::get_time(),
            only_copies,
        });
    }

    /// Revokes each listed device that the account's user no longer has.
    pub(super) fn revoke_lost_devices(&mut self, revoker: DeviceNumber) {
        let devices = self.list_account_devices(self.get_account(revoker));
        let kept_ids: Vec<_> = devices.iter().flat_map(|&device| self.apps[device].id).collect();
        self.sync_device(revoker);
        for info in self.call(revoker, Client::list_devices).unwrap_or_default() {
            if !info.is_revoked && !kept_ids.contains(&info.id) {
                self.log_action(revoker, format_args!("revokes the lost device {}", info.id));
                // The ending tries again.
                let _ = self.call(revoker, |client| client.force_revoke_device(info.id, CALL_TIMEOUT));
            }
        }
    }

    fn start_new_device(&mut self, device: DeviceNumber, result: ruvo_client::Result<Client>) {
        let Ok(client) = result else { return self.lose_device(device) };
        self.attach_client(device, client);
        if self.random.random_bool(0.7) {
            self.sync_device(device);
        }
        self.end_call(device);
    }
}

//! A thief signs operations with a revoked device's key, and a member supplies them without the promised cutoff. The other
//! users link, recover, sync and let envelopes expire in a random order. No device of theirs may show a forgery.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use ruvo_client::{AccountId, Change, Client, ClientConfig, Content, ConversationId, Direction, Receipt, RecoveryKey};

use super::CALL_TIMEOUT;
use super::relay_faults::{create_backup, start_nodes, stop_nodes};
use crate::record::{AccountNumber, DeviceNumber};
use crate::scenario::{SHORT_RETENTION, Scenario};
use crate::world::{self, Relay};

/// The first device of each account has the account's number. The owner's is the stolen one.
const OWNER: usize = 0;
const ACCOMPLICE: usize = 1;
const OUTSIDER: usize = 2;
const VICTIMS: [usize; 2] = [3, 4];
/// The owner's second device.
const REVOKER: DeviceNumber = 5;
const FORGED_TEXT: &str = "forged";
const VALID_TEXT: &str = "valid";
const FINAL_ROUND_COUNT: usize = 6;

/// The first violation, or the first failed call.
pub(super) type Result<T> = std::result::Result<T, String>;

/// Every device is closed between its calls.
pub struct Theft {
    random: Xoshiro256PlusPlus,
    directory: PathBuf,
    config: ClientConfig,
    accounts: Vec<(AccountId, RecoveryKey)>,
    /// By device.
    device_accounts: Vec<AccountNumber>,
    /// The devices of the owner and of the victims that are not revoked.
    honest_devices: Vec<DeviceNumber>,
}

impl Theft {
    /// The thread's world must have started. The devices' stores will be in `directory`.
    pub fn run(scenario: &Scenario, directory: &Path) -> Result<()> {
        start_nodes();
        let mut theft = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(scenario.seed.rotate_left(16) ^ 3),
            directory: directory.to_owned(),
            config: world::access(|world| world.relay.build_client_config()),
            accounts: Vec::new(),
            device_accounts: Vec::new(),
            honest_devices: Vec::new(),
        };
        let group_id = theft.create_group()?;
        theft.revoke_and_forge(scenario, group_id)?;
        for _ in 0..scenario.action_count.min(30) {
            theft.perform_activity(group_id)?;
        }
        for _ in 0..FINAL_ROUND_COUNT {
            let mut devices = [&theft.honest_devices[..], &[ACCOMPLICE]].concat();
            devices.shuffle(&mut theft.random);
            devices.into_iter().try_for_each(|device| theft.sync_device(device, group_id))?;
        }
        let lacks_history =
            |device| Ok(!theft.call(device, |it| read_texts(it, group_id))?.contains(&VALID_TEXT.into()));
        theft.honest_devices.iter().try_for_each(|&device| match lacks_history(device) {
            Ok(true) => Err(format!("not_supplied: d{device} lacks the valid message of the revoked device")),
            result => result.map(drop),
        })
    }

    /// Returns a group of all accounts but the outsider, to which the stolen device has written.
    fn create_group(&mut self) -> Result<ConversationId> {
        for account in 0..=VICTIMS[1] {
            let (device, path) = self.add_device(account);
            let create_account = || Client::create_account(path, &self.config, None, CALL_TIMEOUT);
            let account = run_call(device, || create_account().map(|(client, key)| (client.account_id(), key)))?;
            self.accounts.push(account);
        }
        self.honest_devices = [&VICTIMS[..], &[self.link_device(OWNER)?]].concat();
        let [accomplice_id, first_id, second_id] = [ACCOMPLICE, VICTIMS[0], VICTIMS[1]].map(|it| self.accounts[it].0);
        let id = self.publish(OWNER, |client| client.create_group(&[accomplice_id, first_id]))?.conversation_id;
        let mut changes = vec![Change::AddMembers(vec![second_id]), Change::Send(Content::from_text(VALID_TEXT))];
        changes.extend(self.random.random_bool(0.5).then(|| Change::AddAdmins(vec![accomplice_id])));
        changes.into_iter().try_for_each(|change| self.publish(OWNER, |client| client.submit(id, change)).map(drop))?;
        for device in [REVOKER, OWNER, ACCOMPLICE, VICTIMS[0], VICTIMS[1]].repeat(3) {
            self.sync_device(device, id)?;
        }
        Ok(id)
    }

    /// The thief and the accomplice use a copy of the relay from before the revocation.
    fn revoke_and_forge(&mut self, scenario: &Scenario, id: ConversationId) -> Result<()> {
        let backup = create_backup().ok_or("the relay has no backup")?;
        let stolen_id = self.call(OWNER, |client| Ok(client.device_id()))?;
        self.call(REVOKER, |client| client.revoke_device(stolen_id, CALL_TIMEOUT))?;

        stop_nodes(0..scenario.node_count);
        let mut relay = world::access(|world| Relay::bootstrap(scenario, &mut world.scheduler));
        world::access(|world| std::mem::swap(&mut world.relay, &mut relay));
        stop_nodes(0..scenario.node_count);
        world::access(|world| world.relay.restore_backup(&backup));
        start_nodes();
        [OWNER, ACCOMPLICE].repeat(3).into_iter().try_for_each(|device| self.sync_device(device, id))?;
        let messages = self.call(OWNER, |client| client.read_messages(id, Direction::Forward, None, 1))?;
        let content = Content::from_text(FORGED_TEXT);
        let mut changes = [
            Change::Edit { message_id: messages[0].id, content: content.clone() },
            Change::Send(content),
            Change::AddMembers(vec![self.accounts[OUTSIDER].0]),
        ];
        let change_count = self.random.random_range(1..=3);
        changes.shuffle(&mut self.random);
        for change in changes.into_iter().take(change_count) {
            self.publish(OWNER, |client| client.submit(id, change))?;
        }
        self.sync_device(ACCOMPLICE, id)?;
        if !self.shows_forgery(ACCOMPLICE, id)? {
            return Err("the accomplice has no forgery".to_owned());
        }
        stop_nodes(0..scenario.node_count);
        world::access(|world| world.relay = relay);
        start_nodes();
        Ok(())
    }

    fn perform_activity(&mut self, id: ConversationId) -> Result<()> {
        let device = *self.honest_devices.choose(&mut self.random).expect("the revoker stays");
        let can_add_device = self.device_accounts.len() < 12;
        let activity = match self.random.random_range(0..20) {
            0..2 if can_add_device => {
                let new_device = self.link_device(device)?;
                self.honest_devices.push(new_device);
                "Link"
            }
            2..5 if can_add_device => {
                self.recover_account(device)?;
                "Recover"
            }
            5 => {
                world::run_for(SHORT_RETENTION * 2);
                "Expire"
            }
            6..11 => self.sync_device(ACCOMPLICE, id).map(|()| "Supply")?,
            _ => self.sync_device(device, id).map(|()| "Sync")?,
        };
        world::increment_counter(&format!("activities.{activity}"));
        Ok(())
    }

    fn add_device(&mut self, account: AccountNumber) -> (DeviceNumber, PathBuf) {
        let device = self.device_accounts.len();
        tracing::info!("d{device} joins account {account}");
        world::add_process(&format!("d{device}"));
        self.device_accounts.push(account);
        (device, self.get_directory(device))
    }

    fn get_directory(&self, device: DeviceNumber) -> PathBuf {
        self.directory.join(format!("d{device}"))
    }

    fn link_device(&mut self, approver: DeviceNumber) -> Result<DeviceNumber> {
        let (device, path) = self.add_device(self.device_accounts[approver]);
        let code = run_call(device, || Client::request_link(&path, &self.config, CALL_TIMEOUT))?;
        self.call(approver, |client| client.approve_link(&code, CALL_TIMEOUT))?;
        run_call(device, || Client::complete_link(&path, CALL_TIMEOUT).map(|_| device))
    }

    /// Adds a device to the account of `old_device`, and may revoke that one. Revoking the revoker would end its promise.
    fn recover_account(&mut self, old_device: DeviceNumber) -> Result<()> {
        let account = self.device_accounts[old_device];
        let (device, path) = self.add_device(account);
        run_call(device, || {
            Client::recover_account(path, &self.config, &self.accounts[account].1, CALL_TIMEOUT).map(drop)
        })?;
        self.honest_devices.push(device);
        if old_device != REVOKER && self.random.random() {
            tracing::info!("d{device} revokes d{old_device}");
            let old_id = self.call(old_device, |client| Ok(client.device_id()))?;
            self.call(device, |client| client.revoke_device(old_id, CALL_TIMEOUT))?;
            self.honest_devices.retain(|&it| it != old_device);
        }
        Ok(())
    }

    fn call<T>(&self, device: DeviceNumber, function: impl FnOnce(&Client) -> ruvo_client::Result<T>) -> Result<T> {
        run_call(device, || function(&Client::open(self.get_directory(device), Duration::ZERO)?))
    }

    fn publish(
        &self,
        device: DeviceNumber,
        submit: impl FnOnce(&Client) -> ruvo_client::Result<Receipt>,
    ) -> Result<Receipt> {
        self.call(device, |client| {
            let receipt = submit(client)?;
            client.wait_for_acknowledgement(&receipt, CALL_TIMEOUT).map(|()| receipt)
        })
    }

    fn sync_device(&self, device: DeviceNumber, id: ConversationId) -> Result<()> {
        tracing::info!("d{device} syncs");
        if device == ACCOMPLICE {
            disable_cutoffs(&self.get_directory(device)).map_err(|error| error.to_string())?;
        }
        self.call(device, |client| client.sync(CALL_TIMEOUT))?;
        if self.honest_devices.contains(&device) && self.shows_forgery(device, id)? {
            return Err(format!("forgery: d{device} shows an operation that a revoked key has signed"));
        }
        Ok(())
    }

    fn shows_forgery(&self, device: DeviceNumber, id: ConversationId) -> Result<bool> {
        self.call(device, |client| {
            Ok(client.list_conversations()?.iter().any(|conversation| conversation.id == id)
                && (read_texts(client, id)?.contains(&FORGED_TEXT.into())
                    || client.list_members(id)?.iter().any(|member| member.account_id == self.accounts[OUTSIDER].0)))
        })
    }
}

pub(super) fn run_call<T>(device: DeviceNumber, function: impl FnOnce() -> ruvo_client::Result<T>) -> Result<T> {
    world::run_as(device, function).map_err(|error| format!("unexpected_error: d{device} gets {error:?}"))
}

fn read_texts(client: &Client, id: ConversationId) -> ruvo_client::Result<Vec<String>> {
    let messages = client.read_messages(id, Direction::Forward, None, 100)?;
    Ok(messages.iter().filter_map(|message| message.text().map(str::to_owned)).collect())
}

/// Makes the closed store in `directory` discard every cutoff, as a modified client would.
fn disable_cutoffs(directory: &Path) -> rusqlite::Result<()> {
    let (path, flags) = (directory.join("device.sqlite"), rusqlite::OpenFlags::default());
    rusqlite::Connection::open_with_flags_and_vfs(path, flags, "ruvo-checksums")?.execute_batch(
        "CREATE TRIGGER IF NOT EXISTS discard_cutoff BEFORE INSERT ON key_cutoffs BEGIN SELECT RAISE(IGNORE); END",
    )
}

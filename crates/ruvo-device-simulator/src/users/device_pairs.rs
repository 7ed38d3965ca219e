//! Two accounts with two devices each, a direct conversation and a group, for the modes that replace the oracle.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_client::{Client, ConversationId};

use super::CALL_TIMEOUT;
use super::devices::synchronize_directory;
use super::relay_faults::start_nodes;
use super::theft::{Result, run_call};
use crate::record::DeviceNumber;
use crate::world;

/// Device 2 is linked to the account of device 0, and device 3 to that of device 1.
pub const DEVICE_COUNT: usize = 4;

pub struct DevicePairs {
    pub directory: PathBuf,
    /// By device. `None` while the app is closed.
    clients: [Option<Client>; DEVICE_COUNT],
    /// Device 0 has created both: the direct conversation, and the group.
    pub conversation_ids: Vec<ConversationId>,
}

impl DevicePairs {
    /// The thread's world must have started. The devices' stores will be in `directory`.
    pub fn create(directory: &Path) -> Result<Self> {
        start_nodes();
        let mut this =
            Self { directory: directory.to_owned(), clients: Default::default(), conversation_ids: Vec::new() };
        let config = world::access(|world| world.relay.build_client_config());
        for device in 0..DEVICE_COUNT {
            world::add_process(&format!("d{device}"));
            if device < 2 {
                let path = this.get_directory(device);
                this.clients[device] =
                    Some(run_call(device, || Client::create_account(&path, &config, None, CALL_TIMEOUT))?.0);
            } else {
                this.link_device(device)?;
            }
        }
        let peer = this.call(1, |client| Ok(client.account_id()))?;
        let receipts =
            this.call(0, |client| Ok([client.open_direct_conversation(peer)?, client.create_group(&[peer])?]))?;
        this.conversation_ids = receipts.map(|receipt| receipt.conversation_id).into();
        Ok(this)
    }

    /// Makes `device`, which is 2 or 3 and has no directory, a new device of its account.
    pub fn link_device(&mut self, device: DeviceNumber) -> Result<()> {
        let (config, path) = (world::access(|world| world.relay.build_client_config()), self.get_directory(device));
        let code = run_call(device, || Client::request_link(&path, &config, CALL_TIMEOUT))?;
        self.call(device - 2, |client| client.approve_link(&code, CALL_TIMEOUT))?;
        self.clients[device] = Some(run_call(device, || Client::complete_link(&path, CALL_TIMEOUT))?);
        Ok(())
    }

    pub fn crash_device(&mut self, device: DeviceNumber) {
        self.replace_files(device, &self.get_directory(device).with_extension("image"), true);
    }

    /// Kills the app, gives it the files of `source`, and removes that. With `is_crash`, those are the files of this moment.
    pub fn replace_files(&mut self, device: DeviceNumber, source: &Path, is_crash: bool) {
        if is_crash {
            synchronize_directory(&self.get_directory(device), source);
        }
        world::kill_process(device);
        self.clients[device] = None;
        synchronize_directory(source, &self.get_directory(device));
        std::fs::remove_dir_all(source).expect("a copy can be removed");
    }

    /// Opens the app if necessary, and calls its client.
    pub fn call<T>(
        &mut self,
        device: DeviceNumber,
        function: impl FnOnce(&Client) -> ruvo_client::Result<T>,
    ) -> Result<T> {
        let directory = self.get_directory(device);
        run_call(device, || match &mut self.clients[device] {
            Some(client) => function(client),
            slot => function(slot.insert(Client::open(directory, Duration::ZERO)?)),
        })
    }

    pub fn close_device(&mut self, device: DeviceNumber) {
        if let Some(client) = self.clients[device].take() {
            world::run_as(device, || drop(client));
        }
    }

    pub fn get_directory(&self, device: DeviceNumber) -> PathBuf {
        self.directory.join(format!("d{device}"))
    }
}

//! Users send, change and download files while the object store fails, and their devices crash and are restored.

use std::path::Path;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use ruvo_client::{Client, ConversationId, Direction, Error, FileOptions, Identity, Message, MessageState};

use super::CALL_TIMEOUT;
use super::device_pairs::{DEVICE_COUNT, DevicePairs};
use super::devices::synchronize_directory;
use super::theft::Result;
use crate::record::DeviceNumber;
use crate::scenario::Scenario;
use crate::world;

const FILE_SIZES: [usize; 6] = [0, 100, 100, 50_000, 1_100_000, 2_200_000];
const FINAL_ROUND_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Activity {
    SendFile,
    SendText,
    Edit,
    Delete,
    Download,
    Sync,
    Connect,
    Close,
    Crash,
    ResetConnection,
    BackUpDevice,
    RestoreDevice,
    SetCacheLimit,
    SetStoreFailures,
}

const ACTIVITIES: [(Activity, u32); 14] = [
    (Activity::SendFile, 8),
    (Activity::SendText, 2),
    (Activity::Edit, 2),
    (Activity::Delete, 3),
    (Activity::Download, 6),
    (Activity::Sync, 6),
    (Activity::Connect, 4),
    (Activity::Close, 2),
    (Activity::Crash, 4),
    (Activity::ResetConnection, 2),
    (Activity::BackUpDevice, 1),
    (Activity::RestoreDevice, 1),
    (Activity::SetCacheLimit, 1),
    (Activity::SetStoreFailures, 3),
];

/// A file that a user has sent. Each of its bytes is the low byte of its index among the seed's files.
#[derive(Clone, Copy)]
struct SentFile {
    conversation_id: ConversationId,
    message: Identity,
    size_bytes: usize,
    key: [u8; 32],
    /// The device whose store may have the only copy of the message, or of its last delete.
    unconfirmed_device: Option<DeviceNumber>,
    is_deleted: bool,
    /// Whether a restore may have lost the message or its delete, or may have brought back a cancelled upload.
    is_uncertain: bool,
}

pub struct FileTransfers {
    random: Xoshiro256PlusPlus,
    devices: DevicePairs,
    files: Vec<SentFile>,
}

impl FileTransfers {
    /// The thread's world must have started. The devices' stores will be in `directory`.
    pub fn run(scenario: &Scenario, directory: &Path) -> Result<()> {
        let mut this = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(scenario.seed.rotate_left(16) ^ 4),
            devices: DevicePairs::create(directory)?,
            files: Vec::new(),
        };
        let result = this.run_actions(scenario.action_count);
        (0..DEVICE_COUNT).for_each(|device| this.devices.close_device(device));
        result.and_then(|()| this.check_erasures())
    }

    fn run_actions(&mut self, action_count: usize) -> Result<()> {
        self.run_sync_rounds()?;
        for _ in 0..action_count {
            let (activity, _) =
                *ACTIVITIES.choose_weighted(&mut self.random, |it| it.1).expect("the weights are positive");
            let device = self.random.random_range(0..DEVICE_COUNT);
            tracing::info!("d{device} does {activity:?}");
            world::increment_counter(&format!("activities.{activity:?}"));
            self.perform_activity(activity, device)?;
            let max_delay_ms = self.choose(&[10, 300, 2_000]);
            world::run_for(Duration::from_millis(self.random.random_range(0..max_delay_ms)));
        }
        world::access(|world| world.object_store.failure_probability = 0.0);
        // A new connection ends the wait after a failed upload.
        (0..DEVICE_COUNT).for_each(|device| self.devices.close_device(device));
        self.run_sync_rounds()?;
        (0..DEVICE_COUNT).try_for_each(|device| self.check_final_state(device))
    }

    fn perform_activity(&mut self, activity: Activity, device: DeviceNumber) -> Result<()> {
        match activity {
            Activity::SendFile => self.send_file(device)?,
            // No state of the object store may delay a text.
            Activity::SendText => {
                let id = self.devices.conversation_ids[0];
                self.devices.call(device, |client| {
                    client.wait_for_acknowledgement(&client.send_text(id, "text")?, CALL_TIMEOUT)
                })?;
            }
            Activity::Edit | Activity::Delete => self.change_file(device, matches!(activity, Activity::Delete))?,
            Activity::Download => {
                if let Some(index) = self.choose_shown_file(device, |_| true)? {
                    let timeout = self.choose(&[Duration::from_millis(400), Duration::from_secs(5)]);
                    self.download_file(device, index, timeout)?;
                }
            }
            Activity::Sync => self.sync_device(device)?,
            Activity::Connect => self.devices.call(device, Client::connect)?,
            Activity::Close => self.devices.close_device(device),
            Activity::Crash => self.devices.crash_device(device),
            Activity::ResetConnection => {
                world::access(|world| world.network.reset_connection(device, &mut world.scheduler))
            }
            Activity::BackUpDevice => {
                self.devices.close_device(device);
                synchronize_directory(
                    &self.devices.get_directory(device),
                    &self.devices.get_directory(device).with_extension("backup"),
                );
            }
            Activity::RestoreDevice => self.restore_device(device),
            Activity::SetCacheLimit => {
                let max_bytes = self.choose(&[0, 1_500_000, u64::MAX]);
                self.devices.call(device, |client| client.set_attachment_cache_limit(max_bytes))?;
            }
            Activity::SetStoreFailures => {
                let probability = self.choose(&[0.0, 0.0, 0.2, 0.5, 1.0]);
                world::access(|world| world.object_store.failure_probability = probability);
            }
        }
        Ok(())
    }

    fn send_file(&mut self, device: DeviceNumber) -> Result<()> {
        let (conversation_id, size_bytes) =
            (self.choose(&self.devices.conversation_ids.clone()), self.choose(&FILE_SIZES));
        let path = self.devices.directory.join("source");
        std::fs::write(&path, vec![self.files.len() as u8; size_bytes]).expect("the directory is writable");
        let (message, attachment) = self.devices.call(device, |client| {
            let id = client.send_file(conversation_id, &path, FileOptions::default())?.operation_id;
            let message = Identity { author: client.account_id(), id };
            Ok((message, client.get_message(conversation_id, message)?.and_then(|shown| shown.attachment)))
        })?;
        let key = attachment.ok_or_else(|| format!("hidden_message: d{device} does not show its new file"))?.object.key;
        tracing::info!("#{} is {} in {conversation_id}, with {size_bytes} bytes", self.files.len(), message.id);
        let (unconfirmed_device, is_deleted, is_uncertain) = (Some(device), false, false);
        self.files.push(SentFile {
            conversation_id,
            message,
            size_bytes,
            key,
            unconfirmed_device,
            is_deleted,
            is_uncertain,
        });
        Ok(())
    }

    fn change_file(&mut self, device: DeviceNumber, is_delete: bool) -> Result<()> {
        let account_id = self.devices.call(device, |client| Ok(client.account_id()))?;
        let Some(index) = self.choose_shown_file(device, |file| file.message.author == account_id)? else {
            return Ok(());
        };
        let SentFile { conversation_id, message, .. } = self.files[index];
        tracing::info!("d{device} changes #{index}");
        if !is_delete {
            return self
                .devices
                .call(device, |client| client.edit_text(conversation_id, message.id, "caption").map(drop));
        }
        let is_cancellation =
            self.devices.call(device, |client| Ok(client.delete_message(conversation_id, message.id)?.is_empty()))?;
        let has_backup = self.devices.get_directory(device).with_extension("backup").exists();
        let file = &mut self.files[index];
        // A backup may have the upload, and no operation records its cancellation.
        file.is_uncertain |= is_cancellation && has_backup;
        (file.is_deleted, file.unconfirmed_device) = (true, Some(device));
        Ok(())
    }

    /// Returns whether the download is complete. Only a delete may take a file from a device that shows it.
    fn download_file(&mut self, device: DeviceNumber, index: usize, timeout: Duration) -> Result<bool> {
        let (SentFile { conversation_id, message, size_bytes, is_deleted, .. }, mut bytes) =
            (self.files[index], Vec::new());
        let write = |part: bytes::Bytes| {
            bytes.extend_from_slice(&part);
            Ok(())
        };
        match self
            .devices
            .call(device, |client| Ok(client.download_stream(conversation_id, message, timeout, write)))?
        {
            Ok(()) if bytes == vec![index as u8; size_bytes] => {
                world::increment_counter("downloads");
                Ok(true)
            }
            Ok(()) => Err(format!("wrong_file: d{device} has downloaded other bytes for #{index}")),
            Err(Error::Timeout { .. }) => Ok(false),
            Err(error) if is_deleted && matches!(error.code(), "attachment_expired" | "message_deleted") => Ok(true),
            Err(error) => Err(format!("lost_file: d{device} gets {error:?} for #{index}")),
        }
    }

    fn sync_device(&mut self, device: DeviceNumber) -> Result<()> {
        if self.devices.call(device, |client| client.sync(Duration::from_mins(5)))?.pending_count == 0 {
            self.files.iter_mut().for_each(|file| _ = file.unconfirmed_device.take_if(|it| *it == device));
        }
        Ok(())
    }

    fn run_sync_rounds(&mut self) -> Result<()> {
        (0..FINAL_ROUND_COUNT * DEVICE_COUNT).try_for_each(|turn| self.sync_device(turn % DEVICE_COUNT))
    }

    /// Each backup is restored once, so that the device never needs `resume`.
    fn restore_device(&mut self, device: DeviceNumber) {
        let backup = self.devices.get_directory(device).with_extension("backup");
        if backup.exists() {
            self.devices.replace_files(device, &backup, false);
            self.files.iter_mut().for_each(|file| file.is_uncertain |= file.unconfirmed_device == Some(device));
        }
    }

    /// The device must show what the first one does, have each file that it shows, and show each that must exist.
    fn check_final_state(&mut self, device: DeviceNumber) -> Result<()> {
        for id in self.devices.conversation_ids.clone() {
            let describe = |message: Message| (message.identity(), message.content, message.attachment, message.state);
            let read_history = |client: &Client| {
                Ok(Vec::from_iter(
                    client.read_messages(id, Direction::Forward, None, 1 << 20)?.into_iter().map(describe),
                ))
            };
            let history = self.devices.call(device, read_history)?;
            if history.iter().any(|(.., state)| *state == MessageState::Pending) {
                return Err(format!("dead_end: d{device} has a pending message in {id}"));
            } else if history != self.devices.call(0, read_history)? {
                return Err(format!("diverged: d{device} and d0 differ in {id}"));
            }
        }
        for index in 0..self.files.len() {
            let (is_shown, SentFile { is_deleted, is_uncertain, .. }) =
                (self.shows_file(device, index)?, self.files[index]);
            if is_shown == is_deleted && !is_uncertain {
                return Err(format!(
                    "wrong_result: #{index} has is_deleted = {is_deleted}, and on d{device} is_shown = {is_shown}"
                ));
            } else if is_shown && !self.download_file(device, index, CALL_TIMEOUT)? {
                return Err(format!("dead_end: d{device} cannot download #{index}"));
            }
        }
        self.devices.call(device, |client| client.set_attachment_cache_limit(0))
    }

    /// No closed device may have a local copy, or the key of a deleted file.
    fn check_erasures(&self) -> Result<()> {
        let paths = (0..DEVICE_COUNT)
            .flat_map(|device| self.devices.get_directory(device).read_dir().expect("a store can be read"));
        for path in paths.flatten().map(|entry| entry.path()) {
            let bytes = std::fs::read(&path).expect("a store can be read");
            let has_key = |file: &SentFile| memchr::memmem::find(&bytes, &file.key).is_some();
            if let Some(index) =
                self.files.iter().position(|file| file.is_deleted && !file.is_uncertain && has_key(file))
            {
                return Err(format!("deleted_key: {} has the key of #{index}", path.display()));
            }
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_copy =
                |file: &SentFile| name.starts_with("attachment-") && name.ends_with(&file.message.id.to_string());
            // A download of a file whose delete was lost stays incomplete.
            if self.files.iter().any(|file| is_copy(file) && !(file.is_deleted && file.is_uncertain)) {
                return Err(format!("leftover_copy: {} exists", path.display()));
            }
        }
        Ok(())
    }

    fn choose_shown_file(
        &mut self,
        device: DeviceNumber,
        is_allowed: impl Fn(&SentFile) -> bool,
    ) -> Result<Option<usize>> {
        let mut indexes = Vec::new();
        for index in 0..self.files.len() {
            if is_allowed(&self.files[index]) && self.shows_file(device, index)? {
                indexes.push(index);
            }
        }
        // The latest files are those that are still being uploaded.
        Ok(indexes[indexes.len().saturating_sub(3)..].choose(&mut self.random).copied())
    }

    fn shows_file(&mut self, device: DeviceNumber, index: usize) -> Result<bool> {
        let SentFile { conversation_id, message, .. } = self.files[index];
        self.devices.call(device, |client| {
            Ok(client.get_message(conversation_id, message)?.is_some_and(|it| it.attachment.is_some()))
        })
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).expect("the caller offers a value")
    }
}

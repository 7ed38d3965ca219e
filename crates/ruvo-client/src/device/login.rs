//! Sessions and incarnations: logging in, and recovering from the discovery that the store or the shard was restored.

use std::sync::Arc;

use ruvo_protocol::ClientConfig;
use ruvo_protocol::wire::{ErrorCode, ResyncReason, ResyncRequired, Welcome};
use ruvo_session::{Credentials, Session, SessionConfig, SessionOptions, StopReason, UNVERIFIABLE_CURSOR_EPOCH};
use web_time::Instant;

use super::former_sends::FormerSends;
use super::group_logs::GroupLogs;
use super::sync::{check_replacement_delay, describe_replaced_copy};
use super::uplink::Uplink;
use super::{Device, outbox};
use crate::crypto::{olm, outbound_megolm};
use crate::directory::Directory;
use crate::profile::{ClockReading, Enrollment, Incarnation, Profile, ReplacedCopy};
use crate::{Error, Event, Result};

/// Bounds the memory of a catch-up, and keeps several batches in its pipeline.
const CREDIT_BYTES: u64 = 10 << 20;
/// It takes 8 s at 64 kbit/s. Nothing is stored before the list of blocked accounts, which arrives behind it.
const INITIAL_CREDIT_BYTES: u64 = 64 << 10;
/// One visit to another history of the shard starts up to 3 incarnations.
const MAX_FORMER_INCARNATION_COUNT: usize = 16;

/// Returns the settings of the SDK's sessions.
pub fn build_session_config(config: &ClientConfig) -> Arc<SessionConfig> {
    let (credit_bytes, initial_credit_bytes) = (CREDIT_BYTES, Some(INITIAL_CREDIT_BYTES));
    let options = SessionOptions { credit_bytes, initial_credit_bytes, ..SessionOptions::default() };
    Arc::new(SessionConfig::new(config, options))
}

impl Device {
    /// Starts a session from the stored state, and abandons any earlier one. It does not subscribe to the mailbox.
    pub fn start_session(&mut self, now: Instant) -> Result<Session> {
        self.end_session()?;
        self.context.directory = Directory::default();
        let incarnation = &self.context.progress.incarnation;
        let credentials = Credentials {
            replaced_incarnation: incarnation.replaced_id,
            former_incarnations: self.context.progress.former_incarnations.clone(),
            epoch: incarnation.epoch,
            position: incarnation.position.map(Into::into),
            confirmed_sequence: incarnation.confirmed_sequence,
            confirmed_send_id: incarnation.confirmed_send_id,
            cursor: self.context.progress.cursor.map(|cursor| cursor.to_wire(self.config.cluster_id)),
            sign_up: self.registration.start_session(),
            subscribe: false,
            ..Credentials::new(self.context.identity.build_login(self.context.address()), incarnation.id)
        };
        let mut session = Session::new(build_session_config(&self.config), credentials, now, rand::random());
        Uplink::new(&mut session, &mut self.uplink_state).requeue_sends(&self.context)?;
        self.sync.resume_transfers(&self.context)?;
        session.prefer_addresses(self.context.progress.replica_addresses.clone());
        session.connect(now);
        self.session_number += 1;
        Ok(session)
    }

    /// Stores `config` for later connections, unless it belongs to another cluster.
    pub fn replace_config(&mut self, config: &ClientConfig) -> Result<()> {
        if config.cluster_id != self.config.cluster_id {
            return Err(StopReason::WrongCluster { expected: self.config.cluster_id }.into());
        }
        let config = ClientConfig { sign_up_token: None, ..config.clone() };
        let profile = Profile { config, enrollment: Enrollment::Complete(self.context.membership) };
        self.run_transaction(|device| {
            device.context.progress.replica_addresses.clear();
            profile.save(&device.context.store)
        })?;
        self.config = profile.config;
        Ok(())
    }

    /// Makes this copy of the device replace the one that superseded it, if any. There must be no session.
    pub fn resume(&mut self) -> Result<()> {
        self.run_transaction(|device| match device.context.progress.superseding_incarnation.take() {
            Some(incarnation) => device.handle_restore(incarnation, None),
            None => Ok(()),
        })
    }

    pub(super) fn handle_welcome(&mut self, welcome: Welcome) -> Result<()> {
        check_replacement_delay(&mut self.context);
        self.context.progress.file_identity = Some(self.context.store.read_file_identity()?);
        // After a loss on the relay, its list may have other entries under the same versions.
        if self.context.progress.incarnation.replaced_id != 0 {
            self.context.directory.compare_list(self.context.account_id(), self.context.relay_time_ms);
        }
        self.context.progress.incarnation.epoch = Some(welcome.epoch);
        self.context.progress.incarnation.position = welcome.position.map(Into::into);
        self.context.progress.incarnation.replaced_id = 0;
        self.context.progress.has_deleted_account = false;
        self.context.progress.has_group_logs = welcome.group_sequence.is_some();
        self.context.progress.replica_addresses = welcome.replica_addresses;
        self.context.progress.replica_addresses.sort();
        self.context.prekeys.handle_login(welcome.one_time_key_count as usize);
        self.uplink_state.uses_recipient_lists = welcome.stores_recipient_lists;
        self.inbox.restart_catch_up();
        self.sync.handle_login();
        self.group_logs.handle_login(&self.context, welcome.group_sequence)?;
        self.backlog = self.context.progress.stored_sequence()..welcome.mailbox_sequence;
        self.context.events.push(Event::Connected);
        self.handle_own_list_version(welcome.device_list_version)
    }

    /// Replaces the copy of the store that has published prekeys which this one lacks.
    pub(super) fn handle_lost_prekeys(&mut self, welcome: &Welcome) -> Result<()> {
        let last_send_id = welcome.send_state.as_ref().map_or(0, |state| state.accepted_send_id);
        let replaced_copy = describe_replaced_copy(&self.context, last_send_id);
        self.handle_restore(self.context.progress.incarnation.id, replaced_copy)
    }

    pub(super) fn handle_own_list_version(&mut self, version: u32) -> Result<()> {
        self.context.directory.refresh_list(&self.context.store, self.context.account_id(), version)
    }

    /// Prepares the next session, or returns the error with which the connection ends once this is committed.
    pub(super) fn handle_stop(&mut self, session: &Session, reason: StopReason) -> Result<Option<Error>> {
        let incarnation = self.context.progress.incarnation.id;
        if let StopReason::EpochChanged { epoch, .. } = reason {
            self.context.progress.incarnation.epoch = Some(epoch);
        }
        match reason {
            StopReason::CloneDetected { accepted_send_id, .. } => {
                let replaced_copy = describe_replaced_copy(&self.context, accepted_send_id);
                self.handle_restore(incarnation, replaced_copy)?
            }
            StopReason::EpochChanged { replaced_incarnations, .. } => {
                let former_sends = FormerSends::load(&self.context.store)?;
                let has_other_copy = !replaced_incarnations.iter().all(|replaced| former_sends.includes(replaced));
                self.handle_relay_loss(incarnation, has_other_copy)?
            }
            StopReason::RolledBack { current_incarnation } => {
                if let Some(cursor) = self.context.progress.cursor.as_mut().filter(|cursor| cursor.position.is_none()) {
                    cursor.epoch = UNVERIFIABLE_CURSOR_EPOCH;
                }
                self.handle_relay_loss(current_incarnation, false)?
            }
            StopReason::Refused(error) if error.code() == ErrorCode::DeviceSuperseded => {
                self.context.progress.superseding_incarnation = Some(error.current_incarnation);
                let relay_time_ms = self.context.relay_time_ms.max(session.challenge_time_ms());
                self.context.progress.superseded_at = Some(self.build_clock_reading(relay_time_ms));
                return Ok(Some(error.into()));
            }
            // Envelopes for a device that the relay does not have were acknowledged without being stored.
            StopReason::Refused(error) if error.code() == ErrorCode::UnknownAccount => {
                self.sync.open_relay_loss_gap(&mut self.context)?;
                return Ok((!self.offer_account()?).then_some(Error::AccountLost));
            }
            StopReason::Refused(error) if error.code() == ErrorCode::Unauthenticated => {
                self.sync.open_relay_loss_gap(&mut self.context)?;
                return Ok((!self.offer_entries(1, None)?).then_some(Error::DeviceUnlisted));
            }
            reason => return Ok(Some(reason.into())),
        }
        Ok(None)
    }

    /// Records the gap of the envelopes that the relay has lost.
    pub(super) fn handle_resync(
        &mut self,
        session: &mut Session,
        resync: &ResyncRequired,
    ) -> Result<Option<SessionEnd>> {
        self.context.counters.resync_count += 1;
        self.context.events.push(Event::ResyncRequired);
        self.sync.open_resync_gaps(&mut self.context, resync)?;
        let is_restored = resync.reason() == ResyncReason::Trimmed;
        // The copy that trimmed is already replaced. A second incarnation would repeat the sends that the relay has accepted since.
        let is_replaced =
            self.context.progress.restored_file_identity == Some(self.context.store.read_file_identity()?);
        if (is_restored && !is_replaced) || resync.reason() == ResyncReason::CursorAhead {
            // Another copy may have published one-time keys that this one lacks, and a relay that was rolled back may
            // offer used ones again.
            self.context.events.extend(is_restored.then_some(Event::RestoreDetected));
            self.start_incarnation(self.context.progress.incarnation.id, is_restored)?;
            return Ok(Some(SessionEnd::Restart));
        }
        session.confirm_resync();
        Ok(None)
    }

    fn handle_relay_loss(&mut self, replaced_incarnation: u64, has_other_copy: bool) -> Result<()> {
        if has_other_copy {
            self.handle_restore(replaced_incarnation, None)?;
        } else {
            self.start_incarnation(replaced_incarnation, self.context.is_copied_store()?)?;
        }
        // The mailbox's sequences start again, and a device without a cursor gets no `ResyncRequired`.
        self.context.progress.olm_sequence = self.context.progress.stored_sequence();
        self.sync.open_relay_loss_gap(&mut self.context)
    }

    fn handle_restore(&mut self, replaced_incarnation: u64, replaced_copy: Option<ReplacedCopy>) -> Result<()> {
        self.context.events.push(Event::RestoreDetected);
        let (file_identity, progress) = (self.context.store.read_file_identity()?, &mut self.context.progress);
        progress.own_gap.replaced_copy = replaced_copy;
        // This is a snapshot of a restored store, whose own operations another copy may have sent.
        if progress.restored_file_identity.replace(file_identity) == Some(file_identity) {
            progress.is_copy_of_copy = true;
            progress.first_handle_of_copy.iter_mut().for_each(|(_, handle)| *handle = i64::MAX);
        }
        self.start_incarnation(replaced_incarnation, true)?;
        self.sync.open_restore_gap(&mut self.context)
    }

    /// Abandons everything that another copy of the store may also have used: send sequences, dots, sending ratchets
    /// and one-time keys. If the store `is_restored`, that copy may also have sent the outbox.
    fn start_incarnation(&mut self, replaced_incarnation: u64, is_restored: bool) -> Result<()> {
        let Incarnation { id, position, .. } = self.context.progress.incarnation;
        let former_ids = &mut self.context.progress.former_incarnations;
        former_ids.splice(..0, [id, replaced_incarnation]);
        former_ids.dedup();
        former_ids.truncate(MAX_FORMER_INCARNATION_COUNT);
        FormerSends::record_incarnation(&self.context.store, &self.context.progress)?;
        self.context.progress.incarnation =
            Incarnation { epoch: self.epoch(), position, ..Incarnation::generate(replaced_incarnation) };
        self.context.history.set_incarnation(self.context.progress.incarnation.id);
        olm::retire_all_sessions(&self.context.store)?;
        outbound_megolm::delete_all_sessions(&self.context.store)?;
        self.context.identity.confirm_publication();
        self.context.identity.save(&self.context.store)?;
        self.context.store.sends().delete_all()?;
        self.context.store.recipient_lists().delete_all()?;
        GroupLogs::invalidate_heads(&self.context)?;
        self.context.store.consent().repeat_mutes()?;
        self.context.store.backfills().clear_queued_sequences()?;
        self.sync.restart_sync_exchanges(&mut self.context)?;
        let superseded_at = self.context.progress.superseded_at.take();
        let time = superseded_at.unwrap_or(self.build_clock_reading(self.context.relay_time_ms));
        if is_restored {
            self.fail_restored_uploads()?;
        }
        outbox::reissue_operations(&mut self.context, is_restored, time)
    }

    fn build_clock_reading(&self, relay_time_ms: u64) -> ClockReading {
        ClockReading { relay_time_ms, wall_time_ms: self.last_step_at.map_or(0, |clocks| clocks.wall_time_ms) }
    }
}

/// Why the current session ends.
pub(super) enum SessionEnd {
    /// The next session has a new incarnation, offers device list entries, or repeats sends without their recipient list.
    Restart,
    Failure(Error),
}

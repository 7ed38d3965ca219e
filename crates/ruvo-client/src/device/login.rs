//! Sessions and incarnations: logging in, and recovering from the discovery that the store or the shard was restored.

use std::sync::Arc;
use std::time::Instant;

use ruvo_protocol::ClientConfig;
use ruvo_protocol::wire::{ErrorCode, Welcome};
use ruvo_session::{Credentials, Session, SessionConfig, SessionOptions, StopReason};

use super::Device;
use crate::crypto::{olm, outbound_megolm};
use crate::directory::Directory;
use crate::profile::{Enrollment, Incarnation, Profile, ReplacedCopy};
use crate::{Error, Event, Result};

/// Bounds the memory of a catch-up, and keeps several batches in its pipeline.
const CREDIT_BYTES: u64 = 10 << 20;

/// Returns the settings of the SDK's sessions.
pub fn build_session_config(config: &ClientConfig) -> Arc<SessionConfig> {
    Arc::new(SessionConfig::new(config, SessionOptions { credit_bytes: CREDIT_BYTES, ..SessionOptions::default() }))
}

impl Device {
    /// Starts a session from the stored state, and abandons any earlier one. It does not subscribe to the mailbox.
    pub fn start_session(&mut self, now: Instant) -> Result<Session> {
        self.end_session()?;
        self.directory = Directory::default();
        let incarnation = &self.progress.incarnation;
        let credentials = Credentials {
            replaced_incarnation: incarnation.replaced_id,
            epoch: incarnation.epoch,
            confirmed_sequence: incarnation.confirmed_sequence,
            confirmed_send_id: incarnation.confirmed_send_id,
            cursor: self.progress.cursor.map(|cursor| cursor.to_wire(self.config.cluster_id)),
            sign_up: self.registration.sign_up.take(),
            subscribe: false,
            ..Credentials::new(self.identity.build_login(self.address()), incarnation.id)
        };
        let mut session = Session::new(build_session_config(&self.config), credentials, now, rand::random());
        self.requeue_sends(&mut session)?;
        self.resume_transfers()?;
        session.prefer_addresses(self.progress.replica_addresses.clone());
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
        let profile = Profile { config, enrollment: Enrollment::Complete(self.membership) };
        self.run_transaction(|device| {
            device.progress.replica_addresses.clear();
            profile.save(&device.store)
        })?;
        self.config = profile.config;
        Ok(())
    }

    /// Makes this copy of the device replace the one that superseded it, if any. There must be no session.
    pub fn resume(&mut self) -> Result<()> {
        self.run_transaction(|device| match device.progress.superseding_incarnation.take() {
            Some(incarnation) => device.handle_restore(incarnation, None),
            None => Ok(()),
        })
    }

    pub(super) fn handle_welcome(&mut self, welcome: Welcome) -> Result<()> {
        self.check_replacement_delay();
        self.progress.incarnation.epoch = Some(welcome.epoch);
        self.progress.incarnation.replaced_id = 0;
        self.progress.replica_addresses = welcome.replica_addresses;
        self.progress.replica_addresses.sort();
        self.session_state.one_time_key_count = welcome.one_time_key_count as usize;
        self.session_state.requests.must_check_prekeys = true;
        self.session_state.inbox.restart_catch_up();
        self.hold_outbox()?;
        self.session_state.backlog = self.progress.stored_sequence()..welcome.mailbox_sequence;
        self.events.push(Event::Connected);
        self.handle_own_list_version(welcome.device_list_version)
    }

    pub(super) fn handle_own_list_version(&mut self, version: u32) -> Result<()> {
        self.directory.refresh_list(&self.store, self.account_id(), version)
    }

    /// Prepares the next session, or returns the error with which the connection ends once this is committed.
    pub(super) fn handle_stop(&mut self, reason: StopReason) -> Result<Option<Error>> {
        let incarnation = self.progress.incarnation.id;
        match reason {
            StopReason::CloneDetected { accepted_send_id, .. } => {
                self.handle_restore(incarnation, self.describe_replaced_copy(accepted_send_id))?
            }
            StopReason::EpochChanged { .. } => {
                self.start_incarnation(incarnation)?;
                // The mailbox's sequences start again, and a device without a cursor gets no `ResyncRequired`.
                self.progress.olm_sequence = self.progress.stored_sequence();
                self.open_unbounded_gap(false)?;
            }
            StopReason::Refused(error) if error.code() == ErrorCode::DeviceSuperseded => {
                self.progress.superseding_incarnation = Some(error.current_incarnation);
                return Ok(Some(error.into()));
            }
            // Envelopes for a device that the relay does not have were acknowledged without being stored.
            StopReason::Refused(error) if error.code() == ErrorCode::UnknownAccount => {
                self.open_unbounded_gap(false)?;
                return Ok((!self.offer_account()?).then_some(Error::AccountLost));
            }
            StopReason::Refused(error) if error.code() == ErrorCode::Unauthenticated => {
                self.open_unbounded_gap(false)?;
                return Ok((!self.offer_entries(1, None)?).then_some(Error::DeviceUnlisted));
            }
            reason => return Ok(Some(reason.into())),
        }
        Ok(None)
    }

    fn handle_restore(&mut self, replaced_incarnation: u64, replaced_copy: Option<ReplacedCopy>) -> Result<()> {
        self.events.push(Event::RestoreDetected);
        self.progress.own_gap.replaced_copy = replaced_copy;
        // Until another device of the account answers without a gap.
        self.progress.has_lost_private_operations = true;
        self.start_incarnation(replaced_incarnation)?;
        self.open_unbounded_gap(true)
    }

    /// Abandons everything that another copy of the store may also have used: send sequences, dots, sending ratchets
    /// and one-time keys.
    pub(super) fn start_incarnation(&mut self, replaced_incarnation: u64) -> Result<()> {
        self.progress.incarnation = Incarnation::generate(replaced_incarnation);
        self.history.set_incarnation(self.progress.incarnation.id);
        olm::retire_all_sessions(&self.store)?;
        outbound_megolm::delete_all_sessions(&self.store)?;
        self.identity.confirm_publication();
        self.identity.save(&self.store)?;
        self.store.execute("DELETE FROM sends", ())?;
        self.restart_sync_exchanges()?;
        self.reissue_outbox()
    }
}

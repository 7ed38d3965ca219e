//! Login. After each read-index check, it either completes or commits the one thing that it still lacks: the account,
//! a device list entry that a restore lost, or the incarnation.

use std::sync::LazyLock;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use bytes::Bytes;
use curve25519_dalek::constants::EIGHT_TORSION;
use prost::Message;
use ruvo_protocol::limits::MAX_LOGIN_FRAME_BYTES;
use ruvo_protocol::wire::{
    AppendDeviceList, Challenge, Error, ErrorCode, Login, ReplacedIncarnation, SignUp, Welcome, server_message,
};
use ruvo_protocol::{
    AccountId, DeviceAddress, DeviceIndex, DeviceList, NodeId, PROTOCOL_VERSION, ShardId, build_login_text,
    copy_message,
};
use ruvo_shard::format::{CreateAccount, Fence, RedeemToken, StartIncarnation, shard_request};
use ruvo_shard::{
    PositionStatus, RecordPins, build_revoked_error, build_unknown_account_error, check_limit,
    derive_recovery_incarnation,
};
use ruvo_storage::StorageError;

use super::account_events::build_reverted_error;
use super::connection::{ConnectionState, MessageError, Session, build_origin};
use super::delivery::Delivery;
use super::held_logins::LoginOrigin;
use super::login_tokens::TokenSubject;
use super::requests::{Requester, check_prekey};
use super::sends::{SendTracker, select_send_window};
use super::standbys::{Credential, Standby};
use super::{Devices, DevicesView};
use crate::effect::{ConnectionId, Effect};
use crate::shards::ReadWaiter;
use crate::timing::ELECTION_TIMEOUT;

/// The logins that one round advances. Each verifies a signature, and a storm of them must not delay other traffic.
const LOGINS_PER_ROUND: usize = 16;

pub struct PendingLogin {
    pub shard_id: ShardId,
    pub device: DeviceAddress,
    /// What the device had to sign, or `None` with a token and in the takeover of a standby connection.
    signed_text: Option<Vec<u8>>,
    /// What the connection was before a takeover.
    standby: Option<Standby>,
    login: Login,
    /// The key whose signature or token the connection has presented.
    verified_key: Option<[u8; 32]>,
    replaced_incarnations: Vec<ReplacedIncarnation>,
    /// Whether its request replaces the incarnation that the shard had, whichever that was.
    is_replacing_any_incarnation: bool,
    /// The request to make once the one in flight succeeds.
    next_request: Option<shard_request::Kind>,
    /// Keeps the records that the login reads in the shard's cache.
    pins: RecordPins,
}

impl PendingLogin {
    pub fn is_takeover(&self) -> bool {
        self.standby.is_some()
    }

    /// Returns what repeats this login, if it is a takeover that has not replaced an incarnation.
    pub fn find_repeatable_takeover(&self) -> Option<(Standby, Login)> {
        self.standby.filter(|_| self.replaced_incarnations.is_empty()).map(|standby| (standby, self.login.clone()))
    }

    fn verify(&mut self, public_key: &[u8; 32]) -> Result<(), Error> {
        let is_signed = |text: &Vec<u8>| verify_login_signature(public_key, text, &self.login.signature);
        if self.verified_key != Some(*public_key) && !self.signed_text.as_ref().is_some_and(is_signed) {
            return Err(Error::new(ErrorCode::Unauthenticated, "the login signature is invalid"));
        }
        self.verified_key = Some(*public_key);
        Ok(())
    }
}

/// Like [`ruvo_protocol::verify_signature`], with aws-lc's faster assembly. That accepts keys of small order, for which
/// anyone can sign, so they are excluded first.
fn verify_login_signature(public_key: &[u8; 32], text: &[u8], signature: &[u8]) -> bool {
    !is_weak_key(public_key) && UnparsedPublicKey::new(&ED25519, public_key).verify(text, signature).is_ok()
}

/// Whether `public_key` has small order or a y coordinate that is not reduced modulo 2^255 - 19. Comparing encodings
/// avoids decompressing the point, which the verification does anyway.
fn is_weak_key(public_key: &[u8; 32]) -> bool {
    fn clear_sign_bit(mut encoding: [u8; 32]) -> [u8; 32] {
        encoding[31] &= 0x7f;
        encoding
    }
    static SMALL_ORDER_COORDINATES: LazyLock<[[u8; 32]; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| clear_sign_bit(point.compress().0)));
    let y = clear_sign_bit(*public_key);
    SMALL_ORDER_COORDINATES.contains(&y) || (y[0] >= 0xed && y[1..31] == [0xff; 30] && y[31] == 0x7f)
}

impl Devices {
    /// Queues a login whose read-index check is complete.
    pub fn complete_login_check(&mut self, connection_id: ConnectionId) {
        self.checked_logins.push_back(connection_id);
    }
}

impl DevicesView<'_> {
    pub(super) fn queue_challenge(&mut self, connection_id: ConnectionId, nonce: &[u8; 32], is_token_refused: bool) {
        let challenge = Challenge {
            nonce: Bytes::copy_from_slice(nonce),
            cluster_id: self.context.cluster_map.cluster_id.to_bytes(),
            min_protocol_version: PROTOCOL_VERSION,
            max_protocol_version: PROTOCOL_VERSION,
            relay_time_ms: self.context.estimate_cluster_time_ms(),
            is_token_refused,
        };
        self.state.connections.queue_message(connection_id, server_message::Kind::Challenge(challenge));
    }

    pub(super) fn handle_login(&mut self, connection_id: ConnectionId, login: Login) -> Result<(), Error> {
        let Some(connection) = self.state.connections.by_id.get(&connection_id) else { return Ok(()) };
        let (origin, mut nonce, standby) = match connection.state {
            ConnectionState::Challenged { nonce } => (LoginOrigin::Challenge { nonce }, Some(nonce), None),
            ConnectionState::Standby(standby) if login.standby.is_none() => {
                (LoginOrigin::Standby(standby), None, Some(standby))
            }
            _ => return Err(Error::new(ErrorCode::Malformed, "a connection has only one Login")),
        };
        // The transport does not limit a takeover, whose connection is already authenticated.
        check_limit("login size", login.encoded_len(), MAX_LOGIN_FRAME_BYTES)?;
        if login.protocol_version != PROTOCOL_VERSION {
            let message = format!("protocol_version is {}, expected {PROTOCOL_VERSION}", login.protocol_version);
            return Err(Error::new(ErrorCode::UnsupportedVersion, message));
        }
        if self.control.is_stopped() {
            return Err(Error::new(ErrorCode::Unavailable, "this node's data conflicts with that of other nodes"));
        }
        if self.control.has_just_rebooted(self.context.now.instant) {
            return Err(Error::new(ErrorCode::Unavailable, "this node has just rebooted"));
        }
        if login.incarnation == 0 && login.device_index != 0 && !login.is_peek_only {
            return Err(Error::new(ErrorCode::Malformed, "incarnation must not be 0"));
        }
        let account_id = AccountId::try_from(&login.account_id[..])?;
        let device = DeviceAddress { account_id, device_index: DeviceIndex(login.device_index) };
        match standby {
            Some(standby) if standby.device != device => {
                let message = format!("the takeover names device {device}, expected {}", standby.device);
                return Err(Error::new(ErrorCode::Unauthenticated, message));
            }
            Some(_) => {}
            None if login.standby.is_none() => self.evict_excess_connections(connection_id),
            None if login.is_peek_only && login.device_index != 0 => self.check_standby_capacity()?,
            None => {
                return Err(Error::new(ErrorCode::Malformed, "standby needs is_peek_only and a nonzero device_index"));
            }
        }
        let has_capacity =
            !self.state.is_shutting_down && self.state.connection_count() <= self.context.options.max_connection_count;
        if has_capacity && self.hold_login(connection_id, origin, &login, account_id.shard_hash()) {
            return Ok(());
        }
        let can_serve = |shard_id: &ShardId| {
            let replica = self.shards.get_replica(*shard_id);
            // The other replicas wait for the same election, so a redirect would only cost another handshake.
            let awaits_election = || {
                !replica.is_unavailable_for(ELECTION_TIMEOUT, self.context.now.instant)
                    && self.context.replication.replica_status(*shard_id).is_current
            };
            has_capacity
                && !self.is_login_refused_by_withdrawal(*shard_id, &login)
                && (replica.is_available() || awaits_election())
                && (replica.is_leader() || login.redirect_count > 0)
        };
        let Some(shard_id) = self.shards.find_local_shard(account_id.shard_hash()).filter(can_serve) else {
            self.redirect_to_route(
                connection_id,
                self.shards.find_route_key(account_id.shard_hash(), &self.context.cluster_map),
                true,
            );
            return Ok(());
        };

        if let Some(standby) = standby {
            self.state.standbys.remove(connection_id, device, standby.primary_node_id);
        }
        let cluster_id = self.context.cluster_map.cluster_id;
        let connection = self.state.connections.by_id.get_mut(&connection_id).expect("it was found above");
        let mut verified_key = standby.map(|standby| standby.credential.verified_key);
        if let Some(nonce) = nonce.take_if(|_| !login.token.is_empty()) {
            connection.cancel_challenge();
            let subject = TokenSubject { device, incarnation: login.incarnation };
            verified_key = self.state.login_tokens.verify_token(&login.token, subject, self.context.now.instant);
            // The takeover of a standby connection gets a new token, so that connection needs a signature.
            if verified_key.is_none() || login.standby.is_some() {
                self.queue_challenge(connection_id, &nonce, true);
                return Ok(());
            }
        }
        connection.state = ConnectionState::LoggingIn(Box::new(PendingLogin {
            shard_id,
            device,
            signed_text: nonce.map(|nonce| build_login_text(cluster_id, &nonce, account_id, login.device_index)),
            login: copy_message(&login),
            standby,
            verified_key,
            replaced_incarnations: Vec::new(),
            is_replacing_any_incarnation: false,
            next_request: None,
            pins: self.shards.get_shard_mut(shard_id).prefetch_login_keys(device),
        }));
        self.state.join_replica(connection_id, shard_id);
        // A signed login does not count: it may be one of a series of sign-ups, each of which waits for several commits.
        if !login.token.is_empty() {
            self.shards.commit_interval_mut().record_active_account(account_id);
        }
        match standby {
            Some(_) => self.shards.request_read_check(shard_id, ReadWaiter::Login(connection_id)),
            None => self.shards.request_deferred_read_check(shard_id, ReadWaiter::Login(connection_id)),
        }
        Ok(())
    }

    /// Advances some of the logins whose read-index check is complete.
    pub fn advance_checked_logins(&mut self) -> Result<(), StorageError> {
        for _ in 0..LOGINS_PER_ROUND {
            let Some(connection_id) = self.state.checked_logins.pop_front() else { break };
            let result = self.advance_login(connection_id);
            self.close_on_rejection(connection_id, result)?;
        }
        Ok(())
    }

    /// Continues a login whose request to a shard ended with `result`.
    pub(super) fn resume_login(&mut self, connection_id: ConnectionId, result: Result<(), Error>) {
        let Some(pending) = self.get_pending_login(connection_id) else { return };
        let shard_id = pending.shard_id;
        // A delayed login of the same device may have changed the incarnation since the read.
        let is_overtaken =
            |error: &Error| error.code() == ErrorCode::DeviceSuperseded && pending.is_replacing_any_incarnation;
        let result = result.or_else(|error| if is_overtaken(&error) { Ok(()) } else { Err(error) });
        match (result, pending.next_request.take()) {
            (Err(error), _) => self.close_with_error(connection_id, error),
            (Ok(()), Some(request)) => self.send_login_request(connection_id, request),
            (Ok(()), None) => self.shards.request_read_check(shard_id, ReadWaiter::Login(connection_id)),
        }
    }

    pub(super) fn get_pending_login(&mut self, connection_id: ConnectionId) -> Option<&mut PendingLogin> {
        match &mut self.state.connections.by_id.get_mut(&connection_id)?.state {
            ConnectionState::LoggingIn(pending) => Some(pending),
            _ => None,
        }
    }

    fn advance_login(&mut self, connection_id: ConnectionId) -> Result<(), MessageError> {
        let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) else { return Ok(()) };
        let ConnectionState::LoggingIn(pending) = &mut connection.state else { return Ok(()) };
        let (shard_id, device, mut incarnation) = (pending.shard_id, pending.device, pending.login.incarnation);
        let is_peek_only = pending.login.is_peek_only;
        let later_entries = pending.login.sign_up.as_ref().map_or(&[][..], |sign_up| &sign_up.later_entries);
        let is_cached;
        (is_cached, pending.pins) = self.shards.get_shard_mut(shard_id).pin_login_records(device, later_entries)?;
        if !is_cached {
            self.shards.wait_for_records(shard_id, ReadWaiter::Login(connection_id), pending.pins.clone());
            return Ok(());
        }
        if self.shards.find_reverted_state(shard_id, device.account_id)?.is_some() {
            return Err(build_reverted_error(device.account_id).into());
        }
        let shard = self.shards.get_shard_mut(shard_id);
        let (epoch, position) = (shard.epoch(), shard.history_position());
        let is_rolled_back = pending.login.position.is_some_and(|it| shard.check_position(it) == PositionStatus::Lost);
        if let Some(sign_up) = pending.login.sign_up.as_ref().filter(|sign_up| !sign_up.later_entries.is_empty())
            && shard.load_account(device.account_id)?.is_some()
            && let Some(entry) = shard.find_next_list_entry(device.account_id, &sign_up.later_entries)?
        {
            let append = AppendDeviceList { entry: Some(entry), fallback_key: sign_up.fallback_key.clone() };
            append.fallback_key.iter().try_for_each(check_prekey)?;
            self.send_login_request(connection_id, shard_request::Kind::AppendDeviceList(append));
            return Ok(());
        }
        let Some(account) = shard.load_account(device.account_id)? else {
            let sign_up =
                pending.login.sign_up.clone().ok_or_else(|| build_unknown_account_error(device.account_id))?;
            return Ok(self.start_sign_up(connection_id, sign_up)?);
        };
        // Only an authenticated login learns of a suspension. A deleted account has no keys.
        let active_result = account.require_active(device.account_id);
        if account.is_deleted() {
            return Ok(active_result?);
        }
        let mut welcome = Welcome {
            epoch,
            position,
            is_rolled_back,
            relay_time_ms: self.context.cluster_clock.estimate_time_ms(self.context.now),
            device_list_version: account.device_list_version(),
            group_sequence: (self.context.cluster_map.feature_version >= ruvo_protocol::GROUP_LOG_FEATURE_VERSION)
                .then_some(account.group_sequence()),
            ..Welcome::default()
        };

        let (mut accepted_sequence, mut has_push_token, mut primary_credential) = (0, false, None);
        let mut fence = Fence { login_id: self.state.requests.allocate_id(), replaced_login_id: 0 };
        if device.device_index.0 == 0 {
            let missing_key = || Error::new(ErrorCode::Unauthenticated, "the account has no recovery key");
            let recovery_key = shard.read_recovery_key(device.account_id)?.ok_or_else(missing_key)?;
            pending.verify(&recovery_key).and(active_result)?;
            incarnation = derive_recovery_incarnation(&recovery_key);
        } else {
            let Some(listed_device) = account.find_device(device.device_index) else {
                // After a restore, the index of a lost device can belong to another device or to another kind of entry.
                return Err(if shard.read_revoked_key(device)?.is_some_and(|key| pending.verify(&key).is_ok()) {
                    build_revoked_error(device).into()
                } else {
                    Error::new(ErrorCode::Unauthenticated, format!("device {device} is not in the device list")).into()
                });
            };
            let has_incarnation = (listed_device.sends.incarnation, listed_device.sends.epoch) == (incarnation, epoch);
            // The incarnation that the shard has may be one that the device replaced in the lost entries.
            pending.is_replacing_any_incarnation =
                is_rolled_back && listed_device.sends.predecessor_incarnation != incarnation;
            let (replaced_incarnation, predecessor_incarnation) = if pending.is_replacing_any_incarnation {
                (listed_device.sends.incarnation, pending.login.replaced_incarnation)
            } else {
                (pending.login.replaced_incarnation, 0)
            };
            let sends = &listed_device.sends;
            if is_rolled_back && ![0, incarnation].contains(&sends.incarnation) && sends.epoch == epoch {
                pending.replaced_incarnations.push(ReplacedIncarnation {
                    incarnation: sends.incarnation,
                    accepted_sequence: sends.accepted_sequence,
                    accepted_send_id: sends.accepted_send_id,
                });
            }
            welcome.replaced_incarnations = pending.replaced_incarnations.clone();
            has_push_token = listed_device.push_token.is_some();
            welcome.ack_interval_ms = if has_push_token { 0 } else { super::push::ACK_INTERVAL_MS };
            welcome.mailbox_sequence = listed_device.mailbox.last_sequence();
            accepted_sequence = if is_peek_only { 0 } else { sends.accepted_sequence };
            let keys = shard.read_login_keys(device, incarnation)?;
            pending.verify(&keys.signing_key).and(active_result)?;
            let is_signed = pending.login.token.is_empty() && pending.standby.is_none_or(|it| it.credential.is_signed);
            let credential = Credential { verified_key: keys.signing_key, is_signed };
            if let Some(standby) = pending.login.standby {
                let primary_node_id = NodeId(standby.primary_node_id);
                self.register_standby(connection_id, Standby { device, credential, primary_node_id });
                self.context.output.effects.push_back(Effect::DeviceLoggedIn { connection_id });
                return Ok(());
            }
            if !has_incarnation && !is_peek_only {
                let start = StartIncarnation { replaced_incarnation, predecessor_incarnation };
                self.send_login_request(connection_id, shard_request::Kind::StartIncarnation(start));
                return Ok(());
            }
            welcome.one_time_key_count = keys.one_time_key_count;
            welcome.publication_sequence = keys.publication_sequence;
            fence.replaced_login_id = keys.change_login_id;
            primary_credential = Some(credential).filter(|_| !is_peek_only);
            if !is_peek_only && is_signed {
                let (subject, now) = (TokenSubject { device, incarnation }, self.context.now.instant);
                welcome.login_token = self.state.login_tokens.issue_token(subject, &keys.signing_key, now);
            }
        }

        let supports_group_logs = pending.login.supports_group_logs;
        if !supports_group_logs && welcome.group_sequence() > 0 {
            return Err(super::group_requests::build_upgrade_error().into());
        }
        let subscribe = pending.login.subscribe.take();
        let uses_partial_acks = pending.login.accepts_partial_acks && welcome.position.is_some();
        welcome.send_window = select_send_window(uses_partial_acks);
        let (opens_standby, is_takeover) = (pending.login.opens_standby, pending.is_takeover());
        self.context.counters.takeover_count += u64::from(is_takeover);
        self.context.counters.token_login_count += u64::from(!pending.login.token.is_empty());
        connection.state = ConnectionState::LoggedIn(Session {
            shard_id,
            device,
            incarnation,
            credential: primary_credential,
            is_peek_only,
            accepts_moves: pending.login.accepts_moves,
            supports_group_logs,
            is_key_replaced: false,
            device_list_version: welcome.device_list_version,
            fence,
            sends: SendTracker::new(accepted_sequence, uses_partial_acks),
            delivery: Delivery::new(position),
            batched_request_count: 0,
            list_pins: None,
        });
        let replicas = self.order_replicas(self.shards.get_replica(shard_id).get_route_key());
        welcome.replica_addresses = self.list_device_addresses(&replicas);
        let is_primary = device.device_index.0 != 0 && !is_peek_only;
        if is_primary {
            welcome.send_state = self.build_send_ack(connection_id)?;
            let feature_version = self.context.cluster_map.feature_version;
            welcome.accepts_request_batches = feature_version >= ruvo_protocol::BATCH_FEATURE_VERSION;
            welcome.stores_recipient_lists = feature_version >= ruvo_protocol::RECIPIENT_LIST_FEATURE_VERSION;
        }
        welcome.standby_offer = is_primary.then(|| match has_push_token && self.context.options.is_push_enabled {
            true => self.build_push_offer(),
            false => self.build_standby_offer(shard_id, &replicas, opens_standby, is_takeover),
        });
        self.state.connections.queue_message(connection_id, server_message::Kind::Welcome(welcome));
        self.context.output.effects.push_back(Effect::DeviceLoggedIn { connection_id });
        self.context.counters.login_count += 1;
        if is_primary {
            self.register_device(shard_id, device, connection_id);
            self.deliver_retained_signals(shard_id, device, connection_id)?;
            if let Some(subscribe) = subscribe {
                self.subscribe_at_login(connection_id, subscribe)?;
            }
        } else {
            self.register_request_login(connection_id, device);
        }
        Ok(())
    }

    /// Verifies everything before it commits anything, so that an invalid sign-up does not use up its token.
    fn start_sign_up(&mut self, connection_id: ConnectionId, sign_up: SignUp) -> Result<(), Error> {
        let SignUp {
            token: Some(token),
            first_entry: Some(first_entry),
            fallback_key: Some(fallback_key),
            later_entries,
        } = sign_up
        else {
            return Err(Error::new(ErrorCode::Malformed, "sign_up needs token, first_entry and fallback_key"));
        };
        check_prekey(&fallback_key)?;
        let claims = token
            .verify(
                &self.context.cluster_map.token_public_key,
                self.context.cluster_map.cluster_id,
                self.context.estimate_cluster_time_ms(),
            )
            .map_err(|error| Error::new(ErrorCode::InvalidToken, error.to_string()))?;
        let pending = self.get_pending_login(connection_id).expect("only a pending login signs up");
        let mut list = DeviceList::new(pending.device.account_id);
        list.append(&first_entry).map_err(|error| Error::new(ErrorCode::Malformed, error.to_string()))?;
        // A later device is authenticated once its entry is restored.
        if let Some(first_device) = list.find_device(pending.device.device_index) {
            pending.verify(&first_device.signing_key)?;
        } else if later_entries.is_empty() {
            return Err(Error::new(ErrorCode::Malformed, "device_index must be 1 in a sign-up"));
        }

        let create = CreateAccount { first_entry: Some(first_entry), fallback_key: Some(fallback_key) };
        let mut request = shard_request::Kind::CreateAccount(create);
        if !claims.reusable {
            let redeem = RedeemToken { token_id: claims.token_id, expires_at_ms: claims.expires_at_ms };
            pending.next_request = Some(std::mem::replace(&mut request, shard_request::Kind::RedeemToken(redeem)));
        }
        self.send_login_request(connection_id, request);
        Ok(())
    }

    fn send_login_request(&mut self, connection_id: ConnectionId, kind: shard_request::Kind) {
        let pending = self.get_pending_login(connection_id).expect("only a pending login makes this request");
        let origin = build_origin(pending.device, pending.login.incarnation);
        self.send_shard_request(connection_id, Requester::Login, Some(origin), kind);
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey, VerifyingKey};

    use super::*;

    #[test]
    fn verify_login_signature_rejects_other_texts_and_weak_keys() {
        let key = SigningKey::from_bytes(&[3; 32]);
        let (public_key, signature) = (key.verifying_key().to_bytes(), key.sign(b"text").to_bytes());
        assert!(verify_login_signature(&public_key, b"text", &signature));
        assert!(!verify_login_signature(&public_key, b"other", &signature));
        assert!(!verify_login_signature(&public_key, b"text", &signature[..63]));

        // With the identity point as both the key and R, and S = 0, the verification equation holds for every text.
        let mut forged_signature = [0; 64];
        forged_signature[0] = 1;
        assert!(!verify_login_signature(forged_signature.first_chunk().unwrap(), b"text", &forged_signature));
    }

    #[test]
    fn is_weak_key_accepts_no_encoding_of_a_small_order_point() {
        let unreduced_encodings = (0xed..=0xff).map(|lowest_byte| {
            let mut encoding = [0xff; 32];
            encoding[0] = lowest_byte;
            encoding
        });
        let mut weak_count = 0;
        for mut encoding in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced_encodings) {
            for _ in 0..2 {
                encoding[31] ^= 0x80;
                assert!(is_weak_key(&encoding), "{encoding:?}");
                weak_count += usize::from(VerifyingKey::from_bytes(&encoding).is_ok_and(|key| key.is_weak()));
            }
        }
        assert_eq!(weak_count, 20, "the eight points and the unreduced encodings of 0 and 1, with either sign");
        for seed in 0..=255 {
            assert!(!is_weak_key(SigningKey::from_bytes(&[seed; 32]).verifying_key().as_bytes()));
        }
    }
}

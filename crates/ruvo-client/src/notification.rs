//! Decrypts an envelope for a notification, in a process that does not own the device and changes nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use ruvo_history::{
    Action, AuthenticOperation, Content, ConversationId, Header, History, Identity, LocalDevice, MembershipCache,
    Operation, Payload, Status,
};
use ruvo_protocol::wire::Envelope;
use ruvo_protocol::{AccountId, ClientConfig, DeviceAddress, DeviceIndex, DeviceList, GroupAuthorization};
use vodozemac::megolm::MegolmMessage;

use crate::crypto::identity::PublicKeys;
use crate::crypto::inbound_megolm::{InboundSession, InboundSessionId};
use crate::crypto::olm::OlmChannel;
use crate::device::find_needed_authorization;
use crate::directory::Directory;
use crate::history_store::SqliteHistoryStore;
use crate::profile::{Enrollment, Membership, Profile, Progress};
use crate::store::Store;
use crate::wire::{Body, CipherSuite, OlmCiphertext, OperationBatch, body, device_message};
use crate::{Error, Result, StoreOptions};

/// What an envelope means for the user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notification {
    /// A new message of another account, which its author was allowed to send as far as the store knows.
    Message {
        /// Its conversation.
        conversation_id: ConversationId,
        /// Its author and ID.
        identity: Identity,
        /// Its original revision.
        content: Content,
    },
    /// A message was deleted, so its notification should be removed.
    Deletion {
        /// Its conversation.
        conversation_id: ConversationId,
        /// Its author and ID.
        identity: Identity,
    },
    /// Nothing to show: a silent, muted or expired message, any other operation, an invalid one, or one that the device has
    /// already received.
    Silent,
    /// The key, the sender's device list, the group's membership or an earlier envelope that may hide the message is
    /// missing, or the app has not opened the store since an upgrade. The next sync obtains them.
    Unavailable,
}

/// Decrypts the last of `envelopes`. Any others are earlier ones of the mailbox, or later ones without their bodies.
/// Their headers may hold its key, and their bodies changes of its group's members.
///
/// It only reads the store, so it works while another process has the device open, and that process later receives the
/// same envelopes as usual.
pub fn decrypt_notification(options: impl Into<StoreOptions>, envelopes: &[Envelope]) -> Result<Notification> {
    Ok(read_notification(&options.into(), envelopes, &[])?.unwrap_or(Notification::Unavailable))
}

/// What the store lacks for a notification, and the relay may have.
#[derive(Clone, Copy)]
pub(crate) enum Missing {
    /// The device list of this sender.
    DeviceList(AccountId),
    /// The message's key, which follows it if the sender did not know this device or had no prekey of it in time.
    Key,
    /// A membership operation of the message's group.
    Membership,
}

/// Like [`decrypt_notification`]. `fetched_lists` supply the keys of devices that the store does not have.
pub(crate) fn read_notification(
    options: &StoreOptions,
    envelopes: &[Envelope],
    fetched_lists: &[DeviceList],
) -> Result<Result<Notification, Missing>> {
    let (store, _, membership) = open_device_snapshot(options)?;
    if store.has_earlier_format()? {
        return Ok(Ok(Notification::Unavailable));
    }
    let progress = Progress::load(&store)?;
    let local_device = LocalDevice { address: membership.address, incarnation: progress.incarnation.id };
    let relay_time_ms = progress.estimate_relay_time_ms(ruvo_protocol::Now::read_system_clocks().wall_time_ms);
    Reader { store, relay_time_ms, local_device, fetched_lists, sessions: BTreeMap::new() }.read_notification(envelopes)
}

/// Opens the last commit of a device that belongs to an account.
pub(crate) fn open_device_snapshot(options: &StoreOptions) -> Result<(Store, ClientConfig, Membership)> {
    let store = Store::open_snapshot(options.clone())?;
    match Profile::load(&store)? {
        Some(Profile { config, enrollment: Enrollment::Complete(membership) }) => Ok((store, config, membership)),
        _ => Err(Error::NoDevice { directory: options.directory.clone() }),
    }
}

struct Reader<'a> {
    store: Store,
    relay_time_ms: u64,
    local_device: LocalDevice,
    fetched_lists: &'a [DeviceList],
    /// The sessions that have decrypted an envelope. Finding a key may take an Olm handshake.
    sessions: BTreeMap<InboundSessionId, InboundSession>,
}

/// Whether the relay's `authorization` is the one that the operation `header` needs. The device may lack the import that it
/// names, and then trusts a current member.
fn is_authorized(
    history: &mut History<'_>,
    header: &Header,
    authorization: Option<GroupAuthorization>,
) -> Result<bool> {
    let Some(needed) = find_needed_authorization(history, header)? else { return Ok(true) };
    let Payload { conversation_id, identity, .. } = header.payload;
    Ok(authorization == Some(needed)
        || (authorization.is_some_and(|it| it.group_id.is_import())
            && history.has_current_right(conversation_id, identity.author, needed.right)?))
}

impl Reader<'_> {
    fn read_notification(&mut self, envelopes: &[Envelope]) -> Result<Result<Notification, Missing>> {
        let Some((envelope, earlier_envelopes)) = envelopes.split_last() else { return Ok(Ok(Notification::Silent)) };
        let Some(operations) = self.decrypt_operations(envelope, envelopes)? else {
            return Ok(match parse_sender(envelope) {
                Some(sender) if self.find_sender_keys(sender)?.is_none() => Err(Missing::DeviceList(sender.account_id)),
                _ => Err(Missing::Key),
            });
        };
        let Some(message) = operations.last() else { return Ok(Ok(Notification::Silent)) };
        let Operation { header, content } = message.operation();
        let Payload { conversation_id, identity, is_silent, ref action, .. } = header.payload;
        match *action {
            Action::Message if !is_silent && identity.author != self.local_device.address.account_id => {}
            Action::Delete { target } if target.author == identity.author => {
                return Ok(Ok(Notification::Deletion { conversation_id, identity: target }));
            }
            _ => return Ok(Ok(Notification::Silent)),
        }
        let (mut unapplied, mut unreadable_senders) = (operations.clone(), Vec::new());
        for envelope in earlier_envelopes {
            match self.decrypt_operations(envelope, envelopes)? {
                Some(operations) => unapplied.extend(operations),
                None => unreadable_senders.extend(parse_sender(envelope).map(|sender| sender.account_id)),
            }
        }
        // Only the device itself verifies a deletion notice.
        unapplied.retain(|operation| operation.operation().header.payload.find_deleted_account().is_none());
        let (mut store, mut cache) = (SqliteHistoryStore::new(&self.store), MembershipCache::default());
        let mut history = History::new(&mut store, &mut cache, self.local_device);
        let is_muted = history.find_mute(conversation_id)?.is_some_and(|(is_muted, _)| is_muted);
        if is_muted || header.compute_expiry_ms().is_some_and(|time_ms| time_ms <= self.relay_time_ms) {
            return Ok(Ok(Notification::Silent));
        }
        let status = history.preview(message, &unapplied)?;
        // An admin's unreadable envelope may remove the author, and one of the author may delete the message.
        if status == Status::Original && !unreadable_senders.is_empty() {
            let mut members = history.list_known_members(conversation_id)?;
            // No removal hides a message of a logged group.
            members.retain(|_| header.payload.find_group_right().is_none());
            let stored_admins = members.iter().filter(|member| member.is_admin).map(|member| &member.account_id);
            let payloads = unapplied.iter().map(|operation| &operation.operation().header.payload);
            let new_admins = payloads.filter(|it| it.conversation_id == conversation_id).flat_map(list_new_admins);
            let mut account_ids = stored_admins.chain(new_admins).chain([&identity.author]);
            if let Some(&account_id) = account_ids.find(|account_id| unreadable_senders.contains(account_id)) {
                return Ok(Err(Missing::DeviceList(account_id)));
            }
        }
        Ok(match (status, content.clone().and_then(|content| Content::decode(content).ok())) {
            (Status::Original, Some(content)) => Ok(Notification::Message { conversation_id, identity, content }),
            (Status::Buffered, _) => Err(Missing::Membership),
            _ => Ok(Notification::Silent),
        })
    }

    /// Returns the sender's own valid operations in `envelope`, or `None` if neither the store nor `envelopes` have its key.
    fn decrypt_operations(
        &mut self,
        envelope: &Envelope,
        envelopes: &[Envelope],
    ) -> Result<Option<Vec<AuthenticOperation>>> {
        let own_account_id = self.local_device.address.account_id;
        let Some((id, message)) = parse_megolm_body(envelope) else { return Ok(Some(Vec::new())) };
        let known_session =
            self.sessions.remove(&id).map_or_else(|| id.load(&self.store), |session| Ok(Some(session)))?;
        let stored_session = known_session.filter(|session| session.first_index <= message.message_index());
        let session = match stored_session {
            Some(session) => Some(session),
            None => self.find_key(id, message.message_index(), envelopes)?,
        };
        let Some(session) = session else { return Ok(None) };
        let session = self.sessions.entry(id).or_insert(session);
        // The stored ratchet is past the messages that the device has received.
        let Ok(decrypted) = session.ratchet.decrypt(&message) else { return Ok(Some(Vec::new())) };
        let batch = OperationBatch::decode(Bytes::from(decrypted.plaintext)).unwrap_or_default();
        let authenticate =
            |bytes| Operation::decode(bytes).ok()?.authenticate(own_account_id, id.sender.account_id, |_| None).ok();
        let authorization = GroupAuthorization::decode(&envelope.group_authorization);
        let (mut store, mut cache) = (SqliteHistoryStore::new(&self.store), MembershipCache::default());
        let (mut history, mut operations) = (History::new(&mut store, &mut cache, self.local_device), Vec::new());
        for operation in batch.operations.into_iter().filter_map(authenticate) {
            if is_authorized(&mut history, &operation.operation().header, authorization)? {
                operations.push(operation);
            }
        }
        Ok(Some(operations))
    }

    fn find_sender_keys(&self, sender: DeviceAddress) -> Result<Option<PublicKeys>> {
        let stored_list = Directory::default().load_list(&self.store, sender.account_id)?;
        let fetched_list = self.fetched_lists.iter().find(|list| list.account_id() == sender.account_id);
        let device = stored_list.find_device(sender.device_index);
        Ok(device.or_else(|| fetched_list?.find_device(sender.device_index)).map(PublicKeys::from))
    }

    /// Returns the session `id` from a header of `envelopes`, if one has its key at or before `message_index`.
    fn find_key(
        &self,
        id: InboundSessionId,
        message_index: u32,
        envelopes: &[Envelope],
    ) -> Result<Option<InboundSession>> {
        let Some(sender_keys) = self.find_sender_keys(id.sender)? else { return Ok(None) };
        let channel = OlmChannel { store: &self.store, own_address: self.local_device.address, peer: id.sender };
        for envelope in envelopes.iter().rev().filter(|envelope| parse_sender(envelope) == Some(id.sender)) {
            if !envelope.header.is_empty()
                && let Ok(ciphertext) = OlmCiphertext::decode(envelope.header.clone())
                && let Some(device_message::Kind::MegolmKey(key)) =
                    channel.peek(&sender_keys, &ciphertext)?.and_then(|message| message.kind)
                && key.session_id == id.session_id
                && let Some(session) = InboundSession::import(&key).filter(|it| it.first_index <= message_index)
            {
                return Ok(Some(session));
            }
        }
        Ok(None)
    }
}

/// Returns the accounts to which `payload` grants the admin role, if it is valid.
fn list_new_admins(payload: &Payload) -> &[AccountId] {
    match &payload.action {
        Action::CreateGroup { .. } => std::slice::from_ref(&payload.identity.author),
        Action::ChangeMembers { add_admins, .. } => add_admins,
        _ => &[],
    }
}

fn parse_sender(envelope: &Envelope) -> Option<DeviceAddress> {
    let account_id = envelope.sender_account_id[..].try_into().ok()?;
    Some(DeviceAddress { account_id, device_index: DeviceIndex(envelope.sender_device_index) })
}

fn parse_megolm_body(envelope: &Envelope) -> Option<(InboundSessionId, MegolmMessage)> {
    let body =
        Body::decode(envelope.body.clone()).ok().filter(|body| body.cipher_suite() == CipherSuite::OlmMegolmV1)?;
    let body::Kind::Megolm(ciphertext) = body.kind? else { return None };
    let id = InboundSessionId { sender: parse_sender(envelope)?, session_id: ciphertext.session_id };
    Some((id, MegolmMessage::from_bytes(&ciphertext.ciphertext).ok()?))
}

#[cfg(test)]
mod tests;

//! Decrypts an envelope for a notification, in a process that does not own the device and changes nothing.

use bytes::Bytes;
use prost::Message;
use ruvo_history::{
    Action, AuthenticOperation, Content, ConversationId, Identity, LocalDevice, MembershipCache, Operation, Status,
};
use ruvo_protocol::wire::Envelope;
use ruvo_protocol::{ClientConfig, DeviceAddress, DeviceIndex};
use vodozemac::megolm::MegolmMessage;

use crate::crypto::identity::PublicKeys;
use crate::crypto::inbound_megolm::{InboundSession, InboundSessionId};
use crate::crypto::olm::OlmChannel;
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
    /// Nothing to show: a silent message, any other operation, an invalid one, or one that the device has already received.
    Silent,
    /// The store lacks the key, the sender's device list or the group's membership, or the app has not opened it since
    /// an upgrade. The next sync obtains them.
    Unavailable,
}

/// Decrypts the last of `envelopes`. Any others are earlier ones of the mailbox, whose headers may hold its key.
///
/// It only reads the store, so it works while another process has the device open, and that process later receives the
/// same envelopes as usual.
pub fn decrypt_notification(options: impl Into<StoreOptions>, envelopes: &[Envelope]) -> Result<Notification> {
    let (store, _, membership) = open_device_snapshot(&options.into())?;
    if store.has_earlier_format()? {
        return Ok(Notification::Unavailable);
    }
    let local_device = LocalDevice { address: membership.address, incarnation: Progress::load(&store)?.incarnation.id };
    Reader { store, local_device }.read_notification(envelopes)
}

/// Opens the last commit of a device that belongs to an account.
pub(crate) fn open_device_snapshot(options: &StoreOptions) -> Result<(Store, ClientConfig, Membership)> {
    let store = Store::open_snapshot(options.clone())?;
    match Profile::load(&store)? {
        Some(Profile { config, enrollment: Enrollment::Complete(membership) }) => Ok((store, config, membership)),
        _ => Err(Error::NoDevice { directory: options.directory.clone() }),
    }
}

struct Reader {
    store: Store,
    local_device: LocalDevice,
}

impl Reader {
    fn read_notification(&self, envelopes: &[Envelope]) -> Result<Notification> {
        let own_account_id = self.local_device.address.account_id;
        let Some((id, message)) = envelopes.last().and_then(parse_megolm_body) else { return Ok(Notification::Silent) };
        let stored_session = id.load(&self.store)?.filter(|session| session.first_index <= message.message_index());
        let session = match stored_session {
            Some(session) => Some(session),
            None => self.find_key(id, message.message_index(), envelopes)?,
        };
        let Some(mut session) = session else { return Ok(Notification::Unavailable) };
        // The stored ratchet is past the messages that the device has received.
        let Ok(decrypted) = session.ratchet.decrypt(&message) else { return Ok(Notification::Silent) };
        let batch = OperationBatch::decode(Bytes::from(decrypted.plaintext)).unwrap_or_default();
        let operation = batch.operations.into_iter().next_back().and_then(|bytes| {
            Operation::decode(bytes).ok()?.authenticate(own_account_id, id.sender.account_id, |_| None).ok()
        });
        operation.map_or(Ok(Notification::Silent), |operation| self.describe_operation(&operation))
    }

    /// Returns the session `id` from a header of `envelopes`, if one has its key at or before `message_index`.
    fn find_key(
        &self,
        id: InboundSessionId,
        message_index: u32,
        envelopes: &[Envelope],
    ) -> Result<Option<InboundSession>> {
        let list = Directory::default().load_list(&self.store, id.sender.account_id)?;
        let Some(sender_keys) = list.find_device(id.sender.device_index).map(PublicKeys::from) else { return Ok(None) };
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

    fn describe_operation(&self, authentic: &AuthenticOperation) -> Result<Notification> {
        let Operation { header, content, .. } = authentic.operation();
        let (conversation_id, identity) = (header.payload.conversation_id, header.payload.identity);
        Ok(match header.payload.action {
            Action::Delete { target } if target.author == identity.author => {
                Notification::Deletion { conversation_id, identity: target }
            }
            Action::Message if !header.payload.is_silent && identity.author != self.local_device.address.account_id => {
                let (mut store, mut cache) = (SqliteHistoryStore::new(&self.store), MembershipCache::default());
                let status =
                    ruvo_history::History::new(&mut store, &mut cache, self.local_device).preview(authentic)?;
                match (status, content.clone().and_then(|content| Content::decode(content).ok())) {
                    (Status::Original, Some(content)) => Notification::Message { conversation_id, identity, content },
                    (Status::Buffered, _) => Notification::Unavailable,
                    _ => Notification::Silent,
                }
            }
            _ => Notification::Silent,
        })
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

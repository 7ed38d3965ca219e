//! Optional delivery receipts. A receipt is a version vector in an Olm message, not an operation: one covers any number
//! of messages, replaces a lost predecessor, and adds nothing to the history.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, Identity, Lane, MAX_OPERATION_BYTES, OperationHandle, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};
use ruvo_session::Session;

use super::Device;
use crate::store::read_account_id;
use crate::wire::{DeliveryReceipt, device_message};
use crate::{Error, Event, HistoryError, Result};

/// A larger group has no receipts, because each message would cause one from every member's device.
const MAX_MEMBER_COUNT: usize = 32;

/// The receipts of one conversation, one per device.
#[derive(Default)]
pub struct Receipts(Vec<(AccountId, VersionVector)>);

/// Which of the other accounts that an own message was sent to have received it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Delivery {
    /// The accounts of which a device has sent a receipt, ascending.
    pub delivered_accounts: Vec<AccountId>,
    /// The others, ascending. They may have the message and send no receipts.
    pub unconfirmed_accounts: Vec<AccountId>,
}

impl Receipts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Device {
    pub fn set_delivery_receipts(&mut self, is_enabled: bool) -> Result<()> {
        self.run_transaction(|device| {
            device.progress.sends_delivery_receipts = is_enabled;
            device.store.execute("DELETE FROM due_receipts WHERE NOT ?", [is_enabled]).map(drop)
        })
    }

    pub(super) fn load_receipts(&self, conversation_id: ConversationId) -> Result<Receipts> {
        let sql = "SELECT account_id, version_vector FROM delivery_receipts WHERE conversation_id = ?";
        let rows: Vec<(_, Vec<u8>)> =
            self.store.query_all(sql, [conversation_id.0], |row| Ok((read_account_id(row)?, row.get(1)?)))?;
        let decode_row = |(account_id, vector): (_, Vec<u8>)| Ok((account_id, VersionVector::decode(vector.into())?));
        let receipts = rows.into_iter().map(decode_row).collect::<Result<_, ruvo_history::OperationError>>();
        receipts.map(Receipts).map_err(|error| Error::build_corruption("delivery receipt", error))
    }

    /// Evaluates `receipts` for an own message. A version vector also covers the dots that were not addressed to its
    /// account, so only those of the message's readers count.
    pub(super) fn find_delivery(&mut self, receipts: &Receipts, message: &ruvo_history::Message) -> Result<Delivery> {
        let has_receipt = |account_id: &AccountId| {
            receipts.0.iter().any(|(sender, vector)| sender == account_id && vector.contains(message.position.dot))
        };
        let (delivered_accounts, unconfirmed_accounts) =
            self.list_other_readers(message.handle)?.into_iter().partition(has_receipt);
        Ok(Delivery { delivered_accounts, unconfirmed_accounts })
    }

    /// Plans receipts for the authors of `messages`.
    pub(super) fn schedule_delivery_receipts(&mut self, id: ConversationId, messages: &[Identity]) -> Result<()> {
        if !self.progress.sends_delivery_receipts {
            return Ok(());
        }
        let authors: BTreeSet<_> = messages.iter().map(|message| message.author).collect();
        for author in authors.into_iter().filter(|&author| author != self.account_id()) {
            self.store
                .execute("REPLACE INTO due_receipts (conversation_id, account_id) VALUES (?, ?)", (id.0, author.0))?;
        }
        Ok(())
    }

    pub(super) fn upload_delivery_receipts(&mut self, session: &mut Session) -> Result<()> {
        if !self.progress.sends_delivery_receipts || !self.session_state.inbox.has_caught_up() {
            return Ok(());
        }
        let sql = "SELECT account_id, conversation_id FROM due_receipts";
        let due_receipts: Vec<_> =
            self.store.query_all(sql, (), |row| Ok((read_account_id(row)?, ConversationId(row.get(1)?))))?;
        for (author, conversation_id) in due_receipts {
            if !self.session_state.send_window.has_room_for_sync(session) {
                break;
            }
            if self.send_delivery_receipt(session, conversation_id, author)? {
                let sql = "DELETE FROM due_receipts WHERE conversation_id = ? AND account_id = ?";
                self.store.execute(sql, (conversation_id.0, author.0))?;
            }
        }
        Ok(())
    }

    pub(super) fn handle_delivery_receipt(&mut self, peer: DeviceAddress, receipt: DeliveryReceipt) -> Result<()> {
        let (Ok(conversation_id), Ok(_)) = (
            ConversationId::try_from(&receipt.conversation_id[..]),
            VersionVector::decode(receipt.version_vector.clone()),
        ) else {
            self.report_invalid_envelope(peer, "the delivery receipt is malformed");
            return Ok(());
        };
        self.store.execute(
            "REPLACE INTO delivery_receipts (conversation_id, account_id, device_index, version_vector) VALUES (?, ?, ?, ?)",
            (conversation_id.0, peer.account_id.0, peer.device_index.0, &receipt.version_vector[..]),
        )?;
        self.events.push(Event::DeliveryReceipt { conversation_id, account_id: peer.account_id });
        Ok(())
    }

    /// Sends each device of `author` a receipt, and returns false if that must wait for a device list or a prekey.
    fn send_delivery_receipt(&mut self, session: &mut Session, id: ConversationId, author: AccountId) -> Result<bool> {
        let (member_count, known) = self.history.run(&self.store, |history| {
            Ok((history.list_members(id)?.len(), history.get_version_vector(id, author)?))
        })?;
        let mut vector = VersionVector::default();
        for (stream, counters) in known.iter() {
            if stream.device.account_id == author && stream.lane == Lane::Message {
                vector.insert(stream, counters.clone());
            }
        }
        let receipt = DeliveryReceipt { conversation_id: id.to_bytes(), version_vector: vector.encode() };
        if member_count > MAX_MEMBER_COUNT || receipt.version_vector.len() > MAX_OPERATION_BYTES {
            return Ok(true);
        }
        let Some(list) = self.directory.resolve_list(&self.store, author, 1)? else { return Ok(false) };
        let peers = self.list_peers(&list);
        if !self.prepare_channels(session, &peers)? {
            return Ok(false);
        }
        for peer in peers {
            self.send_olm_message(session, peer, device_message::Kind::DeliveryReceipt(receipt.clone()))?;
        }
        Ok(true)
    }

    /// Returns no account while the device lacks the membership operations that name them.
    fn list_other_readers(&mut self, handle: OperationHandle) -> Result<Vec<AccountId>> {
        let readers = self.history.run(&self.store, |history| match history.list_recipients(handle) {
            Err(HistoryError::MissingMembership { .. }) => Ok(Default::default()),
            result => result.map(|recipients| recipients.readers),
        })?;
        Ok(readers.iter().copied().filter(|&account_id| account_id != self.account_id()).collect())
    }
}

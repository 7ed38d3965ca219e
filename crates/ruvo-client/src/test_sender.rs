//! Another account's device, which encrypts for a [`ScriptedDevice`] without a relay.

use bytes::Bytes;
use prost::Message;
use ruvo_history::testing::TestDevice;
use ruvo_history::{Header, Operation};
use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::{DeviceListChange, DeviceListEntry, Envelope};
use vodozemac::megolm::{GroupSession, SessionConfig};

use crate::crypto::identity::Identity;
use crate::crypto::olm::{OlmChannel, start_session};
use crate::device::tests::ScriptedDevice;
use crate::store::Store;
use crate::store::tests::create_store;
use crate::wire::{Body, MegolmCiphertext, MegolmKey, OperationBatch, body, device_message};

pub struct TestSender {
    pub history: TestDevice,
    pub list_entries: Vec<DeviceListEntry>,
    pub keys: Identity,
    recipient: DeviceAddress,
    store: (Store, tempfile::TempDir),
    megolm: GroupSession,
    session_id: i64,
    /// The header that the next envelope carries.
    key_header: Bytes,
}

impl TestSender {
    /// Creates an account, whose device list `recipient` has if `is_known`.
    pub fn new(recipient: &mut ScriptedDevice, is_known: bool) -> Self {
        let (keys, mut history, device) = (Identity::generate(0), TestDevice::new(1, 1), &mut recipient.device);
        let entry =
            DeviceListChange::create_account(keys.public_keys().to_wire(), None).sign(|text| keys.sign_text(text));
        history.local_device.address.account_id = entry.derive_account_id();
        let list_entries = vec![entry];
        let (recipient, megolm) = (device.membership().address, GroupSession::new(SessionConfig::version_1()));
        let mut sender = Self {
            history,
            list_entries,
            keys,
            recipient,
            store: create_store(),
            megolm,
            session_id: 0,
            key_header: Bytes::new(),
        };
        if is_known {
            device.store_device_list(sender.history.account_id(), 0, &sender.list_entries).unwrap();
        }
        let (peer_keys, prekey) = (device.identity().public_keys(), device.identity().sign_fallback_key());
        assert!(
            sender.open_channel().add_session(&sender.keys, start_session(&sender.keys, &peer_keys, &prekey)).unwrap()
        );
        sender.rotate_key();
        sender
    }

    pub fn rotate_key(&mut self) {
        (self.megolm, self.session_id) = (GroupSession::new(SessionConfig::version_1()), self.session_id + 1);
        let key = MegolmKey { session_id: self.session_id, key: self.megolm.session_key().to_bytes().into() };
        let ciphertext = self.open_channel().encrypt(device_message::Kind::MegolmKey(key)).unwrap().unwrap();
        self.key_header = ciphertext.encode_to_vec().into();
    }

    /// Returns `operations`, with the signature of the listed key on those of this device.
    pub fn build_batch(&self, operations: &[Operation]) -> OperationBatch {
        let sign_own = |operation: &Operation| {
            let is_own = operation.header.device() == self.history.local_device.address;
            if is_own { sign_operation(operation, &self.keys) } else { operation.clone() }
        };
        OperationBatch::from_operations(&operations.iter().map(sign_own).collect::<Vec<_>>())
    }

    pub fn encrypt(&mut self, operation: &Operation) -> Envelope {
        let plaintext = self.build_batch(std::slice::from_ref(operation)).encode_to_vec();
        let ciphertext = self.megolm.encrypt(plaintext).to_bytes().into();
        self.build_envelope(Some(body::Kind::Megolm(MegolmCiphertext { session_id: self.session_id, ciphertext })))
    }

    /// Returns a page of a sync answer.
    pub fn supply_operation(&mut self, operation: &Operation) -> Envelope {
        let page = self.build_batch(std::slice::from_ref(operation));
        self.encrypt_device_message(Some(device_message::Kind::Operations(page)))
    }

    /// A message without a `kind` decodes like one of an unknown kind.
    pub fn encrypt_device_message(&mut self, kind: Option<device_message::Kind>) -> Envelope {
        self.build_envelope(self.open_channel().encrypt(kind).unwrap().map(body::Kind::Olm))
    }

    fn build_envelope(&mut self, kind: Option<body::Kind>) -> Envelope {
        Envelope {
            sender_account_id: self.history.account_id().to_bytes(),
            sender_device_index: 1,
            body: Body::new(kind).encode_to_vec().into(),
            header: std::mem::take(&mut self.key_header),
            ..Envelope::default()
        }
    }

    fn open_channel(&self) -> OlmChannel<'_> {
        OlmChannel { store: &self.store.0, own_address: self.history.local_device.address, peer: self.recipient }
    }
}

pub fn sign_operation(operation: &Operation, keys: &Identity) -> Operation {
    let header = Header::decode(operation.header.encoded.clone(), Bytes::new()).unwrap();
    Operation { header: header.sign(|text| keys.sign_text(text)).into(), content: operation.content.clone() }
}
